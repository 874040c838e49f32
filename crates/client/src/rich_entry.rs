//! The second form of an entry's [metadata](crate::metadata), which holds all that a Kafka record can.
//!
//! ```text
//! metadata   2048 + flags   [timestamp]   key   (name, value)…
//! ```
//!
//! Each key, name and value is its length + 1 and then its bytes, or 0 if it is null. The first form begins with the
//! key's length + 1, which is under 2048, so the first number tells the two apart.

use sennit_wire::{
    HAS_TIMESTAMP, SECOND_FORM, put_varint, take_number, take_slice, take_varint, varint_width,
};

use crate::metadata::check_header_name;
use crate::{AsEntry, BadEntry};

const NULL_DATA: u64 = 1;

const _: () = assert!(crate::MAX_KEY_BYTES as u64 + 1 < SECOND_FORM);

/// An entry of a topic with everything that a Kafka record can have. It will do wherever a [`NewEntry`](crate::NewEntry)
/// does. Only the size of the whole entry limits its key and headers.
///
/// ```
/// let deletion = sennit::RichEntry {
///     key: Some("account-17"),
///     data: None,
///     timestamp_ms: Some(1_800_000_000_000),
///     headers: vec![("hop", Some("a")), ("hop", Some("b")), ("retried", None)],
/// };
/// ```
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RichEntry<B> {
    pub key: Option<B>,
    /// None is a null value. A reader gets empty data, and [`Entry::is_null`](crate::Entry::is_null).
    pub data: Option<B>,
    /// The producer's own time, in milliseconds since 1970. The log gives it no meaning.
    pub timestamp_ms: Option<i64>,
    /// Names may repeat, and a value may be null.
    pub headers: Vec<(B, Option<B>)>,
}

impl<B: AsRef<[u8]>> AsEntry for RichEntry<B> {
    fn data(&self) -> &[u8] {
        self.data.as_ref().map_or(&[], B::as_ref)
    }

    fn routing_key(&self) -> Option<&[u8]> {
        self.key.as_ref().map(B::as_ref)
    }

    fn as_rich(&self) -> Option<RichEntry<&[u8]>> {
        Some(self.map(B::as_ref))
    }
}

/// Its data is empty, and not null.
impl<B: Default> Default for RichEntry<B> {
    fn default() -> Self {
        Self { key: None, data: Some(B::default()), timestamp_ms: None, headers: Vec::new() }
    }
}

impl<B> RichEntry<B> {
    fn map<'a, T>(&'a self, convert: impl Fn(&'a B) -> T) -> RichEntry<T> {
        let header = |(name, value): &'a (B, Option<B>)| (convert(name), value.as_ref().map(&convert));
        RichEntry {
            key: self.key.as_ref().map(&convert),
            data: self.data.as_ref().map(&convert),
            timestamp_ms: self.timestamp_ms,
            headers: self.headers.iter().map(header).collect(),
        }
    }
}

impl RichEntry<Vec<u8>> {
    /// A copy of any entry, to which the SDK can add a header that does not count against the application's limits.
    pub(crate) fn copy_of(entry: &impl AsEntry) -> Result<Self, BadEntry> {
        if let Some(rich) = entry.as_rich() {
            return rich.validate().map(|()| rich.map(|bytes| bytes.to_vec()));
        }
        let mut copy = Self { data: Some(entry.data().into()), ..Self::default() };
        if let Some(metadata) = entry.metadata() {
            metadata.validate()?;
            copy.key.clone_from(&metadata.key);
            copy.headers.extend(
                metadata.headers.iter().cloned().map(|(name, value)| (name.into(), Some(value.into()))),
            );
        }
        Ok(copy)
    }

    /// Adds one of the SDK's own headers to [a copy](Self::copy_of).
    pub(crate) fn with_header(mut self, name: &str, value: &str) -> WithOwnHeader {
        self.headers.push((name.into(), Some(value.into())));
        WithOwnHeader(self)
    }
}

/// An application's entry, and then a header with a reserved name.
#[derive(Clone, Debug)]
pub(crate) struct WithOwnHeader(RichEntry<Vec<u8>>);

impl WithOwnHeader {
    pub fn encode(&self) -> Vec<u8> {
        self.0.encode()
    }
}

impl AsEntry for WithOwnHeader {
    fn data(&self) -> &[u8] {
        self.0.data()
    }

    fn routing_key(&self) -> Option<&[u8]> {
        self.0.routing_key()
    }

    fn as_rich(&self) -> Option<RichEntry<&[u8]>> {
        self.0.as_rich()
    }

    fn has_own_header(&self) -> bool {
        true
    }
}

impl<B: AsRef<[u8]>> RichEntry<B> {
    #[inline]
    pub(crate) fn validate(&self) -> Result<(), BadEntry> {
        self.headers.iter().try_for_each(|(name, _)| check_header_name(name.as_ref()))
    }

    /// The whole payload.
    pub(crate) fn encode(&self) -> Vec<u8> {
        let mut payload = Vec::with_capacity(self.encoded_len());
        self.encode_into(&mut payload);
        payload
    }

    #[inline]
    pub(crate) fn encode_into(&self, out: &mut Vec<u8>) {
        put_varint(out, self.metadata_len() as u64);
        self.visit_metadata(|number, bytes| {
            put_varint(out, number);
            out.extend_from_slice(bytes);
        });
        out.extend_from_slice(self.data());
    }

    #[inline]
    pub(crate) fn encoded_len(&self) -> usize {
        let length = self.metadata_len();
        varint_width(length as u64) + length + self.data().len()
    }

    #[inline]
    fn metadata_len(&self) -> usize {
        let mut length = 0;
        self.visit_metadata(|number, bytes| length += varint_width(number) + bytes.len());
        length
    }

    /// Gives each number of the metadata, with the bytes that follow it.
    #[inline(always)]
    fn visit_metadata(&self, mut visit: impl FnMut(u64, &[u8])) {
        let flags =
            if self.data.is_none() { NULL_DATA } else { 0 } | self.timestamp_ms.map_or(0, |_| HAS_TIMESTAMP);
        visit(SECOND_FORM + flags, &[]);
        if let Some(ms) = self.timestamp_ms {
            visit(ms as u64, &[]);
        }
        let mut visit_field = |field: Option<&B>| match field.map(B::as_ref) {
            Some(bytes) => visit(bytes.len() as u64 + 1, bytes),
            None => visit(0, &[]),
        };
        visit_field(self.key.as_ref());
        for (name, value) in &self.headers {
            visit_field(Some(name));
            visit_field(value.as_ref());
        }
    }
}

/// Encoded metadata of either form, as far as it is well formed.
pub(crate) struct Decoded<'a> {
    pub key: Option<&'a [u8]>,
    pub is_null: bool,
    pub timestamp_ms: Option<i64>,
    is_second_form: bool,
    headers: &'a [u8],
}

impl<'a> Decoded<'a> {
    #[inline]
    pub fn new(encoded: &'a [u8]) -> Self {
        let mut rest = encoded;
        let flags = take_varint(&mut rest).ok().and_then(|first| first.checked_sub(SECOND_FORM));
        if flags.is_none() {
            rest = encoded;
        }
        let has = |flag| flags.is_some_and(|flags| flags & flag != 0);
        let timestamp_ms =
            if has(HAS_TIMESTAMP) { take_varint(&mut rest).ok().map(|ms| ms as i64) } else { None };
        let key = take_nullable(&mut rest).flatten();
        Self { key, is_null: has(NULL_DATA), timestamp_ms, is_second_form: flags.is_some(), headers: rest }
    }

    pub fn headers(self) -> impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)> {
        let mut rest = self.headers;
        let mut field = move || {
            if self.is_second_form {
                return take_nullable(&mut rest);
            }
            let length = take_number(&mut rest).ok()?;
            take_slice(&mut rest, length).ok().map(Some)
        };
        std::iter::from_fn(move || Some((field()??, field()?)))
    }
}

/// None if the input is malformed, or has ended.
fn take_nullable<'a>(input: &mut &'a [u8]) -> Option<Option<&'a [u8]>> {
    match take_number::<usize>(input).ok()? {
        0 => Some(None),
        prefix => take_slice(input, prefix - 1).ok().map(Some),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::metadata::split_payload;

    #[test]
    fn the_encoding_never_changes() {
        let entry =
            RichEntry { key: Some("k"), data: None, timestamp_ms: Some(5), headers: vec![("a", None)] };
        assert_eq!(entry.encode(), b"\x08\x83\x10\x05\x02k\x02a\0");
    }

    #[test]
    fn null_empty_binary_and_large_parts_are_read_back() {
        let large = vec![0xff; 70_000];
        let parts = [None, Some(&[][..]), Some(&large[..126]), Some(&large[..127]), Some(&large[..])];
        for (key, data) in parts.into_iter().flat_map(|key| parts.map(|data| (key, data))) {
            for timestamp_ms in [None, Some(0), Some(-1), Some(i64::MAX)] {
                let headers = Vec::from_iter(parts.map(|value| (key.unwrap_or_default(), value)));
                let payload = RichEntry { key, data, timestamp_ms, headers: headers.clone() }.encode();
                let (encoded, rest) = split_payload(&payload).unwrap();
                let read = Decoded::new(encoded);
                assert_eq!(
                    (read.key, (!read.is_null).then_some(rest), read.timestamp_ms),
                    (key, data, timestamp_ms)
                );
                assert_eq!(Vec::from_iter(read.headers()), headers);
            }
        }
    }
}
