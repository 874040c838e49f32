//! What a lane has yet to free in its bucket. [`crate::keep::archive`] does that.

use std::collections::{BTreeMap, BTreeSet};

use sennit_storage::RangeSet;
use sennit_wire::{Cutoffs, Epoch, Origin, Shard, Stamp, TopicId, Wire};

use super::{PurgedBucket, RetentionChange, RetentionState};

/// More ranges of epochs than this become one.
const MAX_RANGES: usize = 64;

/// Objects of each origin's stream, by name.
pub(crate) type ObjectNames = BTreeSet<(Origin, String)>;

#[derive(Clone, Debug, Default, Wire)]
pub(crate) struct Reclaims {
    /// A stream has none until its first pass.
    pub unexamined: BTreeMap<Origin, Unexamined>,
    /// Committed rewrites have all that lives in these, and they have yet to be deleted.
    pub superseded: ObjectNames,
    pub purged: Option<PurgedBucket>,
}

/// The epochs in which entries have died since their objects were last examined.
#[derive(Clone, Debug, Default, Wire)]
pub(crate) struct Unexamined {
    /// Before the present pass began, and since.
    pub earlier: RangeSet,
    pub later: RangeSet,
}

#[derive(Clone, Debug, Wire)]
pub(crate) enum ReclaimChange {
    #[wire(tag = 0)]
    BeginPass,
    /// The pass has got through this epoch.
    #[wire(tag = 1)]
    Examined(Origin, Epoch),
    /// A repair may have brought back dead entries, up to this epoch.
    #[wire(tag = 2)]
    Repaired(Origin, Epoch),
    #[wire(tag = 3)]
    Superseded(ObjectNames),
    #[wire(tag = 4)]
    Deleted(ObjectNames),
    #[wire(tag = 5)]
    Purged(PurgedBucket),
}

impl Reclaims {
    pub fn apply(&mut self, change: ReclaimChange, retention: &RetentionState) {
        match change {
            ReclaimChange::BeginPass => {
                for (origin, cutoffs) in &retention.cutoffs {
                    let all = || Unexamined { earlier: everything(cutoffs), later: RangeSet::default() };
                    let Unexamined { earlier, later } = self.unexamined.entry(*origin).or_insert_with(all);
                    std::mem::take(later)
                        .iter()
                        .for_each(|it| add(earlier, Epoch(*it.start()), Epoch(*it.end())));
                }
            }
            ReclaimChange::Examined(origin, through) => {
                self.unexamined.entry(origin).and_modify(|it| it.earlier.remove(0..=through.0));
            }
            ReclaimChange::Repaired(origin, through) => {
                self.unexamined.entry(origin).and_modify(|it| add(&mut it.later, Epoch(0), through));
                self.purged = None;
            }
            ReclaimChange::Purged(purged) => self.purged = Some(purged),
            ReclaimChange::Superseded(mut names) => self.superseded.append(&mut names),
            ReclaimChange::Deleted(names) => self.superseded.retain(|it| !names.contains(it)),
        }
    }

    /// Notes the epochs that cutoffs pass. To be called just before the change is applied to `retention`.
    pub fn follow(&mut self, change: &RetentionChange, retention: &RetentionState) {
        let RetentionChange::Cutoffs(origin, raised) = change else { return };
        let Some((unexamined, before)) = self.unexamined.get_mut(origin).zip(retention.cutoffs.get(origin))
        else {
            return;
        };
        let holds = retention.holds.get(origin).cloned().unwrap_or_default();
        let shards = raised.shards.iter().map(|(shard, stamp)| (before.erasable(shard, &holds), stamp));
        let topics = raised.topics.iter().map(|(topic, stamp)| (before.of_topic(*topic), *stamp));
        for (from, to) in shards.chain(topics).chain([(before.default, raised.default)]) {
            if from < to {
                let is_whole = from == Stamp::end_of(from.epoch());
                add(&mut unexamined.later, Epoch(from.epoch().0 + u64::from(is_whole)), to.epoch());
            }
        }
    }

    /// What trims had taken of a topic may have been kept until its deletion.
    pub fn follow_deletion(&mut self, topic: TopicId, shards: u32, retention: &RetentionState) {
        for (origin, cutoffs) in &retention.cutoffs {
            let trimmed = (0..shards).filter_map(|number| cutoffs.shards.get(topic.shard(number))).max();
            if let Some((unexamined, trimmed)) = self.unexamined.get_mut(origin).zip(trimmed) {
                add(&mut unexamined.later, Epoch(0), trimmed.epoch());
            }
        }
    }

    /// Whether a pass would have anything to examine in this origin's stream, up to an epoch.
    pub fn has_work(&self, origin: Origin, cutoffs: &Cutoffs, through: Epoch) -> bool {
        match self.unexamined.get(&origin) {
            Some(it) => it.earlier.overlaps(0..=through.0) || it.later.overlaps(0..=through.0),
            None => cutoffs.version > 0 && through > Epoch(0),
        }
    }
}

fn everything(cutoffs: &Cutoffs) -> RangeSet {
    let explicit = cutoffs.shards.highest_before(Shard(u64::MAX));
    let highest = cutoffs.topics.values().fold(cutoffs.default.max(explicit), |highest, it| highest.max(*it));
    RangeSet::from_iter([0..=highest.epoch().0])
}

fn add(epochs: &mut RangeSet, first: Epoch, last: Epoch) {
    epochs.insert(first.0..=last.0);
    if epochs.iter().nth(MAX_RANGES).is_some() {
        let all = epochs.iter().reduce(|all, it| *all.start()..=*it.end());
        *epochs = RangeSet::from_iter(all);
    }
}
