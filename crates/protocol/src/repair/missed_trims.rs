//! Whose trims of whole records a new region takes over. Those of single shards are for a [patchwork](super::patchwork).
//!
//! A trim waits for every region that exists, so only a region that joined later can be told that records are gone. It
//! then commits that trim as its own, which cannot be undone, though another region may keep more. So only one region's
//! word counts: the origin's, or once that is retired, the word of the survivor that has trimmed least.
//!
//! While that region is out of reach the copy waits. A heal or a retirement ends the wait, and nothing would end the loss.

use std::collections::BTreeMap;

use sennit_wire::{Index, NodeId, Origin, Stamp, Stream, Time};

use crate::context::{NodeContext, Stock};
use crate::timeouts::TRIMMED_SOURCE_DELAY;

/// The last trim that each region told a copy of.
#[derive(Default)]
pub(crate) struct MissedTrims(BTreeMap<Origin, Told>);

struct Told {
    /// It lacks all entries through this stamp.
    through: Stamp,
    at: Time,
    /// Where the copy ended then.
    copied: Index,
}

impl MissedTrims {
    pub fn record(&mut self, ctx: &NodeContext, stream: Stream, region: Origin, through: Stamp) {
        self.0.insert(region, Told { through, at: ctx.now, copied: copied(ctx, stream) });
    }

    /// Whether this region is to take over the trim that was last recorded for that one.
    pub fn counts(&self, ctx: &NodeContext, stream: Stream, region: Origin) -> bool {
        if !ctx.map.retired.contains(&stream.origin) {
            return region == stream.origin;
        }
        let Some(told) = self.0.get(&region) else { return false };
        let is_no_better = |other: &Told| told.through <= other.through;
        let mut survivors = ctx.remote_origins().filter(|it| !ctx.map.retired.contains(it));
        survivors.all(|other| {
            self.0.get(&other).is_some_and(is_no_better)
                || ends_before(ctx, stream, other, copied(ctx, stream) + 1)
        })
    }

    /// Whether the region is of no use as a source for now. A survivor is asked again for each later record.
    pub fn rules_out(&self, ctx: &NodeContext, stream: Stream, region: Origin) -> bool {
        let Some(told) = self.0.get(&region) else { return false };
        let still_holds = match ctx.map.retired.contains(&stream.origin) {
            true => told.copied == copied(ctx, stream),
            false => ctx.now - told.at < TRIMMED_SOURCE_DELAY,
        };
        still_holds && !self.counts(ctx, stream, region)
    }
}

fn copied(ctx: &NodeContext, stream: Stream) -> Index {
    ctx.store.tip(stream).position.index
}

/// Whether all of the region's replicas say that they have yet to get this record, as when it is new too.
pub(super) fn ends_before(ctx: &NodeContext, stream: Stream, region: Origin, index: Index) -> bool {
    let regions = &ctx.known.regions;
    let has_no_more = |node: &NodeId| match regions.paths.stock(ctx.now, *node, stream) {
        Stock::Has(offer) => offer.last < index,
        Stock::Unknown | Stock::Nothing => false,
    };
    let replicas = regions.replicas(region, stream.lane);
    !replicas.is_empty() && replicas.iter().all(has_no_more)
}
