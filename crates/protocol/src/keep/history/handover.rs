//! O2 for a drain: a node that is about to be stopped gives up its records, just as one that evicts them does.
//!
//! Other nodes may have evicted them long ago, and the bucket may have lost them since. So unless enough other disks have
//! them, the draining node is needed until it has read them in the bucket itself.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use sennit_storage::RangeSet;
use sennit_wire::{Index, Stream};

use crate::context::NodeContext;

/// The records that this node has read in the bucket since its drain began.
#[derive(Default)]
pub(super) struct BucketHandover(BTreeMap<Stream, RangeSet>);

impl BucketHandover {
    /// The first of these records that it has yet to read, or has found to be lost since.
    pub fn unread(&self, stream: Stream, records: RangeInclusive<Index>) -> Option<RangeInclusive<Index>> {
        self.0.get(&stream).map_or(Some(records.clone()), |read| read.gaps(records).next())
    }

    /// `wanted` has the next records to read of each stream.
    pub fn tick(&mut self, ctx: &mut NodeContext, wanted: &BTreeMap<Stream, RangeInclusive<Index>>) {
        if ctx.map.is_serving(ctx.setup.me.node) || ctx.store.marker().is_missing() {
            return self.0.clear();
        }
        for (&stream, records) in wanted {
            let seen = ctx.store.look_for(stream, records.clone());
            if seen >= *records.start() {
                self.0.entry(stream).or_default().insert(*records.start()..=seen);
            }
        }
        for (stream, read) in &mut self.0 {
            ctx.store.lost_in_bucket(*stream).for_each(|lost| read.remove(lost));
        }
    }
}
