//! Whether a lane's log accounts for what the bucket has of that lane (O8 and O9).
//!
//! It takes one listing, since a manifest's name says enough:
//!
//! ```text
//! GENERATION-INDEX-ID.MARKER.VERSIONS
//! the record that it is as of, the bucket's marker then, and how many objects each origin's archive had taken
//! ```

use std::collections::BTreeMap;
use std::sync::Arc;
use std::{fmt, io};

use sennit_wire::{Generation, Index, Lane, Origin, Position, Stream, Wire};

use super::reader::is_loss;
use super::writer::SECOND_COPY;
use super::{Bucket, Marker, Object, RegionFolder, legacy, sortable};

/// What a lane's committed state says that the bucket must look like.
#[derive(Clone)]
pub struct Expectation {
    pub lane: Lane,
    /// Whether a record is in the lane's log.
    pub is_in_log: Arc<dyn Fn(Position) -> bool + Send + Sync>,
    /// The [version](super::Archive::version) of each origin's archive.
    pub versions: Vec<u64>,
    /// The object that each stream took last, unless that is trimmed.
    pub latest: Vec<(Stream, Object)>,
    /// Whether to judge the lane's files of cutoffs too, of which there may be many.
    pub lists_cutoffs: bool,
    /// Whether to look for the latest objects even if a manifest names them.
    pub looks_for_latest: bool,
    pub swept: Swept,
}

/// How far a lane had deleted its old manifests and objects, some minutes ago. Its listings start there, since a versioned
/// bucket takes time over each name that was ever deleted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub struct Swept {
    /// It holds only for the bucket at this location, and with this marker.
    pub location: Option<String>,
    pub marker: Option<u32>,
    /// What the oldest manifest that was left is as of.
    pub manifest: Position,
    /// No object was left that ends at or before this record of its stream.
    pub objects: BTreeMap<Origin, Index>,
}

/// How a bucket compares with an [`Expectation`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// The log accounts for it. `manifest` is what the newest manifest under the present marker is as of. `lacking`
    /// is the first record of a latest object that was looked for in vain.
    Accounted { manifest: Option<Position>, lacking: Option<(Stream, Index)> },
    /// It has a file as of this record, which is not in the log.
    Foreign(Position),
    /// It lacks a committed object, and so does its manifest. A bucket that has lost an object still has the manifest.
    Behind,
}

/// The name of a manifest, or of a file of cutoffs.
pub(super) struct LaneFile {
    pub as_of: Position,
    marker: Marker,
    versions: Vec<u64>,
}

impl LaneFile {
    fn parse(name: &str) -> Option<Self> {
        let mut parts = name.trim_end_matches(SECOND_COPY).rsplit('-');
        let tags = parts.next()?;
        let (index, generation) = (parts.next()?.parse().ok()?, Generation(parts.next()?.parse().ok()?));
        let (marker, versions) = Self::parse_tags(tags).unwrap_or_default();
        Some(Self { as_of: Position { generation, index }, marker, versions })
    }

    fn parse_tags(tags: &str) -> Option<(Marker, Vec<u64>)> {
        let (marker, versions) = tags.split_once('.')?.1.split_once('.')?;
        let versions = versions.split('_').map(|it| it.parse().ok()).collect::<Option<_>>()?;
        Some((Marker::Present(u32::from_str_radix(marker, 16).ok()?), versions))
    }
}

impl Expectation {
    pub(super) fn name_file(&self, as_of: Position, id: u64, marker: Marker) -> String {
        let Marker::Present(marker) = marker else { unreachable!("O1: nothing is written without a marker") };
        let versions = Vec::from_iter(self.versions.iter().map(u64::to_string)).join("_");
        format!("{}-{id:016x}.{marker:08x}.{versions}", name_position(as_of))
    }

    fn swept_under(&self, marker: Marker) -> Option<&Swept> {
        Some(&self.swept).filter(|swept| swept.marker.map(Marker::Present) == Some(marker))
    }

    /// The lane's manifests. It has the newest, and every one of any history that shares the swept one.
    pub(super) fn list_manifests(
        &self,
        bucket: &dyn Bucket,
        folder: RegionFolder,
        marker: Marker,
    ) -> io::Result<Vec<String>> {
        let manifests = folder.of_manifests(self.lane);
        if let Some(swept) = self.swept_under(marker) {
            let names = bucket.list_after(&manifests, &name_position(swept.manifest), "~")?;
            if under(marker, &names).next().is_some() {
                return Ok(names);
            }
        }
        bucket.list(&manifests, "~")
    }

    /// Where a listing of the stream's objects may start.
    pub(super) fn swept_objects(&self, marker: Marker, stream: Stream) -> String {
        let last = self.swept_under(marker).and_then(|swept| swept.objects.get(&stream.origin));
        last.map_or_else(String::new, |last| sortable(last + 1))
    }

    /// Only reads. `marker` is the one that the bucket has now.
    pub(super) fn survey(
        &self,
        bucket: &dyn Bucket,
        folder: RegionFolder,
        marker: Marker,
    ) -> io::Result<Standing> {
        let cutoffs =
            if self.lists_cutoffs { bucket.list(&folder.of_cutoffs(self.lane), "~")? } else { Vec::new() };
        let mut names = self.list_manifests(bucket, folder, marker)?;
        if let Some(as_of) = self.first_foreign(&names).or_else(|| self.first_foreign(&cutoffs)) {
            return Ok(Standing::Foreign(as_of));
        }
        let mut lacking = None;
        for (stream, object) in &self.latest {
            let is_unnamed = |names: &[String]| -> io::Result<bool> {
                Ok(self.is_unnamed(names, marker, *stream)
                    || (stream.origin == folder.region
                        && legacy::precedes(bucket, folder, marker, names, object)?))
            };
            let is_wanted = self.looks_for_latest || is_unnamed(&names)?;
            if is_wanted && !exists(bucket, &folder.path_of(*stream, object))? {
                // A head may have named the object since the listing, and then trimmed it.
                names = self.list_manifests(bucket, folder, marker)?;
                if is_unnamed(&names)? {
                    return Ok(Standing::Behind);
                }
                lacking.get_or_insert((*stream, object.first));
            }
        }
        Ok(Standing::Accounted { manifest: under(marker, &names).map(|file| file.as_of).last(), lacking })
    }

    pub(super) fn first_foreign(&self, names: &[String]) -> Option<Position> {
        let files = names.iter().filter_map(|name| LaneFile::parse(name));
        files.map(|file| file.as_of).find(|as_of| !(self.is_in_log)(*as_of))
    }

    /// Whether there are manifests, and all are from before the stream's latest object. Those from before an operator
    /// last marked the bucket do not count, which is how a bucket that was rolled back comes into use again.
    fn is_unnamed(&self, names: &[String], marker: Marker, stream: Stream) -> bool {
        let version = |versions: &[u64]| versions.get(usize::from(stream.origin.0)).copied().unwrap_or(0);
        let named = under(marker, names).map(|file| version(&file.versions)).max();
        named.is_some_and(|named| named < version(&self.versions))
    }
}

fn name_position(as_of: Position) -> String {
    format!("{}-{}", sortable(as_of.generation.0), sortable(as_of.index))
}

/// The files that were written while the bucket had this marker, oldest first.
pub(super) fn under(marker: Marker, names: &[String]) -> impl Iterator<Item = LaneFile> {
    names.iter().filter_map(|name| LaneFile::parse(name)).filter(move |file| file.marker == marker)
}

pub(super) fn exists(bucket: &dyn Bucket, path: &str) -> io::Result<bool> {
    match bucket.get(path, Some(0..1)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        // An object that the server cannot read must not stop the uploads that would replace it.
        Err(error) if !is_loss(&error) => match is_listed(bucket, path) {
            Ok(true) => Ok(true),
            _ => Err(error),
        },
        _ => Ok(true),
    }
}

fn is_listed(bucket: &dyn Bucket, path: &str) -> io::Result<bool> {
    let (folder, name) = path.rsplit_once('/').expect("every object is in a folder");
    let listed = bucket.list_after(folder, &name[..name.len() - 1], &format!("{name}~"))?;
    Ok(listed.iter().any(|it| it == name))
}

impl fmt::Debug for Expectation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Expectation(lane {}, versions {:?})", self.lane, self.versions)
    }
}
