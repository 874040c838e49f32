//! Telling an object that the bucket cannot read from a bucket that is failing.
//!
//! A server that checks its own sums never returns damaged bytes. It answers with an error, or cuts the body short, just as
//! in an outage, and so does a folder on a bad sector. So an object counts as damaged if it fails time after time, while
//! its region's marker is read between every two attempts.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use sennit_storage::{Bucket, FileIdentity, RegionFolder};

/// If requests fail at random, at whatever rate, fewer than one read in 100,000 is then mistaken for damage.
const CONFIRMATIONS: usize = 8;

const MAX_REMEMBERED: usize = 1024;

pub struct DamageFinder {
    bucket: Arc<dyn Bucket>,
    /// The same bucket, with brief retries.
    probe: Arc<dyn Bucket>,
    /// The objects that were last found to be damaged, for which a restore should not wait again.
    damaged: Mutex<BTreeSet<String>>,
}

impl DamageFinder {
    pub fn new(bucket: Arc<dyn Bucket>, probe: Arc<dyn Bucket>) -> Self {
        Self { bucket, probe, damaged: Mutex::default() }
    }

    fn marker_answers(&self, path: &str) -> bool {
        let marker = path.split('/').next().and_then(RegionFolder::parse).map(RegionFolder::of_marker);
        marker.is_some_and(|marker| marker != path && self.probe.get(&marker, None).is_ok())
    }
}

/// Whether the error leaves open what has become of the object.
fn is_unexplained(error: &io::Error) -> bool {
    !matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof)
}

impl Bucket for DamageFinder {
    fn get(&self, path: &str, range: Option<Range<u64>>) -> io::Result<Bytes> {
        let was_damaged = self.damaged.lock().remove(path);
        let mut result = if was_damaged { &self.probe } else { &self.bucket }.get(path, range.clone());
        for _ in 0..if was_damaged { 1 } else { CONFIRMATIONS } {
            if !result.as_ref().is_err_and(is_unexplained) || !self.marker_answers(path) {
                return result;
            }
            result = self.probe.get(path, range.clone());
        }
        match result {
            Err(error) if is_unexplained(&error) => {
                let mut damaged = self.damaged.lock();
                if damaged.len() < MAX_REMEMBERED {
                    damaged.insert(path.into());
                }
                Err(io::Error::new(ErrorKind::InvalidData, format!("the bucket cannot read {path}: {error}")))
            }
            result => result,
        }
    }

    fn put(&self, path: &str, bytes: Bytes) -> io::Result<()> {
        self.bucket.put(path, bytes)
    }

    fn delete(&self, path: &str) -> io::Result<()> {
        self.bucket.delete(path)
    }

    fn list(&self, folder: &str, end: &str) -> io::Result<Vec<String>> {
        self.bucket.list(folder, end)
    }

    fn list_after(&self, folder: &str, after: &str, end: &str) -> io::Result<Vec<String>> {
        self.bucket.list_after(folder, after, end)
    }

    fn folders(&self) -> io::Result<Vec<String>> {
        self.bucket.folders()
    }

    fn identify(&self, path: &str) -> io::Result<Option<FileIdentity>> {
        self.bucket.identify(path)
    }
}

#[cfg(test)]
mod tests {
    use sennit_storage::read_manifest;
    use sennit_wire::{Lane, Wire, checksum};

    use super::*;
    use crate::bucket::{Retries, open};

    /// BUG-3341. Reading a folder fails, as reading a bad sector does.
    #[test]
    fn an_object_that_always_fails_is_damaged_only_if_the_marker_does_not() {
        let root = tempfile::tempdir().unwrap();
        let bucket = open(root.path().to_str().unwrap(), Retries::Brief).unwrap();
        let folder = RegionFolder::default();
        let object = format!("{}/0/0/object", folder.name());
        std::fs::create_dir_all(root.path().join(&object)).unwrap();
        assert_eq!(bucket.get(&object, None).unwrap_err().kind(), ErrorKind::IsADirectory);

        bucket.put(&folder.of_marker(), "marker".into()).unwrap();
        assert_eq!(bucket.get(&object, None).unwrap_err().kind(), ErrorKind::InvalidData);

        std::fs::remove_dir(root.path().join(&object)).unwrap();
        bucket.put(&object, "mended".into()).unwrap();
        assert_eq!(bucket.get(&object, None).unwrap(), "mended");
    }

    /// BUG-3345.
    #[test]
    fn a_copy_that_the_bucket_cannot_read_is_passed_over() {
        let root = tempfile::tempdir().unwrap();
        let bucket = open(root.path().to_str().unwrap(), Retries::Brief).unwrap();
        let (folder, body) = (RegionFolder::default(), Bytes::from("manifest"));
        let path = format!("{}/0/manifests/1", folder.name());
        bucket.put(&folder.of_marker(), "marker".into()).unwrap();
        bucket.put(&path, (checksum(&body), body.clone()).to_bytes()).unwrap();
        std::fs::create_dir(root.path().join(format!("{path}.copy"))).unwrap();
        assert_eq!(read_manifest(&*bucket, folder, Lane(0)).unwrap(), Some(body));
    }
}
