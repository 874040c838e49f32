//! Chooses the next background job, and takes in its result.

use sennit_wire::EpochVector;

use super::{Space, Store};
use crate::Capacity;
use crate::catalog::Segment;
use crate::format::index::Extent;
use crate::job::JobKind;
use crate::job::background::{BackgroundJob, BackgroundOutcome};

/// How often the free space is measured while there is plenty.
const MEASURE_MS: u64 = 1000;
/// The usual time between two calls of [`Store::maintain`].
const USUAL_STEP_MS: u64 = 100;
/// Bounds how long a deletion waits behind one job of indexes.
const MAX_INDEXED_SEGMENTS: usize = 8;

#[derive(Debug, Default)]
pub struct BackgroundScheduler {
    /// Something has changed that may call for a background job.
    pub due: bool,
    in_flight: bool,
    measure_in_ms: u64,
    /// Drafts that have been filed, for the next job to free.
    filed: Vec<Extent>,
}

impl Store {
    /// Call about ten times a second. Entries of epochs above `shipped` count as held back.
    pub fn maintain(&mut self, wall_ms: u64, shipped: &EpochVector) {
        // A clock that has jumped back must not stop the timers, so count that as one usual step.
        let elapsed_ms = wall_ms.checked_sub(self.wall_ms).unwrap_or(USUAL_STEP_MS);
        (self.wall_ms, self.catalog.shipped) = (wall_ms, *shipped);
        self.scrubber.wait_ms = self.scrubber.wait_ms.saturating_sub(elapsed_ms);
        self.retries.wait_ms = self.retries.wait_ms.saturating_sub(elapsed_ms);
        self.read_back.pass(elapsed_ms);
        self.background.measure_in_ms = match self.space() {
            Space::Plenty => self.background.measure_in_ms.saturating_sub(elapsed_ms),
            Space::Low | Space::Exhausted => 0,
        };
        (self.background.due, self.space_tracker.may_retry) = (true, true);
        self.mark_cut_segments();

        if self.writer.open_segment().is_none() {
            return;
        }
        if self.checkpoints.is_occupied {
            self.checkpoints.occupied_ms = Some(self.checkpoints.occupied_ms.unwrap_or(wall_ms).min(wall_ms));
        }
        // A busy lane's commits are proven by its next records. A quiet one needs a mark.
        for lane in self.catalog.lanes_of(self.identity.origin) {
            let stream = self.local(lane);
            let log = self.catalog.stream(stream);
            let before = std::mem::replace(&mut log.tip_when_maintained, log.tip.index());
            if before == log.tip.index() && !self.writer.is_stuck() {
                self.prove_commits(stream);
            }
        }
    }

    pub(super) fn poll_background_job(&mut self) -> Option<JobKind> {
        if self.background.in_flight || !std::mem::take(&mut self.background.due) {
            return None;
        }
        let background_job = self
            .plan_deletion()
            .or_else(|| self.plan_state_files())
            .or_else(|| self.plan_purge_start())
            .or_else(|| self.plan_installs())
            .or_else(|| self.plan_rescan())
            .or_else(|| self.plan_mending())
            .or_else(|| self.plan_indexes_and_trim_scans());
        let background_job =
            background_job.or_else(|| self.plan_attachments()).or_else(|| self.plan_measure());
        let background_job =
            background_job.or_else(|| self.plan_read_back()).or_else(|| self.plan_compaction());
        let background_job = background_job.or_else(|| self.plan_retry());
        let background_job =
            background_job.or_else(|| self.plan_purge_end()).or_else(|| self.plan_scrub())?;
        self.background.in_flight = true;
        Some(JobKind::Background(background_job, std::mem::take(&mut self.background.filed)))
    }

    fn plan_rescan(&self) -> Option<BackgroundJob> {
        let mut rolled = self.catalog.segments.values().filter(|it| it.rolled.is_some());
        let damaged = rolled.find(|it| it.index_is_damaged && !it.id.is_pack);
        damaged.map(|segment| self.rescan_job(segment))
    }

    /// Each job waits for a round of the server, and rounds grow long just when the log grows fastest. So one job takes
    /// all of this work, as a group commit does. See journal/bug-2740.
    fn plan_indexes_and_trim_scans(&mut self) -> Option<BackgroundJob> {
        let mut jobs = Vec::from_iter(self.plan_indexes().take(MAX_INDEXED_SEGMENTS));
        jobs.extend(self.plan_trim_scans());
        (!jobs.is_empty()).then_some(BackgroundJob::Several(jobs))
    }

    fn plan_indexes(&self) -> impl Iterator<Item = BackgroundJob> {
        // On a full disk the space is better left to the log.
        let has_room = !self.writer.is_stuck() && self.space_tracker.capacity.free_bytes > 0;
        let segments = self.catalog.segments.values().filter(|it| !it.id.is_pack && !it.is_partly_read);
        segments.filter_map(move |segment| {
            let (id, (rolled_ms, lsn)) = (segment.id, segment.rolled?);
            let ready = segment.index_bytes.is_none() && lsn <= self.writer.durable && has_room;
            ready.then(|| BackgroundJob::Index { id, rolled_ms, extents: segment.extents.clone() })
        })
    }

    pub(super) fn rescan_job(&self, segment: &Segment) -> BackgroundJob {
        let (id, origin) = (segment.id, self.identity.origin);
        let local = self.catalog.pieces_in(id.number).filter(|(stream, _)| stream.origin == origin);
        let known = local.map(|(stream, piece)| (stream.lane, piece.bound.stream_state().position));
        let blank = Segment::rolled(id, segment.log_bytes, segment.rolled_ms());
        BackgroundJob::Rescan(origin, blank.with_extents_for(&self.options), known.collect())
    }

    fn plan_measure(&mut self) -> Option<BackgroundJob> {
        if self.background.measure_in_ms > 0 && self.background.filed.is_empty() {
            return None;
        }
        self.background.measure_in_ms = MEASURE_MS;
        let lay = !self.space_tracker.has_ballast && !self.writer.is_stuck();
        Some(if lay { BackgroundJob::Ballast(self.space_tracker.ballast) } else { BackgroundJob::Measure })
    }

    pub(super) fn handle_background_job(&mut self, finished: BackgroundOutcome, capacity: Option<Capacity>) {
        (self.background.in_flight, self.retention.deleting) = (false, false);
        self.background.due = true;
        self.space_tracker.capacity = capacity.unwrap_or(self.space_tracker.capacity);
        self.handle_outcome(finished);
    }

    fn handle_outcome(&mut self, finished: BackgroundOutcome) {
        match finished {
            BackgroundOutcome::Nothing => {}
            // It waits for the next maintenance, or it would spin.
            BackgroundOutcome::Postponed => self.background.due = false,
            BackgroundOutcome::Several(outcomes) => {
                outcomes.into_iter().for_each(|it| self.handle_outcome(it))
            }
            BackgroundOutcome::AttachmentWritten(id, bytes) => {
                self.attachments.handle_written(id, bytes);
                self.totals.written_bytes += bytes;
            }
            BackgroundOutcome::StatePartWritten(id, bytes) => {
                self.handle_state_part(id, bytes);
                self.handle_install_part(id, bytes);
            }
            BackgroundOutcome::SpareDeleted => self.handle_spare_deleted(),
            BackgroundOutcome::NoOldFiles(last) => self.handle_no_old_files(last),
            BackgroundOutcome::Ballasted => self.space_tracker.has_ballast = true,
            BackgroundOutcome::Indexed { number, extents, index_bytes } => {
                let segment = self.catalog.segment(number);
                segment.index_bytes = Some(index_bytes);
                self.background.filed.extend(std::mem::replace(&mut segment.extents, extents));
                self.totals.written_bytes += index_bytes;
                self.count_rolled_bytes();
            }
            BackgroundOutcome::Rescanned(segment) => {
                let number = segment.id.number;
                self.catalog.remove(number);
                self.catalog.load_scanned(*segment);
                // They name its extents by numbers that may have changed. Those of other segments keep them from deletion.
                for log in self.catalog.streams.values_mut() {
                    log.damaged.retain(|piece| piece.extent.segment != number);
                }
                self.reads.rebuilds += 1;
            }
            BackgroundOutcome::TrimScanned(stream, Ok(trim)) => self.handle_trim_scanned(stream, *trim),
            BackgroundOutcome::Deleted(whole_trims) => {
                self.handle_deleted(whole_trims);
                self.count_rolled_bytes();
            }
            BackgroundOutcome::Sampled(number, Ok(sample)) => self.handle_sampled(number, sample),
            BackgroundOutcome::Compacted(step) => self.handle_compaction_step(step),
            BackgroundOutcome::Shortened(number, Ok(shortened)) => self.handle_shortened(number, shortened),
            // It is tried again at the next maintenance, without whatever was damaged.
            BackgroundOutcome::Sampled(number, Err(fault)) => {
                self.catalog.segment(number).cut_ms.get_or_insert(self.wall_ms);
                self.background.due = false;
                self.handle_fault(fault);
            }
            BackgroundOutcome::Shortened(number, Err(fault)) => {
                self.catalog.segment(number).too_little_room_bytes = None;
                self.background.due = false;
                self.handle_fault(fault);
            }
            BackgroundOutcome::TrimScanned(_, Err(fault)) => {
                self.background.due = false;
                self.handle_fault(fault);
            }
            BackgroundOutcome::ReadBack(intact, fault) => {
                self.read_back.handle_read(intact, fault.is_some());
                fault.into_iter().for_each(|fault| self.handle_fault(fault));
            }
            BackgroundOutcome::Reread(stream, piece, fault) => self.handle_reread(stream, &piece, fault),
            BackgroundOutcome::Mended(stream, piece, rows) => self.handle_mended(stream, &piece, rows),
            BackgroundOutcome::PackOpened(id, file_bytes, opened) => {
                self.handle_pack_opened(id, file_bytes, *opened)
            }
            BackgroundOutcome::Scrubbed { through, bytes, fault } => {
                self.scrubber.handle_scrubbed(through, bytes);
                fault.into_iter().for_each(|fault| self.handle_fault(fault));
            }
        }
    }
}
