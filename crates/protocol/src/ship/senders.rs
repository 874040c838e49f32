//! All the feeds that a node sends. An epoch can be admitted only when every lane has it, so the oldest epoch goes first.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use sennit_storage::{Answer, Ticket};
use sennit_wire::{NodeId, Stream, Time};

use super::outflow::{MESSAGE_BYTES, Outflow};
use super::sender::{MirrorSender, gap_at, send_status};
use crate::context::{NodeContext, SenderKey};
use crate::diagnostics::QueueSize;
use crate::keep::history::doubtful_end;
use crate::lane::replica::Replica;
use crate::messages::{FeedStatus, Grant, Handover, Offer, Pull, SessionKey};
use crate::timeouts::SENDER_IDLE_TIMEOUT;

/// A paced feed sends a millisecond's worth at once, or this much.
const MIN_PACED_BYTES: u64 = 16 << 10;

#[derive(Default)]
pub(crate) struct MirrorSenders {
    feeds: BTreeMap<SenderKey, MirrorSender>,
    outflows: BTreeMap<SessionKey, Outflow>,
}

impl MirrorSenders {
    /// A node that `lingers` has just left the lane, and still copies the stream. It serves as a member would that had yet
    /// to hear of the move.
    pub fn handle_pull(
        &mut self,
        ctx: &mut NodeContext,
        from: NodeId,
        pull: &Pull,
        replica: &Replica,
        lingers: bool,
    ) {
        let (key, feed_id) = ((from, pull.feed), pull.feed_id);
        if pull.region_uuids.conflicts_with(&ctx.map.region_uuids) || ctx.map.retired.contains(&pull.region) {
            return;
        }
        let missed = replica.log().state.retention.missed_by(pull.region, pull.feed.stream.origin, pull.from);
        if let Some(point) = missed.filter(|_| pull.region != ctx.setup.origin && !pull.feed.is_backfill) {
            self.feeds.remove(&key);
            return send_status(ctx, key, pull.region, feed_id, FeedStatus::Trimmed(point.clone()));
        }
        // This region's members may take doubtful history as a last resort. They check local records for themselves.
        let is_last_resort = pull.feed.is_backfill && pull.region == ctx.setup.origin;
        let lingers = lingers
            && !pull.feed.is_backfill
            && !replica.log().has_diverged()
            && doubtful_end(ctx, pull.feed.stream).is_none();
        if !is_last_resort && !lingers && !can_ship(ctx, replica, pull.feed.stream) {
            self.feeds.remove(&key);
            // A node that has long left the lane is never verified again, but it can say what is not on its disk.
            let gap = gap_at(&ctx.store, pull.feed.stream, pull.from).filter(|_| pull.is_requested);
            let status = gap.map_or(FeedStatus::Missing, |gap| FeedStatus::Evicted {
                first: pull.from,
                last: *gap.end(),
                is_lost: false,
            });
            return send_status(ctx, key, pull.region, feed_id, status);
        }
        if self.feeds.get(&key).is_none_or(|sender| sender.feed_id != feed_id) {
            assert!(
                is_last_resort || !replica.log().has_diverged(),
                "H1: a log that has diverged is shipped"
            );
            let earlier = self.feeds.insert(key, MirrorSender::new(ctx, pull));
            self.ends(key).1.feeds += u64::from(earlier.is_none());
        }
        let (sender, outflow) = self.ends(key);
        outflow.heard = ctx.now;
        sender.handle_pull(ctx, key, pull, replica, outflow);
        sender.is_member |= lingers;
        if pull.until == 0 {
            self.feeds.remove(&key);
        }
    }

    pub fn handle_grant(&mut self, now: Time, from: NodeId, grant: Grant) {
        let key = SessionKey { node: from, is_backfill: grant.is_backfill };
        self.outflows.entry(key).or_default().handle_grant(now, grant);
    }

    pub fn end_feed(&mut self, key: SenderKey) {
        self.feeds.remove(&key);
    }

    /// What another member would need to go on with each feed that has no backlog.
    pub fn level_feeds(&self) -> impl Iterator<Item = Handover> {
        self.feeds.iter().filter_map(|(key, sender)| {
            let window_bytes = self.outflows.get(&session_of(*key))?.window_bytes();
            let is_level = !key.1.is_backfill && sender.backlog_bytes <= window_bytes / 4;
            // A window lasts about half a second.
            is_level.then(|| Handover {
                receiver: key.0,
                pull: sender.recent_pull(),
                credit_bytes: window_bytes.saturating_mul(2),
            })
        })
    }

    fn ends(&mut self, key: SenderKey) -> (&mut MirrorSender, &mut Outflow) {
        (
            self.feeds.get_mut(&key).expect("the feed is known"),
            self.outflows.entry(session_of(key)).or_default(),
        )
    }

    pub fn advance(&mut self, ctx: &mut NodeContext) {
        let mut ready = BinaryHeap::new();
        self.feeds.retain(|key, sender| {
            if sender.is_resting(ctx, key.1.stream) {
                return true;
            }
            let outflow = self.outflows.entry(session_of(*key)).or_default();
            let goes_on = sender.fetch(ctx, *key, outflow);
            outflow.is_gathering |= outflow.is_new() && sender.is_on_first_read(ctx.now);
            if goes_on && outflow.has_credit() {
                ready.extend(sender.turn(ctx).map(|turn| Reverse((turn, *key))));
            }
            goes_on
        });
        while let Some(Reverse((_, key))) = ready.pop() {
            let (sender, outflow) = self.ends(key);
            if !send_next(ctx, key, sender, outflow) {
                continue;
            }
            if sender.fetch(ctx, key, outflow) {
                ready.extend(sender.turn(ctx).map(|turn| Reverse((turn, key))));
            } else {
                self.feeds.remove(&key);
            }
        }
        for (key, outflow) in &mut self.outflows {
            outflow.is_gathering = false;
            outflow.flush(ctx, *key);
        }
        ctx.send_batches();
    }

    /// The records that feeds have read, and may not send yet.
    pub fn queue(&self) -> QueueSize {
        QueueSize::bytes("unshipped", self.feeds.values().map(|it| it.fetched_bytes).sum())
    }

    /// Whether every receiver has confirmed all that there is to send it.
    pub fn is_drained(&self) -> bool {
        self.feeds.values().all(MirrorSender::is_confirmed)
    }

    pub fn tick(&mut self, now: Time) {
        self.feeds.retain(|_, sender| now - sender.heard < SENDER_IDLE_TIMEOUT);
        self.outflows.retain(|_, outflow| now - outflow.heard < SENDER_IDLE_TIMEOUT);
        for outflow in self.outflows.values_mut() {
            (outflow.feeds, outflow.backlog_bytes) = (0, 0);
        }
        for (key, sender) in &mut self.feeds {
            sender.tick(now);
            let outflow = self.outflows.entry(session_of(*key)).or_default();
            outflow.feeds += 1;
            outflow.backlog_bytes = outflow.backlog_bytes.saturating_add(sender.backlog_bytes);
        }
    }

    pub fn awaits(&self, key: SenderKey, ticket: Ticket) -> bool {
        self.feeds.get(&key).is_some_and(|sender| sender.reading == Some(ticket))
    }

    pub fn handle_answer(&mut self, ctx: &mut NodeContext, key: SenderKey, ticket: Ticket, answer: Answer) {
        if self.feeds.get_mut(&key).is_some_and(|sender| !sender.handle_answer(ctx, key, ticket, answer)) {
            self.feeds.remove(&key);
        }
    }
}

/// Sends some of the feed's records, if its credit and the rates allow. Returns whether they did.
fn send_next(
    ctx: &mut NodeContext,
    key: SenderKey,
    sender: &mut MirrorSender,
    outflow: &mut Outflow,
) -> bool {
    sender.is_held_back = false;
    if !outflow.has_credit() || outflow.is_gathering {
        return false;
    }
    // Each feed must have several turns in a window, to stay level with the others.
    let max_bytes = MESSAGE_BYTES.min(outflow.share_bytes() / 4);
    if sender.is_live(ctx.now, key.1) {
        sender.send(ctx, key, outflow, max_bytes, true);
        return true;
    }
    let must_pause = sender.must_pause(ctx, key.1);
    if !must_pause && !outflow.may_send_backlog(ctx) {
        return false;
    }
    if must_pause || !ctx.flow.scheduler.may_send(ctx.now, sender.kind) {
        sender.is_held_back = true;
        return false;
    }
    let max_bytes = ctx.flow.scheduler.quantum_bytes().max(MIN_PACED_BYTES).min(max_bytes);
    let bytes = sender.send(ctx, key, outflow, max_bytes, false);
    outflow.record_paced(bytes);
    ctx.flow.scheduler.record_fed(ctx.now, key.0);
    ctx.flow.scheduler.record_sent(sender.kind, bytes);
    true
}

pub(super) fn session_of((node, feed): SenderKey) -> SessionKey {
    SessionKey { node, is_backfill: feed.is_backfill }
}

fn can_ship(ctx: &NodeContext, replica: &Replica, stream: Stream) -> bool {
    replica.is_verified(ctx) && doubtful_end(ctx, stream).is_none()
}

/// What this node can ship, in the order of streams.
pub(super) fn offers(ctx: &NodeContext, replicas: &[Replica]) -> Vec<Offer> {
    let mut offers = Vec::new();
    for replica in replicas {
        let streams = ctx.setup.cluster.origins().map(|origin| Stream { lane: replica.log().lane, origin });
        for stream in streams.filter(|stream| can_ship(ctx, replica, *stream)) {
            let first = ctx.store.gaps(stream).last().map_or(1, |gap| gap.end() + 1);
            offers.push(Offer { stream, first, last: ctx.committed(stream).tip().position.index });
        }
    }
    offers.sort_by_key(|offer| offer.stream);
    offers
}
