//! Counting shards' entries up to a place. Each lane's head begins a [`Counting`], and reads finish it if need be.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use sennit_wire::{
    Counting, Lane, MAX_COUNTED_SHARDS, Origin, PerOrigin, Position, Read, ReadAnswer, Request, Response,
    Selection, Shard, Splits, Stamp, Stream, StreamState, Uncountable,
};

use super::failures::{damaged, forbidden};
use super::place::place_of;
use crate::ReadError;
use crate::machine::calls::{CallId, Target};
use crate::machine::{OpContext, Operation};

/// Requests and reads in flight.
const MAX_CALLS: usize = 64;

/// Most counts need only one chunk, which is all that the first page has.
const LATER_PAGE_BYTES: u32 = 64 << 10;

/// What is known of one shard at one place, for each origin.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counted {
    pub entries: PerOrigin<u64>,
    /// There is no count, since an entry beyond the place is erased.
    pub is_unknown: PerOrigin<bool>,
    /// These four are as in [`Counting`].
    pub floor: PerOrigin<Stamp>,
    pub erased: PerOrigin<Stamp>,
    pub dropped: PerOrigin<Stamp>,
    pub expired: PerOrigin<Stamp>,
    /// The highest of the shard's streams' cutoffs, and the newest of their entries.
    cutoff: PerOrigin<Stamp>,
    newest: PerOrigin<Stamp>,
    /// An entry that was stored before 0.5. If the lane knows of any beyond the place, this is one of those.
    pub uncounted: PerOrigin<Stamp>,
    /// If not, no such entry is left up to the place.
    pub may_have_uncounted: bool,
    /// The last record that the shard's first local stream has dropped. The region's order is known from there on.
    pub last_dropped: StreamState,
    /// The place up to which an added lane has dropped its records, if some had the shard's entries.
    pub dropped_by_child: PerOrigin<Stamp>,
    /// The next entry, if that was asked for.
    pub following: PerOrigin<sennit_wire::Following>,
    /// For all of the shard's streams.
    pub timestamps: Option<sennit_wire::TimestampBound>,
}

/// Gives an answer for each shard and place, in order. The places must not be beyond the region's end.
pub struct CountEntries {
    wanted: Vec<(Shard, PerOrigin<Stamp>)>,
    /// If given, no other origin is counted.
    only: Option<Origin>,
    /// If given, only this lane's ancestors are counted.
    before: Option<Lane>,
    finds_following: bool,
    counted: Vec<Counted>,
    /// The splits that the questions allow for. None until the first poll.
    splits: Option<Splits>,
    /// The rows and streams that have a question.
    planned: BTreeSet<(usize, Stream)>,
    unsent: VecDeque<Question>,
    asked: Vec<(CallId, Question)>,
    unfinished: VecDeque<Scan>,
    scans: Vec<(CallId, Scan)>,
    has_progressed: bool,
}

/// One request. Its rows are indexes into what is wanted.
struct Question {
    stream: Stream,
    at: Stamp,
    rows: Vec<usize>,
}

struct Scan {
    stream: Stream,
    row: usize,
    counting: Counting,
}

impl CountEntries {
    pub fn new(wanted: Vec<(Shard, PerOrigin<Stamp>)>) -> Self {
        let (counted, (unsent, asked, unfinished, scans)) =
            (vec![Counted::default(); wanted.len()], Default::default());
        Self {
            wanted,
            only: None,
            before: None,
            finds_following: false,
            counted,
            splits: None,
            planned: BTreeSet::new(),
            unsent,
            asked,
            unfinished,
            scans,
            has_progressed: false,
        }
    }

    pub(crate) fn finding_following(self) -> Self {
        Self { finds_following: true, ..self }
    }

    pub(crate) fn of_origin(shard: Shard, origin: Origin, at: Stamp) -> Self {
        let mut place = PerOrigin::default();
        place[origin] = at;
        Self { only: Some(origin), ..Self::new(vec![(shard, place)]) }
    }

    pub(crate) fn in_ancestors_of(self, lane: Lane) -> Self {
        Self { before: Some(lane), ..self }
    }

    /// Adds the questions that the layout calls for. X4: a client may hear of a split only with the first answers.
    fn plan(&mut self, ctx: &OpContext) -> Result<(), ReadError> {
        if self.splits.as_ref() == Some(ctx.view.layout.splits()) {
            return Ok(());
        }
        let is_first = self.splits.replace(ctx.view.layout.splits().clone()).is_none();
        let mut groups = BTreeMap::<(Stream, Stamp), Vec<usize>>::new();
        for (row, (shard, place)) in self.wanted.iter().enumerate() {
            ctx.view.layout.check_entry(*shard, &[])?;
            for origin in self.only.map_or(0..ctx.view.origins, |only| only.0..only.0 + 1).map(Origin) {
                for stream in
                    ctx.view.layout.streams_of(*shard, origin).take_while(|it| Some(it.lane) != self.before)
                {
                    // X2: a stream that begins beyond the place may never reach it here.
                    let has_begun = ctx.view.layout.first_epoch(stream) <= Some(place[origin].epoch());
                    if (has_begun || is_first) && self.planned.insert((row, stream)) {
                        let at = if has_begun { place[origin] } else { Stamp::ZERO };
                        groups.entry((stream, at)).or_default().push(row);
                    }
                }
            }
        }
        let questions = groups.iter().flat_map(|(&(stream, at), rows)| {
            rows.chunks(MAX_COUNTED_SHARDS).map(move |rows| Question { stream, at, rows: rows.into() })
        });
        self.unsent.extend(questions);
        Ok(())
    }

    /// Returns the scan if it has more to read. Otherwise it is added to the counts of the shard's other streams.
    fn conclude(&mut self, scan: Scan) -> Option<Scan> {
        let (counted, origin, counting) = (&mut self.counted[scan.row], scan.stream.origin, &scan.counting);
        let raise = |place: &mut PerOrigin<Stamp>, stamp: Stamp| place[origin] = place[origin].max(stamp);
        raise(&mut counted.cutoff, counting.cutoff);
        raise(&mut counted.newest, counting.newest);
        // A reader begins beyond the highest cutoff, though the entries below it may be in a lane that has a lower one.
        raise(&mut counted.floor, counting.floor.max(counted.cutoff[origin].min(counted.newest[origin])));
        raise(&mut counted.expired, counting.expired);
        raise(&mut counted.erased, counting.erased);
        raise(&mut counted.dropped, counting.dropped);
        counted.is_unknown[origin] |= counting.at < counting.dropped;
        counted.may_have_uncounted |= counting.may_have_uncounted || counting.uncounted > Stamp::ZERO;
        // The count at the very beginning is zero, and the oldest chunk may be in a bucket.
        let is_zero = counting.at.max(counting.erased) == Stamp::ZERO
            && !counted.may_have_uncounted
            && !counting.finds_following;
        if counted.is_unknown[origin] || is_zero {
            return None;
        } else if counting.next.is_some() {
            return Some(scan);
        }
        counted.entries[origin] += counting.entries();
        raise(&mut counted.uncounted, counting.uncounted);
        let found = Some(counted.following[origin]).filter(|it| it.stamp > Stamp::ZERO);
        counted.following[origin] = found.into_iter().chain(counting.following).min().unwrap_or_default();
        None
    }

    fn take_answers(&mut self, ctx: &mut OpContext) -> Result<(), ReadError> {
        for (call, question) in std::mem::take(&mut self.asked) {
            let (counts, last_dropped) = match ctx.calls.take(call) {
                Some(Response::Counts { counts, last_dropped, .. })
                    if counts.len() == question.rows.len() =>
                {
                    (counts, last_dropped)
                }
                Some(Response::Refused { refusal, .. }) => return Err(refusal.into()),
                Some(_) => return Err(sennit_wire::Malformed("a count is for other shards").into()),
                None => {
                    self.asked.push((call, question));
                    continue;
                }
            };
            self.has_progressed = true;
            for (row, counting) in question.rows.into_iter().zip(counts) {
                let is_local = question.stream.origin == ctx.view.origin;
                if is_local && question.stream.lane < ctx.view.layout.epoch_lane() {
                    self.counted[row].last_dropped = *last_dropped;
                } else if is_local && counting.dropped > Stamp::ZERO {
                    self.counted[row].dropped_by_child.merge(&place_of(&last_dropped, ctx.view.origin));
                }
                let known = &mut self.counted[row].timestamps;
                *known = Some(known.map_or(counting.timestamps, |it| it.and(counting.timestamps)));
                let unfinished = self.conclude(Scan { stream: question.stream, row, counting });
                self.unfinished.extend(unfinished);
            }
        }
        Ok(())
    }

    fn take_pages(&mut self, ctx: &mut OpContext) -> Result<(), ReadError> {
        for (call, mut scan) in std::mem::take(&mut self.scans) {
            let Some(answer) = ctx.take_read(call) else {
                self.scans.push((call, scan));
                continue;
            };
            let outcome = match answer {
                ReadAnswer::Page(page) => {
                    self.has_progressed |= !page.at_end;
                    scan.counting.take(&page)
                }
                ReadAnswer::Trimmed(_) => Err(Uncountable::Trimmed),
                ReadAnswer::Damaged { loss, .. } => Err(Uncountable::Lost(loss)),
                ReadAnswer::RolledBack => return Err(ReadError::RolledBack),
                _ => return Err(forbidden(ctx)),
            };
            match outcome {
                Ok(()) => {}
                Err(Uncountable::Lost(loss)) => return Err(damaged(ctx, loss, None)),
                Err(Uncountable::Trimmed) => {
                    self.counted[scan.row].is_unknown[scan.stream.origin] = true;
                    continue;
                }
            }
            if let Some(scan) = self.conclude(scan) {
                self.read(ctx, call, scan, LATER_PAGE_BYTES);
            }
        }
        Ok(())
    }

    fn read(&mut self, ctx: &mut OpContext, call: CallId, scan: Scan, max_bytes: u32) {
        let (stream, need) = (scan.stream, scan.counting.need());
        let (selection, seek) =
            (Selection::Only(vec![scan.counting.shard]), scan.counting.next.unwrap_or_default());
        if stream.origin == ctx.view.origin {
            ctx.view.advance_clock(ctx.now, stream.lane, need, need);
        }
        let seen = Position::default();
        ctx.read(call, |id| Read {
            id,
            stream,
            selection,
            seek,
            seen,
            need,
            max_bytes,
            window_bytes: 0,
            until: Stamp::MAX,
            is_tailing: true,
            keys: sennit_wire::KeyFilter::NONE,
        });
        self.scans.push((call, scan));
    }

    fn step(&mut self, ctx: &mut OpContext) -> Result<Option<Vec<Counted>>, ReadError> {
        if let Some(outage) = ctx.view.outage {
            return Err(outage.into());
        }
        self.plan(ctx)?;
        self.take_answers(ctx)?;
        self.take_pages(ctx)?;
        while self.asked.len() + self.scans.len() < MAX_CALLS {
            if let Some(scan) = self.unfinished.pop_front() {
                let call = ctx.add_cursor(scan.stream.lane);
                self.read(ctx, call, scan, 1);
            } else if let Some(question @ Question { stream, at, .. }) = self.unsent.pop_front() {
                let shards = question.rows.iter().map(|row| self.wanted[*row].0).collect();
                let at = sennit_wire::CountAt { at, finds_following: self.finds_following };
                let call = ctx.ask(Target::Head(stream.lane), |id| Request::Count { id, stream, shards, at });
                self.asked.push((call, question));
            } else {
                break;
            }
        }
        Ok((self.asked.is_empty() && self.scans.is_empty()).then(|| std::mem::take(&mut self.counted)))
    }
}

impl Operation for CountEntries {
    type Output = Result<Vec<Counted>, ReadError>;

    fn poll(&mut self, ctx: &mut OpContext) -> Option<Self::Output> {
        self.step(ctx).transpose()
    }

    fn timeout_error(&mut self, ctx: &mut OpContext) -> Self::Output {
        let mut streams =
            self.asked.iter().map(|it| it.1.stream).chain(self.scans.iter().map(|it| it.1.stream));
        Err(ReadError::Unavailable(streams.next().map_or(ctx.view.layout.epoch_lane(), |it| it.lane)))
    }

    fn take_progress(&mut self) -> bool {
        std::mem::take(&mut self.has_progressed)
    }
}
