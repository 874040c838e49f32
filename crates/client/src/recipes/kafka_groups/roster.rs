//! A group's members in the log, so that they outlast their coordinator.
//!
//! A **roster** is one region's members, generation and assignments, encoded. It may be larger than an entry, so it is
//! logged in parts, and replaces that region's last roster once it is whole. Parts may come in any order, or twice.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use crate::Origin;
use bytes::Bytes;
use sennit_wire::Wire;

/// What a part is reckoned to take, besides its bytes.
const OVERHEAD_BYTES: usize = 128;

pub struct Roster {
    pub encoded: Bytes,
    /// The longest session timeout of its members, or zero if it has none.
    pub longest_session: Duration,
}

#[derive(Clone, Debug, PartialEq, Wire)]
pub struct RosterPart {
    pub id: RosterId,
    longest_session_ms: u64,
    index: u32,
    count: u32,
    bytes: Bytes,
}

/// The region of its members, and a Lamport count.
pub type RosterId = (Origin, u64);

/// Each region's last whole roster of one group, and the parts of later ones.
#[derive(Default)]
pub struct Rosters(BTreeMap<RosterId, Parts>);

type Parts = BTreeMap<u32, RosterPart>;

impl Roster {
    pub fn split(&self, id: RosterId, max_bytes: usize) -> impl Iterator<Item = RosterPart> {
        let pieces = self.encoded.chunks(max_bytes);
        let (count, longest_session_ms) = (pieces.len() as u32, self.longest_session.as_millis() as u64);
        pieces.zip(0..).map(move |(piece, index)| RosterPart {
            id,
            longest_session_ms,
            index,
            count,
            bytes: self.encoded.slice_ref(piece),
        })
    }
}

impl Rosters {
    pub fn add(&mut self, part: RosterPart) {
        let (origin, _) = part.id;
        self.0.entry(part.id).or_default().insert(part.index, part);
        if let Some((&last, _)) = self.last_whole(origin) {
            self.0.retain(|id, _| id.0 != origin || *id >= last);
        }
    }

    pub fn encoded(&self, origin: Origin) -> Option<Bytes> {
        let (_, parts) = self.last_whole(origin)?;
        Some(parts.values().flat_map(|part| &part.bytes).copied().collect())
    }

    /// None if the region has no members.
    pub fn longest_session(&self, origin: Origin) -> Option<Duration> {
        let parts = self.0.range(ids_of(origin)).flat_map(|(_, parts)| parts.values());
        parts.map(|part| part.longest_session_ms).max().filter(|ms| *ms > 0).map(Duration::from_millis)
    }

    pub fn parts(&self) -> impl Iterator<Item = &RosterPart> {
        self.0.values().flat_map(Parts::values)
    }

    pub fn bytes(&self) -> usize {
        self.parts().map(|part| OVERHEAD_BYTES + part.bytes.len()).sum()
    }

    fn last_whole(&self, origin: Origin) -> Option<(&RosterId, &Parts)> {
        let is_whole = |parts: &Parts| parts.values().all(|part| part.count as usize == parts.len());
        self.0.range(ids_of(origin)).rfind(|(_, parts)| is_whole(parts))
    }
}

fn ids_of(origin: Origin) -> RangeInclusive<RosterId> {
    (origin, 0)..=(origin, u64::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_roster_replaces_its_regions_last_once_it_is_whole_in_any_order() {
        let [east, far] = [0, 1].map(Origin);
        let parts = |id, text: &'static str, seconds| {
            let roster = Roster { encoded: text.into(), longest_session: Duration::from_secs(seconds) };
            Vec::from_iter(roster.split(id, 2))
        };
        let mut newest = parts((east, 3), "nobody", 0);
        let missing = newest.remove(1);
        let mut all =
            [parts((east, 1), "old", 9), parts((east, 2), "present", 6), parts((far, 1), "far", 7), newest]
                .concat();
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..100 {
            let mut rosters = Rosters::default();
            random.shuffle(&mut all);
            all.iter().for_each(|part| rosters.add(part.clone()));
            assert_eq!(rosters.encoded(east).unwrap(), "present");
            assert_eq!(rosters.longest_session(east), Some(Duration::from_secs(6)));
            rosters.add(missing.clone());
            assert_eq!(
                (rosters.encoded(east).unwrap(), rosters.longest_session(east)),
                ("nobody".into(), None)
            );
            assert_eq!(rosters.encoded(far).unwrap(), "far");
        }
    }
}
