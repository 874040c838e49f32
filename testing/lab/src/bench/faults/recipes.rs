//! The recipes of `docs/OPERATIONS.md`, followed with the real `sennit admin` and `sennit status --wait`.
//!
//! The operator believes `status`, as a real one would. Around each recipe, every region is read so that
//! the history shows what it kept.

use std::collections::BTreeMap;
use std::fmt;
use std::fs::{self, File};
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use futures::future::{join, join_all};
use sennit::Client;
use sennit_checker::Event;
use sennit_wire::{Origin, Report, Shard};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::Nemesis;
use crate::bench::readers::RetentionProbe;
use crate::bench::workload::Recipe;
use crate::cluster::{ClusterError, Fault, LocalCluster, eventually};

/// How long a region is left on the wrong disks, or without a node.
const MISTAKE_LASTS: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub(in crate::bench) struct Operator<'a, 'run> {
    nemesis: &'a Nemesis<'run>,
    cluster: Arc<LocalCluster>,
    random: Rng,
    /// How often each recipe has run to completion.
    completed: BTreeMap<Recipe, u64>,
    /// The nodes whose disks were copied as the run began.
    backed_up: Vec<String>,
}

#[derive(Clone, Copy)]
pub(in crate::bench) struct Task {
    recipe: Recipe,
    pub origin: Origin,
}

#[derive(Debug, thiserror::Error)]
enum RecipeError {
    #[error(transparent)]
    Cluster(#[from] ClusterError),
    #[error("`sennit {command}` failed:\n{output}")]
    Command { command: String, output: String },
    #[error("an entry from after the snapshots did not reach every region")]
    NotShipped,
    #[error("the restored region did not stop")]
    NotStopped,
}

impl<'a, 'run> Operator<'a, 'run> {
    pub async fn new(nemesis: &'a Nemesis<'run>, recipes: &[Recipe]) -> Self {
        let (run, cluster) = (nemesis.run, nemesis.cluster.clone().expect("chaos has a cluster of its own"));
        let completed = recipes.iter().map(|recipe| (*recipe, 0)).collect();
        let mut operator =
            Self { nemesis, cluster, random: run.random("recipes"), completed, backed_up: Vec::new() };
        for origin in run.cluster.origins().filter(|_| recipes.contains(&Recipe::RestoreNode)) {
            let node = operator.random.choice(nemesis.members_of(origin)).expect("a region has nodes");
            match nemesis.apply(Fault::SaveDisk { node: node.clone() }).await {
                Ok(()) => operator.backed_up.push(node),
                Err(error) => run.violation(format!("{node} could not be backed up: {error}")),
            }
        }
        operator
    }

    /// One of the recipes that have been completed least often, in a region where it is possible.
    pub fn next_task(&mut self) -> Option<Task> {
        let origins = || self.nemesis.run.cluster.origins();
        let tasks =
            self.completed.keys().flat_map(|&recipe| origins().map(move |origin| Task { recipe, origin }));
        let mut tasks: Vec<_> = tasks.filter(|task| self.is_possible(*task)).collect();
        self.random.shuffle(&mut tasks);
        tasks.into_iter().min_by_key(|task| self.completed[&task.recipe])
    }

    fn is_possible(&self, Task { recipe, origin }: Task) -> bool {
        match recipe {
            // A region gains few nodes and never shrinks, so clients with the first cluster file still find it.
            Recipe::AddNode | Recipe::ReplaceNode => self.cluster.spare_links(origin) > 0,
            Recipe::DrainAndForget => self.nemesis.members_of(origin).len() > self.cluster.plan().nodes,
            Recipe::DrainAndEnlist => self.nemesis.members_of(origin).len() > 3,
            Recipe::RestoreNode => self.backup_in(origin).is_some(),
            // It waits for `finish`.
            Recipe::RestoreRegion => false,
            _ => true,
        }
    }

    fn backup_in(&self, origin: Origin) -> Option<String> {
        self.nemesis.members_of(origin).into_iter().find(|node| self.backed_up.contains(node))
    }

    /// Follows the recipe while `faults` runs. Returns whether both ended in health.
    pub async fn perform(&mut self, task: Task, faults: impl Future<Output = bool>) -> bool {
        let (nemesis, run, region) = (self.nemesis, self.nemesis.run, task.origin.0);
        let probes = join_all(run.cluster.origins().map(|origin| RetentionProbe::begin(run, origin))).await;
        let (what, began_ms) = (format!("{} in {}", task.recipe, run.name_of(task.origin)), run.now_ms());
        run.record(|| Event::NodeFault { region, node: "operator".into(), what: what.clone() });
        nemesis.announce(&what, began_ms);
        let (outcome, has_recovered) = join(self.follow(task), faults).await;
        run.record(|| Event::NodeRecovered { region, node: "operator".into() });
        nemesis.record_incident(what.clone(), began_ms, false);
        match &outcome {
            Ok(()) => *self.completed.entry(task.recipe).or_default() += 1,
            Err(error) => run.violation(format!("the recipe to {what} failed: {error}")),
        }
        if outcome.is_err() || !has_recovered {
            return false;
        }
        join_all(probes.into_iter().map(|probe| probe.finish(run))).await;
        true
    }

    async fn follow(&mut self, Task { recipe, origin }: Task) -> Result<(), RecipeError> {
        let mut nodes = self.nemesis.members_of(origin);
        self.random.shuffle(&mut nodes);
        let (node, region) = (&nodes[0], self.nemesis.run.name_of(origin));
        match recipe {
            Recipe::AddNode => self.nemesis.apply(Fault::AddNode { region: region.into() }).await?,
            Recipe::DrainAndForget => {
                self.sennit(&["admin", "drain", node]).await?;
                self.apply(node, |node| Fault::Stop { node }).await?;
                self.forget(node).await?;
            }
            Recipe::DrainAndEnlist => {
                self.sennit(&["admin", "drain", node]).await?;
                self.restart(node).await?;
                self.sennit(&["admin", "enlist", node]).await?;
            }
            Recipe::RollingRestart => {
                for node in &nodes {
                    self.restart(node).await?;
                    self.await_health().await?;
                }
            }
            Recipe::ReplaceDisk => self.apply(node, |node| Fault::Restart { node, wipe: true }).await?,
            Recipe::ReplaceNode => {
                self.apply(node, |node| Fault::Wipe { node }).await?;
                self.nemesis.apply(Fault::AddNode { region: region.into() }).await?;
                self.forget(node).await?;
            }
            Recipe::ReplaceEveryDisk => {
                for node in &nodes {
                    self.apply(node, |node| Fault::Restart { node, wipe: true }).await?;
                    self.await_health().await?;
                }
            }
            Recipe::RestoreNode => {
                let node = self.backup_in(origin).expect("the recipe is possible");
                self.apply(&node, |node| Fault::RestoreDisk { node }).await?;
                self.apply(&node, |node| Fault::Restart { node, wipe: false }).await?;
            }
            Recipe::UnmountDisks => {
                self.apply_to_each(&nodes, |node| Fault::Unmount { node }).await?;
                *self.nemesis.run.without_disks() = Some(origin);
                self.start_each(&nodes).await?;
                sleep(MISTAKE_LASTS).await;
                self.mount_each(&nodes).await?;
                *self.nemesis.run.without_disks() = None;
            }
            Recipe::ExcludeNode => {
                self.apply_to_each(&nodes, |node| Fault::Kill { node }).await?;
                self.start_each(&nodes[1..]).await?;
                self.sennit(&["admin", "exclude", node, "--yes"]).await?;
                sleep(MISTAKE_LASTS).await;
                self.start_each(&nodes[..1]).await?;
            }
            Recipe::RestoreRegion => {
                self.apply_to_each(&nodes, |node| Fault::SaveDisk { node }).await?;
                self.await_newer_entries_abroad(origin).await?;
                self.apply_to_each(&nodes, |node| Fault::Unmount { node }).await?;
                self.apply_to_each(&nodes, |node| Fault::RestoreDisk { node }).await?;
                self.start_each(&nodes).await?;
                self.await_stop(origin).await?;
                self.mount_each(&nodes).await?;
            }
        }
        self.await_health().await
    }

    /// Appends an entry, and waits until every other region has it.
    async fn await_newer_entries_abroad(&self, origin: Origin) -> Result<(), RecipeError> {
        let run = self.nemesis.run;
        let wait = async {
            let session = run.connect(origin).await.ok()?.session();
            session.append(Shard(0), "after the snapshots").await.ok()?;
            for other in run.cluster.origins() {
                let abroad = run.connect(other).await.ok()?.session();
                while abroad.follow(&session.context()).await.is_err() {
                    sleep(POLL_INTERVAL).await;
                }
            }
            Some(())
        };
        timeout(run.workload.patience, wait).await.ok().flatten().ok_or(RecipeError::NotShipped)
    }

    /// Waits until every node says that the region has lost entries, and then sees an append fail.
    async fn await_stop(&self, origin: Origin) -> Result<(), RecipeError> {
        let run = self.nemesis.run;
        let wait = async {
            let options = run.options.clone().region(run.name_of(origin)).timeout(MISTAKE_LASTS);
            let (client, members) = (Client::connect(options).await.ok()?, self.nemesis.members_of(origin));
            let has_stopped = |it: &&Report| !it.controller.regions_ahead.is_empty();
            while client.reports().await.iter().filter_map(|(_, it)| it.as_ref()).filter(has_stopped).count()
                < members.len()
            {
                sleep(POLL_INTERVAL).await;
            }
            client.session().append(Shard(0), "into a restored region").await.err()
        };
        timeout(run.workload.patience, wait).await.ok().flatten().map(drop).ok_or(RecipeError::NotStopped)
    }

    async fn apply_to_each(&self, nodes: &[String], fault: fn(String) -> Fault) -> Result<(), RecipeError> {
        join_all(nodes.iter().map(|node| self.apply(node, fault))).await.into_iter().collect()
    }

    async fn start_each(&self, nodes: &[String]) -> Result<(), RecipeError> {
        self.apply_to_each(nodes, |node| Fault::Restart { node, wipe: false }).await
    }

    async fn mount_each(&self, nodes: &[String]) -> Result<(), RecipeError> {
        self.apply_to_each(nodes, |node| Fault::Mount { node }).await?;
        self.start_each(nodes).await
    }

    async fn apply(&self, node: &str, fault: fn(String) -> Fault) -> Result<(), RecipeError> {
        self.nemesis.report_crashes(&[node.into()]);
        Ok(self.nemesis.apply(fault(node.into())).await?)
    }

    async fn restart(&self, node: &str) -> Result<(), RecipeError> {
        self.apply(node, |node| Fault::Stop { node }).await?;
        self.apply(node, |node| Fault::Restart { node, wipe: false }).await
    }

    async fn forget(&self, node: &str) -> Result<(), RecipeError> {
        self.nemesis.report_crashes(&[node.into()]);
        self.nemesis.forgotten.borrow_mut().insert(node.into());
        self.sennit(&["admin", "forget", node, "--yes"]).await
    }

    async fn await_health(&self) -> Result<(), RecipeError> {
        self.sennit(&["status", "--wait", &self.nemesis.run.workload.patience.as_secs().to_string()]).await
    }

    async fn sennit(&self, arguments: &[&str]) -> Result<(), RecipeError> {
        // Some commands wait for ever. This is longer than any wait that the operator asks for.
        let limit = 2 * self.nemesis.run.workload.patience;
        let mut command = Command::new(&self.cluster.plan().binary);
        command.args(arguments).arg("--cluster").arg(self.cluster.cluster_file());
        command.envs(self.cluster.token().map(|token| ("SENNIT_TOKEN", token)));
        let log = self.cluster.plan().dir.join("operator.log");
        let outcome = spawn_blocking(move || run_command(command, &log, limit)).await;
        let failure = |output| RecipeError::Command { command: arguments.join(" "), output };
        outcome.expect("a command does not panic").map_err(failure)
    }

    /// To be called once every client has stopped. A recipe that was never completed was not tested, so
    /// the run fails.
    pub async fn finish(mut self) {
        let run = self.nemesis.run;
        // Until it has heard from another region, a restored one acknowledges appends that are then lost,
        // as the recipe warns. So this one recipe is followed without load.
        if self.completed.contains_key(&Recipe::RestoreRegion) {
            let origin = Origin(self.random.u8(..run.cluster.regions.len() as u8));
            self.perform(Task { recipe: Recipe::RestoreRegion, origin }, async { true }).await;
        }
        for (recipe, _) in self.completed.iter().filter(|(_, count)| **count == 0) {
            run.violation(format!("the recipe to {recipe} never ran to completion"));
        }
        run.results().recipes = self.completed;
    }
}

/// Fails with all that the command printed.
fn run_command(mut command: Command, log: &Path, timeout: Duration) -> Result<(), String> {
    let mut start = || {
        let file = File::create(log)?;
        command.stdin(Stdio::null()).stdout(file.try_clone()?).stderr(file).spawn()
    };
    let mut child = start().map_err(|error| error.to_string())?;
    let has_ended = eventually(timeout, || !matches!(child.try_wait(), Ok(None)));
    let _ = child.kill();
    if child.wait().is_ok_and(|exit| exit.success()) {
        return Ok(());
    }
    let output = fs::read_to_string(log).unwrap_or_default();
    Err(if has_ended { output } else { format!("{output}(stopped after {timeout:?})") })
}

impl fmt::Display for Recipe {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::AddNode => "add a node",
            Self::DrainAndForget => "drain a node and forget it",
            Self::DrainAndEnlist => "drain a node and enlist it",
            Self::RollingRestart => "restart every node in turn",
            Self::ReplaceDisk => "replace a machine at its address",
            Self::ReplaceNode => "replace a machine at another address",
            Self::ReplaceEveryDisk => "replace every disk in turn",
            Self::RestoreNode => "restore a node from an old copy",
            Self::UnmountDisks => "start a region without its disks",
            Self::ExcludeNode => "go on without a missing node",
            Self::RestoreRegion => "restore a region from snapshots",
        })
    }
}
