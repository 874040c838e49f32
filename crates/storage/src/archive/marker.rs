//! The file that tells a region's bucket from any other, such as the bare mount point of a folder that failed to mount.
//!
//! Every job that writes to the bucket, or that judges its objects, looks for this file, and fails without it. So a
//! node that sees another bucket puts nothing there, and calls nothing lost.
//!
//! A copy of a folder has the same bytes. So a second file records the marker's inode, and a marker that has been copied
//! to the same mount point counts as absent. A copy at another location is one that an operator has named on purpose.

use std::io;

use bytes::Bytes;
use sennit_wire::{Wire, checksum};

use super::reader::unless_lost;
use super::writer::{checked, checksummed, damaged};
use super::{Bucket, FileIdentity, RegionFolder};

/// Ends every marker but [the oldest](super::legacy).
pub(super) const LAST_LINE: &str = "The names of its manifests have this file's checksum.\n";

/// What a node last found where its region's identity should be.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Wire)]
pub enum Marker {
    /// The bucket has not answered.
    #[default]
    Unknown,
    /// With the file's checksum. Two nodes that find the same one see the same bucket, or copies of it.
    Present(u32),
    /// The bucket is new, or was emptied, or is another one.
    Absent,
    /// The bucket itself is not there, or has only just been named.
    NoBucket,
}

impl Marker {
    /// Looks in the bucket, and becomes what it finds there. `known` is what the node found last.
    pub(super) fn find(
        &mut self,
        bucket: &dyn Bucket,
        folder: RegionFolder,
        known: Self,
    ) -> io::Result<Self> {
        let is_not_found = |error: &io::Error| error.kind() == io::ErrorKind::NotFound;
        let result;
        (*self, result) = match read_surely(bucket, &folder.of_marker(), known) {
            Ok(bytes) => match is_copy(bucket, folder, checksum(&bytes)) {
                Ok(false) => (Self::Present(checksum(&bytes)), Ok(())),
                Ok(true) => (Self::Absent, Ok(())),
                Err(error) => (Self::Unknown, Err(error)),
            },
            Err(error) if !is_not_found(&error) => (Self::Unknown, Err(error)),
            Err(_) => match bucket.folders() {
                Ok(_) => (Self::Absent, Ok(())),
                Err(error) if is_not_found(&error) => (Self::NoBucket, Err(error)),
                Err(error) => (Self::Unknown, Err(error)),
            },
        };
        result.map(|()| *self)
    }

    /// The same, but fails unless the marker is there.
    pub(super) fn expect(
        &mut self,
        bucket: &dyn Bucket,
        folder: RegionFolder,
        known: Self,
    ) -> io::Result<()> {
        match self.find(bucket, folder, known)? {
            Self::Present(_) => Ok(()),
            _ => Err(io::Error::other(format!(
                "the bucket has no file {}, or only a copy of it",
                folder.of_marker()
            ))),
        }
    }

    /// Records which file this marker is, unless that has been done.
    pub(super) fn record_as_original(self, bucket: &dyn Bucket, folder: RegionFolder) -> io::Result<()> {
        let (Self::Present(marker), Some(file)) = (self, bucket.identify(&folder.of_marker())?) else {
            return Ok(());
        };
        if read_original(bucket, folder, marker, &file.location)?.is_none() {
            bucket.put(&folder.of_original(), checksummed((marker, file).to_bytes()))?;
        }
        Ok(())
    }

    pub fn is_present(self) -> bool {
        matches!(self, Self::Present(_))
    }

    pub fn is_missing(self) -> bool {
        matches!(self, Self::Absent | Self::NoBucket)
    }
}

/// Either difference alone is harmless: `chown` changes the time, and some file systems give each mount its own inodes.
fn is_copy(bucket: &dyn Bucket, folder: RegionFolder, marker: u32) -> io::Result<bool> {
    let Some(file) = bucket.identify(&folder.of_marker())? else { return Ok(false) };
    let original = read_original(bucket, folder, marker, &file.location)?;
    Ok(original.is_some_and(|it| it.inode != file.inode && it.changed_ns != file.changed_ns))
}

/// The file that had this marker at this location, if that was recorded.
fn read_original(
    bucket: &dyn Bucket,
    folder: RegionFolder,
    marker: u32,
    location: &str,
) -> io::Result<Option<FileIdentity>> {
    let bytes = unless_lost(bucket.get(&folder.of_original(), None))?;
    let recorded = bytes.and_then(checked).and_then(|body| <(u32, FileIdentity)>::from_bytes(body).ok());
    Ok(recorded.filter(|(of, file)| *of == marker && file.location == location).map(|(_, file)| file))
}

/// Damage on the way must not look like another marker, so a new one is read twice. Damage at rest does no harm, since
/// every node sees the same.
fn read_surely(bucket: &dyn Bucket, path: &str, known: Marker) -> io::Result<Bytes> {
    let bytes = bucket.get(path, None)?;
    if known == Marker::Present(checksum(&bytes)) || bucket.get(path, None)? == bytes {
        Ok(bytes)
    } else {
        Err(damaged(path))
    }
}

/// O10: takes an unused folder for one restore, and marks it. `id` is random, and the same if that restore is run again.
///
/// A bucket need not have conditional writes. Each restore writes its own name and then looks for others, so of two
/// that race, at least one sees the other.
pub fn claim(bucket: &dyn Bucket, folder: RegionFolder, id: u64, marker_id: u64) -> io::Result<()> {
    let (restores, name) = (folder.of_restores(), format!("{id:016x}"));
    let has_rival = |names: &[String]| names.iter().any(|other| !other.starts_with(&name));
    let taken =
        || io::Error::other("another restore or cluster has taken it; give the new one another prefix");
    let names = bucket.list(&restores, "~")?;
    if has_rival(&names)
        || (names.is_empty() && unless_lost(bucket.get(&folder.of_marker(), None))?.is_some())
    {
        return Err(taken());
    }
    let own = format!("{restores}/{name}");
    bucket.put(&own, Bytes::from_static(b"A restore has filled this folder.\n"))?;
    if has_rival(&bucket.list(&restores, "~")?) {
        return bucket.delete(&own).and(Err(taken()));
    }
    write_marker(bucket, folder, marker_id)
}

/// Makes the bucket this region's. The file's path has the region's UUID. `id` must be random.
pub(super) fn write_marker(bucket: &dyn Bucket, folder: RegionFolder, id: u64) -> io::Result<()> {
    let text = format!("This folder belongs to a region of Sennit.\n{id:016x}\n{LAST_LINE}");
    bucket.put(&folder.of_marker(), text.into())
}
