//! The forming of a controller: one that lives is not discarded, and no one node keeps a region from forming one.

use std::time::Duration;

use sennit::AppendError;
use sennit::machine::RunAdminCommand;
use sennit_sim::{Death, Party, SessionId, Shape, World};
use sennit_wire::{AdminCommand, Lane, NodeId, Origin, Stamp};

const EAST: Origin = Origin(0);
const SECOND: Duration = Duration::from_secs(1);

fn try_append(world: &mut World, session: SessionId, shards: &[u32]) -> Result<Stamp, AppendError> {
    let append = world.append(session, shards);
    world.await_append(append)
}

fn is_serving(world: &World, lane: Lane) -> bool {
    let reports = world.nodes_of(EAST).into_iter().filter_map(|node| Some(world.server(node)?.report()));
    reports.flat_map(|it| it.replicas).any(|it| it.lane == lane && it.head && it.waiting.is_none())
}

fn cut_all_links(world: &mut World, duration: Duration) {
    let nodes = world.nodes_of(EAST);
    for (from, to) in nodes.iter().flat_map(|from| nodes.iter().map(move |to| (*from, *to))) {
        if from != to {
            world.cut(Party::Node(from), Party::Node(to));
        }
    }
    world.run_for(duration);
    world.mend_all();
}

/// BUG-364. The network drops everything for 2.5 s, and one node of three fails just after the heal. The other two never stop.
#[test]
fn one_failure_just_after_a_network_outage_does_not_stop_the_region() {
    let mut stopped = Vec::new();
    for delay_ms in (0..200).step_by(20) {
        let mut world = World::new(Shape::of(&[3], 2, 2), 36);
        world.await_health();
        cut_all_links(&mut world, Duration::from_millis(2535));
        world.run_for(Duration::from_millis(delay_ms));
        world.kill(NodeId(1), Death::PowerLoss);
        let session = world.new_session(EAST);
        stopped.extend(try_append(&mut world, session, &[0]).err().map(|error| (delay_ms, error)));
    }
    assert!(stopped.is_empty(), "{stopped:?}");
}

/// BUG-364. One of five nodes has a disk that never answers. The region has set it aside, and serves. Then the network drops
/// everything for 2.5 s. No process stops, so the Raft group is whole.
#[test]
fn a_hung_disk_and_a_short_network_outage_do_not_leave_the_region_without_a_controller() {
    for seed in 1..=12 {
        let shape = Shape::of(&[5], 4, 4);
        let (mut world, hung) = (World::new(shape, seed), NodeId(4));
        world.await_health();
        let session = world.new_session(EAST);
        world.delay_syncs(hung, 3600 * SECOND);
        (0..4).for_each(|shard| _ = try_append(&mut world, session, &[shard]).unwrap());
        world.run_for(5 * SECOND + Duration::from_millis(13 * seed));
        cut_all_links(&mut world, Duration::from_millis(2500));
        world.run_for(60 * SECOND);
        assert!(world.leader(EAST).is_some(), "seed {seed}: {}", world.status());
    }
}

/// One of five nodes has a hung disk, and then the other four restart.
fn without_a_majority(hung: NodeId, exclude_after: Option<Duration>) -> (World, SessionId) {
    let mut shape = Shape::of(&[5], 4, 4);
    shape.tuning.exclude_after = exclude_after;
    let mut world = World::healthy(shape);
    let session = world.new_session(EAST);
    world.delay_syncs(hung, 3600 * SECOND);
    (0..4).for_each(|shard| _ = try_append(&mut world, session, &[shard]).unwrap());
    let others = Vec::from_iter(world.nodes_of(EAST).into_iter().filter(|node| *node != hung));
    others.iter().for_each(|node| world.crash(*node));
    others.iter().for_each(|node| world.start(*node));
    (world, session)
}

/// BUG-364. It could give no promise, and its heartbeats cancelled the order. The lowest node is also the one that asks.
#[test]
fn a_node_whose_disk_hangs_is_named_and_can_be_excluded() {
    for hung in [0, 4].map(NodeId) {
        let (mut world, session) = without_a_majority(hung, None);
        world.run_for(10 * SECOND);
        let status = world.status();
        let name = &status.nodes[usize::from(hung.0)].name;
        assert_eq!(status.regions[0].awaited, std::slice::from_ref(name), "{status}");
        assert!(status.problems.iter().any(|it| it.starts_with(&format!("{name}'s disk has"))), "{status}");
        world.order(EAST, AdminCommand::Exclude(hung));
        (0..4).for_each(|shard| _ = try_append(&mut world, session, &[shard]).unwrap());
    }
}

/// BUG-364.
#[test]
fn exclude_after_goes_on_without_a_node_whose_disk_hangs() {
    for hung in [0, 4].map(NodeId) {
        let (mut world, session) = without_a_majority(hung, Some(5 * SECOND));
        (0..4).for_each(|shard| _ = try_append(&mut world, session, &[shard]).unwrap());
    }
}

/// BUG-364. The third node hears both, so it waits for nobody. It cannot pass on a request for a detour.
#[test]
fn status_names_the_node_that_the_lowest_one_waits_for() {
    let mut world = World::healthy(Shape::of(&[3], 2, 2));
    let nodes = world.nodes_of(EAST);
    nodes.iter().for_each(|node| world.kill(*node, Death::PowerLoss));
    world.cut(Party::Node(nodes[1]), Party::Node(nodes[0]));
    world.cut(Party::Node(nodes[2]), Party::Node(nodes[1]));
    nodes.iter().for_each(|node| world.start(*node));
    world.run_for(5 * SECOND);
    let status = world.status();
    assert_eq!(status.regions[0].awaited, [status.nodes[1].name.clone()], "{status}");
}

/// BUG-364. A disk from a first founding, which committed nothing, is put back in one node of three.
#[test]
fn a_disk_from_a_founding_that_committed_nothing_does_not_stop_the_region() {
    let mut stopped = Vec::new();
    for seed in 1..=8 {
        let mut world = World::new(Shape::of(&[3], 1, 1), seed);
        let nodes = world.nodes_of(EAST);
        world.drop_messages(|it| it.replication().is_some());
        world.run_for(SECOND);
        let abandoned = world.disk(nodes[0]).clone();
        world.clear_filter();
        nodes.iter().for_each(|node| world.wipe(*node));
        nodes.iter().for_each(|node| world.start(*node));
        world.await_health();
        nodes.iter().for_each(|node| world.crash(*node));
        world.restore(nodes[0], &abandoned);
        nodes.iter().for_each(|node| world.start(*node));
        world.run_for(30 * SECOND);
        if !is_serving(&world, Lane(0)) {
            println!("{}", world.status());
            stopped.push(seed);
        }
    }
    assert!(stopped.is_empty(), "seeds {stopped:?}");
}

/// BUG-364. After a power cut the two lowest nodes cannot reach each other, though both reach the third. Each excludes the
/// other, and they took the third's promise from each other for as long as the cut lasted.
#[test]
fn two_nodes_do_not_duel_to_form_a_controller() {
    let mut shape = Shape::of(&[3], 2, 2);
    shape.tuning.exclude_after = Some(2 * SECOND);
    let mut world = World::healthy(shape);
    let (nodes, [one, other]) = (world.nodes_of(EAST), [0, 1].map(|id| Party::Node(NodeId(id))));
    nodes.iter().for_each(|node| world.kill(*node, Death::PowerLoss));
    world.cut(one, other);
    world.cut(other, one);
    for node in nodes {
        world.start(node);
        world.delay_syncs(node, SECOND / 10);
    }
    assert!(world.run_at_most(30 * SECOND, |world| is_serving(world, Lane(0))), "{}", world.status());
}

/// Whether `sennit admin exclude` would give the order.
fn may_exclude(world: &World, node: NodeId) -> bool {
    let report = world.server(node).unwrap().report();
    let reports = [(report.routes.nodes[usize::from(node.0)].clone(), Some(report))];
    RunAdminCommand::check(AdminCommand::Exclude(node), &reports).is_ok()
}

/// BUG-512. A node that has stopped for another history awaits itself too, but the others hear it and ignore the order.
#[test]
fn a_running_node_may_be_excluded_only_if_its_disk_hangs() {
    let node = NodeId(1);
    let (mut world, _) = without_a_majority(node, None);
    world.run_for(10 * SECOND);
    assert!(may_exclude(&world, node));

    let [mut other, mut world] = [5, 6].map(|seed| World::new(Shape::of(&[3], 1, 1), seed));
    other.await_health();
    world.await_health();
    world.restore(node, other.disk(node));
    world.start(node);
    world.run_for(5 * SECOND);
    assert!(world.server(node).unwrap().report().controller.is_stopped);
    assert!(!may_exclude(&world, node));
}

/// BUG-364. The power fails at each step of dropping such a founding, and again afterwards.
#[test]
fn a_power_cut_while_a_founding_is_dropped_loses_nothing() {
    for (seed, changes) in (1..=4).flat_map(|seed| (0..20).map(move |changes| (seed, changes))) {
        let mut world = World::new(Shape::of(&[3], 2, 2), seed);
        let nodes = world.nodes_of(EAST);
        world.drop_messages(|it| it.replication().is_some());
        world.run_for(SECOND);
        let abandoned = world.disk(nodes[0]).clone();
        world.clear_filter();
        nodes.iter().for_each(|node| world.wipe(*node));
        nodes.iter().for_each(|node| world.start(*node));
        world.await_health();
        let session = world.new_session(EAST);
        let written = world.append_in_turn(session, 0, 5);
        nodes.iter().for_each(|node| world.crash(*node));
        world.restore(nodes[0], &abandoned);
        nodes.iter().for_each(|node| world.start(*node));
        world.arm_crash(nodes[0], changes, Death::PowerLoss);
        world.run_until("the crash", |world| world.server(nodes[0]).is_none());
        world.start(nodes[0]);
        world.await_health();
        nodes.iter().for_each(|node| world.kill(*node, Death::PowerLoss));
        nodes.iter().for_each(|node| world.start(*node));
        world.await_health();
        assert_eq!(world.replay(EAST, &[0]), written, "seed {seed}, after {changes} changes");
        world.finish();
    }
}
