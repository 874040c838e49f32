//! Between a node that has committed records and one that lacks them, and the pings between regions.

use std::collections::BTreeSet;

use bytes::Bytes;
use sennit_wire::{
    EpochVector, Index, Lane, NodeId, NodeInfo, Origin, Position, Record, Routes, Stamp, Stream, StreamState,
    Wire,
};

use super::{Channel, HeadMessage};
use crate::state::{GenerationHistory, RegionUuids, RestorePoint, TrimPoint};

#[derive(Clone, Debug, Wire)]
pub enum ShippingMessage {
    /// To another region: are you there, and where are your lanes?
    Ping(Box<RegionPing>),
    Pong(Box<RegionPong>),
    Pull(Box<Pull>),
    Grant(Grant),
    Handover(Box<Handover>),
    /// It ends each batch of records.
    Tally(Tally),
    /// Consecutive records. They answer a seek that began at `from`, and may begin later.
    Records {
        feed: FeedKey,
        feed_id: u64,
        from: Index,
        region_uuids: Box<RegionUuids>,
        records: Vec<Record>,
    },
    /// Everything before `next` has been sent. It follows the records, so any that have not come are lost.
    Sent {
        feed: FeedKey,
        feed_id: u64,
        next: Index,
    },
    FeedStatus {
        feed: FeedKey,
        feed_id: u64,
        status: Box<FeedStatus>,
        /// Where the sender's copy of the receiver's own stream ends, in this lane.
        copy_end: Position,
    },
    /// To a region that joined after the cluster was restored, for as long as its pulls show that it lacks them.
    RestorePoints(Stream, Vec<RestorePoint>),
    /// It is answered twice: at once, and then with padding, which queues as records do.
    Probe {
        id: u64,
    },
    ProbeAnswer {
        id: u64,
        padding: Bytes,
    },
    /// For the head of that region and lane, when only relays join it to the sender. A node of any other region passes it on.
    Head(Origin, Lane, Box<HeadMessage>),
}

impl ShippingMessage {
    pub(crate) fn channel(&self) -> Channel {
        match self {
            Self::Records { .. } | Self::Sent { .. } | Self::Tally(_) => Channel::Bulk,
            Self::ProbeAnswer { padding, .. } if !padding.is_empty() => Channel::Bulk,
            Self::Head(..) => Channel::Data,
            _ => Channel::Control,
        }
    }
}

/// Several messages for one node. Each means the same as it would alone.
#[derive(Clone, Debug, Wire)]
pub struct Batch {
    /// The sender, the relays and the addressee. It is empty if there is no relay.
    pub path: Vec<NodeId>,
    /// They are of one channel.
    pub items: Vec<ShippingMessage>,
}

impl Batch {
    pub(super) fn channel(&self) -> Channel {
        self.items.first().map_or(Channel::Control, ShippingMessage::channel)
    }
}

/// A *session* is all the feeds from one node to another. Those of history have a second, so that they hold up no others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SessionKey {
    /// The other end.
    pub node: NodeId,
    pub is_backfill: bool,
}

/// From a member that has left a lane, to one that stays: go on with this feed for a moment.
#[derive(Clone, Debug, Wire)]
pub struct Handover {
    pub receiver: NodeId,
    pub pull: Pull,
    pub credit_bytes: u64,
}

/// A session's credit.
#[derive(Clone, Copy, Debug, Default, Wire)]
pub struct Grant {
    pub is_backfill: bool,
    /// A new number starts the counts afresh.
    pub session: u64,
    pub received: u64,
    pub allowed: u64,
    /// How fast the source may send what is not live. Zero stops that.
    pub backlog_bytes_per_s: u64,
}

#[derive(Clone, Copy, Debug, Wire)]
pub(crate) struct Tally {
    pub is_backfill: bool,
    pub session: u64,
    /// The credit that the session has used, whether or not its records arrived.
    pub sent: u64,
    /// What was sent as class 4 since the last tally.
    pub paced_bytes: u64,
    /// Roughly how much the session has yet to send.
    pub backlog_bytes: u64,
    /// Whether it is now out of credit.
    pub is_blocked: bool,
}

/// What a node tells one that pings it, for the [table of paths](crate::context::Paths).
#[derive(Clone, Debug, Wire)]
pub(crate) struct Advert {
    pub ping_nanos: u64,
    /// The nodes that it can relay to, each with the second relay if it needs one.
    pub reaches: Vec<(NodeId, Option<NodeId>)>,
    /// The nodes that it reaches in the regions that the caller [seeks](RegionPing::sought).
    pub reaches_sought: Vec<NodeId>,
    pub offers: Vec<Offer>,
    /// It has no room to send another backlog.
    pub is_busy: bool,
}

/// The newest unbroken stretch of a stream that a node can ship.
#[derive(Clone, Copy, Debug, Wire)]
pub(crate) struct Offer {
    pub stream: Stream,
    pub first: Index,
    pub last: Index,
}

impl Offer {
    /// Whether the stream has no more than its opening record.
    pub fn is_new(&self) -> bool {
        self.last <= 1
    }
}

#[derive(Clone, Debug, Wire)]
pub struct RegionPing {
    /// The caller's region and address, since the callee may never have heard of it.
    pub origin: Origin,
    pub caller: NodeInfo,
    pub known_routes: (u64, u64),
    /// The regions that the caller cannot reach, perhaps because their nodes have been replaced.
    pub unreachable: Vec<Origin>,
    /// Those of them that another node of its region reaches.
    pub reached_nearby: Vec<Origin>,
    /// Those of them that were founded before its own, to which a third region is asked to relay.
    pub sought: Vec<Origin>,
    /// A bit for each living region that the caller knows to have been founded.
    pub founded: u16,
    /// The caller's clock, for the answer to repeat.
    pub nanos: u64,
}

#[derive(Clone, Debug, Wire)]
pub(crate) struct RegionPong {
    pub origin: Origin,
    pub region_uuids: RegionUuids,
    /// What that region has admitted.
    pub deps: EpochVector,
    pub routes: Option<Routes>,
    pub retired: BTreeSet<Origin>,
    /// How many bytes of backlogs this node could take for each of its lanes.
    pub room_per_lane: u64,
    /// One for each region that the caller cannot reach.
    pub referrals: Vec<Referral>,
    /// None if it answers no ping.
    pub advert: Option<Advert>,
}

/// What one node knows of a region, for another that cannot reach it.
#[derive(Clone, Debug, Wire)]
pub(crate) struct Referral {
    pub origin: Origin,
    pub nodes: Vec<NodeInfo>,
    /// The region answers the sender at these addresses, so they replace any others.
    pub is_current: bool,
    /// What that region is known to have admitted.
    pub deps: EpochVector,
    /// For a neighbour or a node that seeks the region, which can pull from there through the sender.
    pub routes: Option<Routes>,
}

/// What a receiver is after. A replica has at most one receiver for each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Wire)]
pub struct FeedKey {
    pub stream: Stream,
    /// Whether it wants a gap filled, and not the growing end.
    pub is_backfill: bool,
}

#[derive(Clone, Debug, Wire)]
pub struct Pull {
    pub feed: FeedKey,
    /// A new token starts the feed afresh from `from`.
    pub feed_id: u64,
    pub from: Index,
    /// Records may be leapt over as long as their clocks are at or below this.
    pub after: Stamp,
    pub until: Index,
    /// The receiver's region, and the regions that it takes the origins to be.
    pub region: Origin,
    pub region_uuids: RegionUuids,
    /// Where the receiver's copy of the source's own stream ends, in this lane.
    pub copy_end: Position,
    /// With a pull of local history: what is committed, in case the source does not know.
    pub committed: Option<(GenerationHistory, Index)>,
    /// With a pull of history: admission waits for these records, so they must not queue behind repairs.
    pub is_requested: bool,
    /// With a pull of the growing end: how many of the stream's restore points the receiver's lane has.
    pub restore_points: Option<u64>,
}

#[derive(Clone, Debug, Wire)]
pub(crate) enum FeedStatus {
    Feeding {
        tip: StreamState,
        /// The source's own pacer keeps it from sending more.
        is_held_back: bool,
    },
    Missing,
    /// The next records are on these nodes of the source's region. The pull may have been forwarded to the first.
    HeldBy(Vec<NodeId>),
    /// For history: the source has none of these records, as opposed to being unable to send them now.
    Lacks {
        first: Index,
        last: Index,
    },
    /// The source's lane trimmed the records before the receiver's region joined the cluster. For requested history,
    /// at any time.
    Trimmed(TrimPoint),
    /// For history: these records are not on the source's disk, though its region may have uploaded them. Either the bucket has
    /// lost them, or they are another node's to send. Neither is a loss for a reader (O4).
    Evicted {
        first: Index,
        last: Index,
        is_lost: bool,
    },
}
