//! The one true log of each stream. Whatever any node holds to be committed must be a part of it.

use std::collections::BTreeMap;

use sennit_wire::{Generation, Index, NodeId, Origin, Position, Record, Stream, StreamState};

#[derive(Default)]
pub struct Commits(BTreeMap<Stream, Log>);

#[derive(Default)]
struct Log {
    /// Every record that a head ever wrote.
    written: BTreeMap<Position, Record>,
    committed: Vec<Record>,
}

impl Commits {
    pub fn record_written(&mut self, record: &Record) {
        let (stream, position) = (record.header().stream, record.position());
        let known =
            self.0.entry(stream).or_default().written.entry(position).or_insert_with(|| record.clone());
        assert!(known == record, "R2: two records were written at one position: {stream:?} {position:?}");
    }

    /// Returns the records that no node had committed before.
    pub fn record_tip(
        &mut self,
        node: NodeId,
        is_local: bool,
        stream: Stream,
        tip: &StreamState,
    ) -> Vec<Record> {
        let Log { written, committed } = self.0.entry(stream).or_default();
        let (mut fresh, mut position) = (Vec::new(), tip.position);
        while position.index > committed.len() as Index {
            assert!(
                is_local,
                "M1: a copy is ahead of what is committed: n{node} has {stream:?} {position:?}"
            );
            let record = written.get(&position);
            let record = record.unwrap_or_else(|| {
                panic!("R2: no head wrote a committed record: n{node} {stream:?} {position:?}")
            });
            position = Position { generation: record.header().previous, index: position.index - 1 };
            fresh.push(record.clone());
        }
        if let Some(known) = position.index.checked_sub(1).map(|place| &committed[place as usize]) {
            assert!(
                known.position() == position && (!fresh.is_empty() || known.stream_state() == tip),
                "R7: two records were committed at one index: \
                 n{node} has {position:?} of {stream:?}, against {known:?}"
            );
        }
        fresh.reverse();
        committed.extend(fresh.iter().cloned());
        fresh
    }

    pub fn records(&self, stream: Stream) -> &[Record] {
        self.0.get(&stream).map_or(&[], |log| &log.committed)
    }

    pub fn tip(&self, stream: Stream) -> StreamState {
        self.records(stream).last().map_or_else(StreamState::default, |record| *record.stream_state())
    }

    /// Whether any of the region's lanes has committed a record.
    pub fn has_any(&self, region: Origin) -> bool {
        self.0.iter().any(|(stream, log)| stream.origin == region && !log.committed.is_empty())
    }

    /// The newest generation that has written anything, committed or not.
    pub fn newest_generation(&self, stream: Stream) -> Generation {
        let newest = self.0.get(&stream).and_then(|log| log.written.last_key_value());
        newest.map_or(Generation(0), |(position, _)| position.generation)
    }
}
