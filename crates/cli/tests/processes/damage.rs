//! A disk fails reads, or an entry is damaged on every replica of its region.

use std::fs;
use std::os::unix::fs::FileExt;

use sennit::{Client, ClientOptions, ReadError, Start, Status, Until};
use sennit_lab::cluster::{LocalCluster, Plan};
use sennit_wire::Lane;
use tempfile::TempDir;

use crate::rig::{EAST, Rig, patiently, until};

const DOOMED: &str = "the entry that is to be damaged";

async fn connect(cluster: &LocalCluster, region: &str) -> Client {
    Client::connect(ClientOptions::from_file(cluster.cluster_file()).unwrap().region(region)).await.unwrap()
}

async fn replay(client: &Client, shard: u32) -> Result<usize, ReadError> {
    let (mut reader, mut count) = (client.session().read([shard], Start::Oldest, Until::End).await?, 0);
    while reader.next().await.transpose()?.is_some() {
        count += 1;
    }
    Ok(count)
}

/// Shards 0 and 2 share a lane. Each shard has 3 entries, and the second of shard 0 is damaged in east.
async fn damaged_cluster(folder: &TempDir, regions: &[&str]) -> LocalCluster {
    let mut plan = Plan::new(env!("CARGO_BIN_EXE_sennit"), folder.path());
    plan.regions = regions.iter().map(|name| name.to_string()).collect();
    (plan.nodes, plan.shards, plan.lanes) = (3, 4, Some(2));
    plan.set("storage", "cache_bytes", "1B");
    let cluster = LocalCluster::start(plan).unwrap();
    let session = connect(&cluster, "east").await.session();
    for number in 0..3 {
        for shard in 0..3 {
            session.append(shard, if (shard, number) == (0, 1) { DOOMED } else { "whole" }).await.unwrap();
        }
    }
    for region in regions {
        connect(&cluster, region).await.session().follow(&session.context()).await.unwrap();
    }
    for node in cluster.nodes().iter().filter(|node| node.region == "east") {
        let mut hits = 0;
        for path in fs::read_dir(&node.data).unwrap().map(|file| file.unwrap().path()) {
            if path.extension().is_some_and(|extension| extension == "log") {
                let (bytes, file) = (fs::read(&path).unwrap(), fs::File::options().write(true).open(&path));
                let file = file.unwrap();
                for (at, _) in
                    bytes.windows(DOOMED.len()).enumerate().filter(|(_, it)| *it == DOOMED.as_bytes())
                {
                    file.write_all_at(b"X", at as u64).unwrap();
                    hits += 1;
                }
            }
        }
        assert!(hits > 0, "{} does not hold the entry", node.name);
    }
    cluster
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_damaged_entry_is_repaired_from_another_region() {
    let folder = TempDir::new().unwrap();
    let cluster = damaged_cluster(&folder, &["east", "far"]).await;
    let clients = [connect(&cluster, "east").await, connect(&cluster, "far").await];
    assert_eq!(replay(&clients[0], 0).await, Ok(3));
    let reports = clients[0].reports().await;
    assert!(reports.iter().flat_map(|(_, report)| report).any(|report| report.disk.damage_found > 0));
    until("health", async || Status::gather(&clients).await.healthy).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn with_no_copy_left_its_readers_and_status_are_told_and_other_readers_go_on() {
    let folder = TempDir::new().unwrap();
    let cluster = damaged_cluster(&folder, &["east"]).await;
    let east = connect(&cluster, "east").await;
    let error = patiently("the replay", replay(&east, 0)).await.unwrap_err();
    assert!(
        matches!(error, ReadError::Damaged { lane: Lane(0), first, last, .. } if first == last),
        "{error}"
    );
    let ReadError::Damaged { resume_at: Some(stamp), .. } = error else { panic!("no stamp: {error}") };
    assert!(error.to_string().ends_with(&stamp.to_string()));
    let mut rest = east.session().read([0], Start::Stamp(stamp), Until::End).await.unwrap();
    assert_eq!(patiently("the last entry", rest.next()).await.unwrap().unwrap().stamp, stamp);
    assert!(rest.next().await.is_none());

    let status = Status::gather(std::slice::from_ref(&east)).await;
    assert!(status.problems.iter().any(|line| line.contains("lane 0 has lost records")), "{status}");
    assert_eq!([replay(&east, 1).await, replay(&east, 2).await], [Ok(3), Ok(3)]);
    let mut tail = east.session().read([0], Start::End, Until::Forever).await.unwrap();
    east.session().append(0, "later").await.unwrap();
    assert_eq!(patiently("the tail", tail.next()).await.unwrap().unwrap().data, "later");
}

/// Has the operating system fail some of a lone node's reads. Its segments must be of 1 MiB.
pub async fn fail_reads(rig: &Rig, node: &str) {
    let (client, data) = (rig.client(EAST), rig.cluster.state_of(node).unwrap().data);
    let indexes = || {
        let paths = fs::read_dir(&data).unwrap().map(|file| file.unwrap().path());
        let mut indexes: Vec<_> =
            paths.filter(|path| path.extension().is_some_and(|it| it == "index")).collect();
        indexes.sort();
        indexes
    };
    while indexes().len() < 3 {
        client.session().append(0, Vec::from_iter((0..256 << 10).map(|_| fastrand::u8(..)))).await.unwrap();
    }
    // These are finished, and the node has yet to open them for reading. A folder cannot be read.
    for index in &indexes()[..2] {
        fs::remove_file(index).unwrap();
        fs::create_dir(index).unwrap();
    }
    let has_failed = async || rig.view(EAST).await.report(node).is_some_and(|it| it.disk.read_errors > 0);
    let reading = async { (replay(client, 0).await, std::future::pending::<()>().await) };
    tokio::select! {
        _ = reading => {}
        () = until("a read to fail", has_failed) => {}
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "long; .ci/run runs it"]
async fn read_errors_are_logged_and_status_names_the_node() {
    let rig = Rig::one_region(|plan| {
        plan.nodes = 1;
        plan.set("storage", "segment_bytes", "1MiB");
        plan.set("storage", "cache_bytes", "64KiB");
    })
    .await;
    fail_reads(&rig, "east-1").await;
    let status = rig.shell.run("status").await;
    assert!(
        status.status == Some(1) && status.stdout.contains("east-1's disk is failing reads"),
        "{status:?}"
    );
    let log = rig.cluster.state_of("east-1").unwrap().log;
    until("a log line", async || fs::read_to_string(&log).unwrap().contains("the disk failed a read")).await;
}
