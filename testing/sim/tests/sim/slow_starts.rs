//! Large entries must not make a heal or a replay take many more round trips than small ones.

use std::time::Duration;

use sennit::{Start, Until};
use sennit_sim::{Shape, World};
use sennit_wire::{Lane, Origin, Request, Stream};

const EAST: Origin = Origin(0);
const CENTRAL: Origin = Origin(1);

#[test]
fn a_burst_that_was_lost_in_a_short_split_flows_within_a_second_of_the_heal() {
    let mut shape = Shape::of(&[3, 3], 3, 3);
    shape.tuning.epoch = Duration::from_millis(100);
    let mut world = World::healthy(shape);
    let (tail, writer) = (world.new_session(CENTRAL), world.new_session(EAST));
    let reader = world.read(tail, &[0], Start::Oldest, Until::Forever);
    let writers: Vec<_> = (0..16).map(|_| world.new_session(EAST)).collect();
    world.run_for(Duration::from_secs(1));
    world.append(writer, &[0]);
    world.run_for(Duration::from_millis(500));

    // This append closes an epoch, so the next one lasts long enough to hold the whole burst.
    world.append(writer, &[1]);
    world.run_for(Duration::from_millis(20));
    world.isolate(CENTRAL);
    writers.into_iter().for_each(|writer| _ = world.append_sized(writer, &[0], 1 << 20));
    world.run_for(Duration::from_millis(200));
    world.mend_all();

    let healed = world.now();
    world.run_until("the burst to flow", |world| world.reading(reader).delivered.len() > 1);
    assert!(world.now() - healed <= Duration::from_secs(1), "it took {:?}", world.now() - healed);
    world.finish();
}

#[test]
fn a_reader_with_a_small_buffer_does_not_cross_a_stream_again_for_each_large_atomic_entry() {
    const APPENDS: usize = 200;
    let mut shape = Shape::of(&[3], 2, 2);
    shape.client.reader_bytes = 1;
    let mut world = World::healthy(shape);
    let writers: Vec<_> = (0..8).map(|_| world.new_session(EAST)).collect();
    // Slow news between the heads keeps dozens of reservations open at once.
    world.delay_messages(Duration::from_millis(50), |it| it.to_head().is_some());
    for number in 0..APPENDS {
        world.append_sized(writers[number % writers.len()], &[0, 1], 3000);
        world.run_for(Duration::from_millis(2));
    }
    world.run_for(Duration::from_secs(2));

    world.clear_filter();
    let reads = world.count_messages(|it| matches!(it.request(), Some(Request::Read(_))));
    assert_eq!(world.replay(EAST, &[0, 1]).len(), APPENDS);
    // Each entry is in two lanes, and a page holds one. So this allows four passes.
    assert!((1..=8 * APPENDS).contains(&reads.count()), "it took {} reads", reads.count());
    world.finish();
}

#[test]
fn an_epoch_with_a_large_burst_is_not_paced_as_a_backlog_for_long() {
    const WRITERS: usize = 64;
    let mut shape = Shape::of(&[3, 3], 1, 1);
    (shape.tuning.epoch, shape.client.timeout) = (Duration::from_millis(500), Duration::from_secs(30));
    let mut world = World::healthy(shape);
    let writers: Vec<_> = (0..WRITERS).map(|_| world.new_session(EAST)).collect();
    world.append(writers[0], &[0]);
    world.run_for(Duration::from_secs(2));

    // This append closes an epoch, so the next one lasts long enough to hold the whole burst.
    world.append(writers[0], &[0]);
    world.run_for(Duration::from_millis(20));
    writers.iter().for_each(|writer| _ = world.append_sized(*writer, &[0], 1 << 20));
    let (began, stream) = (world.now(), Stream { lane: Lane(0), origin: EAST });
    world.run_until("the burst to be copied", |world| {
        let entries = |node| world.server(node).unwrap().store().tip(stream).entries;
        world.nodes_of(CENTRAL).into_iter().all(|node| entries(node) == WRITERS as u64 + 2)
    });
    assert!(world.now() - began <= Duration::from_secs(1), "it took {:?}", world.now() - began);
    world.finish();
}
