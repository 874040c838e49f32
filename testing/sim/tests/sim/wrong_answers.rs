//! Scripts for wrong answers and stalls that had none. Each `new_` test shows a fault that 0.4.0 does not list.

use std::time::Duration;

use sennit::{Client, Start, Until};
use sennit_sim::{Death, Shape, World};
use sennit_storage::{MemoryBucket, MemoryDisk};
use sennit_wire::{AdminCommand, Lane, Origin, Request};

const EAST: Origin = Origin(0);
const CENTRAL: Origin = Origin(1);
const SECOND: Duration = Duration::from_secs(1);

fn with_bucket(mut shape: Shape, local_bytes: Option<u64>) -> Shape {
    (shape.storage.has_bucket, shape.storage.local_bytes) = (true, local_bytes);
    shape.tuning.upload_after = SECOND / 10;
    shape
}

/// In a process of its own.
fn run<T: 'static>(world: &mut World, region: Origin, task: impl AsyncFnOnce(Client) -> T + 'static) -> T {
    let process = world.new_process(region);
    world.run_for(SECOND / 10);
    let client = process.client();
    world.block_on(&process, async move { task(client).await })
}

async fn read(client: &Client, shard: u32) -> Result<Vec<String>, sennit::ReadError> {
    let (mut reader, mut all) = (client.session().read([shard], Start::Beginning, Until::End).await?, vec![]);
    while let Some(entry) = reader.next().await {
        all.push(String::from_utf8_lossy(&entry?.data).into_owned());
    }
    Ok(all)
}

fn await_uploads(world: &mut World) {
    world.outwait(|world| {
        let status = world.status();
        let is_done = status.regions.iter().all(|it| it.bucket.as_ref().is_some_and(|it| it.lag_ms == 0));
        (!status.healthy || !is_done).then(|| status.to_string())
    });
}

fn replace_contents(world: &mut World, contents: &MemoryBucket) {
    *world.bucket().objects() = contents.objects().clone();
}

/// The recipe in the documentation of `Writer`, word for word.
async fn bill(client: Client) -> Vec<String> {
    let writer = client.writer("billing").await.unwrap();
    for (number, (shard, invoice)) in (1..).zip([(0, "invoice 1"), (0, "invoice 2")]) {
        if writer.was_committed(number, [shard]) == Some(false) {
            writer.append(number, [shard], invoice).await.unwrap();
        }
    }
    read(&client, 0).await.unwrap()
}

#[test]
fn new_a_named_writer_repeats_nothing_after_a_restore() {
    let mut world = World::healthy(with_bucket(Shape::plain(1), None));
    let once = run(&mut world, EAST, bill);
    assert_eq!(run(&mut world, EAST, bill), once);
    await_uploads(&mut world);
    assert!(world.restore_cluster(&world.bucket().clone(), EAST).unwrap().losses.is_empty());
    await_uploads(&mut world);
    assert_eq!(run(&mut world, EAST, bill), once);
}

#[test]
fn new_a_named_writer_repeats_nothing_in_another_region() {
    let mut world = World::healthy(Shape::plain(2));
    let once = run(&mut world, EAST, bill);
    world.run_for(5 * SECOND);
    assert_eq!(run(&mut world, CENTRAL, bill), once);
}

/// The second process goes on from `next_number`. The third is told that an entry which is in no log was committed.
#[test]
fn new_a_named_writer_is_not_told_that_a_lost_append_was_committed() {
    let mut world = World::healthy(Shape::plain(1));
    world.drop_messages(|it| matches!(it.request(), Some(Request::Append(it)) if it.number == 1));
    run(&mut world, EAST, async |client| {
        let writer = client.writer("billing").await.unwrap();
        let _unanswered = writer.submit(1, [0], "invoice 1").await;
        writer.append(2, [1], "invoice 2").await.unwrap();
    });
    run(&mut world, EAST, async |client| {
        let writer = client.writer("billing").await.unwrap();
        writer.append(writer.next_number(), [0], "invoice 3").await.unwrap();
    });
    run(&mut world, EAST, async |client| {
        assert_eq!(read(&client, 0).await.unwrap(), ["invoice 3"]);
        assert_ne!(client.writer("billing").await.unwrap().was_committed(1, [0]), Some(true));
    });
}

fn lose_and_overrule(world: &mut World, lane: Lane) {
    let members = world.replicas(EAST, lane);
    world.roll_back(&Vec::from_iter(members.iter().map(|node| (*node, MemoryDisk::new()))));
    world.run_for(10 * SECOND);
    for _ in 0..40 {
        (0..4).for_each(|lane| world.order(EAST, AdminCommand::Overrule(Lane(lane))));
        world.run_for(SECOND / 5);
    }
}

/// The entry's own lane loses nothing. The lane that its key hashes to loses its disks.
#[test]
fn new_a_retry_under_a_dated_key_is_not_appended_again_after_an_overrule() {
    let mut world = World::healthy(Shape::of(&[9], 3, 3));
    world.run_for(30 * SECOND);
    let layout = world.shape().cluster.layout();
    let key = run(&mut world, EAST, async move |client| {
        let key = std::iter::repeat_with(|| client.new_key()).find(|it| it.lane(layout) == Lane(1)).unwrap();
        client.session().append_keyed(&key, [0], "pay 100").await.unwrap();
        key
    });
    lose_and_overrule(&mut world, Lane(1));
    run(&mut world, EAST, async move |client| {
        let retry = client.session().append_keyed(&key, [0], "pay 100").await;
        assert_eq!(read(&client, 0).await.unwrap(), ["pay 100"], "the retry gave {retry:?}");
    });
    run(&mut world, EAST, async move |client| {
        let key = std::iter::repeat_with(|| client.new_key()).find(|it| it.lane(layout) == Lane(1)).unwrap();
        client.session().append_keyed(&key, [0], "a new key").await.unwrap();
    });
}

/// BUG-493 with no old program. Both histories begin on a bucket that has no manifests.
#[test]
fn a_restore_mixes_no_histories_that_began_on_a_bucket_without_manifests() {
    fn append_to_two_lanes(world: &mut World) {
        let session = world.new_session(EAST);
        for _ in 0..5 {
            let append = world.append(session, &[0, 1]);
            world.await_append(append).unwrap();
        }
        world.kill_client(world.client_of(session));
        world.run_for(12 * SECOND);
    }
    let mut shape = Shape::plain(1);
    shape.tuning.upload_after = SECOND / 10;
    let mut world = World::healthy(shape);
    world.refuse_writes(Some("/manifests/"));
    world.change_settings(EAST, false, |it| it.bucket = Some("s3://new".into())).unwrap();
    world.run_for(3 * SECOND);
    let (disks, common) = (world.back_up_region(EAST), world.bucket().clone());
    world.refuse_writes(None);
    append_to_two_lanes(&mut world);
    let of_the_region = world.bucket().clone();

    world.roll_back(&disks);
    replace_contents(&mut world, &common);
    world.refuse_writes(Some("/0/manifests/"));
    world.run_for(15 * SECOND);
    append_to_two_lanes(&mut world);
    world.refuse_writes(None);
    let mixed = world.bucket().clone();
    of_the_region.objects().retain(|path, _| path.split('/').nth(1) == Some("0"));
    mixed.objects().extend(of_the_region.objects().clone());
    if world.restore_cluster(&mixed, EAST).is_ok() {
        await_uploads(&mut world);
        assert_eq!(world.replay(EAST, &[0]), world.replay(EAST, &[1]), "atomic entries were torn");
    }
}

/// BUG-332. A copy takes the bucket's place for a while, and then the original comes back.
#[test]
fn what_was_evicted_to_a_copy_is_never_skipped_and_can_be_put_back() {
    let mut world = World::healthy(with_bucket(Shape::plain(1), Some(0)));
    let session = world.new_session(EAST);
    world.append_in_turn(session, 0, 20);
    await_uploads(&mut world);
    world.run_for(SECOND);
    let original = world.bucket().clone();
    world.append_in_turn(session, 0, 200);
    world.run_for(60 * SECOND);
    let copy = world.bucket().clone();
    world.allow_losses();
    world.nodes_of(EAST).into_iter().for_each(|node| world.kill(node, Death::PowerLoss));
    replace_contents(&mut world, &original);
    world.nodes_of(EAST).into_iter().for_each(|node| world.start(node));
    world.run_for(15 * SECOND);
    assert!(world.status().to_string().contains("is an old copy"), "{}", world.status());
    assert!(run(&mut world, EAST, async |client| read(&client, 0).await).is_err());
    world.bucket().objects().extend(copy.objects().clone());
    await_uploads(&mut world);
    assert_eq!(run(&mut world, EAST, async |client| read(&client, 0).await).unwrap().len(), 220);
}

/// BUG-349. So a barrier between epochs would not order them.
#[test]
fn a_cause_and_its_effect_usually_share_an_epoch() {
    let mut world = World::healthy(Shape::plain(1));
    let shared = run(&mut world, EAST, async |client| {
        let (session, mut epochs) = (client.session(), Vec::new());
        for number in 0..1001 {
            epochs.push(session.append(number % 2, "link").await.unwrap().epoch());
        }
        epochs.windows(2).filter(|it| it[0] == it[1]).count()
    });
    println!("{shared} of 1000 effects are in their cause's epoch");
    assert!(shared > 500);
}
