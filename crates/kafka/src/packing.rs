//! Compresses consumers' batches. That is done as a batch enters its window, and so once for all who share that.
//!
//! As in Kafka, a consumer gets the codec that its topic names, or else the one that the records' producer used. Records that
//! do not shrink are sent as they are, with exponential backoff between attempts. See journal/820.

use sennit::{Entry, Topic};

use crate::batch::{BatchWriter, HEADER_BYTES};
use crate::compression::Codec;
use crate::peer::Peer;
use crate::topic_configs;

/// Kafka gives Zstandard only to fetches of this version or later (KIP-110).
const ZSTD_VERSION: i16 = 10;
/// A smaller batch would save little, or nothing.
const MIN_BYTES: usize = 256;
/// A batch is sent compressed if that saves this fraction of it.
const MIN_SAVING_FRACTION: usize = 8;
/// At most this many bytes go untried for each that did not shrink.
const MAX_BACKOFF: usize = 128;

/// Which codec a consumer gets.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Packing {
    #[default]
    Never,
    Always(Codec),
    /// The producer's, if it is this one or an older one.
    AsProduced {
        newest: Codec,
    },
}

impl Packing {
    pub fn choose(topics: &[Topic], peer: &Peer, fetch_version: i16) -> Self {
        let newest = if fetch_version >= ZSTD_VERSION { Codec::Zstd } else { Codec::Lz4 };
        let mut names = Vec::from_iter(topics.iter().map(topic_configs::compression));
        names.dedup();
        match names[..] {
            ["uncompressed"] => Self::Never,
            ["gzip"] => Self::Always(Codec::Gzip),
            ["snappy"] => Self::Always(Codec::Snappy),
            ["lz4"] => Self::Always(Codec::Lz4),
            ["zstd"] if newest == Codec::Zstd => Self::Always(Codec::Zstd),
            ["zstd"] => Self::Never,
            _ => Self::AsProduced { newest: if peer.has_every_codec() { newest } else { Codec::Gzip } },
        }
    }

    pub fn codec_for(self, entry: &Entry) -> Option<Codec> {
        match self {
            Self::Never => None,
            Self::Always(codec) => Some(codec),
            Self::AsProduced { newest } => Codec::numbered(entry.kafka_codec()).filter(|it| *it <= newest),
        }
    }
}

/// What one reader has learned of its records.
#[derive(Default)]
pub struct Packer {
    backoff: usize,
    untried_bytes: usize,
}

impl Packer {
    pub fn pack(&mut self, mut batch: BatchWriter) -> BatchWriter {
        let bytes = batch.size() - HEADER_BYTES;
        let Some(codec) = batch.wanted_codec.filter(|_| bytes >= MIN_BYTES) else { return batch };
        if self.untried_bytes > 0 {
            self.untried_bytes = self.untried_bytes.saturating_sub(bytes);
            return batch;
        }
        let compressed = codec.compress(batch.records());
        if compressed.len() <= bytes - bytes / MIN_SAVING_FRACTION {
            batch.replace_records(codec, &compressed);
            self.backoff = 0;
        } else {
            self.untried_bytes = bytes * self.backoff;
            self.backoff = (2 * self.backoff).clamp(1, MAX_BACKOFF);
        }
        batch
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::batch::{Batch, Record};
    use crate::compression::decompress;

    fn batch_of(data: &[u8], codec: Codec) -> BatchWriter {
        let mut batch = BatchWriter::new(0, 0);
        batch.push(&Record { data: Some(data), ..Record::default() });
        batch.wanted_codec = Some(codec);
        batch
    }

    #[test]
    fn each_codec_gives_the_same_records_every_time() {
        for codec in [Codec::Gzip, Codec::Snappy, Codec::Lz4, Codec::Zstd] {
            for repeats in [100, 20_000, 30] {
                let plain = batch_of(&b"squeezable ".repeat(repeats), codec);
                let records = plain.records().to_vec();
                let whole = Packer::default().pack(plain).finish();
                let batch = Batch::parse(&whole).unwrap();
                assert!(batch.codec == codec as i16 && whole.len() < records.len());
                assert_eq!(decompress(batch.codec, batch.compressed, 1 << 20).unwrap(), records);
            }
        }
    }

    #[test]
    fn random_bytes_are_seldom_tried_and_text_after_them_is_compressed_again() {
        let (mut packer, mut random, mut tries) = (Packer::default(), fastrand::Rng::with_seed(1), 0);
        for _ in 0..1000 {
            let batch = batch_of(&Vec::from_iter((0..1000).map(|_| random.u8(..))), Codec::Lz4);
            tries += usize::from(packer.untried_bytes == 0);
            assert_eq!(Batch::parse(&packer.pack(batch).finish()).unwrap().codec, 0);
        }
        assert!(tries < 20, "{tries}");
        let sizes = Vec::from_iter((0..200).map(|_| packer.pack(batch_of(&[7; 1000], Codec::Lz4)).size()));
        assert!(sizes[MAX_BACKOFF..].iter().all(|bytes| *bytes < 200));
    }
}
