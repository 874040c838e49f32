//! Old entries are dropped, disks fill, and neither ever passes in silence.

use std::time::Duration;

use sennit::{AppendError, ReadError};
use sennit_checker::{Event, Outcome};
use sennit_lab::cluster::{Fault, Plan};
use sennit_wire::{Lane, Origin, Stamp};

use crate::rig::recorder::{digest, payload};
use crate::rig::{Begin, CENTRAL, EAST, Ran, Rig, View, all_shards, patiently, until};

const MIB: u64 = 1 << 20;

fn keep_by_size(plan: &mut Plan) {
    plan.set("storage", "segment_bytes", "1MiB");
    plan.settings.retain_bytes = Some(4 << 20);
}

/// Appends a mebibyte to shard 1.
async fn pour(rig: &Rig, region: Origin) -> Vec<Result<Stamp, AppendError>> {
    let mut actor = rig.actor(region);
    (actor.entry_bytes, actor.is_incompressible) = (16 << 10, true);
    actor.append_all(&vec![vec![1]; 64]).await
}

/// Appends to shard 1 from the command line. The history is told of a refusal, but of no stamp.
async fn append_by_command(rig: &Rig) -> Ran {
    let [id, session, client] = [(); 3].map(|()| rig.recorder.number());
    let (data, region, shards) = (payload(id, 20), EAST.0, vec![1].into());
    let (digest, keyed, writer) = (digest(data.as_bytes()), false, None);
    rig.recorder.record(Event::AppendBegun { id, session, client, region, shards, digest, keyed, writer });
    let ran = rig.shell.feed("append --shard 1", data.as_bytes()).await;
    let outcome = if ran.status == Some(1) { Outcome::Refused } else { Outcome::Unknown };
    rig.recorder.record(Event::AppendEnded { id, session, outcome });
    ran
}

fn largest_disk_bytes(rig: &Rig) -> u64 {
    let size = |file: std::fs::DirEntry| file.metadata().map_or(0, |about| about.len());
    let folders = rig.cluster.nodes().into_iter().flat_map(|node| node.data.read_dir());
    folders.map(|files| files.flatten().map(size).sum()).max().unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn retention_by_size_frees_disk_and_a_trimmed_bookmark_is_refused() {
    let rig = Rig::one_region(keep_by_size).await;
    let actor = rig.actor(EAST);
    actor.append(&[1]).await.unwrap();
    let (_, early) = actor.replay(&[1], Begin::Oldest).await.unwrap();
    rig.shell.run("read --shard 1 --bookmark mark").await.succeeds();
    for _ in 0..24 {
        assert!(pour(&rig, EAST).await.iter().all(Result::is_ok));
    }
    until("the disks to shrink", async || largest_disk_bytes(&rig) <= 8 * MIB).await;

    assert!(matches!(actor.replay(&[1], early).await, Err(ReadError::Trimmed { .. })));
    let resumed = rig.shell.run("read --shard 1 --bookmark mark").await;
    resumed.fails(1, "retention");
    assert_eq!(resumed.stdout, "");
    let newest = actor.append(&[1]).await.unwrap();
    assert_eq!(actor.replay(&[1], Begin::Oldest).await.unwrap().0.last(), Some(&newest));

    rig.apply(Fault::Restart { node: "east-1".into(), wipe: true });
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn retention_by_age_empties_an_idle_cluster_which_then_goes_on() {
    let rig = Rig::one_region(|plan| plan.settings.retain_age = Some(Duration::from_secs(2))).await;
    let actor = rig.actor(EAST);
    for _ in 0..4 {
        pour(&rig, EAST).await;
    }
    until("the entries to age away", async || {
        actor.replay(&[1], Begin::Oldest).await.is_ok_and(|(stamps, _)| stamps.is_empty())
    })
    .await;
    rig.until(EAST, "the disks to shrink", |view| view.reports().all(|report| report.disk.used_bytes < MIB))
        .await;
    actor.append(&[1, 2]).await.unwrap();
    rig.judge();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn a_full_disk_refuses_appends_and_loses_nothing() {
    let rig = Rig::one_region(|plan| {
        plan.set("storage", "segment_bytes", "1MiB");
        plan.set("storage", "max_bytes", "24MiB");
    })
    .await;
    let pour = async || {
        let results = pour(&rig, EAST).await;
        if let Some(error) = results.iter().find_map(|result| result.as_ref().err()) {
            assert!(error.is_definite() && error.to_string().contains("disk is full"), "{error}");
        }
        results
    };
    // Compaction frees what padding there is, and lanes move to that room, so the first refusals do not last.
    until("the SDK, the command line and the status to agree that the disks are full", async || {
        while pour().await.iter().all(Result::is_ok) {}
        tokio::time::sleep(Duration::from_secs(1)).await;
        let is_refused = pour().await[0].is_err();
        let (append, status) = (append_by_command(&rig).await, rig.shell.run("status").await);
        let is_reported = status.stdout.contains("disk is full, so appends to its lanes are refused");
        if append.status != Some(0) {
            append.fails(1, "disk is full");
        }
        if is_reported {
            status.fails(1, "not healthy");
        }
        is_refused && append.status != Some(0) && is_reported
    })
    .await;
    rig.shell.run("status --excuse-full-disks --wait 60").await.succeeds();
    let actor = rig.actor(EAST);
    let replay = async || patiently("a replay", actor.replay(&all_shards(), Begin::Oldest)).await.unwrap().0;
    let while_full = replay().await;

    // The last entries may have been taken on two replicas, and their third copy needs room.
    (0..2).for_each(|_| rig.apply(Fault::AddNode { region: "east".into() }));
    rig.until_whole(EAST).await;
    assert_eq!(replay().await, while_full);
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn retention_waits_for_a_region_that_is_cut_off_until_it_is_retired() {
    let mut rig = Rig::three_regions(|plan| {
        plan.regions.truncate(2);
        (plan.nodes, plan.rtt) = (3, Duration::from_millis(10));
        keep_by_size(plan);
    })
    .await;
    rig.split(EAST, CENTRAL);
    for _ in 0..16 {
        pour(&rig, EAST).await;
    }
    let (kept, _) = rig.actor(EAST).replay(&all_shards(), Begin::Oldest).await.unwrap();
    assert_eq!(kept.len(), 16 * 64);
    let writer = rig.actor(EAST);
    writer.append(&[1]).await.unwrap();
    rig.apply(Fault::Heal);
    patiently("central to catch up", rig.actor(CENTRAL).take_over(&writer.hand_over())).await.unwrap();
    until("the disks to shrink", async || largest_disk_bytes(&rig) <= 8 * MIB).await;

    rig.destroy(CENTRAL);
    for _ in 0..16 {
        pour(&rig, EAST).await;
    }
    assert!(largest_disk_bytes(&rig) >= 16 * MIB);
    rig.shell.run("admin retire central --yes --accept-loss").await.succeeds();
    until("the disks to shrink", async || largest_disk_bytes(&rig) <= 8 * MIB).await;
    rig.finish().await;
}

/// Appends so many lines of 1,000 bytes to shard 0.
async fn fill(rig: &Rig, lines: usize) {
    // Lines that compress would take next to no room on the disks.
    let mut random = fastrand::Rng::with_seed(1);
    for _ in 0..lines / 500 {
        let text = (1..=500_000).map(|at| if at % 1000 == 0 { '\n' } else { random.alphanumeric() });
        rig.shell.feed("append --shard 0", String::from_iter(text).as_bytes()).await.succeeds();
    }
}

async fn count_left(rig: &Rig) -> usize {
    let mut count = None;
    // A trim that is still under way can overtake a read.
    until("a read of what is left", async || {
        let read = rig.shell.run("read --shard 0 --from oldest").await;
        count = (read.status == Some(0)).then(|| read.stdout.lines().count());
        count.is_some()
    })
    .await;
    count.unwrap()
}

/// 16 MiB holds more lines than this, however they were batched.
const KEPT_LINES: usize = 15_000;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn replacing_every_disk_in_turn_keeps_the_retained_history() {
    let rig = Rig::one_region(|plan| {
        plan.nodes = 3;
        plan.settings.retain_bytes = Some(16 << 20);
    })
    .await;
    fill(&rig, 40_000).await;
    until("a trim", async || count_left(&rig).await < 25_000).await;
    for node in rig.nodes(EAST) {
        rig.apply(Fault::Restart { node: node.clone(), wipe: true });
        let is_back = |view: &View| {
            view.is_whole() && view.report(&node).is_some_and(|it| it.disk.used_bytes > 8 * MIB)
        };
        rig.until(EAST, "the node to be rebuilt", is_back).await;
    }
    for _ in 0..8 {
        fill(&rig, 2500).await;
        let count = count_left(&rig).await;
        assert!(count >= KEPT_LINES, "only {count} entries are left");
    }
    until("the disks to shrink", async || largest_disk_bytes(&rig) <= 28 * MIB).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn a_new_node_trims_no_more_than_the_others_and_a_drained_one_frees_its_disk() {
    let rig = Rig::one_region(|plan| plan.settings.retain_bytes = Some(16 << 20)).await;
    fill(&rig, 40_000).await;
    let drained = rig.view(EAST).await.replicas(Lane(0)).remove(0);
    rig.cluster.add_node("east").unwrap();
    rig.shell.run(&format!("admin drain {drained}")).await.succeeds();
    rig.until_whole_without(EAST, &drained).await;
    for _ in 0..10 {
        fill(&rig, 2500).await;
        let count = count_left(&rig).await;
        assert!(count >= KEPT_LINES, "only {count} entries are left");
    }
    rig.until(EAST, "the replicas to agree on what is gone", |view| {
        let replicas = view.reports().flat_map(|report| &report.replicas).filter(|it| it.lane == Lane(0));
        let trims: Vec<_> = replicas.map(|replica| &replica.trimmed).collect();
        trims.len() == 3 && trims.iter().all(|it| !it.is_empty() && *it == trims[0])
    })
    .await;
    let is_freed = |view: &View| view.report(&drained).is_some_and(|it| it.disk.used_bytes <= 4 * MIB);
    rig.until(EAST, "the drained node to free its disk", is_freed).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_read_from_the_beginning_fails_only_if_its_own_shards_lost_entries() {
    let rig = Rig::one_region(keep_by_size).await;
    fill(&rig, 10_000).await;
    until("a trim", async || count_left(&rig).await < 10_000).await;
    // Shard 6 is in the same lane.
    rig.shell.run("append --shard 6 kept").await.succeeds();
    for words in ["read --shard 0", "read --shard 0,6 --from beginning"] {
        let read = rig.shell.run(words).await;
        read.fails(1, "retention has dropped entries from east");
        assert_eq!(read.stdout, "");
    }
    assert_eq!(rig.shell.run("read --shard 6").await.succeeds().lines().count(), 1);
    assert_eq!(rig.shell.run("read --shard 6 --from end").await.succeeds(), "");
    assert!(rig.shell.run("status").await.stdout.contains("trimmed: the oldest"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn a_new_region_commits_and_tells_what_was_trimmed_before_it_joined() {
    let mut rig = Rig::one_region(|plan| {
        plan.nodes = 3;
        keep_by_size(plan);
    })
    .await;
    fill(&rig, 10_000).await;
    until("a trim", async || count_left(&rig).await < 7000).await;
    rig.shell.run("append --shard 6 kept --context seen").await.succeeds();
    rig.apply(Fault::AddRegion { region: "late".into() });
    for node in rig.nodes(EAST) {
        rig.restart(&node);
        rig.until_whole(EAST).await;
    }
    rig.join(CENTRAL).await;
    let whole = rig.shell.run("read --region late --shard 6 --context seen").await;
    assert_eq!(whole.succeeds().lines().count(), 1);
    rig.shell.run("read --region late --shard 0").await.fails(1, "retention has dropped entries from east");
    let left = rig.shell.run("read --region late --shard 0 --from oldest").await.succeeds();
    assert!(left.lines().count() >= 3500);
    let status = rig.shell.run("status --json --wait 50").await.succeeds();
    let status: serde_json::Value = serde_json::from_str(&status).unwrap();
    assert!(status["regions"][1]["trimmed"]["east"].as_u64() >= Some(3000), "{status}");
}
