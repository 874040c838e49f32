//! O6: what the other regions say of the records that this one [seeks](crate::context::RangeMap::sought) for its bucket.
//!
//! A pull stops at the first record that its source lacks, so what follows that is asked for as a gap of its own.
//! Once every node of every other living region has said that it has no whole copy, an operator may accept the loss (O14).
//! Only then is a copy with tombstones taken (T5), since it hides the lost object for good. It is first mended with the other
//! regions' copies, which may lack other shards, and with this region's own records if it goes on beyond the loss.

use std::collections::{BTreeMap, BTreeSet};

use sennit_storage::{Answer, Query, RangeSet, Ticket, Want};
use sennit_wire::{Index, Lane, Origin, Record, Seek, ShardStamps, Stamp, Stream, Time, Tombstone};

use super::backfill::Gap;
use super::tombstones::foreign_tombstones;
use crate::context::{NodeContext, RangeMap, ReadWaiter};
use crate::pull::{MirrorReceiver, Source, SourceFault};
use crate::timeouts::{ACCEPTED_SEEK_TIME, FOREIGN_TOMBSTONES_DELAY, TOMBSTONE_LEAP_INTERVAL};

#[derive(Default)]
pub(super) struct Refill {
    /// By a gap's stream and first record: what each source has said, and through which record.
    answers: BTreeMap<(Stream, Index), BTreeMap<Source, (Absence, Index)>>,
    /// How far each region is known to have trimmed each shard.
    cutoffs: BTreeMap<(Stream, Origin), ShardStamps>,
    /// The gaps that exist only with tombstones, and the regions that have them.
    trimmed: Vec<(Gap, BTreeSet<Origin>)>,
    /// When each stream first had one.
    trimmed_since: BTreeMap<Stream, Time>,
    /// When a source may next be asked for what follows its tombstones in a gap.
    leaps: BTreeMap<(Stream, Index, Source), Time>,
    /// Consecutive records: those that each other region last offered in vain, and those that follow the loss in this one.
    copies: BTreeMap<(Stream, Origin), Vec<Record>>,
    /// The gaps that this node has tried to read for itself. Its cache may have what the bucket has lost.
    tried_here: BTreeSet<(Stream, Index)>,
    /// A read of this region's own records, and which it is for.
    reading: Option<(Ticket, Gap)>,
    /// The gap about which a source has just answered for the first time.
    news: Option<(Stream, Index)>,
}

/// Of records that are read here in one go.
const READ_BYTES: u32 = 4 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Absence {
    /// Another node of its region must answer for them.
    Elsewhere,
    Gone,
    Tombstoned,
}

impl Refill {
    /// Takes in the end of a pull that failed.
    pub fn handle_failure(&mut self, ctx: &mut NodeContext, receiver: &MirrorReceiver, has_tombstones: bool) {
        let (stream, next) = (receiver.feed.stream, receiver.next);
        let Some(sought) =
            ctx.known.ranges.sought.get_mut(&stream).filter(|_| receiver.source.0 != ctx.setup.origin)
        else {
            return;
        };
        // This region's retention is behind a trim that keeps moving, so one that covers the gap is kept.
        if let Some(SourceFault::Trimmed(point)) = &receiver.fault
            && (point.trim.index() <= receiver.until
                || sought.trim.as_ref().is_none_or(|it| it.index() < next))
        {
            sought.trim = Some(point.trim.clone());
        }
        let answer = match (&receiver.lacks, &receiver.evicted) {
            (Some(records), _) if has_tombstones => Some((Absence::Tombstoned, records)),
            (Some(records), _) | (_, Some((records, true))) => Some((Absence::Gone, records)),
            (_, evicted) => evicted.as_ref().map(|(records, _)| (Absence::Elsewhere, records)),
        };
        let answers = self.answers.entry((stream, next)).or_default();
        let known = answers.len();
        match answer.filter(|(_, records)| records.contains(&next)) {
            Some((absence, records)) => answers.insert(receiver.source, (absence, *records.end())),
            None => answers.remove(&receiver.source),
        };
        self.news = (answers.len() > known).then_some((stream, next));
    }

    /// Whether the last failure was a source's first answer about its gap, so that the next pull need not wait.
    pub fn has_news(&self) -> bool {
        self.news.is_some()
    }

    /// If that was the last answer which an accepted loss needed: its gap, and a source whose copy can now be mended.
    pub fn take_news(&mut self, ctx: &NodeContext, gaps: &[Gap]) -> Option<(Gap, Source)> {
        let key =
            self.news.take().filter(|(stream, first)| accepted_through(ctx, *stream, *first).is_some())?;
        let is_it = |(stream, (first, _)): &Gap| (*stream, *first) == key;
        self.trimmed.iter().find(|(gap, _)| is_it(gap))?;
        let (source, _) = self.answers.get(&key)?.iter().find(|(_, it)| it.0 == Absence::Tombstoned)?;
        Some((gaps.iter().copied().find(is_it)?, *source))
    }

    /// Publishes the lane's verdicts, and adds to `gaps` what follows the records that some source lacks. The gaps that
    /// a source has refused go last.
    pub fn judge(&mut self, ctx: &mut NodeContext, lane: Lane, sources: &[Source], gaps: &mut Vec<Gap>) {
        let living = Vec::from_iter(ctx.remote_origins().filter(|origin| !ctx.map.retired.contains(origin)));
        let sources = Vec::from_iter(sources.iter().filter(|source| living.contains(&source.0)));
        let (mut earlier, mut nowhere) = (std::mem::take(&mut self.answers), BTreeMap::<_, RangeSet>::new());
        self.trimmed.clear();
        self.trimmed_since.retain(|stream, _| ctx.known.ranges.sought.contains_key(stream));
        self.copies.retain(|(stream, _), _| ctx.known.ranges.sought.contains_key(stream));
        let (mut place, mut gone) = (0, BTreeMap::<_, RangeSet>::new());
        while let Some(&(stream, (first, gap_last))) = gaps.get(place) {
            place += 1;
            let answers =
                earlier.remove(&(stream, first)).filter(|_| ctx.known.ranges.is_sought(stream, first));
            let Some(answers) = answers else { continue };
            let last = answers.values().map(|(_, last)| *last).fold(gap_last, Index::min);
            gaps.extend((last < gap_last).then_some((stream, (last + 1, gap_last))));
            let regions = |wanted: fn(Absence) -> bool| {
                BTreeSet::from_iter(answers.iter().filter(|(_, it)| wanted(it.0)).map(|(source, _)| source.0))
            };
            let (certain, trimming) =
                (regions(|it| it != Absence::Elsewhere), regions(|it| it == Absence::Tombstoned));
            if !self.tried_here.contains(&(stream, first)) {
                self.read_here(ctx, stream, first, gap_last);
            }
            let is_settled = self.tried_here.contains(&(stream, first))
                && sources.iter().all(|source| answers.contains_key(source))
                && living
                    .iter()
                    .all(|it| certain.contains(it) && sources.iter().any(|source| source.0 == *it));
            let mut has_waited =
                || ctx.now - *self.trimmed_since.entry(stream).or_insert(ctx.now) >= FOREIGN_TOMBSTONES_DELAY;
            if is_settled && (trimming.is_empty() || has_waited()) {
                nowhere.entry(stream).or_default().insert(first..=last);
            }
            if is_settled && !trimming.is_empty() {
                if accepted_through(ctx, stream, first).is_none() {
                    prolong_search(ctx, stream);
                }
                self.trimmed.push(((stream, (first, last)), trimming));
            } else if is_settled {
                gone.entry(stream).or_default().insert(first..=last);
            }
            self.answers.insert((stream, first), answers);
        }
        self.tried_here.retain(|gap| self.answers.contains_key(gap));
        let is_refused = |(stream, (first, _)): &Gap| {
            let answers = self.answers.get(&(*stream, *first));
            answers.is_some_and(|it| it.values().any(|(absence, _)| *absence != Absence::Elsewhere))
        };
        gaps.sort_by_key(is_refused);
        for (stream, sought) in ctx.known.ranges.sought.iter_mut().filter(|(stream, _)| stream.lane == lane) {
            sought.nowhere = nowhere.remove(stream).unwrap_or_default();
            sought.gone = gone.remove(stream).unwrap_or_default();
        }
    }

    fn read_here(&mut self, ctx: &mut NodeContext, stream: Stream, from: Index, until: Index) {
        if self.reading.is_none() {
            let (seek, want) = (Seek { from, ..Seek::default() }, Want::Records { until });
            let query = Query { stream, seek, want, max_bytes: READ_BYTES, last_epoch: None };
            match ctx.find(query, ReadWaiter::Refill(stream.lane)) {
                Ok(answer) => self.take_own(ctx, (stream, (from, until)), answer),
                Err(ticket) => self.reading = Some((ticket, (stream, (from, until)))),
            }
        }
    }

    pub fn handle_answer(&mut self, ctx: &mut NodeContext, ticket: Ticket, answer: Answer) {
        if let Some((_, wanted)) = self.reading.take_if(|(awaited, ..)| *awaited == ticket) {
            self.take_own(ctx, wanted, answer);
        }
    }

    fn take_own(&mut self, ctx: &mut NodeContext, (stream, (from, until)): Gap, answer: Answer) {
        let is_lost = ctx.known.ranges.is_sought(stream, from);
        let records = match answer {
            Answer::Records(records) => records,
            // Only another node has them.
            Answer::Missing if !is_lost => return ctx.known.ranges.request(ctx.now, stream, from..=until),
            _ => Vec::new(),
        };
        let records = records.into_iter().filter_map(|record| record.tail_from(from));
        if is_lost {
            self.tried_here.insert((stream, from));
            let tip = ctx.store.tip(stream).position.index;
            records.filter(|record| record.index() <= tip).for_each(|record| ctx.store.add(record));
            ctx.known.ranges.is_stale = true;
        } else {
            let own = self.copies.entry((stream, ctx.setup.origin)).or_default();
            if own.last().is_none_or(|last| last.index() + 1 != from) {
                own.clear();
            }
            own.extend(records);
            if own.last().is_some_and(|last| last.index() >= from) {
                prolong_search(ctx, stream);
            }
        }
    }

    /// Some records that no region has whole, and a node that may have a [partial copy](super::partial) of them.
    pub fn next_partial(&self, ctx: &mut NodeContext, sources: &[Source]) -> Option<(Gap, Source)> {
        let mut copies = self.trimmed.iter().flat_map(|(gap, regions)| regions.iter().map(|it| (*gap, *it)));
        let (gap, region) = copies.find_map(|((stream, (first, last)), region)| {
            let is_final = ctx.known.ranges.sought.get(&stream)?.nowhere.overlaps(first..=first);
            let records = ctx.store.next_partial(stream, region, first..=last)?;
            (is_final && accepted_through(ctx, stream, first).is_none())
                .then(|| ((stream, records.into_inner()), region))
        })?;
        let nodes = Vec::from_iter(sources.iter().filter(|source| source.0 == region));
        Some((gap, *ctx.random.choice(nodes)?))
    }

    /// Keeps the records that were not taken, since they may mend another region's.
    pub fn keep(&mut self, source: Origin, records: Vec<Record>) {
        self.copies.insert((records[0].header().stream, source), records);
    }

    /// A refusal of tombstones does not say where they end. So now and then a pull begins after this stamp instead, and
    /// keeps only what is whole.
    pub fn leap(&mut self, now: Time, stream: Stream, first: Index, source: Source) -> Option<Stamp> {
        let mut answers = self.answers.get(&(stream, first))?.iter();
        answers.find(|(from, (absence, _))| from.0 == source.0 && *absence == Absence::Tombstoned)?;
        let after = self.cutoffs.get(&(stream, source.0))?.iter().map(|row| row.1).max()?;
        self.leaps.retain(|_, due| now < *due);
        let key = (stream, first, source);
        (!self.leaps.contains_key(&key)).then(|| self.leaps.insert(key, now + TOMBSTONE_LEAP_INTERVAL))?;
        Some(after)
    }

    /// What to store for a record, from `first` on, that has another region's tombstones. Those that cannot be mended must
    /// stand only for entries whose loss is or was accepted, and that no other region is known to have.
    pub fn mend(
        &mut self,
        ctx: &mut NodeContext,
        source: Origin,
        record: &Record,
        first: Index,
    ) -> Option<Record> {
        let (stream, mut record) = (record.header().stream, record.clone());
        let known = self.cutoffs.entry((stream, source)).or_default();
        foreign_tombstones(&ctx.store, &record).for_each(|(_, it)| known.raise(it.shard, it.cutoff));
        let end =
            accepted_through(ctx, stream, first).filter(|_| RangeMap::knows_all_holders(ctx, stream))?;
        let (_, regions) =
            self.trimmed.iter().find(|((of, gap), _)| *of == stream && (gap.0..=gap.1).contains(&first))?;

        let copy_of = |region: Origin| {
            let copy = self.copies.get(&(stream, region))?;
            (copy[0].first_index() <= first && !copy.iter().any(Record::is_gap)).then_some(&copy[..])
        };
        let others = || regions.iter().copied().filter(|region| *region != source);
        others().filter_map(copy_of).for_each(|copy| record = record.mended_by(copy));
        let has_no_more = |region: Origin| {
            let reach = copy_of(region).and_then(<[_]>::last).map(Record::index);
            let cutoff = |shard| self.cutoffs.get(&(stream, region))?.get(shard);
            foreign_tombstones(&ctx.store, &record)
                .all(|(index, it)| reach >= Some(index) || cutoff(it.shard) >= Some(it.newest))
        };
        if !others().all(has_no_more) {
            return None;
        }
        let last = foreign_tombstones(&ctx.store, &record).map(|(index, _)| index).max();
        if let Some(last) = last.filter(|last| *last > end) {
            // A later loss in the bundle is repaired first, since this one is mended with those records.
            if ctx.store.accepted_losses(stream).any(|it| (end + 1..=last).contains(it.start())) {
                return None;
            }
            let own = self.copies.get(&(stream, ctx.setup.origin)).map_or(&[][..], Vec::as_slice);
            let own = if own.first().is_some_and(|it| it.first_index() == end + 1) { own } else { &[] };
            let next = own.last().map_or(end, Record::index) + 1;
            if next <= last {
                self.read_here(ctx, stream, next, last);
                return None;
            }
            record = record.mended_by(own);
            // Whoever would be given such a tombstone is given one of this region's already.
            let is_covered = |(index, it): (Index, Tombstone)| {
                let mut own = own.iter().flat_map(Record::tombstones);
                own.any(|(at, own)| own.shard == it.shard && at >= index && own.newest >= it.newest)
            };
            if foreign_tombstones(&ctx.store, &record).any(|it| it.0 > end && !is_covered(it)) {
                return None;
            }
        }
        prolong_search(ctx, stream);
        let shards = BTreeSet::from_iter(foreign_tombstones(&ctx.store, &record).map(|(_, it)| it.shard));
        if !shards.is_empty() {
            tracing::error!(
                lane = %stream.lane, origin = %stream.origin, first, last = record.index(), ?shards,
                "these shards' entries are lost here and trimmed elsewhere; repairing the rest"
            );
        }
        Some(record)
    }
}

/// The end of the accepted loss that has this record.
fn accepted_through(ctx: &NodeContext, stream: Stream, index: Index) -> Option<Index> {
    ctx.store.accepted_losses(stream).find(|it| it.contains(&index)).map(|it| *it.end())
}

fn prolong_search(ctx: &mut NodeContext, stream: Stream) {
    let until = ctx.now + ACCEPTED_SEEK_TIME;
    ctx.known.ranges.sought.entry(stream).and_modify(|it| it.seeks_accepted_until = until);
}
