//! What is really in the bucket, going by its bytes. See journal/111.
//!
//! ```text
//! O1        at the moment that any node takes records to be in the bucket, it has exactly their entries
//! O2        is H2, with such records counted as kept
//! O3        no object is deleted before its lane has trimmed all of it
//! settled   the bucket has every closed and admitted epoch, and no object that is wholly trimmed
//! restored  every region reads exactly the entries inside the cut, and the cut is closed under links
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Mutex;

use bytes::Bytes;
use sennit::{Start, Until};
use sennit_protocol::restore::Backup;
use sennit_storage::{Archive, ArchiveReader, Bucket, MemoryBucket, RegionFolder};
use sennit_wire::{ChunkEntry, Epoch, EpochVector, Index, NodeId, Origin, Record, Shard, Stamp, Stream};

use super::holdings::streams;
use super::kept::Entry;
use crate::World;

#[derive(Default)]
pub struct Archives {
    /// For each region's copy of each stream, the furthest that any node has known it to be archived and trimmed.
    archived: BTreeMap<(Origin, Stream), Index>,
    trimmed: BTreeMap<(Origin, Stream), Index>,
    /// The objects that some archive has taken, each with its last record.
    objects: BTreeMap<String, ((Origin, Stream), Index)>,
}

impl Archives {
    /// The records up to this one need no copy on any of the region's disks.
    pub fn archived(&self, region: Origin, stream: Stream) -> Index {
        self.archived.get(&(region, stream)).copied().unwrap_or(0)
    }

    pub fn objects_judged(&self) -> u64 {
        self.objects.len() as u64
    }

    /// To be called after each of the node's steps.
    pub fn observe(world: &mut World, node: NodeId) {
        let mut archives = std::mem::take(&mut world.checks.archives);
        let (store, region) = (world.server(node).expect("it has just run").store(), world.region_of(node));
        for stream in streams(world) {
            let trimmed = archives.trimmed.entry((region, stream)).or_default();
            *trimmed = store.trim(stream).index().max(*trimmed);
            if let Some(archive) =
                store.archive(stream).filter(|it| it.index() > archives.archived(region, stream))
            {
                archives.judge_growth(world, store.region_folder(), stream, archive);
            }
        }
        world.checks.archives = archives;
    }

    fn judge_growth(&mut self, world: &World, folder: RegionFolder, stream: Stream, archive: &Archive) {
        let (key, truth) = ((folder.region, stream), world.checks.commits.records(stream));
        let (reader, bucket) =
            (ArchiveReader::new(folder, stream, archive.clone()), Watched::new(world.bucket()));
        let admitted = world.checks.admissions.admitted_by(folder.region)[stream.origin];
        let mut next = self.archived(folder.region, stream).max(self.trimmed[&key]) + 1;
        while next <= archive.index() {
            let records = reader.records_from(&bucket, next).unwrap_or_default();
            assert!(
                !records.is_empty(),
                "O1: the bucket lacks what a lane has committed to it: {next} of {key:?}"
            );
            for record in records {
                let (first, last) = (record.first_index().max(next) as usize, record.index() as usize);
                assert!(
                    record.stream_state() == truth[last - 1].stream_state()
                        && has_entries_of(&record.entries_from(next), &truth[first - 1..last]),
                    "O1: the bucket has a false record: {record:?} of {key:?}"
                );
                let closed_before = (record.first_index() as usize)
                    .checked_sub(2)
                    .map_or(Epoch(0), |it| truth[it].stream_state().closed);
                assert!(
                    stream.origin == folder.region || closed_before < admitted,
                    "O1: the bucket has a record that is not admitted: {record:?} of {key:?}"
                );
                next = record.index() + 1;
            }
        }
        for path in bucket.read.into_inner().expect("nothing panicked") {
            let last = path.rsplit('/').next().and_then(|name| name.split('-').next()?.parse().ok());
            self.objects.insert(path, (key, last.expect("an object's name begins with its last record")));
        }
        self.archived.insert(key, archive.index());
    }

    pub fn judge_deletion(&self, path: &str) {
        if let Some((key, last)) = self.objects.get(path) {
            assert!(*last <= self.trimmed[key], "O3: an object was deleted that retention must keep: {path}");
        }
    }
}

/// Whether a record has exactly these records' entries, but for those that its tombstones stand for. Admissions are
/// left out, since a bundle keeps all of its own.
fn has_entries_of(record: &Record, truth: &[Record]) -> bool {
    fn entries(records: &[Record]) -> impl Iterator<Item = (Shard, ChunkEntry<'_>)> {
        let runs = records.iter().flat_map(Record::chunks).filter(|run| run.shard != Shard::ADMISSIONS);
        runs.flat_map(|run| run.entries().flatten().map(move |entry| (run.shard, entry)))
    }
    let record = std::slice::from_ref(record);
    let tombstones: Vec<_> =
        entries(record).filter(|(_, it)| it.is_tombstone).map(|(shard, it)| (shard, it.stamp)).collect();
    let [kept, all] = [record, truth].map(|records| {
        let entries = entries(records).filter(|(_, it)| !it.is_tombstone);
        BTreeSet::from_iter(entries.map(|(shard, it)| (shard, it.stamp, it.time_ms, it.data)))
    });
    let is_buried = |(shard, stamp, ..): &(Shard, Stamp, _, _)| {
        tombstones.iter().any(|it| it.0 == *shard && *stamp <= it.1)
    };
    kept.is_subset(&all) && all.difference(&kept).all(is_buried)
}

/// What a settled cluster has yet to do to its bucket.
pub fn obstacle(world: &World) -> Option<String> {
    let Archives { trimmed, objects, .. } = &world.checks.archives;
    let regions = world.regions().into_iter().filter(|_| world.shape.storage.has_bucket);
    regions.into_iter().find_map(|region| {
        let mut reports =
            world.nodes_of(region).into_iter().filter_map(|node| Some(world.server(node)?.report()));
        if let Some(report) = reports.find(|report| report.bucket.lag_ms > 0) {
            return Some(format!("uploads lag: n{} has {:?}", report.node, report.bucket));
        }
        let is_stale = |(path, (key, last)): &(&String, &((Origin, Stream), Index))| {
            key.0 == region && *last <= trimmed[key] && world.bucket().objects().contains_key(*path)
        };
        objects.iter().find(is_stale).map(|(path, _)| format!("a trimmed object is not deleted: {path}"))
    })
}

/// Restores the cluster from a copy of the bucket, and judges what it then holds. If the cluster was settled and
/// showed no lag when the copy was made, nothing may be lost. Returns how many entries were restored.
pub fn judge_restore(world: &mut World, backup: &MemoryBucket, source: Origin, was_settled: bool) -> usize {
    let has_backup =
        Backup::find_all(backup).is_ok_and(|all| all.iter().any(|it| it.folder().region == source));
    let restore = match world.restore_cluster(backup, source) {
        Ok(restore) => restore,
        Err(error)
            if !was_settled && (!has_backup || error.to_string().contains("retention has overtaken")) =>
        {
            return 0;
        }
        Err(error) => panic!("a backup cannot be restored: of region {source}: {error}"),
    };
    let (cut, entries) = (restore.cut(), Vec::from_iter(world.checks.kept.entries()));
    judge_cut(world, &cut);
    let is_inside = |entry: &&Entry| entry.stamp.epoch() <= cut[entry.stamp.origin()];
    let admitted = world.checks.admissions.admitted_by(source);
    let is_owed =
        |it: &&Entry| it.stamp.origin() == source || it.stamp.epoch() <= admitted[it.stamp.origin()];
    if let Some(entry) = entries.iter().filter(|_| was_settled).filter(is_owed).find(|it| !is_inside(it)) {
        panic!("a backup with no lag lacks an entry: region {source}'s ends at {cut:?}, before {entry:?}");
    }
    world.outwait(|world| {
        world.status().problems.first().map(|it| format!("a restored cluster is not healthy: {it}"))
    });

    let inside: BTreeMap<_, _> = entries.iter().filter(is_inside).map(|it| (it.id, *it)).collect();
    let shards: Vec<_> = (0..world.cluster.shards).collect();
    for region in world.regions() {
        let session = world.new_session(region);
        let reader = world.read(session, &shards, Start::Oldest, Until::End);
        world.run_until("the end of a read", |world| world.reading(reader).ending.is_some());
        let (reading, may_trim) = (world.reading(reader), world.shape.may_trim());
        assert!(
            may_trim || reading.ending == Some(Ok(())),
            "a restored region cannot be read: {:?}",
            reading.ending
        );
        let place = |id| {
            let entry = inside
                .get(id)
                .unwrap_or_else(|| panic!("O5: a restore kept an entry beyond its cut: {id:?}"));
            // What the region had yet to admit at the cut is admitted as one.
            let (admitting, stamp) = world.checks.kept.order(region, entry.stamp);
            (admitting.min(Epoch(cut[region].0 + 2)), stamp)
        };
        let places: Vec<_> = reading.delivered.iter().map(place).collect();
        assert!(
            may_trim || places.is_sorted_by(|a, b| a < b),
            "a restore changed the order of region {region}"
        );
        let delivered = BTreeSet::from_iter(&reading.delivered);
        let is_lost = |it: &&Entry| it.shard.is_numbered() && !delivered.contains(&it.id);
        if let Some(entry) = entries.iter().filter(is_inside).find(is_lost).filter(|_| !may_trim) {
            panic!("O5: a restore lost an entry inside its cut: region {region} lacks {entry:?}");
        }
    }
    judge_new_life(world, &shards);
    inside.len()
}

/// No entry inside the cut may have links beyond it.
fn judge_cut(world: &World, cut: &EpochVector) {
    for origin in world.cluster.origins() {
        let log = world.checks.commits.records(Stream { lane: world.cluster.layout().epoch_lane(), origin });
        let last = log.iter().map(Record::stream_state).rfind(|summary| summary.clock.epoch() <= cut[origin]);
        assert!(last.is_none_or(|it| cut.covers(&it.deps)), "O5: a cut is not causal: {cut:?} has {last:?}");
    }
}

/// Each region takes an append to all shards, and every region reads it.
fn judge_new_life(world: &mut World, shards: &[u32]) {
    let follow = |world: &mut World, region| {
        let session = world.new_session(region);
        let reader = world.read(session, shards, Start::End, Until::Forever);
        world.run_until("a reader to open", |world| {
            world.reading(reader).bookmark.is_some() || world.reading(reader).ending.is_some()
        });
        (session, reader)
    };
    let clients: Vec<_> = world.regions().into_iter().map(|region| follow(world, region)).collect();
    let appends: Vec<_> = clients.iter().map(|(session, _)| world.append(*session, shards)).collect();
    let acknowledged: Vec<_> =
        appends.into_iter().filter(|append| world.await_append(*append).is_ok()).collect();
    assert!(!acknowledged.is_empty(), "a restored cluster takes no appends");
    world.outwait(|world| {
        let mut readings = clients.iter().map(|(_, reader)| world.reading(*reader));
        let stuck = readings
            .find(|it| it.ending.is_none() && acknowledged.iter().any(|id| !it.delivered.contains(id)));
        stuck.map(|it| format!("a restored region gets no new entries: {:?}", it.session))
    });
}

/// Notes which objects are read.
struct Watched<'a> {
    bucket: &'a MemoryBucket,
    read: Mutex<BTreeSet<String>>,
}

impl<'a> Watched<'a> {
    fn new(bucket: &'a MemoryBucket) -> Self {
        Self { bucket, read: Mutex::default() }
    }
}

impl Bucket for Watched<'_> {
    fn get(&self, path: &str, range: Option<Range<u64>>) -> io::Result<Bytes> {
        self.read.lock().expect("nothing panicked").insert(path.into());
        self.bucket.get(path, range)
    }

    fn put(&self, _: &str, _: Bytes) -> io::Result<()> {
        unreachable!("a check only reads")
    }

    fn delete(&self, _: &str) -> io::Result<()> {
        unreachable!("a check only reads")
    }

    fn list(&self, folder: &str, end: &str) -> io::Result<Vec<String>> {
        self.bucket.list(folder, end)
    }

    fn folders(&self) -> io::Result<Vec<String>> {
        self.bucket.folders()
    }
}
