//! Kafka's four kinds of compression. Each is undone only up to a limit, since a small batch can hold gigabytes.

use std::borrow::Cow;
use std::cell::RefCell;
use std::io::{self, Read, Write};

use kafka_protocol::ResponseError;
use lz4_flex::frame::{BlockSize, FrameEncoder, FrameInfo};

use crate::failure::Failure;

/// Java's clients wrap Snappy's blocks in the framing of xerial's library. Others send one bare block.
pub const XERIAL_MAGIC: &[u8] = b"\x82SNAPPY\0";
const XERIAL_HEADER_BYTES: usize = 16;

/// With the numbers that batches give them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Codec {
    Gzip = 1,
    Snappy = 2,
    Lz4 = 3,
    Zstd = 4,
}

thread_local! {
    /// To make one of these costs more than to compress a small batch.
    static SNAPPY: RefCell<snap::raw::Encoder> = snap::raw::Encoder::new().into();
    static LZ4: RefCell<FrameEncoder<Vec<u8>>> =
        FrameEncoder::with_frame_info(FrameInfo::new().block_size(BlockSize::Max64KB), Vec::new()).into();
    static ZSTD: RefCell<zstd::bulk::Compressor<'static>> =
        zstd::bulk::Compressor::new(1).expect("there is such a level").into();
}

impl Codec {
    pub fn numbered(number: u8) -> Option<Self> {
        [Self::Gzip, Self::Snappy, Self::Lz4, Self::Zstd].into_iter().find(|codec| *codec as u8 == number)
    }

    /// At its fastest level.
    pub fn compress(self, plain: &[u8]) -> Vec<u8> {
        let compress = || match self {
            Self::Gzip => {
                let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
                encoder.write_all(plain)?;
                encoder.finish()
            }
            Self::Snappy => Ok(SNAPPY.with_borrow_mut(|encoder| encoder.compress_vec(plain))?),
            Self::Lz4 => LZ4.with_borrow_mut(|encoder| {
                encoder.write_all(plain)?;
                encoder.try_finish()?;
                Ok(std::mem::take(encoder.get_mut()))
            }),
            Self::Zstd => ZSTD.with_borrow_mut(|encoder| encoder.compress(plain)),
        };
        compress().expect("writing to memory cannot fail")
    }
}

pub fn decompress(codec: i16, input: &[u8], limit: usize) -> Result<Cow<'_, [u8]>, Failure> {
    let output = match codec {
        0 => return Ok(input.into()),
        1 => read_up_to(flate2::bufread::MultiGzDecoder::new(input), limit),
        2 => unsnap(input, limit),
        3 => read_up_to(lz4_flex::frame::FrameDecoder::new(input), limit),
        4 => zstd::Decoder::with_buffer(input).and_then(|decoder| read_up_to(decoder, limit)),
        _ => {
            return Err(Failure::new(
                ResponseError::UnsupportedCompressionType,
                "the compression is unknown",
            ));
        }
    };
    match output {
        Ok(Some(output)) => Ok(output.into()),
        Ok(None) => Err(Failure::new(
            ResponseError::MessageTooLarge,
            format!("the batch has over {limit} bytes once it is decompressed; lower batch.size"),
        )),
        Err(error) => {
            Err(Failure::new(ResponseError::InvalidRecord, format!("cannot decompress the batch: {error}")))
        }
    }
}

/// None if there is more.
fn read_up_to(decoder: impl Read, limit: usize) -> io::Result<Option<Vec<u8>>> {
    let mut output = Vec::new();
    decoder.take(limit as u64 + 1).read_to_end(&mut output)?;
    Ok((output.len() <= limit).then_some(output))
}

fn unsnap(input: &[u8], limit: usize) -> io::Result<Option<Vec<u8>>> {
    let is_framed = input.starts_with(XERIAL_MAGIC);
    let mut rest = if is_framed { input.get(XERIAL_HEADER_BYTES..).unwrap_or_default() } else { input };
    let mut output = Vec::new();
    while !rest.is_empty() {
        let (block, after) =
            if is_framed { split_block(rest).ok_or(io::ErrorKind::UnexpectedEof)? } else { (rest, &[][..]) };
        let (start, length) = (output.len(), snap::raw::decompress_len(block)?);
        if length > limit - start {
            return Ok(None);
        }
        output.resize(start + length, 0);
        snap::raw::Decoder::new().decompress(block, &mut output[start..])?;
        rest = after;
    }
    Ok(Some(output))
}

fn split_block(input: &[u8]) -> Option<(&[u8], &[u8])> {
    let (length, rest) = input.split_first_chunk()?;
    rest.split_at_checked(u32::from_be_bytes(*length) as usize)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fuzzing::compressed_every_way;

    #[test]
    fn each_kind_is_undone_up_to_the_limit_and_no_further() {
        let plain = b"squeezable ".repeat(10_000);
        for (codec, input) in compressed_every_way(&plain) {
            let refusal = |input, limit| decompress(codec, input, limit).unwrap_err().kind;
            assert_eq!(decompress(codec, &input, plain.len()).unwrap(), plain);
            assert_eq!(refusal(&input, plain.len() - 1), ResponseError::MessageTooLarge);
            assert_eq!(refusal(&input[1..], usize::MAX / 2), ResponseError::InvalidRecord, "codec {codec}");
        }
    }
}
