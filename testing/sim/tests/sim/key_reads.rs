//! A read of only some keys gives each entry that named one of them, and no other. See journal/811.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use sennit::{
    Bookmark, Client, Conditions, Entry, GroupOptions, NewEntry, ReadError, Reader, ShardSet, SnapshotError,
    Start, Topic, TrimError, Until,
};
use sennit_sim::{Shape, World};
use sennit_wire::{Lane, Origin, ReadAnswer, Response};

use crate::bucket_reads::{evicted_world, fill, run};

const EAST: Origin = Origin(0);
const WEST: Origin = Origin(1);
const SECOND: Duration = Duration::from_secs(1);

/// The last two are too long to be recorded whole.
const KEYS: [&str; 6] = [
    "ann",
    "bob",
    "",
    "annie",
    "5e0c7a52-9f0e-4c57-8b1d-3a6f2d9c4e71",
    "5e0c7a52-9f0e-4c57-8b1d-3a6f2d9c4e72",
];

async fn drain(mut reader: Reader) -> Result<Vec<Entry>, ReadError> {
    let mut entries = Vec::new();
    while let Some(batch) = reader.next_batch().await {
        entries.extend(batch?);
    }
    Ok(entries)
}

async fn read_only(client: &Client, topic: &Topic, key: &str, start: Start) -> Result<Vec<Entry>, ReadError> {
    drain(client.session().read_only([topic.key(key)], start, Until::End).await?).await
}

/// Appends in each way that names keys. An entry's data is the places in [`KEYS`] of those that it names on the ledger.
async fn write(client: Client, seed: u64, is_open: Rc<Cell<bool>>) {
    let (ledger, audit) = (client.topic("ledger").await.unwrap(), client.topic("audit").await.unwrap());
    let (session, mut random) = (client.session(), fastrand::Rng::with_seed(seed));
    while is_open.get() {
        let [one, other] = [(); 2].map(|()| random.u8(..KEYS.len() as u8));
        let [key, other_key] = [one, other].map(|it| KEYS[usize::from(it)]);
        let [to, other_to] = [key, other_key].map(|it| ShardSet::from(ledger.key(it)));
        let (sets, own_key, named) = match random.u8(..7) {
            0 => (vec![(&ledger).into()], Some(key), vec![one]),
            1 => (vec![to], None, vec![one]),
            2 => (vec![to, other_to], None, vec![one, other]),
            3 => (vec![to, other_to], Some(key), vec![one, other]),
            4 => (vec![to, (&audit).into()], Some(other_key), vec![one]),
            5 => (vec![(&ledger).into(), audit.key(other_key).into()], Some(key), vec![one]),
            _ => (vec![ledger.shard(0).unwrap().into(), ledger.shard(1).unwrap().into()], None, vec![]),
        };
        let mut entry = NewEntry::new(named);
        entry.metadata.key = own_key.map(Into::into);
        session.append_atomic(sets, entry).await.ok();
    }
}

/// Takes a few entries from each reader, and goes on from its bookmark.
async fn follow(client: Client, key: &str, got: Rc<RefCell<Vec<Entry>>>) {
    let (ledger, mut start) = (client.topic("ledger").await.unwrap(), Start::Beginning);
    loop {
        let opened = client.session().read_only([ledger.key(key)], start.clone(), Until::Forever).await;
        let Ok(mut reader) = opened else { continue };
        for limit in 1..8 {
            let entries = reader.next_up_to(limit).await.unwrap().unwrap();
            got.borrow_mut().extend(entries);
        }
        start = Start::Bookmark(reader.bookmark());
    }
}

fn stamps<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> Vec<sennit::Stamp> {
    entries.into_iter().map(|entry| entry.stamp).collect()
}

fn storm(seed: u64) {
    let mut shape = Shape::of(&[3, 3], 2, 2);
    shape.client.filters_tails_itself = seed % 2 == 1;
    let mut world = World::new(shape, seed);
    world.await_health();
    let processes = [EAST, WEST].map(|region| world.new_process(region));
    for process in &processes {
        run(&mut world, process, async |client| {
            client.create_topic("ledger", 2).await.unwrap();
            client.create_topic("audit", 1).await.unwrap();
        });
    }
    let (is_open, followed) =
        (Rc::new(Cell::new(true)), [(); 2].map(|()| Rc::<RefCell<Vec<Entry>>>::default()));
    let mut writers = Vec::new();
    for (process, number) in processes.iter().zip(0..) {
        writers
            .push(world.spawn(process, write(process.client(), 2 * seed + number as u64, is_open.clone())));
        world.spawn(process, follow(process.client(), KEYS[4 * number], followed[number].clone()));
    }
    world.run_for(SECOND / 2);
    world.grow(4);
    run(&mut world, &processes[0], async |client| client.resize_topic("ledger", 4).await.unwrap());
    let head = world.replicas(EAST, Lane(0))[0];
    world.crash(head);
    world.run_for(SECOND);
    world.start(head);
    world.isolate(WEST);
    run(&mut world, &processes[1], async |client| client.resize_topic("ledger", 12).await.unwrap());
    world.run_for(SECOND / 2);
    world.mend_all();
    world.run_for(SECOND);
    is_open.set(false);
    world.run_until("the writers to end", |_| writers.iter().all(|it| it.is_ready()));
    world.outwait(|world| (!world.status().healthy).then(|| world.status().to_string()));
    world.run_for(3 * SECOND);

    for (process, number) in processes.iter().zip(0..) {
        let followed = followed[number].take();
        run(&mut world, process, async move |client| {
            let (ledger, session) = (client.topic("ledger").await.unwrap(), client.session());
            let all =
                drain(session.read([&ledger], Start::Beginning, Until::End).await.unwrap()).await.unwrap();
            let naming =
                |keys: &[u8]| stamps(all.iter().filter(|it| it.data.iter().any(|key| keys.contains(key))));
            assert_eq!(stamps(&followed), naming(&[4 * number as u8]));
            for (key, place) in KEYS.into_iter().zip(0..) {
                let due = naming(&[place]);
                assert!(due.len() > 20);
                assert_eq!(stamps(&read_only(&client, &ledger, key, Start::Beginning).await.unwrap()), due);
                for count in [1, 7, due.len() - 1, due.len() + 1] {
                    let last = read_only(&client, &ledger, key, Start::Last(count as u64)).await.unwrap();
                    assert_eq!(
                        stamps(&last),
                        due[due.len().saturating_sub(count)..],
                        "the last {count} of {key}"
                    );
                }
            }
            let both = session.read_only([0, 1].map(|it| ledger.key(KEYS[it])), Start::Beginning, Until::End);
            assert_eq!(stamps(&drain(both.await.unwrap()).await.unwrap()), naming(&[0, 1]));
            assert_eq!(session.latest(ledger.key("nobody")).await, Ok(None));
        });
    }
    world.finish();
}

#[test]
fn a_key_gets_exactly_its_entries_through_raises_splits_and_a_crash() {
    (0..2).for_each(storm);
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn a_key_gets_exactly_its_entries_in_more_seeds() {
    (2..12).for_each(storm);
}

#[test]
fn other_keys_entries_stay_on_the_nodes_and_in_the_bucket_but_the_bookmark_passes_them() {
    let (mut world, process, old) = evicted_world();
    let topic = old.clone();
    let first =
        run(&mut world, &process, async move |client| client.session().append(topic.key("ann"), "1").await);
    fill(&mut world, &process, &old, 600);
    world.run_for(SECOND);
    let sent = Rc::new(Cell::new(0));
    let count = sent.clone();
    world.watch(move |it| {
        if let Some(Response::Read { answer: ReadAnswer::Page(page), .. }) = it.response() {
            count.set(count.get() + page.bytes());
        }
    });
    let (bookmark, topic) = run(&mut world, &process, async move |client| {
        let session = client.session();
        assert_eq!(
            stamps(&read_only(&client, &old, "ann", Start::Beginning).await.unwrap()),
            [first.unwrap()]
        );
        let mut reader = session.read([old.key("ann")], Start::Last(1), Until::End).await.unwrap();
        assert_eq!(reader.next().await.unwrap().unwrap().stamp, first.unwrap());
        assert_eq!(reader.next().await, None);
        (reader.bookmark(), old)
    });
    assert!(sent.get() < 1200 * 3000 / 100, "{} bytes were sent", sent.get());
    run(&mut world, &process, async move |client| {
        let mut end = client.session().read([&topic], Start::Last(1), Until::End).await.unwrap();
        assert!(end.next().await.unwrap().unwrap().stamp <= bookmark.lowest_place()[EAST]);
        let unchanged = Conditions::new().tag("ann").unless_changed(&bookmark);
        client.session().append_if([topic.key("ann")], "2", &unchanged).await.unwrap();
    });
}

#[test]
fn a_search_that_meets_a_trim_or_its_limit_fails_and_never_says_that_there_is_nothing() {
    let mut shape = Shape { trims_shards: true, ..Shape::of(&[3], 1, 1) };
    shape.client.key_search_bytes = 300_000;
    let mut world = World::healthy(shape);
    let process = world.new_process(EAST);
    let topic = run(&mut world, &process, async |client| {
        let (topic, session) = (client.create_topic("ledger", 1).await.unwrap(), client.session());
        session.append(topic.key("gone"), "1").await.unwrap();
        let end = session.read([&topic], Start::End, Until::End).await.unwrap().bookmark();
        let kept = session.append(topic.key("kept"), "2").await.unwrap();
        session.append(topic.key("other"), "3").await.unwrap();
        session.trim([&topic], &end).await.unwrap();
        assert_eq!(session.latest(topic.key("kept")).await.unwrap().unwrap().stamp, kept);
        assert!(matches!(session.latest(topic.key("gone")).await, Err(ReadError::Trimmed { .. })));
        let whole = read_only(&client, &topic, "kept", Start::Beginning).await;
        assert!(matches!(whole, Err(ReadError::Trimmed { .. })));
        assert_eq!(stamps(&read_only(&client, &topic, "kept", Start::Oldest).await.unwrap()), [kept]);
        topic
    });
    fill(&mut world, &process, &topic, 200);
    run(&mut world, &process, async move |client| {
        let found = client.session().latest(topic.key("kept")).await;
        assert_eq!(found, Err(ReadError::TooFarBack { limit_bytes: 300_000 }));
        assert_eq!(read_only(&client, &topic, "kept", Start::Oldest).await.unwrap().len(), 1);
        let mixed = client.session().read_only([&topic], Start::Oldest, Until::End).await;
        assert_eq!(mixed.err(), Some(ReadError::NotKeys));
    });
}

#[test]
fn a_groups_result_and_an_entry_of_the_largest_size_record_their_keys() {
    let mut world = World::healthy(Shape::of(&[3], 2, 1));
    let process = world.new_process(EAST);
    run(&mut world, &process, async |client| {
        let (orders, session) = (client.create_topic("orders", 1).await.unwrap(), client.session());
        let ledger = client.create_topic("ledger", 8).await.unwrap();
        let (keys, largest) =
            ([ledger.key("ann"), ledger.key("bob")], vec![7; client.max_entry_bytes() as usize - 1]);
        session.append(&orders, "pay").await.unwrap();
        let mut member = session.join_group("pay", &orders, GroupOptions::default()).await.unwrap();
        member.next().await.unwrap().unwrap();
        let due = [
            member.commit_with(keys, &largest).await.unwrap(),
            session.append_atomic(keys, &largest).await.unwrap(),
            session.append(keys[1], &largest).await.unwrap(),
        ];
        let entries = read_only(&client, &ledger, "bob", Start::Beginning).await.unwrap();
        assert_eq!(stamps(&entries), due);
        assert!(entries.iter().all(|it| it.data == largest && it.raw_headers().next().is_none()));
        assert!(session.append(keys[1], [&largest[..], &[7]].concat()).await.is_err());
    });
}

/// The first attempt is as release 0.6 made it.
#[test]
fn an_older_transfer_stops_a_read_by_key_and_its_repeat_is_still_recognized() {
    let mut world = World::healthy(Shape::of(&[3], 2, 1));
    let process = world.new_process(EAST);
    let (ledger, key) = run(&mut world, &process, async |client| {
        (client.create_topic("ledger", 2).await.unwrap(), sennit::AppendKey::undated("transfer"))
    });
    let (shards, old_client, pending) =
        (Vec::from_iter(ledger.shards()), world.new_client(EAST), Rc::new(Cell::new(false)));
    let (to, is_sent) = (shards.clone(), pending.clone());
    world.run_program(old_client, move |client, now, _| {
        if !is_sent.replace(true) {
            client.submit_keyed(now, &client.session(), &key, &to, b"\0pay").ok();
        }
    });
    world.run_for(SECOND);
    run(&mut world, &process, async move |client| {
        let (session, keys) = (client.session(), [ledger.key("ann")]);
        let Err(ReadError::UnrecordedKeys(stamp)) = session.latest(keys[0]).await else {
            panic!("it passed")
        };
        assert_eq!(session.append_keyed(&key, shards, "pay").await, Ok(stamp));
        let later = session.append(keys[0], "later").await.unwrap();
        assert_eq!(session.latest(keys[0]).await.unwrap().unwrap().stamp, later);
        let whole = read_only(&client, &ledger, "ann", Start::Beginning).await;
        assert_eq!(whole, Err(ReadError::UnrecordedKeys(stamp)));
    });
}

/// BUG-5209 and BUG-5006.
#[test]
fn a_filtered_bookmark_serves_its_keys_or_fewer_and_nothing_that_would_pass_the_others() {
    let mut world = World::healthy(Shape { trims_shards: true, ..Shape::of(&[3], 1, 1) });
    let process = world.new_process(EAST);
    run(&mut world, &process, async |client| {
        let (topic, session) = (client.create_topic("ledger", 1).await.unwrap(), client.session());
        for key in ["cy", "ann", "bob"] {
            session.append(topic.key(key), "1").await.unwrap();
        }
        let both = ["ann", "bob"].map(|it| topic.key(it));
        let reader = session.read_only(both, Start::End, Until::End).await.unwrap();
        let place: Bookmark = reader.bookmark().to_string().parse().unwrap();
        let later = session.append(topic.key("ann"), "2").await.unwrap();
        for place in [place.split(topic.shard(0)).unwrap(), Bookmark::join([&place]).unwrap(), place.clone()]
        {
            let start = || Start::Bookmark(place.clone());
            assert_eq!(stamps(&read_only(&client, &topic, "ann", start()).await.unwrap()), [later]);
            assert_eq!(read_only(&client, &topic, "cy", start()).await, Err(ReadError::OtherKeys));
            for set in [ShardSet::from(&topic), topic.key("ann").into(), topic.shard(0).unwrap().into()] {
                assert_eq!(session.read([set], start(), Until::End).await.err(), Some(ReadError::OtherKeys));
            }
            assert_eq!(session.offset_of_bookmark([&topic], &place).await, Err(ReadError::OtherKeys));
            assert_eq!(session.trim([&topic], &place).await, Err(TrimError::ByKey));
            assert_eq!(session.erase([&topic], &place).await, Err(TrimError::ByKey));
        }
        session.save_snapshot("some", &place, "state").await.unwrap();
        assert_eq!(session.trim_behind_snapshot("some", [&topic]).await, Err(TrimError::ByKey.into()));
        let whole = session.read([&topic], Start::End, Until::End).await.unwrap().bookmark();
        let narrowed = session.read_only(both, Start::Bookmark(whole.clone()), Until::End).await.unwrap();
        session.save_snapshot("all", &whole, "state").await.unwrap();
        let saved = session.save_snapshot("all", &narrowed.bookmark(), "less").await;
        assert_eq!(saved, Err(SnapshotError::OtherShards));
        assert_eq!(read_only(&client, &topic, "cy", Start::Beginning).await.unwrap().len(), 1);
    });
}

/// BUG-5217.
#[test]
fn a_reader_is_shown_only_a_key_that_finds_the_entry_and_a_group_gets_it_once() {
    let mut world = World::healthy(Shape::plain(1));
    let process = world.new_process(EAST);
    run(&mut world, &process, async |client| {
        let (ledger, audit) = (
            client.create_topic("ledger", 2).await.unwrap(),
            client.create_topic("audit", 16).await.unwrap(),
        );
        let session = client.session();
        for others in [&["17"][..], &["17", "18"], &[KEYS[4]], &["ann", "17"]] {
            let keys = others.iter().map(|it| audit.key(it)).chain([ledger.key("ann")]);
            session.append_if(keys, NewEntry::new("refund").key("ann"), &Conditions::new()).await.unwrap();
        }
        let shown = async |topics: &[&Topic]| {
            let reader = session.read(topics.iter().copied(), Start::Beginning, Until::End).await.unwrap();
            Vec::from_iter(drain(reader).await.unwrap().iter().map(|it| it.to_rich().key.map(<[u8]>::to_vec)))
        };
        let [ann, seventeen] = ["ann", "17"].map(|it| Some(it.as_bytes().to_vec()));
        assert_eq!(shown(&[&audit]).await, [seventeen, None, None, ann.clone()]);
        assert_eq!(shown(&[&ledger]).await, vec![ann.clone(); 4]);
        assert_eq!(shown(&[&audit, &ledger]).await, vec![ann; 4]);
        assert_eq!(read_only(&client, &audit, "ann", Start::Beginning).await.unwrap().len(), 1);

        let options = GroupOptions { until: Until::End, ..GroupOptions::default() };
        let mut member = session.join_group("billing", [&audit, &ledger], options).await.unwrap();
        let mut count = 0;
        while member.next().await.transpose().unwrap().is_some() {
            count += 1;
        }
        assert_eq!(count, 4);
    });
}
