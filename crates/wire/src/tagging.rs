//! The tags and guards of a conditional append: its write set and its read set, as in optimistic
//! concurrency control (Kung and Robinson, 1981).
//!
//! If an entry with the guard `(shard, tag, since)` gets the stamp `f`, then no other entry of the same
//! origin with that tag on that shard has a stamp between `since` and `f`.

use ring::digest::{SHA256, digest};
use smallvec::SmallVec;

use crate::{Lane, Layout, Refusal, Shard, Stamp, Wire};

/// The most tags that one append may have, and the most guards. A name counts once for each shard.
pub const MAX_TAGS: usize = 256;

/// A name on one shard. The same name on another shard is another tag.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Wire)]
pub struct Tag {
    pub shard: Shard,
    /// 64 bits of a hash of the name. A collision can cause a needless conflict, and cannot hide one.
    pub hash: u64,
}

impl Tag {
    /// A guard with this hash is stale unless its `since` is past where the lane's clock was [`GUARD_LEASE`] ago.
    pub const LEASE: u64 = u64::from_be_bytes(*b"\0\0\0lease");

    /// A guard with this hash plus `n` is stale once its lane has admitted a region beyond the first `n`.
    pub const REGIONS: u64 = u64::from_be_bytes(*b"regions\0");

    /// The first 64 bits of the name's SHA-256.
    pub fn hash_of(name: &[u8]) -> u64 {
        u64::from_le_bytes(digest(&SHA256, name).as_ref().as_chunks().0[0])
    }
}

/// An append mostly has one or two in a lane, and every replica decodes them, so those take no allocation.
pub type Tags = SmallVec<[Tag; 2]>;

/// It is measured by the head's monotonic clock.
pub const GUARD_LEASE: std::time::Duration = std::time::Duration::from_secs(2);

/// Refuses its append if an entry with `tag` has a stamp above `since`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
pub struct Guard {
    pub tag: Tag,
    /// A local stamp up to which the writer has read the tag's shard. No higher than the append's `after`.
    pub since: Stamp,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub struct Tagging {
    pub tags: Tags,
    pub guards: SmallVec<[Guard; 2]>,
}

impl Tagging {
    /// Whether it suits an append to these shards.
    pub fn check(&self, shards: &[Shard]) -> Result<(), Refusal> {
        if self.tags.len().max(self.guards.len()) > MAX_TAGS {
            return Err(Refusal::TooManyTags);
        }
        let stray = self.shards().find(|shard| !shards.contains(shard));
        stray.map_or(Ok(()), |shard| Err(Refusal::TagOnOtherShard(shard)))
    }

    /// The lanes that hold a tag or a guard, with repeats.
    pub fn lanes(&self, layout: Layout) -> impl Iterator<Item = Lane> {
        self.shards().map(move |shard| layout.lane_of(shard))
    }

    /// The part that concerns one lane, if any does.
    pub fn in_lane(&self, layout: Layout, lane: Lane) -> Option<Self> {
        let is_here = |tag: &Tag| layout.lane_of(tag.shard) == lane;
        let tags: Tags = self.tags.iter().copied().filter(is_here).collect();
        let guards: SmallVec<_> = self.guards.iter().copied().filter(|guard| is_here(&guard.tag)).collect();
        (tags.len() + guards.len() > 0).then_some(Self { tags, guards })
    }

    /// The highest `since` of any guard.
    pub fn since(&self) -> Stamp {
        self.guards.iter().map(|guard| guard.since).fold(Stamp::ZERO, Stamp::max)
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        size_of_val(&self.tags[..]) + size_of_val(&self.guards[..])
    }

    /// The tags, and then the guarded ones.
    pub fn names(&self) -> impl Iterator<Item = Tag> {
        self.tags.iter().copied().chain(self.guards.iter().map(|guard| guard.tag))
    }

    fn shards(&self) -> impl Iterator<Item = Shard> {
        self.names().map(|tag| tag.shard)
    }
}
