//! The log says why a lane moved or stalled, and the gauges say where a queue is.

use std::time::Duration;

use sennit_sim::{Fate, Shape, Transcript, World};
use sennit_wire::{AdminCommand, Lane, NodeId, Origin, Stream};

const EAST: Origin = Origin(0);
const CENTRAL: Origin = Origin(1);

/// The lines that the servers log while `act` runs, and for so many seconds afterwards.
fn log_of(world: &mut World, seconds: u64, act: impl FnOnce(&mut World)) -> Vec<String> {
    Transcript::begin(true);
    act(world);
    world.run_for(Duration::from_secs(seconds));
    let trace = Transcript::take().trace;
    Transcript::begin(false);
    trace
        .lines()
        .filter(|line| line.contains(" INFO ") || line.contains(" WARN "))
        .map(String::from)
        .collect()
}

fn count(log: &[String], parts: &[&str]) -> usize {
    log.iter().filter(|line| parts.iter().all(|part| line.contains(part))).count()
}

#[track_caller]
fn assert_logged(log: &[String], parts: &[&str]) {
    assert!(count(log, parts) > 0, "no line has {parts:?}: {log:#?}");
}

fn name_of(world: &World, node: NodeId) -> String {
    world.shape().cluster.nodes().find(|(_, it)| it.id == node).unwrap().1.name.clone()
}

#[test]
fn a_move_is_logged_with_its_reason_and_each_new_role() {
    let mut world = World::healthy(Shape::of(&[5], 2, 2));
    let head = world.replicas(EAST, Lane(0))[0];
    let log = log_of(&mut world, 3, |world| world.pause(head, Duration::from_secs(2)));
    assert_logged(&log, &["placing a lane", "lane=0", &format!("{} is silent", name_of(&world, head))]);
    // The new head is idle for a moment if it hears of the generation from a follower before it has the map.
    let changes = |roles| count(&log, &["changing role", "lane=0", roles]) > 0;
    let was_idle = changes(r#"role="idle" was="follower""#) && changes(r#"role="recovering" was="idle""#);
    assert!(changes(r#"role="recovering" was="follower""#) || was_idle, "{log:#?}");
    assert_logged(&log, &["changing role", "lane=0", r#"role="idle" was="head""#]);
    assert_logged(&log, &["leading", "lane=0", "its log has every committed record"]);

    let follower = world.replicas(EAST, Lane(1))[1];
    let log = log_of(&mut world, 3, |world| world.order(EAST, AdminCommand::Drain(follower)));
    assert_logged(&log, &["placing a lane", "lane=1", &format!("{} is draining", name_of(&world, follower))]);
}

#[test]
fn the_lane_that_holds_up_admission_is_named_and_the_log_does_not_flood() {
    let mut world = World::healthy(Shape::of(&[3, 3], 2, 2));
    let (session, late) = (world.new_session(CENTRAL), Stream { lane: Lane(1), origin: CENTRAL });
    let log = log_of(&mut world, 20, |world| {
        world.drop_messages(move |it| it.shipment().is_some_and(|shipment| shipment.stream == late));
        world.append(session, &[0]);
    });
    assert_logged(&log, &["WARN", "admission of central", "lane 1 has copied through"]);
    assert_logged(&log, &["WARN", "copying from central", "lane 1: "]);
    assert_eq!(count(&log, &["WARN", "admission of"]), 1, "{log:#?}");
    assert!(log.len() <= 20, "{log:#?}");

    let log = log_of(&mut world, 5, World::clear_filter);
    assert_logged(&log, &["no longer stalled", "admission of central"]);
}

#[test]
fn a_split_is_logged_and_a_healthy_cluster_says_nothing() {
    let mut world = World::healthy(Shape::of(&[3, 3, 3], 2, 2));
    let session = world.new_session(CENTRAL);
    world.run_for(Duration::from_secs(15));
    assert_eq!(log_of(&mut world, 5, |world| _ = world.append(session, &[0, 1])), [""; 0]);

    let log = log_of(&mut world, 20, |world| world.isolate(CENTRAL));
    assert_logged(&log, &["WARN", "copying from central"]);
    assert_logged(&log, &["pulling from a new source", r#"origin="central""#]);
}

#[test]
fn records_that_cannot_commit_show_in_their_lanes_queue_and_in_the_log() {
    let mut world = World::healthy(Shape::of(&[2], 2, 2));
    let (session, replicas) = (world.new_session(EAST), world.replicas(EAST, Lane(0)));
    let log = log_of(&mut world, 5, |world| {
        world.filter(|it| {
            if it.replication().is_some_and(|(lane, _)| lane == Lane(0)) { Fate::Lose } else { Fate::Deliver }
        });
        world.append(session, &[0]);
    });
    assert_logged(&log, &["WARN", r#"what="lane 0""#]);
    let queues: Vec<_> = replicas.iter().flat_map(|node| world.server(*node).unwrap().queues()).collect();
    let uncommitted = |lane| {
        queues.iter().find(|it| it.name == "uncommitted" && it.lane == Some(Lane(lane))).unwrap().items
    };
    assert!(uncommitted(0) > Some(0) && uncommitted(1) == Some(0), "{queues:#?}");

    let page = include_str!("../../../../docs/reference/metrics.md");
    queues
        .iter()
        .for_each(|it| assert!(page.contains(&format!("`{}`", it.name)), "{} is not documented", it.name));
}
