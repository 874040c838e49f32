//! Rebuilds a segment's index from its log.
//!
//! Damage can take a commit's proof and leave the record whole. But a generation has one head, which
//! writes each index once, so any committed record vouches for all earlier ones of its generation.
//! Such *witnesses* come from the rest of the segment, and from whatever the caller knows.

use std::collections::BTreeMap;
use std::io;

use sennit_wire::{Generation, Index, Lane, Origin, Position, Record};

use crate::Disk;
use crate::catalog::{Catalog, Segment};
use crate::format::index::Spot;
use crate::format::item::{Fact, Item};
use crate::format::names::SegmentId;
use crate::format::scan::{Scanned, Scanner};
use crate::replay::{Replay, place};

/// A local record that is known to be committed.
pub type Witness = (Lane, Position);

/// Scans one segment alone.
pub fn rescan(disk: &dyn Disk, origin: Origin, segment: Segment, known: &[Witness]) -> io::Result<Segment> {
    let (id, log_bytes, mut replay) = (segment.id, segment.log_bytes, Replay::for_index(origin));
    let mut witnesses = Witnesses::default();
    known.iter().for_each(|witness| witnesses.add(*witness));
    replay.catalog.segments.insert(id.number, segment);
    let (mut scanner, mut unproven) = (Scanner::new(disk, id, log_bytes), BTreeMap::new());
    let mut sweep_at = 0;
    while let Some(scanned) = scanner.next()? {
        witnesses.hear(&scanned.item, origin);
        if let Item::Staged(record) = &scanned.item
            && record.header().stream.origin == origin
        {
            unproven.insert((record.header().stream.lane, record.position()), (scanned.spot, record.clone()));
        }
        replay.apply(id, scanned);
        // Nearly all are soon proven in the usual way, and must not be kept in memory.
        if unproven.len() > sweep_at {
            unproven.retain(|_, (_, record)| !is_indexed(&replay.catalog, record));
            sweep_at = 2 * unproven.len() + 64;
        }
    }
    unproven.retain(|_, (_, record)| !is_indexed(&replay.catalog, record));
    // From the newest back, since each record that is proven vouches for the one before it.
    let is_proven = |(_, record): &(Spot, Record)| {
        let header = record.header();
        let is_proven = witnesses.vouch_for((header.stream.lane, header.summary.position));
        if is_proven {
            reached!("a witness vouched for a record");
            let before = Position { generation: header.previous, index: record.index() - 1 };
            witnesses.add((header.stream.lane, before));
        }
        is_proven
    };
    let proven: Vec<_> = unproven.into_values().rev().filter(is_proven).collect();
    proven.into_iter().rev().for_each(|(spot, record)| drop(replay.catalog.index(place(id, spot, record))));
    Ok(replay.catalog.remove(id.number))
}

/// What was committed when the segment before this one was sealed.
pub fn witnesses_opening(disk: &dyn Disk, id: SegmentId, log_bytes: u64) -> io::Result<Vec<Witness>> {
    let (mut scanner, mut witnesses) = (Scanner::new(disk, id, log_bytes), Vec::new());
    while let Some(Scanned { item, in_checkpoint: true, .. }) = scanner.next()? {
        if let Item::Fact(fact) = item
            && let Fact::Snapshot { lane, tip, .. } = *fact
        {
            witnesses.push((lane, tip.summary.position));
        }
    }
    Ok(witnesses)
}

fn is_indexed(catalog: &Catalog, record: &Record) -> bool {
    catalog
        .streams
        .get(&record.header().stream)
        .is_some_and(|log| log.history.piece_at(record.index()).is_some())
}

/// For each lane and generation, the newest record that is known to be committed.
#[derive(Default)]
struct Witnesses(BTreeMap<(Lane, Generation), Index>);

impl Witnesses {
    fn add(&mut self, (lane, position): Witness) {
        let newest = self.0.entry((lane, position.generation)).or_default();
        *newest = position.index.max(*newest);
    }

    fn vouch_for(&self, (lane, position): Witness) -> bool {
        self.0.get(&(lane, position.generation)).is_some_and(|newest| *newest >= position.index)
    }

    fn hear(&mut self, item: &Item, origin: Origin) {
        match item {
            // Whatever became of this record, its head was right about its own log.
            Item::Staged(record) if record.header().stream.origin == origin => {
                let (header, position) = (record.header(), record.position());
                let index = header.committed.min(position.index);
                self.add((header.stream.lane, Position { index, ..position }));
            }
            Item::Fact(fact) => match **fact {
                Fact::Commit(lane, position) | Fact::Install { lane, from: position, .. } => {
                    self.add((lane, position))
                }
                _ => {}
            },
            Item::Staged(_) | Item::History(_) => {}
        }
    }
}
