//! The sending half: which bytes of the stream go on which connection.
//!
//! Each connection has a token bucket that fills at half the rate at which one was last found
//! congested. A chunk goes to the first connection that has tokens, so a stream uses no more
//! connections than it needs, and a burst spills over to the others instead of queueing. When none
//! has tokens they take turns. The rate doubles every [`DOUBLING_TIME`] until the next report, so a
//! report that was wrong, or has ceased to be true, wears off. Until there is a report, the first connection
//! carries everything, and nothing is copied.

use std::io::IoSlice;
use std::mem::discriminant;
use std::time::Duration;

use bytes::{Buf, BytesMut};
use sennit_wire::frame::PREFIX_BYTES;
use sennit_wire::{Time, Wire, checksum};
use smallvec::{SmallVec, smallvec};

use super::{CHUNK_TAG, FrameBoundaries, MAX_CHUNK_BYTES, MAX_CONNECTIONS, SIGNAL_TAG, Signal, frame_bytes};

const DOUBLING_TIME: Duration = Duration::from_secs(20);

/// A rate that has grown to this limits nothing, and is forgotten.
const MAX_BYTES_PER_S: f64 = 1e9;

/// A bucket holds what it gains in this long, and a chunk is no larger than a bucket.
const BURST: Duration = Duration::from_millis(2);

/// Each chunk may cost a system call at both ends, but a larger one takes milliseconds to cross a slow connection.
const MIN_CHUNK_BYTES: usize = 4 << 10;

/// A connection takes no chunk while it has this much unsent.
const MAX_UNSENT_BYTES: usize = 16 << 10;

/// The size of a chunk, just after a connection has been found congested at this rate.
pub fn chunk_bytes(bytes_per_s: u64) -> usize {
    bucket_bytes(bytes_per_s as f64 / 2.0)
}

fn bucket_bytes(paced_bytes_per_s: f64) -> usize {
    ((paced_bytes_per_s * BURST.as_secs_f64()) as usize).clamp(MIN_CHUNK_BYTES, MAX_CHUNK_BYTES)
}

#[derive(Debug)]
pub struct Striper {
    connections: Vec<Outgoing>,
    /// How much of the stream has been taken, modulo 2^32.
    offset: u32,
    frames: FrameBoundaries<PREFIX_BYTES>,
    /// A frame that began as an item of its own must end as one.
    is_in_direct_frame: bool,
    /// They wait until the first connection is between items, and has nothing unsent.
    signals: Vec<Signal>,
    pacing: Option<StripePacing>,
    /// The last connection that took a chunk without tokens.
    turn: usize,
    /// Only so many of the connections are given chunks.
    pub usable: usize,
}

#[derive(Debug, Default)]
struct Outgoing {
    unsent: BytesMut,
    /// Where in the stream its last item ended.
    offset: u32,
    tokens: f64,
    takes_chunks: bool,
}

#[derive(Debug)]
struct StripePacing {
    bytes_per_s: f64,
    refilled: Time,
}

impl Default for Striper {
    fn default() -> Self {
        Self::starting_at(0)
    }
}

impl Striper {
    /// For a stream whose first connection has already carried `offset` bytes of whole frames.
    pub fn starting_at(offset: u32) -> Self {
        Self {
            connections: vec![Outgoing { offset, takes_chunks: true, ..Outgoing::default() }],
            offset,
            frames: FrameBoundaries::default(),
            is_in_direct_frame: false,
            signals: Vec::new(),
            pacing: None,
            turn: 0,
            usable: MAX_CONNECTIONS,
        }
    }

    /// Adds a connection, which is given no chunks until it is [opened](Self::open).
    pub fn add(&mut self) {
        let mut connection = Outgoing::default();
        connection.put_signal(Signal::Open);
        self.connections.push(connection);
    }

    pub fn open(&mut self, connection: usize) {
        self.connections[connection].takes_chunks = true;
    }

    /// Ends what is sent on an added connection. It can be removed once nothing is unsent.
    pub fn close(&mut self, connection: usize) {
        assert!(connection > 0, "the first connection lasts as long as its stream");
        self.connections[connection].takes_chunks = false;
        self.connections[connection].put_signal(Signal::Close);
    }

    pub fn remove(&mut self, connection: usize) {
        self.connections.remove(connection);
    }

    /// Sends a signal on the first connection. It replaces any of its kind that is still waiting.
    pub fn send_signal(&mut self, signal: Signal) {
        self.signals.retain(|waiting| discriminant(waiting) != discriminant(&signal));
        self.signals.push(signal);
        self.release_signals();
    }

    pub fn handle_congestion(&mut self, now: Time, bytes_per_s: u64) {
        self.pacing = Some(StripePacing { bytes_per_s: bytes_per_s.max(1) as f64 / 2.0, refilled: now });
    }

    /// Whether the next bytes may go straight to the first connection, in place of [`Self::push`].
    pub fn is_direct(&self) -> bool {
        let first = &self.connections[0];
        let is_enough = self.connections.len() == 1 || self.pacing.is_none();
        let can_continue = self.is_in_direct_frame || self.frames.is_at_boundary();
        is_enough
            && can_continue
            && first.offset == self.offset
            && first.unsent.is_empty()
            && self.signals.is_empty()
    }

    /// The first `bytes` of `slices` have gone straight to the first connection.
    pub fn record_direct(&mut self, slices: &[IoSlice], bytes: usize) {
        assert!(self.is_direct(), "bytes went straight to a connection while the stream was striped");
        WriteSlices::new(slices).take(bytes, |piece| self.frames.pass(piece, frame_bytes));
        self.offset = self.offset.wrapping_add(bytes as u32);
        self.connections[0].offset = self.offset;
        self.is_in_direct_frame = !self.frames.is_at_boundary();
    }

    /// Takes as much of `slices` as the connections have room for, and returns how much that was.
    ///
    /// A large chunk is first offered to `write`, with its connection. Only what that does not take is copied.
    pub fn push(
        &mut self,
        now: Time,
        slices: &[IoSlice],
        mut write: impl FnMut(usize, &[IoSlice]) -> usize,
    ) -> usize {
        let (mut source, chunk_bytes) = (WriteSlices::new(slices), self.refill(now));
        let total: usize = slices.iter().map(|slice| slice.len()).sum();
        let mut left = total;
        while left > 0 {
            let bytes = if self.is_in_direct_frame {
                if !self.connections[0].has_room() {
                    break;
                }
                let bytes = left.min(chunk_bytes).min(self.frames.step_bytes());
                self.assign(0, &[], &mut source, bytes, &mut write);
                self.is_in_direct_frame = !self.frames.is_at_boundary();
                bytes
            } else {
                let bytes = left.min(chunk_bytes);
                let Some(connection) = self.choose(bytes) else { break };
                let header = item_header(CHUNK_TAG, bytes, self.offset);
                self.assign(connection, &header, &mut source, bytes, &mut write);
                bytes
            };
            left -= bytes;
        }
        total - left
    }

    /// What is to be written to a connection.
    pub fn unsent(&self, connection: usize) -> &[u8] {
        &self.connections[connection].unsent
    }

    pub fn record_sent(&mut self, connection: usize, bytes: usize) {
        let unsent = &mut self.connections[connection].unsent;
        unsent.advance(bytes);
        if unsent.is_empty() {
            // An idle connection holds no memory.
            *unsent = BytesMut::new();
            self.release_signals();
        }
    }

    fn release_signals(&mut self) {
        let first = &mut self.connections[0];
        if !self.is_in_direct_frame && first.unsent.is_empty() {
            self.signals.drain(..).for_each(|signal| first.put_signal(signal));
        }
    }

    /// Returns the size of a chunk.
    fn refill(&mut self, now: Time) -> usize {
        let (mut gain, mut depth) = (f64::INFINITY, MAX_CHUNK_BYTES);
        if let Some(pacing) = &mut self.pacing {
            let elapsed = now - std::mem::replace(&mut pacing.refilled, now);
            pacing.bytes_per_s *= elapsed.div_duration_f64(DOUBLING_TIME).exp2();
            pacing.bytes_per_s = pacing.bytes_per_s.min(u64::MAX as f64);
            gain = pacing.bytes_per_s * elapsed.as_secs_f64();
            depth = bucket_bytes(pacing.bytes_per_s);
        }
        self.pacing.take_if(|pacing| pacing.bytes_per_s > MAX_BYTES_PER_S);
        self.connections.iter_mut().for_each(|it| it.tokens = (it.tokens + gain).min(depth as f64));
        depth
    }

    fn choose(&mut self, bytes: usize) -> Option<usize> {
        let mut connections = self.connections.iter().take(self.usable);
        if let Some(first) = connections.position(|it| it.tokens > 0.0 && it.has_room()) {
            self.connections[first].tokens -= bytes as f64;
            return Some(first);
        }
        let count = self.connections.len().min(self.usable);
        let mut in_turn = (1..=count).map(|step| (self.turn + step) % count);
        self.turn = in_turn.find(|&next| self.connections[next].has_room())?;
        Some(self.turn)
    }

    /// Gives a connection the next `bytes` of the stream, after `header`.
    fn assign(
        &mut self,
        index: usize,
        header: &[u8],
        source: &mut WriteSlices,
        bytes: usize,
        write: &mut impl FnMut(usize, &[IoSlice]) -> usize,
    ) {
        let mut pieces: SmallVec<[_; 16]> = smallvec![IoSlice::new(header)];
        source.take(bytes, |piece| {
            self.frames.pass(piece, frame_bytes);
            pieces.push(IoSlice::new(piece));
        });
        let connection = &mut self.connections[index];
        // Smaller chunks wait, so that several can share a system call.
        let goes_at_once = connection.unsent.is_empty() && bytes >= MAX_UNSENT_BYTES;
        let written_bytes = if goes_at_once { write(index, &pieces) } else { 0 };
        let mut rest = &mut pieces[..];
        IoSlice::advance_slices(&mut rest, written_bytes);
        connection.unsent.reserve(header.len() + bytes - written_bytes);
        rest.iter().for_each(|piece| connection.unsent.extend_from_slice(piece));
        self.offset = self.offset.wrapping_add(bytes as u32);
        connection.offset = self.offset;
    }
}

impl Outgoing {
    /// Whatever a slow connection holds delays the whole stream, so it is given little at a time.
    fn has_room(&self) -> bool {
        self.takes_chunks && self.unsent.len() < MAX_UNSENT_BYTES
    }

    fn put_signal(&mut self, signal: Signal) {
        let body = signal.to_bytes();
        self.unsent.extend_from_slice(&item_header(SIGNAL_TAG, body.len(), checksum(&body)));
        self.unsent.extend_from_slice(&body);
    }
}

fn item_header(tag: u8, body_bytes: usize, value: u32) -> [u8; PREFIX_BYTES] {
    (u64::from(value) << 32 | u64::from(tag) << 24 | body_bytes as u64).to_le_bytes()
}

/// The slices of a vectored write, read from the front.
struct WriteSlices<'a> {
    current: &'a [u8],
    rest: std::slice::Iter<'a, IoSlice<'a>>,
}

impl<'a> WriteSlices<'a> {
    fn new(slices: &'a [IoSlice<'a>]) -> Self {
        Self { current: &[], rest: slices.iter() }
    }

    fn take(&mut self, mut bytes: usize, mut each: impl FnMut(&'a [u8])) {
        while bytes > 0 {
            if self.current.is_empty() {
                self.current = self.rest.next().expect("no more is taken than the slices hold");
            }
            let (piece, rest) = self.current.split_at(bytes.min(self.current.len()));
            each(piece);
            (self.current, bytes) = (rest, bytes - piece.len());
        }
    }
}
