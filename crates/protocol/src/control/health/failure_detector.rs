//! The controller's failure detector. A node is alive if its last heartbeat is within `failure_timeout`, and it has
//! not closed a connection since. It gets twice as long while a queue is seen between it and this node.
//!
//! See journal/53.

use std::collections::BTreeMap;

use sennit_wire::{Lane, NodeId, Time};

use crate::context::NodeContext;
use crate::messages::{Heartbeat, ReplicaStatus};
use crate::state::Member;
use crate::timeouts::{OWN_PAUSE_THRESHOLD, REPLAN_INTERVAL};

pub(crate) struct FailureDetector {
    nodes: BTreeMap<NodeId, LastHeartbeat>,
    pub began: Time,
    ticked: Time,
    /// Whether there may be something new to plan for.
    is_dirty: bool,
    replan_at: Time,
}

struct LastHeartbeat {
    heartbeat: Heartbeat,
    heard: Time,
    /// It has closed or refused a connection since.
    down: bool,
    leaderless_since: Option<Time>,
}

impl FailureDetector {
    pub fn new(now: Time) -> Self {
        Self { nodes: BTreeMap::new(), began: now, ticked: now, is_dirty: false, replan_at: now }
    }

    pub fn handle_heartbeat(&mut self, now: Time, node: NodeId, heartbeat: Heartbeat) {
        let before = self.nodes.get(&node).filter(|entry| entry.heartbeat.boot_id == heartbeat.boot_id);
        let leaderless_since =
            heartbeat.leaderless.then(|| before.and_then(|entry| entry.leaderless_since).unwrap_or(now));
        let health = &heartbeat.health;
        self.is_dirty |= before.is_none_or(|it| it.heartbeat.health.disk_full != health.disk_full)
            || health.leaving
            || health.lanes.iter().any(|lane| !lane.laggards.is_empty());
        self.nodes.insert(node, LastHeartbeat { heartbeat, heard: now, down: false, leaderless_since });
    }

    pub fn handle_down(&mut self, node: NodeId) {
        if let Some(entry) = self.nodes.get_mut(&node).filter(|entry| !entry.down) {
            (entry.down, self.is_dirty) = (true, true);
        }
    }

    pub fn tick(&mut self, now: Time) {
        let paused = now - std::mem::replace(&mut self.ticked, now);
        if paused > OWN_PAUSE_THRESHOLD {
            self.nodes.values_mut().for_each(|entry| entry.heard = now.min(entry.heard + paused));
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
        let (silence, timeout) = (ctx.now - entry.heard, ctx.setup.tuning.failure_timeout);
        let is_heard =
            silence < timeout || (silence < 2 * timeout && ctx.flow.links.may_be_queued(ctx.now, node));
        (!entry.down && is_heard).then_some(&entry.heartbeat)
    }

    pub fn all_alive<'a>(&'a self, ctx: &'a NodeContext) -> impl Iterator<Item = (Member, &'a Heartbeat)> {
        let alive = self.nodes.keys().filter_map(|node| Some((*node, self.alive(ctx, *node)?)));
        alive.map(|(node, heartbeat)| (Member { node, boot_id: heartbeat.boot_id }, heartbeat))
    }

    /// Whether that process of the node has been heard from at any time, and is known to be over.
    pub fn has_ended(&self, member: Member) -> bool {
        self.nodes
            .get(&member.node)
            .is_some_and(|entry| entry.down || entry.heartbeat.boot_id != member.boot_id)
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
