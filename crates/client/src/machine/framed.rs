//! A bookmark inside a group's or a snapshot's record.

use sennit_wire::{Bookmark, Decoder, Encoder, MAX_TOPIC_SHARDS, Malformed, Wire};

/// A token can write any record, so these bound the memory that one takes: about 1 MiB for each bookmark.
pub const MAX_STORED_PLACES: usize = MAX_TOPIC_SHARDS as usize;
const MAX_STORED_RANGES: usize = 4 * MAX_STORED_PLACES;

/// A bookmark with its length. Its last fields are optional, so it cannot otherwise be followed by anything.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Framed(pub Bookmark);

impl Framed {
    /// Whether a record with this bookmark can be read back.
    pub fn fits(bookmark: &Bookmark) -> bool {
        let parts = &bookmark.ahead.0;
        let ranges = bookmark.shards.len() + parts.iter().map(|part| part.shards.len()).sum::<usize>();
        parts.len() <= MAX_STORED_PLACES && ranges <= MAX_STORED_RANGES
    }
}

impl Wire for Framed {
    fn encode(&self, out: &mut Encoder) {
        self.0.to_bytes().encode(out);
    }

    fn decode(input: &mut Decoder) -> Result<Self, Malformed> {
        let bookmark = Bookmark::decode_up_to(&mut Decoder::new(Wire::decode(input)?), MAX_STORED_PLACES)?;
        if Self::fits(&bookmark) { Ok(Self(bookmark)) } else { Err(Malformed("too many ranges of shards")) }
    }
}
