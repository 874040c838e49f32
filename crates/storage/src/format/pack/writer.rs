//! Turns rows into the bytes of a pack, a block at a time.

use std::mem;
use std::ops::RangeInclusive;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use sennit_wire::{Index, Record, Shard, Wire};

use super::parity::ParityWriter;
use super::section::PackOutput;
use super::{
    Block, MAX_EXTENT_BLOCKS, POINTER_BYTES, PackDirectory, PackListing, PackTable, PackedShard, Section,
};
use crate::counted::{CountedBytes, ListedSize};
use crate::format::blob;

/// A read of any of a block's rows parses the headers of all.
const MAX_BLOCK_ROWS: usize = 256;

const SHARDS_IN_A_PAGE: usize = 512;

/// A pack or an extent this large spends some padding on keeping its two directories or tables in different disk blocks.
const PADDED_BYTES: u64 = 1 << 20;

#[derive(Debug)]
pub struct PackWriter {
    block_bytes: usize,
    out: PackOutput,
    listings: Vec<PackListing>,
    /// The extent in hand: its records, its finished blocks and their shards, and the rows of its next block.
    held: Option<(Record, RangeInclusive<Index>)>,
    held_size: ListedSize<u32>,
    table: PackTable,
    parity: ParityWriter,
    shards: FxHashMap<Shard, PackedShard>,
    rows: Vec<Record>,
    rows_bytes: usize,
}

/// What is left to write of a pack, in order.
pub struct Ending {
    pub directory: PackDirectory,
    /// The pack is not found without one of `pointers`, so they are to be written once all else is durable.
    pub body: (u64, Vec<u8>),
    pub pointers: [(u64, Vec<u8>); 2],
}

impl PackWriter {
    pub fn new(block_bytes: usize) -> Self {
        Self {
            block_bytes,
            out: PackOutput { offset: 0, bytes: vec![0; POINTER_BYTES] },
            listings: Vec::new(),
            held: None,
            held_size: ListedSize::default(),
            table: PackTable::default(),
            parity: ParityWriter::default(),
            shards: FxHashMap::default(),
            rows: Vec::new(),
            rows_bytes: 0,
        }
    }

    /// The size of the pack so far.
    pub fn bytes(&self) -> u64 {
        self.out.end()
    }

    /// Adds a row, of whose records `held` are to be listed. It must follow the last, unless an extent has just ended.
    pub fn add(&mut self, row: Record, held: RangeInclusive<Index>) {
        let is_full =
            self.rows_bytes + row.plain_bytes() > self.block_bytes || self.rows.len() == MAX_BLOCK_ROWS;
        if is_full {
            self.end_block();
        }
        if self.table.blocks.len() == MAX_EXTENT_BLOCKS || self.extent_bytes() > u64::from(u32::MAX / 2) {
            self.end_extent();
        }
        let first = self.held.take().map_or(*held.start(), |(last, so_far)| {
            assert_eq!(last.header().stream, row.header().stream, "an extent is of one stream");
            assert_eq!((last.index() + 1, so_far.end() + 1), (row.first_index(), *held.start()));
            *so_far.start()
        });
        self.held = Some((row.clone(), first..=*held.end()));
        // A bundle's other records are listed in another extent, and must not count twice.
        let (from, beyond) = (size_from(&row, *held.start()), size_from(&row, held.end() + 1));
        self.held_size.bytes += from.bytes.saturating_sub(beyond.bytes);
        self.held_size.counted += from.counted - beyond.counted;
        self.rows_bytes += row.plain_bytes();
        self.rows.push(row);
    }

    fn extent_bytes(&self) -> u64 {
        self.table.blocks.iter().map(|block| u64::from(block.bytes)).sum()
    }

    fn end_block(&mut self) {
        let (rows, _) = (mem::take(&mut self.rows), mem::take(&mut self.rows_bytes));
        if rows.is_empty() {
            return;
        }
        let (block, shards) = Block::write(&rows, &mut self.out);
        debug_assert!(
            self.reads_back(&block, &rows),
            "a block must give back the rows that it was made from"
        );
        for PackedShard { shard, newest, bytes, .. } in shards {
            let packed = self.shards.entry(shard).or_default();
            (packed.shard, packed.newest) = (shard, packed.newest.max(newest));
            packed.bytes += bytes;
            packed.blocks |= 1 << self.table.blocks.len();
        }
        self.add_to_parity(block.headers.offset);
        self.table.blocks.push(block);
    }

    /// Adds all that has been put from this offset on.
    fn add_to_parity(&mut self, offset: u64) {
        self.parity.add(offset, &self.out.bytes[(offset - self.out.offset) as usize..]);
    }

    /// It would add a third to the cost of compaction, so only debug builds check it.
    fn reads_back(&self, block: &Block, rows: &[Record]) -> bool {
        let open = |fragment: Section| fragment.open(self.out.offset, &self.out.bytes);
        let read = || {
            let frames = block.frames.all().into_iter().map(open).collect::<Option<_>>()?;
            block.rows(rows[0].header().stream, &open(block.headers)?, frames)
        };
        let is_same = |(one, other): (&Record, &Record)| {
            let other = other.expanded();
            (one.header(), one.changes()) == (other.header(), other.changes())
                && one.chunks().map(|chunk| chunk.parts()).eq(other.chunks().map(|chunk| chunk.parts()))
        };
        read().is_some_and(|read| read.len() == rows.len() && read.iter().zip(rows).all(is_same))
    }

    pub fn end_extent(&mut self) {
        self.end_block();
        let Some((last, held)) = self.held.take() else { return };
        let mut shards: Vec<_> = mem::take(&mut self.shards).into_values().collect();
        shards.sort_unstable_by_key(|it| it.shard);
        let pages_at = self.out.end();
        for page in shards.chunks(SHARDS_IN_A_PAGE) {
            self.table.shard_pages.0.push((page[0].shard, self.out.put(&page.to_vec().to_bytes())));
        }
        self.add_to_parity(pages_at);
        self.out.bytes.extend(mem::take(&mut self.parity).finish());
        let extent_bytes = self.out.end() - self.table.blocks[0].headers.offset;
        let table = mem::take(&mut self.table).to_bytes();
        let [table, _] = self.put_twice(&table, extent_bytes);
        self.listings.push(PackListing {
            stream: last.header().stream,
            first: *held.start(),
            last: *held.end(),
            stream_state: *last.stream_state(),
            size: mem::take(&mut self.held_size),
            table,
        });
    }

    /// For what `listed_bytes` cannot be read without.
    fn put_twice(&mut self, plain: &[u8], listed_bytes: u64) -> [Section; 2] {
        let first = self.out.put(plain);
        if listed_bytes >= PADDED_BYTES {
            self.out.pad();
        }
        [first, self.out.put(plain)]
    }

    pub fn ready_bytes(&self) -> u64 {
        self.out.bytes.len() as u64
    }

    /// The bytes that are ready to be written, and their offset.
    pub fn take_output(&mut self) -> (u64, Vec<u8>) {
        let next = Vec::with_capacity(self.out.bytes.capacity());
        let (offset, bytes) = (self.out.offset, mem::replace(&mut self.out.bytes, next));
        self.out.offset += bytes.len() as u64;
        (offset, bytes)
    }

    pub fn finish(mut self, label: Bytes, precedes: u64, rolled_ms: u64) -> Ending {
        self.end_extent();
        let directory = PackDirectory { label, precedes, rolled_ms, listings: mem::take(&mut self.listings) };
        let [first, second] = self.put_twice(&directory.to_bytes(), self.out.end());
        let pointers = [(0, pointer(first)), (self.out.end(), pointer(second))];
        Ending { directory, body: self.take_output(), pointers }
    }
}

/// The size of a row's records from `index` on.
fn size_from(row: &Record, index: Index) -> ListedSize<u32> {
    if index > row.index() {
        return ListedSize::default();
    }
    let rest = row.entries_from(index);
    ListedSize { bytes: rest.plain_bytes() as u32, counted: CountedBytes::of(&rest) }
}

fn pointer(directory: Section) -> Vec<u8> {
    let (mut body, mut pointer) = (directory.to_bytes().to_vec(), Vec::new());
    assert!(blob::PREFIX_BYTES + body.len() <= POINTER_BYTES, "a chunk's numbers fit in a pointer");
    body.resize(POINTER_BYTES - blob::PREFIX_BYTES, 0);
    blob::put(&mut pointer, &body);
    pointer
}
