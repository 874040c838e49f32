//! A head start for a reader that begins with the oldest entries of a log that is being trimmed.
//!
//! Problem: it begins at the very edge of retention, which moves on ten times a second. Once it has delivered an entry
//!          it cannot skip any, so the next trim would fail it unless it had got far enough by then.
//! Rule:    it holds back its first entries. If it is overtaken meanwhile, it drops them and begins again at the new edge.
//! See:     journal/180.

use std::collections::VecDeque;
use std::time::Duration;

use sennit_wire::Time;

use crate::machine::Entry;

/// Several of retention's steps. A reader that is no faster than the writers would never get ahead, however long it tried.
const MAX_DELAY: Duration = Duration::from_millis(500);

pub struct Lead {
    /// Merged, and not yet ready to be taken.
    entries: VecDeque<Entry>,
    bytes: usize,
    pub deadline: Time,
}

impl Lead {
    pub fn new(now: Time) -> Self {
        Self { entries: VecDeque::new(), bytes: 0, deadline: now + MAX_DELAY }
    }

    pub fn hold(&mut self, merged: &mut VecDeque<Entry>) {
        self.bytes += merged.iter().map(|entry| size_of::<Entry>() + entry.bytes()).sum::<usize>();
        self.entries.append(merged);
    }

    pub fn take(&mut self) -> VecDeque<Entry> {
        self.bytes = 0;
        std::mem::take(&mut self.entries)
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Whether it holds a quarter of what a reader may fetch ahead.
    pub fn is_full(&self, reader_bytes: usize) -> bool {
        self.bytes >= reader_bytes / 4
    }
}
