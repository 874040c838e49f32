//! X3: a lane that a [split](sennit_wire::Split) has added takes over what its parent knew of its shards.
//!
//! ```text
//! parent                                          child
//! enters the fence, and refuses older layouts     enters the fence, and holds its appends
//! commits the end of its older reservations  ◀─── HandoverQuery
//!                                 Handover ──────▶ logs the page, and asks for the next
//!                                                 logs `HandedOver`, and takes appends
//! ```
//!
//! By then the parent writes nothing more to those shards, so it keeps no snapshot, and any of its heads can answer. It may
//! still forget a row between two pages. So what says how much it has forgotten comes after the rows themselves.
//! A page can be logged twice, so a new head of the child begins again.
//!
//! Receipts and idempotency keys stay behind. A retry goes to the parent until it has an outcome there. See journal/680.

use std::collections::BTreeMap;

use sennit_wire::{Epoch, Lane, Origin, Shard, Stamp, Time};

use super::Head;
use super::append::BlockedOn;
use crate::context::NodeContext;
use crate::lane::log::Log;
use crate::messages::{HandoverPage, HandoverPlace, HandoverQuery, HandoverRows, HeadMessage};
use crate::state::{Change, LaneState, TagChange};
use crate::timeouts::{CLOCK_QUERY_INTERVAL, HANDOVER_QUERY_INTERVAL};

/// A page has this fraction of the rows that a lane remembers of writers: 4,096 by default.
const PAGE_FRACTION: usize = 16;

/// A head's part in handovers, as a child and as a parent. None of it is replicated.
#[derive(Debug, Default)]
pub(super) struct Handovers {
    /// The page that it lacks.
    wanted: HandoverPlace,
    ask_at: Time,
    /// Each child's last question, until it can be answered.
    asked: BTreeMap<Lane, HandoverQuery>,
}

impl Head {
    /// Whether the lane may not yet take an append, a reservation or a writer.
    pub(super) fn awaits_handover(&self) -> bool {
        !self.builder.state.has_its_shards(self.builder.layout(), self.lane)
    }

    /// Whether the lane has made the split by which an append was routed, and every other that its node knows of. The second
    /// matters only after an overrule, which may have taken the lane back to before its handover.
    pub(super) fn has_split_for(&mut self, ctx: &mut NodeContext, added_lanes: u16) -> bool {
        let layout = ctx.setup.layout;
        if added_lanes.max(layout.added_lanes()) <= self.builder.layout().added_lanes() {
            return true;
        }
        // The epoch lane may have failed since it told some lanes, so the others are asked in turn.
        let turn = (ctx.now - Time::default()).as_millis() / CLOCK_QUERY_INTERVAL.as_millis();
        let other = Lane((turn % layout.lane_count() as u128) as u16);
        self.query_clock(ctx, Stamp::new(Epoch(0), 0, other, ctx.setup.origin));
        false
    }

    pub(super) fn handle_handover_query(&mut self, query: HandoverQuery) {
        self.handovers.asked.insert(query.child, query);
    }

    pub(super) fn advance_handovers(&mut self, ctx: &mut NodeContext, log: &Log) {
        let layout = self.builder.layout();
        if let Some(parent) = layout.parent(self.lane).filter(|_| self.awaits_handover())
            && layout.first_epoch(self.builder.stream).is_some()
            && ctx.now >= self.handovers.ask_at
            && self.has_room(ctx)
        {
            self.handovers.ask_at = ctx.now + HANDOVER_QUERY_INTERVAL;
            let query = HandoverQuery {
                child: self.lane,
                generation: self.generation(),
                place: self.handovers.wanted,
            };
            ctx.send_to_head(parent, HeadMessage::HandoverQuery(query));
        }
        if self.handovers.asked.is_empty() || !self.pipeline.is_active(ctx) {
            return;
        }
        let closed = ctx.tip(self.lane).closed;
        for (child, query) in std::mem::take(&mut self.handovers.asked) {
            let has_let_go =
                layout.first_epoch(ctx.local(child)).is_some_and(|fence| fence.0 <= closed.0 + 1);
            if has_let_go && log.state.has_its_shards(layout, self.lane) {
                let limit = (ctx.setup.tuning.remembered as usize / PAGE_FRACTION).max(1);
                let page = page_for(query, &log.state, ctx.setup.origin, limit, |shard| {
                    layout.has_held(child, shard)
                });
                ctx.send_to_head(child, HeadMessage::Handover(Box::new(page)));
            } else {
                self.handovers.asked.insert(child, query);
            }
        }
    }

    pub(super) fn handle_handover(&mut self, ctx: &NodeContext, page: HandoverPage) {
        let HandoverPage { query, rows, next } = page;
        let is_wanted = (query.generation, query.place) == (self.generation(), self.handovers.wanted);
        if !is_wanted || !self.awaits_handover() {
            return;
        }
        reached!("a child logged a page of its handover");
        let builder = &mut self.builder;
        match rows {
            HandoverRows::Writers(writers) => builder.change(ctx, Change::InheritWriters(writers)),
            HandoverRows::Producers(rows) => {
                builder.change(ctx, Change::InheritProducers { rows, now_ms: builder.producer_time_ms() })
            }
            HandoverRows::Tags(tags) => {
                tags.into_iter().for_each(|(tag, stamp)| builder.inherit_tag(ctx, tag, stamp))
            }
            HandoverRows::ForgottenTags(shards) => shards.into_iter().for_each(|(shard, stamp)| {
                builder.change(ctx, Change::Tags(TagChange::Forget { shards: vec![shard], stamp }))
            }),
            HandoverRows::Last(producers, topics) => {
                tracing::info!(lane = %self.lane, "taking over shards from the lane's parent");
                builder.change(ctx, Change::HandedOver(Box::new(producers)));
                self.handle_shard_counts(ctx, topics);
                self.wait_queue.wake(BlockedOn::Lane);
            }
        }
        self.builder.finish(ctx);
        (self.handovers.wanted, self.handovers.ask_at) = (next, ctx.now);
    }
}

/// The first page from the query's place on that has any rows, or else the last.
fn page_for(
    query: HandoverQuery,
    state: &LaneState,
    origin: Origin,
    limit: usize,
    has_moved: impl Fn(Shard) -> bool,
) -> HandoverPage {
    use {HandoverPlace as Place, HandoverRows as Rows};
    let LaneState {
        // The pages have these.
        dedup,
        producers,
        tags,
        // The last page tells the child of the topics.
        shard_counts: _,
        deleted_shards: _,
        raised_topics: _,
        // These stay with the parent, which still answers for them.
        keys: _,
        numberings: _,
        agreements: _,
        shared: _,
        totals: _,
        retention: _,
        restore_points: _,
        doubts_keys: _,
        lost_copies: _,
        // The child has its own, from its log or the epoch lane.
        generation_history: _,
        admissions: _,
        region_uuid: _,
        entry_times: _,
        successions: _,
        commits: _,
        splits: _,
        is_handed_over: _,
        // It has its own part of the bucket too.
        archives: _,
        lost_in_bucket: _,
        swept: _,
        unscrubbed: _,
        undo: _,
        backup_lag_ms: _,
        reclaims: _,
        // Only the epoch lane has these, and it never splits.
        catalogue: _,
        settings: _,
        name_owners: _,
        erasures: _,
        is_bucket_new: _,
        // Nothing reads these.
        rival_topics: _,
        overrule_places: _,
    } = state;
    let mut place = query.place;
    loop {
        let (rows, next) = match place {
            Place::Writers(after) => {
                let rows = dedup.fences_after(after, limit);
                (
                    rows.last()
                        .map(|last| Place::Writers(Some(last.name)))
                        .map(|next| (Rows::Writers(rows), next)),
                    Place::Producers(None),
                )
            }
            Place::Producers(after) => {
                let rows = producers.rows_after(after, limit, &has_moved);
                (
                    rows.last_key().map(|last| (Rows::Producers(rows), Place::Producers(Some(last)))),
                    Place::Tags(None),
                )
            }
            Place::Tags(after) => {
                let rows = tags.newest_after(after, limit, &has_moved);
                (
                    rows.last().copied().map(|(last, _)| (Rows::Tags(rows), Place::Tags(Some(last)))),
                    Place::ForgottenTags(None),
                )
            }
            Place::ForgottenTags(after) => {
                let rows = forgotten_after(state, origin, after, limit, &has_moved);
                (
                    rows.last()
                        .copied()
                        .map(|(last, _)| (Rows::ForgottenTags(rows), Place::ForgottenTags(Some(last)))),
                    Place::Last,
                )
            }
            Place::Last => {
                (Some((Rows::Last(producers.forgotten(), super::topics::known_topics(state)), place)), place)
            }
        };
        match rows {
            Some((rows, next)) => return HandoverPage { query, rows, next },
            None => place = next,
        }
    }
}

/// The first shards beyond one that have had tags evicted, or keys. The child could not otherwise tell how far its parent's
/// keys go, since it counts a shard's entries anew (A9).
fn forgotten_after(
    state: &LaneState,
    origin: Origin,
    after: Option<Shard>,
    limit: usize,
    has_moved: impl Fn(Shard) -> bool,
) -> Vec<(Shard, Stamp)> {
    let mut rows = BTreeMap::from_iter(state.tags.evicted_after(after, limit, &has_moved));
    let is_wanted =
        |shard: Shard| Some(shard) > after && has_moved(shard) && state.shard_counts.has_keys(shard);
    let totals = state.totals.list(origin, after.unwrap_or(Shard(0)));
    for (shard, total) in totals.filter(|(shard, _)| is_wanted(*shard)).take(limit) {
        let forgotten = rows.entry(shard).or_default();
        *forgotten = total.newest.max(*forgotten);
    }
    rows.into_iter().take(limit).collect()
}
