//! Entries as length-prefixed fields, for callers to whom JSON is too slow. docs/reference/formats.md has the table.
//!
//! ```text
//! field    kind (1 byte)   length (4 bytes, big-endian)   bytes
//! entry    any optional fields, and then its data
//! ```

use std::time::SystemTime;

use axum::http::{HeaderMap, HeaderName};
use rustc_hash::FxHashMap;
use sennit::json::{OtherKey, TermsInput};
use sennit::{AsEntry, Client, Entry, Origin, RichEntry, Shard, Stamp};

pub const MEDIA_TYPE: &str = "application/vnd.sennit.fields";

const DATA: u8 = 1;
const NULL_DATA: u8 = 2;
const KEY: u8 = 3;
const HEADER_NAME: u8 = 4;
const HEADER_VALUE: u8 = 5;
const TIMESTAMP: u8 = 6;
const OTHER_KEY: u8 = 7;
const OTHER_TOPIC: u8 = 8;
const TAG_KEYS: u8 = 9;
const TAG: u8 = 10;
const GUARD: u8 = 11;
const UNLESS_CHANGED: u8 = 12;
const STAMP: u8 = 16;
const TIME: u8 = 17;
const ORIGIN: u8 = 18;
const SHARDS: u8 = 19;
const STARTS_ANEW: u8 = 20;
pub const CONTEXT: u8 = 32;
pub const AT_END: u8 = 33;
pub const BOOKMARK: u8 = 34;
pub const PROBLEM: u8 = 35;
pub const BATCH: u8 = 36;
pub const STANDING_BY: u8 = 37;

/// A stream remembers this many, which take about 20 KiB.
const MAX_NAMES: usize = 200;

/// The size of a field's kind and length.
pub const PREFIX_BYTES: usize = 5;

/// Whether this header, which is `Accept` or `Content-Type`, names the binary form.
pub fn is_named_by(headers: &HeaderMap, name: HeaderName) -> bool {
    let mut types = headers.get(name).and_then(|value| value.to_str().ok()).unwrap_or("").split([',', ';']);
    types.any(|it| it.trim().eq_ignore_ascii_case(MEDIA_TYPE))
}

/// An entry to append, which borrows from its request's body.
#[derive(Debug)]
pub struct BinaryEntry<'a>(RichEntry<&'a [u8]>);

impl AsEntry for BinaryEntry<'_> {
    fn data(&self) -> &[u8] {
        self.0.data.unwrap_or_default()
    }

    fn routing_key(&self) -> Option<&[u8]> {
        self.0.key
    }

    /// One with only data is not rich, and so can go to a numbered shard.
    fn as_rich(&self) -> Option<RichEntry<&[u8]>> {
        let RichEntry { key, data, timestamp_ms, headers } = &self.0;
        (key.is_some() || data.is_none() || timestamp_ms.is_some() || !headers.is_empty())
            .then(|| self.0.clone())
    }
}

fn take_field<'a>(input: &mut &'a [u8]) -> Result<(u8, &'a [u8]), &'static str> {
    const CUT_SHORT: &str = "the body ends before the entry's data does";
    let (&[kind, length @ ..], rest) = input.split_first_chunk::<PREFIX_BYTES>().ok_or(CUT_SHORT)?;
    let bytes;
    (bytes, *input) = rest.split_at_checked(u32::from_be_bytes(length) as usize).ok_or(CUT_SHORT)?;
    Ok((kind, bytes))
}

fn set_once<T>(slot: &mut Option<T>, value: T) -> Result<(), &'static str> {
    slot.replace(value).map_or(Ok(()), |_| Err("a field is repeated"))
}

/// Takes one entry from the front of a body.
pub fn take_entry<'a>(
    input: &mut &'a [u8],
) -> Result<(BinaryEntry<'a>, Option<Box<TermsInput>>), &'static str> {
    let mut entry = RichEntry { key: None, data: None, timestamp_ms: None, headers: Vec::new() };
    let (mut terms, mut topic) = (None::<Box<TermsInput>>, None);
    let text =
        |bytes| str::from_utf8(bytes).map(String::from).map_err(|_| "a topic or a bookmark is not UTF-8");
    loop {
        match take_field(input)? {
            (DATA | NULL_DATA, _) if topic.is_some() => return Err("a topic has no key after it"),
            (DATA, data) => return Ok((BinaryEntry(RichEntry { data: Some(data), ..entry }), terms)),
            (NULL_DATA, []) => return Ok((BinaryEntry(entry), terms)),
            (KEY, key) => set_once(&mut entry.key, key)?,
            (HEADER_NAME, name) => entry.headers.push((name, None)),
            (HEADER_VALUE, value) => {
                set_once(&mut entry.headers.last_mut().ok_or("a header's value has no name")?.1, value)?
            }
            (TIMESTAMP, bytes) => {
                let ms =
                    bytes.try_into().map(i64::from_be_bytes).map_err(|_| "a timestamp has eight bytes")?;
                set_once(&mut entry.timestamp_ms, ms)?
            }
            (OTHER_TOPIC, name) => set_once(&mut topic, text(name)?)?,
            (OTHER_KEY, key) => {
                terms.get_or_insert_default().keys.push(OtherKey { topic: topic.take(), key: key.into() })
            }
            (TAG_KEYS, []) => terms.get_or_insert_default().tag_keys = true,
            (TAG, name) => terms.get_or_insert_default().tags.push(name.into()),
            (GUARD, name) => terms.get_or_insert_default().guards.push(name.into()),
            (UNLESS_CHANGED, bookmark) => {
                set_once(&mut terms.get_or_insert_default().unless_changed, text(bookmark)?)?
            }
            (NULL_DATA | TAG_KEYS, _) => return Err("a field that is only a mark has bytes"),
            // It might be a condition, so it cannot be skipped.
            _ => return Err("a field is of a kind that no append takes"),
        }
    }
}

#[inline]
pub fn put_field(out: &mut Vec<u8>, kind: u8, bytes: &[u8]) {
    let [a, b, c, d] = (bytes.len() as u32).to_be_bytes();
    out.extend_from_slice(&[kind, a, b, c, d]);
    out.extend_from_slice(bytes);
}

#[inline]
fn put_field_with(out: &mut Vec<u8>, kind: u8, write: impl FnOnce(&mut Vec<u8>)) {
    put_field(out, kind, &[]);
    let start = out.len();
    write(out);
    let length = (out.len() - start) as u32;
    out[start - size_of::<u32>()..start].copy_from_slice(&length.to_be_bytes());
}

/// Appends a stamp as it is displayed, at a quarter of the cost.
#[inline]
pub fn put_stamp(out: &mut Vec<u8>, stamp: Stamp) {
    let mut digits = itoa::Buffer::new();
    for number in [stamp.epoch().0, stamp.tick(), stamp.lane().0.into(), stamp.origin().0.into()] {
        out.extend_from_slice(digits.format(number).as_bytes());
        out.push(b'.');
    }
    out.pop();
}

/// Writes entries that were read.
#[derive(Default)]
pub struct EntryWriter {
    /// The fields that name an origin and one shard. The client gives names only under its lock.
    names: FxHashMap<(Origin, Shard), Vec<u8>>,
}

fn put_names(out: &mut Vec<u8>, client: &Client, entry: &Entry) {
    put_field(out, ORIGIN, client.region_name(entry.origin()).as_bytes());
    let shards = Vec::from_iter(entry.shards().iter().map(|shard| client.shard_name(*shard)));
    put_field(out, SHARDS, shards.join(",").as_bytes());
}

impl EntryWriter {
    /// The client must have learned the names of the entry's topics.
    pub fn write(&mut self, out: &mut Vec<u8>, client: &Client, entry: &Entry) {
        put_field_with(out, STAMP, |out| put_stamp(out, entry.stamp));
        let time_ms = entry.time().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis();
        put_field(out, TIME, &(time_ms as i64).to_be_bytes());
        match *entry.shards() {
            [shard] => match self.names.get(&(entry.origin(), shard)) {
                Some(names) => out.extend_from_slice(names),
                None => {
                    let start = out.len();
                    put_names(out, client, entry);
                    if self.names.len() < MAX_NAMES {
                        self.names.insert((entry.origin(), shard), out[start..].into());
                    }
                }
            },
            _ => put_names(out, client, entry),
        }
        if entry.starts_anew() {
            put_field(out, STARTS_ANEW, &[]);
        }
        let RichEntry { key, data, timestamp_ms, headers } = entry.to_rich();
        key.into_iter().for_each(|key| put_field(out, KEY, key));
        for (name, value) in headers {
            put_field(out, HEADER_NAME, name);
            value.into_iter().for_each(|value| put_field(out, HEADER_VALUE, value));
        }
        timestamp_ms.into_iter().for_each(|ms| put_field(out, TIMESTAMP, &ms.to_be_bytes()));
        put_field(out, if data.is_some() { DATA } else { NULL_DATA }, data.unwrap_or_default());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stamp_is_written_as_it_is_displayed() {
        for stamp in [Stamp::ZERO, "41.1250.3.1".parse().unwrap(), Stamp::MAX] {
            let mut text = Vec::new();
            put_stamp(&mut text, stamp);
            assert_eq!(text, stamp.to_string().as_bytes());
        }
    }
}
