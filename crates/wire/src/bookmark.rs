//! A reader's place, and how places are split and joined by shard.

use crate::{
    Anchor, ClusterId, Context, Decoder, Encoder, Malformed, Origin, PerOrigin, Shard, ShardSet, Stamp,
    Trailing, Wire,
};

/// Ascending inclusive ranges that do not touch. See [`shard_ranges`].
pub type Ranges = Vec<(Shard, Shard)>;

/// A reader's place: its shards, and the last stamp delivered from each origin. It resumes in any
/// region with nothing skipped or repeated.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Bookmark {
    pub cluster: ClusterId,
    pub shards: Ranges,
    pub delivered: PerOrigin<Stamp>,
    /// Where a reader that did not begin at the beginning began, for origins that have delivered
    /// nothing since. These are bounds and not entries, so no region waits to admit them.
    pub began: PerOrigin<Stamp>,
    /// One for each stamp that was delivered. Version 0.2 wrote none.
    pub anchors: Trailing<PerOrigin<Anchor>>,
    /// After a [join](Self::join), the shards that may be further on than the fields above say.
    pub ahead: Trailing<Vec<BookmarkPart>>,
}

/// Some of a bookmark's shards, with a place of their own. The fields are as in [`Bookmark`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub struct BookmarkPart {
    pub shards: Ranges,
    pub delivered: PerOrigin<Stamp>,
    pub began: PerOrigin<Stamp>,
    pub anchors: PerOrigin<Anchor>,
}

/// Bookmarks could not be split or joined.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BookmarkError {
    #[error("name at least one shard or bookmark")]
    Empty,
    #[error("the bookmark is not for all of those shards")]
    OtherShards,
    #[error("two of the bookmarks share a shard")]
    Overlap,
    #[error("the bookmarks come from different clusters")]
    OtherCluster,
}

/// As if derived, except that the anchors are written, even if there are none, when something follows them.
impl Wire for Bookmark {
    fn encode(&self, out: &mut Encoder) {
        self.cluster.encode(out);
        self.shards.encode(out);
        (self.delivered, self.began).encode(out);
        if self.ahead.0.is_empty() {
            self.anchors.encode(out)
        } else {
            self.anchors.0.encode(out)
        }
        self.ahead.encode(out);
    }

    fn decode(input: &mut Decoder) -> Result<Self, Malformed> {
        let ((cluster, shards), (delivered, began)) = Wire::decode(input)?;
        let (anchors, ahead) = Wire::decode(input)?;
        Ok(Self { cluster, shards, delivered, began, anchors, ahead })
    }
}

impl BookmarkPart {
    /// For each origin, the stamp at or below which a reader wants nothing more.
    pub fn place(&self) -> PerOrigin<Stamp> {
        let mut place = self.began;
        place.merge(&self.delivered);
        place
    }

    fn merge_delivered(&mut self, delivered: &PerOrigin<Stamp>, anchors: &PerOrigin<Anchor>) {
        for (origin, stamp) in delivered.iter() {
            if stamp > self.delivered[origin] {
                (self.delivered[origin], self.anchors[origin]) = (stamp, anchors[origin]);
            }
        }
    }
}

impl Bookmark {
    /// A bookmark whose shards are all at one place.
    pub fn new(cluster: ClusterId, BookmarkPart { shards, delivered, began, anchors }: BookmarkPart) -> Self {
        Self { cluster, shards, delivered, began, anchors: Trailing(anchors), ahead: Trailing::default() }
    }

    /// The same place, for only some of the shards. Readers of the pieces skip and repeat nothing on any
    /// shard, and each has its own shards in the region's order. An atomic entry comes to each that reads a
    /// shard of it.
    pub fn split(
        &self,
        shards: impl IntoIterator<Item = impl Into<ShardSet>>,
    ) -> Result<Self, BookmarkError> {
        self.split_ranges(&shards.into_iter().map(|set| set.into().range()).collect::<Vec<_>>())
    }

    /// Like [`Self::split`], for inclusive ranges in any order.
    pub fn split_ranges(&self, ranges: &[(Shard, Shard)]) -> Result<Self, BookmarkError> {
        let wanted = union(ranges.iter().copied());
        if !difference(&wanted, &self.shards).is_empty() {
            return Err(BookmarkError::OtherShards);
        }
        let narrow = |part: BookmarkPart| {
            let shards = difference(&part.shards, &difference(&part.shards, &wanted));
            (!shards.is_empty()).then_some(BookmarkPart { shards, ..part })
        };
        Self::from_parts(self.cluster, self.parts().into_iter().filter_map(narrow))
    }

    /// One bookmark for all of the shards, each of which keeps its place. A reader of it gets, in the region's
    /// order, every entry that any of its shards has yet to have. So an atomic entry comes again if only some of
    /// the readers had got it, and a shard that was behind may give the cause of an entry that another already gave.
    pub fn join<'a>(bookmarks: impl IntoIterator<Item = &'a Self>) -> Result<Self, BookmarkError> {
        let bookmarks: Vec<_> = bookmarks.into_iter().collect();
        let cluster = bookmarks.first().ok_or(BookmarkError::Empty)?.cluster;
        let mut ranges: Ranges = bookmarks.iter().flat_map(|it| it.shards.iter().copied()).collect();
        ranges.sort_unstable();
        if bookmarks.iter().any(|bookmark| bookmark.cluster != cluster) {
            Err(BookmarkError::OtherCluster)
        } else if ranges.windows(2).any(|pair| pair[0].1 >= pair[1].0) {
            Err(BookmarkError::Overlap)
        } else {
            Self::from_parts(cluster, bookmarks.into_iter().flat_map(Self::parts))
        }
    }

    /// Moves each shard on past all that `other` has had of it. No shard goes back, and none is added.
    pub fn advance_to(&mut self, other: &Self) {
        let (others, mut parts) = (other.parts(), Vec::new());
        for mut rest in self.parts() {
            for other in &others {
                let outside = difference(&rest.shards, &other.shards);
                let mut shared = BookmarkPart { shards: difference(&rest.shards, &outside), ..rest.clone() };
                shared.merge_delivered(&other.delivered, &other.anchors);
                shared.began.merge(&other.began);
                parts.push(shared);
                rest.shards = outside;
            }
            parts.push(rest);
        }
        let parts = parts.into_iter().filter(|part| !part.shards.is_empty());
        if let Ok(advanced) = Self::from_parts(self.cluster, parts) {
            *self = advanced;
        }
    }

    fn from_parts(
        cluster: ClusterId,
        parts: impl Iterator<Item = BookmarkPart>,
    ) -> Result<Self, BookmarkError> {
        let mut ahead: Vec<BookmarkPart> = Vec::new();
        for part in parts {
            match ahead.iter_mut().find(|it| (it.delivered, it.place()) == (part.delivered, part.place())) {
                Some(alike) => alike.shards = union(alike.shards.iter().copied().chain(part.shards)),
                None => ahead.push(part),
            }
        }
        let lowest = ahead.iter().map(BookmarkPart::place).reduce(|one, other| one.lowest(&other));
        let began = lowest.ok_or(BookmarkError::Empty)?;
        if ahead.len() == 1 {
            return Ok(Self::new(cluster, ahead.remove(0)));
        }
        let shards = union(ahead.iter().flat_map(|part| part.shards.iter().copied()));
        let all = Self::new(cluster, BookmarkPart { shards, began, ..BookmarkPart::default() });
        Ok(Self { ahead: Trailing(ahead), ..all })
    }

    fn common_part(&self) -> BookmarkPart {
        let Self { shards, delivered, began, anchors, .. } = self;
        BookmarkPart { shards: shards.clone(), delivered: *delivered, began: *began, anchors: anchors.0 }
    }

    /// Each shard once, with its whole place.
    pub fn parts(&self) -> Vec<BookmarkPart> {
        let (mut rest, mut parts) = (self.common_part(), Vec::new());
        for mut part in self.ahead.0.iter().cloned() {
            // A forged bookmark's parts may overlap, or lie outside it.
            let others = difference(&rest.shards, &union(part.shards));
            part.shards = difference(&rest.shards, &others);
            part.merge_delivered(&self.delivered, &self.anchors.0);
            part.began.merge(&self.began);
            rest.shards = others;
            parts.push(part);
        }
        parts.push(rest);
        parts.retain(|part| !part.shards.is_empty());
        parts
    }

    /// The stamp up to which the shard has had all of an origin's entries. None if it is not one of the shards.
    pub fn place_on(&self, shard: Shard, origin: Origin) -> Option<Stamp> {
        let own = self.ahead.0.iter().find(|part| has_shard(&part.shards, shard));
        let common = self.delivered[origin].max(self.began[origin]);
        has_shard(&self.shards, shard).then(|| own.map_or(common, |part| common.max(part.place()[origin])))
    }

    /// Whether it has all of `other`'s shards, and has had all that `other` has had of each. Of two readers in
    /// different regions, neither may cover the other.
    pub fn covers(&self, other: &Self) -> bool {
        let others = other.parts();
        let covers_part = |mine: &BookmarkPart, theirs: &BookmarkPart| {
            mine.place().covers(&theirs.place()) || difference(&theirs.shards, &mine.shards) == theirs.shards
        };
        self.cluster == other.cluster
            && difference(&other.shards, &self.shards).is_empty()
            && self.parts().iter().all(|mine| others.iter().all(|theirs| covers_part(mine, theirs)))
    }

    /// All that its readers were given.
    pub fn context(&self) -> Context {
        let mut all = self.common_part();
        self.ahead.0.iter().for_each(|part| all.merge_delivered(&part.delivered, &part.anchors));
        Context { cluster: self.cluster, seen: all.delivered, anchors: Trailing(all.anchors) }
    }

    /// Leaves out what the entries that have been delivered make needless.
    pub fn simplified(mut self) -> Self {
        let (delivered, place) = (self.delivered, self.common_part().place());
        self.ahead.0.retain(|part| !delivered.covers(&part.delivered) || !place.covers(&part.began));
        for (origin, _) in place.iter().filter(|(origin, stamp)| delivered[*origin] >= *stamp) {
            self.began[origin] = Stamp::ZERO;
        }
        self
    }
}

pub fn has_shard(ranges: &[(Shard, Shard)], shard: Shard) -> bool {
    ranges.get(ranges.partition_point(|(_, last)| *last < shard)).is_some_and(|(first, _)| *first <= shard)
}

/// Folds shards into inclusive ranges.
pub fn shard_ranges(shards: &[Shard]) -> Ranges {
    union(shards.iter().map(|shard| (*shard, *shard)))
}

/// Folds inclusive ranges, in any order, into the fewest.
pub fn union(ranges: impl IntoIterator<Item = (Shard, Shard)>) -> Ranges {
    let mut ranges: Ranges = ranges.into_iter().filter(|(first, last)| first <= last).collect();
    ranges.sort_unstable();
    ranges.dedup_by(|next, kept| {
        let touches = next.0.0 <= kept.1.0.saturating_add(1);
        if touches {
            kept.1 = kept.1.max(next.1);
        }
        touches
    });
    ranges
}

/// The shards of `ranges` that are not in `others`.
pub fn difference(ranges: &[(Shard, Shard)], others: &[(Shard, Shard)]) -> Ranges {
    let mut left = Vec::new();
    for &(first, last) in ranges {
        let mut next = Some(first);
        let later = &others[others.partition_point(|other| other.1 < first)..];
        for &(from, through) in later.iter().take_while(|other| other.0 <= last) {
            left.extend(next.filter(|next| *next < from).map(|next| (next, Shard(from.0 - 1))));
            next = through.0.checked_add(1).map(Shard);
        }
        left.extend(next.filter(|next| *next <= last).map(|next| (next, last)));
    }
    left
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Epoch, Lane};

    const EAST: Origin = Origin(0);

    fn stamp(epoch: u64) -> Stamp {
        Stamp::new(Epoch(epoch), 1, Lane(0), EAST)
    }

    fn at(shards: &[u32], epoch: u64) -> Bookmark {
        let shards = shard_ranges(&shards.iter().map(Shard::from).collect::<Vec<_>>());
        let mut part = BookmarkPart { shards, ..BookmarkPart::default() };
        part.delivered[EAST] = stamp(epoch);
        Bookmark::new(ClusterId(1), part)
    }

    #[test]
    fn a_join_keeps_each_place_and_a_split_gives_it_back() {
        let pieces = [at(&[0, 1, 5], 7), at(&[2], 9), at(&[3, 6], 7)];
        let joined: Bookmark = Bookmark::join(&pieces).unwrap().to_string().parse().unwrap();
        assert_eq!(
            (&joined.shards, joined.context().seen[EAST]),
            (&at(&[0, 1, 2, 3, 5, 6], 0).shards, stamp(9))
        );
        let places = [1, 2, 4].map(|shard| joined.place_on(Shard(shard), EAST));
        assert_eq!(places, [Some(stamp(7)), Some(stamp(9)), None]);
        assert_eq!(joined.split([2]).unwrap().simplified(), pieces[1]);
        assert_eq!(joined.split([6, 0]).unwrap().simplified(), at(&[0, 6], 7));
    }

    #[test]
    fn a_join_becomes_a_plain_bookmark_once_its_reader_has_passed_every_part() {
        let mut joined = Bookmark::join(&[at(&[0], 3), at(&[1], 9)]).unwrap();
        joined.delivered[EAST] = stamp(5);
        assert_eq!(joined.split([0]).unwrap().simplified(), at(&[0], 5));
        assert_eq!(joined.clone().simplified().split([1]).unwrap().simplified(), at(&[1], 9));
        joined.delivered[EAST] = stamp(9);
        assert_eq!(joined.simplified(), at(&[0, 1], 9));
    }

    #[test]
    fn advancing_takes_the_later_place_of_each_shared_shard() {
        let mut places = Bookmark::join(&[at(&[0, 1], 3), at(&[2, 3], 9)]).unwrap();
        places.advance_to(&at(&[1, 2, 4], 5));
        let expected = [3, 5, 9, 9].map(|epoch| Some(stamp(epoch)));
        assert_eq!([0, 1, 2, 3].map(|shard| places.place_on(Shard(shard), EAST)), expected);
        assert_eq!(places.place_on(Shard(4), EAST), None);
    }

    #[test]
    fn covering_is_judged_for_each_shard_and_origin() {
        let joined = Bookmark::join(&[at(&[0], 3), at(&[1], 9)]).unwrap();
        assert!(joined.covers(&joined) && joined.covers(&at(&[1], 9)) && at(&[0, 1, 2], 9).covers(&joined));
        assert!(
            !joined.covers(&at(&[0, 1], 4))
                && !at(&[0, 1], 8).covers(&joined)
                && !at(&[1], 9).covers(&joined)
        );
        let mut remote = at(&[0], 2);
        remote.delivered[Origin(1)] = Stamp::new(Epoch(1), 1, Lane(0), Origin(1));
        assert!(!remote.covers(&at(&[0], 3)) && !at(&[0], 3).covers(&remote));
    }

    #[test]
    fn what_would_skip_or_guess_is_refused() {
        let foreign = Bookmark { cluster: ClusterId(2), ..at(&[9], 1) };
        assert_eq!(at(&[0, 1], 1).split([1, 2]), Err(BookmarkError::OtherShards));
        assert_eq!(at(&[0], 1).split([0; 0]), Err(BookmarkError::Empty));
        assert_eq!(Bookmark::join(&[at(&[0, 1], 1), at(&[1], 2)]), Err(BookmarkError::Overlap));
        assert_eq!(Bookmark::join(&[at(&[0], 1), foreign]), Err(BookmarkError::OtherCluster));
    }

    #[test]
    fn ranges_agree_with_sets() {
        let ranges =
            |bits: u64| shard_ranges(&(0..6).filter(|it| bits >> it & 1 == 1).map(Shard).collect::<Vec<_>>());
        for (one, other) in (0..64).flat_map(|one| (0..64).map(move |other| (one, other))) {
            assert_eq!(difference(&ranges(one), &ranges(other)), ranges(one & !other));
            assert_eq!(union(ranges(one).into_iter().chain(ranges(other))), ranges(one | other));
        }
    }
}
