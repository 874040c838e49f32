//! Deleting a surplus copy, which is the only step in this module that could lose a record.
//!
//! ```text
//! releaser: stops vouching for the range ──VouchRequest──▶ each other holder
//!           deletes it, if each record ◀─────Vouch──────── names the parts that it has on disk,
//!           has `replicas` vouchers                        unless it is releasing some of them
//! ```
//!
//! The records need not all have the same vouchers. A node releases whole extents, and other nodes' ranges end anywhere.
//!
//! H2: `replicas` copies remain, however many nodes release at once. Of those that succeed, take the one
//! that began last. Its vouchers had not begun when they answered, so they are not among them.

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

    /// Whether a node that holds the range may say so.
    pub fn may_vouch(&self, now: Time, request: &VouchRequest) -> bool {
        self.pending(now).is_none_or(|own| {
            own.stream != request.stream || own.last < request.first || request.last < own.first
        })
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
