//! The disk reads that clients may have under way, and the work that their reads from memory may take in one round.
//! Both are [shared](Shares) among principals.
//!
//! The disk serves its jobs in order, so the queue is kept here, where each principal has its own.
//! The store allows many more reads than this, which leaves the rest to shipping and repair.

use std::collections::{BTreeMap, VecDeque};

use sennit_storage::Ticket;
use sennit_wire::{Principal, RateWindow, Shares, Time};

use crate::context::ReadKey;
use crate::serve::allowance::{Allowances, Appenders};
use crate::timeouts::QUEUED_READ_INTERVAL;

/// Enough to keep the disk's threads busy from one round to the next.
const MAX_RUNNING: usize = 64;
/// Replays leave some of the disk's threads idle, so that tails and feeds never queue behind them.
const MAX_RUNNING_REPLAYS: usize = 4;

/// A bucket is slow to answer, and can answer many at once.
const MAX_RUNNING_IN_BUCKET: usize = 64;
/// A read of several shards may download a whole block, so it takes this many of those slots.
const WIDE_READ_SLOTS: usize = 8;

/// About 2 ms of the protocol's thread, in the units of [`scan_cost`](sennit_storage::Store::scan_cost).
const ROUND_SCAN_COST: usize = 32 << 10;

/// A principal that has spent its allowance is refused new reads while it has this many waiting.
const MAX_UNAFFORDABLE_READS: usize = 4096;

/// Queues with no more reads than this are cleared of cancelled ones at every tick.
const MAX_SWEPT_READS: usize = 1024;

/// A place in a queue. It tells a queued read from a later one of the same cursor.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct QueuePlace(u64);

/// Each has slots and queues of its own.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ReadClass {
    Tail,
    Replay,
    /// A replay of records that are only in the bucket. If that hangs, other replays go on.
    Bucket,
    /// Any read for which this round has no time left. Its shares are of the round's work, and not of slots.
    Memory,
}

#[derive(Default)]
pub(super) struct ReadSlots {
    pools: [SlotPool; 4],
    running: BTreeMap<Ticket, RunningRead>,
    last_place: QueuePlace,
    pub allowances: Allowances,
    pub appenders: Appenders,
    round_began: Time,
    /// How many reads the disk has lately finished, once it has finished any.
    finished: Option<RateWindow>,
}

struct RunningRead {
    class: ReadClass,
    principal: Principal,
    slots: usize,
    /// With the scheduler.
    reserved_bytes: u64,
}

#[derive(Default)]
struct SlotPool {
    shares: Shares,
    /// No queue is empty.
    queued: BTreeMap<Principal, VecDeque<(QueuePlace, ReadKey)>>,
    /// Principals with equally many running take turns.
    last_served: Option<Principal>,
    /// How many reads have left the queues for a slot, plus how many have given one back.
    served: u64,
    /// The fewest that have been queued at a tick since cancelled reads were last cleared.
    swept: usize,
}

impl ReadSlots {
    /// Whether a tail's read may go to the disk now. It may not pass its own principal's queue.
    pub fn is_free_for(&self, principal: Principal) -> bool {
        let pool = &self.pools[ReadClass::Tail as usize];
        pool.shares.admits(principal, self.tail_slots()) && !pool.queued.contains_key(&principal)
    }

    /// Whether a read may look for a page in this round. It may not pass its own principal's queue.
    pub fn has_time_for(&self, principal: Principal) -> bool {
        let pool = &self.pools[ReadClass::Memory as usize];
        pool.shares.admits(principal, ROUND_SCAN_COST)
            && !pool.queued.contains_key(&principal)
            && self.is_allowed(principal)
    }

    /// A slow disk gets no more reads than it can soon finish, or the log's writes would wait behind them (BUG-369).
    fn tail_slots(&self) -> usize {
        self.finished
            .as_ref()
            .map_or(MAX_RUNNING, |it| (it.bytes() as usize).clamp(MAX_RUNNING_REPLAYS, MAX_RUNNING))
    }

    fn is_allowed(&self, principal: Principal) -> bool {
        !self.allowances.is_spent(self.round_began, principal)
    }

    /// Whether a principal has so many reads waiting for its allowance that it may not add another.
    pub fn is_flooding(&self, principal: Principal) -> bool {
        let queue = self.pools[ReadClass::Memory as usize].queued.get(&principal);
        queue.is_some_and(|queue| queue.len() >= MAX_UNAFFORDABLE_READS) && !self.is_allowed(principal)
    }

    /// Reads that wait for their allowance go on in a round that comes anyway.
    pub fn wants_round(&self) -> bool {
        self.pools[ReadClass::Memory as usize].queued.keys().any(|principal| self.is_allowed(*principal))
    }

    pub fn charge(&mut self, principal: Principal, scan_cost: usize) {
        self.pools[ReadClass::Memory as usize].shares.add(principal, scan_cost);
        let price = self.appenders.price(self.round_began, principal, scan_cost);
        self.allowances.charge(self.round_began, principal, price);
    }

    pub fn begin_round(&mut self, now: Time) {
        self.round_began = now;
        self.pools[ReadClass::Memory as usize].shares = Shares::default();
    }

    pub fn acquire(
        &mut self,
        class: ReadClass,
        principal: Principal,
        ticket: Ticket,
        reserved_bytes: u64,
        is_narrow: bool,
    ) {
        let slots = if class == ReadClass::Bucket && !is_narrow { WIDE_READ_SLOTS } else { 1 };
        self.running.insert(ticket, RunningRead { class, principal, slots, reserved_bytes });
        self.pools[class as usize].shares.add(principal, slots);
    }

    /// A slot is held until the disk has answered, even if its read was cancelled. Returns what it reserved.
    pub fn release(&mut self, ticket: Ticket) -> u64 {
        let RunningRead { class, principal, slots, reserved_bytes } =
            self.running.remove(&ticket).expect("every client's disk read holds a slot");
        self.pools[class as usize].shares.remove(principal, slots);
        self.pools[class as usize].served += 1;
        if class != ReadClass::Bucket {
            self.finished
                .get_or_insert_with(|| RateWindow::new(QUEUED_READ_INTERVAL))
                .record(self.round_began, 1);
        }
        reserved_bytes
    }

    pub fn enqueue(&mut self, class: ReadClass, principal: Principal, key: ReadKey) -> QueuePlace {
        self.last_place.0 += 1;
        self.pools[class as usize].queued.entry(principal).or_default().push_back((self.last_place, key));
        self.last_place
    }

    /// The waiting principal with the fewest reads running, if there is a slot for it.
    fn next_principal(&self, class: ReadClass) -> Option<Principal> {
        let SlotPool { shares, queued, last_served, .. } = &self.pools[class as usize];
        let allowed = queued.keys().filter(|it| class != ReadClass::Memory || self.is_allowed(**it));
        let next = allowed.min_by_key(|it| (shares.held(**it), Some(**it) <= *last_served))?;
        let capacity = match class {
            ReadClass::Tail => self.tail_slots(),
            ReadClass::Replay => MAX_RUNNING_REPLAYS,
            ReadClass::Bucket => MAX_RUNNING_IN_BUCKET,
            ReadClass::Memory => ROUND_SCAN_COST,
        };
        shares.admits(*next, capacity).then_some(*next)
    }

    pub fn has_queue(&self, class: ReadClass) -> bool {
        !self.pools[class as usize].queued.is_empty()
    }

    pub fn queued(&self, class: ReadClass) -> usize {
        self.pools[class as usize].queued.values().map(VecDeque::len).sum()
    }

    pub fn served(&self, class: ReadClass) -> u64 {
        self.pools[class as usize].served
    }

    pub fn can_dequeue(&self, class: ReadClass) -> bool {
        self.next_principal(class).is_some()
    }

    pub fn dequeue(&mut self, class: ReadClass) -> Option<(QueuePlace, ReadKey)> {
        let principal = self.next_principal(class)?;
        let pool = &mut self.pools[class as usize];
        let queue = pool.queued.get_mut(&principal)?;
        let next = queue.pop_front();
        if queue.is_empty() {
            pool.queued.remove(&principal);
        }
        (pool.last_served, pool.served) = (Some(principal), pool.served + 1);
        next
    }

    /// Long queues are left until they have doubled, so that this costs a constant for each read that joins one.
    pub fn retain_queued(&mut self, keep: impl Fn(QueuePlace, ReadKey) -> bool) {
        let length = |pool: &SlotPool| pool.queued.values().map(VecDeque::len).sum::<usize>();
        for pool in &mut self.pools {
            pool.swept = pool.swept.min(length(pool));
            if (MAX_SWEPT_READS..2 * pool.swept).contains(&length(pool)) {
                continue;
            }
            pool.queued.retain(|_, queue| {
                queue.retain(|(place, key)| keep(*place, *key));
                !queue.is_empty()
            });
            pool.swept = length(pool);
        }
    }
}
