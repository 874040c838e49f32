//! The groups of one shard, on the broker that coordinates them: their members in memory, and the rest in the log.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::future::try_join_all;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::describe_groups_response::{DescribedGroup, DescribedGroupMember};
use kafka_protocol::messages::{JoinGroupRequest, JoinGroupResponse};
use parking_lot::Mutex;
use sennit::Bookmark;
use sennit::machine::Claim;
use tokio::time::sleep;
use tracing::{debug, warn};

use super::log::{Log, now_ms};
use super::membership::{Identity, Joiner, Membership, text};
use super::stored::{Commit, PartitionName, Stored};
use super::takeover::{Mover, log_claim, move_here};

const UPKEEP_INTERVAL: Duration = Duration::from_secs(1);
/// A group with members is logged as busy for this long, and again when two thirds of that are left.
const BUSY_MS: u64 = 30_000;
/// A consumer that commits without joining keeps the group for twice Kafka's `auto.commit.interval.ms`.
const BUSY_AFTER_COMMIT_MS: u64 = 10_000;
/// How long a new coordinator lets its predecessor's members find it, before it gives their partitions to others.
const REJOIN_TIME: Duration = Duration::from_secs(5);
/// Members that start together then need only one rebalance.
const INITIAL_DELAY: Duration = Duration::from_millis(300);
/// Some clients ask again at once when they are told to stand by.
const STANDBY_DELAY: Duration = Duration::from_secs(1);
const WARNING_INTERVAL: Duration = Duration::from_secs(60);
const MAX_GROUP_BYTES: usize = 8 << 20;
/// For what is stored of a shard's groups, and as much again for their members.
const MAX_SHARD_BYTES: usize = 32 << 20;

pub struct Coordinator {
    pub log: Arc<Log>,
    began_at: Instant,
    began_ms: u64,
    /// None once it has resigned.
    live: Mutex<Option<Live>>,
}

#[derive(Default)]
struct Live {
    /// A group stays here until the log says that its last member has gone.
    groups: BTreeMap<String, Membership>,
    /// As of the last upkeep.
    bytes: usize,
    /// When the reason that each group stands by was last logged.
    warned_at: BTreeMap<String, Instant>,
}

impl Coordinator {
    pub fn new(log: Arc<Log>) -> Self {
        Self { log, began_at: Instant::now(), began_ms: now_ms(), live: Mutex::new(Some(Live::default())) }
    }

    /// Every request that is waiting, or comes later, is told to find the coordinator again.
    pub fn resign(&self) {
        *self.live.lock() = None;
    }

    pub fn has_resigned(&self) -> bool {
        self.live.lock().is_none()
    }

    pub fn with_members<T>(
        &self,
        name: &str,
        act: impl FnOnce(&mut Membership, Instant) -> Result<T, ResponseError>,
    ) -> Result<T, ResponseError> {
        let mut live = self.live.lock();
        let groups = &mut live.as_mut().ok_or(ResponseError::NotCoordinator)?.groups;
        act(groups.get_mut(name).unwrap_or(&mut Membership::default()), Instant::now())
    }

    pub async fn join(
        &self,
        request: &JoinGroupRequest,
        client_id: &str,
        can_be_offered_id: bool,
    ) -> Result<JoinGroupResponse, ResponseError> {
        let name = request.group_id.as_str();
        let (read, group) = self.admit(name).await.map_err(|error| match error {
            // It must stand by, and this is the one code after which sarama joins again however often it gets it.
            ResponseError::CoordinatorLoadInProgress => ResponseError::UnknownMemberId,
            error => error,
        })?;
        let had_members =
            self.began_ms < group.activity.busy_until_ms && !group.activity.protocol_type.is_empty();
        let rejoin_time =
            if had_members { REJOIN_TIME.saturating_sub(self.began_at.elapsed()) } else { Duration::ZERO };
        let joiner = Joiner {
            client_id: client_id.into(),
            new_id: format!("{client_id:.200}-{:032x}", fastrand::u128(..)),
            can_be_offered_id,
            initial_delay: rejoin_time.max(INITIAL_DELAY),
        };
        let (answer, change) = {
            let mut live = self.live.lock();
            let live = live.as_mut().ok_or(ResponseError::NotCoordinator)?;
            if live.bytes > MAX_SHARD_BYTES && request.member_id.is_empty() {
                return Err(ResponseError::GroupMaxSizeReached);
            }
            let members = live.groups.entry(name.into()).or_default();
            (members.join(request, joiner, Instant::now())?, self.attendance(group, members))
        };
        if let Some(change) = change {
            self.log.write(&read, name, &change).await.map_err(unavailable)?;
        }
        answer.await.or(Err(ResponseError::NotCoordinator))
    }

    pub async fn commit(
        &self,
        name: &str,
        who: Identity<'_>,
        generation: i32,
        commits: BTreeMap<PartitionName, Commit>,
    ) -> Result<(), ResponseError> {
        // No region may have a commit before what was consumed, or produced from that.
        self.log.client().barrier().await.map_err(unavailable)?;
        let (read, mut change) = self.admit(name).await?;
        let is_kept = |partition: &PartitionName| !commits.contains_key(partition);
        let kept_bytes = self.log.read(name, |group| {
            let kept = group.commits.iter().filter(|(partition, _)| is_kept(partition));
            kept.map(|(partition, (_, commit))| commit.bytes(partition)).sum::<usize>()
        });
        let bytes =
            kept_bytes.unwrap_or(0) + commits.iter().map(|(it, commit)| commit.bytes(it)).sum::<usize>();
        let grows = bytes > self.log.read(name, Stored::bytes).unwrap_or(0);
        if bytes > MAX_GROUP_BYTES || grows && self.log.bytes() > MAX_SHARD_BYTES + MAX_GROUP_BYTES {
            return Err(ResponseError::InvalidCommitOffsetSize);
        }
        // The version is taken with the check, so that no later generation's commit has a lower one.
        let version = self.with_members(name, |members, now| {
            members.admit_commit(who, generation, now).map(|()| self.log.next_version(change.claim.term))
        })?;
        change.commits =
            commits.into_iter().map(|(partition, commit)| (partition, (version, commit))).collect();
        change.activity.version = version;
        change.activity.busy_until_ms =
            now_ms() + if generation < 0 { BUSY_AFTER_COMMIT_MS } else { BUSY_MS };
        self.log.write(&read, name, &change).await.map_err(unavailable)
    }

    pub async fn delete(&self, name: &str) -> Result<(), ResponseError> {
        self.catch_up().await?;
        if !self.describe(name).ok_or(ResponseError::GroupIdNotFound)?.members.is_empty() {
            return Err(ResponseError::NonEmptyGroup);
        }
        let (read, mut change) = self.admit(name).await?;
        if !self.with_members(name, |members, _| Ok(members.is_empty()))? {
            return Err(ResponseError::NonEmptyGroup);
        }
        change.deleted = self.log.next_version(change.claim.term);
        (change.activity.version, change.activity.busy_until_ms) = (change.deleted, now_ms());
        self.log.write(&read, name, &change).await.map_err(unavailable)
    }

    pub async fn catch_up(&self) -> Result<Bookmark, ResponseError> {
        self.log.catch_up().await.map_err(unavailable)
    }

    /// None if there is no such group. One that is busy in another region shows that region as its only member.
    pub fn describe(&self, name: &str) -> Option<DescribedGroup> {
        let described = self.with_members(name, |members, _| Ok(members.describe())).ok()?;
        if !described.members.is_empty() {
            return Some(described);
        }
        let group = self.log.read(name, Stored::without_commits).filter(|group| !group.is_deleted())?;
        let (client, described) =
            (self.log.client(), described.with_protocol_type(text(&group.activity.protocol_type)));
        let Some(home) =
            group.claim.other_home(client.origin()).filter(|_| now_ms() < group.activity.busy_until_ms)
        else {
            return Some(described);
        };
        let id = text(&format!("works-in-{}", client.region_name(home)));
        let member = DescribedGroupMember::default().with_member_id(id.clone()).with_client_id(id);
        Some(described.with_group_state("Stable".into()).with_members(vec![member]))
    }

    /// Waits until this region has the group. It returns what a change begins from, and the place to guard that from.
    async fn admit(&self, name: &str) -> Result<(Bookmark, Stored), ResponseError> {
        let here = self.log.client().origin();
        loop {
            let read = self.log.renew().await.map_err(unavailable)?;
            match self.log.read(name, Stored::without_commits) {
                None if self.log.bytes() > MAX_SHARD_BYTES => return Err(ResponseError::GroupMaxSizeReached),
                None if self.log.client().cluster().regions.len() == 1 => {
                    return Ok((read, Stored::new(Claim::first(here))));
                }
                None => log_claim(&self.log, &read, name, Stored::new(Claim::proposed(here)))
                    .await
                    .map_err(unavailable)?,
                Some(group) if group.claim.lets_work(here) => {
                    return Ok((read, Stored { claim: group.claim.settled(), ..group }));
                }
                Some(_) => self.evict(name),
            }
            if let Err(reason) = move_here(&self.log, name, Mover::Client).await {
                self.warn_of_standby(name, &reason);
                sleep(STANDBY_DELAY).await;
                return Err(ResponseError::CoordinatorLoadInProgress);
            }
        }
    }

    fn evict(&self, name: &str) {
        let evicted = self.live.lock().as_mut().and_then(|live| live.groups.remove(name));
        if evicted.is_some_and(|members| !members.is_empty()) {
            warn!(
                group = name,
                "another region has taken a Kafka group, and repeats any work that it had no commit of"
            );
        }
    }

    fn warn_of_standby(&self, name: &str, reason: &anyhow::Error) {
        if let Some(live) = &mut *self.live.lock()
            && !live.warned_at.contains_key(name)
        {
            live.warned_at.insert(name.into(), Instant::now());
            warn!(group = name, "a Kafka group's clients are standing by: {reason:#}");
        }
    }

    pub fn tick(&self) {
        let now = Instant::now();
        self.live
            .lock()
            .iter_mut()
            .flat_map(|live| live.groups.values_mut())
            .for_each(|members| members.tick(now));
    }

    /// Returns only once the log cannot be read, or another broker has taken it.
    pub async fn keep_up(&self) -> Result<()> {
        loop {
            sleep(UPKEEP_INTERVAL).await;
            self.log.catch_up().await?;
            if !self.review().is_empty()
                && let Err(error) = self.log_attendance().await
            {
                debug!("cannot log which Kafka groups have members: {error:#}");
            }
            if self.log.is_snapshot_due()
                && let Err(error) = self.log.snapshot().await
            {
                warn!("a snapshot of Kafka groups failed: {error:#}");
            }
        }
    }

    async fn log_attendance(&self) -> Result<()> {
        let read = self.log.renew().await?;
        let changes = self.review();
        try_join_all(changes.iter().map(|(name, change)| self.log.write(&read, name, change))).await.map(drop)
    }

    /// Lets go of the groups that are idle or have moved, and returns what must be logged of the others.
    fn review(&self) -> Vec<(String, Stored)> {
        let (mut changes, mut moved) = (Vec::new(), Vec::new());
        if let Some(live) = &mut *self.live.lock() {
            live.warned_at.retain(|_, at| at.elapsed() < WARNING_INTERVAL);
            for (name, members) in std::mem::take(&mut live.groups) {
                match self.log.read(&name, Stored::without_commits) {
                    Some(group) if !group.claim.lets_work(self.log.client().origin()) => {
                        moved.push(name.clone())
                    }
                    group => match group.and_then(|group| self.attendance(group, &members)) {
                        Some(change) => changes.push((name.clone(), change)),
                        None if members.bytes() == 0 => continue,
                        None => {}
                    },
                }
                live.groups.insert(name, members);
            }
            live.bytes = live.groups.values().map(Membership::bytes).sum();
        }
        moved.iter().for_each(|name| self.evict(name));
        changes
    }

    /// The change that says whether a group has members, unless the log says so already.
    fn attendance(&self, mut group: Stored, members: &Membership) -> Option<Stored> {
        let left_ms = group.activity.busy_until_ms.saturating_sub(now_ms());
        match members.is_empty() {
            true if left_ms > 0 && members.bytes() == 0 => group.activity.busy_until_ms = now_ms(),
            false if left_ms < BUSY_MS * 2 / 3 => {
                group.activity.busy_until_ms = now_ms() + BUSY_MS;
                group.activity.protocol_type = members.protocol_type().into();
            }
            _ => return None,
        }
        group.activity.version = self.log.next_version(group.claim.term);
        Some(group)
    }
}

/// Clients then look for the coordinator, and ask again.
pub fn unavailable(error: impl std::fmt::Display) -> ResponseError {
    debug!("a Kafka group's request failed: {error:#}");
    ResponseError::NotCoordinator
}
