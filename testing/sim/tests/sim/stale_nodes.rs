//! A node that is behind its region gives clients nothing out of date.

use std::time::Duration;

use sennit::{Start, Until};
use sennit_sim::{AppendId, Party, Shape, World};
use sennit_wire::{AdminCommand, Lane, NodeId, Origin, Response};

const EAST: Origin = Origin(0);
const SECOND: Duration = Duration::from_secs(1);

/// BUG-3300.
#[test]
fn a_new_clients_append_is_not_too_old_though_a_drained_node_answers_first() {
    let mut shape = Shape::of(&[4], 1, 1);
    shape.tuning.remembered = 1;
    let (mut world, drained) = (World::healthy(shape), NodeId(3));
    world.order(EAST, AdminCommand::Drain(drained));
    world.run_for(5 * SECOND);
    for _ in 0..10 {
        let session = world.new_session(EAST);
        world.append_in_turn(session, 0, 1);
    }
    world.delay_messages(SECOND / 10, move |it| {
        matches!(it.response(), Some(Response::Pong { .. })) && it.from != Party::Node(drained)
    });
    let session = world.new_session(EAST);
    let append = world.append(session, &[0]);
    world.await_append(append).unwrap();
}

/// BUG-3304.
#[test]
fn an_old_disk_that_starts_first_after_a_power_cut_gives_no_trimmed_entry() {
    let mut world = World::healthy(Shape { trims_shards: true, ..Shape::of(&[3], 1, 1) });
    let (session, members) = (world.new_session(EAST), world.replicas(EAST, Lane(0)));
    world.append_in_turn(session, 0, 3);
    world.run_for(SECOND);
    let old = Vec::from_iter(world.back_up_region(EAST).into_iter().filter(|(node, _)| *node == members[0]));
    let kept = trim_and_append(&mut world);
    members.iter().for_each(|node| world.crash(*node));
    world.roll_back(&old);
    assert_reads_wait_for(&mut world, members[1], &kept);
}

/// Trims all that shard 0 has, and returns the entries that it then appends.
fn trim_and_append(world: &mut World) -> Vec<AppendId> {
    let session = world.new_session(EAST);
    let reader = world.read(session, &[0], Start::Oldest, Until::End);
    world.run_until("the end of a read", |world| world.reading(reader).ending.is_some());
    world.trim(session, vec![0.into()], world.reading(reader).bookmark.clone().unwrap());
    world.run_for(SECOND);
    let kept = world.append_in_turn(session, 0, 3);
    world.run_for(SECOND);
    kept
}

/// A new reader gets nothing until that node has started, and then these entries. There is still no controller.
fn assert_reads_wait_for(world: &mut World, node: NodeId, kept: &[AppendId]) {
    let session = world.new_session(EAST);
    let reader = world.read(session, &[0], Start::Oldest, Until::Forever);
    world.run_for(2 * SECOND);
    assert_eq!(world.reading(reader).delivered, []);
    world.start(node);
    world.run_for(3 * SECOND);
    assert_eq!(world.reading(reader).delivered, kept);
}

/// BUG-3304.
#[test]
fn a_drained_node_does_not_confirm_an_old_disks_trims() {
    let mut world = World::healthy(Shape { trims_shards: true, ..Shape::of(&[4], 1, 1) });
    let (session, drained) = (world.new_session(EAST), world.replicas(EAST, Lane(0))[2]);
    world.append_in_turn(session, 0, 3);
    world.order(EAST, AdminCommand::Drain(drained));
    world.run_for(5 * SECOND);
    world.crash(drained);
    let members = world.replicas(EAST, Lane(0));
    let old = Vec::from_iter(world.back_up_region(EAST).into_iter().filter(|(node, _)| *node == members[0]));
    let kept = trim_and_append(&mut world);
    members.iter().for_each(|node| world.crash(*node));
    world.roll_back(&old);
    world.start(drained);
    assert_reads_wait_for(&mut world, members[1], &kept);
}

/// BUG-3304.
#[test]
fn a_node_that_was_paused_through_a_trim_and_wakes_alone_gives_no_trimmed_entry() {
    let mut world = World::healthy(Shape { trims_shards: true, ..Shape::of(&[3], 1, 1) });
    let (session, members) = (world.new_session(EAST), world.replicas(EAST, Lane(0)));
    world.append_in_turn(session, 0, 3);
    world.run_for(SECOND);
    world.pause(members[0], 60 * SECOND);
    let links = Vec::from_iter(members[1..].iter().map(|it| (Party::Node(*it), Party::Node(members[0]))));
    links.iter().for_each(|(from, to)| world.cut(*from, *to));
    let kept = trim_and_append(&mut world);
    members[1..].iter().for_each(|node| world.crash(*node));
    links.iter().for_each(|(from, to)| world.mend(*from, *to));
    world.resume(members[0]);
    world.run_for(SECOND / 10);
    assert_reads_wait_for(&mut world, members[1], &kept);
}

#[test]
#[ignore = "open bug: BUG-3304"]
#[should_panic(expected = "trimmed entries were served")]
fn open_bug_a_node_that_is_cut_off_gives_no_trimmed_entry() {
    let mut world = World::healthy(Shape { trims_shards: true, ..Shape::of(&[3], 1, 1) });
    let (session, members) = (world.new_session(EAST), world.replicas(EAST, Lane(0)));
    world.append_in_turn(session, 0, 3);
    world.run_for(SECOND);
    for other in &members[1..] {
        world.cut(Party::Node(*other), Party::Node(members[0]));
        world.cut(Party::Node(members[0]), Party::Node(*other));
    }
    trim_and_append(&mut world);
    members[1..].iter().for_each(|node| world.crash(*node));
    let session = world.new_session(EAST);
    let reader = world.read(session, &[0], Start::Oldest, Until::Forever);
    world.run_for(2 * SECOND);
    assert_eq!(world.reading(reader).delivered, [], "trimmed entries were served");
}
