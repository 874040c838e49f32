//! A pack: committed records, sorted by shard and compressed. It is written once, and needs no other file.
//!
//! ```text
//! pack       pointer  extent…  directory  directory  pointer
//! extent     block…  shard page…  [parity]  table  table    consecutive rows of one stream
//! block      headers  frame…                 about 256 KiB of those rows
//!
//! directory  each extent's stream, range of records, last stream state and table
//! table      each block's last stream state, headers and frames; each shard page
//! shard page each shard's newest stamp and size, and which blocks have it
//! ```
//!
//! A *row* is a record or a bundle. Everything but the pointers and the [parity] is a [`Section`], and a section's checksum
//! is kept in whatever points to it, so no stale or misplaced write can pass for one.
//!
//! A reader of all shards reads an extent from start to end. A reader of one shard reads the table, one shard
//! page, and then the headers and one frame of each block that has the shard. Nothing here does any I/O, so
//! a bucket's objects have the same blocks, though larger.

mod block;
mod delta;
pub mod parity;
mod section;
mod writer;

use bytes::Bytes;
use sennit_wire::{Decoder, Index, Shard, Stamp, Stream, StreamState, Wire};

pub use self::block::{Block, decode_frame};
pub use self::section::{PackOutput, Section};
pub use self::writer::PackWriter;
use super::{BLOCK_BYTES, MAX_NUMBER, blob};
use crate::counted::ListedSize;

/// A pointer is a blob that holds the directory's section, padded to this size.
pub const POINTER_BYTES: usize = 40;

/// Bounds the table, which every read decodes.
const MAX_EXTENT_BLOCKS: usize = 32;

#[derive(Debug, Wire)]
pub struct PackDirectory {
    /// The writer's [label](crate::Identity::label).
    pub label: Bytes,
    /// The segment that was open when the records were chosen. Only it and later ones can have newer copies.
    pub precedes: u64,
    /// When the oldest of the segments that it was made from was rolled.
    pub rolled_ms: u64,
    pub listings: Vec<PackListing>,
}

#[derive(Debug, Wire)]
pub struct PackListing {
    pub stream: Stream,
    /// The records that are held. A bundle at either end may stand for more.
    pub first: Index,
    pub last: Index,
    /// The last row's.
    pub stream_state: StreamState,
    /// The size of the rows, as records.
    pub size: ListedSize<u32>,
    pub table: Section,
}

#[derive(Debug, Default, Wire)]
pub struct PackTable {
    pub blocks: Vec<Block>,
    pub shard_pages: ByShard,
}

/// Sections that divide the shards between them, each with its first shard. They ascend.
#[derive(Clone, Debug, Default, PartialEq, Wire)]
pub struct ByShard(pub Vec<(Shard, Section)>);

/// One shard's part of an extent.
#[derive(Clone, Copy, Debug, Default, Wire)]
pub struct PackedShard {
    pub shard: Shard,
    pub newest: Stamp,
    /// The size of its chunks.
    pub bytes: u32,
    /// A bit for each block that has some of them.
    pub blocks: u32,
}

impl PackDirectory {
    /// Where the directory is, if the pointer is intact.
    pub fn locate(pointer: &[u8]) -> Option<Section> {
        Section::decode(&mut Decoder::new(Bytes::copy_from_slice(blob::body(pointer)?))).ok()
    }

    pub fn is_plausible(&self) -> bool {
        self.listings.iter().all(|&PackListing { first, last, stream_state, .. }| {
            [1, first, last, stream_state.position.index, MAX_NUMBER].is_sorted()
        })
    }
}

impl PackTable {
    /// Where its second copy may be: just after it, or in the next disk block. A pack from before format 7 has none.
    pub fn copies(first: Section) -> [Section; 2] {
        let end = first.range().end;
        [end, end.checked_next_multiple_of(BLOCK_BYTES).unwrap_or(end)].map(|offset| first.copied_to(offset))
    }

    /// Whether its blocks are consecutive, and cover these records.
    pub fn covers(&self, first: Index, last: Index) -> bool {
        let Some((front, back)) = self.blocks.first().zip(self.blocks.last()) else { return false };
        self.blocks.len() <= MAX_EXTENT_BLOCKS
            && [1, front.first, first, last, back.last(), MAX_NUMBER].is_sorted()
            && self.blocks.iter().all(|block| block.first <= block.last())
            && self.blocks.is_sorted_by(|block, next| block.last().checked_add(1) == Some(next.first))
    }
}

impl ByShard {
    pub fn all(&self) -> Vec<Section> {
        self.0.iter().map(|(_, fragment)| *fragment).collect()
    }

    /// The sections that would have these shards, which must ascend.
    pub fn of(&self, shards: impl IntoIterator<Item = Shard>) -> Vec<Section> {
        let slot = |shard| self.0.partition_point(|(first, _)| *first <= shard).checked_sub(1);
        let mut fragments: Vec<_> = shards.into_iter().filter_map(slot).map(|slot| self.0[slot].1).collect();
        fragments.dedup();
        fragments
    }
}
