//! Full links, disks and CPUs. Time is simulated, so each figure here is the same on every machine.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::time::Duration;

use sennit::{Start, Until};
use sennit_protocol::messages::ReplicationMessage;
use sennit_sim::{AppendId, CpuCost, Limits, Party, SessionId, Shape, World};
use sennit_wire::{Lane, Origin, ReadAnswer, Response};

const EAST: Origin = Origin(0);
const FAR: Origin = Origin(1);
const MB: u64 = 1_000_000;
const ENTRY_BYTES: usize = 4_000;

fn world_with(region_sizes: &[u16], lanes: u16, limits: Limits) -> World {
    World::healthy(Shape { limits, ..Shape::of(region_sizes, lanes, lanes.into()) })
}

/// Has four clients append 2 MB to one shard at once. Returns the MB/s at which it is acknowledged.
fn flat_out_mb_per_s(world: &mut World) -> f64 {
    let sessions = [(); 4].map(|()| world.new_session(EAST));
    world.run_for(Duration::from_millis(100));
    let began = world.now();
    let appends =
        Vec::from_iter((0..500).map(|turn| world.append_sized(sessions[turn % 4], &[0], ENTRY_BYTES)));
    appends.iter().for_each(|append| _ = world.await_append(*append).unwrap());
    (appends.len() * ENTRY_BYTES) as f64 / 1e6 / (world.now() - began).as_secs_f64()
}

#[track_caller]
fn assert_held_to(mb_per_s: f64, limits: Limits) -> World {
    let mut world = world_with(&[3], 1, limits);
    let reached = flat_out_mb_per_s(&mut world);
    assert!((0.7 * mb_per_s..=mb_per_s).contains(&reached), "{reached} MB/s");
    world
}

#[test]
fn one_shard_outgrows_one_connection() {
    let limits =
        Limits { node_bytes_per_s: Some(60 * MB), connection_bytes_per_s: Some(4 * MB), ..Limits::default() };
    let mut world = World::healthy(Shape { limits, ..Shape::of(&[3, 3], 1, 1) });
    let (session, replicas) = (world.new_session(EAST), world.replicas(EAST, Lane(0)));
    let reading = world.new_session(FAR);
    let reader = world.read(reading, &[0], Start::Oldest, Until::Forever);
    // 20 MB a second through one client, and to one reader in another region.
    for _ in 0..6000 {
        world.append_sized(session, &[0], 20_000);
        world.run_for(Duration::from_millis(1));
    }
    let behind = 6000 - world.reading(reader).delivered.len();
    assert!(behind < 200, "the reader is {behind} ms behind");
    assert_eq!(world.replicas(EAST, Lane(0)), replicas);
    world.await_health();
    world.finish();
}

#[test]
fn a_burst_on_one_shard_widens_its_streams_and_costs_no_failover() {
    for mb in [1, 4, 8] {
        let connection_bytes_per_s = Some(mb * MB);
        let limits = Limits { node_bytes_per_s: Some(60 * MB), connection_bytes_per_s, ..Limits::default() };
        let mut world = world_with(&[3], 1, limits);
        let replicas = world.replicas(EAST, Lane(0));
        let connections = flat_out_mb_per_s(&mut world) / mb as f64;
        assert!((1.5..=8.0).contains(&connections), "{connections} connections' worth of {mb} MB/s");
        assert_eq!(world.replicas(EAST, Lane(0)), replicas);
        world.finish();
    }
}

#[test]
fn a_quiet_head_sends_every_byte_twice() {
    let world = assert_held_to(4.0, Limits { node_bytes_per_s: Some(8 * MB), ..Limits::default() });
    assert!(world.sent_bytes(world.replicas(EAST, Lane(0))[0]) > 4 * MB);
    world.finish();
}

#[test]
fn a_hot_shards_replicas_share_its_sending() {
    let limits = Limits { node_bytes_per_s: Some(60 * MB), ..Limits::default() };
    let mut world = World::healthy(Shape { limits, ..Shape::of(&[3, 3, 3], 1, 1) });
    let session = world.new_session(EAST);
    // 20 MB a second, of which 0.2 sent the head's four times.
    for _ in 0..1500 {
        world.append_sized(session, &[0], 20_000);
        world.run_for(Duration::from_millis(1));
    }
    world.await_health();
    let busiest = world.all_nodes().map(|node| world.sent_bytes(node)).max().unwrap();
    assert!(busiest < 48 * MB, "a node sent {busiest} bytes for 30 MB of entries");
    world.finish();
}

#[test]
fn records_are_relayed_only_while_a_follower_heads_less_than_their_head() {
    let mut world = world_with(&[3], 3, Limits::default());
    let session = world.new_session(EAST);
    let heads = [0, 1, 2].map(|lane| Party::Node(world.replicas(EAST, Lane(lane))[0]));
    assert!(heads[0] != heads[1] && heads[1] != heads[2] && heads[2] != heads[0]);
    let relayed = world.count_messages(move |it| match it.replication() {
        Some((Lane(lane @ 0..3), ReplicationMessage::Replicate(..))) => it.from != heads[usize::from(lane)],
        _ => false,
    });
    // Each of the shards takes 12 MB a second. The first 300 ms are for the rates to be measured.
    let mut relayed_with = |shards: &[u32]| {
        let mut before = 0;
        for _ in 0..2 {
            before = relayed.count();
            for _ in 0..300 {
                shards.iter().for_each(|shard| _ = world.append_sized(session, &[*shard], 12_000));
                world.run_for(Duration::from_millis(1));
            }
        }
        relayed.count() - before
    };
    assert_eq!(relayed_with(&[0, 1, 2]), 0);
    assert!(relayed_with(&[0, 1]) > 50);
    world.finish();
}

#[test]
fn a_shard_is_held_to_its_disks_bandwidth() {
    assert_held_to(4.0, Limits { disk_bytes_per_s: Some(4 * MB), ..Limits::default() }).finish();
}

#[test]
fn a_shard_is_held_to_what_its_heads_cpu_can_send() {
    // The head sends 8.2 MB/s at most, to two followers.
    let cpu = CpuCost { per_kib: Duration::from_micros(125), ..CpuCost::SERVER };
    assert_held_to(4.1, Limits { cpu, ..Limits::default() }).finish();
}

#[test]
fn the_tails_of_a_hot_shard_spread_over_its_replicas() {
    // Each tail draws its replica, so thirty of them are sometimes uneven.
    let runs = Vec::from_iter((1..=4).map(bytes_sent_with_thirty_tails));
    let sent = [0, 1, 2].map(|place| runs.iter().map(|run| run[place]).sum::<u64>());
    assert!(sent.iter().all(|bytes| *bytes < sent.iter().sum::<u64>() / 2), "{runs:?}");
}

/// By each replica, the head first.
fn bytes_sent_with_thirty_tails(seed: u64) -> Vec<u64> {
    let limits = Limits { node_bytes_per_s: Some(60 * MB), ..Limits::default() };
    let mut world = World::new(Shape { limits, ..Shape::of(&[3], 1, 1) }, seed);
    world.await_health();
    let (writer, sessions) = (world.new_session(EAST), [(); 30].map(|()| world.new_session(EAST)));
    let tails = sessions.map(|session| world.read(session, &[0], Start::Oldest, Until::Forever));
    let mut slowest = Duration::ZERO;
    for count in 1..=100 {
        let began = world.now();
        world.append_sized(writer, &[0], ENTRY_BYTES);
        world.run_until("delivery", |it| tails.iter().all(|tail| it.reading(*tail).delivered.len() == count));
        slowest = slowest.max(world.now() - began);
        world.run_for(Duration::from_millis(23));
    }
    let sent = Vec::from_iter(world.replicas(EAST, Lane(0)).into_iter().map(|node| world.sent_bytes(node)));
    assert!(slowest < Duration::from_millis(10), "a follower's tail waited {slowest:?}");
    world.finish();
    sent
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn replays_take_what_appends_leave_of_a_link() {
    const ENTRIES: usize = 5000;
    let limits = Limits { node_bytes_per_s: Some(20 * MB), ..Limits::default() };
    let mut world = world_with(&[3], 1, limits);
    let writer = world.new_session(EAST);
    let append = |world: &mut World| {
        let (began, append) = (world.now(), world.append_sized(writer, &[0], ENTRY_BYTES));
        world.await_append(append).unwrap();
        world.now() - began
    };
    (0..ENTRIES).for_each(|_| _ = append(&mut world));
    let (began, sessions) = (world.now(), [(); 12].map(|()| world.new_session(EAST)));
    let replays = sessions.map(|session| world.read(session, &[0], Start::Beginning, Until::End));
    let mut waits = Vec::new();
    while replays.iter().any(|replay| world.reading(*replay).ending.is_none()) {
        waits.push(append(&mut world));
        world.run_for(Duration::from_millis(2));
    }
    waits.sort();
    let (p90, took) = (waits[waits.len() * 9 / 10], world.now() - began);
    println!(
        "append p50 {:?}, p90 {p90:?}, slowest {:?}; the replays took {took:?}",
        waits[waits.len() / 2],
        waits.last()
    );
    // Each replay picks its replica at random, so the busiest replica's link sets the time.
    let served =
        world.nodes_of(EAST).into_iter().map(|it| world.server(it).unwrap().report().totals.read_bytes);
    let (served, one_replay) = (Vec::from_iter(served), (ENTRIES * ENTRY_BYTES) as u64);
    let (busiest, all) = (*served.iter().max().unwrap(), served.iter().sum::<u64>());
    assert!(all < 13 * one_replay, "pages were sent again, which would raise the limit too: {served:?}");
    assert!(busiest < 11 * one_replay, "the replays did not spread");
    let at_full_rate = Duration::from_secs_f64(busiest as f64 / (20 * MB) as f64);
    assert!(took < at_full_rate.mul_f64(1.15), "the replays took {took:?}, and not {at_full_rate:?}");
    world.finish();
    assert!(p90 < Duration::from_millis(20), "the p90 of appends was {p90:?}");
}

/// BUG-3581. A window of pages is on its way when the replica sends the last, and each of them brings a renewal.
#[test]
fn the_last_pages_of_a_replay_are_sent_once() {
    let mut world = world_with(&[3], 1, Limits { node_bytes_per_s: Some(20 * MB), ..Limits::default() });
    let session = world.new_session(EAST);
    for _ in 0..500 {
        let append = world.append_sized(session, &[0], ENTRY_BYTES);
        world.await_append(append).unwrap();
    }
    let sent = RefCell::new(BTreeSet::new());
    let repeats = world.count_messages(move |it| match it.response() {
        Some(Response::Read { id, answer: ReadAnswer::Page(page) }) if page.bytes() > 0 => {
            !sent.borrow_mut().insert((id.cursor, id.serial, page.through.position.index))
        }
        _ => false,
    });
    assert_eq!(world.replay(EAST, &[0]).len(), 500);
    world.run_for(Duration::from_secs(1));
    assert_eq!(repeats.count(), 0);
}

/// Steady appends in two regions, and a reader of every shard in far.
struct Load {
    sessions: [SessionId; 2],
    reader: sennit_sim::ReaderId,
    seen: usize,
    turn: u32,
    /// Far's own appends that the reader has yet to get, and when each began.
    awaited: Vec<(AppendId, sennit_wire::Time)>,
}

impl Load {
    const SHARDS: u32 = 6;
    const INTERVAL: Duration = Duration::from_millis(5);

    fn start(world: &mut World) -> Self {
        let (sessions, reading) =
            ([EAST, FAR].map(|region| world.new_session(region)), world.new_session(FAR));
        let reader = world.read(reading, &Vec::from_iter(0..Self::SHARDS), Start::Oldest, Until::Forever);
        Self { sessions, reader, seen: 0, turn: 0, awaited: Vec::new() }
    }

    /// Returns the longest that one of far's appends took to reach far's reader.
    fn run_for(&mut self, world: &mut World, duration: Duration) -> Duration {
        let (end, mut longest) = (world.now() + duration, Duration::ZERO);
        while world.now() < end {
            self.turn += 1;
            let [_, local] =
                self.sessions.map(|it| world.append_sized(it, &[self.turn % Self::SHARDS], ENTRY_BYTES));
            self.awaited.push((local, world.now()));
            world.run_for(Self::INTERVAL);
            longest = longest.max(world.now() - self.awaited[0].1);
            let delivered = &world.reading(self.reader).delivered;
            self.awaited.retain(|(append, _)| !delivered[self.seen..].contains(append));
            self.seen = delivered.len();
        }
        longest
    }
}

/// The longest local delivery before a split of 4 s, and after its heal.
fn local_delivery_around_a_split(limits: Limits) -> [Duration; 2] {
    local_delivery_around_a_split_in(world_with(&[3, 3], Load::SHARDS as u16, limits))
}

fn local_delivery_around_a_split_in(mut world: World) -> [Duration; 2] {
    let mut load = Load::start(&mut world);
    load.run_for(&mut world, Duration::from_secs(1));
    let before = load.run_for(&mut world, Duration::from_secs(1));
    world.isolate(FAR);
    load.run_for(&mut world, Duration::from_secs(4));
    world.mend_all();
    let after = load.run_for(&mut world, Duration::from_secs(5));
    world.await_health();
    world.finish();
    [before, after]
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn a_catch_up_delays_no_local_delivery_unless_the_links_are_full() {
    let [_, unlimited] = local_delivery_around_a_split(Limits::default());
    let [before, after] =
        local_delivery_around_a_split(Limits { node_bytes_per_s: Some(3 * MB), ..Limits::default() });
    println!("local delivery: {before:?} before, {after:?} after, and {unlimited:?} after without limits");
    assert!(before.max(unlimited) < Duration::from_millis(100));
}

/// BUG-395.
#[test]
fn a_catch_up_on_full_links_pauses_for_local_delivery() {
    let limits = Limits { node_bytes_per_s: Some(3 * MB), ..Limits::default() };
    let shape = Shape { limits, ..Shape::of(&[3, 3], Load::SHARDS as u16, Load::SHARDS) };
    let mut delays = [1, 2, 3, 4, 5, 6, 7, 8].map(|seed| {
        let mut world = World::new(shape.clone(), seed);
        world.await_health();
        local_delivery_around_a_split_in(world)[1]
    });
    delays.sort();
    assert!(delays[3] < Duration::from_millis(300) && delays[7] < Duration::from_millis(600), "{delays:?}");
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn a_catch_up_on_full_links_stalls_local_delivery_in_no_seed() {
    let limits = Limits { node_bytes_per_s: Some(3 * MB), ..Limits::default() };
    let shape = Shape { limits, ..Shape::of(&[3, 3], Load::SHARDS as u16, Load::SHARDS) };
    for seed in 1..=32 {
        let mut world = World::new(shape.clone(), seed);
        world.await_health();
        let [_, after] = local_delivery_around_a_split_in(world);
        assert!(after < Duration::from_millis(300), "a local delivery took {after:?} in seed {seed}");
    }
}

#[test]
fn a_lane_opens_though_its_uncommitted_records_take_longer_than_a_failure_timeout_to_send() {
    let limits = Limits { node_bytes_per_s: Some(10 * MB), ..Limits::default() };
    let mut shape = Shape { limits, ..Shape::of(&[3], 1, 1) };
    (shape.tuning.min_replicas, shape.tuning.failure_timeout) = (3, Duration::from_millis(100));
    let mut world = World::healthy(shape);
    let (session, replicas) = (world.new_session(EAST), world.replicas(EAST, Lane(0)));
    // One follower misses two large records, which every later generation must send it.
    let (follower, began) = (Party::Node(replicas[2]), world.now());
    world.drop_messages(move |it| it.to == follower && it.replication().is_some());
    let appends = [(); 2].map(|()| world.append_sized(session, &[0], 1 << 20));
    world.run_for(Duration::from_secs(1));
    world.clear_filter();
    appends.into_iter().for_each(|append| _ = world.await_append(append).unwrap());
    assert!(world.now() - began < Duration::from_secs(10));
    world.finish();
}

#[test]
fn a_reader_on_a_slow_link_is_not_sent_its_backlog_again_and_again() {
    const ENTRIES: u32 = 1200;
    let limits = Limits { connection_bytes_per_s: Some(MB / 4), ..Limits::default() };
    let mut world = world_with(&[3], 12, limits);
    let session = world.new_session(EAST);
    for turn in 0..ENTRIES {
        world.append_sized(session, &[turn % 12], 40_000);
        world.run_for(Duration::from_millis(20));
    }
    world.await_health();
    let sent_bytes = |world: &World| world.all_nodes().map(|node| world.sent_bytes(node)).sum::<u64>();
    let (before, reading) = (sent_bytes(&world), world.new_session(EAST));
    let reader = world.read(reading, &Vec::from_iter(0..12), Start::Oldest, Until::Forever);
    // It has 48 MB to read, on three streams of 2 MB/s.
    world.run_for(Duration::from_secs(12));
    let (delivered, sent_mb) = (world.reading(reader).delivered.len(), (sent_bytes(&world) - before) / MB);
    assert!(delivered == ENTRIES as usize && sent_mb < 60, "{delivered} entries for {sent_mb} MB");
    world.finish();
}

#[test]
fn a_page_that_is_slow_to_cross_is_not_asked_for_again() {
    let limits = Limits { connection_bytes_per_s: Some(MB / 4), ..Limits::default() };
    let mut shape = Shape { limits, ..Shape::of(&[3], 1, 1) };
    shape.client.resend_after = Duration::from_millis(20);
    let mut world = World::healthy(shape);
    let session = world.new_session(EAST);
    let appends = [(); 8].map(|()| {
        let append = world.append_sized(session, &[0], 100_000);
        world.await_append(append).unwrap();
        append
    });
    let is_large = |answer: &ReadAnswer| matches!(answer, ReadAnswer::Page(page) if page.bytes() > 100_000);
    let pages = world.count_messages(
        move |it| matches!(it.response(), Some(Response::Read { answer, .. }) if is_large(answer)),
    );
    assert_eq!(world.replay(EAST, &[0]), appends);
    world.run_for(Duration::from_secs(5));
    assert!(pages.count() <= appends.len(), "{} pages", pages.count());
}

/// BUG-1400.
#[test]
fn a_read_that_is_turned_away_does_not_wait_behind_that_nodes_other_pages() {
    let mut world = World::healthy(Shape::of(&[3], 1, 2));
    let session = world.new_session(EAST);
    world.append_in_turn(session, 1, 1);
    world.read(session, &[0], Start::Oldest, Until::Forever);
    let large = world.append_sized(session, &[0], 100_000);
    world.await_append(large).unwrap();
    world.run_for(Duration::from_millis(20));

    let is_for_entries = |it: &ReadAnswer| matches!(it, ReadAnswer::Page(page) if page.bytes() > 0);
    world.filter(move |it| match it.response() {
        Some(Response::Read { answer, .. }) if is_for_entries(answer) => sennit_sim::Fate::Hold,
        _ => sennit_sim::Fate::Deliver,
    });
    let reader = world.read(session, &[1], Start::Beginning, Until::Forever);
    world.run_until("a page", |world| !world.held().is_empty());
    world.clear_filter();
    for mut envelope in world.take_held() {
        if let sennit_sim::Message::Response(_, Response::Read { answer, .. }) = &mut envelope.message {
            *answer = ReadAnswer::Elsewhere;
        }
        world.deliver(envelope);
    }
    world.run_for(Duration::from_millis(100));
    assert_eq!(world.reading(reader).delivered.len(), 1);
}
