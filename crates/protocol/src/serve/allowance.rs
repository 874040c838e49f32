//! How much of the protocol's thread one principal's readers may take: a token bucket for each. Reads have one set of
//! buckets, and subscriptions another.
//!
//! A round's own limit is not enough. Rounds follow without a pause, and each step of an append waits for one (BUG-384).

use std::collections::BTreeMap;

use sennit_wire::{Principal, Time};

use crate::timeouts::{CONTENTION_TIMEOUT, SCAN_BURST, SCAN_COST_INTERVAL};

/// Reads cost this many times less while no other principal appends here. The node may still be a follower in their lanes.
const UNCONTENDED_DISCOUNT: usize = 3;

#[derive(Default)]
pub(super) struct Allowances {
    /// When each bucket that is not full will be.
    full_at: BTreeMap<Principal, Time>,
}

impl Allowances {
    /// The cost is in the units of [`scan_cost`](sennit_storage::Store::scan_cost).
    pub fn charge(&mut self, now: Time, principal: Principal, cost: usize) {
        if principal != Principal::UNLIMITED {
            let full_at = self.full_at.entry(principal).or_default();
            *full_at = now.max(*full_at) + SCAN_COST_INTERVAL * cost as u32;
        }
    }

    pub fn is_spent(&self, now: Time, principal: Principal) -> bool {
        self.full_at.get(&principal).is_some_and(|full_at| *full_at > now + SCAN_BURST)
    }

    pub fn tick(&mut self, now: Time) {
        self.full_at.retain(|_, full_at| *full_at > now);
    }
}

/// The last two principals to append, the later first, and when they did.
#[derive(Default)]
pub(super) struct Appenders([Option<(Principal, Time)>; 2]);

impl Appenders {
    pub fn record(&mut self, now: Time, principal: Principal) {
        if self.0[0].is_some_and(|(last, _)| last != principal) {
            self.0[1] = self.0[0];
        }
        self.0[0] = Some((principal, now));
    }

    /// What to charge a principal for some work.
    pub fn price(&self, now: Time, principal: Principal, cost: usize) -> usize {
        let is_rival =
            |(other, at): &(Principal, Time)| *other != principal && now - *at < CONTENTION_TIMEOUT;
        if self.0.iter().flatten().any(is_rival) { cost } else { cost / UNCONTENDED_DISCOUNT }
    }
}
