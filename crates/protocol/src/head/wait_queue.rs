//! Where appends wait until they can be written.

use std::collections::VecDeque;
use std::time::Duration;

use sennit_wire::{Response, Sequence, Stamp, Time};

use super::PendingAppend;
use crate::context::NodeContext;
use crate::{ConnectionId, Shares};

/// How long an append may wait. Then it is dropped, so that a dead client's cannot appear late.
pub(super) const PATIENCE: Duration = Duration::from_secs(1);

/// After waiting this long for room, an append's client is asked to send less. So a queue that lasts
/// moves to the clients that cause it, and the others pass.
const CROWDED_WAIT: Duration = Duration::from_millis(5);

/// How far back the wait queue looks to tell which kind of append is crowding it.
const CONGESTION_MEMORY_BYTES: i64 = 1 << 20;

/// Both are [shared](Shares) among principals.
const MAX_WAITING: usize = 1 << 15;
const MAX_WAITING_BYTES: usize = 32 << 20;

/// So that one connection cannot take the whole wait queue.
const MAX_WAITING_BYTES_EACH: usize = 4 << 20;

/// What an append is waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum BlockedOn {
    /// For records to commit.
    Room,
    /// For other atomic appends to finish.
    Agreement,
    /// For an earlier batch, or for another lane's clock. This is rare.
    Clock,
    /// For a silent lane to come back, or for this lane's keys to be fetched. Thousands may wait for
    /// this, so they are left in peace until it happens.
    Lane,
}

impl BlockedOn {
    pub const ALL: [Self; 4] = [Self::Clock, Self::Lane, Self::Agreement, Self::Room];

    /// Whether those with this need are served in order, as space frees.
    fn is_for_space(self) -> bool {
        matches!(self, Self::Room | Self::Agreement)
    }
}

#[derive(Debug)]
pub(super) struct QueuedAppend {
    pub pending: PendingAppend,
    /// The lane that its `after` names has denied that stamp.
    pub is_stamp_unknown: bool,
}

#[derive(Debug, Default)]
pub(super) struct WaitQueue {
    /// One for each need.
    queues: [VecDeque<QueuedAppend>; 4],
    counts: Shares,
    bytes: Shares,
    bytes_each: Shares<ConnectionId>,
    /// Of those that lately waited for room, how many more bytes were batches than atomic appends.
    batch_lead_bytes: i64,
    /// When an append that had waited long for room was last taken.
    crowded_at: Option<Time>,
    /// For each need, whether something has happened that may meet it.
    woken: [bool; 4],
}

impl WaitQueue {
    pub fn wake(&mut self, blocked_on: BlockedOn) {
        self.woken[blocked_on as usize] = true;
    }

    pub fn handle_stamp_unknown(&mut self, stamp: Stamp) {
        for QueuedAppend { pending, is_stamp_unknown } in &mut self.queues[BlockedOn::Clock as usize] {
            *is_stamp_unknown |= pending.append.after == stamp;
        }
    }

    pub fn has_blocked_on(&self, blocked_on: BlockedOn) -> bool {
        !self.queues[blocked_on as usize].is_empty()
    }

    /// Whether the lane has lately been offered more than it can commit.
    pub fn is_crowded(&self, now: Time) -> bool {
        self.has_blocked_on(BlockedOn::Room) || self.crowded_at.is_some_and(|at| now - at < PATIENCE)
    }

    /// Whether the client of an append that has just been taken should be asked to send fewer like it.
    /// Atomic appends take three times as long as batches, so they would lose every contest for room.
    pub fn should_signal_congestion(
        &mut self,
        now: Time,
        blocked_on: BlockedOn,
        pending: &PendingAppend,
    ) -> bool {
        if !blocked_on.is_for_space() || now - pending.arrived < CROWDED_WAIT {
            return false;
        }
        let (is_batch, weight) = (pending.append.id.sequence == Sequence::Batches, pending.bytes() as i64);
        if blocked_on == BlockedOn::Room {
            self.crowded_at = Some(now);
            let lead = self.batch_lead_bytes + if is_batch { weight } else { -weight };
            self.batch_lead_bytes = lead.clamp(0, CONGESTION_MEMORY_BYTES);
        }
        is_batch || blocked_on == BlockedOn::Agreement || self.batch_lead_bytes == 0
    }

    /// Lets a newcomer in, or tells it to try again.
    pub fn admit(&mut self, ctx: &mut NodeContext, blocked_on: BlockedOn, pending: PendingAppend) {
        let own = self.bytes_each.held(pending.from);
        // Those that wait for another lane leave half of the wait queue to this one's.
        let weight = if blocked_on == BlockedOn::Lane { 2 } else { 1 };
        let is_full = !self.counts.admits(pending.principal, MAX_WAITING / weight)
            || !self.bytes.admits(pending.principal, MAX_WAITING_BYTES / weight);
        if is_full || own * weight >= MAX_WAITING_BYTES_EACH {
            reached!("a head had no room for an append");
            return ctx.respond(pending.from, Response::Retry { lane: pending.append.lane });
        }
        self.put(blocked_on, QueuedAppend { pending, is_stamp_unknown: false });
    }

    pub fn put(&mut self, blocked_on: BlockedOn, waiting: QueuedAppend) {
        let PendingAppend { from, principal, .. } = waiting.pending;
        self.counts.add(principal, 1);
        self.bytes.add(principal, waiting.pending.bytes());
        self.bytes_each.add(from, waiting.pending.bytes());
        // Each queue is in order of arrival, which keeps a writer's batches in order.
        let queue = &mut self.queues[blocked_on as usize];
        let arrived = waiting.pending.arrived;
        if queue.back().is_none_or(|last| last.pending.arrived <= arrived) || !blocked_on.is_for_space() {
            queue.push_back(waiting);
        } else {
            queue.insert(queue.partition_point(|other| other.pending.arrived <= arrived), waiting);
        }
    }

    /// How many are worth trying again.
    pub fn begin_turn(&mut self, blocked_on: BlockedOn) -> usize {
        if !blocked_on.is_for_space() && !std::mem::take(&mut self.woken[blocked_on as usize]) {
            0
        } else {
            self.queues[blocked_on as usize].len()
        }
    }

    /// The first in a queue, if the way is open. If it is not, the turn is kept for later.
    pub fn take(&mut self, blocked_on: BlockedOn, is_open: bool) -> Option<QueuedAppend> {
        self.woken[blocked_on as usize] |= !is_open;
        let waiting = self.queues[blocked_on as usize].pop_front_if(|_| is_open)?;
        let PendingAppend { from, principal, .. } = waiting.pending;
        self.counts.remove(principal, 1);
        self.bytes.remove(principal, waiting.pending.bytes());
        self.bytes_each.remove(from, waiting.pending.bytes());
        Some(waiting)
    }

    pub fn take_overdue(&mut self, now: Time) -> Option<QueuedAppend> {
        let is_overdue = |first: &QueuedAppend| now - first.pending.arrived >= PATIENCE;
        let mut reasons = BlockedOn::ALL.into_iter();
        let blocked_on =
            reasons.find(|blocked_on| self.queues[*blocked_on as usize].front().is_some_and(is_overdue))?;
        self.take(blocked_on, true)
    }
}
