//! What all of a node's threads share.

pub mod cluster_file;
pub mod dial_budget;
pub mod directory;
mod host;
pub mod inbox;
pub mod invitations;
pub mod io_threads;
pub mod processes;
pub mod read_pace;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use sennit_gateway::Pool;
use sennit_protocol::Input;
use sennit_transport::Resolver;
use sennit_wire::{BootId, FileSetting, NodeId, NodeInfo, Origin, Report, VersionRange};
use tokio::sync::watch;

use self::cluster_file::ClusterFile;
use self::dial_budget::{DialBudget, DialBudgets};
use self::directory::NodeDirectory;
use self::inbox::Inbox;
use self::invitations::Invitations;
use self::io_threads::IoThreads;
use self::processes::{OwnStanding, PeerProcesses};
use crate::config::regions_setting;
use crate::metrics::Metrics;
use crate::resources;
use crate::security::tls::Tls;
use crate::security::tokens::Tokens;
use crate::security::watched::WatchedFiles;

pub struct Shared {
    pub cluster: ClusterFile,
    pub origin: Origin,
    pub me: NodeInfo,
    pub boot_id: BootId,
    pub standing: OwnStanding,
    pub peers: PeerProcesses,
    /// The server's [version](sennit_protocol::Server::version), as of its last round.
    pub version: AtomicU32,
    /// The way to the engine.
    pub inbox: Inbox,
    /// The bytes of clients' large requests that have only partly arrived.
    pub partial_requests: Arc<Pool>,
    /// The bytes of appends and pages that quotas are holding back.
    pub throttled: Arc<Pool>,
    pub read_pace: read_pace::ReadPace,
    pub invitations: Invitations,
    /// The way to the network threads.
    pub io_threads: IoThreads,
    pub directory: NodeDirectory,
    pub resolver: Resolver,
    pub dial_budgets: DialBudgets,
    pub tls: Option<Tls>,
    pub tokens: Tokens,
    pub watched_files: WatchedFiles,
    /// What its config and its cluster file said, when it started, that other nodes' must say too.
    pub file_settings: Vec<FileSetting>,
    /// See [`NodeConfig::dev_socket`](crate::NodeConfig::dev_socket).
    pub dev_socket: Option<PathBuf>,
    pub metrics: Metrics,
    /// Set once the node has begun to hand over its lanes.
    /// The node hands over its lanes once every receiver of this has been dropped.
    pub leaving: watch::Sender<bool>,
    /// Set when every thread should end.
    pub stopping: watch::Sender<bool>,
}

impl Shared {
    /// None for a node of this region, or one that is not known yet.
    pub fn dial_budget(&self, node: NodeId) -> Option<Arc<DialBudget>> {
        let (origin, _) = self.directory.find(node).filter(|(origin, _)| *origin != self.origin)?;
        Some(self.dial_budgets.of(origin))
    }

    /// The versions that another node may speak. It must be able to read what this one sends.
    pub fn peer_versions(&self) -> VersionRange {
        VersionRange::peer(self.version.load(Ordering::Relaxed))
    }

    /// Fills in what the protocol cannot know.
    pub fn complete(&self, report: &mut Report) {
        resources::describe(report);
        report.other_versions = self.directory.other_versions();
        report.has_unread_files = self.watched_files.have_changed();
        // A mistake's text may quote the file, so only the log has it.
        report.refused_files.extend(self.tokens.is_file_refused().then(|| "tokens.toml".into()));
        report
            .refused_files
            .extend(self.tls.as_ref().is_some_and(Tls::is_file_refused).then(|| "certificate".into()));
        report.full_pools = self.metrics.full_pools();
        report.twins = self.peers.twins(&self.directory);
        report.files = self.file_settings.iter().cloned().chain([self.tokens.file_setting()]).collect();
        report.files.push(regions_setting(self.cluster.get()));
        report.files.extend(self.tls.as_ref().map(|tls| tls.file_setting.clone()));
    }

    /// Has the node exchange entries with any region that has been added to its cluster file.
    pub fn take_new_regions(&self) {
        let first = self.cluster.get().regions.len() as u8;
        for (origin, region) in (first..).map(Origin).zip(self.cluster.take_new_regions()) {
            region.nodes.iter().for_each(|node| self.directory.insert(origin, node.clone()));
            self.inbox.send(Input::AddRegion(Box::new(region.clone())));
        }
    }

    pub async fn stopped(&self) {
        self.stopping.subscribe().wait_for(|stopping| *stopping).await.ok();
    }
}
