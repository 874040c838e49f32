//! The receiving half: takes each connection's bytes apart, and puts the stream back in order.
//!
//! Each connection carries its parts of the stream in order, so the next part is always at the front
//! of one of them. The others can therefore stop being read when their buffers are full.
//!
//! A large chunk is not buffered at all. It waits in the kernel for its turn, and is then read straight into place.

use std::collections::VecDeque;

use bytes::BufMut;
use sennit_wire::frame::PREFIX_BYTES;
use sennit_wire::{Malformed, Wire, checksum};
use smallvec::SmallVec;

use super::{CHUNK_TAG, MAX_CHUNK_BYTES, MAX_SIGNAL_BYTES, SIGNAL_TAG, Signal, frame_bytes};

/// The most that waits for its turn from one connection. The rest waits in the kernel.
pub const MAX_BUFFERED_BYTES: usize = 64 << 10;

/// Copying a chunk of this size costs more than a separate read of its header.
const MIN_IN_PLACE_BYTES: usize = 32 << 10;

#[derive(Debug)]
pub struct Reassembler {
    connections: Vec<Incoming>,
    /// How much of the stream has been delivered, modulo 2^32.
    offset: u32,
}

#[derive(Debug, Default)]
struct Incoming {
    state: ParserState,
    /// The part of a header, or of a signal, that has arrived.
    partial: SmallVec<[u8; PREFIX_BYTES]>,
    /// Where in the stream its next byte belongs.
    offset: u32,
    /// Its present item is a large chunk. Between items, its last was, so its next is likely to be.
    has_large_chunk: bool,
    buffered: VecDeque<u8>,
    /// Where in the stream the buffered bytes belong.
    extents: VecDeque<BufferedRange>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum ParserState {
    #[default]
    Header,
    /// The body of a frame or a chunk.
    Body {
        missing_bytes: usize,
    },
    Signal {
        bytes: usize,
        sum: u32,
    },
    Closed,
}

#[derive(Debug)]
struct BufferedRange {
    offset: u32,
    bytes: u32,
}

impl Default for Reassembler {
    fn default() -> Self {
        Self::starting_at(0)
    }
}

impl Reassembler {
    /// For a stream whose first connection has already brought `offset` bytes of whole frames.
    pub fn starting_at(offset: u32) -> Self {
        Self { connections: vec![Incoming { offset, ..Incoming::default() }], offset }
    }

    pub fn add(&mut self) {
        self.connections.push(Incoming::default());
    }

    /// Whether the other end has closed the connection, and all that it brought has been delivered.
    pub fn is_finished(&self, connection: usize) -> bool {
        let connection = &self.connections[connection];
        connection.state == ParserState::Closed && connection.buffered.is_empty()
    }

    pub fn remove(&mut self, connection: usize) {
        self.connections.remove(connection);
    }

    pub fn is_mid_item(&self, connection: usize) -> bool {
        let connection = &self.connections[connection];
        !matches!(connection.state, ParserState::Header | ParserState::Closed)
            || !connection.partial.is_empty()
    }

    /// How much may be read from a connection now.
    pub fn room(&self, connection: usize) -> usize {
        let connection = &self.connections[connection];
        let held = connection.buffered.len() + connection.extents.len() * size_of::<BufferedRange>();
        let free = MAX_BUFFERED_BYTES.saturating_sub(held);
        match connection.state {
            ParserState::Closed => 0,
            ParserState::Header if connection.has_large_chunk => {
                free.min(PREFIX_BYTES - connection.partial.len())
            }
            _ if connection.large_body_bytes().is_some() && !connection.is_at(self.offset) => 0,
            _ => free,
        }
    }

    /// The connection whose large chunk comes next in the stream, and how much is left of that. Those bytes may be read
    /// straight into the reader's buffer, and must then be [counted](Self::skip_body).
    pub fn next_body(&self) -> Option<(usize, usize)> {
        let mut next = self.connections.iter().enumerate().filter(|(_, it)| it.is_at(self.offset));
        next.find_map(|(index, it)| Some((index, it.large_body_bytes()?)))
    }

    pub fn skip_body(&mut self, bytes: usize) {
        let (index, missing_bytes) = self.next_body().expect("a chunk was read in its turn");
        self.offset = self.offset.wrapping_add(bytes as u32);
        self.connections[index].offset = self.offset;
        self.connections[index].expect_body(missing_bytes - bytes);
    }

    /// Whether the first connection may be read straight into the reader's buffer, which must then
    /// be given to [`Self::skip_direct`].
    pub fn is_direct(&self) -> bool {
        let first = &self.connections[0];
        first.offset == self.offset
            && first.partial.is_empty()
            && self.next_body().is_none()
            && self.connections.iter().all(|it| it.buffered.is_empty())
    }

    /// Returns how many of these bytes, from the front, are the stream itself and count as
    /// delivered. The rest must be [pushed](Self::push).
    pub fn skip_direct(&mut self, bytes: &[u8]) -> usize {
        assert!(self.is_direct(), "bytes went straight to the reader while the stream was striped");
        let (only, mut skipped) = (&mut self.connections[0], 0);
        while skipped < bytes.len() {
            let rest = &bytes[skipped..];
            let item_bytes = match (only.state, rest.first_chunk()) {
                (ParserState::Body { missing_bytes }, _) => missing_bytes,
                (ParserState::Header, Some(prefix)) if is_frame(prefix) => {
                    only.has_large_chunk = false;
                    PREFIX_BYTES + frame_bytes(prefix)
                }
                _ => break,
            };
            let step = item_bytes.min(rest.len());
            only.expect_body(item_bytes - step);
            skipped += step;
        }
        self.offset = self.offset.wrapping_add(skipped as u32);
        only.offset = self.offset;
        skipped
    }

    /// Takes bytes that were read from a connection, and adds the signals among them to `signals`.
    /// Those that come next in the stream go to `reader`, as far as it has room. The rest wait for [`Self::pop`].
    pub fn push(
        &mut self,
        connection: usize,
        mut bytes: &[u8],
        reader: &mut impl BufMut,
        signals: &mut Vec<Signal>,
    ) -> Result<(), Malformed> {
        let (is_first, connection) = (connection == 0, &mut self.connections[connection]);
        while !bytes.is_empty() {
            match connection.state {
                ParserState::Header => {
                    if let Some(header) = connection.gather(&mut bytes, PREFIX_BYTES) {
                        connection.handle_header(header.first_chunk().expect("it is whole"))?;
                    }
                }
                ParserState::Body { missing_bytes } => {
                    let (body, rest) = bytes.split_at(missing_bytes.min(bytes.len()));
                    let is_next = connection.is_at(self.offset);
                    let (now, later) =
                        body.split_at(if is_next { body.len().min(reader.remaining_mut()) } else { 0 });
                    reader.put_slice(now);
                    self.offset = self.offset.wrapping_add(now.len() as u32);
                    connection.offset = connection.offset.wrapping_add(now.len() as u32);
                    if !later.is_empty() {
                        connection.buffer(later);
                    }
                    connection.expect_body(missing_bytes - body.len());
                    bytes = rest;
                }
                ParserState::Signal { bytes: signal_bytes, sum } => {
                    let Some(body) = connection.gather(&mut bytes, signal_bytes) else { continue };
                    if checksum(&body) != sum {
                        return Err(Malformed("a signal fails its checksum"));
                    }
                    let signal = Signal::from_bytes(body.to_vec().into())?;
                    if is_first == matches!(signal, Signal::Open | Signal::Close) {
                        return Err(Malformed("a signal came on the wrong connection"));
                    }
                    connection.state =
                        if signal == Signal::Close { ParserState::Closed } else { ParserState::Header };
                    signals.push(signal);
                }
                ParserState::Closed => return Err(Malformed("bytes follow the end of a connection")),
            }
        }
        Ok(())
    }

    /// Delivers up to `max_bytes` of the stream, in pieces, and returns how much that was.
    pub fn pop(&mut self, max_bytes: usize, mut deliver: impl FnMut(&[u8])) -> Result<usize, Malformed> {
        let mut total = 0;
        while total < max_bytes
            && let Some(next) = self.connections.iter_mut().find(|it| it.front_offset() == Some(self.offset))
        {
            let bytes = next.deliver(max_bytes - total, &mut deliver);
            self.offset = self.offset.wrapping_add(bytes as u32);
            total += bytes;
        }
        let may_bring_next = |it: &Incoming| match it.large_body_bytes() {
            Some(_) => it.is_at(self.offset),
            None => it.buffered.is_empty() && it.state != ParserState::Closed,
        };
        if total == 0 && max_bytes > 0 && !self.connections.iter().any(may_bring_next) {
            return Err(Malformed("no connection has the next part of the stream"));
        }
        Ok(total)
    }
}

impl Incoming {
    /// Whether the next byte that is read from it belongs at this place in the stream, with none buffered before it.
    fn is_at(&self, offset: u32) -> bool {
        self.offset == offset && self.buffered.is_empty()
    }

    /// What has yet to be read of a large chunk.
    fn large_body_bytes(&self) -> Option<usize> {
        match self.state {
            ParserState::Body { missing_bytes } if self.has_large_chunk => Some(missing_bytes),
            _ => None,
        }
    }

    /// Moves bytes to `partial`, and returns that once it is `wanted` long.
    fn gather(&mut self, bytes: &mut &[u8], wanted: usize) -> Option<SmallVec<[u8; PREFIX_BYTES]>> {
        let (taken, rest) = bytes.split_at((wanted - self.partial.len()).min(bytes.len()));
        self.partial.extend_from_slice(taken);
        *bytes = rest;
        (self.partial.len() == wanted).then(|| std::mem::take(&mut self.partial))
    }

    fn handle_header(&mut self, header: &[u8; PREFIX_BYTES]) -> Result<(), Malformed> {
        let bytes = frame_bytes(header) & 0xff_ffff;
        let value = u32::from_le_bytes(*header.last_chunk().expect("a header is longer"));
        self.has_large_chunk = header[3] == CHUNK_TAG && bytes >= MIN_IN_PLACE_BYTES;
        match (header[3], bytes) {
            _ if is_frame(header) => {
                self.buffer(header);
                self.expect_body(frame_bytes(header));
            }
            (CHUNK_TAG, 1..=MAX_CHUNK_BYTES) => {
                self.offset = value;
                self.expect_body(bytes);
            }
            (SIGNAL_TAG, 1..=MAX_SIGNAL_BYTES) => self.state = ParserState::Signal { bytes, sum: value },
            _ => return Err(Malformed("a chunk or a signal has an impossible size")),
        }
        Ok(())
    }

    fn expect_body(&mut self, missing_bytes: usize) {
        self.state =
            if missing_bytes == 0 { ParserState::Header } else { ParserState::Body { missing_bytes } };
    }

    fn buffer(&mut self, bytes: &[u8]) {
        let length = bytes.len() as u32;
        match self.extents.back_mut() {
            Some(last) if last.offset.wrapping_add(last.bytes) == self.offset => last.bytes += length,
            _ => self.extents.push_back(BufferedRange { offset: self.offset, bytes: length }),
        }
        self.buffered.extend(bytes);
        self.offset = self.offset.wrapping_add(length);
    }

    fn front_offset(&self) -> Option<u32> {
        self.extents.front().map(|extent| extent.offset)
    }

    fn deliver(&mut self, max_bytes: usize, deliver: &mut impl FnMut(&[u8])) -> usize {
        let (front, extent) = (self.buffered.as_slices().0, &mut self.extents[0]);
        let bytes = front.len().min(extent.bytes as usize).min(max_bytes);
        deliver(&front[..bytes]);
        self.buffered.drain(..bytes);
        (extent.offset, extent.bytes) =
            (extent.offset.wrapping_add(bytes as u32), extent.bytes - bytes as u32);
        self.extents.pop_front_if(|extent| extent.bytes == 0);
        if self.buffered.is_empty() {
            // An idle connection holds no memory.
            (self.buffered, self.extents) = Default::default();
        }
        bytes
    }
}

/// A frame that is too long is refused later, by whoever reads the stream.
fn is_frame(header: &[u8; PREFIX_BYTES]) -> bool {
    !matches!(header[3], CHUNK_TAG | SIGNAL_TAG)
}
