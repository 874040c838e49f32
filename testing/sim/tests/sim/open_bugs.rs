//! Bugs that are still open, and have no other script. Each test asserts the right behaviour, and so fails.
//! Once its bug is fixed, a test moves to the file of its subject.

use std::time::Duration;

use sennit_sim::{Shape, World};
use sennit_wire::Origin;

const EAST: Origin = Origin(0);
const SECOND: Duration = Duration::from_secs(1);

/// Every lane still has a replica, and two nodes are enough for a replica set. But no fix is possible, since they
/// cannot tell this from a split.
#[test]
#[ignore = "open bug: BUG-396"]
#[should_panic(expected = "only some of four lanes take an append")]
fn open_bug_appends_go_on_whichever_two_of_four_nodes_crash() {
    for pair in [[0, 1], [0, 2], [0, 3], [1, 2], [1, 3], [2, 3]] {
        let mut world = World::healthy(Shape::of(&[4], 4, 4));
        pair.into_iter().for_each(|place| world.crash(world.nodes_of(EAST)[place]));
        world.run_for(20 * SECOND);
        let session = world.new_session(EAST);
        let appends = [0, 1, 2, 3].map(|shard| world.append(session, &[shard]));
        let taken = appends.into_iter().filter(|append| world.await_append(*append).is_ok()).count();
        pair.into_iter().for_each(|place| world.start(world.nodes_of(EAST)[place]));
        world.finish();
        assert_eq!(taken, 4, "without the nodes {pair:?}, only some of four lanes take an append");
    }
}
