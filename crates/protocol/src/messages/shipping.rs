//! Between a node that has committed records and one that lacks them, and the pings between regions.

use std::collections::BTreeSet;

use sennit_wire::{
    EpochVector, Index, NodeId, NodeInfo, Origin, Position, Record, Routes, Stamp, Stream, StreamState, Wire,
};

use crate::state::{GenerationHistory, RegionUuids, RestorePoint, TrimPoint};

#[derive(Clone, Debug, Wire)]
pub enum ShippingMessage {
    /// To another region: are you there, and where are your lanes?
    Ping(Box<RegionPing>),
    Pong(Box<RegionPong>),
    Pull(Box<Pull>),
    /// Consecutive records. They answer a seek that began at `from`, and may begin later.
    Records {
        feed: FeedKey,
        feed_id: u64,
        from: Index,
        /// How much the sender had shipped to anyone before this, which orders its messages.
        serial: u64,
        region_uuids: Box<RegionUuids>,
        records: Vec<Record>,
        pacing: Pacing,
    },
    /// Everything before `next` has been sent, and it came to so many bytes.
    Sent {
        feed: FeedKey,
        feed_id: u64,
        next: Index,
        bytes: u64,
        serial: u64,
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
}

#[derive(Clone, Debug, Wire)]
pub struct RegionPing {
    /// The caller's region and address, since the callee may never have heard of it.
    pub origin: Origin,
    pub caller: NodeInfo,
    pub known_routes: (u64, u64),
    /// The regions that the caller cannot reach, perhaps because their nodes have been replaced.
    pub unreachable: Vec<Origin>,
}

#[derive(Clone, Debug, Wire)]
pub(crate) struct RegionPong {
    pub origin: Origin,
    pub region_uuids: RegionUuids,
    /// What that region has admitted.
    pub deps: EpochVector,
    pub routes: Option<Routes>,
    pub retired: BTreeSet<Origin>,
    /// One for each region that the caller cannot reach.
    pub referrals: Vec<Referral>,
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
    /// Who wants the records. It is not the sender if a member has forwarded the pull to a holder.
    pub receiver: NodeId,
    pub feed: FeedKey,
    /// A new token starts the feed afresh from `from`.
    pub feed_id: u64,
    pub from: Index,
    /// Records may be leapt over as long as their clocks are at or below this.
    pub after: Stamp,
    pub until: Index,
    /// Both count bytes since the token was new.
    pub received: u64,
    pub allowed: u64,
    /// How fast a source in another region may send what is not live. Zero stops that.
    pub backlog_bytes_per_s: u64,
    /// The receiver's region, and the regions that it takes the origins to be.
    pub region: Origin,
    pub region_uuids: RegionUuids,
    /// Where the receiver's copy of the source's own stream ends, in this lane.
    pub copy_end: Position,
    /// With a pull of local history: what is committed, in case the source does not know.
    pub committed: Option<(GenerationHistory, Index)>,
    /// With a pull of history: admission waits for these records, so they must not queue behind repairs.
    /// With any other: the receiver cannot reach their holders, so a member that lacks them should fetch them.
    pub is_requested: bool,
    /// With a pull of the growing end: how many of the stream's restore points the receiver's lane has.
    pub restore_points: Option<u64>,
}

#[derive(Clone, Debug, Wire)]
pub(crate) enum FeedStatus {
    Feeding {
        tip: StreamState,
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

/// What the receiver's [scheduler](crate::flow) needs to know of some records.
#[derive(Clone, Copy, Debug, Wire)]
pub(crate) struct Pacing {
    /// Whether they were sent as class 3, and not as class 4.
    pub is_live: bool,
    /// Roughly how much the feed has yet to send after them.
    pub backlog_bytes: u64,
}
