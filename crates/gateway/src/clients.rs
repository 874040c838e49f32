//! One SDK client for each token in use, so that all of its requests share connections and batches.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use sennit::{Client, ClientOptions, ConnectError, Rejection};
use tokio::sync::OnceCell;
use tokio::time::sleep;

use crate::descriptors::{has_files_to_spare, has_lacked_files_since};
use crate::host::{Credentials, Fingerprint, Host};

const REVOCATION_INTERVAL: Duration = Duration::from_millis(500);

pub struct Clients {
    host: Arc<dyn Host>,
    adjust: fn(ClientOptions) -> ClientOptions,
    clients: Mutex<BTreeMap<Fingerprint, Arc<OnceCell<Client>>>>,
}

impl Clients {
    /// `adjust` gives each client the gateway's own timeout and buffers.
    pub fn new(host: Arc<dyn Host>, adjust: fn(ClientOptions) -> ClientOptions) -> Self {
        Self { host, adjust, clients: Mutex::default() }
    }

    pub async fn get(&self, caller: &Credentials) -> Result<Client, ConnectError> {
        let cell = {
            let mut clients = self.clients.lock();
            let cell = clients.entry(caller.authorization.fingerprint).or_default();
            // A client can reach only the regions that it was started with.
            let lacks_region = |it: &Client| it.cluster().regions.len() < self.host.cluster().regions.len();
            if cell.get().is_some_and(|client| client.has_panicked() || lacks_region(client)) {
                *cell = Arc::default();
            }
            cell.clone()
        };
        // Each client has a connection to every node of the region.
        if !cell.initialized() && !has_files_to_spare() {
            return Err(ConnectError::Rejected {
                node: self.host.me().name.clone(),
                rejection: Rejection::Crowded,
            });
        }
        let connect = || Client::connect((self.adjust)(caller.add_to(self.host.gateway_client_options())));
        cell.get_or_try_init(connect).await.cloned()
    }

    /// The token's client, if that has connected.
    pub fn connected(&self, token: &Fingerprint) -> Option<Client> {
        self.clients.lock().get(token)?.get().cloned()
    }

    /// Has the token's next request connect anew, since a panic may have left its client in any state.
    pub fn forget(&self, token: &Fingerprint) {
        self.clients.lock().remove(token);
    }

    /// Closes the clients of tokens as they are revoked, and those that are not in use while the node is short of file
    /// descriptors. It returns only if the node asks for no tokens.
    pub async fn close_revoked(&self) {
        while self.host.requires_tokens() {
            let began = Instant::now();
            sleep(REVOCATION_INTERVAL).await;
            self.clients.lock().retain(|token, _| self.host.is_valid(token));
            if has_lacked_files_since(began) {
                self.clients.lock().retain(|_, cell| !cell.get().is_some_and(Client::is_unused));
            }
        }
    }
}
