//! Keeps each partition's commits in the order in which they arrived.
//!
//! A commit may wait for its partitions' lanes. If its member times out meanwhile, it commits later offsets on a new connection,
//! and those may be ready first. The first commit must not then replace them.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use super::stored::PartitionName;

/// A commit that has waited this long is refused, so nothing older need be remembered. Clients have given up by then.
const MAX_WAIT: Duration = Duration::from_secs(120);

/// When the last commit of each group and partition arrived.
#[derive(Default)]
pub struct CommitOrder(HashMap<String, HashMap<PartitionName, Instant>>);

impl CommitOrder {
    /// Notes a commit that is about to take its version. False, and notes nothing, if a later one has overtaken it.
    pub fn admit<'a>(
        &mut self,
        group: &str,
        partitions: impl Iterator<Item = &'a PartitionName> + Clone,
        received_at: Instant,
        now: Instant,
    ) -> bool {
        let arrivals = self.0.entry(group.into()).or_default();
        let is_overtaken =
            partitions.clone().any(|it| arrivals.get(it).is_some_and(|last| *last > received_at));
        if is_overtaken || now - received_at >= MAX_WAIT {
            return false;
        }
        arrivals.extend(partitions.map(|it| (it.clone(), received_at)));
        true
    }

    pub fn forget_old(&mut self, now: Instant) {
        for arrivals in self.0.values_mut() {
            arrivals.retain(|_, received_at| now - *received_at < MAX_WAIT);
        }
        self.0.retain(|_, arrivals| !arrivals.is_empty());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// BUG-3901.
    #[test]
    fn a_commit_is_refused_if_a_later_one_has_any_of_its_partitions() {
        let (mut order, start) = (CommitOrder::default(), Instant::now());
        let mut admit = |group, indexes: &[u32], received_s, now_s| {
            let partitions = Vec::from_iter(indexes.iter().map(|index| ("orders".to_string(), *index)));
            let [received_at, now] = [received_s, now_s].map(|it| start + Duration::from_secs(it));
            order.forget_old(now);
            order.admit(group, partitions.iter(), received_at, now)
        };
        assert!(admit("billing", &[1], 2, 3));
        assert!(!admit("billing", &[0, 1], 1, 3));
        assert!(admit("billing", &[0], 0, 3) && admit("audit", &[1], 1, 3));
        assert!(!admit("billing", &[1], 1, 500));
        assert!(admit("billing", &[1], 499, 500));
    }
}
