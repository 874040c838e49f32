//! Regions that start on empty disks, or on old copies of their disks.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use sennit::machine::{Start, Until};
use sennit::{AppendError, BadConditions, Conditions, ContextError, Outage, ReadError, Refused, Unknown};
use sennit_protocol::messages::ShippingMessage;
use sennit_sim::{AppendId, Party, SavedBookmark, SessionId, Shape, World};
use sennit_wire::{AdminCommand, Lane, NodeId, Origin, Report};

const EAST: Origin = Origin(0);
const CENTRAL: Origin = Origin(1);
const FAR: Origin = Origin(2);
const SHARDS: [u32; 2] = [0, 1];
const AMPLE: Duration = Duration::from_secs(5);

fn reports(world: &World, region: Origin) -> Vec<Report> {
    world.nodes_of(region).into_iter().map(|node| world.server(node).unwrap().report()).collect()
}

fn has_stopped(world: &World, region: Origin) -> bool {
    reports(world, region).iter().all(|report| !report.controller.regions_ahead.is_empty())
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

/// BUG-5011. Far has admitted more epochs of the lost history than the new one has.
#[test]
fn a_stopped_regions_retention_keeps_what_only_it_has() {
    let mut shape = Shape::of(&[3, 3], 2, 2);
    shape.storage.retain_age = Some(Duration::from_secs(1));
    let mut world = World::healthy(shape);
    let session = world.new_session(EAST);
    append(&mut world, session, 0);
    let other = world.new_session(CENTRAL);
    append(&mut world, other, 0);
    world.run_for(AMPLE);
    let disks = world.back_up_region(EAST);
    for _ in 0..10 {
        outgrow(&mut world, EAST);
    }
    world.isolate(EAST);
    world.roll_back(&disks);
    world.run_for(AMPLE);
    let only_here = outgrow(&mut world, EAST);
    world.run_for(AMPLE);
    let trimmed = |world: &World| {
        let own = reports(world, EAST).into_iter().flat_map(|it| it.replicas).flat_map(|it| it.trimmed);
        own.filter(|(origin, _)| *origin == EAST).map(|(_, last)| last.entries).sum::<u64>()
    };
    let before = trimmed(&world);
    world.mend_all();
    world.run_for(2 * AMPLE);
    assert!(has_stopped(&world, EAST));
    assert_eq!(trimmed(&world), before);
    let session = world.new_session(EAST);
    let reader = world.read(session, &SHARDS, Start::Remains, Until::Forever);
    world.run_for(AMPLE);
    let delivered = &world.reading(reader).delivered;
    assert!(only_here.iter().all(|it| delivered.contains(it)), "{} are left", delivered.len());
}

/// BUG-3096.
#[test]
fn a_stopped_region_lists_its_topics_and_gives_their_entries() {
    let (mut world, _) = three_regions();
    let disks = world.back_up_region(EAST);
    deposit_and_spend(&mut world);
    world.isolate(EAST);
    world.roll_back(&disks);
    let process = world.new_process(EAST);
    let session = process.client().session();
    let stamp = world.block_on(&process, async move {
        session.client().create_topic("orders", 1).await.unwrap();
        let topic = session.client().resize_topic("orders", 2).await.unwrap();
        session.append(topic.shard(1).unwrap(), "only here").await.unwrap()
    });
    world.mend_all();
    world.run_for(AMPLE);
    for _ in 0..2 {
        assert!(has_stopped(&world, EAST));
        let process = world.new_process(EAST);
        let session = process.client().session();
        world.block_on(&process, async move {
            assert_eq!(session.client().topics().await.unwrap()[0].name(), "orders");
            let unknown = session.client().topic("other").await;
            assert!(matches!(unknown, Err(sennit::TopicError::Outage(Outage::Stopped))));
            let topic = session.client().topic("orders").await.unwrap();
            let mut reader = session.read([&topic], Start::Oldest, Until::End).await.unwrap();
            assert_eq!(reader.next().await.unwrap().unwrap().stamp, stamp);
        });
        world.nodes_of(EAST).into_iter().for_each(|node| world.crash(node));
        world.nodes_of(EAST).into_iter().for_each(|node| world.start(node));
        world.run_for(AMPLE);
    }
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
fn a_map_from_before_the_first_record_does_not_found_the_region_again() {
    let mut world = World::new(Shape::of(&[4], 2, 2), 1);
    let nodes = world.nodes_of(EAST);
    let late = Party::Node(nodes[3]);
    world.allow_unfired_faults();
    world.drop_messages(move |it| it.to == late && it.replication().is_some());
    world.run_until("the first map", |world| reports(world, EAST)[3].routes.version > (0, 0));
    nodes[..3].iter().for_each(|node| world.crash(*node));
    world.run_for(Duration::from_millis(100));
    let early = world.disk(nodes[3]).clone();
    world.clear_filter();
    nodes[..3].iter().for_each(|node| world.start(*node));
    world.await_health();
    let session = world.new_session(EAST);
    let first = append(&mut world, session, 0);

    let disks = world.back_up_region(EAST);
    nodes.iter().for_each(|node| world.wipe(*node));
    world.roll_back(&[(nodes[3], early)]);
    nodes.iter().for_each(|node| world.start(*node));
    world.run_for(AMPLE);
    assert!(reports(&world, EAST)[3].routes.version > (0, 0), "the disk had no map");
    assert!(reports(&world, EAST).iter().all(|it| !it.controller.founded));
    assert!(is_refused(&mut world, EAST));

    world.roll_back(&disks);
    assert_eq!(visible(&mut world, EAST), [first]);
}

/// BUG-3760.
#[test]
fn a_map_from_before_a_lanes_first_commit_does_not_open_it_on_empty_disks() {
    let mut world = World::new(Shape::of(&[4], 2, 2), 1);
    let nodes = world.nodes_of(EAST);
    world
        .run_until("a first record", |world| world.server(nodes[3]).unwrap().store().last(Lane(1)).index > 0);
    nodes[..3].iter().for_each(|node| world.crash(*node));
    world.run_for(Duration::from_millis(100));
    let early = world.disk(nodes[3]).clone();
    assert!(!world.replicas(EAST, Lane(0)).contains(&nodes[3]));
    nodes[..3].iter().for_each(|node| world.start(*node));
    world.await_health();
    let session = world.new_session(EAST);
    let first = append(&mut world, session, 0);

    let disks = world.back_up_region(EAST);
    nodes.iter().for_each(|node| world.wipe(*node));
    world.roll_back(&[(nodes[3], early)]);
    for _ in 0..2 {
        nodes.iter().for_each(|node| world.start(*node));
        world.run_for(AMPLE);
        assert!(is_refused(&mut world, EAST));
        nodes.iter().for_each(|node| world.crash(*node));
    }

    world.roll_back(&disks);
    assert_eq!(visible(&mut world, EAST), [first]);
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
    assert_eq!(world.reading(reader).ending, Some(Err(ReadError::Outage(Outage::Stopped))));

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
    [EAST, CENTRAL].into_iter().for_each(|region| world.order(region, AdminCommand::Retire(FAR)));
    world.run_for(AMPLE);
    let session = world.new_session(EAST);
    let last = append(&mut world, session, 0);
    assert_eq!(visible(&mut world, CENTRAL), [&expected[..], &[last]].concat());
}

fn retire_far(world: &mut World) {
    [EAST, CENTRAL].into_iter().for_each(|region| world.order(region, AdminCommand::Retire(FAR)));
    world.run_for(AMPLE);
}

/// BUG-470. No other region would ever get what it acknowledged.
#[test]
fn a_retired_region_that_is_started_again_acknowledges_nothing() {
    let mut world = World::healthy(Shape::plain(3));
    let (deposit, spend) = deposit_and_spend(&mut world);
    world.nodes_of(FAR).into_iter().for_each(|node| world.crash(node));
    retire_far(&mut world);
    world.nodes_of(FAR).into_iter().for_each(|node| world.start(node));
    assert!(is_refused(&mut world, FAR));
    world.run_for(AMPLE);
    let session = world.new_session(FAR);
    let append = world.append(session, &[0]);
    assert_eq!(world.await_append(append), Err(AppendError::Refused(Refused::Outage(Outage::Stopped))));
    assert_eq!(visible(&mut world, FAR), [deposit, spend], "what it has can still be saved");
    assert!(!is_refused(&mut world, EAST));
}

fn with_far_retired_in_a_split() -> World {
    with_far_retired_in_a_split_of(Shape::plain(3))
}

fn with_far_retired_in_a_split_of(shape: Shape) -> World {
    let mut world = World::healthy(shape);
    [EAST, CENTRAL].into_iter().for_each(|region| cut(&mut world, region, FAR));
    retire_far(&mut world);
    world
}

#[test]
fn a_region_that_was_retired_in_a_split_stops_when_it_hears_from_any_survivor() {
    let mut world = with_far_retired_in_a_split();
    mend(&mut world, CENTRAL, FAR);
    world.run_for(AMPLE);
    assert!(is_refused(&mut world, FAR));
    assert!(!is_refused(&mut world, CENTRAL));
}

/// BUG-570.
#[test]
fn a_region_that_has_heard_of_its_retirement_remembers_it_when_it_restarts_in_a_split() {
    let shape = Shape::plain(3);
    let mut world = with_far_retired_in_a_split_of(shape);
    mend(&mut world, CENTRAL, FAR);
    world.run_for(AMPLE);
    cut(&mut world, CENTRAL, FAR);
    world.nodes_of(FAR).into_iter().for_each(|node| world.crash(node));
    world.nodes_of(FAR).into_iter().for_each(|node| world.start(node));
    world.run_for(AMPLE);
    assert!(is_refused(&mut world, FAR));
}

/// BUG-347.
#[test]
fn what_a_retired_region_acknowledged_in_a_split_is_reported_and_can_be_read() {
    let mut world = with_far_retired_in_a_split();
    let is_reported =
        |world: &World| world.status().warnings.iter().any(|it| it.contains("is retired, and has"));
    assert!(!is_reported(&world));
    let session = world.new_session(FAR);
    let stranded = append(&mut world, session, 0);
    world.run_for(AMPLE);
    assert!(is_reported(&world), "{}", world.status());
    world.mend_all();
    world.run_for(AMPLE);
    assert!(is_reported(&world) && is_refused(&mut world, FAR), "{}", world.status());
    assert_eq!(visible(&mut world, FAR), [stranded]);
}

#[test]
fn a_region_that_is_retired_by_mistake_serves_again_once_the_other_is_retired() {
    let mut world = World::healthy(Shape::plain(3));
    world.order(FAR, AdminCommand::Retire(EAST));
    world.run_for(AMPLE);
    assert!(is_refused(&mut world, EAST));
    retire_far(&mut world);
    assert!(!is_refused(&mut world, EAST) && !is_refused(&mut world, CENTRAL));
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
        let feed = match it.shipping() {
            Some(ShippingMessage::Pull(pull)) => Some(pull.feed),
            Some(ShippingMessage::FeedStatus { feed, .. }) => Some(*feed),
            _ => None,
        };
        east.contains(&it.from) && far.contains(&it.to) && feed.is_some_and(|it| it.stream.lane == Lane(1))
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

/// Reads all of both shards in a region, and returns the reader's bookmark.
fn bookmark_at_end(world: &mut World, region: Origin) -> SavedBookmark {
    let session = world.new_session(region);
    let reader = world.read(session, &SHARDS, Start::Beginning, Until::End);
    world.run_until("the read to end", |world| world.reading(reader).ending.is_some());
    world.saved_bookmark(reader).unwrap()
}

fn resume(world: &mut World, region: Origin, bookmark: &SavedBookmark) -> Result<(), ReadError> {
    let session = world.new_session(region);
    let reader = world.resume_reading(session, bookmark, Until::End);
    world.run_until("the read to end", |world| world.reading(reader).ending.is_some());
    world.reading(reader).ending.clone().unwrap()
}

fn is_other_history(outcome: Result<(), ReadError>) -> bool {
    matches!(outcome, Err(ReadError::Bookmark(ContextError::OtherHistory { .. })))
}

/// Whether a new session in the region can take on all that `from` has seen.
fn can_follow(world: &mut World, from: SessionId, region: Origin) -> bool {
    let session = world.new_session(region);
    world.pass_context(from, session);
    world.run_for(AMPLE);
    world.context_of(session).seen == world.context_of(from).seen
}

fn power_cut(world: &mut World, region: Origin) {
    world.nodes_of(region).into_iter().for_each(|node| world.crash(node));
    world.nodes_of(region).into_iter().for_each(|node| world.start(node));
}

/// Loses the records of some lanes on their way from one region to another.
fn drop_shipments(world: &mut World, from: Origin, to: Origin, lanes: &'static [u16]) {
    let [from, to] = [from, to].map(|it| Vec::from_iter(world.nodes_of(it).into_iter().map(Party::Node)));
    world.drop_messages(move |it| {
        let is_chosen = it.shipment().is_some_and(|it| lanes.contains(&it.stream.lane.0));
        is_chosen && from.contains(&it.from) && to.contains(&it.to)
    });
}

#[test]
fn a_restored_region_that_can_reach_the_others_acknowledges_nothing() {
    let (mut world, first) = three_regions();
    let backups = world.back_up_region(EAST);
    deposit_and_spend(&mut world);
    world.roll_back(&backups);
    assert!(is_refused(&mut world, EAST));
    assert_eq!(visible(&mut world, EAST), [first]);

    let (session, began) = (world.new_session(EAST), world.now());
    let late = world.append(session, &[0]);
    assert_eq!(world.await_append(late), Err(AppendError::Refused(Refused::Outage(Outage::Stopped))));
    assert!(world.now() - began < Duration::from_secs(1));
}

#[test]
fn a_restored_region_acknowledges_nothing_if_the_others_are_slow_to_answer() {
    let (mut world, first) = three_regions();
    let backups = world.back_up_region(EAST);
    deposit_and_spend(&mut world);
    [CENTRAL, FAR].into_iter().for_each(|other| cut(&mut world, EAST, other));
    world.roll_back(&backups);
    let session = world.new_session(EAST);
    let early = world.append(session, &[0]);
    world.run_until("east to have a controller", |world| world.leader(EAST).is_some());
    world.run_for(Duration::from_millis(700));
    [CENTRAL, FAR].into_iter().for_each(|other| mend(&mut world, EAST, other));
    assert!(world.await_append(early).is_err());
    assert_eq!(visible(&mut world, EAST), [first]);
}

#[test]
fn a_cold_start_in_a_split_holds_appends_only_briefly_and_keeps_its_clients() {
    let (mut world, _) = three_regions();
    let session = world.new_session(EAST);
    append(&mut world, session, 0);
    let bookmark = bookmark_at_end(&mut world, EAST);
    [CENTRAL, FAR].into_iter().for_each(|other| cut(&mut world, EAST, other));
    let began = world.now();
    power_cut(&mut world, EAST);
    append(&mut world, session, 1);
    assert!(world.now() - began < Duration::from_secs(3));

    [CENTRAL, FAR].into_iter().for_each(|other| mend(&mut world, EAST, other));
    world.await_health();
    for region in [EAST, CENTRAL] {
        assert_eq!(resume(&mut world, region, &bookmark), Ok(()));
        assert!(can_follow(&mut world, session, region));
    }
    world.finish();
}

#[test]
fn a_client_waits_a_little_for_a_region_to_be_founded_and_then_says_why_it_cannot_go_on() {
    let (mut world, _) = three_regions();
    world.nodes_of(EAST).into_iter().for_each(|node| world.wipe(node));
    world.nodes_of(EAST).into_iter().for_each(|node| world.start(node));
    let (session, began) = (world.new_session(EAST), world.now());
    let reader = world.read(session, &SHARDS, Start::Beginning, Until::End);
    let append = world.append(session, &[0]);
    assert_eq!(world.await_append(append), Err(AppendError::Refused(Refused::Outage(Outage::Unfounded))));
    assert!((Duration::from_secs(3)..AMPLE).contains(&(world.now() - began)));
    world.run_for(Duration::from_millis(10));
    assert_eq!(world.reading(reader).ending, Some(Err(ReadError::Outage(Outage::Unfounded))));
}

#[test]
fn a_session_that_outlives_a_restore_appends_nothing_without_its_cause() {
    let (mut world, _) = three_regions();
    let backups = world.back_up_region(EAST);
    let session = world.new_session(EAST);
    append(&mut world, session, 0);
    world.await_health();
    [CENTRAL, FAR].into_iter().for_each(|other| cut(&mut world, EAST, other));
    world.roll_back(&backups);
    let spend = world.append(session, &[1]);
    outgrow(&mut world, EAST);
    assert!(matches!(
        world.await_append(spend),
        Err(AppendError::Unknown(Unknown::Outage(Outage::RolledBack))
            | AppendError::Refused(Refused::Outage(Outage::RolledBack)))
    ));
    assert!(!visible(&mut world, EAST).contains(&spend));
}

#[test]
fn a_lost_history_is_recognised_though_its_controller_was_newer_than_the_restored_one() {
    let (mut world, _) = three_regions();
    let backups = world.back_up_region(EAST);
    let session = world.new_session(EAST);
    for _ in 0..2 {
        power_cut(&mut world, EAST);
        append(&mut world, session, 0);
    }
    outgrow(&mut world, EAST);
    let bookmark = bookmark_at_end(&mut world, EAST);
    [CENTRAL, FAR].into_iter().for_each(|other| cut(&mut world, EAST, other));
    world.roll_back(&backups);
    world.run_for(AMPLE);
    assert!(is_other_history(resume(&mut world, EAST, &bookmark)));
    let spend = world.append(session, &[1]);
    assert_eq!(world.await_append(spend), Err(AppendError::Refused(Refused::Outage(Outage::RolledBack))));
}

#[test]
fn contexts_and_bookmarks_are_honoured_only_where_their_history_is() {
    let (mut world, _) = three_regions();
    let early = bookmark_at_end(&mut world, EAST);
    let backups = world.back_up_region(EAST);
    [EAST, FAR].into_iter().for_each(|other| cut(&mut world, CENTRAL, other));
    let old = world.new_session(EAST);
    append(&mut world, old, 0);
    let old_bookmark = bookmark_at_end(&mut world, EAST);
    (0..3).for_each(|_| drop(outgrow(&mut world, EAST)));
    world.run_for(Duration::from_secs(1));
    cut(&mut world, EAST, FAR);
    world.roll_back(&backups);
    mend(&mut world, EAST, CENTRAL);
    outgrow(&mut world, EAST);
    let new = world.new_session(EAST);
    append(&mut world, new, 0);
    let new_bookmark = bookmark_at_end(&mut world, EAST);

    for (region, has_old) in [(EAST, false), (CENTRAL, false), (FAR, true)] {
        assert_eq!(can_follow(&mut world, old, region), has_old);
        assert_eq!(can_follow(&mut world, new, region), !has_old);
        let (ours, theirs) =
            if has_old { (&old_bookmark, &new_bookmark) } else { (&new_bookmark, &old_bookmark) };
        assert_eq!(resume(&mut world, region, ours), Ok(()));
        assert_eq!(resume(&mut world, region, &early), Ok(()));
        assert!(is_other_history(resume(&mut world, region, theirs)), "in {region}");
    }
}

#[test]
fn a_third_region_never_admits_some_lanes_of_each_history() {
    // Lane 2 is the epoch lane.
    for old_lanes in [&[0][..], &[0, 2]] {
        let (mut world, first) = three_regions();
        let backups = world.back_up_region(EAST);
        [EAST, FAR].into_iter().for_each(|other| cut(&mut world, CENTRAL, other));
        let session = world.new_session(EAST);
        append(&mut world, session, 1);
        append(&mut world, session, 0);
        outgrow(&mut world, EAST);
        deposit_and_spend(&mut world);
        world.run_for(Duration::from_secs(1));
        cut(&mut world, EAST, FAR);
        world.roll_back(&backups);
        outgrow(&mut world, EAST);

        drop_shipments(&mut world, EAST, CENTRAL, old_lanes);
        mend(&mut world, EAST, CENTRAL);
        world.run_for(Duration::from_millis(1500));
        cut(&mut world, EAST, CENTRAL);
        mend(&mut world, CENTRAL, FAR);
        world.run_for(3 * AMPLE);
        assert_eq!(visible(&mut world, CENTRAL), [first]);
    }
}

#[test]
fn survivors_agree_if_a_region_dies_before_all_of_its_lanes_have_shipped_since_a_power_cut() {
    for is_restarted in [false, true] {
        let (mut world, first) = three_regions();
        [EAST, FAR].into_iter().for_each(|other| cut(&mut world, CENTRAL, other));
        let (deposit, spend) = deposit_and_spend(&mut world);
        drop_shipments(&mut world, EAST, FAR, &[0]);
        power_cut(&mut world, EAST);
        world.run_for(AMPLE);
        world.destroy_region(EAST);

        // Central takes lanes of both incarnations, and may forget where they meet before it has the last.
        let [far, central] =
            [FAR, CENTRAL].map(|it| Vec::from_iter(world.nodes_of(it).into_iter().map(Party::Node)));
        let is_late = Rc::new(Cell::new(true));
        let late = is_late.clone();
        world.drop_messages(move |it| {
            let is_chosen = it.shipment().is_some_and(|it| it.stream.lane == Lane(0));
            late.get() && is_chosen && far.contains(&it.from) && central.contains(&it.to)
        });
        mend(&mut world, CENTRAL, FAR);
        world.run_for(AMPLE);
        if is_restarted {
            power_cut(&mut world, CENTRAL);
        }
        is_late.set(false);
        world.run_for(2 * AMPLE);
        assert_eq!(visible(&mut world, CENTRAL), [first, deposit, spend]);
    }
}

#[test]
fn a_guard_counts_only_from_a_bookmark_of_the_regions_history() {
    let (mut world, _) = three_regions();
    let tagged = || Conditions::new().tag("account");
    let kept = bookmark_at_end(&mut world, EAST).bookmark();
    let backups = world.back_up_region(EAST);
    outgrow(&mut world, EAST);
    let lost = bookmark_at_end(&mut world, EAST).bookmark();
    [CENTRAL, FAR].into_iter().for_each(|other| cut(&mut world, EAST, other));
    world.roll_back(&backups);
    world.run_for(AMPLE);

    // This gets a lower stamp than the lost bookmark's.
    let session = world.new_session(EAST);
    let withdrawal = world.append_if(session, None, &[0], tagged().unless_changed(&kept));
    world.await_append(withdrawal).unwrap();
    (0..2).for_each(|_| drop(outgrow(&mut world, EAST)));
    let overdraft = world.append_if(session, None, &[0], tagged().unless_changed(&lost));
    let refused = Refused::BadConditions(BadConditions::OtherHistory);
    assert_eq!(world.await_append(overdraft), Err(AppendError::Refused(refused)));
    append(&mut world, session, 0);
}
