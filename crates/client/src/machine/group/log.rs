//! A group's log, which is the one shard of the topic `_group.NAME`, and the state that it adds up to.
//!
//! | Record | Says | Tag and guard |
//! |---|---|---|
//! | Heartbeat | The member is alive | none |
//! | Hello | The same, and where it runs, until a plan says that | none |
//! | Commit | The place of the member's shards. It is a header, so the entry's other shards can have a result. | guards `plan`, unless it passes only entries whose home is another shard |
//! | Plan | Who owns which shard in this region, and every place as of some point in this log, and the group's [`Terms`] | has and guards `plan` |
//! | Wish | The member wants [the leader](super::leader) to take shards from it, or to let it leave | none |
//! | Skip | No member is to be given this entry | none |
//! | Deletion | The group is gone, and the next plan begins another **generation** of it | has and guards `plan` |
//!
//! A **reset** is a plan that begins a generation by itself, so its places replace all earlier ones.
//!
//! All regions' commits and plans are merged into the group's [`Progress`]. Owners count only in
//! the region whose plan names them, and only while that [has the group](super::home).
//! Plans and commits of an earlier generation, which another region can still send,
//! move no place. But after a reset, their claims and their overlaps still count.
//!
//! Regions that create a group at once may give it different topics. The list of names that sorts first wins.
//! On the topics that both have, the other's start counts, and its work is reported and done again.
//!
//! A member's token can append anything here, and nodes and operators' commands read it. So a record counts only if it
//! [is sound](Assignment::is_sound), which also bounds the state. Any other is passed over. Nodes take a plan only
//! from a token that may read [its topics](planned_topics).
//!
//! See journal/110, 119 and 182.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::task::{Poll, Waker, ready};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
pub use sennit_wire::COMMIT_HEADER;
use sennit_wire::{
    Bookmark, GroupLife, MAX_ORIGINS, Origin, PerOrigin, Ranges, Shard, Stamp, Time, TopicId, Trailing, Wire,
    difference, is_ascending,
};

use super::PLAN_TAG;
use super::commit_header::Commit;
use super::gap::Gap;
use super::home::{Claim, Home};
use super::lazy_reader::LazyReader;
use super::places::{Places, StartId};
use super::progress::{KeylessHomes, Progress, StoredProgress};
use super::subscription::{Subscription, parse_topics, plain_names, possible_shards};
use super::terms::Terms;
use crate::machine::{ClientCore, Conditions, Entry, Framed, SessionState, Start, Until};
use crate::{GroupError, ReadError, Topic, metadata};

/// How many of the newest records are first searched for a plan. Each further search takes four times as many.
const FIRST_SEARCH_RECORDS: u64 = 64;

/// A search holds a stamp for each of its records. Beyond this many, it reads from the oldest instead.
const MAX_SEARCH_RECORDS: u64 = 1 << 16;

/// After this many records, a reader of the log lets its thread's other tasks run.
pub const RECORDS_PER_POLL: usize = 64;

/// The most members that a plan may have. Any others wait to join.
pub const MAX_MEMBERS: usize = 2048;

/// The most skipped entries that the places may have yet to pass.
pub const MAX_SKIPS: usize = 1024;

const MAX_HOST_BYTES: usize = 128;

/// A record's generation is at most this, plus the milliseconds from 1970 to when it was logged. The limit rises for
/// ever, so no forged record can take the last generation and leave none for a deletion.
const GENERATIONS_AT_1970: u64 = 1 << 32;

/// One life of one member of a group. It is chosen at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Wire)]
pub struct MemberId(pub u64);

impl fmt::Display for MemberId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// Where a member runs, for operators. It is short, and has no control characters.
#[derive(Clone, Debug, PartialEq, Eq, Wire)]
pub struct Host(pub String);

impl Host {
    pub fn new(text: &str) -> Self {
        let fitting = text.char_indices().take_while(|(at, it)| at + it.len_utf8() <= MAX_HOST_BYTES);
        Self(fitting.map(|(_, it)| if it.is_control() { '?' } else { it }).collect())
    }

    fn is_sound(&self) -> bool {
        self.0.len() <= MAX_HOST_BYTES && !self.0.contains(char::is_control)
    }
}

/// Each member's shards, ascending. A member may have none.
pub type Owners = BTreeMap<MemberId, Vec<Shard>>;

#[derive(Clone, Debug, PartialEq, Eq, Wire)]
pub enum GroupRecord {
    Heartbeat(MemberId),
    Assignment(Box<Assignment>),
    /// The generation that follows, and the place that its author had read to.
    Deletion(u64, Box<Framed>),
    Hello(MemberId, Host),
    /// The generation, and the entry's stamp and home shard.
    Skip(u64, Stamp, Shard),
    Wish(MemberId, Wish),
}

/// It holds until the next plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
pub enum Wish {
    /// The member has more than its share, and no uncommitted work.
    Give,
    Leave,
}

impl GroupRecord {
    /// The place up to which it stands for all of the log.
    fn as_of(&self) -> Option<&Bookmark> {
        match self {
            Self::Heartbeat(_) | Self::Hello(..) | Self::Skip(..) | Self::Wish(..) => None,
            Self::Assignment(plan) => Some(&plan.as_of.0),
            Self::Deletion(_, as_of) => Some(&as_of.0),
        }
    }

    /// Whether the log can be replayed from the place that its author had read to. The reader at `read` has given the
    /// record, as `entry`, and so has passed all that the author can have read.
    fn is_start(&self, entry: &Entry, read: impl FnOnce() -> Option<Bookmark>) -> bool {
        let Some(as_of) = self.as_of() else { return false };
        read().is_some_and(|read| {
            let has_passed = |part: &sennit_wire::BookmarkPart| part.place().covers(&as_of.context().seen);
            (read.cluster, &read.shards) == (as_of.cluster, &as_of.shards)
                && read.parts().iter().all(has_passed)
                && as_of.parts().iter().all(|part| part.place()[entry.origin()] < entry.stamp)
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Wire)]
pub struct Assignment {
    /// It is leaving unless it is among the owners.
    pub author: MemberId,
    pub generation: u64,
    /// Ascending names, with commas between.
    pub topics: String,
    pub owners: Vec<(MemberId, Ranges)>,
    /// The place of every shard that the topics could have, in its region.
    pub places: Framed,
    /// `places` covers the group's log up to here, but for its [gap](super::gap). So a newcomer need read nothing earlier.
    pub as_of: Framed,
    /// None in a plan that was stored before release 0.5.
    pub terms: Trailing<Option<Terms>>,
    pub appendix: Trailing<Appendix>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub struct Appendix {
    notes: Notes,
    /// None in a plan that was stored before format 7.
    summary: Trailing<Option<Summary>>,
}

/// What a plan repeats of all regions' work, since a log is loaded from any region's plan.
#[derive(Clone, Debug, PartialEq, Eq, Wire)]
struct Summary {
    progress: StoredProgress,
    resets: Resets,
    rosters: BTreeMap<Origin, Roster>,
    gap: Gap,
    /// None in a plan that was stored before format 9.
    keyless_homes: Trailing<Option<KeylessHomes>>,
}

/// The members in another region's last plan.
#[derive(Clone, Debug, PartialEq, Eq, Wire)]
struct Roster {
    owners: Vec<(MemberId, Ranges)>,
    hosts: BTreeMap<MemberId, Host>,
}

/// Those since the group was created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Wire)]
struct Resets {
    count: u64,
    /// That of the claim under which the last was made.
    term: u64,
}

/// Whether the members are few enough, and give none of these shards two owners, nor any other shard one.
fn are_members_sound(
    owners: &[(MemberId, Ranges)],
    hosts: &BTreeMap<MemberId, Host>,
    shards: &Ranges,
) -> bool {
    let mut owned: Ranges = owners.iter().flat_map(|(_, ranges)| ranges.iter().copied()).collect();
    owned.sort_unstable();
    owners.len().max(hosts.len()) <= MAX_MEMBERS
        && hosts.values().all(Host::is_sound)
        && owners.iter().all(|(_, ranges)| is_ascending(ranges))
        && is_ascending(&owned)
        && difference(&owned, shards).is_empty()
}

/// What hellos and skips have said, and is still of use.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub struct Notes {
    pub hosts: BTreeMap<MemberId, Host>,
    /// Each has its home shard.
    pub skips: BTreeMap<Stamp, Shard>,
}

impl Assignment {
    fn notes(&self) -> &Notes {
        &self.appendix.0.notes
    }

    fn summary(&self) -> Option<&Summary> {
        self.appendix.0.summary.0.as_ref()
    }

    fn gap(&self) -> Gap {
        self.summary().map(|it| it.gap).unwrap_or_default()
    }

    fn terms(&self, stamp: Stamp) -> Terms {
        self.terms.0.clone().unwrap_or_else(|| Terms::implied(stamp, self.places.0.clone()))
    }

    /// Its record, which is appended only if no other plan has come since it was made. One that settles the
    /// `current` claim is leased, as a commit is, since a rival region may be waiting to settle its own.
    ///
    /// It fails if readers would pass over the record for its many places.
    pub fn into_append(self, current: Option<Claim>) -> Result<(GroupRecord, Conditions), GroupError> {
        if !Framed::fits(&self.places.0) {
            return Err(GroupError::BadTopics);
        }
        let conditions = Conditions::new().tag(PLAN_TAG).unless_changed(&self.as_of.0);
        let conditions =
            if current.is_some_and(Claim::is_requested) { conditions.leased() } else { conditions };
        Ok((GroupRecord::Assignment(Box::new(self)), conditions))
    }

    /// Whether it is for a log that is one of these shards.
    fn is_for(&self, shards: &[Shard]) -> bool {
        shards.iter().any(|shard| self.as_of.0.shards == [(*shard, *shard)])
    }

    /// Whether it has a place for each shard of its topics, and all that it says is bounded.
    fn is_sound(&self) -> bool {
        let Some(shards) = parse_topics(&self.topics).as_deref().map(possible_shards) else { return false };
        let is_sound = |(region, roster): (&Origin, &Roster)| {
            usize::from(region.0) < MAX_ORIGINS && are_members_sound(&roster.owners, &roster.hosts, &shards)
        };
        self.places.0.shards == shards
            && are_members_sound(&self.owners, &self.notes().hosts, &shards)
            && self.notes().skips.len() <= MAX_SKIPS
            && self.summary().is_none_or(|it| it.progress.is_sound() && it.rosters.iter().all(is_sound))
    }
}

/// What a record meant, beyond what it did to the [`GroupState`].
pub enum GroupEvent {
    /// A heartbeat or a commit in this region.
    Heartbeat(MemberId),
    Wish(MemberId, Wish),
    /// A plan for this region, by this member.
    Planned(MemberId),
    /// The group was deleted, in any region.
    Deleted,
    /// Its places were replaced, in any region.
    Reset,
    /// A heartbeat, commit or plan of another region.
    Remote {
        region: Origin,
        is_commit: bool,
        is_plan: bool,
    },
    /// A record that counts for nothing.
    Other,
}

impl GroupEvent {
    /// Whether a member, or an operator who steers the group, has been at work.
    pub fn is_activity(&self) -> bool {
        !matches!(self, Self::Deleted | Self::Other)
    }
}

/// What the log's records add up to, as one region sees them.
#[derive(Clone, Debug)]
pub struct GroupState {
    /// Ascending names, with commas between.
    pub topics: String,
    pub progress: Progress,
    /// As of this region's last plan.
    pub owners: Owners,
    pub terms: Terms,
    pub notes: Notes,
    /// Those of the other regions that may work.
    rosters: BTreeMap<Origin, Roster>,
    resets: Resets,
    /// False once a plan of its home has left no member there, without asking for the group.
    pub is_attended: bool,
    /// The region and time of the last record.
    pub last_active: Option<(Origin, SystemTime)>,
}

impl GroupState {
    /// That of a group with no members.
    pub fn new(topics: &str, progress: Progress, terms: Terms) -> Self {
        Self {
            topics: topics.into(),
            progress,
            owners: Owners::new(),
            terms,
            notes: Notes::default(),
            rosters: BTreeMap::new(),
            resets: Resets::default(),
            is_attended: false,
            last_active: None,
        }
    }

    fn of(plan: &Assignment, here: Origin, stamp: Stamp) -> Self {
        let (terms, topics) = (plan.terms(stamp), parse_topics(&plan.topics).expect("the names are sound"));
        let author = (stamp.origin(), terms.claim.home);
        let load = |stored: &_| Progress::load(here, topics.clone(), author, &plan.places.0, stored);
        let (progress, resets) = match plan.summary() {
            Some(summary) => (load(&summary.progress), summary.resets),
            None => {
                let start = plan.terms.0.as_ref().and_then(|terms| terms.legacy_start(&plan.places.0));
                let mut progress = load(&StoredProgress::legacy(start));
                progress.assume_legacy_starts(plan.as_of.0.lowest_place().iter().map(|(region, _)| region));
                (progress, Resets::default())
            }
        };
        let progress = progress.with_keyless_homes(plan.summary().and_then(|it| it.keyless_homes.0.as_ref()));
        Self { notes: plan.notes().clone(), resets, ..Self::new(&plan.topics, progress, terms) }
    }

    /// The same for the plan that a log is loaded from. The other regions' last plans may be among what that stands for.
    fn loaded_from(plan: &Assignment, here: Origin, stamp: Stamp) -> Self {
        let mut state = Self::of(plan, here, stamp);
        state.rosters = plan.summary().map(|it| it.rosters.clone()).unwrap_or_default();
        if let Some(own) = state.rosters.remove(&here) {
            state.set_members(own);
        }
        state
    }

    fn set_members(&mut self, Roster { owners, hosts }: Roster) {
        self.owners = owners.iter().map(|(id, ranges)| (*id, spell_out(ranges))).collect();
        self.notes.hosts = hosts;
    }

    fn drop_members_that_may_not_work(&mut self, here: Origin) {
        self.rosters.retain(|region, _| self.terms.claim.lets_work(*region));
        if !self.terms.claim.lets_work(here) {
            self.owners.clear();
        }
    }

    /// Whether only resets have come since that generation. After a deletion, nothing of it counts.
    fn was_reset_since(&self, generation: u64, present: u64) -> bool {
        (present.saturating_sub(self.resets.count)..present).contains(&generation)
    }

    /// A reset replaces places, but undoes no move that it had not heard of, and hides no work that two regions did.
    fn merge_terms_from_before_reset(&mut self, terms: &Terms, places: &Bookmark, time_ms: u64) {
        let former = self.terms.claim.home;
        self.terms.merge(|| self.progress.row().furthest(), terms, places, time_ms);
        match (former, self.terms.claim.home) {
            (Home::Region(former), Home::EveryRegion) => self.progress.unshare_work(former),
            (Home::EveryRegion, Home::Region(_)) => self.progress.share_rows(),
            _ => {}
        }
        if let Home::Region(region) = terms.claim.home {
            self.note_work_unknown_to_reset(region, terms.claim, places, time_ms);
        }
    }

    /// The group does again what a newer home than the reset's had done beyond that.
    fn note_work_unknown_to_reset(&mut self, region: Origin, claim: Claim, place: &Bookmark, time_ms: u64) {
        if claim.term > self.resets.term && claim.home == Home::Region(region) && claim.lets_work(region) {
            self.terms.note_overlap(region, &self.progress.row().start_places().bookmark(), place, time_ms);
        }
    }

    /// Takes in a group of the same name whose list of topics lost. Its work counts for nothing, since its atomic entries had
    /// other homes.
    fn merge_loser(&mut self, loser: &Self, region: Origin, time_ms: u64) {
        let (row, mut start) = (loser.progress.row_of(region), self.progress.row().start_places().bookmark());
        let (from, reached) = (row.start_places().bookmark(), row.places().bookmark());
        let common = difference(&from.shards, &difference(&from.shards, &start.shards));
        let Some(reached) = reached.split_ranges(&common).ok().filter(|_| !loser.terms.claim.is_creating())
        else {
            return;
        };
        self.terms.note_overlap(
            loser.terms.claim.other_home(region).unwrap_or(region),
            &from,
            &reached,
            time_ms,
        );
        start.rewind_to(&from);
        self.progress.merge(self.terms.claim, self.restarted(&start), self.terms.claim);
    }

    fn restarted(&self, start: &Bookmark) -> Progress {
        self.progress.restarted(parse_topics(&self.topics).expect("the names are sound"), start)
    }

    /// Where a member in this region goes on from.
    pub fn places(&self) -> &Places {
        self.progress.row().places()
    }

    pub fn apply_commit(&mut self, region: Origin, start: StartId, place: &Bookmark) {
        self.progress.row_for_commits(region, self.terms.claim.home).advance(start, place);
    }

    /// The names of its topics, with their ids. A topic that has such a name now may be another.
    pub fn topic_ids(&self) -> Vec<(&str, TopicId)> {
        plain_names(&self.topics).zip(parse_topics(&self.topics).expect("the names are sound")).collect()
    }

    /// Whether a member may name these.
    pub fn check_topics(&self, named: &Subscription) -> Result<(), GroupError> {
        if self.topics == named.names() {
            return Ok(());
        }
        let planned = self.topic_ids();
        let is_later = |own: &&Topic| planned.iter().any(|(name, id)| *name == own.name() && *id != own.id());
        Err(match named.topics().find(is_later) {
            Some(topic) => GroupError::TopicDeleted(topic.name().into()),
            None => GroupError::OtherTopic(Vec::from_iter(planned.iter().map(|it| it.0)).join(",")),
        })
    }

    /// The skipped entries that this region has yet to pass, with their home shards.
    pub fn pending_skips(&self) -> BTreeMap<Stamp, Shard> {
        let mut skips = self.notes.skips.clone();
        skips.retain(|stamp, home| self.places().is_before(*stamp, *home));
        skips
    }

    /// Those that only another region has yet to pass are kept too, and are the first to make room.
    fn add_skips(&mut self, more: impl IntoIterator<Item = (Stamp, Shard)>) {
        self.notes.skips.extend(more);
        let mut skips = Vec::from_iter(std::mem::take(&mut self.notes.skips));
        skips.retain(|(stamp, home)| self.progress.rows().any(|row| row.places().is_before(*stamp, *home)));
        let (pending, passed): (Vec<_>, Vec<_>) =
            skips.into_iter().partition(|(stamp, home)| self.places().is_before(*stamp, *home));
        self.notes.skips = pending.into_iter().chain(passed.into_iter().rev()).take(MAX_SKIPS).collect();
    }
}

/// Reads a group's log from its last plan on. One that is dropped must be [closed](Self::close).
pub struct GroupLog {
    /// None if this generation has had no plan.
    pub state: Option<GroupState>,
    /// How often the group has been deleted or reset.
    pub generation: u64,
    /// Retention has dropped records that it needed, and it was loaded from what is left.
    pub has_expired: bool,
    /// Whether it had to go by `life`, which is what the catalogue says of the group.
    pub has_used_life: bool,
    life: GroupLife,
    gap: Gap,
    /// The last plan's author lacked records that this has read.
    pub can_fill_gap: bool,
    /// How many regions there were when it last read.
    regions: u8,
    /// The latest times of any region's plan, and of any record of this region's.
    planned_ms: u64,
    local_ms: u64,
    session: SessionState,
    shard: Shard,
    feed: LazyReader,
    stage: LoadStage,
    tolerance: Tolerance,
    /// Where this stage has gone on after lost records. Two regions' losses could each lead back to the other.
    resumed_at: Vec<Stamp>,
    /// The most last records that were found to have no plan, and how many searches have reached back into lost ones.
    planless: u64,
    damaged_searches: u32,
    /// The place that it last [passed on to](Self::pause_at), and whether it is still there.
    passed_to: Option<Bookmark>,
    is_paused: bool,
    /// The state may lack commits from before that place.
    lacks_places: bool,
}

/// What a log may lack since its last plan, and still be loaded from what is left.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Tolerance {
    Nothing,
    /// What retention has dropped.
    Expiry,
    /// Lost records too. They may have had the group's place, and may come back, so only a deletion can do without them.
    Loss,
}

enum LoadStage {
    /// Reads the last `wanted` records, or all that retention has left.
    Searching {
        wanted: Option<u64>,
        read: u64,
        /// The last plan or deletion among them.
        found: Option<(GroupRecord, Stamp)>,
    },
    /// Finds out whether this region has any of the records in the gap of the last plan, which is as of this place.
    Probing(Box<Bookmark>),
    /// It has, so this reads all that is left before it replays from there.
    Recalling {
        as_of: Box<Bookmark>,
        /// The regions of which it has read a plan. Any other's commit may be under a claim that it does not know.
        planners: BTreeSet<Origin>,
    },
    /// Finds how far retention has gone, and replays from there.
    PassingExpired,
    Replaying,
    /// Reads all that is left, since some of what follows the last plan has expired.
    Salvaging {
        /// How far the log is covered by the plans and deletions among that.
        covered: Option<Box<Bookmark>>,
    },
    Following,
}

impl GroupLog {
    pub fn new(session: &SessionState, topic: &Topic, tolerance: Tolerance) -> Self {
        let shard = topic.id().shard(0);
        let feed =
            LazyReader::new(session, vec![shard.into()], Start::Last(FIRST_SEARCH_RECORDS), Until::End);
        let stage = LoadStage::Searching { wanted: Some(FIRST_SEARCH_RECORDS), read: 0, found: None };
        Self {
            state: None,
            generation: 0,
            has_expired: false,
            has_used_life: false,
            life: topic.group_life(),
            gap: Gap::default(),
            can_fill_gap: false,
            regions: 0,
            planned_ms: 0,
            local_ms: 0,
            session: session.clone(),
            shard,
            feed,
            stage,
            tolerance,
            resumed_at: Vec::new(),
            planless: 0,
            damaged_searches: 0,
            passed_to: None,
            is_paused: false,
            lacks_places: false,
        }
    }

    /// Waits until the state covers all that was acknowledged in the region before this was made.
    pub fn poll_load(
        &mut self,
        client: &mut ClientCore,
        now: Time,
        waker: &Waker,
    ) -> Poll<Result<(), GroupError>> {
        if self.is_loaded() {
            return Poll::Ready(Ok(()));
        }
        for _ in 0..RECORDS_PER_POLL {
            if matches!(self.stage, LoadStage::Probing(_) | LoadStage::PassingExpired) {
                let oldest = ready!(self.feed.poll_output(client, now, waker))?.bookmark();
                self.handle_oldest(client, Gap::before(oldest.lowest_place()));
            }
            let next = ready!(self.feed.poll(client, now, waker)).transpose();
            self.regions = client.view.origins;
            match (&mut self.stage, next) {
                (LoadStage::Searching { read, found, .. }, Ok(Some(entry))) => {
                    *read += 1;
                    let is_start = |record: &GroupRecord| record.is_start(&entry, || self.feed.bookmark());
                    *found =
                        decode(&entry).filter(is_start).map(|record| (record, entry.stamp)).or(found.take());
                }
                (
                    LoadStage::Searching { found: Some((GroupRecord::Assignment(plan), stamp)), .. },
                    Ok(None),
                ) => {
                    let start = start_at(&plan.as_of.0, &self.feed);
                    (self.state, self.generation) =
                        (Some(GroupState::loaded_from(plan, client.view.origin, *stamp)), plan.generation);
                    self.gap = plan.gap();
                    if self.gap.is_empty() {
                        self.replay(client, Start::Bookmark(start));
                    } else {
                        self.probe(client, Box::new(start));
                    }
                }
                (
                    LoadStage::Searching { found: Some((GroupRecord::Deletion(_, as_of), _)), .. },
                    Ok(None),
                ) => {
                    let start = start_at(&as_of.0, &self.feed);
                    self.replay(client, Start::Bookmark(start));
                }
                (LoadStage::Recalling { planners, .. }, Ok(Some(entry))) => {
                    if matches!(decode(&entry), Some(GroupRecord::Assignment(_))) {
                        planners.insert(entry.origin());
                    }
                    if planners.contains(&entry.origin()) {
                        self.apply(client.view.origin, &entry);
                    }
                }
                (LoadStage::Recalling { as_of, .. }, Ok(None)) => {
                    let start = Start::Bookmark(*as_of.clone());
                    self.replay(client, start)
                }
                (LoadStage::Recalling { .. }, Err(ReadError::Trimmed { .. })) => {
                    self.search(client, Some(FIRST_SEARCH_RECORDS))
                }
                (&mut LoadStage::Searching { wanted: Some(wanted), read, .. }, Ok(None))
                    if read == wanted =>
                {
                    self.planless = wanted;
                    self.search(client, self.next_search())
                }
                (LoadStage::Searching { .. }, Ok(None)) => self.replay(client, Start::Beginning),
                (LoadStage::Searching { wanted: Some(_), .. }, Err(ReadError::Trimmed { .. })) => {
                    self.search(client, None)
                }
                (LoadStage::Searching { wanted: Some(_), .. }, Err(ReadError::Damaged { .. })) => {
                    self.damaged_searches += 1;
                    self.search(client, self.next_search())
                }
                (LoadStage::Replaying, Err(ReadError::Trimmed { .. })) if !self.has_used_life => {
                    self.salvage(client)
                }
                (LoadStage::Salvaging { .. }, Err(ReadError::Trimmed { .. })) => self.salvage(client),
                (LoadStage::Salvaging { covered }, Ok(Some(entry))) => {
                    let start =
                        decode(&entry).filter(|record| record.is_start(&entry, || self.feed.bookmark()));
                    if let Some(as_of) = start.as_ref().and_then(GroupRecord::as_of) {
                        covered.get_or_insert_with(|| Box::new(as_of.clone())).advance_to(as_of);
                    }
                    // Whose work a commit is depends on the claim that it was made under, whose plan may be gone. The replay
                    // takes those that no plan covers.
                    if start.is_some() {
                        self.apply(client.view.origin, &entry);
                    }
                    if let Some(GroupRecord::Assignment(plan)) = start {
                        self.gap.widen(&plan.gap());
                    }
                }
                (LoadStage::Salvaging { covered }, Ok(None)) => {
                    let is_deleted = self.life.is_deleted() && self.state.is_none();
                    let start = match covered {
                        _ if is_deleted => Start::Remains,
                        Some(covered) => Start::Bookmark(start_at(covered, &self.feed)),
                        None => Start::Beginning,
                    };
                    self.replay(client, start)
                }
                (LoadStage::Replaying, Err(ReadError::Trimmed { .. }))
                    if self.tolerance >= Tolerance::Expiry =>
                {
                    self.has_expired = true;
                    self.replay(client, Start::Remains);
                    self.stage = LoadStage::PassingExpired
                }
                // A later plan has all that the lost records said. If there is none, the replay meets them again.
                (stage, Err(ReadError::Damaged { resume_at: Some(stamp), .. }))
                    if (matches!(stage, LoadStage::Searching { .. } | LoadStage::Recalling { .. })
                        || self.tolerance == Tolerance::Loss)
                        && !self.resumed_at.contains(&stamp) =>
                {
                    self.resumed_at.push(stamp);
                    self.read(client, Start::Stamp(stamp))
                }
                (_, Err(ReadError::Damaged { resume_at: None, .. }))
                    if self.tolerance == Tolerance::Loss && !self.resumed_at.contains(&Stamp::MAX) =>
                {
                    self.resumed_at.push(Stamp::MAX);
                    self.read(client, Start::End)
                }
                // The record that gave the place is in the region's history, so the place is forged.
                (LoadStage::Replaying, Err(ReadError::Bookmark(error))) if !error.is_retryable() => {
                    self.replay(client, Start::Remains)
                }
                (_, Err(ReadError::Trimmed { .. })) => return Poll::Ready(Err(GroupError::Expired)),
                (_, Err(error)) => return Poll::Ready(Err(error.into())),
                (_, Ok(Some(entry))) => _ = self.apply(client.view.origin, &entry),
                (_, Ok(None)) => {
                    self.feed.follow();
                    self.stage = LoadStage::Following;
                    return Poll::Ready(Ok(()));
                }
            }
        }
        waker.wake_by_ref();
        Poll::Pending
    }

    /// Works the state out from all the `records` between two places, which another reader has read. Returns false if they do
    /// not reach back far enough.
    pub fn load_from(
        &mut self,
        here: Origin,
        records: &[Entry],
        start: &PerOrigin<Stamp>,
        end: &Bookmark,
    ) -> bool {
        let last_start = records.iter().rev().find_map(|entry| {
            Some((
                decode(entry).filter(|it| it.is_start(entry, || end.split([self.shard]).ok()))?,
                entry.stamp,
            ))
        });
        let as_of = match last_start {
            Some((GroupRecord::Assignment(plan), _)) if !plan.gap().is_empty() => return false,
            Some((GroupRecord::Assignment(plan), stamp)) => {
                (self.state, self.generation) =
                    (Some(GroupState::loaded_from(&plan, here, stamp)), plan.generation);
                plan.as_of.0.lowest_place()
            }
            Some((GroupRecord::Deletion(_, as_of), _)) => as_of.0.lowest_place(),
            _ => PerOrigin::default(),
        };
        for entry in records.iter().filter(|entry| as_of[entry.origin()] < entry.stamp) {
            self.apply(here, entry);
        }
        as_of.covers(start)
    }

    /// What the log says of the group's life, if the catalogue had yet to hear that.
    pub fn unrecorded_life(&self) -> Option<GroupLife> {
        let life = GroupLife { generation: self.generation, has_begun: self.state.is_some() };
        (life.generation > 0 && life > self.life && !self.has_expired).then_some(life)
    }

    /// How old the last plan was at this region's last record, by the heads' clocks.
    pub fn plan_age(&self) -> Duration {
        Duration::from_millis(self.local_ms.saturating_sub(self.planned_ms))
    }

    pub fn is_loaded(&self) -> bool {
        matches!(self.stage, LoadStage::Following)
    }

    /// Applies the next record of a log that is loaded.
    pub fn poll_event(
        &mut self,
        client: &mut ClientCore,
        now: Time,
        waker: &Waker,
    ) -> Poll<Result<GroupEvent, ReadError>> {
        if self.is_paused {
            return Poll::Pending;
        }
        let entry = ready!(self.feed.poll(client, now, waker)).expect("a follower ends only with an error");
        self.regions = client.view.origins;
        Poll::Ready(entry.map(|entry| self.apply(client.view.origin, &entry)))
    }

    /// The place after the last record that was applied, in a log that is loaded.
    pub fn bookmark(&self) -> Bookmark {
        self.feed.bookmark().or_else(|| self.passed_to.clone()).expect("a loaded log is open")
    }

    pub fn has_read(&self, stamp: Stamp) -> bool {
        self.bookmark().place_on(self.shard, stamp.origin()) >= Some(stamp)
    }

    /// G8. Stops reading, and passes over the records up to `place`. They must change nothing but other members' places.
    pub fn pause_at(&mut self, client: &mut ClientCore, place: Bookmark) {
        let own = self.bookmark();
        let place = if place.shards == own.shards && place.covers(&own) { place } else { own };
        self.read(client, Start::Bookmark(place.clone()));
        self.feed.follow();
        (self.passed_to, self.is_paused, self.lacks_places) = (Some(place), true, true);
    }

    pub fn resume(&mut self) {
        self.is_paused = false;
    }

    pub fn is_paused(&self) -> bool {
        self.is_paused
    }

    pub fn has_all_places(&self) -> bool {
        !self.lacks_places
    }

    /// `loaded` was opened after this last passed over any record. If it has another generation, topics or home, this will
    /// come to those.
    pub fn take_places_of(&mut self, loaded: &Self) {
        if let (Some(own), Some(other)) = (&mut self.state, &loaded.state)
            && self.generation == loaded.generation
            && (&own.topics, own.terms.claim.home) == (&other.topics, other.terms.claim.home)
        {
            own.progress.merge(own.terms.claim, other.progress.clone(), other.terms.claim);
            self.lacks_places = false;
        }
    }

    pub fn close(&self, client: &mut ClientCore) {
        self.feed.close(client);
    }

    /// How many of the last records to read next. Any region may have written a plan or deletion just after a loss, so it
    /// comes up to one again in short steps. It does not bisect, since a read takes long to fail.
    fn next_search(&self) -> Option<u64> {
        let wanted = match self.damaged_searches {
            0 => 4 * self.planless,
            1 => self.planless + self.planless / 2 + 1,
            _ => return None,
        };
        (wanted <= MAX_SEARCH_RECORDS).then_some(wanted)
    }

    fn search(&mut self, client: &mut ClientCore, wanted: Option<u64>) {
        self.read(client, wanted.map_or(Start::Remains, Start::Last));
        self.stage = LoadStage::Searching { wanted, read: 0, found: None };
    }

    /// The last plan may be from a region that had heard nothing for long, and the others may cover what it does not.
    fn salvage(&mut self, client: &mut ClientCore) {
        self.enter(self.life.generation.min(GENERATIONS_AT_1970));
        self.read(client, Start::Remains);
        (self.stage, self.has_used_life) = (LoadStage::Salvaging { covered: None }, true);
    }

    fn probe(&mut self, client: &mut ClientCore, as_of: Box<Bookmark>) {
        self.read(client, Start::Remains);
        (self.stage, self.resumed_at) = (LoadStage::Probing(as_of), Vec::new());
    }

    /// Goes on, now that it knows what has `expired` in this region.
    fn handle_oldest(&mut self, client: &mut ClientCore, expired: Gap) {
        match std::mem::replace(&mut self.stage, LoadStage::Replaying) {
            LoadStage::Probing(as_of) if self.gap.exceeds(&expired) => {
                self.gap.narrow(&expired, as_of.lowest_place());
                self.stage = LoadStage::Recalling { as_of, planners: BTreeSet::new() };
                self.state = None;
            }
            LoadStage::Probing(as_of) => self.replay(client, Start::Bookmark(*as_of)),
            _ => self.gap.widen(&expired),
        }
    }

    fn replay(&mut self, client: &mut ClientCore, start: Start) {
        self.read(client, start);
        (self.stage, self.resumed_at) = (LoadStage::Replaying, Vec::new());
    }

    fn read(&mut self, client: &mut ClientCore, start: Start) {
        self.feed.close(client);
        self.feed = LazyReader::new(&self.session, vec![self.shard.into()], start, Until::End);
    }

    fn apply(&mut self, here: Origin, entry: &Entry) -> GroupEvent {
        let (is_local, before) = (entry.origin() == here, self.generation);
        let event = match (entry.header(COMMIT_HEADER).and_then(Commit::parse), decode(entry)) {
            (Some(Commit { member, generation, start, heeds_keys, place }), _)
                if generation == self.generation =>
            {
                if let Some(state) = &mut self.state {
                    if let Some(start) = start.or_else(|| state.progress.legacy_start_in(entry.origin())) {
                        state.apply_commit(entry.origin(), start, &place);
                        let home = state.terms.claim.home;
                        state.progress.note_commit(entry.stamp, home);
                        if !heeds_keys {
                            state.progress.row_for_commits(entry.origin(), home).note_keyless_homes(&place);
                        }
                    }
                    state.terms.note_work(entry.origin(), &place, time_ms(entry));
                }
                GroupEvent::Heartbeat(member)
            }
            (Some(Commit { generation, place, .. }), _) if self.was_reset_since(generation) => {
                if let Some(state) = &mut self.state {
                    state.terms.note_work(entry.origin(), &place, time_ms(entry));
                    state.note_work_unknown_to_reset(
                        entry.origin(),
                        state.terms.claim,
                        &place,
                        time_ms(entry),
                    );
                }
                GroupEvent::Other
            }
            (_, Some(GroupRecord::Heartbeat(member))) => GroupEvent::Heartbeat(member),
            (_, Some(GroupRecord::Wish(member, wish))) => GroupEvent::Wish(member, wish),
            (_, Some(GroupRecord::Hello(member, host))) => {
                let has_room = |state: &&mut GroupState| state.notes.hosts.len() < 2 * MAX_MEMBERS;
                if let Some(state) = self.state.as_mut().filter(has_room) {
                    state.notes.hosts.insert(member, host);
                }
                GroupEvent::Heartbeat(member)
            }
            (_, Some(GroupRecord::Skip(generation, stamp, home))) if generation == self.generation => {
                self.state.iter_mut().for_each(|state| state.add_skips([(stamp, home)]));
                return GroupEvent::Other;
            }
            (_, Some(GroupRecord::Assignment(plan))) if plan.generation >= self.generation => {
                let earlier = self.enter(plan.generation).filter(|it| it.topics == plan.topics);
                let event = self.apply_plan(&plan, here, entry);
                if let Some(earlier) = earlier.filter(|_| self.was_reset_since(before)) {
                    self.apply_terms_from_before_reset(
                        &earlier.terms,
                        &earlier.places().bookmark(),
                        here,
                        entry,
                    );
                }
                event
            }
            (_, Some(GroupRecord::Assignment(plan)))
                if self.was_reset_since(plan.generation)
                    && self.state.iter().all(|it| it.topics == plan.topics) =>
            {
                self.apply_terms_from_before_reset(&plan.terms(entry.stamp), &plan.places.0, here, entry)
            }
            (_, Some(GroupRecord::Deletion(generation, _))) => {
                self.enter(generation);
                GroupEvent::Other
            }
            _ => GroupEvent::Other,
        };
        if matches!(event, GroupEvent::Planned(_)) {
            self.planned_ms = self.planned_ms.max(time_ms(entry));
        }
        if is_local {
            self.local_ms = time_ms(entry);
        }
        if let Some(state) = &mut self.state {
            state.last_active = Some((entry.origin(), entry.time()));
        }
        match event {
            GroupEvent::Planned(_) if self.generation > before => GroupEvent::Reset,
            _ if self.generation > before => GroupEvent::Deleted,
            GroupEvent::Heartbeat(_) | GroupEvent::Wish(..) | GroupEvent::Planned(_) if !is_local => {
                GroupEvent::Remote {
                    region: entry.origin(),
                    is_commit: entry.header(COMMIT_HEADER).is_some(),
                    is_plan: matches!(event, GroupEvent::Planned(_)),
                }
            }
            event => event,
        }
    }

    fn apply_plan(&mut self, plan: &Assignment, here: Origin, entry: &Entry) -> GroupEvent {
        let loser = self.state.take_if(|state| plan.topics < state.topics);
        let planned = GroupState::of(plan, here, entry.stamp);
        let is_repeat = planned.terms.claim.other_home(entry.origin()).is_some();
        let state = self.state.get_or_insert_with(|| planned.clone());
        if state.topics != plan.topics {
            state.merge_loser(&planned, entry.origin(), time_ms(entry));
            return GroupEvent::Remote { region: entry.origin(), is_commit: false, is_plan: false };
        }
        loser.inspect(|loser| state.merge_loser(loser, here, time_ms(entry)));
        self.gap.narrow(&plan.gap(), plan.as_of.0.lowest_place());
        self.can_fill_gap = plan.gap().exceeds(&self.gap);
        self.lacks_places &= !self.passed_to.as_ref().is_some_and(|place| plan.as_of.0.covers(place));
        let (GroupState { terms, progress, notes, .. }, former) = (planned, state.terms.claim);
        let is_current = !state.terms.claim.beats(terms.claim);
        // Each proposal's start counts, since a join may have returned under it, unless the winner had heard of it and chose.
        let has_lost = terms.claim.is_creating() && !is_current && state.terms.has_heard_of(&terms);
        if former.is_creating() && !terms.claim.is_creating() && terms.has_heard_of(&state.terms) {
            state.progress = progress.clone();
        }
        state.terms.merge(|| state.progress.row().furthest(), &terms, &plan.places.0, time_ms(entry));
        if !has_lost {
            if plan.summary().is_none() {
                state.progress.set_legacy_start(entry.origin(), progress.row().start());
            }
            state.progress.merge(former, progress, terms.claim);
        }
        state.add_skips(notes.skips);
        // A plan from outside the home only repeats what a standby knew, and cannot say that the members have left.
        if is_current {
            state.is_attended = is_repeat || !plan.owners.is_empty() || terms.claim.is_requested();
        }
        let roster = Roster { owners: plan.owners.clone(), hosts: notes.hosts };
        if entry.origin() != here {
            state.rosters.insert(entry.origin(), roster);
        } else if state.terms.claim.lets_work(here) {
            state.set_members(roster);
        }
        state.drop_members_that_may_not_work(here);
        GroupEvent::Planned(plan.author)
    }

    fn was_reset_since(&self, generation: u64) -> bool {
        self.state.as_ref().is_some_and(|state| state.was_reset_since(generation, self.generation))
    }

    fn apply_terms_from_before_reset(
        &mut self,
        terms: &Terms,
        places: &Bookmark,
        here: Origin,
        entry: &Entry,
    ) -> GroupEvent {
        let Some(state) = &mut self.state else { return GroupEvent::Other };
        let former = state.terms.claim;
        state.merge_terms_from_before_reset(terms, places, time_ms(entry));
        state.drop_members_that_may_not_work(here);
        if state.terms.claim == former { GroupEvent::Other } else { GroupEvent::Planned(MemberId(0)) }
    }

    /// Returns the state of the generation that it leaves.
    fn enter(&mut self, generation: u64) -> Option<GroupState> {
        if generation <= self.generation {
            return None;
        }
        (self.generation, self.lacks_places, self.gap) = (generation, false, Gap::default());
        self.state.take()
    }

    /// A plan that gives a group in this state a claim and owners, as of all that has been read.
    pub fn plan(&self, author: MemberId, mut state: GroupState, claim: Claim, owners: &Owners) -> Assignment {
        if let Some(start) = state.terms.start_settled_by(claim).filter(|_| state.resets.count == 0) {
            state.progress = state.restarted(start);
        }
        state.add_skips([]);
        let (mut terms, mut notes) = (state.terms, state.notes);
        notes.hosts.retain(|id, _| owners.contains_key(id));
        let (places, progress, keyless_homes) = state.progress.store(claim.home, self.regions);
        terms.set_claim(claim, &places);
        let keyless_homes = Trailing(Some(keyless_homes));
        let summary =
            Summary { progress, resets: state.resets, rosters: state.rosters, gap: self.gap, keyless_homes };
        Assignment {
            author,
            generation: self.generation,
            topics: state.topics,
            owners: owners.iter().map(|(id, shards)| (*id, sennit_wire::shard_ranges(shards))).collect(),
            places: Framed(places),
            as_of: Framed(self.bookmark()),
            terms: Trailing(Some(terms)),
            appendix: Trailing(Appendix { notes, summary: Trailing(Some(summary)) }),
        }
    }

    /// The plan that moves a group in this state to `start`. It keeps the owners, and drops the skips.
    pub fn reset(&self, old: &GroupState, start: &Bookmark) -> Assignment {
        let progress = old.restarted(start);
        let mut new = GroupState::new(&old.topics, progress, old.terms.clone());
        new.terms.restart_at(&new.places().bookmark());
        new.resets = Resets { count: old.resets.count.saturating_add(1), term: old.terms.claim.term };
        new.notes.hosts.clone_from(&old.notes.hosts);
        let mut plan = self.plan(MemberId(0), new, old.terms.claim, &old.owners);
        // Its places replace any that the gap had.
        plan.appendix.0.summary.0.iter_mut().for_each(|it| it.gap = Gap::default());
        Assignment { generation: self.generation + 1, ..plan }
    }

    /// The record that deletes the group, unless a plan has come since this was read.
    pub fn deletion(&self) -> (GroupRecord, Conditions) {
        let record = GroupRecord::Deletion(self.generation + 1, Box::new(Framed(self.bookmark())));
        (record, Conditions::new().tag(PLAN_TAG).unless_changed(&self.bookmark()))
    }
}

/// A forged anchor may be one that no replica can ever judge. Those of the search are true, and at or beyond the place.
fn start_at(as_of: &Bookmark, search: &LazyReader) -> Bookmark {
    let (mut place, read) = (as_of.parts().remove(0), search.bookmark().expect("the search has ended"));
    place.anchors = read.anchors.0;
    Bookmark::new(as_of.cluster, place)
}

/// The topics that a payload would give a group, if it is a plan for a log that is one of these shards.
///
/// A group holds back trims behind snapshots of its topics, so nodes ask this of what a token appends (S3).
pub fn planned_topics(shards: &[Shard], payload: &[u8]) -> Option<Vec<TopicId>> {
    let data = metadata::split_payload(payload).map_or(payload, |(_, data)| data);
    // The first seven bits of the variant's number spare nearly all other entries a copy.
    if shards.iter().all(|shard| shard.topic().is_none()) || data.first()? & 0x7f != 1 {
        return None;
    }
    match GroupRecord::from_bytes(Bytes::copy_from_slice(data)).ok()? {
        GroupRecord::Assignment(plan) if plan.is_for(shards) => parse_topics(&plan.topics),
        _ => None,
    }
}

/// None for a commit, whose data is the application's, and for a record that is not sound.
fn decode(entry: &Entry) -> Option<GroupRecord> {
    if entry.header(COMMIT_HEADER).is_some() {
        return None;
    }
    let last_generation = GENERATIONS_AT_1970 + time_ms(entry);
    match GroupRecord::from_bytes(entry.data.clone()).ok()? {
        GroupRecord::Assignment(plan) if !plan.is_sound() => None,
        GroupRecord::Assignment(plan)
            if plan.terms.0.as_ref().is_some_and(|it| !it.is_sound(last_generation)) =>
        {
            None
        }
        GroupRecord::Assignment(plan)
            if !plan.is_for(entry.shards()) || plan.generation > last_generation =>
        {
            None
        }
        GroupRecord::Hello(_, host) if !host.is_sound() => None,
        GroupRecord::Deletion(generation, _) if generation > last_generation => None,
        record => Some(record),
    }
}

fn time_ms(entry: &Entry) -> u64 {
    entry.time().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

fn spell_out(ranges: &Ranges) -> Vec<Shard> {
    ranges.iter().flat_map(|(first, last)| (first.0..=last.0).map(Shard)).collect()
}

#[cfg(test)]
mod tests {
    use sennit_wire::{BookmarkPart, ClusterId};

    use super::*;

    /// BUG-3612. East started at epoch 2, and far, with the last release, at 5.
    #[test]
    fn an_old_plan_and_its_commits_vouch_for_nothing_before_their_start() {
        let ([east, far], topic) = ([0, 1].map(Origin), TopicId::of("orders").unwrap());
        let stamp = |epoch| Stamp::new(sennit_wire::Epoch(epoch), 1, sennit_wire::Lane(0), far);
        let place = |epoch| {
            let mut part = BookmarkPart::default().on(vec![topic.shard_range()]);
            part.began[far] = stamp(epoch);
            Bookmark::new(ClusterId(1), part)
        };
        let plan = Assignment {
            author: MemberId(7),
            generation: 0,
            topics: "orders".into(),
            owners: Vec::new(),
            places: Framed(place(6)),
            as_of: Framed(place(0)),
            terms: Trailing(Some(Terms::new(Default::default(), Claim::first(far), place(5)))),
            appendix: Trailing::default(),
        };
        let (claim, mut progress) = (Claim::first(east), Progress::new(east, vec![topic], &place(2)));
        progress.merge(claim, GroupState::of(&plan, east, stamp(7)).progress, Claim::first(far));
        // An old plan of east's comes next.
        let terms = Trailing(Some(Terms::new(Default::default(), claim, place(2))));
        let easts = Assignment { places: Framed(place(2)), terms, ..plan };
        progress.merge(claim, GroupState::of(&easts, east, Stamp::ZERO).progress, claim);
        let (old, new) = (progress.legacy_start_in(far).unwrap(), progress.row().start());
        for (region, start, committed, reached) in [(far, old, 9, 2), (east, new, 5, 9)] {
            progress.row_for_commits(region, claim.home).advance(start, &place(committed));
            assert_eq!(progress.row().places().bookmark(), place(reached));
        }
    }

    #[test]
    fn the_encoding_never_changes() {
        let shards = vec![(Shard(2), Shard(3))];
        let place =
            Bookmark::new(ClusterId(1), BookmarkPart { shards: shards.clone(), ..Default::default() });
        let (author, topics) = (MemberId(7), "orders".to_string());
        let plan = Assignment {
            author,
            generation: 9,
            topics,
            owners: vec![(author, shards)],
            places: Framed(place.clone()),
            as_of: Framed(place),
            terms: Trailing(None),
            appendix: Trailing::default(),
        };
        let plan = GroupRecord::Assignment(Box::new(plan));
        assert_eq!(GroupRecord::from_bytes(plan.to_bytes()), Ok(plan.clone()));
        assert_eq!(
            format!("{:x} {:x}", GroupRecord::Heartbeat(author).to_bytes(), plan.to_bytes()),
            "0007 010709066f726465727301070102030601010203000006010102030000"
        );
    }
}
