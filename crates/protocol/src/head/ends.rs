//! Finding the present end of some shards, for a read that must be fresh.
//!
//! First a barrier shows that this head still leads. Then the slots that are open are waited out,
//! because their entries may already have been delivered on other shards.

use std::time::Duration;

use sennit_wire::{Response, Selection, Stamp, Time};

use crate::ConnectionId;
use crate::host::Host;
use crate::lane::Log;

const MAX_WAITING: usize = 1 << 14;

/// After this the request is dropped. The client will have asked again.
const PATIENCE: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub(super) struct Ends(Vec<End>);

#[derive(Debug)]
struct End {
    from: ConnectionId,
    id: u64,
    selection: Selection,
    arrived: Time,
    barrier: u64,
    /// The committed clock when the barrier passed.
    slots_through: Option<Stamp>,
}

impl Ends {
    pub fn add(&mut self, host: &Host, from: ConnectionId, id: u64, selection: Selection, barrier: u64) {
        if self.0.len() < MAX_WAITING {
            self.0.push(End { from, id, selection, arrived: host.now, barrier, slots_through: None });
        }
    }

    pub fn advance(&mut self, host: &mut Host, log: &Log, passed_barrier: u64) {
        self.0.retain_mut(|end| {
            if end.barrier > passed_barrier {
                return true;
            }
            let tip = *host.tip(log.lane);
            let through = *end.slots_through.get_or_insert(tip.clock);
            let held =
                log.state.holds().any(|hold| hold.slot <= through && end.selection.contains(hold.shard));
            if !held {
                host.respond(end.from, Response::End { id: end.id, summary: Box::new(tip) });
            }
            held
        });
    }

    pub fn tick(&mut self, host: &Host) {
        self.0.retain(|end| host.now - end.arrived < PATIENCE);
    }
}
