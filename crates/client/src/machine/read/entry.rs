//! What a reader delivers.

use bytes::Bytes;
use sennit_wire::{Origin, Shard, Spread, Stamp};

/// One entry of the log. Its data may share memory with its neighbours': copy it to keep it long.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// Its identity, the same in every region.
    pub stamp: Stamp,
    pub data: Bytes,
    shards: EntryShards,
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum EntryShards {
    One(Shard),
    Several(Box<Spread>),
}

impl Entry {
    #[inline]
    pub(super) fn new(stamp: Stamp, data: Bytes, shard: Shard, spread: Option<Box<Spread>>) -> Self {
        Self { stamp, data, shards: spread.map_or(EntryShards::One(shard), EntryShards::Several) }
    }

    /// All the shards that it was appended to, ascending, whether or not they are being read.
    pub fn shards(&self) -> &[Shard] {
        match &self.shards {
            EntryShards::One(shard) => std::slice::from_ref(shard),
            EntryShards::Several(spread) => &spread.shards,
        }
    }

    /// The region that it was appended in.
    pub fn origin(&self) -> Origin {
        self.stamp.origin()
    }
}
