//! [Parity](super::pack::parity) for a bundle in a segment.
//!
//! A bundle's records have no checksums of their own. So without this, a bad byte in a different record on each replica
//! would cost them all.

use std::io;

use bytes::Bytes;
use sennit_wire::Record;

use super::BLOCK_BYTES;
use super::index::Location;
use super::item::{HEADER_BYTES, Item, ItemHeader, ItemKind, MetaRecord};
use super::names::SegmentId;
use super::pack::parity::{self, Stripes};
use crate::disk::{Disk, read_or_zero};

/// The first format that has it.
pub const SINCE: u32 = 7;

pub fn of(location: Location, bundle: &Record) -> Bytes {
    parity::of(location.body_at(), bundle.bytes()).into()
}

/// The bundle whose item is at this offset, unless its damage is more than its parity can mend. It reads no item of `max_bytes` or more.
pub fn read_mended(
    disk: &dyn Disk,
    id: SegmentId,
    max_bytes: u64,
    offset: u64,
) -> io::Result<Option<Record>> {
    let read_item = |offset: u64, kind| -> io::Result<_> {
        let mut front = [0; HEADER_BYTES];
        read_or_zero(disk, &id.file_name(), offset, &mut front)?;
        let fits = |it: &ItemHeader| it.kind == kind && u64::from(it.body_bytes) < max_bytes;
        let Some(header) = ItemHeader::decode(&front, id.salt, offset).filter(fits) else {
            return Ok(None);
        };
        let mut body = vec![0; header.body_bytes as usize];
        read_or_zero(disk, &id.file_name(), offset + HEADER_BYTES as u64, &mut body)?;
        Ok(Some((header, body)))
    };
    let Some((header, mut body)) = read_item(offset, ItemKind::History)? else { return Ok(None) };
    let location = Location { offset, body_bytes: header.body_bytes };
    let (start, end) = (location.body_at(), location.end());
    // The bundle may have ended its write, and the next begins a block.
    let next = match read_item(end, ItemKind::MetaRecord)? {
        None => read_item(end.next_multiple_of(BLOCK_BYTES), ItemKind::MetaRecord)?,
        next => next,
    };
    let next = next.and_then(|(header, body)| header.item(&body));
    let Some(Item::MetaRecord(meta)) = next else { return Ok(None) };
    let MetaRecord::Parity(stripes) = *meta else { return Ok(None) };
    for group in Stripes::of(start..end).groups_of(start..end) {
        let parity = stripes.get((group.parity.start - end) as usize..(group.parity.end - end) as usize);
        let data = &mut body[(group.data.start - start) as usize..(group.data.end - start) as usize];
        group.mend(data, parity.unwrap_or_default());
    }
    Ok(if let Some(Item::History(bundle)) = header.item(&body) { Some(bundle) } else { None })
}
