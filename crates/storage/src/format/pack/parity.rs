//! XOR parity over an extent's sections, as in RAID 4, so that one bad sector costs no record.
//!
//! Peers cannot mend a block that each has damaged. They divide their blocks differently, a damaged frame does not
//! decompress, and its entries have no checksums of their own. So each disk must be able to mend its own.
//!
//! ```text
//! group    stripe  stripe  stripe …        aligned in the file, as sectors are
//! parity   one stripe for each group       between the extent's last section and its table
//! ```
//!
//! A bundle in a segment has the same, in [the item after it](crate::format::item::MetaRecord::Parity).
//!
//! Parity says which bits are wrong, but not in which stripe. So each is tried in turn against the section's checksum.

use std::ops::Range;

use crate::format::BLOCK_BYTES;

const STRIPES_IN_A_GROUP: u64 = 64;

/// An extent with fewer stripes than this has narrower ones, which bounds the parity's share of it.
const MIN_STRIPES: u64 = 32;

/// How an extent's sections are divided into stripes.
pub struct Stripes {
    sections: Range<u64>,
    width: u64,
}

impl Stripes {
    pub fn of(sections: Range<u64>) -> Self {
        let widest = (sections.end.saturating_sub(sections.start) / MIN_STRIPES).clamp(1, BLOCK_BYTES);
        Self { sections, width: 1 << widest.ilog2() }
    }

    /// Each group that has some of the range, and where its parity is.
    pub fn groups_of(&self, range: Range<u64>) -> impl Iterator<Item = (Range<u64>, Range<u64>)> {
        let Range { start, end } = self.sections.clone();
        (group_at(start, range.start)..=group_at(start, range.end.min(end).saturating_sub(1))).map(
            move |group| {
                let edge = |group: u64| {
                    (start - start % BLOCK_BYTES + group * STRIPES_IN_A_GROUP * BLOCK_BYTES).clamp(start, end)
                };
                (edge(group)..edge(group + 1), end + group * self.width..end + (group + 1) * self.width)
            },
        )
    }
}

/// Groups are counted from the sector in which the extent starts.
fn group_at(start: u64, offset: u64) -> u64 {
    (offset / BLOCK_BYTES).saturating_sub(start / BLOCK_BYTES) / STRIPES_IN_A_GROUP
}

/// Adds to a stripe of parity the bytes that are at this offset of the file.
fn add_to(parity: &mut [u8], offset: u64, bytes: &[u8]) {
    let column = (offset % parity.len() as u64) as usize;
    let (first, rest) = bytes.split_at(bytes.len().min(parity.len() - column));
    let xor = |sums: &mut [u8], bytes: &[u8]| sums.iter_mut().zip(bytes).for_each(|(sum, byte)| *sum ^= byte);
    xor(&mut parity[column..], first);
    rest.chunks(parity.len()).for_each(|stripe| xor(parity, stripe));
}

/// The parity of the extent that is being written.
#[derive(Debug, Default)]
pub struct ParityWriter {
    sections: Range<u64>,
    groups: Vec<Vec<u8>>,
}

impl ParityWriter {
    /// The bytes must follow those before.
    pub fn add(&mut self, mut offset: u64, mut bytes: &[u8]) {
        let start = if self.groups.is_empty() { offset } else { self.sections.start };
        self.sections = start..offset + bytes.len() as u64;
        while !bytes.is_empty() {
            let (sector, rest) =
                bytes.split_at(bytes.len().min((BLOCK_BYTES - offset % BLOCK_BYTES) as usize));
            let group = group_at(start, offset) as usize;
            self.groups.resize_with(group + 1, || vec![0; BLOCK_BYTES as usize]);
            add_to(&mut self.groups[group], offset, sector);
            (offset, bytes) = (offset + sector.len() as u64, rest);
        }
    }

    pub fn finish(self) -> Vec<u8> {
        let width = Stripes::of(self.sections).width as usize;
        let mut parity = vec![0; self.groups.len() * width];
        parity.chunks_mut(width).zip(&self.groups).for_each(|(narrow, wide)| add_to(narrow, 0, wide));
        parity
    }
}

/// Mends the `stored` bytes, if all their damage is in one stripe of the group that was read at `offset`.
pub fn mend(
    stored_at: u64,
    stored: &mut [u8],
    is_intact: impl Fn(&[u8]) -> bool,
    offset: u64,
    group: &[u8],
    mut parity: Vec<u8>,
) {
    if parity.is_empty() || is_intact(stored) {
        return;
    }
    add_to(&mut parity, offset, group);
    let mut start = 0;
    while start < stored.len() {
        let wrong_bits = &parity[((stored_at + start as u64) % parity.len() as u64) as usize..];
        let toggle = |stored: &mut [u8]| {
            stored[start..].iter_mut().zip(wrong_bits).for_each(|(byte, bits)| *byte ^= bits)
        };
        toggle(stored);
        if is_intact(stored) {
            return;
        }
        toggle(stored);
        start += wrong_bits.len();
    }
}
