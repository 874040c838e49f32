//! A stream's *archive*: its older records, as immutable objects in a [`Bucket`].
//!
//! ```text
//! REGION-BIRTH/LANE/ORIGIN/LAST_INDEX-ID           an object:  block…  directory
//! REGION-BIRTH/LANE/manifests/GENERATION-INDEX     what a restore starts from
//! REGION-BIRTH/LANE/cutoffs/EPOCH-INDEX            the lane's explicit trims, as of that epoch
//! ```
//!
//! A stream gains thousands of objects a day, so nobody keeps a list of them. They form a Fenwick tree: object `n`
//! has the objects `n - 1`, `n - 2`, `n - 4` and so on as its children, for each power of two below the lowest bit
//! of `n`. Its directory names them. An [`Archive`] is only the roots, and a search reads one directory for each
//! level. Children are older than their parent, so a trim can delete from the front. See journal/111.

mod bucket;
mod cache;
pub(crate) mod job;
mod reader;
mod writer;

use std::collections::BTreeMap;

use sennit_wire::{
    Index, Lane, OpenReservation, Origin, RegionUuid, Schema, Selection, Shard, Stamp, Stream, StreamState,
    Wire,
};

pub use self::bucket::{Bucket, MemoryBucket};
pub(crate) use self::cache::ObjectCache;
pub use self::job::{BucketDone, BucketJob};
pub use self::reader::ArchiveReader;
pub use self::writer::{MAX_OBJECT_BYTES, Publication, read_cutoffs, read_manifest, upload};
use crate::format::pack::Section;

/// Which objects hold a stream. It is part of its lane's replicated state.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub struct Archive {
    /// Oldest first. There is one for each bit that is set in the count of objects.
    roots: Vec<Object>,
    /// With this, a reader of a quiet shard can tell without the bucket that it has nothing there.
    newest: NewestEntries,
}

/// Each shard's newest entry, in an archive or in some first objects of one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
struct NewestEntries(BTreeMap<Shard, Stamp>);

/// An object that has been uploaded, and what it adds to its archive.
#[derive(Clone, Debug, PartialEq, Eq, Wire)]
pub struct Upload {
    pub object: Object,
    newest: NewestEntries,
}

/// What it takes to find an object and to verify it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
pub struct Object {
    /// Its place in its archive, from 1.
    number: u64,
    /// Random, so that no upload can overwrite another.
    id: u64,
    /// Its first record. A bundle that holds that record may begin earlier.
    pub first: Index,
    pub end: StreamState,
    /// The size of its records and of all before them in the archive.
    total_bytes: u64,
    directory: Section,
}

#[derive(Clone, Debug, Wire)]
struct ObjectDirectory {
    /// Oldest first.
    children: Vec<Object>,
    /// Each holds some consecutive records, and ends with this one.
    blocks: Vec<(StreamState, Section)>,
    /// Of this object and all before it.
    newest: NewestEntries,
    /// Those of the last record.
    open_reservations: Vec<OpenReservation>,
    /// Retention took the records before its first before they were uploaded.
    follows_a_gap: bool,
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

    /// Its id is random, so this stands for the whole archive.
    pub fn newest(&self) -> Option<&Object> {
        self.roots.last()
    }

    pub fn object_count(&self) -> u64 {
        self.roots.last().map_or(0, |newest| newest.number)
    }

    /// The size of all the records that it has ever been given.
    pub fn total_bytes(&self) -> u64 {
        self.roots.last().map_or(0, |newest| newest.total_bytes)
    }

    /// Whether the object can be the next.
    pub fn is_followed_by(&self, object: &Object) -> bool {
        object.number == self.object_count() + 1 && object.first > self.index()
    }

    /// Adds an object that was [uploaded](upload) on top of this very archive.
    pub fn push(&mut self, Upload { object, newest }: Upload) {
        self.newest.0.extend(newest.0);
        self.roots.truncate(self.roots.len() - self.children_of_next().len());
        self.roots.push(object);
    }

    /// Whether it has an entry of a selected shard that is stamped above `after`.
    pub fn has_entries_for(&self, selection: &Selection, after: Stamp) -> bool {
        self.newest.is_any_above(selection, after)
    }

    fn children_of_next(&self) -> &[Object] {
        &self.roots[self.roots.len().saturating_sub(self.object_count().trailing_ones() as usize)..]
    }

    pub(crate) fn roots(&self) -> &[Object] {
        &self.roots
    }
}

impl NewestEntries {
    fn is_any_above(&self, selection: &Selection, after: Stamp) -> bool {
        match selection {
            Selection::All => self.0.range(..Shard::CATALOGUE).any(|(_, stamp)| *stamp > after),
            Selection::Only(shards) => {
                shards.iter().any(|shard| self.0.get(shard).is_some_and(|it| *it > after))
            }
        }
    }

    fn raise(&mut self, shard: Shard, stamp: Stamp) {
        self.0.entry(shard).and_modify(|it| *it = stamp.max(*it)).or_insert(stamp);
    }
}

impl Object {
    pub fn last(&self) -> Index {
        self.end.position.index
    }

    pub(crate) fn total_bytes(&self) -> u64 {
        self.total_bytes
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

    fn of_stream(self, stream: Stream) -> String {
        format!("{}/{}/{}", self.name(), stream.lane.0, stream.origin.0)
    }

    fn of_manifests(self, lane: Lane) -> String {
        format!("{}/{}/manifests", self.name(), lane.0)
    }

    fn of_cutoffs(self, lane: Lane) -> String {
        format!("{}/{}/cutoffs", self.name(), lane.0)
    }

    fn path_of(self, stream: Stream, object: &Object) -> String {
        format!("{}/{}-{:016x}", self.of_stream(stream), sortable(object.last()), object.id)
    }
}

/// A bucket lists names in the order of their bytes.
fn sortable(number: u64) -> String {
    format!("{number:020}")
}

pub(crate) fn describe(schema: &mut Schema) {
    ObjectDirectory::describe(schema);
}
