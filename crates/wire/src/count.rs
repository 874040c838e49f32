//! Counting a shard's entries up to a stamp, which is what gives them dense offsets.
//!
//! Each chunk has its shard's running total, in log order. That differs from stamp order only where an entry ends a
//! reservation. So take any stretch of the stream that begins no later than the first entry above `at`, and ends once
//! the watermark has reached `at`. The count is the stretch's last total, less its entries above `at`. If the shard has no
//! chunk from there on, the count is the total that the lane remembers.
//!
//! A lane's head does as much of this as it can from memory, and the client does the rest with ordinary reads.
//! See journal/235.

use crate::{Damage, EpochVector, Page, Seek, Shard, Stamp, Wire, chunks};

/// The most shards in one [`Count`](crate::Request::Count).
pub const MAX_COUNTED_SHARDS: usize = 256;

/// The place that a [`Count`](crate::Request::Count) asks about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
pub struct CountAt {
    pub at: Stamp,
    /// Whether each shard's next entry is wanted too.
    pub finds_following: bool,
}

/// The place from which an overruled lane went on, as release 0.6.0 stored it. Nothing uses it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire)]
pub struct OverrulePlace {
    pub stamp: Stamp,
    /// The dependencies of that stamp's epoch.
    pub deps: EpochVector,
    /// How many overrules it stands for.
    pub overrules: u32,
}

/// A count of one shard's entries in one stream, stamped at or below `at`, as far as it has got.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub struct Counting {
    pub shard: Shard,
    pub at: Stamp,
    /// No reader gets the entries up to this stamp.
    pub floor: Stamp,
    /// Those up to this one may be gone from the disks too, so the count fails if any of them is above `at`.
    pub erased: Stamp,
    /// No count is known below this one, since not even tombstones are left there.
    pub dropped: Stamp,
    /// How much of `erased` is due to a cutoff of retention, and not to a trim.
    pub expired: Stamp,
    /// The stream's cutoff, and its newest entry of the shard. A reader applies each cutoff to all of a shard's streams.
    pub cutoff: Stamp,
    pub newest: Stamp,
    /// Where the next page begins. None once the count is final.
    pub next: Option<Seek>,
    /// The watermark to read to, if no chunk comes first.
    pub goal: Stamp,
    /// The total that the lane remembers, or else that of the last chunk read.
    pub total: u64,
    pub has_chunk: bool,
    /// How many entries of that total are above `at`.
    pub excess: u64,
    /// The newest entry read that was stored before format 6. No total includes those.
    pub uncounted: Stamp,
    /// Whether the stream has any such entry above the floor, on this shard or another.
    pub may_have_uncounted: bool,
    /// Whether it goes on until `following` is final.
    pub finds_following: bool,
    /// The first entry read that is above `at`.
    pub following: Option<Following>,
    pub timestamps: crate::TimestampBound,
}

/// The entry that follows a place.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Wire)]
pub struct Following {
    pub stamp: Stamp,
    pub time_ms: u64,
}

/// Why entries cannot be counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Uncountable {
    Trimmed,
    Lost(Damage),
}

impl Counting {
    /// The count, once [`Self::next`] is none.
    pub fn entries(&self) -> u64 {
        self.total.saturating_sub(self.excess)
    }

    /// The watermark that would make the count final.
    pub fn need(&self) -> Stamp {
        let enough = match self.following {
            Some(entry) if self.finds_following => entry.stamp,
            _ if self.has_chunk && !self.finds_following => self.at,
            _ => self.goal,
        };
        // A tombstone comes only where the last of its entries did.
        enough.max(self.erased)
    }

    /// Takes the page that begins at [`Self::next`]. After an error the count is of no use.
    pub fn take(&mut self, page: &Page) -> Result<(), Uncountable> {
        let (shard, all) =
            (self.shard, page.fragments.iter().flat_map(|fragment| chunks(fragment)).flatten());
        for chunk in all.filter(|chunk| chunk.shard == shard) {
            let mut later = 0;
            if chunk.newest > self.at || chunk.total.is_none() {
                for entry in chunk.entries().flatten() {
                    match entry.gap() {
                        // The gap of an overrule is counted, as one entry.
                        Some(gap) if chunk.total.is_none() => return Err(Uncountable::Lost(gap.loss)),
                        _ if entry.stamp <= self.at => {}
                        _ if entry.stamp <= self.erased || entry.is_erased(shard) => {
                            return Err(Uncountable::Trimmed);
                        }
                        _ => {
                            later += 1;
                            if self.following.is_none_or(|first| entry.stamp < first.stamp) {
                                self.following =
                                    Some(Following { stamp: entry.stamp, time_ms: entry.time_ms });
                            }
                        }
                    }
                }
            }
            match chunk.total {
                Some(total) => {
                    self.raise_total(total);
                    self.excess += later;
                }
                None => {
                    self.uncounted = self.uncounted.max(chunk.newest);
                    // N2: no counted chunk comes before it.
                    if later > 0 {
                        self.raise_total(0);
                    }
                }
            }
        }
        let is_final = page.watermark() >= self.need();
        self.next =
            self.next.filter(|_| !is_final).map(|seek| Seek { from: page.next_after(seek.from), ..seek });
        Ok(())
    }

    /// A page's chunks come in no promised order.
    fn raise_total(&mut self, total: u64) {
        self.total = if self.has_chunk { self.total.max(total) } else { total };
        self.has_chunk = true;
    }
}
