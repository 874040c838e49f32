//! One real server on a disk in memory. Nothing happens to it, not even time, but by an [`Event`].

use std::time::Duration;

use bytes::Bytes;
use sennit_storage::{
    Answer, Found, Identity, Job, MemoryDisk, Options, Query, Recovered, Scratch, Store, Want,
};
use sennit_wire::{
    BootId, Cluster, ClusterId, Index, Lane, NodeId, NodeInfo, Origin, Position, Principal, Record, Region,
    RegionUuid, Request, Response, Seek, Time, Wire,
};

use crate::config::{Config, Tuning};
use crate::messages::{ConnectionId, ControlMessage, Input, Message, Now, Output, PeerMessage};
use crate::server::Server;
use crate::state::{ClusterMap, Member, Placement};

#[derive(Clone, Debug)]
pub enum Event {
    Peer(NodeId, Message),
    Request(Request),
    /// Everything written so far reaches the disk.
    Sync,
    Wait(Duration),
    /// It asks for the lane's state, as it would if the range map gave it some history to copy.
    Repair(Lane),
}

#[derive(Clone, Debug)]
pub enum Effect {
    Commit(Commit),
    Send(NodeId, Message),
    Respond(Response),
}

/// A replica's belief that its lane is committed up to `tip`.
#[derive(Clone, Debug, Wire)]
pub struct Commit {
    pub lane: Lane,
    pub tip: Position,
    /// The records since its last, unless it leapt or restarted.
    pub records: Vec<Record>,
    pub state: Bytes,
}

/// One region, with two shards to a lane.
pub fn cluster(nodes: u16, lanes: u16) -> Cluster {
    let node = |id| NodeInfo { id: NodeId(id), ..NodeInfo::default() };
    let regions = vec![Region { name: "east".into(), nodes: (0..nodes).map(node).collect() }];
    Cluster {
        id: ClusterId(1),
        shards: 2 * u32::from(lanes),
        lanes,
        stagger: 0,
        max_entry_bytes: 100,
        authority: None,
        kafka: Default::default(),
        regions,
    }
}

/// The node as it is after so many restarts.
pub fn member(node: u16, restarts: u8) -> Member {
    Member { node: NodeId(node), boot_id: BootId(100 * u64::from(node) + u64::from(restarts) + 1) }
}

/// Gives the lane its next generation, or its first, as a controller would.
pub fn place(map: &mut ClusterMap, lane: Lane, members: Vec<Member>) {
    let base = map.base();
    map.version.number += 1;
    map.region_uuids.0[Origin(0)] = RegionUuid(1);
    match map.lanes.get_mut(usize::from(lane.0)) {
        Some(placement) => placement.reconfigure(base, members),
        None => {
            let nodes: Vec<_> = members.iter().map(|member| member.node).collect();
            map.lanes.push(Placement::first(base, members, nodes.into_iter()));
        }
    }
}

pub fn announcement(map: &ClusterMap) -> Event {
    Event::Peer(NodeId(0), Message::Control(ControlMessage::Map(Box::new(map.clone()))))
}

pub fn open(cluster: &Cluster, node: NodeId, disk: &MemoryDisk) -> (Store, Recovered) {
    let identity = Identity { cluster: cluster.id, node, origin: Origin(0), layout: cluster.layout() };
    Store::open(disk, identity, Options::default(), 0, 0).unwrap()
}

pub struct Process {
    pub server: Server,
    /// Only what is synced, so a crash loses all the rest.
    pub disk: MemoryDisk,
    now: Now,
    jobs: Vec<Job>,
    tips: Vec<Index>,
}

impl Process {
    pub fn start(cluster: &Cluster, me: Member, disk: MemoryDisk) -> (Self, Vec<Effect>) {
        Self::start_with(cluster, Tuning::default(), me, disk)
    }

    pub fn start_with(
        cluster: &Cluster,
        tuning: Tuning,
        me: Member,
        disk: MemoryDisk,
    ) -> (Self, Vec<Effect>) {
        let (store, recovered) = open(cluster, me.node, &disk);
        // A third tag evicts the first.
        let tuning = Tuning { round: Duration::ZERO, remembered_tags: 2, ..tuning };
        let (config, now) = (
            Config {
                cluster: cluster.clone(),
                node: me.node,
                tuning,
                spare_signing_key: None,
                folder: Default::default(),
            },
            Now { time: Time(0), wall_ms: 0 },
        );
        let mut server = Server::new(config, me.boot_id, store, recovered, now).expect("the state decodes");
        server.waive_lease();
        let mut process = Self { server, disk, now, jobs: Vec::new(), tips: vec![0; cluster.lanes.into()] };
        let effects = process.step(Event::Sync);
        (process, effects)
    }

    pub fn step(&mut self, event: Event) -> Vec<Effect> {
        match event {
            Event::Peer(from, message) => self.server.handle(
                self.now,
                Input::Peer {
                    from,
                    message: PeerMessage {
                        version: sennit_wire::PEER_VERSION,
                        region_uuid: RegionUuid(1),
                        timing: Default::default(),
                        stamp: None,
                        wire_bytes: 0,
                        message,
                    },
                },
            ),
            Event::Request(request) => self
                .server
                .handle(self.now, Input::Request { from: ConnectionId(1), principal: Principal(0), request }),
            Event::Sync => {
                while let Some(job) = self.jobs.pop().or_else(|| self.server.parts().0.store.poll_job()) {
                    self.server.handle(self.now, Input::Disk(job.run(&self.disk, &mut Scratch::default())));
                }
            }
            Event::Wait(duration) => self.now.time = self.now.time + duration,
            Event::Repair(lane) => {
                let (ctx, replicas) = self.server.parts();
                replicas[usize::from(lane.0)].request_state(ctx);
            }
        }
        self.server.advance(self.now);
        let mut effects: Vec<_> =
            (0..self.tips.len() as u16).filter_map(|lane| self.new_commit(Lane(lane))).collect();
        while let Some(output) = self.server.poll_output() {
            match output {
                Output::Peer { to, message: PeerMessage { message: Message::Lanes(parts), .. } } => {
                    effects.extend(parts.into_iter().map(|part| Effect::Send(to, part.into())))
                }
                Output::Peer { to, message } => effects.push(Effect::Send(to, message.message)),
                Output::Response { response, .. } => effects.push(Effect::Respond(response)),
                Output::Disk(job) => self.jobs.push(job),
                Output::Bucket(_) => unreachable!("it has no bucket"),
                Output::Halt(failure) => panic!("{failure}"),
                Output::Meet(..) | Output::ReadRegions | Output::Left => {}
            }
        }
        effects
    }

    /// Hands the server a request without ending the round.
    pub fn request_as(&mut self, principal: u64, connection: u64, request: Request) {
        let (from, principal) = (ConnectionId(connection), Principal(principal));
        self.server.handle(self.now, Input::Request { from, principal, request });
    }

    pub fn has_jobs(&self) -> bool {
        !self.jobs.is_empty()
    }

    fn new_commit(&mut self, lane: Lane) -> Option<Effect> {
        let (ctx, replicas) = self.server.parts();
        let tip = ctx.tip(lane).position;
        let before = std::mem::replace(&mut self.tips[usize::from(lane.0)], tip.index);
        if before == tip.index {
            return None;
        }
        let (seek, want) = (Seek { from: before + 1, ..Seek::default() }, Want::Records { until: tip.index });
        let records = match ctx.store.find(Query {
            stream: ctx.local(lane),
            seek,
            want,
            max_bytes: u32::MAX,
            last_epoch: None,
        }) {
            Found::Now(Answer::Records(records)) => records,
            _ => Vec::new(),
        };
        Some(Effect::Commit(Commit {
            lane,
            tip,
            records,
            state: replicas[usize::from(lane.0)].log().state.to_bytes(),
        }))
    }
}

#[test]
fn a_state_that_passes_its_checksum_and_does_not_decode_is_a_start_up_error() {
    let (cluster, me, disk) = (cluster(1, 1), member(0, 0), MemoryDisk::new());
    let (mut store, _) = open(&cluster, me.node, &disk);
    store.checkpoint(vec![(Lane(0), Bytes::from_static(b"\xff"))]);
    while let Some(job) = store.poll_job() {
        store.handle_done(job.run(&disk, &mut Scratch::default())).unwrap();
    }
    let (store, recovered) = open(&cluster, me.node, &disk);
    let config = Config {
        cluster,
        node: me.node,
        tuning: Tuning::default(),
        spare_signing_key: None,
        folder: Default::default(),
    };
    let started = Server::new(config, me.boot_id, store, recovered, Now { time: Time(0), wall_ms: 0 });
    assert!(matches!(started, Err(sennit_storage::OpenError::State(Lane(0)))));
}
