//! Spreading lanes over nodes: by zone first, and then by measured load.
//!
//! See journal/64 and journal/506.

use std::collections::BTreeSet;

use sennit_wire::{Generation, Lane, NodeId, Time};

use super::candidates::Candidates;
use super::load::{Loads, Traffic, Utilisation};
use crate::control::health::view::{ClusterView, min_members};
use crate::messages::Heartbeat;
use crate::state::{ClusterMap, Member, Placement};
use crate::timeouts::{LANE_MOVE_COOLDOWN, LOAD_SAMPLE_INTERVAL, MIN_IMBALANCE_AGE, MOVE_SEARCH_INTERVAL};

/// A move must lower the busier node's load by this much of the mean, or it is not worth a pause.
/// Where lanes are many, none weighs so much, and half of an average seat is enough.
const MIN_GAIN: f64 = 0.04;

/// A node is overloaded above this many times the mean, and underused as far below it.
const MAX_IMBALANCE: f64 = 1.1;

/// A moved lane's feeds start afresh, which sets a catch-up back. So while the region is behind, a move must relieve a
/// node that has this many times the mean, and so may be the cause.
const MAX_IMBALANCE_WHILE_BEHIND: f64 = 1.25;

/// A node that moves less than this, and has no queue, is *at ease*.
const EASY_BYTES_PER_S: f64 = 8e6;

/// A lane is hot if it takes this many times the bytes of an average one.
const HOT_FACTOR: f64 = 4.0;

pub(crate) struct Balance {
    pub loads: Loads,
    pub candidates: Candidates,
    /// A move that waits for a candidate: the lane, the generation that it was chosen in, and the new replica set.
    awaited: Option<(Lane, Generation, Vec<NodeId>)>,
    move_at: Time,
    /// Since when some move has been worthwhile.
    uneven_since: Option<Time>,
    /// The lanes that have moved since then. None moves twice.
    moved: BTreeSet<Lane>,
}

impl Balance {
    pub fn new(now: Time) -> Self {
        Self {
            loads: Loads::new(now),
            candidates: Candidates::default(),
            awaited: None,
            move_at: now + 3 * LOAD_SAMPLE_INTERVAL,
            uneven_since: None,
            moved: BTreeSet::new(),
        }
    }

    /// Places every lane for the first time, once all of the region's nodes are there.
    pub fn place_all(&self, view: &ClusterView, map: &mut ClusterMap) {
        let nodes: Vec<_> = view.alive.values().copied().collect();
        if nodes.len() < map.present_nodes().count().max(min_members(&view.ctx.setup.tuning, map)) {
            return;
        }
        for lane in view.ctx.setup.layout.all_lanes() {
            // Low shards tend to be the hot ones, so heads and followers are both dealt out in turn.
            let wanted = usize::from(view.ctx.setup.tuning.replicas).min(nodes.len());
            let head = usize::from(lane.0) % nodes.len();
            // The stride varies, so that a node has many partners to share its work when it fails.
            let strides = ((nodes.len() - 1) / (wanted - 1).max(1)).max(1);
            let stride = strides - usize::from(lane.0) / nodes.len() % strides;
            let mut members = vec![nodes[head]];
            while members.len() < wanted {
                let from = head + members.len() * stride;
                let others = (from..from + nodes.len())
                    .map(|it| nodes[it % nodes.len()])
                    .filter(|it| !members.contains(it));
                members.extend(others.min_by_key(|it| map.zone_clashes(it.node, &members)));
            }
            let mut placement = Placement::first(map.base(), members, map.present_nodes());
            // Every node has just said that it has nothing of the lane, so none need be asked again.
            if nodes.iter().all(|member| view.detector.status(member.node, lane).is_none()) {
                placement.earlier.clear();
            }
            map.lanes.push(placement);
        }
    }

    /// The best node to add to a lane. If `desperate`, one that is running will do.
    pub fn recruit(
        &self,
        view: &ClusterView,
        map: &ClusterMap,
        lane: Lane,
        members: &[Member],
        desperate: bool,
    ) -> Option<Member> {
        let utilisation = self.loads.utilisation(map);
        let is_willing = |node| view.detector.alive(view.ctx, node).is_some_and(|it| !it.health.leaving);
        let candidates = view.alive.values().filter(|it| {
            members.iter().all(|member| member.node != it.node)
                && (view.fit.contains(&it.node) || (desperate && is_willing(it.node)))
        });
        let was_member = |node| map.placement(lane).is_some_and(|placement| placement.has_node(node));
        let rank = |it: &&Member| {
            let (is_fit, clashes) = (view.fit.contains(&it.node), map.zone_clashes(it.node, members));
            (
                !is_fit,
                view.is_disk_full(it.node),
                !was_member(it.node),
                members.iter().any(|member| view.is_link_down(member.node, it.node)),
                clashes,
                self.candidates.rank(view, lane, it.node),
                utilisation.of(it.node) as u64,
            )
        };
        candidates.min_by_key(rank).copied()
    }

    /// The follower that a lane can best do without, once `replicas` has been lowered.
    pub fn surplus_seat(&self, map: &ClusterMap, placement: &Placement) -> usize {
        let utilisation = self.loads.utilisation(map);
        let rank = |node| (map.zone_clashes(node, &placement.without(node)), utilisation.of(node) as u64);
        let surplus = placement.nodes().enumerate().skip(1).max_by_key(|(_, node)| rank(*node));
        surplus.expect("`replicas` is at least 1").0
    }

    /// Gives the seats to these members. Those that stay keep theirs, with its duties, unless one must be the head.
    pub fn seat(
        &self,
        view: &ClusterView,
        map: &ClusterMap,
        lane: Lane,
        placement: &Placement,
        members: &mut [Member],
    ) {
        if members.first() != Some(&placement.head()) {
            // The best head is one that stayed, that is no learner, and that is least busy.
            let utilisation = self.loads.utilisation(map);
            let rank = |it: &Member| {
                let is_whole = view.detector.status(it.node, lane).is_some_and(|status| status.whole);
                (
                    !placement.includes(*it),
                    !view.fit.contains(&it.node),
                    !is_whole,
                    utilisation.of(it.node) as u64,
                )
            };
            members.sort_by_key(rank);
        }
        for (seat, node) in placement.nodes().enumerate().take(members.len()).skip(1) {
            if let Some(place) = members.iter().skip(1).position(|member| member.node == node) {
                members.swap(seat, place + 1);
            }
        }
    }

    /// Makes the one move that is most worthwhile, if all is quiet.
    pub fn improve(&mut self, view: &ClusterView, map: &mut ClusterMap) {
        let is_steady =
            |it: &Placement| it.is_active() && it.replica_set.members.iter().all(|it| view.is_running(*it));
        if view.ctx.now < self.move_at || !map.lanes.iter().all(is_steady) {
            return;
        }
        self.move_at = view.ctx.now + MOVE_SEARCH_INTERVAL;
        let awaited = self.take_awaited_move(view, map);
        let best =
            awaited.or_else(|| self.move_for_zones(view, map)).or_else(|| self.move_for_load(view, map));
        let Some((lane, nodes)) = best else {
            self.uneven_since = None;
            self.moved.clear();
            return;
        };
        let uneven_since = *self.uneven_since.get_or_insert(view.ctx.now);
        if view.ctx.now - uneven_since >= MIN_IMBALANCE_AGE {
            let placement = &map.lanes[usize::from(lane.0)];
            if let Some(&node) = nodes.iter().find(|it| !Candidates::is_ready(view, lane, placement, **it)) {
                self.candidates.want(view.ctx.now, lane, node);
                self.awaited = Some((lane, placement.generation(), nodes));
                return;
            }
            reached!("a lane was moved for balance");
            let members = nodes.iter().map(|node| view.alive[node]).collect();
            self.moved.insert(lane);
            let base = map.base();
            map.lanes[usize::from(lane.0)].reconfigure(base, members);
            self.move_at = view.ctx.now + LANE_MOVE_COOLDOWN;
        }
    }

    fn take_awaited_move(&mut self, view: &ClusterView, map: &ClusterMap) -> Option<(Lane, Vec<NodeId>)> {
        let (lane, generation, nodes) = self.awaited.take()?;
        let is_current = map.placement(lane)?.generation() == generation;
        (is_current && nodes.iter().all(|node| view.fit.contains(node))).then_some((lane, nodes))
    }

    fn may_move(&self, view: &ClusterView, lane: Lane, placement: &Placement) -> bool {
        view.is_stable(lane, placement) && !self.moved.contains(&lane)
    }

    /// Takes a follower out of a zone that has another member.
    fn move_for_zones(&self, view: &ClusterView, map: &ClusterMap) -> Option<(Lane, Vec<NodeId>)> {
        let utilisation = self.loads.utilisation(map);
        let mut stable = map.placements().filter(|(lane, it)| self.may_move(view, *lane, it));
        stable.find_map(|(lane, placement)| {
            placement.nodes().skip(1).find_map(|from| {
                let others = placement.without(from);
                let outsiders = substitutes(view, placement, from);
                let to = outsiders
                    .min_by_key(|it| (map.zone_clashes(*it, &others), utilisation.of(*it) as u64))?;
                let nodes = placement.nodes().map(|node| if node == from { to } else { node });
                (map.zone_clashes(to, &others) < map.zone_clashes(from, &others))
                    .then(|| (lane, nodes.collect()))
            })
        })
    }

    fn move_for_load(&self, view: &ClusterView, map: &ClusterMap) -> Option<(Lane, Vec<NodeId>)> {
        let mut search = MoveSearch::new(view, map, &self.loads);
        for (lane, placement) in map.placements().filter(|(lane, it)| self.may_move(view, *lane, it)) {
            search.try_lane(lane, placement);
        }
        search.best
    }
}

/// The fit nodes outside a lane that can talk to all of its members but `leaver`.
fn substitutes(view: &ClusterView, placement: &Placement, leaver: NodeId) -> impl Iterator<Item = NodeId> {
    let is_cut_off = move |node| placement.nodes().any(|it| it != leaver && view.is_link_down(it, node));
    view.fit.iter().copied().filter(move |node| !placement.has_node(*node) && !is_cut_off(*node))
}

/// Which one move would do most for an overloaded node, or for an underused one.
pub(crate) struct MoveSearch<'a> {
    view: &'a ClusterView<'a>,
    map: &'a ClusterMap,
    loads: &'a Loads,
    utilisation: Utilisation,
    mean: f64,
    gain_to_beat: f64,
    hot_lanes: Vec<Lane>,
    is_behind: bool,
    /// A lane, and its new replica set.
    pub best: Option<(Lane, Vec<NodeId>)>,
}

impl<'a> MoveSearch<'a> {
    pub fn new(view: &'a ClusterView<'a>, map: &'a ClusterMap, loads: &'a Loads) -> Self {
        let utilisation = loads.utilisation(map);
        let mean = utilisation.mean(view);
        let following: f64 = map.placements().map(|(lane, _)| loads.work(lane, 1).size()).sum();
        let gain_to_beat = (MIN_GAIN * mean).min(following / map.lanes.len() as f64 / 2.0);
        let mean_received = map.placements().map(|(lane, _)| loads.work(lane, 0).received()).sum::<f64>()
            / map.lanes.len() as f64;
        let is_hot = |lane: &Lane| loads.work(*lane, 0).received() > HOT_FACTOR * mean_received;
        let hot_lanes = map.placements().map(|(lane, _)| lane).filter(is_hot).collect();
        let is_behind = view.alive.keys().filter_map(|it| view.heartbeat(*it)).any(|it| it.health.is_behind);
        Self { view, map, loads, utilisation, mean, gain_to_beat, hot_lanes, is_behind, best: None }
    }

    /// Tries each swap of two seats, and each member's replacement by the least busy outsider. A new member is never
    /// made the head, since it would have to fetch the lane's keys first.
    pub fn try_lane(&mut self, lane: Lane, placement: &Placement) {
        let present: Vec<_> = placement.nodes().collect();
        for (place, &node) in present.iter().enumerate() {
            if self.is_only_hot_lane(lane, node) {
                continue;
            }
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

    /// Such a lane would overload whichever node took it, and has the least room to make up for a move's pause. The
    /// node's other lanes go instead.
    fn is_only_hot_lane(&self, lane: Lane, node: NodeId) -> bool {
        let is_here = |lane: &&Lane| self.map.placement(**lane).is_some_and(|it| it.has_node(node));
        self.hot_lanes.iter().filter(is_here).eq([&lane])
    }

    fn taker(&self, placement: &Placement, from: NodeId) -> Option<NodeId> {
        let others = placement.without(from);
        substitutes(self.view, placement, from)
            .filter(|node| self.map.zone_clashes(*node, &others) <= self.map.zone_clashes(from, &others))
            .min_by_key(|node| self.utilisation.of(*node) as u64)
    }

    /// Every client of a lane must turn to its new head. So that is not done for a node at ease, except to even out heads.
    fn is_worth_a_new_head(&self, old: NodeId, new: NodeId, relieved: NodeId) -> bool {
        let heads = |node| self.map.lanes.iter().filter(|it| it.head().node == node).count();
        // A queue behind one large record passes, and a new head would have to send that record again.
        let is_crowded =
            |it: &Heartbeat| !it.health.is_transferring && it.health.lanes.iter().any(|lane| lane.is_crowded);
        heads(old) > heads(new) + 1
            || self.utilisation.of(relieved) > EASY_BYTES_PER_S
            || self.view.heartbeat(relieved).is_some_and(is_crowded)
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
        let is_uneven = match self.is_behind {
            true => high > MAX_IMBALANCE_WHILE_BEHIND * self.mean,
            false => high > MAX_IMBALANCE * self.mean || low * MAX_IMBALANCE < self.mean,
        };
        if is_uneven
            && gain > self.gain_to_beat
            && (nodes[0] == present[0] || self.is_worth_a_new_head(present[0], nodes[0], relieved))
            && touched().all(|node| node == relieved || self.view.fit.contains(&node))
        {
            (self.gain_to_beat, self.best) = (gain, Some((lane, nodes)));
        }
    }
}
