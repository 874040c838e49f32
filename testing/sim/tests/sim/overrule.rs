//! An operator lets a waiting lane go on from the best log that can be found.

use std::time::Duration;

use sennit::machine::{Start, Until};
use sennit_protocol::messages::ReplicationMessage;
use sennit_sim::{AppendId, Death, Party, SessionId, Shape, World};
use sennit_storage::MemoryDisk;
use sennit_wire::{AdminCommand, Lane, NodeId, Origin};

const EAST: Origin = Origin(0);
const LANE: Lane = Lane(0);
const SECOND: Duration = Duration::from_secs(1);

fn append(world: &mut World, session: SessionId, count: usize) -> Vec<AppendId> {
    let one = |_| {
        let append = world.append(session, &[0]);
        world.await_append(append).unwrap();
        append
    };
    (0..count).map(one).collect()
}

fn is_serving(world: &World, lane: Lane) -> bool {
    let reports = world.nodes_of(EAST).into_iter().filter_map(|node| Some(world.server(node)?.report()));
    reports.flat_map(|it| it.replicas).any(|it| it.lane == lane && it.head && it.waiting.is_none())
}

/// Repeats the order until it shows, as `sennit admin overrule` does.
fn overrule(world: &mut World, lane: Lane) {
    world.outwait(|world| {
        world.order(EAST, AdminCommand::Overrule(lane));
        (!is_serving(world, lane)).then(|| world.status().to_string())
    });
}

/// The lane must not go on by itself.
fn wait_and_overrule(world: &mut World) {
    world.run_for(10 * SECOND);
    assert!(!is_serving(world, LANE), "{}", world.status());
    world.shape().cluster.layout().all_lanes().for_each(|lane| overrule(world, lane));
}

fn replace_all_members(world: &mut World) -> Vec<NodeId> {
    let members = world.replicas(EAST, LANE);
    members.iter().for_each(|node| world.order(EAST, AdminCommand::Drain(*node)));
    world.run_until("new members", |world| !world.replicas(EAST, LANE).iter().any(|it| members.contains(it)));
    members.iter().for_each(|node| world.order(EAST, AdminCommand::Enlist(*node)));
    world.run_for(SECOND);
    members
}

fn wipe(world: &mut World, nodes: &[NodeId]) {
    world.roll_back(&Vec::from_iter(nodes.iter().map(|node| (*node, MemoryDisk::new()))));
}

#[test]
fn overruling_a_lane_that_is_serving_changes_nothing() {
    let mut world = World::healthy(Shape::of(&[4], 1, 1));
    let session = world.new_session(EAST);
    let mut history = append(&mut world, session, 5);
    let before = world.status().lanes[0].generation;
    world.order(EAST, AdminCommand::Overrule(LANE));
    world.run_for(3 * SECOND);
    history.extend(append(&mut world, session, 5));
    assert_eq!(world.status().lanes[0].generation, before);
    assert_eq!(world.replay(EAST, &[0]), history);
    world.finish();
}

#[test]
fn an_overrule_loses_nothing_if_one_returned_disk_is_whole() {
    for survivor in 0..3 {
        let mut world = World::healthy(Shape::of(&[7], 1, 1));
        let session = world.new_session(EAST);
        let mut history = append(&mut world, session, 5);
        replace_all_members(&mut world);
        history.extend(append(&mut world, session, 5));
        let members = world.replicas(EAST, LANE);
        members.iter().for_each(|node| world.kill(*node, Death::PowerLoss));
        world.start(members[survivor]);
        let absent: Vec<_> = members.iter().copied().filter(|node| *node != members[survivor]).collect();
        wait_and_overrule(&mut world);
        history.extend(append(&mut world, session, 5));
        assert_eq!(world.replay(EAST, &[0]), history);

        absent.into_iter().for_each(|node| world.start(node));
        world.await_health();
        assert_eq!(world.replay(EAST, &[0]), history);
        world.finish();
    }
}

#[test]
fn with_all_members_lost_a_lane_goes_on_from_the_history_that_other_nodes_hold() {
    let mut world = World::healthy(Shape::of(&[7], 1, 1));
    let session = world.new_session(EAST);
    let mut history = append(&mut world, session, 10);
    replace_all_members(&mut world);
    append(&mut world, session, 10);
    world.kill_client(world.client_of(session));
    let members = world.replicas(EAST, LANE);
    wipe(&mut world, &members);
    wait_and_overrule(&mut world);

    let session = world.new_session(EAST);
    history.extend(append(&mut world, session, 20));
    assert_eq!(world.replay(EAST, &[0]), history);
    world.outwait(|world| world.status().problems.pop());
}

/// A node that took the lane's state for a repair has the best log, and it ends beyond any record that is left.
#[test]
fn a_read_is_told_of_the_records_that_an_overruled_lane_has_lost_from_its_middle() {
    let mut tried = 0;
    for wiped in 0..3 {
        let mut world = World::healthy(Shape::of(&[9], 1, 1));
        let session = world.new_session(EAST);
        let kept = append(&mut world, session, 10);
        let former = replace_all_members(&mut world);
        append(&mut world, session, 10);
        world.wipe(former[wiped]);
        world.start(former[wiped]);
        world.run_for(5 * SECOND);
        let members = world.replicas(EAST, LANE);
        let tip = |node: NodeId| world.server(node).unwrap().store().last(LANE);
        if !world.nodes_of(EAST).into_iter().any(|it| !members.contains(&it) && tip(it) == tip(members[0])) {
            continue;
        }
        tried += 1;
        world.kill_client(world.client_of(session));
        wipe(&mut world, &members);
        wait_and_overrule(&mut world);
        let session = world.new_session(EAST);
        append(&mut world, session, 5);

        let reader = world.read(session, &[0], Start::Beginning, Until::End);
        world.run_until("the end of a read", |world| world.reading(reader).ending.is_some());
        let reading = world.reading(reader);
        assert!(matches!(reading.ending, Some(Err(_))), "it skipped the hole: {:?}", reading.delivered);
        assert_eq!(reading.delivered, kept, "{:?}", reading.ending);
        assert!(world.status().regions[0].unavailable_ranges > 0);
    }
    assert!(tried > 0);
}

#[test]
fn a_member_that_returns_after_an_overrule_serves_nothing_that_the_lane_has_lost() {
    let mut world = World::healthy(Shape::of(&[7], 1, 1));
    let session = world.new_session(EAST);
    let mut history = append(&mut world, session, 10);
    replace_all_members(&mut world);
    append(&mut world, session, 10);
    world.run_for(2 * SECOND);
    world.kill_client(world.client_of(session));
    let members = world.replicas(EAST, LANE);
    let (stray, disk) = (members[1], world.disk(members[1]).clone());
    wipe(&mut world, &members);
    wait_and_overrule(&mut world);
    let session = world.new_session(EAST);
    history.extend(append(&mut world, session, 30));

    // Readers must be sent to other nodes for the indexes that it has.
    replace_all_members(&mut world);
    world.order(EAST, AdminCommand::Drain(stray));
    world.run_for(5 * SECOND);

    // H1: it must serve nothing while it has yet to hear what was committed.
    world.drop_messages(move |it| {
        it.from == Party::Node(stray)
            && matches!(it.replication(), Some((_, ReplicationMessage::CommitQuery)))
    });
    world.restore(stray, &disk);
    world.start(stray);
    for round in 0..40 {
        assert_eq!(world.replay(EAST, &[0]), history);
        let reader = world.read_sets(session, vec![0.into()], (Start::Last(25), None), Until::End);
        world.run_until("the end of a read", |world| world.reading(reader).ending.is_some());
        assert_eq!(world.reading(reader).delivered, history[15..]);
        assert!(!world.server(stray).unwrap().is_verified(LANE));
        world.run_for(SECOND / 10);
        if round == 30 {
            world.clear_filter();
        }
    }
    assert_eq!(world.server(stray).unwrap().report().history.diverged_lanes, [LANE]);
    world.wipe(stray);
    world.start(stray);
    world.order(EAST, AdminCommand::Enlist(stray));
    world.outwait(|world| world.status().problems.pop());
    assert_eq!(world.replay(EAST, &[0]), history);
}
