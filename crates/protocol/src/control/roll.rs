//! The roll call: each node's last heartbeat, and so who is alive.

use std::collections::BTreeMap;
use std::time::Duration;

use sennit_wire::{Lane, NodeId, Time};

use super::map::Member;
use super::{Heartbeat, LaneNews};
use crate::host::Host;

/// Ticks further apart than this mean that it was this process that stood still, not the others.
const OWN_PAUSE: Duration = Duration::from_millis(150);

/// How often the plan is looked at again when nothing has happened.
const STIR_EVERY: Duration = Duration::from_millis(40);

pub(super) struct Roll {
    nodes: BTreeMap<NodeId, Entry>,
    pub began: Time,
    ticked: Time,
    /// Whether there may be something new to plan for.
    stirred: bool,
    stir_at: Time,
}

struct Entry {
    heartbeat: Heartbeat,
    heard: Time,
    /// It has closed or refused a connection since.
    down: bool,
    orphan_since: Option<Time>,
}

impl Roll {
    pub fn new(now: Time) -> Self {
        Self { nodes: BTreeMap::new(), began: now, ticked: now, stirred: false, stir_at: now }
    }

    pub fn hear(&mut self, now: Time, node: NodeId, heartbeat: Heartbeat) {
        let before = self.nodes.get(&node).filter(|entry| entry.heartbeat.run == heartbeat.run);
        let orphan_since =
            heartbeat.orphan.then(|| before.and_then(|entry| entry.orphan_since).unwrap_or(now));
        let health = &heartbeat.health;
        self.stirred |= before.is_none_or(|it| it.heartbeat.health.disk_full != health.disk_full)
            || health.leaving
            || health.lanes.iter().any(|lane| !lane.laggards.is_empty());
        self.nodes.insert(node, Entry { heartbeat, heard: now, down: false, orphan_since });
    }

    pub fn hear_down(&mut self, node: NodeId) {
        if let Some(entry) = self.nodes.get_mut(&node).filter(|entry| !entry.down) {
            (entry.down, self.stirred) = (true, true);
        }
    }

    pub fn tick(&mut self, now: Time) {
        let paused = now - std::mem::replace(&mut self.ticked, now);
        if paused > OWN_PAUSE {
            self.nodes.values_mut().for_each(|entry| entry.heard = now.min(entry.heard + paused));
        }
        if now >= self.stir_at {
            (self.stirred, self.stir_at) = (true, now + STIR_EVERY);
        }
    }

    pub fn stir(&mut self) {
        self.stirred = true;
    }

    pub fn take_stirred(&mut self) -> bool {
        std::mem::take(&mut self.stirred)
    }

    pub fn alive(&self, host: &Host, node: NodeId) -> Option<&Heartbeat> {
        let entry = self.nodes.get(&node)?;
        (!entry.down && host.now - entry.heard < host.tuning.failure_timeout).then_some(&entry.heartbeat)
    }

    pub fn all_alive<'a>(&'a self, host: &'a Host) -> impl Iterator<Item = (Member, &'a Heartbeat)> {
        let alive = self.nodes.keys().filter_map(|node| Some((*node, self.alive(host, *node)?)));
        alive.map(|(node, heartbeat)| (Member { node, run: heartbeat.run }, heartbeat))
    }

    /// Whether that run of the node has been heard from at any time, and is known to be over.
    pub fn has_ended(&self, member: Member) -> bool {
        self.nodes.get(&member.node).is_some_and(|entry| entry.down || entry.heartbeat.run != member.run)
    }

    pub fn last_heard(&self, node: NodeId) -> Option<Time> {
        self.nodes.get(&node).map(|entry| entry.heard)
    }

    /// Whether the node has been silent for `exclude_after`, counting from `since` at the earliest.
    pub fn is_overdue(&self, host: &Host, node: NodeId, since: Time) -> bool {
        let silence = host.now - self.last_heard(node).map_or(since, |heard| heard.max(since));
        node != host.me.node && host.tuning.exclude_after.is_some_and(|delay| silence >= delay)
    }

    /// Since when the node has heard from no leader.
    pub fn orphan_since(&self, node: NodeId) -> Option<Time> {
        self.nodes.get(&node)?.orphan_since
    }

    pub fn news(&self, node: NodeId, lane: Lane) -> Option<&LaneNews> {
        let lanes = &self.nodes.get(&node)?.heartbeat.health.lanes;
        lanes.binary_search_by_key(&lane, |news| news.lane).ok().map(|place| &lanes[place])
    }
}
