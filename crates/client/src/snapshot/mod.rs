//! Snapshots. Servers do not interpret them: they are entries of the topic `_snapshot.NAME`, which is kept for ever.
//!
//! ```text
//! shard 0            the index: each region's last manifest, and its floor
//! shard 1 + origin   the chunks that the region wrote
//! ```
//!
//! A region's manifests form a chain, and so do the floors that it trims behind: S1 and S2 in docs/PROTOCOL.md.
//!
//! A trim applies only in its own region, so neither rule waits for another. See journal/117.
//!
//! Whoever saves a snapshot chooses its bookmark, and may have no right to trim what that names. So the caller of a
//! trim names the shards, and the bookmark only says how far.

mod index;

use std::collections::VecDeque;
use std::fmt;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use ring::digest::{self, SHA256};
use sennit_wire::{
    Bookmark, BookmarkPart, Origin, SNAPSHOT_PREFIX, SNAPSHOT_SHARDS, Shard, ShardSet, Stamp, TopicId,
    has_shard,
};

use self::index::{Manifest, SnapshotIndex};
use crate::machine::Framed;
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
        if !Framed::fits(bookmark) {
            return Err(SnapshotError::TooManyPlaces);
        }
        // So no region has the snapshot before it has the entries that the bookmark names.
        self.follow(&bookmark.context()).await?;
        let topic =
            self.client().create_topic_with(&topic_name, SNAPSHOT_SHARDS, Retain::Forever).await?.id();
        let series = Series::load(self, name, topic).await?;
        // S1. The newest may be another region's, and need not cover this one's last.
        for earlier in series.newest().into_iter().chain(series.index.manifests.get(&series.here())) {
            if bookmark.split_ranges(&earlier.bookmark.0.shards).is_err() {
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
        let Some(manifest) = series.newest().cloned() else { return Ok(None) };
        let (shard, start) = series.before(manifest.stamp.origin(), manifest.stamp);
        let reader = self.read([shard], Start::Bookmark(start), Until::End).await?;
        let digest = Some(digest::Context::new(&SHA256));
        Ok(Some(SnapshotReader {
            snapshot: Snapshot::new(name, &manifest),
            series,
            manifest,
            reader,
            digest,
            bytes: 0,
        }))
    }

    /// Trims the entries of these shards that the newest snapshot covers, and the snapshots that are superseded, in this
    /// region. Returns that snapshot. Nothing is trimmed if there is none.
    ///
    /// It leaves the entries that a consumer group has yet to commit, if the token may read `_group.NAME`. Every other
    /// reader of the shards loses them. The token must grant trimming the shards.
    pub async fn trim_behind_snapshot(
        &self,
        name: &str,
        shards: impl IntoIterator<Item = impl Into<ShardSet>>,
    ) -> Result<Option<Snapshot>, SnapshotError> {
        let shards: Vec<_> = shards.into_iter().flat_map(|set| set.into().known_shards()).collect();
        if shards.is_empty() {
            return Err(TrimError::NoShards.into());
        }
        loop {
            let Some(mut series) = Series::find(self, name).await? else { return Ok(None) };
            let Some(newest) = series.newest().map(|it| Snapshot::new(name, it)) else { return Ok(None) };
            if newest.bookmark.split(&shards).is_err() {
                return Err(TrimError::OtherShards.into());
            }
            // A full disk refuses a new floor, and these need none.
            series.trim_superseded().await?;
            series.trim_to_floor(&shards).await?;
            if series.raise_floor().await? {
                return series.trim_to_floor(&shards).await.map(|()| Some(newest));
            }
        }
    }
}

fn topic_name(name: &str) -> Result<String, SnapshotError> {
    let name = format!("{SNAPSHOT_PREFIX}{name}");
    TopicId::of(&name).map(|_| name).map_err(|_| SnapshotError::BadName)
}

/// The snapshots of one name, as of when they were looked up.
pub(crate) struct Series {
    session: Session,
    name: String,
    topic: TopicId,
    index: SnapshotIndex,
}

impl Series {
    pub async fn find(session: &Session, name: &str) -> Result<Option<Self>, SnapshotError> {
        match session.client().topic(&topic_name(name)?).await {
            Err(TopicError::Unknown(_)) => Ok(None),
            topic => Self::load(session, name, topic?.id()).await.map(Some),
        }
    }

    async fn load(session: &Session, name: &str, topic: TopicId) -> Result<Self, SnapshotError> {
        let index = SnapshotIndex::load(session, topic.shard(0)).await?;
        Ok(Self { session: session.clone(), name: name.into(), topic, index })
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
        Ok(self.session.trim([shard], &place).await?)
    }

    /// By S1, this takes the superseded snapshots, and the unfinished ones that were begun before the last.
    pub async fn trim_superseded(&self) -> Result<(), SnapshotError> {
        for (origin, manifest) in &self.index.manifests {
            self.trim_chunks(*origin, manifest.stamp).await?;
        }
        Ok(())
    }

    /// Whether the newest goes beyond the region's floor.
    pub fn can_raise_floor(&self) -> bool {
        let floor = self.index.floors.get(&self.here());
        self.newest().is_some_and(|newest| floor.is_none_or(|floor| !floor.covers(&newest.bookmark.0)))
    }

    /// Raises the region's floor to the newest (S2). False if another client has moved it since the lookup.
    pub async fn raise_floor(&mut self) -> Result<bool, SnapshotError> {
        let Some(newest) = self.newest().filter(|_| self.can_raise_floor()) else { return Ok(true) };
        self.index.floors.insert(self.here(), newest.bookmark.0.clone());
        match self.index.append(&self.session, FLOOR_TAG).await {
            Err(error) if error.conflict().is_some() => Ok(false),
            outcome => Ok(outcome.map(|_| true)?),
        }
    }

    /// Trims those of the shards that the region's floor has, and no further than their groups have committed.
    pub async fn trim_to_floor(&self, shards: &[Shard]) -> Result<(), SnapshotError> {
        let Some(floor) = self.index.floors.get(&self.here()) else { return Ok(()) };
        let shards: Vec<_> = shards.iter().filter(|shard| has_shard(&floor.shards, **shard)).collect();
        let Ok(mut before) = floor.split(shards.iter().copied()) else { return Ok(()) };
        // The floor must be of this history, even where a group's place stands in for it.
        self.session.follow(&floor.context()).await?;
        if shards.iter().any(|shard| shard.topic().is_some()) {
            self.session.client().rewind_to_groups(&mut before).await.map_err(SnapshotError::Group)?;
        }
        Ok(self.session.trim(shards, &before).await?)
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
        let limit = self.series.session.client().cluster().max_entry_bytes as usize - 1;
        let limit = limit.clamp(WRITER_BYTES + 1, MAX_CHUNK_BYTES);
        while !data.is_empty() {
            if self.chunk.len() == limit {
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
