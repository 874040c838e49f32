//! What the controller's leader does about what it hears: the next map.
//!
//! Nothing here is needed for safety. A bad plan costs time, because a head accounts for the
//! earlier generations itself before it commits anything.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use sennit_wire::{Generation, Lane, NodeId, NodeInfo, Order, Position, Time};

use super::Heartbeat;
use super::balance::Balance;
use super::map::{Exclusion, Incarnation, Map, Member, Placement, Service};
use super::roll::Roll;
use super::scene::{Scene, fewest};
use super::slow::{is_overloaded_without, is_usual, slow_nodes};
use crate::host::Host;
use crate::rollback::Comparison;
use crate::shipping::Neighbours;

/// The controller has the larger number of seats once the region has that many nodes.
const MIN_CONTROLLERS: usize = 3;
const MAX_CONTROLLERS: usize = 5;
const MAX_ORDERS: usize = 1024;

/// How long a generation may take to commit its first record before another head is tried.
const OPEN_WITHIN: Duration = Duration::from_secs(2);

/// A generation cannot open until its members have the last one's uncommitted records, and a new one sends those
/// again. So each that is replaced for holding up its own opening doubles the time that the next gets, up to this.
const MAX_OPENING_GRACE: Duration = Duration::from_secs(8);

/// A node that is set aside must pass probes for this long, and for twice as long each time.
const FIRST_PROBATION: Duration = Duration::from_secs(2);
const MAX_DOUBLINGS: u32 = 5;
const FORGIVE_AFTER: Duration = Duration::from_secs(60);

/// A head that complains twice within this time is itself the likelier fault.
const SECOND_COMPLAINT: Duration = Duration::from_secs(6);

/// While one node is set aside, a second that lags is more likely a sign of overload, which
/// replacing it would make worse. It is replaced only if its lane commits nothing for this long.
const STANDSTILL: Duration = Duration::from_secs(2);

/// A node whose disk was full is given no lanes for this long. In a split, nodes hover at their share of the disk,
/// and lanes would otherwise move dozens of times a second.
const FULL_DISK_HOLD_DOWN: Duration = Duration::from_secs(3);

/// How long a silent member keeps its seat in the controller.
const UNSEAT_AFTER: Duration = Duration::from_secs(2);

pub(super) struct Planner {
    began: Time,
    orders: Vec<Order>,
    /// When each lane was last given a generation.
    changed: BTreeMap<Lane, Time>,
    /// How long each lane's generation may take to open before any member is blamed. At first it gets no time.
    opening_grace: BTreeMap<Lane, Duration>,
    /// Each lane's last complaint: by whom, and when.
    complaints: BTreeMap<Lane, (NodeId, Time)>,
    /// The record at which each lane that is complained of was last seen, and since when.
    standstills: BTreeMap<Lane, (Position, Time)>,
    /// When each node was last found to be set aside, and how many times in a row it has been.
    probations: BTreeMap<NodeId, (Time, u32)>,
    /// When each node last said that its disk was full.
    full_at: BTreeMap<NodeId, Time>,
    balance: Balance,
}

/// How many nodes may lose all of their lanes for being slow: a quarter, as in LogDevice.
fn max_set_aside(map: &Map) -> usize {
    (map.present_nodes().count() / 4).max(1)
}

impl Planner {
    pub fn new(host: &Host) -> Self {
        let (orders, changed, opening_grace, complaints, standstills, probations) = Default::default();
        let balance = Balance::new(host.now);
        Self {
            began: host.now,
            full_at: BTreeMap::new(),
            orders,
            changed,
            opening_grace,
            complaints,
            standstills,
            probations,
            balance,
        }
    }

    pub fn order(&mut self, order: Order) {
        if !self.orders.contains(&order) && self.orders.len() < MAX_ORDERS {
            self.orders.push(order);
        }
    }

    pub fn plan(&mut self, host: &Host, roll: &Roll, present: &Map) -> Option<Map> {
        let mut map = present.clone();
        for (member, heartbeat) in roll.all_alive(host) {
            let (info, _) =
                map.nodes.entry(member.node).or_insert((heartbeat.info.clone(), Service::Serving));
            info.clone_from(&heartbeat.info);
            map.births.fill_from(&heartbeat.births);
            self.full_at.extend(heartbeat.health.disk_full.then_some((member.node, host.now)));
        }
        self.add_nodes_to_forget(host, &mut map);
        map.retired.extend(Neighbours::retired_elsewhere(host));
        let overruled = self.obey(host, &mut map);
        self.update_exclusions(host, roll, &mut map);
        let mut scene = self.scene(host, roll, &map);
        self.update_set_aside(&mut scene, &mut map);
        Self::compare_with_other_regions(&scene, &mut map);
        self.balance.loads.sample(&scene, &map);
        if map.lanes.is_empty() {
            self.balance.place_all(&scene, &mut map);
        }
        for lane in (0..map.lanes.len() as u16).map(Lane) {
            let mut placement = map.lanes[usize::from(lane.0)].clone();
            let tips =
                scene.alive.keys().filter_map(|node| roll.news(*node, lane)).map(|news| news.tip.generation);
            placement.confirm(tips.max().unwrap_or(Generation(0)));
            let is_overruled = overruled.contains(&lane)
                && !placement.overruled
                && self.is_waiting(&scene, &map, &placement);
            placement.overruled |= is_overruled;
            // Other regions admit an epoch only once every lane shows it to be of the same history.
            let is_inherited = Incarnation::of(placement.generation()) != map.version.incarnation;
            if let Some(members) =
                self.repair(&mut scene, &mut map, lane, &placement, is_overruled || is_inherited)
            {
                placement.reform(map.version.incarnation, members);
            }
            map.lanes[usize::from(lane.0)] = placement;
        }
        if map == *present {
            self.balance.improve(&scene, &mut map);
        }
        self.seat(&scene, &mut map);
        self.note_changes(host, present, &map);
        (map != *present).then(|| {
            map.version.number += 1;
            map
        })
    }

    /// A node that is in a cluster file may have died before it joined. It needs a place in the map to be
    /// forgotten in, or `status` would call it down for ever.
    fn add_nodes_to_forget(&self, host: &Host, map: &mut Map) {
        for order in &self.orders {
            if let Order::Forget(id) = *order {
                let unknown = NodeInfo { id, name: format!("node-{id}"), ..NodeInfo::default() };
                let info = host.address_of(id).cloned().unwrap_or(unknown);
                map.nodes.entry(id).or_insert((info, Service::Serving));
            }
        }
    }

    /// Carries out the operator's orders, and returns the lanes that are to be overruled.
    fn obey(&mut self, host: &Host, map: &mut Map) -> Vec<Lane> {
        let mut overruled = Vec::new();
        for order in self.orders.drain(..) {
            let nodes = &mut map.nodes;
            let mut set = |node, service| {
                nodes
                    .entry(node)
                    .and_modify(|(_, it)| *it = if *it == Service::Forgotten { *it } else { service });
            };
            match order {
                Order::Drain(node) => set(node, Service::Draining),
                Order::Enlist(node) => {
                    set(node, Service::Serving);
                    map.excluded.remove(&node);
                }
                Order::Exclude(node) => _ = map.excluded.insert(node, Exclusion::Manual),
                Order::Forget(node) if node != host.me.node => set(node, Service::Forgotten),
                Order::Overrule(lane) => overruled.push(lane),
                Order::Retire(origin) if host.remote_origins().any(|it| it == origin) => {
                    map.retired.insert(origin);
                }
                Order::Forget(_) | Order::Retire(_) | Order::Found | Order::Finalize(_) => {}
            }
        }
        overruled
    }

    /// Excludes the nodes that have been silent for `exclude_after`, and takes back any that has returned.
    fn update_exclusions(&self, host: &Host, roll: &Roll, map: &mut Map) {
        let present: BTreeSet<_> = map.present_nodes().collect();
        map.excluded.retain(|node, _| present.contains(node));
        for node in present {
            let name = &map.nodes[&node].0.name;
            if roll.alive(host, node).is_some() {
                if map.excluded.remove(&node).is_some() {
                    tracing::info!(node = name, "an excluded node has returned");
                }
            } else if roll.is_overdue(host, node, self.began) && !map.excluded.contains_key(&node) {
                tracing::warn!(node = name, "going on without a node");
                map.excluded.insert(node, Exclusion::Automatic);
            }
        }
    }

    /// Records which regions hold a prefix of every lane's log, and which hold what a lane has lost.
    fn compare_with_other_regions(scene: &Scene, map: &mut Map) {
        for region in scene.host.remote_origins().filter(|region| !map.retired.contains(region)) {
            let (mut prefixes, mut is_lost) = (0, false);
            for (lane, placement) in (0..).map(Lane).zip(&map.lanes) {
                let reports = placement.nodes().filter_map(|node| scene.news(lane, placement, node));
                let comparisons = reports.flat_map(|news| &news.remote_copies).filter(|it| it.0 == region);
                let mut is_prefix = false;
                for (_, comparison) in comparisons {
                    match comparison {
                        Comparison::Prefix => is_prefix = true,
                        // A leader that has been replaced could be wrong here, but it can commit no map.
                        Comparison::Newer(generation) => is_lost |= *generation > placement.generation(),
                        Comparison::Diverged => is_lost = true,
                    }
                }
                prefixes += usize::from(is_prefix);
            }
            if is_lost {
                map.rollback_witnesses.insert(region);
            } else if prefixes == scene.host.layout.all_lanes().count() {
                map.verified_regions.insert(region);
            }
        }
    }

    fn scene<'a>(&self, host: &'a Host, roll: &'a Roll, map: &Map) -> Scene<'a> {
        let is_deaf = |node| {
            roll.orphan_since(node).is_some_and(|since| host.now - since.max(self.began) >= UNSEAT_AFTER)
        };
        let alive = roll.all_alive(host).filter(|(it, _)| !map.is_forgotten(it.node) && !is_deaf(it.node));
        let mut scene =
            Scene { host, roll, alive: alive.map(|(it, _)| (it.node, it)).collect(), fit: BTreeSet::new() };
        let is_fit = |node: &NodeId| self.is_willing(&scene, map, *node) && !map.set_aside.contains(node);
        scene.fit = scene.alive.keys().copied().filter(is_fit).collect();
        scene
    }

    /// Whether the node is neither draining, stopping nor full.
    fn is_willing(&self, scene: &Scene, map: &Map, node: NodeId) -> bool {
        map.service(node) == Some(Service::Serving)
            && scene.heartbeat(node).is_some_and(|it| !it.health.leaving)
            && self.full_at.get(&node).is_none_or(|at| scene.host.now - *at >= FULL_DISK_HOLD_DOWN)
    }

    /// Sets aside the nodes that are slow, and takes back those that have served their probation.
    fn update_set_aside(&mut self, scene: &mut Scene, map: &mut Map) {
        let now = scene.host.now;
        for node in map.set_aside.clone() {
            let (seen_at, times) = self.probations.entry(node).or_insert((now, 1));
            *seen_at = now;
            let probation = FIRST_PROBATION * (1 << (*times - 1).min(MAX_DOUBLINGS));
            let is_current = |it: &&Heartbeat| it.version == map.version;
            let heartbeats =
                scene.alive.keys().filter_map(|prober| scene.heartbeat(*prober)).filter(is_current);
            let mut results = heartbeats.flat_map(|it| &it.health.passing_ms);
            let has_passed =
                results.any(|(probed, ms)| *probed == node && Duration::from_millis(*ms) >= probation);
            // A node that is down gets no lanes anyway, and must not use up the quarter.
            let is_down =
                !scene.alive.contains_key(&node) && now - self.began >= scene.host.tuning.failure_timeout;
            if has_passed || is_down {
                reached!("a node that was set aside was taken back");
                tracing::info!(node = map.name_of(node), "taking back a node that was set aside");
                map.set_aside.remove(&node);
            }
        }
        let room = max_set_aside(map).saturating_sub(map.set_aside.len());
        let slow = slow_nodes(scene, &map.set_aside);
        for node in slow.into_iter().take(room) {
            reached!("a slow node was set aside");
            self.set_aside(scene, map, node, "it is slow");
        }
    }

    fn set_aside(&mut self, scene: &mut Scene, map: &mut Map, node: NodeId, reason: &str) {
        if map.set_aside.insert(node) {
            tracing::warn!(node = map.name_of(node), reason, "setting a node aside");
            let now = scene.host.now;
            let (seen_at, times) = self.probations.entry(node).or_insert((now, 0));
            (*seen_at, *times) = (now, if now - *seen_at > FORGIVE_AFTER { 1 } else { *times + 1 });
            scene.fit.remove(&node);
        }
    }

    /// A leader that has only just begun to hear from a node does not take silence for death, unless the
    /// node is excluded. A generation that named it could be one that no other disk can account for.
    fn is_gone(&self, scene: &Scene, map: &Map, member: Member) -> bool {
        let is_new = scene.roll.last_heard(member.node).is_none()
            && !map.excluded.contains_key(&member.node)
            && scene.host.now - self.began < scene.host.tuning.failure_timeout;
        !scene.is_running(member) && !is_new
    }

    fn is_waiting(&self, scene: &Scene, map: &Map, placement: &Placement) -> bool {
        !placement.is_active()
            || placement.roster.members.iter().any(|member| self.is_gone(scene, map, *member))
    }

    /// The members for the lane's next generation, if it needs one and could open it.
    fn repair(
        &mut self,
        scene: &mut Scene,
        map: &mut Map,
        lane: Lane,
        placement: &Placement,
        forced: bool,
    ) -> Option<Vec<Member>> {
        let (host, present) = (scene.host, &placement.roster.members);
        let (wanted, fewest) = (usize::from(host.tuning.replicas), fewest(host, map));
        let mut rosters = placement.earlier.iter().chain([&placement.roster]);
        if !placement.overruled && !rosters.all(|roster| scene.can_account_for(map, roster)) {
            return None;
        }
        let age = host.now - self.changed.get(&lane).copied().unwrap_or(self.began);
        if placement.is_active() {
            self.opening_grace.remove(&lane);
        }
        let grace = self.opening_grace.get(&lane).copied().unwrap_or_default();
        let blamed = if age >= grace { self.blame(scene, map, lane, placement) } else { Vec::new() };
        for node in &blamed {
            reached!("a member was blamed for holding up its lane");
            self.set_aside(scene, map, *node, "it held up a lane");
        }
        let stays = |it: &Member| {
            !self.is_gone(scene, map, *it) && !scene.is_leaving(it.node) && !blamed.contains(&it.node)
        };
        let mut members: Vec<_> = present.iter().copied().filter(stays).collect();
        let is_hurt = members.len() < present.len();

        // A new member owes no history, so it is taken at once.
        while members.len() < wanted
            && (is_hurt || placement.is_active() || members.len() < fewest)
            && let Some(recruit) = self.balance.recruit(scene, map, lane, &members, members.len() < fewest)
        {
            members.push(recruit);
        }
        // A member that is slow, full or draining goes as soon as another can take its seat. They go one at a
        // time, so that some member always has the lane's keys.
        // If many have held up lanes, the region is overloaded, and to crowd the rest would make it worse.
        let is_overloaded = map.set_aside.len() > max_set_aside(map);
        let should_go = |it: &Member| match map.set_aside.contains(&it.node) && is_overloaded {
            true => !self.is_willing(scene, map, it.node),
            false => !scene.fit.contains(&it.node),
        };
        if members == *present
            && scene.is_settled(lane, placement)
            && let Some(unfit) = members.iter().position(should_go)
            && let Some(recruit) = self.balance.recruit(scene, map, lane, &members, false)
        {
            reached!("a member that was slow, full or draining was replaced");
            members[unfit] = recruit;
        }
        if members.len() < fewest {
            return None;
        }
        if !blamed.is_empty() && !placement.is_active() && members != *present {
            self.opening_grace
                .insert(lane, MAX_OPENING_GRACE.min(2 * grace.max(host.tuning.failure_timeout)));
        }
        if members != *present {
            self.balance.seat(scene, map, lane, placement, &mut members);
        } else if !placement.is_active() && age >= OPEN_WITHIN.max(grace) {
            reached!("a head that could not open its generation was passed over");
            members.rotate_left(1);
            return Some(members);
        }
        (members != *present || forced).then_some(members)
    }

    /// The members to drop for holding the lane up, going by the head's complaint.
    fn blame(&mut self, scene: &Scene, map: &Map, lane: Lane, placement: &Placement) -> Vec<NodeId> {
        let (now, head) = (scene.host.now, placement.head().node);
        let is_current = |heartbeat: &&Heartbeat| heartbeat.version == scene.host.map.version;
        let news = scene.heartbeat(head).filter(is_current).and(scene.roll.news(head, lane));
        let mut blamed = news.map_or_else(Vec::new, |news| news.laggards.clone());
        let is_stalled_everywhere =
            2 * scene.alive.keys().filter(|node| scene.is_disk_slow(**node)).count() > scene.alive.len();
        // A member that has fallen silent is about to be dropped for that, and others may be behind
        // it in the chain.
        let has_silent = |node| {
            scene
                .roll
                .last_heard(node)
                .is_none_or(|heard| now - heard > scene.host.tuning.failure_timeout / 2)
        };
        if blamed.is_empty()
            || blamed.len() == placement.roster.members.len()
            || is_stalled_everywhere
            || placement.nodes().any(has_silent)
        {
            return Vec::new();
        }
        let tip = news.map(|news| news.tip).unwrap_or_default();
        let standstill = self.standstills.entry(lane).or_insert((tip, now));
        if standstill.0 != tip {
            *standstill = (tip, now);
        }
        let is_suspect = |node: &NodeId| map.set_aside.contains(node) || scene.is_disk_slow(*node);
        let is_busy =
            !map.set_aside.is_empty() || is_usual(scene, &map.set_aside, scene.host.tuning.failure_timeout);
        let is_overloaded = blamed.iter().all(|node| is_overloaded_without(scene, *node));
        if now - standstill.1 < STANDSTILL && (is_overloaded || (is_busy && !blamed.iter().any(is_suspect))) {
            return Vec::new();
        }
        let previous = self.complaints.insert(lane, (head, now));
        let has_complained = previous.is_some_and(|(by, at)| by == head && now - at < SECOND_COMPLAINT);
        if blamed.iter().any(|node| scene.is_disk_slow(*node)) {
            blamed.retain(|node| scene.is_disk_slow(*node));
        } else if blamed.len() > 1 || has_complained {
            blamed = vec![head];
        }
        blamed
    }

    /// Makes at most one change to the controller's own members.
    fn seat(&self, scene: &Scene, map: &mut Map) {
        let host = scene.host;
        let serving = map.nodes_in(Service::Serving).count();
        let seats = if serving >= MAX_CONTROLLERS { MAX_CONTROLLERS } else { MIN_CONTROLLERS };
        let is_lost = |it: &Member| {
            let silent = host.now - scene.roll.last_heard(it.node).unwrap_or(self.began) >= UNSEAT_AFTER;
            let unwanted = map.service(it.node) != Some(Service::Serving) || scene.is_leaving(it.node);
            *it != host.me && (scene.roll.has_ended(*it) || silent || unwanted)
        };
        let lost = map.controllers.iter().position(is_lost);
        let seated = || map.controllers.iter().filter(|it| !is_lost(it));
        let candidates = scene.alive.values().filter(|it| !map.controllers.contains(it) && !is_lost(it));
        let candidate = candidates
            .min_by_key(|it| seated().filter(|other| map.share_a_zone(it.node, other.node)).count());
        match (lost, candidate.copied()) {
            (Some(lost), candidate) if candidate.is_some() || map.controllers.len() > MIN_CONTROLLERS => {
                map.controllers.remove(lost);
            }
            (None, Some(candidate)) if map.controllers.len() < seats => map.controllers.push(candidate),
            _ => {}
        }
    }

    fn note_changes(&mut self, host: &Host, before: &Map, after: &Map) {
        for (lane, placement) in after.placements() {
            if before.placement(lane).is_none_or(|before| before.generation() != placement.generation()) {
                let nodes: Vec<_> = placement.nodes().map(|node| after.name_of(node)).collect();
                tracing::info!(%lane, generation = %placement.generation(), ?nodes, "placing a lane");
                self.changed.insert(lane, host.now);
            }
        }
    }
}
