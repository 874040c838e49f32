//! Where in its segment a large record goes, so that it can be written from the memory that it is in.
//!
//! A direct write takes whole pages of memory to whole blocks of a file. So a record can be written in place only if its
//! offset and its address agree, modulo a block. An item of padding before it makes them agree, whatever the address is.
//!
//! ```text
//! file    │ … │ padding │ header  front │ whole blocks │ back │ next item … │
//! from    └──── the job's buffer ───────┴─ the record ─┴─ the job's buffer ─┘
//! ```
//!
//! Most devices would accept multiples of 512 bytes, and so less padding. But NVMe gets a separate command wherever a write's
//! memory breaks inside a page, and a command that covers part of a 4 KiB sector must read that sector first.
//!
//! See journal/656.

use std::ops::Range;

use sennit_wire::Record;

use crate::format::BLOCK_BYTES;
use crate::format::item::HEADER_BYTES;

/// A smaller record is copied. At this size, padding adds 3% to the log on average.
const MIN_IN_PLACE_BYTES: usize = 64 << 10;

/// [`Placement::ByChecksum`] pads one record in this many.
const RECORDS_PER_PADDING: u32 = 7;

/// How the store chooses the padding before a record. A folder reads the same whichever wrote it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Placement {
    /// No padding, so nearly every record is copied. The same calls give the same files.
    #[default]
    Packed,
    /// What a node uses. Its files depend on the allocator.
    ByAddress,
    /// For simulations: records of any size are padded as if their checksums were addresses.
    ByChecksum,
}

impl Placement {
    /// The length of the padding, with its header, to put at `offset` before the record's item. It may be zero.
    pub(crate) fn padding_bytes(self, record: &Record, offset: u64) -> u64 {
        let address = match self {
            Self::ByAddress if record.bytes().len() >= MIN_IN_PLACE_BYTES => address_of(record.bytes()),
            Self::ByChecksum if record.sum().is_multiple_of(RECORDS_PER_PADDING) => record.sum().into(),
            _ => return 0,
        };
        padding_to(address, offset)
    }
}

fn padding_to(address: u64, offset: u64) -> u64 {
    let gap = address.wrapping_sub(offset + HEADER_BYTES as u64) % BLOCK_BYTES;
    let is_too_short_for_an_item = (1..HEADER_BYTES as u64).contains(&gap);
    if is_too_short_for_an_item { gap + BLOCK_BYTES } else { gap }
}

/// The part of a record that need not be copied, if its first byte goes at `offset`. That is whole pages, or nothing.
pub(crate) fn in_place(record: &[u8], offset: u64) -> Range<usize> {
    if record.len() < MIN_IN_PLACE_BYTES || address_of(record) % BLOCK_BYTES != offset % BLOCK_BYTES {
        return 0..0;
    }
    let front = (offset.next_multiple_of(BLOCK_BYTES) - offset) as usize;
    front..record.len() - (record.len() - front) % BLOCK_BYTES as usize
}

fn address_of(bytes: &[u8]) -> u64 {
    bytes.as_ptr().addr() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn padding_lets_a_record_at_any_address_be_written_in_whole_pages() {
        let memory = vec![0; MIN_IN_PLACE_BYTES + 2 * BLOCK_BYTES as usize];
        for (start, offset) in (0..BLOCK_BYTES as usize).flat_map(|it| [(it, 4096), (it, 12_345)]) {
            let record = &memory[start..][..MIN_IN_PLACE_BYTES + start % 1000];
            let padding = padding_to(address_of(record), offset);
            assert!(padding == 0 || (16..16 + BLOCK_BYTES).contains(&padding));

            let body_at = offset + padding + HEADER_BYTES as u64;
            let part = in_place(record, body_at);
            assert!(part.len() + 2 * BLOCK_BYTES as usize > record.len());
            for number in [address_of(&record[part.clone()]), part.len() as u64, body_at + part.start as u64]
            {
                assert!(number.is_multiple_of(BLOCK_BYTES));
            }
            assert!(in_place(record, body_at + 512).is_empty());
        }
    }
}
