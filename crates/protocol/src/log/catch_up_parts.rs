//! Sends a catch-up that has a large state in parts, so that no message grows with the state.
//!
//! ```text
//! sender                                 receiver
//!   keeps the encoded catch-up
//!   an offer: a part with no bytes  ──▶
//!                                   ◀──  asks for the part at 0
//!   that part                       ──▶  asks for the next, and so on
//!                                        handles the whole as if it had just arrived
//! ```
//!
//! To the rest of the protocol this is only a message that was delayed. One part is in flight at a time, so other lanes'
//! records and acks pass between them.
//!
//! Nothing here has a timer for resending. Whoever needs a catch-up keeps asking for one, and is offered the same again.
//! It then asks once more for a part that is overdue, unless other parts are still arriving, which it may be behind.
//! A repeated part never asks for anything, or else each repeat would cause the next. See journal/200.

use std::collections::BTreeMap;

use bytes::Bytes;
use sennit_wire::{Generation, NodeId, Rope, Time, Wire};

use crate::context::NodeContext;
use crate::messages::{CatchUp, CatchUpPart, ReplicationMessage};
use crate::timeouts::{CATCH_UP_PART_IDLE_TIMEOUT, CATCH_UP_PART_RESEND_DELAY};

pub(crate) const CATCH_UP_PART_BYTES: usize = 1 << 20;

/// One lane's transfers, by the node at the other end.
#[derive(Debug, Default)]
pub(crate) struct CatchUpParts {
    outgoing: BTreeMap<NodeId, Outgoing>,
    incoming: BTreeMap<NodeId, Incoming>,
}

#[derive(Debug)]
struct Outgoing {
    id: u64,
    generation: Generation,
    whole: Rope,
    asked: Time,
}

#[derive(Debug)]
struct Incoming {
    id: u64,
    /// None once the whole has been handled, so that a late offer does not begin it again.
    received: Option<Vec<u8>>,
    asked: Time,
}

impl Outgoing {
    fn part(&self, offset: u64, max_bytes: usize) -> ReplicationMessage {
        let (total_bytes, bytes) = (self.whole.len() as u64, self.whole.part(offset as usize, max_bytes));
        ReplicationMessage::CatchUpPart(CatchUpPart { id: self.id, total_bytes, offset, bytes })
    }
}

impl CatchUpParts {
    /// The offer of a transfer that has already begun. A fresh catch-up would have to start from nothing.
    pub fn repeat_offer(&self, to: NodeId, generation: Generation) -> Option<ReplicationMessage> {
        self.outgoing.get(&to).filter(|it| it.generation == generation).map(|it| it.part(0, 0))
    }

    /// The catch-up itself if its state is small, and otherwise an offer of it.
    pub fn begin(
        &mut self,
        ctx: &mut NodeContext,
        to: NodeId,
        generation: Generation,
        catch_up: CatchUp,
    ) -> ReplicationMessage {
        if ctx.version() < 5 || catch_up.state.as_ref().is_none_or(|it| it.len() <= CATCH_UP_PART_BYTES) {
            return ReplicationMessage::CatchUp(Box::new(catch_up));
        }
        let whole = catch_up.to_versioned_rope(ctx.version());
        let outgoing = Outgoing { id: ctx.random.u64(..), generation, whole, asked: ctx.now };
        let offer = outgoing.part(0, 0);
        self.outgoing.insert(to, outgoing);
        offer
    }

    pub fn handle_request(
        &mut self,
        ctx: &mut NodeContext,
        from: NodeId,
        id: u64,
        offset: u64,
    ) -> Option<ReplicationMessage> {
        let outgoing = self.outgoing.get_mut(&from).filter(|it| it.id == id)?;
        outgoing.asked = ctx.now;
        ctx.transfers.record_state_part(ctx.now, from);
        Some(outgoing.part(offset, CATCH_UP_PART_BYTES))
    }

    /// Returns a request to send, or the catch-up once it is whole.
    pub fn handle_part(
        &mut self,
        ctx: &mut NodeContext,
        from: NodeId,
        CatchUpPart { id, total_bytes, offset, bytes }: CatchUpPart,
    ) -> Option<ReplicationMessage> {
        let request =
            |offset: usize| Some(ReplicationMessage::CatchUpPartRequest { id, offset: offset as u64 });
        let Some(incoming) = self.incoming.get_mut(&from).filter(|it| it.id == id) else {
            // Only an offer begins a transfer. This keeps a late part of an earlier one from ending the present one.
            let mut received = Vec::new();
            if !bytes.is_empty() || received.try_reserve_exact(total_bytes as usize).is_err() {
                return None;
            }
            self.incoming.insert(from, Incoming { id, received: Some(received), asked: ctx.now });
            return request(0);
        };
        let received = incoming.received.as_mut()?;
        if !bytes.is_empty() {
            ctx.transfers.record_state_part(ctx.now, from);
        }
        let silence = ctx.now - ctx.transfers.stalled_since(from, incoming.asked);
        if !bytes.is_empty() && offset == received.len() as u64 {
            bytes.pieces().iter().for_each(|piece| received.extend_from_slice(piece));
        } else if !bytes.is_empty() || silence < CATCH_UP_PART_RESEND_DELAY {
            return None;
        }
        incoming.asked = ctx.now;
        if (received.len() as u64) < total_bytes {
            return request(received.len());
        }
        let catch_up = CatchUp::from_versioned_bytes(Bytes::from(incoming.received.take()?)).ok()?;
        Some(ReplicationMessage::CatchUp(Box::new(catch_up)))
    }

    /// Whether the node is being sent the state that it needs in order to join this generation.
    pub fn is_sending(&self, to: NodeId, generation: Generation) -> bool {
        self.outgoing.get(&to).is_some_and(|it| it.generation == generation)
    }

    /// Whether a state is arriving, or just has.
    pub fn is_receiving(&self) -> bool {
        !self.incoming.is_empty()
    }

    /// Forgets the transfers that have ended or stopped.
    pub fn tick(&mut self, ctx: &NodeContext) {
        let idle = |node: &NodeId, asked| ctx.now - ctx.transfers.stalled_since(*node, asked);
        self.outgoing.retain(|node, it| idle(node, it.asked) < CATCH_UP_PART_IDLE_TIMEOUT);
        // The receiver waits longer, since its sender offers the same for as long as it has it.
        self.incoming.retain(|node, it| idle(node, it.asked) < 2 * CATCH_UP_PART_IDLE_TIMEOUT);
    }
}
