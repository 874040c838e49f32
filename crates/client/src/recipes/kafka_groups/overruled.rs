//! What other regions did for a Kafka Streams group after it was taken from them without their word.
//!
//! Streams restores its state from the last changelog record of each key, and its input from its commits. After a split,
//! the old home's records can be the last. So the new home disowns them, together with the commits that rest on them.

use std::collections::BTreeMap;

use sennit_wire::Wire;

use super::stored::Version;
use crate::{Origin, Stamp};

/// Periods of regions' histories. Each is after one stamp and up to another, or is **open** until its region works again.
#[derive(Clone, Debug, Default, PartialEq, Wire)]
pub struct Overruled {
    /// Of the takeover that last opened periods. Its rivals' periods count for nothing.
    pub version: Version,
    periods: BTreeMap<(Origin, Stamp), Option<Stamp>>,
}

impl Overruled {
    pub fn contains(&self, stamp: Stamp) -> bool {
        let mut earlier = self.periods.range((stamp.origin(), Stamp::ZERO)..(stamp.origin(), stamp));
        earlier.next_back().is_some_and(|(_, last)| last.is_none_or(|last| stamp <= last))
    }

    pub fn is_open(&self, origin: Origin) -> bool {
        self.periods.iter().any(|((of, _), last)| *of == origin && last.is_none())
    }

    pub fn open(&mut self, origin: Origin, after: Stamp) {
        if !self.is_open(origin) {
            self.periods.insert((origin, after), None);
        }
    }

    pub fn close(&mut self, origin: Origin, at: Stamp) {
        for (_, last) in self.periods.iter_mut().filter(|((of, _), _)| *of == origin) {
            last.get_or_insert(at);
        }
    }

    pub fn merge(&mut self, other: Self) {
        if other.version > self.version {
            *self = other;
        } else if other.version == self.version {
            for (start, last) in other.periods {
                let known = self.periods.entry(start).or_default();
                *known = known.iter().copied().chain(last).min();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use sennit_wire::{Epoch, Lane};

    use super::*;

    #[test]
    fn a_period_ends_at_its_first_closing_whatever_the_order_of_records() {
        let [east, far] = [0, 1].map(Origin);
        let stamp = |epoch, origin| Stamp::new(Epoch(epoch), 1, Lane(0), origin);
        let mut open = Overruled::default();
        open.open(east, stamp(2, east));
        let [mut first, mut second] = [open.clone(), open.clone()];
        first.close(east, stamp(4, east));
        second.close(east, stamp(6, east));
        for records in [[&open, &first, &second], [&second, &first, &open]] {
            let mut all = Overruled::default();
            records.into_iter().for_each(|it| all.merge(it.clone()));
            all.open(east, stamp(7, east));
            assert_eq!(Vec::from_iter((1..10).filter(|it| all.contains(stamp(*it, east)))), [3, 4, 8, 9]);
            assert!(!all.contains(stamp(3, far)));
        }
    }
}
