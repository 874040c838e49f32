//! X1: every entry is in the lane that its origin's splits give for its stamp.

use sennit_protocol::stored::splits_in;
use sennit_wire::{Layout, Record};

/// Judges a record that has just been committed. Returns the layout with any split that it makes.
pub fn judge(mut layout: Layout, record: &Record) -> Layout {
    let stream = record.header().stream;
    if stream.lane == layout.epoch_lane() {
        for split in splits_in(record).filter(|split| split.origin == stream.origin) {
            let mut splits = layout.splits().clone();
            splits.insert(split);
            assert!(
                splits.iter().any(|it| it == split),
                "X4: a region split twice: {split:?} after {splits:?}"
            );
            layout = layout.with_splits(&splits);
        }
    } else if !layout.splits().is_empty() {
        for chunk in record.chunks().filter(|chunk| !chunk.shard.is_reserved()) {
            for entry in chunk.entries().flatten().filter(|entry| !entry.is_tombstone) {
                assert_eq!(
                    layout.lane_at(chunk.shard, entry.stamp),
                    stream.lane,
                    "X1: an entry is in the wrong lane: {} of shard {}, with {:?}",
                    entry.stamp,
                    chunk.shard,
                    layout.splits()
                );
            }
        }
    }
    layout
}
