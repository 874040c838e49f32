//! The bucket frees what is deleted, trimmed or expired, and that costs the backup nothing.

use std::time::Duration;

use sennit_sim::{Shape, World};
use sennit_wire::Origin;

const EAST: Origin = Origin(0);
const SECOND: Duration = Duration::from_secs(1);

fn with_bucket(mut shape: Shape) -> Shape {
    (shape.storage.has_bucket, shape.storage.local_bytes) = (true, Some(0));
    shape.tuning.upload_after = Duration::from_millis(100);
    shape
}

fn lag(world: &World) -> Duration {
    let servers = world.nodes_of(EAST).into_iter().filter_map(|node| world.server(node));
    Duration::from_millis(servers.map(|server| server.report().bucket.lag_ms).max().unwrap())
}

/// BUG-4340.
#[test]
fn slow_deletions_do_not_hold_back_the_backup() {
    let mut shape = with_bucket(Shape::of(&[3], 1, 1));
    shape.storage.retain_age = Some(2 * SECOND);
    let mut world = World::healthy(shape);
    world.slow_deletions(SECOND);
    let session = world.new_session(EAST);
    world.append_in_turn(session, 0, 1);
    world.run_for(SECOND);
    let first = world.paths_of(EAST).into_iter().find(|path| path.contains("/0/0/")).unwrap();
    for _ in 0..200 {
        world.append_in_turn(session, 0, 1);
        world.run_for(SECOND / 20);
        assert!(lag(&world) < SECOND, "the backup is {:?} behind", lag(&world));
    }
    world.slow_deletions(Duration::ZERO);
    world.run_for(60 * SECOND);
    assert!(!world.paths_of(EAST).contains(&first));
    world.finish();
}
