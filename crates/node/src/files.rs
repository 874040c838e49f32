//! Writes a cluster's files, with permissions that suit their contents.

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use crate::error::NodeError;
use crate::resources::random;

#[derive(Clone, Copy)]
pub enum Secrecy {
    Public = 0o644,
    Secret = 0o600,
}

/// Replaces a file all at once, since a running node may be reading it.
pub fn write_file(path: &Path, text: &str, secrecy: Secrecy) -> Result<(), NodeError> {
    let draft = path.with_extension(format!("{:08x}.draft", u32::from_le_bytes(random())));
    let write = || {
        path.parent().map(fs::create_dir_all).transpose()?;
        let mut file = OpenOptions::new().write(true).create_new(true).mode(secrecy as u32).open(&draft)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        fs::rename(&draft, path)
    };
    write().map_err(|cause| NodeError::Unwritable { path: path.into(), cause })
}
