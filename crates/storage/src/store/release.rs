//! Releasing: letting go of some records of a stream that other nodes hold.
//!
//! A trim says that records are gone from the region. A release says only that they are not here, so it
//! leaves a gap, and may be undone by adding the records again.
//!
//! A released record stays in its file until that is deleted or compacted, and start-up would find it there.
//! So the log and every checkpoint list the released ranges, and start-up carves them out last.

use std::ops::RangeInclusive;

use sennit_wire::{Index, Stream};

use super::Store;
use crate::format::item::Fact;

impl Store {
    /// The records between the trim and the tip that are here, ascending. No two ranges touch.
    pub fn held(&self, stream: Stream) -> impl Iterator<Item = RangeInclusive<Index>> {
        let log = self.log(stream);
        log.history.held().within(log.trim.index() + 1..=log.tip.index())
    }

    /// Makes a gap of these records, as far as they lie between the trim and the tip, and frees their
    /// space in the background. They stay gone after a crash once [`Self::durable`] reaches what
    /// [`Self::written`] now gives. This writes nothing if none of them is here.
    pub fn release(&mut self, stream: Stream, range: RangeInclusive<Index>) {
        let log = self.log(stream);
        let (first, last) = ((log.trim.index() + 1).max(*range.start()), log.tip.index().min(*range.end()));
        let is_damaged = log.damaged.iter().any(|piece| piece.first <= last && first <= piece.last);
        if first > last || !(is_damaged || log.history.held().overlaps(first..=last)) {
            return;
        }
        if stream.origin == self.identity.origin {
            self.prove_commits(stream);
        }
        self.writer.put_fact(&Fact::Release(stream, first, last));
        self.catalog.invalidate_live_bytes(stream, first..=last);
        let log = self.catalog.stream(stream);
        log.released.insert(first..=last);
        log.history.carve(first..=last);
        log.damaged.retain(|piece| piece.last < first || last < piece.first);
        log.cache.drop_through(last);
        (self.upkeep.due, self.checkpoints.is_occupied) = (true, true);
    }

    /// Undoes any release of records that are about to be added.
    pub(super) fn reclaim(&mut self, stream: Stream, range: RangeInclusive<Index>) {
        let released = &mut self.catalog.stream(stream).released;
        if released.overlaps(range.clone()) {
            released.remove(range.clone());
            self.writer.put_fact(&Fact::Reclaim(stream, *range.start(), *range.end()));
        }
    }
}
