//! Each rule in `deploy/alerts.yml` fires when its trouble is real, and none fires on a healthy cluster.
//!
//! Real nodes are scraped while things go wrong, and Prometheus's own `promtool` evaluates the shipped file
//! against those samples. Only the clock is changed: scrapes that were a moment apart are said to be a
//! minute apart, since some rules wait for an hour.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use sennit::{Client, Start, Status, Until};
use sennit_lab::cluster::Fault;
use sennit_wire::Lane;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use crate::rig::{CENTRAL, EAST, Rig, Scratch, until};

const RULES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/alerts.yml");

/// What a Prometheus server would have stored.
#[derive(Default)]
struct Prometheus {
    /// For each series, its value at each scrape that had it.
    series: BTreeMap<String, BTreeMap<usize, String>>,
    scrapes: usize,
    /// Each alert that was shown to fire.
    proven: BTreeSet<String>,
}

async fn fetch_metrics(address: &str) -> Option<String> {
    let (mut socket, mut answer) = (TcpStream::connect(address).await.ok()?, String::new());
    socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await.ok()?;
    socket.read_to_string(&mut answer).await.ok()?;
    answer.split_once("\r\n\r\n").filter(|(head, _)| head.contains(" 200 ")).map(|(_, body)| body.into())
}

impl Prometheus {
    async fn scrape(&mut self, rig: &Rig) {
        let cluster = rig.cluster.cluster();
        let pages = cluster.nodes().map(async |(_, node)| {
            let page = timeout(Duration::from_secs(1), fetch_metrics(node.http.as_ref().unwrap())).await;
            (format!(r#"job="sennit",instance="{}""#, node.name), page.ok().flatten())
        });
        for (target, page) in futures::future::join_all(pages).await {
            let up = (format!("up{{{target}}}"), u8::from(page.is_some()).to_string());
            let samples = page.iter().flat_map(|page| page.lines()).filter(|line| !line.starts_with('#'));
            let samples = samples.map(|line| line.rsplit_once(' ').unwrap());
            let samples =
                samples.map(|(name, value)| (name.replace('}', &format!(",{target}}}")), value.into()));
            for (name, value) in samples.chain([up]) {
                self.series.entry(name).or_default().insert(self.scrapes, value);
            }
        }
        self.scrapes += 1;
    }

    async fn scrape_for(&mut self, rig: &Rig, minutes: usize) {
        for _ in 0..minutes {
            self.scrape(rig).await;
            sleep(Duration::from_millis(50)).await;
        }
    }

    /// Has `promtool` check that a query has this result at the last scrape.
    fn assert_query(&self, rig: &Rig, query: &str, expected: Value) {
        let series = self.series.iter().map(|(name, values)| {
            let values = (0..self.scrapes).map(|scrape| values.get(&scrape).map_or("stale", String::as_str));
            json!({ "series": name, "values": Vec::from_iter(values).join(" ") })
        });
        let check =
            json!({ "expr": query, "eval_time": format!("{}m", self.scrapes - 1), "exp_samples": expected });
        let test =
            json!({ "interval": "1m", "input_series": Vec::from_iter(series), "promql_expr_test": [check] });
        let path = rig.shell.path("alerts-test.yml");
        let file = json!({ "rule_files": [RULES], "evaluation_interval": "1m", "tests": [test] });
        std::fs::write(&path, file.to_string()).unwrap();
        let ran = std::process::Command::new("promtool").args(["test", "rules"]).arg(path).output();
        let ran = ran.expect("promtool, from the package prometheus, is installed");
        let said = String::from_utf8_lossy(&[ran.stdout, ran.stderr].concat()).into_owned();
        assert!(ran.status.success(), "{said}");
    }

    /// `labels` narrows it down, as in `, to="far"`.
    fn assert_firing(&mut self, rig: &Rig, alert: &str, labels: &str) {
        let query = format!(r#"group(ALERTS{{alertname="{alert}", alertstate="firing"{labels}}})"#);
        self.assert_query(rig, &query, json!([{ "labels": "{}", "value": 1 }]));
        self.proven.insert(alert.into());
    }

    fn assert_quiet(&self, rig: &Rig, labels: &str) {
        self.assert_query(rig, &format!(r#"ALERTS{{alertstate="firing"{labels}}}"#), json!([]));
    }
}

/// Starts a cluster with disks of its own size, so that what else the machine writes does not count.
async fn start(regions: usize, nodes: usize, replicas: i64) -> (Rig, Prometheus) {
    let rig = Rig::three_regions(|plan| {
        plan.regions.truncate(regions);
        (plan.nodes, plan.lanes) = (nodes, Some(if nodes > 3 { 24 } else { 2 }));
        plan.set("tuning", "replicas", replicas);
        plan.set("tuning", "min_replicas", replicas.min(2));
        plan.set("tuning", "max_keys", 200);
        plan.set("storage", "segment_bytes", "1MiB");
        plan.set("storage", "cache_bytes", "64KiB");
        plan.set("storage", "reserve_bytes", "4MiB");
        plan.set("storage", "max_bytes", "64MiB");
    });
    let (rig, mut prometheus) = (rig.await, Prometheus::default());
    rig.shell.run("status --wait 50").await.succeeds();
    prometheus.scrape_for(&rig, 20).await;
    prometheus.assert_quiet(&rig, "");
    (rig, prometheus)
}

/// One entry on a quiet lane is stuck, and the origin restarts meanwhile.
async fn split() -> Prometheus {
    let (rig, mut prometheus) = start(2, 3, 3).await;
    rig.split(EAST, CENTRAL);
    rig.probe(EAST, &[0]).await;
    sleep(Duration::from_secs(5)).await;
    rig.nodes(EAST).iter().for_each(|node| rig.kill(node));
    rig.nodes(EAST).iter().for_each(|node| rig.restart(node));
    sleep(Duration::from_secs(6)).await;
    prometheus.scrape_for(&rig, 5).await;
    prometheus.assert_firing(&rig, "SennitRegionUnreachable", r#", region="central", from="east""#);
    prometheus.assert_firing(&rig, "SennitRegionLagging", r#", from="east", to="central""#);
    prometheus.assert_quiet(&rig, r#", alertname="SennitRegionLagging", from="central""#);

    rig.apply(Fault::Heal);
    rig.shell.run("status --wait 50").await.succeeds();
    prometheus.scrape_for(&rig, 20).await;
    prometheus.assert_quiet(&rig, r#", alertname=~"SennitRegion.*""#);
    prometheus
}

/// A region comes back from snapshots that are older than what another has copied.
async fn restored_region() -> Prometheus {
    let (rig, mut prometheus) = start(2, 1, 1).await;
    rig.apply(Fault::SaveDisk { node: "east-1".into() });
    rig.probe(EAST, &[0]).await;
    until("the entry to be shipped", async || {
        Status::gather(&[EAST, CENTRAL].map(|it| rig.client(it).clone()))
            .await
            .lag
            .iter()
            .all(|lag| lag.caught_up)
    })
    .await;
    rig.apply(Fault::RestoreDisk { node: "east-1".into() });
    rig.restart("east-1");
    until("east to stop", async || rig.shell.run("status").await.stdout.contains("STOPPED")).await;
    prometheus.scrape_for(&rig, 5).await;
    prometheus.assert_firing(&rig, "SennitRegionRolledBack", r#", region="east""#);
    prometheus
}

/// A group's only member leaves, and then its backlog is trimmed.
async fn abandoned_group() -> Prometheus {
    let (rig, mut prometheus) = start(1, 1, 1).await;
    let run = async |words| rig.shell.run(words).await.succeeds();
    run("topic create orders --shards 1").await;
    run("read --topic orders --group billing").await;
    prometheus.scrape_for(&rig, 10).await;
    prometheus.assert_quiet(&rig, "");

    run("append --topic orders order").await;
    sleep(Duration::from_secs(10)).await;
    prometheus.scrape_for(&rig, 10).await;
    prometheus.assert_firing(&rig, "SennitGroupLagging", r#", group="billing""#);
    run("read --topic orders --bookmark end").await;
    run("trim --topic orders --before end").await;
    prometheus.scrape_for(&rig, 10).await;
    prometheus.assert_firing(&rig, "SennitGroupUnreadable", r#", group="billing""#);

    run("group delete billing").await;
    prometheus.scrape_for(&rig, 10).await;
    prometheus.assert_quiet(&rig, "");
    prometheus
}

/// BUG-1882. The lag is on one side of a split, and the other side sees none.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "it needs promtool; .ci/run runs it"]
async fn a_split_hides_no_lag_of_a_group() {
    let order_in = async |region| {
        let (rig, mut prometheus) = start(2, 1, 1).await;
        let run = async |words: &str| rig.shell.run(words).await.succeeds();
        run("topic create orders --shards 1").await;
        run("read --topic orders --group billing --region east").await;
        rig.split(EAST, CENTRAL);
        run(&format!("append --topic orders order --region {region}")).await;
        sleep(Duration::from_secs(10)).await;
        prometheus.scrape_for(&rig, 10).await;
        prometheus.assert_firing(&rig, "SennitGroupLagging", r#", group="billing""#);
    };
    tokio::join!(order_in("east"), order_in("central"));
}

async fn many_keys() -> Prometheus {
    let (rig, mut prometheus) = start(1, 1, 1).await;
    let session = rig.client(EAST).session();
    while session.append_keyed(&rig.client(EAST).new_key(), [0], "paid").await.is_ok() {}
    prometheus.scrape_for(&rig, 10).await;
    prometheus.assert_firing(&rig, "SennitKeysFilling", "");
    prometheus
}

async fn lost_nodes() -> Prometheus {
    let (rig, mut prometheus) = start(1, 3, 3).await;
    for _ in 0..35 {
        rig.restart("east-3");
        rig.until_whole(EAST).await;
        prometheus.scrape_for(&rig, 1).await;
    }
    prometheus.assert_firing(&rig, "SennitFailoversRepeat", "");

    rig.kill("east-3");
    rig.until(EAST, "a failover", |view| view.replicas(Lane(0)).len() == 2).await;
    prometheus.scrape_for(&rig, 10).await;
    prometheus.assert_firing(&rig, "SennitNodeDown", r#", instance="east-3""#);
    prometheus.assert_firing(&rig, "SennitUnderReplicated", "");

    rig.cluster.stop();
    rig.restart("east-1");
    prometheus.scrape_for(&rig, 10).await;
    prometheus.assert_firing(&rig, "SennitNoController", "");
    prometheus.assert_firing(&rig, "SennitLaneWaiting", "");
    prometheus
}

async fn slow_follower() -> Prometheus {
    let (rig, mut prometheus) = start(1, 3, 3).await;
    for _ in 0..20 {
        let node = rig.until_whole(EAST).await.replicas(Lane(0)).pop().unwrap();
        rig.apply(Fault::Pause { node: node.clone() });
        let resume = async {
            sleep(Duration::from_millis(150)).await;
            rig.apply(Fault::Resume { node });
        };
        tokio::join!(rig.probe(EAST, &[0]), resume);
        prometheus.scrape(&rig).await;
    }
    prometheus.assert_firing(&rig, "SennitSlowAppends", "");
    prometheus
}

/// F11: one disk's syncs take 200 ms, and there is a node to spare.
async fn slow_disk() -> Prometheus {
    let (rig, mut prometheus) = start(1, 4, 3).await;
    let (node, session) = (String::from("east-2"), rig.client(EAST).session());
    rig.apply(Fault::slow_disk(node.clone(), None, None));
    until("the slow node to lose its lanes", async || {
        futures::future::try_join_all((0..8).map(|shard| session.append(shard, "paid"))).await.unwrap();
        !rig.view(EAST).await.holds_a_replica(&node)
    })
    .await;
    assert!(rig.shell.run("status").await.stdout.contains("east-2 has been slow"));
    prometheus.scrape_for(&rig, 5).await;
    prometheus.assert_firing(&rig, "SennitSlowNode", r#", instance="east-2""#);
    prometheus
}

/// A lane reserves a stamp for another that can neither commit nor fail over.
async fn undecided_append() -> Prometheus {
    let (rig, mut prometheus) = start(1, 5, 2).await;
    let view = rig.until_whole(EAST).await;
    let pairs = (0..24).flat_map(|whole| (0..24).map(move |stuck| (whole, stuck)));
    let (whole, stuck) = { pairs }
        .find(|&(whole, stuck)| {
            let (living, stuck) = (view.replicas(Lane(whole)), view.replicas(Lane(stuck)));
            living.contains(&stuck[0]) && !living.contains(&stuck[1])
        })
        .unwrap();
    // Each client has one of the two lanes decide, at random.
    let clients = futures::future::try_join_all((0..32).map(|_| Client::connect(rig.options(EAST)))).await;
    let doomed = rig.nodes(EAST).into_iter().filter(|node| !view.replicas(Lane(whole)).contains(node));
    doomed.for_each(|node| rig.apply(Fault::Pause { node }));
    let sessions: Vec<_> = clients.unwrap().iter().map(Client::session).collect();
    let shards = [u32::from(whole), u32::from(stuck)];
    let appends = futures::future::join_all(sessions.iter().map(|it| it.append_atomic(shards, "stuck")));
    assert!(timeout(Duration::from_secs(6), appends).await.is_err());
    prometheus.scrape_for(&rig, 3).await;
    prometheus.assert_firing(&rig, "SennitSlotStuck", "");
    prometheus
}

/// The only copy of a record rots, and then the disk fills.
async fn bad_disk() -> Prometheus {
    let (rig, mut prometheus) = start(1, 1, 1).await;
    let session = rig.client(EAST).session();
    let noise = || std::iter::repeat_with(|| fastrand::u8(..)).take(512 << 10).collect::<Vec<_>>();
    for _ in 0..40 {
        session.append(0, noise()).await.unwrap();
        prometheus.scrape_for(&rig, 2).await;
    }
    prometheus.assert_firing(&rig, "SennitDiskFilling", "");

    rig.apply(Fault::Corrupt { node: "east-1".into(), bytes: 20, seed: 1 });
    until("the damage to be found", async || {
        let replay = async {
            let mut reader = session.read([0], Start::Oldest, Until::End).await.ok()?;
            while reader.next().await?.is_ok() {}
            Some(())
        };
        _ = timeout(Duration::from_secs(1), replay).await;
        rig.view(EAST)
            .await
            .reports()
            .any(|report| report.replicas.iter().any(|replica| !replica.damaged.is_empty()))
    })
    .await;
    prometheus.scrape_for(&rig, 5).await;
    prometheus.assert_firing(&rig, "SennitDiskDamaged", "");
    prometheus.assert_firing(&rig, "SennitRecordsLost", "");
    prometheus.scrape_for(&rig, 65).await;
    prometheus.assert_firing(&rig, "SennitSlowRepair", "");

    until("the disk to stay full", async || {
        while session.append(1, noise()).await.is_ok() {}
        // Compaction now frees what padding there is, which may let a few more in.
        sleep(Duration::from_secs(1)).await;
        session.append(1, noise()).await.is_err()
    })
    .await;
    prometheus.scrape_for(&rig, 5).await;
    prometheus.assert_firing(&rig, "SennitDiskFull", "");
    prometheus
}

async fn unreadable_disk() -> Prometheus {
    let (rig, mut prometheus) = start(1, 1, 1).await;
    crate::damage::fail_reads(&rig, "east-1").await;
    prometheus.scrape_for(&rig, 5).await;
    prometheus.assert_firing(&rig, "SennitDiskReadErrors", "");
    prometheus
}

async fn absent_bucket() -> Prometheus {
    let scratch = Scratch::new();
    let folder = scratch.shell().path("not-mounted");
    let rig = Rig::one_region(|plan| {
        plan.settings.bucket = Some(folder.to_str().unwrap().into());
        plan.set("tuning", "upload_after", "100ms");
    })
    .await;
    let mut prometheus = Prometheus::default();
    rig.until(EAST, "the uploads to lag", |view| view.reports().any(|it| it.bucket.is_behind)).await;
    prometheus.scrape_for(&rig, 10).await;
    prometheus.assert_firing(&rig, "SennitBackupBehind", "");

    std::fs::create_dir(&folder).unwrap();
    rig.probe(EAST, &[0]).await;
    rig.until(EAST, "the uploads", |view| view.reports().all(|it| it.bucket.lag_ms == 0)).await;
    std::fs::rename(&folder, scratch.shell().path("elsewhere")).unwrap();
    rig.until(EAST, "a node to notice", |view| view.reports().any(|it| it.bucket.lacks_identity)).await;
    prometheus.scrape_for(&rig, 5).await;
    prometheus.assert_firing(&rig, "SennitBucketLoss", "");
    prometheus
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "it needs promtool, and takes a minute; .ci/run runs it"]
async fn every_alert_fires_when_its_trouble_is_real() {
    let runs = [
        split().await,
        restored_region().await,
        abandoned_group().await,
        many_keys().await,
        lost_nodes().await,
        slow_follower().await,
        slow_disk().await,
        undecided_append().await,
        bad_disk().await,
        unreadable_disk().await,
        absent_bucket().await,
    ];
    let rules = std::fs::read_to_string(RULES).unwrap();
    let shipped = rules.lines().filter_map(|line| line.trim().strip_prefix("- alert: ")).map(String::from);
    assert_eq!(
        BTreeSet::from_iter(runs.into_iter().flat_map(|run| run.proven)),
        BTreeSet::from_iter(shipped)
    );
}
