//! One state of the whole region, and what can happen next.

use std::time::Duration;

use rustc_hash::FxHashMap;
use sennit_storage::MemoryDisk;
use sennit_wire::{BootId, Generation, Lane, NodeId, Receipt, Refusal, Request, Wire};
use smallvec::SmallVec;

use super::memo::{Id, Memo, Outcome, Table};
use super::{Bounds, Exclusions, Faults};
use crate::messages::{ControlMessage, Message};
use crate::state::{ClusterMap, Member, Placement};
use crate::tests::process::{Event, announcement, cluster, member, place};
use crate::tests::truth::{Truth, Verdict};

/// Long enough for every step to be repeated, and then for a coordinator to give up.
const TIMEOUTS: [Duration; 2] = [Duration::from_millis(100), Duration::from_millis(500)];

/// How many short timeouts a healed region has in which to finish.
const HEALING_ROUNDS: usize = 30;

/// How many a lane that should wait is given in which to go on.
const WAITING_ROUNDS: usize = 3;

/// An event, and the node that it is for.
type Pending = (u16, Id);

/// A change of map: the map before, a lane, its new runs, and the generation that is confirmed first.
type Placing = (Id, u16, SmallVec<[u64; 3]>, Generation);

#[derive(Clone, Default, Hash)]
pub struct World {
    locals: SmallVec<[Id; 4]>,
    /// What happens next if nothing goes wrong.
    queue: SmallVec<[Pending; 16]>,
    /// What may happen at any moment, or never. Sorted.
    loose: SmallVec<[Pending; 16]>,
    paused: Option<u16>,
    map: Id,
    truth: Id,
    /// A bit for each node that has ever lost its disk.
    lost: u8,
    /// A bit for each node that is excluded, and cut off from the others.
    missing: u8,
    left: Faults,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disk {
    Whole,
    /// As it was before the first append.
    Old,
    Empty,
}

#[derive(Clone, Copy, Debug)]
pub enum Action {
    Happen(Pending),
    /// It may happen later, or be lost.
    Delay(Pending),
    /// It happens, and may happen again at any later moment.
    Repeat(Pending),
    Pause(u16),
    Resume,
    Restart(u16, Disk),
    /// With `informed`, the controller first hears which generation has committed.
    Place {
        lane: u16,
        replica_set: usize,
        informed: bool,
    },
    /// The region goes on without a set of nodes, and gives lane 0 a replica set of the others.
    Exclude {
        missing: usize,
        replica_set: usize,
    },
    Retry(Pending),
    AskEnd {
        node: u16,
        lane: u16,
    },
    Timeout(Pending),
    /// The node hears which generation of lane 0 has committed, and asks for its state.
    Repair(u16),
}

pub struct Model {
    pub memo: Memo,
    bounds: Bounds,
    /// Each map, its announcement, and the nodes of every replica set so far as bits.
    maps: Table<(ClusterMap, Id, Vec<u8>)>,
    placings: FxHashMap<Placing, Id>,
    /// Each node's old disk, and its empty one.
    disks: Vec<[Id; 2]>,
    appends: Vec<Id>,
    sync: Id,
    timeouts: [Id; 2],
}

fn bits(nodes: &[u16]) -> u8 {
    nodes.iter().map(|node| 1 << node).sum()
}

impl Model {
    /// The first world has every lane open, and the appends on their way.
    pub fn new(bounds: Bounds) -> (Self, World) {
        let mut memo = Memo::new(cluster(bounds.nodes, bounds.lanes.len() as u16), bounds.tuning.clone());
        let (sync, timeouts) =
            (memo.event(Event::Sync), TIMEOUTS.map(|timeout| memo.event(Event::Wait(timeout))));
        let appends =
            bounds.appends.iter().map(|it| memo.event(Event::Request(Request::Append(it.clone())))).collect();
        let (mut world, mut truth, mut maps) =
            (World { left: bounds.faults, ..World::default() }, Truth::default(), Table::default());
        bounds.appends.iter().for_each(|append| truth.expect(append));
        world.truth = memo.truths.id(truth.to_bytes(), truth);
        world.map = maps.id((), (ClusterMap::default(), sync, Vec::new()));
        let empty: Vec<_> =
            (0..bounds.nodes).map(|node| memo.disk(NodeId(node), &MemoryDisk::new())).collect();
        world.locals =
            (0..).zip(&empty).map(|(node, disk)| memo.start(member(node, 0), *disk).local).collect();
        let (placings, disks) = Default::default();
        let mut model = Self { memo, bounds: bounds.clone(), maps, placings, disks, appends, sync, timeouts };
        (0..).zip(&bounds.lanes).for_each(|(lane, nodes)| model.place(&mut world, lane, nodes, false));
        model.drain(&mut world).unwrap();
        model.disks = world
            .locals
            .iter()
            .zip(empty)
            .map(|(local, empty)| [model.memo.locals[*local].disk, empty])
            .collect();
        if bounds.wipes_all {
            model.confirm(&mut world);
        }
        model.submit(&mut world);
        model.tidy(&mut world);
        (model, world)
    }

    fn next(world: &World) -> Option<Pending> {
        world.queue.iter().copied().find(|(node, _)| world.paused != Some(*node))
    }

    /// Also says whether the world has come to rest, so that it is time to heal it.
    pub fn actions(&mut self, world: &World) -> (Vec<Action>, bool) {
        let (left, next) = (world.left, Self::next(world));
        let mut ready: Vec<_> =
            world.loose.iter().copied().filter(|(node, _)| world.paused != Some(*node)).collect();
        ready.dedup();
        ready.retain(|(node, event)| !self.memo.changes_nothing(world.locals[usize::from(*node)], *event));
        let is_at_rest = if self.bounds.any_order { ready.is_empty() } else { next.is_none() };
        let mut actions: Vec<_> = next.iter().chain(&ready).copied().map(Action::Happen).collect();
        actions.extend(world.paused.map(|_| Action::Resume));
        actions.extend(self.exclusions(world));
        if left.in_all == 0 {
            return (actions, is_at_rest);
        }
        actions.extend(next.filter(|_| left.delays > 0).map(Action::Delay));
        let repeatable =
            next.iter().chain(&ready).filter(|(_, event)| left.repeats > 0 && *event != self.sync);
        actions.extend(repeatable.copied().map(Action::Repeat));
        for (node, local) in (0..).zip(&world.locals).filter(|(node, _)| world.paused != Some(*node)) {
            if left.pauses > 0 && world.paused.is_none() && next.is_some_and(|(to, _)| to == node) {
                actions.push(Action::Pause(node));
            }
            if left.restarts > 0 {
                // The promise is for a generation that keeps one member's disk.
                let may_lose = self.keeps_a_disk(world, world.lost | 1 << node, world.missing);
                let disks = match may_lose {
                    _ if self.bounds.wipes_all => &[Disk::Whole, Disk::Empty][..],
                    true => &[Disk::Whole, Disk::Old, Disk::Empty],
                    false => &[Disk::Whole],
                };
                actions.extend(disks.iter().map(|disk| Action::Restart(node, *disk)));
            }
            let is_outside = !self.maps[world.map].0.lanes[0].has_node(NodeId(node));
            actions.extend((left.repairs > 0 && is_outside).then_some(Action::Repair(node)));
            let lanes = (0..).zip(&self.memo.locals[*local].lanes);
            for lane in lanes.filter(|(_, (_, leads))| *leads).map(|(lane, _)| lane) {
                let appends = self.bounds.appends.iter().zip(&self.appends);
                let retries = appends.filter(|(append, _)| left.retries > 0 && append.lane.0 == lane);
                actions.extend(retries.map(|(_, event)| Action::Retry((node, *event))));
                actions.extend((left.ends > 0).then_some(Action::AskEnd { node, lane }));
            }
            let is_a_head = |placement: &Placement| placement.head().node.0 == node;
            let leads = self.memo.locals[*local].lanes.iter().any(|(_, leads)| *leads);
            if left.timeouts > 0 && (leads || self.maps[world.map].0.lanes.iter().any(is_a_head)) {
                actions.extend(self.timeouts.map(|timeout| Action::Timeout((node, timeout))));
            }
        }
        for (lane, replica_sets) in (0..).zip(&self.bounds.replica_sets).filter(|_| left.generations > 0) {
            for (replica_set, _) in replica_sets
                .iter()
                .enumerate()
                .filter(|(_, nodes)| Self::may_place(world, nodes, world.missing))
            {
                let is_news = self.maps[world.map].0.lanes[usize::from(lane)].active
                    < self.memo.truths[world.truth].active(Lane(lane));
                actions.push(Action::Place { lane, replica_set, informed: false });
                actions.extend(is_news.then_some(Action::Place { lane, replica_set, informed: true }));
            }
        }
        (actions, is_at_rest)
    }

    /// Whether every replica set so far keeps one member's disk, as the promises assume.
    fn keeps_a_disk(&self, world: &World, lost: u8, missing: u8) -> bool {
        let spares_a_disk = self.bounds.exclusions.as_ref().is_some_and(|it| it.spares_a_disk);
        let unavailable = if spares_a_disk { lost | missing } else { lost };
        self.maps[world.map].2.iter().all(|replica_set| replica_set & !unavailable != 0)
    }

    fn may_place(world: &World, nodes: &[u16], missing: u8) -> bool {
        bits(nodes) & !world.lost != 0 && bits(nodes) & missing == 0
    }

    fn exclusions(&self, world: &World) -> Vec<Action> {
        let mut actions = Vec::new();
        let exclusions =
            self.bounds.exclusions.iter().filter(|_| world.missing == 0 && world.paused.is_none());
        for (missing, nodes) in exclusions.flat_map(|it| it.missing.iter().enumerate()) {
            if self.keeps_a_disk(world, world.lost, bits(nodes))
                && self.newest_map(world, bits(nodes)).is_some()
            {
                let replica_sets = self.bounds.replica_sets[0].iter().enumerate();
                let replica_sets =
                    replica_sets.filter(|(_, members)| Self::may_place(world, members, bits(nodes)));
                actions.extend(replica_sets.map(|(replica_set, _)| Action::Exclude { missing, replica_set }));
            }
        }
        actions
    }

    /// The newest map of the nodes that answer. If none has one, they would wait to be founded.
    fn newest_map(&self, world: &World, missing: u8) -> Option<&ClusterMap> {
        let answering = (0..).zip(&world.locals).filter(|(node, _)| missing & 1 << node == 0);
        let maps = answering.map(|(_, local)| &*self.memo.locals[*local].map);
        maps.filter(|map| !map.lanes.is_empty()).max_by_key(|map| map.version)
    }

    /// Forming a controller takes one step here, since its two rounds make it as good as instant.
    fn exclude(&mut self, world: &mut World, missing: usize, replica_set: usize) -> Verdict {
        let Exclusions { how, forms_controller, missing: sets, .. } =
            self.bounds.exclusions.clone().expect("the bounds have exclusions");
        let (mut map, _, replica_sets) = self.maps[world.map].clone();
        world.missing = bits(&sets[missing]);
        if forms_controller {
            let incarnation = map.version.controller_epoch.next(0);
            let form = self
                .memo
                .event(Event::Peer(NodeId(0), Message::Control(ControlMessage::Prepare(incarnation))));
            for node in (0..self.bounds.nodes).filter(|node| !sets[missing].contains(node)) {
                [form, self.sync].into_iter().try_for_each(|event| self.happen(world, (node, event)))?;
            }
            map = self.newest_map(world, world.missing).expect("some node has a map").clone();
            map.version.controller_epoch = incarnation;
        }
        map.excluded = sets[missing].iter().map(|node| (NodeId(*node), how)).collect();
        let event = self.memo.event(announcement(&map));
        world.map = self.maps.id((map.to_bytes(), replica_sets.clone()), (map, event, replica_sets));
        self.place(world, 0, &self.bounds.replica_sets[0][replica_set].clone(), false);
        // A client that had no answer tries the new head.
        self.submit(world);
        Ok(())
    }

    pub fn act(&mut self, world: &mut World, action: Action) -> Verdict {
        world.left.spend(action);
        match action {
            Action::Happen(pending) | Action::Delay(pending) | Action::Repeat(pending) => {
                let list =
                    if Self::next(world) == Some(pending) { &mut world.queue } else { &mut world.loose };
                list.remove(list.iter().position(|it| *it == pending).unwrap());
                if !matches!(action, Action::Happen(_)) {
                    world.loose.push(pending);
                }
                if !matches!(action, Action::Delay(_)) {
                    self.happen(world, pending)?;
                }
            }
            Action::Retry(pending) | Action::Timeout(pending) => self.happen(world, pending)?,
            Action::Pause(node) => world.paused = Some(node),
            Action::Resume => world.paused = None,
            Action::Restart(node, disk) => {
                let (local, [old, empty]) =
                    (&self.memo.locals[world.locals[usize::from(node)]], self.disks[usize::from(node)]);
                let me = Member { boot_id: BootId(local.me.boot_id.0 + 1), ..local.me };
                world.lost |= u8::from(disk != Disk::Whole) << node;
                [&mut world.queue, &mut world.loose]
                    .into_iter()
                    .for_each(|list| list.retain(|it| *it != (node, self.sync)));
                let outcome = self.memo.start(me, [local.disk, old, empty][disk as usize]);
                self.follow(world, node, &outcome)?;
            }
            Action::Place { lane, replica_set, informed } => self.place(
                world,
                lane,
                &self.bounds.replica_sets[usize::from(lane)][replica_set].clone(),
                informed,
            ),
            Action::Exclude { missing, replica_set } => self.exclude(world, missing, replica_set)?,
            Action::Repair(node) => {
                self.confirm(world);
                let events = [self.maps[world.map].1, self.memo.event(Event::Repair(Lane(0)))];
                events.into_iter().try_for_each(|event| self.happen(world, (node, event)))?;
            }
            Action::AskEnd { node, lane } => {
                let request =
                    self.memo.event(Event::Request(self.memo.truths[world.truth].ask_end(Lane(lane))));
                self.happen(world, (node, request))?;
            }
        }
        self.tidy(world);
        Ok(())
    }

    /// Makes worlds that differ in nothing that matters look alike.
    fn tidy(&mut self, world: &mut World) {
        if self.bounds.any_order {
            world.loose.append(&mut world.queue);
        }
        if world.left.restarts == 0 {
            world
                .loose
                .retain(|(node, event)| !self.memo.is_obsolete(world.locals[usize::from(*node)], *event));
        }
        world.loose.sort_unstable();
    }

    fn happen(&mut self, world: &mut World, (node, event): Pending) -> Verdict {
        let outcome = self.memo.step(world.locals[usize::from(node)], event);
        self.follow(world, node, &outcome)
    }

    fn follow(&mut self, world: &mut World, node: u16, outcome: &Outcome) -> Verdict {
        world.locals[usize::from(node)] = outcome.local;
        let side = |node: u16| world.missing >> node & 1;
        let sends = outcome.sends.iter().filter(|(to, _)| side(*to) == side(node));
        world.queue.extend(sends.copied().collect::<SmallVec<[Pending; 8]>>());
        let sync = (node, self.sync);
        if self.memo.locals[outcome.local].has_jobs
            && !world.queue.contains(&sync)
            && !world.loose.contains(&sync)
        {
            world.queue.push(sync);
        }
        outcome
            .facts
            .iter()
            .try_for_each(|fact| self.memo.observe(world.truth, *fact).map(|truth| world.truth = truth))
    }

    fn place(&mut self, world: &mut World, lane: u16, nodes: &[u16], informed: bool) {
        let members = nodes.iter().map(|node| self.memo.locals[world.locals[usize::from(*node)]].me);
        let active = if informed { self.memo.truths[world.truth].active(Lane(lane)) } else { Generation(0) };
        let (key, members) =
            ((world.map, lane, members.clone().map(|it| it.boot_id.0).collect(), active), members.collect());
        world.map = *self.placings.entry(key).or_insert_with(|| {
            let (mut map, _, mut replica_sets) = self.maps[world.map].clone();
            map.lanes.iter_mut().skip(lane.into()).take(1).for_each(|placement| placement.confirm(active));
            place(&mut map, Lane(lane), members);
            replica_sets.push(bits(nodes));
            let event = self.memo.event(announcement(&map));
            self.maps.id((map.to_bytes(), replica_sets.clone()), (map, event, replica_sets))
        });
        // With one lane, the others could take the map only as a seal, which the new head sends anyway.
        world.queue.extend(nodes.iter().map(|node| (*node, self.maps[world.map].1)));
        let others =
            (0..self.bounds.nodes).filter(|node| !nodes.contains(node) && self.bounds.lanes.len() > 1);
        world.queue.extend(others.map(|node| (node, self.maps[world.map].1)));
    }

    /// The controller hears which generation of lane 0 has committed.
    fn confirm(&mut self, world: &mut World) {
        let (mut map, _, replica_sets) = self.maps[world.map].clone();
        map.lanes[0].confirm(self.memo.truths[world.truth].active(Lane(0)));
        map.version.number += 1;
        let event = self.memo.event(announcement(&map));
        world.map = self.maps.id((map.to_bytes(), replica_sets.clone()), (map, event, replica_sets));
    }

    fn submit(&mut self, world: &mut World) {
        for (append, event) in self.bounds.appends.iter().zip(&self.appends) {
            world
                .queue
                .push((self.maps[world.map].0.lanes[usize::from(append.lane.0)].head().node.0, *event));
        }
    }

    fn drain(&mut self, world: &mut World) -> Verdict {
        while !world.queue.is_empty() {
            let pending = world.queue.remove(0);
            self.happen(world, pending)?;
        }
        Ok(())
    }

    /// The world with all that was on its way lost, and no more faults to come.
    pub fn calmed(world: &World) -> World {
        World { locals: world.locals.clone(), map: world.map, truth: world.truth, ..World::default() }
    }

    /// Replaces restarted members and lets time pass. All that was begun must end with no help from
    /// a client, and then every retry must be acknowledged, or lose to an entry that was.
    pub fn heal(&mut self, mut world: World) -> Verdict {
        if self.bounds.wipes_all {
            self.confirm(&mut world);
        }
        for (lane, placement) in (0..).zip(self.maps[world.map].0.lanes.clone()) {
            let is_running = |it: &Member| self.memo.locals[world.locals[usize::from(it.node.0)]].me == *it;
            if !placement.replica_set.members.iter().all(is_running) {
                self.place(
                    &mut world,
                    lane,
                    &placement.nodes().map(|node| node.0).collect::<Vec<_>>(),
                    false,
                );
            }
        }
        world.queue.extend(
            (0..self.bounds.nodes).flat_map(|node| [(node, self.maps[world.map].1), (node, self.sync)]),
        );
        if self.bounds.wipes_all {
            return (0..WAITING_ROUNDS).try_for_each(|_| {
                world.queue.extend((0..self.bounds.nodes).map(|node| (node, self.timeouts[0])));
                self.drain(&mut world)
            });
        }
        self.await_that(&mut world, |model, world| {
            let (truth, mut lanes) =
                (&model.memo.truths[world.truth], (0..).zip(&model.maps[world.map].0.lanes));
            let closed = lanes.find(|(lane, placement)| truth.active(Lane(*lane)) != placement.generation());
            closed.map_or_else(|| truth.check_settled(), |(lane, _)| Err(format!("lane {lane} never opened")))
        })?;
        self.submit(&mut world);
        self.await_that(&mut world, |model, world| {
            let truth = &model.memo.truths[world.truth];
            let unanswered = model.bounds.appends.iter().find(|it| {
                !matches!(
                    truth.receipt(it.id),
                    Some(
                        Receipt::Stamped(_)
                            | Receipt::Refused(
                                Refusal::KeyReused(_) | Refusal::Conflict(_) | Refusal::StaleGuard(_)
                            )
                    )
                )
            });
            unanswered.map_or_else(
                || truth.check_settled(),
                |it| Err(format!("{:?} was never acknowledged", it.id)),
            )
        })
    }

    fn await_that(&mut self, world: &mut World, check: impl Fn(&Self, &World) -> Verdict) -> Verdict {
        for _ in 0..HEALING_ROUNDS {
            self.drain(world)?;
            if check(self, world).is_ok() {
                break;
            }
            world.queue.extend((0..self.bounds.nodes).map(|node| (node, self.timeouts[0])));
        }
        check(self, world)
    }

    pub fn describe(&self, action: Action) -> String {
        let event = |(node, event): Pending| {
            format!("node {node}: {:.200}", format!("{:?}", self.memo.events[event]))
        };
        match action {
            Action::Happen(pending) | Action::Retry(pending) | Action::Timeout(pending) => event(pending),
            Action::Delay(pending) => format!("DELAY {}", event(pending)),
            Action::Repeat(pending) => format!("REPEAT {}", event(pending)),
            Action::Place { lane, replica_set, .. } => {
                format!("{action:?}: nodes {:?}", self.bounds.replica_sets[usize::from(lane)][replica_set])
            }
            _ => format!("{action:?}"),
        }
    }
}
