//! Backpressure: how many unacknowledged bytes each lane holds, and who waits for it to hold fewer.

use std::task::Waker;

use sennit_wire::{Lane, Time};

use crate::machine::Tuning;

/// With this many waiting for one lane, they are woken to weed out those that have gone away.
const MAX_WAITING: usize = 1 << 17;

/// The lane holds too much that is unacknowledged. Nothing was submitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NoRoom(pub Lane);

#[derive(Clone, Default)]
pub struct LaneRoom {
    bytes: usize,
    waiting: Vec<Waker>,
    /// The lane has said that a disk is full, and is not troubled again before this.
    pub disk_full_until: Time,
}

pub struct Room {
    lanes: Vec<LaneRoom>,
    bytes: usize,
    lane_limit: usize,
    client_limit: usize,
    /// What a lane may hold however much the others do, so that dead lanes cannot block it.
    share: usize,
}

impl Room {
    pub fn new(lanes: u16, tuning: &Tuning) -> Self {
        Self {
            lanes: vec![LaneRoom::default(); lanes.into()],
            bytes: 0,
            lane_limit: tuning.lane_bytes.max(1),
            client_limit: tuning.client_bytes,
            share: (tuning.client_bytes / 2 / usize::from(lanes)).max(1),
        }
    }

    #[inline]
    pub fn lane(&mut self, lane: Lane) -> &mut LaneRoom {
        &mut self.lanes[usize::from(lane.0)]
    }

    pub fn is_empty(&self) -> bool {
        self.bytes == 0
    }

    /// A lane with no room always holds something, so its own next receipt or deadline wakes it.
    #[inline]
    pub fn check(&self, lane: Lane) -> Result<(), NoRoom> {
        let held = self.lanes[usize::from(lane.0)].bytes;
        let fits = held < self.lane_limit && (self.bytes < self.client_limit || held < self.share);
        if fits { Ok(()) } else { Err(NoRoom(lane)) }
    }

    #[inline]
    pub fn take(&mut self, lane: Lane, bytes: usize) {
        self.lane(lane).bytes += bytes;
        self.bytes += bytes;
    }

    pub fn release(&mut self, lane: Lane, bytes: usize, wakers: &mut Vec<Waker>) {
        self.lane(lane).bytes -= bytes;
        self.bytes -= bytes;
        if self.check(lane).is_ok() {
            wakers.append(&mut self.lane(lane).waiting);
        }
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
