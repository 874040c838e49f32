//! A region's retention and bucket, changed while it runs. The `kept` check holds every trim to the settings that
//! the region's true log had at the time.

use std::time::Duration;

use sennit_protocol::messages::{Message, SettingsMessage};
use sennit_sim::{AppendId, Death, Party, Shape, World};
use sennit_wire::{Lane, NodeId, Origin, RegionSettings, SettingsRefusal, Stream};

const EAST: Origin = Origin(0);
const CENTRAL: Origin = Origin(1);
const SECOND: Duration = Duration::from_secs(1);

fn append(world: &mut World, count: usize) -> Vec<AppendId> {
    let session = world.new_session(EAST);
    let appends = (0..count).map(|_| {
        let append = world.append(session, &[0]);
        world.await_append(append).unwrap();
        world.run_for(Duration::from_millis(20));
        append
    });
    appends.collect()
}

fn set_age(world: &mut World, age: Option<Duration>) {
    world.change_settings(EAST, false, |it| it.set_retain_age(age)).unwrap();
}

fn set_bucket(world: &mut World, url: Option<&str>, is_copied: bool) -> Result<(), SettingsRefusal> {
    world.change_settings(EAST, is_copied, |it| it.bucket = url.map(Into::into))
}

fn settings_of(world: &World, node: NodeId) -> RegionSettings {
    world.server(node).unwrap().report().settings
}

fn await_uploads(world: &mut World) {
    world.outwait(|world| {
        let status = world.status();
        let is_done = status.healthy && status.regions[0].bucket.as_ref().is_some_and(|it| it.lag_ms == 0);
        (!is_done).then(|| status.to_string())
    });
}

#[test]
fn retention_is_turned_on_and_off_in_one_region_while_it_runs() {
    let mut world = World::healthy(Shape { trims_shards: true, ..Shape::plain(2) });
    let early = append(&mut world, 10);
    set_age(&mut world, Some(SECOND));
    world.run_for(3 * SECOND);
    assert_eq!((world.replay(EAST, &[0]), world.replay(CENTRAL, &[0])), (vec![], early));

    set_age(&mut world, None);
    let late = append(&mut world, 10);
    world.run_for(3 * SECOND);
    assert_eq!(world.replay(EAST, &[0]), late);
    world.finish();
}

#[test]
fn retention_goes_on_once_every_disk_and_head_has_been_replaced() {
    let mut shape = Shape::plain(1);
    shape.storage.retain_age = Some(SECOND);
    let mut world = World::healthy(shape);
    let old = world.nodes_of(EAST);
    let added = world.add_node(EAST).unwrap();
    for node in old {
        world.await_health();
        world.wipe(node);
        world.start(node);
    }
    world.await_health();
    assert_eq!(settings_of(&world, added).retain_age(), Some(SECOND));
    append(&mut world, 10);
    world.run_for(3 * SECOND);
    assert_eq!(world.replay(EAST, &[0]), []);
    world.finish();
}

#[test]
fn a_longer_retention_keeps_what_a_split_has_held_back() {
    let mut shape = Shape::plain(2);
    shape.storage.retain_age = Some(SECOND);
    let mut world = World::healthy(shape);
    world.isolate(CENTRAL);
    let appends = append(&mut world, 10);
    world.run_for(3 * SECOND);
    set_age(&mut world, Some(3600 * SECOND));
    world.mend_all();
    world.await_health();
    world.run_for(3 * SECOND);
    assert_eq!(world.replay(EAST, &[0]), appends);
    world.finish();
}

#[test]
fn a_head_that_has_not_learned_the_settings_trims_nothing_and_status_names_it() {
    let mut world = World::healthy(Shape { trims_shards: true, ..Shape::plain(1) });
    let head = |lane| world.replicas(EAST, Lane(lane))[0];
    let shard = (0..3).find(|lane| head(*lane) != head(3)).unwrap();
    let (deaf, shard) = (head(shard), [shard.into()]);
    world.drop_messages(move |it| {
        it.to == Party::Node(deaf)
            && matches!(it.peer(), Some(Message::Settings(SettingsMessage::Committed(..))))
    });
    let session = world.new_session(EAST);
    let append = world.append(session, &shard);
    set_age(&mut world, Some(SECOND));
    world.run_for(3 * SECOND);
    assert_eq!(world.replay(EAST, &shard), [append]);
    assert_eq!(world.status().problems, [format!("east-{} has yet to hear of east's settings", deaf.0 + 1)]);

    world.clear_filter();
    world.run_for(3 * SECOND);
    assert_eq!(world.replay(EAST, &shard), []);
    world.finish();
}

#[test]
fn a_node_that_starts_alone_remembers_the_settings() {
    let mut world = World::healthy(Shape::plain(1));
    set_age(&mut world, Some(3600 * SECOND));
    world.run_for(SECOND);
    world.nodes_of(EAST).into_iter().for_each(|node| world.kill(node, Death::PowerLoss));
    // The second start finds them only in the checkpoint of the first.
    for _ in 0..2 {
        world.start(NodeId(1));
        world.run_for(SECOND);
        assert_eq!(settings_of(&world, NodeId(1)).retain_age(), Some(3600 * SECOND));
        world.kill(NodeId(1), Death::PowerLoss);
    }
}

#[test]
fn a_bucket_is_not_left_while_it_has_the_only_copy_of_anything() {
    let mut shape = Shape::plain(1);
    (shape.storage.has_bucket, shape.storage.local_bytes) = (true, Some(0));
    shape.tuning.upload_after = Duration::from_millis(100);
    let mut world = World::healthy(shape);
    let appends = append(&mut world, 200);
    let stream = Stream { lane: Lane(0), origin: EAST };
    world.run_until("the first record to be evicted", |world| {
        world.nodes_of(EAST).iter().all(|node| !world.server(*node).unwrap().store().holds(stream, 1..=1))
    });
    world.run_for(2 * SECOND);
    assert_eq!(set_bucket(&mut world, Some("s3://other"), false), Err(SettingsRefusal::BucketHasOnlyCopy));
    for is_copied in [false, true] {
        assert_eq!(set_bucket(&mut world, None, is_copied), Err(SettingsRefusal::BucketInUse));
    }
    assert_eq!(set_bucket(&mut world, Some("s3://other"), true), Ok(()));
    assert_eq!(world.replay(EAST, &[0]), appends);
    world.finish();
}

#[test]
fn a_bucket_is_added_to_a_running_region_and_replaced_while_the_disks_have_everything() {
    let mut shape = Shape::plain(1);
    shape.tuning.upload_after = Duration::from_millis(100);
    let mut world = World::healthy(shape);
    let appends = append(&mut world, 10);
    assert_eq!(set_bucket(&mut world, Some("relative"), false), Err(SettingsRefusal::BadBucket));
    assert_eq!(set_bucket(&mut world, Some("s3://first"), false), Ok(()));
    await_uploads(&mut world);

    world.crash(NodeId(2));
    world.run_for(5 * SECOND);
    assert_eq!(set_bucket(&mut world, Some("s3://second"), false), Err(SettingsRefusal::HistoryUnknown));
    world.start(NodeId(2));
    world.await_health();
    assert_eq!(set_bucket(&mut world, Some("s3://second"), false), Ok(()));

    set_age(&mut world, Some(3600 * SECOND));
    world.run_for(SECOND);
    await_uploads(&mut world);
    world.restore_cluster(&world.bucket().clone(), EAST).unwrap();
    world.outwait(|world| (!world.status().healthy).then(|| world.status().to_string()));
    assert_eq!(settings_of(&world, NodeId(0)).retain_age(), Some(3600 * SECOND));
    assert_eq!(world.replay(EAST, &[0]), appends);
}

#[test]
fn status_shows_a_regions_settings_while_its_epoch_lane_has_no_head() {
    let mut world = World::healthy(Shape::of(&[4], 1, 1));
    set_age(&mut world, Some(60 * SECOND));
    world.run_for(SECOND);
    world.crash(world.replicas(EAST, Lane(1))[0]);
    let settings = world.status().regions.remove(0).settings;
    assert_eq!(settings.and_then(|it| it.retain_age_ms), Some(60_000));
    world.finish();
}
