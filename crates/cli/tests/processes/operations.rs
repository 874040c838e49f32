//! What an operator does to a cluster, under load.

use sennit::Status;
use sennit_lab::cluster::Fault;
use sennit_wire::{Lane, Origin};

use crate::rig::{CENTRAL, EAST, Rig, until};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn a_new_node_takes_over_from_one_that_is_drained() {
    let rig = Rig::three_regions(|plan| {
        plan.regions.truncate(2);
        plan.nodes = 3;
    });
    let rig = rig.await.loaded().await;
    let added = rig.cluster.add_node("east").unwrap();
    rig.shell.run("admin drain east-1").await.succeeds();
    let view = rig.until_whole(EAST).await;
    assert!(view.holds_a_replica(&added) && !view.holds_a_replica("east-1"));
    rig.flows(EAST, CENTRAL).await;
    rig.flows(CENTRAL, EAST).await;

    rig.shell.run("admin enlist east-1").await.succeeds();
    rig.shell.run("admin drain east-2").await.succeeds();
    rig.wipe("east-2");
    rig.shell.run("admin forget east-2").await.fails(2, "--yes");
    rig.shell.run("admin forget east-2 --yes").await.succeeds();
    rig.shell.run("status --wait 50").await.succeeds();
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn a_rolling_restart_is_clean() {
    let rig = Rig::one_region(|_| {}).await.loaded().await;
    for node in rig.nodes(EAST) {
        rig.apply(Fault::Stop { node: node.clone() });
        assert!(rig.cluster.state_of(&node).unwrap().exit.unwrap().success());
        rig.restart(&node);
        rig.progress().await;
        rig.until_whole(EAST).await;
    }
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn after_a_power_cut_a_region_goes_on_once_its_lost_node_is_forgotten() {
    let rig = Rig::one_region(|_| {}).await.loaded().await;
    rig.cluster.stop();
    rig.wipe("east-4");
    ["east-1", "east-2", "east-3"].into_iter().for_each(|node| rig.restart(node));
    rig.until(EAST, "the region to wait", |view| {
        view.reports().all(|report| report.controller.awaited.len() == 1)
    })
    .await;
    assert!(rig.shell.run("status").await.stdout.contains("east-4"));
    rig.shell.run("admin forget east-4 --yes").await.succeeds();
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn a_lane_that_cannot_be_sure_of_its_log_waits_until_it_is_overruled() {
    // Five nodes keep their controller when both replicas of a lane die.
    let rig = Rig::one_region(|plan| {
        plan.nodes = 5;
        plan.set("tuning", "replicas", 2);
    });
    let rig = rig.await.loaded().await;
    let view = rig.until_whole(EAST).await;
    let pair = view.replicas(Lane(0));
    pair.iter().for_each(|node| rig.apply(Fault::Pause { node: node.clone() }));
    pair.iter().for_each(|node| rig.kill(node));
    rig.restart(&pair[0]);
    rig.shell.run("admin overrule 0").await.fails(2, "--yes");
    // `status` names a dead member at once, so only this shows that the lane does not go on without it.
    rig.shell.run("read --shard 0 --timeout 3s").await.fails(1, "");
    for lane in view.lanes().filter(|lane| view.replicas(*lane).iter().all(|node| pair.contains(node))) {
        until("status to say whom the lane waits for", async || {
            let status = Status::gather(std::slice::from_ref(rig.client(EAST))).await;
            let lanes = status.lanes.iter().chain(&status.epoch_lanes);
            let mut reasons = lanes.filter(|it| it.lane == lane.0).flat_map(|it| &it.waiting);
            reasons.any(|reason| reason.contains(&pair[1]))
        })
        .await;
        rig.shell.run(&format!("admin overrule {lane} --yes")).await.succeeds();
    }
    // The disk that came back was whole, so here nothing is lost.
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "it takes half a minute; .ci/run runs it"]
async fn regions_keep_in_touch_when_every_node_is_replaced_and_old_cluster_files_stay() {
    let rig = Rig::three_regions(|plan| {
        plan.regions.truncate(2);
        plan.nodes = 2;
    });
    let rig = rig.await.loaded().await;
    let flow_both_ways = async || {
        rig.flows(EAST, CENTRAL).await;
        rig.flows(CENTRAL, EAST).await;
    };
    // No node's file ever lists a new node of the other region.
    let first = rig.cluster.cluster();
    let keep_file_old = |node: &str, own: Origin| {
        let (mut file, own) = (first.clone(), usize::from(own.0));
        file.regions[own] = rig.cluster.cluster().regions.swap_remove(own);
        rig.cluster.give_cluster_file(node, &file).unwrap();
    };
    let replace = async |region| {
        let old = rig.nodes(region);
        let new = [(); 2].map(|()| rig.cluster.add_node(&rig.name(region)).unwrap());
        new.iter().for_each(|node| keep_file_old(node, region));
        rig.shell.run("status --wait 50").await.succeeds();
        for node in old {
            rig.shell.run(&format!("admin drain {node}")).await.succeeds();
            rig.wipe(&node);
            rig.shell.run(&format!("admin forget {node} --yes")).await.succeeds();
        }
        new
    };

    let east = replace(EAST).await;
    for wipe in [false, true] {
        for node in rig.nodes(CENTRAL) {
            keep_file_old(&node, CENTRAL);
            rig.apply(Fault::Restart { node, wipe });
            rig.shell.run("status --wait 50").await.succeeds();
            flow_both_ways().await;
        }
    }

    let central = replace(CENTRAL).await;
    flow_both_ways().await;
    rig.cluster.stop();
    east.iter().chain(&central).for_each(|node| rig.restart(node));
    flow_both_ways().await;

    // With an empty disk, and a file that lists none of its region's other living nodes.
    let mut file = rig.cluster.cluster();
    file.regions[0].nodes.retain(|node| node.name != east[1]);
    file.regions[1] = first.regions[1].clone();
    rig.cluster.give_cluster_file(&east[0], &file).unwrap();
    rig.shell.run("status --wait 50").await.succeeds();
    rig.apply(Fault::Restart { node: east[0].clone(), wipe: true });
    rig.shell.run("status --wait 50").await.succeeds();
    flow_both_ways().await;
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn after_a_power_cut_history_is_readable_and_a_missing_node_can_be_excluded() {
    let rig = Rig::one_region(|_| {}).await.loaded().await;
    rig.shell.run("admin forget east-4 --yes").await.fails(1, "running");
    rig.shell.run("admin exclude east-4 --yes").await.fails(1, "running");
    rig.cluster.stop();
    ["east-1", "east-2", "east-3"].into_iter().for_each(|node| rig.restart(node));
    let read = rig.shell.run("read --shard 0 --timeout 3s").await;
    read.fails(1, "there may be entries after");
    assert!(!read.stdout.is_empty());

    rig.shell.run("admin exclude east-4").await.fails(2, "assumes");
    rig.shell.run("admin exclude east-4 --yes").await.succeeds();
    rig.progress().await;
    assert!(rig.shell.run("status").await.stdout.contains("goes on without it"));
    rig.restart("east-4");
    rig.shell.run("status --wait 50").await.succeeds();

    rig.kill("east-3");
    rig.shell.run("admin forget east-3 --yes").await.succeeds();
    rig.shell.run("admin enlist east-3").await.fails(1, "forgotten");
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn after_a_power_cut_a_region_goes_on_by_itself_if_it_is_set_to() {
    let rig = Rig::one_region(|plan| plan.set("tuning", "exclude_after", "2s")).await.loaded().await;
    rig.cluster.stop();
    ["east-2", "east-3", "east-4"].into_iter().for_each(|node| rig.restart(node));
    rig.progress().await;
    rig.restart("east-1");
    rig.finish().await;
}
