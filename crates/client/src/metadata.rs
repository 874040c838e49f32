//! An entry's key and headers. They are the front of its payload, and servers read only the headers that the SDK adds.
//!
//! ```text
//! payload    length of metadata   [key's length + 1, or 0    key    (length, name, length, value)…]   data
//! ```
//!
//! Every entry with a shard of a topic has this form, which costs one byte if it has no metadata. On numbered
//! shards alone the payload is the data. A [`RichEntry`] has a second form of metadata. An entry that named other keys than
//! its own begins with [a list of them](sennit_wire::split_named_keys).

use std::borrow::Cow;

use sennit_wire::{
    KeyName, Malformed, RESERVED_HEADER_PREFIX, ShardSet, Shards, encode_named_keys, put_varint,
    split_named_keys, take_number, take_slice,
};
use smallvec::SmallVec;

pub use crate::limits::{MAX_HEADERS, MAX_HEADERS_BYTES, MAX_KEY_BYTES};
use crate::machine::{Destination, Destinations};
use crate::{BadEntry, RichEntry};

/// Data with a key or headers, for an append to a topic.
///
/// ```
/// let entry = sennit::NewEntry::new("-20").key("account-17").header("trace", "4bf92f35");
/// ```
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct NewEntry<D> {
    pub data: D,
    pub metadata: Metadata,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Metadata {
    /// It chooses the shard. It is no idempotency key: any number of entries may have it.
    pub key: Option<Vec<u8>>,
    pub headers: Vec<(String, String)>,
}

impl<D: AsRef<[u8]>> NewEntry<D> {
    pub fn new(data: D) -> Self {
        Self { data, metadata: Metadata::default() }
    }

    pub fn key(mut self, key: impl AsRef<[u8]>) -> Self {
        self.metadata.key = Some(key.as_ref().into());
        self
    }

    pub fn header(mut self, name: impl Into<String>, value: impl Into<String>) -> Self {
        self.metadata.headers.push((name.into(), value.into()));
        self
    }
}

/// What can be appended: any bytes, a [`NewEntry`], a [`RichEntry`], or bytes [with](WithMetadata) metadata that entries share.
pub trait AsEntry {
    fn data(&self) -> &[u8];

    fn metadata(&self) -> Option<&Metadata> {
        None
    }

    /// The key that chooses its shard.
    fn routing_key(&self) -> Option<&[u8]> {
        self.metadata()?.key.as_deref()
    }

    /// If this gives an entry, that is appended in place of the data and the metadata.
    fn as_rich(&self) -> Option<RichEntry<&[u8]>> {
        None
    }

    /// Whether the SDK has checked its headers, and then added one with a reserved name.
    #[doc(hidden)]
    fn has_own_header(&self) -> bool {
        false
    }
}

/// Refuses an application's header that could be taken for one of Sennit's own.
#[inline]
pub(crate) fn check_header_name(name: &[u8]) -> Result<(), BadEntry> {
    if name.starts_with(RESERVED_HEADER_PREFIX.as_bytes()) { Err(BadEntry::ReservedHeader) } else { Ok(()) }
}

/// A [`NewEntry`] that borrows its parts.
#[derive(Clone, Copy, Debug)]
pub struct WithMetadata<'a>(pub &'a [u8], pub &'a Metadata);

impl<T: AsRef<[u8]>> AsEntry for T {
    #[inline]
    fn data(&self) -> &[u8] {
        self.as_ref()
    }
}

impl<D: AsRef<[u8]>> AsEntry for NewEntry<D> {
    fn data(&self) -> &[u8] {
        self.data.as_ref()
    }

    fn metadata(&self) -> Option<&Metadata> {
        Some(&self.metadata)
    }
}

impl AsEntry for WithMetadata<'_> {
    fn data(&self) -> &[u8] {
        self.0
    }

    fn metadata(&self) -> Option<&Metadata> {
        Some(self.1)
    }
}

impl Metadata {
    pub fn is_empty(&self) -> bool {
        self.key.is_none() && self.headers.is_empty()
    }

    pub fn validate(&self) -> Result<(), BadEntry> {
        let Self { key, headers } = self;
        let is_new = |(place, (name, _)): (usize, &(String, String))| {
            !name.is_empty() && headers[..place].iter().all(|(earlier, _)| earlier != name)
        };
        if key.as_ref().is_some_and(|key| key.len() > MAX_KEY_BYTES) {
            Err(BadEntry::KeyTooLong)
        } else if headers.len() > MAX_HEADERS {
            Err(BadEntry::TooManyHeaders)
        } else if headers.iter().map(|(name, value)| name.len() + value.len()).sum::<usize>()
            > MAX_HEADERS_BYTES
        {
            Err(BadEntry::HeadersTooLarge)
        } else if !headers.iter().enumerate().all(is_new) {
            Err(BadEntry::HeaderName)
        } else {
            headers.iter().try_for_each(|(name, _)| check_header_name(name.as_bytes()))
        }
    }

    pub(crate) fn encode(&self, data: &[u8]) -> Vec<u8> {
        let texts = || self.headers.iter().flat_map(|(name, value)| [name, value]);
        let sized = |length: usize, prefix: usize| length + prefix.max(1).ilog2() as usize / 7 + 1;
        let (key, key_prefix) = self.key.as_ref().map_or((&[][..], 0), |key| (key, key.len() + 1));
        let length =
            sized(key.len(), key_prefix) + texts().map(|it| sized(it.len(), it.len())).sum::<usize>();
        let mut payload = Vec::with_capacity(sized(length, length) + data.len());
        put_varint(&mut payload, length as u64);
        put_varint(&mut payload, key_prefix as u64);
        payload.extend_from_slice(key);
        for text in texts() {
            put_varint(&mut payload, text.len() as u64);
            payload.extend_from_slice(text.as_bytes());
        }
        payload.extend_from_slice(data);
        payload
    }
}

/// An entry as it goes to the servers.
pub struct Addressed<'a> {
    pub shards: Destinations,
    pub payload: Cow<'a, [u8]>,
    /// A shard of a topic was given by its id, which does not show that it exists.
    pub is_by_id: bool,
    /// Its key, unless that chose all of its shards of topics. The client must [check](crate::machine::ClientCore::check_key) it.
    pub key_to_check: Option<&'a [u8]>,
}

impl<'a> Addressed<'a> {
    #[inline]
    pub fn new(
        sets: impl IntoIterator<Item = impl Into<ShardSet>>,
        entry: &'a impl AsEntry,
    ) -> Result<Self, BadEntry> {
        let mut sets = sets.into_iter().map(Into::into);
        match (sets.next(), sets.next()) {
            (Some(set @ (ShardSet::One(_) | ShardSet::Topic { .. })), None) => {
                Self::without_list([set], entry)
            }
            (first, second) => {
                Self::with_any_list(first.into_iter().chain(second).chain(sets).collect(), entry)
            }
        }
    }

    fn with_any_list(sets: SmallVec<[ShardSet; 3]>, entry: &'a impl AsEntry) -> Result<Self, BadEntry> {
        let mut addressed = Self::without_list(sets.iter().copied(), entry)?;
        let list = list_named_keys(&sets, entry.routing_key());
        if !list.is_empty() {
            addressed.payload = [&list[..], &addressed.payload].concat().into();
        }
        Ok(addressed)
    }

    #[inline]
    fn without_list(
        sets: impl IntoIterator<Item = ShardSet>,
        entry: &'a impl AsEntry,
    ) -> Result<Self, BadEntry> {
        let (mut is_by_id, mut names_key) = (false, false);
        let note = |set: &ShardSet| {
            is_by_id |= matches!(set, ShardSet::One(shard) if shard.topic().is_some());
            names_key |= matches!(set, ShardSet::Key(_));
        };
        let shards = choose_destinations(sets.into_iter().inspect(note), entry);
        let key_to_check = entry.routing_key().filter(|_| is_by_id || names_key);
        let has_topic = shards.iter().any(|it| it.shard.topic().is_some());
        if let Some(rich) = entry.as_rich() {
            if !entry.has_own_header() {
                rich.validate()?;
            }
            return has_topic
                .then(|| Self { shards, payload: rich.encode().into(), is_by_id, key_to_check })
                .ok_or(BadEntry::NeedsTopic);
        }
        let payload = match entry.metadata().filter(|metadata| !metadata.is_empty()) {
            None if !has_topic => entry.data().into(),
            None => [&[0], entry.data()].concat().into(),
            Some(_) if !has_topic => return Err(BadEntry::NeedsTopic),
            Some(metadata) => metadata.validate().map(|()| metadata.encode(entry.data()))?.into(),
        };
        Ok(Self { shards, payload, is_by_id, key_to_check })
    }
}

/// What goes before the entry's payload. It is empty if the entry is sent to no topic twice, nor by any other key than its own.
pub(crate) fn list_named_keys(sets: &[ShardSet], own_key: Option<&[u8]>) -> Vec<u8> {
    let topic_of = |set: &ShardSet| set.range().0.topic();
    if sets.iter().all(|set| topic_of(set).is_none()) {
        return Vec::new();
    }
    let own = own_key.map(KeyName::of);
    let name_in = |set: &ShardSet| if let ShardSet::Key(key) = set { Some(key.hashes.name()) } else { own };
    let mut topics = SmallVec::<[_; 3]>::from_iter(sets.iter().filter_map(topic_of));
    topics.sort_unstable();
    if topics.is_sorted_by(|one, next| one < next) && sets.iter().all(|set| name_in(set) == own) {
        return Vec::new();
    }
    encode_named_keys(sets.iter().filter_map(|set| topic_of(set).zip(name_in(set))).collect())
}

/// The shards that an append of the entry goes to. Without a key its data stands in, so that a repeat agrees.
#[inline]
pub fn choose_shards(sets: impl IntoIterator<Item = impl Into<ShardSet>>, entry: &impl AsEntry) -> Shards {
    Destination::shards(&choose_destinations(sets, entry), |it| it.shard)
}

#[inline]
pub(crate) fn choose_destinations(
    sets: impl IntoIterator<Item = impl Into<ShardSet>>,
    entry: &impl AsEntry,
) -> Destinations {
    let choose = |set| match set {
        ShardSet::One(shard) => shard.into(),
        ShardSet::Key(key) => Destination { shard: key.shard(), hash: Some(key.hash) },
        ShardSet::Topic { id, key_hash, key_modulus, .. } => {
            let hash = key_hash.of(entry.routing_key().unwrap_or(entry.data()));
            Destination { shard: id.shard(hash % key_modulus), hash: Some(hash) }
        }
    };
    sets.into_iter().map(Into::into).map(choose).collect()
}

/// Splits the payload of a topic's entry into its encoded metadata and its data.
#[inline]
pub(crate) fn split_payload(payload: &[u8]) -> Result<(&[u8], &[u8]), Malformed> {
    let mut payload = split_named_keys(payload).1;
    let length = take_number(&mut payload)?;
    Ok((take_slice(&mut payload, length)?, payload))
}

#[cfg(test)]
mod tests {
    use sennit_wire::{Shard, TopicId};

    use super::*;

    fn address(entry: &NewEntry<&str>) -> Result<Vec<u8>, BadEntry> {
        Addressed::new([Shard(3), TopicId(7).shard(0)], entry).map(|addressed| addressed.payload.into())
    }

    #[test]
    fn the_encoding_never_changes() {
        assert_eq!(address(&NewEntry::new("data")).unwrap(), b"\0data");
        assert_eq!(
            address(&NewEntry::new("data").key("k").header("a", "bc")).unwrap(),
            b"\x07\x02k\x01a\x02bcdata"
        );
        assert_eq!(Addressed::new([3], &"data").unwrap().payload, &b"data"[..]);
    }

    #[test]
    fn metadata_of_any_size_is_read_back() {
        for (key, value) in
            [(None, 0), (Some(0), 127), (Some(126), 128), (Some(127), 1), (Some(1024), 16_383)]
        {
            let mut entry = NewEntry::new("data").header("n", "v".repeat(value));
            entry.metadata.key = key.map(|length| vec![0xff; length]);
            let payload = address(&entry).unwrap();
            let (encoded, data) = split_payload(&payload).unwrap();
            let read = crate::rich_entry::Decoded::new(encoded);
            assert_eq!((read.key, data), (entry.metadata.key.as_deref(), &b"data"[..]));
            assert_eq!(Vec::from_iter(read.headers()), [(&b"n"[..], Some("v".repeat(value).as_bytes()))]);
        }
    }

    #[test]
    fn each_limit_has_its_own_error() {
        let new = || NewEntry::new("data");
        let many = (0..=MAX_HEADERS).fold(new(), |entry, number| entry.header(number.to_string(), ""));
        assert_eq!(address(&many), Err(BadEntry::TooManyHeaders));
        assert_eq!(address(&new().key([0; MAX_KEY_BYTES + 1])), Err(BadEntry::KeyTooLong));
        assert_eq!(
            address(&new().header("n", "v".repeat(MAX_HEADERS_BYTES))),
            Err(BadEntry::HeadersTooLarge)
        );
        assert_eq!(address(&new().header("n", "1").header("n", "2")), Err(BadEntry::HeaderName));
        assert_eq!(address(&new().header("", "1")), Err(BadEntry::HeaderName));
        assert_eq!(Addressed::new([3], &new().key("k")).err(), Some(BadEntry::NeedsTopic));
    }
}
