//! One replica's copy of one remote stream.
//!
//! See journal/51.

use std::collections::VecDeque;

use sennit_storage::{Lsn, Store};
use sennit_wire::{Epoch, Generation, Index, NodeId, Position, Record, Stamp, Stream, Time};

use super::sources::{Sources, is_old, lacks_admitted};
use crate::context::{NodeContext, Stock};
use crate::messages::{FeedKey, ReplicaMessage, ReplicationMessage, RetentionMessage};
use crate::pull::{MirrorReceiver, Source, SourceFault, SourceLog};
use crate::repair::{MissedCutoffs, Patchwork, end_of_hole, missed_tombstones};
use crate::state::Placement;
use crate::timeouts::{
    DIVERGED_SOURCE_DELAY, FEED_OVERLAP, MAX_COPY_LEAD, PULL_INTERVAL, SOURCE_STALE_TIMEOUT, TICK,
};

#[derive(Default)]
pub(super) struct Mirror {
    pub receiver: Option<MirrorReceiver>,
    /// The receiver that it replaced, and when that is to end. A feed that works is kept until the next has overtaken it.
    pub retired: Option<(MirrorReceiver, Time)>,
    /// It takes the place of both, while the records lack entries that this region never had.
    pub patchwork: Option<Box<Patchwork>>,
    /// The member that pulled from the origin until this node joined.
    pub former_gateway: Option<NodeId>,
    sources: Sources,
    /// The lane's generation when a lasting source was last chosen.
    chosen_in: Generation,
    /// The newest closed epoch that will be on disk at each LSN.
    pub unsynced: VecDeque<(Lsn, Epoch)>,
    /// When a source last sent records that do not follow on from this copy's.
    diverged: Option<Time>,
    /// What it has stored since an epoch last closed.
    open_bytes: u64,
    /// The epoch of an entry that awaited admission when it was stored. A later one replaces it once it is admitted.
    awaited_entry: Epoch,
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
        assert_ne!(stream.origin, ctx.setup.origin, "M3: a region does not mirror itself");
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
        let received = self.receiver.as_mut().and_then(|receiver| receiver.take(ctx.now));
        let Some(records) = received.or_else(|| Some(self.patchwork.as_mut()?.take(ctx))) else {
            return 0;
        };
        let closed = ctx.store.tip(stream).closed;
        let bytes = self.store(ctx, stream, records);
        self.open_bytes += bytes;
        if let Some(epoch_bytes) =
            self.open_bytes.checked_div(ctx.store.tip(stream).closed.0.saturating_sub(closed.0))
        {
            if is_old(ctx, stream) {
                ctx.known.remote_copies.record_old_epoch(stream, ctx.store.tip(stream).closed, epoch_bytes);
            }
            self.open_bytes = 0;
        }
        if self.awaited_entry <= ctx.tip(stream.lane).deps[stream.origin] {
            self.awaited_entry = ctx.store.tip(stream).newest_entry;
        }
        self.record_stored(&ctx.store, stream);
        bytes
    }

    /// Whether the copy has gone [`MAX_COPY_LEAD`] past an entry that its region has yet to admit.
    ///
    /// Holding such copies back cannot deadlock: each has closed the oldest of all those entries, which can thus be admitted.
    /// Counting from the last admission could, since epochs leap, and those without entries are not admitted by themselves.
    pub fn is_far_ahead(&self, ctx: &NodeContext, stream: Stream) -> bool {
        let lead = (MAX_COPY_LEAD.as_micros() / ctx.setup.tuning.epoch.as_micros().max(1)).max(2) as u64;
        self.awaited_entry > ctx.tip(stream.lane).deps[stream.origin]
            && ctx.store.tip(stream).closed.0 >= self.awaited_entry.0 + lead
    }

    fn store(&mut self, ctx: &mut NodeContext, stream: Stream, records: Vec<Record>) -> u64 {
        let is_foreign = self.patchwork.is_some() || self.receiver.as_ref().is_some_and(|it| it.is_foreign);
        let (mut bytes, mut records) = (0, records.into_iter());
        while let Some(record) = records.next() {
            assert_eq!(record.header().stream, stream, "M3: the stream of a copied record");
            if contradicts(&record, ctx.store.tip(stream).position) {
                if self.diverged.replace(ctx.now).is_none() {
                    tracing::error!(?stream, "the origin has lost records that were copied here; retire it");
                }
                (self.receiver, self.patchwork) = (None, None);
                break;
            }
            if let Some(receiver) =
                self.receiver.take_if(|it| it.is_foreign && missed_tombstones(ctx, &record).next().is_some())
            {
                // If it is unclear whose trim this is, a fresh receiver finds out.
                if !receiver.is_mixed {
                    let rest = [record].into_iter().chain(records).collect();
                    self.patchwork = Some(Box::new(Patchwork::new(ctx, receiver.source.0, rest)));
                    self.retired.take().into_iter().for_each(|(retired, _)| retired.pull_nothing(ctx));
                }
                receiver.pull_nothing(ctx);
                break;
            }
            let screened = if is_foreign { self.missed.screen(ctx, record) } else { Some(record) };
            let Some(record) = screened else { continue };
            if record.first_index() > ctx.store.tip(stream).position.index + 1 {
                // The last inventory promised the records that a leap passes over. They are admitted, as are all before.
                (ctx.known.ranges.is_stale, self.has_hole) = (true, false);
            }
            bytes += record.bytes().len() as u64;
            assert!(
                !contradicts(&record, ctx.store.tip(stream).position),
                "M3: {stream:?} mixes two histories"
            );
            let admitted = ctx.tip(stream.lane).deps[stream.origin];
            ctx.known.remembered.is_stale |=
                ctx.known.remembered.successions.handle_record(ctx.store.tip(stream), &record, admitted);
            ctx.store.add(record);
        }
        bytes
    }

    /// Ends a copy whose rest is lost.
    pub fn end_with(&mut self, ctx: &mut NodeContext, stand_in: Record) {
        let stream = stand_in.header().stream;
        (self.receiver, ctx.known.ranges.is_stale) = (None, true);
        ctx.store.add(stand_in);
        self.record_stored(&ctx.store, stream);
    }

    fn record_stored(&mut self, store: &Store, stream: Stream) {
        if !self.has_hole {
            self.unsynced.push_back((store.written(), store.tip(stream).closed));
        }
    }

    fn fill_hole(&mut self, ctx: &mut NodeContext, stream: Stream) {
        if let Some(indexes) = end_of_hole(ctx, stream) {
            reached!("a member filled a hole before it reported its copy");
            ctx.known.ranges.request(ctx.now, stream, indexes);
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
                self.sources = Sources::default();
            }
        }
    }

    /// Keeps the receiver while its source is the best, and otherwise replaces it.
    pub fn tick(
        &mut self,
        ctx: &mut NodeContext,
        stream: Stream,
        placement: &Placement,
        avoids_origin: bool,
    ) {
        self.follow_trim(&ctx.store, stream);
        // A neighbour that is ahead may itself be living on an old feed.
        let is_overtaken =
            self.receiver.as_ref().is_none_or(|it| it.has_taken_over && it.source.0 != ctx.setup.origin);
        if let Some((retired, _)) = self.retired.take_if(|(_, end)| is_overtaken || ctx.now >= *end) {
            retired.pull_nothing(ctx);
        }
        self.missed.tick(ctx, stream);
        if self.has_hole {
            self.fill_hole(ctx, stream);
        }
        if self.diverged.is_some_and(|at| ctx.now - at < DIVERGED_SOURCE_DELAY)
            || !ctx.map.region_uuids.is_known(stream.origin)
        {
            return;
        }
        let is_due = ctx.is_period_start(PULL_INTERVAL) || self.chosen_in != placement.generation();
        if is_due && !ctx.may_exchange_with(stream.origin) && !ctx.map.retired.contains(&stream.origin) {
            compare(ctx, stream, self.receiver.as_ref().map(|it| it.source));
        }
        self.tick_patchwork(ctx, placement);
        if self.patchwork.is_some() {
            return;
        }
        let mut reason = "it had no source";
        if let Some(receiver) = &mut self.receiver {
            receiver.restore_points = Some(self.restore_points);
            receiver.tick(ctx);
            self.source_log.log_if_due(ctx, receiver);
            if let Some(SourceFault::Trimmed(point)) = &receiver.fault {
                self.sources.trims.record(receiver.source.0, point.trim.index());
                let loses_nothing = point.trim.through.newest_entry <= ctx.store.trim(stream).through.closed;
                if loses_nothing || self.sources.trims.counts(ctx, stream, receiver.source.0) {
                    let body =
                        ReplicationMessage::Retention(RetentionMessage::Missed(stream.origin, point.clone()));
                    let message = ReplicaMessage { generation: placement.generation(), body };
                    ctx.send_to_replica(placement.head().node, stream.lane, message);
                }
            }
            let is_busy = receiver.is_flowing && ctx.now - receiver.advanced < TICK;
            reason = match &receiver.fault {
                Some(_) if receiver.is_ready() && receiver.is_trusted(ctx) => return,
                None if is_busy && !is_due => return,
                None => "another source is now the best",
                Some(fault) => {
                    self.sources.handle_fault(ctx, placement, receiver.source, fault);
                    fault.describe()
                }
            };
        }
        // A neighbour that supplies what is admitted may be pulling from this node, so the next tick chooses again.
        if !lacks_admitted(ctx, stream) {
            self.chosen_in = placement.generation();
        }
        let present = self.receiver.as_ref().filter(|it| it.fault.is_none());
        let source = self.sources.choose(ctx, stream, placement, present, avoids_origin);
        if source.is_none() || source != present.map(|it| it.source) {
            self.pull_from(ctx, stream, source, reason);
        }
    }

    fn tick_patchwork(&mut self, ctx: &mut NodeContext, placement: &Placement) {
        let Some(mut patchwork) = self.patchwork.take() else { return };
        for receiver in patchwork.receivers() {
            receiver.restore_points = Some(self.restore_points);
            receiver.tick(ctx);
        }
        patchwork.advance(ctx);
        // In a new generation, another member may be the gateway.
        if patchwork.is_over(ctx.now) || patchwork.generation != placement.generation() {
            patchwork.end(ctx);
        } else {
            self.patchwork = Some(patchwork);
        }
    }

    pub fn receiver_for(&mut self, feed_id: u64) -> Option<&mut MirrorReceiver> {
        let Some(patchwork) = &mut self.patchwork else { return self.receiver.as_mut() };
        patchwork.receivers().find(|receiver| receiver.has_feed(feed_id))
    }

    pub fn receivers(&mut self) -> impl Iterator<Item = &mut MirrorReceiver> {
        let (retired, patchwork) = (self.retired.as_mut().map(|(it, _)| it), self.patchwork.iter_mut());
        self.receiver.iter_mut().chain(retired).chain(patchwork.flat_map(|it| it.receivers()))
    }

    fn pull_from(
        &mut self,
        ctx: &mut NodeContext,
        stream: Stream,
        source: Option<Source>,
        reason: &'static str,
    ) {
        let mut earlier = self.receiver.take();
        let mut is_working = earlier.as_ref().is_some_and(|it| is_level(ctx, it));
        let is_remote = source.is_some_and(|(region, _)| region != ctx.setup.origin);
        if let Some(node) = self.former_gateway.take().filter(|_| is_remote) {
            let receiver = new_receiver(ctx, stream, (ctx.setup.origin, node));
            receiver.pull(ctx);
            (earlier, is_working) = (Some(receiver), true);
        }
        if let Some(source) = source {
            if source.0 != stream.origin && source.0 != ctx.setup.origin {
                reached!("a stream was pulled through a third region");
            }
            let mut receiver = new_receiver(ctx, stream, source).succeeding(ctx, earlier.as_mut());
            if let Some((retired, _)) = self.retired.take_if(|(it, _)| it.source == source) {
                receiver = receiver.resuming(&retired);
            }
            receiver.pull(ctx);
            self.receiver = Some(receiver);
            self.source_log.record(source, reason);
        }
        let Some(mut earlier) = earlier.filter(|earlier| Some(earlier.source) != source) else { return };
        if is_working && self.retired.is_none() {
            earlier.retire();
            self.retired = Some((earlier, ctx.now + FEED_OVERLAP));
        } else {
            earlier.pull_nothing(ctx);
        }
    }

    /// In place of [`Self::tick`], once this node has left the lane. The members may still need what a gateway is sent.
    pub fn linger(&mut self, ctx: &mut NodeContext, stream: Stream, is_over: bool) {
        self.follow_trim(&ctx.store, stream);
        let here = ctx.setup.origin;
        let ended = self.receiver.take_if(|it| is_over || it.source.0 == here);
        for receiver in ended.into_iter().chain(self.retired.take().map(|(it, _)| it)) {
            receiver.pull_nothing(ctx);
        }
    }

    /// Whether it is pulling from another region, and is up to date.
    pub fn is_level_gateway(&self, ctx: &NodeContext) -> bool {
        self.receiver.as_ref().is_some_and(|it| it.source.0 != ctx.setup.origin && is_level(ctx, it))
    }

    /// Why the copy is not growing, if it should be. It is only for the log.
    pub fn stall(&self, ctx: &NodeContext, stream: Stream) -> Option<String> {
        if let Some(region) = self.patchwork.as_ref().and_then(|it| ctx.setup.cluster.region(it.awaited?)) {
            return Some(format!(
                "it waits for {}, which may have entries that the others have trimmed",
                region.name
            ));
        }
        let Some(receiver) = &self.receiver else {
            return self.diverged.map(|_| "its origin has lost records that were copied here".into());
        };
        let source = ctx.node_name(receiver.source.1);
        if !receiver.is_trusted(ctx) {
            Some(format!("the region of {source} has yet to be compared with this one"))
        } else if !receiver.is_answered() || receiver.fault.is_some() {
            Some(format!("{source} does not answer, or cannot serve it"))
        } else if ctx.now - receiver.advanced < SOURCE_STALE_TIMEOUT {
            None
        } else if receiver.is_ready() {
            Some("the disk has no room for it".into())
        } else if receiver.is_offered() {
            Some(format!("{source} has more, and none arrives"))
        } else if lacks_admitted(ctx, stream) {
            Some(format!("{source} lacks records that are admitted"))
        } else {
            let is_cut_off = !ctx.known.regions.is_reachable(ctx.now, stream.origin);
            is_cut_off.then(|| format!("its origin is out of reach, and {source} has nothing new"))
        }
    }
}

/// Whether the feed works, and has no backlog that a second feed would send again.
fn is_level(ctx: &NodeContext, receiver: &MirrorReceiver) -> bool {
    let (stream, regions) = (receiver.feed.stream, &ctx.known.regions);
    let is_ahead = |node: &NodeId| matches!(regions.paths.stock(ctx.now, *node, stream), Stock::Has(it) if it.last >= receiver.next);
    let is_behind =
        receiver.is_offered() || regions.replicas(stream.origin, stream.lane).iter().any(is_ahead);
    let has_backlog = is_behind && is_old(ctx, stream);
    receiver.fault.is_none()
        && receiver.is_answered()
        && receiver.lateness(ctx.now) < PULL_INTERVAL
        && !has_backlog
}

fn new_receiver(ctx: &mut NodeContext, stream: Stream, source: Source) -> MirrorReceiver {
    // What is admitted is safe on the other replicas, and can be filled in later. But no admission waited for a child's
    // records from before its split (X2).
    let after = Stamp::end_of(ctx.needed_epoch(stream, ctx.tip(stream.lane).deps[stream.origin]));
    let range = (ctx.store.tip(stream).position.index + 1, Index::MAX);
    MirrorReceiver::new(ctx, FeedKey { stream, is_backfill: false }, source, range, after)
}

/// C6: asks the lane's replicas in the origin where their copies of this region end, and tells them the same.
/// Pulls do that for the source in use, whose feed this would end.
fn compare(ctx: &mut NodeContext, stream: Stream, in_use: Option<Source>) {
    let replicas = ctx.known.regions.replicas(stream.origin, stream.lane).to_vec();
    for node in replicas.into_iter().filter(|node| in_use != Some((stream.origin, *node))) {
        new_receiver(ctx, stream, (stream.origin, node)).pull_nothing(ctx);
    }
}

/// Whether the record is from a log that has some other record in the place of `tip`.
fn contradicts(record: &Record, tip: Position) -> bool {
    record.generation_at(tip.index).is_some_and(|generation| generation != tip.generation)
}

#[cfg(test)]
mod tests {
    use sennit_storage::MemoryDisk;
    use sennit_wire::{ChunksBuilder, Header, Lane, Origin, Region, StreamState, bundle};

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
