//! One connection. Its requests begin in order, and are answered in order, but a producer's may wait together.

use std::io;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::FutureExt;
use futures::future::{AbortHandle, Abortable, try_join3};
use kafka_protocol::messages::ApiKey;
use sennit_gateway::{Credentials, HandshakeSlot, Holder, Host, Permit, Socket};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, BufReader, BufWriter};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use crate::api::{self, Arrival};
use crate::broker::{Broker, Caller};
use crate::cursor::Readers;
use crate::fetch::Fetcher;
use crate::frame::{Answer, Prefix};
use crate::in_flight::InFlight;
use crate::sasl;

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
const MAX_UNANSWERED: usize = 1024;
/// The answers to other requests than Produce may be far larger than those are.
const MAX_UNANSWERED_BEFORE_OTHERS: usize = 4;
const IDLE_CURSORS_INTERVAL: Duration = Duration::from_secs(10);

pub async fn serve(
    broker: Arc<Broker>,
    readers: Rc<Readers>,
    tcp: TcpStream,
    slot: HandshakeSlot,
) -> Result<()> {
    let handshake = async {
        let mut socket = BufReader::new(Socket::accept(tcp, broker.host.tls()).await?);
        let credentials = authenticate(&*broker.host, &mut socket).await?;
        anyhow::Ok((socket, credentials))
    };
    let (socket, credentials) =
        timeout(HANDSHAKE_TIMEOUT, handshake).await.context("it did not authenticate")??;
    let (abort, eviction) = AbortHandle::new_pair();
    let holder = Holder { principal: credentials.authorization.principal(), abort };
    let _permit =
        broker.connections.try_acquire_connection(&holder).context("its token has too many connections")?;
    drop(slot);

    let caller = Arc::new(Caller { broker, credentials, holder });
    let ((input, output), (begun, due)) = (tokio::io::split(socket), mpsc::channel(MAX_UNANSWERED));
    let (arrived, waiting) = mpsc::channel(MAX_WAITING);
    let in_flight = InFlight::default();
    let work = async {
        // A producer with `acks=0` may hang up as soon as it has sent. So what has arrived is still carried out.
        let receiving = receive(&caller, &in_flight, input, arrived).map(Ok);
        let stages = try_join3(
            receiving,
            begin_requests(&caller, Fetcher::new(readers), waiting, begun),
            send_answers(&in_flight, output, due),
        );
        tokio::select! {
            biased;
            ended = stages => ended.and_then(|(why_it_stopped, (), ())| why_it_stopped),
            ended = await_revocation(&caller) => ended,
        }
    };
    Abortable::new(work, eviction).await.context("another token needed its share")?
}

async fn authenticate(
    host: &dyn Host,
    socket: &mut (impl AsyncRead + AsyncWrite + Unpin),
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
            ApiKey::ApiVersions => send(socket, &api::list_versions(&request)?).await?,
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
    in_flight: &InFlight,
    mut input: impl AsyncRead + Unpin,
    arrived: mpsc::Sender<(Arrival, Permit)>,
) -> Result<()> {
    loop {
        let place = arrived.reserve().await?;
        let prefix = timeout(IDLE_TIMEOUT, Prefix::read(&mut input)).await.context("it was idle")??;
        prefix.check_size(api::max_request_bytes(prefix.key))?;
        let permit = caller.broker.request_bytes.acquire(&caller.holder, prefix.bytes).await;
        let request =
            timeout(TRANSFER_TIMEOUT, prefix.read_rest(&mut input)).await.context("a request stalled")??;
        in_flight.record_request();
        place.send((api::arrive(caller, request, in_flight.is_at_limit()).await?, permit));
    }
}

async fn begin_requests(
    caller: &Arc<Caller>,
    mut fetcher: Fetcher,
    mut waiting: mpsc::Receiver<(Arrival, Permit)>,
    begun: mpsc::Sender<(Answer, Permit)>,
) -> Result<()> {
    loop {
        let place = begun.reserve().await?;
        match timeout(IDLE_CURSORS_INTERVAL, waiting.recv()).await {
            Ok(Some((arrival, permit))) => {
                if matches!(arrival, Arrival::Other(_)) {
                    drop(begun.reserve_many(MAX_UNANSWERED - 1 - MAX_UNANSWERED_BEFORE_OTHERS).await?);
                }
                place.send((api::begin(caller, &mut fetcher, arrival).await?, permit))
            }
            Ok(None) => return Ok(()),
            Err(_) => {}
        }
        fetcher.close_idle();
    }
}

/// A group commit finishes many answers at once, and they go in one write.
async fn send_answers(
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
        in_flight.record_answer();
        in_time(output.write_all(&frame?)).await?;
    }
}

async fn send(output: &mut (impl AsyncWrite + Unpin), frame: &[u8]) -> Result<()> {
    in_time(output.write_all(frame)).await?;
    in_time(output.flush()).await
}

async fn in_time(write: impl Future<Output = io::Result<()>>) -> Result<()> {
    Ok(timeout(TRANSFER_TIMEOUT, write).await.context("it did not take an answer")??)
}

async fn await_revocation(caller: &Caller) -> Result<()> {
    while caller.broker.host.is_valid(&caller.credentials.authorization.fingerprint) {
        sleep(REVOCATION_INTERVAL).await;
    }
    bail!("its token was revoked")
}
