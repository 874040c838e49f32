//! The node, as its gateways see it.

use std::path::Path;
use std::sync::Arc;

use futures::future::BoxFuture;
use sennit::ClientOptions;
use sennit_gateway::{Credentials, Fingerprint, Host, Pool};
use sennit_http::HttpHost;
use sennit_wire::{Cluster, NodeInfo, Origin, Report};
use tokio_rustls::TlsAcceptor;

use super::Shared;

impl Host for Shared {
    fn cluster(&self) -> &Cluster {
        self.cluster.get()
    }

    fn origin(&self) -> Origin {
        self.origin
    }

    fn me(&self) -> &NodeInfo {
        &self.me
    }

    fn report(&self) -> BoxFuture<'_, Option<Report>> {
        Box::pin(async {
            let mut report = self.inbox.ask_for_report().await?;
            self.complete(&mut report);
            Some(report)
        })
    }

    fn tls(&self) -> Option<&TlsAcceptor> {
        self.tls.as_ref().map(|tls| &tls.gateway_acceptor)
    }

    fn requires_tokens(&self) -> bool {
        self.tokens.are_required()
    }

    fn authenticate(&self, token: Option<&str>) -> Option<Credentials> {
        let token = if self.requires_tokens() { token } else { None };
        Some(Credentials { authorization: self.tokens.authenticate(token)?, token: token.map(Into::into) })
    }

    fn is_valid(&self, token: &Fingerprint) -> bool {
        self.tokens.is_valid(token)
    }

    fn client_options(&self) -> ClientOptions {
        let region = self.cluster.get().region(self.origin).expect("a node's region is in its cluster file");
        let mut options =
            ClientOptions::new(self.directory.update(self.cluster.get().clone())).region(&region.name);
        for (node, address) in self.directory.dial_overrides() {
            options = options.dial(node, address);
        }
        options
    }

    fn gateway_client_options(&self) -> ClientOptions {
        match self.requires_tokens() {
            true => self.own_client_options().for_gateway(),
            false => self.client_options(),
        }
    }

    fn own_client_options(&self) -> ClientOptions {
        let options = self.client_options().connector(self.tls.as_ref().map(|tls| tls.connector.clone()));
        if self.requires_tokens() { options } else { options.token(crate::security::tokens::NODE_MARKER) }
    }

    fn pool(&self, name: &'static str, capacity: usize) -> Arc<Pool> {
        Pool::new(capacity, self.metrics.pool(name))
    }
}

impl HttpHost for Shared {
    fn is_leaving(&self) -> bool {
        *self.leaving.borrow()
    }

    fn render_metrics(&self, report: Report, survey: &sennit_http::Survey) -> String {
        self.metrics.render(self.cluster.get(), self.origin, report, survey, &self.tokens.meters())
    }

    fn dev_socket(&self) -> Option<&Path> {
        self.dev_socket.as_deref()
    }
}
