//! Each decoder alone. A mutant that is accepted is mutated further, so inputs drift far from the samples.

use std::fmt::Display;
use std::hint::black_box;
use std::str::FromStr;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use bytes::{Bytes, BytesMut};
use fastrand::Rng;
use sennit::{AppendKey, Retain, Start};
use sennit_checker::HistoryReader;
use sennit_node::{LinkHeader, NodeConfig, PeerFrame};
use sennit_protocol::{PeerMessage, stored};
use sennit_wire::frame::Prefix;
use sennit_wire::frame::{self, Front, MAX_FRAME_BYTES};
use sennit_wire::{
    Bookmark, Cluster, Context, Greeting, Hello, Record, Request, Response, ShardRanges, Stamp, Token, Wire,
    batch_entries, checksum, chunks,
};

use crate::mutate::{raw, sealed, text};
use crate::{Samples, Tally, Target, cluster};

const INPUTS_PER_CASE: usize = 2000;

/// What a decoder may allocate: this much, and so much more for each byte of input.
const FREE_BYTES: usize = 256 << 10;
const BYTES_PER_BYTE: usize = 256;
/// An LZ4 frame may say that its blocks have 4 MiB, and its decoder then makes room for three.
const KAFKA_BATCH_FREE_BYTES: usize = 13 << 20;

macro_rules! targets {
    ($($name:literal, $share:literal, $mutate:expr, $decode:expr;)*) => {
        &[$(Target {
            name: $name,
            share: $share,
            run: |samples, random, tally| run($name, $mutate, $decode, samples, random, tally),
        }),*]
    };
}

pub const TARGETS: &[Target] = targets! {
    "frame", 40, sealed, frames;
    "greeting", 50, raw, |bytes| value::<Hello>(bytes) | value::<Greeting>(bytes) | value::<LinkHeader>(bytes);
    "request", 130, raw, value::<Request>;
    "response", 110, sealed, value::<Response>;
    "peer", 130, sealed, value::<PeerMessage>;
    "parcel", 20, raw, |bytes| PeerFrame::<Vec<PeerMessage>>::open(Prefix::of(bytes), bytes.clone()).is_ok();
    "record", 70, sealed, record;
    "changes", 50, raw, stored::changes;
    "state", 20, raw, stored::state;
    "map", 40, raw, |bytes| stored::map(bytes, &cluster::file());
    "runs", 60, sealed, entries;
    "batch", 50, raw, |bytes| batch_entries(bytes).all(|entry| entry.is_ok());
    "context", 40, raw, |bytes| sealed_word::<Context>("c1", bytes) | sealed_word::<Context>("c2", bytes);
    "bookmark", 40, raw, bookmark;
    "token", 40, raw, |bytes| sealed_word::<Token>("t1", bytes);
    "word", 40, text, words;
    "time", 20, text, times;
    "file", 15, text, files;
    "kafka_request", 20, raw, |bytes| sennit_kafka::fuzzing::request(bytes);
    "kafka_batch", 10, raw, |bytes| sennit_kafka::fuzzing::batch(bytes);
    "history", 3, text, history;
};

fn run(
    kind: &str,
    mutate: fn(&[u8], &[u8], &mut Rng) -> Vec<u8>,
    decode: fn(&Bytes) -> bool,
    samples: &Samples,
    random: &mut Rng,
    tally: &mut Tally,
) {
    let mut parent = samples.pick(kind, random).clone();
    let free_bytes = if kind == "kafka_batch" { KAFKA_BATCH_FREE_BYTES } else { FREE_BYTES };
    for _ in 0..INPUTS_PER_CASE {
        let (input, before) =
            (Bytes::from(mutate(&parent, samples.pick(kind, random), random)), tally.accepted);
        tally.measure(free_bytes + BYTES_PER_BYTE * input.len(), |tally| tally.count(decode(&input)));
        if random.u8(..24) == 0 {
            parent = samples.pick(kind, random).clone();
        } else if tally.accepted > before {
            parent = input;
        }
    }
}

/// What decodes must also encode, to bytes that decode to the same.
fn value<T: Wire>(bytes: &Bytes) -> bool {
    let Ok(encoded) = T::from_bytes(bytes.clone()).map(|value| value.to_bytes()) else { return false };
    assert_eq!(T::from_bytes(encoded.clone()).map(|value| value.to_bytes()), Ok(encoded));
    true
}

fn frames(bytes: &Bytes) -> bool {
    let mut buffer = BytesMut::from(&bytes[..]);
    while let Ok(Front::Message(message)) = frame::take(&mut buffer, MAX_FRAME_BYTES) {
        black_box(PeerMessage::from_bytes(message).is_ok());
    }
    buffer.is_empty()
}

fn record(bytes: &Bytes) -> bool {
    Record::parse(bytes.clone())
        .is_ok_and(|it| stored::changes(&it.changes()) & entries(&bytes.slice(it.chunks_at()..)))
}

fn entries(bytes: &Bytes) -> bool {
    chunks(bytes).all(|run| run.is_ok_and(|run| run.entries().all(|entry| entry.is_ok()) & run.is_intact()))
}

fn word<T: FromStr + Display>(text: &str) -> bool {
    text.parse::<T>().map(|value| black_box(value.to_string())).is_ok()
}

/// The text of a context, a bookmark or a token that has these bytes.
pub fn seal(prefix: &str, bytes: &[u8]) -> String {
    format!("{prefix}.{}", BASE64_URL_SAFE_NO_PAD.encode([bytes, &checksum(bytes).to_le_bytes()].concat()))
}

fn sealed_word<T: FromStr + Display>(prefix: &str, bytes: &Bytes) -> bool {
    word::<T>(&seal(prefix, bytes))
}

/// What is made from a bookmark must parse too, and have the same place on every shard.
fn bookmark(bytes: &Bytes) -> bool {
    let Ok(bookmark) = seal("b1", bytes).parse::<Bookmark>() else { return false };
    black_box(bookmark.context());
    let pieces: Vec<_> =
        bookmark.shards.iter().take(4).flat_map(|it| bookmark.split_ranges(&[*it])).collect();
    let Ok(joined) = Bookmark::join(&pieces) else { return true };
    let (mut advanced, mut rewound) = (bookmark.clone(), bookmark.clone());
    advanced.advance_to(&joined);
    rewound.rewind_to(&joined);
    for made in [advanced, rewound, bookmark.clone().simplified()] {
        let made: Bookmark = made.to_string().parse().expect("it was made from a sound one");
        assert!(made.covers(&joined) && made.covers(&bookmark) && bookmark.covers(&made), "{bookmark:?}");
    }
    true
}

fn words(bytes: &Bytes) -> bool {
    let parsers = [word::<Token>, word::<Stamp>, word::<AppendKey>, word::<ShardRanges>];
    parsers.iter().any(|parse| parse(&String::from_utf8_lossy(bytes)))
}

fn times(bytes: &Bytes) -> bool {
    let text = String::from_utf8_lossy(bytes);
    text.parse::<Start>().is_ok() | word::<Retain>(&text)
}

fn files(bytes: &Bytes) -> bool {
    let text = String::from_utf8_lossy(bytes);
    Cluster::parse(&text).is_ok()
        || toml::from_str::<NodeConfig>(&text).is_ok_and(|config| config.tuning.check().is_ok())
}

fn history(bytes: &Bytes) -> bool {
    HistoryReader::new(&bytes[..]).and_then(HistoryReader::check).map(|report| report.to_string()).is_ok()
}
