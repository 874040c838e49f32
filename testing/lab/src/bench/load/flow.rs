//! One stream of appends: which are due, and which wait for room.

use std::ops::Range;

use fastrand::Rng;
use sennit::NoRoom;
use sennit_wire::{Lane, Layout};

use super::backlog::Backlog;
use super::chooser::{Choice, Chooser};
use super::in_flight::InFlight;
use super::pace::Pacer;
use crate::bench::check::Role;
use crate::bench::results::{Count, Wait};

/// The most that a flow submits, flat out and from each backlog, before the connections get a turn.
const STEP_FLAT_OUT_ENTRIES: usize = 2048;
const STEP_OVERDUE_ENTRIES: usize = 512;

pub struct Flow {
    chooser: Chooser,
    tempo: Tempo,
    role: Role,
    next: Choice,
    /// Flat out, an append that finds no room is kept, so that a slow lane is not dodged.
    is_next_chosen: bool,
    /// For each lane.
    backlogs: Vec<Backlog>,
    overdue: usize,
}

pub enum Tempo {
    Paced(Pacer),
    FlatOut { during_us: Range<u64>, window: usize },
}

impl Flow {
    pub fn new(chooser: Chooser, tempo: Tempo, role: Role, layout: Layout) -> Self {
        let backlogs = (0..layout.founding_lanes()).map(|_| Default::default()).collect();
        Self { chooser, tempo, role, next: Choice::default(), is_next_chosen: false, backlogs, overdue: 0 }
    }

    /// When it will next have something to submit, unless it is over.
    pub fn due_us(&self, now_us: u64) -> Option<u64> {
        match &self.tempo {
            Tempo::Paced(_) if self.overdue > 0 => Some(now_us),
            Tempo::Paced(pacer) => Some(pacer.due_us()).filter(|due_us| *due_us < u64::MAX),
            Tempo::FlatOut { during_us, .. } => (now_us < during_us.end).then_some(during_us.start),
        }
    }

    /// Returns whether more is due, and has room, than one step takes.
    pub fn submit_due(&mut self, in_flight: &mut InFlight, random: &mut Rng, now_us: u64) -> bool {
        self.chooser.set_time(now_us);
        let is_behind = self.overdue > 0 && self.submit_overdue(in_flight, now_us);
        // A paced step takes all that is due. So a late thread fills larger batches, as its clients would, and catches up.
        let most = match self.tempo {
            Tempo::Paced(_) => usize::MAX,
            Tempo::FlatOut { .. } => STEP_FLAT_OUT_ENTRIES,
        };
        for _ in 0..most {
            if !self.submit_next(in_flight, random, now_us) {
                return is_behind;
            }
        }
        true
    }

    /// Returns whether there may be another.
    #[inline]
    fn submit_next(&mut self, in_flight: &mut InFlight, random: &mut Rng, now_us: u64) -> bool {
        match &mut self.tempo {
            Tempo::Paced(pacer) if pacer.due_us() <= now_us => {
                let due_us = pacer.due_us();
                pacer.advance();
                self.chooser.pick(random, &mut self.next);
                let full = self.blocked_lane(in_flight.layout).map(NoRoom);
                match full.map_or_else(|| in_flight.submit(&self.next, self.role, due_us), Err) {
                    Ok(()) if self.role == Role::Ordinary => {
                        in_flight.meter.record(Wait::Lateness, due_us, now_us)
                    }
                    Ok(()) => {}
                    Err(NoRoom(lane)) => {
                        self.backlogs[usize::from(lane.0)].push(due_us, &self.next);
                        self.overdue += 1;
                    }
                }
                true
            }
            Tempo::FlatOut { during_us, window }
                if during_us.contains(&now_us) && in_flight.unanswered() < *window =>
            {
                if !self.is_next_chosen {
                    self.chooser.pick(random, &mut self.next);
                }
                self.is_next_chosen = in_flight.submit(&self.next, self.role, now_us).is_err();
                !self.is_next_chosen
            }
            _ => false,
        }
    }

    /// A lane of the next append's where it must wait behind others. Its shards take turns at being tried first, so that
    /// each lane's backlog has the same share of atomic appends.
    #[inline]
    fn blocked_lane(&self, layout: Layout) -> Option<Lane> {
        if self.overdue == 0 {
            return None;
        }
        let (later, first) = self.next.shards.split_at(self.overdue % self.next.shards.len());
        let mut lanes = first.iter().chain(later).map(|shard| layout.lane_of(*shard));
        lanes.find(|lane| self.backlogs[usize::from(lane.0)].holds_up(&self.next))
    }

    fn submit_overdue(&mut self, in_flight: &mut InFlight, now_us: u64) -> bool {
        let mut is_behind = false;
        for backlog in &mut self.backlogs {
            is_behind |= backlog.drain(STEP_OVERDUE_ENTRIES, |due_us, choice| {
                if in_flight.submit(choice, self.role, due_us).is_err() {
                    return false;
                }
                self.overdue -= 1;
                if self.role == Role::Ordinary {
                    in_flight.meter.record(Wait::Backpressure, due_us, now_us);
                }
                true
            });
        }
        is_behind
    }

    /// Counts the appends that fell due and were never submitted.
    pub fn write_off(self, in_flight: &mut InFlight, now_us: u64) {
        let Tempo::Paced(pacer) = &self.tempo else { return };
        let unsent = pacer.remaining() + self.overdue as u64;
        if unsent > 0 {
            let oldest_us = self.backlogs.iter().map(Backlog::oldest_due_us).fold(pacer.due_us(), u64::min);
            in_flight.meter.add(Count::Unsent, unsent);
            in_flight.meter.record(Wait::Failure, oldest_us, now_us);
        }
    }
}
