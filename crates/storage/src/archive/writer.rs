//! Writing to a bucket: objects and manifests.

use std::io;

use bytes::Bytes;
use sennit_wire::{
    Epoch, Index, Lane, Position, Record, Rope, Stream, Wire, bundle, checksum, split_at_closing,
};

use super::reader::{is_loss, unless_lost};
use super::standing::exists;
use super::{
    ArchiveReader, Bucket, Expectation, Marker, NewestEntries, Object, ObjectDirectory, RegionFolder,
    Standing, Upload, children_among, sortable,
};
use crate::counted::{CountedBytes, ListedSize};
use crate::format::pack::{PackOutput, Section};

/// An object ends with the record that takes it to this size. Its uploader holds it in memory three times over.
pub const MAX_OBJECT_BYTES: u64 = 32 << 20;

/// A lane's reserve in a folder is at least this large.
const MIN_RESERVE_BYTES: usize = 64 << 10;

/// Ends the name of the second copy of a manifest, or of a lane's cutoffs.
pub(super) const SECOND_COPY: &str = ".copy";

/// Makes an object of consecutive records, the first of which has the record `first`. It is a replacement if the
/// reader's archive should have that record already. It returns only once the bucket has given the same bytes back.
/// `id` must be random.
pub fn upload(
    bucket: &dyn Bucket,
    reader: &ArchiveReader,
    id: u64,
    first: Index,
    records: &[Record],
) -> io::Result<Upload> {
    assert!(records[0].header().indexes().contains(&first), "an object has its first record");
    assert!(records.is_sorted_by(|one, next| next.first_index() <= one.index() + 1), "an object has no gap");
    // Zstandard does better on the entries themselves, and finds repeats across chunks.
    let records = Vec::from_iter(records.iter().map(Record::expanded));
    // The last record closes an epoch. A trim of that epoch must end there, and cannot split a bundle.
    let (earlier, closing) = records.split_at(records.len() - 1);
    let earlier = split_at_closing(earlier).map(bundle).concat();
    let (records, mut output) = ([&earlier[..], closing].concat(), PackOutput::default());
    let last = records.last().expect("an object has a record").header();

    // An erasure goes by the shards that a directory lists, so an object must have no other entry's bytes.
    let rows = Vec::from_iter(records.iter().cloned().map(Record::without_changes));
    let (blocks, layouts) = reader.format.write(&rows, &mut output);
    let (archive, own) = (&*reader.archive, NewestEntries::of(&records));
    let mut added = own.clone();
    added.0.retain(|shard, stamp| archive.newest.0.get(shard).is_none_or(|before| before < stamp));
    let mut directory = ObjectDirectory {
        earlier: archive.roots.clone(),
        blocks,
        newest: own,
        open_reservations: last.open_reservations.clone(),
        is_replacement: first <= archive.index(),
        layouts,
    };
    let (earlier, total) = if directory.is_replacement {
        let (passed, cut_into) = reader.objects_before(bucket, first)?;
        directory.earlier = passed.iter().copied().chain(cut_into).collect();
        (Some(passed), reader.total_through(bucket, last.stream_state.position.index)?)
    } else {
        directory.newest = archive.newest.clone();
        directory.newest.0.extend(added.0.clone());
        // A bundle that repeats records counts as nothing. That can only make retention keep more.
        let mut next = first;
        let is_new = |it: &&Record| std::mem::replace(&mut next, it.index() + 1) <= it.first_index();
        let add = |total: ListedSize<u64>, record: &Record| ListedSize {
            bytes: total.bytes + record.bytes().len() as u64,
            counted: total.counted + CountedBytes::of(record),
        };
        (None, records.iter().filter(is_new).fold(archive.total(), add))
    };
    let children = children_among(earlier.as_ref().unwrap_or(&archive.roots));
    let object = Object {
        subtree_size: 1 + children.iter().map(|child| child.subtree_size).sum::<u64>(),
        id,
        first,
        end: last.stream_state,
        total,
        directory: Section::default(),
    };
    let object = put_object(bucket, reader, object, &directory, output)?;
    Ok(Upload { object, newest: added, archive: archive.id, earlier })
}

/// Ends an object whose blocks are in `output`, and stores it. Returns it with the place of its directory.
pub(super) fn put_object(
    bucket: &dyn Bucket,
    reader: &ArchiveReader,
    object: Object,
    directory: &ObjectDirectory,
    mut output: PackOutput,
) -> io::Result<Object> {
    let object = Object { directory: directory.put(&mut output), ..object };
    let trailer = checksummed(object.to_bytes());
    output.bytes.extend_from_slice(&trailer);
    output.bytes.extend_from_slice(&(trailer.len() as u32).to_le_bytes());

    put_once(bucket, &reader.folder.path_of(reader.stream, &object), output.bytes.into())?;
    Ok(object)
}

/// What a whole object says of itself, if that is intact. It is needed only once the directory that names it is lost.
pub(super) fn read_trailer(bytes: &Bytes) -> Option<Object> {
    let (rest, length) = bytes.split_last_chunk()?;
    let start = rest.len().checked_sub(u32::from_le_bytes(*length) as usize)?;
    Object::from_bytes(checked(bytes.slice(start..rest.len()))?).ok()
}

pub(super) fn checksummed(body: Bytes) -> Bytes {
    (checksum(&body), body).to_bytes()
}

pub(super) fn checked(bytes: Bytes) -> Option<Bytes> {
    let (sum, body) = <(u32, Bytes)>::from_bytes(bytes).ok()?;
    (sum == checksum(&body)).then_some(body)
}

pub(super) fn put_and_verify(bucket: &dyn Bucket, path: &str, bytes: Bytes) -> io::Result<()> {
    bucket.put(path, bytes.clone())?;
    verify(bucket, path, &bytes)
}

/// The same, and deletes what fails. A deletion may take effect late, so `path` must never be put again.
fn put_once(bucket: &dyn Bucket, path: &str, bytes: Bytes) -> io::Result<()> {
    bucket.put(path, bytes.clone())?;
    verify(bucket, path, &bytes).inspect_err(|_| drop(bucket.delete(path)))
}

fn verify(bucket: &dyn Bucket, path: &str, bytes: &Bytes) -> io::Result<()> {
    if bucket.get(path, None)? == bytes { Ok(()) } else { Err(damaged(path)) }
}

pub(super) fn damaged(path: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("the bucket returned damaged bytes for {path}"))
}

/// What a lane's head puts in the bucket besides objects.
#[derive(Debug)]
pub struct Publication {
    pub expected: Expectation,
    /// The record that this is as of.
    pub as_of: Position,
    /// Random. Each file has a name of its own, so that a deposed head's cannot replace a newer one.
    pub id: u64,
    pub manifest: Rope,
    /// The lane's file of cutoffs if that has changed, and the epoch of its last change.
    pub cutoffs: Option<(Epoch, Rope)>,
    /// The streams with objects to [delete](super::Sweep) afterwards, and each one's last trimmed record.
    pub trimmed: Vec<(Stream, Index)>,
    /// Whether to record which file the marker is. One lane does that.
    pub records_original: bool,
    /// Whether the lane has a knock that this manifest ends.
    pub ends_knock: bool,
}

impl Publication {
    /// Objects may be deleted only after a manifest has been written (O3), for which a full folder has no room. So each
    /// lane keeps a file there that it gives up for that.
    pub(super) fn write(
        &self,
        bucket: &dyn Bucket,
        folder: RegionFolder,
        marker: Marker,
    ) -> io::Result<Standing> {
        let reserve = folder.of_reserve(self.expected.lane);
        let standing = match self.write_if_expected(bucket, folder, marker) {
            Err(error) if is_full(&error) && self.frees_room(bucket, folder)? => {
                bucket.delete(&reserve)?;
                self.write_if_expected(bucket, folder, marker)?
            }
            result => result?,
        };
        if matches!(standing, Standing::Accounted { .. }) {
            keep_reserve(bucket, folder, self.expected.lane, self.manifest.len())?;
        }
        Ok(standing)
    }

    /// What its manifest is called, in a bucket with this marker.
    pub fn name(&self, marker: Marker) -> String {
        self.expected.name_file(self.as_of, self.id, marker)
    }

    fn frees_room(&self, bucket: &dyn Bucket, folder: RegionFolder) -> io::Result<bool> {
        for (stream, last) in &self.trimmed {
            if !bucket.list(&folder.of_stream(*stream), &sortable(last + 1))?.is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// O8: changes nothing unless the bucket is as expected.
    fn write_if_expected(
        &self,
        bucket: &dyn Bucket,
        folder: RegionFolder,
        marker: Marker,
    ) -> io::Result<Standing> {
        let standing = self.expected.survey(bucket, folder, marker)?;
        if !matches!(standing, Standing::Accounted { .. }) {
            return Ok(standing);
        }
        if self.records_original {
            marker.record_as_original(bucket, folder)?;
        }
        let (lane, name) = (self.expected.lane, self.name(marker));
        let (manifests, cutoffs) = (folder.of_manifests(lane), folder.of_cutoffs(lane));
        if let Some((epoch, body)) = self.cutoffs.clone() {
            put_twice(bucket, &format!("{cutoffs}/{}-{name}", sortable(epoch.0)), body.into_bytes())?;
        }
        put_twice(bucket, &format!("{manifests}/{name}"), self.manifest.clone().into_bytes())?;
        // Of two histories that both passed the survey, at least one now sees the other's manifest.
        let names = self.expected.list_manifests(bucket, folder, marker)?;
        if let Some(as_of) = self.expected.first_foreign(&names) {
            return Ok(Standing::Foreign(as_of));
        }
        for older in names.iter().filter(|listed| **listed < name) {
            bucket.delete(&format!("{manifests}/{older}"))?;
        }
        if self.ends_knock {
            bucket.delete(&folder.of_knock(lane))?;
        }
        Ok(Standing::Accounted { manifest: Some(self.as_of), lacking: None })
    }
}

/// Puts the lane's reserve back, if the bucket is a folder and has room.
pub(super) fn keep_reserve(
    bucket: &dyn Bucket,
    folder: RegionFolder,
    lane: Lane,
    manifest_bytes: usize,
) -> io::Result<()> {
    let (is_folder, reserve) = (bucket.identify(&folder.of_marker())?.is_some(), folder.of_reserve(lane));
    if is_folder && !exists(bucket, &reserve)? {
        // It must not compress.
        let mut bytes = vec![0; MIN_RESERVE_BYTES.max(8 * manifest_bytes)];
        fastrand::Rng::with_seed(lane.0.into()).fill(&mut bytes);
        bucket.put(&reserve, bytes.into()).ok();
    }
    Ok(())
}

pub(super) fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// A restore can do nothing without a lane's manifest, and there is no disk left by then to repair it from.
fn put_twice(bucket: &dyn Bucket, path: &str, body: Bytes) -> io::Result<()> {
    let bytes = checksummed(body);
    put_once(bucket, path, bytes.clone())?;
    put_once(bucket, &format!("{path}{SECOND_COPY}"), bytes)
}

/// Whether one of a manifest's two copies is there, and passes its checksum.
pub(super) fn is_intact(bucket: &dyn Bucket, path: &str, is_second_copy: bool) -> io::Result<bool> {
    let suffix = if is_second_copy { SECOND_COPY } else { "" };
    Ok(unless_lost(bucket.get(&format!("{path}{suffix}"), None))?.and_then(checked).is_some())
}

/// The body of the lane's newest manifest, if it has any.
pub fn read_manifest(bucket: &dyn Bucket, folder: RegionFolder, lane: Lane) -> io::Result<Option<Bytes>> {
    read_newest(bucket, &folder.of_manifests(lane), "~")
}

/// The lane's last file of cutoffs that is not lost, and has nothing from after this epoch.
pub fn read_cutoffs(
    bucket: &dyn Bucket,
    folder: RegionFolder,
    lane: Lane,
    through: Epoch,
) -> io::Result<Option<Bytes>> {
    unless_lost(read_newest(bucket, &folder.of_cutoffs(lane), &sortable(through.0 + 1))).map(Option::flatten)
}

/// The lane's later files of cutoffs, newest first, but for any that are lost.
pub fn read_cutoffs_after(
    bucket: &dyn Bucket,
    folder: RegionFolder,
    lane: Lane,
    after: Epoch,
) -> io::Result<impl Iterator<Item = io::Result<Bytes>>> {
    let folder = folder.of_cutoffs(lane);
    let names = bucket.list_after(&folder, &sortable(after.0 + 1), "~")?;
    let read = move |name| Ok(unless_lost(bucket.get(&format!("{folder}/{name}"), None))?.and_then(checked));
    Ok(names.into_iter().rev().map(read).filter_map(Result::transpose))
}

fn read_newest(bucket: &dyn Bucket, folder: &str, end: &str) -> io::Result<Option<Bytes>> {
    let mut names = bucket.list(folder, end)?;
    loop {
        match read_last_sound(bucket, folder, &names) {
            // A cluster that is still running may have replaced it since the listing.
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                if std::mem::replace(&mut names, bucket.list(folder, end)?) == names {
                    return Err(error);
                }
            }
            result => return result,
        }
    }
}

/// The newest may be damaged, or have failed its verification. Then its copy, or the one before it, is still there.
/// One that the bucket fails to give may be sound, so only its copy may take its place.
fn read_last_sound(bucket: &dyn Bucket, folder: &str, names: &[String]) -> io::Result<Option<Bytes>> {
    let mut damage = None;
    for copies in names.chunk_by(|one, next| next.strip_suffix(SECOND_COPY) == Some(one)).rev() {
        let mut failure = None;
        for path in copies.iter().rev().map(|name| format!("{folder}/{name}")) {
            match bucket.get(&path, None).and_then(|bytes| checked(bytes).ok_or_else(|| damaged(&path))) {
                Ok(body) => return Ok(Some(body)),
                Err(error) if error.kind() == io::ErrorKind::InvalidData => damage = Some(error),
                Err(error) if is_loss(&error) => return Err(failure.unwrap_or(error)),
                Err(error) => failure = Some(error),
            }
        }
        failure.map_or(Ok(()), Err)?;
    }
    damage.map_or(Ok(None), Err)
}

#[cfg(test)]
mod tests {
    use sennit_wire::{Header, Stamp};

    use super::*;
    use crate::{Archive, MemoryBucket, Trim, TrimLimit};

    /// It fails every read of these names.
    struct Refusing(MemoryBucket, &'static [&'static str]);

    impl Bucket for Refusing {
        fn get(&self, path: &str, range: Option<std::ops::Range<u64>>) -> io::Result<Bytes> {
            match self.1.iter().any(|name| path.ends_with(name)) {
                true => Err(io::Error::other("503 SlowDown")),
                false => self.0.get(path, range),
            }
        }

        fn put(&self, path: &str, bytes: Bytes) -> io::Result<()> {
            self.0.put(path, bytes)
        }

        fn delete(&self, path: &str) -> io::Result<()> {
            self.0.delete(path)
        }

        fn list(&self, folder: &str, end: &str) -> io::Result<Vec<String>> {
            self.0.list(folder, end)
        }

        fn folders(&self) -> io::Result<Vec<String>> {
            self.0.folders()
        }
    }

    /// BUG-3345 and 4080.
    #[test]
    fn only_its_copy_stands_in_for_a_manifest_that_the_bucket_fails_to_give() {
        let (bucket, folder) = (MemoryBucket::default(), RegionFolder::default());
        let path = |name| format!("{}/{name}", folder.of_manifests(Lane(0)));
        put_twice(&bucket, &path("1"), "old".into()).unwrap();
        put_twice(&bucket, &path("2"), "new".into()).unwrap();
        let read = |refused| {
            read_manifest(&Refusing(bucket.clone(), refused), folder, Lane(0)).map_err(|error| error.kind())
        };
        assert_eq!(read(&["/2.copy"]), Ok(Some("new".into())));
        assert_eq!(read(&["/2.copy", "/2"]), Err(io::ErrorKind::Other));
        bucket.put(&path("2"), "damaged".into()).unwrap();
        assert_eq!(read(&["/2.copy"]), Err(io::ErrorKind::Other));
        bucket.put(&path("2.copy"), "damaged".into()).unwrap();
        assert_eq!(read(&[]), Ok(Some("old".into())));
    }

    /// BUG-2320. Record 12 closes the last entries' epoch, and an empty epoch follows.
    #[test]
    fn a_trim_can_end_where_an_objects_last_entries_are_closed() {
        let records = Vec::from_iter((1..=24).map(|index| {
            let mut header = Header::default();
            header.stream_state.position.index = index;
            header.stream_state.clock = Stamp::end_of(Epoch(1));
            (header.stream_state.closed, header.stream_state.newest_entry) = (Epoch(index / 12), Epoch(1));
            Record::assemble(header, &[], &[])
        }));
        let reader = |roots| {
            ArchiveReader::new(
                RegionFolder::default(),
                records[0].header().stream,
                Archive { roots, ..Archive::default() },
            )
        };
        let bucket = MemoryBucket::default();
        let object = upload(&bucket, &reader(Vec::new()), 1, 1, &records).unwrap().object;
        let limit = TrimLimit { stamp: Stamp::end_of(Epoch(1)), deps: None, gaps_through: 0 };
        assert_eq!(reader(vec![object]).trim_scan(&bucket, Trim::default(), limit).unwrap().index(), 12);
    }
}
