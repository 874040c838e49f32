//! What a restore from a bucket kept of a stream's earlier history.
//!
//! A restore cuts by epoch, and an anchor names a record. So a place can be inside the cut while its anchor is not: the
//! record may hold later entries too, or be a bundle's, or just be the newest that a client had heard of. Snapshots and
//! groups keep such places in the log itself, and the restored log alone would refuse them all (O12).

use std::collections::{BTreeMap, BTreeSet};

use sennit_wire::{Epoch, Origin, Position, Stamp, Wire};

use super::generation_history::{Comparison, GenerationHistory};

/// For each origin's stream in a lane: one for each restore that it has been through, oldest first.
pub(crate) type RestorePoints = BTreeMap<Origin, Vec<RestorePoint>>;

#[derive(Clone, Debug, Default, Wire)]
pub(crate) struct RestorePoint {
    /// Every lane kept all of the origin's entries up to this epoch.
    pub cut: Epoch,
    /// The last record that kept its position.
    pub kept: Position,
    /// The old log, from that record to `end`, which had closed the cut.
    pub generation_history: GenerationHistory,
    pub end: Position,
    /// Those in which the origin's streams ended in the backup. Any other may be of another history, such as a rehearsal's.
    pub controller_epochs: BTreeSet<u64>,
}

impl RestorePoint {
    /// Whether the anchor's record was in the history that was restored, and all of that up to `place` was kept.
    pub fn has_kept(&self, place: Stamp, anchor: Position) -> bool {
        let was_in_history = match Comparison::of(anchor, &self.generation_history, self.end) {
            Comparison::Prefix => true,
            Comparison::Newer(generation) => {
                let controller_epoch = generation.controller_epoch();
                controller_epoch == self.end.generation.controller_epoch()
                    || self.controller_epochs.contains(&controller_epoch)
            }
            Comparison::Diverged => false,
        };
        place.epoch() <= self.cut && anchor.index > self.kept.index && was_in_history
    }
}

#[cfg(test)]
mod tests {
    use sennit_wire::{Generation, Lane};

    use super::*;

    #[test]
    fn only_a_place_inside_the_cut_and_of_the_restored_history_is_kept() {
        let at = |controller_epoch: u64, count, index| Position {
            generation: Generation(controller_epoch << Generation::COUNT_BITS | count),
            index,
        };
        let mut generation_history = GenerationHistory::default();
        [at(2, 5, 10), at(2, 6, 15)].into_iter().for_each(|it| generation_history.extend(it));
        let (kept, end, controller_epochs) = (at(2, 5, 10), at(2, 6, 20), [4].into());
        let point = RestorePoint { cut: Epoch(7), kept, generation_history, end, controller_epochs };
        let place = |epoch| Stamp::new(Epoch(epoch), 1, Lane(0), Origin(0));
        for anchor in [at(2, 5, 11), at(2, 6, 99), at(2, 7, 99), at(4, 1, 99)] {
            assert!(point.has_kept(place(7), anchor) && !point.has_kept(place(8), anchor), "{anchor:?}");
        }
        for other in [at(1, 1, 5), at(2, 4, 12), at(2, 5, 15), at(2, 5, 99), at(3, 1, 99), at(4, 1, 20)] {
            assert!(!point.has_kept(place(7), other), "{other:?}");
        }
    }
}
