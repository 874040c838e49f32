//! How much work each lane is, and so how busy each node is.

use std::collections::BTreeMap;
use std::time::Duration;

use sennit_wire::{Lane, NodeId, Time};

use super::lateness::{Delay, Speeds};
use super::map::Map;
use super::scene::Scene;

pub(super) const WEIGH_EVERY: Duration = Duration::from_secs(1);

/// How much of a lane's load figure is its latest second.
const RESPONSIVENESS: f64 = 0.2;

/// Entries a second below which a lane counts as idle.
const IDLE_LOAD: f64 = 2000.0;

/// Entries a second below which a lane commits too seldom for its delays to tell of the present.
const TIMED_LOAD: f64 = 200.0;

pub(super) struct Loads {
    /// Each lane's count of entries when last weighed, and its entries a second.
    lanes: BTreeMap<Lane, (Option<u64>, f64)>,
    weighed: Time,
    pub speeds: Speeds,
    regions: f64,
}

/// Entries a second, each way. A node can be short of either, so they are not simply added.
#[derive(Clone, Copy, Default)]
pub(super) struct Work {
    received: f64,
    sent: f64,
}

impl Work {
    fn plus(self, times: f64, other: Self) -> Self {
        Self { received: self.received + times * other.received, sent: self.sent + times * other.sent }
    }

    pub fn size(self) -> f64 {
        (self.received * self.received + self.sent * self.sent).sqrt()
    }
}

/// Each node's work, divided by its speed.
pub(super) struct Burdens<'a> {
    work: BTreeMap<NodeId, Work>,
    speeds: &'a Speeds,
}

impl Burdens<'_> {
    pub fn of(&self, node: NodeId) -> f64 {
        self.after(node, Work::default(), Work::default())
    }

    /// What it would be if the node gave up some work, and took other work.
    pub fn after(&self, node: NodeId, given: Work, taken: Work) -> f64 {
        let work = self.work.get(&node).copied().unwrap_or_default();
        work.plus(-1.0, given).plus(1.0, taken).size() / self.speeds.of(node)
    }

    pub fn mean(&self, scene: &Scene) -> f64 {
        scene.fit.iter().map(|node| self.of(*node)).sum::<f64>() / scene.fit.len().max(1) as f64
    }
}

impl Loads {
    pub fn new(now: Time, regions: usize) -> Self {
        Self { lanes: BTreeMap::new(), weighed: now, speeds: Speeds::default(), regions: regions as f64 }
    }

    pub fn weigh(&mut self, scene: &Scene, map: &Map) {
        let elapsed = scene.host.now - self.weighed;
        if elapsed < WEIGH_EVERY {
            return;
        }
        self.weighed = scene.host.now;
        let (mut rates, mut delays) = (Vec::new(), Vec::new());
        for (lane, placement) in map.placements() {
            let head = placement.head().node;
            let news = scene.news(lane, placement, head).filter(|it| it.whole);
            let before =
                std::mem::replace(&mut self.lanes.entry(lane).or_default().0, news.map(|it| it.entries));
            let Some((before, news)) = before.zip(news) else { continue };
            let rate = news.entries.saturating_sub(before) as f64 / elapsed.as_secs_f64();
            rates.push((lane, rate));
            if rate >= TIMED_LOAD {
                let delay =
                    |&(follower, took_us)| Delay { head, follower, took: Duration::from_micros(took_us) };
                delays.extend(news.delays_us.iter().map(delay));
            }
        }
        // A lull says nothing of where the load will be, and must not undo the moves made for it.
        if rates.iter().any(|(_, rate)| *rate >= IDLE_LOAD) {
            for (lane, rate) in rates {
                let (_, load) = self.lanes.entry(lane).or_default();
                // A new leader has no figures, and the failure that elected it leaves it lanes to place.
                *load += if *load == 0.0 { rate } else { RESPONSIVENESS * (rate - *load) };
            }
        }
        let burdens = self.burdens(map);
        let mean = burdens.mean(scene);
        let shares = scene.alive.keys().map(|node| (*node, burdens.of(*node) / mean)).collect();
        self.speeds.weigh(&delays, &shares);
    }

    /// The work of a lane's head, and of a follower. Every replica receives every region's entries. The
    /// head sends its own region's to two followers, a reader and the other regions. Each of the rest
    /// is passed on by one follower, to two replicas and a reader.
    pub fn work(&self, lane: Lane) -> (Work, Work) {
        let received = IDLE_LOAD + self.lanes.get(&lane).map_or(0.0, |(_, load)| *load);
        let (local, others) = (received / self.regions, self.regions - 1.0);
        (Work { received, sent: local * (3.0 + others) }, Work { received, sent: local * others * 3.0 / 2.0 })
    }

    pub fn burdens(&self, map: &Map) -> Burdens<'_> {
        let mut work: BTreeMap<_, Work> = BTreeMap::new();
        for (lane, placement) in map.placements() {
            let (leading, following) = self.work(lane);
            for node in placement.nodes().filter(|node| placement.outgoing != Some(*node)) {
                let total = work.entry(node).or_default();
                *total = total.plus(1.0, if node == placement.head().node { leading } else { following });
            }
        }
        Burdens { work, speeds: &self.speeds }
    }
}
