//! A tail: records that are written but not yet known to be committed, each chained to the last.

use std::collections::VecDeque;

use sennit_wire::{Index, Position, Record};

use crate::Lsn;
use crate::format::index::Row;

/// A record, and where it was written.
#[derive(Debug)]
pub struct Placed {
    pub record: Record,
    pub segment: u64,
    pub row: Row,
    pub lsn: Lsn,
}

/// How a record relates to a tail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fit {
    /// It is there already, at this slot.
    Same(usize),
    /// It follows the slot before this one, and supersedes any from here on.
    New(usize),
}

#[derive(Debug, Default)]
pub struct Tail(pub VecDeque<Placed>);

impl Tail {
    /// Where `record` fits, if it does, in a tail that follows `base`.
    pub fn fit(&self, base: Position, record: &Record) -> Option<Fit> {
        let slot = usize::try_from(record.index().checked_sub(base.index)?.checked_sub(1)?).ok()?;
        let before = if slot == 0 { base } else { self.0.get(slot - 1)?.record.position() };
        let same = self.0.get(slot).is_some_and(|held| held.record.position() == record.position());
        let is_chained = record.header().previous == before.generation;
        is_chained.then_some(if same { Fit::Same(slot) } else { Fit::New(slot) })
    }

    pub fn put(&mut self, fit: Fit, placed: Placed) {
        match fit {
            Fit::Same(slot) => self.0[slot] = placed,
            Fit::New(slot) => {
                self.0.truncate(slot);
                self.0.push_back(placed);
            }
        }
    }

    pub fn contains(&self, position: Position) -> bool {
        self.0.iter().any(|placed| placed.record.position() == position)
    }

    pub fn pop_through(&mut self, through: Index) -> Option<Placed> {
        if self.0.front()?.record.index() <= through { self.0.pop_front() } else { None }
    }
}
