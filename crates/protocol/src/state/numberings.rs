//! The gaps in named writers' numbers (D7). The [deduplication table](super::dedup) has only how far each has got.

use sennit_storage::RangeSet;
use sennit_wire::{Epoch, Era, MAX_GAPS, Numbering, Wire, WriterState};

use super::dedup::{DedupTable, WriterName};
use super::paged_map::{MAX_OPEN_WEIGHT, PagedMap, Row};

/// The most earlier eras and gaps in them that a lane lists for one writer.
const MAX_ERAS_AND_GAPS: usize = 2 * MAX_GAPS;

#[derive(Clone, Debug, Default, Wire)]
pub(crate) struct Numberings {
    names: PagedMap<WriterName, Gaps>,
    /// As in [`WriterState`].
    pub overruled_ms: u64,
    #[wire(since = 7)]
    multiples: PagedMap<WriterName, MultiplesThrough>,
}

/// As in [`WriterState::multiples_through`].
#[derive(Clone, Debug, Default, Wire)]
struct MultiplesThrough(u64);

impl Row for MultiplesThrough {
    fn weight(&self) -> usize {
        0
    }
}

#[derive(Clone, Debug, Default, Wire)]
struct Gaps {
    /// The name was first opened since names have had owners.
    is_new: bool,
    listed: RangeSet,
    /// From the first to the last number of the gaps that are no longer listed.
    forgotten: Option<(u64, u64)>,
    atomics_through: u64,
    era: Epoch,
    earlier: Vec<Era>,
    forgotten_eras_through: u64,
}

impl Row for Gaps {
    fn weight(&self) -> usize {
        self.listed.iter().count() + self.earlier_weight()
    }
}

impl Numberings {
    pub fn add_name(&mut self, name: WriterName) {
        self.update(name, |gaps| gaps.is_new = true);
    }

    /// It comes before `dedup` has the batch's outcome.
    pub fn record(&mut self, name: WriterName, numbering: &Numbering, dedup: &mut DedupTable) {
        self.update(name, |gaps| {
            if numbering.era > gaps.era {
                gaps.begin_era(numbering.era, dedup.end_era(name));
            }
            gaps.atomics_through = gaps.atomics_through.max(numbering.atomics_through);
            numbering.skipped.iter().for_each(|&(first, last)| gaps.listed.insert(first..=last));
            numbering.filled.iter().for_each(|&number| gaps.listed.remove(number..=number));
            gaps.forget_oldest();
        });
    }

    pub fn record_multiples(&mut self, name: WriterName, through: u64) {
        self.multiples.update(name, Some(MultiplesThrough(0)), |row| row.0 = row.0.max(through));
        self.multiples.close_beyond(MAX_OPEN_WEIGHT);
    }

    /// Adds what this table knows to what the deduplication table does.
    pub fn complete(&self, name: WriterName, state: WriterState) -> WriterState {
        let multiples_through = self.multiples.get(&name).map_or(0, |row| row.0);
        let state = WriterState { overruled_ms: self.overruled_ms, multiples_through, ..state };
        let Some(gaps) = self.names.get(&name) else { return WriterState { predates_owners: true, ..state } };
        WriterState {
            predates_owners: !gaps.is_new,
            gaps: gaps.listed.iter().map(|gap| gap.into_inner()).collect(),
            forgotten_gaps: gaps.forgotten,
            atomics_through: gaps.atomics_through,
            era: gaps.era,
            earlier: gaps.earlier.clone(),
            forgotten_eras_through: gaps.forgotten_eras_through,
            ..state
        }
    }

    fn update(&mut self, name: WriterName, change: impl FnOnce(&mut Gaps)) {
        self.names.update(name, Some(Gaps::default()), change);
        self.names.close_beyond(MAX_OPEN_WEIGHT);
    }
}

impl Gaps {
    fn begin_era(&mut self, era: Epoch, batched_through: u64) {
        let gaps = std::mem::take(&mut self.listed).iter().map(|gap| gap.into_inner()).collect();
        let ended = Era { fence: self.era, batched_through, gaps, forgotten_gaps: self.forgotten.take() };
        self.earlier.extend((batched_through > 0).then_some(ended));
        self.era = era;
        while self.earlier_weight() > MAX_ERAS_AND_GAPS {
            self.forgotten_eras_through =
                self.forgotten_eras_through.max(self.earlier.remove(0).batched_through);
        }
    }

    fn earlier_weight(&self) -> usize {
        self.earlier.iter().map(|era| 1 + era.gaps.len()).sum()
    }

    fn forget_oldest(&mut self) {
        let excess = self.listed.iter().take(self.listed.iter().count().saturating_sub(MAX_GAPS));
        let ranges = excess.map(|gap| gap.into_inner()).chain(self.forgotten);
        self.forgotten = ranges.reduce(|one, other| (one.0.min(other.0), one.1.max(other.1)));
        if let Some((first, last)) = self.forgotten {
            self.listed.remove(first..=last);
        }
    }
}
