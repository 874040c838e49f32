//! Which one move would do most for an overloaded node, or for an underused one.

use sennit_wire::{Lane, NodeId};

use super::load::{Loads, Traffic, Utilisation};
use super::map::{ClusterMap, Placement};
use super::view::ClusterView;

/// A move must lower the busier node's load by this much of the mean, or it is not worth a pause.
/// Where lanes are many, none weighs so much, and half of an average seat is enough.
const MIN_GAIN: f64 = 0.04;

/// A node is overloaded above this many times the mean, and underused as far below it.
const MAX_IMBALANCE: f64 = 1.1;

pub(super) struct MoveSearch<'a> {
    view: &'a ClusterView<'a>,
    map: &'a ClusterMap,
    loads: &'a Loads,
    utilisation: Utilisation,
    mean: f64,
    gain_to_beat: f64,
    /// A lane, and its new replica set.
    pub best: Option<(Lane, Vec<NodeId>)>,
}

impl<'a> MoveSearch<'a> {
    pub fn new(view: &'a ClusterView<'a>, map: &'a ClusterMap, loads: &'a Loads) -> Self {
        let utilisation = loads.utilisation(map);
        let mean = utilisation.mean(view);
        let following: f64 = map.placements().map(|(lane, _)| loads.work(lane, 1).size()).sum();
        let gain_to_beat = (MIN_GAIN * mean).min(following / map.lanes.len() as f64 / 2.0);
        Self { view, map, loads, utilisation, mean, gain_to_beat, best: None }
    }

    /// Tries each swap of two seats, and each member's replacement by the least busy outsider. A new member is never
    /// made the head, since it would have to fetch the lane's keys first.
    pub fn try_lane(&mut self, lane: Lane, placement: &Placement) {
        let present: Vec<_> = placement.nodes().collect();
        for (place, &node) in present.iter().enumerate() {
            let taker = self.taker(placement, node);
            for other in (0..present.len()).filter(|other| *other != place) {
                let mut nodes = present.clone();
                nodes.swap(place, other);
                self.consider(lane, &present, node, nodes.clone());
                if let Some(taker) = taker.filter(|_| other != 0) {
                    nodes[other] = taker;
                    self.consider(lane, &present, node, nodes);
                }
            }
            if let Some(taker) = taker.filter(|_| place != 0 || present.len() == 1) {
                let mut nodes = present.clone();
                nodes[place] = taker;
                self.consider(lane, &present, node, nodes);
            }
        }
    }

    fn taker(&self, placement: &Placement, from: NodeId) -> Option<NodeId> {
        let others = placement.without(from);
        let can_follow = |node: &NodeId| {
            !placement.has_node(*node)
                && self.map.zone_clashes(*node, &others) <= self.map.zone_clashes(from, &others)
        };
        self.view.fit.iter().copied().filter(can_follow).min_by_key(|node| self.utilisation.of(*node) as u64)
    }

    /// The gain is by how much `relieved` was busier than any node that the move touches will be.
    fn consider(&mut self, lane: Lane, present: &[NodeId], relieved: NodeId, nodes: Vec<NodeId>) {
        let seat = |nodes: &[NodeId], node| nodes.iter().position(|it| *it == node);
        let work =
            |place: Option<usize>| place.map_or(Traffic::default(), |place| self.loads.work(lane, place));
        let touched =
            || present.iter().chain(&nodes).copied().filter(|it| seat(present, *it) != seat(&nodes, *it));
        let after = |node| self.utilisation.after(node, work(seat(present, node)), work(seat(&nodes, node)));
        let high = self.utilisation.of(relieved);
        let low = touched().map(|node| self.utilisation.of(node)).fold(high, f64::min);
        let gain = high - touched().map(after).fold(0.0, f64::max);
        if (high > MAX_IMBALANCE * self.mean || low * MAX_IMBALANCE < self.mean)
            && gain > self.gain_to_beat
            && touched().all(|node| node == relieved || self.view.fit.contains(&node))
        {
            (self.gain_to_beat, self.best) = (gain, Some((lane, nodes)));
        }
    }
}
