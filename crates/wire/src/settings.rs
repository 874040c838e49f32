//! A region's settings: what it keeps, and where. They are committed in its epoch lane, so no node has its own.

use std::time::Duration;

use crate::Wire;

/// In a bucket's URL, this stands for the region's name. So a new region can take its peers' settings as they are.
const REGION_PLACEHOLDER: &str = "{region}";

const MAX_URL_BYTES: usize = 1024;

/// The default is that of a region that has never been given any: it keeps everything, on its disks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub struct RegionSettings {
    /// How many times they have been set.
    pub revision: u64,
    /// The region keeps each entry for at least this long after it is appended or admitted there.
    pub retain_age_ms: Option<u64>,
    /// The region keeps at least this much of its newest log, counting each entry once, uncompressed, and no padding.
    pub retain_bytes: Option<u64>,
    /// Where it keeps history and a backup: `s3://BUCKET/PREFIX`, or a folder that all of its nodes share.
    pub bucket: Option<String>,
}

/// Why a region keeps the settings that it has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Wire, thiserror::Error)]
pub enum SettingsRefusal {
    #[error("a retention of zero would keep nothing; to keep everything, set it to `none`")]
    ZeroRetention,
    #[error(
        "a bucket is an absolute path or looks like s3://BUCKET/PREFIX, in at most {MAX_URL_BYTES} bytes"
    )]
    BadBucket,
    #[error("the bucket has some of the region's history, so it can be replaced but not removed")]
    BucketInUse,
    #[error(
        "the bucket has the only copy of some entries; copy every object to the new bucket first, and then add --copied"
    )]
    BucketHasOnlyCopy,
    #[error("nobody can say what only the bucket has until every node is up; see `sennit status`")]
    HistoryUnknown,
}

impl RegionSettings {
    pub fn retain_age(&self) -> Option<Duration> {
        self.retain_age_ms.map(Duration::from_millis)
    }

    pub fn set_retain_age(&mut self, age: Option<Duration>) {
        self.retain_age_ms = age.map(|age| age.as_nanos().div_ceil(1_000_000).try_into().unwrap_or(u64::MAX));
    }

    pub fn has_retention(&self) -> bool {
        self.retain_age_ms.is_some() || self.retain_bytes.is_some()
    }

    /// The URL that the nodes of the region with this name open.
    pub fn bucket_in(&self, region: &str) -> Option<String> {
        self.bucket.as_ref().map(|url| url.replace(REGION_PLACEHOLDER, region))
    }

    /// Whether the two differ in their revisions at most.
    pub fn is_like(&self, other: &Self) -> bool {
        *self == Self { revision: self.revision, ..other.clone() }
    }

    pub fn validate(&self) -> Result<(), SettingsRefusal> {
        let is_url =
            |url: &String| (url.starts_with("s3://") || url.starts_with('/')) && url.len() <= MAX_URL_BYTES;
        if self.retain_age_ms == Some(0) || self.retain_bytes == Some(0) {
            Err(SettingsRefusal::ZeroRetention)
        } else if !self.bucket.iter().all(is_url) {
            Err(SettingsRefusal::BadBucket)
        } else {
            Ok(())
        }
    }
}
