//! A node that is behind its region gives clients nothing out of date.

use std::time::Duration;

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
