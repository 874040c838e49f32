//! Where surveys are [rare](super::cost), the heads take turns to read their last manifests back.
//!
//! A rollback or an emptying takes every lane's newest manifest. So one request for the whole region finds it about as soon
//! as a survey of each lane would, at a 250th of the price. See journal/422.

use sennit_storage::{BucketOutcome, Ticket};
use sennit_wire::Lane;

use super::cost::poll_scale;
use crate::context::NodeContext;
use crate::timeouts::SURVEY_INTERVAL;

/// A larger manifest is not read again until it has had a turn for each so many bytes, so that a thin link is not filled.
const BYTES_PER_TURN: usize = 256 << 10;

#[derive(Default)]
pub(super) struct SpotCheck {
    running: Option<Ticket>,
    next_turn: u64,
    is_second_copy: bool,
}

impl SpotCheck {
    pub fn tick(&mut self, ctx: &mut NodeContext, lane: Lane, name: &str, bytes: usize) {
        let turn = ctx.clocks.wall_ms / SURVEY_INTERVAL.as_millis() as u64;
        let is_due =
            turn >= self.next_turn && turn % ctx.setup.layout.lane_count() as u64 == u64::from(lane.0);
        if is_due && self.running.is_none() && poll_scale(ctx) > 1 {
            self.running = Some(ctx.store.check_manifest(lane, name, self.is_second_copy));
            self.next_turn = turn + 1 + (bytes / BYTES_PER_TURN) as u64;
            self.is_second_copy = !self.is_second_copy;
        }
    }

    /// The head is about to delete that manifest itself.
    pub fn cancel(&mut self) {
        self.running = None;
    }

    /// Returns whether the manifest is missing or damaged.
    pub fn handle_outcome(&mut self, ticket: Ticket, outcome: &BucketOutcome) -> bool {
        let own = self.running.take_if(|awaited| *awaited == ticket);
        own.is_some() && matches!(outcome, BucketOutcome::Found(false))
    }
}
