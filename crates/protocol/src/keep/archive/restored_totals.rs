//! A stream's totals as of a restore's cut. The restored cluster uses the offsets beyond it again.

use std::collections::BTreeMap;

use sennit_wire::{Record, Shard, Stamp};

use crate::state::{ShardTotal, Tallied, Tally};

/// Follows the records that a restore copies.
#[derive(Default)]
pub(super) struct RestoredTotals {
    copied: Tally,
    /// Entries of any shard may have been lost, up to this stamp.
    lost: Stamp,
    /// How many counted entries of each shard have been left out, for being beyond the cut.
    pub left_out: BTreeMap<Shard, u64>,
}

impl RestoredTotals {
    pub fn follow(&mut self, record: &Record) {
        if record.is_gap() { self.skip_to(record.stream_state().clock) } else { self.copied.add(record) }
    }

    pub fn skip_to(&mut self, clock: Stamp) {
        self.lost = self.lost.max(clock);
    }

    /// Adds the shards whose last chunk inside the cut was trimmed or lost, from the totals in the lane's manifest.
    ///
    /// One of those that also has entries beyond the cut is too high by an unknown amount. It is used all the same, but
    /// gives no counts from before the restore, so no entry that is restored gets another offset than it had.
    pub fn finish(
        mut self,
        cut: Stamp,
        (through, old): (Tallied, impl Iterator<Item = (Shard, ShardTotal)>),
        is_trimmed: impl Fn(Shard) -> bool,
    ) -> Tally {
        self.copied.through.raise(Tallied { uncounted: through.uncounted.min(cut), ..Tallied::default() });
        for (shard, old) in old {
            let may_lack_last = match self.copied.shards.get(&shard) {
                Some(copied) => copied.newest <= self.lost,
                None => is_trimmed(shard) || self.lost > Stamp::ZERO,
            };
            let total = match () {
                () if old.newest <= cut => old,
                () if may_lack_last => ShardTotal { entries: old.entries, newest: cut, known_from: cut },
                () => ShardTotal { known_from: old.known_from.min(cut), ..ShardTotal::default() },
            };
            self.copied.raise(shard, total);
        }
        self.copied
    }
}
