//! O8: a region that has just started gives a running twin the chance to keep its bucket.
//!
//! A fresh copy of a region's disks accounts for the bucket, just as the region does after a power cut. Only a region that
//! is still running can show the difference:
//!
//! ```text
//! the copy's head   writes a knock, and waits ─────────────────────────▶ finds the bucket foreign
//! the running head       └─▶ finds it ──▶ commits a record ──▶ writes a manifest as of that
//! ```
//!
//! None of these times depends on `upload_after`, since the copy's need not be the region's.

use sennit_storage::{BucketOutcome, Ticket};
use sennit_wire::{Lane, Time};

use crate::context::NodeContext;
use crate::lane::log::RecordBuilder;
use crate::state::LoggedAt;
use crate::timeouts::{KNOCK_TIMEOUT, SURVEY_INTERVAL, UPLOAD_RETRY_INTERVAL};

#[derive(Default)]
pub(super) struct Knocker {
    state: KnockState,
    running: Option<Ticket>,
    next_at: Time,
    /// When the bucket last said whether there is a knock.
    looked_at: Time,
    /// A twin may have knocked and had no answer, so the lane must be compared with the bucket.
    pub wants_survey: bool,
}

#[derive(Clone, Copy, Default)]
enum KnockState {
    #[default]
    Quiet,
    Knocking,
    /// The bucket refused the knock at this time.
    Refused(Time),
    Knocked(Time),
    /// It has found another's knock, and answers once it has committed this record.
    Answering(Option<LoggedAt>),
}

/// What a head is to do about its lane's manifest.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Manifest {
    AsUsual,
    Wait,
    /// Write one now, and delete the knock.
    EndKnock,
}

impl Knocker {
    pub fn tick(
        &mut self,
        ctx: &mut NodeContext,
        lane: Lane,
        builder: &mut RecordBuilder,
        is_bare: bool,
    ) -> Manifest {
        let is_claimed = is_bare || ctx.known.ranges.own_verdicts.claimed.contains(&lane);
        match &mut self.state {
            KnockState::Quiet if self.running.is_none() && !is_claimed => {
                (self.state, self.running) = (KnockState::Knocking, Some(ctx.store.knock(lane)));
                Manifest::Wait
            }
            KnockState::Quiet => {
                if self.running.is_none() && ctx.now >= self.next_at {
                    (self.running, self.next_at) =
                        (Some(ctx.store.find_knock(lane)), ctx.now + SURVEY_INTERVAL);
                }
                if is_claimed { Manifest::AsUsual } else { Manifest::Wait }
            }
            KnockState::Knocked(at) if ctx.now - *at >= KNOCK_TIMEOUT => Manifest::EndKnock,
            KnockState::Refused(at) if ctx.now - *at >= UPLOAD_RETRY_INTERVAL => {
                self.state = KnockState::Quiet;
                Manifest::Wait
            }
            KnockState::Knocking | KnockState::Refused(_) | KnockState::Knocked(_) => Manifest::Wait,
            KnockState::Answering(proof) => {
                let proof = *proof.get_or_insert_with(|| builder.prove_leadership());
                if builder.has_committed(ctx, proof) { Manifest::EndKnock } else { Manifest::AsUsual }
            }
        }
    }

    /// A manifest that ends the knock is in the bucket.
    pub fn end(&mut self, now: Time) {
        (self.state, self.next_at) = (KnockState::Quiet, now + UPLOAD_RETRY_INTERVAL);
    }

    pub fn is_writing(&self, ticket: Ticket) -> bool {
        matches!(self.state, KnockState::Knocking) && self.running == Some(ticket)
    }

    pub fn handle_outcome(&mut self, now: Time, ticket: Ticket, outcome: &BucketOutcome) {
        if self.running.take_if(|awaited| *awaited == ticket).is_some() {
            if let BucketOutcome::Found(is_found) = outcome {
                self.wants_survey |= *is_found || now - self.looked_at >= KNOCK_TIMEOUT;
                self.looked_at = now;
            }
            self.state = match (self.state, outcome) {
                (KnockState::Knocking, BucketOutcome::Succeeded) => KnockState::Knocked(now),
                (KnockState::Knocking, _) => KnockState::Refused(now),
                (KnockState::Quiet, BucketOutcome::Found(true)) => KnockState::Answering(None),
                (state, _) => state,
            };
        }
    }
}
