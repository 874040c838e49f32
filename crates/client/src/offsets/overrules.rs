//! The offsets from which an overruled lane gave its lost entries' offsets to others. A gateway whose clients keep nothing
//! but an offset needs these, to tell an old offset from a new one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use sennit_wire::{Lane, OverrulePlace, Shard, Stamp, StreamState};

use super::sum;
use crate::machine::{FindOverrulePlaces, place_of};
use crate::{Client, ReadError};

/// What has been looked up since the client last heard of an overrule. None of it changes until the next.
#[derive(Default)]
pub(crate) struct KnownOverrules {
    mark: u64,
    lookups: Arc<Mutex<Lookups>>,
}

#[derive(Default)]
struct Lookups {
    places: BTreeMap<Lane, Vec<OverrulePlace>>,
    /// By each place's stamp. An old one may take a read from the bucket.
    counts: BTreeMap<(Stamp, Shard), u64>,
}

impl Client {
    /// Where the lanes of these shards have been overruled. Only such a lane is asked.
    #[doc(hidden)]
    pub async fn overrule_places(&self, shards: &[Shard]) -> Result<Vec<OverrulePlace>, ReadError> {
        let (layout, lookups) = (self.cluster().layout().of(self.origin()), self.overrule_lookups());
        let mut all = Vec::new();
        for lane in BTreeSet::from_iter(shards.iter().map(|shard| layout.lane_of(*shard))) {
            let Some(generation) = self.shared().state.lock().machine.last_overruled(lane) else { continue };
            let is_known = lookups.lock().places.contains_key(&lane);
            if !is_known {
                let places = self.shared().run(FindOverrulePlaces::new(lane, generation)).await?;
                lookups.lock().places.insert(lane, places);
            }
            all.extend(&lookups.lock().places[&lane]);
        }
        Ok(all)
    }

    /// The shards' offset at such a place. It fails with [`ReadError::Trimmed`] once an entry after that has been dropped.
    #[doc(hidden)]
    pub async fn offset_at_overrule(&self, shards: &[Shard], at: &OverrulePlace) -> Result<u64, ReadError> {
        let lookups = self.overrule_lookups();
        let mut unknown = shards.to_vec();
        unknown.retain(|shard| !lookups.lock().counts.contains_key(&(at.stamp, *shard)));
        if !unknown.is_empty() {
            let record = StreamState { clock: at.stamp, deps: at.deps, ..StreamState::default() };
            let counted = self.count_at(&unknown, place_of(&record, self.origin())).await?;
            let keys = unknown.iter().map(|shard| (at.stamp, *shard));
            lookups.lock().counts.extend(keys.zip(counted.chunks(1).map(sum)));
        }
        let counts = &lookups.lock().counts;
        Ok(shards.iter().map(|shard| counts[&(at.stamp, *shard)]).sum())
    }

    fn overrule_lookups(&self) -> Arc<Mutex<Lookups>> {
        let mark = self.overrule_mark();
        let mut known = self.shared().overrules.lock();
        if known.mark != mark {
            *known = KnownOverrules { mark, lookups: Arc::default() };
        }
        known.lookups.clone()
    }
}
