//! Clients' connections: requests in, responses out, and a bound on each.
//!
//! With thousands of them, each brings one small request at a time. So a thread hands the engine all
//! that it has heard in one tray, and writes a round's responses without waking their tasks.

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
use super::worker::{Frame, Worker};
use crate::engine::inbox::Allowance;
use crate::metrics::Stopwatches;
use crate::process;
use crate::security::pass::Pass;

/// Room in a frame for all that surrounds the entries.
const FRAME_SLACK_BYTES: usize = 64 << 10;

/// The most that one client may have waiting for the engine.
const WAITING_BYTES: u32 = 1 << 20;

/// A client pays for room in the inbox once it owes this much, and not for every small request.
const CREDIT_BYTES: usize = 8 << 10;

/// What a request is charged on top of its size, for the memory that it takes once decoded.
const REQUEST_BYTES: usize = size_of::<Input>();

/// How much is read from one client before the others get a turn, and how much when the engine is behind.
const TURN_BYTES: usize = 256 << 10;
const CROWDED_TURN_BYTES: usize = 8 << 10;

/// A client with this much unsent is not listened to until it has taken some.
const UNSENT_BYTES: usize = 16 << 20;

/// Above this much unsent on one thread, the client that is furthest behind is closed.
const THREAD_UNSENT_BYTES: usize = 256 << 20;

/// Enough are closed to get down to this, so that the search for them is rare.
const SHED_TO_BYTES: usize = THREAD_UNSENT_BYTES / 8 * 7;
/// A client that takes nothing for this long is closed.
const STUCK_TIMEOUT: Duration = Duration::from_secs(30);

/// The clients of one network thread.
pub struct Clients {
    worker: Rc<Worker>,
    open: RefCell<FxHashMap<ConnectionId, Rc<Client>>>,
    /// Those whose outboxes were empty until this round.
    answered: RefCell<Vec<Rc<Client>>>,
    /// What may yet be queued before the unsent bytes must be added up again.
    headroom_bytes: Cell<usize>,
}

struct Client {
    id: ConnectionId,
    pass: Pass,
    connection: Connection,
    outbox: Outbox,
    allowance: Allowance,
    owed_bytes: Cell<usize>,
    stopwatches: RefCell<Stopwatches>,
}

impl Clients {
    pub fn new(worker: Rc<Worker>) -> Rc<Self> {
        Rc::new(Self {
            worker,
            open: RefCell::default(),
            answered: RefCell::default(),
            headroom_bytes: Cell::new(THREAD_UNSENT_BYTES),
        })
    }

    pub fn serve(self: &Rc<Self>, id: ConnectionId, arrival: Arrival<Pass>) {
        let Arrival { mut socket, caller: pass, seat } = arrival;
        // The token may have been revoked since the door saw it.
        if !self.worker.host.tokens.honours(&pass.fingerprint) || socket.move_here().is_err() {
            return;
        }
        let client = Rc::new(Client {
            id,
            pass,
            connection: Connection::new(socket),
            outbox: Outbox::default(),
            allowance: Allowance::new(WAITING_BYTES),
            owed_bytes: Cell::new(0),
            stopwatches: RefCell::default(),
        });
        self.open.borrow_mut().insert(id, client.clone());
        let clients = self.clone();
        spawn_local(async move {
            clients.converse(client).await;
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
        if client.outbox.bytes() == 0 {
            self.answered.borrow_mut().push(client.clone());
        }
        self.queue(client, &response, Outbox::push_quietly);
    }

    /// Sends a round's responses.
    pub fn flush(&self) {
        self.answered.borrow_mut().drain(..).for_each(|client| client.outbox.flush(&client.connection));
    }

    pub fn check_passes(&self) {
        for client in self.open.borrow().values() {
            if !self.worker.host.tokens.honours(&client.pass.fingerprint) {
                client.outbox.close("its token was revoked");
            }
        }
    }

    fn queue(&self, client: &Client, response: &Response, push: fn(&Outbox, Frame)) {
        let before = client.outbox.bytes();
        push(&client.outbox, self.worker.frame(response));
        let headroom = self.headroom_bytes.get().checked_sub(client.outbox.bytes() - before);
        self.headroom_bytes.set(headroom.unwrap_or_else(|| self.shed_slowest()));
    }

    /// Closes clients until the thread is well within its bound, and returns the room that is left.
    fn shed_slowest(&self) -> usize {
        let open = self.open.borrow();
        let outboxes = || open.values().map(|client| &client.outbox);
        let mut unsent: usize = outboxes().map(Outbox::bytes).sum();
        while unsent > SHED_TO_BYTES
            && let Some(slowest) = outboxes().max_by_key(|outbox| outbox.bytes())
        {
            unsent -= slowest.bytes();
            slowest.close("it is too far behind in taking its responses");
        }
        THREAD_UNSENT_BYTES - unsent
    }

    async fn converse(&self, client: Rc<Client>) {
        let metrics = &self.worker.host.metrics;
        metrics.clients.inc();
        self.announce(Input::Connected(client.id));
        // Sending comes first, since listening may be waiting for it to make room.
        let Err(broken) = tokio::select! {
            biased;
            ended = client.send() => ended,
            ended = self.listen(&client) => ended,
        };
        match broken {
            Broken::Closed | Broken::Io(_) => debug!(client = client.id.0, %broken, "a client left"),
            _ => warn!(client = client.id.0, reason = %broken, "closed a client's connection"),
        }
        metrics.clients.dec();
        self.open.borrow_mut().remove(&client.id);
        self.announce(Input::Disconnected(client.id));
        // It keeps its seat until it has paid, so connecting afresh is no way round the bound.
        self.collect(&client, 0).await;
    }

    fn announce(&self, input: Input) {
        self.worker.tray.borrow_mut().inputs.push(input);
        self.worker.ring();
    }

    async fn listen(&self, client: &Client) -> Result<Infallible, Broken> {
        let host = &self.worker.host;
        let largest = MAX_BATCH_BYTES.max(host.cluster.max_entry_bytes as usize);
        let mut receiver = Receiver::new(largest + FRAME_SLACK_BYTES);
        loop {
            let mut turn_bytes = 0;
            let read_bytes = poll_fn(|cx| {
                if client.outbox.bytes() > UNSENT_BYTES {
                    return Poll::Pending;
                }
                turn_bytes = if host.inbox.is_crowded() { CROWDED_TURN_BYTES } else { TURN_BYTES };
                let socket = &mut *client.connection.socket();
                receiver.poll_receive(cx, socket, turn_bytes, |message| self.screen(client, message))
            })
            .await?;
            self.worker.ring();
            self.collect(client, CREDIT_BYTES).await;
            if read_bytes >= turn_bytes {
                yield_now().await;
            }
        }
    }

    /// Puts a request on the tray, or answers it here if the client's token does not grant it.
    fn screen(&self, client: &Client, message: Bytes) -> Result<(), Malformed> {
        let (host, charge) = (&self.worker.host, message.len() + REQUEST_BYTES);
        let request = Request::from_bytes(message)?;
        if let Some(refusal) = client.pass.refusal(&request, host.cluster.layout()) {
            host.metrics.forbidden.inc();
            self.queue(client, &refusal, Outbox::push);
            return Ok(());
        }
        client.stopwatches.borrow_mut().start(&request);
        client.owed_bytes.set(client.owed_bytes.get() + charge);
        let input = Input::Request { from: client.id, principal: client.pass.principal(), request };
        self.worker.tray.borrow_mut().inputs.push(input);
        Ok(())
    }

    /// If the client owes more than `credit_bytes`, waits until the inbox has room for it all.
    async fn collect(&self, client: &Client, credit_bytes: usize) {
        if client.owed_bytes.get() > credit_bytes {
            let inbox = &self.worker.host.inbox;
            let payment = inbox.charge(&client.allowance, client.owed_bytes.get()).await;
            client.owed_bytes.set(0);
            let mut tray = self.worker.tray.borrow_mut();
            tray.pay(payment);
            if tray.is_full() {
                inbox.push_from_clients(&mut tray);
            }
            self.worker.ring();
        }
    }
}

impl Client {
    async fn send(&self) -> Result<Infallible, Broken> {
        loop {
            self.outbox.filled().await;
            timeout(STUCK_TIMEOUT, self.outbox.write_to(&self.connection)).await??;
        }
    }
}
