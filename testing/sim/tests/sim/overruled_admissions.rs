//! An overruled lane has lost admissions of another region's entries, or its copies of those.

use std::time::Duration;

use sennit_sim::{Party, Shape, World};
use sennit_storage::MemoryDisk;
use sennit_wire::{AdminCommand, Lane, NodeId, Origin};

const EAST: Origin = Origin(0);
const WEST: Origin = Origin(1);
const EPOCH_LANE: Lane = Lane(2);
const SECOND: Duration = Duration::from_secs(1);

/// Each of east's lanes has nodes of its own. West gets nothing of east's, so it is no evidence that stops east.
fn start() -> World {
    let mut world = World::healthy(Shape::of(&[9, 1], 2, 2));
    world.run_for(30 * SECOND);
    let west = Party::Node(world.nodes_of(WEST)[0]);
    world.drop_messages(move |it| it.to == west && it.shipment().is_some());
    world
}

fn append(world: &mut World, region: Origin, shards: &[u32]) {
    let session = world.new_session(region);
    shards.iter().for_each(|shard| drop(world.append_in_turn(session, *shard, 1)));
    world.run_for(SECOND);
}

fn copy_disks(world: &World, lane: Lane) -> Vec<(NodeId, MemoryDisk)> {
    world.replicas(EAST, lane).into_iter().map(|node| (node, world.disk(node).clone())).collect()
}

fn overrule(world: &mut World, lane: Lane) {
    world.run_for(5 * SECOND);
    world.clear_filter();
    world.outwait(|world| {
        world.order(EAST, AdminCommand::Overrule(lane));
        (!world.status().healthy).then(|| world.status().to_string())
    });
}

/// BUG-4506. The lane's first look would admit all that it has lost as one, where the other lanes have several.
#[test]
fn an_epoch_lane_takes_back_its_admissions_before_it_makes_any() {
    for lost in [1, 3] {
        let mut world = start();
        let disks = copy_disks(&world, EPOCH_LANE);
        for _ in 0..lost {
            append(&mut world, EAST, &[0, 1]);
            append(&mut world, WEST, &[0, 1]);
        }
        let before = world.replay(EAST, &[0, 1]);
        world.roll_back(&disks);
        append(&mut world, WEST, &[0, 1]);
        append(&mut world, EAST, &[0, 1]);
        overrule(&mut world, EPOCH_LANE);
        append(&mut world, EAST, &[0, 1]);
        let after = world.replay(EAST, &[0, 1]);
        assert!(after.starts_with(&before) && after.len() == before.len() + 6, "{before:?} became {after:?}");
        assert_eq!(world.replay(WEST, &[0, 1]).len(), after.len());
    }
}

/// BUG-4507. One member has some of west's stream, and the others have less.
#[test]
fn a_lane_whose_members_all_lack_admitted_entries_gets_them_from_their_origin() {
    for ahead in 0..3 {
        let mut world = start();
        let mut disks = copy_disks(&world, Lane(0));
        append(&mut world, EAST, &[1]);
        append(&mut world, WEST, &[0]);
        disks[ahead] = copy_disks(&world, Lane(0)).swap_remove(ahead);
        append(&mut world, WEST, &[0]);
        append(&mut world, WEST, &[0]);
        world.roll_back(&disks);
        overrule(&mut world, Lane(0));
        assert_eq!(world.replay(EAST, &[0]).len(), 3);
    }
}
