//! Where each idempotent producer stands on each of a lane's shards. See journal/236.
//!
//! The [deduplication table](super::dedup) makes one client's retries harmless. A producer's retry may come through
//! another client, so it is known by the numbers of its entries, and by their digest.
//!
//! A producer is forgotten only when the table is full, and only once it has been idle for [`PRODUCER_MEMORY`].

use std::collections::BTreeMap;
use std::time::{Duration, UNIX_EPOCH};

use sennit_wire::{
    Principal, ProducerBatch, ProducerId, RecordSequence, Refusal, RunHeader, Shard, Stamp, TopicId, Wire,
    batch_entries, checksum_without_codec,
};

use super::legacy::AddedToRow;
use super::paged_map::{MAX_OPEN_WEIGHT, PagedMap, Row, SOUND};
use crate::timeouts::{PRODUCER_MEMORY, PRODUCER_SWEEP_INTERVAL};

/// How many batches a row keeps, and how many runs' stamps. It is as many as a Kafka producer may have in flight.
const KEPT: usize = 5;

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

/// What a run's sender knows of its producer.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Assurances {
    /// It awaits no earlier run.
    may_be_first: bool,
    has_unique_numbers: bool,
}

impl Assurances {
    pub fn of(header: &RunHeader) -> Self {
        Self { may_be_first: !header.follows_unacknowledged, has_unique_numbers: header.has_unique_numbers }
    }
}

pub(crate) type ProducerKey = ((Principal, ProducerId), Shard);

/// Some of a parent's rows, for its child. They ascend.
#[derive(Clone, Debug, Wire)]
pub(crate) struct ProducerRows(Vec<(ProducerKey, MovedProducer)>);

/// A [`Producer`] as a record's changes have it, which have no version label.
#[derive(Clone, Debug, Wire)]
struct MovedProducer {
    epoch: u16,
    next: u32,
    known: u32,
    runs: Vec<KeptRun>,
    batches: Vec<ProducerBatch>,
}

/// Which producers a parent may have forgotten. The fields are as in [`Producers`].
#[derive(Clone, Debug, Wire)]
pub(crate) struct ForgottenProducers {
    forgotten: Option<ProducerId>,
    restores: u32,
    swept: BTreeMap<Principal, ProducerId>,
}

impl ProducerRows {
    pub fn last_key(&self) -> Option<ProducerKey> {
        self.0.last().map(|(key, _)| *key)
    }
}

#[derive(Clone, Debug, Default, Wire)]
pub(crate) struct Producers {
    rows: PagedMap<ProducerKey, Producer>,
    /// Any token's producers up to this id may have been forgotten, in a restore or by an older release.
    forgotten: Option<ProducerId>,
    swept_ms: u64,
    /// The table's own time, as last logged. It counts only time that a head saw pass, so a wrong wall clock cannot
    /// have a producer forgotten early.
    pub clock_ms: u64,
    /// As in [the map](super::ClusterMap::restores).
    #[wire(since = 7)]
    restores: u32,
    /// The highest id of each token's rows that have been swept. Tokens choose their own ids, so none may speak for another.
    #[wire(since = 7)]
    swept: BTreeMap<Principal, ProducerId>,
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
    /// Oldest first. Older releases kept none.
    batches: AddedToRow<Vec<ProducerBatch>, 7>,
}

#[derive(Clone, Copy, Debug, Wire)]
struct KeptRun {
    first: u32,
    entries: u32,
    stamp: Stamp,
}

impl Row for Producer {
    fn weight(&self) -> usize {
        self.runs.len() + self.batches.0.len()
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
    pub fn restored(wall_ms: u64, restores: u32) -> Self {
        let newest = ProducerId::new(UNIX_EPOCH + Duration::from_millis(wall_ms), u32::MAX);
        Self { forgotten: Some(newest), restores, ..Self::default() }
    }

    /// Whether it is full, though it has just been swept.
    pub fn is_refusing(&self, capacity: usize, now_ms: u64) -> bool {
        self.rows.len() >= capacity && !self.is_sweep_due(capacity, now_ms)
    }

    /// Whether the run is its producer's next.
    pub fn check(
        &self,
        run: &ProducedRun,
        batch: &ProducerBatch,
        Assurances { may_be_first, has_unique_numbers }: Assurances,
        capacity: usize,
    ) -> Result<(), Refusal> {
        let RecordSequence { producer, epoch, first } = run.sequence;
        // Kafka's producers know a topic by its name, and so go on with the numbers that they had in a deleted one.
        let is_recreated = run.shard.topic() >= Some(TopicId::RECREATED);
        let forgotten = self.forgotten.max(self.swept.get(&run.principal).copied());
        let may_be_forgotten = is_recreated || Some(producer) <= forgotten;
        // Brokers mark the ids that they issue, but the SDK's callers may choose any.
        let predates_restore =
            batch.last_entries.is_some() && producer.after_restores(self.restores) != producer;
        let expected = match self.rows.get(&run.key()) {
            None if predates_restore => return Err(Refusal::ProducerPredatesRestore),
            None if !self.has_room_for(run.principal, capacity) => return Err(Refusal::TooManyProducers),
            None if may_be_forgotten && may_be_first => first % RecordSequence::MODULUS,
            Some(row) if epoch < row.epoch => return Err(Refusal::StaleProducer),
            Some(row) if epoch == row.epoch => return row.check(run, batch, has_unique_numbers),
            _ => 0,
        };
        if first == expected { Ok(()) } else { Err(Refusal::OutOfSequence { expected }) }
    }

    /// Refuses a run of a later epoch's first batch if it may have been appended before, and its answer lost (BUG-3057).
    pub fn check_renumbering(
        &self,
        run: &ProducedRun,
        batch: &ProducerBatch,
        answered_before: Option<RecordSequence>,
        entries: &[u8],
    ) -> Result<(), Refusal> {
        let row = if batch.first == 0 { self.rows.get(&run.key()) } else { None };
        let Some(row) = row.filter(|row| row.epoch < run.sequence.epoch) else { return Ok(()) };
        if answered_before.is_some_and(|it| (it.epoch, it.first) == (row.epoch, row.next)) {
            return Ok(());
        }
        let ends =
            Vec::from_iter(row.batches.0.iter().filter_map(|it| it.last_entries).flat_map(<[u64; 2]>::from));
        let has_an_end =
            batch_entries(entries).flatten().any(|(_, entry)| ends.contains(&checksum_without_codec(entry)));
        if has_an_end { Err(Refusal::Renumbered) } else { Ok(()) }
    }

    fn has_room_for(&self, principal: Principal, capacity: usize) -> bool {
        let [first, last] = [0, u64::MAX].map(|bound| ((principal, ProducerId(bound)), Shard(bound)));
        self.rows.len() < capacity || !self.rows.has_at_least(capacity / OWN_FRACTION, first, last)
    }

    /// Records a run that has passed [`Self::check`], and whose first entry has this stamp.
    pub fn record(&mut self, run: &ProducedRun, batch: Option<ProducerBatch>, stamp: Stamp, now_ms: u64) {
        let ProducedRun { sequence, entries, .. } = *run;
        self.rows.update(run.key(), Some(Producer::default()), |row| {
            if row.epoch != sequence.epoch {
                *row = Producer { epoch: sequence.epoch, ..Producer::default() };
            }
            if let Some(batch) = batch.filter(|batch| batch.first == sequence.first) {
                row.begin(batch);
            }
            keep(&mut row.runs, KeptRun { first: sequence.first, entries, stamp });
            row.known = (row.known + entries).min(RecordSequence::MODULUS / 2);
            (row.used_ms, row.next) = (now_ms, sequence.after(entries).first);
        });
        self.clock_ms = now_ms;
        self.rows.close_beyond(MAX_OPEN_WEIGHT);
    }

    pub fn rows_after(
        &self,
        after: Option<ProducerKey>,
        limit: usize,
        is_wanted: impl Fn(Shard) -> bool,
    ) -> ProducerRows {
        let rows = self.rows.page_after(after, limit, |(_, shard)| is_wanted(*shard)).into_iter();
        let moved = |Producer { epoch, next, known, runs, batches, .. }| MovedProducer {
            epoch,
            next,
            known,
            runs,
            batches: batches.0,
        };
        ProducerRows(rows.map(|(key, row)| (key, moved(row))).collect())
    }

    pub fn forgotten(&self) -> ForgottenProducers {
        ForgottenProducers { forgotten: self.forgotten, restores: self.restores, swept: self.swept.clone() }
    }

    /// The parent's table has a time of its own, so each row counts as used just now.
    pub fn inherit_rows(&mut self, ProducerRows(rows): ProducerRows, now_ms: u64) {
        for (key, MovedProducer { epoch, next, known, runs, batches }) in rows {
            let moved = Producer { used_ms: now_ms, epoch, next, known, runs, batches: AddedToRow(batches) };
            self.rows.update(key, Some(Producer::default()), |row| *row = moved);
            self.rows.close_beyond(MAX_OPEN_WEIGHT);
        }
        self.clock_ms = now_ms;
    }

    pub fn inherit_forgotten(&mut self, parents: ForgottenProducers) {
        (self.forgotten, self.restores) =
            (self.forgotten.max(parents.forgotten), self.restores.max(parents.restores));
        self.swept = parents.swept;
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
        for &(((principal, producer), _), ..) in &rows {
            let highest = self.swept.entry(principal).or_insert(producer);
            *highest = producer.max(*highest);
        }
        self.rows.edit_many(rows.into_iter().map(|(key, ..)| (key, ())).collect(), |_, ()| false);
        (self.swept_ms, self.clock_ms) = (now_ms, now_ms);
    }
}

impl Producer {
    /// For a run of the row's own epoch.
    fn check(
        &self,
        run: &ProducedRun,
        batch: &ProducerBatch,
        has_unique_numbers: bool,
    ) -> Result<(), Refusal> {
        let first = run.sequence.first;
        let is_in_its_batch =
            first == batch.first || self.batches.0.last().is_none_or(|last| batch.is_retry_of(last));
        let is_kept = self.batches.0.iter().any(|kept| batch.is_retry_of(kept));
        if self.has(run) && (is_kept || self.is_repeat_by_numbers(run, has_unique_numbers)) {
            Err(Refusal::Repeated(self.stamp_of(run)))
        } else if first == self.next && is_in_its_batch {
            Ok(())
        } else {
            Err(Refusal::OutOfSequence { expected: self.next })
        }
    }

    /// Whether to believe a run whose numbers were used before those of every kept batch. If its producer may reuse
    /// numbers, that is only so if an older release recorded it.
    fn is_repeat_by_numbers(&self, run: &ProducedRun, has_unique_numbers: bool) -> bool {
        let (first, age) = (run.sequence.first, |first| distance(first, self.next));
        let has_same_numbers =
            self.runs.iter().any(|kept| (kept.first, kept.entries) == (first, run.entries));
        // That release kept five runs, and five large batches have more.
        let was_dropped =
            self.batches.0.len() < KEPT && self.runs.iter().all(|kept| age(kept.first) < age(first));
        self.batches.0.first().is_none_or(|oldest| age(oldest.first) < age(first))
            && (has_unique_numbers || has_same_numbers || was_dropped)
    }

    fn begin(&mut self, batch: ProducerBatch) {
        // If the last batch lacks some runs, this one takes their numbers. So that one must never pass for a repeat.
        if let Some(last) = self.batches.0.last_mut() {
            last.entries = distance(last.first, self.next);
        }
        keep(&mut self.batches.0, batch);
    }

    /// Whether all of the run's numbers have been used.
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

fn keep<T>(kept: &mut Vec<T>, newest: T) {
    if kept.len() == KEPT {
        kept.remove(0);
    }
    kept.push(newest);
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
        offer_part(table, run, own_batch(run), now_ms)
    }

    fn own_batch(run: ProducedRun) -> ProducerBatch {
        ProducerBatch { first: run.sequence.first, entries: run.entries, digest: 0, last_entries: None }
    }

    fn offer_part(
        table: &mut Producers,
        run: ProducedRun,
        batch: ProducerBatch,
        now_ms: u64,
    ) -> Result<(), Refusal> {
        let assurances = Assurances { may_be_first: true, has_unique_numbers: batch.last_entries.is_none() };
        table.check(&run, &batch, assurances, CAPACITY)?;
        table.record(&run, Some(batch), stamp(run.sequence.first), now_ms);
        Ok(())
    }

    fn kafka_batch(first: u32, entries: u32, digest: u64) -> ProducerBatch {
        ProducerBatch {
            first,
            entries,
            digest,
            last_entries: Some((0, checksum_without_codec(&[digest as u8]))),
        }
    }

    /// BUG-3051.
    #[test]
    fn only_an_equal_batch_is_a_repeat() {
        let table = &mut Producers::default();
        let mut offer = |first, batch| offer_part(table, run(1, 0, first), batch, 0);
        let long = kafka_batch(0, 80, 1);
        (0..7).for_each(|number| offer(10 * number, long).unwrap());
        assert_eq!(offer(0, long), Err(Refusal::Repeated(None)));
        for (first, other) in
            [(0, kafka_batch(0, 80, 2)), (60, kafka_batch(60, 10, 1)), (70, kafka_batch(60, 20, 2))]
        {
            assert_eq!(offer(first, other), Err(Refusal::OutOfSequence { expected: 70 }));
        }
        // Another batch takes the numbers of the long one's last run.
        offer(70, kafka_batch(70, 10, 3)).unwrap();
        assert_eq!(offer(70, long), Err(Refusal::OutOfSequence { expected: 80 }));
        (8..13).for_each(|number| offer(10 * number, kafka_batch(10 * number, 10, 4)).unwrap());
        assert_eq!(offer(70, kafka_batch(70, 10, 5)), Err(Refusal::OutOfSequence { expected: 130 }));
    }

    #[test]
    fn a_run_that_an_older_release_recorded_is_known_by_its_exact_numbers() {
        let table = &mut Producers::default();
        [0, 10].into_iter().for_each(|first| table.record(&run(1, 0, first), None, stamp(first), 0));
        let mut offer = |first| offer_part(table, run(1, 0, first), kafka_batch(first, 10, 1), 0);
        assert_eq!([offer(20), offer(10)], [Ok(()), Err(Refusal::Repeated(Some(stamp(10))))]);
        assert_eq!(offer(5), Err(Refusal::OutOfSequence { expected: 30 }));
    }

    #[test]
    fn open_and_closed_rows_keep_their_batches_through_a_checkpoint() {
        let (mut table, producers) = (Producers::default(), 0..CAPACITY as u64);
        producers
            .clone()
            .for_each(|it| offer_part(&mut table, run(it, 0, 0), kafka_batch(0, 10, 1), 0).unwrap());
        let checkpoint = table.to_versioned_bytes(sennit_wire::STORE_FORMAT);
        let mut table = Producers::from_versioned_bytes(checkpoint).unwrap();
        for producer in producers {
            let other = offer_part(&mut table, run(producer, 0, 0), kafka_batch(0, 10, 2), 0);
            assert_eq!(other, Err(Refusal::OutOfSequence { expected: 10 }));
        }
    }

    #[test]
    fn a_batch_of_many_runs_that_an_older_release_recorded_is_a_repeat() {
        let table = &mut Producers::default();
        (0..7).for_each(|number| table.record(&run(1, 0, 10 * number), None, Stamp::ZERO, 0));
        assert_eq!(offer_part(table, run(1, 0, 0), kafka_batch(0, 70, 1), 0), Err(Refusal::Repeated(None)));
    }

    /// BUG-3153 and BUG-3632. The restore's clock says 9 s, and the brokers' are behind it or ahead.
    #[test]
    fn a_kafka_producer_from_before_a_restore_is_refused_under_every_epoch() {
        let table = &mut Producers::restored(9000, 2);
        for (second, epoch) in [(8, 0), (8, 1), (3600, 0)] {
            let id = ProducerId::new(UNIX_EPOCH + Duration::from_secs(second), 5);
            let offer = |restores| {
                offer_part(table, run(id.after_restores(restores).0, epoch, 0), kafka_batch(0, 10, 1), 0)
            };
            let refused = Err(Refusal::ProducerPredatesRestore);
            assert_eq!([0, 1, 2].map(offer), [refused, refused, Ok(())]);
        }
    }

    /// BUG-3062.
    #[test]
    fn a_lane_has_room_for_its_share_of_ten_thousand_producers_of_400_shards() {
        let (mut table, capacity) =
            (Producers::default(), crate::config::Tuning::default().remembered_producers);
        for row in 0..10_000 * (400 / 16) {
            let run = ProducedRun { shard: Shard(row % 25), ..run(row / 25, 0, 0) };
            assert!(table.has_room_for(run.principal, capacity as usize));
            table.record(&run, Some(kafka_batch(0, 10, row)), Stamp::ZERO, 0);
        }
    }

    /// BUG-3057.
    #[test]
    fn a_later_epoch_may_not_have_the_end_of_an_unanswered_batch() {
        let table = &mut Producers::default();
        for (first, last_entry) in [(0, 1), (10, 2)] {
            offer_part(table, run(1, 0, first), kafka_batch(first, 10, last_entry), 0).unwrap();
        }
        let check = |entries: &[u8], answered_before: Option<(u16, u32)>| {
            let mut encoded = Vec::new();
            entries.iter().for_each(|it| sennit_wire::put_batch_entry(&mut encoded, Shard(0), &[*it]));
            let answered_before = answered_before.map(|(epoch, first)| run(1, epoch, first).sequence);
            table.check_renumbering(&run(1, 2, 0), &kafka_batch(0, 10, 9), answered_before, &encoded)
        };
        assert_eq!([check(&[7, 1, 8], None), check(&[2], Some((0, 10)))], [Err(Refusal::Renumbered); 2]);
        assert_eq!(check(&[2], Some((1, 1))), Err(Refusal::Renumbered));
        assert_eq!([check(&[7, 8], None), check(&[2], Some((0, 20)))], [Ok(()); 2]);
    }

    #[test]
    fn runs_are_taken_in_order_and_a_repeat_is_never_out_of_sequence() {
        let mut table = Producers::default();
        let mut offer = |epoch, first| offer(&mut table, run(1, epoch, first), 0);
        assert_eq!(offer(0, 10), Err(Refusal::OutOfSequence { expected: 0 }));
        (0..6).for_each(|number| offer(0, 10 * number).unwrap());
        assert_eq!(offer(0, 10), Err(Refusal::Repeated(Some(stamp(10)))));
        assert_eq!(offer(0, 0), Err(Refusal::Repeated(None)));
        assert_eq!(
            [15, 55, 70].map(|first| offer(0, first)),
            [Err(Refusal::OutOfSequence { expected: 60 }); 3]
        );
        assert_eq!(offer(1, 60), Err(Refusal::OutOfSequence { expected: 0 }));
        assert_eq!([offer(1, 0), offer(0, 60)], [Ok(()), Err(Refusal::StaleProducer)]);
    }

    /// BUG-3501.
    #[test]
    fn one_tokens_forgotten_producer_excuses_no_gap_of_anothers() {
        let table = &mut Producers::default();
        offer(table, ProducedRun { principal: Principal(8), ..run(u64::MAX, 0, 0) }, 0).unwrap();
        table.sweep(MEMORY_MS);
        assert_eq!(offer(table, run(1, 0, 10), MEMORY_MS), Err(Refusal::OutOfSequence { expected: 0 }));
    }

    /// BUG-2600.
    #[test]
    fn a_producer_goes_on_in_a_new_topic_of_the_same_name_and_after_a_restore() {
        let successor = TopicId::of("orders").unwrap().incarnation(1).shard(0);
        let born = |second| ProducerId::new(UNIX_EPOCH + Duration::from_secs(second), 5).0;
        for (mut table, shard) in
            [(Producers::default(), successor), (Producers::restored(9000, 1), Shard(0))]
        {
            // BUG-2660.
            let second = ProducedRun { shard, ..run(born(9), 0, 40) };
            assert_eq!(
                table.check(&second, &own_batch(second), Assurances::default(), CAPACITY),
                Err(Refusal::OutOfSequence { expected: 0 })
            );
            let mut offer = |first| offer(&mut table, ProducedRun { shard, ..run(born(9), 0, first) }, 0);
            assert_eq!([offer(30), offer(30)], [Ok(()), Err(Refusal::Repeated(Some(stamp(30))))]);
            assert_eq!([offer(20), offer(50)], [Err(Refusal::OutOfSequence { expected: 40 }); 2]);
        }
        let later = offer(&mut Producers::restored(9000, 1), run(born(10), 0, 30), 0);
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
