//! Telling a link that is busy with one large message from a node that has stopped.
//!
//! Problem:  a record is acked only when all of it has arrived, and whatever follows it on the link waits too. On a slow
//!           link that takes longer than `failure_timeout`, though nothing has failed.
//! Signal:   the driver reports each [`PART_BYTES`] of an unfinished message. Once that message has taken an eighth of
//!           `failure_timeout`, its receiver tells the sender of each part. So fast links send nothing more.
//! Effect:   at both ends, the wait for the other counts from the last part.
//! Limits:   a link that moves less than a part in `failure_timeout` is as good as silent, and no wait is extended by
//!           more than [`MAX_TRANSFER_WAIT`].
//! See:      journal/186.

use std::collections::BTreeMap;
use std::time::Duration;

use sennit_wire::{NodeId, Time};

use crate::messages::PART_BYTES;
use crate::timeouts::MAX_TRANSFER_WAIT;

const SLOW_MESSAGE_FRACTION: u32 = 8;

#[derive(Default)]
pub(crate) struct Transfers {
    /// For each node whose message has partly arrived, when the first part did.
    unfinished: BTreeMap<NodeId, Time>,
    /// When a part of a slow message last arrived from each node, or at it.
    progressed: BTreeMap<NodeId, Time>,
}

impl Transfers {
    /// Whether a message of this size arrives in parts.
    pub fn is_large(bytes: usize) -> bool {
        bytes > PART_BYTES
    }

    /// Returns whether the message is slow, so that its sender should be told.
    pub fn handle_part(&mut self, now: Time, from: NodeId, failure_timeout: Duration) -> bool {
        let began = *self.unfinished.entry(from).or_insert(now);
        let is_slow = now - began >= failure_timeout / SLOW_MESSAGE_FRACTION;
        if is_slow {
            self.record_progress(now, from);
        }
        is_slow
    }

    pub fn handle_whole(&mut self, from: NodeId) {
        self.unfinished.remove(&from);
    }

    pub fn record_progress(&mut self, now: Time, node: NodeId) {
        self.progressed.insert(node, now);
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
