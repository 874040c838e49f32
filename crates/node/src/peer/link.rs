//! The sending end of a link: one queue, and the connections that take from it.
//!
//! A link has one connection, except for bulk to another region. There one connection is held to
//! about 16 MB/s by its window, so a busy link widens. A message is given to a connection only when
//! that is ready to write it, so a backlog spreads over connections that open after it was queued.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use sennit_protocol::{Channel, PeerMessage};
use sennit_wire::NodeId;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::parcel::{Packer, Parcel};
use super::{Opening, PULSE_BYTES, Probe};
use crate::net::outbox::Outbox;
use crate::net::worker::{Frame, Worker};

/// The connections of a widened link.
const WIDE: usize = 8;

/// Messages beyond this are dropped. The protocol sends again what matters.
const QUEUE_BYTES: usize = 128 << 20;

/// A message that has found no connection in this time is dropped.
const KEEP_FOR: Duration = Duration::from_secs(1);

/// A link is kept up, and kept wide, for this long after it was last needed.
const WANTED_FOR: Duration = Duration::from_secs(30);

/// A connection is given no more while it has this much still to write.
const HANDFUL_BYTES: usize = 256 << 10;

/// A connection with less than this on its way is as good as an idle one.
const LIGHT_BYTES: u64 = 2 * PULSE_BYTES;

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
    carriers: Vec<Rc<Carrier>>,
    openings: u64,
    wanted_until: Instant,
    wide_until: Instant,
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
            carriers: Vec::new(),
            openings: 0,
            wanted_until: now,
            wide_until: now,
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

    /// Gives queued messages to the connections with the least on their way. While the first has
    /// little, it gets them all, and they stay in order.
    pub fn deal(&self) {
        let mut state = self.state.borrow_mut();
        while !state.queue.is_empty() {
            let ready = state.carriers.iter().filter(|carrier| carrier.is_ready());
            let Some(carrier) = ready.min_by_key(|carrier| carrier.backlog_bytes().max(LIGHT_BYTES)).cloned()
            else {
                break;
            };
            carrier.give(state.pop());
        }
        if state.packer.is_some()
            && state.carriers.first().is_some_and(|first| first.backlog_bytes() > LIGHT_BYTES)
        {
            drop(state);
            self.widen();
        }
    }

    /// Has no effect unless this is bulk to another region.
    fn widen(&self) {
        let (mut state, now) = (self.state.borrow_mut(), Instant::now());
        if state.packer.is_some() && std::mem::replace(&mut state.wide_until, now + WANTED_FOR) <= now {
            self.stir.notify_one();
        }
    }

    pub fn note_other_region(&self) {
        if self.channel == Channel::Bulk {
            self.state.borrow_mut().packer.get_or_insert_default();
        }
    }

    pub fn is_up(&self) -> bool {
        self.state.borrow().greeted() > 0
    }

    /// How many more connections the link should have.
    pub fn shortfall(&self) -> usize {
        let state = self.state.borrow();
        if state.wanted_until > Instant::now() { state.width().saturating_sub(state.greeted()) } else { 0 }
    }

    /// Whether the link has narrowed, and can close this connection with nothing lost.
    pub fn can_spare(&self, carrier: &Carrier) -> bool {
        let state = self.state.borrow();
        state.greeted() > state.width() && carrier.backlog_bytes() == 0
    }

    pub fn drop_stale_messages(&self) {
        let mut state = self.state.borrow_mut();
        while state.carriers.is_empty() && state.queue.front().is_some_and(|(at, _)| at.elapsed() > KEEP_FOR)
        {
            state.pop();
            self.worker.host.metrics.dropped.inc();
        }
    }

    /// Chooses a connection before its greeting has come, if the link has no other.
    pub fn carry_early(&self) -> Option<Rc<Carrier>> {
        let has_none = self.state.borrow().carriers.is_empty();
        has_none.then(|| self.add_carrier())
    }

    /// Chooses a connection whose greeting has come, unless the link has enough.
    pub fn carry(&self, early: Option<Rc<Carrier>>) -> Option<Rc<Carrier>> {
        let carrier = match early {
            Some(carrier) => carrier.outbox.is_open().then_some(carrier)?,
            None => {
                let mut state = self.state.borrow_mut();
                if state.greeted() >= state.width() {
                    return None;
                }
                state.close_overtaken(|standing| standing != Standing::Greeted);
                drop(state);
                self.add_carrier()
            }
        };
        carrier.standing.set(Standing::Greeted);
        Some(carrier)
    }

    /// Has the link dialled as if this connection were lost, but keeps it in case it is only slow.
    pub fn doubt(&self, carrier: &Carrier) {
        if carrier.standing.replace(Standing::Doubted) == Standing::Greeted && !self.is_up() {
            self.stir.notify_one();
        }
    }

    pub fn trust(&self, carrier: &Carrier) {
        if carrier.standing.replace(Standing::Greeted) == Standing::Doubted {
            self.deal();
        }
    }

    pub fn close_doubted(&self) {
        self.state.borrow_mut().close_overtaken(|standing| standing == Standing::Doubted);
    }

    /// Gives an idle connection something to deliver. Otherwise a cut in only this direction
    /// would go unnoticed until the connection was next needed.
    pub fn probe(&self, carrier: &Carrier) {
        carrier.give(self.worker.frame(&Probe));
    }

    pub fn lose(&self, lost: &Rc<Carrier>) {
        self.state.borrow_mut().carriers.retain(|carrier| !Rc::ptr_eq(carrier, lost));
    }

    fn add_carrier(&self) -> Rc<Carrier> {
        self.drop_stale_messages();
        let (carrier, mut state) = (Rc::new(Carrier::default()), self.state.borrow_mut());
        state.openings += 1;
        let opening = Opening { channel: self.channel, run: self.worker.host.run, serial: state.openings };
        carrier.outbox.push(self.worker.frame(&opening));
        state.carriers.push(carrier.clone());
        drop(state);
        self.deal();
        carrier
    }
}

impl State {
    fn width(&self) -> usize {
        if self.wide_until > Instant::now() { WIDE } else { 1 }
    }

    fn greeted(&self) -> usize {
        self.carriers.iter().filter(|carrier| carrier.standing.get() == Standing::Greeted).count()
    }

    fn close_overtaken(&mut self, is_overtaken: impl Fn(Standing) -> bool) {
        for overtaken in self.carriers.extract_if(.., |carrier| is_overtaken(carrier.standing.get())) {
            overtaken.outbox.close("a later connection was quicker");
        }
    }

    fn pop(&mut self) -> Frame {
        let (_, frame) = self.queue.pop_front().expect("the caller has seen a message");
        self.queued_bytes -= size(&frame);
        frame
    }
}

fn size(frame: &Frame) -> usize {
    frame.iter().map(Bytes::len).sum()
}
