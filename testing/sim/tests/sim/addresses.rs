//! Regions keep in touch while their machines are replaced, though no other region's cluster file changes.

use std::time::Duration;

use sennit_sim::{Death, Party, Shape, World};
use sennit_wire::{AdminCommand, NodeId, Origin};

const EAST: Origin = Origin(0);
const CENTRAL: Origin = Origin(1);
const FAR: Origin = Origin(2);

/// Moves a region of one node to its spare machine.
fn replace(world: &mut World, region: Origin) -> NodeId {
    let (old, new) = (world.nodes_of(region)[0], world.add_node(region).unwrap());
    let report = |world: &World| world.server(new).unwrap().report();
    world.outwait(|world| {
        let (routes, replicas) = (report(world).routes, report(world).replicas);
        let has_joined =
            !routes.lanes.is_empty() && routes.lanes.iter().all(|lane| lane.replicas.contains(&new));
        (!has_joined || replicas.iter().any(|it| it.learner || it.waiting.is_some()))
            .then(|| "the new node is not whole".into())
    });
    // Addresses pass to the new node with the answers to its hails.
    world.run_for(Duration::from_secs(1));
    world.destroy(old);
    world.outwait(|world| {
        world.order(region, AdminCommand::Forget(old));
        let controller = report(world).controller;
        (controller.leader != Some(new) || controller.forgotten != [old]).then(|| "not forgotten".into())
    });
    new
}

fn healthy(region_sizes: &[u16]) -> World {
    let mut shape = Shape::of(region_sizes, 2, 2);
    shape.tuning.min_replicas = 1;
    World::healthy(shape)
}

/// Has every region append to every lane, and waits until all regions have all of it.
fn assert_entries_flow(world: &mut World) {
    world.await_health();
    for (region, shard) in world.regions().into_iter().flat_map(|region| [(region, 0), (region, 1)]) {
        let session = world.new_session(region);
        let append = world.append(session, &[shard]);
        world.await_append(append).unwrap();
    }
    world.await_health();
}

fn power_cycle(world: &mut World, nodes: &[NodeId]) {
    nodes.iter().for_each(|node| world.kill(*node, Death::PowerLoss));
    // A hail that was still on its way would introduce its sender.
    world.run_for(Duration::from_secs(1));
    nodes.iter().for_each(|node| world.start(*node));
}

fn cut_between(world: &mut World, one: NodeId, other: NodeId) {
    world.cut(Party::Node(one), Party::Node(other));
    world.cut(Party::Node(other), Party::Node(one));
}

#[test]
fn a_region_that_was_replaced_before_it_was_ever_heard_from_is_found() {
    let mut shape = Shape::of(&[1, 1], 2, 2);
    shape.tuning.min_replicas = 1;
    let mut world = World::new(shape, 1);
    world.crash(NodeId(1));
    replace(&mut world, EAST);
    world.start(NodeId(1));
    assert_entries_flow(&mut world);
    world.finish();
}

#[test]
fn a_replaced_region_is_found_again_after_restarts_power_cuts_and_wipes() {
    let mut world = healthy(&[1, 3]);
    replace(&mut world, EAST);
    assert_entries_flow(&mut world);
    let nodes = world.nodes_of(CENTRAL);
    for harm in [World::crash, World::wipe] {
        for &node in &nodes {
            harm(&mut world, node);
            world.start(node);
            assert_entries_flow(&mut world);
        }
    }
    power_cycle(&mut world, &nodes);
    assert_entries_flow(&mut world);
    world.finish();
}

#[test]
fn two_replaced_regions_remember_each_other_through_a_power_cut() {
    let mut world = healthy(&[1, 1]);
    let nodes = [EAST, CENTRAL].map(|region| {
        let node = replace(&mut world, region);
        assert_entries_flow(&mut world);
        node
    });
    power_cycle(&mut world, &nodes);
    assert_entries_flow(&mut world);
    world.finish();
}

#[test]
fn two_regions_that_were_replaced_in_a_split_are_introduced_by_a_third() {
    let mut world = healthy(&[1, 1, 1]);
    assert_entries_flow(&mut world);
    // Each of the two is replaced while the other's only node cannot hear of it.
    let (old_east, old_far, new_east, new_far) = (NodeId(0), NodeId(2), NodeId(3), NodeId(5));
    cut_between(&mut world, old_east, old_far);
    world.cut(Party::Node(new_east), Party::Node(old_far));
    assert_eq!([EAST, FAR].map(|region| replace(&mut world, region)), [new_east, new_far]);
    world.mend_all();
    world.run_for(Duration::from_secs(5));
    for node in [new_east, new_far] {
        assert!(world.server(node).unwrap().report().regions.iter().all(|region| region.reachable));
    }
    assert_entries_flow(&mut world);
    world.finish();
}
