//! Conditional appends to a region that is batching.

use std::time::Duration;

use sennit::Conditions;
use sennit_sim::{Shape, World};
use sennit_wire::{Origin, Response};

/// Appends 10,000 a second for a tenth of a second, each with a tag of its own on up to six lanes.
fn load(world: &mut World, sessions: &[sennit_sim::SessionId]) {
    for number in 0..1000 {
        let shards = Vec::from_iter((number..).take(1 + number as usize % 6).map(|shard| shard % 8));
        let conditions = Conditions::new().tag(format!("{number} at {:?}", world.now()));
        world.append_if(sessions[number as usize % sessions.len()], None, &shards, conditions);
        world.run_for(Duration::from_micros(100));
    }
}

#[test]
fn every_receipt_of_a_batching_node_has_its_timing() {
    let mut world = World::healthy(Shape::of(&[3], 8, 8));
    let sessions = [(); 7].map(|()| world.new_session(Origin(0)));
    load(&mut world, &sessions);
    let [timed, untimed] = [true, false].map(|is_timed| {
        world.count_messages(move |it| {
            matches!(it.response(), Some(Response::Receipt { timing, .. }) if timing.is_some() == is_timed)
        })
    });
    load(&mut world, &sessions);
    assert!(timed.count() > 900 && untimed.count() == 0, "{} and {}", timed.count(), untimed.count());
    world.run_for(Duration::from_millis(100));
    world.finish();
}
