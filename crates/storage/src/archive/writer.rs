//! Everything that changes a bucket: uploads, manifests and deletions.

use std::io;

use bytes::Bytes;
use sennit_wire::{Epoch, Index, Lane, Position, Record, Stream, Wire, bundle, checksum};

use super::{Archive, Bucket, NewestEntries, Object, ObjectDirectory, RegionFolder, Upload, sortable};
use crate::format::pack::PackOutput;

/// An object ends with the record that takes it to this size. Its uploader holds it in memory three times over.
pub const MAX_OBJECT_BYTES: u64 = 32 << 20;

/// A block is read with one request, so this sets how fast one stream replays from a distant bucket.
const BLOCK_BYTES: usize = 2 << 20;

/// Makes an object of consecutive records, the first of which has the record `first`. It returns only once the
/// bucket has given the same bytes back. `id` must be random.
pub fn upload(
    bucket: &dyn Bucket,
    (folder, archive): (RegionFolder, &Archive),
    id: u64,
    first: Index,
    records: &[Record],
) -> io::Result<Upload> {
    assert!(
        first > archive.index() && records[0].header().indexes().contains(&first),
        "an archive only grows"
    );
    assert!(records.is_sorted_by(|one, next| next.first_index() <= one.index() + 1), "an object has no gap");
    // The last record closes an epoch. A trim of that epoch must end there, and cannot split a bundle.
    let (earlier, closing) = records.split_at(records.len() - 1);
    let (records, mut output) = ([&bundle(earlier)[..], closing].concat(), PackOutput::default());
    let last = records.last().expect("an object has a record").header();

    let (mut blocks, mut rest) = (Vec::new(), &records[..]);
    while !rest.is_empty() {
        let mut bytes = 0;
        let has_room = |record: &&Record| {
            bytes += record.bytes().len();
            bytes - record.bytes().len() < BLOCK_BYTES
        };
        let block;
        (block, rest) = rest.split_at(rest.iter().take_while(has_room).count());
        blocks.push((*block[block.len() - 1].stream_state(), output.put(&block.to_vec().to_bytes())));
    }
    let (mut added, mut newest) = (NewestEntries::default(), archive.newest.clone());
    records.iter().flat_map(Record::chunks).for_each(|chunk| added.raise(chunk.shard, chunk.newest));
    added.0.retain(|shard, stamp| newest.0.get(shard).is_none_or(|before| before < stamp));
    newest.0.extend(&added.0);
    let (children, follows_a_gap) = (archive.children_of_next().to_vec(), first > archive.index() + 1);
    let directory = ObjectDirectory {
        children,
        blocks,
        newest,
        open_reservations: last.open_reservations.clone(),
        follows_a_gap,
    };
    // A bundle that repeats records counts as nothing. That can only make retention keep more.
    let mut next = first;
    let is_new = |it: &&Record| std::mem::replace(&mut next, it.index() + 1) <= it.first_index();
    let bytes: u64 = records.iter().filter(is_new).map(|it| it.bytes().len() as u64).sum();
    let object = Object {
        number: archive.object_count() + 1,
        id,
        first,
        end: last.stream_state,
        total_bytes: archive.total_bytes() + bytes,
        directory: output.put(&directory.to_bytes()),
    };

    let path = folder.path_of(last.stream, &object);
    put_and_verify(bucket, &path, output.bytes.into())?;
    Ok(Upload { object, newest: added })
}

/// What fails is deleted if possible, so `path` must be one that nothing refers to.
fn put_and_verify(bucket: &dyn Bucket, path: &str, bytes: Bytes) -> io::Result<()> {
    bucket.put(path, bytes.clone())?;
    let verified = bucket.get(path, None).and_then(|stored| match stored == bytes {
        true => Ok(()),
        false => Err(damaged(path)),
    });
    verified.inspect_err(|_| drop(bucket.delete(path)))
}

pub(super) fn damaged(path: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("the bucket returned damaged bytes for {path}"))
}

/// What a lane's head puts in the bucket besides objects, and what it deletes.
#[derive(Debug)]
pub struct Publication {
    pub lane: Lane,
    /// The record that this is as of.
    pub as_of: Position,
    /// Random. Each file has a name of its own, so that a deposed head's cannot replace a newer one.
    pub id: u64,
    pub manifest: Bytes,
    /// The lane's explicit trims if they have changed, and an epoch that none of them came after.
    pub cutoffs: Option<(Epoch, Bytes)>,
    /// Retention has taken this epoch, so no restore can go back before it.
    pub expired: Epoch,
    /// The streams with objects to delete, and each one's last trimmed record.
    pub trimmed: Vec<(Stream, Index)>,
}

impl Publication {
    pub(super) fn write(self, bucket: &dyn Bucket, folder: RegionFolder) -> io::Result<()> {
        let name =
            |first: u64| format!("{}-{}-{:016x}", sortable(first), sortable(self.as_of.index), self.id);
        if let Some((epoch, body)) = self.cutoffs {
            let cutoffs = folder.of_cutoffs(self.lane);
            put_checksummed(bucket, &format!("{cutoffs}/{}", name(epoch.0)), body)?;
            if let Some(oldest_needed) = bucket.list(&cutoffs, &sortable(self.expired.0 + 1))?.pop() {
                delete_before(bucket, &cutoffs, &oldest_needed)?;
            }
        }
        let (manifests, name) = (folder.of_manifests(self.lane), name(self.as_of.generation.0));
        put_checksummed(bucket, &format!("{manifests}/{name}"), self.manifest)?;
        delete_before(bucket, &manifests, &name)?;
        // O3: the manifest went first, so it never names an object that is gone. Objects that no archive took go too.
        (self.trimmed.iter()).try_for_each(|(stream, last)| {
            delete_before(bucket, &folder.of_stream(*stream), &sortable(last + 1))
        })
    }
}

fn put_checksummed(bucket: &dyn Bucket, path: &str, body: Bytes) -> io::Result<()> {
    put_and_verify(bucket, path, (checksum(&body), body).to_bytes())
}

/// The body of the lane's newest manifest, if it has any.
pub fn read_manifest(bucket: &dyn Bucket, folder: RegionFolder, lane: Lane) -> io::Result<Option<Bytes>> {
    read_newest(bucket, &folder.of_manifests(lane), "~")
}

/// The lane's explicit trims, without any that came after this epoch.
pub fn read_cutoffs(
    bucket: &dyn Bucket,
    folder: RegionFolder,
    lane: Lane,
    through: Epoch,
) -> io::Result<Option<Bytes>> {
    read_newest(bucket, &folder.of_cutoffs(lane), &sortable(through.0 + 1))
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

/// The newest may be one that failed its verification. Then the one before it is still there.
fn read_last_sound(bucket: &dyn Bucket, folder: &str, names: &[String]) -> io::Result<Option<Bytes>> {
    let mut error = None;
    for path in names.iter().rev().map(|name| format!("{folder}/{name}")) {
        match <(u32, Bytes)>::from_bytes(bucket.get(&path, None)?) {
            Ok((sum, body)) if sum == checksum(&body) => return Ok(Some(body)),
            _ => error = Some(damaged(&path)),
        }
    }
    error.map_or(Ok(None), Err)
}

fn delete_before(bucket: &dyn Bucket, folder: &str, end: &str) -> io::Result<()> {
    bucket.list(folder, end)?.iter().try_for_each(|name| bucket.delete(&format!("{folder}/{name}")))
}
