//! Moving a client's connection to another thread, as [`balance`] decides.
//!
//! 1. The old thread stops reading between two requests, and asks the engine, behind all that it has read.
//! 2. The engine sends later responses to the new thread, which holds them.
//! 3. The old thread queues the earlier ones, and hands over the session.
//!
//! So neither requests nor responses are reordered, and neither thread ever waits for the other.

use std::rc::Rc;

use sennit_protocol::ConnectionId;
use tokio::sync::oneshot;
use tokio::task::spawn_local;

use super::{ClientConnection, Clients, Session};
use crate::net::balance::{self, BUSY_CORES, MAX_MOVES, Share};
use crate::resources::ThreadLoad;
use crate::shared::io_threads::{AnySession, ClientMove, ThreadId};
use crate::timeouts::THREAD_LOAD_INTERVAL;

/// What a thread remembers between two looks at its load.
pub(super) struct Balancer {
    load: ThreadLoad,
    was_busy: bool,
    /// Some of its clients began on another thread, and may return to it.
    has_guests: bool,
}

impl Balancer {
    pub fn new() -> Self {
        Self { load: ThreadLoad::new(), was_busy: false, has_guests: false }
    }
}

impl ClientConnection {
    pub(super) fn move_to(&self, thread: ThreadId) {
        self.destination.set(Some(thread));
        self.outbox.wake_writer();
    }
}

impl Clients {
    /// To be called after each round. A thread that has none needs no timer, since it has no load.
    pub fn balance(&self) {
        let (shared, mut balancer) = (&self.worker.shared, self.balancer.borrow_mut());
        if balancer.load.elapsed() < THREAD_LOAD_INTERVAL {
            return;
        }
        let cores = balancer.load.take().min(1.0);
        shared.io_threads.set_load(self.thread, cores);
        // The engine leaves first, which relieves the thread of more for the same wake-ups.
        let has_engine = self.thread == ThreadId::DATA && shared.metrics.engine_has_own_thread.get() == 0;
        let is_busy = cores > BUSY_CORES && !has_engine;
        if is_busy {
            // The first look only starts the count of each client's work afresh.
            let shares = self.take_shares(cores);
            if balancer.was_busy {
                self.shed(shares, cores);
            }
        } else if balancer.has_guests {
            self.return_guests(self.take_shares(cores));
            balancer.has_guests = self.open.borrow().values().any(|client| self.home_of(client).is_some());
        }
        balancer.was_busy = is_busy;
    }

    fn take_shares(&self, cores: f64) -> Vec<Share> {
        balance::shares(cores, self.open.borrow().values().map(|it| (it.id, it.work.take())).collect())
    }

    fn shed(&self, shares: Vec<Share>, cores: f64) {
        let threads = &self.worker.shared.io_threads;
        if let Some(other) = threads.least_busy_besides(self.thread) {
            balance::to_shed(shares, cores, threads.load(other))
                .into_iter()
                .for_each(|it| self.assign(it, other));
        }
    }

    fn return_guests(&self, shares: Vec<Share>) {
        let threads = &self.worker.shared.io_threads;
        let guests =
            shares.into_iter().filter_map(|it| Some((it, self.home_of(&self.open.borrow()[&it.client])?)));
        for (share, home) in
            guests.filter(|(it, home)| balance::may_return(*it, threads.load(*home))).take(MAX_MOVES)
        {
            self.assign(share, home);
        }
    }

    /// The thread to which a client of this one would return.
    fn home_of(&self, client: &ClientConnection) -> Option<ThreadId> {
        let home = self.worker.shared.io_threads.home_of(client.id);
        let is_barred = home == ThreadId::DATA && client.page_load.get().is_heavy();
        (home != self.thread && !is_barred).then_some(home)
    }

    /// The client counts toward the other thread's load at once, so that several threads do not all choose that one.
    fn assign(&self, Share { client, cores }: Share, to: ThreadId) {
        let threads = &self.worker.shared.io_threads;
        threads.set_load(to, threads.load(to) + cores);
        self.open.borrow()[&client].move_to(to);
    }

    /// Waits until this thread has been given its last response for the client, and returns where to send the session.
    pub(super) async fn prepare_move(
        &self,
        client: ConnectionId,
        to: ThreadId,
    ) -> oneshot::Sender<AnySession> {
        let ((release, released), (successor, session)) = (oneshot::channel(), oneshot::channel());
        self.worker.batch.borrow_mut().moves.push(ClientMove { client, to, release, session });
        self.worker.notify_engine();
        released.await.ok();
        successor
    }

    /// Takes over a client from another thread, unless it closes first.
    pub fn expect(self: &Rc<Self>, id: ConnectionId, session: oneshot::Receiver<AnySession>) {
        self.arriving.borrow_mut().insert(id, Vec::new());
        let clients = self.clone();
        spawn_local(async move {
            let session = session.await;
            let responses = clients.arriving.borrow_mut().remove(&id).unwrap_or_default();
            if let Ok(session) = session {
                clients.adopt(*session.downcast().expect("only sessions are handed over"));
                clients.respond(id, responses);
                clients.flush();
            }
        });
    }

    fn adopt(self: &Rc<Self>, session: Session) {
        let client = &session.client;
        client.destination.set(None);
        // Neither thread had it among its own if the tokens were checked meanwhile.
        self.check_authorization(client);
        if client.connection.socket().move_here().is_err() {
            client.outbox.close("its socket could not be moved to another thread");
        }
        let unsent_bytes = client.outbox.bytes();
        self.balancer.borrow_mut().has_guests = true;
        self.worker.shared.metrics.moved_clients.inc();
        self.start(session);
        self.use_headroom(unsent_bytes);
    }
}
