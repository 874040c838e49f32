//! `testing/workloads/model.toml` in simulated time, where each of its 24 nodes has a core of its own.
//!
//! The bytes, their skew and the atomic appends are the model's. The other entries are ten times as
//! large and a tenth as many, which the servers cannot tell from a batch.

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use sennit::{Start, Until};
use sennit_sim::{AppendId, CpuCost, Limits, ReaderId, Shape, World};
use sennit_wire::{AdminCommand, Lane, NodeId, Origin, Time};

use crate::timing::assert_usually_below;

const LANES: u32 = 16;
const REGIONS: [Origin; 3] = [Origin(0), Origin(1), Origin(2)];
const READERS: u32 = 4;

/// Each region makes three appends in a step. One in six tries to be atomic.
const STEP: Duration = Duration::from_micros(250);
const STEPS_PER_S: u32 = 4000;

struct Tail {
    region: Origin,
    reader: ReaderId,
    seen: usize,
}

/// Picks one of 400 shards by Zipf 0.99, and returns its lane.
fn zipf_lanes() -> impl FnMut(&mut Rng) -> u32 {
    let add = |total: &mut f64, rank| {
        *total += f64::from(rank).powf(-0.99);
        Some(*total)
    };
    let totals = Vec::from_iter((1..=400).scan(0.0, add));
    move |random| {
        let point = random.f64() * totals[totals.len() - 1];
        totals.partition_point(|total| *total < point) as u32 % LANES
    }
}

fn p99(mut waits: Vec<Duration>) -> Duration {
    waits.sort();
    waits[waits.len() * 99 / 100]
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn the_model_meets_its_latency_targets_with_no_failover() {
    let limits = Limits {
        node_bytes_per_s: Some(60_000_000),
        connection_bytes_per_s: Some(4_000_000),
        cpu: CpuCost::SERVER,
        ..Limits::default()
    };
    let shape = Shape::of(&[8, 8, 8], LANES as u16, LANES);
    let mut world = World::healthy(Shape { limits, disk_job: Duration::from_micros(200), ..shape });
    let placements = |world: &World| {
        REGIONS.map(|region| Vec::from_iter((0..LANES as u16).map(|lane| world.replicas(region, Lane(lane)))))
    };
    let (before, mut random, mut pick) = (placements(&world), Rng::with_seed(1), zipf_lanes());
    let (mut writers, mut tails) = (Vec::new(), Vec::new());
    for region in REGIONS {
        writers.extend([(); 3].map(|()| (region, world.new_session(region))));
        for first in 0..READERS {
            let (session, shards) = (world.new_session(region), (first..LANES).step_by(READERS as usize));
            let reader = world.read(session, &Vec::from_iter(shards), Start::Oldest, Until::Forever);
            tails.push(Tail { region, reader, seen: 0 });
        }
    }

    // The load rises for a second and settles for one. What ends in the third is measured.
    let (mut began, mut open) = (BTreeMap::<AppendId, (Origin, Time)>::new(), Vec::new());
    let (mut appends, mut remote_deliveries) = (Vec::new(), Vec::new());
    for step in 0..3 * STEPS_PER_S {
        if step == 2 * STEPS_PER_S {
            (appends, remote_deliveries) = Default::default();
        }
        for &(region, session) in &writers {
            if random.u32(..STEPS_PER_S) > step {
                continue;
            }
            let (shard, other) = (pick(&mut random), pick(&mut random));
            let append = if shard != other && random.u32(..6) == 0 {
                world.append_sized(session, &[shard, other], 200)
            } else {
                open.push(world.append_sized(session, &[shard], 2000));
                open[open.len() - 1]
            };
            began.insert(append, (region, world.now()));
        }
        world.run_for(STEP);
        let acknowledged = open.extract_if(.., |append| world.acknowledged_stamp(*append).is_some());
        appends.extend(acknowledged.map(|append| world.now() - began[&append].1));
        for Tail { region, reader, seen } in &mut tails {
            let delivered = &world.reading(*reader).delivered;
            let fresh =
                delivered[std::mem::replace(seen, delivered.len())..].iter().map(|append| began[append]);
            remote_deliveries
                .extend(fresh.filter(|(origin, _)| origin != region).map(|(_, at)| world.now() - at));
        }
    }
    assert!(appends.len() > 29_000 && remote_deliveries.len() > 2 * 29_000, "it fell behind");
    let (append, remote_delivery) = (p99(appends), p99(remote_deliveries));
    println!("p99: {append:?} to append, and {remote_delivery:?} to deliver in another region");
    assert!(append <= Duration::from_millis(15) && remote_delivery <= Duration::from_millis(150));
    assert_eq!(placements(&world), before);
    world.await_health();
    world.finish();
}

/// BUG-2041.
#[test]
#[ignore = "long; .ci/run runs it"]
fn moving_lanes_delays_remote_entries_by_one_round_trip() {
    // It takes 125 ms with no move, and a round trip is 150.
    assert_usually_below(Duration::from_millis(350), "the slowest entries", slowest_remote_entry_in_a_drain);
}

fn slowest_remote_entry_in_a_drain(seed: u64) -> Duration {
    let limits = Limits { node_bytes_per_s: Some(60_000_000), ..Limits::default() };
    let shape = Shape::of(&[8, 8], LANES as u16, LANES);
    let mut world = World::new(Shape { limits, disk_job: Duration::from_micros(200), ..shape }, seed);
    world.await_health();
    let (mut random, mut pick) = (Rng::with_seed(1), zipf_lanes());
    let (mut writers, mut tails) = (Vec::new(), Vec::new());
    for &region in &REGIONS[..2] {
        writers.push((region, world.new_session(region)));
        let session = world.new_session(region);
        let reader = world.read(session, &Vec::from_iter(0..LANES), Start::Oldest, Until::Forever);
        tails.push(Tail { region, reader, seen: 0 });
    }
    let (mut began, mut slowest) = (BTreeMap::<AppendId, (Origin, Time)>::new(), Duration::ZERO);
    for step in 0..3700 {
        if step == 2500 {
            world.order(REGIONS[0], AdminCommand::Drain(NodeId(4)));
            slowest = Duration::ZERO;
        }
        for &(region, session) in &writers {
            began.insert(world.append_sized(session, &[pick(&mut random)], 30_000), (region, world.now()));
        }
        world.run_for(Duration::from_millis(1));
        for Tail { region, reader, seen } in &mut tails {
            let delivered = &world.reading(*reader).delivered;
            let fresh = delivered[std::mem::replace(seen, delivered.len())..].iter().map(|it| began[it]);
            let waits = fresh.filter(|(origin, _)| origin != region).map(|(_, at)| world.now() - at);
            slowest = waits.fold(slowest, Duration::max);
        }
    }
    assert!(tails.iter().all(|tail| tail.seen > 7000), "it fell behind");
    assert!((0..LANES as u16).all(|lane| !world.replicas(REGIONS[0], Lane(lane)).contains(&NodeId(4))));
    world.order(REGIONS[0], AdminCommand::Enlist(NodeId(4)));
    world.finish();
    slowest
}
