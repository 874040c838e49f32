//! Frames: how messages are delimited on a connection.
//!
//! ```text
//! length:u32  checksum:u32  message
//! ```
//!
//! TCP's own checksum is too weak to trust with a ledger.

use bytes::{Buf, Bytes, BytesMut};

use crate::{BASE_VERSION, Decoder, Encoder, Malformed, TooNew, Wire, checksum};

pub const PREFIX_BYTES: usize = 8;

/// The largest frame that a node sends, to a client or to another node.
pub const MAX_FRAME_BYTES: usize = 256 << 20;

/// Small frames are cut from buffers of this size, so that each need not be allocated.
const SHARED_BUFFER_BYTES: usize = 1024;

/// Frames messages one after another, for a single vectored write.
#[derive(Debug, Default)]
pub struct Framer {
    message: Encoder,
    frames: Encoder,
}

impl Framer {
    /// Returns the size of the frame.
    pub fn push(&mut self, message: &impl Wire) -> usize {
        self.push_at(BASE_VERSION, message).expect("V1: nothing is sent that an older node could not read")
    }

    /// The same, at the version that a connection has agreed on. After an error, nothing has been pushed.
    pub fn push_at(&mut self, version: u32, message: &impl Wire) -> Result<usize, TooNew> {
        self.message.is_frame = true;
        self.message.at_version(version, |out| message.encode(out));
        if let Some(too_new) = self.message.too_new {
            self.message = Encoder::default();
            return Err(too_new);
        }
        let sum = self.message.take_sum();
        let Encoder { chunks, open, .. } = &mut self.message;
        let length = chunks.iter().map(Bytes::len).sum::<usize>() + open.len();
        if self.frames.open.capacity() < PREFIX_BYTES + open.len() {
            self.frames.open.reserve(SHARED_BUFFER_BYTES.max(PREFIX_BYTES + open.len()));
        }
        self.frames.open.extend_from_slice(&(length as u32).to_le_bytes());
        self.frames.open.extend_from_slice(&sum.to_le_bytes());
        chunks.drain(..).for_each(|chunk| self.frames.raw(&chunk));
        self.frames.open.extend_from_slice(open);
        open.clear();
        Ok(PREFIX_BYTES + length)
    }

    pub fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    /// Hands over the frames as chunks to be written in order.
    pub fn drain(&mut self) -> impl Iterator<Item = Bytes> + '_ {
        self.frames.drain()
    }
}

/// What is at the front of a receive buffer.
#[derive(Debug, PartialEq, Eq)]
pub enum Front {
    /// A verified message, now removed from the buffer.
    Message(Bytes),
    /// At least this many more bytes are needed.
    Short(usize),
}

/// What the first bytes of a frame say about its message.
#[derive(Clone, Copy, Debug)]
pub struct Prefix {
    pub length: usize,
    sum: u32,
}

impl Prefix {
    pub fn of(message: &[u8]) -> Self {
        Self { length: message.len(), sum: checksum(message) }
    }

    pub fn parse(bytes: &[u8; PREFIX_BYTES], max_bytes: usize) -> Result<Self, Malformed> {
        let mut bytes = &bytes[..];
        let (length, sum) = (bytes.get_u32_le() as usize, bytes.get_u32_le());
        if length > max_bytes {
            Err(Malformed("a frame is over the size limit"))
        } else {
            Ok(Self { length, sum })
        }
    }

    pub fn verify(self, message: &[u8]) -> Result<(), Malformed> {
        self.compare(checksum(message))
    }

    /// Verifies a message as it decodes it, so that one pass also gives each of its records its own checksum.
    pub fn open<T: Wire>(self, message: Bytes) -> Result<T, Malformed> {
        let (value, sum) = Decoder::new(message).finish_with_sum();
        self.compare(sum).and(value)
    }

    fn compare(self, sum: u32) -> Result<(), Malformed> {
        if sum == self.sum { Ok(()) } else { Err(Malformed("a frame fails its checksum")) }
    }
}

/// Takes the next frame from `buffer`. After an error the connection is beyond use.
pub fn take(buffer: &mut BytesMut, max_bytes: usize) -> Result<Front, Malformed> {
    let Some(prefix) = buffer.first_chunk() else {
        return Ok(Front::Short(PREFIX_BYTES - buffer.len()));
    };
    let prefix = Prefix::parse(prefix, max_bytes)?;
    if buffer.len() < PREFIX_BYTES + prefix.length {
        return Ok(Front::Short(PREFIX_BYTES + prefix.length - buffer.len()));
    }
    buffer.advance(PREFIX_BYTES);
    let message = buffer.split_to(prefix.length).freeze();
    prefix.verify(&message).map(|()| Front::Message(message))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ChunksBuilder, Header, Record, Shard, Stamp};

    #[test]
    fn a_frame_of_records_has_the_checksum_of_all_its_bytes() {
        let records = Vec::from([3000, 10, 17_000, 20].map(|bytes| {
            let mut chunks = ChunksBuilder::default();
            chunks.add(Shard(1), Stamp::ZERO, None, vec![7; bytes].into());
            Record::build(Header::default(), b"changes", &mut chunks)
        }));
        let mut framer = Framer::default();
        for message in [(5_u64, records.clone()), (6, records[1..].to_vec())] {
            framer.push(&message);
            let frame = Vec::from_iter(framer.drain().flatten());
            let (prefix, body) = frame.split_first_chunk().unwrap();
            let prefix = Prefix::parse(prefix, MAX_FRAME_BYTES).unwrap();
            assert_eq!(prefix.verify(body), Ok(()));

            let large = message.1[message.1.len() - 2].bytes();
            assert!((0..body.len()).step_by(64).any(|at| body[at..].starts_with(large)));
            let open = |body: Vec<u8>| prefix.open::<(u64, Vec<Record>)>(body.into());
            let opened = open(body.to_vec()).unwrap();
            assert_eq!(opened, message);
            assert!(opened.1.iter().all(|record| record.sum() == checksum(record.bytes())));
            for at in 0..body.len() {
                let mut damaged = body.to_vec();
                damaged[at] ^= 1 << (at % 8);
                assert_eq!(open(damaged), Err(Malformed("a frame fails its checksum")));
            }
        }
    }
}
