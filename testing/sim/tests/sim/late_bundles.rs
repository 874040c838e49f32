//! BUG-682: a repair that is sent a bundle which ends beyond what its region will ever admit (H3).

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use sennit_protocol::messages::{self, ShippingMessage};
use sennit_sim::{Envelope, Fate, Message, Party, Shape, World};
use sennit_wire::{AdminCommand, Index, Lane, Origin, Record, Stream};

const EAST: Origin = Origin(0);
const CENTRAL: Origin = Origin(1);
/// It has no entries, so nothing in a bundle of it shows where the bundle begins.
const STREAM: Stream = Stream { lane: Lane(0), origin: CENTRAL };
const SECOND: Duration = Duration::from_secs(1);

fn records_of(envelope: &mut Envelope) -> Option<&mut Vec<Record>> {
    let Message::Peer(message) = &mut envelope.message else { return None };
    match message.body_mut() {
        messages::Message::ShippingBatch(batch) => match &mut batch.items[..] {
            [ShippingMessage::Records { records, .. }] => Some(records),
            _ => None,
        },
        _ => None,
    }
}

/// Scatters east's copy of the stream over its nodes, and destroys central. Returns every record that was shipped.
fn scatter_and_destroy(world: &mut World) -> BTreeMap<Index, Record> {
    let shipped = Rc::new(RefCell::new(BTreeMap::new()));
    let seen = shipped.clone();
    world.watch(move |it| {
        let records = it.shipment().filter(|it| it.stream == STREAM).into_iter().flat_map(|it| it.records);
        seen.borrow_mut().extend(records.filter(|it| !it.is_bundle()).map(|it| (it.index(), it.clone())));
    });
    // An admission would count as an entry.
    world.drop_messages(|it| it.shipment().is_some_and(|it| it.stream.origin == EAST));
    let writer = world.new_session(CENTRAL);
    for turn in 0..6 {
        world.append_in_turn(writer, 1, 10);
        world.run_for(SECOND);
        let member = world.replicas(EAST, STREAM.lane)[turn % 3];
        world.crash(member);
        world.run_for(2 * SECOND);
        world.start(member);
        world.await_health();
    }
    // Without lane 1, east admits no more of lane 0.
    world.drop_messages(|it| it.shipment().is_some_and(|it| it.stream.lane == Lane(1)));
    world.append_in_turn(writer, 1, 20);
    world.run_for(SECOND);
    world.destroy_region(CENTRAL);
    world.clear_filter();
    world.order(EAST, AdminCommand::Retire(CENTRAL));
    world.run_for(5 * SECOND);
    shipped.take()
}

/// Drains a member. Each range that is copied beyond a gap comes as one bundle that goes on to the stream's end, as a
/// holder's compaction can make it. Returns whether there was such a range.
fn drain_with_late_bundles(nodes: u16, place: usize) -> bool {
    let mut world = World::healthy(Shape::of(&[nodes, 3], 2, 2));
    let shipped = scatter_and_destroy(&mut world);
    world.allow_unfired_faults();
    world.filter(|it| match it.shipment() {
        Some(shipment) if it.is_backfill() && shipment.stream == STREAM => Fate::Hold,
        _ => Fate::Deliver,
    });
    let member = world.replicas(EAST, STREAM.lane)[place];
    world.order(EAST, AdminCommand::Drain(member));
    let mut late_from = Vec::new();
    for _ in 0..1000 {
        world.run_for(SECOND / 50);
        for mut envelope in world.take_held() {
            let Party::Node(to) = envelope.to else { unreachable!() };
            let tip = world.server(to).unwrap().store().tip(STREAM).position.index;
            let records = records_of(&mut envelope).unwrap();
            let first = records[0].first_index();
            // The record before a bundle is not in it.
            if first > tip + 1 && !late_from.contains(&(first + 1)) {
                *records = vec![Record::join(&Vec::from_iter(shipped.range(first..).map(|it| it.1.clone())))];
                late_from.push(first);
            }
            world.deliver(envelope);
        }
    }
    let status = world.status();
    assert!(
        status.is_drained(&status.nodes[usize::from(member.0)].name),
        "a range was never copied:\n{status}"
    );
    assert!(late_from.len() < 10, "a bundle was refused again and again: {late_from:?}");
    !late_from.is_empty()
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn a_range_is_repaired_from_a_bundle_with_no_admitted_entry() {
    let cases = (11..13).flat_map(|nodes| (0..3).map(move |place| (nodes, place)));
    let late = cases.filter(|(nodes, place)| drain_with_late_bundles(*nodes, *place));
    assert_ne!(late.count(), 0, "no bundle was late");
}
