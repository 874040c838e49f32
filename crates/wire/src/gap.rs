//! A *gap record* stands for records that their origin lost before another region could copy them (O16).
//!
//! A copy cannot have a hole in what it has yet to admit. So the origin sends these in place of an accepted loss, and they
//! are stored, passed on and uploaded like any bundle. They have no entries, but two kinds of mark:
//!
//! - Each shard that may have lost an entry has a [`Gap`], at which its readers fail.
//! - One admission stands for all that were lost. It has the tombstone's flag, and that is how a gap record is known.
//!
//! An ordinary record can have gaps too, where an overrule has cost a shard its copy of an atomic entry (A8).

use bytes::Bytes;

use crate::{ChunkEntry, ChunksBuilder, Damage, EpochVector, Record, Shard, Stamp, Wire};

/// What an entry says if it stands for lost ones. Its own stamp is no lower than theirs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Gap {
    pub loss: Damage,
    /// Every lost entry was stamped above this.
    pub after: Stamp,
}

/// Longer than any tombstone's data, so release 0.3 takes a gap for a tombstone with no cutoff.
const PREFIX: &[u8; 24] = b"these entries were lost:";

impl ChunkEntry<'_> {
    /// An admission's data, and the loss if it stands for lost ones.
    pub fn admission(&self) -> (Bytes, Option<Damage>) {
        let data = Bytes::copy_from_slice(&self.data);
        match self.is_tombstone.then(|| <(EpochVector, Damage)>::from_bytes(data.clone())) {
            Some(Ok((deps, loss))) => (deps.to_bytes(), Some(loss)),
            _ => (data, None),
        }
    }

    #[inline]
    pub fn gap(&self) -> Option<Gap> {
        let data = self.is_tombstone.then(|| self.data.strip_prefix(PREFIX))??;
        Wire::from_bytes(Bytes::copy_from_slice(data)).ok().map(|(loss, after)| Gap { loss, after })
    }
}

impl ChunksBuilder {
    pub fn add_gap(&mut self, shard: Shard, stamp: Stamp, time_ms: u64, Gap { loss, after }: Gap) {
        self.add_tombstone(shard, stamp, time_ms, [PREFIX, &(loss, after).to_bytes()[..]].concat().into());
    }

    pub fn add_lost_admissions(&mut self, stamp: Stamp, deps: EpochVector, loss: Damage) {
        self.add_tombstone(Shard::ADMISSIONS, stamp, 0, (deps, loss).to_bytes());
    }
}

impl Record {
    /// A gap record is never bundled with others.
    pub fn is_gap(&self) -> bool {
        if !self.may_have_tombstones() {
            return false;
        }
        let range = self.find_chunks(&[Shard::ADMISSIONS]).next();
        let admissions = range.and_then(|range| crate::chunks(&self.bytes()[range]).next()?.ok());
        admissions.and_then(|chunk| chunk.entries().next()?.ok()).is_some_and(|entry| entry.is_tombstone)
    }
}
