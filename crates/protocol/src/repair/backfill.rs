//! Copying the ranges of one lane that the [plan](crate::keep::history) has given to this node.

use std::collections::BTreeMap;

use sennit_storage::{Answer, Ticket};
use sennit_wire::{Damage, Index, Lane, NodeId, Record, Stamp, Stream, StreamState, Time};

use super::partial::PartialCopy;
use super::refill::Refill;
use super::tombstones::foreign_tombstones;
use crate::context::{NodeContext, RangeMap, RemoteRegions, damage_at};
use crate::keep::history::Repair;
use crate::lane::log::Log;
use crate::lane::replica::Replica;
use crate::messages::FeedKey;
use crate::pull::{MirrorReceiver, Source, SourceFault, SourceLog};
use crate::timeouts::{BACKFILL_RETRY_DELAY, PARTIAL_COPY_RETRY_DELAY, STATE_REQUEST_INTERVAL};

/// A node whose lanes send this much takes the other nodes to be busy too.
const BUSY_BYTES_PER_S: u64 = 1 << 20;

/// Works on one gap at a time.
#[derive(Default)]
pub(crate) struct Backfill {
    pub receiver: Option<MirrorReceiver>,
    /// Chooses the gap and the source. It rises with each failure.
    turn: usize,
    resume_at: Time,
    /// The requested ranges that were lacking at the last tick.
    requests: Vec<Repair>,
    /// The lane's state here is too old to verify what is to be copied.
    needs_state: bool,
    state_request_at: Time,
    /// Whether it has had its one go at the part that exists in no other region.
    tried_unshipped: bool,
    /// Whether the receiver is to pass over another region's tombstones, and so says nothing of its gap.
    is_leaping: bool,
    /// Where the receiver's records go, if not to the disk. It then says nothing of its gap either.
    partial: Option<PartialCopy>,
    partial_at: Time,
    /// H3: a record that must be copied before a range can be, because the range's first ends beyond what is admitted.
    lead_in: Option<(Stream, Index)>,
    damage: DamageDetector,
    refill: Refill,
    source_log: SourceLog,
}

impl Backfill {
    /// `repairs` are the lane's, the most urgent first.
    pub fn tick(&mut self, ctx: &mut NodeContext, replica: &Replica, repairs: &[Repair]) {
        if let Some(receiver) = &mut self.receiver {
            receiver.tick(ctx);
        }
        if let Some(receiver) =
            self.receiver.take_if(|receiver| receiver.fault.is_some() && !receiver.is_ready())
        {
            if !self.is_leaping && self.partial.is_none() {
                self.refill.handle_failure(ctx, &receiver, false);
            }
            self.fail(ctx.now, &receiver);
        }
        if self.receiver.take_if(|receiver| receiver.next > receiver.until).is_some() {
            (self.turn, ctx.known.ranges.is_stale) = (0, true);
        }
        // Its holder may have come back, or another node may have been quicker.
        let is_wanted = |receiver: &MirrorReceiver| {
            repairs.iter().any(|it| {
                it.stream == receiver.feed.stream && it.first <= receiver.until && receiver.next <= it.last
            })
        };
        self.receiver.take_if(|receiver| !is_wanted(receiver));
        self.yield_to_new_requests(ctx, repairs);

        let tip = ctx.tip(replica.log().lane).position.index;
        self.needs_state |=
            tip == 0 || repairs.iter().any(|it| it.stream.origin == ctx.setup.origin && it.last > tip);
        if ctx.now >= self.state_request_at && std::mem::take(&mut self.needs_state) {
            self.state_request_at = ctx.now + STATE_REQUEST_INTERVAL;
            replica.request_state(ctx);
        }
        if self.receiver.is_none() && ctx.now >= self.resume_at {
            self.begin(ctx, replica.log(), repairs);
        }
        self.receiver.iter().for_each(|receiver| self.source_log.log_if_due(ctx, receiver));
    }

    /// Takes the answer to a read that [`Refill`] began.
    pub fn handle_refill_answer(&mut self, ctx: &mut NodeContext, ticket: Ticket, answer: Answer) {
        self.refill.handle_answer(ctx, ticket, answer);
    }

    fn fail(&mut self, now: Time, receiver: &MirrorReceiver) {
        self.damage.handle_failure(receiver);
        self.turn += 1;
        if !self.refill.has_news() {
            self.resume_at = now + BACKFILL_RETRY_DELAY;
        }
    }

    /// A repair can take hours, so it is interrupted for records that something waits for. Those come first
    /// among the gaps.
    fn yield_to_new_requests(&mut self, ctx: &NodeContext, repairs: &[Repair]) {
        let is_awaited = |it: &Repair| it.is_requested && !lacking(ctx, it).is_empty();
        let earlier =
            std::mem::replace(&mut self.requests, repairs.iter().copied().filter(is_awaited).collect());
        // What is sought for the bucket shrinks as it arrives.
        let is_known = |it: &Repair| match ctx.known.ranges.is_sought(it.stream, it.first) {
            true => earlier.iter().any(|before| before.overlaps(it)),
            false => earlier.contains(it),
        };
        if !self.requests.iter().all(is_known) {
            self.receiver = None;
            self.turn %= all_sources(ctx).len().max(1);
        }
    }

    /// Whether requested records have arrived, and are ready to be stored.
    pub fn has_requested_records(&self) -> bool {
        self.receiver.as_ref().filter(|receiver| receiver.is_ready()).is_some_and(|receiver| {
            let mut requests = self.requests.iter().filter(|it| it.stream == receiver.feed.stream);
            requests.any(|it| (it.first..=it.last).contains(&receiver.next))
        })
    }

    fn begin(&mut self, ctx: &mut NodeContext, log: &Log, repairs: &[Repair]) {
        if let Some(partial) = self.partial.take() {
            let has_uploaded = partial.upload(ctx);
            self.partial_at = if has_uploaded { ctx.now } else { ctx.now + PARTIAL_COPY_RETRY_DELAY };
        }
        let mut gaps: Vec<_> = repairs.iter().flat_map(|repair| lacking(ctx, repair)).collect();
        let everyone = all_sources(ctx);
        self.damage.judge(ctx, log.lane, &everyone, &mut gaps);
        self.refill.judge(ctx, log.lane, &everyone, &mut gaps);
        let mendable = self.refill.take_news(ctx, &gaps);
        if gaps.is_empty() || everyone.is_empty() {
            return;
        }
        let (stream, range) = gaps[self.turn / everyone.len() % gaps.len()];
        let led_in = self.take_lead_in(ctx, &gaps);
        let holders = ranked_holders(ctx, stream, range.0);
        let source = match holders.first() {
            Some(holder) if self.turn % everyone.len() < holders.len() => (ctx.setup.origin, *holder),
            _ => everyone[self.turn % everyone.len()],
        };
        let is_partial_due = mendable.or(led_in).is_none() && ctx.now >= self.partial_at;
        let partial = if is_partial_due { self.refill.next_partial(ctx, &everyone) } else { None };
        self.partial = partial.map(|((_, lost), source)| PartialCopy::new(source.0, lost));
        let ((stream, range), source) = mendable.or(led_in).or(partial).unwrap_or(((stream, range), source));
        self.source_log.record(
            source,
            if self.turn == 0 {
                "this node is to hold a range"
            } else {
                "the last source could not serve the range"
            },
        );
        let is_local = stream.origin == ctx.setup.origin;
        let shipped = RemoteRegions::shipped(ctx)[ctx.setup.origin];
        let unshipped_first = is_local
            && partial.is_none()
            && !std::mem::replace(&mut self.tried_unshipped, true)
            && shipped < ctx.store.tip(stream).newest_entry;
        let after = if unshipped_first { Stamp::end_of(shipped) } else { Stamp::ZERO };
        let leap = if mendable.or(partial).is_some() {
            None
        } else {
            self.refill.leap(ctx.now, stream, range.0, source)
        };
        self.is_leaping = leap.is_some();
        let after = leap.unwrap_or(after);
        let committed =
            is_local.then(|| (log.state.generation_history.clone(), ctx.tip(log.lane).position.index));
        let mut receiver =
            MirrorReceiver::new(ctx, FeedKey { stream, is_backfill: true }, source, range, after)
                .vouching(committed);
        receiver.is_requested =
            self.requests.iter().any(|it| it.stream == stream && it.first <= range.0 && range.1 <= it.last);
        receiver.pull(ctx);
        self.receiver = Some(receiver);
    }

    /// The gap that was refused, extended back to the record before, and a holder of that record.
    fn take_lead_in(&mut self, ctx: &mut NodeContext, gaps: &[Gap]) -> Option<(Gap, Source)> {
        let (stream, first) = self.lead_in.take()?;
        let &(_, (_, last)) = gaps.iter().find(|(it, (begin, _))| *it == stream && first < *begin)?;
        let holder = *RangeMap::holders(ctx, stream, first).first()?;
        reached!("a repair began with the record before its range");
        Some(((stream, (first, last)), (ctx.setup.origin, holder)))
    }

    /// Stores the next records, and returns their size.
    pub fn store_next(&mut self, ctx: &mut NodeContext, log: &Log) -> u64 {
        let Some(receiver) = &mut self.receiver else { return 0 };
        let (stream, wanted) = (receiver.feed.stream, receiver.next);
        let records = receiver.take(ctx.now).unwrap_or_default();
        let tip = ctx.store.tip(stream).position.index;
        let is_unfit = if stream.origin == ctx.setup.origin {
            // A bundle may go beyond the range that was asked for. It can be stored only behind the tip.
            self.needs_state |= records.iter().any(|record| record.index() > tip);
            records.iter().any(|record| log.state.generation_history.contradicts(record.position()))
        } else {
            // H3: a node that joins the lane reports its tip as whole, so only admitted records may lie in a gap before that.
            // A bundle of those may end with the record that closes the last admitted epoch.
            let admitted = ctx.tip(stream.lane).deps[stream.origin];
            let is_early = |record: &Record| {
                let StreamState { closed, newest_entry, .. } = *record.stream_state();
                record.index() > tip && closed.max(newest_entry) > admitted
            };
            self.needs_state |= records.iter().any(is_early);
            // It may even end later, and be all that any node has of its first records.
            let follows_admitted =
                |first: &Record| first.is_bundle() && first.clock_before() <= Stamp::end_of(admitted);
            let is_unproven = |first: &&Record| {
                first.first_index() > tip + 1 && is_early(first) && !follows_admitted(first)
            };
            let unproven = records.first().filter(is_unproven);
            // A newer state would not help, but the header of the record before can show that the gap is admitted.
            if let Some(first) = unproven.filter(|_| admitted >= RangeMap::admitted(ctx, stream)) {
                self.lead_in = Some((stream, first.first_index() - 1));
            }
            unproven.is_some()
        };
        if is_unfit {
            receiver.fault = Some(SourceFault::Missing);
            receiver.until = Index::MAX;
            return 0;
        }
        reached!("a gap was filled from a peer");
        let bytes = records.iter().map(Record::bytes).map(|bytes| bytes.len() as u64).sum();
        ctx.totals.repaired_bytes += bytes;
        if let Some(partial) = &mut self.partial {
            let wants_more = partial.extend(records, ctx.store.archived(stream));
            self.receiver.take_if(|_| !wants_more);
            return bytes;
        }
        let mut records = records.into_iter();
        while let Some(record) = records.next() {
            // O16: a gap record is no copy, so it fills only a gap that nothing else can.
            let first = record.first_index().max(wanted);
            if receiver.is_foreign && record.is_gap() && damage_at(ctx, stream, first).is_none() {
                let mut receiver = self.receiver.take().expect("it has just given records");
                (receiver.next, receiver.lacks) = (first, Some(first..=record.index()));
                self.refill.handle_failure(ctx, &receiver, false);
                self.fail(ctx.now, &receiver);
                return bytes;
            }
            let is_incomplete = |record: &Record| {
                receiver.is_foreign && foreign_tombstones(&ctx.store, record).next().is_some()
            };
            let Some(mut record) =
                (if is_incomplete(&record) { record.tail_from(wanted) } else { Some(record) })
            else {
                continue;
            };
            if self.is_leaping && is_incomplete(&record) {
                continue;
            }
            // Another region's tombstones will do only once no node of any region has the entries.
            if is_incomplete(&record) && damage_at(ctx, stream, first).is_none() {
                let Some(mended) = self.refill.mend(ctx, receiver.source.0, &record, first) else {
                    reached!("a repair passed over records that another region had trimmed");
                    let mut receiver = self.receiver.take().expect("it has just given records");
                    (receiver.next, receiver.lacks) = (first, Some(first..=receiver.until.max(first)));
                    self.refill.keep(receiver.source.0, [record].into_iter().chain(records).collect());
                    self.refill.handle_failure(ctx, &receiver, true);
                    self.fail(ctx.now, &receiver);
                    return bytes;
                };
                record = mended;
            }
            ctx.store.add(record);
            let is_unmoved = ctx.store.tip(stream).position.index == tip;
            assert!(
                is_unmoved || stream.origin != ctx.setup.origin,
                "R5: a repair of {stream:?} committed a record"
            );
        }
        bytes
    }
}

/// The pacer keeps a copy out of the way of appends, but not of live shipping. So a busy region that ships to others
/// copies first from a draining node, whose link is idle.
fn ranked_holders(ctx: &mut NodeContext, stream: Stream, index: Index) -> Vec<NodeId> {
    let mut holders = RangeMap::holders(ctx, stream, index);
    if ctx.remote_origins().next().is_some() && ctx.health.sent_bytes_per_s() > BUSY_BYTES_PER_S {
        holders.sort_by_key(|node| ctx.map.is_serving(*node) || ctx.map.set_aside.contains(node));
    }
    holders
}

/// The parts of the range that are not here, and that the store would take.
fn lacking(ctx: &NodeContext, &Repair { stream, first, last, .. }: &Repair) -> Vec<Gap> {
    let tip = ctx.store.tip(stream).position.index;
    let beyond_tip = (stream.origin != ctx.setup.origin).then_some(tip + 1..=Index::MAX);
    let gaps = ctx.store.gaps(stream).chain(beyond_tip);
    let clipped = gaps.map(|gap| (first.max(*gap.start()), last.min(*gap.end())));
    clipped.filter(|(first, last)| first <= last).map(|range| (stream, range)).collect()
}

/// Every other node of this region, and then of the regions that answer.
fn all_sources(ctx: &NodeContext) -> Vec<Source> {
    let local = ctx
        .map
        .present_nodes()
        .filter(|node| *node != ctx.setup.me.node)
        .map(|node| (ctx.setup.origin, node));
    let reachable = ctx.remote_origins().filter(|origin| ctx.known.regions.is_reachable(ctx.now, *origin));
    let remote = reachable.flat_map(|origin| ctx.known.regions.nodes(origin).map(move |node| (origin, node)));
    local.chain(remote).collect()
}

/// A stream, and the first and last of some records.
pub(super) type Gap = (Stream, (Index, Index));

/// Telling a gap that nobody can fill from one that is only slow to be filled.
///
/// Records count as lost only once every node that might hold them, in every living region, has
/// said that it lacks them. Silence says nothing, so a node that is down or cut off delays the
/// verdict and never causes one. Repair goes on trying, and the verdict ends with the gap.
/// See journal/75.
#[derive(Default)]
pub(super) struct DamageDetector {
    /// By a gap's stream and first record: through which record each source lacks it.
    lacking: BTreeMap<(Stream, Index), BTreeMap<Source, Index>>,
}

impl DamageDetector {
    /// Takes in the end of a pull that failed.
    pub fn handle_failure(&mut self, receiver: &MirrorReceiver) {
        let lacking = self.lacking.entry((receiver.feed.stream, receiver.next)).or_default();
        match receiver.lacks.as_ref().filter(|lacks| lacks.contains(&receiver.next)) {
            Some(lacks) => lacking.insert(receiver.source, *lacks.end()),
            None => lacking.remove(&receiver.source),
        };
    }

    /// Publishes the lane's verdicts. What follows lost records is added to `gaps` as a gap of its
    /// own, since a pull stops at the first record that its source lacks.
    pub fn judge(&mut self, ctx: &mut NodeContext, lane: Lane, sources: &[Source], gaps: &mut Vec<Gap>) {
        let mut living = ctx.remote_origins().filter(|origin| !ctx.map.retired.contains(origin));
        let has_all_sources = living.all(|origin| sources.iter().any(|source| source.0 == origin));
        let (mut damaged, mut earlier) = (Vec::new(), std::mem::take(&mut self.lacking));
        let mut place = 0;
        while let Some(&(stream, (first, gap_last))) = gaps.get(place) {
            place += 1;
            // A gap is listed twice if something waits for it, and it is short of a copy too.
            if self.lacking.contains_key(&(stream, first)) {
                continue;
            }
            let lacking = earlier.remove(&(stream, first)).unwrap_or_default();
            let last =
                sources.iter().try_fold(gap_last, |last, source| Some(last.min(*lacking.get(source)?)));
            self.lacking.insert((stream, first), lacking);
            // O4: an object that the bucket has lost may yet be put back.
            if let Some(last) = last.filter(|_| has_all_sources && first > ctx.store.archived(stream)) {
                damaged.push(Damage { stream, first, last });
                gaps.extend((last < gap_last).then_some((stream, (last + 1, gap_last))));
            }
        }
        let before = ctx.known.damaged.remove(&lane).unwrap_or_default();
        for Damage { stream, first, last } in damaged.iter().filter(|damage| !before.contains(damage)) {
            tracing::error!(%lane, origin = %stream.origin, first, last, "no region has an intact copy of these records");
        }
        if !damaged.is_empty() {
            ctx.known.damaged.insert(lane, damaged);
        }
    }
}
