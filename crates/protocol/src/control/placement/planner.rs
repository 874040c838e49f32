//! What the controller's leader does about what it hears: the next map.
//!
//! Nothing here is needed for safety. A bad plan costs time, because a head accounts for the
//! earlier generations itself before it commits anything.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use sennit_wire::{AdminCommand, Generation, Lane, NodeId, NodeInfo, Time};

use super::balance::Balance;
use super::candidates::Candidates;
use super::{brokers, growth};
use crate::context::{NodeContext, RemoteRegions};
use crate::control::divergence::Divergence;
use crate::control::health::ejection::Outliers;
use crate::control::health::failure_detector::FailureDetector;
use crate::control::health::standstills::Standstills;
use crate::control::health::view::{ClusterView, min_members};
use crate::messages::Heartbeat;
use crate::state::{ClusterMap, Comparison, ControllerEpoch, Exclusion, Member, NodeState, Placement};
use crate::timeouts::{
    CONTROLLER_MEMBER_TIMEOUT, FIRST_PROBATION, FULL_DISK_HOLD_DOWN, GENERATION_OPEN_TIMEOUT,
    MAX_TRANSFER_WAIT, PROBATION_RESET_DELAY,
};

/// The controller has the larger number of seats once the region has that many nodes.
const MIN_CONTROLLERS: usize = 3;
const MAX_CONTROLLERS: usize = 5;
const MAX_COMMANDS: usize = 1024;

const MAX_DOUBLINGS: u32 = 4;

pub(crate) struct Planner {
    began: Time,
    commands: Vec<AdminCommand>,
    /// When each lane was last given a generation.
    changed: BTreeMap<Lane, Time>,
    standstills: Standstills,
    /// When each node was last found to be set aside, and how many times in a row it has been.
    probations: BTreeMap<NodeId, (Time, u32)>,
    /// When each node last said that its disk was full.
    full_at: BTreeMap<NodeId, Time>,
    balance: Balance,
}

/// How many nodes may lose all of their lanes for being slow: a quarter, as in LogDevice.
fn max_set_aside(map: &ClusterMap) -> usize {
    (map.present_nodes().count() / 4).max(1)
}

impl Planner {
    pub fn new(now: Time, spent_moves: u16) -> Self {
        let (commands, changed, standstills, probations) = Default::default();
        let balance = Balance::new(now, spent_moves);
        Self { began: now, full_at: BTreeMap::new(), commands, changed, standstills, probations, balance }
    }

    pub fn add_command(&mut self, command: AdminCommand) {
        if !self.commands.contains(&command) && self.commands.len() < MAX_COMMANDS {
            self.commands.push(command);
        }
    }

    pub fn weight_percent(&self, member: Member) -> Option<u16> {
        self.balance.loads.weights.of_member(member).map(|weight| (100.0 * weight).ceil() as u16)
    }

    pub fn spent_moves(&self) -> u16 {
        self.balance.budget.spent()
    }

    pub fn send_orders(&mut self, ctx: &mut NodeContext) {
        self.balance.candidates.send_orders(ctx);
    }

    pub fn plan(
        &mut self,
        ctx: &NodeContext,
        detector: &FailureDetector,
        divergence: &Divergence,
        present: &ClusterMap,
    ) -> Option<ClusterMap> {
        let mut map = present.clone();
        for (member, heartbeat) in detector.all_alive(ctx) {
            let (info, _) =
                map.nodes.entry(member.node).or_insert((heartbeat.info.clone(), NodeState::Serving));
            info.clone_from(&heartbeat.info);
            map.region_uuids.fill_from(&heartbeat.region_uuids);
            self.full_at.extend(heartbeat.health.disk_full.then_some((member.node, ctx.now)));
        }
        map.diverged.extend(divergence.nodes());
        map.diverged.retain(|node| detector.alive(ctx, *node).is_none());
        self.add_nodes_to_forget(ctx, &mut map);
        map.retired.extend(RemoteRegions::retired_elsewhere(ctx));
        map.written_off.extend(ctx.remote_origins().filter(|it| RemoteRegions::is_written_off(ctx, *it)));
        map.retired_by = RemoteRegions::home_retired_by(ctx).collect();
        map.restored_numbering = map.restored_numbering.max(ctx.known.regions.restored_numbering());
        map.signing_key = map.signing_key.or(ctx.setup.spare_signing_key);
        map.set_retired_by_someone(
            ctx.setup.origin,
            map.retired_by.is_empty() && RemoteRegions::is_home_retired(ctx),
        );
        let overruled = self.apply_commands(ctx, &mut map);
        // C11: a region that has outlived all the others must not stop again when one is added.
        map.is_retiring &= ctx.remote_origins().any(|origin| !map.retired.contains(&origin));
        self.update_exclusions(ctx, detector, &mut map);
        let mut view = self.view(ctx, detector, &map);
        self.balance.heal.update(&view);
        self.update_set_aside(&mut view, &mut map);
        Self::compare_with_other_regions(&view, &mut map);
        self.balance.sample(&view, &map);
        if map.lanes.is_empty() {
            self.balance.place_all(&view, &mut map);
        }
        growth::grow(&view, &mut map);
        for lane in (0..map.lanes.len() as u16).map(Lane) {
            let mut placement = map.lanes[usize::from(lane.0)].clone();
            let tips = view
                .alive
                .keys()
                .filter_map(|node| detector.status(*node, lane))
                .map(|status| status.tip.generation);
            placement.confirm(tips.max().unwrap_or(Generation(0)));
            let is_overruled =
                overruled.contains(&lane) && !placement.overruled && self.is_waiting(&view, &map, &placement);
            if is_overruled {
                (placement.overruled, placement.last_overruled) = (true, placement.generation());
            }
            // Other regions admit an epoch only once every lane shows it to be of the same history.
            let is_inherited = ControllerEpoch::of(placement.generation()) != map.version.controller_epoch;
            if let Some(members) =
                self.repair(&mut view, &mut map, lane, &placement, is_overruled || is_inherited)
            {
                // C10: the members may all have come back on old disks, while the other nodes ran on.
                if let Some(heard) = ctx.known.remembered.commits.get(&lane) {
                    placement.require(*heard, &map.ancestry);
                }
                placement.reconfigure(map.base(), members);
            }
            map.lanes[usize::from(lane.0)] = placement;
            if is_overruled {
                map.renumber(ctx.setup.layout, lane);
            }
        }
        let is_for_balance = map == *present;
        if is_for_balance {
            self.balance.improve(&view, &mut map);
        }
        brokers::assign(&view, &mut map, self.began);
        self.reconfigure_controllers(&view, &mut map);
        self.record_changes(&view, present, &map, is_for_balance);
        (map != *present).then(|| {
            map.version.number += 1;
            map
        })
    }

    /// A node that is in a cluster file may have died before it joined. It needs a place in the map to be
    /// forgotten in, or `status` would call it down for ever.
    fn add_nodes_to_forget(&self, ctx: &NodeContext, map: &mut ClusterMap) {
        for command in &self.commands {
            if let AdminCommand::Forget(id) = *command {
                let unknown = NodeInfo { id, name: format!("node-{id}"), ..NodeInfo::default() };
                let info = ctx.address_of(id).cloned().unwrap_or(unknown);
                map.nodes.entry(id).or_insert((info, NodeState::Serving));
            }
        }
    }

    /// Carries out the operator's orders, and returns the lanes that are to be overruled.
    fn apply_commands(&mut self, ctx: &NodeContext, map: &mut ClusterMap) -> Vec<Lane> {
        let mut overruled = Vec::new();
        for command in self.commands.drain(..) {
            let nodes = &mut map.nodes;
            let mut set = |node, state| {
                nodes
                    .entry(node)
                    .and_modify(|(_, it)| *it = if *it == NodeState::Forgotten { *it } else { state });
            };
            match command {
                AdminCommand::Drain(node) => set(node, NodeState::Draining),
                AdminCommand::Enlist(node) => {
                    set(node, NodeState::Serving);
                    map.excluded.remove(&node);
                }
                AdminCommand::Exclude(node) => _ = map.excluded.insert(node, Exclusion::Manual),
                AdminCommand::Forget(node) if node != ctx.setup.me.node => set(node, NodeState::Forgotten),
                AdminCommand::Overrule(lane) => overruled.push(lane),
                AdminCommand::Retire(origin) if ctx.remote_origins().any(|it| it == origin) => {
                    map.retired.insert(origin);
                }
                AdminCommand::StopAppends => map.is_retiring = true,
                AdminCommand::AdoptBucket => map.inherited_buckets.clear(),
                AdminCommand::Grow { lanes } if lanes <= ctx.setup.layout.max_lanes() => {
                    map.wanted_lanes = map.wanted_lanes.max(lanes)
                }
                AdminCommand::Forget(_)
                | AdminCommand::Grow { .. }
                | AdminCommand::ReadRegions
                | AdminCommand::Retire(_)
                | AdminCommand::Found
                | AdminCommand::Join { .. }
                | AdminCommand::AcceptLoss(_)
                | AdminCommand::Finalize(_) => {}
            }
        }
        overruled
    }

    /// Excludes the nodes that have been silent for `exclude_after`, and takes back any that has returned.
    fn update_exclusions(&self, ctx: &NodeContext, detector: &FailureDetector, map: &mut ClusterMap) {
        let present: BTreeSet<_> = map.present_nodes().collect();
        map.excluded.retain(|node, _| present.contains(node));
        for node in present {
            let name = &map.nodes[&node].0.name;
            if detector.alive(ctx, node).is_some() {
                if map.excluded.remove(&node).is_some() {
                    tracing::info!(node = name, "an excluded node has returned");
                }
            } else if detector.is_overdue(ctx, node, self.began) && !map.excluded.contains_key(&node) {
                tracing::warn!(node = name, "going on without a node");
                map.excluded.insert(node, Exclusion::Automatic);
            }
        }
    }

    /// Records which regions hold a prefix of every lane's log, and which reservation what a lane has lost.
    fn compare_with_other_regions(view: &ClusterView, map: &mut ClusterMap) {
        for region in view.ctx.remote_origins().filter(|region| !map.retired.contains(region)) {
            let (mut prefixes, mut is_lost) = (0, false);
            for (lane, placement) in (0..).map(Lane).zip(&map.lanes) {
                let reports = placement.nodes().filter_map(|node| view.status(lane, placement, node));
                let comparisons =
                    reports.flat_map(|status| &status.remote_copies).filter(|it| it.0 == region);
                let mut is_prefix = false;
                for (_, comparison) in comparisons {
                    match comparison {
                        Comparison::Prefix => is_prefix = true,
                        // A leader that has been replaced could be wrong here, but it can commit no map.
                        Comparison::Newer(generation) => is_lost |= *generation > placement.generation(),
                        Comparison::Diverged => is_lost = true,
                    }
                }
                prefixes += usize::from(is_prefix && view.ctx.setup.layout.has_lane(lane));
            }
            if is_lost {
                map.regions_ahead.insert(region);
            } else if prefixes == view.ctx.setup.layout.all_lanes().count() {
                map.verified_regions.insert(region);
            }
        }
    }

    fn view<'a>(
        &self,
        ctx: &'a NodeContext,
        detector: &'a FailureDetector,
        map: &ClusterMap,
    ) -> ClusterView<'a> {
        let is_deaf = |node| {
            detector.leaderless_since(node).is_some_and(|since| {
                ctx.now - since.max(self.began) >= detector.stretched(CONTROLLER_MEMBER_TIMEOUT)
            })
        };
        let alive = detector.all_alive(ctx).filter(|(it, _)| !map.is_forgotten(it.node) && !is_deaf(it.node));
        let mut view = ClusterView {
            ctx,
            detector,
            alive: alive.map(|(it, _)| (it.node, it)).collect(),
            fit: BTreeSet::new(),
        };
        let is_fit = |node: &NodeId| self.is_willing(&view, map, *node) && !map.set_aside.contains(node);
        view.fit = view.alive.keys().copied().filter(is_fit).collect();
        view
    }

    fn is_willing(&self, view: &ClusterView, map: &ClusterMap, node: NodeId) -> bool {
        self.can_follow(view, map, node)
            && !view.lacks_bucket(node)
            && !view.detector.lacks_region(view.ctx, node)
            && !view.is_cramped(node)
    }

    /// An unfit node that is still better than no replica. One without the bucket can follow. A cramped one is taken
    /// only if the lane cannot do without such nodes anyway, since it then stays when it fills.
    fn second_choice(
        &self,
        view: &ClusterView,
        map: &ClusterMap,
        members: &[Member],
        min_members: usize,
    ) -> Option<Member> {
        let takes_cramped = self.nodes_with_room(view, members) < min_members;
        view.alive.values().copied().find(|it| {
            members.iter().all(|member| member.node != it.node)
                && (takes_cramped || !view.is_cramped(it.node))
                && self.can_follow(view, map, it.node)
                && !map.set_aside.contains(&it.node)
        })
    }

    /// Whether the node is neither draining, stopping nor full.
    fn can_follow(&self, view: &ClusterView, map: &ClusterMap, node: NodeId) -> bool {
        map.node_state(node) == Some(NodeState::Serving)
            && view.heartbeat(node).is_some_and(|it| !it.health.leaving)
            && !self.was_lately_full(view, node)
    }

    fn was_lately_full(&self, view: &ClusterView, node: NodeId) -> bool {
        self.full_at.get(&node).is_some_and(|at| view.ctx.now - *at < FULL_DISK_HOLD_DOWN)
    }

    /// Whether some of these members are full, and the lane can go on without them.
    ///
    /// A full member stops the lane's appends and the region's admissions, so it leaves as a dead one does. It stays
    /// while only it has the lane's keys. It also stays if too few nodes have room, since reads and trims need a lane.
    fn can_drop_full_members(
        &self,
        view: &ClusterView,
        lane: Lane,
        members: &[Member],
        min_members: usize,
    ) -> bool {
        let nodes = || members.iter().map(|it| it.node);
        let has_keys = |node| view.detector.status(node, lane).is_some_and(|it| it.whole);
        nodes().any(|node| view.is_disk_full(node))
            && nodes().any(|node| self.has_room(view, node) && has_keys(node))
            && self.nodes_with_room(view, members) >= min_members
    }

    fn has_room(&self, view: &ClusterView, node: NodeId) -> bool {
        !self.was_lately_full(view, node) && !view.is_cramped(node)
    }

    /// Among these members, and the nodes that are fit to join them.
    fn nodes_with_room(&self, view: &ClusterView, members: &[Member]) -> usize {
        let spares = view.fit.iter().filter(|spare| members.iter().all(|it| it.node != **spare));
        members.iter().filter(|it| self.has_room(view, it.node)).count() + spares.count()
    }

    /// Sets aside the nodes that are slow, and takes back those that have served their probation.
    fn update_set_aside(&mut self, view: &mut ClusterView, map: &mut ClusterMap) {
        let now = view.ctx.now;
        for node in map.set_aside.clone() {
            let (seen_at, times) = self.probations.entry(node).or_insert((now, 1));
            *seen_at = now;
            let probation = FIRST_PROBATION * (1 << (*times - 1).min(MAX_DOUBLINGS));
            let is_current = |it: &&Heartbeat| it.version == map.version;
            let heartbeats =
                view.alive.keys().filter_map(|prober| view.heartbeat(*prober)).filter(is_current);
            let mut results = heartbeats.flat_map(|it| &it.health.passing_ms);
            let has_passed =
                results.any(|(probed, ms)| *probed == node && Duration::from_millis(*ms) >= probation);
            // A node that is down gets no lanes anyway, and must not use up the quarter.
            let is_down = !view.alive.contains_key(&node) && now - self.began >= view.timeout();
            if has_passed || is_down {
                reached!("a node that was set aside was taken back");
                tracing::info!(node = map.name_of(node), "taking back a node that was set aside");
                map.set_aside.remove(&node);
            }
        }
        let laggards = self.balance.candidates.laggards(view).into_iter();
        let laggards = laggards.map(|node| (node, "it is slow to fetch a lane's state"));
        let outliers = Outliers::new(view, &map.set_aside);
        let slow = match self.balance.heal.is_catching_up() {
            true => outliers.find_hung(),
            false => [outliers.find(), self.balance.beyond_help(view)].concat(),
        };
        for (node, reason) in slow.into_iter().chain(laggards) {
            if !map.set_aside.contains(&node) && map.set_aside.len() < max_set_aside(map) {
                reached!("a slow node was set aside");
                self.set_aside(view, map, node, reason);
            }
        }
    }

    fn set_aside(&mut self, view: &mut ClusterView, map: &mut ClusterMap, node: NodeId, reason: &str) {
        if map.set_aside.insert(node) {
            let vitals = view.heartbeat(node).map(|it| &it.health.vitals);
            tracing::warn!(node = map.name_of(node), reason, ?vitals, "setting a node aside");
            let now = view.ctx.now;
            let (seen_at, times) = self.probations.entry(node).or_insert((now, 0));
            (*seen_at, *times) = (now, if now - *seen_at > PROBATION_RESET_DELAY { 1 } else { *times + 1 });
            view.fit.remove(&node);
            self.balance.loads.handle_set_aside(view, node);
        }
    }

    /// A leader that has only just begun to hear from a node does not take silence for death, unless the
    /// node is excluded. A generation that named it could be one that no other disk can account for.
    fn is_gone(&self, view: &ClusterView, map: &ClusterMap, member: Member) -> bool {
        let is_new = view.detector.last_heard(member.node).is_none()
            && !map.excluded.contains_key(&member.node)
            && view.ctx.now - self.began < view.timeout();
        !view.is_running(member) && !is_new
    }

    fn is_waiting(&self, view: &ClusterView, map: &ClusterMap, placement: &Placement) -> bool {
        !placement.is_active()
            || placement.replica_set.members.iter().any(|member| self.is_gone(view, map, *member))
    }

    /// The members for the lane's next generation, if it needs one and could open it.
    fn repair(
        &mut self,
        view: &mut ClusterView,
        map: &mut ClusterMap,
        lane: Lane,
        placement: &Placement,
        forced: bool,
    ) -> Option<Vec<Member>> {
        let (ctx, present) = (view.ctx, &placement.replica_set.members);
        let (wanted, min_members) =
            (usize::from(ctx.setup.tuning.replicas), min_members(&ctx.setup.tuning, map));
        let mut replica_sets = placement.earlier.iter().chain([&placement.replica_set]);
        if !placement.overruled && !replica_sets.all(|replica_set| view.can_account_for(map, replica_set)) {
            return None;
        }
        let blamed = self.standstills.culprits(view, &map.set_aside, lane, placement);
        for node in &blamed {
            reached!("a member was blamed for holding up its lane");
            self.set_aside(view, map, *node, "it held up a lane");
        }
        let stays = |it: &Member| {
            !self.is_gone(view, map, *it) && !view.is_leaving(it.node) && !blamed.contains(&it.node)
        };
        let mut members: Vec<_> = present.iter().copied().filter(stays).collect();
        if self.can_drop_full_members(view, lane, &members, min_members) {
            reached!("a full member left its lane");
            members.retain(|it| !view.is_disk_full(it.node));
        }
        let is_hurt = members.len() < present.len();

        // A new member owes no history, so it is taken at once, unless the state is large.
        while members.len() < wanted
            && (is_hurt || placement.is_active() || members.len() < min_members)
            && let Some(recruit) = self
                .balance
                .recruit(view, map, lane, &members, members.len() < min_members)
                .or_else(|| self.second_choice(view, map, &members, min_members))
        {
            if members.len() >= min_members && !Candidates::is_ready(view, lane, placement, recruit.node) {
                self.balance.candidates.want(ctx.now, lane, recruit.node);
                break;
            }
            members.push(recruit);
        }
        // Any other member that is slow, full or draining goes as soon as another can take its seat. They go
        // one at a time, so that some member always has the lane's keys.
        // If many have held up lanes, the region is overloaded, and to crowd the rest would make it worse.
        let is_overloaded = map.set_aside.len() > max_set_aside(map);
        let should_go = |it: &Member| match map.set_aside.contains(&it.node) && is_overloaded {
            true => !self.is_willing(view, map, it.node),
            false => !view.fit.contains(&it.node),
        };
        let is_at_rest = members == *present && view.is_stable(lane, placement);
        if is_at_rest && members.len() > wanted {
            let unfit = members.iter().position(should_go);
            members.remove(unfit.unwrap_or_else(|| self.balance.surplus_seat(map, placement)));
        } else if is_at_rest
            && let Some(unfit) = members.iter().position(should_go)
            && let Some(recruit) = self.balance.recruit(view, map, lane, &members, false)
        {
            if Candidates::is_ready(view, lane, placement, recruit.node) {
                reached!("a member that was slow, full or draining was replaced");
                members[unfit] = recruit;
            } else {
                self.balance.candidates.want(ctx.now, lane, recruit.node);
            }
        }
        if members.len() < min_members {
            return None;
        }
        if members != *present {
            self.balance.seat(view, map, lane, placement, &mut members);
        } else if view.lacks_bucket(members[0].node)
            && view.is_stable(lane, placement)
            && let Some(heir) = members.iter().position(|it| view.fit.contains(&it.node))
        {
            reached!("a head without the bucket made way for a follower");
            members.swap(0, heir);
        } else if !placement.is_active() && self.is_opening_overdue(view, lane, placement) {
            reached!("a head that could not open its generation was passed over");
            members.rotate_left(1);
            return Some(members);
        }
        (members != *present || forced).then_some(members)
    }

    /// A generation cannot open until its members have the last one's uncommitted records, and the next would send
    /// those again. So it gets longer while they are arriving, and as long as it takes to move and write the state.
    fn is_opening_overdue(&self, view: &ClusterView, lane: Lane, placement: &Placement) -> bool {
        let age = view.ctx.now - self.changed.get(&lane).copied().unwrap_or(self.began);
        let is_transferring =
            view.heartbeat(placement.head().node).is_some_and(|it| it.health.is_transferring);
        let is_moving_state =
            view.detector.status(placement.head().node, lane).is_some_and(|it| it.is_moving_state);
        age >= view.detector.stretched(view.ctx.setup.tuning.scaled(GENERATION_OPEN_TIMEOUT))
            && !is_moving_state
            && !placement.nodes().any(|node| view.is_writing_state(node))
            && (!is_transferring || age >= MAX_TRANSFER_WAIT)
    }

    /// Makes at most one change to the controller's own members.
    fn reconfigure_controllers(&self, view: &ClusterView, map: &mut ClusterMap) {
        let ctx = view.ctx;
        let serving = map.nodes_in(NodeState::Serving).count();
        let seats = if serving >= MAX_CONTROLLERS { MAX_CONTROLLERS } else { MIN_CONTROLLERS };
        let is_lost = |it: &Member| {
            let silent = ctx.now - view.detector.last_heard(it.node).unwrap_or(self.began)
                >= view.detector.stretched(CONTROLLER_MEMBER_TIMEOUT).max(view.timeout());
            let unwanted = map.node_state(it.node) != Some(NodeState::Serving) || view.is_leaving(it.node);
            *it != ctx.setup.me && (view.detector.has_ended(*it) || silent || unwanted)
        };
        let lost = map.controllers.iter().position(is_lost);
        let seated = || map.controllers.iter().filter(|it| !is_lost(it));
        let candidates = view.alive.values().filter(|it| !map.controllers.contains(it) && !is_lost(it));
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

    fn record_changes(
        &mut self,
        view: &ClusterView,
        before: &ClusterMap,
        after: &ClusterMap,
        is_for_balance: bool,
    ) {
        for (lane, placement) in after.placements() {
            if before.placement(lane).is_none_or(|before| before.generation() != placement.generation()) {
                let nodes: Vec<_> = placement.nodes().map(|node| after.name_of(node)).collect();
                let earlier = before.placement(lane);
                let was: Vec<_> =
                    earlier.iter().flat_map(|it| it.nodes()).map(|node| after.name_of(node)).collect();
                let reason = match is_for_balance {
                    true => "the nodes' loads or zones were uneven".into(),
                    false => self.why_placed(view, after, earlier, placement),
                };
                reached!("a lane was placed");
                tracing::info!(%lane, generation = %placement.generation(), ?nodes, ?was, reason, "placing a lane");
                self.changed.insert(lane, view.ctx.now);
            }
        }
    }

    /// Why [`Self::repair`] gave a lane a new generation.
    fn why_placed(
        &self,
        view: &ClusterView,
        map: &ClusterMap,
        before: Option<&Placement>,
        after: &Placement,
    ) -> String {
        let Some(before) = before else { return "it had never been placed".into() };
        let (old, new) = (&before.replica_set.members, &after.replica_set.members);
        let describe = |it: &Member| format!("{} {}", map.name_of(it.node), self.why_unfit(view, map, *it));
        let dropped: Vec<_> = old.iter().filter(|it| !new.contains(it)).map(describe).collect();
        if !dropped.is_empty() {
            dropped.join(", and ")
        } else if new.len() > old.len() {
            "it was short of a replica".into()
        } else if new != old {
            format!("{} could not open the last generation", map.name_of(before.head().node))
        } else if after.overruled && !before.overruled {
            "an operator overruled it".into()
        } else {
            "the controller is new".into()
        }
    }

    fn why_unfit(&self, view: &ClusterView, map: &ClusterMap, member: Member) -> &'static str {
        match view.heartbeat(member.node) {
            _ if map.is_forgotten(member.node) => "is forgotten",
            None if view.detector.has_ended(member) => "closed its connections",
            None => "is silent",
            Some(heartbeat) if heartbeat.boot_id != member.boot_id => "has restarted",
            Some(_) if !view.is_running(member) => "does not hear the controller",
            Some(heartbeat) if heartbeat.health.leaving => "is stopping, or has diverged",
            Some(_) if !map.is_serving(member.node) => "is draining",
            Some(_) if view.detector.lacks_region(view.ctx, member.node) => "has an old cluster file",
            Some(_) if !self.is_willing(view, map, member.node) => "has a full disk",
            Some(_) if map.set_aside.contains(&member.node) => "is set aside as slow",
            Some(_) => "is one replica too many",
        }
    }
}
