//! What release 0.3 left in a bucket. It cannot be converted, since a backup may be read-only.
//!
//! The names of its manifests have no marker and no counts of objects, so each is judged by its record alone.

use std::io;

use sennit_wire::checksum;

use super::marker::LAST_LINE;
use super::standing::under;
use super::{Bucket, Marker, Object, RegionFolder};

/// Whether the lane has manifests of 0.3, all from before this object of its own region, and no others that count.
pub(super) fn precedes(
    bucket: &dyn Bucket,
    folder: RegionFolder,
    marker: Marker,
    names: &[String],
    object: &Object,
) -> io::Result<bool> {
    let newest = under(Marker::Unknown, names).map(|file| file.as_of.index).max();
    if under(marker, names).next().is_some() || newest.is_none_or(|index| index > object.last()) {
        return Ok(false);
    }
    let bytes = bucket.get(&folder.of_marker(), None)?;
    if marker != Marker::Present(checksum(&bytes)) {
        return Err(io::Error::other("the bucket's marker has just changed"));
    }
    // They no longer count once an operator has marked the bucket with a later release.
    Ok(!bytes.ends_with(LAST_LINE.as_bytes()))
}
