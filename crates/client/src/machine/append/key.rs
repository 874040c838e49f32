//! Keys, which let a caller repeat an append after it has lost its client.

use std::fmt;
use std::str::FromStr;

use ring::digest::{SHA256, digest};
use sennit_wire::{Key, Lane, Layout, Malformed, Origin, Stamp, Token};

use crate::Refused;

/// An undated key takes its date from each append as it is sent.
pub const UNDATED: Stamp = Stamp::MAX;

/// An idempotency key. It stands for one entry: its shards and its data. That entry is appended once, and
/// every repeat gets its stamp. Another entry under the same key fails with
/// [`KeyedError::Reused`](crate::KeyedError::Reused).
///
/// A region remembers each token's keys for ten minutes, unless its `key_window` says otherwise. A key from
/// [`Client::new_key`](crate::Client::new_key) records when, where and with which token it was made. So a repeat that
/// comes too late, in another region or with another token fails, and is never appended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct AppendKey {
    hash: (u64, u64),
    made: Option<Made>,
}

/// Which table may have a key, and since when.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Made {
    origin: Origin,
    since: Stamp,
    /// None in a key of the old form, which is taken only if its hash [has the mark](marked).
    token: Option<TokenTag>,
}

/// Tells one token from another, and gives neither away. The default is for a client with no token.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct TokenTag(pub u64);

impl TokenTag {
    /// A renewed token has the tag of its first secret.
    pub fn of(token: &str) -> Self {
        let inherited = token.parse::<Token>().ok().and_then(|it| it.inherited_tag());
        Self(inherited.unwrap_or_else(|| hash(format!("idempotency keys of {}", token.trim()).as_bytes()).0))
    }
}

/// 128 bits of SHA-256.
pub fn hash(bytes: &[u8]) -> (u64, u64) {
    let digest = digest(&SHA256, bytes);
    let (words, _) = digest.as_ref().as_chunks();
    (u64::from_le_bytes(words[0]), u64::from_le_bytes(words[1]))
}

/// The length of each of the two checks that end a marked hash. That leaves 80 bits to tell keys apart.
const MARK_BITS: u32 = 24;

/// Version 0.4 made keys of the old form, which has no field for a token, until its upgrade from 0.3 was finalized.
/// It ended their hashes with two checks of the rest. The first tells them from 0.3's, and the second is of the token.
fn marked((high, low): (u64, u64), token: TokenTag) -> (u64, u64) {
    let kept = low >> (2 * MARK_BITS);
    let check = |words: &[u64]| {
        hash(&Vec::from_iter(words.iter().flat_map(|word| word.to_le_bytes()))).0 >> (u64::BITS - MARK_BITS)
    };
    (high, (kept << MARK_BITS | check(&[high, kept])) << MARK_BITS | check(&[high, kept, token.0]))
}

fn check_mark(hash: (u64, u64), token: TokenTag) -> Result<(), Refused> {
    match marked(hash, token).1 ^ hash.1 {
        0 => Ok(()),
        difference if difference >> MARK_BITS == 0 => Err(Refused::OtherTokensKey),
        _ => Err(Refused::KeyWithoutToken),
    }
}

impl AppendKey {
    /// A key that is only a name, for a caller that has nowhere to store one. **A repeat is appended again** if it
    /// comes after the region has forgotten the key, in another region, with another token, or after a restore.
    pub fn undated(name: impl AsRef<[u8]>) -> Self {
        Self { hash: hash(name.as_ref()), made: None }
    }

    pub(crate) fn date(&self) -> Stamp {
        self.made.map_or(UNDATED, |made| made.since)
    }

    /// A key as a person or a script gives it: a printed key, or `undated:NAME` for [`Self::undated`]. A bare name is an
    /// error, since nobody should get a key that can duplicate without asking for one.
    pub fn from_text(text: &str) -> Result<Self, Malformed> {
        match text.strip_prefix("undated:") {
            _ if text.is_empty() => Err(Malformed("a key cannot be empty")),
            Some("") => Err(Malformed("a key's name cannot be empty")),
            Some(name) => Ok(Self::undated(name)),
            None if text.trim_start().starts_with("k1-") => text.parse(),
            None => Err(Malformed(
                "an idempotency key must come from new_key(), `sennit new-key` or POST /v1/keys; to use a name of your \
                 own, whose retry is appended again if it comes late or goes elsewhere, write undated:NAME",
            )),
        }
    }

    /// The lane that remembers the key. An append under it needs that lane, as well as its shards' lanes.
    pub fn lane(&self, layout: Layout) -> Lane {
        let since = self.made.map_or(UNDATED, |it| it.since);
        layout.home_of_key(Key { hash: self.hash, since, is_undated: self.made.is_none() })
    }

    /// The key of one part of a batch. It has this one's date.
    pub(crate) fn for_part(&self, part: [u64; 2]) -> Self {
        let words = [self.hash.0, self.hash.1, part[0], part[1]];
        Self { hash: hash(words.map(u64::to_le_bytes).as_flattened()), ..*self }
    }

    pub(super) fn new(hash: (u64, u64), origin: Origin, since: Stamp, token: TokenTag) -> Self {
        Self { hash, made: Some(Made { origin, since, token: Some(token) }) }
    }

    /// The key as a client sends it. It fails if that client's lanes could not know of an earlier attempt.
    pub(super) fn for_client(&self, local: Origin, token: TokenTag) -> Result<Key, Refused> {
        match self.made {
            Some(made) if made.origin != local => Err(Refused::ForeignKey),
            Some(made) if made.token.is_some_and(|it| it != token) => Err(Refused::OtherTokensKey),
            Some(Made { token: None, since, .. }) => {
                check_mark(self.hash, token).map(|()| Key { hash: self.hash, since, is_undated: false })
            }
            made => Ok(Key {
                hash: self.hash,
                since: made.map_or(UNDATED, |it| it.since),
                is_undated: made.is_none(),
            }),
        }
    }
}

/// `k1-TOKEN-ORIGIN-SINCE-HASH`. The hash is last so that a key which is cut short is no key. An undated key is `k1-HASH`, and
/// the old form is `k1-HASH-ORIGIN-SINCE`.
impl fmt::Display for AppendKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let hash = format!("{:016x}{:016x}", self.hash.0, self.hash.1);
        match self.made {
            None => write!(f, "k1-{hash}"),
            Some(Made { origin, since, token: None }) => write!(f, "k1-{hash}-{origin}-{since}"),
            Some(Made { origin, since, token: Some(token) }) => {
                write!(f, "k1-{:016x}-{origin}-{since}-{hash}", token.0)
            }
        }
    }
}

impl FromStr for AppendKey {
    type Err = Malformed;

    fn from_str(text: &str) -> Result<Self, Malformed> {
        let hex = |text: &str, digits| u128::from_str_radix(text, 16).ok().filter(|_| text.len() == digits);
        let made = |origin: &str, since: &str, token| {
            Some(Made { origin: Origin(origin.parse().ok()?), since: since.parse().ok()?, token })
        };
        let parse = || {
            let (hash, made) = match text.trim().split('-').collect::<Vec<_>>()[..] {
                ["k1", hash] => (hash, None),
                ["k1", hash, origin, since] => (hash, Some(made(origin, since, None)?)),
                ["k1", token, origin, since, hash] => {
                    (hash, Some(made(origin, since, Some(TokenTag(hex(token, 16)? as u64)))?))
                }
                _ => return None,
            };
            let hash = hex(hash, 32)?;
            Some(Self { hash: ((hash >> 64) as u64, hash as u64), made })
        };
        parse().ok_or(Malformed("this is not an append key, or it is damaged"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_in_the_old_form_serves_only_the_token_that_it_is_marked_for() {
        let (own, other, here) = (TokenTag::of("own"), TokenTag::of("other"), Origin(0));
        let old = |(high, low)| AppendKey::from_text(&format!("k1-{high:016x}{low:016x}-0-1.5.0.0")).unwrap();
        for hash in (0..100).map(|number| hash(&[number])) {
            assert_eq!(old(marked(hash, own)).for_client(here, own).unwrap().hash, marked(hash, own));
            assert_eq!(old(marked(hash, own)).for_client(here, other), Err(Refused::OtherTokensKey));
            assert_eq!(old(hash).for_client(here, own), Err(Refused::KeyWithoutToken));
        }
    }
}
