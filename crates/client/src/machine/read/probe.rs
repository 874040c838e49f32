//! Looking at a stream a page at a time, and finding a start beyond lost records in that way.

use std::collections::BTreeMap;

use sennit_wire::{
    Damage, Index, Page, Position, Read, ReadAnswer, Seek, Selection, Shard, Stamp, Stream, StreamState,
    Time, chunks,
};

use super::failures::{damaged, forbidden};
use crate::ReadError;
use crate::machine::OpContext;
use crate::machine::calls::CallId;

/// The size of a page that is searched for a time. One whose entries are counted is no smaller.
pub const SCAN_BYTES: u32 = 32 << 10;

/// One read after another of a stream, a page at a time.
pub struct PageProbe {
    pub stream: Stream,
    /// It passes over the records whose clocks are no higher.
    after: Stamp,
    pub call: CallId,
}

pub enum Probed {
    Page(Box<Page>),
    /// The last record that was dropped.
    Trimmed(Box<StreamState>),
    /// With whether the loss is [final](ReadAnswer::Damaged).
    Damaged(Damage, bool),
}

impl PageProbe {
    pub fn new(ctx: &mut OpContext, stream: Stream) -> Self {
        Self { stream, after: Stamp::ZERO, call: ctx.add_cursor(stream.lane) }
    }

    /// Asks for the header of the first record from `index` on, or else of the tip.
    pub fn ask_header(&self, ctx: &mut OpContext, index: Index) {
        self.ask(ctx, index, Selection::Only(Vec::new()), Stamp::ZERO, 0);
    }

    pub fn ask(&self, ctx: &mut OpContext, from: Index, selection: Selection, need: Stamp, max_bytes: u32) {
        let (stream, seek, seen) =
            (self.stream, Seek { from, after: self.after, ..Seek::default() }, Position::default());
        ctx.read(self.call, |id| Read {
            id,
            stream,
            selection,
            seek,
            seen,
            need,
            max_bytes,
            window_bytes: 0,
            until: Stamp::MAX,
            is_tailing: max_bytes == 0,
            keys: sennit_wire::KeyFilter::NONE,
        });
    }

    pub fn take(&self, ctx: &mut OpContext) -> Result<Option<Probed>, ReadError> {
        match ctx.take_read(self.call) {
            None => Ok(None),
            Some(ReadAnswer::Page(page)) => Ok(Some(Probed::Page(page))),
            Some(ReadAnswer::Trimmed(last)) => Ok(Some(Probed::Trimmed(last))),
            Some(ReadAnswer::Damaged { loss, is_final }) => Ok(Some(Probed::Damaged(loss, is_final))),
            Some(ReadAnswer::RolledBack) => Err(ReadError::RolledBack),
            Some(
                ReadAnswer::Forbidden
                | ReadAnswer::Elsewhere
                | ReadAnswer::HeldBy(_)
                | ReadAnswer::Delayed
                | ReadAnswer::Queued
                | ReadAnswer::Nearer,
            ) => Err(forbidden(ctx)),
        }
    }
}

/// Finds the first entry that a read can start at, beyond some lost records.
///
/// A replica serves a start only if it can see that the gap holds nothing later. The gap's clock is lost with it, so
/// the start must be above the clock of the first intact record.
/// A shard may since have moved to other lanes, which are then searched too.
pub struct ResumeSearch {
    damage: Damage,
    selection: Selection,
    pub probe: PageProbe,
    /// The last lost record that it has met, which may be of a later loss.
    last_lost: Index,
    /// The stamp of its mark, or else the clock of the record after it, once that is known.
    intact_clock: Option<Stamp>,
    /// The stamp of the mark in this stream, or zero. With it as the need, a replica that has not caught up turns away
    /// a read beyond its own end.
    need: Stamp,
    /// A page has reached its replica's end, so that the next read tells whether the stream ends there too.
    has_met_end: bool,
    /// The streams that have yet to be searched, with their shards.
    later: BTreeMap<Stream, Vec<Shard>>,
    /// The lowest stamp in those that have been.
    found: Option<Stamp>,
    deadline: Time,
}

impl ResumeSearch {
    /// `end` is the stamp of the gap's mark, if it has one. Any later entry will then do.
    pub fn new(ctx: &mut OpContext, damage: Damage, selection: Selection, end: Option<Stamp>) -> Self {
        let (probe, next) = (PageProbe::new(ctx, damage.stream), damage.last.saturating_add(1));
        match end {
            Some(end) => probe.ask(ctx, next, selection.clone(), end, SCAN_BYTES),
            None => probe.ask_header(ctx, next),
        }
        let deadline = ctx.now + ctx.view.tuning.timeout / 2;
        let (layout, mut later) = (ctx.view.layout.of(damage.stream.origin), BTreeMap::<_, Vec<_>>::new());
        let shards = match &selection {
            Selection::All => layout.shards_of(damage.stream.lane).collect(),
            Selection::Only(shards) => shards.clone(),
        };
        for shard in shards {
            let streams = layout.streams_of(shard, layout.origin).skip_while(|it| *it != damage.stream);
            streams.skip(1).for_each(|stream| later.entry(stream).or_default().push(shard));
        }
        Self {
            damage,
            selection,
            probe,
            last_lost: damage.last,
            intact_clock: end,
            need: end.unwrap_or(Stamp::ZERO),
            has_met_end: false,
            later,
            found: None,
            deadline,
        }
    }

    /// The reader's error, once the search has ended in any way.
    pub fn poll(&mut self, ctx: &mut OpContext) -> Option<ReadError> {
        let page = match self.probe.take(ctx) {
            Ok(None) if !ctx.has_come(self.deadline) => return None,
            Ok(Some(Probed::Page(page)))
                if page.through.position.index > self.last_lost
                    || page.at_end && self.probe.stream != self.damage.stream =>
            {
                page
            }
            Ok(Some(Probed::Damaged(next, _)))
                if next.last > self.last_lost && !ctx.has_come(self.deadline) =>
            {
                (self.last_lost, self.intact_clock) = (next.last, None);
                self.found = None;
                self.probe.ask_header(ctx, next.last.saturating_add(1));
                return None;
            }
            _ => return Some(damaged(ctx, self.damage, self.found)),
        };
        let intact_clock = *self.intact_clock.get_or_insert(page.through.clock);
        let chunks = page.fragments.iter().flat_map(|fragment| chunks(fragment)).flatten();
        let entries =
            chunks.filter(|chunk| self.selection.contains(chunk.shard)).flat_map(|chunk| chunk.entries());
        let entries = entries.flatten().filter(|entry| entry.gap().is_none());
        let found = entries.map(|entry| entry.stamp).filter(|stamp| *stamp > intact_clock).min();
        self.found = self.found.into_iter().chain(found).min();
        let is_stream_done = found.is_some() || page.at_end && (self.need == Stamp::ZERO || self.has_met_end);
        self.has_met_end |= page.at_end;
        if ctx.has_come(self.deadline) || is_stream_done && self.later.is_empty() {
            return Some(damaged(ctx, self.damage, self.found));
        }
        let mut from = page.next_after(0);
        if is_stream_done && let Some((stream, shards)) = self.later.pop_first() {
            ctx.calls.cancel(self.probe.call, ctx.view);
            self.probe = PageProbe { after: intact_clock, ..PageProbe::new(ctx, stream) };
            (self.selection, self.last_lost, self.need, from) = (Selection::Only(shards), 0, Stamp::ZERO, 0);
        }
        self.probe.ask(ctx, from, self.selection.clone(), self.need, SCAN_BYTES);
        None
    }
}
