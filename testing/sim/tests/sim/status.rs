//! What `status` and the metrics say of lag. The world holds every status to the truth, ten times a second.

use std::time::Duration;

use sennit::status::{Lag, Stage};
use sennit::{Start, Until};
use sennit_protocol::messages::{HistoryMessage, Message};
use sennit_sim::{Death, Envelope, Party, Shape, World};
use sennit_wire::{AdminCommand, Lane, NodeId, Origin, Stream};

const EAST: Origin = Origin(0);
const CENTRAL: Origin = Origin(1);
const FAR: Origin = Origin(2);

fn watched(shape: Shape) -> World {
    let mut world = World::healthy(shape);
    world.watch_status();
    world
}

fn append(world: &mut World, shard: u32) {
    let session = world.new_session(EAST);
    let append = world.append(session, &[shard]);
    world.await_append(append).unwrap();
}

fn lag_to(world: &World, to: &str) -> Lag {
    world.status().lag.into_iter().find(|lag| lag.from == "east" && lag.to == to).unwrap()
}

/// What east's nodes export as `sennit_lag_seconds`, at its highest.
fn exported_lag_ms(world: &World, to: Origin) -> u64 {
    let reports = world.nodes_of(EAST).into_iter().filter_map(|node| Some(world.server(node)?.report()));
    reports.map(|report| report.lag_ms(to)).max().unwrap()
}

#[track_caller]
fn assert_lag_to_central(world: &World, expected: Duration) {
    let (lag, expected_ms) = (lag_to(world, "central"), expected.as_millis() as u64);
    let allowed = expected_ms - 150..=expected_ms * 21 / 20 + 150;
    assert!(!lag.estimated && allowed.contains(&lag.lag_ms), "{lag:?} is not {expected:?}");
    assert!(allowed.contains(&exported_lag_ms(world, CENTRAL)), "{}", exported_lag_ms(world, CENTRAL));
}

#[track_caller]
fn assert_lag_ends(mut world: World) {
    world.mend_all();
    world.await_health();
    world.run_for(Duration::from_secs(1));
    assert!(world.status().healthy, "{}", world.status());
    assert_eq!((lag_to(&world, "central").lag_ms, exported_lag_ms(&world, CENTRAL)), (0, 0));
    world.finish();
}

/// BUG-3600.
#[test]
fn a_wrong_clock_is_not_lag() {
    for (place, by_ms) in (0..3).flat_map(|place| [120_000, 3_600_000].map(|by_ms| (place, by_ms))) {
        let mut world = World::healthy(Shape::plain(2));
        world.jump_wall_clock(world.nodes_of(EAST)[place], by_ms);
        world.run_for(Duration::from_secs(10));
        append(&mut world, 0);
        assert!(!lag_to(&world, "central").caught_up);
        assert!(world.status().healthy, "{}", world.status());
        world.await_health();

        world.isolate(CENTRAL);
        append(&mut world, 0);
        world.run_for(Duration::from_secs(3));
        assert_lag_to_central(&world, Duration::from_secs(3));
        assert_lag_ends(world);
    }
}

/// BUG-3600. Records keep the time that the clocks had reached, until the true time passes it.
#[test]
fn clocks_that_were_fast_hide_no_lag() {
    let mut world = World::healthy(Shape::plain(2));
    for by_ms in [240_000, -240_000] {
        world.nodes_of(EAST).into_iter().for_each(|node| world.jump_wall_clock(node, by_ms));
        append(&mut world, 0);
        world.run_for(Duration::from_secs(10));
    }
    world.isolate(CENTRAL);
    append(&mut world, 0);
    world.run_for(Duration::from_secs(20));
    assert_lag_to_central(&world, Duration::from_secs(20));
    assert_lag_ends(world);
}

/// BUG-3600. No clock can say how long the nodes were down.
#[test]
fn a_restart_after_a_fast_clock_hides_no_backlog() {
    let mut world = World::healthy(Shape::plain(2));
    let nodes = world.nodes_of(EAST);
    nodes.iter().for_each(|node| world.jump_wall_clock(*node, 240_000));
    world.drop_messages(|it| it.shipment().is_some());
    append(&mut world, 0);
    world.run_for(Duration::from_secs(10));
    nodes.iter().for_each(|node| world.crash(*node));
    nodes.iter().for_each(|node| world.jump_wall_clock(*node, -240_000));
    nodes.iter().for_each(|node| world.start(*node));
    for _ in 0..80 {
        world.run_for(Duration::from_millis(100));
        assert!(!world.status().healthy, "{}", world.status());
    }
    world.clear_filter();
    assert_lag_ends(world);
}

/// BUG-3600.
#[test]
fn a_replica_that_rejoins_after_a_fast_clock_hides_no_backlog() {
    let mut world = World::healthy(Shape::plain(2));
    let mut nodes = world.nodes_of(EAST);
    let absent = nodes.pop().unwrap();
    world.pause(absent, Duration::from_secs(60));
    world.run_for(Duration::from_secs(3));
    nodes.iter().for_each(|node| world.jump_wall_clock(*node, 240_000));
    world.drop_messages(|it| it.shipment().is_some() && matches!(it.to, Party::Node(NodeId(3..))));
    append(&mut world, 0);
    world.run_for(Duration::from_secs(10));
    nodes.iter().for_each(|node| world.crash(*node));
    nodes.iter().for_each(|node| world.jump_wall_clock(*node, -240_000));
    nodes.iter().for_each(|node| world.start(*node));
    world.resume(absent);
    for _ in 0..150 {
        world.run_for(Duration::from_millis(100));
        assert!(!world.status().healthy, "{}", world.status());
    }
    world.clear_filter();
    assert_lag_ends(world);
}

#[test]
fn on_a_quiet_lane_lag_is_the_age_of_the_one_missing_entry() {
    let mut world = watched(Shape::plain(2));
    append(&mut world, 0);
    world.run_for(Duration::from_secs(20));
    world.isolate(CENTRAL);
    world.run_for(Duration::from_secs(5));
    assert_eq!((lag_to(&world, "central").lag_ms, exported_lag_ms(&world, CENTRAL)), (0, 0));

    append(&mut world, 0);
    world.run_for(Duration::from_secs(3));
    assert_lag_to_central(&world, Duration::from_secs(3));
    world.run_for(Duration::from_secs(27));
    assert_lag_to_central(&world, Duration::from_secs(30));
    assert_eq!(lag_to(&world, "central").entries, 1);
    assert_lag_ends(world);
}

#[test]
fn on_a_busy_lane_lag_outlasts_failovers_wipes_and_a_power_cut() {
    let mut world = watched(Shape::of(&[4, 3], 2, 2));
    append(&mut world, 0);
    world.run_for(Duration::from_secs(2));
    world.isolate(CENTRAL);
    let (began, session) = (world.now(), world.new_session(EAST));
    for _ in 0..500 {
        world.append(session, &[0]);
        world.run_for(Duration::from_millis(20));
    }
    for node in world.replicas(EAST, Lane(0)) {
        world.wipe(node);
        world.start(node);
        world.run_for(Duration::from_secs(3));
        assert_lag_to_central(&world, world.now() - began);
    }
    let nodes = world.nodes_of(EAST);
    nodes.iter().for_each(|node| world.kill(*node, Death::PowerLoss));
    nodes.iter().for_each(|node| world.start(*node));
    world.run_for(Duration::from_secs(3));
    assert_lag_to_central(&world, world.now() - began);
    assert_lag_ends(world);
}

#[test]
fn entries_that_went_through_a_relay_are_not_lag() {
    let mut world = watched(Shape::plain(3));
    for (east, far) in world
        .nodes_of(EAST)
        .into_iter()
        .flat_map(|east| {
            world.nodes_of(FAR).into_iter().map(move |far| (Party::Node(east), Party::Node(far)))
        })
        .collect::<Vec<_>>()
    {
        [(east, far), (far, east)].into_iter().for_each(|(from, to)| world.cut(from, to));
    }
    world.run_for(Duration::from_secs(2));
    append(&mut world, 0);
    world.run_for(Duration::from_secs(5));
    assert_eq!((lag_to(&world, "far").lag_ms, exported_lag_ms(&world, FAR)), (0, 0));
    assert_lag_ends(world);
}

/// BUG-4790. East marks the order in which it admitted the others' entries, and central needs that for its backup.
#[test]
fn a_mark_of_order_is_lag_though_readers_lack_nothing() {
    let mut world = watched(Shape::plain(3));
    append(&mut world, 0);
    world.run_for(Duration::from_secs(2));
    let central = Vec::from_iter(world.nodes_of(CENTRAL).into_iter().map(Party::Node));
    for region in [CENTRAL, FAR] {
        let session = world.new_session(region);
        let append = world.append(session, &[0]);
        world.await_append(append).unwrap();
    }
    world.run_for(Duration::from_millis(400));
    assert_eq!(lag_to(&world, "central").lag_ms, 0);
    world.drop_messages(move |it| it.shipment().is_some() && central.contains(&it.to));
    world.run_for(Duration::from_secs(2));

    let readers = [EAST, CENTRAL].map(|region| {
        let session = world.new_session(region);
        world.read(session, &[0], Start::Oldest, Until::End)
    });
    world.run_for(Duration::from_millis(200));
    assert_eq!(readers.map(|reader| world.reading(reader).delivered.len()), [3, 3]);
    let lag = lag_to(&world, "central");
    assert!(!lag.estimated && lag.lag_ms > 1000 && lag.entries == 0, "{lag:?}");

    let newest_entry = |lane| {
        let head = world.server(world.replicas(EAST, lane)[0]).unwrap();
        head.report().replicas.iter().find(|it| it.lane == lane).unwrap().tip.newest_entry
    };
    let layout = world.layout();
    assert!(layout.data_lanes().all(|lane| newest_entry(lane) < newest_entry(layout.epoch_lane())));
    world.clear_filter();
    assert_lag_ends(world);
}

#[test]
fn a_region_that_answers_and_gets_no_entries_is_not_healthy() {
    let mut world = watched(Shape::plain(2));
    let central = Vec::from_iter(world.nodes_of(CENTRAL).into_iter().map(Party::Node));
    world.drop_messages(move |it| it.shipment().is_some() && central.contains(&it.to));
    append(&mut world, 0);
    world.run_for(Duration::from_secs(8));
    assert_lag_to_central(&world, Duration::from_secs(8));
    assert!(
        world.status().problems.iter().any(|it| it.contains("central lacks entries")),
        "{}",
        world.status()
    );
    world.clear_filter();
    assert_lag_ends(world);
}

#[test]
fn lag_from_a_region_that_gives_no_report_is_shown_as_unknown() {
    let mut world = watched(Shape::plain(2));
    world.nodes_of(EAST).into_iter().for_each(|node| world.crash(node));
    world.run_for(Duration::from_secs(3));
    assert!(lag_to(&world, "central").estimated && world.status().to_string().contains("unknown"));
    world.finish();
}

#[test]
fn a_node_that_died_before_it_joined_can_be_forgotten() {
    let mut world = watched(Shape::plain(1));
    let node = world.add_node(EAST).unwrap();
    world.destroy(node);
    world.run_for(Duration::from_secs(1));
    assert_eq!(world.status().problems, ["east-spare is down"]);
    world.order(EAST, AdminCommand::Forget(node));
    world.run_for(Duration::from_secs(1));
    assert!(world.status().healthy, "{}", world.status());
    world.finish();
}

#[test]
fn a_lane_that_cannot_commit_and_cannot_fail_over_is_not_healthy() {
    let mut shape = Shape::plain(1);
    shape.tuning.min_replicas = 3;
    let mut world = watched(shape);
    world.drop_messages(|it| it.replication().is_some_and(|(lane, _)| lane == Lane(0)));
    world.run_for(Duration::from_secs(5));
    assert!(world.status().problems[0].starts_with("east's lane 0 is waiting"), "{}", world.status());
    world.clear_filter();
    world.await_health();

    world.nodes_of(EAST).into_iter().for_each(|node| world.slow_disk(node, Duration::from_secs(60)));
    let session = world.new_session(EAST);
    world.append(session, &[0]);
    world.run_for(Duration::from_secs(3));
    assert!(world.status().to_string().contains("has yet to be synced"), "{}", world.status());
    world.finish();
}

#[test]
fn a_move_for_balance_leaves_no_range_looking_short() {
    let mut world = watched(Shape::of(&[4], 8, 8));
    let node = world.nodes_of(EAST)[0];
    world.order(EAST, AdminCommand::Drain(node));
    let name = world.status().nodes.remove(0).name;
    world.run_until("the drain", |world| world.status().is_drained(&name));
    world.run_for(Duration::from_secs(2));

    world.order(EAST, AdminCommand::Enlist(node));
    let mut looks_during_moves = 0;
    for _ in 0..5000 {
        world.run_for(Duration::from_millis(2));
        let status = world.status();
        assert!(status.healthy || status.may_be_moving_lanes(), "{status}");
        looks_during_moves += usize::from(!status.healthy);
    }
    assert!(looks_during_moves > 0 && world.status().healthy);
    world.finish();
}

/// A range has a fourth copy, and the node that releases it can tell nobody. `status` can still reach that node.
#[test]
fn a_drain_does_not_count_a_copy_that_a_node_released_as_it_was_cut_off() {
    let stream = Stream { lane: Lane(0), origin: EAST };
    let holders = |world: &World| {
        let holds = |node: &NodeId| world.server(*node).is_some_and(|it| it.store().holds(stream, 1..=1));
        Vec::from_iter(world.nodes_of(EAST).into_iter().filter(holds))
    };
    let mut shape = Shape::of(&[9], 1, 1);
    shape.tuning.repair_after = Duration::ZERO;
    let mut world = watched(shape);
    append(&mut world, 0);
    let former = world.replicas(EAST, Lane(0));
    former.iter().for_each(|node| world.order(EAST, AdminCommand::Drain(*node)));
    world.run_until("new members", |it| !it.replicas(EAST, Lane(0)).iter().any(|it| former.contains(it)));
    former.iter().for_each(|node| world.order(EAST, AdminCommand::Enlist(*node)));
    world.await_health();

    // Releases wait until every node has heard of the fourth copy.
    world.drop_messages(|it| matches!(it.peer(), Some(Message::History(HistoryMessage::Vouch(..)))));
    world.crash(former[0]);
    world.run_until("a repair", |it| holders(it).len() == 3);
    world.start(former[0]);
    world.run_for(Duration::from_secs(3));
    let before = holders(&world);
    assert_eq!(before.len(), 4);
    world.drop_messages(|it| matches!(it.peer(), Some(Message::History(HistoryMessage::Inventory(..)))));
    world.run_until("a release", |it| holders(it).len() == 3);
    let left = holders(&world);
    let releaser = before.into_iter().find(|node| !left.contains(node)).unwrap();
    world.drop_messages(move |it| it.peer().is_some() && [it.from, it.to].contains(&Party::Node(releaser)));

    let needed = left.into_iter().find(|node| former.contains(node)).unwrap();
    let name = world.status().nodes.remove(needed.0.into()).name;
    world.order(EAST, AdminCommand::Drain(needed));
    if !world.run_at_most(Duration::from_secs(4), |it| it.status().is_drained(&name)) {
        world.clear_filter();
        world.run_until("the drain", |it| it.status().is_drained(&name));
    }
    assert_eq!(holders(&world).into_iter().filter(|node| *node != needed).count(), 3);
    world.finish();
}

#[test]
fn a_lag_is_put_down_to_its_stage_its_lane_and_its_nodes() {
    for stage in [Stage::Closing, Stage::Shipping, Stage::Copying, Stage::Admitting] {
        let mut world = World::healthy(Shape::of(&[3, 3], 2, 2));
        let (session, lane) = (world.new_session(EAST), Lane(1));
        let (there, here) = (world.replicas(EAST, lane), world.replicas(CENTRAL, lane));
        let is_shipped =
            move |it: &Envelope| it.shipment().is_some_and(|it| it.stream == Stream { lane, origin: EAST });
        let (gateway, next) = (here[1], here[2]);
        let epoch_head = world.replicas(CENTRAL, Lane(2))[0];
        match stage {
            Stage::Closing => {
                let east = Vec::from_iter(there.iter().copied().map(Party::Node));
                world.drop_messages(move |it| {
                    east.contains(&it.to) && it.to_head().is_some_and(|it| it.0 == lane)
                });
            }
            Stage::Shipping => world.drop_messages(is_shipped),
            Stage::Copying => world.drop_messages(move |it| is_shipped(it) && it.to == Party::Node(next)),
            Stage::Admitting => world.drop_messages(move |it| {
                it.to == Party::Node(epoch_head) && it.to_head().is_some_and(|it| it.0 == Lane(2))
            }),
        }
        for turn in 0..300 {
            world.append(session, &[turn % 2]);
            world.run_for(Duration::from_millis(6));
        }
        let status = world.status();
        println!("{status}");
        let holdup = lag_to(&world, "central").holdup.unwrap_or_else(|| panic!("{stage:?}\n{status}"));
        let (lane, node) = match stage {
            Stage::Closing => (1, there[0]),
            Stage::Shipping => (1, gateway),
            Stage::Copying => (1, next),
            Stage::Admitting => (2, epoch_head),
        };
        let name = &status.nodes[usize::from(node.0)].name;
        assert_eq!((holdup.stage, holdup.lane, &holdup.node), (stage, lane, name), "{status}");
        assert_eq!(holdup.source.is_some(), matches!(stage, Stage::Shipping | Stage::Copying), "{status}");
        assert!(holdup.stage_ms > 1000 && status.to_string().contains(&holdup.to_string()), "{status}");
    }
}
