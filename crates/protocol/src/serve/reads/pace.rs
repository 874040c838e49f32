//! The least speed of a replay: twice that at which its stream grows.
//!
//! The scheduler gives replays what appends leave, which on a busy node may be less than their shards gain. They would
//! then never catch up (BUG-369). So one that is slower than this is served like a tail, and costs at most two of those.
//!
//! Speed is counted in records and in bytes, and either will do. A reader of few shards is sent few of the stream's
//! bytes, and a reader of large old records covers few records.

use sennit_storage::Store;
use sennit_wire::{Index, Page, Stream};

const SPEED_UP: u64 = 2;

pub(super) struct Pace {
    /// The stream's tip and [growth](Store::grown_bytes) when the read began.
    began_at: (Index, u64),
    /// The last record that a page has covered. Until the first, it is not known where the read begins.
    covered_through: Option<Index>,
    covered_records: u64,
    sent_bytes: u64,
}

impl Pace {
    pub fn new(store: &Store, stream: Stream) -> Self {
        let began_at = (store.tip(stream).position.index, store.grown_bytes(stream));
        Self { began_at, covered_through: None, covered_records: 0, sent_bytes: 0 }
    }

    pub fn record(&mut self, page: &Page) {
        let through = page.through.position.index;
        self.covered_records +=
            through.saturating_sub(self.covered_through.replace(through).unwrap_or(through));
        self.sent_bytes += page.bytes() as u64;
    }

    pub fn sent_bytes(&self) -> u64 {
        self.sent_bytes
    }

    pub fn is_too_slow(&self, store: &Store, stream: Stream) -> bool {
        let new_records = store.tip(stream).position.index.saturating_sub(self.began_at.0);
        let new_bytes = store.grown_bytes(stream).saturating_sub(self.began_at.1);
        self.covered_records < SPEED_UP * new_records && self.sent_bytes < SPEED_UP * new_bytes
    }
}
