//! Atomic appends: Skeen's agreement on a stamp, driven by servers.
//!
//! ```text
//! coordinator                                    participant
//!    ├───────────── Propose ────────────────────▶ commits a reservation
//!    ◀───────────── Proposed(reservation) ───────────────┤
//!  commits the entry, above every reservation
//!    ├───────────── Commit(reservation, entry) ────────▶ commits the entry, closes the reservation
//!    ◀───────────── Finished ─────────────────────┤
//!  answers the client
//! ```
//!
//! The coordinator of a keyed append is its key's lane, which may hold none of the shards. It then commits
//! the decision and the key, and only the participants commit the entry.
//!
//! A conditional append is an atomic one whose tags and guards are [checked](guards) on the way.
//!
//! A record has [one batch](crate::state::AgreementBatch) of reservations and decisions, and sends one batch of [`AtomicMessages`] for each other lane.
//!
//! The coordinator's log alone says what happened. Any message may be lost or repeated, and one that names
//! another attempt or another reservation changes nothing.
//!
//! See journal/03.

mod coordinator;
mod guards;
mod participant;

use std::time::Duration;

use sennit_wire::{Lane, Time};

pub(crate) use self::coordinator::Coordinator;
pub use self::coordinator::MAX_UNDER_WAY;
pub(crate) use self::guards::{Locking, TagQueue, Verdict};
pub(crate) use self::participant::Participant;
use crate::context::NodeContext;
use crate::lane::log::Log;
use crate::messages::{
    AtomicEncoder, AtomicMessage, AtomicMessages, ClockUpdate, HeadMessage, ToParticipant,
};
use crate::timeouts::{MAX_ATOMIC_BACKOFF, MIN_ATOMIC_BACKOFF};

/// Gathers a round's messages into one `ClockUpdate` for each lane.
#[derive(Debug, Default)]
pub(crate) struct Outbox {
    encoder: AtomicEncoder,
    /// The messages that waited for a commit, in the order that they were made.
    encoded: Vec<(Lane, AtomicMessages)>,
}

impl Outbox {
    pub fn add(&mut self, to: Lane, step: &AtomicMessage) {
        self.encoder.add(to, step);
    }

    fn send_to_participant(&mut self, to: Lane, step: ToParticipant) {
        self.add(to, &AtomicMessage::ToParticipant(step));
    }

    pub fn add_encoded(&mut self, to: Lane, steps: AtomicMessages) {
        self.encoded.push((to, steps));
    }

    /// Whether a commit has released a step that should not wait for the interval's turn.
    pub fn is_urgent(&self) -> bool {
        self.encoded.iter().any(|(_, steps)| steps.is_urgent())
    }

    /// The clock update that goes along lets the receiver adopt the epoch of any stamp in the messages.
    pub fn send(&mut self, ctx: &mut NodeContext, log: &Log) {
        self.encoder.drain(|to, steps| self.encoded.push((to, steps)));
        self.encoded.sort_by_key(|(to, _)| *to);
        for pieces in self.encoded.chunk_by_mut(|left, right| left.0 == right.0) {
            let mut steps = AtomicMessages::default();
            pieces.iter_mut().for_each(|(_, piece)| steps.append(std::mem::take(piece)));
            let update = ClockUpdate::since(ctx, log, log.state.admissions.count().saturating_sub(1));
            ctx.send_to_head(
                pieces[0].0,
                HeadMessage::ClockUpdate { from: log.lane, clock_update: update, steps },
            );
        }
        self.encoded.clear();
    }
}

/// When to repeat a message that has had no answer.
///
/// Messages are seldom lost but in a failover, which is announced and has them repeated at once. Any
/// other repeat is late, or a lane that was behind would be sent everything several times.
#[derive(Clone, Copy, Debug)]
struct Backoff {
    since: Time,
    due: Time,
    wait: Duration,
}

impl Backoff {
    fn new(now: Time) -> Self {
        Self { since: now, due: now + MIN_ATOMIC_BACKOFF, wait: MIN_ATOMIC_BACKOFF }
    }

    fn due_now(now: Time) -> Self {
        Self { due: now, ..Self::new(now) }
    }

    fn reset(&mut self, now: Time) {
        *self = Self { since: self.since, ..Self::due_now(now) };
    }

    fn is_due(&mut self, now: Time) -> bool {
        let due = now >= self.due;
        if due {
            self.due = now + self.wait;
            self.wait = (self.wait * 3 / 2).min(MAX_ATOMIC_BACKOFF);
        }
        due
    }
}
