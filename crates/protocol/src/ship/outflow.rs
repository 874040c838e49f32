//! The sending end of a session: one node's credit, and the message that gathers the records of all its feeds.

use sennit_wire::Time;

use crate::context::NodeContext;
use crate::flow::TokenBucket;
use crate::messages::{Grant, SessionKey, ShippingMessage, Tally};

/// Larger ones would need sizes of memory that the node has no other use for, and fresh pages are slow.
pub(super) const MESSAGE_BYTES: u64 = 60 << 10;

/// A small window is sent as this many messages, so that the receiver can time them.
const MESSAGES_IN_WINDOW: u64 = 4;

#[derive(Default)]
pub(super) struct Outflow {
    grant: Grant,
    /// Bytes since the session began.
    sent: u64,
    /// Holds the backlog to the rate that the receiver has granted.
    bucket: TokenBucket,
    pub heard: Time,
    /// How many feeds it has, and roughly how much they have yet to send.
    pub feeds: u64,
    pub backlog_bytes: u64,
    /// A new session waits for its feeds' first reads, or the quickest would take all of its first window.
    pub is_gathering: bool,
    items: Vec<ShippingMessage>,
    item_bytes: u64,
    paced_bytes: u64,
    /// The receiver may be waiting for bytes that were lost, and only a tally gives it their credit back.
    owes_tally: bool,
}

impl Outflow {
    pub fn handle_grant(&mut self, now: Time, grant: Grant) {
        if grant.session != self.grant.session {
            self.sent = grant.received;
        } else if grant.allowed < self.grant.allowed {
            return;
        }
        self.sent = self.sent.max(grant.received);
        self.owes_tally |= grant.received == self.grant.received && grant.received < self.sent;
        (self.grant, self.heard) = (grant, now);
    }

    pub fn has_credit(&self) -> bool {
        self.sent < self.grant.allowed
    }

    pub fn is_new(&self) -> bool {
        self.sent == 0
    }

    pub fn window_bytes(&self) -> u64 {
        self.grant.allowed.saturating_sub(self.grant.received)
    }

    /// One feed's equal share of the window.
    pub fn share_bytes(&self) -> u64 {
        self.window_bytes() / self.feeds.max(1)
    }

    /// Whether the granted rate lets a backlog go now. If it will later, the server wakes then.
    pub fn may_send_backlog(&mut self, ctx: &mut NodeContext) -> bool {
        let bytes_per_s = self.grant.backlog_bytes_per_s;
        bytes_per_s > 0 && ctx.flow.scheduler.has_come(ctx.now, self.bucket.ready_at(ctx.now, bytes_per_s))
    }

    /// A millisecond's worth at the granted rate.
    pub fn quantum_bytes(&self) -> u64 {
        self.grant.backlog_bytes_per_s / 1000
    }

    pub fn record_paced(&mut self, bytes: u64) {
        self.bucket.spend(bytes);
        self.paced_bytes += bytes;
    }

    /// Adds an item that uses so much credit.
    pub fn push(&mut self, ctx: &mut NodeContext, key: SessionKey, item: ShippingMessage, bytes: u64) {
        assert!(bytes == 0 || self.has_credit(), "B2: records went to {} without credit", key.node);
        let max_bytes = MESSAGE_BYTES.min(self.window_bytes() / MESSAGES_IN_WINDOW);
        if self.item_bytes > 0 && self.item_bytes + bytes > max_bytes {
            self.flush(ctx, key);
        }
        self.items.push(item);
        (self.sent, self.item_bytes) = (self.sent.saturating_add(bytes), self.item_bytes + bytes);
    }

    pub fn flush(&mut self, ctx: &mut NodeContext, key: SessionKey) {
        if self.items.is_empty() && !self.owes_tally {
            return;
        }
        self.items.push(ShippingMessage::Tally(Tally {
            is_backfill: key.is_backfill,
            session: self.grant.session,
            sent: self.sent,
            paced_bytes: self.paced_bytes,
            backlog_bytes: self.backlog_bytes,
            is_blocked: !self.has_credit(),
        }));
        (self.item_bytes, self.paced_bytes, self.owes_tally) = (0, 0, false);
        let relays = ctx.known.regions.paths.relays_back(key.node);
        ctx.send_batch(key.node, relays, std::mem::take(&mut self.items));
    }
}
