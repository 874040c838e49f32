//! A lane's part in taking erased entries out of the bucket. The [reclaimer](super::reclaimer) runs its jobs.
//!
//! It begins once every node has purged its disk, since nothing that is uploaded after that has erased bytes. Each pass goes
//! through all of the lane's objects. The lane has finished only when a whole pass finds nothing to do.

use sennit_storage::{Erasing, Marker};
use sennit_wire::{Index, Stream, checksum};

use crate::context::NodeContext;
use crate::lane::log::RecordBuilder;
use crate::state::PurgedBucket;

pub(super) struct Purging {
    /// What the lane commits if the pass finds nothing.
    outcome: PurgedBucket,
    has_found_any: bool,
    /// Where the present stream's archive ended when the pass came to it.
    last: Option<Index>,
}

impl Purging {
    pub fn begin_if_due(ctx: &NodeContext, builder: &RecordBuilder) -> Option<Self> {
        let (version, reclaims) = (ctx.store.purge().version, &builder.state.reclaims);
        let Marker::Present(marker) = ctx.store.marker() else { return None };
        let has_accepted_loss = || {
            let mut streams = ctx.setup.cluster.origins().map(|origin| Stream { origin, ..builder.stream });
            streams.any(|stream| ctx.store.accepted_losses(stream).next().is_some())
        };
        let is_finished =
            |it: &PurgedBucket| is_current(ctx, it, version) && (!it.has_left_some || has_accepted_loss());
        let has_purged =
            |node| ctx.known.ranges.nodes.get(&node).is_some_and(|it| it.inventory.purge.has_purged(version));
        if version == 0
            || reclaims.purged.as_ref().is_some_and(is_finished)
            || !reclaims.superseded.is_empty()
            || !ctx.map.present_nodes().all(has_purged)
        {
            return None;
        }
        let has_left_some = has_accepted_loss();
        let outcome =
            PurgedBucket { version, location: location(ctx), marker, has_left_some, is_versioned: false };
        Some(Self { outcome, has_found_any: false, last: None })
    }

    /// The last record of the stream that this pass must look at.
    pub fn last_of(&mut self, ctx: &NodeContext, stream: Stream) -> Index {
        *self.last.get_or_insert(ctx.store.archived(stream).max(ctx.store.trim(stream).index()))
    }

    pub fn record_rewrite(&mut self) {
        self.has_found_any = true;
    }

    pub fn record_job(&mut self, found: &Erasing) {
        self.has_found_any |= !found.strays.is_empty();
        self.outcome.has_left_some |= found.is_blocked;
        self.outcome.is_versioned |= found.is_versioned;
        self.last.take_if(|_| found.is_last);
    }

    /// At the end of the pass. None if another must follow.
    pub fn outcome(self) -> Option<PurgedBucket> {
        (!self.has_found_any).then_some(self.outcome)
    }
}

/// Whether it is about this purge, and the bucket that the region has now.
pub(crate) fn is_current(ctx: &NodeContext, purged: &PurgedBucket, version: u64) -> bool {
    (purged.version, purged.location) == (version, location(ctx))
        && [Marker::Unknown, Marker::Present(purged.marker)].contains(&ctx.store.marker())
}

fn location(ctx: &NodeContext) -> u32 {
    checksum(ctx.store.settings().bucket.as_deref().unwrap_or_default().as_bytes())
}
