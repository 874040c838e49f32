//! Finds a commit's bookmark, at once or afterwards. See journal/821.
//!
//! That takes a search, which reads the bucket if the offset is old. A connection's answers go in order, so a slow commit
//! would hold up its member's heartbeats. It is therefore logged with an earlier bookmark, marked as [`Provisional`], and the
//! search goes on in the background. **Only another region needs the true bookmark, and it waits for that.**

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::{StreamExt, stream};
use kafka_protocol::ResponseError;
use sennit::{Bookmark, Client, ReadError, Session};
use sennit_wire::{BookmarkPart, OFFSET_STEP, Wire, shard_ranges};
use tokio::task::spawn_local;
use tokio::time::{sleep, timeout_at};

use super::coordinator::Coordinator;
use super::stored::{Commit, PartitionName, Provisional, Stored, Version};
use crate::offset_map::OffsetMap;
use crate::source::Source;

/// How long after it arrives a commit waits for its bookmarks. It is a third of the shortest session.
pub const PATIENCE: Duration = Duration::from_secs(2);
const CONCURRENT_SEARCHES: usize = 32;
/// What has been found is logged after so many searches, so that a later commit goes on from that.
const SEARCHES_PER_WRITE: usize = 128;
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// After so many rounds that fail, it waits for the group's next request.
const MAX_FAILURES: u32 = 60;

/// What is known of an offset's place.
pub enum Found {
    Exact(Bookmark),
    /// See [`Commit::encode_bound`].
    Bound(Bookmark),
    /// It is in a topic that had the name before.
    Deleted,
}

impl Found {
    /// See [`include_filtered`].
    pub fn including(mut self, earlier: &Bookmark) -> Self {
        if let Self::Exact(bookmark) | Self::Bound(bookmark) = &mut self {
            include_filtered(bookmark, earlier);
        }
        self
    }

    /// For [`Commit::bookmark`].
    pub fn encoded(&self) -> Option<Bytes> {
        match self {
            Self::Exact(bookmark) => Some(bookmark.to_bytes()),
            Self::Bound(bookmark) => Some(Commit::encode_bound(bookmark)),
            Self::Deleted => None,
        }
    }
}

/// None if it is not found in time, and the offset is neither beyond the partition's end nor of another numbering.
/// With no deadline it searches for no such offset.
pub async fn find(
    client: &Client,
    source: &Source,
    offset: u64,
    deadline: Option<Instant>,
) -> Result<Option<Found>, ReadError> {
    if let Some(deadline) = deadline.filter(|it| Instant::now() < *it)
        && let Ok(found) = timeout_at(deadline.into(), search(client, source, offset)).await
    {
        return found.map(Some);
    }
    let is_reached = async |offsets: &OffsetMap| {
        let end = client.session().end_offset(source.sets()).await?;
        Ok(offsets.in_log(offset, Some(end))?.is_some_and(|offset| offset <= end))
    };
    match source.with_offsets(client, is_reached).await? {
        true => Ok(None),
        false => search(client, source, offset).await.map(Some),
    }
}

async fn search(client: &Client, source: &Source, offset: u64) -> Result<Found, ReadError> {
    let session = client.session();
    let find = async |offsets: &OffsetMap| {
        let Some(offset) = offsets.in_log(offset, None)? else { return Ok(Found::Deleted) };
        match place_of(&session, source, offset).await {
            // Kafka allows a commit that is out of range.
            Err(ReadError::NoSuchOffset { .. } | ReadError::Trimmed { .. }) => {
                Ok(Found::Bound(beginning(client, source)))
            }
            found => found,
        }
    };
    source.with_offsets(client, find).await
}

/// For one of the log's offsets. Like a fetch, it fails if that is out of range.
pub async fn place_of(session: &Session, source: &Source, offset: u64) -> Result<Found, ReadError> {
    if !source.is_merged() {
        let (bookmark, gaps) = session.resume_at(source.shards[0], offset).await?;
        return Ok(gaps.map_or(Found::Exact(bookmark), |gaps| Found::Bound(gaps.start().clone())));
    }
    // The offset can be inside an atomic entry, which takes one for each of its shards.
    let mut early = 0;
    loop {
        match session.bookmark_at(source.sets(), offset - early).await {
            Err(ReadError::NoSuchOffset { offset, first, end })
                if early + 1 < source.offsets_per_entry() && first < offset && offset < end =>
            {
                early += 1
            }
            found => return found.map(if early == 0 { Found::Exact } else { Found::Bound }),
        }
    }
}

/// That of a consumer that has had nothing.
pub fn beginning(client: &Client, source: &Source) -> Bookmark {
    let part = BookmarkPart { shards: shard_ranges(&source.shards), ..BookmarkPart::default() };
    Bookmark::new(client.cluster().id, part)
}

/// Adds the records that a consumer's fetches leave out, since its group had them in another region.
fn include_filtered(bookmark: &mut Bookmark, earlier: &Bookmark) {
    if !bookmark.covers(earlier) {
        for part in earlier.parts() {
            let delivered = BookmarkPart { delivered: part.place(), ..part };
            bookmark.advance_to(&Bookmark::new(earlier.cluster, delivered));
        }
    }
}

/// Sees that the group's provisional commits get their bookmarks. The node may not read their topics, so this takes a caller's client.
pub fn settle_in_background(coordinator: &Arc<Coordinator>, client: &Client, group: &str) {
    let has_work = !provisional_commits(coordinator, group).is_empty();
    if has_work && coordinator.settling.lock().insert(group.into(), Some(client.clone())).is_none() {
        spawn_local(settle(coordinator.clone(), group.into()));
    }
}

async fn settle(coordinator: Arc<Coordinator>, group: String) {
    let next_client = || {
        let mut settling = coordinator.settling.lock();
        settling.get_mut(&group).and_then(Option::take).or_else(|| settling.remove(&group).flatten())
    };
    while let Some(client) = next_client() {
        for _ in 0..MAX_FAILURES {
            if coordinator.has_resigned() || settle_all(&coordinator, &client, &group).await {
                break;
            }
            sleep(RETRY_INTERVAL).await;
        }
    }
}

/// Those that were made in this region.
fn provisional_commits(coordinator: &Coordinator, group: &str) -> Vec<PartitionName> {
    let here = coordinator.log.client().origin();
    let list = |group: &Stored| {
        let commits = group
            .commits
            .iter()
            .filter(|(_, (version, it))| version.origin == here && it.provisional().is_some());
        commits.map(|(partition, _)| partition.clone()).collect()
    };
    coordinator.log.read(group, list).unwrap_or_default()
}

/// Returns false if it should try again.
async fn settle_all(coordinator: &Coordinator, client: &Client, group: &str) -> bool {
    let (log, mut is_done) = (&coordinator.log, true);
    for partitions in provisional_commits(coordinator, group).chunks(SEARCHES_PER_WRITE) {
        let find = async |partition: &PartitionName| {
            let (version, commit) = log.last_commit(group, partition)?;
            let earlier = commit.provisional().filter(|_| version.origin == client.origin())?;
            Some((
                partition.clone(),
                commit.offset,
                find_for(client, partition, commit.offset, earlier).await,
            ))
        };
        let found: Vec<_> =
            stream::iter(partitions).map(&find).buffer_unordered(CONCURRENT_SEARCHES).collect().await;
        let Ok(read) = log.renew().await else { return false };
        let Some(mut change) = log.read(group, Stored::without_commits) else { return true };
        for (partition, offset, outcome) in found.into_iter().flatten() {
            match outcome {
                Ok(bookmark) => {
                    let last =
                        log.last_commit(group, &partition).filter(|(it, _)| it.origin == client.origin());
                    change.commits.extend(
                        last.and_then(|last| improved(last, offset, bookmark)).map(|it| (partition, it)),
                    );
                }
                Err(can_pass) => is_done &= !can_pass,
            }
        }
        if !change.commits.is_empty() && log.write(&read, group, &change).await.is_err() {
            return false;
        }
    }
    is_done
}

/// The error says whether it can pass.
async fn find_for(
    client: &Client,
    (topic, index): &PartitionName,
    offset: u64,
    earlier: Provisional,
) -> Result<Found, bool> {
    let source = Source::find_at(client, topic, *index as i32, offset).await;
    let source = source.map_err(|failure| failure.kind == ResponseError::LeaderNotAvailable)?;
    match search(client, &source, offset).await {
        // An offset beside lost records has no bookmark, and an earlier one skips nothing.
        Err(ReadError::Damaged { .. }) => Ok(Found::Exact(earlier.bookmark)),
        Err(error) => Err(error.is_retryable()),
        Ok(found) if earlier.is_filtered => Ok(found.including(&earlier.bookmark)),
        Ok(found) => Ok(found),
    }
}

/// What the bookmark of an offset makes of a partition's last commit, which may be of a later offset by now.
fn improved((version, last): (Version, Commit), offset: u64, found: Found) -> Option<(Version, Commit)> {
    let (earlier, is_same_numbering) = (last.provisional()?, offset.abs_diff(last.offset) < OFFSET_STEP / 2);
    let bookmark = match found {
        found if offset == last.offset => found.encoded(),
        // Other shards are those of a deleted topic.
        Found::Exact(bookmark)
            if offset < last.offset && bookmark.shards == earlier.bookmark.shards && is_same_numbering =>
        {
            Some(Provisional { offset, bookmark, ..earlier }.encoded())
        }
        _ => return None,
    };
    Some((version, Commit { bookmark, ..last }))
}
