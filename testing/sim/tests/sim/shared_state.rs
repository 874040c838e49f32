//! Many tasks update one replica of a state machine at once.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::task::Poll;
use std::time::Duration;

use sennit::{Entry, Functions, SharedStateMachine, StateMachine, StateOptions};
use sennit_sim::{Process, Shape, World};
use sennit_wire::{Origin, Response};

type Counts = [u8; 32];

fn open(world: &mut World) -> (Process, SharedStateMachine<Counts>) {
    let process = world.new_process(Origin(0));
    let client = process.client();
    let apply = |counts: &mut Counts, entry: &Entry| {
        let count = &mut counts[usize::from(entry.key().unwrap()[0])];
        assert_eq!(entry.data[0], *count, "an update was made from an old state");
        *count += 1;
    };
    let machine = world.block_on(&process, async move {
        let topic = client.create_topic("counts", 4).await.unwrap();
        client
            .session()
            .state_machine("counts", &topic, [0; 32], apply, StateOptions::default())
            .await
            .unwrap()
    });
    (process, machine.into_shared())
}

/// Each replica raises every count so many times, with a task for each update.
fn count_all(
    world: &mut World,
    replicas: &[(Process, SharedStateMachine<Counts>)],
    times: usize,
    meanwhile: fn(&mut World),
) {
    let mut tasks = Vec::new();
    for (process, machine) in replicas {
        for key in Vec::from_iter(0..32u8).repeat(times) {
            let (machine, decide) =
                (machine.clone(), move |counts: &Counts| Ok::<_, ()>([counts[usize::from(key)]]));
            tasks.push(
                world.spawn(process, async move { machine.update([[key]], decide).await.unwrap().unwrap() }),
            );
        }
    }
    meanwhile(world);
    world.run_until("the updates to end", |_| tasks.iter().all(|task| task.is_ready()));
    for (process, machine) in replicas {
        let machine = machine.clone();
        let counts =
            world.block_on(process, async move { machine.catch_up(|counts| *counts).await.unwrap() });
        assert_eq!(counts, [(times * replicas.len()) as u8; 32]);
    }
}

#[test]
fn updates_of_different_keys_run_together_and_a_follower_holds_none_up() {
    let mut world = World::healthy(Shape::plain(1));
    let (process, machine) = open(&mut world);
    let (began, alone) = (world.now(), machine.clone());
    world.block_on(&process, async move { alone.catch_up(|_| ()).await.unwrap() });
    let (one_read, follower) = (world.now() - began, machine.clone());
    world.spawn(&process, async move { while follower.follow().await.is_ok() {} });
    let (began, client) = (world.now(), process.client());
    world.block_on(&process, async move { client.session().append(0, "").await.unwrap() });
    let (one_update, began) = (world.now() - began + 2 * one_read, world.now());
    count_all(&mut world, &[(process, machine)], 1, |_| {});
    assert!(
        world.now() - began < 16 * one_update,
        "{:?}, where one takes {one_update:?}",
        world.now() - began
    );
}

#[test]
fn each_update_lands_once_though_its_receipt_is_lost_and_another_task_applies_it() {
    let mut world = World::healthy(Shape::plain(1));
    let replicas = [open(&mut world), open(&mut world)];
    for (process, machine) in &replicas {
        let follower = machine.clone();
        world.spawn(process, async move { while follower.follow().await.is_ok() {} });
    }
    world.drop_messages(|message| matches!(message.response(), Some(Response::Receipt { .. })));
    count_all(&mut world, &replicas, 2, |world| {
        world.run_for(sennit::Tuning::default().timeout + Duration::from_secs(1));
        world.clear_filter();
    });
}

/// BUG-2180.
#[test]
fn a_slow_task_is_not_shown_a_state_that_another_has_half_restored() {
    let mut world = World::healthy(Shape::plain(1));
    let process = world.new_process(Origin(0));
    let (session, applied) = (process.client().session(), Arc::new(AtomicU32::new(0)));
    let calls = applied.clone();
    let functions = Functions {
        apply: Box::new(move |count: &mut u8, _| {
            *count += 1;
            if calls.fetch_add(1, SeqCst) == 100 { Err("it fails once".into()) } else { Ok(()) }
        }),
        encode: Box::new(|count| Ok(vec![*count])),
        decode: Box::new(|bytes| Ok(bytes[0])),
    };
    let shown = world.block_on(&process, async move {
        let topic = session.client().create_topic("count", 1).await.unwrap();
        for _ in 0..100 {
            session.append(&topic, vec![0; 50_000]).await.unwrap();
        }
        let machine = StateMachine::open(&session, "count", &topic, 0, functions, StateOptions::default());
        let machine = machine.await.unwrap().into_shared();
        let count = || machine.catch_up(|count| *count);

        // Another call makes the read that the slow one waits for.
        let (mut first, mut slow) = (pin!(count()), pin!(count()));
        assert!(futures::poll!(&mut first).is_pending() && futures::poll!(&mut slow).is_pending());
        first.await.unwrap();
        count().await.unwrap();

        session.append(&topic, "").await.unwrap();
        count().await.unwrap_err();
        let mut restoring = Box::pin(count());
        std::future::poll_fn(|context| {
            assert!(restoring.as_mut().poll(context).is_pending());
            if applied.load(SeqCst) > 101 { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
        drop(restoring);
        slow.await.unwrap()
    });
    assert!(shown >= 100, "100 entries were acknowledged before the call, and it showed {shown}");
}

/// BUG-3007. A call may wait for the read that was under way, and then for one that began after it.
#[test]
fn in_an_outage_the_callers_of_one_replica_fail_together() {
    let mut world = World::healthy(Shape::plain(1));
    let (process, machine) = open(&mut world);
    world.drop_messages(|message| message.response().is_some());
    let mut tasks = Vec::new();
    for _ in 0..20 {
        let (reader, writer) = (machine.clone(), machine.clone());
        tasks.push(world.spawn(&process, async move { reader.catch_up(|_| ()).await.unwrap_err() }));
        let update = async move { writer.update([[0]], |it| Ok::<_, ()>([it[0]])).await.unwrap_err() };
        tasks.push(world.spawn(&process, update));
    }
    world.run_for(3 * sennit::Tuning::default().timeout);
    for task in tasks {
        let error = task.take().expect("a call is still waiting");
        assert!(error.is_retryable() && !error.is_unknown(), "{error}");
    }
    world.clear_filter();
    count_all(&mut world, &[(process, machine)], 1, |_| {});
}
