//! O6: what the other regions say of the records that this one [seeks](crate::context::RangeMap::sought) for its bucket.
//!
//! A pull stops at the first record that its source lacks, so what follows that is asked for as a gap of its own.
//! Once every node of every other living region has said that it has no whole copy, an operator may accept the loss (O14).
//! Only then is a copy with tombstones taken (T5), since it hides the lost object for good.

use std::collections::{BTreeMap, BTreeSet};

use sennit_storage::RangeSet;
use sennit_wire::{Index, Lane, Origin, Record, ShardStamps, Stamp, Stream, Time};

use super::backfill::Gap;
use super::receiver::{MirrorReceiver, Source, SourceFault};
use super::tombstones::foreign_tombstones;
use crate::context::{NodeContext, RangeMap};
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
}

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
        let Some(sought) = ctx.ranges.sought.get_mut(&stream).filter(|_| receiver.source.0 != ctx.origin)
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
        match answer.filter(|(_, records)| records.contains(&next)) {
            Some((absence, records)) => answers.insert(receiver.source, (absence, *records.end())),
            None => answers.remove(&receiver.source),
        };
    }

    /// Publishes the lane's verdicts, and adds to `gaps` what follows the records that some source lacks. The gaps that
    /// a source has refused go last.
    pub fn judge(&mut self, ctx: &mut NodeContext, lane: Lane, sources: &[Source], gaps: &mut Vec<Gap>) {
        let living = Vec::from_iter(ctx.remote_origins().filter(|origin| !ctx.map.retired.contains(origin)));
        let sources = Vec::from_iter(sources.iter().filter(|source| living.contains(&source.0)));
        let (mut earlier, mut nowhere) = (std::mem::take(&mut self.answers), BTreeMap::<_, RangeSet>::new());
        self.trimmed.clear();
        self.trimmed_since.retain(|stream, _| ctx.ranges.sought.contains_key(stream));
        let mut place = 0;
        while let Some(&(stream, (first, gap_last))) = gaps.get(place) {
            place += 1;
            let answers = earlier.remove(&(stream, first)).filter(|_| ctx.ranges.is_sought(stream, first));
            let Some(answers) = answers else { continue };
            let last = answers.values().map(|(_, last)| *last).fold(gap_last, Index::min);
            gaps.extend((last < gap_last).then_some((stream, (last + 1, gap_last))));
            let regions = |wanted: fn(Absence) -> bool| {
                BTreeSet::from_iter(answers.iter().filter(|(_, it)| wanted(it.0)).map(|(source, _)| source.0))
            };
            let (certain, trimming) =
                (regions(|it| it != Absence::Elsewhere), regions(|it| it == Absence::Tombstoned));
            let is_settled = sources.iter().all(|source| answers.contains_key(source))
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
            }
            self.answers.insert((stream, first), answers);
        }
        let is_refused = |(stream, (first, _)): &Gap| {
            let answers = self.answers.get(&(*stream, *first));
            answers.is_some_and(|it| it.values().any(|(absence, _)| *absence != Absence::Elsewhere))
        };
        gaps.sort_by_key(is_refused);
        for (stream, sought) in ctx.ranges.sought.iter_mut().filter(|(stream, _)| stream.lane == lane) {
            sought.nowhere = nowhere.remove(stream).unwrap_or_default();
        }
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

    /// Whether to take a record, from `first` on, that has another region's tombstones. They must stand only for entries
    /// whose loss is accepted, and no other region may be known to have more of the record.
    pub fn takes(&mut self, ctx: &mut NodeContext, source: Origin, record: &Record, first: Index) -> bool {
        let stream = record.header().stream;
        let (places, tombstones): (Vec<_>, Vec<_>) = foreign_tombstones(&ctx.store, record).unzip();
        let known = self.cutoffs.entry((stream, source)).or_default();
        tombstones.iter().for_each(|it| known.raise(it.shard, it.cutoff));
        let cutoff = |region: Origin, shard| self.cutoffs.get(&(stream, region))?.get(shard);
        let has_no_more =
            |region: &Origin| tombstones.iter().all(|it| cutoff(*region, it.shard) >= Some(it.newest));
        // Every region has shown its cutoffs for a gap's first record. If each lacks something else, any will do.
        let lacks_other = |region: &Origin| {
            let mut cutoffs = self.cutoffs.get(&(stream, *region)).into_iter().flat_map(|it| it.iter());
            cutoffs.any(|(shard, stamp)| cutoff(source, shard) < Some(stamp))
        };
        let is_best = self.trimmed.iter().any(|((of, gap), regions)| {
            *of == stream
                && (gap.0..=gap.1).contains(&first)
                && regions.iter().all(|it| has_no_more(it) || (first == gap.0 && lacks_other(it)))
        });
        let is_accepted = accepted_through(ctx, stream, first) >= places.into_iter().max();
        let is_taken = is_best && is_accepted && RangeMap::knows_all_holders(ctx, stream);
        if is_taken {
            prolong_search(ctx, stream);
            let shards = BTreeSet::from_iter(tombstones.iter().map(|it| it.shard));
            tracing::error!(
                lane = %stream.lane, origin = %stream.origin, first, last = record.index(), ?shards,
                "these shards' entries are lost here and trimmed elsewhere; repairing the rest"
            );
        }
        is_taken
    }
}

/// The end of the accepted loss that has this record.
fn accepted_through(ctx: &NodeContext, stream: Stream, index: Index) -> Option<Index> {
    ctx.store.accepted_losses(stream).find(|it| it.contains(&index)).map(|it| *it.end())
}

fn prolong_search(ctx: &mut NodeContext, stream: Stream) {
    let until = ctx.now + ACCEPTED_SEEK_TIME;
    ctx.ranges.sought.entry(stream).and_modify(|it| it.seeks_accepted_until = until);
}
