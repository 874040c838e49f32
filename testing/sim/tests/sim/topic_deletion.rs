//! Deleting a topic, and giving its name to another (promise 12).

use std::collections::BTreeSet;
use std::time::Duration;

use sennit::{Client, GroupError, ReadError, Refusal, ShardOrKey, Start, Topic, TopicError, Until};
use sennit_protocol::messages::HeadMessage;
use sennit_sim::{Process, Shape, World};
use sennit_wire::{Lane, Origin, Request, Response, TopicId};

const EAST: Origin = Origin(0);
const WEST: Origin = Origin(1);

fn run<T: 'static>(world: &mut World, process: &Process, task: impl AsyncFnOnce(Client) -> T + 'static) -> T {
    let client = process.client();
    world.block_on(process, async move { task(client).await })
}

async fn fill(client: Client, shards: u32, data: &'static str) -> Topic {
    let topic = client.create_topic("orders", shards).await.unwrap();
    for shard in topic.shards() {
        client.session().append(shard, data).await.unwrap();
    }
    topic
}

async fn read(client: &Client, topic: &Topic, start: Start) -> Result<String, ReadError> {
    let (mut reader, mut all) = (client.session().read([topic], start, Until::End).await?, String::new());
    while let Some(entry) = reader.next().await.transpose()? {
        all += str::from_utf8(&entry.data).unwrap();
    }
    Ok(all)
}

async fn assert_is_refused(client: &Client, topic: &Topic) {
    for shard in topic.shards() {
        assert_eq!(
            client.session().append(shard, "late").await.unwrap_err().refusal(),
            Some(Refusal::TopicDeleted)
        );
    }
}

#[test]
fn a_deletion_in_a_split_takes_both_sides_entries_and_frees_the_name_at_the_heal() {
    let mut world = World::healthy(Shape::plain(2));
    let [east, west] = [EAST, WEST].map(|region| world.new_process(region));
    let old = run(&mut world, &east, async |client| fill(client, 4, "e").await);
    world.run_for(Duration::from_secs(1));
    world.isolate(WEST);
    let topic = old.clone();
    run(&mut world, &east, async move |client| {
        client.force_delete_topic("orders").await.unwrap();
        assert_is_refused(&client, &topic).await;
        assert_eq!(client.topics().await.unwrap(), []);
        assert_eq!(client.delete_topic("orders").await, Err(TopicError::Unknown("orders".into())));
        assert_eq!(client.create_topic("orders", 3).await, Err(TopicError::BeingDeleted("orders".into())));
    });
    run(&mut world, &west, async |client| fill(client, 4, "w").await);
    world.mend_all();
    let new = run(&mut world, &east, async |client| fill(client, 3, "n").await);
    world.run_for(Duration::from_secs(5));
    for (region, process) in [(EAST, &east), (WEST, &west)] {
        let (topic, id) = (old.clone(), new.id());
        run(&mut world, process, async move |client| {
            let found = client.topic("orders").await.unwrap();
            assert_eq!((found.id(), read(&client, &found, Start::Beginning).await), (id, Ok("nnn".into())));
            let base = (1 << 43) + crate::offsets::base_of(region);
            assert_eq!(client.session().end_offset([&found]).await, Ok(base + 3));
            assert_is_refused(&client, &topic).await;
        });
        // A client that has looked nothing up sees what the lanes have left.
        let (stranger, topic) = (world.new_process(region), old.clone());
        let left = run(&mut world, &stranger, async move |client| read(&client, &topic, Start::Oldest).await);
        assert_eq!(left, Ok(String::new()));
    }
    world.finish();
}

/// BUG-5009.
#[test]
fn a_deletion_is_refused_until_every_living_region_answers() {
    for is_retired in [false, true] {
        let mut world = World::healthy(Shape::plain(2));
        let [east, west] = [EAST, WEST].map(|region| world.new_process(region));
        let topic = run(&mut world, &east, async |client| fill(client, 1, "e").await);
        world.run_for(Duration::from_secs(1));
        world.isolate(WEST);
        let refused = run(&mut world, &east, async |client| client.delete_topic("orders").await);
        assert!(matches!(refused, Err(TopicError::DeletionUnheard(_))), "{refused:?}");
        run(&mut world, &west, async |client| fill(client, 1, "w").await);
        if is_retired {
            world.destroy_region(WEST);
            world.outwait(|world| {
                world.order(EAST, sennit_wire::AdminCommand::Retire(WEST));
                (!world.status().healthy).then(|| world.status().to_string())
            });
        } else {
            world.mend_all();
            world.run_for(Duration::from_secs(3));
        }
        run(&mut world, &east, async move |client| {
            assert_eq!(
                read(&client, &topic, Start::Beginning).await.unwrap(),
                if is_retired { "e" } else { "ew" }
            );
            client.delete_topic("orders").await.unwrap();
        });
    }
}

/// BUG-5010.
#[test]
fn a_longer_retention_takes_effect_in_a_split_but_fails_until_every_region_has_heard() {
    let mut world = World::healthy(Shape::plain(2));
    let [east, west] = [EAST, WEST].map(|region| world.new_process(region));
    let hours = |count: u64| sennit::Retain::For(Duration::from_secs(3600 * count));
    run(&mut world, &east, async move |client| {
        client.create_topic_with("orders", 1, hours(2)).await.unwrap()
    });
    world.run_for(Duration::from_secs(1));
    world.isolate(WEST);
    run(&mut world, &east, async move |client| {
        client.set_retention("orders", hours(1)).await.unwrap();
        // The last is shorter than this region's, but longer than what the other has.
        for count in [4, 4, 3] {
            let failed = client.set_retention("orders", hours(count)).await;
            assert!(matches!(failed, Err(TopicError::RetentionUnheard(_))), "{failed:?}");
            assert_eq!(client.describe_topic("orders").await.unwrap().retain(), hours(count));
        }
    });
    world.mend_all();
    run(&mut world, &east, async move |client| client.set_retention("orders", hours(3)).await.unwrap());
    let heard = run(&mut world, &west, async |client| client.describe_topic("orders").await.unwrap());
    assert_eq!(heard.retain(), hours(3));
}

#[test]
fn a_deletion_waits_for_a_lane_that_missed_it_and_outlives_that_lanes_head() {
    let mut world = World::healthy(Shape::plain(1));
    let process = world.new_process(EAST);
    let (old, client) =
        (run(&mut world, &process, async |client| fill(client, 4, "a").await), process.client());
    world.drop_messages(|it| matches!(it.to_head(), Some((_, HeadMessage::ShardCounts(_)))));
    let deleted = world.spawn(&process, async move { client.delete_topic("orders").await });
    world.run_for(Duration::from_secs(2));
    assert!(!deleted.is_ready());
    world.clear_filter();
    world.run_until("the deletion to end", |_| deleted.is_ready());
    assert_eq!(deleted.take(), Some(Ok(())));
    world.crash(world.replicas(EAST, Lane(0))[0]);
    run(&mut world, &process, async move |client| {
        assert_is_refused(&client, &old).await;
        let atomic = client.session().append_atomic([sennit::ShardSet::from(0), (&old).into()], "late").await;
        assert_eq!(atomic.unwrap_err().refusal(), Some(Refusal::TopicDeleted));
    });
}

#[test]
fn followers_groups_bookmarks_and_snapshots_of_a_deleted_topic_fail_and_never_get_the_new_one() {
    let mut world = World::healthy(Shape::plain(1));
    let [application, operator] = [EAST; 2].map(|region| world.new_process(region));
    let count = |count: &mut u32, _: &sennit::Entry| *count += 1;
    let (mut follower, mut member) = run(&mut world, &application, async move |client| {
        let (session, topic) = (client.session(), fill(client, 1, "a").await);
        let mut machine = session.state_machine("count", &topic, 0, count, Default::default()).await.unwrap();
        machine.save_snapshot().await.unwrap();
        let mut member = session.join_group("pay", &topic, Default::default()).await.unwrap();
        member.next().await.unwrap().unwrap();
        (session.read([&topic], Start::End, Until::Forever).await.unwrap(), member)
    });
    let bookmark = follower.bookmark();
    let ended = world.spawn(&application, async move {
        (follower.next().await.unwrap().unwrap_err(), member.next().await.unwrap().unwrap_err())
    });
    run(&mut world, &operator, async |client| {
        client.delete_topic("orders").await.unwrap();
        fill(client, 2, "b").await
    });
    world.run_for(Duration::from_secs(1));
    assert_eq!(
        ended.take(),
        Some((ReadError::Deleted("orders".into()), GroupError::TopicDeleted("orders".into())))
    );
    run(&mut world, &application, async move |client| {
        let (session, topic) = (client.session(), client.topic("orders").await.unwrap());
        let join = async || session.join_group("pay", &topic, Default::default()).await;
        let open = async || session.state_machine("count", &topic, 0, count, Default::default()).await;
        assert_eq!(read(&client, &topic, Start::Bookmark(bookmark)).await, Err(ReadError::OtherShards));
        assert_eq!(join().await.unwrap_err(), GroupError::TopicDeleted("orders".into()));
        open().await.unwrap_err();

        for own in ["_group.pay", "_snapshot.count"] {
            client.delete_topic(own).await.unwrap();
        }
        assert_eq!((client.groups().await.unwrap().len(), client.snapshots().await.unwrap().len()), (0, 0));
        assert_eq!(join().await.unwrap().next().await.unwrap().unwrap().data, "b");
        let mut machine = open().await.unwrap();
        machine.save_snapshot().await.unwrap();
        assert_eq!(*machine.state(), 2);
        assert_eq!(client.describe_group("pay").await.unwrap().topic, "orders");
    });
}

#[test]
fn a_region_that_joins_later_has_only_the_last_topic_of_a_name() {
    let mut world = World::with_regions(1, Shape::plain(2), 1);
    world.run_for(Duration::from_secs(3));
    let east = world.new_process(EAST);
    run(&mut world, &east, async |client| {
        fill(client.clone(), 4, "old").await;
        client.delete_topic("orders").await.unwrap();
        fill(client, 2, "n").await
    });
    let region = world.add_region();
    // They read the new cluster file as they start.
    for node in world.nodes_of(EAST) {
        world.crash(node);
        world.start(node);
    }
    world.run_for(Duration::from_secs(10));
    let west = world.new_process(region);
    run(&mut world, &west, async |client| {
        let [topic] = &client.topics().await.unwrap()[..] else { panic!("it has other topics") };
        assert_eq!(read(&client, topic, Start::Beginning).await, Ok("nn".into()));
        client.delete_topic("orders").await.unwrap();
        fill(client, 1, "third").await
    });
}

/// BUG-2100.
#[test]
fn an_entry_that_shares_a_batch_with_a_deleted_topics_is_appended() {
    let mut world = World::healthy(Shape::plain(1));
    let [application, operator] = [EAST; 2].map(|region| world.new_process(region));
    let old = run(&mut world, &application, async |client| fill(client, 3, "a").await);
    world.drop_messages(|it| matches!(it.response(), Some(Response::TopicNews { .. })));
    run(&mut world, &operator, async |client| client.delete_topic("orders").await.unwrap());
    world.crash(world.replicas(EAST, Lane(0))[0]);
    for process in [application, operator] {
        let old = old.clone();
        run(&mut world, &process, async move |client| {
            assert_is_refused(&client, &old).await;
            let session = client.session();
            old.shards().for_each(|shard| drop(session.try_submit(shard, "late").unwrap()));
            session.append(0, "innocent").await.unwrap();
        });
    }
}

/// BUG-3200. The client never hears of the deletion, and some of its batches and receipts are lost.
#[test]
fn entries_that_share_batches_with_a_deleted_topics_keep_their_order() {
    let mut shape = Shape::plain(1);
    (shape.client.batch_bytes, shape.client.batches_in_flight) = (100, 8);
    let mut world = World::healthy(shape);
    let [application, operator] = [EAST; 2].map(|region| world.new_process(region));
    let old = run(&mut world, &application, async |client| fill(client, 3, "a").await);
    let random = std::cell::RefCell::new(fastrand::Rng::with_seed(1));
    world.drop_messages(move |it| {
        let is_append = matches!(it.request(), Some(Request::Append(_)))
            || matches!(it.response(), Some(Response::Receipt { .. }));
        matches!(it.response(), Some(Response::TopicNews { .. }))
            || is_append && random.borrow_mut().u8(..16) == 0
    });
    run(&mut world, &operator, async |client| client.delete_topic("orders").await.unwrap());
    run(&mut world, &application, async move |client| {
        let (session, mut late, mut innocent, mut stamps) =
            (client.session(), Vec::new(), Vec::new(), Vec::new());
        for number in 0..200 {
            innocent.push(session.submit(0, "innocent").await);
            for shard in old.shards().filter(|_| number % 50 == 0) {
                late.push(session.submit(shard, "late").await);
            }
        }
        for pending in innocent {
            stamps.push(pending.await.unwrap());
        }
        assert!(stamps.is_sorted());
        assert_eq!(session.end_offset([0]).await, Ok(200));
        for pending in late {
            assert_eq!(pending.await, Err(Refusal::TopicDeleted.into()));
        }
    });
}

/// BUG-3500.
#[test]
fn a_stored_atomic_appends_retry_gets_its_stamp_after_one_of_its_topics_is_deleted() {
    let mut world = World::healthy(Shape::plain(1));
    let process = world.new_process(EAST);
    run(&mut world, &process, async |client| {
        let orders = client.create_topic("orders", 3).await.unwrap();
        let ledger = client.create_topic("ledger", 3).await.unwrap();
        let (session, [stored, new]) = (client.session(), [(); 2].map(|()| client.new_key()));
        let pay = async |key| session.append_keyed(key, [orders.key("17"), ledger.key("17")], "paid").await;
        let stamp = pay(&stored).await.unwrap();
        client.delete_topic("orders").await.unwrap();
        assert_eq!(pay(&stored).await, Ok(stamp));
        assert!(pay(&new).await.unwrap_err().to_string().contains("the topic has been deleted"));
        assert_eq!(read(&client, &ledger, Start::Beginning).await.unwrap(), "paid");
    });
}

/// BUG-3200's first fix waited for every named writer.
#[test]
fn a_deletion_does_not_hold_a_clients_appends_behind_a_named_writers() {
    let mut world = World::healthy(Shape::plain(1));
    let [application, operator] = [EAST; 2].map(|region| world.new_process(region));
    let old = run(&mut world, &application, async |client| fill(client, 3, "a").await);
    world.drop_messages(|it| {
        matches!(it.response(), Some(Response::TopicNews { .. }))
            || matches!(it.request(), Some(Request::Append(it)) if it.number > 0)
    });
    run(&mut world, &operator, async |client| client.delete_topic("orders").await.unwrap());
    run(&mut world, &application, async move |client| {
        let (session, writer) = (client.session(), client.writer("billing").await.unwrap());
        let stuck = writer.submit(1, [0], "stuck").await;
        let innocent = session.submit(0, "innocent").await;
        let behind = session.submit(0, "behind").await;
        for shard in old.shards() {
            drop(session.submit(shard, "late").await);
        }
        assert!(innocent.await.unwrap() < behind.await.unwrap());
        session.append(0, "later").await.unwrap();
        assert_eq!(stuck.try_result(), None);
    });
}

/// Three regions create, fill, read and delete one name at random, with counts of their own. Each entry says which topic it was for.
#[test]
fn a_topic_has_only_its_own_entries_through_racing_deletions_splits_and_crashes() {
    for seed in 0..3 {
        let (mut world, mut random) = (World::new(Shape::plain(3), seed), fastrand::Rng::with_seed(seed));
        world.allow_unfired_faults();
        world.await_health();
        let processes = Vec::from_iter(world.regions().into_iter().map(|region| world.new_process(region)));
        let tasks =
            Vec::from_iter(processes.iter().map(|it| world.spawn(it, churn(it.client(), random.fork()))));
        while !tasks.iter().all(|task| task.is_ready()) {
            let node = random.choice(Vec::from_iter(world.all_nodes())).unwrap();
            world.isolate(Origin(random.u8(..3)));
            world.crash(node);
            world.run_for(Duration::from_millis(random.u64(..1500)));
            world.mend_all();
            world.start(node);
            world.outwait(|world| (!world.status().healthy).then(|| world.status().to_string()));
            world.run_for(Duration::from_millis(random.u64(..700)));
        }
        world.run_for(Duration::from_secs(3));
        let acknowledged = Vec::from_iter(tasks.iter().flat_map(|task| task.take().unwrap()));
        assert!(BTreeSet::from_iter(acknowledged.iter().map(|(id, _)| id)).len() > 2);
        let ends = processes.iter().map(|process| {
            run(&mut world, process, async |client| {
                let topic = client.topic("orders").await.ok()?;
                Some((topic.id(), read(&client, &topic, Start::Beginning).await.unwrap()))
            })
        });
        let ends = Vec::from_iter(ends);
        let own = |id| String::from_iter(acknowledged.iter().filter(|it| it.0 == id).map(|it| &*it.1));
        assert!(ends.iter().all(|end| *end == ends[0].as_ref().map(|(id, _)| (*id, own(*id)))), "{ends:?}");
        world.finish();
    }
}

async fn churn(client: Client, mut random: fastrand::Rng) -> Vec<(TopicId, String)> {
    let mut acknowledged = Vec::new();
    for round in 0..12 {
        client.create_topic("orders", random.u32(1..5)).await.ok();
        let Ok(topic) = client.topic("orders").await else { continue };
        let data = format!("{} ", topic.id());
        match client.session().append(&topic, &data).await {
            Ok(_) => acknowledged.push((topic.id(), data.clone())),
            Err(error) => assert_eq!(error.refusal(), Some(Refusal::TopicDeleted)),
        }
        let all = read(&client, &topic, Start::Beginning).await.unwrap_or_default();
        assert_eq!(all.replace(&data, ""), "", "the topic has another's entries");
        if round % 3 == 0 {
            client.delete_topic("orders").await.ok();
        }
    }
    acknowledged
}

/// BUG-2661. The documented recipe runs once for each topic. A number that was committed must not be denied.
#[test]
fn a_named_writer_appends_no_committed_number_again_to_a_new_topic_of_the_same_name() {
    let mut world = World::healthy(Shape::plain(1));
    let process = world.new_process(EAST);
    let [first, again] = [4, 3].map(|shards| {
        run(&mut world, &process, async move |client| {
            let topic = client.create_topic("orders", shards).await.unwrap();
            let (writer, mut appended) = (client.writer("billing").await.unwrap(), Vec::new());
            for number in 1..=6_u64 {
                let key = || [topic.key(number.to_string())];
                if writer.was_committed(number, key()) == Ok(false) {
                    writer.append(number, key(), "invoice").await.unwrap();
                    appended.push(number);
                }
            }
            client.delete_topic("orders").await.unwrap();
            appended
        })
    });
    assert_eq!(first, [1, 2, 3, 4, 5, 6]);
    assert!(again.is_empty(), "committed numbers were denied: {again:?}");
}

/// One opening writes to each of three topics in turn, which either region creates. The next is asked about every number.
#[test]
fn a_named_writer_knows_its_numbers_in_a_new_topic_and_doubts_those_of_the_deleted_ones() {
    for creator in [EAST, Origin(1)] {
        let mut world = World::healthy(Shape::plain(2));
        let (process, admin) = (world.new_process(EAST), world.new_process(creator));
        let writer =
            std::rc::Rc::new(run(&mut world, &process, async |it| it.writer("billing").await.unwrap()));
        for first in [1_u64, 11, 21] {
            run(&mut world, &admin, async move |client| {
                if first > 1 {
                    client.delete_topic("orders").await.unwrap();
                }
                while client.create_topic("orders", 4).await.is_err() {}
            });
            world.run_for(Duration::from_secs(1));
            let writer = writer.clone();
            run(&mut world, &process, async move |client| {
                let topic = client.topic("orders").await.unwrap();
                for number in (first..first + 10).filter(|number| number % 10 != 5) {
                    writer.append(number, [topic.key(number.to_string())], "invoice").await.unwrap();
                }
            });
        }
        let successor = world.new_process(EAST);
        run(&mut world, &successor, async |client| {
            let (topic, writer) =
                (client.topic("orders").await.unwrap(), client.writer("billing").await.unwrap());
            for number in 1..=32_u64 {
                let answer = writer.was_committed(number, [topic.key(number.to_string())]);
                let is_true = answer == Ok(number <= 30 && number % 10 != 5);
                assert!(is_true || (number <= 20 && answer.is_err()), "{number}: {answer:?}");
            }
            writer.append(25, [topic.key("25")], "invoice").await.unwrap();
        });
    }
}

/// BUG-2720. Number 1 is on its way to the old topic until number 2 has been submitted to the new one.
#[test]
fn a_named_writers_number_that_a_deletion_refuses_late_is_not_called_committed() {
    // A topic's name chooses its lanes, and in one lane the second number would wait for the first.
    for (name, is_by_key) in
        ["orders", "bills", "refunds"].into_iter().flat_map(|it| [(it, true), (it, false)])
    {
        let place = move |topic: &Topic| match is_by_key {
            true => ShardOrKey::from(topic.key("k")),
            false => topic.shard(0).unwrap().into(),
        };
        let mut world = World::healthy(Shape::plain(1));
        let [application, operator] = [EAST; 2].map(|region| world.new_process(region));
        world.drop_messages(|it| matches!(it.request(), Some(Request::Append(it)) if it.number == 1));
        let (writer, first) = run(&mut world, &application, async move |client| {
            let old = client.create_topic(name, 4).await.unwrap();
            let writer = client.writer("billing").await.unwrap();
            let first = writer.submit(1, [place(&old)], "invoice").await;
            (writer, first)
        });
        run(&mut world, &operator, async move |client| {
            client.delete_topic(name).await.unwrap();
            client.create_topic(name, 4).await.unwrap();
        });
        world.run_for(Duration::from_secs(2));
        let client = application.client();
        let second = world.spawn(&application, async move {
            writer.append(2, [place(&client.topic(name).await.unwrap())], "invoice").await
        });
        world.run_for(Duration::from_secs(1));
        world.clear_filter();
        assert!(world.block_on(&application, first).unwrap_err().refusal().is_some());
        world.run_until("the second append to end", |_| second.is_ready());
        let has_second = second.take().unwrap().is_ok();
        run(&mut world, &operator, async move |client| {
            let (new, writer) = (client.topic(name).await.unwrap(), client.writer("billing").await.unwrap());
            let answers = [1, 2].map(|number| writer.was_committed(number, [place(&new)]));
            assert_eq!(answers, [Ok(false), Ok(has_second)], "{name}, by key: {is_by_key}");
        });
    }
}

/// BUG-3540.
#[test]
fn a_deleted_topic_opens_no_state_machine_and_joins_no_group_on_its_successor() {
    let mut world = World::healthy(Shape::plain(1));
    let process = world.new_process(Origin(0));
    let client = process.client();
    world.block_on(&process, async move {
        let (old, session) = (client.create_topic("seats", 1).await.unwrap(), client.session());
        client.delete_topic("seats").await.unwrap();
        client.create_topic("seats", 1).await.unwrap();
        let machine = session.state_machine("sold", &old, 0, |_: &mut u8, _| {}, Default::default()).await;
        let member = session.join_group("usher", &old, Default::default()).await;
        assert_eq!((machine.is_err(), member.is_err()), (true, true));
    });
}
