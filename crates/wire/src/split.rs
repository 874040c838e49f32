//! How a cluster gains lanes: by linear hashing (Litwin, 1980). Each new lane, a *child*, takes half of the shards of its
//! *parent*, which is the first of the largest lanes. So the count of lanes alone says where each shard is.
//!
//! ```text
//! founded with 2    lane 0: 0 2 4 6    lane 1: 1 3 5 7    lane 2: the epoch lane
//! 3                 lane 0: 0 4                           lane 3: 2 6
//! 4                                    lane 1: 1 5        lane 4: 3 7
//! 5                 lane 0: 0                             lane 5: 4
//! ```
//!
//! No entry moves. Each region **splits** at a [fence](crate::StreamState::fence) of its own, and its earlier entries stay
//! in the parents. See journal/680.

use std::collections::BTreeSet;
use std::sync::{Mutex, PoisonError};

use crate::{Epoch, Origin, Wire};

/// From this epoch on, an origin spreads its shards over so many data lanes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Wire)]
pub struct Split {
    pub origin: Origin,
    pub epoch: Epoch,
    pub lanes: u16,
}

/// A set that only grows. It is in order of origin, and then of lanes.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Wire)]
pub struct Splits(Vec<Split>);

impl Splits {
    pub(crate) const NONE: &'static Self = &Self(Vec::new());

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = Split> + Clone + '_ {
        self.0.iter().copied()
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// It does nothing if the origin is known to have split into so many lanes, in whatever epoch.
    pub fn insert(&mut self, split: Split) {
        let key = |it: &Split| (it.origin, it.lanes);
        if let Err(place) = self.0.binary_search_by_key(&key(&split), key) {
            self.0.insert(place, split);
        }
    }

    pub fn merge(&mut self, other: &Self) {
        other.iter().for_each(|split| self.insert(split));
    }

    /// A copy that is never freed, so that a [`Layout`](crate::Layout) can be `Copy`. A process makes one for each
    /// different set that it meets, which is about one for each split.
    pub(crate) fn intern(&self) -> &'static Self {
        static SETS: Mutex<BTreeSet<&'static Splits>> = Mutex::new(BTreeSet::new());
        if self.is_empty() {
            return Self::NONE;
        }
        let mut sets = SETS.lock().unwrap_or_else(PoisonError::into_inner);
        let set = sets.get(self).copied().unwrap_or_else(|| Box::leak(Box::new(self.clone())));
        sets.insert(set);
        set
    }
}

impl FromIterator<Split> for Splits {
    fn from_iter<I: IntoIterator<Item = Split>>(splits: I) -> Self {
        let mut set = Self::default();
        splits.into_iter().for_each(|split| set.insert(split));
        set
    }
}
