//! Telling a link that is busy with one large message from a node that has stopped.
//!
//! Problem:  a record is acked only when all of it has arrived, and whatever follows it on the link waits too. On a slow
//!           link that takes longer than `failure_timeout`, though nothing has failed.
//! Signal:   the driver reports each [`PART_BYTES`] of an unfinished message. Once that message has taken an eighth of
//!           `failure_timeout`, its receiver tells the sender of each part. So fast links send nothing more.
//! Effect:   at both ends, the wait for the other counts from the last part.
//! Also:     a large message, even a client's, makes its node late for everyone. So a small record's delay is no
//!           sign of a slow node, if its head's link or its follower's was busy with one. That follower also gets twice
//!           the timeout.
//! Sender:   its heartbeats and acks to all other nodes queue too, and no part shows that. So it tells the controller as
//!           it sends a record larger than any that has been quick, and then gets twice the timeout.
//! Limits:   a link that moves less than a part in `failure_timeout` is as good as silent, and no wait is extended by
//!           more than [`MAX_TRANSFER_WAIT`]. But a lane's state may be of any size, so its limit counts from its last MiB.
//! See:      journal/186.

use std::collections::BTreeMap;
use std::time::Duration;

use sennit_wire::{NodeId, Time};

use crate::messages::{ConnectionId, PART_BYTES};
use crate::timeouts::{DELAY_FLOOR_WINDOW, DELAY_SAMPLE_PERIOD, MAX_TRANSFER_WAIT, SLOW_NODE_SLACK};

const SLOW_MESSAGE_FRACTION: u32 = 8;
const FULL_LINK_TIMEOUTS: u32 = 2;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Sender {
    Node(NodeId),
    Client(ConnectionId),
}

#[derive(Default)]
pub(crate) struct Transfers {
    /// For each sender whose message has partly arrived, when the first part did, and the last so far.
    unfinished: BTreeMap<Sender, (Time, Time)>,
    /// When a part last crossed this node's link, either way, of a message that took long enough to make others late.
    busy_at: Option<Time>,
    /// When a part of a slow message last arrived from each node, or at it.
    progressed: BTreeMap<NodeId, Time>,
    /// When a whole part of some lane's [state](crate::lane::log::CatchUpParts) last did.
    moved_state: BTreeMap<NodeId, Time>,
    /// What this node's last heartbeat said, and whether it has begun to send such a record in this round.
    pub is_sending_large_record: bool,
    has_new_large_record: bool,
}

impl Transfers {
    /// Whether a message of this size arrives in parts.
    pub fn is_large(bytes: usize) -> bool {
        bytes > PART_BYTES
    }

    /// Returns whether the message is slow, so that its sender should be told.
    pub fn handle_part(&mut self, now: Time, from: Sender, failure_timeout: Duration) -> bool {
        let took = now - self.unfinished.entry(from).and_modify(|it| it.1 = now).or_insert((now, now)).0;
        if took >= SLOW_NODE_SLACK {
            self.busy_at = Some(now);
        }
        took >= failure_timeout / SLOW_MESSAGE_FRACTION
    }

    pub fn handle_whole(&mut self, from: Sender) {
        self.unfinished.remove(&from);
    }

    /// A head has sent a record that is larger than any that has lately been quick.
    pub fn record_large_record(&mut self) {
        self.has_new_large_record = true;
    }

    /// Whether the controller has yet to be told of such a record.
    pub fn take_unannounced_record(&mut self) -> bool {
        std::mem::take(&mut self.has_new_large_record) && !self.is_sending_large_record
    }

    /// A record that was slow counts for a failure timeout more, since the complaints that it caused are on their way.
    pub fn update_sending(&mut self, now: Time, is_sending: bool, failure_timeout: Duration) {
        self.is_sending_large_record =
            is_sending || (self.is_sending_large_record && self.is_any_under_way(now, failure_timeout));
    }

    /// How long a node may be silent, if the link to it may be full.
    pub fn timeout(failure_timeout: Duration, is_link_full: bool) -> Duration {
        if is_link_full { FULL_LINK_TIMEOUTS * failure_timeout } else { failure_timeout }
    }

    /// How long a follower may be silent. While another is slowly getting a large record, its own parts wait their turn.
    pub fn max_silence(&self, now: Time, failure_timeout: Duration) -> Duration {
        Self::timeout(
            failure_timeout,
            self.is_sending_large_record && self.is_any_under_way(now, failure_timeout),
        )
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
    pub fn was_link_busy(&self, now: Time, since: Time) -> bool {
        self.busy_at.is_some_and(|at| at > since) || self.is_between_parts(now)
    }

    /// Whether a record that is acked now may have waited for one.
    pub fn is_link_busy(&self, now: Time) -> bool {
        self.busy_at.is_some_and(|at| now - at < DELAY_SAMPLE_PERIOD) || self.is_between_parts(now)
    }

    /// Whether another node's message is still arriving, slowly. A client's does not count, or a slow client could
    /// hide a sick node.
    fn is_between_parts(&self, now: Time) -> bool {
        let mut from_nodes = self.unfinished.iter().take_while(|(from, _)| matches!(from, Sender::Node(_)));
        from_nodes
            .any(|(_, (first, last))| now - *first >= SLOW_NODE_SLACK && now - *last < DELAY_FLOOR_WINDOW)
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
