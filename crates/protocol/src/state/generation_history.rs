//! Which generation wrote which part of a log.
//!
//! With this, a replica that comes back with a tail of unknown fate can tell the records that were
//! committed from those that were replaced. A remembered commit point could not.
//!
//! A node can hold old records for years, so it must be able to verify them after their generation is
//! forgotten. Committed records are lost only at a *fork*: a generation that was opened without an intact
//! member of the one before, as after a power cut or an overrule. Those are few, and are remembered apart.

use std::collections::VecDeque;

use sennit_wire::{Generation, Index, Position, Wire};

/// Of each kind.
const REMEMBERED_GENERATIONS: usize = 256;

/// Each generation is listed by its first committed record.
#[derive(Clone, Debug, Default, Wire)]
pub(crate) struct GenerationHistory {
    recent: VecDeque<Position>,
    forks: VecDeque<Position>,
}

impl GenerationHistory {
    pub fn extend(&mut self, committed: Position) {
        if self.recent.back().is_none_or(|newest| newest.generation != committed.generation) {
            push(&mut self.recent, committed);
        }
    }

    pub fn add_fork(&mut self, first: Position) {
        push(&mut self.forks, first);
    }

    /// Who wrote the record at a committed index, unless that is too long ago.
    pub fn generation_at(&self, index: Index) -> Option<Generation> {
        newest_at(&self.recent, index)
    }

    /// Whether another record is known to have been committed in this one's place.
    pub fn contradicts(&self, Position { generation, index }: Position) -> bool {
        match self.generation_at(index) {
            Some(writer) => writer != generation,
            // Every new controller epoch is a fork, so the last fork's controller epoch lasted at least until this record.
            None => newest_at(&self.forks, index).is_some_and(|fork| {
                generation < fork || generation.controller_epoch() != fork.controller_epoch()
            }),
        }
    }
}

fn push(generations: &mut VecDeque<Position>, first: Position) {
    generations.push_back(first);
    if generations.len() > REMEMBERED_GENERATIONS {
        generations.pop_front();
    }
}

fn newest_at(generations: &VecDeque<Position>, index: Index) -> Option<Generation> {
    generations.iter().rfind(|first| first.index <= index).map(|first| first.generation)
}

/// How the end of another region's copy relates to a replica's committed log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
pub(crate) enum Comparison {
    Prefix,
    /// It was written in a later generation than the replica knows of. Only the controller can say
    /// whether the replica is out of date, or the whole region is.
    Newer(Generation),
    Diverged,
}

impl Comparison {
    /// Compares a copy that ends at `theirs` with a log that is committed up to `tip`.
    pub fn of(theirs: Position, generation_history: &GenerationHistory, tip: Position) -> Self {
        if theirs.generation == tip.generation {
            Self::Prefix
        } else if theirs.index <= tip.index {
            if generation_history.contradicts(theirs) { Self::Diverged } else { Self::Prefix }
        } else if theirs.generation > tip.generation {
            Self::Newer(theirs.generation)
        } else {
            Self::Diverged
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lost_record_is_told_from_a_kept_one_after_its_generation_is_forgotten() {
        let at = |generation, index| Position { generation: Generation(generation), index };
        let mut generation_history = GenerationHistory::default();
        (1..1000).for_each(|generation| generation_history.extend(at(generation, 10 * generation)));
        generation_history.add_fork(at(5, 50));
        let generation_history = GenerationHistory::from_bytes(generation_history.to_bytes()).unwrap();
        assert_eq!(
            [at(4, 49), at(4, 50), at(7, 75)].map(|it| generation_history.contradicts(it)),
            [false, true, false]
        );
    }
}
