//! What waits for the engine.
//!
//! Peers and the disk have one queue and clients another, so a flood of requests cannot delay a
//! commit. Whoever reads a socket holds a permit for each byte until the engine has seen it, so an
//! engine that falls behind stops the reading, and TCP tells the senders.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use sennit_protocol::Input;
use sennit_wire::Report;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, oneshot};

/// The most that all clients together may have waiting.
const CLIENT_BYTES: u32 = 16 << 20;

/// The most of that which one round takes, so that peers and the disk are heard between rounds.
const ROUND_BYTES: usize = 2 << 20;

pub enum Delivery {
    Inputs { inputs: Vec<Input>, _permit: Option<OwnedSemaphorePermit> },
    Question(oneshot::Sender<Report>),
}

/// A limit on bytes waiting. Those who wait for room are served in turn.
pub struct Allowance {
    bytes: u32,
    free: Arc<Semaphore>,
}

impl Allowance {
    pub fn new(bytes: u32) -> Self {
        Self { bytes, free: Arc::new(Semaphore::new(bytes as usize)) }
    }

    /// Anything larger than the whole allowance takes all of it.
    pub async fn take(&self, bytes: usize) -> OwnedSemaphorePermit {
        let bytes = bytes.min(self.bytes as usize) as u32;
        self.free.clone().acquire_many_owned(bytes).await.expect("an allowance is never closed")
    }
}

pub struct Inbox {
    queues: Mutex<Queues>,
    clients: Allowance,
    engine: Notify,
}

#[derive(Default)]
struct Queues {
    urgent: Vec<Delivery>,
    clients: VecDeque<(Delivery, OwnedSemaphorePermit)>,
}

impl Default for Inbox {
    fn default() -> Self {
        Self { queues: Mutex::default(), clients: Allowance::new(CLIENT_BYTES), engine: Notify::new() }
    }
}

impl Inbox {
    /// Delivers one urgent input at once.
    pub fn tell(&self, input: Input) {
        self.push(Delivery::Inputs { inputs: vec![input], _permit: None });
        self.wake_engine();
    }

    /// Returns nothing if the engine has ended.
    pub async fn ask_for_report(&self) -> Option<Report> {
        let (question, answer) = oneshot::channel();
        self.push(Delivery::Question(question));
        self.wake_engine();
        answer.await.ok()
    }

    /// The caller must see to it that the engine is woken.
    pub fn push_from_peer(&self, inputs: Vec<Input>, permit: OwnedSemaphorePermit) {
        self.push(Delivery::Inputs { inputs, _permit: Some(permit) });
    }

    /// Waits for as much of the clients' shared allowance as `permit` holds of the connection's
    /// own. The caller must see to it that the engine is woken.
    pub async fn push_from_client(&self, inputs: Vec<Input>, permit: OwnedSemaphorePermit) {
        let shared = self.clients.take(permit.num_permits()).await;
        let delivery = Delivery::Inputs { inputs, _permit: Some(permit) };
        self.queues.lock().clients.push_back((delivery, shared));
    }

    /// Whether clients are waiting for room, or soon will be.
    pub fn is_crowded(&self) -> bool {
        self.clients.free.available_permits() < CLIENT_BYTES as usize / 4
    }

    /// Costs a system call only if the engine's thread is waiting for its sockets.
    pub fn wake_engine(&self) {
        self.engine.notify_one();
    }

    /// Waits for work. If some is left over, the sockets still get their turn first.
    pub(super) async fn ready(&self) {
        if self.queues.lock().clients.is_empty() {
            self.engine.notified().await
        } else {
            tokio::task::yield_now().await
        }
    }

    /// Fills an empty `burst` with the next round's work.
    pub(super) fn take(&self, burst: &mut Vec<Delivery>) {
        let mut queues = self.queues.lock();
        std::mem::swap(burst, &mut queues.urgent);
        // The permits go back together, and outside the lock, since that may wake other threads.
        let mut taken: Option<OwnedSemaphorePermit> = None;
        while taken.as_ref().is_none_or(|taken| taken.num_permits() < ROUND_BYTES)
            && let Some((delivery, permit)) = queues.clients.pop_front()
        {
            burst.push(delivery);
            match &mut taken {
                Some(taken) => taken.merge(permit),
                None => taken = Some(permit),
            }
        }
        drop(queues);
    }

    fn push(&self, delivery: Delivery) {
        self.queues.lock().urgent.push(delivery);
    }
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
            let permit = Allowance::new(1 << 20).take(1 << 20).now_or_never().unwrap();
            inbox.push_from_client(vec![Input::Connected(ConnectionId(1))], permit).now_or_never()
        };
        assert_eq!(std::iter::from_fn(push).count(), 16);
        assert!(inbox.is_crowded());
        inbox.tell(Input::Leave);

        let mut burst = Vec::new();
        inbox.take(&mut burst);
        assert!(matches!(&burst[0], Delivery::Inputs { inputs, .. } if matches!(inputs[..], [Input::Leave])));
        assert_eq!(burst.len(), 1 + 2);
        assert_eq!(std::iter::from_fn(push).count(), 2);
    }
}
