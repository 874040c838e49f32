//! One replica's copy of one remote stream, and the choice of where to pull it from.
//!
//! One replica of a lane, the stream's gateway, pulls from the origin or else from any region that
//! answers. The others pass it round, so each byte crosses to a region once. If the gateway cannot reach
//! the other regions, another member [stands in](super::stand_in) for it. If its link is slow, it makes a [detour](super::detour).
//!
//! See journal/51.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use sennit_storage::{Lsn, Store};
use sennit_wire::{Epoch, Index, Layout, NodeId, Origin, Position, Record, Stamp, Stream, Time};

use super::detour::{Detour, Way};
use super::receiver::{MirrorReceiver, Source, SourceFault};
use super::source_log::SourceLog;
use super::source_probe::{SourceProbe, pull_nothing};
use super::stand_in::StandIn;
use super::tombstones::MissedCutoffs;
use crate::context::{NodeContext, RangeMap, RemoteRegions, damage_at};
use crate::messages::{FeedKey, Pull, ReplicaMessage, ReplicationMessage, RetentionMessage};
use crate::state::Placement;
use crate::timeouts::{SOURCE_PROBE_DELAY, SOURCE_RECONSIDER_INTERVAL, SOURCE_STALE_TIMEOUT};

/// How many records of a hole are asked for at a time.
const HOLE_STEP: Index = 1024;

#[derive(Default)]
pub(super) struct Mirror {
    pub receiver: Option<MirrorReceiver>,
    /// The best source when the receiver was chosen, and when that was.
    chosen: (Option<Source>, Time),
    /// Chooses the source. It rises with each failure.
    turn: usize,
    /// The best source answered, and did not have what was wanted.
    is_best_lacking: bool,
    pub probe: SourceProbe,
    stand_in: StandIn,
    pub detour: Detour,
    /// The newest closed epoch that will be on disk at each LSN.
    pub unsynced: VecDeque<(Lsn, Epoch)>,
    /// When a source last sent records that do not follow on from this copy's.
    diverged: Option<Time>,
    /// The nodes that a source has named for the next records. They come first until the copy has caught up.
    holders: VecDeque<Source>,
    /// One of them was silent while another node answered. Until the copy has caught up, its sources fetch for it.
    is_cut_from_holders: bool,
    /// The lane's trim at the last tick.
    trimmed: Index,
    /// It began with a [hole](end_of_hole), and reports no epoch as copied until that is filled.
    pub has_hole: bool,
    missed: MissedCutoffs,
    /// How many of the stream's restore points the lane has.
    pub restore_points: u64,
    source_log: SourceLog,
}

impl Mirror {
    /// `was_whole` is whether this process has seen the copy without a hole. Then only damage can have made one.
    pub fn new(ctx: &NodeContext, stream: Stream, was_whole: bool) -> Self {
        assert_ne!(stream.origin, ctx.origin, "M3: a region does not mirror itself");
        let is_doubtful = !was_whole || ctx.store.has_damage(stream);
        let has_hole = is_doubtful && end_of_hole(ctx, stream).is_some();
        let mut copy = Self { has_hole, ..Self::default() };
        copy.record_stored(&ctx.store, stream);
        copy
    }

    /// Stores the next records, and returns their size.
    pub fn store_next(&mut self, ctx: &mut NodeContext, stream: Stream) -> u64 {
        assert!(
            self.receiver.as_ref().is_none_or(|it| it.is_trusted(ctx)),
            "C6: {stream:?} has an unverified source"
        );
        let Some(records) = self.receiver.as_mut().and_then(|receiver| receiver.take(ctx.now)) else {
            return 0;
        };
        let bytes = self.store(ctx, stream, records);
        self.receiver.iter_mut().for_each(|receiver| receiver.extend_credit(ctx));
        self.record_stored(&ctx.store, stream);
        bytes
    }

    fn store(&mut self, ctx: &mut NodeContext, stream: Stream, records: Vec<Record>) -> u64 {
        let (mut bytes, is_foreign) = (0, self.receiver.as_ref().is_some_and(|receiver| receiver.is_foreign));
        for record in records {
            assert_eq!(record.header().stream, stream, "M3: the stream of a copied record");
            if contradicts(&record, ctx.store.tip(stream).position) {
                if self.diverged.replace(ctx.now).is_none() {
                    tracing::error!(?stream, "the origin has lost records that were copied here; retire it");
                }
                self.receiver = None;
                break;
            }
            let screened = if is_foreign { self.missed.screen(ctx, record) } else { Some(record) };
            let Some(record) = screened else { continue };
            if record.first_index() > ctx.store.tip(stream).position.index + 1 {
                // The last inventory promised the records that a leap passes over. They are admitted, as are all before.
                (ctx.ranges.is_stale, self.has_hole) = (true, false);
            }
            bytes += record.bytes().len() as u64;
            assert!(
                !contradicts(&record, ctx.store.tip(stream).position),
                "M3: {stream:?} mixes two histories"
            );
            let admitted = ctx.tip(stream.lane).deps[stream.origin];
            ctx.remembered.is_stale |=
                ctx.remembered.successions.handle_record(ctx.store.tip(stream), &record, admitted);
            ctx.store.add(record);
        }
        bytes
    }

    fn record_stored(&mut self, store: &Store, stream: Stream) {
        if !self.has_hole {
            self.unsynced.push_back((store.written(), store.tip(stream).closed));
        }
    }

    fn fill_hole(&mut self, ctx: &mut NodeContext, stream: Stream) {
        if let Some(indexes) = end_of_hole(ctx, stream) {
            reached!("a member filled a hole before it reported its copy");
            ctx.ranges.request(ctx.now, stream, indexes);
        } else {
            self.has_hole = false;
            self.record_stored(&ctx.store, stream);
        }
    }

    /// A trim can pass a copy that is behind, which then goes on from beyond it.
    fn follow_trim(&mut self, store: &Store, stream: Stream) {
        let trimmed = store.trim(stream).index();
        if std::mem::replace(&mut self.trimmed, trimmed) != trimmed {
            self.record_stored(store, stream);
            if self.receiver.take_if(|receiver| receiver.next <= trimmed).is_some() {
                reached!("a trim passed a copy that was behind");
                (self.turn, self.is_best_lacking) = (0, false);
            }
        }
    }

    pub fn handle_pull(&mut self, ctx: &NodeContext, pull: &Pull) {
        let stream = pull.feed.stream;
        if ctx.map.placement(stream.lane).is_some_and(|it| gateway(ctx.origin, stream, it) == pull.receiver) {
            self.stand_in.handle_gateway_pull(ctx.now, pull.from, ctx.store.tip(stream).position.index);
        }
    }

    /// Begins or ends standing in for the gateway. Only that makes a member look for a source in another region.
    fn tick_stand_in(&mut self, ctx: &mut NodeContext, stream: Stream, placement: &Placement) {
        self.stand_in.tick(ctx.now);
        let place = place_in_ring(ctx, stream, placement);
        if place == 0 {
            self.stand_in = StandIn::default();
        }
        let Some(receiver) = self.receiver.as_ref().filter(|_| self.stand_in.is_asked()) else { return };
        let has_failed = !matches!(receiver.fault, None | Some(SourceFault::HeldBy(_)));
        self.stand_in.source.take_if(|source| *source == receiver.source && has_failed);
        if let Some(lead) = self.probe.lead(&ctx.store, stream).filter(|_| is_starved(ctx, stream, receiver))
            && let Some(source) = reachable_sources(ctx, stream).into_iter().find(|(_, node)| *node == lead)
        {
            self.stand_in.handle_offer(ctx.now, source, ctx.store.tip(stream).position.index, place);
        }
    }

    /// Begins or ends a gateway's pulling from elsewhere than the source whose link is slow.
    fn tick_detour(&mut self, ctx: &mut NodeContext, stream: Stream, placement: &Placement) {
        let is_gateway = gateway(ctx.origin, stream, placement) == ctx.me.node;
        let Some(receiver) = self.receiver.as_ref().filter(|_| is_gateway) else {
            return self.detour = Detour::default();
        };
        self.detour.tick(ctx, stream, receiver);
        if let Some(way) = self.detour.wanted(ctx.now).filter(|_| !receiver.is_ready()) {
            let mut others = remote_sources(ctx, stream);
            match way {
                Way::OtherRegions => others.retain(|(region, _)| *region != receiver.source.0),
                Way::OtherReplicas => others.retain(|source| *source != receiver.source),
                Way::Peers => others = peers(ctx, placement).collect(),
            }
            let lead = self.probe.lead(&ctx.store, stream);
            if let Some(source) = others.iter().find(|(_, node)| Some(*node) == lead) {
                self.detour.begin(ctx.now, *source);
                self.holders.clear();
            } else if receiver.silence(ctx.now) < SOURCE_PROBE_DELAY && !others.is_empty() {
                self.probe.ask(ctx, stream, others.into_iter());
            }
        }
    }

    /// Keeps the receiver while its source serves, and otherwise replaces it.
    pub fn tick(&mut self, ctx: &mut NodeContext, stream: Stream, placement: &Placement) {
        self.follow_trim(&ctx.store, stream);
        self.missed.tick(ctx, stream);
        if self.has_hole {
            self.fill_hole(ctx, stream);
        }
        if self.diverged.is_some_and(|at| ctx.now - at < SOURCE_RECONSIDER_INTERVAL) {
            return;
        }
        if let Some(receiver) = &self.receiver {
            if receiver.loss.is_flowing {
                self.source_log.record(receiver.source, "it is a way round a link");
            }
            self.source_log.log_if_due(ctx, receiver);
        }
        self.follow_redirect(ctx, stream, placement);
        self.tick_stand_in(ctx, stream, placement);
        self.tick_detour(ctx, stream, placement);
        let mut sources = sources(ctx, stream, placement);
        sources.splice(
            ..0,
            self.holders.front().copied().into_iter().chain(self.stand_in.source).chain(self.detour.source()),
        );
        // A gateway probes its peers, but turns to one only if that is ahead.
        let turns = sources.len();
        let peers = peers(ctx, placement);
        let is_living =
            ctx.map.region_uuids.is_known(stream.origin) && !ctx.map.retired.contains(&stream.origin);
        sources.extend(peers.filter(|peer| is_living && !sources.contains(peer)).collect::<Vec<_>>());
        let returned = returned_replicas(ctx, stream, placement);
        sources.extend(returned.iter().filter(|it| !sources.contains(it)).collect::<Vec<_>>());
        // One that has never reached another region knows of no other source.
        if turns == 0 && self.receiver.is_none() {
            let lead = self.probe.take_lead(&ctx.store, stream);
            let Some(turn) = sources.iter().position(|(_, node)| Some(*node) == lead) else {
                return self.probe.ask(ctx, stream, sources.into_iter());
            };
            self.turn = turn;
        }
        let best = sources.first().copied();
        let mut reason = "it had no source";
        if let Some(receiver) = &mut self.receiver {
            receiver.restore_points = Some(self.restore_points);
            receiver.tick(ctx);
            if let Some(SourceFault::Trimmed(point)) = &receiver.fault {
                let body =
                    ReplicationMessage::Retention(RetentionMessage::Missed(stream.origin, point.clone()));
                let message = ReplicaMessage { generation: placement.generation(), body };
                ctx.send_to_replica(placement.head().node, stream.lane, message);
            }
            let is_settled = Some(receiver.source) == best
                && (receiver.source.0 == usual_region(ctx, stream, placement)
                    || best == self.stand_in.source);
            // On a full link a source that has the records may be slow, and another would only add to the queue.
            let is_promising = is_settled || receiver.is_offered();
            let waited = if is_promising { receiver.silence(ctx.now) } else { ctx.now - receiver.advanced };
            let is_stale = !is_promising && waited >= SOURCE_STALE_TIMEOUT;
            let may_stand_in = self.stand_in.is_asked() && is_starved(ctx, stream, receiver);
            let in_doubt = waited >= SOURCE_PROBE_DELAY || may_stand_in;
            // The usual node may have died in the split, so a heal asks the others at once. It still has a moment to answer.
            let is_unproven = returned.contains(&receiver.source) && !receiver.is_answered();
            let is_early = returned.iter().any(|(_, node)| self.probe.has_just_led(ctx.now, *node));
            let lead = if is_early { None } else { self.probe.take_lead(&ctx.store, stream) };
            let lead =
                lead.filter(|lead| in_doubt || (is_unproven && returned.contains(&(stream.origin, *lead))));
            if in_doubt {
                let abroad = if may_stand_in { reachable_sources(ctx, stream) } else { Vec::new() };
                let others =
                    sources.iter().copied().chain(abroad).filter(|source| *source != receiver.source);
                self.probe.ask(ctx, stream, others);
            } else if is_unproven {
                self.probe.ask(ctx, stream, returned.iter().copied().filter(|it| *it != receiver.source));
            } else if let Some(passed_over) = self.probe.passed_over() {
                self.probe.ask(ctx, stream, [passed_over].into_iter());
            }
            if receiver.is_ready() && receiver.is_trusted(ctx) {
                return;
            } else if best != self.chosen.0
                || (!is_settled && ctx.now - self.chosen.1 >= SOURCE_RECONSIDER_INTERVAL)
            {
                reason = if best == self.chosen.0 {
                    "it is trying the best source again"
                } else {
                    "another source is now the best"
                };
                (self.turn, self.is_best_lacking) = (0, false);
            } else if self.probe.take_return() {
                reached!("the best source answered after it had been passed over");
                reason = "the best source answers again";
                self.turn = 0;
            } else if let Some(turn) = sources.iter().position(|(_, node)| Some(*node) == lead) {
                reached!("a source probe found another node that was ahead");
                reason = "it is ahead of the last source";
                self.is_cut_from_holders |= self.holders.front() == Some(&receiver.source)
                    && receiver.source.0 != ctx.origin
                    && !receiver.is_answered();
                self.turn = turn;
            } else if Some(receiver.source) == best && awaits_gateway(ctx, stream, placement, receiver) {
                reached!("a copy asked again a gateway that was not serving");
                reason = "the gateway was not serving yet";
            } else if receiver.fault.is_some() || is_stale || is_behind(ctx, stream, receiver) {
                reason =
                    receiver.fault.as_ref().map_or("the last source had nothing new", SourceFault::describe);
                self.is_best_lacking |=
                    Some(receiver.source) == best && !matches!(receiver.fault, Some(SourceFault::Silent));
                self.turn = if self.turn + 1 < turns { self.turn + 1 } else { 0 };
            } else {
                return;
            }
        }
        if best != self.chosen.0 && !returned.is_empty() {
            self.probe.begin_afresh();
        }
        self.choose(ctx, stream, &sources);
        // While a way round a link is sought, a source is news only once it delivers.
        if !self.detour.is_blocked(ctx.now) && self.stand_in.source.is_none() {
            self.receiver.iter().for_each(|receiver| self.source_log.record(receiver.source, reason));
        }
    }

    /// Why the copy is not growing, if it should be. It is only for the log.
    pub fn stall(&self, ctx: &NodeContext, stream: Stream) -> Option<String> {
        let Some(receiver) = &self.receiver else {
            return self.diverged.map(|_| "its origin has lost records that were copied here".into());
        };
        let source = ctx.node_name(receiver.source.1);
        if !receiver.is_trusted(ctx) {
            Some(format!("the region of {source} has yet to be compared with this one"))
        } else if !receiver.is_answered() || receiver.fault.is_some() {
            Some(format!("{source} does not answer, or cannot serve it"))
        } else if self.detour.is_blocked(ctx.now) && receiver.source.0 != ctx.origin {
            Some(format!("{source} has more, and none arrives"))
        } else if ctx.now - receiver.advanced < SOURCE_STALE_TIMEOUT {
            None
        } else if receiver.is_ready() {
            Some("the disk has no room for it".into())
        } else if receiver.is_offered() {
            // A member that stands in leaves it to the gateway to say so.
            self.stand_in.source.is_none().then(|| format!("{source} has more, and none arrives"))
        } else if lacks_admitted(ctx, stream) {
            Some(format!("{source} lacks records that are admitted"))
        } else {
            let is_cut_off = !ctx.regions.is_reachable(ctx.now, stream.origin);
            is_cut_off.then(|| format!("its origin is out of reach, and {source} has nothing new"))
        }
    }

    /// Goes to the nodes that hold a backlog, and comes back to the lane's members afterwards.
    fn follow_redirect(&mut self, ctx: &NodeContext, stream: Stream, placement: &Placement) {
        let Some(receiver) = self.receiver.as_ref().filter(|receiver| !receiver.is_ready()) else { return };
        let (region, is_holder) = (receiver.source.0, self.holders.front() == Some(&receiver.source));
        if region != ctx.origin && receiver.offered.is_some() && !receiver.is_offered() {
            self.is_cut_from_holders = false;
        }
        match &receiver.fault {
            Some(SourceFault::HeldBy(nodes)) => {
                let usual = sources(ctx, stream, placement).first().copied();
                let has_usual = usual.is_some_and(|(_, node)| nodes.contains(&node));
                let others = nodes.iter().filter(|node| !has_usual && **node != ctx.me.node);
                self.holders = others.map(|node| (region, *node)).collect();
                if !self.holders.is_empty() {
                    reached!("a copy was sent to a node that holds a backlog");
                }
            }
            Some(_) if is_holder => _ = self.holders.pop_front(),
            None if is_holder && receiver.offered.is_some() && !receiver.is_offered() => self.holders.clear(),
            _ if !is_holder => self.holders.clear(),
            _ => {}
        }
    }

    /// Begins to pull from the source whose turn it is.
    fn choose(&mut self, ctx: &mut NodeContext, stream: Stream, sources: &[Source]) {
        let best = sources.first().copied();
        self.chosen = (best, ctx.now);
        let mut earlier = self.receiver.take();
        self.receiver = best.filter(|_| ctx.map.region_uuids.is_known(stream.origin)).map(|_| {
            let source = sources[self.turn % sources.len()];
            let is_preferred = |best: &Source| best.0 == stream.origin && *best != source;
            let tip = ctx.store.tip(stream).position.index;
            self.probe.watch(best.filter(|best| is_preferred(best) && !self.is_best_lacking), tip);
            if source.0 != stream.origin && source.0 != ctx.origin {
                reached!("a stream was pulled through a third region");
            }
            // What is admitted is safe on the other replicas, and can be filled in later.
            let after = Stamp::end_of(ctx.tip(stream.lane).deps[stream.origin]);
            let range = (tip + 1, Index::MAX);
            let mut receiver =
                MirrorReceiver::new(ctx, FeedKey { stream, is_backfill: false }, source, range, after)
                    .succeeding(ctx, earlier.as_mut());
            receiver.is_requested = self.is_cut_from_holders;
            receiver.extend_credit(ctx);
            if let Some(earlier) = earlier.filter(|earlier| earlier.source != source) {
                pull_nothing(ctx, stream, earlier.source);
            }
            receiver
        });
    }
}

/// H3: the last records of a *hole*, which is a gap that may reach beyond what the region has admitted.
///
/// A power cut can keep the end of a write and lose its middle. That looks like a leap over admitted records,
/// and only the gap's own last record can tell them apart.
fn end_of_hole(ctx: &NodeContext, stream: Stream) -> Option<RangeInclusive<Index>> {
    let (first, last) = ctx.store.gaps(stream).last()?.into_inner();
    // What is in the bucket was admitted, and may be on no disk that could supply it.
    let first = Some(first.max(ctx.store.archived(stream) + 1)).filter(|first| *first <= last)?;
    let next = ctx.store.pieces(stream, last + 1..=last + 1).next();
    let bound = next.map_or(ctx.store.tip(stream).clock, |piece| piece.end.clock);
    let is_admitted = bound <= Stamp::end_of(RemoteRegions::admitted_here(ctx)[stream.origin]);
    let is_lost = || damage_at(ctx, stream, last).is_some();
    (!is_admitted && !is_lost()).then(|| first.max(last.saturating_sub(HOLE_STEP))..=last)
}

/// Whether the record is from a log that has some other record in the place of `tip`.
fn contradicts(record: &Record, tip: Position) -> bool {
    record.generation_at(tip.index).is_some_and(|generation| generation != tip.generation)
}

fn lacks_admitted(ctx: &NodeContext, stream: Stream) -> bool {
    ctx.store.tip(stream).closed < RangeMap::admitted(ctx, stream)
}

/// Whether the source has not supplied what some other replica here must have.
fn is_behind(ctx: &NodeContext, stream: Stream, receiver: &MirrorReceiver) -> bool {
    lacks_admitted(ctx, stream) && ctx.now - receiver.advanced >= SOURCE_STALE_TIMEOUT / 4
}

/// Whether the copy stands still, and is not simply level with its origin or waiting for records that are on their way.
fn is_starved(ctx: &NodeContext, stream: Stream, receiver: &MirrorReceiver) -> bool {
    let is_served = receiver.source.0 == stream.origin || receiver.is_offered();
    !receiver.is_ready()
        && if is_served { receiver.silence(ctx.now) } else { ctx.now - receiver.advanced }
            >= SOURCE_PROBE_DELAY
}

/// Whether the source is the gateway, and cannot serve yet, as when it has just joined the lane. The other members
/// get what is not admitted from this one, so to turn to them would leave each waiting for the other.
fn awaits_gateway(
    ctx: &NodeContext,
    stream: Stream,
    placement: &Placement,
    receiver: &MirrorReceiver,
) -> bool {
    matches!(receiver.fault, Some(SourceFault::Missing))
        && receiver.source.1 == gateway(ctx.origin, stream, placement)
        && !lacks_admitted(ctx, stream)
}

fn gateway(origin: Origin, stream: Stream, placement: &Placement) -> NodeId {
    let members = &placement.replica_set.members;
    members[Layout::gateway(origin, stream.origin, members.len())].node
}

/// The lane's other members.
fn peers(ctx: &NodeContext, placement: &Placement) -> impl Iterator<Item = Source> {
    placement.nodes().filter(|node| *node != ctx.me.node).map(|node| (ctx.origin, node))
}

/// The member before this one, in a ring that begins at the gateway. So each passes a stream on once.
fn upstream(ctx: &NodeContext, placement: &Placement, gateway: NodeId) -> NodeId {
    let ring = &placement.replica_set.members;
    let place = ring.iter().position(|member| member.node == ctx.me.node);
    place.map_or(gateway, |place| ring[(place + ring.len() - 1) % ring.len()].node)
}

/// How many members after the gateway this one comes.
fn place_in_ring(ctx: &NodeContext, stream: Stream, placement: &Placement) -> u32 {
    let gateway = gateway(ctx.origin, stream, placement);
    let ring = placement.nodes().chain(placement.nodes()).skip_while(|node| *node != gateway);
    ring.take_while(|node| *node != ctx.me.node).count() as u32
}

/// Where a replica pulls from when all is well.
fn usual_region(ctx: &NodeContext, stream: Stream, placement: &Placement) -> Origin {
    if gateway(ctx.origin, stream, placement) == ctx.me.node { stream.origin } else { ctx.origin }
}

/// The lane's replicas in every region that answers this node.
fn reachable_sources(ctx: &NodeContext, stream: Stream) -> Vec<Source> {
    let is_open = |it: &Origin| !ctx.map.retired.contains(it) && ctx.regions.is_reachable(ctx.now, *it);
    let replicas =
        |origin| ctx.regions.replicas(origin, stream.lane).iter().rev().map(move |node| (origin, *node));
    ctx.remote_origins().filter(is_open).flat_map(replicas).collect()
}

/// For a gateway, the lane's replicas in the origin, if that has only just come back in reach.
fn returned_replicas(ctx: &NodeContext, stream: Stream, placement: &Placement) -> Vec<Source> {
    let Stream { lane, origin } = stream;
    let has_returned = ctx.regions.is_reachable(ctx.now, origin) && !ctx.regions.is_stable(ctx.now, origin);
    if !has_returned
        || ctx.map.retired.contains(&origin)
        || gateway(ctx.origin, stream, placement) != ctx.me.node
    {
        return Vec::new();
    }
    ctx.regions.replicas(origin, lane).iter().map(|node| (origin, *node)).collect()
}

/// Where the stream might be had, the best first.
fn sources(ctx: &NodeContext, stream: Stream, placement: &Placement) -> Vec<Source> {
    let gateway = gateway(ctx.origin, stream, placement);
    let is_gateway = gateway == ctx.me.node;
    let mut sources: Vec<_> = peers(ctx, placement).collect();
    let upstream = upstream(ctx, placement, gateway);
    sources.sort_by_key(|(_, node)| (*node != upstream, *node != gateway));
    // No local read may wait on a remote link, so what is admitted is fetched from local peers.
    if is_gateway && !lacks_admitted(ctx, stream) {
        sources.clear();
    } else if is_gateway {
        let former = RangeMap::holders_of_any(ctx, stream).filter(|node| !placement.has_node(*node));
        sources.extend(former.map(|node| (ctx.origin, node)));
    }
    if is_gateway {
        sources.extend(remote_sources(ctx, stream));
    }
    // If every member is new, what is admitted may be left only on a former one.
    if lacks_admitted(ctx, stream) {
        let bystanders = ctx.map.present_nodes().filter(|node| !placement.has_node(*node));
        sources.extend(bystanders.map(|node| (ctx.origin, node)));
    }
    sources
}

/// The lane's replicas in the other regions, the best first.
fn remote_sources(ctx: &NodeContext, stream: Stream) -> Vec<Source> {
    let mut sources = Vec::new();
    let living = || ctx.remote_origins().filter(|origin| !ctx.map.retired.contains(origin));
    // A heal waits a moment for the origin's usual replica. Any other source would only send the same records too.
    let is_settled = |origin: &Origin| ctx.regions.is_stable(ctx.now, *origin);
    let is_origin_back =
        |origin: &Origin| *origin == stream.origin && ctx.regions.is_reachable(ctx.now, *origin);
    let mut regions: Vec<_> = living().filter(|it| is_settled(it) || is_origin_back(it)).collect();
    regions.sort_by_key(|origin| *origin != stream.origin);
    // Each region has its own follower to pull from. A head's link is kept for appends.
    let replicas = |origin| {
        let nodes = ctx.regions.replicas(origin, stream.lane);
        let followers = nodes.len().saturating_sub(1).max(1);
        let first = 1 + (Layout::gateway(origin, ctx.origin, usize::MAX) - 1) % followers;
        nodes.iter().cycle().skip(first).take(nodes.len()).map(move |node| (origin, *node))
    };
    // Those come first, so that a relay is tried before a cut-off origin's other replicas.
    sources.extend(regions.iter().flat_map(|origin| replicas(*origin).take(1)));
    sources.extend(regions.iter().copied().filter(is_settled).flat_map(|origin| replicas(origin).skip(1)));
    // With no one answering, keep knocking at the origin, to be there the moment that it heals.
    if regions.is_empty() {
        sources.extend(living().filter(|origin| *origin == stream.origin).flat_map(replicas).take(1));
    }
    sources
}

#[cfg(test)]
mod tests {
    use sennit_storage::MemoryDisk;
    use sennit_wire::{ChunksBuilder, Generation, Header, Lane, Region, StreamState, bundle};

    use super::*;
    use crate::tests::{Process, cluster, member};

    const STREAM: Stream = Stream { lane: Lane(0), origin: Origin(1) };

    /// A stream of 40 records, whose second generation opens at the given one.
    fn log(opening: Index) -> Vec<Record> {
        let generation = |index| Generation(if index < opening { 1 } else { 2 });
        let record = |index| {
            let position = Position { generation: generation(index), index };
            let clock = Stamp::new(Epoch(index), 0, STREAM.lane, STREAM.origin);
            let stream_state =
                StreamState { position, clock, closed: Epoch(index - 1), ..StreamState::default() };
            let header =
                Header { stream: STREAM, stream_state, previous: generation(index - 1), ..Header::default() };
            Record::build(header, &[], &mut ChunksBuilder::default())
        };
        (1..=40).map(record).collect()
    }

    fn start() -> Process {
        let mut cluster = cluster(1, 1);
        cluster.regions.push(Region { name: "far".into(), nodes: Vec::new() });
        Process::start(&cluster, member(0, 0), MemoryDisk::new()).0
    }

    /// How far a copy of the first 20 records of generation 1 gets, when it is sent these.
    fn tip_after(records: &[Record]) -> Index {
        let mut process = start();
        let (ctx, mut copy) = (process.server.parts().0, Mirror::default());
        log(Index::MAX).into_iter().take(20).for_each(|record| ctx.store.add(record));
        copy.store(ctx, STREAM, records.iter().filter(|record| record.index() > 20).cloned().collect());
        ctx.store.tip(STREAM).position.index
    }

    #[test]
    fn a_copy_with_a_hole_reports_no_epoch_until_that_is_filled() {
        let mut process = start();
        let (ctx, mut records) = (process.server.parts().0, log(Index::MAX));
        let torn: Vec<_> = records.drain(10..15).collect();
        records.into_iter().for_each(|record| ctx.store.add(record));
        let mut copy = Mirror::new(ctx, STREAM, false);
        for record in torn.into_iter().rev() {
            copy.fill_hole(ctx, STREAM);
            assert!(copy.unsynced.is_empty());
            ctx.store.add(record);
        }
        copy.fill_hole(ctx, STREAM);
        assert_eq!(copy.unsynced, [(ctx.store.written(), Epoch(39))]);
    }

    #[test]
    fn a_copy_goes_on_only_if_its_origin_still_has_its_tip_however_the_records_are_bundled() {
        for opening in 2..=41 {
            let (records, expected) = (log(opening), if opening > 20 { 40 } else { 20 });
            assert_eq!(tip_after(&records), expected, "opened at {opening}");
            assert_eq!(tip_after(&bundle(&records)), expected, "opened at {opening}, and bundled");
        }
    }
}
