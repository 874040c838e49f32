//! Data folders that the real binary wrote, opened by a real cluster.
//!
//! Each region has one node, and the regions cannot reach each other when the folders are opened.
//! So nothing that has become unreadable can be quietly repaired from a peer.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use sennit::{AppendKey, Bookmark, Client, ClientOptions, Cluster, Context, KeyedError, Start, Until};
use sennit_lab::cluster::{CLUSTER_FILE, LocalCluster, Plan};
use sennit_wire::STORE_FORMAT;
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

use crate::{ADVICE, is_recording, recorded, releases, version};

const SHARDS: u32 = 4;
const REGIONS: [&str; 2] = ["east", "far"];

/// What the clients were told when the folders were written.
#[derive(Serialize, Deserialize)]
struct Told {
    cluster: String,
    keyed_stamp: String,
    context: String,
    /// Taken after east's first entry.
    bookmark: String,
    /// For each region, every entry in its order.
    replays: [Vec<String>; 2],
}

#[tokio::test]
async fn folders_of_every_release_are_read_back_and_written_to() {
    for release in releases() {
        read_back_and_write_to(&recorded(&format!("disk-{release}"))).await;
    }
}

#[tokio::test]
async fn folders_of_this_program_are_read_back_and_written_to() {
    let (scratch, package) = (TempDir::new().unwrap(), env!("CARGO_PKG_VERSION"));
    let is_kept = is_recording() && releases().all(|release| release != package);
    let folders = if is_kept { recorded(&format!("disk-{package}")) } else { scratch.path().join("disk") };
    record(&folders).await;
    fs::write(folders.join(version::SCHEMA_FILE), version::schema(STORE_FORMAT)).unwrap();
    for protocol in version::PROTOCOLS {
        fs::write(folders.join(protocol.file), protocol.schema(protocol.newest)).unwrap();
    }
    read_back_and_write_to(&folders).await;
}

#[tokio::test]
async fn a_shard_refuses_offsets_until_its_entries_of_release_0_4_are_trimmed() {
    let (folders, scratch) = (recorded("disk-0.4.0"), TempDir::new().unwrap());
    let told: Told = serde_json::from_slice(&fs::read(folders.join("told.json")).unwrap()).unwrap();
    let cluster = restore(&folders, &told, scratch.path());
    for client in connect(&cluster).await {
        let session = client.session();
        let upgrade = session.read([2], Start::End, Until::End).await.unwrap().bookmark();
        let stamp = session.append(2, "new").await.unwrap();
        assert!(session.offsets([2]).await.unwrap().has_uncounted);
        let refusal = session.read([2], Start::Offset(0), Until::End).await.err();
        assert_eq!(refusal, Some(sennit::ReadError::Uncounted(2.into())));
        let backlog = session.count_after(&upgrade, [2]).await.unwrap()[0];
        assert_eq!((backlog.entries, backlog.is_exact), (1, true));

        session.trim([2], &upgrade).await.unwrap();
        let offsets = sennit::Offsets { first: 0, end: 1, kept: 1, has_uncounted: false };
        assert_eq!(session.offsets([2]).await, Ok(offsets));
        let mut reader = session.read([2], Start::Offset(0), Until::End).await.unwrap();
        assert_eq!(reader.next().await.unwrap().unwrap().stamp, stamp);
    }
}

/// Release 0.1 labelled its folders as 0.2 did.
#[test]
fn a_folder_of_release_0_2_is_refused_and_left_as_it_is() {
    let contents = |data: &Path| {
        let files = fs::read_dir(data).unwrap().map(Result::unwrap);
        files.map(|file| (file.file_name(), fs::read(file.path()).unwrap())).collect::<BTreeMap<_, _>>()
    };
    let scratch = TempDir::new().unwrap();
    drop(LocalCluster::start(plan(scratch.path(), Duration::ZERO)).unwrap());
    let (node, data) = (scratch.path().join("east-1"), scratch.path().join("east-1/data"));
    for has_identity_file in [true, false] {
        fs::remove_dir_all(&data).unwrap();
        copy_data(&recorded("refused-0.2.0"), &data);
        if !has_identity_file {
            fs::remove_file(data.join("identity")).unwrap();
        }
        let before = contents(&data);
        let mut command = Command::new(env!("CARGO_BIN_EXE_sennit"));
        let output = command.args(["node", "--config"]).arg(node.join("node.toml")).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && said.contains("written by release 0.1 or 0.2"), "{said}");
        assert!(contents(&data) == before, "the folder was changed");
    }
}

async fn read_back_and_write_to(folders: &Path) {
    let told: Told = serde_json::from_slice(&fs::read(folders.join("told.json")).unwrap()).unwrap();
    let scratch = TempDir::new().unwrap();
    let cluster = restore(folders, &told, scratch.path());
    let [east, far] = connect(&cluster).await;

    for (client, expected) in [&east, &far].into_iter().zip(&told.replays) {
        client.session().follow(&told.context.parse::<Context>().unwrap()).await.expect(ADVICE);
        assert_eq!(&replay(client, Start::Beginning).await, expected, "{ADVICE}");
    }
    let bookmark: Bookmark = told.bookmark.parse().expect(ADVICE);
    assert_eq!(replay(&east, Start::Bookmark(bookmark)).await, told.replays[0][1..]);

    assert_eq!(append_keyed(&east).await, Ok(told.keyed_stamp), "a key was forgotten");
    let writer = east.writer("billing").await.unwrap();
    assert_eq!((writer.next_number(), writer.was_committed(2, [0, 1])), (3, Ok(true)));
    let stamp = writer.append(3, [2, 3], "new").await.unwrap();
    let mut expected = told.replays[0].clone();
    expected.push(format!("{stamp} [2, 3] new"));
    assert_eq!(replay(&east, Start::Beginning).await, expected);
    for client in [east, far] {
        assert_eq!(client.reports().await[0].1.as_ref().unwrap().disk.damage_found, 0, "{ADVICE}");
    }
    for node in cluster.nodes() {
        assert!(version::of_folder(&node.data) >= version::of_folder(&folders.join(&node.name)));
    }
}

async fn record(folders: &Path) {
    let scratch = TempDir::new().unwrap();
    let plan = plan(scratch.path(), Duration::from_millis(10));
    let mut compacting = plan.clone();
    compacting.set("storage", "compact_after", "100ms");
    let first_run = LocalCluster::start(compacting).unwrap();
    let [east, far] = connect(&first_run).await;
    let (here, there) = (east.session(), far.session());
    here.append(0, "plain").await.unwrap();
    here.append_atomic([0, 1, 3], "atomic across lanes").await.unwrap();
    let keyed_stamp = append_keyed(&east).await.unwrap();
    let writer = east.writer("billing").await.unwrap();
    writer.append(1, [1], "numbered").await.unwrap();
    there.follow(&here.context()).await.unwrap();
    there.append_atomic([1, 2], "a reply from far").await.unwrap();
    // Each folder is to have a pack too.
    let has_pack = |data: &Path| {
        fs::read_dir(data).unwrap().flatten().any(|it| it.file_name().to_string_lossy().ends_with(".pack"))
    };
    for node in first_run.nodes() {
        let packed = async {
            while !has_pack(&node.data) {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(30), packed).await.expect("nothing was compacted");
    }
    drop(first_run);

    // The restart puts the state so far in a checkpoint, and what follows is found only in records.
    let cluster = LocalCluster::start(plan).unwrap();
    here.follow(&there.context()).await.unwrap();
    writer.append(2, [0, 1], "numbered and atomic").await.unwrap();
    let (first, second) = (here.submit(2, "").await, here.submit(2, "batched").await);
    tokio::try_join!(first, second).unwrap();
    let mut reader = here.read(0..SHARDS, Start::Beginning, Until::End).await.unwrap();
    reader.next().await.unwrap().unwrap();
    there.follow(&writer.context()).await.unwrap();
    there.follow(&here.context()).await.unwrap();
    let told = Told {
        cluster: cluster.cluster().id.to_string(),
        keyed_stamp,
        context: there.context().to_string(),
        bookmark: reader.bookmark().to_string(),
        replays: [replay(&east, Start::Beginning).await, replay(&far, Start::Beginning).await],
    };
    assert!(told.replays.iter().all(|replay| replay.len() == 8));
    drop(cluster);

    fs::remove_dir_all(folders).ok();
    for node in REGIONS.map(|region| format!("{region}-1")) {
        copy_data(&scratch.path().join(&node).join("data"), &folders.join(node));
    }
    fs::write(folders.join("told.json"), serde_json::to_string_pretty(&told).unwrap() + "\n").unwrap();
}

/// Makes a cluster on ports that are free today, and swaps in the recorded identity and disks.
fn restore(folders: &Path, told: &Told, scratch: &Path) -> LocalCluster {
    let plan = plan(scratch, Duration::from_secs(3600));
    let fresh = LocalCluster::start(plan.clone()).unwrap().cluster();
    let cluster = Cluster { id: told.cluster.clone().try_into().unwrap(), ..fresh };
    fs::write(scratch.join(CLUSTER_FILE), cluster.to_toml()).unwrap();
    for (_, node) in cluster.nodes() {
        let data = scratch.join(&node.name).join("data");
        fs::remove_dir_all(&data).unwrap();
        copy_data(&folders.join(&node.name), &data);
    }
    LocalCluster::start(plan).unwrap_or_else(|error| panic!("{ADVICE}: {error}"))
}

fn plan(folder: &Path, rtt: Duration) -> Plan {
    let mut plan = Plan::new(env!("CARGO_BIN_EXE_sennit"), folder);
    (plan.regions, plan.nodes) = (REGIONS.map(String::from).into(), 1);
    (plan.shards, plan.lanes, plan.rtt) = (SHARDS, Some(2), rtt);
    plan.set("storage", "segment_bytes", "64KiB");
    plan.set("storage", "reserve_bytes", "16KiB");
    plan
}

fn copy_data(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for file in fs::read_dir(from).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), to.join(file.file_name())).unwrap();
    }
}

async fn connect(cluster: &LocalCluster) -> [Client; 2] {
    let options = ClientOptions::from_file(cluster.cluster_file()).unwrap();
    let [east, far] = REGIONS.map(|region| Client::connect(options.clone().region(region)));
    let logs = || cluster.nodes().iter().flat_map(|node| fs::read_to_string(&node.log)).collect::<String>();
    tokio::try_join!(east, far).unwrap_or_else(|error| panic!("{ADVICE}: {error}\n{}", logs())).into()
}

async fn append_keyed(client: &Client) -> Result<String, KeyedError> {
    let key = AppendKey::undated("order 17");
    client.session().append_keyed(&key, [2, 3], "keyed").await.map(|stamp| stamp.to_string())
}

async fn replay(client: &Client, start: Start) -> Vec<String> {
    let mut reader = client.session().read(0..SHARDS, start, Until::End).await.expect(ADVICE);
    let mut lines = Vec::new();
    while let Some(entry) = reader.next().await.transpose().expect(ADVICE) {
        let shards: Vec<_> = entry.shards().iter().map(|shard| shard.0).collect();
        lines.push(format!("{} {shards:?} {}", entry.stamp, String::from_utf8_lossy(&entry.data)));
    }
    lines
}
