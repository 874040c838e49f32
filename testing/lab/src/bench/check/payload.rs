//! Payloads that say what they are. By default no compressor can shrink them.
//!
//! ```text
//! tag (4) │ seal (8) │ label, then zeros: all masked by a random stream that the seal starts
//! ```
//!
//! The seal is a hash of the label and the length, so it is both the checksum and a fresh seed.
//! The tag tells this run's entries from whatever else the log holds. With [`Filler::Json`], text takes the place of
//! the masked zeros, and the stream chooses only its digits.

use sennit_wire::{MAX_ATOMIC_SHARDS, Origin, Shard};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// The size of a payload that holds a single-shard label and nothing more.
pub const MIN_PAYLOAD_BYTES: usize = PREFIX_BYTES + 3 * 8;
const PREFIX_BYTES: usize = 12;
const MAX_LABEL_WORDS: usize = 2 + MAX_ATOMIC_SHARDS + 2;

/// Something that numbers its entries to each shard from 0. It is unique across a run's machines.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Source(u32);

impl Source {
    /// The source of one client's single-shard appends, which must keep their order.
    pub fn new(origin: Origin, part: u8, client: u32) -> Self {
        assert!(client < 1 << 19, "a process makes fewer clients than this");
        Self(u32::from(origin.0) << 28 | u32::from(part) << 20 | client << 1)
    }

    /// The source of the same client's atomic appends, which may overtake each other.
    pub fn atomics(self) -> Self {
        Self(self.0 | 1)
    }

    pub fn is_ordered(self) -> bool {
        self.0 & 1 == 0
    }

    pub fn origin(self) -> Origin {
        Origin((self.0 >> 28) as u8)
    }

    pub fn part(self) -> u8 {
        (self.0 >> 20) as u8
    }
}

impl std::fmt::Display for Source {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (client, kind) =
            ((self.0 & 0xf_ffff) >> 1, if self.is_ordered() { "appends" } else { "atomics" });
        write!(f, "the {kind} of client {client} (origin {}, part {})", self.origin(), self.part() + 1)
    }
}

/// An entry's number among those that its source sent to one shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    pub shard: Shard,
    pub number: u32,
}

pub type Places = SmallVec<[Place; 4]>;

/// Why an entry was sent, which decides the figures that it counts toward.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Role {
    #[default]
    Ordinary,
    /// It goes to a hot spot's shard.
    Hot,
    Greedy,
    /// Its client is about to be killed or frozen.
    Doomed,
    /// It is checked, and not timed.
    Untimed,
    /// Its process will send nothing more to this shard from this origin. It has no number.
    Last,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Label {
    pub source: Source,
    pub role: Role,
    /// When the append was scheduled, by the run's clock.
    pub due_us: u64,
    /// One for each shard, ascending.
    pub places: Places,
    /// An entry that the writer had read.
    pub cause: Option<(Source, Place)>,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Unreadable {
    /// It is not of this run.
    Foreign,
    Damaged,
}

/// What follows a payload's label.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Filler {
    #[default]
    Random,
    /// A payload of 200 bytes compresses to about a third.
    Json,
}

/// Each word of an order, and the bits that turn its zeros into random digits.
const JSON_WORDS: [(u64, u64); 32] = {
    let text: &[u8; 256] = br#"{"event":"order_placed","order_id":"00000000","account":"acct-000000","symbol":"KST-000","side":"buy","type":"limit","quantity":100,"price_cents":10000,"currency":"EUR","venue":"kestrel-east","time_in_force":"good_until_cancel","placed_ms":1798761600000}  "#;
    let (mut words, mut at) = ([(0, 0); 32], 0);
    while at < text.len() {
        words[at / 8].0 |= (text[at] as u64) << (at % 8 * 8);
        words[at / 8].1 |= if text[at] == b'0' { 7 << (at % 8 * 8) } else { 0 };
        at += 1;
    }
    words
};

/// Marks the payloads of one run. Its top bit says which [`Filler`] they have.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tag(pub u32);

impl Tag {
    pub fn new(random: u32, filler: Filler) -> Self {
        Self(random >> 1 | u32::from(filler == Filler::Json) << 31)
    }

    /// The filler's word at this place.
    #[inline]
    fn filler_word(self, place: usize, mask: &mut Mask) -> u64 {
        let (text, digits) =
            if self.0 >> 31 == 1 { JSON_WORDS[place % JSON_WORDS.len()] } else { (0, u64::MAX) };
        text | mask.next() & digits
    }

    /// Makes `out` a payload of `bytes` bytes, or of as many more as the label needs.
    pub fn write(self, label: &Label, bytes: usize, out: &mut Vec<u8>) {
        let mut words = [0; MAX_LABEL_WORDS];
        let count = label.to_words(&mut words);
        let bytes = bytes.max(PREFIX_BYTES + count * 8);
        let checksum = self.checksum(&words[..count], bytes);
        out.resize(PREFIX_BYTES + (bytes - PREFIX_BYTES).next_multiple_of(8), 0);
        out[..4].copy_from_slice(&self.0.to_le_bytes());
        out[4..PREFIX_BYTES].copy_from_slice(&checksum.to_le_bytes());
        let (head, filler) = out[PREFIX_BYTES..].as_chunks_mut().0.split_at_mut(count);
        let mut mask = Mask(checksum);
        head.iter_mut().zip(words).for_each(|(chunk, word)| *chunk = (word ^ mask.next()).to_le_bytes());
        for (place, chunk) in filler.iter_mut().enumerate() {
            *chunk = self.filler_word(place, &mut mask).to_le_bytes();
        }
        out.truncate(bytes);
    }

    /// Checks every byte of a payload, and puts its label in `label`.
    pub fn read(self, payload: &[u8], label: &mut Label) -> Result<(), Unreadable> {
        let rest = payload.strip_prefix(&self.0.to_le_bytes()).ok_or(Unreadable::Foreign)?;
        self.unmask(rest, label).ok_or(Unreadable::Damaged)
    }

    /// Whether a payload is of this run, and more than a notice that its writer has finished.
    pub fn is_numbered(self, payload: &[u8]) -> bool {
        let mut label = Label::default();
        self.read(payload, &mut label) != Err(Unreadable::Foreign) && label.role != Role::Last
    }

    /// A payload's seal, which also serves as its name.
    #[inline]
    pub fn checksum_of(payload: &[u8]) -> u64 {
        payload.get(4..).and_then(<[u8]>::first_chunk).map_or(0, |checksum| u64::from_le_bytes(*checksum))
    }

    #[inline]
    fn unmask(self, sealed: &[u8], label: &mut Label) -> Option<()> {
        let (checksum, body) = sealed.split_first_chunk()?;
        let checksum = u64::from_le_bytes(*checksum);
        let (chunks, tail) = body.as_chunks();
        let mut mask = Mask(checksum);
        let mut plain = chunks.iter().map(|chunk| u64::from_le_bytes(*chunk) ^ mask.next());
        let mut words = [0; MAX_LABEL_WORDS];
        words[0] = plain.next()?;
        let count = Label::word_count(words[0]);
        for word in words.get_mut(1..count)? {
            *word = plain.next()?;
        }
        let filler = &chunks[count..];
        let stray_bits = filler.iter().enumerate().fold(0, |bits, (place, chunk)| {
            bits | u64::from_le_bytes(*chunk) ^ self.filler_word(place, &mut mask)
        });
        let intact = stray_bits == 0
            && self.filler_word(filler.len(), &mut mask).to_le_bytes().starts_with(tail)
            && checksum == self.checksum(&words[..count], body.len() + PREFIX_BYTES);
        intact.then(|| label.set_from_words(&words))?
    }

    #[inline]
    fn checksum(self, words: &[u64], bytes: usize) -> u64 {
        words.iter().fold(u64::from(self.0) << 32 | bytes as u64, |hash, word| mix(mix(hash) ^ word))
    }
}

impl Label {
    const ROLES: [Role; 6] =
        [Role::Ordinary, Role::Hot, Role::Greedy, Role::Doomed, Role::Untimed, Role::Last];

    #[inline]
    fn word_count(first_word: u64) -> usize {
        2 + usize::from((first_word >> 32) as u8) + 2 * usize::from(first_word >> 48 != 0)
    }

    #[inline]
    fn to_words(&self, words: &mut [u64; MAX_LABEL_WORDS]) -> usize {
        let pack = |place: &Place| place.shard.0 << 32 | u64::from(place.number);
        let width = self.places.len();
        words[0] = u64::from(self.source.0)
            | (width as u64) << 32
            | (self.role as u64) << 40
            | u64::from(self.cause.is_some()) << 48;
        words[1] = self.due_us;
        words[2..].iter_mut().zip(&self.places).for_each(|(word, place)| *word = pack(place));
        if let Some((source, place)) = &self.cause {
            words[2 + width..][..2].copy_from_slice(&[source.0.into(), pack(place)]);
        }
        Self::word_count(words[0])
    }

    #[inline]
    fn set_from_words(&mut self, words: &[u64; MAX_LABEL_WORDS]) -> Option<()> {
        let unpack = |word: &u64| Place { shard: Shard(word >> 32), number: *word as u32 };
        let (places, rest) = words[2..].split_at_checked(usize::from((words[0] >> 32) as u8))?;
        self.source = Source(words[0] as u32);
        self.role = *Self::ROLES.get(usize::from((words[0] >> 40) as u8))?;
        self.due_us = words[1];
        self.places.clear();
        places.iter().for_each(|word| self.places.push(unpack(word)));
        self.cause = (words[0] >> 48 != 0).then(|| (Source(rest[0] as u32), unpack(&rest[1])));
        Some(())
    }
}

/// The wyrand generator. Its outputs do not wait for each other, so it costs a cycle or two a word.
struct Mask(u64);

impl Mask {
    #[inline]
    fn next(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x2d35_8dcc_aa6c_78a5);
        let product = u128::from(self.0) * u128::from(self.0 ^ 0x8bb8_4b93_962e_acc9);
        product as u64 ^ (product >> 64) as u64
    }
}

/// Scrambles a word, for hashes that need to be fast and need not resist an enemy.
#[inline]
pub fn mix(word: u64) -> u64 {
    Mask(word).next()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn label(width: u32, number: u32) -> Label {
        let source = Source::new(Origin(2), 7, 99);
        let places = (0..width).map(|shard| Place { shard: Shard::from(shard), number }).collect();
        let cause =
            width.is_multiple_of(2).then_some((source.atomics(), Place { shard: Shard(9), number: 4 }));
        Label { source, role: Role::Hot, due_us: 12_345, places, cause }
    }

    #[test]
    fn a_label_comes_back_and_any_changed_byte_is_noticed() {
        let (mut payload, mut found) = (Vec::new(), Label::default());
        let sizes = [(1, MIN_PAYLOAD_BYTES), (1, 203), (2, 200), (16, 40)];
        let tags = [Filler::Random, Filler::Json].map(|filler| Tag::new(10, filler));
        for (tag, (width, bytes)) in tags.into_iter().flat_map(|tag| sizes.map(|size| (tag, size))) {
            tag.write(&label(width, 1), bytes, &mut payload);
            assert!(payload.len() == bytes || width == 16);
            assert_eq!((tag.read(&payload, &mut found), &found), (Ok(()), &label(width, 1)));
            assert_eq!(Tag(6).read(&payload, &mut found), Err(Unreadable::Foreign));
            for at in 4..payload.len() {
                assert_eq!(tag.read(&payload[..at], &mut found), Err(Unreadable::Damaged));
                payload[at] ^= 0x10;
                assert_eq!(tag.read(&payload, &mut found), Err(Unreadable::Damaged));
                payload[at] ^= 0x10;
            }
        }
    }

    #[test]
    fn neighbouring_payloads_share_no_word() {
        let (mut payload, mut words) = (Vec::new(), std::collections::HashSet::new());
        for number in 0..10_000 {
            Tag(5).write(&label(1, number), 200, &mut payload);
            assert!(payload[4..].as_chunks::<8>().0.iter().all(|word| words.insert(*word)));
        }
    }
}
