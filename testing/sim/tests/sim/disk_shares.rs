//! A backlog that uses up its share of a disk only refuses appends, and copies leave room for local ones.

use std::time::Duration;

use sennit_sim::{Process, Shape, World};
use sennit_wire::{Lane, NodeId, Origin};

const EAST: Origin = Origin(0);
const CENTRAL: Origin = Origin(1);
const FAR: Origin = Origin(2);
const SECOND: Duration = Duration::from_secs(1);
const STEP: Duration = Duration::from_millis(10);

fn with_small_disks(regions: &[u16], mib: u64) -> World {
    let mut shape = Shape::of(regions, 1, 1);
    (shape.storage.max_bytes, shape.storage.reserve_bytes) = (Some(mib << 20), 256 << 10);
    (shape.storage.retain_bytes, shape.storage.compact_after) = (Some(1 << 20), Some(SECOND / 2));
    World::healthy(shape)
}

fn is_taken(world: &mut World, process: &Process, data: Vec<u8>) -> bool {
    let session = process.client().session();
    world.block_on(process, async move { session.append(0, data).await }).is_ok()
}

/// Offers so many entries of 50 KB that do not compress. Returns how many were taken.
fn offer(world: &mut World, region: Origin, count: usize) -> usize {
    let (process, mut random) = (world.new_process(region), fastrand::Rng::with_seed(world.now().0));
    let offer_one = |_: &usize| {
        world.run_for(5 * STEP);
        is_taken(world, &process, (0..50_000).map(|_| random.u8(..)).collect())
    };
    (0..count).filter(offer_one).count()
}

fn members(world: &World) -> Vec<NodeId> {
    let mut members = world.replicas(EAST, Lane(0));
    members.sort();
    members
}

/// BUG-5401.
#[test]
fn a_share_that_is_used_up_moves_no_lane_and_appends_resume_at_the_heal() {
    let mut world = with_small_disks(&[6, 3], 8);
    let before = members(&world);
    world.isolate(EAST);
    world.run_for(3 * SECOND);
    let taken = offer(&mut world, EAST, 200);
    assert_eq!(members(&world), before, "the lane has moved");
    assert!((30..70).contains(&taken), "the split took {taken} entries");
    world.mend_all();
    offer(&mut world, EAST, 100);
    assert_eq!(offer(&mut world, EAST, 100), 100);
    assert_eq!(members(&world), before, "the lane has moved");
}

#[test]
fn a_lane_still_leaves_a_disk_whose_share_is_far_smaller_than_its_peers() {
    let mut world = with_small_disks(&[4, 3], 32);
    let small = members(&world)[0];
    world.fill_disk(small, Some(3 << 20));
    world.isolate(EAST);
    world.run_for(3 * SECOND);
    let taken = offer(&mut world, EAST, 100);
    assert!(taken >= 90 && !members(&world).contains(&small), "the split took {taken} entries");
}

/// BUG-5401.
#[test]
fn a_connected_regions_entries_leave_this_ones_share_alone() {
    let mut world = with_small_disks(&[3, 3, 3], 8);
    world.isolate(FAR);
    world.run_for(3 * SECOND);
    let [first, second] = [CENTRAL, EAST].map(|region| offer(&mut world, region, 100));
    assert!(first >= 20 && second + 5 >= first, "the regions took {first} and {second} entries");
    world.mend_all();
    world.run_for(20 * SECOND);
    assert!(world.status().healthy, "{}", world.status());
}

/// BUG-5402.
#[test]
fn a_backlog_that_was_compacted_refuses_no_append_in_the_region_that_copies_it() {
    let mut world = with_small_disks(&[3, 3], 8);
    let [east, central] = [EAST, CENTRAL].map(|region| world.new_process(region));
    world.isolate(EAST);
    for number in 0..3000 {
        let text = format!("order {number} sold one lamp; ").repeat(300);
        assert!(is_taken(&mut world, &east, text.into()));
        world.run_for(STEP);
    }
    world.mend_all();
    for _ in 0..1000 {
        assert!(is_taken(&mut world, &central, vec![1; 100]), "a local append was refused");
        world.run_for(STEP);
    }
    assert!(world.status().healthy, "{}", world.status());
}

/// A region's epochs leap when it admits a busier one's. No region admits epochs that have no entries by themselves, so a
/// copy that waited for that would wait for ever.
#[test]
fn a_disk_with_no_headroom_copies_entries_that_follow_a_leap_of_epochs() {
    let mut world = with_small_disks(&[3, 3, 3], 8);
    world.isolate(EAST);
    let [east, central] = [EAST, CENTRAL].map(|region| world.new_process(region));
    for _ in 0..1000 {
        let session = central.client().session();
        world.block_on(&central, async move { session.append(0, "busy").await }).unwrap();
        world.run_for(STEP);
    }
    let run_nearly_full = |world: &mut World, seconds| {
        for _ in 0..100 * seconds {
            world.nodes_of(FAR).into_iter().for_each(|node| world.fill_disk(node, Some(540_000)));
            world.run_for(STEP);
        }
    };
    run_nearly_full(&mut world, 3);
    world.mend_all();
    run_nearly_full(&mut world, 5);
    assert!(world.nodes_of(FAR).iter().all(|it| world.server(*it).unwrap().store().headroom_bytes() == 0));
    assert!(is_taken(&mut world, &east, "late".into()));
    run_nearly_full(&mut world, 10);
    let status = world.status();
    assert!(status.lag.iter().all(|lag| lag.entries == 0), "{status}");
}
