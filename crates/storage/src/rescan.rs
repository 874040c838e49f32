//! Rebuilds a segment's index from its log.
//!
//! Damage can take a commit's proof and leave the record whole. But a generation has one head, which
//! writes each index once, so any committed record vouches for all earlier ones of its generation.
//! Such *commit proofs* come from the rest of the segment, and from whatever the caller knows.

use std::collections::BTreeMap;
use std::io;

use sennit_wire::{Generation, Index, Lane, Origin, Position, Record};

use crate::Disk;
use crate::catalog::{Catalog, Segment};
use crate::format::index::Location;
use crate::format::item::{Item, MetaRecord};
use crate::format::names::SegmentId;
use crate::format::scan::{Scanned, Scanner};
use crate::replay::{LogReplay, place};

/// A local record that is known to be committed.
pub type CommitProof = (Lane, Position);

/// Scans one segment alone.
pub fn rescan(
    disk: &dyn Disk,
    origin: Origin,
    segment: Segment,
    known: &[CommitProof],
) -> io::Result<Segment> {
    let (id, log_bytes, mut replay) = (segment.id, segment.log_bytes, LogReplay::for_index(origin));
    let mut proofs = CommitProofs::default();
    known.iter().for_each(|proof| proofs.add(*proof));
    replay.catalog.segments.insert(id.number, segment);
    let (mut scanner, mut unproven) = (Scanner::new(disk, id, log_bytes), BTreeMap::new());
    let (mut sweep_at, read_errors) = (0, disk.read_errors());
    while let Some(scanned) = scanner.next()? {
        proofs.record(&scanned.item, origin);
        if let Item::Staged(record) = &scanned.item
            && record.header().stream.origin == origin
        {
            unproven
                .insert((record.header().stream.lane, record.position()), (scanned.location, record.clone()));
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
    let is_proven = |(_, record): &(Location, Record)| {
        let header = record.header();
        let is_proven = proofs.proves((header.stream.lane, header.stream_state.position));
        if is_proven {
            reached!("a commit proof covered a local record");
            let before = Position { generation: header.previous, index: record.index() - 1 };
            proofs.add((header.stream.lane, before));
        }
        is_proven
    };
    let proven: Vec<_> = unproven.into_values().rev().filter(is_proven).collect();
    proven
        .into_iter()
        .rev()
        .for_each(|(location, record)| drop(replay.catalog.index(place(id, location, record))));
    Ok(Segment { is_partly_read: disk.read_errors() > read_errors, ..replay.catalog.remove(id.number) })
}

/// What was committed when the segment before this one was rolled.
pub fn proofs_in_opening(disk: &dyn Disk, id: SegmentId, log_bytes: u64) -> io::Result<Vec<CommitProof>> {
    let (mut scanner, mut proofs) = (Scanner::new(disk, id, log_bytes), Vec::new());
    while let Some(Scanned { item, in_checkpoint: true, .. }) = scanner.next()? {
        if let Item::MetaRecord(meta) = item
            && let MetaRecord::Snapshot { lane, tip, .. } | MetaRecord::SnapshotApart { lane, tip, .. } =
                *meta
        {
            proofs.push((lane, tip.stream_state.position));
        }
    }
    Ok(proofs)
}

fn is_indexed(catalog: &Catalog, record: &Record) -> bool {
    catalog
        .streams
        .get(&record.header().stream)
        .is_some_and(|log| log.extent_map.piece_at(record.index()).is_some())
}

/// For each lane and generation, the newest record that is known to be committed.
#[derive(Default)]
struct CommitProofs(BTreeMap<(Lane, Generation), Index>);

impl CommitProofs {
    fn add(&mut self, (lane, position): CommitProof) {
        let newest = self.0.entry((lane, position.generation)).or_default();
        *newest = position.index.max(*newest);
    }

    fn proves(&self, (lane, position): CommitProof) -> bool {
        self.0.get(&(lane, position.generation)).is_some_and(|newest| *newest >= position.index)
    }

    fn record(&mut self, item: &Item, origin: Origin) {
        match item {
            // Whatever became of this record, its head was right about its own log.
            Item::Staged(record) if record.header().stream.origin == origin => {
                let (header, position) = (record.header(), record.position());
                let index = header.committed.min(position.index);
                self.add((header.stream.lane, Position { index, ..position }));
            }
            Item::MetaRecord(meta) => match **meta {
                MetaRecord::Commit(lane, position)
                | MetaRecord::Install { lane, from: position, .. }
                | MetaRecord::InstallApart { lane, from: position, .. }
                | MetaRecord::InstallChanges { lane, from: position, .. } => self.add((lane, position)),
                _ => {}
            },
            Item::Staged(_) | Item::History(_) => {}
        }
    }
}
