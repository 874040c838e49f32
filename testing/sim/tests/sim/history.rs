//! What history's leaving the replica set was for: free moves, sick nodes set aside, and repair from many to many.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::{Duration, UNIX_EPOCH};

use sennit::machine::{Start, Until};
use sennit_checker as history;
use sennit_protocol::messages::Message;
use sennit_sim::{AppendId, Death, Envelope, Limits, Party, ReaderId, SessionId, Shape, Transcript, World};
use sennit_wire::{AdminCommand, Lane, NodeId, Origin, Record, Stream, Time};

const EAST: Origin = Origin(0);
const CENTRAL: Origin = Origin(1);
const LANE: Lane = Lane(0);
const STREAM: Stream = Stream { lane: LANE, origin: EAST };
const SECOND: Duration = Duration::from_secs(1);
const SET_ASIDE: &str = "a slow node was set aside";
const BLAMED: &str = "a member was blamed for holding up its lane";

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// An open loop of appends to each shard in turn. Every one must be acknowledged.
struct Load {
    session: SessionId,
    every: Duration,
    bytes: usize,
    /// Each append has the next shard too.
    is_atomic: bool,
    /// The nodes on which something else takes all the room that they make.
    full: Vec<NodeId>,
    sent: Vec<AppendId>,
    pending: Vec<(AppendId, Time)>,
    /// When each acknowledged append was sent, and how long it took.
    latencies: Vec<(Time, Duration)>,
}

impl Load {
    fn new(world: &mut World, every: Duration, bytes: usize) -> Self {
        let (full, sent, pending, latencies) = Default::default();
        Self {
            session: world.new_session(EAST),
            every,
            bytes,
            is_atomic: false,
            full,
            sent,
            pending,
            latencies,
        }
    }

    fn step(&mut self, world: &mut World) {
        let free_bytes = world.shape().storage.reserve_bytes * 3 / 4;
        self.full.iter().for_each(|node| world.fill_disk(*node, Some(free_bytes)));
        let shard = self.sent.len() as u32 % world.shape().cluster.shards;
        let shards = [shard, (shard + 1) % world.shape().cluster.shards];
        let append = world.append_sized(self.session, &shards[..=self.is_atomic.into()], self.bytes);
        self.sent.push(append);
        self.pending.push((append, world.now()));
        // Looking only once a step would round every latency up to a whole step.
        for _ in 0..20 {
            world.run_for(self.every / 20);
            for (append, sent_at) in
                self.pending.extract_if(.., |(append, _)| world.result(*append).is_some())
            {
                world.result(append).unwrap().expect("no append is refused");
                self.latencies.push((sent_at, world.now() - sent_at));
            }
        }
    }

    fn run_for(&mut self, world: &mut World, duration: Duration) {
        let end = world.now() + duration;
        while world.now() < end {
            self.step(world);
        }
    }

    #[track_caller]
    fn run_until(&mut self, world: &mut World, what: &str, limit: Duration, is_so: impl Fn(&World) -> bool) {
        let end = world.now() + limit;
        while !is_so(world) {
            assert!(world.now() < end, "waited {limit:?} in vain for {what}\n{}", world.status());
            self.step(world);
        }
    }

    fn slowest_since(&self, world: &World, since: Time) -> Duration {
        let waiting = self.pending.iter().map(|(_, sent_at)| (*sent_at, world.now() - *sent_at));
        let all = self.latencies.iter().copied().chain(waiting);
        all.filter(|(sent_at, _)| *sent_at >= since).map(|(_, took)| took).max().expect("some were sent")
    }

    fn p99_since(&self, since: Time) -> Duration {
        let mut times = Vec::from_iter(self.latencies.iter().filter(|it| it.0 >= since).map(|it| it.1));
        times.sort();
        times[times.len() * 99 / 100]
    }
}

/// Counts the bytes that repair copies from now on.
fn count_repaired_bytes(world: &mut World) -> Rc<Cell<u64>> {
    let bytes = Rc::new(Cell::new(0));
    let counted = bytes.clone();
    world.watch(move |it| {
        let records = it.shipment().filter(|_| it.is_backfill()).into_iter().flat_map(|it| it.records);
        counted.set(counted.get() + records.map(|record| record.bytes().len() as u64).sum::<u64>());
    });
    bytes
}

fn has_a_seat(world: &World, node: NodeId) -> bool {
    let mut lanes = world.shape().cluster.layout().all_lanes();
    lanes.any(|lane| world.replicas(world.region_of(node), lane).contains(&node))
}

fn name(world: &World, node: NodeId) -> String {
    world.shape().cluster.nodes().find(|(_, it)| it.id == node).unwrap().1.name.clone()
}

fn holders(world: &World, index: u64) -> Vec<NodeId> {
    let holds = |node: &NodeId| world.server(*node).is_some_and(|it| it.store().holds(STREAM, index..=index));
    world.nodes_of(EAST).into_iter().filter(holds).collect()
}

/// Moves east's first lane off all its members. They are enlisted again before a drain would copy anything.
fn replace_all_members(world: &mut World) {
    let members = world.replicas(EAST, LANE);
    members.iter().for_each(|node| world.order(EAST, AdminCommand::Drain(*node)));
    world.run_until("new members", |world| !world.replicas(EAST, LANE).iter().any(|it| members.contains(it)));
    members.iter().for_each(|node| world.order(EAST, AdminCommand::Enlist(*node)));
    world.run_for(ms(100));
}

fn append(world: &mut World, session: SessionId, count: usize, bytes: usize) -> Vec<AppendId> {
    let one = |_| {
        let append = world.append_sized(session, &[0], bytes);
        world.await_append(append).unwrap();
        append
    };
    (0..count).map(one).collect()
}

#[track_caller]
fn await_read(world: &mut World, reader: ReaderId) -> Vec<AppendId> {
    world.run_until("the end of a read", |world| world.reading(reader).ending.is_some());
    assert_eq!(world.reading(reader).ending, Some(Ok(())));
    world.reading(reader).delivered.clone()
}

#[test]
fn a_move_copies_no_history_and_delays_no_append_for_long() {
    for history_mb in [0, 20] {
        let limits = Limits { node_bytes_per_s: Some(50_000_000), ..Limits::default() };
        let mut world = World::healthy(Shape { limits, ..Shape::of(&[6], 1, 1) });
        let mut load = Load::new(&mut world, ms(2), 64);
        append(&mut world, load.session, 10 * history_mb, 100_000);
        let (copies, began) = (world.count_messages(Envelope::is_backfill), world.now());
        // The head, and each follower.
        for seat in [0, 1, 2, 0] {
            load.run_for(&mut world, SECOND);
            let member = world.replicas(EAST, LANE)[seat];
            world.leave(member);
            load.run_until(&mut world, "its exit", 3 * SECOND, |world| world.server(member).is_none());
            load.run_for(&mut world, SECOND);
            assert!(!has_a_seat(&world, member) && world.replicas(EAST, LANE).len() == 3);
            world.start(member);
        }
        load.run_for(&mut world, 3 * SECOND);
        let slowest = load.slowest_since(&world, began);
        assert!(slowest <= ms(100), "an append took {slowest:?}, with {history_mb} MB of history");
        assert_eq!(copies.count(), 0);
        assert!(world.status().healthy);
        world.finish();
    }
}

#[derive(Clone, Copy, Debug)]
enum Sickness {
    Syncs(Duration),
    Link(Duration),
    FullDisk,
}

impl Sickness {
    fn inflict(self, world: &mut World, load: &mut Load, node: NodeId) {
        match self {
            Self::Syncs(delay) => world.delay_syncs(node, delay),
            Self::Link(delay) => world.delay_link(node, delay),
            Self::FullDisk => load.full.push(node),
        }
    }

    fn cure(world: &mut World, load: &mut Load, node: NodeId) {
        load.full.clear();
        world.delay_syncs(node, Duration::ZERO);
        world.delay_link(node, Duration::ZERO);
        world.fill_disk(node, None);
    }

    /// Tries it on the controller's leader, and on a node that is not.
    fn is_survived(self) {
        for is_leader in [false, true] {
            let mut world = World::healthy(Shape::of(&[6], 6, 6));
            let mut load = Load::new(&mut world, ms(4), 64);
            load.run_for(&mut world, SECOND / 2);
            let warm = world.now();
            load.run_for(&mut world, SECOND / 2);
            let is_victim = |node: &NodeId| (world.leader(EAST) == Some(*node)) == is_leader;
            let sick = world.nodes_of(EAST).into_iter().rfind(is_victim).unwrap();
            let case = format!("{self:?} on n{sick}, which is the leader: {is_leader}");
            let (usual, began) = (load.slowest_since(&world, warm), world.now());

            self.inflict(&mut world, &mut load, sick);
            load.run_until(&mut world, &case, SECOND, |world| !has_a_seat(world, sick));
            while world.now() - began < 8 * SECOND {
                load.run_for(&mut world, ms(100));
                assert!(!has_a_seat(&world, sick), "it is back after {:?}: {case}", world.now() - began);
            }
            let slowest = load.slowest_since(&world, began + SECOND);
            assert!(slowest <= 2 * usual, "an append took {slowest:?}, not {usual:?}: {case}");
            let status = world.status();
            let mut complaints = status.problems.iter().chain(&status.warnings);
            assert!(complaints.any(|it| it.starts_with(&name(&world, sick))), "{case}\n{status}");

            Self::cure(&mut world, &mut load, sick);
            load.run_until(&mut world, &case, 30 * SECOND, |world| has_a_seat(world, sick));
            world.await_health();
            world.finish();
        }
    }
}

#[test]
fn a_node_whose_syncs_take_30_ms_is_set_aside_until_it_is_cured() {
    Sickness::Syncs(ms(30)).is_survived();
}

#[test]
fn a_node_whose_syncs_take_200_ms_is_set_aside_until_it_is_cured() {
    Sickness::Syncs(ms(200)).is_survived();
}

#[test]
fn a_node_whose_syncs_take_a_second_is_set_aside_until_it_is_cured() {
    Sickness::Syncs(SECOND).is_survived();
}

#[test]
fn a_node_with_a_slow_link_is_set_aside_until_it_is_cured() {
    Sickness::Link(ms(20)).is_survived();
}

#[test]
fn a_cured_node_is_taken_back_though_an_fsync_is_slow_now_and_then() {
    let mut world = World::healthy(Shape::of(&[6], 6, 6));
    let (mut load, node) = (Load::new(&mut world, ms(4), 64), NodeId(4));
    load.run_for(&mut world, SECOND);
    world.delay_syncs(node, ms(30));
    load.run_until(&mut world, "setting it aside", SECOND, |world| !has_a_seat(world, node));
    let is_back = (0..10).any(|_| {
        world.delay_syncs(node, ms(30));
        load.run_for(&mut world, ms(260));
        world.delay_syncs(node, Duration::ZERO);
        load.run_for(&mut world, ms(1500));
        has_a_seat(&world, node)
    });
    assert!(is_back, "{}", world.status());
    world.finish();
}

#[test]
fn a_node_with_a_full_disk_has_no_lanes_until_it_has_room() {
    Sickness::FullDisk.is_survived();
}

#[test]
fn no_append_is_refused_while_three_nodes_have_room() {
    let mut world = World::healthy(Shape::of(&[6], 6, 6));
    let mut load = Load::new(&mut world, ms(4), 64);
    load.run_for(&mut world, SECOND);
    let full = world.replicas(EAST, LANE);
    load.full = full.clone();
    load.run_for(&mut world, 4 * SECOND);
    assert!(!full.iter().any(|node| has_a_seat(&world, *node)), "{}", world.status());
    assert_eq!(world.replay(EAST, &[0, 1, 2, 3, 4, 5]).len(), load.sent.len());
    world.finish();
}

#[test]
fn no_atomic_append_is_refused_while_three_nodes_have_room() {
    let mut world = World::healthy(Shape::of(&[6], 6, 6));
    let mut load = Load { is_atomic: true, ..Load::new(&mut world, ms(1), 64) };
    load.run_for(&mut world, SECOND / 2);
    let full = world.replicas(EAST, LANE).into_iter().find(|it| world.leader(EAST) != Some(*it)).unwrap();
    load.full = vec![full];
    // The controller hears of it late, so that some appends meet the full node.
    world.drop_messages(|it| {
        matches!(it.peer(), Some(Message::Control(message)) if format!("{message:?}").contains("disk_full: true"))
    });
    let is_full = |world: &World| world.server(full).unwrap().report().disk.full;
    load.run_until(&mut world, "the node to notice", 2 * SECOND, is_full);
    load.run_for(&mut world, ms(60));
    assert!(has_a_seat(&world, full));
    world.clear_filter();
    load.run_for(&mut world, 2 * SECOND);
    assert!(!has_a_seat(&world, full), "{}", world.status());
    world.finish();
}

#[test]
fn no_node_is_set_aside_when_all_are_slow() {
    let mut world = World::healthy(Shape::of(&[6], 6, 6));
    let mut load = Load::new(&mut world, ms(4), 64);
    load.run_for(&mut world, SECOND);
    world.nodes_of(EAST).into_iter().for_each(|node| world.delay_syncs(node, ms(100)));
    for _ in 0..50 {
        load.run_for(&mut world, ms(100));
        assert!(world.status().nodes.iter().all(|node| !node.set_aside), "{}", world.status());
    }
    world.finish();
}

#[test]
fn no_node_is_set_aside_when_all_are_overloaded() {
    let links = Limits { node_bytes_per_s: Some(2_000_000), ..Limits::default() };
    let disks = Limits { disk_bytes_per_s: Some(2_000_000), ..Limits::default() };
    for limits in [links, disks] {
        Transcript::begin(false);
        let mut world = World::healthy(Shape { limits, ..Shape::of(&[6], 6, 6) });
        // Each node takes half of it, which is half as much again as it can.
        let (mut load, began) = (Load::new(&mut world, ms(1), 6000), world.now());
        for _ in 0..40 {
            load.run_for(&mut world, ms(100));
            let status = world.status();
            assert!(status.nodes.iter().all(|node| !node.set_aside), "{limits:?}\n{status}");
        }
        assert!(load.slowest_since(&world, began) > SECOND, "it was not overloaded");
        assert_eq!(Transcript::times_reached(SET_ASIDE), 0);
        world.finish();
    }
}

/// Offers four seconds at under half of what the region can take, and six at twice that. Returns how many it answered.
fn overload_unevenly(limits: Limits, seed: u64) -> usize {
    const ENTRY_BYTES: usize = 12_000;
    Transcript::begin(false);
    let mut shape = Shape { limits, tuning: Default::default(), ..Shape::of(&[6], 16, 16) };
    shape.storage.segment_bytes = 64 << 20;
    let (mut world, mut random) = (World::healthy(shape), fastrand::Rng::with_seed(seed));
    let (sessions, mut sent) = ([(); 4].map(|()| world.new_session(EAST)), Vec::new());
    for step in 0..5000 {
        for _ in 0..if step < 2000 { 1 } else { 5 } {
            let shard = if random.u8(..4) == 0 { random.u32(..2) } else { random.u32(..16) };
            sent.push(world.append_sized(sessions[step % 4], &[shard], ENTRY_BYTES));
        }
        world.run_for(ms(2));
    }
    let acknowledged = sent.iter().filter(|append| world.result(**append).is_some()).count();
    assert!(acknowledged < sent.len() * 2 / 3, "{limits:?}, seed {seed}: it was not overloaded");
    assert_eq!([SET_ASIDE, BLAMED].map(Transcript::times_reached), [0, 0], "{limits:?}, seed {seed}");
    acknowledged
}

/// A run's rate varies with where the balancer happens to put the hot shards, so there are ten.
#[test]
#[ignore = "long; .ci/run runs it"]
fn nor_is_the_first_node_that_a_skewed_overload_fills() {
    const CAPACITY_BYTES_PER_S: u64 = 8_000_000;
    let links = Limits { node_bytes_per_s: Some(CAPACITY_BYTES_PER_S), ..Limits::default() };
    let disks = Limits { disk_bytes_per_s: Some(CAPACITY_BYTES_PER_S), ..Limits::default() };
    for limits in [links, disks] {
        let acknowledged: Vec<_> = (1..=10).map(|seed| overload_unevenly(limits, seed)).collect();
        assert!(
            acknowledged.iter().all(|it| *it > 2000 + 6 * 900),
            "{limits:?}: only {acknowledged:?} were acknowledged"
        );
    }
}

#[test]
fn a_wiped_or_drained_node_is_rebuilt_from_many_nodes_to_many() {
    for is_drained in [false, true] {
        let mut world = World::healthy(Shape::of(&[9], 24, 24));
        let mut load = Load::new(&mut world, ms(2), 2000);
        load.run_for(&mut world, SECOND);
        let (lost, routes) = (NodeId(4), Rc::new(RefCell::new(BTreeSet::new())));
        let noted = routes.clone();
        world.watch(move |it| {
            if it.is_backfill() && it.shipment().is_some() {
                noted.borrow_mut().insert((it.from, it.to));
            }
        });
        if is_drained {
            world.order(EAST, AdminCommand::Drain(lost));
            let name = name(&world, lost);
            load.run_until(&mut world, "the drain", 5 * SECOND, |world| world.status().is_drained(&name));
        } else {
            world.wipe(lost);
            load.run_for(&mut world, SECOND / 2);
            world.start(lost);
            load.run_for(&mut world, SECOND / 2);
            load.run_until(&mut world, "the repair", 5 * SECOND, |world| world.status().healthy);
        }
        let (sources, targets): (BTreeSet<Party>, BTreeSet<Party>) = routes.take().into_iter().unzip();
        assert!(sources.len() >= 4 && targets.len() >= 4, "from {sources:?} to {targets:?}");
        if is_drained {
            world.destroy(lost);
            world.run_for(SECOND);
            world.order(EAST, AdminCommand::Forget(lost));
        }
        world.await_health();
        assert_eq!(world.replay(EAST, &Vec::from_iter(0..24)).len(), load.sent.len());
        world.finish();
    }
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn a_node_that_returns_is_sent_no_history_and_less_than_doubles_p99() {
    for absence in [SECOND, 60 * SECOND] {
        let mut world = World::healthy(Shape::of(&[6], 12, 12));
        let (mut load, repaired) = (Load::new(&mut world, ms(2), 200), count_repaired_bytes(&mut world));
        load.run_for(&mut world, SECOND);
        let warm = world.now();
        load.run_for(&mut world, 3 * SECOND);
        let (usual, node) = (load.p99_since(warm), world.replicas(EAST, LANE)[0]);
        world.crash(node);
        load.run_for(&mut world, absence);
        let began = world.now();
        world.start(node);
        load.run_until(&mut world, "its lanes", 30 * SECOND, |world| has_a_seat(world, node));
        load.run_for(&mut world, 5 * SECOND);
        let (p99, bytes) = (load.p99_since(began), repaired.get());
        assert!(p99 < 2 * usual, "p99 rose from {usual:?} to {p99:?}, after {absence:?}");
        assert!(bytes == 0 && world.status().healthy, "{bytes} bytes were copied, after {absence:?}");
    }
}

#[test]
fn a_backlog_on_former_members_is_shipped_after_a_split() {
    let mut world = World::healthy(Shape::of(&[9, 3], 1, 1));
    let session = world.new_session(EAST);
    world.isolate(EAST);
    let mut backlog = append(&mut world, session, 50, 1000);
    replace_all_members(&mut world);
    backlog.extend(append(&mut world, session, 50, 1000));
    let members = world.replicas(EAST, LANE);
    assert!(!holders(&world, 25).iter().any(|node| members.contains(node)));

    // A member may fetch the empty records that opened the generations just before its own, once.
    let has_entries = |record: &Record| record.chunks().next().is_some();
    let copies = world.count_messages(move |it| {
        it.is_backfill() && it.shipment().is_some_and(|shipment| shipment.records.iter().any(has_entries))
    });
    let (fetches, fetched_bytes) =
        (world.count_messages(Envelope::is_backfill), count_repaired_bytes(&mut world));
    let reader = world.new_session(CENTRAL);
    let reader = world.read(reader, &[0], Start::Beginning, Until::Forever);
    world.mend_all();
    world.run_at_most(2 * SECOND, |world| world.reading(reader).delivered.len() == backlog.len());
    assert_eq!(world.reading(reader).delivered, backlog);
    assert_eq!(copies.count(), 0);
    assert!(
        fetches.count() <= 3 && fetched_bytes.get() < 1000,
        "more than one pull, its status and its records"
    );
    world.finish();
}

#[test]
fn every_kind_of_reader_follows_history_across_many_moves() {
    let mut world = World::healthy(Shape::of(&[7, 3], 1, 1));
    let (session, mut written, mut times) = (world.new_session(EAST), Vec::new(), Vec::new());
    let follower = world.read(session, &[0], Start::Beginning, Until::Forever);
    let mut bookmarks = Vec::new();
    for _ in 0..8 {
        // The nodes' clocks differ by up to 100 ms.
        world.run_for(ms(200));
        times.push(world.server(NodeId(0)).unwrap().report().wall_ms);
        world.run_for(ms(200));
        written.extend(append(&mut world, session, 10, 64));
        world.run_until("the follower", |world| world.reading(follower).delivered.len() == written.len());
        bookmarks.push(world.saved_bookmark(follower).unwrap());
        replace_all_members(&mut world);
    }
    let tip = world.server(world.replicas(EAST, LANE)[0]).unwrap().store().tip(STREAM).position.index;
    let has_all = |node: &NodeId| world.server(*node).unwrap().store().holds(STREAM, 1..=tip);
    assert!(!world.nodes_of(EAST).iter().any(has_all));
    assert_eq!(world.reading(follower).delivered, written);

    let session = world.new_session(EAST);
    assert_eq!(world.replay(EAST, &[0]), written);
    for (round, (bookmark, time_ms)) in bookmarks.iter().zip(times).enumerate() {
        let reader = world.resume_reading(session, bookmark, Until::End);
        assert_eq!(await_read(&mut world, reader), written[10 * round + 10..]);

        let since = (Start::Time(UNIX_EPOCH + ms(time_ms)), Some(history::Start::Time));
        let reader = world.read_sets(session, vec![0.into()], since, Until::End);
        assert_eq!(await_read(&mut world, reader), written[10 * round..]);

        let count = 10 * round as u64 + 5;
        let last = (Start::Last(count), Some(history::Start::Last { count }));
        let reader = world.read_sets(session, vec![0.into()], last, Until::End);
        assert_eq!(await_read(&mut world, reader), written[written.len() - count as usize..]);
    }
    world.finish();
}

#[test]
fn retention_trims_a_lane_whose_history_is_all_on_former_members() {
    for by_size in [false, true] {
        let mut shape = Shape::of(&[12], 2, 2);
        match by_size {
            true => shape.storage.retain_bytes = Some(512 << 10),
            false => shape.storage.retain_age = Some(5 * SECOND),
        }
        let mut world = World::healthy(shape);
        let session = world.new_session(EAST);
        append(&mut world, session, 100, 2000);
        let last = world.server(world.replicas(EAST, LANE)[0]).unwrap().store().tip(STREAM).position.index;
        replace_all_members(&mut world);
        let (members, former) = (world.replicas(EAST, LANE), holders(&world, last / 2));
        assert!(
            former.len() == 3 && !former.iter().any(|node| members.contains(node)),
            "{former:?}, {members:?}"
        );

        // Only the other lane grows. The `kept` check holds each trim to the lower bound.
        let copies = world.count_messages(Envelope::is_backfill);
        for _ in 0..if by_size { 400 } else { 0 } {
            world.append_sized(session, &[1], 2000);
            world.run_for(ms(2));
        }
        world.run_for(if by_size { 3 * SECOND } else { 8 * SECOND });
        assert_eq!(holders(&world, last), [], "by size: {by_size}");
        assert_eq!(world.replay(EAST, &[0]), []);
        assert_eq!(copies.count(), 0);
        world.finish();
    }
}

#[test]
#[ignore = "takes minutes; .ci/nightly runs it"]
fn ten_thousand_failovers_leave_the_range_map_and_start_up_bounded() {
    const SEGMENT_BYTES: u64 = 256 << 10;
    let (mut shape, mut max_ranges) = (Shape::of(&[5], 1, 1), 0);
    shape.storage.segment_bytes = SEGMENT_BYTES;
    let mut world = World::healthy(shape);
    let (session, mut written, mut samples) = (world.new_session(EAST), Vec::new(), Vec::new());
    for failover in 1..=10_000 {
        // The controller's leader is spared only because an election takes longer to simulate.
        let mut members = world.replicas(EAST, LANE);
        let leader = world.leader(EAST);
        members.retain(|node| Some(*node) != leader);
        let victim = members[failover % members.len()];
        world.crash(victim);
        written.extend(append(&mut world, session, 1, 64));
        world.start(victim);
        world.run_for(ms(30));
        // Ranges are merged only while a lane is whole, and this one would never be.
        if failover % 100 == 0 {
            max_ranges = max_ranges.max(world.status().regions[0].ranges);
            world.outwait(|world| {
                let (status, limit) = (world.status(), 2 * u64::from(world.shape().tuning.max_ranges));
                (!status.healthy || status.regions[0].ranges > limit).then(|| status.to_string())
            });
        }
        if failover % 1000 == 0 {
            let (state_bytes, start_up_bytes) = world.start_up_cost(world.replicas(EAST, LANE)[0], LANE);
            println!("{failover}: {max_ranges} ranges, state {state_bytes} B, start-up {start_up_bytes} B");
            samples.push([std::mem::take(&mut max_ranges), state_bytes, start_up_bytes]);
        }
    }
    let (first, last) = (samples[0], samples[samples.len() - 1]);
    assert!(last[0] <= 2 * first[0] && last[1] <= 2 * first[1], "the map or the state grew: {samples:?}");
    assert!(samples.iter().all(|it| it[2] <= 4 * SEGMENT_BYTES), "start-up reads too much: {samples:?}");
    assert_eq!(world.replay(EAST, &[0]), written);
    world.finish();
}

#[test]
fn status_is_not_healthy_for_a_moment_after_a_former_member_is_wiped() {
    let mut world = World::healthy(Shape::of(&[9], 1, 1));
    let session = world.new_session(EAST);
    append(&mut world, session, 10, 64);
    replace_all_members(&mut world);
    world.await_health();
    let is_idle = |node: &NodeId| !has_a_seat(&world, *node) && world.leader(EAST) != Some(*node);
    let wiped = holders(&world, 5).into_iter().find(is_idle).unwrap();
    world.wipe(wiped);
    world.start(wiped);
    while holders(&world, 5).len() < 3 {
        assert!(!world.status().healthy);
        world.run_for(Duration::from_micros(200));
    }
    world.finish();
}

#[test]
fn a_drain_does_not_count_a_dead_node_for_what_was_written_after_it_left() {
    for phase in (0..500).step_by(100).map(ms) {
        let mut world = World::healthy(Shape::of(&[7], 1, 1));
        let (session, leader) = (world.new_session(EAST), world.leader(EAST).unwrap());
        world.run_for(SECOND + phase);
        let mut members = world.replicas(EAST, LANE);
        members.retain(|node| *node != leader);
        world.watch_status();
        world.kill(members[0], Death::PowerLoss);
        append(&mut world, session, 5, 64);
        world.order(EAST, AdminCommand::Drain(members[1]));
        // The check of `status` judges the drain meanwhile. It cannot end while the dead node's ranges await repair.
        world.run_for(3 * SECOND);
        world.start(members[0]);
        world.outwait(|world| (!world.status().is_drained(&name(world, members[1]))).then(String::new));
        world.run_for(SECOND / 5);
        world.finish();
    }
}
