//! What a lane's state costs with a table filled to its limit. These count bytes, and never time.
//!
//! The *work* of an encoding is the bytes that it makes afresh. Those that it shares cost the protocol thread nothing.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use sennit_storage::Scratch;
use sennit_wire::{
    Append, AppendId, Body, Cluster, Damage, Encoder, Epoch, Lane, NodeId, Origin, Principal, Request,
    STORE_FORMAT, Sequence, Shard, Stamp, Tag, WRITER_WINDOW, Wire, WriterId, put_batch_entry,
};

use super::process::{Effect, Event, Process, announcement, cluster, member, open, place};
use super::requests::batch;
use crate::config::Tuning;
use crate::lane::log::CatchUpParts;
use crate::messages::ReplicationMessage::{CatchUpPart, CatchUpPartRequest, CommitQuery, Retention};
use crate::messages::{Message, ReplicaMessage, RetentionMessage, TrimScanRequest};
use crate::state::{AppendOutcome, Change, ClusterMap, LaneState, Member, TagChange, TagLog};
use crate::timeouts::TICK;

const ME: Principal = Principal(0x1234_5678_9abc_def0);

/// Sixteen lanes then take a few tens of milliseconds.
const MAX_WORK_BYTES: usize = 1 << 20;

pub struct Filler {
    pub state: LaneState,
    ticks: u64,
    random: fastrand::Rng,
}

impl Filler {
    pub fn new() -> Self {
        Self { state: LaneState::default(), ticks: 0, random: fastrand::Rng::with_seed(1) }
    }

    fn apply(&mut self, change: Change) {
        self.state.apply(change, &Tuning::default());
    }

    fn stamp(&mut self) -> Stamp {
        self.ticks += 1;
        Stamp::new(Epoch(1 << 24), self.ticks, Lane(0), Origin(0))
    }

    fn append(&mut self, writer: WriterId, serial: u64, confirmed: u64, number: u64) {
        let id = AppendId { writer, sequence: Sequence::Atomics, serial };
        let (append, stamp) = (Append { id, confirmed, number, ..batch(0, 0) }, self.stamp());
        self.apply(Change::RecordOutcome(AppendOutcome::new(ME, &append, stamp, None)));
    }

    /// Each leaves so many receipts unconfirmed.
    fn writers(mut self, count: usize, receipts: u64) -> Self {
        for _ in 0..count {
            let writer = WriterId { key: self.random.u64(..), incarnation: 0 };
            (0..receipts).for_each(|serial| self.append(writer, serial, 0, 0));
        }
        self
    }

    /// Each makes so many atomic appends. Their numbers begin at a time in nanoseconds, and rise by up to `gap`.
    pub fn names(mut self, count: usize, atomics: u64, gap: u64) -> Self {
        for _ in 0..count {
            let (writer, mut number) = (WriterId { key: self.random.u64(..), incarnation: 1 }, 1 << 60);
            self.apply(Change::Fence { name: (ME, writer.key), incarnation: 1 });
            for serial in 0..atomics {
                number += self.random.u64(1..=gap);
                self.append(writer, serial, serial, number);
            }
        }
        self
    }
}

fn pieces(state: &LaneState) -> Vec<Bytes> {
    let mut out = Encoder::default();
    out.versioned(STORE_FORMAT, |out| state.encode(out));
    out.drain().collect()
}

/// What it takes to encode a clone of a state that was encoded before, and has not changed.
fn encoding_work(state: &LaneState) -> usize {
    let first = pieces(state);
    let known: BTreeSet<_> = first.iter().map(|piece| piece.as_ptr()).collect();
    pieces(&state.clone()).iter().filter(|piece| !known.contains(&piece.as_ptr())).map(Bytes::len).sum()
}

/// The most that it takes to encode the state, to clone it, or to decode it.
fn work(state: &LaneState) -> usize {
    let whole = state.to_versioned_bytes(STORE_FORMAT);
    let decoded = pieces(&LaneState::from_versioned_bytes(whole.clone()).unwrap());
    let unpacked = decoded.iter().filter(|piece| !whole.as_ptr_range().contains(&piece.as_ptr()));
    encoding_work(state).max(unpacked.map(Bytes::len).sum())
}

/// Also as an upgraded node finds it.
fn assert_is_little_work(state: &LaneState) {
    let old = state.to_bytes();
    let upgraded = LaneState::from_bytes(old.clone()).unwrap();
    assert!(upgraded.to_bytes() == old);
    for work in [work(state), work(&upgraded)] {
        assert!(work <= MAX_WORK_BYTES, "it takes {work} bytes of work");
    }
}

#[test]
fn a_full_table_of_writers_is_little_work() {
    assert_is_little_work(&Filler::new().writers(81_920, 1).state);
}

#[test]
fn a_table_of_more_busy_writers_than_can_stay_open_is_little_work() {
    let mut filler = Filler::new();
    let keys = Vec::from_iter((0..30_000).map(|_| filler.random.u64(..)));
    for serial in 0..3 {
        keys.iter().for_each(|&key| filler.append(WriterId { key, incarnation: 0 }, serial, serial, 0));
    }
    assert_is_little_work(&filler.state);
}

#[test]
fn a_full_table_of_receipts_is_little_work() {
    assert_is_little_work(&Filler::new().writers(319, WRITER_WINDOW).state);
    assert_is_little_work(&Filler::new().writers(81_000, 16).state);
}

#[test]
fn a_full_table_of_names_is_little_work() {
    assert_is_little_work(&Filler::new().names(65_536, 3, 1000).state);
}

#[test]
fn many_names_with_all_of_their_numbers_are_little_work() {
    assert_is_little_work(&Filler::new().names(600, WRITER_WINDOW, 1000).state);
}

#[test]
fn numbers_that_rise_evenly_take_no_room() {
    let bytes = Filler::new().names(100, WRITER_WINDOW, 1).state.to_versioned_bytes(STORE_FORMAT).len();
    assert!(bytes <= 100 * 200, "{bytes} bytes");
}

#[test]
fn a_full_queue_of_tags_is_little_work() {
    let (mut filler, capacity) = (Filler::new(), Tuning::default().remembered_tags);
    for _ in 0..capacity + 1000 {
        let (tags, stamp) =
            (smallvec::smallvec![Tag { shard: Shard(0), hash: filler.random.u64(..) }], filler.stamp());
        filler.apply(Change::Tags(TagChange::Write { tags, stamp, capacity }));
    }
    assert_is_little_work(&filler.state);
}

/// Lanes whose first head wrote a full state to its disk in the oldest format, and was then restarted.
struct FullLane {
    nodes: Vec<Process>,
    lanes: u16,
    map: ClusterMap,
    queue: VecDeque<(u16, Event)>,
    largest_message_bytes: usize,
    parts: usize,
    /// In a hundred: how many offers, parts and requests for parts are lost, and how many are repeated or overtaken.
    faults: u32,
    /// What node 0 has sent, if its link is thin. It keeps messages in order.
    link: VecDeque<(u16, Event)>,
    /// How many ticks a part takes on that link.
    part_ticks: u32,
    is_next_part_repeated: bool,
    /// Whether the head named a laggard as a part arrived over that link. A controller would then begin again.
    was_blamed: bool,
    random: fastrand::Rng,
}

impl FullLane {
    fn new(filler: Filler, faults: u32) -> Self {
        Self::with_lanes(filler, faults, 1)
    }

    fn with_lanes(filler: Filler, faults: u32, lanes: u16) -> Self {
        let cluster = Cluster { shards: 1 << 17, ..cluster(3, lanes) };
        let start = |node| Process::start(&cluster, member(node, 0), Default::default()).0;
        let (nodes, map, queue) = ((0..3).map(start).collect(), ClusterMap::default(), VecDeque::new());
        let mut lane = Self {
            nodes,
            lanes,
            map,
            queue,
            largest_message_bytes: 0,
            parts: 0,
            faults,
            link: VecDeque::new(),
            part_ticks: 0,
            is_next_part_repeated: false,
            was_blamed: false,
            random: filler.random,
        };
        lane.place(vec![member(0, 0)]);

        let disk = lane.nodes[0].disk.clone();
        let (mut store, _) = open(&cluster, NodeId(0), &disk);
        store.checkpoint((0..lanes).map(|it| (Lane(it), Bytes::new())).collect());
        let (ctx, replicas) = lane.nodes[0].server.parts();
        for log in replicas.iter().take(lanes.into()).map(|replica| replica.log()) {
            let LaneState { dedup, retention, .. } = filler.state.clone();
            let state = LaneState { dedup, retention, ..log.state.clone() };
            store.install(log.lane, *ctx.tip(log.lane), state.to_bytes());
        }
        while let Some(job) = store.poll_job() {
            store.handle_done(job.run(&disk, &mut Scratch::default())).unwrap();
        }
        lane.nodes[0] = Process::start(&cluster, member(0, 1), disk).0;
        lane
    }

    fn state(&mut self, node: usize) -> &LaneState {
        &self.nodes[node].server.parts().1[0].log().state
    }

    /// Returns once the new generation has committed a record.
    fn place(&mut self, members: Vec<Member>) {
        let head = usize::from(members[0].node.0);
        let lanes = 0..self.lanes;
        lanes.clone().for_each(|lane| place(&mut self.map, Lane(lane), members.clone()));
        self.queue.extend((0..3).map(|node| (node, announcement(&self.map))));
        for _ in 0..1000 {
            self.settle();
            while let Some((node, event)) = self.link.pop_front() {
                let is_part = matches!(&event, Event::Peer(_, message) if has_part(message));
                for _ in 0..self.part_ticks * u32::from(is_part) {
                    self.queue.extend((0..3).map(|node| (node, Event::Wait(TICK))));
                    self.settle();
                }
                self.happen(node, event);
                self.settle();
                let (ctx, replicas) = self.nodes[head].server.parts();
                self.was_blamed |= is_part && !replicas[0].status(ctx, true).laggards.is_empty();
            }
            let generation = self.map.lanes[0].generation();
            let ctx = self.nodes[head].server.parts().0;
            if lanes.clone().all(|lane| ctx.tip(Lane(lane)).position.generation == generation) {
                self.map.lanes.iter_mut().for_each(|placement| placement.confirm(generation));
                return;
            }
            self.queue.extend((0..3).map(|node| (node, Event::Wait(TICK))));
        }
        panic!("the generation never opened");
    }

    fn settle(&mut self) {
        while let Some((node, event)) = self.queue.pop_front() {
            self.happen(node, event);
        }
    }

    fn happen(&mut self, node: u16, event: Event) {
        for effect in self.nodes[usize::from(node)].step(event) {
            let Effect::Send(to, message @ Message::Replica(..)) = effect else { continue };
            let bytes = message.to_versioned_rope(STORE_FORMAT).len();
            self.largest_message_bytes = self.largest_message_bytes.max(bytes);
            let is_of_parts = matches!(
                &message,
                Message::Replica(_, ReplicaMessage { body: CatchUpPart(_) | CatchUpPartRequest { .. }, .. })
            );
            let is_part = has_part(&message);
            self.parts += usize::from(is_part);
            let delivery = (to.0, Event::Peer(NodeId(node), message));
            if node == 0 && self.part_ticks > 0 {
                if is_part && std::mem::take(&mut self.is_next_part_repeated) {
                    self.link.push_back(delivery.clone());
                }
                self.link.push_back(delivery);
                continue;
            }
            if is_of_parts && self.random.u32(..100) < self.faults {
                self.queue.push_front(delivery.clone());
            }
            if !is_of_parts || self.random.u32(..100) >= self.faults {
                self.queue.push_back(delivery);
            }
        }
        if self.nodes[usize::from(node)].has_jobs() {
            self.queue.push_back((node, Event::Sync));
        }
    }
}

fn has_part(message: &Message) -> bool {
    matches!(message, Message::Replica(_, ReplicaMessage { body: CatchUpPart(part), .. }) if !part.bytes.is_empty())
}

/// A follower joins the lanes over a thin link. Checks that the head sends it each part once.
fn assert_no_part_is_sent_twice(lanes: u16, part_ticks: u32, is_first_repeated: bool) -> FullLane {
    let filler = Filler::new().names(600, WRITER_WINDOW, 1 << 30);
    let parts = filler.state.to_versioned_rope(STORE_FORMAT).len().div_ceil(1 << 20);
    let mut lane = FullLane::with_lanes(filler, 0, lanes);
    (lane.part_ticks, lane.is_next_part_repeated) = (part_ticks, is_first_repeated);
    lane.place(vec![member(0, 1), member(1, 0)]);
    assert_eq!(lane.parts, parts * usize::from(lanes));
    lane
}

/// BUG-520. A repeat of a part asked for the next one again, and so on to the end.
#[test]
fn one_repeated_part_causes_no_more_on_a_thin_link() {
    assert_no_part_is_sent_twice(1, 8, true);
}

/// BUG-520. A part that waits behind those of other lanes is not lost.
#[test]
fn lanes_that_catch_up_together_get_each_part_once() {
    assert!(!assert_no_part_is_sent_twice(8, 2, false).was_blamed);
}

/// BUG-522. After `MAX_TRANSFER_WAIT` the member was blamed, and the next generation's transfers began from nothing.
#[test]
fn a_member_is_waited_for_while_its_parts_arrive() {
    assert!(!assert_no_part_is_sent_twice(8, 6, false).was_blamed, "it was blamed while parts arrived");
}

#[test]
fn a_new_head_and_a_new_follower_get_a_large_state_in_small_messages() {
    for faults in [0, 30] {
        let filler = Filler::new().names(600, WRITER_WINDOW, 1 << 30);
        let (table, bytes) =
            (filler.state.dedup.to_bytes(), filler.state.to_versioned_rope(STORE_FORMAT).len());
        let mut lane = FullLane::new(filler, faults);
        lane.place(vec![member(1, 0), member(2, 0)]);
        assert!((1..3).all(|node| lane.state(node).dedup.to_bytes() == table));
        assert!(lane.largest_message_bytes <= 2 << 20, "a message had {} bytes", lane.largest_message_bytes);
        assert!(faults > 0 || lane.parts == 2 * bytes.div_ceil(1 << 20), "{} parts were sent", lane.parts);
    }
}

/// Appends wait while a checkpoint or a new member's state is written, and a lane waits while that state is sent.
#[test]
#[ignore = "open bug: BUG-361"]
#[should_panic(expected = "bytes became")]
fn open_bug_a_checkpoint_does_not_grow_with_the_numbers_of_named_writers() {
    let bytes =
        |names| Filler::new().names(names, WRITER_WINDOW, 1000).state.to_versioned_rope(STORE_FORMAT).len();
    let (few, many) = (bytes(300), bytes(1200));
    assert!(many < few + MAX_WORK_BYTES, "{few} bytes became {many}");
}

#[test]
#[ignore = "open bug: BUG-361"]
#[should_panic(expected = "the checkpoint has")]
fn open_bug_a_checkpoint_does_not_grow_with_writers_and_their_receipts() {
    let bytes = Filler::new().writers(81_000, 16).state.to_versioned_rope(STORE_FORMAT).len();
    assert!(bytes <= 2 * MAX_WORK_BYTES, "the checkpoint has {bytes} bytes");
}

/// With a sixteenth of the shards of a full catalogue.
fn state_of_many_shards() -> LaneState {
    let mut filler = Filler::new();
    let shards: BTreeMap<_, _> = (0..640_000).map(|shard| (Shard(shard), filler.stamp())).collect();
    filler.state.tags = TagLog::having_forgotten(shards.clone());
    filler.state.retention.raise_explicit_cutoffs([(Origin(0), shards.into_iter().collect())].into());
    filler.state
}

#[test]
fn shards_that_have_not_changed_are_little_work_for_a_checkpoint() {
    let work = encoding_work(&state_of_many_shards());
    assert!(work <= MAX_WORK_BYTES, "it takes {work} bytes of work");
}

/// A new member used to decode every row.
#[test]
fn tables_with_a_row_for_each_shard_are_little_work() {
    assert_is_little_work(&state_of_many_shards());
}

#[test]
fn a_former_member_learns_of_many_shards_cutoffs_in_small_messages() {
    for faults in [0, 30] {
        let filler = Filler { state: state_of_many_shards(), ..Filler::new() };
        let mut lane = FullLane::new(filler, faults);
        lane.place(vec![member(1, 0), member(2, 0)]);
        // The controller says that the new generation is active.
        lane.map.version.number += 1;
        lane.queue.extend((0..3).map(|node| (node, announcement(&lane.map))));
        lane.settle();
        assert!(!lane.nodes[0].server.is_verified(Lane(0)));
        // It holds none of the lane's records, so it would not ask by itself.
        let query = ReplicaMessage { generation: lane.map.lanes[0].generation(), body: CommitQuery };
        for _ in 0..500 {
            if !lane.nodes[0].server.is_verified(Lane(0)) {
                lane.queue.push_back((1, Event::Peer(NodeId(0), Message::Replica(Lane(0), query.clone()))));
            }
            lane.queue.extend((0..3).map(|node| (node, Event::Wait(TICK))));
            lane.settle();
        }
        assert!(lane.nodes[0].server.is_verified(Lane(0)));
        assert!(lane.largest_message_bytes <= 2 << 20, "a message had {} bytes", lane.largest_message_bytes);
    }
}

#[test]
fn a_holder_sends_a_trim_of_many_shards_in_small_messages() {
    const SHARDS: u64 = 100_000;
    let mut lane = FullLane::new(Filler::new(), 0);
    lane.place(vec![member(0, 1), member(1, 0)]);
    lane.map.version.number += 1;
    lane.queue.extend((0..3).map(|node| (node, announcement(&lane.map))));
    for serial in 0..SHARDS / 500 {
        let mut entries = Vec::new();
        (0..500).for_each(|it| put_batch_entry(&mut entries, Shard(500 * serial + it), b"x"));
        let append = Append { confirmed: serial, body: Body::Batch(entries.into()), ..batch(0, serial) };
        lane.queue.push_back((0, Event::Request(Request::Append(append))));
        lane.queue.extend((0..3).map(|node| (node, Event::Wait(TICK))));
        lane.settle();
    }
    // The follower hears of the last commit.
    for _ in 0..20 {
        lane.queue.extend((0..3).map(|node| (node, Event::Wait(TICK))));
        lane.settle();
    }
    let ctx = lane.nodes[1].server.parts().0;
    assert_eq!(ctx.store.tip(ctx.local(Lane(0))).entries, SHARDS);
    // It joined by taking the state, and so lacks the first records.
    let stream = ctx.local(Lane(0));
    let lost =
        ctx.store.gaps(stream).map(|gap| Damage { stream, first: *gap.start(), last: *gap.end() }).collect();
    assert!(lane.nodes[1].server.is_verified(Lane(0)));
    let generation = lane.map.lanes[0].generation();
    let scan = TrimScanRequest {
        origin: Origin(0),
        trimmed: 0,
        stamp: Stamp::end_of(Epoch(1 << 30)),
        deps: None,
        lost,
    };
    // The test takes the head's part, and asks again as a head does.
    let (mut parts, mut asked, mut whole) = (CatchUpParts::default(), VecDeque::new(), None);
    for _ in 0..20 {
        let body =
            asked.pop_front().unwrap_or_else(|| Retention(RetentionMessage::TrimScan(scan.clone().into())));
        let message = Message::Replica(Lane(0), ReplicaMessage { generation, body });
        for effect in lane.nodes[1].step(Event::Peer(NodeId(0), message)) {
            let Effect::Send(_, Message::Replica(_, ReplicaMessage { body, .. })) = effect else { continue };
            assert!(body.to_versioned_rope(STORE_FORMAT).len() <= MAX_WORK_BYTES + 100);
            let CatchUpPart(part) = body else { continue };
            match parts.handle_part(lane.nodes[0].server.parts().0, NodeId(1), part) {
                Some(Retention(RetentionMessage::TrimScanned(_, trim))) => whole = Some(trim),
                request => asked.extend(request),
            }
        }
        lane.queue.extend([(1, Event::Wait(TICK)), (1, Event::Sync)]);
        lane.settle();
    }
    assert!(whole.expect("the trim arrived").shards().map(|(shard, _)| shard.0).eq(0..SHARDS));
}
