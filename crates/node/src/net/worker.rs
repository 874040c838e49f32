//! What the tasks of one network thread share. It has a task for each of its connections, and
//! nothing of theirs is shared with another thread, so nothing of theirs is locked.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use sennit_wire::frame::Framer;
use sennit_wire::{TooNew, Wire};
use tokio::sync::Notify;
use tokio::task::spawn_local;

use crate::shared::Shared;
use crate::shared::inbox::InputBatch;
use crate::transport::outbox::Frame;

pub struct Worker {
    pub shared: Arc<Shared>,
    pub thread: u8,
    /// The requests read since the engine was last notified.
    pub batch: RefCell<InputBatch>,
    framer: RefCell<Framer>,
    notify: Notify,
}

impl Worker {
    pub fn start(shared: Arc<Shared>, thread: u8) -> Rc<Self> {
        let (batch, framer) = Default::default();
        let worker = Rc::new(Self { shared, thread, batch, framer, notify: Notify::new() });
        spawn_local(worker.clone().forward_batches());
        worker
    }

    pub fn frame(&self, message: &impl Wire) -> Frame {
        let mut framer = self.framer.borrow_mut();
        framer.push(message);
        framer.drain().collect()
    }

    /// The same for a client, at its connection's version.
    pub fn frame_at(&self, version: u32, message: &impl Wire) -> Result<Frame, TooNew> {
        let mut framer = self.framer.borrow_mut();
        framer.push_at(version, message)?;
        Ok(framer.drain().collect())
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
        }
    }
}
