//! Two small regions of real servers, each with a busy client, whose traffic can be tampered with.

use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use fastrand::Rng;
use sennit::machine::{
    ClientCore, FindDeps, Follow, GatherReports, OpenReader, OpenWriter, Pending, PendingOp, ReaderCore,
    SessionState, Start, Until,
};
use sennit_protocol::{Config, ConnectionId, Input, Now, Output, PeerMessage, Server, SigningKey, Tuning};
use sennit_storage::{Identity, MemoryDisk, Options, Scratch, Store};
use sennit_wire::{
    AdminCommand, BootId, Cluster, ClusterId, NodeId, NodeInfo, Origin, PEER_VERSION, Principal, Region,
    RegionSettings, Request, Response, Shard, Time,
};

const ROUND: Duration = Duration::from_millis(10);

pub fn file() -> Cluster {
    let node = |id: u16| NodeInfo {
        id: NodeId(id),
        name: format!("node-{id}"),
        address: format!("127.0.0.1:700{id}"),
        ..NodeInfo::default()
    };
    let region = |name: &str, ids: &[u16]| Region {
        name: name.into(),
        nodes: ids.iter().copied().map(node).collect(),
    };
    let regions = vec![region("east", &[0, 1]), region("far", &[2])];
    Cluster {
        id: ClusterId(7),
        shards: 6,
        lanes: 2,
        stagger: 0,
        max_entry_bytes: 1000,
        authority: None,
        kafka: Default::default(),
        regions,
    }
}

/// Small segments and no cache, so that checkpoints, indexes, trims and reads from disk all happen.
pub fn open(node: u16, disk: &MemoryDisk) -> Option<(Store, sennit_storage::Recovered)> {
    let identity = Identity {
        cluster: file().id,
        node: NodeId(node),
        origin: Origin(node as u8 / 2),
        layout: file().layout(),
    };
    let options = Options { segment_bytes: 128 << 10, cache_bytes: 0, ..Options::default() };
    Store::open(disk, identity, options, node.into(), 0).ok()
}

/// Sees all traffic, and may change what clients get.
pub trait Tap {
    fn peer(&mut self, _: &PeerMessage) {}

    fn request(&mut self, _to: NodeId, _: &Request) {}

    fn response(&mut self, response: Response) -> Option<Response> {
        Some(response)
    }
}

impl Tap for () {}

pub struct Rig {
    pub nodes: Vec<(Server, MemoryDisk)>,
    pub users: Vec<User>,
    pub now: Now,
    scratch: Scratch,
}

impl Rig {
    /// Returns once both regions have acknowledged something.
    pub fn start(seed: u64, tap: &mut impl Tap) -> Self {
        let now = Now { time: Time(0), wall_ms: 0 };
        let mut rig = Self { nodes: Vec::new(), users: Vec::new(), now, scratch: Scratch::default() };
        for node in 0..3 {
            let (disk, tuning) =
                (MemoryDisk::new(), Tuning { replicas: 2, remembered: 64, ..Tuning::default() });
            let (store, recovered) = open(node, &disk).expect("an empty disk opens");
            let spare_signing_key = Some(SigningKey::new(node.into()));
            let config = Config {
                cluster: file(),
                node: NodeId(node),
                tuning,
                spare_signing_key,
                folder: Default::default(),
            };
            let server = Server::new(config, BootId(u64::from(node) + 1), store, recovered, now);
            let mut server = server.expect("an empty disk has no state");
            for command in [AdminCommand::Finalize(PEER_VERSION), AdminCommand::Found] {
                let request = Request::Admin { id: 0, command };
                server
                    .handle(now, Input::Request { from: ConnectionId(0), principal: Principal(0), request });
            }
            rig.nodes.push((server, disk));
        }
        rig.replace_users(seed);
        rig.await_acknowledgements(tap);
        let settings =
            Box::new(RegionSettings { revision: 1, retain_bytes: Some(1 << 20), ..Default::default() });
        for (server, _) in &mut rig.nodes {
            let request = Request::SetSettings { id: 0, settings: settings.clone(), is_bucket_copied: false };
            tap.request(NodeId(0), &request);
            server
                .handle(rig.now, Input::Request { from: ConnectionId(0), principal: Principal(0), request });
        }
        rig
    }

    pub fn replace_users(&mut self, seed: u64) {
        self.users = [0, 1].map(|origin| User::new(Origin(origin), seed.wrapping_add(origin.into()))).into();
        for (node, (server, _)) in (0..).zip(&mut self.nodes) {
            server.handle(self.now, Input::Disconnected(ConnectionId(0)));
            server.handle(self.now, Input::Connected(ConnectionId(0)));
            self.users[usize::from(node / 2)].client.handle_connected(self.now.time, NodeId(node));
        }
    }

    pub fn await_acknowledgements(&mut self, tap: &mut impl Tap) {
        self.users.iter_mut().for_each(|user| user.acknowledged = 0);
        for _ in 0..1000 {
            self.round(tap);
            if self.users.iter().all(|user| user.acknowledged >= 5) {
                return;
            }
        }
        panic!("an honest client's appends are not being acknowledged");
    }

    pub fn round(&mut self, tap: &mut impl Tap) {
        self.now = Now { time: self.now.time + ROUND, wall_ms: self.now.wall_ms + ROUND.as_millis() as u64 };
        let (now, mut inputs) = (self.now, Vec::new());
        for user in &mut self.users {
            user.act(now.time);
            while let Some((to, request)) = user.client.poll_request() {
                tap.request(to, &request);
                inputs.push((to, Input::Request { from: ConnectionId(0), principal: Principal(0), request }));
            }
        }
        for _ in 0..6 {
            self.deliver(&mut inputs);
            for (from, (server, disk)) in (0..).map(NodeId).zip(&mut self.nodes) {
                server.advance(now);
                while let Some(output) = server.poll_output() {
                    match output {
                        Output::Peer { to, message } => {
                            tap.peer(&message);
                            inputs.push((to, Input::Peer { from, message }));
                        }
                        Output::Response { to: ConnectionId(0), response } => {
                            let client = &mut self.users[usize::from(from.0 / 2)].client;
                            tap.response(response)
                                .into_iter()
                                .for_each(|it| client.handle_response(now.time, from, it));
                        }
                        Output::Disk(job) => {
                            inputs.push((from, Input::Disk(job.run(disk, &mut self.scratch))))
                        }
                        Output::Bucket(_) => unreachable!("it has no bucket"),
                        Output::Halt(failure) => panic!("{failure}"),
                        Output::Response { .. } | Output::Meet(..) | Output::ReadRegions | Output::Left => {}
                    }
                }
            }
        }
        self.deliver(&mut inputs);
    }

    fn deliver(&mut self, inputs: &mut Vec<(NodeId, Input)>) {
        for (to, input) in inputs.drain(..) {
            if let Some((server, _)) = self.nodes.get_mut(usize::from(to.0)) {
                server.handle(self.now, input);
            }
        }
    }
}

/// A step of some job of a client's. It returns whether the job goes on.
type Job = Box<dyn FnMut(&mut ClientCore, Time) -> bool>;

/// A client that does a little of everything.
pub struct User {
    pub client: ClientCore,
    pub session: SessionState,
    pub readers: Vec<ReaderCore>,
    opening: Vec<PendingOp<OpenReader>>,
    pending: Vec<Pending>,
    jobs: Vec<Job>,
    acknowledged: u32,
    random: Rng,
}

impl User {
    fn new(origin: Origin, seed: u64) -> Self {
        let timeout = Duration::from_secs(2);
        let tuning =
            sennit::machine::Tuning { timeout, reader_bytes: 2000, page_bytes: 300, ..Default::default() };
        let client = ClientCore::new(Arc::new(file()), origin, tuning, seed);
        let (readers, opening, pending, jobs) = Default::default();
        Self {
            session: client.session(),
            client,
            readers,
            opening,
            pending,
            jobs,
            acknowledged: 0,
            random: Rng::with_seed(seed),
        }
    }

    fn act(&mut self, now: Time) {
        self.begin_something(now);
        let client = &mut self.client;
        client.advance(now);
        self.pending.retain_mut(|it| {
            it.try_result().inspect(|result| self.acknowledged += u32::from(result.is_ok())).is_none()
        });
        self.jobs.retain_mut(|job| job(client, now));
        self.opening
            .retain_mut(|it| it.poll(client, now).map(|reader| self.readers.extend(reader)).is_none());
        self.readers.retain_mut(|reader| {
            loop {
                match reader.poll(client, now) {
                    Poll::Ready(Some(Ok(_))) => {}
                    other => return other.is_pending(),
                }
            }
        });
        if self.readers.len() > 4 {
            client.close(self.readers.remove(0).mailbox());
        }
    }

    fn begin_something(&mut self, now: Time) {
        let Self { client, session, random, .. } = self;
        let shards: Vec<_> = (0..6).filter(|shard| *shard == 1 || random.bool()).map(Shard::from).collect();
        let (data, key) = (vec![b'x'; random.usize(..40)], random.bool().then(|| client.new_key()));
        self.pending.extend(client.submit(now, session, Shard::from(random.u32(..6)), &data));
        match random.u8(..12) {
            0..=3 => match key {
                Some(key) => drop(client.submit_keyed(now, session, &key, &shards, &data)),
                None => self.pending.extend(client.submit_atomic(now, session, &shards, &data)),
            },
            4..=6 => {
                let start = if random.bool() { Start::End } else { Start::Oldest };
                let until = if random.bool() { Until::End } else { Until::Forever };
                self.opening.push(client.begin(now, OpenReader::new(session, shards, start, until)));
            }
            7 => self.jobs.push(job(client.begin(now, Follow::new(session, session.context())))),
            8 => self.jobs.push(job(client.begin(now, OpenWriter::new("billing")))),
            9 => self.jobs.push(job(client.begin(now, FindDeps::new(client.after())))),
            10 => self.jobs.push(job(client.begin(now, GatherReports::default()))),
            _ => {}
        }
    }
}

fn job(mut running: PendingOp<impl sennit::machine::Operation + 'static>) -> Job {
    Box::new(move |client, now| running.poll(client, now).is_none())
}
