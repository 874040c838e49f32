//! A node releases a surplus copy only on the word of holders that have read theirs back (H2).

use std::time::Duration;

use sennit::{Start, Until};
use sennit_sim::{Shape, World};
use sennit_wire::{Lane, NodeId, Origin, Stream};

const EAST: Origin = Origin(0);
const SECOND: Duration = Duration::from_secs(1);

#[test]
fn the_only_intact_copy_is_not_released_for_three_damaged_ones() {
    let mut shape = Shape::of(&[4], 1, 1);
    (shape.tuning.repair_after, shape.storage.compact_after, shape.storage.cache_bytes) = (SECOND, None, 0);
    let mut world = World::healthy(shape);
    let (session, intact) = (world.new_session(EAST), world.replicas(EAST, Lane(0))[2]);
    // The payload of a world's first append is all ones.
    let entry = world.append_sized(session, &[0], 200);
    world.await_append(entry).unwrap();
    world.run_for(SECOND);
    world.crash(intact);
    world.run_for(10 * SECOND);
    for node in world.nodes_of(EAST).into_iter().filter(|node| *node != intact) {
        world.spoil(node, &[1; 150]);
    }
    world.start(intact);
    world.run_for(10 * SECOND);
    let reader = world.read(session, &[0], Start::Beginning, Until::End);
    world.run_until("the end of a read", |world| world.reading(reader).ending.is_some());
    assert_eq!(
        (world.reading(reader).ending.clone(), &world.reading(reader).delivered),
        (Some(Ok(())), &vec![entry])
    );
}

/// BUG-591. A holder answered only once all that it had written was synced, which was after its word had stopped counting.
#[test]
fn a_surplus_copy_is_released_though_every_sync_outlasts_a_holders_word() {
    let mut shape = Shape::of(&[4], 1, 1);
    (shape.tuning.repair_after, shape.tuning.failure_timeout) = (SECOND, 10 * SECOND);
    let mut world = World::healthy(shape);
    let (session, returning) = (world.new_session(EAST), world.replicas(EAST, Lane(0))[2]);
    world.append_in_turn(session, 0, 10);
    world.crash(returning);
    world.run_for(30 * SECOND);
    world.nodes_of(EAST).into_iter().for_each(|node| world.delay_syncs(node, SECOND * 7 / 10));
    let load = |world: &mut World, seconds| {
        for _ in 0..10 * seconds {
            world.append(session, &[0]);
            world.run_for(SECOND / 10);
        }
    };
    load(&mut world, 5);
    world.start(returning);
    load(&mut world, 60);
    let stream = Stream { lane: Lane(0), origin: EAST };
    let holds = |node: &NodeId| world.server(*node).unwrap().store().holds(stream, 5..=5);
    assert_eq!(world.nodes_of(EAST).into_iter().filter(holds).count(), 3);
}

/// After a restart, each replica's log ends before the damage.
#[test]
fn a_recent_record_that_every_replica_has_damaged_is_fetched_from_another_region() {
    let mut world = World::healthy(Shape::of(&[3, 3], 1, 1));
    let session = world.new_session(EAST);
    // The payload of a world's first append is all ones.
    let mut entries = vec![world.append_sized(session, &[0], 200)];
    world.await_append(entries[0]).unwrap();
    entries.extend(world.append_in_turn(session, 0, 3));
    world.run_for(SECOND);
    assert_eq!(world.replay(Origin(1), &[0]), entries);
    for node in world.nodes_of(EAST) {
        world.crash(node);
        world.spoil(node, &[1; 150]);
    }
    world.nodes_of(EAST).into_iter().for_each(|node| world.start(node));
    world.run_for(30 * SECOND);
    let reader = world.read(session, &[0], Start::Beginning, Until::Forever);
    world.run_for(30 * SECOND);
    assert_eq!(world.reading(reader).delivered, entries, "{}", world.status());
}

/// BUG-1500. Each disk loses a whole record, and no two lose the same.
#[test]
fn a_lane_whose_replicas_have_each_lost_another_recent_record_needs_no_operator() {
    for order in [[0, 1, 2], [2, 1, 0], [1, 2, 0]] {
        let mut world = World::healthy(Shape::of(&[3], 1, 1));
        let (session, nodes) = (world.new_session(EAST), world.nodes_of(EAST));
        let entries = world.append_in_turn(session, 0, 20);
        world.run_for(SECOND);
        for (node, turn) in nodes.iter().zip(order) {
            let stream = Stream { lane: Lane(0), origin: EAST };
            let record = world.server(*node).unwrap().store().cached(stream, 5 + 5 * turn).unwrap().clone();
            world.crash(*node);
            world.spoil(*node, &record.bytes()[..16]);
        }
        nodes.iter().for_each(|node| world.start(*node));
        world.await_health();
        assert_eq!(world.replay(EAST, &[0]), entries);
    }
}
