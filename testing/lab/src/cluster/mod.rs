//! A whole cluster on this machine, with every node a real process.
//!
//! ```text
//! DIR/cluster.toml        what clients read
//! DIR/shape.toml          what the folder was made for; it gives clients a default region
//! DIR/east.unfounded      only until east has been founded
//! DIR/east-1/node.toml    brought up to date at each start, keeping any edits
//! DIR/east-1/node.log
//! DIR/east-1/disk-faults.json
//! DIR/east-1/data/
//! ```
//!
//! Every call here blocks. From async code, use `spawn_blocking`.

mod config;
mod disk;
mod error;
mod fault;
mod membership;
mod node;
mod plan;
mod ports;
mod process;

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use error::At;
pub use error::ClusterError;
pub use fault::Fault;
pub use membership::unfounded_marker;
use membership::{Membership, node_name, socket_address};
use node::Node;
pub use node::NodeState;
pub use plan::{MAX_PROXIED_NODES, Plan};
use ports::Ports;
use process::Watchdog;
use sennit::ClientOptions;
use sennit_node::provision::{self, ADMIN_TOKEN_FILE, TOKENS_FILE};
use sennit_wire::{Cluster, NodeInfo, Origin};
use toml::Table;

pub use sennit_node::provision::CLUSTER_FILE;

use crate::faulty_disk::DiskFaults;
pub use crate::links::{Bandwidth, Link};
use crate::links::{Endpoint, Network};

/// Dropping it kills every node, and leaves the data.
pub struct LocalCluster {
    plan: Plan,
    nodes: Mutex<Vec<Arc<Node>>>,
    membership: Mutex<Membership>,
    /// The cluster as it was when its nodes were all started.
    at_start: Cluster,
    network: Network,
    /// Where nodes listen when proxies have their listed addresses.
    inner_ports: Mutex<Ports>,
    watchdog: Watchdog,
    _folder_lock: File,
}

impl LocalCluster {
    /// Returns once every node is listening, and new regions have been founded. All lanes serve a moment later.
    pub fn start(mut plan: Plan) -> Result<Self, ClusterError> {
        plan.check()?;
        fs::create_dir_all(&plan.dir).at(&plan.dir)?;
        plan.dir = plan.dir.canonicalize().at(&plan.dir)?;
        let folder_lock = File::open(&plan.dir).at(&plan.dir)?;
        if !eventually(Duration::from_secs(1), || folder_lock.try_lock().is_ok()) {
            return Err(ClusterError::Running(plan.dir));
        }
        let membership = Membership::open(&plan)?;
        let cluster = Self {
            nodes: Mutex::default(),
            at_start: membership.cluster.clone(),
            membership: Mutex::new(membership),
            network: Network::new(plan.rtt, plan.links.clone(), plan.bandwidth)
                .map_err(ClusterError::Links)?,
            inner_ports: Mutex::new(Ports::counting_from(None)),
            watchdog: Watchdog::start().at(Path::new(Watchdog::SHELL))?,
            _folder_lock: folder_lock,
            plan,
        };
        let mut nodes = Vec::new();
        for region in &cluster.at_start.regions {
            nodes.extend(cluster.enrol(&region.name, &region.nodes)?);
        }
        cluster.launch(&nodes)?;
        cluster.found_new_regions()?;
        cluster.plan.grown_lanes.map_or(Ok(()), |lanes| cluster.grow(lanes)).map(|()| cluster)
    }

    fn grow(&self, lanes: u16) -> Result<(), ClusterError> {
        let mut command = std::process::Command::new(&self.plan.binary);
        command.args(["admin", "grow", "--yes", "--lanes", &lanes.to_string()]);
        command.env("SENNIT_CLUSTER", self.cluster_file()).envs(self.token().map(|it| ("SENNIT_TOKEN", it)));
        let ran = command.output().at(&self.plan.binary)?;
        let failure = || std::io::Error::other(String::from_utf8_lossy(&ran.stderr));
        ran.status.success().then_some(()).ok_or_else(failure).at(&self.plan.dir)
    }

    pub fn plan(&self) -> &Plan {
        &self.plan
    }

    pub fn network(&self) -> &Network {
        &self.network
    }

    pub fn cluster(&self) -> Cluster {
        self.membership.lock().unwrap().cluster.clone()
    }

    pub fn cluster_file(&self) -> PathBuf {
        self.plan.dir.join(CLUSTER_FILE)
    }

    /// The token that grants everything, if the cluster asks for tokens.
    pub fn token(&self) -> Option<String> {
        fs::read_to_string(self.plan.dir.join(ADMIN_TOKEN_FILE)).ok().map(|token| token.trim().into())
    }

    pub fn nodes(&self) -> Vec<NodeState> {
        self.all_nodes().iter().map(|node| node.state()).collect()
    }

    pub fn state_of(&self, node: &str) -> Result<NodeState, ClusterError> {
        self.node(node).map(|node| node.state())
    }

    /// Kills every node at one instant. A clean shutdown would have nobody to hand over to, and all
    /// that was acknowledged is on disk.
    pub fn stop(&self) {
        let nodes = self.all_nodes();
        // Frozen first, none sees another die.
        nodes.iter().for_each(|node| _ = node.process().set_paused(true));
        nodes.iter().for_each(|node| node.process().kill());
    }

    /// Has the node read this in place of the shared cluster file from its next start on, as a machine would
    /// whose copy is out of date.
    pub fn give_cluster_file(&self, node: &str, cluster: &Cluster) -> Result<(), ClusterError> {
        replace_file(&self.node(node)?.folder.join(CLUSTER_FILE), &cluster.to_toml())
    }

    /// How many more nodes of the region the other regions have links ready for.
    pub fn spare_links(&self, origin: Origin) -> usize {
        let count = self.cluster().region(origin).map_or(0, |region| region.nodes.len());
        self.linked_nodes(origin).saturating_sub(count)
    }

    /// Returns the new node's name.
    pub fn add_node(&self, region: &str) -> Result<String, ClusterError> {
        let origin = self.origin(region)?;
        let mut membership = self.membership.lock().unwrap();
        let count = membership.cluster.region(origin).map_or(0, |region| region.nodes.len());
        if membership.cluster.regions.len() > 1 && count >= self.linked_nodes(origin) {
            return Err(ClusterError::NoSpareLink(region.into()));
        }
        let node = [membership.add_node(origin)?];
        membership.save(&self.plan.dir)?;
        drop(membership);
        self.launch(&self.enrol(region, &node)?).map(|()| node[0].name.clone())
    }

    fn add_region(&self, region: &str) -> Result<(), ClusterError> {
        let mut membership = self.membership.lock().unwrap();
        let nodes = membership.add_region(&self.plan, region)?;
        membership.save(&self.plan.dir)?;
        drop(membership);
        self.launch(&self.enrol(region, &nodes)?)?;
        self.found_new_regions()
    }

    /// Founds each region once. If its disks are later all empty, it waits, as it would in production.
    fn found_new_regions(&self) -> Result<(), ClusterError> {
        let found = |region: &str| {
            let marker = unfounded_marker(&self.plan.dir, region);
            if !marker.exists() {
                return Ok(());
            }
            let options = ClientOptions::from_file(self.cluster_file()).map_err(Into::into);
            let options =
                options.map(|it| self.token().into_iter().fold(it.region(region), ClientOptions::token));
            options
                .and_then(|options| provision::found(options, self.plan.settings.clone().into()))
                .map_err(|cause| ClusterError::NotFounded(region.into(), cause))?;
            fs::remove_file(&marker).at(&marker)
        };
        let regions = self.cluster().regions;
        std::thread::scope(|scope| {
            let threads: Vec<_> = regions.iter().map(|region| scope.spawn(|| found(&region.name))).collect();
            threads.into_iter().try_for_each(|thread| thread.join().expect("founding does not panic"))
        })
    }

    fn enrol(&self, region: &str, nodes: &[NodeInfo]) -> Result<Vec<Arc<Node>>, ClusterError> {
        let enrol_one = |info @ NodeInfo { name, address, .. }: &NodeInfo| {
            let (mut address, folder) = (socket_address(address)?, self.plan.dir.join(name));
            fs::create_dir_all(&folder).at(&folder)?;
            if self.at_start.authority.is_some() {
                provision::write_certificate(&self.plan.dir, &self.at_start, info)?;
            }
            if self.plan.proxies_all() {
                let (clients, node) = (Endpoint::anyone_in(region), Endpoint::node(region, name));
                self.network.entrance_at(address, &clients, &node).map_err(ClusterError::Links)?;
                address = self.inner_ports.lock().unwrap().take_next()?;
            }
            self.network.attach(name, address);
            let (name, region) = (name.clone(), region.into());
            let (process, disk_faults) = Default::default();
            let node = Arc::new(Node { name, region, address, folder, process, disk_faults });
            if let Some(parent) = &self.plan.first_region_dir
                && node.region == self.plan.regions[0]
            {
                let data = parent.join(&node.name);
                fs::create_dir(&data).and_then(|()| symlink(&data, node.data())).at(&data)?;
            }
            node.change_disk_faults(|faults| *faults = self.healthy_disk())?;
            self.nodes.lock().unwrap().push(node.clone());
            Ok(node)
        };
        nodes.iter().map(enrol_one).collect()
    }

    fn launch(&self, nodes: &[Arc<Node>]) -> Result<(), ClusterError> {
        let binary = &self.plan.binary;
        for node in nodes {
            config::update(&node.config(), &self.config_of(node)?.to_string())?;
            let log = File::options().create(true).append(true).open(node.log()).at(&node.log())?;
            node.process().start(binary, node, log, &self.watchdog).at(binary)?;
        }
        nodes.iter().try_for_each(|node| node.wait_until_listening())?;
        eventually(Duration::from_secs(1), || nodes.iter().all(|node| self.network.is_open(&node.name)));
        Ok(())
    }

    fn healthy_disk(&self) -> DiskFaults {
        DiskFaults { mb_per_s: self.plan.disk_mb_per_s, ..DiskFaults::default() }
    }

    fn config_of(&self, node: &Node) -> Result<Table, ClusterError> {
        let mut config = self.plan.node_config.clone();
        config.insert("name".into(), node.name.as_str().into());
        let folder = if node.folder.join(CLUSTER_FILE).exists() { "" } else { "../" };
        config.insert("cluster".into(), format!("{folder}{CLUSTER_FILE}").into());
        config.insert("data".into(), "data".into());
        if self.at_start.authority.is_some() {
            let files = Table::try_from(provision::tls_files()).expect("paths are plain data");
            config.insert("tls".into(), files.into());
            config.insert("tokens".into(), format!("../{TOKENS_FILE}").into());
        }
        if self.plan.nodes < 3
            && let Some(tuning) = config.entry("tuning").or_insert(Table::new().into()).as_table_mut()
        {
            tuning.entry("replicas").or_insert((self.plan.nodes as i64).into());
            tuning.entry("min_replicas").or_insert((self.plan.nodes as i64).into());
        }
        if self.plan.proxies_all() {
            config.insert("listen".into(), node.address.to_string().into());
            let cluster = self.cluster();
            let listed = cluster.nodes().find(|(_, listed)| listed.name == node.name);
            if let Some(address) = listed.and_then(|(_, listed)| listed.kafka.clone()) {
                config.insert("kafka_listen".into(), address.into());
            }
        }
        config.insert("dial".into(), self.dial_table(node)?.into());
        Ok(config)
    }

    /// Where `node` finds the entrances that lead to other nodes.
    fn dial_table(&self, node: &Node) -> Result<Table, ClusterError> {
        let (cluster, proxies_all, mut dial) = (self.cluster(), self.plan.proxies_all(), Table::new());
        let caller = Endpoint { region: node.region.clone(), node: proxies_all.then(|| node.name.clone()) };
        for (origin, region) in cluster.origins().zip(&cluster.regions) {
            for number in
                (1..=self.linked_nodes(origin)).filter(|_| proxies_all || region.name != node.region)
            {
                let name = node_name(&region.name, number);
                let address = match name == node.name {
                    true => Ok(node.address),
                    false => self.network.entrance(&caller, &Endpoint::node(&region.name, &name)),
                };
                dial.insert(name, address.map_err(ClusterError::Links)?.to_string().into());
            }
        }
        Ok(dial)
    }

    /// How many nodes of a region the other regions have links to.
    fn linked_nodes(&self, origin: Origin) -> usize {
        self.at_start.region(origin).map_or(self.plan.nodes, |region| region.nodes.len())
            + self.plan.spare_links
    }

    fn all_nodes(&self) -> Vec<Arc<Node>> {
        self.nodes.lock().unwrap().clone()
    }

    fn node(&self, name: &str) -> Result<Arc<Node>, ClusterError> {
        let nodes = self.all_nodes();
        nodes.iter().find(|node| node.name == name).cloned().ok_or_else(|| {
            let known: Vec<&str> = nodes.iter().map(|node| node.name.as_str()).collect();
            ClusterError::UnknownNode { name: name.into(), known: known.join(", ") }
        })
    }

    fn origin(&self, name: &str) -> Result<Origin, ClusterError> {
        let cluster = self.cluster();
        cluster.origin_named(name).ok_or_else(|| {
            let known: Vec<&str> = cluster.regions.iter().map(|region| region.name.as_str()).collect();
            ClusterError::UnknownRegion { name: name.into(), known: known.join(", ") }
        })
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        self.stop();
    }
}

/// Whether `condition` came true within `timeout`.
pub(crate) fn eventually(timeout: Duration, mut condition: impl FnMut() -> bool) -> bool {
    let deadline = Instant::now() + timeout;
    while !condition() {
        if Instant::now() > deadline {
            return false;
        }
        std::thread::sleep(Duration::from_millis(5));
    }
    true
}

/// Whoever reads the file meanwhile sees all of the old text or all of the new.
fn replace_file(path: &Path, text: &str) -> Result<(), ClusterError> {
    let draft = path.with_extension("new");
    let mut file = File::create(&draft).at(&draft)?;
    file.write_all(text.as_bytes()).and_then(|()| file.sync_all()).at(&draft)?;
    fs::rename(&draft, path).at(path)
}
