//! A stream's *archive*: its older records, as immutable objects in a [`Bucket`].
//!
//! ```text
//! REGION-UUID/identity                            says that this is the region's bucket
//! REGION-UUID/original                            in a folder: tells that file from a copy of it
//! REGION-UUID/restores/ID                         the restore that filled this bucket
//! REGION-UUID/LANE/ORIGIN/LAST-FIRST.ID           an object:  block…  directory  trailer
//! REGION-UUID/LANE/manifests/GENERATION-INDEX     what a restore starts from
//! REGION-UUID/LANE/reserve                        in a folder: holds room for the next manifest
//! REGION-UUID/LANE/knock                          asks any head that is running to write a manifest
//! REGION-UUID/LANE/cutoffs/EPOCH-GENERATION-INDEX the lane's explicit trims as of that epoch, and its undo log since the last
//! ```
//!
//! A stream gains thousands of objects a day, so nobody keeps a list of them. They form a Fenwick tree: object `n`
//! has the objects `n - 1`, `n - 2`, `n - 4` and so on as its children, for each power of two below the lowest bit
//! of `n`. An [`Archive`] is only the roots. An object's directory names the roots as they were before it, which
//! include its children, and a search reads one directory for each level. Children are older than their parent, so a
//! trim can delete from the front. See journal/111.
//!
//! A *replacement* holds records again whose object is lost. It becomes a root, and so do the objects that a search
//! passes on its way to those records. Searches then end at the replacement, and no other object is rewritten. If it
//! begins inside a lost object, its directory names that one too. If it is itself lost, a listing finds what it replaced.
//! So a replacement never hides a record. See journal/170 and 172. A [rewrite] is a replacement without the dead entries.

mod blocks;
mod bucket;
mod cache;
pub(crate) mod job;
mod legacy;
mod marker;
mod pages;
mod partial;
mod reader;
mod rewrite;
mod standing;
mod sweep;
mod writer;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use sennit_wire::{
    Generation, Index, Lane, OpenReservation, Origin, Position, Record, RegionUuid, Schema, Selection, Shard,
    ShardStamps, Stamp, Stream, StreamState, TimestampBound, TimestampLeads, TopicId, Wire,
};

use self::blocks::SortedBlock;
pub(crate) use self::blocks::{BlockFormat, MAX_BLOCK_BYTES, SORTED_SINCE};
pub use self::bucket::{Bucket, FileIdentity, MemoryBucket, NAMES_PER_PAGE};
pub(crate) use self::cache::ObjectCache;
pub use self::job::{BucketDone, BucketJob, BucketQueue};
pub use self::marker::{Marker, claim};
pub(crate) use self::reader::Unreadable;
pub use self::reader::{ArchiveReader, Lost, Unlisted, Verified};
pub use self::rewrite::{Erasing, Examination, Examined, Rewritten};
pub use self::standing::{Expectation, Standing, Swept};
pub use self::sweep::Sweep;
pub use self::writer::{
    MAX_OBJECT_BYTES, Publication, read_cutoffs, read_cutoffs_after, read_manifest, upload,
};
use crate::counted::ListedSize;
use crate::format::pack::{PackOutput, Section};
use crate::{RangeSet, Trim};

/// Which objects hold a stream. It is part of its lane's replicated state.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub struct Archive {
    /// Oldest first. Without replacements, there is one for each bit that is set in the count of objects.
    roots: Vec<Object>,
    /// With this, a reader of a quiet shard can tell without the bucket that it has nothing there.
    newest: NewestEntries,
    /// For each generation in which an object ended, the last record at which one did.
    ends: BTreeMap<Generation, Index>,
    /// How many objects it has taken.
    version: u64,
    /// The id of the last of those.
    id: u64,
    /// O14: the records that an operator has accepted to be lost.
    #[wire(since = 5)]
    accepted: RangeSet,
    /// How often those have changed.
    #[wire(since = 5)]
    acceptances: u64,
    /// After a restore, no object names those that were lost. This has how they ended, so that a seek can pass them.
    #[wire(since = 5)]
    skipped_ends: Vec<StreamState>,
    /// No record before this one has an entry of the topic. So a reader of a young topic needs none of the older objects.
    #[wire(since = 8)]
    beginnings: BTreeMap<TopicId, Index>,
    /// For every topic that began in an object of format 8 or later, even if its lead is zero.
    #[wire(since = 8)]
    leads: TimestampLeads,
}

/// Each shard's newest entry, in an archive or in some first objects of one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
struct NewestEntries(ShardStamps);

/// An object that has been uploaded, and what it adds to its archive.
#[derive(Clone, Debug, PartialEq, Eq, Wire)]
pub struct Upload {
    pub object: Object,
    newest: NewestEntries,
    /// The id of the archive that it was made for.
    archive: u64,
    /// For a replacement: the objects that lead to all the records before it.
    earlier: Option<Vec<Object>>,
}

/// What it takes to find an object and to verify it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
pub struct Object {
    /// How many objects its subtree has.
    subtree_size: u64,
    /// Random, so that no upload can overwrite another.
    id: u64,
    /// Its first record. A bundle that holds that record may begin earlier.
    pub first: Index,
    pub end: StreamState,
    /// The size of its records and of all before them in the archive.
    total: ListedSize<u64>,
    directory: Section,
}

#[derive(Clone, Debug, Wire)]
struct ObjectDirectory {
    /// The objects that lead to all the records before this one's. Oldest first.
    earlier: Vec<Object>,
    /// Each holds some consecutive records, and ends with this one.
    blocks: Vec<(StreamState, Section)>,
    /// Of this object and, unless it is a replacement, all before it.
    newest: NewestEntries,
    /// Those of the last record.
    open_reservations: Vec<OpenReservation>,
    is_replacement: bool,
    /// One for each block, or none if all are plain.
    #[wire(since = 8)]
    layouts: Vec<Option<SortedBlock>>,
}

impl ObjectDirectory {
    /// It has a version label only if it needs one, so that an older release can read it otherwise.
    fn put(&self, output: &mut PackOutput) -> Section {
        output.put(&if self.layouts.is_empty() {
            self.to_bytes()
        } else {
            self.to_versioned_bytes(SORTED_SINCE)
        })
    }

    /// The object's, if it is intact within `bytes`, which were read at `offset`.
    fn open(object: &Object, offset: u64, bytes: &[u8]) -> Option<Self> {
        Self::from_versioned_bytes(object.directory.open(offset, bytes)?.into_owned().into()).ok()
    }

    fn layout(&self, block: usize) -> Option<&SortedBlock> {
        self.layouts.get(block)?.as_ref()
    }
}

/// One life of one region. Each has a folder of its own, so any number can share a bucket.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct RegionFolder {
    pub region: Origin,
    pub region_uuid: RegionUuid,
}

impl Archive {
    /// The last record that it holds.
    pub fn end(&self) -> StreamState {
        self.roots.last().map(|newest| newest.end).unwrap_or_default()
    }

    /// The index of that record, or zero.
    pub fn index(&self) -> Index {
        self.roots.last().map_or(0, |newest| newest.end.position.index)
    }

    /// Random, and new with each object, so it stands for the whole archive.
    pub fn id(&self) -> u64 {
        self.id
    }

    /// It rises with each object.
    pub fn version(&self) -> u64 {
        self.version
    }

    /// It rises with any change.
    pub fn revision(&self) -> u64 {
        self.version + self.acceptances
    }

    /// The records whose loss is accepted. Some may have been trimmed since.
    pub fn accepted(&self) -> &RangeSet {
        &self.accepted
    }

    pub fn set_accepted(&mut self, records: RangeSet) {
        (self.accepted, self.acceptances) = (records, self.acceptances + 1);
    }

    /// For a restore: goes on without some records, which came to no more than `end`. They may have had entries up to
    /// `newest`, and readers must not pass over them for want of their shards.
    pub fn skip(
        &mut self,
        records: RangeInclusive<Index>,
        mut end: StreamState,
        newest: impl Iterator<Item = (Shard, Stamp)>,
    ) {
        end.position.index = *records.end();
        self.skipped_ends.push(end);
        self.accepted.insert(records);
        newest.for_each(|(shard, stamp)| self.newest.raise(shard, stamp));
    }

    /// Extends a trim to the archive's end, which takes reading no object.
    pub fn trim_all(&self, mut trim: Trim) -> Trim {
        (trim.through, trim.open_reservations) = (self.end(), None);
        self.newest_entries().for_each(|(shard, stamp)| trim.account_for(shard, stamp));
        trim
    }

    /// Each shard's newest entry.
    pub fn newest_entries(&self) -> impl Iterator<Item = (Shard, Stamp)> {
        self.newest.0.iter()
    }

    /// The object that it took last.
    pub fn latest(&self) -> Option<&Object> {
        self.roots.iter().find(|root| root.id == self.id)
    }

    /// The size of all the records that it has ever been given.
    fn total(&self) -> ListedSize<u64> {
        self.roots.last().map(Object::total).unwrap_or_default()
    }

    /// Whether the object was [uploaded](upload) on top of this very archive.
    pub fn is_followed_by(&self, upload: &Upload) -> bool {
        upload.archive == self.id
    }

    /// Adds an object that [follows](Self::is_followed_by) it.
    pub fn push(&mut self, Upload { object, newest, earlier, .. }: Upload) {
        newest.0.into_iter().for_each(|(shard, stamp)| self.newest.raise(shard, stamp));
        let later = self.roots.split_off(self.roots.partition_point(|root| root.last() <= object.last()));
        if let Some(earlier) = earlier {
            self.roots = earlier;
        }
        self.roots.truncate(self.roots.len() - children_among(&self.roots).len());
        self.roots.push(object);
        self.roots.extend(later);
        let end = self.ends.entry(object.end.position.generation).or_default();
        *end = object.last().max(*end);
        (self.version, self.id) = (self.version + 1, object.id);
    }

    /// Forgets what it needs only for the records up to this one.
    pub fn forget_through(&mut self, trimmed: Index) {
        self.ends.retain(|_, last| *last > trimmed);
        self.accepted.remove(0..=trimmed);
        self.skipped_ends.retain(|end| end.position.index > trimmed);
        self.beginnings.retain(|_, first| *first > trimmed);
    }

    /// Whether an object is of this archive's log, as every one is that it has ever taken.
    ///
    /// A listing also has objects that no lane committed, which may be of a history that was overruled. But only one
    /// head writes a generation's records (R2). So a record is of the same log as any later one of its generation.
    fn is_in_its_log(&self, record: Position) -> bool {
        self.ends.get(&record.generation).is_some_and(|last| record.index <= *last)
    }

    /// The topics that this is the first object to have entries of.
    pub fn new_topics(&self, upload: &Upload) -> Vec<TopicId> {
        let shards = upload.newest.0.iter().map(|(shard, _)| shard);
        let mut topics = BTreeSet::from_iter(
            shards.filter(|it| self.newest.0.get(*it).is_none()).filter_map(Shard::topic),
        );
        if !topics.is_empty() {
            self.newest_entries()
                .filter_map(|(shard, _)| shard.topic())
                .for_each(|it| _ = topics.remove(&it));
        }
        topics.into_iter().collect()
    }

    pub fn record_beginnings(&mut self, topics: Vec<TopicId>, first: Index) {
        self.beginnings.extend(topics.iter().map(|topic| (*topic, first)));
        self.leads.extend(topics.into_iter().map(|topic| (topic, 0)));
    }

    /// Those of an object's leads that are news.
    pub fn higher_leads(&self, mut leads: TimestampLeads) -> TimestampLeads {
        leads.retain(|topic, lead| self.leads.get(topic).is_some_and(|known| known < lead));
        leads
    }

    pub fn raise_leads(&mut self, leads: TimestampLeads) {
        self.leads.extend(self.higher_leads(leads));
    }

    /// For a shard whose newest entry has this stamp, in a stream that is now at `tip`.
    pub fn timestamp_bound(&self, shard: Shard, newest: Stamp, tip: &StreamState) -> TimestampBound {
        let known = shard.topic().and_then(|topic| self.leads.get(&topic).copied());
        let Some(lead_ms) = known.or(self.newest.0.get(shard).is_none().then_some(0)) else {
            return TimestampBound::default();
        };
        let (end, peak_ms) = (self.end(), StreamState { wall_ms: 0, ..*tip }.latest_ms());
        let through_ms = match () {
            () if newest <= Stamp::end_of(end.closed) => u64::MAX,
            // Times may have gone back since the last object.
            () if peak_ms >= end.wall_ms => 0,
            () => end.wall_ms,
        };
        TimestampBound { lead_ms, through_ms }
    }

    /// No earlier record has an entry of a selected shard that is stamped above `after`.
    pub fn first_for(&self, selection: &Selection, after: Stamp) -> Index {
        if !self.newest.is_any_above(selection, after) {
            return self.index() + 1;
        }
        let wanted =
            selection.listed().iter().filter(|it| self.newest.0.get(**it).is_some_and(|it| it > after));
        let first_of = |shard: &Shard| shard.topic().and_then(|it| self.beginnings.get(&it).copied());
        wanted.map(|shard| first_of(shard).unwrap_or(0)).min().unwrap_or(0)
    }

    pub(crate) fn roots(&self) -> &[Object] {
        &self.roots
    }
}

/// Those of these roots that the next object takes as its children, as a carry takes the low bits of a binary counter.
fn children_among(roots: &[Object]) -> &[Object] {
    let (mut kept, mut size) = (roots.len(), 1);
    while kept > 0 && roots[kept - 1].subtree_size <= size {
        kept -= 1;
        size += roots[kept].subtree_size;
    }
    &roots[kept..]
}

impl Upload {
    /// For a rewrite, which stays right however many objects follow, as long as no replacement does.
    pub fn on_top_of(self, archive: &Archive) -> Self {
        Self { archive: archive.id, ..self }
    }
}

impl NewestEntries {
    fn of(records: &[Record]) -> Self {
        let mut newest = Self::default();
        records.iter().flat_map(Record::chunks).for_each(|chunk| newest.raise(chunk.shard, chunk.newest));
        newest
    }

    fn is_any_above(&self, selection: &Selection, after: Stamp) -> bool {
        match selection {
            Selection::All => self.0.highest_before(Shard::CATALOGUE) > after,
            Selection::Only(shards) => {
                shards.iter().any(|shard| self.0.get(*shard).is_some_and(|it| it > after))
            }
        }
    }

    fn raise(&mut self, shard: Shard, stamp: Stamp) {
        self.0.raise(shard, stamp);
    }
}

impl Object {
    pub fn last(&self) -> Index {
        self.end.position.index
    }

    pub(crate) fn total(&self) -> ListedSize<u64> {
        self.total
    }
}

impl RegionFolder {
    pub fn name(self) -> String {
        format!("{}-{:016x}", self.region.0, self.region_uuid.0)
    }

    pub fn parse(name: &str) -> Option<Self> {
        let (region, region_uuid) = name.split_once('-')?;
        let folder = Self {
            region: Origin(region.parse().ok()?),
            region_uuid: RegionUuid(u64::from_str_radix(region_uuid, 16).ok()?),
        };
        (folder.name() == name).then_some(folder)
    }

    pub fn of_marker(self) -> String {
        format!("{}/identity", self.name())
    }

    fn of_original(self) -> String {
        format!("{}/original", self.name())
    }

    fn of_restores(self) -> String {
        format!("{}/restores", self.name())
    }

    pub fn of_stream(self, stream: Stream) -> String {
        format!("{}/{}/{}", self.name(), stream.lane.0, stream.origin.0)
    }

    pub(crate) fn of_manifests(self, lane: Lane) -> String {
        format!("{}/{}/manifests", self.name(), lane.0)
    }

    fn of_knock(self, lane: Lane) -> String {
        format!("{}/{}/knock", self.name(), lane.0)
    }

    fn of_reserve(self, lane: Lane) -> String {
        format!("{}/{}/reserve", self.name(), lane.0)
    }

    fn of_cutoffs(self, lane: Lane) -> String {
        format!("{}/{}/cutoffs", self.name(), lane.0)
    }

    fn path_of(self, stream: Stream, object: &Object) -> String {
        format!("{}/{}-{}.{:016x}", self.of_stream(stream), sortable(object.last()), object.first, object.id)
    }
}

/// The records of the object that has this name.
fn records_named(name: &str) -> Option<RangeInclusive<Index>> {
    let (last, first) = name.split_once('.')?.0.split_once('-')?;
    Some(first.parse().ok()?..=last.parse().ok()?)
}

/// A bucket lists names in the order of their bytes.
fn sortable(number: u64) -> String {
    format!("{number:020}")
}

/// Lists what an object is made of, apart from records and a pack's blocks. It has a version label.
pub fn describe_objects(schema: &mut Schema) {
    ObjectDirectory::describe(schema);
}
