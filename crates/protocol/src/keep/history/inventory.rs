//! Works out what this node holds, and how far each range can be trusted.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use sennit_storage::{Archive, CountedBytes, HeldRange, Store};
use sennit_wire::{Index, Stamp, Stream, StreamState};

use crate::context::{NodeContext, RangeMap};
use crate::lane::replica::Replica;
use crate::state::{Holding, Inventory, PurgeProgress, RangeState};

impl Inventory {
    /// `leaving` has a record of each range that this node is giving up in a merge.
    pub fn take(ctx: &NodeContext, replicas: &[Replica], leaving: &BTreeSet<(Stream, Index)>) -> Self {
        let mut streams = BTreeMap::new();
        for replica in replicas {
            for origin in ctx.setup.cluster.origins() {
                let stream = Stream { lane: replica.log().lane, origin };
                let holding = holding(ctx, replica, stream, leaving);
                if !holding.ranges.is_empty() || !holding.evicted.is_empty() || holding.has_diverged {
                    streams.insert(stream, holding);
                }
            }
        }
        Self {
            streams,
            marker: ctx.store.marker(),
            verdicts: ctx.known.ranges.own_verdicts.clone(),
            eviction_pause: ctx.known.ranges.eviction_pause,
            settings_revision: ctx.store.settings().revision,
            purge: purge_progress(ctx, replicas),
        }
    }
}

fn purge_progress(ctx: &NodeContext, replicas: &[Replica]) -> PurgeProgress {
    let version = ctx.store.purge().version;
    let logs = replicas.iter().filter(|it| version != 0 && it.serves_reads()).map(Replica::log);
    let buckets = logs.map(|log| (log.lane, log.state.reclaims.purged.clone())).collect();
    PurgeProgress { version, is_disk_purged: ctx.store.is_purged(), buckets }
}

fn holding(
    ctx: &NodeContext,
    replica: &Replica,
    stream: Stream,
    leaving: &BTreeSet<(Stream, Index)>,
) -> Holding {
    let log = replica.log();
    if log.has_diverged() {
        return Holding { has_diverged: true, ..Holding::default() };
    }
    let is_verified = replica.is_verified(ctx);
    let state = |range: &HeldRange| match leaving.range((stream, range.first)..=(stream, range.last)).next() {
        _ if !is_verified => RangeState::Unverified,
        Some(_) => RangeState::Leaving,
        None => RangeState::Complete,
    };
    let mut ranges: Vec<_> = ctx.store.held_ranges(stream).map(|range| (range, state(&range))).collect();

    let tip = *ctx.store.tip(stream);
    let beyond_tip = |last| HeldRange {
        first: tip.position.index + 1,
        last,
        bytes: 0,
        counted: CountedBytes::default(),
        end: tip,
    };
    if replica.serves_reads() {
        match ranges.last_mut().filter(|(range, _)| range.last == tip.position.index) {
            Some((_, state)) => *state = RangeState::Growing,
            None => ranges.push((beyond_tip(tip.position.index), RangeState::Growing)),
        }
    } else if stream.origin == ctx.setup.origin && ctx.store.tail(stream.lane).len() > 0 {
        let state =
            if log.has_forgotten_tail(&ctx.store) { RangeState::Suspect } else { RangeState::Unverified };
        ranges.push((beyond_tip(ctx.store.last(stream.lane).index), state));
    } else if let Some((first, state)) = doubtful_end(ctx, stream).filter(|_| is_verified) {
        split_off(&ctx.store, stream, &mut ranges, first, state);
    }
    let archived = ctx.store.archived(stream);
    let cached = ranges.iter().filter(|(range, state)| range.first <= archived && state.is_verified());
    let first_extents = cached.filter_map(|(range, _)| ctx.store.pieces(stream, range.indexes()).next());
    let landmarks = first_extents.map(|extent| extent.end).collect();
    let (verified, trimmed) = (log.verified_generation(ctx), log.trimmed_through(stream.origin));
    let may_leap = replica.serves_reads() && tip.closed < RangeMap::admitted(ctx, stream);
    Holding {
        verified,
        sealed: replica.generation(),
        has_diverged: false,
        trimmed,
        cutoffs: ctx.store.cutoffs(stream).version,
        may_leap,
        archived,
        archive_version: ctx.store.archive(stream).map_or(0, Archive::revision),
        evicted: ctx.store.evicted(stream).map(RangeInclusive::into_inner).collect(),
        lost_in_bucket: ctx.store.lost_in_bucket(stream).map(RangeInclusive::into_inner).collect(),
        landmarks,
        shared: if stream.origin == ctx.setup.origin {
            log.shared_with_overruled(ctx)
        } else {
            BTreeMap::new()
        },
        ranges,
    }
}

/// For a former member's copy of a remote stream: from where on it may be of another history than the region has.
///
/// What was not admitted when the node left may since have been lost by its origin, and written again. An origin's
/// history forks only with a new controller epoch, so there is no doubt while the members have the same.
pub(crate) fn doubtful_end(ctx: &NodeContext, stream: Stream) -> Option<(Index, RangeState)> {
    let admitted = Stamp::end_of(ctx.tip(stream.lane).deps[stream.origin]);
    if stream.origin == ctx.setup.origin || !ctx.is_outside(stream.lane) {
        return None;
    }
    let end = *ctx.store.held(stream).last()?.end();
    let last = ctx.store.pieces(stream, end..=end).next().filter(|piece| piece.end.clock > admitted)?;
    let others = RangeMap::holdings(ctx, stream)
        .filter(|(node, _)| *node != ctx.setup.me.node)
        .flat_map(|(_, it)| &it.ranges);
    let members: Vec<_> =
        others.filter(|(_, state)| *state == RangeState::Growing).map(|(it, _)| it.end).collect();
    let state = if members.is_empty() { RangeState::Unverified } else { RangeState::Suspect };
    // A member that lacks what was admitted even then shows nothing, and may have nobody else to get it from.
    let mut whole =
        members.iter().filter(|end| end.position.index > 0 && end.closed >= admitted.epoch()).peekable();
    let incarnation = |end: &StreamState| end.position.generation.controller_epoch();
    if !members.is_empty()
        && (whole.peek().is_none() || whole.any(|end| incarnation(end) == incarnation(&last.end)))
    {
        return None;
    }
    let first = ctx.store.pieces(stream, 0..=end).find(|piece| piece.end.clock > admitted)?.first;
    Some((first, state))
}

/// Gives this state to all that is held from `first` on, which is where an extent begins.
fn split_off(
    store: &Store,
    stream: Stream,
    ranges: &mut Vec<(HeldRange, RangeState)>,
    first: Index,
    state: RangeState,
) {
    if let Some(place) = ranges.iter().position(|(range, _)| range.first < first && first <= range.last) {
        let (whole, earlier_state) = ranges[place];
        let end = store.pieces(stream, first - 1..=first - 1).next().expect("the range has this record").end;
        let before = HeldRange { last: first - 1, bytes: whole.bytes_within(0..=first - 1), end, ..whole };
        ranges[place].0 = HeldRange { first, bytes: whole.bytes - before.bytes, ..whole };
        ranges.insert(place, (before, earlier_state));
    }
    ranges.iter_mut().filter(|(range, _)| range.first >= first).for_each(|range| range.1 = state);
}
