//! A bundle: consecutive committed records of one stream, made into one.
//!
//! A quiet lane writes hundreds of records a second with an entry or two in each, and a backlog of
//! those costs far more to copy than its entries do. Once they are committed, all that anyone wants
//! of them is their entries and their last header.
//!
//! ```text
//! record 7   header  changes  a
//! record 8   header  changes     b      ──▶    header of 9   places   a a   b
//! record 9   header  changes  a
//! ```
//!
//! In place of changes, a bundle says which record each entry came from, so that a reader who has
//! had some of the records elsewhere can be given exactly the rest. After that it says where
//! each generation opened, so that a copy which ends inside it can tell whether it is the same log.

use crate::{Generation, Header, Index, Record, RunsBuilder, Shard, Trailing, put_varint, take_varint};

/// No bundle stands for more records than this.
pub const MAX_BUNDLED_RECORDS: usize = 2048;

/// A record this large is cheap enough as it is.
pub const LARGE_RECORD_BYTES: usize = 8 << 10;

/// Fewer records than this are not worth bundling.
pub const MIN_BUNDLED_RECORDS: usize = 8;

const FULL_BUNDLE_BYTES: usize = 60 << 10;

/// The same consecutive records, with each stretch of small ones as a bundle.
pub fn bundle(mut records: &[Record]) -> Vec<Record> {
    let mut bundled = Vec::new();
    while !records.is_empty() {
        let stretch;
        (stretch, records) = records.split_at(stretch_length(records));
        match stretch.len() {
            ..MIN_BUNDLED_RECORDS => bundled.extend_from_slice(stretch),
            _ => bundled.push(join(stretch)),
        }
    }
    bundled
}

/// A bundle has admissions only if it begins with one. So each entry's links are either those of
/// an admission beside it, or those of the header. It lies within one incarnation of the controller,
/// so that a copy can tell which epochs each one closed.
fn stretch_length(records: &[Record]) -> usize {
    let admits = |record: &Record| record.runs().any(|run| run.shard == Shard::ADMISSIONS);
    let (may_admit, mut bytes) = (admits(&records[0]), 0);
    let fits = |record: &&Record| {
        bytes += record.bytes().len();
        bytes <= FULL_BUNDLE_BYTES
            && record.bytes().len() < LARGE_RECORD_BYTES
            && !record.is_bundle()
            && record.position().generation.incarnation() == records[0].position().generation.incarnation()
            && (may_admit || !admits(record))
    };
    records.iter().take(MAX_BUNDLED_RECORDS).take_while(fits).count().max(1)
}

fn join(records: &[Record]) -> Record {
    let (first, last) = (&records[0], &records[records.len() - 1]);
    let mut bundler = Bundler::default();
    for (record, place) in records.iter().zip(0..) {
        bundler.add(record, |_| Some(place));
        if record.position().generation != record.header().previous {
            bundler.openings.extend([place, record.position().generation.0]);
        }
    }
    let absorbed = Trailing(records.len() as u64 - 1);
    bundler.finish(Header { previous: first.header().previous, absorbed, ..last.header().clone() })
}

impl Record {
    pub fn is_bundle(&self) -> bool {
        self.header().absorbed.0 > 0
    }

    /// The generation of one of the records that this stands for, or of the one just before them.
    /// A bundle from an early release may not say.
    pub fn generation_at(&self, index: Index) -> Option<Generation> {
        let (previous, last) = (self.header().previous, self.position());
        if index > last.index || index.saturating_add(1) < self.first_index() {
            return None;
        } else if index == last.index {
            return Some(last.generation);
        } else if index < self.first_index() || previous == last.generation {
            return Some(previous);
        }
        let (changes, entries) = (self.changes(), self.runs().flat_map(|run| run.entries()).count());
        let mut changes = &changes[..];
        let numbers: Vec<_> = std::iter::from_fn(|| take_varint(&mut changes).ok()).skip(entries).collect();
        let opening = numbers.chunks_exact(2).rfind(|opening| opening[0] <= index - self.first_index());
        (!numbers.is_empty()).then(|| opening.map_or(previous, |opening| Generation(opening[1])))
    }

    /// This record without the entries of any before `index`. Admissions all stay, since they give
    /// the links of what is left, and a reader passes over those that it knows.
    pub fn entries_from(&self, index: Index) -> Self {
        let skipped = index.min(self.index()).saturating_sub(self.first_index());
        if skipped == 0 {
            return self.clone();
        }
        let (places, mut bundler) = (self.changes(), Bundler::default());
        let (mut places, mut last) = (&places[..], (None, 0u64));
        bundler.add(self, |shard| {
            let before = if last.0 == Some(shard) { last.1 } else { 0 };
            last = (Some(shard), before.saturating_add(take_varint(&mut places).unwrap_or(0)));
            last.1.checked_sub(skipped).or((shard == Shard::ADMISSIONS).then_some(0))
        });
        let absorbed = Trailing(self.header().absorbed.0 - skipped);
        bundler.finish(Header { absorbed, ..self.header().clone() })
    }
}

#[derive(Default)]
struct Bundler {
    runs: RunsBuilder,
    /// Each entry's shard, and how many of the bundle's records come before its own.
    places: Vec<(Shard, u64)>,
    /// The place of each record that opens a generation, and that generation.
    openings: Vec<u64>,
}

impl Bundler {
    /// Adds each entry that is given a place.
    fn add(&mut self, record: &Record, mut place: impl FnMut(Shard) -> Option<u64>) {
        for run in record.runs() {
            for entry in run.entries().map_while(Result::ok) {
                if let Some(place) = place(run.shard) {
                    self.runs.copy(run.shard, entry, record.bytes());
                    self.places.push((run.shard, place));
                }
            }
        }
    }

    fn finish(mut self, header: Header) -> Record {
        self.places.sort_unstable();
        let mut steps = Vec::with_capacity(self.places.len());
        for run in self.places.chunk_by(|left, right| left.0 == right.0) {
            let mut before = 0;
            for &(_, place) in run {
                put_varint(&mut steps, place - std::mem::replace(&mut before, place));
            }
        }
        self.openings.iter().for_each(|number| put_varint(&mut steps, *number));
        Record::build(header, &steps, &mut self.runs)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Epoch, Lane, Origin, Position, Spread, Stamp, Summary};

    fn record(index: Index, shards: &[Shard], length: usize) -> Record {
        let (clock, mut runs) =
            (Stamp::new(Epoch(index / 3), index, Lane(0), Origin(0)), RunsBuilder::default());
        for &shard in shards {
            let spread = index.is_multiple_of(7).then(|| Spread { shards: shards.into(), slot: clock });
            runs.add(shard, clock, spread, vec![index as u8; length].into());
        }
        let position = Position { generation: Generation(index / 10), index };
        let summary = Summary { position, clock, wall_ms: 1000 + index / 2 % 50, ..Summary::default() };
        let previous = Generation((index - 1) / 10);
        Record::build(Header { summary, previous, ..Header::default() }, b"changes", &mut runs)
    }

    fn entries(records: &[Record]) -> Vec<String> {
        let runs = records.iter().flat_map(Record::runs).inspect(|run| assert!(run.is_intact()));
        let mut entries: Vec<_> = runs.flat_map(|run| run.entries().map(move |it| (run.shard, it))).collect();
        entries.sort_by_key(|(shard, _)| *shard);
        entries.iter().map(|entry| format!("{entry:?}")).collect()
    }

    fn ranges(records: &[Record]) -> Vec<(Index, Index)> {
        bundle(records).iter().map(|record| (record.first_index(), record.index())).collect()
    }

    #[test]
    fn a_bundle_gives_exactly_the_entries_from_any_of_its_records_on() {
        let shards = [Shard(1), Shard(4), crate::TopicId(77).shard(9)];
        let records: Vec<_> =
            (1..=300).map(|index| record(index, &shards[index as usize % 4..], index as usize % 5)).collect();
        let [bundled] = &bundle(&records)[..] else { panic!("they fit in one") };
        let bundled = Record::parse(bundled.bytes().clone()).unwrap();
        assert_eq!((bundled.summary(), bundled.header().previous), (records[299].summary(), Generation(0)));
        for index in 1..=300 {
            let rest = bundled.entries_from(index);
            assert_eq!(entries(&[rest]), entries(&records[index as usize - 1..]));
            assert_eq!(bundled.generation_at(index), Some(Generation(index / 10)));
        }
    }

    #[test]
    fn a_large_record_and_a_first_admission_each_end_a_stretch() {
        let record = |index| match index {
            11 | 15 => record(index, &[Shard::ADMISSIONS], 5),
            21 => record(index, &[Shard(0)], LARGE_RECORD_BYTES),
            _ => record(index, &[Shard(0)], 5),
        };
        let records: Vec<_> = (1..=23).map(record).collect();
        assert_eq!(ranges(&records), [(1, 10), (11, 20), (21, 21), (22, 22), (23, 23)]);
        assert_eq!(bundle(&bundle(&records)), bundle(&records));
    }
}
