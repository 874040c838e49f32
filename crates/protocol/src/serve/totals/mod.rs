//! How many entries a shard has had. A lane's head keeps [track](tallier) of that for the remote streams, and answers
//! [`Count`](sennit_wire::Request::Count). See journal/235.

mod tallier;

use std::collections::BTreeMap;

use sennit_storage::{Answer, Found, Query, Ticket, Want};
use sennit_wire::{
    CountAt, Counting, Epoch, Lane, MAX_COUNTED_SHARDS, Refusal, Response, RunOffset, Seek, Selection, Shard,
    Stamp, Stream, watermark,
};

use self::tallier::{MAX_ROWS, Tallier};
use crate::context::NodeContext;
use crate::lane::head::CommittedRun;
use crate::lane::replica::Replica;
use crate::messages::{HeadMessage, TotalsPage};
use crate::state::{ShardTotal, Tallied, Tally, Totals};

/// How many pages a head looks at for one request. The client reads any others.
const MAX_PAGES: usize = 32;

#[derive(Default)]
pub(crate) struct Counter {
    /// One for each remote stream of the lanes that this node leads.
    talliers: BTreeMap<Stream, Tallier>,
}

impl Counter {
    pub fn tick(&mut self, ctx: &mut NodeContext, replicas: &mut [Replica]) {
        for origin in Vec::from_iter(ctx.remote_origins()) {
            for stream in ctx.setup.layout.data_lanes().map(|lane| Stream { lane, origin }) {
                let Some((head, _)) = replicas[usize::from(stream.lane.0)].head() else {
                    self.talliers.remove(&stream);
                    continue;
                };
                if let Some(builder) = head.builder_if_active(ctx) {
                    self.talliers.entry(stream).or_default().tick(ctx, stream, builder);
                }
            }
        }
    }

    pub fn handle_answer(&mut self, ctx: &mut NodeContext, stream: Stream, ticket: Ticket, answer: Answer) {
        if let Some(tallier) = self.talliers.get_mut(&stream) {
            tallier.handle_answer(ctx, stream, ticket, answer);
        }
    }

    pub fn handle_page(&mut self, ctx: &NodeContext, lane: Lane, page: TotalsPage) {
        if ctx.map.region_uuids.is_same(&page.region_uuids, page.origin)
            && let Some(tallier) = self.talliers.get_mut(&Stream { lane, origin: page.origin })
        {
            tallier.handle_page(page);
        }
    }

    /// The answer to a region that has missed some of the stream's records.
    pub fn page(ctx: &NodeContext, replica: &Replica, stream: Stream, from: Shard) -> Option<HeadMessage> {
        let totals = &replica.log().state.totals;
        (replica.is_active(ctx) && !ctx.is_rolled_back()).then(|| {
            let shards = totals.list(stream.origin, from).take(MAX_ROWS).collect();
            let tally = Tally { through: committed_through(ctx, totals, stream), shards };
            let (origin, region_uuids) = (stream.origin, ctx.map.region_uuids);
            HeadMessage::Totals(Box::new(TotalsPage { origin, region_uuids, from, tally }))
        })
    }

    pub fn count(
        &mut self,
        ctx: &mut NodeContext,
        replicas: &mut [Replica],
        id: u64,
        stream: Stream,
        shards: &[Shard],
        at: CountAt,
    ) -> Response {
        let is_in_lane = |shard: &Shard| ctx.setup.layout.of(stream.origin).has_held(stream.lane, *shard);
        if shards.len() > MAX_COUNTED_SHARDS || !shards.iter().all(is_in_lane) {
            return Response::Refused { id, refusal: Refusal::Malformed };
        }
        let replica = replicas.get_mut(usize::from(stream.lane.0));
        match replica.and_then(|replica| self.begin_counts(ctx, replica, stream, shards, at)) {
            Some(counts) => {
                Response::Counts { id, counts, last_dropped: Box::new(ctx.store.trim(stream).through) }
            }
            None => Response::Retry { lane: stream.lane },
        }
    }

    /// Sends the receipts of the runs that the lane has just committed. Each follows its run's offset, with as many
    /// origins counted as this lane's memory allows.
    pub fn answer_runs(&mut self, ctx: &mut NodeContext, replica: &mut Replica) {
        let Some((head, _)) = replica.head() else { return };
        // A record may have many runs of one shard.
        let mut known = BTreeMap::new();
        for CommittedRun { to, receipt, place } in head.take_committed_runs() {
            let Response::Receipt { lane, id, .. } = receipt else {
                unreachable!("a run is answered by a receipt")
            };
            let mut offset = Box::new(RunOffset { counted: place.local_entries, ..RunOffset::default() });
            for (origin, epoch) in place.deps.iter() {
                let count = || {
                    self.count_at_once(
                        ctx,
                        replica,
                        Stream { lane, origin },
                        place.shard,
                        Stamp::end_of(epoch),
                    )
                };
                match known.entry((place.shard, origin, epoch)).or_insert_with(count) {
                    Some(entries) => offset.counted += *entries,
                    None => offset.rest[origin] = epoch,
                }
            }
            if lane > ctx.setup.layout.epoch_lane() {
                offset.in_ancestors = place.deps;
                { offset.rest }.iter().for_each(|(origin, _)| offset.in_ancestors[origin] = Epoch(0));
                offset.in_ancestors[ctx.setup.origin] = ctx.tip(lane).clock.epoch();
            }
            ctx.respond(to, Response::RunOffset { lane, id, offset });
            ctx.respond(to, receipt);
        }
    }

    fn count_at_once(
        &mut self,
        ctx: &mut NodeContext,
        replica: &mut Replica,
        stream: Stream,
        shard: Shard,
        at: Stamp,
    ) -> Option<u64> {
        // With a stagger, or while one of the two regions has yet to split, another lane has this origin's newest entries.
        if ctx.setup.layout.of(stream.origin).as_of(at.epoch()).lane_of(shard) != stream.lane {
            return None;
        }
        let counting = self
            .begin_counts(ctx, replica, stream, &[shard], CountAt { at, finds_following: false })?
            .pop()?;
        (counting.next.is_none() && counting.dropped <= at).then(|| counting.entries())
    }

    /// Counts as far as memory allows. None if this node cannot count the stream now.
    fn begin_counts(
        &mut self,
        ctx: &mut NodeContext,
        replica: &mut Replica,
        stream: Stream,
        shards: &[Shard],
        CountAt { at, finds_following }: CountAt,
    ) -> Option<Vec<Counting>> {
        let (head, log) = replica.head()?;
        if !head.is_active(ctx) || ctx.is_rolled_back() || ctx.setup.cluster.region(stream.origin).is_none() {
            return None;
        }
        let committed;
        let (logged, unlogged) = if stream.origin == ctx.setup.origin {
            committed =
                Tally { through: committed_through(ctx, &log.state.totals, stream), ..Tally::default() };
            (&log.state.totals, &committed)
        } else {
            let tallier = self.talliers.entry(stream).or_default();
            let unlogged = tallier.catch_up(ctx, stream, head.draft())?;
            (&head.draft().state.totals, unlogged)
        };
        let (mut counts, mut pages) = (Vec::new(), MAX_PAGES);
        for &shard in shards {
            let mut total = logged.of(stream.origin, shard);
            total.raise(unlogged.shards.get(&shard).copied().unwrap_or_default());
            let mut counting =
                Counting { finds_following, ..begin(ctx, stream, shard, at, total, unlogged.through) };
            while pages > 0
                && let Some(further) = read_from_memory(ctx, stream, &counting)
            {
                (counting, pages) = (further, pages - 1);
            }
            counts.push(counting);
        }
        Some(counts)
    }
}

fn committed_through(ctx: &NodeContext, totals: &Totals, stream: Stream) -> Tallied {
    let logged = totals.through(stream.origin);
    if stream.origin != ctx.setup.origin {
        return logged;
    }
    let (tip, open) = (ctx.tip(stream.lane), ctx.store.open_reservations_at_tip(stream));
    let watermark = open.map_or(Stamp::ZERO, |open| watermark(tip.clock, open.first().copied()));
    Tallied { index: tip.position.index, watermark, ..logged }
}

/// Works out which records a count must read, if any.
fn begin(
    ctx: &NodeContext,
    stream: Stream,
    shard: Shard,
    at: Stamp,
    total: ShardTotal,
    through: Tallied,
) -> Counting {
    let newest = total.newest.max(through.uncounted);
    let in_records = ctx.store.trim(stream).newest_dropped(&Selection::Only(vec![shard]));
    let (cutoffs, holds) = (ctx.store.cutoffs(stream), ctx.store.trim_holds(stream));
    let [floor, erased, dropped] =
        [cutoffs.of(shard), cutoffs.erasable(shard, holds), Stamp::ZERO].map(|cutoff| {
            let gone = cutoff.max(in_records);
            if gone <= through.watermark { gone.min(newest) } else { gone }.max(total.known_from)
        });
    let next = match () {
        () if newest > at => Some(Seek { after: at, ..Seek::default() }),
        () if through.watermark >= at => None,
        () => Some(Seek { from: through.index + 1, after: through.watermark, ..Seek::default() }),
    };
    let (goal, may_have_uncounted) = (newest.max(at), through.uncounted > floor);
    Counting {
        shard,
        at,
        floor,
        erased,
        dropped,
        expired: cutoffs.of_retention(shard).min(erased),
        cutoff: cutoffs.of(shard),
        newest,
        next,
        goal,
        total: total.entries,
        may_have_uncounted,
        timestamps: ctx.store.timestamp_bound(stream, shard, newest),
        ..Counting::default()
    }
}

/// The count after one more page. A failure is left for the client to meet.
fn read_from_memory(ctx: &mut NodeContext, stream: Stream, counting: &Counting) -> Option<Counting> {
    let (seek, want) = (counting.next?, Want::Chunks(Selection::Only(vec![counting.shard])));
    let query = Query { stream, seek, want, max_bytes: 1, last_epoch: Some(counting.need().epoch()) };
    if ctx.store.needs_disk(&query) {
        return None;
    }
    let Found::Now(Answer::Page(page)) = ctx.store.find(query) else { return None };
    let mut further = counting.clone();
    further.take(&page).ok()?;
    (further != *counting).then_some(further)
}
