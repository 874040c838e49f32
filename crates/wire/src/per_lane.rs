//! A table with an item for some of the lanes, such as the [data lanes](crate::Layout::data_lanes).

use std::ops::{Index, IndexMut};

use crate::Lane;

/// A lookup costs no more than in a `Vec`, and the lanes' numbers may have gaps.
#[derive(Clone, Debug)]
pub struct PerLane<T>(Vec<Option<T>>);

impl<T> PerLane<T> {
    #[inline]
    pub fn get(&self, lane: Lane) -> Option<&T> {
        self.0.get(usize::from(lane.0))?.as_ref()
    }

    #[inline]
    pub fn get_mut(&mut self, lane: Lane) -> Option<&mut T> {
        self.0.get_mut(usize::from(lane.0))?.as_mut()
    }

    /// The lane's item, which is made if there is none.
    pub fn get_or_insert_with(&mut self, lane: Lane, make: impl FnOnce() -> T) -> &mut T {
        let place = usize::from(lane.0);
        self.0.resize_with(self.0.len().max(place + 1), || None);
        self.0[place].get_or_insert_with(make)
    }

    /// In ascending order of lane, as are the other iterators.
    pub fn iter(&self) -> impl Iterator<Item = (Lane, &T)> {
        self.0.iter().zip(0..).filter_map(|(item, lane)| Some((Lane(lane), item.as_ref()?)))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (Lane, &mut T)> {
        self.0.iter_mut().zip(0..).filter_map(|(item, lane)| Some((Lane(lane), item.as_mut()?)))
    }

    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.0.iter().flatten()
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.0.iter_mut().flatten()
    }
}

impl<T> Default for PerLane<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> FromIterator<(Lane, T)> for PerLane<T> {
    fn from_iter<I: IntoIterator<Item = (Lane, T)>>(items: I) -> Self {
        let items = items.into_iter();
        let mut slots = Vec::with_capacity(items.size_hint().0);
        for (lane, item) in items {
            let place = usize::from(lane.0);
            slots.resize_with(slots.len().max(place + 1), || None);
            slots[place] = Some(item);
        }
        Self(slots)
    }
}

impl<T> Index<Lane> for PerLane<T> {
    type Output = T;

    #[inline]
    fn index(&self, lane: Lane) -> &T {
        self.get(lane).expect("the table has the lane")
    }
}

impl<T> IndexMut<Lane> for PerLane<T> {
    #[inline]
    fn index_mut(&mut self, lane: Lane) -> &mut T {
        self.get_mut(lane).expect("the table has the lane")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lanes_after_a_gap_keep_their_numbers() {
        let mut table = PerLane::from_iter([(Lane(3), 'c'), (Lane(0), 'a'), (Lane(1), 'b')]);
        table[Lane(3)] = 'd';
        assert_eq!([2, 3, 4].map(|lane| table.get(Lane(lane))), [None, Some(&'d'), None]);
        assert!(table.iter().eq([(Lane(0), &'a'), (Lane(1), &'b'), (Lane(3), &'d')]));
        assert!(table.iter_mut().map(|(lane, _)| lane.0).eq([0, 1, 3]));
    }
}
