//! Bugs that are still open, and have no other script. Each test asserts the right behaviour, and so fails.
//! Once its bug is fixed, a test moves to the file of its subject.

use std::time::Duration;

use sennit::{Start, Until};
use sennit_sim::{Limits, Shape, World};
use sennit_wire::Origin;

const EAST: Origin = Origin(0);
const SECOND: Duration = Duration::from_secs(1);

/// A reader that has waited long in one replica's queue asks the next, and the first still sends its page.
#[test]
#[ignore = "open bug: BUG-369"]
fn open_bug_queued_reads_are_served_once() {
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

/// Every lane still has a replica, and two nodes are enough for a replica set.
#[test]
#[ignore = "open bug: BUG-396"]
fn open_bug_appends_go_on_whichever_two_of_four_nodes_crash() {
    for pair in [[0, 1], [0, 2], [0, 3], [1, 2], [1, 3], [2, 3]] {
        let mut world = World::healthy(Shape::of(&[4], 4, 4));
        pair.into_iter().for_each(|place| world.crash(world.nodes_of(EAST)[place]));
        world.run_for(20 * SECOND);
        let session = world.new_session(EAST);
        let appends = [0, 1, 2, 3].map(|shard| world.append(session, &[shard]));
        let taken = appends.into_iter().filter(|append| world.await_append(*append).is_ok()).count();
        assert_eq!(taken, 4, "without the nodes {pair:?}, only some of four lanes take an append");
    }
}
