//! The file that holds a checkpoint's states, if they are large. Each state is a run of [blobs](super::blob).

use std::io;

use bytes::Bytes;

use super::blob;
use super::names::SegmentId;
use crate::disk::{Disk, is_full, read_or_zero};

/// Each blob is synced before the next is written, so a write of the log waits behind no more than this.
pub const PART_BYTES: usize = 1 << 20;

/// What a state of this size takes in the file.
pub fn stored_bytes(state_bytes: u64) -> u64 {
    state_bytes + state_bytes.div_ceil(PART_BYTES as u64) * blob::PREFIX_BYTES as u64
}

/// Durably writes one blob, and makes the file if that is the first. Returns false if there is no room.
pub fn write_part(disk: &dyn Disk, id: SegmentId, offset: u64, body: &[u8]) -> io::Result<bool> {
    let (name, mut bytes) = (id.states_name(), Vec::new());
    blob::put(&mut bytes, body);
    let created = if offset == 0 { disk.create(&name).and_then(|()| disk.sync_folder()) } else { Ok(()) };
    match created.and_then(|()| disk.write_at(&name, offset, &bytes)) {
        Err(error) if is_full(&error) => Ok(false),
        written => written.and_then(|()| disk.sync(&name)).map(|()| true),
    }
}

/// The state at this offset, unless it is unfinished or damaged.
pub fn read(disk: &dyn Disk, id: SegmentId, mut offset: u64, state_bytes: u64) -> io::Result<Option<Bytes>> {
    let (name, mut state, mut part) = (id.states_name(), Vec::new(), Vec::new());
    while (state.len() as u64) < state_bytes {
        let body_bytes = (state_bytes - state.len() as u64).min(PART_BYTES as u64) as usize;
        part.resize(blob::PREFIX_BYTES + body_bytes, 0);
        if offset >= super::MAX_NUMBER {
            return Ok(None);
        }
        read_or_zero(disk, &name, offset, &mut part)?;
        let Some(body) = blob::body(&part) else { return Ok(None) };
        state.extend_from_slice(body);
        offset += part.len() as u64;
    }
    Ok(Some(state.into()))
}
