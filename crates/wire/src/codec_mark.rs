//! How a Kafka producer had compressed a record. Three flags of the entry's metadata keep that, so that brokers can give
//! consumers the same codec in any region, and long afterwards. The entry itself is not compressed. See journal/820.

use crate::{SECOND_FORM, checksum64, take_varint};

const SHIFT: u32 = 4;
/// These are all in the first byte of the flags.
const MASK: u8 = 7 << SHIFT;

/// The codec as Kafka numbers it, which is 0 for none.
#[inline]
pub fn marked_codec(mut metadata: &[u8]) -> u8 {
    let flags = take_varint(&mut metadata).ok().and_then(|first| first.checked_sub(SECOND_FORM));
    flags.map_or(0, |flags| (flags as u8 & MASK) >> SHIFT)
}

/// Does nothing unless the payload has metadata of the second form.
#[inline]
pub fn mark_codec(payload: &mut [u8], codec: u8) {
    let mut metadata = &*payload;
    let has_metadata = take_varint(&mut metadata).is_ok_and(|length| length >= 2);
    let flags_at = payload.len() - metadata.len();
    if has_metadata && take_varint(&mut metadata).is_ok_and(|first| first >= SECOND_FORM) {
        payload[flags_at] = payload[flags_at] & !MASK | codec << SHIFT & MASK;
    }
}

/// What a lane knows a producer's record by. librdkafka may compress one attempt at a record, and not another.
pub fn checksum_without_codec(payload: &[u8]) -> u64 {
    let mut metadata = payload;
    if take_varint(&mut metadata).is_err() || marked_codec(metadata) == 0 {
        return checksum64(payload);
    }
    let mut unmarked = payload.to_vec();
    mark_codec(&mut unmarked, 0);
    checksum64(&unmarked)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_metadata_of_the_second_form_is_marked_and_no_checksum_changes() {
        let (second_form, first_form, bare) =
            ([3, 0x81, 0x10, 0, 9], [3, 0x73, b'k', b'k', 9], [0, 0xf1, 0x10, 0, 9]);
        for (payload, is_marked) in [(second_form, true), (first_form, false), (bare, false)] {
            let mut marked = payload;
            mark_codec(&mut marked, 4);
            assert_eq!(marked != payload, is_marked);
            assert_eq!(checksum_without_codec(&marked), checksum64(&payload));
            assert_eq!(marked_codec(&marked[1..][..usize::from(marked[0])]), if is_marked { 4 } else { 0 });
        }
    }
}
