//! One connection. Its requests begin in order, and are answered in order, but a producer's may wait together.

use std::io::{self, IoSlice};
use std::net::SocketAddr;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::FutureExt;
use futures::future::{Abortable, Pending, abortable, pending, ready, try_join3};
use kafka_protocol::messages::ApiKey;
use sennit_gateway::{
    Balancer, Clients, Credentials, HandshakeSlot, Holder, Host, Permit, Socket, Stalls, Traffic, take_turns,
};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, BufReader, BufWriter};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};
use tracing::debug;

use crate::api::{self, Arrival};
use crate::bounds::Budget;
use crate::broker::{Broker, Caller};
use crate::cursor::Readers;
use crate::fetch::Fetcher;
use crate::frame::{Answer, Frame, Prefix};
use crate::in_flight::{InFlight, Streak};
use crate::peer::Peer;
use crate::presence::Presence;
use crate::quota::{self, Admission, Arrears, MAX_THROTTLED_REQUESTS};
use crate::sasl;
use crate::unacknowledged::Unacknowledged;

/// For TLS and SASL together.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(15);
/// Room for the longest token.
const MAX_HANDSHAKE_REQUEST_BYTES: usize = 16 << 10;
/// A client asks for versions at most twice, names a mechanism, and shows its token.
const MAX_HANDSHAKE_REQUESTS: usize = 4;
/// As Kafka's `connections.max.idle.ms`. Clients close theirs a minute sooner.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);
/// For the rest of a request that has begun to arrive, and for the caller to take an answer.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(60);
const REVOCATION_INTERVAL: Duration = Duration::from_millis(2500);
/// librdkafka sends each partition's batch in a request of its own, so many must share a barrier and an fsync.
const MAX_WAITING: usize = 256;
/// Just after a stall, a caller's hang-up may be behind as many requests as the sockets' buffers hold (BUG-3053).
const MAX_WAITING_AFTER_STALL: usize = 1 << 16;
/// What each request beyond [`MAX_WAITING`] is charged, on top of its size.
const WAITING_REQUEST_BYTES: usize = 512;
const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(50);
const MAX_UNANSWERED: usize = 1024;
/// The answers to other requests than Produce may be far larger than those are.
const MAX_UNANSWERED_BEFORE_OTHERS: usize = 4;
const IDLE_CURSORS_INTERVAL: Duration = Duration::from_secs(10);

/// What the connections of one thread share.
pub struct Thread {
    pub broker: Arc<Broker>,
    pub clients: Arc<Clients>,
    pub readers: Rc<Readers>,
    pub stalls: Stalls,
    pub balancer: Balancer,
    /// Those of all the broker's threads.
    pub inboxes: Vec<mpsc::UnboundedSender<Connection>>,
}

/// A connection that has authenticated, with all that it takes along to another thread.
pub struct Connection {
    socket: BufReader<Socket>,
    address: SocketAddr,
    peer: Arc<Peer>,
    /// The request that had begun to arrive when it moved.
    prefix: Option<Prefix>,
    credentials: Credentials,
    holder: Holder,
    eviction: Abortable<Pending<()>>,
    unacknowledged: Arc<Unacknowledged>,
    _permit: Permit,
}

/// Why a connection that is sound stops taking requests on its thread.
struct Move {
    to: usize,
    prefix: Prefix,
}

/// A request that has been read, and has yet to begin.
struct Received {
    arrival: Arrival,
    at: Instant,
    /// For how long the connection had had nothing to read.
    after_silence: Duration,
    permit: Permit,
}

pub async fn greet(thread: Rc<Thread>, tcp: TcpStream, address: SocketAddr, slot: HandshakeSlot) {
    let accepted = Connection::accept(&thread.broker, tcp, address).await;
    drop(slot);
    match accepted {
        Ok(connection) => connection.serve(thread).await,
        Err(error) => debug!(%address, "closed a Kafka connection: {error:#}"),
    }
}

impl Connection {
    async fn accept(broker: &Broker, tcp: TcpStream, address: SocketAddr) -> Result<Self> {
        let (peer, unacknowledged) = (Arc::new(Peer::new(address.ip())), Arc::<Unacknowledged>::default());
        let note_software = |name: &str| {
            peer.note_software(name);
            unacknowledged.note_software(name);
        };
        let handshake = async {
            let mut socket = BufReader::new(Socket::accept(tcp, broker.host.tls()).await?);
            let credentials = authenticate(&*broker.host, &mut socket, note_software).await?;
            anyhow::Ok((socket, credentials))
        };
        let (socket, credentials) =
            timeout(HANDSHAKE_TIMEOUT, handshake).await.context("it did not authenticate")??;
        let (eviction, abort) = abortable(pending());
        let holder = Holder { principal: credentials.authorization.principal(), abort };
        let _permit = broker
            .connections
            .try_acquire_connection(&holder)
            .context("its token has too many connections")?;
        Ok(Self {
            socket,
            address,
            peer,
            prefix: None,
            credentials,
            holder,
            eviction,
            unacknowledged,
            _permit,
        })
    }

    /// Serves it until it ends, or has been passed to another thread. It moves only when all of its requests have been
    /// answered, so it is as if it had called another broker.
    pub async fn serve(mut self, thread: Rc<Thread>) {
        let principal = self.holder.principal;
        match take_turns(|| Some(principal), self.serve_here(&thread)).await {
            Ok(Move { to, prefix }) => {
                debug!(address = %self.address, to, "moved a Kafka connection to another thread");
                thread.inboxes[to].send(Self { prefix: Some(prefix), ..self }).ok();
            }
            Err(error) => debug!(address = %self.address, "closed a Kafka connection: {error:#}"),
        }
    }

    async fn serve_here(&mut self, thread: &Thread) -> Result<Move> {
        if self.prefix.is_some() {
            self.socket.get_mut().move_here()?;
        }
        let caller = Arc::new(Caller {
            broker: thread.broker.clone(),
            clients: thread.clients.clone(),
            peer: self.peer.clone(),
            presence: Presence::new(thread.stalls.clone()),
            credentials: self.credentials.clone(),
            unacknowledged: self.unacknowledged.clone(),
            holder: self.holder.clone(),
        });
        let ((input, output), (begun, due)) =
            (tokio::io::split(&mut self.socket), mpsc::channel(MAX_UNANSWERED));
        let ((arrived, waiting), in_flight) = (mpsc::channel(MAX_WAITING_AFTER_STALL), InFlight::default());
        // A producer with `acks=0` may hang up as soon as it has sent. So its records are still appended.
        let receiving = receive(&caller, &thread.balancer, &in_flight, self.prefix, input, arrived);
        let receiving = receiving.map(|ended| {
            if ended.as_ref().is_err_and(|error| error.is::<io::Error>()) {
                caller.presence.record_hang_up();
            }
            Ok(ended)
        });
        let stages = try_join3(
            receiving,
            begin_requests(&caller, Fetcher::new(thread.readers.clone()), waiting, begun),
            send_answers(&caller, &in_flight, output, due),
        );
        tokio::select! {
            biased;
            _ = &mut self.eviction => bail!("another token needed its share"),
            ended = stages => ended.and_then(|(why_it_stopped, (), ())| why_it_stopped),
            () = await_revocation(&caller) => bail!("its token was revoked"),
        }
    }
}

async fn authenticate(
    host: &dyn Host,
    socket: &mut (impl AsyncRead + AsyncWrite + Unpin),
    note_software: impl Fn(&str),
) -> Result<Credentials> {
    if let Some(anyone) = host.authenticate(None) {
        return Ok(anyone);
    }
    for _ in 0..MAX_HANDSHAKE_REQUESTS {
        let prefix = Prefix::read(socket).await?;
        prefix.check_size(MAX_HANDSHAKE_REQUEST_BYTES)?;
        let request = prefix.read_rest(socket).await?;
        api::check_version(&request)?;
        match request.key {
            ApiKey::ApiVersions => {
                api::software_named_in(&request).inspect(|name| note_software(name));
                send(socket, &api::list_versions(&request)?).await?
            }
            ApiKey::SaslHandshake => {
                send(socket, &request.answer(&sasl::shake_hands(request.decode()?, request.version()))?)
                    .await?
            }
            ApiKey::SaslAuthenticate => {
                let (credentials, response) = sasl::authenticate(host, request.decode()?);
                send(socket, &request.answer(&response)?).await?;
                return credentials.context("its token is not in force");
            }
            key => bail!("it sent {key:?} before it showed a token"),
        }
    }
    bail!("it showed no token")
}

async fn receive(
    caller: &Caller,
    balancer: &Balancer,
    in_flight: &InFlight,
    mut first: Option<Prefix>,
    mut input: impl AsyncRead + Unpin,
    arrived: mpsc::Sender<Received>,
) -> Result<Move> {
    let mut counted_in = None;
    loop {
        let most =
            if caller.meter().is_throttled(Traffic::Appends) { MAX_THROTTLED_REQUESTS } else { MAX_WAITING };
        let surcharge_bytes = await_room(&arrived, most, || caller.presence.has_just_stalled()).await;
        let place = arrived.reserve().await?;
        let (may_move, listening_since) = (first.is_none(), Instant::now());
        let prefix = match first.take() {
            Some(prefix) => prefix,
            None => timeout(IDLE_TIMEOUT, Prefix::read(&mut input)).await.context("it was idle")??,
        };
        if may_move && matches!(prefix.key, ApiKey::Produce | ApiKey::Fetch) && caller.presence.may_move() {
            let destination = balancer.destination(&mut counted_in);
            if let Some(to) = destination {
                return Ok(Move { to, prefix });
            }
        }
        prefix.check_size(api::max_request_bytes(prefix.key))?;
        let at = Instant::now();
        let permit =
            caller.broker.request_bytes.acquire(&caller.holder, prefix.bytes + surcharge_bytes).await;
        let request =
            timeout(TRANSFER_TIMEOUT, prefix.read_rest(&mut input)).await.context("a request stalled")??;
        in_flight.record_request();
        caller.meter().count_requests(1);
        let request = request.charged_to(Budget::new(&caller.broker.expanded_bytes, &caller.holder));
        place.send(Received {
            arrival: api::arrive(caller, request, in_flight.is_at_limit()).await?,
            at,
            after_silence: at - listening_since,
            permit,
        });
    }
}

/// Waits until another request may be read, and returns what it is charged beyond its size.
async fn await_room<T>(arrived: &mpsc::Sender<T>, most: usize, has_just_stalled: impl Fn() -> bool) -> usize {
    let spare = MAX_WAITING_AFTER_STALL - most;
    while arrived.capacity() <= spare && !arrived.is_closed() {
        if has_just_stalled() {
            return WAITING_REQUEST_BYTES;
        }
        drop(timeout(STALL_CHECK_INTERVAL, arrived.reserve_many(spare + 1)).await);
    }
    0
}

async fn begin_requests(
    caller: &Arc<Caller>,
    mut fetcher: Fetcher,
    mut waiting: mpsc::Receiver<Received>,
    begun: mpsc::Sender<(Answer, Permit)>,
) -> Result<()> {
    let (mut streak, arrears) = (Streak::default(), Arrears::default());
    let no_permit = || caller.broker.request_bytes.acquire_nothing(&caller.holder);
    // Whether answers that a quota holds have stopped the connection's requests, which may then be of any age.
    let mut was_blocked = false;
    loop {
        was_blocked |= begun.capacity() == 0 && !arrears.is_empty();
        let place = begun.reserve().await?;
        if caller.presence.is_turned_away() {
            // It still gets the answers that are due, so that it repeats nothing that was carried out.
            place.send((ready(Err(anyhow!("it may have given its requests up"))).boxed_local(), no_permit()));
            return Ok(());
        }
        match timeout(IDLE_CURSORS_INTERVAL, waiting.recv()).await {
            Ok(Some(Received { mut arrival, at, after_silence, permit })) => {
                let admission = match &mut arrival {
                    Arrival::Produce { .. } if was_blocked => Admission::Refused,
                    Arrival::Produce { request, .. } => arrears.admit(caller.meter(), request).await?,
                    Arrival::Other(_) => {
                        let room = MAX_UNANSWERED - 1 - MAX_UNANSWERED_BEFORE_OTHERS;
                        was_blocked |= begun.capacity() < room && !arrears.is_empty();
                        drop(begun.reserve_many(room).await?);
                        Admission::Paid
                    }
                };
                if let Admission::Refused = admission {
                    let meter = caller.meter().clone();
                    let end = async move { quota::await_closing(&meter).await }
                        .map(|()| Err(anyhow!("it is too far behind its quota")));
                    place.send((end.boxed_local(), no_permit()));
                    return Ok(());
                }
                ensure!(caller.is_in_force(), "its token was revoked");
                caller.presence.begin_request(at, after_silence);
                let answer = api::begin(caller, &mut fetcher, &mut streak, arrival).await?;
                place.send(match admission {
                    Admission::Lent(debt) => {
                        (arrears.hold(caller.meter(), answer, permit, debt), no_permit())
                    }
                    _ => (answer, permit),
                })
            }
            Ok(None) => return Ok(()),
            Err(_) => {}
        }
        fetcher.close_idle();
    }
}

/// A group commit finishes many answers at once, and they go in one write.
async fn send_answers(
    caller: &Caller,
    in_flight: &InFlight,
    output: impl AsyncWrite + Unpin,
    mut due: mpsc::Receiver<(Answer, Permit)>,
) -> Result<()> {
    let mut output = BufWriter::new(output);
    loop {
        let mut next = pin!(async {
            let (answer, permit) = due.recv().await?;
            Some((answer.await, permit))
        });
        let mut ready = next.as_mut().now_or_never();
        if !matches!(ready, Some(Some((Ok(_), _)))) {
            in_time(output.flush()).await?;
        }
        if ready.is_none() {
            ready = Some(next.await);
        }
        let Some((frame, _permit)) = ready.flatten() else { return Ok(()) };
        let frame = frame?;
        // The answer may be a final refusal for that alone, though an earlier try was carried out (BUG-3946).
        ensure!(caller.is_in_force(), "its token was revoked");
        in_flight.record_answer();
        in_time(write_frame(&mut output, &frame)).await?;
    }
}

async fn write_frame(output: &mut (impl AsyncWrite + Unpin), frame: &Frame) -> io::Result<()> {
    let mut slices = Vec::from_iter(frame.pieces.iter().map(|piece| IoSlice::new(piece)));
    let mut unwritten = &mut slices[..];
    while !unwritten.is_empty() {
        match output.write_vectored(unwritten).await? {
            0 => return Err(io::ErrorKind::WriteZero.into()),
            bytes => IoSlice::advance_slices(&mut unwritten, bytes),
        }
    }
    Ok(())
}

async fn send(output: &mut (impl AsyncWrite + Unpin), frame: &[u8]) -> Result<()> {
    in_time(output.write_all(frame)).await?;
    in_time(output.flush()).await
}

async fn in_time(write: impl Future<Output = io::Result<()>>) -> Result<()> {
    Ok(timeout(TRANSFER_TIMEOUT, write).await.context("it did not take an answer")??)
}

async fn await_revocation(caller: &Caller) {
    while caller.is_in_force() {
        sleep(REVOCATION_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// BUG-3053.
    #[tokio::test]
    async fn a_full_connection_reads_on_only_after_a_stall() {
        let (arrived, _waiting) = mpsc::channel(MAX_WAITING_AFTER_STALL);
        for _ in 0..MAX_WAITING {
            assert_eq!(await_room(&arrived, MAX_WAITING, || false).await, 0);
            arrived.try_send(()).unwrap();
        }
        assert_eq!(await_room(&arrived, MAX_WAITING, || false).now_or_never(), None);
        assert_eq!(await_room(&arrived, MAX_WAITING, || true).now_or_never(), Some(WAITING_REQUEST_BYTES));
    }
}
