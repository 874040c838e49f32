//! How a connection moves among the port's threads, as [the balancer](Balancer) directs.
//!
//! A connection is one future, which can move wherever it waits, even in the middle of a stream. A request keeps the SDK client
//! that it began with, and the next takes that of its own thread. See journal/813.

use std::cell::Cell;
use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use sennit::ClientOptions;
use sennit_gateway::{Balancer, Clients, HandshakeSlot, Stalls, take_turns};
use sennit_transport::Socket;
use sennit_wire::Principal;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::mpsc;

use crate::{HttpHost, HttpState};

/// The balancer takes the connections that have work to be alike. One counts only if it has had this much of the thread within
/// the period, or thousands of quiet followers would hide the few that are busy.
const MIN_WORK: Duration = Duration::from_micros(60);
const WORK_PERIOD: Duration = Duration::from_millis(400);

thread_local! {
    static CURRENT: Cell<usize> = const { Cell::new(0) };
}

pub fn set_current(number: usize) {
    CURRENT.set(number);
}

/// The number of the thread that is running.
pub fn current() -> usize {
    CURRENT.get()
}

/// What each thread has of its own.
pub struct ThreadState {
    pub clients: Clients,
    pub stalls: Stalls,
    inbox: mpsc::UnboundedSender<Job>,
}

impl ThreadState {
    pub fn new(
        host: &Arc<dyn HttpHost>,
        adjust: fn(ClientOptions) -> ClientOptions,
    ) -> (Self, mpsc::UnboundedReceiver<Job>) {
        let (inbox, receiver) = mpsc::unbounded_channel();
        let clients = Clients::new(host.clone(), adjust);
        (Self { clients, stalls: Stalls::default(), inbox }, receiver)
    }
}

/// Serving one connection.
pub struct Job {
    pub work: BoxFuture<'static, ()>,
    pub standing: Arc<Standing>,
}

/// What a connection tells the thread that runs it.
#[derive(Default)]
pub struct Standing {
    /// That of its last request.
    pub principal: Mutex<Option<Principal>>,
    /// It has shown a token and has had a permit, so it is no longer a pending handshake.
    pub is_admitted: AtomicBool,
}

impl Job {
    /// Runs it until it ends, or has been passed to another thread.
    pub async fn run(
        mut self,
        state: Arc<HttpState>,
        balancer: Rc<Balancer>,
        mut place: Option<HandshakeSlot>,
    ) {
        let (mut counted_in, mut since, mut worked) = (None, Instant::now(), Duration::ZERO);
        let Self { work, standing } = &mut self;
        let stay = poll_fn(|cx| {
            let began = Instant::now();
            if work.as_mut().poll(cx).is_ready() {
                return Poll::Ready(None);
            }
            place.take_if(|_| standing.is_admitted.load(Ordering::Relaxed));
            if began - since >= WORK_PERIOD {
                (since, worked) = (began, Duration::ZERO);
            }
            worked += began.elapsed();
            let may_move = place.is_none() && worked >= MIN_WORK;
            match may_move.then(|| balancer.destination(&mut counted_in)).flatten() {
                Some(to) => Poll::Ready(Some(to)),
                None => Poll::Pending,
            }
        });
        if let Some(to) = take_turns(|| *standing.principal.lock(), stay).await {
            state.threads[to].inbox.send(self).ok();
        }
    }
}

/// A socket that has whichever thread uses it watch it. That thread then notices any stall through which a request has waited.
pub struct Movable {
    socket: Socket,
    thread: usize,
}

impl Movable {
    pub fn new(socket: Socket) -> Self {
        Self { socket, thread: current() }
    }

    fn here(&mut self) -> io::Result<Pin<&mut Socket>> {
        if self.thread != current() {
            self.socket.move_here()?;
            self.thread = current();
        }
        Ok(Pin::new(&mut self.socket))
    }
}

impl AsyncRead for Movable {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        self.here()?.poll_read(cx, buffer)
    }
}

impl AsyncWrite for Movable {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.here()?.poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.here()?.poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.here()?.poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.here()?.poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::{TcpListener, TcpStream};

    use tokio::io::AsyncReadExt;
    use tokio::runtime::Builder;

    use super::*;

    #[test]
    fn a_socket_that_has_moved_needs_nothing_of_its_first_thread() {
        let runtime = || Builder::new_current_thread().enable_all().build().unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut caller = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (tcp, _) = listener.accept().unwrap();
        tcp.set_nonblocking(true).unwrap();
        let accept = async { Socket::accept(tokio::net::TcpStream::from_std(tcp).unwrap(), None).await };
        let mut socket = Movable::new(runtime().block_on(accept).unwrap());
        caller.write_all(&[7]).unwrap();
        set_current(1);
        assert_eq!(runtime().block_on(socket.read_u8()).unwrap(), 7);
    }
}
