//! Which generation wrote which part of a log.
//!
//! With this, a replica that comes back with a tail of unknown fate can tell the records that were
//! committed from those that were replaced. A remembered commit point could not.

use std::collections::VecDeque;

use sennit_wire::{Generation, Index, Position, Wire};

const REMEMBERED_GENERATIONS: usize = 256;

/// The first committed record of each recent generation.
#[derive(Clone, Debug, Default, Wire)]
pub(crate) struct Lineage(VecDeque<Position>);

impl Lineage {
    pub fn extend(&mut self, committed: Position) {
        if self.0.back().is_none_or(|newest| newest.generation != committed.generation) {
            self.0.push_back(committed);
            if self.0.len() > REMEMBERED_GENERATIONS {
                self.0.pop_front();
            }
        }
    }

    /// Who wrote the record at a committed index, unless that is too long ago.
    pub fn generation_at(&self, index: Index) -> Option<Generation> {
        self.0.iter().rev().find(|first| first.index <= index).map(|first| first.generation)
    }

    /// Whether another record is known to have been committed in this one's place.
    pub fn contradicts(&self, position: Position) -> bool {
        self.generation_at(position.index).is_some_and(|generation| generation != position.generation)
    }
}
