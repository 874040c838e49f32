//! A guard never misses an entry that its caller would count: one with its name as a key (BUG-5205), or on another shard of
//! the topic (BUG-5204). And an append is all that its request names (BUG-5206, BUG-5215).

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use sennit::{
    AppendError, AppendKey, BadConditions, Bookmark, Client, Conditions, KeyedError, NewEntry, Refusal,
    Refused, Session, Stamp, Start, Topic, Until,
};
use sennit_sim::{Process, Shape, World};
use sennit_wire::{Lane, Origin};

use crate::bucket_reads::run;

const EAST: Origin = Origin(0);
const SECOND: Duration = Duration::from_secs(1);

fn ledger_of(shards: u32, seed: u64) -> (World, Process, Topic) {
    let mut world = World::new(Shape::of(&[5], 3, 3), seed);
    world.await_health();
    let process = world.new_process(EAST);
    let ledger = run(&mut world, &process, async move |it| it.create_topic("ledger", shards).await.unwrap());
    (world, process, ledger)
}

async fn end_of(session: &Session, topic: &Topic) -> Bookmark {
    session.read([topic], Start::End, Until::End).await.unwrap().bookmark()
}

async fn withdraw(
    session: &Session,
    ledger: &Topic,
    key: &str,
    read: &Bookmark,
) -> Result<Stamp, Option<Refusal>> {
    let conditions = Conditions::new().tag(key).unless_changed(read);
    session.append_if([ledger.key(key)], "withdrawal", &conditions).await.map_err(|error| error.refusal())
}

fn names() -> impl Iterator<Item = String> {
    (0..8).map(|number| format!("{number}").repeat(1 + 5 * number))
}

#[test]
fn a_guard_meets_an_untagged_entry_with_its_key_however_that_was_appended() {
    let (mut world, process, ledger) = ledger_of(4, 1);
    run(&mut world, &process, async move |client| {
        let (session, writer) = (client.session(), client.writer("importer").await.unwrap());
        for (key, other) in names().zip(names().skip(1)) {
            let (entry, both) =
                (NewEntry::new("untagged").key(&key), [&other, &key].map(|it| ledger.key(it)));
            withdraw(&session, &ledger, &key, &end_of(&session, &ledger).await).await.unwrap();
            for way in 0..6 {
                let read = end_of(&session, &ledger).await;
                let stamp = match way {
                    0 => session.append(&ledger, entry.clone()).await.unwrap(),
                    1 => session.append(ledger.key(&key), "no key of its own").await.unwrap(),
                    2 => session.append_atomic(both, "transfer").await.unwrap(),
                    3 => session.append_keyed(&client.new_key(), [&ledger], entry.clone()).await.unwrap(),
                    4 => session.append_if(both, "transfer", &Conditions::new().tag(&other)).await.unwrap(),
                    _ => writer.append(key.len() as u64, [&ledger], entry.clone()).await.unwrap(),
                };
                let outcome = withdraw(&session, &ledger, &key, &read).await;
                assert_eq!(outcome, Err(Some(Refusal::Conflict(stamp))), "{key}, {way}");
            }
            let read = end_of(&session, &ledger).await;
            join_all((0..40).map(|it| session.append(ledger.key(format!("other {it}")), "no rival"))).await;
            withdraw(&session, &ledger, &key, &read).await.unwrap();
        }
    });
}

#[test]
fn a_guard_from_before_its_shards_keys_were_counted_is_stale() {
    let changes: [fn(&mut World); 3] = [
        |_| {},
        |world| world.grow(6),
        |world| {
            for node in world.nodes_of(EAST) {
                world.crash(node);
                world.start(node);
            }
        },
    ];
    for (number, change) in changes.into_iter().enumerate() {
        let (mut world, process, ledger) = ledger_of(16, 2);
        let topic = ledger.clone();
        let read = run(&mut world, &process, async move |client| {
            let session = client.session();
            for key in names().filter(|_| number > 0) {
                withdraw(&session, &topic, &key, &end_of(&session, &topic).await).await.unwrap();
            }
            let read = end_of(&session, &topic).await;
            for key in names() {
                session.append(topic.key(key), "untagged").await.unwrap();
            }
            read
        });
        change(&mut world);
        world.run_for(3 * SECOND);
        run(&mut world, &process, async move |client| {
            let session = client.session();
            for key in names() {
                let refusal = withdraw(&session, &ledger, &key, &read).await.unwrap_err().unwrap();
                assert!(refusal.conflict().is_some(), "{number}, {key}: {refusal}");
                withdraw(&session, &ledger, &key, &end_of(&session, &ledger).await).await.unwrap();
            }
        });
    }
}

#[test]
fn a_fence_on_a_key_is_pipelined_until_a_plain_entry_has_that_key() {
    let (mut world, process, ledger) = ledger_of(4, 3);
    run(&mut world, &process, async move |client| {
        let (session, job) = (client.session(), ledger.key("job"));
        session.append(job, "claim").await.unwrap();
        let mine = Conditions::new().guard_on(job, "job").unless_changed(&end_of(&session, &ledger).await);
        let work = |key| session.append_if([job, ledger.key(key)], NewEntry::new("result").key("job"), &mine);
        assert!(join_all(names().map(work)).await.iter().all(Result::is_ok));
        let replaced = session.append(job, "another claim").await.unwrap();
        assert_eq!(work("late".into()).await.unwrap_err().refusal(), Some(Refusal::Conflict(replaced)));
    });
}

/// An entry's data is the places of its keys among the names.
async fn contend(
    client: Client,
    seed: u64,
    is_open: Rc<Cell<bool>>,
    guarded: Rc<RefCell<Vec<(Stamp, Stamp)>>>,
) {
    let (ledger, keys) = (client.topic("ledger").await.unwrap(), Vec::from_iter(names()));
    let (session, mut random) = (client.session(), fastrand::Rng::with_seed(seed));
    while is_open.get() {
        let named = Vec::from_iter((0..random.u8(1..4)).map(|_| random.u8(..keys.len() as u8)));
        let names = || named.iter().map(|it| &keys[usize::from(*it)]);
        let sets = Vec::from_iter(names().map(|it| ledger.key(it)));
        if let Ok(reader) = session.read([&ledger], Start::End, Until::End).await
            && seed.is_multiple_of(2)
        {
            let read = reader.bookmark();
            let tag = |conditions: Conditions, key| conditions.tag_on(ledger.key(key), key);
            let conditions = names().fold(Conditions::new(), tag).unless_changed(&read);
            if let Ok(stamp) = session.append_if(sets, &named, &conditions).await {
                guarded.borrow_mut().push((read.lowest_place()[EAST], stamp));
            }
        } else if let [only] = sets[..] {
            session.append(only, &named).await.ok();
        } else {
            session.append_atomic(sets, &named).await.ok();
        }
    }
}

fn storm(seed: u64) {
    let (mut world, process, ledger) = ledger_of(6, seed);
    let (is_open, guarded) = (Rc::new(Cell::new(true)), Rc::<RefCell<Vec<_>>>::default());
    let rivals = Vec::from_iter((0..6).map(|number| {
        let process = world.new_process(EAST);
        world.spawn(&process, contend(process.client(), 6 * seed + number, is_open.clone(), guarded.clone()))
    }));
    for lane in (0..3).map(Lane) {
        world.run_for(SECOND / 2);
        let head = world.replicas(EAST, lane)[0];
        world.crash(head);
        world.run_for(SECOND);
        world.start(head);
    }
    world.grow(6);
    world.run_for(SECOND);
    is_open.set(false);
    world.run_until("the rivals to end", |_| rivals.iter().all(|it| it.is_ready()));
    let log = run(&mut world, &process, async move |client| {
        let mut reader = client.session().read([&ledger], Start::Beginning, Until::End).await.unwrap();
        let mut log = Vec::new();
        while let Some(entries) = reader.next_batch().await {
            log.extend(entries.unwrap());
        }
        log
    });
    assert!(guarded.borrow().len() > 50, "only {} guards passed", guarded.borrow().len());
    for &(since, stamp) in guarded.borrow().iter() {
        let (before, rest) = log.split_at(log.partition_point(|it| it.stamp < stamp));
        let mut unread = before.iter().rev().take_while(|it| it.stamp > since);
        let missed = unread.find(|it| it.data.iter().any(|key| rest[0].data.contains(key)));
        assert_eq!(missed, None, "seed {seed}: {stamp} was guarded since {since}");
    }
}

#[test]
fn no_entry_with_a_key_comes_between_its_guard_and_the_append_through_crashes_and_growth() {
    (0..2).for_each(storm);
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn no_entry_with_a_key_comes_between_its_guard_and_the_append_in_more_seeds() {
    (2..12).for_each(storm);
}

#[test]
fn a_name_that_is_no_key_is_refused_on_several_shards_unless_its_shard_is_chosen() {
    let (mut world, process, shop) = ledger_of(8, 4);
    run(&mut world, &process, async move |client| {
        let (session, stall) = (client.session(), client.create_topic("stall", 1).await.unwrap());
        let read = end_of(&session, &shop).await;
        let seat = Conditions::new().tag("seat");
        for conditions in [seat.clone(), Conditions::new().guard("seat").unless_changed(&read)] {
            for buyer in names() {
                let outcome = session.append_if([&shop], NewEntry::new("sale").key(buyer), &conditions).await;
                let Err(AppendError::Refused(Refused::BadConditions(mistake))) = outcome else {
                    panic!("{outcome:?}")
                };
                assert!(matches!(mistake, BadConditions::TagNotAKey(_)));
            }
        }
        session.append_if([shop.key("ann"), shop.key("seat")], "sale", &seat).await.unwrap();
        session.append_if([shop.shard(3).unwrap()], "sale", &seat).await.unwrap();
        session.append_if([stall.key("ann")], "sale", &seat).await.unwrap();
        let chosen = Conditions::new().tag_on(shop.key("ann"), "ann's seat");
        session.append_if([shop.key("ann")], "sale", &chosen).await.unwrap();
    });
}

/// BUG-5206.
#[test]
fn a_guarded_append_waits_for_what_its_bookmark_read_in_another_region() {
    let mut shape = Shape::plain(2);
    shape.client.timeout = 2 * SECOND;
    let mut world = World::healthy(shape);
    let [east, west] = [EAST, Origin(1)].map(|region| world.new_process(region));
    world.isolate(EAST);
    let (deposit, read) = run(&mut world, &east, async |client| {
        let deposit = client.session().append(0, "100").await.unwrap();
        let mut reader = client.session().read([0], Start::Beginning, Until::End).await.unwrap();
        reader.next().await.unwrap().unwrap();
        (deposit, reader.bookmark())
    });
    let conditions = Conditions::new().tag("ann").unless_changed(&read);
    let withdraw = async move |client: Client| client.session().append_if([0], "-100", &conditions).await;
    assert_eq!(run(&mut world, &west, withdraw.clone()), Err(AppendError::Refused(Refused::NotYetHere)));
    world.mend_all();
    run(&mut world, &west, async move |client| {
        withdraw(client.clone()).await.unwrap();
        let mut reader = client.session().read([0], Start::Beginning, Until::End).await.unwrap();
        assert_eq!(reader.next().await.unwrap().unwrap().stamp, deposit);
    });
}

/// BUG-5215.
#[test]
fn an_idempotency_key_stands_for_the_keys_that_its_entry_named() {
    let (mut world, process, ledger) = ledger_of(1, 5);
    run(&mut world, &process, async move |client| {
        let (session, entry) = (client.session(), NewEntry::new("20").key("ann"));
        let pay = async |once: &AppendKey, keys: &[&str]| {
            session.append_keyed(once, keys.iter().map(|it| ledger.key(it)), entry.clone()).await
        };
        for first in [&["ann"][..], &["ann", "bob"]] {
            let once = client.new_key();
            let stamp = pay(&once, first).await.unwrap();
            assert_eq!(pay(&once, &["ann", "cy"]).await, Err(KeyedError::Reused(stamp)));
            assert_eq!(pay(&once, &Vec::from_iter(first.iter().rev().copied())).await, Ok(stamp));
        }
    });
}
