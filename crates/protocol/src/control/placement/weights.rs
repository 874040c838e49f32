//! How much a byte costs on each node, so that a weak machine gets what it can carry and no more.
//!
//! Machines of one kind can differ twofold, and change within minutes. Every remote entry waits for the slowest of them
//! several times over. Nothing that a node knows of itself shows this, so the signal is what appends suffer there.
//!
//! Signal: a node's *delay*, which is its mean round trip on the append path, and an fsync. It is *late* if that is over
//!         one and a half times the region's median, and some slack. The excess is summed over the seconds, as in
//!         Page's CUSUM, so that noise adds up to nothing and a small lasting excess does.
//! Action: the node's weight rises, and the [balancer](super::balance) evens out bytes times weight. One that is late even
//!         at the greatest weight is [set aside](crate::control::health::ejection).
//! Rest:   only more load can show that a node has recovered. So a weight is *held* for a time, which doubles each time
//!         that its fall turns out to be wrong. A weight says only that a node is at least so weak. So while it is held,
//!         the node takes on load only for one that is later, and has nowhere else to put it.
//! Gauges: `sennit_weight` and `sennit_peer_round_trip_seconds`.
//!
//! The leader tells each node its weight, and a new leader hears it back. A new process begins at 1. See journal/725 and 791.

use std::collections::BTreeMap;
use std::time::Duration;

use sennit_wire::{NodeId, Time};

use crate::state::Member;
use crate::timeouts::{FIRST_WEIGHT_HOLD, LATE_NODE_SLACK};

const LATE_FACTOR: f64 = 1.5;

/// The summed excess that raises a weight. One sample adds a third of it at most.
const ENOUGH_EXCESS: Duration = Duration::from_millis(45);
const MIN_SAMPLES: u32 = 3;

/// A weight is multiplied by how late the node is, within these bounds. If less load has not helped, it may rise twice as far.
const MIN_RAISE: f64 = 1.25;
const MAX_RAISE: f64 = 2.0;
const MAX_WEIGHT: f64 = 8.0;

/// What is kept of a weight in each sample, once its hold is over.
const DECAY: f64 = 0.97;
const MAX_DOUBLINGS: u32 = 3;

/// Load may be why a node is late, if it has this many times the load of any node that is not.
const UNPROVEN_LOAD_FACTOR: f64 = 1.1;
/// Its excess then counts this many times less, so that a burst moves nothing, and its weight rises by the least step.
const UNPROVEN_DISCOUNT: u32 = 8;

/// What is known of a node in one second.
pub(super) struct Reading {
    pub member: Member,
    /// What a leader last told it.
    pub weight: f64,
    /// None if it has too little traffic to tell.
    pub delay: Option<Duration>,
    /// The bytes that it has just moved in a second.
    pub load: f64,
    /// A number that changes when a lane moves to it or from it.
    pub seats: u64,
}

#[derive(Default)]
pub(crate) struct Weights(BTreeMap<NodeId, Weight>);

struct Weight {
    /// A new process may be on a new machine.
    member: Member,
    value: f64,
    seats: u64,
    excess: Duration,
    /// These two are of the last sample.
    delay: Option<Duration>,
    is_late: bool,
    late_samples: u32,
    spell_at: Option<Time>,
    is_lasting: bool,
    late_at: Time,
    /// Its load when the weight last rose.
    late_load: f64,
    /// How many times the weight has fallen, and had to rise again.
    relapses: u32,
    has_fallen: bool,
    is_beyond_help: bool,
}

impl Weights {
    pub fn of(&self, node: NodeId) -> f64 {
        self.0.get(&node).map_or(1.0, |it| it.value)
    }

    pub fn is_held(&self, node: NodeId) -> bool {
        self.0.get(&node).is_some_and(|it| it.value > 1.0 && !it.has_fallen)
    }

    fn is_late(&self, node: NodeId) -> bool {
        self.0.get(&node).is_some_and(|it| it.is_late)
    }

    /// Whether the first is late and the second is not. When most nodes are overloaded, the median hides that.
    /// One at the greatest weight is never the better of two: with no load it is not late, and with a light seat it is.
    pub fn is_later(&self, node: NodeId, other: NodeId) -> bool {
        let delay = |node| self.0.get(&node)?.delay;
        let is_far_behind =
            delay(node).zip(delay(other)).is_some_and(|(own, others)| own > limit_beside(others));
        (self.is_late(node) || is_far_behind) && !self.is_late(other) && self.of(other) < MAX_WEIGHT
    }

    /// Whether nothing speaks against giving it more load.
    pub fn is_sound(&self, node: NodeId) -> bool {
        !self.is_held(node) && !self.is_late(node)
    }

    /// None until this leader has sampled that process.
    pub fn of_member(&self, member: Member) -> Option<f64> {
        self.0.get(&member.node).filter(|it| it.member == member).map(|it| it.value)
    }

    /// For a node that was set aside because its machine is weak. It may pass every probe while it has no load.
    pub(super) fn double(&mut self, now: Time, node: NodeId) {
        if let Some(weight) = self.0.get_mut(&node) {
            weight.raise(now, MAX_RAISE, weight.late_load);
        }
    }

    /// The nodes that the last sample found to be late at the greatest weight.
    pub fn beyond_help(&self) -> impl Iterator<Item = NodeId> {
        self.0.iter().filter(|(_, it)| it.is_beyond_help).map(|(node, _)| *node)
    }

    /// `slack` is how late any node may be by chance. Returns the nodes whose weights rose.
    pub(super) fn sample(&mut self, now: Time, readings: &[Reading], slack: Duration, may_rise: bool) -> Vec<NodeId> {
        // A node that is overloaded may fall silent for a moment.
        self.0.retain(|node, weight| {
            readings.iter().all(|it| it.member.node != *node || it.member == weight.member)
        });
        self.0.values_mut().for_each(|weight| (weight.is_late, weight.is_beyond_help) = (false, false));
        let mut delays = Vec::from_iter(readings.iter().filter_map(|it| it.delay));
        delays.sort_unstable();
        let median = delays.get(delays.len() / 2).copied().unwrap_or_default();
        let limit = limit_beside(median) + slack;
        let punctual = readings.iter().filter(|it| it.delay.is_some_and(|delay| delay <= limit));
        let proven_load = punctual.map(|it| it.load).fold(0.0, f64::max);

        let is_recent = |at: Time| (now - at).as_secs_f64() < super::trial("MEMORY", 600.0);
        let spells = self.0.values().filter(|it| it.spell_at.is_some_and(is_recent)).count();
        let is_unsettled = spells > (readings.len() / 4).max(super::trial("FEW", 2.0) as usize);

        let mut raised = Vec::new();
        for reading in readings {
            let node = reading.member.node;
            let is_proven = reading.load <= UNPROVEN_LOAD_FACTOR * proven_load;
            // If another node was late with as much, the load would only go round the region, and leave all of it heavy.
            let has_failed_elsewhere = !is_proven && self.has_failed_elsewhere(node, reading.load);
            let has_failed_elsewhere = has_failed_elsewhere && super::trial("ELSEWHERE", 1.0) == 1.0;
            let weight = self.0.entry(node).or_insert_with(|| Weight::new(now, reading));
            weight.delay = reading.delay;
            weight.is_late = reading.delay.is_some_and(|delay| delay > limit);
            weight.late_samples = if weight.is_late { weight.late_samples + 1 } else { weight.late_samples.saturating_sub(2) };
            if weight.is_late && weight.late_samples >= super::trial("SPELL", 3.0) as u32 {
                weight.spell_at = Some(now);
            }
            weight.is_lasting |= weight.late_samples >= super::trial("LASTING", 150.0) as u32;
            if is_unsettled && !weight.is_lasting {
                (weight.value, weight.excess) = (1.0, Duration::ZERO);
                continue;
            }
            // What was measured before a move says nothing of the node after it.
            if weight.seats != reading.seats {
                (weight.seats, weight.excess) = (reading.seats, Duration::ZERO);
                continue;
            }
            let Some(delay) = reading.delay.filter(|_| weight.is_late && !has_failed_elsewhere) else {
                weight.excess /= 2;
                weight.decay(now);
                continue;
            };
            let discount = if is_proven { 1 } else { UNPROVEN_DISCOUNT };
            weight.excess += (delay - limit).min(ENOUGH_EXCESS / MIN_SAMPLES) / discount;
            if weight.excess >= ENOUGH_EXCESS && may_rise {
                weight.raise(
                    now,
                    if is_proven { delay.div_duration_f64(limit) } else { MIN_RAISE },
                    reading.load,
                );
                raised.push(node);
            }
        }
        raised
    }

    fn has_failed_elsewhere(&self, node: NodeId, load: f64) -> bool {
        let mut others = self.0.iter().filter(|(other, it)| **other != node && it.value > 1.0);
        others.any(|(_, it)| MIN_RAISE * it.late_load >= load)
    }
}

fn limit_beside(usual: Duration) -> Duration {
    usual.mul_f64(LATE_FACTOR) + LATE_NODE_SLACK
}

impl Weight {
    fn new(now: Time, reading: &Reading) -> Self {
        Self {
            member: reading.member,
            value: reading.weight.clamp(1.0, MAX_WEIGHT),
            seats: reading.seats,
            excess: Duration::ZERO,
            delay: None,
            is_late: false,
            late_samples: 0,
            spell_at: None,
            is_lasting: false,
            late_at: now,
            late_load: 0.0,
            relapses: 0,
            has_fallen: false,
            is_beyond_help: false,
        }
    }

    fn raise(&mut self, now: Time, lateness: f64, load: f64) {
        self.is_beyond_help = self.value >= MAX_WEIGHT;
        self.value = MAX_WEIGHT.min(self.value * lateness.clamp(MIN_RAISE, MAX_RAISE * self.value.min(2.0)));
        self.relapses += u32::from(self.has_fallen);
        (self.excess, self.late_at, self.late_load, self.has_fallen) = (Duration::ZERO, now, load, false);
    }

    fn decay(&mut self, now: Time) {
        let (calm, hold) = (now - self.late_at, FIRST_WEIGHT_HOLD * (1 << self.relapses.min(MAX_DOUBLINGS)));
        if calm >= hold && self.value > 1.0 {
            (self.value, self.has_fallen) = ((self.value * DECAY).max(1.0), true);
        } else if calm >= FIRST_WEIGHT_HOLD * (2 << MAX_DOUBLINGS) {
            (self.relapses, self.has_fallen) = (0, false);
        }
    }
}

#[cfg(test)]
mod tests {
    use sennit_wire::BootId;

    use super::*;

    /// Five nodes, of which the first two have these delays in milliseconds and these loads. The others have 2 and 1.
    fn sample(weights: &mut Weights, second: u64, first_two: [(u64, f64); 2]) {
        let readings = (0..5).map(|node| {
            let (delay_ms, load) = first_two.get(usize::from(node)).copied().unwrap_or((2, 1.0));
            let member = Member { node: NodeId(node), boot_id: BootId(1) };
            Reading { member, weight: 1.0, delay: Some(Duration::from_millis(delay_ms)), load, seats: 0 }
        });
        weights.sample(Time(second * 1_000_000_000), &Vec::from_iter(readings), Duration::ZERO);
    }

    #[test]
    fn two_late_seconds_do_not_raise_a_weight_and_three_do() {
        let mut weights = Weights::default();
        for (second, delay_ms) in (0..).zip([900, 900, 2, 2, 2, 2, 2, 2, 900, 900]) {
            sample(&mut weights, second, [(delay_ms, 1.0), (2, 1.0)]);
        }
        assert_eq!(weights.of(NodeId(0)), 1.0);
        sample(&mut weights, 10, [(900, 1.0), (2, 1.0)]);
        assert_eq!(weights.of(NodeId(0)), 2.0);
    }

    #[test]
    fn a_node_is_later_than_a_quick_one_even_if_most_are_as_slow() {
        let mut weights = Weights::default();
        let readings = (0..5).map(|node| {
            let member = Member { node: NodeId(node), boot_id: BootId(1) };
            let delay = Some(Duration::from_millis(if node == 0 { 10 } else { 40 }));
            Reading { member, weight: 1.0, delay, load: 1.0, seats: 0 }
        });
        weights.sample(Time::default(), &Vec::from_iter(readings), Duration::ZERO);
        let found =
            [(1, 0), (1, 2), (0, 1)].map(|(node, other)| weights.is_later(NodeId(node), NodeId(other)));
        assert_eq!((weights.is_sound(NodeId(1)), found), (true, [true, false, false]));
    }

    #[test]
    fn no_node_is_later_than_one_at_the_greatest_weight() {
        let mut weights = Weights::default();
        (0..6).for_each(|second| sample(&mut weights, second, [(900, 1.0), (2, 1.0)]));
        sample(&mut weights, 6, [(2, 1.0), (900, 1.0)]);
        assert_eq!([0, 2].map(|other| weights.is_later(NodeId(1), NodeId(other))), [false, true]);
    }

    #[test]
    fn a_node_that_stays_weak_is_tried_ever_more_seldom() {
        let (mut weights, mut raised_at) = (Weights::default(), Vec::new());
        for second in 0..7200 {
            let before = weights.of(NodeId(0));
            sample(&mut weights, second, [(if before < 1.5 { 50 } else { 2 }, 1.0), (2, 1.0)]);
            raised_at.extend((weights.of(NodeId(0)) > before).then_some(second));
        }
        assert!((3..=6).contains(&raised_at.len()), "{raised_at:?}");
    }

    #[test]
    fn a_load_that_two_nodes_cannot_carry_is_not_passed_to_a_third() {
        let mut weights = Weights::default();
        (0..24).for_each(|second| sample(&mut weights, second, [(50, 5.0), (2, 1.0)]));
        (24..52).for_each(|second| sample(&mut weights, second, [(2, 1.0), (50, 5.0)]));
        assert_eq!([0, 1].map(|node| weights.of(NodeId(node))), [MIN_RAISE, 1.0]);
    }
}
