//! For each lane, the furthest record that is known to be committed (C10).
//!
//! Every record updates this for every other lane, on each replica. So it is a sorted list, in which a lane is nearly
//! always found at its own number. It is stored as a map.

use std::collections::BTreeMap;

use sennit_wire::{Anchor, Decoder, Encoder, Lane, Malformed, Position, Schema, Wire};

/// For each lane, the furthest record that a node has heard to be committed. It need not be a member of that lane.
///
/// Disks that are restored from snapshots of different moments each look whole. But the later ones remember commits
/// that the earlier ones lack (C10).
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct SeenCommits(Vec<(Lane, Position)>);

impl SeenCommits {
    #[inline]
    fn find(&self, lane: Lane) -> Result<usize, usize> {
        // A lane's own list leaves that lane out.
        let guesses = [usize::from(lane.0), usize::from(lane.0.saturating_sub(1))];
        let guess = guesses.into_iter().find(|place| self.0.get(*place).is_some_and(|it| it.0 == lane));
        guess.map_or_else(|| self.0.binary_search_by_key(&lane, |it| it.0), Ok)
    }

    #[inline]
    pub fn get(&self, lane: &Lane) -> Option<&Position> {
        self.find(*lane).ok().map(|place| &self.0[place].1)
    }

    /// Returns whether the record is further than any that was known.
    pub fn raise(&mut self, Anchor { lane, position }: Anchor) -> bool {
        match self.find(lane) {
            _ if position.index == 0 => return false,
            Ok(place) if position <= self.0[place].1 => return false,
            Ok(place) => self.0[place].1 = position,
            Err(place) => self.0.insert(place, (lane, position)),
        }
        true
    }

    /// Moves on by so many records of the same generation.
    #[inline]
    pub fn raise_by(&mut self, lane: Lane, count: u64) {
        if let Ok(place) = self.find(lane) {
            self.0[place].1.index += count;
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (Lane, Position)> {
        self.0.iter().copied()
    }
}

impl Wire for SeenCommits {
    fn describe(schema: &mut Schema) {
        BTreeMap::<Lane, Position>::describe(schema);
    }

    fn encode(&self, out: &mut Encoder) {
        BTreeMap::from_iter(self.iter()).encode(out);
    }

    fn decode(input: &mut Decoder) -> Result<Self, Malformed> {
        Ok(Self(BTreeMap::decode(input)?.into_iter().collect()))
    }
}
