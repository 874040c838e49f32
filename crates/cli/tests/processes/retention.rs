//! Old entries are dropped, disks fill, and neither ever passes in silence.

use std::time::Duration;

use sennit::{AppendError, ReadError};
use sennit_lab::cluster::{Fault, Plan};
use sennit_wire::{Origin, Stamp};

use crate::rig::{Begin, CENTRAL, EAST, Rig, all_shards, patiently, until};

const MIB: u64 = 1 << 20;

fn keep_by_size(plan: &mut Plan) {
    plan.set("storage", "segment_bytes", "1MiB");
    plan.set("storage", "retain_bytes", "4MiB");
}

/// Appends a mebibyte to shard 1.
async fn pour(rig: &Rig, region: Origin) -> Vec<Result<Stamp, AppendError>> {
    let mut actor = rig.actor(region);
    actor.entry_bytes = 16 << 10;
    actor.append_all(&vec![vec![1]; 64]).await
}

fn largest_disk_bytes(rig: &Rig) -> u64 {
    let size = |file: std::fs::DirEntry| file.metadata().map_or(0, |about| about.len());
    let folders = rig.cluster.nodes().into_iter().flat_map(|node| node.data.read_dir());
    folders.map(|files| files.flatten().map(size).sum()).max().unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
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
async fn retention_by_age_empties_an_idle_cluster_which_then_goes_on() {
    let rig = Rig::one_region(|plan| plan.set("storage", "retain_age", "2s")).await;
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
async fn a_full_disk_refuses_appends_and_loses_nothing() {
    let rig = Rig::one_region(|plan| {
        plan.set("storage", "segment_bytes", "1MiB");
        plan.set("storage", "max_bytes", "24MiB");
    })
    .await;
    let mut refusal = None;
    until("the disk to fill", async || {
        refusal = pour(&rig, EAST).await.into_iter().find_map(Result::err);
        refusal.is_some()
    })
    .await;
    assert!(refusal.is_some_and(|error| error.is_definite() && error.to_string().contains("disk is full")));
    rig.shell.run("append --shard 1 more").await.fails(1, "disk is full");
    let status = rig.shell.run("status").await;
    status.fails(1, "not healthy");
    assert!(status.stdout.contains("disk is full, so appends to its lanes are refused"));
    rig.shell.run("status --excuse-full-disks --wait 60").await.succeeds();
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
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
    rig.shell.run("admin retire central --yes").await.succeeds();
    until("the disks to shrink", async || largest_disk_bytes(&rig) <= 8 * MIB).await;
    rig.finish().await;
}
