//! Promises 8 and 9: the brakes that spare a node's links and disks must not hold up remote entries without need.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use sennit::{Start, Until};
use sennit_protocol::Channel;
use sennit_sim::{BucketFault, Fate, Message, Party, ReaderId, Shape, World};
use sennit_wire::{Origin, Wire};

const EAST: Origin = Origin(0);
const CENTRAL: Origin = Origin(1);
const SECOND: Duration = Duration::from_secs(1);
/// The time between a script's appends.
const TURN: Duration = Duration::from_millis(5);

fn follow_in_central(world: &mut World) -> ReaderId {
    let session = world.new_session(CENTRAL);
    world.read(session, &[0], Start::Oldest, Until::Forever)
}

/// East writes 6 MB/s while its nodes' delay keeps growing. That is a standing queue, so a backlog would get 1 MiB/s.
#[test]
fn live_entries_are_not_paced_as_a_backlog_beside_a_standing_queue() {
    let mut world = World::healthy(Shape::of(&[3, 3], 1, 1));
    let (writer, reader) = (world.new_session(EAST), follow_in_central(&mut world));
    let east = world.nodes_of(EAST);
    for sent in 1..=1200 {
        east.iter().for_each(|node| world.delay_link(*node, sent * Duration::from_micros(20)));
        world.append_sized(writer, &[0], 30_000);
        world.run_for(TURN);
        let lag = TURN * (sent - world.reading(reader).delivered.len() as u32);
        assert!(lag < SECOND, "central fell {lag:?} behind");
    }
    let sees_queue = |node: &_| world.server(*node).unwrap().report().scheduler.egress_delay_us > 0;
    assert!(east.iter().all(sees_queue), "some node saw no queue");
    world.finish();
}

/// How long a backlog takes to drain over a link of 2 MB/s, if a clock in central leaps just before the heal.
fn drain_time(leap: Duration) -> Duration {
    const BACKLOG_ENTRIES: u32 = 500;
    let mut world = World::healthy(Shape::of(&[3, 3], 3, 3));
    let [remote, local] = [EAST, CENTRAL].map(|region| world.new_session(region));
    let reader = follow_in_central(&mut world);
    let central = Vec::from_iter(world.nodes_of(CENTRAL).into_iter().map(Party::Node));
    let now = Rc::new(Cell::new(world.now()));
    let (clock, mut free_at) = (now.clone(), world.now());
    world.filter(move |envelope| match &envelope.message {
        Message::Peer(it)
            if it.channel() == Channel::Bulk
                && central.contains(&envelope.to)
                && !central.contains(&envelope.from) =>
        {
            free_at = free_at.max(clock.get()) + Duration::from_secs_f64(it.to_bytes().len() as f64 / 2e6);
            Fate::Delay(free_at - clock.get())
        }
        _ => Fate::Deliver,
    });
    // Central's own appends are what its nodes measure their queues by.
    let take_turn = |world: &mut World, turn: u32| {
        world.append(local, &[1 + turn % 2]);
        let end = world.now() + TURN;
        while world.step(end) {
            now.set(world.now());
        }
    };
    for turn in 0..1120 {
        match turn {
            100 => world.isolate(CENTRAL),
            1100 => world.leap_clock(world.nodes_of(CENTRAL)[0], leap),
            _ => {}
        }
        if turn < BACKLOG_ENTRIES {
            world.append_sized(remote, &[0], 1000);
        }
        take_turn(&mut world, turn);
    }
    world.mend_all();
    let healed = world.now();
    for turn in 0..2000 {
        if world.reading(reader).delivered.len() == BACKLOG_ENTRIES as usize {
            return world.now() - healed;
        }
        take_turn(&mut world, turn);
    }
    panic!("the backlog never came");
}

#[test]
#[ignore = "open bug: BUG-3971"]
#[should_panic(expected = "after a leap")]
fn open_bug_a_leap_of_a_clock_is_not_taken_for_a_queue() {
    let [steady, leapt] = [Duration::ZERO, 3 * SECOND].map(drain_time);
    assert!(leapt < steady * 3 / 2, "a backlog took {leapt:?} after a leap, and {steady:?} without");
}

/// BUG-3972.
#[test]
fn remote_entries_do_not_wait_for_a_bucket_that_is_down() {
    let mut shape = Shape { entry_bytes: 6000, ..Shape::of(&[3, 3], 1, 1) };
    (shape.storage.max_bytes, shape.storage.retain_age) = (Some(4 << 20), Some(3600 * SECOND));
    (shape.storage.has_bucket, shape.tuning.upload_after) = (true, SECOND);
    let mut world = World::healthy(shape);
    let (writer, reader) = (world.new_session(EAST), follow_in_central(&mut world));
    world.set_bucket_fault(CENTRAL, BucketFault::DOWN);
    for sent in 1..=300 {
        let began = world.now();
        world.append(writer, &[0]);
        world.run_until("the entry to reach central", |world| world.reading(reader).delivered.len() == sent);
        let is_full = |node| world.server(node).unwrap().report().disk.full;
        assert!(!world.nodes_of(CENTRAL).into_iter().any(is_full), "a disk is full");
        let took = world.now() - began;
        assert!(took < SECOND, "central waited {took:?} for an entry, though its disks have room");
    }
}
