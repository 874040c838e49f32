//! Piggybacking, as with TCP's delayed acknowledgements: while a node is batching, the steps and receipts
//! of atomic appends wait for some other write to the same peer or client, or else for the next beat.
//!
//! They come in every round, and not on the beat. Sent at once, each would cost a write and a wake-up of
//! its own, which is more than all the rest of its work. See journal/94.

use rustc_hash::FxHashSet;
use sennit_wire::{NodeId, Response};

use crate::host::Host;
use crate::message::Message;
use crate::{ConnectionId, Output};

#[derive(Default)]
pub(crate) struct Piggyback {
    pub messages: Vec<(NodeId, Message)>,
    pub responses: Vec<(ConnectionId, Response)>,
}

impl Piggyback {
    /// To be called at the end of a round. `is_due` says that nothing may wait any longer.
    pub fn release(host: &mut Host, is_due: bool) {
        if host.piggyback.messages.is_empty() && host.piggyback.responses.is_empty() {
            return;
        }
        let (mut peers, mut clients) = (FxHashSet::default(), FxHashSet::default());
        for output in host.outputs.iter().filter(|_| !is_due) {
            match output {
                Output::Peer { to, .. } => _ = peers.insert(*to),
                Output::Response { to, .. } => _ = clients.insert(*to),
                _ => {}
            }
        }
        let mut waiting = std::mem::take(&mut host.piggyback);
        for (to, message) in waiting.messages.extract_if(.., |(to, _)| is_due || peers.contains(to)) {
            host.send(to, message);
        }
        for (to, response) in waiting.responses.extract_if(.., |(to, _)| is_due || clients.contains(to)) {
            host.respond(to, response);
        }
        if !waiting.messages.is_empty() {
            reached!("steps of agreement waited for another write to their peer");
        }
        host.piggyback = waiting;
    }
}
