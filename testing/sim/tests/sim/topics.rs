//! Topics and read starts, at moments that seeds seldom reach.

use std::cell::{Cell, OnceCell};
use std::rc::Rc;
use std::time::{Duration, SystemTime};

use sennit::{Addressed, AppendError, Conditions, NewEntry, Pending, Refusal, Stamp, Start, TopicId, Until};
use sennit_checker as history;
use sennit_protocol::messages::HeadMessage;
use sennit_sim::{Fate, Party, Shape, World};
use sennit_wire::{Lane, Origin, Request, Shard};

const EAST: Origin = Origin(0);
const WEST: Origin = Origin(1);

#[test]
fn a_read_from_a_time_has_an_atomic_entry_that_was_logged_pages_after_later_ones() {
    let mut world = World::healthy(Shape::plain(1));
    let (slow, fast) = (world.new_session(EAST), world.new_session(EAST));

    // Lane 0 makes room for an entry that lane 2 decides, and does not hear the outcome.
    let mut proposals = 0;
    world.filter(move |it| match it.to_head() {
        Some((Lane(0), HeadMessage::ClockUpdate { from: Lane(2), steps, .. })) if !steps.is_empty() => {
            proposals += 1;
            if proposals == 1 { Fate::Deliver } else { Fate::Lose }
        }
        _ => Fate::Deliver,
    });
    let key = world.new_key_in(slow, Lane(2));
    let mut expected = vec![world.append_under(slow, key, &[0])];
    world.run_until("the outcome to be lost", |world| world.filtered() > 0);
    world.run_for(Duration::from_millis(30));
    for _ in 0..3 {
        expected.push(world.append_sized(fast, &[0], 40_000));
        world.await_append(expected[expected.len() - 1]).unwrap();
    }
    world.clear_filter();
    assert!(world.await_keyed(expected[0]).unwrap() < world.acknowledged_stamp(expected[1]).unwrap());

    let start = (Start::Time(SystemTime::UNIX_EPOCH), Some(history::Start::Time));
    let reader = world.read_sets(fast, vec![0.into()], start, Until::End);
    world.run_until("the end of the read", |world| world.reading(reader).ending.is_some());
    assert_eq!(world.reading(reader).delivered, expected);
    world.finish();
}

#[test]
fn a_read_of_the_last_few_does_not_fetch_a_long_history_that_has_gone_quiet() {
    const ENTRIES: u32 = 8000;
    const ENTRY_BYTES: usize = 4000;
    let mut world = World::healthy(Shape::plain(1));
    let process = world.new_process(EAST);
    let (fetched, client) = (Rc::new(Cell::new(0)), Party::Client(process.id));
    let counted = fetched.clone();
    world.watch(move |it| counted.set(counted.get() + if it.to == client { it.read_bytes() } else { 0 }));
    let session = process.client().session();
    let (last, stamps) = world.block_on(&process, async move {
        let topic = session.client().create_topic("busy", 64).await.unwrap();
        let lane_of = |shard| session.client().cluster().layout().lane_of(shard);
        let neighbour =
            (0..64).map(|it| topic.id().shard(it)).find(|it| lane_of(*it) == lane_of(0u32.into())).unwrap();
        let mut stamps = Vec::new();
        for number in 0..ENTRIES {
            stamps.push(session.append(0, [number as u8; ENTRY_BYTES].as_slice()).await.unwrap());
        }
        // Another shard of its lane goes on.
        for _ in 0..2000 {
            session.append(neighbour, "other").await.unwrap();
        }
        let mut reader = session.read([0], Start::Last(20), Until::End).await.unwrap();
        let mut last = Vec::new();
        while let Some(entry) = reader.next().await {
            last.push(entry.unwrap().stamp);
        }
        (last, stamps)
    });
    assert_eq!(last, stamps[stamps.len() - 20..]);
    assert!(fetched.get() < ENTRIES as usize * ENTRY_BYTES / 8, "{} bytes were fetched", fetched.get());
    println!("{} bytes were fetched", fetched.get());
}

#[test]
fn an_append_by_id_to_a_shard_that_no_topic_has_is_refused() {
    let mut world = World::healthy(Shape::plain(1));
    let (process, other) = (world.new_process(EAST), world.new_process(EAST));
    let session = process.client().session();
    let creator = world.new_process(EAST);
    let client = creator.client().clone();
    let four = world.block_on(&creator, async move { client.create_topic("four", 4).await.unwrap() });
    world.block_on(&process, async move {
        let (key, tag) = (session.client().new_key(), Conditions::new().tag("a"));
        for shard in [four.id().shard(4), TopicId::of("absent").unwrap().shard(0)] {
            let refused = Err(AppendError::from(Refusal::UnknownShard(shard)));
            assert_eq!(session.append(shard, "lost").await, refused);
            assert_eq!(session.append_atomic([0.into(), shard], "lost").await, refused);
            assert_eq!(session.append_if([shard], "lost", &tag).await, refused);
            assert!(session.try_submit(shard, "lost").unwrap().await.unwrap_err().is_definite());
            assert!(session.append_keyed(&key, [shard], "lost").await.is_err());
            let writer = session.client().writer("billing").await.unwrap();
            assert_eq!(writer.append(1, [shard], "lost").await, refused);
            assert!(
                session.read([shard], Start::Beginning, Until::End).await.unwrap().next().await.is_none()
            );
        }
    });
    // A client that has never heard of the topic looks it up, once.
    let lookups = world.count_messages(|it| matches!(it.request(), Some(Request::Topics { .. })));
    let (session, shard) = (other.client().session(), TopicId::of("four").unwrap().shard(3));
    world.block_on(&other, async move {
        for _ in 0..3 {
            session.append(shard, "kept").await.unwrap();
        }
    });
    assert_eq!(lookups.count(), 1);
}

/// Appends as a program that looks nothing up, and as the SDK of 0.3.0 does with another region's `Topic`.
fn append_unchecked(world: &mut World, topic: &str) -> Pending {
    let (client, shard) = (world.new_client(EAST), TopicId::of(topic).unwrap().shard(0));
    let pending = Rc::new(OnceCell::new());
    let shared = pending.clone();
    world.run_program(client, move |client, now, _| {
        let payload = Addressed::new([shard], &"order").unwrap().payload;
        shared.get_or_init(|| Cell::new(client.submit(now, &client.session(), shard, &payload).ok()));
    });
    world.run_until("the append", |_| pending.get().is_some());
    pending.get().unwrap().take().unwrap()
}

fn outcome_of(world: &mut World, pending: &Pending) -> Result<Stamp, AppendError> {
    world.run_until("the outcome", |_| pending.try_result().is_some());
    pending.try_result().unwrap()
}

fn create(world: &mut World, region: Origin, name: &'static str) {
    let process = world.new_process(region);
    let client = process.client();
    world.block_on(&process, async move { client.create_topic(name, 1).await.unwrap() });
}

/// BUG-3761.
#[test]
fn a_head_asks_another_region_about_a_topic_round_a_cut_link() {
    let mut world = World::healthy(Shape::plain(2));
    let remote = Party::Node(world.replicas(WEST, Lane(world.shape().cluster.lanes))[0]);
    for node in world.nodes_of(EAST).into_iter().map(Party::Node) {
        world.cut(node, remote);
        world.cut(remote, node);
    }
    world.run_for(Duration::from_secs(3));
    let absent = append_unchecked(&mut world, "absent");
    let refusal = Refusal::UnknownShard(TopicId::of("absent").unwrap().shard(0));
    assert_eq!(outcome_of(&mut world, &absent), Err(refusal.into()));
}

/// BUG-3761.
#[test]
fn a_head_asks_another_region_through_a_third() {
    let mut shape = Shape::plain(3);
    shape.storage.retain_age = Some(Duration::from_secs(2));
    let mut world = World::healthy(shape);
    for east in world.nodes_of(EAST).into_iter().map(Party::Node) {
        for west in world.nodes_of(WEST).into_iter().map(Party::Node) {
            world.cut(east, west);
            world.cut(west, east);
        }
    }
    world.run_for(Duration::from_secs(3));
    let session = world.new_session(EAST);
    world.append_in_turn(session, 0, 1);
    world.run_for(Duration::from_secs(10));
    let reader = world.read(session, &[0], Start::Oldest, Until::End);
    world.run_until("the end of a read", |world| world.reading(reader).ending.is_some());
    assert_eq!(world.reading(reader).delivered, [], "an idle region's entry has not expired");

    let absent = append_unchecked(&mut world, "absent");
    let refusal = Refusal::UnknownShard(TopicId::of("absent").unwrap().shard(0));
    assert_eq!(outcome_of(&mut world, &absent), Err(refusal.into()));
}

/// BUG-1082.
#[test]
fn a_head_refuses_a_topic_that_no_region_has_and_waits_for_one_that_is_on_its_way() {
    let mut world = World::healthy(Shape::plain(3));
    let absent = append_unchecked(&mut world, "absent");
    let refusal = Refusal::UnknownShard(TopicId::of("absent").unwrap().shard(0));
    assert_eq!(outcome_of(&mut world, &absent), Err(refusal.into()));

    let delays: [(_, _, fn(&mut World)); 3] = [
        ("split", WEST, |world| world.isolate(WEST)),
        ("backlog", WEST, |world| world.drop_messages(|it| it.shipment().is_some())),
        ("lane", EAST, |world| {
            world.drop_messages(|it| matches!(it.to_head(), Some((_, HeadMessage::ShardCounts(_)))))
        }),
    ];
    for (name, region, delay) in delays {
        delay(&mut world);
        create(&mut world, region, name);
        let pending = append_unchecked(&mut world, name);
        world.run_for(Duration::from_secs(4));
        assert_eq!(pending.try_result(), None, "{name}");
        world.clear_filter();
        world.mend_all();
        outcome_of(&mut world, &pending).expect(name);
    }
}

/// BUG-1550. Only one of the trim's lanes has the absent topic's shard.
#[test]
fn a_trim_that_names_an_absent_topic_is_not_refused_after_other_lanes_have_trimmed() {
    let mut world = World::healthy(Shape::of(&[3], 4, 4));
    let process = world.new_process(EAST);
    let session = process.client().session();
    world.block_on(&process, async move {
        let mut shards = Vec::from_iter((0..4).map(Shard));
        for shard in &shards {
            session.append(*shard, "entry").await.unwrap();
        }
        shards.push(TopicId::of("absent").unwrap().shard(0));
        let mut reader = session.read(&shards, Start::Beginning, Until::End).await.unwrap();
        while reader.next().await.transpose().unwrap().is_some() {}
        let error = session.trim(&shards, &reader.bookmark()).await.unwrap_err();
        for shard in &shards[..4] {
            let mut reader = session.read([*shard], Start::Beginning, Until::End).await.unwrap();
            let is_kept = reader.next().await.unwrap().is_ok();
            assert!(is_kept || error.is_retryable(), "{shard:?} was trimmed, and the answer was: {error}");
        }
    });
}

#[test]
fn a_denial_from_before_a_topic_was_created_refuses_no_later_append() {
    let mut world = World::healthy(Shape::plain(1));
    world.filter(|it| match it.to_head() {
        Some((_, HeadMessage::ShardUnknown { .. })) => Fate::Hold,
        Some((_, HeadMessage::ShardCounts(_))) => Fate::Lose,
        _ => Fate::Deliver,
    });
    let _early = append_unchecked(&mut world, "orders");
    world.run_until("the denial", |world| !world.held().is_empty());
    create(&mut world, EAST, "orders");
    let late = append_unchecked(&mut world, "orders");
    world.run_for(Duration::from_millis(200));
    world.take_held().into_iter().for_each(|denial| world.deliver(denial));
    world.run_for(Duration::from_secs(3));
    world.clear_filter();
    outcome_of(&mut world, &late).unwrap();
}

#[test]
fn guards_by_key_meet_though_their_writers_hold_different_counts_of_shards() {
    let mut world = World::healthy(Shape::plain(2));
    let processes = [EAST, Origin(1)].map(|region| world.new_process(region));
    world.isolate(Origin(1));
    let [narrow, _] = [(0, 4), (1, 12)].map(|(region, shards)| {
        let client = processes[region].client();
        world.block_on(&processes[region], async move { client.create_topic("bank", shards).await.unwrap() })
    });
    world.run_for(Duration::from_millis(500));
    world.mend_all();
    world.run_for(Duration::from_secs(3));
    let session = processes[0].client().session();
    world.block_on(&processes[0], async move {
        let wide = session.client().describe_topic("bank").await.unwrap();
        let is_apart = |key: &String| {
            narrow.locate(key).here
                != wide.id().shard_for(key.as_bytes(), sennit::KeyHash::Murmur2, wide.shard_count())
        };
        let mut keys = (0..).map(|it: u32| it.to_string()).filter(is_apart);
        for [first, second] in [[&narrow, &wide], [&wide, &narrow]] {
            let (key, read) =
                (keys.next().unwrap(), session.read([&wide], Start::End, Until::End).await.unwrap());
            let unchanged = Conditions::new().tag(&key).unless_changed(&read.bookmark());
            let spend =
                async |topic| session.append_if([topic], NewEntry::new("-100").key(&key), &unchanged).await;
            let stamp = spend(first).await.unwrap();
            assert_eq!(spend(second).await.unwrap_err().conflict(), Some(stamp));
        }
    });
}
