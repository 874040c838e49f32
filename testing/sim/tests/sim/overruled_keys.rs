//! Idempotency keys whose lane has lost its disks and been overruled (D5).

use std::time::Duration;

use sennit::{AppendKey, Client, KeyedError, Start, Until};
use sennit_sim::{Shape, World};
use sennit_storage::MemoryDisk;
use sennit_wire::{AdminCommand, Lane, Origin};

const EAST: Origin = Origin(0);
const KEYS_LANE: Lane = Lane(1);
const SECOND: Duration = Duration::from_secs(1);

fn run<T: 'static>(world: &mut World, task: impl AsyncFnOnce(Client) -> T + 'static) -> T {
    let process = world.new_process(EAST);
    world.run_for(SECOND / 10);
    let client = process.client();
    world.block_on(&process, async move { task(client).await })
}

/// Appends to shard 0 under a new key, which lives in another lane than the shard.
fn pay(world: &mut World) -> AppendKey {
    let layout = world.shape().cluster.layout();
    run(world, async move |client| {
        let key =
            std::iter::repeat_with(|| client.new_key()).find(|it| it.lane(layout) == KEYS_LANE).unwrap();
        client.session().append_keyed(&key, [0], "pay 100").await.unwrap();
        key
    })
}

fn lose_and_overrule(world: &mut World) {
    let members = world.replicas(EAST, KEYS_LANE);
    world.roll_back(&Vec::from_iter(members.iter().map(|node| (*node, MemoryDisk::new()))));
    world.run_for(10 * SECOND);
    for _ in 0..40 {
        (0..4).for_each(|lane| world.order(EAST, AdminCommand::Overrule(Lane(lane))));
        world.run_for(SECOND / 5);
    }
}

fn assert_a_retry_appends_nothing(world: &mut World, key: AppendKey) {
    run(world, async move |client| {
        let retry = client.session().append_keyed(&key, [0], "pay 100").await;
        let mut reader = client.session().read([0], Start::Beginning, Until::End).await.unwrap();
        reader.next().await.unwrap().unwrap();
        assert_eq!(reader.next().await, None, "the retry gave {retry:?}");
    });
    pay(world);
}

/// BUG-1603. The entry's own lane loses nothing.
#[test]
fn a_retry_under_a_dated_key_is_not_appended_again_after_an_overrule() {
    let mut world = World::healthy(Shape::of(&[9], 3, 3));
    world.run_for(30 * SECOND);
    let key = pay(&mut world);
    lose_and_overrule(&mut world);
    assert_a_retry_appends_nothing(&mut world, key);
}

/// BUG-1603. No lane that is up at the overrule has a clock as new as the key.
#[test]
fn nor_is_it_if_the_entrys_lane_was_down_at_the_overrule() {
    let mut world = World::healthy(Shape::of(&[12], 3, 6));
    world.run_for(30 * SECOND);
    world.drop_messages(|it| it.to_head().is_some());
    let layout = world.shape().cluster.layout();
    let key = run(&mut world, async move |client| {
        // An entry of the same lane, so that the key is dated by that lane's clock.
        let shard = layout.shards_of(Lane(0)).nth(1).unwrap();
        client.session().append(shard, "earlier").await.unwrap();
        std::iter::repeat_with(|| client.new_key()).find(|it| it.lane(layout) == KEYS_LANE).unwrap()
    });
    world.drop_messages(|it| it.to_head().is_some_and(|(lane, _)| lane > KEYS_LANE));
    run(&mut world, async move |client| client.session().append_keyed(&key, [0], "pay 100").await.unwrap());
    let holders = world.replicas(EAST, Lane(0));
    holders.iter().for_each(|node| world.pause(*node, 25 * SECOND));
    let members = world.replicas(EAST, KEYS_LANE);
    world.roll_back(&Vec::from_iter(members.iter().map(|node| (*node, MemoryDisk::new()))));
    world.clear_filter();
    for _ in 0..100 {
        world.order(EAST, AdminCommand::Overrule(KEYS_LANE));
        world.run_for(SECOND / 5);
    }
    assert_eq!(world.status().lanes[1].waiting, None, "{}", world.status());
    world.run_for(15 * SECOND);
    assert_a_retry_appends_nothing(&mut world, key);
}

fn retry(world: &mut World, key: AppendKey, shard: u32) -> Result<sennit_wire::Stamp, KeyedError> {
    run(world, async move |client| client.session().append_keyed(&key, [shard], "pay 100").await)
}

fn undated_keys(world: &World, lane: Lane) -> impl Iterator<Item = AppendKey> + use<> {
    let layout = world.shape().cluster.layout();
    (0..).map(|it: u32| AppendKey::undated(it.to_string())).filter(move |it| it.lane(layout) == lane)
}

/// BUG-3302.
#[test]
fn nor_is_one_under_an_undated_key_and_new_ones_are_taken_after_the_window() {
    let mut shape = Shape::of(&[9], 3, 3);
    shape.tuning.key_window = 60 * SECOND;
    let mut world = World::healthy(shape);
    world.run_for(30 * SECOND);
    let mut keys = undated_keys(&world, KEYS_LANE);
    let key = keys.next().unwrap();
    retry(&mut world, key, 0).unwrap();
    lose_and_overrule(&mut world);
    assert_a_retry_appends_nothing(&mut world, key);
    world.run_for(70 * SECOND);
    retry(&mut world, keys.next().unwrap(), 0).unwrap();
}

/// BUG-3302. The key's own lane loses nothing.
#[test]
fn a_retry_is_given_no_stamp_for_an_entry_that_an_overrule_has_lost() {
    let mut world = World::healthy(Shape::of(&[9], 3, 3));
    world.run_for(30 * SECOND);
    let mut keys = undated_keys(&world, Lane(0));
    let [lost, later] = [(); 2].map(|()| keys.next().unwrap());
    retry(&mut world, lost, 1).unwrap();
    lose_and_overrule(&mut world);
    assert!(retry(&mut world, lost, 1).unwrap_err().to_string().contains("too old"));
    let stamp = retry(&mut world, later, 1).unwrap();
    assert_eq!(retry(&mut world, later, 1), Ok(stamp));
}

/// BUG-3302. The retry's key has left the lane that lost its entry.
#[test]
fn nor_is_it_after_a_raise() {
    let mut world = World::healthy(Shape::of(&[9], 3, 3));
    world.run_for(30 * SECOND);
    let (layout, key) = (world.shape().cluster.layout(), undated_keys(&world, Lane(0)).next().unwrap());
    let credit = async move |client: &Client, account: &str| {
        let topic = client.topic("ledger").await.unwrap();
        client.session().append_keyed(&key, [topic.key(account)], "+20").await
    };
    let account = run(&mut world, async move |client| {
        let topic = client.create_topic("ledger", 4).await.unwrap();
        let lane = |name: &String, count| {
            layout.lane_of(topic.id().shard_for(name.as_bytes(), topic.key_hash(), count))
        };
        let mut names = (0..).map(|number: u32| number.to_string());
        let account = names.find(|it| lane(it, 4) == KEYS_LANE && lane(it, 8) != KEYS_LANE).unwrap();
        credit(&client, &account).await.unwrap();
        client.resize_topic("ledger", 8).await.unwrap();
        account
    });
    lose_and_overrule(&mut world);
    let retry = run(&mut world, async move |client| credit(&client, &account).await);
    assert!(retry.unwrap_err().to_string().contains("too old"));
}
