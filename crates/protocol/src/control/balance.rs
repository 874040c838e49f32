//! Spreading lanes over nodes: by zone first, and then by measured load.

use std::collections::BTreeMap;
use std::time::Duration;

use sennit_wire::{Lane, NodeId, Time};

use super::load::{Loads, WEIGH_EVERY, Work};
use super::map::{Map, Member, Placement, Service};
use super::moves::{MAX_MOVES, Move, OVERLOADED, Search};
use super::scene::{Scene, fewest};

const MOVE_EVERY: Duration = Duration::from_millis(250);

/// A move is itself a load, so none is made for an imbalance younger than this unless it is making a
/// node late, and a lane that has been moved is then left alone for a while.
const PATIENCE: Duration = Duration::from_secs(5);
const LANE_REST: Duration = Duration::from_secs(10);

pub(super) struct Balance {
    pub loads: Loads,
    move_at: Time,
    /// Since when some move has been worthwhile.
    uneven_since: Option<Time>,
    moved: BTreeMap<Lane, Time>,
}

impl Balance {
    pub fn new(now: Time, regions: usize) -> Self {
        Self {
            loads: Loads::new(now, regions),
            move_at: now + 3 * WEIGH_EVERY,
            uneven_since: None,
            moved: BTreeMap::new(),
        }
    }

    fn is_rested(&self, scene: &Scene, lane: Lane) -> bool {
        self.moved.get(&lane).is_none_or(|at| scene.host.now - *at >= LANE_REST)
    }

    /// Places every lane for the first time, once all of the region's nodes are there.
    pub fn place_all(&self, scene: &Scene, map: &mut Map) {
        let nodes: Vec<_> = scene.alive.values().copied().collect();
        if nodes.len() < map.present_nodes().count().max(fewest(scene.host, map)) {
            return;
        }
        for lane in scene.host.layout.all_lanes() {
            // Low shards tend to be the hot ones, so heads and followers are both dealt out in turn.
            let wanted = usize::from(scene.host.tuning.replicas).min(nodes.len());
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
            let mut placement = Placement::first(map.version.incarnation, members, map.present_nodes());
            // Every node has just said that it has nothing of the lane, so none need be asked again.
            if nodes.iter().all(|member| scene.roll.news(member.node, lane).is_none()) {
                placement.earlier.clear();
            }
            map.lanes.push(placement);
        }
    }

    /// The best node to add to a lane. If `desperate`, one that is running will do.
    pub fn recruit(
        &self,
        scene: &Scene,
        map: &Map,
        lane: Lane,
        members: &[Member],
        desperate: bool,
    ) -> Option<Member> {
        let burdens = self.loads.burdens(map);
        let is_willing = |node| scene.roll.alive(scene.host, node).is_some_and(|it| !it.health.leaving);
        let candidates = scene.alive.values().filter(|it| {
            members.iter().all(|member| member.node != it.node)
                && (scene.fit.contains(&it.node) || (desperate && is_willing(it.node)))
        });
        let was_member = |node| map.placement(lane).is_some_and(|placement| placement.has_node(node));
        let limit = OVERLOADED * burdens.mean(scene);
        let rank = |it: &&Member| {
            let clashes = map.zone_clashes(it.node, members);
            (
                !scene.fit.contains(&it.node),
                !was_member(it.node),
                clashes,
                !(has_most(scene, lane, it.node) && burdens.of(it.node) <= limit),
                burdens.of(it.node) as u64,
            )
        };
        candidates.min_by_key(rank).copied()
    }

    /// Puts the best head first: one that stayed, that has the history, and that is least busy.
    pub fn choose_head(
        &self,
        scene: &Scene,
        map: &Map,
        lane: Lane,
        placement: &Placement,
        members: &mut [Member],
    ) {
        let burdens = self.loads.burdens(map);
        members.sort_by_key(|it| {
            let is_whole = scene.roll.news(it.node, lane).is_some_and(|news| news.whole);
            (!placement.includes(*it), !scene.fit.contains(&it.node), !is_whole, burdens.of(it.node) as u64)
        });
    }

    /// Finishes moves that are ready, and begins one more if all is quiet.
    pub fn improve(&mut self, scene: &Scene, map: &mut Map) {
        let is_steady = |placement: &Placement| {
            placement.is_active()
                && placement.roster.members.iter().all(|it| scene.alive.get(&it.node) == Some(it))
        };
        if scene.host.now < self.move_at || !map.lanes.iter().all(is_steady) {
            return;
        }
        let incarnation = map.version.incarnation;
        let finished = map
            .placements()
            .find_map(|(lane, placement)| Some((lane, self.without_surplus(scene, map, lane, placement)?)));
        if let Some((lane, members)) = finished {
            return map.lanes[usize::from(lane.0)].reform(incarnation, members);
        }
        if let Some((lane, members)) = self.homecoming(scene, map) {
            reached!("a node that came back took over from its stand-in");
            self.move_at = scene.host.now + MOVE_EVERY;
            self.moved.insert(lane, scene.host.now);
            return map.lanes[usize::from(lane.0)].reform(incarnation, members);
        }
        let Some(chosen) = self.needed_move(scene, map).or_else(|| self.overdue_move(scene, map)) else {
            self.move_at = scene.host.now + MOVE_EVERY;
            return;
        };
        reached!("a lane was moved for balance");
        self.move_at = scene.host.now + MOVE_EVERY;
        let (Move::Head(lane, _) | Move::Replica { lane, .. }) = chosen;
        self.moved.insert(lane, scene.host.now);
        let mut members = map.lanes[usize::from(lane.0)].roster.members.clone();
        match chosen {
            Move::Head(_, head) => members.sort_by_key(|member| member.node != head),
            Move::Replica { from, to, .. } => {
                members.push(scene.alive[&to]);
                map.lanes[usize::from(lane.0)].outgoing = Some(from);
            }
        }
        map.lanes[usize::from(lane.0)].reform(incarnation, members);
    }

    /// The lane's members less the outgoing one, once the others can do without it.
    ///
    /// A history can take hours to copy, and a member too many is work for the head too. So if either is
    /// late, the outgoing one goes at once, and keeps what it has for the learner to fall back on. One that
    /// is draining must wait, since its disk may go.
    fn without_surplus(
        &self,
        scene: &Scene,
        map: &Map,
        lane: Lane,
        placement: &Placement,
    ) -> Option<Vec<Member>> {
        let mut members = placement.roster.members.clone();
        let outgoing = placement.outgoing.or(members.last().map(|member| member.node))?;
        // The newcomer takes its place, so that the other follower stays the gateway that it was.
        members.swap_remove(members.iter().position(|member| member.node == outgoing)?);
        let is_late = [outgoing, placement.head().node].iter().any(|node| self.loads.speeds.is_late(*node));
        let is_urgent = is_late && map.service(outgoing) == Some(Service::Serving);
        let learners = members.iter().filter(|member| !scene.is_whole(lane, placement, member.node)).count();
        let is_ready = members.len() >= usize::from(scene.host.tuning.replicas)
            && (learners == 0 || (is_urgent && learners == 1 && members.len() > 1));
        is_ready.then(|| {
            if learners > 0 {
                reached!("a replica was let go before its successor was whole");
            }
            if placement.head().node == outgoing {
                self.choose_head(scene, map, lane, placement, &mut members);
            }
            members
        })
    }

    /// Swaps a learner for a less busy node that has come back with most of the history. Otherwise a
    /// short absence would cost two copies of the lane: one to the stand-in, and a move for balance.
    fn homecoming(&self, scene: &Scene, map: &Map) -> Option<(Lane, Vec<Member>)> {
        let burdens = self.loads.burdens(map);
        let mut calm =
            map.placements().filter(|(lane, it)| it.outgoing.is_none() && self.is_rested(scene, *lane));
        calm.find_map(|(lane, placement)| {
            let is_learner =
                |node: &NodeId| scene.news(lane, placement, *node).is_some_and(|news| !news.whole);
            let learner = placement.nodes().skip(1).find(is_learner)?;
            let mut members = placement.without(learner);
            let is_better = |node: &&NodeId| {
                !placement.has_node(**node)
                    && scene.roll.news(**node, lane).is_some_and(|news| news.whole)
                    && has_most(scene, lane, **node)
                    && burdens.after(**node, Work::default(), self.loads.work(lane).1)
                        <= OVERLOADED * burdens.of(learner)
                    && map.zone_clashes(**node, &members) <= map.zone_clashes(learner, &members)
            };
            let returned = scene.alive[scene.fit.iter().find(is_better)?];
            members.push(returned);
            Some((lane, members))
        })
    }

    /// Takes a replica off a draining node, or out of a zone that has another.
    fn needed_move(&self, scene: &Scene, map: &Map) -> Option<Move> {
        let may_copy = map.lanes.iter().filter(|placement| placement.outgoing.is_some()).count() < MAX_MOVES;
        let mut settled = map.placements().filter(|(lane, it)| may_copy && scene.is_settled(*lane, it));
        settled.find_map(|(lane, placement)| {
            placement.roster.members.iter().rev().find_map(|&Member { node: from, .. }| {
                Some(Move::Replica { lane, from, to: self.refuge(scene, map, placement, from)? })
            })
        })
    }

    /// Where the replica on `from` should go, if it must go anywhere.
    fn refuge(&self, scene: &Scene, map: &Map, placement: &Placement, from: NodeId) -> Option<NodeId> {
        let others = placement.without(from);
        let is_draining = map.service(from) == Some(Service::Draining);
        let clashes = map.zone_clashes(from, &others);
        let burdens = (is_draining || clashes > 0).then(|| self.loads.burdens(map))?;
        let outsiders = scene.fit.iter().copied().filter(|it| !placement.has_node(*it));
        let to = outsiders.min_by_key(|it| (map.zone_clashes(*it, &others), burdens.of(*it) as u64))?;
        (is_draining || map.zone_clashes(to, &others) < clashes).then_some(to)
    }

    fn overdue_move(&mut self, scene: &Scene, map: &Map) -> Option<Move> {
        let mut search = Search::new(scene, map, &self.loads);
        for (lane, placement) in
            map.placements().filter(|(lane, it)| scene.is_full(it) && self.is_rested(scene, *lane))
        {
            search.try_lane(lane, placement);
        }
        let (best, now) = (search.best, scene.host.now);
        self.uneven_since = best.as_ref().map(|_| self.uneven_since.unwrap_or(now));
        let is_overdue = self.uneven_since.is_some_and(|since| now - since >= PATIENCE);
        best.filter(|_| is_overdue || self.loads.speeds.is_any_overloaded())
    }
}

/// Whether the node has over half of the lane's local records.
fn has_most(scene: &Scene, lane: Lane, node: NodeId) -> bool {
    let tip = |node: &NodeId| scene.roll.news(*node, lane).map(|news| news.tip.index);
    tip(&node).map(|index| 2 * index) > scene.alive.keys().filter_map(tip).max()
}
