//! Topics: names for sets of shards. docs/TOPICS.md specifies both hashes, with these test vectors.

use ring::digest::{SHA256, digest};

use crate::{Decoder, Encoder, MAX_TOPIC_SHARDS, Malformed, Schema, Shard, TopicId, Wire, checksum};

/// A region refuses to create a topic once it knows of this many.
pub const MAX_TOPICS: usize = 10_000;

pub const MAX_TOPIC_NAME_BYTES: usize = 128;

/// A consumer group keeps its log in the topic of this prefix and its name. No other name begins with `_`.
pub const GROUP_PREFIX: &str = "_group.";

/// The most topics in one answer.
pub const TOPICS_PER_PAGE: u32 = 256;

/// One record of the catalogue. It is encoded with its length, so a later version can add a topic's settings
/// as [`Added`](crate::Added) fields, and this one will pass over them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TopicDefinition {
    pub name: String,
    pub shards: u32,
}

/// A topic as one region knows it.
#[derive(Clone, Debug, PartialEq, Eq, Wire)]
pub struct TopicListing {
    pub definition: TopicDefinition,
    /// None of the first so many origins can still create it with more shards. Zero while one may.
    pub settled_among: u8,
}

/// A name or a count of shards that no topic can have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadTopic {
    #[error(
        "a topic's name begins with a letter, has up to 128 ASCII letters, digits, dots, dashes and underscores, \
         and is not `all` or `none`"
    )]
    Name,
    #[error("a topic has 1 to {MAX_TOPIC_SHARDS} shards")]
    ShardCount,
    #[error("a consumer group's own topic has one shard")]
    GroupShardCount,
}

impl TopicId {
    /// The first 52 bits of the name's SHA-256.
    pub fn of(name: &str) -> Result<Self, BadTopic> {
        let is_valid = name.len() <= MAX_TOPIC_NAME_BYTES
            && name
                .strip_prefix(GROUP_PREFIX)
                .unwrap_or(name)
                .starts_with(|first: char| first.is_ascii_alphabetic())
            && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(&byte))
            && !matches!(name, "all" | "none");
        let hash = digest(&SHA256, name.as_bytes());
        let word = u64::from_be_bytes(*hash.as_ref().first_chunk().expect("a digest is longer"));
        if is_valid { Ok(Self(word >> (u64::BITS - Self::BITS))) } else { Err(BadTopic::Name) }
    }

    /// The first and last shards that the topic could ever have.
    pub fn shard_range(self) -> (Shard, Shard) {
        (self.shard(0), self.shard(MAX_TOPIC_SHARDS - 1))
    }

    /// The shard for a key: its CRC-32C, modulo the topic's count of shards.
    #[inline]
    pub fn shard_for(self, key: &[u8], shards: u32) -> Shard {
        self.shard(checksum(key) % shards)
    }
}

/// One shard, or a whole topic. An append to a topic goes to one of its shards, and a read takes them all.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ShardSet {
    One(Shard),
    /// The fields are as in [`TopicListing`].
    Topic {
        id: TopicId,
        shards: u32,
        settled_among: u8,
    },
}

impl ShardSet {
    /// Every shard that it could ever have.
    pub fn range(self) -> (Shard, Shard) {
        match self {
            Self::One(shard) => (shard, shard),
            Self::Topic { id, .. } => id.shard_range(),
        }
    }

    /// The shards that it is known to have.
    pub fn known_shards(self) -> impl Iterator<Item = Shard> {
        self.possible_shards(0)
    }

    /// The shards that can have entries, in a cluster with this many origins.
    pub fn possible_shards(self, origins: u8) -> impl Iterator<Item = Shard> {
        let count = match self {
            Self::One(_) => 1,
            Self::Topic { shards, settled_among, .. } if settled_among >= origins => shards,
            Self::Topic { .. } => MAX_TOPIC_SHARDS,
        };
        (0..count).map(move |number| Shard(self.range().0.0 + u64::from(number)))
    }
}

impl<T: Into<Shard>> From<T> for ShardSet {
    #[inline]
    fn from(shard: T) -> Self {
        Self::One(shard.into())
    }
}

impl TopicDefinition {
    /// Checks the definition, and returns its topic's id.
    pub fn validate(&self) -> Result<TopicId, BadTopic> {
        let id = TopicId::of(&self.name)?;
        if self.name.starts_with(GROUP_PREFIX) && self.shards != 1 {
            return Err(BadTopic::GroupShardCount);
        }
        if (1..=MAX_TOPIC_SHARDS).contains(&self.shards) { Ok(id) } else { Err(BadTopic::ShardCount) }
    }
}

impl Wire for TopicDefinition {
    fn describe(schema: &mut Schema) {
        schema.group("sized", "TopicDefinition", <(String, u32)>::describe);
    }

    fn encode(&self, out: &mut Encoder) {
        (self.name.clone(), self.shards).to_bytes().encode(out);
    }

    fn decode(input: &mut Decoder) -> Result<Self, Malformed> {
        let (name, shards) = Wire::decode(&mut Decoder::new(Wire::decode(input)?))?;
        Ok(Self { name, shards })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Lane, Layout};

    #[test]
    fn the_documented_hashes_never_change() {
        let orders = TopicId::of("orders").unwrap();
        assert_eq!(orders, TopicId(0x1c168adb00d20));
        let keys = [&b""[..], b"alice", b"account-17", b"123456789"];
        assert_eq!(keys.map(checksum), [0x00000000, 0xfb02028e, 0x25531d5f, 0xe3069283]);
        assert_eq!(keys.map(|key| orders.shard_for(key, 12).number()), [0, 10, 7, 3]);
    }

    #[test]
    fn small_topics_spread_over_the_lanes_and_one_topic_fills_them_evenly() {
        let layout = Layout { shards: 400, lanes: 16, max_entry_bytes: 1 };
        let lanes = |shards: Vec<Shard>| {
            shards
                .into_iter()
                .map(|it| layout.lane_of(it))
                .collect::<std::collections::BTreeSet<Lane>>()
                .len()
        };
        let topic = |number| TopicId::of(&format!("topic-{number}")).unwrap();
        assert_eq!(lanes((0..200).map(|number| topic(number).shard(0)).collect()), 16);
        assert_eq!(lanes((0..16).map(|number| topic(0).shard(number)).collect()), 16);
    }

    #[test]
    fn a_name_cannot_be_mistaken_for_anything_else_in_a_list_of_shards() {
        for name in ["", "3", "3-7", "a,b", "a/1", "all", "none", "_own", "a b", "é", &"a".repeat(129)] {
            assert_eq!(TopicId::of(name), Err(BadTopic::Name), "{name}");
        }
    }

    #[test]
    fn fields_of_a_later_version_are_passed_over() {
        let later = (("orders".to_string(), 8u32), "settings".to_string()).to_bytes().to_bytes();
        assert_eq!(
            TopicDefinition::from_bytes(later),
            Ok(TopicDefinition { name: "orders".into(), shards: 8 })
        );
    }
}
