//! Scripts for wrong answers and stalls that had none. Each `new_` test shows a fault that 0.4.0 does not list.

use std::time::Duration;

use sennit::{Client, Start, Until};
use sennit_sim::{Shape, World};
use sennit_wire::{Origin, Request};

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
