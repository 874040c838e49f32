//! Getting committed records to a replica that lacks them.
//!
//! Committed records never change, so copying them needs no agreement, and one mechanism serves
//! every purpose: shipping between regions, relaying round a cut, filling in a learner's history
//! and replacing what a disk damaged.
//!
//! ```text
//! puller ── Pull(from here, up to this many bytes) ──▶ feed       repeated, as credit and keep-alive
//!        ◀─ Records, over any number of connections ──
//!        ◀─ Status ───────────────────────────────────            one for each Pull
//!        ◀─ Sent, behind the Records ─────────────────            one too, if any have yet to arrive
//! ```

mod backfill;
mod backlog;
mod copies;
mod copy;
mod damage;
mod feeds;
mod loss;
mod neighbours;
mod packer;
mod puller;
mod scout;
mod tombstones;
mod window;

use std::collections::BTreeSet;

use sennit_wire::{
    Index, Links, NodeId, NodeInfo, Origin, Position, Record, Routes, Stamp, Stream, Summary, Wire,
};

pub(crate) use self::backlog::{Backlog, Baseline};
pub(crate) use self::copies::Copies;
pub(crate) use self::damage::damage_at;
pub(crate) use self::feeds::{FeedKey, Feeds};
pub(crate) use self::neighbours::Neighbours;
use crate::control::Births;
use crate::lane::Lineage;
use crate::retention::TrimPoint;

#[derive(Clone, Debug, Wire)]
pub enum ShippingMessage {
    /// To another region: are you there, and where are your lanes?
    Hail(Box<Hail>),
    Answer(Box<HailAnswer>),
    Pull(Box<Pull>),
    /// Consecutive records. They answer a seek that began at `from`, and may begin later.
    Records {
        subject: Subject,
        token: u64,
        from: Index,
        /// How much the sender had shipped to anyone before this, which orders its messages.
        serial: u64,
        births: Box<Births>,
        records: Vec<Record>,
        pacing: Pacing,
    },
    /// Everything before `next` has been sent, and it came to so many bytes.
    Sent {
        subject: Subject,
        token: u64,
        next: Index,
        bytes: u64,
        serial: u64,
    },
    Status {
        subject: Subject,
        token: u64,
        status: Box<Status>,
        /// Where the sender's copy of the receiver's own stream ends, in this lane.
        holds: Position,
    },
}

#[derive(Clone, Debug, Wire)]
pub(crate) struct HailAnswer {
    origin: Origin,
    births: Births,
    /// What that region has admitted.
    links: Links,
    routes: Option<Routes>,
    retired: BTreeSet<Origin>,
    /// One for each region that the caller cannot reach.
    referrals: Vec<Referral>,
}

#[derive(Clone, Debug, Wire)]
pub struct Hail {
    /// The caller's region and address, since the callee may never have heard of it.
    origin: Origin,
    caller: NodeInfo,
    known_routes: (u64, u64),
    /// The regions that the caller cannot reach, perhaps because their nodes have been replaced.
    unreachable: Vec<Origin>,
}

/// What one node knows of a region, for another that cannot reach it.
#[derive(Clone, Debug, Wire)]
struct Referral {
    origin: Origin,
    nodes: Vec<NodeInfo>,
    /// The region answers the sender at these addresses, so they replace any others.
    is_current: bool,
    /// What that region is known to have admitted.
    links: Links,
}

/// What a puller is after. A replica has at most one puller for each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Wire)]
pub struct Subject {
    pub stream: Stream,
    /// Whether it wants a gap filled, and not the growing end.
    pub history: bool,
}

#[derive(Clone, Debug, Wire)]
pub struct Pull {
    pub subject: Subject,
    /// A new token starts the feed afresh from `from`.
    token: u64,
    from: Index,
    /// Records may be leapt over as long as their clocks are at or below this.
    after: Stamp,
    until: Index,
    /// Both count bytes since the token was new.
    received: u64,
    allowed: u64,
    /// How fast a source in another region may send what is not live.
    backlog_bytes_per_s: u64,
    /// The puller's region, and the regions that it takes the origins to be.
    pub region: Origin,
    pub births: Births,
    /// Where the puller's copy of the source's own stream ends, in this lane.
    pub holds: Position,
    /// With a pull of local history: what is committed, in case the source does not know.
    pub committed: Option<(Lineage, Index)>,
}

#[derive(Clone, Debug, Wire)]
pub(crate) enum Status {
    Feeding {
        tip: Summary,
    },
    Missing,
    /// The next records are on these nodes of the source's region.
    HeldBy(Vec<NodeId>),
    /// For history: the source has none of these records, as opposed to being unable to send them now.
    Lacks {
        first: Index,
        last: Index,
    },
    /// The source's lane trimmed the records before the puller's region joined the cluster.
    Trimmed(TrimPoint),
}

/// What the receiver's [scheduler](crate::scheduler) needs to know of some records.
#[derive(Clone, Copy, Debug, Wire)]
pub(crate) struct Pacing {
    /// Whether they were sent as class 3, and not as class 4.
    is_live: bool,
    /// Roughly how much the feed has yet to send after them.
    backlog_bytes: u64,
}
