//! H3: a *hole* is a gap in a copy that may reach beyond what the region has admitted.
//!
//! A power cut can keep the end of a write and lose its middle. That looks like a leap over admitted records,
//! and only the gap's own last record can tell them apart.

use std::ops::RangeInclusive;

use sennit_wire::{Index, Stamp, Stream};

use crate::context::{NodeContext, RemoteRegions, damage_at};

/// How many records of a hole are asked for at a time.
const HOLE_STEP: Index = 1024;

/// The last records of the copy's hole, if it has one.
pub(crate) fn end_of_hole(ctx: &NodeContext, stream: Stream) -> Option<RangeInclusive<Index>> {
    let (first, last) = ctx.store.gaps(stream).last()?.into_inner();
    // What is in the bucket was admitted, and may be on no disk that could supply it.
    let first = Some(first.max(ctx.store.archived(stream) + 1)).filter(|first| *first <= last)?;
    let next = ctx.store.pieces(stream, last + 1..=last + 1).next();
    let bound = next.map_or(ctx.store.tip(stream).clock, |piece| piece.end.clock);
    let admitted = ctx.needed_epoch(stream, RemoteRegions::admitted_here(ctx)[stream.origin]);
    let is_admitted = bound <= Stamp::end_of(admitted);
    let is_lost = || damage_at(ctx, stream, last).is_some();
    (!is_admitted && !is_lost()).then(|| first.max(last.saturating_sub(HOLE_STEP))..=last)
}
