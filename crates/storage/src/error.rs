//! Why a store cannot start, and why it cannot go on.

use std::io;

use sennit_wire::{ClusterId, Lane, NodeId, Origin};

use crate::format::{MIN_VERSION, VERSION};

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error(
        "the data folder belongs to another cluster ({found}, not {expected}); \
         use this node's own folder, or an empty one"
    )]
    OtherCluster { found: ClusterId, expected: ClusterId },
    #[error(
        "the data folder belongs to another node (node {node} of region {origin}); \
         use this node's own folder, or an empty one"
    )]
    OtherNode { node: NodeId, origin: Origin },
    #[error(
        "the data folder was written with {shards} shards in {lanes} lanes and a stagger of {stagger}, and these \
         cannot change; restore them in the cluster file"
    )]
    OtherLayout { shards: u32, lanes: u16, stagger: u16 },
    /// For the store's caller to give.
    #[error(
        "the data folder was written with the regions {0}, and none can be removed or moved, even once it is \
         retired; restore them in the cluster file"
    )]
    OtherRegions(String),
    #[error(
        "the data folder has format version {0}, and this program reads versions {MIN_VERSION} to {VERSION}; \
         run the release that wrote it, or a later one"
    )]
    Version(u32),
    #[error(
        "the data folder was written by release 0.1 or 0.2, which this program cannot read, and was left as it is; \
         read its entries with that release, and append them to a new cluster"
    )]
    TooOld,
    /// For the store's caller to give, since only it can read a lane's state.
    #[error(
        "the state of lane {0} passes its checksum, but this program cannot read it; \
         run the release that wrote it, or start with an empty folder if the other replicas are whole"
    )]
    State(Lane),
    #[error("the data folder cannot be read or synced: {0}; check the disk and its permissions")]
    Io(#[from] io::Error),
}

/// A write or a sync failed, so nobody knows what the disk holds. The node must stop.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the disk failed while {action}: {cause}; check or replace it, then restart the node")]
pub struct Failure {
    pub action: &'static str,
    pub cause: String,
}

impl Failure {
    pub(crate) fn new(action: &'static str, cause: &io::Error) -> Self {
        Self { action, cause: cause.to_string() }
    }
}
