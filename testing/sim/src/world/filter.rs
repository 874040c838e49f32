//! How a script drops, delays and counts messages, and the proof that each of its faults fired.
//!
//! Messages are selected by type, so the compiler follows a rename. A filter, a cut, a fuse and a failing
//! sync do nothing until something runs into them. If nothing has by the time that the world is
//! dropped, the test panics with the line that set the fault, since it has tested nothing.
//!
//! See journal/79.

use std::cell::Cell;
use std::panic::Location;
use std::rc::Rc;
use std::time::Duration;

use sennit_protocol::messages::{self, ControlMessage, HeadMessage, ReplicationMessage, ShippingMessage};
use sennit_wire::{Lane, NodeId, Record, Request, Response, Stream};

use super::{Envelope, Message, Party, World};

/// What a [filter](World::filter) does with a message as it is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Deliver,
    Lose,
    /// Keeps it for [`World::take_held`].
    Hold,
    Delay(Duration),
}

/// Committed records on their way to a replica that lacks them.
#[derive(Clone, Copy, Debug)]
pub struct Shipment<'a> {
    pub stream: Stream,
    pub records: &'a [Record],
}

impl Envelope {
    pub fn request(&self) -> Option<&Request> {
        let Message::Request(_, request) = &self.message else { return None };
        Some(request)
    }

    pub fn response(&self) -> Option<&Response> {
        let Message::Response(_, response) = &self.message else { return None };
        Some(response)
    }

    /// Any message between servers.
    /// The bytes of the chunks that it brings a client's readers, in a page or an update.
    pub fn read_bytes(&self) -> usize {
        match self.response() {
            Some(Response::Read { answer: sennit_wire::ReadAnswer::Page(page), .. }) => page.bytes(),
            Some(Response::Update(update)) => update.bytes(),
            _ => 0,
        }
    }

    pub fn peer(&self) -> Option<&messages::Message> {
        let Message::Peer(message) = &self.message else { return None };
        Some(message.body())
    }

    pub fn peer_channel(&self) -> Option<messages::Channel> {
        let Message::Peer(message) = &self.message else { return None };
        Some(message.channel())
    }

    pub fn control(&self) -> Option<&ControlMessage> {
        let messages::Message::Control(message) = self.peer()? else { return None };
        Some(message)
    }

    /// A message between the replicas of a lane.
    pub fn replication(&self) -> Option<(Lane, &ReplicationMessage)> {
        let messages::Message::Replica(lane, message) = self.peer()? else { return None };
        Some((*lane, &message.body))
    }

    /// A message to the head of a lane, from another head.
    pub fn to_head(&self) -> Option<(Lane, &HeadMessage)> {
        let messages::Message::Head(lane, message) = self.peer()? else { return None };
        Some((*lane, message))
    }

    pub fn shipping(&self) -> Option<&ShippingMessage> {
        match self.peer()? {
            messages::Message::Shipping(message) => Some(message),
            messages::Message::ShippingBatch(batch) => batch.items.first(),
            _ => None,
        }
    }

    /// Its first sender and its last receiver, which differ from this hop's if it is relayed.
    pub fn ends(&self) -> (Party, Party) {
        if let Some(messages::Message::ShippingBatch(batch)) = self.peer()
            && let [from, .., to] = batch.path[..]
        {
            return (Party::Node(from), Party::Node(to));
        }
        (self.from, self.to)
    }

    pub fn shipment(&self) -> Option<Shipment<'_>> {
        let ShippingMessage::Records { feed, records, .. } = self.shipping()? else { return None };
        Some(Shipment { stream: feed.stream, records })
    }

    /// Whether it is any part of filling a gap in a replica's history.
    pub fn is_backfill(&self) -> bool {
        match self.shipping() {
            Some(ShippingMessage::Pull(pull)) => pull.feed.is_backfill,
            Some(
                ShippingMessage::Records { feed, .. }
                | ShippingMessage::Sent { feed, .. }
                | ShippingMessage::FeedStatus { feed, .. },
            ) => feed.is_backfill,
            _ => false,
        }
    }
}

/// How many messages [`World::count_messages`] has selected.
#[derive(Clone, Debug, Default)]
pub struct Counter(Rc<Cell<usize>>);

impl Counter {
    pub fn count(&self) -> usize {
        self.0.get()
    }

    /// Returns the count, and starts again from zero.
    pub fn take(&self) -> usize {
        self.0.take()
    }
}

/// What must happen for a fault to take effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Trigger {
    /// The filter that has this number does not deliver some message.
    Filter(usize),
    Cut {
        from: Party,
        to: Party,
    },
    Fuse(NodeId),
    FailedSync(NodeId),
}

struct UnfiredFault {
    trigger: Trigger,
    set_at: &'static Location<'static>,
}

type Filter = Box<dyn FnMut(&Envelope) -> Fate>;
type Watcher = Box<dyn FnMut(&Envelope)>;

#[derive(Default)]
pub(super) struct Script {
    filter: Option<Filter>,
    /// The number of the newest filter.
    filter_number: usize,
    /// How many messages it has lost, held or delayed.
    filtered: usize,
    watchers: Vec<Watcher>,
    unfired: Vec<UnfiredFault>,
    allows_unfired: bool,
}

impl Script {
    /// If it does, each lane's messages travel by themselves, so that it can tell them apart.
    pub fn selects_messages(&self) -> bool {
        self.filter.is_some() || !self.watchers.is_empty()
    }

    /// Scripts select shipping's messages by stream. So while one is looking, each travels in a batch of its own.
    pub fn split_batch(&self, message: &mut Message) -> Option<Vec<Message>> {
        fn items_of(message: &mut Message) -> Option<&mut Vec<ShippingMessage>> {
            let Message::Peer(peer) = message else { return None };
            let messages::Message::ShippingBatch(batch) = peer.body_mut() else { return None };
            Some(&mut batch.items)
        }
        let is_looking = self.selects_messages();
        let items = std::mem::take(items_of(message).filter(|items| is_looking && items.len() > 1)?);
        let alone = |item| {
            let mut alone = message.clone();
            items_of(&mut alone)?.push(item);
            Some(alone)
        };
        items.into_iter().map(alone).collect()
    }

    pub fn judge(&mut self, envelope: &Envelope) -> Fate {
        self.watchers.iter_mut().for_each(|watcher| watcher(envelope));
        let fate = self.filter.as_mut().map_or(Fate::Deliver, |filter| filter(envelope));
        if fate != Fate::Deliver {
            self.filtered += 1;
            self.fire(Trigger::Filter(self.filter_number));
        }
        fate
    }

    #[track_caller]
    pub fn arm(&mut self, trigger: Trigger) {
        if !self.allows_unfired {
            self.unfired.push(UnfiredFault { trigger, set_at: Location::caller() });
        }
    }

    /// The cuts that one line of a script made are one fault, since a partition has many idle links.
    pub fn fire(&mut self, trigger: Trigger) {
        let is_cut = matches!(trigger, Trigger::Cut { .. });
        while let Some(place) = self.unfired.iter().position(|fault| fault.trigger == trigger) {
            let fired = self.unfired.remove(place);
            self.unfired.retain(|fault| !(is_cut && fault.set_at == fired.set_at));
        }
    }
}

impl Drop for Script {
    fn drop(&mut self) {
        if let Some(UnfiredFault { trigger, set_at }) = self.unfired.first()
            && !std::thread::panicking()
        {
            panic!("the fault that was set at {set_at} never fired: {trigger:?}");
        }
    }
}

impl World {
    /// Runs until every fault that has been set has fired. A short cut of an idle link would otherwise stop nothing.
    pub fn await_faults(&mut self) {
        self.run_until("the faults to fire", |world| world.script.unfired.is_empty());
    }

    /// Has `filter` judge every message from now on, in place of any earlier filter. The test fails
    /// unless it loses, holds or delays at least one. What one lane tells another on the same node
    /// never reaches the network.
    #[track_caller]
    pub fn filter(&mut self, filter: impl FnMut(&Envelope) -> Fate + 'static) {
        let script = &mut self.script;
        script.filter = Some(Box::new(filter));
        script.filter_number += 1;
        script.filtered = 0;
        script.arm(Trigger::Filter(script.filter_number));
    }

    /// A [filter](Self::filter) that loses the selected messages.
    #[track_caller]
    pub fn drop_messages(&mut self, select: impl Fn(&Envelope) -> bool + 'static) {
        self.filter(move |it| if select(it) { Fate::Lose } else { Fate::Deliver });
    }

    /// The lane uploads nothing more, in any region.
    #[track_caller]
    pub fn hold_uploads(&mut self, lane: Lane) {
        use messages::{ArchiveMessage::Upload, Message::Archive};
        self.drop_messages(
            move |it| matches!(it.peer(), Some(Archive(Upload(it))) if it.stream.lane == lane),
        );
    }

    /// A [filter](Self::filter) that delays the selected messages.
    #[track_caller]
    pub fn delay_messages(&mut self, delay: Duration, select: impl Fn(&Envelope) -> bool + 'static) {
        self.filter(move |it| if select(it) { Fate::Delay(delay) } else { Fate::Deliver });
    }

    pub fn clear_filter(&mut self) {
        self.script.filter = None;
    }

    /// How many messages the newest filter has lost, held or delayed.
    pub fn filtered(&self) -> usize {
        self.script.filtered
    }

    /// Shows `watcher` every message that is sent from now on, whatever a filter does with it.
    pub fn watch(&mut self, watcher: impl FnMut(&Envelope) + 'static) {
        self.script.watchers.push(Box::new(watcher));
    }

    /// Counts the selected messages that are sent from now on.
    pub fn count_messages(&mut self, select: impl Fn(&Envelope) -> bool + 'static) -> Counter {
        let counter = Counter::default();
        let count = counter.0.clone();
        self.watch(move |it| count.set(count.get() + usize::from(select(it))));
        counter
    }

    /// For faults that are drawn at random, of which some are bound to meet nothing.
    pub fn allow_unfired_faults(&mut self) {
        self.script.allows_unfired = true;
    }
}
