//! Frames: how messages are delimited on a connection.
//!
//! ```text
//! length:u32  checksum:u32  message
//! ```
//!
//! TCP's own checksum is too weak to trust with a ledger.

use bytes::{Buf, Bytes, BytesMut};
use crc_fast::{CrcAlgorithm, Digest};

use crate::{Encoder, Malformed, Wire, checksum};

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
        message.encode(&mut self.message);
        let Encoder { chunks, open } = &mut self.message;
        let length = chunks.iter().map(Bytes::len).sum::<usize>() + open.len();
        let sum = if chunks.is_empty() {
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
        PREFIX_BYTES + length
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

/// Takes the next frame from `buffer`. After an error the connection is beyond use.
pub fn take(buffer: &mut BytesMut, max_bytes: usize) -> Result<Front, Malformed> {
    let Some(mut prefix) = buffer.get(..PREFIX_BYTES) else {
        return Ok(Front::Short(PREFIX_BYTES - buffer.len()));
    };
    let (length, sum) = (prefix.get_u32_le() as usize, prefix.get_u32_le());
    if length > max_bytes {
        return Err(Malformed("a frame is over the size limit"));
    }
    if buffer.len() < PREFIX_BYTES + length {
        return Ok(Front::Short(PREFIX_BYTES + length - buffer.len()));
    }
    buffer.advance(PREFIX_BYTES);
    let message = buffer.split_to(length).freeze();
    if checksum(&message) == sum {
        Ok(Front::Message(message))
    } else {
        Err(Malformed("a frame fails its checksum"))
    }
}
