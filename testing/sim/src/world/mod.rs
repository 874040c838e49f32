//! The world: machines, a network and clients, and one clock that jumps from event to event.

mod agenda;
mod bandwidth;
mod bucket;
mod client;
mod connection;
mod costs;
mod disk;
mod filter;
mod inject;
mod network;
mod node;
mod operations;
mod process;
mod script;
mod settings;
mod status;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use sennit_checker::{Bounds, Checker, Header};
use sennit_protocol::{ConnectionId, Server};
use sennit_storage::{BucketDone, BucketJob, MemoryBucket, Scratch};
use sennit_wire::{Cluster, NodeId, Origin, Response, Time};

pub(crate) use self::agenda::Agenda;
use self::bandwidth::{Bandwidth, Flow};
pub use self::bucket::{BucketFault, ObjectHarm, Restored};
pub use self::client::ClientId;
use self::client::SimClient;
pub use self::costs::Costs;
pub use self::filter::{Counter, Fate, Shipment};
use self::filter::{Script, Trigger};
pub use self::inject::Death;
use self::network::Network;
pub use self::network::{Envelope, Message, NetworkFaults, Party, Scope};
pub(crate) use self::node::{DAWN_MS, MAX_WALL_LEAD_MS, NodeRole, START_MARK, SimNode};
use self::operations::Operations;
pub(crate) use self::operations::topics::MAX_SHARDS as MAX_TOPIC_SHARDS;
pub use self::operations::{AppendId, ReaderId, Reading, SavedBookmark, SessionId, WriterId};
pub use self::process::{Output, Process};
use crate::check::Checks;
use crate::check::status::StatusCheck;
use crate::{Shape, rng, transcript};

/// No healthy run comes near this, so a world that passes it is spinning.
const MAX_STEPS: u64 = 20_000_000;
/// A script need not take its notices.
const MAX_NOTICES: usize = 1024;

/// The timed promises. A local wait has no figure in them, and is held to less than any timeout
/// that could depend on a remote link.
const BOUNDS: Bounds = Bounds {
    key_window_ms: None,
    dead_client_ms: Some(2000),
    local_wait_ms: Some(500),
    relay_ms: Some(2000),
    heal_ms: Some(1000),
};

/// A whole cluster and its clients. Any method may panic with the story of a broken promise.
pub struct World {
    pub(crate) shape: Shape,
    pub(crate) cluster: Arc<Cluster>,
    pub(crate) nodes: Vec<SimNode>,
    pub(crate) checks: Checks,
    pub(crate) history: Checker,
    pub(crate) status_check: Option<StatusCheck>,
    pub(crate) steps: u64,
    /// False once a region has a second history, or a client runs a program. The checks cannot follow either.
    pub(crate) is_checked: bool,
    /// The checks of the bucket that need no record of commits stay on, though the others are off.
    pub(crate) judges_bucket: bool,
    allows_losses: bool,
    /// Its regions were founded by a restore, so no operator founds them.
    pub(crate) is_restored: bool,
    /// How many regions the cluster began with.
    first_regions: u8,
    /// How many of the shape's regions the cluster file lists. The rest have yet to be [added](Self::add_region).
    listed_regions: usize,
    /// Those that were added later, and are told so.
    joining_regions: Vec<Origin>,
    /// Whether a running node that reads its cluster file of its own accord finds every listed region there.
    pub are_files_current: bool,
    settings_due_at: Time,
    /// The last that the operator was given.
    settings_answer: Option<Response>,
    now: Time,
    random: Rng,
    agenda: Agenda<Event>,
    /// When each node next runs, and then each client.
    alarms: Vec<Time>,
    network: Network,
    script: Script,
    bandwidth: Bandwidth,
    bucket: MemoryBucket,
    bucket_faults: BTreeMap<Origin, BucketFault>,
    without_bucket: Vec<NodeId>,
    /// The nodes that cannot write to the bucket.
    bucket_readers: Vec<NodeId>,
    without_listings: Vec<NodeId>,
    deleted_objects: std::sync::Mutex<bucket::DeleteMarkers>,
    bucket_limit: Option<usize>,
    deletion_delay: Duration,
    unwritable: Option<&'static str>,
    /// The same for reads.
    unreadable: Option<String>,
    /// The nodes that see a bucket of their own in place of the shared one.
    other_buckets: BTreeMap<NodeId, MemoryBucket>,
    clients: Vec<SimClient>,
    operations: Operations,
    troubled: BTreeSet<Origin>,
    flood: Option<inject::Flood>,
    notices: VecDeque<Notice>,
    scratch: Scratch,
    costs: Costs,
}

/// Something that a workload or a source of faults may want to react to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Notice {
    /// The process ended by itself: it had left, or its disk failed.
    Exited(NodeId),
    /// The node has started, or has taken rare branches: a good moment for another fault.
    Recovering {
        node: NodeId,
        marks: BTreeSet<&'static str>,
    },
    /// The session has had an entry acknowledged or delivered, or has taken on a context.
    Learned(SessionId),
    WriterOpened(WriterId),
}

enum Event {
    Arrival(Box<Envelope>),
    /// The node's disk finishes the job that has this number.
    Disk(NodeId, u64),
    /// A disk of limited bandwidth has moved the bytes of the job that has this number.
    DiskTransfer(NodeId, u64),
    /// The bucket finishes the job that has this number.
    Bucket(NodeId, u64, BucketJob),
    BucketDone(NodeId, u64, Box<BucketDone>),
    /// The operator looks whether the region has marked its bucket.
    MarkBucket(Origin),
    /// A connection of limited bandwidth ends its turn.
    Turn(Flow),
    Link {
        hearer: NodeId,
        peer: NodeId,
        event: sennit_protocol::LinkEvent,
    },
    Dial(ClientId, NodeId),
    Reset(ClientId, NodeId, ConnectionId),
}

fn header_of(shape: &Shape) -> Header {
    let regions = shape.cluster.regions.iter().map(|region| &region.name);
    // A history cannot tell a slow disk or reader from a slow heal. The simulator's own check can,
    // and holds every shape to the same bounds.
    let bounds = if shape.keeps_up() { BOUNDS } else { Bounds { relay_ms: None, heal_ms: None, ..BOUNDS } };
    let bounds = Bounds { key_window_ms: Some(shape.tuning.key_window.as_millis() as u64), ..bounds };
    Header { may_trim: shape.may_trim(), bounds, ..Header::new(regions) }
}

impl World {
    /// Starts every node on an empty disk. The timed promises are not judged until a region is
    /// declared [calm](Self::declare_calm).
    pub fn new(shape: Shape, seed: u64) -> Self {
        Self::with_regions(shape.cluster.regions.len(), shape, seed)
    }

    /// The same with only the first so many regions. If that is not all, the usual checks are off, since they cannot
    /// follow a region that lacks what was trimmed before it joined.
    pub fn with_regions(listed_regions: usize, shape: Shape, seed: u64) -> Self {
        transcript::listen();
        transcript::set_time(Time(0));
        let mut random = Rng::with_seed(seed ^ rng::salt().rotate_left(32));
        let cluster = Arc::new(shape.cluster.clone());
        let is_listed = |origin: Origin| usize::from(origin.0) < listed_regions;
        let role = |origin| if is_listed(origin) { NodeRole::Member } else { NodeRole::Spare };
        let members = cluster.nodes().map(|(origin, _)| (origin, role(origin)));
        let machines = members.chain(cluster.origins().map(|origin| (origin, NodeRole::Spare)));
        let mut nodes: Vec<_> =
            machines.map(|(origin, standing)| SimNode::new(origin, standing, &mut random)).collect();
        if shape.clocks_agree {
            nodes.iter_mut().for_each(|node| node.wall_lead_ms = DAWN_MS);
        }
        let mut world = Self {
            history: Checker::new(header_of(&shape)),
            checks: Checks::new(&shape, nodes.len()),
            alarms: vec![Time::NEVER; nodes.len()],
            network: Network::new(nodes.len()),
            bandwidth: Bandwidth::default(),
            allows_losses: false,
            judges_bucket: false,
            is_checked: listed_regions == cluster.regions.len(),
            shape,
            cluster,
            nodes,
            status_check: None,
            steps: 0,
            is_restored: false,
            first_regions: listed_regions as u8,
            listed_regions,
            joining_regions: Vec::new(),
            are_files_current: false,
            settings_due_at: Time(0),
            settings_answer: None,
            bucket: MemoryBucket::default(),
            bucket_faults: BTreeMap::new(),
            without_bucket: Vec::new(),
            bucket_readers: Vec::new(),
            without_listings: Vec::new(),
            deleted_objects: Default::default(),
            bucket_limit: None,
            deletion_delay: Duration::ZERO,
            unwritable: None,
            unreadable: None,
            other_buckets: BTreeMap::new(),
            now: Time(0),
            random,
            agenda: Agenda::default(),
            script: Script::default(),
            clients: Vec::new(),
            operations: Operations::default(),
            troubled: BTreeSet::new(),
            flood: None,
            notices: VecDeque::new(),
            scratch: Scratch::default(),
            costs: Costs::default(),
        };
        world.cluster.origins().for_each(|region| world.declare_troubled(region));
        world.all_nodes().for_each(|node| world.start(node));
        world
    }

    /// An overrule lets a retry be told "too old" inside its key's window. To be called before any client starts.
    pub(crate) fn promise_no_key_window(&mut self) {
        let mut header = header_of(&self.shape);
        header.bounds.key_window_ms = None;
        self.history = Checker::new(header);
    }

    pub fn now(&self) -> Time {
        self.now
    }

    pub fn cluster(&self) -> &Cluster {
        &self.cluster
    }

    /// With the splits that have been committed. A world that is no longer checked goes by its nodes' word.
    pub fn layout(&self) -> sennit_wire::Layout {
        if self.is_checked {
            return self.checks.layout;
        }
        let mut splits = sennit_wire::Splits::default();
        self.all_nodes()
            .filter_map(|node| self.server(node))
            .for_each(|it| splits.merge(it.layout().splits()));
        self.cluster.layout().with_splits(&splits)
    }

    pub fn costs(&self) -> Costs {
        self.costs
    }

    pub fn shape(&self) -> &Shape {
        &self.shape
    }

    /// Every machine, with each region's spare.
    pub fn all_nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.nodes.len() as u16).map(NodeId)
    }

    /// The region's nodes, with any that were added and without any that were destroyed.
    pub fn nodes_of(&self, region: Origin) -> Vec<NodeId> {
        self.all_nodes()
            .filter(|node| self.region_of(*node) == region && self.node(*node).role == NodeRole::Member)
            .collect()
    }

    /// The regions that were not destroyed.
    pub fn regions(&self) -> Vec<Origin> {
        self.cluster.origins().filter(|region| !self.nodes_of(*region).is_empty()).collect()
    }

    pub fn region_of(&self, node: NodeId) -> Origin {
        self.node(node).region
    }

    /// The node's server, if its process is running.
    pub fn server(&self, node: NodeId) -> Option<&Server> {
        self.node(node).process.as_ref().map(|process| &process.server)
    }

    pub(crate) fn node(&self, node: NodeId) -> &SimNode {
        &self.nodes[usize::from(node.0)]
    }

    fn node_mut(&mut self, node: NodeId) -> &mut SimNode {
        &mut self.nodes[usize::from(node.0)]
    }

    pub fn take_notice(&mut self) -> Option<Notice> {
        self.notices.pop_front()
    }

    fn notify(&mut self, notice: Notice) {
        if self.notices.len() >= MAX_NOTICES {
            self.notices.pop_front();
        }
        self.notices.push_back(notice);
    }

    fn record(&mut self, event: sennit_checker::Event) {
        trace!("history: {event:?}");
        if self.is_checked {
            self.history.record(self.now.0, &event);
        }
    }

    /// Does the next thing that happens by `limit`. If there is none, moves the clock there and
    /// returns false.
    pub fn step(&mut self, limit: Time) -> bool {
        self.give_first_settings_if_due();
        let alarms = self.alarms.iter().copied().enumerate();
        let (place, alarm) = alarms.min_by_key(|(_, alarm)| *alarm).expect("there are nodes");
        let next = alarm.min(self.agenda.next_at());
        // No two steps share a time, so that the history's order is never in doubt.
        self.now = next.min(limit).max(Time(self.now.0 + 1));
        transcript::set_time(self.now);
        self.judge_status_if_due();
        if next > limit {
            return false;
        }
        self.steps += 1;
        assert!(self.steps < MAX_STEPS, "the world is spinning");
        match (self.agenda.pop_due(next), place.checked_sub(self.nodes.len())) {
            (Some(event), _) => self.happen(event),
            (None, None) => self.run_node(NodeId(place as u16)),
            (None, Some(client)) => self.run_client(ClientId(client)),
        }
        true
    }

    fn happen(&mut self, event: Event) {
        match event {
            Event::Arrival(envelope) => self.arrive(*envelope),
            Event::Disk(node, job) => self.finish_job(node, job),
            Event::DiskTransfer(node, job) => self.finish_transfer(node, job),
            Event::MarkBucket(region) => self.mark_bucket_unless_marked(region),
            Event::BucketDone(node, number, done) => {
                self.hand_back_bucket_job(node, number, *done, Vec::new())
            }
            Event::Bucket(node, number, job) => self.finish_bucket_job(node, number, job),
            Event::Turn(flow) => self.end_turn(flow),
            Event::Link { hearer, peer, event } => {
                self.give(hearer, sennit_protocol::Input::Link(peer, event))
            }
            Event::Dial(client, node) => self.dial(client, node),
            Event::Reset(client, node, connection) => self.reset(client, node, connection),
        }
    }

    fn schedule(&mut self, delay: Duration, event: Event) {
        self.agenda.push(self.now + delay, event);
    }
}
