//! The buckets that a region's settings can name.

mod folder;
mod s3;
mod s3_http;

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use sennit_storage::{Bucket, FileIdentity};

use self::folder::FolderBucket;
use self::s3::S3Bucket;
pub use self::s3_http::Retries;

/// Opens `s3://BUCKET/PREFIX`, or a folder. It makes no request.
pub fn open(location: &str, retries: Retries) -> io::Result<Arc<dyn Bucket>> {
    match location.split_once("://") {
        Some(("s3", _)) => Ok(Arc::new(S3Bucket::open(location, retries)?)),
        None if !location.is_empty() => Ok(Arc::new(FolderBucket::new(location.into()))),
        _ => Err(io::Error::other("a bucket is a folder, or looks like s3://BUCKET/PREFIX")),
    }
}

/// The bucket that a region's settings name. It is opened by its first request, so that the engine never waits for
/// that, and so that a URL which this node cannot open fails each request, and shows in `sennit status`.
pub struct RegionBucket {
    pub location: Option<String>,
    opened: Mutex<Option<Arc<dyn Bucket>>>,
}

impl RegionBucket {
    pub fn new(location: Option<String>) -> Self {
        Self { location, opened: Mutex::default() }
    }

    fn opened(&self) -> io::Result<Arc<dyn Bucket>> {
        let location = self.location.as_ref().ok_or_else(|| io::Error::other("the region has no bucket"))?;
        let mut opened = self.opened.lock();
        let bucket = opened.clone().map_or_else(|| open(location, Retries::Brief), Ok)?;
        Ok(opened.insert(bucket).clone())
    }
}

impl Bucket for RegionBucket {
    fn put(&self, path: &str, bytes: Bytes) -> io::Result<()> {
        self.opened()?.put(path, bytes)
    }

    fn get(&self, path: &str, range: Option<Range<u64>>) -> io::Result<Bytes> {
        self.opened()?.get(path, range)
    }

    fn delete(&self, path: &str) -> io::Result<()> {
        self.opened()?.delete(path)
    }

    fn list(&self, folder: &str, end: &str) -> io::Result<Vec<String>> {
        self.opened()?.list(folder, end)
    }

    fn list_after(&self, folder: &str, after: &str, end: &str) -> io::Result<Vec<String>> {
        self.opened()?.list_after(folder, after, end)
    }

    fn folders(&self) -> io::Result<Vec<String>> {
        self.opened()?.folders()
    }

    fn identify(&self, path: &str) -> io::Result<Option<FileIdentity>> {
        self.opened()?.identify(path)
    }

    fn keeps_versions(&self, path: &str) -> io::Result<bool> {
        self.opened()?.keeps_versions(path)
    }
}

#[cfg(test)]
mod tests {
    use sennit_storage::RegionFolder;

    use super::*;

    /// BUG-4080. Reading a folder fails every time, as reading under a throttled prefix does.
    #[test]
    fn a_read_that_always_fails_is_no_loss_though_the_marker_can_be_read() {
        let root = tempfile::tempdir().unwrap();
        let bucket = open(root.path().to_str().unwrap(), Retries::Brief).unwrap();
        let folder = RegionFolder::default();
        let object = format!("{}/0/0/object", folder.name());
        std::fs::create_dir_all(root.path().join(&object)).unwrap();
        bucket.put(&folder.of_marker(), "marker".into()).unwrap();
        assert_eq!(bucket.get(&object, None).unwrap_err().kind(), io::ErrorKind::IsADirectory);
    }
}
