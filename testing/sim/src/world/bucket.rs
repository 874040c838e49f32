//! The bucket that all regions share, each region's faults on the way to it, and restoring from it.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Mutex;
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use sennit_protocol::Input;
use sennit_protocol::restore::{Backup, Restore};
use sennit_storage::{
    Bucket, BucketDone, BucketJob, BucketQueue, FileIdentity, Lost, MemoryBucket, MemoryDisk,
};
use sennit_wire::{NodeId, Origin, Shard};

use super::{DAWN_MS, Event, NodeRole, World};
use crate::check::archives::{self, Archives};
use crate::check::deletions;
use crate::rng::{RngExt, ms};
use crate::shape::BUCKET_URL;

/// The longest that a healthy bucket takes over a job.
const USUAL_DELAY: Duration = ms(40);

/// What is wrong with the bucket, as one region sees it. The default is nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BucketFault {
    /// How much longer each job may take.
    pub delay: Duration,
    /// Of requests that fail. A write that fails may have been carried out.
    pub error_percent: u8,
    /// Of reads and writes that have a bit flipped or lose their end, and of writes that are dropped, with no error.
    pub damage_percent: u8,
}

impl BucketFault {
    pub const DOWN: Self = Self { delay: Duration::ZERO, error_percent: 100, damage_percent: 0 };
}

/// What can become of an object after it was stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ObjectHarm {
    Delete,
    /// It loses its second half, which has its directory.
    Cut,
    /// A bit of its first block changes.
    Flip,
}

impl ObjectHarm {
    pub const ALL: [Self; 3] = [Self::Delete, Self::Cut, Self::Flip];

    pub fn apply(self, bucket: &MemoryBucket, path: &str) {
        let mut bytes = bucket.objects().remove(path).expect("there is such an object").to_vec();
        match self {
            Self::Delete => return,
            Self::Cut => bytes.truncate(bytes.len() / 2),
            Self::Flip => bytes[0] ^= 1,
        }
        bucket.objects().insert(path.into(), bytes.into());
    }
}

/// What a restore said of itself.
pub struct Restored {
    pub restore: Restore,
    pub losses: Vec<Lost>,
    /// The shards that lack entries because of a trim from beyond the cut.
    pub overtaken: BTreeSet<Shard>,
}

impl World {
    pub fn bucket(&self) -> &MemoryBucket {
        &self.bucket
    }

    /// The most deleted objects that one listing has passed over since the last call, as it would in a versioned bucket.
    pub fn take_slowest_listing(&mut self) -> usize {
        std::mem::take(&mut self.deleted_objects.get_mut().expect("nothing panicked").most_passed)
    }

    pub fn set_bucket_fault(&mut self, region: Origin, fault: BucketFault) {
        trace!("region {region} has {fault:?}");
        self.bucket_faults.insert(region, fault);
    }

    /// From now on the bucket says that it keeps old versions.
    pub fn keep_versions(&mut self) {
        self.deleted_objects.get_mut().expect("nothing panicked").is_admitted = true;
    }

    /// From now on, holds each deletion against the bucket's own manifests, whether or not the world is checked.
    pub fn watch_deletions(&mut self) {
        self.deleted_objects.get_mut().expect("nothing panicked").unjudged = Some(Vec::new());
    }

    /// Makes the bucket a folder on a file system of this size.
    pub fn limit_bucket(&mut self, bytes: usize) {
        self.bucket_limit = Some(bytes);
    }

    /// Each deletion of an object makes its job take this much longer.
    pub fn slow_deletions(&mut self, delay: Duration) {
        self.deletion_delay = delay;
    }

    /// Every write fails whose path has this in it.
    pub fn refuse_writes(&mut self, part: Option<&'static str>) {
        self.unwritable = part;
    }

    /// Every read fails whose path has this in it, as when a prefix is throttled or the server cannot read an object.
    pub fn refuse_reads(&mut self, part: Option<&str>) {
        self.unreadable = part.map(String::from);
    }

    /// Every write by these nodes fails, as with credentials that can only get and list.
    pub fn make_bucket_read_only(&mut self, nodes: Vec<NodeId>) {
        self.bucket_readers = nodes;
    }

    /// Every listing by these nodes fails, as with credentials that lack that right.
    pub fn refuse_listings(&mut self, nodes: Vec<NodeId>) {
        self.without_listings = nodes;
    }

    /// These nodes do not see the bucket, as if it were a folder that they had not mounted.
    pub fn hide_bucket_from(&mut self, nodes: Vec<NodeId>) {
        self.without_bucket = nodes;
    }

    /// The node sees an empty bucket that no other does, like the bare mount point of a folder that failed to mount.
    pub fn give_other_bucket(&mut self, node: NodeId) {
        self.give_bucket(node, MemoryBucket::default());
    }

    /// The same, with any contents.
    pub fn give_bucket(&mut self, node: NodeId, bucket: MemoryBucket) {
        trace!("n{node} sees another bucket");
        self.other_buckets.insert(node, bucket);
    }

    /// The region's part of the bucket goes back to what `earlier` has, as when a file server fails over to a replica
    /// that lags. Objects that were deleted since do not come back.
    pub fn roll_back_bucket(&mut self, region: Origin, earlier: &MemoryBucket) {
        let later = self.paths_of(region).into_iter().filter(|path| !earlier.objects().contains_key(path));
        later.for_each(|path| self.harm_object(&path, ObjectHarm::Delete));
        let prefix = format!("{}-", region.0);
        let mut manifests = earlier.objects().clone();
        manifests.retain(|path, _| path.starts_with(&prefix) && path.contains("/manifests/"));
        self.bucket.objects().extend(manifests);
    }

    /// The node sees the shared bucket again. Returns how many files it had put in the other.
    pub fn take_other_bucket(&mut self, node: NodeId) -> usize {
        self.other_buckets.remove(&node).map_or(0, |bucket| bucket.objects().len())
    }

    /// The same, for every node.
    pub fn take_other_buckets(&mut self) -> usize {
        std::mem::take(&mut self.other_buckets).values().map(|bucket| bucket.objects().len()).sum()
    }

    /// The paths of all that the region has in the bucket.
    pub fn paths_of(&self, region: Origin) -> Vec<String> {
        let prefix = format!("{}-", region.0);
        self.bucket.objects().keys().filter(|path| path.starts_with(&prefix)).cloned().collect()
    }

    pub fn empty_bucket(&mut self, region: Origin) {
        self.paths_of(region).iter().for_each(|path| self.harm_object(path, ObjectHarm::Delete));
    }

    pub fn harm_object(&mut self, path: &str, harm: ObjectHarm) {
        trace!("{path} meets {harm:?}");
        let bytes = self.bucket.objects()[path].clone();
        harm.apply(&self.bucket, path);
        self.checks.archives.record_harmed(path, bytes);
    }

    /// An operator finds copies of the objects that were harmed, and puts back those that are not trimmed.
    pub fn put_back_objects(&mut self) {
        trace!("the harmed objects are put back");
        self.bucket.objects().extend(self.checks.archives.take_harmed(|_| true));
    }

    /// The same, for one object. Returns whether it was put back.
    pub(crate) fn put_back_object(&mut self, path: &str) -> bool {
        let Some((path, bytes)) = self.checks.archives.take_harmed(|it| it == path).pop() else {
            return false;
        };
        trace!("{path} is put back");
        self.bucket.objects().insert(path, bytes);
        true
    }

    /// A copy of the bucket, with the harmed objects that were not put back because their lane had trimmed them.
    /// A restore needs those until a manifest has the trim.
    pub fn mended_copy_of_bucket(&self) -> MemoryBucket {
        let copy = self.bucket.clone();
        copy.objects().extend(self.checks.archives.left_out.clone());
        copy
    }

    fn bucket_fault(&self, id: NodeId) -> BucketFault {
        let usual = self.bucket_faults.get(&self.region_of(id)).copied().unwrap_or_default();
        if self.without_bucket.contains(&id) { BucketFault::DOWN } else { usual }
    }

    pub(super) fn begin_bucket_job(&mut self, id: NodeId, job: BucketJob) {
        self.excuse_reads(id, &job);
        let delay = self.random.up_to(USUAL_DELAY) + self.random.up_to(self.bucket_fault(id).delay);
        let number = self.random.u64(..);
        self.node_mut(id).process.as_mut().expect("the job has an owner").bucket_jobs.push(number);
        self.schedule(delay, Event::Bucket(id, number, job));
    }

    /// A job does all its work as it ends. It does so even if its process has died, as a request in flight may.
    pub(super) fn finish_bucket_job(&mut self, id: NodeId, number: u64, job: BucketJob) {
        trace!("n{id} finishes {job:?}");
        self.excuse_reads(id, &job);
        let deleted = |world: &mut Self| world.deleted_objects.get_mut().expect("nothing panicked").objects;
        let before = deleted(self);
        let (done, read) = self.run_bucket_job(id, job);
        match self.deletion_delay * (deleted(self) - before) {
            Duration::ZERO => self.hand_back_bucket_job(id, number, done, read),
            delay => self.schedule(delay, Event::BucketDone(id, number, Box::new(done))),
        }
    }

    /// `read` has the intact objects that it read.
    pub(super) fn hand_back_bucket_job(
        &mut self,
        id: NodeId,
        number: u64,
        done: BucketDone,
        read: Vec<String>,
    ) {
        let now = self.now;
        let Some(process) = &mut self.node_mut(id).process else { return };
        if process.bucket_jobs.extract_if(.., |own| *own == number).next().is_some() {
            process.read_objects.extend(read.into_iter().map(|path| (path, now)));
            self.give(id, Input::Bucket(done));
        }
    }

    /// A failing bucket excuses a region from the timed promises only if something there has to read from it.
    fn excuse_reads(&mut self, id: NodeId, job: &BucketJob) {
        let region = self.region_of(id);
        let is_failing = self.bucket_fault(id) != BucketFault::default()
            || self.other_buckets.contains_key(&id)
            || self.unreadable.is_some()
            || self.checks.archives.has_harmed(region);
        if job.queue() == BucketQueue::Read && is_failing && !self.is_troubled(region) {
            self.declare_troubled(region);
        }
    }

    /// Also returns the intact objects that the job read.
    fn run_bucket_job(&mut self, id: NodeId, job: BucketJob) -> (BucketDone, Vec<String>) {
        let (fault, random) = (self.bucket_fault(id), Mutex::new(self.random.fork()));
        let is_watched = (self.is_checked || self.judges_bucket) && self.node(id).role != NodeRole::Impostor;
        let (bucket, checks) = (self.other_buckets.get(&id), is_watched.then_some(&self.checks.archives));
        let faulty = Faulty {
            bucket: bucket.unwrap_or(&self.bucket),
            fault,
            limit: self.bucket_limit,
            unwritable: if self.bucket_readers.contains(&id) { Some("") } else { self.unwritable },
            unreadable: self.unreadable.as_deref(),
            may_list: !self.without_listings.contains(&id),
            random,
            checks,
            read: Mutex::default(),
            deleted: &self.deleted_objects,
        };
        let done = self.costs.count_walks(|| job.run(&faulty));
        let mut read = faulty.read.into_inner().expect("nothing panicked");
        let unjudged =
            self.deleted_objects.get_mut().expect("nothing panicked").unjudged.as_mut().map(std::mem::take);
        // A search that meets a loss tries whatever an older directory names.
        if let Some(deleted) = unjudged.filter(|_| !self.checks.archives.has_harmed(self.region_of(id))) {
            deletions::judge(&self.bucket, &deleted);
        }
        read.retain(|path| bucket.is_none() && !self.checks.archives.is_harmed(path));
        (done, read)
    }

    /// Loses every disk, every client and the bucket, and restores the cluster from what `region` had uploaded to
    /// `backup`, up to whatever that has lost. The cluster then has a second history, so the usual checks stop.
    pub fn restore_cluster(&mut self, backup: &MemoryBucket, region: Origin) -> io::Result<Restored> {
        self.restore_with(backup, region, true)
    }

    /// Whether `region`'s uploads can be restored with no loss accepted. The world goes on as it was.
    pub fn rehearse_restore(&self, region: Origin) -> io::Result<()> {
        Self::rehearse_restore_from(&self.bucket, region)
    }

    /// The same, from a copy of the bucket.
    pub fn rehearse_restore_from(backup: &MemoryBucket, region: Origin) -> io::Result<()> {
        let mut backups = Backup::find_all(backup)?.into_iter();
        let found = backups.find(|it| it.folder().region == region).ok_or(io::ErrorKind::NotFound)?;
        let restore = found.plan(backup, 0, 0)?;
        restore.backup().streams().try_for_each(|stream| restore.copy(stream, backup, &[], |_| {}).map(drop))
    }

    pub(crate) fn restore_with(
        &mut self,
        backup: &MemoryBucket,
        region: Origin,
        keeps_retention: bool,
    ) -> io::Result<Restored> {
        let mut backups = Backup::find_all(backup)?.into_iter();
        let mut found = backups.find(|it| it.folder().region == region).ok_or(io::ErrorKind::NotFound)?;
        let losses = found.streams().map(|stream| found.find_losses(backup, stream));
        let losses = losses.collect::<io::Result<Vec<_>>>()?.concat();
        found.end_before(backup, &losses)?;
        let restore = found.plan(backup, self.random.u64(..), DAWN_MS + self.now.0 / 1_000_000)?;
        let origins = self.cluster.origins().take(restore.backup().regions().len());
        let living: Vec<_> = origins.filter(|it| !restore.backup().is_retired(*it)).collect();
        let target = MemoryBucket::default();
        let targets: Vec<_> = living.iter().map(|region| (*region, &target as &dyn Bucket)).collect();
        living.iter().try_for_each(|region| restore.claim(*region, &target, 0))?;
        let copy = |stream| Ok((stream, restore.copy(stream, backup, &targets, |_| {})?));
        let streams = restore.backup().streams().map(copy).collect::<io::Result<BTreeMap<_, _>>>()?;

        (self.is_checked, self.is_restored, self.status_check) = (false, true, None);
        for region in self.cluster.origins() {
            self.clients_of(region).into_iter().for_each(|client| self.kill_client(client));
        }
        let machines: Vec<_> =
            self.all_nodes().filter(|node| self.node(*node).role != NodeRole::Spare).collect();
        machines.iter().for_each(|node| self.destroy(*node));
        // The new machines have the old ones' addresses, so what is in flight must first be lost.
        self.run_for(ms(10_000));
        self.bucket = target;
        if self.judges_bucket {
            self.checks.archives = Archives::default();
        }
        for node in
            machines.into_iter().filter(|node| living.contains(&self.region_of(*node))).collect::<Vec<_>>()
        {
            self.restore(node, &MemoryDisk::new());
            self.node_mut(node).role = NodeRole::Member;
        }
        let mut settings = restore.settings(BUCKET_URL);
        if !keeps_retention {
            settings.retain_bytes = None;
            settings.set_retain_age(None);
        }
        for region in living {
            let seeded = self.random.pick(&self.nodes_of(region));
            restore.seed(self.disk(seeded), self.identity(seeded), &streams, &settings)?;
            self.disk(seeded).power_loss(0);
        }
        self.all_nodes().for_each(|node| self.start(node));
        let overtaken = streams.values().flat_map(|it| it.overtaken.keys().copied()).collect();
        Ok(Restored { restore, losses, overtaken })
    }
}

struct Faulty<'a> {
    bucket: &'a MemoryBucket,
    fault: BucketFault,
    limit: Option<usize>,
    unwritable: Option<&'static str>,
    unreadable: Option<&'a str>,
    may_list: bool,
    random: Mutex<Rng>,
    checks: Option<&'a Archives>,
    read: Mutex<Vec<String>>,
    deleted: &'a Mutex<DeleteMarkers>,
}

/// What a versioned bucket keeps of deleted objects.
#[derive(Default)]
pub(super) struct DeleteMarkers {
    paths: BTreeSet<String>,
    /// The most that one listing has had to pass over.
    most_passed: usize,
    /// How many deletions were of streams' objects.
    objects: u32,
    /// Whether the bucket says that it keeps them.
    is_admitted: bool,
    /// Those of the present job, if they are watched.
    unjudged: Option<Vec<String>>,
}

impl Faulty<'_> {
    fn draw(&self, below: usize) -> usize {
        self.random.lock().expect("nothing panicked").usize(..below)
    }

    fn may_fail(&self) -> io::Result<()> {
        if self.draw(100) < self.fault.error_percent.into() {
            Err(io::Error::other("the bucket is failing"))
        } else {
            Ok(())
        }
    }

    fn is_damaging(&self) -> bool {
        self.draw(100) < self.fault.damage_percent.into()
    }

    fn may_damage(&self, bytes: Bytes) -> Bytes {
        if bytes.is_empty() || !self.is_damaging() {
            return bytes;
        }
        let (place, mut bytes) = (self.draw(bytes.len()), bytes.to_vec());
        match self.draw(2) {
            0 => bytes[place] ^= 1 << self.draw(8),
            _ => bytes.truncate(place),
        }
        bytes.into()
    }
}

impl Bucket for Faulty<'_> {
    fn put(&self, path: &str, bytes: Bytes) -> io::Result<()> {
        self.may_fail()?;
        if self.unwritable.is_some_and(|part| path.contains(part)) {
            return Err(io::Error::other("the write is refused"));
        }
        let used = || self.bucket.objects().values().map(Bytes::len).sum::<usize>();
        if self.limit.is_some_and(|limit| used() + bytes.len() > limit) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        archives::judge_put(self.bucket, path);
        if !self.is_damaging() {
            self.bucket.put(path, self.may_damage(bytes))?;
        }
        self.may_fail()
    }

    fn get(&self, path: &str, range: Option<Range<u64>>) -> io::Result<Bytes> {
        self.may_fail()?;
        if self.unreadable.is_some_and(|part| path.contains(part)) {
            return Err(io::Error::other("the read is refused"));
        }
        let bytes = self.bucket.get(path, range)?;
        self.read.lock().expect("nothing panicked").push(path.into());
        Ok(self.may_damage(bytes))
    }

    fn delete(&self, path: &str) -> io::Result<()> {
        self.may_fail()?;
        self.checks.inspect(|checks| checks.judge_deletion(self.bucket, path));
        self.bucket.delete(path)?;
        let mut deleted = self.deleted.lock().expect("nothing panicked");
        deleted.paths.insert(path.into());
        deleted.unjudged.iter_mut().for_each(|paths| paths.push(path.into()));
        deleted.objects += u32::from(archives::parse(path).is_some());
        self.may_fail()
    }

    fn list(&self, folder: &str, end: &str) -> io::Result<Vec<String>> {
        self.list_after(folder, "", end)
    }

    fn list_after(&self, folder: &str, after: &str, end: &str) -> io::Result<Vec<String>> {
        self.may_fail()?;
        if !self.may_list {
            return Err(io::Error::other("the listing is refused"));
        }
        let mut deleted = self.deleted.lock().expect("nothing panicked");
        let passed =
            deleted.paths.range(format!("{folder}/{}", after.min(end))..format!("{folder}/{end}")).count();
        deleted.most_passed = deleted.most_passed.max(passed);
        self.bucket.list_after(folder, after, end)
    }

    fn folders(&self) -> io::Result<Vec<String>> {
        self.may_fail()?;
        self.bucket.folders()
    }

    fn keeps_versions(&self, _: &str) -> io::Result<bool> {
        self.may_fail()?;
        Ok(self.deleted.lock().expect("nothing panicked").is_admitted)
    }

    fn identify(&self, _: &str) -> io::Result<Option<FileIdentity>> {
        Ok(self.limit.map(|_| FileIdentity { location: String::new(), inode: 0, changed_ns: 0 }))
    }
}
