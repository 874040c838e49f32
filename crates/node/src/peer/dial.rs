//! Keeps a link up, and tells the server what becomes of its control connections.
//!
//! While a link is down, attempts overlap: a new one starts before the last has failed. Whichever
//! starts first after a heal gets through, so no one waits out TCP's backoff. To another region
//! they begin as soon as a connection stalls, since a cut may heal before that is given up for lost.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::future::{pending, poll_fn};
use std::io::ErrorKind;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use sennit::transport::{Socket, Stream};
use sennit_protocol::{Channel, Input};
use sennit_wire::{Caller, Greeting, Hello, JoinTicket, MAX_HELLO_BYTES, NodeId, Wire};
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tracing::{info, warn};

use super::link::{Carrier, Link};
use super::{PULSE_INTERVAL, Pulse};
use crate::host::Host;
use crate::net::connection::{Broken, Connection};
use crate::net::outbox::send_one;
use crate::net::receiver::Receiver;
use crate::security::tls;

const ATTEMPT_INTERVAL: Duration = Duration::from_millis(125);

/// However often the dialler is stirred, it rests this long between attempts.
const REST: Duration = Duration::from_millis(10);

/// For connecting, and again for the greeting.
const STEP_TIMEOUT: Duration = Duration::from_secs(2);

/// Enough for every attempt to run its course.
const MAX_ATTEMPTS: usize = 48;

/// A node that answers and says no is asked again only this often.
const REJECTED_INTERVAL: Duration = Duration::from_secs(1);

/// A connection that brings no pulse, or delivers nothing, for this long is dropped. A cut that
/// is any shorter leaves TCP's backoff under a second.
const SILENCE: Duration = Duration::from_secs(1);

/// A connection to another region is doubted once the pulse that should show progress is this late.
const DOUBT_AFTER: Duration = Duration::from_millis(100);

struct Dialler {
    link: Rc<Link>,
    is_remote: Cell<bool>,
    attempts: Cell<usize>,
    /// Whether to send without waiting for the greeting. Not after a connection was accepted and
    /// then ignored, by a proxy or a paused process: messages are safer in the queue.
    hopeful: Cell<bool>,
    rejected: Cell<bool>,
    /// Ends the attempts that are under way, because one has won.
    won: Notify,
    /// No more are made before this, while the winner waits for its greeting.
    resumes: Cell<Instant>,
    /// How long the last connection took to be greeted.
    setup: Cell<Duration>,
    /// What was last logged, so that it is not logged at every attempt.
    complaint: RefCell<String>,
}

pub async fn keep_up(link: Rc<Link>) {
    let dialler = Rc::new(Dialler {
        link: link.clone(),
        is_remote: Cell::new(false),
        attempts: Cell::new(0),
        hopeful: Cell::new(true),
        rejected: Cell::new(false),
        won: Notify::new(),
        resumes: Cell::new(Instant::now()),
        setup: Cell::default(),
        complaint: RefCell::default(),
    });
    let mut roused = Instant::now();
    loop {
        link.drop_stale_messages();
        if !link.needs_connection() {
            link.stir.notified().await;
            continue;
        }
        if roused.elapsed() > SILENCE {
            roused = Instant::now();
            dialler.rouse_other_channels();
        }
        if dialler.rejected.get() || dialler.resumes.get() <= Instant::now() {
            dialler.spawn_attempt();
        }
        let pause = if dialler.rejected.get() { REJECTED_INTERVAL } else { ATTEMPT_INTERVAL };
        sleep(REST).await;
        timeout(pause - REST, link.stir.notified()).await.ok();
    }
}

async fn open_socket(host: &Host, to: NodeId, address: &str) -> Result<Socket, Broken> {
    let tls = host.tls.as_ref().map(|tls| (&tls.connector, tls::name_of_node(to)));
    Ok(Socket::call(TcpStream::connect(address).await?, tls).await?)
}

fn hello(host: &Host, callee: NodeId, caller: Caller) -> Hello {
    Hello {
        versions: host.peer_versions(),
        cluster: host.cluster.id,
        layout: host.cluster.layout(),
        callee,
        caller,
    }
}

/// Opens one more connection for the stream that was given `ticket`.
async fn join(host: Arc<Host>, to: NodeId, ticket: JoinTicket) -> Option<Socket> {
    let (_, node) = host.directory.find(to)?;
    let socket = timeout(STEP_TIMEOUT, open_socket(&host, to, &node.address)).await.ok()?.ok()?;
    let hello = hello(&host, to, Caller::JoiningNode { node: host.me.id, ticket });
    timeout(STEP_TIMEOUT, socket.join(hello)).await.ok()?
}

impl Dialler {
    fn spawn_attempt(self: &Rc<Self>) {
        if self.attempts.get() < MAX_ATTEMPTS {
            self.attempts.set(self.attempts.get() + 1);
            spawn_local(self.clone().run_connection());
        }
    }

    async fn run_connection(self: Rc<Self>) {
        let began = Instant::now();
        let attempt = self.attempt(began).await;
        self.attempts.set(self.attempts.get() - 1);
        let (connection, early) = match attempt {
            Ok(Some(greeted)) => greeted,
            Ok(None) => return,
            Err(broken) => return self.handle_failure(&broken),
        };
        if let Some(carrier) = self.link.carry(early) {
            self.setup.set(began.elapsed());
            self.handle_up();
            let Err(broken) = tokio::select! {
                biased;
                ended = self.send(&carrier, &connection) => ended,
                ended = self.heed_pulses(&carrier, &connection) => ended,
                ended = self.maintain(&connection) => ended,
            };
            self.link.lose(&carrier);
            self.handle_loss(&broken);
        }
        connection.into_socket().reset();
    }

    /// Returns a greeted connection, and its carrier if it is already carrying messages. Returns nothing
    /// if another attempt has won.
    async fn attempt(&self, began: Instant) -> Result<Option<(Connection, Option<Rc<Carrier>>)>, Broken> {
        let connection = tokio::select! {
            biased;
            () = self.won.notified() => return Ok(None),
            connection = self.call() => connection?,
        };
        // A TLS handshake has shown that the callee is there, and a heal cannot spare a third round trip.
        let is_there = self.link.worker.host.tls.is_some();
        if is_there {
            self.link.close_doubted();
        }
        let early = (self.hopeful.replace(false) || is_there).then(|| self.link.carry_early()).flatten();
        if is_there && early.is_some() && !self.rejected.get() {
            self.handle_win(began.elapsed());
        }
        let send_early = async {
            match &early {
                Some(carrier) => self.send(carrier, &connection).await,
                None => pending().await,
            }
        };
        let greeting = async {
            match Greeting::from_bytes(timeout(STEP_TIMEOUT, connection.receive_one()).await??)? {
                Greeting::Welcome(_) => Ok(()),
                Greeting::Rejected(rejection) => Err(Broken::Rejected(rejection)),
                Greeting::Described(_) => Err(Broken::Dropped("it described its cluster unasked")),
            }
        };
        let greeted = tokio::select! {
            biased;
            greeted = greeting => greeted,
            Err(broken) = send_early => Err(broken),
        };
        match greeted {
            Ok(()) => Ok(Some((connection, early))),
            Err(broken) => {
                early.inspect(|carrier| self.link.lose(carrier));
                connection.into_socket().reset();
                Err(broken)
            }
        }
    }

    async fn call(&self) -> Result<Connection, Broken> {
        let (host, to) = (&self.link.worker.host, self.link.to);
        let (origin, node) =
            host.directory.find(to).ok_or(Broken::Dropped("its address is not known yet"))?;
        if origin != host.origin {
            self.is_remote.set(true);
            self.link.note_other_region();
        }
        let call = async {
            let connection = Connection::new(Stream::new(open_socket(host, to, &node.address).await?));
            send_one(&connection, &hello(host, to, Caller::Node(host.me.id))).await.map(|()| connection)
        };
        timeout(STEP_TIMEOUT, call).await?
    }

    async fn send(&self, carrier: &Carrier, connection: &Connection) -> Result<Infallible, Broken> {
        loop {
            carrier.outbox.filled().await;
            carrier.outbox.write_to(connection).await?;
            self.link.deal();
        }
    }

    async fn maintain(&self, connection: &Connection) -> Result<Infallible, Broken> {
        let join = |ticket| join(self.link.worker.host.clone(), self.link.to, ticket);
        Err(poll_fn(|cx| connection.socket().poll_as_caller(cx, join)).await.into())
    }

    async fn heed_pulses(&self, carrier: &Carrier, connection: &Connection) -> Result<Infallible, Broken> {
        let patience = SILENCE.max(2 * self.setup.get());
        let mut receiver = Receiver::new(MAX_HELLO_BYTES);
        let mut stalled_since = None;
        let mut metrics = self.link.worker.host.metrics.link(self.peer_name(), self.link.channel);
        // The first pulse is still a round trip away.
        let mut moved = Instant::now() + self.setup.get() / 2;
        loop {
            let before = carrier.received_bytes.get();
            let heed = |pulse| {
                Pulse::from_bytes(pulse).map(|pulse| carrier.received_bytes.set(pulse.received_bytes))
            };
            let pulse =
                poll_fn(|cx| receiver.poll_receive(cx, &mut *connection.socket(), MAX_HELLO_BYTES, heed));
            tokio::select! {
                biased;
                heard = timeout(patience, pulse) => heard??,
                never = self.doubt_if_still(carrier, moved) => match never {},
            };
            metrics.record(&connection.socket(), carrier.received_bytes.get().saturating_sub(before));
            // Pulses can still come through a link that is cut only in the other direction.
            if carrier.received_bytes.get() > before || carrier.backlog_bytes() == 0 {
                (stalled_since, moved) = (None, Instant::now());
                self.link.trust(carrier);
            } else if stalled_since.get_or_insert_with(Instant::now).elapsed() > patience - PULSE_INTERVAL {
                return Err(Broken::Silent);
            }
            if carrier.backlog_bytes() == 0 {
                self.link.probe(carrier);
            }
        }
    }

    async fn doubt_if_still(&self, carrier: &Carrier, moved: Instant) -> Infallible {
        if self.is_remote.get() {
            // Setting up takes at least two round trips, and progress shows within one and a pulse.
            sleep_until(moved + self.setup.get() / 2 + PULSE_INTERVAL + DOUBT_AFTER).await;
            self.link.doubt(carrier);
        }
        pending().await
    }

    /// At a heal every link dials at once, and needless handshakes would hold up those that are needed.
    fn handle_win(&self, took: Duration) {
        self.won.notify_waiters();
        self.resumes.set(Instant::now() + took);
        self.report_up();
    }

    fn handle_up(&self) {
        let Link { channel, stir, .. } = &*self.link;
        self.hopeful.set(true);
        self.rejected.set(false);
        stir.notify_one();
        if !self.complaint.take().is_empty() {
            info!(peer = self.peer_name(), ?channel, "a link is up");
        }
        self.report_up();
        self.rouse_other_channels();
    }

    /// They have nothing to send during a cut, and would otherwise start dialling only after the heal.
    fn rouse_other_channels(&self) {
        if self.link.channel == Channel::Control {
            self.link.worker.host.switchboard.redial(self.link.to, &[Channel::Data, Channel::Bulk]);
        }
    }

    fn handle_loss(&self, broken: &Broken) {
        self.link.stir.notify_one();
        if matches!(broken, Broken::Closed) {
            self.report_down();
        }
        self.complain(broken);
    }

    fn handle_failure(&self, broken: &Broken) {
        match broken {
            Broken::Io(error) if error.kind() == ErrorKind::ConnectionRefused => self.report_down(),
            // TLS reports a certificate that either side will not accept as invalid data.
            Broken::Io(error) if error.kind() == ErrorKind::InvalidData => self.rejected.set(true),
            Broken::Rejected(_) | Broken::Malformed(_) => self.rejected.set(true),
            _ => {}
        }
        self.complain(broken);
    }

    fn report_up(&self) {
        if self.link.channel == Channel::Control {
            self.link.worker.host.inbox.tell(Input::PeerUp(self.link.to));
        }
    }

    fn report_down(&self) {
        if self.link.channel == Channel::Control && !self.link.is_up() {
            self.hopeful.set(true);
            self.link.worker.host.inbox.tell(Input::PeerDown(self.link.to));
        }
    }

    fn complain(&self, broken: &Broken) {
        let reason = broken.to_string();
        if !self.link.is_up() && self.complaint.replace(reason.clone()) != reason {
            warn!(peer = self.peer_name(), channel = ?self.link.channel, reason, "a link is down");
        }
    }

    fn peer_name(&self) -> String {
        let found = self.link.worker.host.directory.find(self.link.to);
        found.map_or_else(|| self.link.to.to_string(), |(_, node)| node.name)
    }
}
