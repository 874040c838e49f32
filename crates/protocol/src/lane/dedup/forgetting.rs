//! Choosing what a full table of writers or keys forgets.
//!
//! The oldest rows go, but each principal's newest are spared, so that a flood from one does not
//! cost the others theirs. A row that outlives its turn does no harm, since it is still true.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::hash::Hash;

use sennit_wire::{Principal, Stamp};

use super::table::SeededMap;

/// A principal keeps this fraction of the table, 1,024 rows by default, whatever another does.
const OWN_FRACTION: usize = 64;

/// At most this fraction is spared in all. If more are due, each principal gets fewer.
const SPARED_FRACTION: usize = 8;

/// Lets the table grow by a quarter and then cuts it back, so that the cost is spread thin. No row
/// that is dropped is newer than `forgotten`.
pub fn forget_oldest<K: Copy + Ord + Hash, V>(
    table: &mut SeededMap<(Principal, K), V>,
    age: impl Fn(&V) -> Stamp,
    remembered: usize,
    forgotten: &mut Stamp,
) {
    if table.len() <= remembered + remembered / 4 {
        return;
    }
    let mut rows: Vec<_> = table.iter().map(|(key, value)| (Reverse(age(value)), *key)).collect();
    *forgotten = rows.select_nth_unstable(remembered).1.0.0.max(*forgotten);
    let (recent, old) = rows.split_at_mut(remembered);

    let mut counts = BTreeMap::<Principal, usize>::new();
    recent.iter().for_each(|(_, (principal, _))| *counts.entry(*principal).or_default() += 1);
    old.sort_unstable();
    // A row's rank is how many newer ones its principal has.
    let rank = |&(age, key): &(_, (Principal, K))| {
        let count = counts.entry(key.0).or_default();
        (std::mem::replace(count, *count + 1), age, key)
    };
    let mut ranked: Vec<_> = old.iter().map(rank).collect();
    ranked.sort_unstable();
    let due = ranked.partition_point(|(rank, ..)| *rank < remembered / OWN_FRACTION);
    for (.., key) in &ranked[due.min(remembered / SPARED_FRACTION)..] {
        table.remove(key);
    }
}
