//! A reader's place, and how places are split and joined by shard.
//!
//! Any client can forge a bookmark. So the decoder checks that its ranges ascend and that its parts are disjoint, and
//! every operation takes O(n log n) time in the number of ranges.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use crate::{
    Anchor, ClusterId, Context, Decoder, Encoder, FilterDigest, KeyHash, Malformed, Origin, PerOrigin, Shard,
    ShardSet, SignedPositions, Stamp, StreamState, Trailing, Wire,
};

/// Ascending inclusive ranges that do not touch. See [`shard_ranges`].
pub type Ranges = Vec<(Shard, Shard)>;

/// A reader's place: its shards, and the last stamp delivered from each origin. It resumes in any
/// region with nothing skipped or repeated.
#[derive(Clone, Debug, Eq)]
pub struct Bookmark {
    pub cluster: ClusterId,
    pub shards: Ranges,
    pub delivered: PerOrigin<Stamp>,
    /// Where a reader that did not begin at the beginning began, for origins that have delivered
    /// nothing since. These are bounds and not entries, so no region waits to admit them.
    pub began: PerOrigin<Stamp>,
    /// For each origin, which history the place is in.
    pub anchors: Trailing<PerOrigin<Anchor>>,
    /// After a [join](Self::join), the shards that may be further on than the fields above say.
    pub ahead: Trailing<Vec<BookmarkPart>>,
    /// The keys that its reader named, if any.
    pub keys: KeysDigest,
    /// The keys that its reader was limited to, if any. It has passed over the other entries of their shards.
    pub filter: FilterDigest,
    /// The time from which its reader began, in milliseconds since 1970, or zero. An origin that has delivered nothing may yet
    /// bring earlier entries, which a reader passes over.
    pub from_ms: u64,
    /// Where its region's log ended when its reader began, if that time had passed by then, or else zero. An entry that follows
    /// this is not earlier, whatever its head's clock says.
    pub opened_at: Stamp,
    /// Its reader began with the oldest entries and had yet to find them, so a read from here looks for them again.
    /// Only the text keeps this. A snapshot or a group must have an exact place, and gets the one above.
    pub is_from_oldest: bool,
    /// C10: the records that its reader's entries came from. The text and a snapshot keep these. The append that stores a
    /// group's place brings them to its own record.
    pub signed: SignedPositions,
}

/// Stands for the keys that a reader named. A key's shards change as its topic settles or is raised, and as regions are
/// added. So its bookmark is a place on whichever shards have it, where any other says nothing of shards that it lacks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Wire)]
pub struct KeysDigest(u64);

impl KeysDigest {
    /// A sum, so that the digests of joined bookmarks add up. Whole topics count too, if they are read beside keys.
    pub fn of(sets: &[ShardSet]) -> Self {
        if !sets.iter().any(|set| matches!(set, ShardSet::Key(_))) {
            return Self::default();
        }
        let named = BTreeSet::from_iter(sets.iter().filter_map(|set| match *set {
            ShardSet::One(_) => None,
            ShardSet::Topic { id, .. } => Some((id, (0, 0))),
            ShardSet::Key(key) => {
                Some((key.topic, (key.hashes.by(KeyHash::Crc32c), key.hashes.by(KeyHash::Murmur2))))
            }
        }));
        let digest = |bytes: &[u8]| {
            Self(u64::from(KeyHash::Murmur2.of(bytes)) << 32 | u64::from(KeyHash::Crc32c.of(bytes)))
        };
        named.iter().map(|it| digest(&it.to_bytes())).fold(Self::default(), Self::plus)
    }

    fn plus(self, other: Self) -> Self {
        Self(self.0.wrapping_add(other.0))
    }

    /// Whether both stand for some keys, and for the same ones.
    pub fn matches(self, other: Self) -> bool {
        self == other && self != Self::default()
    }
}

/// Two bookmarks are equal if they are the same place in the same entries, whatever was named or signed on the way there.
impl PartialEq for Bookmark {
    fn eq(&self, other: &Self) -> bool {
        let Self {
            cluster,
            shards,
            delivered,
            began,
            anchors,
            ahead,
            is_from_oldest,
            filter,
            from_ms: _,
            opened_at: _,
            keys: _,
            signed: _,
        } = self;
        (cluster, shards, delivered, began) == (&other.cluster, &other.shards, &other.delivered, &other.began)
            && (anchors, ahead, is_from_oldest) == (&other.anchors, &other.ahead, &other.is_from_oldest)
            && *filter == other.filter
    }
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

/// As if derived, except that an optional field is written, even if it is empty, when something follows it.
impl Wire for Bookmark {
    fn encode(&self, out: &mut Encoder) {
        self.cluster.encode(out);
        self.shards.encode(out);
        (self.delivered, self.began).encode(out);
        let is_filtered = !self.filter.keys().is_empty() || self.from_ms > 0;
        if self.ahead.0.is_empty() && self.keys == KeysDigest::default() && !is_filtered {
            return self.anchors.encode(out);
        }
        self.anchors.0.encode(out);
        self.ahead.0.encode(out);
        if !is_filtered {
            return Trailing(self.keys).encode(out);
        }
        self.keys.encode(out);
        self.filter.encode(out);
        Trailing((self.from_ms, self.opened_at)).encode(out);
    }

    fn decode(input: &mut Decoder) -> Result<Self, Malformed> {
        Self::decode_up_to(input, usize::MAX)
    }
}

impl BookmarkPart {
    /// For each origin, the stamp at or below which a reader wants nothing more.
    pub fn place(&self) -> PerOrigin<Stamp> {
        let mut place = self.began;
        place.merge(&self.delivered);
        place
    }

    /// The same place, on other shards.
    pub fn on(&self, shards: Ranges) -> Self {
        Self { shards, ..*self }
    }

    /// Moves on past all that `other` has had, whichever shards that has.
    pub fn advance_to(&mut self, other: &Self) {
        let (mine, theirs) = (self.place(), other.place());
        for (origin, anchor) in other.anchors.iter() {
            if theirs[origin] > mine[origin] || self.anchors[origin] == Anchor::default() {
                self.anchors[origin] = anchor;
            }
        }
        self.delivered.merge(&other.delivered);
        self.began.merge(&other.began);
    }
}

impl Bookmark {
    /// A bookmark whose shards are all at one place.
    pub fn new(cluster: ClusterId, BookmarkPart { shards, delivered, began, anchors }: BookmarkPart) -> Self {
        Self {
            cluster,
            shards,
            delivered,
            began,
            anchors: Trailing(anchors),
            ahead: Trailing::default(),
            keys: KeysDigest::default(),
            filter: FilterDigest::default(),
            from_ms: 0,
            opened_at: Stamp::ZERO,
            is_from_oldest: false,
            signed: SignedPositions::default(),
        }
    }

    /// Decodes one that has at most `max_parts`. A part takes over a hundred times its encoded size in memory.
    pub fn decode_up_to(input: &mut Decoder, max_parts: usize) -> Result<Self, Malformed> {
        let (((cluster, shards), (delivered, began)), anchors) = Wire::decode(input)?;
        let ahead = if input.remaining() == 0 { Vec::new() } else { input.list_of_at_most(max_parts)? };
        let (keys, filter) = (Trailing::decode(input)?.0, Trailing::decode(input)?.0);
        let (from_ms, opened_at) = Trailing::decode(input)?.0;
        let bookmark = Self {
            cluster,
            shards,
            delivered,
            began,
            anchors,
            ahead: Trailing(ahead),
            keys,
            filter,
            from_ms,
            opened_at,
            is_from_oldest: false,
            signed: SignedPositions::default(),
        };
        if bookmark.is_sound() {
            Ok(bookmark)
        } else {
            Err(Malformed("a bookmark's shards are out of order"))
        }
    }

    fn is_sound(&self) -> bool {
        let mut ahead: Ranges = self.ahead.0.iter().flat_map(|part| part.shards.iter().copied()).collect();
        ahead.sort_unstable();
        is_ascending(&self.shards)
            && self.ahead.0.iter().all(|part| !part.shards.is_empty() && is_ascending(&part.shards))
            && is_ascending(&ahead)
            && difference(&ahead, &self.shards).is_empty()
            && self.filter.keys().is_sorted()
    }

    /// The same place, for only some of the shards. Readers of the pieces skip and repeat nothing on any
    /// shard, and each has its own shards in the region's order. An atomic entry comes to each that reads a
    /// shard of it. For a key, the piece keeps all that this has of the topic, and the key's reader takes what it needs.
    pub fn split(
        &self,
        shards: impl IntoIterator<Item = impl Into<ShardSet>>,
    ) -> Result<Self, BookmarkError> {
        let (sets, mut ranges) = (Vec::from_iter(shards.into_iter().map(Into::into)), Vec::new());
        for set in &sets {
            let whole = [set.range()];
            match set {
                ShardSet::Key(_) => match difference(&whole, &difference(&whole, &self.shards)) {
                    held if held.is_empty() => return Err(BookmarkError::OtherShards),
                    held => ranges.extend(held),
                },
                _ => ranges.extend(whole),
            }
        }
        let keys = if self.keys == KeysDigest::of(&sets) { self.keys } else { KeysDigest::default() };
        Ok(Self { keys, ..self.split_ranges(&ranges)? })
    }

    /// Like [`Self::split`], for inclusive ranges in any order.
    pub fn split_ranges(&self, ranges: &[(Shard, Shard)]) -> Result<Self, BookmarkError> {
        let wanted = union(ranges.iter().copied());
        if !difference(&wanted, &self.shards).is_empty() {
            return Err(BookmarkError::OtherShards);
        }
        let narrow =
            |part: &BookmarkPart| part.on(difference(&part.shards, &difference(&part.shards, &wanted)));
        let split = Self::from_parts(self.cluster, self.parts().iter().map(narrow))?;
        let (filter, from_ms) = (self.filter.on(&wanted), self.from_ms);
        Ok(Self {
            filter,
            from_ms,
            opened_at: self.opened_at,
            is_from_oldest: self.is_from_oldest,
            signed: self.signed.clone(),
            ..split
        })
    }

    /// One bookmark for all of the shards, each of which keeps its place. A reader of it gets, in the region's
    /// order, every entry that any of its shards has yet to have. So an atomic entry comes again if only some of
    /// the readers had got it, and a shard that was behind may give the cause of an entry that another already gave.
    /// The reader's first entry then says that the order starts anew.
    pub fn join<'a>(bookmarks: impl IntoIterator<Item = &'a Self>) -> Result<Self, BookmarkError> {
        let bookmarks: Vec<_> = bookmarks.into_iter().collect();
        let cluster = bookmarks.first().ok_or(BookmarkError::Empty)?.cluster;
        let mut ranges: Ranges = bookmarks.iter().flat_map(|it| it.shards.iter().copied()).collect();
        ranges.sort_unstable();
        if bookmarks.iter().any(|bookmark| bookmark.cluster != cluster) {
            Err(BookmarkError::OtherCluster)
        } else if !is_ascending(&ranges) {
            Err(BookmarkError::Overlap)
        } else {
            let is_from_oldest = bookmarks.iter().all(|it| it.is_from_oldest);
            let (mut signed, openings) =
                (SignedPositions::default(), bookmarks.iter().map(|it| it.opened_at));
            signed.merge(bookmarks.iter().flat_map(|it| it.signed.iter()));
            Ok(Self {
                keys: bookmarks.iter().map(|it| it.keys).fold(KeysDigest::default(), KeysDigest::plus),
                filter: bookmarks.iter().flat_map(|it| it.filter.keys().iter().copied()).collect(),
                from_ms: bookmarks.iter().map(|it| it.from_ms).min().unwrap_or_default(),
                opened_at: openings.filter(|it| *it > Stamp::ZERO).min().unwrap_or_default(),
                is_from_oldest,
                signed,
                ..Self::from_parts(cluster, bookmarks.into_iter().flat_map(Self::parts))?
            })
        }
    }

    /// Whether a stream that has come to this state follows [the reader's opening](Self::opened_at), and yet has an earlier time.
    pub fn shows_slow_clock(&self, origin: Origin, state: &StreamState) -> bool {
        let opened_at = self.opened_at;
        let follows = match origin == opened_at.origin() {
            true => state.clock > opened_at,
            false => state.deps[opened_at.origin()] > opened_at.epoch(),
        };
        opened_at > Stamp::ZERO && follows && state.wall_ms < self.from_ms
    }

    /// Makes it the bookmark of these shards. One that it lacked gets the place that all have in common.
    #[doc(hidden)]
    pub fn set_shards(&mut self, shards: Ranges) {
        let dropped = difference(&self.shards, &shards);
        self.ahead.0.iter_mut().for_each(|part| part.shards = difference(&part.shards, &dropped));
        self.ahead.0.retain(|part| !part.shards.is_empty());
        self.shards = shards;
    }

    /// Moves each shard on past all that `other` has had of it. No shard goes back, and none is added.
    pub fn advance_to(&mut self, other: &Self) {
        self.combine(other, BookmarkPart::advance_to);
        self.signed.merge(other.signed.iter());
    }

    /// Moves each shard back to where `other` is on it, for each origin of which that has had less.
    pub fn rewind_to(&mut self, other: &Self) {
        self.combine(other, |part, other| {
            let earlier = other.place();
            for (origin, _) in part.place().iter().filter(|(origin, stamp)| earlier[*origin] < *stamp) {
                (part.delivered[origin], part.began[origin]) = (other.delivered[origin], other.began[origin]);
                part.anchors[origin] = other.anchors[origin];
            }
        });
    }

    /// Changes the place of each shard that `other` has too.
    fn combine(&mut self, other: &Self, change: impl Fn(&mut BookmarkPart, &BookmarkPart)) {
        let (mine, theirs) = (self.parts(), other.parts());
        let alone = mine.iter().map(|part| part.on(difference(&part.shards, &other.shards)));
        let shared = overlaps(&mine, &theirs).map(|(range, mine, theirs)| {
            let mut part = mine.on(vec![range]);
            change(&mut part, theirs);
            part
        });
        if let Ok(combined) = Self::from_parts(self.cluster, shared.chain(alone)) {
            let (filter, signed) = (std::mem::take(&mut self.filter), std::mem::take(&mut self.signed));
            let Self { keys, from_ms, opened_at, .. } = *self;
            *self = Self { keys, from_ms, opened_at, filter, signed, ..combined };
        }
    }

    /// The bookmark with these places. No two of the parts may share a shard.
    pub fn from_parts(
        cluster: ClusterId,
        parts: impl Iterator<Item = BookmarkPart>,
    ) -> Result<Self, BookmarkError> {
        let (mut ahead, mut indexes) = (Vec::<BookmarkPart>::new(), HashMap::new());
        for part in parts.filter(|part| !part.shards.is_empty()) {
            let index = *indexes.entry((part.delivered, part.place())).or_insert(ahead.len());
            match ahead.get_mut(index) {
                Some(alike) => alike.shards.extend(part.shards),
                None => ahead.push(part),
            }
        }
        ahead.iter_mut().for_each(|part| part.shards = union(std::mem::take(&mut part.shards)));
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

    /// For each origin, the stamp up to which every shard has had all of its entries.
    pub fn lowest_place(&self) -> PerOrigin<Stamp> {
        self.parts()
            .iter()
            .map(BookmarkPart::place)
            .reduce(|one, other| one.lowest(&other))
            .unwrap_or_default()
    }

    /// Each shard once, with its whole place.
    pub fn parts(&self) -> Vec<BookmarkPart> {
        let (common, mut parts) = (self.common_part(), self.ahead.0.clone());
        parts.iter_mut().for_each(|part| part.advance_to(&common));
        let ahead = union(parts.iter().flat_map(|part| part.shards.iter().copied()));
        parts.push(common.on(difference(&self.shards, &ahead)));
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
    /// different regions, neither may cover the other. A bookmark of the same keys may lack shards that cannot have them.
    pub fn covers(&self, other: &Self) -> bool {
        self.cluster == other.cluster
            && self.has_shards_of(other)
            && overlaps(&self.parts(), &other.parts())
                .all(|(_, mine, theirs)| mine.place().covers(&theirs.place()))
    }

    /// Whether it has all of `other`'s shards, or is for the same keys, and its filter is no narrower.
    pub fn has_shards_of(&self, other: &Self) -> bool {
        let has_topic = |(first, _): &(Shard, Shard)| {
            first
                .topic()
                .is_some_and(|id| difference(&[id.shard_range()], &self.shards) != [id.shard_range()])
        };
        let lacked = difference(&other.shards, &self.shards);
        lacked.iter().all(|it| self.keys.matches(other.keys) && has_topic(it))
            && self.filter.includes(&other.filter, &other.shards)
    }

    /// Whether its reader may have passed over other keys' entries. Release 0.7 recorded only that keys were named.
    pub fn is_by_key(&self) -> bool {
        self.keys != KeysDigest::default() || !self.filter.keys().is_empty()
    }

    /// All that its readers were given.
    pub fn context(&self) -> Context {
        let mut all = self.common_part();
        self.ahead.0.iter().for_each(|part| all.advance_to(part));
        Context {
            cluster: self.cluster,
            seen: all.delivered,
            anchors: Trailing(all.anchors),
            signed: self.signed.clone(),
        }
    }

    /// Enough of its anchors to say which history every place is in: the furthest of each origin and block of
    /// generations, each with its place.
    pub fn anchors_to_verify(&self) -> Vec<(Origin, Stamp, Anchor)> {
        let mut furthest = BTreeMap::new();
        for part in self.parts() {
            for (origin, stamp) in part.place().iter() {
                let anchor = part.anchors[origin];
                let known = furthest.entry((origin, anchor.position.generation.block())).or_default();
                *known = (stamp, anchor).max(*known);
            }
        }
        let anchors = furthest.into_iter().map(|((origin, _), (place, anchor))| (origin, place, anchor));
        anchors.filter(|(.., anchor)| anchor.position.index > 0).collect()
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

/// Each range of shards that a part of `mine` shares with a part of `theirs`, and those two parts.
fn overlaps<'a>(
    mine: &'a [BookmarkPart],
    theirs: &'a [BookmarkPart],
) -> impl Iterator<Item = ((Shard, Shard), &'a BookmarkPart, &'a BookmarkPart)> {
    let ascending = |parts: &'a [BookmarkPart]| {
        let mut ranges: Vec<_> =
            parts.iter().flat_map(|part| part.shards.iter().map(move |it| (*it, part))).collect();
        ranges.sort_unstable_by_key(|(range, _)| *range);
        ranges.into_iter().peekable()
    };
    let (mut mine, mut theirs) = (ascending(mine), ascending(theirs));
    std::iter::from_fn(move || {
        loop {
            let (&(one, my_part), &(other, their_part)) = (mine.peek()?, theirs.peek()?);
            let (first, last) = (one.0.max(other.0), one.1.min(other.1));
            if one.1 == last {
                mine.next()
            } else {
                theirs.next()
            };
            if first <= last {
                return Some(((first, last), my_part, their_part));
            }
        }
    })
}

/// Whether each range has some shards, and follows the one before it.
pub fn is_ascending(ranges: &[(Shard, Shard)]) -> bool {
    ranges.iter().all(|(first, last)| first <= last) && ranges.windows(2).all(|pair| pair[0].1 < pair[1].0)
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
    fn a_bookmark_whose_parts_overlap_or_lie_outside_it_does_not_parse() {
        for shards in [(Shard(0), Shard(1)), (Shard(2), Shard(2)), (Shard(1), Shard(0))] {
            let mut forged = Bookmark::join(&[at(&[0], 3), at(&[1], 9)]).unwrap();
            forged.ahead.0[1].shards = vec![shards];
            assert!(forged.to_string().parse::<Bookmark>().is_err(), "{shards:?}");
        }
    }

    /// A quadratic algorithm would take hours.
    #[test]
    fn a_bookmark_of_very_many_parts_is_quick_to_use() {
        let pieces: Vec<_> = (0..50_000).map(|number| at(&[2 * number], number.into())).collect();
        let mut joined = Bookmark::join(&pieces).unwrap();
        let split = joined.split_ranges(&joined.shards).unwrap();
        joined.advance_to(&split);
        assert!(split.covers(&joined) && joined.ahead.0.len() == pieces.len());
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
