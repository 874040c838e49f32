//! A folder as a bucket. All of a region's nodes must see the same one, as on a network file system.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use sennit_storage::{Bucket, FileIdentity};

/// Nodes may run as different users of one group. Nobody else may read their entries.
const FOLDER_MODE: u32 = 0o770;

/// What a crash leaves of a write has this after its name, and so is deleted along with its neighbours.
const DRAFT_SUFFIX: &str = ".draft";

/// The root is never created. If it is missing, its file system may not be mounted.
pub struct FolderBucket {
    root: PathBuf,
}

impl FolderBucket {
    pub fn new(root: PathBuf) -> Self {
        Self { root }
    }

    fn write(&self, path: &str, bytes: &[u8]) -> io::Result<()> {
        let (folders, _) = path.rsplit_once('/').expect("every object is in a folder");
        let mut parents = vec![self.root.clone()];
        for name in folders.split('/') {
            let folder = parents[parents.len() - 1].join(name);
            ignoring(io::ErrorKind::AlreadyExists, DirBuilder::new().mode(FOLDER_MODE).create(&folder))?;
            parents.push(folder);
        }
        let draft = self.root.join(format!("{path}{DRAFT_SUFFIX}"));
        let written =
            File::create(&draft).and_then(|mut file| file.write_all(bytes).and_then(|()| file.sync_all()));
        written.inspect_err(|_| drop(fs::remove_file(&draft)))?;
        fs::rename(&draft, self.root.join(path))?;
        // A folder that exists may have been made by another thread or node, which has yet to fsync its parent.
        parents.iter().rev().try_for_each(|folder| File::open(folder)?.sync_all())
    }

    /// It syncs the folder even if the file is gone, since an earlier attempt may have got no further. Otherwise a power cut could
    /// bring an erased object back.
    fn remove(&self, path: &str) -> io::Result<()> {
        let file = self.root.join(path);
        ignoring(io::ErrorKind::NotFound, fs::remove_file(&file))?;
        let folder = File::open(file.parent().unwrap_or(&self.root));
        ignoring(io::ErrorKind::NotFound, folder.and_then(|it| it.sync_all()))
    }

    fn read(&self, path: &str, range: Option<Range<u64>>) -> io::Result<Vec<u8>> {
        let Some(range) = range else { return fs::read(self.root.join(path)) };
        let mut bytes = vec![0; (range.end - range.start) as usize];
        File::open(self.root.join(path))?.read_exact_at(&mut bytes, range.start).map(|()| bytes)
    }

    fn explain<T>(&self, path: &str, result: io::Result<T>) -> io::Result<T> {
        result.map_err(|error| {
            io::Error::new(error.kind(), format!("{}: {error}", self.root.join(path).display()))
        })
    }
}

impl Bucket for FolderBucket {
    fn put(&self, path: &str, bytes: Bytes) -> io::Result<()> {
        self.explain(path, self.write(path, &bytes))
    }

    fn get(&self, path: &str, range: Option<Range<u64>>) -> io::Result<Bytes> {
        self.explain(path, self.read(path, range)).map(Bytes::from)
    }

    fn delete(&self, path: &str) -> io::Result<()> {
        self.explain(path, self.remove(path))
    }

    fn list(&self, folder: &str, end: &str) -> io::Result<Vec<String>> {
        self.explain("", fs::metadata(&self.root))?;
        let mut names =
            self.explain(folder, ignoring(io::ErrorKind::NotFound, names_in(&self.root.join(folder))))?;
        names.retain(|name| name.as_str() < end);
        Ok(names)
    }

    fn folders(&self) -> io::Result<Vec<String>> {
        self.explain("", names_in(&self.root))
    }

    fn identify(&self, path: &str) -> io::Result<Option<FileIdentity>> {
        let file = self.explain(path, fs::metadata(self.root.join(path)))?;
        let changed_ns =
            (file.ctime() as u64).wrapping_mul(1_000_000_000).wrapping_add(file.ctime_nsec() as u64);
        Ok(Some(FileIdentity { location: self.root.display().to_string(), inode: file.ino(), changed_ns }))
    }
}

fn names_in(folder: &Path) -> io::Result<Vec<String>> {
    let names = fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
    let mut names = names.collect::<io::Result<Vec<_>>>()?;
    names.sort();
    Ok(names)
}

fn ignoring<T: Default>(kind: io::ErrorKind, result: io::Result<T>) -> io::Result<T> {
    result.or_else(|error| if error.kind() == kind { Ok(T::default()) } else { Err(error) })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// BUG-3138.
    #[test]
    fn objects_are_in_folders_that_are_closed_to_other_users() {
        let root = tempfile::tempdir().unwrap();
        FolderBucket::new(root.path().into()).put("region/object", "entries".into()).unwrap();
        assert_eq!(fs::metadata(root.path().join("region")).unwrap().mode() & 0o007, 0);
    }
}
