//! The sending end of a link: a queue, and the connection that takes from it.
//!
//! A message is given to the connection only when that is ready to write it, so a backlog outlives a
//! connection that is lost.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use sennit_protocol::{Channel, PeerMessage};
use sennit_wire::NodeId;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::parcel::{Packer, Parcel};
use super::{Opening, Probe};
use crate::net::outbox::{Outbox, size};
use crate::net::worker::{Frame, Worker};

/// Messages beyond this are dropped. The protocol sends again what matters.
const QUEUE_BYTES: usize = 128 << 20;

/// A message that has found no connection in this time is dropped.
const KEEP_FOR: Duration = Duration::from_secs(1);

/// A link is kept up for this long after it was last needed.
const WANTED_FOR: Duration = Duration::from_secs(30);

/// A connection is given no more while it has this much still to write.
const HANDFUL_BYTES: usize = 256 << 10;

pub struct Link {
    pub worker: Rc<Worker>,
    pub to: NodeId,
    pub channel: Channel,
    /// Tells the dialler to look again.
    pub stir: Notify,
    state: RefCell<State>,
}

struct State {
    queue: VecDeque<(Instant, Frame)>,
    queued_bytes: usize,
    carrier: Option<Rc<Carrier>>,
    openings: u64,
    wanted_until: Instant,
    /// Only bulk to another region has one.
    packer: Option<Packer>,
}

/// A connection that has been chosen to carry messages.
#[derive(Default)]
pub struct Carrier {
    pub outbox: Outbox,
    /// What the callee's last pulse said.
    pub received_bytes: Cell<u64>,
    given_bytes: Cell<u64>,
    standing: Cell<Standing>,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Standing {
    /// Its greeting has yet to come.
    #[default]
    Early,
    Greeted,
    /// It has stalled, so it is given nothing until it moves again or another takes its place.
    Doubted,
}

impl Carrier {
    fn give(&self, frame: Frame) {
        self.given_bytes.set(self.given_bytes.get() + size(&frame) as u64);
        self.outbox.push(frame);
    }

    fn is_ready(&self) -> bool {
        self.standing.get() != Standing::Doubted && self.outbox.bytes() < HANDFUL_BYTES
    }

    pub fn backlog_bytes(&self) -> u64 {
        self.given_bytes.get().saturating_sub(self.received_bytes.get())
    }
}

impl Link {
    pub fn new(worker: Rc<Worker>, to: NodeId, channel: Channel) -> Self {
        let now = Instant::now();
        let state = RefCell::new(State {
            queue: VecDeque::new(),
            queued_bytes: 0,
            carrier: None,
            openings: 0,
            wanted_until: now,
            packer: None,
        });
        Self { worker, to, channel, stir: Notify::new(), state }
    }

    /// Has it dialled now, even if it has had nothing to send.
    pub fn rouse(&self) {
        self.state.borrow_mut().wanted_until = Instant::now() + WANTED_FOR;
        self.stir.notify_one();
    }

    pub fn send(&self, message: PeerMessage) {
        let (mut state, now) = (self.state.borrow_mut(), Instant::now());
        if std::mem::replace(&mut state.wanted_until, now + WANTED_FOR) <= now {
            self.stir.notify_one();
        }
        if state.queued_bytes >= QUEUE_BYTES {
            self.worker.host.metrics.dropped.inc();
            return;
        }
        let frame = self.worker.frame(&match &mut state.packer {
            Some(packer) => packer.pack(message),
            None => Parcel::Plain(message),
        });
        state.queued_bytes += size(&frame);
        state.queue.push_back((now, frame));
        drop(state);
        self.deal();
    }

    /// Gives the connection as many queued messages as it is ready for.
    pub fn deal(&self) {
        let mut state = self.state.borrow_mut();
        let Some(carrier) = state.carrier.clone() else { return };
        while !state.queue.is_empty() && carrier.is_ready() {
            carrier.give(state.pop());
        }
    }

    pub fn note_other_region(&self) {
        if self.channel == Channel::Bulk {
            self.state.borrow_mut().packer.get_or_insert_default();
        }
    }

    pub fn is_up(&self) -> bool {
        self.state.borrow().standing() == Some(Standing::Greeted)
    }

    pub fn needs_connection(&self) -> bool {
        !self.is_up() && self.state.borrow().wanted_until > Instant::now()
    }

    pub fn drop_stale_messages(&self) {
        let mut state = self.state.borrow_mut();
        while state.carrier.is_none() && state.queue.front().is_some_and(|(at, _)| at.elapsed() > KEEP_FOR) {
            state.pop();
            self.worker.host.metrics.dropped.inc();
        }
    }

    /// Chooses a connection before its greeting has come, if the link has no other.
    pub fn carry_early(&self) -> Option<Rc<Carrier>> {
        let has_none = self.state.borrow().carrier.is_none();
        has_none.then(|| self.add_carrier())
    }

    /// Chooses a connection whose greeting has come, unless the link has one.
    pub fn carry(&self, early: Option<Rc<Carrier>>) -> Option<Rc<Carrier>> {
        let carrier = match early {
            Some(carrier) => carrier.outbox.is_open().then_some(carrier)?,
            None if self.is_up() => return None,
            None => {
                self.state.borrow_mut().close_overtaken();
                self.add_carrier()
            }
        };
        carrier.standing.set(Standing::Greeted);
        Some(carrier)
    }

    /// Has the link dialled as if this connection were lost, but keeps it in case it is only slow.
    pub fn doubt(&self, carrier: &Carrier) {
        if carrier.standing.replace(Standing::Doubted) == Standing::Greeted {
            self.stir.notify_one();
        }
    }

    pub fn trust(&self, carrier: &Carrier) {
        if carrier.standing.replace(Standing::Greeted) == Standing::Doubted {
            self.deal();
        }
    }

    pub fn close_doubted(&self) {
        let mut state = self.state.borrow_mut();
        if state.standing() == Some(Standing::Doubted) {
            state.close_overtaken();
        }
    }

    /// Gives an idle connection something to deliver. Otherwise a cut in only this direction
    /// would go unnoticed until the connection was next needed.
    pub fn probe(&self, carrier: &Carrier) {
        carrier.give(self.worker.frame(&Probe));
    }

    pub fn lose(&self, lost: &Rc<Carrier>) {
        self.state.borrow_mut().carrier.take_if(|carrier| Rc::ptr_eq(carrier, lost));
    }

    fn add_carrier(&self) -> Rc<Carrier> {
        self.drop_stale_messages();
        let (carrier, mut state) = (Rc::new(Carrier::default()), self.state.borrow_mut());
        state.openings += 1;
        let opening = Opening {
            channel: self.channel,
            thread: self.worker.thread,
            run: self.worker.host.run,
            serial: state.openings,
        };
        carrier.outbox.push(self.worker.frame(&opening));
        state.carrier = Some(carrier.clone());
        drop(state);
        self.deal();
        carrier
    }
}

impl State {
    fn standing(&self) -> Option<Standing> {
        self.carrier.as_ref().map(|carrier| carrier.standing.get())
    }

    fn close_overtaken(&mut self) {
        if let Some(overtaken) = self.carrier.take() {
            overtaken.outbox.close("a later connection was quicker");
        }
    }

    fn pop(&mut self) -> Frame {
        let (_, frame) = self.queue.pop_front().expect("the caller has seen a message");
        self.queued_bytes -= size(&frame);
        frame
    }
}
