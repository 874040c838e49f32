//! What readers and named writers remember stays true through a raise.

use sennit::{Client, NewEntry, Start, Topic, Until};
use sennit_sim::{Shape, World};
use sennit_wire::{Origin, Request, WRITER_WINDOW};

const EAST: Origin = Origin(0);

fn run<T: 'static>(world: &mut World, task: impl AsyncFnOnce(Client) -> T + 'static) -> T {
    let process = world.new_process(EAST);
    let client = process.client();
    let result = world.block_on(&process, async move { task(client).await });
    world.kill_client(process.id);
    result
}

/// BUG-3001.
#[test]
fn a_reader_that_is_resumed_before_a_raise_skips_nothing() {
    run(&mut World::healthy(Shape::of(&[3], 4, 4)), async |client| {
        let (topic, session) = (client.create_topic("orders", 2).await.unwrap(), client.session());
        let mut stamps = Vec::new();
        for number in 0..30 {
            if number % 10 == 9 {
                client.resize_topic("orders", 4 << (number / 10)).await.unwrap();
            }
            stamps.push(session.append(&topic, NewEntry::new("").key(number.to_string())).await.unwrap());
        }
        for every in [1, 4, 9] {
            let mut reader = session.read([&topic], Start::Beginning, Until::End).await.unwrap();
            let mut got = Vec::new();
            while let Some(entry) = reader.next().await {
                got.push(entry.unwrap().stamp);
                if got.len() % every == 0 {
                    reader.resume(Until::End);
                }
            }
            assert_eq!(got, stamps);
        }
    });
}

fn payment(topic: &Topic, number: u64) -> [sennit::TopicKey; 2] {
    ["from", "to"].map(|side| topic.key(format!("{side}-{number}")))
}

/// Appends these numbers, with a few in flight at a time.
async fn append_all<D: Into<sennit::ShardSet>>(
    writer: &sennit::Writer,
    numbers: std::ops::RangeInclusive<u64>,
    to: impl Fn(u64) -> [D; 2],
) {
    for number in numbers.clone() {
        let pending = writer.submit(number, to(number), "").await;
        if number % 200 == 0 || number == *numbers.end() {
            pending.await.unwrap();
        }
    }
}

/// BUG-3002. A payment is a plain append while its keys share a shard, and would be atomic after the raise.
#[test]
fn a_lost_append_to_two_keys_is_not_called_committed_after_a_raise() {
    const PAYMENTS: u64 = 20;
    let mut world = World::healthy(Shape::of(&[3], 3, 3));
    let topic = run(&mut world, async |client| client.create_topic("payments", 1).await.unwrap());
    let layout = world.cluster().layout();
    let lost = layout.lane_of(topic.id().shard(0));
    let stock = Vec::from_iter((0..3u32).filter(|shard| layout.lane_of((*shard).into()) != lost));
    world.drop_messages(move |it| matches!(it.request(), Some(Request::Append(it)) if it.lane == lost));
    run(&mut world, async move |client| {
        let (topic, writer) =
            (client.topic("payments").await.unwrap(), client.writer("clerk").await.unwrap());
        for number in 1..=PAYMENTS {
            drop(writer.submit(number, payment(&topic, number), "").await);
        }
        append_all(&writer, PAYMENTS + 1..=3 * WRITER_WINDOW, |_| [stock[0], stock[1]]).await;
    });
    world.clear_filter();
    run(&mut world, async |client| {
        let topic = client.resize_topic("payments", 16).await.unwrap();
        let writer = client.writer("clerk").await.unwrap();
        for number in 1..=PAYMENTS {
            assert_ne!(writer.was_committed(number, payment(&topic, number)), Ok(true), "{number}");
        }
    });
}

#[test]
fn old_appends_to_keys_that_once_shared_a_shard_are_known_to_be_committed() {
    run(&mut World::healthy(Shape::of(&[3], 2, 2)), async |client| {
        client.create_topic("payments", 1).await.unwrap();
        let topic = client.resize_topic("payments", 16).await.unwrap();
        let writer = client.writer("clerk").await.unwrap();
        append_all(&writer, 1..=3 * WRITER_WINDOW, |number| payment(&topic, number)).await;
        let writer = client.writer("clerk").await.unwrap();
        for number in 1..=100 {
            assert_eq!(writer.was_committed(number, payment(&topic, number)), Ok(true), "{number}");
        }
    });
}

/// BUG-3005. The writer has not heard of the raise, so each of its entries is placed again.
#[test]
fn a_writer_that_passes_over_numbers_goes_on_through_a_raise() {
    let mut world = World::healthy(Shape::of(&[3], 2, 2));
    world.allow_unfired_faults();
    world.drop_messages(|it| matches!(it.response(), Some(sennit_wire::Response::TopicNews { .. })));
    let process = world.new_process(EAST);
    let client = process.client();
    let (topic, writer) = world.block_on(&process, async move {
        (client.create_topic("lines", 1).await.unwrap(), client.writer("import").await.unwrap())
    });
    run(&mut world, async |client| client.resize_topic("lines", 8).await.unwrap());
    world.block_on(&process, async move {
        let mut in_flight = Vec::new();
        for number in (1..30).filter(|number| number % 10 != 0) {
            in_flight.push(writer.submit(number, [&topic], NewEntry::new("").key("alice")).await);
        }
        for pending in in_flight {
            pending.await.unwrap();
        }
    });
}
