//! A read from the oldest entry begins at the very edge of retention, which moves on ten times a second.

use std::time::Duration;

use sennit::{Start, Until};
use sennit_sim::{Shape, World};
use sennit_wire::{Origin, ReadAnswer, Response};

const STEP: Duration = Duration::from_millis(5);

#[test]
fn a_read_from_the_oldest_entry_of_a_busy_log_is_not_overtaken_as_it_begins() {
    let mut shape = Shape::plain(2);
    shape.storage.retain_age = Some(Duration::from_secs(1));
    shape.client.page_bytes = 16 << 10;
    let mut world = World::healthy(shape);
    let sessions = [Origin(0), Origin(1)].map(|region| world.new_session(region));
    let append = |world: &mut World, step: u32| {
        sessions.iter().for_each(|session| _ = world.append_sized(*session, &[step % 3], 4000));
        world.run_for(STEP);
    };
    (0..400).for_each(|step| append(&mut world, step));
    world.delay_messages(4 * STEP, |it| matches!(it.response(), Some(Response::Read { .. })));
    let overtaken = world.count_messages(|it| {
        matches!(it.response(), Some(Response::Read { answer: ReadAnswer::Trimmed(_), .. }))
    });

    // One begins at each phase of retention's period.
    let mut readers = Vec::new();
    for step in 0..400 {
        if step < 20 {
            readers.push(world.read(sessions[0], &[0, 1, 2], Start::Oldest, Until::End));
        }
        append(&mut world, step);
    }
    for reading in readers.into_iter().map(|reader| world.reading(reader)) {
        assert_eq!(reading.ending, Some(Ok(())));
        assert!(reading.delivered.len() > 200, "it got only {} entries", reading.delivered.len());
    }
    assert!(overtaken.count() > 0);
    world.finish();
}
