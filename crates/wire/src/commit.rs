//! A part of an entry's metadata that servers read: the header that a group's commit or a state machine's update adds.
//!
//! Neither counts against the size of an entry. A commit is on its result's shards and on the group's log. The log gets the
//! header alone, so the result goes when its own topic lets it go. See journal/bug-1606 and bug-1760.

use bytes::Bytes;

use crate::{Shard, put_varint, split_named_keys, take_number, take_slice, take_varint, without_named_keys};

/// The header that makes an entry a commit. Its value is `MEMBER@LOG GENERATION BOOKMARK`, where the first two are a
/// member's id and a shard in hexadecimal. Commits from before release 0.5 have no `@LOG`.
pub const COMMIT_HEADER: &str = "sennit.commit";

/// The header by which a state machine's update finds its own entry, if it is never told the outcome. Its value is `@`
/// and a random id. Updates from before release 0.5 have no `@`.
pub const UPDATE_HEADER: &str = "sennit.update";

/// How the names of Sennit's own headers begin. Readers and servers act on those, so an application's entry may have none.
pub const RESERVED_HEADER_PREFIX: &str = "sennit.";

/// The first number of metadata in its second form is this plus its flags.
pub const SECOND_FORM: u64 = 2048;
/// The flag that a timestamp follows.
pub const HAS_TIMESTAMP: u64 = 2;

/// The most of a payload that is free. A place on every second shard of a topic takes under half of it.
const MAX_FREE_BYTES: usize = 32 << 10;

/// The last header of metadata in the second form, which is where the SDK puts its own.
struct LastHeader<'a> {
    name: &'a [u8],
    value: &'a [u8],
    /// The size of the payload without it, in the first form unless it has flags.
    bytes_without: usize,
}

impl<'a> LastHeader<'a> {
    fn of(payload: &'a [u8]) -> Option<Self> {
        let mut payload = split_named_keys(payload).1;
        let sized = |length: usize, prefix: usize| length + prefix.max(1).ilog2() as usize / 7 + 1;
        let take_field = |metadata: &mut &'a [u8]| {
            let prefix: usize = take_number(metadata).ok()?;
            take_slice(metadata, prefix.saturating_sub(1)).ok()
        };
        let length = take_number(&mut payload).ok()?;
        let mut metadata = take_slice(&mut payload, length).ok()?;
        let flags = take_varint(&mut metadata).ok()?.checked_sub(SECOND_FORM)?;
        if flags & HAS_TIMESTAMP != 0 {
            take_varint(&mut metadata).ok()?;
        }
        let mut before = if flags == 0 { 0 } else { length - metadata.len() };
        let has_key = *metadata.first()? != 0;
        let key = take_field(&mut metadata)?;
        before += sized(key.len(), key.len() + 1);
        loop {
            let (name, value) = (take_field(&mut metadata)?, take_field(&mut metadata)?);
            if metadata.is_empty() {
                // An entry with neither key nor headers has no metadata at all.
                let before = if before == 1 && !has_key { 0 } else { before };
                return Some(Self { name, value, bytes_without: sized(before, before) + payload.len() });
            }
            before += sized(name.len(), name.len()) + sized(value.len(), value.len());
        }
    }
}

/// Whether lists of an entry's headers leave this one out. Entries from before release 0.5 read back as they did.
pub fn is_hidden_header(name: &[u8], value: &[u8]) -> bool {
    CommitHeader::log_of(name, value).is_some() || name == UPDATE_HEADER.as_bytes() && value.starts_with(b"@")
}

/// How much of an atomic or guarded append counts against the limit: as much as if the application had appended its part alone.
pub(crate) fn charged_bytes(shards: &[Shard], payload: &[u8]) -> usize {
    LastHeader::of(payload)
        .filter(|last| [COMMIT_HEADER, UPDATE_HEADER].map(str::as_bytes).contains(&last.name))
        .filter(|_| shards.iter().any(|shard| shard.topic().is_some()))
        .map_or(without_named_keys(shards, payload).len(), |last| last.bytes_without)
        .clamp(payload.len().saturating_sub(MAX_FREE_BYTES), payload.len())
}

/// The same for an entry that is appended to one shard, of which only the list of its keys is free.
#[cold]
pub(crate) fn charged_bytes_alone(shard: Shard, payload: &[u8]) -> usize {
    without_named_keys(&[shard], payload).len().max(payload.len().saturating_sub(MAX_FREE_BYTES))
}

/// An entry's last header, if that is a commit to a log among its shards.
#[derive(Clone, Copy, Debug)]
pub struct CommitHeader<'a> {
    pub log: Shard,
    value: &'a [u8],
}

impl<'a> CommitHeader<'a> {
    /// None for an entry on one shard, which has no result.
    pub fn of(shards: &[Shard], payload: &'a [u8]) -> Option<Self> {
        if shards.len() < 2 {
            return None;
        }
        let LastHeader { name, value, .. } = LastHeader::of(payload)?;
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
