//! What passed through each node's emulated network card, and how much of the spare bandwidth a
//! catch-up used.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::figures::largest;
use crate::links::Traffic;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TrafficLog {
    /// The limit on each node, each way.
    pub node_mb_per_s: Option<f64>,
    nodes: BTreeMap<String, NodeLog>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct NodeLog {
    region: String,
    /// The totals at each time, in milliseconds of the run's clock.
    totals: Vec<(u32, Traffic)>,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct NodeRates {
    pub sent_mb_per_s: f64,
    pub received_mb_per_s: f64,
}

/// The traffic that a catch-up added, in percent of what the limits left spare before the split.
pub(super) struct Drain {
    /// For the region and direction where that is highest.
    pub region_percent: Option<f64>,
    /// For the node and direction where that is highest.
    pub node_percent: Option<f64>,
}

#[derive(Clone, Copy, Default)]
struct Headroom {
    used_mb_per_s: f64,
    spare_mb_per_s: f64,
}

impl TrafficLog {
    pub fn record(&mut self, node: String, region: String, at_ms: u32, totals: Traffic) {
        self.nodes.entry(node).or_insert(NodeLog { region, totals: Vec::new() }).totals.push((at_ms, totals));
    }

    pub(super) fn rates(&self, during_ms: &Range<u32>) -> BTreeMap<String, NodeRates> {
        self.nodes.iter().filter_map(|(name, log)| Some((name.clone(), log.rates(during_ms)?))).collect()
    }

    pub(super) fn drain(&self, before_ms: &Range<u32>, during_ms: &Range<u32>) -> Option<Drain> {
        let limit = self.node_mb_per_s?;
        let (mut nodes, mut regions) = (Vec::new(), BTreeMap::<_, [Headroom; 2]>::new());
        for log in self.nodes.values() {
            let (before, during) = (log.rates(before_ms)?.each_way(), log.rates(during_ms)?.each_way());
            for (way, region) in regions.entry(&log.region).or_default().iter_mut().enumerate() {
                let node = Headroom {
                    used_mb_per_s: during[way] - before[way],
                    spare_mb_per_s: limit - before[way],
                };
                region.used_mb_per_s += node.used_mb_per_s;
                region.spare_mb_per_s += node.spare_mb_per_s;
                nodes.push(node);
            }
        }
        Some(Drain {
            region_percent: largest(regions.values().flatten().filter_map(Headroom::percent)),
            node_percent: largest(nodes.iter().filter_map(Headroom::percent)),
        })
    }
}

impl NodeLog {
    fn rates(&self, during_ms: &Range<u32>) -> Option<NodeRates> {
        let index = |time_ms| self.totals.partition_point(|(at_ms, _)| *at_ms < time_ms);
        let &(first_ms, first) = self.totals.get(index(during_ms.start))?;
        let &(last_ms, last) = self.totals.get(index(during_ms.end)).or(self.totals.last())?;
        let rate = |bytes: u64| bytes as f64 / 1e3 / f64::from(last_ms - first_ms);
        (last_ms > first_ms).then(|| NodeRates {
            sent_mb_per_s: rate(last.sent - first.sent),
            received_mb_per_s: rate(last.received - first.received),
        })
    }
}

impl NodeRates {
    fn each_way(self) -> [f64; 2] {
        [self.sent_mb_per_s, self.received_mb_per_s]
    }
}

impl Headroom {
    fn percent(&self) -> Option<f64> {
        (self.spare_mb_per_s > 0.0).then(|| 100.0 * self.used_mb_per_s / self.spare_mb_per_s)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_drain_through_one_node_of_two_uses_half_of_the_regions_spare_bandwidth() {
        let mut log = TrafficLog { node_mb_per_s: Some(10.0), ..TrafficLog::default() };
        for (node, totals_mb) in [("far-1", [0, 2, 12]), ("far-2", [0, 2, 4])] {
            for (at_ms, mb) in [0, 1_000, 2_000].into_iter().zip(totals_mb) {
                log.record(node.into(), "far".into(), at_ms, Traffic { sent: 0, received: mb * 1_000_000 });
            }
        }
        let drain = log.drain(&(0..1_000), &(1_000..2_000)).unwrap();
        assert_eq!((drain.region_percent, drain.node_percent), (Some(50.0), Some(100.0)));
    }
}
