//! Keeping another region's trims out of this one.
//!
//! A trim applies in one region, but its tombstones are in the records, and another region may be sent those: a
//! bundle can begin before the record that was asked for, and a repair takes any copy. Stored here, they would take the
//! place of entries that this region must keep. See journal/114.

use sennit_storage::Store;
use sennit_wire::{Cutoffs, Index, Record, Stream, Tombstone};

use crate::context::{NodeContext, RemoteRegions};
use crate::messages::{ReplicaMessage, ReplicationMessage, RetentionMessage};

/// The record's tombstones that stand for entries which this region has not trimmed.
pub(super) fn foreign_tombstones(store: &Store, record: &Record) -> impl Iterator<Item = (Index, Tombstone)> {
    let cutoffs = store.cutoffs(record.header().stream);
    record.tombstones().filter(|(_, tombstone)| tombstone.newest > cutoffs.of(tombstone.shard))
}

/// Whether this region has had the entries that the tombstone stands for.
fn was_here(ctx: &NodeContext, tombstone: &Tombstone) -> bool {
    ctx.setup.origin.0 < tombstone.regions
        || tombstone.newest.epoch() <= RemoteRegions::admitted_here(ctx)[tombstone.newest.origin()]
}

/// The tombstones of another region's record that would become trims of this one.
pub(crate) fn missed_tombstones(ctx: &NodeContext, record: &Record) -> impl Iterator<Item = Tombstone> {
    foreign_tombstones(&ctx.store, record).map(|(_, it)| it).filter(|it| !was_here(ctx, it))
}

/// What was trimmed before this region joined the cluster. The lane commits that as a trim of its own, so
/// that a reader of what is left can begin after it.
#[derive(Default)]
pub(crate) struct MissedCutoffs(Cutoffs);

impl MissedCutoffs {
    /// The part of another region's record that a copy may store. What it leaves out has been admitted here, so
    /// other nodes have it, and it may lie in a gap.
    pub fn screen(&mut self, ctx: &NodeContext, record: Record) -> Option<Record> {
        let foreign: Vec<_> = foreign_tombstones(&ctx.store, &record).collect();
        let left_out = foreign.iter().filter(|(_, it)| was_here(ctx, it)).map(|(index, _)| *index).max();
        for (_, tombstone) in foreign.iter().filter(|(index, _)| Some(*index) > left_out) {
            self.0.shards.raise(tombstone.shard, tombstone.cutoff);
        }
        let Some(last) = left_out else { return Some(record) };
        reached!("a copy left out records that another region had trimmed");
        record.tail_from(last + 1)
    }

    /// Forgets those that the lane has committed, and tells its head of the rest.
    pub fn tick(&mut self, ctx: &mut NodeContext, stream: Stream) {
        self.0.shards.retain(|shard, cutoff| cutoff > ctx.store.cutoffs(stream).of(shard));
        if let Some(placement) = ctx.map.placement(stream.lane).filter(|_| !self.0.shards.is_empty()) {
            let body = ReplicationMessage::Retention(RetentionMessage::MissedCutoffs(
                stream.origin,
                Box::new(self.0.clone()),
            ));
            let (head, generation) = (placement.head().node, placement.generation());
            ctx.send_to_replica(head, stream.lane, ReplicaMessage { generation, body });
        }
    }
}
