//! Everything that changes a bucket: uploads, manifests and deletions.

use std::io;

use bytes::Bytes;
use sennit_wire::{Index, Lane, Position, Record, Stream, Wire, bundle, checksum};

use super::{
    Archive, Bucket, Directory, NewestEntries, Object, RegionFolder, Upload, manifest_name, sortable,
};
use crate::format::pack::Output;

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
    let (records, mut output) = ([&bundle(earlier)[..], closing].concat(), Output::default());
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
        blocks.push((*block[block.len() - 1].summary(), output.put(&block.to_vec().to_bytes())));
    }
    let (mut added, mut newest) = (NewestEntries::default(), archive.newest.clone());
    records.iter().flat_map(Record::runs).for_each(|run| added.raise(run.shard, run.newest));
    added.0.retain(|shard, stamp| newest.0.get(shard).is_none_or(|before| before < stamp));
    newest.0.extend(&added.0);
    let (children, follows_a_gap) = (archive.children_of_next().to_vec(), first > archive.index() + 1);
    let directory = Directory { children, blocks, newest, holds: last.holds.clone(), follows_a_gap };
    // A bundle that repeats records counts as nothing. That can only make retention keep more.
    let mut next = first;
    let is_new = |it: &&Record| std::mem::replace(&mut next, it.index() + 1) <= it.first_index();
    let bytes: u64 = records.iter().filter(is_new).map(|it| it.bytes().len() as u64).sum();
    let object = Object {
        number: archive.object_count() + 1,
        id,
        first,
        end: last.summary,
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

/// Stores what a lane's state said as of a record, and then deletes the lane's earlier manifests. Each has a name of
/// its own, so that a deposed head's cannot replace a newer one.
pub fn write_manifest(
    bucket: &dyn Bucket,
    (folder, lane): (RegionFolder, Lane),
    (as_of, id): (Position, u64),
    body: Bytes,
) -> io::Result<()> {
    let (manifests, name) = (folder.of_manifests(lane), format!("{}-{id:016x}", manifest_name(as_of)));
    put_and_verify(bucket, &format!("{manifests}/{name}"), (checksum(&body), body).to_bytes())?;
    delete_before(bucket, &manifests, &name)
}

/// The body of the lane's newest manifest, if it has any.
pub fn read_manifest(bucket: &dyn Bucket, folder: RegionFolder, lane: Lane) -> io::Result<Option<Bytes>> {
    let (manifests, mut error) = (folder.of_manifests(lane), None);
    // The newest may be one that failed its verification. Then the one before it is still there.
    for name in bucket.list(&manifests, "~")?.into_iter().rev() {
        let path = format!("{manifests}/{name}");
        match <(u32, Bytes)>::from_bytes(bucket.get(&path, None)?) {
            Ok((sum, body)) if sum == checksum(&body) => return Ok(Some(body)),
            _ => error = Some(damaged(&path)),
        }
    }
    error.map_or(Ok(None), Err)
}

/// Deletes the objects that end at or before `trimmed`, and with them any that no archive ever took.
pub(super) fn delete_trimmed(
    bucket: &dyn Bucket,
    folder: RegionFolder,
    stream: Stream,
    trimmed: Index,
) -> io::Result<()> {
    delete_before(bucket, &folder.of_stream(stream), &sortable(trimmed + 1))
}

fn delete_before(bucket: &dyn Bucket, folder: &str, end: &str) -> io::Result<()> {
    bucket.list(folder, end)?.iter().try_for_each(|name| bucket.delete(&format!("{folder}/{name}")))
}
