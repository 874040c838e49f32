//! A network thread's loop. It takes commands from the engine and the acceptor, and hands each to the
//! clients or the links that live on the thread.

use std::sync::Arc;

use sennit_protocol::Channel;
use tokio::task::coop::unconstrained;

use crate::net::client::Clients;
use crate::net::worker::Worker;
use crate::peer::Outbound;
use crate::peer::inbound::Inbound;
use crate::shared::Shared;
use crate::shared::io_threads::{IoCommand, IoCommands, ThreadId};

pub async fn serve(shared: Arc<Shared>, thread: ThreadId, mut commands: IoCommands) {
    let worker = Worker::start(shared);
    let clients = Clients::new(worker.clone(), thread);
    let mut outbound = Outbound::new(worker.clone());
    let mut inbound = Inbound::new(worker);
    while let Some(round) = commands.recv().await {
        for command in round {
            match command {
                IoCommand::Respond(to, responses) => clients.respond(to, responses),
                IoCommand::Send(to, channel, messages) => outbound.send(to, channel, messages),
                IoCommand::ServeClient(id, accepted) => clients.serve(id, *accepted),
                IoCommand::ReleaseClient(release) => _ = release.send(()),
                IoCommand::AdoptClient(id, session) => clients.expect(id, session),
                IoCommand::ServePeer(node, accepted) => inbound.serve(node, *accepted),
                IoCommand::Redial(node, channel) => outbound.redial(node, channel),
                IoCommand::SuspectBulk(node) => outbound.suspect(node, Channel::Bulk),
                IoCommand::CheckAuthorizations => clients.check_authorizations(),
            }
        }
        // The runtime would otherwise refuse all but the first hundred or so writes.
        unconstrained(async { clients.flush() }).await;
        clients.balance();
    }
}
