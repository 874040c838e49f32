//! What narrow tails and polls cost in wake-ups, messages and time, in three busy regions with 16 lanes.
//!
//! Each limit is a little above today's count. Run these with `--nocapture` to see the counts.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use sennit::{Start, Until};
use sennit_sim::{SessionId, Shape, World};
use sennit_wire::{Origin, Request, Response, Wire};

const EAST: Origin = Origin(0);
const SHARDS: u32 = 800;
const APPENDS_PER_S: u32 = 12_000;

struct Scene {
    world: World,
    writers: Vec<SessionId>,
    random: fastrand::Rng,
}

impl Scene {
    fn new() -> Self {
        let shape = Shape {
            disk_job: Duration::from_micros(300),
            clocks_agree: true,
            ..Shape::of(&[3, 3, 3], 16, SHARDS)
        };
        let mut world = World::healthy(shape);
        let writers = world.regions().repeat(8).into_iter().map(|region| world.new_session(region)).collect();
        world.run_for(Duration::from_secs(3));
        Self { world, writers, random: fastrand::Rng::with_seed(1) }
    }

    /// Makes one append, which is atomic one time in fifty, and runs until the next is due.
    fn step(&mut self) {
        let Self { world, writers, random } = self;
        let (session, shard) = (writers[random.usize(..writers.len())], random.u32(..SHARDS));
        let shards = [shard, (shard + 1) % SHARDS];
        world.append(session, if random.u32(..50) == 0 { &shards } else { &shards[..1] });
        world.run_for(Duration::from_secs(1) / APPENDS_PER_S);
    }

    fn append_for_ms(&mut self, ms: u32) {
        (0..APPENDS_PER_S * ms / 1000).for_each(|_| self.step());
    }
}

fn p50_and_p99(mut delays: Vec<Duration>) -> [Duration; 2] {
    delays.sort_unstable();
    [50, 99].map(|percent| delays[delays.len() * percent / 100])
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn a_narrow_tail_is_woken_less_than_twice_for_each_entry() {
    let mut scene = Scene::new();
    let (process, wakes, entries) =
        (scene.world.new_process(EAST), Rc::new(Cell::new(0)), Rc::new(Cell::new(0)));
    for shard in 0..100 {
        let (session, wakes, entries) = (process.client().session(), wakes.clone(), entries.clone());
        scene.world.spawn(&process, async move {
            let mut reader = session.read([shard], Start::End, Until::Forever).await.unwrap();
            let mut follow = pin!(async {
                while let Some(batch) = reader.next_batch().await {
                    entries.update(|count| count + batch.unwrap().len());
                }
            });
            poll_fn(|context| {
                wakes.update(|count| count + 1);
                follow.as_mut().poll(context)
            })
            .await
        });
    }
    scene.append_for_ms(500);
    let updates = scene.world.count_messages(|it| matches!(it.response(), Some(Response::Update(_))));
    let requests = scene.world.count_messages(|it| {
        matches!(it.request(), Some(Request::Read(_) | Request::Subscribe(_) | Request::AdvanceClock { .. }))
    });
    (_, _) = (wakes.take(), entries.take());
    scene.append_for_ms(1000);
    let counts = [wakes.get(), updates.count(), requests.count()].map(|count| count * 100 / entries.get());
    println!("wake-ups, updates and requests for a hundred entries: {counts:?}");
    assert!(counts.iter().zip([175, 55, 4]).all(|(count, limit)| *count <= limit), "{counts:?}");
}

/// For tails of so many shards, each with its own client: the bytes besides entries for each entry, and the updates and
/// requests for a hundred.
fn check_lone_tails(width: usize, limits: [usize; 3]) {
    let mut scene = Scene::new();
    let readers = Vec::from_iter((0..20).map(|_| {
        let (session, shards) =
            (scene.world.new_session(EAST), scene.random.choose_multiple(0..SHARDS, width));
        scene.world.read(session, &shards, Start::End, Until::Forever)
    }));
    scene.append_for_ms(1000);
    let delivered =
        |world: &World| readers.iter().map(|it| world.reading(*it).delivered.len()).sum::<usize>();
    let (before, bytes) = (delivered(&scene.world), Rc::new(Cell::new(0)));
    let sum = bytes.clone();
    let updates = scene.world.count_messages(move |it| {
        let Some(whole @ Response::Update(update)) = it.response() else { return false };
        sum.update(|bytes| bytes + whole.to_bytes().len() - update.bytes());
        true
    });
    let requests = scene.world.count_messages(|it| matches!(it.request(), Some(Request::Subscribe(_))));
    scene.append_for_ms(1000);
    let entries = delivered(&scene.world) - before;
    let counts = [bytes.get() / entries, updates.count() * 100 / entries, requests.count() * 100 / entries];
    println!("other bytes for an entry, and updates and requests for a hundred: {counts:?}");
    assert!(counts.iter().zip(limits).all(|(count, limit)| *count <= limit), "{counts:?}");
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn a_tail_of_many_streams_is_sent_little_of_the_quiet_ones() {
    check_lone_tails(6, [340, 310, 7]);
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn a_tail_with_few_entries_seldom_asks_for_their_watermarks() {
    check_lone_tails(2, [500, 600, 15]);
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn a_poll_takes_few_requests_and_little_time() {
    let mut scene = Scene::new();
    let session = scene.world.new_session(EAST);
    scene.append_for_ms(300);
    let first =
        Vec::from_iter((0..400).map(|shard| scene.world.read(session, &[shard], Start::End, Until::End)));
    scene.append_for_ms(1000);
    let client = sennit_sim::Party::Client(scene.world.client_of(session));
    let requests = scene.world.count_messages(move |it| it.from == client);
    let (mut running, mut delays, mut unbegun) = (Vec::new(), Vec::new(), first.iter());
    for step in 0.. {
        if let Some(reader) = (step % 7 == 0).then(|| unbegun.next()).flatten() {
            let bookmark = scene.world.saved_bookmark(*reader).unwrap();
            running.push((scene.world.resume_reading(session, &bookmark, Until::End), scene.world.now()));
        }
        scene.step();
        let ended = running.extract_if(.., |(poll, _)| scene.world.reading(*poll).ending.is_some());
        delays.extend(ended.map(|(_, began)| scene.world.now() - began));
        if delays.len() == first.len() {
            break;
        }
    }
    let ([p50, p99], requests) = (p50_and_p99(delays), requests.count() * 100 / first.len());
    println!("a hundred polls make {requests} requests, and take {p50:?} to {p99:?}");
    assert!(requests <= 780 && p99 <= Duration::from_millis(8), "{requests} requests, {p99:?}");
}
