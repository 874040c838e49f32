//! A fragment: some whole chunks, end to end, on their way to a reader.

use std::ops::{Deref, Range};

use bytes::Bytes;

use crate::checksum::{checksum, without_ends};
use crate::{Decoder, Encoder, Malformed, Record, Schema, Wire};

/// A fragment that has to wait may keep a record of this many times its size in memory.
const MAX_PINNED_RATIO: usize = 8;

/// It is encoded as [`Bytes`] are. One that is most of a record is framed without being read, since its checksum
/// follows from the record's.
#[derive(Clone, Debug, Default)]
pub struct Fragment {
    bytes: Bytes,
    /// The record that it is a slice of, and where it begins in that.
    source: Option<(Record, usize)>,
}

impl Fragment {
    pub fn of(record: &Record, range: Range<usize>) -> Self {
        Self { source: Some((record.clone(), range.start)), bytes: record.bytes().slice(range) }
    }

    /// Copies it if it is a small slice of a large record, so that a reader that stalls holds memory in proportion to
    /// what it is owed.
    pub fn unpin(&mut self) {
        if self
            .source
            .as_ref()
            .is_some_and(|(record, _)| record.bytes().len() > MAX_PINNED_RATIO * self.len())
        {
            *self = Bytes::copy_from_slice(&self.bytes).into();
        }
    }

    fn sum(&self) -> u32 {
        match &self.source {
            Some((record, start)) if 2 * self.len() > record.bytes().len() => {
                let (before, after) = (&record.bytes()[..*start], &record.bytes()[start + self.len()..]);
                without_ends(record.sum(), before, self.len(), after)
            }
            _ => checksum(&self.bytes),
        }
    }
}

impl Deref for Fragment {
    type Target = Bytes;

    fn deref(&self) -> &Bytes {
        &self.bytes
    }
}

impl From<Bytes> for Fragment {
    fn from(bytes: Bytes) -> Self {
        Self { bytes, source: None }
    }
}

impl From<Fragment> for Bytes {
    fn from(fragment: Fragment) -> Self {
        fragment.bytes
    }
}

impl PartialEq for Fragment {
    fn eq(&self, other: &Self) -> bool {
        self.bytes == other.bytes
    }
}

impl Eq for Fragment {}

impl Wire for Fragment {
    fn describe(schema: &mut Schema) {
        Bytes::describe(schema);
    }

    fn encode(&self, out: &mut Encoder) {
        out.varint(self.len() as u64);
        out.raw_with_sum(&self.bytes, || self.sum());
    }

    fn decode(input: &mut Decoder) -> Result<Self, Malformed> {
        Bytes::decode(input).map(Self::from)
    }
}

#[cfg(test)]
mod tests {
    use bytes::BytesMut;

    use super::*;
    use crate::frame::{self, Framer, Front, MAX_FRAME_BYTES};
    use crate::{ChunksBuilder, Header, Shard, Stamp};

    fn record() -> Record {
        let (mut chunks, mut random) = (ChunksBuilder::default(), fastrand::Rng::with_seed(1));
        for (shard, bytes) in [10, 3000, 70_000, 300_000, 1, 2500].into_iter().enumerate() {
            let data = Vec::from_iter((0..bytes).map(|_| random.u8(..)));
            chunks.add(Shard(shard as u64), Stamp::ZERO, None, data.into());
        }
        Record::build(Header::default(), b"changes", &mut chunks)
    }

    fn frame_and_take(fragment: &Fragment) -> Result<Front, Malformed> {
        let mut framer = Framer::default();
        framer.push(fragment);
        frame::take(&mut BytesMut::from_iter(framer.drain().flatten()), MAX_FRAME_BYTES)
    }

    #[test]
    fn every_stretch_of_a_record_arrives_with_its_own_checksum() {
        let record = record();
        let chunks = Vec::from_iter(record.chunk_ranges().map(|(_, range)| range));
        for first in 0..chunks.len() {
            for last in &chunks[first..] {
                let fragment = Fragment::of(&record, chunks[first].start..last.end);
                assert_eq!(frame_and_take(&fragment), Ok(Front::Message(fragment.bytes.to_bytes())));
            }
        }
    }

    /// It also shows that the fragment is not read for its checksum.
    #[test]
    fn a_large_fragment_that_has_rotted_in_memory_fails_its_frame() {
        let (intact, mut bytes) = (record(), record().bytes().to_vec());
        bytes[200_000] ^= 1;
        let rotten = Record::parse_with_sum(bytes.into(), Some(intact.sum())).unwrap();
        let fragment = Fragment::of(&rotten, rotten.numbered_chunks());
        assert_eq!(frame_and_take(&fragment), Err(Malformed("a frame fails its checksum")));
    }

    #[test]
    fn a_small_fragment_that_waits_lets_go_of_its_record() {
        let record = record();
        for (_, range) in record.chunk_ranges() {
            let mut fragment = Fragment::of(&record, range.clone());
            fragment.unpin();
            assert_eq!(fragment[..], record.bytes()[range.clone()]);
            let is_shared = record.bytes().as_ptr_range().contains(&fragment.as_ptr());
            assert_eq!((is_shared, fragment.source.is_some()), (range.len() > 60_000, range.len() > 60_000));
        }
    }
}
