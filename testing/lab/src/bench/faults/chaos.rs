//! Random faults that stay within what Sennit promises to survive.
//!
//! They come in episodes of one or two, and each episode starts from health in every region. So at
//! most two of a lane's three copies are ever at risk. Rot may lie unnoticed through a health check,
//! so only a region's last node ever rots, and two disks are lost together only if one is that node's.

use std::ops::Range;
use std::time::Duration;

use fastrand::Rng;
use futures::future::join_all;
use sennit_wire::{Cluster, Shard};

use super::Nemesis;
use super::recipes::Operator;
use crate::bench::load::VICTIM_LEAD_US;
use crate::bench::workload::{Chaos, FaultKind, FaultSpec, Target};

impl<'run> Nemesis<'run> {
    pub(super) async fn run_chaos(&self, chaos: &Chaos) -> Operator<'_, 'run> {
        let (run, end_us) = (self.run, self.run.workload.end_us());
        let mut random = run.random("chaos");
        run.sleep_until(run.workload.time_us(Duration::ZERO).saturating_sub(VICTIM_LEAD_US)).await;
        let mut operator = Operator::new(self, &chaos.recipes).await;
        while run.now_us() + 2 * VICTIM_LEAD_US < end_us {
            let mut mishaps = episode(chaos, &self.members(), &mut random);
            let task = operator.next_task();
            // A recipe is for a healthy region, so the faults that come with it are those of the others.
            let is_beside = |random_fault: &mut FaultSpec| {
                task.is_some_and(|it| it.origin != run.origin_of(&random_fault.region))
            };
            let beside: Vec<_> = mishaps.extract_if(.., is_beside).collect();
            if let Some(task) = task
                && !operator.perform(task, self.inflict_episode(&beside)).await
            {
                break;
            }
            if !self.inflict_episode(&mishaps).await {
                break;
            }
        }
        operator
    }

    /// Returns whether every region recovered.
    async fn inflict_episode(&self, episode: &[FaultSpec]) -> bool {
        let (run, start_us) = (self.run, self.run.now_us() + VICTIM_LEAD_US);
        let time_us = |after: Duration| run.workload.end_us().min(start_us + after.as_micros() as u64);
        let during_us =
            |it: &FaultSpec| -> Range<u64> { time_us(it.at)..time_us(it.at + it.lasts.unwrap_or_default()) };
        join_all(episode.iter().map(|random_fault| self.inflict(random_fault, during_us(random_fault))))
            .await;
        !join_all(self.monitors.iter().map(|monitor| monitor.healthy(run))).await.contains(&false)
    }
}

fn episode(chaos: &Chaos, cluster: &Cluster, random: &mut Rng) -> Vec<FaultSpec> {
    let region = random.usize(..cluster.regions.len());
    let mut first = random_fault(chaos, cluster, region, random);
    // Trouble during recovery finds the most, so the second fault is usually close by.
    let nearby = if random.u8(..4) > 0 { region } else { random.usize(..cluster.regions.len()) };
    let mut second = random_fault(chaos, cluster, nearby, random);
    second.at = first.lasts.unwrap_or_default().mul_f64(1.2 * random.f64());
    if random.bool() || (first.fault == FaultKind::Split && second.fault == FaultKind::Split) {
        return vec![first];
    }
    let harms = [first.fault, second.fault];
    if nearby == region && harms.iter().all(|kind| kind.loses_data()) && !harms.contains(&FaultKind::Corrupt)
    {
        first.node = Some(rotting_node(cluster, region));
    }
    vec![first, second]
}

fn random_fault(chaos: &Chaos, cluster: &Cluster, region: usize, random: &mut Rng) -> FaultSpec {
    let fault = chaos.faults[random.usize(..chaos.faults.len())];
    let (nodes, shard) = (&cluster.regions[region].nodes, Shard::from(random.u32(..cluster.shards)));
    let target = match random.u8(..6) {
        _ if fault == FaultKind::Corrupt => rotting_node(cluster, region),
        0 | 1 => Target::Head(shard),
        2 => Target::Follower(shard),
        3 => Target::EpochHead,
        4 => Target::ControllerLeader,
        _ => Target::Named(nodes[random.usize(..nodes.len())].name.clone()),
    };
    // Drawing the region itself cuts it off from all the others.
    let other = random.usize(..cluster.regions.len());
    FaultSpec {
        fault,
        at: Duration::ZERO,
        lasts: Some(chaos.longest.mul_f64(random.f64().powi(2))),
        every: None,
        region: Some(cluster.regions[region].name.clone()),
        node: fault.needs_node().then_some(target),
        from: (other != region).then(|| cluster.regions[other].name.clone()),
        one_way: random.u8(..3) == 0,
        own_region_only: fault == FaultKind::Isolate && random.bool(),
        sync_delay: None,
        mb_per_s: None,
    }
}

fn rotting_node(cluster: &Cluster, region: usize) -> Target {
    Target::Named(cluster.regions[region].nodes.last().expect("a region has nodes").name.clone())
}
