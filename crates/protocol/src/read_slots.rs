//! The disk reads that clients may have under way, [shared](Shares) among principals.
//!
//! The disk serves its jobs in order, so the queue is kept here, where each principal has its own.
//! The store allows many more reads than this, which leaves the rest to shipping and repair.

use std::collections::{BTreeMap, VecDeque};

use sennit_storage::Ticket;
use sennit_wire::Principal;

use crate::Shares;
use crate::replay::ReadKey;

/// Enough to keep the disk's threads busy from one round to the next.
const MAX_RUNNING: usize = 64;

/// A place in a queue. It tells a queued read from a later one of the same cursor.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Turn(u64);

#[derive(Default)]
pub(crate) struct ReadSlots {
    running: BTreeMap<Ticket, Principal>,
    shares: Shares,
    /// No queue is empty.
    queued: BTreeMap<Principal, VecDeque<(Turn, ReadKey)>>,
    last_turn: Turn,
}

impl ReadSlots {
    /// Whether a new read may go to the disk now. It may not pass its own principal's queue.
    pub fn is_free_for(&self, principal: Principal) -> bool {
        self.shares.admits(principal, MAX_RUNNING) && !self.queued.contains_key(&principal)
    }

    pub fn acquire(&mut self, principal: Principal, ticket: Ticket) {
        self.running.insert(ticket, principal);
        self.shares.add(principal, 1);
    }

    /// A slot is held until the disk has answered, even if its read was cancelled.
    pub fn release(&mut self, ticket: Ticket) {
        let principal = self.running.remove(&ticket).expect("every client's disk read holds a slot");
        self.shares.remove(principal, 1);
    }

    pub fn enqueue(&mut self, principal: Principal, key: ReadKey) -> Turn {
        self.last_turn.0 += 1;
        self.queued.entry(principal).or_default().push_back((self.last_turn, key));
        self.last_turn
    }

    /// The oldest queued read of the principal with the fewest running, if there is a slot for it.
    pub fn dequeue(&mut self) -> Option<(Turn, ReadKey)> {
        let (&principal, queue) = self.queued.iter_mut().min_by_key(|(it, _)| self.shares.held(**it))?;
        let next = queue.pop_front_if(|_| self.shares.admits(principal, MAX_RUNNING));
        if queue.is_empty() {
            self.queued.remove(&principal);
        }
        next
    }

    pub fn retain_queued(&mut self, keep: impl Fn(Turn, ReadKey) -> bool) {
        self.queued.retain(|_, queue| {
            queue.retain(|(turn, key)| keep(*turn, *key));
            !queue.is_empty()
        });
    }
}
