//! What a history says about itself: its regions, its clocks, and what it may be held to.

use serde::{Deserialize, Serialize};

use crate::{Region, Time};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Header {
    /// The regions' names. Events name a region by its place here.
    pub regions: Vec<String>,
    /// The most that any two recorders' clocks differ by.
    #[serde(default)]
    pub clock_uncertainty_ns: u64,
    /// Whether retention may have dropped old entries.
    #[serde(default)]
    pub may_trim: bool,
    /// What retention must keep all the same.
    #[serde(default)]
    pub retention: Retention,
    #[serde(default)]
    pub bounds: Bounds,
}

/// Promise 10: an entry must be kept until it has passed one of these limits. With neither, a history
/// that [may be trimmed](Header::may_trim) cannot tell what was dropped from what was lost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Retention {
    /// It may go this long after its append began.
    pub age_ms: Option<u64>,
    /// It may go once so many later appends have begun, in all regions and on all shards. A recorder
    /// derives this from a limit in bytes.
    pub appends: Option<u64>,
}

/// The limits of the timed promises. A check whose bound is absent is skipped.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Bounds {
    /// Promise 6: how long an idempotency key is remembered. Without it, no key may be used for two entries.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub key_window_ms: Option<u64>,
    /// Promise 7: how soon a dead client's appends are finished or aborted.
    pub dead_client_ms: Option<u64>,
    /// Promise 8: the longest that an append or a read to the end may wait during a split.
    pub local_wait_ms: Option<u64>,
    /// Promise 8: how soon entries find their way around a cut link.
    pub relay_ms: Option<u64>,
    /// Promise 9: how soon remote entries flow after a heal.
    pub heal_ms: Option<u64>,
}

impl Header {
    /// One clock, no retention, and no timed checks.
    pub fn new(regions: impl IntoIterator<Item = impl Into<String>>) -> Self {
        let regions = regions.into_iter().map(Into::into).collect();
        let (retention, bounds) = Default::default();
        Self { regions, clock_uncertainty_ns: 0, may_trim: false, retention, bounds }
    }

    /// Whether `earlier` came first, whichever clocks told the two times.
    pub(crate) fn is_before(&self, earlier: Time, later: Time) -> bool {
        earlier.saturating_add(self.clock_uncertainty_ns) < later
    }

    /// A bound in nanoseconds, widened by the clocks' uncertainty.
    pub(crate) fn allowance(&self, bound_ms: Option<u64>) -> Option<u64> {
        bound_ms.map(|bound_ms| bound_ms.saturating_mul(1_000_000).saturating_add(self.clock_uncertainty_ns))
    }

    pub(crate) fn name(&self, region: Region) -> &str {
        self.regions.get(usize::from(region)).map_or("an unknown region", String::as_str)
    }
}
