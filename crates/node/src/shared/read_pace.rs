//! How fast each token's reads are taken from its sockets: a token bucket.
//!
//! The server shares out the work of finding pages, but must first take each read on. A flood would keep it busy with
//! that alone (BUG-384), so the flood is left in its own connections.
//!
//! The rate that thousands of honest readers need is too high for a machine with no core to spare. So there is a surcharge.
//!
//! Signal: the engine's thread waits for a core, one token appends, and another sends thousands of reads a second.
//! Action: that token's reads cost [`READ_SURCHARGE`] times as much, here and in the server. A consumer that is behind
//!         sends few reads, for large pages, so it never pays that.
//! Gauge:  `sennit_surcharged_tokens`. See journal/782.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use sennit_protocol::READ_SURCHARGE;
use sennit_wire::{Principal, Request, Time, TokenBucket};

use crate::timeouts::{CORE_SHORTAGE_HOLD_DOWN, READ_BURST, READ_INTERVAL, READ_PAUSE};

/// Cores are short once the engine has waited for one for this share of the time.
const MAX_CORE_WAIT_SHARE: f64 = 0.2;

/// A token that uses less of its rate than this is not the cause. It is half of what the surcharge leaves.
const MIN_SURCHARGED_SHARE: f64 = 0.5 / READ_SURCHARGE as f64;

pub struct ReadPace {
    created: Instant,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    accounts: FxHashMap<Principal, Account>,
    adjusted: Time,
    short_until: Time,
}

struct Account {
    /// It counts seconds.
    bucket: TokenBucket,
    /// What its reads have cost since the last adjustment, with no surcharge.
    used: Duration,
    is_surcharged: bool,
}

impl ReadPace {
    pub fn new() -> Self {
        Self { created: Instant::now(), state: Mutex::default() }
    }

    fn now(&self) -> Time {
        Time::default() + self.created.elapsed()
    }

    /// Counts a request, and returns how long it must wait.
    #[inline]
    pub fn delay(&self, principal: Principal, request: &Request) -> Duration {
        let cost = match request {
            _ if principal == Principal::UNLIMITED => return Duration::ZERO,
            Request::Read(_) => READ_INTERVAL,
            Request::Subscribe(request) => READ_INTERVAL / 2 * (1 + request.changes.len() as u32),
            Request::End { .. }
            | Request::Verify { .. }
            | Request::Cutoffs { .. }
            | Request::Cancel { .. } => READ_INTERVAL / 8,
            _ => return Duration::ZERO,
        };
        self.state.lock().take(self.now(), principal, cost)
    }

    /// Takes a reading of the signal, and returns the principals that now pay the surcharge.
    pub fn adjust(&self, core_wait_share: f64, appenders: &[Principal]) -> Vec<Principal> {
        self.state.lock().adjust(self.now(), core_wait_share, appenders)
    }
}

impl State {
    fn take(&mut self, now: Time, principal: Principal, cost: Duration) -> Duration {
        let new = Account { bucket: TokenBucket::FULL, used: Duration::ZERO, is_surcharged: false };
        let Account { bucket, used, is_surcharged } = self.accounts.entry(principal).or_insert(new);
        *used += cost;
        bucket.fill(now, 1.0, READ_BURST.as_secs_f64());
        bucket.spend((cost * if *is_surcharged { READ_SURCHARGE } else { 1 }).as_secs_f64());
        if bucket.balance() < 0.0 { bucket.time_in_debt(1.0) + READ_PAUSE } else { Duration::ZERO }
    }

    fn adjust(&mut self, now: Time, core_wait_share: f64, appenders: &[Principal]) -> Vec<Principal> {
        if core_wait_share > MAX_CORE_WAIT_SHARE {
            self.short_until = now + CORE_SHORTAGE_HOLD_DOWN;
        }
        let least = (now - self.adjusted).mul_f64(MIN_SURCHARGED_SHARE);
        self.adjusted = now;
        for (principal, account) in &mut self.accounts {
            let has_rival = appenders.iter().any(|other| other != principal);
            account.is_surcharged = now < self.short_until && has_rival && account.used > least;
            account.used = Duration::ZERO;
        }
        self.accounts.iter().filter(|(_, it)| it.is_surcharged).map(|(principal, _)| *principal).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// BUG-384.
    #[test]
    fn a_flood_is_taken_in_batches_at_its_own_tokens_pace() {
        let (mut pace, began) = (State::default(), Time::default());
        let (mut now, mut pauses) = (began, 0);
        for _ in 0..100_000 {
            let delay = pace.take(now, Principal(1), READ_INTERVAL);
            (now, pauses) = (now + delay, pauses + u32::from(!delay.is_zero()));
        }
        assert!(
            (3900..4100).contains(&(now - began).as_millis()) && pauses < 500,
            "{pauses} in {:?}",
            now - began
        );
        assert_eq!(pace.take(now, Principal(2), READ_INTERVAL), Duration::ZERO);
    }

    /// BUG-384.
    #[test]
    fn only_a_flood_pays_and_only_while_cores_are_short_and_another_appends() {
        let (flooder, consumer) = (Principal(1), Principal(2));
        let surcharged = |core_wait_share, appender| {
            let (mut pace, now) = (State::default(), Time::default() + Duration::from_secs(1));
            pace.take(now, flooder, 4000 * READ_INTERVAL);
            pace.take(now, consumer, 1500 * READ_INTERVAL);
            pace.adjust(now, core_wait_share, &[appender])
        };
        assert_eq!(surcharged(0.5, Principal(3)), [flooder]);
        assert_eq!([surcharged(0.1, Principal(3)), surcharged(0.5, flooder)], [[]; 2]);
    }
}
