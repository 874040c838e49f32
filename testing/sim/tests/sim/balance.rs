//! How the controller shares lanes out among nodes that differ.

use std::collections::BTreeSet;
use std::time::Duration;

use sennit_sim::{Envelope, Limits, Party, Shape, Transcript, World};
use sennit_wire::{AdminCommand, Lane, NodeId, Origin, Stream};

const EAST: Origin = Origin(0);
const LANES: u16 = 6;

/// Six nodes under an even load, until the one with a slow disk has lost a lane. Returns that lane,
/// and the node. No history is copied meanwhile.
fn shed_a_lane() -> (World, Lane, NodeId) {
    let mut world = World::new(Shape::of(&[6], LANES, LANES.into()), 1);
    world.await_health();
    let copies = world.count_messages(Envelope::is_backfill);
    let (session, slow) = (world.new_session(EAST), world.nodes_of(EAST)[3]);
    let has = |world: &World, lane: &Lane| world.replicas(EAST, *lane).contains(&slow);
    let lanes: Vec<_> = (0..LANES).map(Lane).filter(|lane| has(&world, lane)).collect();
    world.slow_disk(slow, Duration::from_millis(30));
    for _ in 0..1000 {
        (0..25 * u32::from(LANES))
            .for_each(|turn| _ = world.append_sized(session, &[turn % u32::from(LANES)], 24));
        world.run_for(Duration::from_millis(10));
        if let Some(lane) = lanes.iter().find(|lane| !has(&world, lane)) {
            world.run_for(Duration::from_secs(2));
            assert_eq!(copies.count(), 0);
            return (world, *lane, slow);
        }
    }
    panic!("the slow node kept all of its lanes");
}

#[test]
fn a_slow_node_is_relieved_without_waiting_for_history_to_be_copied() {
    let (world, lane, _) = shed_a_lane();
    assert_eq!(world.replicas(EAST, lane).len(), 3);
    world.finish();
}

#[test]
fn a_slow_node_that_recovers_is_taken_back() {
    let (mut world, _, slow) = shed_a_lane();
    world.slow_disk(slow, Duration::ZERO);
    world.await_health();
    world.finish();
}

#[test]
fn a_history_survives_on_the_node_that_was_relieved_of_it() {
    let (mut world, lane, _) = shed_a_lane();
    let stream = Stream { lane, origin: EAST };
    let has_history = |node: &NodeId| world.server(*node).unwrap().store().holds(stream, 1..=1);
    let stayers: Vec<_> = world.replicas(EAST, lane).into_iter().filter(has_history).collect();
    assert_eq!(stayers.len(), 2);
    let history = world.replay(EAST, &[lane.0.into()]);
    stayers.iter().for_each(|node| world.crash(*node));
    stayers.iter().for_each(|node| world.wipe(*node));
    stayers.iter().for_each(|node| world.start(*node));
    assert_eq!(world.replay(EAST, &[lane.0.into()]), history);
    world.finish();
}

#[test]
fn a_replica_that_leaves_a_busy_node_goes_to_the_least_busy() {
    relieve_a_busy_node(400, &[0, 2, 4]);
}

#[test]
fn so_it_does_when_the_entries_are_small() {
    // The epoch lane's seat is then worth moving first.
    relieve_a_busy_node(24, &[0, 2, 4, LANES]);
}

fn relieve_a_busy_node(entry_bytes: usize, lanes: &[u16]) {
    const APPENDS_IN_10_MS: [u32; LANES as usize] = [90, 45, 30, 20, 15, 5];
    let mut world = World::new(Shape::of(&[6], LANES, LANES.into()), 1);
    world.await_health();
    let (session, nodes) = (world.new_session(EAST), world.nodes_of(EAST));
    // Three nodes have the even lanes and three the odd, and the last leads the lightest.
    let seats = |world: &World| {
        let of =
            |lane: &u16| Vec::from_iter(world.replicas(EAST, Lane(*lane)).iter().map(|node| (*lane, *node)));
        Vec::from_iter(lanes.iter().flat_map(of))
    };
    let before = seats(&world);
    let newcomer = |world: &World| seats(world).into_iter().find(|it| !before.contains(it)).map(|it| it.1);
    for _ in 0..1500 {
        for (shard, appends) in (0..).zip(APPENDS_IN_10_MS) {
            (0..appends).for_each(|_| _ = world.append_sized(session, &[shard], entry_bytes));
        }
        world.run_for(Duration::from_millis(10));
        if let Some(newcomer) = newcomer(&world) {
            return assert_eq!(newcomer, nodes[5]);
        }
    }
    panic!("no replica was moved");
}

#[test]
fn a_drain_goes_on_after_the_node_that_was_taking_over_has_restarted() {
    let mut world = World::healthy(Shape::of(&[4], 16, 16));
    let (session, drained) = (world.new_session(EAST), NodeId(0));
    for shard in 0..16 {
        let append = world.append(session, &[shard]);
        world.await_append(append).unwrap();
    }
    let rosters = |world: &World| Vec::from_iter((0..=16).map(|lane| world.replicas(EAST, Lane(lane))));
    world.drop_messages(Envelope::is_backfill);
    world.order(EAST, AdminCommand::Drain(drained));
    for node in (1..4).map(NodeId) {
        world.run_for(Duration::from_secs(5));
        world.crash(node);
        world.run_for(Duration::from_secs(1));
        world.start(node);
    }
    assert!(!world.status().is_drained("east-1"));
    world.clear_filter();
    world.outwait(|world| (!world.status().is_drained("east-1")).then(|| world.status().to_string()));
    assert!(!rosters(&world).concat().contains(&drained));
    world.order(EAST, AdminCommand::Enlist(drained));
    world.finish();
}

#[test]
fn a_sudden_burst_on_one_shard_sets_no_node_aside() {
    let limits = Limits { connection_bytes_per_s: Some(1_000_000), ..Limits::default() };
    let mut world = World::healthy(Shape { limits, ..Shape::of(&[6], LANES, LANES.into()) });
    let (sessions, before) = ([(); 4].map(|()| world.new_session(EAST)), world.replicas(EAST, Lane(0)));
    for step in 0..200 {
        world.append_sized(sessions[0], &[step % u32::from(LANES)], 24);
        (0..20).for_each(|turn| _ = world.append_sized(sessions[turn % 4], &[0], 4000));
        world.run_for(Duration::from_millis(10));
        assert_eq!(world.replicas(EAST, Lane(0)), before);
    }
    world.finish();
}

/// BUG-611. It had no recent commits, so the few that one hiccup delayed were all that it was judged by.
#[test]
fn a_mended_node_is_not_set_aside_again_for_one_hiccup_as_it_gets_its_lanes_back() {
    let set_aside = (1..=12).filter(|seed| mend_a_node_and_give_it_a_hiccup(*seed)).count();
    assert!(set_aside >= 8, "the node was first set aside in only {set_aside} seeds");
}

/// Returns whether the node was set aside while it was slow. In a few seeds it loses its lanes without that.
fn mend_a_node_and_give_it_a_hiccup(seed: u64) -> bool {
    Transcript::begin(false);
    let mut world = World::new(Shape::of(&[4], 8, 8), seed);
    world.await_health();
    let (session, node) = (world.new_session(EAST), NodeId(3));
    let append_for = |world: &mut World, sync_delay_ms: u64, turns: u32| {
        world.delay_syncs(node, Duration::from_millis(sync_delay_ms));
        for _ in 0..turns {
            (0..8).for_each(|shard| _ = world.append(session, &[shard]));
            world.run_for(Duration::from_millis(20));
        }
    };
    let has_lanes = |world: &World| (0..8).any(|lane| world.replicas(EAST, Lane(lane)).contains(&node));
    append_for(&mut world, 0, 50);
    append_for(&mut world, 200, 100);
    assert!(!has_lanes(&world));
    assert!((0..500).any(|_| {
        append_for(&mut world, 0, 1);
        has_lanes(&world)
    }));
    let was_set_aside = Transcript::times_reached("a slow node was set aside") > 0;
    append_for(&mut world, 33, 6);
    append_for(&mut world, 0, 50);
    assert_eq!(
        Transcript::times_reached("a slow node was set aside"),
        u64::from(was_set_aside),
        "seed {seed}"
    );
    world.finish();
    was_set_aside
}

#[test]
fn a_hot_lane_stays_where_it_is_and_others_make_room() {
    for nodes in [3, 5] {
        Transcript::begin(false);
        let mut world = World::healthy(Shape::of(&[nodes], 8, 8));
        let (session, before) = (world.new_session(EAST), world.replicas(EAST, Lane(0)));
        for step in 0..600 {
            world.append_sized(session, &[0], 60_000);
            world.append_sized(session, &[[3, 5, 6, 1 + step % 7][step as usize % 4]], 30_000);
            world.run_for(Duration::from_millis(20));
            assert_eq!(world.replicas(EAST, Lane(0)), before, "{nodes} nodes");
        }
        assert!(Transcript::times_reached("a lane was moved for balance") > 0, "{nodes} nodes");
        world.finish();
    }
}

/// BUG-2361. The region has ten seconds to move its lanes off the link, which stays down.
#[test]
#[ignore = "long; .ci/run runs it"]
fn no_lane_is_moved_across_a_link_that_is_down() {
    let mut moves = Vec::new();
    for pair in [[0, 1], [0, 2], [0, 3], [1, 2], [1, 3], [2, 3]] {
        let mut world = World::healthy(Shape::of(&[4], LANES, LANES.into()));
        let nodes = pair.map(|place| world.nodes_of(EAST)[place]);
        let ([one, other], mut clear) = (nodes.map(Party::Node), BTreeSet::new());
        world.cut(one, other);
        world.cut(other, one);
        let (session, cut_at) = (world.new_session(EAST), world.now());
        while world.now() - cut_at < Duration::from_secs(70) {
            (0..LANES.into()).for_each(|shard| _ = world.append(session, &[shard]));
            let crosses =
                |lane: &u16| nodes.iter().all(|node| world.replicas(EAST, Lane(*lane)).contains(node));
            for lane in 0..LANES {
                if !crosses(&lane) {
                    clear.insert(lane);
                } else if clear.remove(&lane) && world.now() - cut_at > Duration::from_secs(10) {
                    moves.push((pair, lane, world.now() - cut_at));
                }
            }
            world.run_for(Duration::from_millis(50));
        }
        world.mend_all();
        world.finish();
    }
    assert!(moves.is_empty(), "lanes were moved across it: {moves:.1?}");
}

#[test]
fn an_uneven_load_changes_heads_only_if_it_is_heavy() {
    for (entry_bytes, is_heavy) in [(2_000, false), (40_000, true)] {
        let mut world = World::healthy(Shape::of(&[3], 8, 8));
        let heads = |world: &World| Vec::from_iter((0..=8).map(|lane| world.replicas(EAST, Lane(lane))[0]));
        let (session, before) = (world.new_session(EAST), heads(&world));
        for _ in 0..700 {
            // One node leads these three.
            [0, 3, 6].into_iter().for_each(|shard| _ = world.append_sized(session, &[shard], entry_bytes));
            world.run_for(Duration::from_millis(10));
        }
        assert_eq!(heads(&world) != before, is_heavy, "entries of {entry_bytes} bytes");
    }
}

/// The other region's links carry less than is written, so it falls behind.
#[test]
fn a_new_node_gets_its_lanes_once_its_region_is_no_longer_behind() {
    let limits = Limits { node_bytes_per_s: Some(100_000_000), ..Limits::default() };
    let mut world = World::healthy(Shape { limits, ..Shape::of(&[8, 1], 15, 15) });
    let (session, far) = (world.new_session(EAST), world.nodes_of(Origin(1))[0]);
    let load = |world: &mut World, seconds: u32| {
        for step in 0..100 * seconds {
            world.append_sized(session, &[step % 15], 10_000);
            world.run_for(Duration::from_millis(10));
        }
    };
    world.limit_card(far, 500_000);
    load(&mut world, 4);
    let node = world.add_node(EAST).unwrap();
    let has_lanes = |world: &World| (0..=15).any(|lane| world.replicas(EAST, Lane(lane)).contains(&node));
    load(&mut world, 8);
    assert!(!has_lanes(&world));
    world.limit_card(far, 100_000_000);
    load(&mut world, 8);
    assert!(has_lanes(&world));
    world.finish();
}
