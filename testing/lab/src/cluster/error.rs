//! Why a local cluster could not start, or a fault could not be applied.

use std::io;
use std::path::{Path, PathBuf};

#[derive(Debug, thiserror::Error)]
pub enum ClusterError {
    #[error("{0}")]
    BadPlan(String),
    #[error("{dir} holds a cluster with {difference}; delete it, or use another folder")]
    Conflict { dir: PathBuf, difference: String },
    #[error("{0} holds a cluster file that was not made for a local cluster; use another folder")]
    Foreign(PathBuf),
    #[error("a cluster is already running in {0}; stop it, or use another folder")]
    Running(PathBuf),
    #[error("port {0} is in use; stop what is using it, or start a new cluster at another port")]
    PortInUse(u16),
    #[error("no free ports are left")]
    NoPorts,
    #[error("{node} did not start. Its log, {log}, ends:\n{last_lines}")]
    DidNotStart { node: String, log: PathBuf, last_lines: String },
    #[error("{0} did not shut down when asked, and was killed")]
    DidNotStop(String),
    #[error("{0} could not be founded: {1}")]
    NotFounded(String, Box<dyn std::error::Error + Send + Sync>),
    #[error("there is no node {name}; the nodes are {known}")]
    UnknownNode { name: String, known: String },
    #[error("there is no region {name}; the regions are {known}")]
    UnknownRegion { name: String, known: String },
    #[error("a split needs two different regions")]
    SameRegion,
    #[error("no node can be isolated, since this cluster's nodes reach one another directly")]
    NotProxied,
    #[error("a disk must carry at least 0.01 MB/s")]
    BadDiskRate,
    #[error("{0} is not running; restart it first")]
    NotRunning(String),
    #[error("no copy of {0}'s disk has been saved")]
    NothingSaved(String),
    #[error("{0} has written nothing to damage")]
    NothingWritten(String),
    #[error("the other regions have no link to spare for another node in {0}; restart the cluster first")]
    NoSpareLink(String),
    #[error("the links between regions failed: {0}")]
    Links(io::Error),
    #[error(transparent)]
    Provision(#[from] sennit_node::NodeError),
    #[error("{path}: {error}")]
    File { path: PathBuf, error: io::Error },
}

/// Says which file an error is about.
pub(super) trait At<T> {
    fn at(self, path: &Path) -> Result<T, ClusterError>;
}

impl<T> At<T> for io::Result<T> {
    fn at(self, path: &Path) -> Result<T, ClusterError> {
        self.map_err(|error| ClusterError::File { path: path.into(), error })
    }
}
