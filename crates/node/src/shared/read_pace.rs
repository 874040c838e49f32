//! How fast each token's reads are taken from its sockets: a token bucket.
//!
//! The server shares out the work of finding pages, but must first take each read on. A flood would keep it busy with
//! that alone (BUG-384), so the flood is left in its own connections.
//!
//! A rate that thousands of honest readers need is too high for a machine with no core to spare. So there is a surcharge.
//!
//! Signal: the share of its time that the engine's thread was ready to run, and had no core.
//! Action: while that is high the surcharge doubles, and otherwise it falls by one (AIMD). A token pays it only while
//!         another is appending.
//! See:    journal/511, and the gauge `sennit_read_surcharge`.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use sennit_wire::{Principal, Request};

use crate::timeouts::{READ_BURST, READ_INTERVAL, READ_PAUSE};

const MAX_CORE_WAIT_SHARE: f64 = 0.1;
const MAX_SURCHARGE: u32 = 8;

#[derive(Default)]
pub struct ReadPace(Mutex<Buckets>);

#[derive(Default)]
struct Buckets {
    /// When each principal's will be full again.
    full_at: FxHashMap<Principal, Instant>,
    /// A read costs so many times more.
    surcharge: u32,
    appenders: Vec<Principal>,
}

impl ReadPace {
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
        self.take(Instant::now(), principal, cost)
    }

    /// Takes a reading of the signal, and some of the principals that have lately appended. Returns the surcharge.
    pub fn adjust(&self, core_wait_share: f64, appenders: Vec<Principal>) -> u32 {
        let mut buckets = self.0.lock();
        buckets.surcharge = match core_wait_share > MAX_CORE_WAIT_SHARE {
            true => (2 * buckets.surcharge).clamp(1, MAX_SURCHARGE),
            false => buckets.surcharge.saturating_sub(1),
        };
        buckets.appenders = appenders;
        buckets.surcharge
    }

    fn take(&self, now: Instant, principal: Principal, cost: Duration) -> Duration {
        let mut buckets = self.0.lock();
        let has_rival = buckets.appenders.iter().any(|appender| *appender != principal);
        let price = if has_rival { cost * (1 + buckets.surcharge) } else { cost };
        let full_at = buckets.full_at.entry(principal).or_insert(now);
        *full_at = now.max(*full_at) + price;
        full_at.checked_duration_since(now + READ_BURST).map_or(Duration::ZERO, |debt| debt + READ_PAUSE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// BUG-384.
    #[test]
    fn a_flood_is_taken_in_batches_at_its_own_tokens_pace() {
        let (pace, began) = (ReadPace::default(), Instant::now());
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

    /// How many of a flood's reads are taken in a second, once it has spent what it had saved.
    fn reads_per_s(pace: &ReadPace, principal: Principal) -> usize {
        pace.0.lock().full_at.clear();
        let began = Instant::now();
        let times =
            std::iter::successors(Some(began), |now| Some(*now + pace.take(*now, principal, READ_INTERVAL)));
        let seconds = times.map(|now| (now - began).as_secs());
        seconds.take_while(|second| *second < 2).filter(|second| *second == 1).count()
    }

    /// BUG-384.
    #[test]
    fn a_flood_gives_way_to_anothers_appends_only_while_cores_are_short() {
        let (pace, reader, appender) = (ReadPace::default(), Principal(1), Principal(2));
        let run_at = |core_wait_share| (0..8).for_each(|_| _ = pace.adjust(core_wait_share, vec![appender]));
        run_at(0.3);
        assert!((2000..2500).contains(&reads_per_s(&pace, reader)));
        assert!(reads_per_s(&pace, appender) > 19_000);
        run_at(0.03);
        assert!(reads_per_s(&pace, reader) > 19_000);
    }
}
