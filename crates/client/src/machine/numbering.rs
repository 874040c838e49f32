//! Which [numbering](sennit_wire::OffsetNumbering) some shards' offsets have.

use sennit_wire::{Layout, OffsetScope, Shard, ShardSet, Time};

use super::view::View;
use super::{ClientCore, Topic};

/// `topics` are those of the sets, each once.
pub(crate) fn offset_scope<'a>(
    layout: Layout,
    sets: &[ShardSet],
    topics: impl IntoIterator<Item = &'a Topic>,
) -> OffsetScope {
    OffsetScope::of(layout, sets, topics.into_iter().map(|topic| &topic.listing.definition))
}

impl View {
    /// Where the shard's offsets begin. None if the client has not looked its topic up.
    pub(super) fn first_offset(&self, shard: Shard) -> Option<u64> {
        let topic = match shard.topic() {
            Some(id) => Some(self.topics.get(&id)?),
            None => None,
        };
        Some(self.routes.numberings.of(offset_scope(self.layout, &[shard.into()], topic), self.origin).first)
    }
}

impl ClientCore {
    pub(crate) fn renumbered_at(&self) -> Option<Time> {
        self.view.history.renumbered_at
    }
}
