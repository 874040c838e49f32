//! One seed in seven has a bucket. It fails on a schedule of its own, beside the seed's other faults, and the seed
//! ends by restoring the cluster from it.
//!
//! In half of those the bucket also loses things: it is emptied, an object is lost or damaged, or one node or every
//! node sees another bucket. During the faults that may take the last copy, so the objects are put back when they end. Once the cluster
//! has settled, it loses some that can be repaired, and for good, or is rolled back. A third of the restored
//! clusters are at last started on old disks.

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use sennit_storage::MemoryBucket;
use sennit_wire::{Index, NodeId, Origin, Stream, Time};

use super::Faults;
use crate::check::archives::{self, Archives, JUST_READ, Snapshot};
use crate::rng::{RngExt, ms};
use crate::{BucketFault, ObjectHarm, Shape, World, liveness};

/// These found bugs before there were buckets, and must go on doing what they did then.
const EARLIER_REGRESSIONS: &[u64] = &[210, 14938, 15281];

/// It draws on nothing that the rest of the seed does.
pub struct BucketFaults {
    random: Rng,
    pub next_at: Time,
    mean_gap: Duration,
    /// The bucket as it was at some moment of the faults.
    snapshot: Option<Snapshot>,
    snapshot_count: u32,
    losses: Option<Losses>,
}

struct Losses {
    random: Rng,
    /// A seed has one or the other, since an operator who marks a bucket must know that it is the right one.
    has_other_buckets: bool,
    counts: BTreeMap<&'static str, u64>,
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
        if seed / 7 % 5 == 4 {
            // Routine polls are then rare, so only the checks before each write, deletion and eviction find a fault.
            shape.tuning.upload_after = ms([3000, 8000][seed as usize / 35 % 2]);
        }
        let mean_gap = ms(random.pick(&[150, 600, 3000]));
        let losses = (seed / 7 % 2 == 1).then(|| Losses {
            random: Rng::with_seed(seed.rotate_left(16)),
            has_other_buckets: (seed / 14).is_multiple_of(4),
            counts: BTreeMap::new(),
        });
        Some(Self { random, next_at: Time(0), mean_gap, snapshot: None, snapshot_count: 0, losses })
    }

    pub fn act(&mut self, world: &mut World) {
        archives::judge_verdicts(world);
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
            self.snapshot = Some(snapshot(world, false));
        }
        self.losses.iter_mut().for_each(|losses| losses.act(world));
    }

    pub fn heal(&self, world: &mut World) {
        world.cluster.origins().for_each(|region| world.set_bucket_fault(region, BucketFault::default()));
        world.put_back_objects();
        assert_eq!(world.take_other_buckets(), 0, "O1: a node wrote to a bucket that is not its region's");
    }

    /// The cluster must be settled. Returns how often the seed's bucket has met each kind of loss.
    pub fn lose_for_good(&mut self, world: &mut World, faults: &Faults) -> BTreeMap<&'static str, u64> {
        let Some(mut losses) = self.losses.take() else { return BTreeMap::new() };
        losses.lose_for_good(world, faults);
        if let Some(earlier) = self.snapshot.as_ref().filter(|it| !it.was_harmed) {
            losses.roll_back(world, faults, &earlier.bucket);
        }
        losses.counts
    }

    /// The cluster must be settled, and is of no more use afterwards. Returns how many entries were restored.
    pub fn restore(mut self, world: &mut World) -> usize {
        let source = self.random.pick(&world.regions());
        let earlier = self.snapshot.filter(|_| !self.random.one_in(3));
        let snapshot = earlier.unwrap_or_else(|| snapshot(world, true));
        let restored = archives::judge_restore(world, &snapshot, source);
        if world.is_restored && self.random.one_in(3) {
            archives::judge_old_disks(world);
        }
        restored
    }
}

fn snapshot(world: &World, was_settled: bool) -> Snapshot {
    let was_harmed = !was_settled && world.cluster.origins().any(|it| world.checks.archives.has_harmed(it));
    Snapshot { bucket: world.bucket().clone(), taken_at: world.now(), was_settled, was_harmed }
}

impl Losses {
    fn act(&mut self, world: &mut World) {
        let region = self.random.pick(&world.regions());
        let paths = world.paths_of(region);
        let objects = world.checks.archives.objects_of(region).map(|(path, ..)| path.clone());
        let is_intact = |path: &String| paths.contains(path) && !world.checks.archives.is_harmed(path);
        let objects: Vec<_> = objects.filter(is_intact).collect();
        if objects.is_empty() || self.random.bool() {
            return;
        }
        if self.has_other_buckets {
            assert_eq!(
                world.take_other_buckets(),
                0,
                "O1: a node wrote to a bucket that is not its region's"
            );
            if world.nodes_of(region).len() > 2 && !self.random.one_in(3) {
                world.give_other_bucket(self.random.pick(&world.nodes_of(region)));
                self.count("nodes that saw another bucket");
            } else if self.random.bool() {
                world.nodes_of(region).into_iter().for_each(|node| world.give_other_bucket(node));
                self.count("regions whose nodes all saw other buckets");
            }
        } else if self.random.one_in(3) {
            world.empty_bucket(region);
            world.mark_bucket(region);
            self.count("buckets emptied during faults");
        } else {
            world.harm_object(
                &objects[self.random.usize(..objects.len())],
                self.random.pick(&ObjectHarm::ALL),
            );
            self.count("objects harmed during faults");
        }
    }

    fn lose_for_good(&mut self, world: &mut World, faults: &Faults) {
        let region = self.random.pick(&world.regions());
        let (repairable, others): (Vec<_>, Vec<_>) =
            (world.checks.archives.objects_of(region)).partition(|(_, stream, records)| {
                records.clone().all(|it| has_other_copy(world, region, *stream, it, |_| true))
            });
        // A node may rightly evict a record that it read just before the harm (O2). No system can repair that loss.
        let is_safe = |stream, index| {
            let is_keeper = |node| !Archives::has_just_read(world, node, stream, index);
            has_other_copy(world, region, stream, index, is_keeper)
        };
        let mut at_risk: Vec<_> = (repairable.iter())
            .filter(|(_, stream, records)| !records.clone().all(|it| is_safe(*stream, it)))
            .map(|(path, stream, records)| (String::clone(path), *stream, records.clone()))
            .collect();
        if repairable.is_empty() {
            return;
        } else if others.is_empty() && self.random.bool() {
            world.empty_bucket(region);
            world.mark_bucket(region);
            self.count("buckets emptied and filled again");
        } else if others.is_empty() {
            let paths: Vec<_> = repairable.iter().map(|(path, ..)| String::clone(path)).collect();
            for path in paths {
                if self.random.one_in(3) && world.bucket().objects().contains_key(&path) {
                    world.harm_object(&path, self.random.pick(&ObjectHarm::ALL));
                    self.count("objects harmed and replaced");
                }
            }
        } else {
            let path = repairable[self.random.usize(..repairable.len())].0.clone();
            world.harm_object(&path, self.random.pick(&ObjectHarm::ALL));
            self.count("objects harmed and replaced");
        }
        let harmed_at = world.now();
        world.outwait(|world| {
            world.run_for(ms(500));
            // An idle node may meet an injected sync failure only now.
            liveness::attend(world, faults);
            at_risk.retain(|(path, stream, records)| {
                let has_copy = records.clone().all(|it| has_other_copy(world, region, *stream, it, |_| true));
                if !has_copy && world.put_back_object(path) {
                    self.count("objects put back because their last copy was being evicted");
                }
                // No read from before the harm is of use any longer, so a later eviction is the node's fault.
                has_copy && world.now() - harmed_at <= JUST_READ
            });
            let problem = || world.status().problems.first().map(|it| format!("status is not healthy: {it}"));
            archives::unrepaired(world, region).or_else(|| archives::obstacle(world)).or_else(problem)
        });
    }

    /// O9: the bucket goes back to an earlier moment, if all that it then lacks can be repaired.
    fn roll_back(&mut self, world: &mut World, faults: &Faults, earlier: &MemoryBucket) {
        let region = self.random.pick(&world.regions());
        let is_safe = |stream, index| {
            let is_keeper = |node| !Archives::has_just_read(world, node, stream, index);
            has_other_copy(world, region, stream, index, is_keeper)
        };
        let marker = world.paths_of(region).into_iter().find(|path| path.ends_with("/identity"));
        let has_same_marker =
            marker.is_some_and(|it| earlier.objects().get(&it) == world.bucket().objects().get(&it));
        let is_repairable = (world.checks.archives.objects_of(region)).all(|(path, stream, mut records)| {
            (earlier.objects().contains_key(path) && !world.checks.archives.is_harmed(path))
                || records.all(|it| is_safe(stream, it))
        });
        if !has_same_marker || !is_repairable {
            return;
        }
        world.roll_back_bucket(region, earlier);
        self.count("buckets rolled back");
        let mut is_ordered = false;
        world.outwait(|world| {
            world.run_for(ms(500));
            liveness::attend(world, faults);
            if !is_ordered && world.status().problems.iter().any(|it| it.contains("is an old copy")) {
                is_ordered = true;
                world.mark_bucket(region);
            }
            // Nobody knows of a rollback without looking, so the verdict is that of `sennit status`, which looks.
            let status = world.checked_status();
            let problem = status.problems.first().map(|it| format!("status is not healthy: {it}"));
            let warning = status.warnings.iter().find(|it| it.ends_with("is unverified")).cloned();
            archives::unrepaired(world, region).or_else(|| archives::obstacle(world)).or(problem).or(warning)
        });
    }

    fn count(&mut self, what: &'static str) {
        *self.counts.entry(what).or_default() += 1;
    }
}

/// Whether one of the region's disks that `counts` has the record, or another region that never trims has it somewhere.
fn has_other_copy(
    world: &World,
    region: Origin,
    stream: Stream,
    index: Index,
    counts: impl Fn(NodeId) -> bool,
) -> bool {
    let nodes = world.nodes_of(region).into_iter().filter(|node| counts(*node));
    let mut servers = nodes.filter_map(|node| world.server(node));
    let has_it = |other: &Origin| *other != region && index <= world.checks.archives.archived(*other, stream);
    servers.any(|server| server.store().holds(stream, index..=index))
        || (!world.shape.may_trim() && world.regions().iter().any(has_it))
}
