//! Keys, which let a caller repeat an append after it has lost its client.

use std::fmt;
use std::str::FromStr;

use ring::digest::{SHA256, digest};
use sennit_wire::{Key, Lane, Layout, Malformed, Origin, Stamp};

/// A key made from a name takes its date from each append as it is sent.
pub const UNDATED: Stamp = Stamp::MAX;

/// An idempotency key. It stands for one entry: its shards and its data. That entry is appended once, and
/// every repeat gets its stamp. Another entry under the same key fails with
/// [`KeyedError::Reused`](crate::KeyedError::Reused).
///
/// A region remembers a key for ten minutes, unless its `key_window` says otherwise. A key from
/// [`Client::new_key`](crate::Client::new_key) records when it was made, so a later repeat is answered
/// "too old". One made from a name does not, and a later repeat is appended again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct AppendKey {
    hash: (u64, u64),
    made: Option<(Origin, Stamp)>,
}

/// 128 bits of SHA-256.
pub fn hash(bytes: &[u8]) -> (u64, u64) {
    let digest = digest(&SHA256, bytes);
    let (words, _) = digest.as_ref().as_chunks();
    (u64::from_le_bytes(words[0]), u64::from_le_bytes(words[1]))
}

impl AppendKey {
    pub fn from_name(name: impl AsRef<[u8]>) -> Self {
        Self { hash: hash(name.as_ref()), made: None }
    }

    /// A key as a person or a script gives it: a printed key, or else a name. A damaged key is an error,
    /// since as a name it would append a second time. So is an empty name, which is never meant.
    pub fn from_text(text: &str) -> Result<Self, Malformed> {
        match text {
            "" => Err(Malformed("a key cannot be empty")),
            printed if printed.trim_start().starts_with("k1-") => printed.parse(),
            name => Ok(Self::from_name(name)),
        }
    }

    /// The lane that remembers the key. An append under it needs that lane, as well as its shards' lanes.
    pub fn lane(&self, layout: Layout) -> Lane {
        layout.home(self.hash.0)
    }

    pub(super) fn new(hash: (u64, u64), origin: Origin, since: Stamp) -> Self {
        Self { hash, made: Some((origin, since)) }
    }

    /// None if the key was made in another region.
    pub(super) fn in_region(&self, local: Origin) -> Option<Key> {
        let (origin, since) = self.made.unwrap_or((local, UNDATED));
        (origin == local).then_some(Key { hash: self.hash, since })
    }
}

impl fmt::Display for AppendKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "k1-{:016x}{:016x}", self.hash.0, self.hash.1)?;
        self.made.map_or(Ok(()), |(origin, since)| write!(f, "-{origin}-{since}"))
    }
}

impl FromStr for AppendKey {
    type Err = Malformed;

    fn from_str(text: &str) -> Result<Self, Malformed> {
        let parse = || {
            let (hash, made) = match text.trim().split('-').collect::<Vec<_>>()[..] {
                ["k1", hash] => (hash, None),
                ["k1", hash, origin, since] => {
                    (hash, Some((Origin(origin.parse().ok()?), since.parse().ok()?)))
                }
                _ => return None,
            };
            let hash = u128::from_str_radix(hash, 16).ok().filter(|_| hash.len() == 32)?;
            Some(Self { hash: ((hash >> 64) as u64, hash as u64), made })
        };
        parse().ok_or(Malformed("this is not an append key, or it is damaged"))
    }
}
