//! Cutoffs: how far each shard of a stream is trimmed, while the records around its entries stay.
//!
//! Entries at or below a shard's cutoff are never given to a reader. A *tombstone* takes their place, in a
//! page at once and on disk at the next compaction. So a record says for itself what it has lost, wherever
//! it is copied, and a reader fails only if an entry that it wanted is really gone. See journal/114.
//!
//! A trim can put a *hold* on the last of its entries, which kept entries need for their offsets. Those stay on disk, and
//! a page has a *blank* for each, so that they can still be counted. A blank is a tombstone for exactly one entry. It is
//! also what is stored where an entry's bytes must go and its place must stay. See journal/830.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::{
    ChunkEntry, ChunksBuilder, PerOrigin, Record, Selection, Shard, ShardChunk, ShardStamps, Stamp, TopicId,
    Wire, chunks,
};

/// Added to [`Tombstone::regions`] in a blank.
const BLANK: u8 = 0x80;

/// One stream's cutoffs, or a change to them. None of them ever falls.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub struct Cutoffs {
    /// Rises with each change, so that copies can be compared cheaply.
    pub version: u64,
    /// By the cluster's retention, for every shard but those of `topics`.
    pub default: Stamp,
    /// For each topic that has, or once had, a retention of its own.
    pub topics: BTreeMap<TopicId, Stamp>,
    /// By explicit trims.
    pub shards: ShardStamps,
}

/// Some shards of one lane, ascending, and their cutoff in each origin's stream.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub struct SharedCutoff {
    pub shards: Vec<Shard>,
    pub place: PerOrigin<Stamp>,
    /// In a trim: the entries are only hidden from readers, and are not to be erased yet.
    pub is_held: bool,
}

/// How far in the region's order its own retention has got on one lane. Other lanes may have yet to get as far.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub struct Expired {
    /// For every shard, whatever its retention.
    pub all: PerOrigin<Stamp>,
    /// For the shards that have the region's retention.
    pub default: PerOrigin<Stamp>,
    /// For topics that have, or once had, a retention of their own.
    pub topics: BTreeMap<TopicId, PerOrigin<Stamp>>,
}

impl Expired {
    pub fn merge(&mut self, other: &Self) {
        self.all.merge(&other.all);
        self.default.merge(&other.default);
        other.topics.iter().for_each(|(topic, place)| self.topics.entry(*topic).or_default().merge(place));
    }
}

impl SharedCutoff {
    /// The most that the SDK puts in one request, which is well within what [a node decodes](crate::Request::from_client).
    pub const MAX_IN_REQUEST: usize = 1024;

    /// Gathers ascending shards that have the same place, and leaves out those at the beginning.
    pub fn group(places: impl Iterator<Item = (Shard, PerOrigin<Stamp>)>) -> Vec<Self> {
        let mut groups = BTreeMap::<Vec<_>, Self>::new();
        for (shard, place) in places.filter(|(_, place)| *place != PerOrigin::default()) {
            let group = groups.entry(place.iter().collect()).or_insert(Self {
                shards: Vec::new(),
                place,
                is_held: false,
            });
            group.shards.push(shard);
        }
        groups.into_values().collect()
    }
}

impl Cutoffs {
    /// The stamp at or below which the shard's entries are gone.
    pub fn of(&self, shard: Shard) -> Stamp {
        let retained = self.of_retention(shard);
        self.shards.get(shard).map_or(retained, |trimmed| retained.max(trimmed))
    }

    /// The stamp at or below which they may be erased, given where each hold begins.
    pub fn erasable(&self, shard: Shard, holds: &ShardStamps) -> Stamp {
        holds.get(shard).map_or(self.of(shard), |hold| hold.clamp(self.of_retention(shard), self.of(shard)))
    }

    /// The same, but for explicit trims.
    pub fn of_retention(&self, shard: Shard) -> Stamp {
        match shard.topic() {
            _ if shard.is_reserved() => Stamp::ZERO,
            Some(topic) => self.of_topic(topic),
            None => self.default,
        }
    }

    pub fn of_topic(&self, topic: TopicId) -> Stamp {
        self.topics.get(&topic).copied().unwrap_or(self.default)
    }

    /// Whether any selected shard has a cutoff above `after`.
    pub fn is_any_above(&self, selection: &Selection, after: Stamp) -> bool {
        match selection {
            _ if self.version == 0 => false,
            Selection::All => self.default > after || self.shards.highest_before(Shard::CATALOGUE) > after,
            Selection::Only(shards) => shards.iter().any(|shard| self.of(*shard) > after),
        }
    }

    /// Applies a change, whose `version` means nothing. Topics go first, since they start from the old default.
    pub fn raise(&mut self, change: Self) {
        for (topic, stamp) in change.topics {
            self.topics.insert(topic, stamp.max(self.of_topic(topic)));
        }
        for (shard, stamp) in change.shards {
            self.shards.raise(shard, stamp);
        }
        (self.default, self.version) = (self.default.max(change.default), self.version + 1);
    }
}

/// What an entry says if it stands for trimmed ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tombstone {
    pub shard: Shard,
    /// The highest stamp that it stands for.
    pub newest: Stamp,
    /// The cutoff that made it.
    pub cutoff: Stamp,
    /// The first so many regions of the cluster file had those entries by then. A later one joined too late.
    pub regions: u8,
    /// It stands for just one entry, and can be counted as that.
    pub is_blank: bool,
}

impl Tombstone {
    pub(crate) fn write(self, time_ms: u64, out: &mut ChunksBuilder) {
        let regions = if self.is_blank { self.regions | BLANK } else { self.regions };
        out.add_tombstone(self.shard, self.newest, time_ms, (self.cutoff, regions).to_bytes());
    }
}

impl ChunkEntry<'_> {
    /// Whether it is a tombstone for any number of entries.
    pub(crate) fn is_erased(&self, shard: Shard) -> bool {
        self.tombstone(shard).is_some_and(|it| !it.is_blank)
    }

    /// The marks of a [gap record](crate::Gap) have the same flag, and are not tombstones.
    #[inline]
    pub fn tombstone(&self, shard: Shard) -> Option<Tombstone> {
        (self.is_tombstone && shard != Shard::ADMISSIONS && self.gap().is_none()).then(|| {
            let (cutoff, regions) =
                <(Stamp, u8)>::from_bytes(Bytes::copy_from_slice(&self.data)).unwrap_or_default();
            let (newest, is_blank) = (self.stamp, regions & BLANK != 0);
            Tombstone { shard, newest, cutoff: newest.max(cutoff), regions: regions & !BLANK, is_blank }
        })
    }
}

impl Record {
    /// The same record or bundle, with one tombstone for each shard that loses entries or had lost some.
    /// None if it is so already. The first so many `regions` must have all that goes.
    pub fn with_tombstones(&self, regions: u8, cutoff: impl Fn(Shard) -> Stamp) -> Option<Self> {
        let would_change = |chunk: ShardChunk| {
            let (cutoff, mut tombstones) = (cutoff(chunk.shard), 0);
            cutoff > Stamp::ZERO
                && chunk.entries().map_while(Result::ok).any(|entry| {
                    let is_erased = entry.is_erased(chunk.shard);
                    tombstones += usize::from(is_erased);
                    if is_erased { tombstones > 1 } else { entry.stamp <= cutoff }
                })
        };
        self.chunks().any(would_change).then(|| {
            self.rewrite(|chunk| {
                let mut filter = EntryFilter::of(chunk, cutoff(chunk.shard), regions);
                move |entry, out| filter.copy(entry, self.bytes(), out)
            })
        })
    }

    /// Whether any entry at or below its shard's cutoff still has its bytes.
    pub fn has_bytes_through(&self, cutoff: impl Fn(Shard) -> Stamp) -> bool {
        self.chunks().any(|chunk| {
            let cutoff = cutoff(chunk.shard);
            cutoff > Stamp::ZERO
                && chunk.entries().map_while(Result::ok).any(|it| !it.is_tombstone && it.stamp <= cutoff)
        })
    }

    /// The same record or bundle, with a blank in place of each such entry. None if it has none.
    pub fn with_blanks(&self, regions: u8, cutoff: impl Fn(Shard) -> Stamp) -> Option<Self> {
        self.has_bytes_through(&cutoff).then(|| {
            self.rewrite(|chunk| {
                let (shard, cutoff) = (chunk.shard, cutoff(chunk.shard));
                move |entry, out| {
                    if entry.is_tombstone || entry.stamp > cutoff {
                        out.copy(shard, entry, self.bytes());
                    } else {
                        // A cutoff of zero reads as the entry's own stamp, and takes less room.
                        Tombstone {
                            shard,
                            newest: entry.stamp,
                            cutoff: Stamp::ZERO,
                            regions,
                            is_blank: true,
                        }
                        .write(entry.time_ms, out);
                    }
                    true
                }
            })
        })
    }
}

/// The same for a fragment of a page. The chunks stay apart, since each is of another record.
pub fn chunks_with_tombstones(
    fragment: &Bytes,
    cutoff: impl Fn(Shard) -> Stamp,
    erasable: impl Fn(Shard) -> Stamp,
) -> Bytes {
    let (mut builder, mut out) = (ChunksBuilder::default(), Vec::new());
    for chunk in chunks(fragment).map_while(Result::ok) {
        let (cutoff, erasable) = (cutoff(chunk.shard), erasable(chunk.shard));
        let is_held = |entry: &ChunkEntry| {
            erasable < entry.stamp && entry.stamp <= cutoff && !entry.is_erased(chunk.shard)
        };
        let has_held = erasable < cutoff && chunk.entries().map_while(Result::ok).any(|it| is_held(&it));
        let mut verdicts = EntryFilter::of(&chunk, erasable, 0);
        if verdicts.gone == 0 && !has_held {
            out.extend_from_slice(chunk.bytes);
            continue;
        }
        for entry in chunk.entries().map_while(Result::ok) {
            if is_held(&entry) {
                // The mark of a loss stands for any number of entries.
                let (shard, is_blank) = (chunk.shard, entry.gap().is_none());
                Tombstone { shard, newest: entry.stamp, cutoff, regions: 0, is_blank }
                    .write(entry.time_ms, &mut builder);
            } else {
                verdicts.copy(entry, fragment, &mut builder);
            }
        }
        builder.finish(0, &mut out, |_, _, _| chunk.total);
    }
    out.into()
}

/// What becomes of each entry of one chunk.
///
/// The tombstone comes where the last entry that it stands for did, and has the highest of their stamps and times. So
/// whoever would have been given any of them, by its record, its stamp or its time, is given the tombstone.
struct EntryFilter {
    cutoff: Stamp,
    /// How many entries are still to go.
    gone: usize,
    tombstone: Tombstone,
    time_ms: u64,
}

impl EntryFilter {
    fn of(chunk: &ShardChunk, cutoff: Stamp, regions: u8) -> Self {
        let (mut gone, mut time_ms) = (0, 0);
        let mut tombstone =
            Tombstone { shard: chunk.shard, newest: Stamp::ZERO, cutoff, regions, is_blank: false };
        let is_gone = |it: &ChunkEntry| it.is_erased(chunk.shard) || it.stamp <= cutoff;
        for entry in chunk.entries().map_while(Result::ok).filter(is_gone) {
            (gone, time_ms) = (gone + 1, time_ms.max(entry.time_ms));
            tombstone.newest = tombstone.newest.max(entry.stamp);
            tombstone.cutoff =
                entry.tombstone(chunk.shard).map_or(cutoff, |it| it.cutoff).max(tombstone.cutoff);
        }
        Self { cutoff, gone, tombstone, time_ms }
    }

    /// To be called with each of the chunk's entries in turn. Returns whether it added anything.
    fn copy(&mut self, entry: ChunkEntry, within: &Bytes, out: &mut ChunksBuilder) -> bool {
        let shard = self.tombstone.shard;
        if !entry.is_erased(shard) && entry.stamp > self.cutoff {
            out.copy(shard, entry, within);
            return true;
        }
        self.gone -= 1;
        if self.gone == 0 {
            self.tombstone.write(self.time_ms, out);
        }
        self.gone == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Epoch, Header, Lane, Origin, Position, StreamState, rebundle};

    fn stamp(index: u64) -> Stamp {
        Stamp::new(Epoch(index / 4), index, Lane(0), Origin(0))
    }

    /// Record `index` has the entry of that stamp on shards 1 and 2.
    fn record(index: u64) -> Record {
        let mut chunks = ChunksBuilder::default();
        [1, 2].into_iter().for_each(|shard| chunks.add(Shard(shard), stamp(index), None, "data".into()));
        let position = Position { index, ..Position::default() };
        let stream_state =
            StreamState { position, clock: stamp(index), wall_ms: index, ..StreamState::default() };
        Record::build(Header { stream_state, ..Header::default() }, b"changes", &mut chunks)
    }

    /// Each entry's time, negative for a tombstone.
    fn times(chunks_bytes: &[u8], shard: u64) -> Vec<i64> {
        let chunks = chunks(chunks_bytes).flatten().filter(|chunk| chunk.shard == Shard(shard));
        let entries =
            chunks.inspect(|chunk| assert!(chunk.is_intact())).flat_map(|chunk| chunk.entries()).flatten();
        entries.map(|it| if it.is_tombstone { -1 } else { 1 } * it.time_ms as i64).collect()
    }

    fn chunks_of(record: &Record) -> Bytes {
        record.bytes().slice(record.chunks_at()..)
    }

    fn first_shard_through(index: u64) -> impl Fn(Shard) -> Stamp {
        move |shard| if shard == Shard(1) { stamp(index) } else { Stamp::ZERO }
    }

    #[test]
    fn a_bundle_keeps_one_tombstone_for_whoever_starts_at_or_before_a_dropped_entry() {
        let bundle = Record::join(&(1..=6).map(record).collect::<Vec<_>>());
        let trimmed = bundle.with_tombstones(1, first_shard_through(4)).unwrap();
        assert_eq!(times(&chunks_of(&trimmed), 1), [-4, 5, 6]);
        assert_eq!(times(&chunks_of(&trimmed.entries_from(4)), 1), [-4, 5, 6]);
        assert_eq!(times(&chunks_of(&trimmed.entries_from(5)), 1), [5, 6]);
        assert_eq!(times(&chunks_of(&trimmed.entries_from(3)), 2), [3, 4, 5, 6]);
        assert_eq!(trimmed.with_tombstones(1, first_shard_through(4)), None);
    }

    #[test]
    fn the_end_of_a_bundle_after_its_tombstones_is_as_if_nothing_had_been_trimmed() {
        let records: Vec<_> = (1..=6).map(record).collect();
        let trimmed = Record::join(&records).with_tombstones(1, first_shard_through(4)).unwrap();
        assert_eq!(trimmed.tombstones().map(|(index, it)| (index, it.regions)).collect::<Vec<_>>(), [(4, 1)]);
        assert_eq!(trimmed.tail_from(5), Some(Record::join(&records[4..])));
        assert_eq!(trimmed.tail_from(6).map(|it| chunks_of(&it)), Some(chunks_of(&records[5])));
        assert_eq!(trimmed.tail_from(7), None);
    }

    #[test]
    fn another_copy_mends_a_trimmed_bundle_as_far_as_it_can() {
        let records: Vec<_> = (1..=6).map(record).collect();
        let whole = Record::join(&records);
        let trimmed = |index| whole.with_tombstones(1, first_shard_through(index)).unwrap();
        assert_eq!(trimmed(5).mended_by(&records), whole);
        assert_eq!(trimmed(5).mended_by(&[trimmed(2)]), trimmed(2));
        assert_eq!(trimmed(2).mended_by(&[trimmed(5)]), trimmed(2));
        assert_eq!(trimmed(5).mended_by(&records[..4]), trimmed(5));
        let mended = trimmed(5).mended_by(&records[2..]);
        assert_eq!(times(&chunks_of(&mended), 1), [-5, 3, 4, 5, 6]);
        let (index, tombstone) = mended.tombstones().next().unwrap();
        assert!(index == 2 && (stamp(2)..stamp(3)).contains(&tombstone.cutoff));
    }

    #[test]
    fn trimming_and_joining_commute() {
        let records: Vec<_> = (1..=6).map(record).collect();
        let cutoff = first_shard_through(4);
        let trimmed: Vec<_> =
            records.iter().map(|it| it.with_tombstones(1, &cutoff).unwrap_or(it.clone())).collect();
        assert_eq!(trimmed[0].changes(), "changes");
        assert_eq!(
            rebundle(&trimmed)[0].with_tombstones(1, &cutoff),
            Record::join(&records).with_tombstones(1, &cutoff)
        );
    }

    #[test]
    fn blanks_keep_their_entries_places_until_a_cutoff_passes_them() {
        let records: Vec<_> = (1..=6).map(record).collect();
        let blanked = Record::join(&records).with_blanks(2, first_shard_through(4)).unwrap();
        assert_eq!(times(&chunks_of(&blanked), 1), [-1, -2, -3, -4, 5, 6]);
        assert_eq!(times(&chunks_of(&blanked.entries_from(3)), 1), [-3, -4, 5, 6]);
        assert!(blanked.tombstones().all(|(_, it)| it.is_blank && it.regions == 2));
        assert_eq!(blanked.with_blanks(2, first_shard_through(4)), None);
        assert!(blanked.with_least_cutoffs().tombstones().all(|(_, it)| it.is_blank));
        assert_eq!(blanked.mended_by(&records), Record::join(&records));

        let trimmed = blanked.with_tombstones(2, first_shard_through(2)).unwrap();
        let kinds = Vec::from_iter(trimmed.tombstones().map(|(index, it)| (index, it.is_blank)));
        assert_eq!(kinds, [(2, false), (3, true), (4, true)]);
        assert_eq!(trimmed.with_tombstones(2, first_shard_through(2)), None);
        let page = |record| {
            chunks_with_tombstones(&chunks_of(record), first_shard_through(4), first_shard_through(2))
        };
        assert_eq!(page(&blanked), page(&Record::join(&records)));
    }

    #[test]
    fn a_page_gets_tombstones_that_name_their_cutoff() {
        let fragment: Bytes = (3..=5).flat_map(|index| chunks_of(&record(index))).collect();
        let trimmed = chunks_with_tombstones(&fragment, first_shard_through(4), first_shard_through(4));
        assert_eq!((times(&trimmed, 1), times(&trimmed, 2)), (vec![-3, -4, 5], vec![3, 4, 5]));
        let first = chunks(&trimmed).flatten().flat_map(|chunk| chunk.entries()).flatten().next().unwrap();
        assert_eq!(first.tombstone(Shard(1)).map(|it| (it.newest, it.cutoff)), Some((stamp(3), stamp(4))));
    }

    #[test]
    fn a_topic_leaves_the_default_where_that_was() {
        let (mut cutoffs, topic) = (Cutoffs::default(), TopicId(7));
        cutoffs.raise(Cutoffs { default: stamp(5), ..Cutoffs::default() });
        cutoffs.raise(Cutoffs {
            default: stamp(9),
            topics: [(topic, Stamp::ZERO)].into(),
            ..Cutoffs::default()
        });
        let shards = [topic.shard(0), TopicId(8).shard(0), Shard(3), Shard::ADMISSIONS];
        assert_eq!(shards.map(|shard| cutoffs.of(shard)), [stamp(5), stamp(9), stamp(9), Stamp::ZERO]);
    }
}
