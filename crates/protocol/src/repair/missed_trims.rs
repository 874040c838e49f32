//! Whose trims of whole records a new region takes over. Those of single shards are for a [patchwork](super::patchwork).
//!
//! A trim waits for every region that exists, so only a region that joined later can be told that records are gone. It
//! then commits that trim as its own, which cannot be undone, though another region may keep more. So it asks every living
//! region, and only the word of the one that has trimmed least counts.
//!
//! While one of them is out of reach the copy waits. A heal or a retirement ends the wait, and nothing would end the loss.

use std::collections::BTreeMap;

use sennit_wire::{Index, NodeId, Origin, Stream};

use crate::context::{NodeContext, Stock};
use crate::state::bit;

/// The last record that each region has told a copy to be trimmed.
#[derive(Default)]
pub(crate) struct MissedTrims(BTreeMap<Origin, Index>);

impl MissedTrims {
    pub fn record(&mut self, region: Origin, trimmed: Index) {
        self.0.insert(region, trimmed);
    }

    /// Whether this region is to take over the trim that was last recorded for that one.
    pub fn counts(&self, ctx: &NodeContext, stream: Stream, region: Origin) -> bool {
        let Some(trimmed) = self.0.get(&region) else { return false };
        let is_founded = |it: &Origin| ctx.map.elders & bit(*it) != 0 || ctx.map.region_uuids.is_known(*it);
        let mut living = ctx.remote_origins().filter(|it| is_founded(it) && !ctx.map.retired.contains(it));
        living.all(|other| {
            self.0.get(&other).is_some_and(|theirs| trimmed <= theirs)
                || ends_before(ctx, stream, other, copied(ctx, stream) + 1)
        })
    }

    /// Whether the region is of no use as a source until the copy has passed its trim.
    pub fn rules_out(&self, ctx: &NodeContext, stream: Stream, region: Origin) -> bool {
        self.0.get(&region).is_some_and(|trimmed| *trimmed > copied(ctx, stream))
            && !self.counts(ctx, stream, region)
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
