//! Orders pieced together from what readers saw side by side.
//!
//! A reader gets an unbroken stretch of each order, so any two readers must agree on every neighbour that
//! both saw. That one rule catches a gap, a swap, and an entry inserted behind a reader.

use crate::ledger::{Ledger, NONE};

/// Doubly linked lists of slots. Each list also has a *start*, which is numbered after all the slots.
pub(super) struct Links {
    slots: u32,
    next: Vec<u32>,
    previous: Vec<u32>,
    /// The reader that first showed each slot's predecessor.
    witness: Vec<u32>,
}

/// A reader got `after` straight after `before`.
#[derive(Clone, Copy)]
pub(super) struct Link {
    pub before: u32,
    pub after: u32,
    pub reader: u32,
}

impl Links {
    pub fn new(slots: usize, lists: usize) -> Self {
        let (next, previous, witness) = (vec![NONE; slots + lists], vec![NONE; slots], vec![NONE; slots]);
        Self { slots: slots as u32, next, previous, witness }
    }

    pub fn start(&self, list: usize) -> u32 {
        self.slots + list as u32
    }

    pub fn is_slot(&self, node: u32) -> bool {
        node < self.slots
    }

    pub fn next(&self, node: u32) -> Option<u32> {
        Some(self.next[node as usize]).filter(|next| *next != NONE)
    }

    /// The link that leads to `after`.
    pub fn link_to(&self, after: u32) -> Option<Link> {
        let (before, reader) = (self.previous[after as usize], self.witness[after as usize]);
        (before != NONE).then_some(Link { before, after, reader })
    }

    /// Adds a link, or returns the one that contradicts it.
    pub fn join(&mut self, link: Link) -> Result<(), Link> {
        let next = self.next(link.before);
        if next == Some(link.after) {
            return Ok(());
        }
        if let Some(rival) = self.link_to(next.unwrap_or(link.after)) {
            return Err(rival);
        }
        self.next[link.before as usize] = link.after;
        self.previous[link.after as usize] = link.before;
        self.witness[link.after as usize] = link.reader;
        Ok(())
    }

    pub fn describe(&self, ledger: &Ledger, link: Link) -> String {
        let name = |slot| ledger.entry_name(ledger.slot(slot).entry);
        let (reader, after) = (ledger.reader_name(link.reader), name(link.after));
        match self.is_slot(link.before) {
            true => format!("{reader} got {after} straight after {}", name(link.before)),
            false => format!("{reader}, from the oldest, got {after} first"),
        }
    }
}
