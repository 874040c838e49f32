//! Deleting a surplus copy, which is the only step in this module that could lose a record.
//!
//! ```text
//! releaser: stops vouching for the range ──VouchRequest──▶ each other holder
//!           deletes it, if each record ◀─────Vouch──────── names the parts that it has read from its disk,
//!           has `replicas` vouchers                        but for those that it is releasing
//! ```
//!
//! The records need not all have the same vouchers. A node releases whole extents, and other nodes' ranges end anywhere.
//!
//! H2: `replicas` copies of a record remain, however many nodes release it at once. Of those that succeed, take
//! the one that began last. Its vouchers had not begun when they answered, so they are not among them.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use sennit_wire::{Index, NodeId, Time};

use crate::messages::{Vouch, VouchRequest};
use crate::timeouts::VOUCH_TIMEOUT;

/// One node's releases, of which there is one at a time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Releaser {
    pending: Option<PendingRelease>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct PendingRelease {
    request: VouchRequest,
    deadline: Time,
    vouched: BTreeMap<NodeId, Vec<(Index, Index)>>,
}

impl VouchRequest {
    pub fn indexes(&self) -> RangeInclusive<Index> {
        self.first..=self.last
    }

    /// Those that need vouchers.
    pub fn unseen(&self) -> RangeInclusive<Index> {
        self.first.max(self.seen.saturating_add(1))..=self.last
    }
}

impl Releaser {
    /// The release that may yet succeed.
    pub fn pending(&self, now: Time) -> Option<&VouchRequest> {
        self.pending.as_ref().filter(|pending| now < pending.deadline).map(|pending| &pending.request)
    }

    /// Gives up any earlier release.
    pub fn begin(&mut self, now: Time, request: VouchRequest) {
        self.pending =
            Some(PendingRelease { request, deadline: now + VOUCH_TIMEOUT, vouched: BTreeMap::new() });
    }

    /// The parts of the request that this node is not releasing, and so may vouch for. Some may be empty.
    ///
    /// To refuse a whole request that overlaps its own would have two nodes wait for each other for ever.
    pub fn vouchable(&self, now: Time, request: &VouchRequest) -> Vec<RangeInclusive<Index>> {
        match self.pending(now).filter(|own| own.stream == request.stream) {
            None => vec![request.indexes()],
            Some(own) => vec![
                request.first..=request.last.min(own.first - 1),
                request.first.max(own.last + 1)..=request.last,
            ],
        }
    }

    /// Returns the range once it may be deleted.
    pub fn handle_vouch(
        &mut self,
        now: Time,
        from: NodeId,
        vouch: Vouch,
        replicas: u8,
    ) -> Option<VouchRequest> {
        let pending = self.pending.as_mut().filter(|it| it.request.id == vouch.id && now < it.deadline)?;
        pending.vouched.insert(from, vouch.parts);
        self.pending.take_if(|it| it.fewest_vouchers() >= replicas.into()).map(|it| it.request)
    }
}

impl PendingRelease {
    /// Of any one record. Their number can fall only where some part ends.
    fn fewest_vouchers(&self) -> usize {
        let vouchers = |index: Index| {
            let has_it = |&(first, last): &(Index, Index)| first <= index && index <= last;
            self.vouched.values().filter(|parts| parts.iter().any(has_it)).count()
        };
        let after_ends = self.vouched.values().flatten().map(|(_, last)| last.saturating_add(1));
        let first = self.request.first.max(self.request.seen + 1);
        let later = after_ends.filter(|index| (first..=self.request.last).contains(index));
        later.map(vouchers).fold(vouchers(first), usize::min)
    }
}

#[cfg(test)]
mod tests {
    use sennit_wire::{Generation, Lane, Origin, Stream};

    use super::*;

    /// BUG-294. Two more nodes have every record, so each of these needs the other for what it is not releasing.
    #[test]
    fn nodes_whose_releases_overlap_still_vouch_for_the_rest() {
        let (now, stream) = (Time(0), Stream { lane: Lane(0), origin: Origin(0) });
        let request =
            |first, last| VouchRequest { id: first, stream, first, last, seen: 0, verified: Generation(0) };
        for (own, other, rest) in
            [(request(1, 11), request(4, 82), 12..=82), (request(4, 82), request(1, 11), 1..=3)]
        {
            let mut releaser = Releaser::default();
            releaser.begin(now, own);
            assert!(releaser.vouchable(now, &other).into_iter().flatten().eq(rest));
        }
    }
}
