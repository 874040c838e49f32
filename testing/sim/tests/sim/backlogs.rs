//! BUG-369: readers that have backlogs all make progress, and catch up.

use std::time::Duration;

use sennit::{Start, Until};
use sennit_sim::{Limits, Shape, World};
use sennit_wire::Origin;

const EAST: Origin = Origin(0);
const SECOND: Duration = Duration::from_secs(1);

/// A reader that had waited long in one replica's queue asked the next, and the first still sent its page.
#[test]
#[ignore = "long; .ci/run runs it"]
fn queued_reads_are_served_once() {
    const READERS: u64 = 600;
    const HISTORY_BYTES: u64 = 400_000;
    let mut shape = Shape::of(&[3], 1, 1);
    shape.limits = Limits { node_bytes_per_s: Some(5_000_000), ..Limits::default() };
    shape.storage.cache_bytes = 0;
    let mut world = World::healthy(shape);
    let writer = world.new_session(EAST);
    for _ in 0..100 {
        let append = world.append_sized(writer, &[0], HISTORY_BYTES as usize / 100);
        world.await_append(append).unwrap();
    }
    let readers =
        Vec::from_iter((0..READERS).map(|_| world.read(writer, &[0], Start::Beginning, Until::End)));
    world.run_at_most(120 * SECOND, |world| readers.iter().all(|it| world.reading(*it).ending.is_some()));
    let whole = readers.iter().filter(|it| world.reading(**it).ending == Some(Ok(()))).count() as u64;
    let served =
        world.nodes_of(EAST).into_iter().map(|it| world.server(it).unwrap().report().totals.read_bytes);
    let share = served.sum::<u64>() as f64 / (READERS * HISTORY_BYTES) as f64;
    assert!(
        whole == READERS && share < 1.1,
        "{whole} reads ended well, and {share:.2} times their bytes were sent"
    );
}

/// Each client has one read, so only the replica can tell it that the queue is moving.
#[test]
#[ignore = "long; .ci/run runs it"]
fn a_read_stays_in_a_queue_that_moves() {
    assert_reads_end_well_from_disks_of(1_000_000);
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn reads_end_well_from_very_slow_disks() {
    assert_reads_end_well_from_disks_of(400_000);
}

fn assert_reads_end_well_from_disks_of(bytes_per_s: u64) {
    const READERS: u64 = 150;
    const HISTORY_BYTES: u64 = 400_000;
    let mut shape = Shape::of(&[3], 1, 1);
    shape.limits = Limits { disk_bytes_per_s: Some(bytes_per_s), ..Limits::default() };
    shape.storage.cache_bytes = 0;
    let mut world = World::healthy(shape);
    let writer = world.new_session(EAST);
    for _ in 0..100 {
        let append = world.append_sized(writer, &[0], HISTORY_BYTES as usize / 100);
        world.await_append(append).unwrap();
    }
    let sessions = Vec::from_iter((0..READERS).map(|_| world.new_session(EAST)));
    let readers =
        Vec::from_iter(sessions.iter().map(|it| world.read(*it, &[0], Start::Beginning, Until::End)));
    world.run_at_most(300 * SECOND, |world| readers.iter().all(|it| world.reading(*it).ending.is_some()));
    let whole = readers.iter().filter(|it| world.reading(**it).ending == Some(Ok(()))).count() as u64;
    let served =
        world.nodes_of(EAST).into_iter().map(|it| world.server(it).unwrap().report().totals.read_bytes);
    let share = served.sum::<u64>() as f64 / (READERS * HISTORY_BYTES) as f64;
    assert!(
        whole == READERS && share < 1.1,
        "{whole} reads ended well, and {share:.2} times their bytes were sent"
    );
}

/// The links' delay keeps rising, as behind a queue, so the scheduler leaves each node's replays 1 MB/s in all.
#[test]
#[ignore = "long; .ci/run runs it"]
fn readers_catch_up_though_the_scheduler_leaves_them_less_than_is_appended() {
    const STEP: Duration = Duration::from_millis(10);
    let mut world = World::healthy(Shape::of(&[3], 1, 1));
    let (writer, mut steps) = (world.new_session(EAST), 0);
    let mut append_for = |world: &mut World, seconds: u32| {
        for _ in 0..100 * seconds {
            steps += 1;
            for node in world.nodes_of(EAST) {
                world.delay_link(node, Duration::from_micros(steps % 100 * 150));
            }
            world.append_sized(writer, &[0], 10_000);
            world.run_for(STEP);
        }
        steps as usize
    };
    append_for(&mut world, 8);
    let sessions = [(); 24].map(|()| world.new_session(EAST));
    let readers = sessions.map(|session| world.read(session, &[0], Start::Beginning, Until::Forever));
    let appended = append_for(&mut world, 12);
    let slowest = readers.iter().map(|it| world.reading(*it).delivered.len()).min().unwrap();
    assert!(slowest + 100 > appended, "a reader has {slowest} of {appended} entries");
}
