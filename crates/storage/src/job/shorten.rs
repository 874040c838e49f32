//! Frees the end of a file that is too large to compact at once, and says which records are now nearest that end.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use sennit_wire::{Index, Origin, Position, Wire, checksum};

use crate::Disk;
use crate::extent_map::ExtentId;
use crate::format::BLOCK_BYTES;
use crate::format::index::{Extent, ExtentTable};
use crate::format::item::{ItemHeader, ItemKind, MetaRecord};
use crate::format::names::SegmentId;
use crate::span::{ReadFault, Span};

pub struct Shortening {
    pub id: SegmentId,
    pub log_bytes: u64,
    pub origin: Origin,
    /// For a pack, where each extent ends. Its directories follow the last, and stay.
    pub extent_ends: Vec<u64>,
    /// All that is still read from the file.
    pub spans: Vec<Span>,
    /// How much a pack may take.
    pub room_bytes: u64,
}

pub enum Shortened {
    Next {
        /// The records to move next: for some extents, all from this index on. It is empty if there is no room for any.
        firsts: BTreeMap<usize, Index>,
        /// The file's length, with its new commit marks.
        log_bytes: u64,
    },
    /// The filesystem cannot free a part of a file, so moving records would only use space.
    Impossible,
}

impl Shortening {
    pub fn extent_ends(extents: &[Extent]) -> Vec<u64> {
        let end = |extent: &Extent| match extent.table {
            ExtentTable::Packed(table) => Some(table.range().end),
            ExtentTable::Draft(_) | ExtentTable::Filed(_) => None,
        };
        extents.iter().filter_map(end).collect()
    }

    pub fn run(&self, disk: &dyn Disk) -> Result<Shortened, ReadFault> {
        let mut parts = self.live_parts(disk)?;
        parts.sort_by_key(|(place, ..)| Reverse(place.end));
        let live_end = parts.first().map_or(self.log_bytes, |(place, ..)| place.end);
        let end = self.extent_ends.last().map_or(self.log_bytes, |end| self.log_bytes.min(*end));
        // The packs that have taken records must outlive a power cut.
        disk.sync_folder()?;
        // Even an empty range is tried, beyond the file, to learn whether the filesystem can do this.
        let mut unused = live_end.next_multiple_of(BLOCK_BYTES)..end - end % BLOCK_BYTES;
        let log_bytes = if unused.is_empty() { self.log_bytes } else { self.prove_commits(disk)? };
        if unused.is_empty() {
            let beyond = self.log_bytes.next_multiple_of(BLOCK_BYTES);
            unused = beyond..beyond + BLOCK_BYTES;
        }
        match disk.punch_hole(&self.id.file_name(), unused) {
            Err(error) if error.kind() == std::io::ErrorKind::Unsupported => {
                return Ok(Shortened::Impossible);
            }
            punched => punched?,
        }
        let (mut next, mut bytes) = (BTreeMap::new(), 0);
        for (place, extent, first) in parts {
            bytes += place.end.saturating_sub(place.start);
            if bytes > self.room_bytes {
                break;
            }
            next.entry(extent.number).and_modify(|it| *it = first.min(*it)).or_insert(first);
        }
        Ok(Shortened::Next { firsts: next, log_bytes })
    }

    /// What proves a local record to be committed comes after it, and may go with the hole. So that the segment can still be
    /// scanned alone, this adds commit marks to its end. Returns its new length.
    fn prove_commits(&self, disk: &dyn Disk) -> Result<u64, ReadFault> {
        let mut newest = BTreeMap::new();
        for span in self.spans.iter().filter(|it| !self.id.is_pack && it.extent.stream.origin == self.origin)
        {
            let location = span.locations(disk)?[span.row(span.last)];
            let Position { generation, index } =
                span.header(disk, span.last, location)?.stream_state.position;
            let newest = newest.entry((span.extent.stream.lane, generation)).or_default();
            *newest = index.max(*newest);
        }
        if newest.is_empty() {
            return Ok(self.log_bytes);
        }
        let (name, start, mut marks) =
            (self.id.file_name(), self.log_bytes.next_multiple_of(BLOCK_BYTES), Vec::new());
        for ((lane, generation), index) in newest {
            let body = MetaRecord::Commit(lane, Position { generation, index }).to_bytes();
            let (body_bytes, body_sum) = (body.len() as u32, checksum(&body));
            let header =
                ItemHeader { kind: ItemKind::MetaRecord, in_checkpoint: false, body_bytes, body_sum };
            marks.extend(header.encode(self.id.salt, start + marks.len() as u64));
            marks.extend(body);
        }
        marks.resize(marks.len().next_multiple_of(BLOCK_BYTES as usize), 0);
        disk.write_at(&name, start, &marks).and_then(|()| disk.sync(&name))?;
        Ok(start + marks.len() as u64)
    }

    /// Where each live record of a segment is, or each live extent of a pack, with its first index.
    fn live_parts(&self, disk: &dyn Disk) -> Result<Vec<(Range<u64>, ExtentId, Index)>, ReadFault> {
        let mut parts = Vec::new();
        for span in &self.spans {
            if self.id.is_pack {
                let start = span.id.number.checked_sub(1).map_or(0, |before| self.extent_ends[before]);
                parts.push((start..self.extent_ends[span.id.number], span.id, span.first));
            } else {
                let locations = span.locations(disk)?;
                let live = locations[span.row(span.first)..=span.row(span.last)].iter().zip(span.first..);
                parts.extend(live.map(|(it, index)| (it.offset..it.end(), span.id, index)));
            }
        }
        Ok(parts)
    }
}
