//! A replicated state machine: state that is built from a topic, restored from snapshots, and changed by
//! read-check-append. See journal/118.

mod home;
mod regions;
mod shared;
mod update;

use std::fmt;
use std::sync::Arc;

use futures::channel::oneshot;
use parking_lot::Mutex;
pub use sennit_wire::UPDATE_HEADER;
use sennit_wire::{Bookmark, Shard, Stamp};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use self::regions::AcrossRegions;
use self::regions::RegionRule;
pub use self::shared::SharedStateMachine;
use self::update::Attempts;
use crate::lossless;
use crate::recipes::snapshot::{Floor, Series};
use crate::{
    ApplicationError, AsEntry, Entry, ReadError, Reader, Session, Snapshot, SnapshotError, Start, StateError,
    Topic, Until,
};

/// One replica of some state. Any number of processes, in any regions, can each have one.
///
/// ```no_run
/// # async fn example(client: sennit::Client) -> Result<(), Box<dyn std::error::Error>> {
/// let topic = client.create_topic_with("seats", 4, sennit::Retain::Forever).await?;
/// let apply = |sold: &mut u32, _: &sennit::Entry| *sold += 1;
/// let seats = client.session().state_machine("sold", &topic, 0, apply, Default::default()).await?;
/// let mut seats = seats.across_regions(sennit::AcrossRegions::home("east"));
/// match seats.update(["hall"], |sold| if *sold < 100 { Ok("one seat") } else { Err("sold out") }).await? {
///     Ok(stamp) => println!("your ticket is {stamp}"),
///     Err(reason) => println!("{reason}"),
/// }
/// # Ok(()) }
/// ```
///
/// The state changes only during calls. Regions may give concurrent entries from different regions to `apply` in
/// different orders, and each may restore from another's snapshot, so those must commute. In a cluster of several
/// regions, a replica makes updates only once it has [declared](Self::across_regions) why they do.
pub struct StateMachine<S> {
    session: Session,
    name: String,
    topic: Topic,
    functions: Functions<S>,
    options: StateOptions,
    /// The state before any entry, encoded.
    initial: Vec<u8>,
    state: S,
    /// It is just after the entries that are in `state`. None if the state must be restored.
    reader: Option<Reader>,
    /// The reader has caught up, and waits for more.
    is_following: bool,
    /// The state has been restored, and has yet to reach the end. So it may be older than one that was shown before.
    is_replaying: bool,
    /// How often the state has been restored, and from which snapshot last.
    restores: u64,
    restored_from: Option<Stamp>,
    schedule: Schedule,
    /// The last warning about its work in the background.
    warning: Warning,
    attempts: Attempts,
    rule: Arc<RegionRule<S>>,
}

#[derive(Clone, Default)]
struct Warning(Arc<Mutex<Option<String>>>);

impl Warning {
    fn log(&self, name: &str, what: &str, error: &SnapshotError) {
        tracing::warn!(name, %error, "{what}");
        *self.0.lock() = Some(format!("state machine {name}: {what}: {error}"));
    }
}

/// How a state is changed, and turned into a snapshot and back.
#[expect(clippy::type_complexity, reason = "an alias for each would only hide its signature")]
pub struct Functions<S> {
    pub apply: Box<dyn Fn(&mut S, &Entry) -> Result<(), ApplicationError> + Send + Sync>,
    pub encode: Box<dyn Fn(&S) -> Result<Vec<u8>, ApplicationError> + Send + Sync>,
    pub decode: Box<dyn Fn(&[u8]) -> Result<S, ApplicationError> + Send + Sync>,
}

#[derive(Clone, Debug)]
pub struct StateOptions {
    /// A snapshot is saved in the background after at least this many entries, and no sooner than they are as large
    /// as the last snapshot. The default is 10,000. With None it saves and trims nothing, and its token needs only to read.
    pub snapshot_every: Option<u64>,
    /// Whether to trim the topic in this region, behind the last snapshot but one. It waits for consumer groups,
    /// and other readers lose those entries. While it [cannot tell](Session::trim_behind_snapshot) what the groups
    /// need, it logs a warning and trims nothing. The default is false.
    pub trim: bool,
}

impl Default for StateOptions {
    fn default() -> Self {
        Self { snapshot_every: Some(10_000), trim: false }
    }
}

/// When to save the next snapshot.
#[derive(Default)]
struct Schedule {
    /// The newest snapshot that this replica knows of, and the size of the last that it loaded or made.
    newest: Option<Stamp>,
    snapshot_bytes: u64,
    /// What it has applied since.
    entries: u64,
    bytes: u64,
    /// Replicas apply the same entries. Each waits up to half as long again, so that they do not all save at once.
    delay_percent: u64,
    saving: Option<oneshot::Receiver<Result<Option<Stamp>, SnapshotError>>>,
}

impl Session {
    /// Restores the newest snapshot called `name`, or else begins with `initial`, and applies the rest of the topic.
    /// Snapshots are JSON, which cannot hold a float that is not finite, nor `Some(None)`. For another encoding, use [`StateMachine::open`].
    ///
    /// The topic should be [kept for ever](crate::Retain::Forever), or retention may drop entries that no snapshot has.
    pub async fn state_machine<S: Serialize + DeserializeOwned>(
        &self,
        name: &str,
        topic: &Topic,
        initial: S,
        apply: impl Fn(&mut S, &Entry) + Send + Sync + 'static,
        options: StateOptions,
    ) -> Result<StateMachine<S>, StateError> {
        let functions = Functions {
            apply: Box::new(move |state, entry| {
                apply(state, entry);
                Ok(())
            }),
            encode: Box::new(|state| Ok(lossless::to_json(state)?)),
            decode: Box::new(|bytes| Ok(serde_json::from_slice(bytes)?)),
        };
        StateMachine::open(self, name, topic, initial, functions, options).await
    }
}

impl<S> StateMachine<S> {
    /// Like [`Session::state_machine`], with functions of your own.
    pub async fn open(
        session: &Session,
        name: &str,
        topic: &Topic,
        initial: S,
        functions: Functions<S>,
        options: StateOptions,
    ) -> Result<Self, StateError> {
        // The caller's may be from another region, which may have first logged another count of shards.
        let own = session.client().same_topic(topic.name(), topic.id()).await.map_err(SnapshotError::from)?;
        let topic = own.ok_or_else(|| ReadError::Deleted(topic.name().into()))?;
        let mut machine = Self {
            session: session.clone(),
            name: name.into(),
            rule: Arc::new(RegionRule::new(None, session.client(), &topic)),
            topic,
            initial: (functions.encode)(&initial).map_err(StateError::Application)?,
            state: initial,
            functions,
            options,
            reader: None,
            is_following: false,
            is_replaying: false,
            restores: 0,
            restored_from: None,
            schedule: Schedule::default(),
            warning: Warning::default(),
            attempts: Attempts::default(),
        };
        // It saves nothing yet, so that a state which cannot be saved still opens.
        machine.read_to_end().await?;
        if machine.options.trim && machine.options.snapshot_every.is_some() {
            let (own, name, topic) =
                (session.client().session(), machine.name.clone(), machine.topic.clone());
            // Whatever stops this will stop the replica's own next trim too, which says so.
            session.client().shared().spawn(async move {
                trim_on_opening(&own, &name, &topic).await.ok();
            });
        }
        Ok(machine)
    }

    /// Declares which regions make updates. Without this, [`Self::update`] fails with [`StateError::Undeclared`] whenever
    /// the cluster has another region that is not retired.
    pub fn across_regions(mut self, declared: AcrossRegions<S>) -> Self {
        self.rule = Arc::new(RegionRule::new(Some(declared), self.session.client(), &self.topic));
        self
    }

    /// The state as of the last call. If that failed in `apply`, it is not to be trusted until one succeeds.
    pub fn state(&self) -> &S {
        &self.state
    }

    pub fn session(&self) -> &Session {
        &self.session
    }

    /// The last warning that it logged, once. The Python package has a log of its own.
    #[doc(hidden)]
    pub fn take_warning(&self) -> Option<String> {
        self.warning.0.lock().take()
    }

    /// Applies all that was acknowledged in the region before this call.
    pub async fn catch_up(&mut self) -> Result<&S, StateError> {
        self.check_saving()?;
        self.read_to_end().await?;
        self.save_if_due()?;
        Ok(&self.state)
    }

    /// Waits for more entries, and applies them. Dropping the call loses none.
    pub async fn follow(&mut self) -> Result<&S, StateError> {
        self.check_saving()?;
        let Some(reader) = &mut self.reader else { return self.catch_up().await };
        if !std::mem::replace(&mut self.is_following, true) {
            reader.resume(Until::Forever);
        }
        match self.apply_batch().await {
            Err(StateError::Read(ReadError::Trimmed { .. })) => self.catch_up().await,
            outcome => outcome.and_then(|_| self.save_if_due()).map(|()| &self.state),
        }
    }

    /// Catches up, asks `decide` for an entry, and appends that unless one of `keys` has changed meanwhile. If one
    /// has, it catches up and asks again. It returns the entry's stamp, or the reason that `decide` gave for making none.
    ///
    /// `keys` must name all that `decide` relies on, and all that the entry changes which another update relies
    /// on. The entry goes to each key's shard, with the key as its tag. Guards see only this region's entries, so
    /// with several regions it needs [a declaration](Self::across_regions).
    ///
    /// It appends at most one entry. If the call is dropped, or its error [is unknown](StateError::is_unknown), it
    /// may have appended that one. To make a repeat safe, put the request's id in the state, and have `decide` check it.
    pub async fn update<D: AsEntry, E>(
        &mut self,
        keys: impl IntoIterator<Item = impl AsRef<[u8]>>,
        decide: impl FnMut(&S) -> Result<D, E>,
    ) -> Result<Result<Stamp, E>, StateError> {
        let keys = Vec::from_iter(keys.into_iter().map(|key| key.as_ref().into()));
        self.rule.admit().await?;
        update::run(self.session.clone(), self, &keys, decide).await
    }

    /// Lets many tasks use it at once, so that their updates of different keys run together.
    pub fn into_shared(self) -> SharedStateMachine<S> {
        SharedStateMachine::new(self)
    }

    /// Catches up, and saves a snapshot now. With [`StateOptions::trim`], it also trims behind that one.
    pub async fn save_snapshot(&mut self) -> Result<Snapshot, StateError> {
        if let Some(saving) = self.schedule.saving.take() {
            saving.await.ok();
        }
        self.read_to_end().await?;
        let data = self.encode()?;
        let mut snapshot = self.session.save_snapshot(&self.name, &self.bookmark(), data).await?;
        self.schedule.newest = Some(snapshot.stamp);
        if self.options.trim {
            let shards = shards_now(&self.session, &self.topic).await?;
            let trimmed = self.session.trim_behind_snapshot(&self.name, shards).await?;
            snapshot.left_for = trimmed.map(|it| it.left_for).unwrap_or_default();
        }
        Ok(snapshot)
    }

    fn bookmark(&self) -> Bookmark {
        self.reader.as_ref().expect("the state has been restored").bookmark()
    }

    /// Restores whenever it must.
    async fn read_to_end(&mut self) -> Result<(), StateError> {
        self.is_following = false;
        self.reader.iter_mut().for_each(|reader| reader.resume(Until::End));
        let mut tried = None;
        loop {
            if self.reader.is_none() {
                self.is_replaying = true;
                self.restore().await?;
            }
            match self.apply_batch().await {
                Ok(true) => {}
                Ok(false) => {
                    self.is_replaying = false;
                    return Ok(());
                }
                // A trim has overtaken it, so there is a newer snapshot. If not, those entries are lost.
                Err(StateError::Read(ReadError::Trimmed { .. })) if tried != Some(self.restored_from) => {
                    tried = Some(self.restored_from)
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// Returns false at the end.
    async fn apply_batch(&mut self) -> Result<bool, StateError> {
        let batch = self.reader.as_mut().expect("the state has been restored").next_batch().await.transpose();
        // The reader is put back only if the state has kept up with it.
        let reader = self.reader.take_if(|_| !batch.as_ref().is_err_and(ReadError::is_retryable));
        let batch = batch?;
        for entry in batch.iter().flatten() {
            self.attempts.notice(entry);
            (self.functions.apply)(&mut self.state, entry).map_err(StateError::Application)?;
            self.schedule.entries += 1;
            self.schedule.bytes += entry.bytes() as u64;
        }
        self.reader = reader;
        Ok(batch.is_some())
    }

    async fn restore(&mut self) -> Result<(), StateError> {
        let (snapshot, data) = loop {
            let Some(loading) = self.session.load_snapshot(&self.name).await? else {
                break (None, self.initial.clone());
            };
            let snapshot = loading.snapshot().clone();
            match loading.read_to_end().await {
                Err(SnapshotError::Superseded) => {}
                data => break (Some(snapshot), data?),
            }
        };
        let newest = snapshot.as_ref().map(|snapshot| snapshot.stamp);
        let start = snapshot.map_or(Start::Beginning, |snapshot| Start::Bookmark(snapshot.bookmark));
        let reader = self.session.read([&self.topic], start, Until::End).await?;
        self.state = (self.functions.decode)(&data).map_err(StateError::Application)?;
        (self.reader, self.restored_from, self.restores) = (Some(reader), newest, self.restores + 1);
        self.schedule.newest = newest;
        self.restart_schedule(data.len());
        Ok(())
    }

    /// It decodes the data too, since entries may be trimmed behind it. A failure is not repeated until the next
    /// snapshot is due.
    fn encode(&mut self) -> Result<Vec<u8>, StateError> {
        let Functions { encode, decode, .. } = &self.functions;
        let data = encode(&self.state).and_then(|data| decode(&data).map(|_| data));
        self.restart_schedule(data.as_ref().map_or(0, Vec::len));
        data.map_err(StateError::Application)
    }

    fn restart_schedule(&mut self, snapshot_bytes: usize) {
        let (schedule, random) = (&mut self.schedule, self.session.client().shared().random());
        (schedule.entries, schedule.bytes, schedule.snapshot_bytes) = (0, 0, snapshot_bytes as u64);
        schedule.delay_percent = random % 50;
    }

    fn save_if_due(&mut self) -> Result<(), StateError> {
        if !self.options.snapshot_every.is_some_and(|every| self.schedule.is_due(every)) {
            return Ok(());
        }
        let (data, bookmark) = (self.encode()?, self.bookmark());
        let (session, name) = (self.session.client().session(), self.name.clone());
        let (known, (sender, receiver)) = (self.schedule.newest, oneshot::channel());
        let (trim, warning) = (self.options.trim.then(|| self.topic.clone()), self.warning.clone());
        self.schedule.saving = Some(receiver);
        self.session.client().shared().spawn(async move {
            sender
                .send(save_unless_newer(&session, &name, known, trim, &bookmark, data, &warning).await)
                .ok();
        });
        Ok(())
    }

    /// Reports a background save's failure, if the next would fail too.
    fn check_saving(&mut self) -> Result<(), SnapshotError> {
        let Some(outcome) = self.schedule.saving.as_mut().and_then(|it| it.try_recv().transpose()) else {
            return Ok(());
        };
        self.schedule.saving = None;
        match outcome {
            Ok(Ok(newest)) => self.schedule.newest = newest,
            Ok(Err(SnapshotError::Behind | SnapshotError::Superseded)) | Err(oneshot::Canceled) => {}
            Ok(Err(error)) if error.is_retryable() => {
                self.warning.log(&self.name, "a snapshot was not saved", &error)
            }
            Ok(Err(error)) => return Err(error),
        }
        Ok(())
    }
}

impl Schedule {
    fn is_due(&self, every: u64) -> bool {
        let has_reached = |count: u64, least: u64| {
            count.saturating_mul(100) >= least.saturating_mul(100 + self.delay_percent)
        };
        self.saving.is_none()
            && has_reached(self.entries, every.max(1))
            && has_reached(self.bytes, self.snapshot_bytes)
    }
}

/// Trims, and saves the state unless another replica has saved one since `known`. Returns the newest.
async fn save_unless_newer(
    session: &Session,
    name: &str,
    known: Option<Stamp>,
    trim: Option<Topic>,
    bookmark: &Bookmark,
    data: Vec<u8>,
    warning: &Warning,
) -> Result<Option<Stamp>, SnapshotError> {
    let save = async || Ok(Some(session.save_snapshot(name, bookmark, &data).await?.stamp));
    let Some(mut series) = Series::find(session, name).await? else { return save().await };
    let trimmed = match trim.filter(|_| series.can_raise_floor()) {
        Some(topic) => trim_to_earlier_floor(session, &mut series, &topic).await,
        None => Ok(()),
    };
    match trimmed {
        // Another team's group, or a split, must not stop the application or its snapshots.
        Err(
            error @ (SnapshotError::Group { .. }
            | SnapshotError::GroupForbidden(_)
            | SnapshotError::RegionUnheard(_)
            | SnapshotError::Damaged),
        ) => warning.log(name, "nothing was trimmed behind a snapshot", &error),
        trimmed => trimmed?,
    }
    if series.newest_stamp() != known {
        return series.trim_superseded().await.map(|()| series.newest_stamp());
    }
    save().await
}

/// Raises the floor, and trims to where it was. So replicas have from one snapshot to the next to get past a floor.
async fn trim_to_earlier_floor(
    session: &Session,
    series: &mut Series,
    topic: &Topic,
) -> Result<(), SnapshotError> {
    series.check_newest().await?;
    let (mut earlier, raised) = (series.floor(), series.raise_floor().await);
    match (&mut earlier, &raised) {
        // Another replica has raised it, and trims.
        (_, Ok(None)) => return Ok(()),
        (Some(earlier), Ok(Some(Floor { record, .. }))) => earlier.record = *record,
        // A full disk refuses a new floor, and the earlier one needs no room.
        _ => {}
    }
    series.trim_to(earlier, &shards_now(session, topic).await?).await?;
    raised.map(drop)
}

/// A trim takes a round trip between regions. Replicas that live for less would never trim, so each finishes one that
/// another began. The caller has just restored from a snapshot that covers the floor.
///
/// And if another region saves every snapshot, none may ever be due here. So it also begins the trim that such a one allows.
async fn trim_on_opening(session: &Session, name: &str, topic: &Topic) -> Result<(), SnapshotError> {
    let Some(mut series) = Series::find(session, name).await? else { return Ok(()) };
    let floor = series.floor_of_recent_trim().await?;
    series.trim_to(floor, &shards_now(session, topic).await?).await?;
    let is_remote = series.newest_stamp().is_some_and(|it| it.origin() != session.client().origin());
    if is_remote && series.can_raise_floor() {
        trim_to_earlier_floor(session, &mut series, topic).await?;
    }
    Ok(())
}

/// A raise, or another region, may have given the topic more shards since it was looked up.
async fn shards_now(session: &Session, topic: &Topic) -> Result<Vec<Shard>, SnapshotError> {
    let count = session.client().describe_topic(topic.name()).await?.shard_count();
    Ok((0..count).map(|number| topic.id().shard(number)).collect())
}

impl<S: fmt::Debug> fmt::Debug for StateMachine<S> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("StateMachine").field(&self.name).field(&self.state).finish()
    }
}
