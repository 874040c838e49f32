//! Joins records into a [bundle](crate::bundle()). Compaction does that to most entries on every replica.
//!
//! Each entry is encoded against the one before it. So where a shard's chunks are put end to end, only the first entry of
//! each is encoded again, and the others are copied as they are. See journal/940.

use crate::chunk::DeltaBase;
use crate::{ChunkParts, Header, Record, Shard, ShardChunk, Trailing, put_varint};

/// A bundle's entries and places, which are written a shard at a time.
struct Joiner<P> {
    /// For each record: its place in the bundle, and the places of its entries within it.
    records: Vec<(u64, P)>,
    entries: Vec<u8>,
    /// Each entry's place, as a step from that of the shard's entry before.
    steps: Vec<u8>,
    expanded: Vec<u8>,
}

impl Record {
    /// One bundle for consecutive records or bundles. [`bundle`](crate::bundle()) chooses which may go together.
    pub fn join(records: &[Record]) -> Self {
        let (first, last) = (&records[0], &records[records.len() - 1]);
        let start_of = |record: &Record| record.first_index() - first.first_index();
        let mut joiner = Joiner {
            records: records.iter().map(|record| (start_of(record), record.places())).collect(),
            entries: Vec::with_capacity(records.iter().map(Record::plain_bytes).sum()),
            steps: Vec::new(),
            expanded: Vec::new(),
        };
        let mut chunks = Vec::with_capacity(records.iter().map(|record| record.outline().len()).sum());
        for (number, record) in records.iter().enumerate() {
            chunks.extend(record.chunks().map(|chunk| (number, chunk)));
        }
        let mut sorted = Vec::from_iter(&chunks);
        sorted.sort_by_key(|(_, chunk)| chunk.shard);
        let mut joined = Vec::with_capacity(chunks.len());
        for of_shard in sorted.chunk_by(|left, right| left.1.shard == right.1.shard) {
            let start = joiner.entries.len();
            joined.extend(joiner.add_shard(of_shard).map(|parts| (parts, start..joiner.entries.len())));
        }
        for record in records {
            for (place, generation) in record.openings().unwrap_or_default() {
                put_varint(&mut joiner.steps, start_of(record).saturating_add(place));
                put_varint(&mut joiner.steps, generation.0);
            }
        }
        let chunks =
            joined.into_iter().map(|(parts, range)| ChunkParts { entries: &joiner.entries[range], ..parts });
        let absorbed = Trailing(last.index() - first.first_index());
        let header = Header { previous: first.header().previous, absorbed, ..last.header().clone() };
        Self::assemble(header, &joiner.steps, &Vec::from_iter(chunks))
    }
}

impl<P: FnMut(Shard) -> u64> Joiner<P> {
    /// Adds one shard's chunks, each with its record's number. Returns the header of their chunk, unless they have no entries.
    fn add_shard(&mut self, chunks: &[&(usize, ShardChunk)]) -> Option<ChunkParts<'static>> {
        let shard = chunks[0].1.shard;
        let occupied = chunks.iter().filter(|(_, chunk)| !chunk.parts().entries.is_empty());
        let newest = occupied.map(|(_, chunk)| chunk.newest).max()?;
        let (mut records_keys, mut first_ms, mut last_place) = (shard.topic().is_some(), None, 0);
        let mut last = DeltaBase::at_start(newest, 0, false);
        for (number, chunk) in chunks {
            let ((start, place_of), mut is_first) = (&mut self.records[*number], true);
            chunk.for_each_encoded(&mut self.expanded, |entry, encoded| {
                if first_ms.is_none() {
                    (first_ms, last) =
                        (Some(entry.time_ms), DeltaBase::at_start(newest, entry.time_ms, false));
                }
                if is_first {
                    let (atomic, out) = (entry.atomic.as_deref(), &mut self.entries);
                    last.put_next(entry.stamp, entry.time_ms, atomic, entry.is_tombstone, &entry.data, out);
                    is_first = false;
                } else {
                    self.entries.extend_from_slice(encoded);
                    last.pass(entry.stamp, entry.time_ms);
                }
                records_keys &= entry.records_keys || entry.is_tombstone;
                let place = start.saturating_add(place_of(shard)).max(last_place);
                put_varint(&mut self.steps, place - last_place);
                last_place = place;
            });
        }
        let total = chunks.iter().rev().find_map(|(_, chunk)| chunk.total);
        Some(ChunkParts { shard, newest, total, records_keys, time_ms: first_ms?, entries: &[] })
    }
}
