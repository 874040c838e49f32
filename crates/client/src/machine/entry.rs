//! What a reader delivers.

use std::time::{Duration, SystemTime};

use bytes::{Buf, Bytes};
use sennit_wire::{
    AtomicHeader, KeyFilter, KeyMatch, KeyName, Origin, PerOrigin, Shard, ShardChunk, Shards, Stamp, TopicId,
    decode_named_keys, is_hidden_header, split_named_keys,
};

use crate::rich_entry::Decoded;
use crate::{RichEntry, metadata};

const UNCOUNTED: u64 = 1 << 63;
const UNRECORDED_KEYS: u64 = 1 << 62;

/// One entry of the log. Its data may share memory with its neighbours': copy it to keep it long.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// Its identity, the same in every region.
    pub stamp: Stamp,
    pub data: Bytes,
    /// Its time in milliseconds, and the flags [`UNCOUNTED`] and [`UNRECORDED_KEYS`], for which there is no other room.
    time_ms: u64,
    details: EntryDetails,
}

/// Most entries have one shard and no metadata, and need no allocation.
#[derive(Clone, Debug, PartialEq, Eq)]
enum EntryDetails {
    Plain(Shard),
    Boxed(Box<BoxedDetails>),
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct BoxedDetails {
    shards: Shards,
    /// The front of its payload, if that lists the keys that it named. Few do.
    named_keys: Option<Box<[u8]>>,
    metadata: Bytes,
    shown_key: ShownKey,
    starts_anew: bool,
}

/// An entry's keys in a topic are those that placed it there. So a read by the key that a reader is shown always has the entry.
#[derive(Clone, Debug, PartialEq, Eq)]
enum ShownKey {
    Own,
    /// Its own key placed it in none of the topics that it was read from, and this one alone did.
    Other(Box<[u8]>),
    /// Several others did, or one of which only a hash is kept.
    None,
}

impl ShownKey {
    /// For a reader of this shard. `list` is [the front of a payload](split_named_keys).
    fn on(shard: Shard, list: &[u8], metadata: &[u8]) -> Self {
        let Some(own) = Decoded::new(metadata).key.map(KeyName::of) else { return Self::Own };
        let here = decode_named_keys(list).filter(|(topic, _)| shard.topic() == Some(*topic));
        match Vec::from_iter(here.map(|(_, name)| name))[..] {
            ref names if names.is_empty() || names.contains(&own) => Self::Own,
            [only] => only.key().map_or(Self::None, |key| Self::Other(key.into())),
            _ => Self::None,
        }
    }

    /// For a reader of both shards.
    fn or(self, other: Self) -> Self {
        match (self, other) {
            (Self::Own, _) | (_, Self::Own) => Self::Own,
            (one, other) if one == other => one,
            _ => Self::None,
        }
    }
}

impl Entry {
    /// The end of the year 9999, after which a time cannot be written in RFC 3339.
    pub(crate) const MAX_TIME_MS: u64 = 253_402_300_799_999;

    /// What to combine with the time of each entry of this chunk.
    pub(super) fn flags_for(chunk: &ShardChunk) -> u64 {
        let says_all = chunk.records_keys || chunk.shard.topic().is_none();
        chunk.total.map_or(UNCOUNTED, |_| 0) | if says_all { 0 } else { UNRECORDED_KEYS }
    }

    /// Whether it has an [offset](crate::Session::offsets). An entry that was stored before release 0.5 has none.
    pub fn has_offset(&self) -> bool {
        self.time_ms & UNCOUNTED == 0
    }

    #[inline]
    pub(super) fn new(
        stamp: Stamp,
        time_ms: u64,
        payload: Bytes,
        shard: Shard,
        spread: Option<Box<AtomicHeader>>,
    ) -> Self {
        let mut entry = Self { stamp, data: payload, time_ms, details: EntryDetails::Plain(shard) };
        if spread.is_some() || !shard.is_numbered() {
            entry.unpack(shard, spread.map_or_else(|| Shards::from_slice(&[shard]), |spread| spread.shards));
        }
        entry
    }

    /// A payload that is not in a topic's form is given whole, so that no writer can stop a topic's readers.
    fn unpack(&mut self, shard: Shard, shards: Shards) {
        let (mut encoded, mut named_keys) = (Bytes::new(), None::<Box<[u8]>>);
        if shards.iter().any(|shard| shard.topic().is_some())
            && let Ok((metadata, data)) = metadata::split_payload(&self.data)
        {
            named_keys = Some(split_named_keys(&self.data).0).filter(|list| !list.is_empty()).map(Box::from);
            encoded = self.data.slice_ref(metadata);
            self.data.advance(self.data.len() - data.len());
        }
        if shards.len() > 1 || !encoded.is_empty() || named_keys.is_some() {
            let shown_key =
                named_keys.as_deref().map_or(ShownKey::Own, |list| ShownKey::on(shard, list, &encoded));
            self.details = EntryDetails::Boxed(Box::new(BoxedDetails {
                shards,
                shown_key,
                named_keys,
                metadata: encoded,
                starts_anew: false,
            }));
        }
    }

    /// Whether the order starts anew here: this entry, and those after it, may be causes or repeats of earlier ones.
    ///
    /// That can happen to a group's member that has just joined, gained a shard or gone back to its stored place, and to the reader of
    /// a [joined](sennit_wire::Bookmark::join) bookmark. From here to the next such entry, all come in the region's order.
    pub fn starts_anew(&self) -> bool {
        matches!(&self.details, EntryDetails::Boxed(details) if details.starts_anew)
    }

    /// For the first entry of a reader whose shards were all at `place` or beyond. `given` is the newest of each origin
    /// that its application has had.
    pub(in crate::machine) fn mark_unless_after(
        &mut self,
        mut place: PerOrigin<Stamp>,
        given: &PerOrigin<Stamp>,
    ) {
        place[self.origin()] = self.stamp.just_before();
        self.set_starts_anew(!place.covers(given));
    }

    pub(in crate::machine) fn set_starts_anew(&mut self, starts_anew: bool) {
        match &mut self.details {
            EntryDetails::Boxed(details) => details.starts_anew = starts_anew,
            EntryDetails::Plain(_) if !starts_anew => {}
            EntryDetails::Plain(shard) => {
                let (shards, metadata) = (Shards::from_slice(&[*shard]), Bytes::new());
                let details = BoxedDetails {
                    shards,
                    named_keys: None,
                    metadata,
                    shown_key: ShownKey::Own,
                    starts_anew,
                };
                self.details = EntryDetails::Boxed(Box::new(details));
            }
        }
    }

    pub(in crate::machine) fn matches(&self, keys: &KeyFilter) -> KeyMatch {
        let list = self.list_of_keys().unwrap_or_default();
        keys.judge(self.shards(), self.time_ms & UNRECORDED_KEYS == 0, list, self.own_key())
    }

    /// The keys that it was appended to, besides [the one that is shown](Self::key).
    pub(crate) fn other_keys(&self) -> impl Iterator<Item = (TopicId, KeyName)> {
        let named = self.list_of_keys().into_iter().flat_map(decode_named_keys);
        named.filter(|(_, name)| Some(*name) != self.key().map(KeyName::of))
    }

    fn list_of_keys(&self) -> Option<&[u8]> {
        let EntryDetails::Boxed(details) = &self.details else { return None };
        details.named_keys.as_deref().filter(|list| !list.is_empty())
    }

    /// All the shards that it was appended to, ascending, whether or not they are being read.
    #[inline]
    pub fn shards(&self) -> &[Shard] {
        match &self.details {
            EntryDetails::Plain(shard) => std::slice::from_ref(shard),
            EntryDetails::Boxed(details) => &details.shards,
        }
    }

    /// The region that it was appended in.
    pub fn origin(&self) -> Origin {
        self.stamp.origin()
    }

    /// When its shard's head logged it, by that machine's clock, to the millisecond.
    ///
    /// Clocks differ, so times need not rise along the log, and an atomic entry has one for each of its lanes. A reader
    /// of several gives the latest.
    pub fn time(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_millis(self.time_ms().min(Self::MAX_TIME_MS))
    }

    pub(in crate::machine) fn time_ms(&self) -> u64 {
        self.time_ms & !(UNCOUNTED | UNRECORDED_KEYS)
    }

    /// Takes in another shard's copy of this atomic entry. A start at the time of any copy must give the entry, so it keeps the latest.
    pub(in crate::machine) fn absorb(&mut self, copy: Self) {
        let latest_ms = self.time_ms().max(copy.time_ms());
        // A group's log has only the header of a commit, and the other shards have its result too.
        if self.bytes() < copy.bytes() {
            *self = copy;
        } else if self.bytes() == copy.bytes()
            && let (EntryDetails::Boxed(kept), EntryDetails::Boxed(other)) = (&mut self.details, copy.details)
        {
            kept.shown_key = std::mem::replace(&mut kept.shown_key, ShownKey::None).or(other.shown_key);
        }
        self.time_ms = latest_ms | self.time_ms & (UNCOUNTED | UNRECORDED_KEYS);
    }

    /// The key that it was given. But if only another key placed it in the topics that are being read, it is that one. If
    /// several did, or one of over 23 bytes, there is none.
    pub fn key(&self) -> Option<&[u8]> {
        self.shown_key(self.own_key())
    }

    /// The key that it was given, which is the same for every reader.
    #[doc(hidden)]
    pub fn own_key(&self) -> Option<&[u8]> {
        Decoded::new(self.metadata()).key
    }

    #[inline]
    fn shown_key<'a>(&'a self, own_key: Option<&'a [u8]>) -> Option<&'a [u8]> {
        let EntryDetails::Boxed(details) = &self.details else { return own_key };
        match &details.shown_key {
            ShownKey::Own => own_key,
            ShownKey::Other(key) => Some(key),
            ShownKey::None => None,
        }
    }

    /// Each name and value, in the order that they were given. It leaves out those of a [`RichEntry`] that are null or
    /// not UTF-8, which [`Self::raw_headers`] gives.
    pub fn headers(&self) -> impl Iterator<Item = (&str, &str)> {
        self.raw_headers()
            .filter_map(|(name, value)| Some((str::from_utf8(name).ok()?, str::from_utf8(value?).ok()?)))
    }

    /// The last of [`Self::headers`] with this name. It finds [a commit's](crate::COMMIT_HEADER) and [an update's](crate::UPDATE_HEADER) too.
    pub fn header(&self, name: &str) -> Option<&str> {
        let named = Decoded::new(self.metadata()).headers().filter(|(it, _)| *it == name.as_bytes());
        named.filter_map(|(_, value)| str::from_utf8(value?).ok()).last()
    }

    /// Every header as it was sent. It leaves out a commit's or an update's, unless that was stored before release 0.5 and so fits the entry's size.
    pub fn raw_headers(&self) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
        shown_headers(Decoded::new(self.metadata()))
    }

    /// Whether its data is null, as in a Kafka record that deletes a key. `data` is then empty.
    pub fn is_null(&self) -> bool {
        Decoded::new(self.metadata()).is_null
    }

    /// The time that its producer gave it, if any, in milliseconds since 1970. [`Self::time`] is the log's.
    pub fn timestamp_ms(&self) -> Option<i64> {
        Decoded::new(self.metadata()).timestamp_ms
    }

    /// All that its producer sent. Append this to copy the entry to a topic.
    #[inline]
    pub fn to_rich(&self) -> RichEntry<&[u8]> {
        let decoded @ Decoded { key, is_null, timestamp_ms, .. } = Decoded::new(self.metadata());
        let data = (!is_null).then_some(&self.data[..]);
        RichEntry { key: self.shown_key(key), data, timestamp_ms, headers: shown_headers(decoded).collect() }
    }

    /// What [`Run::mark_kafka_codec`](crate::Run::mark_kafka_codec) noted, or 0.
    #[doc(hidden)]
    #[inline]
    pub fn kafka_codec(&self) -> u8 {
        sennit_wire::marked_codec(self.metadata())
    }

    /// The size of its data, key and headers.
    #[inline]
    pub fn bytes(&self) -> usize {
        self.data.len() + self.metadata().len()
    }

    fn metadata(&self) -> &[u8] {
        match &self.details {
            EntryDetails::Plain(_) => &[],
            EntryDetails::Boxed(details) => &details.metadata,
        }
    }
}

#[inline]
fn shown_headers(decoded: Decoded<'_>) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
    decoded.headers().filter(|(name, value)| !value.is_some_and(|it| is_hidden_header(name, it)))
}
