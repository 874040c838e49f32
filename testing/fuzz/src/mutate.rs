//! Mutations that know the shapes of Sennit's bytes: varints, and bodies under a checksum.

use std::ops::Range;

use fastrand::Rng;
use sennit_wire::{checksum, put_varint, take_u32, take_varint};

const MAX_BYTES: usize = 64 << 10;

/// A number at or next to an edge, or a small one.
pub fn number(random: &mut Rng) -> u64 {
    match random.u8(..4) {
        0 => random.u64(..20),
        1 => u64::MAX - random.u64(..2),
        2 => (1 << [7, 8, 12, 16, 20, 32, 48, 62, 63][random.usize(..9)]) - random.u64(..2),
        _ => random.u64(..) >> random.u32(..64),
    }
}

/// Changes one to a few places, with no regard for checksums. `other` is spliced from.
pub fn raw(bytes: &[u8], other: &[u8], random: &mut Rng) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    for _ in 0..[1, 1, 1, 2, 4][random.usize(..5)] {
        let start = random.usize(..bytes.len().max(1));
        let mut end = bytes.len().min(start + random.usize(1..[2, 9, 200][start % 3]));
        let mut patch = Vec::new();
        match random.u8(..12) {
            0..=5 => {
                let mut rest = &bytes[start..];
                let old = take_varint(&mut rest).unwrap_or(0);
                end = bytes.len() - rest.len();
                let near = old.wrapping_add_signed(random.i64(-2..=2));
                put_varint(&mut patch, if random.bool() { near } else { number(random) });
            }
            6 => patch.extend((start..end).map(|_| random.u8(..))),
            7 => patch.extend(bytes[start..end].iter().map(|byte| byte ^ 1 << random.u8(..8))),
            8 => patch = bytes[start..end].repeat(random.usize(..20)),
            9 => (patch, end) = (other[random.usize(..=other.len())..].to_vec(), bytes.len()),
            10 => (patch, end) = ((number(random) as u32).to_le_bytes().into(), bytes.len().min(start + 4)),
            _ => {}
        }
        bytes.splice(start..end, patch);
    }
    bytes.truncate(MAX_BYTES);
    bytes
}

/// Mostly changes numbers and moves lines, so that the text still parses.
pub fn text(bytes: &[u8], other: &[u8], random: &mut Rng) -> Vec<u8> {
    let digits = (0..bytes.len()).filter(|place| bytes[*place].is_ascii_digit());
    let mut text = match (random.u8(..4), random.choice(digits.collect::<Vec<_>>())) {
        (0 | 1, Some(start)) => {
            let end = start + bytes[start..].iter().take_while(|byte| byte.is_ascii_digit()).count();
            [&bytes[..start], number(random).to_string().as_bytes(), &bytes[end..]].concat()
        }
        (2, Some(_)) => {
            let mut lines: Vec<_> = bytes.split_inclusive(|byte| *byte == b'\n').collect();
            let line = lines.remove(random.usize(..lines.len()));
            (0..random.u8(..3)).for_each(|_| lines.insert(random.usize(..=lines.len()), line));
            lines.concat()
        }
        _ => raw(bytes, other, random),
    };
    text.truncate(MAX_BYTES);
    text
}

/// The ways in which eight bytes of checksum and length come before a body.
#[derive(Clone, Copy)]
enum Framing {
    Frame,
    RecordHeader,
    RunOrBlob,
}

impl Framing {
    fn wrap(self, body: &[u8]) -> Vec<u8> {
        let (length, sum) = ((body.len() as u32).to_le_bytes(), checksum(body).to_le_bytes());
        match self {
            Self::Frame => [&length, &sum, body].concat(),
            Self::RecordHeader => [&sum, &length, body].concat(),
            Self::RunOrBlob => [&checksum(&[&length, body].concat()).to_le_bytes(), &length, body].concat(),
        }
    }

    /// The seal that opens `bytes`, and its length with its body.
    fn find(bytes: &[u8]) -> Option<(Self, usize)> {
        let mut rest = bytes;
        let (first, second) = (take_u32(&mut rest).ok()?, take_u32(&mut rest).ok()?);
        let body = |length: u32| rest.get(..length as usize).filter(|body| !body.is_empty());
        if let Some(body) = body(second) {
            let end = 8 + body.len();
            let seal = if checksum(body) == first { Self::RecordHeader } else { Self::RunOrBlob };
            return (checksum(body) == first || checksum(&bytes[4..end]) == first).then_some((seal, end));
        }
        body(first).filter(|body| checksum(body) == second).map(|body| (Self::Frame, 8 + body.len()))
    }
}

/// Like [`raw`], but mostly inside a sealed body, whose checksums and lengths it then puts right.
pub fn sealed(bytes: &[u8], other: &[u8], random: &mut Rng) -> Vec<u8> {
    let (mut seals, mut start) = (Vec::new(), 0);
    while start < bytes.len() {
        let found = Framing::find(&bytes[start..]);
        seals.extend(found.map(|(seal, length)| (seal, start..start + length)));
        start += found.map_or(1, |(_, length)| length);
    }
    let Some(chosen) = random.choice(0..seals.len()).filter(|_| random.u8(..3) > 0) else {
        return raw(bytes, other, random);
    };
    let (seal, place) = seals[chosen].clone();
    let patch = seal.wrap(&sealed(&bytes[place.start + 8..place.end], other, random));
    let mut out = [&bytes[..place.start], &patch, &bytes[place.end..]].concat();
    // A record or a page's chunk begins with a seal, and has its length before it.
    let prefix =
        seals[..=chosen].iter().rev().find_map(|(_, first)| length_before(bytes, first.start, place.end));
    if let Some((prefix, length)) = prefix {
        let mut varint = Vec::new();
        put_varint(&mut varint, (length + patch.len() - place.len()) as u64);
        out.splice(prefix, varint);
    }
    out
}

/// The varint that ends at `start`, if it could be the length of something that reaches `end`.
fn length_before(bytes: &[u8], start: usize, end: usize) -> Option<(Range<usize>, usize)> {
    [2, 1].into_iter().find_map(|width| {
        let prefix = start.checked_sub(width)?..start;
        let mut varint = &bytes[prefix.clone()];
        let length = take_varint(&mut varint).ok()? as usize;
        (varint.is_empty() && (end..=bytes.len()).contains(&(start + length))).then_some((prefix, length))
    })
}
