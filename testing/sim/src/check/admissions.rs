//! A region admits an epoch only when each of its lanes has enough whole copies on disk, and when all
//! that the epoch links to is admitted too. And all of its lanes agree on each epoch's links.

use std::collections::BTreeMap;

use sennit_wire::{Epoch, EpochVector, Lane, Layout, NodeId, Origin, Record, Stream};

use super::Commits;

pub struct Admissions {
    /// For each region.
    min_replicas: Vec<usize>,
    /// For each region and remote stream, the newest epoch that each node has ever had whole.
    copied: BTreeMap<(Origin, Stream), BTreeMap<NodeId, Epoch>>,
    /// For each region, its epochs' links.
    deps: BTreeMap<Origin, BTreeMap<Epoch, EpochVector>>,
}

impl Admissions {
    pub fn new(min_replicas: Vec<usize>) -> Self {
        Self { min_replicas, copied: BTreeMap::new(), deps: BTreeMap::new() }
    }

    pub fn record_copied(&mut self, node: NodeId, region: Origin, stream: Stream, closed: Epoch) {
        let known = self.copied.entry((region, stream)).or_default().entry(node).or_default();
        *known = closed.max(*known);
    }

    /// All that the region has admitted.
    pub fn admitted_by(&self, region: Origin) -> EpochVector {
        self.deps_at(region, Epoch(u64::MAX))
    }

    pub fn deps_at(&self, region: Origin, epoch: Epoch) -> EpochVector {
        let newest = self.deps.get(&region).and_then(|deps| deps.range(..=epoch).next_back());
        newest.map(|(_, deps)| *deps).unwrap_or_default()
    }

    pub fn judge(&mut self, layout: Layout, commits: &Commits, record: &Record) {
        let (Stream { lane, origin: region }, summary) = (record.header().stream, record.stream_state());
        let (epoch, deps) = (summary.clock.epoch(), summary.deps);
        if lane == layout.epoch_lane() && deps != self.admitted_by(region) {
            deps.iter()
                .for_each(|(origin, admitted)| self.judge_admission(layout, region, &deps, origin, admitted));
            self.deps.entry(region).or_default().insert(epoch, deps);
        }
        let opened = commits.tip(Stream { lane: layout.epoch_lane(), origin: region }).clock.epoch();
        assert!(
            epoch <= opened.max(Epoch(1)) && deps == self.deps_at(region, epoch),
            "E1: a lane disagrees with the epoch lane: \
             lane {lane} of region {region} has {deps:?} at epoch {epoch}"
        );
    }

    fn judge_admission(
        &self,
        layout: Layout,
        region: Origin,
        deps: &EpochVector,
        origin: Origin,
        admitted: Epoch,
    ) {
        // X2: a lane has none of the origin's entries from before its split.
        let has_begun =
            |lane: &Lane| layout.first_epoch(Stream { lane: *lane, origin }).is_some_and(|it| it <= admitted);
        for lane in layout.all_lanes().filter(has_begun) {
            let copies = self.copied.get(&(region, Stream { lane, origin })).into_iter().flatten();
            assert!(
                copies.filter(|(_, closed)| **closed >= admitted).count()
                    >= self.min_replicas[usize::from(region.0)],
                "E2: an epoch was admitted before it was copied: \
                 {admitted} of region {origin}, in lane {lane} of region {region}"
            );
        }
        let needed = self.deps_at(origin, admitted);
        assert!(
            needed.iter().all(|(third, epoch)| third == region || deps[third] >= epoch),
            "E3: an epoch was admitted before what it links to: \
             region {region} has {deps:?}, but region {origin} had {needed:?}"
        );
    }
}
