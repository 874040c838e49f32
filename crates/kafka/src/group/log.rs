//! One shard of the topic that holds every group, as its coordinator reads and writes it.
//!
//! A coordinator begins by appending a record with a tag, and guards all of its writes with that tag. So once its successor
//! has read the shard, nothing more of its own can land. Its state comes only from reading, its own writes included.

use std::collections::BTreeMap;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use parking_lot::Mutex;
use sennit::{Bookmark, Client, Conditions, Entry, Origin, Reader, Session, Shard, Stamp, Start, Until};
use sennit_wire::{GUARD_LEASE, Wire};
use tracing::warn;

use super::stored::{Commit, PartitionName, Record, Stored, Version};

const TAG: &str = "coordinator";
const ENTRY_OVERHEAD_BYTES: usize = 32;
const MAX_RECORD_BYTES: usize = 64 << 10;
/// A snapshot is due after this much, or after twice what a snapshot from each region takes, if that is more.
const SNAPSHOT_AFTER_BYTES: usize = 256 << 10;
/// It is also due once a record is this old, so that retention drops nothing that is still needed.
pub const SNAPSHOT_AFTER: Duration = Duration::from_secs(24 * 3600);

pub struct Log {
    session: Session,
    shard: Shard,
    /// Of the record by which it became the coordinator. None for a visitor, which fences nobody.
    began: Option<Stamp>,
    feed: tokio::sync::Mutex<Feed>,
    marked_at: tokio::sync::Mutex<Option<Instant>>,
    state: Mutex<State>,
}

struct Feed {
    reader: Reader,
    /// It has read all that was acknowledged before this.
    fresh_at: Instant,
}

#[derive(Default)]
struct State {
    groups: BTreeMap<String, Stored>,
    bytes: usize,
    /// The highest count in any version.
    clock: u64,
    /// What a successor would replay, and the time of the first of that.
    replay_bytes: usize,
    oldest: Option<SystemTime>,
    is_fenced: bool,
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
        let feed = Feed {
            fresh_at: Instant::now(),
            reader: session.read([shard], Start::Oldest, Until::End).await?,
        };
        let log = Self {
            session,
            shard,
            began,
            feed: feed.into(),
            marked_at: None.into(),
            state: Mutex::default(),
        };
        log.catch_up().await?;
        Ok(log)
    }

    pub fn client(&self) -> &Client {
        self.session.client()
    }

    /// Applies all that was acknowledged before the call, and returns its place.
    /// Concurrent calls share a read.
    pub async fn catch_up(&self) -> Result<Bookmark> {
        let called_at = Instant::now();
        let mut feed = self.feed.lock().await;
        if feed.fresh_at <= called_at {
            let began_at = Instant::now();
            feed.reader.resume(Until::End);
            while let Some(entries) = feed.reader.next_batch().await.transpose()? {
                entries.iter().for_each(|entry| self.apply(entry));
            }
            feed.fresh_at = began_at;
        }
        ensure!(!self.state.lock().is_fenced, "another broker has become the coordinator");
        Ok(feed.reader.bookmark())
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

    fn apply(&self, entry: &Entry) {
        let state = &mut *self.state.lock();
        state.replay_bytes += ENTRY_OVERHEAD_BYTES + entry.data.len();
        state.oldest.get_or_insert(entry.time());
        // A slice would hold on to all that was read with it.
        match Record::from_bytes(Bytes::copy_from_slice(&entry.data)) {
            Ok(Record::Coordinator) => {
                let is_later = |began: Stamp| entry.origin() == began.origin() && entry.stamp > began;
                state.is_fenced |= self.began.is_some_and(is_later);
            }
            Ok(Record::Group(name, mut group)) if group.is_sound() => {
                state.clock = state.clock.max(group.activity.version.count);
                if let Some(mut known) = state.groups.remove(&name) {
                    state.bytes -= name.len() + known.bytes();
                    if !known.has_expired(ms_of(entry.time())) {
                        known.merge(*group);
                        *group = known;
                    }
                }
                state.bytes += name.len() + group.bytes();
                state.groups.insert(name, *group);
            }
            _ if entry.data.is_empty() => {}
            _ => warn!(stamp = %entry.stamp, "passing over a malformed record of Kafka groups"),
        }
    }

    pub fn read<T>(&self, name: &str, read: impl FnOnce(&Stored) -> T) -> Option<T> {
        self.state.lock().groups.get(name).filter(|group| !group.has_expired(now_ms())).map(read)
    }

    pub fn last_commit(&self, group: &str, partition: &PartitionName) -> Option<(Version, Commit)> {
        self.read(group, |group| group.commits.get(partition).cloned()).flatten()
    }

    pub fn names(&self) -> Vec<String> {
        self.state.lock().groups.keys().cloned().collect()
    }

    pub fn bytes(&self) -> usize {
        self.state.lock().bytes
    }

    pub fn next_version(&self, term: u64) -> Version {
        let mut state = self.state.lock();
        state.clock += 1;
        Version { term, count: state.clock, origin: self.client().origin() }
    }

    /// Logs a change that was decided after a renewal gave `read`. It is leased, so it is refused once another region's
    /// claim could have gone unnoticed for long enough to be settled.
    pub async fn write(&self, read: &Bookmark, name: &str, change: &Stored) -> Result<()> {
        let conditions = Conditions::new().guard(TAG).unless_changed(read).leased();
        let outcome = self.append(self.encode(name, change), conditions).await;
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

    pub fn is_snapshot_due(&self) -> bool {
        let (state, regions) = (self.state.lock(), self.client().cluster().regions.len());
        let is_old = |time: SystemTime| time.elapsed().is_ok_and(|age| age > SNAPSHOT_AFTER);
        state.replay_bytes > SNAPSHOT_AFTER_BYTES.max(2 * regions * state.bytes)
            || state.oldest.is_some_and(is_old)
    }

    /// Writes every group again, and trims what came before.
    pub async fn snapshot(&self) -> Result<()> {
        let read = self.catch_up().await?;
        let (records, replaced_bytes, began_at) = {
            let mut state = self.state.lock();
            state.groups.retain(|_, group| !group.has_expired(now_ms()));
            state.bytes = state.groups.iter().map(|(name, group)| name.len() + group.bytes()).sum();
            let records = state.groups.iter().flat_map(|(name, group)| self.encode(name, group));
            (records.collect(), state.replay_bytes, SystemTime::now())
        };
        self.append(records, Conditions::new().guard(TAG).unless_changed(&read)).await?;
        self.session.trim([self.shard], &read).await.context("cannot trim behind a snapshot")?;
        let mut state = self.state.lock();
        state.replay_bytes -= replaced_bytes;
        state.oldest = Some(began_at);
        Ok(())
    }

    fn encode(&self, name: &str, group: &Stored) -> Vec<Bytes> {
        let parts = group.split(MAX_RECORD_BYTES.min(self.client().max_entry_bytes() as usize / 2));
        parts.into_iter().map(|part| Record::Group(name.into(), part.into()).to_bytes()).collect()
    }

    async fn append(&self, records: Vec<Bytes>, conditions: Conditions) -> Result<()> {
        let mut outcomes = Vec::new();
        for record in records {
            outcomes.push(self.session.submit_if([self.shard], record, &conditions).await);
        }
        futures::future::try_join_all(outcomes).await?;
        Ok(())
    }
}

pub fn now_ms() -> u64 {
    ms_of(SystemTime::now())
}

fn ms_of(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}
