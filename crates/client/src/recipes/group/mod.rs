//! Consumer groups: a member as an application uses it, and a group's log as others read it.

mod bulk;
mod process;
mod status;
mod steer;

use std::fmt;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, Wake, Waker};
use std::time::{Duration, SystemTime};

use futures::StreamExt;
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use sennit_wire::{Bookmark, GROUP_PREFIX, GroupLife, Origin, Shard, ShardSet, Stamp, Time, TopicId};

pub use self::process::Output;
pub use self::status::{GroupPlace, GroupStatus, MemberStatus, RepeatedWork, ShardLag, StampRange};
pub use self::steer::GroupMove;
use crate::machine::{self, GroupLog, GroupState, Home, Subscription, Tolerance};
use crate::{
    AsEntry, AsTopics, Client, Entry, GroupError, GroupOptions, MemberId, NewTopic, ReadError, Retain,
    Session, SnapshotError, Standby, Topic, TopicError,
};

const MAX_DESCRIBED_AT_ONCE: usize = 64;

/// One member of a consumer group. Members read some topics in the group's [order](crate::GroupOrder), in one region at a time.
/// They store their places in the log, and take over from one that dies.
///
/// ```no_run
/// # async fn example(client: sennit::Client) -> Result<(), Box<dyn std::error::Error>> {
/// let (orders, invoices) = (client.topic("orders").await?, client.topic("invoices").await?);
/// let mut member = client.session().join_group("billing", &orders, Default::default()).await?;
/// member.process(async |order| Ok(Some(sennit::Output::new([&invoices], order.data)))).await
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
        mut options: GroupOptions,
    ) -> Result<Member, GroupError> {
        let (client, given) = (self.client().clone(), Subscription::new(topics)?);
        let mut topics = Vec::from_iter(given.topics().cloned());
        self.note_wall_clock(&options.start);
        options.host.get_or_insert_with(|| client.shared().process_name());
        // A member looks a settled topic up no more, and the caller's may be from before a restore.
        for topic in topics.iter_mut().filter(|topic| topic.is_settled()) {
            let own = client.same_topic(topic.name(), topic.id()).await?;
            *topic = own.ok_or_else(|| GroupError::TopicDeleted(topic.name().into()))?;
        }
        // Raises in different regions can take a group past the limit, and it must then go on.
        if topics.iter().map(Topic::shard_count).sum::<u32>() > machine::MAX_GROUP_SHARDS {
            match client.group_place(name).await {
                Ok(place)
                    if place.topics.iter().all(|it| topics.iter().any(|own| own.id() == it.id()))
                        && place.topics.len() == topics.len() => {}
                Err(GroupError::Expired) => {}
                Err(error) if error.is_retryable() => return Err(error),
                _ => return Err(GroupError::BadTopics),
            }
        }
        let own = Subscription::new(&topics)?;
        client.check_new_topics(name, &own, options.tolerance()).await?;
        // A group that exists keeps its retention.
        let retain =
            topics.iter().map(|it| it.retain().for_group_log()).reduce(Retain::longer).unwrap_or_default();
        let group_topics = topics.iter().map(Topic::id).collect();
        let log = match client
            .create_topic_from(NewTopic { retain, group_topics, ..NewTopic::new(&log_name(name)?, 1) })
            .await
        {
            Err(TopicError::OtherRetention { name, .. }) => client.describe_topic(&name).await?,
            created => created?,
        };
        if options.start.time().is_some() {
            let loaded = client.load_group(name, options.tolerance()).await?;
            if loaded.log.state.is_none() {
                options.start = loaded.settle_start(options.start, &topics).await?;
            }
        }
        let machine = client.shared().with(|state, now| {
            machine::MemberCore::new(&mut state.machine, now, self.state(), &log, own, options)
        });
        let driver = Arc::new(Driver { client, machine: Mutex::new(machine), tasks: Arc::default() });
        let member = Member(driver.clone());
        self.client().shared().spawn(async move { driver.run_to_end(&driver.tasks.background).await });
        member.0.wait(&member.0.tasks.application, machine::MemberCore::poll_joined).await?;
        let generation = member.0.machine.lock().generation();
        self.client().record_life(&log, GroupLife { generation, has_begun: true }).await?;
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
    /// [`Self::process`] does that for you.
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
            // The repeat of a commit that is still under way must get that one's outcome.
            if let Err(error) = looked_up
                && !driver.machine.lock().has_untaken_commit()
            {
                driver.with(|member, client, _, _| member.rewind(client));
                driver.machine.lock().check_last_outcome_is_known()?;
                return Err(error.into());
            }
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

impl Client {
    /// Moves the bookmark back to the place of each group that is behind it, and returns their names.
    ///
    /// Only a group's log says which topic it reads. So this fails at any group that cannot be loaded, unless that is
    /// deleted, or no member has ever named one of the bookmark's topics (S3).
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
                Err(GroupError::Forbidden | GroupError::Expired)
                    if !self.may_be_group_on(&name, wanted).await? => {}
                Err(GroupError::Forbidden) => return Err(SnapshotError::GroupForbidden(name)),
                Err(error) => return Err(SnapshotError::Group { name, error }),
            }
        }
        Ok(behind)
    }

    /// The catalogue never forgets that a member has named a topic, and that can hold back its trims. So a join that names a
    /// new one is judged first.
    async fn check_new_topics(
        &self,
        name: &str,
        named: &Subscription,
        tolerance: Tolerance,
    ) -> Result<(), GroupError> {
        let log = match self.describe_topic(&log_name(name)?).await {
            Err(TopicError::Unknown(_)) => return Ok(()),
            found => found?,
        };
        if named.topics().all(|it| log.is_group_on(&[it.id().shard_range()])) {
            return Ok(());
        }
        self.load_log(log, tolerance).await?.log.state.iter().try_for_each(|it| it.check_topics(named))
    }

    async fn may_be_group_on(&self, name: &str, bookmark: &Bookmark) -> Result<bool, TopicError> {
        Ok(self.describe_topic(&format!("{GROUP_PREFIX}{name}")).await?.is_group_on(&bookmark.shards))
    }

    /// Has the catalogue keep what a group's log has said. A group that was never deleted or reset needs no record.
    async fn record_life(&self, log: &Topic, group_life: GroupLife) -> Result<(), TopicError> {
        if group_life.generation == 0 || group_life <= log.group_life() {
            return Ok(());
        }
        match self
            .create_topic_from(NewTopic { retain: log.retain(), group_life, ..NewTopic::new(log.name(), 1) })
            .await
        {
            Ok(_) | Err(TopicError::OtherRetention { .. }) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Release 0.5 told the catalogue of no deletion, and nor does a call that is cut short. So whoever looks at a group
    /// does, while its log still shows that. A token that may only read leaves it to the next.
    async fn record_missed_life(&self, name: &str, life: Option<GroupLife>) {
        if let Some(life) = life
            && let Ok(log) = self.describe_topic(&format!("{GROUP_PREFIX}{name}")).await
        {
            self.record_life(&log, life).await.ok();
        }
    }

    /// The bookmark, moved back to the group's place. None if the group is not behind it on any of its shards.
    async fn place_behind(&self, name: &str, bookmark: &Bookmark) -> Result<Option<Bookmark>, GroupError> {
        // Even an expired group can go on from a plan that is left.
        let (state, mut place) =
            (self.load_group(name, Tolerance::Expiry).await?.into_state(name).await?, bookmark.clone());
        for region in self.regions_with_places(&state).await {
            place.rewind_to(&state.progress.row_of(region).places().bookmark());
        }
        if place.covers(bookmark) {
            return Ok(None);
        }
        // The trim would refuse a place from another history too, but could not say whose it was.
        let follow = machine::Follow::bookmark(self.session().state(), &place);
        self.shared().run(follow).await.map_err(ReadError::Bookmark)?;
        Ok(Some(place))
    }

    /// The regions whose places may differ, and may yet be gone on from.
    async fn regions_with_places(&self, state: &GroupState) -> Vec<Origin> {
        if state.terms.claim.home != Home::EveryRegion {
            return vec![self.origin()];
        }
        let answers = self.shared().run(machine::GatherReports::default()).await;
        let reports = Vec::from_iter(answers.into_iter().filter_map(|(_, report)| report));
        self.origins().filter(|region| !machine::is_retired(&reports, *region)).collect()
    }

    pub(crate) fn origins(&self) -> impl Iterator<Item = Origin> + use<> {
        (0..self.shared().state.lock().machine.origins()).map(Origin)
    }

    async fn load_group(&self, name: &str, tolerance: Tolerance) -> Result<Loaded, GroupError> {
        let topic = match self.topic(&log_name(name)?).await {
            Err(TopicError::Unknown(_)) => return Err(GroupError::Unknown(name.into())),
            found => found?,
        };
        let loaded = self.load_log(topic.clone(), tolerance).await;
        if loaded.as_ref().map_or_else(|error| *error == GroupError::Expired, |it| it.log.has_used_life) {
            // The topic may have come from the cache.
            let fresh = self.describe_topic(topic.name()).await?;
            if fresh.group_life() != topic.group_life() {
                return self.load_log(fresh, tolerance).await;
            }
        }
        loaded
    }

    async fn load_log(&self, topic: Topic, tolerance: Tolerance) -> Result<Loaded, GroupError> {
        let (session, shard) = (self.session(), topic.id().shard(0));
        let mut loaded =
            Loaded { log: GroupLog::new(session.state(), &topic, tolerance), session, topic, shard };
        poll_fn(|context| {
            self.shared().with(|state, now| loaded.log.poll_load(&mut state.machine, now, context.waker()))
        })
        .await?;
        Ok(loaded)
    }

    async fn state_of(&self, name: &str, preloaded: Option<GroupLog>) -> Result<GroupState, GroupError> {
        match preloaded {
            Some(log) => {
                self.record_missed_life(name, log.unrecorded_life()).await;
                log.state.ok_or_else(|| GroupError::Unknown(name.into()))
            }
            None => self.load_group(name, Tolerance::Nothing).await?.into_state(name).await,
        }
    }

    /// By name.
    async fn topics_of(&self, state: &GroupState) -> Result<Vec<Topic>, GroupError> {
        let mut topics = Vec::new();
        for (name, id) in state.topic_ids() {
            match self.same_topic(name, id).await {
                Ok(Some(topic)) => topics.push(topic),
                Ok(None) | Err(TopicError::Unknown(_)) => return Err(GroupError::TopicDeleted(name.into())),
                Err(error) => return Err(error.into()),
            }
        }
        topics.sort_by(|one, other| one.name().cmp(other.name()));
        Ok(topics)
    }

    /// To the millisecond, as an entry's time is.
    fn age(&self, time: SystemTime) -> Duration {
        let age = self.shared().wall_clock().duration_since(time).unwrap_or_default();
        Duration::from_millis(age.as_millis() as u64)
    }
}

fn log_name(group: &str) -> Result<String, GroupError> {
    let name = format!("{GROUP_PREFIX}{group}");
    TopicId::of(&name).map(|_| name).map_err(|_| GroupError::BadName)
}

fn is_gone(error: &GroupError) -> bool {
    matches!(error, GroupError::Unknown(_))
}

/// A group's log, read to its end by someone who is no member. It is closed when it is dropped.
struct Loaded {
    session: Session,
    topic: Topic,
    shard: Shard,
    log: GroupLog,
}

impl Loaded {
    async fn into_state(mut self, name: &str) -> Result<GroupState, GroupError> {
        self.session.client().record_missed_life(name, self.log.unrecorded_life()).await;
        self.log.state.take().ok_or_else(|| self.why_missing(name))
    }

    fn state(&self, name: &str) -> Result<&GroupState, GroupError> {
        self.log.state.as_ref().ok_or_else(|| self.why_missing(name))
    }

    fn why_missing(&self, name: &str) -> GroupError {
        if self.log.has_expired { GroupError::Expired } else { GroupError::Unknown(name.into()) }
    }
}

impl Drop for Loaded {
    fn drop(&mut self) {
        self.session.client().shared().on_drop(|state| self.log.close(&mut state.machine));
    }
}
