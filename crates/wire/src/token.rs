//! A client's token: a secret, and what it grants.
//!
//! The grants are part of the token, and a node knows a token only by its hash. So they can never
//! change, every node judges a request the same way on every retry, and a client can tell before
//! sending an entry that it would be refused.
//!
//! See journal/41.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;
use std::sync::{PoisonError, RwLock};

use bytes::Bytes;

use crate::{
    Bookmark, Decoder, Encoder, MAX_INCARNATIONS, MAX_TOPIC_SHARDS, MAX_TOPICS, Malformed, Schema, Shard,
    TopicId, Trailing, Wire, has_shard,
};

#[derive(Clone)]
pub struct Token {
    pub grants: Grants,
    pub secret: Bytes,
}

/// A token as it is encoded. The grant to erase follows this, unless it is empty, as in all tokens from before it existed.
mod encoded {
    use super::*;

    #[derive(Wire)]
    pub struct Token {
        pub grants: Grants,
        pub secret: Bytes,
    }

    #[derive(Wire)]
    pub struct Grants {
        pub append: ShardRanges,
        pub read: ShardRanges,
        pub trim: ShardRanges,
        pub admin: bool,
    }
}

impl Wire for Token {
    /// It leaves out the trailing field.
    fn describe(schema: &mut Schema) {
        encoded::Token::describe(schema);
    }

    fn encode(&self, out: &mut Encoder) {
        let Self { grants: Grants { append, read, trim, erase, admin }, secret } = self.clone();
        let grants = encoded::Grants { append, read, trim, admin };
        (encoded::Token { grants, secret }, Trailing(erase)).encode(out);
    }

    fn decode(input: &mut Decoder) -> Result<Self, Malformed> {
        let (encoded::Token { grants, secret }, Trailing(erase)) = Wire::decode(input)?;
        let encoded::Grants { append, read, trim, admin } = grants;
        Ok(Self { grants: Grants { append, read, trim, erase, admin }, secret })
    }
}

impl Token {
    /// How much of a secret is random. A renewed token's goes on with its [inherited tag](Self::inherited_tag).
    pub const RANDOM_BYTES: usize = 32;

    /// If it was renewed: what marks the idempotency keys that were made with any of its secrets.
    pub fn inherited_tag(&self) -> Option<u64> {
        Some(u64::from_le_bytes(self.secret.get(Self::RANDOM_BYTES..)?.try_into().ok()?))
    }
}

/// Any token may ask for status and metrics. All else must be granted.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Grants {
    pub append: ShardRanges,
    pub read: ShardRanges,
    /// May trim these shards, and change the retention of these topics.
    pub trim: ShardRanges,
    /// May [erase](crate::Erasure) these shards and topics, in every region. No other grant implies it.
    pub erase: ShardRanges,
    /// May give [orders](crate::AdminCommand) to the controller, and trim anything.
    pub admin: bool,
}

/// Inclusive ranges of shards, written as `3,10-19,orders,ledger/0-3`, `all` or `none`. A topic's name alone
/// stands for every shard that it could have. A name also stands for each later topic that takes it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub struct ShardRanges(pub Vec<(Shard, Shard)>);

/// No list of numbers can spell this, since those end at `u32::MAX`.
const EVERY_SHARD: (Shard, Shard) = (Shard(0), Shard(u64::MAX));

const OUTLINE_RANGES: usize = 16;

impl Grants {
    /// An administrator's, which do not include erasing.
    pub fn everything() -> Self {
        Self {
            append: ShardRanges::all(),
            read: ShardRanges::all(),
            trim: ShardRanges::default(),
            erase: ShardRanges::default(),
            admin: true,
        }
    }

    /// Whoever writes a snapshot chooses what the next trim behind it deletes, so that needs the grant to trim too.
    /// Whoever writes to Kafka's groups can change every commit, so only an administrator has those by `all`.
    #[inline]
    pub fn may_append(&self, shard: Shard) -> bool {
        let is_left_out = (shard.holds_snapshots() && !self.trim.contains(shard))
            || (shard.holds_kafka_groups() && self.append.is_all());
        self.append.contains(shard) && (self.admin || !is_left_out)
    }

    /// The shards that it may trim.
    pub fn trimmable(&self) -> ShardRanges {
        if self.admin { ShardRanges::all() } else { self.trim.clone() }
    }
}

impl ShardRanges {
    pub fn all() -> Self {
        Self(vec![EVERY_SHARD])
    }

    pub fn is_all(&self) -> bool {
        self.0 == [EVERY_SHARD]
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn has_repeats(&self) -> bool {
        let mut ranges = self.0.clone();
        ranges.sort_unstable();
        ranges.windows(2).any(|pair| pair[0].1 >= pair[1].0)
    }

    pub fn overlaps(&self, other: &Self) -> bool {
        self.0.iter().any(|one| other.0.iter().any(|other| one.0 <= other.1 && other.0 <= one.1))
    }

    /// A few ranges that have all of these shards, and others only if these are many ranges.
    pub fn outline(&self) -> Self {
        let mut ranges = self.0.clone();
        ranges.sort_unstable();
        let rest = ranges.split_off(ranges.len().min(OUTLINE_RANGES - 1));
        ranges.extend(rest.into_iter().reduce(|all, next| (all.0, all.1.max(next.1))));
        Self(ranges)
    }

    pub fn contains_topic(&self, topic: TopicId) -> bool {
        self.is_all() || self.0.iter().any(|range| in_topic(*range, topic) == topic.shard_range())
    }

    #[inline]
    pub fn contains(&self, shard: Shard) -> bool {
        let has = |(first, last)| (first..=last).contains(&shard);
        self.0.iter().any(|range| has(*range))
            || shard.topic().is_some_and(|topic| self.0.iter().any(|range| has(in_topic(*range, topic))))
    }

    /// The ranges, with each name standing for the topic of that name which the bookmark has.
    pub fn for_bookmark(&self, bookmark: &Bookmark) -> Vec<(Shard, Shard)> {
        let held = bookmark.shards.iter().filter_map(|(first, _)| first.topic());
        let recreated = Vec::from_iter(held.filter(|topic| *topic >= TopicId::RECREATED));
        let place = |range: &(Shard, Shard)| {
            if recreated.is_empty() || has_shard(&bookmark.shards, range.0) {
                return None;
            }
            let find = |ids: &[TopicId]| ids.iter().copied().find(|id| recreated.binary_search(id).is_ok());
            Some(in_topic(*range, with_later_ids(range.0.topic()?, find)?))
        };
        self.0.iter().map(|range| place(range).unwrap_or(*range)).collect()
    }
}

/// Moves a range to this topic, if it is of the first that had the same name.
fn in_topic(range @ (first, last): (Shard, Shard), topic: TopicId) -> (Shard, Shard) {
    let has_its_name = topic >= TopicId::RECREATED
        && first.topic() == last.topic()
        && first.topic().is_some_and(|it| with_later_ids(it, |ids| ids.binary_search(&topic).is_ok()));
    if has_its_name { (topic.shard(first.number()), topic.shard(last.number())) } else { range }
}

/// Shows `look` every id that a later topic of this one's name can have, ascending.
/// They take a thousand hashes, and grants are checked for each entry, so they are cached: 8 KiB for a name.
fn with_later_ids<T>(first: TopicId, look: impl FnOnce(&[TopicId]) -> T) -> T {
    static CACHE: RwLock<BTreeMap<TopicId, Vec<TopicId>>> = RwLock::new(BTreeMap::new());
    if let Some(ids) = CACHE.read().unwrap_or_else(PoisonError::into_inner).get(&first) {
        return look(ids);
    }
    let mut ids = Vec::from_iter((1..MAX_INCARNATIONS).map(|number| first.incarnation(number)));
    ids.sort_unstable();
    let mut cache = CACHE.write().unwrap_or_else(PoisonError::into_inner);
    if cache.len() >= MAX_TOPICS {
        cache.pop_first();
    }
    look(cache.entry(first).or_insert(ids))
}

impl FromStr for ShardRanges {
    type Err = Malformed;

    fn from_str(text: &str) -> Result<Self, Malformed> {
        let range = |part: &str| {
            let (topic, numbers) = match part.trim().split_once('/') {
                Some((name, numbers)) => (Some(TopicId::of(name).ok()?), numbers),
                None => match TopicId::of(part.trim()) {
                    Ok(topic) => return Some(topic.shard_range()),
                    Err(_) => (None, part),
                },
            };
            let (first, last) = numbers.split_once('-').unwrap_or((numbers, numbers));
            let (first, last): (u32, u32) = (first.trim().parse().ok()?, last.trim().parse().ok()?);
            match topic {
                _ if first > last => None,
                Some(topic) => (last < MAX_TOPIC_SHARDS).then(|| (topic.shard(first), topic.shard(last))),
                None => Some((first.into(), last.into())),
            }
        };
        match text {
            "all" => Ok(Self::all()),
            "none" => Ok(Self::default()),
            _ => {
                let ranges = text.split(',').map(range).collect::<Option<_>>();
                ranges.map(Self).ok_or(Malformed("shards look like 3,7,10-19 or orders,ledger/0-3 or all"))
            }
        }
    }
}

impl fmt::Display for ShardRanges {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let spell = |&(first, last): &(Shard, Shard)| {
            if first == last { first.to_string() } else { format!("{first}-{last}") }
        };
        match self.0[..] {
            [] => f.write_str("none"),
            [EVERY_SHARD] => f.write_str("all"),
            _ => f.write_str(&self.0.iter().map(spell).collect::<Vec<_>>().join(",")),
        }
    }
}

impl fmt::Display for Grants {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let trim = if self.trim.is_empty() { String::new() } else { format!("; trim {}", self.trim) };
        let erase = if self.erase.is_empty() { String::new() } else { format!("; erase {}", self.erase) };
        write!(
            f,
            "append {}; read {}{trim}{erase}{}",
            self.append,
            self.read,
            if self.admin { "; admin" } else { "" }
        )
    }
}

impl fmt::Debug for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Token").field("grants", &self.grants).finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_grant_covers_the_later_topics_of_its_name_and_none_of_a_name_with_a_nearby_id() {
        for name in ["orders", "_snapshot.orders"] {
            let (granted, first) = (name.parse::<ShardRanges>().unwrap(), TopicId::of(name).unwrap());
            for number in 0..MAX_INCARNATIONS {
                let own = first.incarnation(number);
                assert!(granted.contains_topic(own) && granted.contains(own.shard(7)));
                assert_eq!((own.shard(7).topic(), own.shard(7).number()), (Some(own), 7));
                assert_eq!(own.shard(7).holds_snapshots(), name != "orders");
                for bit in 0..TopicId::BITS {
                    let other = TopicId(first.0 ^ 1 << bit).incarnation(number);
                    assert!(!granted.contains_topic(other) && !granted.contains(other.shard(7)));
                }
            }
        }
        let later = TopicId::of("orders").unwrap().incarnation(1);
        assert_eq!(later, TopicId(0x1468d86daa9a1e));
        let some: ShardRanges = "orders/0-3".parse().unwrap();
        assert!(some.contains(later.shard(3)) && !some.contains(later.shard(4)));
    }
}
