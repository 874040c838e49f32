//! How often a region polls its bucket while nothing seems wrong.
//!
//! An object store bills each request, so `upload_after` sets the price of polls as it does that of uploads. This never
//! delays the checks before a write, a deletion or an eviction, nor any check while something is wrong. See journal/330.

use crate::context::NodeContext;
use crate::timeouts::POLL_SCALE_UNIT;

/// A manifest may be written this many times in each `upload_after`.
pub(super) const MANIFESTS_PER_INTERVAL: u32 = 4;

/// The default `upload_after` reaches this.
const MAX_POLL_SCALE: u32 = 40;

/// What the intervals of routine polls are multiplied by. A folder's requests are free.
pub(super) fn poll_scale(ctx: &NodeContext) -> u32 {
    let is_billed = ctx.store.settings().bucket.as_ref().is_some_and(|it| it.starts_with("s3://"));
    let scale = ctx.setup.tuning.upload_after.as_millis() / POLL_SCALE_UNIT.as_millis();
    if is_billed { (scale as u32).clamp(1, MAX_POLL_SCALE) } else { 1 }
}
