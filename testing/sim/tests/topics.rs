//! Topics and read starts, at moments that seeds seldom reach.

use std::time::{Duration, SystemTime};

use sennit::{Start, Until};
use sennit_checker as history;
use sennit_protocol::messages::HeadMessage;
use sennit_sim::{Fate, Shape, World};
use sennit_wire::{Lane, Origin};

const EAST: Origin = Origin(0);

#[test]
fn a_read_from_a_time_has_an_atomic_entry_that_was_logged_pages_after_later_ones() {
    let mut world = World::healthy(Shape::plain(1));
    let (slow, fast) = (world.new_session(EAST), world.new_session(EAST));

    // Lane 0 makes room for an entry that lane 2 decides, and does not hear the outcome.
    let mut proposals = 0;
    world.filter(move |it| match it.to_head() {
        Some((Lane(0), HeadMessage::News { from: Lane(2), steps, .. })) if !steps.is_empty() => {
            proposals += 1;
            if proposals == 1 { Fate::Deliver } else { Fate::Lose }
        }
        _ => Fate::Deliver,
    });
    let key = world.new_key_in(slow, Lane(2));
    let mut expected = vec![world.append_under(slow, key, &[0])];
    world.run_until("the outcome to be lost", |world| world.filtered() > 0);
    world.run_for(Duration::from_millis(30));
    for _ in 0..3 {
        expected.push(world.append_sized(fast, &[0], 40_000));
        world.await_append(expected[expected.len() - 1]).unwrap();
    }
    world.clear_filter();
    assert!(world.await_keyed(expected[0]).unwrap() < world.acknowledged_stamp(expected[1]).unwrap());

    let start = (Start::Time(SystemTime::UNIX_EPOCH), Some(history::Start::Time));
    let reader = world.read_sets(fast, vec![0.into()], start, Until::End);
    world.run_until("the end of the read", |world| world.reading(reader).ending.is_some());
    assert_eq!(world.reading(reader).delivered, expected);
    world.finish();
}
