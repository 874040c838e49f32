//! One shard of the topic that holds every group, as its coordinator reads and writes it.
//!
//! A coordinator begins by appending a record with a tag, and guards all of its writes with that tag. So once its successor
//! has read the shard, nothing more of its own can land. Its state comes only from reading, its own writes included.

use std::collections::BTreeMap;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use sennit::kafka_groups::ShardReader;
use sennit::kafka_groups::losses::Losses;
use sennit::{Bookmark, Client, Conditions, Entry, Origin, Session, Shard, Stamp};
use sennit_wire::{GUARD_LEASE, PerOrigin, Wire};
use tracing::warn;

use super::resumption::living_topics;
use super::roster::{Roster, RosterId};
use super::state::State;
use super::stored::{Commit, PartitionName, Record, SUBSCRIBED, Stored, Version};

const TAG: &str = "coordinator";
const ENTRY_OVERHEAD_BYTES: usize = 32;
const MAX_RECORD_BYTES: usize = 64 << 10;
/// A snapshot is due after this much, or after twice what a snapshot from each region takes, if that is more.
const SNAPSHOT_AFTER_BYTES: usize = 256 << 10;
/// It is also due once a record is this old, so that retention drops nothing that is still needed.
const SNAPSHOT_AFTER: Duration = Duration::from_secs(24 * 3600);

pub struct Log {
    session: Session,
    shard: Shard,
    /// Of the record by which it became the coordinator. None for a visitor, which fences nobody.
    began: Option<Stamp>,
    reader: tokio::sync::Mutex<ShardReader>,
    marked_at: tokio::sync::Mutex<Option<Instant>>,
    progress: Mutex<Progress>,
    state: Mutex<State>,
}

#[derive(Default)]
struct Progress {
    /// It has read all that was acknowledged before this.
    fresh_at: Option<Instant>,
    /// What a successor would replay.
    replay_bytes: usize,
    /// When the first of that was written, and when it was read.
    oldest: Option<(SystemTime, Instant)>,
    is_fenced: bool,
    /// When the coordinator before it began, in this region.
    last_began_at: Option<SystemTime>,
    /// How many of the [reader's losses](ShardReader::losses_passed) the state has.
    losses_noted: u32,
    /// It has heard of an overrule or a restore that no record told of.
    has_found_rollback: bool,
    /// As of its last snapshot, or of a load that found no loss.
    losses_at_snapshot: Losses,
}

impl Log {
    /// Fences the shard's last coordinator in this region, and loads its groups.
    pub async fn take(client: &Client, shard: Shard) -> Result<Self> {
        let session = client.session();
        let began =
            session.append_if([shard], Record::Coordinator.to_bytes(), &Conditions::new().tag(TAG)).await?;
        Self::load(session, shard, Some(began)).await
    }

    pub async fn visit(client: &Client, shard: Shard) -> Result<Self> {
        Self::load(client.session(), shard, None).await
    }

    async fn load(session: Session, shard: Shard, began: Option<Stamp>) -> Result<Self> {
        let log = Self {
            reader: ShardReader::open(&session, shard).await?.into(),
            session,
            shard,
            began,
            marked_at: None.into(),
            progress: Mutex::default(),
            state: Mutex::default(),
        };
        log.catch_up().await?;
        {
            let mut progress = log.progress.lock();
            if progress.losses_noted == 0 && !progress.has_found_rollback {
                progress.losses_at_snapshot = log.state().losses().clone();
            }
        }
        Ok(log)
    }

    pub fn client(&self) -> &Client {
        self.session.client()
    }

    /// Applies all that was acknowledged before the call, and returns its place.
    /// Concurrent calls share a read.
    pub async fn catch_up(&self) -> Result<Bookmark> {
        let called_at = Instant::now();
        let mut reader = self.reader.lock().await;
        if self.progress.lock().fresh_at <= Some(called_at) {
            let began_at = Instant::now();
            reader.catch_up(|entry| self.apply(entry)).await?;
            self.note_losses(reader.losses_passed());
            self.progress.lock().fresh_at = Some(began_at);
        }
        ensure!(!self.is_fenced(), "another broker has become the coordinator");
        Ok(reader.bookmark())
    }

    fn note_losses(&self, passed: u32) {
        // A node tells of a rollback before it gives any record from after it.
        let rollbacks = self.client().rollbacks_of(self.shard);
        let mut progress = self.progress.lock();
        progress.has_found_rollback |= self.state().note_rollbacks(rollbacks, self.client().origin());
        if passed > progress.losses_noted {
            progress.losses_noted = passed;
            self.state().note_loss(self.client().origin());
        }
    }

    /// How long ago the coordinator before it began, by wall clocks. A wrong answer only changes how often rosters are logged.
    pub fn last_tenure(&self) -> Option<Duration> {
        self.progress.lock().last_began_at.map(|at| at.elapsed().unwrap_or_default())
    }

    /// Whether it has read a successor's first record.
    pub fn is_fenced(&self) -> bool {
        self.progress.lock().is_fenced
    }

    /// Whether it is known that no successor had begun so long ago.
    pub fn was_coordinator_within(&self, age: Duration) -> bool {
        let progress = self.progress.lock();
        !progress.is_fenced && progress.fresh_at.is_some_and(|at| at.elapsed() < age)
    }

    /// Catches up for a [write](Self::write). A lease counts from an entry that its holder has read, so this makes one.
    pub async fn renew(&self) -> Result<Bookmark> {
        let mut marked_at = self.marked_at.lock().await;
        if marked_at.is_none_or(|at| at.elapsed() > GUARD_LEASE / 4) {
            let began_at = Instant::now();
            self.mark().await?;
            *marked_at = Some(began_at);
        }
        drop(marked_at);
        self.catch_up().await
    }

    /// Appends an entry that counts for nothing.
    pub async fn mark(&self) -> Result<Stamp> {
        Ok(self.session.append(self.shard, "").await?)
    }

    /// A place after all that this region had acknowledged or delivered before the call, on any shard, and before all
    /// that a broker produces afterwards.
    pub async fn region_end(&self) -> Result<PerOrigin<Stamp>> {
        self.client().barrier().await?;
        let (mark, mut end) = (self.mark().await?, PerOrigin::default());
        for (origin, epoch) in self.client().links(mark).await?.iter() {
            end[origin] = Stamp::end_of(epoch);
        }
        end[mark.origin()] = mark;
        Ok(end)
    }

    fn apply(&self, entry: &Entry) {
        let mut progress = self.progress.lock();
        progress.replay_bytes += ENTRY_OVERHEAD_BYTES + entry.data.len();
        progress.oldest.get_or_insert_with(|| (entry.time(), Instant::now()));
        // A slice would hold on to all that was read with it.
        match Record::from_bytes(Bytes::copy_from_slice(&entry.data)) {
            Ok(Record::Coordinator) => {
                let is_later = |began: Stamp| entry.origin() == began.origin() && entry.stamp > began;
                progress.is_fenced |= self.began.is_some_and(is_later);
                if self.began.is_some_and(|began| entry.origin() == began.origin() && entry.stamp < began) {
                    progress.last_began_at = Some(entry.time());
                }
            }
            Ok(record) if record.is_sound() => self.state().apply(record),
            _ if entry.data.is_empty() => {}
            _ => warn!(stamp = %entry.stamp, "passing over a malformed record of Kafka groups"),
        }
    }

    /// No other method may be called while this is held.
    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock()
    }

    pub fn read<T>(&self, name: &str, read: impl FnOnce(&Stored) -> T) -> Option<T> {
        self.state().group(name).map(read)
    }

    pub fn last_commit(&self, group: &str, partition: &PartitionName) -> Option<(Version, Commit)> {
        self.read(group, |group| group.commit(partition).cloned())?.filter(|_| partition.1 != SUBSCRIBED)
    }

    /// Whether release 0.5.0 may have stored a commit of this version. It stored no subscriptions.
    pub fn may_be_legacy(&self, group: &str, (topic, _): &PartitionName, version: Version) -> bool {
        let subscribed = self.read(group, |group| Some(group.commits.get(&(topic.clone(), SUBSCRIBED))?.0));
        subscribed.flatten().is_none_or(|subscribed| version <= subscribed)
    }

    pub fn bytes(&self) -> usize {
        self.state().group_bytes()
    }

    pub fn next_version(&self, term: u64) -> Version {
        self.state().next_version(term, self.client().origin())
    }

    /// Logs a change that was decided after a renewal gave `read`. It is leased, so it is refused once another region's
    /// claim could have gone unnoticed for long enough to be settled.
    pub async fn write(&self, read: &Bookmark, name: &str, change: &Stored) -> Result<()> {
        self.append_leased(read, change.records(name, self.max_record_bytes()).collect()).await
    }

    /// Like [`Self::write`].
    pub async fn write_roster(
        &self,
        read: &Bookmark,
        name: &str,
        id: RosterId,
        roster: &Roster,
    ) -> Result<()> {
        let parts = roster.split(id, self.max_record_bytes());
        self.append_leased(read, parts.map(|part| Record::Roster(name.into(), part)).collect()).await
    }

    /// Like [`Self::write`], for any records.
    pub async fn append_leased(&self, read: &Bookmark, records: Vec<Record>) -> Result<()> {
        let conditions = Conditions::new().guard(TAG).unless_changed(read).leased();
        let outcome = self.append(records, conditions).await;
        if outcome.is_err() {
            // A lane ends its leases whenever its replicas change, and some clients retry for only 300 ms.
            *self.marked_at.lock().await = None;
        }
        outcome
    }

    /// Waits until this region has all that those had logged when they got all that is here now, and then for `linger`.
    pub async fn hear_from(&self, regions: &[Origin], linger: Duration) -> Result<()> {
        let mark = self.mark().await?;
        Ok(self.client().hear_from(regions, Some(mark), linger).await?)
    }

    /// A wrong wall clock can only bring a snapshot on.
    pub fn is_snapshot_due(&self) -> bool {
        let threshold = 2 * usize::from(self.client().region_count()) * self.state().snapshot_bytes();
        let is_old = |(written, read): (SystemTime, Instant)| {
            written.elapsed().unwrap_or_else(|ahead| ahead.duration()).max(read.elapsed()) > SNAPSHOT_AFTER
        };
        let progress = self.progress.lock();
        // Until the lost records are trimmed, each new reader finds the loss anew, though an operator has forgotten it.
        let has_news_of_loss = self.began.is_some() && *self.state().losses() != progress.losses_at_snapshot;
        has_news_of_loss
            || progress.replay_bytes > SNAPSHOT_AFTER_BYTES.max(threshold)
            || progress.oldest.is_some_and(is_old)
    }

    /// Lets go of the commits of deleted topics. That needs no record, since they [count for nothing](super::resumption::last_commit).
    pub async fn drop_dead_commits(&self) {
        let (names, mut found) = (self.state().committed_topics(), BTreeMap::new());
        for (name, versions) in names {
            if let Ok(topics) = living_topics(self.client(), &name).await {
                found.insert(name, (versions, topics));
            }
        }
        self.state().drop_commits(|(name, index), version, commit| {
            let is_dead = |topic| *index != SUBSCRIBED && commit.predates(topic);
            found
                .get(name)
                .is_some_and(|(versions, topics)| versions.contains(version) && topics.iter().all(is_dead))
        });
    }

    /// Writes every group again, and trims what came before.
    pub async fn snapshot(&self) -> Result<()> {
        self.drop_dead_commits().await;
        let read = self.catch_up().await?;
        let (replaced_bytes, began_at) =
            (self.progress.lock().replay_bytes, (SystemTime::now(), Instant::now()));
        let losses = self.state().losses().clone();
        let records = self.state().snapshot(self.max_record_bytes());
        self.append(records, Conditions::new().guard(TAG).unless_changed(&read)).await?;
        self.session.commit_trim([self.shard], &read).await.context("cannot trim behind a snapshot")?;
        let mut progress = self.progress.lock();
        progress.replay_bytes -= replaced_bytes;
        progress.oldest = Some(began_at);
        progress.losses_at_snapshot = losses;
        Ok(())
    }

    fn max_record_bytes(&self) -> usize {
        MAX_RECORD_BYTES.min(self.client().max_entry_bytes().div_ceil(2) as usize)
    }

    async fn append(&self, records: Vec<Record>, conditions: Conditions) -> Result<()> {
        let mut outcomes = Vec::new();
        for record in records {
            outcomes.push(self.session.submit_if([self.shard], record.to_bytes(), &conditions).await);
        }
        futures::future::try_join_all(outcomes).await?;
        Ok(())
    }
}
