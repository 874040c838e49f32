//! The controller's failure detector. A node is alive if its last heartbeat is within `failure_timeout`, and it has
//! not closed a connection since. It gets twice as long while a queue is seen between it and this node.
//!
//! When most nodes wait for a core, every answer is late, and a move only adds work. So this timeout and the planner's
//! others *stretch* with the region's lag, much as in Lifeguard (Dadgar et al., 2018). No minority can stretch them.
//!
//! See journal/53 and journal/370.

use std::collections::BTreeMap;
use std::time::Duration;

use sennit_wire::{Lane, NodeId, Time};

use crate::context::NodeContext;
use crate::diagnostics::DIAGNOSTICS;
use crate::messages::{Heartbeat, ReplicaStatus};
use crate::state::Member;
use crate::timeouts::{
    LAG_HALF_LIFE, LAG_PER_TIMEOUT, MAX_PUNCTUAL_LAG, OWN_PAUSE_THRESHOLD, REPLAN_INTERVAL,
};

const MAX_STRETCH: f64 = 16.0;
const LOGGED_STRETCH: f64 = 2.0;

pub(crate) struct FailureDetector {
    nodes: BTreeMap<NodeId, LastHeartbeat>,
    pub began: Time,
    ticked: Time,
    /// Whether there may be something new to plan for.
    is_dirty: bool,
    replan_at: Time,
    /// By how much over half of the nodes keep being unpunctual.
    pub region_lag: Duration,
}

struct LastHeartbeat {
    heartbeat: Heartbeat,
    heard: Time,
    /// It has closed or refused a connection since.
    down: bool,
    leaderless_since: Option<Time>,
    /// A decaying maximum of the floors of its sync times.
    recent_sync: Duration,
}

impl FailureDetector {
    pub fn new(now: Time) -> Self {
        Self {
            nodes: BTreeMap::new(),
            began: now,
            ticked: now,
            is_dirty: false,
            replan_at: now,
            region_lag: Duration::ZERO,
        }
    }

    pub fn handle_heartbeat(&mut self, now: Time, node: NodeId, heartbeat: Heartbeat) {
        let before = self.nodes.get(&node).filter(|entry| entry.heartbeat.boot_id == heartbeat.boot_id);
        let leaderless_since =
            heartbeat.leaderless.then(|| before.and_then(|entry| entry.leaderless_since).unwrap_or(now));
        let health = &heartbeat.health;
        let kept = |it: &LastHeartbeat| 0.5_f64.powf((now - it.heard).div_duration_f64(LAG_HALF_LIFE));
        let floor = Duration::from_micros(health.vitals.sync.map_or(0, |it| it.floor_us));
        let recent_sync = before.map_or(floor, |it| it.recent_sync.mul_f64(kept(it)).max(floor));
        self.is_dirty |= before.is_none_or(|it| it.heartbeat.health.disk_full != health.disk_full)
            || health.leaving
            || health.lanes.iter().any(|lane| !lane.laggards.is_empty());
        self.nodes.insert(
            node,
            LastHeartbeat { heartbeat, heard: now, down: false, leaderless_since, recent_sync },
        );
    }

    fn measure_region_lag(&self, ctx: &NodeContext) -> Duration {
        let mut lags_us: Vec<_> =
            self.all_alive(ctx).map(|(_, it)| it.health.vitals.recurring_lag_us).collect();
        lags_us.sort_unstable();
        let median_us = lags_us.iter().nth_back(lags_us.len() / 2).copied().unwrap_or(0);
        Duration::from_micros(median_us).saturating_sub(MAX_PUNCTUAL_LAG)
    }

    /// How many times as long as usual a timeout lasts.
    pub fn stretch(&self) -> f64 {
        self.region_lag.div_duration_f64(LAG_PER_TIMEOUT).clamp(1.0, MAX_STRETCH)
    }

    pub fn stretched(&self, timeout: Duration) -> Duration {
        timeout.mul_f64(self.stretch())
    }

    pub fn timeout(&self, ctx: &NodeContext) -> Duration {
        self.stretched(ctx.setup.tuning.failure_timeout)
    }

    pub fn handle_down(&mut self, node: NodeId) {
        if let Some(entry) = self.nodes.get_mut(&node).filter(|entry| !entry.down) {
            (entry.down, self.is_dirty) = (true, true);
        }
    }

    pub fn tick(&mut self, ctx: &NodeContext) {
        let now = ctx.now;
        let paused = now - std::mem::replace(&mut self.ticked, now);
        if paused > OWN_PAUSE_THRESHOLD {
            self.nodes.values_mut().for_each(|entry| entry.heard = now.min(entry.heard + paused));
        }
        let was_patient = self.stretch() >= LOGGED_STRETCH;
        self.region_lag = self.measure_region_lag(ctx);
        if self.stretch() >= LOGGED_STRETCH && !was_patient {
            tracing::warn!(target: DIAGNOSTICS, lag = ?self.region_lag, "most nodes wait for a core, so failovers take longer");
        }
        if now >= self.replan_at {
            (self.is_dirty, self.replan_at) = (true, now + REPLAN_INTERVAL);
        }
    }

    pub fn mark_dirty(&mut self) {
        self.is_dirty = true;
    }

    pub fn take_dirty(&mut self) -> bool {
        std::mem::take(&mut self.is_dirty)
    }

    pub fn alive(&self, ctx: &NodeContext, node: NodeId) -> Option<&Heartbeat> {
        let entry = self.nodes.get(&node)?;
        let (silence, timeout) = (ctx.now - entry.heard, self.timeout(ctx));
        let is_heard =
            silence < timeout || (silence < 2 * timeout && ctx.flow.links.may_be_queued(ctx.now, node));
        (!entry.down && is_heard).then_some(&entry.heartbeat)
    }

    pub fn all_alive<'a>(&'a self, ctx: &'a NodeContext) -> impl Iterator<Item = (Member, &'a Heartbeat)> {
        let alive = self.nodes.keys().filter_map(|node| Some((*node, self.alive(ctx, *node)?)));
        alive.map(|(node, heartbeat)| (Member { node, boot_id: heartbeat.boot_id }, heartbeat))
    }

    /// Whether the node's cluster file lacks a region that most nodes know.
    pub fn lacks_region(&self, ctx: &NodeContext, node: NodeId) -> bool {
        let count = |lacks| self.all_alive(ctx).filter(|(_, it)| it.health.lacks_region == lacks).count();
        self.alive(ctx, node).is_some_and(|it| it.health.lacks_region) && count(true) < count(false)
    }

    /// Whether that process of the node has been heard from at any time, and is known to be over.
    pub fn has_ended(&self, member: Member) -> bool {
        self.nodes
            .get(&member.node)
            .is_some_and(|entry| entry.down || entry.heartbeat.boot_id != member.boot_id)
    }

    /// Whether the node has closed its connections, and has not been heard from since.
    pub fn is_down(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|entry| entry.down)
    }

    /// The bytes that the node last said it moved in a second. One that is down has the most.
    pub fn traffic(&self, node: NodeId) -> u64 {
        let work = self.nodes.get(&node).filter(|it| !it.down).map(|it| it.heartbeat.health.vitals.work);
        work.map_or(u64::MAX, |it| it.sent.saturating_add(it.received))
    }

    /// How long all of the node's syncs took a moment ago, if that is longer than they take now.
    pub fn recent_sync(&self, node: NodeId) -> Duration {
        self.nodes.get(&node).map_or(Duration::ZERO, |entry| entry.recent_sync)
    }

    pub fn last_heard(&self, node: NodeId) -> Option<Time> {
        self.nodes.get(&node).map(|entry| entry.heard)
    }

    /// Whether the node has been silent for `exclude_after`, counting from `since` at the earliest.
    pub fn is_overdue(&self, ctx: &NodeContext, node: NodeId, since: Time) -> bool {
        let silence = ctx.now - self.last_heard(node).map_or(since, |heard| heard.max(since));
        node != ctx.setup.me.node && ctx.setup.tuning.exclude_after.is_some_and(|delay| silence >= delay)
    }

    /// Since when the node has heard from no leader.
    pub fn leaderless_since(&self, node: NodeId) -> Option<Time> {
        self.nodes.get(&node)?.leaderless_since
    }

    pub fn status(&self, node: NodeId, lane: Lane) -> Option<&ReplicaStatus> {
        let lanes = &self.nodes.get(&node)?.heartbeat.health.lanes;
        lanes.binary_search_by_key(&lane, |status| status.lane).ok().map(|place| &lanes[place])
    }
}
