//! An emulated network: TCP proxies on loopback, which need no privileges.
//!
//! ```text
//! east-1 ──▶ entrance ── connection's limit ── east-1's card ── link ── far-3's card ── delay ──▶ far-3
//! ```
//!
//! Each caller has an entrance for each node that it may call. A node finds its own in its `[dial]`
//! table, and knows nothing else of the emulation. A proxy reads a sender's socket no faster than the
//! limits allow, so back-pressure reaches the sender as it does on a real link.
//!
//! See journal/30.

mod connection;
mod entrance;
mod path;
mod threads;
mod wire;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::{Deserialize, Serialize};

pub use connection::BACKOFF_AFTER;
use entrance::{Exit, Route};
use path::Path;
use threads::Threads;
pub use wire::BURST;
pub(crate) use wire::Wire;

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

/// Limits on all of a node's traffic, inside its region and with clients too. A MB is 1,000,000 bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Bandwidth {
    /// What a node may send, and also what it may receive.
    pub node_mb_per_s: Option<f64>,
    /// What one connection may carry in each direction.
    pub connection_mb_per_s: Option<f64>,
}

/// One end of a connection.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Endpoint {
    pub region: String,
    /// None for a client, or for any node of a region whose nodes are not told apart.
    pub node: Option<String>,
}

/// Whom an isolated node cannot reach.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Isolation {
    Everything,
    /// The nodes and clients of its own region.
    OwnRegion,
}

/// The bytes that have passed through a node's network card.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    pub sent: u64,
    pub received: u64,
}

/// Every link of one cluster. Dropping it closes them all.
pub struct Network {
    threads: Threads,
    rtt: Duration,
    links: Vec<Link>,
    bandwidth: Bandwidth,
    tables: Mutex<Tables>,
}

#[derive(Default)]
struct Tables {
    /// By sender and receiver.
    paths: BTreeMap<(Endpoint, Endpoint), Arc<Path>>,
    /// By caller and called node.
    entrances: BTreeMap<(Endpoint, Endpoint), SocketAddr>,
    /// By sending and receiving region.
    link_wires: BTreeMap<(String, String), Arc<Wire>>,
    machines: BTreeMap<String, Machine>,
    faults: Faults,
}

#[derive(Clone)]
struct Machine {
    exit: Arc<Exit>,
    egress: Arc<Wire>,
    ingress: Arc<Wire>,
}

#[derive(Default)]
struct Faults {
    /// By sending and receiving region.
    cuts: BTreeSet<(String, String)>,
    isolated: BTreeMap<String, Isolation>,
}

impl Bandwidth {
    pub fn is_limited(&self) -> bool {
        *self != Self::default()
    }
}

impl Endpoint {
    pub fn node(region: &str, node: &str) -> Self {
        Self { region: region.into(), node: Some(node.into()) }
    }

    pub fn anyone_in(region: &str) -> Self {
        Self { region: region.into(), node: None }
    }
}

impl Faults {
    fn cut_off(&self, from: &Endpoint, to: &Endpoint) -> bool {
        let mut isolations = [from, to].into_iter().filter_map(|end| self.isolated.get(end.node.as_ref()?));
        isolations.any(|isolation| *isolation == Isolation::Everything || from.region == to.region)
            || self.cuts.contains(&(from.region.clone(), to.region.clone()))
    }
}

/// If the limit cannot rise, a small cluster still fits.
pub(crate) fn raise_open_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum.or(Some(10_240)), maximum });
}

impl Network {
    /// Pairs of regions that `links` does not mention are `rtt` apart, with nothing else in the way.
    pub fn new(rtt: Duration, links: Vec<Link>, bandwidth: Bandwidth) -> io::Result<Self> {
        // Each connection takes two descriptors here.
        raise_open_file_limit();
        // With limits, every byte of a loaded cluster comes through here, and a busy thread adds latency.
        let threads = Threads::start(if bandwidth.is_limited() { 2 } else { 8 })?;
        Ok(Self { threads, rtt, links, bandwidth, tables: Mutex::default() })
    }

    /// Says where `node` really listens. Until then, calls to it are closed.
    pub fn attach(&self, node: &str, address: SocketAddr) {
        let _ = self.machine(node).exit.address.set(address);
    }

    /// False from when `node` refuses a connection until it is found to be listening again.
    pub fn is_open(&self, node: &str) -> bool {
        self.machine(node).exit.is_open()
    }

    /// The address at which `from` reaches the node `to`.
    pub fn entrance(&self, from: &Endpoint, to: &Endpoint) -> io::Result<SocketAddr> {
        self.entrance_at((Ipv4Addr::LOCALHOST, 0).into(), from, to)
    }

    /// The same, but a new entrance is made at this address.
    pub fn entrance_at(&self, address: SocketAddr, from: &Endpoint, to: &Endpoint) -> io::Result<SocketAddr> {
        let exit = self.machine(to.node.as_ref().expect("only a node can be called")).exit;
        let (out, back) = (self.path(from, to), self.path(to, from));
        let entrances = &mut self.tables.lock().unwrap().entrances;
        if let Some(address) = entrances.get(&(from.clone(), to.clone())) {
            return Ok(*address);
        }
        let route = Route { out, back, exit, is_inside_region: from.region == to.region };
        let _inside = self.threads.spawner.next().enter();
        let address = entrance::open(address, route, self.threads.spawner.clone())?;
        entrances.insert((from.clone(), to.clone()), address);
        Ok(address)
    }

    /// Silently stops everything that region `from` sends to region `to`.
    pub fn cut(&self, from: &str, to: &str) {
        self.change_faults(|faults| _ = faults.cuts.insert((from.into(), to.into())));
    }

    /// Silently stops what `node` sends and receives. `None` ends that.
    pub fn isolate(&self, node: &str, isolation: Option<Isolation>) {
        self.change_faults(|faults| match isolation {
            Some(isolation) => _ = faults.isolated.insert(node.into(), isolation),
            None => _ = faults.isolated.remove(node),
        });
    }

    /// Ends every cut between regions.
    pub fn mend_links(&self) {
        self.change_faults(|faults| faults.cuts.clear());
    }

    pub fn traffic(&self, node: &str) -> Traffic {
        let Machine { egress, ingress, .. } = self.machine(node);
        Traffic { sent: egress.carried_bytes(), received: ingress.carried_bytes() }
    }

    /// What the emulation itself has cost.
    pub async fn cpu_time(&self) -> Duration {
        self.threads.cpu_time().await
    }

    fn change_faults(&self, change: impl FnOnce(&mut Faults)) {
        let Tables { paths, faults, .. } = &mut *self.tables.lock().unwrap();
        change(faults);
        paths.iter().for_each(|((from, to), path)| path.set_cut(faults.cut_off(from, to)));
    }

    fn machine(&self, node: &str) -> Machine {
        let wire = || Arc::new(Wire::new(self.bandwidth.node_mb_per_s.map(|mb| mb * 1e6)));
        let new = || Machine { exit: Arc::default(), egress: wire(), ingress: wire() };
        self.tables.lock().unwrap().machines.entry(node.into()).or_insert_with(new).clone()
    }

    fn link(&self, from: &str, to: &str) -> Link {
        let listed = self.links.iter().rfind(|link| link.between == [from, to] || link.between == [to, from]);
        let rtt = if from == to { Duration::ZERO } else { self.rtt };
        listed.cloned().unwrap_or(Link { rtt, ..Link::default() })
    }

    fn path(&self, from: &Endpoint, to: &Endpoint) -> Arc<Path> {
        let link = self.link(&from.region, &to.region);
        let mut wires = Vec::from_iter(from.node.as_ref().map(|node| self.machine(node).egress));
        wires.extend(to.node.as_ref().map(|node| self.machine(node).ingress));
        let Tables { paths, link_wires, faults, .. } = &mut *self.tables.lock().unwrap();
        if let Some(mbit) = link.mbit_per_s {
            let wire = link_wires.entry((from.region.clone(), to.region.clone()));
            wires.push(wire.or_insert_with(|| Arc::new(Wire::new(Some(mbit * 1e6 / 8.0)))).clone());
        }
        let new = || {
            let path = Path::new(&link, wires, self.bandwidth.connection_mb_per_s.map(|mb| mb * 1e6));
            path.set_cut(faults.cut_off(from, to));
            Arc::new(path)
        };
        paths.entry((from.clone(), to.clone())).or_insert_with(new).clone()
    }
}
