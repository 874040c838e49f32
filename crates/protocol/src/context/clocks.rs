//! The time of a tick, and a wall clock that is checked against those of the region's other nodes.

use std::collections::BTreeMap;
use std::time::Duration;

use sennit_wire::{Lane, NodeId};

use super::NodeContext;
use crate::messages::Now;
use crate::timeouts::MAX_CLOCK_SKEW;

#[derive(Default)]
pub(crate) struct Clocks {
    pub wall_ms: u64,
    /// The time since start-up that the monotonic clock and the wall clock have both seen, so that a jump of either adds none.
    pub steady_ms: u64,
    /// What each other node's wall clock last read, less `steady_ms` then.
    pub others: BTreeMap<NodeId, u64>,
    /// The tick before this one, and this one, by a steady clock that began with the wall clock.
    pub ticked_ms: (u64, u64),
}

impl Clocks {
    pub fn record_other(&mut self, node: NodeId, wall_ms: u64) {
        self.others.insert(node, wall_ms.wrapping_sub(self.steady_ms));
    }

    fn wall_ms_of(&self, node: NodeId) -> Option<u64> {
        self.others.get(&node).map(|lead_ms| lead_ms.wrapping_add(self.steady_ms))
    }
}

impl NodeContext {
    pub fn set_clocks(&mut self, now: Now) {
        // The wall clock counts whole milliseconds, so its step can be one more.
        let longest_ms = (now.time - self.now).as_millis() as u64 + 1;
        self.clocks.steady_ms += now.wall_ms.saturating_sub(self.clocks.wall_ms).min(longest_ms);
        (self.now, self.clocks.wall_ms) = (now.time, now.wall_ms);
    }

    /// Whether this tick is the first of a period. Keep-alives wait for that, so that those of all
    /// lanes share one write, and those of nodes whose clocks agree share one wake-up.
    pub fn is_period_start(&self, period: Duration) -> bool {
        self.is_delayed_period_start(period, Duration::ZERO)
    }

    /// The same, for periods that begin so much later.
    pub fn is_delayed_period_start(&self, period: Duration, delay: Duration) -> bool {
        let number = |ms: u64| ms.saturating_sub(delay.as_millis() as u64) / period.as_millis() as u64;
        number(self.clocks.ticked_ms.0) != number(self.clocks.ticked_ms.1)
    }

    /// The time to give a record: this node's, unless most of the region's clocks are far behind that. A time from next
    /// year would stop reads from a time until then.
    pub fn checked_wall_ms(&self) -> u64 {
        self.checked(self.clocks.wall_ms)
    }

    /// The time against which a lane's entries are aged. It is by the clock that dates them, so that skew is not lag.
    pub fn heads_wall_ms(&self, lane: Lane) -> u64 {
        let heads_ms = self.map.placement(lane).and_then(|it| self.clocks.wall_ms_of(it.head().node));
        self.checked(heads_ms.unwrap_or(self.clocks.wall_ms))
    }

    fn checked(&self, wall_ms: u64) -> u64 {
        let others = self.clocks.others.keys().filter(|node| !self.map.is_forgotten(**node));
        let all = others.filter_map(|node| self.clocks.wall_ms_of(*node)).chain([self.clocks.wall_ms]);
        let is_far_behind =
            |theirs: &u64| Duration::from_millis(wall_ms.saturating_sub(*theirs)) > MAX_CLOCK_SKEW;
        let mut behind = Vec::from_iter(all.filter(is_far_behind));
        behind.sort_unstable();
        behind.get(self.map.present_nodes().count() / 2).copied().unwrap_or(wall_ms)
    }
}
