//! `sennit erase`, on real files and a real bucket.

use std::fs;
use std::path::{Path, PathBuf};

use sennit_checker::marks::{Marks, mark};
use sennit_lab::cluster::{Fault, Plan};

use crate::rig::s3::S3;
use crate::rig::{CENTRAL, EAST, Rig, Scratch, until};

fn marked_files(path: &Path, marks: &Marks) -> Vec<PathBuf> {
    match path.read_dir() {
        Ok(entries) => entries.flatten().flat_map(|entry| marked_files(&entry.path(), marks)).collect(),
        Err(_) => Vec::from_iter(fs::read(path).is_ok_and(|it| marks.are_in(&it)).then(|| path.into())),
    }
}

fn lines(numbers: std::ops::Range<usize>) -> String {
    numbers.map(|number| format!("{}{}\n", mark(number), " padding".repeat(number % 2 * 100))).collect()
}

async fn erase_under_kills_and_a_split(bucket: &Path, adjust: impl FnOnce(&mut Plan)) {
    let rig = Rig::three_regions(|plan| {
        plan.regions.truncate(2);
        (plan.nodes, plan.tls) = (3, true);
        plan.set("tuning", "upload_after", "300ms");
        plan.set("storage", "segment_bytes", "1MiB");
        adjust(plan);
    })
    .await;
    let (shell, admin) = (&rig.shell, rig.cluster.token().unwrap());
    let run = async |token: &str, words: &str, input: &str| {
        shell.feed(&format!("{words} --token {token}"), input.as_bytes()).await
    };
    let eraser =
        shell.run("token add eraser --read all --erase ann,people").await.succeeds().trim().to_owned();
    for (topic, first) in [("ann", 0), ("people", 2000), ("ledger", 4000)] {
        run(&admin, &format!("topic create {topic} --shards 1"), "").await.succeeds();
        run(&admin, &format!("append --topic {topic}"), &lines(first..first + 2000)).await.succeeds();
    }
    run(&admin, "append --topic ann,ledger shared", "").await.succeeds();
    run(&admin, "read --topic people --bookmark people.bookmark", "").await.succeeds();
    run(&admin, "append --topic people kept", "").await.succeeds();
    let ledger = run(&admin, "read --topic ledger", "").await.succeeds();
    let (erased, cluster) = (Marks::of(0..4000), shell.path(".sennit"));
    until("the bucket to have the marks", async || !marked_files(bucket, &erased).is_empty()).await;
    assert!(marked_files(&cluster, &erased).len() >= 3);

    run(&admin, "erase --topic ann --yes", "").await.fails(1, "does not grant");
    until("the nodes to know the token", async || run(&eraser, "status", "").await.status == Some(0)).await;
    run(&eraser, "erase --topic ann,ledger", "").await.fails(2, "add --yes");
    run(&eraser, "erase --topic ledger --yes", "").await.fails(1, "does not grant");
    // BUG-5107.
    run(&eraser, "erase --topic ann,ledger --yes", "").await.fails(1, "does not grant");
    run(&admin, "read --topic ann", "").await.succeeds();
    run(&eraser, "erase --shard people/0 --yes", "").await.fails(2, "--before");
    rig.split(EAST, CENTRAL);
    let said = run(&eraser, "erase --topic ann --yes --wait 2", "").await;
    said.fails(1, "it waits for east to hear that central has stopped appending");
    assert!(said.stdout.contains("atomic entries stay on these shards: ledger/0"), "{said:?}");
    run(&eraser, "erase --topic people --before people.bookmark --yes", "").await.succeeds();
    run(&admin, "read --topic people", "").await.fails(1, "trim");
    rig.apply(Fault::Heal);
    for node in [EAST, CENTRAL].map(|region| rig.nodes(region).remove(0)) {
        rig.kill(&node);
        rig.restart(&node);
    }
    let has_finished =
        async || run(&admin, "status", "").await.stdout.contains("erased from every node's files");
    until("the erasure to finish", has_finished).await;
    assert_eq!(
        [marked_files(&cluster, &erased), marked_files(bucket, &erased)].concat(),
        Vec::<PathBuf>::new()
    );
    assert!(!run(&admin, "status", "").await.stdout.contains("old versions"));
    for region in ["east", "central"] {
        assert_eq!(
            run(&admin, &format!("read --topic ledger --region {region}"), "").await.succeeds(),
            ledger
        );
        let left =
            run(&admin, &format!("read --topic people --from oldest --region {region}"), "").await.succeeds();
        assert!(left.lines().count() == 1 && left.contains("kept"), "{left}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_file_has_an_erased_entry() {
    let folder = Scratch::new();
    let bucket = folder.shell().path("");
    erase_under_kills_and_a_split(&bucket, |plan| {
        plan.settings.bucket = Some(bucket.to_str().unwrap().into())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "it needs versitygw; .ci/run runs it"]
async fn no_object_in_s3_has_an_erased_entry() {
    let s3 = S3::start().await;
    erase_under_kills_and_a_split(&s3.path("data/log"), |plan| s3.serve(plan, "erased")).await;
}
