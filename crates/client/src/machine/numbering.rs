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
    let lane = if let [ShardSet::One(shard)] = sets { Some(layout.founding_lane(*shard)) } else { None };
    let has_numbered_shards = sets.iter().any(|set| set.range().0.topic().is_none());
    let mut scope = OffsetScope { lane, has_numbered_shards, ..OffsetScope::default() };
    for topic in topics {
        scope.incarnations += u64::from(topic.incarnation());
        scope.is_apart |= topic.listing.definition.is_numbered_apart;
    }
    scope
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
