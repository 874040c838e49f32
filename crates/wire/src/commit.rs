//! The one part of an entry's metadata that servers read: the header that makes a result a consumer group's commit too.
//!
//! Such an entry is on the result's shards and on the group's log. The log gets the header alone, so the result goes when
//! its own topic lets it go. And the header does not count against the size of an entry. See journal/bug-1606.

use bytes::Bytes;

use crate::{Shard, put_varint, take_number, take_slice, take_varint};

/// The header that makes an entry a commit. Its value is `MEMBER@LOG GENERATION BOOKMARK`, where the first two are a
/// member's id and a shard in hexadecimal. Commits from before release 0.5 have no `@LOG`.
pub const COMMIT_HEADER: &str = "sennit.commit";

/// The first number of metadata in its second form is this plus its flags.
pub const SECOND_FORM: u64 = 2048;
/// The flag that a timestamp follows.
pub const HAS_TIMESTAMP: u64 = 2;

/// The most of a header's value that is free. A place on every second shard of a topic takes under half of it.
const MAX_FREE_BYTES: usize = 32 << 10;

/// Covers the header's name, and the most that the second form adds to metadata of the first.
const FRAMING_BYTES: usize = 160;

/// An entry's last header, if that is a commit to a log among its shards.
#[derive(Clone, Copy, Debug)]
pub struct CommitHeader<'a> {
    pub log: Shard,
    value: &'a [u8],
}

impl<'a> CommitHeader<'a> {
    /// None for an entry on one shard, which has no result.
    pub fn of(shards: &[Shard], mut payload: &'a [u8]) -> Option<Self> {
        if shards.len() < 2 {
            return None;
        }
        let length = take_number(&mut payload).ok()?;
        let mut metadata = take_slice(&mut payload, length).ok()?;
        if take_varint(&mut metadata).ok()?.checked_sub(SECOND_FORM)? & HAS_TIMESTAMP != 0 {
            take_varint(&mut metadata).ok()?;
        }
        let (mut name, mut value) = (&[][..], &[][..]);
        while !metadata.is_empty() {
            let prefix: usize = take_number(&mut metadata).ok()?;
            (name, value) = (value, take_slice(&mut metadata, prefix.saturating_sub(1)).ok()?);
        }
        let log = Self::log_of(name, value)?;
        (log.topic().is_some() && shards.contains(&log)).then_some(Self { log, value })
    }

    /// The log that a header commits to. None for any other header, and for a commit from before release 0.5.
    pub fn log_of(name: &[u8], value: &[u8]) -> Option<Shard> {
        if name != COMMIT_HEADER.as_bytes() {
            return None;
        }
        let (_, log) = str::from_utf8(value).ok()?.split_once(' ')?.0.split_once('@')?;
        u64::from_str_radix(log, 16).ok().map(Shard)
    }

    /// How much of the payload does not count against the limit.
    pub fn free_bytes(self) -> usize {
        self.value.len().min(MAX_FREE_BYTES) + FRAMING_BYTES
    }

    /// The log's payload: no key, this header, and no data.
    pub fn alone(self) -> Bytes {
        let (mut metadata, mut payload) = (vec![0], Vec::new());
        for text in [COMMIT_HEADER.as_bytes(), self.value] {
            put_varint(&mut metadata, text.len() as u64);
            metadata.extend_from_slice(text);
        }
        put_varint(&mut payload, metadata.len() as u64);
        payload.append(&mut metadata);
        payload.into()
    }
}
