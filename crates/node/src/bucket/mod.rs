//! The buckets that `storage.bucket` can name, and the threads that wait for them.

mod folder;
mod s3;

use std::io;
use std::path::Path;
use std::sync::Arc;

use sennit_storage::Bucket;

use self::folder::FolderBucket;
use self::s3::S3Bucket;

/// Opens `s3://BUCKET/PREFIX`, or a folder, which may be relative to `base`. It makes no request, so that a node
/// starts whether or not its bucket answers.
pub fn open(location: &str, base: &Path) -> io::Result<Arc<dyn Bucket>> {
    match location.split_once("://") {
        Some(("s3", _)) => Ok(Arc::new(S3Bucket::open(location)?)),
        None if !location.is_empty() => Ok(Arc::new(FolderBucket::new(base.join(location)))),
        _ => Err(io::Error::other("a bucket is a folder, or looks like s3://BUCKET/PREFIX")),
    }
}
