//! Promises 8 and 9, with a view of every link: while any path joins two regions, entries flow
//! along it, and soon after a heal they flow again.
//!
//! A history can judge this only when an entry happens to be in flight at the right moment. This
//! judges every entry, as long as no region is in trouble.

use std::collections::BTreeMap;
use std::time::Duration;

use sennit_wire::{Epoch, Origin, Stream, Time};

use crate::World;
use crate::dice::ms;

/// How long a region may go without admitting entries that wait for it, with every link whole.
const HEAL_WITHIN: Duration = ms(1000);
/// The same, with some link cut. It counts from the last change to the links.
const RELAY_WITHIN: Duration = ms(2000);

#[derive(Default)]
pub struct Flow {
    cuts: Vec<(Origin, Origin)>,
    /// For each region and origin, what it has admitted, and since when it has been kept waiting.
    waits: BTreeMap<(Origin, Origin), (Epoch, Time)>,
    /// For each region, how many records its nodes had copied at the last look.
    copied: BTreeMap<Origin, u64>,
    pub waits_judged: u64,
}

impl Flow {
    /// To be called often, and after each change to the links.
    pub fn judge(&mut self, world: &mut World) {
        // Healing is promised only given the disks for it.
        for region in world.cluster.origins() {
            if !world.is_troubled(region) && world.is_exhausted(region) {
                world.declare_troubled(region);
            }
        }
        let cuts = world.cuts_between_regions();
        if cuts != self.cuts || !world.is_calm() {
            self.waits.clear();
            return self.cuts = cuts;
        }
        let bound = if cuts.is_empty() { HEAL_WITHIN } else { RELAY_WITHIN };
        for region in world.cluster.origins() {
            // Disks too slow to keep up are held to the bounds from the last record that they copied.
            if !world.shape.copies_keep_up() && self.has_copied_more(world, region) {
                self.waits.retain(|(waiting, _), _| *waiting != region);
            }
            for origin in self.joined_to(world, region).into_iter().filter(|origin| *origin != region) {
                let lanes = world.cluster.layout().all_lanes();
                let newest =
                    lanes.map(|lane| world.checks.commits.tip(Stream { lane, origin }).newest_entry).max();
                let admitted = world.checks.admissions.admitted_by(region)[origin];
                let (known, since) = *self.waits.entry((region, origin)).or_insert((admitted, world.now()));
                if admitted > known || newest <= Some(admitted) {
                    self.waits_judged += u64::from(admitted > known && !cuts.is_empty());
                    self.waits.remove(&(region, origin));
                    continue;
                }
                assert!(
                    world.now() - since <= bound,
                    "entries did not flow: region {region} has had epoch {admitted} of region {origin} since {since:?}, \
                     with these links cut: {cuts:?}"
                );
            }
        }
    }

    fn has_copied_more(&mut self, world: &World, region: Origin) -> bool {
        let mut copied = 0;
        for server in world.nodes_of(region).into_iter().filter_map(|node| world.server(node)) {
            for origin in world.cluster.origins().filter(|origin| *origin != region) {
                let streams = world.cluster.layout().all_lanes().map(|lane| Stream { lane, origin });
                copied += streams.map(|stream| server.store().tip(stream).position.index).sum::<u64>();
            }
        }
        self.copied.insert(region, copied) != Some(copied)
    }

    /// The regions that whole links lead to.
    fn joined_to(&self, world: &World, region: Origin) -> Vec<Origin> {
        let is_whole = |one: Origin, other: Origin| !self.cuts.contains(&(one.min(other), one.max(other)));
        let mut joined = vec![region];
        while let Some(next) = world
            .cluster
            .origins()
            .find(|next| !joined.contains(next) && joined.iter().any(|it| is_whole(*it, *next)))
        {
            joined.push(next);
        }
        joined
    }
}
