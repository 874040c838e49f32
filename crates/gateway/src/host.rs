//! All that a gateway may know of its node, and of a caller.

use std::sync::Arc;

use futures::future::BoxFuture;
use sennit::{ClientOptions, Report};
use sennit_wire::{Cluster, Grants, NodeInfo, Origin, Principal};
use tokio_rustls::TlsAcceptor;

use crate::meter::Meter;
use crate::pool::Pool;

pub use sennit_wire::KAFKA_GROUPS_TOPIC;

/// The node that a gateway runs in.
pub trait Host: Send + Sync {
    /// The cluster file, as the node read it when it started.
    fn cluster(&self) -> &Cluster;

    fn origin(&self) -> Origin;

    fn me(&self) -> &NodeInfo;

    /// None if the node's server has stopped.
    fn report(&self) -> BoxFuture<'_, Option<Report>>;

    /// None if the cluster has no TLS. It asks callers for no certificate.
    fn tls(&self) -> Option<&TlsAcceptor>;

    fn requires_tokens(&self) -> bool;

    /// None unless the token is in force, or none is required.
    fn authenticate(&self, token: Option<&str>) -> Option<Credentials>;

    /// False once a token has been revoked.
    fn is_valid(&self, token: &Fingerprint) -> bool;

    /// For a client of this node's region, which reaches other nodes as this one does.
    fn client_options(&self) -> ClientOptions;

    /// The same, for a client whose callers the gateway [meters](Meter). The nodes do not count their bytes again.
    fn gateway_client_options(&self) -> ClientOptions;

    /// The same, for a client that shows the node's certificate instead of a token. That grants only [`KAFKA_GROUPS_TOPIC`].
    fn own_client_options(&self) -> ClientOptions;

    /// A pool that shows in the node's metrics under this name.
    fn pool(&self, name: &'static str, capacity: usize) -> Arc<Pool>;
}

/// The SHA-256 of a token's text.
pub type Fingerprint = [u8; 32];

/// Who a caller is, and what it may do.
#[derive(Clone)]
pub struct Authorization {
    /// All zeros for a client of a node that asks for no tokens.
    pub fingerprint: Fingerprint,
    pub grants: Grants,
    pub meter: Meter,
}

impl Authorization {
    pub fn principal(&self) -> Principal {
        Principal(u64::from_le_bytes(*self.fingerprint.first_chunk().expect("a fingerprint is longer")))
    }
}

/// What a gateway needs to act for a caller.
#[derive(Clone)]
pub struct Credentials {
    pub authorization: Authorization,
    /// None on a node that asks for no tokens.
    pub token: Option<String>,
}

impl Credentials {
    pub fn add_to(&self, options: ClientOptions) -> ClientOptions {
        match &self.token {
            Some(token) => options.token(token),
            None => options,
        }
    }
}
