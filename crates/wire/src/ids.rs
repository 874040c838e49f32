//! The names of things. Each is its own type, so that none can be passed for another.

use std::fmt;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::Wire;

macro_rules! id {
    ($(#[$doc:meta])* $name:ident($number:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize, Wire)]
        pub struct $name(pub $number);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

id! {
    /// A numbered history that applications append to and replay.
    Shard(u32)
}
id! {
    /// A fixed group of shards that share a replica set, a log and a clock.
    Lane(u16)
}
id! {
    /// One life of one region: its place in the cluster file's list. A place is never reused.
    Origin(u8)
}
id! {
    /// A server, unique across all regions.
    NodeId(u16)
}
id! {
    /// One run of a node's process, chosen at random as it starts. It is never written as a fact
    /// about the disk, so no copy of a disk can pass for a process that never stopped.
    RunId(u64)
}
id! {
    /// The number of a lane's replica set. It rises at each change, and fences the old set.
    Generation(u64)
}
id! {
    /// A short stretch of one region's history. Its number exceeds that of every epoch it admits.
    Epoch(u64)
}
id! {
    /// Who a client authenticated as. Writers and keys of different principals never meet.
    Principal(u64)
}

/// A record's place in its stream, counted from 1.
pub type Index = u64;

/// The shards of one append.
pub type Shards = SmallVec<[Shard; 4]>;

/// The most shards that one append may name.
pub const MAX_ATOMIC_SHARDS: usize = 16;

/// The most origins that a cluster can ever have, retired ones included.
pub const MAX_ORIGINS: usize = 16;

impl Shard {
    /// Not a real shard: in every lane, the list of its region's admissions. Each entry is stamped
    /// at tick 0 of the admitting epoch, and holds that epoch's encoded [`Links`](crate::Links).
    pub const ADMISSIONS: Shard = Shard(u32::MAX);
}

impl From<u32> for Shard {
    fn from(number: u32) -> Self {
        Self(number)
    }
}

impl From<&u32> for Shard {
    fn from(number: &u32) -> Self {
        Self(*number)
    }
}

impl From<&Shard> for Shard {
    fn from(shard: &Shard) -> Self {
        *shard
    }
}

/// The log that one origin wrote for one lane. Every region stores every stream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Wire)]
pub struct Stream {
    pub lane: Lane,
    pub origin: Origin,
}

/// Identifies a record: only one is ever written at a given index in a given generation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Wire)]
pub struct Position {
    pub generation: Generation,
    pub index: Index,
}
