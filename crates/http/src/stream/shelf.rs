//! Where streams leave their readers between pieces.
//!
//! A body that its caller does not take is never polled, and so cannot itself let go of its reader.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use parking_lot::Mutex;
use tokio::time::sleep;

use super::Open;
use crate::timeouts::STREAM_BLOCKED_TIME;

type Items = Mutex<BTreeMap<u64, (Instant, Open)>>;

#[derive(Default)]
pub struct Shelf {
    items: Arc<Items>,
    last_number: AtomicU64,
}

/// One stream's place on the shelf.
pub(super) struct Slot {
    items: Arc<Items>,
    number: u64,
}

impl Shelf {
    pub(super) fn slot(&self) -> Slot {
        let number = self.last_number.fetch_add(1, Ordering::Relaxed);
        Slot { items: self.items.clone(), number }
    }

    /// Drops what has been left for too long, for as long as it runs.
    pub async fn sweep(&self) {
        loop {
            sleep(STREAM_BLOCKED_TIME / 2).await;
            let is_old = |_: &u64, (left_at, _): &mut (Instant, _)| left_at.elapsed() >= STREAM_BLOCKED_TIME;
            // They are dropped outside the lock.
            let _old = Vec::from_iter(self.items.lock().extract_if(.., is_old));
        }
    }
}

impl Slot {
    pub fn put(&self, item: Open) {
        self.items.lock().insert(self.number, (Instant::now(), item));
    }

    /// None if it has been swept away.
    pub fn take(&self) -> Option<Open> {
        self.items.lock().remove(&self.number).map(|(_, item)| item)
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        let _item = self.items.lock().remove(&self.number);
    }
}
