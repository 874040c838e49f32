//! Nothing that is on the disks waits for the bucket.

use std::time::{Duration, UNIX_EPOCH};

use sennit::{Client, RichEntry, Start, Topic, Until};
use sennit_sim::{BucketFault, Process, Shape, World};
use sennit_wire::{Lane, Origin, Stream};

const EAST: Origin = Origin(0);
const SECOND: Duration = Duration::from_secs(1);
const HANGING: BucketFault =
    BucketFault { delay: Duration::from_secs(3600), error_percent: 0, damage_percent: 0 };

pub fn run<T: 'static>(
    world: &mut World,
    process: &Process,
    task: impl AsyncFnOnce(Client) -> T + 'static,
) -> T {
    let client = process.client();
    world.block_on(process, async move { task(client).await })
}

/// Appends entries of 3,000 bytes that do not compress, one at a time. Each begins with the topic's name.
pub fn fill(world: &mut World, process: &Process, topic: &Topic, count: usize) {
    for _ in 0..count {
        let (topic, mut data) = (topic.clone(), vec![0; 3000]);
        fastrand::Rng::with_seed(world.now().0).fill(&mut data);
        data[..topic.name().len()].copy_from_slice(topic.name().as_bytes());
        run(world, process, async move |client| client.session().append(&topic, data).await.unwrap());
        world.run_for(SECOND / 50);
    }
}

pub fn count(world: &mut World, process: &Process, topic: &Topic, start: Start) -> usize {
    let topic = topic.clone();
    run(world, process, async move |client| {
        let (mut reader, mut count) = (client.session().read([&topic], start, Until::End).await.unwrap(), 0);
        while reader.next().await.transpose().unwrap().is_some() {
            count += 1;
        }
        count
    })
}

/// One lane, most of whose history is evicted.
pub fn evicted_world() -> (World, Process, Topic) {
    let mut shape = Shape::of(&[3], 1, 1);
    (shape.storage.has_bucket, shape.storage.local_bytes) = (true, Some(512 << 10));
    (shape.storage.compact_after, shape.storage.cache_bytes) = (Some(SECOND / 10), 0);
    shape.tuning.upload_after = SECOND / 10;
    let mut world = World::healthy(shape);
    let process = world.new_process(EAST);
    let old = run(&mut world, &process, async |client| client.create_topic("old", 1).await.unwrap());
    fill(&mut world, &process, &old, 600);
    (world, process, old)
}

fn hang_the_bucket(world: &mut World) {
    world.run_for(SECOND);
    let stream = Stream { lane: Lane(0), origin: EAST };
    for store in world.nodes_of(EAST).into_iter().map(|node| world.server(node).unwrap().store()) {
        assert!(store.first_held(stream).unwrap() > store.archived(stream) / 2, "too little is evicted");
    }
    world.set_bucket_fault(EAST, HANGING);
    world.allow_unfired_faults();
}

/// BUG-4342.
#[test]
fn a_young_topic_is_read_from_its_beginning_without_the_bucket() {
    let (mut world, process, _) = evicted_world();
    let young = run(&mut world, &process, async |client| client.create_topic("young", 1).await.unwrap());
    fill(&mut world, &process, &young, 20);
    hang_the_bucket(&mut world);
    assert_eq!(count(&mut world, &process, &young, Start::Beginning), 20);
}

/// BUG-3346. The lane's middle is evicted.
#[test]
fn a_read_from_a_recent_time_needs_no_bucket() {
    let (mut world, process, old) = evicted_world();
    let topic = old.clone();
    let time = run(&mut world, &process, async move |client| {
        let mut reader = client.session().read([&topic], Start::Last(20), Until::End).await.unwrap();
        reader.next().await.unwrap().unwrap().time()
    });
    hang_the_bucket(&mut world);
    assert_eq!(count(&mut world, &process, &old, Start::Time(time)), 20);
}

/// BUG-4342. The replays take every slot that the bucket has.
#[test]
fn a_bookmark_on_the_disks_does_not_queue_behind_replays_from_the_bucket() {
    let (mut world, _, _) = evicted_world();
    let session = world.new_session(EAST);
    let reader = world.read(session, &[0], Start::End, Until::End);
    world.run_until("the read to end", |world| world.reading(reader).ending.is_some());
    let appends = world.append_in_turn(session, 0, 5);
    hang_the_bucket(&mut world);
    for _ in 0..250 {
        let replayer = world.new_session(EAST);
        world.read(replayer, &[0], Start::Beginning, Until::End);
    }
    world.run_for(2 * SECOND);
    let (began, bookmark) = (world.now(), world.saved_bookmark(reader).unwrap());
    let reader = world.resume_reading(session, &bookmark, Until::End);
    world.run_until("the read to end", |world| world.reading(reader).ending.is_some());
    assert_eq!(world.reading(reader).delivered, appends);
    assert!(world.now() - began < SECOND / 10, "it took {:?}", world.now() - began);
}

/// BUG-4342.
#[test]
fn the_oldest_bookmark_on_the_disks_is_as_quick_beside_replays_as_alone() {
    let [idle, busy] = [0, 250].map(time_from_the_oldest_bookmark);
    println!("{busy:?} beside replays, and {idle:?} alone");
    assert!(
        busy < SECOND / 10 && busy <= idle * 3 / 2,
        "it took {busy:?} beside replays, and {idle:?} alone"
    );
}

/// Times a read from among the oldest records that every disk has, while so many replays wait for the bucket.
fn time_from_the_oldest_bookmark(replays: usize) -> Duration {
    let (mut world, process, old) = evicted_world();
    let (session, stream) = (world.new_session(EAST), Stream { lane: Lane(0), origin: EAST });
    let (mut bookmarks, mut appends) = (Vec::new(), Vec::new());
    for _ in 0..150 {
        let index = world.server(world.nodes_of(EAST)[0]).unwrap().store().tip(stream).position.index;
        let reader = world.read(session, &[0], Start::End, Until::End);
        world.run_until("the read to end", |world| world.reading(reader).ending.is_some());
        bookmarks.push((index, world.saved_bookmark(reader).unwrap()));
        appends.extend(world.append_in_turn(session, 0, 1));
        fill(&mut world, &process, &old, 2);
    }
    hang_the_bucket(&mut world);
    let first_held = |node| world.server(node).unwrap().store().first_held(stream).unwrap();
    let first = world.nodes_of(EAST).into_iter().map(first_held).max().unwrap();
    let place = bookmarks.iter().position(|(index, _)| *index > first).unwrap();
    for _ in 0..replays {
        let replayer = world.new_session(EAST);
        world.read(replayer, &[0], Start::Beginning, Until::End);
    }
    world.run_for(2 * SECOND);
    let began = world.now();
    let reader = world.resume_reading(session, &bookmarks[place].1, Until::End);
    world.run_until("the read to end", |world| world.reading(reader).ending.is_some());
    assert_eq!(world.reading(reader).delivered, appends[place..]);
    world.now() - began
}

/// BUG-4344.
#[test]
fn a_search_by_timestamp_begins_near_its_answer_and_never_after_it() {
    let (mut world, process, old) = evicted_world();
    let append = |world: &mut World, lead_ms: i64| {
        let topic = old.clone();
        run(world, &process, async move |client| {
            let session = client.session();
            session.append(&topic, "now").await.unwrap();
            let mut reader = session.read([&topic], Start::Last(1), Until::End).await.unwrap();
            let now = reader.next().await.unwrap().unwrap().time().duration_since(UNIX_EPOCH).unwrap();
            let timestamp_ms = now.as_millis() as i64 + lead_ms;
            let entry = RichEntry { timestamp_ms: Some(timestamp_ms), ..RichEntry::<&str>::default() };
            let stamp = session.append(&topic, entry).await.unwrap();
            (session.offset_of([&topic], stamp).await.unwrap().unwrap(), timestamp_ms as u64)
        })
    };
    let start_for = |world: &mut World, ms| {
        let sets = vec![(&old).into()];
        run(world, &process, async move |client| {
            client.session().offset_before_timestamp(sets, ms).await.unwrap().unwrap()
        })
    };
    for lead_ms in [0, 60_000] {
        let (offset, ms) = append(&mut world, lead_ms);
        // At first it is not in the bucket.
        for count in [0, 30] {
            fill(&mut world, &process, &old, count);
            let start = start_for(&mut world, ms);
            assert!((offset - 15..=offset).contains(&start), "it begins at {start}, for {offset}");
        }
    }
}
