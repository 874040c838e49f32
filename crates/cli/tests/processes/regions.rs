//! Regions are cut off, relay for each other, die and are born again, and every replay stays causal.

use std::time::Duration;

use sennit::Until;
use sennit_lab::cluster::{Fault, Link};
use sennit_lab::links::BACKOFF_AFTER;
use sennit_wire::{Lane, Origin};

use crate::rig::{Begin, CENTRAL, EAST, EPOCH_LANE, FAR, LANES, Rig, View, all_shards, patiently, until};

async fn everything_flows(rig: &Rig, regions: &[Origin]) {
    let pairs = regions.iter().flat_map(|from| regions.iter().map(|to| rig.flows(*from, *to)));
    futures::future::join_all(pairs).await;
}

fn isolate_far(rig: &Rig) {
    rig.split(EAST, FAR);
    rig.split(CENTRAL, FAR);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn a_region_that_is_cut_off_goes_on_alone_fails_over_and_catches_up() {
    let rig = Rig::three_regions(|_| {}).await.loaded().await;
    everything_flows(&rig, &[EAST, CENTRAL, FAR]).await;
    isolate_far(&rig);
    let unseen = rig.probe(FAR, &[0]).await;
    let head = rig.until_whole(FAR).await.replicas(Lane(0)).remove(0);
    rig.kill(&head);
    rig.progress().await;
    rig.until_whole_without(FAR, &head).await;
    everything_flows(&rig, &[EAST, CENTRAL]).await;
    // From here on the old connections are in TCP's backoff, which nobody may wait for.
    tokio::time::sleep(BACKOFF_AFTER).await;
    assert!(!rig.has_tailed(EAST, unseen));
    rig.apply(Fault::Heal);
    everything_flows(&rig, &[EAST, CENTRAL, FAR]).await;
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn entries_go_round_a_link_that_is_cut_one_way_or_both() {
    let rig = Rig::three_regions(|plan| plan.nodes = 3).await.loaded().await;
    for one_way in [true, false] {
        rig.apply(Fault::Split { from: "east".into(), to: "far".into(), one_way });
        everything_flows(&rig, &[EAST, CENTRAL, FAR]).await;
        rig.progress().await;
        everything_flows(&rig, &[EAST, CENTRAL, FAR]).await;
        rig.apply(Fault::Heal);
    }
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn catching_up_survives_a_death_at_each_end_of_a_narrow_link() {
    let rig = Rig::three_regions(|plan| {
        plan.regions.truncate(2);
        let (between, rtt) = (["east".into(), "central".into()], Duration::from_millis(60));
        plan.links = vec![Link { between, rtt, jitter: rtt / 2, mbit_per_s: Some(100.0) }];
    });
    let rig = rig.await.loaded().await;
    rig.split(EAST, CENTRAL);
    let mut writer = rig.actor(EAST);
    writer.entry_bytes = 16 << 10;
    let early = rig.probe(EAST, &[0]).await;
    for _ in 0..20 {
        writer.append_all(&vec![vec![0]; 64]).await;
    }
    let heads =
        [rig.until_whole(EAST).await, rig.until_whole(CENTRAL).await].map(|view| view.replicas(Lane(0)));
    rig.apply(Fault::Heal);
    until("the catch-up to begin", async || rig.has_tailed(CENTRAL, early)).await;
    heads.iter().for_each(|replicas| rig.kill(&replicas[0]));
    everything_flows(&rig, &[EAST, CENTRAL]).await;
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn appends_and_tailing_go_on_with_the_epoch_lane_stopped() {
    // With one replica, a lane stops with its node.
    let rig = Rig::three_regions(|plan| {
        plan.regions.truncate(2);
        plan.nodes = usize::from(LANES) + 1;
        plan.set("tuning", "replicas", 1);
        plan.set("tuning", "min_replicas", 1);
    })
    .await;
    let view = rig.until_whole(EAST).await;
    let victim = view.replicas(EPOCH_LANE);
    let elsewhere = |shard: &u32| view.replicas(Lane(*shard as u16 % LANES)) != victim;
    let shards: Vec<u32> = all_shards().into_iter().filter(elsewhere).collect();
    let (writer, reader) = (rig.actor(EAST), rig.actor(EAST));
    let mut tail = reader.read(&shards, Begin::Oldest, Until::Forever).await.unwrap();
    let remote = rig.actor(CENTRAL).submit(&shards[..1]).await;
    tail.until_given(&[remote.id]).await;

    rig.kill(&victim[0]);
    let remote = rig.actor(CENTRAL).submit(&shards[..1]).await;
    for pair in shards.windows(2).cycle().take(100) {
        let sent = [writer.submit(&pair[..1]).await, writer.submit(pair).await];
        tail.until_given(&sent.each_ref().map(|sent| sent.id)).await;
        for sent in sent {
            writer.settle(sent).await.unwrap();
        }
    }
    rig.restart(&victim[0]);
    tail.until_given(&[remote.id]).await;
    drop(tail);
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn a_bookmark_and_a_context_travel_round_the_regions() {
    let rig = Rig::three_regions(|plan| plan.nodes = 3).await.loaded().await;
    let (mut begin, mut context) = (Begin::Oldest, rig.actor(EAST).hand_over());
    for region in [EAST, FAR, CENTRAL].into_iter().cycle().take(9) {
        let mut reading = rig.actor(region).read(&[0, 1, 7], begin, Until::Forever).await.unwrap();
        for _ in 0..150 {
            patiently("an entry", reading.next()).await.unwrap();
        }
        begin = reading.place();

        let actor = rig.actor(region);
        actor.take_over(&context).await.unwrap();
        actor.append(&[u32::from(region.0)]).await.unwrap();
        context = actor.hand_over();
    }
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn a_context_or_bookmark_from_across_a_split_fails_clearly_and_works_after_the_heal() {
    let rig = Rig::three_regions(|plan| plan.nodes = 3).await;
    let shell = &rig.shell;
    isolate_far(&rig);
    shell.run("append --shard 3 question --context seen").await.succeeds();
    shell.run("read --shard 3 --bookmark mark").await.succeeds();
    shell.run("append --region far --shard 3 answer --context seen --timeout 1s").await.fails(1, "context");
    shell.run("read --region far --shard 3 --bookmark mark --timeout 1s").await.fails(1, "bookmark");
    assert!(shell.run("status").await.stdout.contains("far"));

    rig.apply(Fault::Heal);
    shell.run("append --region far --shard 3 answer --context seen").await.succeeds();
    let entries = shell.run("read --region central --shard 3 --context seen --links --json").await.json();
    let said: Vec<_> = entries.iter().map(|entry| [&entry["origin"], &entry["data"]]).collect();
    assert_eq!(said, [["east", "question"], ["far", "answer"]]);
    assert!(entries[1]["links"]["east"].as_u64() > Some(0));
    let rest = shell.run("read --region far --shard 3 --bookmark mark --json").await.json();
    assert_eq!(rest.iter().map(|entry| &entry["stamp"]).collect::<Vec<_>>(), [&entries[1]["stamp"]]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn the_survivors_of_a_retired_region_converge_and_a_new_region_takes_its_place() {
    let mut rig = Rig::three_regions(|plan| plan.nodes = 3).await.loaded().await;
    // Central gets more of far's entries than east does.
    rig.split(EAST, FAR);
    rig.split(EAST, CENTRAL);
    rig.flows(FAR, CENTRAL).await;
    rig.destroy(FAR);
    rig.shell.run("admin retire far").await.fails(2, "--yes");
    rig.shell.run("admin retire far --yes --accept-loss").await.succeeds();
    rig.apply(Fault::Heal);
    everything_flows(&rig, &[EAST, CENTRAL]).await;
    rig.shell.run("status --wait 50").await.succeeds();

    rig.apply(Fault::AddRegion { region: "far2".into() });
    for region in [EAST, CENTRAL] {
        for node in rig.nodes(region) {
            rig.restart(&node);
            rig.until_whole(region).await;
        }
    }
    let reborn = Origin(3);
    rig.join(reborn).await;
    rig.load(reborn, all_shards(), rig.options(reborn)).await;
    everything_flows(&rig, &[EAST, CENTRAL, reborn]).await;
    let has_retired = |view: &View| view.reports().flat_map(|report| &report.regions).any(|it| it.retired);
    rig.until(reborn, "the new region to learn of the retirement", has_retired).await;
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn a_region_made_anew_under_its_old_name_is_refused_as_an_impostor() {
    let mut rig = Rig::three_regions(|plan| plan.nodes = 3).await.loaded().await;
    everything_flows(&rig, &[EAST, CENTRAL, FAR]).await;
    rig.destroy(FAR);
    rig.nodes(FAR).iter().for_each(|node| rig.restart(node));
    // The command line would refuse this, unless it could not reach the others either.
    sennit::Client::start(rig.options(FAR)).unwrap().order(sennit::AdminCommand::Found).await.unwrap();
    // Nobody recorded these, so the checker will object if either survivor is ever given one.
    rig.shell.feed("append --region far --shard 0,1", &b"forged\n".repeat(2000)).await;
    let unmasked =
        |view: &View| view.reports().flat_map(|report| &report.regions).any(|region| region.is_recreated);
    rig.until(EAST, "the impostor to be noticed", unmasked).await;
    everything_flows(&rig, &[EAST, CENTRAL]).await;
    rig.shell.run("status").await.fails(1, "");
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn eight_regions_converge() {
    let mut rig = Rig::three_regions(|plan| {
        (plan.regions, plan.nodes) = ((1..=8).map(|number| format!("region{number}")).collect(), 2);
    })
    .await;
    let (first, last) = (Origin(0), Origin(7));
    for region in [first, last] {
        rig.load(region, all_shards(), rig.options(region)).await;
    }
    rig.split(first, last);
    let mut context = rig.actor(first).hand_over();
    for actor in (0..8).map(|region| rig.actor(Origin(region))) {
        patiently("a context to arrive", actor.take_over(&context)).await.unwrap();
        actor.append(&[0, 1]).await.unwrap();
        context = actor.hand_over();
    }
    everything_flows(&rig, &[first, last]).await;
    rig.finish().await;
}

/// BUG-347.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_running_region_is_drained_before_it_is_retired() {
    let rig = Rig::three_regions(|plan| plan.nodes = 1).await;
    let far = sennit::Client::connect(rig.options(FAR)).await.unwrap();
    let unchecked = far.order(sennit::AdminCommand::Retire(EAST)).await;
    assert_eq!(unchecked, Err(sennit::OrderError::NeedsEveryRegion));
    rig.shell.run("status --wait 30").await.succeeds();
    let session = far.session();
    let mut acknowledged = vec![session.append(1, "last words").await.unwrap()];
    let append = async {
        while let Ok(stamp) = session.append(1, "last words").await {
            acknowledged.push(stamp);
        }
    };
    let retire = async { _ = rig.shell.run("admin retire far --yes").await.succeeds() };
    tokio::join!(append, retire);
    rig.nodes(FAR).iter().for_each(|node| rig.kill(node));
    for region in [EAST, CENTRAL] {
        let session = sennit::Client::connect(rig.options(region)).await.unwrap().session();
        let mut reader = session.read([1], sennit::Start::Beginning, Until::End).await.unwrap();
        let mut missing = std::collections::BTreeSet::from_iter(acknowledged.iter().copied());
        while let Some(entry) = reader.next().await {
            missing.remove(&entry.unwrap().stamp);
        }
        assert_eq!(missing.first(), None, "in {region}");
    }
    rig.shell.run("admin retire far --yes").await.succeeds();
    rig.shell.run("status --wait 30").await.succeeds();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn the_last_node_of_a_destroyed_region_must_be_stopped_before_that_is_retired() {
    let rig = Rig::three_regions(|plan| plan.nodes = 3).await;
    rig.shell.run("status --wait 30").await.succeeds();
    let nodes = rig.nodes(FAR);
    nodes[1..].iter().for_each(|node| rig.kill(node));
    rig.shell.run("admin retire far --yes --accept-loss --timeout 5s").await.fails(1, "stop its nodes first");
    rig.kill(&nodes[0]);
    rig.shell.run("admin retire far --yes --accept-loss").await.succeeds();
}
