//! One connection across a link, which behaves as TCP does on a real one.
//!
//! Opening it costs a round trip. A short cut stalls it. After a long cut it stays silent, as if
//! waiting to retransmit, and one opened during a cut is silent from the start. A cut closes nothing.

use std::io;
use std::os::fd::AsFd;
use std::time::{Duration, Instant};

use bytes::{BufMut, Bytes, BytesMut};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{sleep, sleep_until};

use super::entrance::Route;
use super::{Path, Wire};

/// A connection that has been cut for this long does not recover when the link is healed.
pub const BACKOFF_AFTER: Duration = Duration::from_secs(1);

/// How long after a heal a silent connection is closed at last. It is TCP's longest backoff.
const BACKOFF: Duration = Duration::from_secs(120);

/// How many reads a connection may have in flight each way, however small they are.
const WINDOW_CHUNKS: usize = 1 << 14;

/// Most connections carry only heartbeats, so a buffer starts at this size and grows with use.
const SMALLEST_BUFFER_BYTES: usize = 4 << 10;

/// Bytes on their way. No bytes means the end of the stream, which is delayed like the rest.
struct Chunk {
    arrives: Instant,
    bytes: Bytes,
}

#[cfg(target_os = "linux")]
const PEER_CLOSED: PollFlags = PollFlags::RDHUP;
#[cfg(not(target_os = "linux"))]
const PEER_CLOSED: PollFlags = PollFlags::HUP;

/// Across a real link, a caller cannot send until a round trip has opened its connection. So one that has closed by then
/// gave up, and nothing of its call arrives.
pub(super) fn is_given_up(caller: &impl AsFd, route: &Route) -> bool {
    route.out.is_delayed() && has_closed(caller)
}

pub(super) fn has_closed(caller: &impl AsFd) -> bool {
    let mut watched = [PollFd::new(caller, PEER_CLOSED)];
    poll(&mut watched, Some(&Timespec::default())).is_ok_and(|ready| ready > 0)
}

pub(super) async fn carry(mut caller: TcpStream, route: &Route) {
    let Route { out, back, exit, .. } = route;
    let was_cut = route.is_cut();
    if out.is_delayed() {
        sleep(out.delay + back.delay).await;
    }
    if is_given_up(&caller, route) {
        return;
    }
    if was_cut || route.is_cut() {
        return swallow(&mut caller.split().0, out).await;
    }
    let Ok(mut callee) = exit.connect(back).await else { return };
    let _ = (caller.set_nodelay(true), callee.set_nodelay(true));
    let ((from_caller, to_caller), (from_callee, to_callee)) = (caller.split(), callee.split());
    tokio::join!(one_way(from_caller, to_callee, out), one_way(from_callee, to_caller, back));
}

async fn one_way(mut from: ReadHalf<'_>, mut to: WriteHalf<'_>, path: &Path) {
    let mut sender = Sender::new(&mut from, path);
    let forward = async {
        if path.is_delayed() {
            forward_later(&mut sender, &mut to).await
        } else {
            forward(&mut sender, &mut to).await
        }
    };
    tokio::select! {
        _ = forward => return,
        () = path.until_cut_for(BACKOFF_AFTER) => {}
    }
    swallow(&mut from, path).await;
}

/// Reads from the sending side of a connection no faster than its path carries.
struct Sender<'a, 'socket> {
    from: &'a mut ReadHalf<'socket>,
    path: &'a Path,
    wire: Wire,
    chunk_bytes: usize,
    buffer: BytesMut,
    last_bytes: usize,
    /// How far this thread is behind the wires, while there are bytes waiting for them.
    late: Duration,
}

impl<'a, 'socket> Sender<'a, 'socket> {
    fn new(from: &'a mut ReadHalf<'socket>, path: &'a Path) -> Self {
        let (wire, chunk_bytes) = (path.connection_wire(), path.chunk_bytes());
        Self { from, path, wire, chunk_bytes, buffer: BytesMut::new(), last_bytes: 0, late: Duration::ZERO }
    }

    /// Returns the next bytes once they have left. None of them means the end of the stream.
    async fn next(&mut self) -> Bytes {
        // Every busy connection must have room for a whole turn, or its share would be smaller.
        let wanted = (self.last_bytes * 2).clamp(SMALLEST_BUFFER_BYTES / 4, self.chunk_bytes);
        if self.buffer.capacity() < wanted {
            self.buffer = BytesMut::with_capacity((wanted * 2).max(SMALLEST_BUFFER_BYTES));
        }
        let room = self.buffer.capacity().min(self.chunk_bytes);
        // A reset reaches the other side as a close.
        self.last_bytes = self.from.read_buf(&mut (&mut self.buffer).limit(room)).await.unwrap_or(0);
        self.path.until_whole().await;
        let late = self.path.transmit(&self.wire, self.last_bytes, self.late).await;
        self.late = if self.last_bytes == room { late } else { Duration::ZERO };
        self.buffer.split().freeze()
    }
}

/// Inside a region nothing is in flight, so there is no queue and, below the limits, no timer.
async fn forward(sender: &mut Sender<'_, '_>, to: &mut WriteHalf<'_>) -> io::Result<()> {
    loop {
        let bytes = sender.next().await;
        if bytes.is_empty() {
            return to.shutdown().await;
        }
        to.write_all(&bytes).await?;
    }
}

async fn forward_later(sender: &mut Sender<'_, '_>, to: &mut WriteHalf<'_>) -> io::Result<()> {
    let path = sender.path;
    let window = Semaphore::new(path.window_bytes());
    let (in_flight, far_end) = mpsc::channel(WINDOW_CHUNKS);
    let send = async {
        loop {
            let bytes = sender.next().await;
            let length = bytes.len();
            window.acquire_many(length as u32).await.expect("the window is never closed").forget();
            if in_flight.send(Chunk { arrives: path.arrival(), bytes }).await.is_err() || length == 0 {
                // Delivery decides when the stream has ended.
                return std::future::pending().await;
            }
        }
    };
    tokio::select! {
        outcome = send => outcome,
        outcome = deliver(far_end, to, &window, path) => outcome,
    }
}

async fn deliver(
    mut wire: mpsc::Receiver<Chunk>,
    to: &mut WriteHalf<'_>,
    window: &Semaphore,
    path: &Path,
) -> io::Result<()> {
    while let Some(Chunk { arrives, bytes }) = wire.recv().await {
        if arrives > Instant::now() {
            sleep_until(arrives.into()).await;
        }
        path.until_whole().await;
        if bytes.is_empty() {
            break;
        }
        to.write_all(&bytes).await?;
        window.add_permits(bytes.len());
    }
    to.shutdown().await
}

/// Loses everything, until the sender gives up or the backoff ends.
async fn swallow(from: &mut ReadHalf<'_>, path: &Path) {
    let backoff = async {
        path.until_whole().await;
        sleep(BACKOFF).await;
    };
    let mut nowhere = tokio::io::sink();
    tokio::select! {
        _ = tokio::io::copy(from, &mut nowhere) => {}
        () = backoff => {}
    }
}
