//! Runs, idempotent producers (D6) and barriers, as a gateway for Kafka's clients uses them.

use std::collections::BTreeMap;
use std::time::Duration;

use sennit::{Entry, ProducerId, RecordSequence, Refusal, Run, Start, Until};
use sennit_sim::{Party, Shape, World};
use sennit_wire::{Lane, Origin, Request, Response};

const EAST: Origin = Origin(0);
const SECOND: Duration = Duration::from_secs(1);
const LENGTH: u32 = 20;

fn numbered_run(number: u32) -> Run {
    let sequence = RecordSequence { producer: ProducerId(1), epoch: 0, first: number * LENGTH };
    let mut run = Run::new(0).sequenced(sequence);
    (0..LENGTH).for_each(|place| assert_eq!(run.push(&(sequence.first + place).to_le_bytes()), Ok(true)));
    run
}

fn replay(world: &mut World, region: Origin, shards: Vec<u32>) -> Vec<Entry> {
    let process = world.new_process(region);
    let session = process.client().session();
    world.block_on(&process, async move {
        let (mut reader, mut entries) =
            (session.read(shards, Start::Beginning, Until::End).await.unwrap(), Vec::new());
        while let Some(batch) = reader.next_batch().await {
            entries.extend(batch.unwrap());
        }
        entries
    })
}

#[test]
fn a_producers_runs_are_appended_once_and_in_order_whichever_client_retries_them() {
    retry_runs(0);
}

#[test]
fn a_runs_offset_includes_the_remote_entries_that_other_lanes_hold() {
    retry_runs(1);
}

/// Each window of five runs is given to two gateways that die or lose their head, and then to one that is waited for.
fn retry_runs(stagger: u16) {
    let mut shape = Shape::of(&[4, 3, 3], 2, 2);
    shape.cluster.stagger = stagger;
    let (mut world, mut offsets) = (World::healthy(shape), BTreeMap::new());
    let (mut repeats, mut counted, mut known) = (0, 0, 0);
    for round in 0..16 {
        for region in world.regions() {
            let process = world.new_process(region);
            let session = process.client().session();
            world.spawn(&process, async move {
                for _ in 0..if round % 2 == 0 { 60 } else { 2 } {
                    session.append_atomic([0, 1], "atomic").await.unwrap();
                }
            });
        }
        let gateways = [(); 3].map(|()| world.new_process(EAST));
        world.run_for(SECOND / 20);
        for (attempt, gateway) in gateways.iter().enumerate().skip(if round % 4 < 2 { 0 } else { 2 }) {
            let session = gateway.client().session();
            let answers = world.spawn(gateway, async move {
                let (mut pending, mut answers) = (Vec::new(), Vec::new());
                for number in 5 * round..5 * round + 5 {
                    pending.push((number, session.submit_run(numbered_run(number)).await));
                }
                for (number, pending) in pending {
                    let receipt = pending.await.unwrap();
                    answers.push((number, receipt, session.offset_of_run(&receipt).await.unwrap()));
                }
                answers
            });
            world.run_for(Duration::from_micros(300) * round);
            if attempt == 0 {
                world.kill_client(gateway.id);
            } else if attempt == 1 {
                let head = world.replicas(EAST, Lane(0))[0];
                world.crash(head);
                world.start(head);
            } else {
                world.run_until("the runs", |_| answers.is_ready());
                for (number, receipt, offset) in answers.take().unwrap() {
                    assert!(
                        receipt.known_offset().is_none_or(|known| Some(known) == offset),
                        "{receipt:?} is at {offset:?}"
                    );
                    repeats += u32::from(receipt.is_repeat);
                    known += u32::from(receipt.offset.is_some());
                    counted += u32::from(receipt.offset.is_none() && offset.is_some());
                    offsets.insert(number, (receipt.first.unwrap(), offset));
                }
            }
        }
        world.run_for(3 * SECOND);
    }
    assert!(repeats > 0 && known > 0 && counted > 0, "{repeats} {known} {counted}");

    let order = replay(&mut world, EAST, vec![0]);
    let numbers = order.iter().filter_map(|entry| Some(u32::from_le_bytes(entry.data[..].try_into().ok()?)));
    assert!(numbers.eq(0..80 * LENGTH));
    for (first, offset) in offsets.into_values() {
        let truth = order.iter().position(|entry| entry.stamp == first).unwrap();
        let is_unbroken = order[truth + LENGTH as usize - 1].stamp == first.plus(u64::from(LENGTH) - 1);
        assert_eq!(offset, is_unbroken.then_some(truth as u64));
    }

    let process = world.new_process(EAST);
    let session = process.client().session();
    world.block_on(&process, async move {
        let old = session.append_run(numbered_run(0)).await.unwrap();
        assert_eq!((old.is_repeat, session.offset_of_run(&old).await), (true, Ok(None)));
        let early = session.append_run(numbered_run(81)).await.unwrap_err();
        assert_eq!(early.refusal(), Some(Refusal::OutOfSequence { expected: 80 * LENGTH }));
    });
}

#[test]
fn a_full_table_forgets_a_producer_after_a_quarter_of_an_hour_and_not_when_a_clock_leaps() {
    let mut shape = Shape::of(&[1], 1, 1);
    shape.tuning.remembered_producers = 1;
    let mut world = World::healthy(shape);
    let process = world.new_process(EAST);
    let offer = |world: &mut World, producer| {
        let session = process.client().session();
        let run =
            numbered_run(0).sequenced(RecordSequence { producer: ProducerId(producer), epoch: 0, first: 0 });
        let outcome = world.block_on(&process, async move { session.append_run(run).await });
        outcome.map(|receipt| receipt.is_repeat).map_err(|error| error.refusal())
    };
    assert_eq!(offer(&mut world, 1), Ok(false));
    world.leap_clock(world.nodes_of(EAST)[0], 3600 * SECOND);
    world.run_for(880 * SECOND);
    assert_eq!(offer(&mut world, 2), Err(Some(Refusal::TooManyProducers)));
    assert!(world.status().warnings.iter().any(|it| it.contains("remembered_producers")));
    assert_eq!(offer(&mut world, 1), Ok(true));
    world.run_for(30 * SECOND);
    assert_eq!(offer(&mut world, 2), Ok(false));
}

#[test]
fn a_run_with_an_atomic_entry_inside_it_has_no_offset() {
    // Whether the two meet depends on the phases of the nodes' intervals.
    assert!((1..=8).any(breaks_a_run), "no run was broken");
}

fn breaks_a_run(seed: u64) -> bool {
    let mut world = World::new(Shape::of(&[3], 2, 2), seed);
    world.await_health();
    let process = world.new_process(EAST);
    for _ in 0..4 {
        let rival = world.new_process(EAST);
        let session = rival.client().session();
        world.spawn(&rival, async move {
            for _ in 0..40 {
                session.append_atomic([0, 1], "atomic").await.unwrap();
            }
        });
    }
    let session = process.client().session();
    let answers = world.block_on(&process, async move {
        let mut answers = Vec::new();
        for _ in 0..30 {
            let mut run = Run::new(0);
            (0..8000).for_each(|_| assert_eq!(run.push(&""), Ok(true)));
            let receipt = session.append_run(run).await.unwrap();
            answers.push((receipt.first.unwrap(), session.offset_of_run(&receipt).await.unwrap()));
        }
        answers
    });
    let order = replay(&mut world, EAST, vec![0]);
    for (first, offset) in &answers {
        let truth = order.partition_point(|entry| entry.stamp < *first);
        assert_eq!(*offset, (order[truth + 7999].stamp == first.plus(7999)).then_some(truth as u64));
    }
    answers.iter().any(|(_, offset)| offset.is_none())
}

/// Returns whether an effect on lane 1 came after its cause on lane 0, whose clock is ahead. They share no context.
fn effect_follows_cause(takes_barrier: bool, is_lane_silent: bool) -> bool {
    let mut world = World::healthy(Shape::of(&[3, 3], 2, 2));
    let [first, second] = [(); 2].map(|()| world.new_process(EAST));
    world.run_for(SECOND);
    // Nothing else tells the second client of the cause, or closes its epoch.
    world.drop_messages(move |it| {
        matches!(it.response(), Some(Response::Pong { .. }))
            || matches!(it.to_head(), Some((_, sennit_protocol::messages::HeadMessage::Progress(..))))
            || is_lane_silent
                && matches!(it.request(), Some(Request::End { lane: Lane(0), .. } | Request::Clocks { .. }))
    });
    let session = first.client().session();
    world.block_on(&first, async move {
        for _ in 0..6 {
            let mut run = Run::new(0);
            while run.push(&"").unwrap() {}
            drop(session.submit_run(run).await);
        }
        session.append(0, "cause").await.unwrap()
    });
    let (client, began) = (second.client(), world.now());
    world.block_on(&second, async move {
        if takes_barrier {
            client.barrier().await.unwrap();
        }
        client.session().append(1, "effect").await.unwrap()
    });
    assert!(world.now() - began < SECOND / 10);
    world.clear_filter();
    world.run_for(5 * SECOND);
    replay(&mut world, Origin(1), vec![0, 1]).pop().unwrap().data == "effect"
}

#[test]
fn a_barrier_puts_an_entry_after_all_that_other_clients_were_told() {
    assert!(!effect_follows_cause(false, false));
    assert!(effect_follows_cause(true, false));
}

#[test]
fn a_barrier_passes_a_silent_lane_by_a_new_epoch() {
    assert!(effect_follows_cause(true, true));
}

#[test]
fn a_barrier_does_not_trust_a_deposed_head() {
    let mut world = World::healthy(Shape::of(&[3], 1, 1));
    let [first, second] = [(); 2].map(|()| world.new_process(EAST));
    world.run_for(SECOND);
    // Only the second client can reach the old head, and it hears nothing of the failover.
    let (deposed, stale) = (Party::Node(world.replicas(EAST, Lane(0))[0]), Party::Client(second.id));
    world.drop_messages(move |it| {
        let has = |party| it.from == party || it.to == party;
        let is_news = matches!(it.response(), Some(Response::Pong { .. } | Response::Routes(_)));
        if has(stale) { is_news && !has(deposed) } else { has(deposed) }
    });
    let session = first.client().session();
    let cause = world.block_on(&first, async move { session.append(0, "cause").await.unwrap() });
    let is_stale = move |request: &Request| matches!(request, Request::Append(it) if it.after < cause);
    let early = world.count_messages(move |it| it.from == stale && it.request().is_some_and(is_stale));
    let client = second.client();
    let effect = world.spawn(&second, async move {
        client.barrier().await.unwrap();
        client.session().append(0, "effect").await.unwrap()
    });
    world.run_for(SECOND);
    world.clear_filter();
    world.run_for(5 * SECOND);
    assert!(effect.take().is_some_and(|stamp| stamp > cause));
    assert_eq!(early.count(), 0);
}

#[test]
fn callers_share_a_barrier_but_never_one_that_began_before_them() {
    let mut world = World::healthy(Shape::of(&[3], 2, 2));
    let process = world.new_process(EAST);
    world.run_for(SECOND);
    let asked =
        world.count_messages(|it| matches!(it.request(), Some(Request::End { .. } | Request::Clocks { .. })));
    let client = process.client();
    world.block_on(&process, async move {
        for barrier in Vec::from_iter((0..100).map(|_| client.barrier())) {
            barrier.await.unwrap();
        }
    });
    assert_eq!(asked.count(), 2 * 3, "each of two barriers asks each node once");
}

/// BUG-3632.
#[test]
fn after_each_restore_a_lane_takes_only_the_ids_that_gateways_now_issue() {
    let mut shape = Shape::plain(1);
    shape.tuning.upload_after = SECOND;
    let mut work = sennit_sim::Restores::new(shape, 2, 1);
    for restores in 1..=2 {
        work.run_in(EAST, async |session| session.append(1, "backed up").await.unwrap());
        work.world.run_for(10 * SECOND);
        work.restore(EAST);
        work.run_in(EAST, async move |session| {
            let produce = async |restores| {
                let sequence =
                    RecordSequence { producer: ProducerId(1).after_restores(restores), epoch: 0, first: 0 };
                let batch = sennit::ProducerBatch {
                    first: 0,
                    entries: LENGTH,
                    digest: 0,
                    last_entries: Some((0, 0)),
                };
                session.append_run(numbered_run(0).sequenced(sequence).part_of(batch)).await
            };
            assert_eq!(produce(restores - 1).await, Err(Refusal::ProducerPredatesRestore.into()));
            produce(session.client().topology().restores().unwrap()).await.unwrap();
        });
    }
}
