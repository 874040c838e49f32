//! Retention takes a prefix of the region's order, so that what is left has no holes.
//!
//! It must keep an entry that some region has yet to admit (T7). A remote entry that follows that one may be everywhere
//! already, and is kept too:
//!
//! ```text
//! east's order     east 41 │ far 9 │ east 42 │ far 10 │ east 43
//! far has admitted east 41        ▲ so retention in east stops here, and keeps far 10
//! ```
//!
//! That must not wait for ever on a region that answers but admits nothing. Its disks may be full, and may get room only
//! once this region has made room for its entries. So after [`MAX_FUTILE_CHECKS`], all that is shipped may go.

use sennit_wire::{EpochVector, Origin};

use crate::messages::EmptyEpochs;
use crate::state::Admissions;

/// Each [check](super::remote_topics) takes a word from every region, so none of these passes in a split.
const MAX_FUTILE_CHECKS: u32 = 5;

/// How far retention could go at some moment.
#[derive(Clone, Copy, Debug)]
pub(super) struct Shipped {
    /// For each origin, the newest epoch that every region has admitted.
    pub all: EpochVector,
    /// As much of that as comes before the first entry which is not shipped.
    prefix: EpochVector,
}

impl Shipped {
    /// `empty` must cover the local origin too. A backlog that is older than the `admissions` counts as a prefix.
    pub fn new(here: Origin, all: EpochVector, admissions: &Admissions, empty: &EmptyEpochs) -> Self {
        // Epochs without entries may never be admitted.
        let clear = empty.extend(all);
        let count = admissions
            .recent
            .partition_point(|it| it.epoch.0 <= clear[here].0.saturating_add(1) && clear.covers(&it.deps));
        let mut prefix = match count.checked_sub(1) {
            Some(last) => admissions.recent[last].deps.lowest(&all),
            None if admissions.count == admissions.recent.len() as u64 => EpochVector::default(),
            None => all,
        };
        prefix[here] = all[here];
        Self { all, prefix }
    }
}

/// Chooses between a prefix and all that is shipped.
#[derive(Debug, Default)]
pub(super) struct PrefixRule {
    /// The last checks in a row that held remote entries back, and freed none.
    futile_checks: u32,
}

impl PrefixRule {
    /// How far retention may go after a check of `shipped`. Earlier checks let it go as far as `checked`.
    pub fn handle_check(&mut self, here: Origin, shipped: &Shipped, checked: &EpochVector) -> EpochVector {
        let frees_remote =
            |limit: &EpochVector| limit.iter().any(|(it, epoch)| it != here && epoch > checked[it]);
        let is_futile = frees_remote(&shipped.all) && !frees_remote(&shipped.prefix);
        self.futile_checks = if is_futile { self.futile_checks.saturating_add(1) } else { 0 };
        if self.futile_checks > MAX_FUTILE_CHECKS { shipped.all } else { shipped.prefix }
    }
}
