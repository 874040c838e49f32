//! Records that lie on nodes which have left their lane: finding them, releasing them and copying them.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use sennit_protocol::messages::{HeadMessage, ReplicationMessage};
use sennit_sim::{Envelope, Party, Shape, Transcript, World};
use sennit_wire::{AdminCommand, Lane, Layout, NodeId, Origin, Stream};

const EAST: Origin = Origin(0);
const CENTRAL: Origin = Origin(1);
const LANE: Lane = Lane(0);
const STREAM: Stream = Stream { lane: LANE, origin: EAST };
const SECOND: Duration = Duration::from_secs(1);

/// Moves the lane off these nodes. They are enlisted again before a drain would copy anything.
fn replace(world: &mut World, region: Origin, nodes: &[NodeId]) {
    nodes.iter().for_each(|node| world.order(region, AdminCommand::Drain(*node)));
    world.run_until("new members", |world| !world.replicas(region, LANE).iter().any(|it| nodes.contains(it)));
    nodes.iter().for_each(|node| world.order(region, AdminCommand::Enlist(*node)));
    world.run_for(SECOND / 10);
}

fn name(world: &World, node: NodeId) -> String {
    world.shape().cluster.nodes().find(|(_, it)| it.id == node).unwrap().1.name.clone()
}

fn is_catch_up(it: &Envelope) -> bool {
    matches!(it.replication(), Some((LANE, ReplicationMessage::CatchUp(..))))
}

/// BUG-144. A node remembers how far an earlier reader searched it in vain, which here is up to a gap.
#[test]
fn a_search_that_found_nothing_before_a_gap_can_be_made_again() {
    let mut world = World::healthy(Shape::of(&[6], 1, 2));
    let (session, first_members) = (world.new_session(EAST), world.replicas(EAST, LANE));
    for _ in 0..2 {
        world.append_in_turn(session, 0, 10);
        let members = world.replicas(EAST, LANE);
        replace(&mut world, EAST, &members);
    }
    let entries = world.append_in_turn(session, 1, 3);
    let has_gap = |node: &NodeId| world.server(*node).unwrap().store().gaps(STREAM).next().is_some();
    assert!(first_members.iter().all(has_gap));
    for _ in 0..12 {
        assert_eq!(world.replay(EAST, &[1]), entries);
    }
    world.finish();
}

/// BUG-145.
#[test]
fn a_new_gateway_comes_back_to_its_own_region_for_what_the_origin_has_trimmed() {
    let mut shape = Shape::of(&[3, 4], 1, 1);
    shape.storage.retain_age = Some(SECOND);
    let mut world = World::healthy(shape);
    let central = Vec::from_iter(world.nodes_of(CENTRAL).into_iter().map(Party::Node));
    let is_inside = move |it: &Envelope| central.contains(&it.from) && central.contains(&it.to);
    let is_horizon = {
        let is_inside = is_inside.clone();
        move |it: &Envelope| is_inside(it) && matches!(it.to_head(), Some((LANE, HeadMessage::Horizons(..))))
    };
    world.drop_messages(is_horizon.clone());
    let session = world.new_session(EAST);
    let entries = world.append_in_turn(session, 0, 10);
    world.run_for(4 * SECOND);
    assert_eq!([EAST, CENTRAL].map(|region| world.replay(region, &[0])), [vec![], entries]);

    // Its own region is slow to answer, so it tries the origin.
    let gateway = |world: &World| world.replicas(CENTRAL, LANE)[Layout::gateway(CENTRAL, EAST, 3)];
    world.drop_messages({
        let is_horizon = is_horizon.clone();
        move |it| is_horizon(it) || (is_inside(it) && it.shipping().is_some())
    });
    let old = gateway(&world);
    replace(&mut world, CENTRAL, &[old]);
    world.run_for(3 * SECOND);
    let gateway = gateway(&world);
    assert_ne!(gateway, old);

    world.drop_messages(is_horizon);
    let has_copy = |world: &World| world.server(gateway).unwrap().store().tip(STREAM).entries == 10;
    assert!(world.run_at_most(2 * SECOND, has_copy), "{}", world.status());
    world.run_for(SECOND);
    world.finish();
}

/// BUG-147.
#[test]
fn a_drain_does_not_wait_for_a_merge() {
    Transcript::begin(false);
    let mut shape = Shape::of(&[7], 1, 1);
    shape.tuning.max_ranges = 3;
    let mut world = World::healthy(shape);
    let (session, members) = (world.new_session(EAST), world.replicas(EAST, LANE));
    world.append_in_turn(session, 0, 10);
    // The merge that this move begins cannot copy anything.
    world.drop_messages(|it| it.is_backfill());
    replace(&mut world, EAST, &members[2..]);
    world.append_in_turn(session, 0, 10);
    world.run_for(3 * SECOND);
    assert!(Transcript::times_reached("a small range was merged into its neighbours") > 0);

    let holds_nothing = |node: &NodeId| {
        let store = world.server(*node).unwrap().store();
        [LANE, Lane(1)].into_iter().all(|lane| store.first_held(Stream { lane, origin: EAST }).is_none())
    };
    let idle = world.nodes_of(EAST).into_iter().find(holds_nothing).unwrap();
    world.order(EAST, AdminCommand::Drain(idle));
    world.run_for(3 * SECOND);
    assert!(world.status().is_drained(&name(&world, idle)), "{}", world.status());
}

/// H3. The node may join the lane again, and would then report its copy as whole.
#[test]
fn a_surplus_copy_is_kept_until_it_is_admitted() {
    let releases = (1..=8).filter(|seed| keep_a_surplus_copy(*seed)).count();
    assert!(releases > 0, "the node joined the lane again in every seed");
}

/// Returns whether the copy was then released. It is not if the balancer brings the lane back first.
fn keep_a_surplus_copy(seed: u64) -> bool {
    let mut world = World::new(Shape::of(&[3, 4], 1, 1), seed);
    world.await_health();
    let (session, leaver) = (world.new_session(EAST), world.replicas(CENTRAL, LANE)[2]);
    // Nothing is admitted while the epoch lane has no copy.
    world.drop_messages(|it| it.shipment().is_some_and(|it| it.stream.lane != LANE));
    let mut entries = world.append_in_turn(session, 0, 10);
    world.run_for(SECOND);
    let held = |world: &World| Vec::from_iter(world.server(leaver).unwrap().store().held(STREAM));
    let copy = held(&world);
    assert!(!copy.is_empty());

    replace(&mut world, CENTRAL, &[leaver]);
    world.run_for(3 * SECOND);
    let has_all = |node: &NodeId| world.server(*node).unwrap().store().holds(STREAM, copy[0].clone());
    assert!(world.nodes_of(CENTRAL).iter().all(has_all), "the leaver has {:?} of {copy:?}", held(&world));

    world.clear_filter();
    entries.extend(world.append_in_turn(session, 0, 3));
    let has_rejoined = |world: &World| world.replicas(CENTRAL, LANE).contains(&leaver);
    world.run_until("the release", |world| held(world).is_empty() || has_rejoined(world));
    let has_released = held(&world).is_empty();
    if !has_released {
        world.await_health();
    }
    assert_eq!(world.replay(CENTRAL, &[0]), entries);
    world.finish();
    has_released
}

/// BUG-309. A former member releases a suspect end though it is not admitted, so its copy is no longer whole.
#[test]
fn a_node_that_released_a_suspect_end_reports_no_copy_until_it_has_it_again() {
    let mut world = World::healthy(Shape::of(&[3, 4], 1, 1));
    let (session, leaver) = (world.new_session(EAST), world.replicas(CENTRAL, LANE)[2]);
    // Nothing is admitted while the epoch lane has no copy.
    let is_of_epoch_lane = |it: &Envelope| it.shipment().is_some_and(|it| it.stream.lane != LANE);
    world.drop_messages(is_of_epoch_lane);
    let mut entries = world.append_in_turn(session, 0, 10);
    world.run_for(SECOND);
    replace(&mut world, CENTRAL, &[leaver]);

    // The members go on into east's next controller epoch, which makes the leaver's end suspect.
    world.nodes_of(EAST).into_iter().for_each(|node| world.crash(node));
    world.nodes_of(EAST).into_iter().for_each(|node| world.start(node));
    entries.extend(world.append_in_turn(session, 0, 10));
    world
        .run_until("the release", |world| world.server(leaver).unwrap().store().first_held(STREAM).is_none());

    world.drop_messages(move |it| is_of_epoch_lane(it) || it.is_backfill());
    let member = world.replicas(CENTRAL, LANE)[2];
    replace(&mut world, CENTRAL, &[member]);
    world.run_for(SECOND);
    let server = world.server(leaver).unwrap();
    assert!(world.replicas(CENTRAL, LANE).contains(&leaver) && server.store().gaps(STREAM).count() == 1);
    assert_eq!(server.reported_copy(STREAM).0, 0, "it reports epochs whose records it lacks");

    world.clear_filter();
    world.await_health();
    world.run_for(SECOND);
    assert_eq!(world.replay(CENTRAL, &[0]), entries);
    world.finish();
}

/// H3. Only the lane's state tells a node that the gap before its new records is admitted.
#[test]
fn a_node_repairs_beyond_a_gap_only_what_it_knows_to_be_admitted() {
    let mut shape = Shape::of(&[3, 11], 1, 1);
    shape.tuning.repair_after = Duration::ZERO;
    let mut world = World::healthy(shape);
    let (session, mut entries, mut members) = (world.new_session(EAST), Vec::new(), Vec::new());
    // A repair may begin during a drain, and would give the new members the range.
    let is_set_up = std::rc::Rc::new(std::cell::Cell::new(false));
    let phase = is_set_up.clone();
    world.drop_messages(move |it| if phase.get() { is_catch_up(it) } else { it.is_backfill() });
    for bytes in [100, 200_000] {
        entries.extend([(); 10].map(|()| world.append_sized(session, &[0], bytes)));
        world.run_for(2 * SECOND);
        members = world.replicas(CENTRAL, LANE);
        replace(&mut world, CENTRAL, &members);
        members.iter().for_each(|node| world.fill_disk(*node, Some(0)));
    }
    entries.extend(world.append_in_turn(session, 0, 10));

    // The second range loses two holders. Only nodes that were never in the lane have room for it.
    world.replicas(CENTRAL, LANE).into_iter().for_each(|node| world.fill_disk(node, Some(400 << 10)));
    world.run_for(SECOND);
    let local = Stream { lane: LANE, origin: CENTRAL };
    let is_outsider = |node: &NodeId| world.server(*node).unwrap().store().tip(local).position.index == 0;
    let outsiders = Vec::from_iter(world.nodes_of(CENTRAL).into_iter().filter(is_outsider));
    let parties = Vec::from_iter(outsiders.iter().copied().map(Party::Node));
    let offers = world.count_messages(move |it| {
        let shipment = it.shipment().filter(|it| it.stream == STREAM);
        parties.contains(&it.to) && shipment.is_some_and(|it| it.records[0].first_index() > 1)
    });
    is_set_up.set(true);
    let dropped_before = world.filtered();
    members[..2].iter().for_each(|node| world.destroy(*node));
    world.run_for(3 * SECOND);
    assert!(world.filtered() > dropped_before, "no state was withheld");
    assert!(offers.count() > 0, "no outsider was sent the range");
    for node in outsiders {
        assert_eq!(world.server(node).unwrap().store().first_held(STREAM), None, "node {node}");
    }

    world.clear_filter();
    world.run_until("the repair", |world| world.status().regions[1].short_ranges == 0);
    assert_eq!(world.replay(CENTRAL, &[0]), entries);
    world.finish();
}

/// H4. A new head's request for a better log is repeated late, and answered after its disk has been replaced.
#[test]
fn a_member_with_an_empty_disk_does_not_take_a_state_as_if_for_repair() {
    let mut fetchers = 0;
    for place in 0..3 {
        let mut world = World::healthy(Shape::of(&[3], 1, 1));
        let (session, members) = (world.new_session(EAST), world.replicas(EAST, LANE));
        let (behind, fetches) = (members[place], Rc::new(RefCell::new(Vec::new())));
        let seen = fetches.clone();
        world.watch(move |it| {
            let is_fetch = matches!(it.replication(), Some((LANE, ReplicationMessage::Fetch(..))));
            seen.borrow_mut().extend((is_fetch && it.from == Party::Node(behind)).then(|| it.clone()));
        });
        world.append_in_turn(session, 0, 1);
        // It is the only node that is not draining, so it is made the head.
        let others = Vec::from_iter(members.iter().copied().filter(|node| *node != behind));
        others.iter().for_each(|node| world.order(EAST, AdminCommand::Drain(*node)));
        world.run_for(SECOND);
        members.iter().for_each(|node| world.crash(*node));
        world.wipe(behind);
        members.iter().for_each(|node| world.start(*node));
        world.append_in_turn(session, 0, 5);
        let Some(fetch) = fetches.borrow().first().cloned() else { continue };
        fetchers += 1;

        // It is the controller's only member too, so for a while the map goes on naming it.
        world.wipe(behind);
        world.start(behind);
        let replicas = |world: &World| world.server(behind)?.report().routes.lanes.first().cloned();
        world.run_until("its map", |world| replicas(world).is_some_and(|it| it.replicas.contains(&behind)));
        let answers = world.count_messages(is_catch_up);
        world.deliver(fetch);
        world.run_for(SECOND);
        assert_eq!(answers.count(), 1);
        assert_eq!(world.server(behind).unwrap().store().tip(STREAM).position.index, 0);

        assert_eq!(world.replay(EAST, &[0]).len(), 6);
        world.finish();
    }
    assert!(fetchers > 0, "no new head had to fetch a log");
}
