//! A node starts though the entries of a recent record are damaged, and its lanes' states are right.

use std::time::Duration;

use sennit_sim::{Shape, World};
use sennit_wire::{Lane, NodeId, Origin, Stream};

const EAST: Origin = Origin(0);
const SECOND: Duration = Duration::from_secs(1);
/// The payload of a world's first append is all ones.
const FIRST_PAYLOAD: [u8; 150] = [1; 150];

fn restart_with_damage(world: &mut World, damaged: &[NodeId], needle: &[u8]) {
    world.nodes_of(EAST).into_iter().for_each(|node| world.crash(node));
    damaged.iter().for_each(|node| world.spoil(*node, needle));
    world.nodes_of(EAST).into_iter().for_each(|node| world.start(node));
}

/// BUG-1723.
#[test]
fn a_node_starts_though_the_entry_of_an_open_decision_is_damaged() {
    for node in (0..3).map(NodeId) {
        let mut world = World::healthy(Shape::of(&[3], 2, 2));
        let session = world.new_session(EAST);
        world.delay_messages(SECOND / 10, |it| it.to_head().is_some());
        let append = world.append_sized(session, &[0, 1], 200);
        world.run_until("the decision", |world| world.is_committed(append));
        world.drop_messages(|it| it.to_head().is_some());
        world.run_for(SECOND);
        restart_with_damage(&mut world, &[node], &FIRST_PAYLOAD);
        world.clear_filter();
        world.await_health();
        assert_eq!([world.replay(EAST, &[0]), world.replay(EAST, &[1])], [[append], [append]]);
        world.finish();
    }
}

/// The other region has the entry, and a later record says that its append is finished.
#[test]
#[ignore = "open bug: BUG-3158"]
#[should_panic(expected = "a lane waits to be overruled")]
fn open_bug_a_lane_goes_on_though_every_replica_has_damaged_the_entry_of_a_finished_decision() {
    let mut world = World::healthy(Shape::of(&[3, 3], 2, 2));
    let session = world.new_session(EAST);
    let append = world.append_sized(session, &[0, 1], 200);
    world.await_append(append).unwrap();
    (0..2).for_each(|shard| _ = world.append_in_turn(session, shard, 3));
    world.run_for(SECOND);
    restart_with_damage(&mut world, &[0, 1, 2].map(NodeId), &FIRST_PAYLOAD);
    world.run_for(5 * SECOND);
    let session = world.new_session(EAST);
    let later = [0, 1].map(|shard| world.append(session, &[shard]));
    world.run_for(5 * SECOND);
    assert!(later.iter().all(|it| world.acknowledged_stamp(*it).is_some()), "a lane waits to be overruled");
}

/// Damages the only chunk of shard 0, at this offset, on so many replicas. Then one of them leads, and appends.
fn append_after_damage(offset: usize, replicas: usize) {
    let mut world = World::healthy(Shape::of(&[3, 3], 1, 3));
    let (session, members) = (world.new_session(EAST), world.replicas(EAST, Lane(0)));
    let mut entries = vec![world.append_sized(session, &[0], 200)];
    world.await_append(entries[0]).unwrap();
    entries.extend(world.append_in_turn(session, 2, 3));
    world.run_for(SECOND);
    let (store, stream) = (world.server(members[0]).unwrap().store(), Stream { lane: Lane(0), origin: EAST });
    let records = (1..=store.tip(stream).position.index).filter_map(|index| store.cached(stream, index));
    let chunk = records.flat_map(|it| it.chunks()).find(|it| it.total.is_some()).unwrap().bytes.to_vec();
    restart_with_damage(&mut world, &members[..replicas], &chunk[offset..]);
    world.await_health();
    members[1..].iter().for_each(|node| world.crash(*node));
    members[1..].iter().for_each(|node| world.start(*node));
    world.await_health();
    assert_eq!(world.replicas(EAST, Lane(0))[0], members[0]);
    entries.extend([0, 1].into_iter().flat_map(|shard| world.append_in_turn(session, shard, 1)));
    assert_eq!(world.replay(EAST, &[0, 1, 2]), entries);

    let process = world.new_process(EAST);
    let session = process.client().session();
    let ends = world
        .block_on(&process, async move { [session.end_offset([0]).await, session.end_offset([1]).await] });
    assert_eq!(ends, [Ok(2), Ok(1)], "with damage at {offset}");
}

/// BUG-1820.
#[test]
fn a_shards_total_survives_damage_to_its_last_entry() {
    append_after_damage(100, 3);
    append_after_damage(100, 1);
}

#[test]
fn no_total_is_taken_from_a_chunk_whose_header_is_damaged() {
    (0..32).for_each(|offset| append_after_damage(offset, 1));
}
