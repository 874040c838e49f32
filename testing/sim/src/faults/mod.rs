//! The faults of one seed. Each seed draws only a few kinds, so that it can go deep with them.
//!
//! ```text
//! kinds    what can go wrong, and which of it a seed chooses
//! strike   how each is done
//! usurp    those that replace a head without its knowing
//! roaming  those that move lanes again and again, in some seeds
//! bucket   those of the bucket, in the seeds that have one
//! growth   splits of lanes, in some seeds
//! model    which disks may be damaged without breaking what Sennit assumes
//! recipes  the steps of what operators do
//! operator follows them, in some seeds
//! ```

mod bucket;
mod depose;
mod growth;
mod inject;
mod kinds;
mod model;
mod operator;
mod recipes;
mod roaming;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use fastrand::Rng;
use sennit_storage::MemoryDisk;
use sennit_wire::{AdminCommand, Lane, NodeId, Origin, Time, checksum};

pub use self::bucket::BucketFaults;
pub use self::growth::Growth;
pub use self::kinds::Fault;
pub use self::model::durable_records;
pub use self::operator::Operator;
pub use self::recipes::Recipe;
pub use self::roaming::Roaming;
use crate::rng::{RngExt, ms};
use crate::world::{Agenda, START_MARK};
use crate::{ClientId, MARKS, Notice, Party, Scope, SessionId, Shape, World};

const REPEAT_ORDERS_EVERY: Duration = ms(200);
/// How long before a fault the workload may be stirred.
const WARNING: Duration = ms(30);

pub struct Faults {
    random: Rng,
    mix: Vec<Fault>,
    /// Most faults strike here, so that they meet.
    focus: Origin,
    mean_gap: Duration,
    /// How many more faults may be aimed at a moment of recovery.
    aimed_faults: u32,
    /// The marks that they wait for.
    ambushed_marks: BTreeSet<&'static str>,
    /// Each fault lasts up to one of these. Where all are brief, many can follow each other.
    lifetimes: Vec<Duration>,
    agenda: Agenda<FaultAction>,
    /// What the operator keeps ordering.
    orders: Vec<(Origin, AdminCommand)>,
    backups: BTreeMap<NodeId, Vec<MemoryDisk>>,
    /// The nodes whose disks may have a flipped bit.
    flipped: BTreeSet<NodeId>,
    /// How many cuts there are between regions.
    splits: u32,
    pub counts: BTreeMap<Fault, u64>,
}

enum FaultAction {
    Draw,
    Inject(Fault, NodeId),
    /// Has the client use a lane whose head is being usurped.
    AppendAtDeposed(ClientId, Lane),
    Move,
    Append(SessionId),
    Grow(Growth),
    Backup,
    RepeatOrders,
    Start(NodeId),
    /// Ends a process that is taking too long to leave.
    Evict(NodeId),
    Mend {
        links: Vec<(Party, Party)>,
        is_split: bool,
    },
    Clear(Scope),
    MakeRoom(NodeId),
    RestoreDiskSpeed(NodeId),
    Cure(NodeId),
    Wake(ClientId),
    Enlist(NodeId),
}

/// Draws a quarter of the marks. Each has a draw of its own, so a new mark changes only the seeds that reach it.
fn draw_marks(seed: u64) -> BTreeSet<&'static str> {
    let is_drawn = |mark: &&str| Rng::with_seed(seed ^ u64::from(checksum(mark.as_bytes()))).one_in(4);
    MARKS.iter().copied().chain([START_MARK]).filter(is_drawn).collect()
}

impl Faults {
    pub fn new(world: &World, mut random: Rng, mix: Vec<Fault>, length: Duration) -> Self {
        let timeout = world.shape.tuning.failure_timeout;
        let mut lifetimes = vec![ms(20), ms(200), 2 * timeout, 4 * timeout, ms(1500), ms(5000)];
        lifetimes.truncate(random.pick(&[2, 3, 4, 6, 6]));
        // One region is cheap to simulate, and most of what is subtle happens inside one.
        let zeal = if world.regions().len() == 1 { 3 } else { 1 };
        let mut faults = Self {
            lifetimes,
            ambushed_marks: draw_marks(random.u64(..)),
            focus: random.pick(&world.regions()),
            mean_gap: length / random.pick(&[2, 4, 8, 16]) / zeal,
            aimed_faults: zeal * random.pick(&[0, 3, 10]),
            agenda: Agenda::default(),
            orders: Vec::new(),
            backups: BTreeMap::new(),
            flipped: BTreeSet::new(),
            splits: 0,
            counts: BTreeMap::new(),
            mix,
            random,
        };
        faults.agenda.push(world.now() + faults.random.up_to(faults.mean_gap), FaultAction::Draw);
        faults.agenda.push(world.now(), FaultAction::RepeatOrders);
        if faults.mix.contains(&Fault::LocalStorm) {
            faults
                .agenda
                .push(world.now(), FaultAction::Inject(Fault::LocalStorm, world.nodes_of(faults.focus)[0]));
        }
        if faults.mix.iter().any(|fault| fault.needs_backups()) {
            faults.agenda.push(world.now(), FaultAction::Backup);
        }
        faults
    }

    pub fn next_at(&self) -> Time {
        self.agenda.next_at()
    }

    /// Does the next deed that is due. Returns the region that a fault is about to strike, if one is.
    pub fn act(&mut self, world: &mut World) -> Option<Origin> {
        match self.agenda.pop_due(world.now())? {
            FaultAction::Draw => return Some(self.draw(world)),
            FaultAction::Inject(fault, node) => self.inject(world, fault, node),
            FaultAction::AppendAtDeposed(client, lane) => self.append_at_deposed(world, client, lane),
            FaultAction::Move => self.force_a_move(world),
            FaultAction::Grow(mut growth) => growth.order(world),
            FaultAction::Append(session) => self.keep_appending(world, session),
            FaultAction::Backup => {
                for node in world.all_nodes() {
                    if self.random.bool() {
                        self.back_up(world, node);
                    }
                }
                self.agenda.push(world.now() + self.random.up_to(2 * self.mean_gap), FaultAction::Backup);
            }
            FaultAction::RepeatOrders => {
                self.repeat_orders(world);
                self.agenda.push(world.now() + REPEAT_ORDERS_EVERY, FaultAction::RepeatOrders);
            }
            action => self.undo(world, action),
        }
        None
    }

    fn draw(&mut self, world: &World) -> Origin {
        let regions = world.regions();
        let is_focused = regions.contains(&self.focus) && !self.random.one_in(4);
        let region = if is_focused { self.focus } else { self.random.pick(&regions) };
        let leader = self.random.one_in(6).then(|| world.leader(region)).flatten();
        let node = leader.unwrap_or_else(|| self.random.pick(&world.nodes_of(region)));
        self.agenda.push(
            world.now() + self.random.any_scale(WARNING),
            FaultAction::Inject(self.random.pick(&self.mix), node),
        );
        self.agenda.push(world.now() + self.random.up_to(2 * self.mean_gap), FaultAction::Draw);
        region
    }

    pub fn react(&mut self, world: &World, notice: &Notice) {
        match *notice {
            Notice::Exited(node) => self.later(world, FaultAction::Start(node)),
            Notice::Recovering { node, ref marks }
                if self.aimed_faults > 0
                    && !marks.is_disjoint(&self.ambushed_marks)
                    && self.random.one_in(3) =>
            {
                self.aimed_faults -= 1;
                let neighbours = world.nodes_of(world.region_of(node));
                let victim = self.random.choice(neighbours).filter(|_| self.random.bool()).unwrap_or(node);
                let action = FaultAction::Inject(self.random.pick(&self.mix), victim);
                let Shape { local_hop, disk_job, .. } = world.shape;
                let longest = self.random.pick(&[Duration::ZERO, 2 * local_hop, 4 * (local_hop + disk_job)]);
                self.agenda.push(world.now() + self.random.up_to(longest), action);
            }
            _ => {}
        }
    }

    /// Some faults are over before anyone notices, some at about the time that they do, and some
    /// outlast every timeout.
    fn duration(&mut self) -> Duration {
        let longest = self.random.pick(&self.lifetimes);
        self.random.up_to(longest)
    }

    fn later(&mut self, world: &World, action: FaultAction) {
        let duration = self.duration();
        self.agenda.push(world.now() + duration, action);
    }

    fn back_up(&mut self, world: &World, node: NodeId) {
        self.backups.entry(node).or_default().push(world.disk(node).clone());
    }

    pub fn repeat_orders(&self, world: &mut World) {
        self.orders.iter().for_each(|(region, order)| world.order(*region, *order));
    }

    fn undo(&mut self, world: &mut World, action: FaultAction) {
        match action {
            FaultAction::Draw
            | FaultAction::Inject(..)
            | FaultAction::AppendAtDeposed(..)
            | FaultAction::Backup
            | FaultAction::RepeatOrders => {}
            FaultAction::Move | FaultAction::Append(_) | FaultAction::Grow(_) => {}
            FaultAction::Start(node) => world.start(node),
            FaultAction::Evict(node) => {
                world.crash(node);
                world.start(node);
            }
            FaultAction::Mend { links, is_split } => {
                trace!("mended: {links:?}");
                links.into_iter().for_each(|(from, to)| world.mend(from, to));
                self.splits -= u32::from(is_split);
                if is_split && self.splits == 0 {
                    world.declare_split(None);
                }
            }
            FaultAction::Clear(scope) => world.set_faults(scope, None),
            FaultAction::MakeRoom(node) => world.fill_disk(node, None),
            FaultAction::RestoreDiskSpeed(node) => world.slow_disk(node, Duration::ZERO),
            FaultAction::Cure(node) => {
                world.delay_syncs(node, Duration::ZERO);
                world.delay_link(node, Duration::ZERO);
            }
            FaultAction::Wake(client) => world.resume_client(client),
            FaultAction::Enlist(node) => {
                let drains = self.orders.iter_mut().filter(|(_, order)| *order == AdminCommand::Drain(node));
                drains.for_each(|(_, order)| *order = AdminCommand::Enlist(node));
            }
        }
    }

    /// Ends every fault that can be ended.
    pub fn heal(&mut self, world: &mut World) {
        trace!("healing");
        world.all_nodes().for_each(|node| world.disarm_crash(node));
        while let Some(action) = self.agenda.pop_due(Time::NEVER) {
            self.undo(world, action);
        }
        world.all_nodes().for_each(|node| world.resume(node));
    }
}
