//! Which entries a group has had. One place for each shard cannot always say that:
//!
//! - Regions that create or reset a group in a split may start it at different places. A place then vouches only for the
//!   entries since its own start. So work is kept as [`Stretch`]es, each with its start, and a commit names the one that it
//!   extends. The group goes on from the lowest start, and passes over the other stretches as it comes to them.
//! - In a group that runs in every region, one region's work is not another's. So each has a [`Row`] of stretches.
//! - A region that is added may never have had the entries at its place. So its row can have a **floor**, below which it wants
//!   nothing. That is no work, and counts for no other region.
//!
//! Merging is a union, so it can happen in any order. Every plan carries all of it, since a log is loaded from any region's plan.

use std::collections::btree_map::Entry as Slot;
use std::collections::{BTreeMap, BTreeSet};

use sennit_wire::{Bookmark, MAX_ORIGINS, Origin, PerOrigin, Shard, Stamp, TopicId, Wire};

use super::home::{Claim, Home};
use super::places::{Places, StartId};
use crate::machine::{Entry, Framed};

/// Enough for three regions' starts, and the lowest of each two. The work of any more is done again.
const MAX_RIVALS: usize = 6;

/// On each shard, the entries after `start`, up to `reached`.
#[derive(Clone, Debug)]
struct Stretch {
    id: StartId,
    start: Places,
    reached: Places,
}

impl Stretch {
    fn new(start: Places, reached: &Bookmark) -> Self {
        let mut stretch = Self { id: start.id(), reached: start.clone(), start };
        stretch.reached.advance_to(reached);
        stretch
    }

    fn has(&self, entry: &Entry, key_shards: &[Shard]) -> bool {
        let is_within =
            |home| self.start.is_before(entry.stamp, home) && !self.reached.is_before(entry.stamp, home);
        self.start.home_of(entry, key_shards).is_some_and(is_within)
    }
}

/// The work that counts in one region, or in all.
#[derive(Clone, Debug)]
pub struct Row {
    /// It has the lowest start that the floor allows, and is the one that members extend.
    main: Stretch,
    rivals: Vec<Stretch>,
    floor: Option<Places>,
    /// As far as work from before format 9 has come on any shard. That chose homes with no regard to keys, and the entries up
    /// to here must keep theirs, or one that was passed on its key's shard would never be delivered.
    keyless_homes_to: PerOrigin<Stamp>,
}

impl Row {
    fn new(main: Stretch) -> Self {
        Self { main, rivals: Vec::new(), floor: None, keyless_homes_to: PerOrigin::default() }
    }

    /// Where a member goes on from.
    pub fn places(&self) -> &Places {
        &self.main.reached
    }

    /// How far the work from any start has gone.
    pub fn furthest(&self) -> Bookmark {
        let mut furthest = self.places().clone();
        self.rivals.iter().for_each(|rival| furthest.advance_to(&rival.reached.bookmark()));
        furthest.bookmark()
    }

    pub fn start(&self) -> StartId {
        self.main.id
    }

    pub fn start_places(&self) -> &Places {
        &self.main.start
    }

    /// The entry's [home shard](Places::home_of), if the group has yet to have the entry.
    pub fn unread_home(&self, entry: &Entry, key_shards: &[Shard]) -> Option<Shard> {
        let home = self.main.start.home_of(entry, self.preferred_homes(entry, key_shards))?;
        let is_unread = self.places().is_before(entry.stamp, home);
        (is_unread && !self.has_rival_done(entry, key_shards)).then_some(home)
    }

    /// Whether the entry was committed from another start.
    pub fn has_rival_done(&self, entry: &Entry, key_shards: &[Shard]) -> bool {
        self.rivals.iter().any(|rival| rival.has(entry, self.preferred_homes(entry, key_shards)))
    }

    fn preferred_homes<'a>(&self, entry: &Entry, key_shards: &'a [Shard]) -> &'a [Shard] {
        if entry.stamp <= self.keyless_homes_to[entry.origin()] { &[] } else { key_shards }
    }

    /// Notes that a member from before format 9 has come to this place.
    pub fn note_keyless_homes(&mut self, reached: &Bookmark) {
        reached.parts().iter().for_each(|part| self.keyless_homes_to.merge(&part.place()));
    }

    /// Whether that may be so of some that follow the places.
    pub fn has_work_ahead(&self) -> bool {
        self.rivals
            .iter()
            .any(|it| !self.places().has_reached(&it.reached) && !it.start.has_reached(&it.reached))
    }

    /// Takes in a commit. One whose start is unknown counts only once a plan brings its stretch.
    pub fn advance(&mut self, start: StartId, to: &Bookmark) {
        if let Some(stretch) = self.stretch_from(start) {
            stretch.reached.advance_to(to);
            self.pass_rivals();
        }
    }

    fn without_work(&self) -> Self {
        Self::new(Stretch { reached: self.main.start.clone(), ..self.main.clone() })
    }

    fn stretches(&self) -> impl Iterator<Item = &Stretch> {
        [&self.main].into_iter().chain(&self.rivals)
    }

    fn stretch_from(&mut self, start: StartId) -> Option<&mut Stretch> {
        [&mut self.main].into_iter().chain(&mut self.rivals).find(|it| it.id == start)
    }

    fn merge(&mut self, other: Self) {
        for stretch in [other.main].into_iter().chain(other.rivals) {
            match self.stretch_from(stretch.id) {
                Some(known) => known.reached.advance_to(&stretch.reached.bookmark()),
                None => self.rivals.push(stretch),
            }
        }
        self.floor = self.floor.take().into_iter().chain(other.floor).reduce(|one, other| one.lowest(&other));
        self.keyless_homes_to.merge(&other.keyless_homes_to);
        self.choose_main();
        self.pass_rivals();
        self.rivals.truncate(MAX_RIVALS);
    }

    /// The choice depends only on the starts that it knows, so regions agree.
    fn choose_main(&mut self) {
        let mut start =
            self.rivals.iter().fold(self.main.start.clone(), |lowest, it| lowest.lowest(&it.start));
        self.floor.iter().for_each(|floor| start.advance_to(&floor.bookmark()));
        let id = start.id();
        if let Some(rival) = self.rivals.iter_mut().find(|it| it.id == id) {
            std::mem::swap(&mut self.main, rival);
        } else if id != self.main.id {
            let lowest = Stretch { id, reached: start.clone(), start };
            self.rivals.insert(0, std::mem::replace(&mut self.main, lowest));
        }
    }

    /// The end of one may be in another, so this goes round once for each.
    fn pass_rivals(&mut self) {
        for rival in self.rivals.iter().flat_map(|_| &self.rivals) {
            self.main.reached.pass_over(&self.main.start, &rival.start, &rival.reached);
        }
    }
}

/// All of a group's rows, as one region sees them.
#[derive(Clone, Debug)]
pub struct Progress {
    here: Origin,
    /// That of each region which has none of its own. It stands still while the group runs in every region.
    shared: Row,
    /// Empty unless the group runs in every region.
    own: BTreeMap<Origin, Row>,
    /// The regions that have stored their own rows in a plan. Any other's row has all of `shared`, since a plan from before
    /// format 7 does not say whose work its places were.
    planners: BTreeSet<Origin>,
    commits: LastCommits,
    /// How many regions there were when the group began to run in all, or was last reset. Zero if that is not known.
    first_regions: u8,
    /// What each region's commits from before format 7 count from, since they name no start.
    legacy_starts: BTreeMap<Origin, StartId>,
}

/// What a plan has of its group's progress, besides the places of its own region.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub struct StoredProgress {
    /// The start of those places. None is the beginning.
    start: Option<Framed>,
    others: Vec<StoredStretch>,
    floors: BTreeMap<Origin, Framed>,
    planners: BTreeSet<Origin>,
    commits: LastCommits,
    first_regions: u8,
    legacy_starts: BTreeMap<Origin, StartId>,
}

/// For each row that has them, [how far its homes ignore keys](Row::keyless_homes_to). None is the shared row.
pub type KeylessHomes = BTreeMap<Option<Origin>, PerOrigin<Stamp>>;

/// The stamp of each region's last commit. They tell whose work a row has that another lacks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Wire)]
struct LastCommits {
    in_any_row: PerOrigin<Stamp>,
    in_shared_row: PerOrigin<Stamp>,
}

#[derive(Clone, Debug, PartialEq, Eq, Wire)]
struct StoredStretch {
    /// None is the shared row.
    row: Option<Origin>,
    start: Option<Framed>,
    reached: Framed,
}

impl StoredProgress {
    /// For a plan from before format 7. Its places count for every region that has yet to store a row.
    pub fn legacy(start: Option<Bookmark>) -> Self {
        Self { start: start.map(Framed), ..Self::default() }
    }

    pub fn is_sound(&self) -> bool {
        self.others.len() <= (MAX_ORIGINS + 1) * (MAX_RIVALS + 1)
            && self
                .others
                .iter()
                .filter_map(|it| it.row)
                .chain(
                    self.planners.iter().chain(self.floors.keys()).chain(self.legacy_starts.keys()).copied(),
                )
                .all(|it| usize::from(it.0) < MAX_ORIGINS)
    }
}

impl Progress {
    /// That of a group which has just been created or reset.
    pub fn new(here: Origin, topics: Vec<TopicId>, start: &Bookmark) -> Self {
        Self {
            here,
            shared: Row::new(Stretch::new(Places::new(topics, start), start)),
            own: BTreeMap::new(),
            planners: BTreeSet::new(),
            commits: LastCommits::default(),
            first_regions: 0,
            legacy_starts: BTreeMap::new(),
        }
    }

    /// What [`Self::store`] gave in the region `author`.
    pub fn load(
        here: Origin,
        topics: Vec<TopicId>,
        (author, home): (Origin, Home),
        places: &Bookmark,
        stored: &StoredProgress,
    ) -> Self {
        let at = |place: &Framed| Places::new(topics.clone(), &place.0);
        let row = |region: Option<Origin>, start: &Option<Framed>, reached| {
            let mut from = Places::beginning(places.cluster, topics.clone());
            start.iter().for_each(|start| from.advance_to(&start.0));
            let floor = region.and_then(|region| stored.floors.get(&region)).map(at);
            Row { floor, ..Row::new(Stretch::new(from, reached)) }
        };
        let authors = (home == Home::EveryRegion).then_some(author);
        let mut rows = BTreeMap::from([(authors, row(authors, &stored.start, places))]);
        for other in &stored.others {
            merge_into(rows.entry(other.row), row(other.row, &other.start, &other.reached.0));
        }
        let shared = rows.remove(&None).unwrap_or_else(|| rows[&authors].clone());
        let own = rows.into_iter().filter_map(|(region, row)| Some((region?, row))).collect();
        Self {
            here,
            shared,
            own,
            planners: stored.planners.clone(),
            commits: stored.commits,
            first_regions: stored.first_regions,
            legacy_starts: stored.legacy_starts.clone(),
        }
    }

    /// Takes in what a plan has beside its [`StoredProgress`]. One from before format 9 has nothing there.
    pub fn with_keyless_homes(mut self, stored: Option<&KeylessHomes>) -> Self {
        let own = self.own.iter_mut().map(|(region, row)| (Some(*region), row));
        for (region, row) in own.chain([(None, &mut self.shared)]) {
            match stored {
                Some(stored) => row.keyless_homes_to = stored.get(&region).copied().unwrap_or_default(),
                None => row.note_keyless_homes(&row.furthest()),
            }
        }
        self
    }

    /// This region's places and all the rest, for a plan that gives the group this home, in a cluster of so many regions.
    pub fn store(mut self, home: Home, regions: u8) -> (Bookmark, StoredProgress, KeylessHomes) {
        let authors = (home == Home::EveryRegion).then_some(self.here);
        match authors {
            Some(here) => _ = self.own_row(here),
            None => self.share_rows(),
        }
        let start_of = |it: &Stretch| (!it.start.is_beginning()).then(|| Framed(it.start.bookmark()));
        let planners = self.planners.iter().copied().chain(authors).collect();
        let floor_of =
            |(region, row): (&Origin, &Row)| Some((*region, Framed(row.floor.as_ref()?.bookmark())));
        let mut stored = StoredProgress {
            start: start_of(&self.row().main),
            others: Vec::new(),
            floors: self.own.iter().filter_map(floor_of).collect(),
            planners,
            commits: self.commits,
            first_regions: if authors.is_some() && self.first_regions == 0 {
                regions
            } else {
                self.first_regions
            },
            legacy_starts: self.legacy_starts.clone(),
        };
        let own = self.own.iter().map(|(region, row)| (Some(*region), row));
        let mut keyless_homes = KeylessHomes::new();
        for (region, row) in own.chain([(None, &self.shared)]) {
            if row.keyless_homes_to != PerOrigin::default() {
                keyless_homes.insert(region, row.keyless_homes_to);
            }
            for stretch in row.stretches().skip(usize::from(region == authors)) {
                let reached = Framed(stretch.reached.bookmark());
                stored.others.push(StoredStretch { row: region, start: start_of(stretch), reached });
            }
        }
        (self.row().places().bookmark(), stored, keyless_homes)
    }

    /// This region's.
    pub fn row(&self) -> &Row {
        self.row_of(self.here)
    }

    pub fn row_of(&self, region: Origin) -> &Row {
        self.own.get(&region).unwrap_or(&self.shared)
    }

    pub fn rows(&self) -> impl Iterator<Item = &Row> {
        self.own.values().chain([&self.shared])
    }

    /// The stamps between which a region has chosen homes by keys and another has not, if it has worked there. Sharing the
    /// rows would give those entries other homes.
    pub fn disputed_homes(&self, region: Origin) -> Option<(PerOrigin<Stamp>, PerOrigin<Stamp>)> {
        let (row, mut highest) = (self.row_of(region), PerOrigin::default());
        self.rows().for_each(|it| highest.merge(&it.keyless_homes_to));
        let has_worked = row.furthest().parts().iter().any(|it| !row.keyless_homes_to.covers(&it.place()));
        (has_worked && !row.keyless_homes_to.covers(&highest)).then_some((row.keyless_homes_to, highest))
    }

    /// The row that a region's commits extend while the group has this home.
    pub fn row_for_commits(&mut self, region: Origin, home: Home) -> &mut Row {
        if home == Home::EveryRegion { self.own_row(region) } else { &mut self.shared }
    }

    pub fn note_commit(&mut self, stamp: Stamp, home: Home) {
        let last = &mut self.commits.in_any_row[stamp.origin()];
        *last = stamp.max(*last);
        if home != Home::EveryRegion {
            self.commits.in_shared_row = self.commits.in_any_row;
        }
    }

    /// Notes that this is all that a plan from before format 7 says, whose author had read these regions' records.
    pub fn assume_legacy_starts(&mut self, regions: impl Iterator<Item = Origin>) {
        self.legacy_starts = regions.map(|region| (region, self.shared.start())).collect();
    }

    /// A region's own plan replaces what was assumed of it.
    pub fn set_legacy_start(&mut self, region: Origin, start: StartId) {
        self.legacy_starts.insert(region, start);
    }

    /// The start that a region's commit from before format 7 counts from. None if that is in doubt.
    pub fn legacy_start_in(&self, region: Origin) -> Option<StartId> {
        let row = self.row_of(region);
        self.legacy_starts.get(&region).copied().or(row.rivals.is_empty().then(|| row.start()))
    }

    /// Whether this region was added while the group ran in all, and has yet to begin.
    pub fn may_set_floor(&self) -> bool {
        (1..=self.here.0).contains(&self.first_regions)
            && self.row().floor.is_none()
            && self.shared.places().has_reached(self.row().places())
    }

    pub fn set_floor(&mut self, oldest: Places) {
        let row = self.own_row(self.here);
        row.merge(Row { floor: Some(oldest), ..Row::new(row.main.clone()) });
    }

    /// Unshares all the work since the start. Its `former` home had yet to hear that the group runs in every region.
    pub fn unshare_work(&mut self, former: Origin) {
        let worked = self.clone();
        (self.shared, self.commits.in_shared_row) = (self.shared.without_work(), PerOrigin::default());
        self.take_unshared_work(former, worked);
    }

    /// The group went on with one home at a time, and lastly `former`, until it heard that it runs in every region. That work
    /// counts only for the region that did it. If several did, it cannot be told apart, and is done again.
    /// Its start counts for all.
    fn take_unshared_work(&mut self, former: Origin, other: Self) {
        let (known, commits) = (self.commits.in_shared_row, other.commits.in_shared_row);
        self.shared.merge(other.shared.without_work());
        self.spread_shared_row();
        match Vec::from_iter(commits.iter().filter(|(region, last)| known[*region] < *last))[..] {
            [] => self.own_row(former).merge(other.shared),
            [(worker, _)] => self.own_row(worker).merge(other.shared),
            _ => {}
        }
    }

    /// The same group's, after a reset.
    pub fn restarted(&self, topics: Vec<TopicId>, start: &Bookmark) -> Self {
        Self::new(self.here, topics, start)
    }

    /// Takes in a plan's progress. Each side comes with the claim that it was made under.
    pub fn merge(&mut self, mine: Claim, mut other: Self, theirs: Claim) {
        other.legacy_starts.extend(&self.legacy_starts);
        self.legacy_starts.clone_from(&other.legacy_starts);
        let (winner, loser) = if theirs.beats(mine) {
            std::mem::swap(self, &mut other);
            (theirs, mine)
        } else {
            (mine, theirs)
        };
        if mine.term == theirs.term && mine.home == theirs.home {
            // A region's own word replaces what was assumed of it.
            self.own.retain(|region, _| self.planners.contains(region) || !other.planners.contains(region));
            other.own.retain(|region, _| other.planners.contains(region) || !self.planners.contains(region));
            self.planners.extend(&other.planners);
        }
        self.first_regions = self.first_regions.max(other.first_regions);
        self.commits.in_any_row.merge(&other.commits.in_any_row);
        for (region, row) in std::mem::take(&mut other.own) {
            merge_into(self.own.entry(region), row);
        }
        match (winner.home, loser.home) {
            (Home::EveryRegion, Home::Region(former)) => self.take_unshared_work(former, other),
            (Home::EveryRegion, Home::EveryRegion) => {
                self.commits.in_shared_row.merge(&other.commits.in_shared_row);
                self.shared.merge(other.shared);
                self.spread_shared_row();
            }
            (Home::Region(_), _) => {
                self.shared.merge(other.shared);
                self.share_rows();
            }
        }
    }

    /// Every region goes back to the lowest start, though only some count the work that was done from there.
    fn spread_shared_row(&mut self) {
        for (region, row) in &mut self.own {
            if !self.planners.contains(region) {
                row.merge(self.shared.clone());
            } else if row.start() != self.shared.start() {
                row.merge(self.shared.without_work());
            }
        }
    }

    fn own_row(&mut self, region: Origin) -> &mut Row {
        self.own.entry(region).or_insert_with(|| self.shared.clone())
    }

    /// With one home, what any region has done is done.
    pub fn share_rows(&mut self) {
        self.planners.clear();
        (self.first_regions, self.commits.in_shared_row) = (0, self.commits.in_any_row);
        for row in std::mem::take(&mut self.own).into_values() {
            self.shared.merge(Row { floor: None, ..row });
        }
    }
}

fn merge_into<K: Ord>(slot: Slot<K, Row>, row: Row) {
    match slot {
        Slot::Vacant(slot) => _ = slot.insert(row),
        Slot::Occupied(known) => known.into_mut().merge(row),
    }
}

#[cfg(test)]
mod tests {
    use sennit_wire::{BookmarkPart, ClusterId, Epoch, Stamp};

    use super::*;

    /// East is upgraded first. Far's last plan in the old format covers what central committed meanwhile.
    #[test]
    fn an_old_plan_counts_for_each_region_until_that_has_stored_its_own_row() {
        let ([east, central, far], topic) = ([0, 1, 2].map(Origin), TopicId(1));
        let claim = Claim::first(east).forced(Home::EveryRegion);
        let place = |epoch| {
            let mut part = BookmarkPart::default().on(vec![topic.shard_range()]);
            part.delivered[east] = Stamp::end_of(Epoch(epoch));
            Bookmark::new(ClusterId(1), part)
        };
        let load = |here, author, (places, stored, _)| {
            Progress::load(here, vec![topic], (author, claim.home), &places, &stored)
        };
        let old = |here, author, epoch| {
            load(here, author, (place(epoch), StoredProgress::default(), KeylessHomes::new()))
        };
        let upgraded = load(central, east, old(east, central, 5).store(claim.home, 3));
        let mut plans = [old(central, east, 4), old(central, far, 9), upgraded];
        for _ in 0..plans.len() {
            plans.rotate_left(1);
            let mut merged = plans[0].clone();
            plans[1..].iter().for_each(|plan| merged.merge(claim, plan.clone(), claim));
            let reached = [east, central, far].map(|region| merged.row_of(region).places().bookmark());
            assert_eq!(reached, [5, 9, 9].map(place));
        }
    }
}
