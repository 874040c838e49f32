//! What a process may no longer say once a lane has moved on. Breaking these rules loses an entry
//! only in a rare race, so they are judged as each message is sent.

use std::collections::BTreeMap;

use sennit_protocol::{PeerMessage, Server};
use sennit_wire::{Generation, Lane, NodeId};

#[derive(Default)]
pub struct Fencing {
    /// The newest generation that each running process has spoken in, for each lane.
    spoken: BTreeMap<(NodeId, Lane), Generation>,
    /// What a controller has ordered in this round. That may leave before what its node's replica had said earlier in the
    /// round, and so binds the replica only from the next.
    ordered: Vec<((NodeId, Lane), Generation)>,
}

impl Fencing {
    pub fn record_started(&mut self, node: NodeId) {
        self.spoken.retain(|(speaker, _), _| *speaker != node);
    }

    pub fn end_round(&mut self) {
        for (replica, ordered) in self.ordered.drain(..) {
            self.spoken.entry(replica).and_modify(|it| *it = ordered.max(*it)).or_insert(ordered);
        }
    }

    pub fn judge(&mut self, node: NodeId, server: &Server, message: &PeerMessage) {
        if let Some((lane, generation)) = message.generation() {
            let newest = self.spoken.get(&(node, lane)).copied().unwrap_or(generation);
            if message.is_prefetch_order() {
                self.ordered.push(((node, lane), generation));
            } else {
                self.spoken.insert((node, lane), generation);
            }
            assert!(
                newest <= generation,
                "R3: a sealed replica went on in an old generation: \
                 n{node} in {generation} of lane {lane}, after {newest}"
            );
        }
        for (lane, generation) in message.aborted_attempts() {
            let own = server.store().last(lane).generation;
            assert!(
                generation <= own,
                "A4: a deposed head aborted a later head's attempt: \
                 n{node} leads {own} of lane {lane}, not {generation}"
            );
        }
    }
}
