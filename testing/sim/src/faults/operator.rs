//! An operator who follows a few recipes, in one seed of eight, with retention on and appends flowing.
//!
//! The operator knows only what `sennit status` says, and does not ask the [fault model](super::model)
//! whether a disk can be spared. The recipes begin among the seed's other faults, and must be completed
//! once those are over.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use fastrand::Rng;
use sennit_protocol::Server;
use sennit_storage::MemoryDisk;
use sennit_wire::{AdminCommand, Epoch, NodeId, Origin, Stream, Time};

use super::recipes::{Recipe, Step};
use super::{Fault, Faults};
use crate::rng::{RngExt, ms};
use crate::world::NodeRole;
use crate::{Death, SessionId, Shape, World};

const POLL_INTERVAL: Duration = ms(40);
const STOP_TIMEOUT: Duration = ms(3000);
/// Longer than the controller ever passes over a node that held up a lane.
const STEP_TIMEOUT: Duration = ms(120_000);
/// Longer than any fault that could keep a lane from opening.
const OPEN_TIMEOUT: Duration = ms(20_000);
/// For each step, so that one that waits for long is still cheap to simulate.
const MAX_APPENDS: u32 = 40;
const MAX_ENTRY_BYTES: usize = 6000;

pub struct Operator {
    random: Rng,
    /// The recipes that have yet to begin.
    planned: VecDeque<Recipe>,
    task: Option<Task>,
    backups: BTreeMap<NodeId, MemoryDisk>,
    /// The newest epoch of any record in the newest backups.
    backup_epoch: Epoch,
    /// The nodes that a recipe has stopped, and will start.
    stopped: BTreeSet<NodeId>,
    /// One for each region, whose appends give retention something to do.
    sessions: BTreeMap<Origin, SessionId>,
    appends_left: u32,
    pub next_at: Time,
    pub completed: BTreeMap<Recipe, u64>,
}

/// A recipe under way.
struct Task {
    recipe: Recipe,
    region: Origin,
    steps: VecDeque<Step>,
    /// When the first of `steps` began.
    since: Time,
}

impl Operator {
    /// It draws on nothing that the other seeds do.
    pub fn is_in(seed: u64) -> bool {
        seed % 8 == 3
    }

    /// The first recipe goes round with the seed, so that a short campaign tries them all.
    pub fn new(mut random: Rng, seed: u64) -> Self {
        let first = Recipe::ALL[(seed / 8) as usize % Recipe::ALL.len()];
        let others = (0..random.u8(1..=2)).map(|_| random.pick(&Recipe::ALL));
        Self {
            planned: [first].into_iter().chain(others).collect(),
            task: None,
            backups: BTreeMap::new(),
            backup_epoch: Epoch(0),
            stopped: BTreeSet::new(),
            sessions: BTreeMap::new(),
            appends_left: MAX_APPENDS,
            next_at: Time(0),
            completed: BTreeMap::new(),
            random,
        }
    }

    /// Turns retention on, and leaves out the faults that would break a recipe's premise: a second
    /// operator, damage that `status` cannot know of, and lost disks while a node is excluded.
    pub fn prepare(&mut self, shape: &mut Shape, mix: &mut Vec<Fault>) {
        use Fault::*;
        mix.retain(|fault| !matches!(fault, Drain | NodeAdded | NodeDestroyed | RegionDestroyed | BitFlip));
        if self.planned.contains(&Recipe::ExcludeNode) {
            mix.retain(|fault| !matches!(fault, Wipe | Rollback | Massacre));
        }
        mix.extend(mix.is_empty().then_some(Crash));
        if !shape.may_trim() && self.random.bool() {
            shape.storage.retain_bytes = Some(self.random.pick(&[128 << 10, 512 << 10]));
        } else if !shape.may_trim() {
            shape.storage.retain_age = Some(ms(self.random.pick(&[400, 2000])));
        }
    }

    pub fn is_done(&self) -> bool {
        self.task.is_none() && self.planned.is_empty()
    }

    /// Takes as many steps as need no wait.
    pub fn act(&mut self, world: &mut World, faults: &mut Faults) {
        self.next_at = world.now() + self.random.up_to(2 * POLL_INTERVAL);
        self.append(world);
        let Some(mut task) = self.task.take().or_else(|| self.begin(world)) else { return };
        while let Some(&step) = task.steps.front() {
            if let Err(obstacle) = self.take_step(world, faults, &task, step) {
                let Task { recipe, region, since, .. } = task;
                assert!(
                    world.now() - since < STEP_TIMEOUT,
                    "a recipe is stuck: {recipe:?} in region {region}, at {step:?}: {obstacle}"
                );
                self.task = Some(task);
                return;
            }
            trace!("operator: {:?} has done {step:?}", task.recipe);
            match step {
                Step::Leave(node) | Step::CutPower(node) | Step::Wipe(node) => _ = self.stopped.insert(node),
                Step::Start(node) => _ = self.stopped.remove(&node),
                _ => {}
            }
            task.steps.pop_front();
            (task.since, self.appends_left) = (world.now(), MAX_APPENDS);
        }
        *self.completed.entry(task.recipe).or_default() += 1;
    }

    fn begin(&mut self, world: &mut World) -> Option<Task> {
        let (recipe, mut regions) = (self.planned.pop_front()?, world.regions());
        self.random.shuffle(&mut regions);
        let plan = |region| Some((region, recipe.steps(world, region, &mut self.random)?));
        let (region, steps) = regions.into_iter().find_map(plan)?;
        trace!("operator: {recipe:?} in region {region}");
        world.declare_troubled(region);
        Some(Task { recipe, region, steps: steps.into(), since: world.now() })
    }

    fn append(&mut self, world: &mut World) {
        let Some(left) = self.appends_left.checked_sub(1) else { return };
        self.appends_left = left;
        for region in world.regions() {
            let alive =
                self.sessions.get(&region).filter(|it| world.is_alive(world.client_of(**it))).copied();
            let session = alive.unwrap_or_else(|| world.new_session(region));
            self.sessions.insert(region, session);
            if world.is_awake(world.client_of(session)) {
                let shard = self.random.u32(..world.cluster.shards);
                world.append_sized(session, &[shard], self.random.usize(8..MAX_ENTRY_BYTES));
            }
        }
    }

    /// Fails with what the step is still waiting for.
    fn take_step(
        &mut self,
        world: &mut World,
        faults: &mut Faults,
        task: &Task,
        step: Step,
    ) -> Result<(), String> {
        let (region, waited) = (task.region, world.now() - task.since);
        match step {
            Step::AwaitHealth => {
                let status = world.status();
                return if status.healthy { Ok(()) } else { Err(status.problems.join("; ")) };
            }
            Step::AwaitDrained(node) => return check_drained(world, node),
            Step::Wait(duration) if waited < duration => return Err("time".into()),
            Step::Wait(_) => {}
            Step::Give(order) => {
                // Orders are repeated for good, since a controller that is formed again can lose them.
                if let AdminCommand::Drain(node)
                | AdminCommand::Enlist(node)
                | AdminCommand::Forget(node)
                | AdminCommand::Exclude(node) = order
                {
                    let superseded =
                        [AdminCommand::Drain(node), AdminCommand::Enlist(node), AdminCommand::Exclude(node)];
                    faults.orders.retain(|(_, earlier)| !superseded.contains(earlier));
                }
                faults.orders.push((region, order));
                world.order(region, order);
            }
            Step::AddNode => _ = world.add_node(region).expect("the recipe has checked for a spare"),
            Step::Leave(node) => world.leave(node),
            Step::AwaitExit(node) if world.server(node).is_some() && waited < STOP_TIMEOUT => {
                return Err("it is still running".into());
            }
            Step::AwaitExit(node) => world.crash(node),
            Step::Start(node) => world.start(node),
            Step::Wipe(node) => world.wipe(node),
            Step::Unmount(node) => {
                world.wipe(node);
                world.discard_messages_to(node);
            }
            Step::Destroy(node) => world.destroy(node),
            Step::CutPower(node) => world.kill(node, Death::PowerLoss),
            Step::BackUp(node) => {
                self.backups.insert(node, world.disk(node).clone());
                // A record that is not yet committed may be of the next epoch.
                let tip = world
                    .checks
                    .commits
                    .tip(Stream { lane: world.cluster.layout().epoch_lane(), origin: region });
                self.backup_epoch = Epoch(tip.clock.epoch().0 + 1);
            }
            Step::AwaitServing => return check_serving(world, region),
            Step::AwaitShipped => {
                let has_newer =
                    |other| world.checks.admissions.admitted_by(other)[region] > self.backup_epoch;
                if !world.regions().into_iter().all(|other| other == region || has_newer(other)) {
                    self.appends_left = MAX_APPENDS;
                    return Err("some region has nothing that the backups lack".into());
                }
            }
            Step::RollBackRegion => {
                let nodes = world.nodes_of(region);
                world.destroy_region(region);
                nodes.into_iter().for_each(|node| world.start_unwatched(node, &self.backups[&node]));
            }
            Step::AwaitStopped => return check_stopped(world, region, waited),
            Step::RetireRegion => {
                unwatched(world, region).into_iter().for_each(|node| world.destroy(node));
                faults.orders.extend(
                    world.regions().into_iter().map(|survivor| (survivor, AdminCommand::Retire(region))),
                );
            }
            Step::Restore(node) => world.restore(node, &self.backups[&node]),
        }
        Ok(())
    }

    /// Once the other faults are over, restarts what exits, as systemd does, unless a recipe has stopped it.
    pub fn supervise(&self, world: &mut World) {
        world.all_nodes().filter(|node| !self.stopped.contains(node)).for_each(|node| world.start(node));
    }
}

/// Only a lane that opens can find out. If a late message has told the controller of a generation that no
/// restored disk has, none opens, which is as safe.
fn check_stopped(world: &World, region: Origin, waited: Duration) -> Result<(), String> {
    let report = |node| world.server(node).map(Server::report).ok_or_else(|| format!("n{node} is down"));
    let reports = unwatched(world, region).into_iter().map(report).collect::<Result<Vec<_>, _>>()?;
    let has_noticed = reports.iter().all(|report| !report.controller.regions_ahead.is_empty());
    let is_serving = reports.iter().flat_map(|it| &it.replicas).any(|it| it.head && it.waiting.is_none());
    if has_noticed || (!is_serving && waited > OPEN_TIMEOUT) {
        Ok(())
    } else {
        Err("it has not noticed".into())
    }
}

fn unwatched(world: &World, region: Origin) -> Vec<NodeId> {
    let is_unwatched = |node: &NodeId| world.node(*node).role == NodeRole::Impostor;
    world.all_nodes().filter(|node| world.region_of(*node) == region).filter(is_unwatched).collect()
}

fn check_serving(world: &World, region: Origin) -> Result<(), String> {
    let (status, name) = (world.status(), &world.cluster.regions[usize::from(region.0)].name);
    let mut lanes = status.lanes.iter().chain(&status.epoch_lanes).filter(|it| it.region == *name).peekable();
    lanes.peek().ok_or("no node says where the lanes are")?;
    lanes.find_map(|lane| lane.waiting.clone()).map_or(Ok(()), Err)
}

fn check_drained(world: &World, node: NodeId) -> Result<(), String> {
    let region = world.region_of(node);
    let (file, status) = (world.cluster_file(region), world.status());
    let (_, info) = file.nodes().find(|(_, info)| info.id == node).expect("its region lists it");
    if status.is_drained(&info.name) { Ok(()) } else { Err(format!("the lanes are {:?}", status.lanes)) }
}
