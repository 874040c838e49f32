//! A key of a topic, which programs name in place of a shard.
//!
//! A shard that a program had worked out would go stale: another region may place the key elsewhere (K1), and so may this
//! one after a restore. So only the client turns a key into shards, each time, by its own lookup. See journal/226.

use sennit_wire::{Shard, ShardSet};

/// What [`Topic::key`](crate::Topic::key) gives. It will do wherever a shard does, but for a trim.
///
/// An append goes to the key's shard in its own region. A read takes every shard that can have the key from any region,
/// with the other keys' entries that those have, which [`read_only`](crate::Session::read_only) leaves out.
/// It is no number, and cannot be compared or hashed.
#[derive(Clone, Copy, Debug)]
pub struct TopicKey(pub(crate) sennit_wire::PlacedKey);

/// Where one lookup puts a key. It is for showing to people. To append or read, use the [`TopicKey`], which stays right.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeyLocation {
    /// Where the lookup's region appends it.
    pub here: Shard,
    /// Where any region does, ascending. More may be added until the topic [is settled](crate::Topic::is_settled).
    pub anywhere: Vec<Shard>,
}

/// One shard of an append: by its number or id, or by a key.
#[derive(Clone, Copy, Debug)]
pub enum ShardOrKey {
    Shard(Shard),
    Key(TopicKey),
}

impl<T: Into<Shard>> From<T> for ShardOrKey {
    fn from(shard: T) -> Self {
        Self::Shard(shard.into())
    }
}

impl From<TopicKey> for ShardOrKey {
    fn from(key: TopicKey) -> Self {
        Self::Key(key)
    }
}

impl From<&TopicKey> for ShardOrKey {
    fn from(key: &TopicKey) -> Self {
        Self::Key(*key)
    }
}

impl From<TopicKey> for ShardSet {
    #[inline]
    fn from(key: TopicKey) -> Self {
        Self::Key(key.0)
    }
}

impl From<&TopicKey> for ShardSet {
    #[inline]
    fn from(key: &TopicKey) -> Self {
        Self::Key(key.0)
    }
}

impl From<ShardOrKey> for ShardSet {
    fn from(one: ShardOrKey) -> Self {
        match one {
            ShardOrKey::Shard(shard) => Self::One(shard),
            ShardOrKey::Key(key) => key.into(),
        }
    }
}

impl ShardOrKey {
    /// None for a whole topic.
    pub fn of(set: ShardSet) -> Option<Self> {
        match set {
            ShardSet::One(shard) => Some(Self::Shard(shard)),
            ShardSet::Key(key) => Some(Self::Key(TopicKey(key))),
            ShardSet::Topic { .. } => None,
        }
    }
}
