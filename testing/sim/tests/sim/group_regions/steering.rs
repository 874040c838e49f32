//! A group keeps its promises while regions are added, and while operators move, reset and raise it.

use sennit_wire::Response;

use super::*;

impl Shop {
    fn with_one_region_of_two() -> Self {
        let mut world = World::with_regions(1, Shape::plain(2), 1);
        world.run_until("a healthy region", |world| world.status().healthy);
        Self::in_healthy_world(world)
    }

    fn add_west(&mut self) {
        self.world.add_region_without_elders();
        for node in self.world.nodes_of(EAST) {
            self.world.crash(node);
            self.world.start(node);
            self.wait(3);
        }
        self.clerks.push(self.world.new_process(WEST));
        self.wait(2);
    }
}

/// BUG-3610.
#[test]
fn a_member_from_before_a_region_was_added_commits_nothing_once_that_has_the_group() {
    let mut shop = Shop::with_one_region_of_two();
    shop.order(EAST);
    let worker = shop.world.new_process(EAST);
    let client = worker.client();
    let mut member = shop.world.block_on(&worker, async move {
        let mut member = join(&client).await;
        member.next().await.unwrap().unwrap();
        member
    });
    shop.world.drop_messages(move |it| it.ends().0 == Party::Client(worker.id));
    let order = shop.orders[0].to_string();
    shop.world.spawn(&worker, async move { member.commit_with([PAYMENTS], order).await });
    shop.world.run_for(Duration::from_millis(50));
    shop.world.pause_client(worker.id);
    shop.world.clear_filter();
    shop.add_west();
    shop.hire(WEST);
    shop.wait(10);
    shop.world.resume_client(worker.id);
    shop.wait(5);
    shop.assert_paid_once();
}

/// BUG-3615.
#[test]
fn a_group_in_every_region_starts_from_the_oldest_entry_in_one_that_is_added() {
    let mut shop = Shop::with_one_region_of_two();
    shop.hire(EAST);
    shop.wait(1);
    shop.move_to(EAST, GroupMove::EveryRegion).unwrap();
    shop.order(EAST);
    shop.add_west();
    shop.trim_all(WEST);
    shop.order(EAST);
    shop.wait(2);
    shop.hire_from(WEST, Start::Oldest);
    shop.wait(3);
    assert_eq!(shop.payers(), [vec![EAST], vec![EAST, WEST]]);
    assert_eq!(shop.trim_behind_a_snapshot(EAST), Ok(vec![]));
}

/// BUG-3615.
#[test]
fn an_added_regions_start_counts_only_once_and_only_there() {
    let mut shop = Shop::with_one_region_of_two();
    shop.run(EAST, async |client| join(&client).await.leave().await);
    shop.move_to(EAST, GroupMove::EveryRegion).unwrap();
    shop.order(EAST);
    shop.add_west();
    shop.trim_all(WEST);
    shop.run(WEST, async |client| join_from(&client, Start::Oldest).await.leave().await);
    let assert_told_of_a_trim = |shop: &mut Shop| {
        shop.order(EAST);
        shop.wait(1);
        shop.trim_all(WEST);
        let next = shop.run(WEST, async |client| join_from(&client, Start::Oldest).await.next().await);
        assert!(matches!(next, Some(Err(GroupError::Trimmed { .. }))), "{next:?}");
    };
    assert_told_of_a_trim(&mut shop);
    shop.move_to(EAST, GroupMove::Here).unwrap();
    assert_eq!(shop.describe(EAST).lag_entries, 2);
    shop.move_to(EAST, GroupMove::EveryRegion).unwrap();
    shop.run(EAST, async |client| client.reset_group("pay", Start::End).await.unwrap());
    assert_told_of_a_trim(&mut shop);
}

/// BUG-3616.
#[test]
fn a_reset_on_either_side_of_a_forced_move_undoes_no_move_and_hides_no_repeats() {
    for resetter in [EAST, WEST] {
        let mut shop = Shop::open(2, 1);
        shop.hire(EAST);
        shop.wait(2);
        shop.hire(WEST);
        shop.wait(1);
        shop.world.isolate(EAST);
        shop.move_to(WEST, GroupMove::HereByForce).unwrap();
        shop.run(resetter, async |client| client.reset_group("pay", Start::End).await.unwrap());
        shop.trade(3);
        shop.world.mend_all();
        shop.wait(4);
        let payers = shop.payers();
        assert!(payers.iter().all(|it| !it.is_empty()) && payers.iter().any(|it| it.len() > 1), "{payers:?}");
        for region in [EAST, WEST] {
            let status = shop.describe(region);
            assert_eq!(status.is_home(), region == WEST);
            let is_named = |order: &Stamp| {
                status.repeated.iter().flat_map(|it| &it.entries).any(|range| {
                    let (after, through) = (
                        range.after.as_ref().map(|it| it.parse().unwrap()),
                        range.through.parse::<Stamp>().unwrap(),
                    );
                    through.origin() == order.origin() && after < Some(*order) && *order <= through
                })
            };
            let mut twice = shop.orders.iter().zip(&payers).filter(|(_, payers)| payers.len() > 1);
            assert!(twice.all(|(order, _)| is_named(order)), "{payers:?}, {:?}", status.repeated);
        }
    }
}

/// BUG-3616.
#[test]
fn resets_and_moves_without_a_split_name_no_repeats() {
    let mut shop = Shop::open(2, 1);
    shop.hire(EAST);
    shop.trade(2);
    shop.hire(WEST);
    for (home, start) in [(WEST, Start::Beginning), (EAST, Start::End), (WEST, Start::Beginning)] {
        shop.move_to(home, GroupMove::Here).unwrap();
        shop.trade(2);
        shop.run(home, async |client| client.reset_group("pay", start).await.unwrap());
        shop.trade(2);
        assert_eq!((shop.describe(EAST).repeated, shop.describe(WEST).repeated), (vec![], vec![]));
    }
}

/// BUG-3616.
#[test]
fn work_after_a_reset_is_only_the_old_homes_if_the_other_side_let_the_group_run_everywhere() {
    let mut shop = Shop::open(2, 1);
    shop.hire(EAST);
    shop.wait(2);
    shop.world.isolate(EAST);
    shop.move_to(WEST, GroupMove::EveryRegion).unwrap();
    shop.run(EAST, async |client| client.reset_group("pay", Start::Beginning).await.unwrap());
    shop.trade(7);
    shop.world.mend_all();
    shop.wait(7);
    shop.hire(WEST);
    shop.wait(4);
    assert_eq!(Vec::from_iter(shop.payers().iter().map(Vec::len)), [2; 14]);
}

/// BUG-3617.
#[test]
fn a_group_in_every_region_knows_each_ones_members_whichever_planned_last() {
    let mut shop = Shop::open(2, 1);
    shop.hire(EAST);
    shop.wait(2);
    shop.move_to(EAST, GroupMove::EveryRegion).unwrap();
    shop.wait(2);
    shop.hire(WEST);
    for _ in 0..8 {
        shop.wait(1);
        assert_eq!([EAST, WEST].map(|region| shop.describe(region).members.len()), [1, 1]);
    }
    for region in [EAST, WEST] {
        assert_eq!(shop.run(region, async |client| join(&client).await.standby()), Some(Standby::ForMember));
    }
}

/// BUG-3541.
#[test]
fn a_standby_with_an_end_gives_up_in_an_outage() {
    let mut shop = Shop::open(1, 1);
    let worker = shop.hire(EAST);
    shop.wait(1);
    shop.world.kill_client(worker.id);
    let mut standby = shop.run(EAST, async |client| {
        let options = GroupOptions { until: Until::End, ..Default::default() };
        client.session().join_group("pay", &client.topic("orders").await.unwrap(), options).await.unwrap()
    });
    shop.world.drop_messages(|it| it.response().is_some());
    let outcome =
        shop.world.spawn(&shop.clerks[0], async move { standby.next().await.unwrap().unwrap_err() });
    shop.world.run_for(2 * sennit::Tuning::default().timeout);
    assert!(outcome.take().expect("it is still waiting").is_retryable());
}

/// BUG-3542.
#[test]
fn a_group_that_rival_raises_take_past_its_limit_can_still_be_joined() {
    let mut shop = Shop::open(2, 1);
    let join_all = async |client: Client, name| {
        client.session().join_group(name, client.topics().await.unwrap(), Default::default()).await
    };
    shop.run(EAST, async move |client| {
        client.create_topic("refunds", 4).await.unwrap();
        client.create_topic("returns", 4).await.unwrap();
        join_all(client, "pay").await.unwrap().leave().await;
    });
    shop.wait(1);
    shop.world.isolate(EAST);
    for (region, name) in [(EAST, "refunds"), (WEST, "returns")] {
        shop.run(region, async move |client| client.resize_topic(name, 1024).await.unwrap());
    }
    shop.world.mend_all();
    shop.trade(3);
    shop.run(EAST, async move |client| {
        assert_eq!(join_all(client.clone(), "new").await.err(), Some(GroupError::BadTopics));
        let mut member = join_all(client, "pay").await.unwrap();
        for _ in 0..6 {
            member.next().await.unwrap().unwrap();
        }
        member.commit().await.unwrap();
        member.leave().await;
    });
    assert_eq!(shop.describe(EAST).lag_entries, 0);
}

/// BUG-3543. Each round trip is well within a lease, but a whole load of the group's log is not.
#[test]
fn a_slow_client_moves_and_resets_a_group() {
    let mut shop = Shop::open(2, 1);
    shop.hire(EAST);
    shop.trade(2);
    shop.world.delay_messages(Duration::from_millis(300), |it| {
        it.response().is_some_and(|it| !matches!(it, Response::Pong { .. }))
    });
    let client = shop.clerks[1].client();
    let outcome = shop.world.spawn(&shop.clerks[1], async move {
        client.move_group("pay", GroupMove::Here).await?;
        client.reset_group("pay", Start::End).await
    });
    shop.world.run_at_most(Duration::from_secs(200), |_| outcome.is_ready());
    assert_eq!(outcome.take(), Some(Ok(())));
}

/// BUG-4022. The move outlasts a session, so the old home's standby asks for the group as the move ends.
#[test]
fn a_slow_move_that_succeeds_is_not_undone_by_the_old_homes_standby() {
    for stall_ms in (0..=2400).step_by(300) {
        let mut shop = Shop::open(2, 1);
        shop.hire(EAST);
        shop.trade(1);
        let eastern = shop.world.nodes_of(EAST);
        shop.world.delay_messages(Duration::from_millis(250), move |it| match (it.from, it.to) {
            (Party::Node(from), Party::Node(to)) => eastern.contains(&from) != eastern.contains(&to),
            _ => false,
        });
        let operator = shop.world.new_process(WEST);
        let client = operator.client();
        let outcome =
            shop.world.spawn(&operator, async move { client.move_group("pay", GroupMove::Here).await });
        while !shop.describe(WEST).is_moving {
            shop.world.run_for(Duration::from_millis(20));
        }
        shop.world.pause_client(operator.id);
        shop.world.run_for(Duration::from_millis(stall_ms));
        shop.world.resume_client(operator.id);
        shop.world.run_at_most(Duration::from_secs(60), |_| outcome.is_ready());
        assert_eq!(outcome.take(), Some(Ok(())), "{stall_ms} ms");
        shop.trade(10);
        assert!(
            shop.describe(WEST).is_home(),
            "after a stall of {stall_ms} ms, the old home took the group back"
        );
        shop.hire(WEST);
        shop.wait(5);
        shop.assert_paid_once();
    }
}

/// BUG-3545.
#[test]
fn a_woken_member_is_not_ended_by_a_trim_of_what_its_successor_committed() {
    let mut shop = Shop::open(1, 1);
    let worker = shop.world.new_process(EAST);
    let client = worker.client();
    let (mut member, log) = shop.world.block_on(&worker, async move {
        (join(&client).await, client.topic("_group.pay").await.unwrap().id().shard(0))
    });
    shop.world.pause_client(worker.id);
    let successor = shop.hire(EAST);
    shop.order(EAST);
    shop.wait(6);
    assert_eq!(shop.trim_behind_a_snapshot(EAST), Ok(vec![]));
    shop.wait(2);
    shop.world.kill_client(successor.id);
    shop.world.nodes_of(EAST).into_iter().for_each(|node| shop.world.disconnect(worker.id, node));
    shop.world.delay_messages(
        Duration::from_millis(100),
        move |it| matches!(it.request(), Some(Request::Read(read)) if read.selection.contains(log)),
    );
    shop.order(EAST);
    let next = shop.world.spawn(&worker, async move { member.next().await.unwrap().map(|it| it.stamp) });
    shop.world.resume_client(worker.id);
    shop.wait(8);
    assert_eq!(next.take(), Some(Ok(shop.orders[1])));
}
