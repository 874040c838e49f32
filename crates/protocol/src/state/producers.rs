//! Where each idempotent producer stands on each of a lane's shards. See journal/236.
//!
//! The [deduplication table](super::dedup) makes one client's retries harmless. A producer's retry may come through
//! another client, so it is known by the numbers of its entries instead.
//!
//! A producer is forgotten only when the table is full, and only once it has been idle for [`PRODUCER_MEMORY`].

use std::time::{Duration, UNIX_EPOCH};

use sennit_wire::{Principal, ProducerId, RecordSequence, Refusal, RunHeader, Shard, Stamp, TopicId, Wire};

use super::paged_map::{MAX_OPEN_WEIGHT, PagedMap, Row, SOUND};
use crate::timeouts::{PRODUCER_MEMORY, PRODUCER_SWEEP_INTERVAL};

/// As many as a Kafka producer may have in flight.
const KEPT_RUNS: usize = 5;

/// A principal may have this fraction of the table even when it is full, so that one cannot shut out the others.
const OWN_FRACTION: usize = 64;

/// A sweep forgets at most this fraction of the table.
const SWEPT_FRACTION: usize = 4;

/// A run of an idempotent producer.
#[derive(Clone, Copy, Debug, Wire)]
pub(crate) struct ProducedRun {
    principal: Principal,
    shard: Shard,
    sequence: RecordSequence,
    entries: u32,
}

type ProducerKey = ((Principal, ProducerId), Shard);

#[derive(Clone, Debug, Default, Wire)]
pub(crate) struct Producers {
    rows: PagedMap<ProducerKey, Producer>,
    /// The highest id of any row that has been forgotten.
    forgotten: Option<ProducerId>,
    swept_ms: u64,
    /// The table's own time, as last logged. It counts only time that a head saw pass, so a wrong wall clock cannot
    /// have a producer forgotten early.
    pub clock_ms: u64,
}

#[derive(Clone, Debug, Default, Wire)]
struct Producer {
    /// When it last appended. This comes first, so that it can be read from a closed row.
    used_ms: u64,
    epoch: u16,
    next: u32,
    /// How many numbers just before `next` are known to have been appended. It stops at half of them, since they wrap.
    known: u32,
    /// Oldest first.
    runs: Vec<KeptRun>,
}

#[derive(Clone, Copy, Debug, Wire)]
struct KeptRun {
    first: u32,
    entries: u32,
    stamp: Stamp,
}

impl Row for Producer {
    fn weight(&self) -> usize {
        self.runs.len()
    }
}

impl ProducedRun {
    pub fn of(principal: Principal, &RunHeader { shard, entries, sequence, .. }: &RunHeader) -> Option<Self> {
        Some(Self { principal, shard, sequence: sequence?, entries })
    }

    fn key(&self) -> ProducerKey {
        ((self.principal, self.sequence.producer), self.shard)
    }
}

impl Producers {
    /// The table after a restore, which has forgotten every producer that was born by then.
    pub fn restored(wall_ms: u64) -> Self {
        let newest = ProducerId::new(UNIX_EPOCH + Duration::from_millis(wall_ms), u32::MAX);
        Self { forgotten: Some(newest), ..Self::default() }
    }

    /// Whether the run is its producer's next.
    pub fn check(&self, run: &ProducedRun, may_be_first: bool, capacity: usize) -> Result<(), Refusal> {
        let RecordSequence { producer, epoch, first } = run.sequence;
        // Kafka's producers know a topic by its name, and so go on with the numbers that they had in a deleted one.
        let is_recreated = run.shard.topic() >= Some(TopicId::RECREATED);
        let may_be_forgotten = is_recreated || Some(producer) <= self.forgotten;
        let expected = match self.rows.get(&run.key()) {
            None if !self.has_room_for(run.principal, capacity) => return Err(Refusal::TooManyProducers),
            None if may_be_forgotten && may_be_first => first % RecordSequence::MODULUS,
            Some(row) if epoch < row.epoch => return Err(Refusal::StaleProducer),
            Some(row) if epoch == row.epoch && row.has(run) => {
                return Err(Refusal::Repeated(row.stamp_of(run)));
            }
            Some(row) if epoch == row.epoch => row.next,
            _ => 0,
        };
        if first == expected { Ok(()) } else { Err(Refusal::OutOfSequence { expected }) }
    }

    fn has_room_for(&self, principal: Principal, capacity: usize) -> bool {
        let [first, last] = [0, u64::MAX].map(|bound| ((principal, ProducerId(bound)), Shard(bound)));
        self.rows.len() < capacity || !self.rows.has_at_least(capacity / OWN_FRACTION, first, last)
    }

    /// Records a run that has passed [`Self::check`], and whose first entry has this stamp.
    pub fn record(&mut self, run: &ProducedRun, stamp: Stamp, now_ms: u64) {
        let ProducedRun { sequence, entries, .. } = *run;
        self.rows.update(run.key(), Some(Producer::default()), |row| {
            if row.epoch != sequence.epoch {
                *row = Producer { epoch: sequence.epoch, ..Producer::default() };
            }
            if row.runs.len() == KEPT_RUNS {
                row.runs.remove(0);
            }
            row.runs.push(KeptRun { first: sequence.first, entries, stamp });
            row.known = (row.known + entries).min(RecordSequence::MODULUS / 2);
            (row.used_ms, row.next) = (now_ms, sequence.after(entries).first);
        });
        self.clock_ms = now_ms;
        self.rows.close_beyond(MAX_OPEN_WEIGHT);
    }

    pub fn is_sweep_due(&self, capacity: usize, now_ms: u64) -> bool {
        self.rows.len() >= capacity
            && now_ms.saturating_sub(self.swept_ms) >= PRODUCER_SWEEP_INTERVAL.as_millis() as u64
    }

    /// Forgets those that have been idle for longest.
    pub fn sweep(&mut self, now_ms: u64) {
        let used_ms = |mut row: &[u8]| sennit_wire::take_varint(&mut row).expect(SOUND);
        let mut rows = self.rows.survey(|row| row.used_ms, used_ms);
        rows.retain(|(.., used_ms)| now_ms.saturating_sub(*used_ms) >= PRODUCER_MEMORY.as_millis() as u64);
        rows.sort_unstable_by_key(|&(key, _, used_ms)| (used_ms, key));
        rows.truncate(self.rows.len().div_ceil(SWEPT_FRACTION));
        self.forgotten = self.forgotten.max(rows.iter().map(|(((_, producer), _), ..)| *producer).max());
        self.rows.edit_many(rows.into_iter().map(|(key, ..)| (key, ())).collect(), |_, ()| false);
        (self.swept_ms, self.clock_ms) = (now_ms, now_ms);
    }
}

impl Producer {
    /// Whether all of the run's entries have been appended.
    fn has(&self, run: &ProducedRun) -> bool {
        (run.entries..=self.known).contains(&distance(run.sequence.first, self.next))
    }

    /// The stamp of the run's first entry, if a kept run has them all.
    fn stamp_of(&self, run: &ProducedRun) -> Option<Stamp> {
        self.runs.iter().find_map(|kept| {
            let skipped = distance(kept.first, run.sequence.first);
            (skipped + run.entries <= kept.entries).then(|| kept.stamp.plus(skipped.into()))
        })
    }
}

fn distance(from: u32, to: u32) -> u32 {
    to.wrapping_sub(from) % RecordSequence::MODULUS
}

#[cfg(test)]
mod tests {
    use super::*;

    const CAPACITY: usize = 8192;
    const MEMORY_MS: u64 = PRODUCER_MEMORY.as_millis() as u64;

    fn run(producer: u64, epoch: u16, first: u32) -> ProducedRun {
        let sequence = RecordSequence { producer: ProducerId(producer), epoch, first };
        ProducedRun { principal: Principal(7), shard: Shard(0), sequence, entries: 10 }
    }

    fn stamp(first: u32) -> Stamp {
        Stamp::ZERO.plus(first.into())
    }

    fn offer(table: &mut Producers, run: ProducedRun, now_ms: u64) -> Result<(), Refusal> {
        if table.is_sweep_due(CAPACITY, now_ms) {
            table.sweep(now_ms);
        }
        table.check(&run, true, CAPACITY).map(|()| table.record(&run, stamp(run.sequence.first), now_ms))
    }

    #[test]
    fn runs_are_taken_in_order_and_a_repeat_is_never_out_of_sequence() {
        let mut table = Producers::default();
        let mut offer = |epoch, first| offer(&mut table, run(1, epoch, first), 0);
        assert_eq!(offer(0, 10), Err(Refusal::OutOfSequence { expected: 0 }));
        (0..6).for_each(|number| offer(0, 10 * number).unwrap());
        assert_eq!(offer(0, 10), Err(Refusal::Repeated(Some(stamp(10)))));
        assert_eq!([offer(0, 0), offer(0, 15)], [Err(Refusal::Repeated(None)); 2]);
        assert_eq!([offer(0, 55), offer(0, 70)], [Err(Refusal::OutOfSequence { expected: 60 }); 2]);
        assert_eq!(offer(1, 60), Err(Refusal::OutOfSequence { expected: 0 }));
        assert_eq!([offer(1, 0), offer(0, 60)], [Ok(()), Err(Refusal::StaleProducer)]);
    }

    /// BUG-2600.
    #[test]
    fn a_producer_goes_on_in_a_new_topic_of_the_same_name_and_after_a_restore() {
        let successor = TopicId::of("orders").unwrap().incarnation(1).shard(0);
        let born = |second| ProducerId::new(UNIX_EPOCH + Duration::from_secs(second), 5).0;
        for (mut table, shard) in [(Producers::default(), successor), (Producers::restored(9000), Shard(0))] {
            // BUG-2660.
            let second = table.check(&ProducedRun { shard, ..run(born(9), 0, 40) }, false, CAPACITY);
            assert_eq!(second, Err(Refusal::OutOfSequence { expected: 0 }));
            let mut offer = |first| offer(&mut table, ProducedRun { shard, ..run(born(9), 0, first) }, 0);
            assert_eq!([offer(30), offer(30)], [Ok(()), Err(Refusal::Repeated(Some(stamp(30))))]);
            assert_eq!([offer(20), offer(50)], [Err(Refusal::OutOfSequence { expected: 40 }); 2]);
        }
        let later = offer(&mut Producers::restored(9000), run(born(10), 0, 30), 0);
        assert_eq!(later, Err(Refusal::OutOfSequence { expected: 0 }));
    }

    #[test]
    fn a_full_table_forgets_only_idle_producers_and_those_may_go_on_from_any_number() {
        let (table, new) = (&mut Producers::default(), CAPACITY as u64);
        (0..new).for_each(|producer| offer(table, run(producer, 0, 0), 1000 + producer).unwrap());
        assert_eq!(offer(table, run(new, 0, 0), MEMORY_MS / 2), Err(Refusal::TooManyProducers));
        assert_eq!(
            offer(table, ProducedRun { principal: Principal(8), ..run(0, 0, 0) }, MEMORY_MS / 2),
            Ok(())
        );

        let mut offer = |producer, first| offer(table, run(producer, 0, first), MEMORY_MS + 1009);
        assert_eq!(offer(new, 10), Err(Refusal::OutOfSequence { expected: 0 }));
        assert_eq!(offer(10, 0), Err(Refusal::Repeated(Some(stamp(0)))));
        let last = RecordSequence::MODULUS - 4;
        assert_eq!([offer(9, last), offer(9, 6)], [Ok(()); 2]);
        assert_eq!(offer(9, last), Err(Refusal::Repeated(Some(stamp(last)))));
        // It may never have been appended.
        assert_eq!(offer(9, last - 10), Err(Refusal::OutOfSequence { expected: 16 }));
    }
}
