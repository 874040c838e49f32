//! Short runs of `sennit bench` on real nodes. Nothing here depends on how fast they are.

use std::fs;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::SystemTime;

use sennit_lab::cluster::{LocalCluster, Plan};
use serde_json::Value;

const SENNIT: &str = env!("CARGO_BIN_EXE_sennit");

const PLAIN: &str = r#"
warm_up = "1s"
duration = "3s"
cluster = { regions = ["east", "far"], nodes = 3, shards = 12, lanes = 2, rtt = "20ms", tls = true }
load = { rate = 1000, zipf = 0.99, atomic_share = 0.1, sessions = 20, connections = 12, step = "1ms" }
read_then_write = { rate = 50, abroad_share = 0.5 }
tail = { readers = 2 }
"#;

const TROUBLES: &str = r#"
roaming = { clients = 2, rest = "20ms" }
hot_spot = [{ shards = [11], rate = 300, at = "1s", lasts = "1s" }]
reader = [{ kind = "replay", at = "1s" }, { kind = "slow", rate = 10 }, { kind = "stuck" }]
fault = [
    { fault = "split", region = "far", at = "200ms", lasts = "1s" },
    { fault = "freeze_client", at = "500ms", lasts = "1s" },
    { fault = "kill", node = "head of shard 0", at = "1500ms", lasts = "1s" },
]
"#;

fn start(folder: &Path, arguments: &str) -> Child {
    let mut command = Command::new(SENNIT);
    command.current_dir(folder).args(["bench", "--json", "--dir", "."]).args(arguments.split(' '));
    command.stdout(Stdio::piped()).spawn().unwrap()
}

fn figures(run: Child) -> Value {
    let output = run.wait_with_output().unwrap();
    let text = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.success(), "{text}");
    serde_json::from_str(&text).unwrap()
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn a_run_with_faults_is_measured_checked_and_plotted() {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("smoke.toml"), [PLAIN, TROUBLES].concat()).unwrap();
    let figures = figures(start(
        folder.path(),
        "smoke.toml --history history.jsonl --report report.html --plot plot.svg",
    ));

    assert_eq!(figures["offered_per_s"], 1100.0);
    assert_eq!(figures["violations"], 0);
    for field in
        ["append_p99_ms", "atomic_p99_ms", "remote_delivery_p99_ms", "longest_stall_ms", "catch_up_s"]
    {
        assert!(figures[field].is_number(), "{field} in {figures}");
    }
    assert_eq!(figures["replays"].as_array().unwrap().len(), 1);
    assert!(sennit_checker::check_file(folder.path().join("history.jsonl")).unwrap().is_clean());
    let report = fs::read_to_string(folder.path().join("report.html")).unwrap();
    assert!(report.contains("<svg") && report.contains("split far from east"));
    assert!(fs::read_to_string(folder.path().join("plot.svg")).unwrap().contains("acknowledged"));
}

#[test]
#[ignore = "long; .ci/run runs it"]
fn parts_on_a_used_cluster_merge_into_the_whole() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    fs::write(folder.join("plain.toml"), PLAIN).unwrap();
    let regions = vec!["east".into(), "far".into()];
    let plan =
        Plan { regions, nodes: 3, shards: 12, lanes: Some(2), ..Plan::new(SENNIT, folder.join("nodes")) };
    let _cluster = LocalCluster::start(plan).unwrap();
    let on_cluster = "plain.toml --cluster nodes/cluster.toml";
    figures(start(folder, &format!("{on_cluster} --duration 1")));

    let start_at = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 5;
    let parts = [("a", "--region east --part 1/2"), ("b", "--region far --part 1/2"), ("c", "--part 2/2")];
    let runs = parts.map(|(out, share)| {
        start(folder, &format!("{on_cluster} --start-at {start_at} {share} --out {out}"))
    });
    let acked = |figures: &Value| figures["waits"]["append"]["count"].as_u64().unwrap();
    let acked_in_parts: u64 = runs.map(figures).iter().map(acked).sum();

    let merged = figures(start(folder, "--merge a b c"));
    assert_eq!(merged["offered_per_s"], 1000.0);
    assert_eq!(acked(&merged), acked_in_parts);
    assert!(!merged["warnings"].to_string().contains("parts"));
    assert!(!start(folder, "--merge a a").wait().unwrap().success());
}
