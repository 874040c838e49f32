//! A client and the three replicas that serve it from the model, across a network that loses,
//! repeats and reorders.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use sennit::machine::{ClientCore, Tuning};
use sennit_wire::*;

use crate::subscriber::Subscriber;
use crate::world::World;

const NODES: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(2)];

enum Message {
    Request(NodeId, Request),
    Response(NodeId, Response),
}

/// A read at a replica. Its seek moves on with each page.
struct Held {
    read: Read,
    until: Time,
    is_answered: bool,
    /// The index after each page that is unconfirmed, and its size.
    sent: Vec<(Index, usize)>,
}

pub struct Region {
    pub client: ClientCore,
    pub origin: Origin,
    pub now: Time,
    /// In percent.
    pub loss: u8,
    pub requests: usize,
    pub served_bytes: usize,
    /// How often a cursor has gone back after looking ahead.
    pub rewinds: usize,
    furthest: BTreeMap<u64, Index>,
    in_flight: Vec<Message>,
    reads: BTreeMap<(NodeId, u64), Held>,
    subscribers: BTreeMap<NodeId, Subscriber>,
    /// Each with the clock that it arrived at.
    ends: Vec<(u64, Stream, Selection, Stamp)>,
}

impl Region {
    pub fn new(world: &mut World, origin: Origin) -> Self {
        let page_bytes = [1, 100, 1000, 1 << 20][world.random.usize(..4)];
        Self::with_page_bytes(world, origin, page_bytes)
    }

    pub fn with_page_bytes(world: &mut World, origin: Origin, page_bytes: usize) -> Self {
        Self::with_tuning(world, origin, Tuning { page_bytes, ..Tuning::default() })
    }

    /// How many cursors have sent a read.
    pub fn cursors(&self) -> usize {
        self.furthest.len()
    }

    pub fn with_tuning(world: &mut World, origin: Origin, tuning: Tuning) -> Self {
        let nodes: Vec<_> = NODES.iter().map(|id| NodeInfo { id: *id, ..NodeInfo::default() }).collect();
        let regions = world
            .origins()
            .map(|origin| sennit_wire::Region { name: format!("r{origin}"), nodes: nodes.clone() });
        let (Layout { shards, stagger, max_entry_bytes, .. }, lanes) =
            (world.layout, world.layout.founding_lanes());
        let cluster = Cluster {
            id: ClusterId(7),
            shards,
            lanes,
            stagger,
            max_entry_bytes,
            authority: None,
            kafka: Default::default(),
            regions: regions.collect(),
        };
        let tuning = Tuning { resend_after: Duration::from_millis(20), ..tuning };
        let (mut client, now) =
            (ClientCore::new(Arc::new(cluster), origin, tuning, world.random.u64(..)), Time(0));
        let lanes = vec![Route { generation: Generation(1), replicas: NODES.into() }; usize::from(lanes) + 1];
        NODES.iter().for_each(|node| client.handle_connected(now, *node));
        let routes = Routes {
            version: (1, 1),
            nodes,
            lanes,
            regions: vec![String::new(); world.sites.len()],
            ..Routes::default()
        };
        client.handle_response(now, NODES[0], Response::Routes(Box::new(routes)));
        client.handle_response(
            now,
            NODES[0],
            Response::Pong { clock: Stamp::ZERO, region_uuid: RegionUuid(1), is_current: true },
        );
        let (loss, furthest, reads) = ([0, 0, 3][world.random.usize(..3)], BTreeMap::new(), BTreeMap::new());
        Self {
            client,
            origin,
            now,
            loss,
            requests: 0,
            served_bytes: 0,
            rewinds: 0,
            furthest,
            in_flight: Vec::new(),
            reads,
            subscribers: BTreeMap::new(),
            ends: Vec::new(),
        }
    }

    /// Lets a little time pass, or as much as it takes for something to happen.
    pub fn step(&mut self, world: &mut World) {
        self.client.advance(self.now);
        while let Some((node, request)) = self.client.poll_request() {
            if let Request::Read(read) = &request {
                let furthest = self.furthest.insert(read.id.cursor, read.seek.from);
                self.rewinds += usize::from(furthest > Some(read.seek.from));
            }
            self.requests += 1;
            self.post(world, || Message::Request(node, request.clone()));
        }
        let is_quiet = self.in_flight.is_empty();
        let next = self.client.wake_at().min(self.now + Duration::from_millis(if is_quiet { 20 } else { 0 }));
        self.now = next.max(self.now + Duration::from_micros(200));
        for message in std::mem::take(&mut self.in_flight) {
            match message {
                _ if world.random.u8(..3) == 0 => self.in_flight.push(message),
                Message::Request(node, request) => self.receive(world, node, request),
                Message::Response(node, response) => self.client.handle_response(self.now, node, response),
            }
        }
        self.serve(world);
    }

    fn post(&mut self, world: &mut World, message: impl Fn() -> Message) {
        for chance in [100 - self.loss, self.loss] {
            if world.random.u8(..100) < chance {
                self.in_flight.push(message());
            }
        }
    }

    fn receive(&mut self, world: &mut World, node: NodeId, request: Request) {
        let local = |lane| Stream { lane, origin: self.origin };
        match request {
            Request::Read(read) => {
                let key = (node, read.id.cursor);
                let until = self.now + Duration::from_secs(2);
                match self.reads.get_mut(&key) {
                    Some(held) if held.read.id.serial > read.id.serial => {}
                    Some(held) if held.read.id == read.id && read.seek.from <= held.read.seek.from => {
                        held.sent.retain(|(next, _)| *next > read.seek.from);
                        held.read = Read { seek: held.read.seek, ..*read };
                        (held.until, held.is_answered) = (until, false);
                    }
                    _ => {
                        _ = self
                            .reads
                            .insert(key, Held { read: *read, until, is_answered: false, sent: vec![] })
                    }
                }
            }
            Request::Subscribe(request) => {
                if let Some(refusal) =
                    self.subscribers.entry(node).or_default().receive(world, self.origin, self.now, *request)
                {
                    self.post(world, || Message::Response(node, refusal.clone()));
                }
            }
            Request::Verify { id, .. } => {
                self.post(world, || Message::Response(node, Response::Verified { id, has_diverged: false }));
            }
            Request::Cutoffs { id, .. } => {
                self.post(world, || {
                    Message::Response(
                        node,
                        Response::Cutoffs {
                            id,
                            cutoffs: Vec::new(),
                            expired: Box::default(),
                            missed: Vec::new(),
                            last_dropped: Box::default(),
                        },
                    )
                });
            }
            Request::Cancel { cursor, .. } => drop(self.reads.remove(&(node, cursor))),
            Request::End { id, lane, .. } if lane == world.layout.epoch_lane() => {
                let response = Response::End {
                    id,
                    stream_state: Box::new(world.stream_state(local(lane))),
                    copies: Vec::new(),
                    signature: None,
                };
                self.post(world, || Message::Response(node, response.clone()));
            }
            Request::End { id, lane, selection } => {
                self.ends.push((id, local(lane), selection, world.log(local(lane)).stream_state.clock));
            }
            Request::AdvanceClock { lane, stamp } => {
                assert_eq!(stamp.origin(), self.origin);
                assert!(
                    world.stream_state(local(stamp.lane())).clock >= stamp,
                    "no lane vouches for {stamp}"
                );
                if stamp > world.log(local(lane)).stream_state.clock {
                    world.commit(local(lane), stamp, ChunksBuilder::default());
                }
            }
            _ => {}
        }
    }

    fn serve(&mut self, world: &mut World) {
        for node in NODES {
            let subscriber = self.subscribers.get_mut(&node);
            if let Some(update) = subscriber.and_then(|it| it.serve(world, self.origin, self.now, self.loss))
            {
                self.post(world, || Message::Response(node, update.clone()));
            }
        }
        for (id, stream, selection, clock) in std::mem::take(&mut self.ends) {
            let log = world.log(stream);
            if log.open_reservations.iter().any(|hold| hold.stamp <= clock && selection.contains(hold.shard))
            {
                self.ends.push((id, stream, selection, clock));
            } else {
                let response = Response::End {
                    id,
                    stream_state: Box::new(log.stream_state),
                    copies: Vec::new(),
                    signature: None,
                };
                self.post(world, || Message::Response(NODES[0], response.clone()));
            }
        }
        for ((node, cursor), mut held) in std::mem::take(&mut self.reads) {
            let is_over = self.now >= held.until;
            let has_room = held.sent.len() < Read::WINDOW_PAGES
                && held.sent.iter().map(|(_, bytes)| bytes).sum::<usize>() < held.read.window_bytes as usize;
            let answer = match world.random.u8(..100) < self.loss {
                _ if !held.sent.is_empty() && !has_room => None,
                true => Some(ReadAnswer::Elsewhere),
                false => self.find(world, node, &held.read, is_over && !held.is_answered),
            };
            let Read { id, seek, need, until, window_bytes, .. } = &mut held.read;
            let mut goes_on = answer.is_none();
            if let Some(ReadAnswer::Page(page)) = &answer {
                self.served_bytes += page.bytes();
                (seek.from, seek.after) = (page.next_after(seek.from), seek.after.max(page.watermark()));
                *need = if page.watermark() >= *need { Stamp::MAX } else { *need };
                held.sent.push((seek.from, page.bytes()));
                (held.is_answered, goes_on) = (true, *window_bytes > 0 && page.watermark() < *until);
            }
            if let Some(answer) = answer {
                self.post(world, || {
                    Message::Response(node, Response::Read { id: *id, answer: answer.clone() })
                });
            }
            if goes_on && !is_over {
                self.reads.insert((node, cursor), held);
            }
        }
    }

    fn find(&self, world: &mut World, node: NodeId, read: &Read, must_answer: bool) -> Option<ReadAnswer> {
        let behind = if node == NODES[0] { 0 } else { world.random.usize(..4) };
        let records = world.records(self.origin, read.stream);
        let trimmed = world.site(self.origin).trimmed.get(&read.stream).copied().unwrap_or_default();
        let records = &records[..records.len().saturating_sub(behind).max(trimmed)];
        let first = records.partition_point(|record| !read.seek.is_reached_by(record.stream_state()));
        let (mut page, mut next) = (Page { from: read.seek.from, ..Page::default() }, first.max(trimmed));
        if first < trimmed {
            let is_lost = |run: ShardChunk| {
                run.shard != Shard::ADMISSIONS
                    && read.selection.contains(run.shard)
                    && run.newest > read.seek.after
            };
            let last = *records[trimmed - 1].stream_state();
            if records[first..trimmed].iter().flat_map(Record::chunks).any(is_lost) {
                return Some(ReadAnswer::Trimmed(Box::new(last)));
            }
            page.trimmed_deps = Some(last.deps);
        }
        let mut bytes = 0;
        while next < records.len() && (next == first.max(trimmed) || bytes < read.max_bytes as usize) {
            for run in records[next]
                .chunks()
                .filter(|run| read.selection == Selection::All || read.selection.contains(run.shard))
            {
                bytes += run.bytes.len();
                page.fragments.insert(page.fragments.len() / 2, Bytes::copy_from_slice(run.bytes));
            }
            next += 1;
        }
        if let Some(through) = records[..next].last().map(Record::header) {
            page.through = through.stream_state;
            page.open_reservations = through
                .open_reservations
                .iter()
                .copied()
                .filter(|hold| read.selection.contains(hold.shard))
                .collect();
        }
        page.at_end = next == records.len();
        let is_enough = page.watermark() >= read.need.min(read.until);
        (bytes > 0 || is_enough || must_answer).then(|| ReadAnswer::Page(Box::new(page)))
    }
}
