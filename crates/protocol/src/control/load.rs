//! How much work each lane is, and so how busy each node is.

use std::collections::BTreeMap;
use std::time::Duration;

use sennit_wire::{Lane, NodeId, Time};

use super::map::Map;
use super::scene::Scene;
use super::speed::{Delay, Speeds};

pub(super) const WEIGH_EVERY: Duration = Duration::from_secs(1);

/// How much of a lane's load figure is its latest second.
const RESPONSIVENESS: f64 = 0.2;

/// Entries a second below which a lane counts as idle.
const IDLE_LOAD: f64 = 2000.0;

pub(super) struct Loads {
    /// Each lane's count of entries when last weighed, and its entries a second.
    lanes: BTreeMap<Lane, (Option<u64>, f64)>,
    weighed: Time,
    pub speeds: Speeds,
    /// A head's work beyond a follower's, which is 1. It comes from the region's own entries.
    pub head_extra: f64,
}

/// Each node's work, divided by its speed.
pub(super) struct Burdens(BTreeMap<NodeId, f64>);

impl Burdens {
    pub fn of(&self, node: NodeId) -> f64 {
        self.0.get(&node).copied().unwrap_or(0.0)
    }

    pub fn mean(&self, scene: &Scene) -> f64 {
        scene.fit.iter().map(|node| self.of(*node)).sum::<f64>() / scene.fit.len().max(1) as f64
    }
}

impl Loads {
    pub fn new(now: Time, regions: usize) -> Self {
        Self {
            lanes: BTreeMap::new(),
            weighed: now,
            speeds: Speeds::default(),
            head_extra: 1.0 / regions as f64,
        }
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
            if rate >= IDLE_LOAD {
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
        self.speeds.weigh(&delays, |node| burdens.of(node) / burdens.mean(scene));
    }

    pub fn weight(&self, lane: Lane) -> f64 {
        IDLE_LOAD + self.lanes.get(&lane).map_or(0.0, |(_, load)| *load)
    }

    pub fn burdens(&self, map: &Map) -> Burdens {
        let mut burdens = BTreeMap::new();
        for (lane, placement) in map.placements() {
            for (place, node) in
                placement.nodes().enumerate().filter(|(_, node)| placement.outgoing != Some(*node))
            {
                let work = self.weight(lane) * if place == 0 { 1.0 + self.head_extra } else { 1.0 };
                *burdens.entry(node).or_default() += work / self.speeds.of(node);
            }
        }
        Burdens(burdens)
    }
}
