//! A consumer group works in one region at a time (promise 14, BUG-1604).

mod catching_up;
mod expiry;
mod places;
mod steering;

use std::collections::BTreeMap;
use std::time::Duration;

use sennit::{
    Client, GroupError, GroupMove, GroupOptions, GroupStatus, Member, SnapshotError, Standby, Start, Until,
};
use sennit_sim::{Fate, Party, Process, Shape, World};
use sennit_wire::{Origin, Request, Stamp};

const EAST: Origin = Origin(0);
const WEST: Origin = Origin(1);
const FAR: Origin = Origin(2);
const PAYMENTS: u32 = 1;

struct Shop {
    world: World,
    /// One for each region.
    clerks: Vec<Process>,
    orders: Vec<Stamp>,
}

async fn join(client: &Client) -> Member {
    join_from(client, Start::Beginning).await
}

async fn join_from(client: &Client, start: Start) -> Member {
    let options = GroupOptions { start, ..Default::default() };
    client.session().join_group("pay", &client.topic("orders").await.unwrap(), options).await.unwrap()
}

async fn join_though_expired(client: &Client) -> Member {
    let options = GroupOptions { start: Start::Oldest, requires_start: true, ..Default::default() };
    client.session().join_group("pay", &client.topic("orders").await.unwrap(), options).await.unwrap()
}

/// Whether the group says that it may have done this order twice.
fn is_named(status: &GroupStatus, order: Stamp) -> bool {
    status.repeated.iter().flat_map(|it| &it.entries).any(|range| {
        let through: Stamp = range.through.parse().unwrap();
        let after = range.after.as_ref().map_or(Stamp::ZERO, |it| it.parse().unwrap());
        through.origin() == order.origin() && after < order && order <= through
    })
}

impl Shop {
    fn open(regions: u8, seed: u64) -> Self {
        Self::in_world(World::new(Shape::plain(regions as _), seed))
    }

    fn in_world(mut world: World) -> Self {
        world.await_health();
        Self::in_healthy_world(world)
    }

    fn in_healthy_world(mut world: World) -> Self {
        let clerks = world.regions().into_iter().map(|region| world.new_process(region)).collect();
        let mut shop = Self { world, clerks, orders: Vec::new() };
        shop.run(EAST, async |client| client.create_topic("orders", 4).await.unwrap());
        shop.wait(1);
        shop
    }

    fn run<T: 'static>(&mut self, region: Origin, task: impl AsyncFnOnce(Client) -> T + 'static) -> T {
        let clerk = &self.clerks[usize::from(region.0)];
        let client = clerk.client();
        self.world.block_on(clerk, async move { task(client).await })
    }

    fn wait(&mut self, seconds: u64) {
        self.world.run_for(Duration::from_secs(seconds));
    }

    fn order(&mut self, region: Origin) {
        let number = self.orders.len().to_string();
        let stamp = self.run(region, async |client| {
            client.session().append(&client.topic("orders").await.unwrap(), number).await.unwrap()
        });
        self.orders.push(stamp);
    }

    /// Places an order in the east and in the west each second.
    fn trade(&mut self, seconds: u64) {
        for _ in 0..seconds {
            [EAST, WEST].into_iter().for_each(|region| self.order(region));
            self.wait(1);
        }
    }

    fn hire(&mut self, region: Origin) -> Process {
        self.hire_from(region, Start::Beginning)
    }

    fn hire_from(&mut self, region: Origin, start: Start) -> Process {
        let process = self.world.new_process(region);
        let client = process.client();
        self.world.spawn(&process, async move {
            let mut member = join_from(&client, start).await;
            while let Some(order) = member.next().await {
                let outcome = match order {
                    Ok(order) => member.commit_with([PAYMENTS], order.stamp.to_string()).await,
                    Err(error) => Err(error),
                };
                assert!(outcome.as_ref().err().is_none_or(GroupError::is_retryable), "{outcome:?}");
            }
        });
        process
    }

    /// Creates the group in a split, and lets this side work.
    fn hire_by_force(&mut self, region: Origin, start: Start) -> Process {
        let worker = self.hire_from(region, start);
        self.wait(1);
        self.move_to(region, GroupMove::HereByForce).unwrap();
        worker
    }

    fn split_with_a_backlog(&mut self, worker: &Process, cut_off: Origin) {
        self.world.pause_client(worker.id);
        self.trade(1);
        self.world.isolate(cut_off);
        self.world.resume_client(worker.id);
    }

    fn move_to(&mut self, region: Origin, to: GroupMove) -> Result<(), GroupError> {
        self.run(region, async move |client| client.move_group("pay", to).await)
    }

    fn describe(&mut self, region: Origin) -> GroupStatus {
        self.run(region, async |client| client.describe_group("pay").await.unwrap())
    }

    fn trim_all(&mut self, region: Origin) {
        self.run(region, async |client| {
            let (session, orders) = (client.session(), client.topic("orders").await.unwrap());
            let end = session.read([&orders], Start::End, Until::End).await.unwrap().bookmark();
            session.trim([&orders], &end).await.unwrap();
        });
    }

    /// Returns the groups that the trim stopped at.
    fn trim_behind_a_snapshot(&mut self, region: Origin) -> Result<Vec<String>, SnapshotError> {
        self.run(region, async |client| {
            let (session, orders) = (client.session(), client.topic("orders").await.unwrap());
            let mut reader = session.read([&orders], Start::Oldest, Until::End).await.unwrap();
            while reader.next().await.transpose().unwrap().is_some() {}
            session.save_snapshot("totals", &reader.bookmark(), "state").await.unwrap();
            Ok(session.trim_behind_snapshot("totals", [&orders]).await?.unwrap().left_for)
        })
    }

    /// For each order, the regions that paid it.
    fn payers(&mut self) -> Vec<Vec<Origin>> {
        let mut payers = self.run(WEST, async |client| {
            let mut payments = client.session().read([PAYMENTS], Start::Beginning, Until::End).await.unwrap();
            let mut payers = BTreeMap::<Stamp, Vec<Origin>>::new();
            while let Some(payment) = payments.next().await.transpose().unwrap() {
                let order = str::from_utf8(&payment.data).unwrap().parse().unwrap();
                payers.entry(order).or_default().push(payment.origin());
            }
            payers
        });
        self.orders.iter().map(|order| payers.remove(order).unwrap_or_default()).collect()
    }

    fn assert_paid_once(&mut self) {
        let payers = self.payers();
        assert!(payers.iter().all(|it| it.len() == 1), "not every order was paid once: {payers:?}");
        assert_eq!((self.describe(EAST).repeated, self.describe(WEST).repeated), (vec![], vec![]));
    }

    /// Heals a split in which both regions worked.
    fn heal_and_assert_that_repeats_are_named(&mut self, home: Origin) {
        self.world.mend_all();
        self.wait(3);
        let healed = self.orders.len();
        self.trade(8);
        let payers = self.payers();
        assert!(payers[healed..].iter().all(|it| *it == [home]) && !payers.contains(&vec![]), "{payers:?}");
        let twice =
            Vec::from_iter(self.orders.iter().zip(payers).filter(|it| it.1.len() > 1).map(|it| *it.0));
        assert!(!twice.is_empty());
        for region in [EAST, WEST] {
            let status = self.describe(region);
            let is_named = |order: &Stamp| is_named(&status, *order);
            assert!(
                twice.iter().all(is_named) && !self.orders[healed..].iter().any(is_named),
                "the wrong orders are named: {:?}",
                status.repeated
            );
        }
    }
}

#[test]
fn a_member_in_another_region_stands_by_through_a_split_and_takes_over_after_a_death() {
    let mut shop = Shop::open(2, 1);
    let eastern = shop.hire(EAST);
    shop.trade(2);
    shop.world.isolate(EAST);
    shop.hire(WEST);
    let standby = shop.run(WEST, async |client| join(&client).await.standby());
    assert_eq!(standby, shop.describe(EAST).home.map(Standby::ForRegion));
    shop.trade(10);
    assert!(matches!(shop.move_to(WEST, GroupMove::Here), Err(GroupError::Elsewhere { .. })));
    shop.world.mend_all();
    shop.trade(10);
    assert_eq!(shop.payers(), vec![[EAST]; 44]);

    shop.world.kill_client(eastern.id);
    shop.trade(10);
    assert_eq!(shop.payers()[44..], vec![[WEST]; 20]);
    shop.assert_paid_once();
}

#[test]
fn a_commit_that_is_delayed_until_another_region_has_taken_over_is_refused() {
    let mut shop = Shop::open(2, 1);
    let eastern = shop.hire(EAST);
    shop.trade(1);
    shop.hire(WEST);
    let party = Party::Client(eastern.id);
    shop.world.filter(move |it| match it.request() {
        Some(Request::Append(_)) if it.from == party => Fate::Hold,
        _ => Fate::Deliver,
    });
    shop.trade(10);
    assert_eq!(shop.payers()[2..], vec![[WEST]; 20]);
    shop.world.clear_filter();
    shop.world.take_held().into_iter().for_each(|late| shop.world.deliver(late));
    shop.trade(3);
    shop.assert_paid_once();
}

#[test]
fn a_moved_group_waits_for_a_member_in_its_new_home_and_can_be_let_run_in_every_region() {
    let mut shop = Shop::open(2, 1);
    shop.hire(EAST);
    shop.trade(1);
    shop.move_to(WEST, GroupMove::Here).unwrap();
    shop.trade(10);
    shop.hire(WEST);
    shop.wait(2);
    assert_eq!(shop.payers()[2..], vec![[WEST]; 20]);
    shop.assert_paid_once();

    shop.move_to(WEST, GroupMove::EveryRegion).unwrap();
    shop.wait(2);
    shop.trade(1);
    assert!(shop.payers()[22..].iter().all(|it| it.len() == 2));
    shop.move_to(EAST, GroupMove::Here).unwrap();
    shop.trade(2);
    assert_eq!((&shop.payers()[24..], shop.describe(EAST).repeated), (&vec![vec![EAST]; 4][..], vec![]));
}

#[test]
fn commits_that_cross_a_move_from_every_region_to_one_are_no_repeats() {
    let mut shop = Shop::open(2, 1);
    shop.run(EAST, async |client| join(&client).await.leave().await);
    shop.move_to(EAST, GroupMove::EveryRegion).unwrap();
    (0..600).for_each(|_| shop.order(WEST));
    shop.wait(1);
    shop.hire(WEST);
    shop.move_to(EAST, GroupMove::Here).unwrap();
    let payers = shop.payers();
    assert!(payers.contains(&vec![WEST]) && payers.contains(&vec![]), "the move did not interrupt the west");
    assert_eq!((shop.describe(EAST).repeated, shop.describe(WEST).repeated), (vec![], vec![]));
}

#[test]
fn after_a_forced_move_the_old_members_stop_and_what_was_done_twice_is_named() {
    let mut shop = Shop::open(2, 1);
    let eastern = shop.hire(EAST);
    shop.trade(1);
    shop.world.pause_client(eastern.id);
    shop.trade(1);
    shop.world.isolate(EAST);
    shop.world.resume_client(eastern.id);
    shop.hire(WEST);
    shop.move_to(WEST, GroupMove::HereByForce).unwrap();
    shop.trade(7);
    shop.heal_and_assert_that_repeats_are_named(WEST);
}

/// BUG-5201.
#[test]
fn a_group_that_two_regions_create_in_a_split_waits_for_the_heal_and_says_why() {
    let mut shop = Shop::open(2, 1);
    shop.trade(1);
    shop.world.isolate(EAST);
    let _workers = [EAST, WEST].map(|region| shop.hire(region));
    shop.trade(15);
    assert!(shop.payers().iter().all(Vec::is_empty), "a side has worked");
    let (region, far_side) = (shop.describe(EAST).region, shop.describe(WEST).region);
    let ending = shop.run(WEST, async |client| {
        let (orders, options) =
            (client.topic("orders").await.unwrap(), GroupOptions { until: Until::End, ..Default::default() });
        client.session().join_group("pay", orders, options).await?.next().await.transpose().map(drop)
    });
    assert_eq!(ending, Err(GroupError::Unheard { region }));
    let standby = shop.run(EAST, async |client| {
        let orders = client.topic("orders").await.unwrap();
        client.session().join_group("other", orders, Default::default()).await.unwrap().standby()
    });
    assert_eq!(standby, Some(Standby::ForAnswer(far_side)));
    shop.world.mend_all();
    shop.trade(10);
    shop.assert_paid_once();
}

/// BUG-5201. On each side, the region that proposed the group loses its member, and the other takes that over.
#[test]
fn nor_does_a_side_work_whose_own_regions_have_all_answered() {
    let mut shop = Shop::open(4, 1);
    shop.trade(1);
    for (one, other) in [EAST, WEST].into_iter().flat_map(|it| [(it, FAR), (it, Origin(3))]) {
        catching_up::part(&mut shop.world, one, other);
    }
    for (first, second) in [(EAST, WEST), (FAR, Origin(3))] {
        let proposer = shop.hire(first);
        shop.world.run_for(Duration::from_millis(500));
        shop.world.kill_client(proposer.id);
        shop.hire(second);
    }
    shop.trade(15);
    shop.world.mend_all();
    shop.trade(12);
    shop.assert_paid_once();
}

/// BUG-3925. The west has the east's proposal, and not its settlement.
#[test]
fn a_standby_that_came_and_went_in_a_split_does_not_stop_a_new_groups_home() {
    let mut shop = Shop::open(2, 1);
    let easts = shop.world.nodes_of(EAST);
    shop.world.delay_messages(Duration::from_millis(700), move |it| {
        it.shipment().is_some() && easts.iter().any(|node| it.from == Party::Node(*node))
    });
    shop.hire(EAST);
    while !shop.run(EAST, async |client| client.describe_group("pay").await.is_ok_and(|it| !it.is_moving)) {
        shop.world.run_for(Duration::from_millis(10));
    }
    shop.world.isolate(EAST);
    shop.world.clear_filter();
    assert_eq!([EAST, WEST].map(|region| shop.describe(region).is_moving), [false, true]);
    shop.run(WEST, async |client| join(&client).await.leave().await);
    shop.world.mend_all();
    for _ in 0..5 {
        shop.trade(1);
        assert!(!shop.describe(EAST).is_moving, "the home has stopped");
    }
    shop.wait(1);
    shop.assert_paid_once();
}

#[test]
fn a_group_that_two_regions_create_by_force_goes_on_in_one() {
    let mut shop = Shop::open(2, 1);
    shop.trade(1);
    shop.world.isolate(EAST);
    let _workers = [EAST, WEST].map(|region| shop.hire_by_force(region, Start::Beginning));
    shop.trade(7);
    shop.heal_and_assert_that_repeats_are_named(EAST);
}

/// BUG-1884. The group goes on to a third region, from either side of the split.
#[test]
fn what_a_forced_move_repeated_is_named_though_a_takeover_came_before_the_heal() {
    for (cut_off, dying) in [(EAST, FAR), (FAR, EAST)] {
        let mut shop = Shop::open(3, 1);
        let eastern = shop.hire(EAST);
        shop.trade(2);
        shop.split_with_a_backlog(&eastern, cut_off);
        let workers = [eastern, shop.hire(WEST), shop.hire(FAR)];
        shop.move_to(FAR, GroupMove::HereByForce).unwrap();
        shop.trade(4);
        shop.world.kill_client(workers[usize::from(dying.0)].id);
        shop.trade(10);
        shop.heal_and_assert_that_repeats_are_named(WEST);
    }
}

/// BUG-1885.
#[test]
fn what_two_forced_moves_in_one_split_repeated_is_named() {
    let mut shop = Shop::open(3, 1);
    let eastern = shop.hire(EAST);
    shop.trade(2);
    shop.split_with_a_backlog(&eastern, EAST);
    for region in [WEST, FAR] {
        shop.hire(region);
        shop.move_to(region, GroupMove::HereByForce).unwrap();
        shop.wait(4);
    }
    shop.heal_and_assert_that_repeats_are_named(FAR);
}

/// BUG-1885. The side that wins was forced only after it had done the backlog.
#[test]
fn what_forced_moves_on_both_sides_of_a_split_repeated_is_named() {
    // With six, the place at which the sides parted is no longer kept.
    for moves in [2, 6] {
        let mut shop = Shop::open(3, 1);
        let eastern = shop.hire(EAST);
        shop.trade(2);
        shop.split_with_a_backlog(&eastern, FAR);
        shop.hire(FAR);
        shop.move_to(FAR, GroupMove::HereByForce).unwrap();
        shop.wait(4);
        for region in [WEST, EAST].into_iter().cycle().take(moves) {
            shop.move_to(region, GroupMove::HereByForce).unwrap();
            shop.wait(1);
        }
        shop.heal_and_assert_that_repeats_are_named(EAST);
    }
}

/// BUG-1886.
#[test]
fn a_forced_move_names_nothing_that_both_regions_knew_was_done() {
    let mut shop = Shop::open(2, 1);
    shop.hire(EAST);
    shop.trade(3);
    shop.world.isolate(EAST);
    shop.move_to(WEST, GroupMove::HereByForce).unwrap();
    shop.trade(1);
    shop.world.mend_all();
    shop.wait(3);
    let last_shared = Vec::from_iter(shop.orders[4..6].iter().map(|it| Some(it.to_string())));
    for region in [EAST, WEST] {
        let ranges = Vec::from_iter(shop.describe(region).repeated.into_iter().flat_map(|it| it.entries));
        assert!(
            !ranges.is_empty() && ranges.iter().all(|it| last_shared.contains(&it.after)),
            "orders from before the split are named: {ranges:?}"
        );
    }
}

/// BUG-1880. The same worker is rolled out to every region.
#[test]
fn regions_that_create_a_group_at_nearly_the_same_moment_pay_each_order_once() {
    for (seed, gap_ms) in (0..).zip([0, 5, 20, 40, 80, 160]) {
        let mut shop = Shop::open(3, seed);
        shop.trade(2);
        for region in (0..3).rev() {
            shop.hire(Origin(region));
            shop.world.run_for(Duration::from_millis(gap_ms));
        }
        shop.trade(6);
        shop.assert_paid_once();
    }
}

#[test]
fn regions_that_create_a_group_wait_for_each_other_and_for_one_that_is_cut_off() {
    let mut shop = Shop::open(3, 1);
    shop.world.isolate(FAR);
    shop.trade(3);
    let _workers = [EAST, WEST].map(|region| shop.hire(region));
    shop.trade(6);
    assert!(shop.payers().iter().all(Vec::is_empty));
    shop.world.mend_all();
    shop.trade(8);
    shop.assert_paid_once();
}

/// BUG-1883.
#[test]
fn a_region_that_loses_the_race_to_create_a_group_moves_no_place_and_is_told() {
    let mut shop = Shop::open(2, 1);
    shop.trade(2);
    shop.hire(EAST);
    let joined = shop.run(WEST, async |client| {
        let options = GroupOptions { start: Start::End, requires_start: true, ..Default::default() };
        client.session().join_group("pay", &client.topic("orders").await.unwrap(), options).await.map(drop)
    });
    shop.trade(5);
    shop.assert_paid_once();
    assert_eq!(joined, Err(GroupError::Exists));
}

/// BUG-1860. Each pause outlasts the lease of the plan that settles the group's home.
#[test]
fn a_member_whose_plan_is_refused_as_stale_tries_again() {
    let mut shop = Shop::open(3, 1);
    let worker = shop.hire(EAST);
    shop.world.run_for(Duration::from_millis(50));
    for _ in 0..20 {
        shop.world.pause_client(worker.id);
        shop.wait(2);
        shop.world.resume_client(worker.id);
        shop.world.run_for(Duration::from_micros(200));
    }
    shop.trade(6);
    shop.assert_paid_once();
}

/// BUG-1881.
#[test]
fn an_atomic_entry_adds_as_much_to_a_short_lag_as_to_a_long_one() {
    let mut shop = Shop::open(2, 1);
    shop.run(EAST, async |client| join(&client).await.leave().await);
    for sales in 1..=8 {
        shop.run(EAST, async |client| {
            let orders = client.topic("orders").await.unwrap().id();
            let seats = [orders.shard(1), orders.shard(3)];
            client.session().append_atomic(seats, vec![0; 300 << 10]).await.unwrap()
        });
        let group = shop.describe(EAST);
        let lags = Vec::from_iter(group.shards.iter().map(|it| it.lag_entries));
        assert_eq!(
            (group.lag_entries, lags, group.lag_is_exact),
            (2 * sales, vec![0, sales, 0, sales], true)
        );
    }
    shop.hire(EAST);
    shop.wait(2);
    assert_eq!(shop.describe(EAST).lag_entries, 0);
}

/// Members in three regions die and pause while regions are cut off, and nobody forces a move.
fn survive(seed: u64) {
    println!("seed {seed}");
    let (mut shop, mut random) = (Shop::open(3, seed), fastrand::Rng::with_seed(seed));
    shop.world.allow_unfired_faults();
    let mut workers = vec![shop.hire(EAST)];
    shop.wait(1);
    for _ in 0..50 {
        let (region, worker) = (Origin(random.u8(..3)), random.usize(..workers.len()));
        shop.order(region);
        shop.world.run_for(Duration::from_micros(random.u64(..12_000)));
        match random.u8(..8) {
            0 if workers.len() < 4 => workers.push(shop.hire(region)),
            0..=2 => {
                shop.world.kill_client(workers[worker].id);
                workers[worker] = shop.hire(region);
            }
            3 => shop.world.pause_client(workers[worker].id),
            4 => shop.world.resume_client(workers[worker].id),
            5 => shop.world.isolate(region),
            _ => shop.world.mend_all(),
        }
        shop.world.run_for(Duration::from_millis(random.u64(..2500)));
    }
    shop.world.mend_all();
    workers.iter().for_each(|worker| shop.world.resume_client(worker.id));
    shop.wait(15);
    shop.assert_paid_once();
}

#[test]
fn each_order_is_paid_once_whichever_regions_have_members() {
    (0..2).for_each(survive);
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn each_order_is_paid_once_over_many_seeds() {
    (2..20).for_each(survive);
}

/// BUG-1887.
#[test]
fn a_group_can_be_forced_away_from_a_region_that_was_cut_off_while_it_asked_for_it() {
    let mut shop = Shop::open(2, 1);
    shop.trade(1);
    shop.hire(EAST);
    while shop.run(WEST, async |client| client.describe_group("pay").await.is_err()) {
        shop.world.run_for(Duration::from_millis(1));
    }
    shop.world.isolate(EAST);
    shop.wait(5);
    assert!(shop.describe(WEST).is_moving, "the west heard the request settled");
    assert_eq!(shop.move_to(WEST, GroupMove::HereByForce), Ok(()));
    shop.hire(WEST);
    shop.trade(5);
    shop.world.mend_all();
    shop.trade(8);
    assert_eq!(shop.payers(), [[WEST]; 28]);
}

/// BUG-3028.
#[test]
fn a_live_group_is_not_deleted_for_a_slow_clock_or_from_beyond_a_split() {
    let mut shop = Shop::open(2, 1);
    let delete = async |client: Client| client.delete_group("pay").await;
    shop.world.nodes_of(EAST).into_iter().for_each(|node| shop.world.jump_wall_clock(node, -60_000));
    let worker = shop.hire(EAST);
    shop.wait(6);
    assert_eq!([EAST, WEST].map(|region| shop.run(region, delete)), [const { Err(GroupError::Active) }; 2]);
    shop.world.isolate(EAST);
    shop.wait(4);
    assert!(matches!(shop.run(WEST, delete), Err(GroupError::Elsewhere { .. })));
    shop.world.mend_all();
    shop.world.kill_client(worker.id);
    shop.wait(2);
    assert_eq!(shop.run(WEST, delete), Ok(()));
}
