//! The names of things. Each is its own type, so that none can be passed for another.

use std::fmt;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::Wire;

macro_rules! id {
    ($(#[$doc:meta])* $name:ident($number:ty), spelled by hand) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize, Wire)]
        pub struct $name(pub $number);
    };
    ($(#[$doc:meta])* $name:ident($number:ty)) => {
        id! { $(#[$doc])* $name($number), spelled by hand }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

id! {
    /// A history that applications append to and replay: a numbered one, or one of a topic's.
    ///
    /// ```text
    /// numbered     0 │ the number, below the cluster's count of shards
    /// reserved     0 │ 2^32 - 1, and the one below it
    /// of a topic   1 │ the topic's id: 52 bits │ its number in the topic: 10 bits
    /// ```
    Shard(u64), spelled by hand
}
id! {
    /// One bit that marks a topic of snapshots, and 51 of a hash of the name. Regions need no agreement to give a name the same shards.
    TopicId(u64), spelled by hand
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
    /// One life of a node's process, chosen at random as it starts. It is never written as a fact
    /// about the disk, so no copy of a disk can pass for a process that never stopped.
    BootId(u64)
}
id! {
    /// A random number that a region draws when it is created. It tells the region from one that was made anew in
    /// the same place of the cluster file.
    RegionUuid(u64), spelled by hand
}

impl RegionUuid {
    /// What a node has until a map or a log has given it its region's.
    pub const UNKNOWN: Self = Self(0);

    pub fn is_known(self) -> bool {
        self != Self::UNKNOWN
    }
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

impl Principal {
    /// Whom no quota binds: every client of a cluster without tokens.
    pub const UNLIMITED: Self = Self(0);
    /// Any administrator who creates a topic.
    pub const ADMINISTRATOR: Self = Self(u64::MAX);
}

/// A record's place in its stream, counted from 1.
pub type Index = u64;

/// The shards of one append.
pub type Shards = SmallVec<[Shard; 4]>;

/// The most shards that one append may name.
pub const MAX_ATOMIC_SHARDS: usize = 16;

/// The most that its entry may have, once raises have spread its keys over more shards.
pub const MAX_ENTRY_SHARDS: usize = 64;

/// The most origins that a cluster can ever have, retired ones included.
pub const MAX_ORIGINS: usize = 16;

/// The most shards that one topic may have.
pub const MAX_TOPIC_SHARDS: u32 = 1 << SHARD_NUMBER_BITS;

const SHARD_NUMBER_BITS: u32 = 10;

/// The lowest of topics' shards. Those of a name's first topic have the sign bit clear, and a varint of nine bytes.
const FIRST_TOPIC_SHARD: u64 = 1 << (TopicId::BITS + SHARD_NUMBER_BITS);

impl Shard {
    /// Not a real shard: in every lane, the list of its region's admissions. Each entry is stamped
    /// at tick 0 of the admitting epoch, and holds that epoch's encoded [`EpochVector`](crate::EpochVector).
    pub const ADMISSIONS: Shard = Shard(u32::MAX as u64);

    /// Not a real shard: in the epoch lane, each [`TopicDefinition`](crate::TopicDefinition) that its region
    /// has created or learned of.
    pub const CATALOGUE: Shard = Shard(u32::MAX as u64 - 1);

    /// Whether Sennit keeps it for itself.
    pub fn is_reserved(self) -> bool {
        self == Self::ADMISSIONS || self == Self::CATALOGUE
    }

    #[inline]
    pub fn is_numbered(self) -> bool {
        self < Self::CATALOGUE
    }

    /// The topic that it belongs to. None for a numbered shard.
    #[inline]
    pub fn topic(self) -> Option<TopicId> {
        let id = self.0.wrapping_sub(FIRST_TOPIC_SHARD) >> SHARD_NUMBER_BITS;
        (id >> TopicId::BITS <= 1).then_some(TopicId(id))
    }

    /// Whether it is of a topic of snapshots. A node sees no name in an append, and checks grants by this.
    #[inline]
    pub fn holds_snapshots(self) -> bool {
        self.topic().is_some_and(|topic| topic.0 & TopicId::SNAPSHOT_BIT != 0)
    }

    /// Its number within its topic, or among the numbered shards.
    #[inline]
    pub fn number(self) -> u32 {
        if self.topic().is_some() { self.0 as u32 % MAX_TOPIC_SHARDS } else { self.0 as u32 }
    }
}

impl TopicId {
    pub const BITS: u32 = 52;
    pub(crate) const SNAPSHOT_BIT: u64 = 1 << (Self::BITS - 1);
    /// The ids from here on are of topics that took a deleted one's name. No name's first id is among them.
    pub const RECREATED: Self = Self(1 << Self::BITS);

    #[inline]
    pub fn shard(self, number: u32) -> Shard {
        assert!(number < MAX_TOPIC_SHARDS, "a topic has no shard {number}");
        Shard(FIRST_TOPIC_SHARD.wrapping_add(self.0 << SHARD_NUMBER_BITS) | u64::from(number))
    }
}

impl fmt::Display for Shard {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.topic() {
            Some(topic) => write!(f, "{topic}/{}", self.number()),
            None => self.0.fmt(f),
        }
    }
}

impl fmt::Display for TopicId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "#{:013x}", self.0)
    }
}

impl From<u32> for Shard {
    fn from(number: u32) -> Self {
        Self(number.into())
    }
}

impl From<&u32> for Shard {
    fn from(number: &u32) -> Self {
        Self::from(*number)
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

impl Generation {
    /// The low bits count one controller's generations, and the others name that controller.
    pub const COUNT_BITS: u32 = 28;

    /// The controller epoch that issued it. One time in 65,536, two histories of a region share a new one.
    pub fn controller_epoch(self) -> u64 {
        self.0 >> Self::COUNT_BITS
    }

    /// Generations of one block have one controller. From protocol version 5 each controller begins its count at random,
    /// so this tells two apart even if they share a controller epoch.
    pub fn block(self) -> u64 {
        self.0 >> 10
    }
}
