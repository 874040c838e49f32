//! Many tasks update one replica of a state machine at once.

use std::time::Duration;

use sennit::{Entry, SharedStateMachine, StateOptions};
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
