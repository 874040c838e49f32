//! Nodes return with empty, old, torn and rotten disks, and are repaired while the load goes on.
//!
//! With three nodes, each holds every lane. So a repair is proved by then wiping the other two.

use sennit::{ReadError, Start, Until};
use sennit_lab::cluster::Fault;
use sennit_wire::Lane;

use crate::rig::{Begin, EAST, Rig, all_shards, patiently, until};

async fn three_nodes() -> Rig {
    Rig::one_region(|plan| {
        plan.nodes = 3;
        plan.set("storage", "segment_bytes", "1MiB");
    })
    .await
    .loaded()
    .await
}

async fn wipe_all_but(rig: &Rig, survivor: &str) {
    let others: Vec<_> = rig.nodes(EAST).into_iter().filter(|node| node != survivor).collect();
    others.iter().for_each(|node| rig.kill(node));
    others.iter().for_each(|node| rig.wipe(node));
    others.iter().for_each(|node| rig.restart(node));
    rig.progress().await;
    rig.until_whole(EAST).await;
}

async fn finish_by_relying_on(rig: Rig, node: &str) {
    rig.progress().await;
    rig.until_whole(EAST).await;
    wipe_all_but(&rig, node).await;
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn any_one_replica_is_enough_to_rebuild_the_others() {
    let rig = three_nodes().await;
    for place in 0..3 {
        wipe_all_but(&rig, &rig.until_whole(EAST).await.replicas(Lane(0))[place]).await;
    }
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_disk_is_enough_even_if_its_process_died_too() {
    let rig = three_nodes().await;
    rig.cluster.stop();
    rig.restart("east-2");
    wipe_all_but(&rig, "east-2").await;
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_reader_that_outlives_every_disk_is_told_and_gets_nothing_of_the_next_history() {
    let mut rig = Rig::one_region(|plan| plan.nodes = 3).await;
    rig.client(EAST).session().append(0, "old").await.unwrap();
    let survivor = sennit::Client::connect(rig.options(EAST)).await.unwrap().session();
    let mut reader = survivor.read([0], Start::Oldest, Until::Forever).await.unwrap();
    reader.next().await.unwrap().unwrap();

    rig.destroy(EAST);
    rig.nodes(EAST).iter().for_each(|node| rig.restart(node));
    rig.shell.run("admin found --bucket none").await.succeeds();
    rig.join(EAST).await;
    let newcomer = rig.client(EAST).session();
    let writing = async { while newcomer.append(0, "new").await.is_ok() {} };
    tokio::select! {
        () = writing => panic!("an append failed"),
        next = patiently("the reader", reader.next()) => assert_eq!(next, Some(Err(ReadError::MadeAnew))),
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn an_old_copy_of_a_disk_is_brought_up_to_date() {
    let rig = three_nodes().await;
    let head = rig.until_whole(EAST).await.replicas(Lane(0)).remove(0);
    rig.apply(Fault::SaveDisk { node: head.clone() });
    rig.progress().await;
    rig.apply(Fault::RestoreDisk { node: head.clone() });
    rig.restart(&head);
    finish_by_relying_on(rig, &head).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_old_disk_and_an_empty_one_wait_for_the_disk_that_knows_better() {
    let rig = three_nodes().await;
    rig.apply(Fault::SaveDisk { node: "east-1".into() });
    rig.progress().await;
    let east_3 = rig.until_whole(EAST).await.report("east-3").unwrap().node;
    rig.cluster.stop();
    rig.apply(Fault::RestoreDisk { node: "east-1".into() });
    rig.wipe("east-2");
    rig.restart("east-1");
    rig.restart("east-2");
    rig.until(EAST, "the two to wait for east-3", |view| {
        view.reports().filter(|report| report.controller.awaited == [east_3]).count() == 2
    })
    .await;
    rig.shell.run("status").await.fails(1, "");
    rig.restart("east-3");
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn a_torn_tail_is_filled_in_again() {
    let rig = three_nodes().await;
    for bytes in [1, 700, 30_000] {
        rig.apply(Fault::Tear { node: "east-1".into(), bytes });
        rig.restart("east-1");
        rig.progress().await;
        rig.until_whole(EAST).await;
    }
    finish_by_relying_on(rig, "east-1").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn a_disk_that_rotted_while_its_node_was_down_is_repaired() {
    // The whole log fits in the one segment that a node reads as it starts, so all damage is found.
    let rig = Rig::one_region(|plan| plan.nodes = 3).await.loaded().await;
    rig.kill("east-1");
    rig.apply(Fault::Corrupt { node: "east-1".into(), bytes: 20, seed: 1 });
    rig.restart("east-1");
    finish_by_relying_on(rig, "east-1").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rot_under_a_running_node_is_found_and_never_reaches_a_reader() {
    let rig = Rig::one_region(|plan| {
        plan.set("storage", "segment_bytes", "1MiB");
        plan.set("storage", "cache_bytes", "64KiB");
    });
    let rig = rig.await.loaded().await;
    rig.progress().await;
    let head = rig.until_whole(EAST).await.replicas(Lane(0)).remove(0);
    rig.apply(Fault::Corrupt { node: head.clone(), bytes: 200, seed: 2 });
    until("the damage to be found", async || {
        let fresh = rig.actor_with(EAST, rig.options(EAST)).await;
        fresh.replay(&all_shards(), Begin::Oldest).await.unwrap();
        rig.view(EAST).await.report(&head).is_some_and(|report| report.disk.damage_found > 0)
    })
    .await;
    rig.finish().await;
}
