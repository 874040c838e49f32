//! Finds the present end of some shards, for a linearizable read. It is Raft's ReadIndex (Ongaro's thesis, section
//! 6.4).
//!
//! First a *barrier*, which is a round trip to every follower, shows that this head still leads. Then the request
//! waits for the reservations that are open, because their entries may already have been delivered on other shards.

use sennit_wire::{Anchor, Principal, Response, Selection, Shares, Stamp, Time};

use crate::context::NodeContext;
use crate::lane::atomic::Participant;
use crate::lane::log::Log;
use crate::messages::ConnectionId;
use crate::timeouts::{ATTEMPT_TIMEOUT, READ_INDEX_TIMEOUT};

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
    /// The oldest reservation that it waits for, and the last that its client was told of.
    held_at: Option<Stamp>,
    told_of: Option<Stamp>,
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
                held_at: None,
                told_of: None,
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
            let in_the_way =
                open_reservations.iter().filter(|it| it.stamp <= through && end.selection.contains(it.shard));
            end.held_at = in_the_way.map(|it| it.stamp).min();
            let held = end.held_at.is_some();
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

    pub fn tick(&mut self, ctx: &mut NodeContext, participant: &Participant) {
        let mut coordinators = None;
        for end in self.waiting.iter_mut().filter(|end| end.held_at != end.told_of) {
            if let Some(stamp) = end.held_at.filter(|_| ctx.now - end.arrived >= ATTEMPT_TIMEOUT)
                && let Some(&coordinator) =
                    coordinators.get_or_insert_with(|| participant.coordinators()).get(&stamp)
            {
                end.told_of = end.held_at;
                ctx.respond(end.from, Response::Held { id: end.id, coordinator });
            }
        }
        let timeout = ctx.setup.tuning.scaled(READ_INDEX_TIMEOUT);
        for end in self.waiting.extract_if(.., |end| ctx.now - end.arrived >= timeout) {
            self.shares.remove(end.principal, 1);
        }
    }
}
