//! An object's *blocks*, each of which holds some consecutive records.
//!
//! A *sorted* block is laid out as in [a pack](crate::format::pack): the records' headers, and then frames that have each shard's
//! chunks together. The object's directory says which shards it has. So a reader of a few shards downloads their frames,
//! passes over blocks without them, and needs the headers only to begin or end inside a block. A *plain* block is one
//! section of whole records. Formats before 8 have only those. See journal/690.

use std::collections::{BTreeMap, BTreeSet};

use sennit_wire::{OpenReservation, Record, Selection, Shard, Stamp, StreamState, Wire};

use crate::format::pack::{Block, PackOutput, Section};

/// The format that first has sorted blocks.
pub(crate) const SORTED_SINCE: u32 = 8;

/// A block is read with one request, so this sets how fast one stream replays from a distant bucket.
pub(crate) const MIN_BLOCK_BYTES: usize = 2 << 20;

/// A node's cache must hold a block of each stream that is being replayed.
pub(crate) const MAX_BLOCK_BYTES: usize = 16 << 20;

/// A sorted block grows by this much for each of its shards, so that a request for one shard is worth making.
const BYTES_PER_SHARD: usize = 64 << 10;

#[derive(Clone, Copy, Debug)]
pub(crate) enum BlockFormat {
    Plain,
    Sorted { max_bytes: usize },
}

/// What a directory says of a sorted block.
#[derive(Clone, Debug, PartialEq, Wire)]
pub(super) struct SortedBlock {
    pub sections: Block,
    /// How many records and bundles it has.
    pub rows: u32,
    /// Those of the last.
    pub open_reservations: Vec<OpenReservation>,
    /// Ascending.
    pub shards: Vec<ShardPart>,
}

/// One shard's chunks in a block.
#[derive(Clone, Copy, Debug, PartialEq, Wire)]
pub(super) struct ShardPart {
    pub shard: Shard,
    pub newest: Stamp,
    /// The size of those that have more than tombstones.
    pub entry_bytes: u64,
}

/// For each block: its last record, all of its bytes, and its layout if it is sorted.
pub(super) type Written = (Vec<(StreamState, Section)>, Vec<Option<SortedBlock>>);

impl BlockFormat {
    pub(super) fn write(self, mut records: &[Record], output: &mut PackOutput) -> Written {
        let (mut blocks, mut layouts) = (Vec::new(), Vec::new());
        while !records.is_empty() {
            let rows;
            (rows, records) = records.split_at(self.block_length(records));
            let start = output.end();
            let layout =
                matches!(self, Self::Sorted { .. }).then(|| SortedBlock::write(rows, output)).flatten();
            let section = match layout {
                Some(_) => output.section_from(start),
                None => output.put(&rows.to_vec().to_bytes()),
            };
            blocks.push((*rows[rows.len() - 1].stream_state(), section));
            layouts.push(layout);
        }
        if layouts.iter().all(Option::is_none) {
            layouts.clear();
        }
        (blocks, layouts)
    }

    /// A block ends with the record that fills it, or before a bundle that repeats earlier records.
    fn block_length(self, records: &[Record]) -> usize {
        let max_bytes = if let Self::Sorted { max_bytes } = self { max_bytes } else { MIN_BLOCK_BYTES };
        let (mut bytes, mut shards) = (0, BTreeSet::new());
        for (length, pair) in (1..).zip(records.windows(2)) {
            bytes += pair[0].bytes().len();
            if shards.len() * BYTES_PER_SHARD < max_bytes {
                shards.extend(pair[0].shards());
            }
            let is_full = bytes >= (shards.len() * BYTES_PER_SHARD).min(max_bytes).max(MIN_BLOCK_BYTES);
            if is_full || pair[0].index() + 1 != pair[1].first_index() {
                return length;
            }
        }
        records.len()
    }
}

impl SortedBlock {
    /// None if a chunk is unsound, since this layout drops its checksum, and would give it a good one when it is read.
    fn write(rows: &[Record], output: &mut PackOutput) -> Option<Self> {
        let is_sound =
            |row: &Record| row.chunks().all(|it| it.is_intact()) && row.shards().is_sorted_by(|a, b| a < b);
        rows.iter().all(is_sound).then(|| Self {
            sections: Block::write(rows, output).0,
            rows: rows.len() as u32,
            open_reservations: rows[rows.len() - 1].header().open_reservations.clone(),
            shards: ShardPart::all_in(rows),
        })
    }

    pub fn selected(&self, selection: &Selection) -> Vec<&ShardPart> {
        match selection {
            Selection::Only(shards) if shards.len() < self.shards.len() => {
                let place = |shard| self.shards.binary_search_by_key(shard, |it| it.shard).ok();
                shards.iter().filter_map(place).map(|place| &self.shards[place]).collect()
            }
            _ => self.shards.iter().filter(|it| selection.contains(it.shard)).collect(),
        }
    }

    /// About what it takes in memory.
    pub fn bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&self.shards[..]) + size_of_val(&self.sections.frames.0[..])
    }
}

impl ShardPart {
    pub fn all_in(rows: &[Record]) -> Vec<Self> {
        let mut parts = BTreeMap::new();
        for row in rows {
            let buried = BTreeSet::from_iter(row.tombstones().map(|(_, it)| it.shard));
            for chunk in row.chunks() {
                let (shard, newest) = (chunk.shard, chunk.newest);
                let part = parts.entry(shard).or_insert(Self { shard, newest, entry_bytes: 0 });
                part.newest = part.newest.max(newest);
                if !buried.contains(&shard)
                    || chunk.entries().flatten().any(|it| it.tombstone(shard).is_none())
                {
                    part.entry_bytes += chunk.bytes.len() as u64;
                }
            }
        }
        parts.into_values().collect()
    }
}
