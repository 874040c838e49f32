//! Raising a topic's count of shards keeps each key's order and guards (promise 12, K4).

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use sennit::{
    AppendError, AppendKey, BadConditions, BadTopic, Client, Conditions, Entry, GroupOptions, GroupOrder,
    KeyedError, KeyedUnknown, NewEntry, Refusal, Refused, Run, ShardSet, Start, Topic, TopicError, Until,
};
use sennit_protocol::messages::HeadMessage;
use sennit_sim::{Fate, Message, Output, Party, Process, Restores, Shape, World};
use sennit_wire::{AdminCommand, Lane, Origin, Request, Response};

const EAST: Origin = Origin(0);
const WEST: Origin = Origin(1);
const KEYS: u64 = 13;
const SEEDS: u64 = 4;

fn key(number: u64) -> String {
    format!("key-{}", number % KEYS)
}

fn entry(number: u64) -> NewEntry<String> {
    NewEntry::new(number.to_string()).key(key(number))
}

/// Whether a gateway may store the key on that shard.
fn takes(topic: &Topic, key: String, shard: u32) -> bool {
    Run::new(topic.shard(shard).unwrap()).note_key(topic, key)
}

fn number(entry: &Entry) -> u64 {
    str::from_utf8(&entry.data).unwrap().parse().unwrap()
}

async fn read(client: &Client, set: impl Into<ShardSet>, start: Start) -> Vec<Entry> {
    let (mut reader, mut all) = (client.session().read([set], start, Until::End).await.unwrap(), Vec::new());
    while let Some(entry) = reader.next().await {
        all.push(entry.unwrap());
    }
    all
}

#[track_caller]
fn assert_each_once_in_key_order(numbers: &[u64], count: u64) {
    for remainder in 0..KEYS {
        let own = Vec::from_iter(numbers.iter().copied().filter(|it| it % KEYS == remainder));
        assert_eq!(own, Vec::from_iter((remainder..count).step_by(KEYS as usize)));
    }
}

/// Two regions with a settled topic of two shards. Every task keeps that first lookup.
struct Shop {
    world: World,
    topic: Topic,
    random: fastrand::Rng,
    is_open: Rc<Cell<bool>>,
}

impl Shop {
    fn open(seed: u64) -> Self {
        let mut world = World::new(Shape::of(&[3, 3], 5, 6), seed);
        world.allow_unfired_faults();
        world.await_health();
        // No promise may rest on the nodes' notices.
        world.drop_messages(move |it| {
            seed % 2 == 1 && matches!(it.response(), Some(Response::TopicNews { .. }))
        });
        let process = world.new_process(EAST);
        let client = process.client();
        let topic = world.block_on(&process, async move {
            client.create_topic("orders", 2).await.unwrap();
            while !client.topic("orders").await.unwrap().is_settled() {}
            client.topic("orders").await.unwrap()
        });
        world.run_for(Duration::from_secs(1));
        Self { world, topic, random: fastrand::Rng::with_seed(seed), is_open: Rc::new(true.into()) }
    }

    fn start<T: 'static>(
        &mut self,
        region: Origin,
        task: impl AsyncFnOnce(Client, Topic) -> T + 'static,
    ) -> (Process, Output<T>) {
        let (process, topic) = (self.world.new_process(region), self.topic.clone());
        let client = process.client();
        let output = self.world.spawn(&process, async move {
            client.topic("orders").await.unwrap();
            task(client, topic).await
        });
        (process, output)
    }

    fn run<T: 'static>(&mut self, region: Origin, task: impl AsyncFnOnce(Client, Topic) -> T + 'static) -> T {
        let (process, output) = self.start(region, task);
        let output = self.wait(&output);
        self.world.kill_client(process.id);
        output
    }

    fn wait<T>(&mut self, output: &Output<T>) -> T {
        self.world.run_until("a task to end", |_| output.is_ready());
        output.take().unwrap()
    }

    fn raise(&mut self, region: Origin, shards: u32) {
        self.run(region, async move |client, _| client.resize_topic("orders", shards).await.unwrap());
    }

    fn idle(&mut self, most_ms: u64) {
        self.world.run_for(Duration::from_millis(self.random.u64(..most_ms)));
    }

    /// Raises the topic four times: in peace, as a node crashes, and on both sides of a split. Then the writers stop.
    fn storm(&mut self) {
        self.idle(300);
        self.raise(WEST, 4);
        self.world.run_for(Duration::from_millis(400));
        let (_, raised) = self.start(EAST, async |client, _| client.resize_topic("orders", 8).await.unwrap());
        let node = self.world.replicas(EAST, Lane(self.random.u16(..=5)))[0];
        self.idle(60);
        self.world.crash(node);
        self.wait(&raised);
        self.world.start(node);
        self.world.outwait(|world| (!world.status().healthy).then(|| world.status().to_string()));
        self.world.isolate(WEST);
        self.raise(EAST, 16);
        self.raise(WEST, 24);
        self.idle(500);
        self.world.mend_all();
        self.world.run_for(Duration::from_secs(2));
        self.is_open.set(false);
    }

    fn numbers(&mut self, region: Origin) -> Vec<u64> {
        self.world.run_for(Duration::from_secs(2));
        self.run(region, async |client, topic| {
            read(&client, &topic, Start::Beginning).await.iter().map(number).collect()
        })
    }

    /// Keeps many appends in flight, and returns how many it made. Each is also made to a numbered shard.
    fn start_writer(&mut self, region: Origin, window: usize) -> Output<u64> {
        let is_open = self.is_open.clone();
        let write = async move |client: Client, topic: Topic| {
            let (session, mut in_flight, mut count) = (client.session(), VecDeque::new(), 0);
            while is_open.get() || !in_flight.is_empty() {
                while is_open.get() && in_flight.len() < window {
                    in_flight.push_back(session.submit(&topic, entry(count)).await);
                    in_flight.push_back(session.submit(0, count.to_string()).await);
                    count += 1;
                }
                in_flight.pop_front().unwrap().await.unwrap();
            }
            count
        };
        self.start(region, write).1
    }

    fn start_follower(&mut self, region: Origin, set: ShardSet) -> Rc<RefCell<Vec<u64>>> {
        let numbers = Rc::new(RefCell::new(Vec::new()));
        let own = numbers.clone();
        self.start(region, async move |client, _| {
            let mut reader = client.session().read([set], Start::Beginning, Until::Forever).await.unwrap();
            while let Some(entry) = reader.next().await {
                own.borrow_mut().push(number(&entry.unwrap()));
            }
        });
        numbers
    }
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn pipelined_appends_keep_their_order_and_followers_miss_nothing() {
    for seed in 0..SEEDS {
        let mut shop = Shop::open(seed);
        let followers = [EAST, WEST].map(|region| shop.start_follower(region, (&shop.topic).into()));
        let of_keys = [(EAST, 3), (WEST, 4)]
            .map(|(region, it)| (it, shop.start_follower(region, shop.topic.key(key(it)).into())));
        let writer = shop.start_writer(EAST, 12);
        shop.storm();
        let count = shop.wait(&writer);
        for (region, follower) in [EAST, WEST].into_iter().zip(followers) {
            let numbers = shop.numbers(region);
            assert_each_once_in_key_order(&numbers, count);
            assert_eq!(*follower.borrow(), numbers);
        }
        for (remainder, follower) in of_keys {
            let own = follower.take().into_iter().filter(|it| it % KEYS == remainder);
            assert!(own.eq((remainder..count).step_by(KEYS as usize)));
        }
        shop.run(EAST, async move |client, topic| {
            assert!(read(&client, 0, Start::Beginning).await.iter().map(number).eq(0..count));
            let (last, now) =
                (read(&client, &topic, Start::Last(KEYS)).await, client.topic("orders").await.unwrap());
            assert!(last.iter().all(|it| it.shards() == [now.locate(key(number(it))).here]));
            assert!(last.iter().any(|it| it.shards()[0].number() >= 16));
            assert_eq!((now.shard_count(), client.session().end_offset([&topic]).await), (24, Ok(count)));
        });
        shop.world.finish();
    }
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn a_group_keeps_each_keys_order_and_then_shares_the_new_shards() {
    for (seed, order) in
        (0..SEEDS).zip([GroupOrder::PerKey, GroupOrder::PerKey, GroupOrder::Causal].iter().cycle())
    {
        let mut shop = Shop::open(seed);
        for _ in 0..5 {
            let options = GroupOptions { order: Some(*order), ..Default::default() };
            shop.start(EAST, async move |client, topic| {
                let mut member = client.session().join_group("pay", &topic, options).await.unwrap();
                while let Some(next) = member.next().await {
                    let outcome = match next {
                        Ok(entry) => member.commit_with([1], entry.data).await,
                        Err(error) => Err(error),
                    };
                    assert!(outcome.as_ref().err().is_none_or(|it| it.is_retryable()), "{outcome:?}");
                }
            });
        }
        // The writer is faster than the group, so old shards have a backlog when new ones fill.
        let writer = shop.start_writer(Origin(seed as u8 % 2), 6);
        shop.world.run_for(Duration::from_secs(2));
        shop.storm();
        let count = shop.wait(&writer);
        let results = shop.start_follower(EAST, 1.into());
        while results.borrow().len() < count as usize {
            let before = results.borrow().len();
            shop.world.run_until("another result", |_| results.borrow().len() > before);
        }
        shop.world.run_for(Duration::from_secs(4));
        assert_each_once_in_key_order(&results.borrow(), count);
        let group = shop.run(EAST, async |client, _| client.describe_group("pay").await.unwrap());
        let working = group.members.iter().filter(|it| !it.shards.is_empty()).count();
        match order {
            GroupOrder::Causal => assert_eq!((working, results.take()), (1, shop.numbers(EAST))),
            _ => assert_eq!(working, 5),
        }
    }
}

/// Each entry has its key's next number, so a guard that missed an entry shows as a repeat.
#[test]
#[ignore = "long; .ci/run runs it"]
fn guards_and_state_machines_miss_no_entry_of_a_key_that_has_moved() {
    for seed in 0..SEEDS {
        let mut shop = Shop::open(seed);
        let clerks = Vec::from_iter((0..6).map(|clerk| {
            let (is_open, first) = (shop.is_open.clone(), (seed + clerk / 3) % KEYS);
            let by_machine = async move |client: Client, topic: Topic, is_open: Rc<Cell<bool>>| {
                let apply = |next: &mut BTreeMap<u64, u64>, it: &Entry| {
                    _ = next.insert(number(it) % KEYS, number(it) + KEYS)
                };
                let session = client.session();
                let mut machine = session
                    .state_machine("next", &topic, BTreeMap::new(), apply, Default::default())
                    .await
                    .unwrap()
                    .across_regions(sennit::AcrossRegions::owners(|_, _| "east".into()));
                while is_open.get() {
                    let decide =
                        |next: &BTreeMap<u64, u64>| Ok::<_, ()>(entry(*next.get(&first).unwrap_or(&first)));
                    machine.update([key(first)], decide).await.unwrap().unwrap();
                }
            };
            let by_hand = async move |client: Client, topic: Topic, is_open: Rc<Cell<bool>>| {
                let (session, mut next, mut start) = (client.session(), first, Start::Beginning);
                while is_open.get() {
                    let mut reader = session.read([topic.key(key(first))], start, Until::End).await.unwrap();
                    while let Some(entry) = reader.next().await {
                        next += KEYS * u64::from(number(&entry.unwrap()) % KEYS == first);
                    }
                    let conditions = Conditions::new().tag(key(first)).unless_changed(&reader.bookmark());
                    let outcome = session.append_if([&topic], entry(next), &conditions).await;
                    assert!(outcome.err().is_none_or(|it| it.conflict().is_some()), "{outcome:?}");
                    start = Start::Bookmark(reader.bookmark());
                }
            };
            shop.start(EAST, async move |client, topic| match clerk % 3 {
                0 => by_machine(client, topic, is_open).await,
                _ => by_hand(client, topic, is_open).await,
            })
            .1
        }));
        shop.storm();
        clerks.iter().for_each(|clerk| shop.wait(clerk));
        let numbers = shop.numbers(EAST);
        assert!(numbers.len() > 100 && BTreeSet::from_iter(&numbers).len() == numbers.len(), "{numbers:?}");
    }
}

#[test]
fn a_guard_from_before_a_raise_is_stale_until_its_reader_has_read_on_though_no_entry_follows() {
    Shop::open(0).run(EAST, async |client, topic| {
        let session = client.session();
        let mut reader = session.read([&topic], Start::Beginning, Until::End).await.unwrap();
        let (old, once) = (reader.bookmark(), AppendKey::undated("once"));
        let guard = |number, bookmark| Conditions::new().tag(key(number)).unless_changed(bookmark);
        let stamp = session.append_keyed_if(&once, [&topic], entry(0), &guard(0, &old)).await.unwrap();
        client.resize_topic("orders", 512).await.unwrap();
        assert_eq!(session.append_keyed_if(&once, [&topic], entry(0), &guard(0, &old)).await, Ok(stamp));
        let missed = session.append_if([&topic], entry(0), &guard(0, &old)).await;
        assert!(missed.unwrap_err().conflict().is_some());
        reader.resume(Until::End);
        while reader.next().await.is_some() {}
        let new = reader.bookmark();
        session.append_if([&topic], entry(KEYS), &guard(0, &new)).await.unwrap();
    });
}

#[test]
fn a_tag_that_several_keys_shared_on_one_shard_never_has_two_winners() {
    Shop::open(0).run(EAST, async |client, orders| {
        let (session, seats) = (client.session(), client.create_topic("seats", 1).await.unwrap());
        for topic in [seats, orders] {
            let first = topic.shard(0).unwrap();
            let users = Vec::from_iter((0..KEYS).filter(|it| topic.locate(key(*it)).here == first));
            client.resize_topic(topic.name(), 8).await.unwrap();
            for round in 0..60 {
                let (seat, way) = (format!("seat-{round}"), round % 6);
                let read = session.read([&topic], Start::End, Until::End).await.unwrap().bookmark();
                let since = || Conditions::new().unless_changed(&read);
                let both = |user| [topic.key(key(user)), topic.key(&seat)];
                session.append_if(both(users[0]), entry(users[0]), &since().tag(&seat)).await.unwrap();
                for &user in &users {
                    let (whole, own) = (ShardSet::from(&topic), topic.key(key(user)));
                    let (sets, conditions) = match way {
                        0 => (vec![whole], since().tag(&seat)),
                        1 => (vec![whole], since().guard(&seat)),
                        2 => (vec![own.into()], since().tag_on(own, &seat)),
                        3 => (both(user).map(Into::into).into(), since().tag_on(own, &seat)),
                        4 => (vec![first.into()], since().tag(&seat)),
                        _ => (both(user).map(Into::into).into(), since().tag(&seat)),
                    };
                    let error = session.append_if(sets, entry(user), &conditions).await.unwrap_err();
                    let is_mistake = matches!(error, AppendError::Refused(Refused::BadConditions(_)));
                    assert!(error.conflict().is_some() || is_mistake && way < 5, "{error:?}");
                }
            }
            // Tags and guards elsewhere ask nothing of the topic.
            for user in users {
                let read = session.read([0], Start::End, Until::End).await.unwrap().bookmark();
                let elsewhere =
                    Conditions::new().tag_on(0, "seat").guard_on(0, "owner").unless_changed(&read);
                session
                    .append_if([ShardSet::from(0), (&topic).into()], entry(user), &elsewhere)
                    .await
                    .unwrap();
            }
        }
    });
}

#[test]
fn tagged_appends_without_keys_that_a_fence_refuses_do_not_scatter() {
    let mut shop = Shop::open(1);
    let seats = shop.run(EAST, async |client, _| client.create_topic("seats", 1).await.unwrap());
    shop.world.run_for(Duration::from_secs(1));
    shop.world.drop_messages(|it| matches!(it.request(), Some(Request::Append(_))));
    let (_, outcomes) = shop.start(EAST, async move |client, _| {
        let (session, mut pendings, mut outcomes) = (client.session(), Vec::new(), Vec::new());
        for number in 0..20 {
            pendings
                .push(session.submit_if([&seats], number.to_string(), &Conditions::new().tag("seat")).await);
        }
        for pending in pendings {
            outcomes.push(pending.await);
        }
        let home = client.describe_topic("seats").await.unwrap().locate("seat").here;
        assert!(read(&client, &seats, Start::Beginning).await.iter().all(|it| it.shards() == [home]));
        (home, outcomes)
    });
    shop.world.run_for(Duration::from_millis(200));
    shop.run(EAST, async |client, _| client.resize_topic("seats", 8).await.unwrap());
    shop.world.clear_filter();
    let (home, outcomes) = shop.wait(&outcomes);
    let refused = Err(AppendError::Refused(Refused::BadConditions(BadConditions::TagNotAKey(home))));
    assert!(outcomes.contains(&refused) && outcomes.iter().all(|it| it.is_ok() || *it == refused));
}

#[test]
fn a_client_that_has_not_heard_of_a_raise_counts_and_trims_the_new_shards() {
    let mut shop = Shop::open(1);
    let idle = [(); 2].map(|()| shop.start(EAST, async |_, _| ()).0);
    shop.world.run_for(Duration::from_millis(200));
    shop.raise(EAST, 8);
    let end = shop.run(EAST, async |client, topic| {
        let session = client.session();
        session.append_batch(None, [&topic], &Vec::from_iter((0..50).map(entry))).await.unwrap();
        session.read([&topic], Start::End, Until::End).await.unwrap().bookmark()
    });
    let (client, topic) = (idle[0].client(), shop.topic.clone());
    let size = shop.world.block_on(&idle[0], async move { client.topic_size(&topic).await.unwrap() });
    assert_eq!(size.entries, 50);
    let (client, topic) = (idle[1].client(), shop.topic.clone());
    shop.world.block_on(&idle[1], async move { client.session().trim([&topic], &end).await.unwrap() });
    shop.world.run_for(Duration::from_secs(1));
    assert!(shop.run(EAST, async |client, topic| read(&client, &topic, Start::Oldest).await.is_empty()));
}

#[test]
fn a_raise_that_would_shut_a_group_is_refused() {
    Shop::open(0).run(EAST, async |client, orders| {
        let (one, other) =
            (client.create_topic("a", 1024).await.unwrap(), client.create_topic("b", 2).await.unwrap());
        let join = async |orders| {
            client
                .session()
                .join_group("all", [&orders, &one, &other], GroupOptions::default())
                .await
                .unwrap()
        };
        join(orders).await.leave().await;
        let refused = client.resize_topic("orders", 1024).await;
        assert_eq!(refused, Err(TopicError::Refused(Refusal::TooManyForGroup)));
        join(client.resize_topic("orders", 1022).await.unwrap()).await.leave().await;
        assert_eq!(client.resize_topic("b", 4).await, refused);
        client.delete_topic("_group.all").await.unwrap();
        client.resize_topic("b", 4).await.unwrap();
    });
}

/// One lane loses the first attempt's appends, so that has got further on the others.
fn resume_after_a_raise(task: impl AsyncFnOnce(Client, Topic) + Copy + 'static) {
    for lane in (0..5).map(Lane) {
        let mut shop = Shop::open(0);
        for shards in [6, 12] {
            let lost = Lane((lane.0 + shards as u16 / 12) % 5);
            shop.world.drop_messages(
                move |it| matches!(it.request(), Some(Request::Append(it)) if it.lane == lost),
            );
            let (process, _) = shop.start(EAST, task);
            shop.world.run_for(Duration::from_secs(1));
            shop.world.kill_client(process.id);
            shop.world.clear_filter();
            shop.raise(EAST, shards);
        }
        (0..2).for_each(|_| shop.run(EAST, task));
        assert_each_once_in_key_order(&shop.numbers(EAST), 100);
    }
}

#[test]
fn a_keyed_batch_that_was_appended_in_part_is_finished_after_a_raise() {
    resume_after_a_raise(async |client, topic| {
        let (key, entries) = (AppendKey::undated("batch"), Vec::from_iter((0..100).map(entry)));
        client.session().append_batch(Some(&key), [&topic], &entries).await.unwrap();
    });
}

async fn import(client: Client, topic: Topic, count: u64, window: usize) {
    let (writer, mut in_flight) = (client.writer("import").await.unwrap(), VecDeque::new());
    for number in 0..count {
        if !writer.was_committed(number + 1, [topic.key(key(number))]).unwrap() {
            in_flight.push_back(writer.submit(number + 1, [&topic], entry(number)).await);
        }
        while in_flight.len() > if number + 1 < count { window } else { 0 } {
            in_flight.pop_front().unwrap().await.unwrap();
        }
    }
}

#[test]
fn a_named_writer_knows_its_holes_after_a_raise() {
    resume_after_a_raise(async |client, topic| import(client, topic, 100, 100).await);
}

#[test]
fn a_named_writer_that_dies_in_raises_appends_each_number_once() {
    for seed in 0..SEEDS {
        let mut shop = Shop::open(seed);
        shop.run(EAST, async |client, topic| import(client, topic, 1, 1).await);
        for shards in [4, 8, 16, 32, 64, 128] {
            let (process, _) = shop.start(EAST, async |client, topic| import(client, topic, 3000, 20).await);
            shop.idle(60);
            let (_, raised) =
                shop.start(EAST, async move |client, _| client.resize_topic("orders", shards).await);
            shop.idle(120);
            shop.world.kill_client(process.id);
            shop.wait(&raised).unwrap();
        }
        (0..2).for_each(|_| shop.run(EAST, async |client, topic| import(client, topic, 3000, 20).await));
        assert_each_once_in_key_order(&shop.numbers(EAST), 3000);
    }
}

/// Otherwise a client that has not heard could put a key's later entry before an acknowledged one.
#[test]
fn no_key_moves_until_every_lane_refuses_the_old_count() {
    let mut shop = Shop::open(0);
    let lane = shop.world.cluster().layout().lane_of(shop.topic.locate(key(0)).here);
    shop.world.drop_messages(
        move |it| matches!(it.to_head(), Some((to, HeadMessage::ClockUpdate { .. })) if to == lane),
    );
    let (_, raised) = shop.start(EAST, async |client, _| client.resize_topic("orders", 512).await.unwrap());
    shop.world.run_for(Duration::from_millis(200));
    let (_, appended) =
        shop.start(EAST, async |client, topic| client.session().append(&topic, entry(0)).await);
    shop.run(EAST, async |client, _| client.session().append(0, "other").await.unwrap());
    shop.world.run_for(Duration::from_secs(1));
    assert!(!raised.is_ready() && !appended.is_ready());
    shop.world.clear_filter();
    shop.wait(&appended).unwrap();
}

/// BUG-2360.
#[test]
fn a_guard_from_a_keys_reader_is_stale_while_the_raise_is_under_way_too() {
    let mut shop = Shop::open(0);
    let bookmark = shop.run(EAST, async |client, topic| {
        client.session().read([topic.key(key(0))], Start::Beginning, Until::End).await.unwrap().bookmark()
    });
    let lane = shop.world.cluster().layout().lane_of(shop.topic.locate(key(0)).here);
    shop.world.drop_messages(
        move |it| matches!(it.to_head(), Some((to, HeadMessage::ClockUpdate { .. })) if to == lane),
    );
    let (_, raised) = shop.start(EAST, async |client, _| client.resize_topic("orders", 512).await.unwrap());
    shop.world.run_for(Duration::from_millis(200));
    let (_, appended) = shop.start(EAST, async move |client, topic| {
        // BUG-2603: a gateway can tell an early key from a misplaced one.
        let rising = client.topic("orders").await.unwrap();
        let coming = BTreeSet::from_iter((0..512).filter(|number| takes(&rising, key(0), *number)));
        let hash = rising.key_hash().of(key(0).as_bytes());
        assert_eq!(coming, [2, 4, 8, 16, 32, 64, 128, 256, 512].map(|count| hash % count).into());
        let guard = Conditions::new().tag(key(0)).unless_changed(&bookmark);
        client.session().append_if([&topic], entry(0), &guard).await
    });
    shop.world.run_for(Duration::from_millis(200));
    assert!(!raised.is_ready());
    shop.world.clear_filter();
    let error = shop.wait(&appended).unwrap_err();
    assert!(error.conflict().is_some(), "{error}");
}

/// BUG-2662. A gateway's clients place keys by whichever count they were given.
#[test]
fn a_key_that_was_placed_between_two_overlapping_raises_is_early_and_then_old() {
    let mut shop = Shop::open(0);
    shop.world.drop_messages(|it| matches!(it.to_head(), Some((Lane(0), HeadMessage::ClockUpdate { .. }))));
    let raises = [4, 8].map(|count| {
        let raise = shop.start(EAST, async move |client, _| client.resize_topic("orders", count).await);
        shop.world.run_for(Duration::from_millis(200));
        raise
    });
    let by_four = |topic: &Topic, n| topic.key_hash().of(key(n).as_bytes()) % 4;
    let rising = shop.run(EAST, async |client, _| client.topic("orders").await.unwrap());
    assert_eq!(rising.shard_count(), 8);
    assert!((0..KEYS).all(|n| takes(&rising, key(n), by_four(&rising, n))));
    shop.world.clear_filter();
    let raised = shop.wait(&raises[1].1).unwrap();
    assert!((0..KEYS).all(|n| takes(&raised, key(n), by_four(&raised, n))));
    assert!((0..KEYS).all(|n| !takes(&raised, key(n), by_four(&raised, n) ^ 1)));
}

/// BUG-2500. The client has heard of the fence, and its lookups get the answer of a head that was deposed before that.
#[test]
fn a_guard_misses_no_entry_though_a_deposed_head_answers_a_lookup_after_a_raise() {
    let mut shop = Shop::open(0);
    let last_answer = Rc::new(RefCell::new(None));
    let recorded = last_answer.clone();
    shop.world.watch(move |it| {
        if let Some(Response::Topics { clock, topics, .. }) = it.response() {
            recorded.replace(Some((*clock, topics.clone())));
        }
    });
    let (process, bookmark) = shop.start(EAST, async |client, topic| {
        client.session().read([&topic], Start::Beginning, Until::End).await.unwrap().bookmark()
    });
    let bookmark = shop.wait(&bookmark);
    let (old_answer, guarder) = (last_answer.take().unwrap(), Party::Client(process.id));
    shop.world.filter(move |it| match it.response() {
        Some(Response::Topics { .. }) if it.to == guarder => Fate::Hold,
        _ => Fate::Deliver,
    });
    let moved = shop.run(EAST, async |client, before| {
        let after = client.resize_topic("orders", 8).await.unwrap();
        let moved = (0..KEYS).find(|it| after.locate(key(*it)).here != before.locate(key(*it)).here).unwrap();
        let tag = Conditions::new().tag(key(moved));
        client.session().append_if([&after], entry(moved), &tag).await.unwrap();
        moved
    });

    let (session, topic) = (process.client().session(), shop.topic.clone());
    let appended = shop.world.spawn(&process, async move {
        let guard = Conditions::new().tag(key(moved)).unless_changed(&bookmark);
        session.append_if([&topic], entry(moved), &guard).await
    });
    for _ in 0..20 {
        shop.world.run_for(Duration::from_millis(20));
        for mut held in shop.world.take_held() {
            if let Message::Response(_, Response::Topics { clock, topics, .. }) = &mut held.message {
                (*clock, *topics) = old_answer.clone();
            }
            shop.world.deliver(held);
        }
    }
    assert!(shop.world.filtered() > 0);
    shop.world.clear_filter();
    let error = shop.wait(&appended).expect_err("the guard missed an entry of its key");
    assert!(error.conflict().is_some(), "{error}");
}

#[test]
fn a_count_rises_only_to_a_multiple_and_services_still_start() {
    Shop::open(0).run(EAST, async |client, topic| {
        for (shards, mistake) in [
            (3, BadTopic::NotAMultiple(2)),
            (1, BadTopic::NotAMultiple(2)),
            (0, BadTopic::ShardCount),
            (2048, BadTopic::ShardCount),
        ] {
            assert_eq!(client.resize_topic("orders", shards).await, Err(mistake.into()));
        }
        assert_eq!(client.resize_topic("odrers", 4).await, Err(TopicError::Unknown("odrers".into())));
        for shards in [2, 8, 8] {
            assert_eq!(client.resize_topic("orders", shards).await.unwrap().shard_count(), shards);
        }
        assert_eq!(client.create_topic("orders", 2).await.unwrap().shard_count(), 8);
        assert!(matches!(client.create_topic("orders", 3).await, Err(TopicError::Exists { .. })));
        let mut run = Run::new(topic.locate(key(0)).here).unless_resized(&topic);
        run.push(&entry(0)).unwrap();
        let refusal = client.session().append_run(run).await.unwrap_err().refusal();
        assert!(matches!(refusal, Some(Refusal::Resized(_))));
    });
}

/// The backup has the beginning of the raise but not its end, and the west never heard of it.
#[test]
fn a_raise_that_a_restore_has_in_part_is_finished_in_every_region() {
    let (mut shape, second) = (Shape::plain(2), Duration::from_secs(1));
    shape.tuning.upload_after = second;
    let mut work = Restores::new(shape, 2, 1);
    work.run_in(EAST, async |session| session.client().create_topic("orders", 2).await.unwrap());
    work.world.run_for(4 * second);
    work.world.isolate(WEST);
    work.world.drop_messages(|it| matches!(it.to_head(), Some((_, HeadMessage::Progress(Lane(1), ..)))));
    let process = work.world.new_process(EAST);
    let client = process.client().clone();
    work.world.spawn(&process, async move { assert!(client.resize_topic("orders", 12).await.is_err()) });
    work.world.run_for(4 * second);
    work.world.mend_all();
    work.restore(EAST);
    for region in [EAST, WEST] {
        work.run_in(region, async |session| {
            let topic = session.client().topic("orders").await.unwrap();
            let mut reader = session.read([&topic], Start::Beginning, Until::End).await.unwrap();
            while reader.next().await.is_some() {}
            let conditions = Conditions::new().tag("alice").unless_changed(&reader.bookmark());
            let stamp =
                session.append_if([&topic], NewEntry::new("1").key("alice"), &conditions).await.unwrap();
            let moved = read(session.client(), topic.shard(9).unwrap(), Start::Beginning).await;
            assert!(moved.iter().any(|entry| entry.stamp == stamp));
        });
    }
}

#[test]
fn a_group_shares_the_new_shards_once_a_region_that_never_heard_is_retired() {
    let mut shop = Shop::open(0);
    for _ in 0..4 {
        shop.start(EAST, async |client, topic| {
            let options = GroupOptions { order: Some(GroupOrder::PerKey), ..Default::default() };
            client.session().join_group("pay", &topic, options).await.unwrap().next().await
        });
    }
    let working = |shop: &mut Shop| {
        shop.world.run_for(Duration::from_secs(8));
        let group = shop.run(EAST, async |client, _| client.describe_group("pay").await.unwrap());
        group.members.iter().filter(|it| !it.shards.is_empty()).count()
    };
    assert_eq!(working(&mut shop), 2);
    shop.world.destroy_region(WEST);
    shop.raise(EAST, 8);
    assert_eq!(working(&mut shop), 2);
    shop.world.order(EAST, AdminCommand::Retire(WEST));
    assert_eq!(working(&mut shop), 4);
}

/// A run for the entry with this number, from a gateway whose client goes by a count of its own.
fn placed_by(topic: &Topic, count: u32, number: u64) -> Run {
    let mut run = Run::new(topic.shard(topic.key_hash().of(key(number).as_bytes()) % count).unwrap());
    assert!(run.push(&entry(number)).unwrap() && run.note_key(topic, key(number)));
    run
}

/// BUG-3052.
#[test]
fn a_gateways_runs_stay_on_their_shards_and_in_order_through_raises() {
    let mut shop = Shop::open(1);
    let is_open = shop.is_open.clone();
    let (_, writer) = shop.start(EAST, async move |client, topic| {
        let (session, mut in_flight, mut count) = (client.session(), VecDeque::new(), 0);
        while is_open.get() || !in_flight.is_empty() {
            while is_open.get() && in_flight.len() < 3 {
                in_flight.push_back(session.submit_run(placed_by(&topic, 2, count)).await);
                count += 1;
            }
            in_flight.pop_front().unwrap().await.unwrap();
        }
        count
    });
    shop.storm();
    let count = shop.wait(&writer);
    assert_each_once_in_key_order(&shop.numbers(WEST), count);
}

/// BUG-2781. Each key's entries go to its old shard and its new one in turn, and the old shards' members are slow.
#[test]
#[ignore = "long; .ci/run runs it"]
fn a_group_keeps_the_order_of_keys_that_a_gateway_places_by_an_older_count() {
    let mut shop = Shop::open(1);
    for _ in 0..4 {
        shop.start(EAST, async |client, topic| {
            let options = GroupOptions { order: Some(GroupOrder::PerKey), ..Default::default() };
            let mut member = client.session().join_group("pay", &topic, options).await.unwrap();
            while let Some(next) = member.next().await {
                let Ok(entry) = next else { continue };
                for _ in 0..if entry.shards()[0].number() < 2 { 20 } else { 0 } {
                    client.session().append(2, "work").await.unwrap();
                }
                member.commit_with([1], entry.data).await.ok();
            }
        });
    }
    let working_after = |shop: &mut Shop, seconds| {
        shop.world.run_for(Duration::from_secs(seconds));
        let group = shop.run(EAST, async |client, _| client.describe_group("pay").await.unwrap());
        group.members.iter().filter(|it| !it.shards.is_empty()).count()
    };
    let (results, mut count) = (shop.start_follower(EAST, 1.into()), 0);
    shop.raise(EAST, 4);
    assert_eq!(working_after(&mut shop, 8), 4);
    for (region, pause) in [(WEST, Some(600)), (WEST, None), (EAST, None)] {
        shop.run(region, async move |client, _| {
            let (topic, session) = (client.topic("orders").await.unwrap(), client.session());
            for number in count..count + 4 * KEYS {
                session
                    .append_run(placed_by(&topic, [2, 4][(number / KEYS % 2) as usize], number))
                    .await
                    .unwrap();
            }
        });
        count += 4 * KEYS;
        let working = working_after(&mut shop, 10);
        assert_each_once_in_key_order(&results.borrow(), count);
        assert_eq!(working, 2);
        if region == WEST {
            // A period ends in time, or with its region.
            if pause.is_none() {
                shop.world.destroy_region(WEST);
                shop.world.order(EAST, AdminCommand::Retire(WEST));
            }
            assert_eq!(working_after(&mut shop, pause.unwrap_or(10)), 4);
        }
    }
}

/// BUG-3006.
#[test]
fn an_append_to_many_keys_goes_on_after_a_raise_and_any_retry_gets_its_stamp() {
    let mut shop = Shop::open(0);
    let wide = shop.run(EAST, async |client, topic| {
        let (session, keys) = (client.session(), [(); 3].map(|()| client.new_key()));
        let pay = async |key, sellers| {
            let sellers = (0..sellers).map(|n| topic.key(format!("seller-{n}")));
            session.append_keyed(key, sellers, "payout").await
        };
        let stamps = [pay(&keys[0], 30).await.unwrap(), pay(&keys[1], 300).await.unwrap()];
        client.resize_topic("orders", 256).await.unwrap();
        assert_eq!([pay(&keys[0], 30).await, pay(&keys[1], 300).await], stamps.map(Ok));
        let too_wide = KeyedUnknown::AttemptRefused(Refused::Because(Refusal::BadShardList));
        assert_eq!(pay(&keys[2], 300).await, Err(KeyedError::Unknown(too_wide)));
        let by_number = session.append_atomic((0..17).map(|n| topic.id().shard(n)), "payout").await;
        assert_eq!(by_number, Err(Refusal::BadShardList.into()));
        pay(&keys[2], 64).await.unwrap()
    });
    shop.world.run_for(Duration::from_secs(2));
    shop.run(WEST, async move |client, topic| {
        let all = read(&client, &topic, Start::Beginning).await;
        assert!(all.len() == 3 && all[2].stamp == wide && all[2].shards().len() > 48);
        assert_eq!(read(&client, topic.key("seller-63"), Start::Beginning).await.last().unwrap().stamp, wide);
    });
    shop.world.finish();
}

/// BUG-3303.
#[test]
fn an_idempotency_key_is_not_shared_by_keys_that_a_raise_has_parted() {
    Shop::open(0).run(EAST, async |client, _| {
        client.create_topic("ledger", 1).await.unwrap();
        let topic = client.resize_topic("ledger", 8).await.unwrap();
        let (session, key) = (client.session(), client.new_key());
        let credit = async |account| session.append_keyed(&key, [topic.key(account)], "+20").await;
        let stamp = credit("alice").await.unwrap();
        assert_eq!(credit("bob").await, Err(KeyedError::Reused(stamp)));
        client.resize_topic("ledger", 16).await.unwrap();
        assert_eq!(credit("alice").await, Ok(stamp));
    });
}

/// BUG-3303's first fix called this key reused.
#[test]
fn a_keyed_retry_is_known_though_its_client_has_not_heard_of_a_raise() {
    let mut shop = Shop::open(1);
    let (unaware, key) = shop.start(EAST, async |client, _| client.new_key());
    let (key, topic) = (shop.wait(&key), shop.topic.clone());
    shop.raise(EAST, 8);
    let credit = async move |client: Client, topic: Topic| {
        client.session().append_keyed(&key, [topic.key("alice")], "+20").await
    };
    let stamp = shop.run(EAST, credit).unwrap();
    let client = unaware.client();
    assert_eq!(shop.world.block_on(&unaware, async move { credit(client, topic).await }), Ok(stamp));
}

/// BUG-3307.
#[test]
fn a_fence_does_not_hold_a_clients_appends_behind_one_to_a_silent_lane() {
    let mut shop = Shop::open(0);
    shop.world.drop_messages(|it| matches!(it.request(), Some(Request::Append(it)) if it.lane == Lane(0)));
    let has_passed = Rc::new(Cell::new(false));
    let passed = has_passed.clone();
    let (_, stamps) = shop.start(EAST, async move |client, topic| {
        let (session, other) = (client.session(), client.create_topic("other", 1).await.unwrap());
        drop(session.submit(&topic, entry(0)).await);
        let stuck = session.submit(0, "first").await;
        client.resize_topic(other.name(), 2).await.unwrap();
        session.append(1, "elsewhere").await.unwrap();
        passed.set(true);
        [session.append(0, "second").await.unwrap(), stuck.await.unwrap()]
    });
    shop.world.run_for(Duration::from_secs(2));
    assert!(has_passed.get());
    shop.world.clear_filter();
    let [second, first] = shop.wait(&stamps);
    assert!(first < second);
}

/// BUG-3307. The raise never ends for this client, so one entry of the refused batch cannot be placed again.
#[test]
fn an_entry_that_waits_for_a_raise_holds_back_no_other_topics() {
    let mut shop = Shop::open(1);
    let (writer, ready) =
        shop.start(EAST, async |client, topic| client.session().append(&topic, entry(0)).await);
    shop.wait(&ready).unwrap();
    shop.raise(EAST, 8);
    shop.world.drop_messages(|it| {
        matches!(it.response(), Some(Response::Topics { .. } | Response::TopicNews { .. }))
    });
    let (client, topic) = (writer.client(), shop.topic.clone());
    let passed = shop.world.spawn(&writer, async move {
        let (session, mut others) = (client.session(), Vec::new());
        let waiting = session.submit(&topic, entry(1)).await;
        for shard in 0..5 {
            others.push(session.submit(shard, "beside it").await);
        }
        for (shard, pending) in (0..5).zip(others) {
            assert!(pending.await.unwrap() < session.append(shard, "later").await.unwrap());
        }
        session.append_atomic([0, 1], "atomic").await.unwrap();
        [waiting]
    });
    shop.world.run_for(Duration::from_secs(2));
    let [waiting] = passed.take().expect("they wait for the raise");
    assert_eq!(waiting.try_result(), None);
    shop.world.clear_filter();
    shop.world.block_on(&writer, waiting).unwrap();
}

#[test]
fn a_key_that_has_moved_stays_behind_its_entry_on_a_silent_lane() {
    let mut shop = Shop::open(0);
    let old_lanes = shop.run(EAST, async |client, topic| {
        Vec::from_iter(topic.shards().map(|shard| client.cluster().layout().of(EAST).lane_of(shard)))
    });
    shop.world.drop_messages(
        move |it| matches!(it.request(), Some(Request::Append(it)) if old_lanes.contains(&it.lane)),
    );
    let (_, numbers) = shop.start(EAST, async |client, topic| {
        let (session, mut all) = (client.session(), Vec::new());
        for number in 0..KEYS {
            all.push(session.submit(&topic, entry(number)).await);
        }
        client.resize_topic("orders", 8).await.unwrap();
        let later = (KEYS..2 * KEYS).map(|number| session.submit(&topic, entry(number)));
        all.extend(futures::future::join_all(later).await);
        futures::future::try_join_all(all).await.unwrap();
        Vec::from_iter(read(&client, &topic, Start::Beginning).await.iter().map(number))
    });
    shop.world.run_for(Duration::from_secs(3));
    shop.world.clear_filter();
    assert_each_once_in_key_order(&shop.wait(&numbers), 2 * KEYS);
}

#[test]
#[ignore = "open bug: BUG-3006"]
#[should_panic(expected = "BadShardList")]
fn open_bug_an_append_to_hundreds_of_keys_goes_on_after_a_raise() {
    let outcome = Shop::open(0).run(EAST, async |client, topic| {
        client.resize_topic("orders", 256).await.unwrap();
        client.session().append_atomic((0..300).map(|n| topic.key(format!("seller-{n}"))), "payout").await
    });
    outcome.unwrap();
}

/// BUG-3307.
#[test]
fn atomic_appends_pass_one_that_is_unanswered() {
    let mut shop = Shop::open(0);
    let first = std::cell::OnceCell::new();
    shop.world.drop_messages(
        move |it| matches!(it.response(), Some(Response::Receipt { id, .. }) if id == first.get_or_init(|| *id)),
    );
    let (_, done) = shop.start(EAST, async |client, _| {
        let (session, tagged, mut last) = (client.session(), Conditions::new().tag("one"), None);
        for _ in 0..=sennit_wire::WRITER_WINDOW {
            last = Some(session.submit_if([0], "entry", &tagged).await);
        }
        last.unwrap().await.unwrap()
    });
    shop.world.run_for(Duration::from_secs(5));
    assert!(done.is_ready(), "they wait for the first");
}

/// BUG-4487. The reader has heard of neither the deletion nor the raise when the split heals.
#[test]
fn a_reader_skips_nothing_when_a_raise_meets_a_deletion() {
    let mut shop = Shop::open(1);
    let got = Rc::new(RefCell::new(Vec::new()));
    let shared = got.clone();
    let (_process, ending) = shop.start(EAST, async move |client, topic| {
        let mut reader = client.session().read([&topic], Start::Beginning, Until::Forever).await.unwrap();
        loop {
            match reader.next().await.unwrap() {
                Ok(entry) => shared.borrow_mut().push(number(&entry)),
                Err(error) => return error,
            }
        }
    });
    shop.world.run_for(Duration::from_secs(1));
    shop.world.isolate(WEST);
    shop.raise(WEST, 8);
    shop.run(WEST, async |client, topic| {
        let session = client.session();
        for number in 0..2 * KEYS {
            session.append(&topic, entry(number)).await.unwrap();
        }
    });
    shop.run(EAST, async |client, _| client.force_delete_topic("orders").await.unwrap());
    shop.world.mend_all();
    shop.world.run_for(Duration::from_secs(5));
    let got = got.take();
    assert_eq!(got, Vec::from_iter(0..got.len() as u64));
    assert!(matches!(shop.wait(&ending), sennit::ReadError::Deleted(_)));
}

/// BUG-5860.
#[test]
#[ignore = "long; .ci/run runs it"]
fn no_guard_by_key_passes_a_record_that_a_gateway_placed_by_an_older_count() {
    let mut shop = Shop::open(0);
    shop.raise(EAST, 8);
    let guard_all = async |client: Client, read: sennit::Bookmark| {
        let (topic, mut outcomes) = (client.topic("orders").await.unwrap(), Vec::new());
        for number in 0..KEYS {
            let guard = Conditions::new().tag(key(number)).unless_changed(&read);
            outcomes.push(client.session().append_if([&topic], entry(number), &guard).await);
        }
        outcomes
    };
    let end = async |client: Client, _| {
        let topic = client.topic("orders").await.unwrap();
        client.session().read([&topic], Start::End, Until::End).await.unwrap().bookmark()
    };
    let before = shop.run(EAST, end);
    shop.run(EAST, async |client, _| {
        let topic = client.topic("orders").await.unwrap();
        for number in 0..KEYS {
            client.session().append_run(placed_by(&topic, 2, number)).await.unwrap();
        }
    });
    let read = before.clone();
    let refused = Err(AppendError::Refused(Refused::BadConditions(BadConditions::LooseKeys)));
    assert!(
        shop.run(EAST, async move |client, _| guard_all(client, read).await).iter().all(|it| *it == refused)
    );
    shop.world.run_for(Duration::from_secs(610));
    let late = shop.run(EAST, async move |client, _| guard_all(client, before).await);
    assert!(late.iter().all(|it| it.is_err_and(|error| error.conflict().is_some())), "{late:?}");
    let after = shop.run(EAST, end);
    assert!(shop.run(EAST, async move |client, _| guard_all(client, after).await).iter().all(Result::is_ok));
}
