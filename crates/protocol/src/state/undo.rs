//! An undo log of what a lane holds besides entries: its trims, and the region's topics and retention.
//!
//! A manifest has a lane's newest state, but a restore keeps only the entries up to its cut, which no lane knows
//! beforehand. So each such change is dated with its epoch, and leaves a *step* that says what it replaced. Steps stay in
//! the lane's state until they are in a file of the bucket. A restore takes back those from beyond its cut (O5).

use std::collections::BTreeMap;

use sennit_wire::{Cutoffs, Epoch, EpochVector, Origin, RegionSettings, Retain, Shard, Stamp, TopicId, Wire};

use super::{CatalogueChange, CatalogueEntry, Change, LaneState, RetentionChange, ShardCount};

#[derive(Clone, Debug, Default, Wire)]
pub(crate) struct UndoLog {
    /// The epoch of the changes that follow. It is zero in the records of older releases, which leave no steps.
    pub date: Epoch,
    pub recent: UndoSteps,
    /// When the region last shortened any retention. Only the epoch lane is sure to know. Another knows before it obeys.
    pub shortened_in: Epoch,
    /// The explicit cutoffs that each deleted topic had. Its later ones follow from the deletion, whenever they came.
    pub before_deletion: CutoffsByTopic,
}

pub(crate) type CutoffsByTopic = BTreeMap<TopicId, BTreeMap<(Origin, Shard), Stamp>>;

/// Consecutive steps, oldest first, each with the epoch of its change.
#[derive(Clone, Debug, Default, Wire)]
pub(crate) struct UndoSteps {
    pub start: UndoMark,
    pub steps: Vec<(Epoch, Undo)>,
}

/// A place between two steps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Wire)]
pub(crate) struct UndoMark {
    /// How many come before it, and the newest epoch of any of those.
    pub count: u64,
    pub newest: Epoch,
}

/// What a change replaced.
#[derive(Clone, Debug, Wire)]
pub(crate) enum Undo {
    /// Some shards' explicit cutoffs in one origin's stream.
    #[wire(tag = 0)]
    Trim(Origin, Vec<(Shard, Stamp)>),
    #[wire(tag = 1)]
    Topic { id: TopicId, before: Option<Box<CatalogueEntry>>, is_shortened: bool },
    #[wire(tag = 2)]
    Settings { before: RegionSettings, is_shortened: bool },
    /// Retention was suspended.
    #[wire(tag = 3)]
    Suspension,
    /// How far retention had got when the lane heard of a shorter one: its cutoffs, and the epochs that it had trimmed whole.
    #[wire(tag = 4)]
    Expiry { cutoffs: BTreeMap<Origin, Cutoffs>, trimmed: EpochVector },
}

#[derive(Clone, Copy, Debug, Wire)]
pub(crate) enum UndoChange {
    #[wire(tag = 0)]
    Date(Epoch),
    /// The lane is about to obey a retention that was shortened in this epoch.
    #[wire(tag = 1)]
    Shortened(Epoch),
    /// The state need no longer keep the first so many steps.
    #[wire(tag = 2)]
    Forget(u64),
}

impl UndoSteps {
    pub fn end(&self) -> UndoMark {
        self.mark_after(self.steps.len())
    }

    fn mark_after(&self, steps: usize) -> UndoMark {
        let epochs = self.steps[..steps].iter().map(|(epoch, _)| *epoch);
        UndoMark {
            count: self.start.count + steps as u64,
            newest: epochs.fold(self.start.newest, Epoch::max),
        }
    }

    fn forget(&mut self, count: u64) {
        let steps = count.saturating_sub(self.start.count).min(self.steps.len() as u64) as usize;
        self.start = self.mark_after(steps);
        self.steps = self.steps.split_off(steps);
    }

    /// About how many stamps would take as much room.
    pub fn weight(&self) -> usize {
        let weight = |(_, step): &(Epoch, Undo)| match step {
            Undo::Trim(_, shards) => shards.len(),
            Undo::Expiry { cutoffs, .. } => 1 + cutoffs.values().map(|it| it.topics.len()).sum::<usize>(),
            Undo::Topic { .. } | Undo::Settings { .. } | Undo::Suspension => 4,
        };
        self.steps.iter().map(weight).sum()
    }
}

impl Undo {
    pub fn is_shortened(&self) -> bool {
        matches!(self, Self::Topic { is_shortened: true, .. } | Self::Settings { is_shortened: true, .. })
    }

    /// The step that this change leaves, if any. `state` is from before it.
    pub fn of(state: &LaneState, change: &Change) -> Option<Self> {
        match change {
            Change::Retention(change) => Self::of_retention(state, change),
            Change::Catalogue(change) => Self::of_catalogue(state, change),
            // A backup begins with the retention that the region has as it gets its bucket.
            Change::Settings(after) if state.settings.bucket.is_some() => {
                let limits = |it: &RegionSettings| {
                    [it.retain_age_ms, it.retain_bytes].map(|it| it.unwrap_or(u64::MAX))
                };
                let (old, new) = (limits(&state.settings), limits(after));
                let is_shortened = new[0] < old[0] || new[1] < old[1];
                (old != new).then(|| Self::Settings { before: state.settings.clone(), is_shortened })
            }
            _ => None,
        }
    }

    fn of_retention(state: &LaneState, change: &RetentionChange) -> Option<Self> {
        match change {
            RetentionChange::Cutoffs(origin, Cutoffs { shards, .. })
            | RetentionChange::HeldCutoffs(origin, shards) => {
                let live = shards.iter().filter(|(shard, _)| !state.shard_counts.is_deleted(*shard));
                let before = |shard| state.retention.cutoffs.get(origin)?.shards.get(shard);
                let shards =
                    Vec::from_iter(live.map(|(shard, _)| (shard, before(shard).unwrap_or_default())));
                (!shards.is_empty()).then_some(Self::Trim(*origin, shards))
            }
            RetentionChange::Suspend(false) => Some(Self::Suspension),
            _ => None,
        }
    }

    fn of_catalogue(state: &LaneState, change: &CatalogueChange) -> Option<Self> {
        let (id, logged) = match change {
            CatalogueChange::Logged(_, definition) => (definition.validate().ok()?, Some(definition)),
            CatalogueChange::KeyModuli(id, _) | CatalogueChange::Recreated(id, _) => (*id, None),
            CatalogueChange::LoggedFor(_)
            | CatalogueChange::CreatedBy(_)
            | CatalogueChange::Joined
            | CatalogueChange::UnheardLanes(_) => {
                return None;
            }
        };
        let before = state.catalogue.topics.get(&id);
        let is_shortened =
            before.filter(|it| !it.is_deleted()).zip(logged).is_some_and(|(before, logged)| {
                let after = before.definition.merged(logged);
                // A deleted topic no longer holds back the region's retention.
                let retain = if after.options.is_deleted { Retain::Default } else { after.retain() };
                may_keep_less(before.definition.retain(), retain)
            });
        Some(Self::Topic { id, before: before.cloned().map(Box::new), is_shortened })
    }
}

fn may_keep_less(before: Retain, after: Retain) -> bool {
    match (before, after) {
        (_, Retain::Forever) => false,
        (Retain::For(before), Retain::For(after)) => after < before,
        _ => before != after,
    }
}

impl LaneState {
    /// The topic that this change tells the lane is deleted, if that is news.
    pub fn newly_deleted(&self, change: &Change) -> Option<(TopicId, u32)> {
        let &Change::ShardCount(topic, count) = change else { return None };
        let shards = ShardCount(count).deleted_shards();
        (shards > 0 && self.shard_counts.of(topic).deleted_shards() == 0).then_some((topic, shards))
    }

    /// To be called just before the change is applied.
    pub fn remember_for_undo(&mut self, change: &Change) {
        let date = self.undo.date;
        if date == Epoch(0) {
            return;
        }
        if let Some(step) = Undo::of(self, change) {
            if step.is_shortened() {
                self.undo.shortened_in = date;
            }
            self.undo.recent.steps.push((date, step));
        } else if let Some((topic, shards)) = self.newly_deleted(change) {
            let cutoffs = self.retention.cutoffs.iter().flat_map(|(origin, cutoffs)| {
                let shards = (0..shards).map(|number| topic.shard(number));
                shards.filter_map(|shard| Some(((*origin, shard), cutoffs.shards.get(shard)?)))
            });
            self.undo.before_deletion.insert(topic, cutoffs.collect());
        }
    }

    pub(super) fn apply_to_undo(&mut self, change: UndoChange) {
        match change {
            UndoChange::Date(epoch) => self.undo.date = epoch,
            UndoChange::Forget(count) => self.undo.recent.forget(count),
            UndoChange::Shortened(epoch) => {
                let (mut cutoffs, mut trimmed) = (self.retention.cutoffs.clone(), EpochVector::default());
                cutoffs.values_mut().for_each(|it| it.shards.clear());
                for (origin, through) in self.retention.trimmed() {
                    trimmed[origin] = through.closed;
                }
                self.undo.recent.steps.push((epoch, Undo::Expiry { cutoffs, trimmed }));
                self.undo.shortened_in = epoch;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_trim_with_a_hold_leaves_a_step_too() {
        let (origin, shard) = (Origin(0), Shard(1));
        let trim = |epoch| {
            RetentionChange::HeldCutoffs(origin, [(shard, Stamp::end_of(Epoch(epoch)))].into_iter().collect())
        };
        let mut state = LaneState::default();
        state.retention.apply(trim(1));
        let step = Undo::of(&state, &Change::Retention(Box::new(trim(2))));
        assert!(matches!(step, Some(Undo::Trim(_, before)) if before == [(shard, Stamp::end_of(Epoch(1)))]));
    }
}
