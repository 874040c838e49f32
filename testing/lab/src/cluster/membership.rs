//! Who is in a local cluster: its cluster file, and the ports that the file promises.

use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use sennit_node::provision::{self, HTTP_PORT_OFFSET, KAFKA_PORT_OFFSET};
use sennit_wire::{Cluster, ClusterId, DEFAULT_PORT, NodeId, NodeInfo, Origin, Region};

use super::error::At;
use super::plan::check_region_name;
use super::ports::Ports;
use super::{CLUSTER_FILE, ClusterError, Plan, replace_file};

/// How far apart the usual ports of two regions are.
const PORTS_PER_REGION: u16 = 10;

pub(super) struct Membership {
    pub cluster: Cluster,
    ports: Ports,
    prefers_usual_ports: bool,
}

impl Membership {
    /// Resumes the cluster in the plan's folder, or makes one there.
    pub fn open(plan: &Plan) -> Result<Self, ClusterError> {
        let file = plan.dir.join(CLUSTER_FILE);
        if file.exists() { Self::resume(plan, &file) } else { Self::create(plan) }
    }

    fn create(plan: &Plan) -> Result<Self, ClusterError> {
        let mut cluster = Cluster {
            id: ClusterId(fastrand::u64(..)),
            shards: plan.shards,
            lanes: plan.lane_count(),
            stagger: Cluster::default_stagger(plan.lane_count()),
            max_entry_bytes: Cluster::default_max_entry_bytes(),
            authority: None,
            kafka: plan.kafka,
            regions: Vec::new(),
        };
        if plan.tls {
            provision::secure(&plan.dir, &mut cluster)?;
        }
        let prefers_usual_ports = plan.prefer_usual_ports && plan.port.is_none();
        let mut membership = Self { cluster, ports: Ports::counting_from(plan.port), prefers_usual_ports };
        for region in &plan.regions {
            membership.add_region(plan, region)?;
        }
        plan.mark_folder(socket_address(&membership.cluster.regions[0].nodes[0].address)?.port())?;
        membership.save(&plan.dir).map(|()| membership)
    }

    fn resume(plan: &Plan, file: &Path) -> Result<Self, ClusterError> {
        plan.check_against_folder()?;
        let text = std::fs::read_to_string(file).at(file)?;
        let cluster = Cluster::parse(&text).map_err(io::Error::other).at(file)?;
        let mut ports = Ports::counting_from(None);
        for (_, node) in cluster.nodes() {
            for address in [&node.address].into_iter().chain(&node.http).chain(&node.kafka) {
                ports.take(socket_address(address)?.port())?;
            }
        }
        let mut membership = Self { cluster, ports, prefers_usual_ports: false };
        if membership.cluster.nodes().any(|(_, node)| node.kafka.is_none()) {
            membership.save(&plan.dir)?;
        }
        Ok(membership)
    }

    /// Gives a port for Kafka's clients to each node that lacks one. These come after all the other ports.
    fn add_kafka_ports(&mut self) -> Result<(), ClusterError> {
        let nodes = self.cluster.regions.iter_mut().flat_map(|region| &mut region.nodes);
        for node in nodes.filter(|node| node.kafka.is_none()) {
            let port = socket_address(&node.address)?.port();
            let usual = self.prefers_usual_ports.then(|| port + KAFKA_PORT_OFFSET);
            node.kafka = Some(self.ports.take_preferring(usual)?.to_string());
        }
        Ok(())
    }

    pub fn save(&mut self, dir: &Path) -> Result<(), ClusterError> {
        self.add_kafka_ports()?;
        replace_file(&dir.join(CLUSTER_FILE), &self.cluster.to_toml())
    }

    pub fn add_region(&mut self, plan: &Plan, name: &str) -> Result<Vec<NodeInfo>, ClusterError> {
        check_region_name(name)?;
        self.cluster.regions.push(Region { name: name.into(), nodes: Vec::new() });
        if let Err(mistake) = self.cluster.check() {
            self.cluster.regions.pop();
            return Err(ClusterError::BadPlan(mistake.0));
        }
        let origin = Origin(self.cluster.regions.len() as u8 - 1);
        let marker = unfounded_marker(&plan.dir, name);
        std::fs::write(&marker, "").at(&marker)?;
        (0..plan.nodes).map(|_| self.add_node(origin)).collect()
    }

    pub fn add_node(&mut self, origin: Origin) -> Result<NodeInfo, ClusterError> {
        let id = NodeId(self.cluster.nodes().map(|(_, node)| node.id.0).max().unwrap_or(0) + 1);
        let region = &mut self.cluster.regions[usize::from(origin.0)];
        let rank = region.nodes.len() as u16;
        let usual = (self.prefers_usual_ports && rank < PORTS_PER_REGION)
            .then(|| DEFAULT_PORT + PORTS_PER_REGION * u16::from(origin.0) + rank);
        let address = self.ports.take_preferring(usual)?;
        // If one is taken, another cluster is using them, and the rest are left to it.
        self.prefers_usual_ports &= usual.is_none_or(|port| port == address.port());
        let usual_http = usual.filter(|_| self.prefers_usual_ports).map(|port| port + HTTP_PORT_OFFSET);
        let node = NodeInfo {
            id,
            name: node_name(&region.name, region.nodes.len() + 1),
            address: address.to_string(),
            http: Some(self.ports.take_preferring(usual_http)?.to_string()),
            zone: String::new(),
            kafka: None,
        };
        region.nodes.push(node.clone());
        Ok(node)
    }
}

/// The file that exists from when a region is listed until it has been founded.
pub fn unfounded_marker(dir: &Path, region: &str) -> PathBuf {
    dir.join(format!("{region}.unfounded"))
}

pub(super) fn node_name(region: &str, number: usize) -> String {
    format!("{region}-{number}")
}

pub(super) fn socket_address(address: &str) -> Result<SocketAddr, ClusterError> {
    let local = address.parse().ok().filter(|address: &SocketAddr| address.ip().is_loopback());
    local.ok_or_else(|| ClusterError::BadPlan(format!("{address} in the cluster file is not on loopback")))
}
