//! The store's part in trimming single shards. A lane commits [`Cutoffs`], and the store keeps them only in memory.
//!
//! ```text
//! a cutoff passes part of a segment ──▶ it is sampled again ──▶ compaction leaves tombstones, if that pays
//! ```
//!
//! Records are shipped whole, so compaction drops nothing that some region has yet to admit. See journal/114.
//!
//! Nor does an explicit trim take what the bucket lacks. A restore undoes a trim from beyond its cut, and needs those
//! entries, since the snapshot that has them is beyond the cut too (O13).

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use sennit_wire::{Cutoffs, Epoch, EpochVector, Lane, Record, Seek, Shard, ShardStamps, Stamp, Stream};

use super::{Purge, Store};
use crate::catalog::Segment;

/// If more cutoffs than this move at once, as they do for a new member, any segment may have been cut.
const MAX_EXAMINED_SHARDS: usize = 4096;

static NO_HOLDS: LazyLock<ShardStamps> = LazyLock::new(ShardStamps::default);

/// What a compaction or a rewrite of objects may drop, as of when it was planned.
#[derive(Clone, Debug, Default)]
pub struct DropRules {
    cutoffs: BTreeMap<Stream, Arc<Cutoffs>>,
    holds: BTreeMap<Stream, ShardStamps>,
    /// How far each shard's entries become blanks, where its cutoff leaves them.
    blanks: BTreeMap<Stream, ShardStamps>,
    pub(crate) purge: Arc<Purge>,
    shipped: EpochVector,
    /// With a bucket: how far it has all the entries of each stream.
    uploaded: BTreeMap<Stream, Stamp>,
    regions: u8,
}

impl DropRules {
    /// The record with tombstones for all that may go, unless nothing may.
    pub(crate) fn apply(&self, record: &Record) -> Option<Record> {
        let cut = self.apply_cutoffs(record);
        self.purge.apply(cut.as_ref().unwrap_or(record)).or(cut)
    }

    pub(crate) fn may_apply_to(&self, stream: Stream) -> bool {
        self.purge.version != 0 || self.cutoffs.contains_key(&stream)
    }

    fn apply_cutoffs(&self, record: &Record) -> Option<Record> {
        let stream = record.header().stream;
        // T4: another region takes only what follows a tombstone, so it must have admitted all of that record.
        let is_shipped = record.stream_state().clock <= Stamp::end_of(self.shipped[stream.origin]);
        if !is_shipped || !self.cutoffs.contains_key(&stream) {
            return None;
        }
        let cut = record.with_tombstones(self.regions, |shard| self.cutoff(stream, shard));
        let blanked = self.blanks.get(&stream).and_then(|blanks| {
            cut.as_ref().unwrap_or(record).with_blanks(self.regions, |it| blanks.get(it).unwrap_or_default())
        });
        blanked.or(cut)
    }

    /// The stamp at or below which the shard's entries lose their bytes.
    pub(crate) fn dead_through(&self, stream: Stream, shard: Shard) -> Stamp {
        let blanked = self.blanks.get(&stream).and_then(|it| it.get(shard));
        self.cutoff(stream, shard).max(blanked.unwrap_or_default())
    }

    /// The stamp at or below which they may go altogether.
    fn cutoff(&self, stream: Stream, shard: Shard) -> Stamp {
        let Some(cutoffs) = self.cutoffs.get(&stream) else { return Stamp::ZERO };
        let erasable = cutoffs.erasable(shard, self.holds.get(&stream).unwrap_or(&NO_HOLDS));
        let cutoff = match self.uploaded.get(&stream) {
            Some(uploaded) => erasable.min(cutoffs.of_retention(shard).max(*uploaded)),
            None => erasable,
        };
        cutoff.min(Stamp::end_of(self.shipped[stream.origin]))
    }

    /// The rules for one lane, under which the selected shards' explicit trims leave blanks.
    pub fn with_blanks_for(mut self, lane: Lane, select: impl Fn(Shard) -> bool) -> Self {
        self.cutoffs.retain(|stream, _| stream.lane == lane);
        let blanks = self.cutoffs.iter().map(|(&stream, cutoffs)| {
            let shards = cutoffs.shards.iter().filter(|(shard, _)| select(*shard));
            (stream, shards.map(|(shard, _)| (shard, self.cutoff(stream, shard))).collect())
        });
        self.blanks = blanks.collect();
        self.cutoffs.values_mut().for_each(|it| Arc::make_mut(it).shards.retain(|shard, _| !select(shard)));
        self
    }

    /// The rules for one lane that take only what is erased. An erased topic needs no blanks.
    pub fn only_for_erasure(mut self, lane: Lane) -> Self {
        self.cutoffs.retain(|stream, _| stream.lane == lane);
        for cutoffs in self.cutoffs.values_mut() {
            let mut shards = cutoffs.shards.clone();
            shards.retain(|shard, _| {
                shard.topic().is_some_and(|it| self.purge.erasure.topics.contains_key(&it))
            });
            *cutoffs = Arc::new(Cutoffs { shards, ..Cutoffs::default() });
        }
        self
    }

    /// As [`Store::last_droppable_epoch`] was.
    pub fn last_epoch(&self, stream: Stream) -> Epoch {
        self.uploaded.get(&stream).map_or(Epoch(0), |it| it.epoch()).min(self.shipped[stream.origin])
    }

    #[cfg(test)]
    pub(crate) fn of_one(stream: Stream, cutoffs: Cutoffs) -> Self {
        let mut rules = Self { cutoffs: [(stream, Arc::new(cutoffs))].into(), regions: 1, ..Self::default() };
        rules.shipped[stream.origin] = Epoch(u64::MAX);
        rules
    }

    /// Whether the cluster's retention has passed the record, so that only some topics keep it.
    pub(crate) fn has_passed(&self, record: &Record) -> bool {
        self.cutoffs.get(&record.header().stream).is_some_and(|it| record.stream_state().clock <= it.default)
    }
}

impl Store {
    pub fn cutoffs(&self, stream: Stream) -> &Cutoffs {
        &self.log(stream).cutoffs
    }

    /// Where each hold begins. See [`Cutoffs::erasable`].
    pub fn trim_holds(&self, stream: Stream) -> &ShardStamps {
        self.retention.holds.get(&stream).unwrap_or(&NO_HOLDS)
    }

    /// It must come before [`Self::set_cutoffs`] of the same commit.
    pub fn set_trim_holds(&mut self, stream: Stream, holds: Option<&ShardStamps>) {
        let holds = holds.unwrap_or(&NO_HOLDS);
        let before = self.retention.holds.insert(stream, holds.clone()).unwrap_or_default();
        let log = self.catalog.stream(stream);
        let released = span(before.differences(holds).map(|(shard, was, _)| (was, log.cutoffs.of(shard))));
        let marks = if self.options.has_bucket { &mut log.cut_before_upload } else { &mut log.newly_cut };
        *marks = span(released.into_iter().chain(*marks));
    }

    /// Says how many regions [`Self::maintain`] is told about.
    pub fn set_regions(&mut self, regions: u8) {
        // T4: a tombstone says that all of so many regions have had its entries.
        (self.retention.regions, self.catalog.shipped) = (regions, EpochVector::default());
    }

    /// Takes on what the stream's lane has committed.
    pub fn set_cutoffs(&mut self, stream: Stream, cutoffs: &Cutoffs) {
        let log = self.catalog.stream(stream);
        let before = std::mem::replace(&mut log.cutoffs, Arc::new(cutoffs.clone()));
        let topics = cutoffs.topics.iter().map(|(topic, stamp)| (before.of_topic(*topic), *stamp));
        let mut differences = cutoffs.shards.differences(&before.shards);
        let mut shards: Vec<_> = differences
            .by_ref()
            .take(MAX_EXAMINED_SHARDS)
            .map(|(shard, stamp, _)| (before.of(shard), stamp))
            .collect();
        shards.extend(
            differences.next().map(|_| (Stamp::ZERO, cutoffs.shards.highest_before(Shard(u64::MAX)))),
        );
        let (has_bucket, shards) = (self.options.has_bucket, span(shards.into_iter()));
        let (waiting, free) = if has_bucket { (shards, None) } else { (None, shards) };
        log.newly_cut =
            span(topics.chain(free).chain([(before.default, cutoffs.default)]).chain(log.newly_cut));
        log.cut_before_upload = span(waiting.into_iter().chain(log.cut_before_upload));
    }

    /// The stamp up to which the bucket has all of the stream's entries, or retention has taken them. None without one.
    fn uploaded(&self, stream: Stream) -> Option<Stamp> {
        let archived = self.archive(stream).map(|it| it.end().closed).unwrap_or_default();
        self.options.has_bucket.then(|| Stamp::end_of(archived.max(self.trim(stream).through.closed)))
    }

    /// Marks the segments in which cutoffs have passed more, as far as every region has that.
    pub(super) fn mark_cut_segments(&mut self) {
        let waiting = self.catalog.streams.iter().filter_map(|(it, log)| Some((*it, log.cut_before_upload?)));
        for (stream, (after, through)) in Vec::from_iter(waiting) {
            let uploaded = self.uploaded(stream).map_or(through, |it| it.clamp(after, through));
            let log = self.catalog.stream(stream);
            log.newly_cut = span(log.newly_cut.into_iter().chain([(after, uploaded)]));
            log.cut_before_upload = span([(uploaded, through)].into_iter());
        }
        for (stream, log) in &mut self.catalog.streams {
            let shipped = Stamp::end_of(self.catalog.shipped[stream.origin]);
            let Some((after, through)) = log.newly_cut.filter(|(after, _)| *after < shipped) else {
                continue;
            };
            log.newly_cut = (shipped < through).then_some((shipped, through));
            let Some(first) = log.extent_map.seek(&Seek { after, ..Seek::default() }) else { continue };
            for piece in log.extent_map.overlapping(first.first..=log.extent_map.last()) {
                let segment = self.catalog.segments.get_mut(&piece.extent.segment);
                segment.expect("a piece's segment is in the catalog").cut_ms.get_or_insert(self.wall_ms);
                if Stamp::end_of(piece.bound.closed) >= through.min(shipped) {
                    break;
                }
            }
        }
    }

    /// The newest epoch of the stream that both the bucket and every region have.
    pub fn last_droppable_epoch(&self, stream: Stream) -> Epoch {
        self.uploaded(stream).map_or(Epoch(0), Stamp::epoch).min(self.catalog.shipped[stream.origin])
    }

    pub fn drop_rules(&self) -> DropRules {
        let cut = self.catalog.streams.iter().filter(|(_, log)| log.cutoffs.version > 0);
        let cutoffs: BTreeMap<_, _> = cut.map(|(stream, log)| (*stream, log.cutoffs.clone())).collect();
        let uploaded = cutoffs.keys().filter_map(|stream| Some((*stream, self.uploaded(*stream)?))).collect();
        DropRules {
            cutoffs,
            uploaded,
            holds: self.retention.holds.clone(),
            blanks: BTreeMap::new(),
            purge: self.purger.purge.clone(),
            shipped: self.catalog.shipped,
            regions: self.retention.regions,
        }
    }

    /// How far the cluster's retention has got through a segment, when some topic keeps it from taking whole records.
    pub(super) fn expiry(&self, segment: &Segment) -> Expiry {
        let (mut has_expired, mut has_young) = (false, false);
        for (stream, piece) in self.catalog.pieces_in(segment.id.number) {
            let (default, end) = (self.cutoffs(stream).default, piece.bound.stream_state());
            has_expired |= end.clock <= default;
            has_young |= end.entry_ceiling() > default
                && end.newest_entry.0 > 0
                && stream.lane != self.identity.layout.epoch_lane();
        }
        match (has_expired, has_young) {
            (false, _) => Expiry::None,
            (true, true) => Expiry::Partial,
            (true, false) => Expiry::Whole,
        }
    }
}

/// From the lowest stamp that any of these cutoffs has moved from, to the highest that any has moved to.
fn span(moves: impl Iterator<Item = (Stamp, Stamp)>) -> Option<(Stamp, Stamp)> {
    moves.filter(|(from, to)| from < to).reduce(|all, it| (all.0.min(it.0), all.1.max(it.1)))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Expiry {
    None,
    Partial,
    Whole,
}
