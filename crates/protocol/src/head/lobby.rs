//! Where appends wait until they can be written.

use std::collections::VecDeque;
use std::time::Duration;

use sennit_wire::{Response, Sequence, Stamp, Time};

use super::Submission;
use crate::host::Host;
use crate::{ConnectionId, Shares};

/// How long an append may wait. Then it is dropped, so that a dead client's cannot appear late.
pub(super) const PATIENCE: Duration = Duration::from_secs(1);

/// After waiting this long for room, an append's client is asked to send less. So a queue that lasts
/// moves to the clients that cause it, and the others pass.
const CROWDED_WAIT: Duration = Duration::from_millis(5);

/// How far back the lobby looks to tell which kind of append is crowding it.
const CROWD_MEMORY_BYTES: i64 = 1 << 20;

/// Both are [shared](Shares) among principals.
const MAX_WAITING: usize = 1 << 15;
const MAX_WAITING_BYTES: usize = 32 << 20;

/// So that one connection cannot take the whole lobby.
const MAX_WAITING_BYTES_EACH: usize = 4 << 20;

/// What an append is waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Need {
    /// For records to commit.
    Room,
    /// For other atomic appends to finish.
    Agreement,
    /// For an earlier batch, or for another lane's clock. This is rare.
    News,
    /// For a silent lane to come back, or for this lane's keys to be fetched. Thousands may wait for
    /// this, so they are left in peace until it happens.
    Lane,
}

impl Need {
    pub const ALL: [Self; 4] = [Self::News, Self::Lane, Self::Agreement, Self::Room];

    /// Whether those with this need are served in order, as space frees.
    fn is_for_space(self) -> bool {
        matches!(self, Self::Room | Self::Agreement)
    }
}

#[derive(Debug)]
pub(super) struct Waiting {
    pub submission: Submission,
    /// The lane that its `after` names has denied that stamp.
    pub disowned: bool,
}

#[derive(Debug, Default)]
pub(super) struct Lobby {
    /// One for each need.
    queues: [VecDeque<Waiting>; 4],
    counts: Shares,
    bytes: Shares,
    bytes_each: Shares<ConnectionId>,
    /// Of those that lately waited for room, how many more bytes were batches than atomic appends.
    batch_lead_bytes: i64,
    /// When an append that had waited long for room was last taken.
    crowded_at: Option<Time>,
    /// For each need, whether something has happened that may meet it.
    stirred: [bool; 4],
}

impl Lobby {
    pub fn stir(&mut self, need: Need) {
        self.stirred[need as usize] = true;
    }

    pub fn hear_denial(&mut self, stamp: Stamp) {
        for Waiting { submission, disowned } in &mut self.queues[Need::News as usize] {
            *disowned |= submission.append.after == stamp;
        }
    }

    pub fn is_anyone_waiting_for(&self, need: Need) -> bool {
        !self.queues[need as usize].is_empty()
    }

    /// Whether the lane has lately been offered more than it can commit.
    pub fn is_crowded(&self, now: Time) -> bool {
        self.is_anyone_waiting_for(Need::Room) || self.crowded_at.is_some_and(|at| now - at < PATIENCE)
    }

    /// Whether the client of an append that has just been taken should be asked to send fewer like it.
    /// Atomic appends take three times as long as batches, so they would lose every contest for room.
    pub fn judge_crowding(&mut self, now: Time, need: Need, submission: &Submission) -> bool {
        if !need.is_for_space() || now - submission.arrived < CROWDED_WAIT {
            return false;
        }
        let (is_batch, weight) =
            (submission.append.id.sequence == Sequence::Batches, submission.weight() as i64);
        if need == Need::Room {
            self.crowded_at = Some(now);
            let lead = self.batch_lead_bytes + if is_batch { weight } else { -weight };
            self.batch_lead_bytes = lead.clamp(0, CROWD_MEMORY_BYTES);
        }
        is_batch || need == Need::Agreement || self.batch_lead_bytes == 0
    }

    /// Lets a newcomer in, or tells it to try again.
    pub fn admit(&mut self, host: &mut Host, need: Need, submission: Submission) {
        let own = self.bytes_each.held(submission.from);
        // Those that wait for another lane leave half of the lobby to this one's.
        let weight = if need == Need::Lane { 2 } else { 1 };
        let is_full = !self.counts.admits(submission.principal, MAX_WAITING / weight)
            || !self.bytes.admits(submission.principal, MAX_WAITING_BYTES / weight);
        if is_full || own * weight >= MAX_WAITING_BYTES_EACH {
            reached!("a head had no room for an append");
            return host.respond(submission.from, Response::Retry { lane: submission.append.lane });
        }
        self.put(need, Waiting { submission, disowned: false });
    }

    pub fn put(&mut self, need: Need, waiting: Waiting) {
        let Submission { from, principal, .. } = waiting.submission;
        self.counts.add(principal, 1);
        self.bytes.add(principal, waiting.submission.weight());
        self.bytes_each.add(from, waiting.submission.weight());
        // Each queue is in order of arrival, which keeps a writer's batches in order.
        let queue = &mut self.queues[need as usize];
        let arrived = waiting.submission.arrived;
        if queue.back().is_none_or(|last| last.submission.arrived <= arrived) || !need.is_for_space() {
            queue.push_back(waiting);
        } else {
            queue.insert(queue.partition_point(|other| other.submission.arrived <= arrived), waiting);
        }
    }

    /// How many are worth trying again.
    pub fn begin_turn(&mut self, need: Need) -> usize {
        if !need.is_for_space() && !std::mem::take(&mut self.stirred[need as usize]) {
            0
        } else {
            self.queues[need as usize].len()
        }
    }

    /// The first in a queue, if the way is open. If it is not, the turn is kept for later.
    pub fn take(&mut self, need: Need, is_open: bool) -> Option<Waiting> {
        self.stirred[need as usize] |= !is_open;
        let waiting = self.queues[need as usize].pop_front_if(|_| is_open)?;
        let Submission { from, principal, .. } = waiting.submission;
        self.counts.remove(principal, 1);
        self.bytes.remove(principal, waiting.submission.weight());
        self.bytes_each.remove(from, waiting.submission.weight());
        Some(waiting)
    }

    pub fn take_overdue(&mut self, now: Time) -> Option<Waiting> {
        let is_overdue = |first: &Waiting| now - first.submission.arrived >= PATIENCE;
        let mut needs = Need::ALL.into_iter();
        let need = needs.find(|need| self.queues[*need as usize].front().is_some_and(is_overdue))?;
        self.take(need, true)
    }
}
