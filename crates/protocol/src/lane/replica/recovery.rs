//! How a new head finds a log that has every committed record.
//!
//! A record is committed once *all* members of its generation have synced it. So one member that
//! has not restarted since is an **intact member**: it has whatever was committed, and once it is sealed
//! that generation commits no more. A member that has restarted proves nothing, because an old
//! copy of a disk looks whole. Without an intact member, the head must hear from every member.
//!
//! The one exception is a member that has been *excluded*, by an operator or after `exclude_after`.
//! The head then trusts the disks of the other members, provided that enough of them are their own.
//!
//! If all of them came back on old disks while the controller ran on, only another lane may know. So the head also asks the
//! other nodes what they have heard (C10).
//!
//! See journal/01 and 86.

use std::collections::{BTreeMap, BTreeSet};

use sennit_wire::{Generation, NodeId, Position, Time};

use crate::context::NodeContext;
use crate::lane::head::{Head, can_mark_lost_copies};
use crate::lane::log::Log;
use crate::messages::{LogStatus, ReplicationMessage};
use crate::state::{ClusterMap, Member, Placement, ReplicaSet};
use crate::timeouts::{
    INQUIRY_TIMEOUT, LOG_FETCH_INTERVAL, LOG_STATUS_TIMEOUT, OVERRULE_DELAY, SEAL_RESEND_INTERVAL,
};

#[derive(Debug)]
pub(super) struct Recovery {
    placement: Placement,
    answers: BTreeMap<NodeId, (LogStatus, Time)>,
    /// The followers that have taken up their role. The others would ignore a catch-up.
    joined: BTreeSet<NodeId>,
    began: Time,
    asked: Time,
    /// When it last asked for a better log.
    fetched: Option<Time>,
    /// The furthest of the earlier generations' records that a living region is known to hold.
    abroad: Position,
    inquiry: Option<Inquiry>,
}

/// Asking the nodes that were never members how far they have heard the lane to commit.
#[derive(Debug)]
struct Inquiry {
    began: Time,
    /// None until it has answered.
    heard: BTreeMap<NodeId, Option<Position>>,
}

impl Recovery {
    pub fn begin(ctx: &mut NodeContext, log: &Log, placement: Placement) -> Self {
        assert_eq!(placement.head(), ctx.setup.me, "R2: lane {}: the process that recovers it", log.lane);
        let now = ctx.now;
        let (answers, joined, abroad) = Default::default();
        let mut recovery =
            Self { placement, answers, joined, began: now, asked: now, fetched: None, abroad, inquiry: None };
        recovery.send_seals(ctx, log);
        recovery
    }

    pub fn generation(&self) -> Generation {
        self.placement.generation()
    }

    fn send_seals(&mut self, ctx: &mut NodeContext, log: &Log) {
        self.asked = ctx.now;
        let replica_sets = self.placement.earlier.iter().chain([&self.placement.replica_set]);
        // If every member is lost, the best log is on some node that holds the lane's history.
        let holders = ctx.map.present_nodes().filter(|_| self.placement.overruled);
        let mut nodes: Vec<_> = replica_sets
            .flat_map(ReplicaSet::nodes)
            .chain(holders)
            .chain(self.inquiry.iter().flat_map(|it| it.heard.keys().copied()))
            .filter(|node| *node != ctx.setup.me.node)
            .collect();
        nodes.sort();
        nodes.dedup();
        for node in nodes {
            log.send(ctx, node, self.placement.generation(), ReplicationMessage::Seal);
        }
    }

    pub fn handle_status(&mut self, now: Time, from: NodeId, status: LogStatus) {
        if let Some(heard) = self.inquiry.as_mut().and_then(|it| it.heard.get_mut(&from)) {
            *heard = Some(status.heard);
            // H4: only an overrule goes on from the log of a node that was no member.
            if !self.placement.overruled {
                return;
            }
        }
        self.answers.insert(from, (status, now));
    }

    pub fn handle_joined(&mut self, now: Time, from: NodeId, status: LogStatus) {
        self.joined.insert(from);
        self.handle_status(now, from, status);
    }

    pub fn tick(&mut self, ctx: &mut NodeContext, log: &Log) {
        self.answers.retain(|node, (_, heard)| {
            ctx.now - ctx.flow.links.silent_since(*node, *heard) < LOG_STATUS_TIMEOUT
        });
        if ctx.now - self.asked >= SEAL_RESEND_INTERVAL {
            self.send_seals(ctx, log);
        }
    }

    /// Becomes the head once this replica's own log is known to be complete.
    pub fn advance(&mut self, ctx: &mut NodeContext, log: &mut Log) -> Option<Head> {
        log.rejoin_orphans(ctx);
        let mine = log.status(ctx);
        self.handle_status(ctx.now, ctx.setup.me.node, mine.clone());
        let copies =
            ctx.known.remote_copies.of_lane(log.lane).filter(|(it, _)| !ctx.map.retired.contains(it));
        let ends = copies.map(|(_, end)| end).filter(|end| end.generation < self.generation());
        self.abroad = ends.max().unwrap_or_default();
        let (holder, best) = self.best();
        let overruled = self.placement.overruled && ctx.now - self.began >= OVERRULE_DELAY;
        if self.is_complete(&ctx.map, mine.last) && !self.inquire(ctx, log, mine.last) {
            return None;
        }
        let is_complete = self.is_complete(&ctx.map, mine.last);
        if is_complete || (overruled && mine.last == best && can_mark_lost_copies(ctx, log.lane)) {
            let is_fork = mine.last.generation.controller_epoch()
                != self.placement.generation().controller_epoch()
                || self.placement.overruled
                || !self
                    .in_doubt(mine.last)
                    .all(|replica_set| self.has_intact_member(replica_set, mine.last));
            assert!(
                overruled || mine.last.generation >= self.placement.active,
                "R6: a head's log is too old"
            );
            let mut head = Head::open(ctx, log, &self.placement, is_fork, !is_complete);
            for (node, (theirs, _)) in self.answers.iter().filter(|(node, _)| self.joined.contains(node)) {
                head.catch_up(ctx, log, *node, theirs, 0);
            }
            return Some(head);
        }
        let is_due = |at| ctx.now - ctx.flow.links.silent_since(holder, at) >= LOG_FETCH_INTERVAL;
        let may_bridge = best > mine.last && !log.orphans.is_empty();
        if (overruled || may_bridge || self.is_complete(&ctx.map, best)) && self.fetched.is_none_or(is_due) {
            reached!("a new head fetched a better log than its own");
            self.fetched = Some(ctx.now);
            log.send(ctx, holder, self.placement.generation(), ReplicationMessage::Fetch(mine));
        }
        None
    }

    /// C10: requires what the other nodes have heard, unless an intact member or a new controller makes that needless.
    /// Returns whether they have answered, or have had time to.
    fn inquire(&mut self, ctx: &mut NodeContext, log: &Log, last: Position) -> bool {
        if last.generation.controller_epoch() != self.generation().controller_epoch()
            || self.in_doubt(last).all(|replica_set| self.has_intact_member(replica_set, last))
        {
            return true;
        }
        if self.inquiry.is_none() {
            let replica_sets = self.placement.earlier.iter().chain([&self.placement.replica_set]);
            let members = BTreeSet::from_iter(replica_sets.flat_map(ReplicaSet::nodes));
            let others = ctx.map.present_nodes().filter(|node| !members.contains(node));
            self.inquiry = Some(Inquiry { began: ctx.now, heard: others.map(|node| (node, None)).collect() });
            if self.inquiry.as_ref().is_some_and(|it| !it.heard.is_empty()) {
                self.send_seals(ctx, log);
            }
        }
        let Inquiry { began, heard } = self.inquiry.as_ref().expect("it has begun");
        for position in heard.values().flatten() {
            self.placement.require(*position, &ctx.map.ancestry);
        }
        heard.values().all(Option::is_some) || ctx.now - *began >= INQUIRY_TIMEOUT
    }

    fn best(&self) -> (NodeId, Position) {
        let logs = self.answers.iter().map(|(node, (status, _))| (*node, status.last));
        logs.max_by_key(|(_, last)| *last).unwrap_or_default()
    }

    /// Whether a log that ends at `last` is sure to have every committed record.
    fn is_complete(&self, map: &ClusterMap, last: Position) -> bool {
        last.generation >= self.placement.active
            // C10. But if another region is ahead, the lane opens, since that stops the whole region at once (C7).
            && (last >= self.placement.committed || last < self.abroad)
            && self.in_doubt(last).all(|replica_set| self.is_accounted_for(map, replica_set, last))
    }

    /// The generations that could have committed something beyond `last`. The head that wrote
    /// `last` had already accounted for those before its own.
    fn in_doubt(&self, last: Position) -> impl Iterator<Item = &ReplicaSet> {
        self.placement.earlier.iter().filter(move |replica_set| replica_set.generation >= last.generation)
    }

    fn no_further(&self, node: NodeId, last: Position) -> Option<&LogStatus> {
        self.answers.get(&node).map(|(status, _)| status).filter(|status| status.last <= last)
    }

    fn has_intact_member(&self, replica_set: &ReplicaSet, last: Position) -> bool {
        replica_set
            .members
            .iter()
            .any(|member| self.no_further(member.node, last).is_some_and(|it| it.boot_id == member.boot_id))
    }

    fn is_accounted_for(&self, map: &ClusterMap, replica_set: &ReplicaSet, last: Position) -> bool {
        let no_further = |node| self.no_further(node, last);
        let accounted_for =
            |node| map.is_forgotten(node) || no_further(node).is_some_and(|it| it.commit_seen <= last.index);
        // An empty disk, or a copy from before the lane's last known generation, is not the lane's own.
        let holds_lane = |it: &LogStatus| it.last.index > 0 && it.last.generation >= self.placement.active;
        // But a member of a later generation may never have had a record. Its disk is known by having served its boot id.
        let is_unconfirmed = replica_set.generation > self.placement.active;
        let has_own_disk = |member: &&Member| {
            no_further(member.node)
                .is_some_and(|it| holds_lane(it) || is_unconfirmed && it.boots.contains(member.boot_id))
        };
        let own_disks = replica_set.members.iter().filter(has_own_disk).count();
        let is_excused = |node| {
            !self.answers.contains_key(&node)
                && map.excluded.get(&node).is_some_and(|exclusion| own_disks >= exclusion.min_disks())
        };
        // H4: a state that an outsider took for repair says nothing of what its generation committed later.
        let has_a_disk = own_disks > 0 || !self.placement.needs_a_disk_of(replica_set);
        self.has_intact_member(replica_set, last)
            || (has_a_disk && replica_set.nodes().all(|node| accounted_for(node) || is_excused(node)))
    }

    /// Why the lane is waiting, in words for an operator.
    pub fn why_waiting(&self, ctx: &NodeContext, log: &Log) -> String {
        let best = self.best().1.max(ctx.store.last(log.lane));
        let unaccounted =
            self.in_doubt(best).filter(|replica_set| !self.is_accounted_for(&ctx.map, replica_set, best));
        let silent = unaccounted.flat_map(ReplicaSet::nodes).filter(|node| !self.answers.contains_key(node));
        let silent = silent.filter(|node| !ctx.map.is_forgotten(*node));
        let silent = silent.min_by_key(|node| ctx.map.excluded.contains_key(node));
        match silent {
            Some(node) if ctx.map.excluded.contains_key(&node) => {
                format!("too few of its own disks answer for it to go on without {}", ctx.map.name_of(node))
            }
            Some(node) => {
                format!("{} may hold committed records that no one else does", ctx.map.name_of(node))
            }
            None if self.is_complete(&ctx.map, best) => "the head is fetching the best log".into(),
            None => "no replica has every committed record; restore a disk, or overrule the lane".into(),
        }
    }
}
