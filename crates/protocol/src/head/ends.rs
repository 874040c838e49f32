//! Finding the present end of some shards, for a read that must be fresh.
//!
//! First a barrier shows that this head still leads. Then the slots that are open are waited out,
//! because their entries may already have been delivered on other shards.

use std::time::Duration;

use sennit_wire::{Principal, Response, Selection, Stamp, Time};

use crate::host::Host;
use crate::lane::Log;
use crate::{ConnectionId, Shares};

/// It is [shared](Shares) among principals.
const MAX_WAITING: usize = 1 << 14;

/// After this the request is dropped. The client will have asked again.
const PATIENCE: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub(super) struct Ends {
    waiting: Vec<End>,
    shares: Shares,
}

#[derive(Debug)]
struct End {
    from: ConnectionId,
    principal: Principal,
    id: u64,
    selection: Selection,
    arrived: Time,
    barrier: u64,
    /// The committed clock when the barrier passed.
    slots_through: Option<Stamp>,
}

impl Ends {
    pub fn add(
        &mut self,
        host: &Host,
        from: ConnectionId,
        principal: Principal,
        id: u64,
        selection: Selection,
        barrier: u64,
    ) {
        if self.shares.admits(principal, MAX_WAITING) {
            self.shares.add(principal, 1);
            self.waiting.push(End {
                from,
                principal,
                id,
                selection,
                arrived: host.now,
                barrier,
                slots_through: None,
            });
        }
    }

    pub fn advance(&mut self, host: &mut Host, log: &Log, passed_barrier: u64) {
        self.waiting.retain_mut(|end| {
            if end.barrier > passed_barrier {
                return true;
            }
            let tip = *host.tip(log.lane);
            let through = *end.slots_through.get_or_insert(tip.clock);
            let holds = host.store.tip_holds(host.local(log.lane)).expect("a head wrote its newest record");
            let held = holds.iter().any(|hold| hold.slot <= through && end.selection.contains(hold.shard));
            if !held {
                self.shares.remove(end.principal, 1);
                host.respond(end.from, Response::End { id: end.id, summary: Box::new(tip) });
            }
            held
        });
    }

    pub fn tick(&mut self, host: &Host) {
        for end in self.waiting.extract_if(.., |end| host.now - end.arrived >= PATIENCE) {
            self.shares.remove(end.principal, 1);
        }
    }
}
