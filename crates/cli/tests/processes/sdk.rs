//! The Rust SDK's own waits and errors.

use std::sync::mpsc;

use futures::future::join_all;
use sennit::{Client, NewEntry, ShardSet, Start, Until};
use tokio::sync::oneshot;

use crate::rig::{EAST, Rig, patiently};

async fn numbers(client: &Client, set: impl Into<ShardSet>) -> Vec<u64> {
    let mut reader = client.session().read([set], Start::Beginning, Until::End).await.unwrap();
    let mut all = Vec::new();
    while let Some(entry) = reader.next().await {
        all.push(str::from_utf8(&entry.unwrap().data).unwrap().parse().unwrap());
    }
    all
}

/// BUG-5901. They wait for a lookup, for room, for a raise and for the runtime's budget.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn appends_that_wait_keep_the_order_of_their_calls() {
    const COUNT: u64 = 600;
    let rig = Rig::one_region(|_| {}).await;
    let (admin, wanted) = (rig.client(EAST), Vec::from_iter(1..=COUNT));
    let client = Client::connect(rig.options(EAST).tune(|it| it.lane_bytes = 1000)).await.unwrap();
    let entry = |number: u64| NewEntry::new(number.to_string()).key("ann");

    let (topic, session) = (admin.create_topic("plain", 2).await.unwrap(), client.session());
    let appends = in_order((1..=COUNT).map(|number| session.append(&topic, entry(number))));
    let (outcomes, raised) = tokio::join!(appends, admin.resize_topic("plain", 8));
    assert!(outcomes.iter().all(Result::is_ok) && raised.is_ok());
    assert_eq!(numbers(admin, &topic).await, wanted);

    let (topic, writer) = (admin.create_topic("named", 2).await.unwrap(), client.writer("w").await.unwrap());
    let outcomes = in_order((1..=COUNT).map(|number| writer.append(number, [&topic], entry(number)))).await;
    assert_eq!(outcomes.into_iter().find_map(Result::err), None);
    assert_eq!(numbers(admin, &topic).await, wanted);
}

async fn in_order<F: Future>(calls: impl Iterator<Item = F>) -> Vec<F::Output> {
    patiently("the appends", join_all(calls)).await
}

/// BUG-5900.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_failed_repeat_of_a_keyed_batch_has_an_unknown_outcome() {
    let rig = Rig::one_region(|_| {}).await;
    let client = rig.client(EAST);
    let (topic, key) = (client.create_topic("payments", 1).await.unwrap(), client.new_key());
    let pay = async |key, entries| client.session().append_batch(key, [&topic], entries).await;
    pay(Some(&key), &["1", "2"]).await.unwrap();
    let reused = pay(Some(&key), &["1", "3"]).await.unwrap_err().cause;
    assert!(matches!(reused.refusal(), Some(sennit::Refusal::KeyReused(_))), "{reused}");
    client.delete_topic("payments").await.unwrap();
    let repeat = pay(Some(&key), &["1", "2"]).await.unwrap_err();
    assert!(!repeat.cause.is_definite() && !repeat.to_string().contains("not appended"), "{repeat}");
    assert!(pay(None, &["1", "2"]).await.unwrap_err().cause.is_definite());
}

/// BUG-5909. The client's runtime stands still through a raise and a split, and it hears of the split first.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn a_batch_is_cut_again_for_a_raise_that_its_client_hears_of_late() {
    let rig = Rig::one_region(|plan| plan.lanes = Some(2)).await;
    let (admin, options) = (rig.client(EAST), rig.options(EAST));
    let topic = admin.create_topic("orders", 2).await.unwrap();
    let ((ready, is_ready), (go, may_go)) = (oneshot::channel(), mpsc::channel());
    let program = async move {
        let client = Client::connect(options).await.unwrap();
        let topic = client.topic("orders").await.unwrap();
        ready.send(()).unwrap();
        may_go.recv().unwrap();
        while client.layout().lanes_in(EAST) == 2 {
            tokio::task::yield_now().await;
        }
        client.session().append_batch(None, [&topic], &["1", "2", "3", "4"]).await
    };
    let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let program = tokio::task::spawn_blocking(move || runtime().block_on(program));
    is_ready.await.unwrap();
    admin.resize_topic("orders", 8).await.unwrap();
    rig.shell.run("admin grow --lanes 3 --yes").await.succeeds();
    go.send(()).unwrap();
    patiently("the batch", program).await.unwrap().unwrap();
    let mut stored = numbers(admin, &topic).await;
    stored.sort_unstable();
    assert_eq!(stored, [1, 2, 3, 4]);
}
