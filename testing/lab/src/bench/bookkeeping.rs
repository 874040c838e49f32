//! When a region's epoch lane took something that counts as lag, though no reader is given it: a topic, a
//! writer's claim to its name, or a mark of the region's order.
//!
//! Only the lane's tip shows these. The tip gives the epochs, and the times are the benchmark's own.
//!
//! See journal/bug-4790.

use std::time::Instant;

use sennit_wire::{Epoch, EpochVector, ReplicaReport};

#[derive(Default)]
pub(super) struct Bookkeeping {
    /// The newest epoch of each origin that the region is known to have admitted.
    pub admitted: EpochVector,
    /// The newest epoch that is known to have any.
    newest: Epoch,
    /// When each look that a serving head answered began, and the newest such epoch then.
    looks: Vec<(Instant, Epoch)>,
}

impl Bookkeeping {
    /// Takes what the epoch lane's replicas said, when they were asked at `began`.
    pub fn record<'a>(&mut self, began: Instant, replicas: impl IntoIterator<Item = &'a ReplicaReport>) {
        let mut has_head = false;
        for replica in replicas {
            has_head |= replica.head && replica.waiting.is_none();
            self.newest = self.newest.max(replica.tip.newest_entry);
            for (origin, epoch) in replica.tip.deps.iter() {
                self.admitted[origin] = self.admitted[origin].max(epoch);
            }
        }
        if has_head {
            self.looks.push((began, self.newest));
        }
    }

    /// A time at which nothing after `admitted` had been committed yet, given such a time for entries. It is that very
    /// time, unless the lane has been seen to have something after `admitted`.
    pub fn surely_unwritten_at(&self, admitted: Epoch, for_entries: Option<Instant>) -> Option<Instant> {
        if self.newest <= admitted {
            return for_entries;
        }
        let (began, _) = self.looks.iter().rfind(|(_, newest)| *newest <= admitted)?;
        Some(for_entries?.min(*began))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use sennit_wire::{Origin, StreamState};

    use super::*;

    fn head(newest_entry: u64) -> ReplicaReport {
        let tip = StreamState { newest_entry: Epoch(newest_entry), ..StreamState::default() };
        ReplicaReport { head: true, tip, ..ReplicaReport::default() }
    }

    fn seconds() -> [Instant; 5] {
        let start = Instant::now();
        [0, 1, 2, 3, 4].map(|second| start + Duration::from_secs(second))
    }

    /// BUG-4790. The last entry is in epoch 32, and a mark in 39.
    #[test]
    fn a_mark_excuses_lag_only_from_the_look_before_it_until_it_is_admitted() {
        let (at, mut east) = (seconds(), Bookkeeping::default());
        east.record(at[1], &[head(20)]);
        east.record(at[2], &[head(20)]);
        assert_eq!(east.surely_unwritten_at(Epoch(32), Some(at[4])), Some(at[4]));

        east.record(at[3], &[head(39)]);
        assert_eq!(east.surely_unwritten_at(Epoch(32), Some(at[4])), Some(at[2]));
        assert_eq!(east.surely_unwritten_at(Epoch(32), Some(at[0])), Some(at[0]));
        assert_eq!(east.surely_unwritten_at(Epoch(39), Some(at[4])), Some(at[4]));
    }

    #[test]
    fn silence_excuses_nothing_and_only_a_head_shows_that_there_was_no_mark() {
        let (at, mut east) = (seconds(), Bookkeeping::default());
        east.record(at[0], &[head(20)]);
        east.record(at[1], &[]);
        east.record(at[2], &[ReplicaReport { head: false, ..head(20) }]);
        assert_eq!(east.surely_unwritten_at(Epoch(32), Some(at[4])), Some(at[4]));

        east.record(at[3], &[ReplicaReport { head: false, ..head(39) }]);
        assert_eq!(east.surely_unwritten_at(Epoch(32), Some(at[4])), Some(at[0]));
    }

    #[test]
    fn a_replica_that_is_behind_takes_back_no_admission() {
        let (mut central, mut ahead) = (Bookkeeping::default(), head(0));
        ahead.tip.deps[Origin(0)] = Epoch(39);
        central.record(Instant::now(), &[ahead, head(0)]);
        assert_eq!(central.admitted[Origin(0)], Epoch(39));
    }
}
