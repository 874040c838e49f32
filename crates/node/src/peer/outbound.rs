//! The links that start on one network thread. Each is made when it is first used, along with the
//! task that dials for it.

use std::rc::Rc;

use rustc_hash::FxHashMap;
use sennit_protocol::{Channel, PeerMessage};
use sennit_wire::NodeId;
use tokio::task::spawn_local;

use super::dial;
use super::link::Link;
use crate::net::worker::Worker;

pub struct Outbound {
    worker: Rc<Worker>,
    links: FxHashMap<(NodeId, Channel), Rc<Link>>,
}

impl Outbound {
    pub fn new(worker: Rc<Worker>) -> Self {
        Self { worker, links: FxHashMap::default() }
    }

    pub fn send(&mut self, to: NodeId, message: PeerMessage) {
        self.open(to, message.channel()).send(message);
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

    fn open(&mut self, to: NodeId, channel: Channel) -> &Link {
        self.links.entry((to, channel)).or_insert_with(|| {
            let link = Rc::new(Link::new(self.worker.clone(), to, channel));
            spawn_local(dial::keep_up(link.clone()));
            link
        })
    }
}
