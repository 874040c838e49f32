//! How much work each seat of each lane is, and so how busy each node is.
//!
//! A *seat* is a place in a lane's replica set. Each has its own duties in replication, shipping and
//! serving readers, so its work is measured and not assumed. The figure stays with the seat when
//! another node takes it.

use std::collections::BTreeMap;
use std::time::Duration;

use sennit_wire::{Lane, NodeId, Time};

use super::burst::Burst;
use super::weights::{Reading, Weights};
use crate::control::health::view::ClusterView;
use crate::state::{ClusterMap, Member};
use crate::timeouts::{LOAD_SAMPLE_INTERVAL, MAX_PUNCTUAL_LAG};

/// A seat's figure is the mean of its samples, and a moving average once it has had so many: a minute's worth.
const AVERAGED_SAMPLES: u32 = 60;

/// With fewer samples than this, nothing is usual yet, and so nothing is a burst.
const SETTLED_SAMPLES: u32 = 10;

/// What a seat counts as when idle, in bytes a second, so that idle lanes are spread too.
const IDLE_BYTES_PER_S: f64 = 100_000.0;

pub(crate) struct Loads {
    seats: BTreeMap<(Lane, usize), Seat>,
    sampled_at: Time,
    burst: Burst,
    pub weights: Weights,
}

#[derive(Default)]
struct Seat {
    /// Who had it at the last sample, and what it had received and sent by then.
    counted: Option<(Member, u64, u64)>,
    work: Traffic,
    samples: u32,
}

/// Bytes a second, each way. A node can be short of either, so they are not simply added.
#[derive(Clone, Copy, Default)]
pub(crate) struct Traffic {
    received: f64,
    sent: f64,
}

impl Traffic {
    fn plus(self, times: f64, other: Self) -> Self {
        Self { received: self.received + times * other.received, sent: self.sent + times * other.sent }
    }

    pub fn received(self) -> f64 {
        self.received
    }

    pub fn size(self) -> f64 {
        (self.received * self.received + self.sent * self.sent).sqrt()
    }
}

/// Each node's work, times its weight.
pub(crate) struct Utilisation<'a> {
    totals: BTreeMap<NodeId, Traffic>,
    weights: &'a Weights,
}

impl Utilisation<'_> {
    pub fn of(&self, node: NodeId) -> f64 {
        self.after(node, Traffic::default(), Traffic::default())
    }

    /// What it would be if the node gave up some work, and took other work.
    pub fn after(&self, node: NodeId, given: Traffic, taken: Traffic) -> f64 {
        let work = self.totals.get(&node).copied().unwrap_or_default().plus(-1.0, given).plus(1.0, taken);
        work.size() * self.weights.of(node)
    }

    /// What it would be with one more seat. A weak node may have no work, and still be the worst to take some.
    pub fn with(&self, node: NodeId, taken: Traffic) -> f64 {
        self.after(node, Traffic::default(), taken)
    }

    fn unweighted(&self, node: NodeId) -> f64 {
        self.of(node) / self.weights.of(node)
    }

    /// What each of these nodes' would be if all were equal.
    pub fn mean(&self, nodes: impl Iterator<Item = NodeId> + Clone) -> f64 {
        let capacity: f64 = nodes.clone().map(|node| self.weights.of(node).recip()).sum();
        nodes.map(|node| self.unweighted(node)).sum::<f64>() / capacity.max(f64::MIN_POSITIVE)
    }
}

impl Loads {
    pub fn new(now: Time) -> Self {
        Self { seats: BTreeMap::new(), sampled_at: now, burst: Burst::None, weights: Weights::default() }
    }

    /// Returns whether a sample was due.
    pub fn sample(&mut self, view: &ClusterView, map: &ClusterMap) -> bool {
        let elapsed = view.ctx.now - self.sampled_at;
        if elapsed < LOAD_SAMPLE_INTERVAL {
            return false;
        }
        self.sampled_at = view.ctx.now;
        let mut samples = Vec::new();
        for (lane, placement) in map.placements() {
            for (place, &member) in placement.replica_set.members.iter().enumerate() {
                let status = view.status(lane, placement, member.node).filter(|_| view.is_running(member));
                let counted = status.map(|status| (member, status.received_bytes, status.sent_bytes));
                let before =
                    std::mem::replace(&mut self.seats.entry((lane, place)).or_default().counted, counted);
                if let Some((before, now)) = before.zip(counted).filter(|(before, _)| before.0 == member) {
                    let rate = |now: u64, before| now.saturating_sub(before) as f64 / elapsed.as_secs_f64();
                    samples.push((
                        (lane, place),
                        Traffic { received: rate(now.1, before.1), sent: rate(now.2, before.2) },
                    ));
                }
            }
        }
        self.update_burst(view.ctx.now, &samples);
        // A lull says nothing of where the load will be, and must not undo the moves made for it.
        if !self.is_in_burst() && samples.iter().any(|(_, work)| work.received >= IDLE_BYTES_PER_S) {
            for (seat, sample) in samples {
                let seat = self.seats.entry(seat).or_default();
                seat.samples = AVERAGED_SAMPLES.min(seat.samples + 1);
                seat.work = seat.work.plus(1.0 / f64::from(seat.samples), sample.plus(-1.0, seat.work));
            }
        }
        true
    }

    fn update_burst(&mut self, now: Time, samples: &[((Lane, usize), Traffic)]) {
        let settled = || samples.iter().filter(|(seat, _)| self.seats[seat].samples >= SETTLED_SAMPLES);
        let intake: f64 = settled().map(|(_, work)| work.received).sum();
        let usual: f64 = settled().map(|(seat, _)| self.seats[seat].work.received).sum();
        self.burst = self.burst.after(now, intake / usual.max(IDLE_BYTES_PER_S));
        if self.burst == Burst::Outlasted {
            reached!("a burst lasted long enough to be the load");
            self.seats.values_mut().for_each(|seat| seat.samples = 0);
        }
    }

    pub fn is_in_burst(&self) -> bool {
        matches!(self.burst, Burst::UnderWay { .. })
    }

    /// For each sample in which the nodes' delays are their own doing. Returns whether a weight rose.
    pub fn weigh(&mut self, view: &ClusterView, map: &ClusterMap, may_rise: bool) -> bool {
        let reading = |member: &Member| {
            let health = &view.heartbeat(member.node)?.health;
            let (vitals, weight) = (&health.vitals, f64::from(health.weight_percent) / 100.0);
            let sync_us = vitals.sync.map_or(0, |it| it.floor_us.min(it.latest_us));
            let work = Traffic { received: vitals.work.received as f64, sent: vitals.work.sent as f64 };
            let is_judged = view.fit.contains(&member.node) && !health.is_writing_state;
            let places = || map.lanes.iter().filter_map(|it| it.nodes().position(|node| node == member.node));
            // A node with one seat may have one peer, and either could be the slow one. A heavy node is the likelier.
            let round_trip_us = vitals.mean_round_trip_us.filter(|_| weight > 1.0 || places().count() > 1);
            // One that has no traffic, or is too late to time any, still shows how long it waits for a core.
            let waited_us =
                Some(vitals.recurring_lag_us).filter(|us| Duration::from_micros(*us) > MAX_PUNCTUAL_LAG);
            let round_trip_us = round_trip_us.or(waited_us).filter(|_| is_judged);
            Some(Reading {
                member: *member,
                weight,
                delay: round_trip_us.map(|us| Duration::from_micros(us.saturating_add(sync_us))),
                load: IDLE_BYTES_PER_S.max(work.size()),
                seats: places().map(|place| 1 << (16 * place.min(3))).sum(),
            })
        };
        let readings = Vec::from_iter(view.alive.values().filter_map(reading));
        // Where most nodes wait for a core, a round trip waits at each end.
        let slack = 2 * view.detector.region_lag;
        let raised = self.weights.sample(view.ctx.now, &readings, slack, may_rise);
        for &node in &raised {
            reached!("a late node gained weight");
            let weight = format!("{:.2}", self.weights.of(node));
            tracing::info!(node = map.name_of(node), weight, "giving a late node less load");
        }
        !raised.is_empty()
    }

    /// Probes take too little CPU to show that a core has been mended, and write too little to show a limit on a disk's
    /// rate. So a node that waits for a core gains weight at once, and any other when its return turns out to be wrong.
    pub fn handle_set_aside(&mut self, view: &ClusterView, node: NodeId) {
        let lag = view.heartbeat(node).map(|it| Duration::from_micros(it.health.vitals.recurring_lag_us));
        let is_starved = lag.is_some_and(|lag| lag > MAX_PUNCTUAL_LAG + 2 * view.detector.region_lag);
        if is_starved {
            reached!("a node that waits for a core was set aside");
        }
        self.weights.handle_set_aside(view.ctx.now, node, is_starved);
    }

    /// The head's place is 0.
    pub fn work(&self, lane: Lane, place: usize) -> Traffic {
        let idle = Traffic {
            received: IDLE_BYTES_PER_S,
            sent: if place == 0 { 2.0 * IDLE_BYTES_PER_S } else { 0.0 },
        };
        idle.plus(1.0, self.seats.get(&(lane, place)).map(|seat| seat.work).unwrap_or_default())
    }

    pub fn utilisation(&self, map: &ClusterMap) -> Utilisation<'_> {
        let mut totals: BTreeMap<_, Traffic> = BTreeMap::new();
        for (lane, placement) in map.placements() {
            for (place, node) in placement.nodes().enumerate() {
                let total = totals.entry(node).or_default();
                *total = total.plus(1.0, self.work(lane, place));
            }
        }
        Utilisation { totals, weights: &self.weights }
    }
}
