//! Gathers what a round's lanes say to each peer into one message.
//!
//! So a peer gets the records of all lanes together, or one table of their acks, commits and progress. Nothing waits here
//! beyond its round. A role keeps only its newest numbers, and adds them when their time in the interval has come.

use sennit_wire::NodeId;

use super::NodeContext;
use crate::messages::{LaneMessage, Message};

/// A receiver can act on none of a message until it has all, so one stops growing here.
const MAX_GATHERED_BYTES: usize = 128 << 10;

#[derive(Default)]
pub(crate) struct Outbox(Vec<Gathered>);

struct Gathered {
    to: NodeId,
    parts: Vec<LaneMessage>,
    bytes: usize,
}

impl NodeContext {
    /// Sends a lane's message with this round's others for the same node, and in their order.
    pub(super) fn gather(&mut self, to: NodeId, part: LaneMessage) {
        if to == self.setup.me.node {
            return self.send(to, part.into());
        }
        let bytes = part.bytes().unwrap_or(MAX_GATHERED_BYTES);
        let outbox = &mut self.flow.links.outbox.0;
        let Some(gathered) = outbox.iter_mut().find(|it| it.to == to) else {
            return outbox.push(Gathered { to, parts: vec![part], bytes });
        };
        if gathered.bytes + bytes <= MAX_GATHERED_BYTES {
            gathered.parts.push(part);
            gathered.bytes += bytes;
        } else {
            let full = std::mem::replace(gathered, Gathered { to, parts: vec![part], bytes });
            self.send_gathered(full);
        }
    }

    pub fn flush_outbox(&mut self) {
        while let Some(gathered) = self.flow.links.outbox.0.pop() {
            self.send_gathered(gathered);
        }
    }

    fn send_gathered(&mut self, Gathered { to, parts, .. }: Gathered) {
        let message = match <[_; 1]>::try_from(parts) {
            Ok([part]) => part.into(),
            Err(parts) => Message::Lanes(parts),
        };
        self.send(to, message);
    }
}
