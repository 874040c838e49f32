//! A named writer is told the truth about each number, or gets an error (BUG-1601, BUG-1602).

use std::collections::BTreeSet;
use std::time::Duration;

use sennit::{Client, Start, Undecided, Until};
use sennit_sim::{Shape, World};
use sennit_storage::MemoryDisk;
use sennit_wire::{AdminCommand, Lane, MAX_GAPS, Origin, Request, WRITER_WINDOW};

const EAST: Origin = Origin(0);
const CENTRAL: Origin = Origin(1);
const SECOND: Duration = Duration::from_secs(1);

/// In a process of its own, which then dies.
fn run<T: 'static>(world: &mut World, region: Origin, task: impl AsyncFnOnce(Client) -> T + 'static) -> T {
    let process = world.new_process(region);
    world.run_for(SECOND / 10);
    let client = process.client();
    let result = world.block_on(&process, async move { task(client).await });
    world.kill_client(process.id);
    result
}

async fn read(client: Client) -> Vec<String> {
    let mut reader = client.session().read(0..4, Start::Beginning, Until::End).await.unwrap();
    let mut all = Vec::new();
    while let Some(entry) = reader.next().await {
        all.push(String::from_utf8_lossy(&entry.unwrap().data).into_owned());
    }
    all
}

/// The recipe in the documentation of `Writer`, for so many invoices. Returns how many entries the log then has.
fn bill(world: &mut World, region: Origin, invoices: u64) -> Result<usize, Undecided> {
    run(world, region, async move |client| {
        let writer = client.writer("billing").await.unwrap();
        for number in 1..=invoices {
            if !writer.was_committed(number, [0])? {
                writer.append(number, [0], format!("invoice {number}")).await.unwrap();
            }
        }
        Ok(read(client).await.len())
    })
}

fn take_over(world: &mut World, region: Origin, through: u64) {
    run(world, region, async move |client| {
        assert_eq!(client.take_over_writer("billing", through).await.unwrap().next_number(), through + 1);
    });
}

fn settle(world: &mut World) {
    world.run_for(3 * SECOND);
    world.run_until("a healthy cluster", |world| world.status().healthy);
}

fn restore(world: &mut World) {
    let await_uploads = |world: &mut World| {
        world.run_for(SECOND);
        world.outwait(|world| {
            let status = world.status();
            let is_done = status.regions.iter().all(|it| it.bucket.as_ref().is_some_and(|it| it.lag_ms == 0));
            (!status.healthy || !is_done).then(|| status.to_string())
        })
    };
    await_uploads(world);
    assert!(world.restore_cluster(&world.bucket().clone(), EAST).unwrap().losses.is_empty());
    await_uploads(world);
}

#[test]
fn it_repeats_nothing_after_a_restore() {
    let mut shape = Shape::plain(1);
    (shape.storage.has_bucket, shape.tuning.upload_after) = (true, SECOND / 10);
    let mut world = World::healthy(shape);
    assert_eq!([bill(&mut world, EAST, 2), bill(&mut world, EAST, 2)], [Ok(2); 2]);
    for billed in [2, 3] {
        restore(&mut world);
        assert_eq!([(); 2].map(|()| bill(&mut world, EAST, billed)), [Err(Undecided::Restored); 2]);
        take_over(&mut world, EAST, billed);
        assert_eq!(bill(&mut world, EAST, billed + 1), Ok(billed as usize + 1));
    }
    let fresh = run(&mut world, EAST, async |it| it.writer("refunds").await.unwrap().was_committed(1, [0]));
    assert_eq!(fresh, Ok(false));
}

#[test]
fn it_repeats_nothing_in_another_region_or_back_in_its_first() {
    let mut world = World::healthy(Shape::plain(2));
    assert_eq!(bill(&mut world, EAST, 2), Ok(2));
    world.run_for(5 * SECOND);
    assert_eq!(bill(&mut world, CENTRAL, 2), Err(Undecided::OtherRegion));
    world.run_for(SECOND);
    assert_eq!(bill(&mut world, EAST, 3), Ok(3), "the mistake in central has not cost east the name");
    world.run_for(SECOND);

    world.isolate(EAST);
    assert_eq!(bill(&mut world, EAST, 3), Ok(3));
    assert_eq!(bill(&mut world, CENTRAL, 4), Err(Undecided::OtherRegion));
    take_over(&mut world, CENTRAL, 3);
    assert_eq!(bill(&mut world, CENTRAL, 4), Ok(4));
    world.mend_all();
    settle(&mut world);
    assert_eq!(bill(&mut world, EAST, 4), Err(Undecided::OtherRegion));
}

#[test]
fn a_name_that_is_new_in_a_split_can_append_but_is_denied_nothing_until_the_heal() {
    let mut world = World::healthy(Shape::plain(2));
    world.isolate(EAST);
    assert_eq!(bill(&mut world, EAST, 2), Err(Undecided::Unconfirmed));
    run(&mut world, EAST, async |it| it.writer("billing").await.unwrap().append(1, [0], "1").await.unwrap());
    world.mend_all();
    settle(&mut world);
    assert_eq!(bill(&mut world, EAST, 2), Ok(2));
}

#[test]
fn a_name_that_two_regions_open_in_a_split_belongs_to_neither() {
    let mut world = World::healthy(Shape::plain(2));
    world.isolate(EAST);
    assert_eq!([EAST, CENTRAL].map(|it| bill(&mut world, it, 2)), [Err(Undecided::Unconfirmed); 2]);
    world.mend_all();
    settle(&mut world);
    assert_eq!([EAST, CENTRAL].map(|it| bill(&mut world, it, 2)), [Err(Undecided::OtherRegion); 2]);
    take_over(&mut world, EAST, 0);
    assert_eq!(bill(&mut world, EAST, 2), Ok(2));
}

/// The second process goes on from `next_number`, past the number that the first lost.
#[test]
fn it_is_not_told_that_a_lost_append_was_committed() {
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
    world.clear_filter();
    assert_eq!([bill(&mut world, EAST, 1), bill(&mut world, EAST, 1)], [Ok(3); 2]);
    assert_eq!(run(&mut world, EAST, read), ["invoice 2", "invoice 3", "invoice 1"]);
}

/// Each process sends a random part of what is left, and dies with some of it in flight, or loses a node.
#[test]
fn every_answer_agrees_with_the_log_whatever_openings_skip_fill_and_lose() {
    let shards_of = |number: u64| {
        Vec::from_iter((0..1 + u32::from(number.is_multiple_of(5))).map(|it| (number as u32 / 2 + it) % 4))
    };
    for seed in 0..6 {
        let (mut world, mut random) = (World::healthy(Shape::plain(1)), fastrand::Rng::with_seed(seed));
        for round in 1..=12 {
            let (mut choice, lost) = (random.fork(), random.u64(1..15 * round));
            world.allow_unfired_faults();
            world.drop_messages(
                move |it| matches!(it.request(), Some(Request::Append(it)) if it.number % 3 == lost % 3),
            );
            run(&mut world, EAST, async move |client| {
                let writer = client.writer("billing").await.unwrap();
                let entries = read(client.clone()).await;
                let logged = BTreeSet::from_iter(entries.iter().map(|it| it.parse::<u64>().unwrap()));
                assert_eq!(logged.len(), entries.len(), "seed {seed}");
                assert!(round < 12 || logged.len() > 100, "seed {seed} appended only {}", logged.len());
                let skips = choice.u8(..3);
                for number in 1..15 * round {
                    let told = writer.was_committed(number, shards_of(number));
                    assert_eq!(told, Ok(logged.contains(&number)), "seed {seed}, number {number}");
                    if told == Ok(false) && choice.u8(..4) >= skips {
                        drop(writer.submit(number, shards_of(number), number.to_string()).await);
                    }
                }
                read(client).await;
            });
            if round % 4 == 0 {
                let node = random.choice(world.nodes_of(EAST)).unwrap();
                world.crash(node);
                world.start(node);
                settle(&mut world);
            }
        }
    }
}

#[test]
fn a_number_among_forgotten_gaps_is_an_error() {
    let mut world = World::healthy(Shape::plain(1));
    run(&mut world, EAST, async |client| {
        let (writer, last) = (client.writer("billing").await.unwrap(), 2 * MAX_GAPS as u64 + 11);
        for number in (1..last).step_by(2) {
            drop(writer.submit(number, [0], "").await);
        }
        writer.append(last, [0], "").await.unwrap();
        let writer = client.writer("billing").await.unwrap();
        let forgotten = |number| Err(Undecided::Forgotten(number));
        assert_eq!(
            [0, 1, 2, 9, 10, 11, 12, last, last + 1].map(|number| writer.was_committed(number, [0])),
            [
                Ok(false),
                Ok(true),
                forgotten(2),
                forgotten(9),
                forgotten(10),
                Ok(true),
                Ok(false),
                Ok(true),
                Ok(false)
            ]
        );
    });
}

#[test]
fn atomic_appends_that_are_no_longer_listed_are_known_up_to_the_first_that_was_skipped() {
    let mut world = World::healthy(Shape::plain(1));
    run(&mut world, EAST, async |client| {
        let writer = client.writer("billing").await.unwrap();
        for number in (1..=WRITER_WINDOW + 904).filter(|it| *it != 800) {
            let pending = writer.submit(number, [0, 1], "").await;
            if number % 50 == 0 {
                pending.await.unwrap();
            }
        }
        let writer = client.writer("billing").await.unwrap();
        let told = [1, 500, 800].map(|number| writer.was_committed(number, [0, 1]));
        assert_eq!(told, [Ok(true), Ok(true), Err(Undecided::Forgotten(800))]);
    });
}

/// A world in which no two lanes share a node.
fn world_of_separate_lanes() -> World {
    let mut world = World::healthy(Shape::of(&[12], 3, 4));
    world.run_for(30 * SECOND);
    world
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

/// BUG-1840. The lane that decided the append has forgotten it, and the other still has its entry.
#[test]
fn an_atomic_append_that_outlives_an_overrule_is_not_denied() {
    let told = [Lane(0), Lane(1)].map(|lost| {
        let mut world = world_of_separate_lanes();
        run(&mut world, EAST, async |it| {
            it.writer("billing").await.unwrap().append(1, [0, 1], "1").await.unwrap()
        });
        lose_and_overrule(&mut world, lost);
        let ask = |world: &mut World, name: &'static str, number| {
            run(world, EAST, async move |it| it.writer(name).await.unwrap().was_committed(number, [0, 1]))
        };
        run(&mut world, EAST, async move |it| {
            let survivor = 1 - u32::from(lost.0);
            let mut reader = it.session().read([survivor], Start::Beginning, Until::End).await.unwrap();
            reader.next().await.unwrap().unwrap();
        });
        let told = ask(&mut world, "billing", 1);
        assert_ne!(told, Ok(false));
        assert_eq!(ask(&mut world, "billing", 1), told);
        take_over(&mut world, EAST, 1);
        assert_eq!([ask(&mut world, "billing", 2), ask(&mut world, "refunds", 1)], [Ok(false); 2]);
        told
    });
    // BUG-3780: nor is it affirmed, since one of its shards lacks it.
    assert_eq!(told, [Err(Undecided::Restored); 2]);
}

/// BUG-1840. Only the epoch lane knew who owns the name, and how far earlier owners had got.
#[test]
fn it_repeats_nothing_after_an_overrule_of_the_epoch_lane() {
    let mut world = world_of_separate_lanes();
    run(&mut world, EAST, async |it| it.session().append(0, "an earlier owner's invoice 1").await.unwrap());
    take_over(&mut world, EAST, 1);
    lose_and_overrule(&mut world, Lane(3));
    assert_eq!([(); 2].map(|()| bill(&mut world, EAST, 1)), [Err(Undecided::Restored); 2]);
    take_over(&mut world, EAST, 1);
    assert_eq!(bill(&mut world, EAST, 2), Ok(2));
}

/// BUG-1841. One of the lanes counts the name's openings, and has lost its count.
#[test]
fn it_opens_and_fences_its_earlier_opening_after_an_overrule() {
    for lost in 0..3 {
        let mut world = world_of_separate_lanes();
        let (process, shard) = (world.new_process(EAST), u32::from(lost + 1) % 3);
        let client = process.client();
        let earlier = world.block_on(&process, async move {
            drop(client.writer("billing").await.unwrap());
            client.writer("billing").await.unwrap()
        });
        lose_and_overrule(&mut world, Lane(lost));
        run(&mut world, EAST, async |it| drop(it.writer("billing").await.unwrap()));
        let late = world.block_on(&process, async move { earlier.append(1, [shard], "late").await });
        assert!(late.is_err(), "{late:?}");
    }
}

/// BUG-1843. The new region cannot know that the first has lost its names, unless that says so.
#[test]
fn it_repeats_nothing_in_a_region_that_is_added_after_its_name_was_lost() {
    let mut world = World::with_regions(1, Shape::of(&[12, 3], 3, 4), 1);
    world.run_for(30 * SECOND);
    assert_eq!(bill(&mut world, EAST, 2), Ok(2));
    lose_and_overrule(&mut world, Lane(3));
    assert_eq!(world.add_region(), CENTRAL);
    for node in world.nodes_of(EAST) {
        world.crash(node);
        world.start(node);
        world.run_for(3 * SECOND);
    }
    world.run_for(10 * SECOND);
    assert_eq!([(); 2].map(|()| bill(&mut world, CENTRAL, 2)), [Err(Undecided::Restored); 2]);
    take_over(&mut world, CENTRAL, 2);
    world.run_for(3 * SECOND);
    assert_eq!(bill(&mut world, CENTRAL, 3), Ok(3));
}
