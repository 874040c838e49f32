//! One connection across a link, which behaves as TCP does on a real one.
//!
//! Opening it costs a round trip. A short cut stalls it. After a long cut it stays silent, as if
//! waiting to retransmit, and one opened during a cut is silent from the start. A cut closes nothing.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::{BufMut, Bytes, BytesMut};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, sleep, sleep_until};

use super::Path;

/// A connection that has been cut for this long does not recover when the link is healed.
pub const BACKOFF_AFTER: Duration = Duration::from_secs(1);

/// How long after a heal a silent connection is closed at last. It is TCP's longest backoff.
const BACKOFF: Duration = Duration::from_secs(120);

/// What a connection may have in flight each way: about 100 MB/s when regions are 150 ms apart.
const WINDOW_BYTES: usize = 8 << 20;

/// How many reads a connection may have in flight each way, however small they are.
const WINDOW_CHUNKS: usize = 1 << 14;

/// Most connections carry only heartbeats, so a buffer starts at this size and grows with use.
const SMALLEST_BUFFER_BYTES: usize = 4 << 10;

/// How far a sender may run ahead of a narrow wire, so that a coarse timer never leaves it idle.
const WIRE_QUEUE: Duration = Duration::from_millis(5);

/// Bytes on their way. No bytes means the end of the stream, which is delayed like the rest.
struct Chunk {
    arrives: Instant,
    bytes: Bytes,
}

pub(super) async fn carry(mut caller: TcpStream, exit: Option<SocketAddr>, out: Arc<Path>, back: Arc<Path>) {
    // A handshake needs both directions.
    let is_cut = || out.is_cut() || back.is_cut();
    let was_cut = is_cut();
    sleep(out.delay + back.delay).await;
    if was_cut || is_cut() {
        return swallow(&mut caller.split().0, &out).await;
    }
    let Some(exit) = exit else { return };
    let Ok(mut callee) = TcpStream::connect(exit).await else { return };
    let _ = (caller.set_nodelay(true), callee.set_nodelay(true));
    let ((from_caller, to_caller), (from_callee, to_callee)) = (caller.split(), callee.split());
    tokio::join!(one_way(from_caller, to_callee, &out), one_way(from_callee, to_caller, &back));
}

async fn one_way(mut from: ReadHalf<'_>, mut to: WriteHalf<'_>, path: &Path) {
    let window = Semaphore::new(WINDOW_BYTES);
    let (wire, far_end) = mpsc::channel(WINDOW_CHUNKS);
    tokio::select! {
        () = send(&mut from, wire, &window, path) => {}
        _ = deliver(far_end, &mut to, &window, path) => return,
        () = path.until_cut_for(BACKOFF_AFTER) => {}
    }
    swallow(&mut from, path).await;
}

/// Puts what it reads on the wire. It never returns: delivery decides when the stream has ended.
async fn send(from: &mut ReadHalf<'_>, wire: mpsc::Sender<Chunk>, window: &Semaphore, path: &Path) {
    let mut buffer = BytesMut::new();
    let mut length = 0;
    loop {
        if buffer.capacity() < SMALLEST_BUFFER_BYTES / 4 {
            buffer = BytesMut::with_capacity((length * 4).max(SMALLEST_BUFFER_BYTES));
        }
        // A reset reaches the other side as a close.
        length = from.read_buf(&mut (&mut buffer).limit(path.chunk_bytes())).await.unwrap_or(0);
        window.acquire_many(length as u32).await.expect("the window is never closed").forget();
        let (leaves, arrives) = path.send(length);
        if wire.send(Chunk { arrives, bytes: buffer.split().freeze() }).await.is_err() || length == 0 {
            return std::future::pending().await;
        }
        if leaves > Instant::now() + WIRE_QUEUE {
            sleep_until(leaves - WIRE_QUEUE).await;
        }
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
            sleep_until(arrives).await;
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
