//! The things that a client can do or see, and the marks that a test adds.
//!
//! A recorder chooses the numbers that name appends, sessions, clients, readers, contexts and writers.
//! Each must be unique among its kind, across all the files of a history.
//!
//! Record a beginning *before* the call and a result *after* it. The events of one session, and of one
//! reader, must be recorded in the order that they happened. Others may come in any order.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use smallvec::SmallVec;

/// Nanoseconds from any fixed moment that all recorders share.
pub type Time = u64;

/// A place in [`Header::regions`](crate::Header::regions). A re-created region takes a new one.
pub type Region = u8;

/// Shard ids, in any order.
pub type Shards = SmallVec<[u64; 4]>;

/// An entry's identity. Any packing will do, unless there are [guards](Guard). Then it must keep the order
/// of each origin's stamps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Stamp(pub u128);

/// A shard, and a number that stands for a name on it.
pub type Tag = (u64, u64);

/// Forbids its append to follow an entry of the same origin that has the tag and a stamp above `since`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Guard {
    pub tag: Tag,
    pub since: Stamp,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Event {
    /// An append that never gets an [`Event::AppendEnded`] was never answered.
    AppendBegun {
        /// Also carried in the payload, so that a delivery can name it.
        id: u64,
        session: u64,
        client: u64,
        region: Region,
        shards: Shards,
        /// Any hash of the payload.
        digest: u64,
        /// A keyed append may be begun again under the same `id`, by any session of the region. It has
        /// no place in its session's pipeline.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        keyed: bool,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        writer: Option<Writer>,
    },
    AppendEnded {
        id: u64,
        session: u64,
        outcome: Outcome,
    },

    /// Append `id` has the key that was first given to append `first`, but other shards or another payload.
    KeyShared {
        id: u64,
        first: u64,
    },

    /// Append `id` is conditional. If it has a key, all of its attempts have these tags and guards. It has
    /// no place in its session's pipeline.
    AppendTagged {
        id: u64,
        tags: Vec<Tag>,
        guards: Vec<Guard>,
    },
    /// A guard of append `id` failed on the entry with this stamp. Its [`Event::AppendEnded`] comes too.
    GuardFailed {
        id: u64,
        entry: Stamp,
        /// The cluster said that it had forgotten that entry's tags, and not that one was guarded.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        stale: bool,
    },

    /// `context` stands for all that the session had seen by now.
    ContextExported {
        session: u64,
        context: u64,
    },
    /// The session has successfully taken the context on.
    ContextImported {
        session: u64,
        context: u64,
    },

    ReadBegun {
        reader: u64,
        /// The session whose later appends come after what this reader is given, if there is one.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        session: Option<u64>,
        client: u64,
        region: Region,
        shards: Shards,
        start: Start,
        until: Until,
    },
    /// A reader from the end has fixed its start, and must get every append begun from now on.
    /// Without this event, its first delivery says so.
    ReadOpened {
        reader: u64,
    },
    /// By the true logs, this append is before the start of a reader from a time: both it and all that precede it from its
    /// origin, on the reader's shards, have earlier times. It may come at any point after the read began.
    BeforeStart {
        reader: u64,
        id: u64,
    },
    /// The application will ask this reader for nothing for so long, though its client goes on.
    ReadPaused {
        reader: u64,
        nanos: u64,
    },
    /// Every field is as the reader got it: `shards` are all of the entry's.
    Delivered {
        reader: u64,
        id: u64,
        digest: u64,
        origin: Region,
        shards: Shards,
        stamp: Stamp,
    },
    ReadEnded {
        reader: u64,
        ending: Ending,
    },

    /// The opening has returned, so the writer's earlier incarnations in this region are fenced.
    WriterOpened {
        region: Region,
        writer: Writer,
    },
    /// What a reopened writer was told about an append of an earlier incarnation.
    WriterTold {
        id: u64,
        committed: bool,
    },

    /// A client has begun to create a topic, which goes by the id of its first shard. The others follow that.
    TopicRequested {
        topic: u64,
        shards: u32,
    },
    /// The answer to a creation or a lookup that began at `began`. An unknown topic has no shards.
    TopicSeen {
        region: Region,
        began: Time,
        topic: u64,
        shards: u32,
        /// The count was said to be final.
        settled: bool,
    },

    /// The client was killed, or frozen for good.
    ClientDied {
        client: u64,
    },
    ClientPaused {
        client: u64,
    },
    ClientResumed {
        client: u64,
    },

    /// The link between two regions was cut, in one direction or both.
    Split {
        between: [Region; 2],
    },
    /// Every link is whole again.
    Healed,
    /// Anything done to a node. The timed promises excuse its region until [`Event::NodeRecovered`].
    NodeFault {
        region: Region,
        node: String,
        what: String,
    },
    /// The region has had its time to get over every fault of this node.
    NodeRecovered {
        region: Region,
        node: String,
    },
    /// The region is gone for good, with whatever it had not shipped.
    RegionDestroyed {
        region: Region,
    },
    /// The regions have caught up: a read to the end that begins after this must hold everything that
    /// was acknowledged or delivered anywhere before it.
    Settled,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Acknowledged(Stamp),
    /// Definitely not appended: with a key, by no attempt before or after this one.
    Refused,
    /// It may appear or not.
    Unknown,
    /// Unknown, because the cluster says that it has forgotten.
    TooOld,
    /// The cluster says that another append took the key. See [`Event::KeyShared`].
    KeyReused,
}

/// One life of a named writer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Writer {
    /// A number that stands for the name.
    pub name: u64,
    /// Any number that is higher for an opening that fences another.
    pub incarnation: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Start {
    /// The first entry ever. The reader must get everything, or be told that some is gone.
    Beginning,
    /// Whatever retention has left.
    Oldest,
    End,
    /// The bookmark that `reader` had after `deliveries` of its own deliveries, in any region.
    Bookmark {
        reader: u64,
        deliveries: u64,
    },
    /// The stamp of this append.
    Entry {
        id: u64,
    },
    /// Some time. The reader may start anywhere, and must skip nothing after that but what is [`Event::BeforeStart`].
    Time,
    /// The last so many entries.
    Last {
        count: u64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Until {
    End,
    Forever,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ending {
    ReachedEnd,
    /// The application stopped reading.
    Abandoned,
    /// Retention had dropped something that it was due.
    Trimmed,
    /// Any other error.
    Failed,
}

impl Stamp {
    /// Up to 32 hexadecimal digits stand for themselves, and the command line's `41.1250.3.0` is packed in
    /// order. Other text stands for its 128-bit FNV-1a hash.
    pub fn from_text(text: &str) -> Self {
        let parts: Option<Vec<u64>> = text.split('.').map(|part| part.parse().ok()).collect();
        if let Some(&[epoch, tick @ 0..0x1_0000_0000_0000, lane @ 0..4096, origin @ 0..16]) = parts.as_deref()
        {
            return Self(u128::from(epoch) << 64 | u128::from(tick << 16 | lane << 4 | origin));
        }
        const BASIS: u128 = 0x6c62272e07bb014262b821756295c58d;
        const PRIME: u128 = 1 << 88 | 0x13b;
        let hash = |_| text.bytes().fold(BASIS, |hash, byte| (hash ^ u128::from(byte)).wrapping_mul(PRIME));
        Self(u128::from_str_radix(text, 16).unwrap_or_else(hash))
    }
}

impl fmt::Display for Stamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:x}", self.0)
    }
}

impl Serialize for Stamp {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for Stamp {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Text;
        impl de::Visitor<'_> for Text {
            type Value = Stamp;

            fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str("a stamp, as a string")
            }

            fn visit_str<E>(self, text: &str) -> Result<Stamp, E> {
                Ok(Stamp::from_text(text))
            }
        }
        deserializer.deserialize_str(Text)
    }
}
