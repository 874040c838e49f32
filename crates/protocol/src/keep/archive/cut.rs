//! O5: the point to which a backup is restored.
//!
//! Each of a region's admissions is closed under links. So the cut is the last one of which every lane has uploaded all,
//! with the local epochs before the next. Every founding lane logs all admissions, and any lane that still has that one
//! will do. The epoch lane is the cheapest to read, but it has no topic's entries, and so is trimmed first.
//!
//! Retention does not wait for uploads, so a lane of shards may be trimmed beyond the cut. Retention takes a prefix of the
//! region's order (T12), and whole records only once they have expired for every topic. So all entries inside such a cut
//! had expired, and the restore hides them in the other lanes too. Otherwise it would give halves of atomic entries.

use std::io;

use sennit_storage::Bucket;
use sennit_wire::{ChunkEntry, Epoch, EpochVector, Record, Shard, Stream, StreamState, Trailing, Wire};

use super::restore::Backup;
use crate::state::{Admission, Sources};

pub(super) struct Cut {
    /// The newest epoch of each origin that is restored.
    pub epochs: EpochVector,
    /// It has every admission through this epoch of the region, which may be one that it lacks the entries of.
    pub admitted_through: Epoch,
    /// Whether admissions show it to be closed under links. If not, no entry of it may be given to a reader.
    pub is_causal: bool,
}

/// What the trims of whole records say of the entries inside a cut.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Overtaking {
    /// No lane of shards has dropped an entry from beyond the cut.
    None,
    /// All had expired, under the retention that the region had at the cut.
    Expired,
    /// Some lane has dropped them, though that retention might have kept them.
    Lossy,
}

impl Backup {
    pub(super) fn cut(&self, bucket: &dyn Bucket) -> io::Result<Cut> {
        let (region, layout, closed) = (self.folder().region, self.layout(), self.closed_by_all());
        // An admission links only to what came before its epoch, so that epoch need not be closed.
        let is_whole = |it: &Admission| it.epoch.0 <= closed[region].0 + 1 && closed.covers(&it.deps);
        let is_whole_at = |it: &StreamState| is_whole(&Admission { epoch: it.clock.epoch(), deps: it.deps });
        let has_admissions = |stream: &Stream| {
            let trimmed = self.trimmed(*stream);
            trimmed.deps == EpochVector::default() || is_whole_at(&trimmed)
        };
        let founding = layout.all_lanes().filter(|lane| *lane <= layout.epoch_lane());
        let cheapest = founding
            .map(|lane| Stream { lane, origin: region })
            .filter(has_admissions)
            .min_by_key(|stream| {
                (
                    stream.lane != layout.epoch_lane(),
                    self.end(*stream).entries - self.trimmed(*stream).entries,
                )
            });
        let Some(stream) = cheapest else {
            return Ok(Cut { epochs: closed, admitted_through: closed[region], is_causal: false });
        };

        let StreamState { deps: mut cut, closed: mut closed_before, .. } = self.trimmed(stream);
        let mut admitted_through = Epoch(closed[region].0 + 1);
        self.scan(bucket, stream, |record, skipped| {
            // The next header depends on no less than any admission that is lost.
            let header = record.stream_state();
            if skipped.is_some() || has_lost_admissions(&record) {
                if !is_whole_at(header) {
                    admitted_through = admitted_through.min(closed_before);
                    return Ok(false);
                }
                cut.merge(&header.deps);
            }
            closed_before = header.closed;
            for admission in admissions_in(&record) {
                if !is_whole(&admission) {
                    admitted_through = admitted_through.min(Epoch(admission.epoch.0 - 1));
                    return Ok(false);
                }
                cut.merge(&admission.deps);
            }
            Ok(true)
        })?;
        cut[region] = admitted_through.min(closed[region]);
        assert!(closed.covers(&cut), "O5: the cut has an epoch that some lane has not closed");
        Ok(Cut { epochs: cut, admitted_through, is_causal: true })
    }

    /// For each origin, the newest epoch that every lane has closed.
    fn closed_by_all(&self) -> EpochVector {
        let mut closed = EpochVector::default();
        for origin in self.origins() {
            // X2: a lane holds back no epoch from before its origin split into it.
            let closed_in = |lane| {
                let stream = Stream { lane, origin };
                let first = self.layout().first_epoch(stream)?;
                Some(self.end(stream).closed.max(Epoch(first.0.saturating_sub(1))))
            };
            closed[origin] = self.layout().all_lanes().filter_map(closed_in).min().unwrap_or_default();
        }
        closed
    }

    pub(super) fn overtaking(&self, cut: &Cut) -> Overtaking {
        let region = self.folder().region;
        let with_shards = || self.streams().filter(|stream| stream.lane != self.layout().epoch_lane());
        let has_dropped_later = |it: &Stream| self.trimmed(*it).newest_entry > cut.epochs[it.origin];
        let has_passed = |it: &Stream| {
            has_dropped_later(it) || it.origin == region && !cut.epochs.covers(&self.trimmed(*it).deps)
        };
        // The others were taken over as the region joined or was restored, or follow a shorter retention.
        let is_by_retention_at_cut = |stream: &Stream| {
            let manifest = self.manifest(stream.lane);
            let restored = manifest.restore_points.get(&stream.origin).and_then(|points| points.last());
            let point = &manifest.retention.trims[&stream.origin];
            region.0 < point.regions
                && restored.is_none_or(|it| it.kept.index < point.trim.index())
                && manifest.shortened_in <= cut.epochs[region]
        };
        if cut.is_causal && !with_shards().any(|it| has_dropped_later(&it)) {
            Overtaking::None
        } else if with_shards().filter(has_passed).any(|it| is_by_retention_at_cut(&it)) {
            Overtaking::Expired
        } else {
            Overtaking::Lossy
        }
    }
}

fn admission_entries(record: &Record) -> impl Iterator<Item = ChunkEntry<'_>> {
    let chunks = record.chunks().filter(|chunk| chunk.shard == Shard::ADMISSIONS);
    chunks.flat_map(|chunk| chunk.entries()).flatten()
}

/// O16: whether one of its admissions stands for several.
fn has_lost_admissions(record: &Record) -> bool {
    admission_entries(record).any(|entry| entry.admission().1.is_some())
}

/// Oldest first.
pub(super) fn admissions_in(record: &Record) -> impl Iterator<Item = Admission> {
    admission_entries(record).map(|entry| admission_of(&entry))
}

pub(super) fn admission_of(entry: &ChunkEntry) -> Admission {
    let (deps, _): (EpochVector, Trailing<Sources>) =
        Wire::from_bytes(entry.admission().0).expect("an admission holds links");
    Admission { epoch: entry.stamp.epoch(), deps }
}
