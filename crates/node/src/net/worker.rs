//! A desk's task. It takes errands from the engine and the door, and starts a task for each of its
//! connections. Any of the runtime's threads may run any of them.

use std::cell::RefCell;
use std::sync::Arc;

use bytes::Bytes;
use sennit_wire::Wire;
use sennit_wire::frame::Framer;
use smallvec::SmallVec;

use super::client::Clients;
use super::switchboard::{Errand, Errands};
use crate::host::Host;
use crate::peer::inbound::Inbound;
use crate::peer::link::Links;

/// One encoded message, whose larger payloads are still shared with their owners.
pub type Frame = SmallVec<[Bytes; 3]>;

thread_local! {
 static FRAMER: RefCell<Framer> = RefCell::default();
}

/// What the tasks of one desk share.
pub struct Worker {
    pub host: Arc<Host>,
}

impl Worker {
    pub fn frame(&self, message: &impl Wire) -> Frame {
        FRAMER.with_borrow_mut(|framer| {
            framer.push(message);
            framer.drain().collect()
        })
    }

    pub fn ring(&self) {
        self.host.inbox.wake_engine();
    }
}

pub async fn serve(host: Arc<Host>, mut errands: Errands) {
    let worker = Arc::new(Worker { host });
    let clients = Clients::new(worker.clone());
    let mut links = Links::new(worker.clone());
    let mut inbound = Inbound::new(worker);
    while let Some(round) = errands.recv().await {
        for errand in round {
            match errand {
                Errand::Respond(to, response) => clients.respond(to, response),
                Errand::Send(to, message) => links.send(to, message),
                Errand::ServeClient(id, arrival) => clients.serve(id, *arrival),
                Errand::ServePeer(node, arrival) => inbound.serve(node, *arrival),
                Errand::Redial(node, channel) => links.redial(node, channel),
                Errand::CheckPasses => clients.check_passes(),
            }
        }
    }
}
