//! What real servers do, remembered. A server is a function of the events that it has had, so each
//! of its states needs each event only once, however many states of the whole region it is part of.
//! The search then deals only in small numbers.

use std::collections::HashMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::rc::Rc;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use sennit_storage::MemoryDisk;
use sennit_wire::{Cluster, Generation, Lane, NodeId, Wire};

use crate::config::Tuning;
use crate::messages::{ControlMessage, Message};
use crate::state::{ClusterMap, Member};
use crate::tests::process::{Effect, Event, Process, open};
use crate::tests::truth::Truth;

pub type Id = u32;

pub fn fingerprint(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

/// Values, numbered so that those with one fingerprint have one number.
pub struct Table<T> {
    ids: FxHashMap<u64, Id>,
    values: Vec<T>,
}

impl<T> Default for Table<T> {
    fn default() -> Self {
        Self { ids: HashMap::default(), values: Vec::new() }
    }
}

impl<T> Table<T> {
    pub fn id(&mut self, key: impl Hash, value: T) -> Id {
        *self.ids.entry(fingerprint(key)).or_insert_with(|| {
            self.values.push(value);
            self.values.len() as Id - 1
        })
    }

    pub fn len(&self) -> usize {
        self.values.len()
    }
}

impl<T> std::ops::Index<Id> for Table<T> {
    type Output = T;

    fn index(&self, id: Id) -> &T {
        &self.values[id as usize]
    }
}

/// One state of one server.
pub struct Local {
    pub me: Member,
    pub disk: Id,
    pub has_jobs: bool,
    /// For each lane, its generation and whether it takes itself for the head.
    pub lanes: Vec<(Generation, bool)>,
    pub map: Arc<ClusterMap>,
    /// The state and event that first led here. Without one, it has just started on this disk.
    cause: Result<(Id, Id), Id>,
}

pub struct Outcome {
    pub local: Id,
    pub sends: Vec<(u16, Id)>,
    /// Commits and responses.
    pub facts: Vec<Id>,
}

pub struct Memo {
    cluster: Cluster,
    tuning: Tuning,
    pub locals: Table<Local>,
    pub events: Table<Event>,
    pub truths: Table<Truth>,
    disks: Table<MemoryDisk>,
    facts: Table<Effect>,
    steps: FxHashMap<(Id, Id), Rc<Outcome>>,
    starts: FxHashMap<(u64, Id), Rc<Outcome>>,
    observations: FxHashMap<(Id, Id), Id>,
    /// The last process of each node to be run, which is often the next one needed.
    warm: FxHashMap<NodeId, (Id, Process)>,
}

impl Memo {
    pub fn new(cluster: Cluster, tuning: Tuning) -> Self {
        let (locals, events, truths, disks, facts, steps, starts, observations, warm) = Default::default();
        Self { cluster, tuning, locals, events, truths, disks, facts, steps, starts, observations, warm }
    }

    pub fn event(&mut self, event: Event) -> Id {
        let key: (i32, _) = match &event {
            Event::Peer(from, message) => (from.0.into(), message.to_bytes()),
            Event::Request(request) => (-1, request.to_bytes()),
            other => (-2, format!("{other:?}").into()),
        };
        self.events.id(key, event)
    }

    /// Disks are the same if the same would be recovered from them.
    pub fn disk(&mut self, node: NodeId, disk: &MemoryDisk) -> Id {
        let (store, recovered) = open(&self.cluster, node, &disk.clone());
        let lanes = recovered.lanes.iter().map(|(lane, it)| {
            let records = it.records.iter().chain(store.tail(*lane)).map(|record| record.bytes());
            (&it.state, it.commit_seen, it.records.len(), records.collect::<Vec<_>>())
        });
        self.disks.id((node, &recovered.hard_state, lanes.collect::<Vec<_>>()), disk.clone())
    }

    pub fn start(&mut self, me: Member, disk: Id) -> Rc<Outcome> {
        if !self.starts.contains_key(&(me.boot_id.0, disk)) {
            let (process, effects) =
                Process::start_with(&self.cluster, self.tuning.clone(), me, self.disks[disk].clone());
            let outcome = self.note(process, effects, disk, Err(disk));
            self.starts.insert((me.boot_id.0, disk), outcome);
        }
        self.starts[&(me.boot_id.0, disk)].clone()
    }

    pub fn step(&mut self, local: Id, event: Id) -> Rc<Outcome> {
        if let Some(outcome) = self.steps.get(&(local, event)) {
            return outcome.clone();
        }
        let Local { me, mut disk, .. } = self.locals[local];
        let warm = self.warm.remove(&me.node).filter(|(warm, _)| *warm == local);
        let mut process = warm.map_or_else(|| self.replay(local), |(_, process)| process);
        let effects = process.step(self.events[event].clone());
        if matches!(self.events[event], Event::Sync) {
            disk = self.disk(me.node, &process.disk);
        }
        let outcome = self.note(process, effects, disk, Ok((local, event)));
        self.steps.insert((local, event), outcome.clone());
        outcome
    }

    fn replay(&self, local: Id) -> Process {
        match self.locals[local].cause {
            Err(disk) => {
                Process::start_with(
                    &self.cluster,
                    self.tuning.clone(),
                    self.locals[local].me,
                    self.disks[disk].clone(),
                )
                .0
            }
            Ok((before, event)) => {
                let mut process = self.replay(before);
                process.step(self.events[event].clone());
                process
            }
        }
    }

    fn note(
        &mut self,
        mut process: Process,
        effects: Vec<Effect>,
        disk: Id,
        cause: Result<(Id, Id), Id>,
    ) -> Rc<Outcome> {
        let promised = process.server.promised().to_bytes();
        let (has_jobs, (ctx, replicas)) = (process.has_jobs(), process.server.parts());
        let (me, replicas) = (ctx.setup.me, &replicas[..replicas.len() - 1]);
        let logs = (0..replicas.len() as u16)
            .map(|lane| (*ctx.tip(Lane(lane)), ctx.store.tail(Lane(lane)).cloned().collect()));
        let logs: Vec<(_, Vec<_>)> = logs.collect();
        let early = Vec::from_iter(replicas.iter().map(|it| it.early_records())).to_bytes();
        let memory = without_marks(&format!("{replicas:?}"), &format!("{:?}", ctx.store.durable()));
        let key = (
            me.boot_id,
            ctx.now,
            promised,
            ctx.map.to_bytes(),
            logs.to_bytes(),
            memory,
            early,
            disk,
            has_jobs,
        );
        let lanes = replicas.iter().map(|it| (it.report(ctx).generation, it.as_head().is_some())).collect();
        let local = Local { me, disk, has_jobs, lanes, map: ctx.map.clone(), cause };
        let mut outcome = Outcome { local: self.locals.id(key, local), sends: Vec::new(), facts: Vec::new() };
        for effect in effects {
            match &effect {
                Effect::Send(_, Message::Control(_) | Message::Shipping(_) | Message::ShippingBatch(_)) => {}
                Effect::Send(to, message) => {
                    outcome.sends.push((to.0, self.event(Event::Peer(me.node, message.clone()))))
                }
                Effect::Commit(commit) => outcome.facts.push(self.facts.id((0, commit.to_bytes()), effect)),
                Effect::Respond(response) => {
                    outcome.facts.push(self.facts.id((1, response.to_bytes()), effect))
                }
            }
        }
        self.warm.insert(me.node, (outcome.local, process));
        Rc::new(outcome)
    }

    /// Whether the event is from the server's past, and is ignored, as it will be until a restart.
    pub fn is_obsolete(&mut self, local: Id, event: Id) -> bool {
        let Local { lanes, map: known, .. } = &self.locals[local];
        let is_old = match &self.events[event] {
            Event::Peer(_, Message::Replica(lane, message)) => {
                message.generation < lanes[usize::from(lane.0)].0
            }
            Event::Peer(_, Message::Control(ControlMessage::Map(map))) => map.version <= known.version,
            _ => false,
        };
        is_old && self.changes_nothing(local, event)
    }

    pub fn changes_nothing(&mut self, local: Id, event: Id) -> bool {
        let outcome = self.step(local, event);
        outcome.local == local && outcome.sends.is_empty() && outcome.facts.is_empty()
    }

    pub fn observe(&mut self, truth: Id, fact: Id) -> Result<Id, String> {
        if let Some(after) = self.observations.get(&(truth, fact)) {
            return Ok(*after);
        }
        let mut after = self.truths[truth].clone();
        after.observe(&self.facts[fact])?;
        let after = self.truths.id(after.to_bytes(), after);
        self.observations.insert((truth, fact), after);
        Ok(after)
    }
}

/// Marks count writes. Since a sync here takes everything, all that matters is which are durable.
fn without_marks(text: &str, durable: &str) -> String {
    let split = |rest: &str| {
        rest.split_once(')').map(|(mark, rest)| (mark.parse::<u64>().unwrap(), rest.to_owned())).unwrap()
    };
    // The type's name is taken from the value, so that a rename cannot turn this off.
    let (opening, durable) = durable.split_at(durable.find('(').unwrap() + 1);
    let (durable, mut parts) = (split(durable).0, text.split(opening));
    let first = parts.next().unwrap().to_owned();
    parts
        .map(split)
        .fold(first, |text, (mark, rest)| text + if mark <= durable { "synced" } else { "unsynced" } + &rest)
}
