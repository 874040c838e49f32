//! What was really committed in one stream, whatever any disk says.

use fastrand::Rng;
use sennit_storage::*;
use sennit_wire::*;

use crate::rig::{build, clock, header};

const SHARDS: [u32; 5] = [0, 2, 4, 6, Shard::ADMISSIONS.0 as u32];

pub struct Truth {
    pub stream: Stream,
    pub records: Vec<Record>,
    /// The furthest trim so far.
    pub trim: Trim,
    /// Whether its records close epochs, and it has stretches without entries.
    pub closes_epochs: bool,
    generation: u64,
}

impl Truth {
    pub fn new(stream: Stream) -> Self {
        Self { stream, records: Vec::new(), trim: Trim::default(), closes_epochs: false, generation: 0 }
    }

    pub fn last(&self) -> Index {
        self.records.len() as u64
    }

    pub fn get(&self, index: Index) -> Option<&Record> {
        self.records.get(index.checked_sub(1)? as usize)
    }

    pub fn has(&self, position: Position) -> bool {
        self.get(position.index).is_some_and(|record| record.position() == position)
    }

    pub fn stream_state(&self, index: Index) -> StreamState {
        if index == 0 { StreamState::default() } else { *self.records[index as usize - 1].stream_state() }
    }

    /// A record that follows `before`, or else the last committed one.
    pub fn invent(&mut self, before: Option<Position>, random: &mut Rng) -> Record {
        let before = before.unwrap_or(self.stream_state(self.last()).position);
        let mut header = header(self.stream, before.index + 1);
        self.generation += 1;
        header.stream_state.position.generation = Generation(self.generation);
        (header.previous, header.committed) =
            (before.generation, self.last().saturating_sub(random.u64(..3)));
        let shards = SHARDS.into_iter().zip([2, 3, 8, 30, 4]).filter(|(_, rarity)| random.u8(..*rarity) == 0);
        let mut shards: Vec<_> = shards.map(|(shard, _)| shard).collect();
        if self.closes_epochs {
            // Each 40 records end with 25 that have no entries. This depends on nothing but the index.
            let (index, newest) = (before.index + 1, (before.index / 40 * 40 + 15).min(before.index + 1));
            (header.stream_state.closed, header.stream_state.newest_entry) =
                (Epoch(index.saturating_sub(2)), Epoch(newest));
            shards.retain(|shard| index == newest || u64::from(*shard) == Shard::ADMISSIONS.0);
        }
        build(header, &shards, [5, 200, 200, 3000][random.usize(..4)])
    }

    /// Commits records elsewhere.
    pub fn grow_to(&mut self, index: Index, random: &mut Rng) {
        while self.last() < index {
            let record = self.invent(None, random);
            self.records.push(record);
        }
    }

    pub fn invent_query(&self, random: &mut Rng) -> Query {
        let mut somewhere = || if random.bool() { 0 } else { random.u64(..self.last() + 3) };
        let (from, after, epoch) = (somewhere(), somewhere(), somewhere() / 6);
        let mut seek = Seek { from, after: clock(self.stream, after), depending_on: EpochVector::default() };
        seek.depending_on[Origin(2)] = Epoch(epoch);
        let want = match random.u8(..4) {
            0 => Want::Records { until: random.u64(from..from + 60) },
            1 => Want::Chunks(Selection::All),
            _ => Want::Chunks(Selection::Only(
                SHARDS.into_iter().filter(|_| random.u8(..3) == 0).map(Shard::from).collect(),
            )),
        };
        Query {
            stream: self.stream,
            seek,
            want,
            max_bytes: [0, 1, 1000, 1 << 20][random.usize(..4)],
            last_epoch: (self.closes_epochs && random.u8(..4) == 0)
                .then(|| Epoch(random.u64(..=self.last()))),
        }
    }
}
