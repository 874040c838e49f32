//! Describing groups: their members, places and lag.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::StreamExt;
use sennit_wire::{Bookmark, GROUP_PREFIX, Origin, Shard, Stamp};
use serde::Serialize;
use tokio::sync::OnceCell;

use super::{MAX_DESCRIBED_AT_ONCE, is_gone};
use crate::machine::{Follow, GroupLog, GroupState, Home, key_shards};
use crate::offsets::Totals;
use crate::{Client, Entry, GroupError, GroupOrder, MemberId, ReadError, Start, Topic, Until};

/// This much of a backlog is read if it has entries that are too old to be in their shards' totals.
const MAX_SAMPLED_ENTRIES: u64 = 1000;
const MAX_SAMPLED_BYTES: usize = 1 << 20;

/// By the names of the topics, so that groups of the same topics ask for their totals once.
type SharedTotals = parking_lot::Mutex<BTreeMap<String, Arc<OnceCell<Totals>>>>;

/// A consumer group as one region sees it.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct GroupStatus {
    pub name: String,
    /// The names of its topics, with commas between.
    pub topic: String,
    pub region: String,
    pub order: GroupOrder,
    /// The region that it works in, or is moving to. None if it runs in every region.
    pub home: Option<String>,
    /// Its home awaits the last commits from elsewhere, and no member works meanwhile.
    pub is_moving: bool,
    /// What two regions may both have processed, after a forced move or a creation in both. The latest 16 are kept.
    pub repeated: Vec<RepeatedWork>,
    /// A member with no shards stands by.
    /// Those in this region's last plan. If all have died, they stay there until another joins.
    pub members: Vec<MemberStatus>,
    /// The region of the group's last heartbeat or commit, and how long ago that was.
    pub active_in: Option<String>,
    pub idle_seconds: Option<f64>,
    /// How many of the topics' entries in this region follow the stored places. It is the sum over `shards`, so an atomic
    /// entry counts once for each of its shards.
    pub lag_entries: u64,
    /// False if some were stored before release 0.5 and are too many to read, so that `lag_entries` and each shard's are lower bounds.
    pub lag_is_exact: bool,
    /// The age of the oldest of those entries.
    pub lag_seconds: f64,
    /// By the name of their topic, and then by number.
    pub shards: Vec<ShardLag>,
    /// The stamps of the entries that it is to [skip](Client::skip_entry). They count as lag until it has passed them.
    pub skipped: Vec<String>,
    /// Its places, from which a plain reader of its topics gets its backlog.
    pub bookmark: String,
}

/// Entries that a region processed while another had the group. All that have two results are among them.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct RepeatedWork {
    pub region: String,
    /// How long ago that was last seen to happen.
    pub age_seconds: f64,
    pub entries: Vec<StampRange>,
}

/// The entries from one region that have stamps above `after`, up to `through`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct StampRange {
    pub origin: String,
    /// None is the beginning.
    pub after: Option<String>,
    pub through: String,
}

impl fmt::Display for RepeatedWork {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let spell = |StampRange { origin, after, through }: &StampRange| match after {
            Some(after) => format!("from {origin} after {after} through {through}"),
            None => format!("from {origin} through {through}"),
        };
        let entries = Vec::from_iter(self.entries.iter().map(spell)).join(", and ");
        write!(
            f,
            "{} worked while another region had the group, so entries may have been done twice: those {entries}",
            self.region
        )
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct MemberStatus {
    pub id: String,
    /// See [`GroupOptions::host`](crate::GroupOptions::host).
    pub host: Option<String>,
    /// Indexes into [`GroupStatus::shards`]. With one topic, they are its shards' numbers.
    pub shards: Vec<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ShardLag {
    pub topic: String,
    pub shard: u32,
    /// The id of its owner.
    pub member: Option<String>,
    /// For each region that has one, the stamp through which the group has committed its entries.
    pub place: Vec<String>,
    /// The stamp of the next entry from each region that has one, ascending.
    pub next: Vec<String>,
    pub lag_entries: u64,
}

/// Where a group is, for reading its backlog without joining it.
#[derive(Clone, Debug)]
pub struct GroupPlace {
    /// By name.
    pub topics: Vec<Topic>,
    state: GroupState,
}

impl GroupPlace {
    pub fn bookmark(&self) -> Bookmark {
        self.state.places().bookmark()
    }

    /// Whether the group has yet to be given the entry. A reader of the bookmark also gets skipped entries, and
    /// atomic ones that were committed on another shard.
    pub fn is_pending(&self, entry: &Entry) -> bool {
        self.state.progress.row().unread_home(entry, &key_shards(entry, &self.topics)).is_some()
            && !self.state.notes.skips.contains_key(&entry.stamp)
    }
}

impl Client {
    /// A group's stored place. The token must grant reading `_group.NAME`.
    pub async fn group_place(&self, name: &str) -> Result<GroupPlace, GroupError> {
        let state = self.state_of(name, None).await?;
        Ok(GroupPlace { topics: self.topics_of(&state).await?, state })
    }

    /// The name of every consumer group that this region knows of, in order.
    ///
    /// Those that were deleted are left out, if the token may read `_group.NAME` to learn that.
    pub async fn groups(&self) -> Result<Vec<String>, GroupError> {
        let exists = |(name, log): (String, Option<GroupLog>)| async move {
            let loaded = self.state_of(&name, log).await;
            (!loaded.is_err_and(|error| is_gone(&error))).then_some(name)
        };
        let names = self.preload(self.group_names().await?).map(exists);
        Ok(names.buffered(MAX_DESCRIBED_AT_ONCE).filter_map(std::future::ready).collect().await)
    }

    /// A group's members and lag. The token must grant reading its topics and `_group.NAME`.
    pub async fn describe_group(&self, name: &str) -> Result<GroupStatus, GroupError> {
        self.describe(name, None, &SharedTotals::default()).await
    }

    async fn describe(
        &self,
        name: &str,
        log: Option<GroupLog>,
        totals: &SharedTotals,
    ) -> Result<GroupStatus, GroupError> {
        let state = self.state_of(name, log).await?;
        let topics = self.topics_of(&state).await?;
        let totals = totals.lock().entry(state.topics.clone()).or_default().clone();
        let rows: BTreeMap<_, _> = topics.iter().flat_map(Topic::shards).zip(0..).collect();
        let owners: BTreeMap<_, _> =
            state.owners.iter().flat_map(|(id, own)| own.iter().map(move |shard| (*shard, *id))).collect();
        let spell_place = |shard| {
            let place = state.places().on(shard).expect("it is the group's").place();
            place.iter().map(|(_, stamp)| stamp.to_string()).collect()
        };
        let shards = topics.iter().flat_map(|topic| {
            topic.shards().map(|shard| ShardLag {
                topic: topic.name().into(),
                shard: shard.number(),
                member: owners.get(&shard).map(MemberId::to_string),
                place: spell_place(shard),
                next: Vec::new(),
                lag_entries: 0,
            })
        });
        let shards = shards.collect();
        let member = |(id, shards): (&MemberId, &Vec<Shard>)| MemberStatus {
            id: id.to_string(),
            host: state.notes.hosts.get(id).map(|host| host.0.clone()),
            shards: shards.iter().filter_map(|shard| rows.get(shard).copied()).collect(),
        };
        let repeated = state.terms.overlaps.iter().map(|overlap| {
            let ends = overlap.through.iter().filter(|(origin, through)| overlap.after[*origin] < *through);
            let range = |(origin, through): (Origin, Stamp)| StampRange {
                origin: self.region_name(origin),
                after: Some(overlap.after[origin]).filter(|it| *it > Stamp::ZERO).map(|it| it.to_string()),
                through: through.to_string(),
            };
            RepeatedWork {
                region: self.region_name(overlap.region),
                age_seconds: self
                    .age(SystemTime::UNIX_EPOCH + Duration::from_millis(overlap.time_ms))
                    .as_secs_f64(),
                entries: ends.map(range).collect(),
            }
        });
        let mut status = GroupStatus {
            name: name.into(),
            topic: Vec::from_iter(topics.iter().map(Topic::name)).join(","),
            region: self.region_name(self.origin()),
            order: state.terms.order,
            home: match state.terms.claim.home {
                Home::Region(home) => Some(self.region_name(home)),
                Home::EveryRegion => None,
            },
            is_moving: state.terms.claim.is_requested(),
            repeated: repeated.collect(),
            members: state.owners.iter().map(member).collect(),
            active_in: state.last_active.map(|(origin, _)| self.region_name(origin)),
            idle_seconds: state.last_active.map(|(_, time)| self.age(time).as_secs_f64()),
            lag_entries: 0,
            lag_is_exact: true,
            lag_seconds: 0.0,
            shards,
            skipped: state.pending_skips().keys().map(Stamp::to_string).collect(),
            bookmark: state.places().bookmark().to_string(),
        };
        self.count_lag(&topics, &totals, &rows, &state, &mut status).await?;
        status.shards.iter_mut().for_each(|shard| shard.next.sort_by_key(|it| it.parse::<Stamp>().ok()));
        Ok(status)
    }

    /// Like [`Self::groups`], but it reads no log, and so has the deleted ones too.
    pub async fn group_names(&self) -> Result<Vec<String>, GroupError> {
        Ok(self.names_after(GROUP_PREFIX).await?)
    }

    /// Describes several groups, a few at a time, and leaves out the deleted ones. Those that are not
    /// done within `timeout` are errors.
    pub async fn describe_groups(
        &self,
        names: Vec<String>,
        timeout: Duration,
    ) -> Vec<(String, Result<GroupStatus, GroupError>)> {
        let deadline = tokio::time::Instant::now() + timeout;
        let totals = &SharedTotals::default();
        // One lane that is down must not hide the other lanes' groups.
        let mut loaded: Vec<_> =
            self.preload(names.clone()).take_until(tokio::time::sleep(timeout / 2)).collect().await;
        loaded.extend(names.into_iter().skip(loaded.len()).map(|name| (name, None)));
        let describe = |(name, log): (String, Option<GroupLog>)| async move {
            let described = tokio::time::timeout_at(deadline, self.describe(&name, log, totals)).await;
            (name, described.unwrap_or(Err(GroupError::TimedOut)))
        };
        let described = futures::stream::iter(loaded).map(describe).buffered(MAX_DESCRIBED_AT_ONCE);
        described.filter(|(_, group)| std::future::ready(!group.as_ref().is_err_and(is_gone))).collect().await
    }

    /// It takes only the shards' totals and the stamps of their next entries, unless some history is gone or has no totals,
    /// or a rival has done some of those entries.
    async fn count_lag(
        &self,
        topics: &[Topic],
        totals: &OnceCell<Totals>,
        rows: &BTreeMap<Shard, u32>,
        state: &GroupState,
        status: &mut GroupStatus,
    ) -> Result<(), ReadError> {
        let (session, place) = (self.session(), state.places().bookmark());
        self.shared().run(Follow::bookmark(session.state(), &place)).await.map_err(ReadError::Bookmark)?;
        let row = state.progress.row();
        if !row.has_work_ahead()
            && let Some(backlogs) = session.survey_after(&place, topics, totals).await?
        {
            for (backlog, next) in backlogs {
                let row = rows.get(&backlog.shard);
                status.add_lag(row, backlog.entries);
                for entry in next {
                    let time = SystemTime::UNIX_EPOCH + Duration::from_millis(entry.time_ms);
                    status.add_next(row, entry.stamp, self.age(time));
                }
            }
            return Ok(());
        }
        let mut reader = session.read(topics, Start::Bookmark(place), Until::End).await?;
        let (mut entries, mut bytes, mut begun) = (0, 0, BTreeSet::new());
        while entries < MAX_SAMPLED_ENTRIES && bytes < MAX_SAMPLED_BYTES {
            let Some(entry) = reader.next().await.transpose()? else { return Ok(()) };
            (entries, bytes) = (entries + 1, bytes + entry.bytes());
            let is_done = row.has_rival_done(&entry, &key_shards(&entry, topics));
            let is_due = |shard: &&Shard| row.places().is_before(entry.stamp, **shard) && !is_done;
            for shard in entry.shards().iter().filter(is_due) {
                status.add_lag(rows.get(shard), 1);
                let is_first = begun.insert((*shard, entry.origin()));
                if is_first {
                    status.add_next(rows.get(shard), entry.stamp, self.age(entry.time()));
                }
            }
        }
        for backlog in session.count_after(&reader.bookmark(), topics).await? {
            status.lag_is_exact &= backlog.is_exact;
            status.add_lag(rows.get(&backlog.shard), backlog.entries);
        }
        Ok(())
    }
}

impl GroupStatus {
    /// Whether the region that describes the group is one that it works in.
    pub fn is_home(&self) -> bool {
        self.home.as_ref().is_none_or(|home| *home == self.region)
    }

    /// What goes before each of its counts of lag.
    pub fn lag_prefix(&self) -> &'static str {
        if self.lag_is_exact { "" } else { "at least " }
    }

    fn add_next(&mut self, row: Option<&u32>, stamp: Stamp, age: Duration) {
        self.lag_seconds = self.lag_seconds.max(age.as_secs_f64());
        row.inspect(|row| self.shards[**row as usize].next.push(stamp.to_string()));
    }

    fn add_lag(&mut self, row: Option<&u32>, entries: u64) {
        self.lag_entries += entries;
        if let Some(lag) = row.map(|row| &mut self.shards[*row as usize]) {
            lag.lag_entries += entries;
        }
    }
}

impl fmt::Display for GroupStatus {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, topic, region, lag_entries, lag_seconds, .. } = self;
        let bound = self.lag_prefix();
        write!(
            f,
            "{name} reads {topic}; in {region} its lag is {bound}{lag_entries} entries and {lag_seconds:.1} s"
        )?;
        let verb = if self.is_moving { "is moving to" } else { "works in" };
        write!(f, "; order {}; {verb} {}", self.order, self.home.as_deref().unwrap_or("every region"))?;
        match (&self.active_in, self.idle_seconds) {
            (Some(region), Some(idle)) => write!(f, "; last active in {region}, {idle:.0} s ago"),
            _ => Ok(()),
        }
    }
}
