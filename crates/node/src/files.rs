//! Replaces and locks the small files that commands keep, such as a cluster's, or a bookmark's.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::time::UNIX_EPOCH;

use sennit_protocol::FolderId;

use crate::error::NodeError;
use crate::resources::random;

#[derive(Clone, Copy)]
pub enum Secrecy {
    Public = 0o644,
    Secret = 0o600,
    /// Whatever the umask allows.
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
    let draft = path.with_extension(format!("{:08x}.draft", u32::from_le_bytes(random())));
    let mut file = OpenOptions::new().write(true).create_new(true).mode(secrecy as u32).open(&draft)?;
    let written = file.write_all(text.as_bytes()).and_then(|()| file.sync_all());
    written.and_then(|()| fs::rename(&draft, path)).inspect_err(|_| drop(fs::remove_file(&draft)))?;
    sync_folder_of(path)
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
