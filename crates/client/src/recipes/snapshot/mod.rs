//! Snapshots. Servers do not interpret them: they are entries of the topic `_snapshot.NAME`, which is kept for ever.
//!
//! ```text
//! shard 0            the index: each region's last manifest, and its floor
//! shard 1 + origin   the chunks that the region wrote
//! ```
//!
//! A region's manifests form a chain, and so do the floors that it trims behind: S1 and S2 in docs/PROTOCOL.md.
//!
//! A trim applies only in its own region, so neither rule waits for another (journal/117). But a consumer group may move
//! here from any region, so a trim of a topic first hears from each (S3).
//!
//! Whoever saves a snapshot chooses its bookmark, and may have no right to trim what that names. So the caller of a
//! trim names the shards, and the bookmark only says how far.

mod groups;
mod index;

use std::collections::VecDeque;
use std::fmt;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use ring::digest::{self, SHA256};
use sennit_wire::{
    Bookmark, BookmarkPart, Origin, Refusal, SNAPSHOT_PREFIX, SNAPSHOT_SHARDS, Shard, ShardSet, Stamp,
    TopicId, has_shard,
};

use self::index::{Manifest, SnapshotIndex};
use crate::machine::{FindTrimmed, Framed};
use crate::{
    Client, Entry, Pending, ReadError, Reader, Retain, Session, SnapshotError, Start, TopicError, TrimError,
    Until,
};

/// The size of a full batch. A chunk is smaller if the cluster's entries must be.
const MAX_CHUNK_BYTES: usize = 256 << 10;
const WRITER_BYTES: usize = size_of::<u64>();

const MANIFEST_TAG: &str = "manifest";
const FLOOR_TAG: &str = "floor";

/// An application's state as of a bookmark, kept in the log under a name.
///
/// ```no_run
/// # async fn example(session: sennit::Session, reader: sennit::Reader) -> Result<(), sennit::SnapshotError> {
/// # use sennit::{Start, Until};
/// session.save_snapshot("balances", &reader.bookmark(), "the state, of any size").await?;
/// session.trim_behind_snapshot("balances", [3]).await?;
///
/// if let Some(loading) = session.load_snapshot("balances").await? {
///     let start = Start::Bookmark(loading.snapshot().bookmark.clone());
///     let state = loading.read_to_end().await?;
///     let rest = session.read([3], start, Until::End).await?;
/// }
/// # Ok(()) }
/// ```
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Snapshot {
    pub name: String,
    /// Its identity, the same in every region. Its origin is the region that saved it.
    pub stamp: Stamp,
    /// Read on from here.
    pub bookmark: Bookmark,
    pub bytes: u64,
    /// In hexadecimal.
    pub sha256: String,
    /// When it was saved, by its writer's clock.
    pub time: SystemTime,
    /// From a [trim behind it](Session::trim_behind_snapshot): the consumer groups whose places that stopped at.
    pub left_for: Vec<String>,
}

impl Snapshot {
    fn new(name: &str, manifest: &Manifest) -> Self {
        Self {
            name: name.into(),
            stamp: manifest.stamp,
            bookmark: manifest.bookmark.0.clone(),
            bytes: manifest.bytes,
            sha256: format!("{:x}", manifest.sha256),
            time: SystemTime::UNIX_EPOCH + Duration::from_millis(manifest.time_ms.min(Entry::MAX_TIME_MS)),
            left_for: Vec::new(),
        }
    }
}

impl Client {
    /// Every name that a snapshot has been begun under, as far as this region knows, in order.
    pub async fn snapshots(&self) -> Result<Vec<String>, SnapshotError> {
        Ok(self.names_after(SNAPSHOT_PREFIX).await?)
    }
}

impl Session {
    /// Stores `data` as the state that a reader had built at `bookmark`. The bookmark must cover that of the newest.
    ///
    /// The token must grant reading, appending to and trimming the topic `_snapshot.NAME`.
    pub async fn save_snapshot(
        &self,
        name: &str,
        bookmark: &Bookmark,
        data: impl AsRef<[u8]>,
    ) -> Result<Snapshot, SnapshotError> {
        let mut writer = self.begin_snapshot(name, bookmark).await?;
        writer.write(data.as_ref()).await?;
        writer.finish().await
    }

    /// Like [`Self::save_snapshot`], for data that comes a piece at a time. It first trims the snapshots that are
    /// superseded.
    pub async fn begin_snapshot(
        &self,
        name: &str,
        bookmark: &Bookmark,
    ) -> Result<SnapshotWriter, SnapshotError> {
        let topic_name = topic_name(name)?;
        if !Framed::fits_in(bookmark, sennit_wire::MAX_TOPIC_SHARDS as usize) {
            return Err(SnapshotError::TooManyPlaces);
        }
        // So no region has the snapshot before it has the entries that the bookmark names.
        self.follow(&bookmark.context()).await?;
        let topic =
            self.client().create_topic_with(&topic_name, SNAPSHOT_SHARDS, Retain::Forever).await?.id();
        let series = Series::load(self, name, topic).await?;
        // S1. The newest may be another region's, and need not cover this one's last.
        for earlier in series.newest().into_iter().chain(series.index.manifests.get(&series.here())) {
            if !bookmark.has_shards_of(&earlier.bookmark.0) {
                return Err(SnapshotError::OtherShards);
            } else if !bookmark.covers(&earlier.bookmark.0) {
                return Err(SnapshotError::Behind);
            }
        }
        if series.index.manifests.is_empty() {
            // This trims nothing. It has a token that may not trim fail at its first save, and not at its second.
            series.trim_chunks(series.here(), Stamp::ZERO).await?;
        }
        series.trim_superseded().await?;
        Ok(SnapshotWriter::new(series, bookmark.clone()))
    }

    /// This region's newest snapshot of this name, if it has one. It covers all that was trimmed behind any of them.
    pub async fn describe_snapshot(&self, name: &str) -> Result<Option<Snapshot>, SnapshotError> {
        let series = Series::find(self, name).await?;
        Ok(series.and_then(|series| Some(Snapshot::new(name, series.newest()?))))
    }

    /// Begins to read the [newest](Self::describe_snapshot). The token must grant reading `_snapshot.NAME`.
    pub async fn load_snapshot(&self, name: &str) -> Result<Option<SnapshotReader>, SnapshotError> {
        let Some(series) = Series::find(self, name).await? else { return Ok(None) };
        series.load_newest().await
    }

    /// Trims the entries of these shards that the newest snapshot covers, and the snapshots that are superseded, in this
    /// region. Returns that snapshot. Nothing is trimmed if there is none.
    ///
    /// It leaves the entries that a consumer group has yet to commit, and [names those groups](Snapshot::left_for).
    /// Every other reader of the shards loses them. The token must grant trimming the shards.
    ///
    /// It trims no entry if the snapshot cannot be loaded. Nor does it trim a topic if the token may not read some
    /// `_group.NAME`, or if another region, which may have a new group, is not heard from within the client's timeout.
    pub async fn trim_behind_snapshot(
        &self,
        name: &str,
        shards: impl IntoIterator<Item = impl Into<ShardSet>>,
    ) -> Result<Option<Snapshot>, SnapshotError> {
        let sets = Vec::from_iter(shards.into_iter().map(Into::into));
        let shards =
            ShardSet::all_known_shards(self.client().for_trim(sets).await?).ok_or(TrimError::ByKey)?;
        if shards.is_empty() {
            return Err(TrimError::NoShards.into());
        }
        loop {
            let Some(mut series) = Series::find(self, name).await? else { return Ok(None) };
            let Some(newest) = series.newest().map(|it| Snapshot::new(name, it)) else { return Ok(None) };
            if newest.bookmark.is_by_key() {
                return Err(TrimError::ByKey.into());
            } else if newest.bookmark.split(&shards).is_err() {
                return Err(TrimError::OtherShards.into());
            }
            series.check_may_trim()?;
            match series.check_newest().await {
                Err(SnapshotError::Superseded) => continue,
                checked => checked?,
            }
            series.trim_superseded().await?;
            let earlier = series.floor();
            match series.raise_floor().await {
                Ok(None) => {}
                Ok(floor) => {
                    let left_for = series.trim_to(floor, &shards).await?;
                    return Ok(Some(Snapshot { left_for, ..newest }));
                }
                // A disk with no room even for control records refuses a new floor, and the earlier one needs no room.
                Err(SnapshotError::Append(error)) if error.refusal() == Some(Refusal::DiskFull) => {
                    series.trim_to(earlier, &shards).await?;
                    return Err(error.into());
                }
                Err(error) => return Err(error),
            }
        }
    }
}

fn topic_name(name: &str) -> Result<String, SnapshotError> {
    let name = format!("{SNAPSHOT_PREFIX}{name}");
    TopicId::of(&name).map(|_| name).map_err(|_| SnapshotError::BadName)
}

/// A place that this region may trim to (S2).
pub(crate) struct Floor {
    place: Bookmark,
    /// A record that this trim has appended, if it could. It waits for the groups that others had when that reached them.
    pub record: Option<Stamp>,
    /// For another client's trim, the time by the nodes' clocks after which it must be given up.
    until_ms: Option<u64>,
}

/// The snapshots of one name, as of when they were looked up.
#[derive(Clone)]
pub(crate) struct Series {
    session: Session,
    name: String,
    topic: TopicId,
    index: SnapshotIndex,
    /// Why it is not known whether another region's trims have been applied here.
    doubt: Option<ReadError>,
}

impl Series {
    pub async fn find(session: &Session, name: &str) -> Result<Option<Self>, SnapshotError> {
        match session.client().topic(&topic_name(name)?).await {
            Err(TopicError::Unknown(_)) => Ok(None),
            topic => Self::load(session, name, topic?.id()).await.map(Some),
        }
    }

    async fn load(session: &Session, name: &str, topic: TopicId) -> Result<Self, SnapshotError> {
        let (mut index, mut doubt) = (SnapshotIndex::load(session, topic.shard(0)).await?, None);
        let (here, floors) = (session.client().origin(), index.floors.clone());
        if index.has_uncovered_floor(here) {
            for mut floor in floors.into_values() {
                match session.client().shared().run(FindTrimmed::new(&floor)).await {
                    Ok(trimmed) => {
                        floor.rewind_to(&trimmed);
                        index.trimmed.push(floor);
                    }
                    Err(error) if error.is_retryable() => return Err(error.into()),
                    // The token need not grant reading the snapshot's shards.
                    Err(error) => doubt = Some(error),
                }
            }
        }
        Ok(Self { session: session.clone(), name: name.into(), topic, index, doubt })
    }

    /// S4: no one snapshot might cover both the trims that the region was given and a trim to its own floor.
    fn check_may_trim(&self) -> Result<(), SnapshotError> {
        match (&self.doubt, self.newest()) {
            (Some(error), _) => Err(error.clone().into()),
            (_, Some(newest)) if self.floor().is_some() && !self.index.covers_floor(self.here(), newest) => {
                Err(SnapshotError::Behind)
            }
            _ => Ok(()),
        }
    }

    fn here(&self) -> Origin {
        self.session.client().origin()
    }

    fn newest(&self) -> Option<&Manifest> {
        self.index.newest(self.here())
    }

    pub fn newest_stamp(&self) -> Option<Stamp> {
        self.newest().map(|newest| newest.stamp)
    }

    async fn load_newest(self) -> Result<Option<SnapshotReader>, SnapshotError> {
        let Some(manifest) = self.newest().cloned() else { return Ok(None) };
        let (shard, start) = self.before(manifest.stamp.origin(), manifest.stamp);
        let reader = self.session.read([shard], Start::Bookmark(start), Until::End).await?;
        let (snapshot, digest) = (Snapshot::new(&self.name, &manifest), Some(digest::Context::new(&SHA256)));
        Ok(Some(SnapshotReader { snapshot, series: self, manifest, reader, digest, bytes: 0 }))
    }

    /// Reads the newest to its end, since what is trimmed behind one that cannot be loaded is lost.
    pub async fn check_newest(&self) -> Result<(), SnapshotError> {
        let Some(mut loading) = self.clone().load_newest().await? else { return Ok(()) };
        while loading.next().await.transpose()?.is_some() {}
        Ok(())
    }

    fn chunk_shard(&self, origin: Origin) -> Shard {
        self.topic.shard(1 + u32::from(origin.0))
    }

    /// The shard with the origin's chunks, and the place just before one of them.
    fn before(&self, origin: Origin, chunk: Stamp) -> (Shard, Bookmark) {
        let shard = self.chunk_shard(origin);
        let mut part = BookmarkPart { shards: vec![(shard, shard)], ..BookmarkPart::default() };
        part.began[origin] = chunk.just_before();
        (shard, Bookmark::new(self.session.client().cluster().id, part))
    }

    async fn trim_chunks(&self, origin: Origin, first_kept: Stamp) -> Result<(), SnapshotError> {
        let (shard, place) = self.before(origin, first_kept);
        Ok(self.session.commit_trim([shard], &place).await?)
    }

    /// By S1, this takes the superseded snapshots, and the unfinished ones that were begun before the last.
    pub async fn trim_superseded(&self) -> Result<(), SnapshotError> {
        for (origin, manifest) in &self.index.manifests {
            self.trim_chunks(*origin, manifest.stamp).await?;
        }
        Ok(())
    }

    /// Whether the newest goes beyond the region's floor, and may be trimmed behind.
    pub fn can_raise_floor(&self) -> bool {
        let floor = self.floor().map(|floor| floor.place);
        self.check_may_trim().is_ok()
            && self.newest().is_some_and(|newest| floor.is_none_or(|floor| !floor.covers(&newest.bookmark.0)))
    }

    pub fn floor(&self) -> Option<Floor> {
        let place = self.index.floors.get(&self.here()).filter(|it| !self.index.is_forged(it))?.clone();
        Some(Floor { place, record: None, until_ms: None })
    }

    /// The floor that a recent trim in this region was to go to, with that trim's record.
    pub async fn floor_of_recent_trim(&self) -> Result<Option<Floor>, SnapshotError> {
        let timeout = self.session.client().shared().state.lock().machine.timeout();
        let raise = match self.index.recent_raise(&self.session).await {
            // The next snapshot's trim goes further anyway.
            Err(ReadError::Damaged { .. }) => None,
            raise => raise?,
        };
        Ok(raise.map(|(record, time, place)| {
            // The record was chosen by this machine's clock, which may be slow.
            let time = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
            let until_ms = time.saturating_add(timeout.saturating_mul(2)).as_millis().try_into().ok();
            Floor { place, record: Some(record), until_ms }
        }))
    }

    /// Raises the region's floor to the newest (S2). None if another client has moved it since the lookup.
    ///
    /// It appends a record even if the floor is there already, so that a trim waits for the groups of the present.
    pub async fn raise_floor(&mut self) -> Result<Option<Floor>, SnapshotError> {
        let Some(place) = self.newest().map(|newest| newest.bookmark.0.clone()) else { return Ok(None) };
        self.index.floors.insert(self.here(), place.clone());
        match self.index.append(&self.session, FLOOR_TAG).await {
            Err(error) if error.conflict().is_some() => Ok(None),
            outcome => Ok(Some(Floor { place, record: Some(outcome?), until_ms: None })),
        }
    }

    /// Trims those of the shards that the floor has, and no further than their groups have committed. Returns the
    /// groups that it stopped at.
    pub async fn trim_to(
        &self,
        floor: Option<Floor>,
        shards: &[Shard],
    ) -> Result<Vec<String>, SnapshotError> {
        let Some(floor) = floor.filter(|it| !self.index.is_forged(&it.place)) else { return Ok(Vec::new()) };
        let shards: Vec<_> = shards.iter().filter(|shard| has_shard(&floor.place.shards, **shard)).collect();
        let Ok(mut before) = floor.place.split(shards.iter().copied()) else { return Ok(Vec::new()) };
        self.check_may_trim()?;
        // The floor must be of this history, even where a group's place stands in for it.
        self.session.follow(&floor.place.context()).await?;
        let left_for = match shards.iter().any(|shard| shard.topic().is_some()) {
            true => groups::rewind(self.session.client(), &floor, &mut before).await?,
            false => Vec::new(),
        };
        self.session.trim(shards, &before).await?;
        Ok(left_for)
    }
}

/// A snapshot that is being saved. If it is dropped, or its process dies, it is never found.
pub struct SnapshotWriter {
    series: Series,
    bookmark: Bookmark,
    id: u64,
    /// The next chunk, which begins with `id`.
    chunk: Vec<u8>,
    in_flight: VecDeque<Pending>,
    first: Option<Stamp>,
    digest: digest::Context,
    bytes: u64,
    /// A write failed or was dropped, so some data is missing.
    is_broken: bool,
}

impl SnapshotWriter {
    fn new(series: Series, bookmark: Bookmark) -> Self {
        let (id, digest) = (series.session.client().shared().random(), digest::Context::new(&SHA256));
        let (chunk, in_flight) = (id.to_le_bytes().into(), VecDeque::new());
        Self { series, bookmark, id, chunk, in_flight, first: None, digest, bytes: 0, is_broken: false }
    }

    /// Adds data, waiting only for room. Once a call has failed or been dropped, the snapshot cannot be finished.
    pub async fn write(&mut self, mut data: &[u8]) -> Result<(), SnapshotError> {
        if std::mem::replace(&mut self.is_broken, true) {
            return Err(SnapshotError::Interrupted);
        }
        // An entry of a topic spends one byte on having no key or headers.
        let limit = self.series.session.client().max_entry_bytes() as usize - 1;
        let limit = limit.clamp(WRITER_BYTES + 1, MAX_CHUNK_BYTES);
        while !data.is_empty() {
            if self.chunk.len() >= limit {
                self.submit_chunk().await?;
            }
            let piece = data.split_off(..data.len().min(limit - self.chunk.len())).expect("it is no longer");
            self.chunk.extend_from_slice(piece);
            self.digest.update(piece);
            self.bytes += piece.len() as u64;
        }
        self.is_broken = false;
        Ok(())
    }

    async fn submit_chunk(&mut self) -> Result<(), SnapshotError> {
        let shard = self.series.chunk_shard(self.series.here());
        self.in_flight.push_back(self.series.session.submit(shard, &self.chunk).await);
        self.chunk.truncate(WRITER_BYTES);
        while let Some(outcome) = self.in_flight.front().and_then(Pending::try_result) {
            self.first.get_or_insert(outcome?);
            self.in_flight.pop_front();
        }
        Ok(())
    }

    /// Makes the snapshot visible, once all of it is durable. It fails with [`SnapshotError::Superseded`] if this
    /// region has saved another since this one was begun.
    pub async fn finish(mut self) -> Result<Snapshot, SnapshotError> {
        if self.is_broken {
            return Err(SnapshotError::Interrupted);
        }
        self.submit_chunk().await?;
        for pending in self.in_flight {
            self.first.get_or_insert(pending.await?);
        }
        let Series { session, name, index, .. } = &mut self.series;
        let time = session.client().shared().wall_clock().duration_since(SystemTime::UNIX_EPOCH);
        let manifest = Manifest {
            stamp: self.first.expect("even an empty snapshot has a chunk"),
            writer: self.id,
            bytes: self.bytes,
            sha256: Bytes::copy_from_slice(self.digest.finish().as_ref()),
            time_ms: time.unwrap_or_default().as_millis() as u64,
            bookmark: Framed(self.bookmark),
        };
        let snapshot = Snapshot::new(name, &manifest);
        index.manifests.insert(manifest.stamp.origin(), manifest);
        match index.append(session, MANIFEST_TAG).await {
            Err(error) if error.conflict().is_some() => Err(SnapshotError::Superseded),
            outcome => Ok(outcome.map(|_| snapshot)?),
        }
    }
}

/// A snapshot that is being loaded.
pub struct SnapshotReader {
    snapshot: Snapshot,
    series: Series,
    manifest: Manifest,
    reader: Reader,
    /// None once the last piece has been given.
    digest: Option<digest::Context>,
    bytes: u64,
}

impl SnapshotReader {
    pub fn snapshot(&self) -> &Snapshot {
        &self.snapshot
    }

    /// The next piece. The last is given only if the whole has its checksum, so trust none until then.
    ///
    /// It fails with [`SnapshotError::Superseded`] if the snapshot is trimmed meanwhile.
    pub async fn next(&mut self) -> Option<Result<Bytes, SnapshotError>> {
        let digest = self.digest.as_mut()?;
        let piece = loop {
            match self.reader.next().await {
                Some(Ok(chunk)) if chunk.data.starts_with(&self.manifest.writer.to_le_bytes()) => {
                    break chunk.data.slice(WRITER_BYTES..);
                }
                Some(Ok(_)) => {}
                None | Some(Err(ReadError::Trimmed { .. })) => return Some(Err(self.explain_loss().await)),
                Some(Err(error)) => return Some(Err(error.into())),
            }
        };
        digest.update(&piece);
        self.bytes += piece.len() as u64;
        if self.bytes >= self.manifest.bytes {
            if digest.clone().finish().as_ref() != self.manifest.sha256 {
                return Some(Err(SnapshotError::Damaged));
            }
            self.digest = None;
        }
        Some(Ok(piece))
    }

    pub async fn read_to_end(mut self) -> Result<Vec<u8>, SnapshotError> {
        let mut data = Vec::new();
        while let Some(piece) = self.next().await {
            data.extend_from_slice(&piece?);
        }
        Ok(data)
    }

    async fn explain_loss(&self) -> SnapshotError {
        let Series { session, name, topic, .. } = &self.series;
        match Series::load(session, name, *topic).await {
            Ok(series) if series.newest_stamp() == Some(self.manifest.stamp) => SnapshotError::Damaged,
            Ok(_) => SnapshotError::Superseded,
            Err(error) => error,
        }
    }
}

impl fmt::Debug for SnapshotWriter {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "SnapshotWriter({}, {} bytes so far)", self.series.name, self.bytes)
    }
}

impl fmt::Debug for SnapshotReader {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("SnapshotReader").field(&self.snapshot).finish()
    }
}
