//! Keeping room for the other regions' entries while they cannot be had.
//!
//! Retention frees nothing that some region has yet to admit, and a region admits only what it has
//! room to copy. Regions that filled their disks in a split would wait for each other for ever, so
//! each takes no append that would carry it beyond its share: of the disk, and of the room that older entries leave.
//!
//! A region with no retention has no share (BUG-3741). See journal/23.

use sennit_storage::Store;

use crate::state::Baseline;

pub(crate) struct DiskQuota {
    pub baseline: Baseline,
    /// The share is used up when the store has been given this much in all.
    limit_bytes: u64,
    /// How much it had been given when every region was last in reach.
    given_before_split: u64,
}

impl DiskQuota {
    pub fn new(kept: Baseline, regions: u8) -> Self {
        let baseline = if kept.regions == regions { kept } else { Baseline { regions, min_bytes: u64::MAX } };
        Self { baseline, limit_bytes: u64::MAX, given_before_split: 0 }
    }

    pub fn update(&mut self, store: &Store, living_regions: usize, is_split: bool) {
        let held_bytes = store.held_back_bytes().filter(|_| living_regions > 1);
        self.baseline.min_bytes = self.baseline.min_bytes.min(held_bytes.unwrap_or(0));
        // One share is spare, for records without entries and because space is freed by the segment.
        let share_bytes = store.room_bytes() / (living_regions as u64 + 1);
        self.limit_bytes = held_bytes.map_or(u64::MAX, |held_bytes| {
            store.given_bytes() + share_bytes.saturating_sub(held_bytes - self.baseline.min_bytes)
        });
        if !is_split {
            self.given_before_split = store.given_bytes();
        }
        // With a bucket, older entries give way.
        if let Some(held_bytes) = held_bytes
            && !store.options().has_bucket
            && let backlog_bytes @ 1.. = self.backlog_bytes(store, held_bytes - self.baseline.min_bytes)
        {
            // So they do to `retain_bytes`.
            let reusable_bytes = backlog_bytes.max(store.options().retain_bytes.unwrap_or(0));
            let share_bytes =
                store.spare_bytes().saturating_add(reusable_bytes) / (living_regions as u64 + 1);
            self.limit_bytes =
                self.limit_bytes.min(store.given_bytes() + share_bytes.saturating_sub(backlog_bytes));
        }
    }

    /// What the other regions lack, but for a new one's history. `grown_bytes` leaves out a segment, which matters if little is free.
    fn backlog_bytes(&self, store: &Store, grown_bytes: u64) -> u64 {
        let in_split = match store.given_bytes().saturating_sub(self.given_before_split) {
            0 => 0,
            given_bytes => given_bytes.min(store.backlog_bytes()),
        };
        in_split.max(grown_bytes.saturating_sub(store.tail_bytes()))
    }

    /// What is left of the share. All that was written since it was weighed is taken to be held back.
    pub fn spare_bytes(&self, store: &Store) -> u64 {
        self.limit_bytes.saturating_sub(store.given_bytes())
    }
}
