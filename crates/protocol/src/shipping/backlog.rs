//! Keeping room for the other regions' entries while they cannot be had.
//!
//! Retention frees nothing that some region has yet to admit, and a region admits only what it has
//! room to copy. Regions that filled their disks in a split would wait for each other for ever, so
//! each stops at its share.

use sennit_storage::Store;

pub(crate) struct Backlog {
    /// The least that retention has had to hold back since the process started. A new region is owed
    /// the whole log, and that must not stop appends, so only growth counts.
    least_bytes: u64,
    pub is_over_share: bool,
}

impl Default for Backlog {
    fn default() -> Self {
        Self { least_bytes: u64::MAX, is_over_share: false }
    }
}

impl Backlog {
    pub fn weigh(&mut self, store: &Store, living_regions: usize) {
        let bytes = store.held_back_bytes();
        self.least_bytes = self.least_bytes.min(bytes);
        // One share is spare, because a limit is overshot and space is freed by the segment.
        self.is_over_share = bytes - self.least_bytes > store.room_bytes() / (living_regions as u64 + 1);
    }
}
