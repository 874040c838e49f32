//! Finds the present end of some shards, for a linearizable read. It is Raft's ReadIndex (Ongaro's thesis, section
//! 6.4).
//!
//! First a *barrier*, which is a round trip to every follower, shows that this head still leads. Then the request
//! waits for the reservations that are open, because their entries may already have been delivered on other shards.

use sennit_wire::{Anchor, Principal, Response, Selection, Shares, Stamp, Time};

use crate::context::NodeContext;
use crate::lane::log::Log;
use crate::messages::ConnectionId;
use crate::timeouts::READ_INDEX_TIMEOUT;

/// It is [shared](Shares) among principals.
const MAX_WAITING: usize = 1 << 14;

#[derive(Debug, Default)]
pub(super) struct ReadIndex {
    waiting: Vec<ReadIndexRequest>,
    shares: Shares,
}

#[derive(Debug)]
struct ReadIndexRequest {
    from: ConnectionId,
    principal: Principal,
    id: u64,
    selection: Selection,
    arrived: Time,
    barrier: u64,
    /// The committed clock when the barrier passed.
    wait_through: Option<Stamp>,
}

impl ReadIndex {
    pub fn add(
        &mut self,
        now: Time,
        from: ConnectionId,
        principal: Principal,
        id: u64,
        selection: Selection,
        barrier: u64,
    ) {
        if self.shares.admits(principal, MAX_WAITING) {
            self.shares.add(principal, 1);
            self.waiting.push(ReadIndexRequest {
                from,
                principal,
                id,
                selection,
                arrived: now,
                barrier,
                wait_through: None,
            });
        }
    }

    pub fn advance(&mut self, ctx: &mut NodeContext, log: &Log, passed_barrier: u64) {
        self.waiting.retain_mut(|end| {
            if end.barrier > passed_barrier {
                return true;
            }
            let tip = *ctx.tip(log.lane);
            let through = *end.wait_through.get_or_insert(tip.clock);
            assert!(through <= tip.clock, "L4: lane {}: its committed clock went back", log.lane);
            let open_reservations = ctx
                .store
                .open_reservations_at_tip(ctx.local(log.lane))
                .expect("R9: a head wrote its newest record");
            let held = open_reservations
                .iter()
                .any(|reservation| reservation.stamp <= through && end.selection.contains(reservation.shard));
            if !held {
                assert!(end.barrier <= passed_barrier, "Q1: lane {} gave its end before a barrier", log.lane);
                self.shares.remove(end.principal, 1);
                let copies = ctx.whole_copy_ends(log.lane).collect();
                let signature = ctx.sign_commit(Anchor { lane: log.lane, position: tip.position });
                let stream_state = Box::new(tip);
                ctx.respond(end.from, Response::End { id: end.id, stream_state, copies, signature });
            }
            held
        });
    }

    pub fn waiting(&self) -> usize {
        self.waiting.len()
    }

    pub fn tick(&mut self, ctx: &NodeContext) {
        let timeout = ctx.setup.tuning.scaled(READ_INDEX_TIMEOUT);
        for end in self.waiting.extract_if(.., |end| ctx.now - end.arrived >= timeout) {
            self.shares.remove(end.principal, 1);
        }
    }
}
