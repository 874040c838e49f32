//! The two things that an application carries away: what a session has seen, and a reader's place.
//!
//! Both are short strings with a checksum, and both name the cluster that they came from.

use std::fmt;
use std::str::FromStr;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use bytes::Bytes;

use crate::{
    Bookmark, ClusterId, Decoder, Encoder, Lane, Malformed, PerOrigin, Position, Schema, SignedPositions,
    Stamp, Token, Trailing, Wire, checksum,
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

/// What a session has seen: the newest stamp from each origin. Whoever takes it on, in any region,
/// writes after all of that.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Context {
    pub cluster: ClusterId,
    pub seen: PerOrigin<Stamp>,
    /// One for each of those stamps.
    pub anchors: Trailing<PerOrigin<Anchor>>,
    /// C10: the records that the session's entries came from, for its effects to name.
    pub signed: SignedPositions,
}

/// All but the signed positions, which only the text has.
impl Wire for Context {
    fn describe(schema: &mut Schema) {
        plain::Context::describe(schema);
    }

    fn encode(&self, out: &mut Encoder) {
        plain::Context { cluster: self.cluster, seen: self.seen, anchors: self.anchors }.encode(out);
    }

    fn decode(input: &mut Decoder) -> Result<Self, Malformed> {
        let plain::Context { cluster, seen, anchors } = Wire::decode(input)?;
        Ok(Self { cluster, seen, anchors, signed: SignedPositions::default() })
    }
}

mod plain {
    use crate::{Anchor, ClusterId, PerOrigin, Stamp, Trailing, Wire};

    #[derive(Wire)]
    pub struct Context {
        pub cluster: ClusterId,
        pub seen: PerOrigin<Stamp>,
        pub anchors: Trailing<PerOrigin<Anchor>>,
    }
}

impl fmt::Display for Context {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (form, text) = to_signed_text(&self.signed, self);
        write!(f, "c{form}{text}")
    }
}

impl FromStr for Context {
    type Err = Malformed;

    fn from_str(text: &str) -> Result<Self, Malformed> {
        Self::parse(text.trim()).ok_or(Malformed("this is not a context, or it is damaged"))
    }
}

impl Context {
    fn parse(text: &str) -> Option<Self> {
        let (form, text) = text.strip_prefix('c')?.split_at_checked(PLAIN.len())?;
        let (signed, mut input) = from_signed_text(form, text)?;
        let plain = Self::decode(&mut input).ok()?;
        (input.remaining() == 0).then_some(Self { signed, ..plain })
    }
}

impl fmt::Display for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "t1.{}", to_checked_text(&self.to_bytes()))
    }
}

impl FromStr for Token {
    type Err = Malformed;

    fn from_str(text: &str) -> Result<Self, Malformed> {
        let bytes = text.trim().strip_prefix("t1.").and_then(checked_bytes);
        bytes
            .and_then(|it| Self::from_bytes(it).ok())
            .ok_or(Malformed("this is not a token, or it is damaged"))
    }
}

/// The form of a context or a bookmark that has no signed positions, as none had before 0.5.
const PLAIN: &str = "1.";

/// The form that has signed positions, and then all that the plain one has.
const SIGNED: &str = "2.";

/// Returns the form too.
fn to_signed_text(signed: &SignedPositions, rest: &impl Wire) -> (&'static str, String) {
    if signed.is_empty() {
        (PLAIN, to_checked_text(&rest.to_bytes()))
    } else {
        (SIGNED, to_checked_text(&[signed.to_bytes(), rest.to_bytes()].concat()))
    }
}

fn from_signed_text(form: &str, text: &str) -> Option<(SignedPositions, Decoder)> {
    let mut input = Decoder::new(checked_bytes(text)?);
    match form {
        PLAIN => Some((SignedPositions::default(), input)),
        SIGNED => Some((SignedPositions::decode(&mut input).ok()?, input)),
        _ => None,
    }
}

fn to_checked_text(bytes: &[u8]) -> String {
    BASE64_URL_SAFE_NO_PAD.encode([bytes, &checksum(bytes).to_le_bytes()].concat())
}

/// Follows the prefix of a bookmark that [is from the oldest](Bookmark::is_from_oldest).
const OLDEST: &str = "oldest.";

impl fmt::Display for Bookmark {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (form, text) = to_signed_text(&self.signed, self);
        write!(f, "b{form}{}{text}", if self.is_from_oldest { OLDEST } else { "" })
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
        let (form, text) = text.strip_prefix('b')?.split_at_checked(PLAIN.len())?;
        let (signed, mut input) = from_signed_text(form, text.strip_prefix(OLDEST).unwrap_or(text))?;
        let bookmark = Self::decode_up_to(&mut input, max_parts).ok().filter(|_| input.remaining() == 0)?;
        Some(Self { is_from_oldest: text.starts_with(OLDEST), signed, ..bookmark })
    }
}

fn checked_bytes(text: &str) -> Option<Bytes> {
    let bytes = BASE64_URL_SAFE_NO_PAD.decode(text).ok()?;
    let (body, sum) = bytes.split_last_chunk()?;
    (checksum(body) == u32::from_le_bytes(*sum)).then(|| body.to_vec().into())
}
