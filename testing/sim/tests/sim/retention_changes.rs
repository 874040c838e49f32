//! Retention deletes only under the policy in force, and keeps if that is unknown or in doubt (T9).

use std::time::Duration;

use sennit::{GroupOptions, Metadata, ReadError, Retain, Start, Until};
use sennit_protocol::messages::{
    AtomicMessage, HeadMessage, Message, ReplicationMessage, RetentionMessage, ShippingMessage, ToParticipant,
};
use sennit_sim::{AppendId, Envelope, Fate, Party, SessionId, Shape, World};
use sennit_storage::{MemoryDisk, Space};
use sennit_wire::{AdminCommand, Lane, NodeId, Origin, ShardSet, Stream};

const EAST: Origin = Origin(0);
const WEST: Origin = Origin(1);
const EPOCH_LANE: Lane = Lane(1);
const SECOND: Duration = Duration::from_secs(1);

fn shape(region_sizes: &[u16]) -> Shape {
    Shape { trims_shards: true, ..Shape::of(region_sizes, 1, 2) }
}

fn create(world: &mut World, session: SessionId, name: &str, retain: Retain) -> ShardSet {
    let client = world.client_of(session);
    world.create_topic_with(client, name, 1, retain);
    world.outwait(|world| world.unfinished_operation());
    world.topics_of(client).iter().find(|topic| topic.name() == name).unwrap().into()
}

fn set_retention(world: &mut World, session: SessionId, name: &str, retain: Retain) {
    world.set_retention(world.client_of(session), name, retain);
    world.outwait(|world| world.unfinished_operation());
}

fn append(world: &mut World, session: SessionId, topic: ShardSet) -> Vec<AppendId> {
    let one = |_| {
        let append = world.append_to(session, &[topic], Metadata::default());
        world.await_append(append).unwrap();
        append
    };
    (0..10).map(one).collect()
}

fn read(world: &mut World, region: Origin, topic: ShardSet) -> Result<Vec<AppendId>, ReadError> {
    let session = world.new_session(region);
    let id = world.read_sets(session, vec![topic], (Start::Beginning, None), Until::End);
    world.run_until("the end of a read", |world| world.reading(id).ending.is_some());
    world.reading(id).ending.clone().unwrap().map(|()| world.reading(id).delivered.clone())
}

/// BUG-3740. Beside a topic that is kept for ever, cutoffs do retention's work. Otherwise whole records go.
#[test]
fn retain_bytes_does_not_pass_an_atomic_entry_that_has_yet_to_be_stored() {
    for other in [Retain::Forever, Retain::Default] {
        let mut shape = Shape { trims_shards: true, ..Shape::of(&[3], 2, 2) };
        shape.storage.retain_bytes = Some(50_000);
        let mut world = World::healthy(shape);
        let (session, filler) = (world.new_session(EAST), world.new_session(EAST));
        create(&mut world, session, "other", other);
        let ledger = create(&mut world, session, "ledger", Retain::Default);
        let lane = world.shape().cluster.layout().lane_of(ledger.known_shards().next().unwrap());
        world.drop_messages(move |it| match it.to_head() {
            Some((to, HeadMessage::ClockUpdate { steps, .. })) if to == lane => steps
                .iter()
                .any(|it| matches!(it, AtomicMessage::ToParticipant(ToParticipant::Commit { .. }))),
            _ => false,
        });
        let sets = [ShardSet::from(1 - u32::from(lane.0)), ledger];
        // Each writer has its own choice of coordinator.
        let atomics = [(); 6].map(|()| {
            let writer = world.new_session(EAST);
            world.append_to(writer, &sets, Metadata::default())
        });
        for number in 0..40 {
            world.run_for(SECOND / 50);
            let append = world.append_sized(filler, &[number % 2], 8000);
            world.await_append(append).unwrap();
        }
        world.run_for(SECOND);
        world.set_retention(world.client_of(filler), "ledger", Retain::Forever);
        world.run_for(3 * SECOND);
        let head = world.server(world.replicas(EAST, lane)[0]).unwrap();
        let tip = head.store().tip(Stream { lane, origin: EAST });
        assert!(tip.closed.0 + 10 < tip.clock.epoch().0, "no slot was held open");
        world.clear_filter();
        atomics.iter().for_each(|it| _ = world.await_append(*it).unwrap());
        world.run_for(SECOND);
        assert_eq!(read(&mut world, EAST, ledger).map(|got| got.len()), Ok(atomics.len()));
        world.finish();
    }
}

/// BUG-3740. The change comes before the horizon by size passes the slot, or after that and just before it is filled. The
/// head of the slot's lane or of the epoch lane may die meanwhile, and the change may be made in another region.
#[test]
#[ignore = "long; .ci/run runs it"]
fn a_reservation_that_is_open_across_a_change_of_retention_loses_no_copy() {
    let cases = [(&[3][..], None), (&[7], Some(Lane(0))), (&[7], Some(Lane(2))), (&[3, 3], None)];
    for (regions, dying_head) in cases {
        for retain in [Retain::Forever, Retain::For(3600 * SECOND)] {
            for (other, filled_before) in [(Retain::Forever, 0), (Retain::Forever, 40), (Retain::Default, 40)]
            {
                hold_a_reservation_across_a_change(regions, dying_head, retain, other, filled_before);
            }
        }
    }
}

fn hold_a_reservation_across_a_change(
    regions: &[u16],
    dying_head: Option<Lane>,
    retain: Retain,
    other: Retain,
    filled_before: u32,
) {
    let case = format!("{regions:?}, {dying_head:?}, {retain:?}, {other:?}, {filled_before}");
    let mut shape = Shape { trims_shards: true, ..Shape::of(regions, 2, 2) };
    shape.storage.retain_bytes = Some(50_000);
    let mut world = World::healthy(shape);
    let (filler, admin) = (world.new_session(EAST), world.new_session(Origin(regions.len() as u8 - 1)));
    create(&mut world, filler, "other", other);
    let layout = world.shape().cluster.layout();
    let (name, ledger) = (0..)
        .map(|number| format!("ledger-{number}"))
        .map(|name| (name.clone(), create(&mut world, filler, &name, Retain::Default)))
        .find(|(_, topic)| layout.lane_of(topic.known_shards().next().unwrap()) == Lane(0))
        .unwrap();
    world.run_for(SECOND);
    world.drop_messages(move |it| match it.to_head() {
        Some((Lane(0), HeadMessage::ClockUpdate { steps, .. })) => {
            steps.iter().any(|it| matches!(it, AtomicMessage::ToParticipant(ToParticipant::Commit { .. })))
        }
        _ => false,
    });
    let atomics = [(); 6].map(|()| {
        let writer = world.new_session(EAST);
        world.append_to(writer, &[ShardSet::from(1), ledger], Metadata::default())
    });
    let fill = |world: &mut World, count| {
        for number in 0..count {
            world.run_for(SECOND / 50);
            let append = world.append_sized(filler, &[number % 2], 8000);
            world.await_append(append).unwrap();
        }
        world.run_for(SECOND / 2);
    };
    fill(&mut world, filled_before);
    if let Some(head) = dying_head.map(|lane| world.replicas(EAST, lane)[0]) {
        world.crash(head);
        world.run_for(SECOND);
        world.start(head);
    }
    world.set_retention(world.client_of(admin), &name, retain);
    world.run_for(if filled_before == 0 { 3 * SECOND } else { SECOND / 4 });
    fill(&mut world, 40 - filled_before);
    let tip = *world.server(world.replicas(EAST, Lane(0))[0]).unwrap().store().tip(Stream::default());
    assert!(tip.closed.0 + 10 < tip.clock.epoch().0, "no slot was held open: {case}");
    world.clear_filter();
    atomics.iter().for_each(|it| _ = world.await_append(*it).unwrap());
    fill(&mut world, 40);
    world.run_for(2 * SECOND);
    let store = world.server(world.replicas(EAST, Lane(0))[0]).unwrap().store();
    assert!(
        store.cutoffs(Stream::default()).default > tip.clock,
        "retention has not passed the slot: {case}"
    );
    for region in world.regions() {
        assert_eq!(read(&mut world, region, ledger).map(|got| got.len()), Ok(atomics.len()), "{case}");
    }
    world.finish();
}

/// BUG-3094.
#[test]
fn retain_bytes_counts_an_atomic_or_keyed_entry_once() {
    const ENTRY_BYTES: usize = 8000;
    for (width, is_keyed) in [(3, false), (1, true)] {
        let mut shape = Shape::of(&[3], 4, 4);
        shape.storage.retain_bytes = Some(100 * ENTRY_BYTES as u64);
        let mut world = World::healthy(shape);
        let process = world.new_process(EAST);
        let session = process.client().session();
        world.block_on(&process, async move {
            for number in 0..300 {
                let (shards, data) = ((0..width).map(|step| (number + step) % 4), vec![7; ENTRY_BYTES]);
                if is_keyed {
                    session.append_keyed(&session.client().new_key(), shards, data).await.unwrap();
                } else {
                    session.append_atomic(shards, data).await.unwrap();
                }
            }
        });
        world.run_for(3 * SECOND);
        let session = process.client().session();
        let kept = world.block_on(&process, async move {
            let (mut reader, mut count) = (session.read(0..4, Start::Oldest, Until::End).await.unwrap(), 0);
            while reader.next().await.transpose().unwrap().is_some() {
                count += 1;
            }
            count
        });
        assert!((80..150).contains(&kept), "{kept} are kept");
    }
}

/// Appends an entry to each of these sets of shards in each round, and trims the `queues`. Returns how many entries the
/// other shards have left. `retain_bytes` has room for 100.
fn kept_beside_queues(rounds: usize, entries: &[&[u32]], queues: &[u32]) -> usize {
    let mut shape = Shape { trims_shards: true, ..Shape::of(&[3], 4, 8) };
    shape.storage.retain_bytes = Some(800_000);
    shape.storage.compact_after = Some(Duration::ZERO);
    let mut world = World::healthy(shape);
    let session = world.new_session(EAST);
    let read = |world: &mut World, shards: &[u32]| {
        let reader = world.read(session, shards, Start::Oldest, Until::End);
        world.run_until("the end of a read", |world| world.reading(reader).ending.is_some());
        reader
    };
    for round in 1..=rounds {
        for shards in entries {
            let append = world.append_sized(session, shards, 8000);
            world.await_append(append).unwrap();
        }
        if round % 4 == 0 {
            let reader = read(&mut world, queues);
            let sets = queues.iter().map(|shard| ShardSet::from(*shard)).collect();
            world.trim(session, sets, world.reading(reader).bookmark.clone().unwrap());
            world.run_for(SECOND / 4);
        }
    }
    world.run_for(2 * SECOND);
    let reader = read(&mut world, &Vec::from_iter((0..8).filter(|shard| !queues.contains(shard))));
    world.reading(reader).delivered.len()
}

/// BUG-3094.
#[test]
fn retain_bytes_counts_an_atomic_entry_whichever_of_its_copies_is_left() {
    for queues in [[0, 1], [0, 4], [1, 4]] {
        let kept = kept_beside_queues(200, &[&[0, 1, 4]], &queues);
        assert!((70..150).contains(&kept), "{kept} are kept beside {queues:?}");
    }
}

/// BUG-3094.
#[test]
fn retain_bytes_counts_an_atomic_entry_once_beside_trimmed_queues() {
    let (plain, atomic): (&[&[u32]], &[&[u32]]) =
        (&[&[0, 1, 2], &[4], &[5], &[6]], &[&[0, 1, 2], &[5, 6], &[6, 7]]);
    for entries in [plain, atomic] {
        assert_eq!(kept_beside_queues(48, entries, &[4, 5, 6, 7]), 48);
    }
}

/// BUG-3100.
#[test]
fn no_age_is_counted_while_a_region_is_paused() {
    let mut shape = shape(&[3]);
    shape.storage.retain_age = Some(20 * SECOND);
    let mut world = World::healthy(shape);
    let session = world.new_session(EAST);
    let topics = [("orders", Retain::Default), ("quotes", Retain::For(19 * SECOND))];
    let topics = topics.map(|(name, retain)| create(&mut world, session, name, retain));
    let entries = topics.map(|topic| Ok(append(&mut world, session, topic)));
    world.run_for(4 * SECOND);
    world.nodes_of(EAST).into_iter().for_each(|node| world.pause(node, 30 * SECOND));
    world.run_for(35 * SECOND);
    assert_eq!(topics.map(|topic| read(&mut world, EAST, topic)), entries);
    world.run_for(20 * SECOND);
    assert!(topics.iter().all(|topic| read(&mut world, EAST, *topic).is_err()));
}

/// The split holds the trims back, while the entries expire.
#[test]
fn a_topic_that_is_made_forever_in_a_split_keeps_what_it_then_had() {
    let mut shape = shape(&[3, 3]);
    shape.storage.retain_age = Some(2 * SECOND);
    let mut world = World::healthy(shape);
    let session = world.new_session(EAST);
    let orders = create(&mut world, session, "orders", Retain::Default);
    world.await_health();
    world.isolate(WEST);
    let entries = append(&mut world, session, orders);
    world.run_for(5 * SECOND);

    set_retention(&mut world, session, "orders", Retain::Forever);
    world.run_for(10 * SECOND);
    assert_eq!(read(&mut world, EAST, orders), Ok(entries.clone()), "before the heal");
    world.mend_all();
    world.run_for(5 * SECOND);
    assert_eq!(read(&mut world, WEST, orders), Ok(entries.clone()), "in west");
    assert_eq!(read(&mut world, EAST, orders), Ok(entries), "in east");
    world.finish();
}

/// The same, though each entry is younger than the new age, and far from `retain_age`.
#[test]
fn a_topic_that_is_given_an_age_in_a_split_is_safe_from_retain_bytes() {
    let mut shape = shape(&[3, 3]);
    shape.storage.retain_bytes = Some(128 << 10);
    let mut world = World::healthy(shape);
    let session = world.new_session(EAST);
    let orders = create(&mut world, session, "orders", Retain::Default);
    world.await_health();
    world.isolate(WEST);
    let entries = append(&mut world, session, orders);
    for _ in 0..100 {
        let append = world.append_sized(session, &[0], 4000);
        world.await_append(append).unwrap();
    }
    world.run_for(3 * SECOND);

    set_retention(&mut world, session, "orders", Retain::For(3600 * SECOND));
    world.run_for(3 * SECOND);
    assert_eq!(read(&mut world, EAST, orders), Ok(entries.clone()), "before the heal");
    world.mend_all();
    world.run_for(5 * SECOND);
    assert_eq!(read(&mut world, EAST, orders), Ok(entries), "after the heal");
    world.finish();
}

/// "A new age counts from the change, so older entries go only after that long."
#[test]
fn a_new_age_counts_from_the_change_though_another_topic_has_it_already() {
    for other_age in [21, 20] {
        let mut world = World::healthy(shape(&[3]));
        let session = world.new_session(EAST);
        create(&mut world, session, "clicks", Retain::For(other_age * SECOND));
        let ledger = create(&mut world, session, "ledger", Retain::Forever);
        let entries = append(&mut world, session, ledger);
        world.run_for(30 * SECOND);

        set_retention(&mut world, session, "ledger", Retain::For(20 * SECOND));
        world.run_for(2 * SECOND);
        assert_eq!(read(&mut world, EAST, ledger), Ok(entries), "beside a topic of {other_age} s");
        world.finish();
    }
}

/// East's entries have expired, and only a split keeps them.
fn split_with_expired_entries() -> (World, SessionId, ShardSet, Vec<AppendId>) {
    let mut shape = shape(&[3, 3]);
    shape.storage.retain_age = Some(2 * SECOND);
    let mut world = World::healthy(shape);
    let session = world.new_session(EAST);
    let orders = create(&mut world, session, "orders", Retain::Default);
    world.await_health();
    world.run_for(SECOND);
    world.isolate(WEST);
    let entries = append(&mut world, session, orders);
    world.run_for(5 * SECOND);
    (world, session, orders, entries)
}

fn is_horizons(envelope: &Envelope) -> bool {
    matches!(envelope.to_head(), Some((_, HeadMessage::Horizons(..))))
}

#[test]
fn a_lane_that_misses_the_news_of_a_longer_retention_keeps_what_a_split_held_back() {
    let (mut world, session, orders, entries) = split_with_expired_entries();
    let head = |lane| world.replicas(EAST, lane)[0];
    assert_ne!(head(Lane(0)), head(EPOCH_LANE));
    world.drop_messages(is_horizons);
    set_retention(&mut world, session, "orders", Retain::Forever);
    world.mend_all();
    world.run_for(5 * SECOND);
    assert_eq!(read(&mut world, EAST, orders), Ok(entries));
    world.finish();
}

#[test]
fn late_horizons_of_an_old_retention_take_nothing() {
    let mut shape = shape(&[3]);
    shape.storage.retain_age = Some(SECOND);
    let mut world = World::healthy(shape);
    let session = world.new_session(EAST);
    let orders = create(&mut world, session, "orders", Retain::Default);
    world.filter(|it| if is_horizons(it) { Fate::Hold } else { Fate::Deliver });
    let entries = append(&mut world, session, orders);
    world.run_for(3 * SECOND);
    set_retention(&mut world, session, "orders", Retain::Forever);
    let late = world.take_held();
    world.run_for(3 * SECOND);
    late.into_iter().for_each(|it| world.deliver(it));
    world.run_for(3 * SECOND);
    assert_eq!(read(&mut world, EAST, orders), Ok(entries));
    world.finish();
}

/// East hears that west has its entries before it gets west's log, which has the change.
#[test]
fn a_topic_that_the_other_side_of_a_split_made_forever_keeps_its_entries() {
    let (mut world, _, orders, entries) = split_with_expired_entries();
    let session = world.new_session(WEST);
    set_retention(&mut world, session, "orders", Retain::Forever);
    world.drop_messages(|it| it.shipment().is_some_and(|it| it.stream.origin == WEST));
    world.mend_all();
    world.run_for(5 * SECOND);
    world.clear_filter();
    world.await_health();
    for region in [EAST, WEST] {
        assert_eq!(read(&mut world, region, orders), Ok(entries.clone()), "in region {region}");
    }
    world.finish();
}

/// A region whose disks are too full to copy anything depends on this.
#[test]
fn retention_does_not_wait_for_the_log_of_a_region_that_changed_no_topic() {
    let (mut world, _, orders, _) = split_with_expired_entries();
    world.drop_messages(|it| it.shipment().is_some_and(|it| it.stream.origin == WEST));
    world.mend_all();
    world.run_for(5 * SECOND);
    assert!(matches!(read(&mut world, EAST, orders), Err(ReadError::Trimmed { .. })));
}

#[test]
fn a_scan_that_began_under_an_old_retention_takes_nothing() {
    let mut shape = shape(&[12]);
    shape.tuning.repair_after = 300 * SECOND;
    let mut world = World::healthy(shape);
    let session = world.new_session(EAST);
    let orders = create(&mut world, session, "orders", Retain::Default);
    let entries = append(&mut world, session, orders);
    // The lane moves, so that its head must ask the holders of the entries for its scans.
    for node in world.replicas(EAST, Lane(0)) {
        world.crash(node);
        world.run_until("a new member", |world| !world.replicas(EAST, Lane(0)).contains(&node));
        world.start(node);
        world.run_for(2 * SECOND);
    }
    let head = world.server(world.replicas(EAST, Lane(0))[0]).unwrap();
    assert!(!head.store().holds(Stream { lane: Lane(0), origin: EAST }, 1..=1));

    world.filter(|it| match it.replication() {
        Some((Lane(0), ReplicationMessage::Retention(..))) => Fate::Hold,
        _ => Fate::Deliver,
    });
    world.change_settings(EAST, false, |it| it.set_retain_age(Some(SECOND))).unwrap();
    let mut scans = Vec::new();
    world.outwait(|world| {
        for held in world.take_held() {
            match held.replication() {
                Some((_, ReplicationMessage::Retention(RetentionMessage::TrimScanned(..)))) => {
                    scans.push(held)
                }
                _ => world.deliver(held),
            }
        }
        scans.is_empty().then(|| "no holder has answered".into())
    });
    world.change_settings(EAST, false, |it| it.set_retain_age(Some(3600 * SECOND))).unwrap();
    world.run_for(SECOND);
    scans.into_iter().for_each(|it| world.deliver(it));
    world.run_for(SECOND);
    assert_eq!(read(&mut world, EAST, orders), Ok(entries));
    world.finish();
}

/// The other regions have trimmed the topic's definition, and the new one gets its entries long before it is logged again.
fn new_regions_that_lack_a_topic(count: usize) -> (World, SessionId, ShardSet, Vec<AppendId>) {
    let mut shape = shape(&vec![3; 1 + count]);
    shape.storage.retain_age = Some(2 * SECOND);
    let mut world = World::with_regions(1, shape, 1);
    world.outwait(|world| (!world.status().healthy).then(|| world.status().to_string()));
    let session = world.new_session(EAST);
    let ledger = create(&mut world, session, "ledger", Retain::Forever);
    let entries = append(&mut world, session, ledger);
    world.run_for(5 * SECOND);
    let stream = Stream { lane: EPOCH_LANE, origin: EAST };
    let relogged = world.server(NodeId(0)).unwrap().store().tip(stream).position.index;
    assert!(world.server(NodeId(0)).unwrap().store().trim(stream).index() > 0);

    // The rest of east's epoch lane is slow to come, as it is behind thousands of admissions.
    world.change_settings(EAST, false, |it| it.set_retain_age(None)).unwrap();
    world.drop_messages(move |it| {
        it.shipment()
            .is_some_and(|it| it.stream == stream && it.records.iter().any(|it| it.index() > relogged))
    });
    for region in Vec::from_iter((0..count).map(|_| world.add_region())) {
        world.nodes_of(region).into_iter().for_each(|node| world.introduce_regions(node));
    }
    for node in world.nodes_of(EAST) {
        world.crash(node);
        world.start(node);
        world.run_for(2 * SECOND);
    }
    world.run_for(10 * SECOND);
    (world, session, ledger, entries)
}

#[test]
fn a_new_region_keeps_the_old_entries_of_a_forever_topic() {
    let (mut world, session, ledger, entries) = new_regions_that_lack_a_topic(1);
    world.clear_filter();
    world.append_in_turn(session, 0, 1);
    world.run_for(10 * SECOND);
    assert_eq!(read(&mut world, WEST, ledger), Ok(entries));
    assert_eq!(world.replay(WEST, &[0]), [], "its retention has yet to begin");
}

/// The epoch lane's members go back to these disks, and lane 0 loses nothing. Returns whether it had to be overruled.
fn overrule_epoch_lane(world: &mut World, backups: Vec<(NodeId, MemoryDisk)>) -> bool {
    let members = world.replicas(EAST, EPOCH_LANE);
    assert!(world.replicas(EAST, Lane(0)).iter().any(|node| !members.contains(node)));
    world.roll_back(&Vec::from_iter(backups.into_iter().filter(|(node, _)| members.contains(node))));
    world.run_for(10 * SECOND);
    let has_waited = world.status().epoch_lanes[0].waiting.is_some();
    world.outwait(|world| {
        world.order(EAST, AdminCommand::Overrule(EPOCH_LANE));
        world.status().epoch_lanes[0].waiting.clone()
    });
    world.run_for(30 * SECOND);
    has_waited
}

fn region_with_an_age() -> World {
    let mut shape = shape(&[12]);
    shape.storage.retain_age = Some(5 * SECOND);
    let mut world = World::healthy(shape);
    world.run_for(30 * SECOND);
    world
}

#[test]
fn overruling_the_epoch_lane_brings_back_no_old_settings() {
    let mut world = region_with_an_age();
    let backups = world.back_up_region(EAST);
    world.change_settings(EAST, false, |it| it.set_retain_age(None)).unwrap();
    world.change_settings(EAST, false, |it| it.bucket = Some("s3://history".into())).unwrap();
    let session = world.new_session(EAST);
    let kept = world.append_in_turn(session, 0, 50);
    world.run_for(20 * SECOND);
    overrule_epoch_lane(&mut world, backups);
    assert_eq!(world.replay(EAST, &[0]), kept);
    for node in world.nodes_of(EAST) {
        let settings = world.server(node).unwrap().report().settings;
        assert_eq!((settings.retain_age(), settings.bucket.as_deref()), (None, Some("s3://history")));
    }
}

/// No node has a copy of a topic's retention, so nothing shows that the change was lost.
#[test]
fn overruling_the_epoch_lane_suspends_retention_until_an_operator_confirms_it() {
    assert!(lose_a_change_of_retention(Rollback::ToAnEarlierGeneration));
}

/// The other lanes have heard of the records that it loses, so it waits to be overruled (C10).
#[test]
fn so_does_overruling_an_epoch_lane_that_went_back_within_its_generation() {
    assert!(lose_a_change_of_retention(Rollback::WithinAGeneration));
}

/// The power fails before the other nodes have saved what they heard, so the lane goes on without an operator. They save
/// that twice a second, so some of these moments are too late.
#[test]
fn so_does_an_epoch_lane_that_goes_on_behind_the_other_lanes() {
    let has_waited =
        [0, 1, 2, 3, 4].map(|it| lose_a_change_of_retention(Rollback::InAPowerCut(it * SECOND / 10)));
    assert!(has_waited.contains(&false));
}

#[derive(PartialEq)]
enum Rollback {
    ToAnEarlierGeneration,
    WithinAGeneration,
    /// The change is made this long after the disks were copied.
    InAPowerCut(Duration),
}

/// Returns whether the epoch lane had to be overruled.
fn lose_a_change_of_retention(rollback: Rollback) -> bool {
    let mut world = region_with_an_age();
    let session = world.new_session(EAST);
    let orders = create(&mut world, session, "orders", Retain::Default);
    let fill = |world: &mut World| (append(world, session, orders), world.append_in_turn(session, 0, 1));
    // Entries that came after the change would name its record (C10).
    let earlier = matches!(rollback, Rollback::InAPowerCut(_)).then(|| fill(&mut world));
    world.run_for(SECOND);
    let backups = world.back_up_region(EAST);
    if let Rollback::InAPowerCut(delay) = rollback {
        world.run_for(delay);
        // Its answer would take seconds, in which every node saves what it has heard.
        world.set_retention(world.client_of(session), "orders", Retain::Forever);
    } else {
        set_retention(&mut world, session, "orders", Retain::Forever);
    }
    let (entries, expired) = earlier.unwrap_or_else(|| fill(&mut world));
    match rollback {
        Rollback::ToAnEarlierGeneration => {
            let follower = world.replicas(EAST, EPOCH_LANE)[2];
            world.crash(follower);
            world.start(follower);
            world.run_for(2 * SECOND);
        }
        Rollback::WithinAGeneration => {}
        Rollback::InAPowerCut(_) => {
            world.run_for(SECOND / 30);
            world.kill_client(world.client_of(session));
            world.roll_back(&world.back_up_region(EAST));
        }
    }
    let has_waited = overrule_epoch_lane(&mut world, backups);
    assert_eq!(read(&mut world, EAST, orders), Ok(entries.clone()));
    assert_eq!(world.replay(EAST, &[0]), expired);
    assert!(world.status().problems.iter().any(|it| it.contains("retention is suspended")));

    let session = world.new_session(EAST);
    set_retention(&mut world, session, "orders", Retain::Forever);
    let operator = world.new_process(EAST);
    let client = operator.client();
    world.block_on(&operator, async move { client.change_settings(|_| {}, false).await.unwrap() });
    world.run_for(10 * SECOND);
    assert_eq!(read(&mut world, EAST, orders), Ok(entries));
    assert_eq!(world.replay(EAST, &[0]), []);
    assert!(world.status().healthy, "{}", world.status());
    has_waited
}

/// Any token that may append to a group's log may create it, with any retention. Only `--trim` may change that.
#[test]
fn a_groups_log_lasts_as_long_as_its_topic_whoever_created_it() {
    const HOUR: Retain = Retain::For(Duration::from_secs(3600));
    let mut world = World::healthy(shape(&[3]));
    let process = world.new_process(EAST);
    let client = process.client();
    world.block_on(&process, async move {
        let orders = client.create_topic_with("orders", 1, Retain::Forever).await.unwrap();
        for (group, first) in [("billing", HOUR), ("audit", Retain::Default)] {
            let log = format!("_group.{group}");
            let retention_after_a_join = async || {
                drop(client.session().join_group(group, &orders, GroupOptions::default()).await.unwrap());
                client.describe_topic(&log).await.unwrap().retain()
            };
            client.create_topic_with(&log, 1, first).await.unwrap();
            assert_eq!(retention_after_a_join().await, Retain::Forever);
            client.set_retention(&log, HOUR).await.unwrap();
            assert_eq!(retention_after_a_join().await, HOUR);
        }
    });
}

#[test]
fn a_trim_logs_no_more_for_the_shards_that_lost_their_entries_long_ago() {
    let logged_bytes = |shards: u32| {
        let mut shape = Shape::of(&[3], 1, 2000);
        shape.storage.retain_age = Some(SECOND);
        let mut world = World::healthy(shape);
        let session = world.new_session(EAST);
        (0..shards).for_each(|shard| _ = world.append(session, &[shard]));
        world.run_for(5 * SECOND);
        let stream = Stream { lane: Lane(0), origin: EAST };
        let head = world.replicas(EAST, Lane(0))[0];
        let (grown, trimmed) = {
            let store = world.server(head).unwrap().store();
            (store.grown_bytes(stream), store.trim(stream).index())
        };
        world.append_in_turn(session, 0, 100);
        world.run_for(3 * SECOND);
        let store = world.server(head).unwrap().store();
        assert!(store.trim(stream).index() > trimmed);
        assert_eq!(store.trim(stream).shards().count(), shards as usize);
        store.grown_bytes(stream) - grown
    };
    let (few, many) = (logged_bytes(1), logged_bytes(2000));
    assert!(many < few * 3 / 2, "it logged {many} bytes, and {few} with one shard");
}

/// Far has the entries before it makes the change, and only west's absence keeps them. East gets far's log last.
#[test]
fn a_change_in_a_third_region_keeps_what_a_split_held_back() {
    const FAR: Origin = Origin(2);
    let mut shape = shape(&[3, 3, 3]);
    shape.storage.retain_age = Some(2 * SECOND);
    let mut world = World::healthy(shape);
    let [east, far] = [EAST, FAR].map(|region| world.new_session(region));
    let orders = create(&mut world, east, "orders", Retain::Default);
    world.await_health();
    world.isolate(WEST);
    let entries = append(&mut world, east, orders);
    world.run_for(5 * SECOND);
    world.drop_messages(|it| {
        it.shipment().is_some_and(|it| {
            it.stream == Stream { lane: EPOCH_LANE, origin: FAR }
                && it
                    .records
                    .iter()
                    .any(|it| it.stream_state().newest_entry == it.stream_state().clock.epoch())
        })
    });
    set_retention(&mut world, far, "orders", Retain::Forever);
    world.mend_all();
    world.run_for(5 * SECOND);
    world.clear_filter();
    world.await_health();
    for region in [EAST, WEST, FAR] {
        assert_eq!(read(&mut world, region, orders), Ok(entries.clone()), "in region {region}");
    }
    world.finish();
}

/// The new head cannot ask west about its topics, and need not for entries that were free to go before.
#[test]
fn retention_goes_on_in_a_split_though_the_epoch_lane_moves() {
    let mut shape = shape(&[4, 3]);
    shape.storage.retain_age = Some(5 * SECOND);
    let mut world = World::healthy(shape);
    let session = world.new_session(EAST);
    world.append_in_turn(session, 0, 10);
    world.run_for(2 * SECOND);
    world.isolate(WEST);
    world.crash(world.replicas(EAST, EPOCH_LANE)[0]);
    world.run_for(10 * SECOND);
    assert_eq!(world.replay(EAST, &[0]), []);
}

/// BUG-500. The lane misses the change, and gets the old horizons only once that has been answered.
#[test]
fn nothing_goes_under_an_old_retention_once_a_longer_one_is_acknowledged() {
    for (is_topic, fails_over) in [(true, false), (false, false), (true, true)] {
        let mut shape = shape(&[6]);
        shape.storage.retain_age = Some(SECOND);
        let mut world = World::healthy(shape);
        let session = world.new_session(EAST);
        let orders = create(&mut world, session, "orders", Retain::Default);
        world.run_for(5 * SECOND);
        let head = world.replicas(EAST, EPOCH_LANE)[0];
        world.filter(|it| match it.peer() {
            Some(Message::Settings(..)) => Fate::Hold,
            _ if is_horizons(it) => Fate::Hold,
            _ => Fate::Deliver,
        });
        let entries = append(&mut world, session, orders);
        world.run_for(SECOND * 3 / 2);
        let late = world.take_held();
        if is_topic {
            world.set_retention(world.client_of(session), "orders", Retain::Forever);
            if fails_over {
                world.run_for(SECOND / 10);
                world.crash(head);
            }
            world.outwait(|world| world.unfinished_operation());
        } else {
            world.change_settings(EAST, false, |it| it.set_retain_age(None)).unwrap();
        }
        assert_eq!(read(&mut world, EAST, orders), Ok(entries.clone()), "at the answer");
        late.into_iter().for_each(|it| world.deliver(it));
        world.run_for(3 * SECOND);
        assert_eq!(read(&mut world, EAST, orders), Ok(entries), "{is_topic}, {fails_over}");
    }
}

/// The heal comes before the change is acknowledged, so the lane's old horizons are still within their lease.
#[test]
fn a_lane_that_misses_the_news_keeps_what_a_split_held_back_though_it_heals_at_once() {
    let (mut world, session, orders, entries) = split_with_expired_entries();
    world.drop_messages(is_horizons);
    world.set_retention(world.client_of(session), "orders", Retain::Forever);
    world.run_for(SECOND / 20);
    world.mend_all();
    world.run_for(5 * SECOND);
    assert_eq!(read(&mut world, EAST, orders), Ok(entries));
    world.finish();
}

/// BUG-501. It has the ledger's entries, and nobody is left to say what they are.
#[test]
fn a_new_region_that_outlives_the_old_ones_before_it_has_their_topics_suspends_retention() {
    let (mut world, _, ledger, entries) = new_regions_that_lack_a_topic(1);
    world.destroy_region(EAST);
    world.clear_filter();
    world.run_for(10 * SECOND);
    world.order(WEST, AdminCommand::Retire(EAST));
    world.run_for(20 * SECOND);
    assert_eq!(read(&mut world, WEST, ledger), Ok(entries.clone()));
    assert!(world.status().problems.iter().any(|it| it.contains("retention is suspended")));

    let session = world.new_session(WEST);
    create(&mut world, session, "ledger", Retain::Forever);
    world.change_settings(WEST, false, |_| {}).unwrap();
    // A new head does not ask again.
    let head = world.replicas(WEST, EPOCH_LANE)[0];
    world.crash(head);
    world.start(head);
    world.append_in_turn(session, 0, 1);
    world.run_for(10 * SECOND);
    assert_eq!(read(&mut world, WEST, ledger), Ok(entries));
    assert_eq!(world.replay(WEST, &[0]), []);
}

/// Each has read the other's log to its end, and neither log has the topic.
#[test]
fn two_new_regions_do_not_take_each_others_word_for_the_old_topics() {
    const FAR: Origin = Origin(2);
    let (mut world, _, ledger, entries) = new_regions_that_lack_a_topic(2);
    world.destroy_region(EAST);
    world.clear_filter();
    world.run_for(10 * SECOND);
    for region in [WEST, FAR] {
        world.order(region, AdminCommand::Retire(EAST));
        let session = world.new_session(region);
        world.append_in_turn(session, 0, 1);
    }
    world.run_for(20 * SECOND);
    for region in [WEST, FAR] {
        assert_eq!(read(&mut world, region, ledger), Ok(entries.clone()), "in region {region}");
    }
}

/// BUG-1641.
#[test]
#[ignore = "long; .ci/run runs it"]
fn copies_leave_retention_the_room_to_free_a_disk() {
    for seed in 2..=7 {
        let (mut world, ..) = region_that_copies_nothing_in(seed);
        world.change_settings(EAST, false, |it| it.set_retain_age(Some(SECOND))).unwrap();
        world.run_for(20 * SECOND);
        assert_eq!(world.replay(EAST, &[0]), [], "seed {seed}");
    }
}

/// East's disks are too full to copy anything, and it has had no retention.
fn region_that_copies_nothing() -> (World, ShardSet, Vec<AppendId>) {
    region_that_copies_nothing_in(1)
}

fn region_that_copies_nothing_in(seed: u64) -> (World, ShardSet, Vec<AppendId>) {
    let mut shape = shape(&[3, 3]);
    // Otherwise the first node to fill would leave its lanes, and fill no further.
    shape.tuning.min_replicas = 3;
    let mut world = World::new(shape, seed);
    world.await_health();
    let session = world.new_session(EAST);
    let orders = create(&mut world, session, "orders", Retain::Default);
    let entries = append(&mut world, session, orders);
    world.append_in_turn(session, 0, 10);
    world.run_for(2 * SECOND);
    let reserve_bytes = world.shape().storage.reserve_bytes;
    world.nodes_of(EAST).into_iter().for_each(|node| world.fill_disk(node, Some(2 * reserve_bytes)));
    let west = world.new_session(WEST);
    let is_exhausted = |world: &World| {
        let mut nodes = world.nodes_of(EAST).into_iter();
        nodes.all(|node| world.server(node).unwrap().store().space() == Space::Exhausted)
    };
    // Compaction makes room again at first.
    let has_filled = (0..100).any(|_| {
        for _ in 0..64 {
            let append = world.append_sized(west, &[1], 16_000);
            world.await_append(append).unwrap();
        }
        world.run_for(10 * SECOND);
        // A node that copies through an exhausted one is sent nothing more, and would stop just short.
        if world.is_exhausted(EAST) {
            for node in world.nodes_of(EAST) {
                if world.server(node).unwrap().store().space() != Space::Exhausted {
                    world.fill_disk(node, Some(reserve_bytes / 2));
                }
            }
        }
        is_exhausted(&world)
    });
    assert!(has_filled, "seed {seed}: {}", world.status());
    (world, orders, entries)
}

/// BUG-502. Only retention can make the room to copy west's log, which has the topic.
#[test]
fn retention_frees_a_full_disk_though_another_region_has_since_created_a_topic() {
    let (mut world, orders, _) = region_that_copies_nothing();
    let west = world.new_session(WEST);
    create(&mut world, west, "ledger", Retain::Forever);
    world.change_settings(EAST, false, |it| it.set_retain_age(Some(SECOND))).unwrap();
    world.run_for(10 * SECOND);
    assert!(matches!(read(&mut world, EAST, orders), Err(ReadError::Trimmed { .. })));
}

#[test]
fn a_full_disk_keeps_a_topic_that_another_region_has_since_made_forever() {
    let (mut world, orders, entries) = region_that_copies_nothing();
    let west = world.new_session(WEST);
    set_retention(&mut world, west, "orders", Retain::Forever);
    world.change_settings(EAST, false, |it| it.set_retain_age(Some(SECOND))).unwrap();
    world.run_for(10 * SECOND);
    assert_eq!(read(&mut world, EAST, orders), Ok(entries.clone()));

    // The same change here lets retention go on.
    let east = world.new_session(EAST);
    set_retention(&mut world, east, "orders", Retain::Forever);
    world.run_for(10 * SECOND);
    assert_eq!(read(&mut world, EAST, orders), Ok(entries));
    assert_eq!(world.replay(EAST, &[0]), []);
}

#[test]
fn a_new_age_counts_from_the_change_in_another_region_too_though_its_epoch_lane_restarts() {
    let mut world = World::healthy(shape(&[3, 3]));
    let session = world.new_session(EAST);
    create(&mut world, session, "clicks", Retain::For(20 * SECOND));
    let ledger = create(&mut world, session, "ledger", Retain::Forever);
    let entries = append(&mut world, session, ledger);
    world.run_for(30 * SECOND);
    set_retention(&mut world, session, "ledger", Retain::For(20 * SECOND));
    world.run_for(SECOND);
    world.nodes_of(WEST).into_iter().for_each(|node| world.crash(node));
    world.nodes_of(WEST).into_iter().for_each(|node| world.start(node));
    world.run_for(15 * SECOND);
    assert_eq!(read(&mut world, WEST, ledger), Ok(entries));
    world.run_for(15 * SECOND);
    assert!(matches!(read(&mut world, WEST, ledger), Err(ReadError::Trimmed { .. })));
}

#[test]
fn a_groups_log_that_a_member_lengthens_is_lengthened_in_every_region() {
    let mut world = World::healthy(shape(&[3, 3]));
    let [east, west] = [EAST, WEST].map(|region| world.new_process(region));
    let client = west.client();
    world.block_on(&west, async move {
        client.create_topic_with("_group.billing", 1, Retain::For(3600 * SECOND)).await.unwrap();
    });
    world.run_for(2 * SECOND);
    let client = east.client();
    world.block_on(&east, async move {
        let orders = client.create_topic_with("orders", 1, Retain::Forever).await.unwrap();
        drop(client.session().join_group("billing", &orders, GroupOptions::default()).await.unwrap());
    });
    world.run_for(2 * SECOND);
    let client = west.client();
    world.block_on(&west, async move {
        assert_eq!(client.describe_topic("_group.billing").await.unwrap().retain(), Retain::Forever);
    });
}

#[test]
fn a_topic_that_is_made_forever_in_a_split_keeps_its_entries() {
    let (mut world, session, orders, entries) = split_with_expired_entries();
    set_retention(&mut world, session, "orders", Retain::Forever);
    world.mend_all();
    world.run_for(5 * SECOND);
    assert_eq!(read(&mut world, EAST, orders), Ok(entries));
}

#[test]
fn the_other_side_of_a_split_can_keep_a_topic() {
    let (mut world, _, orders, entries) = split_with_expired_entries();
    let session = world.new_session(WEST);
    set_retention(&mut world, session, "orders", Retain::Forever);
    world.drop_messages(|it| it.shipment().is_some_and(|it| it.stream.origin == WEST));
    world.mend_all();
    world.run_for(5 * SECOND);
    assert_eq!(read(&mut world, EAST, orders), Ok(entries));
}

#[test]
fn a_new_age_counts_from_the_change_after_a_failover() {
    let mut world = World::healthy(shape(&[12]));
    let session = world.new_session(EAST);
    create(&mut world, session, "clicks", Retain::For(60 * SECOND));
    let ledger = create(&mut world, session, "ledger", Retain::Forever);
    let entries = append(&mut world, session, ledger);
    world.run_for(70 * SECOND);
    set_retention(&mut world, session, "ledger", Retain::For(60 * SECOND));
    for node in world.replicas(EAST, EPOCH_LANE) {
        world.crash(node);
        world.run_for(3 * SECOND);
        world.start(node);
        world.run_for(2 * SECOND);
    }
    assert_eq!(read(&mut world, EAST, ledger), Ok(entries));
}

#[test]
fn retention_frees_a_full_disk_though_another_region_has_changed_one_topic() {
    let (mut world, ..) = region_that_copies_nothing();
    let west = world.new_session(WEST);
    set_retention(&mut world, west, "orders", Retain::Forever);
    world.change_settings(EAST, false, |it| it.set_retain_age(Some(SECOND))).unwrap();
    world.run_for(20 * SECOND);
    assert_eq!(world.replay(EAST, &[0]), []);
}

/// BUG-531. West's list of retentions shows no change, but its log has one that east reads long before its correction.
#[test]
fn a_retention_that_was_shortened_and_put_back_in_a_split_takes_nothing_after_the_heal() {
    let mut shape = shape(&[3, 3]);
    shape.storage.retain_age = Some(2 * SECOND);
    let mut world = World::healthy(shape);
    let [east, west] = [EAST, WEST].map(|region| world.new_session(region));
    let ledger = create(&mut world, east, "ledger", Retain::Forever);
    world.run_for(2 * SECOND);
    world.isolate(WEST);
    let entries = append(&mut world, east, ledger);
    let stream = Stream { lane: EPOCH_LANE, origin: WEST };
    let tip = |world: &World| {
        world.server(world.replicas(WEST, EPOCH_LANE)[0]).unwrap().store().tip(stream).position.index
    };
    let before = tip(&world);
    set_retention(&mut world, west, "ledger", Retain::Default);
    // So that the two changes travel in different messages.
    for _ in 0..4000 {
        world.append_in_turn(west, 0, 1);
        world.run_for(SECOND / 50);
    }
    let mistaken = tip(&world);
    set_retention(&mut world, west, "ledger", Retain::Forever);

    // The backlog comes slowly, a part at a time.
    let hold_back = |world: &mut World, last| {
        world.drop_messages(move |it| {
            it.shipment()
                .is_some_and(|it| it.stream == stream && it.records.iter().any(|it| it.index() > last))
        })
    };
    hold_back(&mut world, before);
    world.mend_all();
    world.run_for(10 * SECOND);
    hold_back(&mut world, mistaken);
    world.run_for(10 * SECOND);
    let copied =
        world.server(world.replicas(EAST, EPOCH_LANE)[0]).unwrap().store().tip(stream).position.index;
    assert!(before + 100 < copied && copied <= mistaken, "east has the first change, and not the second");
    world.clear_filter();
    world.run_for(5 * SECOND);
    assert_eq!(read(&mut world, WEST, ledger), Ok(entries.clone()), "in west");
    assert_eq!(read(&mut world, EAST, ledger), Ok(entries), "in east");
}

/// BUG-532. West is there when east would trim again, but has yet to get the topics itself.
#[test]
fn a_new_region_does_not_take_the_word_of_one_that_was_still_catching_up() {
    const FAR: Origin = Origin(2);
    let mut shape = shape(&[3, 3, 3]);
    shape.storage.retain_age = Some(2 * SECOND);
    let mut world = World::with_regions(1, shape, 1);
    world.outwait(|world| (!world.status().healthy).then(|| world.status().to_string()));
    let session = world.new_session(EAST);
    let ledger = create(&mut world, session, "ledger", Retain::Forever);
    let entries = append(&mut world, session, ledger);
    world.run_for(5 * SECOND);
    world.change_settings(EAST, false, |it| it.set_retain_age(None)).unwrap();
    // West gets some of these epochs, but not the topics that are logged again after them.
    for _ in 0..4000 {
        world.append_in_turn(session, 0, 1);
        world.run_for(SECOND / 50);
    }
    let stream = Stream { lane: EPOCH_LANE, origin: EAST };
    let relogged = world.server(NodeId(0)).unwrap().store().tip(stream).position.index;
    world.drop_messages(move |it| {
        it.shipment()
            .is_some_and(|it| it.stream == stream && it.records.iter().any(|it| it.index() > relogged))
    });
    let add_region = |world: &mut World, earlier: &[Origin]| {
        world.add_region();
        for node in Vec::from_iter(earlier.iter().flat_map(|region| world.nodes_of(*region))) {
            world.crash(node);
            world.start(node);
            world.run_for(2 * SECOND);
        }
        world.run_for(10 * SECOND);
    };
    add_region(&mut world, &[EAST]);
    world.change_settings(EAST, false, |it| it.set_retain_age(Some(2 * SECOND))).unwrap();
    world.run_for(10 * SECOND);
    add_region(&mut world, &[EAST, WEST]);
    assert_eq!(read(&mut world, FAR, ledger), Ok(entries.clone()), "before east is lost");

    world.destroy_region(EAST);
    world.clear_filter();
    world.run_for(10 * SECOND);
    for region in [WEST, FAR] {
        world.order(region, AdminCommand::Retire(EAST));
        let session = world.new_session(region);
        world.append_in_turn(session, 0, 1);
    }
    world.run_for(20 * SECOND);
    assert_eq!(read(&mut world, WEST, ledger), Ok(entries.clone()), "in west");
    assert_eq!(read(&mut world, FAR, ledger), Ok(entries), "in far");
}

/// So that they have the newest cluster file.
fn restart_in_turn(world: &mut World, regions: &[Origin]) {
    for node in Vec::from_iter(regions.iter().flat_map(|region| world.nodes_of(*region))) {
        world.crash(node);
        world.start(node);
        world.run_for(2 * SECOND);
    }
    world.run_for(10 * SECOND);
}

/// BUG-590. Far has missed east's trim, and has yet to get the topic when west trims for the first time.
#[test]
fn a_regions_first_trim_does_not_count_one_that_is_still_catching_up() {
    const FAR: Origin = Origin(2);
    const LAST: Origin = Origin(3);
    let mut world = World::with_regions(2, shape(&[3, 3, 3, 3]), 1);
    world.outwait(|world| (!world.status().healthy).then(|| world.status().to_string()));
    let [east, west] = [EAST, WEST].map(|region| world.new_session(region));
    let fill = |world: &mut World, session| {
        for _ in 0..4000 {
            world.append_in_turn(session, 0, 1);
            world.run_for(SECOND / 50);
        }
        world.run_for(2 * SECOND);
    };
    let end_of = |world: &World, origin| {
        let (stream, head) = (Stream { lane: EPOCH_LANE, origin }, world.replicas(origin, EPOCH_LANE)[0]);
        (stream, world.server(head).unwrap().store().tip(stream).position.index)
    };
    let hold_back = |world: &mut World, ends: Vec<(Stream, u64)>| {
        world.drop_messages(move |it| {
            let Some(it) = it.shipment() else { return false };
            let last = it.records.last().map_or(0, |it| it.index());
            ends.iter().any(|(stream, end)| it.stream == *stream && last > *end)
        })
    };
    // Nobody gets the end of west's log, which has the topic. East trims its own definition.
    fill(&mut world, west);
    let wests_end = end_of(&world, WEST);
    hold_back(&mut world, vec![wests_end]);
    let ledger = create(&mut world, east, "ledger", Retain::Forever);
    let entries = append(&mut world, east, ledger);
    world.change_settings(EAST, false, |it| it.set_retain_age(Some(2 * SECOND))).unwrap();
    world.run_for(15 * SECOND);
    world.change_settings(EAST, false, |it| it.set_retain_age(None)).unwrap();
    fill(&mut world, east);
    let easts_end = end_of(&world, EAST);
    hold_back(&mut world, vec![wests_end, easts_end]);

    world.add_region();
    restart_in_turn(&mut world, &[EAST, WEST]);
    world.change_settings(WEST, false, |it| it.set_retain_age(Some(2 * SECOND))).unwrap();
    world.run_for(15 * SECOND);
    // The last region reaches only west at first, and so hears of that trim.
    world.add_region();
    for (new, old) in world
        .nodes_of(LAST)
        .into_iter()
        .flat_map(|new| world.all_nodes().map(move |old| (new, old)))
        .collect::<Vec<_>>()
    {
        if [EAST, FAR].contains(&world.region_of(old)) {
            world.cut(Party::Node(new), Party::Node(old));
            world.cut(Party::Node(old), Party::Node(new));
        }
    }
    restart_in_turn(&mut world, &[EAST, WEST, FAR]);
    world.mend_all();
    world.run_for(10 * SECOND);
    assert_eq!(read(&mut world, FAR, ledger), Ok(entries.clone()), "before the old regions are lost");

    for region in [EAST, WEST] {
        world.destroy_region(region);
    }
    world.clear_filter();
    world.change_settings(LAST, false, |it| it.set_retain_age(Some(2 * SECOND))).unwrap();
    world.run_for(10 * SECOND);
    for region in [FAR, LAST] {
        [EAST, WEST].into_iter().for_each(|lost| world.order(region, AdminCommand::Retire(lost)));
        let session = world.new_session(region);
        world.append_in_turn(session, 0, 1);
    }
    world.run_for(20 * SECOND);
    assert_eq!(read(&mut world, LAST, ledger), Ok(entries));
}

/// BUG-504. An idle region is asked how far its log must be read, and then everything comes to rest.
#[test]
fn entries_still_expire_in_idle_regions() {
    let (mut world, _, orders, _) = split_with_expired_entries();
    world.mend_all();
    world.run_for(10 * SECOND);
    for region in [EAST, WEST] {
        assert!(matches!(read(&mut world, region, orders), Err(ReadError::Trimmed { .. })), "in {region}");
    }
    world.run_for(60 * SECOND);
    let shipments = world.count_messages(|it| it.shipment().is_some());
    world.run_for(10 * SECOND);
    assert_eq!(shipments.count(), 0);
}

#[test]
fn entries_go_once_a_new_age_has_passed() {
    let mut world = World::healthy(shape(&[3, 3]));
    let session = world.new_session(EAST);
    let clicks = create(&mut world, session, "clicks", Retain::For(20 * SECOND));
    let ledger = create(&mut world, session, "ledger", Retain::Forever);
    let entries = append(&mut world, session, ledger);
    world.run_for(30 * SECOND);
    append(&mut world, session, clicks);
    set_retention(&mut world, session, "ledger", Retain::For(20 * SECOND));
    world.run_for(SECOND);
    world.nodes_of(WEST).into_iter().for_each(|node| world.crash(node));
    world.nodes_of(WEST).into_iter().for_each(|node| world.start(node));
    world.run_for(15 * SECOND);
    assert_eq!(read(&mut world, WEST, ledger), Ok(entries));
    world.run_for(15 * SECOND);
    for (region, topic) in [(EAST, clicks), (EAST, ledger), (WEST, clicks), (WEST, ledger)] {
        assert!(matches!(read(&mut world, region, topic), Err(ReadError::Trimmed { .. })), "in {region}");
    }
}

/// BUG-502. No change in east could make up for two that it lacked.
#[test]
fn retention_frees_a_full_disk_though_another_region_has_changed_a_topic_twice() {
    let (mut world, orders, entries) = region_that_copies_nothing();
    let west = world.new_session(WEST);
    set_retention(&mut world, west, "orders", Retain::For(3600 * SECOND));
    set_retention(&mut world, west, "orders", Retain::Forever);
    world.change_settings(EAST, false, |it| it.set_retain_age(Some(SECOND))).unwrap();
    world.run_for(20 * SECOND);
    assert_eq!(world.replay(EAST, &[0]), []);
    assert_eq!(read(&mut world, EAST, orders), Ok(entries));
}

/// BUG-504.
#[test]
fn busy_regions_trim_all_of_their_lanes() {
    let mut shape = shape(&[3, 3]);
    shape.storage.retain_age = Some(2 * SECOND);
    let mut world = World::healthy(shape);
    let sessions = [EAST, WEST].map(|region| world.new_session(region));
    create(&mut world, sessions[0], "orders", Retain::Default);
    for session in sessions.into_iter().cycle().take(1000) {
        world.append(session, &[0]);
        world.run_for(SECOND / 100);
    }
    for (region, lane) in [(EAST, Lane(0)), (EAST, EPOCH_LANE), (WEST, Lane(0)), (WEST, EPOCH_LANE)] {
        let store = world.server(world.replicas(region, lane)[0]).unwrap().store();
        let stream = Stream { lane, origin: region };
        assert!(store.trim(stream).index() > store.tip(stream).position.index / 2, "{stream:?}");
    }
}

/// East takes a mistaken retention ahead of west's log. It then gets the entries long before it hears of the correction.
#[test]
fn a_shorter_retention_that_arrives_ahead_of_the_entries_takes_none_once_it_is_corrected() {
    let mut shape = shape(&[3, 3]);
    shape.storage.retain_age = Some(2 * SECOND);
    let mut world = World::healthy(shape);
    let [east, west] = [EAST, WEST].map(|region| world.new_session(region));
    let ledger = create(&mut world, west, "ledger", Retain::Forever);
    world.run_for(2 * SECOND);
    world.drop_messages(|it| {
        it.shipment().is_some_and(|it| it.stream.origin == WEST && !it.records.is_empty())
    });
    let entries = append(&mut world, west, ledger);
    set_retention(&mut world, west, "ledger", Retain::Default);
    // So that the two changes travel in different messages.
    for _ in 0..1000 {
        world.append_in_turn(west, 0, 1);
        world.append_in_turn(east, 0, 1);
        world.run_for(SECOND / 50);
    }
    let process = world.new_process(EAST);
    let client = process.client();
    let seen =
        world.block_on(&process, async move { client.describe_topic("ledger").await.unwrap().retain() });
    assert_eq!(seen, Retain::Default, "east has taken the change ahead of the log");

    let stream = Stream { lane: EPOCH_LANE, origin: WEST };
    let mistaken =
        world.server(world.replicas(WEST, EPOCH_LANE)[0]).unwrap().store().tip(stream).position.index;
    world.isolate(WEST);
    set_retention(&mut world, west, "ledger", Retain::Forever);
    world.drop_messages(move |it| {
        matches!(it.to_head(), Some((_, HeadMessage::Retentions { .. })))
            || it
                .shipment()
                .is_some_and(|it| it.stream == stream && it.records.iter().any(|it| it.index() > mistaken))
    });
    world.mend_all();
    world.run_for(20 * SECOND);
    assert_eq!(read(&mut world, EAST, ledger), Ok(entries.clone()), "before the correction arrives");
    world.clear_filter();
    world.run_for(5 * SECOND);
    assert_eq!(read(&mut world, WEST, ledger), Ok(entries.clone()), "in west");
    assert_eq!(read(&mut world, EAST, ledger), Ok(entries), "in east");
}

/// BUG-680. Each answer is held for longer than a client waits before it asks again.
#[test]
fn rival_changes_of_a_retention_are_each_made_once() {
    let mut shape = shape(&[3]);
    shape.storage.retain_age = Some(2 * SECOND);
    let mut world = World::healthy(shape);
    let session = world.new_session(EAST);
    create(&mut world, session, "orders", Retain::Default);
    for age in [100, 200, 300] {
        let client = world.new_client(EAST);
        world.set_retention(client, "orders", Retain::For(age * SECOND));
    }
    let has_ended = world.run_at_most(3 * SECOND, |world| world.unfinished_operation().is_none());
    assert!(has_ended, "they go on undoing each other");
    world.finish();
}

/// BUG-1540. The lost change lengthened a topic's own age, which removing the region's retention does not touch.
#[test]
fn an_overrule_suspends_topics_ages_too() {
    let mut world = World::healthy(shape(&[12]));
    let session = world.new_session(EAST);
    let orders = create(&mut world, session, "orders", Retain::For(5 * SECOND));
    let clicks = create(&mut world, session, "clicks", Retain::For(5 * SECOND));
    world.run_for(30 * SECOND);
    let backups = world.back_up_region(EAST);
    set_retention(&mut world, session, "orders", Retain::Forever);
    let entries = append(&mut world, session, orders);
    append(&mut world, session, clicks);
    // Its members must change, or it would go on without an operator. The former one loses the change too.
    let follower = world.replicas(EAST, EPOCH_LANE)[2];
    world.crash(follower);
    world.start(follower);
    world.run_for(2 * SECOND);
    let members = world.replicas(EAST, EPOCH_LANE);
    let (former, backups): (Vec<_>, _) =
        backups.into_iter().partition(|(node, _)| *node == follower && !members.contains(node));
    world.roll_back(&former);
    assert!(overrule_epoch_lane(&mut world, backups));
    assert_eq!(retention_of_orders(&mut world), Retain::For(5 * SECOND), "the change is not lost");
    assert_eq!(read(&mut world, EAST, orders), Ok(entries.clone()), "after the overrule");

    restart_in_turn(&mut world, &[EAST]);
    world.run_for(20 * SECOND);
    assert_eq!(read(&mut world, EAST, orders), Ok(entries.clone()), "under a later head");
    assert!(world.status().to_string().contains("retention is suspended"), "{}", world.status());

    let session = world.new_session(EAST);
    set_retention(&mut world, session, "orders", Retain::Forever);
    world.change_settings(EAST, false, |_| {}).unwrap();
    world.run_for(10 * SECOND);
    assert_eq!(read(&mut world, EAST, orders), Ok(entries));
    assert!(matches!(read(&mut world, EAST, clicks), Err(ReadError::Trimmed { .. })));
    assert!(!world.status().to_string().contains("retention is suspended"));
}

/// BUG-1540. A node gives the lane its lost settings back, and their age must not apply to a topic whose change was lost.
#[test]
fn recovered_settings_take_nothing_from_a_topic() {
    let mut world = World::healthy(shape(&[12]));
    let session = world.new_session(EAST);
    let orders = create(&mut world, session, "orders", Retain::Default);
    world.run_for(30 * SECOND);
    let backups = world.back_up_region(EAST);
    set_retention(&mut world, session, "orders", Retain::Forever);
    world.change_settings(EAST, false, |it| it.set_retain_age(Some(5 * SECOND))).unwrap();
    let entries = append(&mut world, session, orders);
    overrule_epoch_lane(&mut world, backups);
    assert_eq!(read(&mut world, EAST, orders), Ok(entries));
}

/// BUG-1541. The old horizons arrive long after the change was answered.
#[test]
fn late_horizons_take_nothing() {
    for retain in [Retain::Default, Retain::For(SECOND)] {
        let mut shape = shape(&[6]);
        shape.storage.retain_age = Some(SECOND);
        let mut world = World::healthy(shape);
        let session = world.new_session(EAST);
        let orders = create(&mut world, session, "orders", retain);
        world.filter(|it| if is_horizons(it) { Fate::Hold } else { Fate::Deliver });
        let entries = append(&mut world, session, orders);
        world.run_for(3 * SECOND);
        let late = world.take_held();
        set_retention(&mut world, session, "orders", Retain::Forever);
        assert_eq!(read(&mut world, EAST, orders), Ok(entries.clone()), "at the answer");
        late.into_iter().for_each(|it| world.deliver(it));
        world.run_for(3 * SECOND);
        assert_eq!(read(&mut world, EAST, orders), Ok(entries), "once kept for {retain}");
    }
}

/// BUG-314. Every copy of the change is lost, which the test checks.
#[test]
fn an_overrule_that_loses_every_copy_of_a_change_takes_nothing() {
    let mut shape = shape(&[12]);
    shape.storage.retain_age = Some(5 * SECOND);
    let mut world = World::healthy(shape);
    let session = world.new_session(EAST);
    let orders = create(&mut world, session, "orders", Retain::Default);
    world.run_for(30 * SECOND);
    let backups = world.back_up_region(EAST);
    set_retention(&mut world, session, "orders", Retain::Forever);
    let entries = append(&mut world, session, orders);
    let follower = world.replicas(EAST, EPOCH_LANE)[2];
    world.crash(follower);
    world.start(follower);
    world.run_for(2 * SECOND);
    let members = world.replicas(EAST, EPOCH_LANE);
    let (former, backups): (Vec<_>, _) =
        backups.into_iter().partition(|(node, _)| *node == follower && !members.contains(node));
    world.roll_back(&former);
    assert!(overrule_epoch_lane(&mut world, backups));
    assert_eq!(retention_of_orders(&mut world), Retain::Default, "the change is not lost");
    assert_eq!(read(&mut world, EAST, orders), Ok(entries.clone()), "after the overrule");
    assert!(world.status().to_string().contains("retention is suspended"), "{}", world.status());

    let session = world.new_session(EAST);
    set_retention(&mut world, session, "orders", Retain::Forever);
    world.change_settings(EAST, false, |it| it.set_retain_age(Some(5 * SECOND))).unwrap();
    world.append_in_turn(session, 0, 1);
    world.run_for(10 * SECOND);
    assert_eq!(read(&mut world, EAST, orders), Ok(entries));
    assert_eq!(world.replay(EAST, &[0]), []);
}

fn retention_of_orders(world: &mut World) -> Retain {
    let process = world.new_process(EAST);
    let client = process.client();
    world.block_on(&process, async move { client.describe_topic("orders").await.unwrap().retain() })
}

/// BUG-2651. East answers pings, but far's pulls are slow to reach it.
#[test]
fn a_new_region_gets_from_the_origin_what_a_third_has_trimmed() {
    const FAR: Origin = Origin(2);
    let mut shape = shape(&[3, 3, 3]);
    shape.storage.retain_age = Some(2 * SECOND);
    let mut world = World::with_regions(2, shape, 1);
    world.outwait(|world| (!world.status().healthy).then(|| world.status().to_string()));
    world.change_settings(EAST, false, |it| it.set_retain_age(None)).unwrap();
    let session = world.new_session(EAST);
    let orders = create(&mut world, session, "orders", Retain::Default);
    let entries = append(&mut world, session, orders);
    for _ in 0..10 {
        world.append_in_turn(session, 0, 1);
        world.run_for(SECOND);
    }
    let store = world.server(world.nodes_of(WEST)[0]).unwrap().store();
    assert!(store.trim(Stream { lane: Lane(0), origin: EAST }).index() > 0, "west has trimmed nothing");

    world.add_region();
    world.run_for(5 * SECOND);
    world.change_settings(FAR, false, |it| it.set_retain_age(Some(3600 * SECOND))).unwrap();
    let (east, far) = (world.nodes_of(EAST), world.nodes_of(FAR));
    world.drop_messages(move |it| {
        matches!(it.shipping(), Some(ShippingMessage::Pull(pull)) if pull.feed.stream.lane == Lane(0))
            && far.iter().any(|node| it.from == Party::Node(*node))
            && east.iter().any(|node| it.to == Party::Node(*node))
    });
    for node in [world.nodes_of(EAST), world.nodes_of(WEST)].concat() {
        world.crash(node);
        world.start(node);
        world.run_for(2 * SECOND);
    }
    world.run_for(10 * SECOND);
    world.clear_filter();
    world.run_for(10 * SECOND);
    assert_eq!(read(&mut world, FAR, orders), Ok(entries));
}
