//! What one source sent, and which of it failed. Everything else was acknowledged.

use std::collections::BTreeMap;

use sennit_wire::Shard;
use serde::{Deserialize, Serialize};

use super::{Numbers, Place, Source};

/// How an append ended, if not with an acknowledgement.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    Refused,
    Unknown,
    /// Unknown because its client died. The servers must settle it by themselves.
    Abandoned,
}

impl Failure {
    pub fn of(error: &sennit::AppendError) -> Self {
        if error.is_definite() { Self::Refused } else { Self::Unknown }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sent {
    pub source: Source,
    /// For each shard, how many entries were submitted.
    pub(super) counts: Vec<u32>,
    pub(super) refused: BTreeMap<Shard, Numbers>,
    pub(super) unknown: BTreeMap<Shard, Numbers>,
    /// Abandoned atomic appends, each of which must be in all of its places or none.
    pub(super) abandoned: Vec<Vec<Place>>,
}

impl Sent {
    pub fn new(source: Source, shards: u32) -> Self {
        let (refused, unknown, abandoned) = Default::default();
        Self { source, counts: vec![0; shards as usize], refused, unknown, abandoned }
    }

    /// The place that the next entry to `shard` will have.
    #[inline]
    pub fn next(&self, shard: Shard) -> Place {
        Place { shard, number: self.counts[shard.0 as usize] }
    }

    #[inline]
    pub fn submitted(&mut self, places: &[Place]) {
        places.iter().for_each(|place| self.counts[place.shard.0 as usize] += 1);
    }

    pub fn failed(&mut self, places: &[Place], failure: Failure) {
        let sets = if failure == Failure::Refused { &mut self.refused } else { &mut self.unknown };
        for place in places {
            sets.entry(place.shard).or_default().insert(place.number..place.number + 1);
        }
        if failure == Failure::Abandoned && places.len() > 1 {
            self.abandoned.push(places.to_vec());
        }
    }

    pub fn is_empty(&self) -> bool {
        self.counts.iter().all(|count| *count == 0)
    }
}
