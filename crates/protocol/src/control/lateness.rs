//! How much each node can carry, compared with the others.
//!
//! Machines differ, and what one is short of may be its disk, its network or its cores. Whichever it
//! is, records then queue there. So a node that is late with its partners is taken to be
//! overloaded, however little it has, and its speed is whatever would make it so.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use sennit_wire::NodeId;

/// A node is late if it takes this many times as long as the quicker ones, and this much more.
const LATE_FACTOR: u32 = 2;
const LATE_SLACK: Duration = Duration::from_millis(10);

/// A hiccup does not last for this many weighings. In an overload some node is always the latest, and
/// moves only change which. So each verdict doubles this, up to a limit, until it is forgotten.
const FIRST_STREAK: u32 = 2;
const MAX_DOUBLINGS: u32 = 5;
const VERDICT_WEIGHINGS: u32 = 60;

/// How many times the mean a late node is taken to be carrying.
const LATE_BURDEN: f64 = 1.3;

/// If it is late even after its moves have had time, it loses this much more at each weighing. That is
/// what takes a hot lane away, which is too heavy to be moved for a small gain.
const STUBBORN_STREAK: u32 = 6;
const STUBBORN_LOSS: f64 = 0.93;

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

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Role {
    Head(NodeId),
    Follower(NodeId),
}

#[derive(Default)]
pub(super) struct Speeds {
    /// Those that are below full speed, which is 1.
    speeds: BTreeMap<NodeId, f64>,
    /// For how many weighings in a row each has been late.
    streaks: BTreeMap<NodeId, u32>,
    /// Those that were late at the last verdict. No new one is needed if they are late again.
    judged: BTreeSet<NodeId>,
    /// For how many more weighings past verdicts are remembered, one after another.
    wariness: u32,
}

impl Speeds {
    pub fn of(&self, node: NodeId) -> f64 {
        self.speeds.get(&node).copied().unwrap_or(1.0)
    }

    pub fn is_late(&self, node: NodeId) -> bool {
        self.streaks.get(&node).is_some_and(|streak| *streak >= FIRST_STREAK)
    }

    pub fn is_any_overloaded(&self) -> bool {
        self.judged.iter().any(|node| self.is_late(*node))
    }

    /// `shares` has each node's burden at its present speed, as a multiple of the mean.
    pub fn weigh(&mut self, delays: &[Delay], shares: &BTreeMap<NodeId, f64>) {
        self.judge(late_nodes(delays));
        self.speeds.retain(|_, speed| {
            *speed += RECOVERY;
            *speed < 1.0
        });
        for node in &self.judged {
            if self.is_late(*node) {
                let most = if self.streaks[node] >= STUBBORN_STREAK { STUBBORN_LOSS } else { 1.0 };
                let kept = shares.get(node).map_or(1.0, |share| share / LATE_BURDEN).min(most);
                self.speeds.insert(*node, SLOWEST.max(self.of(*node) * kept));
            }
        }
    }

    fn judge(&mut self, late: BTreeSet<NodeId>) {
        let streak = |node| (node, self.streaks.get(&node).map_or(1, |streak| streak + 1));
        self.streaks = late.into_iter().map(streak).collect();
        self.wariness = self.wariness.saturating_sub(1);
        let needed = FIRST_STREAK << self.wariness.div_ceil(VERDICT_WEIGHINGS);
        if self.streaks.iter().any(|(node, streak)| *streak >= needed && !self.judged.contains(node)) {
            self.judged = self.streaks.keys().copied().filter(|node| self.is_late(*node)).collect();
            self.wariness = (self.wariness + VERDICT_WEIGHINGS).min(MAX_DOUBLINGS * VERDICT_WEIGHINGS);
        }
    }
}

/// The fewest nodes that account for the long delays. The two roles are judged apart, since a node may
/// be slow to send and quick to sync, or the reverse.
fn late_nodes(delays: &[Delay]) -> BTreeSet<NodeId> {
    let mut pairs: BTreeMap<_, _> =
        delays.iter().map(|it| ([Role::Head(it.head), Role::Follower(it.follower)], it.took)).collect();
    let mut times: Vec<_> = pairs.values().copied().collect();
    times.sort_unstable();
    let limit = LATE_FACTOR * times.get(times.len() / 4).copied().unwrap_or_default() + LATE_SLACK;
    let mut late = BTreeSet::new();
    while let Some(role @ (Role::Head(node) | Role::Follower(node))) = latest(&pairs, limit) {
        late.insert(node);
        pairs.retain(|pair, _| !pair.contains(&role));
    }
    late
}

/// Whoever is late with the largest share of its partners, if that is with its only one, or with two
/// and at least half.
fn latest(pairs: &BTreeMap<[Role; 2], Duration>, limit: Duration) -> Option<Role> {
    let mut tallies: BTreeMap<Role, (u32, u32)> = BTreeMap::new();
    for (pair, took) in pairs {
        for role in pair {
            let (late, all) = tallies.entry(*role).or_default();
            (*late, *all) = (*late + u32::from(*took > limit), *all + 1);
        }
    }
    let suspects = tallies.into_iter().filter(|(_, (late, all))| *late >= 2.min(*all) && 2 * late >= *all);
    suspects.max_by_key(|(_, (late, all))| (100 * late / all, *late)).map(|(role, _)| role)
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

    fn share(share: f64) -> BTreeMap<NodeId, f64> {
        [(NodeId(4), share)].into()
    }

    const CALM: [(u16, u16, u64); 3] = [(1, 2, 3), (2, 3, 4), (3, 1, 3)];

    #[test]
    fn a_late_node_does_not_give_its_partners_a_bad_name() {
        let slow_to_send = [(1, 4, 3), (4, 2, 90), (4, 5, 90)];
        let slow_to_sync = [(1, 4, 80), (2, 4, 80), (4, 2, 3)];
        for pairs in [slow_to_send, slow_to_sync] {
            assert_eq!(late_nodes(&delays(&[CALM, pairs].concat())), [NodeId(4)].into());
        }
    }

    #[test]
    fn no_node_is_late_when_all_are_slow() {
        assert_eq!(late_nodes(&delays(&[(1, 2, 300), (2, 3, 400), (3, 1, 500)])), [].into());
    }

    #[test]
    fn a_node_loses_speed_only_for_lasting_lateness_that_its_load_does_not_explain() {
        let late = delays(&[&CALM[..], &[(1, 4, 80), (2, 4, 90)]].concat());
        let mut speeds = Speeds::default();
        speeds.weigh(&late, &share(1.0));
        speeds.weigh(&late, &share(2.0));
        assert_eq!(speeds.of(NodeId(4)), 1.0);
        speeds.weigh(&late, &share(1.0));
        assert_eq!(speeds.of(NodeId(4)), 1.0 / LATE_BURDEN);
        (0..300).for_each(|_| speeds.weigh(&delays(&CALM), &share(1.0)));
        assert_eq!(speeds.of(NodeId(4)), 1.0);
    }

    #[test]
    fn nodes_that_take_turns_at_being_late_are_soon_left_alone() {
        let (mut speeds, mut verdicts) = (Speeds::default(), 0);
        for node in 1..=12 {
            (0..5).for_each(|_| speeds.judge([NodeId(node)].into()));
            verdicts += u32::from(speeds.is_any_overloaded());
        }
        assert_eq!(verdicts, 2);
    }

    #[test]
    fn a_node_that_stays_late_keeps_losing_speed_down_to_a_limit() {
        let late = delays(&[&CALM[..], &[(1, 4, 80), (2, 4, 90)]].concat());
        let mut speeds = Speeds::default();
        (0..30).for_each(|_| speeds.weigh(&late, &share(2.0)));
        assert_eq!(speeds.of(NodeId(4)), SLOWEST);
    }
}
