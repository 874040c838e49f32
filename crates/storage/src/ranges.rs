//! A set of record indexes, kept as ranges.

use std::ops::RangeInclusive;

use sennit_wire::{Index, Wire};

/// The first and last index of each range. They ascend, and no two touch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub struct RangeSet(Vec<(Index, Index)>);

impl FromIterator<RangeInclusive<Index>> for RangeSet {
    fn from_iter<T: IntoIterator<Item = RangeInclusive<Index>>>(ranges: T) -> Self {
        let mut set = Self::default();
        ranges.into_iter().for_each(|range| set.insert(range));
        set
    }
}

impl RangeSet {
    /// Ascending.
    pub fn iter(&self) -> impl Iterator<Item = RangeInclusive<Index>> {
        self.0.iter().map(|(first, last)| *first..=*last)
    }

    /// The whole range that has this index.
    pub fn range_at(&self, index: Index) -> Option<RangeInclusive<Index>> {
        let (first, last) = self.0.get(self.0.partition_point(|(_, last)| *last < index))?;
        (*first <= index).then_some(*first..=*last)
    }

    pub fn insert(&mut self, range: RangeInclusive<Index>) {
        let (mut first, mut last) = range.into_inner();
        assert!(first <= last, "an empty range is never inserted");
        let start = self.0.partition_point(|held| held.1.saturating_add(1) < first);
        let end = self.0.partition_point(|held| held.0 <= last.saturating_add(1));
        if start < end {
            (first, last) = (first.min(self.0[start].0), last.max(self.0[end - 1].1));
        }
        self.0.splice(start..end, [(first, last)]);
    }

    pub fn remove(&mut self, range: RangeInclusive<Index>) {
        let (first, last) = range.into_inner();
        let start = self.0.partition_point(|held| held.1 < first);
        let end = self.0.partition_point(|held| held.0 <= last);
        if first <= last && start < end {
            let before = (self.0[start].0 < first).then(|| (self.0[start].0, first - 1));
            let after = (self.0[end - 1].1 > last).then(|| (last + 1, self.0[end - 1].1));
            self.0.splice(start..end, before.into_iter().chain(after));
        }
    }

    /// The parts of `range` that are in the set, ascending.
    pub fn within(&self, range: RangeInclusive<Index>) -> impl Iterator<Item = RangeInclusive<Index>> {
        let (first, last) = range.into_inner();
        let from_first = self.0[self.0.partition_point(|held| held.1 < first)..].iter();
        from_first.map(move |held| held.0.max(first)..=held.1.min(last)).take_while(|part| !part.is_empty())
    }

    /// The parts of `range` that are not in the set, ascending.
    pub fn gaps(&self, range: RangeInclusive<Index>) -> impl Iterator<Item = RangeInclusive<Index>> {
        let (mut next, last) = (*range.start(), *range.end());
        let parts = self.within(range).map(RangeInclusive::into_inner);
        parts.chain([(last.saturating_add(1), last)]).filter_map(move |(first, last)| {
            let gap = (next < first).then(|| next..=first - 1);
            next = last.saturating_add(1);
            gap
        })
    }

    pub fn overlaps(&self, range: RangeInclusive<Index>) -> bool {
        self.within(range).next().is_some()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn it_agrees_with_a_set_of_single_indexes() {
        let (mut ranges, mut singles) = (RangeSet::default(), BTreeSet::new());
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..5000 {
            let first = random.u64(..50);
            let range = first..=first + random.u64(..8);
            if random.bool() {
                ranges.insert(range.clone());
                singles.extend(range);
            } else {
                ranges.remove(range.clone());
                singles.retain(|index| !range.contains(index));
            }
            let asked = random.u64(..60)..=random.u64(..60);
            assert!(
                ranges.within(asked.clone()).flatten().eq(asked.clone().filter(|it| singles.contains(it)))
            );
            assert!(ranges.gaps(asked.clone()).flatten().eq(asked.filter(|it| !singles.contains(it))));
            assert!(ranges.0.is_sorted_by(|one, next| one.1 + 1 < next.0));
        }
    }
}
