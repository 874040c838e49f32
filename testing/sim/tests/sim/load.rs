//! What keeps a busy region from making more work for itself.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use sennit_protocol::MAX_ATOMICS_UNDER_WAY;
use sennit_protocol::messages::{AtomicMessage, HeadMessage, ReplicationMessage, ToParticipant};
use sennit_sim::{Envelope, Party, Shape, World};
use sennit_wire::{AdminCommand, Lane, Origin, Request, Response};

const EAST: Origin = Origin(0);

#[test]
fn each_other_region_enters_a_lane_by_a_follower_of_its_own() {
    let mut world = World::healthy(Shape::of(&[3, 3, 3], 1, 1));
    let (local, replicas) = (world.nodes_of(EAST), world.replicas(EAST, Lane(0)));
    let entrances = Rc::new(RefCell::new(Vec::new()));
    let noted = entrances.clone();
    world.watch(move |envelope| {
        if let (Party::Node(from), Party::Node(to)) = (envelope.from, envelope.to)
            && !local.contains(&from)
            && local.contains(&to)
            && envelope.shipment().is_some_and(|it| it.stream.lane == Lane(0))
        {
            noted.borrow_mut().push(to);
        }
    });
    for origin in [1, 2].map(Origin) {
        let session = world.new_session(origin);
        world.append(session, &[0]);
    }
    world.run_for(Duration::from_secs(1));

    let mut entrances = entrances.take();
    entrances.sort_by_key(|node| replicas.iter().position(|replica| replica == node));
    entrances.dedup();
    assert_eq!(entrances, replicas[1..]);
    world.finish();
}

#[test]
fn a_follower_that_is_only_slow_is_sent_nothing_twice() {
    for gap_ms in [20, 150, 600] {
        let mut world = World::healthy(Shape::of(&[3], 1, 1));
        let (session, follower) = (world.new_session(EAST), world.replicas(EAST, Lane(0))[1]);
        let nudges = world
            .count_messages(|it| matches!(it.replication(), Some((_, ReplicationMessage::AckProbe(..)))));
        world.watch(|it| assert!(!matches!(it.replication(), Some((_, ReplicationMessage::CatchUp(..))))));
        world.delay_messages(Duration::from_millis(250), move |it| {
            it.to == Party::Node(follower) && it.replication().is_some()
        });
        for _ in 0..2000 / gap_ms {
            world.append(session, &[0]);
            world.run_for(Duration::from_millis(gap_ms));
        }
        world.run_for(Duration::from_secs(1));
        assert!(nudges.count() > 0);
        world.finish();
    }
}

#[test]
fn a_client_that_hears_of_a_move_before_the_head_does_waits_for_no_timeout() {
    let mut world = World::healthy(Shape::of(&[4], 4, 4));
    let leader = world.leader(EAST).unwrap();
    let mut lanes = (0..4).map(|lane| (lane, world.replicas(EAST, Lane(lane))));
    let (lane, replicas) =
        lanes.find(|(_, replicas)| replicas[0] != leader && replicas[1] != leader).unwrap();
    let (session, head) = (world.new_session(EAST), replicas[0]);
    world.delay_messages(Duration::from_millis(20), move |it| {
        it.to == Party::Node(head) && it.control().is_some()
    });
    let began = world.now();
    while world.replicas(EAST, Lane(lane)).contains(&replicas[1]) {
        world.order(EAST, AdminCommand::Drain(replicas[1]));
        let (append, sent) = (world.append(session, &[lane.into()]), world.now());
        world.await_append(append).unwrap();
        assert!(world.now() - sent < Duration::from_millis(100), "it waited {:?}", world.now() - sent);
        assert!(world.now() - began < Duration::from_secs(30), "the lane was never moved");
    }
    world.finish();
}

#[test]
fn a_crowded_head_asks_for_less_and_loses_nothing() {
    let mut world = World::healthy(Shape::of(&[3], 2, 2));
    let asked = world.count_messages(|it| matches!(it.response(), Some(Response::Crowded { .. })));
    world.delay_messages(Duration::from_millis(10), |it| it.peer().is_some());
    // A client has about 1,000 in flight at most. One of the two lanes decides for over half of the clients, and so
    // gets nearly half as much again as it has room for.
    let clients = 3 * MAX_ATOMICS_UNDER_WAY / 1000 - 1;
    let sessions: Vec<_> = (0..clients).map(|_| world.new_session(EAST)).collect();
    world.run_for(Duration::from_millis(100));
    // The first burst opens the clients' windows.
    for _ in 0..2 {
        let appends: Vec<_> =
            (0..1000 * clients).map(|turn| world.append(sessions[turn % clients], &[0, 1])).collect();
        appends.into_iter().for_each(|append| _ = world.await_append(append).unwrap());
    }
    assert!(asked.count() > 0);
    world.finish();
}

#[test]
fn many_clients_share_a_record_in_each_beat() {
    let mut world = World::healthy(Shape::of(&[3], 1, 1));
    let follower = Party::Node(world.replicas(EAST, Lane(0))[1]);
    let sessions = [(); 40].map(|()| world.new_session(EAST));
    world.run_for(Duration::from_millis(100));
    let records = world.count_messages(move |it| {
        it.to == follower && matches!(it.replication(), Some((_, ReplicationMessage::Replicate(..))))
    });
    let beats = 100;
    for turn in 0..80 * beats {
        world.append(sessions[turn % sessions.len()], &[0]);
        world.run_for(world.shape().tuning.round / 80);
    }
    assert!((beats..beats * 3 / 2).contains(&records.count()), "{} records", records.count());
    world.finish();
}

#[test]
fn busy_clients_send_once_in_each_beat_and_just_in_time_for_it() {
    // However long the way to the head, an append waits for one beat and a margin.
    for delay in [0, 1, 2, 3].map(Duration::from_millis) {
        let mut world = World::healthy(Shape::of(&[3], 1, 1));
        let (beat, sessions) = (world.shape().tuning.round, [(); 10].map(|()| world.new_session(EAST)));
        world.run_for(Duration::from_millis(100));
        world.delay_messages(delay, |it| it.request().is_some());
        let load = |world: &mut World, beats| {
            for _ in 0..8 * beats {
                sessions.iter().for_each(|session| _ = world.append(*session, &[0]));
                world.run_for(beat / 8);
            }
        };
        load(&mut world, 20);
        let batches = world.count_messages(|it| matches!(it.request(), Some(Request::Append(_))));
        let early = world.count_messages(move |it| {
            matches!(it.response(), Some(Response::Receipt { timing: told, .. })
                if told.is_none_or(|told| Duration::from_micros(told.waited_us.into()) > beat / 2))
        });
        load(&mut world, 50);
        assert!((490..=510).contains(&batches.count()), "{} batches", batches.count());
        assert!(early.count() <= 10, "{} batches waited for half of a beat", early.count());
        world.clear_filter();
        world.finish();
    }
}

#[test]
fn a_client_that_waits_for_each_answer_never_waits_for_a_beat() {
    let mut world = World::healthy(Shape::of(&[3], 1, 1));
    let (session, head) = (world.new_session(EAST), world.replicas(EAST, Lane(0))[0]);
    for _ in 0..200 {
        let append = world.append(session, &[0]);
        world.await_append(append).unwrap();
        assert!(!world.server(head).unwrap().is_batching());
    }
    world.finish();
}

#[test]
fn a_node_shares_its_lanes_with_many_others() {
    let world = World::healthy(Shape::of(&[12], 48, 48));
    for node in world.nodes_of(EAST) {
        let rosters = (0..48).map(|lane| world.replicas(EAST, Lane(lane)));
        let partners: BTreeSet<_> = rosters.filter(|roster| roster.contains(&node)).flatten().collect();
        assert!(partners.len() > 8, "{node} works with only {partners:?}");
    }
    world.finish();
}

#[test]
fn a_short_absence_copies_no_history() {
    let mut world = World::healthy(Shape::of(&[4], 1, 1));
    let (session, before) = (world.new_session(EAST), world.replicas(EAST, Lane(0)));
    let append = |world: &mut World| {
        for _ in 0..1500 {
            let append = world.append(session, &[0]);
            world.await_append(append).unwrap();
        }
    };
    append(&mut world);
    let copies = world.count_messages(Envelope::is_backfill);
    world.crash(before[2]);
    world.run_until("a stand-in", |world| !world.replicas(EAST, Lane(0)).contains(&before[2]));
    append(&mut world);
    world.run_for(Duration::from_secs(60));
    world.start(before[2]);
    world.await_health();
    assert_eq!(copies.count(), 0);
    world.finish();
}

/// The steps of atomic agreement that a message carries.
fn steps(envelope: &Envelope) -> Vec<AtomicMessage> {
    match envelope.to_head() {
        Some((_, HeadMessage::ClockUpdate { steps, .. })) => steps.iter().collect(),
        _ => Vec::new(),
    }
}

#[test]
fn an_attempt_is_not_given_up_for_a_lane_that_is_only_slow() {
    let mut world = World::healthy(Shape::of(&[3], 3, 3));
    let session = world.new_session(EAST);
    let probes = world.count_messages(|it| {
        steps(it).iter().any(|step| matches!(step, AtomicMessage::ToParticipant(ToParticipant::Probe)))
    });
    for delay in (0..300).step_by(2).map(Duration::from_millis) {
        world.delay_messages(delay, |it| !steps(it).is_empty());
        world.append(session, &[0, 1, 2]);
        world.run_for(Duration::from_millis(20));
    }
    assert_eq!(probes.count(), 0, "a lane was taken for dead");
    world.clear_filter();
    world.finish();
}
