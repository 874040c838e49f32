//! Which one move would do most for an overloaded node, or for an underused one.

use std::collections::BTreeSet;

use sennit_wire::{Lane, NodeId};

use super::load::{Burdens, Loads, Work};
use super::map::{Map, Placement};
use super::scene::Scene;

/// A move must lower the busier node's load by this much of the mean, or it is not worth a pause.
/// Where lanes are many, none weighs so much, and half of an average lane is enough.
const WORTHWHILE: f64 = 0.08;
/// A node is overloaded above this many times the mean, and underused as far below it.
pub(super) const OVERLOADED: f64 = 1.2;
/// Moving a head copies nothing, so its gain counts this many times over.
const HEAD_PREFERENCE: f64 = 1.5;

/// How many lanes may be copying their history to a new node. To relieve a late one, half of them may.
pub(super) const MAX_MOVES: usize = 4;

pub(super) enum Move {
    Head(Lane, NodeId),
    /// `to` joins as one member too many, and `from` goes later.
    Replica {
        lane: Lane,
        from: NodeId,
        to: NodeId,
    },
}

pub(super) struct Search<'a> {
    scene: &'a Scene<'a>,
    map: &'a Map,
    loads: &'a Loads,
    burdens: Burdens<'a>,
    mean: f64,
    /// The nodes that may be given more.
    takers: BTreeSet<NodeId>,
    /// How many lanes have a learner, or are about to.
    copying: usize,
    gain_to_beat: f64,
    pub best: Option<Move>,
}

impl<'a> Search<'a> {
    pub fn new(scene: &'a Scene<'a>, map: &'a Map, loads: &'a Loads) -> Self {
        let burdens = loads.burdens(map);
        let mean = burdens.mean(scene);
        let following: f64 = map.placements().map(|(lane, _)| loads.work(lane).1.size()).sum();
        let gain_to_beat = (WORTHWHILE * mean).min(following / map.lanes.len() as f64 / 2.0);
        // A node that is handing a lane over still carries it, though its burden does not say so.
        let mut takers = scene.fit.clone();
        takers.retain(|node| map.lanes.iter().all(|placement| placement.outgoing != Some(*node)));
        let copying = map.placements().filter(|(lane, it)| !scene.is_settled(*lane, it)).count();
        Self { scene, map, loads, burdens, mean, takers, copying, gain_to_beat, best: None }
    }

    pub fn try_lane(&mut self, lane: Lane, placement: &Placement) {
        let (head, (leading, following)) = (placement.head().node, self.loads.work(lane));
        let can_lead =
            |node: &NodeId| self.takers.contains(node) && self.scene.is_whole(lane, placement, *node);
        let heirs = placement.nodes().skip(1).filter(can_lead);
        let heir = heirs
            .map(|node| (node, self.burdens.after(node, following, leading)))
            .min_by_key(|it| it.1 as u64);
        if let Some((heir, promoted)) = heir {
            let demoted = self.burdens.after(head, leading, following);
            self.consider(head, heir, promoted.max(demoted), Move::Head(lane, heir));
            let relieved = self.burdens.after(head, leading, Work::default());
            self.try_replacing(lane, placement, head, promoted.max(relieved));
        }
        for follower in placement.nodes().skip(1) {
            let relieved = self.burdens.after(follower, following, Work::default());
            self.try_replacing(lane, placement, follower, relieved);
        }
    }

    /// `highest` is the burden, after the move, of the busiest of the present members that it touches.
    fn try_replacing(&mut self, lane: Lane, placement: &Placement, from: NodeId, highest: f64) {
        let is_pressing = self.loads.speeds.is_late(from) && 2 * self.copying < self.map.lanes.len();
        // A learner is never moved, or it might never become whole.
        if !self.scene.is_settled(lane, placement) || (self.copying >= MAX_MOVES && !is_pressing) {
            return;
        }
        let (others, (_, following)) = (placement.without(from), self.loads.work(lane));
        let can_follow = |node: &&NodeId| {
            !placement.has_node(**node)
                && self.map.zone_clashes(**node, &others) <= self.map.zone_clashes(from, &others)
        };
        // Many takers may give the same gain. Any but the least busy might soon have to pass the lane on.
        let takers = self.takers.iter().filter(can_follow);
        let taker = takers
            .map(|node| (*node, self.burdens.after(*node, Work::default(), following)))
            .min_by_key(|it| it.1 as u64);
        if let Some((to, taken)) = taker {
            self.consider(from, to, highest.max(taken), Move::Replica { lane, from, to });
        }
    }

    fn consider(&mut self, from: NodeId, to: NodeId, highest: f64, candidate: Move) {
        let preference = if matches!(candidate, Move::Head(..)) { HEAD_PREFERENCE } else { 1.0 };
        let (high, low) = (self.burdens.of(from), self.burdens.of(to));
        let gain = preference * (high - highest);
        if (high > OVERLOADED * self.mean || low * OVERLOADED < self.mean) && gain > self.gain_to_beat {
            (self.gain_to_beat, self.best) = (gain, Some(candidate));
        }
    }
}
