//! Holding back a connection's appends and pages while its token is over [a quota](sennit_gateway::Meter).
//!
//! The socket is still read, and all else overtakes what is held. So pings are answered, and nobody suspects a fault.
//! The client's own windows bound what it has here. It is [told](Response::Throttled) what that is, so that it neither
//! repeats it nor times out.
//!
//! It answers each such notice with a ping. An append is released only while those come, since a dead client's
//! appends must end within 2 s (promise 7).

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::convert::Infallible;

use bytes::Bytes;
use sennit_gateway::{Permit, Traffic};
use sennit_transport::outbox::{Frame, Outbox, size};
use sennit_wire::{AppendId, FairQueue, Lane, Malformed, Request, Response};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::{ClientConnection, Clients};
use crate::timeouts::{THROTTLE_DROP_TIMEOUT, THROTTLE_NOTICE_INTERVAL, THROTTLE_PAUSE_TIMEOUT};

/// The most that all connections together may have held.
pub const MAX_THROTTLED_BYTES: usize = 256 << 20;

/// What a held append or page is charged on top of its size.
const ITEM_BYTES: usize = 256;

pub(super) struct Throttle {
    appends: RefCell<VecDeque<HeldAppend>>,
    append_ids: RefCell<BTreeSet<(Lane, AppendId)>>,
    /// The parts of pages, in the order in which a slow link would send them.
    parts: RefCell<FairQueue<HeldPart>>,
    /// How many of those each flow has.
    flows: RefCell<BTreeMap<u64, usize>>,
    changed: Notify,
    pub heard_at: Cell<Instant>,
}

struct HeldAppend {
    id: (Lane, AppendId),
    message: Bytes,
    _permit: Permit,
}

struct HeldPart {
    flow: u64,
    frame: Frame,
    /// A page's last part has it.
    _permit: Option<Permit>,
}

impl Throttle {
    pub fn new() -> Self {
        let (appends, append_ids, parts, flows, changed) = Default::default();
        Self { appends, append_ids, parts, flows, changed, heard_at: Cell::new(Instant::now()) }
    }

    fn has_appends(&self) -> bool {
        !self.appends.borrow().is_empty()
    }

    pub fn has_pages(&self) -> bool {
        !self.flows.borrow().is_empty()
    }

    async fn until(&self, condition: impl Fn(&Self) -> bool) {
        while !condition(self) {
            self.changed.notified().await;
        }
    }

    fn pop_append(&self) -> Option<HeldAppend> {
        self.appends.borrow_mut().pop_front().inspect(|it| _ = self.append_ids.borrow_mut().remove(&it.id))
    }

    fn pop_part(&self) -> Option<HeldPart> {
        let (part, mut flows) = (self.parts.borrow_mut().pop()?, self.flows.borrow_mut());
        let count = flows.get_mut(&part.flow).expect("each part is counted");
        *count -= 1;
        if *count == 0 {
            flows.remove(&part.flow);
        }
        Some(part)
    }

    fn notice(&self) -> Response {
        let mut appends = Vec::from_iter(self.append_ids.borrow().iter().copied());
        appends.dedup_by_key(|(lane, id)| (*lane, id.writer, id.sequence));
        Response::Throttled { appends, flows: self.flows.borrow().keys().copied().collect() }
    }
}

impl Clients {
    /// Counts a request against its token's quota. Returns false if it has been held or dropped instead.
    pub(super) fn admit_request(
        &self,
        client: &ClientConnection,
        request: &Request,
        message: &Bytes,
    ) -> bool {
        let throttle = &client.throttle;
        let id = match request {
            Request::Append(append) => (append.lane, append.id),
            // The engine may have forgotten this read, and would send its held pages again. Each of those brings another renewal.
            Request::Read(read) => return !throttle.flows.borrow().contains_key(&read.id.cursor),
            _ => return true,
        };
        if !throttle.has_appends() && client.authorization.meter.try_admit(Traffic::Appends, message.len()) {
            return true;
        }
        if throttle.append_ids.borrow().contains(&id) {
            return false;
        }
        match self.worker.shared.throttled.try_acquire(&client.holder, message.len() + ITEM_BYTES) {
            Some(_permit) => {
                // A slice would keep the whole of the buffer that it was read into.
                let message = Bytes::copy_from_slice(message);
                throttle.appends.borrow_mut().push_back(HeldAppend { id, message, _permit });
                throttle.append_ids.borrow_mut().insert(id);
                throttle.changed.notify_waiters();
            }
            None => self.tell(client, Response::Retry { lane: id.0 }),
        }
        false
    }

    /// Queues the parts of a page or an update, at once or as the quota allows.
    pub(super) fn admit_page(&self, client: &ClientConnection, flow: u64, parts: &mut [Frame]) {
        let (throttle, bytes) = (&client.throttle, parts.iter().map(size).sum());
        if !throttle.has_pages() && client.authorization.meter.try_admit(Traffic::Reads, bytes) {
            for frame in parts.iter_mut().map(std::mem::take) {
                self.queue(client, frame, |outbox, frame| outbox.push_bulk_quietly(flow, frame));
            }
            return;
        }
        // With no room it is lost, and the client asks again.
        let mut permit = self.worker.shared.throttled.try_acquire(&client.holder, bytes + ITEM_BYTES);
        if permit.is_none() {
            return;
        }
        let count = parts.len();
        *throttle.flows.borrow_mut().entry(flow).or_default() += count;
        for (place, frame) in parts.iter_mut().map(std::mem::take).enumerate() {
            let _permit = permit.take_if(|_| place + 1 == count);
            throttle.parts.borrow_mut().push(flow, size(&frame), HeldPart { flow, frame, _permit });
        }
        throttle.changed.notify_waiters();
    }

    /// Passes on what is held, for as long as the connection is on this thread.
    pub(super) async fn release(&self, client: &ClientConnection) -> Result<Infallible, Malformed> {
        // Most connections never get further, and so pay for none of the rest.
        client.throttle.until(|it| it.has_appends() || it.has_pages()).await;
        Box::pin(async {
            tokio::select! {
                biased;
                failure = self.release_appends(client) => failure,
                never = self.release_pages(client) => Ok(never),
                never = self.send_notices(client) => Ok(never),
            }
        })
        .await
    }

    async fn release_appends(&self, client: &ClientConnection) -> Result<Infallible, Malformed> {
        let throttle = &client.throttle;
        loop {
            throttle.until(Throttle::has_appends).await;
            let guess = throttle.appends.borrow().front().map_or(0, |it| it.message.len());
            let passage = client.authorization.meter.passage(Traffic::Appends, guess).await;
            if throttle.heard_at.get().elapsed() >= THROTTLE_PAUSE_TIMEOUT {
                drop(passage);
                sleep(THROTTLE_NOTICE_INTERVAL).await;
                continue;
            }
            let Some(message) = throttle.appends.borrow().front().map(|it| it.message.clone()) else {
                continue;
            };
            passage.charge(message.len());
            let request = self.reserve_for(client, message).await?;
            // It stays in the queue until now, so that no later append overtakes it, and a move does not lose it.
            let is_it =
                |held: &HeldAppend| matches!(&request, Request::Append(it) if (it.lane, it.id) == held.id);
            if throttle.appends.borrow().front().is_some_and(is_it) {
                throttle.pop_append();
                self.forward(client, request);
                self.worker.notify_engine();
            }
        }
    }

    async fn release_pages(&self, client: &ClientConnection) -> Infallible {
        let mut last_bytes = 0;
        loop {
            client.throttle.until(Throttle::has_pages).await;
            let passage = client.authorization.meter.passage(Traffic::Reads, last_bytes).await;
            let HeldPart { flow, frame, .. } = client.throttle.pop_part().expect("only this takes parts");
            last_bytes = size(&frame);
            passage.charge(last_bytes);
            self.queue(client, frame, |outbox, frame| outbox.push_bulk_quietly(flow, frame));
            client.outbox.wake_writer();
        }
    }

    async fn send_notices(&self, client: &ClientConnection) -> Infallible {
        let throttle = &client.throttle;
        let is_holding = |it: &Throttle| it.has_appends() || it.has_pages();
        loop {
            throttle.until(is_holding).await;
            sleep(THROTTLE_NOTICE_INTERVAL).await;
            if throttle.heard_at.get().elapsed() >= THROTTLE_DROP_TIMEOUT {
                let lanes =
                    BTreeSet::from_iter(std::iter::from_fn(|| throttle.pop_append()).map(|it| it.id.0));
                lanes.into_iter().for_each(|lane| self.tell(client, Response::Retry { lane }));
            } else if is_holding(throttle) {
                self.tell(client, throttle.notice());
            }
        }
    }

    pub(super) fn tell(&self, client: &ClientConnection, response: Response) {
        self.queue(client, self.worker.frames_at(client.version, [response]), Outbox::push);
    }
}
