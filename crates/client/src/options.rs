//! What a client needs to know before it connects.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use sennit_wire::{Cluster, Origin};

use crate::{ConnectError, Tuning};

#[derive(Clone)]
pub struct ClientOptions {
    pub(crate) cluster: Cluster,
    region: Option<String>,
    pub(crate) token: Option<String>,
    pub(crate) dial: BTreeMap<String, String>,
    pub(crate) connect_timeout: Duration,
    pub(crate) tuning: Tuning,
}

impl ClientOptions {
    pub fn new(cluster: Cluster) -> Self {
        Self {
            cluster,
            region: None,
            token: None,
            dial: BTreeMap::new(),
            connect_timeout: Duration::from_secs(5),
            tuning: Tuning::default(),
        }
    }

    /// Reads a `cluster.toml`.
    pub fn from_file(path: impl AsRef<Path>) -> Result<Self, ConnectError> {
        let path = path.as_ref();
        let unreadable = |reason: String| ConnectError::File { path: path.into(), reason };
        let text = std::fs::read_to_string(path).map_err(|error| unreadable(error.to_string()))?;
        let mut cluster = Cluster::parse(&text).map_err(|error| unreadable(error.0))?;
        cluster.authority = cluster.authority.map(|authority| path.with_file_name("").join(authority));
        Ok(Self::new(cluster))
    }

    pub fn cluster(&self) -> &Cluster {
        &self.cluster
    }

    /// The region to append and read in. The default is the first in the cluster file.
    pub fn region(self, name: impl Into<String>) -> Self {
        Self { region: Some(name.into()), ..self }
    }

    pub fn token(self, token: impl Into<String>) -> Self {
        Self { token: Some(token.into()), ..self }
    }

    /// How long an append, or any other request, may take. The default is 30 seconds.
    pub fn timeout(mut self, timeout: Duration) -> Self {
        self.tuning.timeout = timeout;
        self
    }

    /// How long to wait for the first node to answer. The default is 5 seconds.
    pub fn connect_timeout(self, connect_timeout: Duration) -> Self {
        Self { connect_timeout, ..self }
    }

    /// Reaches the node of this name at another address than its listed one.
    pub fn dial(mut self, node: impl Into<String>, address: impl Into<String>) -> Self {
        self.dial.insert(node.into(), address.into());
        self
    }

    /// Changes the finer points of batching, backpressure and reading ahead.
    pub fn tune(mut self, change: impl FnOnce(&mut Tuning)) -> Self {
        change(&mut self.tuning);
        self
    }

    pub(crate) fn origin(&self) -> Result<Origin, ConnectError> {
        self.cluster.check().map_err(|error| ConnectError::BadCluster(error.0))?;
        let Some(name) = &self.region else { return Ok(Origin(0)) };
        self.cluster.origin_named(name).ok_or_else(|| ConnectError::UnknownRegion {
            name: name.clone(),
            known: self.cluster.regions.iter().map(|region| region.name.clone()).collect(),
        })
    }
}
