//! The entry of the catalogue by which a region tells the others of a split (X4).

use bytes::Bytes;
use sennit_wire::{Split, Wire};

#[derive(Debug)]
pub(crate) struct SplitEntry(pub Split);

impl SplitEntry {
    /// A [name's entry](super::NameEntry) begins with a zero too, but no claim begins with these bytes.
    const PREFIX: &[u8] = b"\0\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff";

    /// None for any other entry.
    pub fn parse(entry: &[u8]) -> Option<Self> {
        let split = entry.strip_prefix(Self::PREFIX)?;
        Some(Self(Wire::from_bytes(split.to_vec().into()).expect("only valid splits are logged")))
    }

    pub fn to_entry(&self) -> Bytes {
        [Self::PREFIX, &self.0.to_bytes()].concat().into()
    }
}
