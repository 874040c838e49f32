//! Replaces and locks the small files that commands keep, such as a cluster's, or a bookmark's.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use sennit_protocol::FolderId;

use crate::error::NodeError;
use crate::resources::random;

#[derive(Clone, Copy)]
pub enum Secrecy {
    Public = 0o644,
    Secret = 0o600,
    /// What the file had, or whatever the umask allows.
    Usual = 0o666,
}

pub(crate) fn folder_id(path: &Path) -> io::Result<FolderId> {
    let metadata = fs::metadata(path)?;
    let created = metadata.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    Ok(FolderId { inode: metadata.ino(), created_ns: created.unwrap_or_default().as_nanos() as u64 })
}

/// Like [`replace`], and makes any folder that is missing.
pub fn write_file(path: &Path, text: &str, secrecy: Secrecy) -> Result<(), NodeError> {
    let written = create_folder(folder_of(path)).and_then(|()| replace(path, text, secrecy));
    written.map_err(|cause| NodeError::Unwritable { path: path.into(), cause })
}

/// Durably makes the folder, and any above it, if they are missing.
pub(crate) fn create_folder(folder: &Path) -> io::Result<()> {
    let folder = std::path::absolute(folder)?;
    let missing = folder.ancestors().take_while(|ancestor| !ancestor.exists()).count();
    fs::create_dir_all(&folder)?;
    folder.ancestors().take(missing).try_for_each(sync_folder_of)
}

/// Replaces a file all at once, since another process may be reading it. A power cut cannot undo that afterwards.
pub fn replace(path: &Path, text: &str, secrecy: Secrecy) -> io::Result<()> {
    let old = match fs::metadata(path) {
        Ok(old) if old.is_file() => Some(old),
        Ok(_) => return Err(io::Error::other("it is not a regular file")),
        Err(error) if error.kind() == io::ErrorKind::NotFound => None,
        Err(error) => return Err(error),
    };
    let path = &behind_links(path);
    let draft = path.with_extension(format!("{:08x}.draft", u32::from_le_bytes(random())));
    let mut file = OpenOptions::new().write(true).create_new(true).mode(secrecy as u32).open(&draft)?;
    let kept = old.filter(|_| matches!(secrecy, Secrecy::Usual));
    let written = kept
        .map_or(Ok(()), |old| file.set_permissions(old.permissions()))
        .and_then(|()| file.write_all(text.as_bytes()))
        .and_then(|()| file.sync_all());
    written.and_then(|()| fs::rename(&draft, path)).inspect_err(|_| drop(fs::remove_file(&draft)))?;
    sync_folder_of(path)
}

/// Where a chain of symbolic links ends, even if no file is there yet. The caller has ruled out a loop.
fn behind_links(path: &Path) -> PathBuf {
    fs::read_link(path).map_or_else(|_| path.into(), |target| behind_links(&folder_of(path).join(target)))
}

/// Makes the creation, renaming or removal of `path` durable.
pub fn sync_folder_of(path: &Path) -> io::Result<()> {
    File::open(folder_of(path))?.sync_all()
}

fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Waits for any other command that is changing the file, and keeps others waiting until the result is dropped.
/// The caller then reads the file, and replaces it at most once.
pub fn lock(path: &Path) -> io::Result<File> {
    loop {
        // NFS locks only a file that is open for writing. But replacing one needs no permission to write it.
        let file = OpenOptions::new().write(true).open(path).or_else(|_| File::open(path))?;
        file.lock()?;
        // Whoever had the lock before may have put another file in this one's place.
        if file.metadata()?.ino() == fs::metadata(path)?.ino() {
            return Ok(file);
        }
    }
}

/// Like [`lock`], for one of a cluster's files.
pub fn lock_file(path: &Path) -> Result<File, NodeError> {
    lock(path).map_err(|cause| NodeError::Unreadable { path: path.into(), cause })
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{PermissionsExt, symlink};
    use std::os::unix::net::UnixListener;

    use super::*;

    /// BUG-3814.
    #[test]
    fn the_file_behind_a_link_is_replaced_and_keeps_its_mode() {
        let folder = tempfile::tempdir().unwrap();
        let (link, file) = (folder.path().join("link"), folder.path().join("file"));
        symlink("file", &link).unwrap();
        replace(&link, "first", Secrecy::Usual).unwrap();
        fs::set_permissions(&file, fs::Permissions::from_mode(0o660)).unwrap();
        replace(&link, "second", Secrecy::Usual).unwrap();
        assert!(link.is_symlink());
        assert_eq!(fs::read_to_string(&file).unwrap(), "second");
        assert_eq!(file.metadata().unwrap().mode() & 0o777, 0o660);
    }

    #[test]
    fn only_a_regular_file_is_replaced() {
        let folder = tempfile::tempdir().unwrap();
        let (socket, circle) = (folder.path().join("socket"), folder.path().join("circle"));
        let _listener = UnixListener::bind(&socket).unwrap();
        symlink("circle", &circle).unwrap();
        for path in [socket, circle] {
            assert!(replace(&path, "", Secrecy::Usual).is_err() && !path.is_file());
        }
    }
}
