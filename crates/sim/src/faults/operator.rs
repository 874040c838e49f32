//! An operator who follows a few recipes, in one seed of eight, with retention on and appends flowing.
//!
//! The operator knows only what `sennit status` says, and does not ask the [fault model](super::model)
//! whether a disk can be spared. The recipes begin among the seed's other faults, and must be completed
//! once those are over.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use fastrand::Rng;
use sennit::Status;
use sennit_storage::MemoryDisk;
use sennit_wire::{NodeId, Order, Origin, Time};

use super::recipes::{Recipe, Step};
use super::{Fault, Faults};
use crate::dice::{Dice, ms};
use crate::{SessionId, Shape, World};

const POLL_INTERVAL: Duration = ms(40);
const STOP_TIMEOUT: Duration = ms(3000);
/// Longer than the controller ever passes over a node that held up a lane.
const STEP_TIMEOUT: Duration = ms(120_000);
/// For each step, so that one that waits for long is still cheap to simulate.
const MAX_APPENDS: u32 = 40;
const MAX_ENTRY_BYTES: usize = 6000;

pub struct Operator {
    random: Rng,
    /// The recipes that have yet to begin.
    planned: VecDeque<Recipe>,
    task: Option<Task>,
    backups: BTreeMap<NodeId, MemoryDisk>,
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

    /// Turns retention on, and leaves out the faults that would break a recipe's premise: a second
    /// operator, and damage that `status` cannot know of.
    pub fn prepare(shape: &mut Shape, mix: &mut Vec<Fault>, random: &mut Rng) {
        use Fault::*;
        mix.retain(|fault| !matches!(fault, Drain | NodeAdded | NodeDestroyed | RegionDestroyed | BitFlip));
        mix.extend(mix.is_empty().then_some(Crash));
        if !shape.may_trim() && random.bool() {
            shape.storage.retain_bytes = Some(random.pick(&[128 << 10, 512 << 10]));
        } else if !shape.may_trim() {
            shape.storage.retain_age = Some(ms(random.pick(&[400, 2000])));
        }
    }

    /// The first recipe goes round with the seed, so that a short campaign tries them all.
    pub fn new(world: &World, mut random: Rng, seed: u64) -> Self {
        let first = Recipe::ALL[(seed / 8) as usize % Recipe::ALL.len()];
        let others = (0..random.u8(1..=2)).map(|_| random.pick(&Recipe::ALL));
        Self {
            planned: [first].into_iter().chain(others).collect(),
            task: None,
            backups: BTreeMap::new(),
            sessions: BTreeMap::new(),
            appends_left: MAX_APPENDS,
            next_at: world.now(),
            completed: BTreeMap::new(),
            random,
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
                let status = operator_status(world, &world.regions());
                return if status.healthy { Ok(()) } else { Err(status.problems.join("; ")) };
            }
            Step::AwaitDrained(node) => return check_drained(world, node),
            Step::Wait(duration) if waited < duration => return Err("time".into()),
            Step::Wait(_) => {}
            Step::Give(order) => {
                // Orders are repeated for good, since a controller that is formed again can lose them.
                if let Order::Drain(node) | Order::Enlist(node) | Order::Forget(node) = order {
                    faults
                        .orders
                        .retain(|(_, earlier)| ![Order::Drain(node), Order::Enlist(node)].contains(earlier));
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
            Step::Destroy(node) => world.destroy(node),
            Step::BackUp(node) => _ = self.backups.insert(node, world.disk(node).clone()),
            Step::Restore(node) => world.restore(node, &self.backups[&node]),
        }
        Ok(())
    }

    /// Once the other faults are over, restarts what exits, as systemd does, unless a recipe has stopped it.
    pub fn supervise(&self, world: &mut World) {
        let is_stopped = |node| {
            let mut steps = self.task.iter().flat_map(|task| task.steps.iter().take(2));
            steps.any(|step| matches!(*step, Step::AwaitExit(it) | Step::Start(it) if it == node))
        };
        world.all_nodes().filter(|node| !is_stopped(*node)).for_each(|node| world.start(node));
    }
}

/// What `sennit status` would print for these regions.
fn operator_status(world: &World, regions: &[Origin]) -> Status {
    let report = |node: NodeId| {
        let process = world.node(node).process.as_ref().filter(|it| it.paused_until <= world.now())?;
        Some(process.server.report())
    };
    let reports = |region: &Origin| {
        let nodes = world.cluster_file(*region).regions.swap_remove(region.0.into()).nodes;
        (*region, nodes.into_iter().map(|info| (info.clone(), report(info.id))).collect())
    };
    Status::from_reports(&world.cluster, &regions.iter().map(reports).collect::<Vec<_>>())
}

fn check_drained(world: &World, node: NodeId) -> Result<(), String> {
    let region = world.region_of(node);
    let (file, status) = (world.cluster_file(region), operator_status(world, &[region]));
    let (_, info) = file.nodes().find(|(_, info)| info.id == node).expect("its region lists it");
    let mut lanes = status.lanes.iter().chain(&status.epoch_lanes);
    match lanes
        .find(|it| it.replicas.is_empty() || it.replicas.contains(&info.name) || !it.learners.is_empty())
    {
        Some(lane) => {
            Err(format!("lane {} is on {:?}, with learners {:?}", lane.lane, lane.replicas, lane.learners))
        }
        None => Ok(()),
    }
}
