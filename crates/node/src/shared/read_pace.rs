//! How fast each token's reads are taken from its sockets: a token bucket.
//!
//! The server shares out the work of finding pages, but must first take each read on. A flood would keep it busy with
//! that alone (BUG-384), so the flood is left in its own connections.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use sennit_wire::Principal;

use crate::timeouts::{READ_BURST, READ_INTERVAL};

/// When each principal's bucket will be full again.
#[derive(Default)]
pub struct ReadPace(Mutex<FxHashMap<Principal, Instant>>);

impl ReadPace {
    /// Counts a read, and returns how long it must wait.
    pub fn delay(&self, now: Instant, principal: Principal) -> Duration {
        if principal == Principal::UNLIMITED {
            return Duration::ZERO;
        }
        let mut buckets = self.0.lock();
        let full_at = buckets.entry(principal).or_insert(now);
        *full_at = now.max(*full_at) + READ_INTERVAL;
        full_at.saturating_duration_since(now + READ_BURST)
    }
}
