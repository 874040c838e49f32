//! Why a node could not be set up, could not start, or had to stop.

use std::fmt::Display;
use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use sennit_storage::{Failure, OpenError};

#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error("cannot read {path}: {cause}")]
    Unreadable { path: PathBuf, cause: io::Error },
    #[error("cannot write {path}: {cause}")]
    Unwritable { path: PathBuf, cause: io::Error },
    #[error("{path}: {mistake}")]
    Mistake { path: PathBuf, mistake: String },
    #[error(
        "refusing to listen on {0} without TLS and tokens; make them with `sennit init`, \
         listen on loopback, or pass --insecure"
    )]
    Exposed(SocketAddr),
    #[error(
        "refusing to start, because {region} would acknowledge appends on fewer disks than `min_replicas`, which is \
         {min_replicas}; to accept that, set `min_replicas = {nodes}` under [tuning] in node.toml, and raise it once more \
         nodes have joined"
    )]
    TooFewNodes { region: String, nodes: usize, min_replicas: u8 },
    #[error("cannot listen on {address}: {cause}")]
    Listen { address: String, cause: io::Error },
    #[error("cannot open the data folder {path}: {cause}")]
    Folder { path: PathBuf, cause: io::Error },
    #[error("cannot use the data in {path}: {cause}")]
    Data { path: PathBuf, cause: Box<OpenError> },
    #[error("cannot use the bucket {location}: {cause}")]
    Bucket { location: String, cause: io::Error },
    #[error("the restore failed, and can be run again: {0}")]
    Restore(io::Error),
    #[error("cannot make a certificate: {0}")]
    Certificate(#[from] rcgen::Error),
    #[error("the system would not give the node a thread or a signal handler: {0}")]
    System(io::Error),
    #[error("stopped, because the disk can no longer be trusted: {0}")]
    Halted(Failure),
    #[error(
        "stopped, because another process is running as {0}; stop that one first, or give this machine a name of its \
         own with `sennit add-node`"
    )]
    Twin(String),
}

impl NodeError {
    pub(crate) fn mistake(path: &Path, mistake: impl Display) -> Self {
        Self::Mistake { path: path.into(), mistake: mistake.to_string() }
    }
}

pub fn read_text(path: &Path) -> Result<String, NodeError> {
    sennit::text::read(path).map_err(|cause| NodeError::Unreadable { path: path.into(), cause })
}
