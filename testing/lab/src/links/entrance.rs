//! The listening side of a proxy, and the node that its connections lead to.

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use futures::FutureExt;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{Semaphore, watch};
use tokio::time::sleep;

use super::threads::Spawner;
use super::{Path, connection};

/// How often a node that refuses connections is tried again.
const PROBE_INTERVAL: Duration = Duration::from_millis(5);

const LISTEN_BACKLOG: u32 = 8192;

/// How many of an entrance's accepted calls may be waiting for their threads to get to them.
const MAX_UNSTARTED_CALLS: usize = 2;

/// Once calls have been queueing for this long, those that have closed meanwhile are taken to have been given up.
const MAX_QUEUE_AGE: Duration = Duration::from_secs(1);

/// Where a node really listens.
#[derive(Default)]
pub(super) struct Exit {
    /// An entrance may be made before its node is.
    pub address: OnceLock<SocketAddr>,
    is_refusing: watch::Sender<bool>,
}

/// Both directions between a caller and a node.
pub(super) struct Route {
    pub out: Arc<Path>,
    pub back: Arc<Path>,
    pub exit: Arc<Exit>,
    pub is_inside_region: bool,
}

impl Exit {
    pub async fn connect(self: &Arc<Self>, back: &Path) -> io::Result<TcpStream> {
        let address = *self.address.get().ok_or(io::ErrorKind::NotConnected)?;
        let connected = back.socket()?.connect(address).await;
        if connected.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::ConnectionRefused) {
            self.refuse_until_listening();
        }
        connected
    }

    fn refuse_until_listening(self: &Arc<Self>) {
        if self.is_refusing.send_replace(true) {
            return;
        }
        let (exit, address) = (self.clone(), *self.address.get().expect("it was called at an address"));
        tokio::spawn(async move {
            while TcpStream::connect(address).await.is_err() {
                sleep(PROBE_INTERVAL).await;
            }
            exit.is_refusing.send_replace(false);
        });
    }

    /// Whether the entrances to it are open.
    pub fn is_open(&self) -> bool {
        !*self.is_refusing.borrow()
    }

    async fn until_refusing(&self, wanted: bool) {
        let _ = self.is_refusing.subscribe().wait_for(|is_refusing| *is_refusing == wanted).await;
    }
}

impl Route {
    /// A handshake needs both directions.
    pub fn is_cut(&self) -> bool {
        self.out.is_cut() || self.back.is_cut()
    }

    fn bind(&self, address: SocketAddr) -> io::Result<TcpSocket> {
        let socket = self.out.socket()?;
        socket.set_reuseaddr(true)?;
        socket.bind(address).map(|()| socket)
    }
}

/// Listens at `address`, whose port may be zero, and returns where. It needs a runtime's context.
pub(super) fn open(address: SocketAddr, route: Route, spawner: Spawner) -> io::Result<SocketAddr> {
    // A socket that is bound and never listens keeps the port ours while the listener is closed. Without
    // it, the system could give the port to another entrance, and this one's callers to another node.
    let first = route.bind(address)?;
    let address = first.local_addr()?;
    let (socket, holder) = match route.is_inside_region.then(|| route.bind(address)) {
        Some(Ok(second)) => (second, Some(first)),
        _ => (first, None),
    };
    let listener = socket.listen(LISTEN_BACKLOG)?;
    tokio::spawn(async move {
        let _holder = holder;
        serve(listener, address, Arc::new(route), spawner).await;
    });
    Ok(address)
}

/// Inside a region, an entrance refuses connections while its node does, since a refusal is how
/// peers and clients tell a dead process from a silent machine.
async fn serve(mut listener: TcpListener, address: SocketAddr, route: Arc<Route>, spawner: Spawner) {
    loop {
        let refusal = async {
            route.exit.until_refusing(true).await;
            route.out.until_whole().await;
        };
        tokio::select! {
            () = accept(&listener, &route, &spawner) => {}
            () = refusal, if route.is_inside_region => {}
        }
        drop(listener);
        listener = loop {
            route.exit.until_refusing(false).await;
            match route.bind(address).and_then(|socket| socket.listen(LISTEN_BACKLOG)) {
                Ok(listener) => break listener,
                Err(_) => sleep(PROBE_INTERVAL).await,
            }
        };
    }
}

/// Never returns.
///
/// Callers redial while the proxy is slow, so a starved proxy must not take on calls faster than it carries them.
/// Those that it has no time for wait in the listener's backlog, where they hold no descriptor.
async fn accept(listener: &TcpListener, route: &Arc<Route>, spawner: &Spawner) {
    let unstarted = Arc::new(Semaphore::new(MAX_UNSTARTED_CALLS));
    let mut caught_up_at = Instant::now();
    loop {
        let permit = unstarted.clone().acquire_owned().await.expect("it is never closed");
        let call = match listener.accept().now_or_never() {
            Some(queued) => queued,
            None => {
                let fresh = listener.accept().await;
                caught_up_at = Instant::now();
                fresh
            }
        };
        match call.and_then(|(caller, _)| caller.into_std()) {
            Ok(caller) if caught_up_at.elapsed() > MAX_QUEUE_AGE && connection::has_closed(&caller) => {}
            Ok(caller) if connection::is_given_up(&caller, route) => {}
            Ok(caller) => {
                let route = route.clone();
                spawner.next().spawn(async move {
                    drop(permit);
                    if let Ok(caller) = TcpStream::from_std(caller) {
                        connection::carry(caller, &route).await;
                    }
                });
            }
            // The process is out of descriptors. Some connection will close soon.
            Err(_) => sleep(Duration::from_millis(50)).await,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};
    use std::time::Duration;

    use crate::links::{Bandwidth, Endpoint, Network};

    /// BUG-2361.
    #[test]
    fn a_starved_proxy_passes_over_abandoned_calls_inside_a_region() {
        const ABANDONED: usize = 500;
        let network = Network::new(Duration::ZERO, Vec::new(), Bandwidth::default()).unwrap();
        let node = TcpListener::bind("127.0.0.1:0").unwrap();
        network.attach("far-1", node.local_addr().unwrap());
        let entrance =
            network.entrance(&Endpoint::anyone_in("far"), &Endpoint::node("far", "far-1")).unwrap();
        // That is as many threads as it ever has.
        for _ in 0..16 {
            network.threads.spawner.next().spawn(async {
                loop {
                    std::thread::sleep(Duration::from_millis(50));
                    tokio::task::yield_now().await;
                }
            });
        }
        (0..ABANDONED).for_each(|_| TcpStream::connect(entrance).unwrap().write_all(b"old").unwrap());
        let mut caller = TcpStream::connect(entrance).unwrap();
        caller.write_all(b"new").unwrap();
        let greetings = node.incoming().map(|call| {
            let mut greeting = [0; 3];
            call.unwrap().read_exact(&mut greeting).unwrap();
            greeting
        });
        assert!(greetings.take(ABANDONED / 2).any(|greeting| &greeting == b"new"));
    }
}
