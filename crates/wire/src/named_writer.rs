//! What lets a named writer's next opening learn the truth about each number. See journal/227.

use crate::{Epoch, Wire};

/// The most gaps in a named writer's numbers that a lane lists. Numbers in and between older ones are forgotten.
pub const MAX_GAPS: usize = 1024;

/// What an append's last number does not say. A lane otherwise takes all numbers up to that for committed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub struct Numbering {
    /// Inclusive ranges of numbers that the batch passes over. An earlier opening may have lost an append with one.
    pub skipped: Vec<(u64, u64)>,
    /// The batch's numbers that an earlier opening passed over.
    pub filled: Vec<u64>,
    /// Every append to several keys or shards that was given a number up to this one is committed. In format 6, only every
    /// atomic one is.
    pub atomics_through: u64,
    /// If this is above the lane's, the batch begins an [`Era`].
    pub era: Epoch,
}

/// The batches that a named writer gave one lane while it placed keys as of one [fence](crate::StreamState::fence).
///
/// A raise moves keys between lanes, so a lane that has passed a number says nothing of a key that came to it later. Each era
/// is therefore counted afresh. The fields are as in [`WriterState`](crate::WriterState).
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub struct Era {
    pub fence: Epoch,
    pub batched_through: u64,
    pub gaps: Vec<(u64, u64)>,
    pub forgotten_gaps: Option<(u64, u64)>,
}

impl Numbering {
    /// How many gaps it opens or fills.
    pub fn gaps(&self) -> usize {
        self.skipped.len() + self.filled.len()
    }

    pub fn is_sound(&self) -> bool {
        self.gaps() <= MAX_GAPS && self.skipped.iter().all(|(first, last)| first <= last)
    }
}

/// Whether one token in one region *owns* a writer's name, so that its lanes know all that was appended under it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
pub enum Ownership {
    /// It was the first to use the name, or it took the name over and said how far earlier owners had got.
    Own {
        committed_through: u64,
        /// What [the request](crate::Request::ClaimName) that made the claim had.
        overrules: u64,
    },
    /// It is the first that this region knows of, but some other region has yet to say so too.
    Unconfirmed {
        is_split: bool,
    },
    Foreign {
        owner: OtherOwner,
        has_taken_over: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
pub enum OtherOwner {
    Token,
    Region,
    /// One from before a restore, or an overrule of the epoch lane.
    Restored,
}
