//! When each subscriber that has a reason for an update gets it.
//!
//! An update is a write to a socket, so a node sends only so many in a second. Principals share those by max-min fairness: one
//! with thousands of subscribers slows down only its own.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use sennit_wire::{Principal, Time};

use crate::messages::ConnectionId;
use crate::timeouts::{CROWDED_UPDATE_INTERVAL, MAX_LINGER, UPDATE_COST_INTERVAL};

/// So many subscribers are never kept waiting. A node with more asks them to spread, so that each needs updates from fewer nodes.
pub(super) const UNCROWDED_SUBSCRIBERS: usize = 8;

/// Each principal's subscribers, by when they had their last update.
#[derive(Default)]
pub(super) struct Due(BTreeMap<Principal, BTreeSet<(Time, ConnectionId)>>);

impl Due {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn of(&mut self, principal: Principal) -> &mut BTreeSet<(Time, ConnectionId)> {
        self.0.entry(principal).or_default()
    }

    /// Takes those whose time has come, each with the present time between its updates. Also returns when the next one's comes.
    pub fn take(&mut self, now: Time, is_batching: bool) -> (Vec<(ConnectionId, Duration)>, Time) {
        let (mut taken, mut next) = (Vec::new(), Time::NEVER);
        let mut queues = Vec::from_iter(self.0.values_mut());
        queues.sort_by_key(|queue| queue.len());
        let (mut in_shorter_queues, mut queues_left) = (0, queues.len());
        for queue in queues {
            let spacing = spacing(in_shorter_queues + queues_left * queue.len(), is_batching);
            (in_shorter_queues, queues_left) = (in_shorter_queues + queue.len(), queues_left - 1);
            while let Some(&(updated, connection)) = queue.first() {
                if now < updated + spacing {
                    next = next.min(updated + spacing);
                    break;
                }
                queue.pop_first();
                taken.push((connection, spacing));
            }
        }
        self.0.retain(|_, queue| !queue.is_empty());
        (taken, next)
    }
}

/// The least time between the updates of a subscriber that takes turns with so many, unless they are full.
fn spacing(waiting: usize, is_batching: bool) -> Duration {
    match waiting {
        0..=UNCROWDED_SUBSCRIBERS => Duration::ZERO,
        _ if !is_batching => (UPDATE_COST_INTERVAL * waiting as u32).min(MAX_LINGER),
        _ => (UPDATE_COST_INTERVAL * waiting as u32).clamp(CROWDED_UPDATE_INTERVAL, MAX_LINGER),
    }
}
