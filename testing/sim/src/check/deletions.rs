//! O3, by the bucket's bytes alone. So it also holds in worlds that the other checks cannot follow, as after a restore.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use sennit_protocol::restore::Backup;
use sennit_storage::{Bucket, MemoryBucket, RegionFolder};

use super::archives::parse;

/// A restore from the newest manifests must not ask for any of these objects, which a job has just deleted.
pub fn judge(bucket: &MemoryBucket, deleted: &[String]) {
    let folders = Vec::from_iter(
        deleted
            .iter()
            .filter_map(|path| Some((RegionFolder::parse(path.split('/').next()?)?, parse(path)?.0.1))),
    );
    if folders.is_empty() {
        return;
    }
    for backup in Backup::find_all(bucket).expect("it does not fail") {
        for stream in backup.streams().filter(|stream| folders.contains(&(backup.folder(), *stream))) {
            backup.find_losses(&Without { bucket, deleted }, stream).expect("it does not fail");
        }
    }
}

struct Without<'a> {
    bucket: &'a MemoryBucket,
    deleted: &'a [String],
}

impl Bucket for Without<'_> {
    fn get(&self, path: &str, range: Option<Range<u64>>) -> io::Result<Bytes> {
        assert!(
            !self.deleted.iter().any(|it| it == path),
            "O3: an object was deleted that the backup needs: {path}"
        );
        self.bucket.get(path, range)
    }

    fn put(&self, _: &str, _: Bytes) -> io::Result<()> {
        unreachable!("a check only reads")
    }

    fn delete(&self, _: &str) -> io::Result<()> {
        unreachable!("a check only reads")
    }

    fn list(&self, folder: &str, end: &str) -> io::Result<Vec<String>> {
        self.bucket.list(folder, end)
    }

    fn folders(&self) -> io::Result<Vec<String>> {
        self.bucket.folders()
    }
}
