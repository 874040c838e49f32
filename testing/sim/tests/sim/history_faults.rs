//! Schedules that an independent review of the range map came up with.

use std::time::Duration;

use sennit::machine::{Start, Until};
use sennit_protocol::messages::{HeadMessage, ShippingMessage};
use sennit_sim::{AppendId, Death, Envelope, Party, Shape, World};
use sennit_wire::{AdminCommand, Generation, Lane, NodeId, Origin, Stream};

const EAST: Origin = Origin(0);
const CENTRAL: Origin = Origin(1);
const LANE: Lane = Lane(0);
const STREAM: Stream = Stream { lane: LANE, origin: EAST };
const SECOND: Duration = Duration::from_secs(1);

fn give(world: &mut World, region: Origin, order: AdminCommand) {
    for _ in 0..10 {
        world.order(region, order);
        world.run_for(SECOND / 5);
    }
}

fn name(world: &World, node: NodeId) -> String {
    let mut nodes = world.shape().cluster.regions.iter().flat_map(|region| &region.nodes);
    nodes.find(|it| it.id == node).unwrap().name.clone()
}

fn generation(world: &World, node: NodeId) -> Generation {
    world.server(node).unwrap().store().tip(STREAM).position.generation
}

/// Gives the lane at least this many generations, by restarting a follower.
fn churn(world: &mut World, generations: usize) {
    for _ in 0..generations {
        let members = world.replicas(EAST, LANE);
        let victim = *members.iter().rfind(|node| Some(**node) != world.leader(EAST)).unwrap();
        world.crash(victim);
        world.start(victim);
        world.run_for(SECOND * 7 / 10);
    }
}

/// What a new follower from the beginning gets.
fn visible(world: &mut World, region: Origin) -> Vec<AppendId> {
    let session = world.new_session(region);
    let reader = world.read(session, &[0], Start::Beginning, Until::Forever);
    world.run_for(3 * SECOND);
    let delivered = world.reading(reader).delivered.clone();
    world.abandon(reader);
    delivered
}

#[test]
fn a_draining_node_that_misses_one_report_is_not_called_drained() {
    let mut world = World::healthy(Shape::of(&[7], 1, 1));
    let session = world.new_session(EAST);
    world.append_in_turn(session, 0, 10);
    let holders = world.replicas(EAST, LANE);
    // The copy is slow.
    world.drop_messages(|it| it.is_backfill());
    holders.iter().for_each(|node| give(&mut world, EAST, AdminCommand::Drain(*node)));
    world.run_for(5 * SECOND);
    for node in holders.iter().copied() {
        assert!(!world.status().is_drained(&name(&world, node)));
    }
    for node in holders.iter().copied() {
        world.pause(node, SECOND / 10);
        let status = world.status();
        assert!(!status.is_drained(&name(&world, node)), "only {holders:?} have the entries");
        world.run_for(SECOND);
    }
}

/// A node loses power with a record in its tail, is drained, and comes back much later.
fn return_with_a_tail_after(generations: usize) -> (World, NodeId) {
    let mut world = World::healthy(Shape::of(&[6], 1, 1));
    let session = world.new_session(EAST);
    world.append_in_turn(session, 0, 5);
    let away = world.replicas(EAST, LANE)[1];
    let last = world.append(session, &[0]);
    world.await_append(last).unwrap();
    world.kill(away, Death::PowerLoss);
    world.run_for(3 * SECOND);
    give(&mut world, EAST, AdminCommand::Drain(away));
    churn(&mut world, generations);
    world.start(away);
    world.run_for(60 * SECOND);
    (world, away)
}

#[test]
fn a_node_with_a_tail_can_be_drained_however_long_it_was_away() {
    for generations in [10, 300] {
        let (world, away) = return_with_a_tail_after(generations);
        assert!(world.status().is_drained(&name(&world, away)), "after {generations} generations");
    }
}

#[test]
fn an_old_tail_does_not_stop_the_repair_of_its_records() {
    for generations in [10, 300] {
        let (mut world, away) = return_with_a_tail_after(generations);
        for node in world.nodes_of(EAST).into_iter().filter(|node| *node != away) {
            world.wipe(node);
            world.start(node);
            world.run_for(60 * SECOND);
        }
        let (read, problems) = (visible(&mut world, EAST), world.status().problems);
        assert_eq!(read.len(), 6, "after {generations} generations: {problems:?}");
    }
}

fn return_with_lost_records_after(generations: usize) {
    let mut world = World::healthy(Shape::of(&[6], 1, 1));
    let session = world.new_session(EAST);
    let mut history = world.append_in_turn(session, 0, 3);
    world.run_for(2 * SECOND);
    let (backups, members) = (world.back_up_region(EAST), world.replicas(EAST, LANE));
    let lost = world.append_in_turn(session, 0, 10);
    world.run_for(2 * SECOND);
    let (stray, disk) = (members[1], world.disk(members[1]).clone());
    world.kill_client(world.client_of(session));
    world.roll_back(&backups);
    world.run_for(5 * SECOND);
    let session = world.new_session(EAST);
    history.extend(world.append_in_turn(session, 0, 20));
    world.crash(stray);
    world.run_for(3 * SECOND);
    churn(&mut world, generations);
    world.restore(stray, &disk);
    world.start(stray);
    world.run_for(5 * SECOND);
    let diverged = world.server(stray).unwrap().report().history.diverged_lanes;
    for node in [members[0], members[2]] {
        give(&mut world, EAST, AdminCommand::Drain(node));
    }
    world.run_for(10 * SECOND);
    for _ in 0..10 {
        let read = visible(&mut world, EAST);
        assert_eq!(read, history, "lost: {lost:?}, known to have diverged: {diverged:?}");
    }
    assert_eq!(diverged, [LANE]);
}

#[test]
fn lost_records_are_not_served_after_a_few_generations() {
    return_with_lost_records_after(10);
}

#[test]
fn lost_records_are_not_served_after_more_generations_than_the_lineage_remembers() {
    return_with_lost_records_after(300);
}

#[test]
fn a_state_that_was_taken_for_repair_does_not_pass_for_the_whole_log() {
    let mut tried = 0;
    for (nodes, victim) in (5..=8).flat_map(|nodes| (0..nodes).map(move |victim| (nodes, victim))) {
        let mut shape = Shape::of(&[nodes], 1, 1);
        shape.tuning.repair_after = Duration::ZERO;
        let mut world = World::healthy(shape);
        let session = world.new_session(EAST);
        let mut history = world.append_in_turn(session, 0, 3);
        world.crash(NodeId(victim));
        world.run_for(5 * SECOND);
        world.start(NodeId(victim));
        world.run_for(3 * SECOND);
        let members = world.replicas(EAST, LANE);
        let is_repairer =
            |it: &NodeId| !members.contains(it) && generation(&world, *it) == generation(&world, members[0]);
        if !world.nodes_of(EAST).iter().any(is_repairer) {
            continue;
        }
        tried += 1;
        history.extend(world.append_in_turn(session, 0, 3));
        world.kill_client(world.client_of(session));
        // The members come up without their disks mounted.
        let blank = sennit_storage::MemoryDisk::new();
        world.roll_back(&members.iter().map(|node| (*node, blank.clone())).collect::<Vec<_>>());
        world.run_for(10 * SECOND);
        // Any later change of members may bring the repairer in.
        give(&mut world, EAST, AdminCommand::Drain(members[0]));
        world.crash(members[0]);
        world.start(members[0]);
        world.run_for(20 * SECOND);
        let session = world.new_session(EAST);
        let next = world.append(session, &[0]);
        world.run_for(5 * SECOND);
        if let Some(Ok(_)) = world.result(next) {
            let (read, status) = (visible(&mut world, EAST), world.status());
            panic!("it went on by itself, from {history:?} to {read:?}; healthy: {}", status.healthy);
        }
    }
    assert!(tried > 0);
}

/// Leaves one node of central down, with a copy of records that east has since lost and written again. Returns
/// the history, that node, and the members that the lane had with it.
fn strand_a_lost_copy(central_nodes: u16) -> (World, Vec<AppendId>, NodeId, Vec<NodeId>) {
    let mut world = World::healthy(Shape::of(&[3, central_nodes], 1, 1));
    let session = world.new_session(EAST);
    let mut history = world.append_in_turn(session, 0, 3);
    world.run_for(3 * SECOND);
    let (backups, members) = (world.back_up_region(EAST), world.replicas(CENTRAL, LANE));
    // Only central's gateway gets these, so they are not admitted.
    let east = world.nodes_of(EAST);
    world.drop_messages(move |it| {
        let is_from_east = east.iter().any(|node| it.from == Party::Node(*node));
        it.shipment().is_some_and(|it| it.stream.origin == EAST && !(is_from_east && it.stream == STREAM))
    });
    world.append_in_turn(session, 0, 3);
    world.run_for(SECOND / 5);
    let has_them = |it: &&NodeId| world.server(**it).unwrap().store().tip(STREAM).entries == 6;
    let holders: Vec<_> = members.iter().filter(has_them).copied().collect();
    let [gateway] = holders[..] else { panic!("{holders:?}") };
    world.crash(gateway);
    world.drop_messages(|it| it.shipment().is_some());
    world.run_for(2 * SECOND);
    world.kill_client(world.client_of(session));
    world.roll_back(&backups);
    world.run_for(SECOND);
    world.clear_filter();
    world.run_for(5 * SECOND);
    let session = world.new_session(EAST);
    history.extend(world.append_in_turn(session, 0, 20));
    assert_eq!(visible(&mut world, CENTRAL), history);
    (world, history, gateway, members)
}

#[test]
fn a_node_with_a_copy_of_a_lost_history_does_not_serve_it_by_joining_the_lane_again() {
    let (mut world, history, gateway, _) = strand_a_lost_copy(3);
    world.start(gateway);
    for _ in 0..5 {
        assert_eq!(visible(&mut world, CENTRAL), history);
    }
    assert_eq!(world.server(gateway).unwrap().report().history.diverged_lanes, [LANE]);

    world.wipe(gateway);
    world.start(gateway);
    world.outwait(|world| world.status().problems.first().cloned());
    assert_eq!(visible(&mut world, CENTRAL), history);
}

#[test]
fn a_former_members_unadmitted_copy_is_not_served_once_its_origin_has_written_another() {
    let (mut world, history, gateway, members) = strand_a_lost_copy(6);
    give(&mut world, CENTRAL, AdminCommand::Drain(gateway));
    world.start(gateway);
    for node in world.replicas(CENTRAL, LANE).into_iter().filter(|it| members.contains(it)) {
        give(&mut world, CENTRAL, AdminCommand::Drain(node));
    }
    world.run_for(10 * SECOND);
    for _ in 0..10 {
        let read = visible(&mut world, CENTRAL);
        assert_eq!(read, history, "problems: {:?}", world.status().problems);
    }
}

#[test]
fn another_region_does_not_repair_from_a_disk_that_is_known_to_have_diverged() {
    let mut world = World::healthy(Shape::of(&[5, 3], 1, 1));
    let session = world.new_session(EAST);
    let mut history = world.append_in_turn(session, 0, 3);
    world.run_for(3 * SECOND);
    let (backups, members) = (world.back_up_region(EAST), world.replicas(EAST, LANE));
    world.drop_messages(|it| it.shipment().is_some());
    let lost = world.append_in_turn(session, 0, 5);
    world.run_for(2 * SECOND);
    let stray = *members.iter().min().unwrap();
    let disk = world.disk(stray).clone();
    world.kill_client(world.client_of(session));
    world.roll_back(&backups);
    world.run_for(SECOND);
    world.clear_filter();
    world.run_for(5 * SECOND);
    let session = world.new_session(EAST);
    history.extend(world.append_in_turn(session, 0, 20));
    give(&mut world, EAST, AdminCommand::Drain(stray));
    world.restore(stray, &disk);
    world.start(stray);
    world.run_for(5 * SECOND);
    assert!(world.server(stray).unwrap().report().history.diverged_lanes.contains(&LANE));
    assert_eq!(visible(&mut world, CENTRAL), history);

    // Central replaces its disks one at a time, and its own nodes are slow to answer repairs.
    let central = world.nodes_of(CENTRAL);
    let is_central = move |party| central.iter().any(|node| party == Party::Node(*node));
    world.drop_messages(move |it| it.is_backfill() && is_central(it.from) && is_central(it.to));
    for node in world.nodes_of(CENTRAL) {
        world.wipe(node);
        world.start(node);
        world.run_for(40 * SECOND);
    }
    world.clear_filter();
    world.run_for(5 * SECOND);
    let read = visible(&mut world, CENTRAL);
    assert_eq!(read, history, "lost: {lost:?}, problems: {:?}", world.status().problems);
}

#[test]
fn a_full_node_in_the_best_zone_does_not_hold_up_repair() {
    let mut shape = Shape::of(&[6], 1, 1);
    shape.tuning.repair_after = Duration::ZERO;
    for (number, node) in shape.cluster.regions[0].nodes.iter_mut().enumerate() {
        node.zone = format!("zone-{}", number % 3);
    }
    let mut world = World::healthy(shape);
    let session = world.new_session(EAST);
    world.append_in_turn(session, 0, 10);
    let dead = world.replicas(EAST, LANE)[1];
    world.fill_disk(NodeId((dead.0 + 3) % 6), Some(0));
    world.run_for(5 * SECOND);
    world.destroy(dead);
    world.run_for(60 * SECOND);
    let status = world.status();
    assert_eq!(status.regions[0].short_ranges, 0, "{:?}", status.problems);
}

/// After a power cut, the epoch lane's head must look up one old record before it admits anything.
#[test]
fn admission_does_not_wait_for_the_repair_of_an_empty_disk() {
    let mut world = World::healthy(Shape::of(&[3, 3], 1, 1));
    let (east, central) = (world.new_session(EAST), world.new_session(CENTRAL));
    let mut expected = world.append_in_turn(central, 0, 10);
    world.await_health();
    let is_from_east = |it: &Envelope| it.shipment().is_some_and(|it| it.stream.origin == EAST);
    world.drop_messages(is_from_east);
    expected.extend(world.append_in_turn(central, 0, 10));
    world.run_for(SECOND);
    expected.extend(world.append_in_turn(east, 0, 1));

    // The repair's source answers, but the history is so long that it never ends.
    let is_repair = |it: &Envelope| {
        it.is_backfill() && matches!(it.shipping(), Some(ShippingMessage::Records { from: 1, .. }))
    };
    world.drop_messages(move |it| is_from_east(it) && !it.is_backfill() || is_repair(it));
    let (nodes, epoch_lane) = (world.nodes_of(CENTRAL), world.shape().cluster.layout().epoch_lane());
    nodes.iter().for_each(|node| world.kill(*node, Death::PowerLoss));
    world.wipe(nodes[0]);
    nodes.iter().for_each(|node| world.start(*node));
    world.run_for(5 * SECOND);
    for node in nodes[1..].iter().copied().cycle().take(4) {
        if world.replicas(CENTRAL, epoch_lane)[0] != nodes[0] {
            world.crash(node);
            world.run_for(2 * SECOND);
            world.start(node);
            world.run_for(2 * SECOND);
        }
    }
    assert_eq!(world.replicas(CENTRAL, epoch_lane)[0], nodes[0]);

    world.drop_messages(is_repair);
    world.run_for(SECOND);
    assert_eq!(visible(&mut world, CENTRAL), expected);
}

#[test]
fn a_copy_with_a_hole_from_a_torn_write_is_not_admitted_until_that_is_filled() {
    let mut holes = 0;
    for seed in 0..12 {
        let mut shape = Shape::of(&[1, 1], 1, 1);
        (shape.tuning.replicas, shape.tuning.min_replicas) = (1, 1);
        let mut world = World::new(shape, seed);
        world.await_health();
        world.run_for(2 * SECOND);
        let (session, node) = (world.new_session(EAST), world.nodes_of(CENTRAL)[0]);
        world.drop_messages(|it| it.shipment().is_some());
        let large = |_| {
            let append = world.append_sized(session, &[0], 9000);
            world.await_append(append).unwrap();
            append
        };
        let history: Vec<_> = (0..6).map(large).collect();
        world.run_for(SECOND / 5);

        // They arrive together, and the power goes while they are being written.
        world.clear_filter();
        world.run_until("the copy", |world| world.server(node).unwrap().store().tip(STREAM).entries == 6);
        world.arm_crash(node, 1, Death::PowerLoss);
        world.run_until("the power cut", |world| world.server(node).is_none());
        world.start(node);
        world.run_until("the start", |world| world.server(node).is_some());
        holes += world.server(node).unwrap().store().gaps(STREAM).count();
        let has_admitted = |world: &World| {
            let store = world.server(node).unwrap().store();
            let admitted = store.tip(Stream { lane: LANE, origin: CENTRAL }).deps[EAST];
            store.tip(STREAM).entries == 6 && admitted >= store.tip(STREAM).newest_entry
        };
        world.run_until("the admission", has_admitted);
        assert_eq!(world.server(node).unwrap().store().gaps(STREAM).next(), None);
        assert_eq!(world.replay(CENTRAL, &[0]), history);
    }
    assert!(holes > 0, "no write was torn");
}

#[test]
fn a_new_disk_is_not_whole_without_an_epoch_that_its_lane_has_yet_to_adopt() {
    let mut world = World::healthy(Shape::of(&[3, 6], 1, 1));
    let (session, central) = (world.new_session(EAST), world.nodes_of(CENTRAL));
    let victim = *world.replicas(CENTRAL, LANE).last().unwrap();
    let is_news = move |it: &Envelope| {
        central.iter().any(|node| it.to == Party::Node(*node))
            && matches!(it.to_head(), Some((LANE, HeadMessage::ClockUpdate { .. })))
    };
    world.drop_messages(is_news.clone());
    let history = world.append_in_turn(session, 0, 3);
    world.run_for(SECOND / 2);
    let admitted = |world: &World, lane| {
        let head = world.server(world.replicas(CENTRAL, lane)[0]).unwrap();
        head.store().tip(Stream { lane, origin: CENTRAL }).deps[EAST]
    };

    world.drop_messages(move |it| is_news(it) || it.shipment().is_some_and(|it| it.stream == STREAM));
    world.wipe(victim);
    world.start(victim);
    world.run_for(3 * SECOND);
    assert!(admitted(&world, LANE) < admitted(&world, Lane(1)));
    let problems = world.status().problems;
    assert!(problems.iter().any(|it| it.contains("catching up")), "{problems:?}");

    world.clear_filter();
    world.await_health();
    assert_eq!(world.replay(CENTRAL, &[0]), history);
    world.finish();
}

/// The node's copy has a gap from when it first joined, and the records after that end beyond what is admitted.
#[test]
fn admission_does_not_wait_for_a_repair_when_a_node_rejoins_a_lane() {
    let mut world = World::healthy(Shape::of(&[3, 4], 1, 1));
    let session = world.new_session(EAST);
    let mut expected = world.append_in_turn(session, 0, 10);
    let swap_out = |world: &mut World, node| {
        give(world, CENTRAL, AdminCommand::Drain(node));
        give(world, CENTRAL, AdminCommand::Enlist(node));
        assert!(!world.replicas(CENTRAL, LANE).contains(&node));
    };
    let members = world.replicas(CENTRAL, LANE);
    let spare = world.nodes_of(CENTRAL).into_iter().find(|node| !members.contains(node)).unwrap();
    world.run_for(SECOND);
    world.drop_messages(|it| it.is_backfill());
    swap_out(&mut world, members[1]);

    world.drop_messages(|it| it.is_backfill() || it.shipment().is_some_and(|it| it.stream.lane != LANE));
    expected.extend(world.append_in_turn(session, 0, 10));
    swap_out(&mut world, spare);
    give(&mut world, CENTRAL, AdminCommand::Drain(members[1]));
    assert!(world.replicas(CENTRAL, LANE).contains(&spare));
    assert!(world.server(spare).unwrap().store().gaps(STREAM).next().is_some());

    let central = world.new_session(CENTRAL);
    let reader = world.read(central, &[0], Start::Beginning, Until::Forever);
    world.drop_messages(|it| it.is_backfill());
    world.run_for(SECOND);
    assert_eq!(world.reading(reader).delivered, expected);
}
