//! The frames that wait for one connection. All that has gathered goes in one vectored write.
//!
//! The writer takes the frames over before it writes, so no one who pushes waits for a system call.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io::IoSlice;
use std::pin::Pin;
use std::sync::OnceLock;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, Waker, ready};

use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use smallvec::SmallVec;
use tokio::io::AsyncWrite;

use super::connection::{Broken, Connection};
use super::socket::Socket;

/// The most slices that a system call takes.
const MAX_SLICES: usize = 1024;

/// An empty outbox keeps room for no more chunks than this.
const IDLE_CHUNKS: usize = 64;

#[derive(Default)]
pub struct Outbox {
    pushed: Mutex<Pushed>,
    /// Only the connection's task locks this.
    taken: Mutex<Taken>,
    bytes: AtomicUsize,
    closed: OnceLock<&'static str>,
}

#[derive(Default)]
struct Pushed {
    chunks: VecDeque<Bytes>,
    writer: Option<Waker>,
}

#[derive(Default)]
struct Taken {
    chunks: VecDeque<Bytes>,
    /// What TLS has taken but may still hold. It counts as waiting until it has been flushed.
    unflushed_bytes: usize,
}

impl Outbox {
    pub fn bytes(&self) -> usize {
        if self.is_open() { self.bytes.load(Relaxed) } else { 0 }
    }

    pub fn push(&self, chunks: impl IntoIterator<Item = Bytes>) {
        if self.is_open() {
            let (mut pushed, mut bytes) = (self.pushed.lock(), 0);
            pushed.chunks.extend(chunks.into_iter().inspect(|chunk| bytes += chunk.len()));
            self.bytes.fetch_add(bytes, Relaxed);
            let writer = pushed.writer.take();
            drop(pushed);
            writer.into_iter().for_each(Waker::wake);
        }
    }

    /// Drops what is waiting, and makes the connection's task end for this reason.
    pub fn close(&self, reason: &'static str) {
        self.closed.get_or_init(|| reason);
        let pushed = std::mem::take(&mut *self.pushed.lock());
        pushed.writer.into_iter().for_each(Waker::wake);
    }

    pub fn is_open(&self) -> bool {
        self.closed.get().is_none()
    }

    /// Waits until there is something to write, or the outbox is closed.
    pub async fn filled(&self) {
        poll_fn(|cx| {
            let mut pushed = self.pushed.lock();
            if self.bytes() > 0 || !self.is_open() {
                return Poll::Ready(());
            }
            pushed.writer = Some(cx.waker().clone());
            Poll::Pending
        })
        .await
    }

    /// Writes as much as the socket will take. The outbox must be filled. It is safe to cancel.
    pub async fn write_to(&self, connection: &Connection) -> Result<(), Broken> {
        poll_fn(|cx| {
            let polled = self.poll_write(cx, &mut connection.socket());
            if polled.is_pending() {
                self.pushed.lock().writer = Some(cx.waker().clone());
                if let Some(reason) = self.closed.get() {
                    return Poll::Ready(Err(Broken::Dropped(reason)));
                }
            }
            polled
        })
        .await
    }

    fn poll_write(&self, cx: &mut Context, socket: &mut Socket) -> Poll<Result<(), Broken>> {
        let Taken { chunks, unflushed_bytes } = &mut *self.taken.lock();
        {
            let mut pushed = self.pushed.lock();
            chunks.append(&mut pushed.chunks);
            pushed.chunks.shrink_to(IDLE_CHUNKS);
        }
        if let Some(reason) = self.closed.get() {
            return Poll::Ready(Err(Broken::Dropped(reason)));
        }
        if *unflushed_bytes == 0 {
            let slices: SmallVec<[_; 16]> =
                chunks.iter().take(MAX_SLICES).map(|chunk| IoSlice::new(chunk)).collect();
            *unflushed_bytes = ready!(Pin::new(&mut *socket).poll_write_vectored(cx, &slices))?;
        }
        ready!(Pin::new(socket).poll_flush(cx))?;
        self.bytes.fetch_sub(*unflushed_bytes, Relaxed);
        advance(chunks, std::mem::take(unflushed_bytes));
        Poll::Ready(Ok(()))
    }
}

fn advance(chunks: &mut VecDeque<Bytes>, mut written: usize) {
    while let Some(chunk) = chunks.front_mut() {
        if chunk.len() > written {
            return chunk.advance(written);
        }
        written -= chunk.len();
        chunks.pop_front();
    }
    chunks.shrink_to(IDLE_CHUNKS);
}
