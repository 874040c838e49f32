//! Copying lost records that other regions have only with tombstones, so that their other shards can be read meanwhile.
//!
//! T5 keeps such records off this region's disks. They go straight to the bucket, as a partial copy. See journal/421.

use sennit_wire::{Index, Origin, Record};

use crate::context::{NodeContext, RangeMap};

/// A reader downloads a whole partial copy for each page.
const FULL_BYTES: usize = 2 << 20;

pub(super) struct PartialCopy {
    source: Origin,
    /// The first and last of the records that are wanted.
    lost: (Index, Index),
    records: Vec<Record>,
    bytes: usize,
}

impl PartialCopy {
    pub fn new(source: Origin, lost: (Index, Index)) -> Self {
        Self { source, lost, records: Vec::new(), bytes: 0 }
    }

    fn next(&self) -> Index {
        self.records.last().map_or(self.lost.0, |last| last.index() + 1)
    }

    /// Returns whether it wants more. O1: a bundle that ends beyond `archived` may not be admitted yet.
    pub fn extend(&mut self, records: Vec<Record>, archived: Index) -> bool {
        for record in records {
            if record.first_index() > self.next() || record.index() > archived || self.next() > self.lost.1 {
                return false;
            }
            self.bytes += record.bytes().len();
            self.records.extend(record.tail_from(self.next()));
        }
        self.bytes < FULL_BYTES
    }

    /// Returns whether there was anything that it could upload.
    pub fn upload(self, ctx: &mut NodeContext) -> bool {
        if self.records.is_empty() || !RangeMap::may_change_bucket(ctx) {
            return false;
        }
        reached!("a partial copy of lost records was uploaded");
        ctx.store.upload_partial(self.source, self.lost.0..=self.lost.1.min(self.next() - 1), self.records);
        true
    }
}
