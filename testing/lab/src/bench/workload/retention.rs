//! What a workload's retention settings oblige the cluster to keep, in terms that a history can judge.
//!
//! `retain_age` needs no translation. `retain_bytes` counts the bytes of records, which a history does not
//! show. So it is turned into a number of appends and an age that together cannot have used it up:
//!
//! | Share of `retain_bytes` | Allowed for |
//! |---|---|
//! | 3/4 | the appends of all regions, at their mean size |
//! | 1/8 | the records that every stream writes as epochs pass |
//! | 1/8 | chance in the sizes, and a backlog that is admitted after newer entries |

use sennit_checker::Retention;
use sennit_node::RegionConfig;

use super::Workload;

/// The most that a record takes beside its entries' payloads.
const MAX_RECORD_OVERHEAD_BYTES: u64 = 256;
/// The default length of an epoch.
const EPOCH_MS: u64 = 10;

impl Workload {
    pub(in crate::bench) fn retention(&self, streams: usize) -> Retention {
        let RegionConfig { retain_age, retain_bytes, .. } = self.cluster.settings;
        let epoch_bytes = streams as u64 * MAX_RECORD_OVERHEAD_BYTES;
        let ages_ms = [
            retain_age.map(|age| age.as_millis() as u64),
            retain_bytes.map(|bytes| bytes / 8 / epoch_bytes * EPOCH_MS),
        ];
        Retention {
            age_ms: ages_ms.into_iter().flatten().min(),
            appends: retain_bytes.map(|bytes| (0.75 * bytes as f64 / self.mean_append_bytes()) as u64),
        }
    }

    fn mean_append_bytes(&self) -> f64 {
        let load = &self.load;
        let shares: f64 = load.payloads.iter().map(|it| it.share).sum();
        let payload: f64 = load.payloads.iter().map(|it| it.bytes as f64 * it.share / shares).sum();
        let atomic_width = load.atomic_shards.iter().sum::<usize>() as f64 / load.atomic_shards.len() as f64;
        // Each lane of an atomic append commits two records.
        let records = 1.0 - load.atomic_share + load.atomic_share * 2.0 * atomic_width;
        records * (payload + MAX_RECORD_OVERHEAD_BYTES as f64)
    }
}
