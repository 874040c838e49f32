//! How much of the protocol's thread one principal's readers may take: a token bucket for each. Reads have one set of
//! buckets, and subscriptions another.
//!
//! A round's own limit is not enough. Rounds follow without a pause, and each step of an append waits for one (BUG-384).

use std::collections::BTreeMap;

use sennit_wire::{Principal, Time, TokenBucket};

use crate::timeouts::{CONTENTION_TIMEOUT, SCAN_BURST, SCAN_COST_INTERVAL};

/// Reads cost this many times less while no other principal appends here. The node may still be a follower in their lanes.
const UNCONTENDED_DISCOUNT: usize = 3;

const COST_PER_S: f64 = 1e9 / SCAN_COST_INTERVAL.as_nanos() as f64;
const BURST_COST: f64 = COST_PER_S * SCAN_BURST.as_secs_f64();

#[derive(Default)]
pub(super) struct Allowances {
    /// Those that are not full.
    buckets: BTreeMap<Principal, TokenBucket>,
}

fn filled(mut bucket: TokenBucket, now: Time) -> TokenBucket {
    bucket.fill(now, COST_PER_S, BURST_COST);
    bucket
}

impl Allowances {
    /// The cost is in the units of [`scan_cost`](sennit_storage::Store::scan_cost).
    pub fn charge(&mut self, now: Time, principal: Principal, cost: usize) {
        if principal != Principal::UNLIMITED {
            let bucket = self.buckets.entry(principal).or_insert(TokenBucket::FULL);
            *bucket = filled(*bucket, now);
            bucket.spend(cost as f64);
        }
    }

    pub fn is_spent(&self, now: Time, principal: Principal) -> bool {
        self.buckets.get(&principal).is_some_and(|bucket| filled(*bucket, now).balance() < 0.0)
    }

    pub fn tick(&mut self, now: Time) {
        self.buckets.retain(|_, bucket| filled(*bucket, now).balance() < BURST_COST);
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
