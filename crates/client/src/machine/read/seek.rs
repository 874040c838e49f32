//! Finding where a read starts, given a time or a count of entries. Servers answer only ordinary reads.
//!
//! Those two searches begin at the present end, which every lane has reached, and move that start back.
//!
//! See journal/107.

use sennit_wire::{
    Bookmark, Damage, Index, KeyMatch, Lane, Origin, PerOrigin, Selection, Stamp, Stream, StreamState, chunks,
};

use super::cursor::Cursor;
use super::failures::{damaged, trimmed};
use super::pass::{Pass, Until};
use super::place::place_of;
use super::probe::{PageProbe, Probed, ResumeSearch, SCAN_BYTES};
use super::scope::Scope;
use crate::ReadError;
use crate::machine::{OpContext, SessionState};

/// The size of a page of records that cannot be bisected, and are all read.
const UNSORTED_SCAN_BYTES: u32 = 512 << 10;

/// How many records the first step back covers.
const FIRST_STEP: Index = 4;

/// Each step is at least twice the last, and up to this many times if the last had few of the entries.
const MAX_GROWTH: u64 = 16;

/// A search by key cannot tell how near it is. So once it has looked through this much, each step is only twice the last.
const CHEAP_SEARCH_BYTES: u64 = 256 << 10;

/// A stretch is given up for its later half once this much of it has been read, and is known to precede the start.
const MAX_SURPLUS_BYTES: usize = 256 << 10;

pub enum StartSearch {
    Time(Box<TimeSearch>),
    Last(Box<LastSearch>),
    /// The start may be among lost records.
    Failing(Box<ResumeSearch>),
}

impl StartSearch {
    /// Sets `has_progressed` if anything was answered.
    pub fn poll(
        &mut self,
        ctx: &mut OpContext,
        has_progressed: &mut bool,
    ) -> Result<Option<PerOrigin<Stamp>>, ReadError> {
        match self {
            Self::Time(search) => {
                let start = search.poll(ctx, has_progressed)?;
                if let Some((damage, selection)) = search.damage.take() {
                    ctx.cancel_all();
                    (*self, *has_progressed) =
                        (Self::Failing(Box::new(ResumeSearch::new(ctx, damage, selection, None))), true);
                    return self.poll(ctx, has_progressed);
                }
                Ok(start)
            }
            Self::Failing(search) => search.poll(ctx).map_or(Ok(None), Err),
            Self::Last(search) => search.poll(ctx, has_progressed),
        }
    }

    pub fn awaited(&self) -> Option<Lane> {
        match self {
            Self::Time(search) => search.streams.first().map(|it| it.probe.stream.lane),
            Self::Last(search) => Some(search.probe.stream.lane),
            Self::Failing(search) => Some(search.probe.stream.lane),
        }
    }
}

/// Finds each origin's lowest stamp with a time no earlier than `time_ms`. In every stream it bisects the
/// records by the latest time so far, and then reads on until nothing lower can come. Records from before protocol
/// version 5 are all read, since their times may go back with nothing to say so.
pub struct TimeSearch {
    time_ms: u64,
    start: PerOrigin<Stamp>,
    /// Those that are unfinished.
    streams: Vec<Bisection>,
    /// Lost records that may have had an entry which is late enough, and their lane's shards.
    damage: Option<(Damage, Selection)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Order {
    /// The stream's tip will say.
    Unknown,
    /// The record after `low` may have no [peak](sennit_wire::TimePeak).
    Unsorted,
    Sorted,
}

struct Bisection {
    probe: PageProbe,
    selection: Selection,
    /// No record up to this one has an entry that is still to be looked at.
    low: Index,
    /// This record is late enough, or beyond the tip. Once it follows `low`, the entries are read.
    high: Index,
    /// Most starts are recent, and old records may be only in a bucket. So it looks no further back from `high` than this,
    /// which doubles with each probe: an exponential search.
    reach: Index,
    order: Order,
    /// The probe has met these, and is asking for the time of the record after them.
    lost: Option<Damage>,
}

enum Step {
    Continue,
    /// The stream has no lower entry that is late enough.
    Done,
    Damaged(Damage),
}

impl TimeSearch {
    pub fn new(ctx: &mut OpContext, lanes: &[(Lane, Selection)], end: &StreamState, time_ms: u64) -> Self {
        let (start, mut streams) = (place_of(end, ctx.view.origin), Vec::new());
        for (origin, end) in start.iter() {
            for (lane, selection) in lanes {
                let stream = ctx.view.layout.stream_of(*lane, origin);
                if ctx.view.layout.first_epoch(stream).is_none_or(|first| first > end.epoch()) {
                    continue;
                }
                let probe = PageProbe::new(ctx, stream);
                let (selection, order) = (selection.clone(), Order::Unknown);
                streams.push(Bisection {
                    probe,
                    selection,
                    low: 0,
                    high: Index::MAX,
                    reach: FIRST_STEP,
                    order,
                    lost: None,
                });
            }
        }
        streams.iter().for_each(|stream| stream.ask(ctx, &start));
        Self { time_ms, start, streams, damage: None }
    }

    fn poll(
        &mut self,
        ctx: &mut OpContext,
        has_progressed: &mut bool,
    ) -> Result<Option<PerOrigin<Stamp>>, ReadError> {
        for mut stream in std::mem::take(&mut self.streams) {
            if let Some(answer) = stream.probe.take(ctx)? {
                let (before, origin) = ((stream.low, stream.high), stream.probe.stream.origin);
                match stream.accept(ctx, answer, self.time_ms, &mut self.start[origin])? {
                    Step::Continue => {}
                    Step::Done => continue,
                    Step::Damaged(damage) => {
                        self.damage = Some((damage, stream.selection));
                        return Ok(None);
                    }
                }
                *has_progressed |= before != (stream.low, stream.high);
                stream.ask(ctx, &self.start);
            }
            self.streams.push(stream);
        }
        Ok(self.streams.is_empty().then_some(self.start))
    }
}

/// The latest time at which a dropped entry can truly have been written. A peak that lies in the reader's future came from
/// a wrong clock. The margin covers its rounding, and a reader whose own clock is in the wrong time zone. A reader
/// that asks for a time after its own clock's is taken to live then.
fn credible_ms(last: &StreamState, now_ms: Option<u64>) -> u64 {
    const MARGIN_MS: u64 = 24 * 3_600_000;
    let is_false = now_ms.is_some_and(|now_ms| last.latest_ms() > now_ms.saturating_add(MARGIN_MS));
    if is_false { last.wall_ms } else { last.latest_ms() }
}

impl Bisection {
    fn middle(&self) -> Option<Index> {
        let may_bisect = self.order != Order::Unsorted && self.high.saturating_sub(self.low) > 1;
        let furthest = if self.high == Index::MAX { 0 } else { self.high.saturating_sub(self.reach) };
        may_bisect.then(|| self.low.midpoint(self.high).max(furthest))
    }

    fn ask(&self, ctx: &mut OpContext, start: &PerOrigin<Stamp>) {
        let need = start[self.probe.stream.origin];
        let max_bytes = if self.order == Order::Unsorted { UNSORTED_SCAN_BYTES } else { SCAN_BYTES };
        match self.lost.map(|lost| lost.last.saturating_add(1)).or(self.middle()) {
            Some(index) => self.probe.ask_header(ctx, index),
            None => self.probe.ask(ctx, self.low + 1, self.selection.clone(), need, max_bytes),
        }
    }

    /// Lowers `start` to before any entry that is late enough.
    fn accept(
        &mut self,
        ctx: &OpContext,
        answer: Probed,
        time_ms: u64,
        start: &mut Stamp,
    ) -> Result<Step, ReadError> {
        if let (Probed::Page(page), Some(lost)) = (&answer, self.lost) {
            self.lost = None;
            if page.through.position.index > lost.last && page.through.latest_ms() < time_ms {
                self.low = self.low.max(lost.last);
            } else if self.middle().is_some() && lost.first < self.high {
                self.high = lost.first;
            } else {
                return Ok(Step::Damaged(lost));
            }
            return Ok(Step::Continue);
        }
        match (answer, self.middle()) {
            (Probed::Damaged(next, _), _) => match &mut self.lost {
                Some(lost) if next.last <= lost.last => return Ok(Step::Damaged(*lost)),
                Some(lost) => lost.last = next.last,
                none => *none = Some(next),
            },
            (Probed::Trimmed(last), _)
                if credible_ms(&last, ctx.view.wall_ms.map(|now_ms| now_ms.max(time_ms))) < time_ms =>
            {
                self.lost = None;
                self.pass(&last)
            }
            (Probed::Page(page), _) if self.order == Order::Unknown => {
                self.order =
                    if page.through.peak.is_from_first_record() { Order::Sorted } else { Order::Unsorted };
                if self.order == Order::Sorted {
                    return self.accept(ctx, Probed::Page(page), time_ms, start);
                }
            }
            (Probed::Trimmed(_), _) => return Err(trimmed(ctx, self.probe.stream.origin)),
            (Probed::Page(page), Some(middle)) => {
                let (index, latest_ms) = (page.through.position.index, page.through.latest_ms());
                if latest_ms < time_ms {
                    self.low = self.low.max(index);
                }
                if latest_ms >= time_ms || index < middle {
                    (self.high, self.reach) = (middle.min(index + 1), self.reach.saturating_mul(2));
                }
            }
            (Probed::Page(page), None) => {
                for chunk in page.fragments.iter().flat_map(|fragment| chunks(fragment)) {
                    let chunk = chunk?;
                    for entry in chunk.entries().filter(|_| self.selection.contains(chunk.shard)) {
                        let entry = entry?;
                        if entry.time_ms < time_ms {
                            continue;
                        }
                        // It has only the highest of its entries' stamps, and a node that has yet to hear of the
                        // trim would serve the read from there.
                        if entry.tombstone(chunk.shard).is_some() {
                            return Err(trimmed(ctx, self.probe.stream.origin));
                        }
                        *start = entry.stamp.just_before().min(*start);
                    }
                }
                self.pass(&page.through);
                if page.watermark() >= *start {
                    return Ok(Step::Done);
                }
            }
        }
        Ok(Step::Continue)
    }

    /// Nothing up to this record is still to be looked at.
    fn pass(&mut self, record: &StreamState) {
        self.low = self.low.max(record.position.index);
        if record.peak.is_set() {
            self.order = Order::Sorted;
        }
    }
}

/// Finds the place that has `count` entries after it, up to the end. Any local record is a place in the region's
/// order, so it steps back through one lane's, further each time, and counts the entries of each stretch.
pub struct LastSearch {
    scope: Scope,
    /// Its place is that of the stretch.
    bookmark: Bookmark,
    probe: PageProbe,
    /// How many entries are still to be found before `counted`.
    wanted: u64,
    /// The entries after this record have been counted.
    counted: StreamState,
    /// Its index in the probe's lane. None until the lane has said where its tip is.
    index: Option<Index>,
    step: Index,
    /// Some stretch reached into what is trimmed or lost, or far beyond the wanted entries, so steps now only shorten.
    has_overshot: bool,
    /// What the stretches that were read to their ends came to.
    scanned_bytes: u64,
    /// No entry that counts is between `counted` and this place.
    found_from: PerOrigin<Stamp>,
    stretch: Option<TailWindow>,
}

struct TailWindow {
    from: StreamState,
    reader: Pass,
    /// The stamps and sizes of its entries, from the first of the last `wanted` that count. One of another key has no size.
    stamps: std::collections::VecDeque<(Stamp, Option<usize>)>,
    /// How many of those count.
    found: u64,
    /// The place before those, and the size of what precedes it.
    start: PerOrigin<Stamp>,
    surplus_bytes: usize,
}

impl LastSearch {
    pub fn new(
        ctx: &mut OpContext,
        scope: Scope,
        bookmark: Bookmark,
        lane: Lane,
        end: StreamState,
        count: u64,
    ) -> Self {
        let probe = PageProbe::new(ctx, Stream { lane, origin: ctx.view.origin });
        probe.ask_header(ctx, Index::MAX / 2);
        let (wanted, counted, step) = (count, end, FIRST_STEP);
        Self {
            scope,
            bookmark,
            probe,
            wanted,
            counted,
            index: None,
            step,
            has_overshot: false,
            scanned_bytes: 0,
            found_from: place_of(&end, ctx.view.origin),
            stretch: None,
        }
    }

    fn poll(
        &mut self,
        ctx: &mut OpContext,
        has_progressed: &mut bool,
    ) -> Result<Option<PerOrigin<Stamp>>, ReadError> {
        if self.stretch.is_none() {
            let page = match self.probe.take(ctx)? {
                Some(Probed::Page(page)) => page,
                Some(Probed::Damaged(..)) if self.step > 1 => {
                    (self.step, self.has_overshot, *has_progressed) = (self.step / 2, true, true);
                    self.ask_afresh(ctx);
                    return Ok(None);
                }
                Some(Probed::Damaged(damage, _)) => return Err(damaged(ctx, damage, None)),
                Some(Probed::Trimmed(_)) | None => return Ok(None),
            };
            *has_progressed = true;
            let Some(index) = self.index else {
                self.index = Some(page.through.position.index);
                self.ask(ctx);
                return Ok(None);
            };
            // With this lane's records gone, other lanes may still have older entries.
            let is_first = index <= self.step || page.trimmed_deps.is_some();
            self.begin_stretch(ctx, if is_first { StreamState::default() } else { page.through })?;
        }
        let stretch = self.stretch.as_mut().expect("one has begun");
        let outcome = stretch.read(ctx, self.wanted, has_progressed);
        let stretch_bytes: u64 = stretch.reader.merge.cursors().map(|it| it.scanned_bytes).sum();
        let (is_by_key, limit_bytes) = (!self.scope.1.is_empty(), ctx.view.tuning.key_search_bytes);
        if is_by_key && self.scanned_bytes + stretch_bytes > limit_bytes {
            return Err(ReadError::TooFarBack { limit_bytes });
        }
        if outcome.is_none() && self.step > 1 && stretch.surplus_bytes > MAX_SURPLUS_BYTES {
            ctx.cancel_all();
            (self.stretch, self.step, self.has_overshot) = (None, self.step / 2, true);
            self.ask_afresh(ctx);
        }
        let Some(outcome) = outcome else { return Ok(None) };
        let TailWindow { from, found, start, mut reader, .. } = self.stretch.take().expect("one has ended");
        self.scanned_bytes += stretch_bytes;
        // A tombstone may stand for many entries, so the count is right only if all of them are before the start.
        let is_among_last = |it: &&mut Cursor| it.buffer.counted_tombstone > Some(start[it.stream.origin]);
        if let Some(cursor) = reader.merge.cursors().find(is_among_last).filter(|_| outcome.is_ok()) {
            return Err(trimmed(ctx, cursor.stream.origin));
        }
        if outcome.is_ok() && (found > 0 || !is_by_key) {
            self.found_from = start;
        }
        match outcome {
            Ok(()) if found == self.wanted || from.clock == Stamp::ZERO => {
                return Ok(Some(self.found_from));
            }
            Ok(()) => {
                (self.wanted, self.counted) = (self.wanted - found, from);
                self.index = self.index.map(|index| index.saturating_sub(self.step));
                let growth = match is_by_key {
                    true if self.scanned_bytes < CHEAP_SEARCH_BYTES => 4,
                    true => 2,
                    false => (self.wanted / found.max(1)).clamp(2, MAX_GROWTH),
                };
                self.step = if self.has_overshot { self.step } else { self.step.saturating_mul(growth) };
            }
            Err(ReadError::Trimmed { .. } | ReadError::Damaged { .. }) if self.step > 1 => {
                (self.step, self.has_overshot) = (self.step / 2, true)
            }
            Err(error) => return Err(error),
        }
        self.ask_afresh(ctx);
        Ok(None)
    }

    /// The reader's calls were cancelled, and the probe's with them.
    fn ask_afresh(&mut self, ctx: &mut OpContext) {
        self.probe = PageProbe::new(ctx, self.probe.stream);
        self.ask(ctx);
    }

    fn ask(&self, ctx: &mut OpContext) {
        self.probe.ask_header(ctx, self.index.unwrap_or(0).saturating_sub(self.step));
    }

    fn begin_stretch(&mut self, ctx: &mut OpContext, from: StreamState) -> Result<(), ReadError> {
        let from = if from.clock < self.counted.clock { from } else { self.counted };
        let (here, session): (Origin, _) = (ctx.view.origin, SessionState::new(self.bookmark.cluster));
        let start = place_of(&from, here);
        let bookmark = Bookmark { began: start, ..self.bookmark.clone() };
        let mut reader = Pass::new(ctx, session, self.scope.clone(), bookmark, Until::End)?;
        (reader.merge.newest, reader.merge.end) = (self.counted, Some(self.counted.clock));
        reader.merge.cursors().for_each(|cursor| cursor.allow_pages_of(SCAN_BYTES as usize));
        reader.merge.cursors().for_each(|cursor| cursor.buffer.counted_tombstone = Some(Stamp::ZERO));
        self.stretch =
            Some(TailWindow { from, reader, stamps: Default::default(), found: 0, start, surplus_bytes: 0 });
        Ok(())
    }
}

impl TailWindow {
    /// Returns how the stretch ended, once it has.
    fn read(
        &mut self,
        ctx: &mut OpContext,
        wanted: u64,
        has_progressed: &mut bool,
    ) -> Option<Result<(), ReadError>> {
        loop {
            self.reader.merge();
            let keys = &self.reader.scope.1;
            for entry in self.reader.ready.drain(..) {
                let counts = keys.is_empty() || entry.matches(keys) != KeyMatch::No;
                self.stamps.push_back((entry.stamp, counts.then(|| entry.bytes() + size_of::<Stamp>())));
                self.found += u64::from(counts);
                while let Some(&(passed, bytes)) = self.stamps.front()
                    && self.found - u64::from(bytes.is_some()) >= wanted
                {
                    self.stamps.pop_front();
                    self.found -= u64::from(bytes.is_some());
                    self.start[passed.origin()] = passed;
                    self.surplus_bytes += bytes.unwrap_or(0);
                }
            }
            // The reader has a timeout of its own.
            *has_progressed = true;
            if !self.reader.exchange_at(ctx) {
                return self.reader.ending.take();
            }
        }
    }
}
