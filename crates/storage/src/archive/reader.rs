//! Finding, reading and verifying a stream's objects. Every byte is checked against a sum that leads back to the lane's log.
//!
//! An object is *lost* if the bucket says that it has no such object, or returns bytes that fail their checksum. Any other
//! error says nothing of the object, however often it comes: see [`Unreadable`]. A lost object costs only the records that no other object has. Those that only
//! its directory named are found again by listing, and so is a *stand-in*: any other object that has its records, such as
//! the one that it replaced. A listed object is believed if it is of the archive's log.

use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

use sennit_wire::{Index, Record, Seek, Stream, StreamState};

use super::blocks::{BlockFormat, MAX_BLOCK_BYTES, SortedBlock};
use super::pages::OpenObject;
use super::partial::{PartialAnswer, is_partial};
use super::writer::{MAX_OBJECT_BYTES, damaged, read_trailer};
use super::{Archive, Bucket, Object, ObjectCache, ObjectDirectory, RegionFolder, records_named, sortable};
use crate::counted::ListedSize;
use crate::query::page_through;
use crate::ranges::RangeSet;
use crate::{Answer, Query, Trim, TrimLimit, Want};

/// Bounds the requests behind one trim scan, one verification, or one search for what a lost directory named.
const MAX_OBJECTS_AT_ONCE: usize = 32;

/// A verification reads this many blocks with one request. They are never more than an object.
const BLOCKS_PER_REQUEST: usize = 8;

/// Retention gets the exact sizes of this many of a stream's oldest objects.
const MEASURED_OBJECTS: usize = 8;

/// Enough for one reader that goes through the objects in order.
const SEQUENTIAL_CACHE_BYTES: u64 = 16 << 20;

#[derive(Clone, Debug)]
pub struct ArchiveReader {
    pub(crate) folder: RegionFolder,
    pub(crate) stream: Stream,
    pub(crate) archive: Arc<Archive>,
    pub(crate) cache: Arc<ObjectCache>,
    /// For the objects that are uploaded on top of its archive.
    pub(crate) format: BlockFormat,
}

/// Records that an archive should have, and that the bucket has lost. It is the cause inside an [`io::Error`].
#[derive(Clone, Debug, thiserror::Error)]
#[error("records {} to {} of lane {}, origin {}: {cause}", records.start(), records.end(), stream.lane, stream.origin)]
pub struct Lost {
    pub stream: Stream,
    pub records: RangeInclusive<Index>,
    /// What the bucket said.
    pub cause: String,
    /// Another object has these records, so they can still be read.
    pub has_stand_in: bool,
}

/// Records whose object the bucket failed to give. It is the cause inside an [`io::Error`].
///
/// A server that checks its own sums answers so for a damaged object, and one that throttles answers so for a sound one.
/// So it is never a loss. It is only a reason to upload the records again, if a disk has them.
#[derive(Clone, Debug, thiserror::Error)]
#[error("cannot read {path}: {cause}")]
pub(crate) struct Unreadable {
    pub stream: Stream,
    pub records: RangeInclusive<Index>,
    path: String,
    cause: String,
}

/// What [`ArchiveReader::verify`] found.
#[derive(Debug, Default)]
pub struct Verified {
    pub intact: Vec<RangeInclusive<Index>>,
    pub lost: Vec<Lost>,
    /// The first record that it did not get to.
    pub next: Index,
    pub read_bytes: u64,
    /// For the objects themselves, and not for the search that led to them.
    pub requests: u32,
    /// How many it read, or tried to.
    pub objects: u64,
    /// The first of those.
    pub first_object: Option<Box<Object>>,
    /// Some of the objects were found by listing, so their lane may never have committed them. That is not
    /// said of those that only an accepted loss named.
    pub has_listed: bool,
}

/// What a listing of a stream's objects found.
#[derive(Debug)]
pub struct Unlisted {
    /// Those that no object's name accounts for, ascending.
    pub records: Vec<RangeInclusive<Index>>,
    pub names: usize,
}

/// An object, and the records that searches find in it.
pub(super) struct Holder {
    pub records: RangeInclusive<Index>,
    pub object: Object,
    pub directory: Arc<ObjectDirectory>,
}

/// Where a search ended.
#[derive(Default)]
struct Place {
    /// The objects that fall short of the seek, and that lead to all the others which do. Oldest first.
    passed: Vec<Object>,
    /// The objects that reach it, from a root downwards.
    path: Vec<Object>,
    /// The first record that may reach it.
    from: Index,
    /// If it went on by a listing, whose objects their lane may never have committed: the first record of the objects
    /// that it had come to by then.
    listed_until: Option<Index>,
}

impl Lost {
    pub fn in_error(error: &io::Error) -> Option<&Self> {
        error.get_ref()?.downcast_ref()
    }
}

impl Unreadable {
    pub fn in_error(error: &io::Error) -> Option<&Self> {
        error.get_ref()?.downcast_ref()
    }
}

impl Place {
    /// A replacement lies higher on the path than what it replaces.
    fn holder(&self) -> Option<&Object> {
        self.path.iter().find(|object| object.first <= self.from)
    }

    /// The last record before the next object on the path begins.
    fn last(&self) -> Index {
        let later = self.path.iter().filter(|object| object.first > self.from);
        later.map(|object| object.first - 1).chain(self.holder().map(Object::last)).min().unwrap_or(0)
    }
}

pub(super) fn is_loss(error: &io::Error) -> bool {
    use io::ErrorKind::{InvalidData, NotFound, UnexpectedEof};
    matches!(error.kind(), NotFound | InvalidData | UnexpectedEof)
}

/// None for a loss.
pub(super) fn unless_lost<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    result.map(Some).or_else(|error| if is_loss(&error) { Ok(None) } else { Err(error) })
}

impl ArchiveReader {
    pub fn new(folder: RegionFolder, stream: Stream, archive: Archive) -> Self {
        Self {
            folder,
            stream,
            archive: Arc::new(archive),
            cache: Arc::new(ObjectCache::new(SEQUENTIAL_CACHE_BYTES)),
            format: BlockFormat::Sorted { max_bytes: MAX_BLOCK_BYTES },
        }
    }

    pub(super) fn with_own_cache(&self) -> Self {
        Self { cache: Arc::new(ObjectCache::new(SEQUENTIAL_CACHE_BYTES)), ..self.clone() }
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
        loop {
            let error = match self.answer_from_tree(bucket, query.clone()) {
                Ok(answer) => return Ok(answer),
                Err(error) => error,
            };
            let Some(from) = Lost::in_error(&error).map(|lost| *lost.records.start()) else {
                return Err(error);
            };
            let names = self.list(bucket)?;
            let Some(stand_in) = self.stand_in(bucket, &names, from)? else {
                query.seek.from = match self.answer_from_partial(bucket, &names, from, query.clone())? {
                    Some(PartialAnswer::Found(answer)) => return Ok(answer),
                    Some(PartialAnswer::After(last)) => last + 1,
                    None => self.after_accepted(bucket, &query.seek, from)?.ok_or(error)?,
                };
                continue;
            };
            if query.seek.is_reached_by(&stand_in.end) {
                query.seek.from = from;
                let archive = Arc::new(Archive { roots: vec![stand_in], ..Archive::default() });
                return Self { archive, ..self.clone() }.answer_from_tree(bucket, query);
            }
            query.seek.from = stand_in.last() + 1;
        }
    }

    /// The record after an accepted loss, if the seek is known to lie beyond that.
    fn after_accepted(&self, bucket: &dyn Bucket, seek: &Seek, lost: Index) -> io::Result<Option<Index>> {
        let Some(last) = self.archive.accepted.range_at(lost).map(|it| *it.end()) else { return Ok(None) };
        Ok(self.bound_of_lost(bucket, last)?.filter(|bound| !seek.is_reached_by(bound)).map(|_| last + 1))
    }

    /// The stream as of the last of some lost records if anything says that, or else as of the next record.
    pub fn bound_of_lost(&self, bucket: &dyn Bucket, last: Index) -> io::Result<Option<StreamState>> {
        // A search stops at the next object, which may be the only one to name the last that is lost.
        let place = self.find(bucket, last + 1)?;
        let earlier = unless_lost(self.open(bucket, &place))?.flatten().map(|(_, it)| it.earlier.clone());
        let named =
            place.passed.last().copied().into_iter().chain(earlier.into_iter().flatten()).map(|it| it.end);
        let mut ends = self.archive.skipped_ends.iter().copied().chain(named);
        if let Some(end) = ends.find(|end| end.position.index == last) {
            return Ok(Some(end));
        }
        let next = unless_lost(self.records_from(bucket, last + 1))?.unwrap_or_default();
        Ok(next.first().map(|record| *record.stream_state()))
    }

    fn answer_from_tree(&self, bucket: &dyn Bucket, mut query: Query) -> io::Result<Answer> {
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
                    && !directory.is_replacement
                    && !query.ends_at(object.end.closed)
            };
            let place = self.search(bucket, &query.seek, |_| {}, is_of_no_use)?;
            let Some((object, directory)) = self.open(bucket, &place)? else { break };
            if let Some(selection) = selection.as_ref().filter(|_| is_of_no_use(&object, &directory)) {
                reached!("a reader passed over objects without its shards");
                passed = Some(page_through(&object.end, &directory.open_reservations, selection));
                query.seek.from = object.last() + 1;
            } else if place.holder().is_none() {
                return Err(self.gap_at(&place));
            } else {
                query.seek.from = place.from;
                let answer = OpenObject { reader: self, bucket, object: &object, directory: &directory }
                    .answer(&query);
                return answer.map_err(|error| self.explain(error, &place));
            }
        }
        Ok(passed.map_or(Answer::Missing, Answer::Page))
    }

    pub(super) fn holder_of(&self, bucket: &dyn Bucket, record: Index) -> io::Result<Option<Object>> {
        Ok(self.find(bucket, record)?.holder().copied())
    }

    /// Where the record is, or would be.
    fn find(&self, bucket: &dyn Bucket, from: Index) -> io::Result<Place> {
        self.search(bucket, &Seek { from, ..Seek::default() }, |_| {}, |_, _| false)
    }

    /// Goes down the tree to the first object that reaches the seek, unless it `stops_at` a later one on the way.
    /// `visit` is shown all that reach the seek, as it comes across them.
    fn search(
        &self,
        bucket: &dyn Bucket,
        seek: &Seek,
        mut visit: impl FnMut(&[Object]),
        stops_at: impl Fn(&Object, &ObjectDirectory) -> bool,
    ) -> io::Result<Place> {
        let (mut place, mut objects) =
            (Place { from: seek.from, ..Place::default() }, self.archive.roots().to_vec());
        loop {
            let (passed, reaching) =
                objects.split_at(objects.partition_point(|it| !seek.is_reached_by(&it.end)));
            let known = place.passed.last().map_or(0, Object::last);
            place.passed.extend(passed.iter().filter(|object| object.last() > known));
            place.from = place.from.max(place.passed.last().map_or(0, Object::last) + 1);
            let is_new = |object: &Object| place.holder().is_none() && !place.path.contains(object);
            let Some(next) = reaching.first().copied().filter(is_new) else { break };
            visit(reaching);
            place.path.push(next);
            if next.first <= place.from {
                break;
            }
            objects = match unless_lost(self.directory(bucket, &next)) {
                Ok(Some(directory)) if stops_at(&next, &directory) => return Ok(place),
                Ok(Some(directory)) => directory.earlier.clone(),
                // The directory may be intact, so a listing takes its place only if that leaves no doubt.
                Err(error) => match self.list_earlier(bucket, &next) {
                    Ok((earlier, is_certain)) if is_certain || earlier.is_empty() => earlier,
                    _ => return Err(self.unreadable(error, &next, next.first..=next.last())),
                },
                Ok(None) => {
                    let (earlier, is_certain) = self.list_earlier(bucket, &next)?;
                    // Nothing will ever replace an accepted loss, so a listing is then the only way to these objects.
                    if !is_certain && !self.archive.accepted.overlaps(next.first..=next.last()) {
                        place.listed_until = place.path.iter().map(|object| object.first).min();
                    }
                    earlier
                }
            };
        }
        Ok(place)
    }

    /// In place of the list in a lost directory: the newest intact object before the lost one, and all that it names.
    ///
    /// Also says whether that object is as good as named. The lane committed some object that ends just before the lost
    /// one, so the only one that does is it, unless the bucket has lost that too.
    fn list_earlier(&self, bucket: &dyn Bucket, lost: &Object) -> io::Result<(Vec<Object>, bool)> {
        reached!("the objects before a lost one were found by listing");
        let mut names = bucket.list(&self.folder.of_stream(self.stream), &sortable(lost.first))?;
        names.retain(|name| !is_partial(name));
        let Some((object, directory)) = self.first_intact(bucket, names.iter().rev())? else {
            return Ok((Vec::new(), false));
        };
        let adjoining = names.iter().filter(|name| name.starts_with(&sortable(lost.first - 1)));
        let is_certain =
            object.last() + 1 == lost.first && adjoining.count() == 1 && !directory.is_replacement;
        let earlier = directory.earlier.into_iter().filter(|it| it.last() < object.first);
        Ok((earlier.chain([object]).collect(), is_certain))
    }

    /// The names of the stream's objects, as far as the archive goes.
    fn list(&self, bucket: &dyn Bucket) -> io::Result<Vec<String>> {
        bucket.list(&self.folder.of_stream(self.stream), &sortable(self.archive.index() + 1))
    }

    /// The archive's records from `first` on that no object's name accounts for, ascending. It reads no object.
    pub(super) fn find_unlisted(&self, bucket: &dyn Bucket, first: Index) -> io::Result<Unlisted> {
        let mut listed = RangeSet::default();
        let folder = self.folder.of_stream(self.stream);
        let names = bucket.list_after(&folder, &sortable(first), &sortable(self.archive.index() + 1))?;
        let whole = names.iter().filter(|name| name.split('.').count() == 2);
        whole
            .filter_map(|name| records_named(name))
            .filter(|it| !it.is_empty())
            .for_each(|records| listed.insert(records));
        Ok(Unlisted { records: listed.gaps(first..=self.archive.index()).collect(), names: names.len() })
    }

    /// An intact object that has this record, whether or not any directory names it.
    fn stand_in(&self, bucket: &dyn Bucket, names: &[String], record: Index) -> io::Result<Option<Object>> {
        let holders = names.iter().filter(|name| records_named(name).is_some_and(|it| it.contains(&record)));
        Ok(self.first_intact(bucket, holders.filter(|name| !is_partial(name)))?.map(|(object, _)| object))
    }

    /// The first of these objects that is intact, and is of the archive's log.
    fn first_intact<'a>(
        &self,
        bucket: &dyn Bucket,
        names: impl Iterator<Item = &'a String>,
    ) -> io::Result<Option<(Object, ObjectDirectory)>> {
        for name in names.take(MAX_OBJECTS_AT_ONCE) {
            let path = format!("{}/{name}", self.folder.of_stream(self.stream));
            if let Some(bytes) = unless_lost(bucket.get(&path, None))?
                && let Some(object) =
                    read_trailer(&bytes).filter(|it| self.archive.is_in_its_log(it.end.position))
                && let Some(directory) = ObjectDirectory::open(&object, 0, &bytes)
                && directory.blocks.iter().all(|(_, block)| block.open(0, &bytes).is_some())
            {
                return Ok(Some((object, directory)));
            }
        }
        Ok(None)
    }

    /// The object at which a search ended.
    fn open(&self, bucket: &dyn Bucket, place: &Place) -> io::Result<Option<(Object, Arc<ObjectDirectory>)>> {
        let Some(object) = place.holder().or(place.path.last()) else { return Ok(None) };
        let directory = self.directory(bucket, object).map_err(|error| self.explain(error, place))?;
        Ok(Some((*object, directory)))
    }

    /// The first records that may reach the seek and are in one object, and that object. It must be one that the tree names.
    pub(super) fn holder_at(&self, bucket: &dyn Bucket, seek: &Seek) -> io::Result<Option<Holder>> {
        let place = self.search(bucket, seek, |_| {}, |_, _| false)?;
        let Some((object, directory)) = self.open(bucket, &place)? else { return Ok(None) };
        if place.holder().is_none() {
            return Err(self.gap_at(&place));
        } else if place.listed_until.is_some() {
            return Err(io::Error::other("an object was found only by listing"));
        }
        Ok(Some(Holder { records: place.from..=place.last(), object, directory }))
    }

    /// Says which records are lost, or else which could not be read.
    fn explain(&self, error: io::Error, place: &Place) -> io::Error {
        if !is_loss(&error) {
            return match place.holder() {
                Some(holder) => self.unreadable(error, holder, place.from..=place.last()),
                None => error,
            };
        }
        let (records, cause) = (place.from..=place.last(), error.to_string());
        io::Error::new(error.kind(), Lost { stream: self.stream, records, cause, has_stand_in: false })
    }

    fn unreadable(&self, error: io::Error, object: &Object, records: RangeInclusive<Index>) -> io::Error {
        let (path, cause) = (self.folder.path_of(self.stream, object), error.to_string());
        io::Error::new(error.kind(), Unreadable { stream: self.stream, records, path, cause })
    }

    fn gap_at(&self, place: &Place) -> io::Error {
        self.explain(io::Error::new(io::ErrorKind::NotFound, "no object that is left has them"), place)
    }

    /// For a replacement that begins with this record: the objects that end before it, and the one that has the
    /// record before it if none of those does.
    pub(super) fn objects_before(
        &self,
        bucket: &dyn Bucket,
        first: Index,
    ) -> io::Result<(Vec<Object>, Option<Object>)> {
        let place = self.find(bucket, first)?;
        let is_adjacent = place.passed.last().map_or(0, Object::last) + 1 == first;
        // A search through the lost object would need a listing, and nothing that needs one is evicted.
        if !is_adjacent {
            let before = self.find(bucket, first - 1)?;
            if let Some(holder) = before.holder().copied().filter(|it| it.last() + 1 == first) {
                return Ok((before.passed, Some(holder)));
            }
        }
        let cut_into = place.holder().or(place.path.last()).copied().filter(|_| !is_adjacent);
        Ok((place.passed, cut_into))
    }

    /// No less than the size of the archive's records up to this one. More can only make retention keep more.
    pub(super) fn total_through(&self, bucket: &dyn Bucket, last: Index) -> io::Result<ListedSize<u64>> {
        Ok(self.find(bucket, last)?.path.last().map_or(self.archive.total(), Object::total))
    }

    fn directory(&self, bucket: &dyn Bucket, object: &Object) -> io::Result<Arc<ObjectDirectory>> {
        self.cache.directories.get((object.id, object.directory.offset, 0), || {
            let directory = self.load_directory(bucket, object)?;
            let layouts: usize = directory.layouts.iter().flatten().map(SortedBlock::bytes).sum();
            let lists = size_of_val(&directory.earlier[..]) + size_of_val(&directory.blocks[..]);
            let bytes = size_of::<ObjectDirectory>() + lists + layouts + 48 * directory.newest.0.len();
            Ok((directory, bytes as u64))
        })
    }

    fn load_directory(&self, bucket: &dyn Bucket, object: &Object) -> io::Result<ObjectDirectory> {
        let path = self.folder.path_of(self.stream, object);
        let bytes = bucket.get(&path, Some(object.directory.range()))?;
        ObjectDirectory::open(object, object.directory.offset, &bytes).ok_or_else(|| damaged(&path))
    }

    /// Whether this node can read an object that another has uploaded.
    pub(super) fn check(&self, bucket: &dyn Bucket, object: &Object) -> io::Result<()> {
        self.load_directory(bucket, object).map(drop)
    }

    /// Reads the records' objects from the bucket, and uses nothing that an earlier call has cached. It stops early after about an object's
    /// worth of bytes.
    pub fn verify(&self, bucket: &dyn Bucket, records: RangeInclusive<Index>) -> io::Result<Verified> {
        let reader = self.with_own_cache();
        let mut found = Verified { next: *records.start(), ..Verified::default() };
        let mut names = None;
        for _ in 0..MAX_OBJECTS_AT_ONCE {
            if found.next > self.archive.index().min(*records.end()) || found.read_bytes >= MAX_OBJECT_BYTES {
                break;
            }
            let place = reader.find(bucket, found.next)?;
            found.objects += 1;
            found.first_object = found.first_object.or_else(|| place.holder().copied().map(Box::new));
            found.has_listed |= place.listed_until.is_some();
            if let Err(error) = reader.verify_object(bucket, &place, *records.end(), &mut found) {
                let Some(lost) = Lost::in_error(&error) else { return Err(error) };
                let names = match &mut names {
                    Some(names) => names,
                    unlisted => unlisted.insert(reader.list(bucket)?),
                };
                reader.verify_stand_in(bucket, names, lost, &mut found)?;
            }
        }
        Ok(found)
    }

    /// Verifies its directory, and its blocks from `found.next` to the one that has the record `until`.
    fn verify_object(
        &self,
        bucket: &dyn Bucket,
        place: &Place,
        until: Index,
        found: &mut Verified,
    ) -> io::Result<()> {
        let object = place.holder().ok_or_else(|| self.gap_at(place))?;
        let (path, explain) = (self.folder.path_of(self.stream, object), |error| self.explain(error, place));
        // A replacement names all that comes before it. So only the last of some listed objects needs one, and it gets none
        // if it is called intact. It counts as a stand-in.
        let next = object.last() + 1;
        if place
            .listed_until
            .is_some_and(|until| next >= until || self.archive.accepted.overlaps(next..=next))
        {
            return Err(explain(io::Error::new(
                io::ErrorKind::NotFound,
                "no object that is left names theirs",
            )));
        }
        let directory = self.directory(bucket, object).map_err(explain)?;
        found.requests += 1;
        let before = |index| directory.blocks.partition_point(|(end, _)| end.position.index < index);
        let (first, last) = (before(place.from), before(until.min(place.last()).max(place.from)));
        for blocks in directory.blocks[first..directory.blocks.len().min(last + 1)].chunks(BLOCKS_PER_REQUEST)
        {
            let (start, end) = (blocks[0].1.offset, blocks[blocks.len() - 1].1.range().end);
            let stored = bucket.get(&path, Some(start..end)).map_err(explain)?;
            found.read_bytes += stored.len() as u64;
            found.requests += 1;
            for (end, block) in blocks {
                let within = (block.offset - start) as usize..(block.range().end - start) as usize;
                if !stored.get(within).is_some_and(|bytes| block.is_intact(bytes)) {
                    return Err(explain(damaged(&path)));
                }
                let last = end.position.index.min(place.last());
                found.intact.push(found.next..=last);
                found.next = last + 1;
            }
        }
        Ok(())
    }

    /// Adds the lost records from `found.next` on, as far as all of them have a stand-in or none has.
    fn verify_stand_in(
        &self,
        bucket: &dyn Bucket,
        names: &[String],
        lost: &Lost,
        found: &mut Verified,
    ) -> io::Result<()> {
        let (first, stand_in) = (found.next, self.stand_in(bucket, names, found.next)?);
        let starts = names.iter().filter_map(|name| records_named(name)).map(|it| *it.start());
        let before_next =
            || starts.filter(|start| *start > first).min().map_or(Index::MAX, |start| start - 1);
        let last = stand_in.as_ref().map_or_else(before_next, Object::last).min(*lost.records.end());
        found.read_bytes += stand_in.map_or(0, |object| object.directory.offset);
        found.lost.push(Lost { records: first..=last, has_stand_in: stand_in.is_some(), ..lost.clone() });
        found.next = last + 1;
        Ok(())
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
        let is_due = |end: &StreamState| end.entry_ceiling() <= limit.stamp;
        let is_within = |end: &StreamState| is_due(end) && end.closed < epoch && !admits_more(end);
        for _ in 0..MAX_OBJECTS_AT_ONCE {
            let from = trim.index() + 1;
            let place = self.find(bucket, from)?;
            let found = match unless_lost(self.open(bucket, &place))? {
                Some(None) => None,
                Some(found) if place.holder().is_some() => found,
                _ => self.beyond_loss(bucket, &place)?.filter(|(object, _)| is_within(&object.end)),
            };
            let Some((object, directory)) = found.filter(|(object, _)| is_due(&object.end)) else { break };
            let end = object.end;
            if is_within(&end) {
                (trim.through, trim.open_reservations) = (end, Some(directory.open_reservations.clone()));
                directory.newest.0.iter().for_each(|(shard, stamp)| trim.account_for(shard, stamp));
                continue;
            }
            // A trim may wait long before an admission, and no entry is gained by downloading that for each scan.
            if admits_more(&end)
                && trim.through.entries == end.entries
                && trim.through.newest_entry == end.newest_entry
            {
                break;
            }
            // An idle stream's last object ends in records that no other region has admitted.
            if trim.through.closed < end.newest_entry.min(epoch) {
                for record in self.records_from(bucket, from)? {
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

    /// An early object whose directory accounts for the lost records at this place, so that a trim can pass them.
    fn beyond_loss(
        &self,
        bucket: &dyn Bucket,
        place: &Place,
    ) -> io::Result<Option<(Object, Arc<ObjectDirectory>)>> {
        let next = self.find(bucket, place.last() + 1)?;
        let later = next.path.iter().rev().chain(self.archive.roots()).filter(|it| it.last() > place.last());
        for object in later {
            if let Some(directory) =
                unless_lost(self.directory(bucket, object))?.filter(|it| !it.is_replacement)
            {
                return Ok(Some((*object, directory)));
            }
        }
        Ok(None)
    }

    /// The oldest objects after a trim, and later ones at growing distances. Ascending.
    pub(super) fn sample(&self, bucket: &dyn Bucket, trimmed: Index) -> io::Result<Vec<Object>> {
        let (mut objects, mut seek) = (Vec::new(), Seek { from: trimmed + 1, ..Seek::default() });
        for _ in 0..MEASURED_OBJECTS {
            let place = self.search(bucket, &seek, |seen| objects.extend_from_slice(seen), |_, _| false)?;
            let Some(object) = place.path.last() else { break };
            seek.from = object.last() + 1;
        }
        objects.sort_by_key(Object::last);
        objects.dedup();
        Ok(objects)
    }
}
