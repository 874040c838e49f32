//! Every message between servers, and all else that goes into a server and comes out of it.
//!
//! [`Message`] is the root. Each of its variants has a file, and requests from clients are in `sennit-wire`.

mod archive;
mod atomic;
mod controller;
mod detour;
mod handover;
mod head;
mod history;
mod io;
mod lanes;
mod replication;
mod retention;
mod settings;
mod shipping;
mod urgency;

use sennit_link::meter::LinkStamp;
use sennit_wire::{Decoder, Encoder, Generation, Lane, Malformed, RegionUuid, Schema, Wire};

pub use self::archive::ArchiveMessage;
pub(crate) use self::archive::{BackupPoint, Sighting, UploadProgress, UploadRequest};
pub(crate) use self::atomic::AtomicEncoder;
pub use self::atomic::{AtomicMessage, AtomicMessages, KeyTags, Proposal, ToCoordinator, ToParticipant};
pub use self::controller::ControlMessage;
pub(crate) use self::controller::{
    BucketAccess, Heartbeat, LinkBacklog, NodeHealth, PrefetchStatus, Probe, Promise, RaftEntry, RaftMessage,
    ReplicaStatus, SyncTime, Vitals, Work,
};
pub use self::detour::{Detour, DetourMessage};
pub use self::handover::{HandoverPage, HandoverQuery};
pub(crate) use self::handover::{HandoverPlace, HandoverRows};
pub use self::head::HeadMessage;
pub(crate) use self::head::{ClockUpdate, CopySpan, HideRequest, LaneProgress, LaneTopics, TotalsPage};
pub use self::history::HistoryMessage;
pub(crate) use self::history::{InventoryUpdate, Vouch, VouchRequest};
pub use self::io::{ConnectionId, Input, LinkEvent, Now, Output, PART_BYTES};
pub use self::lanes::LaneMessage;
pub(crate) use self::replication::{
    Ack, AckProbe, CatchUp, CatchUpPart, CommitInfo, LogStatus, Replicate, Room, Subject,
};
pub use self::replication::{ReplicaMessage, ReplicationMessage};
pub use self::retention::RetentionMessage;
pub(crate) use self::retention::{
    EmptyEpochs, HeadTime, Horizons, SizeAfter, Sizes, TopicHorizons, TrimScanRequest, Usage,
};
pub use self::settings::SettingsMessage;
pub(crate) use self::shipping::{Advert, FeedStatus, Offer, Referral, RegionPong, SessionKey, Tally};
pub use self::shipping::{Batch, FeedKey, Grant, Handover, Pull, RegionPing, ShippingMessage};
pub use self::urgency::Urgency;

/// A message between servers. It may be lost, repeated or delayed.
#[derive(Clone, Debug)]
pub struct PeerMessage {
    /// What the sender [runs at](crate::Server::version), and encodes this at.
    pub(crate) version: u32,
    /// Of the sender's region. One that is made anew has the same node ids, and counts generations afresh.
    pub(crate) region_uuid: RegionUuid,
    pub(crate) timing: Timing,
    /// Only inside a region.
    pub(crate) stamp: Option<LinkStamp>,
    /// Its size as it arrived.
    pub(crate) wire_bytes: u32,
    pub(crate) message: Message,
}

#[derive(Clone, Debug, Wire)]
pub enum Message {
    Control(ControlMessage),
    /// Between the replicas of one lane.
    Replica(Lane, ReplicaMessage),
    /// To the head of a lane, from another head.
    Head(Lane, HeadMessage),
    Shipping(ShippingMessage),
    ShippingBatch(Batch),
    History(HistoryMessage),
    Archive(ArchiveMessage),
    Settings(SettingsMessage),
    /// Several messages between replicas or heads, in order.
    Lanes(Vec<LaneMessage>),
    Detour(Box<Detour>),
}

/// Messages that should share a connection, so that small urgent ones never queue behind large ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Channel {
    /// Heartbeats and the like.
    Control,
    /// The path of an append.
    Data,
    /// Copies of committed records.
    Bulk,
}

impl Channel {
    /// How many connections a link has, since networks cap single ones. Little data goes between regions.
    pub fn connections(self, is_between_regions: bool) -> usize {
        match (self, is_between_regions) {
            (Self::Control, _) | (Self::Data, true) => 1,
            (Self::Data, false) | (Self::Bulk, _) => sennit_link::stripe::MAX_CONNECTIONS,
        }
    }
}

impl Wire for PeerMessage {
    fn describe(schema: &mut Schema) {
        <(RegionUuid, (Timing, (Option<LinkStamp>, Message)))>::describe(schema);
    }

    fn encode(&self, out: &mut Encoder) {
        out.versioned(self.version, |out| {
            (self.region_uuid, self.timing).encode(out);
            self.stamp.encode(out);
            self.message.encode(out);
        });
    }

    fn decode(input: &mut Decoder) -> Result<Self, Malformed> {
        input.versioned(|input| {
            let wire_bytes = input.remaining() as u32;
            let (region_uuid, timing) = Wire::decode(input)?;
            let (stamp, message) = Wire::decode(input)?;
            Ok(Self { version: input.version(), region_uuid, timing, stamp, wire_bytes, message })
        })
    }
}

impl PeerMessage {
    /// The message, unless it is about the lanes of another life of the receiver's region.
    pub(crate) fn open(self, region_uuid: RegionUuid) -> Option<Message> {
        match self.message {
            Message::Control(_)
            | Message::Shipping(_)
            | Message::ShippingBatch(_)
            | Message::Head(
                _,
                HeadMessage::CatalogueQuery(..)
                | HeadMessage::Catalogued { .. }
                | HeadMessage::RetentionsQuery(..)
                | HeadMessage::Retentions { .. }
                | HeadMessage::TotalsQuery { .. }
                | HeadMessage::Totals(_)
                | HeadMessage::ShardQuery { .. }
                | HeadMessage::ShardUnknown { .. },
            ) => Some(self.message),
            Message::Detour(ref detour) if detour.body.is_for_any_uuid() => Some(self.message),
            Message::Replica(..)
            | Message::Head(..)
            | Message::Lanes(_)
            | Message::Detour(_)
            | Message::History(_)
            | Message::Archive(_)
            | Message::Settings(_)
                if self.region_uuid == region_uuid =>
            {
                Some(self.message)
            }
            Message::Replica(..)
            | Message::Head(..)
            | Message::Lanes(_)
            | Message::Detour(_)
            | Message::History(_)
            | Message::Archive(_)
            | Message::Settings(_) => {
                reached!("a message came from another life of the region, or before the first map");
                None
            }
        }
    }

    /// For a simulator, which encodes few of its messages.
    #[doc(hidden)]
    pub fn set_wire_bytes(&mut self, bytes: usize) {
        self.wire_bytes = bytes as u32;
    }

    /// For a simulator's scripts, which select messages by type.
    #[doc(hidden)]
    pub fn body(&self) -> &Message {
        &self.message
    }

    #[doc(hidden)]
    pub fn body_mut(&mut self) -> &mut Message {
        &mut self.message
    }

    /// For a simulator's checks: the generation that a replica says this in.
    #[doc(hidden)]
    pub fn generation(&self) -> Option<(Lane, Generation)> {
        let Message::Replica(lane, message) = &self.message else { return None };
        Some((*lane, message.generation))
    }

    /// For a simulator's checks: the deciding lane and generation of each attempt that this aborts.
    #[doc(hidden)]
    pub fn aborted_attempts(&self) -> Vec<(Lane, Generation)> {
        let Message::Head(_, HeadMessage::ClockUpdate { from, steps, .. }) = &self.message else {
            return Vec::new();
        };
        steps.iter().filter_map(|step| Some((*from, step.aborted_generation()?))).collect()
    }

    pub fn channel(&self) -> Channel {
        self.message.channel()
    }
}

impl Message {
    pub(crate) fn channel(&self) -> Channel {
        match self {
            Message::Replica(_, ReplicaMessage { body: ReplicationMessage::KeyRun { .. }, .. }) => {
                Channel::Bulk
            }
            Message::Replica(_, ReplicaMessage { body: ReplicationMessage::CatchUpPart(part), .. })
                if part.is_background =>
            {
                Channel::Bulk
            }
            Message::Replica(..) | Message::Head(..) | Message::Lanes(_) => Channel::Data,
            Message::Control(ControlMessage::Probe(_) | ControlMessage::ProbeAck { .. }) => Channel::Bulk,
            Message::Archive(ArchiveMessage::Purge(_)) => Channel::Bulk,
            Message::Detour(detour) => detour.body.channel(),
            Message::Shipping(message) => message.channel(),
            Message::ShippingBatch(batch) => batch.channel(),
            Message::Control(_) | Message::History(_) | Message::Archive(_) | Message::Settings(_) => {
                Channel::Control
            }
        }
    }
}

/// What a message inside a region carries so that queues can be measured.
#[derive(Clone, Copy, Debug, Default, Wire)]
pub(crate) struct Timing {
    /// By the sender's clock, or zero if the message is not on the path of an append.
    pub sent_us: u64,
    /// How long the receiver's class 2 messages queue on their way to the sender's disk.
    pub echo_us: u32,
}
