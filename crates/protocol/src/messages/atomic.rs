//! Between the coordinator of an atomic append and its participants. [`crate::lane::atomic`] has the sequence.

use std::ops::Range;

use bytes::{Bytes, BytesMut};
use sennit_wire::{
    Decoder, Encoder, Generation, Lane, Malformed, Refusal, Schema, Shard, Shards, Stamp, Tagging, Wire,
};
use smallvec::{SmallVec, smallvec};

use crate::state::{AtomicEntry, Attempt};

#[derive(Clone, Debug, Wire)]
pub enum AtomicMessage {
    #[wire(tag = 0)]
    ToParticipant(ToParticipant),
    #[wire(tag = 1)]
    ToCoordinator(ToCoordinator),
}

impl AtomicMessage {
    pub fn aborted_generation(&self) -> Option<Generation> {
        match self {
            Self::ToParticipant(
                ToParticipant::Abort { attempt, .. } | ToParticipant::AbortInDoubt { attempt, .. },
            ) => Some(attempt.generation),
            _ => None,
        }
    }
}

/// Asks a lane for a reservation on some of its shards.
#[derive(Clone, Debug, Wire)]
pub struct Proposal {
    pub attempt: Attempt,
    pub shards: Shards,
    /// The tags and guards on those shards.
    pub tagging: Option<Tagging>,
}

/// Whether the keys of an atomic entry are among its tags (A9).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
pub enum KeyTags {
    /// It has no keys but those that its writer tagged or guarded.
    #[wire(tag = 0)]
    Complete,
    #[wire(tag = 1)]
    Omitted,
    /// Its coordinator has added them, so its tags are no sign that their shards are guarded.
    #[wire(tag = 2)]
    Added,
}

#[derive(Clone, Debug, Wire)]
pub enum ToParticipant {
    #[wire(tag = 0)]
    Propose(Proposal),
    #[wire(tag = 1)]
    Commit { attempt: Attempt, reservation: Stamp, entry: AtomicEntry },
    #[wire(tag = 2)]
    Abort { attempt: Attempt, reservation: Stamp },
    /// Asks a lane that seemed to be down whether it can commit again.
    #[wire(tag = 3)]
    Probe,
    /// As `Abort`, from a coordinator that does not know the attempt, and has lost decisions in an overrule.
    #[wire(tag = 4)]
    AbortInDoubt { attempt: Attempt, reservation: Stamp },
    /// As `Propose`, but it must not wait for a tag, since the attempt may hold tags in a higher lane.
    #[wire(tag = 5)]
    TryPropose(Proposal),
    /// One of those two, for an entry whose keys are not [complete](KeyTags::Complete).
    #[wire(tag = 6)]
    ProposeKeyed { proposal: Proposal, keys: KeyTags, may_wait: bool },
}

impl ToParticipant {
    pub(crate) fn proposal(&self) -> Option<&Proposal> {
        match self {
            Self::Propose(proposal) | Self::TryPropose(proposal) | Self::ProposeKeyed { proposal, .. } => {
                Some(proposal)
            }
            _ => None,
        }
    }
}

#[derive(Clone, Debug, Wire)]
pub enum ToCoordinator {
    /// Sent when the reservation is committed, and again for as long as it stays open.
    #[wire(tag = 0)]
    Proposed { attempt: Attempt, reservation: Stamp },
    #[wire(tag = 1)]
    Finished { attempt: Attempt },
    /// Answers a probe, or a repeated proposal that is still waiting for a tag.
    #[wire(tag = 2)]
    Alive,
    /// In place of a reservation, from a lane that has no room for the entry.
    #[wire(tag = 3)]
    DiskFull { attempt: Attempt },
    /// In place of a reservation, from a lane in which a guard has failed.
    #[wire(tag = 4)]
    GuardFailed { attempt: Attempt, refusal: Refusal },
    /// In place of a reservation, from a lane in which a `TryPropose` would have had to wait.
    #[wire(tag = 5)]
    Busy { attempt: Attempt },
    /// As `Finished`, from a lane that has no such reservation, and may have lost it or the entry in an overrule.
    #[wire(tag = 6)]
    FinishedInDoubt { attempt: Attempt },
    /// In place of a reservation, from a lane that counts keys as tags on this shard.
    #[wire(tag = 7)]
    KeysNeeded { attempt: Attempt, shard: Shard },
}

/// Messages for one lane, encoded as they were made. A message is ten times as large in memory, and thousands
/// may be waiting for a commit.
#[derive(Clone, Default)]
pub struct AtomicMessages {
    pieces: SmallVec<[Bytes; 2]>,
    is_urgent: bool,
}

impl AtomicMessages {
    pub fn is_empty(&self) -> bool {
        self.pieces.is_empty()
    }

    /// Whether one is an append's last step. Its receipt waits for that, where any other step must wait for a record anyway.
    pub fn is_urgent(&self) -> bool {
        self.is_urgent
    }

    pub(crate) fn bytes(&self) -> usize {
        self.pieces.iter().map(Bytes::len).sum()
    }

    pub(crate) fn append(&mut self, later: Self) {
        self.pieces.extend(later.pieces);
        self.is_urgent |= later.is_urgent;
    }

    /// A malformed message is lost with those that were made with it, as any message may be.
    pub fn iter(&self) -> impl Iterator<Item = AtomicMessage> {
        self.pieces.iter().flat_map(|piece| Decoder::new(piece.clone()).into_items().map_while(Result::ok))
    }
}

impl std::fmt::Debug for AtomicMessages {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_list().entries(self.iter()).finish()
    }
}

impl Wire for AtomicMessages {
    fn describe(schema: &mut Schema) {
        <(Vec<AtomicMessage>, bool)>::describe(schema);
    }

    fn encode(&self, out: &mut Encoder) {
        self.pieces.encode(out);
        self.is_urgent.encode(out);
    }

    fn decode(input: &mut Decoder) -> Result<Self, Malformed> {
        Wire::decode(input).map(|(pieces, is_urgent)| Self { pieces, is_urgent })
    }
}

/// Encodes messages as they are made, and sorts them by lane afterwards. With a buffer for each lane, a head would have
/// as many as there are lanes, and every one would be cold.
#[derive(Debug, Default)]
pub(crate) struct AtomicEncoder {
    buffer: Encoder,
    steps: Vec<EncodedStep>,
}

#[derive(Debug)]
struct EncodedStep {
    to: Lane,
    place: Range<usize>,
    is_last: bool,
}

impl AtomicEncoder {
    pub fn add(&mut self, to: Lane, step: &AtomicMessage) {
        let start = self.buffer.len();
        step.encode(&mut self.buffer);
        let is_last = matches!(step, AtomicMessage::ToCoordinator(ToCoordinator::Finished { .. }));
        self.steps.push(EncodedStep { to, place: start..self.buffer.len(), is_last });
    }

    /// Gives `take` each lane's messages since the last call.
    pub fn drain(&mut self, mut take: impl FnMut(Lane, AtomicMessages)) {
        if self.steps.is_empty() {
            return;
        }
        let encoded = self.buffer.split();
        let mut sorted = BytesMut::with_capacity(encoded.len());
        self.steps.sort_unstable_by_key(|step| (step.to, step.place.start));
        for steps in self.steps.chunk_by(|left, right| left.to == right.to) {
            steps.iter().for_each(|step| sorted.extend_from_slice(&encoded[step.place.clone()]));
            let (pieces, is_urgent) =
                (smallvec![sorted.split().freeze()], steps.iter().any(|step| step.is_last));
            take(steps[0].to, AtomicMessages { pieces, is_urgent });
        }
        self.steps.clear();
    }
}
