//! The store's part in object storage. It never moves an archive itself: a lane commits each object in its log.
//!
//! ```text
//!  trimmed │ only in the bucket │ in the bucket, and cached here │ only on disks
//!        trim                                                archive's end       tip
//! ```

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use sennit_wire::{BucketReport, Index, Record, RegionUuid, Seek, Selection, Shard, Stamp, Stream};

use super::{HeldRange, Store};
use crate::archive::job::{Product, Task};
use crate::archive::{
    Archive, ArchiveReader, BucketDone, BucketJob, Object, ObjectCache, Publication, RegionFolder, Upload,
};
use crate::catalog::Segment;
use crate::job::read::ReadSnapshot;
use crate::{Answer, Found, Options, Query, Ticket, TrimLimit};

/// With this many jobs out, as when the bucket hangs, no more are begun for readers or for retention.
const MAX_JOBS: usize = 256;

/// An error is reported until the bucket has gone without one for this long.
const RECENT_ERROR_MS: u64 = 10_000;

#[derive(Debug)]
pub struct ArchiveStore {
    folder: RegionFolder,
    streams: BTreeMap<Stream, Archived>,
    cache: Arc<ObjectCache>,
    /// Reads of the disk that go on to the bucket if they find nothing.
    fallbacks: BTreeMap<Ticket, Query>,
    ready: VecDeque<BucketJob>,
    running: BTreeMap<Ticket, Purpose>,
    totals: BucketReport,
    error_ms: u64,
}

#[derive(Debug, Default)]
struct Archived {
    archive: Arc<Archive>,
    /// Some of the objects, for retention to measure by, and the trim and the archive's end when they were chosen.
    samples: Vec<Object>,
    sampled: (Index, Index),
}

#[derive(Debug, PartialEq, Eq)]
enum Purpose {
    Read(Box<Query>, ReadSnapshot),
    TrimScan(Stream),
    Sample(Stream, (Index, Index)),
    /// With the stream's trim when it began.
    Probe(Stream, Index),
    /// The store's caller began it.
    Archiving,
}

/// The end of a job that the store's caller is waiting for.
#[derive(Debug)]
pub enum BucketOutcome {
    /// Of [`Store::or_from_bucket`].
    Answer(Answer),
    /// Of [`Store::upload`].
    Uploaded(Box<Upload>),
    /// Of [`Store::check_upload`] or [`Store::publish`].
    Succeeded,
    /// Of any of those three.
    Failed,
}

impl ArchiveStore {
    pub fn new(options: &Options) -> Self {
        Self {
            folder: RegionFolder::default(),
            streams: BTreeMap::new(),
            cache: Arc::new(ObjectCache::new(options.cache_bytes / 2)),
            fallbacks: BTreeMap::new(),
            ready: VecDeque::new(),
            running: BTreeMap::new(),
            totals: BucketReport::default(),
            error_ms: 0,
        }
    }
}

impl Store {
    /// Says what the stream's lane has committed to having in the bucket. A store forgets that when it is closed.
    pub fn set_archive(&mut self, region_uuid: RegionUuid, stream: Stream, archive: &Archive) {
        self.archives.folder = self.folder(region_uuid);
        let known = self.archives.streams.entry(stream).or_default();
        if archive.index() < known.archive.index() {
            *known = Archived::default();
        }
        known.archive = Arc::new(archive.clone());
    }

    /// Where the archives are, once any has been set.
    pub fn region_folder(&self) -> RegionFolder {
        self.archives.folder
    }

    fn folder(&self, region_uuid: RegionUuid) -> RegionFolder {
        RegionFolder { region: self.identity.origin, region_uuid }
    }

    pub fn archive(&self, stream: Stream) -> Option<&Archive> {
        self.archives.streams.get(&stream).map(|known| &*known.archive)
    }

    /// The last record in the bucket, or zero. All before it are there too, or are trimmed.
    pub fn archived(&self, stream: Stream) -> Index {
        self.archive(stream).map_or(0, Archive::index)
    }

    /// Whether the seek begins in the bucket.
    pub fn is_archived(&self, stream: Stream, seek: &Seek) -> bool {
        self.archive(stream)
            .is_some_and(|it| seek.is_reached_by(&it.end()) && it.index() > self.trim(stream).index())
    }

    /// The first record that a reader needs to look at, if it has nothing in the bucket and has lost nothing to a trim.
    pub fn skip_archive(&self, stream: Stream, selection: &Selection, after: Stamp) -> Option<Index> {
        let is_of_no_use = |archive: &&Archive| {
            !selection.contains(Shard::ADMISSIONS)
                && !archive.has_entries_for(selection, after)
                && !self.trim(stream).dropped_above(selection, after)
        };
        self.archive(stream).filter(is_of_no_use).map(|archive| archive.index() + 1)
    }

    fn archive_reader(&self, stream: Stream) -> ArchiveReader {
        let (folder, cache) = (self.archives.folder, self.archives.cache.clone());
        ArchiveReader {
            folder,
            stream,
            archive: self.archives.streams.get(&stream).map(|it| it.archive.clone()).unwrap_or_default(),
            cache,
        }
    }

    fn submit(&mut self, ticket: Ticket, purpose: Purpose, task: Task) -> Ticket {
        self.archives.running.insert(ticket, purpose);
        self.archives.ready.push_back(BucketJob(ticket, Box::new(task)));
        ticket
    }

    fn may_submit(&self) -> bool {
        self.options.has_bucket && self.archives.running.len() < MAX_JOBS
    }

    /// Lets a query that was given to [`Self::find`] go on to the bucket, if its records prove not to be here.
    pub fn or_from_bucket(&mut self, found: Found, query: Query) -> Found {
        match found {
            Found::Now(Answer::Missing) => {
                let ticket = self.new_ticket();
                self.read_bucket(ticket, query).map_or(Found::Later(ticket), Found::Now)
            }
            Found::Later(ticket) => {
                self.archives.fallbacks.insert(ticket, query);
                found
            }
            Found::Now(_) => found,
        }
    }

    /// The answer of a read from the disk, unless the read goes on to the bucket.
    pub(super) fn fall_back(&mut self, ticket: Ticket, answer: Answer) -> Option<Answer> {
        match self.archives.fallbacks.remove(&ticket) {
            Some(query) if answer == Answer::Missing => self.read_bucket(ticket, query),
            _ => Some(answer),
        }
    }

    fn read_bucket(&mut self, ticket: Ticket, query: Query) -> Option<Answer> {
        let stream = query.stream;
        if !self.is_archived(stream, &query.seek) || !self.may_submit() {
            return Some(Answer::Missing);
        }
        reached!("a read went to the bucket");
        let seek = Seek { from: query.seek.from.max(self.trim(stream).index() + 1), ..query.seek };
        let task = Task::Read(self.archive_reader(stream), Query { seek, ..query.clone() });
        let snapshot = self.snapshot(&query);
        self.submit(ticket, Purpose::Read(Box::new(query), snapshot), task);
        None
    }

    /// Uploads consecutive records, of which `first` is the first that the archive lacks. `id` must be random.
    pub fn upload(
        &mut self,
        region_uuid: RegionUuid,
        archive: Archive,
        id: u64,
        first: Index,
        records: Vec<Record>,
    ) -> Ticket {
        let (ticket, folder) = (self.new_ticket(), self.folder(region_uuid));
        self.submit(ticket, Purpose::Archiving, Task::Upload { folder, archive, id, first, records })
    }

    /// Finds out whether this node can read an object that another has uploaded.
    pub fn check_upload(&mut self, region_uuid: RegionUuid, stream: Stream, object: Object) -> Ticket {
        let (ticket, reader) = (
            self.new_ticket(),
            ArchiveReader { folder: self.folder(region_uuid), ..self.archive_reader(stream) },
        );
        self.submit(ticket, Purpose::Archiving, Task::Check(reader, object))
    }

    /// Writes a lane's manifest, and then deletes the objects that are trimmed.
    pub fn publish(&mut self, region_uuid: RegionUuid, publication: Publication) -> Ticket {
        let (ticket, folder) = (self.new_ticket(), self.folder(region_uuid));
        self.submit(ticket, Purpose::Archiving, Task::Publish(folder, publication))
    }

    /// Looks for the stream's oldest object, and reports an error if it is gone. Uploads alone would not notice a bucket
    /// that was emptied or swapped, or that expires old objects.
    pub fn probe_archive(&mut self, stream: Stream) {
        let trimmed = self.trim(stream).index();
        if trimmed < self.archived(stream)
            && self.may_submit()
            && !self.archives.running.values().any(|it| matches!(it, Purpose::Probe(of, _) if *of == stream))
        {
            let (ticket, task) = (self.new_ticket(), Task::Probe(self.archive_reader(stream), trimmed));
            self.submit(ticket, Purpose::Probe(stream, trimmed), task);
        }
    }

    /// Trim scans the bucket, if the records that follow the trim are there and not here.
    pub(super) fn trim_scan_archive(&mut self, stream: Stream, limit: TrimLimit) {
        let next = self.trim(stream).index() + 1;
        if next <= self.archived(stream)
            && !self.holds(stream, next..=next)
            && self.may_submit()
            && !self.archives.running.values().any(|purpose| *purpose == Purpose::TrimScan(stream))
        {
            let (ticket, trim) = (self.new_ticket(), self.trim(stream).clone());
            self.submit(
                ticket,
                Purpose::TrimScan(stream),
                Task::TrimScan(self.archive_reader(stream), trim, limit),
            );
        }
    }

    /// Brings up to date what [`Self::sample_sizes`] knows of the records that are only in the bucket.
    pub fn measure_archive(&mut self, stream: Stream) {
        let present = (self.trim(stream).index(), self.archived(stream));
        let is_under_way = |purpose: &Purpose| matches!(purpose, Purpose::Sample(of, _) if *of == stream);
        if self.lacks_archived(stream)
            && self.archives.streams[&stream].sampled != present
            && self.may_submit()
            && !self.archives.running.values().any(is_under_way)
        {
            let (ticket, task) = (self.new_ticket(), Task::Sample(self.archive_reader(stream), present.0));
            self.submit(ticket, Purpose::Sample(stream, present), task);
        }
    }

    fn lacks_archived(&self, stream: Stream) -> bool {
        self.gaps(stream).next().is_some_and(|gap| *gap.start() <= self.archived(stream))
    }

    /// All that is in the bucket and not trimmed, in parts that grow with their distance from the trim. There are none
    /// if this disk has all of that too, and so knows better.
    pub(super) fn archived_parts(&self, stream: Stream) -> Vec<HeldRange> {
        let Some(known) = self.archives.streams.get(&stream).filter(|_| self.lacks_archived(stream)) else {
            return Vec::new();
        };
        let mut objects: Vec<_> = known.samples.iter().chain(known.archive.roots()).collect();
        objects.retain(|object| object.last() > self.trim(stream).index());
        objects.sort_by_key(|object| object.last());
        objects.dedup();
        // Nobody asks for the size of the first part, but only for what follows it.
        let mut before = (self.trim(stream).index(), objects.first().map_or(0, |it| it.total_bytes()));
        let part = |object: &Object| {
            let (last, total_bytes) = std::mem::replace(&mut before, (object.last(), object.total_bytes()));
            let bytes = object.total_bytes().saturating_sub(total_bytes);
            HeldRange { first: last + 1, last: object.last(), bytes, end: object.end }
        };
        objects.into_iter().map(part).collect()
    }

    /// About how much is here and not in the bucket. The disk can be rid of the rest, whoever has yet to copy it.
    pub(super) fn unarchived_bytes(&self) -> u64 {
        let waiting = |stream: &Stream| {
            let first = self.archived(*stream) + 1;
            self.held_ranges(*stream).map(move |range| range.bytes_within(first..=range.last))
        };
        self.catalog.streams.keys().flat_map(waiting).sum()
    }

    /// Whether the log has so little room left that compaction should not wait for its records to age.
    pub(super) fn is_cache_crowded(&self) -> bool {
        self.options.has_bucket && self.used_bytes() > self.cache_limit_bytes() / 2 * 3
    }

    /// A disk is kept half empty. That half takes the appends while space is being freed.
    pub fn cache_limit_bytes(&self) -> u64 {
        (self.room_bytes() / 2).min(self.options.local_bytes.unwrap_or(u64::MAX))
    }

    /// Releases records that are in the bucket, the oldest segments first, until the rest will fit in `kept_bytes`.
    /// `limits` has the highest clock that may go of each stream. Returns whether any did.
    pub fn evict_archived(&mut self, kept_bytes: u64, limits: &BTreeMap<Stream, Stamp>) -> bool {
        self.catalog.count_live_bytes();
        // Compaction leaves a segment as it is unless that frees a fifth of it.
        let size = |it: &Segment| (it.packed_bytes() / 4 * 5).min(it.disk_bytes());
        let mut bytes = self.writer.segment_bytes() + self.catalog.segments.values().map(size).sum::<u64>();

        // Each stream's first piece that could go. The work is in proportion to what does, and not to what stays.
        let next = |stream: Stream, from: Index, end: Index| {
            let piece =
                self.log(stream).extent_map.overlapping(from..=end).next().filter(|it| it.last <= end)?;
            let segment = &self.catalog.segments[&piece.extent.segment];
            let freed =
                u128::from(size(segment)) * u128::from(piece.bytes) / u128::from(segment.live_bytes?.max(1));
            Some((segment.rolled_ms(), stream, (piece.last, end), freed as u64))
        };
        let first = |(stream, limit): (&Stream, &Stamp)| {
            next(*stream, self.trim(*stream).index() + 1, self.evictable(*stream, *limit))
        };
        let (mut oldest, mut evicted) =
            (BTreeSet::from_iter(limits.iter().filter_map(first)), BTreeMap::new());
        while bytes > kept_bytes
            && let Some((_, stream, (last, end), freed)) = oldest.pop_first()
        {
            evicted.insert(stream, last);
            bytes = bytes.saturating_sub(freed);
            oldest.extend(next(stream, last + 1, end));
        }
        for (stream, last) in &evicted {
            reached!("records that are in the bucket were evicted");
            assert!(*last <= self.archived(*stream), "O2: only what the bucket has is evicted");
            self.release(*stream, 0..=*last);
        }
        !evicted.is_empty()
    }

    /// The last record that may be evicted. The newest extent within the limit stays: it shows a seek for what follows
    /// that nothing lies in the gap, so tails and admissions never wait for the bucket.
    fn evictable(&self, stream: Stream, limit: Stamp) -> Index {
        let log = self.log(stream);
        let beyond = log.extent_map.seek(&Seek { after: limit, ..Seek::default() });
        let last = beyond.map_or(log.tip.index(), |piece| piece.first - 1);
        log.extent_map.piece_at(last).map_or(last, |piece| piece.first - 1).min(self.archived(stream))
    }

    pub fn poll_bucket_job(&mut self) -> Option<BucketJob> {
        self.archives.ready.pop_front()
    }

    pub fn handle_bucket_done(&mut self, done: BucketDone) -> Option<(Ticket, BucketOutcome)> {
        let BucketDone { ticket, result, uploaded_bytes, downloaded_bytes } = done;
        let purpose = self.archives.running.remove(&ticket).expect("each job is handed back once");
        self.archives.totals.uploaded_bytes += uploaded_bytes;
        self.archives.totals.downloaded_bytes += downloaded_bytes;
        let outcome = match (purpose, result.map(|product| *product)) {
            // Its records were trimmed while it was out, and their object may be gone.
            (Purpose::Read(query, snapshot), _) if snapshot != self.snapshot(&query) => {
                self.archives.fallbacks.insert(ticket, Query::clone(&query));
                let answer = self.begin(ticket, *query)?;
                BucketOutcome::Answer(self.fall_back(ticket, answer)?)
            }
            (Purpose::Read(query, _), Ok(Product::Answer(answer))) => {
                BucketOutcome::Answer(self.complete(&query, answer))
            }
            (Purpose::TrimScan(stream), Ok(Product::Trim(trim))) => {
                self.handle_trim_scanned(stream, trim);
                return None;
            }
            (Purpose::Sample(stream, sampled), Ok(Product::Samples(samples))) => {
                let known =
                    self.archives.streams.get_mut(&stream).filter(|it| it.archive.index() >= sampled.1)?;
                (known.samples, known.sampled) = (samples, sampled);
                return None;
            }
            (Purpose::Probe(stream, trimmed), result)
                if result.is_ok() || trimmed != self.trim(stream).index() =>
            {
                return None;
            }
            (_, Ok(Product::Upload(upload))) => BucketOutcome::Uploaded(Box::new(upload)),
            (_, Ok(_)) => BucketOutcome::Succeeded,
            (purpose, Err(error)) => {
                self.record_bucket_error(&error);
                match purpose {
                    Purpose::Read(..) => BucketOutcome::Answer(Answer::Missing),
                    Purpose::TrimScan(_) | Purpose::Sample(..) | Purpose::Probe(..) => return None,
                    Purpose::Archiving => BucketOutcome::Failed,
                }
            }
        };
        Some((ticket, outcome))
    }

    fn record_bucket_error(&mut self, error: &std::io::Error) {
        reached!("the bucket failed");
        if !self.has_recent_bucket_error() {
            tracing::warn!(%error, "the bucket is failing");
        }
        let ArchiveStore { totals, error_ms, .. } = &mut self.archives;
        (totals.errors, totals.error, *error_ms) = (totals.errors + 1, Some(error.to_string()), self.wall_ms);
    }

    pub fn has_recent_bucket_error(&self) -> bool {
        self.archives.totals.errors > 0 && self.wall_ms.abs_diff(self.archives.error_ms) < RECENT_ERROR_MS
    }

    /// Everything but the lag, which only the lanes' heads know.
    pub fn bucket_report(&self) -> BucketReport {
        let ArchiveStore { totals, streams, .. } = &self.archives;
        let error = match self.options.has_bucket {
            true => totals.error.clone().filter(|_| self.has_recent_bucket_error()),
            false => (streams.keys().any(|stream| self.is_archived(*stream, &Seek::default())))
                .then(|| "its region keeps history in a bucket, and `storage.bucket` is not set".into()),
        };
        BucketReport { is_set: self.options.has_bucket, error, ..totals.clone() }
    }
}
