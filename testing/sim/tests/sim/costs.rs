//! What a hundred appends cost in wake-ups, messages, writes and records, with 16 lanes.
//!
//! Each limit is about a tenth above today's count. Lower it when a change saves something. Run these with
//! `--nocapture` to see the counts.

use std::collections::BTreeMap;
use std::time::Duration;

use sennit::{Start, Until};
use sennit_sim::{Costs, Shape, World};
use sennit_wire::{LARGE_RECORD_BYTES, Lane, Origin, Stream, walks};

const LANES: u16 = 16;
const SHARDS: u32 = 64;

/// How many records all the lanes of all the regions have committed.
fn records(world: &World) -> u64 {
    let streams = world
        .regions()
        .into_iter()
        .flat_map(|origin| (0..=LANES).map(move |it| Stream { lane: Lane(it), origin }));
    let servers = || world.all_nodes().filter_map(|node| world.server(node));
    streams.filter_map(|stream| servers().map(|it| it.store().tip(stream).position.index).max()).sum()
}

/// Offers appends at random times, of which 2% are atomic, while one reader in each region tails every shard.
fn judge(region_sizes: &[u16], per_s: u32, appends: u32, limits: [u64; 5]) {
    judge_after(Duration::from_secs(3), region_sizes, per_s, appends, limits);
}

/// The load meets a new cluster that has been idle for so long.
fn judge_after(idle: Duration, region_sizes: &[u16], per_s: u32, appends: u32, limits: [u64; 5]) {
    let shape = Shape {
        disk_job: Duration::from_micros(300),
        clocks_agree: true,
        ..Shape::of(region_sizes, LANES, SHARDS)
    };
    let (mut world, mut random) = (World::healthy(shape), fastrand::Rng::with_seed(1));
    let (mut sessions, mut readers) = (Vec::new(), Vec::new());
    for region in world.regions() {
        let reader = world.new_session(region);
        readers.push((world.read(reader, &Vec::from_iter(0..SHARDS), Start::Oldest, Until::Forever), 0));
        sessions.extend([(); 8].map(|()| world.new_session(region)));
    }
    world.run_for(idle);

    let before = (world.costs(), records(&world));
    let (mut sent_at, mut delays) = (BTreeMap::new(), Vec::new());
    for _ in 0..appends {
        let (session, shard) = (sessions[random.usize(..sessions.len())], random.u32(..SHARDS));
        let shards = [shard, (shard + 1) % SHARDS];
        let append = world.append(session, if random.u32(..50) == 0 { &shards } else { &shards[..1] });
        sent_at.insert(append, world.now());
        world.run_at_most(Duration::from_secs_f64(-(1.0 - random.f64()).ln() / f64::from(per_s)), |world| {
            for (reader, timed) in &mut readers {
                let delivered = &world.reading(*reader).delivered;
                delays.extend(delivered[*timed..].iter().map(|append| world.now() - sent_at[append]));
                *timed = delivered.len();
            }
            false
        });
    }
    // Waiting longer is the easy way to cost less.
    delays.sort_unstable();
    let delivery_p99 = delays[delays.len() * 99 / 100];
    let Costs { rounds, messages, sends, disk_jobs, .. } = world.costs() - before.0;
    let counts = [rounds, messages, sends, disk_jobs, records(&world) - before.1];
    let counts = counts.map(|count| count * 100 / u64::from(appends));
    let report = format!("rounds, messages, sends, disk jobs and records: {counts:?}, of {limits:?}");
    println!(
        "{region_sizes:?} at {per_s} a second: {report}; delivery in {:?} to {delivery_p99:?}",
        delays[delays.len() / 6]
    );
    world.finish();
    assert!(counts.iter().zip(limits).all(|(count, limit)| *count <= limit), "{report}");
    assert!(delivery_p99 <= Duration::from_millis(150), "deliveries took {delivery_p99:?}");
}

#[test]
fn a_trickle_costs_no_more_than_it_did() {
    judge(&[3, 3, 3], 60, 200, [19_500, 15_000, 14_500, 5800, 3900]);
}

#[test]
fn a_steady_load_costs_no_more_than_it_did() {
    judge(&[3, 3, 3], 30_000, 15_000, [93, 66, 64, 14, 42]);
}

/// BUG-2182.
#[test]
fn a_load_that_begins_just_after_regions_meet_is_delivered_on_time() {
    judge_after(Duration::from_millis(500), &[3, 3, 3], 30_000, 15_000, [105, 165, 70, 16, 42]);
}

#[test]
fn a_large_region_costs_no_more_than_it_did() {
    judge(&[12], 25_000, 12_000, [140, 105, 104, 14, 18]);
}

/// Its three commits begin at three starts in a row, and its receipt follows the last at once.
#[test]
fn an_atomic_append_is_answered_in_the_interval_of_its_last_commit() {
    let shape =
        Shape { disk_job: Duration::from_micros(300), clocks_agree: true, ..Shape::of(&[3], 3, SHARDS) };
    let (mut world, mut random) = (World::healthy(shape), fastrand::Rng::with_seed(1));
    let (region, interval) = (world.regions()[0], world.shape().tuning.round);
    let (crowd, process) = ([(); 8].map(|()| world.new_session(region)), world.new_process(region));
    let (session, mut times) = (process.client().session(), Vec::new());
    // Each begins a sixteenth of an interval later in its phase than the last.
    for _ in 0..16 {
        let (session, began, mut time) = (session.clone(), world.now(), None);
        let append =
            world.spawn(&process, async move { session.append_atomic([0, 1, 2], "entry").await.unwrap() });
        while world.now() - began < 5 * interval + interval / 16 {
            world.append(crowd[random.usize(..crowd.len())], &[random.u32(..SHARDS)]);
            world.run_for(Duration::from_micros(50));
            time = time.or(append.is_ready().then(|| world.now() - began));
        }
        times.push(time.expect("it is answered within five intervals"));
    }
    times.sort_unstable();
    println!("{times:?}");
    // The median is 11.5 ms, and 13.7 if the last step waits for the turn.
    assert!(times[8] < interval * 25 / 8, "{times:?}");
    world.finish();
}

#[test]
fn a_few_clients_that_wait_for_each_answer_are_not_held_to_the_interval() {
    for clients in [1, 3] {
        let shape = Shape { disk_job: Duration::from_micros(300), ..Shape::of(&[3, 3], LANES, SHARDS) };
        let mut world = World::healthy(shape);
        let began = world.now();
        let writers = Vec::from_iter((0..clients).map(|_| {
            let process = world.new_process(world.regions()[0]);
            let session = process.client().session();
            world.spawn(&process, async move {
                for _ in 0..500 {
                    session.append(0, "entry").await.unwrap();
                }
            })
        }));
        world.run_until("the appends", |_| writers.iter().all(|it| it.is_ready()));
        let each = (world.now() - began) / 500;
        assert!(each < world.shape().tuning.round / 3, "{clients} clients waited {each:?} for each");
    }
}

#[test]
fn nor_are_many_that_share_connections_and_write_to_every_node() {
    for (clients, sessions_each) in [(5, 1), (50, 1), (1, 2), (1, 8), (6, 4)] {
        let shape = Shape { disk_job: Duration::from_micros(300), ..Shape::of(&[3, 3], LANES, SHARDS) };
        let mut world = World::healthy(shape);
        let processes = Vec::from_iter((0..clients).map(|_| world.new_process(world.regions()[0])));
        let began = world.now();
        let writers = Vec::from_iter((0..clients * sessions_each).map(|number| {
            let process = &processes[number % clients];
            let (session, mut random) = (process.client().session(), fastrand::Rng::with_seed(number as u64));
            world.spawn(process, async move {
                for _ in 0..300 {
                    session.append(random.u32(..SHARDS), "entry").await.unwrap();
                }
            })
        }));
        world.run_until("the appends", |_| writers.iter().all(|it| it.is_ready()));
        let each = (world.now() - began) / 300;
        println!("{clients} clients of {sessions_each} sessions waited {each:?} for each");
        assert!(each < world.shape().tuning.round / 2);
    }
}

/// Appends entries that are too large to be bundled, of which every fifth is on two lanes.
fn append_large_entries(world: &mut World, region: Origin, count: usize) {
    let session = world.new_session(region);
    for shard in (0..5).cycle().take(count) {
        let shards = if shard == 0 { vec![0, 1] } else { vec![shard] };
        let append = world.append_sized(session, &shards, LARGE_RECORD_BYTES);
        world.await_append(append).unwrap();
    }
    world.run_for(Duration::from_secs(1));
}

/// A head writes entries and a client reads them. No server walks them to store, copy, recover, upload or serve them.
#[test]
fn no_server_walks_the_entries_of_a_record() {
    let mut shape = Shape::plain(3);
    shape.storage.cache_bytes = 64 << 10;
    shape.storage.compact_after = None;
    shape.storage.has_bucket = true;
    let mut world = World::healthy(shape);
    let [east, _, far] = world.regions()[..] else { unreachable!() };
    let (shards, session) = (Vec::from_iter(0..5), world.new_session(far));
    let (tail, walks_before) = (world.read(session, &shards, Start::Oldest, Until::Forever), walks::count());

    append_large_entries(&mut world, east, 50);
    assert_eq!((world.reading(tail).delivered.len(), world.costs().walks), (50, 0), "live");
    assert!(walks::count() >= walks_before + 50, "the reader's walks are counted");

    world.isolate(far);
    append_large_entries(&mut world, east, 50);
    world.mend_all();
    world.run_until("the backlog", |world| world.reading(tail).delivered.len() == 100);
    assert_eq!(world.costs().walks, 0, "a backlog from the disk");

    let node = world.nodes_of(east)[0];
    world.crash(node);
    append_large_entries(&mut world, east, 50);
    world.start(node);
    world.await_health();
    assert_eq!(world.costs().walks, 0, "a restart and a catch-up");

    assert_eq!((world.replay(east, &shards).len(), world.costs().walks), (150, 0), "a replay");
    world.run_for(Duration::from_secs(60));
    assert!(world.paths_of(east).len() > 5);
    assert_eq!(world.costs().walks, 0, "uploads");
    world.finish();
}

/// Only compaction and uploads expand chunks on a server, to compress them better.
#[test]
fn no_server_expands_a_chunk_to_store_copy_recover_or_serve_it() {
    let mut shape = Shape { text_shard_in: Some(1), ..Shape::plain(3) };
    shape.storage.cache_bytes = 64 << 10;
    shape.storage.compact_after = None;
    let mut world = World::healthy(shape);
    let [east, _, far] = world.regions()[..] else { unreachable!() };
    let (shards, session) = (Vec::from_iter(0..5), world.new_session(far));
    let (tail, before) = (world.read(session, &shards, Start::Oldest, Until::Forever), walks::expansions());

    append_large_entries(&mut world, east, 50);
    assert_eq!((world.reading(tail).delivered.len(), world.costs().expansions), (50, 0), "live");
    assert!(walks::expansions() >= before + 50, "the chunks reach their reader compressed");

    let node = world.nodes_of(east)[0];
    world.isolate(far);
    world.crash(node);
    append_large_entries(&mut world, east, 50);
    world.mend_all();
    world.start(node);
    world.await_health();
    world.run_until("the backlog", |world| world.reading(tail).delivered.len() == 100);
    assert_eq!(world.replay(far, &shards).len(), 100);
    assert_eq!((world.costs().expansions, world.costs().walks), (0, 0), "a restart, a backlog and a replay");
    world.finish();
}
