//! Getting the order of a region that only reads into the other regions' backups.
//!
//! A region's admissions say how it interleaves the others' entries, and so fix its offsets. But an epoch without entries is
//! neither closed nor admitted elsewhere, and only admitted epochs are uploaded. So a region that has admitted entries of
//! two origins since its own last entry *marks* its epoch, which then counts as having one.
//!
//! A mark is in the epoch lane, whose entries call for no mark, so idle regions come to rest.

use sennit_wire::{Epoch, Time};

use crate::context::{NodeContext, RemoteRegions};
use crate::lane::log::RecordBuilder;
use crate::messages::LaneProgress;
use crate::timeouts::EMPTY_ADMISSION_INTERVAL;

#[derive(Debug, Default)]
pub(super) struct OrderMarks {
    due_at: Option<Time>,
}

impl OrderMarks {
    pub fn wake_at(&self) -> Time {
        self.due_at.unwrap_or(Time::NEVER)
    }

    /// It waits a little first, since any local entry does as well.
    pub fn mark_if_due(&mut self, ctx: &NodeContext, builder: &mut RecordBuilder, lanes: &[LaneProgress]) {
        if ctx.is_rolled_back()
            || RemoteRegions::is_home_retiring(ctx)
            || !has_unshared_order(ctx, builder, lanes)
        {
            self.due_at = None;
        } else if self.due_at.is_none() {
            self.due_at = Some(ctx.now + EMPTY_ADMISSION_INTERVAL);
        } else if ctx.now >= self.wake_at() {
            self.due_at = None;
            builder.count_as_entry();
            builder.prove_leadership();
        }
    }
}

fn has_unshared_order(ctx: &NodeContext, builder: &RecordBuilder, lanes: &[LaneProgress]) -> bool {
    let newest =
        lanes.iter().map(|it| it.newest_entries[ctx.setup.origin]).fold(builder.newest_entry(), Epoch::max);
    let shared = builder.state.admissions.recent.iter().rfind(|it| it.epoch <= newest);
    let (shared, admitted) = (shared.map(|it| it.deps).unwrap_or_default(), builder.deps());
    let with_shards = || builder.layout().data_lanes().map(|lane| &lanes[usize::from(lane.0)]);
    let origins = ctx.remote_origins().filter(|&origin| {
        with_shards().any(|it| it.newest_entries[origin].min(admitted[origin]) > shared[origin])
    });
    origins.count() > 1
}
