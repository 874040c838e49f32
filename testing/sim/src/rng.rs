//! The few kinds of draw that the simulator makes.

use std::env;
use std::sync::LazyLock;
use std::time::Duration;

use fastrand::Rng;

/// The number in `SENNIT_SIM_SALT`, or zero. It is mixed into the seed of every world, and so changes each delay and
/// each server's own draws, as any change to the protocol would. A script must have the same verdict with every salt.
pub fn salt() -> u64 {
    static SALT: LazyLock<u64> = LazyLock::new(|| {
        env::var("SENNIT_SIM_SALT").map_or(0, |salt| salt.parse().expect("SENNIT_SIM_SALT is a number"))
    });
    *SALT
}

pub trait RngExt {
    fn one_in(&mut self, times: u32) -> bool;
    fn pick<T: Copy>(&mut self, choices: &[T]) -> T;
    /// Evenly from zero up to `longest`.
    fn up_to(&mut self, longest: Duration) -> Duration;
    /// As likely to be about a millisecond as about ten or a hundred, up to `longest`.
    fn any_scale(&mut self, longest: Duration) -> Duration;
}

impl RngExt for Rng {
    fn one_in(&mut self, times: u32) -> bool {
        self.u32(..times) == 0
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.u32(..choices.len() as u32) as usize]
    }

    fn up_to(&mut self, longest: Duration) -> Duration {
        Duration::from_nanos(self.u64(..=longest.as_nanos() as u64))
    }

    fn any_scale(&mut self, longest: Duration) -> Duration {
        let halvings = self.u32(..=longest.as_millis().max(1).ilog2());
        self.up_to(longest / (1 << halvings))
    }
}

pub const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}
