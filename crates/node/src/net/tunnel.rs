//! Carries a client's connection to a neighbour that the client cannot reach, as HTTP's `CONNECT` does.
//!
//! The client then greets the neighbour as if it had dialled it, with TLS from end to end. So this node reads nothing of
//! what it carries, and lends the client none of its own rights.

use futures::future::{AbortRegistration, Abortable};
use sennit_gateway::Permit;
use sennit_wire::NodeId;
use tokio::io::{BufReader, copy_buf};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::shared::Shared;
use crate::timeouts::DIAL_TIMEOUT;

const BUFFER_BYTES: usize = 16 << 10;

pub struct Tunnel {
    pub callee: TcpStream,
    pub eviction: AbortRegistration,
    /// One for each socket.
    pub permits: [Permit; 2],
}

/// Dials only the nodes of this region, at the addresses that this node has for them.
pub async fn dial_neighbour(shared: &Shared, node: NodeId) -> Option<TcpStream> {
    let (_, node) = shared.directory.find(node).filter(|(origin, _)| *origin == shared.origin)?;
    let tcp = timeout(DIAL_TIMEOUT, shared.resolver.connect(&node.address)).await.ok()?.ok()?;
    tcp.set_nodelay(true).ok()?;
    Some(tcp)
}

impl Tunnel {
    /// Ends as soon as either side does, since the other may be paused or cut off.
    pub async fn carry(mut self, mut caller: TcpStream) {
        let ((from_caller, to_caller), (from_callee, to_callee)) = (caller.split(), self.callee.split());
        let pass =
            async |from, mut to| copy_buf(&mut BufReader::with_capacity(BUFFER_BYTES, from), &mut to).await;
        let both_ways = async {
            tokio::select! {
                _ = pass(from_caller, to_callee) => {}
                _ = pass(from_callee, to_caller) => {}
            }
        };
        Abortable::new(both_ways, self.eviction).await.ok();
        drop(self.permits);
    }
}
