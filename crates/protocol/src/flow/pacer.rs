//! The delay-based controller that paces class 4, and the token bucket that holds a sender to its rate.
//!
//! Signal: a queue in front of class 2 that stands above the target. The target rises with the jitter, which is the mean
//!         fall from one reading to the next. A growing queue adds nothing to that, so it is measured at any load.
//! Action: class 4 starts at full speed. What it was delivering when a queue formed is the bandwidth that the foreground
//!         leaves, as in BBR, and it is cut to a little under that. It then returns to that limit, lingers there,
//!         and leaves it ever faster, as in CUBIC (RFC 9438).
//! Gauges: `sennit_background_*`.
//!
//! See journal/290.

use std::time::Duration;

use sennit_wire::Time;

use crate::timeouts::{BASE_DELAY_PERIOD, DELAY_READING_TIMEOUT};

const MIN_TARGET: Duration = Duration::from_millis(2);
/// The target while readings are sparse, and too few to tell the jitter.
const UNSURE_TARGET: Duration = Duration::from_millis(20);
/// A queue counts once it has been so many times the jitter above [`MIN_TARGET`] for so many ticks.
const STANDING: [(u32, usize); 2] = [(32, 2), (12, READINGS)];
const READINGS: usize = 5;
/// About how many readings the jitter is averaged over.
const JITTER_READINGS: u32 = 32;
/// No fall counts for more, since it may be a queue that has drained.
const MAX_FALL: Duration = Duration::from_millis(10);
/// A queue is [too long](Pacer::is_overrun) at this delay.
const OVERRUN_DELAY: Duration = Duration::from_millis(5);
/// Repair must end, however busy the node is.
const MIN_BYTES_PER_S: u64 = 1 << 20;
const FULL_BYTES_PER_S: u64 = 4 << 30;
const UNUSED_BYTES_PER_S: f64 = 4096.0;
/// The share of the limit that a cut takes away, and how long it takes to regain.
const CUT: f64 = 0.2;
const RECOVERY: Duration = Duration::from_millis(600);
/// A queue that stays is given this long to answer each cut.
const CUT_INTERVAL: Duration = Duration::from_millis(100);
/// A queue that has stood for this long was no chance.
const LONG_QUEUE: Duration = Duration::from_millis(240);
/// For each tick.
const PEAK_DECAY: f64 = 0.98;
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
    /// The standing queue at the last tick. It is zero if that was within the target.
    pub delay: Duration,
    pub jitter: Duration,
    /// The link is known to have room for this much, so no queue is put down to a lower rate.
    pub safe_bytes_per_s: u64,
    /// How many it is the mean of.
    jitter_readings: u32,
    /// The last readings, the newest first.
    readings: [Duration; READINGS],
    used_bytes_per_s: f64,
    peak_bytes_per_s: f64,
    /// Since the last tick.
    bytes: u64,
    ticked: Time,
    limit: Option<Limit>,
    busy: Busy,
    /// When it last cut for the present queue, and how long that was.
    queue: Option<(Time, Duration)>,
}

/// The time since a reading was last within the target. A sender fills buffers at first and then waits for them, so only its
/// mean rate over all that time is what the link delivered.
#[derive(Default)]
struct Busy {
    since: Time,
    bytes: f64,
}

impl Busy {
    fn bytes_per_s(&self, now: Time) -> f64 {
        self.bytes / (now - self.since).max(SMOOTHING).as_secs_f64()
    }
}

/// What class 4 was using when there was last a queue.
#[derive(Clone, Copy)]
struct Limit {
    bytes_per_s: f64,
    at: Time,
    /// The queue was long, or the one before formed at about the same rate. Any other may have been chance, and is soon forgotten.
    is_confirmed: bool,
}

impl Default for Pacer {
    fn default() -> Self {
        Self {
            bytes_per_s: FULL_BYTES_PER_S,
            delay: Duration::ZERO,
            jitter: Duration::ZERO,
            safe_bytes_per_s: 0,
            jitter_readings: 1,
            readings: Default::default(),
            used_bytes_per_s: 0.0,
            peak_bytes_per_s: 0.0,
            bytes: 0,
            ticked: Time::default(),
            limit: None,
            busy: Busy::default(),
            queue: None,
        }
    }
}

impl Pacer {
    pub fn record(&mut self, bytes: u64) {
        self.record_sent(bytes);
        self.record_delivered(bytes);
    }

    /// For bytes that may wait long where no reading sees them, so that their delivery is recorded apart.
    pub fn record_sent(&mut self, bytes: u64) {
        self.bytes = self.bytes.saturating_add(bytes);
    }

    pub fn record_delivered(&mut self, bytes: u64) {
        self.busy.bytes += bytes as f64;
    }

    /// Whether there is a long queue though class 4 is near its least rate, which the link may therefore have no room for.
    /// On a link that is known to be thin, one reading is enough. On any other, that would take jitter for a queue.
    pub fn is_overrun(&self, is_link_thin: bool) -> bool {
        let has_queue = match is_link_thin {
            true => self.readings.iter().any(|reading| *reading > OVERRUN_DELAY),
            false => self.delay > OVERRUN_DELAY && self.is_near_least(),
        };
        has_queue && self.used_bytes_per_s < 4.0 * MIN_BYTES_PER_S as f64
    }

    pub fn is_near_least(&self) -> bool {
        self.bytes_per_s < 4 * MIN_BYTES_PER_S
    }

    pub fn tick(&mut self, now: Time, reading: Duration) {
        let (elapsed, memory) = ((now - self.ticked).as_secs_f64(), SMOOTHING.as_secs_f64());
        self.used_bytes_per_s = (self.used_bytes_per_s * memory + self.bytes as f64) / (memory + elapsed);
        (self.ticked, self.bytes) = (now, 0);

        self.peak_bytes_per_s = self.used_bytes_per_s.max(self.peak_bytes_per_s * PEAK_DECAY);

        self.record_reading(reading);
        if self.delay.is_zero() {
            self.end_queue(now);
            self.recover(now);
        } else {
            self.cut(now);
        }
    }

    /// Averaging in a silence, or a reading that sparse traffic has left in place, would make the first jitter look like a queue.
    fn update_jitter(&mut self, reading: Duration) {
        if self.readings == [Duration::ZERO; READINGS] {
            (self.jitter, self.jitter_readings) = (self.jitter - self.jitter / JITTER_READINGS, 1);
        } else if reading != self.readings[0] || reading.is_zero() {
            let fall = self.readings[0].saturating_sub(reading).min(MAX_FALL);
            self.jitter_readings = JITTER_READINGS.min(self.jitter_readings + 1);
            self.jitter = (self.jitter * (self.jitter_readings - 1) + fall) / self.jitter_readings;
        }
    }

    fn record_reading(&mut self, reading: Duration) {
        self.update_jitter(reading);
        self.readings.rotate_right(1);
        self.readings[0] = reading;
        self.delay = Duration::ZERO;
        // Sparse traffic leaves a reading in place for several ticks, so two chance delays can look like a standing queue.
        let is_sparse = self.readings.windows(2).any(|pair| pair[0] == pair[1] && !pair[0].is_zero());
        let is_unsure = is_sparse && self.jitter_readings < JITTER_READINGS / 2;
        let least = if is_unsure { UNSURE_TARGET } else { MIN_TARGET };
        for (factor, ticks) in STANDING {
            let lowest = self.readings[..ticks].iter().copied().fold(reading, Duration::min);
            if lowest > least.max(MIN_TARGET + factor * self.jitter) {
                self.delay = self.delay.max(lowest);
            }
        }
    }

    fn cut(&mut self, now: Time) {
        let is_draining =
            self.queue.is_some_and(|(at, delay)| now - at < CUT_INTERVAL || self.delay < delay * 3 / 4);
        // A queue that class 4 had no part in says nothing of the rate that it could have.
        if is_draining || self.used_bytes_per_s < self.safe_bytes_per_s.max(MIN_BYTES_PER_S / 2) as f64 {
            return;
        }
        reached!("background work gave way to a queue");
        // What is used dips whenever a feed waits for credit, so the first cut is from its peak.
        let delivered = if self.queue.is_some() { self.used_bytes_per_s } else { self.peak_bytes_per_s };
        let bytes_per_s = delivered.min(self.bytes_per_s as f64);
        let is_confirmed = self.limit.is_some_and(|last| match self.queue {
            Some(_) => last.is_confirmed,
            None => (0.7..1.6).contains(&(bytes_per_s / last.bytes_per_s)),
        });
        self.limit = Some(Limit { bytes_per_s, at: now, is_confirmed });
        self.queue = Some((now, self.delay));
        let least = (self.busy.bytes_per_s(now) / 2.0).min(bytes_per_s);
        self.bytes_per_s = MIN_BYTES_PER_S.max((bytes_per_s * (1.0 - CUT)).max(least) as u64);
    }

    fn end_queue(&mut self, now: Time) {
        if self.readings[0] > MIN_TARGET + 4 * self.jitter {
            return;
        }
        // With nothing delivered yet, the link is unmeasured. A limit of zero would never grow.
        if self.queue.is_some() && now - self.busy.since >= LONG_QUEUE && self.busy.bytes > 0.0 {
            self.limit = Some(Limit { bytes_per_s: self.busy.bytes_per_s(now), at: now, is_confirmed: true });
            self.bytes_per_s = MIN_BYTES_PER_S.max((self.busy.bytes_per_s(now) * (1.0 - CUT)) as u64);
        }
        (self.queue, self.busy) = (None, Busy { since: now, bytes: 0.0 });
    }

    fn recover(&mut self, now: Time) {
        let Some(limit) = self.limit else { return };
        let calm = (now - limit.at).div_duration_f64(RECOVERY);
        if calm >= 2.0 && self.used_bytes_per_s < UNUSED_BYTES_PER_S {
            (self.limit, self.bytes_per_s) = (None, FULL_BYTES_PER_S);
            return;
        }
        let (share, headroom) = match limit.is_confirmed {
            true => (1.0 + CUT * (calm - 1.0).powi(3), 2.0),
            false => ((1.0 - CUT) * (8.0 * calm * calm).min(32.0).exp2(), 8.0),
        };
        // A rate that stays near what is used cannot run away while a distant sender has yet to obey it.
        let bytes_per_s = (limit.bytes_per_s * share).min(headroom * self.peak_bytes_per_s);
        self.bytes_per_s = self.bytes_per_s.max(bytes_per_s as u64);
    }
}

/// One of bytes, with the burst and the debt that background work may have.
#[derive(Default)]
pub(crate) struct TokenBucket(sennit_wire::TokenBucket);

impl TokenBucket {
    /// Fills the bucket at this rate, and returns when it will have tokens.
    pub fn ready_at(&mut self, now: Time, bytes_per_s: u64) -> Time {
        let rate = bytes_per_s.max(1) as f64;
        self.0.limit_debt(rate * MAX_DEBT.as_secs_f64());
        self.0.fill(now, rate, MIN_BURST_BYTES.max(rate * BURST.as_secs_f64()));
        if self.0.balance() > 0.0 {
            now
        } else {
            now + self.0.time_in_debt(rate).max(Duration::from_micros(100))
        }
    }

    pub fn spend(&mut self, bytes: u64) {
        self.0.spend(bytes as f64);
    }

    pub fn refund(&mut self, bytes: u64) {
        self.0.spend(-(bytes as f64));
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
    #[ignore = "open bug: BUG-2042"]
    #[should_panic(expected = "30000000, 0: ")]
    fn open_bug_the_pacer_fills_most_of_a_link_and_keeps_its_queue_short() {
        for (bytes_per_s, lag_ticks, max_ms) in [(30e6, 0, 5), (1e9, 0, 5), (30e6, 8, 30), (200e6, 8, 30)] {
            let (share, longest) = fill_link(bytes_per_s, lag_ticks);
            assert!(
                share > 0.8 && longest.as_millis() <= max_ms,
                "{bytes_per_s}, {lag_ticks}: {share}, {longest:?}"
            );
        }
    }

    #[test]
    #[ignore = "open bug: BUG-2042"]
    #[should_panic(expected = "30000000, 0: ")]
    fn open_bug_a_pacer_that_has_seen_the_most_noise_still_gives_way_to_a_queue() {
        for (bytes_per_s, lag_ticks) in [(30e6, 0), (1e9, 0), (30e6, 8), (200e6, 8)] {
            let noisy = Pacer { jitter: MAX_FALL / 8, ..Pacer::default() };
            let (share, longest) = fill_link_with(noisy, bytes_per_s, lag_ticks);
            assert!(
                share > 0.8 && longest.as_millis() <= 80,
                "{bytes_per_s}, {lag_ticks}: {share}, {longest:?}"
            );
        }
    }

    /// BUG-3980.
    #[test]
    fn the_rate_recovers_from_a_long_queue_that_ended_before_any_delivery() {
        let mut pacer = Pacer::default();
        for tick in 1..=20 {
            pacer.record_sent(if tick > 15 { 100_000 } else { 0 });
            pacer.tick(Time(tick * 20_000_000), Duration::from_millis(50 + tick));
        }
        assert!(pacer.bytes_per_s < FULL_BYTES_PER_S);
        pacer.tick(Time(21 * 20_000_000), Duration::ZERO);
        for tick in 22..=500 {
            pacer.record(pacer.bytes_per_s / 50);
            pacer.tick(Time(tick * 20_000_000), Duration::ZERO);
        }
        assert!(!pacer.is_near_least(), "{}", pacer.bytes_per_s);
    }

    /// BUG-2702. These are the readings of a sender whose region had no appends.
    #[test]
    fn a_few_sparse_readings_show_only_a_long_queue() {
        let is_cut = |scale: u64| {
            let mut pacer = Pacer::default();
            for (tick, delay_ms) in (1..).zip([4, 4, 4, 4, 4, 5, 5, 11, 11, 9, 9, 9, 9]) {
                pacer.record(100_000);
                pacer.tick(Time(tick * 20_000_000), Duration::from_millis(scale * delay_ms));
            }
            pacer.bytes_per_s < FULL_BYTES_PER_S
        };
        assert_eq!([1, 10].map(is_cut), [false, true]);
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
