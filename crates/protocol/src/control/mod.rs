//! The controller: which processes hold which lane.
//!
//! Every node sends heartbeats and follows the map. Up to five are also members of the Raft group
//! that agrees on the map, and the one that leads it plans the next.

mod bootstrap;
mod consensus;
mod divergence;
mod health;
mod placement;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use sennit_storage::Lsn;
use sennit_wire::{AdminCommand, ControllerReport, NodeId, NodeInfo, Time, Wire};

#[cfg(test)]
pub(crate) use self::bootstrap::may_exclude_automatically;
use self::bootstrap::{Bootstrap, PendingCommands};
use self::consensus::Consensus;
use self::divergence::Divergence;
use self::health::failure_detector::FailureDetector;
use self::health::probes::Prober;
use self::placement::churn::Churn;
use self::placement::planner::Planner;
use crate::config::FolderId;
use crate::context::{NodeContext, RangeMap, RemoteRegions};
use crate::diagnostics::DIAGNOSTICS;
use crate::messages::{ControlMessage, Heartbeat, Message, NodeHealth, Promise};
use crate::state::{ClusterMap, ControllerEpoch, Exclusion, HardState, Location, Member, NodeState};
use crate::timeouts::{
    HEARTBEAT_INTERVAL, HUNG_DISK_TIMEOUT, SEEN_COMMITS_INTERVAL, SILENT_NODE_MAP_INTERVAL, TICK,
};

/// How many failure timeouts without a leader make a node leaderless.
const LEADERLESS_AFTER: u32 = 3;

pub(crate) struct Controller {
    info: NodeInfo,
    location: Location,
    /// Maps of earlier controller epoches are no longer followed.
    pub promised: ControllerEpoch,
    /// When that will be on disk.
    promise_lsn: Lsn,
    leader: Option<(NodeId, Time)>,
    /// Whether this process has heard from a controller. Until then, its disk may be of a history that the region has left.
    pub has_met_controller: bool,
    pub divergence: Divergence,
    heartbeat_at: Time,
    note_commits_at: Time,
    detector: FailureDetector,
    consensus: Option<Consensus>,
    planner: Option<Planner>,
    bootstrap: Option<Bootstrap>,
    /// Since when this node could have begun to form a controller.
    ready_since: Option<Time>,
    /// When another node's promise last ended this one's attempt to form a controller.
    outbid_at: Option<Time>,
    pending: PendingCommands,
    prober: Prober,
    churn: Churn,
    /// What a leader last said that a byte counts for on this node.
    pub weight_percent: u16,
    /// How much of the region's [budget of moves](placement::budget) a leader last said was spent.
    spent_moves: u16,
}

impl Controller {
    pub fn new(ctx: &NodeContext, info: NodeInfo, folder: FolderId, promised: ControllerEpoch) -> Self {
        let logged = ctx.lanes().map(|lane| ControllerEpoch::of(ctx.store.last(lane).generation));
        Self {
            location: Location { address: info.address.clone(), folder },
            info,
            promised: logged.fold(promised, ControllerEpoch::max),
            promise_lsn: Lsn::default(),
            leader: None,
            has_met_controller: false,
            divergence: Divergence::default(),
            heartbeat_at: ctx.now,
            note_commits_at: ctx.now,
            detector: FailureDetector::new(ctx.now),
            consensus: None,
            planner: None,
            bootstrap: None,
            ready_since: None,
            outbid_at: None,
            pending: PendingCommands::default(),
            prober: Prober::default(),
            churn: Churn::default(),
            weight_percent: 100,
            spent_moves: 0,
        }
    }

    pub fn leader(&self, ctx: &NodeContext) -> Option<NodeId> {
        let recent =
            |(_, heard): &(NodeId, Time)| ctx.now - *heard < LEADERLESS_AFTER * self.detector.timeout(ctx);
        self.leader.filter(recent).map(|(node, _)| node)
    }

    /// Whether the region needs no `sennit admin found`, as far as this node knows.
    pub fn is_founded(&self, ctx: &NodeContext) -> bool {
        ctx.knows_of_records() || self.leader(ctx).is_some()
    }

    pub fn is_heartbeat_due(&self, now: Time) -> bool {
        now >= self.heartbeat_at
    }

    pub fn heartbeat_at(&self) -> Time {
        self.heartbeat_at
    }

    /// Has the next heartbeat sent no later than this.
    pub fn send_heartbeat_by(&mut self, by: Time) {
        self.heartbeat_at = self.heartbeat_at.min(by);
    }

    /// Heartbeats go to every member, so that a new leader already knows who is alive.
    pub fn send_heartbeat(&mut self, ctx: &mut NodeContext, health: NodeHealth) {
        // The beat usually comes first.
        let quarter = ctx.setup.tuning.failure_timeout / 4;
        self.heartbeat_at =
            ctx.now + if quarter < HEARTBEAT_INTERVAL { quarter } else { HEARTBEAT_INTERVAL + TICK };
        if health.disk_busy_ms > 0
            && let Some(left @ 1..) =
                (ctx.setup.tuning.failure_timeout.as_millis() as u64).checked_sub(health.disk_busy_ms)
        {
            self.send_heartbeat_by(ctx.now + Duration::from_millis(left));
        }
        // A new controller waits for every node that it hears. Silence lets this one be named, and excluded.
        let is_disk_hung =
            Duration::from_millis(health.disk_busy_ms) >= ctx.setup.tuning.scaled(HUNG_DISK_TIMEOUT);
        if is_disk_hung && ctx.store.durable() < self.promise_lsn {
            return;
        }
        let leader = self.leader(ctx);
        let vitals = ctx.measure_vitals(&health.lanes);
        // A disk shows that it hangs only if it has a write, and lanes that wait for a slow message give it none.
        if health.is_transferring && !ctx.store.is_writing() {
            ctx.known.remembered.is_stale = true;
        }
        let heartbeat = Heartbeat {
            boot_id: ctx.setup.me.boot_id,
            info: self.info.clone(),
            version: ctx.map.version,
            timeline: ctx.timeline(),
            promised: self.promised,
            leaderless: leader.is_none(),
            founded: ctx.knows_of_records(),
            health: NodeHealth { passing_ms: self.prober.passing_ms(), vitals, ..health },
            region_uuids: ctx.known.regions.region_uuids,
        };
        let members = ctx.map.controllers.iter().map(|member| member.node).chain(leader);
        let mut nodes = match leader {
            _ if self.divergence.is_stopped() => BTreeSet::new(),
            Some(_) => members.collect(),
            None => ctx.region_nodes(&ctx.map),
        };
        nodes.extend(self.divergence.nodes());
        for node in nodes {
            send(ctx, node, ControlMessage::Heartbeat(Box::new(heartbeat.clone())));
        }
    }

    /// C9: whether a message from another node may be acted on. Heartbeats and maps show their senders' histories.
    pub fn accepts(&mut self, ctx: &mut NodeContext, from: NodeId, message: &Message) -> bool {
        let (has_diverged, has_leader) = match message {
            Message::Control(ControlMessage::Heartbeat(it)) => {
                (it.timeline.has_diverged_from(&ctx.timeline()), !it.leaderless)
            }
            Message::Control(ControlMessage::Map(it)) => {
                (it.timeline().has_diverged_from(&ctx.timeline()), false)
            }
            _ => return !self.divergence.ignores(from),
        };
        if !has_diverged {
            self.divergence.remove(from);
        } else if !ctx.map.is_forgotten(from) && self.divergence.add(ctx.now, from, has_leader) {
            reached!("a node showed another history of its region");
            tracing::error!(node = ctx.node_name(from), "a node has another history of this region");
            self.handle_down(from);
            self.send_heartbeat_by(ctx.now);
        }
        self.divergence.update(ctx.now, &ctx.map, self.leader(ctx).is_some());
        !has_diverged && !self.divergence.is_stopped()
    }

    pub fn handle(&mut self, ctx: &mut NodeContext, from: NodeId, message: ControlMessage) {
        match message {
            ControlMessage::Heartbeat(heartbeat) => self.handle_heartbeat(ctx, from, *heartbeat),
            ControlMessage::Map(map) => self.adopt(ctx, *map),
            ControlMessage::Leading(controller_epoch, replicas, spent_moves)
                if controller_epoch >= self.promised =>
            {
                (ctx.known.ranges.wanted_copies, self.spent_moves) = (replicas, spent_moves);
                (self.leader, self.has_met_controller) = (Some((from, ctx.now)), true);
                self.pending = PendingCommands::default();
                // O17: a map of this controller says whether the region has moved, and is saved with the location.
                if controller_epoch == ctx.map.version.controller_epoch
                    && ctx.known.remembered.location.as_ref() != Some(&self.location)
                {
                    (ctx.known.remembered.location, ctx.known.remembered.is_stale) =
                        (Some(self.location.clone()), true);
                }
            }
            ControlMessage::Raft(controller_epoch, message)
                if controller_epoch >= self.promised && message.is_for(ctx.setup.me.boot_id) =>
            {
                self.promise(ctx, controller_epoch);
                let join = || Consensus::join(ctx.setup.me.boot_id, ctx.setup.tuning.failure_timeout);
                self.consensus.get_or_insert_with(join).handle(from, *message);
            }
            ControlMessage::Prepare(controller_epoch) if controller_epoch >= self.promised => {
                self.promise(ctx, controller_epoch);
                // Otherwise it will be asked again.
                if ctx.store.durable() >= self.promise_lsn {
                    assert_eq!(controller_epoch, self.promised, "C1: the promise that a node gives");
                    let (boot_id, map, timeline) =
                        (ctx.setup.me.boot_id, ClusterMap::clone(&ctx.map), ctx.timeline());
                    let promise = Promise {
                        controller_epoch,
                        boot_id,
                        has_moved: ctx.known.remembered.location.as_ref().map(|it| *it != self.location),
                        bucket: ctx.store.settings().bucket.clone(),
                        map,
                        timeline,
                        commits: ctx.known.remembered.commits.clone(),
                    };
                    send(ctx, from, ControlMessage::Promise(Box::new(promise)));
                }
            }
            ControlMessage::Promise(promise) => self.handle_promise(ctx, from, *promise),
            ControlMessage::Probe(probe) => {
                HardState::save(ctx, self.promised, ClusterMap::clone(&ctx.map));
                self.prober.handle_probe(ctx, from, probe);
            }
            ControlMessage::ProbeAck { probe, sync_us } => {
                self.prober.handle_ack(ctx.now, from, &probe, Duration::from_micros(sync_us))
            }
            ControlMessage::Weight(percent) => self.weight_percent = percent,
            ControlMessage::Receiving => ctx.flow.links.handle_receiving(ctx.now, from),
            ControlMessage::Leading(..) | ControlMessage::Raft(..) | ControlMessage::Prepare(_) => {}
        }
    }

    fn promise(&mut self, ctx: &mut NodeContext, controller_epoch: ControllerEpoch) {
        if controller_epoch > self.promised {
            HardState::save(ctx, controller_epoch, ClusterMap::clone(&ctx.map));
            (self.promised, self.promise_lsn) = (controller_epoch, ctx.store.written());
            self.stop_leading("a newer controller is being formed");
            self.outbid_at = self.bootstrap.take().map(|_| ctx.now).or(self.outbid_at);
            (self.consensus, self.leader) = (None, None);
        }
    }

    /// Whether this node's disk is from a founding that came to nothing, and the message shows the history that was
    /// made instead.
    pub fn is_founding_superseded(&self, ctx: &NodeContext, message: &Message) -> bool {
        let Message::Control(ControlMessage::Heartbeat(heartbeat)) = message else { return false };
        let is_unused = |lane| {
            ctx.tip(lane).position.index == 0
                && ctx.store.tail(lane).all(|it| it.header().committed == 0 && it.chunks().next().is_none())
        };
        !self.has_met_controller
            && !ctx.map.has_history()
            && ctx.lanes().all(is_unused)
            && heartbeat.timeline.has_diverged_from(&ctx.timeline())
    }

    /// Goes on as if the process had started on an empty disk. So it keeps only a promise that it has made since.
    pub fn forget_founding(&mut self, ctx: &mut NodeContext) {
        if self.promise_lsn == Lsn::default() {
            self.promised = ControllerEpoch::default();
        }
        (ctx.map, ctx.known.remembered.commits) = Default::default();
        HardState::save(ctx, self.promised, ClusterMap::default());
        (self.consensus, self.bootstrap, self.detector) = (None, None, FailureDetector::new(ctx.now));
    }

    fn stop_leading(&mut self, reason: &str) {
        if self.planner.take().is_some() {
            tracing::info!(target: DIAGNOSTICS, reason, "no longer leading the controller");
        }
    }

    fn handle_heartbeat(&mut self, ctx: &mut NodeContext, from: NodeId, heartbeat: Heartbeat) {
        if ctx.map.is_forgotten(from) {
            return;
        }
        self.pending.cancel(from);
        ctx.learn_address(ctx.setup.origin, &heartbeat.info);
        // A node that has promised can follow no older controller, so all must move on with it.
        self.promise(ctx, heartbeat.promised);
        let leads = self.consensus.as_ref().is_some_and(Consensus::is_leader);
        if heartbeat.version < ctx.map.version
            && (leads || heartbeat.leaderless)
            && ctx.map.version.controller_epoch >= heartbeat.promised
        {
            send(ctx, from, ControlMessage::Map(Box::new(ClusterMap::clone(&ctx.map))));
        }
        if leads {
            send(
                ctx,
                from,
                ControlMessage::Leading(self.promised, ctx.setup.tuning.replicas, self.spent_moves),
            );
        }
        let member = Member { node: from, boot_id: heartbeat.boot_id };
        let weight_percent = self.planner.as_ref().and_then(|planner| planner.weight_percent(member));
        if let Some(percent) = weight_percent.filter(|it| *it != heartbeat.health.weight_percent) {
            send(ctx, from, ControlMessage::Weight(percent));
        }
        self.detector.handle_heartbeat(ctx.now, from, heartbeat);
    }

    /// The map goes into the store first, so it is on disk before any record written on its word.
    fn adopt(&mut self, ctx: &mut NodeContext, map: ClusterMap) {
        if map.version > ctx.map.version && map.version.controller_epoch >= self.promised {
            self.promise(ctx, map.version.controller_epoch);
            assert_eq!(map.version.controller_epoch, self.promised, "C1: the controller that a node follows");
            HardState::save(ctx, self.promised, map.clone());
            if map.controllers != ctx.map.controllers {
                self.send_heartbeat_by(ctx.now);
            }
            if ctx.map.set_aside.contains(&ctx.setup.me.node) {
                ctx.health.forget_syncs();
            }
            self.churn.record(ctx.now, &ctx.map, &map);
            ctx.map = Arc::new(map);
        }
    }

    pub fn handle_down(&mut self, node: NodeId) {
        self.detector.handle_down(node);
        if let Some(consensus) = &mut self.consensus {
            consensus.handle_down(node);
        }
    }

    pub fn handle_command(&mut self, ctx: &mut NodeContext, command: AdminCommand) {
        if let AdminCommand::Finalize(version) = command {
            return ctx.follow_version(version);
        }
        if let AdminCommand::Forget(node) | AdminCommand::Exclude(node) = command
            && (node == ctx.setup.me.node || self.detector.alive(ctx, node).is_some())
        {
            return;
        }
        if self.leader(ctx).is_none() {
            self.pending.add(command);
        }
        if let Some(planner) = &mut self.planner {
            planner.add_command(command);
            self.detector.mark_dirty();
        }
    }

    pub fn tick(&mut self, ctx: &mut NodeContext) {
        if ctx.is_period_start(HEARTBEAT_INTERVAL) {
            self.send_heartbeat_by(ctx.now);
        }
        if ctx.now >= self.note_commits_at {
            self.note_commits_at = ctx.now + SEEN_COMMITS_INTERVAL;
            note_commits(ctx);
        }
        self.detector.tick(ctx);
        self.divergence.update(ctx.now, &ctx.map, self.leader(ctx).is_some());
        if self.divergence.is_stopped() {
            // Raft's state stays, as in a pause, since this process may already have voted.
            self.bootstrap = None;
            return;
        }
        self.tick_consensus();
        self.try_bootstrap(ctx);
        self.prober.tick(ctx);
        if ctx.is_period_start(SILENT_NODE_MAP_INTERVAL) {
            self.send_map_to_silent_nodes(ctx);
        }
    }

    pub fn save_if_stale(&self, ctx: &mut NodeContext) {
        if ctx.known.remembered.is_stale {
            HardState::save(ctx, self.promised, ClusterMap::clone(&ctx.map));
        }
    }

    pub fn tick_consensus(&mut self) {
        if let Some(consensus) = &mut self.consensus {
            consensus.tick(self.detector.stretch());
        }
    }

    /// Whether no heartbeat, or answer to one, has been missed, so that no timeout can fall within the next few.
    pub fn hears_all(&self, ctx: &NodeContext) -> bool {
        let is_recent = |heard: Time| ctx.now - heard < HEARTBEAT_INTERVAL * 3 / 2;
        let is_heard = |node| self.detector.last_heard(node).is_some_and(is_recent);
        ctx.setup.tuning.failure_timeout >= 4 * HEARTBEAT_INTERVAL
            && ctx.map.set_aside.is_empty()
            && self.leader.is_some_and(|(_, heard)| is_recent(heard))
            && (self.planner.is_none() || ctx.map.present_nodes().all(is_heard))
    }

    /// A node with an empty disk and an old cluster file may know of no living node to send a heartbeat to.
    fn send_map_to_silent_nodes(&self, ctx: &mut NodeContext) {
        if self.leader(ctx).is_none_or(|leader| leader == ctx.setup.me.node) {
            let is_silent =
                |node: &NodeId| *node != ctx.setup.me.node && self.detector.alive(ctx, *node).is_none();
            for node in ctx.map.present_nodes().filter(is_silent).collect::<Vec<_>>() {
                send(ctx, node, ControlMessage::Map(Box::new(ClusterMap::clone(&ctx.map))));
            }
        }
    }

    pub fn advance(&mut self, ctx: &mut NodeContext) {
        if self.divergence.is_stopped() {
            return self.stop_leading("the region has two histories");
        }
        self.prober.advance(ctx);
        self.agree(ctx);
        let Some(consensus) = self.consensus.as_mut().filter(|consensus| consensus.is_leader()) else {
            self.stop_leading("Raft no longer has it as leader");
            return;
        };
        let planner = self.planner.get_or_insert_with(|| {
            reached!("a node became the controller's leader");
            tracing::info!("leading the controller");
            Planner::new(ctx.now, self.spent_moves)
        });
        self.spent_moves = planner.spent_moves();
        planner.send_orders(ctx);
        // It would never compare its region with that one (C6).
        if self.detector.lacks_region(ctx, ctx.setup.me.node)
            && consensus.transfer_lead(|node| self.detector.traffic(node))
        {
            return self.agree(ctx);
        }
        if consensus.can_propose()
            && self.detector.take_dirty()
            && let Some(map) = planner.plan(ctx, &self.detector, &self.divergence, consensus.map())
        {
            consensus.map().assert_is_followed_by(
                &map,
                health::view::min_members(&ctx.setup.tuning, &map).min(ctx.setup.tuning.replicas.into()),
            );
            // A slow node is as slow to agree on a map, so it leaves its own ejection to the next leader.
            let has_stepped_down = map.set_aside.contains(&ctx.setup.me.node)
                && consensus.transfer_lead(|node| self.detector.traffic(node));
            if !has_stepped_down {
                consensus.propose(&map, ctx.store.version());
            }
            self.detector.mark_dirty();
            self.agree(ctx);
        }
    }

    fn agree(&mut self, ctx: &mut NodeContext) {
        let Some(consensus) = &mut self.consensus else { return };
        for (node, message) in consensus.advance() {
            send(ctx, node, ControlMessage::Raft(self.promised, Box::new(message)));
        }
        if consensus.map().version > ctx.map.version {
            let (map, leads) = (consensus.map().clone(), consensus.is_leader());
            self.adopt(ctx, map.clone());
            for node in map.present_nodes().filter(|_| leads) {
                send(ctx, node, ControlMessage::Map(Box::new(map.clone())));
                send(
                    ctx,
                    node,
                    ControlMessage::Leading(self.promised, ctx.setup.tuning.replicas, self.spent_moves),
                );
            }
        }
    }

    pub fn report(&self, ctx: &NodeContext) -> ControllerReport {
        let leader = self.leader(ctx);
        let is_awaited = |node: &NodeId| leader.is_none() && self.detector.alive(ctx, *node).is_none();
        let possible =
            ctx.map.present_nodes().count().max(health::view::min_members(&ctx.setup.tuning, &ctx.map));
        ControllerReport {
            leader,
            members: ctx.map.controllers.iter().map(|member| member.node).collect(),
            awaited: self.required(ctx, &ctx.map).into_iter().filter(is_awaited).collect(),
            draining: ctx.map.nodes_in(NodeState::Draining).collect(),
            set_aside: ctx.map.set_aside.iter().copied().collect(),
            weight_percent: self.weight_percent,
            forgotten: ctx.map.nodes_in(NodeState::Forgotten).collect(),
            excluded: ctx.map.excluded_by(Exclusion::Manual).collect(),
            timed_out: ctx.map.excluded_by(Exclusion::Automatic).collect(),
            founded: self.is_founded(ctx),
            diverged: self.divergence.nodes().collect(),
            is_stopped: self.divergence.is_stopped(),
            regions_ahead: ctx.regions_ahead().collect(),
            is_retiring: RemoteRegions::is_home_retiring(ctx),
            churning_lanes: self.churn.lanes(ctx.now),
            replicas_wanted: possible.min(ctx.setup.tuning.replicas.into()) as u8,
        }
    }
}

/// C10: saves how far heads' news and the other nodes' inventories show each lane to have committed. A full disk is spared the writes.
fn note_commits(ctx: &mut NodeContext) {
    if ctx.is_disk_full() {
        return;
    }
    ctx.known.remembered.is_stale |= std::mem::take(&mut ctx.known.remembered.has_unsaved_commits);
    for lane in ctx.setup.layout.all_lanes() {
        let ranges = RangeMap::holdings(ctx, ctx.local(lane)).flat_map(|(_, holding)| &holding.ranges);
        let ends = ranges.filter(|(_, state)| state.is_verified()).map(|(range, _)| range.end.position);
        if let Some(end) =
            ends.max().filter(|end| end.index > 0 && Some(end) > ctx.known.remembered.commits.get(&lane))
        {
            ctx.known.remembered.commits.raise(sennit_wire::Anchor { lane, position: end });
            ctx.known.remembered.is_stale = true;
        }
    }
}

fn send(ctx: &mut NodeContext, to: NodeId, message: ControlMessage) {
    ctx.send(to, Message::Control(message));
}

impl HardState {
    pub(super) fn save(ctx: &mut NodeContext, promised: ControllerEpoch, map: ClusterMap) {
        let (baseline, addresses) = (ctx.flow.disk_quota.baseline, ctx.known.remembered.addresses.clone());
        let (boots, successions) =
            (ctx.known.remembered.boots.clone(), ctx.known.remembered.successions.clone());
        let state = Self {
            promised,
            map,
            baseline,
            addresses,
            boots,
            successions,
            location: ctx.known.remembered.location.clone(),
            commits: ctx.known.remembered.commits.clone(),
            peer_version: ctx.known.remembered.peer_version,
            rooms: ctx.known.remembered.rooms.clone(),
            regions: ctx.setup.cluster.regions.iter().map(|region| region.name.clone()).collect(),
        };
        ctx.store.set_hard_state(state.to_versioned_bytes(ctx.store.version()));
        ctx.known.remembered.is_stale = false;
    }
}
