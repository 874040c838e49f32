//! What a token sends and reads through this node, and the quotas that slow it.
//!
//! Signal: the token's bytes, as they cross the port that its client is connected to. All three ports share one [`Meter`].
//! Action: once its bucket is empty, its connections queue, and share the rate equally.
//! Gauge:  `sennit_token_throttled_seconds_total`.
//! See:    journal/780.
//!
//! An append that waited could land long after its caller had died, against promise 7. The native port asks for signs of life,
//! but HTTP and Kafka's protocol have none. So their appends pass at once on a [`Loan`], and it is the answer that waits.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use sennit_wire::{Time, TokenBucket};
use tokio::time::{Instant, sleep};

use crate::fair_lock::{FairGuard, FairLock, Flow};

/// A token may save up what its quota allows in this long.
const BURST: Duration = Duration::from_millis(500);
/// A token that is this far behind its quota is usually lent no more.
pub const MAX_CREDIT: Duration = Duration::from_secs(30);
/// A wait is at least this long, so that a flood of small requests passes in batches.
const MIN_SLEEP: Duration = Duration::from_millis(4);
/// The quota may have been raised meanwhile.
const MAX_SLEEP: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Traffic {
    Appends,
    Reads,
}

/// One token's, on one node, as one of its connections has it. The default counts and limits nothing.
#[derive(Clone, Default)]
pub struct Meter(Option<Arc<Counts>>, Flow);

#[derive(Default)]
struct Counts {
    requests: AtomicU64,
    gates: [Gate; 2],
}

struct Gate {
    /// Zero for no quota.
    bytes_per_s: AtomicU64,
    bucket: Mutex<TokenBucket>,
    created: Instant,
    /// Only its holder watches the bucket. The others wait.
    queue: FairLock,
    /// What has passed on loans, and has yet to be charged.
    lent_bytes: AtomicU64,
    bytes: AtomicU64,
    throttled_us: AtomicU64,
}

/// The right to pass something. The token's other connections wait while it is held.
pub struct Passage<'a> {
    meter: &'a Meter,
    traffic: Traffic,
    _first: Option<FairGuard>,
}

/// Bytes of appends that have passed ahead of the quota. Dropping it charges them, whether or not they have had their turn.
pub struct Loan {
    meter: Meter,
    bytes: usize,
}

impl Default for Gate {
    fn default() -> Self {
        let (bytes_per_s, queue, lent_bytes, bytes, throttled_us) = Default::default();
        let bucket = Mutex::new(TokenBucket::FULL);
        Self { bytes_per_s, bucket, created: Instant::now(), queue, lent_bytes, bytes, throttled_us }
    }
}

impl Gate {
    fn quota(&self) -> Option<u64> {
        Some(self.bytes_per_s.load(Ordering::Relaxed)).filter(|it| *it > 0)
    }

    /// Returns for how long the bucket will then be empty.
    fn spend(&self, bytes: usize) -> Duration {
        let Some(rate) = self.quota().map(|it| it as f64) else { return Duration::ZERO };
        let mut bucket = self.bucket.lock();
        bucket.fill(Time::default() + self.created.elapsed(), rate, rate * BURST.as_secs_f64());
        bucket.spend(bytes as f64);
        bucket.time_in_debt(rate)
    }

    fn debt(&self) -> Duration {
        self.spend(0)
    }
}

impl Meter {
    pub fn counting() -> Self {
        Self(Some(Arc::default()), Flow::new())
    }

    pub fn for_new_connection(&self) -> Self {
        Self(self.0.clone(), Flow::new())
    }

    pub fn is_counting(&self) -> bool {
        self.0.is_some()
    }

    fn gate(&self, traffic: Traffic) -> Option<&Gate> {
        Some(&self.0.as_ref()?.gates[traffic as usize])
    }

    /// It takes effect at once, for those that are waiting too.
    pub fn set_quota(&self, traffic: Traffic, bytes_per_s: Option<u64>) {
        let Some(gate) = self.gate(traffic) else { return };
        gate.bytes_per_s.store(bytes_per_s.unwrap_or(0), Ordering::Relaxed);
        if bytes_per_s.is_none() {
            *gate.bucket.lock() = TokenBucket::FULL;
        }
    }

    /// In bytes a second.
    pub fn quota(&self, traffic: Traffic) -> Option<u64> {
        self.gate(traffic)?.quota()
    }

    pub fn count_requests(&self, count: usize) {
        self.0.iter().for_each(|it| _ = it.requests.fetch_add(count as u64, Ordering::Relaxed));
    }

    /// Counts bytes that pass without waiting. Returns for how long the token is now over its quota.
    pub fn charge(&self, traffic: Traffic, bytes: usize) -> Duration {
        let Some(gate) = self.gate(traffic) else { return Duration::ZERO };
        gate.bytes.fetch_add(bytes as u64, Ordering::Relaxed);
        gate.spend(bytes)
    }

    /// Whether more would have to wait.
    pub fn is_throttled(&self, traffic: Traffic) -> bool {
        let limited = self.gate(traffic).filter(|gate| gate.quota().is_some());
        limited.is_some_and(|gate| gate.queue.is_held() || !gate.debt().is_zero())
    }

    /// Counts the bytes, unless they would have to wait.
    pub fn try_admit(&self, traffic: Traffic, bytes: usize) -> bool {
        if self.is_throttled(traffic) {
            return false;
        }
        self.charge(traffic, bytes);
        true
    }

    /// For how long the quota takes to pay for so many bytes.
    pub fn cost(&self, traffic: Traffic, bytes: usize) -> Duration {
        self.quota(traffic).map_or(Duration::ZERO, |rate| Duration::from_secs_f64(bytes as f64 / rate as f64))
    }

    /// For how long the quota takes to pay for all the appends that have passed.
    pub fn backlog(&self) -> Duration {
        let lent =
            |gate: &Gate| self.cost(Traffic::Appends, gate.lent_bytes.load(Ordering::Relaxed) as usize);
        self.gate(Traffic::Appends).map_or(Duration::ZERO, |gate| gate.debt() + lent(gate))
    }

    /// Lets an append pass now, unless the token's backlog is beyond `credit`.
    pub fn lend(&self, bytes: usize, credit: Duration) -> Option<Loan> {
        let gate = self.gate(Traffic::Appends).filter(|_| self.backlog() <= credit)?;
        gate.lent_bytes.fetch_add(bytes as u64, Ordering::Relaxed);
        Some(Loan { meter: self.clone(), bytes })
    }

    /// Waits until the bytes may pass, and then [charges](Self::charge) them. It is safe to cancel.
    pub async fn admit(&self, traffic: Traffic, bytes: usize) -> Duration {
        self.passage(traffic, bytes).await.charge(bytes)
    }

    /// The same, for bytes that can be counted only afterwards. The guess decides only its place in the queue.
    pub async fn passage(&self, traffic: Traffic, guessed_bytes: usize) -> Passage<'_> {
        let Some(gate) = self.gate(traffic).filter(|gate| gate.quota().is_some()) else {
            return Passage { meter: self, traffic, _first: None };
        };
        let first = gate.queue.lock(self.1, guessed_bytes).await;
        while let Some(debt) = Some(gate.debt()).filter(|it| !it.is_zero()) {
            let wait = debt.clamp(MIN_SLEEP, MAX_SLEEP);
            sleep(wait).await;
            gate.throttled_us.fetch_add(wait.as_micros() as u64, Ordering::Relaxed);
        }
        Passage { meter: self, traffic, _first: Some(first) }
    }

    pub fn requests(&self) -> u64 {
        self.0.as_ref().map_or(0, |it| it.requests.load(Ordering::Relaxed))
    }

    pub fn bytes(&self, traffic: Traffic) -> u64 {
        self.gate(traffic).map_or(0, |it| it.bytes.load(Ordering::Relaxed))
    }

    /// For how long some of its connections have been waiting.
    pub fn time_throttled(&self, traffic: Traffic) -> Duration {
        Duration::from_micros(self.gate(traffic).map_or(0, |it| it.throttled_us.load(Ordering::Relaxed)))
    }
}

impl Passage<'_> {
    /// As [`Meter::charge`].
    pub fn charge(self, bytes: usize) -> Duration {
        self.meter.charge(self.traffic, bytes)
    }
}

impl Loan {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Waits for as long as the append itself would have.
    pub async fn repay(self) {
        let meter = self.meter.clone();
        let _turn = meter.passage(Traffic::Appends, self.bytes).await;
        drop(self);
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.meter.charge(Traffic::Appends, self.bytes);
        if let Some(gate) = self.meter.gate(Traffic::Appends) {
            gate.lent_bytes.fetch_sub(self.bytes as u64, Ordering::Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn connections_share_the_quota_by_bytes() {
        let meter = Meter::counting();
        meter.set_quota(Traffic::Appends, Some(100_000));
        let flood = async |bytes| {
            let (meter, mut passed) = (meter.for_new_connection(), 0);
            let send = async {
                loop {
                    meter.admit(Traffic::Appends, bytes).await;
                    passed += bytes;
                }
            };
            timeout(Duration::from_secs(10), send).await.ok();
            passed
        };
        let passed = join_all([1000, 1000, 2000, 8000].map(flood)).await;
        assert!(passed.iter().all(|it| (235_000..=305_000).contains(it)), "{passed:?}");
        assert!((1_049_000..=1_059_000).contains(&meter.bytes(Traffic::Appends)));
        assert!(meter.try_admit(Traffic::Reads, 1 << 30) && meter.try_admit(Traffic::Reads, 1));
    }

    #[tokio::test(start_paused = true)]
    async fn a_caller_that_hangs_up_on_its_loans_gains_only_the_credit() {
        let meter = Meter::counting();
        meter.set_quota(Traffic::Appends, Some(1000));
        let loans = Vec::from_iter(std::iter::from_fn(|| meter.lend(1000, MAX_CREDIT)));
        assert_eq!(loans.len(), 31);
        drop(loans);
        assert!(meter.lend(1, MAX_CREDIT).is_none() && meter.bytes(Traffic::Appends) == 31_000);
        sleep(Duration::from_secs(1)).await;
        let began = Instant::now();
        meter.lend(1, MAX_CREDIT).unwrap().repay().await;
        assert_eq!(began.elapsed().as_secs(), 29);
    }

    #[tokio::test(start_paused = true)]
    async fn a_change_reaches_those_that_wait() {
        for quota in [Some(1 << 30), None] {
            let (meter, began) = (Meter::counting(), Instant::now());
            meter.set_quota(Traffic::Reads, Some(1024));
            assert_eq!(meter.admit(Traffic::Reads, (1 << 20) + 512).await, Duration::from_secs(1024));
            assert!(!meter.try_admit(Traffic::Reads, 1));
            let change = async {
                sleep(Duration::from_secs(1)).await;
                meter.set_quota(Traffic::Reads, quota);
            };
            tokio::join!(meter.admit(Traffic::Reads, 1), change);
            assert!((1000..=1100).contains(&began.elapsed().as_millis()));
        }
    }
}
