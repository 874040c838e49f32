//! A region that lacks some of a group's log neither takes the group nor creates it.

use sennit_wire::AdminCommand;

use super::*;

/// BUG-3113.
#[test]
fn a_retired_regions_group_is_taken_over_only_with_the_commits_that_another_survivor_has() {
    let mut shop = Shop::open(3, 1);
    let worker = shop.hire(FAR);
    shop.trade(2);
    shop.hire(EAST);
    shop.split_with_a_backlog(&worker, EAST);
    shop.trade(3);
    shop.world.destroy_region(FAR);
    [EAST, WEST].into_iter().for_each(|region| shop.world.order(region, AdminCommand::Retire(FAR)));
    shop.wait(10);
    shop.world.mend_all();
    shop.trade(12);
    shop.assert_paid_once();
}

/// BUG-3114. The west's cards take about 25 s to bring it the entries that came before the group.
#[test]
fn a_region_that_is_copying_a_backlog_does_not_create_a_group_that_is_in_it() {
    hire_while_copying(Shape::plain(2), (WEST, 250_000), |_| {}, |_, _| {});
}

/// BUG-3634. East reaches one node of the third region, and the west only its others.
#[test]
fn nor_does_one_that_is_copying_it_through_different_nodes_of_a_third_region() {
    let cut_again = |world: &mut World| {
        let [east, west, third] = [EAST, WEST, FAR].map(|it| world.nodes_of(it));
        for (ones, others) in [(&east[..], &west[..]), (&east, &third[1..]), (&west, &third[..1])] {
            for (one, other) in ones.iter().flat_map(|one| others.iter().map(move |other| (*one, *other))) {
                world.cut(Party::Node(one), Party::Node(other));
                world.cut(Party::Node(other), Party::Node(one));
            }
        }
    };
    hire_while_copying(Shape::plain(3), (EAST, 80_000), cut_again, |_, _| {});
}

/// BUG-4765. The third region has only part of the backlog for a long time, and the west soon has that part.
#[test]
fn nor_does_one_whose_relay_is_itself_still_copying_it() {
    hire_behind_a_slow_relay(50_000);
}

/// BUG-4766. An entry comes every 10.2 s.
#[test]
fn nor_does_one_whose_backlog_only_trickles() {
    hire_behind_a_slow_relay(30_000);
}

fn hire_behind_a_slow_relay(bytes_per_s: u64) {
    let meanwhile = |world: &mut World, _: &Process| world.run_for(Duration::from_secs(40));
    hire_while_copying(Shape::plain(3), (EAST, bytes_per_s), |world| part(world, EAST, WEST), meanwhile);
}

/// Cuts the direct links between two regions.
pub fn part(world: &mut World, one: Origin, other: Origin) {
    for one in world.nodes_of(one).into_iter().map(Party::Node) {
        for other in world.nodes_of(other).into_iter().map(Party::Node) {
            world.cut(one, other);
            world.cut(other, one);
        }
    }
}

/// BUG-4766. East answers pings throughout, but its records do not come.
#[test]
fn nor_does_one_that_gets_nothing_from_a_region_in_reach() {
    let mut shop = Shop::open(2, 1);
    shop.hold_up_east();
    shop.hire(EAST);
    shop.hire(WEST);
    shop.trade(30);
    assert!(shop.payers().iter().all(Vec::is_empty));
    shop.world.clear_filter();
    shop.wait(90);
    shop.assert_paid_once();
}

#[test]
fn a_creation_that_waits_for_a_region_in_reach_can_be_forced() {
    let mut shop = Shop::open(2, 1);
    shop.hold_up_east();
    shop.order(EAST);
    shop.hire(WEST);
    shop.order(WEST);
    shop.wait(25);
    assert_eq!(shop.payers(), [vec![], vec![]]);
    shop.move_to(WEST, GroupMove::HereByForce).unwrap();
    shop.wait(3);
    assert_eq!(shop.payers(), [vec![], vec![WEST]]);
}

#[test]
fn a_creation_that_waits_for_a_region_goes_on_once_that_is_retired() {
    let mut shop = Shop::open(2, 1);
    shop.hold_up_east();
    shop.order(EAST);
    shop.hire(WEST);
    shop.order(WEST);
    shop.wait(25);
    shop.world.destroy_region(EAST);
    shop.run(WEST, hear_as_a_kafka_group);
    shop.wait(8);
    assert_eq!(shop.payers(), [vec![], vec![]]);
    shop.world.order(WEST, AdminCommand::Retire(EAST));
    shop.wait(8);
    assert_eq!(shop.payers(), [vec![], vec![WEST]]);
}

/// Returns once a new Kafka group could begin. That does without a region beyond a split.
async fn hear_as_a_kafka_group(client: Client) {
    loop {
        if let Ok(mark) = client.session().append(2, "mark").await
            && client.hear_from_regions_in_reach(mark).await.is_ok()
        {
            return;
        }
    }
}

impl Shop {
    /// What east ships takes 40 s.
    fn hold_up_east(&mut self) {
        let easts = self.world.nodes_of(EAST);
        self.world.delay_messages(Duration::from_secs(40), move |it| {
            it.shipment().is_some() && easts.iter().any(|node| it.from == Party::Node(*node))
        });
    }
}

/// The west knows of a path to the third region in the chain, and of none to the east beyond it.
#[test]
fn nor_does_one_that_is_three_links_away_from_it() {
    let mut shop = Shop::open(4, 1);
    for (one, other) in [(WEST, EAST), (WEST, Origin(3)), (FAR, EAST)] {
        part(&mut shop.world, one, other);
    }
    shop.hold_up_east();
    shop.hire(EAST);
    shop.hire(WEST);
    shop.trade(30);
    assert!(shop.payers().iter().all(Vec::is_empty));
    shop.world.clear_filter();
    shop.wait(90);
    shop.assert_paid_once();
}

#[test]
fn a_group_is_created_beside_a_region_whose_disks_are_full() {
    let mut shop = Shop::open(2, 1);
    let nodes = shop.world.nodes_of(EAST);
    nodes.iter().for_each(|node| shop.world.fill_disk(*node, Some(0)));
    shop.wait(3);
    shop.order(WEST);
    shop.hire(WEST);
    shop.wait(20);
    assert_eq!(shop.payers(), [[WEST]]);
}

#[test]
fn with_one_region_retired_and_another_cut_off_only_a_kafka_group_is_created() {
    for regions in [3, 4] {
        let mut shop = Shop::open(regions, 1);
        shop.world.destroy_region(FAR);
        [EAST, WEST].into_iter().for_each(|region| shop.world.order(region, AdminCommand::Retire(FAR)));
        shop.wait(10);
        shop.world.isolate(EAST);
        shop.wait(3);
        shop.order(WEST);
        let member = shop.hire(WEST);
        let kafka = shop.world.spawn(&member, hear_as_a_kafka_group(member.client()));
        shop.wait(4);
        assert_eq!((kafka.is_ready(), shop.payers()), (true, vec![vec![]]));
        shop.world.mend_all();
        shop.wait(8);
        assert_eq!(shop.payers(), [[WEST]]);
    }
}

/// BUG-4760. The member sees east out of reach just before its own pause and just after it.
#[test]
fn nor_does_one_whose_member_sleeps_between_two_pauses_of_its_source() {
    for delay in [0, 400, 800].map(Duration::from_millis) {
        disturb_while_copying(|world, member| {
            let pause_east = |world: &mut World| {
                let pause = Duration::from_millis(1800);
                world.nodes_of(EAST).into_iter().for_each(|node| world.pause(node, pause));
                world.run_for(pause - Duration::from_millis(100));
            };
            world.run_for(delay);
            pause_east(world);
            world.pause_client(member.id);
            world.run_for(Duration::from_secs(4));
            pause_east(world);
            world.resume_client(member.id);
        });
    }
}

/// BUG-4760.
#[test]
fn nor_does_one_whose_member_is_paused_meanwhile() {
    for delay in [0, 400, 800].map(Duration::from_millis) {
        disturb_while_copying(|world, member| {
            world.run_for(delay);
            world.pause_client(member.id);
            world.run_for(Duration::from_secs(15));
            world.resume_client(member.id);
        });
    }
}

/// BUG-4760. A node that wakes has heard from no region for as long as it slept.
#[test]
fn nor_does_one_whose_nodes_are_paused_meanwhile() {
    for pause in [1500, 2000, 2500, 12_000].map(Duration::from_millis) {
        disturb_while_copying(|world, _| {
            world.nodes_of(WEST).into_iter().for_each(|node| world.pause(node, pause));
            world.run_for(pause);
        });
    }
}

/// BUG-4760.
#[test]
fn nor_does_one_whose_nodes_restart_meanwhile() {
    for outage in [0, 3, 12].map(Duration::from_secs) {
        disturb_while_copying(|world, _| {
            world.nodes_of(WEST).into_iter().for_each(|node| world.crash(node));
            world.run_for(outage);
            world.nodes_of(WEST).into_iter().for_each(|node| world.start(node));
        });
    }
}

/// BUG-4760. East counts as out of reach for only part of a second.
#[test]
fn nor_does_one_whose_source_is_briefly_paused_meanwhile() {
    for delay in [0, 400, 800].map(Duration::from_millis) {
        disturb_while_copying(|world, _| {
            world.run_for(delay);
            world.nodes_of(EAST).into_iter().for_each(|node| world.pause(node, Duration::from_millis(1800)));
        });
    }
}

/// Every link stays up, and the copying takes about a minute.
fn disturb_while_copying(disturb: impl Fn(&mut World, &Process)) {
    let meanwhile = |world: &mut World, member: &Process| {
        world.run_for(Duration::from_secs(3));
        disturb(world, member);
    };
    hire_while_copying(Shape::plain(2), (EAST, 100_000), |_| {}, meanwhile);
}

/// The split heals but for what `cut_again` cuts. `meanwhile` runs once the west's member has started.
fn hire_while_copying(
    mut shape: Shape,
    (slow, bytes_per_s): (Origin, u64),
    cut_again: impl Fn(&mut World),
    meanwhile: impl Fn(&mut World, &Process),
) {
    shape.limits.node_bytes_per_s = Some(100 << 20);
    let mut shop = Shop::in_world(World::new(shape, 1));
    shop.trade(2);
    shop.world.isolate(slow);
    for seed in 0..60 {
        let mut noise = vec![0; 50_000];
        fastrand::Rng::with_seed(seed).fill(&mut noise);
        shop.run(EAST, async move |client| client.session().append(0, noise).await.unwrap());
        shop.world.run_for(Duration::from_millis(200));
    }
    shop.hire(EAST);
    shop.wait(4);
    shop.world.nodes_of(slow).into_iter().for_each(|node| shop.world.limit_card(node, bytes_per_s));
    shop.world.mend_all();
    cut_again(&mut shop.world);
    shop.wait(1);
    let member = shop.hire(WEST);
    let kafka = shop.world.spawn(&member, hear_as_a_kafka_group(member.client()));
    meanwhile(&mut shop.world, &member);
    shop.wait(12);
    assert!(!kafka.is_ready(), "a Kafka group would have been created anew");
    assert!(
        shop.run(WEST, async |client| client.describe_group("pay").await.unwrap().is_home()),
        "it caught up too soon"
    );
    shop.world.nodes_of(slow).into_iter().for_each(|node| shop.world.limit_card(node, 100 << 20));
    shop.world.mend_all();
    shop.wait(20);
    shop.assert_paid_once();
}

/// BUG-3924. The west has proposed the group, and its member is paused before it can give up on the east's answer.
#[test]
fn a_join_that_finds_a_slow_creation_returns_at_its_timeout() {
    let mut shape = Shape::plain(2);
    shape.client.timeout = Duration::from_secs(2);
    let mut shop = Shop::in_world(World::new(shape, 1));
    shop.hold_up_east();
    let proposer = shop.hire(WEST);
    shop.wait(1);
    shop.world.pause_client(proposer.id);
    let worker = shop.world.new_process(EAST);
    let client = worker.client();
    let member = shop.world.spawn(&worker, async move { join(&client).await });
    shop.wait(4);
    assert!(member.is_ready(), "the join still waits");
}
