//! Striping: one ordered stream of [frames](sennit_wire::frame) over several connections, as in Multipath
//! TCP (RFC 8684). Networks cap single connections far below what a machine can send.
//!
//! Each direction of each connection is a series of items, which their fourth byte tells apart:
//!
//! ```text
//! frame    length:u32        checksum:u32  message   continues the stream where this connection left it
//! chunk    length:u24  0x80  offset:u32    bytes     any part of the stream, and its place in it
//! signal   length:u24  0x81  checksum:u32  Signal    not part of the stream
//! ```
//!
//! A stream with one connection sends only frames, and copies nothing. Chunks need no checksum,
//! because the frames that they are cut from have one.
//!
//! Nothing is sent twice, so a stream ends when any of its connections is lost.
//!
//! The [`CongestionDetector`] at the receiver notices that a connection is the bottleneck, the [`Striper`] at
//! the sender spreads the stream, and the [`Reassembler`] puts it back in order. None of them does I/O.

mod detector;
mod reassembler;
mod striper;

use sennit_wire::frame::PREFIX_BYTES;
use sennit_wire::{JoinTicket, Wire};

pub use self::detector::{CongestionDetector, SHORT_ROUND_TRIP};
pub use self::reassembler::{MAX_BUFFERED_BYTES, Reassembler};
pub use self::striper::{Striper, chunk_bytes};

/// The most connections that a stream has. Between real machines, more than this gained nothing.
pub const MAX_CONNECTIONS: usize = 8;

/// How many of them a stream that nothing paces may use, if each delivers at this rate. At a slow network card a
/// heartbeat waits behind a chunk of each, and would be taken for lost.
pub fn unpaced_connections(bytes_per_s: u64) -> usize {
    if bytes_per_s >= 2 << 20 { MAX_CONNECTIONS } else { MAX_CONNECTIONS / 2 }
}

const CHUNK_TAG: u8 = 0x80;
const SIGNAL_TAG: u8 = 0x81;

const MAX_CHUNK_BYTES: usize = 64 << 10;
const MAX_SIGNAL_BYTES: usize = 32;

/// What the two ends of a stream tell each other about its connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
pub enum Signal {
    /// A connection was the bottleneck while it delivered at this rate.
    Congested { bytes_per_s: u64 },
    /// From the callee: the caller should open more connections, and present this on each.
    Invitation(JoinTicket),
    /// The first item on an added connection. The other end may now send chunks on it.
    Open,
    /// The last item on an added connection. The other end answers in kind, and both then close it.
    Close,
}

/// Follows the boundaries of length-prefixed records, in bytes that pass in pieces of any size.
#[derive(Clone, Debug, Default)]
pub struct FrameBoundaries<const HEADER_BYTES: usize> {
    header: smallvec::SmallVec<[u8; HEADER_BYTES]>,
    missing_body_bytes: usize,
}

impl<const HEADER_BYTES: usize> FrameBoundaries<HEADER_BYTES> {
    pub fn is_at_boundary(&self) -> bool {
        self.header.is_empty() && self.missing_body_bytes == 0
    }

    /// How many bytes can pass before the next header or body ends.
    fn step_bytes(&self) -> usize {
        if self.missing_body_bytes > 0 { self.missing_body_bytes } else { HEADER_BYTES - self.header.len() }
    }

    pub fn pass(&mut self, mut bytes: &[u8], body_bytes: impl Fn(&[u8; HEADER_BYTES]) -> usize) {
        while !bytes.is_empty() {
            let (step, rest) = bytes.split_at(self.step_bytes().min(bytes.len()));
            bytes = rest;
            if self.missing_body_bytes > 0 {
                self.missing_body_bytes -= step.len();
                continue;
            }
            self.header.extend_from_slice(step);
            if let Some(header) = self.header.first_chunk() {
                self.missing_body_bytes = body_bytes(header);
                self.header.clear();
            }
        }
    }
}

fn frame_bytes(prefix: &[u8; PREFIX_BYTES]) -> usize {
    u32::from_le_bytes([prefix[0], prefix[1], prefix[2], prefix[3]]) as usize
}

#[cfg(test)]
mod tests;
