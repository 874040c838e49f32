//! An ordered map from streams, with lookups in constant time. The protocol asks for a tip dozens of times for each record.

use std::ops::{Bound, Index};

use sennit_wire::{MAX_ORIGINS, Stream};

#[derive(Debug, Default)]
pub struct StreamMap<V> {
    /// Ascending.
    streams: Vec<Stream>,
    values: Vec<V>,
    /// For each origin and lane, the stream's place in those. A place beyond their end means none.
    places: [Vec<u32>; MAX_ORIGINS],
}

impl<V: Default> StreamMap<V> {
    #[inline]
    fn place(&self, stream: Stream) -> Option<usize> {
        let Some(lanes) = self.places.get(usize::from(stream.origin.0)) else {
            return self.streams.binary_search(&stream).ok();
        };
        lanes
            .get(usize::from(stream.lane.0))
            .map(|place| *place as usize)
            .filter(|it| *it < self.values.len())
    }

    #[inline]
    pub fn get(&self, stream: &Stream) -> Option<&V> {
        self.place(*stream).map(|place| &self.values[place])
    }

    pub fn get_mut(&mut self, stream: &Stream) -> Option<&mut V> {
        self.place(*stream).map(|place| &mut self.values[place])
    }

    pub fn get_or_default(&mut self, stream: Stream) -> &mut V {
        let place = self.place(stream).unwrap_or_else(|| self.insert(stream));
        &mut self.values[place]
    }

    fn insert(&mut self, new: Stream) -> usize {
        let first_moved = self.streams.partition_point(|stream| *stream < new);
        self.streams.insert(first_moved, new);
        self.values.insert(first_moved, V::default());
        for (place, stream) in self.streams.iter().enumerate().skip(first_moved) {
            if let Some(lanes) = self.places.get_mut(usize::from(stream.origin.0)) {
                let lane = usize::from(stream.lane.0);
                lanes.resize(lanes.len().max(lane + 1), u32::MAX);
                lanes[lane] = place as u32;
            }
        }
        first_moved
    }

    /// The first stream that is within a lower bound.
    pub fn first_from(&self, bound: Bound<Stream>) -> Option<(&Stream, &V)> {
        let place = self.streams.partition_point(|stream| match bound {
            Bound::Included(first) => *stream < first,
            Bound::Excluded(before) => *stream <= before,
            Bound::Unbounded => false,
        });
        self.iter().nth(place)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Stream, &V)> {
        self.into_iter()
    }

    pub fn keys(&self) -> impl Iterator<Item = &Stream> {
        self.streams.iter()
    }

    pub fn values(&self) -> std::slice::Iter<'_, V> {
        self.values.iter()
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut V> {
        self.values.iter_mut()
    }
}

impl<V: Default> Index<&Stream> for StreamMap<V> {
    type Output = V;

    fn index(&self, stream: &Stream) -> &V {
        self.get(stream).expect("the stream is in the map")
    }
}

impl<'a, V> IntoIterator for &'a StreamMap<V> {
    type Item = (&'a Stream, &'a V);
    type IntoIter = std::iter::Zip<std::slice::Iter<'a, Stream>, std::slice::Iter<'a, V>>;

    fn into_iter(self) -> Self::IntoIter {
        self.streams.iter().zip(&self.values)
    }
}

impl<'a, V> IntoIterator for &'a mut StreamMap<V> {
    type Item = (&'a Stream, &'a mut V);
    type IntoIter = std::iter::Zip<std::slice::Iter<'a, Stream>, std::slice::IterMut<'a, V>>;

    fn into_iter(self) -> Self::IntoIter {
        self.streams.iter().zip(&mut self.values)
    }
}
