//! Groups that are consumed with a handler (promise 14, BUG-4122).

use std::time::Duration;

use futures::FutureExt;
use sennit::{Client, Entry, GroupError, GroupOptions, Member, Output, Start, Until};
use sennit_sim::{Party, Process, Shape, World};
use sennit_wire::{Origin, Response};

const FAILURE: GroupError = GroupError::BadName;

/// A member of a group that has the orders `a` to `e`.
fn start() -> (World, Process, Member) {
    let mut shape = Shape::plain(1);
    shape.client.timeout = Duration::from_secs(1);
    let mut world = World::healthy(shape);
    let process = world.new_process(Origin(0));
    let session = process.client().session();
    let member = world.block_on(&process, async move {
        let orders = session.client().create_topic("orders", 1).await.unwrap();
        session.client().create_topic("results", 1).await.unwrap();
        for order in ["a", "b", "c", "d", "e"] {
            session.append(&orders, order).await.unwrap();
        }
        let options = GroupOptions { until: Until::End, ..GroupOptions::default() };
        session.join_group("billing", &orders, options).await.unwrap()
    });
    (world, process, member)
}

/// Makes a result of each order, but fails on one.
async fn bill(client: &Client, member: &mut Member, failing: &str) -> Result<(), GroupError> {
    let results = client.topic("results").await?;
    let handler = async |order: Entry| match order.data == failing {
        true => Err(FAILURE),
        false => Ok(Some(Output::new([&results], order.data))),
    };
    member.process(handler).await
}

async fn results(client: &Client) -> String {
    let topic = client.topic("results").await.unwrap();
    let mut reader = client.session().read([&topic], Start::Beginning, Until::End).await.unwrap();
    let mut all = String::new();
    while let Some(result) = reader.next().await {
        all += str::from_utf8(&result.unwrap().data).unwrap();
    }
    all
}

#[test]
fn no_commit_covers_an_entry_whose_handler_failed() {
    let (mut world, process, mut member) = start();
    let client = process.client();
    world.block_on(&process, async move {
        assert_eq!(bill(&client, &mut member, "c").await, Err(FAILURE));
        assert_eq!(member.commit().await, Err(GroupError::Replaced));
        assert_eq!(member.next().await.unwrap().unwrap().data, "c");
        // That entry has had no handler either.
        assert_eq!(bill(&client, &mut member, "").await, Ok(()));
        assert_eq!(results(&client).await, "abcde");
    });
}

#[test]
fn no_commit_covers_a_batch_whose_handler_was_dropped() {
    let (mut world, process, mut member) = start();
    let client = process.client();
    world.block_on(&process, async move {
        let (begun, has_begun) = futures::channel::oneshot::channel();
        let mut begun = Some(begun);
        let stuck = member.process_batches(2, async |_| {
            begun.take().unwrap().send(()).unwrap();
            std::future::pending::<Result<_, GroupError>>().await
        });
        drop(futures::future::select(stuck.boxed_local(), has_begun).await);
        assert_eq!(member.commit().await, Err(GroupError::Replaced));
        assert_eq!(bill(&client, &mut member, "").await, Ok(()));
        assert_eq!(results(&client).await, "abcde");
    });
}

#[test]
fn a_handler_has_each_result_stored_once_though_commits_go_unanswered() {
    let (mut world, process, mut member) = start();
    let (client, party) = (process.client(), Party::Client(process.id));
    world.drop_messages(move |it| it.to == party && matches!(it.response(), Some(Response::Receipt { .. })));
    let billed = world.spawn(&process, async move { bill(&client, &mut member, "").await });
    world.run_for(Duration::from_secs(4));
    assert_eq!(billed.take(), None);
    world.clear_filter();
    world.run_for(Duration::from_secs(15));
    assert_eq!(billed.take(), Some(Ok(())));
    let client = process.client();
    assert_eq!(world.block_on(&process, async move { results(&client).await }), "abcde");
}

#[test]
fn an_output_that_can_never_be_stored_ends_the_call_and_commits_nothing() {
    let (mut world, process, mut member) = start();
    let client = process.client();
    world.block_on(&process, async move {
        let (topic, bytes) = (client.topic("results").await.unwrap(), client.max_entry_bytes() as usize + 1);
        let too_large = async |_| Ok::<_, GroupError>(Some(Output::new([&topic], vec![0; bytes])));
        assert!(!member.process(too_large).await.unwrap_err().is_retryable());
        assert_eq!(bill(&client, &mut member, "").await, Ok(()));
        assert_eq!(results(&client).await, "abcde");
    });
}

/// This only has to compile.
fn _a_worker_can_be_spawned(mut member: Member, results: sennit::Topic) -> impl Future + Send {
    async move {
        member
            .process(async move |order| Ok::<_, GroupError>(Some(Output::new([&results], order.data))))
            .await
    }
}
