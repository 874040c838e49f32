//! What a process may no longer say once a lane has moved on. Breaking these rules loses an entry
//! only in a rare race, so they are judged as each message is sent.

use std::collections::BTreeMap;

use sennit_protocol::{PeerMessage, Server};
use sennit_wire::{Generation, Lane, NodeId};

/// The newest generation that each running process has spoken in, for each lane.
#[derive(Default)]
pub struct Fencing(BTreeMap<(NodeId, Lane), Generation>);

impl Fencing {
    pub fn record_started(&mut self, node: NodeId) {
        self.0.retain(|(speaker, _), _| *speaker != node);
    }

    pub fn judge(&mut self, node: NodeId, server: &Server, message: &PeerMessage) {
        if let Some((lane, generation)) = message.generation() {
            let newest = self.0.insert((node, lane), generation).unwrap_or(generation);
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
