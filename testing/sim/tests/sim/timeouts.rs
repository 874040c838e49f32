//! Timeouts: a dead client's appends end in time, and a region works with any `failure_timeout` that the settings accept.

use std::time::Duration;

use sennit::machine::{Start, Until};
use sennit::{AppendError, Conditions};
use sennit_protocol::messages::HeadMessage;
use sennit_sim::{SessionId, Shape, World};
use sennit_wire::{Lane, NodeId, Origin, Stamp};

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

/// BUG-351. An attempt that was given up was begun again, however old its append.
#[test]
fn a_dead_clients_guarded_append_is_not_appended_ten_seconds_later() {
    for failure_timeout in [SECOND * 2 / 5, 60 * SECOND] {
        let mut shape = Shape::of(&[9], 3, 3);
        shape.tuning.failure_timeout = failure_timeout;
        let mut world = World::healthy(shape);
        world.run_for(30 * SECOND);
        let (holder, dying) = (world.new_session(EAST), world.new_session(EAST));
        let reader = world.read(dying, &[0], Start::Beginning, Until::End);
        world.run_until("the end of a read", |world| world.reading(reader).ending.is_some());
        let bookmark = world.reading(reader).bookmark.clone().unwrap();

        // Lane 2 locks a tag in lane 0, and then hears nothing from other lanes.
        world.drop_messages(|it| matches!(it.to_head(), Some((Lane(2), HeadMessage::ClockUpdate { .. }))));
        world.append_if(holder, None, &[0, 2], Conditions::new().tag("x"));
        world.run_for(SECOND / 10);
        let late = world.append_if(dying, None, &[0], Conditions::new().guard("x").unless_changed(&bookmark));
        world.run_for(SECOND / 10);
        [holder, dying].into_iter().for_each(|session| world.kill_client(world.client_of(session)));

        world.run_for(10 * SECOND);
        assert!(!world.is_committed(late));
        world.clear_filter();
        world.run_for(5 * SECOND);
        assert!(!world.is_committed(late), "it was appended over 10 s after its client died");
    }
}

/// BUG-351. Lanes with tags are asked in turn, and each answer began the attempt's timeout anew.
#[test]
fn a_dead_clients_append_is_not_decided_late_by_many_slow_lanes() {
    let mut world = World::healthy(Shape::of(&[3], 12, 12));
    let (session, shards) = (world.new_session(EAST), Vec::from_iter(0..12));
    world.nodes_of(EAST).into_iter().for_each(|node| world.delay_syncs(node, SECOND / 8));
    let living = world.append_if(session, None, &shards, Conditions::new().tag("x"));
    world.await_append(living).expect("a client that is alive may wait as long as it takes");
    let late = world.append_if(session, None, &shards, Conditions::new().tag("y"));
    world.run_for(SECOND / 10);
    world.freeze_client(world.client_of(session));
    world.run_for(2 * SECOND);
    let was_committed = world.is_committed(late);
    world.run_for(10 * SECOND);
    assert_eq!(world.is_committed(late), was_committed, "it was appended over 2 s after its client died");
}

/// Every disk takes this long over each sync, and the operator has set `failure_timeout` far above that.
fn with_slow_disks(sync: Duration) -> (World, SessionId) {
    let mut shape = Shape::of(&[4], 2, 2);
    shape.tuning.failure_timeout = 60 * SECOND;
    let mut world = World::healthy(shape);
    let session = world.new_session(EAST);
    world.nodes_of(EAST).into_iter().for_each(|node| world.delay_syncs(node, sync));
    try_append(&mut world, session, &[0]).expect("slow disks alone do not stop a lane");
    (world, session)
}

/// BUG-365. Each generation was replaced after 2 s, just before it would have opened.
#[test]
fn a_lane_fails_over_on_disks_that_take_two_seconds_to_sync() {
    let (mut world, _) = with_slow_disks(Duration::from_millis(2100));
    world.crash(world.replicas(EAST, Lane(0))[1]);
    world.run_for(SECOND);
    let has_opened = world.run_at_most(120 * SECOND, |world| is_serving(world, Lane(0)));
    assert!(has_opened, "{}", world.status());
}

/// BUG-365. A head complains of a member after `failure_timeout`. If that was 2 s or more, the generation had by then
/// been passed over for another with the same members, so the member was never dropped.
#[test]
fn a_hung_disk_is_dropped_from_a_lane_that_is_opening_whatever_the_failure_timeout() {
    for timeout_ms in [100, 400, 1000, 2000, 3000, 10_000, 60_000] {
        let mut shape = Shape::of(&[3], 4, 4);
        shape.tuning.failure_timeout = Duration::from_millis(timeout_ms);
        let mut world = World::healthy(shape);
        let session = world.new_session(EAST);
        world.delay_syncs(NodeId(2), 3600 * SECOND);
        world.crash(NodeId(1));
        world.run_for(SECOND);
        world.start(NodeId(1));
        world.run_for(120 * SECOND);
        assert!(try_append(&mut world, session, &[0]).is_ok(), "{timeout_ms} ms: {}", world.status());
    }
}

/// BUG-365. Every attempt was given up before its participant had committed.
#[test]
fn an_atomic_append_is_decided_on_disks_that_take_a_second_and_a_half_to_sync() {
    let (mut world, session) = with_slow_disks(Duration::from_millis(1500));
    try_append(&mut world, session, &[0, 1]).unwrap();
}

/// BUG-365. A probe failed after a second, though every disk took longer.
#[test]
fn a_node_that_was_set_aside_is_taken_back_on_disks_that_take_a_second_and_a_half_to_sync() {
    let mut shape = Shape::of(&[4], 2, 2);
    shape.tuning.failure_timeout = 10 * SECOND;
    let mut world = World::healthy(shape);
    let (session, sick) = (world.new_session(EAST), world.replicas(EAST, Lane(0))[1]);
    let is_set_aside = |world: &World| world.status().nodes.iter().any(|node| node.set_aside);
    world.delay_syncs(sick, 25 * SECOND);
    try_append(&mut world, session, &[0]).unwrap();
    assert!(is_set_aside(&world));
    world.nodes_of(EAST).into_iter().for_each(|node| world.delay_syncs(node, SECOND * 3 / 2));
    world.run_for(120 * SECOND);
    assert!(!is_set_aside(&world), "{}", world.status());
}
