//! Appends that wait to be [placed again](super::placing), and the way back for their outcomes.

use std::collections::{BTreeMap, VecDeque};
use std::task::Waker;

use bytes::Bytes;
use sennit_wire::{Body, Lane, Shard, Time, TopicId, WriterId, batch_entries};

use super::lane_writer::ENTRY_OVERHEAD_BYTES;
use super::pending::EntryOutcome;
use super::redo::Redo;
use super::{Batch, Destinations, Pending};
use crate::machine::SessionState;

/// Appends that wait for one another, and for no others.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Line {
    /// The single-shard appends of the client's own writer, to one topic or to none.
    Topic(Option<TopicId>),
    /// Its atomic appends that depend on the counts of these topics. They keep no order, so new ones may pass them.
    Atomics(Vec<TopicId>),
    /// All of a named writer's.
    Writer(WriterId),
}

/// It is in no lane's log, and still takes its room.
pub struct Parked {
    pub lane: Lane,
    pub number: u64,
    pub deadline: Time,
    pub append: ParkedAppend,
}

pub enum ParkedAppend {
    Entry(ParkedEntry),
    /// An atomic append, or a batch whose caller chose its shards.
    Whole(Box<Batch>),
}

pub struct ParkedEntry {
    pub session: SessionState,
    pub to: Destinations,
    pub data: Bytes,
    pub outcome: EntryOutcome,
}

/// No queue is empty.
#[derive(Default)]
pub struct ParkedLines(BTreeMap<Line, VecDeque<Parked>>);

/// Appends that have been queued again, each with the outcome that its caller holds.
#[derive(Default)]
pub struct Forwards {
    /// What a writer queued for one shard in one round ends in order, so only the first is watched.
    ordered: BTreeMap<(u64, WriterId, Shard), VecDeque<(Pending, EntryOutcome)>>,
    round: u64,
    unordered: Vec<(Pending, EntryOutcome)>,
}

impl Line {
    /// For an append of the client's own writer that is never split.
    pub fn of_whole(body: &Body, redo: &Redo) -> Self {
        match body {
            Body::Atomic { .. } => Self::Atomics(redo.topics()),
            Body::Claim(..) => Self::Topic(None),
            Body::Batch(encoded) | Body::Run(_, encoded) | Body::Keyed(_, encoded) => {
                Self::Topic(batch_entries(encoded).flatten().next().and_then(|(shard, _)| shard.topic()))
            }
        }
    }
}

impl ParkedEntry {
    pub fn room_bytes(&self) -> usize {
        self.data.len() + ENTRY_OVERHEAD_BYTES
    }
}

impl Parked {
    fn all_of(lane: Lane, batch: Batch) -> Vec<Self> {
        let Batch { number, deadline, .. } = batch;
        let (Body::Batch(encoded), Redo::Entries(notes)) = (&batch.body, &batch.redo) else {
            return vec![Self { lane, number, deadline, append: ParkedAppend::Whole(Box::new(batch)) }];
        };
        let mut notes = notes.chunk_by(|one, next| one.place == next.place).peekable();
        let entries = batch_entries(encoded).flatten().zip(batch.completion.split(batch.entries));
        let mut all = Vec::new();
        for (((shard, data), outcome), place) in entries.zip(0..) {
            let (number, to) = match notes.next_if(|own| own[0].place == place) {
                Some(own) => (own[0].number, own.iter().map(|it| it.to).collect()),
                None => (0, Destinations::from_slice(&[shard.into()])),
            };
            let session = batch.sessions[batch.sessions.partition_point(|(_, last)| *last < place)].0.clone();
            let entry = ParkedEntry { session, to, data: encoded.slice_ref(data), outcome };
            all.push(Self { lane, number, deadline, append: ParkedAppend::Entry(entry) });
        }
        all
    }

    pub fn session(&self) -> &SessionState {
        match &self.append {
            ParkedAppend::Entry(entry) => &entry.session,
            ParkedAppend::Whole(batch) => &batch.sessions[0].0,
        }
    }

    fn line(&self, writer: WriterId) -> Line {
        match &self.append {
            _ if writer.incarnation != 0 => Line::Writer(writer),
            ParkedAppend::Entry(entry) => Line::Topic(entry.to[0].shard.topic()),
            ParkedAppend::Whole(batch) => Line::of_whole(&batch.body, &batch.redo),
        }
    }
}

impl ParkedLines {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn has(&self, line: &Line) -> bool {
        self.0.contains_key(line)
    }

    pub fn lines(&self) -> Vec<Line> {
        self.0.keys().cloned().collect()
    }

    /// Takes one writer's batches, each lane's in order. Nothing passes an ordered line, so they are older than all in it.
    pub fn add(&mut self, writer: WriterId, batches: Vec<(Lane, Batch)>) {
        let mut all =
            Vec::from_iter(batches.into_iter().flat_map(|(lane, batch)| Parked::all_of(lane, batch)));
        all.sort_by_key(|parked| parked.number);
        for parked in all.into_iter().rev() {
            match parked.line(writer) {
                line @ Line::Atomics(_) => self.0.entry(line).or_default().push_back(parked),
                line => self.0.entry(line).or_default().push_front(parked),
            }
        }
    }

    pub fn set_deadlines(&mut self, deadline: Time) {
        self.0.values_mut().flatten().for_each(|parked| parked.deadline = deadline);
    }

    pub fn take(&mut self, line: &Line) -> VecDeque<Parked> {
        self.0.remove(line).unwrap_or_default()
    }

    pub fn put_back(&mut self, line: &Line, queue: VecDeque<Parked>) {
        if !queue.is_empty() {
            self.0.insert(line.clone(), queue);
        }
    }
}

impl Forwards {
    pub fn add(&mut self, order: Option<(WriterId, Shard)>, from: Pending, to: EntryOutcome) {
        match order {
            Some((writer, shard)) => {
                self.ordered.entry((self.round, writer, shard)).or_default().push_back((from, to))
            }
            None => self.unordered.push((from, to)),
        }
    }

    /// Passes on the outcomes that have come. One that was queued again twice takes two passes.
    pub fn advance(&mut self, wakers: &mut Vec<Waker>) {
        self.round += 1;
        let mut before = usize::MAX;
        while (1..before).contains(&self.count()) {
            before = self.count();
            self.pass_on(wakers);
        }
    }

    fn count(&self) -> usize {
        self.ordered.values().map(VecDeque::len).sum::<usize>() + self.unordered.len()
    }

    fn pass_on(&mut self, wakers: &mut Vec<Waker>) {
        self.ordered.retain(|_, queue| {
            while let Some((from, to)) = queue.front()
                && let Some(outcome) = from.try_result()
            {
                to.complete(outcome, wakers);
                queue.pop_front();
            }
            !queue.is_empty()
        });
        self.unordered.retain(|(from, to)| {
            let Some(outcome) = from.try_result() else { return true };
            to.complete(outcome, wakers);
            false
        });
    }
}
