//! How many entries each shard has had in each of a lane's streams, so that nobody need look for a quiet shard's last chunk.
//!
//! The local stream's totals follow from its chunks. The head [tallies](crate::serve::totals) the others, and logs them.

use std::collections::BTreeMap;

use sennit_wire::{Index, Origin, Record, Shard, Stamp, Wire, watermark};

use super::paged_map::{MAX_OPEN_WEIGHT, PagedMap, Row};

/// One shard's part of one stream. Every field only rises.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Wire)]
pub(crate) struct ShardTotal {
    pub entries: u64,
    /// The highest stamp among them.
    pub newest: Stamp,
    /// A restore could not tell how many entries its cut had, so counts below this stamp are unknown.
    pub known_from: Stamp,
}

impl ShardTotal {
    pub fn new(entries: u64, newest: Stamp) -> Self {
        Self { entries, newest, known_from: Stamp::ZERO }
    }

    pub fn raise(&mut self, other: Self) {
        self.entries = self.entries.max(other.entries);
        self.newest = self.newest.max(other.newest);
        self.known_from = self.known_from.max(other.known_from);
    }
}

impl Row for ShardTotal {
    /// These rows are short, and no two lanes have the same shard.
    const BUSY_FACTOR: usize = 10;

    fn weight(&self) -> usize {
        0
    }
}

/// How much of a stream some totals cover.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Wire)]
pub(crate) struct Tallied {
    /// They include every record up to this one.
    pub index: Index,
    /// They include every counted entry up to this stamp.
    pub watermark: Stamp,
    /// Those records have no entry above this stamp that was stored before totals were kept, and so has no place in a total.
    pub uncounted: Stamp,
}

impl Tallied {
    pub fn raise(&mut self, other: Self) {
        self.index = self.index.max(other.index);
        self.watermark = self.watermark.max(other.watermark);
        self.uncounted = self.uncounted.max(other.uncounted);
    }
}

/// The totals that some records have changed.
#[derive(Clone, Debug, Default, Wire)]
pub(crate) struct Tally {
    pub through: Tallied,
    pub shards: BTreeMap<Shard, ShardTotal>,
}

impl Tally {
    pub fn add(&mut self, record: &Record) {
        let mut uncounted = Stamp::ZERO;
        for chunk in record.outline().iter().filter(|chunk| !chunk.shard.is_reserved()) {
            match chunk.total() {
                Some(total) => self.raise(chunk.shard, ShardTotal::new(total, chunk.newest)),
                None => uncounted = uncounted.max(chunk.newest),
            }
        }
        let watermark =
            watermark(record.stream_state().clock, record.header().open_reservations.first().copied());
        self.through.raise(Tallied { index: record.index(), watermark, uncounted });
    }

    pub fn raise(&mut self, shard: Shard, total: ShardTotal) {
        self.shards.entry(shard).or_default().raise(total);
    }
}

#[derive(Clone, Debug, Default, Wire)]
pub(crate) struct Totals(BTreeMap<Origin, StreamTotals>);

#[derive(Clone, Debug, Default, Wire)]
struct StreamTotals {
    through: Tallied,
    shards: PagedMap<Shard, ShardTotal>,
}

impl StreamTotals {
    fn update(&mut self, shard: Shard, change: impl FnOnce(&mut ShardTotal)) {
        self.shards.update(shard, Some(ShardTotal::default()), change);
        self.shards.close_beyond(MAX_OPEN_WEIGHT);
    }
}

impl Totals {
    /// Whether some head has counted the lane's entries. Those of older releases did not.
    pub fn has_begun(&self) -> bool {
        !self.0.is_empty()
    }

    /// Of the local stream it says only what is uncounted, since those totals are always as of the state's own record.
    pub fn through(&self, origin: Origin) -> Tallied {
        self.0.get(&origin).map(|stream| stream.through).unwrap_or_default()
    }

    pub fn of(&self, origin: Origin, shard: Shard) -> ShardTotal {
        self.0
            .get(&origin)
            .and_then(|stream| stream.shards.get(&shard))
            .map(|total| *total)
            .unwrap_or_default()
    }

    /// The totals from a shard on, ascending.
    pub fn list(&self, origin: Origin, from: Shard) -> impl Iterator<Item = (Shard, ShardTotal)> {
        let rows = self.0.get(&origin).into_iter().flat_map(|stream| stream.shards.survey(|_| (), |_| ()));
        let mut shards = Vec::from_iter(rows.map(|(shard, ..)| shard).filter(|shard| *shard >= from));
        shards.sort_unstable();
        shards.into_iter().map(move |shard| (shard, self.of(origin, shard)))
    }

    pub fn apply(&mut self, origin: Origin, Tally { through, shards }: Tally) {
        let stream = self.0.entry(origin).or_default();
        stream.through.raise(through);
        stream.shards.prefetch(shards.keys().copied());
        for (shard, total) in shards {
            stream.update(shard, |row| row.raise(total));
        }
    }

    /// Counts a chunk that a head is writing, and returns the total for its header.
    pub fn count(&mut self, origin: Origin, shard: Shard, newest: Stamp, entries: u64) -> u64 {
        let mut total = 0;
        self.0.entry(origin).or_default().update(shard, |row| {
            total = row.entries + entries;
            row.raise(ShardTotal::new(total, newest));
        });
        total
    }

    /// Does what [`Self::count`] did at the head that wrote this record.
    pub fn follow(&mut self, record: &Record) {
        let Some(stream) = self.0.get_mut(&record.header().stream.origin) else { return };
        stream.shards.prefetch(record.outline().iter().map(|chunk| chunk.shard));
        for chunk in record.outline() {
            let Some(total) = chunk.total() else { continue };
            stream.update(chunk.shard, |row| {
                assert!(total > row.entries, "N1: the total of shard {} did not rise", chunk.shard);
                row.raise(ShardTotal::new(total, chunk.newest));
            });
        }
    }
}
