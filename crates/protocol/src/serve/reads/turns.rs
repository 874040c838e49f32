//! When each connection is next sent pages.
//!
//! A write to a socket costs as much as copying some 30 KB, so hundreds of tails that were each written to
//! in every round would take the node. All of a connection's pages go in one *turn*, and so in one write.
//! A turn comes at once while the node's budget of them lasts. Beyond that it comes when a full write has
//! gathered or the last was [`MAX_LINGER`] ago, like Kafka's `fetch.min.bytes` and `fetch.max.wait.ms`.
//! See journal/96.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use rustc_hash::FxHashMap;
use sennit_wire::{Stream, Time};

use crate::messages::ConnectionId;
use crate::timeouts::{MAX_LINGER, READ_TURN_INTERVAL};

const BURST_TURNS: u32 = 64;

const FULL_WRITE_BYTES: u64 = 128 << 10;

#[derive(Default)]
pub(super) struct Turns {
    connections: FxHashMap<ConnectionId, ConnectionTurn>,
    /// The connections that have reads ready, longest waiting first, and when each stops lingering.
    queue: VecDeque<(ConnectionId, Time)>,
    /// No connection in the queue stops lingering before this.
    next_deadline: Time,
    /// When the bucket will be full again.
    full_at: Time,
}

#[derive(Default)]
struct ConnectionTurn {
    /// Reads that may have a page, by stream and cursor.
    ready: BTreeSet<(Stream, u64)>,
    /// When the first of them became ready.
    queued: Time,
    last_turn: Time,
    /// When a full write will have gathered, at the rate of the last turn.
    lingers_until: Time,
}

pub(super) struct Turn {
    pub connection: ConnectionId,
    pub reads: BTreeSet<(Stream, u64)>,
    pub lingered: Duration,
}

impl Turns {
    pub fn add(&mut self, now: Time, id: ConnectionId, stream: Stream, cursor: u64) {
        let connection = self.connections.entry(id).or_default();
        if connection.ready.is_empty() {
            connection.queued = now;
            self.queue.push_back((id, connection.lingers_until));
            self.next_deadline = self.next_deadline.min(connection.lingers_until);
        }
        connection.ready.insert((stream, cursor));
    }

    pub fn disconnect(&mut self, id: ConnectionId) {
        if self.connections.remove(&id).is_some_and(|connection| !connection.ready.is_empty()) {
            self.queue.retain(|(queued, _)| *queued != id);
        }
    }

    /// Takes the turns that have come. A connection has one at most, so none can hold up the round.
    pub fn take_due(&mut self, now: Time) -> Vec<Turn> {
        let mut due = Vec::new();
        if self.next_deadline <= now {
            self.next_deadline = Time::NEVER;
            self.queue.retain(|&(id, deadline)| {
                match deadline <= now {
                    true => due.push(id),
                    false => self.next_deadline = self.next_deadline.min(deadline),
                }
                deadline > now
            });
        }
        while self.has_token(now)
            && let Some((id, _)) = self.queue.pop_front()
        {
            self.full_at = self.full_at.max(now) + READ_TURN_INTERVAL;
            due.push(id);
        }
        if !self.queue.is_empty() {
            reached!("a reader lingered for its turn");
        }
        let turn = |id| {
            let connection = self.connections.get_mut(&id).expect("a queued connection is known");
            Turn {
                connection: id,
                reads: std::mem::take(&mut connection.ready),
                lingered: now - connection.queued,
            }
        };
        due.into_iter().map(turn).collect()
    }

    /// Notes a turn in which something was sent.
    pub fn record(&mut self, now: Time, id: ConnectionId, bytes: u64) {
        let connection = self.connections.get_mut(&id).expect("it has just had a turn");
        let elapsed = MAX_LINGER.min(now - std::mem::replace(&mut connection.last_turn, now));
        let until_full = elapsed.mul_f64(FULL_WRITE_BYTES as f64 / bytes.max(1) as f64).min(MAX_LINGER);
        connection.lingers_until = now + until_full;
    }

    /// How many connections wait for a turn.
    pub fn waiting(&self) -> usize {
        self.queue.len()
    }

    fn has_token(&self, now: Time) -> bool {
        self.full_at < now + BURST_TURNS * READ_TURN_INTERVAL
    }

    /// A token alone is not worth waking for until several have gathered.
    pub fn wake_at(&self, now: Time) -> Time {
        match self.queue.is_empty() {
            true => Time::NEVER,
            false if self.has_token(now) => now,
            false => self.next_deadline.min(now + 4 * READ_TURN_INTERVAL),
        }
    }
}
