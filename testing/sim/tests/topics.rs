//! Topics and read starts, at moments that seeds seldom reach.

use std::cell::Cell;
use std::rc::Rc;
use std::time::{Duration, SystemTime};

use sennit::{Start, Until};
use sennit_checker as history;
use sennit_protocol::messages::HeadMessage;
use sennit_sim::{Fate, Party, Shape, World};
use sennit_wire::{Lane, Origin, ReadAnswer, Response};

const EAST: Origin = Origin(0);

#[test]
fn a_read_from_a_time_has_an_atomic_entry_that_was_logged_pages_after_later_ones() {
    let mut world = World::healthy(Shape::plain(1));
    let (slow, fast) = (world.new_session(EAST), world.new_session(EAST));

    // Lane 0 makes room for an entry that lane 2 decides, and does not hear the outcome.
    let mut proposals = 0;
    world.filter(move |it| match it.to_head() {
        Some((Lane(0), HeadMessage::ClockUpdate { from: Lane(2), steps, .. })) if !steps.is_empty() => {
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

#[test]
fn a_read_of_the_last_few_does_not_fetch_a_long_history_that_has_gone_quiet() {
    const ENTRIES: u32 = 8000;
    const ENTRY_BYTES: usize = 4000;
    let mut world = World::healthy(Shape::plain(1));
    let process = world.new_process(EAST);
    let (fetched, client) = (Rc::new(Cell::new(0)), Party::Client(process.id));
    let counted = fetched.clone();
    world.watch(move |it| match it.response() {
        Some(Response::Read { answer: ReadAnswer::Page(page), .. }) if it.to == client => {
            counted.set(counted.get() + page.bytes())
        }
        _ => {}
    });
    let session = process.client().session();
    let (last, stamps) = world.block_on(&process, async move {
        let topic = session.client().create_topic("busy", 64).await.unwrap();
        let lane_of = |shard| session.client().cluster().layout().lane_of(shard);
        let neighbour =
            (0..64).map(|it| topic.id().shard(it)).find(|it| lane_of(*it) == lane_of(0u32.into())).unwrap();
        let mut stamps = Vec::new();
        for number in 0..ENTRIES {
            stamps.push(session.append(0, [number as u8; ENTRY_BYTES].as_slice()).await.unwrap());
        }
        // Another shard of its lane goes on.
        for _ in 0..2000 {
            session.append(neighbour, "other").await.unwrap();
        }
        let mut reader = session.read([0], Start::Last(20), Until::End).await.unwrap();
        let mut last = Vec::new();
        while let Some(entry) = reader.next().await {
            last.push(entry.unwrap().stamp);
        }
        (last, stamps)
    });
    assert_eq!(last, stamps[stamps.len() - 20..]);
    assert!(fetched.get() < ENTRIES as usize * ENTRY_BYTES / 8, "{} bytes were fetched", fetched.get());
    println!("{} bytes were fetched", fetched.get());
}
