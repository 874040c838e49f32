//! Doing harm on time, and undoing it.

mod chaos;
mod recipes;

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use sennit_checker::Event;
use sennit_wire::{Cluster, Origin};

use self::recipes::Operator;
use super::load::{VICTIM_LEAD_US, start_victim};
use super::monitor::Monitor;
use super::results::Incident;
use super::run::Run;
use super::workload::{FaultKind, FaultSpec, Target};
use crate::cluster::{ClusterError, Fault, LocalCluster, NodeState};

/// How old the disk is that a rolled-back node returns with.
const ROLL_BACK_AGE: Duration = Duration::from_secs(1);

pub(super) struct Nemesis<'run> {
    run: &'run Arc<Run>,
    /// Without one, faults on servers are somebody else's to cause, and are only marked.
    cluster: Option<Arc<LocalCluster>>,
    monitors: &'run [Monitor],
    /// The nodes that a fault is under way on.
    struck: RefCell<BTreeSet<String>>,
    /// The nodes that a recipe has removed for good.
    forgotten: RefCell<BTreeSet<String>>,
}

impl<'run> Nemesis<'run> {
    pub fn new(run: &'run Arc<Run>, cluster: Option<Arc<LocalCluster>>, monitors: &'run [Monitor]) -> Self {
        Self { run, cluster, monitors, struck: RefCell::default(), forgotten: RefCell::default() }
    }

    /// The cluster as it is now, with the nodes that recipes added and without those that they removed.
    fn members(&self) -> Cluster {
        let mut cluster = self.cluster.as_ref().map_or_else(|| self.run.cluster.clone(), |it| it.cluster());
        for region in &mut cluster.regions {
            region.nodes.retain(|node| !self.forgotten.borrow().contains(&node.name));
        }
        cluster
    }

    fn members_of(&self, origin: Origin) -> Vec<String> {
        self.members().regions[usize::from(origin.0)].nodes.iter().map(|node| node.name.clone()).collect()
    }

    /// Returns once every fault has been undone. A chaos run's operator has yet to [finish](Operator::finish).
    pub async fn work(&self) -> Option<Operator<'_, 'run>> {
        let workload = &self.run.workload;
        match (&workload.chaos, &self.cluster) {
            (Some(chaos), Some(_)) => return Some(self.run_chaos(chaos).await),
            (Some(_), None) => {
                self.run.warn("no random faults were caused, since the cluster is not ours".into())
            }
            (None, _) => {}
        }
        let timeline = workload.fault.iter().flat_map(|spec| {
            let stretches_us = workload.stretches_us(spec.at, spec.lasts, spec.every);
            stretches_us.into_iter().map(|during_us| self.inflict(spec, during_us))
        });
        join_all(timeline).await;
        None
    }

    async fn inflict(&self, spec: &FaultSpec, during_us: Range<u64>) {
        let (run, inject_at_node) = (self.run, spec.fault);
        let origin = match &spec.node {
            Some(Target::Named(name)) => {
                run.cluster.nodes().find(|(_, node)| node.name == *name).map(|(origin, _)| origin)
            }
            _ => None,
        };
        let origin = origin.unwrap_or(run.origin_of(&spec.region));
        let planned_ms = (during_us.start / 1_000) as u32..(during_us.end / 1_000) as u32;
        let planned =
            |what| Incident { what, during_ms: planned_ms, split: inject_at_node == FaultKind::Split };
        if inject_at_node.strikes_client() {
            if run.leads(origin) {
                run.sleep_until(during_us.start.saturating_sub(VICTIM_LEAD_US)).await;
                start_victim(run, origin, inject_at_node, during_us).await;
                run.results().incidents.push(planned(format!(
                    "{} in {}",
                    inject_at_node.verb(),
                    run.name_of(origin)
                )));
            }
        } else if self.cluster.is_none() {
            run.warn("the faults on servers were only marked, since the cluster is not ours".into());
            run.results().incidents.push(planned(format!(
                "(expected) {} in {}",
                inject_at_node.verb(),
                run.name_of(origin)
            )));
        } else {
            run.sleep_until(during_us.start).await;
            let outcome = match inject_at_node {
                FaultKind::Split => self.split(origin, spec, during_us.end).await,
                _ => self.inject(origin, spec, during_us).await,
            };
            outcome.unwrap_or_else(|error| {
                run.violation(format!("a fault ({}) went wrong: {error}", inject_at_node.verb()))
            });
        }
    }

    async fn split(&self, origin: Origin, spec: &FaultSpec, until_us: u64) -> Result<(), ClusterError> {
        let (run, one_way) = (self.run, spec.one_way);
        let is_cut_off = |other: &Origin| spec.from.is_none() || *other == run.origin_of(&spec.from);
        let (mut cuts, began_ms) = (Vec::new(), run.now_ms());
        for other in run.cluster.origins().filter(|other| *other != origin).filter(is_cut_off) {
            run.record(|| Event::Split { between: [origin.0, other.0] });
            let cut =
                Fault::Split { from: run.name_of(origin).into(), to: run.name_of(other).into(), one_way };
            cuts.push(cut.to_string());
            self.apply(cut).await?;
        }
        self.hold(cuts.join(", "), began_ms, until_us, true).await;
        self.apply(Fault::HealLinks).await?;
        run.record(|| Event::Healed);
        Ok(())
    }

    async fn inject(
        &self,
        origin: Origin,
        spec: &FaultSpec,
        during_us: Range<u64>,
    ) -> Result<(), ClusterError> {
        let (run, inject_at_node, monitor) = (self.run, spec.fault, &self.monitors[usize::from(origin.0)]);
        let nodes: Vec<String> = match &spec.node {
            Some(target) => monitor.find(run, target).into_iter().collect(),
            None => self.members_of(origin),
        };
        let is_taken = |node| self.struck.borrow().contains(node) || self.forgotten.borrow().contains(node);
        if nodes.is_empty() || nodes.iter().any(is_taken) {
            if run.workload.chaos.is_none() {
                run.warn(format!(
                    "the fault at {:?} was left out, since its target was already down",
                    spec.at
                ));
            }
            return Ok(());
        }
        self.struck.borrow_mut().extend(nodes.clone());
        self.report_crashes(&nodes);
        for node in nodes.iter().cloned() {
            run.record(|| Event::NodeFault { region: origin.0, node, what: inject_at_node.verb().into() });
        }
        let began_ms = run.now_ms();
        let harmed =
            join_all(nodes.iter().map(|node| self.inject_at_node(node.clone(), spec, during_us.start))).await;
        self.hold(format!("{} {}", inject_at_node.verb(), nodes.join(", ")), began_ms, during_us.end, false)
            .await;
        self.report_crashes(&nodes);
        let mended = join_all(nodes.iter().map(|node| self.undo(node.clone(), inject_at_node))).await;
        self.struck.borrow_mut().retain(|node| !nodes.contains(node));
        harmed.into_iter().chain(mended).collect::<Result<(), _>>()?;
        if self.struck.borrow().is_empty() {
            monitor.healthy(run).await;
        }
        nodes.into_iter().for_each(|node| run.record(|| Event::NodeRecovered { region: origin.0, node }));
        Ok(())
    }

    async fn inject_at_node(&self, node: String, spec: &FaultSpec, time_us: u64) -> Result<(), ClusterError> {
        let mut random = self.run.random(("damage", time_us));
        let FaultSpec { own_region_only, sync_delay, mb_per_s, .. } = *spec;
        let fault = match spec.fault {
            FaultKind::Isolate => Fault::Isolate { node, own_region_only },
            FaultKind::SlowDisk => Fault::slow_disk(node, sync_delay, mb_per_s),
            FaultKind::FillDisk => Fault::FillDisk { node },
            FaultKind::Stop => Fault::Stop { node },
            FaultKind::Pause => Fault::Pause { node },
            FaultKind::Wipe => Fault::Wipe { node },
            FaultKind::Tear => Fault::Tear { node, bytes: random.u64(1..20_000) },
            FaultKind::Corrupt => Fault::Corrupt { node, bytes: random.u32(1..10), seed: random.u64(..) },
            FaultKind::RollBack => {
                self.apply(Fault::SaveDisk { node: node.clone() }).await?;
                tokio::time::sleep(ROLL_BACK_AGE).await;
                Fault::RestoreDisk { node }
            }
            _ => Fault::Kill { node },
        };
        self.apply(fault).await
    }

    async fn undo(&self, node: String, inject_at_node: FaultKind) -> Result<(), ClusterError> {
        match inject_at_node {
            FaultKind::Corrupt => Ok(()),
            _ if inject_at_node.is_healed_in_place() => self.apply(Fault::HealNode { node }).await,
            FaultKind::Pause => self.apply(Fault::Resume { node }).await,
            _ => self.apply(Fault::Restart { node, wipe: false }).await,
        }
    }

    pub fn report_all_crashes(&self) {
        self.report_crashes(&self.members().nodes().map(|(_, node)| node.name.clone()).collect::<Vec<_>>());
    }

    /// A node that ended by itself has crashed. This is asked before a restart can hide it, and at the end.
    fn report_crashes(&self, nodes: &[String]) {
        let states = nodes.iter().filter_map(|node| self.cluster.as_ref()?.state_of(node).ok());
        for NodeState { name, exit, log, .. } in states {
            if let Some(exit) = exit.filter(|exit| !exit.success()) {
                self.run.violation(format!("{name} crashed ({exit}): see {}", log.display()));
            }
        }
    }

    /// Lets a fault last, and notes it for the report.
    async fn hold(&self, what: String, began_ms: u32, until_us: u64, split: bool) {
        self.announce(&what, began_ms);
        self.run.sleep_until(until_us).await;
        self.record_incident(what, began_ms, split);
    }

    fn announce(&self, what: &str, began_ms: u32) {
        eprintln!("{:>7.1} s  {what}", f64::from(began_ms) / 1e3 - self.run.workload.warm_up.as_secs_f64());
    }

    fn record_incident(&self, what: String, began_ms: u32, split: bool) {
        let during_ms = began_ms..self.run.now_ms();
        self.run.results().incidents.push(Incident { what, during_ms, split });
    }

    async fn apply(&self, fault: Fault) -> Result<(), ClusterError> {
        let Some(cluster) = self.cluster.clone() else { return Ok(()) };
        tokio::task::spawn_blocking(move || cluster.apply(&fault)).await.expect("a fault does not panic")
    }
}

impl FaultKind {
    fn verb(self) -> &'static str {
        match self {
            Self::Kill => "kill",
            Self::Stop => "shut down",
            Self::Pause => "pause",
            Self::Wipe => "wipe",
            Self::RollBack => "roll back",
            Self::Tear => "tear the log of",
            Self::Corrupt => "corrupt",
            Self::SlowDisk => "slow the disk of",
            Self::FillDisk => "fill the disk of",
            Self::Isolate => "isolate",
            Self::Blackout => "black out",
            Self::Split => "split",
            Self::KillClient => "kill a client",
            Self::FreezeClient => "freeze a client",
            Self::PauseClient => "pause a client",
        }
    }
}
