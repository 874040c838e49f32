//! A binary search over the region's order, which reads no entries but the few that counts need.
//!
//! Each record of a local stream is a place in that order, so the search first finds the record that passes its goal.
//! That record's admissions divide the stretch before it, and between two of those the order is by stamp.
//!
//! Each count may read a large chunk, so a search for an offset guesses before it bisects: the record by interpolation,
//! and the stamp from that record's entries. A count checks every guess. See journal/486.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use futures::future::try_join_all;
use sennit_wire::{
    Anchor, Bookmark, BookmarkPart, Epoch, Index, Lane, PerOrigin, Shard, Stamp, Stream, StreamState,
    shard_ranges,
};

use super::interpolation::Interpolation;
use super::{Place, entries_of, sum, total};
use crate::machine::{Counted, FindLandmark, Landmark, SampleStamps, place_of};
use crate::{Client, ReadError, Session};

/// Most goals are recent, and old records may be in a bucket. So the search steps back from the end, this many times
/// further each time, until it has passed its goal.
const GALLOP: Index = 8;

pub enum Goal<'a> {
    /// The first place that covers this one.
    Covering(Box<Place>),
    Offset(u64),
    /// The last place at which no shard has more entries of any origin than these.
    Within(&'a [PerOrigin<u64>]),
    /// The first place at which each has at least so many.
    Reaching(&'a [PerOrigin<u64>]),
}

pub struct Found {
    /// A place that meets the goal if `is_exact`, and otherwise the first that passes it.
    pub at: Place,
    pub is_exact: bool,
    /// If it is not exact, the place just before, unless that is trimmed.
    pub before: Option<Place>,
}

pub struct Search<'a> {
    client: &'a Client,
    shards: &'a [Shard],
    pub end: Place,
    anchors: PerOrigin<Anchor>,
    /// One for each shard.
    pub at_end: Vec<Counted>,
    /// The lane whose records are searched, and the last that it has dropped. No other lane has dropped a later one.
    lane: Lane,
    start: StreamState,
    /// Places that do not cover this are taken to be before the goal, since to count there may read old records.
    floor: Place,
    /// Every place that it tries covers this. See [`Self::count_erased_first`].
    base: Place,
    /// The places that lost records have kept it from counting at. It first takes those to be before its goal.
    uncountable: Vec<(Place, ReadError)>,
    /// The losses that it has since found to be no earlier than its goal.
    later_damage: Vec<ReadError>,
    /// The places whose offsets it has asked for.
    offsets: Vec<(Place, Option<u64>)>,
}

impl<'a> Search<'a> {
    pub async fn new(session: &'a Session, shards: &'a [Shard]) -> Result<Self, ReadError> {
        let (client, bookmark) = (session.client(), session.end_of(shards).await?);
        let (end, anchors) = (bookmark.lowest_place(), bookmark.anchors.0);
        Ok(Self { anchors, ..Self::within(client, shards, end, client.count_at(shards, end).await?)? })
    }

    /// It needs no grant to read, and can give no bookmark.
    pub fn within(
        client: &'a Client,
        shards: &'a [Shard],
        end: Place,
        at_end: Vec<Counted>,
    ) -> Result<Self, ReadError> {
        let (anchors, mut floor) = (PerOrigin::default(), Place::default());
        at_end.iter().for_each(|counted| floor.merge(&counted.floor));
        let starts = shards.iter().zip(&at_end).map(|(shard, counted)| (*shard, counted.last_dropped));
        let (shard, start) = starts.max_by_key(|(_, start)| start.clock).ok_or(ReadError::NoShards)?;
        let lane = client.cluster().layout().of(client.origin()).founding_lane(shard);
        Ok(Self {
            client,
            shards,
            end,
            anchors,
            at_end,
            lane,
            start,
            floor,
            base: Place::default(),
            uncountable: Vec::new(),
            later_damage: Vec::new(),
            offsets: Vec::new(),
        })
    }

    pub fn bookmark(&self, began: Place) -> Bookmark {
        let part = BookmarkPart {
            shards: shard_ranges(self.shards),
            began,
            anchors: self.anchors,
            ..BookmarkPart::default()
        };
        Bookmark::new(self.client.cluster().id, part)
    }

    /// Whether some entries may be trimmed, and yet be counted.
    pub fn has_holds(&self) -> bool {
        self.at_end.iter().any(|counted| counted.erased != counted.floor)
    }

    /// From now on a single shard's erased entries count as coming before all of its others. That numbers any entries that
    /// are kept before an erased one, and changes no other's offset.
    pub fn count_erased_first(&mut self) {
        if let [only] = self.at_end[..] {
            self.base = only.erased;
            self.offsets.clear();
        }
    }

    /// The first place from which a single shard's entries are numbered, with its offset. It then counts erased ones first.
    ///
    /// Entries before one that retention has taken get no numbers. They are about to expire, and would change theirs as it went on.
    pub async fn first_numbered(&mut self) -> Result<(Place, u64), ReadError> {
        let (mut place, mut offset) = self.first_after(|counted| counted.erased).await?;
        let Counted { entries, erased, dropped, mut expired, .. } = self.at_end[0];
        // A region that has dropped none of its own records lacks only those that were gone when it joined.
        if self.start.position.index > 0 {
            expired.merge(&dropped);
        }
        if entries.iter().count() > 1 && !expired.covers(&erased) {
            place = self.find(&Goal::Covering(expired.into())).await?.at.lowest(&place);
            place.merge(&erased.lowest(&self.end));
            offset = sum(&self.client.count_at(self.shards, place).await?);
        }
        self.count_erased_first();
        Ok((place, offset))
    }

    pub async fn first_offset(&mut self) -> Result<u64, ReadError> {
        let (mut place, offset) = self.first_after(|counted| counted.floor).await?;
        // A reader also passes the remote entries that a child's dropped records had admitted.
        let before = place;
        self.at_end.iter().for_each(|counted| place.merge(&counted.dropped_by_child.lowest(&self.end)));
        if place == before { Ok(offset) } else { Ok(sum(&self.client.count_at(self.shards, place).await?)) }
    }

    /// A place that follows each shard's entries up to its bound, and no entry after the last of those. With its offset.
    pub async fn first_after(&mut self, bound: fn(&Counted) -> Place) -> Result<(Place, u64), ReadError> {
        let (bounds, mut highest) = (Vec::from_iter(self.at_end.iter().map(bound)), Place::default());
        bounds.iter().for_each(|bound| highest.merge(bound));
        let covering = self.find(&Goal::Covering(highest.into())).await?.at;
        let wanted = self.shards.iter().copied().zip(bounds).collect();
        let (passed, gone) =
            tokio::try_join!(self.client.count_at(self.shards, covering), self.client.count(wanted))?;
        if sum(&passed) == sum(&gone) {
            return Ok((covering, sum(&passed)));
        }
        // A bound can lie far beyond its origin's last entry.
        self.look_below_floor();
        let first = self.find(&Goal::Reaching(&entries_of(&gone))).await?.at;
        Ok((first, sum(&self.client.count_at(self.shards, first).await?)))
    }

    /// The last place at which no shard has more entries of any origin than these, and how many they have there.
    pub async fn last_within(
        &mut self,
        limits: &[PerOrigin<u64>],
    ) -> Result<(Place, Vec<PerOrigin<u64>>), ReadError> {
        let found = self.find(&Goal::Within(limits)).await?;
        let place = if found.is_exact { Some(found.at) } else { found.before };
        let place = place.ok_or_else(|| self.client.trimmed(self.client.origin()))?;
        Ok((place, entries_of(&self.client.count_at(self.shards, place).await?)))
    }

    /// None if no place has the offset.
    pub async fn place_of(&mut self, offset: u64) -> Result<Option<Place>, ReadError> {
        if offset >= sum(&self.at_end) {
            return Ok((offset == sum(&self.at_end)).then_some(self.end));
        }
        // Nothing can be counted beside lost records. If the offset is not after them, it may be before.
        let outcome = loop {
            let outcome = self.find(&Goal::Offset(offset)).await.and_then(|found| match found.is_exact {
                true => Ok(Some(found.at)),
                false => {
                    let damage = found.before.iter().chain([&found.at]).find_map(|it| self.damage_at(it));
                    damage.or(self.uncountable.last().map(|it| &it.1)).cloned().map_or(Ok(None), Err)
                }
            });
            match outcome {
                Err(error @ ReadError::Damaged { .. }) if !self.later_damage.contains(&error) => {
                    self.later_damage.push(error)
                }
                outcome => break outcome,
            }
        };
        self.later_damage.clear();
        outcome
    }

    /// The end must meet or pass the goal.
    pub async fn find(&mut self, goal: &Goal<'_>) -> Result<Found, ReadError> {
        let found = self.bisect(goal).await?;
        let is_at_floor = found.before.is_some_and(|before| !before.covers(&self.floor));
        if found.is_exact || !is_at_floor || matches!(goal, Goal::Covering(_)) {
            return Ok(found);
        }
        let floor = self.floor;
        self.look_below_floor();
        if self.floor == floor { Ok(found) } else { self.bisect(goal).await }
    }

    /// From now on it counts as a reader reads: anywhere that no erased entry follows.
    fn look_below_floor(&mut self) {
        self.floor = Place::default();
        self.at_end.iter().for_each(|counted| self.floor.merge(&counted.dropped));
        self.offsets.retain(|(_, offset)| offset.is_some());
    }

    async fn bisect(&mut self, goal: &Goal<'_>) -> Result<Found, ReadError> {
        let start = self.place(&self.start);
        let order = self.compare(start, goal).await?;
        if order.is_ge() {
            return Ok(Found { at: start, is_exact: order.is_eq(), before: None });
        }
        let places = self.find_record(goal).await?;
        let (mut low, mut high) = (0, places.len() - 1);
        while high - low > 1 {
            let middle = low.midpoint(high);
            if self.compare(places[middle], goal).await?.is_lt() { low = middle } else { high = middle }
        }
        self.find_stamp(places[low], places[high], goal).await
    }

    /// Ascending places, between any two of which the order is by stamp. Either the first is before the goal and the last
    /// is not, or the only one meets it.
    async fn find_record(&mut self, goal: &Goal<'_>) -> Result<Vec<Place>, ReadError> {
        let (shared, clock) = (self.client.shared(), self.end[self.client.origin()]);
        let mut high = shared.run(FindLandmark::reaching(self.lane, clock)).await?.through.position.index;
        // The record at `low` is before the goal, or is lost.
        let (mut low, mut before, mut step) = (self.start.position.index, Ok(self.start), GALLOP);
        let mut interpolation = match *goal {
            Goal::Offset(offset) => {
                let first = self.offset_at(self.place(&self.start)).await?;
                first.map(|first| Interpolation::new(first, offset, sum(&self.at_end)))
            }
            _ => None,
        };
        loop {
            let guess = interpolation.as_mut().and_then(|it| it.guess(low, high));
            let index = guess.unwrap_or(low.midpoint(high).max(high.saturating_sub(step))).max(low + 1);
            step = step.saturating_mul(GALLOP);
            let landmark = match shared.run(FindLandmark::at_index(self.lane, index, clock)).await {
                Err(error @ ReadError::Damaged { first, .. }) if self.later_damage.contains(&error) => {
                    high = first.min(index);
                    if high <= low + 1 {
                        return Err(error);
                    }
                    interpolation = None;
                    continue;
                }
                Err(error @ ReadError::Damaged { last, .. }) if last > low => {
                    (low, before) = (last, Err(error));
                    continue;
                }
                found => found?,
            };
            let place = self.place(&landmark.through);
            if let Some(interpolation) = &mut interpolation
                && let Some(offset) = self.offset_at(place).await?
            {
                interpolation.record(offset);
            }
            match self.compare(place, goal).await? {
                Ordering::Equal => return Ok(vec![place]),
                Ordering::Less => (low, before) = (landmark.through.position.index, Ok(landmark.through)),
                Ordering::Greater if index == low + 1 => return Ok(self.places_between(before?, &landmark)),
                Ordering::Greater => high = index,
            }
        }
    }

    fn places_between(&self, mut state: StreamState, next: &Landmark) -> Vec<Place> {
        let (mut places, passed) = (vec![self.place(&state)], state.clock);
        for (stamp, deps) in next.admissions.iter().filter(|(stamp, _)| *stamp > passed) {
            state.clock = *stamp;
            places.push(self.place(&state));
            state.deps = *deps;
        }
        places.push(self.place(&next.through));
        places
    }

    async fn find_stamp(
        &mut self,
        mut before: Place,
        mut at: Place,
        goal: &Goal<'_>,
    ) -> Result<Found, ReadError> {
        let mut is_exact = self.compare(at, goal).await?.is_eq();
        let mut guess = match *goal {
            Goal::Offset(offset) if !is_exact => self.guess_place(&before, &at, offset).await?,
            _ => None,
        };
        while !is_exact && let Some(middle) = halfway(&before, &at) {
            let middle = guess.take().unwrap_or(middle);
            match self.compare(middle, goal).await? {
                Ordering::Less => before = middle,
                order => (at, is_exact) = (middle, order.is_eq()),
            }
        }
        Ok(Found { at, is_exact, before: Some(before) })
    }

    /// The place that has the offset, going by the entries between two places. Those are in stamp order.
    async fn guess_place(
        &mut self,
        low: &Place,
        high: &Place,
        offset: u64,
    ) -> Result<Option<Place>, ReadError> {
        let Some(first) = self.offset_at(*low).await? else { return Ok(None) };
        let (layout, mut streams) = (self.client.layout(), BTreeMap::<Stream, Vec<Shard>>::new());
        for (origin, _) in high.iter().filter(|(origin, stamp)| *stamp > low[*origin]) {
            for &shard in self.shards {
                layout.streams_of(shard, origin).for_each(|it| streams.entry(it).or_default().push(shard));
            }
        }
        let sample = |(stream, shards): (Stream, _)| {
            let sample = SampleStamps::new(stream, shards, low[stream.origin], high[stream.origin]);
            let is_searched = stream == Stream { lane: self.lane, origin: self.client.origin() };
            self.client.shared().run(if is_searched { sample.in_one_record() } else { sample })
        };
        let mut stamps = try_join_all(Vec::from_iter(streams.into_iter().map(sample))).await?.concat();
        stamps.sort_unstable();
        let last_before = offset.checked_sub(first + 1).and_then(|index| stamps.get(index as usize));
        Ok(last_before.map(|stamp| cut_at(low, high, *stamp)))
    }

    fn place(&self, record: &StreamState) -> Place {
        let mut place = place_of(record, self.client.origin());
        place.merge(&self.base);
        place.lowest(&self.end)
    }

    async fn compare(&mut self, place: Place, goal: &Goal<'_>) -> Result<Ordering, ReadError> {
        Ok(match goal {
            Goal::Covering(other) if place.covers(other) => Ordering::Greater,
            Goal::Covering(_) => Ordering::Less,
            Goal::Offset(offset) => match self.offset_at(place).await? {
                Some(found) => found.cmp(offset),
                None if self.damage_at(&place).is_some_and(|it| self.later_damage.contains(it)) => {
                    Ordering::Greater
                }
                None => Ordering::Less,
            },
            Goal::Within(limits) => self.count(place).await?.map_or(Ordering::Less, |counted| {
                let is_within = limits.iter().zip(&counted).all(|(limit, it)| limit.covers(&it.entries));
                if is_within { sum(&counted).cmp(&total(limits)) } else { Ordering::Greater }
            }),
            Goal::Reaching(least) => self.count(place).await?.map_or(Ordering::Less, |counted| {
                let has_reached = least.iter().zip(&counted).all(|(least, it)| it.entries.covers(least));
                if has_reached { sum(&counted).cmp(&total(least)) } else { Ordering::Less }
            }),
        })
    }

    fn damage_at(&self, place: &Place) -> Option<&ReadError> {
        self.uncountable.iter().find(|(at, _)| at == place).map(|(_, damage)| damage)
    }

    async fn offset_at(&mut self, place: Place) -> Result<Option<u64>, ReadError> {
        if let Some((_, offset)) = self.offsets.iter().find(|(known, _)| *known == place) {
            return Ok(*offset);
        }
        let offset = self.count(place).await?.map(|counted| sum(&counted));
        self.offsets.push((place, offset));
        Ok(offset)
    }

    /// None if the place is among entries that are trimmed or lost.
    async fn count(&mut self, place: Place) -> Result<Option<Vec<Counted>>, ReadError> {
        if place == self.end {
            return Ok(Some(self.at_end.clone()));
        } else if !place.covers(&self.floor) {
            return Ok(None);
        }
        match self.client.count_at(self.shards, place).await {
            Err(error @ ReadError::Damaged { .. }) => {
                self.uncountable.push((place, error));
                Ok(None)
            }
            // Any other such failure means that a trim has overtaken the search.
            Err(ReadError::Trimmed { .. }) if !self.at_end.iter().all(|it| place.covers(&it.erased)) => {
                Ok(None)
            }
            counted => counted.map(Some),
        }
    }
}

/// A place between two whose entries are in stamp order, unless they are adjacent.
fn halfway(low: &Place, high: &Place) -> Option<Place> {
    let moving = || high.iter().filter(|(origin, stamp)| *stamp > low[*origin]);
    let first = Stamp::from_wide(moving().map(|(origin, _)| low[origin]).min()?.wide() + 1);
    let last = moving().map(|(_, stamp)| stamp).max().filter(|last| *last > first)?;
    // An epoch uses few of its ticks, so their number of bits is found first.
    let [few, many] = [first, last].map(|stamp| u64::BITS - (stamp.wide() as u64).leading_zeros());
    let middle = if first.epoch() < last.epoch() {
        Stamp::end_of(Epoch(first.epoch().0.midpoint(last.epoch().0)))
    } else if many >= few + 2 {
        Stamp::from_wide(Stamp::start_of(first.epoch()).wide() + (1 << ((few + many - 1) / 2)))
    } else {
        Stamp::from_wide(first.wide().midpoint(last.wide()))
    };
    Some(cut_at(low, high, middle))
}

/// The place just after this stamp, between two whose entries are in stamp order.
fn cut_at(low: &Place, high: &Place, last: Stamp) -> Place {
    let mut place = *low;
    high.iter().for_each(|(origin, stamp)| place[origin] = last.min(stamp).max(low[origin]));
    place
}
