//! The store: what a node holds of each stream, and what has yet to be written.
//!
//! ```text
//!  trimmed │ history, perhaps with gaps │ tail (local streams only)
//!        trim                          tip                        last
//! ```

mod archive;
mod attachments;
mod background;
mod checkpoint;
mod compaction;
mod cutoffs;
mod eviction;
mod find;
mod install;
mod purge;
mod read_back;
mod release;
mod retention;
mod retry;
mod scrub;
mod space;
mod state_files;

use std::ops::RangeInclusive;

use bytes::Bytes;
use sennit_wire::{
    DiskReport, EpochVector, Index, Lane, OpenReservation, Position, Record, RegionSettings, Stream,
    StreamState,
};

use self::archive::ArchiveStore;
pub use self::archive::BucketOutcome;
use self::attachments::Attachments;
use self::background::BackgroundScheduler;
use self::checkpoint::Checkpoints;
use self::compaction::Compactor;
pub use self::cutoffs::DropRules;
use self::find::Reads;
use self::install::Installs;
pub use self::purge::Purge;
use self::purge::Purger;
use self::read_back::ReadBack;
pub use self::release::HeldRange;
use self::retention::Retention;
pub use self::retention::{SizeSample, TrimLimit};
use self::retry::Retries;
use self::scrub::Scrubber;
pub use self::space::Space;
use self::space::SpaceTracker;
use self::state_files::StateFiles;
use crate::catalog::{Catalog, StreamLog};
use crate::format::bundle_parity;
use crate::format::item::{ItemKind, MetaRecord};
use crate::job::{JobKind, JobOutcome};
use crate::recovery::{RecoveryState, recover};
use crate::tail::{Fit, Placed, Tail};
use crate::writer::LogWriter;
use crate::{Answer, Disk, Done, Failure, Identity, Job, Lsn, OpenError, Options, Recovered, Ticket, Trim};

/// The fractions of the cache that one stream's backlog may take, and that one eviction frees.
const BACKLOG_FRACTION: u64 = 64;
/// Admissions take up to this part of `cache_bytes` again. By default that is over a minute of a busy region's.
const ADMISSIONS_FRACTION: u64 = 8;
const EVICTION_FRACTION: u64 = 1024;

/// How long a disk is reported as failing after a read error.
const RECENT_ERROR_MS: u64 = 60_000;

#[derive(Debug)]
pub struct Store {
    identity: Identity,
    version: u32,
    options: Options,
    settings: RegionSettings,
    wall_ms: u64,
    catalog: Catalog,
    /// Stands for every stream that has had no record.
    blank: StreamLog,
    hard_state: Option<Bytes>,
    writer: LogWriter,
    /// At least what the caches hold. It is counted afresh whenever it passes the budget.
    cached_bytes: u64,
    checkpoints: Checkpoints,
    attachments: Attachments,
    archives: ArchiveStore,
    compactor: Compactor,
    purger: Purger,
    reads: Reads,
    retention: Retention,
    space_tracker: SpaceTracker,
    state_files: StateFiles,
    installs: Installs,
    scrubber: Scrubber,
    read_back: ReadBack,
    retries: Retries,
    background: BackgroundScheduler,
    totals: DiskReport,
    /// When a read last failed.
    read_error_ms: Option<u64>,
}

impl Store {
    /// Recovers whatever the disk holds. `seed` salts new segments, and should be random.
    pub fn open(
        disk: &dyn Disk,
        identity: Identity,
        mut options: Options,
        seed: u64,
        wall_ms: u64,
    ) -> Result<(Self, Recovered), OpenError> {
        let RecoveryState { mut replay, checkpointed, newest, trims_files, attachment_files, state_files } =
            recover(disk, &identity, &options, wall_ms)?;
        replay.settings.iter().for_each(|settings| options.follow(settings));
        let space_tracker = SpaceTracker::new(disk, &options)?;
        options.fit_to(disk.capacity()?.total_bytes);
        let strays = replay.take_records_to_rewrite();
        let mut store = Self {
            space_tracker,
            archives: ArchiveStore::new(&options),
            identity,
            version: replay.version,
            writer: LogWriter::after(newest, options.placement),
            options,
            settings: replay.settings.unwrap_or_default(),
            wall_ms,
            catalog: replay.catalog,
            blank: StreamLog::default(),
            hard_state: replay.recovered.hard_state.clone(),
            cached_bytes: 0,
            checkpoints: Checkpoints::new(seed, newest, checkpointed, strays),
            attachments: Attachments::new(attachment_files),
            state_files: StateFiles::new(state_files),
            installs: Installs::default(),
            compactor: Compactor::default(),
            purger: replay.purge.map(Purger::recovered).unwrap_or_default(),
            reads: Reads::default(),
            retention: Retention::new(trims_files),
            scrubber: Scrubber::default(),
            read_back: ReadBack::default(),
            retries: Retries::default(),
            background: BackgroundScheduler::default(),
            read_error_ms: None,
            totals: DiskReport { damage_found: replay.damage, ..DiskReport::default() },
        };
        store.count_rolled_bytes();
        store.start_scrub_anywhere(seed);
        Ok((store, replay.recovered))
    }

    fn local(&self, lane: Lane) -> Stream {
        Stream { lane, origin: self.identity.origin }
    }

    fn log(&self, stream: Stream) -> &StreamLog {
        self.catalog.streams.get(&stream).unwrap_or(&self.blank)
    }

    /// Adds a local record to its lane's tail, superseding any others from its index on. Returns
    /// false, and does nothing, unless it is above the tip and chains to the record before it.
    pub fn stage(&mut self, record: Record) -> bool {
        let stream = record.header().stream;
        if stream.origin != self.identity.origin || record.is_bundle() {
            return false;
        }
        self.note_staged(&record);
        let log = self.catalog.stream(stream);
        let Some(fit) = log.tail.fit(log.tip.stream_state.position, &record) else { return false };
        if let Fit::New(_) = fit {
            log.proven = log.proven.max(record.header().committed.min(record.index()));
            log.tail.put(fit, self.writer.put_record(ItemKind::Staged, record));
        }
        true
    }

    pub fn tail(&self, lane: Lane) -> impl DoubleEndedIterator<Item = &Record> + ExactSizeIterator {
        self.log(self.local(lane)).tail.0.iter().map(|placed| &placed.record)
    }

    /// The end of the tail, or else the tip.
    pub fn last(&self, lane: Lane) -> Position {
        let log = self.log(self.local(lane));
        log.tail.0.back().map_or(log.tip.stream_state.position, |placed| placed.record.position())
    }

    /// The dependencies of the lane's newest record, whether or not that is committed.
    pub fn last_deps(&self, lane: Lane) -> &EpochVector {
        let log = self.log(self.local(lane));
        &log.tail.0.back().map_or(&log.tip.stream_state, |placed| placed.record.stream_state()).deps
    }

    /// Commits the tail's first record, if its index is at most `through`. This writes nothing, so
    /// after a crash the record may be found in the tail again.
    pub fn commit_next(&mut self, lane: Lane, through: Index) -> Option<Record> {
        assert!(self.writer.open_segment().is_some(), "W3: a store is checkpointed before it commits");
        let placed = self.catalog.streams.get_mut(&self.local(lane))?.tail.pop_through(through)?;
        Some(self.advance(placed))
    }

    /// Forgets a tail that can never be committed. This writes nothing, so until the next checkpoint
    /// a crash may bring it back.
    pub fn drop_tail(&mut self, lane: Lane) {
        self.catalog.stream(self.local(lane)).tail = Tail::default();
    }

    /// Stores a record that is known to be committed: a remote copy, which may leap ahead, or the
    /// filling of a gap. It is ignored if it is held or trimmed, or is local and above the tip.
    pub fn add(&mut self, record: Record) {
        let (stream, index) = (record.header().stream, record.index());
        let log = self.catalog.stream(stream);
        let ahead = index > log.tip.index();
        let untrimmed = record.first_index().max(log.trim.index() + 1)..=index;
        if index <= log.trim.index()
            || (ahead && stream.origin == self.identity.origin)
            || (log.extent_map.piece_at(index).is_some() && log.extent_map.gaps(untrimmed).next().is_none())
        {
            return;
        }
        if index == log.tip.index() {
            log.tip.move_to(&record);
        }
        if record.is_bundle() && record.first_index() <= log.tip.index() {
            reached!("a bundle filled a gap, or began behind the tip");
        }
        self.checkpoints.is_occupied = true;
        self.reclaim(stream, record.header().indexes());
        let placed = self.put_history(record);
        if placed.record.is_bundle() {
            self.record_replaced(&placed);
        }
        if ahead {
            self.advance(placed);
        } else {
            self.catalog.index(placed);
        }
    }

    /// Writes a bundle of records that are here already, to be read in their place.
    pub fn repack(&mut self, bundle: Record) {
        let log = self.log(bundle.header().stream);
        if (log.trim.index() + 1..=log.tip.index()).contains(&bundle.index()) {
            let placed = self.put_history(bundle);
            self.record_replaced(&placed);
            self.catalog.index_again(placed);
        }
    }

    fn put_history(&mut self, record: Record) -> Placed {
        let record = self.purged(record);
        let placed = self.writer.put_record(ItemKind::History, record);
        if placed.record.is_bundle() && self.version >= bundle_parity::SINCE {
            let parity = bundle_parity::of(placed.row.location, &placed.record);
            self.writer.put_meta_at(self.version, &MetaRecord::Parity(parity));
        }
        placed
    }

    /// Makes a record its stream's tip.
    fn advance(&mut self, placed: Placed) -> Record {
        let lsn = placed.lsn;
        self.checkpoints.is_occupied = true;
        let record = self.catalog.index(placed);
        self.count_shippable(&record);
        let log = self.catalog.stream(record.header().stream);
        log.grown_bytes += record.bytes().len() as u64;
        let before = log.cache.bytes();
        log.cache.push(&log.tip.stream_state, record.clone(), lsn);
        if record.header().stream.origin == self.identity.origin {
            let max_bytes = self.options.cache_bytes
                / ADMISSIONS_FRACTION
                / self.identity.layout.data_lane_count() as u64;
            log.cache.admissions.push(&log.tip.stream_state, &record, max_bytes as usize);
        }
        // A backlog passes through once, and the allocator could not reuse what it pushed out.
        if record.is_bundle() {
            log.cache.shed_to(self.options.cache_bytes / BACKLOG_FRACTION, self.writer.durable);
        }
        log.cache.shed_if_unread(self.wall_ms, self.writer.durable);
        log.tip.move_to(&record);
        self.cached_bytes += log.cache.bytes().saturating_sub(before);
        self.evict();
        record
    }

    /// Evicts the oldest records, since readers and senders lag by a time and not by a size. But each stream may keep half
    /// of an equal share, so that a busy one cannot push out the quiet ones.
    fn evict(&mut self) {
        let (budget, durable) = (self.options.cache_bytes, self.writer.durable);
        while self.cached_bytes > budget {
            self.cached_bytes = self.catalog.streams.values().map(|log| log.cache.bytes()).sum();
            let in_use = self.catalog.streams.values().filter(|log| log.cache.bytes() > 0).count() as u64;
            let own_bytes = budget / 2 / in_use.max(1);
            let caches = self.catalog.streams.values_mut().map(|log| &mut log.cache);
            let oldest = caches
                .filter(|cache| cache.can_evict(durable))
                .min_by_key(|cache| (cache.bytes() <= own_bytes, cache.oldest()));
            let Some(cache) = oldest.filter(|_| self.cached_bytes > budget) else { return };
            // Several records at a time, so that the search above is rare.
            self.cached_bytes -= cache.bytes();
            cache.evict(budget / EVICTION_FRACTION + 1, durable);
            self.cached_bytes += cache.bytes();
        }
    }

    /// The newest committed record.
    pub fn tip(&self, stream: Stream) -> &StreamState {
        &self.log(stream).tip.stream_state
    }

    /// How much the stream has grown since the store was opened.
    pub fn grown_bytes(&self, stream: Stream) -> u64 {
        self.log(stream).grown_bytes
    }

    /// The reservations that are open after the tip, if they are known.
    pub fn open_reservations_at_tip(&self, stream: Stream) -> Option<&[OpenReservation]> {
        self.log(stream).tip.open_reservations.as_deref()
    }

    /// The records between the trim and the tip that are not here, ascending. They may have been released.
    pub fn gaps(&self, stream: Stream) -> impl Iterator<Item = RangeInclusive<Index>> {
        self.log(stream).gaps()
    }

    /// Whether some of those gaps are from damage that this process found.
    pub fn has_damage(&self, stream: Stream) -> bool {
        self.log(stream).unrepaired().next().is_some()
    }

    pub fn trim(&self, stream: Stream) -> &Trim {
        &self.log(stream).trim
    }

    /// The oldest record of the stream that is here.
    pub fn first_held(&self, stream: Stream) -> Option<Index> {
        self.log(stream).extent_map.overlapping(0..=Index::MAX).next().map(|piece| piece.first)
    }

    pub fn options(&self) -> &Options {
        &self.options
    }

    /// The version that everything is written at. A folder begins at the oldest that this program speaks, so that
    /// the release before can still open it.
    pub fn version(&self) -> u32 {
        self.version
    }

    /// From here on in the log, a program that does not know this version refuses the folder.
    pub fn raise_version(&mut self, version: u32) {
        assert!(
            version > self.version,
            "V2: a folder's version only rises, and {version} is not above {}",
            self.version
        );
        self.version = version;
        // Before the first checkpoint there is nowhere to write it, and that checkpoint's label will have it.
        if self.writer.open_segment().is_some() {
            self.writer.put_meta(&MetaRecord::Version(version));
        }
    }

    /// The region's settings as this node last learned them, which may have been before it started.
    pub fn settings(&self) -> &RegionSettings {
        &self.settings
    }

    /// Keeps the region's settings on disk, and sizes segments and extents to suit them. This deletes nothing.
    pub fn set_settings(&mut self, settings: &RegionSettings) {
        self.writer.put_meta(&MetaRecord::Settings(settings.clone()));
        if self.settings.bucket.is_some() && settings.bucket != self.settings.bucket {
            self.forget_bucket();
        }
        self.settings = settings.clone();
        self.options.follow(settings);
        self.space_tracker.resize_ballast(&self.options);
        if let Some(open) = self.writer.open_segment() {
            self.catalog.segment(open).max_extent_bytes = self.options.max_extent_bytes();
        }
        self.background.due = true;
    }

    /// Replaces the one opaque value that the store keeps for its caller.
    pub fn set_hard_state(&mut self, hard_state: Bytes) {
        self.writer.put_meta(&MetaRecord::HardState(hard_state.clone()));
        self.hard_state = Some(hard_state);
    }

    /// Everything written so far survives a power cut once [`Self::durable`] reaches this.
    pub fn written(&self) -> Lsn {
        self.writer.written
    }

    pub fn durable(&self) -> Lsn {
        self.writer.durable
    }

    /// The store takes whatever it is given, so its caller must keep this bounded.
    pub fn unsynced_bytes(&self) -> u64 {
        self.writer.unsynced_bytes
    }

    /// The size of all that it has been given since it was opened.
    pub fn given_bytes(&self) -> u64 {
        self.writer.item_bytes
    }

    /// Whether the latest sync was mostly of the zeros that a quiet log writes ahead of itself.
    pub fn synced_mostly_zeros(&self) -> bool {
        self.writer.was_mostly_zeros
    }

    /// Whether a write to the log is in flight.
    pub fn is_writing(&self) -> bool {
        self.writer.is_writing()
    }

    /// The next job to run. This cuts a batch of all that is waiting, if it need not wait for a write in flight.
    pub fn poll_job(&mut self) -> Option<Job> {
        let work = self
            .poll_write()
            .or_else(|| self.poll_read().map(JobKind::Read))
            .or_else(|| self.poll_background_job());
        work.map(|work| Job(Box::new(work)))
    }

    /// The same for reads alone, while the caller gathers more for the next write.
    pub fn poll_read_job(&mut self) -> Option<Job> {
        self.poll_read().map(|read| Job(Box::new(JobKind::Read(read))))
    }

    /// Takes back a finished job. After a failure the store must not be used again.
    pub fn handle_done(&mut self, done: Done) -> Result<Option<(Ticket, Answer)>, Failure> {
        if done.read_errors > self.totals.read_errors {
            (self.totals.read_errors, self.read_error_ms) = (done.read_errors, Some(self.wall_ms));
        }
        match *done.outcome {
            JobOutcome::Write(batch, written) => self.handle_written(batch, written?),
            JobOutcome::Background(finished, capacity) => self.handle_background_job(finished?, capacity),
            JobOutcome::Read { ticket, query, snapshot, result } => {
                let answer = self.handle_read(ticket, query, snapshot, result);
                return Ok(answer.and_then(|it| self.fall_back(ticket, it)).map(|answer| (ticket, answer)));
            }
        }
        Ok(None)
    }

    /// It rises whenever damage may have made a gap.
    pub fn loss_count(&self) -> u64 {
        self.totals.damage_found + self.reads.rebuilds
    }

    /// Everything but `busy_ms`, which only the driver knows.
    pub fn report(&self) -> DiskReport {
        DiskReport {
            used_bytes: self.used_bytes(),
            free_bytes: self.free_bytes(),
            full: self.space() != Space::Plenty,
            is_failing_reads: self
                .read_error_ms
                .is_some_and(|ms| self.wall_ms.abs_diff(ms) < RECENT_ERROR_MS),
            ..self.totals.clone()
        }
    }
}
