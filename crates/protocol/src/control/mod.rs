//! The controller: which processes hold which lane.
//!
//! Every node sends heartbeats and follows the map. Up to five are also members of the Raft group
//! that agrees on the map, and the one that leads it plans the next.

mod balance;
mod consensus;
mod forming;
mod hard_state;
mod load;
mod map;
mod moves;
mod planner;
mod roll;
mod scene;
mod slow;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use sennit_storage::Mark;
use sennit_wire::{ControllerReport, Lane, NodeId, NodeInfo, Order, Origin, Position, RunId, Time, Wire};

use self::consensus::{Consensus, RaftMessage};
#[cfg(test)]
pub(crate) use self::forming::may_exclude_automatically;
use self::forming::{Forming, PendingCommands};
pub(crate) use self::hard_state::{HardState, RecentBoots};
pub(crate) use self::map::{Births, Exclusion, Incarnation, Map, Member, Placement, Roster};
use self::map::{Service, Version};
use self::planner::Planner;
use self::roll::Roll;
pub(crate) use self::slow::CommitDelays;
use self::slow::{MemberDelay, Probe, Prober, RecentWork};

use crate::config::TICK;
use crate::host::Host;
use crate::message::Message;
use crate::rollback::Comparison;

const HEARTBEAT_EVERY: Duration = Duration::from_millis(100);

const SEEK_SILENT_NODES_EVERY: Duration = Duration::from_secs(1);

/// How many failure timeouts without a leader make a node an orphan.
const ORPHANED_AFTER: u32 = 3;

#[derive(Clone, Debug, Wire)]
pub enum ControlMessage {
    Heartbeat(Box<Heartbeat>),
    /// An agreed map, from anyone who has it.
    Map(Box<Map>),
    /// The leader's answer to a heartbeat.
    Leading(Incarnation),
    Raft(Incarnation, Box<RaftMessage>),
    /// Asks for a promise to have done with all earlier incarnations.
    Form(Incarnation),
    Promise(Incarnation, RunId, Box<Map>),
    /// To a node that is set aside: write something, and send this back once it is durable.
    Probe(Probe),
    ProbeAck {
        probe: Probe,
        sync_us: u64,
    },
}

#[derive(Clone, Debug, Wire)]
pub(crate) struct Heartbeat {
    run: RunId,
    info: NodeInfo,
    version: Version,
    promised: Incarnation,
    orphan: bool,
    /// It [knows of records](Host::knows_of_records), so the region has been founded.
    founded: bool,
    health: Health,
    work_bytes_per_s: u64,
    births: Births,
}

/// What a node says of its own condition.
#[derive(Clone, Debug, Default, Wire)]
pub(crate) struct Health {
    pub leaving: bool,
    /// How long its present write to disk has taken.
    pub disk_busy_ms: u64,
    pub disk_full: bool,
    /// For each member of the lanes that it leads, how long that one has lately kept taking to sync records.
    pub delays_us: Vec<MemberDelay>,
    /// From the prober: for how long each node that is set aside has passed its probes.
    pub passing_ms: Vec<(NodeId, u64)>,
    /// Every lane of which it has any records, in order.
    pub lanes: Vec<LaneNews>,
}

#[derive(Clone, Debug, Wire)]
pub(crate) struct LaneNews {
    pub lane: Lane,
    /// The newest local record that the node knows to be committed.
    pub tip: Position,
    /// The lane's live traffic at this node, since its process started.
    pub received_bytes: u64,
    pub sent_bytes: u64,
    /// It is no learner.
    pub whole: bool,
    /// From a head: the members that are holding the lane up.
    pub laggards: Vec<NodeId>,
    /// From a head: appends have lately had to wait for room.
    pub is_crowded: bool,
    /// From a serving member: how each other region's copy of the lane compares with its log.
    pub remote_copies: Vec<(Origin, Comparison)>,
}

pub(crate) struct Control {
    info: NodeInfo,
    /// Maps of earlier incarnations are no longer followed.
    pub promised: Incarnation,
    /// When that will be on disk.
    promise_mark: Mark,
    leader: Option<(NodeId, Time)>,
    heartbeat_at: Time,
    roll: Roll,
    consensus: Option<Consensus>,
    planner: Option<Planner>,
    forming: Option<Forming>,
    pending: PendingCommands,
    prober: Prober,
    recent_work: RecentWork,
}

impl Control {
    pub fn new(host: &Host, info: NodeInfo, promised: Incarnation) -> Self {
        let logged = host.layout.all_lanes().map(|lane| Incarnation::of(host.store.last(lane).generation));
        Self {
            info,
            promised: logged.fold(promised, Incarnation::max),
            promise_mark: Mark::default(),
            leader: None,
            heartbeat_at: host.now,
            roll: Roll::new(host.now),
            consensus: None,
            planner: None,
            forming: None,
            pending: PendingCommands::default(),
            prober: Prober::default(),
            recent_work: RecentWork::default(),
        }
    }

    fn leader(&self, host: &Host) -> Option<NodeId> {
        let recent =
            |(_, heard): &(NodeId, Time)| host.now - *heard < ORPHANED_AFTER * host.tuning.failure_timeout;
        self.leader.filter(recent).map(|(node, _)| node)
    }

    /// Whether the region needs no `sennit admin found`, as far as this node knows.
    pub fn is_founded(&self, host: &Host) -> bool {
        host.knows_of_records() || self.leader(host).is_some()
    }

    /// Every node of the region that the cluster file or the map knows of, less the forgotten.
    fn everyone(host: &Host, map: &Map) -> BTreeSet<NodeId> {
        let listed =
            host.cluster.nodes().filter(|(origin, _)| *origin == host.origin).map(|(_, node)| node.id);
        let known = listed.chain(map.nodes.keys().copied());
        known.filter(|node| !map.is_forgotten(*node)).collect()
    }

    pub fn is_heartbeat_due(&self, now: Time) -> bool {
        now >= self.heartbeat_at
    }

    pub fn heartbeat_at(&self) -> Time {
        self.heartbeat_at
    }

    /// Has the next heartbeat sent no later than this.
    pub fn hurry(&mut self, by: Time) {
        self.heartbeat_at = self.heartbeat_at.min(by);
    }

    /// Heartbeats go to every member, so that a new leader already knows who is alive.
    pub fn send_heartbeat(&mut self, host: &mut Host, health: Health) {
        // The beat usually comes first.
        let quarter = host.tuning.failure_timeout / 4;
        self.heartbeat_at =
            host.now + if quarter < HEARTBEAT_EVERY { quarter } else { HEARTBEAT_EVERY + TICK };
        let leader = self.leader(host);
        let heartbeat = Heartbeat {
            run: host.me.run,
            info: self.info.clone(),
            version: host.map.version,
            promised: self.promised,
            orphan: leader.is_none(),
            founded: host.knows_of_records(),
            work_bytes_per_s: self.recent_work.bytes_per_s(host.now, &health.lanes),
            health: Health { passing_ms: self.prober.passing_ms(), ..health },
            births: host.neighbours.births,
        };
        let members = host.map.controllers.iter().map(|member| member.node).chain(leader);
        for node in if leader.is_some() { members.collect() } else { Self::everyone(host, &host.map) } {
            send(host, node, ControlMessage::Heartbeat(Box::new(heartbeat.clone())));
        }
    }

    pub fn handle(&mut self, host: &mut Host, from: NodeId, message: ControlMessage) {
        match message {
            ControlMessage::Heartbeat(heartbeat) => self.hear_heartbeat(host, from, *heartbeat),
            ControlMessage::Map(map) => self.adopt(host, *map),
            ControlMessage::Leading(incarnation) if incarnation >= self.promised => {
                self.leader = Some((from, host.now));
                self.pending = PendingCommands::default();
            }
            ControlMessage::Raft(incarnation, message)
                if incarnation >= self.promised && message.is_for(host.me.run) =>
            {
                self.promise(host, incarnation);
                let join = || Consensus::join(host.me.run, host.tuning.failure_timeout);
                self.consensus.get_or_insert_with(join).handle(from, *message);
            }
            ControlMessage::Form(incarnation) if incarnation >= self.promised => {
                self.promise(host, incarnation);
                // Otherwise it will be asked again.
                if host.store.durable() >= self.promise_mark {
                    let map = Box::new(Map::clone(&host.map));
                    send(host, from, ControlMessage::Promise(incarnation, host.me.run, map));
                }
            }
            ControlMessage::Promise(incarnation, run, map) => {
                self.hear_promise(host, Member { node: from, run }, incarnation, *map)
            }
            ControlMessage::Probe(probe) => {
                HardState::save(host, self.promised, Map::clone(&host.map));
                self.prober.handle_probe(host, from, probe);
            }
            ControlMessage::ProbeAck { probe, sync_us } => {
                self.prober.handle_ack(host.now, from, &probe, Duration::from_micros(sync_us))
            }
            ControlMessage::Leading(_) | ControlMessage::Raft(..) | ControlMessage::Form(_) => {}
        }
    }

    fn promise(&mut self, host: &mut Host, incarnation: Incarnation) {
        if incarnation > self.promised {
            HardState::save(host, incarnation, Map::clone(&host.map));
            (self.promised, self.promise_mark) = (incarnation, host.store.written());
            (self.consensus, self.planner, self.leader, self.forming) = (None, None, None, None);
        }
    }

    fn hear_heartbeat(&mut self, host: &mut Host, from: NodeId, heartbeat: Heartbeat) {
        if host.map.is_forgotten(from) {
            return;
        }
        self.pending.cancel(from);
        host.learn_address(host.origin, &heartbeat.info);
        // A node that has promised can follow no older controller, so all must move on with it.
        self.promise(host, heartbeat.promised);
        let leads = self.consensus.as_ref().is_some_and(Consensus::is_leader);
        if heartbeat.version < host.map.version
            && (leads || heartbeat.orphan)
            && host.map.version.incarnation >= heartbeat.promised
        {
            send(host, from, ControlMessage::Map(Box::new(Map::clone(&host.map))));
        }
        if leads {
            send(host, from, ControlMessage::Leading(self.promised));
        }
        self.roll.hear(host.now, from, heartbeat);
    }

    /// The map goes into the store first, so it is on disk before any record written on its word.
    fn adopt(&mut self, host: &mut Host, map: Map) {
        if map.version > host.map.version && map.version.incarnation >= self.promised {
            self.promise(host, map.version.incarnation);
            HardState::save(host, self.promised, map.clone());
            if map.controllers != host.map.controllers {
                self.hurry(host.now);
            }
            let is_aside = |node| map.set_aside.contains(&node) || host.map.set_aside.contains(&node);
            host.commit_delays.forget(|node| is_aside(node) || is_aside(host.me.node));
            host.map = Arc::new(map);
        }
    }

    pub fn hear_down(&mut self, node: NodeId) {
        self.roll.hear_down(node);
        if let Some(consensus) = &mut self.consensus {
            consensus.hear_down(node);
        }
    }

    pub fn order(&mut self, host: &mut Host, order: Order) {
        if let Order::Finalize(version) = order {
            return host.follow_version(version);
        }
        if let Order::Forget(node) | Order::Exclude(node) = order
            && (node == host.me.node || self.roll.alive(host, node).is_some())
        {
            return;
        }
        if self.leader(host).is_none() {
            self.pending.add(order);
        }
        if let Some(planner) = &mut self.planner {
            planner.order(order);
            self.roll.stir();
        }
    }

    pub fn tick(&mut self, host: &mut Host) {
        if host.is_beat(HEARTBEAT_EVERY) {
            self.hurry(host.now);
        }
        self.roll.tick(host.now);
        if let Some(consensus) = &mut self.consensus {
            consensus.tick();
        }
        self.consider_forming(host);
        self.prober.tick(host);
        if host.addresses.is_unsaved {
            HardState::save(host, self.promised, Map::clone(&host.map));
        }
        if host.is_beat(SEEK_SILENT_NODES_EVERY) {
            self.send_map_to_silent_nodes(host);
        }
    }

    /// A node with an empty disk and an old cluster file may know of no living node to send a heartbeat to.
    fn send_map_to_silent_nodes(&self, host: &mut Host) {
        if self.leader(host).is_none_or(|leader| leader == host.me.node) {
            let is_silent = |node: &NodeId| *node != host.me.node && self.roll.alive(host, *node).is_none();
            for node in host.map.present_nodes().filter(is_silent).collect::<Vec<_>>() {
                send(host, node, ControlMessage::Map(Box::new(Map::clone(&host.map))));
            }
        }
    }

    pub fn advance(&mut self, host: &mut Host) {
        self.prober.advance(host);
        self.agree(host);
        let Some(consensus) = self.consensus.as_mut().filter(|consensus| consensus.is_leader()) else {
            self.planner = None;
            return;
        };
        let planner = self.planner.get_or_insert_with(|| {
            tracing::info!("leading the controller");
            Planner::new(host)
        });
        if consensus.can_propose()
            && self.roll.take_stirred()
            && let Some(map) = planner.plan(host, &self.roll, consensus.map())
        {
            consensus.propose(&map, host.version());
            self.roll.stir();
            self.agree(host);
        }
    }

    fn agree(&mut self, host: &mut Host) {
        let Some(consensus) = &mut self.consensus else { return };
        for (node, message) in consensus.advance() {
            send(host, node, ControlMessage::Raft(self.promised, Box::new(message)));
        }
        if consensus.map().version > host.map.version {
            let (map, leads) = (consensus.map().clone(), consensus.is_leader());
            self.adopt(host, map.clone());
            for node in map.present_nodes().filter(|_| leads) {
                send(host, node, ControlMessage::Map(Box::new(map.clone())));
                send(host, node, ControlMessage::Leading(self.promised));
            }
        }
    }

    pub fn report(&self, host: &Host) -> ControllerReport {
        let leader = self.leader(host);
        let is_awaited = |node: &NodeId| leader.is_none() && self.roll.alive(host, *node).is_none();
        let possible = host.map.present_nodes().count().max(scene::fewest(host, &host.map));
        ControllerReport {
            leader,
            members: host.map.controllers.iter().map(|member| member.node).collect(),
            awaited: self.required(host, &host.map).into_iter().filter(is_awaited).collect(),
            draining: host.map.nodes_in(Service::Draining).collect(),
            set_aside: host.map.set_aside.iter().copied().collect(),
            forgotten: host.map.nodes_in(Service::Forgotten).collect(),
            excluded: host.map.excluded_by(Exclusion::Manual).collect(),
            timed_out: host.map.excluded_by(Exclusion::Automatic).collect(),
            founded: self.is_founded(host),
            rollback_witnesses: host.rollback_witnesses().collect(),
            replicas_wanted: possible.min(host.tuning.replicas.into()) as u8,
        }
    }
}

fn send(host: &mut Host, to: NodeId, message: ControlMessage) {
    host.send(to, Message::Control(message));
}
