//! Making a whole cluster anew from one region's part of a bucket.
//!
//! ```text
//! Backup::find_all ──▶ plan: choose the cut ──▶ copy each stream to every region's new bucket
//!                                                    └──▶ seed one disk in each region
//! ```
//!
//! Lanes upload at their own pace, so their archives end at different epochs. The *cut* is the newest epoch of each
//! origin such that every lane has closed it, and none links beyond the cut. An atomic entry has one stamp in all its
//! lanes, so it is wholly on one side. Topics, retention and trims are taken back to the same cut.
//!
//! Each stream keeps its records, and so their positions, up to the first that has something beyond the cut. Those from
//! there to the cut's closing are written again without that. A last record then admits the whole cut in every region.
//! Each lane keeps a `RestorePoint` for the anchors of the records that are gone. The source is only read. See journal/112.
//!
//! If the bucket has lost an object, its stream can be [taken to end](Backup::end_before) there. The cut then falls
//! earlier, exactly as if that lane's uploads had stopped. A loss that the region had accepted is passed over instead, and is
//! an accepted loss in the new cluster too.

use std::collections::BTreeMap;
use std::io;
use std::ops::RangeInclusive;

use ring::digest::{Context, SHA256};
use sennit_storage::{
    Archive, ArchiveReader, Bucket, Disk, Identity, Lost, MAX_OBJECT_BYTES, Options, RegionFolder, Scratch,
    Store, claim, read_manifest, upload,
};
use sennit_wire::{
    ChunkEntry, ChunksBuilder, ClusterId, Cutoffs, Epoch, EpochVector, Generation, Header, Lane, Layout,
    Origin, Position, Record, RegionSettings, RegionUuid, RestoredNumbering, STORE_FORMAT, Selection, Shard,
    ShardStamps, Split, Splits, Stamp, Stream, StreamState, Tombstone, Trailing, Wire,
};

use super::LaneManifest;
use super::cut::{Overtaking, admission_of, admissions_in};
use super::restored_totals::RestoredTotals;
pub use super::rewind::Rewound;
use super::rewind::rewind;
use crate::lane::log::record_time;
use crate::state::{
    Admission, ControllerEpoch, GenerationHistory, HardState, KeyTable, LaneState, NameOwners, Producers,
    RegionUuids, RestorePoint, RetentionChange, Sources, TagLog, Tally,
};

/// What one region has uploaded.
#[derive(Clone)]
pub struct Backup {
    folder: RegionFolder,
    layout: Layout,
    /// One for each lane.
    manifests: Vec<LaneManifest>,
    /// For each stream that has lost an object, the last record before that.
    intact_ends: BTreeMap<Stream, StreamState>,
    /// An operator will take less than a whole consistent point.
    accepts_loss: bool,
}

/// A backup, and the point that it is to be restored to.
pub struct Restore {
    backup: Backup,
    /// The newest epoch of each origin that is restored.
    cut: EpochVector,
    rewound: Rewound,
    region_uuids: RegionUuids,
    /// Both are above any in the backup. They are those of each stream's last record.
    generation: Generation,
    epoch: Epoch,
    seed: u64,
    wall_ms: u64,
}

/// A stream that is in every region's new bucket, but for its last record.
pub struct RestoredStream {
    totals: Tally,
    last: Record,
    archive: Archive,
    generation_history: GenerationHistory,
    points: Vec<RestorePoint>,
    newest: BTreeMap<Shard, Stamp>,
    /// Each shard's newest entry of which the backup has not even a blank.
    erased: ShardStamps,
    /// The time of its newest entry that is not trimmed, or zero.
    pub newest_entry_ms: u64,
    /// The shards whose entries a trim or a retention from beyond the cut has taken for good, each with its cutoff.
    pub overtaken: BTreeMap<Shard, Stamp>,
}

impl Backup {
    /// Those in the bucket. A region has none unless each of its lanes has a manifest.
    pub fn find_all(bucket: &dyn Bucket) -> io::Result<Vec<Self>> {
        Ok(Self::read_all(bucket)?.into_iter().flatten().collect())
    }

    /// For each region's folder: its backup, or else the first lane that has no intact manifest there.
    pub fn read_all(bucket: &dyn Bucket) -> io::Result<Vec<Result<Self, (RegionFolder, Lane)>>> {
        let folders = bucket.folders()?;
        let folders = folders.iter().filter_map(|name| RegionFolder::parse(name));
        folders.map(|folder| Self::read(bucket, folder)).collect()
    }

    fn read(bucket: &dyn Bucket, folder: RegionFolder) -> io::Result<Result<Self, (RegionFolder, Lane)>> {
        let (mut manifests, mut splits) = (Vec::<LaneManifest>::new(), Splits::default());
        // Each lane writes its manifests at its own pace, so it looks for every lane that any of them names.
        while manifests.first().is_none_or(|it| manifests.len() < it.layout.with_splits(&splits).lane_count())
        {
            let lane = Lane(manifests.len() as u16);
            let bytes = match read_manifest(bucket, folder, lane) {
                // Another region's backup in the same bucket may be whole.
                Err(error) if error.kind() == io::ErrorKind::InvalidData => None,
                result => result?,
            };
            let Some(bytes) = bytes else {
                if has_needed(&manifests, &splits, lane) {
                    return Ok(Err((folder, lane)));
                }
                splits = splits.iter().filter(|split| split.lanes < lane.0).collect();
                break;
            };
            let manifest = LaneManifest::from_versioned_bytes(bytes).map_err(io::Error::other)?;
            splits.merge(&manifest.splits);
            manifests.push(manifest);
        }
        let layout = manifests[0].layout.with_splits(&splits);
        manifests.truncate(layout.lane_count());
        Ok(Ok(Self { folder, layout, manifests, intact_ends: BTreeMap::new(), accepts_loss: false }))
    }

    pub fn folder(&self) -> RegionFolder {
        self.folder
    }

    pub fn cluster(&self) -> ClusterId {
        self.manifests[0].cluster
    }

    pub fn layout(&self) -> Layout {
        self.layout
    }

    /// The names of the cluster's regions, in their order.
    pub fn regions(&self) -> &[String] {
        self.manifests.iter().map(|it| &it.regions).max_by_key(|names| names.len()).expect("it has a lane")
    }

    pub fn is_retired(&self, region: Origin) -> bool {
        self.manifests.iter().any(|manifest| manifest.retired.contains(&region))
    }

    /// The time of its newest record.
    pub fn newest_ms(&self) -> u64 {
        self.streams().map(|stream| self.uploaded_end(stream).wall_ms).max().unwrap_or(0)
    }

    /// How many entries were appended in the region that made it, with any that are trimmed.
    pub fn own_entries(&self) -> u64 {
        let own = self.streams().filter(|stream| stream.origin == self.folder.region);
        own.map(|stream| self.uploaded_end(stream).entries).sum()
    }

    pub(super) fn origins(&self) -> impl Iterator<Item = Origin> + use<> {
        (0..self.regions().len() as u8).map(Origin)
    }

    pub fn streams(&self) -> impl Iterator<Item = Stream> {
        self.layout().all_lanes().flat_map(|lane| self.origins().map(move |origin| Stream { lane, origin }))
    }

    pub(super) fn manifest(&self, lane: Lane) -> &LaneManifest {
        &self.manifests[usize::from(lane.0)]
    }

    fn archive(&self, stream: Stream) -> Archive {
        self.manifest(stream.lane).archives.get(&stream.origin).cloned().unwrap_or_default()
    }

    /// The last record that retention dropped.
    pub(super) fn trimmed(&self, stream: Stream) -> StreamState {
        let trims = &self.manifest(stream.lane).retention.trims;
        trims.get(&stream.origin).map(|point| point.trim.through).unwrap_or_default()
    }

    /// The last record that was uploaded or trimmed.
    fn uploaded_end(&self, stream: Stream) -> StreamState {
        std::cmp::max_by_key(self.trimmed(stream), self.archive(stream).end(), |end| end.position.index)
    }

    /// The last record that can be restored.
    pub(super) fn end(&self, stream: Stream) -> StreamState {
        self.intact_ends.get(&stream).copied().unwrap_or_else(|| self.uploaded_end(stream))
    }

    /// Reads all of the stream's objects, and returns what is lost of them, oldest first.
    pub fn find_losses(&self, bucket: &dyn Bucket, stream: Stream) -> io::Result<Vec<Lost>> {
        let reader = ArchiveReader::new(self.folder, stream, self.archive(stream));
        let (mut next, last) = (self.trimmed(stream).position.index + 1, self.archive(stream).index());
        let (archive, mut losses) = (self.archive(stream), Vec::<Lost>::new());
        while next <= last {
            let mut verified = reader.verify(bucket, next..=last)?;
            // The bytes may have been damaged only on their way here.
            if verified.lost.iter().any(|lost| !lost.has_stand_in) {
                verified = reader.verify(bucket, next..=last)?;
            }
            next = verified.next;
            let unaccepted = verified.lost.iter().filter(|lost| !lost.has_stand_in).flat_map(|lost| {
                archive.accepted().gaps(lost.records.clone()).map(|records| Lost { records, ..lost.clone() })
            });
            for lost in unaccepted {
                match losses.last_mut().filter(|before| before.records.end() + 1 == *lost.records.start()) {
                    Some(before) => before.records = *before.records.start()..=*lost.records.end(),
                    None => losses.push(lost),
                }
            }
        }
        Ok(losses)
    }

    /// Leaves each stream's first loss, and all that follows it, out of the backup. A stream's losses must ascend.
    /// It also accepts that a shard may be [overtaken](RestoredStream::overtaken).
    pub fn end_before(&mut self, bucket: &dyn Bucket, losses: &[Lost]) -> io::Result<()> {
        self.accepts_loss = true;
        for &Lost { stream, ref records, .. } in losses {
            if !self.intact_ends.contains_key(&stream) {
                let (reader, trimmed) =
                    (ArchiveReader::new(self.folder, stream, self.archive(stream)), self.trimmed(stream));
                let accepted = self.archive(stream).accepted().range_at(records.start() - 1);
                let last = accepted.as_ref().unwrap_or(records).start() - 1;
                let block = if last > trimmed.position.index {
                    reader.records_from(bucket, last)?
                } else {
                    Vec::new()
                };
                self.intact_ends
                    .insert(stream, block.first().map_or(trimmed, |record| *record.stream_state()));
            }
        }
        Ok(())
    }

    /// Gives `each` the stream's records after its trim, until that returns false. With each go the records just before it
    /// whose loss is accepted, if any. A record with no entries follows those that end the stream.
    pub(super) fn scan(
        &self,
        bucket: &dyn Bucket,
        stream: Stream,
        mut each: impl FnMut(Record, Option<RangeInclusive<u64>>) -> io::Result<bool>,
    ) -> io::Result<()> {
        let (archive, mut skipped) = (self.archive(stream), None::<RangeInclusive<u64>>);
        let reader = ArchiveReader::new(self.folder, stream, archive.clone());
        let mut next = self.trimmed(stream).position.index + 1;
        let end = self.end(stream).position.index;
        while next <= end {
            let records = match (reader.records_from(bucket, next), archive.accepted().range_at(next)) {
                (Err(error), Some(accepted)) => {
                    let Some(lost) = Lost::in_error(&error) else { return Err(error) };
                    let last = *lost.records.end().min(accepted.end());
                    skipped = Some(skipped.map_or(next, |it| *it.start())..=last);
                    next = last + 1;
                    continue;
                }
                (records, _) => records?,
            };
            let lacking = || io::Error::other(format!("the backup lacks record {next} of {stream:?}"));
            next = records.last().ok_or_else(lacking)?.index() + 1;
            for record in records.into_iter().take_while(|it| it.index() <= end) {
                if !each(record, skipped.take())? {
                    return Ok(());
                }
            }
        }
        if skipped.is_some() {
            let mut stream_state = self.end(stream);
            stream_state.position.index += 1;
            let header = Header {
                stream,
                stream_state,
                previous: stream_state.position.generation,
                ..Header::default()
            };
            each(Record::build(header, &[], &mut ChunksBuilder::default()), skipped)?;
        }
        Ok(())
    }

    /// Raises the cutoffs of every shard to the cut.
    fn expire_through(&mut self, cut: &EpochVector) {
        for Stream { lane, origin } in Vec::from_iter(self.streams()) {
            if lane != self.layout.epoch_lane() && cut[origin] > Epoch(0) {
                let (retention, default) =
                    (&mut self.manifests[usize::from(lane.0)].retention, Stamp::end_of(cut[origin]));
                let topics = retention.cutoffs.get(&origin).into_iter().flat_map(|it| it.topics.keys());
                let topics = topics.map(|topic| (*topic, default)).collect();
                retention.apply(RetentionChange::Cutoffs(
                    origin,
                    Cutoffs { default, topics, ..Cutoffs::default() },
                ));
            }
        }
    }

    /// `seed` must be random, and the same if the restore is run again.
    pub fn plan(mut self, bucket: &dyn Bucket, seed: u64, wall_ms: u64) -> io::Result<Restore> {
        let found = self.cut(bucket)?;
        let (cut, overtaking) = (found.epochs, self.overtaking(&found));
        let mut rewound = rewind(bucket, self.folder, self.layout.epoch_lane(), &mut self.manifests, &found)?;
        match overtaking {
            // The files of `cutoffs` expire with the entries that they are about.
            Overtaking::Expired => {}
            _ if self.accepts_loss => {}
            Overtaking::Lossy => {
                return Err(io::Error::other(format!("{NO_POINT}. {WAYS_ON} with what some lanes have")));
            }
            Overtaking::None => expect_whole(&rewound)?,
        }
        rewound.has_expired = overtaking == Overtaking::Expired || !found.is_causal;
        if rewound.has_expired {
            self.expire_through(&cut);
        }
        let (mut random, mut region_uuids) = (fastrand::Rng::with_seed(seed), RegionUuids::default());
        self.manifests.iter().for_each(|manifest| region_uuids.fill_from(&manifest.region_uuids));
        for origin in self.origins().filter(|origin| !region_uuids.is_known(*origin)).collect::<Vec<_>>() {
            region_uuids.0[origin] = RegionUuid(random.u64(1..));
        }
        let ends = || self.streams().map(|stream| self.uploaded_end(stream));
        let newest = ends().map(|end| end.position.generation).max().unwrap_or_default();
        let generation =
            Generation(ControllerEpoch::of(newest).next(random.u16(..)).base(random.u32(..)).0 + 1);
        // A cutoff can be newer than all that was uploaded, and must not take new entries.
        let cutoffs = self.manifests.iter().flat_map(|manifest| manifest.retention.cutoffs.values());
        let cutoffs = cutoffs.flat_map(|it| {
            it.topics.values().copied().chain(it.shards.iter().map(|row| row.1)).chain([it.default])
        });
        let highest = ends().map(|end| end.clock).chain(cutoffs).max().unwrap_or_default();
        let epoch = Epoch(highest.epoch().0 + SKIPPED_EPOCHS);
        Ok(Restore {
            cut,
            rewound,
            backup: self,
            region_uuids,
            generation,
            epoch,
            seed: random.u64(..),
            wall_ms,
        })
    }
}

impl Restore {
    pub fn backup(&self) -> &Backup {
        &self.backup
    }

    /// The newest epoch of each origin that is restored.
    pub fn cut(&self) -> EpochVector {
        self.cut
    }

    /// What the source region had done after the cut, besides appends.
    pub fn rewound(&self) -> &Rewound {
        &self.rewound
    }

    /// Makes a bucket that of a region of the new cluster, unless a restore with another `id` has taken it.
    pub fn claim(&self, region: Origin, bucket: &dyn Bucket, id: u64) -> io::Result<()> {
        claim(bucket, self.folder_of(region), id, self.seed)
    }

    /// Where a region of the new cluster keeps its objects.
    pub fn folder_of(&self, region: Origin) -> RegionFolder {
        RegionFolder { region, region_uuid: self.region_uuids.0[region] }
    }

    /// Copies a stream to each region's new bucket. `progress` is told of each record that is copied.
    pub fn copy(
        &self,
        stream: Stream,
        source: &dyn Bucket,
        targets: &[(Origin, &dyn Bucket)],
        progress: impl Fn(u64),
    ) -> io::Result<RestoredStream> {
        let last = self.backup.trimmed(stream);
        let (archive, generation_history, newest, waiting) = Default::default();
        let first = last.position.index + 1;
        let mut copier = Copier {
            restore: self,
            targets,
            last,
            archive,
            generation_history,
            newest,
            erased: ShardStamps::default(),
            newest_entry_ms: 0,
            totals: RestoredTotals::default(),
            first,
            waiting,
            waiting_bytes: 0,
        };
        let (cut, mut is_cut, mut next) = (self.cut[stream.origin], false, first);
        let cutoffs = self.backup.manifest(stream.lane).retention.cutoffs.get(&stream.origin);
        let mut overtaken = self.rewound.overtaken.get(&stream).cloned().unwrap_or_default();
        let mut point = RestorePoint { cut, kept: last.position, ..RestorePoint::default() };
        self.backup.scan(source, stream, |record, skipped| {
            if let Some(skipped) = skipped {
                if copier.last.closed >= cut {
                    return Ok(false);
                }
                next = skipped.end() + 1;
                let old = self.backup.archive(stream);
                let end = ArchiveReader::new(self.backup.folder, stream, old.clone())
                    .bound_of_lost(source, next - 1)?;
                copier.skip(skipped, &old, end.unwrap_or(*record.stream_state()), cut)?;
            }
            // A bundle may begin in the object before, and have tombstones for entries that that one has.
            let record = record.tail_from(next).expect("a scan goes forward");
            is_cut |= record.stream_state().newest_entry > cut
                || admissions_in(&record).any(|it| it.epoch.0 > cut.0 + 1);
            if is_cut {
                follow_old_log(&mut point, &record);
            } else {
                point.kept = record.position();
            }
            if is_cut && copier.last.closed >= cut {
                return Ok(false);
            }
            for (_, Tombstone { shard, newest, is_blank, .. }) in record.tombstones() {
                let is_left_out = is_blank && newest.epoch() > cut;
                if !is_left_out && cutoffs.is_none_or(|cutoffs| cutoffs.of(shard) < newest) {
                    if !self.backup.accepts_loss {
                        return Err(overtaken_error(shard));
                    }
                    overtaken.entry(shard).and_modify(|it| *it = newest.max(*it)).or_insert(newest);
                }
            }
            progress(record.index() + 1 - next);
            next = record.index() + 1;
            let record = if is_cut {
                self.cut_down(&record, &copier.last, &mut copier.totals.left_out)
            } else {
                record
            };
            copier.add(record)?;
            Ok(true)
        })?;
        progress((self.backup.end(stream).position.index + 1).saturating_sub(next));
        copier.finish(stream, self.points_with(stream, point), overtaken)
    }

    /// How many restores the cluster will have been through, with this one.
    fn restores(&self) -> u32 {
        let earlier = self.backup.manifests.iter().flat_map(|it| it.restore_points.values()).map(Vec::len);
        earlier.max().unwrap_or(0) as u32 + 1
    }

    /// Those inside the cut. The restored regions have every lane, and make the later splits again.
    fn splits(&self) -> Splits {
        self.backup.layout().splits().iter().filter(|split| split.epoch <= self.cut[split.origin]).collect()
    }

    /// N4: the lost history's offsets are not given again.
    fn numbering(&self) -> RestoredNumbering {
        let each = self.backup.manifests.iter().map(|it| it.numberings.next_for_restore(self.wall_ms));
        each.max().expect("it has a lane")
    }

    /// The stream's earlier restore points, and then this one.
    fn points_with(&self, stream: Stream, mut point: RestorePoint) -> Vec<RestorePoint> {
        point.end = point.end.max(point.kept);
        let lanes = self.backup.layout().all_lanes();
        let ends = lanes.map(|lane| self.backup.uploaded_end(Stream { lane, ..stream }).position);
        point.controller_epochs = ends.map(|end| end.generation.controller_epoch()).collect();
        let earlier = self.backup.manifest(stream.lane).restore_points.get(&stream.origin);
        let (cut, points) = (point.cut, earlier.into_iter().flatten().cloned().chain([point]));
        points.map(|it| RestorePoint { cut: it.cut.min(cut), ..it }).collect()
    }

    /// How many records [`Self::copy`] will report, for all streams together.
    pub fn record_count(&self) -> u64 {
        let count =
            |stream| self.backup.end(stream).position.index - self.backup.trimmed(stream).position.index;
        self.backup.streams().map(count).sum()
    }

    /// A record to follow `before`, with what this one has inside the cut.
    fn cut_down(&self, record: &Record, before: &StreamState, left_out: &mut BTreeMap<Shard, u64>) -> Record {
        reached!("a restore wrote a record again without what lay beyond the cut");
        let (stream, layout) = (record.header().stream, self.backup.layout());
        let (cut, mut chunks) = (self.cut[stream.origin], ChunksBuilder::default());
        let StreamState { clock, closed, wall_ms, peak, .. } = *record.stream_state();
        let mut stream_state = StreamState { clock, closed, wall_ms, peak, ..*before };
        let mut totals = BTreeMap::new();
        for chunk in record.chunks() {
            let left_out = left_out.entry(chunk.shard).or_default();
            for mut entry in chunk.entries().map_while(Result::ok) {
                // O16: some of the entries that a gap stands for may be inside the cut.
                if entry.gap().is_some_and(|gap| gap.after.epoch() <= cut) {
                    entry.stamp = entry.stamp.min(Stamp::end_of(cut));
                }
                let epoch = entry.stamp.epoch();
                if chunk.shard == Shard::ADMISSIONS && epoch.0 <= cut.0 + 1 {
                    stream_state.deps.merge(&admission_of(&entry).deps);
                } else if chunk.shard != Shard::ADMISSIONS && epoch <= cut {
                    stream_state.entries += u64::from(is_counted(layout, chunk.shard, &entry));
                    stream_state.newest_entry = stream_state.newest_entry.max(epoch);
                } else {
                    *left_out += u64::from(chunk.total.is_some());
                    continue;
                }
                chunks.copy(chunk.shard, entry, record.bytes());
            }
            totals.extend(chunk.total.map(|total| (chunk.shard, total.saturating_sub(*left_out))));
        }
        let open_reservations = record.header().open_reservations.clone();
        Record::build_with_totals(
            Header { open_reservations, ..self.header_after(stream, before, stream_state) },
            &[],
            &mut chunks,
            |shard, _, _| totals.get(&shard).copied(),
        )
    }

    fn header_after(&self, stream: Stream, before: &StreamState, stream_state: StreamState) -> Header {
        let Position { generation: previous, index } = before.position;
        let stream_state = StreamState {
            position: Position { generation: self.generation, index: index + 1 },
            ..stream_state
        };
        Header { stream, stream_state, previous, committed: index, ..Header::default() }
    }

    /// What a region's last record admits: everything. So no region reads an earlier admission of another's, whose
    /// sources may lie beyond the cut.
    fn last_admission(&self, region: Origin) -> Option<Admission> {
        let mut deps = EpochVector::default();
        self.backup
            .origins()
            .filter(|it| *it != region)
            .for_each(|origin| deps[origin] = Epoch(self.epoch.0 - 1));
        (deps != EpochVector::default()).then_some(Admission { epoch: self.epoch, deps })
    }

    fn last_record(&self, stream: Stream, before: &StreamState) -> Record {
        let (clock, mut chunks) =
            (Stamp::new(self.epoch, 0, stream.lane, stream.origin), ChunksBuilder::default());
        let deps = self.last_admission(stream.origin).map(|admission| admission.deps);
        if let Some(deps) = deps {
            chunks.add(Shard::ADMISSIONS, clock, None, (deps, Trailing(Sources::default())).to_bytes());
        }
        let (closed, deps) = (Epoch(self.epoch.0 - 1), deps.unwrap_or_default());
        let (wall_ms, peak) = record_time(before, self.wall_ms);
        let stream_state = StreamState { clock, closed, deps, wall_ms, peak, ..*before };
        Record::build(self.header_after(stream, before, stream_state), &[], &mut chunks)
    }

    /// Nothing is known of writers' numbers, keys or tags, so a key or a guard from before the restore is refused as too old.
    fn state(&self, local: Stream, streams: &BTreeMap<Stream, RestoredStream>) -> LaneState {
        let (manifest, restored) = (self.backup.manifest(local.lane), &streams[&local]);
        let in_lane =
            streams.iter().filter(|(stream, it)| stream.lane == local.lane && it.archive.index() > 0);
        let mut newest = restored.newest.clone();
        for (shard, stamp) in
            manifest.retention.trims.get(&local.origin).into_iter().flat_map(|it| it.trim.shards())
        {
            newest.entry(shard).or_insert(stamp);
        }
        let mut retention = manifest.retention.clone();
        let overtaken =
            streams.iter().filter(|(stream, it)| stream.lane == local.lane && !it.overtaken.is_empty());
        retention.raise_explicit_cutoffs(
            overtaken
                .map(|(stream, it)| (stream.origin, it.overtaken.clone().into_iter().collect()))
                .collect(),
        );
        // The source's holds fit only its own order, and its newest state. So all that the backup has is held, and counted.
        for (&origin, cutoffs) in retention.cutoffs.iter().filter(|_| self.backup.regions().len() > 1) {
            let erased = &streams[&Stream { origin, ..local }].erased;
            let holds =
                cutoffs.shards.iter().map(|(shard, _)| (shard, erased.get(shard).unwrap_or_default()));
            retention.holds.insert(origin, holds.collect());
        }
        let mut state = LaneState {
            generation_history: restored.generation_history.clone(),
            region_uuid: self.region_uuids.0[local.origin],
            keys: KeyTable::having_forgotten(Stamp::end_of(self.cut[local.origin])),
            retention,
            splits: self.splits(),
            tags: TagLog::having_forgotten(newest),
            producers: Producers::restored(self.wall_ms, self.restores()),
            name_owners: NameOwners::restored(manifest.name_owners.as_ref()),
            catalogue: manifest.catalogue.as_logged_by_all(local.origin, self.backup.regions().len() as u8),
            archives: in_lane.map(|(stream, it)| (stream.origin, it.archive.clone())).collect(),
            restore_points: (streams.iter().filter(|(stream, _)| stream.lane == local.lane))
                .map(|(stream, it)| (stream.origin, it.points.clone()))
                .collect(),
            // These are filled in below, or by `seed`.
            totals: Default::default(),
            admissions: Default::default(),
            settings: Default::default(),
            erasures: Default::default(),
            // Named writers begin anew, and no atomic append is under way.
            dedup: Default::default(),
            numberings: Default::default(),
            agreements: Default::default(),
            shared: Default::default(),
            // The lane asks the epoch lane about its topics.
            shard_counts: Default::default(),
            deleted_shards: 0,
            raised_topics: Default::default(),
            // These are about the old cluster's logs.
            entry_times: Default::default(),
            successions: Default::default(),
            commits: Default::default(),
            doubts_keys: false,
            lost_copies: None,
            is_handed_over: false,
            // These are about the old bucket.
            lost_in_bucket: Default::default(),
            is_bucket_new: false,
            swept: Default::default(),
            unscrubbed: Default::default(),
            undo: Default::default(),
            backup_lag_ms: 0,
            reclaims: Default::default(),
            // Nothing reads these.
            rival_topics: Default::default(),
            overrule_places: Vec::new(),
        };
        for (stream, restored) in streams.iter().filter(|(stream, _)| stream.lane == local.lane) {
            state.totals.apply(stream.origin, restored.totals.clone());
        }
        self.last_admission(local.origin).into_iter().for_each(|admission| state.admissions.push(admission));
        state
    }

    /// What the region that made the backup begins with: its retention, and the new bucket.
    pub fn settings(&self, bucket: &str) -> RegionSettings {
        let old = &self.backup.manifest(self.backup.layout().epoch_lane()).settings;
        RegionSettings { revision: old.revision + 1, bucket: Some(bucket.into()), ..old.clone() }
    }

    /// Writes each lane's state and last records to an empty disk. One such disk founds a region, and its other nodes
    /// start empty. `streams` must have all that were [copied](Self::copy).
    pub fn seed(
        &self,
        disk: &dyn Disk,
        identity: Identity,
        streams: &BTreeMap<Stream, RestoredStream>,
        settings: &RegionSettings,
    ) -> io::Result<()> {
        let (region, layout) = (identity.origin, self.backup.layout());
        let (mut store, recovered) = Store::open(disk, identity, Options::default(), self.seed, self.wall_ms)
            .map_err(io::Error::other)?;
        if recovered.hard_state.is_some() || layout.all_lanes().any(|lane| store.last(lane).index > 0) {
            return Err(io::Error::other("the data folder is not empty"));
        }
        store.checkpoint(Vec::new());
        // A restored cluster is a new one, with no older program to stay readable for.
        if store.version() < STORE_FORMAT {
            store.raise_version(STORE_FORMAT);
        }
        let retired = self.backup.origins().filter(|origin| self.backup.is_retired(*origin)).collect();
        store.set_hard_state(HardState::of_restored_region(
            ControllerEpoch::of(self.generation),
            self.region_uuids,
            retired,
            self.restores(),
            self.numbering(),
            (layout.data_lane_count() as u16, self.splits()),
        ));
        for local in layout.all_lanes().map(|lane| Stream { lane, origin: region }) {
            let mut state = self.state(local, streams);
            if local.lane == layout.epoch_lane() {
                state.settings = settings.clone();
                state.erasures = self.backup.manifest(local.lane).erasures.clone();
                state.erasures.logged_for = self.backup.regions().len() as u8;
                // T9: the backup does not say what another region's retention was, and it may have been longer.
                if region != self.backup.folder.region {
                    (state.settings.retain_age_ms, state.settings.retain_bytes) = (None, None);
                }
            }
            let state = state.to_versioned_bytes(STORE_FORMAT);
            store.install(local.lane, *streams[&local].last.stream_state(), state);
        }
        streams.values().for_each(|restored| store.add(restored.last.clone()));
        while store.durable() < store.written() {
            let job = store.poll_job().ok_or_else(|| io::Error::from(io::ErrorKind::StorageFull))?;
            store.handle_done(job.run(disk, &mut Scratch::default())).map_err(io::Error::other)?;
        }
        Ok(())
    }
}

impl RestoredStream {
    /// The records whose loss the old cluster had accepted.
    pub fn accepted_losses(&self) -> impl Iterator<Item = RangeInclusive<u64>> {
        self.archive.accepted().iter()
    }

    /// How many entries it has had, with any that were trimmed.
    pub fn entries(&self) -> u64 {
        self.last.stream_state().entries
    }
}

/// Builds one stream's new archive. It is the same in every region, since the objects are.
struct Copier<'a> {
    restore: &'a Restore,
    targets: &'a [(Origin, &'a dyn Bucket)],
    last: StreamState,
    archive: Archive,
    generation_history: GenerationHistory,
    newest: BTreeMap<Shard, Stamp>,
    erased: ShardStamps,
    newest_entry_ms: u64,
    totals: RestoredTotals,
    /// The next object's first record, and all that it has so far.
    first: u64,
    waiting: Vec<Record>,
    waiting_bytes: u64,
}

impl Copier<'_> {
    fn add(&mut self, record: Record) -> io::Result<()> {
        self.follow(&record);
        self.waiting_bytes += record.bytes().len() as u64;
        self.waiting.push(record);
        if self.waiting_bytes >= MAX_OBJECT_BYTES { self.flush() } else { Ok(()) }
    }

    /// Leaves room for lost records. Any shard of the old archive may have had entries there, up to `end` or the cut.
    fn skip(
        &mut self,
        lost: RangeInclusive<u64>,
        old: &Archive,
        end: StreamState,
        cut: Epoch,
    ) -> io::Result<()> {
        self.flush()?;
        self.totals.skip_to(end.clock);
        self.last.position.index += lost.end() + 1 - lost.start();
        self.last.newest_entry = self.last.newest_entry.max(end.newest_entry.min(cut));
        let newest = || old.newest_entries().map(|(shard, stamp)| (shard, stamp.min(end.clock)));
        self.archive.skip(self.first..=self.last.position.index, end, newest());
        for (shard, stamp) in newest().filter(|(shard, _)| !shard.is_reserved()) {
            self.newest.entry(shard).and_modify(|it| *it = stamp.max(*it)).or_insert(stamp);
        }
        self.first = self.last.position.index + 1;
        Ok(())
    }

    fn follow(&mut self, record: &Record) {
        let mut before = self.last.position;
        while before.generation != record.position().generation {
            let index = before.index + 1;
            let next =
                Position { generation: record.generation_at(index).unwrap_or(before.generation), index };
            if next.generation.controller_epoch() != before.generation.controller_epoch() {
                self.generation_history.add_fork(next);
            }
            self.generation_history.extend(next);
            before = next;
        }
        for chunk in record.chunks().filter(|chunk| !chunk.shard.is_reserved()) {
            self.newest
                .entry(chunk.shard)
                .and_modify(|it| *it = chunk.newest.max(*it))
                .or_insert(chunk.newest);
            let times = chunk.entries().flatten().map(|entry| entry.time_ms);
            self.newest_entry_ms = times.fold(self.newest_entry_ms, u64::max);
        }
        for (_, Tombstone { shard, newest, .. }) in record.tombstones().filter(|(_, it)| !it.is_blank) {
            self.erased.raise(shard, newest);
        }
        self.totals.follow(record);
        self.last = *record.stream_state();
    }

    /// A hash of all that the next object is made of. So a restore that is run again gives an object the same name if, and
    /// only if, it has the same bytes, and no upload of an earlier run can overwrite another object.
    fn next_id(&self) -> u64 {
        let mut hash = Context::new(&SHA256);
        hash.update(&(self.restore.seed, self.archive.id()).to_bytes());
        self.waiting.iter().for_each(|record| hash.update(record.bytes()));
        u64::from_le_bytes(*hash.finish().as_ref().first_chunk().expect("SHA-256 gives 32 bytes"))
    }

    fn flush(&mut self) -> io::Result<()> {
        let id = self.next_id();
        let (records, mut object) = (std::mem::take(&mut self.waiting), None);
        for (region, bucket) in self.targets.iter().filter(|_| !records.is_empty()) {
            let (folder, stream) = (self.restore.folder_of(*region), records[0].header().stream);
            let reader = ArchiveReader::new(folder, stream, self.archive.clone());
            let uploaded = upload(*bucket, &reader, id, self.first, &records)?;
            assert!(
                object.replace(uploaded.clone()).is_none_or(|it| it == uploaded),
                "the same records make the same object"
            );
        }
        object.into_iter().for_each(|object| self.archive.push(object));
        (self.first, self.waiting_bytes) = (self.last.position.index + 1, 0);
        Ok(())
    }

    fn finish(
        mut self,
        stream: Stream,
        points: Vec<RestorePoint>,
        overtaken: BTreeMap<Shard, Stamp>,
    ) -> io::Result<RestoredStream> {
        self.flush()?;
        let last = self.restore.last_record(stream, &self.last);
        self.follow(&last);
        let Self { archive, generation_history, newest, erased, newest_entry_ms, totals, restore, .. } = self;
        let (manifest, origin) = (restore.backup.manifest(stream.lane), stream.origin);
        let old = (manifest.totals.through(origin), manifest.totals.list(origin, Shard(0)));
        let trim = manifest.retention.trims.get(&origin);
        let is_trimmed =
            |shard| trim.is_some_and(|it| it.trim.dropped_above(&Selection::Only(vec![shard]), Stamp::ZERO));
        let totals = totals.finish(Stamp::end_of(restore.cut[origin]), old, is_trimmed);
        Ok(RestoredStream {
            totals,
            last,
            archive,
            generation_history,
            points,
            newest,
            erased,
            newest_entry_ms,
            overtaken,
        })
    }
}

/// Whether a backup is broken without the manifest of `lane`, which follows these. A region uploads nothing from beyond a
/// split until the new lanes have manifests (O8). So only a backup that ends before the split can do without them.
fn has_needed(manifests: &[LaneManifest], splits: &Splits, lane: Lane) -> bool {
    let Some(epoch_lane) =
        manifests.first().and_then(|it| manifests.get(usize::from(it.layout.epoch_lane().0)))
    else {
        return true;
    };
    splits.iter().filter(|split| split.lanes >= lane.0).any(|Split { origin, epoch, .. }| {
        let uploaded = epoch_lane.archives.get(&origin).map(Archive::end);
        let trimmed = epoch_lane.retention.trims.get(&origin).map(|point| point.trim.through);
        uploaded.into_iter().chain(trimmed).any(|end| end.closed >= epoch)
    })
}

fn expect_whole(rewound: &Rewound) -> io::Result<()> {
    if let Some(lane) = rewound.lacking.first() {
        return Err(io::Error::other(format!(
            "the bucket lacks a file in lane {lane}'s `cutoffs` folder, which says what was trimmed, deleted or \
             changed after the backup's last consistent point. {WAYS_ON} with topics and trims that may differ from \
             that point's"
        )));
    }
    let overtaken = rewound.overtaken.values().find_map(|shards| shards.keys().next());
    overtaken.map_or(Ok(()), |shard| Err(overtaken_error(*shard)))
}

/// The lost history went on past the backup, and applications hold its stamps. New entries must come after all of those, or a
/// read from one would skip them. By default, a region takes over a year to open so many epochs.
const SKIPPED_EPOCHS: u64 = 4_000_000_000;

const NO_POINT: &str = "a shorter retention, or another region's, has overtaken the uploads, so the backup has no consistent point";

const WAYS_ON: &str = "If the old cluster still runs, restore once `sennit status` says that its bucket has everything. \
    Otherwise restore from another region's bucket, or add --accept-loss to go on";

/// O5: the restored cluster would have neither those entries nor, perhaps, the snapshot that they were trimmed behind.
fn overtaken_error(shard: Shard) -> io::Error {
    io::Error::other(format!(
        "shard {shard} lacks entries that a trim, a deletion or a shorter retention took after the backup's last \
         consistent point. {WAYS_ON} without those entries"
    ))
}

/// Notes who wrote a record that does not keep its position, or each of those in such a bundle.
fn follow_old_log(point: &mut RestorePoint, record: &Record) {
    point.generation_history.extend(point.end.max(point.kept));
    if record.header().previous != record.position().generation {
        for index in record.first_index().max(point.kept.index + 1)..=record.index() {
            let opening = record.generation_at(index).map(|generation| Position { generation, index });
            opening.into_iter().for_each(|it| point.generation_history.extend(it));
        }
    }
    point.end = record.position();
}

/// An atomic entry is counted once: under its first shard in its coordinator's lane, or else under its first shard.
fn is_counted(layout: Layout, shard: Shard, entry: &ChunkEntry) -> bool {
    let Some(shards) = entry.atomic.as_ref().map(|spread| &spread.shards) else {
        return !shard.is_reserved();
    };
    let in_coordinator = shards.iter().find(|it| layout.lane_at(**it, entry.stamp) == entry.stamp.lane());
    in_coordinator.or(shards.first()) == Some(&shard)
}
