//! The delay-based controller that paces class 4, and the token bucket that holds a sender to its rate.
//!
//! Signal:   a growing queue in front of class 2 that is above the target. That is 2 ms, or up to 8 ms on a
//!           machine whose readings are noisy even without class 4.
//!           A reading that may be such noise counts only for what has stood for several ticks, less the mean noise.
//! Decrease: to 4/5 of what class 4 was really using, and by half at most for what may be noise.
//! Increase: to a margin above what it is using. The margin grows with the time since the last queue,
//!           as in CUBIC, so the rate lingers near the last limit and then leaves it quickly.
//!           Once class 4 is idle and there is no queue, the next work begins at the first rate again.
//! Why:      a rate that follows what is *used* cannot run away while a distant sender has yet to obey it.
//! See:      journal/88, and the gauges `sennit_background_*`.
//!
//! See journal/131.

use std::time::Duration;

use sennit_wire::Time;

use crate::timeouts::{BASE_DELAY_PERIOD, DELAY_READING_TIMEOUT};

const MIN_TARGET: Duration = Duration::from_millis(2);
const MAX_TARGET: Duration = Duration::from_millis(8);
/// On shared VMs, one reading in a hundred is this many times the mean.
const NOISE_FACTOR: u32 = 5;
/// About how many ticks the noise is averaged over.
const NOISE_TICKS: u32 = 50;
/// A reading may be noise unless it is this many times the mean.
const SPIKE_FACTOR: u32 = 10;
/// Such a reading counts only if the queue has stood for this many ticks.
const STANDING_TICKS: usize = 5;
/// A queue is [too long](Pacer::is_overrun) at this delay, or at three times the noise.
const OVERRUN_DELAY: Duration = Duration::from_millis(5);
/// Repair must end, however busy the node is.
const MIN_BYTES_PER_S: u64 = 1 << 20;
const FIRST_BYTES_PER_S: u64 = 32 << 20;
const UNUSED_BYTES_PER_S: f64 = 4096.0;
/// The margin reaches its largest, a half, after this long with no queue.
const RAMP: Duration = Duration::from_secs(2);
/// About how far back the measured rate looks.
const SMOOTHING: Duration = Duration::from_millis(60);

/// A bucket holds enough for a timer to be this late, and for one message.
const BURST: Duration = Duration::from_millis(3);
const MIN_BURST_BYTES: f64 = 16384.0;
/// However large a record is, the next waits no longer than this, since an epoch may be waiting for it.
const MAX_DEBT: Duration = Duration::from_millis(100);

/// A reading is the lowest of at least this many samples, and of a whole tick's.
const MIN_SAMPLES: u32 = 4;

pub(super) struct Pacer {
    pub bytes_per_s: u64,
    /// The signal at the last tick.
    pub delay: Duration,
    /// The mean signal while class 4 is too slow to be its cause.
    noise: Duration,
    /// The last readings, the newest last.
    readings: [Duration; STANDING_TICKS],
    used_bytes_per_s: f64,
    /// Since the last tick.
    bytes: u64,
    ticked: Time,
    congested_at: Option<Time>,
}

impl Default for Pacer {
    fn default() -> Self {
        Self {
            bytes_per_s: FIRST_BYTES_PER_S,
            delay: Duration::ZERO,
            noise: Duration::ZERO,
            readings: Default::default(),
            used_bytes_per_s: 0.0,
            bytes: 0,
            ticked: Time::default(),
            congested_at: None,
        }
    }
}

impl Pacer {
    pub fn record(&mut self, bytes: u64) {
        self.bytes = self.bytes.saturating_add(bytes);
    }

    /// Whether there is a long queue though class 4 is near its least rate, which the link may therefore have no room for.
    pub fn is_overrun(&self) -> bool {
        self.readings[STANDING_TICKS - 1] > OVERRUN_DELAY.max(3 * self.noise)
            && self.used_bytes_per_s < 4.0 * MIN_BYTES_PER_S as f64
    }

    pub fn tick(&mut self, now: Time, delay: Duration) {
        let elapsed = (now - std::mem::replace(&mut self.ticked, now)).as_secs_f64();
        let memory = SMOOTHING.as_secs_f64();
        let bytes = self.used_bytes_per_s * memory + std::mem::take(&mut self.bytes) as f64;
        self.used_bytes_per_s = bytes / (memory + elapsed);
        if self.used_bytes_per_s < 2.0 * MIN_BYTES_PER_S as f64 {
            self.noise = (self.noise * (NOISE_TICKS - 1) + delay.min(MAX_TARGET)) / NOISE_TICKS;
        }
        let target = (NOISE_FACTOR * self.noise).clamp(MIN_TARGET, MAX_TARGET);
        self.readings.rotate_left(1);
        self.readings[STANDING_TICKS - 1] = delay;
        let may_be_noise = delay <= SPIKE_FACTOR * self.noise;
        let standing = self.readings.into_iter().fold(delay, Duration::min);
        let delay = if may_be_noise { standing.saturating_sub(self.noise) } else { delay };
        // One reading may last for several ticks, and a queue that is shrinking needs no second cut.
        let is_growing = delay > std::mem::replace(&mut self.delay, delay).max(target);

        // A queue that class 4 had no part in says nothing of the rate that it could have.
        if is_growing && self.used_bytes_per_s > MIN_BYTES_PER_S as f64 / 2.0 {
            reached!("background work gave way to a queue");
            // What is used dips whenever a feed waits for credit.
            let least = MIN_BYTES_PER_S.max(if may_be_noise { self.bytes_per_s / 2 } else { 0 });
            self.bytes_per_s = self.bytes_per_s.min((self.used_bytes_per_s * 0.8) as u64).max(least);
            self.congested_at = Some(now);
        } else if delay <= target {
            let calm = self.congested_at.map_or(RAMP, |at| RAMP.min(now - at));
            let margin = calm.div_duration_f64(RAMP) / 2.0;
            self.bytes_per_s = self.bytes_per_s.max((self.used_bytes_per_s * (1.0 + margin)) as u64);
            if calm == RAMP && self.used_bytes_per_s < UNUSED_BYTES_PER_S {
                self.bytes_per_s = self.bytes_per_s.max(FIRST_BYTES_PER_S);
            }
        }
    }
}

/// It may be overdrawn by one message, and is then empty until that is paid off.
#[derive(Default)]
pub(crate) struct TokenBucket {
    bytes: f64,
    filled: Time,
}

impl TokenBucket {
    /// Fills the bucket at this rate, and returns when it will have tokens.
    pub fn ready_at(&mut self, now: Time, bytes_per_s: u64) -> Time {
        let rate = bytes_per_s.max(1) as f64;
        let elapsed = now - std::mem::replace(&mut self.filled, now);
        let capacity = MIN_BURST_BYTES.max(rate * BURST.as_secs_f64());
        let balance = self.bytes.max(-rate * MAX_DEBT.as_secs_f64());
        self.bytes = capacity.min(balance + rate * elapsed.as_secs_f64());
        if self.bytes > 0.0 { now } else { now + Duration::from_secs_f64((-self.bytes / rate).max(1e-4)) }
    }

    pub fn spend(&mut self, bytes: u64) {
        self.bytes -= bytes as f64;
    }

    pub fn refund(&mut self, bytes: u64) {
        self.bytes += bytes as f64;
    }
}

/// Finding the standing queue in a series of delays, as LEDBAT does (RFC 6817, section 3.4.2).
///
/// The lowest recent delay, less the lowest of the last few seconds, is time spent in a queue that
/// never emptied. A burst or a hiccup does not show in it, and nor does the offset between two clocks.
pub(super) struct DelayFilter {
    /// The lowest sample since the last reading, and how many there have been.
    lowest_us: i64,
    samples: u32,
    reading: Option<(i64, Time)>,
    base_us: [i64; 2],
    period_ends: Time,
}

impl Default for DelayFilter {
    fn default() -> Self {
        let period_ends = Time::default();
        Self { lowest_us: i64::MAX, samples: 0, reading: None, base_us: [i64::MAX; 2], period_ends }
    }
}

impl DelayFilter {
    pub fn record(&mut self, delay_us: i64) {
        self.lowest_us = self.lowest_us.min(delay_us);
        self.samples = self.samples.saturating_add(1);
    }

    pub fn tick(&mut self, now: Time) {
        if self.samples < MIN_SAMPLES {
            return;
        }
        if now >= self.period_ends {
            (self.base_us, self.period_ends) = ([i64::MAX, self.base_us[0]], now + BASE_DELAY_PERIOD);
        }
        self.base_us[0] = self.base_us[0].min(self.lowest_us);
        (self.reading, self.lowest_us, self.samples) = (Some((self.lowest_us, now)), i64::MAX, 0);
    }

    fn base_us(&self) -> i64 {
        self.base_us[0].min(self.base_us[1])
    }

    /// The delay with no queue. It means something only if one clock timed both ends.
    pub fn base(&self) -> Duration {
        Duration::from_micros(self.base_us().max(0) as u64)
    }

    /// None if there has been too little traffic to tell.
    pub fn standing(&self, now: Time) -> Option<Duration> {
        let (lowest_us, _) = self.reading.filter(|(_, at)| now - *at < DELAY_READING_TIMEOUT)?;
        Some(Duration::from_micros(lowest_us.abs_diff(self.base_us())))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// Runs a greedy sender through a FIFO link, with its rate obeyed so many ticks late. Returns the
    /// share of the link that it used after the first two seconds, and the longest queue then.
    fn fill_link(bytes_per_s: f64, lag_ticks: usize) -> (f64, Duration) {
        fill_link_with(Pacer::default(), bytes_per_s, lag_ticks)
    }

    fn fill_link_with(mut pacer: Pacer, bytes_per_s: f64, lag_ticks: usize) -> (f64, Duration) {
        const TICK_S: f64 = 0.02;
        let mut queue_bytes = 0.0;
        let mut rates = VecDeque::from(vec![0; lag_ticks]);
        let (mut carried_bytes, mut longest) = (0.0, Duration::ZERO);
        for tick in 1..=600 {
            rates.push_back(pacer.bytes_per_s);
            queue_bytes += rates.pop_front().unwrap() as f64 * TICK_S;
            let bytes = f64::min(queue_bytes, bytes_per_s * TICK_S);
            queue_bytes -= bytes;
            let delay = Duration::from_secs_f64(queue_bytes / bytes_per_s);
            pacer.record(bytes as u64);
            pacer.tick(Time(tick * 20_000_000), delay);
            if tick > 100 {
                (carried_bytes, longest) = (carried_bytes + bytes, longest.max(delay));
            }
        }
        (carried_bytes / (500.0 * TICK_S * bytes_per_s), longest)
    }

    #[test]
    fn noise_that_class_4_does_not_cause_does_not_stop_it() {
        let (mut pacer, mut random) = (Pacer::default(), fastrand::Rng::with_seed(1));
        for tick in 1..=500 {
            // Exponential with a mean of 1.5 ms, much as on busy VMs. Class 4 begins after two seconds.
            let delay = Duration::from_secs_f64(-0.0015 * (1.0 - random.f64()).ln());
            pacer.record(if tick > 100 { pacer.bytes_per_s.min(200 << 20) / 50 } else { 0 });
            pacer.tick(Time(tick * 20_000_000), delay);
        }
        assert!(pacer.bytes_per_s > 100 << 20, "{}", pacer.bytes_per_s);
    }

    #[test]
    fn the_pacer_fills_most_of_a_link_and_keeps_its_queue_short() {
        for (bytes_per_s, lag_ticks, max_ms) in [(30e6, 0, 5), (1e9, 0, 5), (30e6, 8, 30), (200e6, 8, 30)] {
            let (share, longest) = fill_link(bytes_per_s, lag_ticks);
            assert!(
                share > 0.8 && longest.as_millis() <= max_ms,
                "{bytes_per_s}, {lag_ticks}: {share}, {longest:?}"
            );
        }
    }

    #[test]
    fn a_pacer_that_has_seen_the_most_noise_still_gives_way_to_a_queue() {
        for (bytes_per_s, lag_ticks) in [(30e6, 0), (1e9, 0), (30e6, 8), (200e6, 8)] {
            let noisy = Pacer { noise: MAX_TARGET, ..Pacer::default() };
            let (share, longest) = fill_link_with(noisy, bytes_per_s, lag_ticks);
            assert!(
                share > 0.8 && longest.as_millis() <= 80,
                "{bytes_per_s}, {lag_ticks}: {share}, {longest:?}"
            );
        }
    }

    #[test]
    fn only_a_queue_that_never_empties_shows() {
        let (mut filter, now) = (DelayFilter::default(), Time(0));
        let mut read = |delays_us: [i64; 4]| {
            // The sender's clock is an hour ahead.
            delays_us.iter().for_each(|delay_us| filter.record(delay_us - 3_600_000_000));
            filter.tick(now);
            filter.standing(now).unwrap().as_micros()
        };
        assert_eq!(read([100, 300, 200, 100]), 0);
        assert_eq!(read([90_000, 40_000, 100, 500]), 0);
        assert_eq!(read([5100, 5300, 7000, 6000]), 5000);
    }
}
