//! Finding the present end of some shards: a place in the region's order that comes after everything
//! acknowledged or delivered on them so far.

use std::collections::BTreeMap;

use sennit_wire::{Epoch, Lane, PerOrigin, Refusal, Selection, Stamp, StreamState, Time};

use super::frontier::Frontier;
use super::place::keep_newer;
use crate::machine::OpContext;
use crate::machine::calls::CallId;
use crate::machine::follow::admits;
use crate::machine::view::SHORT_WAIT;

pub struct EndSearch {
    /// Whether the reader is to start at the end, and not only stop there.
    is_start: bool,
    /// What the session had seen when the search for the end began.
    seen: PerOrigin<Stamp>,
    /// The lanes that have yet to give a good enough answer, and the call to each that is out.
    unanswered: BTreeMap<Lane, Option<CallId>>,
    /// Each lane's clock, as it last answered.
    clocks: BTreeMap<Lane, Stamp>,
    /// Present while an end is wanted and the region's newest admission is not yet known.
    frontier: Option<Frontier>,
    pub end: StreamState,
    /// The end is found, and it remains to bring every lane up to it.
    is_end_fixed: bool,
    rounds: u32,
    ask_at: Time,
}

impl EndSearch {
    pub fn new(lanes: &[(Lane, Selection)], seen: PerOrigin<Stamp>, is_start: bool) -> Self {
        Self {
            is_start,
            seen,
            unanswered: lanes.iter().map(|(lane, _)| (*lane, None)).collect(),
            clocks: BTreeMap::new(),
            frontier: Some(Frontier::default()),
            end: StreamState::default(),
            is_end_fixed: false,
            rounds: 0,
            ask_at: Time::default(),
        }
    }

    /// A search that asks afresh, for an owner with another mailbox.
    pub fn restarted(&self, lanes: &[(Lane, Selection)]) -> Self {
        Self::new(lanes, self.seen, self.is_start)
    }

    /// How far a reader must fetch a local lane, once the end is found. Whatever the lane had acknowledged or delivered is
    /// at or below its own answer (Q1). A reader must also get past each raise that the end is after (K4).
    pub fn goal(&self, lane: Lane) -> Stamp {
        let fence = if self.end.fence > Epoch(0) { Stamp::start_of(self.end.fence) } else { Stamp::ZERO };
        self.clocks.get(&lane).map_or(Stamp::MAX, |clock| fence.max(*clock)).min(self.end.clock)
    }

    /// A lane that the search is waiting for. It may be one that is not read, but has to decide an atomic append.
    pub fn awaited(&self, ctx: &OpContext) -> Lane {
        let Some((lane, call)) = self.unanswered.first_key_value() else {
            return ctx.view.layout.epoch_lane();
        };
        call.and_then(|call| ctx.calls.held_by(call)).unwrap_or(*lane)
    }

    /// Returns whether every lane that is being asked has answered.
    fn ask_ends(&mut self, ctx: &mut OpContext, lanes: &[(Lane, Selection)]) -> Result<bool, Refusal> {
        for (lane, selection) in lanes {
            let Some(call) = self.unanswered.get_mut(lane) else { continue };
            let call = *call.get_or_insert_with(|| ctx.ask_end(*lane, selection.clone()));
            let Some(stream_state) = ctx.take_end(call).transpose()? else { continue };
            self.unanswered.remove(lane);
            self.clocks.insert(*lane, stream_state.clock);
            if !self.is_end_fixed {
                keep_newer(&mut self.end, &stream_state);
            }
        }
        if let Some(frontier) = &mut self.frontier {
            // A client learns how many regions there are from the routes, and so before any lane answers.
            if frontier.poll(ctx, &mut self.end)? && self.unanswered.is_empty() {
                self.frontier = None;
            }
        }
        Ok(self.unanswered.is_empty() && self.frontier.is_none())
    }

    /// Returns whether the end is final. If a round of answers will not do, it advances the clocks of the lanes
    /// that lag and asks them again.
    pub fn poll(&mut self, ctx: &mut OpContext, lanes: &[(Lane, Selection)]) -> Result<bool, Refusal> {
        if !ctx.has_come(self.ask_at) || !self.ask_ends(ctx, lanes)? {
            return Ok(false);
        }
        // The session may know of an admission that none of these lanes has adopted yet.
        let here = ctx.view.origin;
        self.is_end_fixed =
            self.seen.iter().all(|(origin, stamp)| origin == here || admits(&self.end.deps, stamp));
        let floor = match self.is_start {
            _ if !self.is_end_fixed => ctx.view.after,
            // A lane left behind the start could stamp a later append before it.
            true => self.end.clock,
            false => Stamp::ZERO,
        };
        for (lane, _) in self.clocks.iter().filter(|(_, clock)| **clock < floor) {
            ctx.view.advance_clock(ctx.now, *lane, floor, floor);
            self.unanswered.insert(*lane, None);
        }
        if self.unanswered.is_empty() {
            return Ok(true);
        }
        self.ask_at = ctx.now + ctx.view.backoff(SHORT_WAIT / 4, self.rounds.min(6));
        self.rounds += 1;
        ctx.wake_at(self.ask_at);
        Ok(false)
    }
}
