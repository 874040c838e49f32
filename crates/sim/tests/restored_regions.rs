//! Regions that start on empty disks, or on old copies of their disks.

use std::time::Duration;

use sennit::ReadError;
use sennit::machine::{Start, Until};
use sennit_protocol::messages::ShippingMessage;
use sennit_sim::{AppendId, Party, SessionId, Shape, World};
use sennit_wire::{Lane, NodeId, Order, Origin, Report};

const EAST: Origin = Origin(0);
const CENTRAL: Origin = Origin(1);
const FAR: Origin = Origin(2);
const SHARDS: [u32; 2] = [0, 1];
const AMPLE: Duration = Duration::from_secs(5);

fn reports(world: &World, region: Origin) -> Vec<Report> {
    world.nodes_of(region).into_iter().map(|node| world.server(node).unwrap().report()).collect()
}

fn has_stopped(world: &World, region: Origin) -> bool {
    reports(world, region).iter().all(|report| !report.controller.rollback_witnesses.is_empty())
}

fn append(world: &mut World, session: SessionId, shard: u32) -> AppendId {
    let append = world.append(session, &[shard]);
    world.await_append(append).unwrap();
    append
}

/// So many appends, in epochs of their own, that the new history outgrows the one that was lost.
fn outgrow(world: &mut World, region: Origin) -> Vec<AppendId> {
    let session = world.new_session(region);
    let spaced = |number: u32| {
        world.run_for(Duration::from_millis(30));
        append(world, session, number % 2)
    };
    (0..40).map(spaced).collect()
}

fn is_refused(world: &mut World, region: Origin) -> bool {
    let session = world.new_session(region);
    let append = world.append(session, &[0]);
    world.await_append(append).is_err()
}

/// What a follower from the beginning gets.
fn visible(world: &mut World, region: Origin) -> Vec<AppendId> {
    let session = world.new_session(region);
    let reader = world.read(session, &SHARDS, Start::Beginning, Until::Forever);
    world.run_for(AMPLE);
    world.reading(reader).delivered.clone()
}

/// Appends a cause in east, and its effect in far.
fn deposit_and_spend(world: &mut World) -> (AppendId, AppendId) {
    let (east, far) = (world.new_session(EAST), world.new_session(FAR));
    let deposit = append(world, east, 0);
    let reader = world.read(far, &[0], Start::Beginning, Until::Forever);
    world.run_until("the deposit to reach far", |world| world.reading(reader).delivered.contains(&deposit));
    (deposit, append(world, far, 1))
}

fn set_link(world: &mut World, one: Origin, other: Origin, change: fn(&mut World, Party, Party)) {
    for ours in world.nodes_of(one).into_iter().map(Party::Node) {
        for theirs in world.nodes_of(other).into_iter().map(Party::Node) {
            change(world, ours, theirs);
            change(world, theirs, ours);
        }
    }
}

fn cut(world: &mut World, one: Origin, other: Origin) {
    set_link(world, one, other, World::cut);
}

fn mend(world: &mut World, one: Origin, other: Origin) {
    set_link(world, one, other, World::mend);
}

fn three_regions() -> (World, AppendId) {
    let mut world = World::healthy(Shape::of(&[4, 3, 3], 2, 2));
    let session = world.new_session(EAST);
    let first = append(&mut world, session, 0);
    world.await_health();
    world.run_for(Duration::from_secs(1));
    (world, first)
}

#[test]
fn a_region_whose_disks_are_all_empty_waits_for_them() {
    let (mut world, first) = three_regions();
    let disks = world.back_up_region(EAST);
    for (node, _) in &disks {
        world.wipe(*node);
    }
    disks.iter().for_each(|(node, _)| world.start(*node));
    world.run_for(AMPLE);
    assert!(reports(&world, EAST).iter().all(|it| !it.controller.founded && it.controller.leader.is_none()));
    assert!(is_refused(&mut world, EAST));

    disks.iter().for_each(|(node, disk)| world.restore(*node, disk));
    disks.iter().for_each(|(node, _)| world.start(*node));
    world.await_health();
    assert_eq!(world.replay(EAST, &SHARDS), [first]);
    world.finish();
}

#[test]
fn a_restored_region_stops_and_stays_stopped_without_showing_an_effect() {
    let (mut world, first) = three_regions();
    let backups = world.back_up_region(EAST);
    let (deposit, spend) = deposit_and_spend(&mut world);
    world.roll_back(&backups);
    world.run_for(AMPLE);
    assert!(has_stopped(&world, EAST) && is_refused(&mut world, EAST));
    assert_eq!(visible(&mut world, EAST), [first]);
    assert_eq!(visible(&mut world, CENTRAL), [first, deposit, spend]);

    // It cannot say where the end is, since entries that it acknowledged are missing.
    let session = world.new_session(EAST);
    let reader = world.read(session, &SHARDS, Start::Beginning, Until::End);
    world.run_until("the read to end", |world| world.reading(reader).ending.is_some());
    assert_eq!(world.reading(reader).delivered, [first]);
    assert!(matches!(world.reading(reader).ending, Some(Err(ReadError::EndUnknown(_)))));

    // The evidence need not be heard again after a restart.
    world.isolate(EAST);
    world.nodes_of(EAST).into_iter().for_each(|node| world.crash(node));
    world.nodes_of(EAST).into_iter().for_each(|node| world.start(node));
    world.run_for(AMPLE);
    assert!(has_stopped(&world, EAST) && is_refused(&mut world, EAST));
}

#[test]
fn a_region_that_was_restored_in_a_split_ships_nothing_at_the_heal() {
    let (mut world, first) = three_regions();
    let backups = world.back_up_region(EAST);
    let (deposit, spend) = deposit_and_spend(&mut world);
    world.await_health();
    [CENTRAL, FAR].into_iter().for_each(|other| cut(&mut world, EAST, other));
    world.roll_back(&backups);
    let second_history = outgrow(&mut world, EAST);

    [CENTRAL, FAR].into_iter().for_each(|other| mend(&mut world, EAST, other));
    world.run_for(AMPLE);
    assert!(has_stopped(&world, EAST));
    assert_eq!(visible(&mut world, EAST), [&[first][..], &second_history].concat());
    assert_eq!(visible(&mut world, FAR), [first, deposit, spend]);
}

#[test]
fn a_third_region_that_took_the_new_history_admits_no_effect_of_the_old() {
    let (mut world, first) = three_regions();
    let backups = world.back_up_region(EAST);
    [EAST, FAR].into_iter().for_each(|other| cut(&mut world, CENTRAL, other));
    let (deposit, spend) = deposit_and_spend(&mut world);
    cut(&mut world, EAST, FAR);
    world.roll_back(&backups);
    mend(&mut world, EAST, CENTRAL);
    let expected = [&[first][..], &outgrow(&mut world, EAST)].concat();
    assert_eq!(visible(&mut world, CENTRAL), expected);

    // East hears of far only through central.
    mend(&mut world, CENTRAL, FAR);
    world.run_for(3 * AMPLE);
    assert_eq!(visible(&mut world, CENTRAL), expected);
    assert_eq!(visible(&mut world, EAST), expected);
    assert_eq!(visible(&mut world, FAR), [first, deposit, spend]);
    let mut views = reports(&world, CENTRAL).into_iter().flat_map(|report| report.regions);
    assert!(views.any(|view| view.origin == FAR && view.disagrees_about == Some(EAST)));
    assert!(has_stopped(&world, EAST));

    // The operator may keep the new history instead, by retiring the region that has the old.
    world.destroy_region(FAR);
    [EAST, CENTRAL].into_iter().for_each(|region| world.order(region, Order::Retire(FAR)));
    world.run_for(AMPLE);
    let session = world.new_session(EAST);
    let last = append(&mut world, session, 0);
    assert_eq!(visible(&mut world, CENTRAL), [&expected[..], &[last]].concat());
}

#[test]
fn a_region_stops_if_only_the_replicas_of_one_lane_are_restored() {
    let mut world = World::healthy(Shape::of(&[9, 3, 3], 2, 2));
    let members: Vec<NodeId> = world.replicas(EAST, Lane(0));
    let mut backups = world.back_up_region(EAST);
    backups.retain(|(node, _)| members.contains(node));
    deposit_and_spend(&mut world);
    world.roll_back(&backups);
    world.run_for(AMPLE);
    assert!(has_stopped(&world, EAST) && is_refused(&mut world, EAST));
}

#[test]
fn a_restored_region_serves_again_on_its_newer_disks() {
    let (mut world, first) = three_regions();
    let backups = world.back_up_region(EAST);
    let (deposit, spend) = deposit_and_spend(&mut world);
    world.await_health();
    let newer = world.back_up_region(EAST);
    world.roll_back(&backups);
    world.run_until("east to stop", |world| has_stopped(world, EAST));

    newer.iter().for_each(|(node, _)| world.crash(*node));
    world.run_for(AMPLE);
    world.roll_back(&newer);
    let session = world.new_session(EAST);
    let last = append(&mut world, session, 0);
    for region in [EAST, CENTRAL, FAR] {
        assert_eq!(visible(&mut world, region), [first, deposit, spend, last]);
    }
}

#[test]
fn a_region_that_cannot_compare_all_of_its_lanes_with_another_goes_through_a_third() {
    let (mut world, first) = three_regions();
    // Far hears nothing of what east holds of lane 1, though east answers for the other lanes.
    let [east, far] = [EAST, FAR].map(|it| Vec::from_iter(world.nodes_of(it).into_iter().map(Party::Node)));
    world.drop_messages(move |it| {
        let subject = match it.shipping() {
            Some(ShippingMessage::Pull(pull)) => Some(pull.subject),
            Some(ShippingMessage::Status { subject, .. }) => Some(*subject),
            _ => None,
        };
        east.contains(&it.from) && far.contains(&it.to) && subject.is_some_and(|it| it.stream.lane == Lane(1))
    });
    world.run_for(Duration::from_millis(200));
    world.nodes_of(FAR).into_iter().for_each(|node| world.crash(node));
    world.nodes_of(FAR).into_iter().for_each(|node| world.start(node));
    world.run_for(AMPLE);
    let session = world.new_session(EAST);
    let second = append(&mut world, session, 0);
    assert_eq!(visible(&mut world, FAR), [first, second]);
    world.finish();
}

#[test]
fn a_reader_that_outlives_a_restore_is_told_and_gets_nothing_of_the_new_history() {
    let (mut world, first) = three_regions();
    let backups = world.back_up_region(EAST);
    let session = world.new_session(EAST);
    let reader = world.read(session, &SHARDS, Start::Beginning, Until::Forever);
    let lost = outgrow(&mut world, EAST);
    world.await_health();
    [CENTRAL, FAR].into_iter().for_each(|other| cut(&mut world, EAST, other));
    world.roll_back(&backups);
    outgrow(&mut world, EAST);
    outgrow(&mut world, EAST);
    world.run_for(AMPLE);
    assert_eq!(world.reading(reader).delivered, [&[first][..], &lost].concat());
    assert_eq!(world.reading(reader).ending, Some(Err(ReadError::RolledBack)));
}
