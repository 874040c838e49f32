//! A bookmark inside a group's or a snapshot's record.

use sennit_wire::{Bookmark, Decoder, Encoder, MAX_GROUP_SHARDS, Malformed, Wire};

/// A token can write any record, so these bound the memory that one takes: about 4 MiB for each bookmark.
/// Each of a group's shards can have a place of its own, and rival raises can take it past its limit.
pub const MAX_STORED_PLACES: usize = 2 * MAX_GROUP_SHARDS as usize;

/// A bookmark with its length. Its last fields are optional, so it cannot otherwise be followed by anything.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Framed(pub Bookmark);

impl Framed {
    /// Whether a record with this bookmark can be read back.
    pub fn fits(bookmark: &Bookmark) -> bool {
        Self::fits_in(bookmark, MAX_STORED_PLACES)
    }

    /// The same for a record that allows only so many places.
    pub fn fits_in(bookmark: &Bookmark, places: usize) -> bool {
        let parts = &bookmark.ahead.0;
        let ranges = bookmark.shards.len() + parts.iter().map(|part| part.shards.len()).sum::<usize>();
        parts.len() <= places && ranges + bookmark.filter.keys().len() <= 4 * places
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
