//! Emulated links between regions: TCP proxies on loopback, which need no privileges.
//!
//! ```text
//! east-1 ─┐
//! east-2 ─┴─▶ entrance (east → far-3) ── delay, jitter, bandwidth, cuts ──▶ far-3
//! ```
//!
//! A region has one entrance for each node of another region, at a port that the system picks. A
//! node finds them in its `[dial]` table, and knows nothing else of the emulation.

mod connection;
mod path;

use std::collections::BTreeMap;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::{Deserialize, Serialize};
use tokio::net::{TcpListener, TcpSocket};
use tokio::runtime::{Builder, Runtime};

pub use connection::BACKOFF_AFTER;
use path::Path;

/// The conditions between two regions, the same in both directions.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Link {
    pub between: [String; 2],
    #[serde(with = "humantime_serde")]
    pub rtt: Duration,
    /// A random extra of up to this much on the round trip. Bytes keep their order.
    #[serde(default, with = "humantime_serde")]
    pub jitter: Duration,
    /// What all connections together may carry in each direction.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mbit_per_s: Option<f64>,
}

/// Every link of one cluster. Dropping it closes them all.
pub struct Network {
    /// Taken when dropped, since a runtime may not be dropped plainly inside another.
    runtime: Option<Runtime>,
    rtt: Duration,
    links: Vec<Link>,
    tables: Mutex<Tables>,
}

#[derive(Default)]
struct Tables {
    /// By sending and receiving region.
    paths: BTreeMap<(String, String), Arc<Path>>,
    /// By calling region and called node.
    entrances: BTreeMap<(String, String), SocketAddr>,
    /// Where each node really listens. An entrance may be made before its node is.
    exits: BTreeMap<String, Arc<OnceLock<SocketAddr>>>,
}

/// If the limit cannot rise, a small cluster still fits.
pub(crate) fn raise_open_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum.or(Some(10_240)), maximum });
}

impl Network {
    /// Pairs of regions that `links` does not mention are `rtt` apart, with nothing else in the way.
    pub fn new(rtt: Duration, links: Vec<Link>) -> io::Result<Self> {
        // Each connection takes two descriptors here.
        raise_open_file_limit();
        let threads = std::thread::available_parallelism().map_or(1, |cores| (cores.get() / 8).clamp(1, 4));
        let runtime =
            Builder::new_multi_thread().worker_threads(threads).thread_name("link").enable_all().build()?;
        Ok(Self { runtime: Some(runtime), rtt, links, tables: Mutex::default() })
    }

    /// Says where `node` really listens. Until then, calls to it are refused.
    pub fn attach(&self, node: &str, address: SocketAddr) {
        let _ = self.tables.lock().unwrap().exits.entry(node.into()).or_default().set(address);
    }

    /// The address at which region `from` reaches `node` of region `to`.
    pub fn entrance(&self, from: &str, to: &str, node: &str) -> io::Result<SocketAddr> {
        let (out, back) = (self.path(from, to), self.path(to, from));
        let mut tables = self.tables.lock().unwrap();
        if let Some(address) = tables.entrances.get(&(from.into(), node.into())) {
            return Ok(*address);
        }
        let runtime = self.runtime.as_ref().expect("the runtime lasts as long as the network");
        let _inside = runtime.enter();
        let socket = TcpSocket::new_v4()?;
        socket.bind((Ipv4Addr::LOCALHOST, 0).into())?;
        let listener = socket.listen(1024)?;
        let address = listener.local_addr()?;
        runtime.spawn(accept(listener, tables.exits.entry(node.into()).or_default().clone(), out, back));
        tables.entrances.insert((from.into(), node.into()), address);
        Ok(address)
    }

    /// Silently stops everything that region `from` sends to region `to`.
    pub fn cut(&self, from: &str, to: &str) {
        self.path(from, to).set_cut(true);
    }

    pub fn heal(&self) {
        self.tables.lock().unwrap().paths.values().for_each(|path| path.set_cut(false));
    }

    fn path(&self, from: &str, to: &str) -> Arc<Path> {
        let link = self.links.iter().rfind(|link| link.between == [from, to] || link.between == [to, from]);
        let plain = Link { rtt: self.rtt, ..Link::default() };
        let paths = &mut self.tables.lock().unwrap().paths;
        let path = paths.entry((from.into(), to.into()));
        path.or_insert_with(|| Arc::new(Path::new(link.unwrap_or(&plain)))).clone()
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

async fn accept(listener: TcpListener, exit: Arc<OnceLock<SocketAddr>>, out: Arc<Path>, back: Arc<Path>) {
    loop {
        match listener.accept().await {
            Ok((caller, _)) => {
                tokio::spawn(connection::carry(caller, exit.get().copied(), out.clone(), back.clone()));
            }
            // The process is out of descriptors. Some connection will close soon.
            Err(_) => tokio::time::sleep(Duration::from_millis(50)).await,
        }
    }
}
