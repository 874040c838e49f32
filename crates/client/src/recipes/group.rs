//! Consumer groups: a member as an application uses it, and a group's lag.

use std::collections::BTreeMap;
use std::fmt;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, Wake, Waker};
use std::time::{Duration, SystemTime};

use futures::StreamExt;
use futures::future::try_join_all;
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use sennit_wire::{
    Bookmark, GROUP_PREFIX, MIN_GROUP_AGE, Origin, Shard, ShardSet, Stamp, Time, TopicId, Wire,
};
use serde::Serialize;

use crate::machine::{
    self, Claim, GroupLog, GroupState, HearFromRegions, Home, LEASE_WAIT, SESSION_TIMEOUT, Subscription,
    Tolerance,
};
use crate::{
    AsEntry, AsTopics, Client, Entry, GroupError, GroupOptions, GroupOrder, MemberId, ReadError, Retain,
    Session, SnapshotError, Standby, Start, Topic, TopicError, Until,
};

/// This much of a backlog is read, to find its age and to count entries that are too old to be in their shards' totals.
const MAX_SAMPLED_ENTRIES: u64 = 1000;
const MAX_SAMPLED_BYTES: usize = 1 << 20;

/// A move is tried this often if members' plans keep coming first.
const MAX_MOVE_ATTEMPTS: usize = 16;

const MAX_DESCRIBED_AT_ONCE: usize = 8;

/// One member of a consumer group. Members read some topics in the group's [order](GroupOrder), in one region at a time.
/// They store their places in the log, and take over from one that dies.
///
/// ```no_run
/// # async fn example(client: sennit::Client) -> Result<(), Box<dyn std::error::Error>> {
/// let (orders, invoices) = (client.topic("orders").await?, client.topic("invoices").await?);
/// let mut member = client.session().join_group("billing", &orders, Default::default()).await?;
/// loop {
///     let outcome = match member.next().await {
///         Some(Ok(order)) => member.commit_with([&invoices], order.data).await.map(drop),
///         Some(Err(error)) => Err(error),
///         None => return Ok(()),
///     };
///     // A member that was replaced has stored nothing, and goes on from the group's place.
///     outcome.or_else(|error| if error.is_retryable() { Ok(()) } else { Err(error) })?;
/// }
/// # }
/// ```
///
/// A task of its own sends its heartbeats. Dropping it leaves the group in the background, and commits nothing.
pub struct Member(Arc<Driver>);

struct Driver {
    client: Client,
    machine: Mutex<machine::MemberCore>,
    tasks: Arc<Tasks>,
}

/// The machine takes one waker, and either task may be the one to act on it.
#[derive(Default)]
struct Tasks {
    background: AtomicWaker,
    application: AtomicWaker,
}

impl Wake for Tasks {
    fn wake(self: Arc<Self>) {
        self.background.wake();
        self.application.wake();
    }
}

impl Driver {
    fn with<T>(
        &self,
        act: impl FnOnce(&mut machine::MemberCore, &mut machine::ClientCore, Time, &Waker) -> T,
    ) -> T {
        let (mut member, waker) = (self.machine.lock(), Waker::from(self.tasks.clone()));
        let had_ended = member.has_ended();
        let output =
            self.client.shared().with(|state, now| act(&mut member, &mut state.machine, now, &waker));
        if member.has_ended() && !had_ended {
            waker.wake();
        }
        output
    }

    async fn wait<T>(
        &self,
        task: &AtomicWaker,
        mut poll: impl FnMut(&mut machine::MemberCore, &mut machine::ClientCore, Time, &Waker) -> Poll<T>,
    ) -> T {
        tokio::task::coop::consume_budget().await;
        poll_fn(|context| {
            task.register(context.waker());
            self.with(&mut poll)
        })
        .await
    }

    async fn run_to_end(&self, task: &AtomicWaker) {
        self.wait(task, |member, client, now, waker| {
            member.advance(client, now, waker);
            if member.has_ended() { Poll::Ready(()) } else { Poll::Pending }
        })
        .await
    }
}

impl Session {
    /// Joins the consumer group of this name, and creates it if there is none. It reads one topic, `&orders`, or several,
    /// `[&orders, &payments]`. Every member must name the same ones.
    ///
    /// The token must grant reading the topics, and both reading and appending to the topic `_group.NAME`.
    pub async fn join_group(
        &self,
        name: &str,
        topics: impl AsTopics,
        options: GroupOptions,
    ) -> Result<Member, GroupError> {
        let (client, given) = (self.client().clone(), Subscription::new(topics)?);
        let mut topics = Vec::from_iter(given.topics().cloned());
        self.note_wall_clock(&options.start);
        // A group that exists keeps its retention.
        let retain = log_retention(&topics);
        let log = match client.create_topic_with(&log_name(name)?, 1, retain).await {
            Err(TopicError::OtherRetention { name, .. }) => client.topic(&name).await?,
            created => created?,
        };
        // A member looks a settled topic up no more, and the caller's may be from before a restore.
        for topic in topics.iter_mut().filter(|topic| topic.is_settled()) {
            *topic = client.topic(topic.name()).await?;
        }
        let own = Subscription::new(topics)?;
        let machine = client.shared().with(|state, now| {
            machine::MemberCore::new(&mut state.machine, now, self.state(), &log, own, options)
        });
        let driver = Arc::new(Driver { client, machine: Mutex::new(machine), tasks: Arc::default() });
        let member = Member(driver.clone());
        self.client().shared().spawn(async move { driver.run_to_end(&driver.tasks.background).await });
        member.0.wait(&member.0.tasks.application, machine::MemberCore::poll_joined).await?;
        Ok(member)
    }
}

impl Member {
    /// The next entry of its shards, in the region's order. Dropping the call loses no entry.
    ///
    /// A shard that it gains may be behind its others. The order then [starts anew](Entry::starts_anew).
    ///
    /// After an error that is [retryable](GroupError::is_retryable), it goes on from the stored place. Any other error
    /// is given again.
    ///
    /// The next commit covers every entry that it has returned, so call [`Self::rewind`] if you drop your work on one.
    /// If any call of its client has timed out since the last entry, it goes back by itself, with [`GroupError::Replaced`].
    pub async fn next(&mut self) -> Option<Result<Entry, GroupError>> {
        Some(self.next_batch(1).await?.map(|mut entries| entries.remove(0)))
    }

    /// At least one entry, and up to `limit` if they are ready.
    pub async fn next_batch(&mut self, limit: usize) -> Option<Result<Vec<Entry>, GroupError>> {
        let poll = |member: &mut machine::MemberCore, client: &mut _, now, waker: &_| {
            member.poll_entries(client, now, waker, limit)
        };
        self.0.wait(&self.0.tasks.application, poll).await.transpose()
    }

    /// Stores the place after every entry that it has returned. If this fails, they come again, here or to another member.
    pub async fn commit(&mut self) -> Result<(), GroupError> {
        self.0.with(|member, client, _, _| member.begin_commit(client, None::<(_, &&[u8])>))?;
        self.0.wait(&self.0.tasks.application, machine::MemberCore::poll_commit).await.map(drop)
    }

    /// Appends a result to up to 15 shards and [commits](Self::commit), in one atomic append. So each entry counts
    /// in exactly one result, whichever members die.
    ///
    /// The result also has the group's own shard, and the header [`COMMIT_HEADER`](crate::COMMIT_HEADER).
    ///
    /// If the call fails or is dropped, either the result is stored or the entries come again.
    pub fn commit_with(
        &mut self,
        shards: impl IntoIterator<Item = impl Into<ShardSet>>,
        result: impl AsEntry,
    ) -> impl Future<Output = Result<Stamp, GroupError>> {
        let mut sets: Vec<ShardSet> = shards.into_iter().map(Into::into).collect();
        // It is made here, so that it is dropped even if the future is never polled.
        let (driver, unsent) = (&*self.0, UnsentResult(&self.0));
        async move {
            let by_id = sets
                .iter()
                .filter_map(|set| if let ShardSet::One(shard) = set { Some(*shard) } else { None });
            let looked_up = match driver.client.expect_shards(&Vec::from_iter(by_id)).await {
                Ok(()) => driver.client.localize(&mut sets).await,
                failed => failed,
            };
            looked_up.inspect_err(|_| driver.with(|member, client, _, _| member.rewind(client)))?;
            std::mem::forget(unsent);
            driver.with(|member, client, _, _| member.begin_commit(client, Some((sets, &result))))?;
            let stamp = driver.wait(&driver.tasks.application, machine::MemberCore::poll_commit).await?;
            stamp.ok_or(GroupError::NothingToCommit)
        }
    }

    /// Like [`Self::rewind`], on behalf of an application that may not know. Its next call fails with
    /// [`GroupError::Replaced`].
    #[doc(hidden)]
    pub fn abandon_work(&mut self) {
        drop(UnsentResult(&self.0));
    }

    /// Whether its next read would go back (G5). The Python package may hold entries that it has yet to give.
    #[doc(hidden)]
    pub fn has_missed_a_failure(&self) -> bool {
        self.0.with(|member, client, _, _| member.has_missed_a_failure(client))
    }

    /// Goes back to the stored place, so that the entries since the last commit come again.
    pub fn rewind(&mut self) {
        self.0.with(|member, client, _, _| member.rewind(client));
    }

    /// Hands its shards to the other members at once. Without this, they wait a few seconds for a process that exits.
    pub async fn leave(&mut self) {
        self.0.machine.lock().leave();
        self.0.run_to_end(&self.0.tasks.application).await;
    }

    /// As `describe_group` shows it. It changes after a commit whose outcome was unknown.
    pub fn id(&self) -> MemberId {
        self.0.machine.lock().id()
    }

    /// Why it gets no entries for now, as far as it has heard. None if it has shards.
    pub fn standby(&self) -> Option<Standby> {
        self.0.with(|member, client, _, _| member.standby(client))
    }

    /// The shards that it owns, as far as it has heard.
    pub fn shards(&self) -> Vec<Shard> {
        self.0.machine.lock().shards().into()
    }
}

impl Drop for Member {
    fn drop(&mut self) {
        if !self.0.client.shared().is_inherited() {
            self.0.machine.lock().leave();
            self.0.tasks.background.wake();
        }
    }
}

/// A result that has yet to reach the member. If it never does, no later commit may cover its entries (G5).
struct UnsentResult<'a>(&'a Driver);

impl Drop for UnsentResult<'_> {
    fn drop(&mut self) {
        if !self.0.client.shared().is_inherited() {
            self.0.with(|member, client, _, _| member.abandon_work(client));
        }
    }
}

impl fmt::Debug for Member {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Member({})", self.id())
    }
}

/// Where [`Client::move_group`] moves a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GroupMove {
    /// To the client's region, once the last commits have come from the old one. Nothing is done twice.
    Here,
    /// To the client's region at once. Entries whose commits have yet to arrive are done again.
    HereByForce,
    /// Each region that has members processes every entry, apart from the others.
    EveryRegion,
}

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
    /// Indexes into [`GroupStatus::shards`]. With one topic, they are its shards' numbers.
    pub shards: Vec<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ShardLag {
    pub topic: String,
    pub shard: u32,
    /// The id of its owner.
    pub member: Option<String>,
    pub lag_entries: u64,
}

impl Client {
    /// The name of every consumer group that this region knows of, in order.
    ///
    /// Those that were deleted or have expired are left out, if the token may read `_group.NAME` to learn that.
    pub async fn groups(&self) -> Result<Vec<String>, GroupError> {
        let exists = |name: String| async move {
            let loaded =
                self.load_group(&name, Tolerance::Nothing).await.and_then(|log| log.into_state(&name));
            (!loaded.is_err_and(|error| is_gone(&error))).then_some(name)
        };
        let names = futures::stream::iter(self.group_names().await?).map(exists);
        Ok(names.buffered(MAX_DESCRIBED_AT_ONCE).filter_map(std::future::ready).collect().await)
    }

    /// Forgets a group's topic and places, here at once and in the other regions as they hear of it. The next member
    /// to join creates it anew, from its own `start`, so this is also how a group is moved back.
    ///
    /// It fails with [`GroupError::Active`] if a member has been heard from lately. One that was not heard, such as
    /// in a split, ends with [`GroupError::Deleted`]. The token must grant reading and appending to `_group.NAME`.
    ///
    /// If some of the group's records are lost, it may fail with [`GroupError::DamagedIn`], which names the region to do it in.
    pub async fn delete_group(&self, name: &str) -> Result<(), GroupError> {
        let loaded = self.load_group(name, Tolerance::Nothing).await;
        let is_damaged = matches!(loaded, Err(GroupError::Read(ReadError::Damaged { .. })));
        let (loaded, has_expired) = match loaded {
            Err(GroupError::Expired | GroupError::Read(ReadError::Damaged { .. })) => {
                (self.load_group(name, Tolerance::Loss).await?, true)
            }
            loaded => (loaded?, false),
        };
        let is_active = |state: &GroupState| {
            let has_members = |origin| match state.terms.claim.home {
                Home::EveryRegion => origin != self.origin() || !state.owners.is_empty(),
                Home::Region(_) => state.is_attended,
            };
            state
                .last_active
                .is_some_and(|(origin, time)| has_members(origin) && self.age(time) < SESSION_TIMEOUT)
        };
        match &loaded.log.state {
            None if !has_expired => return Err(GroupError::Unknown(name.into())),
            Some(state) if is_active(state) => return Err(GroupError::Active),
            _ => {}
        }
        let (record, conditions) = loaded.log.deletion();
        match loaded.session.append_if([loaded.shard], record.to_bytes(), &conditions).await {
            Err(error) if error.conflict().is_some() => return Err(GroupError::Active),
            outcome => outcome.map(drop)?,
        }
        if !is_damaged {
            return Ok(());
        }
        // A load gets past lost records only at a later record of the region that wrote them.
        match self.load_group(name, Tolerance::Nothing).await {
            Err(GroupError::Read(ReadError::Damaged { region, .. })) => Err(GroupError::DamagedIn { region }),
            loaded => loaded.map(drop),
        }
    }

    /// Makes the client's region the group's home, or lets it run in every region. Members elsewhere stand by as soon as
    /// they hear, and do not take the group back before the new home has had a member.
    ///
    /// [`GroupMove::Here`] fails with [`GroupError::Elsewhere`] if the old home is out of reach. The token must grant
    /// what a member's does.
    pub async fn move_group(&self, name: &str, to: GroupMove) -> Result<(), GroupError> {
        let here = self.origin();
        let home = if to == GroupMove::EveryRegion { Home::EveryRegion } else { Home::Region(here) };
        let mut heard = None;
        for _ in 0..MAX_MOVE_ATTEMPTS {
            let loaded = self.load_group(name, Tolerance::Nothing).await?;
            let state = loaded.log.state.clone().ok_or_else(|| GroupError::Unknown(name.into()))?;
            let claim = state.terms.claim;
            let next = if claim.home == home && !claim.is_requested() {
                return Ok(());
            } else if to != GroupMove::Here {
                claim.forced(home)
            } else if claim.home != home {
                // A request that could not be settled would stop the old home when the link heals.
                loaded.hear_from(&claim.request(here).awaited(), Duration::ZERO).await?;
                claim.request(here)
            } else if heard == Some(claim) {
                claim.reserved()
            } else {
                loaded.hear_from(&claim.awaited(), LEASE_WAIT).await?;
                loaded.hear_from(&claim.awaited(), Duration::ZERO).await?;
                // Reading this back renews the lease.
                loaded.mark().await?;
                heard = Some(claim);
                continue;
            };
            loaded.log_claim(state, next).await?;
        }
        Err(GroupError::TimedOut)
    }

    /// The round trip of a [`Claim`], for a group that keeps a log of its own. It waits until this region has all that those
    /// had logged when they got the local entry `mark`, and then for `linger`. With no mark, they must all be retired.
    pub async fn hear_from(
        &self,
        regions: &[Origin],
        mark: Option<Stamp>,
        linger: Duration,
    ) -> Result<(), GroupError> {
        let hear = HearFromRegions::new(mark.map(|it| it.epoch()), None).only(regions).then_wait(linger);
        self.shared().run(hear).await.map_err(|region| GroupError::Elsewhere { region })
    }

    /// The round trip of a [proposal](Claim::proposed). In a split, it waits only for the regions on this side.
    pub async fn hear_from_regions_in_reach(&self, mark: Stamp) -> Result<(), GroupError> {
        let hear = HearFromRegions::new(Some(mark.epoch()), None).within_reach();
        self.shared().run(hear).await.map_err(|region| GroupError::Elsewhere { region })
    }

    /// A group's members and lag. The token must grant reading its topic and `_group.NAME`.
    pub async fn describe_group(&self, name: &str) -> Result<GroupStatus, GroupError> {
        let state = self.load_group(name, Tolerance::Nothing).await?.into_state(name)?;
        let topics = try_join_all(state.topics.split(',').map(|name| self.topic(name))).await?;
        let rows: BTreeMap<_, _> = topics.iter().flat_map(Topic::shards).zip(0..).collect();
        let owners: BTreeMap<_, _> =
            state.owners.iter().flat_map(|(id, own)| own.iter().map(move |shard| (*shard, *id))).collect();
        let shards = topics.iter().flat_map(|topic| {
            topic.shards().map(|shard| ShardLag {
                topic: topic.name().into(),
                shard: shard.number(),
                member: owners.get(&shard).map(MemberId::to_string),
                lag_entries: 0,
            })
        });
        let shards = shards.collect();
        let member = |(id, shards): (&MemberId, &Vec<Shard>)| MemberStatus {
            id: id.to_string(),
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
            topic: state.topics.clone(),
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
        };
        self.count_lag(&topics, &rows, &state, &mut status).await?;
        Ok(status)
    }

    /// Like [`Self::groups`], but it reads no log, and so has the deleted and expired ones too.
    pub async fn group_names(&self) -> Result<Vec<String>, GroupError> {
        Ok(self.names_after(GROUP_PREFIX).await?)
    }

    /// Describes several groups, a few at a time, and leaves out the deleted and expired ones. Those that are not
    /// done within `timeout` are errors.
    pub async fn describe_groups(
        &self,
        names: Vec<String>,
        timeout: Duration,
    ) -> Vec<(String, Result<GroupStatus, GroupError>)> {
        let deadline = tokio::time::Instant::now() + timeout;
        let describe = |name: String| async move {
            let described = tokio::time::timeout_at(deadline, self.describe_group(&name)).await;
            (name, described.unwrap_or(Err(GroupError::TimedOut)))
        };
        let described = futures::stream::iter(names).map(describe).buffered(MAX_DESCRIBED_AT_ONCE);
        described.filter(|(_, group)| std::future::ready(!group.as_ref().is_err_and(is_gone))).collect().await
    }

    /// Moves the bookmark back to the place of each group that is behind it, and returns their names.
    ///
    /// Only a group's log says which topic it reads. So this fails at any group that cannot be loaded, unless that has
    /// no place to keep (S3).
    pub(crate) async fn rewind_to_groups(
        &self,
        bookmark: &mut Bookmark,
    ) -> Result<Vec<String>, SnapshotError> {
        let (wanted, mut behind) = (&bookmark.clone(), Vec::new());
        let find = |name: String| async move { (self.place_behind(&name, wanted).await, name) };
        let names = self.names_after(GROUP_PREFIX).await?;
        let mut groups = futures::stream::iter(names).map(find).buffered(MAX_DESCRIBED_AT_ONCE);
        while let Some((place, name)) = groups.next().await {
            match place {
                Ok(None) => {}
                Ok(Some(place)) => {
                    bookmark.rewind_to(&place);
                    behind.push(name);
                }
                Err(error) if is_gone(&error) => {}
                Err(GroupError::Forbidden) => return Err(SnapshotError::GroupForbidden(name)),
                Err(error) => return Err(SnapshotError::Group { name, error }),
            }
        }
        Ok(behind)
    }

    /// The bookmark, moved back to the group's place. None if the group is not behind it on any of its shards.
    async fn place_behind(&self, name: &str, bookmark: &Bookmark) -> Result<Option<Bookmark>, GroupError> {
        // Even an expired group can go on from a plan that is left.
        let (state, mut place) =
            (self.load_group(name, Tolerance::Expiry).await?.into_state(name)?, bookmark.clone());
        place.rewind_to(&state.places.bookmark());
        if place.covers(bookmark) {
            return Ok(None);
        }
        // The trim would refuse a place from another history too, but could not say whose it was.
        let follow = machine::Follow::bookmark(self.session().state(), &place);
        self.shared().run(follow).await.map_err(ReadError::Bookmark)?;
        Ok(Some(place))
    }

    async fn load_group(&self, name: &str, tolerance: Tolerance) -> Result<Loaded, GroupError> {
        let shard = match self.topic(&log_name(name)?).await {
            Err(TopicError::Unknown(_)) => return Err(GroupError::Unknown(name.into())),
            found => found?.id().shard(0),
        };
        let session = self.session();
        let mut loaded = Loaded { log: GroupLog::new(session.state(), shard, tolerance), session, shard };
        poll_fn(|context| {
            self.shared().with(|state, now| loaded.log.poll_load(&mut state.machine, now, context.waker()))
        })
        .await?;
        Ok(loaded)
    }

    /// To the millisecond, as an entry's time is.
    fn age(&self, time: SystemTime) -> Duration {
        let age = self.shared().wall_clock().duration_since(time).unwrap_or_default();
        Duration::from_millis(age.as_millis() as u64)
    }

    async fn count_lag(
        &self,
        topics: &[Topic],
        rows: &BTreeMap<Shard, u32>,
        state: &GroupState,
        status: &mut GroupStatus,
    ) -> Result<(), ReadError> {
        let (session, start) = (self.session(), Start::Bookmark(state.places.bookmark()));
        let (mut reader, mut entries, mut bytes) = (session.read(topics, start, Until::End).await?, 0, 0);
        while entries < MAX_SAMPLED_ENTRIES && bytes < MAX_SAMPLED_BYTES {
            let Some(entry) = reader.next().await.transpose()? else { return Ok(()) };
            (entries, bytes) = (entries + 1, bytes + entry.bytes());
            for &shard in entry.shards().iter().filter(|shard| state.places.is_before(entry.stamp, **shard)) {
                status.lag_seconds = self.age(entry.time()).as_secs_f64().max(status.lag_seconds);
                status.add_lag(rows.get(&shard), 1);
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

/// A place must last as long as any entry that it covers.
fn log_retention(topics: &[Topic]) -> Retain {
    let longest = topics.iter().map(Topic::retain).reduce(|one, other| match (one, other) {
        (Retain::For(one), Retain::For(other)) => Retain::For(one.max(other)),
        (Retain::Default, Retain::Default) => Retain::Default,
        _ => Retain::Forever,
    });
    match longest.expect("a group has a topic") {
        Retain::For(age) => Retain::For(age.max(MIN_GROUP_AGE)),
        other => other,
    }
}

fn log_name(group: &str) -> Result<String, GroupError> {
    let name = format!("{GROUP_PREFIX}{group}");
    TopicId::of(&name).map(|_| name).map_err(|_| GroupError::BadName)
}

fn is_gone(error: &GroupError) -> bool {
    matches!(error, GroupError::Unknown(_) | GroupError::Expired)
}

/// A group's log, read to its end by someone who is no member. It is closed when it is dropped.
struct Loaded {
    session: Session,
    shard: Shard,
    log: GroupLog,
}

impl Loaded {
    /// Waits until this region has all that those had logged when they got all that is in the log now.
    async fn hear_from(&self, regions: &[Origin], linger: Duration) -> Result<(), GroupError> {
        self.session.client().hear_from(regions, Some(self.mark().await?), linger).await
    }

    /// Appends a record that counts for nothing.
    async fn mark(&self) -> Result<Stamp, GroupError> {
        Ok(self.session.append(self.shard, "").await?)
    }

    /// It does nothing if another plan has come first.
    async fn log_claim(&self, state: GroupState, claim: Claim) -> Result<(), GroupError> {
        let (owners, current) = (state.owners.clone(), state.terms.claim);
        // A claim of a new term settles nothing, and so needs no lease.
        let settled = (claim.term == current.term).then_some(current);
        let (record, conditions) = self.log.plan(MemberId(0), state, claim, &owners).into_append(settled);
        match self.session.append_if([self.shard], record.to_bytes(), &conditions).await {
            Err(error) if error.conflict().is_none() => Err(error.into()),
            _ => Ok(()),
        }
    }

    fn into_state(mut self, name: &str) -> Result<GroupState, GroupError> {
        self.log.state.take().ok_or_else(|| GroupError::Unknown(name.into()))
    }
}

impl Drop for Loaded {
    fn drop(&mut self) {
        self.session.client().shared().on_drop(|state| self.log.close(&mut state.machine));
    }
}
