//! Clients' connections: requests in, responses out, and a bound on each.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::future::poll_fn;
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use sennit_protocol::{ConnectionId, Input};
use sennit_wire::{MAX_BATCH_BYTES, Malformed, Request, Response, Wire};
use tokio::task::{spawn_local, yield_now};
use tokio::time::timeout;
use tracing::{debug, warn};

use super::connection::{Broken, Connection};
use super::outbox::Outbox;
use super::receiver::Receiver;
use super::switchboard::Arrival;
use super::worker::Worker;
use crate::engine::inbox::Allowance;
use crate::metrics::Stopwatches;
use crate::process;
use crate::security::pass::Pass;

/// Room in a frame for all that surrounds the entries.
const FRAME_SLACK_BYTES: usize = 64 << 10;

/// The most that one client may have waiting for the engine.
const WAITING_BYTES: u32 = 1 << 20;

/// What a request is charged on top of its size, for the memory that it takes once decoded.
const REQUEST_BYTES: usize = size_of::<Input>();

/// How much is read from one client before the others get a turn, and how much when the engine is behind.
const TURN_BYTES: usize = 256 << 10;
const CROWDED_TURN_BYTES: usize = 8 << 10;

/// A client with this much unsent is not listened to until it has taken some.
const UNSENT_BYTES: usize = 16 << 20;

/// Above this much unsent on one thread, the client that is furthest behind is closed.
const THREAD_UNSENT_BYTES: usize = 256 << 20;

/// A client that takes nothing for this long is closed.
const STUCK_TIMEOUT: Duration = Duration::from_secs(30);

/// The clients of one network thread.
pub struct Clients {
    worker: Rc<Worker>,
    open: RefCell<FxHashMap<ConnectionId, Rc<Client>>>,
    /// What may yet be queued before the unsent bytes must be added up again.
    headroom_bytes: Cell<usize>,
}

struct Client {
    id: ConnectionId,
    pass: Pass,
    outbox: Outbox,
    allowance: Allowance,
    stopwatches: RefCell<Stopwatches>,
}

impl Clients {
    pub fn new(worker: Rc<Worker>) -> Rc<Self> {
        Rc::new(Self { worker, open: RefCell::default(), headroom_bytes: Cell::new(THREAD_UNSENT_BYTES) })
    }

    pub fn serve(self: &Rc<Self>, id: ConnectionId, arrival: Arrival<Pass>) {
        let Arrival { mut socket, caller: pass, seat } = arrival;
        // The token may have been revoked since the door saw it.
        if !self.worker.host.tokens.honours(&pass.fingerprint) || socket.move_here().is_err() {
            return;
        }
        let (allowance, stopwatches) = (Allowance::new(WAITING_BYTES), RefCell::default());
        let client = Rc::new(Client { id, pass, outbox: Outbox::default(), allowance, stopwatches });
        self.open.borrow_mut().insert(id, client.clone());
        let clients = self.clone();
        spawn_local(async move {
            clients.converse(&client, Connection::new(socket)).await;
            drop(seat);
        });
    }

    pub fn respond(&self, to: ConnectionId, mut response: Response) {
        let open = self.open.borrow();
        let Some(client) = open.get(&to) else { return };
        if let Response::Report { report, .. } = &mut response {
            process::describe(report);
        }
        client.stopwatches.borrow_mut().stop(&response, &self.worker.host.metrics);
        self.queue(client, &response);
    }

    pub fn check_passes(&self) {
        for client in self.open.borrow().values() {
            if !self.worker.host.tokens.honours(&client.pass.fingerprint) {
                client.outbox.close("its token was revoked");
            }
        }
    }

    fn queue(&self, client: &Client, response: &Response) {
        let before = client.outbox.bytes();
        client.outbox.push(self.worker.frame(response));
        let headroom = self.headroom_bytes.get().checked_sub(client.outbox.bytes() - before);
        self.headroom_bytes.set(headroom.unwrap_or_else(|| self.shed_slowest()));
    }

    /// Closes clients until the thread is well within its bound, and returns the room that is left.
    fn shed_slowest(&self) -> usize {
        let open = self.open.borrow();
        let outboxes = || open.values().map(|client| &client.outbox);
        let mut unsent: usize = outboxes().map(Outbox::bytes).sum();
        while unsent > THREAD_UNSENT_BYTES / 8 * 7
            && let Some(slowest) = outboxes().max_by_key(|outbox| outbox.bytes())
        {
            unsent -= slowest.bytes();
            slowest.close("it is too far behind in taking its responses");
        }
        THREAD_UNSENT_BYTES - unsent
    }

    async fn converse(&self, client: &Client, connection: Connection) {
        let metrics = &self.worker.host.metrics;
        metrics.clients.inc();
        self.deliver(client, vec![Input::Connected(client.id)], 0).await;
        // Sending comes first, since listening may be waiting for it to make room.
        let Err(broken) = tokio::select! {
            biased;
            ended = client.send(&connection) => ended,
            ended = self.listen(client, &connection) => ended,
        };
        match broken {
            Broken::Closed | Broken::Io(_) => debug!(client = client.id.0, %broken, "a client left"),
            _ => warn!(client = client.id.0, reason = %broken, "closed a client's connection"),
        }
        drop(connection);
        metrics.clients.dec();
        self.open.borrow_mut().remove(&client.id);
        self.deliver(client, vec![Input::Disconnected(client.id)], 0).await;
    }

    async fn listen(&self, client: &Client, connection: &Connection) -> Result<Infallible, Broken> {
        let host = &self.worker.host;
        let largest = MAX_BATCH_BYTES.max(host.cluster.max_entry_bytes as usize);
        let mut receiver = Receiver::new(largest + FRAME_SLACK_BYTES);
        loop {
            let (mut inputs, mut message_bytes, mut turn_bytes) = (Vec::new(), 0, 0);
            let read_bytes = poll_fn(|cx| {
                if client.outbox.bytes() > UNSENT_BYTES {
                    return Poll::Pending;
                }
                turn_bytes = if host.inbox.is_crowded() { CROWDED_TURN_BYTES } else { TURN_BYTES };
                receiver.poll_receive(cx, &mut *connection.socket(), turn_bytes, |message| {
                    message_bytes += message.len();
                    self.screen(client, message).map(|input| inputs.extend(input))
                })
            })
            .await?;
            if !inputs.is_empty() {
                self.deliver(client, inputs, message_bytes).await;
            }
            if read_bytes >= turn_bytes {
                yield_now().await;
            }
        }
    }

    /// Decodes a request, and answers it here if the client's token does not grant it.
    fn screen(&self, client: &Client, message: Bytes) -> Result<Option<Input>, Malformed> {
        let (host, request) = (&self.worker.host, Request::from_bytes(message)?);
        if let Some(refusal) = client.pass.refusal(&request, host.cluster.layout()) {
            host.metrics.forbidden.inc();
            self.queue(client, &refusal);
            return Ok(None);
        }
        client.stopwatches.borrow_mut().start(&request);
        Ok(Some(Input::Request { from: client.id, principal: client.pass.principal(), request }))
    }

    async fn deliver(&self, client: &Client, inputs: Vec<Input>, message_bytes: usize) {
        let permit = client.allowance.take(message_bytes + inputs.len() * REQUEST_BYTES).await;
        self.worker.host.inbox.push_from_client(inputs, permit).await;
        self.worker.ring();
    }
}

impl Client {
    async fn send(&self, connection: &Connection) -> Result<Infallible, Broken> {
        loop {
            self.outbox.filled().await;
            timeout(STUCK_TIMEOUT, self.outbox.write_to(connection)).await??;
        }
    }
}
