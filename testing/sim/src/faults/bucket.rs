//! One seed in seven has a bucket. It fails on a schedule of its own, beside the seed's other faults, and the seed
//! ends by restoring the cluster from it.

use std::time::Duration;

use fastrand::Rng;
use sennit_storage::MemoryBucket;
use sennit_wire::Time;

use crate::check::archives;
use crate::rng::{RngExt, ms};
use crate::{BucketFault, Shape, World};

/// These found bugs before there were buckets, and must go on doing what they did then.
const EARLIER_REGRESSIONS: &[u64] = &[210, 14938, 15281];

/// It draws on nothing that the rest of the seed does.
pub struct BucketFaults {
    random: Rng,
    pub next_at: Time,
    mean_gap: Duration,
    /// The bucket as it was at some moment of the faults.
    snapshot: Option<MemoryBucket>,
    snapshot_count: u32,
}

impl BucketFaults {
    pub fn of(seed: u64, shape: &mut Shape) -> Option<Self> {
        if !seed.is_multiple_of(7) || EARLIER_REGRESSIONS.contains(&seed) {
            return None;
        }
        let mut random = Rng::with_seed(seed.rotate_left(32));
        shape.storage.has_bucket = true;
        shape.cluster.stagger = [0, 0, 1][seed as usize / 7 % 3] % shape.cluster.lanes;
        shape.storage.local_bytes = random.pick(&[Some(0), Some(0), Some(16 << 10), Some(128 << 10), None]);
        shape.tuning.upload_after = ms(random.pick(&[100, 100, 300, 1000]));
        let mean_gap = ms(random.pick(&[150, 600, 3000]));
        Some(Self { random, next_at: Time(0), mean_gap, snapshot: None, snapshot_count: 0 })
    }

    pub fn act(&mut self, world: &mut World) {
        let random = &mut self.random;
        let fault = match random.u8(..8) {
            0 => BucketFault::DOWN,
            1 => BucketFault { delay: ms(random.pick(&[300, 4000])), ..BucketFault::default() },
            2 => BucketFault { error_percent: random.pick(&[5, 30]), ..BucketFault::default() },
            3 => BucketFault { damage_percent: random.pick(&[5, 30, 100]), ..BucketFault::default() },
            _ => BucketFault::default(),
        };
        world.set_bucket_fault(random.pick(&world.regions()), fault);
        self.next_at = world.now() + random.up_to(2 * self.mean_gap);
        // Reservoir sampling, with the later moments favoured since they have more.
        self.snapshot_count += 1;
        if random.u32(..self.snapshot_count) < 2 {
            self.snapshot = Some(world.bucket().clone());
        }
    }

    pub fn heal(&self, world: &mut World) {
        world.cluster.origins().for_each(|region| world.set_bucket_fault(region, BucketFault::default()));
    }

    /// The cluster must be settled, and is of no more use afterwards. Returns how many entries were restored.
    pub fn restore(mut self, world: &mut World) -> usize {
        let source = self.random.pick(&world.regions());
        match self.snapshot.filter(|_| !self.random.one_in(3)) {
            Some(snapshot) => archives::judge_restore(world, &snapshot, source, false),
            None => archives::judge_restore(world, &world.bucket().clone(), source, true),
        }
    }
}
