//! An idle server wakes less often, and notices a failure no later for that.

use std::collections::BTreeSet;
use std::time::Duration;

use sennit_sim::{Shape, World};
use sennit_wire::{Lane, NodeId, Origin};

const EAST: Origin = Origin(0);

/// How often the node sets itself to wake, in a second of running.
fn wake_ups(world: &mut World, node: NodeId) -> usize {
    let mut times = BTreeSet::new();
    for _ in 0..200 {
        world.run_for(Duration::from_millis(5));
        times.insert(world.server(node).unwrap().wake_at());
    }
    times.len()
}

#[test]
fn an_idle_node_skips_ticks_until_there_is_work_in_any_region() {
    let mut world = World::healthy(Shape::of(&[3, 3], 2, 2));
    let session = world.new_session(EAST);
    for node in [EAST, Origin(1)].map(|region| world.nodes_of(region)).concat() {
        world.run_for(Duration::from_secs(4));
        assert!(wake_ups(&mut world, node) <= 14);
        world.append(session, &[0]);
        world.run_for(Duration::from_millis(400));
        assert!(wake_ups(&mut world, node) >= 50);
    }
    world.finish();
}

/// How long after it freezes a node is replaced in its lanes. Unless the region is to be idle, clients keep connecting.
fn time_to_replace(victim: NodeId, phase: Duration, is_idle: bool) -> Duration {
    let mut world = World::healthy(Shape::of(&[4], 4, 4));
    // The balancer moves a lane in the first few seconds.
    for _ in 0..8 {
        world.run_for(Duration::from_secs(1));
        if !is_idle {
            world.new_session(EAST);
        }
    }
    assert_eq!(wake_ups(&mut world, victim) <= 14, is_idle);
    if !is_idle {
        world.new_session(EAST);
    }
    world.run_for(phase);
    let began = world.now();
    world.pause(victim, Duration::from_secs(60));
    let has_lane = |world: &World| (0..4).any(|lane| world.replicas(EAST, Lane(lane)).contains(&victim));
    assert!(has_lane(&world));
    world.run_until("a replacement", |world| !has_lane(world));
    world.now() - began
}

#[test]
fn an_idle_region_replaces_a_frozen_node_as_soon() {
    for victim in (0..4).map(NodeId) {
        let [busy, idle] = [false, true].map(|is_idle| {
            let phases = (0..100).step_by(20).map(Duration::from_millis);
            phases.map(|phase| time_to_replace(victim, phase, is_idle)).max().unwrap()
        });
        // The planner looks every other tick, and which those are can differ.
        assert!(idle <= busy + Duration::from_millis(21), "node {victim}: {idle:?}, not {busy:?}");
    }
}

#[test]
fn quiet_lanes_share_their_fsyncs_in_an_epoch() {
    let [few, many] = [4, 32].map(|lanes| {
        let mut world = World::healthy(Shape::of(&[3], lanes, lanes.into()));
        let (session, node) = (world.new_session(EAST), world.nodes_of(EAST)[0]);
        let syncs = |world: &World| world.server(node).unwrap().report().disk.syncs;
        world.run_for(Duration::from_secs(1));
        let before = syncs(&world);
        for _ in 0..20 {
            world.append(session, &[0]);
            world.run_for(Duration::from_millis(50));
        }
        syncs(&world) - before
    });
    assert!(many <= few * 3 / 2, "{many} fsyncs for 32 lanes, and {few} for 4");
}
