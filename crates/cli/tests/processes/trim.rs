//! Explicit trims, and topics with a retention of their own.

use std::time::Duration;

use sennit::{AppendError, Bookmark, Retain, ShardSet, Stamp, Start, TrimError, Until};
use sennit_lab::cluster::{Fault, Plan};
use sennit_wire::{Epoch, Origin};

use crate::rig::{CENTRAL, EAST, Rig, until};

const MIB: u64 = 1 << 20;

async fn data(rig: &Rig, words: &str) -> String {
    let entries = rig.shell.run(&format!("read {words} --json")).await.json();
    entries.iter().map(|entry| entry["data"].as_str().unwrap()).collect()
}

fn compact_soon(plan: &mut Plan) {
    plan.nodes = 3;
    plan.set("storage", "segment_bytes", "1MiB");
    plan.set("storage", "compact_after", "1s");
}

/// Appends a mebibyte that does not compress.
async fn pour(rig: &Rig, region: Origin, shard: impl Into<ShardSet> + Copy) -> Result<(), AppendError> {
    let (session, mut data) = (rig.client(region).session(), vec![0; 16 << 10]);
    let mut pending = Vec::new();
    for _ in 0..64 {
        fastrand::fill(&mut data);
        pending.push(session.submit(shard, &data[..]).await);
    }
    futures::future::try_join_all(pending).await.map(drop)
}

async fn end_of(rig: &Rig, region: Origin, shard: impl Into<ShardSet>) -> Bookmark {
    rig.client(region).session().read([shard], Start::End, Until::End).await.unwrap().bookmark()
}

fn largest_disk_bytes(rig: &Rig, region: Origin) -> u64 {
    let size = |file: std::fs::DirEntry| file.metadata().map_or(0, |about| about.len());
    let nodes = rig.cluster.nodes().into_iter().filter(|node| rig.nodes(region).contains(&node.name));
    nodes.flat_map(|node| node.data.read_dir()).map(|files| files.flatten().map(size).sum()).max().unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_trim_takes_exactly_what_the_bookmark_has_passed_on_the_named_shards() {
    let rig = Rig::one_region(|_| {}).await;
    let run = async |words: &str| rig.shell.run(words).await;
    // Shards 1 and 7 share a lane.
    for words in ["7 a", "1 b", "1,7 c", "2 d"] {
        run(&format!("append --shard {words}")).await.succeeds();
        run("read --shard 1 --bookmark quiet").await.succeeds();
    }
    run("read --shard 1,2,7 --bookmark mark").await.succeeds();
    for words in ["1 e", "7 f"] {
        run(&format!("append --shard {words}")).await.succeeds();
    }
    let time = run("read --shard 1 --json").await.json()[2]["time"].as_str().unwrap().to_owned();

    run("trim --shard 1,3 --before mark").await.fails(1, "not for all of those shards");
    run("trim --topic ledger --before mark").await.fails(1, "no topic called ledger");
    run("trim --shard 1 --before nothing").await.fails(1, "no bookmark");
    let mut beyond = end_of(&rig, EAST, 1).await;
    beyond.began[EAST] = Stamp::end_of(Epoch(1 << 30));
    assert_eq!(rig.client(EAST).session().trim([1], &beyond).await, Err(TrimError::BeyondEnd));
    assert_eq!(data(&rig, "--shard 1,2,7").await, "abcdef");

    for _ in 0..2 {
        run("trim --shard 1,2 --before mark").await.succeeds();
    }
    run("read --shard 1").await.fails(1, "a trim or retention");
    run("read --shard 1 --last 2").await.fails(1, "a trim or retention");
    run("read --shard 1 --from 2001-01-01T00:00:00Z").await.fails(1, "a trim or retention");
    assert_eq!(data(&rig, "--shard 1 --last 1").await, "e");
    assert_eq!(data(&rig, &format!("--shard 1 --from {time}")).await, "e");
    assert_eq!(data(&rig, "--shard 7").await, "acf");
    assert_eq!(data(&rig, "--shard 1 --from oldest").await, "e");
    assert_eq!(data(&rig, "--shard 0-23 --from oldest").await, "acef");
    assert_eq!(data(&rig, "--shard 1,2,7 --bookmark mark").await, "ef");
    // It is older than the trim's bookmark, but had all that went.
    assert_eq!(data(&rig, "--shard 1 --bookmark quiet").await, "e");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_topic_s_retention_is_set_at_its_creation_or_later() {
    let rig = Rig::one_region(|_| {}).await;
    let run = async |words: &str| rig.shell.run(words).await;
    assert_eq!(
        run("topic create ledger --shards 2 --retain forever").await.succeeds(),
        "ledger\t2\tforever\n"
    );
    run("topic create ledger --shards 2").await.succeeds();
    run("topic create ledger --shards 2 --retain 1h").await.fails(1, "its retention is forever");
    run("topic create clicks --shards 1 --retain 0s").await.fails(2, "a second or more");
    run("topic set-retention clicks 1s").await.fails(1, "no topic called clicks");
    run("topic create clicks --shards 1").await.succeeds();
    run("append --topic clicks,ledger --shard 3 a").await.succeeds();

    assert_eq!(run("topic set-retention clicks 1s --json").await.json()[0]["retain"], "1s");
    until("the entry to expire", async || run("read --topic clicks").await.stderr.contains("retention"))
        .await;
    assert_eq!(data(&rig, "--topic clicks --from oldest").await, "");
    assert_eq!((data(&rig, "--topic ledger").await, data(&rig, "--shard 3").await), ("a".into(), "a".into()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn a_small_topic_that_is_kept_forever_does_not_keep_its_lane_on_disk() {
    let rig = Rig::one_region(|plan| {
        compact_soon(plan);
        plan.settings.retain_bytes = Some(8 << 20);
    })
    .await;
    let ledger = rig.client(EAST).create_topic_with("ledger", 6, Retain::Forever).await.unwrap();
    // Those of the entries from round 50 on. The entries of one record have one time.
    let mut times = Vec::new();
    for round in 0..60 {
        rig.client(EAST).session().append(ledger.shard(round % 6).unwrap(), "x").await.unwrap();
        pour(&rig, EAST, 1).await.unwrap();
        if round == 53 {
            let entries = rig.shell.run("read --shard 1 --last 256 --json").await.json();
            times.extend(entries.iter().map(|entry| entry["time"].clone()));
        }
    }
    until("the disks to shrink", async || largest_disk_bytes(&rig, EAST) <= 14 * MIB).await;
    for node in rig.nodes(EAST) {
        rig.apply(Fault::Restart { node, wipe: true });
        rig.until_whole(EAST).await;
        rig.shell.run("status --wait 50").await.succeeds();
    }
    assert_eq!(data(&rig, "--topic ledger").await, "x".repeat(60));
    rig.shell.run("read --shard 1").await.fails(1, "retention");
    let left = rig.shell.run("read --shard 1 --topic ledger --from oldest --json").await.json().len();
    // An entry may go once 8 MiB follow it, counting its own record. That has 46 of these at most: 31, and
    // the batch that fills it. One more entry allows for the rest of the log.
    let newest_gone = (60 + 10 * 64usize).saturating_sub(left + 1);
    let own_record = times.iter().take(newest_gone + 1).filter(|it| Some(*it) == times.get(newest_gone));
    let own_record = own_record.count().min(46);
    assert!(
        (60 + 8 * 64 - 1 - own_record..60 + 14 * 64).contains(&left),
        "{left} entries are left, after a record of {own_record}"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn a_disk_that_fills_with_a_topic_refuses_appends_until_it_is_trimmed() {
    let rig = Rig::one_region(|plan| {
        compact_soon(plan);
        plan.settings.retain_bytes = Some(8 << 20);
        plan.set("storage", "max_bytes", "24MiB");
    })
    .await;
    let ledger = rig.client(EAST).create_topic_with("ledger", 1, Retain::Forever).await.unwrap();
    let mut poured = 0;
    // Checkpoints repeat uncommitted records, so a burst can fill the disk until compaction has dropped those copies.
    until("the disk to fill with at least 16 MiB of entries", async || {
        let outcome = pour(&rig, EAST, &ledger).await;
        poured += usize::from(outcome.is_ok());
        let is_full = outcome.is_err_and(|error| error.to_string().contains("disk is full"));
        assert!(!is_full || poured >= 12, "it refused appends after only {poured} MiB, of 24");
        is_full && poured >= 16
    })
    .await;
    let read = rig.shell.run("read --topic ledger --json --bookmark all").await.json().len();
    assert!(read >= poured * 64, "{read} entries are left of {poured} MiB");

    rig.shell.run("trim --topic ledger --before all").await.succeeds();
    until("the disks to shrink", async || largest_disk_bytes(&rig, EAST) <= 4 * MIB).await;
    pour(&rig, EAST, &ledger).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn a_trim_in_a_split_frees_nothing_until_the_other_region_has_it_and_trims_nothing_there() {
    let rig = Rig::three_regions(|plan| {
        plan.regions.truncate(2);
        compact_soon(plan);
    })
    .await;
    rig.split(EAST, CENTRAL);
    for _ in 0..8 {
        pour(&rig, EAST, 1).await.unwrap();
    }
    rig.client(EAST).session().trim([1], &end_of(&rig, EAST, 1).await).await.unwrap();
    rig.nodes(EAST).iter().for_each(|node| rig.kill(node));
    rig.nodes(EAST).iter().for_each(|node| rig.restart(node));
    rig.until_whole(EAST).await;
    rig.shell.run("read --shard 1").await.fails(1, "a trim or retention");
    tokio::time::sleep(Duration::from_secs(4)).await;
    assert!(largest_disk_bytes(&rig, EAST) >= 8 * MIB);

    rig.apply(Fault::Heal);
    until("east's disks to shrink", async || largest_disk_bytes(&rig, EAST) <= 3 * MIB).await;
    assert_eq!(rig.shell.run("read --shard 1 --region central --json").await.json().len(), 8 * 64);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn a_region_that_joins_after_a_trim_is_told_and_reads_what_is_left() {
    let mut rig = Rig::one_region(compact_soon).await;
    // Shards 1 and 7 share a lane.
    rig.shell.run("append --shard 7 a").await.succeeds();
    for _ in 0..8 {
        pour(&rig, EAST, 1).await.unwrap();
    }
    rig.client(EAST).session().trim([1], &end_of(&rig, EAST, 1).await).await.unwrap();
    rig.shell.run("append --shard 1 b").await.succeeds();
    until("the disks to shrink", async || largest_disk_bytes(&rig, EAST) <= 3 * MIB).await;

    rig.apply(Fault::AddRegion { region: "late".into() });
    for node in rig.nodes(EAST) {
        rig.apply(Fault::Restart { node, wipe: false });
        rig.until_whole(EAST).await;
    }
    rig.join(CENTRAL).await;
    let read = async |words| rig.shell.run(&format!("read --region late {words}")).await;
    until("what is left to arrive", async || read("--shard 1,7 --from oldest").await.stdout.ends_with("b\n"))
        .await;
    read("--shard 1").await.fails(1, "a trim or retention");
    assert_eq!(data(&rig, "--region late --shard 7").await, "a");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn an_idle_group_keeps_its_place_for_as_long_as_its_topic_keeps_entries() {
    let rig = Rig::one_region(|plan| plan.settings.retain_age = Some(Duration::from_secs(1))).await;
    let run = async |words: &str| rig.shell.run(words).await;
    run("topic create ledger --shards 2 --retain forever").await.succeeds();
    run("append --topic ledger --shard 0 a").await.succeeds();
    assert_eq!(data(&rig, "--topic ledger --group audit").await, "a");
    run("append --shard 1 later").await.succeeds();
    until("retention to pass it", async || run("read --shard 1").await.stderr.contains("retention")).await;

    // The group's own log can be trimmed up to any place that it has been active after.
    run("read --topic _group.audit --from end --bookmark old").await.succeeds();
    run("append --topic ledger b").await.succeeds();
    assert_eq!(data(&rig, "--topic ledger --group audit").await, "b");
    run("trim --topic _group.audit --before old").await.succeeds();
    run("append --topic ledger c").await.succeeds();
    assert_eq!(data(&rig, "--topic ledger --group audit").await, "c");
}
