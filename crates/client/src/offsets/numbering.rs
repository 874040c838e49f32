//! Finds the [numbering](OffsetNumbering) that turns some shards' counts into offsets.

use std::collections::BTreeSet;
use std::time::Duration;

use sennit_wire::{OffsetNumbering, OffsetScope, Rollbacks, Shard, ShardSet};

use super::despite_trims;
use crate::machine::{FindTopics, offset_scope};
use crate::{Client, ReadError, Topic};

impl Client {
    /// As far as the client has heard. `topics` are those of the sets.
    #[doc(hidden)]
    pub fn offset_numbering(&self, sets: &[ShardSet], topics: &[Topic]) -> OffsetNumbering {
        self.numbering_of(offset_scope(self.cluster().layout().of(self.origin()), sets, topics))
    }

    /// What may have taken the shard back to an earlier time, as far as the client has heard.
    #[doc(hidden)]
    pub fn rollbacks_of(&self, shard: Shard) -> Rollbacks {
        let lane = self.cluster().layout().of(self.origin()).founding_lane(shard);
        self.shared().state.lock().machine.routes().numberings.rollbacks(lane)
    }

    /// How long ago the client heard of the region's newest overrule or restore.
    #[doc(hidden)]
    pub fn time_since_renumbering(&self) -> Option<Duration> {
        self.shared().with(|state, now| state.machine.renumbered_at().map(|at| now - at))
    }

    /// Does some work with the sets' numbering, and does it again if a trim or a new numbering overtakes it.
    ///
    /// A node tells of a numbering before it gives any count in it, so the work must ask a node before it judges an offset.
    pub(super) async fn numbered<T, F: Future<Output = Result<T, ReadError>>>(
        &self,
        sets: &[ShardSet],
        work: impl Fn(OffsetNumbering) -> F,
    ) -> Result<T, ReadError> {
        let scope = self.scope_of(sets).await?;
        loop {
            let numbering = self.numbering_of(scope);
            let outcome = despite_trims(|| work(numbering)).await;
            if self.numbering_of(scope) == numbering {
                return outcome;
            }
        }
    }

    fn numbering_of(&self, scope: OffsetScope) -> OffsetNumbering {
        self.shared().state.lock().machine.routes().numberings.of(scope, self.origin())
    }

    /// A topic's part in it never changes, so any lookup will do.
    async fn scope_of(&self, sets: &[ShardSet]) -> Result<OffsetScope, ReadError> {
        let mut topics = Vec::new();
        for id in BTreeSet::from_iter(sets.iter().filter_map(|set| set.range().0.topic())) {
            let known = self.shared().state.lock().machine.known_topic(id).cloned();
            match known {
                Some(topic) => topics.push(topic),
                None => topics.extend(self.find_for_reader(FindTopics::one(id)).await?),
            }
        }
        Ok(offset_scope(self.cluster().layout().of(self.origin()), sets, &topics))
    }
}
