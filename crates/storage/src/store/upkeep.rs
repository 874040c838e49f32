//! Chooses the next background job, and takes in its result.

use sennit_wire::Links;

use super::{Space, Store};
use crate::Capacity;
use crate::catalog::Segment;
use crate::format::index::Extent;
use crate::job::Work;
use crate::job::chore::{Chore, Finished};

/// How often the free space is measured while there is plenty.
const MEASURE_MS: u64 = 1000;
/// The usual time between two calls of [`Store::maintain`].
const USUAL_STEP_MS: u64 = 100;

#[derive(Debug, Default)]
pub struct Upkeep {
    /// Something has changed that may call for a chore.
    pub due: bool,
    in_flight: bool,
    measure_in_ms: u64,
    /// Drafts that have been filed, for the next job to free.
    filed: Vec<Extent>,
}

impl Store {
    /// Call about ten times a second. Entries of epochs above `shipped` count as held back.
    pub fn maintain(&mut self, wall_ms: u64, shipped: &Links) {
        // A clock that has jumped back must not stop the timers, so count that as one usual step.
        let elapsed_ms = wall_ms.checked_sub(self.wall_ms).unwrap_or(USUAL_STEP_MS);
        (self.wall_ms, self.retention.shipped) = (wall_ms, *shipped);
        self.scrubber.wait_ms = self.scrubber.wait_ms.saturating_sub(elapsed_ms);
        self.upkeep.measure_in_ms = match self.space() {
            Space::Plenty => self.upkeep.measure_in_ms.saturating_sub(elapsed_ms),
            Space::Low | Space::Exhausted => 0,
        };
        (self.upkeep.due, self.room.may_retry) = (true, true);
        self.mark_cut_segments();

        if self.writer.open_segment().is_none() {
            return;
        }
        if self.checkpoints.is_occupied {
            self.checkpoints.occupied_ms = Some(self.checkpoints.occupied_ms.unwrap_or(wall_ms).min(wall_ms));
        }
        // A busy lane's commits are proven by its next records. A quiet one needs a mark.
        for lane in self.identity.layout.all_lanes() {
            let stream = self.local(lane);
            let log = self.catalog.stream(stream);
            let before = std::mem::replace(&mut log.tip_when_maintained, log.tip.index());
            if before == log.tip.index() && !self.writer.is_stuck() {
                self.prove_commits(stream);
            }
        }
    }

    pub(super) fn poll_chore(&mut self) -> Option<Work> {
        if self.upkeep.in_flight || !std::mem::take(&mut self.upkeep.due) {
            return None;
        }
        let chore = self.plan_deletion().or_else(|| self.plan_index()).or_else(|| self.plan_survey());
        let chore = chore.or_else(|| self.plan_attachments()).or_else(|| self.plan_measure());
        let chore = chore.or_else(|| self.plan_compaction()).or_else(|| self.plan_scrub())?;
        self.upkeep.in_flight = true;
        Some(Work::Chore(chore, std::mem::take(&mut self.upkeep.filed)))
    }

    fn plan_index(&self) -> Option<Chore> {
        // On a full disk the space is better left to the log.
        let has_room = !self.writer.is_stuck() && self.room.capacity.free_bytes > 0;
        self.catalog.segments.values().filter(|segment| !segment.id.is_pack).find_map(|segment| {
            let (id, (sealed_ms, mark)) = (segment.id, segment.sealed?);
            if segment.index_is_damaged {
                let origin = self.identity.origin;
                let local = self.catalog.pieces_in(id.number).filter(|(stream, _)| stream.origin == origin);
                let known = local.map(|(stream, piece)| (stream.lane, piece.bound.summary().position));
                Some(Chore::Rescan(
                    origin,
                    Segment::sealed(id, segment.log_bytes, sealed_ms).with_extents_for(&self.options),
                    known.collect(),
                ))
            } else {
                let ready = segment.index_bytes.is_none() && mark <= self.writer.durable && has_room;
                ready.then(|| Chore::Index { id, sealed_ms, extents: segment.extents.clone() })
            }
        })
    }

    fn plan_measure(&mut self) -> Option<Chore> {
        if self.upkeep.measure_in_ms > 0 && self.upkeep.filed.is_empty() {
            return None;
        }
        self.upkeep.measure_in_ms = MEASURE_MS;
        let lay = !self.room.ballast_is_laid && !self.writer.is_stuck();
        Some(if lay { Chore::Ballast(self.room.ballast) } else { Chore::Measure })
    }

    pub(super) fn handle_chore(&mut self, finished: Finished, capacity: Option<Capacity>) {
        (self.upkeep.in_flight, self.retention.deleting) = (false, false);
        // What was postponed waits for the next maintenance, or it would spin.
        self.upkeep.due = !matches!(finished, Finished::Postponed);
        self.room.capacity = capacity.unwrap_or(self.room.capacity);
        match finished {
            Finished::Nothing | Finished::Postponed => {}
            Finished::AttachmentWritten(id, bytes) => {
                self.attachments.handle_written(id, bytes);
                self.totals.written_bytes += bytes;
            }
            Finished::Ballasted => self.room.ballast_is_laid = true,
            Finished::Indexed { number, extents, index_bytes } => {
                let segment = self.catalog.segment(number);
                segment.index_bytes = Some(index_bytes);
                self.upkeep.filed = std::mem::replace(&mut segment.extents, extents);
                self.totals.written_bytes += index_bytes;
                self.count_sealed_bytes();
            }
            Finished::Rescanned(segment) => {
                self.catalog.remove(segment.id.number);
                self.catalog.underlay(*segment);
                // They name extents by numbers that may have changed.
                self.catalog.streams.values_mut().for_each(|log| log.damaged.clear());
                self.reads.rebuilds += 1;
            }
            Finished::Surveyed(stream, Ok(trim)) => self.handle_surveyed(stream, *trim),
            Finished::Deleted => {
                self.handle_deleted();
                self.count_sealed_bytes();
            }
            Finished::Sampled(number, Ok(sample)) => self.handle_sampled(number, sample),
            Finished::Compacted(step) => self.handle_compaction_step(step),
            // It is tried again at the next maintenance, without whatever was damaged.
            Finished::Sampled(number, Err(fault)) => {
                self.catalog.segment(number).cut_ms.get_or_insert(self.wall_ms);
                self.upkeep.due = false;
                self.handle_fault(fault);
            }
            Finished::Surveyed(_, Err(fault)) => {
                self.upkeep.due = false;
                self.handle_fault(fault);
            }
            Finished::Scrubbed { through, bytes, fault } => {
                self.scrubber.handle_scrubbed(through, bytes);
                fault.into_iter().for_each(|fault| self.handle_fault(fault));
            }
        }
    }
}
