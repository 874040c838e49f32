//! The hashes by which a topic places keys. docs/reference/formats.md specifies both, with these test vectors.

use std::fmt;

use crate::{KeyName, Wire, checksum};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Wire)]
pub enum KeyHash {
    /// That of every topic that was created before release 0.5.
    #[default]
    #[wire(tag = 0)]
    Crc32c,
    /// That of Kafka's Java client.
    #[wire(tag = 1)]
    Murmur2,
}

impl KeyHash {
    #[inline]
    pub fn of(self, key: &[u8]) -> u32 {
        match self {
            Self::Crc32c => checksum(key),
            Self::Murmur2 => murmur2::murmur2(key, murmur2::KAFKA_SEED) & 0x7fff_ffff,
        }
    }
}

impl fmt::Display for KeyHash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Crc32c => "crc32c",
            Self::Murmur2 => "murmur2",
        })
    }
}

/// A key under each hash, for when the lookup that will place it is not yet known.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyHashes([u32; 2], KeyName);

impl KeyHashes {
    pub fn of(key: &[u8]) -> Self {
        Self([KeyHash::Crc32c, KeyHash::Murmur2].map(|hash| hash.of(key)), KeyName::of(key))
    }

    pub fn name(self) -> KeyName {
        self.1
    }

    pub fn by(self, hash: KeyHash) -> u32 {
        self.0[hash as usize]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_documented_hashes_never_change() {
        let keys = [&b""[..], b"alice", b"account-17", b"123456789"].map(KeyHashes::of);
        assert_eq!(keys.map(|key| key.by(KeyHash::Crc32c)), [0x00000000, 0xfb02028e, 0x25531d5f, 0xe3069283]);
        assert_eq!(
            keys.map(|key| key.by(KeyHash::Murmur2)),
            [0x106e08d9, 0x74504595, 0x663b5ef4, 0x1362de66]
        );
    }
}
