//! Disks that hover at full.

use std::time::Duration;

use sennit_sim::{Shape, World};
use sennit_storage::Space;
use sennit_wire::{Lane, NodeId, Origin};

const EAST: Origin = Origin(0);
const SECOND: Duration = Duration::from_secs(1);
const STEP: Duration = Duration::from_millis(10);

fn is_full(world: &World, node: NodeId) -> bool {
    world.server(node).unwrap().store().space() != Space::Plenty
}

/// The longest that an atomic append waits for its answer, while a member is full for 100 ms in every 200. It is not
/// replaced, since the only spare node was lately full too.
fn longest_wait(place: usize, sync_delay: Duration) -> Duration {
    let mut world = World::healthy(Shape::of(&[4], 2, 2));
    let (session, members) = (world.new_session(EAST), world.replicas(EAST, Lane(0)));
    let spare = world.nodes_of(EAST).into_iter().find(|node| !members.contains(node)).unwrap();
    let (hovering, too_little) = (members[place], Some(world.shape().storage.reserve_bytes * 3 / 4));
    members.iter().for_each(|node| world.delay_syncs(*node, sync_delay));
    world.fill_disk(spare, too_little);
    world.run_until("a full spare", |world| is_full(world, spare));
    world.run_for(SECOND / 4);
    world.fill_disk(spare, None);

    let (mut waiting, mut longest, mut fillings) = (Vec::new(), Duration::ZERO, 0);
    for step in 0..200 {
        let was_full = is_full(&world, hovering);
        world.fill_disk(hovering, too_little.filter(|_| step % 20 >= 10));
        // A store with room measures its disk only once a second, by the wall clock.
        world.jump_wall_clock(hovering, 1000);
        waiting.push((world.append(session, &[0, 1]), world.now()));
        world.run_for(STEP);
        waiting.retain(|(append, _)| world.result(*append).is_none());
        longest = longest.max(waiting.first().map_or(Duration::ZERO, |(_, began)| world.now() - *began));
        fillings += u32::from(!was_full && is_full(&world, hovering));
    }
    assert!(fillings >= 5 && world.replicas(EAST, Lane(0)) == members, "it filled {fillings} times");
    world.fill_disk(hovering, None);
    world.finish();
    longest
}

/// Seed 80000087.
#[test]
fn a_member_that_hovers_at_full_holds_no_append_for_half_a_second() {
    for place in 0..3 {
        for sync_delay in [Duration::ZERO, STEP, 2 * STEP] {
            let longest = longest_wait(place, sync_delay);
            assert!(longest < SECOND / 2, "{longest:?}, with member {place} and syncs of {sync_delay:?}");
        }
    }
}

#[test]
#[ignore = "open bug: BUG-1020"]
fn open_bug_a_hovering_member_holds_no_append_for_half_a_second_if_syncs_are_slow() {
    for (place, sync_ms) in (40..60).flat_map(|sync_ms| (0..3).map(move |place| (place, sync_ms))) {
        let longest = longest_wait(place, Duration::from_millis(sync_ms));
        assert!(longest < SECOND / 2, "{longest:?}, with member {place} and syncs of {sync_ms} ms");
    }
}

/// BUG-299.
#[test]
fn a_disk_that_hovers_at_full_is_never_called_healthy() {
    let mut world = World::healthy(Shape::plain(1));
    let (node, free_bytes) = (world.nodes_of(EAST)[0], world.shape().storage.reserve_bytes * 3 / 4);
    let session = world.new_session(EAST);
    for _ in 0..3 {
        world.fill_disk(node, Some(free_bytes));
        world.append(session, &[0]);
        world.run_until("a full disk", |world| is_full(world, node));
        world.fill_disk(node, None);
        assert!(!world.run_at_most(Duration::from_secs(2), |world| world.status().healthy));
    }
    world.finish();
}
