//! Finds lanes that keep changing generations, as under a node in a crash loop or a link that flaps.
//!
//! Such a lane is whole and serving at most moments, so no one look at it shows the trouble. This only reports it.
//!
//! See journal/240.

use std::collections::{BTreeMap, VecDeque};

use sennit_wire::{Lane, Time};

use crate::state::ClusterMap;
use crate::timeouts::{CHURN_QUIET_PERIOD, CHURN_WINDOW};

/// So many generations within `CHURN_WINDOW` are churn. A node's restart takes two to four.
const CHURN_GENERATIONS: usize = 20;

/// For each lane, when this node heard of its last few generations, oldest first.
#[derive(Default)]
pub(crate) struct Churn(BTreeMap<Lane, VecDeque<Time>>);

impl Churn {
    pub fn record(&mut self, now: Time, before: &ClusterMap, after: &ClusterMap) {
        for (lane, placement) in after.placements() {
            if before.placement(lane).is_some_and(|old| old.generation() != placement.generation()) {
                let times = self.0.entry(lane).or_default();
                if times.len() == CHURN_GENERATIONS {
                    times.pop_front();
                }
                times.push_back(now);
            }
        }
    }

    pub fn lanes(&self, now: Time) -> Vec<Lane> {
        let is_churning = |times: &VecDeque<Time>| {
            times.len() == CHURN_GENERATIONS
                && now - times[0] < CHURN_WINDOW
                && now - times[CHURN_GENERATIONS - 1] < CHURN_QUIET_PERIOD
        };
        self.0.iter().filter(|(_, times)| is_churning(times)).map(|(lane, _)| *lane).collect()
    }
}
