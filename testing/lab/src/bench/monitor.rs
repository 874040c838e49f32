//! Watches one region's servers through their own reports: what they use, and whether they are whole.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use sennit::Client;
use sennit_wire::{Lane, NodeId, NodeInfo, Origin, Report, Route};
use tokio::sync::watch;

use super::BenchError;
use super::results::Count;
use super::run::Run;
use super::workload::Target;

/// Without faults nothing needs timing, and the servers are left in peace.
const CALM_PERIOD_US: u64 = 1_000_000;
const ALERT_PERIOD_US: u64 = 100_000;
/// While a node is frozen, each look takes this long.
const REPORT_TIMEOUT: Duration = Duration::from_millis(500);

pub(super) struct Monitor {
    origin: Origin,
    client: Client,
    latest: watch::Sender<Picture>,
}

/// What a region's nodes said when they were all asked.
#[derive(Clone, Default)]
struct Picture {
    asked_ms: u32,
    nodes: Vec<(NodeInfo, Option<Report>)>,
}

/// Finds the stretches of time for which something was amiss, erring on the long side.
#[derive(Default)]
struct Outages {
    fine_at_ms: u32,
    outages: bool,
}

impl Monitor {
    /// Returns once the region is healthy.
    pub async fn connect(run: &Run, origin: Origin) -> Result<Self, BenchError> {
        let options = run.options.clone().region(run.name_of(origin)).timeout(REPORT_TIMEOUT);
        let client = Client::connect(options).await.map_err(|error| run.unreachable(origin, error))?;
        let mut picture = Picture::default();
        let wait = async {
            while picture.problem().is_some() {
                tokio::time::sleep(Duration::from_millis(50)).await;
                picture.nodes = client.reports().await;
            }
        };
        let _ = tokio::time::timeout(run.workload.patience, wait).await;
        match picture.problem() {
            Some(problem) => Err(run.unreachable(origin, problem)),
            None => Ok(Self { origin, client, latest: watch::Sender::new(picture) }),
        }
    }

    /// Never returns.
    pub async fn watch(&self, run: &Run) {
        let calm =
            run.workload.chaos.is_none() && run.workload.fault.iter().all(|it| it.fault.strikes_client());
        let period_us = if calm { CALM_PERIOD_US } else { ALERT_PERIOD_US };
        let (mut reports, mut heads) = (BTreeMap::new(), Vec::new());
        let (mut shortages, mut rebuilds) = (Outages::default(), Outages::default());
        run.sleep_until(0).await;
        loop {
            let picture = Picture { asked_ms: run.now_ms(), nodes: self.client.reports().await };
            if run.leads(self.origin) {
                count_usage(run, &picture, &mut reports, &mut heads);
                let (mut results, now_ms) = (run.results(), run.now_ms());
                let short = picture.short_lane().is_some();
                results.short_of_replicas_ms.extend(shortages.note(short, picture.asked_ms..now_ms));
                results
                    .rebuilding_ms
                    .extend(rebuilds.note(short || picture.rebuild().is_some(), picture.asked_ms..now_ms));
            }
            self.latest.send_replace(picture);
            run.sleep_until((run.now_us() + 1).next_multiple_of(period_us)).await;
        }
    }

    /// Waits until every node is up and every lane has all of its history on all of its replicas.
    pub async fn healthy(&self, run: &Run) -> bool {
        let (mut pictures, since_ms) = (self.latest.subscribe(), run.now_ms());
        let healthy = pictures.wait_for(|picture| picture.asked_ms > since_ms && picture.problem().is_none());
        if tokio::time::timeout(run.workload.patience, healthy).await.is_ok() {
            return true;
        }
        let problem = self.latest.borrow().problem().unwrap_or_default();
        run.violation(format!("{} did not recover: {problem}", run.name_of(self.origin)));
        false
    }

    /// The name of the node that is now the target, if any is.
    pub fn find(&self, run: &Run, target: &Target) -> Option<String> {
        let (picture, layout) = (self.latest.borrow(), run.cluster.layout().of(self.origin));
        let replicas = |lane: Lane| Some(&picture.routes().get(usize::from(lane.0))?.replicas);
        let id = match target {
            Target::Named(name) => return Some(name.clone()),
            Target::Head(shard) => *replicas(layout.lane_of(*shard))?.first()?,
            Target::Follower(shard) => *replicas(layout.lane_of(*shard))?.last()?,
            Target::EpochHead => *replicas(layout.epoch_lane())?.first()?,
            Target::ControllerLeader => picture.leader()?,
        };
        picture.nodes.iter().find(|(node, _)| node.id == id).map(|(node, _)| node.name.clone())
    }
}

/// Adds what has changed since each node's last report to the second that has just been passing.
fn count_usage(
    run: &Run,
    picture: &Picture,
    earlier: &mut BTreeMap<NodeId, Report>,
    heads: &mut Vec<Option<NodeId>>,
) {
    let (mut cpu_ms, mut disk_bytes) = (0, 0);
    for report in picture.reports() {
        if let Some(before) = earlier.insert(report.node, report.clone()) {
            let before = if before.pid == report.pid { before } else { Report::default() };
            cpu_ms += report.cpu_ms.saturating_sub(before.cpu_ms);
            disk_bytes += report.disk.written_bytes.saturating_sub(before.disk.written_bytes);
        }
        let peak = &mut run.results().peak_rss_bytes;
        *peak = report.peak_rss_bytes.max(*peak);
    }
    let mut failovers = 0;
    if !picture.routes().is_empty() {
        let present: Vec<_> = picture.routes().iter().map(|route| route.replicas.first().copied()).collect();
        failovers = heads.iter().zip(&present).filter(|(before, now)| before != now).count() as u64;
        *heads = present;
    }
    let (mut series, second) =
        (run.series.lock().unwrap(), picture.asked_ms.saturating_sub(50) as usize / 1_000);
    series.add(second, Count::ServerCpuMs, cpu_ms);
    series.add(second, Count::DiskBytes, disk_bytes);
    series.add(second, Count::Failovers, failovers);
}

impl Picture {
    fn reports(&self) -> impl Iterator<Item = &Report> + Clone {
        self.nodes.iter().filter_map(|(_, report)| report.as_ref())
    }

    fn routes(&self) -> &[Route] {
        self.reports().max_by_key(|report| report.routes.version).map_or(&[], |report| &report.routes.lanes)
    }

    fn leader(&self) -> Option<NodeId> {
        self.reports().find(|report| report.controller.leader == Some(report.node)).map(|report| report.node)
    }

    /// A lane whose new appends do not reach as many replicas as they should.
    fn short_lane(&self) -> Option<String> {
        let wanted = self.reports().map(|report| usize::from(report.controller.replicas_wanted)).max();
        let shortage = |(lane, route): (Lane, &Route)| {
            let members = self.reports().filter(|report| route.replicas.contains(&report.node));
            let replicas = members.flat_map(|report| &report.replicas).filter(|replica| replica.lane == lane);
            let serving = replicas
                .clone()
                .filter(|it| it.generation == route.generation && it.waiting.is_none())
                .count();
            let reason =
                replicas.filter_map(|replica| replica.waiting.as_deref()).next().unwrap_or("none says why");
            (Some(serving) < wanted).then(|| format!("lane {lane} has {serving} replicas serving ({reason})"))
        };
        match self.routes() {
            [] => Some("no node says where the lanes are".into()),
            routes => (0..).map(Lane).zip(routes).find_map(shortage),
        }
    }

    /// The first node that says that a lane or some history is still being copied.
    fn rebuild(&self) -> Option<String> {
        self.nodes.iter().find_map(|(node, report)| {
            let Report { replicas, history, .. } = report.as_ref()?;
            match replicas.iter().find(|replica| replica.learner) {
                Some(replica) => Some(format!("{} is still catching up on lane {}", node.name, replica.lane)),
                None => (history.short_ranges > 0 || (!history.is_complete && history.unheard.is_empty()))
                    .then(|| format!("{} sees history that may be short of a copy", node.name)),
            }
        })
    }

    fn problem(&self) -> Option<String> {
        let outsider = |(node, _): &&(NodeInfo, _)| {
            self.reports().any(|report| report.controller.leader.is_none() && report.node == node.id)
        };
        let is_forgotten =
            |node: &NodeInfo| self.reports().any(|it| it.controller.forgotten.contains(&node.id));
        let silent = self.nodes.iter().find(|(node, report)| report.is_none() && !is_forgotten(node));
        (silent.map(|(node, _)| format!("{} does not answer", node.name)))
            .or_else(|| {
                self.nodes.iter().find(outsider).map(|(node, _)| format!("{} hears no controller", node.name))
            })
            .or_else(|| self.short_lane())
            .or_else(|| self.rebuild())
    }
}

impl Outages {
    /// Takes a look that lasted `look_ms`, and returns the lapse that it shows to be over.
    fn note(&mut self, outages: bool, look_ms: Range<u32>) -> Option<Range<u32>> {
        let ended = (self.outages && !outages).then_some(self.fine_at_ms..look_ms.end);
        self.outages = outages;
        if !outages {
            self.fine_at_ms = look_ms.start;
        }
        ended
    }
}
