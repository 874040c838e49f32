//! A small cluster in a temporary folder.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::net::{TcpListener, UdpSocket};
use std::path::PathBuf;
use std::time::Duration;

use sennit::{Client, ClientOptions};
use sennit_node::provision::{self, Site};
use sennit_node::{Node, NodeConfig, TokensFile};
use sennit_wire::{Cluster, Grants, NodeInfo};
use tempfile::TempDir;

/// Long enough for a busy two-core machine.
pub const PATIENCE: Duration = Duration::from_secs(60);

pub const SHARDS: u32 = 8;

pub struct Fixture {
    nodes: BTreeMap<String, Node>,
    founded: BTreeSet<String>,
    pub cluster: Cluster,
    pub admin: String,
    folder: TempDir,
    /// Other local clusters leave a TCP port alone while its UDP twin is held.
    leases: Vec<UdpSocket>,
}

impl Fixture {
    /// The files of a cluster with TLS and tokens. Nothing is running yet.
    pub fn secure(regions: &[(&str, usize)]) -> Self {
        let (folder, mut leases) = (TempDir::new().unwrap(), Vec::new());
        let mut sites = |count| (0..count).map(|_| site(&mut leases)).collect();
        let regions: Vec<_> = regions.iter().map(|(name, count)| (name.to_string(), sites(*count))).collect();
        let cluster = provision::init(folder.path(), SHARDS, 2, &regions, &Default::default()).unwrap();
        let admin =
            fs::read_to_string(folder.path().join(provision::ADMIN_TOKEN_FILE)).unwrap().trim().into();
        let fixture =
            Self { nodes: BTreeMap::new(), founded: BTreeSet::new(), cluster, admin, folder, leases };
        fixture.names().iter().for_each(|name| fixture.shrink(name));
        fixture
    }

    /// The same with neither.
    pub fn plain(regions: &[(&str, usize)]) -> Self {
        let mut fixture = Self::secure(regions);
        fixture.cluster.authority = None;
        fs::write(fixture.path(provision::CLUSTER_FILE), fixture.cluster.to_toml()).unwrap();
        for name in fixture.names() {
            fixture.configure(&name, |config| (config.tls, config.tokens) = (None, None));
        }
        fixture
    }

    pub fn started(mut self) -> Self {
        self.names().iter().for_each(|name| self.start(name));
        self
    }

    /// Founds the node's region too, the first time that all of its nodes are running.
    pub fn start(&mut self, name: &str) {
        self.nodes.insert(name.into(), Node::start(&self.config_file(name), false).unwrap());
        for region in &self.cluster.regions {
            if region.nodes.iter().all(|node| self.nodes.contains_key(&node.name))
                && self.founded.insert(region.name.clone())
            {
                let options = ClientOptions::from_file(self.path(provision::CLUSTER_FILE)).unwrap();
                provision::found(options.region(&region.name).token(&self.admin), Default::default())
                    .unwrap();
            }
        }
    }

    /// Dropping the node stops it.
    pub fn take(&mut self, name: &str) -> Node {
        self.nodes.remove(name).unwrap()
    }

    pub fn add_node(&mut self, region: &str) -> NodeInfo {
        let site = site(&mut self.leases);
        let node = provision::add_node(&self.path(provision::CLUSTER_FILE), region, &site).unwrap();
        self.shrink(&node.name);
        node
    }

    pub fn configure(&self, name: &str, change: impl FnOnce(&mut NodeConfig)) {
        let mut config = toml::from_str(&fs::read_to_string(self.config_file(name)).unwrap()).unwrap();
        change(&mut config);
        fs::write(self.config_file(name), config.to_toml()).unwrap();
    }

    /// Running nodes and clients keep the file that they started with.
    pub fn edit_cluster(&mut self, change: impl FnOnce(&mut Cluster)) {
        change(&mut self.cluster);
        fs::write(self.path(provision::CLUSTER_FILE), self.cluster.to_toml()).unwrap();
    }

    pub fn spare_address(&mut self) -> String {
        site(&mut self.leases).address
    }

    pub fn add_token(&self, name: &str, append: &str, read: &str) -> String {
        let grants =
            Grants { append: append.parse().unwrap(), read: read.parse().unwrap(), ..Grants::default() };
        self.add_token_with(name, grants)
    }

    pub fn add_token_with(&self, name: &str, grants: Grants) -> String {
        TokensFile::add(&self.path(provision::TOKENS_FILE), name, grants).unwrap().to_string()
    }

    pub fn revoke(&self, name: &str) {
        TokensFile::revoke(&self.path(provision::TOKENS_FILE), name).unwrap();
    }

    pub async fn client(&self, region: &str, token: &str) -> Client {
        let options = ClientOptions::from_file(self.path(provision::CLUSTER_FILE)).unwrap();
        Client::connect(options.region(region).token(token).timeout(PATIENCE)).await.unwrap()
    }

    pub fn node(&self, name: &str) -> &NodeInfo {
        self.cluster.nodes().find(|(_, node)| node.name == name).unwrap().1
    }

    pub fn names(&self) -> Vec<String> {
        self.cluster.nodes().map(|(_, node)| node.name.clone()).collect()
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn config_file(&self, name: &str) -> PathBuf {
        self.path(name).join("node.toml")
    }

    /// Makes a node small enough for many to run at once, and a region of one node possible.
    fn shrink(&self, name: &str) {
        let alone = self.cluster.regions.iter().any(|region| region.nodes.len() == 1);
        self.configure(name, |config| {
            config.threads = Some(2);
            config.storage.segment_bytes = Some(4 << 20);
            config.storage.reserve_bytes = Some(8 << 20);
            config.tuning.failure_timeout = Duration::from_secs(2);
            if alone {
                (config.tuning.replicas, config.tuning.min_replicas) = (1, 1);
            }
        });
    }
}

fn site(leases: &mut Vec<UdpSocket>) -> Site {
    let mut address = || loop {
        let address = format!("127.0.0.1:{}", fastrand::u16(10_000..32_000));
        if let Ok(lease) = UdpSocket::bind(&address)
            && TcpListener::bind(&address).is_ok()
        {
            leases.push(lease);
            break address;
        }
    };
    Site { address: address(), http: Some(address()), kafka: Some(address()), zone: String::new() }
}

pub async fn patiently<T>(work: impl Future<Output = T>) -> T {
    tokio::time::timeout(PATIENCE, work).await.expect("this should have happened by now")
}

pub async fn eventually(mut condition: impl AsyncFnMut() -> bool) {
    patiently(async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    })
    .await
}

/// They cannot be compressed, so they take as much room on links and disks as they do here.
pub fn random_bytes(count: usize) -> Vec<u8> {
    (0..count).map(|_| fastrand::u8(..)).collect()
}
