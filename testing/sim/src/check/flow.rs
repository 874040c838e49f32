//! Promises 8 and 9, with a view of every link: while any path joins two regions, entries flow
//! along it, and soon after a heal they flow again.
//!
//! A history can judge this only when an entry happens to be in flight at the right moment. This
//! judges every entry, as long as no region is in trouble.

use std::collections::BTreeMap;
use std::time::Duration;

use sennit_wire::{Epoch, Origin, Stream, Time};

use crate::rng::ms;
use crate::{Party, World};

/// How long a region may go without admitting entries that wait for it, with every link whole.
const HEAL_WITHIN: Duration = ms(1000);
/// The same, with some link cut. It counts from the last change to the links.
const RELAY_WITHIN: Duration = ms(2000);
/// A longer wait is no mere delay, and cannot be [excused](crate::traced).
const STALLED_AFTER: Duration = ms(5000);

#[derive(Default)]
pub struct Flow {
    links: Vec<(Party, Party)>,
    cuts: Vec<(Origin, Origin)>,
    /// For each region and origin, what it has admitted, and since when it has been kept waiting.
    waits: BTreeMap<(Origin, Origin), (Epoch, Time)>,
    /// For each region and origin, how many records its nodes had copied at the last look.
    copied: BTreeMap<(Origin, Origin), u64>,
    pub waits_judged: u64,
    /// The story of each wait that was too long.
    pub delays: Vec<String>,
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
        let (links, cuts) = (world.remote_cuts(), world.split_regions());
        let origins: Vec<_> = world.cluster.origins().collect();
        world.follow_flood(|region| joined_to(&origins, &cuts, region));
        if links != self.links || cuts != self.cuts || !world.is_calm() {
            self.waits.clear();
            return (self.links, self.cuts) = (links, cuts);
        }
        let bound = if links.is_empty() { HEAL_WITHIN } else { RELAY_WITHIN };
        for region in world.cluster.origins() {
            if !world.shape.copies_keep_up() {
                self.excuse_slow_disks(world, region);
            }
            for origin in joined_to(&origins, &cuts, region).into_iter().filter(|origin| *origin != region) {
                let lanes = world.layout().all_lanes();
                let newest =
                    lanes.map(|lane| world.checks.commits.tip(Stream { lane, origin }).newest_entry).max();
                let admitted = world.checks.admissions.admitted_by(region)[origin];
                let (known, since) = *self.waits.entry((region, origin)).or_insert((admitted, world.now()));
                if admitted > known || newest <= Some(admitted) {
                    self.waits_judged += u64::from(admitted > known && !links.is_empty());
                    self.waits.remove(&(region, origin));
                    continue;
                }
                let waited = world.now() - since;
                if waited <= bound {
                    continue;
                }
                let delay = format!(
                    "entries did not flow: \
                     region {region} has had epoch {admitted} of region {origin} since {since:?}, \
                     with these regions split: {cuts:?}, and these links cut: {links:?}"
                );
                assert!(waited <= STALLED_AFTER, "{delay}");
                if !self.delays.contains(&delay) {
                    self.delays.push(delay);
                }
            }
        }
    }

    /// Disks too slow to keep up are held to the bounds from the last record that they copied. One
    /// origin's records excuse another's wait only if that one has something ready to admit.
    fn excuse_slow_disks(&mut self, world: &World, region: Origin) {
        let servers: Vec<_> =
            world.nodes_of(region).into_iter().filter_map(|node| world.server(node)).collect();
        let lanes = || world.layout().all_lanes();
        let tips =
            |lane, origin| servers.iter().map(move |server| server.store().tip(Stream { lane, origin }));
        let mut copying = Vec::new();
        for origin in world.cluster.origins().filter(|origin| *origin != region) {
            let copied = lanes().flat_map(|lane| tips(lane, origin)).map(|tip| tip.position.index).sum();
            if self.copied.insert((region, origin), copied) != Some(copied) {
                copying.push(origin);
            }
        }
        self.waits.retain(|&(waiting, origin), (admitted, _)| {
            let has_begun = |lane: &_| {
                let first = world.layout().first_epoch(Stream { lane: *lane, origin });
                first.is_some_and(|first| first.0 <= admitted.0 + 1)
            };
            let is_ready =
                || lanes().filter(has_begun).all(|lane| tips(lane, origin).any(|tip| tip.closed > *admitted));
            waiting != region || !(copying.contains(&origin) || (!copying.is_empty() && is_ready()))
        });
    }
}

/// The regions that whole links lead to.
fn joined_to(origins: &[Origin], cuts: &[(Origin, Origin)], region: Origin) -> Vec<Origin> {
    let is_whole = |one: Origin, other: Origin| !cuts.contains(&(one.min(other), one.max(other)));
    let mut joined = vec![region];
    while let Some(next) =
        origins.iter().find(|next| !joined.contains(next) && joined.iter().any(|it| is_whole(*it, **next)))
    {
        joined.push(*next);
    }
    joined
}
