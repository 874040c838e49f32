//! Consumer groups (promise 14). Real members turn numbered orders into results, and the results are then counted.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::task::{Poll, Waker};
use std::time::Duration;

use fastrand::Rng;
use sennit::machine::{self, MemberCore, OpenReader};
use sennit::{
    Addressed, AppendError, Client, Entry, GroupError, GroupMove, GroupOptions, Pending, Retain, Start,
    Topic, Until,
};
use sennit_sim::{ClientId, Fate, Party, Shape, World};
use sennit_wire::{Origin, Request, Response, Shard, ShardSet, Stamp, Time};

const EAST: Origin = Origin(0);
const WEST: Origin = Origin(1);
const RESULTS: Shard = Shard(1);
const SHARDS: u32 = 5;

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

struct Shop {
    world: World,
    orders: Topic,
    log: Topic,
    /// One client in each region, which appends the orders.
    clerks: Vec<ClientId>,
    placed: Rc<RefCell<Vec<Pending>>>,
    workers: Vec<Worker>,
}

#[derive(Clone)]
struct Worker {
    client: ClientId,
    region: Origin,
    waker: Waker,
    state: Rc<RefCell<WorkerState>>,
}

#[derive(Default)]
struct WorkerState {
    /// It has taken these orders, and has yet to commit their result.
    batch: Vec<u32>,
    /// It keeps its batch, as if that took long to process.
    is_slow: bool,
    /// It adds to its batch, and does not commit.
    is_greedy: bool,
    is_committing: bool,
    is_leaving: bool,
    shards: usize,
    committed: usize,
    /// The last entry of each origin since its order last started anew.
    newest: BTreeMap<Origin, Stamp>,
    errors: Vec<GroupError>,
}

impl Shop {
    fn open(shape: Shape, seed: u64) -> Self {
        let mut world = World::new(shape, seed);
        world.await_health();
        let clerks: Vec<_> = world.regions().into_iter().map(|region| world.new_client(region)).collect();
        world.create_topic(clerks[0], "orders", SHARDS);
        world.create_topic(clerks[0], "_group.billing", 1);
        world.run_until("the topics", |world| world.topics_of(clerks[0]).len() == 2);
        world.run_for(ms(500));
        let named = |name| world.topics_of(clerks[0]).into_iter().find(|it| it.name() == name).unwrap();
        let (orders, log) = (named("orders"), named("_group.billing"));
        Self { world, orders, log, clerks, placed: Rc::default(), workers: Vec::new() }
    }

    /// Appends one order to each shard.
    fn order(&mut self, region: Origin) {
        let (mut shards, placed) = (self.orders.shards(), self.placed.clone());
        self.world.run_program(self.clerks[usize::from(region.0)], move |client, now, _| {
            for shard in shards.by_ref() {
                let number = placed.borrow().len().to_string();
                let payload = Addressed::new([shard], &number).unwrap().payload;
                placed.borrow_mut().push(client.submit(now, &client.session(), shard, &payload).unwrap());
            }
        });
    }

    fn hire(&mut self, region: Origin) -> Worker {
        self.hire_from(region, Start::Beginning)
    }

    /// Its process has had all that the region's members have had so far, and must not go back from that unawares.
    fn hire_successor(&mut self, region: Origin) {
        let mut newest = BTreeMap::new();
        for earlier in self.workers.iter().filter(|it| it.region == region) {
            for (origin, stamp) in &earlier.state.borrow().newest {
                newest.entry(*origin).and_modify(|it| *it = *stamp.max(it)).or_insert(*stamp);
            }
        }
        self.hire(region).state.borrow_mut().newest = newest;
    }

    fn hire_from(&mut self, region: Origin, start: Start) -> Worker {
        self.hire_with(region, GroupOptions { start, ..Default::default() })
    }

    fn hire_with(&mut self, region: Origin, options: GroupOptions) -> Worker {
        let (client, state) = (self.world.new_client(region), Rc::<RefCell<WorkerState>>::default());
        let (orders, log, shared, mut member) = (self.orders.clone(), self.log.clone(), state.clone(), None);
        let waker = self.world.run_program(client, move |client, now, waker| {
            let (session, options) = (
                client.session(),
                GroupOptions { order: Some(sennit::GroupOrder::PerKey), ..options.clone() },
            );
            let member = member.get_or_insert_with(|| {
                MemberCore::new(
                    client,
                    now,
                    &session,
                    &log,
                    machine::Subscription::new(&orders).unwrap(),
                    options,
                )
            });
            shared.borrow_mut().work(member, client, now, waker);
        });
        self.workers.push(Worker { client, region, waker, state });
        self.workers.last().unwrap().clone()
    }

    fn tell(&mut self, worker: &Worker, change: impl FnOnce(&mut WorkerState)) {
        change(&mut worker.state.borrow_mut());
        self.world.wake_program(worker.client, &worker.waker);
    }

    fn read(&mut self, region: Origin, shards: ShardSet) -> Vec<Entry> {
        let (client, entries) = (self.world.new_client(region), Rc::new(RefCell::new((Vec::new(), false))));
        let (shared, mut opening, mut reader) = (entries.clone(), None, None);
        self.world.run_program(client, move |client, now, waker| {
            let open = OpenReader::new(&client.session(), vec![shards], Start::Beginning, Until::End);
            let opening = opening.get_or_insert_with(|| client.begin(now, open));
            reader = reader.take().or_else(|| opening.poll(client, now).map(Result::unwrap));
            let Some(reader) = &mut reader else { return client.wake_on_mail(opening.mailbox(), waker) };
            while let Poll::Ready(entry) = reader.poll(client, now) {
                let Some(entry) = entry else { return shared.borrow_mut().1 = true };
                shared.borrow_mut().0.push(entry.unwrap());
            }
            client.wake_on_mail(reader.mailbox(), waker);
        });
        self.world.run_until("the end of a read", |_| entries.borrow().1);
        self.world.kill_client(client);
        entries.take().0
    }

    /// Checks that the results cover every order in the region, and that no region's results have one twice or out
    /// of its shard's order. Returns how many orders have results from two regions.
    fn audit(&mut self, region: Origin) -> usize {
        let numbers = |entry: &Entry| -> Vec<u32> {
            str::from_utf8(&entry.data).unwrap().split(',').map(|it| it.parse().unwrap()).collect()
        };
        let orders = self.read(region, (&self.orders).into());
        let orders: BTreeMap<_, _> =
            orders.iter().map(|it| (numbers(it)[0], (it.shards()[0], it.stamp))).collect();
        let (mut counts, mut newest) = (BTreeMap::<u32, usize>::new(), BTreeMap::new());
        for result in self.read(region, RESULTS.into()) {
            for number in numbers(&result) {
                let (shard, stamp) = orders[&number];
                let before = newest.insert((result.origin(), shard, stamp.origin()), stamp);
                assert!(before < Some(stamp), "order {number} was processed twice, or out of order");
                *counts.entry(number).or_default() += 1;
            }
        }
        let skipped: Vec<_> = orders.keys().filter(|number| !counts.contains_key(number)).collect();
        assert!(skipped.is_empty(), "orders were skipped: {skipped:?}");
        counts.values().filter(|count| **count > 1).count()
    }

    fn move_to(&mut self, region: Origin, to: GroupMove) {
        let operator = self.world.new_process(region);
        let client = operator.client();
        self.world.block_on(&operator, async move { client.move_group("billing", to).await }).unwrap();
    }

    fn committed(&self) -> usize {
        self.workers.iter().map(|worker| worker.state.borrow().committed).sum()
    }
}

impl WorkerState {
    fn check_order(&mut self, entry: &Entry) {
        if entry.starts_anew() {
            self.newest.clear();
        }
        let before = self.newest.insert(entry.origin(), entry.stamp);
        assert!(
            before < Some(entry.stamp),
            "a member went back from {before:?} to {entry:?}, and did not say so"
        );
    }

    fn work(&mut self, member: &mut MemberCore, client: &mut machine::ClientCore, now: Time, waker: &Waker) {
        if self.is_leaving {
            member.leave();
        }
        member.advance(client, now, waker);
        while !member.has_ended() || self.errors.is_empty() {
            let outcome = if self.is_committing {
                let Poll::Ready(outcome) = member.poll_commit(client, now, waker) else { break };
                self.committed += if outcome.is_ok() { self.batch.len() } else { 0 };
                (self.batch, self.is_committing) = (Vec::new(), false);
                outcome.map(drop)
            } else if self.batch.is_empty() || self.is_greedy {
                let Poll::Ready(entries) = member.poll_entries(client, now, waker, 3) else { break };
                entries.iter().flatten().flatten().for_each(|entry| self.check_order(entry));
                let number = |entry: Entry| str::from_utf8(&entry.data).unwrap().parse::<u32>().unwrap();
                entries.map(|entries| self.batch.extend(entries.unwrap().into_iter().map(number)))
            } else if self.is_slow {
                break;
            } else {
                let result = self.batch.iter().map(u32::to_string).collect::<Vec<_>>().join(",");
                member
                    .begin_commit(client, Some((vec![RESULTS.into()], &result)))
                    .map(|()| self.is_committing = true)
            };
            if let Err(error) = outcome {
                self.batch.clear();
                self.errors.push(error);
            }
        }
        self.shards = member.shards().len();
    }
}

impl Worker {
    fn shards(&self) -> usize {
        self.state.borrow().shards
    }

    fn errors(&self) -> Vec<GroupError> {
        self.state.borrow().errors.clone()
    }
}

#[test]
fn members_share_the_shards_and_take_over_within_five_seconds_of_a_death_or_at_once_after_a_leave() {
    let mut shop = Shop::open(Shape::plain(1), 1);
    let [first, second, third] = [(); 3].map(|()| shop.hire(EAST));
    for _ in 0..20 {
        shop.order(EAST);
        shop.world.run_for(ms(50));
    }
    let mut shares = [&first, &second, &third].map(Worker::shards);
    shares.sort_unstable();
    assert_eq!((shares, shop.committed()), ([1, 2, 2], 100));

    shop.world.freeze_client(first.client);
    shop.order(EAST);
    let has_all = |_: &World| shop.workers.iter().map(|it| it.state.borrow().committed).sum::<usize>() == 105;
    assert!(shop.world.run_at_most(ms(5000), has_all), "nobody took over within 5 s");
    shop.tell(&second, |state| state.is_leaving = true);
    assert!(shop.world.run_at_most(ms(100), |_| third.shards() == 5), "a member that left kept its shards");
    assert_eq!((shop.audit(EAST), third.errors()), (0, vec![]));
}

#[test]
fn a_replaced_member_commits_nothing_even_before_it_hears_of_that() {
    let mut shop = Shop::open(Shape::plain(1), 1);
    let stale = shop.hire(EAST);
    shop.tell(&stale, |state| state.is_slow = true);
    shop.order(EAST);
    shop.world.run_until("a batch", |_| !stale.state.borrow().batch.is_empty());
    let client = Party::Client(stale.client);
    shop.world.drop_messages(move |it| {
        it.to == client && matches!(it.response(), Some(Response::Read { .. } | Response::Update(_)))
    });
    let heir = shop.hire(EAST);
    shop.world.run_until("the heir's results", |_| heir.state.borrow().committed == 5);

    shop.tell(&stale, |state| state.is_slow = false);
    shop.world.run_for(ms(200));
    shop.world.clear_filter();
    shop.world.run_until("the shards to be shared again", |_| stale.shards() == 2);
    assert_eq!((shop.audit(EAST), stale.errors()), (0, vec![GroupError::Replaced]));
}

#[test]
fn uncommitted_work_survives_a_gain_of_shards_and_holds_up_a_newcomer_only_briefly() {
    let mut shop = Shop::open(Shape::plain(1), 1);
    let [greedy, leaver] = [(); 2].map(|()| shop.hire(EAST));
    shop.tell(&greedy, |state| state.is_greedy = true);
    shop.world.run_for(ms(200));
    shop.order(EAST);
    shop.world.run_for(ms(200));
    shop.tell(&leaver, |state| state.is_leaving = true);
    shop.world.run_for(ms(200));
    shop.tell(&greedy, |state| state.is_greedy = false);
    shop.world.run_for(ms(200));
    assert_eq!((shop.audit(EAST), greedy.errors()), (0, vec![]));

    shop.tell(&greedy, |state| state.is_greedy = true);
    shop.order(EAST);
    shop.world.run_for(ms(200));
    let newcomer = shop.hire(EAST);
    assert!(shop.world.run_at_most(ms(5000), |_| newcomer.shards() == 2));
    shop.tell(&greedy, |state| state.is_greedy = false);
    shop.world.run_for(ms(200));
    assert_eq!((shop.audit(EAST), greedy.errors()), (0, vec![GroupError::Replaced]));
}

#[test]
fn a_commit_with_an_unknown_outcome_cannot_land_after_its_entries_have_come_again() {
    let mut shape = Shape::plain(1);
    shape.client.timeout = ms(1000);
    let mut shop = Shop::open(shape, 1);
    let worker = shop.hire(EAST);
    shop.tell(&worker, |state| state.is_slow = true);
    shop.order(EAST);
    shop.world.run_until("a batch", |_| !worker.state.borrow().batch.is_empty());
    let client = Party::Client(worker.client);
    shop.world.filter(move |it| match it.request() {
        Some(Request::Append(_)) if it.from == client => Fate::Hold,
        _ => Fate::Deliver,
    });
    shop.tell(&worker, |state| state.is_slow = false);
    shop.world.run_for(ms(10));
    shop.tell(&worker, |state| state.is_slow = true);
    shop.world.run_until("the commit to time out", |_| !worker.errors().is_empty());
    assert!(matches!(worker.errors()[..], [GroupError::Append(AppendError::Unknown(_))]));

    shop.world.clear_filter();
    shop.world.run_until("the batch to come again", |_| !worker.state.borrow().batch.is_empty());
    shop.world.take_held().into_iter().for_each(|late| shop.world.deliver(late));
    shop.world.run_for(ms(100));
    shop.tell(&worker, |state| state.is_slow = false);
    shop.world.run_for(ms(500));
    assert_eq!(shop.audit(EAST), 0);
}

#[test]
fn a_group_resumes_in_another_region_and_repeats_only_what_a_split_hid() {
    let mut shop = Shop::open(Shape::plain(2), 1);
    let eastern = shop.hire(EAST);
    [EAST, WEST].into_iter().for_each(|region| shop.order(region));
    shop.world.run_for(ms(1000));
    shop.tell(&eastern, |state| state.is_slow = true);
    shop.order(EAST);
    shop.world.run_for(ms(1000));
    shop.world.isolate(EAST);
    shop.tell(&eastern, |state| state.is_slow = false);
    shop.order(EAST);
    shop.world.run_for(ms(1000));
    assert_eq!(shop.committed(), 20);
    shop.world.kill_client(eastern.client);

    shop.move_to(WEST, GroupMove::HereByForce);
    let western = shop.hire(WEST);
    shop.world.run_for(ms(1000));
    assert_eq!(western.state.borrow().committed, 5, "it starts from the last place that reached the west");
    shop.world.mend_all();
    shop.world.run_for(ms(3000));
    assert!((5..=10).contains(&shop.audit(WEST)));
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn a_newcomer_reads_only_the_end_of_a_long_history() {
    let mut shop = Shop::open(Shape::plain(1), 1);
    let veteran = shop.hire(EAST);
    for _ in 0..2400 {
        shop.order(EAST);
        shop.world.run_for(ms(200));
    }
    shop.world.kill_client(veteran.client);
    let history: usize = shop.read(EAST, (&shop.log).into()).iter().map(Entry::bytes).sum();

    let (newcomer, fetched) = (shop.hire(EAST), Rc::new(RefCell::new(0)));
    let (client, counter) = (Party::Client(newcomer.client), fetched.clone());
    shop.world.allow_unfired_faults();
    shop.world.filter(move |it| {
        *counter.borrow_mut() += if it.to == client { it.read_bytes() } else { 0 };
        Fate::Deliver
    });
    shop.world.run_until("the takeover", |_| newcomer.shards() == 5);
    assert!(*fetched.borrow() < history / 4, "it fetched {fetched:?} bytes of {history}");
    shop.order(EAST);
    shop.world.run_for(ms(200));
    assert_eq!(shop.audit(EAST), 0);
}

#[test]
fn retention_spares_a_live_group_and_an_idle_one_is_told_that_its_place_is_gone() {
    let mut shape = Shape::plain(1);
    shape.storage.retain_age = Some(ms(12_000));
    let mut shop = Shop::open(shape, 1);
    let first = shop.hire(EAST);
    shop.order(EAST);
    shop.world.run_for(ms(60_000));
    shop.world.kill_client(first.client);
    let second = shop.hire(EAST);
    shop.order(EAST);
    shop.world.run_for(ms(5000));
    assert_eq!((shop.committed(), second.errors()), (10, vec![]));

    shop.world.kill_client(second.client);
    shop.world.run_for(ms(60_000));
    shop.order(EAST);
    let late = shop.hire(EAST);
    shop.world.run_for(ms(1000));
    assert_eq!(late.errors(), [GroupError::Expired]);
    // BUG-5218.
    let habitual = shop.hire_from(EAST, Start::Oldest);
    shop.world.run_for(ms(1000));
    assert_eq!((shop.committed(), habitual.errors()), (10, vec![GroupError::Expired]));
    let willing = shop
        .hire_with(EAST, GroupOptions { start: Start::Oldest, requires_start: true, ..Default::default() });
    shop.world.run_for(ms(1000));
    assert_eq!((shop.committed(), willing.errors()), (15, vec![]));
}

#[test]
fn a_group_of_a_topic_that_is_kept_for_ever_never_expires_and_another_can_be_deleted_once_it_has() {
    let mut shape = Shape::plain(1);
    shape.storage.retain_age = Some(ms(12_000));
    let mut world = World::healthy(shape);
    let process = world.new_process(EAST);
    let join = async |client: &Client, name: &str, retain| {
        let topic = client.create_topic_with(name, 1, retain).await.unwrap();
        client.session().append(&topic, "order").await.unwrap();
        let mut member = client.session().join_group(name, &topic, GroupOptions::default()).await?;
        let order = member.next().await.unwrap()?;
        member.commit().await?;
        member.leave().await;
        Ok::<_, GroupError>(order.stamp)
    };
    let client = process.client();
    let first = world.block_on(&process, async move {
        join(&client, "brief", Retain::Default).await.unwrap();
        join(&client, "kept", Retain::Forever).await.unwrap()
    });
    world.run_for(ms(60_000));
    let client = process.client();
    world.block_on(&process, async move {
        assert!(join(&client, "kept", Retain::Forever).await.unwrap() > first);
        assert_eq!(join(&client, "brief", Retain::Default).await, Err(GroupError::Expired));
        assert_eq!(client.groups().await.unwrap(), ["brief", "kept"]);
        client.delete_group("brief").await.unwrap();
        assert_eq!(client.groups().await.unwrap(), ["kept"]);
        assert_eq!(client.describe_group("brief").await, Err(GroupError::Unknown("brief".into())));
    });
}

#[test]
fn a_deleted_group_starts_again_and_ignores_what_its_old_members_commit_in_a_split() {
    let mut shop = Shop::open(Shape::plain(2), 1);
    let operator = shop.world.new_process(EAST);
    let delete = |world: &mut World| {
        let client = operator.client();
        world.block_on(&operator, async move { client.delete_group("billing").await })
    };
    let eastern = shop.hire(EAST);
    shop.order(EAST);
    shop.world.run_for(ms(1000));
    assert_eq!(delete(&mut shop.world), Err(GroupError::Active));

    shop.world.kill_client(eastern.client);
    shop.world.isolate(EAST);
    shop.move_to(WEST, GroupMove::HereByForce);
    let western = shop.hire(WEST);
    shop.order(WEST);
    shop.world.run_for(ms(4000));
    assert_eq!((delete(&mut shop.world), shop.committed()), (Ok(()), 10));
    let slow = shop.hire(EAST);
    shop.tell(&slow, |state| state.is_slow = true);
    shop.world.run_for(ms(500));
    shop.world.kill_client(slow.client);
    shop.world.mend_all();
    shop.world.run_for(ms(2000));
    assert_eq!(western.errors(), [GroupError::Deleted]);

    let newcomers = [EAST, WEST].map(|region| shop.hire(region));
    shop.world.run_for(ms(5000));
    assert!(newcomers.iter().any(|it| it.state.borrow().committed == 10), "an old place was kept");
}

/// Members die, pause, stall and leave, while nodes crash and regions split. Odd seeds have members in two regions.
fn survive(seed: u64) {
    let (mut random, mut shape) = (Rng::with_seed(seed), Shape::plain(2));
    shape.client.timeout = ms([700, 30_000][random.usize(..2)]);
    let mut shop = Shop::open(shape, seed);
    shop.world.allow_unfired_faults();
    let (homes, mut crashed) = (&[EAST, WEST][..1 + seed as usize % 2], None);
    for _ in 0..120 {
        shop.order([EAST, WEST][random.usize(..2)]);
        shop.world.run_for(Duration::from_micros(random.u64(..12_000)));
        let alive: Vec<_> =
            shop.workers.iter().filter(|it| shop.world.is_alive(it.client)).cloned().collect();
        match (random.choice(&alive), random.u8(..16)) {
            (None, _) | (_, 0..3) => shop.hire_successor(*random.choice(homes).unwrap()),
            (Some(worker), 3) => shop.world.kill_client(worker.client),
            (Some(worker), 4) => shop.world.freeze_client(worker.client),
            (Some(worker), 5 | 6) => shop.world.pause_client(worker.client),
            (Some(worker), 7 | 8) => shop.world.resume_client(worker.client),
            (Some(worker), 9) => shop.tell(worker, |state| state.is_slow ^= true),
            (Some(worker), 10) => shop.tell(worker, |state| state.is_leaving = true),
            (Some(worker), 14 | 15) => shop.tell(worker, |state| state.is_greedy ^= true),
            (_, 11) if random.bool() => shop.world.isolate(EAST),
            (_, 11) => shop.world.mend_all(),
            _ => match crashed.take() {
                Some(node) => shop.world.start(node),
                None => {
                    let home = *random.choice(homes).unwrap();
                    crashed = random.choice(shop.world.nodes_of(home));
                    shop.world.crash(crashed.unwrap());
                }
            },
        }
        shop.world.run_for(ms(random.u64(..400)));
    }
    crashed.into_iter().for_each(|node| shop.world.start(node));
    shop.world.mend_all();
    for worker in shop.workers.clone() {
        shop.world.resume_client(worker.client);
        shop.tell(&worker, |state| (state.is_slow, state.is_greedy) = (false, false));
    }
    shop.world.run_for(ms(5000));
    shop.hire(EAST);
    shop.world.run_for(ms(10_000));
    let repeated = shop.audit(EAST);
    assert!(homes.len() > 1 || repeated == 0);
    let errors: Vec<_> = shop.workers.iter().flat_map(Worker::errors).collect();
    assert!(errors.iter().all(|error| error.is_retryable() || *error == GroupError::Left), "{errors:?}");
}

fn survive_all(seeds: std::ops::Range<u64>) {
    for seed in seeds {
        println!("seed {seed}");
        survive(seed);
    }
}

#[test]
fn every_order_has_one_result_in_a_region_whatever_fails() {
    survive_all(0..2);
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn every_order_has_one_result_over_many_seeds() {
    survive_all(2..30);
}
