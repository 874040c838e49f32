//! What a batch keeps in case its keys must be placed again.

use sennit_wire::{Refusal, TopicId};

use super::{Conditions, Destination, Destinations, KeySpread, PlacedBy};

/// What to do with a batch that a fence refuses.
pub enum Redo {
    /// Submit each entry again. Those without a note have no number, and keep their shards.
    Entries(Vec<EntryNote>),
    Atomic(Box<(Destinations, Option<Conditions>)>),
    Whole(PlacedBy),
    /// Send it again to the same shard, once the region has any loose period that its keys need.
    Loosely(KeySpread),
    /// It is outdated, or over a limit that can change, and was sent only in case it is a repeat. Otherwise it fails with this.
    Never(Refusal),
}

impl Redo {
    pub fn keys(&self) -> Option<KeySpread> {
        if let Self::Loosely(keys) = self { Some(*keys) } else { None }
    }

    /// Those whose counts it depends on.
    pub fn topics(&self) -> Vec<TopicId> {
        let topic = |to: &Destination| to.shard.topic();
        match self {
            Self::Entries(notes) => notes.iter().filter_map(|note| topic(&note.to)).collect(),
            Self::Atomic(atomic) => atomic.0.iter().filter_map(topic).collect(),
            Self::Whole(placed_by) => placed_by.iter().map(|(topic, _)| *topic).collect(),
            Self::Loosely(keys) => Vec::from_iter(keys.shard.topic()),
            Self::Never(_) => Vec::new(),
        }
    }
}

pub struct EntryNote {
    /// In its batch.
    pub place: u32,
    pub number: u64,
    pub to: Destination,
}
