//! What the tasks of one network thread share. It has a task for each of its connections, and
//! nothing of theirs is shared with another thread, so nothing of theirs is locked.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Instant;

use sennit_transport::outbox::Frame;
use sennit_wire::Wire;
use sennit_wire::frame::Framer;
use tokio::sync::Notify;
use tokio::task::spawn_local;
use tracing::warn;

use super::coalescing;
use crate::shared::Shared;
use crate::shared::inbox::InputBatch;

pub struct Worker {
    pub shared: Arc<Shared>,
    /// The requests read since the engine was last notified.
    pub batch: RefCell<InputBatch>,
    framer: RefCell<Framer>,
    notify: Notify,
}

impl Worker {
    pub fn start(shared: Arc<Shared>) -> Rc<Self> {
        let (batch, framer) = Default::default();
        let worker = Rc::new(Self { shared, batch, framer, notify: Notify::new() });
        spawn_local(worker.clone().forward_batches());
        worker
    }

    pub fn frame(&self, message: &impl Wire) -> Frame {
        let mut framer = self.framer.borrow_mut();
        framer.push(message);
        framer.drain().collect()
    }

    /// Several in a row, so that small ones share a buffer.
    pub fn frames(&self, messages: impl Iterator<Item = impl Wire>) -> Frame {
        let mut framer = self.framer.borrow_mut();
        messages.for_each(|message| _ = framer.push(&message));
        framer.drain().collect()
    }

    /// The same for a client, at its connection's version.
    pub fn frames_at(&self, version: u32, messages: impl IntoIterator<Item = impl Wire>) -> Frame {
        let mut framer = self.framer.borrow_mut();
        for message in messages {
            if let Err(too_new) = framer.push_at(version, &message) {
                warn!(%too_new, "dropped an answer that a client could not read");
            }
        }
        framer.drain().collect()
    }

    /// Has the batch passed to the engine, once the other connections that are ready have been read.
    pub fn notify_engine(&self) {
        self.notify.notify_one();
    }

    async fn forward_batches(self: Rc<Self>) {
        loop {
            self.notify.notified().await;
            self.shared.inbox.push_from_clients(&mut self.batch.borrow_mut());
            self.shared.inbox.wake_engine();
            if self.shared.inbox.is_batching() {
                coalescing::record_read(Instant::now());
            }
        }
    }
}
