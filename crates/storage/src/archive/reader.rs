//! Finding and reading a stream's objects. Every byte is checked against a sum that leads back to the lane's log.

use std::io;
use std::sync::Arc;

use sennit_wire::{Index, Record, Seek, Stamp, Stream, StreamState};

use super::writer::damaged;
use super::{Archive, Bucket, Object, ObjectCache, ObjectDirectory, RegionFolder};
use crate::format::pack::Section;
use crate::query::page_through;
use crate::{Answer, Query, Trim, TrimLimit, Want};

/// Bounds the requests behind one trim scan.
const MAX_OBJECTS_AT_ONCE: usize = 32;

/// Retention gets the exact sizes of this many of a stream's oldest objects.
const MEASURED_OBJECTS: usize = 8;

/// What a record costs in memory besides its bytes.
const RECORD_OVERHEAD_BYTES: u64 = 320;

/// Enough for one reader that goes through the objects in order.
const SEQUENTIAL_CACHE_BYTES: u64 = 16 << 20;

#[derive(Clone, Debug)]
pub struct ArchiveReader {
    pub(crate) folder: RegionFolder,
    pub(crate) stream: Stream,
    pub(crate) archive: Arc<Archive>,
    pub(crate) cache: Arc<ObjectCache>,
}

impl ArchiveReader {
    pub fn new(folder: RegionFolder, stream: Stream, archive: Archive) -> Self {
        Self {
            folder,
            stream,
            archive: Arc::new(archive),
            cache: Arc::new(ObjectCache::new(SEQUENTIAL_CACHE_BYTES)),
        }
    }

    /// The records from `from` to the end of their block. The first may be a bundle that begins earlier. There are
    /// none if the archive does not have that record.
    pub fn records_from(&self, bucket: &dyn Bucket, from: Index) -> io::Result<Vec<Record>> {
        let (seek, want) = (Seek { from, ..Seek::default() }, Want::Records { until: Index::MAX });
        let query = Query { stream: self.stream, seek, want, max_bytes: u32::MAX, last_epoch: None };
        Ok(if let Answer::Records(records) = self.answer(bucket, query)? { records } else { Vec::new() })
    }

    /// The seek must begin after the stream's trim, since the objects before that may be gone.
    pub(super) fn answer(&self, bucket: &dyn Bucket, mut query: Query) -> io::Result<Answer> {
        // A query for no bytes is for the very record at its seek.
        let selection = if let (Want::Chunks(it), 1..) = (&query.want, query.max_bytes) {
            Some(it.clone())
        } else {
            None
        };
        let (mut passed, after) = (None, query.seek.after);
        loop {
            let is_of_no_use = |object: &Object, directory: &ObjectDirectory| {
                selection.as_ref().is_some_and(|it| !directory.newest.is_any_above(it, after))
                    && !query.ends_at(object.end.closed)
            };
            let Some((object, directory)) = self.search(bucket, &query.seek, |_| {}, is_of_no_use)? else {
                break;
            };
            if let Some(selection) = selection.as_ref().filter(|_| is_of_no_use(&object, &directory)) {
                reached!("a reader passed over objects without its shards");
                passed = Some(page_through(&object.end, &directory.open_reservations, selection));
                query.seek.from = object.last() + 1;
            } else if directory.follows_a_gap && query.seek.from < object.first {
                break;
            } else {
                query.seek.from = query.seek.from.max(object.first);
                return self.answer_from(bucket, &object, &directory, &query);
            }
        }
        Ok(passed.map_or(Answer::Missing, Answer::Page))
    }

    fn answer_from(
        &self,
        bucket: &dyn Bucket,
        object: &Object,
        directory: &ObjectDirectory,
        query: &Query,
    ) -> io::Result<Answer> {
        let Some((_, fragment)) = directory.blocks.iter().find(|(end, _)| query.seek.is_reached_by(end))
        else {
            return Err(damaged(&self.folder.path_of(self.stream, object)));
        };
        let block = self.cache.blocks.get((object.id, fragment.offset), || {
            let records: Vec<Record> = self.load(bucket, object, fragment)?;
            let bytes = records.iter().map(|it| it.bytes().len() as u64 + RECORD_OVERHEAD_BYTES).sum();
            Ok((records, bytes))
        })?;
        let records =
            &block[block.partition_point(|record| !query.seek.is_reached_by(record.stream_state()))..];
        // A bundle that repeats earlier records must begin an answer, which leaves out what its seek has passed.
        let mut adjoining = records.chunk_by(|one, next| one.index() + 1 == next.first_index());
        Ok(adjoining.next().map_or(Answer::Missing, |records| query.answer_from(records.iter())))
    }

    /// The first object that reaches the seek.
    fn find(&self, bucket: &dyn Bucket, seek: &Seek) -> io::Result<Option<(Object, Arc<ObjectDirectory>)>> {
        self.search(bucket, seek, |_| {}, |_, _| false)
    }

    /// Goes down the tree to that object, unless it `stops_at` a later one on the way. `visit` is shown all that reach
    /// the seek, as it comes across them.
    fn search(
        &self,
        bucket: &dyn Bucket,
        seek: &Seek,
        mut visit: impl FnMut(&[Object]),
        stops_at: impl Fn(&Object, &ObjectDirectory) -> bool,
    ) -> io::Result<Option<(Object, Arc<ObjectDirectory>)>> {
        let mut first_of = |objects: &[Object]| {
            let reaching = &objects[objects.partition_point(|it| !seek.is_reached_by(&it.end))..];
            visit(reaching);
            reaching.first().copied()
        };
        let (mut next, mut found) = (first_of(self.archive.roots()), None);
        while let Some(object) = next {
            let directory = self.directory(bucket, &object)?;
            next = first_of(&directory.children).filter(|_| !stops_at(&object, &directory));
            found = Some((object, directory));
        }
        Ok(found)
    }

    fn directory(&self, bucket: &dyn Bucket, object: &Object) -> io::Result<Arc<ObjectDirectory>> {
        self.cache.directories.get((object.id, object.directory.offset), || {
            let directory: ObjectDirectory = self.load(bucket, object, &object.directory)?;
            let lists = size_of_val(&directory.children[..]) + size_of_val(&directory.blocks[..]);
            let bytes = size_of::<ObjectDirectory>() + lists + 48 * directory.newest.0.len();
            Ok((directory, bytes as u64))
        })
    }

    fn load<T: sennit_wire::Wire>(
        &self,
        bucket: &dyn Bucket,
        object: &Object,
        fragment: &Section,
    ) -> io::Result<T> {
        let path = self.folder.path_of(self.stream, object);
        fragment
            .value(fragment.offset, &bucket.get(&path, Some(fragment.range()))?)
            .ok_or_else(|| damaged(&path))
    }

    /// Whether this node can read an object that another has uploaded.
    pub(super) fn check(&self, bucket: &dyn Bucket, object: &Object) -> io::Result<()> {
        self.load::<ObjectDirectory>(bucket, object, &object.directory).map(drop)
    }

    /// Whether the oldest object after a trim is still there.
    pub(super) fn probe(&self, bucket: &dyn Bucket, trimmed: Index) -> io::Result<()> {
        let found = self.find(bucket, &Seek { from: trimmed + 1, ..Seek::default() });
        let checked = found.and_then(|found| found.map_or(Ok(()), |(object, _)| self.check(bucket, &object)));
        checked.map_err(|error| match error.kind() {
            io::ErrorKind::NotFound => {
                io::Error::other(format!("history that was uploaded is missing: {error}"))
            }
            _ => error,
        })
    }

    /// The furthest trim within the limit. It takes whole objects, by their directories, and goes into one
    /// only if all of that one's entries are due to go.
    pub(super) fn trim_scan(
        &self,
        bucket: &dyn Bucket,
        mut trim: Trim,
        limit: TrimLimit,
    ) -> io::Result<Trim> {
        let epoch = limit.stamp.epoch();
        let admits_more =
            |stream_state: &StreamState| limit.deps.is_some_and(|deps| !deps.covers(&stream_state.deps));
        for _ in 0..MAX_OBJECTS_AT_ONCE {
            let seek = Seek { from: trim.index() + 1, ..Seek::default() };
            let Some((object, directory)) = self.find(bucket, &seek)? else { break };
            let end = object.end;
            if seek.from < object.first || end.clock.min(Stamp::end_of(end.newest_entry)) > limit.stamp {
                break;
            }
            if end.closed < epoch && !admits_more(&end) {
                (trim.through, trim.open_reservations) = (end, Some(directory.open_reservations.clone()));
                directory.newest.0.iter().for_each(|(shard, stamp)| trim.account_for(*shard, *stamp));
                continue;
            }
            // An idle stream's last object ends in records that no other region has admitted.
            if trim.through.closed < end.newest_entry.min(epoch) {
                for record in self.records_from(bucket, seek.from)? {
                    let is_closing = record.stream_state().closed >= epoch;
                    if trim.through.closed >= epoch
                        || (is_closing && record.is_bundle())
                        || admits_more(record.stream_state())
                    {
                        break;
                    }
                    (trim.through, trim.open_reservations) =
                        (*record.stream_state(), Some(record.header().open_reservations.clone()));
                    record.chunks().for_each(|chunk| trim.account_for(chunk.shard, chunk.newest));
                }
            }
            break;
        }
        Ok(trim)
    }

    /// The oldest objects after a trim, and later ones at growing distances. Ascending.
    pub(super) fn sample(&self, bucket: &dyn Bucket, trimmed: Index) -> io::Result<Vec<Object>> {
        let (mut objects, mut seek) = (Vec::new(), Seek { from: trimmed + 1, ..Seek::default() });
        for _ in 0..MEASURED_OBJECTS {
            let Some((object, _)) =
                self.search(bucket, &seek, |seen| objects.extend_from_slice(seen), |_, _| false)?
            else {
                break;
            };
            seek.from = object.last() + 1;
        }
        objects.sort_by_key(Object::last);
        objects.dedup();
        Ok(objects)
    }
}
