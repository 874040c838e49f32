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
//!         that its fall turns out to be wrong. A weight says only that a node is at least so weak, so meanwhile the node
//!         takes on no load. No weight rises while the [budget](super::budget) has no move to act on it.
//! Limit:  weights help while few nodes are weak. Once more have lately been late, speeds are *shifting*, and a weight
//!         only crowds the node that will be weak next. Then all are dropped, but for those whose weakness is *lasting*.
//! Gauges: `sennit_weight` and `sennit_peer_round_trip_seconds`.
//!
//! The leader tells each node its weight, and a new leader hears it back. A new process begins at 1. See journal/725, 791 and 951.

use std::collections::BTreeMap;
use std::time::Duration;

use sennit_wire::{NodeId, Time};

use crate::state::Member;
use crate::timeouts::{FIRST_WEIGHT_HOLD, LATE_NODE_SLACK, LATE_SPELL_MEMORY};

const LATE_FACTOR: f64 = 1.5;

/// The summed excess that raises a weight. One sample adds a third of it at most.
const ENOUGH_EXCESS: Duration = Duration::from_millis(45);
const MIN_SAMPLES: u32 = 3;

/// Weakness is lasting once a node has been late in this many samples. Each punctual one takes two away.
const LASTING_SAMPLES: u32 = 150;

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
    /// In the last sample.
    is_late: bool,
    late_samples: u32,
    /// When it was last late, and had been for `MIN_SAMPLES`.
    spell_at: Option<Time>,
    is_lasting: bool,
    raised_at: Time,
    set_aside_at: Option<Time>,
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

    /// Whether nothing speaks against giving it more load.
    pub fn is_sound(&self, node: NodeId) -> bool {
        !self.is_held(node) && self.0.get(&node).is_none_or(|it| !it.is_late)
    }

    /// None until this leader has sampled that process.
    pub fn of_member(&self, member: Member) -> Option<f64> {
        self.0.get(&member.node).filter(|it| it.member == member).map(|it| it.value)
    }

    /// How many weak nodes the others can make up for: a quarter, as with ejection, or two.
    fn few(&self) -> usize {
        (self.0.len() / 4).max(2)
    }

    /// Doubles its weight if it is starved, or has lately been set aside before. It may pass every probe while it has no load.
    pub(super) fn handle_set_aside(&mut self, now: Time, node: NodeId, is_starved: bool) {
        let others = self.0.iter().filter(|(other, it)| **other != node && it.value > 1.0).count();
        let is_one_of_few = others < self.few();
        let Some(weight) = self.0.get_mut(&node) else { return };
        let has_relapsed = weight.set_aside_at.is_some_and(|at| now - at < 2 * weight.hold());
        weight.set_aside_at = Some(now);
        if is_one_of_few && (is_starved || has_relapsed) {
            weight.raise(now, MAX_RAISE);
            weight.is_lasting = true;
        }
    }

    /// The nodes that the last sample found to be late at the greatest weight.
    pub fn beyond_help(&self) -> impl Iterator<Item = NodeId> {
        self.0.iter().filter(|(_, it)| it.is_beyond_help).map(|(node, _)| *node)
    }

    /// `slack` is how late any node may be by chance. Returns the nodes whose weights rose, which none does unless `may_rise`.
    pub(super) fn sample(
        &mut self,
        now: Time,
        readings: &[Reading],
        slack: Duration,
        may_rise: bool,
    ) -> Vec<NodeId> {
        // A node that is overloaded may fall silent for a moment.
        self.0.retain(|node, weight| {
            readings.iter().all(|it| it.member.node != *node || it.member == weight.member)
        });
        self.0.values_mut().for_each(|weight| (weight.is_late, weight.is_beyond_help) = (false, false));
        let mut delays = Vec::from_iter(readings.iter().filter_map(|it| it.delay));
        delays.sort_unstable();
        let median = delays.get(delays.len() / 2).copied().unwrap_or_default();
        let limit = median.mul_f64(LATE_FACTOR) + LATE_NODE_SLACK + slack;
        let punctual = readings.iter().filter(|it| it.delay.is_some_and(|delay| delay <= limit));
        let proven_load = punctual.map(|it| it.load).fold(0.0, f64::max);

        let is_recent = |at: Time| now - at < LATE_SPELL_MEMORY;
        let is_shifting =
            self.0.values().filter(|it| it.spell_at.is_some_and(is_recent)).count() > self.few();

        let mut raised = Vec::new();
        for reading in readings {
            let node = reading.member.node;
            let is_proven = reading.load <= UNPROVEN_LOAD_FACTOR * proven_load;
            let weight = self.0.entry(node).or_insert_with(|| Weight::new(now, reading));
            weight.record_lateness(now, reading.delay.is_some_and(|delay| delay > limit));
            if is_shifting && !weight.is_lasting {
                if weight.value > 1.0 {
                    reached!("a weight was dropped because many nodes have been late");
                }
                (weight.value, weight.excess) = (1.0, Duration::ZERO);
                continue;
            }
            // What was measured before a move says nothing of the node after it.
            if weight.seats != reading.seats {
                (weight.seats, weight.excess) = (reading.seats, Duration::ZERO);
                continue;
            }
            let Some(delay) = reading.delay.filter(|_| weight.is_late) else {
                weight.excess /= 2;
                weight.decay(now);
                continue;
            };
            let discount = if is_proven { 1 } else { UNPROVEN_DISCOUNT };
            weight.excess += (delay - limit).min(ENOUGH_EXCESS / MIN_SAMPLES) / discount;
            if weight.excess >= ENOUGH_EXCESS && may_rise {
                weight.raise(now, if is_proven { delay.div_duration_f64(limit) } else { MIN_RAISE });
                raised.push(node);
            }
        }
        raised
    }
}

impl Weight {
    fn new(now: Time, reading: &Reading) -> Self {
        Self {
            member: reading.member,
            value: reading.weight.clamp(1.0, MAX_WEIGHT),
            seats: reading.seats,
            excess: Duration::ZERO,
            is_late: false,
            late_samples: 0,
            spell_at: None,
            is_lasting: false,
            raised_at: now,
            set_aside_at: None,
            relapses: 0,
            has_fallen: false,
            is_beyond_help: false,
        }
    }

    fn record_lateness(&mut self, now: Time, is_late: bool) {
        self.is_late = is_late;
        self.late_samples = if is_late {
            LASTING_SAMPLES.min(self.late_samples + 1)
        } else {
            self.late_samples.saturating_sub(2)
        };
        if is_late && self.late_samples >= MIN_SAMPLES {
            self.spell_at = Some(now);
        }
        self.is_lasting |= self.late_samples == LASTING_SAMPLES;
    }

    fn hold(&self) -> Duration {
        FIRST_WEIGHT_HOLD * (1 << self.relapses.min(MAX_DOUBLINGS))
    }

    fn raise(&mut self, now: Time, lateness: f64) {
        self.is_beyond_help = self.value >= MAX_WEIGHT;
        self.value = MAX_WEIGHT.min(self.value * lateness.clamp(MIN_RAISE, MAX_RAISE * self.value.min(2.0)));
        self.relapses += u32::from(self.has_fallen);
        (self.excess, self.raised_at, self.has_fallen) = (Duration::ZERO, now, false);
    }

    fn decay(&mut self, now: Time) {
        let calm = now - self.raised_at;
        self.is_lasting &= calm < 2 * self.hold() || self.late_samples > 0;
        if calm >= self.hold() && self.value > 1.0 {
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

    /// Seven nodes, of which the first have these delays in milliseconds. The others have 2.
    fn sample(weights: &mut Weights, second: u64, delays_ms: &[u64]) {
        let readings = (0..7).map(|node| {
            let delay = Some(Duration::from_millis(delays_ms.get(usize::from(node)).copied().unwrap_or(2)));
            let member = Member { node: NodeId(node), boot_id: BootId(1) };
            Reading { member, weight: 1.0, delay, load: 1.0, seats: 0 }
        });
        weights.sample(Time(second * 1_000_000_000), &Vec::from_iter(readings), Duration::ZERO, true);
    }

    fn heavy(weights: &Weights) -> Vec<u16> {
        (0..7).filter(|node| weights.of(NodeId(*node)) > 1.0).collect()
    }

    #[test]
    fn two_late_seconds_do_not_raise_a_weight_and_three_do() {
        let mut weights = Weights::default();
        for (second, delay_ms) in (0..).zip([900, 900, 2, 2, 2, 2, 2, 2, 900, 900]) {
            sample(&mut weights, second, &[delay_ms]);
        }
        assert_eq!(weights.of(NodeId(0)), 1.0);
        sample(&mut weights, 10, &[900]);
        assert_eq!(weights.of(NodeId(0)), 2.0);
    }

    #[test]
    fn a_node_that_stays_weak_is_tried_ever_more_seldom() {
        let (mut weights, mut raised_at) = (Weights::default(), Vec::new());
        for second in 0..7200 {
            let before = weights.of(NodeId(0));
            sample(&mut weights, second, &[if before < 1.5 { 50 } else { 2 }]);
            raised_at.extend((weights.of(NodeId(0)) > before).then_some(second));
        }
        assert!((3..=6).contains(&raised_at.len()), "{raised_at:?}");
    }

    #[test]
    fn once_a_third_node_is_late_only_lasting_weakness_has_weight() {
        let mut weights = Weights::default();
        (0..5).for_each(|second| sample(&mut weights, second, &[50]));
        (5..10).for_each(|second| sample(&mut weights, second, &[2, 50]));
        assert_eq!(heavy(&weights), [0, 1]);
        (10..150).for_each(|second| sample(&mut weights, second, &[2, 2, 50]));
        assert!(heavy(&weights).is_empty());
        (150..170).for_each(|second| sample(&mut weights, second, &[2, 2, 50]));
        assert_eq!(heavy(&weights), [2]);
        (170..700).for_each(|second| sample(&mut weights, second, &[]));
        (700..705).for_each(|second| sample(&mut weights, second, &[50]));
        assert!(heavy(&weights).contains(&0));
    }

    #[test]
    fn only_a_few_nodes_gain_weight_for_being_set_aside_again() {
        let mut weights = Weights::default();
        sample(&mut weights, 0, &[]);
        (0..7).for_each(|node| weights.handle_set_aside(Time(0), NodeId(node), false));
        assert!(heavy(&weights).is_empty());
        (0..7).for_each(|node| weights.handle_set_aside(Time(1), NodeId(node), false));
        assert_eq!(heavy(&weights), [0, 1]);
    }
}
