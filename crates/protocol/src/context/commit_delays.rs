//! How long members take to sync records. Heads record it, and the controller finds slow nodes by it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use sennit_wire::{NodeId, Time};

use crate::messages::MemberDelay;
use crate::timeouts::{DELAY_FLOOR_TIMEOUT, DELAY_FLOOR_WINDOW, DELAY_SAMPLE_PERIOD, SLOW_NODE_SLACK};

const FLOOR_MOMENTS: usize = 3;

/// How long this node, and each follower of the lanes that it leads, has lately taken to sync a record.
#[derive(Default)]
pub(crate) struct CommitDelays(BTreeMap<NodeId, VecDeque<(Time, Duration)>>);

impl CommitDelays {
    pub fn record(&mut self, now: Time, member: NodeId, took: Duration) {
        let moments = self.0.entry(member).or_default();
        match moments.back_mut().filter(|(began, _)| now - *began < DELAY_SAMPLE_PERIOD) {
            Some((_, highest)) => *highest = took.max(*highest),
            None => moments.push_back((now, took)),
        }
        while moments.len() > FLOOR_MOMENTS && now - moments[0].0 > DELAY_FLOOR_WINDOW {
            moments.pop_front();
        }
    }

    pub fn report(&self, now: Time) -> Vec<MemberDelay> {
        let known =
            self.0.iter().filter(|(_, it)| it.len() >= FLOOR_MOMENTS && now - it[0].0 < DELAY_FLOOR_TIMEOUT);
        let floor_us = |moments: &VecDeque<(Time, Duration)>| {
            let mut delays: Vec<_> = moments.iter().map(|(_, took)| took.as_micros() as u64).collect();
            let floor_us = *delays.select_nth_unstable(moments.len() / 3).1;
            if has_lasted(moments, floor_us) {
                floor_us
            } else {
                floor_us.min(SLOW_NODE_SLACK.as_micros() as u64)
            }
        };
        let describe = |(member, moments): (&NodeId, &VecDeque<(Time, Duration)>)| {
            let latest_us = moments.back().map_or(0, |(_, took)| took.as_micros() as u64);
            MemberDelay { member: *member, floor_us: floor_us(moments), latest_us }
        };
        known.map(describe).collect()
    }

    /// What was measured before a node was set aside says nothing of it afterwards.
    pub fn forget(&mut self, is_stale: impl Fn(NodeId) -> bool) {
        self.0.retain(|node, _| !is_stale(*node));
    }
}

/// Whether a floor rests on more than a moment. After a lull, as when a node has just been given lanes, one hiccup can
/// be in most of the samples. Such a floor is reported as too low to be late.
fn has_lasted(moments: &VecDeque<(Time, Duration)>, floor_us: u64) -> bool {
    let span = |min_us: u64| {
        let mut long = moments.iter().filter(|(_, took)| took.as_micros() as u64 >= min_us);
        long.next().zip(long.next_back()).map_or(Duration::ZERO, |(first, last)| last.0 - first.0)
    };
    let mut neighbours = moments.iter().zip(moments.iter().skip(1));
    let has_gap = neighbours.any(|(before, (at, took))| *at - before.0 > *took + 2 * DELAY_SAMPLE_PERIOD);
    let follows_lull = has_gap || span(0) > DELAY_FLOOR_WINDOW;
    span(if follows_lull { floor_us / 2 } else { 0 }) >= DELAY_FLOOR_WINDOW / 2
}
