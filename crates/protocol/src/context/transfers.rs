//! Telling a link that is busy with one large message from a node that has stopped.
//!
//! Problem:  a record is acked only when all of it has arrived, and whatever follows it on the link waits too. On a slow
//!           link that takes longer than `failure_timeout`, though nothing has failed.
//! Signal:   the driver reports each [`PART_BYTES`] of an unfinished message. Once that message has taken an eighth of
//!           `failure_timeout`, its receiver tells the sender of each part. So fast links send nothing more.
//! Effect:   at both ends, the wait for the other counts from the last part.
//! Also:     a large message, even a client's, makes its node late for everyone. So a small record's delay is no
//!           sign of a slow node, if its head's link or its follower's was busy with one.
//! Limits:   a link that moves less than a part in `failure_timeout` is as good as silent, and no wait is extended by
//!           more than [`MAX_TRANSFER_WAIT`]. But a lane's state may be of any size, so its limit counts from its last MiB.
//! See:      journal/186.

use std::collections::BTreeMap;
use std::time::Duration;

use sennit_wire::{NodeId, Time};

use crate::messages::{ConnectionId, PART_BYTES};
use crate::timeouts::{DELAY_SAMPLE_PERIOD, MAX_TRANSFER_WAIT, SLOW_NODE_SLACK};

const SLOW_MESSAGE_FRACTION: u32 = 8;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Sender {
    Node(NodeId),
    Client(ConnectionId),
}

#[derive(Default)]
pub(crate) struct Transfers {
    /// For each sender whose message has partly arrived, when the first part did.
    unfinished: BTreeMap<Sender, Time>,
    /// When a part last crossed this node's link, either way, of a message that took long enough to make others late.
    busy_at: Option<Time>,
    /// When a part of a slow message last arrived from each node, or at it.
    progressed: BTreeMap<NodeId, Time>,
    /// When a whole part of some lane's [state](crate::log::CatchUpParts) last did.
    moved_state: BTreeMap<NodeId, Time>,
}

impl Transfers {
    /// Whether a message of this size arrives in parts.
    pub fn is_large(bytes: usize) -> bool {
        bytes > PART_BYTES
    }

    /// Returns whether the message is slow, so that its sender should be told.
    pub fn handle_part(&mut self, now: Time, from: Sender, failure_timeout: Duration) -> bool {
        let took = now - *self.unfinished.entry(from).or_insert(now);
        if took >= SLOW_NODE_SLACK {
            self.busy_at = Some(now);
        }
        took >= failure_timeout / SLOW_MESSAGE_FRACTION
    }

    pub fn handle_whole(&mut self, from: Sender) {
        self.unfinished.remove(&from);
    }

    pub fn record_progress(&mut self, now: Time, node: NodeId) {
        self.progressed.insert(node, now);
        self.busy_at = Some(now);
    }

    pub fn record_state_part(&mut self, now: Time, node: NodeId) {
        self.moved_state.insert(node, now);
        self.record_progress(now, node);
    }

    /// When a part of some lane's state last went to the node or came from it, unless that was before `since`.
    pub fn last_state_part(&self, node: NodeId, since: Time) -> Time {
        self.moved_state.get(&node).map_or(since, |at| since.max(*at))
    }

    /// Whether a record that was sent to the node at this time may have waited behind parts of other lanes' states.
    pub fn has_moved_state(&self, node: NodeId, since: Time) -> bool {
        // The last parts are still queued when they are counted.
        self.moved_state.get(&node).is_some_and(|at| *at + MAX_TRANSFER_WAIT > since)
    }

    /// The same as [`Self::silent_since`], for a part of a state, which waits behind those of all other lanes.
    pub fn stalled_since(&self, node: NodeId, since: Time) -> Time {
        self.silent_since(node, self.last_state_part(node, since))
    }

    /// Whether such a message has been using this node's link since then.
    pub fn was_link_busy(&self, since: Time) -> bool {
        self.busy_at.is_some_and(|at| at > since)
    }

    /// Whether a record that is acked now may have waited for one.
    pub fn is_link_busy(&self, now: Time) -> bool {
        self.busy_at.is_some_and(|at| now - at < DELAY_SAMPLE_PERIOD)
    }

    /// When a wait for the node that began at `since` should count from.
    pub fn silent_since(&self, node: NodeId, since: Time) -> Time {
        self.progressed.get(&node).map_or(since, |at| (*at).clamp(since, since + MAX_TRANSFER_WAIT))
    }

    /// Whether any slow message has made progress within this time.
    pub fn is_any_under_way(&self, now: Time, within: Duration) -> bool {
        self.progressed.values().any(|at| now - *at < within)
    }
}
