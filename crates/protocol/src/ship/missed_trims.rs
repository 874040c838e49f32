//! Whose trims a new region takes over.
//!
//! A trim waits for every region that exists, so only a region that joined later can be told that records are gone. It
//! then commits that trim as its own, which cannot be undone, though another region may keep more. So only one region's
//! word counts: the origin's, or once that is retired, the word of the survivor that has trimmed least.
//!
//! While that region is out of reach the copy waits. A heal or a retirement ends the wait, and nothing would end the loss.

use std::collections::BTreeMap;

use sennit_wire::{Cutoffs, Index, NodeId, Origin, Stamp, Stream, Time};

use crate::context::{NodeContext, Stock};
use crate::timeouts::TRIMMED_SOURCE_DELAY;

/// What a copy would lose by going on from some region.
#[derive(Default)]
pub(super) struct MissedTrim {
    /// All entries through this stamp.
    pub through: Stamp,
    pub cutoffs: Cutoffs,
}

impl MissedTrim {
    fn extent(&self) -> impl Ord {
        (self.through, self.cutoffs.shards.iter().count())
    }

    fn covers(&self, other: &Self) -> bool {
        let mut shards = other.cutoffs.shards.iter();
        other.through <= self.through
            && shards.all(|(shard, cutoff)| cutoff <= self.through.max(self.cutoffs.of(shard)))
    }
}

/// The last trim that each region told a copy of.
#[derive(Default)]
pub(super) struct MissedTrims(BTreeMap<Origin, Told>);

struct Told {
    trim: MissedTrim,
    at: Time,
    /// Where the copy ended then.
    copied: Index,
}

impl MissedTrims {
    pub fn record(&mut self, ctx: &NodeContext, stream: Stream, region: Origin, trim: MissedTrim) {
        self.0.insert(region, Told { trim, at: ctx.now, copied: copied(ctx, stream) });
    }

    /// Whether this region is to take over the trim that was last recorded for that one.
    pub fn counts(&self, ctx: &NodeContext, stream: Stream, region: Origin) -> bool {
        if !ctx.map.retired.contains(&stream.origin) {
            return region == stream.origin;
        }
        let Some(Told { trim, .. }) = self.0.get(&region) else { return false };
        let is_no_better = |other: &Told| {
            // A record is copied whole, so if each lacks another of its shards, the narrower trim is taken.
            let lacks_other_shards = other.copied == copied(ctx, stream)
                && other.trim.extent() >= trim.extent()
                && !trim.covers(&other.trim);
            other.trim.covers(trim) || lacks_other_shards
        };
        let mut survivors = ctx.remote_origins().filter(|it| !ctx.map.retired.contains(it));
        survivors
            .all(|other| self.0.get(&other).is_some_and(is_no_better) || is_no_further(ctx, stream, other))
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

/// Whether all of the region's replicas say that they have no more of the stream than this node, as when it is new too.
fn is_no_further(ctx: &NodeContext, stream: Stream, region: Origin) -> bool {
    let regions = &ctx.known.regions;
    let has_no_more = |node: &NodeId| match regions.paths.stock(ctx.now, *node, stream) {
        Stock::Has(offer) => offer.last <= copied(ctx, stream),
        Stock::Unknown | Stock::Nothing => false,
    };
    let replicas = regions.replicas(region, stream.lane);
    !replicas.is_empty() && replicas.iter().all(has_no_more)
}
