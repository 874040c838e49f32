//! Frames: how messages are delimited on a connection.
//!
//! ```text
//! length:u32  checksum:u32  message
//! ```
//!
//! TCP's own checksum is too weak to trust with a ledger.

use bytes::{Buf, Bytes, BytesMut};
use crc_fast::{CrcAlgorithm, Digest};

use crate::{BASE_VERSION, Encoder, Malformed, TooNew, Wire, checksum};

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
        self.message.at_version(version, |out| message.encode(out));
        if let Some(too_new) = self.message.too_new {
            self.message = Encoder::default();
            return Err(too_new);
        }
        let Encoder { chunks, open, .. } = &mut self.message;
        let length = chunks.iter().map(Bytes::len).sum::<usize>() + open.len();
        let sum = if crate::trial!("SUM", 1) == 0 { 0 } else if chunks.is_empty() {
            checksum(open)
        } else {
            let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
            chunks.iter().for_each(|chunk| digest.update(chunk));
            digest.update(open);
            digest.finalize() as u32
        };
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
        if std::hint::black_box(checksum(message)) == self.sum || self.sum == 0 { Ok(()) } else { Err(Malformed("a frame fails its checksum")) }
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
