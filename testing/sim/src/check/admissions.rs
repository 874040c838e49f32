//! A region admits an epoch only when each of its lanes has enough whole copies on disk, and when all
//! that the epoch links to is admitted too. And all of its lanes agree on each epoch's links.

use std::collections::BTreeMap;

use sennit_wire::{Epoch, Layout, Links, NodeId, Origin, Record, Stream};

use super::Commits;

pub struct Admissions {
    layout: Layout,
    /// For each region.
    min_replicas: Vec<usize>,
    /// For each region and remote stream, the newest epoch that each node has ever had whole.
    copied: BTreeMap<(Origin, Stream), BTreeMap<NodeId, Epoch>>,
    /// For each region, its epochs' links.
    links: BTreeMap<Origin, BTreeMap<Epoch, Links>>,
}

impl Admissions {
    pub fn new(layout: Layout, min_replicas: Vec<usize>) -> Self {
        Self { layout, min_replicas, copied: BTreeMap::new(), links: BTreeMap::new() }
    }

    pub fn note_copied(&mut self, node: NodeId, region: Origin, stream: Stream, closed: Epoch) {
        let known = self.copied.entry((region, stream)).or_default().entry(node).or_default();
        *known = closed.max(*known);
    }

    /// All that the region has admitted.
    pub fn admitted_by(&self, region: Origin) -> Links {
        self.links_at(region, Epoch(u64::MAX))
    }

    pub fn links_at(&self, region: Origin, epoch: Epoch) -> Links {
        let newest = self.links.get(&region).and_then(|links| links.range(..=epoch).next_back());
        newest.map(|(_, links)| *links).unwrap_or_default()
    }

    pub fn judge(&mut self, commits: &Commits, record: &Record) {
        let (Stream { lane, origin: region }, summary) = (record.header().stream, record.summary());
        let (epoch, links) = (summary.clock.epoch(), summary.links);
        if lane == self.layout.epoch_lane() && links != self.admitted_by(region) {
            links
                .iter()
                .for_each(|(origin, admitted)| self.judge_admission(region, &links, origin, admitted));
            self.links.entry(region).or_default().insert(epoch, links);
        }
        let opened = commits.tip(Stream { lane: self.layout.epoch_lane(), origin: region }).clock.epoch();
        assert!(
            epoch <= opened.max(Epoch(1)) && links == self.links_at(region, epoch),
            "a lane disagrees with the epoch lane: \
             lane {lane} of region {region} has {links:?} at epoch {epoch}"
        );
    }

    fn judge_admission(&self, region: Origin, links: &Links, origin: Origin, admitted: Epoch) {
        for lane in self.layout.all_lanes() {
            let copies = self.copied.get(&(region, Stream { lane, origin })).into_iter().flatten();
            assert!(
                copies.filter(|(_, closed)| **closed >= admitted).count()
                    >= self.min_replicas[usize::from(region.0)],
                "an epoch was admitted before it was copied: \
                 {admitted} of region {origin}, in lane {lane} of region {region}"
            );
        }
        let needed = self.links_at(origin, admitted);
        assert!(
            needed.iter().all(|(third, epoch)| third == region || links[third] >= epoch),
            "an epoch was admitted before what it links to: \
             region {region} has {links:?}, but region {origin} had {needed:?}"
        );
    }
}
