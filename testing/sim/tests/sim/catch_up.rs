//! What a region is sent after a long split, and what its readers make of it.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use sennit_protocol::Channel;
use sennit_protocol::messages::ShippingMessage;
use sennit_sim::{Envelope, Fate, Message, Party, Shape, World};
use sennit_wire::{Lane, Layout, Origin, Record, Stream, Wire};

const EAST: Origin = Origin(0);
const CENTRAL: Origin = Origin(1);
const FAR: Origin = Origin(2);

#[test]
fn a_backlog_of_small_records_goes_in_bundles_that_keep_every_entry_and_its_links() {
    let mut shape = Shape::of(&[3, 3, 3], 2, 4);
    shape.storage.cache_bytes = 64 << 10;
    let mut world = World::healthy(shape);
    let sessions = [EAST, CENTRAL].map(|region| world.new_session(region));
    world.isolate(FAR);
    let mut appends = Vec::new();
    for number in 0..1200 {
        let shards: &[u32] = if number % 7 == 0 { &[0, 1] } else { &[number % 3] };
        appends.push(world.append(sessions[number as usize % 2], shards));
        world.run_for(Duration::from_millis(5));
    }

    let (records, gateway) = (Rc::new(Cell::new(0)), world.replicas(FAR, Lane(0))[1]);
    let counted = records.clone();
    world.watch(move |it| {
        if let Some(shipment) = it.shipment().filter(|_| it.to == Party::Node(gateway)) {
            let indexes = BTreeSet::from_iter(shipment.records.iter().map(Record::index));
            counted.set(counted.get() + indexes.range(500..600).count());
        }
    });
    world.mend_all();
    world.run_for(Duration::from_secs(3));
    assert!(records.get() < 200, "{} of 600 records went by themselves", records.get());
    assert_eq!(world.replay(FAR, &[0, 1, 2]).len(), appends.len());
    for session in [EAST, FAR].map(|region| world.new_session(region)) {
        appends.iter().step_by(5).for_each(|append| world.find_deps(session, *append));
    }
    world.run_for(Duration::from_secs(1));
    world.finish();
}

#[test]
fn a_gateway_that_joins_in_a_split_is_not_blamed_for_what_it_cannot_fetch() {
    let mut world = World::healthy(Shape::of(&[4, 3, 3], 2, 2));
    // One lane's copy gets ahead of what can be admitted, as it does at any cut.
    world.drop_messages(|it| it.shipment().is_some_and(|it| it.stream.lane == Lane(1)));
    let session = world.new_session(FAR);
    world.append(session, &[0]);
    world.run_for(Duration::from_secs(1));
    world.isolate(EAST);
    world.clear_filter();

    world.crash(world.replicas(EAST, Lane(0))[2]);
    world.run_for(Duration::from_secs(2));
    let members = world.replicas(EAST, Lane(0));
    for _ in 0..100 {
        world.run_for(Duration::from_millis(100));
        assert_eq!((members.len(), &members), (3, &world.replicas(EAST, Lane(0))));
    }
    world.finish();
}

fn assert_a_thin_link_has_few_repeats(seed: u64) {
    const BYTES_PER_S: f64 = 1e6;
    const ENTRY_BYTES: usize = 10_000;
    let mut world = World::new(Shape::of(&[3, 3], 16, 16), seed);
    world.await_health();
    let session = world.new_session(EAST);
    world.isolate(CENTRAL);
    let mut appends = Vec::new();
    for number in 0..1600 {
        appends.push(world.append_sized(session, &[number % 16], ENTRY_BYTES));
        world.run_for(Duration::from_millis(2));
    }

    let (now, free_at) = (Rc::new(Cell::new(world.now())), Rc::new(Cell::new(world.now())));
    let (clock, wire) = (now.clone(), free_at.clone());
    let east = Vec::from_iter(world.nodes_of(EAST).into_iter().map(Party::Node));
    let sources = east.clone();
    // BUG-251. A restart wastes what its feeds had on their way, so none may ask for more than a second's worth.
    let greedy_pulls = world.count_messages(move |it| {
        let Some(ShippingMessage::Grant(grant)) = it.shipping() else { return false };
        let crosses = sources.contains(&it.to) && !sources.contains(&it.from);
        crosses && grant.allowed.saturating_sub(grant.received) as f64 > BYTES_PER_S
    });
    world.filter(move |envelope| match (envelope.to, &envelope.message) {
        (to, Message::Peer(it))
            if it.channel() == Channel::Bulk && east.contains(&envelope.from) && !east.contains(&to) =>
        {
            let takes = Duration::from_secs_f64(it.to_bytes().len() as f64 / BYTES_PER_S);
            wire.set(wire.get().max(clock.get()) + takes);
            Fate::Delay(wire.get() - clock.get())
        }
        _ => Fate::Deliver,
    });
    world.mend_all();
    let healed = world.now();
    let run_for = |world: &mut World, duration| {
        let end = world.now() + duration;
        while world.step(end) {
            now.set(world.now());
        }
    };
    // Each restart has some pulls begin again.
    for node in world.nodes_of(CENTRAL) {
        run_for(&mut world, Duration::from_secs(3));
        world.crash(node);
        world.start(node);
    }
    run_for(&mut world, Duration::from_secs(30));
    let (took_s, min_s) = ((free_at.get() - healed).as_secs_f64(), (1600 * ENTRY_BYTES) as f64 / BYTES_PER_S);
    assert_eq!(greedy_pulls.count(), 0, "seed {seed}");
    assert!(took_s < 1.5 * min_s, "seed {seed}: the link was busy for {took_s} s");
    assert_eq!(world.replay(CENTRAL, &Vec::from_iter(0..16)).len(), appends.len());
    world.finish();
}

#[test]
fn a_thin_link_is_not_filled_with_repeats() {
    assert_a_thin_link_has_few_repeats(1);
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn a_thin_link_has_few_repeats_whichever_lanes_the_restarts_move() {
    (2..=24).for_each(assert_a_thin_link_has_few_repeats);
}

#[test]
fn a_relay_is_left_as_soon_as_the_origin_answers() {
    let mut world = World::healthy(Shape::of(&[3, 3, 3], 1, 1));
    let usual = world.replicas(EAST, Lane(0))[Layout::gateway(EAST, FAR, 3)];
    let (session, usual) = (world.new_session(EAST), Party::Node(usual));
    let far = Vec::from_iter(world.nodes_of(FAR).into_iter().map(Party::Node));
    let inside = far.clone();
    let relayed = world.count_messages(move |it| {
        let is_relayed = inside.contains(&it.to) && !inside.contains(&it.from) && it.from != usual;
        is_relayed && it.shipment().is_some_and(|it| it.stream == Stream { lane: Lane(0), origin: EAST })
    });
    let relayed_in_two_seconds = |world: &mut World| {
        for _ in 0..100 {
            world.append(session, &[0]);
            world.run_for(Duration::from_millis(20));
        }
        relayed.take()
    };

    // The region stays in reach, so the best source is the same throughout.
    far.iter().for_each(|node| world.cut(usual, *node));
    relayed_in_two_seconds(&mut world);
    assert!(relayed_in_two_seconds(&mut world) > 0);
    world.mend_all();
    relayed_in_two_seconds(&mut world);
    assert_eq!(relayed_in_two_seconds(&mut world), 0);
    world.finish();
}

/// BUG-601. The link would be called blocked after 2 s if only a few records were waiting.
#[test]
fn a_backlog_that_is_queued_for_a_few_seconds_is_not_pulled_again() {
    let mut world = World::healthy(Shape::of(&[3, 3], 1, 1));
    let session = world.new_session(EAST);
    world.isolate(CENTRAL);
    let appends = world.append_in_turn(session, 0, 100);
    let east = Vec::from_iter(world.nodes_of(EAST).into_iter().map(Party::Node));
    let crosses = move |it: &Envelope| east.contains(&it.from) && !east.contains(&it.to);
    let is_crossing = crosses.clone();
    let shipments = world.count_messages(move |it| is_crossing(it) && it.shipment().is_some());
    world.delay_messages(Duration::from_secs(5), move |it| {
        crosses(it) && matches!(&it.message, Message::Peer(it) if it.channel() == Channel::Bulk)
    });
    world.mend_all();
    world.run_for(Duration::from_secs(1));
    assert!(shipments.take() > 0);
    world.run_for(Duration::from_secs(4));
    assert_eq!(shipments.count(), 0, "it was pulled again");
    world.clear_filter();
    world.await_health();
    assert_eq!(world.replay(CENTRAL, &[0]), appends);
    world.finish();
}
