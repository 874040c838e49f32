//! The sending end of a link: a queue, and the connection that takes from it.
//!
//! A message is given to the connection only when that is ready to write it, so a backlog outlives a
//! connection that is lost.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::{Rc, Weak};

use sennit_protocol::{Channel, Input, LinkEvent, NODE_CREDIT_BYTES, PeerMessage};
use sennit_transport::connection::Connection;
use sennit_transport::outbox::{Frame, Outbox, size};
use sennit_wire::{NodeId, PATH_TEST_BYTES};
use tokio::sync::Notify;
use tokio::time::Instant;

use super::LinkProbe;
use super::frame::{Compressor, PeerFrame};
use crate::net::worker::Worker;
use crate::shared::io_threads::LinkHeader;
use crate::timeouts::{LINK_IDLE_TIMEOUT, QUEUED_MESSAGE_TIMEOUT, QUIET_LINK_DELAY};

/// A link whose queue grows beyond this is reset. The protocol sends again what matters.
const QUEUE_BYTES: usize = 128 << 20;

/// A connection is given no more while it has this much still to write.
const MAX_UNWRITTEN_BYTES: usize = 256 << 10;

pub struct Link {
    pub worker: Rc<Worker>,
    pub to: NodeId,
    pub channel: Channel,
    /// Tells the dialler to look again.
    pub dial_wanted: Notify,
    state: RefCell<LinkState>,
}

struct LinkState {
    queue: VecDeque<(Instant, Frame)>,
    queued_bytes: usize,
    active: Option<Rc<LinkConnection>>,
    openings: u64,
    wanted_until: Instant,
    /// Only bulk to another region has one.
    compressor: Option<Compressor>,
}

/// A connection that has been chosen to carry messages.
#[derive(Default)]
pub struct LinkConnection {
    pub outbox: Outbox,
    /// Once it has been greeted. Its task owns it.
    pub socket: RefCell<Weak<Connection>>,
    /// What the callee's last ack said.
    pub received_bytes: Cell<u64>,
    given_bytes: Cell<u64>,
    /// It has nothing outstanding and is sent no probes, so it cannot tell for itself that it is cut.
    pub is_quiet: Cell<bool>,
    /// Notified when it stops being quiet.
    given: Notify,
    connection_state: Cell<ConnectionState>,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum ConnectionState {
    /// Its greeting has yet to come.
    #[default]
    Early,
    Greeted,
    /// It has stalled, so it is given nothing until it moves again or another takes its place.
    Stalled,
}

impl LinkConnection {
    /// The caller must [flush](Self::flush).
    fn push(&self, frame: Frame) {
        if self.is_quiet.take() {
            self.given.notify_waiters();
        }
        self.given_bytes.set(self.given_bytes.get() + size(&frame) as u64);
        self.outbox.push_quietly(frame);
    }

    /// Writes at once if it can. Waking the connection's task would have it poll every socket for acks.
    fn flush(&self) {
        match self.socket.borrow().upgrade() {
            Some(connection) => self.outbox.flush(&connection),
            None => self.outbox.wake_writer(),
        }
    }

    fn is_ready(&self) -> bool {
        self.connection_state.get() != ConnectionState::Stalled && self.outbox.bytes() < MAX_UNWRITTEN_BYTES
    }

    pub async fn await_backlog(&self) {
        if self.is_quiet.get() {
            self.given.notified().await;
        }
    }

    pub fn backlog_bytes(&self) -> u64 {
        self.given_bytes.get().saturating_sub(self.received_bytes.get())
    }
}

impl Link {
    pub fn new(worker: Rc<Worker>, to: NodeId, channel: Channel) -> Self {
        let now = Instant::now();
        let state = RefCell::new(LinkState {
            queue: VecDeque::new(),
            queued_bytes: 0,
            active: None,
            openings: 0,
            wanted_until: now,
            compressor: None,
        });
        Self { worker, to, channel, dial_wanted: Notify::new(), state }
    }

    /// Has it dialled now, even if it has had nothing to send.
    pub fn dial_now(&self) {
        self.state.borrow_mut().wanted_until = Instant::now() + LINK_IDLE_TIMEOUT;
        self.dial_wanted.notify_one();
    }

    /// The caller must [dispatch](Self::dispatch).
    pub fn enqueue(&self, messages: impl IntoIterator<Item = PeerMessage>) {
        let (mut state, now) = (self.state.borrow_mut(), Instant::now());
        if std::mem::replace(&mut state.wanted_until, now + LINK_IDLE_TIMEOUT) <= now {
            self.dial_wanted.notify_one();
        }
        // A catch-up may have been granted that much more, and what is dropped of it must cross again.
        let credit_bytes = if state.compressor.is_some() { NODE_CREDIT_BYTES as usize } else { 0 };
        if state.queued_bytes >= QUEUE_BYTES + credit_bytes {
            self.worker.shared.metrics.dropped.inc_by(state.queue.len() as u64);
            state.reset();
            self.dial_wanted.notify_one();
        }
        let frame = self.worker.frames(messages.into_iter().map(|message| match &mut state.compressor {
            Some(compressor) => compressor.compress(message),
            None => PeerFrame::Plain(message),
        }));
        state.queued_bytes += size(&frame);
        state.queue.push_back((now, frame));
    }

    /// Gives the connection as many queued messages as it is ready for.
    pub fn dispatch(&self) {
        let mut state = self.state.borrow_mut();
        let Some(active) = state.active.clone() else { return };
        while !state.queue.is_empty() && active.is_ready() {
            active.push(state.pop());
            if state.queue.is_empty() || !active.is_ready() {
                active.flush();
            }
        }
    }

    pub fn record_other_region(&self) {
        if self.channel == Channel::Bulk {
            self.state.borrow_mut().compressor.get_or_insert_default();
        }
    }

    pub fn queued_bytes(&self) -> usize {
        self.state.borrow().queued_bytes
    }

    pub fn is_up(&self) -> bool {
        self.state.borrow().connection_state() == Some(ConnectionState::Greeted)
    }

    pub fn is_stalled(&self) -> bool {
        self.state.borrow().connection_state() == Some(ConnectionState::Stalled)
    }

    pub fn needs_connection(&self) -> bool {
        !self.is_up() && self.is_wanted()
    }

    pub fn is_wanted(&self) -> bool {
        self.state.borrow().wanted_until > Instant::now()
    }

    pub fn drop_stale_messages(&self) {
        let mut state = self.state.borrow_mut();
        while state.active.is_none()
            && state.queue.front().is_some_and(|(at, _)| at.elapsed() > QUEUED_MESSAGE_TIMEOUT)
        {
            state.pop();
            self.worker.shared.metrics.dropped.inc();
        }
    }

    /// Chooses a connection before its greeting has come, if the link has no other.
    pub fn adopt_early(&self) -> Option<Rc<LinkConnection>> {
        let has_none = self.state.borrow().active.is_none();
        has_none.then(|| self.add_active())
    }

    /// Chooses a connection whose greeting has come, unless the link has one.
    pub fn adopt(&self, early: Option<Rc<LinkConnection>>) -> Option<Rc<LinkConnection>> {
        let active = match early {
            Some(active) => active.outbox.is_open().then_some(active)?,
            None if self.is_up() => return None,
            None => {
                self.state.borrow_mut().close_overtaken();
                self.add_active()
            }
        };
        active.connection_state.set(ConnectionState::Greeted);
        Some(active)
    }

    /// Has the link dialled as if this connection were lost, but keeps it in case it is only slow.
    pub fn mark_stalled(&self, active: &LinkConnection) {
        if active.connection_state.replace(ConnectionState::Stalled) == ConnectionState::Greeted {
            self.dial_wanted.notify_one();
        }
    }

    /// Whether it is for bulk, and has lately had nothing to send.
    pub fn may_be_quiet(&self) -> bool {
        let wanted_until = self.state.borrow().wanted_until;
        self.channel == Channel::Bulk && wanted_until + QUIET_LINK_DELAY <= Instant::now() + LINK_IDLE_TIMEOUT
    }

    /// Treats a quiet connection as stalled, until it answers a probe.
    pub fn suspect(&self) {
        let active = self.state.borrow().active.clone();
        if let Some(active) = active.filter(|active| self.is_up() && active.is_quiet.get()) {
            self.probe(&active);
            self.mark_stalled(&active);
        }
    }

    pub fn mark_moving(&self, active: &LinkConnection) {
        if active.connection_state.replace(ConnectionState::Greeted) == ConnectionState::Stalled {
            self.dispatch();
        }
    }

    pub fn close_stalled(&self) {
        let mut state = self.state.borrow_mut();
        if state.connection_state() == Some(ConnectionState::Stalled) {
            state.close_overtaken();
        }
    }

    /// Gives an idle connection something to deliver. Otherwise a cut in only this direction
    /// would go unnoticed until the connection was next needed.
    pub fn probe(&self, active: &LinkConnection) {
        active.push(self.worker.frame(&LinkProbe));
        active.outbox.wake_writer();
    }

    pub fn remove(&self, lost: &Rc<LinkConnection>) {
        self.state.borrow_mut().active.take_if(|active| Rc::ptr_eq(active, lost));
    }

    fn add_active(&self) -> Rc<LinkConnection> {
        self.drop_stale_messages();
        let active = Rc::new(LinkConnection { outbox: Outbox::lending(), ..Default::default() });
        let mut state = self.state.borrow_mut();
        state.openings += 1;
        self.worker.shared.inbox.send(Input::Link(self.to, LinkEvent::Reset(self.channel)));
        let opening =
            LinkHeader { channel: self.channel, boot_id: self.worker.shared.boot_id, serial: state.openings };
        active.outbox.push(self.worker.frame(&opening));
        if state.openings > 1 {
            self.test_path(&active);
        }
        state.active = Some(active.clone());
        drop(state);
        self.dispatch();
        active
    }

    /// Fills the header's packet with probes. If the last connection stalled because the link drops large packets, this
    /// one then gets no ack, and the link counts as cut.
    fn test_path(&self, active: &LinkConnection) {
        let shared = &self.worker.shared;
        if shared.directory.find(self.to).is_some_and(|(origin, _)| origin == shared.origin) {
            let probe = self.worker.frame(&LinkProbe).concat();
            active.push(Frame::from_iter([probe.repeat(PATH_TEST_BYTES.div_ceil(probe.len())).into()]));
        }
    }
}

impl LinkState {
    fn connection_state(&self) -> Option<ConnectionState> {
        self.active.as_ref().map(|active| active.connection_state.get())
    }

    fn reset(&mut self) {
        (self.queue, self.queued_bytes) = Default::default();
        if let Some(active) = self.active.take() {
            active.outbox.close("its queue was full");
        }
    }

    fn close_overtaken(&mut self) {
        if let Some(overtaken) = self.active.take() {
            overtaken.outbox.close("a later connection was quicker");
        }
    }

    fn pop(&mut self) -> Frame {
        let (_, frame) = self.queue.pop_front().expect("the caller has seen a message");
        self.queued_bytes -= size(&frame);
        frame
    }
}
