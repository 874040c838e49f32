//! Bounds the connections that have been accepted and have yet to authenticate.
//!
//! So unauthenticated callers cannot use up the node's memory or files. When the table is full, the source address
//! that has the most loses its oldest, so idle connections cannot keep others out either.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::rc::Rc;
use std::time::Duration;

use sennit_wire::Shares;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{AbortHandle, spawn_local};
use tokio::time::{Instant, sleep};
use tracing::warn;

use crate::file_limit;

/// A pending handshake is not evicted sooner than this, except for an address that has fewer. It is time for a
/// handshake from another continent, and yet lets a caller through a full backlog of idle ones before it gives up.
const HANDSHAKE_GRACE: Duration = Duration::from_millis(400);
/// Waiting for room holds up the whole listen queue. So if another address has called within this
/// time, a newcomer from the address that has the most slots is closed instead.
const HANDSHAKE_CONTENTION_WINDOW: Duration = Duration::from_secs(60);
/// How often the acceptor looks again for a free slot among the pending handshakes.
const HANDSHAKE_SLOT_RETRY_INTERVAL: Duration = Duration::from_millis(5);
/// The wait after `accept` has failed, as it does when the process is out of files.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

const MAX_HANDSHAKES: u64 = 1024;
/// Unauthenticated callers may hold one in this many of the files that the process may open.
const FILES_PER_HANDSHAKE: u64 = 16;

#[derive(Default)]
struct PendingHandshakes {
    shares: Shares<IpAddr>,
    /// By source, and then in order of arrival.
    waiting: BTreeMap<(IpAddr, u64), Handshake>,
}

struct Handshake {
    arrived: Instant,
    task: AbortHandle,
}

/// A caller's slot among the pending handshakes. Its task may be aborted for as long as it holds this.
pub struct HandshakeSlot {
    key: (IpAddr, u64),
    handshakes: Rc<RefCell<PendingHandshakes>>,
}

impl Drop for HandshakeSlot {
    fn drop(&mut self) {
        self.handshakes.borrow_mut().remove(self.key);
    }
}

/// Accepts connections for ever, and runs `receive` for each as a task of its own.
pub async fn accept<F: Future<Output = ()> + 'static>(
    listener: std::net::TcpListener,
    mut receive: impl FnMut(TcpStream, SocketAddr, HandshakeSlot) -> F,
) {
    let listener = TcpListener::from_std(listener).expect("a starting node can watch its listener");
    let capacity = MAX_HANDSHAKES.min(file_limit() / FILES_PER_HANDSHAKE) as usize;
    let handshakes = Rc::<RefCell<PendingHandshakes>>::default();
    let (mut last_source, mut contended_until) = (None, Instant::now());
    'accept: for number in 0.. {
        let (tcp, address) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                warn!(%error, "cannot accept a connection");
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        let source = source_of(address);
        if last_source.replace(source).is_some_and(|last| last != source) {
            contended_until = Instant::now() + HANDSHAKE_CONTENTION_WINDOW;
        }
        while !handshakes.borrow_mut().make_room(source, capacity) {
            // If the slots are spread over many addresses, this is a crowd and not one flood.
            if Instant::now() < contended_until && handshakes.borrow().shares.held(source) > capacity / 16 {
                continue 'accept;
            }
            sleep(HANDSHAKE_SLOT_RETRY_INTERVAL).await;
        }
        sennit_transport::congestion::fit_to_path(&tcp);
        let key = (source, number);
        let task = spawn_local(receive(tcp, address, HandshakeSlot { key, handshakes: handshakes.clone() }));
        let mut handshakes = handshakes.borrow_mut();
        handshakes.shares.add(source, 1);
        handshakes.waiting.insert(key, Handshake { arrived: Instant::now(), task: task.abort_handle() });
    }
}

/// One host usually has a whole /64 of IPv6 addresses.
fn source_of(address: SocketAddr) -> IpAddr {
    match address.ip().to_canonical() {
        IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() >> 64 << 64).into(),
        ip => ip,
    }
}

impl PendingHandshakes {
    fn make_room(&mut self, source: IpAddr, capacity: usize) -> bool {
        if self.shares.total() >= capacity
            && let Some(largest) = self.shares.largest()
            && let Some((&key, oldest)) = self.waiting.range((largest, 0)..).next()
            && (self.shares.victim(source, 1).is_some() || oldest.arrived.elapsed() >= HANDSHAKE_GRACE)
        {
            oldest.task.abort();
            self.remove(key);
        }
        self.shares.total() < capacity
    }

    fn remove(&mut self, key: (IpAddr, u64)) {
        if self.waiting.remove(&key).is_some() {
            self.shares.remove(key.0, 1);
        }
    }
}
