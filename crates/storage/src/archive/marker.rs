//! The file that tells a region's bucket from any other, such as the bare mount point of a folder that failed to mount.
//!
//! Every job that writes to the bucket, or that judges its objects, looks for this file, and fails without it. So a
//! node that sees another bucket puts nothing there, and calls nothing lost.

use std::io;

use bytes::Bytes;
use sennit_wire::{Wire, checksum};

use super::writer::damaged;
use super::{Bucket, RegionFolder};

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
    /// Looks in the bucket, and becomes what it finds there.
    pub(super) fn find(&mut self, bucket: &dyn Bucket, folder: RegionFolder) -> io::Result<Self> {
        let is_not_found = |error: &io::Error| error.kind() == io::ErrorKind::NotFound;
        let result;
        (*self, result) = match read_twice(bucket, &folder.of_marker()) {
            Ok(bytes) => (Self::Present(checksum(&bytes)), Ok(())),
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
    pub(super) fn expect(&mut self, bucket: &dyn Bucket, folder: RegionFolder) -> io::Result<()> {
        match self.find(bucket, folder)? {
            Self::Present(_) => Ok(()),
            _ => Err(io::Error::other(format!("the bucket has no file {}", folder.of_marker()))),
        }
    }

    pub fn is_present(self) -> bool {
        matches!(self, Self::Present(_))
    }

    pub fn is_missing(self) -> bool {
        matches!(self, Self::Absent | Self::NoBucket)
    }
}

/// Damage on the way must not look like another marker. Damage at rest does no harm, since every node sees the same.
fn read_twice(bucket: &dyn Bucket, path: &str) -> io::Result<Bytes> {
    let bytes = bucket.get(path, None)?;
    if bucket.get(path, None)? == bytes { Ok(bytes) } else { Err(damaged(path)) }
}

/// Makes the bucket this region's. The file's path has the region's UUID. `id` must be random.
pub fn write_marker(bucket: &dyn Bucket, folder: RegionFolder, id: u64) -> io::Result<()> {
    bucket.put(&folder.of_marker(), format!("This folder belongs to a region of Sennit.\n{id:016x}\n").into())
}
