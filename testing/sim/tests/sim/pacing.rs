//! Promise 9: a backlog takes the bandwidth that appends leave, and appends do not wait for it.

use std::time::Duration;

use sennit::{Start, Until};
use sennit_sim::{AppendId, Limits, SessionId, Shape, World};
use sennit_wire::{Origin, Time};

const EAST: Origin = Origin(0);
const FAR: Origin = Origin(1);
const LANES: u32 = 6;
const LOCAL_BYTES: usize = 4000;
const LOCAL_EVERY: Duration = Duration::from_millis(2);

/// Every node's delay is drawn afresh so often, with this mean.
#[derive(Clone, Copy, Debug)]
struct Jitter {
    mean: Duration,
    every: Duration,
}

impl Jitter {
    fn quick(mean_ms: u64) -> Self {
        Self { mean: Duration::from_millis(mean_ms), every: Duration::from_millis(20) }
    }
}

/// Far's own appends, and the jitter.
struct Foreground {
    session: SessionId,
    jitter: Jitter,
    random: fastrand::Rng,
    turn: u32,
    awaited: Vec<(AppendId, Time)>,
    waits: Vec<Duration>,
}

impl Foreground {
    fn step(&mut self, world: &mut World) {
        if self.turn.is_multiple_of((self.jitter.every.as_millis() / LOCAL_EVERY.as_millis()) as u32) {
            for node in Vec::from_iter(world.all_nodes()) {
                world.delay_link(node, self.jitter.mean.mul_f64(-(1.0 - self.random.f64()).ln()));
            }
        }
        self.turn += 1;
        self.awaited.push((world.append_sized(self.session, &[self.turn % LANES], LOCAL_BYTES), world.now()));
        let end = world.now() + LOCAL_EVERY;
        while world.step(end) {
            let done = self.awaited.extract_if(.., |(append, _)| world.result(*append).is_some());
            self.waits.extend(done.map(|(_, began)| world.now() - began));
        }
    }

    fn take_p99(&mut self) -> Duration {
        let mut waits = std::mem::take(&mut self.waits);
        waits.sort();
        waits[waits.len() * 99 / 100]
    }
}

/// Returns the share of `bytes_per_s`, less the appends', at which a backlog of four seconds' worth drains once it has begun
/// to flow. Also how many times as long far's appends then take, at p99.
fn drain(limits: Limits, bytes_per_s: u64, jitter: Jitter, seed: u64) -> (f64, f64) {
    const ENTRY_BYTES: u64 = 20_000;
    let mut shape = Shape { limits, ..Shape::of(&[3, 3], LANES as u16, LANES + 1) };
    // Appends then have a p99 of about 10 ms with no catch-up.
    (shape.disk_job, shape.storage.compact_after) = (Duration::from_millis(5), None);
    let mut world = World::new(shape, seed);
    world.await_health();
    let [writer, session] = [EAST, FAR].map(|region| world.new_session(region));
    let reader = world.read(session, &[LANES], Start::Oldest, Until::Forever);
    world.isolate(FAR);
    world.append_in_turn(writer, LANES, 1);
    let entries = 4 * bytes_per_s / ENTRY_BYTES;
    for turn in 0..entries as u32 {
        world.append_sized(writer, &[turn % LANES], ENTRY_BYTES as usize);
        world.run_for(Duration::from_secs(20) / entries as u32);
    }
    world.append_in_turn(writer, LANES, 1);

    let random = fastrand::Rng::with_seed(seed);
    let mut load = Foreground { session, jitter, random, turn: 0, awaited: Vec::new(), waits: Vec::new() };
    (0..1000).for_each(|_| load.step(&mut world));
    let before = load.take_p99();
    world.mend_all();
    let healed = world.now();
    let [began, ended] = [1, 2].map(|count| {
        while world.reading(reader).delivered.len() < count && world.now() - healed < Duration::from_secs(20)
        {
            load.step(&mut world);
        }
        world.now()
    });
    let (during, took) = (load.take_p99(), ended - began);
    let spare_bytes_per_s = bytes_per_s as f64 - LOCAL_BYTES as f64 / LOCAL_EVERY.as_secs_f64();
    let share = (entries * ENTRY_BYTES) as f64 / took.as_secs_f64() / spare_bytes_per_s;
    println!("{jitter:?}, seed {seed}: {share:.2} of the spare bandwidth; p99 {before:?}, then {during:?}");
    assert!(began - healed < Duration::from_secs(1), "it began to flow after {:?}", began - healed);
    (share, during.div_duration_f64(before))
}

const BYTES_PER_S: u64 = 50_000_000;

fn through_links(jitter: Jitter) -> [(f64, f64); 3] {
    let limits = Limits { node_bytes_per_s: Some(BYTES_PER_S), ..Limits::default() };
    [1, 2, 3].map(|seed| drain(limits, BYTES_PER_S, jitter, seed))
}

fn through_disks() -> [(f64, f64); 3] {
    let limits = Limits { disk_bytes_per_s: Some(BYTES_PER_S), ..Limits::default() };
    [1, 2, 3].map(|seed| drain(limits, BYTES_PER_S, Jitter::quick(0), seed))
}

fn assert_takes(least_share: f64, runs: [(f64, f64); 3]) {
    assert!(runs.iter().all(|(share, _)| *share >= least_share), "the backlog was slow: {runs:.2?}");
}

fn assert_spares_appends(runs: [(f64, f64); 3]) {
    assert!(runs.iter().all(|(_, slowdown)| *slowdown < 2.0), "append p99 doubled: {runs:.2?}");
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn a_backlog_takes_most_of_the_spare_bandwidth_with_no_jitter() {
    assert_takes(0.7, through_links(Jitter::quick(0)));
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn a_backlog_takes_most_of_the_spare_bandwidth_with_one_millisecond_of_jitter() {
    let runs = through_links(Jitter::quick(1));
    assert_takes(0.7, runs);
    assert_spares_appends(runs);
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn a_backlog_takes_most_of_the_spare_bandwidth_with_five_milliseconds_of_jitter() {
    let runs = through_links(Jitter::quick(5));
    assert_takes(0.7, runs);
    assert_spares_appends(runs);
}

#[test]
#[ignore = "open bug: BUG-1121"]
#[should_panic(expected = "the backlog was slow")]
fn open_bug_a_backlog_takes_most_of_the_spare_bandwidth_though_delays_change_each_second() {
    assert_takes(0.7, through_links(Jitter { every: Duration::from_secs(1), ..Jitter::quick(5) }));
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn a_backlog_takes_half_of_a_slow_disk() {
    let runs = through_disks();
    assert_takes(0.5, runs);
    assert_spares_appends(runs);
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn a_backlog_on_quiet_links_less_than_doubles_append_p99() {
    assert_spares_appends(through_links(Jitter::quick(0)));
}

/// One lane's records are held up, so that all of 60 MB becomes admissible at once.
#[test]
fn local_entries_come_between_the_parts_of_a_backlog() {
    assert_backlog_comes_in_parts(|_, _| {});
}

/// BUG-3582.
#[test]
fn they_do_so_though_its_own_lane_has_since_copied_a_new_epoch() {
    assert_backlog_comes_in_parts(|world, writer| {
        world.append(writer, &[1]);
        world.run_for(Duration::from_secs(1));
    });
}

/// It has more readers, and must admit faster. Its parts still leave room for local entries.
#[test]
#[ignore = "long; .ci/run runs it"]
fn a_large_region_admits_a_backlog_in_larger_parts() {
    let [small, large] = [3, 24].map(|far_nodes| longest_part(far_nodes, 600, |_, _| {}));
    println!("{small} and {large} came in a row");
    assert!(small <= 120 && (2 * small..=360).contains(&large), "{small} and {large} came in a row");
}

fn assert_backlog_comes_in_parts(while_held_up: fn(&mut World, SessionId)) {
    let longest = longest_part(3, 200, while_held_up);
    assert!(longest <= 120, "{longest} remote entries came in a row");
}

/// The most entries of a backlog that a reader gets with no local one among them. Each has 300 kB.
fn longest_part(far_nodes: u16, entries: usize, while_held_up: fn(&mut World, SessionId)) -> usize {
    let mut world = World::healthy(Shape::of(&[3, far_nodes], 2, 2));
    let [writer, session] = [EAST, FAR].map(|region| world.new_session(region));
    let reader = world.read(session, &[0], Start::Oldest, Until::Forever);
    world.isolate(FAR);
    let mut backlog = Vec::new();
    for _ in 0..entries {
        backlog.push(world.append_sized(writer, &[0], 300_000));
        world.run_for(Duration::from_millis(20));
    }
    world.run_for(Duration::from_secs(2));
    world.mend_all();
    world.drop_messages(|it| it.shipment().is_some_and(|it| it.stream.lane.0 == 1));
    world.run_for(Duration::from_secs(3));
    while_held_up(&mut world, writer);
    world.clear_filter();
    for _ in 0..1000 {
        world.append(session, &[0]);
        world.run_for(Duration::from_millis(3));
    }
    world.run_until("the backlog", |it| it.reading(reader).delivered.contains(&backlog[entries - 1]));
    let parts = world.reading(reader).delivered.split(|it| !backlog.contains(it));
    parts.map(<[_]>::len).max().unwrap()
}

/// BUG-4412. Its waits passed for slow writes, so it stored 160 KiB after each.
#[test]
fn a_node_that_waits_for_a_core_does_not_slow_a_catch_up() {
    let [punctual, late] = [0, 15].map(|wait_ms| {
        let mut shape = Shape::of(&[3, 3], 3, 3);
        shape.tuning.unsynced_copy_bytes = sennit_protocol::Tuning::default().unsynced_copy_bytes;
        let mut world = World::healthy(shape);
        let [writer, session] = [EAST, FAR].map(|region| world.new_session(region));
        let (reader, node) =
            (world.read(session, &[0, 1, 2], Start::Oldest, Until::Forever), world.nodes_of(FAR)[2]);
        world.isolate(FAR);
        for turn in 0..1000 {
            world.append_sized(writer, &[turn % 3], 100_000);
            world.run_for(Duration::from_millis(4));
        }
        world.mend_all();
        let healed = world.now();
        while world.reading(reader).delivered.len() < 1000 && world.now() - healed < Duration::from_secs(20) {
            world.pause(node, Duration::from_millis(wait_ms));
            world.run_for(Duration::from_millis(16));
        }
        world.now() - healed
    });
    println!("100 MB took {punctual:?}, and {late:?} on a node that waits");
    assert!(late < 2 * punctual, "{late:?} beside {punctual:?}");
}

/// BUG-4550. The disk's thread lost its core in some writes, and each of those halved the window.
#[test]
fn a_disk_that_pauses_now_and_then_does_not_slow_a_catch_up() {
    let [steady, pausing] = [0, 15].map(|pause_ms| {
        let mut shape = Shape::of(&[3, 3], 3, 3);
        shape.tuning.unsynced_copy_bytes = sennit_protocol::Tuning::default().unsynced_copy_bytes;
        (shape.disk_job, shape.limits.disk_bytes_per_s) = (Duration::from_micros(500), Some(1_000_000_000));
        let mut world = World::healthy(shape);
        let [writer, session] = [EAST, FAR].map(|region| world.new_session(region));
        let (reader, node) =
            (world.read(session, &[0, 1, 2], Start::Oldest, Until::Forever), world.nodes_of(FAR)[2]);
        world.isolate(FAR);
        for turn in 0..1000 {
            world.append_sized(writer, &[turn % 3], 100_000);
            world.run_for(Duration::from_millis(4));
        }
        world.mend_all();
        let (healed, mut random) = (world.now(), fastrand::Rng::with_seed(1));
        while world.reading(reader).delivered.len() < 1000 && world.now() - healed < Duration::from_secs(20) {
            world.delay_syncs(node, Duration::from_millis(if random.bool() { pause_ms } else { 0 }));
            world.run_for(Duration::from_millis(1));
        }
        world.now() - healed
    });
    println!("100 MB took {steady:?}, and {pausing:?} on a disk that pauses");
    assert!(pausing < 2 * steady, "{pausing:?} beside {steady:?}");
}
