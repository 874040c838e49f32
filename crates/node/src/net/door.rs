//! The node's port: TLS, the Hello, and who may come in. Then a connection moves to the thread
//! that will serve it, so that handshakes delay no one who is already inside.

use std::cell::Cell;
use std::net::{SocketAddr, TcpListener};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{AbortHandle, AbortRegistration};
use sennit::transport::Socket;
use sennit_protocol::Channel;
use sennit_wire::{
    Caller, Cluster, Description, Greeting, Hello, NodeId, Rejection, VersionRange, Wire, take_number,
};
use tokio::net::TcpStream;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::{Instant, sleep, timeout};
use tracing::{debug, warn};

use super::connection::{Broken, Connection};
use super::invitations::{AddedConnection, Invitation, Invitee};
use super::lobby;
use super::outbox::send_one;
use super::pool::{Holder, Permit, Pool};
use super::switchboard::{Arrival, ClientArrival};
use crate::host::Host;
use crate::peer::Opening;
use crate::security::pass::Pass;
use crate::security::{tls, tokens};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

/// How long a rejected caller has to read the reason and hang up.
const FAREWELL_TIMEOUT: Duration = Duration::from_secs(1);
/// Peers have seats of their own, so that clients cannot crowd them out.
const MAX_PEER_CONNECTIONS: usize = 8192;

/// Strangers get a warning in the log at most this often.
const WARNING_INTERVAL: Duration = Duration::from_millis(250);

struct Door {
    host: Arc<Host>,
    client_seats: Arc<Pool>,
    peer_seats: Arc<Semaphore>,
    clients_so_far: Cell<u64>,
    next_warning: Cell<Instant>,
}

enum Guest {
    Client {
        pass: Pass,
        holder: Holder,
        eviction: AbortRegistration,
        permit: Permit,
    },
    Peer {
        node: NodeId,
        seat: OwnedSemaphorePermit,
    },
    /// One more connection for a stream that is already inside.
    Joining {
        arrivals: mpsc::Sender<AddedConnection>,
        permit: Box<dyn Send>,
    },
}

enum Admission {
    /// The connection stays open, and holds the guest's permit until it closes.
    Serve(Guest),
    /// The caller gets the cluster file, and nothing more.
    Describe,
}

pub async fn serve(host: Arc<Host>, listener: TcpListener, max_clients: usize) {
    let door = Rc::new(Door {
        host: host.clone(),
        client_seats: Pool::new(max_clients, host.metrics.pool("connections")),
        peer_seats: Arc::new(Semaphore::new(MAX_PEER_CONNECTIONS)),
        clients_so_far: Cell::new(0),
        next_warning: Cell::new(Instant::now()),
    });
    let callers = lobby::run(listener, |tcp, address, place| {
        let door = door.clone();
        async move {
            door.receive(tcp, address).await;
            drop(place);
        }
    });
    tokio::join!(callers, watch_tokens(&host));
}

async fn watch_tokens(host: &Host) {
    while host.tokens.are_required() {
        sleep(tokens::RELOAD_INTERVAL).await;
        if host.tokens.reload() {
            host.switchboard.check_passes().await;
        }
    }
}

impl Door {
    async fn receive(&self, tcp: TcpStream, address: SocketAddr) {
        match timeout(HANDSHAKE_TIMEOUT, self.admit(tcp)).await.unwrap_or(Err(Broken::Silent)) {
            Ok(()) => {}
            // A peer that dials several times at once hangs up on all but the quickest.
            Err(Broken::Closed) => debug!(%address, "a caller hung up"),
            Err(reason) => {
                self.host.metrics.rejected.inc();
                if Instant::now() >= self.next_warning.get() {
                    self.next_warning.set(Instant::now() + WARNING_INTERVAL);
                    warn!(%address, %reason, "turned a caller away");
                }
            }
        }
    }

    async fn admit(&self, tcp: TcpStream) -> Result<(), Broken> {
        let acceptor = self.host.tls.as_ref().map(|tls| &tls.acceptor);
        let connection = Connection::new(Socket::accept(tcp, acceptor).await?);
        let negotiated = match connection.receive_one().await {
            Ok(hello) => self.negotiate(hello),
            Err(Broken::Malformed(_)) => Err(malformed()),
            Err(broken) => return Err(broken),
        };
        let (hello, version) = match negotiated {
            Ok(negotiated) => negotiated,
            Err((rejection, reason)) => return reject(&connection, rejection).await.and(Err(reason)),
        };
        let judgement = self.judge(hello, &connection.socket());
        let guest = match judgement {
            Ok(Admission::Serve(guest)) => guest,
            Ok(Admission::Describe) => {
                send_one(&connection, &Greeting::Described(self.describe())).await?;
                timeout(FAREWELL_TIMEOUT, connection.see_off()).await.ok();
                return Ok(());
            }
            Err(rejection) => return reject(&connection, rejection.clone()).await.and(Err(rejection.into())),
        };
        send_one(&connection, &Greeting::Welcome(version)).await?;
        let switchboard = &self.host.switchboard;
        match guest {
            Guest::Client { pass, holder, eviction, permit } => {
                let open = self.client_seats.used();
                let serial = self.clients_so_far.replace(self.clients_so_far.get() + 1);
                let arrival = ClientArrival {
                    socket: connection.into_socket(),
                    version,
                    pass,
                    holder,
                    eviction,
                    permit,
                };
                switchboard.hand_over_client(switchboard.number_client(serial, open), arrival).await;
            }
            Guest::Peer { node, seat } => {
                let caller = Opening::from_bytes(connection.receive_one().await?)?;
                let arrival = Arrival { socket: connection.into_socket(), caller, version, seat };
                switchboard.hand_over_peer(node, arrival).await;
                switchboard.redial(node, &[Channel::Control, Channel::Data, Channel::Bulk]);
            }
            // If the stream has ended or has enough, the caller sees the connection close unopened.
            Guest::Joining { arrivals, permit } => {
                arrivals.try_send(AddedConnection { socket: connection.into_socket(), permit }).ok();
            }
        }
        Ok(())
    }

    /// Reads a hello, and agrees on a version. An error has what to tell the caller, and what to log.
    fn negotiate(&self, bytes: Bytes) -> Result<(Hello, u32), (Rejection, Broken)> {
        let max = take_number(&mut &bytes[..]).map_err(|_| malformed())?;
        let hello = Hello::from_bytes(bytes).ok();
        let ours = match hello.as_ref().map(|hello| &hello.caller) {
            Some(Caller::Node(_) | Caller::JoiningNode { .. }) => self.host.peer_versions(),
            _ => VersionRange::SUPPORTED,
        };
        // Release 0.2 sends one version, and then a hello of another shape.
        let theirs = hello.as_ref().map_or(VersionRange { max, min: max }, |hello| hello.versions);
        let refusal = |nearest| (Rejection::Version(nearest), Broken::Incompatible { theirs: max, ours });
        let version = ours.negotiate(theirs).map_err(refusal)?;
        Ok((hello.ok_or_else(malformed)?, version))
    }

    fn judge(&self, hello: Hello, socket: &Socket) -> Result<Admission, Rejection> {
        let host = &self.host;
        if hello.cluster != host.cluster.id && !matches!(hello.caller, Caller::Discovery { .. }) {
            return Err(Rejection::OtherCluster);
        }
        // Nothing more is said to a caller, and no permit is taken, until it has shown who it is.
        let check_callee = || {
            if hello.layout != host.cluster.layout() {
                Err(Rejection::OtherLayout)
            } else if hello.callee != host.me.id {
                Err(Rejection::OtherNode(host.me.id))
            } else {
                Ok(())
            }
        };
        let is_node = |node| host.tls.is_none() || tls::is_node(socket.certificate(), node);
        let take_seat = || self.peer_seats.clone().try_acquire_owned().map_err(|_| Rejection::Crowded);
        match hello.caller {
            Caller::Client { ref token } => {
                let pass = host.tokens.admit(token.as_deref()).ok_or(Rejection::Unauthenticated)?;
                check_callee()?;
                let (abort, eviction) = AbortHandle::new_pair();
                let holder = Holder { principal: pass.principal(), abort };
                let permit = self.client_seats.try_acquire(&holder, 1).ok_or(Rejection::Crowded)?;
                Ok(Admission::Serve(Guest::Client { pass, holder, eviction, permit }))
            }
            // The cluster file need not list it: a node that was added later is not in this copy.
            Caller::Node(node) if is_node(node) => {
                check_callee()?;
                Ok(Admission::Serve(Guest::Peer { node, seat: take_seat()? }))
            }
            Caller::JoiningClient { ref token, ticket } => {
                let pass = host.tokens.admit(token.as_deref()).ok_or(Rejection::Unauthenticated)?;
                match host.invitations.find(ticket) {
                    Some(Invitation { invitee: Invitee::Client { fingerprint, holder }, arrivals })
                        if fingerprint == pass.fingerprint =>
                    {
                        let permit =
                            self.client_seats.try_acquire_spare(&holder).ok_or(Rejection::Crowded)?;
                        Ok(Admission::Serve(Guest::Joining { arrivals, permit: Box::new(permit) }))
                    }
                    _ => Err(Rejection::UnknownTicket),
                }
            }
            Caller::JoiningNode { node, ticket } if is_node(node) => match host.invitations.find(ticket) {
                Some(Invitation { invitee: Invitee::Node(invited), arrivals }) if invited == node => {
                    Ok(Admission::Serve(Guest::Joining { arrivals, permit: Box::new(take_seat()?) }))
                }
                _ => Err(Rejection::UnknownTicket),
            },
            Caller::Node(_) | Caller::JoiningNode { .. } => Err(Rejection::Unauthenticated),
            Caller::Discovery { ref token } => {
                host.tokens.admit(token.as_deref()).ok_or(Rejection::Unauthenticated)?;
                Ok(Admission::Describe)
            }
        }
    }

    fn describe(&self) -> Description {
        let cluster = self.host.directory.update(Cluster { authority: None, ..self.host.cluster.clone() });
        Description { origin: self.host.origin, cluster_toml: cluster.to_toml() }
    }
}

fn malformed() -> (Rejection, Broken) {
    (Rejection::Malformed, Rejection::Malformed.into())
}

async fn reject(connection: &Connection<Socket>, rejection: Rejection) -> Result<(), Broken> {
    send_one(connection, &Greeting::Rejected(rejection)).await?;
    timeout(FAREWELL_TIMEOUT, connection.see_off()).await.ok();
    Ok(())
}
