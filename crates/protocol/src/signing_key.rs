//! The key with which a region's nodes tell each other of commits by way of clients (C10).

use std::fmt;
use std::hash::Hasher;

use sennit_wire::{Anchor, Generation, Wire};

/// A secret that a region's nodes share through its map, and that no client sees.
#[derive(Clone, Copy, PartialEq, Eq, Wire)]
pub struct SigningKey(u64, u64);

impl SigningKey {
    pub fn new(random: u128) -> Self {
        Self((random >> 64) as u64, random as u64)
    }

    /// The signature holds only under the controller that has this base.
    #[expect(deprecated, reason = "it is the standard library's only keyed SipHash-2-4")]
    pub(crate) fn sign(self, base: Generation, Anchor { lane, position }: Anchor) -> u64 {
        let words = [base.0, lane.0.into(), position.generation.0, position.index];
        let mut hasher = std::hash::SipHasher::new_with_keys(self.0, self.1);
        hasher.write(words.map(u64::to_le_bytes).as_flattened());
        hasher.finish()
    }
}

impl fmt::Debug for SigningKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("SigningKey").finish_non_exhaustive()
    }
}
