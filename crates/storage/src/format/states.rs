//! The file that holds a checkpoint's states, if they are large. Each state is a run of [blobs](super::blob).

use std::io;

use bytes::Bytes;
use sennit_wire::checksum;

use super::blob;
use super::names::SegmentId;
use crate::disk::{Disk, is_full, read_or_zero};

/// Each blob is synced before the next is written, so a write of the log waits behind no more than this.
pub const PART_BYTES: usize = 1 << 20;

/// What a state of this size takes in the file.
pub fn stored_bytes(state_bytes: u64) -> u64 {
    state_bytes + state_bytes.div_ceil(PART_BYTES as u64) * blob::PREFIX_BYTES as u64
}

/// Why a state cannot be read.
#[derive(PartialEq, Eq)]
pub enum Flaw {
    /// The file is missing, or ends with the part that is bad, as it may after a power cut.
    Unfinished,
    Damaged,
}

/// Mixes a blob's place into its checksum, or out of it again, so that it is intact nowhere else.
fn toggle_place(blob: &mut [u8], id: SegmentId, offset: u64) {
    let place = checksum([id.number, id.salt, offset].map(u64::to_le_bytes).as_flattened());
    blob.iter_mut().zip(place.to_le_bytes()).for_each(|(byte, mask)| *byte ^= mask);
}

/// Durably writes one blob, and makes the file if that is the first. Returns false if there is no room.
pub fn write_part(disk: &dyn Disk, id: SegmentId, offset: u64, body: &[u8]) -> io::Result<bool> {
    let (name, mut bytes) = (id.states_name(), Vec::new());
    blob::put(&mut bytes, body);
    toggle_place(&mut bytes, id, offset);
    let created = if offset == 0 { disk.create(&name).and_then(|()| disk.sync_folder()) } else { Ok(()) };
    match created.and_then(|()| disk.write_at(&name, offset, &bytes)) {
        Err(error) if is_full(&error) => Ok(false),
        written => written.and_then(|()| disk.sync(&name)).map(|()| true),
    }
}

/// The state at this offset.
pub fn read(
    disk: &dyn Disk,
    id: SegmentId,
    mut offset: u64,
    state_bytes: u64,
) -> io::Result<Result<Bytes, Flaw>> {
    let (name, mut state, mut part) = (id.states_name(), Vec::new(), Vec::new());
    while (state.len() as u64) < state_bytes {
        let body_bytes = (state_bytes - state.len() as u64).min(PART_BYTES as u64) as usize;
        part.resize(blob::PREFIX_BYTES + body_bytes, 0);
        if offset >= super::MAX_NUMBER {
            return Ok(Err(Flaw::Damaged));
        }
        read_or_zero(disk, &name, offset, &mut part)?;
        toggle_place(&mut part, id, offset);
        offset += part.len() as u64;
        let Some(body) = blob::body(&part) else {
            let mut next = [0; blob::PREFIX_BYTES];
            read_or_zero(disk, &name, offset, &mut next)?;
            return Ok(Err(if next == [0; blob::PREFIX_BYTES] { Flaw::Unfinished } else { Flaw::Damaged }));
        };
        state.extend_from_slice(body);
    }
    Ok(Ok(state.into()))
}
