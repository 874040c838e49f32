//! Which network thread serves which connection, and how work reaches it.
//!
//! Heartbeats have a thread to themselves, and so does catching up, so neither a busy client nor a
//! backlog can make a node look dead, and a backlog cannot delay an append.

use sennit_protocol::{Channel, ConnectionId, PeerMessage};
use sennit_wire::{NodeId, Response};
use tokio::sync::{OwnedSemaphorePermit, mpsc};

use super::socket::Socket;
use crate::peer::Opening;
use crate::security::pass::Pass;

/// How far the engine may get ahead of a network thread before it waits. That thread never waits
/// for a socket while it takes errands, so this is reached only if it is starved of a core.
const QUEUED_ROUNDS: usize = 4096;

pub enum Errand {
    Respond(ConnectionId, Response),
    Send(NodeId, PeerMessage),
    ServeClient(ConnectionId, Box<Arrival<Pass>>),
    ServePeer(NodeId, Box<Arrival<Opening>>),
    /// If the link is down it should dial now, even if it has had nothing to send.
    Redial(NodeId, Channel),
    /// The tokens file has changed.
    CheckPasses,
}

pub type Errands = mpsc::Receiver<Vec<Errand>>;

/// A connection that the door has let in.
pub struct Arrival<Caller> {
    pub socket: Socket,
    pub caller: Caller,
    /// Its place among the connections that the node will hold.
    pub seat: OwnedSemaphorePermit,
}

/// The general threads come first, then those for bulk, and last the one for control.
pub struct Switchboard {
    threads: Vec<mpsc::Sender<Vec<Errand>>>,
    general: usize,
    bulk: usize,
}

impl Switchboard {
    /// Also returns the threads to start: each one's name, and its errands.
    pub fn new(general: usize) -> (Self, Vec<(String, Errands)>) {
        let bulk = general.div_ceil(2);
        let numbered = |kind: &'static str, count| (0..count).map(move |number| format!("{kind}-{number}"));
        let names = numbered("net", general).chain(numbered("bulk", bulk)).chain(["control".into()]);
        let line = |name| {
            let (sender, errands) = mpsc::channel(QUEUED_ROUNDS);
            (sender, (name, errands))
        };
        let (threads, workers) = names.map(line).unzip();
        (Self { threads, general, bulk }, workers)
    }

    pub async fn hand_over_client(&self, id: ConnectionId, arrival: Arrival<Pass>) {
        let thread = &self.threads[self.thread_for_client(id)];
        thread.send(vec![Errand::ServeClient(id, Box::new(arrival))]).await.ok();
    }

    pub async fn hand_over_peer(&self, node: NodeId, arrival: Arrival<Opening>) {
        let thread = &self.threads[self.thread_for_peer(node, arrival.caller.channel)];
        thread.send(vec![Errand::ServePeer(node, Box::new(arrival))]).await.ok();
    }

    /// A hint that may be lost, since the links would soon dial anyway.
    pub fn redial(&self, node: NodeId, channels: &[Channel]) {
        for &channel in channels {
            self.threads[self.thread_for_peer(node, channel)]
                .try_send(vec![Errand::Redial(node, channel)])
                .ok();
        }
    }

    pub async fn check_passes(&self) {
        for thread in &self.threads[..self.general] {
            thread.send(vec![Errand::CheckPasses]).await.ok();
        }
    }

    fn thread_for_client(&self, id: ConnectionId) -> usize {
        (id.0 % self.general as u64) as usize
    }

    fn thread_for_peer(&self, node: NodeId, channel: Channel) -> usize {
        match channel {
            Channel::Data => usize::from(node.0) % self.general,
            Channel::Bulk => self.general + usize::from(node.0) % self.bulk,
            Channel::Control => self.general + self.bulk,
        }
    }
}

/// One round of the engine's messages, sorted by thread, so that each thread is woken once.
pub struct Round {
    errands: Vec<Vec<Errand>>,
}

impl Round {
    pub fn new(switchboard: &Switchboard) -> Self {
        Self { errands: switchboard.threads.iter().map(|_| Vec::new()).collect() }
    }

    pub fn respond(&mut self, switchboard: &Switchboard, to: ConnectionId, response: Response) {
        self.errands[switchboard.thread_for_client(to)].push(Errand::Respond(to, response));
    }

    pub fn send(&mut self, switchboard: &Switchboard, to: NodeId, message: PeerMessage) {
        self.errands[switchboard.thread_for_peer(to, message.channel())].push(Errand::Send(to, message));
    }

    pub async fn finish(&mut self, switchboard: &Switchboard) {
        for (errands, thread) in self.errands.iter_mut().zip(&switchboard.threads) {
            if !errands.is_empty() {
                thread.send(std::mem::replace(errands, Vec::with_capacity(errands.len()))).await.ok();
            }
        }
    }
}
