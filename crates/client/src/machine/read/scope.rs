//! What a reader reads: which shards of which lanes, and from where.

use std::collections::{BTreeMap, BTreeSet};
use std::task::Poll;

use sennit_wire::{
    Bookmark, BookmarkPart, FilterDigest, KeyFilter, KeysDigest, Lane, Layout, PerOrigin, PlacedKey, Raise,
    Ranges, Selection, Shard, ShardSet, Splits, Stamp, difference, has_shard, shard_ranges, union,
};

use crate::ReadError;
use crate::machine::view::View;

/// Until every region has heard of a topic, one of them may create it with more shards. So a reader of such
/// a topic takes every shard that it could have, on every lane, and never misses an entry.
///
/// With a filter, it gives only those entries of the shards that named the filter's keys.
#[derive(Clone)]
pub struct Scope(pub Vec<ShardSet>, pub KeyFilter);

/// Some shards of one of this region's lanes, and the place that they all start from.
pub struct Group {
    pub lane: Lane,
    pub selection: Selection,
    pub keys: KeyFilter,
    pub start: PerOrigin<Stamp>,
}

impl Scope {
    /// As a bookmark has them.
    pub fn ranges(&self) -> Ranges {
        union(self.0.iter().map(|set| match *set {
            ShardSet::Key(key) if key.settled_among > 0 => (key.shard(), key.shard()),
            _ => set.range(),
        }))
    }

    /// A region that has joined since a key's topic was settled may put the key on any shard. Returns whether the ranges
    /// may have grown.
    pub fn unsettle_keys(&mut self, origins: u8) -> bool {
        let mut has_grown = false;
        for set in &mut self.0 {
            if let ShardSet::Key(key) = set
                && (1..origins).contains(&key.settled_among)
            {
                (key.settled_among, has_grown) = (0, true);
            }
        }
        has_grown
    }

    /// K4: takes on the shards that raises have added. It waits while the client has yet to look a topic up since the last
    /// fence that it heard of, and then says whether there are more.
    pub fn grow(&mut self, view: &View) -> Poll<bool> {
        let mut sets = self.0.clone();
        for (index, set) in self.0.iter().enumerate() {
            let (ShardSet::Topic { id, .. } | ShardSet::Key(PlacedKey { topic: id, .. })) = *set else {
                continue;
            };
            if view.topics.is_outdated(id) {
                return Poll::Pending;
            }
            match (&mut sets[index], view.topics.get(&id).filter(|topic| topic.is_raised())) {
                (ShardSet::Topic { shards, .. }, Some(topic)) => *shards = topic.shard_count().max(*shards),
                (&mut ShardSet::Key(key), Some(topic)) => {
                    let class = topic.key_class(key.shard()).map(ShardSet::One);
                    sets.extend(class.filter(|set| !self.0.contains(set)));
                }
                _ => {}
            }
        }
        let has_grown = sets != self.0;
        self.0 = sets;
        Poll::Ready(has_grown)
    }

    /// Those of its topics, in every region.
    pub fn raises(&self, view: &View) -> Vec<Raise> {
        let topics = BTreeSet::from_iter(self.0.iter().filter_map(|set| set.range().0.topic()));
        topics.iter().filter_map(|id| view.topics.get(id)).flat_map(|topic| topic.boundaries()).collect()
    }

    fn shards(&self, origins: u8) -> Vec<Shard> {
        let mut shards: Vec<_> = self.0.iter().flat_map(|set| set.possible_shards(origins)).collect();
        shards.sort_unstable();
        shards.dedup();
        shards
    }

    pub fn lanes(&self, view: &View) -> Result<Vec<(Lane, Selection)>, ReadError> {
        Self::lanes_of(view, self.shards(view.origins))
    }

    /// The shards must be ascending. A list of them takes an eighth of the memory of a scope.
    pub fn lanes_of(view: &View, shards: Vec<Shard>) -> Result<Vec<(Lane, Selection)>, ReadError> {
        let layout = view.layout;
        shards.iter().rev().try_for_each(|shard| layout.check_entry(*shard, &[]))?;
        match select(layout, shards.into_iter()) {
            lanes if lanes.is_empty() => Err(ReadError::NoShards),
            lanes if lanes.iter().all(|(_, selection)| selection.fits(layout)) => Ok(lanes),
            _ => Err(ReadError::TooManyShards),
        }
    }

    /// Whether it may have other streams or spans by the client's layout than by the one that gave it these lanes.
    pub fn has_split(&self, view: &View, before: &Splits, lanes: &[(Lane, Selection)]) -> bool {
        let has_added = |lanes: &[(Lane, Selection)]| {
            lanes.last().is_some_and(|(lane, _)| *lane > view.layout.epoch_lane())
        };
        before != view.layout.splits()
            && (has_added(lanes) || self.lanes(view).is_ok_and(|now| has_added(&now)))
    }

    /// The parts of a joined bookmark start apart, so that none reads what only another lacks.
    pub fn groups(&self, view: &View, bookmark: &Bookmark, start: PerOrigin<Stamp>) -> Vec<Group> {
        let (shards, mut groups) = (self.shards(view.origins), Vec::new());
        for part in bookmark.parts() {
            let mut place = part.place();
            place.merge(&start);
            let own = part.shards.iter().flat_map(|range| within(&shards, *range)).copied();
            let lanes = select(view.layout, own).into_iter();
            groups.extend(lanes.map(|(lane, selection)| Group {
                lane,
                selection,
                keys: self.1.clone(),
                start: place,
            }));
        }
        groups
    }

    /// The bookmark, with exactly this scope's ranges. One that was joined from a topic's shards will do for
    /// the topic. If the topic may have other shards, it says nothing of those, so they start at their beginning.
    ///
    /// A key's shards change, and those that it gains start at its place. Any other bookmark will do for a key if it has the
    /// key's shard in this region. It then says nothing of the key's other shards.
    pub fn adopt(&self, view: &View, bookmark: &Bookmark) -> Result<Bookmark, ReadError> {
        let (keys, others): (Vec<ShardSet>, Vec<_>) =
            self.0.iter().partition(|set| matches!(set, ShardSet::Key(_)));
        let (ranges, keys_topics) = (self.ranges(), union(keys.iter().map(|key| key.range())));
        if !bookmark.filter.includes(&FilterDigest::of(&self.1), &ranges) {
            return Err(ReadError::OtherKeys);
        }
        let has_same_keys = bookmark.keys.matches(KeysDigest::of(&self.0));
        let mut known: Vec<_> = others.iter().flat_map(|set| set.known_shards()).collect();
        known.retain(|shard| !has_shard(&keys_topics, *shard));
        if !has_same_keys {
            known.extend(keys.iter().flat_map(|key| key.known_shards()));
        }
        // A bookmark from before a raise has only the shards that the later ones were split from.
        let epoch = bookmark.lowest_place()[view.origin].epoch();
        let whole =
            union(self.0.iter().filter(|set| !matches!(set, ShardSet::One(_))).map(|set| set.range()));
        for shard in
            known.iter_mut().filter(|it| has_shard(&whole, **it) && !has_shard(&bookmark.shards, **it))
        {
            if let Some(topic) = shard.topic().and_then(|id| view.topics.get(&id)).filter(|it| it.is_raised())
            {
                *shard = topic.id().shard(shard.number() % topic.key_modulus_as_of(epoch));
            }
        }

        let own = difference(&union(bookmark.shards.iter().copied()), &difference(&keys_topics, &ranges));
        if !difference(&own, &ranges).is_empty() || !known.iter().all(|shard| has_shard(&own, *shard)) {
            return Err(ReadError::OtherShards);
        }
        let (named, classes) = (union(others.iter().map(|set| set.range())), classes_of(view, &keys));
        let unvouched = match has_same_keys {
            true => difference(&named, &classes),
            false => union(named.into_iter().chain(classes)),
        };
        let all = shard_ranges(&self.shards(view.origins));
        let shards = difference(&difference(&all, &own), &difference(&keys_topics, &unvouched));
        let mut adopted = match keys.is_empty() || has_same_keys {
            true => bookmark.clone(),
            false => bookmark.split_ranges(&own).map_err(|_| ReadError::OtherShards)?,
        };
        adopted.set_shards(union(own.into_iter().chain(difference(&all, &shards))));
        if !shards.is_empty() {
            let unread = Bookmark::new(bookmark.cluster, BookmarkPart { shards, ..BookmarkPart::default() });
            adopted = Bookmark::join([&adopted, &unread]).expect("they share no shard");
        }
        Ok(Bookmark { shards: ranges, from_ms: bookmark.from_ms, opened_at: bookmark.opened_at, ..adopted })
    }
}

/// The shards on which the regions that this one has heard from may have put the keys.
fn classes_of(view: &View, keys: &[ShardSet]) -> Ranges {
    let class = |shard: Shard| Some(view.topics.get(&shard.topic()?)?.key_class(shard));
    union(keys.iter().flat_map(|key| key.known_shards()).filter_map(class).flatten().map(|it| (it, it)))
}

/// Those of some ascending shards that are in an inclusive range.
fn within(shards: &[Shard], (first, last): (Shard, Shard)) -> &[Shard] {
    let from_first = &shards[shards.partition_point(|shard| *shard < first)..];
    &from_first[..from_first.partition_point(|shard| *shard <= last)]
}

/// Lists ascending shards under each lane that has held them.
fn select(layout: Layout, shards: impl Iterator<Item = Shard>) -> Vec<(Lane, Selection)> {
    let mut lanes = BTreeMap::<Lane, Vec<Shard>>::new();
    for shard in shards {
        layout.lanes_of(shard).for_each(|lane| lanes.entry(lane).or_default().push(shard));
    }
    let selection = |lane, shards: Vec<Shard>| match layout.shards_of(lane).eq(shards.iter().copied()) {
        true => Selection::All,
        false => Selection::Only(shards),
    };
    lanes.into_iter().map(|(lane, shards)| (lane, selection(lane, shards))).collect()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use sennit_wire::{Cluster, ClusterId, Epoch, Origin, Region, TopicId};

    use super::*;
    use crate::machine::Tuning;

    /// BUG-384. Looking at every shard for every part would take hours.
    #[test]
    fn a_bookmark_of_very_many_parts_is_quick_to_group() {
        let regions = vec![Region { name: "east".into(), nodes: Vec::new() }];
        let (id, authority) = (ClusterId(1), None);
        let cluster = Cluster {
            id,
            shards: 1,
            lanes: 1,
            stagger: 0,
            max_entry_bytes: 1,
            authority,
            kafka: Default::default(),
            regions,
        };
        let view = View::new(Arc::new(cluster), Origin(0), Tuning::default(), 0);
        let shards =
            Vec::from_iter((0..1024).flat_map(|topic| (0..1024).map(move |it| TopicId(topic).shard(it))));
        let parts = shards.chunks(16).zip(1..).map(|(shards, epoch)| {
            let mut part = BookmarkPart { shards: shard_ranges(shards), ..BookmarkPart::default() };
            part.began[Origin(0)] = Stamp::end_of(Epoch(epoch));
            part
        });
        let bookmark = Bookmark::from_parts(id, parts).unwrap();
        let scope = Scope(shards.iter().copied().map(ShardSet::One).collect(), sennit_wire::KeyFilter::NONE);
        let groups = scope.groups(&view, &bookmark, PerOrigin::default());
        let wanted = shards.chunks(16).map(|shards| Selection::Only(shards.to_vec()));
        assert!(groups.into_iter().map(|group| group.selection).eq(wanted));
    }
}
