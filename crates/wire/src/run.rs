//! A *run* is some entries of one shard that are appended whole, with consecutive stamps. An idempotent producer numbers
//! the entries of its runs as Kafka's does (KIP-98), so a lane knows a repeat whichever client brings it.

use std::time::SystemTime;

use crate::{EpochVector, Shard, Wire};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
pub struct RunHeader {
    pub shard: Shard,
    pub entries: u32,
    pub sequence: Option<RecordSequence>,
    /// Its producer's previous run has not been acknowledged, so the producer may not begin with this one.
    pub follows_unacknowledged: bool,
    /// It matters only with a sequence.
    pub batch: ProducerBatch,
    /// Its producer is known to have had the answers to all before this, so those cannot be what it has renumbered.
    pub answered_before: Option<RecordSequence>,
    /// Its producer gives no number to two entries within an epoch, so used numbers prove a repeat where no digest is kept.
    pub has_unique_numbers: bool,
}

/// What a producer sent as one, and would retry as one. A gateway may cut it into several runs.
///
/// Numbers alone do not prove a repeat, since some of Kafka's clients reuse those of a failed send (BUG-3051).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Wire)]
pub struct ProducerBatch {
    /// The number of its first entry.
    pub first: u32,
    pub entries: u32,
    /// Of its entries, without anything that a retry may change.
    pub digest: u64,
    /// The [checksums](crate::checksum64) of the entries that end its first run and its last, timestamps included. If its
    /// producer renumbers all or the end of it under a later epoch, the first batch then has one of those. Only a gateway's
    /// batches have them, since equal entries are common where there are no timestamps.
    pub last_entries: Option<(u64, u64)>,
}

impl ProducerBatch {
    /// A retry may have other timestamps.
    pub fn is_retry_of(&self, other: &Self) -> bool {
        (self.first, self.entries, self.digest) == (other.first, other.entries, other.digest)
    }
}

/// Names an idempotent producer among those of one token in one region. Later producers should have higher ids, since a
/// lane checks a producer's first number only if its id is above all that the lane has forgotten.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Wire)]
pub struct ProducerId(pub u64);

impl ProducerId {
    /// An id of 63 bits: the second of its birth, and then the low 31 bits of `unique`. No two producers that are born
    /// in one second may have the same `unique`, or one's entries would be taken for repeats of the other's.
    pub fn new(born: SystemTime, unique: u32) -> Self {
        let second = born.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs() as u32;
        Self(u64::from(second) << 31 | u64::from(unique % (1 << 31)))
    }

    /// The id as a gateway issues it in a region that has been restored so often. Its top three bits then tell it from those of
    /// the histories before, whatever any clock said. As a second of birth, they would be after 2055.
    pub fn after_restores(self, restores: u32) -> Self {
        const SHIFT: u32 = 60;
        match restores {
            0 => self,
            _ => Self((self.0 % (1 << SHIFT)) | (u64::from(5 + restores % 3) << SHIFT)),
        }
    }
}

/// A run's place among all that its producer sends to its shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
pub struct RecordSequence {
    pub producer: ProducerId,
    /// A higher epoch fences the lower ones, and numbers from zero again.
    pub epoch: u16,
    /// The number of the run's first entry, modulo [`Self::MODULUS`].
    pub first: u32,
}

impl RecordSequence {
    pub const MODULUS: u32 = 1 << 31;

    /// The place of the run that follows one of so many entries.
    pub fn after(self, entries: u32) -> Self {
        Self { first: self.first.wrapping_add(entries) % Self::MODULUS, ..self }
    }
}

/// The offset of a run's first entry, as far as its head has counted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Wire)]
pub struct RunOffset {
    pub counted: u64,
    /// These origins' entries on the shard come before the run too, through these epochs.
    pub rest: EpochVector,
    /// The same for entries that are in the lanes which had the shard before the run's. These origins add no more there.
    pub in_ancestors: EpochVector,
}
