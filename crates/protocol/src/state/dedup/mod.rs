//! The deduplication table, which makes a retry harmless: each writer's receipts, and the fences of named writers.
//! Idempotency keys have [a table of their own](super::keys).
//!
//! The table is bounded, so it forgets writers. That is safe because an append's entries are stamped above its
//! `after`. If everything forgotten is older than `after`, no earlier attempt can be among it. Otherwise the answer
//! is "too old".
//!
//! Both of its tables are [paged](super::paged_map), so that a full one does not hold up the protocol thread.
//!
//! See journal/03 and 200.

mod numbers;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use sennit_wire::{
    Append, AppendId, Body, Principal, Receipt, Refusal, Sequence, Stamp, Wire, WriterId, WriterState,
};

use self::numbers::Numbers;
use super::paged_map::{MAX_OPEN_WEIGHT, PagedMap, Row};

/// Names hold fences, so they are never forgotten.
const MAX_NAMES: usize = 1 << 16;

/// Each principal may have this many even beyond that, so that one cannot use up the names of all.
const OWN_NAMES: usize = 1 << 10;

/// About how many receipts a lane keeps for all writers together, if they never confirm them.
const MAX_RECEIPTS: usize = 1 << 20;

/// They are counted after this many outcomes.
const SHED_INTERVAL: usize = MAX_RECEIPTS / 4;

/// A writer's list of receipts gives back its spare room only beyond this.
const MIN_KEPT_CAPACITY: usize = 64;

/// Forgetting takes a pass over the table. A client's appends fill all of its lanes at the same rate, so the lanes
/// take this many different turns, or else one step would have every pass.
const TURNS: usize = 16;

/// A principal keeps this fraction of the table, 1,024 rows by default, whatever another does.
const OWN_FRACTION: usize = 64;

/// At most this fraction is spared in all. If more are due, each principal gets fewer.
const SPARED_FRACTION: usize = 8;

/// A writer, which is always some one principal's.
type WriterKey = (Principal, WriterId);

/// A named writer, whatever its incarnation.
pub(crate) type WriterName = (Principal, u64);

/// What a lane must know to refuse a named writer's earlier openings.
#[derive(Clone, Copy, Debug, Wire)]
pub(crate) struct WriterFence {
    pub name: WriterName,
    incarnation: u64,
    is_interrupted: bool,
}

/// The outcome of one append, as a record holds it.
#[derive(Clone, Debug, Wire)]
pub(crate) struct AppendOutcome {
    principal: Principal,
    id: AppendId,
    /// How far the append's serial is beyond those that its client has confirmed.
    lead: u64,
    number: u64,
    /// The first entry's stamp, or for a refusal a stamp spent to date it.
    stamp: Stamp,
    refusal: Option<Refusal>,
}

impl AppendOutcome {
    pub fn new(principal: Principal, append: &Append, stamp: Stamp, refusal: Option<Refusal>) -> Self {
        let lead = append.id.serial - append.confirmed;
        Self { principal, id: append.id, lead, number: append.number, stamp, refusal }
    }

    pub fn receipt(&self) -> Receipt {
        self.refusal.map_or(Receipt::Stamped(self.stamp), Receipt::Refused)
    }
}

/// What a lane knows of an append.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum DedupStatus {
    Duplicate(Receipt),
    /// A batch before it has yet to arrive.
    OutOfOrder,
    /// Its key was used for the entry with this stamp, which is another.
    KeyReused(Stamp),
    /// The head has yet to fetch some of the lane's keys.
    KeysUnavailable,
    New,
}

#[derive(Clone, Debug, Default, Wire)]
pub(crate) struct DedupTable {
    writers: PagedMap<WriterKey, WriterReceipts>,
    /// The newest stamp of any writer that has been forgotten.
    writers_forgotten: Stamp,
    names: PagedMap<WriterName, NamedWriterState>,
    /// How many appends the lane has recorded.
    outcomes: u64,
}

#[derive(Clone, Debug, Default, Wire)]
struct WriterReceipts {
    /// It comes first, so that it can be read from a closed row.
    newest: Stamp,
    /// The writer may have been known and forgotten before, up to this stamp.
    blind_through: Stamp,
    batches: Receipts,
    atomics: Receipts,
}

#[derive(Clone, Debug, Default, Wire)]
struct Receipts {
    /// Serials below this are barred.
    confirmed: u64,
    /// By ascending serial.
    kept: VecDeque<(u64, Receipt)>,
}

#[derive(Clone, Debug, Default, Wire)]
struct NamedWriterState {
    incarnation: u64,
    /// One of this incarnation's batches was refused. None after it is taken, so that what is
    /// committed is always a prefix.
    interrupted: bool,
    batched_through: u64,
    atomics: Numbers,
}

impl Row for WriterReceipts {
    /// Writers that take turns, with thousands of receipts each, stay open. Otherwise each append would decode and
    /// encode them all. An append adds far less than this to the table, so quiet writers are still closed.
    const CLOSING_RATE: usize = 128;

    /// Exactly how many receipts it has.
    fn weight(&self) -> usize {
        self.batches.kept.len() + self.atomics.kept.len()
    }

    fn prefetch(&self) {
        self.batches
            .kept
            .front()
            .into_iter()
            .chain(self.atomics.kept.front())
            .for_each(sennit_wire::prefetch);
    }
}

impl Row for NamedWriterState {
    fn weight(&self) -> usize {
        self.atomics.weight()
    }
}

impl DedupTable {
    /// Changes nothing but the cost of looking the writer up, which could otherwise decode thousands of receipts for
    /// each of its retries.
    pub fn prepare_for(&mut self, author: WriterKey) {
        self.writers.update(author, None, |_| {});
        self.writers.close_beyond(MAX_OPEN_WEIGHT);
    }

    pub fn lookup(&self, principal: Principal, append: &Append) -> DedupStatus {
        let AppendId { writer, sequence, serial } = append.id;
        let writer = self.writers.get(&(principal, writer));
        let writer = writer.as_deref();
        let receipts = writer.map(|writer| match sequence {
            Sequence::Batches => &writer.batches,
            Sequence::Atomics => &writer.atomics,
        });
        if let Some(receipt) = receipts.and_then(|receipts| receipts.of(serial)) {
            return DedupStatus::Duplicate(receipt);
        }
        if append.after < writer.map_or(self.writers_forgotten, |writer| writer.blind_through) {
            reached!("a retry was older than the lane's memory");
            return DedupStatus::Duplicate(Receipt::TooOld);
        }
        match &append.body {
            // An interrupted or fenced writer's batch is refused in any order. It must not wait, because
            // the refused one before it may have been forgotten, and will not be sent again.
            Body::Batch(_) | Body::Run(..) | Body::Keyed(..) | Body::Claim(..)
                if serial > receipts.map_or(0, Receipts::next).max(append.confirmed) =>
            {
                match self.check_fence((principal, append.id.writer)) {
                    Err(Refusal::Interrupted | Refusal::Fenced) => DedupStatus::New,
                    _ => DedupStatus::OutOfOrder,
                }
            }
            _ => DedupStatus::New,
        }
    }

    /// The receipt of the writer's previous batch, if the client had yet to get that when it sent this one.
    pub fn unconfirmed_receipt_before(&self, principal: Principal, append: &Append) -> Option<Receipt> {
        let AppendId { writer, sequence, serial } = append.id;
        if sequence != Sequence::Batches || serial <= append.confirmed {
            return None;
        }
        self.writers.get(&(principal, writer))?.batches.of(serial - 1)
    }

    /// Whether the writer may have had batches here, of which none is remembered.
    pub fn may_have_forgotten_batches(&self, author: WriterKey) -> bool {
        match self.writers.get(&author) {
            Some(writer) => writer.blind_through > Stamp::ZERO && writer.batches.next() == 0,
            None => self.writers_forgotten > Stamp::ZERO,
        }
    }

    /// Whether a named writer still has the right to append.
    pub fn check_fence(&self, (principal, writer): WriterKey) -> Result<(), Refusal> {
        if writer.incarnation == 0 {
            return Ok(());
        }
        match self.names.get(&(principal, writer.key)) {
            Some(named) if named.incarnation > writer.incarnation => Err(Refusal::Fenced),
            Some(named) if named.incarnation == writer.incarnation && !named.interrupted => Ok(()),
            // An opening that the lane does not know was lost in an overrule.
            _ => Err(Refusal::Interrupted),
        }
    }

    pub fn has_room_for(&self, name: WriterName) -> bool {
        self.names.len() < MAX_NAMES
            || self.names.get(&name).is_some()
            || !self.names.has_at_least(OWN_NAMES, (name.0, 0), (name.0, u64::MAX))
    }

    pub fn writer_state(&self, name: WriterName, fence: Stamp) -> WriterState {
        self.names.get(&name).map_or_else(WriterState::default, |named| {
            let NamedWriterState { incarnation, batched_through, .. } = *named;
            let (atomics, forgotten_through) = named.atomics.listed();
            WriterState {
                incarnation,
                batched_through,
                atomics,
                forgotten_through,
                fence,
                ..WriterState::default()
            }
        })
    }

    pub fn fence(&mut self, name: WriterName, incarnation: u64) {
        self.names.update(name, Some(NamedWriterState::default()), |named| {
            if incarnation > named.incarnation {
                (named.incarnation, named.interrupted) = (incarnation, false);
            }
        });
        self.names.close_beyond(MAX_OPEN_WEIGHT);
    }

    pub fn fences_after(&self, after: Option<WriterName>, limit: usize) -> Vec<WriterFence> {
        let fence = |(name, it): (_, NamedWriterState)| WriterFence {
            name,
            incarnation: it.incarnation,
            is_interrupted: it.interrupted,
        };
        self.names.page_after(after, limit, |_| true).into_iter().map(fence).collect()
    }

    /// Takes on a parent's fence. The lane may have lost the writer's appends, if it `was_overruled`.
    pub fn inherit(&mut self, fence: WriterFence, was_overruled: bool) {
        self.fence(fence.name, fence.incarnation);
        self.names
            .update(fence.name, None, |named| named.interrupted = fence.is_interrupted || was_overruled);
    }

    pub fn interrupt_all(&mut self) {
        let names = self.names.survey(|_| (), |_| ()).into_iter().map(|(name, ..)| (name, ())).collect();
        self.names.edit_many(names, |named, ()| {
            named.interrupted = true;
            true
        });
    }

    /// Counts the writer's batches afresh, and returns how far they had got.
    pub fn end_era(&mut self, name: WriterName) -> u64 {
        let mut batched_through = 0;
        self.names.update(name, None, |named| batched_through = std::mem::take(&mut named.batched_through));
        self.names.close_beyond(MAX_OPEN_WEIGHT);
        batched_through
    }

    /// Brings into the cache the rows that these are about to be recorded in.
    pub fn prefetch<'a>(&self, outcomes: impl Iterator<Item = &'a AppendOutcome>) {
        self.writers.prefetch(outcomes.map(|it| (it.principal, it.id.writer)));
    }

    pub fn record(&mut self, outcome: &AppendOutcome, remembered: usize) {
        let AppendOutcome { principal, id, stamp, .. } = *outcome;
        // A table that is set to be small has few open rows too, and so the simulator closes them.
        let (open_weight, turn) = (remembered.min(MAX_OPEN_WEIGHT), usize::from(stamp.lane().0) % TURNS);
        let blank = WriterReceipts { blind_through: self.writers_forgotten, ..WriterReceipts::default() };
        self.writers.update((principal, id.writer), Some(blank), |writer| {
            writer.newest = stamp;
            let receipts = match id.sequence {
                Sequence::Batches => &mut writer.batches,
                Sequence::Atomics => &mut writer.atomics,
            };
            receipts.keep(id.serial, id.serial.saturating_sub(outcome.lead), outcome.receipt());
        });
        self.writers.close_beyond(open_weight);
        // The table grows by an eighth to a quarter and is then cut back, so that the cost is spread thin.
        if self.writers.len() > remembered + remembered / 4 - turn * (remembered / 8 / TURNS) {
            self.forget_oldest(remembered);
        }
        self.outcomes = self.outcomes.wrapping_add(1);
        if self.outcomes % SHED_INTERVAL as u64 == (turn * (SHED_INTERVAL / TURNS)) as u64 {
            self.shed_receipts();
        }

        if id.writer.incarnation != 0 {
            self.names.update((principal, id.writer.key), None, |named| {
                if named.incarnation == id.writer.incarnation {
                    named.record(outcome);
                }
            });
            self.names.close_beyond(open_weight);
        }
    }

    /// Each writer, how many receipts it has, and its newest stamp.
    fn survey(&self) -> Vec<(WriterKey, usize, Stamp)> {
        let newest = |mut row: &[u8]| Stamp::take(&mut row).expect("a row begins with its newest stamp");
        self.writers.survey(|writer| writer.newest, newest)
    }

    /// The writers that have been quiet for longest lose theirs, and their retries become too old.
    fn shed_receipts(&mut self) {
        let mut writers = self.survey();
        if writers.iter().map(|(_, receipts, _)| receipts).sum::<usize>() <= MAX_RECEIPTS {
            return;
        }
        writers.sort_unstable_by_key(|(author, _, newest)| (Reverse(*newest), *author));
        let mut count = 0;
        let losers = writers.into_iter().filter_map(|(author, receipts, _)| {
            count += receipts;
            (receipts > 0 && count > MAX_RECEIPTS).then_some((author, count - receipts))
        });
        self.writers.edit_many(losers.collect(), |writer, newer| {
            let mut count = *newer;
            for receipts in [&mut writer.batches, &mut writer.atomics] {
                count += receipts.kept.len();
                if count > MAX_RECEIPTS {
                    let confirmed = receipts.next().max(receipts.confirmed);
                    *receipts = Receipts { confirmed, kept: VecDeque::new() };
                }
            }
            true
        });
    }

    /// Chooses what a full table of writers forgets.
    ///
    /// The oldest rows go, but each principal's newest are spared, so that a flood from one does not
    /// cost the others theirs. A row that outlives its turn does no harm, since it is still true.
    ///
    /// No row that is dropped is newer than `writers_forgotten`.
    fn forget_oldest(&mut self, remembered: usize) {
        let mut rows: Vec<_> = self.survey().into_iter().map(|(key, _, age)| (Reverse(age), key)).collect();
        self.writers_forgotten = rows.select_nth_unstable(remembered).1.0.0.max(self.writers_forgotten);
        let (recent, old) = rows.split_at_mut(remembered);

        let mut counts = BTreeMap::<Principal, usize>::new();
        recent.iter().for_each(|(_, (principal, _))| *counts.entry(*principal).or_default() += 1);
        old.sort_unstable();
        // A row's rank is how many newer ones its principal has.
        let rank = |&(age, key): &(_, WriterKey)| {
            let count = counts.entry(key.0).or_default();
            (std::mem::replace(count, *count + 1), age, key)
        };
        let mut ranked: Vec<_> = old.iter().map(rank).collect();
        ranked.sort_unstable();
        let due = ranked.partition_point(|(rank, ..)| *rank < remembered / OWN_FRACTION);
        let forgotten = ranked[due.min(remembered / SPARED_FRACTION)..].iter().map(|(.., key)| (*key, ()));
        self.writers.edit_many(forgotten.collect(), |_, ()| false);
    }
}

impl Receipts {
    fn of(&self, serial: u64) -> Option<Receipt> {
        if serial < self.confirmed {
            return Some(Receipt::TooOld);
        }
        self.kept.binary_search_by_key(&serial, |(kept, _)| *kept).ok().map(|place| self.kept[place].1)
    }

    fn next(&self) -> u64 {
        self.kept.back().map_or(self.confirmed, |(serial, _)| serial.saturating_add(1))
    }

    fn keep(&mut self, serial: u64, confirmed: u64, receipt: Receipt) {
        self.confirmed = self.confirmed.max(confirmed);
        while self.kept.front().is_some_and(|(kept, _)| *kept < self.confirmed) {
            self.kept.pop_front();
        }
        if self.kept.capacity() > 4 * self.kept.len() + MIN_KEPT_CAPACITY {
            self.kept.shrink_to(2 * self.kept.len());
        }
        if serial >= self.next() {
            self.kept.push_back((serial, receipt));
        } else {
            self.kept.insert(self.kept.partition_point(|(kept, _)| *kept < serial), (serial, receipt));
        }
    }
}

impl NamedWriterState {
    fn record(&mut self, outcome: &AppendOutcome) {
        match (outcome.id.sequence, outcome.refusal) {
            (Sequence::Batches, None) => self.batched_through = self.batched_through.max(outcome.number),
            // Every later batch is refused too, until the client has placed them all again.
            (Sequence::Batches, Some(Refusal::Resized(_))) | (Sequence::Atomics, Some(_)) => {}
            (Sequence::Batches, Some(_)) => self.interrupted = true,
            (Sequence::Atomics, None) => self.atomics.insert(outcome.number),
        }
    }
}
