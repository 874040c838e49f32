//! The engine's input queues.
//!
//! Peers and the disk have one queue and clients another, so a flood of requests cannot delay a commit. A task that
//! reads a socket holds permits for the bytes until the engine has handled them. So an engine that falls behind stops
//! the reading, and TCP's flow control slows the senders.
//!
//! An input wakes the engine only if it is [urgent enough](Urgency). The others wait here for its next round.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use sennit_protocol::{Input, QueueSize, Urgency};
use sennit_wire::{Principal, Report};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, oneshot};

use super::io_threads::ClientMove;

/// The most that all clients together may have waiting.
const CLIENT_BYTES: u32 = 16 << 20;

/// The most of that which one round takes, so that peers and the disk are heard between rounds.
const ROUND_BYTES: usize = 2 << 20;

/// An input batch is small enough for a round to stop near its limit.
const BATCH_BYTES: usize = ROUND_BYTES / 8;

/// One round's work.
#[derive(Default)]
pub struct Burst {
    /// Each with the time of its arrival.
    pub clients: Vec<(Instant, InputBatch)>,
    pub others: Vec<Delivery>,
}

/// Work that is not a client's. Dropping it gives its room back.
pub enum Delivery {
    Inputs { inputs: Vec<Input>, _permit: Option<OwnedSemaphorePermit> },
    ReportRequest(oneshot::Sender<Report>),
}

/// The requests that one thread has read in a turn, and their permits.
#[derive(Default)]
pub struct InputBatch {
    pub inputs: Vec<Input>,
    /// When its first request was read. On a busy thread, that is long before the engine is given it.
    pub began: Option<Instant>,
    pub moves: Vec<ClientMove>,
    permits: Vec<OwnedSemaphorePermit>,
    permitted_bytes: usize,
}

/// Permits for some bytes in the inbox, from three limits: the connection's, its principal's, and that of all
/// clients.
pub struct Permits([OwnedSemaphorePermit; 3]);

impl InputBatch {
    pub fn add_permits(&mut self, Permits(permits): Permits) {
        self.permitted_bytes += permits[0].num_permits();
        self.permits.extend(permits);
    }

    pub fn is_full(&self) -> bool {
        self.permitted_bytes >= BATCH_BYTES
    }
}

/// A semaphore that counts bytes. Waiters are served in order.
#[derive(Clone)]
pub struct ByteLimit {
    bytes: u32,
    free: Arc<Semaphore>,
}

impl ByteLimit {
    pub fn new(bytes: u32) -> Self {
        Self { bytes, free: Arc::new(Semaphore::new(bytes as usize)) }
    }

    /// Anything larger than the whole byte limit takes all of it.
    pub async fn take(&self, bytes: usize) -> OwnedSemaphorePermit {
        let bytes = bytes.min(self.bytes as usize) as u32;
        self.free.clone().acquire_many_owned(bytes).await.expect("an allowance is never closed")
    }
}

pub struct Inbox {
    queues: Mutex<Queues>,
    clients: ByteLimit,
    principals: Mutex<BTreeMap<Principal, ByteLimit>>,
    engine: Notify,
}

struct Queues {
    others: Vec<Delivery>,
    clients: VecDeque<(Instant, InputBatch)>,
    /// Of all that is waiting.
    most_urgent: Option<Urgency>,
    wakes_for: Urgency,
}

impl Queues {
    fn add_urgency(&mut self, urgency: Option<Urgency>) {
        self.most_urgent = self.most_urgent.max(urgency);
    }

    fn needs_round(&self) -> bool {
        self.most_urgent >= Some(self.wakes_for)
    }
}

impl Default for Inbox {
    fn default() -> Self {
        Self {
            queues: Mutex::new(Queues {
                others: Vec::new(),
                clients: VecDeque::new(),
                most_urgent: None,
                wakes_for: Urgency::Background,
            }),
            clients: ByteLimit::new(CLIENT_BYTES),
            principals: Mutex::default(),
            engine: Notify::new(),
        }
    }
}

impl Inbox {
    /// Delivers one urgent input at once.
    pub fn send(&self, input: Input) {
        self.push(Delivery::Inputs { inputs: vec![input], _permit: None });
        self.wake_engine();
    }

    /// Returns nothing if the engine has ended.
    pub async fn ask_for_report(&self) -> Option<Report> {
        let (request, answer) = oneshot::channel();
        self.push(Delivery::ReportRequest(request));
        self.wake_engine();
        answer.await.ok()
    }

    /// The caller must see to it that the engine is woken.
    pub fn push_from_peer(&self, inputs: Vec<Input>, permit: OwnedSemaphorePermit) {
        self.push(Delivery::Inputs { inputs, _permit: Some(permit) });
    }

    /// The limit that a principal's connections share. It is as large as the inbox, so a principal that is alone
    /// loses nothing. Its excess waits here, and so not in front of other principals in the shared limit's queue.
    pub fn limit_of(&self, principal: Principal) -> ByteLimit {
        self.principals.lock().entry(principal).or_insert_with(|| ByteLimit::new(CLIENT_BYTES)).clone()
    }

    /// Waits until there is room for so many bytes of the client whose byte limit is `own`.
    pub async fn acquire(&self, own: &ByteLimit, principal: &ByteLimit, bytes: usize) -> Permits {
        let own = own.take(bytes).await;
        let principal = principal.take(own.num_permits()).await;
        let shared = self.clients.take(own.num_permits()).await;
        Permits([own, principal, shared])
    }

    /// Empties the input batch. The caller must see to it that the engine is woken.
    pub fn push_from_clients(&self, batch: &mut InputBatch) {
        if !batch.inputs.is_empty() || !batch.moves.is_empty() || batch.permitted_bytes > 0 {
            let next = InputBatch { inputs: Vec::with_capacity(batch.inputs.len()), ..InputBatch::default() };
            // A full batch holds so much room that its clients would soon have to wait. One that is moving already does.
            let urgency = if batch.is_full() || !batch.moves.is_empty() {
                Some(Urgency::Urgent)
            } else {
                most_urgent(&batch.inputs)
            };
            let mut queues = self.queues.lock();
            queues.add_urgency(urgency.or(Some(Urgency::Background)));
            queues.clients.push_back((Instant::now(), std::mem::replace(batch, next)));
        }
    }

    /// Whether clients are waiting for room, or soon will be.
    pub fn is_crowded(&self) -> bool {
        self.clients.free.available_permits() < CLIENT_BYTES as usize / 4
    }

    /// What is left for later rounds. Peers' deliveries are all taken in each.
    pub fn queue(&self) -> QueueSize {
        QueueSize::bytes("requests", (CLIENT_BYTES as usize - self.clients.free.available_permits()) as u64)
    }

    /// Whether the server is holding appends for its next interval.
    pub fn is_batching(&self) -> bool {
        self.queues.lock().wakes_for > Urgency::Append
    }

    /// Wakes the engine, unless all that has been pushed can wait for its next round.
    pub fn wake_engine(&self) {
        if self.needs_round() {
            self.engine.notify_one();
        }
    }

    /// Waits for an input that is at least so urgent. The thread's sockets get their turn first, even if one is waiting.
    pub async fn ready(&self, wakes_for: Urgency) {
        self.queues.lock().wakes_for = wakes_for;
        if self.needs_round() {
            tokio::task::yield_now().await;
        }
        while !self.needs_round() {
            self.engine.notified().await;
        }
    }

    /// Fills an empty `burst` with the next round's work.
    pub fn take(&self, burst: &mut Burst) {
        let mut queues = self.queues.lock();
        std::mem::swap(&mut burst.others, &mut queues.others);
        let mut taken_bytes = 0;
        while taken_bytes < ROUND_BYTES
            && let Some((arrived, batch)) = queues.clients.pop_front()
        {
            taken_bytes += batch.permitted_bytes;
            burst.clients.push((arrived, batch));
        }
        queues.most_urgent = (!queues.clients.is_empty()).then_some(Urgency::Urgent);
    }

    /// Returns the end of a burst, for which its round had no time.
    pub fn put_back(&self, rest: impl DoubleEndedIterator<Item = (Instant, InputBatch)>) {
        let mut queues = self.queues.lock();
        for batch in rest.rev() {
            queues.clients.push_front(batch);
            queues.add_urgency(Some(Urgency::Urgent));
        }
    }

    fn needs_round(&self) -> bool {
        self.queues.lock().needs_round()
    }

    fn push(&self, delivery: Delivery) {
        let urgency = match &delivery {
            Delivery::Inputs { inputs, .. } => most_urgent(inputs),
            Delivery::ReportRequest(_) => Some(Urgency::Urgent),
        };
        let mut queues = self.queues.lock();
        queues.add_urgency(urgency);
        queues.others.push(delivery);
    }
}

fn most_urgent(inputs: &[Input]) -> Option<Urgency> {
    inputs.iter().map(Input::urgency).max()
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use sennit_protocol::ConnectionId;

    use super::*;

    #[test]
    fn clients_wait_for_room_and_urgent_inputs_pass_them() {
        let inbox = Inbox::default();
        let push = || {
            let mut batch =
                InputBatch { inputs: vec![Input::Connected(ConnectionId(1))], ..InputBatch::default() };
            batch.add_permits(
                inbox
                    .acquire(&ByteLimit::new(1 << 20), &inbox.limit_of(Principal(0)), 1 << 20)
                    .now_or_never()?,
            );
            inbox.push_from_clients(&mut batch);
            Some(())
        };
        assert_eq!(std::iter::from_fn(push).count(), 16);
        assert!(inbox.is_crowded());
        inbox.send(Input::Leave);

        let mut burst = Burst::default();
        inbox.take(&mut burst);
        assert!(
            matches!(&burst.others[0], Delivery::Inputs { inputs, .. } if matches!(inputs[..], [Input::Leave]))
        );
        assert_eq!(burst.clients.len(), 2);
        burst.clients.clear();
        assert_eq!(std::iter::from_fn(push).count(), 2);
    }

    #[test]
    fn batches_that_are_put_back_keep_their_order() {
        let (inbox, mut burst) = (Inbox::default(), Burst::default());
        let push = |id| {
            let inputs = vec![Input::Connected(ConnectionId(id))];
            inbox.push_from_clients(&mut InputBatch { inputs, ..InputBatch::default() })
        };
        (0..3).for_each(push);
        inbox.take(&mut burst);
        push(3);
        inbox.put_back(burst.clients.drain(..).skip(1));
        inbox.take(&mut burst);
        let ids = burst.clients.iter().map(|(_, batch)| match batch.inputs[..] {
            [Input::Connected(id)] => id.0,
            _ => unreachable!(),
        });
        assert_eq!(Vec::from_iter(ids), [1, 2, 3]);
    }

    #[tokio::test]
    async fn what_can_wait_wakes_the_engine_only_once_it_has_stopped_batching() {
        let inbox = Inbox::default();
        let mut batch = InputBatch::default();
        batch.add_permits(inbox.acquire(&ByteLimit::new(100), &inbox.limit_of(Principal(0)), 100).await);
        inbox.push_from_clients(&mut batch);
        inbox.wake_engine();
        let mut asleep = Box::pin(inbox.ready(Urgency::Urgent));
        for _ in 0..3 {
            assert!(futures::poll!(&mut asleep).is_pending());
        }
        inbox.ready(Urgency::Background).await;
        inbox.send(Input::Leave);
        inbox.ready(Urgency::Urgent).await;
    }
}
