//! The longest that any append waits when one node fails, in simulated time and with the default
//! settings, whichever node it is.

use std::time::Duration;

use sennit_protocol::messages::ReplicationMessage;
use sennit_sim::{Death, Party, Shape, World};
use sennit_wire::{AdminCommand, Lane, NodeId, Origin};

const EAST: Origin = Origin(0);
const PACE: Duration = Duration::from_millis(10);

/// Appends to every lane at a steady pace, and to pairs of them, through the fault.
fn longest_wait(size: u16, victim: NodeId, seed: u64, fault: fn(&mut World, NodeId)) -> Duration {
    let mut world = World::new(Shape::of(&[size], 4, 4), seed);
    world.await_health();
    let session = world.new_session(EAST);
    let (mut waiting, mut longest) = (Vec::new(), Duration::ZERO);
    for beat in 0..300 {
        if beat == 20 + seed as u32 {
            fault(&mut world, victim);
        }
        for shards in [&[beat % 4][..], &[beat % 4, (beat + 1) % 4]] {
            waiting.push((world.append(session, shards), world.now()));
        }
        world.run_for(PACE);
        waiting.retain(|(append, _)| world.result(*append).map(Result::unwrap).is_none());
        longest = waiting.first().map_or(longest, |(_, since)| longest.max(world.now() - *since));
    }
    world.finish();
    longest
}

fn expect_within(limit_ms: u64, fault: fn(&mut World, NodeId)) {
    for (size, victim, seed) in [3, 5]
        .into_iter()
        .flat_map(|size| (0..size).flat_map(move |node| [0, 3, 7].map(|seed| (size, NodeId(node), seed))))
    {
        let wait = longest_wait(size, victim, seed, fault);
        println!("{wait:?} for node {victim} of {size}, seed {seed}");
        assert!(wait <= Duration::from_millis(limit_ms));
    }
}

#[test]
fn a_clean_shutdown_costs_at_most_100_ms() {
    expect_within(100, World::leave);
}

#[test]
fn a_follower_that_has_the_map_before_its_head_joins_without_a_nudge() {
    let mut world = World::healthy(Shape::of(&[5], 2, 2));
    let is_led_apart = |lane: &Lane| Some(world.replicas(EAST, *lane)[0]) != world.leader(EAST);
    let members = world.replicas(EAST, [Lane(0), Lane(1)].into_iter().find(is_led_apart).unwrap());
    let head = Party::Node(members[0]);
    world.delay_messages(2 * PACE, move |it| it.to == head && it.control().is_some());
    let nudges =
        world.count_messages(|it| matches!(it.replication(), Some((_, ReplicationMessage::AckProbe(..)))));
    world.order(EAST, AdminCommand::Drain(members[2]));
    world.run_for(Duration::from_secs(1));
    assert!(!world.replicas(EAST, Lane(0)).contains(&members[2]));
    assert_eq!(nudges.count(), 0);
}

#[test]
fn a_crash_costs_at_most_300_ms() {
    expect_within(300, World::crash);
}

#[test]
fn a_power_cut_costs_at_most_a_second() {
    expect_within(1000, |world, node| world.kill(node, Death::PowerLoss));
}

#[test]
fn a_freeze_costs_at_most_a_second() {
    expect_within(1000, |world, node| world.pause(node, Duration::from_secs(60)));
}

#[test]
fn a_very_slow_disk_costs_at_most_a_second() {
    expect_within(1000, |world, node| world.slow_disk(node, Duration::from_secs(60)));
}

#[test]
fn a_node_cut_off_from_its_peers_costs_at_most_a_second() {
    expect_within(1000, |world, node| {
        for other in world.nodes_of(EAST) {
            world.cut(Party::Node(node), Party::Node(other));
            world.cut(Party::Node(other), Party::Node(node));
        }
    });
}

/// F15. The other region can still reach the node, and so has no silence to tell it that its source is gone.
#[test]
#[ignore = "long; .ci/run runs it"]
fn shipping_goes_on_within_a_second_when_a_node_is_cut_from_its_region_only() {
    for (victim, seed) in (0..4).flat_map(|node| [0, 5].map(|seed| (NodeId(node), seed))) {
        let mut world = World::new(Shape::of(&[4, 3], 11, 11), seed);
        world.await_health();
        let (writer, follower) = (world.new_session(EAST), world.new_session(Origin(1)));
        let reader = world.read(follower, &[0, 1], sennit::Start::Beginning, sennit::Until::Forever);
        let (mut delivered, mut since, mut longest) = (0, world.now(), Duration::ZERO);
        for beat in 0..400 {
            let others =
                world.nodes_of(EAST).into_iter().filter(|node| beat == 100 + 2 * seed && *node != victim);
            for other in others {
                world.cut(Party::Node(victim), Party::Node(other));
                world.cut(Party::Node(other), Party::Node(victim));
            }
            world.append(writer, &[beat as u32 % 2]);
            world.run_for(PACE);
            if std::mem::replace(&mut delivered, world.reading(reader).delivered.len()) != delivered {
                since = world.now();
            }
            longest = longest.max(world.now() - since);
        }
        println!("{longest:?} for node {victim}, seed {seed}");
        assert!(longest <= Duration::from_secs(1));
    }
}
