//! A group's place on each shard of its topics.
//!
//! Every member applies every commit. So this is a table, in which a commit takes time only for its own shards. A
//! bookmark would be rebuilt whole each time.

use std::ops::Range;
use std::sync::Arc;

use sennit_wire::{Bookmark, BookmarkPart, ClusterId, MAX_TOPIC_SHARDS, PerOrigin, Shard, Stamp, TopicId};

use crate::machine::Entry;

const TOPIC_ROWS: usize = MAX_TOPIC_SHARDS as usize;

#[derive(Clone, Debug)]
pub struct Places {
    cluster: ClusterId,
    /// Ascending.
    topics: Vec<TopicId>,
    /// By topic, and then by shard number. Shards that moved together share a place, whose own `shards` are empty.
    table: Vec<Arc<BookmarkPart>>,
}

impl Places {
    pub fn new(mut topics: Vec<TopicId>, start: &Bookmark) -> Self {
        topics.sort_unstable();
        let beginning = std::iter::repeat_n(Arc::default(), topics.len() * TOPIC_ROWS);
        let mut places = Self { cluster: start.cluster, topics, table: beginning.collect() };
        places.advance_to(start);
        places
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

    /// The entry's **home shard**, if the group has yet to have the entry. That is the lowest of its shards in the
    /// topics. Only its owner delivers the entry, so an atomic entry comes to the group once (G4).
    pub fn unread_home(&self, entry: &Entry) -> Option<Shard> {
        let home = *entry.shards().iter().find(|shard| self.on(**shard).is_some())?;
        self.is_before(entry.stamp, home).then_some(home)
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

/// Where the part's shards are in the table of these topics.
fn rows(topics: &[TopicId], part: &BookmarkPart) -> impl Iterator<Item = Range<usize>> {
    topics.iter().enumerate().flat_map(|(index, topic)| {
        let (lowest, highest) = topic.shard_range();
        let row = move |shard: Shard| index * TOPIC_ROWS + shard.number() as usize;
        let clipped = part.shards.iter().map(move |(first, last)| (lowest.max(*first), highest.min(*last)));
        clipped.filter(|(first, last)| first <= last).map(move |(first, last)| row(first)..row(last) + 1)
    })
}
