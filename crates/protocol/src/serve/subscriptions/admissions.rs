//! The region's latest admissions, for all of a node's subscribers. Every lane logs them all, so any will do.

use sennit_wire::{Admissions, Epoch, EpochVector, Record, Shard, Stream, Wire, chunks};

use crate::context::NodeContext;
use crate::state::KEPT_ADMISSIONS;

/// Those that a local stream has logged after `epoch`, or as many of the last as are in memory.
pub(super) fn logged_after(ctx: &NodeContext, stream: Stream, epoch: Epoch, most: usize) -> Admissions {
    // A lane that a split has added skipped the admissions from before some fence.
    let may_skip = stream.lane > ctx.setup.layout.epoch_lane();
    let stream = ctx.committed(stream);
    let (mut admissions, mut index) = (Admissions::starting_at(stream.tip()), stream.tip().position.index);
    while admissions.after.0 > epoch
        && admissions.list.len() < most
        && let Some(record) = stream.recent(index)
        && let Some(before) = stream.recent(record.first_index() - 1).filter(|it| it.index() < index)
        && (!may_skip || before.stream_state().fence == record.stream_state().fence)
        // So many may follow a leap, as in the record with which a new lane enters its first epoch.
        && let Some(logged) = logged_in(record).filter(|it| (it.len() as u64) < KEPT_ADMISSIONS)
    {
        admissions.list.extend(logged);
        admissions.after = Admissions::starting_at(before.stream_state()).after;
        index = before.index();
    }
    admissions.list.sort_by_key(|(epoch, _)| *epoch);
    admissions
}

/// None if a tombstone stands for some of them.
fn logged_in(record: &Record) -> Option<Vec<(Epoch, EpochVector)>> {
    let mut logged = Vec::new();
    for range in record.find_chunks(&[Shard::ADMISSIONS]) {
        for entry in chunks(&record.bytes()[range]).next()?.ok()?.entries() {
            let entry = entry.ok().filter(|entry| !entry.is_tombstone)?;
            logged.push((entry.stamp.epoch(), EpochVector::from_bytes(entry.admission().0).ok()?));
        }
    }
    Some(logged)
}
