//! What a client needs to know before it connects.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use sennit_wire::{Cluster, Origin};
use tokio_rustls::TlsConnector;

use crate::discovery::Discovered;
use crate::{ClusterUrl, ConnectError, Tuning};

#[derive(Clone)]
pub struct ClientOptions {
    /// At least one of these two is set.
    cluster: Option<Cluster>,
    url: Option<ClusterUrl>,
    region: Option<String>,
    token: Option<String>,
    pub(crate) connector: Option<TlsConnector>,
    pub(crate) is_gateway: bool,
    pub(crate) dial: BTreeMap<String, String>,
    pub(crate) connect_timeout: Duration,
    /// How long to go on dialling nodes whose hosts say that nothing is listening.
    pub(crate) refused_timeout: Duration,
    pub(crate) tuning: Tuning,
}

impl ClientOptions {
    /// The file that `sennit dev` keeps beside its cluster file, and that no other cluster's folder has.
    #[doc(hidden)]
    pub const DEV_FILE: &str = "shape.toml";

    pub fn new(cluster: Cluster) -> Self {
        Self::with_source(Some(cluster), None)
    }

    fn with_source(cluster: Option<Cluster>, url: Option<ClusterUrl>) -> Self {
        Self {
            region: url.as_ref().and_then(|url| url.region.clone()),
            cluster,
            url,
            token: None,
            connector: None,
            is_gateway: false,
            dial: BTreeMap::new(),
            connect_timeout: Duration::from_secs(5),
            refused_timeout: Duration::from_millis(200),
            tuning: Tuning::default(),
        }
    }

    /// Reads a `cluster.toml`.
    pub fn from_file(path: impl AsRef<Path>) -> Result<Self, ConnectError> {
        let path = path.as_ref();
        let unreadable = |reason: String| ConnectError::File { path: path.into(), reason };
        let text = crate::text::read(path).map_err(|error| match error.kind() {
            std::io::ErrorKind::NotFound => unreadable(
                "there is no such file; give the path of a cluster file, or a URL that `sennit dev` printed"
                    .into(),
            ),
            _ => unreadable(error.to_string()),
        })?;
        let mut cluster = Cluster::parse(&text).map_err(|error| unreadable(error.0))?;
        cluster.authority = cluster.authority.map(|authority| path.with_file_name("").join(authority));
        let is_dev = path.with_file_name(Self::DEV_FILE).exists();
        let region = cluster.regions.first().filter(|_| is_dev).map(|first| first.name.clone());
        Ok(Self { region, ..Self::new(cluster) })
    }

    /// Takes a [URL](ClusterUrl), such as `sennit://10.0.1.1:7400,10.0.1.2:7400?authority=authority.pem`.
    pub fn from_url(url: &str) -> Result<Self, ConnectError> {
        Ok(Self::with_source(None, Some(url.parse()?)))
    }

    /// Takes what `SENNIT_CLUSTER` holds: a URL, or the path of a `cluster.toml`.
    pub fn from_file_or_url(location: impl AsRef<Path>) -> Result<Self, ConnectError> {
        match location.as_ref().to_str().filter(|text| text.contains("://")) {
            Some(url) => Self::from_url(url),
            None => Self::from_file(location),
        }
    }

    /// Asks the URL's nodes for the cluster file, if it is not known yet. [`Client::connect`](crate::Client::connect)
    /// does this by itself.
    pub async fn discover(mut self) -> Result<Self, ConnectError> {
        if let (None, Some(url)) = (&self.cluster, &self.url) {
            let Discovered { cluster, home } = url
                .discover(
                    self.token_to_send(),
                    self.region.is_none(),
                    self.connect_timeout,
                    self.refused_timeout,
                )
                .await?;
            self.region = self.region.or_else(|| Some(cluster.region(home?)?.name.clone()));
            self.cluster = Some(cluster);
        }
        Ok(self)
    }

    /// The cluster file. For a URL there is none until [`discover`](Self::discover).
    pub fn cluster(&self) -> Option<&Cluster> {
        self.cluster.as_ref()
    }

    /// The region to append and read in. A URL's default is that of its first node. A cluster file with several
    /// regions has no default, unless it is in the folder of `sennit dev`, whose default is its first.
    pub fn region(self, name: impl Into<String>) -> Self {
        Self { region: Some(name.into()), ..self }
    }

    /// How a node's own client shows the node's certificate.
    #[doc(hidden)]
    pub fn connector(self, connector: Option<TlsConnector>) -> Self {
        Self { connector, ..self }
    }

    /// For a node's own client, which acts for callers that the node has held to their quotas.
    #[doc(hidden)]
    pub fn for_gateway(self) -> Self {
        Self { is_gateway: true, ..self }
    }

    pub fn token(self, token: impl Into<String>) -> Self {
        Self { token: Some(crate::text::bare(&token.into()).into()), ..self }
    }

    /// How long an append, or any other request, may take. The default is 30 seconds.
    pub fn timeout(mut self, timeout: Duration) -> Self {
        self.tuning.timeout = timeout;
        self
    }

    /// How long to wait for the first node to answer. The default is 5 seconds, but only a moment if
    /// every node refuses the connection. Set it to wait for a cluster that is still starting.
    pub fn connect_timeout(self, connect_timeout: Duration) -> Self {
        Self { connect_timeout, refused_timeout: connect_timeout, ..self }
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

    /// The region that a client with these options would append and read in.
    pub fn origin(&self) -> Result<Origin, ConnectError> {
        let cluster = self.cluster().ok_or(ConnectError::Undiscovered)?;
        cluster.check().map_err(|error| ConnectError::BadCluster(error.0))?;
        let known = || cluster.regions.iter().map(|region| region.name.clone()).collect();
        match &self.region {
            Some(name) => cluster
                .origin_named(name)
                .ok_or_else(|| ConnectError::UnknownRegion { name: name.clone(), known: known() }),
            None if cluster.regions.len() == 1 => Ok(Origin(0)),
            None => Err(ConnectError::NoRegion { known: known() }),
        }
    }

    pub(crate) fn seeds(&self) -> Vec<(String, String)> {
        self.url.iter().flat_map(|url| &url.seeds).map(|seed| (seed.to_string(), seed.host.clone())).collect()
    }

    /// A URL with no authority never sends the token, so that forgetting the authority cannot leak it.
    pub(crate) fn token_to_send(&self) -> Option<&str> {
        self.token.as_deref().filter(|_| self.url.as_ref().is_none_or(|url| url.authority.is_some()))
    }
}
