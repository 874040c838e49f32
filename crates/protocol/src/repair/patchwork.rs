//! A new region gets every entry that some living region has, though each may have trimmed other shards.
//!
//! When a gateway meets a tombstone for entries that its region never had, it pulls the stream from every living region
//! at once. It stores any copy of the next record that is whole, or else mends one with all the others:
//!
//! ```text
//! east   a a ✝ ✝
//! far    ✝ ✝ b b      ──▶    a a b b
//! ```
//!
//! What no region has becomes a trim of this one, which cannot be undone. So that waits for a region that is out of reach.
//! A heal or a retirement ends the wait, and nothing would end the loss.

use std::collections::{BTreeMap, VecDeque};

use sennit_wire::{Generation, Index, NodeId, Origin, Record, Stamp, Stream, Time};

use super::missed_trims::ends_before;
use super::tombstones::missed_tombstones;
use crate::context::NodeContext;
use crate::messages::FeedKey;
use crate::pull::{MirrorReceiver, SourceFault};
use crate::timeouts::{SOURCE_BEHIND_DELAY, SOURCE_STALE_TIMEOUT};

/// A feed is ended once this much of it waits. Holding it back would take its session's credit from other streams,
/// whose own patchworks may be holding the credit that this one needs.
const MAX_WAITING_BYTES: usize = 2 << 20;

/// Bounds the time that one step takes from the protocol's thread.
const STEP_BYTES: usize = 256 << 10;

pub(crate) struct Patchwork {
    stream: Stream,
    /// Its lane's, when it began.
    pub generation: Generation,
    /// The first record that has yet to be put together.
    next: Index,
    donors: BTreeMap<Origin, Donor>,
    ready: Vec<Record>,
    /// When some copy of the next record last lacked entries.
    needed_at: Time,
    /// A region that may have those entries, and has yet to say.
    pub awaited: Option<Origin>,
}

/// One region's copy.
#[derive(Default)]
struct Donor {
    /// Consecutive, up to `end`.
    records: VecDeque<Record>,
    bytes: usize,
    /// The first record that it has neither sent, nor said that it lacks.
    end: Index,
    receiver: Option<MirrorReceiver>,
    /// The nodes that its last source has named for the next records.
    holders: Vec<NodeId>,
    failures: usize,
    pull_at: Time,
}

impl Patchwork {
    /// Begins with some consecutive records from one region.
    pub fn new(ctx: &NodeContext, region: Origin, records: Vec<Record>) -> Self {
        let (stream, mut donor) = (records[0].header().stream, Donor::default());
        let next = records[0].first_index().max(ctx.store.tip(stream).position.index + 1);
        records.into_iter().for_each(|record| donor.push(record));
        let donors = [(region, donor)].into();
        let generation = ctx.map.placement(stream.lane).map(|it| it.generation()).unwrap_or_default();
        Self { stream, generation, next, donors, ready: Vec::new(), needed_at: ctx.now, awaited: None }
    }

    pub fn receivers(&mut self) -> impl Iterator<Item = &mut MirrorReceiver> {
        self.donors.values_mut().flat_map(|donor| &mut donor.receiver)
    }

    pub fn is_ready(&self) -> bool {
        !self.ready.is_empty()
    }

    /// Whether one source will do again.
    pub fn is_over(&self, now: Time) -> bool {
        !self.is_ready() && now - self.needed_at >= SOURCE_STALE_TIMEOUT
    }

    pub fn take(&mut self, ctx: &mut NodeContext) -> Vec<Record> {
        let records = std::mem::take(&mut self.ready);
        self.advance(ctx);
        records
    }

    pub fn end(self, ctx: &mut NodeContext) {
        self.donors.into_values().flat_map(|donor| donor.receiver).for_each(|it| it.pull_nothing(ctx));
    }

    pub fn advance(&mut self, ctx: &mut NodeContext) {
        self.next = self.next.max(ctx.store.tip(self.stream).position.index + 1);
        ctx.remote_origins().for_each(|region| _ = self.donors.entry(region).or_default());
        self.donors.retain(|region, _| !ctx.map.retired.contains(region));
        self.donors.values_mut().for_each(|donor| donor.receive(ctx));
        let mut bytes = if self.is_ready() { STEP_BYTES } else { 0 };
        while bytes < STEP_BYTES
            && let Some(record) = self.put_together(ctx)
        {
            bytes += self.fronts().map(|front| front.bytes().len()).sum::<usize>();
            self.next = record.index() + 1;
            self.ready.push(record);
        }
        for (region, donor) in &mut self.donors {
            donor.forget_before(self.next);
            donor.pull_if_due(ctx, self.stream, *region);
        }
    }

    /// Each region's record or bundle that has the next record.
    fn fronts(&self) -> impl Iterator<Item = &Record> {
        let fronts = self.donors.values().flat_map(|donor| donor.records.front());
        fronts.filter(|record| record.first_index() <= self.next)
    }

    fn put_together(&mut self, ctx: &NodeContext) -> Option<Record> {
        self.donors.values_mut().for_each(|donor| donor.forget_before(self.next));
        self.awaited = None;
        let is_whole = |record: &Record| missed_tombstones(ctx, record).next().is_none();
        if !self.fronts().all(is_whole) {
            self.needed_at = ctx.now;
        }
        if let Some(whole) = self.fronts().find(|record| is_whole(record)) {
            return whole.tail_from(self.next);
        }
        // A trimmed bundle can stand for gigabytes, so it is the shortest that is mended.
        let mut record = self.fronts().min_by_key(|record| record.index())?.tail_from(self.next)?;
        for donor in self.donors.values() {
            let copy =
                donor.records.iter().take_while(|it| it.first_index() <= record.index() && !it.is_gap());
            let copy = Vec::from_iter(copy.cloned());
            if copy.last().is_some_and(|last| is_of_same_log(last, &record)) {
                record = record.mended_by(&copy);
            }
        }
        let Some(regions) = missed_tombstones(ctx, &record).map(|it| it.regions).max() else {
            return Some(record);
        };
        // A region that joined after both the trim and this one may not have started yet.
        let may_have_more = |(region, donor): &(&Origin, &Donor)| {
            donor.end <= record.index()
                && donor.bytes < MAX_WAITING_BYTES
                && (region.0 < regions
                    || ctx.map.elders & crate::state::bit(**region) != 0
                    || ctx.known.regions.is_reachable(ctx.now, **region))
                && !ends_before(ctx, self.stream, **region, donor.end)
        };
        self.awaited = self.donors.iter().find(may_have_more).map(|(region, _)| *region);
        // Its source's cutoffs go further, over later entries that another region may have.
        self.awaited.is_none().then(|| record.with_least_cutoffs())
    }
}

impl Donor {
    fn push(&mut self, record: Record) {
        let Some(record) = record.tail_from(self.end) else { return };
        self.end = record.index() + 1;
        self.bytes += record.bytes().len();
        self.records.push_back(record);
    }

    fn forget_before(&mut self, next: Index) {
        while let Some(record) = self.records.pop_front_if(|it| it.index() < next || it.is_gap()) {
            self.bytes -= record.bytes().len();
        }
        self.end = self.end.max(next);
    }

    fn receive(&mut self, ctx: &mut NodeContext) {
        let Some(mut receiver) = self.receiver.take_if(|it| it.is_trusted(ctx)) else { return };
        while let Some(records) = receiver.take(ctx.now) {
            records.into_iter().for_each(|record| self.push(record));
        }
        let has_run_dry = receiver.is_answered()
            && !receiver.is_offered()
            && ctx.now - receiver.advanced >= SOURCE_STALE_TIMEOUT;
        match receiver.fault.take() {
            Some(SourceFault::HeldBy(nodes)) if !nodes.is_empty() => self.holders = nodes,
            Some(SourceFault::Trimmed(point)) if self.records.is_empty() => {
                self.end = self.end.max(point.trim.index() + 1)
            }
            None if self.bytes >= MAX_WAITING_BYTES => {}
            None if !has_run_dry => return self.receiver = Some(receiver),
            _ => (self.failures, self.pull_at) = (self.failures + 1, ctx.now + SOURCE_BEHIND_DELAY),
        }
        receiver.pull_nothing(ctx);
    }

    fn pull_if_due(&mut self, ctx: &mut NodeContext, stream: Stream, region: Origin) {
        if self.receiver.is_some() || ctx.now < self.pull_at || self.bytes >= MAX_WAITING_BYTES {
            return;
        }
        // The head comes last, since its link is kept for appends.
        let replicas = ctx.known.regions.replicas(region, stream.lane);
        let replica = replicas.iter().rev().nth(self.failures % replicas.len().max(1)).copied();
        if let Some(node) = self.holders.pop().or(replica) {
            let feed = FeedKey { stream, is_backfill: false };
            let receiver =
                MirrorReceiver::new(ctx, feed, (region, node), (self.end, Index::MAX), Stamp::ZERO);
            self.receiver.insert(receiver).pull(ctx);
        }
    }
}

/// For two records or bundles that overlap.
fn is_of_same_log(one: &Record, other: &Record) -> bool {
    let index = one.index().min(other.index());
    one.generation_at(index).zip(other.generation_at(index)).is_none_or(|(one, other)| one == other)
}
