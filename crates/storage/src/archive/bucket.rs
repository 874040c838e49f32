//! What the store needs of an object store.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::{Mutex, MutexGuard};

use bytes::Bytes;
use sennit_wire::Wire;

/// S3 lists this many in one request.
pub const NAMES_PER_PAGE: usize = 1000;

/// Objects, under paths such as `folder/name`. Every call blocks, and ends within some time limit.
///
/// It is not trusted to answer, to return the right bytes, or to keep an object. It need not support conditional writes.
pub trait Bucket: Send + Sync {
    /// Stores an object whole or not at all, and returns once it would survive a power cut.
    fn put(&self, path: &str, bytes: Bytes) -> io::Result<()>;

    /// Part of an object, or all of it. The error is `NotFound` if there is no such object. If the object ends
    /// before the range does, there are fewer bytes, or the error is `UnexpectedEof`. Those kinds and `InvalidData` mean a
    /// loss, so a refusal, a timeout or a server's error must have another.
    fn get(&self, path: &str, range: Option<Range<u64>>) -> io::Result<Bytes>;

    /// It is no error if there is no such object.
    fn delete(&self, path: &str) -> io::Result<()>;

    /// The names of a folder's objects that sort before `end`, ascending.
    fn list(&self, folder: &str, end: &str) -> io::Result<Vec<String>>;

    /// Those of them that sort after `after`. A versioned bucket then need not pass over the deleted ones before.
    fn list_after(&self, folder: &str, after: &str, end: &str) -> io::Result<Vec<String>> {
        let mut names = self.list(folder, end)?;
        names.retain(|name| name.as_str() > after);
        Ok(names)
    }

    /// The names of the folders at the top.
    fn folders(&self) -> io::Result<Vec<String>>;

    /// What tells an object from a copy of it, if the bucket is a folder.
    fn identify(&self, _path: &str) -> io::Result<Option<FileIdentity>> {
        Ok(None)
    }

    /// Whether it keeps an object that is deleted, as an old version. `path` must exist.
    fn keeps_versions(&self, _path: &str) -> io::Result<bool> {
        Ok(false)
    }
}

/// What a file system knows of a file, and `cp` and `rsync` cannot preserve.
#[derive(Clone, Debug, PartialEq, Eq, Wire)]
pub struct FileIdentity {
    /// The bucket, as the region's settings name it.
    pub location: String,
    pub inode: u64,
    /// Its `ctime`.
    pub changed_ns: u64,
}

/// A bucket for tests and the simulator.
#[derive(Debug, Default)]
pub struct MemoryBucket(Mutex<BTreeMap<String, Bytes>>);

impl MemoryBucket {
    pub fn objects(&self) -> MutexGuard<'_, BTreeMap<String, Bytes>> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

impl Clone for MemoryBucket {
    fn clone(&self) -> Self {
        Self(Mutex::new(self.objects().clone()))
    }
}

impl Bucket for MemoryBucket {
    fn put(&self, path: &str, bytes: Bytes) -> io::Result<()> {
        self.objects().insert(path.into(), bytes);
        Ok(())
    }

    fn get(&self, path: &str, range: Option<Range<u64>>) -> io::Result<Bytes> {
        let object = self.objects().get(path).cloned().ok_or(io::ErrorKind::NotFound)?;
        let within = |offset: u64| offset.min(object.len() as u64) as usize;
        Ok(range.map_or(object.clone(), |range| object.slice(within(range.start)..within(range.end))))
    }

    fn delete(&self, path: &str) -> io::Result<()> {
        self.objects().remove(path);
        Ok(())
    }

    fn list(&self, folder: &str, end: &str) -> io::Result<Vec<String>> {
        let paths = format!("{folder}/")..format!("{folder}/{end}");
        Ok(self.objects().range(paths).map(|(path, _)| path[folder.len() + 1..].to_owned()).collect())
    }

    fn folders(&self) -> io::Result<Vec<String>> {
        let objects = self.objects();
        let folders: BTreeSet<_> = objects.keys().filter_map(|path| Some(path.split_once('/')?.0)).collect();
        Ok(folders.into_iter().map(String::from).collect())
    }
}
