//! A token bucket, which holds a user of anything to a rate, and lets it save up a burst.

use std::time::Duration;

use crate::Time;

/// It may be overdrawn, and is then empty until that is paid off. So a use of any size can pass, or be charged afterwards.
///
/// Its owner keeps the rate and the capacity, and may change them at any time.
#[derive(Clone, Copy, Debug, Default)]
pub struct TokenBucket {
    balance: f64,
    filled: Time,
}

impl TokenBucket {
    /// One that its first [fill](Self::fill) finds full.
    pub const FULL: Self = Self { balance: f64::INFINITY, filled: Time(0) };

    /// Adds what it has gained since it was last filled.
    pub fn fill(&mut self, now: Time, per_s: f64, capacity: f64) {
        self.balance = capacity.min(self.balance + per_s * (now - self.filled).as_secs_f64());
        self.filled = self.filled.max(now);
    }

    pub fn balance(&self) -> f64 {
        self.balance
    }

    /// A negative amount is a refund.
    pub fn spend(&mut self, amount: f64) {
        self.balance -= amount;
    }

    /// Forgives all but so much of its debt.
    pub fn limit_debt(&mut self, most: f64) {
        self.balance = self.balance.max(-most);
    }

    /// How long its debt takes to pay off at this rate, from when it was last filled.
    pub fn time_in_debt(&self, per_s: f64) -> Duration {
        Duration::try_from_secs_f64((-self.balance / per_s).max(0.0)).unwrap_or(Duration::MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_saves_up_no_more_than_its_capacity_and_pays_off_a_debt_at_its_present_rate() {
        let (mut bucket, second) = (TokenBucket::FULL, |count| Time::default() + Duration::from_secs(count));
        bucket.fill(second(0), 100.0, 50.0);
        bucket.spend(450.0);
        assert_eq!(bucket.time_in_debt(100.0), Duration::from_secs(4));
        bucket.fill(second(1), 200.0, 50.0);
        assert_eq!(bucket.time_in_debt(200.0), Duration::from_secs(1));
        bucket.fill(second(60), 200.0, 50.0);
        assert_eq!((bucket.balance(), bucket.time_in_debt(200.0)), (50.0, Duration::ZERO));
    }
}
