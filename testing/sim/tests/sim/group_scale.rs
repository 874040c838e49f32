//! A large group's members read little of its log, and still process each entry once (promise 14).

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use sennit::{Client, GroupError, GroupMove, GroupOptions, GroupOrder, GroupStatus, Start, Until};
use sennit_sim::{Process, Shape, World};
use sennit_wire::Origin;

const EAST: Origin = Origin(0);
const WEST: Origin = Origin(1);
const RESULTS: u32 = 1;
const SHARDS: u32 = 32;

struct Factory {
    world: World,
    clerk: Process,
    /// By their members' first ids.
    workers: Rc<RefCell<BTreeMap<String, sennit_sim::ClientId>>>,
    /// Workers leave once they have committed an order above this.
    last_order: Rc<Cell<u32>>,
    orders: u32,
}

impl Factory {
    fn open(regions: usize, workers: usize) -> Self {
        let mut world = World::healthy(Shape::plain(regions as _));
        let (clerk, last_order) = (world.new_process(EAST), Rc::new(Cell::new(u32::MAX)));
        let mut factory = Self { world, clerk, workers: Rc::default(), last_order, orders: 0 };
        factory.run(async |client| client.create_topic("orders", SHARDS).await.unwrap());
        factory.world.run_for(Duration::from_secs(1));
        (0..workers).for_each(|_| factory.hire(EAST));
        factory
    }

    fn run<T: 'static>(&mut self, task: impl AsyncFnOnce(Client) -> T + 'static) -> T {
        let client = self.clerk.client();
        self.world.block_on(&self.clerk, async move { task(client).await })
    }

    fn hire(&mut self, region: Origin) {
        let process = self.world.new_process(region);
        let (client, id, workers, last_order) =
            (process.client(), process.id, self.workers.clone(), self.last_order.clone());
        self.world.spawn(&process, async move {
            let options = GroupOptions { order: Some(GroupOrder::PerKey), ..Default::default() };
            let mut member = client
                .session()
                .join_group("make", client.topic("orders").await.unwrap(), options)
                .await
                .unwrap();
            workers.borrow_mut().insert(member.id().to_string(), id);
            let mut failures = 0;
            while let Some(order) = member.next().await {
                failures = if order.is_ok() { 0 } else { failures + 1 };
                assert!(failures < 100, "the member gives only errors: {order:?}");
                let outcome = match &order {
                    Ok(order) => member.commit_with([RESULTS], order.data.clone()).await,
                    Err(error) => Err(error.clone()),
                };
                assert!(outcome.as_ref().err().is_none_or(GroupError::is_retryable), "{outcome:?}");
                if outcome.is_ok() && number(&order.unwrap()) > last_order.get() {
                    return member.leave().await;
                }
            }
        });
    }

    /// Gives every shard an order twice a second.
    fn trade(&mut self, seconds: u32) {
        for _ in 0..2 * seconds {
            let first = self.orders;
            self.orders += SHARDS;
            self.run(async move |client| {
                let (session, topic) = (client.session(), client.topic("orders").await.unwrap());
                for (shard, order) in topic.shards().zip(first..) {
                    drop(session.submit(shard, order.to_string()).await);
                }
            });
            self.world.run_for(Duration::from_millis(500));
        }
    }

    fn describe(&mut self) -> GroupStatus {
        self.run(async |client| client.describe_group("make").await.unwrap())
    }

    fn assert_is_shared_by(&mut self, members: usize) {
        let shares = Vec::from_iter(self.describe().members.iter().map(|member| member.shards.len()));
        let spread = shares.iter().max().unwrap() - shares.iter().min().unwrap();
        assert!(shares.len() == members && spread <= 1, "{shares:?}");
    }

    fn assert_each_is_done_once_in_order(&mut self) {
        let mut done = self.run(async |client| {
            let (mut reader, mut done) =
                (client.session().read([RESULTS], Start::Beginning, Until::End).await.unwrap(), Vec::new());
            while let Some(result) = reader.next().await {
                done.push(number(&result.unwrap()));
            }
            done
        });
        let mut expected = Vec::from_iter(0..self.orders);
        [&mut done, &mut expected].into_iter().for_each(|orders| orders.sort_by_key(|order| order % SHARDS));
        assert_eq!(done, expected);
    }
}

fn number(entry: &sennit::Entry) -> u32 {
    str::from_utf8(&entry.data).unwrap().parse().unwrap()
}

#[test]
fn a_large_group_forms_quickly_reads_few_of_its_commits_and_leaves_at_once() {
    let mut factory = Factory::open(1, SHARDS as usize);
    factory.trade(2);
    factory.assert_is_shared_by(SHARDS as usize);
    factory.trade(1);
    let bytes = Rc::new(Cell::new(0));
    let counted = bytes.clone();
    factory.world.watch(move |it| counted.set(counted.get() + it.read_bytes()));
    factory.trade(6);
    // A commit takes about 130 bytes, so members that read them all would read over 4,000 for each.
    let for_each_commit = bytes.get() / (12 * SHARDS as usize);
    assert!(for_each_commit < 500, "{for_each_commit} bytes");
    factory.assert_each_is_done_once_in_order();
    factory.last_order.set(0);
    factory.trade(1);
    assert_eq!(factory.describe().members, []);
}

#[test]
fn a_large_group_does_each_entry_once_while_its_leaders_and_members_fail_and_it_moves() {
    let mut factory = Factory::open(2, 20);
    factory.trade(4);
    let workers = Vec::from_iter(factory.workers.borrow().values().copied());
    for (dead, left) in [(19, 19), (0, 18)] {
        factory.world.kill_client(workers[dead]);
        factory.trade(5);
        factory.assert_is_shared_by(left);
        factory.trade(1);
    }
    factory.world.pause_client(workers[1]);
    factory.world.pause_client(workers[7]);
    factory.trade(5);
    factory.assert_is_shared_by(16);
    factory.world.resume_client(workers[1]);
    factory.world.resume_client(workers[7]);
    [EAST, WEST].into_iter().for_each(|region| factory.hire(region));
    factory.trade(3);
    factory.assert_is_shared_by(19);
    let operator = factory.world.new_process(WEST);
    let client = operator.client();
    factory.world.spawn(&operator, async move { client.move_group("make", GroupMove::Here).await.unwrap() });
    factory.trade(5);
    factory.world.run_for(Duration::from_secs(8));
    assert_eq!(factory.describe().members, []);
    factory.assert_each_is_done_once_in_order();
}

/// BUG-3024. Members that have passed over the log must open it again, which takes a request once it has a remote record.
#[test]
fn a_large_group_goes_on_after_an_outage_that_outlasts_its_clients_timeout() {
    let mut factory = Factory::open(2, 14);
    factory.trade(2);
    factory.hire(WEST);
    factory.world.run_for(Duration::from_secs(4));
    let outage = factory.world.shape().client.timeout + Duration::from_secs(5);
    let nodes = factory.world.nodes_of(EAST);
    nodes.iter().for_each(|node| factory.world.crash(*node));
    factory.world.clients_of(WEST).into_iter().for_each(|client| factory.world.kill_client(client));
    factory.world.run_for(outage);
    nodes.iter().for_each(|node| factory.world.start(*node));
    factory.world.run_for(Duration::from_secs(10));
    factory.trade(2);
    factory.assert_is_shared_by(14);
    factory.assert_each_is_done_once_in_order();
}

/// BUG-3619.
#[test]
fn a_large_group_takes_over_within_five_seconds_though_its_leader_dies_meanwhile() {
    for between_ms in [1500, 2400, 2800] {
        let mut factory = Factory::open(1, 16);
        factory.trade(4);
        factory.assert_is_shared_by(16);
        let members = factory.describe().members;
        let dead = [&members[15], &members[0]];
        for (member, then_ms) in dead.into_iter().zip([between_ms, 5000 - between_ms]) {
            factory.world.kill_client(factory.workers.borrow()[&member.id]);
            factory.world.run_for(Duration::from_millis(then_ms));
        }
        let mut owners = factory.describe().members;
        owners.retain(|it| it.shards.iter().any(|shard| dead[0].shards.contains(shard)));
        assert!(owners.iter().all(|it| dead.iter().all(|dead| dead.id != it.id)), "{between_ms}: {owners:?}");
    }
}
