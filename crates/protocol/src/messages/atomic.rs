//! Between the coordinator of an atomic append and its participants. [`crate::lane::atomic`] has the sequence.

use std::ops::Range;

use bytes::{Bytes, BytesMut};
use sennit_wire::{
    Decoder, Encoder, Generation, Lane, Malformed, Refusal, Schema, Shard, Shards, Stamp, Tagging, Wire,
};
use smallvec::SmallVec;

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
pub struct AtomicMessages(pub(crate) SmallVec<[Bytes; 2]>);

impl AtomicMessages {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// A malformed message is lost with those that were made with it, as any message may be.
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

/// Encodes messages as they are made, and sorts them by lane afterwards. With a buffer for each lane, a head would have
/// as many as there are lanes, and every one would be cold.
#[derive(Debug, Default)]
pub(crate) struct AtomicEncoder {
    buffer: Encoder,
    steps: Vec<(Lane, Range<usize>)>,
}

impl AtomicEncoder {
    pub fn add(&mut self, to: Lane, step: &AtomicMessage) {
        let start = self.buffer.len();
        step.encode(&mut self.buffer);
        self.steps.push((to, start..self.buffer.len()));
    }

    /// Gives `take` each lane's messages since the last call.
    pub fn drain(&mut self, mut take: impl FnMut(Lane, Bytes)) {
        if self.steps.is_empty() {
            return;
        }
        let encoded = self.buffer.split();
        let mut sorted = BytesMut::with_capacity(encoded.len());
        self.steps.sort_unstable_by_key(|(to, place)| (*to, place.start));
        for steps in self.steps.chunk_by(|left, right| left.0 == right.0) {
            steps.iter().for_each(|(_, place)| sorted.extend_from_slice(&encoded[place.clone()]));
            take(steps[0].0, sorted.split().freeze());
        }
        self.steps.clear();
    }
}
