//! Promise 13: a read from a time skips nothing, though the heads' clocks differ.

use std::time::{Duration, SystemTime};

use sennit::{Client, Entry, ReadError, Start, Until};
use sennit_sim::{Fate, Message, Process, Shape, World};
use sennit_wire::{Lane, Origin, ReadAnswer, Response, TimePeak};

const EAST: Origin = Origin(0);
const SECOND: Duration = Duration::from_secs(1);

fn run<T: 'static>(world: &mut World, process: &Process, task: impl AsyncFnOnce(Client) -> T + 'static) -> T {
    let client = process.client();
    world.block_on(process, async move { task(client).await })
}

async fn read(client: &Client, start: Start) -> Vec<Entry> {
    let (mut reader, mut entries) =
        (client.session().read([0], start, Until::End).await.unwrap(), Vec::new());
    while let Some(entry) = reader.next().await {
        entries.push(entry.unwrap());
    }
    entries
}

fn assert_nothing_is_skipped(skew_ms: i64) {
    assert_nothing_is_skipped_in(Shape::of(&[3], 1, 1), skew_ms);
}

/// No clock steps back while its node leads: the next head's is simply slower. A bisection goes wrong only if a probe lands
/// among the slow records, so the failover is not at the very middle.
///
/// A head distrusts a clock that is far ahead of most others, so all are fast until the failover.
fn after_a_failover(shape: Shape, skew_ms: i64) -> (World, Process) {
    after_a_failover_from(shape, skew_ms, 3)
}

/// The clocks of so many replicas are fast, from the head on. The followers' are set right as it fails.
fn after_a_failover_from(shape: Shape, skew_ms: i64, fast: usize) -> (World, Process) {
    let mut world = World::healthy(shape);
    let replicas = world.replicas(EAST, Lane(0));
    // They are made equal by steps forward. A step back would leave a peak, and no search would bisect at all.
    let walls_ms = Vec::from_iter(replicas.iter().map(|node| world.server(*node).unwrap().report().wall_ms));
    for (node, wall_ms) in replicas.iter().zip(&walls_ms) {
        world.jump_wall_clock(*node, (walls_ms.iter().max().unwrap() - wall_ms) as i64);
    }
    replicas[..fast].iter().for_each(|node| world.jump_wall_clock(*node, skew_ms));
    world.run_for(SECOND);
    let process = world.new_process(EAST);
    for number in 0..100 {
        if number == 40 {
            let wall_ms = |world: &World, node| world.server(node).unwrap().report().wall_ms as i64;
            let before = wall_ms(&world, replicas[0]);
            world.crash(replicas[0]);
            replicas[1..fast].iter().for_each(|node| world.jump_wall_clock(*node, -skew_ms));
            world.run_for(SECOND / 10);
            assert!(before - wall_ms(&world, replicas[1]) > skew_ms / 2, "the clocks do not differ");
        }
        run(&mut world, &process, async |client| client.session().append(0, "entry").await.unwrap());
        world.run_for(SECOND / 10);
    }
    (world, process)
}

async fn check_every_time(client: Client) {
    let (all, mut skipped) = (read(&client, Start::Beginning).await, Vec::new());
    for time in all.iter().map(Entry::time) {
        let got = read(&client, Start::Time(time)).await;
        skipped.push(all.iter().filter(|entry| entry.time() >= time && !got.contains(entry)).count());
    }
    assert!(skipped.iter().all(|count| *count == 0), "entries skipped, for each entry's time: {skipped:?}");
}

/// Returns the times of the entries.
fn assert_nothing_is_skipped_in(shape: Shape, skew_ms: i64) -> Vec<SystemTime> {
    let (mut world, process) = after_a_failover(shape, skew_ms);
    run(&mut world, &process, check_every_time);
    run(&mut world, &process, async |client| {
        read(&client, Start::Beginning).await.iter().map(Entry::time).collect()
    })
}

/// BUG-346.
#[test]
fn a_read_from_a_time_skips_nothing_after_a_failover_to_a_slower_clock() {
    [2000, 290_000].into_iter().for_each(assert_nothing_is_skipped);
}

#[test]
fn a_read_from_a_time_skips_nothing_after_a_failover_to_a_clock_that_is_an_hour_slower() {
    assert_nothing_is_skipped(3_600_000);
}

#[test]
fn entries_have_the_right_time_again_after_a_head_whose_clock_is_a_year_fast() {
    let times = assert_nothing_is_skipped_in(Shape::of(&[3], 1, 1), 365 * 86_400_000);
    assert!(times[99] + 364 * 86_400 * SECOND < times[0]);
}

/// Their times went back just so, and they have no peak. So each answer loses its peak on the way.
#[test]
fn a_read_from_a_time_skips_nothing_among_records_that_0_3_wrote() {
    let (mut world, process) = after_a_failover(Shape::of(&[3], 1, 1), 3_600_000);
    world.filter(|it| if it.response().is_some() { Fate::Hold } else { Fate::Deliver });
    let checked = world.spawn(&process, check_every_time(process.client()));
    while !checked.is_ready() {
        world.run_until("an answer", |world| checked.is_ready() || !world.held().is_empty());
        for mut held in world.take_held() {
            let Message::Response(_, response) = &mut held.message else { unreachable!() };
            if let Response::Read { answer: ReadAnswer::Page(page), .. } = response {
                page.through.peak = TimePeak::default();
            }
            world.deliver(held);
        }
    }
}

/// BUG-631.
#[test]
fn a_read_from_a_recent_time_works_once_a_year_fast_heads_entries_are_dropped() {
    assert_a_recent_time_is_read_after_year_fast_clocks(1);
}

/// Nothing in the region knew better.
#[test]
fn a_read_from_a_recent_time_works_after_all_clocks_were_a_year_fast() {
    assert_a_recent_time_is_read_after_year_fast_clocks(3);
}

fn assert_a_recent_time_is_read_after_year_fast_clocks(fast: usize) {
    let mut shape = Shape::of(&[3], 1, 1);
    shape.storage.retain_age = Some(20 * SECOND);
    let (mut world, process) = after_a_failover_from(shape, 365 * 86_400_000, fast);
    for _ in 0..60 {
        run(&mut world, &process, async |client| client.session().append(0, "entry").await.unwrap());
        world.run_for(SECOND);
    }
    run(&mut world, &process, async |client| {
        let last = read(&client, Start::Last(1)).await.remove(0);
        let opened = client.session().read([0], Start::Time(last.time()), Until::End).await;
        assert_eq!(opened.expect("a read from the newest entry's time").next().await, Some(Ok(last)));
    });
}

/// BUG-631. The dropped entries are only an hour after the time that is asked for, whatever the reader's clock says.
#[test]
fn a_reader_whose_own_clock_is_a_year_slow_is_still_told_of_dropped_entries() {
    let mut shape = Shape::of(&[3], 1, 1);
    shape.storage.retain_age = Some(20 * SECOND);
    let (mut world, process) = after_a_failover_from(shape, 3_600_000, 3);
    for _ in 0..60 {
        run(&mut world, &process, async |client| client.session().append(0, "entry").await.unwrap());
        world.run_for(SECOND);
    }
    let slow = world.new_process_behind(EAST, 365 * 86_400 * SECOND);
    run(&mut world, &slow, async |client| {
        let last = read(&client, Start::Last(1)).await.remove(0);
        let opened = client.session().read([0], Start::Time(last.time()), Until::End).await;
        assert!(matches!(opened.err(), Some(ReadError::Trimmed { .. })), "it skipped them");
    });
}
