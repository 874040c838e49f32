//! A blob: some bytes under a checksum. Every file but a segment is made of these.
//!
//! ```text
//! checksum:u32  length:u32  body
//! ```

use std::io;

use bytes::Bytes;
use sennit_wire::{checksum, take_slice, take_u32};

use crate::disk::{Disk, is_full, read_or_zero};

pub const PREFIX_BYTES: usize = 8;

/// Appends a blob, and returns its whole length.
pub fn put(out: &mut Vec<u8>, body: &[u8]) -> u32 {
    let start = out.len();
    out.extend_from_slice(&[0; 4]);
    out.extend_from_slice(&(body.len() as u32).to_le_bytes());
    out.extend_from_slice(body);
    let sum = checksum(&out[start + 4..]);
    out[start..start + 4].copy_from_slice(&sum.to_le_bytes());
    (out.len() - start) as u32
}

/// The body of the blob that fills `bytes`, if it is intact.
pub fn body(bytes: &[u8]) -> Option<&[u8]> {
    let mut input = bytes;
    let (sum, length) = (take_u32(&mut input).ok()?, take_u32(&mut input).ok()?);
    let body = take_slice(&mut input, length as usize).ok()?;
    (input.is_empty() && checksum(&bytes[4..]) == sum).then_some(body)
}

/// The body of the blob that opens a file, if it is intact.
pub fn read_first(disk: &dyn Disk, name: &str, file_bytes: u64) -> io::Result<Option<Bytes>> {
    let mut prefix = [0; PREFIX_BYTES];
    read_or_zero(disk, name, 0, &mut prefix)?;
    let length = PREFIX_BYTES + take_u32(&mut &prefix[4..]).unwrap_or(0) as usize;
    if length as u64 > file_bytes {
        return Ok(None);
    }
    let mut bytes = vec![0; length];
    read_or_zero(disk, name, 0, &mut bytes)?;
    Ok(body(&bytes).is_some().then(|| Bytes::from(bytes).slice(PREFIX_BYTES..)))
}

/// Whether the place of a file's first blob can be read, and has never been written.
pub fn is_unwritten(disk: &dyn Disk, name: &str) -> bool {
    let mut prefix = [0; PREFIX_BYTES];
    disk.read_at(name, 0, &mut prefix).is_ok() && prefix == [0; PREFIX_BYTES]
}

/// Durably writes a file of one blob. Returns false, and leaves no file, if there is no room.
pub fn write_file(disk: &dyn Disk, name: &str, body: &[u8]) -> io::Result<bool> {
    let mut bytes = Vec::new();
    put(&mut bytes, body);
    match disk.create(name).and_then(|()| disk.write_at(name, 0, &bytes)) {
        Err(error) if is_full(&error) => return disk.remove(name).map(|()| false),
        written => written?,
    }
    disk.sync(name)?;
    disk.sync_folder().map(|()| true)
}
