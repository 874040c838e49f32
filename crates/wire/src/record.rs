//! A record: all that a lane's head did in one round. It is encoded once, and then replicated,
//! stored and shipped as the same bytes.
//!
//! ```text
//! checksum:u32  length:u32  header │ length:u32  changes │ run…
//! ```
//!
//! The header says all that a reader needs to know about the stream so far, so that any record
//! can be understood without those before it.

use std::fmt;
use std::ops::{Range, RangeInclusive};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;

use crate::{
    Epoch, Generation, Index, Links, MAX_BUNDLED_RECORDS, Malformed, Position, Run, RunParts, RunsBuilder,
    Shard, Stamp, Stream, Trailing, Wire, checksum, runs, take_slice, take_u32,
};

/// A stream as of one of its records. Every field but the wall clock only ever rises.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Wire)]
pub struct Summary {
    pub position: Position,
    /// The highest stamp so far. A later record has a lower one only where it ends a hold.
    pub clock: Stamp,
    /// The newest epoch that can gain no more entries in this stream.
    pub closed: Epoch,
    /// The links of the clock's epoch, and of every entry that this lane stamped in this record.
    pub links: Links,
    /// How many entries the stream has had.
    pub entries: u64,
    /// The newest epoch with an entry.
    pub newest_entry: Epoch,
    /// The head's wall clock, which is the time of the record's entries.
    pub wall_ms: u64,
}

/// A tentative slot as a reader sees it: `shard` may yet gain entries stamped above `slot`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Wire)]
pub struct Hold {
    pub slot: Stamp,
    pub shard: Shard,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub struct Header {
    pub stream: Stream,
    pub summary: Summary,
    /// The generation of the record before this one.
    pub previous: Generation,
    /// What the head knew to be committed when it wrote this.
    pub committed: Index,
    /// For each shard with slots open after this record, the oldest. Older come first.
    pub holds: Vec<Hold>,
    /// In a [bundle](crate::bundle()), how many records before this one it also stands for. `previous`
    /// is then the generation before the first of them.
    pub absorbed: Trailing<u64>,
}

impl Header {
    /// The bytes at the front of a record that say how long its header is.
    pub const PREFIX_BYTES: usize = 8;

    /// Reads and verifies the header at the front of `input`, which need not be a whole record.
    pub fn take(input: &mut &[u8]) -> Result<Self, Malformed> {
        let (sum, length) = (take_u32(input)?, take_u32(input)?);
        let encoded = take_slice(input, length as usize)?;
        if checksum(encoded) != sum {
            return Err(Malformed("a record's header fails its checksum"));
        }
        let header = Self::from_bytes(Bytes::copy_from_slice(encoded))?;
        if header.absorbed.0 >= header.summary.position.index.clamp(1, MAX_BUNDLED_RECORDS as u64) {
            return Err(Malformed("a bundle stands for too many records"));
        }
        Ok(header)
    }

    /// The records that this one stands for.
    pub fn indexes(&self) -> RangeInclusive<Index> {
        self.summary.position.index - self.absorbed.0..=self.summary.position.index
    }
}

/// The stamp at or below which the shards that `holds` were chosen for can gain no more entries.
pub fn watermark(clock: Stamp, holds: impl IntoIterator<Item = Hold>) -> Stamp {
    holds.into_iter().map(|hold| hold.slot).fold(clock, Stamp::min)
}

/// An encoded record with its header parsed. Cloning it is cheap.
#[derive(Clone, PartialEq, Eq)]
pub struct Record(Arc<Parsed>);

struct Parsed {
    header: Header,
    bytes: Bytes,
    changes_at: usize,
    runs_at: usize,
    topics_at: usize,
    /// Each run's shard and offset. It is made for the first reader of only some shards, and serves the rest.
    directory: OnceLock<Box<[(Shard, u32)]>>,
}

impl PartialEq for Parsed {
    fn eq(&self, other: &Self) -> bool {
        self.bytes == other.bytes
    }
}

impl Eq for Parsed {}

impl Record {
    /// Encodes a record, and leaves `runs` empty.
    pub fn build(header: Header, changes: &[u8], runs: &mut RunsBuilder) -> Self {
        let now_ms = header.summary.wall_ms;
        Self::encode_with(header, changes, runs.size_hint(), |bytes| runs.finish(now_ms, bytes))
    }

    /// Puts a record together again from runs that were taken from it, in shard order.
    pub fn assemble(header: Header, changes: &[u8], runs: &[RunParts]) -> Self {
        let size_hint = runs.iter().map(|run| RunParts::MAX_HEADER_BYTES + run.entries.len()).sum();
        Self::encode_with(header, changes, size_hint, |bytes| {
            let mut topics_at = bytes.len();
            for run in runs {
                run.put(bytes, |bytes| bytes.extend_from_slice(run.entries));
                topics_at = if run.shard <= Shard::ADMISSIONS { bytes.len() } else { topics_at };
            }
            topics_at
        })
    }

    /// `put_runs` returns where the runs of topics begin.
    fn encode_with(
        header: Header,
        changes: &[u8],
        size_hint: usize,
        put_runs: impl FnOnce(&mut Vec<u8>) -> usize,
    ) -> Self {
        let encoded = header.to_bytes();
        let changes_at = Header::PREFIX_BYTES + encoded.len() + 4;
        let runs_at = changes_at + changes.len();
        let mut bytes = Vec::with_capacity(runs_at + size_hint);
        bytes.extend_from_slice(&checksum(&encoded).to_le_bytes());
        for part in [&encoded[..], changes] {
            bytes.extend_from_slice(&(part.len() as u32).to_le_bytes());
            bytes.extend_from_slice(part);
        }
        let topics_at = put_runs(&mut bytes);
        Self(Arc::new(Parsed {
            header,
            bytes: bytes.into(),
            changes_at,
            runs_at,
            topics_at,
            directory: OnceLock::new(),
        }))
    }

    /// Checks the record's structure. The frame or disk item around it vouches for its contents.
    pub fn parse(bytes: Bytes) -> Result<Self, Malformed> {
        let mut input = &bytes[..];
        let header = Header::take(&mut input)?;
        let length = take_u32(&mut input)? as usize;
        take_slice(&mut input, length)?;
        let runs_at = bytes.len() - input.len();
        let mut topics_at = runs_at;
        for run in runs(input) {
            let run = run?;
            topics_at += if run.shard <= Shard::ADMISSIONS { run.bytes.len() } else { 0 };
        }
        Ok(Self(Arc::new(Parsed {
            header,
            bytes,
            changes_at: runs_at - length,
            runs_at,
            topics_at,
            directory: OnceLock::new(),
        })))
    }

    pub fn header(&self) -> &Header {
        &self.0.header
    }

    pub fn summary(&self) -> &Summary {
        &self.0.header.summary
    }

    pub fn position(&self) -> Position {
        self.summary().position
    }

    pub fn index(&self) -> Index {
        self.position().index
    }

    /// The same as the index, except in a bundle.
    pub fn first_index(&self) -> Index {
        *self.header().indexes().start()
    }

    pub fn bytes(&self) -> &Bytes {
        &self.0.bytes
    }

    /// What the record does to its lane's state. Only the protocol looks inside.
    pub fn changes(&self) -> Bytes {
        self.0.bytes.slice(self.0.changes_at..self.0.runs_at)
    }

    /// Where the runs begin in [`Self::bytes`]. They go on to its end.
    pub fn runs_at(&self) -> usize {
        self.0.runs_at
    }

    /// Where the runs of topics begin, after those of numbered and reserved shards.
    pub fn topics_at(&self) -> usize {
        self.0.topics_at
    }

    /// The runs, in shard order.
    pub fn runs(&self) -> impl Iterator<Item = Run<'_>> {
        runs(&self.0.bytes[self.0.runs_at..]).map_while(Result::ok)
    }

    /// The shards that it has runs of.
    pub fn shards(&self) -> impl Iterator<Item = Shard> {
        self.directory().iter().map(|(shard, _)| *shard)
    }

    /// Where the runs of these ascending shards are in [`Self::bytes`]. It searches the longer list.
    pub fn find_runs(&self, shards: &[Shard]) -> impl Iterator<Item = Range<usize>> {
        let directory = self.directory();
        let slot = move |step: usize| match shards.len() <= directory.len() {
            true => directory.binary_search_by_key(&shards[step], |(shard, _)| *shard).ok(),
            false => shards.binary_search(&directory[step].0).ok().map(|_| step),
        };
        let start = |slot: usize| directory.get(slot).map_or(self.0.bytes.len(), |(_, at)| *at as usize);
        (0..shards.len().min(directory.len())).filter_map(slot).map(move |slot| start(slot)..start(slot + 1))
    }

    fn directory(&self) -> &[(Shard, u32)] {
        self.0.directory.get_or_init(|| {
            let offset = |run: &Run| (run.bytes.as_ptr().addr() - self.0.bytes.as_ptr().addr()) as u32;
            self.runs().map(|run| (run.shard, offset(&run))).collect()
        })
    }
}

impl Wire for Record {
    fn encode(&self, out: &mut crate::Encoder) {
        self.0.bytes.encode(out);
    }

    fn decode(input: &mut crate::Decoder) -> Result<Self, Malformed> {
        Self::parse(Bytes::decode(input)?)
    }
}

impl fmt::Debug for Record {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Position { generation, index } = self.position();
        write!(f, "Record({index} of generation {generation}, clock {})", self.summary().clock)
    }
}
