//! Checking that the region still has the history that this client has seen.
//!
//! A region that is restored from a backup forms a new controller. So whenever the routes come from
//! another controller epoch, the client sends no append and opens no reader until a replica has confirmed
//! the newest record that it had seen, in each lane: disks of different moments lose more of one lane than of another.
//! That takes one round trip. It does the same when a node tells of an overrule, which forks one lane.
//!
//! A guard's bookmark from another controller epoch is confirmed in the same way, and holds up only conditional
//! appends. A stamp of a lost history may lie above entries of the new one, which the guard would then pass over.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use sennit_wire::{
    Anchor, Epoch, Generation, Lane, Origin, Outage, PerOrigin, Position, Stamp, Stream, Time,
};

use super::ids::{CallId, Mailbox};

/// Names an origin in a verification that need wait for none of its entries.
pub(super) fn lowest_stamp(origin: Origin) -> Stamp {
    Stamp::new(Epoch(0), 0, Lane(0), origin)
}

/// Asks whether the region's history has diverged from an anchor's.
///
/// A replica cannot judge an anchor that is newer than all it has, since it may itself be out of date.
/// So for a local anchor the lane's head is asked for its end too, which is never out of date.
#[derive(Clone, Copy)]
pub(super) enum VerifyCall {
    /// The anchor is on a local lane that the client has yet to hear of, or that the region's history lacks.
    FindingLane {
        stamp: Stamp,
        place: Stamp,
        anchor: Anchor,
        epoch_lane: CallId,
    },
    Asking {
        anchor: Anchor,
        replica: CallId,
        head: Option<CallId>,
    },
}

#[derive(Default)]
pub struct HistoryCheck {
    /// The newest local stamp that has an anchor, and that anchor.
    pub(super) newest: (Stamp, Anchor),
    /// The furthest record that a node has shown it in each lane, with a stamp from that.
    pub(super) lanes: BTreeMap<Lane, (Stamp, Position)>,
    /// Of those anchors, for as long as they are not verified.
    pub(super) checks: Vec<CheckState>,
    /// For each other origin, the newest epoch that has an anchor, and that anchor.
    pub(super) remote: PerOrigin<(Epoch, Anchor)>,
    /// The furthest record that a node has shown it in each remote stream. A node that takes on another history closes its
    /// connections, or sends routes or an overrule, and each of those empties this.
    pub(super) copies: FxHashMap<Stream, Position>,
    /// The places and anchors of guards' bookmarks that have been asked about under this controller epoch.
    pub(super) guards: BTreeMap<(Stamp, Anchor), CheckState>,
    /// Those that have yet to be.
    pub(super) unasked: Vec<(Stamp, Anchor)>,
    /// The generation with which each lane was last overruled.
    pub(super) overrules: BTreeMap<Lane, Generation>,
    /// When the client heard of the region's newest numbering of offsets.
    pub(super) renumbered_at: Option<Time>,
}

#[derive(Clone, Copy)]
pub(super) enum CheckState {
    Verified,
    Verifying(Mailbox, VerifyCall),
    RolledBack,
}

impl HistoryCheck {
    #[inline]
    pub fn see(&mut self, stamp: Stamp, anchor: Anchor) {
        if stamp > self.newest.0 && anchor.position.index > 0 && self.is_verified() {
            self.newest = (stamp, anchor);
        }
    }

    /// The anchor's record has closed this epoch of another origin.
    pub fn see_remote(&mut self, origin: Origin, closed: Epoch, anchor: Anchor) {
        if closed >= self.remote[origin].0 && anchor.position.index > 0 {
            self.remote[origin] = (closed, anchor);
        }
        let furthest = self.copies.entry(Stream { lane: anchor.lane, origin }).or_default();
        *furthest = anchor.position.max(*furthest);
    }

    /// Whether the region's copy has a remote record, by what its nodes have shown. Records of one block are of one history.
    pub fn has_seen_copy(&self, origin: Origin, Anchor { lane, position }: Anchor) -> bool {
        self.copies.get(&Stream { lane, origin }).is_some_and(|furthest| {
            furthest.generation.block() == position.generation.block() && position <= *furthest
        })
    }

    /// Whether a local record's lane has been overruled since it was written, and so may have lost it.
    pub fn is_overruled_since(&self, Anchor { lane, position }: Anchor) -> bool {
        self.overrules.get(&lane).is_some_and(|generation| position.generation < *generation)
    }

    pub fn is_verified(&self) -> bool {
        self.checks.is_empty()
    }

    pub fn outage(&self) -> Option<Outage> {
        self.checks.iter().any(|it| matches!(it, CheckState::RolledBack)).then_some(Outage::RolledBack)
    }
}
