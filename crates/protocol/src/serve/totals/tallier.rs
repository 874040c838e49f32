//! Keeps a lane's totals of one remote stream up to date, from the headers of its chunks.
//!
//! It takes only records whose entries are all admitted, so no total has an entry that the region may never get (N3).
//! If records are gone before it has seen them, as for a region that joins late, it takes another region's totals.

use std::collections::VecDeque;
use std::time::Duration;

use sennit_storage::{Answer, Query, Ticket, Want};
use sennit_wire::{Epoch, Generation, Index, Record, Seek, Shard, Stamp, Stream};

use crate::context::{NodeContext, RangeMap, ReadWaiter};
use crate::lane::log::RecordBuilder;
use crate::messages::{HeadMessage, TotalsPage};
use crate::state::{Change, Tallied, Tally};
use crate::timeouts::{TICK, TOTALS_INTERVAL};

/// The most totals in one message, and about the most in one record.
pub(super) const MAX_ROWS: usize = 4096;

/// Lanes with so many totals to log take a tick each, or together they would hold up appends. The others share a write.
const LARGE_ROWS: usize = 128;

/// These bound one step's work. Appends wait for the disk while it reads.
const MAX_RECORDS: Index = 1024;
const MAX_READ_BYTES: u32 = 256 << 10;

#[derive(Default)]
pub(super) struct Tallier {
    /// Its head's.
    generation: Generation,
    /// What it has seen, and has yet to log.
    unlogged: Tally,
    reading: Option<Ticket>,
    /// What the last read from disk brought. A catch-up admits a little of it at a time.
    fetched: VecDeque<Record>,
    hole: Option<Hole>,
}

/// The next record is not on this node.
#[derive(Default)]
struct Hole {
    /// Nor on any other of the region.
    is_gone: bool,
    /// The first shard whose total has yet to come from another region.
    from: Shard,
    /// What all the pages so far cover.
    through: Option<Tallied>,
    /// It waits here until its entries are admitted.
    page: Option<Tally>,
}

impl Tallier {
    pub fn tick(&mut self, ctx: &mut NodeContext, stream: Stream, builder: &mut RecordBuilder) {
        self.follow_head(stream, builder);
        let is_due = ctx.is_period_start(TOTALS_INTERVAL);
        let has_taken_page = self.take_page(ctx, stream);
        self.advance(ctx, stream);
        if let Some(hole) =
            self.hole.as_ref().filter(|hole| hole.page.is_none() && (is_due || has_taken_page))
        {
            let query =
                HeadMessage::TotalsQuery { region: ctx.setup.origin, origin: stream.origin, from: hole.from };
            for region in Vec::from_iter(ctx.remote_origins()) {
                ctx.send_to_remote_head(region, stream.lane, query.clone());
            }
        }
        let through = self.unlogged.through;
        let is_large = self.unlogged.shards.len() >= LARGE_ROWS;
        let delay = if is_large { TICK * u32::from(stream.lane.0) } else { Duration::ZERO };
        if self.unlogged.shards.len() >= MAX_ROWS
            || ctx.is_delayed_period_start(TOTALS_INTERVAL, delay)
                && through != builder.state.totals.through(stream.origin)
        {
            let shards = std::mem::take(&mut self.unlogged.shards);
            builder.change(ctx, Change::Totals(stream.origin, Box::new(Tally { through, shards })));
        }
    }

    /// What is to be added to the logged totals. None while they lack records that no reader can get either.
    pub fn catch_up(
        &mut self,
        ctx: &mut NodeContext,
        stream: Stream,
        draft: &RecordBuilder,
    ) -> Option<&Tally> {
        self.follow_head(stream, draft);
        self.advance(ctx, stream);
        self.hole.as_ref().is_none_or(|hole| !hole.is_gone).then_some(&self.unlogged)
    }

    /// What an earlier generation logged may never have been committed.
    fn follow_head(&mut self, stream: Stream, draft: &RecordBuilder) {
        if self.generation != draft.generation {
            let unlogged = Tally { through: draft.state.totals.through(stream.origin), ..Tally::default() };
            *self = Self { generation: draft.generation, unlogged, ..Self::default() };
        }
    }

    fn seek(&self) -> Seek {
        let Tallied { index, watermark, .. } = self.unlogged.through;
        Seek { from: index + 1, after: watermark, ..Seek::default() }
    }

    fn advance(&mut self, ctx: &mut NodeContext, stream: Stream) {
        self.pass_trim(ctx, stream);
        for _ in 0..MAX_RECORDS {
            let seek = self.seek();
            while self.fetched.pop_front_if(|it| it.first_index() < seek.from).is_some() {}
            if seek.after >= admitted(ctx, stream)
                || self.reading.is_some()
                || self.unlogged.shards.len() >= MAX_ROWS
            {
                return;
            }
            // A query would count as a reader, and have the store keep more of the stream in memory.
            let fetched = self.fetched.front().filter(|it| it.first_index() == seek.from && !it.is_gap());
            let cached = ctx
                .store
                .cached(stream, seek.from)
                .or(fetched)
                .map(|record| Answer::Records(vec![record.clone()]));
            let want = Want::Records { until: Index::MAX };
            let query = Query { stream, seek, want, max_bytes: MAX_READ_BYTES, last_epoch: None };
            match cached.map_or_else(|| ctx.find(query, ReadWaiter::Tallier(stream)), Ok) {
                Ok(answer) => self.take(ctx, stream, answer),
                Err(ticket) => self.reading = Some(ticket),
            }
            if self.seek() == seek {
                return;
            }
        }
    }

    /// A trim leaves no hole if the totals have all of its entries.
    fn pass_trim(&mut self, ctx: &NodeContext, stream: Stream) {
        let (trim, through) = (ctx.store.trim(stream), &mut self.unlogged.through);
        if Stamp::end_of(trim.through.newest_entry) <= through.watermark
            || trim.through.newest_entry == Epoch(0)
        {
            through.index = through.index.max(trim.index());
        }
    }

    pub fn handle_answer(&mut self, ctx: &mut NodeContext, stream: Stream, ticket: Ticket, answer: Answer) {
        if self.reading != Some(ticket) {
            return;
        }
        let seek = self.seek();
        self.reading = None;
        if let Answer::Records(records) = &answer {
            self.fetched = records.clone().into();
        }
        self.take(ctx, stream, answer);
        if self.seek() != seek {
            self.advance(ctx, stream);
        }
    }

    fn take(&mut self, ctx: &mut NodeContext, stream: Stream, answer: Answer) {
        let is_gone = match answer {
            Answer::Records(records) if self.add(&records, admitted(ctx, stream)) => return self.hole = None,
            Answer::Records(_) | Answer::Trimmed | Answer::Lost(_) => true,
            Answer::Missing | Answer::Page(_) => {
                let first = RangeMap::first_lacking(ctx, stream, self.seek());
                let gap = ctx.store.gaps(stream).find(|gap| gap.contains(&first));
                if let Some(gap) = gap {
                    ctx.known.ranges.request(ctx.now, stream, first..=(first + MAX_RECORDS).min(*gap.end()));
                }
                false
            }
        };
        self.hole.get_or_insert_default().is_gone = is_gone;
    }

    /// Takes consecutive records, as far as they are admitted. Returns false if it meets one that stands for a loss.
    fn add(&mut self, records: &[Record], admitted: Stamp) -> bool {
        for record in records.iter().take_while(|it| it.stream_state().newest_entry <= admitted.epoch()) {
            if record.is_gap() {
                return false;
            }
            self.unlogged.add(record);
        }
        true
    }

    pub fn handle_page(&mut self, TotalsPage { from, tally, .. }: TotalsPage) {
        if let Some(hole) = self.hole.as_mut().filter(|hole| hole.from == from && hole.page.is_none())
            && tally.through.index > self.unlogged.through.index
        {
            hole.page = Some(tally);
        }
    }

    /// Returns whether a page was waiting, and is now admitted.
    fn take_page(&mut self, ctx: &NodeContext, stream: Stream) -> bool {
        let Some(hole) = &mut self.hole else { return false };
        let is_admitted =
            |page: &mut Tally| page.shards.values().all(|it| it.newest <= admitted(ctx, stream));
        let Some(Tally { through, shards }) = hole.page.take_if(is_admitted) else {
            // The rest of its entries will never come.
            hole.page.take_if(|_| ctx.map.retired.contains(&stream.origin));
            return false;
        };
        let through = hole.through.filter(|earlier| earlier.index < through.index).unwrap_or(through);
        match shards.last_key_value().filter(|_| shards.len() >= MAX_ROWS) {
            Some((last, _)) => (hole.from, hole.through) = (Shard(last.0 + 1), Some(through)),
            None => {
                reached!("a lane took another region's totals");
                self.unlogged.through.raise(through);
                (self.hole, self.reading) = (None, None);
            }
        }
        shards.into_iter().for_each(|(shard, total)| self.unlogged.raise(shard, total));
        true
    }
}

/// The stamp up to which the lane has admitted the stream.
fn admitted(ctx: &NodeContext, stream: Stream) -> Stamp {
    let epoch = ctx.needed_epoch(stream, ctx.tip(stream.lane).deps[stream.origin]);
    if epoch == Epoch(0) { Stamp::ZERO } else { Stamp::end_of(epoch) }
}
