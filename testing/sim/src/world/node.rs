//! A machine: its disk, its clocks, and the server that may be running on it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use fastrand::Rng;
use sennit_protocol::{
    Config, ConnectionId, FolderId, Input, LinkEvent, Now, Output, Server, SigningKey, Tuning,
};
use sennit_storage::{Done, Identity, Job, MemoryDisk, Store};
use sennit_wire::{AdminCommand, BootId, Cluster, NodeId, NodeInfo, Origin, Response, Time};

use super::inject::OPERATOR;
use super::{ClientId, Death, Message, Notice, Party, Trigger, World};
use crate::check::archives::Archives;
use crate::check::holdings::Holdings;
use crate::rng::{RngExt, ms};
use crate::transcript;

/// The wall clock as a world begins.
pub const DAWN_MS: u64 = 1_800_000_000_000;
/// Each machine's wall clock begins up to this far ahead.
pub const MAX_WALL_LEAD_MS: u64 = 100;

/// The one mark that the world reaches by itself.
pub const START_MARK: &str = "a node started";

/// How a [`MemoryDisk`] words the failure that it was told to have.
const INJECTED_SYNC_FAILURE: &str = "the sync failed";

pub struct SimNode {
    pub region: Origin,
    pub disk: MemoryDisk,
    pub folder: FolderId,
    pub process: Option<Process>,
    /// Nothing answers for the machine, so no one is told that its process is gone.
    pub is_silent: bool,
    pub role: NodeRole,
    edited_tuning: Option<Tuning>,
    /// How much longer than usual each of its disk's jobs may take.
    pub disk_delay: Duration,
    /// How much longer than usual every one of its disk's jobs takes, and every message to or from it.
    pub sync_delay: Duration,
    pub link_delay: Duration,
    /// How many times as long as usual its CPU takes.
    pub cpu_factor: f64,
    /// When its disk will have moved all the bytes of the jobs so far.
    pub disk_free_at: Time,
    /// How it is to die when its disk's [fuse](World::arm_crash) runs out.
    pub fuse: Option<Death>,

    /// How many bytes its servers have written.
    pub written_bytes: u64,
    pub clock_lead: Duration,
    pub wall_lead_ms: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum NodeRole {
    Member,
    /// It has yet to be added to its region.
    Spare,
    Destroyed,
    /// It belongs to a region that was made anew under a destroyed one's name, or restored from
    /// snapshots. No check watches it.
    Impostor,
}

pub struct Process {
    pub server: Server,
    pub inbox: Vec<Input>,
    /// One of those is urgent enough to need a round.
    is_woken: bool,
    /// When the first request among them came.
    requested_at: Option<Time>,
    pub jobs: Vec<(u64, Time, Job)>,
    /// Jobs that have run, but whose bytes the disk is still moving.
    pub transfers: Vec<(u64, Done)>,
    /// The numbers of its jobs that the bucket has yet to finish.
    pub bucket_jobs: Vec<u64>,
    /// The objects that it has read from the shared bucket while they were intact, and when it last did.
    pub read_objects: BTreeMap<String, Time>,
    pub connections: BTreeMap<ConnectionId, ClientId>,
    /// The nodes whose addresses it knows.
    pub met: Vec<NodeId>,
    pub paused_until: Time,
    /// Its CPU is paying for its last round until then.
    pub busy_until: Time,
    /// A bit has flipped under it, so what it is writing may be built on damage.
    pub is_undermined: bool,
}

impl SimNode {
    pub fn new(region: Origin, role: NodeRole, random: &mut Rng) -> Self {
        Self {
            region,
            disk: MemoryDisk::new(),
            folder: FolderId::default(),
            process: None,
            is_silent: true,
            role,
            edited_tuning: None,
            disk_delay: Duration::ZERO,
            sync_delay: Duration::ZERO,
            link_delay: Duration::ZERO,
            cpu_factor: 1.0,
            disk_free_at: Time(0),
            fuse: None,

            written_bytes: 0,
            clock_lead: Duration::ZERO,
            wall_lead_ms: DAWN_MS + random.u64(..MAX_WALL_LEAD_MS),
        }
    }

    pub fn clocks(&self, now: Time) -> Now {
        Now { time: now + self.clock_lead, wall_ms: self.wall_lead_ms + now.0 / 1_000_000 }
    }
}

impl World {
    pub(crate) fn identity(&self, node: NodeId) -> Identity {
        Identity {
            cluster: self.cluster.id,
            node,
            origin: self.region_of(node),
            layout: self.cluster.layout(),
        }
    }

    /// Starts the node's process, unless it is running or was destroyed.
    pub fn start(&mut self, id: NodeId) {
        if self.server(id).is_some() || matches!(self.node(id).role, NodeRole::Spare | NodeRole::Destroyed) {
            return;
        }
        trace!("n{id} starts");
        let (identity, cluster) = (self.identity(id), self.cluster_file(self.region_of(id)));
        let is_new = !self.is_restored && !self.checks.commits.has_any(identity.origin);
        let node = &mut self.nodes[usize::from(id.0)];
        // A monotonic clock begins anywhere, and a real one begins at zero with its process.
        node.clock_lead = self.random.up_to(ms(100_000));
        node.is_silent = false;
        let now = node.clocks(self.now);
        let (store, recovered) = match Store::open(
            &node.disk,
            identity,
            self.shape.node_storage(),
            self.random.u64(..),
            now.wall_ms,
        ) {
            Ok(opened) if !node.disk.is_dead() => opened,
            opened => return self.exit(id, &opened.err()),
        };
        let met = cluster.nodes().map(|(_, listed)| listed.id).collect();
        let spare_signing_key = Some(SigningKey::new(id.0.into()));
        let config = Config {
            cluster,
            node: id,
            tuning: node.edited_tuning.as_ref().unwrap_or(&self.shape.tuning).clone(),
            spare_signing_key,
            folder: node.folder,
        };
        node.process = Some(Process {
            server: Server::new(config, BootId(self.random.u64(1..)), store, recovered, now)
                .expect("whatever passes its checksum decodes"),
            inbox: Vec::new(),
            is_woken: false,
            requested_at: None,
            jobs: Vec::new(),
            transfers: Vec::new(),
            bucket_jobs: Vec::new(),
            read_objects: BTreeMap::new(),
            connections: BTreeMap::new(),
            met,
            paused_until: self.now,
            busy_until: self.now,
            is_undermined: false,
        });
        self.alarms[usize::from(id.0)] = self.now;
        self.checks.record_started(id);
        self.all_nodes().filter(|other| *other != id).for_each(|other| {
            self.give(other, Input::Link(id, LinkEvent::Reset(sennit_protocol::Channel::Control)));
            self.give(other, Input::Link(id, LinkEvent::Opened));
        });
        // An operator repeats the order until a lane has committed a record, and never after that.
        if self.node(id).role == NodeRole::Impostor || is_new {
            self.give_order(id, self.founding_order(identity.origin));
        }
        self.notify(Notice::Recovering { node: id, marks: BTreeSet::from([START_MARK]) });
    }

    /// Edits every node's file, which a node reads when it next starts. The checks still go by the shape's tuning.
    pub fn set_tuning(&mut self, tuning: Tuning) {
        self.nodes.iter_mut().for_each(|node| node.edited_tuning = Some(tuning.clone()));
    }

    fn founding_order(&self, region: Origin) -> AdminCommand {
        match self.joining_regions.contains(&region) {
            true => AdminCommand::Join { elders: (1 << region.0) - 1 },
            false => AdminCommand::Found,
        }
    }

    /// Gives the order again wherever no lane has committed a record, since a controller that is lost takes it along.
    pub(crate) fn repeat_founding(&mut self) {
        for region in self.regions() {
            if !self.checks.commits.has_any(region) {
                self.order(region, self.founding_order(region));
            }
        }
    }

    /// Starts the region's spare machine, if it still has one. Only that region's cluster file gains
    /// it, and its running nodes do not read the file again.
    pub fn add_node(&mut self, region: Origin) -> Option<NodeId> {
        let spare = self.spare_of(region);
        (self.node(spare).role == NodeRole::Spare).then(|| {
            self.node_mut(spare).role = NodeRole::Member;
            self.start(spare);
            spare
        })
    }

    /// Lists the shape's next region in the cluster file, and starts and founds it. The other regions' nodes read the
    /// file only when they restart, or [are told to](Self::introduce_regions).
    pub fn add_region(&mut self) -> Origin {
        self.joining_regions.push(Origin(self.listed_regions as u8));
        self.add_region_without_elders()
    }

    /// The same as release 0.5 did it. The region is not told that it is late, and so serves topics at once.
    pub fn add_region_without_elders(&mut self) -> Origin {
        let region = Origin(self.listed_regions as u8);
        let nodes: Vec<_> = self.cluster.regions[self.listed_regions].nodes.iter().map(|it| it.id).collect();
        (self.listed_regions, self.settings_due_at) = (self.listed_regions + 1, self.now);
        nodes.iter().for_each(|node| self.node_mut(*node).role = NodeRole::Member);
        nodes.iter().for_each(|node| self.start(*node));
        region
    }

    /// Has a running node take the shape's next region, which is not founded. It has the old file again once it restarts.
    pub fn introduce_unfounded_region(&mut self, id: NodeId) {
        self.give(id, Input::AddRegion(Box::new(self.cluster.regions[self.listed_regions].clone())));
    }

    /// Has a running node take the regions that its cluster file has gained.
    pub fn introduce_regions(&mut self, id: NodeId) {
        let Some(known) = self.server(id).map(|server| server.report().routes.regions.len()) else { return };
        for region in self.listed_cluster().regions.into_iter().skip(known) {
            let process = self.node_mut(id).process.as_mut().expect("it is running");
            process.met.extend(region.nodes.iter().map(|node| node.id));
            self.give(id, Input::AddRegion(Box::new(region)));
        }
    }

    /// The first cluster file, with any regions that were added.
    pub(crate) fn listed_cluster(&self) -> Cluster {
        let mut cluster = self.shape.cluster.clone();
        cluster.regions.truncate(self.listed_regions);
        cluster
    }

    pub(crate) fn spare_of(&self, region: Origin) -> NodeId {
        NodeId(self.cluster.nodes().count() as u16 + u16::from(region.0))
    }

    pub(crate) fn cluster_file(&self, region: Origin) -> Cluster {
        let (mut cluster, id) = (self.listed_cluster(), self.spare_of(region));
        if self.node(id).role != NodeRole::Spare {
            let listed = &mut cluster.regions[usize::from(region.0)];
            let name = format!("{}-spare", listed.name);
            listed.nodes.push(NodeInfo { id, address: format!("{name}:1"), name, ..NodeInfo::default() });
        }
        cluster
    }

    /// The process has met a disk error, which must be one that was injected.
    pub(super) fn exit(&mut self, id: NodeId, error: &dyn std::fmt::Debug) {
        let node = self.node(id);
        let death = node.fuse.filter(|_| node.disk.is_dead());
        assert!(
            death.is_some() || format!("{error:?}").contains(INJECTED_SYNC_FAILURE),
            "n{id} stopped unprovoked: {error:?}"
        );
        self.script.fire(if death.is_some() { Trigger::Fuse(id) } else { Trigger::FailedSync(id) });
        self.kill(id, death.unwrap_or(Death::Crash));
        self.notify(Notice::Exited(id));
    }

    /// Hands an input to the node's process, if it has one.
    pub fn give(&mut self, id: NodeId, input: Input) {
        let Some(process) = &mut self.nodes[usize::from(id.0)].process else { return };
        // A receipt says how early its request was, and a server knows only when it was handed that.
        let is_urgent =
            input.urgency() >= process.server.wakes_for() || matches!(input, Input::Request { .. });
        if matches!(input, Input::Request { .. }) {
            process.requested_at.get_or_insert(self.now);
        }
        process.inbox.push(input);
        if is_urgent && !process.is_woken {
            process.is_woken = true;
            let alarm = &mut self.alarms[usize::from(id.0)];
            *alarm = (self.now + self.random.up_to(self.shape.reaction))
                .min(*alarm)
                .max(process.paused_until)
                .max(process.busy_until);
        }
    }

    pub(super) fn run_node(&mut self, id: NodeId) {
        let node = &mut self.nodes[usize::from(id.0)];
        let now = node.clocks(self.now);
        let Process { server, inbox, is_woken, requested_at, .. } =
            node.process.as_mut().expect("only a process sets an alarm");
        *is_woken = false;
        if let Some(requested_at) = requested_at.take() {
            server.record_request_wait(now.time, self.now - requested_at);
        }
        transcript::take_new_marks();
        trace!("n{id} runs");
        let (cpu, mut events) = (self.shape.limits.cpu, inbox.len() as u32);
        let outputs = self.costs.count_walks(|| {
            inbox.drain(..).for_each(|input| server.handle(now, input));
            server.advance(now);
            Vec::from_iter(std::iter::from_fn(|| server.poll_output()))
        });
        self.costs.count_round(&outputs);
        self.alarms[usize::from(id.0)] =
            self.now + (server.wake_at() - now.time).max(Duration::from_micros(1));
        if node.role == NodeRole::Member && self.is_checked {
            self.checks.observe(self.now, id, node.region, server);
            if self.shape.storage.has_bucket {
                Archives::observe(self, id);
            }
            Holdings::observe(self, id);
        } else if node.role == NodeRole::Member && self.judges_bucket {
            Archives::observe(self, id);
        }
        let marks = transcript::take_new_marks();
        if !marks.is_empty() {
            self.notify(Notice::Recovering { node: id, marks });
        }
        for output in outputs {
            if self.server(id).is_none() {
                break;
            }
            events += 1;
            self.carry_out(id, output);
        }
        self.charge_cpu(id, cpu.per_round + cpu.per_event * events);
    }

    /// Puts off the node's next round.
    pub(super) fn charge_cpu(&mut self, id: NodeId, cost: Duration) {
        let second = self.cluster.regions[usize::from(self.region_of(id).0)].nodes.get(1);
        let is_weak = self.shape.limits.noise.has_weak_node && second.is_some_and(|it| it.id == id);
        let cost = if is_weak { 2 * cost } else { cost }.mul_f64(self.node(id).cpu_factor);
        if let Some(process) = &mut self.nodes[usize::from(id.0)].process {
            process.busy_until = process.busy_until.max(self.now) + cost;
            let alarm = &mut self.alarms[usize::from(id.0)];
            *alarm = process.busy_until.max(*alarm);
        }
    }

    fn carry_out(&mut self, id: NodeId, output: Output) {
        let process = self.nodes[usize::from(id.0)].process.as_mut().expect("the output has an owner");
        match output {
            Output::Peer { to, .. } if !process.met.contains(&to) => trace!("n{id} has no address for n{to}"),
            Output::Peer { to, message } => {
                let parts = Vec::from_iter(message.split().into_iter().flatten());
                if !parts.is_empty() && self.script.selects_messages() {
                    return parts
                        .into_iter()
                        .for_each(|message| self.carry_out(id, Output::Peer { to, message }));
                }
                for part in parts.iter().chain([&message]) {
                    self.checks.fencing.judge(id, &process.server, part);
                }
                self.transmit(Party::Node(id), Party::Node(to), Message::Peer(message))
            }
            Output::Response { to: OPERATOR, response: response @ Response::Settings { .. } } => {
                self.settings_answer = Some(response)
            }
            Output::Response { to, response } => {
                if let Some(&client) = process.connections.get(&to) {
                    if self.is_checked {
                        self.checks.ends.judge(&self.checks.commits, to, &response);
                    }
                    self.transmit(Party::Node(id), Party::Client(client), Message::Response(to, response));
                }
            }
            Output::Disk(job) => self.begin_job(id, job),
            Output::Bucket(job) => self.begin_bucket_job(id, job),
            Output::Meet(_, node) => process.met.push(node.id),
            Output::ReadRegions if self.are_files_current => self.introduce_regions(id),
            Output::ReadRegions => {}
            Output::Left => {
                self.crash(id);
                self.notify(Notice::Exited(id));
            }
            Output::Halt(failure) => self.exit(id, &failure),
        }
    }
}
