//! A node that is behind its region gives clients nothing out of date.

use std::time::Duration;

use sennit::{Start, Until};
use sennit_sim::{Party, Shape, World};
use sennit_wire::{AdminCommand, NodeId, Origin, Response};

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
    let (session, members) = (world.new_session(EAST), world.replicas(EAST, sennit_wire::Lane(0)));
    world.append_in_turn(session, 0, 3);
    world.run_for(SECOND);
    let old = Vec::from_iter(world.back_up_region(EAST).into_iter().filter(|(node, _)| *node == members[0]));
    let reader = world.read(session, &[0], Start::Oldest, Until::End);
    world.run_until("the end of a read", |world| world.reading(reader).ending.is_some());
    world.trim(session, vec![0.into()], world.reading(reader).bookmark.clone().unwrap());
    world.run_for(SECOND);
    let kept = world.append_in_turn(session, 0, 3);
    world.run_for(SECOND);
    members.iter().for_each(|node| world.crash(*node));
    world.roll_back(&old);

    let session = world.new_session(EAST);
    let reader = world.read(session, &[0], Start::Oldest, Until::Forever);
    world.run_for(2 * SECOND);
    assert_eq!(world.reading(reader).delivered, []);
    // There is still no controller.
    world.start(members[1]);
    world.run_for(3 * SECOND);
    assert_eq!(world.reading(reader).delivered, kept);
}
