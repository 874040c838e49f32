//! M4: a node's copy of a remote epoch counts towards admission only once its disk can have synced it.

use std::collections::VecDeque;

use sennit_storage::{Lsn, Store};
use sennit_wire::{Epoch, Stream};

/// One node's copies that are still on their way to its disk.
#[derive(Clone, Default)]
pub struct Unsynced {
    /// Each with a mark that it was written after.
    copies: VecDeque<(Lsn, Stream, Epoch)>,
    /// As of the node's last step. There is none if it has just started.
    written: Option<Lsn>,
}

impl Unsynced {
    pub fn record_stored(&mut self, stream: Stream, closed: Epoch) {
        self.copies.push_back((self.written.unwrap_or_default(), stream, closed));
    }

    pub fn record_started(&mut self) {
        self.written = None;
    }

    /// To be called after each step. What an earlier process stored may have reached the disk.
    pub fn take_synced(&mut self, store: &Store) -> impl Iterator<Item = (Stream, Epoch)> {
        let has_all = self.written.replace(store.written()).is_none() || store.durable() == store.written();
        let count = self.copies.iter().take_while(|(mark, ..)| has_all || *mark < store.durable()).count();
        self.copies.drain(..count).map(|(_, stream, closed)| (stream, closed))
    }
}
