//! A rolling upgrade of real nodes under checked load, from this program to a "next release", and back.
//!
//! That release is this tree with `next.patch` applied. It speaks one more protocol version, which adds fields and variants to
//! messages, to the controller's map, to lanes' logs and to reports. Its `status` has a note for each that is in use.
//!
//! It takes a second build, so it runs only by name: `cargo test -p sennit-cli --profile dev --test upgrade`.

#[allow(dead_code, unused_imports, reason = "the rig belongs to the other tests")]
#[path = "../processes/rig/mod.rs"]
mod rig;

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use sennit_lab::cluster::Fault;
use sennit_wire::PEER_VERSION;
use serde_json::Value;
use tokio::io::AsyncWriteExt;
use tokio::process::Command;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

use self::rig::{BINARY, CENTRAL, EAST, LANES, Rig, Running, Scratch, patiently, until};

const OLD: u32 = PEER_VERSION;
const NEW: u32 = PEER_VERSION + 1;

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn an_upgrade_rolls_forward_and_back_under_load_until_it_is_finalized() {
    let cluster = MixedCluster::start().await;
    let (rig, new_clients) = (&cluster.rig, NewClients::start(&cluster).await);
    let nodes = [rig.nodes(EAST), rig.nodes(CENTRAL)].concat();
    let (last, others) = nodes.split_last().unwrap();

    cluster.roll(others, NEW).await;
    cluster.refuses("admin finalize --yes", &format!("upgrade {last}")).await;
    // A new program on an empty disk must not take the cluster ahead.
    rig.apply(Fault::Restart { node: others[0].clone(), wipe: true });
    cluster.settle().await;
    cluster.install(last, NEW);
    rig.apply(Fault::Stop { node: last.clone() });
    cluster.refuses("admin finalize --yes", &format!("start or forget {last}")).await;
    rig.restart(last);
    cluster.settle().await;
    assert_eq!(cluster.versions().await, [(OLD, NEW)].into());
    assert_eq!(cluster.notes("upgraded").await.len(), nodes.len());
    assert_eq!([cluster.notes("mark").await, cluster.notes("greeted").await], [[].into(), [].into()]);

    // Every node has checkpointed, led lanes and sent its state with the new program.
    cluster.roll(&nodes, OLD).await;
    assert_eq!(cluster.versions().await, [(OLD, OLD)].into());

    cluster.roll(&nodes, NEW).await;
    cluster.refuses("admin finalize", "--yes").await;
    assert!(cluster.next("admin finalize --yes").status().await.unwrap().success());
    assert_eq!(cluster.versions().await, [(NEW, NEW)].into());
    // Each region has one for its map and one for each lane, the epoch lane too.
    let mark_count = 2 * (usize::from(LANES) + 2);
    until("the new fields and messages to be used", async || {
        cluster.notes("mark").await.len() == mark_count && cluster.notes("greeted").await.len() == nodes.len()
    })
    .await;
    let marks = cluster.notes("mark").await;

    cluster.install(last, OLD);
    rig.kill(last);
    let refusal = rig.cluster.apply(&Fault::Restart { node: last.clone(), wipe: false }).unwrap_err();
    assert!(refusal.to_string().contains(&format!("the data folder has format version {NEW}")), "{refusal}");
    rig.apply(Fault::Restart { node: last.clone(), wipe: true });
    let (log, refusal) =
        (cluster.folder(last).join("node.log"), format!("the node speaks protocol version {NEW}"));
    until("the old node to be refused", async || fs::read_to_string(&log).unwrap().contains(&refusal)).await;
    cluster.roll(std::slice::from_ref(last), NEW).await;

    // The new fields are on the disks. Were they lost, they would be drawn again.
    rig.nodes(EAST).iter().for_each(|node| rig.kill(node));
    rig.nodes(EAST).iter().for_each(|node| rig.restart(node));
    cluster.settle().await;
    assert_eq!((cluster.versions().await, cluster.notes("mark").await), ([(NEW, NEW)].into(), marks));

    for node in &nodes {
        let log = fs::read_to_string(cluster.folder(node).join("node.log")).unwrap();
        let complaint = log.lines().find(|line| line.contains("malformed data") && node != last);
        assert_eq!(complaint, None, "{node} was sent what it could not read");
    }
    new_clients.finish().await;
    cluster.rig.finish().await;
}

/// Two regions whose nodes each run either program. The rig's clients, which are old, load them throughout.
struct MixedCluster {
    rig: Rig,
    next: PathBuf,
    _launcher: Scratch,
}

impl MixedCluster {
    async fn start() -> Self {
        let (next, scratch) = (build_next(), Scratch::new());
        // It is called as `launcher node --config FOLDER/node.toml`.
        let (launcher, new) = (scratch.shell().path("launcher"), next.display());
        let script = format!(
            "#!/bin/sh\n[ -e \"$(dirname \"$3\")/upgraded\" ] && exec '{new}' \"$@\"\nexec '{BINARY}' \"$@\"\n"
        );
        fs::write(&launcher, script).unwrap();
        fs::set_permissions(&launcher, fs::Permissions::from_mode(0o755)).unwrap();
        let rig = Rig::three_regions(|plan| {
            plan.regions.truncate(2);
            plan.binary = launcher;
        });
        Self { rig: rig.await.loaded().await, next, _launcher: scratch }
    }

    fn folder(&self, node: &str) -> PathBuf {
        self.rig.cluster.plan().dir.join(node)
    }

    /// Chooses the program for the node's next start, by the newest version that it speaks.
    fn install(&self, node: &str, version: u32) {
        let flag = self.folder(node).join("upgraded");
        if version == NEW { fs::write(flag, "") } else { fs::remove_file(flag) }.unwrap();
    }

    /// Every other node is killed instead of stopped, so that each program also recovers from the other's crash.
    async fn roll(&self, nodes: &[String], version: u32) {
        for (place, node) in nodes.iter().cloned().enumerate() {
            self.install(&node, version);
            self.rig.apply(match place % 2 {
                0 => Fault::Stop { node: node.clone() },
                _ => Fault::Kill { node: node.clone() },
            });
            self.rig.restart(&node);
            self.settle().await;
        }
    }

    async fn settle(&self) {
        self.rig.shell.run("status --wait 55").await.succeeds();
        self.rig.progress().await;
        self.rig.flows(EAST, CENTRAL).await;
        self.rig.flows(CENTRAL, EAST).await;
    }

    /// A command of the new program.
    fn next(&self, words: &str) -> Command {
        let mut command = Command::new(&self.next);
        command
            .args(words.split(' '))
            .env("SENNIT_CLUSTER", self.rig.cluster.cluster_file())
            .kill_on_drop(true);
        command.stdin(Stdio::piped()).stdout(Stdio::piped());
        command
    }

    async fn refuses(&self, words: &str, saying: &str) {
        let output = patiently(words, self.next(words).output()).await.unwrap();
        assert!(
            !output.status.success() && String::from_utf8_lossy(&output.stderr).contains(saying),
            "{output:?}"
        );
    }

    async fn status_list(&self, name: &str) -> Vec<Value> {
        let output = self.next("status --wait 55 --json").output().await.unwrap();
        serde_json::from_slice::<Value>(&output.stdout).unwrap()[name].as_array().unwrap().clone()
    }

    /// What the nodes run at, each with the newest version that it speaks.
    async fn versions(&self) -> BTreeSet<(u32, u32)> {
        let number = |value: &Value| value.as_u64().unwrap() as u32;
        let nodes = self.status_list("nodes").await;
        nodes.iter().map(|node| (number(&node["version"]), number(&node["max_version"]))).collect()
    }

    async fn notes(&self, word: &str) -> BTreeSet<String> {
        let warnings = self.status_list("warnings").await;
        let notes = warnings.iter().filter_map(|warning| warning.as_str()?.strip_prefix("note: "));
        notes.filter(|note| note.contains(word)).map(Into::into).collect()
    }
}

/// A writer in east and a reader in central, of the new program. Each is one process for the whole test.
struct NewClients {
    stop: oneshot::Sender<()>,
    /// Gives the number of entries that it was told were appended.
    writer: JoinHandle<u64>,
    reader: Running,
}

impl NewClients {
    async fn start(cluster: &MixedCluster) -> Self {
        assert!(cluster.next("topic create counts --shards 1").status().await.unwrap().success());
        cluster.settle().await;
        let reader = Running::spawn(cluster.next("read --topic counts --region central --follow --json"));
        let mut appender = Running::spawn(cluster.next("append --topic counts --key all --region east"));
        let (stop, mut stopped) = oneshot::channel();
        let writer = tokio::spawn(async move {
            let (mut input, mut count) = (appender.child.stdin.take().unwrap(), 0);
            while stopped.try_recv().is_err() {
                input.write_all(format!("{count}\n").as_bytes()).await.unwrap();
                appender.line().await.expect("the new program's append failed");
                count += 1;
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
            drop(input);
            assert_eq!(appender.status().await, Some(0));
            count
        });
        Self { stop, writer, reader }
    }

    /// The reader must get each entry once, in order.
    async fn finish(mut self) {
        self.stop.send(()).ok();
        let count = self.writer.await.unwrap();
        for expected in 0..count {
            let line = self.reader.line().await.expect("the new program's read failed");
            assert_eq!(serde_json::from_str::<Value>(&line).unwrap()["data"], expected.to_string());
        }
        eprintln!("the new program appended and read {count} entries");
    }
}

fn build_next() -> PathBuf {
    let folder = Path::new(env!("CARGO_TARGET_TMPDIR")).join("next");
    let script = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/upgrade/build-next");
    let status = std::process::Command::new(script).arg(&folder).status().unwrap();
    assert!(status.success(), "the next release does not build; bring next.patch up to date");
    folder.join("target/debug/sennit")
}
