//! The faults of one seed. Each seed draws only a few kinds, so that it can go deep with them.
//!
//! ```text
//! kinds    what can go wrong, and which of it a seed chooses
//! strike   how each is done
//! usurp    those that replace a head without its knowing
//! roaming  those that move lanes again and again, in some seeds
//! bucket   those of the bucket, in the seeds that have one
//! model    which disks may be damaged without breaking what Sennit assumes
//! recipes  the steps of what operators do
//! operator follows them, in some seeds
//! ```

mod bucket;
mod kinds;
mod model;
mod operator;
mod recipes;
mod roaming;
mod strike;
mod usurp;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use fastrand::Rng;
use sennit_storage::MemoryDisk;
use sennit_wire::{Lane, NodeId, Order, Origin, Time};

pub use self::bucket::BucketFaults;
pub use self::kinds::Fault;
pub use self::model::durable_records;
pub use self::operator::Operator;
pub use self::recipes::Recipe;
pub use self::roaming::Roaming;
use crate::dice::{Dice, ms};
use crate::world::Agenda;
use crate::{ClientId, Notice, Party, Scope, SessionId, Shape, World};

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
    ambushes: u32,
    /// The kinds of moment that they wait for.
    moments: u32,
    /// Each fault lasts up to one of these. Where all are brief, many can follow each other.
    lifetimes: Vec<Duration>,
    agenda: Agenda<Deed>,
    /// What the operator keeps ordering.
    orders: Vec<(Origin, Order)>,
    backups: BTreeMap<NodeId, Vec<MemoryDisk>>,
    /// The nodes whose disks may have a flipped bit.
    flipped: BTreeSet<NodeId>,
    /// How many cuts there are between regions.
    splits: u32,
    pub counts: BTreeMap<Fault, u64>,
}

enum Deed {
    Draw,
    Strike(Fault, NodeId),
    /// Has the client use a lane whose head is being usurped.
    Tempt(ClientId, Lane),
    Move,
    Append(SessionId),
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
    Quicken(NodeId),
    Cure(NodeId),
    Wake(ClientId),
    Enlist(NodeId),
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
            moments: random.u32(..) & random.u32(..),
            focus: random.pick(&world.regions()),
            mean_gap: length / random.pick(&[2, 4, 8, 16]) / zeal,
            ambushes: zeal * random.pick(&[0, 3, 10]),
            agenda: Agenda::default(),
            orders: Vec::new(),
            backups: BTreeMap::new(),
            flipped: BTreeSet::new(),
            splits: 0,
            counts: BTreeMap::new(),
            mix,
            random,
        };
        faults.agenda.push(world.now() + faults.random.up_to(faults.mean_gap), Deed::Draw);
        faults.agenda.push(world.now(), Deed::RepeatOrders);
        if faults.mix.contains(&Fault::LocalStorm) {
            faults.agenda.push(world.now(), Deed::Strike(Fault::LocalStorm, world.nodes_of(faults.focus)[0]));
        }
        if faults.mix.iter().any(|fault| fault.needs_backups()) {
            faults.agenda.push(world.now(), Deed::Backup);
        }
        faults
    }

    pub fn next_at(&self) -> Time {
        self.agenda.next_at()
    }

    /// Does the next deed that is due. Returns the region that a fault is about to strike, if one is.
    pub fn act(&mut self, world: &mut World) -> Option<Origin> {
        match self.agenda.pop_due(world.now())? {
            Deed::Draw => return Some(self.draw(world)),
            Deed::Strike(fault, node) => self.strike(world, fault, node),
            Deed::Tempt(client, lane) => self.tempt(world, client, lane),
            Deed::Move => self.force_a_move(world),
            Deed::Append(session) => self.keep_appending(world, session),
            Deed::Backup => {
                for node in world.all_nodes() {
                    if self.random.bool() {
                        self.back_up(world, node);
                    }
                }
                self.agenda.push(world.now() + self.random.up_to(2 * self.mean_gap), Deed::Backup);
            }
            Deed::RepeatOrders => {
                self.repeat_orders(world);
                self.agenda.push(world.now() + REPEAT_ORDERS_EVERY, Deed::RepeatOrders);
            }
            deed => self.undo(world, deed),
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
            Deed::Strike(self.random.pick(&self.mix), node),
        );
        self.agenda.push(world.now() + self.random.up_to(2 * self.mean_gap), Deed::Draw);
        region
    }

    pub fn react(&mut self, world: &World, notice: Notice) {
        match notice {
            Notice::Exited(node) => self.later(world, Deed::Start(node)),
            Notice::Recovering { node, moments }
                if self.ambushes > 0 && moments & self.moments != 0 && self.random.one_in(3) =>
            {
                self.ambushes -= 1;
                let neighbours = world.nodes_of(world.region_of(node));
                let victim = self.random.choice(neighbours).filter(|_| self.random.bool()).unwrap_or(node);
                let deed = Deed::Strike(self.random.pick(&self.mix), victim);
                let Shape { local_hop, disk_job, .. } = world.shape;
                let longest = self.random.pick(&[Duration::ZERO, 2 * local_hop, 4 * (local_hop + disk_job)]);
                self.agenda.push(world.now() + self.random.up_to(longest), deed);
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

    fn later(&mut self, world: &World, deed: Deed) {
        let duration = self.duration();
        self.agenda.push(world.now() + duration, deed);
    }

    fn back_up(&mut self, world: &World, node: NodeId) {
        self.backups.entry(node).or_default().push(world.disk(node).clone());
    }

    pub fn repeat_orders(&self, world: &mut World) {
        self.orders.iter().for_each(|(region, order)| world.order(*region, *order));
    }

    fn undo(&mut self, world: &mut World, deed: Deed) {
        match deed {
            Deed::Draw | Deed::Strike(..) | Deed::Tempt(..) | Deed::Backup | Deed::RepeatOrders => {}
            Deed::Move | Deed::Append(_) => {}
            Deed::Start(node) => world.start(node),
            Deed::Evict(node) => {
                world.crash(node);
                world.start(node);
            }
            Deed::Mend { links, is_split } => {
                trace!("mended: {links:?}");
                links.into_iter().for_each(|(from, to)| world.mend(from, to));
                self.splits -= u32::from(is_split);
                if is_split && self.splits == 0 {
                    world.declare_split(None);
                }
            }
            Deed::Clear(scope) => world.set_weather(scope, None),
            Deed::MakeRoom(node) => world.fill_disk(node, None),
            Deed::Quicken(node) => world.slow_disk(node, Duration::ZERO),
            Deed::Cure(node) => {
                world.delay_syncs(node, Duration::ZERO);
                world.delay_link(node, Duration::ZERO);
            }
            Deed::Wake(client) => world.resume_client(client),
            Deed::Enlist(node) => {
                let drains = self.orders.iter_mut().filter(|(_, order)| *order == Order::Drain(node));
                drains.for_each(|(_, order)| *order = Order::Enlist(node));
            }
        }
    }

    /// Ends every fault that can be ended.
    pub fn heal(&mut self, world: &mut World) {
        trace!("healing");
        world.all_nodes().for_each(|node| world.put_out_fuse(node));
        while let Some(deed) = self.agenda.pop_due(Time::NEVER) {
            self.undo(world, deed);
        }
        world.all_nodes().for_each(|node| world.resume(node));
    }
}
