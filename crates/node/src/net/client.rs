//! Clients' connections: reads requests, writes responses, and bounds the memory of both.
//!
//! With thousands of connections, each brings one small request at a time. So a thread gives the engine all the
//! requests that it has read as one batch, and writes a round's responses without waking the connections' tasks.

mod moves;
mod throttle;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::future::{Pending, pending, poll_fn};
use std::rc::Rc;
use std::task::Poll;

use bytes::Bytes;
use futures::future::Abortable;
use rustc_hash::FxHashMap;
use sennit_gateway::{Authorization, Holder, Permit};
use sennit_protocol::{ConnectionId, Input, PART_BYTES};
use sennit_transport::StripedStream;
use sennit_transport::connection::{Connection, ConnectionError};
use sennit_transport::outbox::{Frame, Outbox, size};
use sennit_transport::receiver::FrameReceiver;
use sennit_wire::{
    Fragment, LARGEST_ENTRY_BYTES, Layout, MAX_BATCH_BYTES, Malformed, Principal, Request, Response, Shares,
    TOPICS_PER_PAGE, WRITER_WINDOW, Wire,
};
use smallvec::SmallVec;
use tokio::task::{spawn_local, yield_now};
use tokio::time::{Instant, timeout};
use tracing::{debug, warn};

use self::moves::Balancer;
pub use self::throttle::MAX_THROTTLED_BYTES;
use self::throttle::Throttle;
use super::balance::work_of;
use super::coalescing;
use super::heavy_reader::PageLoad;
use super::worker::Worker;
use crate::metrics::{GaugeShare, LatencySamples};
use crate::security::authorization::Permissions;
use crate::shared::inbox::ByteLimit;
use crate::shared::invitations::Invitee;
use crate::shared::io_threads::{AcceptedClient, ThreadId};
use crate::timeouts::{CLIENT_STUCK_TIMEOUT, CLIENT_UNHEARD_DELAY};

/// Room in a frame for all that surrounds the entries.
const FRAME_SLACK_BYTES: usize = 64 << 10;

/// Room for a lane's signed commits. A request can bring its client's, its session's and that of its guards' bookmark.
const SIGNED_COMMIT_BYTES: usize = 3 * sennit_wire::SignedCommit::MAX_BYTES;

/// The most that one client may have waiting for the engine.
const WAITING_BYTES: u32 = 1 << 20;

/// A client acquires permits for the inbox once it has sent this much, so that a small request does not need its own.
const CREDIT_BYTES: usize = 8 << 10;

/// What a request is charged on top of its size, for the memory that it takes once decoded.
const REQUEST_BYTES: usize = size_of::<Input>();

/// What a request for a report is charged instead. It is a few bytes long, and as much work for the
/// engine as this many bytes of appends.
const REPORT_BYTES: usize = 64 << 10;

/// What a read is charged on top, for the work of taking it on. The server bounds the work of its pages.
const READ_BYTES: usize = 2 << 10;

/// What each topic of a list takes in the answer, at most.
const TOPIC_LISTING_BYTES: usize = 640 + sennit_wire::MAX_CONFIGS_BYTES;

/// The most that all clients together may have in large requests that have only partly arrived.
pub const MAX_PARTIAL_REQUEST_BYTES: usize = 256 << 20;

/// A request no longer than this is received without a permit.
const SMALL_REQUEST_BYTES: usize = 8 << 10;

/// How much is read from one client before the others get a turn, and how much when the engine is behind.
const TURN_BYTES: usize = 256 << 10;
const CROWDED_TURN_BYTES: usize = 8 << 10;

/// A client with this much unsent is not listened to until it has taken some.
const UNSENT_BYTES: usize = 16 << 20;

/// Above this much unsent on one thread, the principal with the most loses its slowest connection.
const THREAD_UNSENT_BYTES: usize = 256 << 20;

/// Enough are closed to get down to this, so that the search for them is rare.
const SHED_TO_BYTES: usize = THREAD_UNSENT_BYTES / 8 * 7;

/// The clients of one network thread.
pub struct Clients {
    worker: Rc<Worker>,
    open: RefCell<FxHashMap<ConnectionId, Rc<ClientConnection>>>,
    /// Those whose outboxes were empty until this round.
    answered: RefCell<Vec<Rc<ClientConnection>>>,
    /// What may yet be queued before the unsent bytes must be added up again.
    headroom_bytes: Cell<usize>,
    thread: ThreadId,
    balancer: RefCell<Balancer>,
    /// The responses to clients that are on their way from another thread.
    arriving: RefCell<FxHashMap<ConnectionId, Vec<Response>>>,
}

/// What a connection's task keeps to itself.
struct Reception {
    receiver: FrameReceiver,
    /// For a large request that has only partly arrived.
    partial: Option<Permit>,
    reported_parts: usize,
}

/// What a connection holds of the node's pool.
struct Place {
    eviction: Abortable<Pending<()>>,
    _permit: Permit,
}

/// All that goes with a client to the thread that is to serve it.
struct Session {
    client: ClientConnection,
    reception: Reception,
    place: Place,
}

struct ClientConnection {
    id: ConnectionId,
    version: u32,
    authorization: Authorization,
    holder: Holder,
    connection: Connection,
    outbox: Outbox,
    /// What its socket would not take at once. A client that keeps up never touches the shared gauge.
    unsent_bytes: GaugeShare,
    byte_limit: ByteLimit,
    principal_byte_limit: ByteLimit,
    owed_bytes: Cell<usize>,
    /// Since when the node has been waiting for its next bytes. None while the node holds it back.
    listening_since: Cell<Option<Instant>>,
    latency_samples: RefCell<LatencySamples>,
    /// It counts only on the thread that carries replication.
    page_load: Cell<PageLoad>,
    /// What it has cost its thread since that last weighed its clients.
    work: Cell<u64>,
    /// The thread that it is to move to.
    destination: Cell<Option<ThreadId>>,
    throttle: Throttle,
}

impl Clients {
    pub fn new(worker: Rc<Worker>, thread: ThreadId) -> Rc<Self> {
        Rc::new(Self {
            worker,
            open: RefCell::default(),
            answered: RefCell::default(),
            headroom_bytes: Cell::new(THREAD_UNSENT_BYTES),
            thread,
            balancer: RefCell::new(Balancer::new()),
            arriving: RefCell::default(),
        })
    }

    pub fn serve(self: &Rc<Self>, id: ConnectionId, accepted: AcceptedClient) {
        let AcceptedClient { mut socket, version, authorization, holder, eviction, permit } = accepted;
        // The token may have been revoked since the acceptor saw it.
        if !self.worker.shared.tokens.is_valid(&authorization.fingerprint) || socket.move_here().is_err() {
            return;
        }
        let client = ClientConnection {
            id,
            version,
            authorization,
            connection: Connection::new(StripedStream::new(socket)),
            outbox: Outbox::default(),
            unsent_bytes: GaugeShare::of(&self.worker.shared.metrics.client_unsent_bytes),
            byte_limit: ByteLimit::new(WAITING_BYTES),
            principal_byte_limit: self.worker.shared.inbox.limit_of(holder.principal),
            holder,
            owed_bytes: Cell::new(0),
            listening_since: Cell::new(None),
            latency_samples: RefCell::default(),
            page_load: Cell::default(),
            work: Cell::new(0),
            destination: Cell::new(None),
            throttle: Throttle::new(),
        };
        let receiver = FrameReceiver::new(max_request_bytes(self.worker.shared.cluster.get().layout()));
        let reception = Reception { receiver, partial: None, reported_parts: 0 };
        let place = Place { eviction: Abortable::new(pending(), eviction), _permit: permit };
        self.worker.shared.metrics.clients.inc();
        self.announce(Input::Connected(id));
        self.start(Session { client, reception, place });
    }

    fn start(self: &Rc<Self>, Session { client, reception, place }: Session) {
        let (clients, client) = (self.clone(), Rc::new(client));
        self.open.borrow_mut().insert(client.id, client.clone());
        spawn_local(async move { clients.run(client, reception, place).await });
    }

    pub fn respond(&self, to: ConnectionId, mut responses: Vec<Response>) {
        let open = self.open.borrow();
        let Some(client) = open.get(&to) else {
            self.arriving.borrow_mut().entry(to).and_modify(|held| held.append(&mut responses));
            return;
        };
        let is_behind = client.outbox.bytes() > 0;
        if !is_behind {
            self.answered.borrow_mut().push(client.clone());
        }
        // The client would take these responses to show that the link works.
        if client.listening_since.get().is_some_and(|since| since.elapsed() >= CLIENT_UNHEARD_DELAY) {
            client.listening_since.set(Some(Instant::now()));
            responses.push(Response::Unheard);
        }
        let mut pages = Vec::new();
        let answers = responses.into_iter().filter_map(|mut response| {
            client.latency_samples.borrow_mut().stop(&response, &self.worker.shared.metrics);
            if let Response::Report { report, .. } = &mut response {
                self.worker.shared.complete(report);
            }
            if let Some(flow) = response.bulk_flow() {
                pages.push((flow, response));
                return None;
            }
            Some(response)
        });
        self.queue(client, self.worker.frames_at(client.version, answers), Outbox::push_quietly);
        let mut page_bytes = 0;
        for (flow, mut page) in pages {
            if let Response::Update(update) = &mut page
                && (is_behind || client.throttle.has_pages())
            {
                update.fragments_mut().for_each(Fragment::unpin);
            }
            let parts = page.take_parts().into_iter().chain([page]);
            let mut parts: SmallVec<[_; 1]> =
                parts.map(|it| self.worker.frames_at(client.version, [it])).collect();
            page_bytes += parts.iter().map(size).sum::<usize>();
            self.admit_page(client, flow, &mut parts);
        }
        client.work.update(|work| work + work_of(page_bytes));
        if self.thread == ThreadId::DATA && client.destination.get().is_none() {
            client.page_load.update(|load| load.after_round(page_bytes));
            if client.page_load.get().is_heavy()
                && let Some(other) = self.worker.shared.io_threads.least_busy_besides(self.thread)
            {
                client.move_to(other);
            }
        }
    }

    /// Sends a round's responses.
    pub fn flush(&self) {
        self.answered.borrow_mut().drain(..).for_each(|client| client.outbox.flush(&client.connection));
    }

    pub fn check_authorizations(&self) {
        self.open.borrow().values().for_each(|client| self.check_authorization(client));
    }

    fn check_authorization(&self, client: &ClientConnection) {
        if !self.worker.shared.tokens.is_valid(&client.authorization.fingerprint) {
            client.outbox.close("its token was revoked");
        }
    }

    fn queue(&self, client: &ClientConnection, frame: Frame, push: impl FnOnce(&Outbox, Frame)) {
        let before = client.outbox.bytes();
        push(&client.outbox, frame);
        if client.unsent_bytes.get() > 0 {
            client.record_unsent();
        }
        self.use_headroom(client.outbox.bytes() - before);
    }

    fn use_headroom(&self, bytes: usize) {
        let headroom = self.headroom_bytes.get().checked_sub(bytes);
        self.headroom_bytes.set(headroom.unwrap_or_else(|| self.shed_slowest()));
    }

    /// Closes clients until the thread is well within its bound, and returns the room that is left.
    fn shed_slowest(&self) -> usize {
        let open = self.open.borrow();
        let (mut unsent, mut outboxes) = (Shares::default(), BTreeMap::<Principal, Vec<&Outbox>>::new());
        for client in open.values().filter(|client| client.outbox.bytes() > 0) {
            unsent.add(client.holder.principal, client.outbox.bytes());
            outboxes.entry(client.holder.principal).or_default().push(&client.outbox);
        }
        outboxes.values_mut().for_each(|outboxes| outboxes.sort_by_key(|outbox| outbox.bytes()));
        while unsent.total() > SHED_TO_BYTES
            && let Some(principal) = unsent.largest()
            && let Some(slowest) = outboxes.get_mut(&principal).and_then(Vec::pop)
        {
            unsent.remove(principal, slowest.bytes());
            slowest.close("it is too far behind in taking its responses");
        }
        THREAD_UNSENT_BYTES - unsent.total()
    }

    async fn run(&self, client: Rc<ClientConnection>, mut reception: Reception, mut place: Place) {
        let invitee =
            Invitee::Client { fingerprint: client.authorization.fingerprint, holder: client.holder.clone() };
        let receive_until_moved = async {
            let destination = tokio::select! {
                biased;
                destination = self.receive(&client, &mut reception) => destination?,
                Err(malformed) = self.release(&client), if client.authorization.meter.is_counting() => Err(malformed)?,
            };
            Ok(self.prepare_move(client.id, destination).await)
        };
        // Sending comes before listening, which may be waiting for it to make room.
        let ending = tokio::select! {
            biased;
            _ = &mut place.eviction => {
                Err(ConnectionError::Dropped("the node is full, and its token holds the most"))
            }
            Err(failure) = client.send() => Err(failure),
            ending = receive_until_moved => ending,
            Err(failure) = self.worker.shared.invitations.maintain(&client.connection, invitee) => Err(failure),
        };
        self.open.borrow_mut().remove(&client.id);
        let failure = match ending {
            Ok(successor) => {
                let client = Rc::into_inner(client).expect("a round is flushed before any task runs");
                return drop(successor.send(Box::new(Session { client, reception, place })));
            }
            Err(failure) => failure,
        };
        drop(reception);
        match failure {
            ConnectionError::Closed | ConnectionError::Io(_) => {
                debug!(client = client.id.0, %failure, "a client left")
            }
            _ => warn!(client = client.id.0, reason = %failure, "closed a client's connection"),
        }
        self.worker.shared.metrics.clients.dec();
        self.announce(Input::Disconnected(client.id));
        // The connection keeps its slot until it has acquired permits for all that it sent, so reconnecting does not
        // evade the limit.
        self.acquire_owed(&client, 0).await;
    }

    fn announce(&self, input: Input) {
        self.worker.batch.borrow_mut().inputs.push(input);
        self.worker.notify_engine();
    }

    /// Ends without an error once the client is to move, and says where.
    async fn receive(
        &self,
        client: &ClientConnection,
        reception: &mut Reception,
    ) -> Result<ThreadId, ConnectionError> {
        let (shared, Reception { receiver, partial, reported_parts }) = (&self.worker.shared, reception);
        loop {
            let (mut turn_bytes, mut messages) = (0, SmallVec::<[Bytes; 4]>::new());
            let read_bytes = poll_fn(|cx| {
                if client.destination.get().is_some() {
                    return Poll::Ready(Ok(0));
                }
                if client.outbox.bytes() > UNSENT_BYTES {
                    client.listening_since.set(None);
                    return Poll::Pending;
                }
                client.listening_since.set(client.listening_since.get().or_else(|| Some(Instant::now())));
                // What is read in a turn stays in memory until there are permits for it, so turns are short while
                // permits are scarce.
                let is_crowded = shared.inbox.is_crowded() || shared.partial_requests.is_exhausted();
                turn_bytes = if is_crowded { CROWDED_TURN_BYTES } else { TURN_BYTES };
                receiver.poll_receive(cx, &mut *client.connection.socket(), turn_bytes, |message| {
                    messages.push(message);
                    Ok(())
                })
            })
            .await?;
            client.listening_since.set(None);
            client.work.update(|work| work + work_of(read_bytes));
            coalescing::record_size(read_bytes);
            if read_bytes > 0 && client.authorization.meter.is_counting() {
                client.throttle.heard_at.set(Instant::now());
                client.authorization.meter.count_requests(messages.len());
            }
            let has_finished_one = !messages.is_empty();
            for message in messages {
                self.handle_request(client, message).await?;
            }
            let parts = receiver.arrived_bytes() / PART_BYTES;
            if std::mem::replace(reported_parts, parts) < parts {
                self.worker.batch.borrow_mut().inputs.push(Input::RequestPart(client.id));
            }
            self.worker.notify_engine();
            partial.take_if(|_| has_finished_one);
            if partial.is_none() && receiver.unfinished_bytes() > SMALL_REQUEST_BYTES {
                *partial =
                    Some(shared.partial_requests.acquire(&client.holder, receiver.unfinished_bytes()).await);
            }
            if let Some(destination) = client.destination.get() {
                return Ok(destination);
            }
            if read_bytes >= turn_bytes {
                yield_now().await;
            }
        }
    }

    /// Acquires permits for a request, and adds it to the thread's batch. One that the token does not grant is
    /// refused here. The permits come first, or many connections could each have a turn's requests in memory without
    /// any.
    async fn handle_request(&self, client: &ClientConnection, message: Bytes) -> Result<(), Malformed> {
        let shared = &self.worker.shared;
        let request = self.reserve_for(client, message.clone()).await?;
        let layout = shared.cluster.get().layout().of(shared.origin);
        if let Some(refusal) = Permissions(&client.authorization).refusal(&request, layout) {
            shared.metrics.forbidden.inc();
            self.tell(client, refusal);
            return Ok(());
        }
        if !self.admit_request(client, &request, &message) {
            return Ok(());
        }
        let delay = shared.read_pace.delay(client.holder.principal, &request);
        if !delay.is_zero() {
            self.worker.notify_engine();
            tokio::time::sleep(delay).await;
        }
        self.forward(client, request);
        Ok(())
    }

    /// Decodes a request, and waits for its room in the inbox.
    async fn reserve_for(&self, client: &ClientConnection, message: Bytes) -> Result<Request, Malformed> {
        let (request, list_bytes) = Request::from_client(message.clone(), client.version)?;
        client.owed_bytes.set(client.owed_bytes.get() + charge(&request, message.len()) + list_bytes);
        // Every connection may be waiting here, and only their messages' bytes are bounded. So a request with long lists
        // is dropped, and decoded again once it has permits.
        let request = Some(request).filter(|_| list_bytes <= CREDIT_BYTES);
        self.acquire_owed(client, CREDIT_BYTES).await;
        request.map_or_else(|| Request::from_bytes_at(message, client.version), Ok)
    }

    fn forward(&self, client: &ClientConnection, request: Request) {
        client.latency_samples.borrow_mut().start(&request);
        let input = Input::Request {
            from: client.id,
            principal: Permissions(&client.authorization).principal_for(&request),
            request,
        };
        let mut batch = self.worker.batch.borrow_mut();
        batch.began.get_or_insert_with(std::time::Instant::now);
        batch.inputs.push(input);
    }

    /// Waits for permits for all that the client has sent, unless that is no more than `credit_bytes`.
    async fn acquire_owed(&self, client: &ClientConnection, credit_bytes: usize) {
        let owed_bytes = client.owed_bytes.get();
        if owed_bytes > credit_bytes {
            let inbox = &self.worker.shared.inbox;
            let permits = inbox.acquire(&client.byte_limit, &client.principal_byte_limit, owed_bytes).await;
            client.owed_bytes.update(|owed| owed.saturating_sub(owed_bytes));
            let mut batch = self.worker.batch.borrow_mut();
            if batch.is_full() {
                inbox.push_from_clients(&mut batch);
            }
            batch.add_permits(permits);
            self.worker.notify_engine();
        }
    }
}

/// What a request counts for in the inbox. A short one with a long answer counts as its answer, so that the inbox
/// also bounds the memory and the time that a round's answers take. Pages have limits of their own.
fn charge(request: &Request, message_bytes: usize) -> usize {
    let answer_bytes = match *request {
        Request::Report { .. } => return REPORT_BYTES,
        Request::Topics { limit, .. } => limit.min(TOPICS_PER_PAGE) as usize * TOPIC_LISTING_BYTES,
        Request::Read(_) | Request::Cutoffs { .. } | Request::Verify { .. } => READ_BYTES,
        Request::Subscribe(ref request) => READ_BYTES * request.changes.len(),
        Request::Count { ref shards, .. } => {
            READ_BYTES
                + shards.len().min(sennit_wire::MAX_COUNTED_SHARDS) * size_of::<sennit_wire::Counting>()
        }
        Request::Fence { .. } => (WRITER_WINDOW as usize + 2 * sennit_wire::MAX_GAPS) * size_of::<u64>(),
        _ => 0,
    };
    message_bytes + REQUEST_BYTES + answer_bytes
}

impl ClientConnection {
    async fn send(&self) -> Result<Infallible, ConnectionError> {
        loop {
            self.outbox.filled().await;
            self.record_unsent();
            timeout(CLIENT_STUCK_TIMEOUT, self.outbox.write_to(&self.connection)).await??;
            self.record_unsent();
        }
    }

    fn record_unsent(&self) {
        self.unsent_bytes.set(self.outbox.bytes() as i64);
    }
}

/// A client may have sent its entry under a higher limit than this node's. It must get a refusal, and not be cut off.
fn max_request_bytes(layout: Layout) -> usize {
    let largest = MAX_BATCH_BYTES.max(LARGEST_ENTRY_BYTES as usize);
    largest + FRAME_SLACK_BYTES + (usize::from(layout.max_lanes()) + 1) * SIGNED_COMMIT_BYTES
}

#[cfg(test)]
mod tests {
    use sennit_wire::{
        Anchor, Generation, Lane, MAX_TOPIC_NAME_BYTES, Origin, Position, Retain, SignedCommit, Stamp,
        TopicDefinition, TopicId, TopicListing, WriterId, WriterState,
    };

    use super::*;

    /// BUG-350.
    #[test]
    fn a_request_has_room_for_a_full_batch_and_a_signed_commit_of_every_lane() {
        let layout = Layout::new(4094, 4094, 1 << 20);
        let position = Position { generation: Generation(u64::MAX), index: u64::MAX };
        let signed = |lane| SignedCommit { record: Anchor { lane, position }, signature: u64::MAX };
        let seen = Vec::from_iter(layout.all_lanes().map(signed)).repeat(3);
        assert!(MAX_BATCH_BYTES + FRAME_SLACK_BYTES + seen.to_bytes().len() <= max_request_bytes(layout));
    }

    #[test]
    fn a_short_request_is_charged_for_its_longest_answer() {
        let definition =
            TopicDefinition::new(&"n".repeat(MAX_TOPIC_NAME_BYTES), 1, Origin(15), Retain::Forever);
        let listing = TopicListing {
            definition,
            settled_among: 16,
            first_shards: 1,
            key_modulus: 0,
            key_moduli: Default::default(),
            fence: Default::default(),
            recreated_in: Default::default(),
        };
        let topics = vec![listing; TOPICS_PER_PAGE as usize];
        let atomics = (0..WRITER_WINDOW).map(|number| number << 40).collect();
        for (request, answer) in [
            (
                Request::Topics { id: 0, from: TopicId(0), limit: u32::MAX },
                Response::Topics { id: 0, clock: Stamp::MAX, topics },
            ),
            (
                Request::Fence { id: 0, lane: Lane(0), writer: WriterId { key: 0, incarnation: 0 } },
                Response::Fenced {
                    id: 0,
                    writer_state: Box::new(WriterState { atomics, ..Default::default() }),
                },
            ),
        ] {
            assert!(charge(&request, request.to_bytes().len()) >= answer.to_bytes().len(), "{request:?}");
        }
    }
}
