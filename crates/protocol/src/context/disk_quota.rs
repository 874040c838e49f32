//! Keeping room for the other regions' entries while they cannot be had.
//!
//! Retention frees nothing that some region has yet to admit, and a region admits only what it has
//! room to copy. Regions that filled their disks in a split would wait for each other for ever, so
//! each takes no append that would carry it beyond its share.
//!
//! See journal/23.

use sennit_storage::Store;

use crate::state::Baseline;

pub(crate) struct DiskQuota {
    pub baseline: Baseline,
    /// The share is used up when the store has been given this much in all.
    limit_bytes: u64,
}

impl DiskQuota {
    pub fn new(kept: Baseline, regions: u8) -> Self {
        let baseline = if kept.regions == regions { kept } else { Baseline { regions, min_bytes: u64::MAX } };
        Self { baseline, limit_bytes: u64::MAX }
    }

    pub fn update(&mut self, store: &Store, living_regions: usize) {
        let held_bytes = store.held_back_bytes().filter(|_| living_regions > 1);
        self.baseline.min_bytes = self.baseline.min_bytes.min(held_bytes.unwrap_or(0));
        // One share is spare, for records without entries and because space is freed by the segment.
        let share_bytes = store.room_bytes() / (living_regions as u64 + 1);
        self.limit_bytes = held_bytes.map_or(u64::MAX, |held_bytes| {
            store.given_bytes() + share_bytes.saturating_sub(held_bytes - self.baseline.min_bytes)
        });
    }

    /// What is left of the share. All that was written since it was weighed is taken to be held back.
    pub fn spare_bytes(&self, store: &Store) -> u64 {
        self.limit_bytes.saturating_sub(store.given_bytes())
    }
}
