//! A lane's part in taking erased entries out of the bucket. The [reclaimer](super::reclaimer) runs its jobs.
//!
//! It begins once every node has purged its disk, since nothing that is uploaded after that has erased bytes. Each pass goes
//! through all of the lane's objects. The lane has finished only when a whole pass finds nothing to do.
//!
//! Nobody can withdraw a request that the bucket has whole, or learn that it will never complete. So each head of a lane that has
//! finished *looks again*, at intervals that grow, and deletes whatever has landed late.

use std::time::Duration;

use sennit_storage::{Erasing, Marker};
use sennit_wire::{Index, Stream, Time, checksum};

use crate::context::NodeContext;
use crate::lane::log::RecordBuilder;
use crate::state::PurgedBucket;

/// A head first looks again after this many times `upload_after`, and each interval is this many times the last.
const BACKOFF: u32 = 4;

/// When a head next looks again.
#[derive(Default)]
pub(super) struct Relooks {
    /// The purge that the lane has finished, the present interval, and its end.
    next: Option<(u64, Duration, Time)>,
}

impl Relooks {
    /// Whether one is due, in which case it begins the next interval.
    fn take_turn(&mut self, ctx: &NodeContext, version: u64) -> bool {
        let next = self.next.filter(|(finished, ..)| *finished == version);
        if next.is_some_and(|(.., due_at)| ctx.now < due_at) {
            return false;
        }
        let interval =
            next.map_or(ctx.setup.tuning.upload_after, |(_, last, _)| last).saturating_mul(BACKOFF);
        self.next = Some((version, interval, ctx.now + interval));
        next.is_some()
    }
}

pub(super) struct Purging {
    /// What the lane commits if the pass finds nothing.
    outcome: PurgedBucket,
    has_found_any: bool,
    /// Where the present stream's archive ended when the pass came to it.
    last: Option<Index>,
}

impl Purging {
    pub fn begin_if_due(ctx: &NodeContext, builder: &RecordBuilder, relooks: &mut Relooks) -> Option<Self> {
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
        if version == 0 || !reclaims.superseded.is_empty() {
            return None;
        }
        let is_due = match reclaims.purged.as_ref().is_some_and(is_finished) {
            true => relooks.take_turn(ctx, version),
            false => ctx.map.present_nodes().all(has_purged),
        };
        if !is_due {
            return None;
        }
        let has_left_some = has_accepted_loss();
        let outcome =
            PurgedBucket { version, location: location(ctx), marker, has_left_some, is_versioned: false };
        Some(Self { outcome, has_found_any: false, last: None })
    }

    /// Whether a later erasure has begun, which needs a pass of its own.
    pub fn is_outdated(&self, ctx: &NodeContext) -> bool {
        self.outcome.version != ctx.store.purge().version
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
