//! Cuts the bytes of a connection into verified messages.
//!
//! Each message gets an allocation of exactly its size, because records are slices of their
//! messages and stay in the cache. Small messages are copied from one buffer that the whole thread
//! shares, so an idle connection holds no memory. The rest of a large one is read straight into place.

use std::cell::RefCell;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};

use bytes::{BufMut, Bytes};
use sennit_wire::Malformed;
use sennit_wire::frame::{PREFIX_BYTES, Prefix};
use smallvec::SmallVec;
use tokio::io::{AsyncRead, AsyncReadExt, ReadBuf};

use crate::connection::ConnectionError;

const SHARED_BUFFER_BYTES: usize = 128 << 10;

/// Copying less than this costs less than the extra system call that would avoid it.
const IN_PLACE_BYTES: usize = 32 << 10;

thread_local! {
    static SHARED_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; SHARED_BUFFER_BYTES]);
}

pub struct FrameReceiver {
    max_frame_bytes: usize,
    prefix: SmallVec<[u8; PREFIX_BYTES]>,
    unfinished: Option<(Prefix, Vec<u8>)>,
    /// The end of the connection, held back until what came before it has been reported.
    failure: Option<ConnectionError>,
}

impl FrameReceiver {
    pub fn new(max_frame_bytes: usize) -> Self {
        Self { max_frame_bytes, prefix: SmallVec::new(), unfinished: None, failure: None }
    }

    /// The whole length of the message that has partly arrived, if one has.
    pub fn unfinished_bytes(&self) -> usize {
        self.unfinished.as_ref().map_or(0, |(prefix, _)| prefix.length)
    }

    /// How much of that message has arrived.
    pub fn arrived_bytes(&self) -> usize {
        self.unfinished.as_ref().map_or(0, |(_, message)| message.len())
    }

    /// Reads all that has arrived, up to `limit_bytes`, and returns how much that was.
    pub fn poll_receive(
        &mut self,
        cx: &mut Context,
        source: &mut (impl AsyncRead + Unpin),
        limit_bytes: usize,
        mut deliver: impl FnMut(Bytes) -> Result<(), Malformed>,
    ) -> Poll<Result<usize, ConnectionError>> {
        self.poll_receive_unverified(cx, source, limit_bytes, |prefix, message| {
            prefix.verify(&message)?;
            deliver(message)
        })
    }

    /// The same, for a caller that [opens](Prefix::open) each message itself.
    pub fn poll_receive_unverified(
        &mut self,
        cx: &mut Context,
        source: &mut (impl AsyncRead + Unpin),
        limit_bytes: usize,
        mut deliver: impl FnMut(Prefix, Bytes) -> Result<(), Malformed>,
    ) -> Poll<Result<usize, ConnectionError>> {
        let mut total = 0;
        while total < limit_bytes && self.failure.is_none() {
            match self.poll_read(cx, source, limit_bytes - total, &mut deliver) {
                Poll::Ready(Ok(0)) => self.failure = Some(ConnectionError::Closed),
                Poll::Ready(Ok(bytes)) => total += bytes,
                Poll::Ready(Err(failure)) => self.failure = Some(failure),
                Poll::Pending => break,
            }
        }
        if total > 0 {
            return Poll::Ready(Ok(total));
        }
        self.failure.take().map_or(Poll::Pending, |failure| Poll::Ready(Err(failure)))
    }

    fn poll_read(
        &mut self,
        cx: &mut Context,
        source: &mut (impl AsyncRead + Unpin),
        limit_bytes: usize,
        deliver: &mut impl FnMut(Prefix, Bytes) -> Result<(), Malformed>,
    ) -> Poll<Result<usize, ConnectionError>> {
        if let Some((prefix, message)) = &mut self.unfinished
            && let missing @ IN_PLACE_BYTES.. = prefix.length - message.len()
        {
            let bytes = ready!(pin!(source.read_buf(&mut message.limit(missing))).poll(cx))?;
            self.deliver_if_whole(deliver)?;
            return Poll::Ready(Ok(bytes));
        }
        SHARED_BUFFER.with_borrow_mut(|buffer| {
            let mut buffer = ReadBuf::new(&mut buffer[..limit_bytes.min(SHARED_BUFFER_BYTES)]);
            ready!(Pin::new(source).poll_read(cx, &mut buffer))?;
            self.absorb(buffer.filled(), deliver)?;
            Poll::Ready(Ok(buffer.filled().len()))
        })
    }

    fn absorb(
        &mut self,
        mut bytes: &[u8],
        deliver: &mut impl FnMut(Prefix, Bytes) -> Result<(), Malformed>,
    ) -> Result<(), Malformed> {
        while !bytes.is_empty() {
            if let Some((prefix, message)) = &mut self.unfinished {
                message.extend_from_slice(take_up_to(&mut bytes, prefix.length - message.len()));
            } else {
                self.prefix.extend_from_slice(take_up_to(&mut bytes, PREFIX_BYTES - self.prefix.len()));
                if let Some(whole) = self.prefix.first_chunk() {
                    let prefix = Prefix::parse(whole, self.max_frame_bytes)?;
                    self.unfinished = Some((prefix, Vec::with_capacity(prefix.length)));
                    self.prefix.clear();
                }
            }
            self.deliver_if_whole(deliver)?;
        }
        Ok(())
    }

    fn deliver_if_whole(
        &mut self,
        deliver: &mut impl FnMut(Prefix, Bytes) -> Result<(), Malformed>,
    ) -> Result<(), Malformed> {
        match self.unfinished.take_if(|(prefix, message)| message.len() == prefix.length) {
            Some((prefix, message)) => deliver(prefix, message.into()),
            None => Ok(()),
        }
    }
}

fn take_up_to<'a>(bytes: &mut &'a [u8], wanted: usize) -> &'a [u8] {
    let (taken, rest) = bytes.split_at(wanted.min(bytes.len()));
    *bytes = rest;
    taken
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use sennit_wire::Wire;
    use sennit_wire::frame::Framer;

    use super::*;

    fn framed(messages: &[Bytes]) -> Vec<u8> {
        let mut framer = Framer::default();
        messages.iter().for_each(|message| _ = framer.push(message));
        framer.drain().flatten().collect()
    }

    fn receive(mut bytes: &[u8], step_bytes: usize, max_frame_bytes: usize) -> (Vec<Bytes>, ConnectionError) {
        let (mut receiver, mut messages) = (FrameReceiver::new(max_frame_bytes), Vec::new());
        let mut deliver = |message| Bytes::from_bytes(message).map(|message| messages.push(message));
        let cx = &mut Context::from_waker(Waker::noop());
        loop {
            if let Poll::Ready(Err(failure)) = receiver.poll_receive(cx, &mut bytes, step_bytes, &mut deliver)
            {
                return (messages, failure);
            }
        }
    }

    #[test]
    fn messages_come_out_whole_however_the_bytes_arrive() {
        let sizes = [0, 1, 300, 1_000_000, 7, 40_000, 0];
        let messages = sizes.map(|size| (0..size).map(|at| (at % 251) as u8).collect::<Bytes>());
        for step_bytes in [1, 3, 8, 9, 4096, 1 << 20] {
            let (received, ending) = receive(&framed(&messages), step_bytes, 2 << 20);
            assert!(received == messages && matches!(ending, ConnectionError::Closed));
        }
    }

    #[test]
    fn a_damaged_or_oversized_frame_is_never_delivered() {
        let mut bytes = framed(&[Bytes::from_static(b"ledger")]);
        assert!(matches!(receive(&bytes, 100, 4), (none, ConnectionError::Malformed(_)) if none.is_empty()));
        bytes[10] ^= 1;
        assert!(
            matches!(receive(&bytes, 100, 100), (none, ConnectionError::Malformed(_)) if none.is_empty())
        );
    }
}
