//! Sends a catch-up that has a large state in parts, so that no message grows with the state. So too the other messages
//! between replicas that have a row for each shard.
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
//! records and acks pass between them. A state for an outsider goes in the *background*: on the bulk channel, where no
//! record is behind it, and with longer timeouts, since nothing tells of a part that is still arriving there.
//!
//! Nothing here has a timer for resending. Whoever needs a catch-up keeps asking for one, and is offered the same again.
//! It then asks once more for a part that is overdue, unless other parts are still arriving, which it may be behind.
//! A repeated part never asks for anything, or else each repeat would cause the next. See journal/200.

use std::collections::BTreeMap;

use bytes::Bytes;
use sennit_wire::{Generation, NodeId, Rope, Time, Wire};

use crate::context::NodeContext;
use crate::messages::{CatchUpPart, ReplicationMessage, Subject};
use crate::timeouts::{
    BACKGROUND_PART_RESEND_DELAY, CATCH_UP_PART_IDLE_TIMEOUT, CATCH_UP_PART_RESEND_DELAY, MAX_TRANSFER_WAIT,
};

pub(crate) const CATCH_UP_PART_BYTES: usize = 1 << 20;

/// One lane's transfers, by the node at the other end.
#[derive(Debug, Default)]
pub(crate) struct CatchUpParts {
    outgoing: BTreeMap<(NodeId, Subject), Outgoing>,
    incoming: BTreeMap<(NodeId, Subject), Incoming>,
}

#[derive(Debug)]
struct Outgoing {
    subject: Subject,
    is_background: bool,
    id: u64,
    generation: Generation,
    whole: Rope,
    /// The furthest that the receiver has asked from.
    furthest_offset: Option<u64>,
    asked: Time,
}

#[derive(Debug)]
struct Incoming {
    id: u64,
    is_background: bool,
    /// None once the whole has been handled, so that a late offer does not begin it again.
    received: Option<Vec<u8>>,
    asked: Time,
}

impl Outgoing {
    fn part(&self, offset: u64, max_bytes: usize) -> ReplicationMessage {
        let (total_bytes, bytes) = (self.whole.len() as u64, self.whole.part(offset as usize, max_bytes));
        ReplicationMessage::CatchUpPart(CatchUpPart {
            subject: self.subject,
            is_background: self.is_background,
            id: self.id,
            total_bytes,
            offset,
            bytes,
        })
    }
}

impl CatchUpParts {
    /// The offer of a transfer that has already begun. A fresh catch-up would have to start from nothing.
    pub fn repeat_offer(
        &self,
        to: NodeId,
        subject: Subject,
        generation: Generation,
    ) -> Option<ReplicationMessage> {
        self.outgoing.get(&(to, subject)).filter(|it| it.generation == generation).map(|it| it.part(0, 0))
    }

    /// The message itself if it has little of the state, and otherwise an offer of it.
    pub fn begin(
        &mut self,
        ctx: &mut NodeContext,
        to: NodeId,
        subject: Subject,
        generation: Generation,
        message: ReplicationMessage,
    ) -> ReplicationMessage {
        let state_bytes = || match &message {
            ReplicationMessage::CatchUp(catch_up) if catch_up.changes.is_empty() => {
                catch_up.state.as_ref().map_or(0, Rope::len)
            }
            _ => message.to_versioned_rope(ctx.peer_version()).len(),
        };
        if state_bytes() <= CATCH_UP_PART_BYTES {
            return message;
        }
        let whole = message.to_versioned_rope(ctx.peer_version());
        let outgoing = Outgoing {
            subject,
            is_background: matches!(&message, ReplicationMessage::CatchUp(it) if it.is_for_outsider),
            id: ctx.random.u64(..),
            generation,
            whole,
            furthest_offset: None,
            asked: ctx.now,
        };
        let offer = outgoing.part(0, 0);
        self.outgoing.insert((to, subject), outgoing);
        offer
    }

    pub fn handle_request(
        &mut self,
        ctx: &mut NodeContext,
        from: NodeId,
        id: u64,
        offset: u64,
    ) -> Option<ReplicationMessage> {
        let (_, outgoing) = self.outgoing.iter_mut().find(|((to, _), it)| *to == from && it.id == id)?;
        outgoing.asked = ctx.now;
        // A node whose link loses every part still asks for one, again and again.
        if Some(offset) > outgoing.furthest_offset {
            outgoing.furthest_offset = Some(offset);
            match offset {
                0 => ctx.flow.links.record_progress(ctx.now, from),
                _ => ctx.flow.links.record_state_part(ctx.now, from),
            }
        }
        Some(outgoing.part(offset, CATCH_UP_PART_BYTES))
    }

    /// Returns a request to send, or the message once it is whole.
    pub fn handle_part(
        &mut self,
        ctx: &mut NodeContext,
        from: NodeId,
        CatchUpPart { subject, is_background, id, total_bytes, offset, bytes }: CatchUpPart,
    ) -> Option<ReplicationMessage> {
        let request =
            |offset: usize| Some(ReplicationMessage::CatchUpPartRequest { id, offset: offset as u64 });
        let Some(incoming) = self.incoming.get_mut(&(from, subject)).filter(|it| it.id == id) else {
            // Only an offer begins a transfer. This keeps a late part of an earlier one from ending the present one.
            let mut received = Vec::new();
            if !bytes.is_empty() || received.try_reserve_exact(total_bytes as usize).is_err() {
                return None;
            }
            self.incoming.insert(
                (from, subject),
                Incoming { id, is_background, received: Some(received), asked: ctx.now },
            );
            return request(0);
        };
        let received = incoming.received.as_mut()?;
        if !bytes.is_empty() {
            ctx.flow.links.record_state_part(ctx.now, from);
        }
        let silence = ctx.now - ctx.flow.links.stalled_since(from, incoming.asked);
        let resend_delay =
            if is_background { BACKGROUND_PART_RESEND_DELAY } else { CATCH_UP_PART_RESEND_DELAY };
        if !bytes.is_empty() && offset == received.len() as u64 {
            bytes.pieces().iter().for_each(|piece| received.extend_from_slice(piece));
        } else if !bytes.is_empty() || silence < resend_delay {
            return None;
        }
        incoming.asked = ctx.now;
        if (received.len() as u64) < total_bytes {
            return request(received.len());
        }
        ReplicationMessage::from_versioned_bytes(Bytes::from(incoming.received.take()?)).ok()
    }

    /// Whether the node is being sent the state that it needs in order to join this generation.
    pub fn is_sending(&self, to: NodeId, generation: Generation) -> bool {
        self.outgoing.get(&(to, Subject::CatchUp)).is_some_and(|it| it.generation == generation)
    }

    /// Whether a state is arriving, or just has.
    pub fn is_receiving(&self, ctx: &NodeContext) -> bool {
        self.incoming.keys().any(|(from, subject)| {
            *subject == Subject::CatchUp && ctx.flow.links.has_moved_state(*from, ctx.now)
        })
    }

    /// Forgets the transfers that have ended or stopped.
    pub fn tick(&mut self, ctx: &NodeContext) {
        let idle = |node: &NodeId, asked| ctx.now - ctx.flow.links.stalled_since(*node, asked);
        let timeout =
            |is_background| if is_background { MAX_TRANSFER_WAIT } else { CATCH_UP_PART_IDLE_TIMEOUT };
        self.outgoing.retain(|(node, _), it| idle(node, it.asked) < timeout(it.is_background));
        // The receiver waits longer, since its sender offers the same for as long as it has it.
        self.incoming.retain(|(node, _), it| idle(node, it.asked) < 2 * timeout(it.is_background));
    }
}
