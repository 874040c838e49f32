//! A network thread. It takes errands from the engine and the door, and has a task for each of
//! its connections. Nothing on it is shared with another thread, so nothing on it is locked.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use sennit_wire::Wire;
use sennit_wire::frame::Framer;
use smallvec::SmallVec;
use tokio::sync::Notify;
use tokio::task::coop::unconstrained;
use tokio::task::spawn_local;

use super::client::Clients;
use super::switchboard::{Errand, Errands};
use crate::engine::inbox::Tray;
use crate::host::Host;
use crate::peer::inbound::Inbound;
use crate::peer::link::Links;

/// One encoded message, whose larger payloads are still shared with their owners.
pub type Frame = SmallVec<[Bytes; 3]>;

/// What the tasks of one network thread share.
pub struct Worker {
    pub host: Arc<Host>,
    /// It goes to the engine when the bell is answered.
    pub tray: RefCell<Tray>,
    framer: RefCell<Framer>,
    bell: Notify,
}

impl Worker {
    pub fn frame(&self, message: &impl Wire) -> Frame {
        let mut framer = self.framer.borrow_mut();
        framer.push(message);
        framer.drain().collect()
    }

    /// Wakes the engine once the other connections that are ready have had their turn.
    pub fn ring(&self) {
        self.bell.notify_one();
    }

    async fn answer_bell(self: Rc<Self>) {
        loop {
            self.bell.notified().await;
            self.host.inbox.push_from_clients(&mut self.tray.borrow_mut());
            self.host.inbox.wake_engine();
        }
    }
}

pub async fn serve(host: Arc<Host>, mut errands: Errands) {
    let worker =
        Rc::new(Worker { host, tray: RefCell::default(), framer: RefCell::default(), bell: Notify::new() });
    spawn_local(worker.clone().answer_bell());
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
        // The runtime would otherwise refuse all but the first hundred or so writes.
        unconstrained(async { clients.flush() }).await;
    }
}
