//! One thread's appends. Each step settles those that were answered, and submits those now due.
//!
//! An append costs no task, no allocation and no look at the clock: a lane answers a client in
//! order, so only the front of each queue is ever polled.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use futures::{StreamExt, TryStreamExt, stream};
use sennit::{Client, Pending};
use sennit_wire::{Layout, Origin, Shards};
use tokio::sync::Notify;

use super::chooser::Chooser;
use super::pace::Pacer;
use crate::bench::BenchError;
use crate::bench::check::{Failure, Label, Place, Places, Role, Sent, Tag};
use crate::bench::recorder::Actor;
use crate::bench::results::{Count, Meter, Wait};
use crate::bench::run::Run;

/// The most that one flow submits before the connections get a turn.
const STEP_ENTRIES: usize = 2048;
/// The most unanswered atomic appends that one step looks at. Looking at them all made an overloaded
/// cluster overload the generator too. An answer is seen late by a few hundredths of its wait.
const STEP_MISSES: usize = 512;
/// How long after the end an overdue append may still be sent.
const GRACE_US: u64 = 2_000_000;

/// One stream of appends.
pub struct Flow {
    chooser: Chooser,
    tempo: Tempo,
    role: Role,
    /// The next append's shards and size. They are kept while there is no room, so that a blocked
    /// lane is not dodged.
    shards: Shards,
    bytes: Option<usize>,
    /// The SDK has had no room since the flow was last on time.
    pressed: bool,
}

pub enum Tempo {
    Paced(Pacer),
    FlatOut { during_us: Range<u64>, window: usize },
}

pub struct Generator<'run> {
    run: &'run Run,
    layout: Layout,
    random: Rng,
    /// Taken in turn. A session's client is its index modulo the number of clients.
    actors: Vec<Actor>,
    turn: usize,
    /// For each shard, whether some hot spot names it.
    hot: Vec<bool>,
    /// For each client and lane, the unanswered single-shard appends.
    queues: Vec<VecDeque<InFlight<[Place; 1]>>>,
    /// The queues that are not empty.
    busy: Vec<usize>,
    /// These end in any order, so they are polled round and round.
    atomics: VecDeque<InFlight<Places>>,
    books: Books,
    label: Label,
    payload: Vec<u8>,
}

struct InFlight<P> {
    pending: Pending,
    due_us: u64,
    seal: u64,
    places: P,
    actor: u32,
    bytes: u32,
    role: Role,
}

/// Where outcomes are written down.
struct Books {
    /// For each client, its single-shard appends and its atomic ones.
    sent: Vec<[Sent; 2]>,
    meter: Meter,
    unanswered: usize,
}

impl Flow {
    pub fn new(chooser: Chooser, tempo: Tempo, role: Role) -> Self {
        Self { chooser, tempo, role, shards: Shards::new(), bytes: None, pressed: false }
    }

    fn is_over(&self, now_us: u64) -> bool {
        match &self.tempo {
            Tempo::Paced(pacer) => pacer.due_us() == u64::MAX,
            Tempo::FlatOut { during_us, .. } => now_us >= during_us.end,
        }
    }
}

impl<'run> Generator<'run> {
    pub async fn connect(
        run: &'run Run,
        origin: Origin,
        clients: usize,
        sessions: usize,
        random: Rng,
    ) -> Result<Self, BenchError> {
        let connecting = stream::repeat(origin).take(clients).map(|origin| run.connect(origin));
        let clients: Vec<Client> = connecting.buffered(32).try_collect().await?;
        let mut actors: Vec<Actor> = clients.iter().map(|client| Actor::new(run, client)).collect();
        for index in (clients.len()..sessions).map(|session| session % clients.len()) {
            actors.push(actors[index].sibling(run));
        }
        let layout = run.cluster.layout();
        let mut hot = vec![false; layout.shards as usize];
        run.workload.hot_spot.iter().flat_map(|it| &it.shards).for_each(|shard| hot[shard.0 as usize] = true);
        let sources = clients.iter().map(|_| run.new_source(origin));
        let sent =
            sources.map(|source| [source, source.atomics()].map(|source| Sent::new(source, layout.shards)));
        Ok(Self {
            books: Books { sent: sent.collect(), meter: run.meter(), unanswered: 0 },
            queues: (0..clients.len() * usize::from(layout.lanes)).map(|_| VecDeque::new()).collect(),
            run,
            layout,
            random,
            actors,
            turn: 0,
            hot,
            busy: Vec::new(),
            atomics: VecDeque::new(),
            label: Label::default(),
            payload: Vec::new(),
        })
    }

    /// The history's name for the first client.
    pub fn client_name(&self) -> u64 {
        self.actors[0].client_name
    }

    /// Submits all that the flows hold, and returns with the last of it still in flight.
    pub async fn drive(&mut self, mut flows: Vec<Flow>) {
        let (metronome, cut_off_us) =
            (metronome(self.run.workload.load.step), self.run.workload.end_us() + GRACE_US);
        let mut now_us = self.run.now_us();
        while now_us < cut_off_us && !flows.iter().all(|flow| flow.is_over(now_us)) {
            self.settle(now_us);
            let mut behind = false;
            for flow in &mut flows {
                behind |= self.submit_due(flow, now_us);
            }
            if behind {
                tokio::task::yield_now().await
            } else {
                metronome.notified().await
            }
            now_us = self.run.now_us();
        }
        for flow in flows {
            if let Tempo::Paced(pacer) = flow.tempo
                && pacer.remaining() > 0
            {
                self.books.meter.add(Count::Unsent, pacer.remaining());
                self.books.meter.record(Wait::Failure, pacer.due_us(), now_us);
            }
        }
    }

    /// Waits for every answer.
    pub async fn drain(mut self) {
        let (metronome, workload) = (metronome(self.run.workload.load.step), &self.run.workload);
        let deadline_us = self.run.now_us().max(workload.end_us()) + workload.patience.as_micros() as u64;
        while self.books.unanswered > 0 && self.run.now_us() < deadline_us {
            self.settle(self.run.now_us());
            metronome.notified().await;
        }
        if self.books.unanswered > 0 {
            self.run.violation(format!("{} appends never ended, one way or another", self.books.unanswered));
        }
        self.give_up(Failure::Unknown);
    }

    /// Writes off whatever is in flight.
    pub fn give_up(mut self, failure: Failure) {
        self.queues.iter().flatten().for_each(|append| self.books.fail(append, failure));
        self.atomics.iter().for_each(|append| self.books.fail(append, failure));
        self.run.hand_in(self.books.sent.into_iter().flatten());
    }

    /// Returns whether more is due, and has room, than one step takes.
    fn submit_due(&mut self, flow: &mut Flow, now_us: u64) -> bool {
        flow.chooser.set_time(now_us);
        for _ in 0..STEP_ENTRIES {
            let due_us = match &flow.tempo {
                Tempo::Paced(pacer) if pacer.due_us() <= now_us => pacer.due_us(),
                Tempo::FlatOut { during_us, window }
                    if during_us.contains(&now_us) && self.books.unanswered < *window =>
                {
                    now_us
                }
                _ => {
                    flow.pressed = false;
                    return false;
                }
            };
            let bytes =
                *flow.bytes.get_or_insert_with(|| flow.chooser.pick(&mut self.random, &mut flow.shards));
            if !self.submit(&flow.shards, bytes, flow.role, due_us) {
                flow.pressed = true;
                return false;
            }
            flow.bytes = None;
            if let Tempo::Paced(pacer) = &mut flow.tempo {
                pacer.advance();
                if flow.role == Role::Ordinary {
                    let wait = if flow.pressed { Wait::Backpressure } else { Wait::Lateness };
                    self.books.meter.record(wait, due_us, now_us);
                }
            }
        }
        true
    }

    /// Returns whether the SDK had room.
    #[inline]
    fn submit(&mut self, shards: &Shards, bytes: usize, mut role: Role, due_us: u64) -> bool {
        let (actor, atomic) = (&self.actors[self.turn], shards.len() > 1);
        let client = self.turn % self.books.sent.len();
        let sent = &mut self.books.sent[client][usize::from(atomic)];
        if role == Role::Ordinary && !atomic && self.hot[shards[0].0 as usize] {
            role = Role::Hot;
        }
        let label = &mut self.label;
        (label.source, label.role, label.due_us) = (sent.source, role, due_us);
        label.places.clear();
        shards.iter().for_each(|shard| label.places.push(sent.next(*shard)));
        self.run.tag.write(label, bytes, &mut self.payload);

        let recording = self.run.recorder.as_ref().map(|recorder| (recorder, recorder.now()));
        let (session, payload) = (&actor.session, &self.payload[..]);
        let pending = if atomic {
            session.try_submit_atomic(shards.iter().copied(), payload)
        } else {
            session.try_submit(shards[0], payload)
        };
        let Some(pending) = pending else { return false };
        if let Some((recorder, began)) = recording {
            recorder.record_at(began, &actor.begun(shards, payload, false, None));
        }
        sent.submitted(&label.places);

        let (seal, actor, bytes) = (Tag::seal_of(payload), self.turn as u32, payload.len() as u32);
        if atomic {
            self.atomics.push_back(InFlight {
                pending,
                due_us,
                seal,
                places: label.places.clone(),
                actor,
                bytes,
                role,
            });
        } else {
            let queue =
                client * usize::from(self.layout.lanes) + usize::from(self.layout.lane_of(shards[0]).0);
            if self.queues[queue].is_empty() {
                self.busy.push(queue);
            }
            let places = [label.places[0]];
            self.queues[queue].push_back(InFlight { pending, due_us, seal, places, actor, bytes, role });
        }
        self.books.unanswered += 1;
        self.turn = if self.turn + 1 == self.actors.len() { 0 } else { self.turn + 1 };
        true
    }

    fn settle(&mut self, now_us: u64) {
        let Self { run, actors, books, .. } = self;
        books.meter.set_time(now_us);
        self.busy.retain(|queue| {
            let queue = &mut self.queues[*queue];
            while queue.front().is_some_and(|append| books.settle(run, actors, append, now_us)) {
                queue.pop_front();
            }
            !queue.is_empty()
        });
        let mut misses = 0;
        for _ in 0..self.atomics.len() {
            let Some(append) = self.atomics.pop_front() else { break };
            if !books.settle(run, actors, &append, now_us) {
                self.atomics.push_back(append);
                misses += 1;
                if misses == STEP_MISSES {
                    break;
                }
            }
        }
    }
}

impl Books {
    /// Returns whether the append has ended.
    #[inline]
    fn settle(
        &mut self,
        run: &Run,
        actors: &[Actor],
        append: &InFlight<impl AsRef<[Place]>>,
        now_us: u64,
    ) -> bool {
        let Some(result) = append.pending.try_result() else { return false };
        self.unanswered -= 1;
        run.record(|| actors[append.actor as usize].ended(append.seal, &result));
        let wait = match (&result, append.role) {
            (_, Role::Doomed | Role::Untimed | Role::Last) => None,
            (_, Role::Greedy) => Some(Wait::GreedyAppend),
            (Err(_), _) => Some(Wait::Failure),
            (Ok(_), Role::Hot) => Some(Wait::HotAppend),
            (Ok(_), Role::Ordinary) if append.places.as_ref().len() > 1 => Some(Wait::Atomic),
            (Ok(_), Role::Ordinary) => Some(Wait::Append),
        };
        if let Some(wait) = wait {
            self.meter.record(wait, append.due_us, now_us);
        }
        match result {
            Ok(_) => self.meter.acknowledged(append.bytes as usize),
            Err(error) => self.fail(append, Failure::of(&error)),
        }
        true
    }

    #[cold]
    fn fail(&mut self, append: &InFlight<impl AsRef<[Place]>>, failure: Failure) {
        let (client, places) = (append.actor as usize % self.sent.len(), append.places.as_ref());
        self.sent[client][usize::from(places.len() > 1)].failed(places, failure);
        self.meter.failed(failure);
    }
}

/// Notifies once a step, until it is dropped. Tokio's own timers count whole milliseconds.
fn metronome(step: Duration) -> Arc<Notify> {
    let metronome = Arc::new(Notify::new());
    let weak = Arc::downgrade(&metronome);
    std::thread::spawn(move || {
        while let Some(metronome) = weak.upgrade() {
            std::thread::sleep(step);
            metronome.notify_one();
        }
    });
    metronome
}
