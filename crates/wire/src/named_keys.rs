//! The keys that an entry named, and reading only the entries that named some.
//!
//! An entry has one key of its own, and usually that is all that it named. Otherwise its payload begins with a list:
//!
//! ```text
//! payload   0x80 0x00   length of the list   (topic's id + 1, or 0 for the same again    name)…   the usual payload
//! name      length, and up to 23 bytes    or    0xff, CRC-32C, and 19 bytes of SHA-256
//! ```
//!
//! No usual payload begins with that mark, which is a zero in more bytes than it needs. Before release 0.7 no entry had a list,
//! whatever it named. So to have none means something only in a chunk that [records keys](crate::ShardChunk::records_keys).
//! See journal/811 and bug-4640.

use std::collections::BTreeSet;

use bytes::Bytes;
use ring::digest::{SHA256, digest};

use crate::{
    ChunkEntry, ChunksBuilder, EntryData, HAS_TIMESTAMP, Malformed, Page, SECOND_FORM, Shard, Stamp, Tag,
    TopicId, Wire, checksum, chunks, put_varint, take_number, take_slice, take_varint,
};

const MARK: [u8; 2] = [0x80, 0];

const NAME_BYTES: usize = 24;
const HASHED: u8 = 0xff;

/// The payload of an entry that a page has only for its stamp. It names no key.
const STUB: &[u8] = &[MARK[0], MARK[1], 0, 0];

/// A list that stands for keys which nobody knows.
const UNRECORDED: &[u8] = &[MARK[0], MARK[1], 1, 0];

/// For one reader, over all of its topics.
pub const MAX_FILTER_KEYS: usize = 256;

/// A key in a fixed size. It is the key itself if that is short, and otherwise a hash with no known collision.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Wire)]
pub struct KeyName(u64, u64, u64);

impl KeyName {
    #[inline]
    pub fn of(key: &[u8]) -> Self {
        let mut bytes = [0; NAME_BYTES];
        if key.len() < NAME_BYTES {
            bytes[0] = key.len() as u8;
            bytes[1..=key.len()].copy_from_slice(key);
        } else {
            bytes[..5].copy_from_slice(&Self::prefix_of_long(key).to_le_bytes()[..5]);
            bytes[5..].copy_from_slice(&digest(&SHA256, key).as_ref()[..NAME_BYTES - 5]);
        }
        Self::from_array(bytes)
    }

    /// The first five bytes of a long key's name, which cost far less than the rest.
    fn prefix_of_long(key: &[u8]) -> u64 {
        u64::from(checksum(key)) << 8 | u64::from(HASHED)
    }

    /// The key itself, unless it is so long that only its hash is kept.
    pub fn key(self) -> Option<Vec<u8>> {
        let mut encoded = Vec::new();
        self.put(&mut encoded);
        (usize::from(encoded[0]) < NAME_BYTES).then(|| encoded.split_off(1))
    }

    /// That of [the tag](Tag::hash_of) with the same name.
    pub fn tag_hash(self) -> u64 {
        let bytes = [self.0, self.1, self.2].map(u64::to_le_bytes);
        match bytes.as_flattened() {
            [HASHED, _, _, _, _, digest @ ..] => u64::from_le_bytes(digest.as_chunks().0[0]),
            bytes => Tag::hash_of(&bytes[1..Self::encoded_len(bytes[0])]),
        }
    }

    fn from_array(bytes: [u8; NAME_BYTES]) -> Self {
        let (words, _) = bytes.as_chunks();
        let word = |place: usize| u64::from_le_bytes(words[place]);
        Self(word(0), word(1), word(2))
    }

    fn encoded_len(first: u8) -> usize {
        NAME_BYTES.min(1 + usize::from(first))
    }

    fn put(self, out: &mut Vec<u8>) {
        let bytes = [self.0, self.1, self.2].map(u64::to_le_bytes);
        out.extend_from_slice(&bytes.as_flattened()[..Self::encoded_len(self.0 as u8)]);
    }

    fn take(input: &mut &[u8]) -> Option<Self> {
        let (encoded, mut bytes) =
            (take_slice(input, Self::encoded_len(*input.first()?)).ok()?, [0; NAME_BYTES]);
        bytes[..encoded.len()].copy_from_slice(encoded);
        Some(Self::from_array(bytes))
    }
}

/// What goes before the payload of an entry that named these keys, in any order.
pub fn encode_named_keys(mut keys: Vec<(TopicId, KeyName)>) -> Vec<u8> {
    keys.sort_unstable();
    keys.dedup();
    let (mut list, mut last) = (Vec::new(), None);
    for (topic, name) in keys {
        put_varint(&mut list, if last == Some(topic) { 0 } else { topic.0 + 1 });
        name.put(&mut list);
        last = Some(topic);
    }
    let mut prefix = MARK.to_vec();
    put_varint(&mut prefix, list.len() as u64);
    prefix.append(&mut list);
    prefix
}

/// Splits the payload of a topic's entry into the list, which is empty if it has none, and the rest.
#[inline]
pub fn split_named_keys(payload: &[u8]) -> (&[u8], &[u8]) {
    let Some(mut rest) = payload.strip_prefix(&MARK) else { return (&[], payload) };
    match take_number(&mut rest).and_then(|length| take_slice(&mut rest, length)) {
        Ok(_) => payload.split_at(payload.len() - rest.len()),
        Err(_) => (&[], payload),
    }
}

/// What an entry's payload would be with no list, whatever its shards.
pub fn without_named_keys<'a>(shards: &[Shard], payload: &'a [u8]) -> &'a [u8] {
    if shards.iter().any(|shard| shard.topic().is_some()) { split_named_keys(payload).1 } else { payload }
}

/// The payload of an entry from before release 0.7, as it must be in a chunk that records keys.
pub fn with_unrecorded_keys(shards: &[Shard], payload: Bytes) -> Bytes {
    let has_topic = shards.iter().any(|shard| shard.topic().is_some());
    match has_topic && split_named_keys(&payload).0.is_empty() {
        true => [UNRECORDED, &payload].concat().into(),
        false => payload,
    }
}

/// `list` is [the front of a payload](split_named_keys), and not empty.
pub fn decode_named_keys(list: &[u8]) -> impl Iterator<Item = (TopicId, KeyName)> {
    let (mut rest, mut topic) = (&list[MARK.len()..], None);
    take_varint(&mut rest).ok();
    std::iter::from_fn(move || {
        topic = take_varint(&mut rest).ok()?.checked_sub(1).map(TopicId).or(topic);
        Some((topic?, KeyName::take(&mut rest)?))
    })
}

/// The keys that an entry of this topic named there: those of its list, or else its own.
pub fn keys_of(payload: &[u8], topic: TopicId) -> impl Iterator<Item = KeyName> {
    let (list, rest) = split_named_keys(payload);
    let list = (!list.is_empty() && list != UNRECORDED).then_some(list);
    let own = own_key(rest).filter(|_| list.is_none()).map(KeyName::of);
    let listed = list.into_iter().flat_map(decode_named_keys);
    listed.filter_map(move |(named_in, key)| (named_in == topic).then_some(key)).chain(own)
}

/// The key in a usual payload, whose metadata has either form.
fn own_key(mut payload: &[u8]) -> Option<&[u8]> {
    let length = take_number(&mut payload).ok()?;
    let mut metadata = take_slice(&mut payload, length).ok()?;
    let mut prefix = take_varint(&mut metadata).ok()?;
    if let Some(flags) = prefix.checked_sub(SECOND_FORM) {
        if flags & HAS_TIMESTAMP != 0 {
            take_varint(&mut metadata).ok()?;
        }
        prefix = take_varint(&mut metadata).ok()?;
    }
    take_slice(&mut metadata, prefix.checked_sub(1)?.try_into().ok()?).ok()
}

/// The keys whose entries a reader wants, ascending. With none, it wants every entry.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub struct KeyFilter(Vec<(KeyName, TopicId)>);

/// A [`KeyFilter`] as a bookmark records it: hashes of its keys, ascending. Of a topic that is listed, the bookmark's reader
/// has had only those keys' entries. Of any other, it has had all.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub struct FilterDigest(Vec<(TopicId, u64)>);

impl FilterDigest {
    pub fn of(filter: &KeyFilter) -> Self {
        filter.0.iter().map(|(name, topic)| (*topic, name.tag_hash())).collect()
    }

    pub fn keys(&self) -> &[(TopicId, u64)] {
        &self.0
    }

    /// Whether it lets through all that `other` does of these shards.
    pub fn includes(&self, other: &Self, shards: &[(Shard, Shard)]) -> bool {
        let topics = self.0.chunk_by(|one, next| one.0 == next.0);
        topics.filter(|keys| has_any_of(shards, keys[0].0)).all(|keys| {
            let (topic, _) = keys[0];
            let from_topic = &other.0[other.0.partition_point(|it| it.0 < topic)..];
            let wanted = &from_topic[..from_topic.partition_point(|it| it.0 == topic)];
            !wanted.is_empty() && wanted.iter().all(|key| keys.binary_search(key).is_ok())
        })
    }

    /// The part that concerns these shards.
    pub fn on(&self, shards: &[(Shard, Shard)]) -> Self {
        Self(self.0.iter().copied().filter(|(topic, _)| has_any_of(shards, *topic)).collect())
    }
}

impl FromIterator<(TopicId, u64)> for FilterDigest {
    fn from_iter<I: IntoIterator<Item = (TopicId, u64)>>(keys: I) -> Self {
        Self(Vec::from_iter(BTreeSet::from_iter(keys)))
    }
}

fn has_any_of(ranges: &[(Shard, Shard)], topic: TopicId) -> bool {
    let (first, last) = topic.shard_range();
    ranges.get(ranges.partition_point(|range| range.1 < first)).is_some_and(|range| range.0 <= last)
}

/// Whether an entry named one of a filter's keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyMatch {
    Yes,
    No,
    /// It has another key or none, but is from before release 0.7, when an entry could name a key and not record it.
    Unrecorded,
}

/// An entry that a page has only for its stamp, with its chunk's shard and total.
type Stub<'a> = Option<(Shard, Option<u64>, ChunkEntry<'a>)>;

impl KeyFilter {
    pub const NONE: Self = Self(Vec::new());

    pub fn new(keys: impl IntoIterator<Item = (TopicId, KeyName)>) -> Self {
        let mut keys = Vec::from_iter(keys.into_iter().map(|(topic, name)| (name, topic)));
        keys.sort_unstable();
        keys.dedup();
        Self(keys)
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    fn has(&self, topic: TopicId, name: KeyName) -> bool {
        self.0.binary_search(&(name, topic)).is_ok()
    }

    /// `shards` are all of the entry's, and `list` is [the front of its payload](split_named_keys).
    pub fn judge(
        &self,
        shards: &[Shard],
        records_keys: bool,
        list: &[u8],
        own_key: Option<&[u8]>,
    ) -> KeyMatch {
        if !list.is_empty() && list != UNRECORDED {
            let is_named = decode_named_keys(list).any(|(topic, name)| self.has(topic, name));
            return if is_named { KeyMatch::Yes } else { KeyMatch::No };
        }
        let may_be_wanted = |key: &&[u8]| {
            key.len() < NAME_BYTES || {
                let prefix = KeyName::prefix_of_long(key);
                self.0.iter().any(|(name, _)| name.0 & ((1 << 40) - 1) == prefix)
            }
        };
        let name = own_key.filter(may_be_wanted).map(KeyName::of);
        let is_read = |shard: Shard| self.0.iter().any(|(_, topic)| shard.topic() == Some(*topic));
        // An entry that is sent to one topic twice should have a list, wherever it is.
        let lacks_list =
            || shards.windows(2).any(|pair| pair[0].topic() == pair[1].topic() && is_read(pair[0]));
        if name.is_some_and(|name| shards.iter().filter_map(|it| it.topic()).any(|it| self.has(it, name))) {
            KeyMatch::Yes
        } else if !records_keys || list == UNRECORDED || lacks_list() {
            KeyMatch::Unrecorded
        } else {
            KeyMatch::No
        }
    }

    fn keeps(&self, shard: Shard, entry: &ChunkEntry) -> bool {
        let shards = entry.atomic.as_ref().map_or(std::slice::from_ref(&shard), |atomic| &atomic.shards);
        let (list, rest) = split_named_keys(&entry.data);
        entry.is_tombstone
            || shard.topic().is_none()
            || self.judge(shards, entry.records_keys, list, own_key(rest)) != KeyMatch::No
    }

    /// Leaves other keys' entries out of a page. Tombstones and gaps stay.
    ///
    /// A bookmark moves only past entries, and a guard needs a recent one. So the newest entry that is left out stays as a
    /// stub with no data, and so does the newest that is not beyond the read's end.
    pub fn narrow(&self, page: &mut Page, until: Stamp) {
        // Its reader will find out for itself that it is malformed.
        let Ok(narrowed) = self.narrow_fragments(&page.fragments, until) else { return };
        page.omitted_bytes = page.plain_bytes().saturating_sub(narrowed.len()) as u32;
        (page.fragments, page.saved_bytes) = (Vec::from_iter((!narrowed.is_empty()).then_some(narrowed)), 0);
    }

    fn narrow_fragments(&self, fragments: &[Bytes], until: Stamp) -> Result<Bytes, Malformed> {
        let (mut builder, mut out, mut stubs) = (ChunksBuilder::default(), Vec::new(), [Stub::None, None]);
        for fragment in fragments {
            for chunk in chunks(fragment) {
                let chunk = chunk?;
                for entry in chunk.entries() {
                    let entry = entry?;
                    let stub = &mut stubs[usize::from(entry.stamp > until)];
                    if self.keeps(chunk.shard, &entry) {
                        builder.copy(chunk.shard, entry, fragment);
                    } else if stub.as_ref().is_none_or(|(_, _, newest)| newest.stamp < entry.stamp) {
                        *stub = Some((chunk.shard, chunk.total, entry));
                    }
                }
                builder.finish(0, &mut out, |_, _, _| chunk.total);
            }
        }
        for (shard, total, entry) in stubs.into_iter().flatten() {
            let data = EntryData::Expanded(Bytes::from_static(STUB));
            builder.copy(shard, ChunkEntry { data, ..entry }, &Bytes::new());
            builder.finish(0, &mut out, |_, _, _| total);
        }
        Ok(out.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Epoch, Header, Record};

    const TOPIC: TopicId = TopicId(7);

    fn only(key: &[u8]) -> KeyFilter {
        KeyFilter::new([(TOPIC, KeyName::of(key))])
    }

    #[test]
    fn the_encoding_never_changes() {
        let keys = [(TOPIC, "bob"), (TopicId(9), ""), (TOPIC, "ann"), (TOPIC, "bob")];
        let list = encode_named_keys(keys.map(|(topic, key)| (topic, KeyName::of(key.as_bytes()))).into());
        assert_eq!(list, b"\x80\0\x0c\x08\x03bob\0\x03ann\x0a\0");
        let long = encode_named_keys(vec![(TOPIC, KeyName::of(&[0; 32]))]);
        assert_eq!(long[2..13], [25, 8, 0xff, 0xaa, 0x36, 0x91, 0x8a, 0x66, 0x68, 0x7a, 0xad]);
    }

    #[test]
    fn a_key_hashes_as_the_tag_of_the_same_name() {
        for length in 0..40 {
            let key = Vec::from_iter(1..=length);
            assert_eq!(KeyName::of(&key).tag_hash(), Tag::hash_of(&key), "{length}");
        }
    }

    #[test]
    fn a_key_matches_only_itself_and_only_on_its_topic() {
        // To add a multiple of CRC-32C's polynomial keeps the checksum.
        let mut twin = vec![0; 40];
        twin[..5].copy_from_slice(&[0xf1, 0x76, 0xec, 0x05, 0x01]);
        assert_eq!(checksum(&twin), checksum(&[0; 40]));
        let keys = Vec::from_iter(
            [0, 1, 22, 23, 24, 25, 40].map(|length| vec![0; length]).into_iter().chain([twin]),
        );
        for (wanted, key) in keys.iter().flat_map(|wanted| keys.iter().map(move |key| (wanted, key))) {
            let judge = |topic: TopicId| {
                let list = encode_named_keys(vec![(topic, KeyName::of(key)), (TOPIC, KeyName::of(b"x"))]);
                let shards = [topic.shard(0)];
                [
                    only(wanted).judge(&shards, true, &[], Some(key)),
                    only(wanted).judge(&shards, true, &list, Some(wanted)),
                ]
            };
            assert_eq!(judge(TOPIC), [if wanted == key { KeyMatch::Yes } else { KeyMatch::No }; 2]);
            assert_eq!(judge(TopicId(8)), [KeyMatch::No; 2]);
        }
    }

    #[test]
    fn an_older_entry_is_never_taken_for_another_keys_however_it_is_copied() {
        let (shard, payload) = (TOPIC.shard(0), Bytes::from_static(b"\x04\x04annpay"));
        let record = |index, payload: &Bytes, records_keys| {
            let (mut header, mut builder) = (Header::default(), ChunksBuilder::default());
            header.stream_state.position.index = index;
            builder.add(shard, Stamp::start_of(Epoch(5)).plus(index), None, payload.clone());
            let new = Record::build(header.clone(), &[], &mut builder);
            let parts = new.chunks().map(|chunk| crate::ChunkParts { records_keys, ..chunk.parts() });
            Record::assemble(header, &[], &Vec::from_iter(parts))
        };
        let judge = |key: &[u8], records: &[Record]| {
            let entries = records.iter().flat_map(|it| it.chunks()).flat_map(|it| it.entries()).flatten();
            Vec::from_iter(entries.map(|entry| {
                let (list, rest) = split_named_keys(&entry.data);
                only(key).judge(&[shard], entry.records_keys, list, own_key(rest))
            }))
        };
        let decided_before = with_unrecorded_keys(&[shard], payload.clone());
        let old = [record(1, &payload, false), record(2, &payload, false), record(3, &decided_before, true)];
        let records = [&old[..], &[record(4, &payload, true)]].concat();
        let bundles = crate::rebundle(&records);
        assert_eq!(bundles.len(), 2);
        for records in [records, bundles] {
            assert_eq!(judge(b"ann", &records), [KeyMatch::Yes; 4]);
            assert_eq!(judge(b"bob", &records), [&[KeyMatch::Unrecorded; 3][..], &[KeyMatch::No]].concat());
        }
    }

    #[test]
    fn a_page_keeps_its_keys_entries_and_its_tombstones_and_counts_as_before() {
        let (mut builder, shard) = (ChunksBuilder::compressing(), TOPIC.shard(0));
        let stamp = |number| Stamp::start_of(Epoch(5)).plus(number);
        builder.add_tombstone(shard, stamp(1), 0, Bytes::new());
        for (number, key) in (2..).zip(b"babbbbb") {
            builder.add(shard, stamp(number), None, [&[2, 2, *key][..], &[0; 500]].concat().into());
        }
        let record = Record::build(Header::default(), &[], &mut builder);
        let fragment = record.bytes().slice(record.chunks_at()..);
        let saved_bytes = crate::saved_bytes_of(&fragment) as u64;
        let mut page = Page { fragments: vec![fragment], saved_bytes, ..Page::default() };
        let before = page.plain_bytes();
        only(b"a").narrow(&mut page, stamp(6));
        let entries = chunks(&page.fragments[0]).flat_map(|chunk| chunk.unwrap().entries()).flatten();
        let left = [(1, 0), (3, 503), (6, STUB.len()), (8, STUB.len())].map(|(it, bytes)| (stamp(it), bytes));
        assert_eq!(Vec::from_iter(entries.map(|it| (it.stamp, it.data.len()))), left);
        assert_eq!(page.plain_bytes(), before);
    }
}
