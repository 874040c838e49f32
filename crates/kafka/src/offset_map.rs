//! Kafka's offsets for the log's.
//!
//! An overruled lane gives its lost entries' offsets to new ones, and a fetch names nothing but an offset. So Kafka's offsets
//! leave a **hole** where the lane went on, which is wider than all that it lost. A consumer whose offset is in a hole is
//! given the records that follow the hole, as it would be in a compacted topic.

use sennit::{Client, ReadError, Shard, Stamp};
use sennit_wire::OverrulePlace;

/// For each overrule. A topic's offsets have room for 128 of these.
const HOLE_WIDTH: u64 = 1 << 36;

#[derive(Clone)]
pub struct OffsetMap {
    /// As in [`Source::base`](crate::source::Source::base).
    base: u64,
    /// Ascending.
    holes: Vec<Hole>,
    overrule_mark: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Hole {
    /// The log's offset of the first record after it.
    at: u64,
    width: u64,
}

/// What one of Kafka's offsets is in the log.
#[derive(Debug, PartialEq, Eq)]
pub struct LogOffset {
    /// Its consumer has had every record before this.
    pub next: u64,
    /// What it was when it was given out. That is more if it now is in a hole.
    pub original: u64,
}

impl OffsetMap {
    /// It has a hole for each overrule of a lane that `had` one of the shards at that place.
    pub async fn load(
        client: &Client,
        base: u64,
        shards: &[Shard],
        had: impl Fn(Shard, &OverrulePlace) -> bool,
    ) -> Result<Self, ReadError> {
        let (overrule_mark, mut holes) = (client.overrule_mark(), Vec::new());
        let (layout, mut by_lane, mut places) =
            (client.cluster().layout().of(client.origin()), shards.to_vec(), Vec::new());
        by_lane.sort_by_key(|shard| layout.lane_of(*shard));
        for in_lane in by_lane.chunk_by(|one, other| layout.lane_of(*one) == layout.lane_of(*other)) {
            let all = client.overrule_places(in_lane).await?;
            places.extend(all.into_iter().filter(|place| in_lane.iter().any(|shard| had(*shard, place))));
        }
        for place in places {
            let at = match client.offset_at_overrule(shards, &place).await {
                // To put a hole too early skips nothing, and changes the offset of no record that follows it.
                Err(ReadError::Trimmed { .. } | ReadError::Damaged { .. }) => 0,
                found => found?,
            };
            holes.push(Hole { at, width: width_of(&place) });
        }
        holes.sort();
        Ok(Self { base, holes, overrule_mark })
    }

    /// False once the client has heard of another overrule.
    pub fn is_current(&self, client: &Client) -> bool {
        self.overrule_mark == client.overrule_mark()
    }

    pub fn overrule_mark(&self) -> u64 {
        self.overrule_mark
    }

    /// Kafka's offset of the record that has this one in the log.
    pub fn of_record(&self, offset: u64) -> u64 {
        self.after(offset + 1) - 1
    }

    /// Kafka's offset after so many records. It is before any hole there, so an idle partition's end does not move.
    pub fn after(&self, records: u64) -> u64 {
        let passed = self.holes.iter().take_while(|hole| hole.at < records);
        self.base + records + passed.map(|hole| hole.width).sum::<u64>()
    }

    /// None if it is a deleted topic's.
    pub fn in_log(&self, offset: u64) -> Option<LogOffset> {
        let mut rest = offset.checked_sub(self.base)?;
        for hole in &self.holes {
            if rest < hole.at + hole.width {
                // One so near the hole's end was given out by a broker that had to put the hole too early.
                let original =
                    rest.checked_sub(hole.width).filter(|_| hole.at < hole.width / 2).unwrap_or(rest);
                return Some(LogOffset { next: original.min(hole.at), original });
            }
            rest -= hole.width;
        }
        Some(LogOffset { next: rest, original: rest })
    }
}

/// The width of the holes before a shard's local entry.
pub async fn holes_before(client: &Client, shard: Shard, stamp: Stamp) -> Result<u64, ReadError> {
    let places = client.overrule_places(&[shard]).await?;
    Ok(places.iter().filter(|place| place.stamp < stamp).map(width_of).sum())
}

fn width_of(place: &OverrulePlace) -> u64 {
    u64::from(place.overrules) * HOLE_WIDTH
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_offset_in_a_hole_leads_to_the_first_record_after_it() {
        let holes = vec![Hole { at: 2, width: 100 }, Hole { at: 4, width: 200 }];
        let map = OffsetMap { base: 1000, holes, overrule_mark: 0 };
        assert_eq!([1, 2, 3, 4].map(|it| map.of_record(it)), [1001, 1102, 1103, 1304]);
        assert_eq!([2, 3, 4, 5].map(|it| map.after(it)), [1002, 1103, 1104, 1305]);
        let in_log = |offset| map.in_log(offset).map(|it| (it.next, it.original));
        assert_eq!([999, 1001, 1002, 1050].map(in_log), [None, Some((1, 1)), Some((2, 2)), Some((2, 50))]);
        assert_eq!([1101, 1303].map(in_log), [(1, 1), (3, 3)].map(Some));
        assert_eq!([1102, 1103, 1150, 1305].map(in_log), [(2, 2), (3, 3), (4, 50), (5, 5)].map(Some));
    }
}
