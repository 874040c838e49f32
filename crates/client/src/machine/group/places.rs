//! A group's place on each shard of its topic.
//!
//! Every member applies every commit. So this is a table, in which a commit takes time only for its own shards. A
//! bookmark would be rebuilt whole each time.

use std::sync::Arc;

use sennit_wire::{Bookmark, BookmarkPart, ClusterId, MAX_TOPIC_SHARDS, Shard, TopicId};

use crate::machine::Entry;

#[derive(Clone, Debug)]
pub struct Places {
    cluster: ClusterId,
    topic: TopicId,
    /// By shard number. Shards that moved together share a place, whose own `shards` are empty.
    table: Vec<Arc<BookmarkPart>>,
}

impl Places {
    pub fn new(topic: TopicId, start: &Bookmark) -> Self {
        let beginning = std::iter::repeat_n(Arc::default(), MAX_TOPIC_SHARDS as usize);
        let mut places = Self { cluster: start.cluster, topic, table: beginning.collect() };
        places.advance_to(start);
        places
    }

    /// Moves each shard on past all that the bookmark has had of it. Other topics' shards are ignored.
    pub fn advance_to(&mut self, bookmark: &Bookmark) {
        for part in bookmark.parts() {
            for indexes in self.indexes(&part) {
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
        let mut runs = self.indexes(part).flat_map(|indexes| self.table[indexes].chunk_by(Arc::ptr_eq));
        runs.all(|run| run[0].place().covers(&part.place()))
    }

    /// Where the part's shards are in the table.
    fn indexes<'a>(&self, part: &'a BookmarkPart) -> impl Iterator<Item = std::ops::Range<usize>> + use<'a> {
        let (lowest, highest) = self.topic.shard_range();
        let clipped = part.shards.iter().map(move |(first, last)| (lowest.max(*first), highest.min(*last)));
        clipped.filter(|(first, last)| first <= last).map(|(first, last)| index(first)..index(last) + 1)
    }

    /// For every shard that the topic could have.
    pub fn bookmark(&self) -> Bookmark {
        let mut next = 0;
        let parts = self.table.chunk_by(Arc::ptr_eq).map(|run| {
            let first = self.topic.shard(next);
            next += run.len() as u32;
            run[0].on(vec![(first, self.topic.shard(next - 1))])
        });
        Bookmark::from_parts(self.cluster, parts).expect("a topic has shards")
    }

    /// The entry's **home shard**, if the group has yet to have the entry. That is the lowest of its shards in the
    /// topic. Only its owner delivers the entry, so an atomic entry comes to the group once (G4).
    pub fn unread_home(&self, entry: &Entry) -> Option<Shard> {
        let home = *entry.shards().iter().find(|shard| shard.topic() == Some(self.topic))?;
        self.is_before(entry, home).then_some(home)
    }

    /// Whether the shard is the topic's, and its place has yet to pass the entry.
    pub fn is_before(&self, entry: &Entry, shard: Shard) -> bool {
        shard.topic() == Some(self.topic) && {
            let (place, origin) = (&self.table[index(shard)], entry.origin());
            place.delivered[origin].max(place.began[origin]) < entry.stamp
        }
    }
}

fn index(shard: Shard) -> usize {
    shard.number() as usize
}
