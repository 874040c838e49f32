//! Max-min fair sharing of one bounded resource (Bertsekas and Gallager, *Data Networks*, 6.5.2).
//!
//! Anyone may use idle capacity, so a holder that is alone loses nothing. Once there is none, only
//! those below an equal share are admitted, and the excess is won back in one of two ways:
//!
//! - What ends by itself, such as a waiting request, is left to end. Meanwhile `n` holders can have
//!   at most `capacity * (1 + 1/2 + ... + 1/n)`.
//! - What does not, such as a connection, is taken from [`Shares::victim`].
//!
//! See journal/74.

use std::collections::BTreeMap;

use sennit_wire::Principal;

/// How much of a resource each holder has.
#[derive(Debug)]
pub struct Shares<Holder = Principal> {
    total: usize,
    /// No amount is zero.
    held: BTreeMap<Holder, usize>,
}

impl<Holder> Default for Shares<Holder> {
    fn default() -> Self {
        Self { total: 0, held: BTreeMap::new() }
    }
}

impl<Holder: Copy + Ord> Shares<Holder> {
    pub fn total(&self) -> usize {
        self.total
    }

    pub fn held(&self, holder: Holder) -> usize {
        self.held.get(&holder).copied().unwrap_or(0)
    }

    /// Whether there is idle capacity, or `holder` has less than an equal share.
    pub fn admits(&self, holder: Holder, capacity: usize) -> bool {
        self.total < capacity || self.held(holder) * self.held.len() < capacity
    }

    pub fn largest(&self) -> Option<Holder> {
        self.held.iter().max_by_key(|(_, amount)| **amount).map(|(holder, _)| *holder)
    }

    /// Who must give way so that `holder` can have `amount` more: the largest holder, if it has more
    /// than `holder` would have then. So two holders never take turns to evict each other.
    pub fn victim(&self, holder: Holder, amount: usize) -> Option<Holder> {
        self.largest().filter(|largest| self.held(*largest) > self.held(holder) + amount)
    }

    pub fn add(&mut self, holder: Holder, amount: usize) {
        if amount > 0 {
            *self.held.entry(holder).or_default() += amount;
            self.total += amount;
        }
    }

    pub fn remove(&mut self, holder: Holder, amount: usize) {
        let left = self.held(holder).checked_sub(amount).expect("a holder gives back no more than it has");
        self.total -= amount;
        match left {
            0 => self.held.remove(&holder),
            _ => self.held.insert(holder, left),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fill(shares: &mut Shares<char>, holder: char) -> usize {
        while shares.admits(holder, 60) {
            shares.add(holder, 1);
        }
        shares.held(holder)
    }

    #[test]
    fn one_holder_may_have_everything_and_the_next_still_gets_an_equal_share() {
        let mut shares = Shares::default();
        assert_eq!(['a', 'b', 'c'].map(|holder| fill(&mut shares, holder)), [60, 30, 20]);
        shares.remove('a', 40);
        assert_eq!(fill(&mut shares, 'a'), 20);
    }

    #[test]
    fn eviction_ends_at_equal_shares() {
        let mut shares = Shares::default();
        shares.add('a', 61);
        while let Some(victim) = shares.victim('b', 1) {
            shares.remove(victim, 1);
            shares.add('b', 1);
        }
        assert_eq!((shares.held('a'), shares.held('b'), shares.victim('a', 1)), (31, 30, None));
    }
}
