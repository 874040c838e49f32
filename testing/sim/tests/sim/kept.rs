//! Retention and admission across regions: what a region admits stays on its disks, and no more than it must keep.

use std::time::Duration;

use sennit_protocol::messages::{AtomicMessage, HeadMessage, ToParticipant};
use sennit_sim::{Envelope, Fate, Party, Shape, World};
use sennit_wire::{Epoch, Lane, NodeId, Origin, Stream};

const EAST: Origin = Origin(0);
const CENTRAL: Origin = Origin(1);
const AMPLE: Duration = Duration::from_secs(3);

fn held_bytes(world: &World, node: NodeId) -> u64 {
    let (store, cluster) = (world.server(node).unwrap().store(), &world.shape().cluster);
    let streams = cluster
        .layout()
        .all_lanes()
        .flat_map(|lane| cluster.origins().map(move |origin| Stream { lane, origin }));
    streams.map(|stream| store.held_bytes(stream)).sum()
}

#[test]
fn a_backlog_that_one_admission_brought_is_trimmed_in_part() {
    const RETAIN_BYTES: u64 = 256 << 10;
    let mut shape = Shape::plain(3);
    shape.storage.retain_bytes = Some(RETAIN_BYTES);
    let (mut world, node) = (World::healthy(shape), NodeId(0));
    // With its copies of the epoch lanes held back, east admits all the rest at once.
    let (east, epoch_lane) = (world.nodes_of(EAST), world.shape().cluster.layout().epoch_lane());
    world.drop_messages(move |it| {
        east.iter().any(|node| it.to == Party::Node(*node))
            && it.shipment().is_some_and(|it| it.stream.lane == epoch_lane)
    });
    let sessions = [CENTRAL, Origin(2)].map(|region| world.new_session(region));
    for number in 0..100 {
        sessions.iter().for_each(|session| _ = world.append_sized(*session, &[number % 3], 4000));
        world.run_for(Duration::from_millis(2));
    }
    world.run_for(AMPLE);
    assert!(held_bytes(&world, node) > 3 * RETAIN_BYTES);

    world.clear_filter();
    world.run_for(AMPLE);
    let bytes = held_bytes(&world, node);
    // The `kept` check holds each trim to the lower bound.
    assert!(bytes < RETAIN_BYTES * 9 / 8, "it holds {bytes} bytes");
    world.finish();
}

#[test]
fn an_epoch_is_not_admitted_on_the_word_of_a_disk_that_has_been_replaced() {
    let mut world = World::healthy(Shape::of(&[6, 3], 2, 2));
    let (replicas, epoch_lane) = (world.replicas(EAST, Lane(1)), world.shape().cluster.layout().epoch_lane());
    // The epoch lane must keep its generation, or its head would forget what it was told.
    let openers = world.replicas(EAST, epoch_lane);
    let replaced = *replicas.iter().find(|node| !openers.contains(node)).unwrap();
    let [copied, late] = [1, 0].map(|lane| Stream { lane: Lane(lane), origin: CENTRAL });
    world.filter(move |it| match it.shipment() {
        Some(shipment) if shipment.stream == late => Fate::Hold,
        _ => Fate::Deliver,
    });
    let session = world.new_session(CENTRAL);
    world.append(session, &[1]);
    world.run_for(Duration::from_secs(1));
    assert_eq!(world.server(replaced).unwrap().store().tip(copied).entries, 1);

    // The new disk gets the late lane, and not the one that the old disk had copied.
    let stayers: [_; 2] =
        Vec::from_iter(replicas.into_iter().filter(|node| *node != replaced)).try_into().unwrap();
    let is_for_replaced = move |it: &Envelope, stream| {
        !stayers.map(Party::Node).contains(&it.to) && it.shipment().is_some_and(|it| it.stream == stream)
    };
    world.filter(move |it| match it.shipment() {
        Some(shipment) if shipment.stream == late => Fate::Hold,
        _ if is_for_replaced(it, copied) => Fate::Lose,
        _ => Fate::Deliver,
    });
    let lost = world.count_messages(move |it| is_for_replaced(it, copied));
    world.wipe(replaced);
    world.start(replaced);
    world.run_until("the new disk to join", |_| lost.count() > 0);
    world.drop_messages(move |it| is_for_replaced(it, copied));
    world.take_held().into_iter().for_each(|it| world.deliver(it));
    world.run_until("the late lane", |world| {
        let has_it = |node: &NodeId| world.server(*node).unwrap().store().tip(late).closed > Epoch(0);
        world.replicas(EAST, late.lane).iter().all(has_it)
    });
    world.run_for(Duration::from_millis(400));
    let admitted = |world: &World| {
        world.server(openers[0]).unwrap().store().tip(Stream { lane: epoch_lane, origin: EAST }).deps[CENTRAL]
    };
    assert_eq!(world.replicas(EAST, Lane(1)).len(), 3);
    assert_eq!(admitted(&world), Epoch(0));

    world.clear_filter();
    world.run_until("the admission", |world| admitted(world) > Epoch(0));
    world.finish();
}

#[test]
fn a_large_record_is_trimmed_among_many_small_ones() {
    const RETAIN_BYTES: u64 = 256 << 10;
    let mut shape = Shape::of(&[3], 1, 1);
    shape.storage.retain_bytes = Some(RETAIN_BYTES);
    let mut world = World::healthy(shape);
    let session = world.new_session(EAST);
    // Only with the large record's own size is there enough from it on.
    for bytes in [150_000].into_iter().chain([1000; 200]) {
        let append = world.append_sized(session, &[0], bytes);
        world.await_append(append).unwrap();
    }
    world.run_for(AMPLE);
    assert!(held_bytes(&world, NodeId(0)) < RETAIN_BYTES);
    world.finish();
}

/// BUG-3745.
#[test]
fn remote_entries_that_cannot_be_admitted_push_nothing_out() {
    let mut shape = Shape::of(&[3, 3], 2, 2);
    shape.storage.retain_bytes = Some(200_000);
    let mut world = World::healthy(shape);
    let [local, remote] = [EAST, CENTRAL].map(|region| world.new_session(region));
    let entries = world.append_in_turn(local, 0, 10);
    world.run_for(Duration::from_secs(2));
    // An undecided append keeps central's epoch open.
    world.drop_messages(|it| match it.to_head() {
        Some((_, HeadMessage::ClockUpdate { steps, .. })) => {
            steps.iter().any(|it| matches!(it, AtomicMessage::ToParticipant(ToParticipant::Commit { .. })))
        }
        _ => false,
    });
    let writer = world.new_session(CENTRAL);
    world.append(writer, &[0, 1]);
    for number in 0..50 {
        world.run_for(Duration::from_millis(20));
        let append = world.append_sized(remote, &[number % 2], 8000);
        world.await_append(append).unwrap();
    }
    world.run_for(Duration::from_secs(3));
    assert_eq!(world.replay(EAST, &[0]), entries);
    world.clear_filter();
    world.finish();
}
