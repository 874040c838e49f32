//! What is really in the bucket, going by its bytes. See journal/111.
//!
//! ```text
//! O1        at the moment that any node takes records to be in the bucket, it has exactly their entries
//! O2        is H2, but for the records whose objects the node has itself read
//! O3        no object is deleted before its lane has trimmed all of it, or a manifest names others that have the rest
//! O18       a replacement has tombstones only for what its lane has trimmed
//! O6        a loss that some disk or region can repair is repaired, though nobody reads it
//! O8        no manifest is written beside one that has more, and a cluster on old disks changes nothing
//! O9        is O1: an object that is committed to an old copy is not in the bucket
//! settled   the bucket has every closed and admitted epoch, and no object that is wholly trimmed
//! restored  every region reads, in order, the entries inside the cut but for those that had expired or were trimmed
//!           inside it, and the cut is closed under links
//! ```
//!
//! A world whose commits are not followed, as in the family `lifetimes`, is held to O3 and O18, and to O1 only in that the
//! bucket has the records.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::Mutex;
use std::time::Duration;

use bytes::Bytes;
use sennit::{Start, Until};
use sennit_protocol::restore::Backup;
use sennit_storage::{ArchiveReader, Bucket, Lost, MemoryBucket, RegionFolder, Store};
use sennit_wire::{
    BucketMismatch, ChunkEntry, Epoch, EpochVector, Index, NodeId, Origin, Record, Shard, Stamp, Stream, Time,
};

use super::cutoffs;
use super::holdings::streams;
use super::kept::{Entry, Trim};
use crate::{Death, Restored, World};

/// A node evicts on the strength of a read for this long.
pub const JUST_READ: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Archives {
    /// For each region's copy of each stream, the furthest that any node has known it to be archived and trimmed.
    archived: BTreeMap<(Origin, Stream), Index>,
    trimmed: BTreeMap<(Origin, Stream), Index>,
    versions: BTreeMap<(Origin, Stream), u64>,
    /// The objects that some archive has taken, each with its records.
    objects: BTreeMap<String, ((Origin, Stream), RangeInclusive<Index>)>,
    /// Those that no search leads to any more, each with the first version of its archive for which that was so.
    hidden: BTreeMap<String, u64>,
    /// Those of them that have been deleted.
    deleted: Mutex<BTreeSet<String>>,
    /// What each object held before it was lost or damaged.
    harmed: BTreeMap<String, Bytes>,
    /// The same, for those that were not put back because their lane had trimmed them.
    pub left_out: BTreeMap<String, Bytes>,
}

impl Archives {
    pub fn record_harmed(&mut self, path: &str, bytes: Bytes) {
        self.harmed.entry(path.into()).or_insert(bytes);
    }

    pub fn is_harmed(&self, path: &str) -> bool {
        self.harmed.contains_key(path)
    }

    pub fn has_harmed(&self, region: Origin) -> bool {
        self.harmed.keys().any(|path| path.starts_with(&format!("{}-", region.0)))
    }

    /// What the selected harmed objects held, but for those that are trimmed. Other files are left out.
    pub fn take_harmed(&mut self, select: impl Fn(&str) -> bool) -> Vec<(String, Bytes)> {
        let is_needed = |(path, _): &(String, Bytes)| {
            parse(path).is_some_and(|(key, last)| self.trimmed.get(&key).is_none_or(|it| last > *it))
        };
        let taken = self.harmed.extract_if(.., |path, _| select(path));
        let (needed, trimmed): (Vec<_>, Vec<_>) =
            taken.filter(|(path, _)| parse(path).is_some()).partition(is_needed);
        self.left_out.extend(trimmed);
        needed
    }

    /// The region's committed objects that have untrimmed records, each with those.
    pub fn objects_of(
        &self,
        region: Origin,
    ) -> impl Iterator<Item = (&String, Stream, RangeInclusive<Index>)> {
        let objects =
            self.objects.iter().filter(move |(path, (key, _))| key.0 == region && !self.is_deleted(path));
        let untrimmed = objects
            .map(|(path, (key, it))| (path, key.1, *it.start().max(&(self.trimmed[key] + 1))..=*it.end()));
        untrimmed.filter(|(.., records)| !records.is_empty())
    }

    fn is_deleted(&self, path: &str) -> bool {
        self.deleted.lock().expect("nothing panicked").contains(path)
    }

    /// The records of the objects that the node's process has read.
    pub fn seen_by(world: &World, node: NodeId, stream: Stream) -> Vec<RangeInclusive<Index>> {
        let paths = world.node(node).process.iter().flat_map(|process| process.read_objects.keys());
        let objects = paths.filter_map(|path| world.checks.archives.objects.get(path));
        objects.filter(|((_, of), _)| *of == stream).map(|(_, records)| records.clone()).collect()
    }

    /// Whether the node has read the record's object so lately that it may evict the record without reading it again.
    pub fn has_just_read(world: &World, node: NodeId, stream: Stream, index: Index) -> bool {
        let reads = world.node(node).process.iter().flat_map(|process| &process.read_objects);
        let lately = reads.filter(|(_, at)| world.now() - **at <= JUST_READ);
        let mut objects = lately.filter_map(|(path, _)| world.checks.archives.objects.get(path));
        objects.any(|((_, of), records)| *of == stream && records.contains(&index))
    }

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
        let (server, region) = (world.server(node).expect("it has just run"), world.region_of(node));
        let (store, origins) = (server.store(), world.cluster.origins());
        for stream in origins.flat_map(|origin| server.lanes().map(move |lane| Stream { lane, origin })) {
            let trimmed = archives.trimmed.entry((region, stream)).or_default();
            *trimmed = store.trim(stream).index().max(*trimmed);
            let key = (region, stream);
            let (first, version) = (*trimmed + 1, archives.versions.entry(key).or_default());
            let Some(archive) = store.archive(stream).filter(|it| it.version() > *version) else { continue };
            let first_unseen = std::mem::replace(version, archive.version()) + 1;
            let (has_leapt, mut holders) = (first_unseen < archive.version(), BTreeSet::new());
            let (archived, latest) =
                (archives.archived(region, stream), archive.latest().expect("it has one"));
            // A replacement must have its records, and hide no others.
            if latest.first <= archived {
                holders.extend(archives.judge_records(world, store, stream, first..=archived));
            }
            // One that was committed unseen could be for any record.
            for index in (first..=archived).filter(|_| has_leapt) {
                holders.extend(archives.judge_records(world, store, stream, index..=index));
            }
            let new = first.max(latest.first.min(archived + 1))..=archive.index();
            holders.extend(archives.judge_records(world, store, stream, new));
            if latest.first <= archived || has_leapt {
                archives.hidden.retain(|path, _| !holders.contains(path));
                for (path, _) in
                    archives.objects.iter().filter(|(path, it)| it.0 == key && !holders.contains(*path))
                {
                    archives.hidden.entry(path.clone()).or_insert(first_unseen);
                }
            }
            archives.archived.insert(key, archive.index());
        }
        world.checks.archives = archives;
    }

    /// Returns the objects that they are in.
    fn judge_records(
        &mut self,
        world: &World,
        store: &Store,
        stream: Stream,
        indexes: RangeInclusive<Index>,
    ) -> Vec<String> {
        let (folder, archive) =
            (store.region_folder(), store.archive(stream).expect("it has taken an object"));
        let (mut next, mut holders) = (*indexes.start(), Vec::new());
        let key = (folder.region, stream);
        let reader = ArchiveReader::new(folder, stream, archive.clone());
        let bucket = Watched { bucket: world.bucket(), harmed: &self.harmed, last_read: Mutex::default() };
        let archived = self.archived(folder.region, stream);
        while next <= *indexes.end() {
            let records = reader.records_from(&bucket, next).unwrap_or_default();
            assert!(
                !records.is_empty(),
                "O1: the bucket lacks what a lane has committed to it: {next} of {key:?}"
            );
            let path = bucket.last_read.lock().expect("nothing panicked").clone();
            let (_, last) = parse(&path).expect("only objects are read");
            let is_replacement = next <= archived && !self.objects.contains_key(&path);
            holders.push(path.clone());
            let (_, known) = self.objects.entry(path).or_insert((key, next..=last));
            *known = next.min(*known.start())..=last;
            for record in records {
                if world.is_checked {
                    judge_against_commits(world, key, &record, next, archived);
                }
                for (_, tombstone) in record.tombstones().filter(|_| is_replacement) {
                    let gone =
                        store.cutoffs(stream).of(tombstone.shard).max(store.trim(stream).through.clock);
                    assert!(
                        tombstone.newest <= gone,
                        "O18: a replacement in {key:?} has dropped {tombstone:?}"
                    );
                }
                next = record.index() + 1;
            }
        }
        holders
    }

    pub fn judge_deletion(&self, bucket: &MemoryBucket, path: &str) {
        let Some((key, _)) = self.objects.get(path).filter(|(key, it)| *it.end() > self.trimmed[key]) else {
            return;
        };
        let Some(hidden_by) = self.hidden.get(path) else {
            panic!("O3: an object was deleted that retention must keep: {path}");
        };
        let lane = path.rsplitn(3, '/').last().expect("an object is in its lane's folder");
        let newest = bucket.list(&format!("{lane}/manifests"), "~").expect("it does not fail").pop();
        let version_in =
            |name: String| name.split('.').nth(2)?.split('_').nth(key.1.origin.0.into())?.parse().ok();
        assert!(
            newest.and_then(version_in).is_some_and(|version: u64| version >= *hidden_by),
            "O3: an object was deleted before a manifest had its rewrite: {path}"
        );
        self.deleted.lock().expect("nothing panicked").insert(path.into());
    }
}

/// O1: from `next` on, the record is the one that was committed. Unless it was `archived` already, it is admitted.
fn judge_against_commits(
    world: &World,
    key: (Origin, Stream),
    record: &Record,
    next: Index,
    archived: Index,
) {
    let (region, stream) = key;
    let (truth, admitted) =
        (world.checks.commits.records(stream), world.checks.admissions.admitted_by(region)[stream.origin]);
    let (first, last) = (record.first_index().max(next) as usize, record.index() as usize);
    assert!(
        record.stream_state() == truth[last - 1].stream_state()
            && has_entries_of(&record.entries_from(next), &truth[first - 1..last]),
        "O1: the bucket has a false record: {record:?} of {key:?}"
    );
    let closed_before =
        (record.first_index() as usize).checked_sub(2).map_or(Epoch(0), |it| truth[it].stream_state().closed);
    assert!(
        stream.origin == region || closed_before < admitted || record.first_index() <= archived,
        "O1: the bucket has a record that is not admitted: {record:?} of {key:?}"
    );
}

/// O8, whatever has become of the writer's disks: a manifest never has less than one of another generation beside it.
pub fn judge_put(bucket: &MemoryBucket, path: &str) {
    let Some((folder, name)) = path.rsplit_once('/').filter(|(folder, _)| folder.ends_with("/manifests"))
    else {
        return;
    };
    let own = as_of(name);
    for other in bucket.list(folder, "~").expect("it does not fail").iter().map(|name| as_of(name)) {
        assert!(
            other.0 == own.0 || (other.0 < own.0 && other.1 < own.1),
            "O8: {path} was written beside a manifest that its log lacks: {other:?}"
        );
    }
}

/// O8: no failover or power cut makes a region call its own bucket foreign, even for a moment.
pub fn judge_verdicts(world: &World) {
    let nodes = world.regions().into_iter().flat_map(|region| world.nodes_of(region));
    for report in nodes.filter_map(|node| Some(world.server(node)?.report())) {
        let is_foreign = matches!(report.bucket.mismatch, Some((_, BucketMismatch::Foreign)));
        assert!(!is_foreign || !world.is_checked, "O8: n{} calls its own bucket foreign", report.node);
    }
}

/// The generation and the index in a manifest's name.
fn as_of(name: &str) -> (u64, Index) {
    let mut numbers =
        name.split('-').map(|it| it.parse().expect("a manifest's name begins with two numbers"));
    (numbers.next().expect("it has a generation"), numbers.next().expect("it has an index"))
}

/// O8: starts a running cluster on disks from a moment ago. No region whose backup is newer may change that.
pub fn judge_old_disks(world: &mut World) {
    let nodes = Vec::from_iter(world.regions().into_iter().flat_map(|region| world.nodes_of(region)));
    let nodes = Vec::from_iter(nodes.into_iter().filter(|node| world.server(*node).is_some()));
    let disks = Vec::from_iter(nodes.iter().map(|node| (*node, world.disk(*node).clone())));
    let lane = world.cluster.layout().epoch_lane();
    let last_of = |region| {
        let servers = world.nodes_of(region).into_iter().filter_map(|node| world.server(node));
        (region, servers.map(|server| server.store().last(lane).index).max().unwrap_or(0))
    };
    let lasts = Vec::from_iter(world.regions().into_iter().map(last_of));
    judge_new_life(world);
    world.run_for(2 * world.shape.tuning.upload_after + Duration::from_secs(1));
    world
        .regions()
        .into_iter()
        .for_each(|it| world.clients_of(it).into_iter().for_each(|it| world.kill_client(it)));
    nodes.iter().for_each(|node| world.kill(*node, Death::PowerLoss));
    // The jobs of dead processes still end.
    world.run_for(Duration::from_millis(100));
    let before = world.bucket().objects().clone();
    world.roll_back(&disks);
    world.run_for(Duration::from_secs(4));
    let after = world.bucket().objects().clone();
    for (region, last) in lasts {
        let is_own = |path: &&String| path.starts_with(&format!("{}-", region.0));
        let manifests =
            before.keys().filter(is_own).filter_map(|it| it.split_once(&format!("/{}/manifests/", lane.0)));
        if manifests.into_iter().any(|(_, name)| as_of(name).1 > last) {
            let mut paths = before.keys().chain(after.keys()).filter(is_own);
            let changed = paths.find(|path| before.get(*path) != after.get(*path));
            assert!(changed.is_none(), "O8: a region on old disks changed its backup: {changed:?}");
        }
    }
}

/// The region, the stream and the last record of the object that has this path. None for any other file.
pub(crate) fn parse(path: &str) -> Option<((Origin, Stream), Index)> {
    let [folder, lane, origin, name] = path.split('/').collect::<Vec<_>>()[..] else { return None };
    let stream = Stream { lane: sennit_wire::Lane(lane.parse().ok()?), origin: Origin(origin.parse().ok()?) };
    Some(((RegionFolder::parse(folder)?.region, stream), name.split('-').next()?.parse().ok()?))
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
        BTreeSet::from_iter(entries.map(|(shard, it)| (shard, it.stamp, it.time_ms, it.data.to_vec())))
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
        if !world.paths_of(region).iter().any(|path| path.ends_with("/identity")) {
            return Some(format!("a bucket bears no identity: region {region}'s"));
        }
        let is_stale = |(path, (key, records)): &(&String, &((Origin, Stream), RangeInclusive<Index>))| {
            key.0 == region && *records.end() <= trimmed[key] && world.bucket().objects().contains_key(*path)
        };
        objects.iter().find(is_stale).map(|(path, _)| format!("a trimmed object is not deleted: {path}"))
    })
}

/// O6: the first records that a lane of the region has committed to the bucket, and that are not there intact,
/// but for those whose loss an operator has accepted.
pub fn unrepaired(world: &World, region: Origin) -> Option<String> {
    streams(world).find_map(|stream| {
        let store = world.server(world.replicas(region, stream.lane)[0])?.store();
        let reader = ArchiveReader::new(store.region_folder(), stream, store.archive(stream)?.clone());
        let mut next = store.trim(stream).index() + 1;
        while next <= store.archived(stream) {
            let verified = reader.verify(world.bucket(), next..=Index::MAX).expect("it does not fail");
            let is_accepted = |lost: &&Lost| {
                store
                    .accepted_losses(stream)
                    .any(|it| it.contains(lost.records.start()) && it.contains(lost.records.end()))
            };
            if let Some(lost) = verified.lost.iter().find(|lost| !is_accepted(lost)) {
                return Some(format!("O6: a loss is not repaired: region {region} lacks {lost}"));
            }
            next = verified.next;
        }
        None
    })
}

/// A copy of the bucket.
pub struct Snapshot {
    pub bucket: MemoryBucket,
    pub taken_at: Time,
    /// The cluster was settled and showed no lag, so nothing may be lost.
    pub was_settled: bool,
    /// Some of its objects had been lost or damaged.
    pub was_harmed: bool,
}

/// Restores the cluster from the snapshot, and judges what it then holds. Returns how many entries were restored.
///
/// A cluster that goes on trimming could hide what its restore had lost. So it is restored without its retention and
/// read, and then with it.
pub fn judge_restore(world: &mut World, snapshot: &Snapshot, source: Origin) -> usize {
    let &Snapshot { bucket: ref backup, was_settled, .. } = snapshot;
    let has_backup =
        Backup::find_all(backup).is_ok_and(|all| all.iter().any(|it| it.folder().region == source));
    let restored = match world.restore_with(backup, source, false) {
        Ok(restored) => restored,
        Err(_) if !was_settled && !has_backup => return 0,
        Err(error) => panic!("a backup cannot be restored: of region {source}: {error}"),
    };
    assert!(snapshot.was_harmed || restored.losses.is_empty(), "a backup has lost {:?}", restored.losses);
    let count = judge_contents(world, snapshot, source, &restored);
    let settings = restored.restore.settings("");
    if settings.retain_age().is_some() || settings.retain_bytes.is_some() {
        judge_new_life(world);
        world.restore_cluster(backup, source).expect("it has been restored once");
        await_health(world);
    }
    judge_new_life(world);
    count
}

fn await_health(world: &mut World) {
    world.outwait(|world| {
        world.status().problems.first().map(|it| format!("a restored cluster is not healthy: {it}"))
    });
}

fn judge_contents(world: &mut World, snapshot: &Snapshot, source: Origin, restored: &Restored) -> usize {
    let was_settled = snapshot.was_settled;
    let (cut, entries) = (restored.restore.cut(), Vec::from_iter(world.checks.kept.entries()));
    // Where all had expired, no entry may be given, and so none can lack its causes.
    let has_expired = restored.restore.rewound().has_expired;
    if !has_expired {
        judge_cut(world, &cut);
    }
    let is_inside = |entry: &&Entry| entry.stamp.epoch() <= cut[entry.stamp.origin()];
    let admitted = world.checks.admissions.admitted_by(source);
    let is_owed =
        |it: &&Entry| it.stamp.origin() == source || it.stamp.epoch() <= admitted[it.stamp.origin()];
    if let Some(entry) = entries.iter().filter(|_| was_settled).filter(is_owed).find(|it| !is_inside(it)) {
        panic!("a backup with no lag lacks an entry: region {source}'s ends at {cut:?}, before {entry:?}");
    }
    await_health(world);

    // O5: a trim may be applied only if the cut has all that the region had when it was asked for.
    let is_applicable = |trim: &&Trim| {
        trim.region == source
            && entries.iter().all(|it| is_inside(&it) || it.stamp > trim.end[it.stamp.origin()])
    };
    let (kept, overtaken) = (&world.checks.kept, &restored.overtaken);
    let applicable: Vec<_> = kept.trims.iter().filter(is_applicable).collect();
    let may_be_gone = |entry: &Entry| {
        kept.may_expire(snapshot.taken_at, source, entry)
            || applicable.iter().any(|trim| trim.covers(entry))
            || (overtaken.contains(&entry.shard) && kept.may_go(snapshot.taken_at, source, entry))
    };
    let numbered = || entries.iter().filter(is_inside).filter(|it| it.shard.is_numbered());
    let owed: Vec<_> = numbered().filter(|it| !may_be_gone(it)).collect();
    let may_be_read = |it: &&Entry| !has_expired && (!was_settled || !cutoffs::is_trimmed(world, source, it));
    let allowed: BTreeSet<_> = numbered().filter(may_be_read).map(|it| it.id).collect();
    let inside: BTreeMap<_, _> = entries.iter().filter(is_inside).map(|it| (it.id, *it)).collect();
    let shards: Vec<_> = (0..world.cluster.shards).collect();
    for region in world.regions() {
        let session = world.new_session(region);
        let reader = world.read(session, &shards, Start::Remains, Until::End);
        world.run_until("the end of a read", |world| world.reading(reader).ending.is_some());
        let reading = world.reading(reader);
        assert!(reading.ending == Some(Ok(())), "a restored region cannot be read: {:?}", reading.ending);
        let place = |id| {
            let entry = inside
                .get(id)
                .unwrap_or_else(|| panic!("O5: a restore kept an entry beyond its cut: {id:?}"));
            // What the region had yet to admit at the cut is admitted as one.
            let (admitting, stamp) = world.checks.kept.order(region, entry.stamp);
            (admitting.min(Epoch(cut[region].0 + 2)), stamp)
        };
        let places: Vec<_> = reading.delivered.iter().map(place).collect();
        assert!(places.is_sorted_by(|a, b| a < b), "a restore changed the order of region {region}");
        let delivered = BTreeSet::from_iter(&reading.delivered);
        if let Some(id) = delivered.iter().find(|id| !allowed.contains(id)) {
            panic!("O5: a restore brought back a trimmed entry: region {region} has {id:?}");
        }
        // The source may have trimmed the admission that placed an entry here, if that had expired here.
        let has_expired = |it: &Entry| world.checks.kept.may_expire(snapshot.taken_at, region, it);
        if let Some(entry) = owed.iter().find(|it| !delivered.contains(&it.id) && !has_expired(it)) {
            panic!("O5: a restore lost an entry inside its cut: region {region} lacks {entry:?}");
        }
    }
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
fn judge_new_life(world: &mut World) {
    let shards = &Vec::from_iter(0..world.cluster.shards);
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

/// The bucket as it would be had nothing been harmed.
struct Watched<'a> {
    bucket: &'a MemoryBucket,
    harmed: &'a BTreeMap<String, Bytes>,
    last_read: Mutex<String>,
}

impl Bucket for Watched<'_> {
    fn get(&self, path: &str, range: Option<Range<u64>>) -> io::Result<Bytes> {
        *self.last_read.lock().expect("nothing panicked") = path.into();
        match (self.harmed.get(path), range) {
            (Some(bytes), Some(range)) => Ok(bytes.slice(range.start as usize..range.end as usize)),
            (_, range) => self.bucket.get(path, range),
        }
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
