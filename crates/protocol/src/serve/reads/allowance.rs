//! How much of the protocol's thread one principal's reads may take while others append: a token bucket for each.
//!
//! A round's own limit is not enough. Rounds follow without a pause, and each step of an append waits for one (BUG-384).

use std::collections::BTreeMap;

use sennit_wire::{Principal, Time};

use crate::timeouts::{CONTENTION_TIMEOUT, SCAN_BURST, SCAN_COST_INTERVAL};

#[derive(Default)]
pub(super) struct Allowances {
    /// When each bucket that is not full will be.
    full_at: BTreeMap<Principal, Time>,
    /// The last two principals to append, the later first, and when they did.
    appenders: [Option<(Principal, Time)>; 2],
}

impl Allowances {
    pub fn record_append(&mut self, now: Time, principal: Principal) {
        if self.appenders[0].is_some_and(|(last, _)| last != principal) {
            self.appenders[1] = self.appenders[0];
        }
        self.appenders[0] = Some((principal, now));
    }

    /// Work that holds up nobody else is free.
    pub fn charge(&mut self, now: Time, principal: Principal, scan_cost: usize) {
        if self
            .appenders
            .iter()
            .flatten()
            .any(|(other, at)| *other != principal && now - *at < CONTENTION_TIMEOUT)
        {
            let full_at = self.full_at.entry(principal).or_default();
            *full_at = now.max(*full_at) + SCAN_COST_INTERVAL * scan_cost as u32;
        }
    }

    pub fn is_spent(&self, now: Time, principal: Principal) -> bool {
        self.full_at.get(&principal).is_some_and(|full_at| *full_at > now + SCAN_BURST)
    }

    pub fn tick(&mut self, now: Time) {
        self.full_at.retain(|_, full_at| *full_at > now);
    }
}
