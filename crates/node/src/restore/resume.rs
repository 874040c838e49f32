//! Lets a restore that is run again keep the objects that it has already uploaded.
//!
//! A restore's id and an object's contents decide its name, so the same backup gives the same objects again. A file lists the hash of each
//! one that was read back whole. Such an object is neither sent nor read again, if the bucket still has it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{File, TryLockError};
use std::io::{self, Read, Write};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use ring::digest::{Context, SHA256};
use sennit_storage::{Bucket, FileIdentity};

/// No trailer is longer.
const TRAILER_BYTES: usize = 1024;

type Hash = [u8; 32];

/// The objects that any run has verified. Losing some of the file only costs uploads, so it is never synced.
pub(super) struct VerifiedObjects {
    hashes: Mutex<BTreeSet<Hash>>,
    file: File,
}

impl VerifiedObjects {
    /// Also keeps any other run out of the folder, since each would delete the other's objects as leftovers.
    pub fn open(path: &Path) -> io::Result<Self> {
        let (mut file, mut bytes) =
            (File::options().read(true).append(true).create(true).open(path)?, Vec::new());
        file.try_lock().map_err(|error| match error {
            TryLockError::Error(error) => error,
            TryLockError::WouldBlock => io::Error::other("another restore is running in this folder"),
        })?;
        file.read_to_end(&mut bytes)?;
        let (hashes, torn) = bytes.as_chunks();
        file.set_len((bytes.len() - torn.len()) as u64)?;
        Ok(Self { hashes: Mutex::new(hashes.iter().copied().collect()), file })
    }

    fn add(&self, hash: Hash) -> io::Result<()> {
        self.hashes.lock().insert(hash);
        (&self.file).write_all(&hash)
    }
}

/// One region's new bucket, as a copy uses it: each object is put, and then read back whole.
pub(super) struct Target<'a> {
    location: String,
    bucket: Arc<dyn Bucket>,
    verified: &'a VerifiedObjects,
    /// All that this run has put.
    objects: Mutex<BTreeMap<String, Stage>>,
}

enum Stage {
    Sent(Bytes, Hash),
    Skipped(Bytes),
    Done,
}

impl<'a> Target<'a> {
    pub fn new(location: String, bucket: Arc<dyn Bucket>, verified: &'a VerifiedObjects) -> Self {
        Self { location, bucket, verified, objects: Mutex::default() }
    }

    /// Deletes what earlier runs made of a backup that has changed since. A repair could take those for stand-ins.
    pub fn delete_leftovers(&self, folders: impl Iterator<Item = String>) -> io::Result<()> {
        let objects = self.objects.lock();
        for folder in folders {
            for name in self.bucket.list(&folder, "~")? {
                let path = format!("{folder}/{name}");
                if !objects.contains_key(&path) {
                    self.bucket.delete(&path)?;
                }
            }
        }
        Ok(())
    }

    fn hash(&self, path: &str, bytes: &[u8]) -> Hash {
        let mut context = Context::new(&SHA256);
        context.update(format!("{}\0{path}\0", self.location).as_bytes());
        context.update(bytes);
        context.finish().as_ref().try_into().expect("SHA-256 gives 32 bytes")
    }

    /// An object's trailer has a checksum that covers all of it, so this also notices another run's object of that name.
    fn still_has(&self, path: &str, bytes: &Bytes) -> bool {
        let last = bytes.len().saturating_sub(TRAILER_BYTES);
        self.bucket.get(path, Some(last as u64..bytes.len() as u64)).is_ok_and(|end| end == bytes[last..])
    }
}

impl Bucket for Target<'_> {
    fn put(&self, path: &str, bytes: Bytes) -> io::Result<()> {
        let hash = self.hash(path, &bytes);
        let was_verified = self.verified.hashes.lock().contains(&hash);
        let stage = if was_verified && self.still_has(path, &bytes) {
            Stage::Skipped(bytes)
        } else {
            self.bucket.put(path, bytes.clone())?;
            Stage::Sent(bytes, hash)
        };
        self.objects.lock().insert(path.into(), stage);
        Ok(())
    }

    fn get(&self, path: &str, range: Option<Range<u64>>) -> io::Result<Bytes> {
        let stage = match self.objects.lock().get_mut(path) {
            Some(stage) if range.is_none() => std::mem::replace(stage, Stage::Done),
            _ => Stage::Done,
        };
        match stage {
            Stage::Skipped(bytes) => Ok(bytes),
            Stage::Sent(bytes, hash) => {
                let stored = self.bucket.get(path, None)?;
                if stored == bytes {
                    self.verified.add(hash)?;
                }
                Ok(stored)
            }
            Stage::Done => self.bucket.get(path, range),
        }
    }

    /// The next attempt puts the same name, and a deletion that took effect late would take that object.
    fn delete(&self, _: &str) -> io::Result<()> {
        Ok(())
    }

    fn list(&self, folder: &str, end: &str) -> io::Result<Vec<String>> {
        self.bucket.list(folder, end)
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
    use sennit_storage::MemoryBucket;

    use super::*;

    /// BUG-3342.
    #[test]
    fn only_objects_that_the_restore_did_not_put_are_deleted() {
        let (folder, bucket) = (tempfile::tempdir().unwrap(), Arc::new(MemoryBucket::default()));
        let verified = VerifiedObjects::open(&folder.path().join("progress")).unwrap();
        let target = Target::new(String::new(), bucket.clone(), &verified);
        bucket.put("stream/leftover", Bytes::new()).unwrap();
        target.put("stream/object", Bytes::new()).unwrap();
        target.delete("stream/object").unwrap();
        target.delete_leftovers(["stream".into()].into_iter()).unwrap();
        assert_eq!(bucket.list("stream", "~").unwrap(), ["object"]);
    }
}
