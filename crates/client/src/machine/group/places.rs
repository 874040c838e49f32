//! A group's place on each shard of its topics.
//!
//! Every member applies every commit. So this is a table, in which a commit takes time only for its own shards. A
//! bookmark would be rebuilt whole each time.

use std::ops::Range;
use std::sync::Arc;

use ring::digest;
use sennit_wire::{
    Bookmark, BookmarkPart, ClusterId, MAX_TOPIC_SHARDS, PerOrigin, Shard, Shards, Stamp, TopicId, Wire,
};

use crate::machine::{Entry, Topic};

const TOPIC_ROWS: usize = MAX_TOPIC_SHARDS as usize;

/// A hash of a group's topics and the places at which it started, by which a commit names them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
pub struct StartId(pub u32);

#[derive(Clone, Debug)]
pub struct Places {
    cluster: ClusterId,
    /// Ascending.
    topics: Vec<TopicId>,
    /// By topic, and then by shard number. Shards that moved together share a place, whose own `shards` are empty.
    table: Vec<Arc<BookmarkPart>>,
}

impl Places {
    pub fn beginning(cluster: ClusterId, mut topics: Vec<TopicId>) -> Self {
        topics.sort_unstable();
        let table = std::iter::repeat_n(Arc::default(), topics.len() * TOPIC_ROWS).collect();
        Self { cluster, topics, table }
    }

    pub fn new(topics: Vec<TopicId>, start: &Bookmark) -> Self {
        let mut places = Self::beginning(start.cluster, topics);
        places.advance_to(start);
        places
    }

    /// Commits store it, so it must never change. It hashes each place that differs from the one before, with its index.
    pub fn id(&self) -> StartId {
        let (mut changes, mut index, mut last) = (Vec::new(), 0, Default::default());
        for run in self.table.chunk_by(Arc::ptr_eq) {
            if run[0].place() != last {
                last = run[0].place();
                changes.push((index, last));
            }
            index += run.len() as u64;
        }
        let hash = digest::digest(&digest::SHA256, &(self.topics.clone(), changes).to_bytes());
        StartId(u32::from_be_bytes(*hash.as_ref().first_chunk().expect("a digest is longer")))
    }

    pub fn is_beginning(&self) -> bool {
        self.table.chunk_by(Arc::ptr_eq).all(|run| run[0].place() == PerOrigin::default())
    }

    /// Whether it has come as far as `other` on every shard.
    pub fn has_reached(&self, other: &Self) -> bool {
        other.bookmark().parts().iter().all(|part| self.covers(part))
    }

    /// For each shard and origin, the earlier of two places.
    pub fn lowest(&self, other: &Self) -> Self {
        let mut lowest = self.bookmark();
        lowest.rewind_to(&other.bookmark());
        Self::new(self.topics.clone(), &lowest)
    }

    /// Passes the work that a rival did from `start` to `end`, for each shard and origin on which it has come to that. These
    /// places were reached from `own_start`. All four have the same topics.
    ///
    /// Where `own_start` is beyond the rival's end, the rival has left atomic entries undone that it passed on other shards.
    /// They are due there, so those shards must first come as far as there can be one.
    pub fn pass_over(&mut self, own_start: &Self, start: &Self, end: &Self) {
        let mut undone = PerOrigin::<Stamp>::default();
        let is_new =
            |table: &[Arc<_>], index: usize| index == 0 || !Arc::ptr_eq(&table[index - 1], &table[index]);
        for index in
            (0..self.table.len()).filter(|it| is_new(&own_start.table, *it) || is_new(&end.table, *it))
        {
            let (began, done) = (own_start.table[index].place(), end.table[index].place());
            for (origin, began) in began.iter().filter(|(origin, began)| done[*origin] < *began) {
                undone[origin] = undone[origin].max(began);
            }
        }
        let mut first = 0;
        while first < self.table.len() {
            let tables = [&self.table, &start.table, &end.table];
            let is_alike = |index: &usize| tables.iter().all(|it| Arc::ptr_eq(&it[first], &it[*index]));
            let next = first + (first..self.table.len()).take_while(is_alike).count();
            let (mut place, mut to) = (self.table[first].on(Vec::new()), end.table[first].on(Vec::new()));
            let (reached, mut needed) = (place.place(), start.table[first].place());
            needed.merge(&undone);
            for (origin, from) in needed.iter() {
                if reached[origin] < from {
                    (to.delivered[origin], to.began[origin], to.anchors[origin]) = Default::default();
                }
            }
            if !reached.covers(&to.place()) {
                place.advance_to(&to);
                self.table[first..next].fill(Arc::new(place));
            }
            first = next;
        }
    }

    /// Moves each shard on past all that the bookmark has had of it. Other topics' shards are ignored.
    pub fn advance_to(&mut self, bookmark: &Bookmark) {
        for part in bookmark.parts() {
            for indexes in rows(&self.topics, &part) {
                for run in self.table[indexes].chunk_by_mut(Arc::ptr_eq) {
                    let mut place = run[0].on(Vec::new());
                    place.advance_to(&part);
                    if place != *run[0] {
                        run.fill(Arc::new(place));
                    }
                }
            }
        }
    }

    pub fn covers(&self, part: &BookmarkPart) -> bool {
        let mut runs = rows(&self.topics, part).flat_map(|indexes| self.table[indexes].chunk_by(Arc::ptr_eq));
        runs.all(|run| run[0].place().covers(&part.place()))
    }

    /// For every shard that the topics could have.
    pub fn bookmark(&self) -> Bookmark {
        let parts = self.topics.iter().zip(self.table.chunks(TOPIC_ROWS)).flat_map(|(topic, table)| {
            let mut next = 0;
            table.chunk_by(Arc::ptr_eq).map(move |run| {
                let first = topic.shard(next);
                next += run.len() as u32;
                run[0].on(vec![(first, topic.shard(next - 1))])
            })
        });
        Bookmark::from_parts(self.cluster, parts).expect("a group has a topic")
    }

    /// The entry's **home shard**, in a group that started here. That is the lowest of its [`key_shards`], or else of its
    /// others in the topics. Those on which the group began beyond it, as it may from a trim or a joined bookmark, do not count.
    /// Only its owner delivers the entry, so an atomic entry comes to the group once (G4).
    pub fn home_of(&self, entry: &Entry, key_shards: &[Shard]) -> Option<Shard> {
        key_shards.iter().chain(entry.shards()).copied().find(|shard| self.is_before(entry.stamp, *shard))
    }

    /// Whether the shard is one of the topics', and its place has yet to pass the stamp.
    pub fn is_before(&self, stamp: Stamp, shard: Shard) -> bool {
        let origin = stamp.origin();
        self.on(shard).is_some_and(|place| place.delivered[origin].max(place.began[origin]) < stamp)
    }

    pub fn lowest_on(&self, shards: impl Iterator<Item = Shard>) -> PerOrigin<Stamp> {
        let places = shards.filter_map(|shard| self.on(shard)).map(BookmarkPart::place);
        places.reduce(|one, other| one.lowest(&other)).unwrap_or_default()
    }

    pub fn on(&self, shard: Shard) -> Option<&BookmarkPart> {
        let topic = self.topics.binary_search(&shard.topic()?).ok()?;
        Some(&self.table[topic * TOPIC_ROWS + shard.number() as usize])
    }
}

/// Those of an atomic entry's shards that its own key chose in these topics, ascending. Each topic must have been looked up
/// since the entry was admitted. No later raise changes them.
pub fn key_shards<'a>(entry: &Entry, topics: impl IntoIterator<Item = &'a Topic>) -> Shards {
    let Some(key) = (entry.shards().len() > 1).then(|| entry.own_key()).flatten() else {
        return Shards::new();
    };
    let mut shards = Shards::from_iter(topics.into_iter().map(|it| it.shard_of_key_at(key, entry.stamp)));
    shards.retain(|shard| entry.shards().contains(shard));
    shards.sort_unstable();
    shards
}

/// Where the part's shards are in the table of these topics.
fn rows(topics: &[TopicId], part: &BookmarkPart) -> impl Iterator<Item = Range<usize>> {
    topics.iter().enumerate().flat_map(|(index, topic)| {
        let (lowest, highest) = topic.shard_range();
        let row = move |shard: Shard| index * TOPIC_ROWS + shard.number() as usize;
        let clipped = part.shards.iter().map(move |(first, last)| (lowest.max(*first), highest.min(*last)));
        clipped.filter(|(first, last)| first <= last).map(move |(first, last)| row(first)..row(last) + 1)
    })
}
