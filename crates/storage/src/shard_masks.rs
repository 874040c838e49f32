//! Which of 64 consecutive records may have a shard's chunks: a bit-sliced signature file, as in BitFunnel.
//!
//! Looking in a record costs several cache misses, and most have nothing for a reader of a quiet shard.

use sennit_wire::{Record, Shard};

pub const RECORDS: usize = u64::BITS as usize;

const MAX_MASKS: usize = 1 << 12;

/// Shards are hashed to masks, of which there is a power of two. Each has a bit for each record.
#[derive(Debug)]
pub struct ShardMasks(Box<[u64]>);

impl ShardMasks {
    /// It takes at most a 32nd of the memory that the records do.
    pub fn of<'a>(records: impl Iterator<Item = &'a Record> + Clone) -> Self {
        let bytes: usize = records.clone().map(|record| record.bytes().len()).sum();
        let mut masks = Self(vec![0; (bytes / 512).next_power_of_two().min(MAX_MASKS)].into());
        for (bit, record) in records.enumerate() {
            for shard in record.shards() {
                masks.0[masks.place(shard)] |= 1 << bit;
            }
        }
        masks
    }

    /// Fibonacci hashing, since a lane's shards are evenly spaced.
    fn place(&self, shard: Shard) -> usize {
        (shard.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - MAX_MASKS.ilog2())) as usize
            & (self.0.len() - 1)
    }

    pub fn of_any(&self, shards: &[Shard]) -> u64 {
        shards.iter().fold(0, |mask, shard| mask | self.0[self.place(*shard)])
    }
}
