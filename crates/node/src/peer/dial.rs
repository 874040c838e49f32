//! Keeps a link up, and tells the server what becomes of its control connections.
//!
//! While a link is down, attempts overlap: a new one starts before the last has failed. Whichever
//! starts first after a heal gets through, so no one waits out TCP's backoff. To another region
//! they begin as soon as a connection stalls, since a cut may heal before that is given up for lost,
//! and they keep to [a budget](crate::shared::dial_budget).

use std::cell::{Cell, OnceCell, RefCell};
use std::convert::Infallible;
use std::future::{pending, poll_fn};
use std::io::ErrorKind;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use sennit_protocol::{Channel, Input, LinkEvent};
use sennit_transport::connection::{Connection, ConnectionError};
use sennit_transport::outbox::send_one;
use sennit_transport::receiver::FrameReceiver;
use sennit_transport::{Socket, StripedStream};
use sennit_wire::{Caller, Greeting, JoinTicket, MAX_HELLO_BYTES, NodeId, Rejection, Wire};
use tokio::sync::{Notify, watch};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};
use tracing::{info, warn};

use super::LinkAck;
use super::link::{Link, LinkConnection};
use crate::net::calling::{hello, open_socket, secure};
use crate::shared::Shared;
use crate::shared::dial_budget::{DialBudget, ExtraDials};
use crate::timeouts::{
    DIAL_INTERVAL, DIAL_TIMEOUT, LINK_ACK_INTERVAL, LINK_SILENCE_TIMEOUT, LINK_STALL_DELAY,
    MIN_DIAL_INTERVAL, PATIENT_DIAL_TIMEOUT, QUIET_ACK_INTERVAL, REJECTED_DIAL_INTERVAL,
};

/// Enough for every attempt to run its course.
const MAX_ATTEMPTS: usize = 48;

struct Dialler {
    link: Rc<Link>,
    /// Only a link to another region has one, from its first attempt.
    budget: OnceCell<Arc<DialBudget>>,
    extra_dials: Cell<ExtraDials>,
    attempts: Cell<usize>,
    /// Whether to send without waiting for the greeting. Not after a connection was accepted and
    /// then ignored, by a proxy or a paused process: messages are safer in the queue.
    may_send_early: Cell<bool>,
    rejected: Cell<bool>,
    patience: Cell<Patience>,
    /// Whether the present connection has brought an ack.
    is_acked: watch::Sender<bool>,
    /// Ends the attempts that are under way, because one has won.
    won: Notify,
    /// No more are made before this, while the winner waits for its greeting.
    resumes: Cell<Instant>,
    /// How long the last connection took to be greeted.
    setup: Cell<Duration>,
    /// What was last logged, so that it is not logged at every attempt.
    last_logged: RefCell<String>,
}

/// A timeout cannot tell a cut from a very long path. So after one, a single attempt at a time is given longer.
#[derive(Clone, Copy, PartialEq)]
enum Patience {
    Needless,
    Due,
    UnderWay,
}

pub async fn keep_up(link: Rc<Link>) {
    let dialler = Rc::new(Dialler {
        link: link.clone(),
        budget: OnceCell::new(),
        extra_dials: Cell::default(),
        attempts: Cell::new(0),
        may_send_early: Cell::new(true),
        rejected: Cell::new(false),
        patience: Cell::new(Patience::Needless),
        is_acked: watch::Sender::new(false),
        won: Notify::new(),
        resumes: Cell::new(Instant::now()),
        setup: Cell::default(),
        last_logged: RefCell::default(),
    });
    spawn_local(dialler.clone().report_blockage());
    let (mut dialled, mut tried_at) = (Instant::now(), None);
    loop {
        link.drop_stale_messages();
        if !link.needs_connection() {
            link.dial_wanted.notified().await;
            tried_at = None;
            continue;
        }
        if dialled.elapsed() > LINK_SILENCE_TIMEOUT {
            dialled = Instant::now();
            dialler.dial_other_channels();
        }
        if dialler.may_dial() {
            dialler.await_turn(tried_at).await;
            tried_at = Some(Instant::now());
            if dialler.may_dial() {
                dialler.spawn_attempt();
            }
        }
        let pause = if dialler.rejected.get() { REJECTED_DIAL_INTERVAL } else { DIAL_INTERVAL };
        sleep(MIN_DIAL_INTERVAL).await;
        timeout(pause - MIN_DIAL_INTERVAL, link.dial_wanted.notified()).await.ok();
    }
}

/// Opens one more connection for the stream that was given `ticket`.
async fn join(shared: Arc<Shared>, to: NodeId, ticket: JoinTicket) -> Option<Socket> {
    let (_, node) = shared.directory.find(to)?;
    let socket = timeout(DIAL_TIMEOUT, open_socket(&shared, to, &node.address)).await.ok()?.ok()?;
    let hello = hello(&shared, to, Caller::JoiningNode { node: shared.me.id, ticket });
    timeout(DIAL_TIMEOUT, socket.join(hello)).await.ok()?
}

impl Dialler {
    /// The receiver notices a silent control channel by itself, but cannot tell whether another has anything to bring.
    async fn report_blockage(self: Rc<Self>) {
        let (link, mut is_acked) = (&self.link, self.is_acked.subscribe());
        while link.channel != Channel::Control && !self.is_remote() {
            is_acked.wait_for(|it| !it).await.ok();
            let mut patience = LINK_SILENCE_TIMEOUT;
            while timeout(patience, is_acked.wait_for(|it| *it)).await.is_err()
                && link.is_wanted()
                && !self.is_remote()
            {
                link.worker.shared.inbox.send(Input::Link(link.to, LinkEvent::Blocked));
                patience = DIAL_INTERVAL;
            }
        }
    }

    fn is_remote(&self) -> bool {
        self.budget.get().is_some()
    }

    fn may_dial(&self) -> bool {
        self.link.needs_connection() && (self.rejected.get() || self.resumes.get() <= Instant::now())
    }

    /// Waits for the link's turn to dial another region, or for news from there. `tried_at` is None for its first attempt
    /// since it was last up.
    async fn await_turn(&self, tried_at: Option<Instant>) {
        let Some(budget) = self.budget.get() else { return };
        // A stall is as likely to mean a full path as a cut one, so it earns no dial out of turn.
        if tried_at.is_none() && !self.link.is_stalled() && self.try_extra_dial() {
            return;
        }
        let shared = &self.link.worker.shared;
        let nodes = shared.cluster.get().regions[usize::from(shared.origin.0)].nodes.len();
        let out_of_turn = async {
            budget.await_news(tried_at.unwrap_or_else(Instant::now)).await;
            while !self.try_extra_dial() {
                budget.await_news(Instant::now()).await;
            }
        };
        tokio::select! {
            biased;
            () = out_of_turn => {}
            () = budget.take_turn(nodes, || self.may_dial()) => {}
        }
    }

    fn try_extra_dial(&self) -> bool {
        let mut extra_dials = self.extra_dials.get();
        let may_dial = self.may_dial() && extra_dials.try_take(Instant::now());
        self.extra_dials.set(extra_dials);
        may_dial
    }

    fn spawn_attempt(self: &Rc<Self>) {
        if self.attempts.get() < MAX_ATTEMPTS {
            self.attempts.set(self.attempts.get() + 1);
            spawn_local(self.clone().run_connection());
        }
    }

    async fn run_connection(self: Rc<Self>) {
        let began = Instant::now();
        let is_patient = self.patience.get() == Patience::Due;
        if is_patient {
            self.patience.set(Patience::UnderWay);
        }
        let attempt = self.attempt(began, if is_patient { PATIENT_DIAL_TIMEOUT } else { DIAL_TIMEOUT }).await;
        if is_patient || self.patience.get() != Patience::UnderWay {
            let is_due =
                matches!(attempt, Err(ConnectionError::Silent)) && self.is_remote() && !self.link.is_up();
            self.patience.set(if is_due { Patience::Due } else { Patience::Needless });
        }
        self.attempts.set(self.attempts.get() - 1);
        let (connection, early) = match attempt {
            Ok(Some(greeted)) => greeted,
            Ok(None) => return,
            Err(failure) => return self.handle_failure(&failure),
        };
        let connection = Rc::new(connection);
        if let Some(active) = self.link.adopt(early) {
            active.socket.replace(Rc::downgrade(&connection));
            self.setup.set(began.elapsed());
            self.handle_up();
            let Err(failure) = tokio::select! {
                biased;
                ended = self.send(&active, &connection) => ended,
                ended = self.receive_acks(&active, &connection) => ended,
                ended = self.maintain(&connection) => ended,
            };
            if active.outbox.is_open() {
                self.suspect_bulk();
            }
            self.link.remove(&active);
            self.handle_loss(&failure);
        }
        Rc::into_inner(connection).expect("the link holds it only while it writes").into_socket().reset();
    }

    /// Returns a greeted connection, and its connection if it is already carrying messages. Returns nothing
    /// if another attempt has won.
    async fn attempt(
        &self,
        began: Instant,
        allowed: Duration,
    ) -> Result<Option<(Connection, Option<Rc<LinkConnection>>)>, ConnectionError> {
        let connection = tokio::select! {
            biased;
            () = self.won.notified() => return Ok(None),
            connection = self.call(allowed) => connection?,
        };
        // A TLS handshake has shown that the callee is there, and a heal cannot spare a third round trip.
        let is_there = self.link.worker.shared.tls.is_some();
        if is_there {
            self.link.close_stalled();
        }
        let early =
            (self.may_send_early.replace(false) || is_there).then(|| self.link.adopt_early()).flatten();
        if is_there && early.is_some() && !self.rejected.get() {
            self.handle_win(began.elapsed());
        }
        let send_early = async {
            match &early {
                Some(active) => self.send(active, &connection).await,
                None => pending().await,
            }
        };
        let greeting = async {
            match Greeting::from_bytes(timeout(allowed, connection.receive_one()).await??)? {
                Greeting::Welcome(_) => Ok(()),
                Greeting::Rejected(rejection) => Err(ConnectionError::Rejected(rejection)),
                Greeting::Described(_) | Greeting::Running(_) => {
                    Err(ConnectionError::Dropped("it answered another question"))
                }
            }
        };
        let greeted = tokio::select! {
            biased;
            greeted = greeting => greeted,
            Err(failure) = send_early => Err(failure),
        };
        match greeted {
            Ok(()) => Ok(Some((connection, early))),
            Err(failure) => {
                early.inspect(|active| self.link.remove(active));
                connection.into_socket().reset();
                Err(failure)
            }
        }
    }

    async fn call(&self, allowed: Duration) -> Result<Connection, ConnectionError> {
        let (shared, to) = (&self.link.worker.shared, self.link.to);
        let (_, node) =
            shared.directory.find(to).ok_or(ConnectionError::Dropped("its address is not known yet"))?;
        if let Some(budget) = shared.dial_budget(to) {
            self.budget.get_or_init(|| budget);
            self.link.record_other_region();
        }
        let deadline = Instant::now() + allowed;
        let tcp = timeout_at(deadline, shared.resolver.connect(&node.address)).await;
        self.budget.get().inspect(|budget| budget.record_connect(matches!(tcp, Ok(Ok(_)))));
        let call = async {
            let connection = Connection::new(StripedStream::new(secure(shared, to, tcp??).await?));
            connection.socket().fix_width(self.link.channel.connections(self.is_remote()));
            if self.link.channel == Channel::Data {
                connection.socket().mark_unpaced();
            }
            send_one(&connection, &hello(shared, to, Caller::Node(shared.me.id, shared.boot_id)))
                .await
                .map(|()| connection)
        };
        timeout_at(deadline, call).await?
    }

    async fn send(
        &self,
        active: &LinkConnection,
        connection: &Connection,
    ) -> Result<Infallible, ConnectionError> {
        loop {
            active.outbox.filled().await;
            active.outbox.write_to(connection).await?;
            self.link.dispatch();
        }
    }

    async fn maintain(&self, connection: &Connection) -> Result<Infallible, ConnectionError> {
        let join = |ticket| join(self.link.worker.shared.clone(), self.link.to, ticket);
        Err(poll_fn(|cx| connection.socket().poll_as_caller(cx, join)).await.into())
    }

    async fn receive_acks(
        &self,
        active: &LinkConnection,
        connection: &Connection,
    ) -> Result<Infallible, ConnectionError> {
        let silence_timeout = LINK_SILENCE_TIMEOUT.max(2 * self.setup.get());
        let mut receiver = FrameReceiver::new(MAX_HELLO_BYTES);
        let mut stalled_since = None;
        let metrics = self.link.worker.shared.metrics.link(self.peer_name(), self.link.channel);
        // The first ack is still a round trip away.
        let mut moved = Instant::now() + self.setup.get() / 2;
        loop {
            let before = active.received_bytes.get();
            let is_quiet = active.is_quiet.get();
            let record =
                |ack| LinkAck::from_bytes(ack).map(|ack| active.received_bytes.set(ack.received_bytes));
            let ack =
                poll_fn(|cx| receiver.poll_receive(cx, &mut *connection.socket(), MAX_HELLO_BYTES, record));
            tokio::select! {
                biased;
                heard = timeout(if is_quiet { QUIET_ACK_INTERVAL + silence_timeout } else { silence_timeout }, ack) => heard??,
                () = active.await_backlog(), if is_quiet => {
                    moved = Instant::now();
                    continue;
                }
                never = self.detect_stall(active, moved), if !is_quiet => match never {},
            };
            active.outbox.record_read(active.backlog_bytes());
            self.is_acked.send_if_modified(|it| !std::mem::replace(it, true));
            let queue_bytes = self.link.queued_bytes() as u64 + active.backlog_bytes();
            metrics.record(
                &connection.socket(),
                active.received_bytes.get().saturating_sub(before),
                queue_bytes,
            );
            // Acks can still come through a link that is cut only in the other direction.
            if active.received_bytes.get() > before || active.backlog_bytes() == 0 {
                (stalled_since, moved) = (None, Instant::now());
                self.link.mark_moving(active);
            } else if stalled_since.get_or_insert_with(Instant::now).elapsed()
                > silence_timeout - LINK_ACK_INTERVAL
            {
                return Err(ConnectionError::Silent);
            }
            if active.backlog_bytes() == 0 && self.link.may_be_quiet() {
                active.is_quiet.set(true);
            } else if active.backlog_bytes() == 0 {
                self.link.probe(active);
            }
        }
    }

    async fn detect_stall(&self, active: &LinkConnection, moved: Instant) -> Infallible {
        if self.is_remote() {
            // Setting up takes at least two round trips, and progress shows within one and an ack.
            sleep_until(moved + self.setup.get() / 2 + LINK_ACK_INTERVAL + LINK_STALL_DELAY).await;
            self.suspect_bulk();
            self.link.mark_stalled(active);
        }
        pending().await
    }

    /// To be called as the link stops being up. A quiet bulk link relies on this to notice a cut.
    fn suspect_bulk(&self) {
        if self.link.channel == Channel::Control && self.link.is_up() {
            self.link.worker.shared.io_threads.suspect_bulk(self.link.to);
        }
    }

    /// At a heal every link dials at once, and needless handshakes would hold up those that are needed.
    fn handle_win(&self, took: Duration) {
        self.won.notify_waiters();
        self.resumes.set(Instant::now() + took);
        self.report_up();
    }

    fn handle_up(&self) {
        let Link { channel, dial_wanted, .. } = &*self.link;
        self.may_send_early.set(true);
        self.rejected.set(false);
        self.note_other_version(None);
        dial_wanted.notify_one();
        if !self.last_logged.take().is_empty() {
            info!(peer = self.peer_name(), ?channel, "a link is up");
        }
        self.report_up();
        self.dial_other_channels();
    }

    /// They have nothing to send during a cut, and would otherwise start dialling only after the heal.
    fn dial_other_channels(&self) {
        if self.link.channel == Channel::Control {
            self.link.worker.shared.io_threads.redial(self.link.to, &[Channel::Data, Channel::Bulk]);
        }
    }

    fn handle_loss(&self, failure: &ConnectionError) {
        self.is_acked.send_replace(false);
        self.link.dial_wanted.notify_one();
        if matches!(failure, ConnectionError::Closed) {
            self.report_down();
        }
        self.log_failure(failure);
    }

    fn note_other_version(&self, version: Option<u32>) {
        self.link.worker.shared.directory.set_other_version(self.link.to, version);
    }

    fn handle_failure(&self, failure: &ConnectionError) {
        match failure {
            ConnectionError::Rejected(Rejection::Version(version)) => self.note_other_version(Some(*version)),
            // The close may have overtaken a rejection.
            ConnectionError::Closed => {}
            _ => self.note_other_version(None),
        }
        match failure {
            ConnectionError::Io(error) if error.kind() == ErrorKind::ConnectionRefused => self.report_down(),
            // TLS reports a certificate that either side will not accept as invalid data.
            ConnectionError::Io(error) if error.kind() == ErrorKind::InvalidData => self.rejected.set(true),
            // Another region may have learned this node's address from the twin.
            ConnectionError::Rejected(Rejection::Twin) if !self.is_remote() => {
                self.rejected.set(true);
                self.link.worker.shared.standing.record_refusal();
            }
            ConnectionError::Rejected(_) | ConnectionError::Malformed(_) => self.rejected.set(true),
            _ => {}
        }
        self.log_failure(failure);
    }

    fn report_up(&self) {
        self.budget.get().inspect(|budget| budget.record_handshake());
        if self.link.channel == Channel::Control {
            self.link.worker.shared.inbox.send(Input::Link(self.link.to, LinkEvent::Opened));
        }
    }

    fn report_down(&self) {
        if self.link.channel == Channel::Control && !self.link.is_up() {
            self.may_send_early.set(true);
            self.link.worker.shared.inbox.send(Input::Link(self.link.to, LinkEvent::Closed));
        }
    }

    fn log_failure(&self, failure: &ConnectionError) {
        let reason = failure.to_string();
        if !self.link.is_up() && self.last_logged.replace(reason.clone()) != reason {
            warn!(peer = self.peer_name(), channel = ?self.link.channel, reason, "a link is down");
        }
    }

    fn peer_name(&self) -> String {
        self.link.worker.shared.directory.name(self.link.to)
    }
}
