//! Promises 7 and 8 hold while any one link inside a region stays cut, in one direction or both.

use std::time::Duration;

use sennit::{Start, Until};
use sennit_protocol::{Channel, Input, LinkEvent};
use sennit_sim::{Death, Fate, Party, Shape, World};
use sennit_wire::{AdminCommand, Lane, NodeId, Origin};

const EAST: Origin = Origin(0);
const SECOND: Duration = Duration::from_secs(1);
const SHARDS: [u32; 6] = [0, 1, 2, 3, 4, 5];

/// Each of east's nodes heads a lane.
fn cluster(nodes: u16) -> World {
    World::healthy(Shape::of(&[nodes, 3], 6, 6))
}

fn cut(world: &mut World, from: NodeId, to: NodeId, is_both_ways: bool) {
    world.cut(Party::Node(from), Party::Node(to));
    if is_both_ways {
        world.cut(Party::Node(to), Party::Node(from));
    }
}

/// Atomic and keyed appends of each region are acknowledged and read in both within 2 s, time after time.
fn assert_serves(world: &mut World, rounds: usize, case: &str) {
    let sessions = Vec::from_iter(world.regions().into_iter().map(|region| world.new_session(region)));
    let readers =
        Vec::from_iter(sessions.iter().map(|it| world.read(*it, &SHARDS, Start::Oldest, Until::Forever)));
    for round in 0..rounds {
        let mut appends = Vec::new();
        for &session in &sessions {
            appends.push(world.append(session, &SHARDS));
            appends.extend(SHARDS.map(|shard| world.append_keyed(session, &[shard])));
        }
        world.run_for(2 * SECOND);
        for append in appends {
            let is_read = readers.iter().all(|it| world.reading(*it).delivered.contains(&append));
            assert!(
                is_read && world.acknowledged_stamp(append).is_some(),
                "{case}, round {round}:\n{}",
                world.status()
            );
        }
    }
}

fn cut_and_serve(nodes: u16, from: u16, to: u16, is_both_ways: bool) {
    let mut world = cluster(nodes);
    cut(&mut world, NodeId(from), NodeId(to), is_both_ways);
    world.run_for(2 * SECOND);
    assert_serves(&mut world, 8, &format!("n{from} > n{to} of {nodes}, both ways: {is_both_ways}"));
}

/// BUG-3121. Node 0 heads the epoch lane.
#[test]
fn a_region_serves_though_two_heads_that_share_no_lane_are_cut_apart() {
    for (from, to, is_both_ways) in [(0, 3, true), (0, 3, false), (3, 0, false), (1, 4, true)] {
        cut_and_serve(6, from, to, is_both_ways);
    }
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn a_region_serves_whichever_link_is_cut() {
    for nodes in [3, 5] {
        for (one, other) in (0..nodes).flat_map(|one| (0..one).map(move |other| (one, other))) {
            cut_and_serve(nodes, one, other, true);
            cut_and_serve(nodes, one, other, false);
            cut_and_serve(nodes, other, one, false);
        }
    }
}

/// BUG-3121.
#[test]
fn a_dead_clients_append_ends_though_its_heads_are_cut_apart() {
    let mut world = cluster(6);
    let [one, other] = [1, 4].map(|lane| world.replicas(EAST, Lane(lane))[0]);
    let is_reserved = |world: &World| {
        let reports = [one, other].map(|node| world.server(node).unwrap().report());
        reports.iter().flat_map(|it| &it.replicas).any(|it| !it.reservations.is_empty())
    };
    let client = world.new_client(EAST);
    let session = world.new_session_on(client);
    world.append(session, &[1, 4]);
    world.run_until("a reservation", |world| is_reserved(world));
    cut(&mut world, one, other, true);
    world.kill_client(client);
    world.run_for(2 * SECOND);
    assert!(!is_reserved(&world));
}

#[test]
fn a_detour_outlives_any_relay_and_ends_at_the_heal() {
    let mut world = cluster(6);
    cut(&mut world, NodeId(0), NodeId(3), true);
    for relay in [1, 2, 4, 5].map(NodeId) {
        world.run_for(2 * SECOND);
        world.crash(relay);
        assert_serves(&mut world, 1, &format!("without n{relay}"));
        // A failover may leave one end without heads, and the region would then serve with no detour.
        for end in [0, 3].map(NodeId) {
            assert_eq!(world.server(end).unwrap().report().history.unheard, [relay]);
        }
        world.start(relay);
    }
    world.mend_all();
    world.run_for(2 * SECOND);
    let detours =
        world.count_messages(|it| matches!(it.peer(), Some(sennit_protocol::messages::Message::Detour(_))));
    assert_serves(&mut world, 1, "after the heal");
    assert_eq!(detours.count(), 0);
}

/// BUG-3121. Each end must count the other's copies, and may be the only one that can give it some.
#[test]
fn a_drain_ends_though_the_node_is_cut_from_another() {
    for other in [0, 2, 3].map(NodeId) {
        let (mut world, drained) = (cluster(4), NodeId(1));
        assert_serves(&mut world, 1, "before the cut");
        cut(&mut world, drained, other, true);
        world.run_for(3 * SECOND);
        assert!(world.status().to_string().contains("does not hear from"), "{}", world.status());
        world.order(EAST, AdminCommand::Drain(drained));
        world.run_for(10 * SECOND);
        let history = world.server(drained).unwrap().report().history;
        assert_eq!(
            (history.needed_ranges, history.short_ranges),
            (0, 0),
            "cut from {other}:\n{}",
            world.status()
        );
    }
}

/// BUG-3580. The driver reports a blocked channel, unless that is the control channel.
#[test]
fn a_region_serves_though_one_channel_of_a_link_is_cut() {
    for channel in [Channel::Data, Channel::Control] {
        let (mut world, from, to) = (cluster(6), NodeId(0), NodeId(3));
        world.drop_messages(move |it| {
            (it.from, it.to) == (Party::Node(from), Party::Node(to)) && it.peer_channel() == Some(channel)
        });
        let (session, mut appends) = (world.new_session(EAST), Vec::new());
        for step in 0..40 {
            if channel == Channel::Data {
                world.give(from, Input::Link(to, LinkEvent::Blocked));
            }
            appends.push(world.append(session, &SHARDS));
            world.run_for(SECOND / 8);
            assert!(
                step < 16 || world.acknowledged_stamp(appends[step - 16]).is_some(),
                "{channel:?}, step {step}"
            );
        }
        let report = world.server(to).unwrap().report();
        assert_eq!((report.unheard, report.history.unheard), (vec![from], vec![]), "{channel:?}");
    }
}

/// BUG-4764. The node whose data channel is blocked hears the other only by a detour.
#[test]
fn a_region_serves_though_a_link_loses_its_data_channel_one_way_and_everything_the_other() {
    let mut world = cluster(6);
    let [from, to] = [1, 4].map(|lane| world.replicas(EAST, Lane(lane))[0]);
    cut(&mut world, to, from, false);
    world.run_for(2 * SECOND);
    world.drop_messages(move |it| {
        (it.from, it.to) == (Party::Node(from), Party::Node(to)) && it.peer_channel() == Some(Channel::Data)
    });
    let (session, mut appends) = (world.new_session(EAST), Vec::new());
    for step in 0..40 {
        // The driver takes this long to notice.
        if step >= 6 {
            world.give(from, Input::Link(to, LinkEvent::Blocked));
        }
        appends.push(world.append(session, &[1, 4]));
        world.run_for(SECOND / 8);
        assert!(step < 16 || world.acknowledged_stamp(appends[step - 16]).is_some(), "step {step}");
    }
}

fn cut_apart(world: &mut World, these: &[NodeId], those: &[NodeId]) {
    for (one, other) in these.iter().flat_map(|one| those.iter().map(move |other| (*one, *other))) {
        cut(world, one, other, true);
    }
}

/// BUG-3630.
#[test]
fn entries_cross_though_the_only_node_that_reaches_their_region_is_cut_from_a_neighbour() {
    for neighbour in 1..4 {
        let mut world = cluster(4);
        let (east, far) = (world.nodes_of(EAST), world.nodes_of(Origin(1)));
        cut_apart(&mut world, &east[1..], &far);
        cut(&mut world, east[0], east[neighbour], true);
        world.run_for(4 * SECOND);
        assert_serves(&mut world, 2, &format!("n0 is cut from n{neighbour}"));
    }
}

/// BUG-3631. The node reaches a region that lacks the last one's entries, and only a relay reaches one that has them.
#[test]
fn entries_cross_a_line_of_four_regions_though_a_node_has_lost_its_links_to_the_next() {
    for place in 0..3 {
        let mut world = World::healthy(Shape::of(&[3; 4], 2, 6));
        assert_serves(&mut world, 1, "before the cuts");
        let nodes = [0, 1, 2, 3].map(|region| world.nodes_of(Origin(region)));
        for (one, other) in [(0, 2), (0, 3), (1, 3)] {
            cut_apart(&mut world, &nodes[one], &nodes[other]);
        }
        cut_apart(&mut world, &[nodes[1][place]], &nodes[2]);
        world.run_for(4 * SECOND);
        assert_serves(&mut world, 2, &format!("n{} is cut from region 2", nodes[1][place]));
    }
}

/// BUG-3122. Node 0 gathers the promises.
#[test]
fn a_region_recovers_from_a_power_cut_though_a_link_to_its_lowest_node_is_cut() {
    for (from, to, is_both_ways) in [(0, 4, true), (0, 4, false), (4, 0, false)] {
        let mut world = cluster(5);
        world.nodes_of(EAST).into_iter().for_each(|node| world.kill(node, Death::PowerLoss));
        cut(&mut world, NodeId(from), NodeId(to), is_both_ways);
        world.nodes_of(EAST).into_iter().for_each(|node| world.start(node));
        world.run_for(3 * SECOND);
        assert_serves(&mut world, 3, &format!("n{from} > n{to}, both ways: {is_both_ways}"));
    }
}

/// BUG-3305. The client's kernel keeps its bytes through a cut, and sends them at the heal.
#[test]
fn a_request_that_was_held_up_is_carried_out_only_if_its_client_is_alive() {
    for is_alive in [false, true] {
        let mut world = World::healthy(Shape::of(&[3], 2, 2));
        let session = world.new_session(EAST);
        let (client, mut expected) = (world.client_of(session), world.append_in_turn(session, 0, 1));
        world.filter(move |it| if it.from == Party::Client(client) { Fate::Hold } else { Fate::Deliver });
        let late = world.append(session, &[0, 1]);
        world.run_for(SECOND / 10);
        if !is_alive {
            world.freeze_client(client);
        }
        world.run_for(2 * SECOND);
        let successor = world.new_session(EAST);
        expected.extend(world.append_in_turn(successor, 0, 1));
        expected.extend(is_alive.then_some(late));
        world.clear_filter();
        world.take_held().into_iter().for_each(|it| world.deliver(it));
        world.run_for(SECOND);
        assert_eq!(world.replay(EAST, &[0]), expected);
    }
}
