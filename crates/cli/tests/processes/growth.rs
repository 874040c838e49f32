//! A cluster gains nodes, lanes and regions while it is under load, and no running node restarts.

use std::time::Duration;

use sennit::Status;
use sennit_lab::cluster::Fault;
use sennit_wire::Origin;

use crate::rig::{CENTRAL, EAST, Rig, View, all_shards, until};

async fn two_small_regions() -> Rig {
    let rig = Rig::three_regions(|plan| {
        plan.regions.truncate(2);
        (plan.nodes, plan.lanes) = (3, Some(3));
    });
    rig.await.loaded().await
}

async fn process_ids(rig: &Rig) -> Vec<u64> {
    let views = [rig.view(EAST).await, rig.view(CENTRAL).await];
    views.iter().flat_map(View::reports).map(|report| report.pid.into()).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn grow_asks_first_never_shrinks_and_may_be_repeated() {
    let rig = two_small_regions().await;
    let before = process_ids(&rig).await;
    rig.shell.run("admin grow --lanes 300 --yes").await.fails(2, "256 lanes at most");
    rig.shell.run("admin grow --lanes 5").await.fails(2, "6 would be even");
    for _ in 0..2 {
        rig.shell.run("admin grow --lanes 6 --yes").await.succeeds();
    }
    rig.shell.run("admin grow --lanes 5 --yes").await.fails(2, "lanes never merge");
    rig.flows(EAST, CENTRAL).await;
    rig.shell.run("status --wait 50").await.succeeds();
    assert_eq!(process_ids(&rig).await, before);
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn a_region_is_added_under_load() {
    let mut rig = two_small_regions().await;
    let before = process_ids(&rig).await;
    rig.apply(Fault::AddRegion { region: "south".into() });
    rig.shell.run("admin found").await.succeeds();
    let south = Origin(2);
    rig.join(south).await;
    rig.load(south, all_shards(), rig.options(south)).await;
    for (from, to) in [(EAST, south), (south, EAST), (south, CENTRAL)] {
        rig.flows(from, to).await;
    }
    rig.shell.run("status --wait 50").await.succeeds();
    assert_eq!(process_ids(&rig).await, before);
    rig.finish().await;
}

/// BUG-4446.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn grow_waits_for_a_controller() {
    let rig = Rig::one_region(|plan| (plan.nodes, plan.lanes) = (3, Some(3))).await;
    let down = &rig.nodes(EAST)[1..];
    down.iter().for_each(|node| rig.kill(node));
    until("the region to have no controller", async || {
        Status::gather(std::slice::from_ref(rig.client(EAST))).await.regions[0].leader.is_none()
    })
    .await;
    let mut grow = rig.shell.spawn("admin grow --lanes 6 --yes");
    let early = tokio::time::timeout(Duration::from_secs(8), grow.status()).await;
    assert!(early.is_err(), "it ended with {early:?}");
    down.iter().for_each(|node| rig.restart(node));
    assert_eq!(grow.status().await, Some(0));
    rig.finish().await;
}
