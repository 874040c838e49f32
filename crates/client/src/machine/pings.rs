//! When to ping each node: a second after the last request that it is known to have heard.
//!
//! A node takes a client that is silent for 1.5 s to be dead (promise 7), and any request ends that silence. A receipt shows
//! that its request arrived, and brings a recent stamp as a pong would. So a busy client seldom pings. See journal/721.

use std::time::Duration;

use sennit_wire::{Request, Time};

pub const PING_EVERY: Duration = Duration::from_secs(1);

/// A node judges a ping's delay against the last one's, so the two clocks must have had little time to drift.
const LONGEST_GAP: Duration = Duration::from_secs(5);

/// A ping goes this early if the client is awake for another, so that they share a wake-up.
const SLACK: Duration = Duration::from_millis(250);

/// The pings of one connection.
pub struct Pinger {
    opened_at: Time,
    due_at: Time,
    /// No receipt puts the next ping off beyond this.
    latest_at: Time,
}

impl Pinger {
    /// Its first ping goes with the client's next, if that is within a second.
    pub fn new(now: Time) -> Self {
        Self { opened_at: now, due_at: now, latest_at: now + LONGEST_GAP }
    }

    pub fn due_at(&self) -> Time {
        self.due_at
    }

    /// The node has answered a request that was sent at this time.
    pub fn postpone(&mut self, sent: Time) {
        self.due_at = self.due_at.max(sent + PING_EVERY).min(self.latest_at);
    }

    /// The node says that it has heard nothing. The connection will be given up unless a pong comes, so no receipt will do.
    pub fn insist(&mut self, now: Time) {
        (self.due_at, self.latest_at) = (now, now);
    }

    pub fn poll(&mut self, now: Time) -> Option<Request> {
        if self.due_at > now + SLACK {
            return None;
        }
        (self.due_at, self.latest_at) = (now + PING_EVERY, now + LONGEST_GAP);
        Some(Request::Ping { sent_nanos: now.0.saturating_sub(self.opened_at.0) })
    }
}
