//! A summary: what a node that stores a record must know about its entries.
//!
//! Every replica in every region needs it for each record, and a walk over the entries takes a cache miss for each. So the
//! head works it out as it writes them, and makes it the record's first change. See journal/662.
//!
//! ```text
//! tag:u8  length:u8  has tombstones:u8  [first:u32  middle:u32  last:u32  decision:u32]
//! ```
//!
//! The numbers are left out if the record has no atomic entry. They have a fixed width, since they come before the chunks
//! that they describe. A record that is trimmed or mended gets a new summary. A bundle has none, and nor has a record from
//! before format 8, or one that a restore has cut down. Those are walked.

use smallvec::{SmallVec, smallvec};

use crate::{CommitHeader, Record, Shard, walks};

/// How many ways there are to count each atomic entry once. The store's `counted` module lists them.
pub const TALLIES: usize = 4;

const PREFIX_BYTES: usize = 2;
const MAX_BYTES: usize = PREFIX_BYTES + 1 + TALLIES * size_of::<u32>();

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    /// The marks of a [gap](crate::Gap) count as tombstones here.
    pub(crate) has_tombstones: bool,
    pub(crate) elsewhere: CountedElsewhere,
}

/// For each tally of `retain_bytes`, the bytes of a record's atomic entries that it counts in their other copies instead.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CountedElsewhere(pub [u32; TALLIES]);

impl CountedElsewhere {
    /// Adds an atomic entry's copy that takes so many `bytes` on `shard`.
    pub(crate) fn add(&mut self, shard: Shard, shards: &[Shard], payload: &[u8], bytes: usize) {
        // A group's log has only the header of a commit.
        let log = CommitHeader::of(shards, payload).map(|commit| commit.log);
        let others = shards.iter().filter(|it| Some(**it) != log);
        let before = others.clone().filter(|it| **it < shard).count();
        let after = others.filter(|it| **it > shard).count();
        let copies = before + 1 + after;
        let middle = match copies {
            1 | 2 => bytes / copies,
            _ if before > 0 && after > 0 => bytes / (copies - 2),
            _ => 0,
        };
        let at_end = |beyond| if beyond == 0 { bytes } else { 0 };
        for (elsewhere, here) in self.0.iter_mut().zip([at_end(before), middle, at_end(after), 0]) {
            *elsewhere += (bytes - here) as u32;
        }
    }
}

impl Summary {
    /// The tag of its change.
    pub const TAG: u8 = 23;

    /// The change for a record whose chunks are empty.
    pub fn blank() -> SmallVec<[u8; MAX_BYTES]> {
        Self::default().encode(false)
    }

    /// The change. Its size depends only on `has_atomic_entries`.
    pub(crate) fn encode(self, has_atomic_entries: bool) -> SmallVec<[u8; MAX_BYTES]> {
        let mut change = smallvec![Self::TAG, 0, self.has_tombstones.into()];
        if has_atomic_entries {
            change.extend(self.elsewhere.0.into_iter().flat_map(u32::to_le_bytes));
        }
        change[1] = (change.len() - PREFIX_BYTES) as u8;
        change
    }

    /// The change at the front of a record's changes, if it is a summary, and the rest.
    fn split_from(changes: &[u8]) -> Option<(Self, &[u8])> {
        let [Self::TAG, length, rest @ ..] = changes else { return None };
        let (body, rest) = rest.split_at_checked(usize::from(*length))?;
        let (has_tombstones, numbers) = body.split_first()?;
        let mut summary = Self { has_tombstones: *has_tombstones != 0, ..Self::default() };
        for (number, encoded) in summary.elsewhere.0.iter_mut().zip(numbers.as_chunks().0) {
            *number = u32::from_le_bytes(*encoded);
        }
        Some((summary, rest))
    }

    fn by_walk(record: &Record) -> Self {
        let (mut summary, mut buffer) = (Self::default(), Vec::new());
        for chunk in record.chunks() {
            // The chunk's header counts with its first entry.
            let mut header_bytes = chunk.bytes.len() - chunk.parts().entries.len();
            chunk.for_each_encoded(&mut buffer, |entry, encoded| {
                let bytes = encoded.len() + std::mem::take(&mut header_bytes);
                summary.has_tombstones |= entry.is_tombstone;
                if let Some(atomic) = &entry.atomic {
                    summary.elsewhere.add(chunk.shard, &atomic.shards, &entry.data, bytes);
                }
            });
        }
        summary
    }
}

impl Record {
    pub fn counted_elsewhere(&self) -> CountedElsewhere {
        self.split_changes().0.unwrap_or_else(|| Summary::by_walk(self)).elsewhere
    }

    /// For debug builds to assert of what they write. A record that is salvaged has damaged entries, and is excused.
    pub fn matches_its_summary(&self) -> bool {
        let is_true = |summary| walks::uncounted(|| Summary::by_walk(self)) == summary;
        self.split_changes().0.is_none_or(is_true) || self.chunks().any(|it| !it.is_intact())
    }

    /// A head of format 8 gives one to each record with entries or a decision.
    pub fn has_summary(&self) -> bool {
        self.split_changes().0.is_some()
    }

    /// If it is false, the record has neither tombstones nor the marks of a gap.
    pub(crate) fn may_have_tombstones(&self) -> bool {
        self.split_changes().0.is_none_or(|summary| summary.has_tombstones)
    }

    /// Its summary, and its other changes.
    pub(crate) fn split_changes(&self) -> (Option<Summary>, &[u8]) {
        let changes = &self.bytes()[self.changes_at()..self.chunks_at()];
        let split = Summary::split_from(changes).filter(|_| !self.is_bundle());
        split.map_or((None, changes), |(summary, rest)| (Some(summary), rest))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        AtomicHeader, ChunksBuilder, Epoch, Extras, Header, Lane, Origin, Position, Shards, Stamp,
        StreamState,
    };

    fn stamp(tick: u64) -> Stamp {
        Stamp::new(Epoch(1), tick, Lane(0), Origin(0))
    }

    /// Its entries have ticks from `100 * index` on, and each is on up to `max_copies` shards.
    fn record(index: u64, max_copies: u64, extras: Extras, random: &mut fastrand::Rng) -> Record {
        let mut chunks = ChunksBuilder::default();
        for tick in 100 * index..100 * index + random.u64(1..100) {
            let (first, data) = (random.u64(..6), vec![0; random.usize(..300)]);
            let shards: Shards = (first..first + random.u64(1..=max_copies)).map(Shard).collect();
            let atomic = AtomicHeader { shards: shards.clone(), reservation: Stamp::ZERO };
            for shard in shards.iter().filter(|shard| shard.0 % 3 > 0) {
                let atomic = (shards.len() > 1).then(|| atomic.clone());
                chunks.add(*shard, stamp(tick), atomic, data.clone().into());
            }
        }
        let stream_state =
            StreamState { position: Position { index, ..Position::default() }, ..StreamState::default() };
        let header = Header { stream_state, ..Header::default() };
        Record::build_with(header, b"changes", &mut chunks, |_, _, entries| Some(entries), extras)
    }

    fn assert_summary_is_true(record: &Record) {
        let (walked, before) = (Summary::by_walk(record), walks::count());
        let received = Record::parse(record.bytes().clone()).unwrap();
        assert_eq!(received.counted_elsewhere(), walked.elsewhere);
        assert_eq!(received.tombstones().next().is_some(), walked.has_tombstones);
        assert_eq!(walks::count() > before, walked.has_tombstones);
    }

    #[test]
    fn a_record_says_what_a_walk_would_find_even_once_it_is_trimmed_or_mended() {
        let mut random = fastrand::Rng::with_seed(1);
        for round in 0..300 {
            let extras = Extras { summary: true, outline_sum: false };
            let whole = record(1, 1 + round % 5, extras, &mut random);
            let cutoff = stamp(random.u64(100..200));
            let trimmed = whole.with_tombstones(1, |_| cutoff).unwrap_or(whole.clone());
            assert_summary_is_true(&whole);
            assert_summary_is_true(&trimmed);
            assert_summary_is_true(&trimmed.with_least_cutoffs());
            assert_eq!(trimmed.mended_by(std::slice::from_ref(&whole)), whole);
            assert_eq!(whole.without_entries().counted_elsewhere(), CountedElsewhere::default());
        }
    }

    #[test]
    fn bundles_and_older_records_are_walked() {
        let records = |extras| {
            let mut random = fastrand::Rng::with_seed(2);
            Vec::from_iter((1..=40).map(|index| record(index, 4, extras, &mut random)))
        };
        let (old, new) = (records(Extras::default()), records(Extras { summary: true, outline_sum: true }));
        for (old, new) in old.iter().zip(&new) {
            assert_eq!(old.counted_elsewhere(), new.counted_elsewhere());
            assert!(new.has_intact_outline());
        }
        let bundle = Record::join(&new);
        assert_eq!(bundle, Record::join(&old));
        assert_ne!(bundle.counted_elsewhere(), CountedElsewhere::default());
        for rest in (1..=40).filter_map(|index| bundle.tail_from(index)) {
            assert_eq!(rest.counted_elsewhere(), Summary::by_walk(&rest).elsewhere);
        }
    }

    #[test]
    fn a_bundle_whose_first_place_looks_like_the_tag_is_walked() {
        let mut random = fastrand::Rng::with_seed(3);
        let last = record(u64::from(Summary::TAG) + 1, 4, Extras::default(), &mut random);
        let mut header = last.header().clone();
        header.stream_state.position.index = 1;
        let bundle = Record::join(&[Record::assemble(header, &[], &[]), last.clone()]);
        assert_eq!(bundle.changes()[0], Summary::TAG);
        assert_eq!(bundle.counted_elsewhere(), last.counted_elsewhere());
    }
}
