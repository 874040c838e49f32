//! One region's place says nothing of another's, unless they share a start and the work.

use sennit_wire::AdminCommand;

use super::*;

impl Shop {
    fn counts_of_payments(&mut self) -> Vec<usize> {
        self.payers().iter().map(Vec::len).collect()
    }
}

/// Both sides of a split create the group from the end by force, and the first one's member dies. Returns the second's.
fn create_from_the_end_in_a_split(shop: &mut Shop, first: Origin, second: Origin) -> Process {
    shop.trade(1);
    shop.world.isolate(EAST);
    let early = shop.hire_by_force(first, Start::End);
    shop.wait(3);
    shop.trade(2);
    shop.world.kill_client(early.id);
    let late = shop.hire_by_force(second, Start::End);
    shop.wait(3);
    shop.trade(2);
    late
}

/// BUG-3021. Either side may be the one that keeps the group. The pause outlasts the member's lease, so it reads the
/// rival's plan before it commits again.
#[test]
fn a_group_that_two_regions_create_from_the_end_skips_and_repeats_nothing_since_the_earlier_start() {
    for (first, second) in [(EAST, WEST), (WEST, EAST)] {
        let mut shop = Shop::open(2, 1);
        let late = create_from_the_end_in_a_split(&mut shop, first, second);
        shop.world.pause_client(late.id);
        shop.world.mend_all();
        shop.wait(5);
        shop.world.resume_client(late.id);
        shop.trade(12);
        let counts = shop.counts_of_payments();
        assert!(counts[..2] == [0, 0] && counts[2..].iter().all(|it| *it == 1), "payments: {counts:?}");
    }
}

/// BUG-5201. Each join returns in the split, so each start must count.
#[test]
fn without_force_that_group_begins_at_the_heal_from_the_earlier_start() {
    for (first, second) in [(EAST, WEST), (WEST, EAST)] {
        let mut shop = Shop::open(2, 1);
        shop.trade(1);
        shop.world.isolate(EAST);
        shop.run(first, async |client| join_from(&client, Start::End).await.leave().await);
        shop.trade(2);
        shop.hire_from(second, Start::End);
        shop.trade(4);
        shop.world.mend_all();
        shop.wait(12);
        assert_eq!(shop.counts_of_payments(), [vec![0; 2], vec![1; 12]].concat());
    }
}

/// BUG-3920. The member reads the orders and the group's log apart, so at the heal it can get an order before the rival's plan.
#[test]
fn a_member_that_works_through_that_heal_skips_nothing_and_its_repeats_are_named() {
    for (first, second) in [(EAST, WEST), (WEST, EAST)] {
        let mut shop = Shop::open(2, 1);
        let _late = create_from_the_end_in_a_split(&mut shop, first, second);
        shop.world.mend_all();
        shop.trade(12);
        let counts = shop.counts_of_payments();
        assert!(counts[..2] == [0, 0] && counts[2..6].iter().all(|it| [1, 2].contains(it)), "{counts:?}");
        assert!(counts[2..6].iter().sum::<usize>() <= 6, "only the first side's two can repeat: {counts:?}");
        assert!(counts[6..].iter().all(|it| *it == 1), "payments: {counts:?}");
        let twice = shop.orders.iter().zip(counts).filter(|(_, count)| *count > 1).map(|(order, _)| *order);
        for (order, region) in Vec::from_iter(twice).into_iter().flat_map(|it| [(it, EAST), (it, WEST)]) {
            assert!(is_named(&shop.describe(region), order), "{order} is not named");
        }
    }
}

/// BUG-3021.
#[test]
fn resets_on_both_sides_of_a_split_skip_nothing_since_the_earlier_one() {
    let mut shop = Shop::open(2, 1);
    shop.run(EAST, async |client| join(&client).await.leave().await);
    shop.trade(1);
    shop.world.isolate(EAST);
    shop.move_to(WEST, GroupMove::HereByForce).unwrap();
    for region in [EAST, WEST] {
        shop.run(region, async |client| client.reset_group("pay", Start::End).await.unwrap());
        shop.trade(1);
    }
    shop.world.mend_all();
    shop.wait(3);
    shop.hire(WEST);
    shop.wait(3);
    assert_eq!(shop.counts_of_payments(), [0, 0, 1, 1, 1, 1]);
}

/// BUG-3022. The west's member comes late, and the east works on as the only home until it hears of the move.
#[test]
fn a_group_in_every_region_skips_nothing_that_only_another_region_has_done() {
    let mut shop = Shop::open(2, 1);
    shop.hire(EAST);
    shop.trade(2);
    shop.world.isolate(EAST);
    shop.move_to(WEST, GroupMove::EveryRegion).unwrap();
    shop.trade(6);
    shop.world.mend_all();
    shop.trade(6);
    let (first, again) = shop.run(WEST, async |client| {
        let mut member = join(&client).await;
        let orders = client.topic("orders").await.unwrap();
        client.session().append(&orders, "so that there is an entry").await.unwrap();
        let first = member.next().await.unwrap().unwrap().stamp;
        member.rewind();
        (first, member.next().await.unwrap().unwrap().stamp)
    });
    assert_eq!(first, again);
    shop.hire(WEST);
    shop.wait(3);
    assert_eq!(shop.counts_of_payments(), [vec![1; 4], vec![2; 24]].concat());
}

/// BUG-3022.
#[test]
fn an_entry_that_one_region_has_committed_can_be_skipped_in_the_others() {
    let mut shop = Shop::open(2, 1);
    shop.hire(EAST);
    shop.wait(2);
    shop.move_to(EAST, GroupMove::EveryRegion).unwrap();
    shop.trade(1);
    let bad = shop.orders[0];
    assert_eq!(shop.run(EAST, async move |client| client.skip_entry("pay", bad).await), Ok(true));
    shop.wait(7);
    shop.hire(WEST);
    shop.wait(2);
    assert_eq!(shop.counts_of_payments(), [1, 2]);
}

/// BUG-3023.
#[test]
fn lag_and_trims_go_by_each_living_regions_own_place_in_a_group_that_runs_in_all() {
    let mut shop = Shop::open(2, 1);
    shop.hire(EAST);
    shop.wait(2);
    shop.move_to(EAST, GroupMove::EveryRegion).unwrap();
    shop.trade(6);
    assert_eq!([EAST, WEST].map(|region| shop.describe(region).lag_entries), [0, 12]);
    assert_eq!(shop.trim_behind_a_snapshot(EAST).unwrap(), ["pay"]);
    shop.hire(WEST);
    shop.wait(3);
    assert_eq!(shop.counts_of_payments(), [2; 12]);

    shop.world.destroy_region(WEST);
    shop.world.order(EAST, AdminCommand::Retire(WEST));
    shop.order(EAST);
    shop.wait(2);
    assert_eq!(shop.trim_behind_a_snapshot(EAST).unwrap(), [""; 0]);
}

/// BUG-3021. What a bookmark's reader was given is no work of the group's.
#[test]
fn a_rival_start_at_a_bookmark_hides_nothing_before_it() {
    let mut shop = Shop::open(2, 1);
    shop.trade(2);
    shop.world.isolate(EAST);
    shop.run(EAST, async |client| join(&client).await.leave().await);
    shop.run(WEST, async |client| {
        let orders = client.topic("orders").await.unwrap();
        let mut reader = client.session().read([&orders], Start::Beginning, Until::End).await.unwrap();
        while reader.next().await.transpose().unwrap().is_some() {}
        join_from(&client, Start::Bookmark(reader.bookmark())).await.leave().await;
    });
    shop.world.mend_all();
    shop.wait(3);
    shop.hire(EAST);
    shop.wait(3);
    assert_eq!(shop.counts_of_payments(), [1; 4]);
}

/// BUG-3021.
#[test]
fn the_earlier_of_two_rival_resets_counts_in_every_region_that_a_group_runs_in() {
    let mut shop = Shop::open(2, 1);
    shop.run(EAST, async |client| join(&client).await.leave().await);
    shop.move_to(EAST, GroupMove::EveryRegion).unwrap();
    shop.trade(2);
    shop.world.isolate(EAST);
    for (region, start) in [(WEST, Start::End), (EAST, Start::Beginning)] {
        shop.run(region, async |client| client.reset_group("pay", start).await.unwrap());
        shop.hire(region);
    }
    shop.wait(2);
    shop.world.mend_all();
    shop.wait(5);
    assert_eq!(shop.counts_of_payments(), [2; 4]);
}

/// BUG-3611. The west's start is beyond the entries on their first shard, which the east has trimmed.
#[test]
fn a_rival_start_that_is_ahead_on_one_shard_hides_no_atomic_entries() {
    let mut shop = Shop::open(2, 1);
    let (orders, uneven) = shop.run(EAST, async |client| {
        let (session, mut orders) = (client.session(), Vec::new());
        let shards = Vec::from_iter(client.topic("orders").await.unwrap().shards());
        for _ in 0..3 {
            orders.push(session.append_atomic(&shards[..2], "").await.unwrap());
        }
        let mut first = session.read(&shards[..1], Start::Beginning, Until::End).await.unwrap();
        while first.next().await.transpose().unwrap().is_some() {}
        session.trim(&shards[..1], &first.bookmark()).await.unwrap();
        let rest = session.read(&shards[1..], Start::Beginning, Until::End).await.unwrap();
        (orders, sennit::Bookmark::join(&[first.bookmark(), rest.bookmark()]).unwrap())
    });
    shop.orders = orders;
    shop.wait(2);
    shop.world.isolate(EAST);
    for (region, start) in [(EAST, Start::Oldest), (WEST, Start::Bookmark(uneven))] {
        shop.run(region, async move |client| {
            let options = GroupOptions { start, ..Default::default() };
            let mut member = client
                .session()
                .join_group("pay", &client.topic("orders").await.unwrap(), options)
                .await
                .unwrap();
            client.move_group("pay", GroupMove::HereByForce).await.unwrap();
            assert!(matches!(member.next().await, Some(Ok(_))));
            member.leave().await;
        });
    }
    shop.world.mend_all();
    shop.wait(3);
    shop.hire(EAST);
    shop.wait(3);
    assert_eq!(shop.counts_of_payments(), [1; 3]);
}

/// BUG-3611. The west's start is ahead on the first shard, and it does all of the second's orders.
#[test]
fn what_a_rival_did_from_an_uneven_start_is_no_lag_and_may_be_trimmed() {
    for start in [Start::Beginning, Start::End] {
        let mut shop = Shop::open(2, 1);
        let (shards, uneven) = shop.run(EAST, async |client| {
            let (session, orders) = (client.session(), client.topic("orders").await.unwrap());
            let shards = Vec::from_iter(orders.shards());
            for index in [1, 1, 0] {
                session.append(shards[index], "").await.unwrap();
            }
            let mut first = session.read(&shards[..1], Start::Beginning, Until::End).await.unwrap();
            while first.next().await.transpose().unwrap().is_some() {}
            let rest = session.read(&shards[1..], Start::Beginning, Until::End).await.unwrap();
            (shards, sennit::Bookmark::join(&[first.bookmark(), rest.bookmark()]).unwrap())
        });
        shop.wait(1);
        shop.world.isolate(EAST);
        let due = u64::from(matches!(start, Start::Beginning));
        shop.run(EAST, async |client| join_from(&client, start).await.leave().await);
        let rival = shop.hire_by_force(WEST, Start::Bookmark(uneven));
        shop.wait(4);
        shop.world.kill_client(rival.id);
        shop.world.mend_all();
        shop.wait(3);
        shop.run(EAST, async move |client| {
            let end = client.session().read([shards[1]], Start::End, Until::End).await.unwrap().bookmark();
            client.session().trim([shards[1]], &end).await.unwrap();
        });
        assert_eq!(shop.describe(EAST).lag_entries, due);
    }
}

/// BUG-3611. Two orders lie between the starts, and two after the later.
#[test]
fn a_rivals_work_is_no_lag_before_the_group_has_come_to_it() {
    let mut shop = Shop::open(2, 1);
    shop.trade(1);
    shop.world.isolate(EAST);
    shop.run(EAST, async |client| join(&client).await.leave().await);
    let rival = shop.hire_by_force(WEST, Start::End);
    shop.wait(3);
    [WEST; 2].into_iter().for_each(|region| shop.order(region));
    shop.wait(1);
    shop.world.kill_client(rival.id);
    shop.world.mend_all();
    shop.wait(3);
    assert_eq!([EAST, WEST].map(|region| shop.describe(region).lag_entries), [2, 2]);
}

/// BUG-3720. The list with `letters` wins. The loser starts earlier, and has done two of its four orders at the heal.
#[test]
fn a_rival_with_other_topics_has_its_start_count_and_its_work_named() {
    for (winner, loser) in [(EAST, WEST), (WEST, EAST)] {
        let mut shop = Shop::open(2, 1);
        shop.trade(2);
        shop.world.isolate(EAST);
        shop.run(loser, async |client| {
            let mut member = join(&client).await;
            client.move_group("pay", GroupMove::HereByForce).await.unwrap();
            for _ in 0..2 {
                member.next().await.unwrap().unwrap();
            }
            member.commit().await.unwrap();
            member.leave().await;
        });
        shop.run(winner, async |client| {
            let topics =
                [client.create_topic("letters", 1).await.unwrap(), client.topic("orders").await.unwrap()];
            let options = GroupOptions { start: Start::End, ..Default::default() };
            client.session().join_group("pay", topics, options).await.unwrap().leave().await;
        });
        shop.world.mend_all();
        shop.wait(3);
        let name = shop.describe(loser).region;
        for region in [EAST, WEST] {
            let status = shop.describe(region);
            assert_eq!((status.topic.as_str(), status.lag_entries), ("letters,orders", 4));
            assert_eq!(Vec::from_iter(status.repeated.iter().map(|it| &it.region)), [&name]);
        }
    }
}

/// BUG-3721. The west hears that the east has the group just before it hears that every region has.
#[test]
fn a_home_that_never_did_the_work_is_not_given_it_when_the_group_comes_to_run_in_every_region() {
    let mut shop = Shop::open(2, 1);
    shop.hire(WEST);
    shop.wait(2);
    shop.world.isolate(EAST);
    shop.move_to(EAST, GroupMove::HereByForce).unwrap();
    shop.move_to(EAST, GroupMove::EveryRegion).unwrap();
    shop.trade(2);
    shop.world.mend_all();
    shop.wait(7);
    shop.hire(EAST);
    shop.wait(3);
    assert_eq!(shop.payers(), [[WEST, EAST]; 4]);
}

/// BUG-3722. The west goes back to the east's start, and only then hears that it has lost.
#[test]
fn the_work_of_a_loser_with_a_later_start_is_named_though_the_winner_has_no_member() {
    let mut shop = Shop::open(2, 1);
    [EAST; 2].into_iter().for_each(|region| shop.order(region));
    shop.wait(1);
    shop.world.isolate(EAST);
    let winner = shop.hire_by_force(EAST, Start::Beginning);
    shop.hire_by_force(WEST, Start::Stamp(shop.orders[1]));
    shop.wait(4);
    shop.world.kill_client(winner.id);
    shop.world.mend_all();
    shop.wait(12);
    assert_eq!(shop.counts_of_payments(), [1, 2]);
    assert_eq!([EAST, WEST].map(|region| shop.describe(region).repeated.len()), [1, 1]);
}

/// BUG-3722. The east's proposal awaits the west's, and both expire there.
#[test]
fn the_start_of_a_proposal_that_was_never_settled_counts() {
    let mut shop = Shop::open(2, 1);
    shop.world.change_settings(WEST, false, |it| it.set_retain_age(Some(Duration::from_secs(12)))).unwrap();
    let rival = shop.hire_from(WEST, Start::End);
    let winner = shop.hire_from(EAST, Start::End);
    shop.wait(1);
    assert!(shop.describe(EAST).is_moving, "the creation was settled");
    [winner, rival].iter().for_each(|worker| shop.world.kill_client(worker.id));
    shop.order(WEST);
    shop.wait(25);
    shop.run(WEST, async |client| join_though_expired(&client).await.leave().await);
    shop.wait(2);
    assert_eq!(shop.describe(EAST).lag_entries, 1);
}

/// BUG-3723.
#[test]
fn a_rivals_earlier_start_counts_in_every_region_that_the_group_has_come_to_run_in() {
    let mut shop = Shop::open(2, 1);
    shop.trade(1);
    shop.world.isolate(EAST);
    shop.run(WEST, async |client| join(&client).await.leave().await);
    shop.run(EAST, async |client| join_from(&client, Start::End).await.leave().await);
    shop.move_to(EAST, GroupMove::EveryRegion).unwrap();
    shop.world.mend_all();
    shop.wait(3);
    assert_eq!([EAST, WEST].map(|region| shop.describe(region).lag_entries), [2, 2]);
}

/// BUG-3861. The west beats a rival, and is cut off from it. The east then proposes a later start, just as its own split heals.
#[test]
fn a_group_begins_no_later_than_a_join_that_has_returned() {
    let mut shop = Shop::open(3, 1);
    shop.world.isolate(EAST);
    shop.wait(3);
    let (rival, worker) = (shop.hire_from(FAR, Start::End), shop.world.new_process(WEST));
    let client = worker.client();
    let member = shop.world.spawn(&worker, async move {
        let options = GroupOptions { start: Start::End, requires_start: true, ..Default::default() };
        client.session().join_group("pay", &client.topic("orders").await.unwrap(), options).await.unwrap()
    });
    shop.world.run_for(Duration::from_millis(700));
    shop.world.isolate(FAR);
    shop.world.kill_client(rival.id);
    shop.world.run_until("the join to return", |_| member.is_ready());
    shop.world.kill_client(worker.id);
    assert!(shop.describe(WEST).is_moving, "the creation was settled");

    shop.order(EAST);
    shop.hire_from(EAST, Start::End);
    shop.world.run_for(Duration::from_millis(100));
    shop.world.mend_all();
    shop.wait(15);
    assert_eq!(shop.counts_of_payments(), [1]);
}

/// BUG-3861. With no split, a join waits for the race to end, so it cannot succeed with a start that is then dropped.
#[test]
fn of_three_regions_that_race_to_create_a_group_only_one_is_told_that_its_start_counts() {
    let mut shop = Shop::open(3, 1);
    shop.trade(1);
    let easts = shop.world.nodes_of(EAST);
    shop.world.delay_messages(Duration::from_millis(700), move |it| {
        it.shipment().is_some() && easts.iter().any(|node| it.from == Party::Node(*node))
    });
    let joins =
        [(EAST, Start::End), (WEST, Start::Beginning), (FAR, Start::Beginning)].map(|(region, start)| {
            let worker = shop.world.new_process(region);
            let (client, options) =
                (worker.client(), GroupOptions { start, requires_start: true, ..Default::default() });
            let join = shop.world.spawn(&worker, async move {
                client
                    .session()
                    .join_group("pay", &client.topic("orders").await.unwrap(), options)
                    .await
                    .map(drop)
            });
            (worker, join)
        });
    shop.wait(12);
    let outcomes = joins.map(|(_, join)| join.take().expect("it has returned"));
    assert_eq!(outcomes, [Ok(()), Err(GroupError::Exists), Err(GroupError::Exists)]);
    assert_eq!(shop.describe(EAST).lag_entries, 0);
}

/// BUG-3861.
#[test]
fn a_split_in_the_midst_of_that_race_holds_up_no_join_for_long_and_repeats_nothing() {
    let mut shop = Shop::open(2, 1);
    shop.trade(1);
    let joins = [EAST, WEST].map(|region| {
        let worker = shop.world.new_process(region);
        let client = worker.client();
        (shop.world.spawn(&worker, async move { join(&client).await }), worker)
    });
    shop.world.run_for(Duration::from_millis(700));
    shop.world.isolate(EAST);
    assert!(joins.iter().all(|(member, _)| !member.is_ready()), "the race was over");
    shop.wait(6);
    assert!(joins.iter().all(|(member, _)| member.is_ready()));
    joins.iter().for_each(|(_, worker)| shop.world.kill_client(worker.id));
    let _workers = [EAST, WEST].map(|region| shop.hire(region));
    shop.trade(2);
    shop.world.mend_all();
    shop.trade(8);
    shop.assert_paid_once();
}

/// BUG-3922. The home's member may be at work, or may have left.
#[test]
fn standbys_that_each_live_for_four_seconds_keep_the_places_through_a_long_split() {
    for has_left in [false, true] {
        let mut shop = Shop::open(2, 1);
        shop.world
            .change_settings(WEST, false, |it| it.set_retain_age(Some(Duration::from_secs(12))))
            .unwrap();
        match has_left {
            true => shop.run(EAST, async |client| join(&client).await.leave().await),
            false => drop(shop.hire(EAST)),
        }
        shop.wait(3);
        shop.world.isolate(EAST);
        for _ in 0..6 {
            let standby = shop.hire(WEST);
            shop.wait(4);
            shop.world.kill_client(standby.id);
        }
        assert_eq!(shop.move_to(WEST, GroupMove::HereByForce), Ok(()));
    }
}
