//! What should be copied, released and merged.
//!
//! Every node works this out from its own range map, and does its own part. Nodes whose maps differ
//! may copy a range twice, or leave it to each other until they agree. Neither can lose a record.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use sennit_storage::HeldRange;
use sennit_wire::{HistoryReport, Index, NodeId, Stamp, Stream, Time, Wire, checksum};

use super::handover::BucketHandover;
use crate::context::{NodeContext, NodeInventory, RangeMap, RemoteRegions};
use crate::state::{Holding, RangeState};

/// This node's part of the work, and the state of the region's history.
#[derive(Default)]
pub(super) struct RepairPlan {
    /// The most urgent first.
    pub repairs: Vec<Repair>,
    /// Ranges of this node's that enough better nodes hold too.
    pub surpluses: Vec<(Stream, RangeInclusive<Index>)>,
    /// The last record of each range that this node should give up, to keep the map small.
    pub merges: Vec<(Stream, Index)>,
    /// The ranges that it was giving up and should keep, since no neighbour can take them.
    pub blocked_merges: Vec<(Stream, RangeInclusive<Index>)>,
    /// For each stream, the first records that this node must read in the bucket before it may be stopped.
    pub handovers: BTreeMap<Stream, RangeInclusive<Index>>,
    pub report: HistoryReport,
}

/// A range that this node should copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Repair {
    pub stream: Stream,
    pub first: Index,
    pub last: Index,
    /// Something on this node waits for it, such as the admission of remote entries.
    pub is_requested: bool,
    copies: usize,
    /// The room that it takes, if it is only for a merge.
    merge_bytes: u64,
}

/// Consecutive records that the same nodes hold in the same way.
struct Range {
    first: Index,
    last: Index,
    bytes: u64,
    /// The nodes that are up and have it.
    holders: Vec<NodeId>,
    /// Those of them that are going to keep it. For records in the bucket, also the nodes that have evicted it.
    keepers: Vec<NodeId>,
    /// The holders that are sure to have it, or to get it. A range is still called growing for a while after its node
    /// has left the lane, or has leapt.
    sure_holders: Vec<NodeId>,
    /// How many nodes that are up may have it, and will soon know.
    unverified: usize,
    /// How many nodes that may have it have been down for less than `repair_after`.
    absent: usize,
}

impl Range {
    fn count_as_needed(&self, report: &mut HistoryReport) {
        report.needed_ranges += 1;
        report.needed_bytes += self.bytes;
    }

    /// The room to allow for a copy, with its padding, its index, and the start of its compaction.
    fn disk_bytes(&self) -> u64 {
        self.bytes + self.bytes / 2
    }
}

struct StreamPlanner<'a> {
    ctx: &'a NodeContext,
    stream: Stream,
    holdings: Vec<(NodeId, &'a Holding)>,
    /// The nodes that are down and are still waited for, with what they held if that is known.
    absent: Vec<Option<&'a Holding>>,
    /// How many copies each range should have.
    wanted: usize,
    /// The lane has put the records up to this one in the bucket.
    archived: Index,
    handover: &'a BucketHandover,
}

impl RepairPlan {
    /// `began` is when this node started, and so began to listen for the others.
    pub fn make(ctx: &NodeContext, began: Time, handover: &BucketHandover) -> Self {
        let mut plan = Self::default();
        plan.report.is_complete = !ctx.map.lanes.is_empty();
        let is_live = |node: &NodeId| RangeMap::live(ctx).any(|(live, _)| live == *node);
        plan.report.unheard = ctx.map.present_nodes().filter(|node| !is_live(node)).collect();
        plan.report.inventories = RangeMap::live(ctx).map(|(node, holder)| (node, holder.version)).collect();
        let down_at = |node: NodeId| ctx.known.ranges.nodes.get(&node).map_or(began, |holder| holder.down_at);
        let is_awaited = |node: &&NodeId| {
            ctx.map.is_serving(**node) && ctx.now - down_at(**node) < ctx.setup.tuning.repair_after
        };
        let awaited: Vec<_> = plan.report.unheard.iter().filter(is_awaited).copied().collect();
        let wanted = usize::from(ctx.known.ranges.wanted_copies).min(ctx.map.present_nodes().count());

        for (lane, _) in ctx.map.placements() {
            for stream in ctx.setup.cluster.origins().map(|origin| Stream { lane, origin }) {
                let held = |node: &NodeId| match ctx.known.ranges.nodes.get(node) {
                    Some(holder) => holder.inventory.streams.get(&stream).map(Some),
                    None => Some(None),
                };
                let (holdings, absent) =
                    (RangeMap::holdings(ctx, stream).collect(), awaited.iter().filter_map(held).collect());
                let archived = RangeMap::archived(ctx, stream);
                StreamPlanner { ctx, stream, holdings, absent, wanted, archived, handover }.add_to(&mut plan);
            }
        }
        // The newest local records come first among equals, because no other region may have them yet.
        plan.repairs.sort_by_key(|it| (it.copies, it.stream.origin != ctx.setup.origin, Reverse(it.last)));
        // Merges that each fit could fill the disk together. The node would then lose its lanes, have its ranges merged
        // away, and be given lanes again, for ever. Those that are left out are given up once the room has gone.
        let mut room_bytes = ctx.store.spare_bytes();
        plan.repairs
            .retain(|it| room_bytes.checked_sub(it.merge_bytes).map(|left| room_bytes = left).is_some());
        plan
    }
}

impl Repair {
    pub fn requested(stream: Stream, indexes: &RangeInclusive<Index>) -> Self {
        Self {
            stream,
            first: *indexes.start(),
            last: *indexes.end(),
            is_requested: true,
            copies: 0,
            merge_bytes: 0,
        }
    }

    pub fn overlaps(&self, other: &Self) -> bool {
        self.stream == other.stream && self.first <= other.last && other.first <= self.last
    }
}

impl StreamPlanner<'_> {
    fn add_to(&self, plan: &mut RepairPlan) {
        let (me, stream) = (self.ctx.setup.me.node, self.stream);
        let growing = self.all_ranges().filter(|(.., state)| *state == RangeState::Growing);
        // With no member serving, nothing says how far the history should reach.
        let frontier = growing.map(|(_, range, _)| range.first).max().unwrap_or(0);
        let frontier = frontier.min(RangeMap::first_unneeded(self.ctx, stream));
        let is_open = |(node, _, state): &(NodeId, _, _)| {
            *node == me && matches!(state, RangeState::Growing | RangeState::Unverified)
        };
        plan.report.needed_ranges += self.all_ranges().filter(is_open).count() as u64;
        let is_growing = |node| self.all_ranges().any(|it| it.0 == node && it.2 == RangeState::Growing);
        let mut is_settled = self.ctx.map.placement(stream.lane).is_some_and(|it| it.nodes().all(is_growing));
        // A member that has yet to be given a new region's name reports nothing of its streams.
        plan.report.is_complete &= is_settled || stream.origin != self.ctx.setup.origin;
        plan.surpluses.extend(self.unwanted_cache().map(|indexes| (stream, indexes)));
        self.plan_cache(frontier, plan);
        let ranges = self.ranges(RangeMap::trimmed(self.ctx, stream).max(self.archived) + 1);
        for range in &ranges {
            if self.is_needed(range) {
                range.count_as_needed(&mut plan.report);
            }
            // The members have everything from the frontier on, or are getting it.
            if range.first < frontier {
                self.count_short(range, &mut plan.report);
                is_settled &= range.keepers.len() >= self.wanted;
                if self.repairers(range, &ranges, plan.report.unheard.len()).contains(&me) {
                    let Range { first, last, .. } = *range;
                    let copies = range.holders.len();
                    let merge_bytes = if self.is_merge(range) { range.disk_bytes() } else { 0 };
                    plan.repairs.push(Repair {
                        stream,
                        first,
                        last,
                        is_requested: false,
                        copies,
                        merge_bytes,
                    });
                }
            }
            if self.is_surplus_here(range) {
                match plan
                    .surpluses
                    .last_mut()
                    .filter(|(of, it)| *of == stream && it.end() + 1 == range.first)
                {
                    Some((_, before)) => *before = *before.start()..=range.last,
                    None => plan.surpluses.push((stream, range.first..=range.last)),
                }
            }
        }
        plan.report.ranges += self.all_ranges().count() as u64;
        if is_settled {
            plan.merges.extend(self.ranges_to_merge(&ranges).into_iter().map(|range| (stream, range.last)));
        }
        for (leaver, held, _) in self.all_ranges().filter(|(.., state)| *state == RangeState::Leaving) {
            let bridge = self.bridge(leaver, held, &ranges).filter(|(heir, _)| *heir == me);
            plan.repairs.extend(bridge.map(|(_, repair)| repair));
        }
        let leaving = self.all_ranges().filter(|it| it.0 == me && it.2 == RangeState::Leaving);
        // A range can grow after its merge has begun. An idle origin's last records are never admitted, and so never released.
        let admitted = admitted_clock(self.ctx, stream);
        let blocked =
            leaving.filter(|(_, held, _)| held.end.clock > admitted || !self.can_merge(me, held, &ranges));
        plan.blocked_merges.extend(blocked.map(|(_, held, _)| (stream, held.indexes())));
    }

    /// O2: records in the bucket are copied like any others, for as long as some disk has them. But a node that has
    /// seen them in the bucket and evicted them counts as a copy. An empty disk has seen nothing, so it is filled.
    fn plan_cache(&self, frontier: Index, plan: &mut RepairPlan) {
        let (stream, start) = (self.stream, RangeMap::trimmed(self.ctx, self.stream) + 1);
        let mut ranges = if start <= self.archived { self.ranges(start) } else { Vec::new() };
        ranges.retain(|range| range.last <= self.archived && !range.holders.is_empty());
        for range in &mut ranges {
            let rests_on_bucket = self.is_needed(range);
            let evictors = self.holdings.iter().filter(|(_, holding)| holding.has_evicted(range.first));
            range.sure_holders.extend(evictors.map(|(node, _)| *node));
            range.sure_holders.sort_unstable();
            range.sure_holders.dedup();
            range.keepers = self.staying(range).collect();
            if self.is_needed(range) {
                range.count_as_needed(&mut plan.report);
            } else if rests_on_bucket
                && let Some(unread) = self.handover.unread(stream, range.first..=range.last)
            {
                range.count_as_needed(&mut plan.report);
                plan.handovers.entry(stream).or_insert(unread);
            }
        }
        for range in &ranges {
            if range.first < frontier {
                self.count_short(range, &mut plan.report);
                if self.repairers(range, &ranges, plan.report.unheard.len()).contains(&self.ctx.setup.me.node)
                {
                    let Range { first, last, .. } = *range;
                    plan.repairs.push(Repair {
                        stream,
                        first,
                        last,
                        is_requested: false,
                        copies: self.wanted,
                        merge_bytes: 0,
                    });
                }
            }
        }
    }

    fn all_ranges(&self) -> impl Iterator<Item = (NodeId, &HeldRange, RangeState)> {
        self.holdings
            .iter()
            .flat_map(|(node, it)| it.ranges.iter().map(|(range, state)| (*node, range, *state)))
    }

    /// This node's copies of what is in the bucket stay until space is short, unless they are in the way.
    fn unwanted_cache(&self) -> impl Iterator<Item = RangeInclusive<Index>> {
        let is_crowded = self.all_ranges().count() > self.ctx.setup.tuning.max_ranges as usize;
        let is_unwanted = move |held: &HeldRange, state| match state {
            RangeState::Suspect | RangeState::Leaving => true,
            RangeState::Complete => is_crowded && held.last <= self.archived,
            RangeState::Growing | RangeState::Unverified => false,
        };
        let own = self
            .all_ranges()
            .filter(|(node, held, _)| *node == self.ctx.setup.me.node && held.first <= self.archived);
        own.filter(move |(_, held, state)| is_unwanted(held, *state))
            .map(|(_, it, _)| it.first..=it.last.min(self.archived))
    }

    /// Cuts the stream wherever some node's range begins or ends, from `start` to the last such place.
    fn ranges(&self, start: Index) -> Vec<Range> {
        let mut cuts = vec![start, self.archived + 1];
        let evicted = self.holdings.iter().flat_map(|(_, holding)| &holding.evicted);
        cuts.extend(evicted.flat_map(|(first, last)| [*first, last + 1]).filter(|cut| *cut <= self.archived));
        for (_, range, state) in self.all_ranges() {
            cuts.push(range.first);
            cuts.extend((state != RangeState::Growing).then_some(range.last + 1));
        }
        cuts.retain(|cut| *cut >= start);
        cuts.sort_unstable();
        cuts.dedup();
        cuts.windows(2).map(|pair| self.describe(pair[0], pair[1] - 1)).collect()
    }

    fn describe(&self, first: Index, last: Index) -> Range {
        let may_have = |holding: &&Option<&Holding>| {
            holding.is_none_or(|it| it.range_at(first).is_some() || it.has_evicted(first))
        };
        let absent = self.absent.iter().filter(may_have).count();
        let (holders, keepers, sure_holders) = Default::default();
        let mut range =
            Range { first, last, bytes: 0, holders, keepers, sure_holders, unverified: 0, absent };
        for (node, holding) in &self.holdings {
            let Some((held, state)) = holding.range_at(first) else { continue };
            if !state.is_verified() {
                range.unverified += usize::from(*state == RangeState::Unverified);
                continue;
            }
            range.bytes = held.bytes_within(first..=last);
            range.holders.push(*node);
            range
                .keepers
                .extend((*state != RangeState::Leaving && self.ctx.map.is_serving(*node)).then_some(*node));
            let is_member = self.ctx.map.placement(self.stream.lane).is_some_and(|it| it.has_node(*node));
            range
                .sure_holders
                .extend((last <= held.last || (is_member && !holding.may_leap)).then_some(*node));
        }
        range
    }

    /// The holders that are not draining. One that is merging the range away keeps it until enough others have
    /// it, so a drain need not wait for that.
    fn staying(&self, range: &Range) -> impl Iterator<Item = NodeId> {
        range.sure_holders.iter().copied().filter(|node| self.ctx.map.is_serving(*node))
    }

    fn count_short(&self, range: &Range, report: &mut HistoryReport) {
        report.unkept_ranges +=
            u64::from(self.staying(range).count() < self.ctx.known.ranges.wanted_copies.into());
        let copies = range.sure_holders.len();
        // A member that has just left still has its copy, and needs a round trip to learn that the lane kept it.
        report.is_complete &= copies >= self.wanted || range.unverified == 0;
        if copies + range.unverified < self.wanted {
            report.short_ranges += 1;
            report.short_bytes += range.bytes;
            report.unavailable_ranges += u64::from(range.holders.is_empty());
        }
    }

    /// Whether this node holds the range, and too few others are keeping it.
    fn is_needed(&self, range: &Range) -> bool {
        let others = self.staying(range).filter(|node| *node != self.ctx.setup.me.node).count();
        range.holders.contains(&self.ctx.setup.me.node)
            && others < usize::from(self.ctx.known.ranges.wanted_copies)
    }

    /// The nodes that should copy the range now.
    fn repairers(&self, range: &Range, ranges: &[Range], down: usize) -> Vec<NodeId> {
        let Self { ctx, wanted, .. } = *self;
        if range.holders.is_empty() {
            // A node that is cut off sees no holder of anything, and must not ask other regions for it all.
            let is_due = 2 * down < ctx.map.present_nodes().count() && range.unverified == 0;
            let members = self.all_ranges().filter(|(.., state)| is_due && *state == RangeState::Growing);
            return members.map(|(node, ..)| node).collect();
        }
        let awaited = range.unverified + if range.holders.len() > 1 { range.absent } else { 0 };
        let missing = wanted.saturating_sub(range.keepers.len() + awaited);
        let is_merge = self.is_merge(range);

        let mut candidates = Vec::new();
        for (node, holder) in RangeMap::live(ctx).filter(|_| missing > 0) {
            let holding = holder.inventory.streams.get(&self.stream);
            let holds = |index| holding.is_some_and(|it| it.range_at(index).is_some());
            let (before, after) = (holds(range.first - 1), holds(range.last + 1));
            let (has_room, is_able) = (self.has_room(node, holder, range), self.may_copy(node, holder));
            // A merge must add no range. Nor should a small hole in a node's own range become one elsewhere.
            let fit = if is_merge { (before, after) } else { (before && after, false) };
            let is_new = !holds(range.first) && !range.keepers.contains(&node);
            if is_able
                && is_new
                && (!is_merge || (self.has_room_to_merge(node, holder, range) && (before || after)))
            {
                candidates.push((
                    !has_room,
                    Reverse((self.reach(node, range, ranges), fit, self.rank(node))),
                    node,
                ));
            }
        }
        let chosen = self.choose(candidates, &range.keepers, missing);
        let adds_no_clash = |node: &NodeId| self.clashes(*node, &range.keepers) <= self.leaver_clashes(range);
        chosen.into_iter().filter(|node| !is_merge || adds_no_clash(node)).collect()
    }

    /// How many parts of a merging range the node could take, if it began with this one. A merge that was begun for
    /// one heir would be stranded half-way by another, and two nodes could then hand a part to and fro for ever.
    fn reach(&self, node: NodeId, range: &Range, ranges: &[Range]) -> usize {
        let mut leaving = self.all_ranges().filter(|(.., state)| *state == RangeState::Leaving);
        let Some((leaver, held, _)) = leaving.find(|(_, held, _)| held.indexes().contains(&range.first))
        else {
            return 0;
        };
        let can_take = |part: &&Range| {
            held.indexes().contains(&part.first)
                && self.heirs(leaver, part, &[node]).is_some_and(|heirs| heirs.contains(&node))
        };
        let (before, after) = ranges.split_at(ranges.partition_point(|it| it.first < range.first));
        before.iter().rev().take_while(can_take).count() + after.iter().take_while(can_take).count()
    }

    fn has_room(&self, node: NodeId, holder: &NodeInventory, range: &Range) -> bool {
        holder.room_bytes > range.bytes && !self.ctx.map.set_aside.contains(&node)
    }

    fn has_room_to_merge(&self, node: NodeId, holder: &NodeInventory, range: &Range) -> bool {
        self.has_room(node, holder, range) && holder.room_bytes > range.disk_bytes()
    }

    /// Whether the range has copies enough, so that it is copied only to keep the map small.
    fn is_merge(&self, range: &Range) -> bool {
        range.holders.iter().filter(|node| self.ctx.map.is_serving(**node)).count() >= self.wanted
    }

    fn may_copy(&self, node: NodeId, holder: &NodeInventory) -> bool {
        let mut ranges = holder.inventory.streams.get(&self.stream).into_iter().flat_map(|it| &it.ranges);
        let is_member = ranges.any(|(_, state)| *state == RangeState::Growing);
        self.ctx.map.is_serving(node) && (is_member || !RangeMap::is_tainted(holder, self.stream.lane))
    }

    fn is_surplus_here(&self, range: &Range) -> bool {
        let (me, replicas) = (self.ctx.setup.me.node, usize::from(self.ctx.known.ranges.wanted_copies));
        let state = |node| {
            let (_, holding) = self.holdings.iter().find(|(holder, _)| *holder == node)?;
            holding.range_at(range.first)
        };
        let is_leaving = |node: &NodeId| state(*node).is_some_and(|(_, it)| *it == RangeState::Leaving);
        match state(me) {
            Some((_, RangeState::Suspect)) => return range.keepers.len() >= replicas,
            // It may be a [bridge](Self::bridge).
            Some((_, RangeState::Complete)) if range.holders.iter().any(is_leaving) => return false,
            Some((_, RangeState::Complete | RangeState::Leaving)) if self.ctx.map.is_serving(me) => {}
            _ => return false,
        }
        // A member cannot release its newest range. Long ranges are kept before short ones, so that the map gets smaller.
        let rank = |node: &NodeId| {
            let (held, state) = state(*node)?;
            Some((
                *state != RangeState::Growing,
                Reverse((held.last + 1 - held.first, self.rank(*node))),
                *node,
            ))
        };
        let kept = self.choose(range.keepers.iter().filter_map(rank).collect(), &[], replicas);
        kept.len() == replicas && !kept.contains(&me)
    }

    /// If the stream has too many ranges and none is being merged, the smallest must go. One node gives up its share
    /// of them at a time, so that each has a full set of neighbours. This is that share, if the node is this one.
    fn ranges_to_merge(&self, ranges: &[Range]) -> Vec<&HeldRange> {
        let excess = self.all_ranges().count().saturating_sub(self.ctx.setup.tuning.max_ranges as usize);
        if excess == 0 || self.all_ranges().any(|(.., state)| state == RangeState::Leaving) {
            return Vec::new();
        }
        let admitted = admitted_clock(self.ctx, self.stream);
        let is_movable = |(node, range, state): &(NodeId, &HeldRange, RangeState)| {
            *state == RangeState::Complete
                && self.ctx.map.is_serving(*node)
                && range.end.clock <= admitted
                && range.last > self.archived
        };
        let mut movable: Vec<_> =
            self.all_ranges().filter(is_movable).map(|(node, it, _)| (node, it)).collect();
        movable.sort_by_key(|(node, it)| (it.bytes, *node, it.first));
        let mut smallest = movable
            .into_iter()
            .filter(|(node, held)| self.can_merge(*node, held, ranges))
            .take(excess)
            .peekable();
        let me = self.ctx.setup.me.node;
        if smallest.peek().is_none_or(|(node, _)| *node != me) {
            return Vec::new();
        }
        smallest.filter(|(node, _)| *node == me).map(|(_, held)| held).collect()
    }

    /// Whether neighbours can take all of a node's range, working from one end or the other, and leave each
    /// record in as many zones as before.
    fn can_merge(&self, leaver: NodeId, held: &HeldRange, ranges: &[Range]) -> bool {
        let parts = ranges.iter().filter(|it| held.first <= it.first && it.last <= held.last);
        let take = |earlier: Vec<NodeId>, part: &Range| self.heirs(leaver, part, &earlier);
        parts.clone().try_fold(Vec::new(), take).or_else(|| parts.rev().try_fold(Vec::new(), take)).is_some()
    }

    /// If no neighbour can take the records that a merge would leave short, one that is further off must first
    /// copy those in between, though they have copies enough. This gives that node, and those records.
    fn bridge(&self, leaver: NodeId, held: &HeldRange, ranges: &[Range]) -> Option<(NodeId, Repair)> {
        let parts: Vec<_> =
            ranges.iter().filter(|it| held.first <= it.first && it.last <= held.last).collect();
        let is_short = |part: &&Range| part.keepers.len() < self.wanted;
        if parts.iter().copied().filter(is_short).any(|part| !self.repairers(part, ranges, 0).is_empty()) {
            return None;
        }
        let from_an_end = |parts: &[&Range]| {
            let between = &parts[..parts.iter().position(is_short)?];
            let take = |earlier: Vec<NodeId>, part: &&Range| self.heirs(leaver, part, &earlier);
            let heir = *parts[..=between.len()].iter().try_fold(Vec::new(), take)?.first()?;
            let lacking = between.iter().rev().take_while(|part| !part.holders.contains(&heir));
            let (first, last) = (lacking.clone().map(|it| it.first).min()?, lacking.map(|it| it.last).max()?);
            // As when its heir was chosen, each part need only fit by itself.
            let merge_bytes =
                between.iter().filter(|it| it.first >= first).map(|it| it.disk_bytes()).max()?;
            let (stream, copies) = (self.stream, self.wanted);
            Some((heir, Repair { stream, first, last, is_requested: false, copies, merge_bytes }))
        };
        from_an_end(&parts).or_else(|| from_an_end(&Vec::from_iter(parts.iter().copied().rev())))
    }

    /// The nodes that could take the leaver's place for this part, if `earlier` could for the one next to it.
    /// It is None if the part needs a copy that no node can take.
    fn heirs(&self, leaver: NodeId, part: &Range, earlier: &[NodeId]) -> Option<Vec<NodeId>> {
        let keepers: Vec<_> = part.keepers.iter().copied().filter(|node| *node != leaver).collect();
        let is_heir = |&(node, holder): &(NodeId, &NodeInventory)| {
            let holding = holder.inventory.streams.get(&self.stream);
            let holds = |index| holding.is_some_and(|it| it.range_at(index).is_some());
            (earlier.contains(&node) || holds(part.first - 1) || holds(part.last + 1))
                && !holds(part.first)
                && self.clashes(node, &keepers) <= self.clashes(leaver, &keepers)
                && self.has_room_to_merge(node, holder, part)
                && self.may_copy(node, holder)
        };
        let heirs: Vec<_> = RangeMap::live(self.ctx).filter(is_heir).map(|(node, _)| node).collect();
        (keepers.len() + heirs.len() >= self.wanted).then_some(heirs)
    }

    /// Takes `count` of the candidates. Each has a flag that makes it a last resort, and a rank that decides
    /// among those that share a zone with the fewest nodes so far.
    fn choose<R: Ord + Copy>(
        &self,
        mut candidates: Vec<(bool, R, NodeId)>,
        given: &[NodeId],
        count: usize,
    ) -> Vec<NodeId> {
        let mut chosen = given.to_vec();
        while chosen.len() < given.len() + count
            && let Some(&(.., best)) = candidates
                .iter()
                .min_by_key(|&&(is_last, rank, node)| (is_last, self.clashes(node, &chosen), rank, node))
        {
            candidates.retain(|(.., node)| *node != best);
            chosen.push(best);
        }
        chosen.split_off(given.len())
    }

    fn clashes(&self, node: NodeId, others: &[NodeId]) -> usize {
        others.iter().filter(|other| self.ctx.map.share_a_zone(node, **other)).count()
    }

    fn leaver_clashes(&self, range: &Range) -> usize {
        let leavers = range.holders.iter().filter(|node| !range.keepers.contains(node));
        leavers.map(|node| self.clashes(*node, &range.keepers)).max().unwrap_or(0)
    }

    /// Rendezvous hashing: each stream has its own order of the nodes, and every node knows it.
    fn rank(&self, node: NodeId) -> u64 {
        fastrand::Rng::with_seed(checksum(&(self.stream, node).to_bytes()).into()).u64(..)
    }
}

/// The highest clock of a record that may be released.
///
/// H3: a node that joins a lane reports its copy's tip as whole. A gap behind that tip must therefore hold
/// only what the region has admitted.
pub(crate) fn admitted_clock(ctx: &NodeContext, stream: Stream) -> Stamp {
    match stream.origin == ctx.setup.origin {
        true => Stamp::MAX,
        false => Stamp::end_of(RemoteRegions::admitted_here(ctx)[stream.origin]),
    }
}
