//! Finds marked entries in the raw bytes of a file or an object, with no help from the code that wrote them.

use std::collections::BTreeSet;
use std::io::Read;
use std::ops::Range;

const ZSTD_MAGIC: [u8; 4] = [0x28, 0xb5, 0x2f, 0xfd];

/// LZ4 leaves a random text as it is, but for a few letters at its ends. So this much of a mark's middle is sought.
const SOUGHT: Range<usize> = 4..12;

/// A random text to put in an entry.
pub fn mark(number: usize) -> String {
    let mut random = fastrand::Rng::with_seed(number as u64);
    (0..16).map(|_| random.alphanumeric()).collect()
}

pub struct Marks(BTreeSet<Vec<u8>>);

impl Marks {
    pub fn of(numbers: impl IntoIterator<Item = usize>) -> Self {
        Self(numbers.into_iter().map(|it| mark(it).as_bytes()[SOUGHT].to_vec()).collect())
    }

    /// Whether any of them is in these bytes, or in a Zstandard frame that begins anywhere among them.
    pub fn are_in(&self, bytes: &[u8]) -> bool {
        let is_in_frame = |start: usize| {
            let (decoder, mut plain) = (zstd::Decoder::with_buffer(&bytes[start..]), Vec::new());
            // A frame that is torn counts as far as it goes.
            _ = decoder.and_then(|it| it.single_frame().read_to_end(&mut plain));
            self.are_plain_in(&plain)
        };
        self.are_plain_in(bytes) || memchr::memmem::find_iter(bytes, &ZSTD_MAGIC).any(is_in_frame)
    }

    fn are_plain_in(&self, bytes: &[u8]) -> bool {
        let words = bytes.split(|byte| !byte.is_ascii_alphanumeric());
        words.flat_map(|word| word.windows(SOUGHT.len())).any(|it| self.0.contains(it))
    }
}
