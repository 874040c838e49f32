//! Writes one batch to the log: one copy, one write and one sync.

use std::slice;

use sennit_wire::checksum;

use crate::disk::is_full;
use crate::format::item::{HEADER_BYTES, ItemHeader, ItemKind};
use crate::format::{BLOCK_BYTES, names};
use crate::writer::{ItemBody, WriteBatch};
use crate::{Disk, Failure, Scratch};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Written {
    Synced,
    /// The disk was full, and the batch took the ballast's place.
    SyncedOverBallast,
    NoRoom,
}

pub fn write(batch: &mut WriteBatch, disk: &dyn Disk, scratch: &mut Scratch) -> Result<Written, Failure> {
    let length = (batch.end - batch.offset).next_multiple_of(BLOCK_BYTES) + batch.clear_bytes;
    let buffer = scratch.aligned(length as usize);
    encode(batch, buffer);

    let name = batch.segment.file_name();
    let attempt = || {
        match (batch.offset, batch.may_reuse_a_file) {
            (0, true) => disk.create_or_reuse(&name)?,
            (0, false) => disk.create(&name)?,
            _ => {}
        }
        disk.write_at(&name, batch.offset, buffer)
    };
    let written = match attempt() {
        Err(error) if is_full(&error) => {
            disk.remove(names::LOG_BALLAST).and_then(|()| attempt()).map(|()| Written::SyncedOverBallast)
        }
        result => result.map(|()| Written::Synced),
    };
    let written = match written {
        Err(error) if is_full(&error) => return Ok(Written::NoRoom),
        result => result.map_err(|error| Failure::new("writing the log", &error))?,
    };
    disk.sync(&name).map_err(|error| Failure::new("syncing the log", &error))?;
    if batch.offset == 0 {
        disk.sync_folder().map_err(|error| Failure::new("syncing the data folder", &error))?;
    }
    // Freed here, to spare the protocol's thread.
    batch.bodies = Vec::new();
    Ok(written)
}

fn encode(batch: &WriteBatch, buffer: &mut [u8]) {
    let mut end = 0;
    for (number, body) in batch.bodies.iter().enumerate() {
        let (kind, fragments) = match body {
            ItemBody::Record(kind, record) => (*kind, slice::from_ref(record.bytes())),
            ItemBody::Meta(fragments) => (ItemKind::MetaRecord, &fragments[..]),
        };
        let (start, body_at) = (end, end + HEADER_BYTES);
        end = body_at;
        for fragment in fragments {
            buffer[end..end + fragment.len()].copy_from_slice(fragment);
            end += fragment.len();
        }
        let header = ItemHeader {
            kind,
            in_checkpoint: number < batch.checkpoint_items,
            body_bytes: (end - body_at) as u32,
            body_sum: match body {
                ItemBody::Record(_, record) => record.sum(),
                ItemBody::Meta(_) => checksum(&buffer[body_at..end]),
            },
        };
        let offset = batch.offset + start as u64;
        buffer[start..body_at].copy_from_slice(&header.encode(batch.segment.salt, offset));
    }
    buffer[end..].fill(0);
}
