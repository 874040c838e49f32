//! O5: takes a backup's manifests back to its cut, by the lanes' [undo logs](crate::state::Undo).
//!
//! | From beyond the cut | What a restore does |
//! |---|---|
//! | A trim | Lowers the cutoffs again, since the trim may rest on a snapshot that is not restored |
//! | A topic's creation, raise, configs or retention, or the region's retention | Puts back what it replaced |
//! | A deletion | The same, and gives the topic the cutoffs that it had before |
//! | Expiry under a retention that held at the cut | Keeps it |
//! | Expiry under a shorter one | Lowers the cutoffs again. A shard is *overtaken* if its records are gone. |
//! | An erasure | Keeps it, with the deletion of its topics |
//! | A new region, a retirement, or a claim to a writer's name | Keeps it, since none deletes anything |

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use sennit_storage::{Bucket, RegionFolder, read_cutoffs, read_cutoffs_after};
use sennit_wire::{
    Cutoffs, Epoch, EpochVector, Lane, Origin, PerOrigin, Retain, Shard, ShardStamps, Stamp, Stream, TopicId,
    Wire,
};

use super::cut::Cut;
use super::{CutoffsFile, LaneManifest};
use crate::state::{Catalogue, ErasureChange, Erasures, RetentionChange, RetentionState, Undo, bit};

/// What came of rewinding a backup.
#[derive(Clone, Default)]
pub struct Rewound {
    /// The shards that get entries back.
    pub undone_trims: BTreeSet<Shard>,
    /// The names of the topics that were created, changed or deleted after the cut.
    pub undone_topics: BTreeSet<String>,
    /// It is from a release that kept no undo log, so its topics and retention may be from after the cut.
    pub is_undated: bool,
    /// The lanes for which the same is so because the bucket lacks some of their steps.
    pub lacking: Vec<Lane>,
    /// Retention had passed the cut, so no entry is restored.
    pub has_expired: bool,
    /// The shards whose records a shorter retention took, each with the newest stamp that it lost.
    pub(super) overtaken: BTreeMap<Stream, BTreeMap<Shard, Stamp>>,
}

pub(super) fn rewind(
    bucket: &dyn Bucket,
    folder: RegionFolder,
    epoch_lane: Lane,
    manifests: &mut [LaneManifest],
    cut: &Cut,
) -> io::Result<Rewound> {
    let mut lanes = BTreeMap::from_iter((0..).map(Lane).zip(manifests));
    let region = lanes.remove(&epoch_lane).expect("a backup has every lane");
    let mut rewinder = Rewinder {
        bucket,
        folder,
        cut: &cut.epochs,
        admitted_through: cut.admitted_through,
        rewound: Rewound::default(),
    };
    let steps = rewinder.steps_after_cut(epoch_lane, region)?;
    let mut shortened = rewinder.rewind_region(region, steps);
    let is_whole = rewinder.rewound.lacking.is_empty();
    for (lane, manifest) in lanes {
        // Each lane writes its manifests at its own pace, so this one may have obeyed a change that the epoch lane's lacks.
        shortened.is_unknown = !is_whole || manifest.shortened_in > region.shortened_in;
        rewinder.rewind_lane(lane, manifest, &region.catalogue, &shortened)?;
        hide_erased(lane, manifest, region);
    }
    Ok(rewinder.rewound)
}

/// The restored regions carry out every erasure again, since the backup may be from before it had finished.
fn keep_erasures(manifest: &mut LaneManifest) {
    let mut ordered = manifest.erasures.ordered();
    // A topic that was created after the cut has no entries, and the next of its name will have its id.
    ordered.topics.retain(|topic, _| manifest.catalogue.topics.contains_key(topic));
    for (topic, place) in &mut ordered.topics {
        *place = PerOrigin::default();
        manifest.catalogue.topics.entry(*topic).and_modify(|it| it.definition.options.is_deleted = true);
    }
    let former_buckets = std::mem::take(&mut manifest.erasures.former_buckets);
    manifest.erasures = Erasures { former_buckets, ..Erasures::default() };
    manifest.erasures.follow_bucket(manifest.settings.bucket.as_ref(), None);
    if !ordered.is_empty() {
        manifest.erasures.apply(ErasureChange::Ordered(ordered));
    }
}

/// So that no reader gets erased entries in a restored region's first moments.
fn hide_erased(lane: Lane, manifest: &mut LaneManifest, region: &LaneManifest) {
    let layout = manifest.layout.with_splits(&manifest.splits).with_splits(&region.splits);
    for (origin, _) in region.erasures.waiting.horizon().iter() {
        let cutoffs = manifest.retention.cutoffs.get(&origin).cloned().unwrap_or_default();
        let shards = region.erasures.waiting.shards.iter().map(|(shard, place)| (*shard, place[origin]));
        let shards: ShardStamps = shards
            .filter(|(shard, stamp)| cutoffs.of(*shard) < *stamp && layout.of(origin).has_held(lane, *shard))
            .collect();
        if !shards.is_empty() {
            manifest.retention.apply(RetentionChange::HeldCutoffs(origin, shards));
        }
    }
}

/// The retentions that were shortened after the cut.
#[derive(Default)]
struct Shortened {
    topics: BTreeSet<TopicId>,
    has_regions: bool,
    is_unknown: bool,
}

impl Shortened {
    /// Whether that is so of the retention that a topic had at the cut, or else of the region's.
    fn covers(&self, catalogue: &Catalogue, topic: Option<TopicId>) -> bool {
        let own = topic.filter(|topic| has_own_retention(catalogue, *topic));
        self.is_unknown || own.map_or(self.has_regions, |topic| self.topics.contains(&topic))
    }
}

fn has_own_retention(catalogue: &Catalogue, topic: TopicId) -> bool {
    catalogue.topics.get(&topic).is_some_and(|it| it.definition.retain() != Retain::Default)
}

fn is_live(catalogue: &Catalogue, topic: TopicId) -> bool {
    catalogue.topics.get(&topic).is_some_and(|it| !it.is_deleted())
}

struct Rewinder<'a> {
    bucket: &'a dyn Bucket,
    folder: RegionFolder,
    cut: &'a EpochVector,
    admitted_through: Epoch,
    rewound: Rewound,
}

impl Rewinder<'_> {
    fn last_epoch(&self) -> Epoch {
        self.cut[self.folder.region]
    }

    /// Newest first. If the bucket lacks one, the lane is noted as lacking, and earlier ones are left out.
    fn steps_after_cut(&mut self, lane: Lane, manifest: &LaneManifest) -> io::Result<Vec<(Epoch, Undo)>> {
        self.rewound.is_undated |= manifest.undo_end.is_none();
        let (mut unread, mut steps) = (manifest.undo_end.unwrap_or_default(), Vec::new());
        let last_epoch = self.last_epoch();
        if unread.newest <= last_epoch {
            return Ok(steps);
        }
        for bytes in read_cutoffs_after(self.bucket, self.folder, lane, last_epoch)? {
            let mut file = CutoffsFile::from_versioned_bytes(bytes?).map_err(io::Error::other)?.undo;
            if (file.start.count + 1..=file.end().count).contains(&unread.count) {
                file.steps.truncate((unread.count - file.start.count) as usize);
                let later = file.steps.into_iter().rev().filter(|(epoch, _)| *epoch > last_epoch);
                steps.extend(later);
                unread = file.start;
            }
            if unread.newest <= last_epoch {
                return Ok(steps);
            }
        }
        self.rewound.lacking.push(lane);
        Ok(steps)
    }

    fn rewind_region(&mut self, manifest: &mut LaneManifest, steps: Vec<(Epoch, Undo)>) -> Shortened {
        let (newest, mut shortened) = (manifest.catalogue.topics.clone(), Shortened::default());
        let mut deleted_inside = BTreeSet::new();
        for (epoch, step) in steps {
            match step {
                Undo::Topic { id, before, is_shortened } => {
                    // K7: another region's deletion is dated with the epoch of the admission that brings it.
                    let after = manifest.catalogue.topics.get(&id).map_or(0, |it| it.deleted_by);
                    let deleters = after & !before.as_ref().map_or(0, |it| it.deleted_by);
                    if epoch <= self.admitted_through && deleters & !bit(self.folder.region) != 0 {
                        deleted_inside.insert(id);
                    }
                    if deleted_inside.contains(&id) {
                        continue;
                    }
                    manifest.catalogue.topics.remove(&id);
                    manifest.catalogue.topics.extend(before.map(|before| (id, *before)));
                    shortened.topics.extend(is_shortened.then_some(id));
                }
                Undo::Settings { before, is_shortened } => {
                    manifest.settings = before;
                    shortened.has_regions |= is_shortened;
                }
                Undo::Suspension => manifest.retention.is_suspended = true,
                Undo::Trim(..) | Undo::Expiry { .. } => {}
            }
        }
        keep_erasures(manifest);
        for (id, topic) in newest {
            if manifest.catalogue.topics.get(&id).is_none_or(|it| it.definition != topic.definition) {
                self.rewound.undone_topics.insert(topic.definition.name);
            }
        }
        shortened
    }

    /// `catalogue` is as of the cut.
    fn rewind_lane(
        &mut self,
        lane: Lane,
        manifest: &mut LaneManifest,
        catalogue: &Catalogue,
        shortened: &Shortened,
    ) -> io::Result<()> {
        let steps = self.steps_after_cut(lane, manifest)?;
        let (newest, retention) = (manifest.retention.cutoffs.clone(), &mut manifest.retention);
        let mut expiry = Default::default();
        for (_, step) in steps {
            match step {
                Undo::Trim(origin, shards) => {
                    shards.into_iter().for_each(|(shard, stamp)| lower(retention, origin, shard, stamp))
                }
                Undo::Expiry { cutoffs, trimmed } => expiry = (cutoffs, trimmed),
                Undo::Topic { .. } | Undo::Settings { .. } | Undo::Suspension => {}
            }
        }
        let is_lacking = self.rewound.lacking.contains(&lane);
        if is_lacking || retention.undated_trim > self.last_epoch() {
            self.take_earlier_trims(lane, retention)?;
        }
        retention.undated_trim = Epoch(0);
        let undeleted =
            |topic: TopicId| manifest.before_deletion.get(&topic).filter(|_| is_live(catalogue, topic));
        for (&origin, cutoffs) in &newest {
            for (shard, _) in cutoffs.shards.iter() {
                let Some(before) = shard.topic().and_then(undeleted) else { continue };
                lower(retention, origin, shard, before.get(&(origin, shard)).copied().unwrap_or_default());
            }
        }
        retention.cutoffs.values_mut().for_each(|it| it.shards.retain(|_, stamp| stamp > Stamp::ZERO));
        if manifest.shortened_in > self.last_epoch() {
            let before = if is_lacking { Default::default() } else { expiry };
            self.rewind_expiry(lane, retention, before, catalogue, shortened);
        }
        for (origin, newest) in newest {
            let undone =
                newest.shards.iter().filter(|(shard, stamp)| retention.cutoffs[&origin].of(*shard) < *stamp);
            self.rewound.undone_trims.extend(undone.map(|(shard, _)| shard));
        }
        Ok(())
    }

    /// Without steps, it goes back to the last file from inside the cut. That may undo too much, but loses nothing.
    fn take_earlier_trims(&self, lane: Lane, retention: &mut RetentionState) -> io::Result<()> {
        retention.cutoffs.values_mut().for_each(|cutoffs| cutoffs.shards.clear());
        if let Some(bytes) = read_cutoffs(self.bucket, self.folder, lane, self.last_epoch())? {
            let file = CutoffsFile::from_versioned_bytes(bytes).map_err(io::Error::other)?;
            retention.raise_explicit_cutoffs(file.cutoffs);
        }
        Ok(())
    }

    fn rewind_expiry(
        &mut self,
        lane: Lane,
        retention: &mut RetentionState,
        (mut cutoffs_before, trimmed_before): (BTreeMap<Origin, Cutoffs>, EpochVector),
        catalogue: &Catalogue,
        shortened: &Shortened,
    ) {
        for (origin, cutoffs) in &mut retention.cutoffs {
            let before = cutoffs_before.remove(origin).unwrap_or_default();
            if shortened.covers(catalogue, None) {
                cutoffs.default = before.default;
            }
            for &topic in catalogue.topics.keys() {
                if has_own_retention(catalogue, topic) {
                    if shortened.covers(catalogue, Some(topic)) {
                        cutoffs.topics.insert(topic, before.of_topic(topic));
                    }
                } else if let Some(cutoff) = cutoffs.topics.get_mut(&topic) {
                    *cutoff = before.of_topic(topic).max(cutoffs.default.min(*cutoff));
                }
            }
        }
        for (&origin, point) in &retention.trims {
            for (shard, newest) in point.trim.shards() {
                let cutoff = retention.cutoffs.get(&origin).map_or(Stamp::ZERO, |it| it.of(shard));
                let was_gone = cutoff.max(Stamp::end_of(trimmed_before[origin]));
                if was_gone < newest.min(Stamp::end_of(self.cut[origin]))
                    && !shard.is_reserved()
                    && shard.topic().is_none_or(|topic| is_live(catalogue, topic))
                    && shortened.covers(catalogue, shard.topic())
                {
                    self.rewound.overtaken.entry(Stream { lane, origin }).or_default().insert(shard, newest);
                }
            }
        }
    }
}

fn lower(retention: &mut RetentionState, origin: Origin, shard: Shard, stamp: Stamp) {
    let shards = &mut retention.cutoffs.entry(origin).or_default().shards;
    shards.insert(shard, stamp.min(shards.get(shard).unwrap_or_default()));
}
