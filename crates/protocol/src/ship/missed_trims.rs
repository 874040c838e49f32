//! Whose trims a new region takes over.
//!
//! A trim waits for every region that exists, so only a region that joined later can be told that records are gone. It
//! then commits that trim as its own, which cannot be undone, though another region may keep more. So only one region's
//! word counts: the origin's, or once that is retired, the word of the survivor that has trimmed least.
//!
//! While that region is out of reach the copy waits. A heal or a retirement ends the wait, and nothing would end the loss.

use std::collections::BTreeMap;

use sennit_wire::{Origin, Stamp, Stream, Time};

use crate::context::{NodeContext, Stock};
use crate::timeouts::TRIMMED_SOURCE_DELAY;

/// The regions that have lately said that they trimmed a copy's next record, or some of its entries.
#[derive(Default)]
pub(super) struct MissedTrims(BTreeMap<Origin, MissedTrim>);

struct MissedTrim {
    through: Stamp,
    heard: Time,
}

impl MissedTrims {
    pub fn record(&mut self, now: Time, region: Origin, through: Stamp) {
        self.0.insert(region, MissedTrim { through, heard: now });
    }

    /// Whether this region is to take over that region's trim.
    pub fn counts(&self, ctx: &NodeContext, stream: Stream, region: Origin) -> bool {
        if !ctx.map.retired.contains(&stream.origin) {
            return region == stream.origin;
        }
        let through = self.through(ctx.now, region);
        let keeps_no_more =
            |other| self.through(ctx.now, other) >= through || is_no_further(ctx, stream, other);
        ctx.remote_origins().filter(|it| !ctx.map.retired.contains(it)).all(keeps_no_more)
    }

    /// Whether the region is of no use as a source for now.
    pub fn rules_out(&self, ctx: &NodeContext, stream: Stream, region: Origin) -> bool {
        self.through(ctx.now, region).is_some() && !self.counts(ctx, stream, region)
    }

    fn through(&self, now: Time, region: Origin) -> Option<Stamp> {
        self.0.get(&region).filter(|it| now - it.heard < TRIMMED_SOURCE_DELAY).map(|it| it.through)
    }
}

/// Whether the region is known to have no more of the stream than this node, as when it is new too.
fn is_no_further(ctx: &NodeContext, stream: Stream, region: Origin) -> bool {
    let regions = &ctx.known.regions;
    let last = |node| match regions.paths.stock(ctx.now, node, stream) {
        Stock::Has(offer) => Some(offer.last),
        Stock::Unknown | Stock::Nothing => None,
    };
    let newest = regions.replicas(region, stream.lane).iter().copied().filter_map(last).max();
    newest.is_some_and(|newest| newest <= ctx.store.tip(stream).position.index)
}
