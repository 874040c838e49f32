//! A node's part in a client's barrier (Q1).
//!
//! It is [the read index](super::head) with the client doing the head's work: the client asks every member itself. So a
//! barrier costs a node one request, however many lanes it has. See journal/312.

use sennit_wire::{Anchor, LaneClock};

use super::replica::Replica;
use crate::context::NodeContext;

/// Each lane of which this process is a member, in a generation that it has seen commit and has not sealed.
pub(crate) fn lane_clocks(ctx: &NodeContext, replicas: &[Replica]) -> Vec<LaneClock> {
    let active = replicas.iter().filter(|replica| replica.is_active(ctx) && !ctx.is_rolled_back());
    let describe = |lane| {
        let tip = ctx.tip(lane);
        LaneClock { newest: Anchor { lane, position: tip.position }, clock: tip.clock }
    };
    active.map(|replica| describe(replica.log().lane)).collect()
}
