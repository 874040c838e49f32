//! Backpressure: a limit on unacknowledged bytes for each lane, and the tasks that wait for space.
//!
//! A slow lane must hold up only the appends that touch it. An atomic append is as slow as the slowest of its lanes,
//! so it is charged to all of them, in a budget apart from their batches. Otherwise those that wait for a dead lane
//! would use up the budget of every lane that coordinates them.

use std::task::Waker;

use sennit_wire::{Body, Lane, Layout, PerLane, Sequence, Shard, Time};

use super::in_flight::Batch;
use crate::machine::Tuning;

/// With this many tasks waiting for one lane, all are woken, which drops the wakers of those that were cancelled.
const MAX_WAITING: usize = 1 << 17;

/// Atomic appends get this fraction of the room that batches do. It is small enough that those held
/// up by one lane leave their coordinators' windows open to the rest.
const ATOMIC_FRACTION: usize = 8;

/// This lane holds too much that is unacknowledged, or a topic is being resized. Nothing was submitted, and other lanes may have room.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("lane {0} has no room; try again when some of its appends have ended")]
pub struct NoRoom(pub Lane);

#[derive(Clone, Default)]
pub struct LaneBudget {
    /// For each sequence.
    bytes: [usize; 2],
    waiting: Vec<Waker>,
    /// The lane has said that a disk is full, and is not troubled again before this.
    pub disk_full_until: Time,
}

pub struct BufferBudget {
    layout: Layout,
    lanes: PerLane<LaneBudget>,
    bytes: usize,
    /// For each sequence.
    lane_limits: [usize; 2],
    client_limit: usize,
    /// What a lane may hold in each sequence however much the others do, so that dead lanes cannot block it.
    share: usize,
    /// Appends that had room before are being queued again.
    pub is_lifted: bool,
}

impl BufferBudget {
    pub fn new(layout: Layout, tuning: &Tuning) -> Self {
        let mut budget = Self {
            layout,
            lanes: PerLane::default(),
            bytes: 0,
            lane_limits: [tuning.lane_bytes, tuning.lane_bytes / ATOMIC_FRACTION].map(|limit| limit.max(1)),
            is_lifted: false,
            client_limit: tuning.client_bytes,
            share: 0,
        };
        budget.follow_layout(layout);
        budget
    }

    pub fn follow_layout(&mut self, layout: Layout) {
        layout.data_lanes().for_each(|lane| _ = self.lanes.get_or_insert_with(lane, LaneBudget::default));
        self.share = (self.client_limit / 2 / layout.data_lane_count()).max(1);
        self.layout = layout;
    }

    #[inline]
    pub fn lane(&mut self, lane: Lane) -> &mut LaneBudget {
        &mut self.lanes[lane]
    }

    pub fn is_empty(&self) -> bool {
        self.bytes == 0
    }

    /// A lane with no room always holds something, so its own next receipt or deadline wakes it.
    #[inline]
    pub fn check(&self, lane: Lane, sequence: Sequence) -> Result<(), NoRoom> {
        let held = self.lanes[lane].bytes[sequence as usize];
        let fits = held < self.lane_limits[sequence as usize]
            && (self.bytes < self.client_limit || held < self.share);
        if fits || self.is_lifted { Ok(()) } else { Err(NoRoom(lane)) }
    }

    #[inline]
    pub fn take_for_entry(&mut self, lane: Lane, bytes: usize) {
        self.lane(lane).bytes[Sequence::Batches as usize] += bytes;
        self.bytes += bytes;
    }

    pub fn take_for_atomic(
        &mut self,
        coordinator: Lane,
        shards: &[Shard],
        bytes: usize,
    ) -> Result<(), NoRoom> {
        let layout = self.layout;
        lanes_of(layout, coordinator, shards).try_for_each(|lane| self.check(lane, Sequence::Atomics))?;
        lanes_of(layout, coordinator, shards)
            .for_each(|lane| self.lane(lane).bytes[Sequence::Atomics as usize] += bytes);
        self.bytes += bytes;
        Ok(())
    }

    /// `lane` is the one that the batch was for.
    pub fn release(&mut self, lane: Lane, batch: &Batch, wakers: &mut Vec<Waker>) {
        let Body::Atomic { shards, .. } = &batch.body else {
            return self.release_entry(lane, batch.bytes, wakers);
        };
        self.bytes -= batch.bytes;
        for lane in lanes_of(self.layout.with_added_lanes(batch.placing.added_lanes), lane, shards) {
            self.release_in(lane, Sequence::Atomics, batch.bytes, wakers);
        }
    }

    pub fn release_entry(&mut self, lane: Lane, bytes: usize, wakers: &mut Vec<Waker>) {
        self.bytes -= bytes;
        self.release_in(lane, Sequence::Batches, bytes, wakers);
    }

    fn release_in(&mut self, lane: Lane, sequence: Sequence, bytes: usize, wakers: &mut Vec<Waker>) {
        self.lane(lane).bytes[sequence as usize] -= bytes;
        if self.check(lane, sequence).is_ok() {
            // The first to be woken takes the room, and is the first to wait again. So it must go to the back.
            let waiting = &mut self.lane(lane).waiting;
            let served = waiting.len().min(1);
            waiting.rotate_left(served);
            wakers.append(waiting);
        }
    }

    pub fn wake_all(&mut self, wakers: &mut Vec<Waker>) {
        self.lanes.values_mut().for_each(|lane| wakers.append(&mut lane.waiting));
    }

    pub fn wait(&mut self, lane: Lane, waker: &Waker, wakers: &mut Vec<Waker>) {
        let waiting = &mut self.lane(lane).waiting;
        if waiting.len() >= MAX_WAITING {
            wakers.append(waiting);
        }
        if !waiting.last().is_some_and(|last| last.will_wake(waker)) {
            waiting.push(waker.clone());
        }
    }
}

/// The lanes that an atomic append waits for, each once. A key's lane may hold none of the shards.
fn lanes_of(layout: Layout, coordinator: Lane, shards: &[Shard]) -> impl Iterator<Item = Lane> {
    let lanes = shards.iter().map(move |shard| layout.lane_of(*shard));
    let is_new = move |(place, lane): &(usize, Lane)| {
        shards[..*place].iter().all(|earlier| layout.lane_of(*earlier) != *lane)
    };
    let is_apart = lanes.clone().all(|lane| lane != coordinator);
    lanes.enumerate().filter(is_new).map(|(_, lane)| lane).chain(is_apart.then_some(coordinator))
}
