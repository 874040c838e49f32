//! Which of 64 consecutive records may have a shard's chunks: a bit-sliced signature file, as in BitFunnel.
//!
//! Looking in a record costs several cache misses, and most have nothing for a reader of a quiet shard.

use sennit_wire::{Record, Shard};

pub const RECORDS: usize = u64::BITS as usize;

const MAX_MASKS: usize = 1 << 12;

/// Shards are hashed to masks, of which there is a power of two. Each has a bit for each record.
#[derive(Debug, Default)]
pub struct ShardMasks {
    masks: Box<[u64]>,
    /// How many of the records it has, and their size.
    records: usize,
    bytes: usize,
}

impl ShardMasks {
    /// Takes in those that it lacks of the block's records so far. It takes at most a 32nd of the memory that they do.
    pub fn cover<'a>(&mut self, records: impl ExactSizeIterator<Item = &'a Record> + Clone) {
        self.bytes += records.clone().skip(self.records).map(|record| record.bytes().len()).sum::<usize>();
        let (size, count) = ((self.bytes / 512).next_power_of_two().min(MAX_MASKS), records.len());
        if size > self.masks.len() {
            (self.masks, self.records) = (vec![0; size].into(), 0);
        }
        for (bit, record) in records.enumerate().skip(self.records) {
            for shard in record.shards() {
                self.masks[self.place(shard)] |= 1 << bit;
            }
        }
        self.records = count;
    }

    /// Fibonacci hashing, since a lane's shards are evenly spaced.
    fn place(&self, shard: Shard) -> usize {
        (shard.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - MAX_MASKS.ilog2())) as usize
            & (self.masks.len() - 1)
    }

    pub fn of_any(&self, shards: &[Shard]) -> u64 {
        shards.iter().fold(0, |mask, shard| mask | self.masks[self.place(*shard)])
    }
}
