//! A region whose lanes have large states, with its real controller, on links and disks that take time for each byte.
//!
//! The simulator's clients would take far too long to make such states, so these are written to the disks directly.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use sennit_storage::{Disk, JobQueue, MemoryDisk, Scratch};
use sennit_wire::{
    AdminCommand, Append, Cluster, Generation, Index, Lane, NodeId, Principal, Request, Response,
    STORE_FORMAT, Time, WRITER_WINDOW, Wire,
};

use super::full_state::Filler;
use super::process::{cluster, member, open};
use super::requests::batch;
use crate::config::{Config, Tuning};
use crate::messages::{
    Channel, ConnectionId, Input, LinkEvent, Message, Now, Output, PART_BYTES, PeerMessage, ReplicaMessage,
    ReplicationMessage,
};
use crate::server::Server;
use crate::state::{ClusterMap, LaneState};

/// Besides the epoch lane.
const LANES: u16 = 4;
const STEP: Duration = Duration::from_millis(2);
const MB: u64 = 1_000_000;

struct Node {
    server: Option<Server>,
    disk: MemoryDisk,
    restarts: u8,
    /// How fast it receives on each other node's data and bulk channels, and how fast it writes its log.
    link_bytes_per_s: u64,
    disk_bytes_per_s: u64,
    link_free_at: BTreeMap<(NodeId, Channel), Time>,
    /// Of the parts of states.
    received_bytes: u64,
    /// Of all messages on those channels.
    carried_bytes: u64,
    /// Its link carries small messages, and loses those that have a part of a state.
    loses_bulk: bool,
}

struct FullRegion {
    cluster: Cluster,
    nodes: Vec<Node>,
    now: Time,
    /// By when, and in what order: an input for a node, if it has still restarted so many times.
    agenda: BTreeMap<(Time, u64), (usize, u8, Input)>,
    inputs: u64,
    /// Every node that has been set aside.
    set_aside: BTreeSet<NodeId>,
    /// How many appends to lane 0 have been answered.
    receipts: u64,
    /// The size of each record that a head has replicated.
    records: BTreeMap<(Lane, Index), u64>,
    state: LaneState,
}

fn time_for(bytes: u64, bytes_per_s: u64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / bytes_per_s as f64)
}

fn used_bytes(disk: &MemoryDisk) -> u64 {
    disk.list().unwrap().iter().map(|(_, bytes)| bytes).sum()
}

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

impl FullRegion {
    /// Each lane's state has over 5 MB.
    fn new(nodes: u16) -> Self {
        let node = |_| Node {
            server: None,
            disk: MemoryDisk::new(),
            restarts: 0,
            link_bytes_per_s: 10_000 * MB,
            disk_bytes_per_s: 10_000 * MB,
            link_free_at: BTreeMap::new(),
            received_bytes: 0,
            carried_bytes: 0,
            loses_bulk: false,
        };
        let mut region = Self {
            cluster: cluster(nodes, LANES),
            nodes: (0..nodes).map(node).collect(),
            now: Time(0),
            agenda: BTreeMap::new(),
            inputs: 0,
            set_aside: BTreeSet::new(),
            receipts: 0,
            records: BTreeMap::new(),
            state: Filler::new().names(300, WRITER_WINDOW, 1 << 30).state,
        };
        let nodes = 0..region.nodes.len();
        nodes.clone().for_each(|node| region.start(node));
        region.order(AdminCommand::Found);
        region.run_until_whole(seconds(20));
        region.run_for(seconds(2));
        nodes.clone().for_each(|node| region.fill(node));
        nodes.for_each(|node| region.start(node));
        region.run_until_whole(seconds(20));
        region.run_for(seconds(2));
        region
    }

    fn begin_checkpoints(&mut self) {
        for server in self.nodes.iter_mut().filter_map(|node| node.server.as_mut()) {
            server.checkpoint();
        }
    }

    fn fill(&mut self, node: usize) {
        self.start(node);
        let mut server = self.nodes[node].server.take().unwrap();
        let (ctx, replicas) = server.parts();
        let logs = replicas.iter().map(|it| it.log()).filter(|log| ctx.tip(log.lane).position.index > 0);
        let states =
            logs.map(|log| (log.lane, LaneState { dedup: self.state.dedup.clone(), ..log.state.clone() }));
        let states = states.map(|(lane, state)| (lane, state.to_versioned_bytes(STORE_FORMAT))).collect();
        ctx.store.checkpoint(states);
        while let Some(job) = ctx.store.poll_job() {
            ctx.store.handle_done(job.run(&self.nodes[node].disk, &mut Scratch::default())).unwrap();
        }
    }

    fn clock(&self) -> Now {
        Now { time: self.now, wall_ms: self.now.0 / 1_000_000 }
    }

    fn start(&mut self, number: usize) {
        let (now, node) = (self.clock(), &mut self.nodes[number]);
        node.restarts += 1;
        let me = member(number as u16, node.restarts);
        let (store, recovered) = open(&self.cluster, me.node, &node.disk);
        let config = Config {
            cluster: self.cluster.clone(),
            node: me.node,
            tuning: Tuning::default(),
            spare_signing_key: None,
            folder: Default::default(),
        };
        node.server = Some(Server::new(config, me.boot_id, store, recovered, now).unwrap());
        (node.link_free_at, node.received_bytes, node.carried_bytes) = (BTreeMap::new(), 0, 0);
    }

    /// The lanes go on without it.
    fn stop(&mut self, node: usize) {
        self.nodes[node].server = None;
        self.run_for(seconds(5));
    }

    fn give(&mut self, at: Time, node: usize, input: Input) {
        self.inputs += 1;
        self.agenda.insert((at, self.inputs), (node, self.nodes[node].restarts, input));
    }

    fn request(&mut self, node: usize, request: Request) {
        self.give(self.now, node, Input::Request { from: ConnectionId(1), principal: Principal(0), request });
    }

    fn order(&mut self, command: AdminCommand) {
        (0..self.nodes.len()).for_each(|node| self.request(node, Request::Admin { id: 0, command }));
    }

    fn send(&mut self, from: usize, to: usize, message: PeerMessage) {
        let (from, channel, bytes) = (NodeId(from as u16), message.channel(), message.to_bytes());
        let parts = Vec::from_iter(message.split().into_iter().flatten());
        for part in parts.iter().chain([&message]) {
            if let Message::Replica(lane, ReplicaMessage { body: ReplicationMessage::Replicate(it), .. }) =
                &part.message
                && let Some(record) = &it.record
            {
                self.records.insert((*lane, record.index()), record.bytes().len() as u64);
            }
        }
        if self.nodes[to].loses_bulk && bytes.len() > 32 << 10 {
            return;
        }
        let mut at = self.now;
        if channel != Channel::Control {
            let (node, length) = (&mut self.nodes[to], bytes.len() as u64);
            let free_at = node.link_free_at.entry((from, channel)).or_default();
            let (began, rate) = (at.max(*free_at), node.link_bytes_per_s);
            at = began + time_for(length, rate);
            *free_at = at;
            node.carried_bytes += length;
            if let Message::Replica(_, ReplicaMessage { body: ReplicationMessage::CatchUpPart(_), .. }) =
                message.message
            {
                node.received_bytes += length;
            }
            for arrived in (0..length).step_by(PART_BYTES).skip(1) {
                self.give(
                    began + time_for(arrived, rate),
                    to,
                    Input::Link(from, LinkEvent::Progress { channel, arrived_bytes: arrived as usize }),
                );
            }
        }
        self.give(at, to, Input::Peer { from, message: PeerMessage::from_bytes(bytes).unwrap() });
    }

    fn step(&mut self) {
        self.now = self.now + STEP;
        let now = self.clock();
        while let Some(first) = self.agenda.first_entry().filter(|it| it.key().0 <= now.time) {
            let (node, restarts, input) = first.remove();
            let node = &mut self.nodes[node];
            if let Some(server) = node.server.as_mut().filter(|_| node.restarts == restarts) {
                server.handle(now, input);
            }
        }
        for number in 0..self.nodes.len() {
            let Some(server) = &mut self.nodes[number].server else { continue };
            server.advance(now);
            self.set_aside.extend(&server.parts().0.map.set_aside);
            for output in Vec::from_iter(std::iter::from_fn(|| server.poll_output())) {
                match output {
                    Output::Peer { to, message } => self.send(number, to.0.into(), message),
                    Output::Disk(job) => {
                        let node = &self.nodes[number];
                        let (is_log, before) = (job.queue() == JobQueue::Log, used_bytes(&node.disk));
                        let done = Input::Disk(job.run(&node.disk, &mut Scratch::default()));
                        let bytes = if is_log { used_bytes(&node.disk).saturating_sub(before) } else { 0 };
                        self.give(self.now + time_for(bytes, node.disk_bytes_per_s), number, done);
                    }
                    Output::Response { response: Response::Receipt { id, .. }, .. } => {
                        self.receipts = self.receipts.max(id.serial + 1)
                    }
                    Output::Halt(failure) => panic!("{failure}"),
                    _ => {}
                }
            }
        }
    }

    /// A client appends to lane 0 meanwhile.
    fn run_for(&mut self, duration: Duration) {
        for step in 0..duration.div_duration_f64(STEP) as u32 {
            if let Some(placement) = self.map().placement(Lane(0)).filter(|_| step % 10 == 0) {
                let append = Append { confirmed: self.receipts, ..batch(0, self.receipts) };
                self.request(placement.head().node.0.into(), Request::Append(append));
            }
            self.step();
        }
    }

    /// Runs for so long, and returns the longest time for which no append was answered.
    fn longest_wait_in(&mut self, duration: Duration) -> Duration {
        let (end, mut last, mut longest) = (self.now + duration, (self.receipts, self.now), Duration::ZERO);
        while self.now < end {
            self.run_for(50 * STEP);
            last = if self.receipts > last.0 { (self.receipts, self.now) } else { last };
            longest = longest.max(self.now - last.1);
        }
        longest
    }

    fn map(&mut self) -> std::sync::Arc<ClusterMap> {
        let servers = self.nodes.iter_mut().filter_map(|node| node.server.as_mut());
        servers.map(|it| it.parts().0.map.clone()).max_by_key(|map| map.version).unwrap()
    }

    fn generations(&mut self) -> Vec<Generation> {
        self.map().lanes.iter().map(|placement| placement.generation()).collect()
    }

    /// Whether every lane is serving, on three running nodes.
    fn is_whole(&mut self) -> bool {
        let map = self.map();
        let serves = |lane, node: NodeId| {
            self.nodes[usize::from(node.0)].server.as_ref().is_some_and(|it| it.is_member(lane))
        };
        !map.lanes.is_empty()
            && map.placements().all(|(lane, it)| {
                it.is_active() && it.nodes().filter(|node| serves(lane, *node)).count() == 3
            })
    }

    fn run_until_whole(&mut self, limit: Duration) {
        let deadline = self.now + limit;
        while !self.is_whole() {
            assert!(self.now < deadline, "some lane is short of a member: {:?}", self.map().lanes);
            self.run_for(10 * STEP);
        }
    }

    /// The node has every name, and appends are answered.
    fn assert_has_rejoined(&mut self, node: usize) {
        let before = self.receipts;
        self.run_for(seconds(1));
        assert!(self.receipts > before && self.is_whole());
        let (_, replicas) = self.nodes[node].server.as_mut().unwrap().parts();
        assert!(replicas[1].log().state.dedup.to_bytes() == self.state.dedup.to_bytes());
    }

    fn assert_got_each_state_once(&self, node: usize) {
        let needed = u64::from(LANES + 1) * self.state.to_versioned_rope(STORE_FORMAT).len() as u64;
        let received = self.nodes[node].received_bytes;
        assert!((needed..needed + MB).contains(&received), "it needed {needed} bytes, and got {received}");
        // The lanes go on meanwhile, so it needs their records too.
        let (logged, carried) = (self.records.values().sum::<u64>(), self.nodes[node].carried_bytes);
        assert!(
            carried < needed + logged + MB,
            "it needed {needed} and {logged} bytes, and was sent {carried}"
        );
    }
}

/// BUG-522. The slower link takes over a second for each part.
#[test]
fn a_wiped_node_rejoins_over_a_link_that_needs_far_more_than_8_s() {
    for link_bytes_per_s in [3 * MB / 2, MB / 2] {
        let mut region = FullRegion::new(3);
        region.stop(2);
        (region.nodes[2].disk, region.nodes[2].link_bytes_per_s) = (MemoryDisk::new(), link_bytes_per_s);
        region.start(2);
        region.run_until_whole(seconds(60));
        region.assert_got_each_state_once(2);
        region.assert_has_rejoined(2);
    }
}

/// The wait for a state has no limit, so it must not be spent on a sick node that another could replace.
#[test]
fn a_new_member_on_a_very_thin_link_gives_way_to_a_spare_node() {
    let mut region = FullRegion::new(4);
    region.stop(3);
    region.run_until_whole(seconds(5));
    region.nodes[3].link_bytes_per_s = MB / 6;
    region.start(3);
    region.run_for(seconds(1));
    let mut longest = Duration::ZERO;
    let mut last = (region.receipts, region.now);
    for _ in 0..300 {
        region.run_for(50 * STEP);
        last = if region.receipts > last.0 { (region.receipts, region.now) } else { last };
        longest = longest.max(region.now - last.1);
    }
    assert!(region.set_aside.contains(&NodeId(3)), "it was never given a lane");
    assert!(longest < seconds(10), "an append waited for {longest:?}");
}

/// BUG-660. Its requests for the same part passed for progress, so it was waited for for ever.
#[test]
fn a_new_member_that_asks_for_a_state_and_never_gets_it_is_passed_over() {
    for nodes in [3, 4] {
        let (mut region, sick) = (FullRegion::new(nodes), usize::from(nodes) - 1);
        region.stop(sick);
        (region.nodes[sick].disk, region.nodes[sick].loses_bulk) = (MemoryDisk::new(), true);
        region.start(sick);
        let longest = region.longest_wait_in(seconds(40));
        assert!(longest < seconds(2), "with {nodes} nodes an append waited for {longest:?}");
        assert!(region.set_aside.contains(&NodeId(nodes - 1)), "it was never given a lane");
        region.nodes[sick].loses_bulk = false;
        region.run_until_whole(seconds(120));
    }
}

/// BUG-580. It was blamed as it wrote the states, and by its next try the lanes had moved on.
#[test]
fn a_restarted_node_rejoins_though_its_disk_takes_long_over_the_states() {
    let mut region = FullRegion::new(3);
    region.stop(2);
    region.nodes[2].disk_bytes_per_s = 35 * MB;
    region.start(2);
    region.run_until_whole(seconds(20));
    region.assert_got_each_state_once(2);
    region.assert_has_rejoined(2);
    assert_eq!(region.set_aside, BTreeSet::new());
}

/// BUG-361. One state takes a link 3 s, and a disk half a second.
#[test]
fn no_append_waits_while_a_new_member_gets_and_writes_a_large_state() {
    for (nodes, drained) in [(3, None), (4, None), (4, Some(0)), (4, Some(1))] {
        let (mut region, new) = (FullRegion::new(nodes), usize::from(nodes) - 1);
        region.stop(new);
        region.nodes[new].disk = MemoryDisk::new();
        for node in &mut region.nodes {
            (node.link_bytes_per_s, node.disk_bytes_per_s) = (2 * MB, 10 * MB);
        }
        region.start(new);
        drained.into_iter().for_each(|node| region.order(AdminCommand::Drain(NodeId(node))));
        let longest = region.longest_wait_in(seconds(30));
        assert_eq!(longest, Duration::ZERO, "with {nodes} nodes, and {drained:?} drained");
        let (map, wanted) = (region.map(), if nodes == 4 && drained.is_none() { 1 } else { 5 });
        let seats = map.lanes.iter().filter(|it| it.has_node(NodeId(nodes - 1))).count();
        assert_eq!(region.set_aside, BTreeSet::new(), "with {nodes} nodes, and {drained:?} drained");
        assert!(region.is_whole() && seats >= wanted, "it has {seats} seats, with {drained:?} drained");
    }
}

/// BUG-361.
#[test]
fn a_failover_does_not_wait_for_the_spare_node_to_get_a_large_state() {
    let mut region = FullRegion::new(4);
    let placement = region.map().lanes[0].clone();
    region.nodes.iter_mut().for_each(|node| node.link_bytes_per_s = 2 * MB);
    region.nodes[usize::from(placement.head().node.0)].server = None;
    let longest = region.longest_wait_in(seconds(20));
    assert!(longest < seconds(1) && region.is_whole(), "an append waited for {longest:?}");
}

/// BUG-361. The state is in a file, and the changes since are in the log without their entries.
#[test]
fn a_member_that_fetched_its_state_first_finds_it_again_as_it_starts() {
    let mut region = FullRegion::new(3);
    region.stop(2);
    (region.nodes[2].disk, region.nodes[2].link_bytes_per_s) = (MemoryDisk::new(), 10 * MB);
    region.start(2);
    region.run_until_whole(seconds(20));
    assert!(region.nodes[2].server.as_ref().unwrap().store().given_bytes() < MB);
    (0..500).for_each(|_| region.step());
    let states = [0, 2].map(|node| {
        region.start(node);
        let (ctx, replicas) = region.nodes[node].server.as_mut().unwrap().parts();
        replicas[0].log().state_after_tail(ctx).to_bytes()
    });
    assert!(states[0] == states[1]);
}

/// BUG-580.
#[test]
fn a_long_checkpoint_costs_no_node_its_lanes() {
    for node in 0..3 {
        let mut region = FullRegion::new(3);
        region.run_for(seconds(3));
        region.nodes[node].disk_bytes_per_s = 35 * MB;
        let generations = region.generations();
        region.begin_checkpoints();
        region.run_for(seconds(4));
        assert_eq!((region.generations(), region.set_aside), (generations, BTreeSet::new()));
    }
}

/// BUG-1620, if the node heads the lane.
#[test]
fn a_disk_that_hangs_in_a_long_checkpoint_still_loses_its_lanes() {
    for node in 0..3 {
        let mut region = FullRegion::new(3);
        region.run_for(seconds(3));
        region.nodes[usize::from(node)].disk_bytes_per_s = 1000;
        region.begin_checkpoints();
        region.run_for(Duration::from_millis(1500));
        let before = region.receipts;
        region.run_for(Duration::from_millis(500));
        assert!(region.receipts > before && region.set_aside.contains(&NodeId(node)), "node {node}");
    }
}
