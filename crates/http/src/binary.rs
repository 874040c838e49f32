//! Entries as length-prefixed fields, for callers to whom JSON is too slow. docs/reference/formats.md has the table.
//!
//! ```text
//! field    kind (1 byte)   length (4 bytes, big-endian)   bytes
//! entry    any optional fields, and then its data
//! ```

use axum::http::{HeaderMap, HeaderName};
use sennit::json::{OtherKey, TermsInput};
use sennit::{AsEntry, RichEntry};

pub const MEDIA_TYPE: &str = "application/vnd.sennit.fields";

pub const DATA: u8 = 1;
pub const NULL_DATA: u8 = 2;
pub const KEY: u8 = 3;
pub const HEADER_NAME: u8 = 4;
pub const HEADER_VALUE: u8 = 5;
pub const TIMESTAMP: u8 = 6;
const OTHER_KEY: u8 = 7;
const OTHER_TOPIC: u8 = 8;
const TAG_KEYS: u8 = 9;
const TAG: u8 = 10;
const GUARD: u8 = 11;
const UNLESS_CHANGED: u8 = 12;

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
