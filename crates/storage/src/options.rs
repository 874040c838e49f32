//! What an operator may choose about a node's storage.

use std::time::Duration;

use sennit_wire::RegionSettings;

use crate::Placement;
use crate::format::BLOCK_BYTES;

const DEFAULT_RESERVE_BYTES: u64 = 1 << 30;

/// Each stream may keep up to an extent more than `retain_bytes` calls for, so extents must be a small part of it.
const EXTENTS_IN_RETAINED_BYTES: u64 = 256;

/// A tiny `reserve_bytes` does not make segments smaller than this part of the disk.
const MAX_SEGMENTS_IN_DISK: u64 = 1024;

/// A smaller `local_bytes`, which only tests have, makes segments no smaller.
const MIN_LOCAL_BYTES: u64 = 128 << 10;

/// `retain_bytes`, `retain_age` and `has_bucket` are not a node's own. They follow its region's
/// [settings](crate::Store::set_settings), and only size the store's files and start its jobs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Options {
    /// The size of a log file. It is lowered to an eighth of `retain_bytes`, `max_bytes` or `local_bytes`, since space is freed by the segment,
    /// and to a quarter of the reserve, so that a full disk has room to compact one.
    pub segment_bytes: u64,
    /// Memory for the newest committed records of all streams together. Their admissions take up to an eighth more.
    pub cache_bytes: u64,
    /// Blocks from the bucket get half of `cache_bytes` again, and at least this.
    pub min_object_cache_bytes: u64,
    /// The disk counts as full once less than this is free. The default is lowered to a
    /// twentieth of a small disk or quota.
    pub reserve_bytes: u64,
    /// A quota: the node behaves as if the disk were this size.
    pub max_bytes: Option<u64>,
    /// The region keeps at least this much of its newest log, counting each entry once, uncompressed, and no padding.
    pub retain_bytes: Option<u64>,
    /// The region keeps each entry for at least this long after it is appended or admitted there.
    pub retain_age: Option<Duration>,
    /// A segment is rolled after this long, and compacted when it has been rolled for as long again, unless retention will soon
    /// take it. To rewrite a byte must save keeping one for 30 times this.
    // None turns compaction off, which only tests do.
    pub compact_after: Option<Duration>,
    /// Whether the driver has a [`Bucket`](crate::Bucket) to run jobs on.
    pub has_bucket: bool,
    /// With a bucket: what is uploaded is evicted once the log is larger than this, or than half of its room.
    pub local_bytes: Option<u64>,
    /// A node chooses [`Placement::ByAddress`], which saves a copy of each large record. That is not the default,
    /// because tests must be repeatable. See journal/656.
    pub placement: Placement,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            segment_bytes: 256 << 20,
            cache_bytes: 256 << 20,
            min_object_cache_bytes: 0,
            reserve_bytes: DEFAULT_RESERVE_BYTES,
            max_bytes: None,
            retain_bytes: None,
            retain_age: None,
            compact_after: Some(Duration::from_secs(20)),
            has_bucket: false,
            local_bytes: None,
            placement: Placement::default(),
        }
    }
}

impl Options {
    pub(crate) fn follow(&mut self, settings: &RegionSettings) {
        (self.retain_age, self.retain_bytes) = (settings.retain_age(), settings.retain_bytes);
        self.has_bucket = settings.bucket.is_some();
    }

    pub fn full_segment_bytes(&self) -> u64 {
        let limits =
            [self.retain_bytes, self.max_bytes, self.local_bytes.map(|bytes| bytes.max(MIN_LOCAL_BYTES))]
                .into_iter()
                .flatten();
        limits.map(|limit| limit / 8).fold(self.segment_bytes, u64::min).max(2 * BLOCK_BYTES)
    }

    /// Makes segments so small that a disk which has filled still has room to compact one. Copies may take half of
    /// the reserve, and a pack gets half of the rest. Space beyond a quota counts too.
    pub(crate) fn fit_to(&mut self, disk_bytes: u64) {
        let beyond_quota = disk_bytes.saturating_sub(self.max_bytes.unwrap_or(u64::MAX));
        let room_bytes = self.reserve_on(disk_bytes).max(beyond_quota);
        self.segment_bytes = self.segment_bytes.min((room_bytes / 4).max(disk_bytes / MAX_SEGMENTS_IN_DISK));
    }

    pub(crate) fn reserve_on(&self, disk_bytes: u64) -> u64 {
        if self.reserve_bytes == DEFAULT_RESERVE_BYTES {
            self.reserve_bytes.min(disk_bytes.min(self.max_bytes.unwrap_or(u64::MAX)) / 20)
        } else {
            self.reserve_bytes
        }
    }

    pub(crate) fn max_extent_bytes(&self) -> Option<u64> {
        max_extent_bytes(self.retain_bytes)
    }

    /// Whether `compact_after` lies between two readings of the wall clock, which may have jumped back.
    pub(crate) fn is_compaction_due(&self, since_ms: u64, wall_ms: u64) -> bool {
        self.compact_after.is_some_and(|after| Duration::from_millis(wall_ms.abs_diff(since_ms)) >= after)
    }

    pub(crate) fn retain_ms(&self) -> Option<u64> {
        self.retain_age.map(|age| age.as_millis().try_into().unwrap_or(u64::MAX))
    }
}

pub(crate) fn max_extent_bytes(retain_bytes: Option<u64>) -> Option<u64> {
    retain_bytes.map(|bytes| bytes / EXTENTS_IN_RETAINED_BYTES)
}
