//! A bounded resource that connections hold, [shared](Shares) among principals by eviction.
//!
//! Anyone may use idle capacity. When there is none, the largest holder's newest connection is
//! closed, unless the principal that asks would then hold as much. In that case it is refused, or waits.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::future::AbortHandle;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use sennit_wire::{Principal, Shares};
use tokio::sync::Notify;

use crate::{Refusals, has_files_to_spare};

pub struct Pool {
    capacity: usize,
    state: Mutex<PoolState>,
    /// Whether the last request found too little idle. It can be read without the lock.
    is_exhausted: AtomicBool,
    released: Notify,
    /// Each that waits in [`Self::acquire`] has a clone.
    waiters: Arc<()>,
    metrics: PoolMetrics,
}

#[derive(Clone, Default)]
pub struct PoolMetrics {
    pub used: Gauge,
    pub evictions: Counter,
    pub refusals: Refusals,
}

/// A connection, as a pool knows it.
#[derive(Clone)]
pub struct Holder {
    pub principal: Principal,
    /// Closes the connection.
    pub abort: AbortHandle,
}

/// Some of a pool's capacity. Dropping it gives that back.
pub struct Permit {
    pool: Arc<Pool>,
    key: GrantKey,
}

/// A principal, and a number that rises with each grant.
type GrantKey = (Principal, u64);

#[derive(Default)]
struct PoolState {
    shares: Shares,
    grants: BTreeMap<GrantKey, Grant>,
    last_number: u64,
    /// Each principal's waiters queue on its lock, so that a release wakes only the first of them.
    queues: BTreeMap<Principal, Arc<tokio::sync::Mutex<()>>>,
}

struct Grant {
    amount: usize,
    abort: AbortHandle,
}

impl Pool {
    pub fn new(capacity: usize, metrics: PoolMetrics) -> Arc<Self> {
        let (state, is_exhausted, released, waiters) = Default::default();
        Arc::new(Self { capacity, state, is_exhausted, released, waiters, metrics })
    }

    pub fn used(&self) -> usize {
        self.state.lock().shares.total()
    }

    pub fn is_exhausted(&self) -> bool {
        self.is_exhausted.load(Ordering::Relaxed)
    }

    pub fn has_waiters(&self) -> bool {
        Arc::strong_count(&self.waiters) > 1
    }

    /// An amount above the whole capacity takes all of it.
    pub fn try_acquire(self: &Arc<Self>, holder: &Holder, amount: usize) -> Option<Permit> {
        let (state, amount) = (&mut *self.state.lock(), amount.min(self.capacity));
        self.make_room(state, holder.principal, amount, self.capacity)
            .then(|| self.grant(state, holder, amount))
    }

    /// One unit, for a new connection. While the process is short of file descriptors, the pool counts as full.
    pub fn try_acquire_connection(self: &Arc<Self>, holder: &Holder) -> Option<Permit> {
        let may_grow = has_files_to_spare();
        let state = &mut *self.state.lock();
        let capacity = if may_grow { self.capacity } else { state.shares.total() };
        if !self.make_room(state, holder.principal, 1, capacity) {
            self.metrics.refusals.record(state.shares.total());
            return None;
        }
        Some(self.grant(state, holder, 1))
    }

    /// A connection that the holder can do without. It evicts nobody, and leaves half the pool to those who cannot.
    pub fn try_acquire_spare(self: &Arc<Self>, holder: &Holder) -> Option<Permit> {
        let may_grow = has_files_to_spare();
        let state = &mut *self.state.lock();
        (may_grow && state.shares.total() < self.capacity / 2).then(|| self.grant(state, holder, 1))
    }

    /// A permit for nothing yet, which can [grow](Permit::grow).
    pub fn acquire_nothing(self: &Arc<Self>, holder: &Holder) -> Permit {
        self.grant(&mut self.state.lock(), holder, 0)
    }

    fn grant(self: &Arc<Self>, state: &mut PoolState, holder: &Holder, amount: usize) -> Permit {
        state.last_number += 1;
        let key = (holder.principal, state.last_number);
        state.grants.insert(key, Grant { amount, abort: holder.abort.clone() });
        state.shares.add(holder.principal, amount);
        self.metrics.used.set(state.shares.total() as i64);
        Permit { pool: self.clone(), key }
    }

    /// Waits, behind the same principal's earlier waiters, until the amount can be had.
    pub async fn acquire(self: &Arc<Self>, holder: &Holder, amount: usize) -> Permit {
        // The lock is skipped while nobody waits, so that threads do not queue for idle capacity.
        if !self.is_exhausted()
            && !self.has_waiters()
            && let Some(permit) = self.try_acquire(holder, amount)
        {
            return permit;
        }
        let queue = self.state.lock().queues.entry(holder.principal).or_default().clone();
        let _counted = self.waiters.clone();
        let _first = queue.lock().await;
        loop {
            let released = self.released.notified();
            match self.try_acquire(holder, amount) {
                Some(permit) => return permit,
                None => released.await,
            }
        }
    }

    fn make_room(&self, state: &mut PoolState, principal: Principal, amount: usize, capacity: usize) -> bool {
        let fits = |state: &PoolState| state.shares.total() + amount <= capacity;
        self.is_exhausted.store(!fits(state), Ordering::Relaxed);
        while !fits(state) {
            let Some(victim) = state.shares.victim(principal, amount) else { return false };
            let newest = state.grants.range(..=(victim, u64::MAX)).next_back().map(|(key, _)| *key);
            let grant = newest.and_then(|key| state.remove(key)).expect("a holder has a grant");
            grant.abort.abort();
            self.metrics.evictions.inc();
        }
        true
    }
}

impl PoolState {
    fn remove(&mut self, key: GrantKey) -> Option<Grant> {
        self.grants.remove(&key).inspect(|grant| self.shares.remove(key.0, grant.amount))
    }
}

impl Permit {
    /// Adds an amount that is already in use. Returns whether there was room for it: if there was
    /// not, the holder must take no more.
    pub fn grow(&mut self, amount: usize) -> bool {
        let state = &mut *self.pool.state.lock();
        let had_room = self.pool.make_room(state, self.key.0, amount, self.pool.capacity);
        let Some(grant) = state.grants.get_mut(&self.key) else { return false };
        grant.amount += amount;
        state.shares.add(self.key.0, amount);
        self.pool.metrics.used.set(state.shares.total() as i64);
        had_room
    }

    /// Gives back all but this much.
    pub fn shrink_to(&mut self, amount: usize) {
        let mut state = self.pool.state.lock();
        let Some(grant) = state.grants.get_mut(&self.key) else { return };
        let excess = grant.amount.saturating_sub(amount);
        grant.amount -= excess;
        state.shares.remove(self.key.0, excess);
        self.pool.metrics.used.set(state.shares.total() as i64);
        drop(state);
        self.pool.released.notify_waiters();
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut state = self.pool.state.lock();
        state.remove(self.key);
        self.pool.metrics.used.set(state.shares.total() as i64);
        if state.grants.is_empty() {
            self.pool.is_exhausted.store(false, Ordering::Relaxed);
        }
        drop(state);
        self.pool.released.notify_waiters();
    }
}
