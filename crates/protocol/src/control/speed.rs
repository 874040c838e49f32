//! How much each node can carry, compared with the others.
//!
//! Machines differ, and what one is short of may be its disk, its network or its cores. Whichever it
//! is, records then queue there. So a node that is late with all of its partners is taken to be
//! overloaded, however little it has, and its speed is whatever would make it so.

use std::collections::BTreeMap;
use std::time::Duration;

use sennit_wire::NodeId;

/// A node is late if it takes this many times as long as the quicker ones, and this much more.
const LATE_FACTOR: u32 = 2;
const LATE_SLACK: Duration = Duration::from_millis(10);

/// A hiccup does not last for this many weighings.
const LATE_STREAK: u32 = 2;

/// How many times the mean a late node is taken to be carrying.
const LATE_BURDEN: f64 = 1.3;

/// If it is late even after its moves have had time, it loses this much more at each weighing. That is
/// what takes a hot lane away, which is too heavy to be moved for a small gain.
const STUBBORN_STREAK: u32 = 6;
const STUBBORN_LOSS: f64 = 0.9;

/// A node may be late for some reason that shedding lanes does not cure.
const SLOWEST: f64 = 0.4;

/// What a node regains at each weighing. Trying it again costs moves, so that is done seldom.
const RECOVERY: f64 = 0.001;

/// How long a follower takes to sync a record of this head's and to say so.
pub(super) struct Delay {
    pub head: NodeId,
    pub follower: NodeId,
    pub took: Duration,
}

#[derive(Default)]
pub(super) struct Speeds {
    /// Those that are below full speed, which is 1.
    speeds: BTreeMap<NodeId, f64>,
    /// For how many weighings in a row each has been late.
    streaks: BTreeMap<NodeId, u32>,
}

impl Speeds {
    pub fn of(&self, node: NodeId) -> f64 {
        self.speeds.get(&node).copied().unwrap_or(1.0)
    }

    pub fn is_any_late(&self) -> bool {
        self.streaks.values().any(|streak| *streak >= LATE_STREAK)
    }

    /// `share` gives a node's burden at its present speed, as a multiple of the mean.
    pub fn weigh(&mut self, delays: &[Delay], share: impl Fn(NodeId) -> f64) {
        let streak = |node| (node, self.streaks.get(&node).map_or(1, |streak| streak + 1));
        self.streaks = late_nodes(delays).into_iter().map(streak).collect();
        self.speeds.retain(|_, speed| {
            *speed += RECOVERY;
            *speed < 1.0
        });
        for (&node, &streak) in self.streaks.iter().filter(|(_, streak)| **streak >= LATE_STREAK) {
            let most = if streak >= STUBBORN_STREAK { STUBBORN_LOSS } else { 1.0 };
            let speed = self.speeds.entry(node).or_insert(1.0);
            *speed = SLOWEST.max(*speed * most.min(share(node) / LATE_BURDEN));
        }
    }
}

fn late_nodes(delays: &[Delay]) -> Vec<NodeId> {
    let mut partners: BTreeMap<NodeId, Vec<(Duration, NodeId)>> = BTreeMap::new();
    let mut heads = partners.clone();
    for &Delay { head, follower, took } in delays {
        partners.entry(follower).or_default().push((took, head));
        heads.entry(head).or_default().push((took, follower));
    }
    // A head's own disk has no part in these times, so a node is judged as a follower if it is one.
    for (head, followers) in heads {
        partners.entry(head).or_insert(followers);
    }
    let quickest = |node: &NodeId| partners[node].iter().map(|(took, _)| *took).min().unwrap_or_default();
    let mut times: Vec<_> = partners.keys().map(quickest).collect();
    times.sort_unstable();
    let limit = times.get(times.len() / 4).map_or(Duration::MAX, |usual| LATE_FACTOR * *usual + LATE_SLACK);
    let is_late = |node: &NodeId| quickest(node) > limit;
    let is_excused = |node: &NodeId| matches!(&partners[node][..], [(_, only)] if is_late(only));
    partners.keys().copied().filter(|node| is_late(node) && !is_excused(node)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn delays(pairs: &[(u16, u16, u64)]) -> Vec<Delay> {
        let delay = |&(head, follower, took_ms)| Delay {
            head: NodeId(head),
            follower: NodeId(follower),
            took: Duration::from_millis(took_ms),
        };
        pairs.iter().map(delay).collect()
    }

    const CALM: [(u16, u16, u64); 3] = [(1, 2, 3), (2, 3, 4), (3, 1, 3)];

    #[test]
    fn a_late_node_does_not_give_its_partners_a_bad_name() {
        let pairs = [&CALM[..], &[(1, 4, 80), (4, 2, 90), (4, 5, 90)]].concat();
        assert_eq!(late_nodes(&delays(&pairs)), [NodeId(4)]);
    }

    #[test]
    fn no_node_is_late_when_all_are_slow() {
        assert_eq!(late_nodes(&delays(&[(1, 2, 300), (2, 3, 400), (3, 1, 500)])), []);
    }

    #[test]
    fn a_node_loses_speed_only_for_lasting_lateness_that_its_load_does_not_explain() {
        let late = delays(&[&CALM[..], &[(1, 4, 80), (2, 4, 90)]].concat());
        let mut speeds = Speeds::default();
        speeds.weigh(&late, |_| 1.0);
        speeds.weigh(&late, |_| 2.0);
        assert_eq!(speeds.of(NodeId(4)), 1.0);
        speeds.weigh(&late, |_| 1.0);
        assert_eq!(speeds.of(NodeId(4)), 1.0 / LATE_BURDEN);
        (0..300).for_each(|_| speeds.weigh(&delays(&CALM), |_| 1.0));
        assert_eq!(speeds.of(NodeId(4)), 1.0);
    }

    #[test]
    fn a_node_that_stays_late_keeps_losing_speed_down_to_a_limit() {
        let late = delays(&[&CALM[..], &[(1, 4, 80), (2, 4, 90)]].concat());
        let mut speeds = Speeds::default();
        (0..30).for_each(|_| speeds.weigh(&late, |_| 2.0));
        assert_eq!(speeds.of(NodeId(4)), SLOWEST);
    }
}
