//! What a batch keeps in case its keys must be placed again.

use sennit_wire::{Refusal, TopicId};

use super::{Conditions, Destination, Destinations, KeySpread, PlacedBy};

/// What to do with a batch that a fence refuses.
pub enum Redo {
    /// Submit each entry again. Those without a note have no number, and keep their shards.
    Entries(Vec<EntryNote>),
    Atomic(Box<(Destinations, Option<Conditions>)>),
    Whole(PlacedBy),
    /// The same for a part of a call's entries, which its caller cut for a layout with so many added lanes.
    Part(PlacedBy, u16),
    /// Send it again to the same shard, once the region has any loose period that its keys need.
    Loosely(KeySpread),
    /// It is outdated, or over a limit that can change, and was sent only in case it is a repeat. Otherwise it fails with this.
    Never(Refusal),
}

impl Redo {
    pub fn keys(&self) -> Option<KeySpread> {
        if let Self::Loosely(keys) = self { Some(*keys) } else { None }
    }

    /// Those whose counts it depends on as a whole.
    pub fn topics(&self) -> Vec<TopicId> {
        match self {
            Self::Atomic(atomic) => atomic_topics(&atomic.0, atomic.1.as_ref()),
            Self::Whole(placed_by) | Self::Part(placed_by, _) => {
                placed_by.iter().map(|(topic, _)| *topic).collect()
            }
            Self::Loosely(keys) => Vec::from_iter(keys.shard.topic()),
            Self::Entries(_) | Self::Never(_) => Vec::new(),
        }
    }
}

/// The topics whose counts an atomic append depends on, each once.
pub fn atomic_topics(to: &[Destination], conditions: Option<&Conditions>) -> Vec<TopicId> {
    let placed = to.iter().filter(|it| it.hash.is_some() || conditions.is_some());
    let mut topics = Vec::from_iter(placed.filter_map(|it| it.shard.topic()));
    topics.sort_unstable();
    topics.dedup();
    topics
}

pub struct EntryNote {
    /// In its batch.
    pub place: u32,
    pub number: u64,
    pub to: Destination,
}
