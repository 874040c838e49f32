//! Whether this node can use the bucket. A head reads each object and writes the manifest, so the controller gives no
//! lane to a node that cannot, while most can.

use std::time::Duration;

use sennit_wire::Time;

use crate::messages::BucketAccess;
use crate::timeouts::{BUCKET_DOUBT_DELAY, BUCKET_FAILURE_HOLD_DOWN, BUCKET_LACK_DELAY};

#[derive(Default)]
pub(super) struct AccessMonitor {
    /// Looking for the marker.
    pub reads: Failures,
    /// Knocks, manifests and objects.
    pub writes: Failures,
    /// A head must also list and delete. Its uploads show nothing of that, so they end no run of these failures.
    pub surveys: Failures,
    pub manifests: Failures,
}

/// The first and the last of an unbroken run of failures.
#[derive(Default)]
pub(super) struct Failures(Option<(Time, Time)>);

impl AccessMonitor {
    pub fn verdict(&self, now: Time) -> BucketAccess {
        let all = [&self.reads, &self.writes, &self.surveys, &self.manifests];
        match all.into_iter().map(|it| it.duration(now)).fold(Duration::ZERO, Duration::max) {
            failing if failing >= BUCKET_LACK_DELAY => BucketAccess::Lacking,
            failing if failing >= BUCKET_DOUBT_DELAY => BucketAccess::Doubtful,
            _ => BucketAccess::Working,
        }
    }
}

impl Failures {
    pub fn record(&mut self, now: Time, has_succeeded: bool) {
        let first = self.current(now).map_or(now, |(first, _)| first);
        self.0 = (!has_succeeded).then_some((first, now));
    }

    fn duration(&self, now: Time) -> Duration {
        self.current(now).map_or(Duration::ZERO, |(first, last)| last - first)
    }

    /// A node that has lost its lanes writes nothing more, so in time it is given another chance.
    fn current(&self, now: Time) -> Option<(Time, Time)> {
        self.0.filter(|(_, last)| now - *last < BUCKET_FAILURE_HOLD_DOWN)
    }
}
