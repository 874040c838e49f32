//! Answers a query from the cache, or plans a read of the disk.

use std::collections::VecDeque;
use std::ops::{Range, RangeInclusive};

use sennit_wire::{Index, LARGE_RECORD_BYTES, MAX_BUNDLED_RECORDS, Record, Seek, Selection, Shard, Stream};

use super::Store;
use crate::cache::Cache;
use crate::catalog::StreamLog;
use crate::extent_map::ExtentId;
use crate::job::read::{DiskRead, ReadSnapshot};
use crate::query::page_through;
use crate::span::{ReadFault, Span};
use crate::{Answer, Found, Lsn, Query, Ticket, Want, shard_masks};

const MAX_READS: usize = 1024;

/// These bound the time that one query takes from the protocol's thread. See [`scan_cost`].
const MAX_CACHED_RECORDS: usize = 512;
const MAX_SCAN_COST: usize = 16 << 10;

/// With more shards than this, few records could be passed over.
const MAX_FEW_SHARDS: usize = 16;

/// No chunk is smaller than this.
const MIN_CHUNK_BYTES: usize = 16;

/// Bundling records from memory takes a job, which a feed that is keeping up should not wait for.
const CACHED_RECORDS_TO_BUNDLE: usize = 48;

/// How many extents one read may cover or leap over.
const MAX_SPANS: usize = 64;

#[derive(Debug, Default)]
pub struct Reads {
    tickets: u64,
    /// Waiting here, or out as jobs.
    count: usize,
    ready: VecDeque<DiskRead>,
    /// Reads of records that are not on disk until this LSN.
    early: VecDeque<(Lsn, DiskRead)>,
    /// How many indexes have been rebuilt, or damaged bundles given up for their first copies.
    pub rebuilds: u64,
    /// How many holes have been punched in files, or are about to be.
    pub holes: u64,
    /// What all the answers from memory have cost.
    scan_cost: u64,
}

enum ReadPlan {
    Answer(Answer),
    Scanned { answer: Answer, cost: usize },
    Read { spans: Vec<Span>, after_gap: bool },
    Bundle(Vec<Record>),
}

impl Store {
    pub fn find(&mut self, query: Query) -> Found {
        self.keep_cached(query.stream);
        let ticket = self.new_ticket();
        self.begin(ticket, query).map_or(Found::Later(ticket), Found::Now)
    }

    /// Notes that the stream is being read, so that its newest records stay in memory.
    pub fn keep_cached(&mut self, stream: Stream) {
        if let Some(log) = self.catalog.streams.get_mut(&stream) {
            log.cache.read_ms = self.wall_ms;
        }
    }

    pub(super) fn new_ticket(&mut self) -> Ticket {
        self.reads.tickets += 1;
        Ticket(self.reads.tickets)
    }

    /// Like [`Self::find`], for a reader that is far behind. Picking its chunks out of hundreds of cached records
    /// would take the protocol's thread, so a job finds them by the disk's index, unless few records are left.
    pub fn find_for_replay(&mut self, query: Query) -> Found {
        let Some(plan) = self.plan_past_cache(&query) else { return self.find(query) };
        let ticket = self.new_ticket();
        self.start(ticket, query, plan).map_or(Found::Later(ticket), Found::Now)
    }

    fn plan_past_cache(&self, query: &Query) -> Option<ReadPlan> {
        let (log, seek) = (self.log(query.stream), &query.seek);
        let is_scattered = matches!(query.want, Want::Chunks(Selection::Only(_)));
        if !is_scattered || seek.is_reached_by(&log.trim.through) || self.reads.count >= MAX_READS {
            return None;
        }
        let first = log.cache.seek(seek).ok()?.next()?.first_index().max(seek.from);
        let last = log.tip.index().checked_sub(MAX_CACHED_RECORDS as u64 / 2)?;
        (first < last && log.extent_map.piece_at(first).is_some())
            .then(|| self.plan_read(log, query, first..=last, false))
    }

    /// The committed record at `index`, or the bundle that it falls in, if that is in memory.
    pub fn cached(&self, stream: Stream, index: Index) -> Option<&Record> {
        let mut records = self.log(stream).cache.seek(&Seek { from: index, ..Seek::default() }).ok()?;
        records.next().filter(|record| record.first_index() <= index)
    }

    /// Whether all that is here from the seek on is small enough for one read, and no larger than `max_bytes`.
    pub fn is_near_end(&self, stream: Stream, seek: &Seek, max_bytes: u64) -> bool {
        let history = &self.log(stream).extent_map;
        let first = history.seek(seek).map_or(Index::MAX, |piece| piece.first);
        let mut pieces = history.overlapping(first..=Index::MAX);
        pieces.by_ref().take(MAX_SPANS).map(|piece| piece.bytes).sum::<u64>() <= max_bytes
            && pieces.next().is_none()
    }

    /// Whether [`Self::find`] would make a job of this query.
    pub fn needs_disk(&self, query: &Query) -> bool {
        let is_cached = matches!(query.want, Want::Chunks(_))
            && self.log(query.stream).cache.slots_from(&query.seek).is_ok_and(|it| !it.is_empty());
        !is_cached && !matches!(self.plan(query), ReadPlan::Answer(_) | ReadPlan::Scanned { .. })
    }

    /// The work of all the answers from memory so far. Looking for one shard in one record counts as 1.
    pub fn scan_cost(&self) -> u64 {
        self.reads.scan_cost
    }

    pub(super) fn begin(&mut self, ticket: Ticket, query: Query) -> Option<Answer> {
        let plan = self.plan(&query);
        self.start(ticket, query, plan)
    }

    fn start(&mut self, ticket: Ticket, query: Query, plan: ReadPlan) -> Option<Answer> {
        let is_busy = self.reads.count >= MAX_READS;
        let (spans, after_gap, cached) = match plan {
            ReadPlan::Answer(answer) => return Some(self.complete(&query, answer)),
            ReadPlan::Scanned { answer, cost } => {
                self.reads.scan_cost += cost as u64;
                return Some(self.complete(&query, answer));
            }
            ReadPlan::Read { .. } if is_busy => return Some(Answer::Missing),
            ReadPlan::Bundle(records) if is_busy => {
                return Some(self.complete(&query, Answer::Records(records)));
            }
            ReadPlan::Read { spans, after_gap } => (spans, after_gap, Vec::new()),
            ReadPlan::Bundle(records) => {
                reached!("a backlog was bundled from memory");
                (Vec::new(), false, records)
            }
        };
        let on_disk = spans.iter().all(|span| span.ends_before(self.writer.durable_place));
        let snapshot = self.snapshot(&query);
        let last_piece = spans.last().and_then(|span| self.log(query.stream).extent_map.piece_at(span.last));
        let may_end_early = last_piece.is_some_and(|piece| query.ends_at(piece.bound.closed));
        let read = DiskRead { ticket, query, spans, cached, after_gap, may_end_early, snapshot };
        self.reads.count += 1;
        if on_disk {
            self.reads.ready.push_back(read);
        } else {
            self.reads.early.push_back((self.writer.written, read));
        }
        None
    }

    pub(super) fn snapshot(&self, query: &Query) -> ReadSnapshot {
        let StreamLog { trim, tip, .. } = self.log(query.stream);
        let trimmed = if query.seek.is_reached_by(&trim.through) { trim.index() } else { 0 };
        let short_tip = (!query.seek.is_reached_by(&tip.stream_state)).then(|| tip.index());
        ReadSnapshot { rebuilds: self.reads.rebuilds, holes: self.reads.holes, trimmed, short_tip }
    }

    fn plan(&self, query: &Query) -> ReadPlan {
        let log = self.log(query.stream);
        if self.is_trimmed(log, query) {
            return ReadPlan::Answer(Answer::Trimmed);
        }
        if let Some(plan) = plan_for_admissions(query, log) {
            return plan;
        }
        let seek = Seek { from: query.seek.from.max(log.trim.index() + 1), ..query.seek };
        let tip = log.tip.index();
        match (&query.want, seek.is_reached_by(&log.tip.stream_state), &log.tip.open_reservations) {
            (Want::Records { .. } | Want::Bundles, reached, _) if !reached || query.until() < seek.from => {
                ReadPlan::Answer(Answer::Records(Vec::new()))
            }
            (Want::Chunks(selection), false, Some(holds)) => {
                ReadPlan::Answer(Answer::Page(page_through(&log.tip.stream_state, holds, selection)))
            }
            // The job finds nothing that reaches the seek, and so reads the tip's header.
            (Want::Chunks(_), false, None) => self.plan_read(log, query, tip..=tip, false),
            _ => match log.cache.slots_from(&seek) {
                Ok(slots) => plan_for_few_shards(query, &log.cache, slots.clone())
                    .unwrap_or_else(|| plan_from_cache(query, log.cache.in_slots(slots))),
                Err(uncached) => {
                    if let Some(plan) = self.plan_salvage(log, &query.want, seek.from) {
                        return plan;
                    }
                    let Some(piece) = log.extent_map.seek(&seek) else {
                        return ReadPlan::Answer(Answer::Missing);
                    };
                    let after_gap =
                        seek.from < piece.first && log.extent_map.piece_at(piece.first - 1).is_none();
                    self.plan_read(log, query, piece.first.max(seek.from)..=uncached.min(tip), after_gap)
                }
            },
        }
    }

    pub(super) fn is_trimmed(&self, log: &StreamLog, query: &Query) -> bool {
        query.seek.is_reached_by(&log.trim.through)
            && match &query.want {
                Want::Records { .. } | Want::Bundles => true,
                Want::Chunks(_) if query.stream.lane == self.identity.layout.epoch_lane() => false,
                Want::Chunks(selection) => log.trim.dropped_above(selection, query.seek.after),
            }
    }

    /// Each chunk has its own checksum, so a damaged record can still serve readers of its other shards.
    fn plan_salvage(&self, log: &StreamLog, want: &Want, from: Index) -> Option<ReadPlan> {
        let piece = log.damaged.iter().find(|piece| (piece.first..=piece.last).contains(&from))?;
        let is_usable = matches!(want, Want::Chunks(Selection::Only(_)))
            && log.extent_map.piece_at(from).is_none()
            && piece.last <= log.tip.index()
            && self.catalog.segments.contains_key(&piece.extent.segment);
        is_usable.then(|| ReadPlan::Read {
            spans: vec![self.catalog.span(piece, &(from..=piece.last))],
            after_gap: false,
        })
    }

    /// Plans to read these records, up to the next gap or the extent that closes the query's last epoch.
    fn plan_read(
        &self,
        log: &StreamLog,
        query: &Query,
        range: RangeInclusive<Index>,
        after_gap: bool,
    ) -> ReadPlan {
        assert!(*range.end() <= log.tip.index(), "Q2: a read of {:?} goes beyond its tip", query.stream);
        let mut spans: Vec<Span> = Vec::new();
        for piece in log.extent_map.overlapping(range.clone()).take(MAX_SPANS) {
            let next = self.catalog.span(piece, &range);
            let adjoins = |span: &Span| {
                (span.segment.is_pack == next.segment.is_pack || matches!(query.want, Want::Chunks(_)))
                    && span.last + 1 == next.first
                    && !span.straddles(next.first)
                    && !next.straddles(next.first)
            };
            if !spans.last().is_none_or(adjoins) {
                break;
            }
            spans.push(next);
            if query.ends_at(piece.bound.closed) {
                break;
            }
        }
        if spans.is_empty() { ReadPlan::Answer(Answer::Missing) } else { ReadPlan::Read { spans, after_gap } }
    }

    /// Adds to a page what only the store knows.
    pub(super) fn complete(&self, query: &Query, mut answer: Answer) -> Answer {
        if let Answer::Page(page) = &mut answer {
            let log = self.log(query.stream);
            page.at_end =
                page.through.position.index >= log.tip.index() || query.ends_at(page.through.closed);
            if query.seek.is_reached_by(&log.trim.through) {
                page.trimmed_deps = Some(log.trim.through.deps);
            }
        } else if let Answer::Records(records) = &mut answer {
            self.blank_erased(records);
        }
        answer
    }

    pub(super) fn poll_read(&mut self) -> Option<DiskRead> {
        if self.reads.early.front().is_some_and(|(lsn, _)| *lsn <= self.writer.durable) {
            return self.reads.early.pop_front().map(|(_, read)| read);
        }
        self.reads.ready.pop_front()
    }

    pub(super) fn handle_read(
        &mut self,
        ticket: Ticket,
        query: Query,
        snapshot: ReadSnapshot,
        result: Result<Answer, ReadFault>,
    ) -> Option<Answer> {
        self.reads.count -= 1;
        let holes = if result.is_ok() { self.reads.holes } else { snapshot.holes };
        match result {
            // What a read found says nothing if its records were trimmed, moved or overtaken while it was out.
            _ if ReadSnapshot { holes, ..snapshot } != self.snapshot(&query) => self.begin(ticket, query),
            Ok(answer) => Some(self.complete(&query, answer)),
            // A reader that seeks by clock would only ask the same again.
            Err(ReadFault::Short(last)) => {
                reached!("a read fell short of its seek, and went on");
                self.begin(ticket, Query { seek: Seek { from: last + 1, ..query.seek }, ..query })
            }
            // A bundle or a pack took the records' place, and their segment went.
            Err(
                ReadFault::Record(.., extent) | ReadFault::Records(.., extent) | ReadFault::Table(extent),
            ) if !self.catalog.segments.contains_key(&extent.segment) => self.begin(ticket, query),
            Err(fault) => {
                self.handle_fault(fault);
                if self.reads.rebuilds == snapshot.rebuilds {
                    Some(Answer::Missing)
                } else {
                    self.begin(ticket, query)
                }
            }
        }
    }

    /// Turns a damaged record into a gap, or has a damaged index rebuilt.
    pub(super) fn handle_fault(&mut self, fault: ReadFault) {
        match fault {
            ReadFault::Record(stream, index, extent) => {
                if let Some(piece) =
                    self.log(stream).extent_map.piece_at(index).filter(|it| it.extent == extent)
                {
                    let is_bundle = self.catalog.segments[&extent.segment].extents[extent.number].is_bundle;
                    let lost = if is_bundle { piece.first..=piece.last } else { index..=index };
                    self.lose(stream, lost, extent);
                }
            }
            ReadFault::Records(stream, (first, last), extent) => self.lose(stream, first..=last, extent),
            ReadFault::Table(extent) => {
                if let Some(segment) = self.catalog.segments.get_mut(&extent.segment) {
                    self.totals.damage_found += u64::from(!segment.index_is_damaged);
                    segment.index_is_damaged = true;
                    self.background.due = true;
                }
            }
            ReadFault::Passing | ReadFault::Short(_) => {}
        }
    }

    /// Makes a gap of those of the records that are read from this extent, unless their first copies are still here.
    fn lose(&mut self, stream: Stream, records: RangeInclusive<Index>, extent: ExtentId) {
        let lost = self.log(stream).extent_map.within(records).filter(|piece| piece.extent == extent);
        for piece in lost.collect::<Vec<_>>() {
            let (first, last) = (piece.first, piece.last);
            self.catalog.invalidate_live_bytes(stream, first..=last);
            let log = self.catalog.stream(stream);
            log.damaged = log.unrepaired().cloned().chain([piece.clone()]).collect();
            log.extent_map.carve(first..=last);
            self.reads.rebuilds += u64::from(self.catalog.unbundle(stream, first..=last));
            let segment = &self.catalog.segments[&extent.segment];
            let is_gap = self.log(stream).extent_map.gaps(first..=last).next().is_some();
            if segment.id.is_pack || (segment.extents[extent.number].is_bundle && is_gap) {
                self.retries.unmended.push((stream, piece));
                self.background.due = true;
            }
            self.totals.damage_found += 1;
            // A failing disk can have millions.
            if self.totals.damage_found.is_power_of_two() {
                let (lane, origin, so_far) = (stream.lane, stream.origin, self.totals.damage_found);
                reached!("a read found a damaged record");
                tracing::warn!(%lane, %origin, index = first, last, so_far, "a record is damaged, and will be fetched again");
            }
        }
    }
}

/// Passes over the records that have nothing for the query, if there may be many.
fn plan_for_few_shards(query: &Query, cache: &Cache, slots: Range<usize>) -> Option<ReadPlan> {
    let Want::Chunks(Selection::Only(shards)) = &query.want else { return None };
    let first = cache.in_slots(slots.clone()).next()?.first_index();
    if shards.len() > MAX_FEW_SHARDS
        || slots.len() < shard_masks::RECORDS
        || query.max_bytes == 0
        || first < query.seek.from
    {
        return None;
    }
    let affordable = slots.start..slots.end.min(slots.start + MAX_CACHED_RECORDS);
    let slots = cache.slots_through(affordable, |closed| query.ends_at(closed));
    // A read that has waited passes over more records. If each cost it a lookup, it would grow dearer while it waited.
    let (blocks, records) = (slots.len().div_ceil(shard_masks::RECORDS), cache.holding(slots, shards));
    let cost = (blocks + records.len()) * shards.len().max(1);
    Some(ReadPlan::Scanned { answer: query.answer_from(records.into_iter()), cost })
}

fn plan_for_admissions(query: &Query, log: &StreamLog) -> Option<ReadPlan> {
    let is_for_admissions = matches!(&query.want, Want::Chunks(it) if it.listed() == [Shard::ADMISSIONS]);
    if !is_for_admissions || query.seek.is_reached_by(&log.trim.through) {
        return None;
    }
    let (page, records) = log.cache.admissions.page(query)?;
    Some(ReadPlan::Scanned { answer: Answer::Page(page), cost: records })
}

fn plan_from_cache<'a>(query: &Query, records: impl Iterator<Item = &'a Record>) -> ReadPlan {
    let is_small = |record: &&Record| record.plain_bytes() < LARGE_RECORD_BYTES;
    let most = if query.want == Want::Bundles { MAX_BUNDLED_RECORDS } else { MAX_CACHED_RECORDS };
    let mut cost = 0;
    let affordable = records.take(most).take_while(|record| {
        let is_affordable = cost < MAX_SCAN_COST;
        cost += if is_affordable { scan_cost(query, record) } else { 0 };
        is_affordable
    });
    match (query.answer_from(affordable), &query.want) {
        (Answer::Records(records), Want::Bundles)
            if records.iter().filter(is_small).count() >= CACHED_RECORDS_TO_BUNDLE =>
        {
            ReadPlan::Bundle(records)
        }
        (answer, _) => ReadPlan::Scanned { answer, cost },
    }
}

/// At most how many lookups it takes to find a query's chunks in a record. A bundle that it begins in is first rebuilt.
fn scan_cost(query: &Query, record: &Record) -> usize {
    match &query.want {
        Want::Chunks(_) if record.first_index() < query.seek.from => {
            1 + record.bytes().len() / MIN_CHUNK_BYTES
        }
        Want::Chunks(Selection::Only(shards)) => shards.len().min(record.outline().len()).max(1),
        _ => 1,
    }
}
