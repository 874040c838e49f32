//! O7: which bucket is the region's.
//!
//! No node can tell a bucket that was emptied from a wrong one, such as a bare mount point, and a power cut can give
//! every node a wrong one at once. So nodes wait for a marker that has gone missing, for as long as it takes. Only the
//! epoch lane's head writes one, once most nodes miss it and none finds it, and only in two cases:
//!
//! - Most of the region's nodes know of no committed object, so it has no true bucket to be mistaken about.
//! - An operator has just named a new bucket, or said that this one was emptied.
//!
//! On that order it also replaces the marker of a bucket that was rolled back.
//!
//! Even then the head may mark a folder that only it sees. So each marker is random, and a lane commits an object only
//! while its head finds the same one as most nodes. See journal/172.

use sennit_storage::{Marker, Ticket};
use sennit_wire::{BucketMismatch, Time};

use crate::context::{NodeContext, RangeMap};
use crate::lane::log::{Log, RecordBuilder};
use crate::state::Change;
use crate::timeouts::{MARKER_INTERVAL, MARKER_RETRY_INTERVAL};

/// Looks for the marker every few seconds, on every node.
#[derive(Default)]
pub(super) struct MarkerWatch {
    pub running: Option<Ticket>,
    checked_at: Option<Time>,
    /// The revision of the settings, if this node has led the epoch lane while that took their bucket to be new.
    new_in: Option<u64>,
}

/// Whether this node finds a marker, and most of the nodes that are up find the same.
pub(super) fn is_marker_shared(ctx: &NodeContext) -> bool {
    ctx.store.marker().is_present() && is_majority(ctx)
}

/// Whether this node finds a marker that most do not, and some node finds another.
pub(super) fn is_marker_disputed(ctx: &NodeContext) -> bool {
    let own = ctx.store.marker();
    own.is_present() && !is_majority(ctx) && markers(ctx).any(|it| it.is_present() && it != own)
}

fn is_majority(ctx: &NodeContext) -> bool {
    2 * markers(ctx).filter(|it| *it == ctx.store.marker()).count() > markers(ctx).count()
}

/// Whether the region has never committed an object. A node that is cut off, or a lane that is down, could hide one.
fn is_new_to_buckets(ctx: &NodeContext) -> bool {
    2 * markers(ctx).count() > ctx.map.present_nodes().count()
        && ctx.setup.layout.all_lanes().all(|lane| RangeMap::is_serving(ctx, lane))
        && !RangeMap::has_archives(ctx)
}

/// What each node that is up last found.
fn markers(ctx: &NodeContext) -> impl Iterator<Item = Marker> {
    let others = RangeMap::live(ctx).filter(|(node, _)| *node != ctx.setup.me.node);
    others.map(|(_, it)| it.inventory.marker).chain([ctx.store.marker()])
}

impl MarkerWatch {
    /// For the epoch lane's head. The order to mark a new bucket stands until a marker is found, through any failure.
    pub fn follow_log(&mut self, ctx: &NodeContext, log: &Log, builder: &mut RecordBuilder) {
        let is_current = [&log.state, &builder.state]
            .iter()
            .all(|it| it.is_bucket_new && it.settings == *ctx.store.settings());
        self.new_in = is_current.then_some(log.state.settings.revision);
        if is_current && is_marker_shared(ctx) {
            builder.change(ctx, Change::BucketIsNew(false));
        }
    }

    pub fn tick(&mut self, ctx: &mut NodeContext, leads_epoch_lane: bool) {
        let is_ordered = ctx.now < ctx.known.may_mark_bucket_until;
        let is_calm = !is_ordered && markers(ctx).all(|it| it.is_present() && it == ctx.store.marker());
        let interval = if is_calm { MARKER_INTERVAL } else { MARKER_RETRY_INTERVAL };
        if self.running.is_some()
            || self.checked_at.is_some_and(|last| ctx.now - last < interval)
            || !ctx.knows_of_records()
        {
            return;
        }
        self.new_in =
            self.new_in.filter(|revision| leads_epoch_lane && *revision == ctx.store.settings().revision);
        let is_new = self.new_in.is_some() && 2 * markers(ctx).count() > ctx.map.present_nodes().count();
        let is_to_be_written = leads_epoch_lane
            && ctx.store.marker() == Marker::Absent
            && is_majority(ctx)
            && !markers(ctx).any(Marker::is_present)
            && (is_ordered || is_new || is_new_to_buckets(ctx));
        // O9: a new marker is the operator's word that the bucket is the region's, whatever it lacks.
        let is_behind = matches!(ctx.known.ranges.verdicts.mismatch(), Some((_, BucketMismatch::Behind)));
        let is_to_be_replaced = leads_epoch_lane
            && is_ordered
            && is_behind
            && is_marker_shared(ctx)
            && ctx.known.ranges.verdicts.marker == ctx.store.marker();
        let may_mark = (is_to_be_written || is_to_be_replaced) && !RangeMap::is_bucket_inherited(ctx);
        let id = may_mark.then(|| ctx.random.u64(..));
        self.running = Some(ctx.store.check_marker(ctx.region_uuid(), id));
    }

    pub fn handle_outcome(&mut self, ctx: &mut NodeContext, ticket: Ticket) {
        if self.running.take_if(|awaited| *awaited == ticket).is_some() {
            self.checked_at = Some(ctx.now);
            let own = ctx.known.ranges.nodes.get(&ctx.setup.me.node);
            ctx.known.ranges.is_stale |= own.is_some_and(|own| own.inventory.marker != ctx.store.marker());
        }
    }
}
