//! Forming a controller where there is none: in a new region, after a power cut, or after most of
//! the members have been lost.
//!
//! It takes a promise from *every* node. Any one of them might be the last to remember a generation
//! that committed something, or be the last member of the old controller. So nothing that the old
//! controller decided and anyone acted on is forgotten, and nothing more that it decides is followed.
//!
//! Nodes whose disks are all empty cannot tell a new region from one whose disks are not mounted.
//! They form a controller only once an operator has told them to found the region. A disk that
//! knows of no record in any lane counts as empty, even if it has a map.
//!
//! A node that an operator has excluded is not asked. Nor, if `exclude_after` is set, is one that has
//! been silent for that long. Both rest on an assumption, which docs/PROMISES.md states.
//!
//! A promise is on disk before it is given. So whichever one disk survives, the next controller epoch is
//! higher than any that a client, another region or an old copy of a disk has heard of.
//!
//! The new controller inherits the map with the highest number, unless that would abandon a controller epoch in which some
//! node has committed records. Those nodes have [diverged](super::divergence), and no controller is formed from both.
//!
//! A node that loses its disk may still follow the old controller again. Promises are therefore
//! gathered until two rounds in a row are answered by the same boot ids. Between those rounds there was
//! a moment when all had promised, and the later round tells all that came before.
//!
//! The first promise ends the old Raft group for good, and the region then needs every node. So a group that still has its
//! majority, as after a network outage, first gets time to elect a leader. And a node that another has outbid gives that
//! one time to finish, or two that cannot hear each other would outbid each other for ever.
//!
//! See journal/01.

use std::collections::{BTreeMap, BTreeSet};

use sennit_wire::{AdminCommand, Lane, NodeId, Position, RegionUuid};

use super::consensus::Consensus;
use super::{Controller, send};
use crate::config::Tuning;
use crate::context::NodeContext;
use crate::messages::{ControlMessage, Promise};
use crate::state::{
    Ancestry, ClusterMap, ControllerEpoch, Exclusion, MapVersion, Member, NodeState, Timeline,
};
use crate::timeouts::BOOTSTRAP_DELAY;

pub(super) struct Bootstrap {
    promised_by: BTreeSet<Member>,
    /// Those who promised in the round before.
    promised_before: BTreeSet<Member>,
    newest: ClusterMap,
    /// The newest of theirs, with the newest controller epoch in which any has committed a record.
    timeline: Timeline,
    /// Each record that any of them has heard to be committed.
    commits: BTreeSet<(Lane, Position)>,
    /// Whether each has moved, unless its disk cannot say.
    moves: BTreeMap<NodeId, bool>,
    /// Each bucket that any of their disks names.
    buckets: BTreeSet<String>,
}

impl Bootstrap {
    fn nodes(&self) -> BTreeSet<NodeId> {
        self.promised_by.iter().map(|member| member.node).collect()
    }
}

/// Commands that an operator has given while there is no controller to take them.
#[derive(Default)]
pub(super) struct PendingCommands {
    found: bool,
    /// As in [`AdminCommand::Join`].
    elders: u16,
    forgotten: BTreeSet<NodeId>,
    excluded: BTreeSet<NodeId>,
}

impl PendingCommands {
    pub fn add(&mut self, command: AdminCommand) {
        match command {
            AdminCommand::Found => self.found = true,
            AdminCommand::Join { elders } => (self.found, self.elders) = (true, elders),
            AdminCommand::Forget(node) => _ = self.forgotten.insert(node),
            AdminCommand::Exclude(node) => _ = self.excluded.insert(node),
            AdminCommand::Enlist(node) => _ = self.excluded.remove(&node),
            AdminCommand::Drain(_)
            | AdminCommand::Overrule(_)
            | AdminCommand::Retire(_)
            | AdminCommand::StopAppends
            | AdminCommand::AdoptBucket
            | AdminCommand::Grow { .. }
            | AdminCommand::ReadRegions
            | AdminCommand::AcceptLoss(_)
            | AdminCommand::Finalize(_) => {}
        }
    }

    /// The node is running after all.
    pub fn cancel(&mut self, node: NodeId) {
        self.forgotten.remove(&node);
        self.excluded.remove(&node);
    }
}

/// Whether a controller may be formed without so many of a region's nodes, with no operator to say
/// that they are down. They may only be cut off, so they must be too few to commit a record or to
/// form a controller by themselves.
pub(crate) fn may_exclude_automatically(tuning: &Tuning, missing: usize, nodes: usize) -> bool {
    missing < usize::from(tuning.min_replicas) && 2 * missing < nodes
}

impl Controller {
    /// Whether this node is gathering promises, or has them all. Each round of them waits for the slowest disk.
    pub fn is_forming(&self) -> bool {
        self.bootstrap.is_some() || self.consensus.as_ref().is_some_and(Consensus::is_leader)
    }

    /// The nodes that must promise before there can be a new controller.
    pub(super) fn required(&self, ctx: &NodeContext, map: &ClusterMap) -> BTreeSet<NodeId> {
        let mut nodes = ctx.region_nodes(map);
        nodes.retain(|node| !self.pending.forgotten.contains(node));
        let count = nodes.len();
        // An excluded node that has come back may know more than the others.
        nodes.retain(|node| {
            (map.is_required(*node) && !self.pending.excluded.contains(node))
                || self.detector.alive(ctx, *node).is_some()
        });
        let mut answering = nodes.clone();
        answering.retain(|node| !self.detector.is_overdue(ctx, *node, self.detector.began));
        if may_exclude_automatically(&ctx.setup.tuning, count - answering.len(), count) {
            answering
        } else {
            nodes
        }
    }

    /// The node with the lowest id asks, once every node has said that it knows of no leader.
    pub(super) fn try_bootstrap(&mut self, ctx: &mut NodeContext) {
        let ready_since = self.ready_since.take();
        if self.leader(ctx).is_some() || self.consensus.as_ref().is_some_and(Consensus::is_leader) {
            self.bootstrap = None;
            return;
        }
        let is_founded = self.detector.all_alive(ctx).any(|(_, heartbeat)| heartbeat.founded);
        if !is_founded && !self.pending.found {
            return;
        }
        let everyone =
            self.required(ctx, self.bootstrap.as_ref().map_or(&ctx.map, |bootstrap| &bootstrap.newest));
        let is_leaderless =
            |node: &NodeId| self.detector.alive(ctx, *node).is_some_and(|heartbeat| heartbeat.leaderless);
        if everyone.first() != Some(&ctx.setup.me.node)
            || (self.bootstrap.is_none() && !everyone.iter().all(is_leaderless))
        {
            return;
        }
        if self.bootstrap.is_none() {
            let ready_since = *self.ready_since.insert(ready_since.unwrap_or(ctx.now));
            let is_recent = |at| ctx.now - at < ctx.setup.tuning.scaled(BOOTSTRAP_DELAY);
            if (is_recent(ready_since) && self.may_elect_leader(ctx)) || self.outbid_at.is_some_and(is_recent)
            {
                return;
            }
            let (promised_by, promised_before, commits, moves, buckets) = Default::default();
            let (newest, timeline) = (ClusterMap::clone(&ctx.map), ctx.timeline());
            self.begin_round(
                ctx,
                Bootstrap { promised_by, promised_before, newest, timeline, commits, moves, buckets },
            );
        }
        // This node is asked each time, so that an answer comes even if the rest were forgotten.
        let promised_by = self.bootstrap.as_ref().map(Bootstrap::nodes).unwrap_or_default();
        let me = ctx.setup.me.node;
        for node in everyone.into_iter().filter(|node| !promised_by.contains(node) || *node == me) {
            send(ctx, node, ControlMessage::Prepare(self.promised));
        }
    }

    /// Whether most members of the Raft group are running and have promised nothing newer. If another node has a newer
    /// map, this one is about to get it, and cannot tell yet.
    fn may_elect_leader(&self, ctx: &NodeContext) -> bool {
        let (version, members) = (ctx.map.version, &ctx.map.controllers);
        let unpromised =
            || self.detector.all_alive(ctx).filter(|(_, it)| it.version.controller_epoch == self.promised);
        let voters = unpromised().filter(|(member, _)| members.contains(member));
        2 * voters.count() > members.len() || unpromised().any(|(_, it)| it.version > version)
    }

    fn begin_round(&mut self, ctx: &mut NodeContext, last: Bootstrap) {
        let controller_epoch = self.promised.next(if ctx.setup.tuning.numbers_controllers_alike {
            0
        } else {
            ctx.random.u16(..)
        });
        assert!(controller_epoch > self.promised, "C1: a new controller epoch is above every promise");
        self.promise(ctx, controller_epoch);
        self.bootstrap =
            Some(Bootstrap { promised_by: BTreeSet::new(), promised_before: last.promised_by, ..last });
    }

    pub(super) fn handle_promise(&mut self, ctx: &mut NodeContext, from: NodeId, promise: Promise) {
        let Promise { controller_epoch, boot_id, mut map, timeline, commits, has_moved, bucket } = promise;
        let is_wanted = |it: &mut Bootstrap| {
            controller_epoch == self.promised && !timeline.has_diverged_from(&it.timeline)
        };
        let Some(mut bootstrap) = self.bootstrap.take_if(is_wanted) else { return };
        bootstrap.promised_by.insert(Member { node: from, boot_id });
        bootstrap.timeline.merge(timeline);
        bootstrap.commits.extend(commits.iter());
        bootstrap.moves.extend(has_moved.map(|it| (from, it)));
        bootstrap.buckets.extend(bucket);
        if map.version > bootstrap.newest.version {
            std::mem::swap(&mut bootstrap.newest, &mut map);
        }
        bootstrap.newest.region_uuids.fill_from(&map.region_uuids);
        if !self.required(ctx, &bootstrap.newest).is_subset(&bootstrap.nodes()) {
            self.bootstrap = Some(bootstrap);
        } else if bootstrap.promised_by.is_subset(&bootstrap.promised_before) {
            self.finish_bootstrap(ctx, bootstrap);
        } else {
            self.begin_round(ctx, bootstrap);
        }
    }

    fn finish_bootstrap(&mut self, ctx: &mut NodeContext, bootstrap: Bootstrap) {
        let (promised_by, mut map) = (&bootstrap.nodes(), bootstrap.newest);
        let mut ancestry = bootstrap.timeline.ancestry.with_child(self.promised);
        if !map.region_uuids.is_known(ctx.setup.origin) {
            // The one node that knew the region may have lost its disk since its heartbeat.
            if !self.pending.found {
                return;
            }
            reached!("a region was founded");
            tracing::info!("founding the region");
            map.region_uuids.0[ctx.setup.origin] = RegionUuid(ctx.random.u64(1..));
            map.elders = self.pending.elders;
            map.has_shards_apart = true;
            map.has_topics_apart = crate::state::legacy::can_number_old_topics_apart(ctx.store.version());
            // Otherwise a disk from an earlier founding would take this one for its ancestor, or its descendant.
            if bootstrap.timeline.committed == ControllerEpoch::default() {
                ancestry = Ancestry::without_ancestors(self.promised);
            }
        }
        tracing::info!(incarnation = ?self.promised, "forming the controller");
        if map.has_history() {
            reached!("the controller was formed again");
        }
        assert!(self.required(ctx, &map).is_subset(promised_by), "C1: only {promised_by:?} have promised");
        assert!(
            map.region_uuids.is_known(ctx.setup.origin),
            "C8: a controller was formed for a region with no UUID"
        );
        map.version = MapVersion { controller_epoch: self.promised, number: 1 };
        ancestry.draw_base(ctx.random.u32(..));
        map.ancestry = ancestry;
        map.controllers = vec![ctx.setup.me];
        for (_, info) in ctx.setup.cluster.nodes().filter(|(origin, _)| *origin == ctx.setup.origin) {
            map.nodes.entry(info.id).or_insert_with(|| (info.clone(), NodeState::Serving));
        }
        for (node, (info, service)) in map.nodes.iter_mut().filter(|(node, _)| !promised_by.contains(node)) {
            if self.pending.forgotten.contains(node) {
                *service = NodeState::Forgotten;
            } else if *service != NodeState::Forgotten {
                reached!("a controller was formed without a node");
                tracing::warn!(node = info.name, "going on without a node");
                let exclusion = map.excluded.entry(*node).or_insert(Exclusion::Automatic);
                if self.pending.excluded.contains(node) {
                    *exclusion = Exclusion::Manual;
                }
            }
        }
        for (lane, position) in bootstrap.commits.into_iter() {
            if let Some(placement) = map.lanes.get_mut(usize::from(lane.0)) {
                placement.require(position, &map.ancestry);
            }
        }
        // O17: the original may still exist, and be stopped. A few nodes move whenever machines are replaced.
        if 2 * bootstrap.moves.values().filter(|it| **it).count() > bootstrap.moves.len() {
            tracing::warn!("most of the region's data folders were copied or moved");
            map.inherited_buckets.extend(bootstrap.buckets);
        }
        // The disks may have been restored from a backup, which only the other regions can tell.
        let is_retired = map.is_retired_by_someone(ctx.setup.origin);
        map.verified_regions.clear();
        map.set_retired_by_someone(ctx.setup.origin, is_retired);
        self.consensus = Some(Consensus::found(
            ctx.setup.me.boot_id,
            ctx.setup.tuning.failure_timeout,
            map,
            ctx.store.version(),
        ));
        self.detector.mark_dirty();
    }
}
