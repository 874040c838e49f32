//! The parts of a [`Message::Lanes`].

use sennit_wire::{Lane, Wire};

use super::{HeadMessage, Message, PeerMessage, ReplicaMessage, ReplicationMessage};

/// About the size of a part that has only numbers.
const ROW_BYTES: usize = 48;

/// Each means the same as the [`Message`] of its name.
#[derive(Clone, Debug, Wire)]
pub enum LaneMessage {
    Replica(Lane, ReplicaMessage),
    Head(Lane, HeadMessage),
}

impl LaneMessage {
    /// About its size, if it is of a kind that is sent in every interval. The others may be of any size, and travel alone.
    pub(crate) fn bytes(&self) -> Option<usize> {
        let payload_bytes = match self {
            Self::Replica(_, message) => match &message.body {
                ReplicationMessage::Replicate(it) => {
                    it.record.as_ref().map_or(0, |record| record.bytes().len())
                }
                ReplicationMessage::Ack(_)
                | ReplicationMessage::Commit(_)
                | ReplicationMessage::Copied(_) => 0,
                _ => return None,
            },
            Self::Head(_, HeadMessage::ClockUpdate { steps, .. }) => steps.bytes(),
            Self::Head(_, HeadMessage::Progress(..)) => 0,
            Self::Head(..) => return None,
        };
        Some(ROW_BYTES + payload_bytes)
    }
}

impl From<LaneMessage> for Message {
    fn from(part: LaneMessage) -> Self {
        match part {
            LaneMessage::Replica(lane, message) => Self::Replica(lane, message),
            LaneMessage::Head(lane, message) => Self::Head(lane, message),
        }
    }
}

impl PeerMessage {
    /// For a simulator's scripts and checks, which judge each lane's message by itself. None if it has only one.
    #[doc(hidden)]
    pub fn split(&self) -> Option<impl Iterator<Item = Self> + use<>> {
        let Message::Lanes(parts) = &self.message else { return None };
        let empty = Self { message: Message::Lanes(Vec::new()), ..*self };
        Some(parts.clone().into_iter().map(move |part| Self { message: part.into(), ..empty }))
    }
}
