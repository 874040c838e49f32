//! What a batch keeps in case its keys must be placed again.

use sennit_wire::Refusal;

use super::{Conditions, Destination, Destinations, PlacedBy};

/// What to do with a batch that a fence refuses.
pub enum Redo {
    /// Submit each entry again. Those without a note have no number, and keep their shards.
    Entries(Vec<EntryNote>),
    Atomic(Box<(Destinations, Option<Conditions>)>),
    Whole(PlacedBy),
    /// It is known to be outdated, and was sent only in case it is a repeat. Otherwise it fails with this.
    Never(Refusal),
}

pub struct EntryNote {
    /// In its batch.
    pub place: u32,
    pub number: u64,
    pub to: Destination,
}
