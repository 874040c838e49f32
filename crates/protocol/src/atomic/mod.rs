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
//! A record has [one batch](log) of reservations and decisions, and makes one message of [`AtomicMessages`] for each other lane.
//!
//! The coordinator's log alone says what happened. Any step may be lost or repeated, and one that names
//! another attempt or another reservation changes nothing.

mod coordinator;
mod guards;
mod log;
mod participant;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use sennit_wire::{
    Decoder, Encoder, Generation, Key, Lane, Malformed, Principal, Refusal, Schema, Shards, Stamp, Tagging,
    Time, Wire,
};
use smallvec::SmallVec;

pub(crate) use self::coordinator::Coordinator;
pub use self::coordinator::MAX_UNDER_WAY;
pub(crate) use self::guards::TagQueue;
pub(crate) use self::log::{
    AgreementBatch, AgreementChange, AgreementLog, AgreementWriter, LoggedAt, OpenAgreements,
};
pub(crate) use self::participant::Participant;
use crate::context::NodeContext;
use crate::epoch::ClockUpdate;
use crate::head::HeadMessage;
use crate::lane::Log;

/// One try at one append. Only the head of that generation can decide it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Wire)]
pub(crate) struct Attempt {
    generation: Generation,
    number: u64,
}

/// A participant's promise that readers of these shards will wait at this stamp.
#[derive(Clone, Debug, Wire)]
pub(crate) struct Reservation {
    pub stamp: Stamp,
    pub shards: Shards,
}

#[derive(Clone, Debug, Wire)]
pub(crate) struct Decision {
    entry: AtomicEntry,
    /// The reservations that the entry fills. Any other reservation of the same attempt is aborted.
    reservations: SmallVec<[(Lane, Stamp); 2]>,
}

#[derive(Clone, Debug, Wire)]
pub(crate) struct AtomicEntry {
    stamp: Stamp,
    shards: Shards,
    data: Bytes,
}

impl AtomicEntry {
    pub fn bytes(&self) -> usize {
        self.data.len()
    }
}

#[derive(Clone, Debug, Wire)]
pub enum AtomicMessage {
    ToParticipant(ToParticipant),
    ToCoordinator(ToCoordinator),
}

impl AtomicMessage {
    pub fn aborted_generation(&self) -> Option<Generation> {
        match self {
            Self::ToParticipant(ToParticipant::Abort { attempt, .. }) => Some(attempt.generation),
            _ => None,
        }
    }
}

/// Asks a lane for a reservation on some of its shards.
#[derive(Clone, Debug, Wire)]
pub struct Proposal {
    pub attempt: Attempt,
    shards: Shards,
    /// Only so that the participant can look among the keys that it has from version 0.2.
    key: Option<Box<(Principal, Key)>>,
    /// The tags and guards on those shards.
    tagging: Option<Box<Tagging>>,
}

#[derive(Clone, Debug, Wire)]
pub enum ToParticipant {
    Propose(Proposal),
    Commit {
        attempt: Attempt,
        reservation: Stamp,
        entry: AtomicEntry,
    },
    Abort {
        attempt: Attempt,
        reservation: Stamp,
    },
    /// Asks a lane that seemed to be down whether it can commit again.
    Probe,
}

#[derive(Clone, Debug, Wire)]
pub enum ToCoordinator {
    /// Sent when the reservation is committed, and again for as long as it stays open.
    Proposed {
        attempt: Attempt,
        reservation: Stamp,
    },
    Finished {
        attempt: Attempt,
    },
    /// Answers a probe, or a repeated proposal that is still waiting for a tag.
    Alive,
    /// In place of a reservation, from a lane that has no room for the entry.
    DiskFull {
        attempt: Attempt,
    },
    /// In place of a reservation, from a lane in which version 0.2 may have used the key.
    LegacyKey {
        attempt: Attempt,
    },
    /// In place of a reservation, from a lane in which a guard has failed.
    GuardFailed {
        attempt: Attempt,
        refusal: Refusal,
    },
}

/// Steps for one lane, encoded as they were made. A step is ten times as large in memory, and thousands
/// may be waiting for a commit.
#[derive(Clone, Default)]
pub struct AtomicMessages(SmallVec<[Bytes; 2]>);

impl AtomicMessages {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// A malformed step is lost with those that were made with it, as any step may be.
    pub fn iter(&self) -> impl Iterator<Item = AtomicMessage> {
        self.0.iter().flat_map(|piece| Decoder::new(piece.clone()).into_items().map_while(Result::ok))
    }
}

impl std::fmt::Debug for AtomicMessages {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_list().entries(self.iter()).finish()
    }
}

impl Wire for AtomicMessages {
    fn describe(schema: &mut Schema) {
        Vec::<AtomicMessage>::describe(schema);
    }

    fn encode(&self, out: &mut Encoder) {
        self.0.encode(out);
    }

    fn decode(input: &mut Decoder) -> Result<Self, Malformed> {
        Wire::decode(input).map(Self)
    }
}

/// Encodes steps into a buffer for each lane. Most messages have only a step or two, so a buffer serves many.
#[derive(Debug, Default)]
pub(crate) struct AtomicEncoder {
    buffers: BTreeMap<Lane, Encoder>,
    /// The lanes whose buffers have steps.
    used: Vec<Lane>,
}

impl AtomicEncoder {
    const BUFFER_BYTES: usize = 8 << 10;

    pub fn add(&mut self, to: Lane, step: &AtomicMessage) {
        let buffer = self.buffers.entry(to).or_default();
        if buffer.is_empty() {
            buffer.make_room(Self::BUFFER_BYTES);
            self.used.push(to);
        }
        step.encode(buffer);
    }

    /// Each lane's steps since the last call.
    pub fn drain(&mut self) -> impl Iterator<Item = (Lane, Bytes)> {
        self.used.drain(..).map(|to| (to, self.buffers.get_mut(&to).expect("it has steps").split()))
    }
}

/// Gathers a round's steps into one message for each lane.
#[derive(Debug, Default)]
pub(crate) struct Outbox {
    encoder: AtomicEncoder,
    /// The steps that waited for a commit, in the order that they were made.
    encoded: Vec<(Lane, Bytes)>,
}

impl Outbox {
    pub fn add(&mut self, to: Lane, step: &AtomicMessage) {
        self.encoder.add(to, step);
    }

    fn send_to_participant(&mut self, to: Lane, step: ToParticipant) {
        self.add(to, &AtomicMessage::ToParticipant(step));
    }

    pub fn add_encoded(&mut self, to: Lane, steps: Bytes) {
        self.encoded.push((to, steps));
    }

    /// The clock update that goes along lets the receiver adopt the epoch of any stamp in the steps.
    pub fn send(&mut self, ctx: &mut NodeContext, log: &Log) {
        self.encoded.extend(self.encoder.drain());
        self.encoded.sort_by_key(|(to, _)| *to);
        for pieces in self.encoded.chunk_by_mut(|left, right| left.0 == right.0) {
            let steps = AtomicMessages(pieces.iter_mut().map(|(_, piece)| std::mem::take(piece)).collect());
            let update = ClockUpdate::since(ctx, log, log.state.admissions.count().saturating_sub(1));
            ctx.send_to_head(
                pieces[0].0,
                HeadMessage::ClockUpdate { from: log.lane, clock_update: update, steps },
            );
        }
        self.encoded.clear();
    }
}

/// When to repeat a step that has had no answer.
///
/// Steps are seldom lost but in a failover, which is announced and has them repeated at once. Any
/// other repeat is late, or a lane that was behind would be sent everything several times.
#[derive(Clone, Copy, Debug)]
struct Backoff {
    since: Time,
    due: Time,
    wait: Duration,
}

impl Backoff {
    const USUAL: Duration = Duration::from_millis(200);
    const LONGEST: Duration = Duration::from_secs(1);

    fn new(now: Time) -> Self {
        Self { since: now, due: now + Self::USUAL, wait: Self::USUAL }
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
            self.wait = (self.wait * 3 / 2).min(Self::LONGEST);
        }
        due
    }
}
