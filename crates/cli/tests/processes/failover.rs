//! Processes die and freeze under load, and nothing that was acknowledged is lost, doubled or moved.

use std::time::Duration;

use sennit::Until;
use sennit_lab::cluster::Fault;
use sennit_lab::links::{Bandwidth, Endpoint, Network};
use sennit_wire::Lane;

use crate::rig::{Begin, EAST, EPOCH_LANE, Rig, View, all_shards, patiently};

async fn survives_the_death_of(lane: Lane, place: usize) {
    let rig = Rig::one_region(|_| {}).await.loaded().await;
    let victim = &rig.until_whole(EAST).await.replicas(lane)[place];
    rig.kill(victim);
    rig.progress().await;
    rig.until_whole_without(EAST, victim).await;
    rig.restart(victim);
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_killed_head_is_replaced() {
    survives_the_death_of(Lane(0), 0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn a_killed_middle_replica_is_replaced() {
    survives_the_death_of(Lane(0), 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn a_killed_tail_is_replaced() {
    survives_the_death_of(Lane(0), 2).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn a_killed_head_of_the_epoch_lane_is_replaced() {
    survives_the_death_of(EPOCH_LANE, 0).await;
}

/// The rig shortens `repair_after`, and this is what users get.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn by_default_history_stays_readable_and_waits_for_a_dead_node_to_return() {
    let rig = Rig::one_region(|plan| {
        plan.node_config["tuning"].as_table_mut().unwrap().remove("repair_after").unwrap();
    });
    let rig = rig.await.loaded().await;
    let victim = &rig.until_whole(EAST).await.replicas(Lane(0))[0];
    let is_short = |view: &View| view.reports().all(|report| report.history.short_ranges > 0);
    rig.kill(victim);
    rig.until(EAST, "a failover", |view| !view.holds_a_replica(victim) && is_short(view)).await;
    rig.progress().await;
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert!(rig.view(EAST).await.reports().any(|report| report.history.short_ranges > 0));
    patiently("a replay", rig.actor(EAST).replay(&all_shards(), Begin::Oldest)).await.unwrap();
    rig.restart(victim);
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn a_paused_head_is_replaced_and_does_no_harm_when_it_wakes() {
    let rig = Rig::one_region(|_| {}).await.loaded().await;
    for lane in [Lane(0), Lane(1)] {
        let head = rig.until_whole(EAST).await.replicas(lane).remove(0);
        rig.apply(Fault::Pause { node: head.clone() });
        rig.progress().await;
        rig.until_whole_without(EAST, &head).await;
        rig.apply(Fault::Resume { node: head });
        rig.progress().await;
    }
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn a_head_that_restarts_before_anyone_notices_is_not_trusted() {
    let rig = Rig::one_region(|_| {}).await.loaded().await;
    for lane in [Lane(0), Lane(1), Lane(2)] {
        rig.restart(&rig.until_whole(EAST).await.replicas(lane)[0]);
        rig.progress().await;
    }
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn killing_every_node_at_once_loses_nothing() {
    let rig = Rig::one_region(|_| {}).await.loaded().await;
    for _ in 0..2 {
        rig.cluster.stop();
        rig.nodes(EAST).iter().for_each(|node| rig.restart(node));
        rig.progress().await;
    }
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn the_controllers_leader_is_replaced_again_and_again() {
    let rig = Rig::one_region(|plan| plan.nodes = 5).await.loaded().await;
    for _ in 0..3 {
        let leader = rig.until_whole(EAST).await.leader().unwrap();
        rig.kill(&leader);
        rig.progress().await;
        rig.until_whole_without(EAST, &leader).await;
        rig.restart(&leader);
    }
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn appends_whose_replies_were_lost_are_retried_across_a_failover_and_appear_once() {
    let mut rig = Rig::one_region(|_| {}).await;
    let network = Network::new(Duration::ZERO, Vec::new(), Bandwidth::default()).unwrap();
    let mut options = rig.options(EAST);
    for (_, node) in rig.cluster.cluster().nodes() {
        network.attach(&node.name, node.address.parse().unwrap());
        options = options.dial(
            &node.name,
            network
                .entrance(&Endpoint::anyone_in("clients"), &Endpoint::node("east", &node.name))
                .unwrap()
                .to_string(),
        );
    }
    rig.load(EAST, all_shards(), options.clone()).await;
    let (deaf, witness) = (rig.actor_with(EAST, options).await, rig.actor(EAST));
    deaf.append_all(&[vec![0], vec![0, 1]]).await;
    rig.progress().await;

    let head = rig.until_whole(EAST).await.replicas(Lane(0)).remove(0);
    network.cut("east", "clients");
    let sent = [deaf.submit(&[0]).await, deaf.submit(&[0, 1]).await];
    let mut tail = witness.read(&[0], Begin::Oldest, Until::Forever).await.unwrap();
    tail.until_given(&sent.each_ref().map(|sent| sent.id)).await;
    rig.kill(&head);
    rig.until_whole_without(EAST, &head).await;
    network.mend_links();
    for sent in sent {
        deaf.settle(sent).await.unwrap();
    }
    rig.finish().await;
}
