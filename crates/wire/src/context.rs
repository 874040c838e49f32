//! The two things that an application carries away: what a session has seen, and a reader's place.
//!
//! Both are short strings with a checksum, and both name the cluster that they came from.

use std::fmt;
use std::str::FromStr;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use bytes::Bytes;

use crate::{
    Bookmark, ClusterId, Decoder, Lane, Malformed, PerOrigin, Position, Stamp, Token, Trailing, Wire,
    checksum,
};

/// A committed record at or after the one that holds some entry, in that entry's origin and lane.
///
/// A region that is restored from a backup issues stamps a second time, but never a position. So this says
/// which history a stamp is from. The default says nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Wire)]
pub struct Anchor {
    pub lane: Lane,
    pub position: Position,
}

/// A node's word that a local record is committed, which a client can pass on to another node and cannot forge (C10).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
pub struct SignedCommit {
    pub record: Anchor,
    pub signature: u64,
}

/// What a session has seen: the newest stamp from each origin. Whoever takes it on, in any region,
/// writes after all of that.
#[derive(Clone, Debug, PartialEq, Eq, Wire)]
pub struct Context {
    pub cluster: ClusterId,
    pub seen: PerOrigin<Stamp>,
    /// One for each of those stamps.
    pub anchors: Trailing<PerOrigin<Anchor>>,
    /// C10: the furthest record that it may have seen in each lane of each region.
    pub commits: Trailing<Vec<(crate::Origin, SignedCommit)>>,
}

macro_rules! as_text {
    ($name:ident, $prefix:literal, $complaint:literal) => {
        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, "{}{}", $prefix, to_checked_text(self))
            }
        }

        impl FromStr for $name {
            type Err = Malformed;

            fn from_str(text: &str) -> Result<Self, Malformed> {
                text.trim().strip_prefix($prefix).and_then(from_checked_text).ok_or(Malformed($complaint))
            }
        }
    };
}
as_text!(Context, "c1.", "this is not a context, or it is damaged");
as_text!(Token, "t1.", "this is not a token, or it is damaged");

fn to_checked_text(value: &impl Wire) -> String {
    let bytes = value.to_bytes();
    BASE64_URL_SAFE_NO_PAD.encode([&bytes[..], &checksum(&bytes).to_le_bytes()].concat())
}

/// Follows the prefix of a bookmark that [is from the oldest](Bookmark::is_from_oldest).
const OLDEST: &str = "oldest.";

impl fmt::Display for Bookmark {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "b1.{}{}", if self.is_from_oldest { OLDEST } else { "" }, to_checked_text(self))
    }
}

impl FromStr for Bookmark {
    type Err = Malformed;

    fn from_str(text: &str) -> Result<Self, Malformed> {
        Self::parse_up_to(text.trim(), usize::MAX)
            .ok_or(Malformed("this is not a bookmark, or it is damaged"))
    }
}

impl Bookmark {
    /// Parses one that has [at most so many parts](Self::decode_up_to).
    pub fn parse_up_to(text: &str, max_parts: usize) -> Option<Self> {
        let text = text.strip_prefix("b1.")?;
        let mut input = Decoder::new(checked_bytes(text.strip_prefix(OLDEST).unwrap_or(text))?);
        let bookmark = Self::decode_up_to(&mut input, max_parts).ok().filter(|_| input.remaining() == 0)?;
        Some(Self { is_from_oldest: text.starts_with(OLDEST), ..bookmark })
    }
}

fn from_checked_text<T: Wire>(text: &str) -> Option<T> {
    T::from_bytes(checked_bytes(text)?).ok()
}

fn checked_bytes(text: &str) -> Option<Bytes> {
    let bytes = BASE64_URL_SAFE_NO_PAD.decode(text).ok()?;
    let (body, sum) = bytes.split_last_chunk()?;
    (checksum(body) == u32::from_le_bytes(*sum)).then(|| body.to_vec().into())
}
