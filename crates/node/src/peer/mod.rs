//! Links between nodes. A link carries one channel's messages one way, and is dialled by the sender.
//!
//! ```text
//! caller ──▶  Hello     LinkHeader  Frame  Frame  Frame …
//! caller ◀──     Greeting               LinkAck       LinkAck …
//! ```
//!
//! A link is one [`StripedStream`](sennit_transport::StripedStream), with a fixed number of connections.
//! The caller trusts the acks and not TCP, which can take minutes to notice either a cut or a heal.
//!
//! See journal/40.

mod dial;
pub mod frame;
pub mod inbound;
mod link;

use std::rc::Rc;

use rustc_hash::FxHashMap;
use sennit_protocol::{Channel, PeerMessage};
use sennit_wire::{Decoder, Encoder, Malformed, NodeId, Wire};
use tokio::task::spawn_local;

use self::link::Link;
use crate::net::worker::Worker;

#[derive(Wire)]
struct LinkAck {
    /// All that has been read since the opening.
    received_bytes: u64,
}

/// Sent in place of a frame on an idle connection, for the next ack to count.
struct LinkProbe;

impl LinkProbe {
    /// No frame begins with this byte.
    const BYTES: &[u8] = &[2];
}

impl Wire for LinkProbe {
    fn encode(&self, out: &mut Encoder) {
        out.byte(Self::BYTES[0]);
    }

    fn decode(input: &mut Decoder) -> Result<Self, Malformed> {
        (input.byte()? == Self::BYTES[0]).then_some(Self).ok_or(Malformed("not a probe"))
    }
}

/// The links that start on one network thread. Each is made when it is first used, along with the
/// task that dials for it.
pub struct Outbound {
    worker: Rc<Worker>,
    links: FxHashMap<(NodeId, Channel), Rc<Link>>,
}

impl Outbound {
    pub fn new(worker: Rc<Worker>) -> Self {
        Self { worker, links: FxHashMap::default() }
    }

    pub fn send(&mut self, to: NodeId, channel: Channel, messages: Vec<PeerMessage>) {
        let link = self.open(to, channel);
        match channel {
            Channel::Bulk => messages.into_iter().for_each(|message| link.enqueue([message])),
            _ => link.enqueue(messages),
        }
        link.dispatch();
    }

    pub fn redial(&mut self, node: NodeId, channel: Channel) {
        let shared = &self.worker.shared;
        let is_remote = || shared.directory.find(node).is_some_and(|(origin, _)| origin != shared.origin);
        // Heads may move during a cut, so any node of another region may want records at the heal.
        if channel == Channel::Bulk && is_remote() {
            self.open(node, channel);
        }
        if let Some(link) = self.links.get(&(node, channel)).filter(|link| !link.is_up()) {
            link.dial_now();
        }
    }

    pub fn suspect(&self, node: NodeId, channel: Channel) {
        self.links.get(&(node, channel)).into_iter().for_each(|link| link.suspect());
    }

    fn open(&mut self, to: NodeId, channel: Channel) -> &Link {
        self.links.entry((to, channel)).or_insert_with(|| {
            let link = Rc::new(Link::new(self.worker.clone(), to, channel));
            spawn_local(dial::keep_up(link.clone()));
            link
        })
    }
}
