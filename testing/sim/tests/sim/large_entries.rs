//! Entries that take longer than `failure_timeout` to cross a link. That is no failure if all links are as slow,
//! and it is one if only one node's is.

use std::collections::BTreeSet;
use std::time::Duration;

use sennit_sim::{Limits, Party, Shape, World};
use sennit_wire::{Lane, NodeId, Origin};

const EAST: Origin = Origin(0);
const LANE: Lane = Lane(0);
const MB: u64 = 1_000_000;
const MIB: usize = 1 << 20;
const SECOND: Duration = Duration::from_secs(1);

fn shape(nodes: u16, lanes: u16, node_bytes_per_s: u64) -> Shape {
    let limits = Limits { node_bytes_per_s: Some(node_bytes_per_s), ..Limits::default() };
    Shape { limits, ..Shape::of(&[nodes], lanes, lanes.into()) }
}

fn placements(world: &World) -> Vec<Vec<NodeId>> {
    world.shape().cluster.layout().all_lanes().map(|lane| world.replicas(EAST, lane)).collect()
}

fn assert_keeps_its_members(lanes: u16, node_bytes_per_s: u64, seeds: u64) {
    assert_keeps_its_members_in(&shape(4, lanes, node_bytes_per_s), lanes, node_bytes_per_s, seeds);
}

fn assert_keeps_its_members_in(shape: &Shape, lanes: u16, node_bytes_per_s: u64, seeds: u64) {
    for seed in 1..=seeds {
        let mut world = World::new(shape.clone(), seed);
        world.await_health();
        let (sessions, before) = ([(); 2].map(|()| world.new_session(EAST)), placements(&world));
        let large = world.append_sized(sessions[0], &[0], MIB);
        // Other lanes' records and acks queue behind it as it is replicated.
        let (head, sent) = (before[0][0], world.sent_bytes(before[0][0]));
        world.run_until("the head to have it", |it| it.sent_bytes(head) > sent + 100_000);
        for shard in (0..lanes.into()).cycle() {
            if world.result(large).is_some() {
                break;
            }
            world.append(sessions[1], &[shard]);
            world.run_for(SECOND / 50);
        }
        world.await_append(large).unwrap();
        world.run_for(SECOND);
        assert_eq!(
            placements(&world),
            before,
            "{lanes} lanes at {node_bytes_per_s} bytes a second, seed {seed}"
        );
        world.finish();
    }
}

#[test]
fn a_large_entry_on_slow_links_costs_no_node_a_lane() {
    for (lanes, mb) in [(1, 20), (1, 5), (1, 3), (1, 2), (4, 5), (4, 3)] {
        assert_keeps_its_members(lanes, mb * MB, 4);
    }
    assert_keeps_its_members(1, MB, 24);
}

/// BUG-370. A head whose link is full is late for other lanes, and at 1 MB/s its heartbeats are too.
#[test]
fn a_large_entry_costs_no_lane_on_links_of_1_or_2_mb_a_second() {
    assert_keeps_its_members(4, 2 * MB, 4);
    assert_keeps_its_members(1, MB, 4);
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn nor_does_it_with_many_lanes_or_on_a_link_that_has_widened() {
    for (lanes, mb) in [(4, 1), (16, 1), (4, 2), (16, 2)] {
        assert_keeps_its_members(lanes, mb * MB, 16);
    }
    (1..=16).for_each(|seed| assert_keeps_its_members_among_small_appends(1, MB, seed));
}

#[test]
fn a_head_that_falls_silent_as_it_sends_a_large_entry_is_replaced_within_a_second() {
    for sent_bytes in [20_000, 500_000] {
        let mut world = World::healthy(shape(5, 5, 2 * MB));
        // The first lane's head also leads the controller.
        let (session, head) = (world.new_session(EAST), world.replicas(EAST, Lane(4))[0]);
        let (sent, append) = (world.sent_bytes(head), world.append_sized(session, &[4], MIB));
        world.run_until("the head to have it", |it| {
            it.server(head).unwrap().store().tail(Lane(4)).count() > 0
                && it.sent_bytes(head) > sent + sent_bytes
        });
        world.pause(head, 5 * SECOND);
        assert!(world.run_at_most(SECOND, |it| !it.replicas(EAST, Lane(4)).contains(&head)));
        world.await_append(append).unwrap();
        world.finish();
    }
}

#[test]
fn a_large_entry_costs_no_lane_while_it_arrives_from_its_client() {
    for (lanes, mb) in [(1, 20), (1, 10), (1, 5), (1, 3), (4, 5), (4, 3)] {
        (1..=24).for_each(|seed| assert_keeps_its_members_among_small_appends(lanes, mb * MB, seed));
    }
}

fn assert_keeps_its_members_among_small_appends(lanes: u16, node_bytes_per_s: u64, seed: u64) {
    let mut world = World::new(shape(4, lanes, node_bytes_per_s), seed);
    world.await_health();
    let (sessions, before) = ([(); 2].map(|()| world.new_session(EAST)), placements(&world));
    for turn in 0..200 {
        if turn % 100 == 0 {
            world.append_sized(sessions[0], &[0], MIB);
        }
        world.append(sessions[1], &[0]);
        world.run_for(SECOND / 50);
    }
    assert_eq!(placements(&world), before, "{lanes} lanes at {node_bytes_per_s} bytes a second, seed {seed}");
    world.finish();
}

/// BUG-1120. It ends before the second pair, which finds that the balancer has moved lanes.
#[test]
fn the_first_two_large_entries_at_once_cost_no_node_all_its_lanes() {
    assert_pairs_cost_no_node_all_its_lanes_in(MB, 2, 32, 200);
}

/// BUG-1120. One node follows in both lanes, so it gets each record later than that lane's other follower does.
#[test]
fn nor_do_they_if_both_go_to_one_follower() {
    assert_pairs_cost_no_node_all_its_lanes(2 * MB, 1);
}

/// Each pair needs about 4 s of its heads' links, and the next comes 10 s later.
/// BUG-1120.
#[test]
fn pairs_of_large_entries_in_any_lanes_cost_no_node_all_its_lanes() {
    (0..4).for_each(|lanes_apart| assert_pairs_cost_no_node_all_its_lanes(MB, lanes_apart));
}

fn assert_pairs_cost_no_node_all_its_lanes(node_bytes_per_s: u64, lanes_apart: u32) {
    assert_pairs_cost_no_node_all_its_lanes_in(node_bytes_per_s, lanes_apart, 8, 800);
}

fn assert_pairs_cost_no_node_all_its_lanes_in(
    node_bytes_per_s: u64,
    lanes_apart: u32,
    seeds: u64,
    turns: u32,
) {
    let mut losses = Vec::new();
    for seed in 1..=seeds {
        let mut world = World::new(shape(4, 4, node_bytes_per_s), seed);
        world.await_health();
        let sessions = [(); 3].map(|()| world.new_session(EAST));
        let members = |world: &World| placements(world).into_iter().flatten().collect::<BTreeSet<_>>();
        let before = members(&world);
        for turn in 0..turns {
            if turn % 200 == 0 {
                world.append_sized(sessions[0], &[turn / 200], MIB);
                world.append_sized(sessions[1], &[(turn / 200 + lanes_apart) % 4], MIB);
            }
            world.append(sessions[2], &[turn % 4]);
            world.run_for(SECOND / 20);
            if members(&world) != before {
                losses.push((seed, turn));
                break;
            }
        }
    }
    assert_eq!(losses, [], "the seeds and turns in which a healthy node lost all its lanes");
}

#[test]
fn a_lane_opens_though_one_record_takes_several_failure_timeouts_to_send() {
    let mut shape = shape(3, 1, 5 * MB);
    (shape.tuning.min_replicas, shape.tuning.failure_timeout) = (3, SECOND / 10);
    let mut world = World::healthy(shape);
    let (session, replicas) = (world.new_session(EAST), world.replicas(EAST, LANE));
    // One follower misses two large records, which every later generation must send it.
    let (follower, began) = (Party::Node(replicas[2]), world.now());
    world.drop_messages(move |it| it.to == follower && it.replication().is_some());
    let appends = [(); 2].map(|()| world.append_sized(session, &[0], MIB));
    world.run_for(SECOND);
    world.clear_filter();
    appends.into_iter().for_each(|append| _ = world.await_append(append).unwrap());
    assert!(world.now() - began < 10 * SECOND, "it took {:?}", world.now() - began);
    world.finish();
}

#[test]
fn a_generation_is_not_replaced_while_its_new_member_is_being_sent_the_tail() {
    let mut shape = shape(4, 1, 100 * MB);
    shape.tuning.min_replicas = 3;
    let mut world = World::healthy(shape);
    let (session, members) = (world.new_session(EAST), world.replicas(EAST, LANE));
    let spare = world.nodes_of(EAST).into_iter().find(|node| !members.contains(node)).unwrap();
    world.limit_card(spare, MB / 3);
    world.pause(members[2], 60 * SECOND);
    let (began, append) = (world.now(), world.append_sized(session, &[0], MIB));
    world.await_append(append).unwrap();
    let took = world.now() - began;
    assert!((3 * SECOND..5 * SECOND).contains(&took), "one transfer takes 3.1 s, and this took {took:?}");
    world.finish();
}

#[test]
fn a_follower_whose_link_alone_is_slow_is_replaced_within_a_second_though_it_is_receiving() {
    for (place, bytes_per_s) in [1, 2].into_iter().flat_map(|place| [MB / 20, MB / 2].map(|it| (place, it))) {
        let mut world = World::healthy(shape(5, 1, 200 * MB));
        let (session, follower) = (world.new_session(EAST), world.replicas(EAST, LANE)[place]);
        world.limit_card(follower, bytes_per_s);
        let (began, append) = (world.now(), world.append_sized(session, &[0], MIB));
        world.await_append(append).unwrap();
        let took = world.now() - began;
        assert!(took <= SECOND, "{took:?} for member {place} at {bytes_per_s} bytes a second");
        world.finish();
    }
}

#[test]
fn so_is_a_head_whose_link_has_become_slow() {
    for bytes_per_s in [MB / 20, MB / 2] {
        let mut world = World::healthy(shape(5, 1, 200 * MB));
        let (session, head) = (world.new_session(EAST), world.replicas(EAST, LANE)[0]);
        for _ in 0..10 {
            let append = world.append_sized(session, &[0], MIB);
            world.await_append(append).unwrap();
        }
        let (sent, append) = (world.sent_bytes(head), world.append_sized(session, &[0], MIB - 100));
        world.run_until("the head to have it", |it| it.sent_bytes(head) > sent + 100_000);
        world.limit_card(head, bytes_per_s);
        let is_replaced = world.run_at_most(SECOND, |it| !it.replicas(EAST, LANE).contains(&head));
        assert!(is_replaced, "at {bytes_per_s} bytes a second");
        world.await_append(append).unwrap();
        world.finish();
    }
}

#[test]
fn a_follower_that_is_always_slow_to_receive_is_still_found() {
    let mut world = World::healthy(shape(5, 5, 200 * MB));
    let (session, follower) = (world.new_session(EAST), world.replicas(EAST, LANE)[1]);
    // Its records take it about 200 ms, which is within the failure timeout.
    world.limit_card(follower, 2 * MB);
    let began = world.now();
    while world.replicas(EAST, LANE).contains(&follower) {
        assert!(world.now() - began <= SECOND, "{}", world.status());
        let appends = [0, 1, 2, 3, 4].map(|shard| world.append_sized(session, &[shard], 100_000));
        appends.into_iter().for_each(|append| _ = world.await_append(append).unwrap());
    }
    world.finish();
}

#[test]
fn large_entries_do_not_hide_a_follower_whose_disk_or_link_is_slow() {
    let faults =
        [("disk", World::delay_syncs as fn(&mut World, NodeId, Duration)), ("link", World::delay_link)];
    for ((what, fault), mb) in faults.into_iter().flat_map(|it| [10, 50, 125].map(|mb| (it, mb))) {
        let mut world = World::healthy(shape(5, 5, mb * MB));
        let (sessions, follower) = ([(); 2].map(|()| world.new_session(EAST)), world.replicas(EAST, LANE)[1]);
        let is_replaced_within_a_second = |world: &mut World| {
            for turn in 0..50 {
                // They take a fifth of the head's link.
                if turn % (500 / mb) == 0 {
                    world.append_sized(sessions[0], &[0], MIB);
                }
                (0..5).for_each(|shard| _ = world.append(sessions[1], &[shard]));
                world.run_for(SECOND / 50);
            }
            !world.replicas(EAST, LANE).contains(&follower)
        };
        assert!(!is_replaced_within_a_second(&mut world), "it was healthy, at {mb} MB/s");
        fault(&mut world, follower, SECOND / 20);
        assert!(is_replaced_within_a_second(&mut world), "its {what} was slow, at {mb} MB/s");
        world.finish();
    }
}

#[test]
fn nor_do_those_of_a_slow_client_hide_a_head_whose_link_is_slow() {
    [MB / 10, MB / 4].into_iter().for_each(assert_a_slow_head_is_found_beside_a_client_that_sends);
}

/// BUG-370. That head is by far the busiest node, and its lateness was put down to load.
#[test]
fn nor_do_those_of_a_faster_client() {
    assert_a_slow_head_is_found_beside_a_client_that_sends(MB);
}

fn assert_a_slow_head_is_found_beside_a_client_that_sends(bytes_per_s: u64) {
    for seed in 1..=6 {
        let mut world = World::new(shape(5, 5, 1250 * MB), seed);
        world.await_health();
        world.limit_uplinks(bytes_per_s);
        let (sessions, head) = ([(); 2].map(|()| world.new_session(EAST)), world.replicas(EAST, LANE)[0]);
        let mut large = Vec::new();
        let mut is_replaced_within_a_second = |world: &mut World| {
            for _ in 0..50 {
                large.retain(|it| world.result(*it).is_none());
                large.resize_with(2, || world.append_sized(sessions[0], &[0], MIB));
                (0..5).for_each(|shard| _ = world.append(sessions[1], &[shard]));
                world.run_for(SECOND / 50);
            }
            !placements(world).concat().contains(&head)
        };
        assert!(!is_replaced_within_a_second(&mut world), "it was healthy, seed {seed}");
        world.delay_link(head, SECOND / 20);
        assert!(is_replaced_within_a_second(&mut world), "seed {seed}");
        world.finish();
    }
}

/// BUG-370.
#[test]
fn a_busy_head_whose_link_was_late_before_its_load_came_is_found() {
    for seed in 1..=32 {
        let mut world = World::new(shape(5, 5, 1250 * MB), seed);
        world.await_health();
        world.limit_uplinks(MB);
        let (sessions, head) = ([(); 2].map(|()| world.new_session(EAST)), world.replicas(EAST, LANE)[0]);
        world.delay_link(head, SECOND / 20);
        let mut large = Vec::new();
        for _ in 0..250 {
            large.retain(|it| world.result(*it).is_none());
            large.resize_with(2, || world.append_sized(sessions[0], &[0], MIB));
            (0..5).for_each(|shard| _ = world.append(sessions[1], &[shard]));
            world.run_for(SECOND / 50);
        }
        assert!(!placements(&world).concat().contains(&head), "it has its lanes after 5 s, seed {seed}");
        world.finish();
    }
}

/// BUG-1182. That node's own lane is well, and it says all the time that it is sending a large record.
#[test]
fn large_entries_do_not_excuse_a_follower_that_another_head_cannot_hear() {
    for mb in [5, 10, 20] {
        let mut world = World::healthy(shape(5, 5, mb * MB));
        let (sessions, lanes) = ([(); 2].map(|()| world.new_session(EAST)), placements(&world));
        let (busy, other) = (lanes[1][0], lanes[2][0]);
        assert!(lanes[2].contains(&busy) && !lanes[1].contains(&other), "{lanes:?}");
        let mut large = Vec::new();
        let mut run = |world: &mut World| {
            large.retain(|it| world.result(*it).is_none());
            large.resize_with(1, || world.append_sized(sessions[0], &[1], MIB));
            world.run_for(SECOND / 50);
        };
        (0..50).for_each(|_| run(&mut world));
        world.cut(Party::Node(busy), Party::Node(other));
        let (began, append) = (world.now(), world.append(sessions[1], &[2]));
        while world.result(append).is_none() {
            assert!(world.now() - began < 3 * SECOND, "at {mb} MB/s");
            run(&mut world);
        }
        world.mend_all();
        world.finish();
    }
}

/// BUG-370.
#[test]
fn a_head_whose_clients_fill_its_link_keeps_its_lanes() {
    for seed in 1..=6 {
        let mut world = World::new(shape(5, 5, 20 * MB), seed);
        world.await_health();
        let (sessions, head) = ([(); 2].map(|()| world.new_session(EAST)), world.replicas(EAST, Lane(1))[0]);
        let mut large = Vec::new();
        for _ in 0..150 {
            large.retain(|it| world.result(*it).is_none());
            large.resize_with(4, || world.append_sized(sessions[0], &[1], MIB));
            (0..5).for_each(|shard| _ = world.append(sessions[1], &[shard]));
            world.run_for(SECOND / 50);
            assert!(placements(&world).concat().contains(&head), "it has no lane, seed {seed}");
        }
        world.finish();
    }
}

/// The longest that a failed follower keeps its place, in a lane that is sent one entry of 1 MiB after another.
fn longest_to_replace_among_large_entries(mb: u64, fault: fn(&mut World, NodeId)) -> Duration {
    let times = (1..=6).map(|seed| {
        let mut world = World::new(shape(5, 5, mb * MB), seed);
        world.await_health();
        let (session, mut large) = (world.new_session(EAST), Vec::new());
        let mut run = |world: &mut World| {
            large.retain(|it| world.result(*it).is_none());
            large.resize_with(1, || world.append_sized(session, &[1], MIB));
            world.run_for(SECOND / 100);
        };
        (0..60 + seed * 7).for_each(|_| run(&mut world));
        let (follower, began) = (world.replicas(EAST, Lane(1))[1 + seed as usize % 2], world.now());
        fault(&mut world, follower);
        while world.replicas(EAST, Lane(1)).contains(&follower) && world.now() - began < 20 * SECOND {
            run(&mut world);
        }
        world.now() - began
    });
    times.max().unwrap()
}

fn hang_disk(world: &mut World, node: NodeId) {
    world.delay_syncs(node, 20 * SECOND)
}

/// BUG-1120's fix may cost a hung disk one more failure timeout, and a frozen node nothing.
#[test]
fn large_entries_excuse_a_hung_follower_for_one_transfer_and_two_timeouts() {
    for (mb, limit_ms) in [(2, 2200), (5, 1600), (10, 1300), (50, 1000)] {
        let took = longest_to_replace_among_large_entries(mb, hang_disk);
        assert!(took.as_millis() <= limit_ms, "a hung disk took {took:?} at {mb} MB/s");
        let took = longest_to_replace_among_large_entries(mb, |world, node| world.pause(node, 20 * SECOND));
        assert!(took <= SECOND, "a frozen node took {took:?} at {mb} MB/s");
    }
}

/// BUG-1551.
#[test]
fn a_hung_disk_is_replaced_within_a_second_among_large_entries() {
    let took = [2, 5, 10].map(|mb| longest_to_replace_among_large_entries(mb, hang_disk));
    assert!(took.iter().all(|it| *it <= SECOND), "the replacements took {took:?}");
}

#[test]
fn a_link_that_slows_is_replaced_within_a_second_among_large_entries() {
    let slow_link = |world: &mut World, node| world.limit_card(node, MB / 5);
    let took = [2, 5, 10, 20, 50].map(|mb| longest_to_replace_among_large_entries(mb, slow_link));
    assert!(took.iter().all(|it| *it <= SECOND), "the replacements took {took:?}");
}
