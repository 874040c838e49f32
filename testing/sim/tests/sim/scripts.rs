//! Bugs that seeds found, pinned as scripts. A seed's schedule changes with the code; these do not.

use std::time::Duration;

use sennit::{Start, Until};
use sennit_protocol::Channel;
use sennit_protocol::messages::{ControlMessage, HeadMessage};
use sennit_sim::{Death, Message, Party, Shape, World};
use sennit_wire::{AdminCommand, Lane, NodeId, Origin, Request, Stream};

const EAST: Origin = Origin(0);
const CENTRAL: Origin = Origin(1);

#[test]
fn a_read_to_the_end_has_a_remote_atomic_entry_that_was_delivered_on_its_other_shard() {
    let mut world = World::healthy(Shape::plain(2));
    let (writer, reader) = (world.new_session(CENTRAL), world.new_session(EAST));
    let tail = world.read(reader, &[0], Start::Oldest, Until::Forever);

    // East's lane 1 hears of each admission late.
    let east = world.nodes_of(EAST);
    let (opener, head) = (world.replicas(EAST, Lane(3))[0], world.replicas(EAST, Lane(1))[0]);
    assert_ne!(opener, head);
    world.delay_messages(Duration::from_millis(200), move |it| {
        east.iter().any(|node| it.to == Party::Node(*node))
            && matches!(it.to_head(), Some((Lane(1), HeadMessage::ClockUpdate { .. })))
    });
    let append = world.append(writer, &[0, 1]);
    world.run_until("the delivery", |world| world.reading(tail).delivered == [append]);

    assert_eq!(world.replay(EAST, &[1]), [append]);
    world.finish();
}

#[test]
fn a_read_to_the_end_goes_on_while_the_epoch_lane_does_not_answer() {
    let mut world = World::healthy(Shape::plain(2));
    let writer = world.new_session(CENTRAL);
    let append = world.append(writer, &[0, 1]);
    world.await_append(append).unwrap();
    world.await_health();

    world.drop_messages(|it| matches!(it.request(), Some(Request::End { lane: Lane(3), .. })));
    assert_eq!(world.replay(EAST, &[1]), [append]);
    world.finish();
}

#[test]
fn a_key_is_appended_once_even_by_a_client_that_is_behind_its_date() {
    let mut shape = Shape::plain(1);
    (shape.tuning.remembered, shape.tuning.key_window) = (1, Duration::from_secs(1));
    let mut world = World::healthy(shape);
    let (ahead, behind) = (world.new_session(EAST), world.new_session(EAST));
    world.run_for(Duration::from_millis(100));

    // Only lane 1 has the key's date, and lane 2 does not hear of its epoch, nor get the first attempt.
    world.drop_messages(|it| matches!(it.to_head(), Some((Lane(2), _))));
    for _ in 0..2 {
        let append = world.append(ahead, &[1]);
        world.await_append(append).unwrap();
        world.run_for(Duration::from_millis(20));
    }
    let key = world.new_key_in(ahead, Lane(2));
    let keyed = world.append_under(ahead, key, &[2]);
    world.pause_client(world.client_of(ahead));
    world.repeat_keyed(behind, keyed);
    world.run_for(Duration::from_millis(20));
    world.clear_filter();
    world.await_keyed(keyed).unwrap();

    let key = world.new_key_in(behind, Lane(2));
    let other = world.append_under(behind, key, &[2]);
    world.await_keyed(other).unwrap();
    // The first attempt is sent only once the key has expired.
    world.run_for(Duration::from_secs(2));
    world.resume_client(world.client_of(ahead));
    world.run_for(Duration::from_secs(2));
    world.repeat_keyed(ahead, keyed);
    world.await_keyed(keyed).unwrap_err();
    assert_eq!(world.replay(EAST, &[2]), [keyed, other]);
    world.finish();
}

#[test]
fn a_client_follows_a_controller_that_is_formed_after_its_founder_lost_its_disk() {
    for seed in 0..8 {
        let mut world = World::new(Shape::plain(1), seed);
        world.await_health();
        let (session, founder) = (world.new_session(EAST), NodeId(0));
        for wiped in [false, true] {
            world.nodes_of(EAST).into_iter().for_each(|node| world.kill(node, Death::PowerLoss));
            if wiped {
                world.wipe(founder);
                world.clear_filter();
            } else {
                // Only the founder and the client hear of the new controller.
                world.drop_messages(|it| {
                    matches!(it.control(), Some(ControlMessage::Map(..) | ControlMessage::Raft(..)))
                });
            }
            world.nodes_of(EAST).into_iter().for_each(|node| world.start(node));
            world.run_for(Duration::from_secs(4));
        }
        let head = world.replicas(EAST, Lane(0))[0];
        world.crash(head);
        let append = world.append(session, &[0]);
        world.await_append(append).unwrap();
        world.finish();
    }
}

#[test]
fn records_that_are_only_slow_are_taken_when_they_come() {
    let mut world = World::healthy(Shape::plain(2));
    world.delay_messages(
        Duration::from_millis(900),
        |it| matches!(&it.message, Message::Peer(message) if message.channel() == Channel::Bulk),
    );
    let writer = world.new_session(CENTRAL);
    let append = world.append(writer, &[0]);
    world.await_append(append).unwrap();
    world.await_health();
    assert_eq!(world.replay(EAST, &[0]), [append]);
    world.finish();
}

#[test]
fn readers_asking_for_the_end_do_not_starve_a_lane_whose_disks_are_full() {
    let mut world = World::healthy(Shape::plain(1));
    let (session, reserve_bytes) = (world.new_session(EAST), world.shape().storage.reserve_bytes);
    world.nodes_of(EAST).into_iter().for_each(|node| world.fill_disk(node, Some(reserve_bytes)));
    world.run_for(Duration::from_secs(2));

    let mut append = None;
    for beat in 0..30 {
        world.read(session, &[0], Start::Oldest, Until::End);
        append = append.or_else(|| (beat == 1).then(|| world.append(session, &[0])));
        world.run_for(Duration::from_millis(10));
    }
    assert!(world.result(append.unwrap()).is_some_and(|result| result.unwrap_err().is_definite()));
    world.finish();
}

#[test]
fn new_members_copy_admitted_entries_from_a_former_one_when_the_origin_is_gone() {
    let mut shape = Shape::of(&[4, 3], 1, 1);
    shape.tuning.replicas = 2;
    let mut world = World::healthy(shape);
    let writer = world.new_session(CENTRAL);
    let append = world.append(writer, &[0]);
    world.await_append(append).unwrap();
    world.await_health();
    world.destroy_region(CENTRAL);

    // Both members are replaced before either newcomer has copied anything.
    world.drop_messages(|it| it.shipping().is_some());
    let old = world.replicas(EAST, Lane(0));
    for node in &old {
        world.crash(*node);
        world.run_for(Duration::from_secs(3));
    }
    assert!(world.replicas(EAST, Lane(0)).iter().all(|node| !old.contains(node)));
    world.clear_filter();
    old.into_iter().for_each(|node| world.start(node));
    assert_eq!(world.replay(EAST, &[0]), [append]);
    world.finish();
}

#[test]
fn retention_goes_on_past_what_a_retired_region_shipped_only_in_part() {
    let mut shape = Shape::plain(2);
    shape.storage.retain_bytes = Some(128 << 10);
    let mut world = World::healthy(shape);
    let (local, remote) = (world.new_session(EAST), world.new_session(CENTRAL));
    world.run_for(Duration::from_secs(1));
    world.drop_messages(|it| it.shipment().is_some_and(|it| it.stream.lane == Lane(1)));
    world.append(remote, &[0]);
    world.run_for(Duration::from_millis(300));
    world.destroy_region(CENTRAL);
    world.clear_filter();
    world.order(EAST, AdminCommand::Retire(CENTRAL));

    for _ in 0..20 {
        let append = world.append_sized(local, &[0], 50_000);
        world.await_append(append).unwrap();
    }
    world.outwait(|world| {
        (world.disk(NodeId(0)).used_bytes() > 400_000).then(|| "the disk is as full".into())
    });
    world.finish();
}

#[test]
fn damage_to_what_a_retired_region_shipped_only_in_part_fails_no_read() {
    let mut world = World::healthy(Shape::plain(2));
    let (writer, reader) = (world.new_session(CENTRAL), world.new_session(EAST));
    let admitted = world.append(writer, &[0]);
    world.await_append(admitted).unwrap();
    world.await_health();

    // Without lane 1, east admits no more of lane 0.
    world.drop_messages(|it| it.shipment().is_some_and(|it| it.stream.lane == Lane(1)));
    for bytes in [500_000, 100, 100] {
        let append = world.append_sized(writer, &[0], bytes);
        world.await_append(append).unwrap();
        world.run_for(Duration::from_millis(300));
    }
    world.destroy_region(CENTRAL);
    world.clear_filter();
    world.order(EAST, AdminCommand::Retire(CENTRAL));
    world.run_for(Duration::from_secs(2));

    // The large entry is most of each log.
    let east = world.nodes_of(EAST);
    for node in &east {
        world.crash(*node);
        world.damage_middle_of_log(*node);
    }
    east.iter().for_each(|node| world.start(*node));

    let tail = world.read(reader, &[0], Start::Oldest, Until::Forever);
    world.run_until("the delivery", |world| world.reading(tail).delivered == [admitted]);
    world.run_for(Duration::from_millis(500));
    let problems = world.status().problems;

    // The reader waits at the gap. A replica that stops serving sends it on, by what it knows of the next record.
    east.iter().for_each(|node| world.pause(*node, Duration::from_secs(1)));
    world.run_for(Duration::from_secs(3));
    let stream = Stream { lane: Lane(0), origin: CENTRAL };
    for node in &east {
        assert_eq!(world.server(*node).unwrap().store().gaps(stream).count(), 1);
    }
    let local = world.append(reader, &[0]);
    world.run_until("the delivery", |world| world.reading(tail).delivered == [admitted, local]);
    assert_eq!(world.replay(EAST, &[0]), [admitted, local]);
    assert_eq!(problems, [""; 0]);
    world.finish();
}
