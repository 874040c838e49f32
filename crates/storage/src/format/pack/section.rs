//! A section: some bytes of a pack, compressed with zstd if that makes them smaller.

use std::borrow::Cow;
use std::cell::RefCell;
use std::io::{self, Cursor};
use std::ops::Range;

use sennit_wire::{Wire, checksum};
use zstd::bulk::{Compressor, Decompressor};
use zstd::zstd_safe::{CParameter, ParamSwitch, compress_bound};

use crate::format::BLOCK_BYTES;

/// Every replica compresses every byte. These take a quarter less time than level 1, and JSON is 1 to 5% larger. See journal/940.
const ZSTD_LEVEL: i32 = -3;
const ZSTD_MIN_MATCH_BYTES: u32 = 6;

/// A block ends with the record that fills it, and no record is larger than a frame on the wire.
const MAX_PLAIN_BYTES: usize = 2 * sennit_wire::frame::MAX_FRAME_BYTES;

thread_local! {
    // Making a context takes longer than using it on a section.
    static COMPRESSOR: RefCell<Compressor<'static>> = RefCell::new(compressor().expect("the settings are valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

fn compressor() -> io::Result<Compressor<'static>> {
    let mut zstd = Compressor::new(ZSTD_LEVEL)?;
    zstd.set_parameter(CParameter::MinMatch(ZSTD_MIN_MATCH_BYTES))?;
    // A negative level would do without Huffman codes, and text would take half as much again.
    zstd.set_parameter(CParameter::LiteralCompressionMode(ParamSwitch::Enable))?;
    // A section's own checksum is taken after compression. This one makes a fault before that into damage, which is repaired.
    zstd.include_checksum(true)?;
    Ok(zstd)
}

/// Where a section is, and what it must hold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Wire)]
pub struct Section {
    pub offset: u64,
    pub stored_bytes: u32,
    /// The same as `stored_bytes` if it is not compressed.
    plain_bytes: u32,
    /// Of the stored bytes.
    sum: u32,
}

/// The bytes of a pack from `offset` on.
#[derive(Debug, Default)]
pub struct PackOutput {
    pub offset: u64,
    pub bytes: Vec<u8>,
}

impl PackOutput {
    pub fn end(&self) -> u64 {
        self.offset + self.bytes.len() as u64
    }

    /// Adds zeros, so that what follows shares no disk block with what went before.
    pub fn pad(&mut self) {
        self.bytes.resize((self.end().next_multiple_of(BLOCK_BYTES) - self.offset) as usize, 0);
    }

    /// One section for all that has been put since `offset`, by which that can be verified at once.
    pub fn section_from(&self, offset: u64) -> Section {
        let stored = &self.bytes[(offset - self.offset) as usize..];
        Section {
            offset,
            stored_bytes: stored.len() as u32,
            plain_bytes: stored.len() as u32,
            sum: checksum(stored),
        }
    }

    pub fn put(&mut self, plain: &[u8]) -> Section {
        assert!(plain.len() <= MAX_PLAIN_BYTES, "a chunk of {} bytes could not be read back", plain.len());
        let (offset, start) = (self.end(), self.bytes.len());
        self.bytes.reserve(compress_bound(plain.len()));
        let mut output = Cursor::new(&mut self.bytes);
        output.set_position(start as u64);
        let compressed_bytes = COMPRESSOR.with_borrow_mut(|zstd| zstd.compress_to_buffer(plain, &mut output));
        if !compressed_bytes.is_ok_and(|bytes| bytes < plain.len()) {
            self.bytes.truncate(start);
            self.bytes.extend_from_slice(plain);
        }
        Section { plain_bytes: plain.len() as u32, ..self.section_from(offset) }
    }
}

impl Section {
    pub fn range(&self) -> Range<u64> {
        self.offset..self.offset.saturating_add(self.stored_bytes.into())
    }

    pub fn copied_to(self, offset: u64) -> Self {
        Self { offset, ..self }
    }

    /// Whether these are the bytes that were stored at its range.
    pub fn is_intact(&self, stored: &[u8]) -> bool {
        stored.len() == self.stored_bytes as usize && checksum(stored) == self.sum
    }

    /// Its plain bytes, if it is intact within `bytes`, which were read at `offset`.
    pub fn open<'a>(&self, offset: u64, bytes: &'a [u8]) -> Option<Cow<'a, [u8]>> {
        let start = usize::try_from(self.offset.checked_sub(offset)?).ok()?;
        let stored = bytes.get(start..)?.get(..self.stored_bytes as usize)?;
        let plain_bytes = self.plain_bytes as usize;
        if !self.is_intact(stored) || plain_bytes > MAX_PLAIN_BYTES {
            None
        } else if plain_bytes == stored.len() {
            Some(stored.into())
        } else {
            let plain = DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress(stored, plain_bytes)).ok();
            plain.filter(|plain| plain.len() == plain_bytes).map(Cow::Owned)
        }
    }

    /// Like [`Self::open`], for a section that holds one value.
    pub fn value<T: Wire>(&self, offset: u64, bytes: &[u8]) -> Option<T> {
        T::from_bytes(self.open(offset, bytes)?.into_owned().into()).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Compaction does not decompress what it writes, so a fault in the compressor must show when that is read.
    #[test]
    fn a_section_that_was_damaged_before_its_checksum_was_taken_never_gives_wrong_bytes() {
        let (mut random, mut out) = (fastrand::Rng::with_seed(1), PackOutput::default());
        let plain =
            String::from_iter((0..50).map(|_| format!("{{\"order\":{}}}", random.u32(..)))).into_bytes();
        let section = out.put(&plain);
        assert!(out.bytes.len() < plain.len() && section.open(0, &out.bytes).unwrap() == plain);
        for bit in 0..8 * out.bytes.len() {
            let mut stored = out.bytes.clone();
            stored[bit / 8] ^= 1 << (bit % 8);
            assert!(
                Section { sum: checksum(&stored), ..section }.open(0, &stored).is_none_or(|it| it == plain)
            );
        }
    }
}
