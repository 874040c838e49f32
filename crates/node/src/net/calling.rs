//! The start of a call to another node.

use sennit_transport::Socket;
use sennit_transport::connection::{Connection, ConnectionError};
use sennit_transport::outbox::send_one;
use sennit_wire::{BootId, Caller, Greeting, Hello, NodeId, Wire};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::security::tls;
use crate::shared::Shared;
use crate::timeouts::INQUIRY_TIMEOUT;

pub async fn open_socket(shared: &Shared, to: NodeId, address: &str) -> Result<Socket, ConnectionError> {
    secure(shared, to, shared.resolver.connect(address).await?).await
}

/// Makes the TLS handshake, if the cluster has TLS.
pub async fn secure(shared: &Shared, to: NodeId, tcp: TcpStream) -> Result<Socket, ConnectionError> {
    let tls = shared.tls.as_ref().map(|tls| (&tls.connector, tls::name_of_node(to)));
    Ok(Socket::call(tcp, tls).await?)
}

pub fn hello(shared: &Shared, callee: NodeId, caller: Caller) -> Hello {
    Hello {
        versions: shared.peer_versions(),
        cluster: shared.cluster.get().id,
        layout: shared.cluster.get().layout(),
        callee,
        caller,
    }
}

/// The process of the node that answers at its address, if one does.
pub async fn inquire(shared: &Shared, node: NodeId) -> Option<BootId> {
    let (_, listed) = shared.directory.find(node)?;
    let ask = async {
        let connection = Connection::new(open_socket(shared, node, &listed.address).await.ok()?);
        send_one(&connection, &hello(shared, node, Caller::Inquiry(shared.me.id))).await.ok()?;
        Greeting::from_bytes(connection.receive_one().await.ok()?).ok()
    };
    match timeout(INQUIRY_TIMEOUT, ask).await {
        Ok(Some(Greeting::Running(boot_id))) => Some(boot_id),
        _ => None,
    }
}
