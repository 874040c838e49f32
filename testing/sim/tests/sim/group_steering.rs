//! An operator sees where a group is, passes an entry, and resets it.

use std::time::Duration;

use sennit::{Client, Entry, GroupError, GroupMove, GroupOptions, GroupOrder, Member, Start, Until};
use sennit_sim::{Process, Shape, World};
use sennit_wire::{Origin, Stamp};

const EAST: Origin = Origin(0);
const WEST: Origin = Origin(1);
const RESULTS: u32 = 1;

fn run<T: 'static>(world: &mut World, region: Origin, task: impl AsyncFnOnce(Client) -> T + 'static) -> T {
    let process = world.new_process(region);
    let client = process.client();
    let output = world.block_on(&process, async move { task(client).await });
    world.run_for(Duration::from_secs(1));
    output
}

async fn join(client: &Client) -> Member {
    let options = GroupOptions { order: Some(GroupOrder::PerKey), ..Default::default() };
    client.session().join_group("pay", client.topic("orders").await.unwrap(), options).await.unwrap()
}

fn order(world: &mut World, region: Origin, orders: &'static str) -> Vec<Stamp> {
    run(world, region, async move |client| {
        let (topic, mut stamps) = (client.create_topic("orders", 4).await.unwrap(), Vec::new());
        for order in orders.bytes() {
            stamps.push(client.session().append(&topic, [order]).await.unwrap());
        }
        stamps
    })
}

/// It copies each order to the results, and never gets past a `!`.
fn hire(world: &mut World, region: Origin) -> Process {
    let process = world.new_process(region);
    let client = process.client();
    world.spawn(&process, async move {
        let mut member = join(&client).await;
        while let Some(order) = member.next().await {
            let outcome = match order {
                Ok(order) if order.data == "!" => {
                    member.rewind();
                    client.session().append(RESULTS + 1, "failed").await.map_err(GroupError::from)
                }
                Ok(order) => member.commit_with([RESULTS], order.data).await,
                Err(error) => Err(error),
            };
            assert!(outcome.as_ref().err().is_none_or(GroupError::is_retryable), "{outcome:?}");
        }
    });
    process
}

async fn read(client: &Client, shard: impl Into<sennit::ShardSet>, start: Start) -> Vec<Entry> {
    let (mut reader, mut entries) =
        (client.session().read([shard], start, Until::End).await.unwrap(), Vec::new());
    while let Some(entry) = reader.next().await {
        entries.push(entry.unwrap());
    }
    entries
}

/// Sorted, once the members have had time to work.
fn results(world: &mut World) -> String {
    world.run_for(Duration::from_secs(6));
    let results = run(world, EAST, async |client| read(&client, RESULTS, Start::Beginning).await);
    let mut results = Vec::from_iter(results.iter().map(|result| result.data[0]));
    results.sort_unstable();
    String::from_utf8(results).unwrap()
}

#[test]
fn a_skip_from_any_region_passes_just_its_entry_and_outlives_the_members() {
    let mut world = World::healthy(Shape::plain(2));
    let stamps = order(&mut world, EAST, "abcdef!ghijkl!mnopqr");
    let (first, second, worker) = (stamps[6], stamps[13], hire(&mut world, EAST));
    assert!(results(&mut world).len() < 18);
    assert_eq!(run(&mut world, WEST, async move |client| client.skip_entry("pay", second).await), Ok(true));
    assert!(results(&mut world).len() < 18);
    world.kill_client(worker.id);
    hire(&mut world, WEST);
    world.run_for(Duration::from_secs(8));
    assert_eq!(run(&mut world, EAST, async move |client| client.skip_entry("pay", first).await), Ok(true));
    assert_eq!(results(&mut world), "abcdefghijklmnopqr");
    let group = run(&mut world, WEST, async |client| client.describe_group("pay").await.unwrap());
    assert_eq!((group.lag_entries, group.skipped), (0, vec![]));
}

#[test]
fn a_reset_moves_live_members_and_fences_their_work() {
    let mut world = World::healthy(Shape::plain(2));
    order(&mut world, EAST, "abc");
    run(&mut world, EAST, async |client| {
        let mut member = join(&client).await;
        member.next().await.unwrap().unwrap();
        client.reset_group("pay", Start::End).await.unwrap();
        assert_eq!(member.commit_with([RESULTS], "late").await, Err(GroupError::Replaced));
        member.leave().await;
    });
    let workers = [EAST, EAST].map(|region| hire(&mut world, region));
    order(&mut world, WEST, "de");
    hire(&mut world, WEST);
    assert_eq!(results(&mut world), "de");

    let reset = async |client: Client| client.reset_group("pay", Start::Beginning).await;
    assert!(matches!(run(&mut world, WEST, reset), Err(GroupError::NotHome { .. })));
    world.pause_client(workers[0].id);
    run(&mut world, EAST, reset).unwrap();
    world.resume_client(workers[0].id);
    assert_eq!(results(&mut world), "abcddee");

    run(&mut world, WEST, async |client| client.move_group("pay", GroupMove::Here).await.unwrap());
    run(&mut world, WEST, reset).unwrap();
    assert_eq!(results(&mut world), "aabbccdddeee");
    let group = run(&mut world, EAST, async |client| client.describe_group("pay").await.unwrap());
    assert_eq!((group.lag_entries, group.repeated), (0, vec![]));
}

#[test]
fn a_description_has_each_shards_next_entry_from_each_region_and_every_members_host() {
    let mut world = World::healthy(Shape::plain(2));
    for region in [EAST, WEST, EAST, WEST] {
        order(&mut world, region, "abcdefg");
    }
    run(&mut world, EAST, async |client| {
        let (topic, mut member) = (client.topic("orders").await.unwrap(), join(&client).await);
        client.session().append_atomic(topic.shards(), "atomic").await.unwrap();
        for _ in 0..29 {
            member.next().await.unwrap().unwrap();
            member.commit().await.unwrap();
            let group = client.describe_group("pay").await.unwrap();
            let place: sennit::Bookmark = group.bookmark.parse().unwrap();
            for (shard, lag) in topic.shards().zip(&group.shards) {
                let left = read(&client, shard, Start::Bookmark(place.split([shard]).unwrap())).await;
                let first_of = |origin| Some(left.iter().find(|entry| entry.origin() == origin)?.stamp);
                let mut next = Vec::from_iter([EAST, WEST].into_iter().filter_map(first_of));
                next.sort_unstable();
                assert_eq!(lag.next, Vec::from_iter(next.iter().map(Stamp::to_string)));
                assert_eq!(lag.lag_entries, left.len() as u64);
            }
        }
        let _other = join(&client).await;
        let hosts = client.describe_group("pay").await.unwrap().members.into_iter().map(|member| member.host);
        assert_eq!(Vec::from_iter(hosts), vec![Some("simulated".into()); 2]);
    });
}
