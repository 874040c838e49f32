//! What a driver gives a [`Server`](crate::Server), and what it gets back.

pub use sennit_link::PART_BYTES;
use sennit_storage::{BucketDone, BucketJob, Done, Failure, Job};
use sennit_wire::{NodeId, NodeInfo, Origin, Principal, Request, Response, Time};

use super::{Channel, PeerMessage};

#[derive(Clone, Copy, Debug)]
pub struct Now {
    pub time: Time,
    /// Used only to time upkeep, for reporting lag, and at the start to phase the ticks. It may jump.
    pub wall_ms: u64,
}

/// A client's connection. The driver never reuses a number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

/// What a driver says of its link to another node, besides the messages themselves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkEvent {
    /// A connection to the node has just been made.
    Opened,
    /// At least [`PART_BYTES`] more of an unfinished message have arrived on this channel.
    Progress { channel: Channel, arrived_bytes: usize },
    /// This channel has begun afresh, to the node or from it. What was sent on it before may be lost.
    Reset(Channel),
    /// The data channel or the bulk channel is not getting through to the node. It is repeated for as long as that lasts.
    Blocked,
    /// The node closed or refused a connection, so its process is gone.
    Closed,
}

pub enum Input {
    Peer {
        from: NodeId,
        message: PeerMessage,
    },
    Link(NodeId, LinkEvent),
    Connected(ConnectionId),
    Request {
        from: ConnectionId,
        principal: Principal,
        request: Request,
    },
    /// At least [`PART_BYTES`] more of an unfinished request have arrived.
    RequestPart(ConnectionId),
    Disconnected(ConnectionId),
    Disk(Done),
    Bucket(BucketDone),
    /// The cluster file has gained this region, at its end.
    AddRegion(Box<sennit_wire::Region>),
    /// Hand over every lane, and then say [`Output::Left`].
    Leave,
}

pub enum Output {
    Peer {
        to: NodeId,
        message: PeerMessage,
    },
    Response {
        to: ConnectionId,
        response: Response,
    },
    Disk(Job),
    /// Only if the store was opened with a bucket.
    Bucket(BucketJob),
    /// A node that the cluster file does not list, or lists at another address.
    Meet(Origin, NodeInfo),
    /// Read the cluster file again, and give [`Input::AddRegion`] for each region that it has gained.
    ReadRegions,
    Left,
    /// The disk can no longer be trusted, and the process must stop.
    Halt(Failure),
}
