//! In four seeds of eleven, an operator adds lanes amid the other faults.

use std::time::Duration;

use fastrand::Rng;
use sennit_wire::AdminCommand;

use super::{FaultAction, Faults};
use crate::World;
use crate::rng::RngExt;

/// More would only slow a seed.
const MOST_LANES: u16 = 12;

/// It draws on nothing that the seed's other parts do.
pub struct Growth(Rng);

impl Growth {
    pub fn of(seed: u64) -> Option<Self> {
        (seed % 11 < 4).then(|| Self::always(seed))
    }

    pub fn always(seed: u64) -> Self {
        Self(Rng::with_seed(seed.rotate_left(36)))
    }

    /// Has the faults order it within `length`, so many times at most. Some come at once, so that the new lanes meet more faults.
    pub fn plan(&mut self, world: &World, faults: &mut Faults, length: Duration, times: u8) {
        for _ in 0..self.0.u8(times / 2..=times) {
            let wait = if self.0.one_in(4) { Duration::ZERO } else { self.0.up_to(length) };
            faults.agenda.push(world.now() + wait, FaultAction::Grow(Self(self.0.fork())));
        }
    }

    /// Orders it now, one time in so many.
    pub fn sometimes(&mut self, world: &mut World, rarity: u32) {
        if self.0.one_in(rarity) {
            self.order(world);
        }
    }

    /// Tells one region, which may be unable to hear it.
    pub(super) fn order(&mut self, world: &mut World) {
        let (region, now) = (self.0.pick(&world.regions()), world.layout().data_lane_count() as u16);
        let lanes = self.0.pick(&[now + 1, now + 2, 2 * now, 3 * now]).min(MOST_LANES);
        trace!("region {region} is told to grow to {lanes} lanes");
        world.order(region, AdminCommand::Grow { lanes });
    }
}
