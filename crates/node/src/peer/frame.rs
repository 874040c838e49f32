//! A peer message as it travels: as it is, or compressed.

use bytes::Bytes;
use sennit_wire::frame::{MAX_FRAME_BYTES, Prefix};
use sennit_wire::{Decoder, Encoder, Malformed, Wire};

/// A smaller message is not worth compressing, and says little about those that follow.
const MIN_COMPRESSED_BYTES: usize = 1024;

/// After a message that would not compress, this many go untried.
const UNTRIED_MESSAGES: u32 = 64;

/// LZ4 cannot shrink anything by more than this.
const MAX_RATIO: usize = 255;

pub enum PeerFrame<Message> {
    Plain(Message),
    Compressed { length: u32, bytes: Bytes },
}

/// Compresses for as long as that pays, and otherwise tries a sample now and then.
#[derive(Default)]
pub struct Compressor {
    untried: u32,
}

impl Compressor {
    pub fn compress<Message: Wire>(&mut self, message: Message) -> PeerFrame<Message> {
        if self.untried > 0 {
            self.untried -= 1;
            return PeerFrame::Plain(message);
        }
        let plain = message.to_bytes();
        if plain.len() >= MIN_COMPRESSED_BYTES {
            let compressed = lz4_flex::block::compress(&plain);
            if compressed.len() < plain.len() / 8 * 7 {
                return PeerFrame::Compressed { length: plain.len() as u32, bytes: compressed.into() };
            }
            self.untried = UNTRIED_MESSAGES;
        }
        PeerFrame::Plain(message)
    }
}

impl<Message: Wire> PeerFrame<Message> {
    /// Verifies a frame, takes the message out of it, and says how much memory it holds.
    pub fn open(prefix: Prefix, frame: Bytes) -> Result<(Message, usize), Malformed> {
        let frame_bytes = frame.len();
        let (length, compressed) = match prefix.open(frame)? {
            Self::Plain(message) => return Ok((message, frame_bytes)),
            Self::Compressed { length, bytes } => (length as usize, bytes),
        };
        if length > MAX_FRAME_BYTES.min(compressed.len().saturating_mul(MAX_RATIO)) {
            return Err(Malformed("a compressed message claims an impossible size"));
        }
        match lz4_flex::block::decompress(&compressed, length) {
            Ok(plain) if plain.len() == length => Ok((Message::from_bytes(plain.into())?, length)),
            _ => Err(Malformed("a message cannot be decompressed")),
        }
    }
}

impl<Message: Wire> Wire for PeerFrame<Message> {
    fn encode(&self, out: &mut Encoder) {
        matches!(self, Self::Compressed { .. }).encode(out);
        match self {
            Self::Plain(message) => message.encode(out),
            Self::Compressed { length, bytes } => {
                length.encode(out);
                bytes.encode(out);
            }
        }
    }

    fn decode(input: &mut Decoder) -> Result<Self, Malformed> {
        if bool::decode(input)? {
            Ok(Self::Compressed { length: Wire::decode(input)?, bytes: Wire::decode(input)? })
        } else {
            Message::decode(input).map(Self::Plain)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::resources::random;

    fn send(frame: &PeerFrame<Bytes>) -> Result<(Bytes, usize), Malformed> {
        let bytes = frame.to_bytes();
        PeerFrame::open(Prefix::of(&bytes), bytes)
    }

    fn is_packed(compressor: &mut Compressor, message: &Bytes) -> bool {
        let frame = compressor.compress(message.clone());
        assert_eq!(send(&frame).unwrap().0, message);
        matches!(frame, PeerFrame::Compressed { .. })
    }

    #[test]
    fn compression_stops_for_noise_and_starts_again_for_text() {
        let (text, noise) =
            (Bytes::from("sold 1 lamp; ".repeat(500)), Bytes::from(random::<4096>().to_vec()));
        let mut compressor = Compressor::default();
        assert!(is_packed(&mut compressor, &text));
        assert!(!is_packed(&mut compressor, &noise));
        assert_eq!((0..).find(|_| is_packed(&mut compressor, &text)), Some(UNTRIED_MESSAGES));
    }

    #[test]
    fn a_frame_that_lies_about_its_size_is_refused() {
        let bytes = Bytes::from(lz4_flex::block::compress(&Bytes::from(vec![0; 5000]).to_bytes()));
        for length in [0, 100, 5003, 200 << 20, u32::MAX] {
            let frame = PeerFrame::<Bytes>::Compressed { length, bytes: bytes.clone() };
            assert!(send(&frame).is_err());
        }
    }
}
