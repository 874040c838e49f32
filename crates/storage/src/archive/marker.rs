//! The file that tells a region's bucket from any other, such as the bare mount point of a folder that failed to mount.
//!
//! Every job that writes to the bucket, or that judges its objects, looks for this file, and fails without it. So a
//! node that sees another bucket puts nothing there, and calls nothing lost.

use std::io;

use bytes::Bytes;
use sennit_wire::Wire;

use super::{Bucket, RegionFolder};

/// What a node last found where its region's identity should be.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Wire)]
pub enum Marker {
    /// The bucket has not answered.
    #[default]
    Unknown,
    Present,
    /// The bucket is new, or was emptied, or is another one.
    Absent,
    /// The bucket itself is not there, or has only just been named.
    NoBucket,
}

impl Marker {
    /// Also returns the bucket's error, if it gave one.
    pub(super) fn find(bucket: &dyn Bucket, folder: RegionFolder) -> (Self, io::Result<()>) {
        let is_not_found = |error: &io::Error| error.kind() == io::ErrorKind::NotFound;
        match bucket.get(&folder.of_marker(), None) {
            Ok(_) => (Self::Present, Ok(())),
            Err(error) if !is_not_found(&error) => (Self::Unknown, Err(error)),
            Err(_) => match bucket.folders() {
                Ok(_) => (Self::Absent, Ok(())),
                Err(error) if is_not_found(&error) => (Self::NoBucket, Err(error)),
                Err(error) => (Self::Unknown, Err(error)),
            },
        }
    }

    pub fn is_missing(self) -> bool {
        matches!(self, Self::Absent | Self::NoBucket)
    }
}

/// Makes the bucket this region's. Only the file's path matters, which has the region's UUID.
pub fn write_marker(bucket: &dyn Bucket, folder: RegionFolder) -> io::Result<()> {
    bucket.put(&folder.of_marker(), Bytes::from_static(b"This folder belongs to a region of Sennit.\n"))
}
