//! A network thread's loop. It takes errands from the engine and the door, and hands each to the
//! clients or the links that live on the thread.

use std::sync::Arc;

use tokio::task::coop::unconstrained;

use super::client::Clients;
use super::switchboard::{Errand, Errands};
use super::worker::Worker;
use crate::host::Host;
use crate::peer::inbound::Inbound;
use crate::peer::outbound::Outbound;

pub async fn serve(host: Arc<Host>, thread: u8, mut errands: Errands) {
    let worker = Worker::start(host, thread);
    let clients = Clients::new(worker.clone());
    let mut outbound = Outbound::new(worker.clone());
    let mut inbound = Inbound::new(worker);
    while let Some(round) = errands.recv().await {
        for errand in round {
            match errand {
                Errand::Respond(to, response) => clients.respond(to, response),
                Errand::Send(to, message) => outbound.send(to, message),
                Errand::ServeClient(id, arrival) => clients.serve(id, *arrival),
                Errand::ServePeer(node, arrival) => inbound.serve(node, *arrival),
                Errand::Redial(node, channel) => outbound.redial(node, channel),
                Errand::CheckPasses => clients.check_passes(),
            }
        }
        // The runtime would otherwise refuse all but the first hundred or so writes.
        unconstrained(async { clients.flush() }).await;
    }
}
