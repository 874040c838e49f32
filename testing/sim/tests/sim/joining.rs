//! K5: a region that is added to a cluster answers nothing about topics or writers' names from ignorance.

use std::time::Duration;

use sennit::{Client, Start, TopicError, Undecided, Until};
use sennit_sim::{Party, Shape, World};
use sennit_wire::{AdminCommand, Lane, Origin, Stream};

const EAST: Origin = Origin(0);
const SOUTH: Origin = Origin(1);
const NORTH: Origin = Origin(2);
const EASTS_CATALOGUE: Stream = Stream { lane: Lane(1), origin: EAST };
const SECOND: Duration = Duration::from_secs(1);

fn only_east() -> World {
    let mut shape = Shape::of(&[3, 3, 3], 1, 3);
    shape.client.timeout = 6 * SECOND;
    let mut world = World::with_regions(1, shape, 1);
    await_health(&mut world);
    world
}

fn await_health(world: &mut World) {
    world.outwait(|world| (!world.status().healthy).then(|| world.status().to_string()));
}

fn run<T: 'static>(world: &mut World, region: Origin, task: impl AsyncFnOnce(Client) -> T + 'static) -> T {
    let process = world.new_process(region);
    world.run_for(SECOND / 10);
    let client = process.client();
    let result = world.block_on(&process, async move { task(client).await });
    world.kill_client(process.id);
    result
}

fn add_region(world: &mut World) {
    let old = Vec::from_iter(world.all_nodes().filter(|node| world.server(*node).is_some()));
    world.add_region();
    for node in old {
        world.crash(node);
        world.start(node);
        world.run_for(2 * SECOND);
    }
    world.run_for(3 * SECOND);
}

/// No region gets what east's epoch lane logs from now on, as if that were behind a backlog.
fn hold_back_later_news(world: &mut World) {
    world.run_for(SECOND);
    let head = world.replicas(EAST, EASTS_CATALOGUE.lane)[0];
    let end = world.server(head).unwrap().store().tip(EASTS_CATALOGUE).position.index;
    world.drop_messages(move |it| {
        it.shipment()
            .is_some_and(|it| it.stream == EASTS_CATALOGUE && it.records.iter().any(|it| it.index() > end))
    });
}

fn retire(world: &mut World, region: Origin, survivor: Origin) {
    world.destroy_region(region);
    world.order(survivor, AdminCommand::Retire(region));
    world.run_for(6 * SECOND);
}

/// BUG-3112 and BUG-3115.
#[test]
fn a_new_region_serves_no_topic_until_it_knows_what_the_old_one_knew() {
    let mut world = only_east();
    let deleted = run(&mut world, EAST, async |it| it.create_topic("orders", 2).await.unwrap());
    hold_back_later_news(&mut world);
    let present = run(&mut world, EAST, async |client| {
        client.delete_topic("orders").await.unwrap();
        client.create_topic("invoices", 2).await.unwrap();
        client.create_topic("orders", 3).await.unwrap()
    });
    add_region(&mut world);
    run(&mut world, SOUTH, async move |client| {
        assert_eq!(client.topic("orders").await.err(), Some(TopicError::Unavailable));
        assert_eq!(client.create_topic("invoices", 4).await.err(), Some(TopicError::Unavailable));
        assert!(client.session().append(&deleted, "lost").await.is_err());
        client.session().append(0, "numbered shards need no catalogue").await.unwrap();
    });
    assert!(world.status().problems.iter().any(|it| it.contains("is new, and serves no topics")));

    world.clear_filter();
    await_health(&mut world);
    run(&mut world, SOUTH, async move |client| {
        let orders = client.topic("orders").await.unwrap();
        assert_eq!(orders.shard_count(), present.shard_count());
        client.session().append(&orders, "kept").await.unwrap();
        assert_eq!(client.topic("invoices").await.unwrap().shard_count(), 2);
    });
}

/// BUG-3701. Groups are kept in topics, so it would take one that it has yet to copy for a new one.
#[test]
fn a_new_region_serves_no_topic_until_it_has_the_old_ones_entries() {
    let mut world = only_east();
    let topic = run(&mut world, EAST, async |it| it.create_topic("orders", 1).await.unwrap());
    run(&mut world, EAST, async move |it| it.session().append(&topic, "old").await.unwrap());
    world.drop_messages(|it| {
        it.shipment().is_some_and(|it| it.stream == Stream { lane: Lane(0), origin: EAST })
    });
    add_region(&mut world);
    assert_eq!(
        run(&mut world, SOUTH, async |it| it.topic("orders").await.err()),
        Some(TopicError::Unavailable)
    );

    world.clear_filter();
    await_health(&mut world);
    run(&mut world, SOUTH, async |it| it.topic("orders").await.unwrap());
}

fn parties(world: &World, region: Origin) -> Vec<Party> {
    world.nodes_of(region).into_iter().map(Party::Node).collect()
}

/// South and north are added, and only north gets the entry that east has in `orders`. Then east is destroyed.
fn with_easts_entry_only_in_north(is_south_cut_off: bool) -> World {
    let mut world = only_east();
    let topic = run(&mut world, EAST, async |it| it.create_topic("orders", 1).await.unwrap());
    run(&mut world, EAST, async move |it| it.session().append(&topic, "old").await.unwrap());
    let is_entry = |stream| stream == Stream { lane: Lane(0), origin: EAST };
    world.drop_messages(move |it| it.shipment().is_some_and(|it| is_entry(it.stream)));
    add_region(&mut world);
    add_region(&mut world);
    let south = parties(&world, SOUTH);
    if is_south_cut_off {
        world.isolate(SOUTH);
    }
    world.clear_filter();
    world.drop_messages(move |it| {
        south.contains(&it.to) && it.shipment().is_some_and(|it| is_entry(it.stream))
    });
    world.run_for(5 * SECOND);
    retire(&mut world, EAST, SOUTH);
    world
}

/// BUG-3851.
#[test]
fn a_new_region_serves_no_topic_until_it_has_what_a_survivor_has_of_a_retired_one() {
    for is_south_cut_off in [false, true] {
        let mut world = with_easts_entry_only_in_north(is_south_cut_off);
        for _ in 0..2 {
            let refusal = run(&mut world, SOUTH, async |it| it.topic("orders").await.err());
            assert_eq!(refusal, Some(TopicError::Unavailable), "cut off: {is_south_cut_off}");
            world.mend_all();
        }

        world.clear_filter();
        run(&mut world, SOUTH, async |client| {
            let (session, orders) = (client.session(), client.topic("orders").await.unwrap());
            let mut reader = session.read([&orders], Start::Beginning, Until::End).await.unwrap();
            assert!(reader.next().await.unwrap().is_ok());
        });
    }
}

#[test]
fn a_region_that_has_joined_an_empty_cluster_creates_topics_alone_after_a_power_cut() {
    let mut world = only_east();
    add_region(&mut world);
    await_health(&mut world);
    world.destroy_region(EAST);
    world.nodes_of(SOUTH).into_iter().for_each(|node| world.crash(node));
    world.nodes_of(SOUTH).into_iter().for_each(|node| world.start(node));
    run(&mut world, SOUTH, async |it| it.create_topic("orders", 2).await.unwrap());
}

/// East owns the name, has committed number 1, and has trimmed the claim from its log.
fn east_with_an_old_writer() -> World {
    let mut world = only_east();
    run(&mut world, EAST, async |it| it.writer("billing").await.unwrap().append(1, [0], "1").await.unwrap());
    world.change_settings(EAST, false, |it| it.set_retain_age(Some(SECOND))).unwrap();
    world.run_for(5 * SECOND);
    world.change_settings(EAST, false, |it| it.set_retain_age(None)).unwrap();
    let store = world.server(world.replicas(EAST, EASTS_CATALOGUE.lane)[0]).unwrap().store();
    assert_eq!(store.trim(EASTS_CATALOGUE).through.newest_entry, store.tip(EASTS_CATALOGUE).newest_entry);
    world
}

fn has_committed(world: &mut World, region: Origin, name: &'static str) -> Result<bool, Undecided> {
    run(world, region, async move |it| it.writer(name).await.unwrap().was_committed(1, [0]))
}

/// BUG-3111.
#[test]
fn a_names_owner_is_remembered_though_its_region_and_the_next_are_replaced() {
    let mut world = east_with_an_old_writer();
    add_region(&mut world);
    retire(&mut world, EAST, SOUTH);
    add_region(&mut world);
    await_health(&mut world);
    retire(&mut world, SOUTH, NORTH);
    assert_eq!(has_committed(&mut world, NORTH, "billing"), Err(Undecided::OtherRegion));
    assert_eq!(has_committed(&mut world, NORTH, "unused"), Ok(false));
}

/// BUG-3111.
#[test]
fn a_region_whose_elder_is_lost_before_it_has_told_of_its_names_calls_none_unused() {
    let mut world = east_with_an_old_writer();
    hold_back_later_news(&mut world);
    add_region(&mut world);
    retire(&mut world, EAST, SOUTH);
    assert_eq!(has_committed(&mut world, SOUTH, "billing"), Err(Undecided::Restored));

    add_region(&mut world);
    await_health(&mut world);
    retire(&mut world, SOUTH, NORTH);
    assert_eq!(has_committed(&mut world, NORTH, "billing"), Err(Undecided::Restored));
    run(&mut world, NORTH, async |it| drop(it.take_over_writer("billing", 1).await.unwrap()));
    assert_eq!(has_committed(&mut world, NORTH, "billing"), Ok(true));
}
