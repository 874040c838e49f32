//! What a head offers to the parts that keep their own state in its lane's log: the region's head, retention and the
//! archive. They put changes into its draft, and the head commits those like any append.

use sennit_wire::Response;

use super::Head;
use crate::context::NodeContext;
use crate::lane::log::{RecordBuilder, RegionAction, RunPlace};
use crate::messages::ConnectionId;
use crate::messages::Room;

/// How a generation began.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Opening {
    /// Its log may lack records that an earlier controller's generations committed.
    pub is_fork: bool,
    pub is_overruled: bool,
}

/// A run whose receipt has yet to be sent.
#[derive(Debug)]
pub(crate) struct CommittedRun {
    pub to: ConnectionId,
    pub receipt: Response,
    pub place: Box<RunPlace>,
}

impl Head {
    pub fn opening(&self) -> Opening {
        self.opening
    }

    /// Whether it has committed a record as head.
    pub fn is_active(&self, ctx: &NodeContext) -> bool {
        self.pipeline.is_active(ctx)
    }

    /// Whether its records are being committed. If not, it may have been deposed, and its state may be out of date.
    pub fn is_committing(&self, ctx: &NodeContext) -> bool {
        self.pipeline.is_active(ctx) && self.pipeline.stall(ctx).is_none()
    }

    /// Whether an atomic append that it has taken may yet add an entry to such a shard, on any lane.
    pub fn is_deciding_for(&self, select: impl Fn(sennit_wire::Shard) -> bool) -> bool {
        self.coordinator.has_attempt_on(select)
    }

    pub fn has_records_in_flight(&self) -> bool {
        !self.pipeline.is_empty()
    }

    pub fn disk_room(&self, ctx: &NodeContext) -> Room {
        self.pipeline.room(ctx)
    }

    pub fn draft(&self) -> &RecordBuilder {
        &self.builder
    }

    /// The caller must bound what it adds, as by asking [`Self::has_room`] first.
    pub fn builder(&mut self) -> &mut RecordBuilder {
        &mut self.builder
    }

    /// None if too many records are in flight, since a head that cannot commit must not pile them up.
    pub fn builder_unless_full(&mut self) -> Option<&mut RecordBuilder> {
        (!self.pipeline.is_at_hard_limit()).then_some(&mut self.builder)
    }

    /// The same, and none until the head has committed a record.
    pub fn builder_if_active(&mut self, ctx: &NodeContext) -> Option<&mut RecordBuilder> {
        if self.pipeline.is_active(ctx) { self.builder_unless_full() } else { None }
    }

    /// Makes a record of the draft now, without waiting for the batch interval.
    pub fn send_draft(&mut self, ctx: &mut NodeContext) {
        self.builder.finish(ctx);
        self.pipeline.send(ctx, &mut self.builder);
    }

    /// The caller must send their receipts.
    pub fn take_committed_runs(&mut self) -> Vec<CommittedRun> {
        std::mem::take(&mut self.committed_runs)
    }

    /// Those whose records have been committed since the last call, in order.
    pub fn take_region_actions(&mut self) -> Vec<RegionAction> {
        std::mem::take(&mut self.region_actions)
    }
}
