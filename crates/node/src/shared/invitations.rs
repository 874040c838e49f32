//! The callee's side of widening a [`StripedStream`](sennit_transport::StripedStream): the tickets that it has
//! given out, and the way from the acceptor to the stream that each belongs to.
//!
//! A ticket is a secret that only the stream's caller was sent. A connection that presents one must
//! also authenticate as that caller, and a client's takes a permit from the idle half of the pool.

use std::collections::HashMap;
use std::convert::Infallible;
use std::future::poll_fn;
use std::task::Poll;

use parking_lot::Mutex;
use sennit_gateway::{Fingerprint, Holder};
use sennit_link::stripe::MAX_CONNECTIONS;
use sennit_transport::Socket;
use sennit_transport::connection::{Connection, ConnectionError};
use sennit_wire::{JoinTicket, NodeId};
use tokio::sync::mpsc;

use crate::resources::random;

#[derive(Default)]
pub struct Invitations(Mutex<HashMap<JoinTicket, Invitation>>);

#[derive(Clone)]
pub struct Invitation {
    pub invitee: Invitee,
    pub arrivals: mpsc::Sender<AddedConnection>,
}

/// The caller of a stream.
#[derive(Clone)]
pub enum Invitee {
    /// Evicting any of a client's connections closes them all, through `holder`.
    Client {
        fingerprint: Fingerprint,
        holder: Holder,
    },
    Node(NodeId),
}

pub struct AddedConnection {
    pub socket: Socket,
    pub permit: Box<dyn Send>,
}

/// A ticket that is honoured until this is dropped.
struct Issued<'a> {
    invitations: &'a Invitations,
    ticket: JoinTicket,
    arrivals: mpsc::Receiver<AddedConnection>,
}

impl Invitations {
    pub fn find(&self, ticket: JoinTicket) -> Option<Invitation> {
        self.0.lock().get(&ticket).cloned()
    }

    /// Keeps a callee's stream going until it fails. One that is never congested is given no ticket.
    pub async fn maintain(
        &self,
        connection: &Connection,
        invitee: Invitee,
    ) -> Result<Infallible, ConnectionError> {
        let mut issued: Option<Issued> = None;
        let failure = poll_fn(|cx| {
            let mut stream = connection.socket();
            let polled =
                stream.poll_as_callee(cx, || issued.get_or_insert_with(|| self.issue(&invitee)).ticket);
            while let Some(issued) = &mut issued
                && let Poll::Ready(Some(AddedConnection { mut socket, permit })) =
                    issued.arrivals.poll_recv(cx)
            {
                if socket.move_here().is_ok() {
                    stream.add(socket, Some(permit));
                }
            }
            polled
        });
        Err(failure.await.into())
    }

    fn issue(&self, invitee: &Invitee) -> Issued<'_> {
        let ticket = JoinTicket(u64::from_le_bytes(random()), u64::from_le_bytes(random()));
        let (sender, arrivals) = mpsc::channel(MAX_CONNECTIONS);
        self.0.lock().insert(ticket, Invitation { invitee: invitee.clone(), arrivals: sender });
        Issued { invitations: self, ticket, arrivals }
    }
}

impl Drop for Issued<'_> {
    fn drop(&mut self) {
        self.invitations.0.lock().remove(&self.ticket);
    }
}
