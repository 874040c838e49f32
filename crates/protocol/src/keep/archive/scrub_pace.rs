//! When a head takes the next step of a stream's scrub.
//!
//! In a folder it goes at full speed. Where requests are [billed](super::cost), it goes at the fastest of three slower
//! paces: one request a second for the region, three objects for each new one, and a round in [`ROUND_MS`].
//! See journal/340.

use std::time::Duration;

use sennit_storage::Verified;
use sennit_wire::Time;

use crate::timeouts::{BUCKET_SCRUB_INTERVAL, BUCKET_SCRUB_REQUEST_TIME};

/// For all of a node's streams together. Its disk is scrubbed as fast.
const SCRUB_BYTES_PER_MS: u64 = 4096;

/// Six days. The documents promise a week, which leaves time for the steps themselves.
const ROUND_MS: u64 = 6 * 86_400_000;

const READS_PER_UPLOAD: u64 = 3;

/// What a stream shares its pace with.
#[derive(Clone, Copy)]
pub(super) struct Sharing {
    pub poll_scale: u32,
    pub node_streams: u32,
    pub region_streams: u32,
}

/// In its methods, `uploads` is how many objects the stream has ever had.
#[derive(Default)]
pub(super) struct ScrubPace {
    earliest: Time,
    latest: Time,
    /// Each upload earns [`READS_PER_UPLOAD`] reads, and this many have been used.
    spent_reads: u64,
    /// How many of the uploads were gone at the last listing.
    deleted: u64,
}

impl ScrubPace {
    pub fn is_due(&self, now: Time, uploads: u64) -> bool {
        now >= self.earliest && (now >= self.latest || READS_PER_UPLOAD * uploads > self.spent_reads)
    }

    pub fn record_listing(&mut self, names: u64, uploads: u64) {
        self.deleted = uploads.saturating_sub(names);
    }

    pub fn record_step(&mut self, now: Time, step: &Verified, uploads: u64, sharing: Sharing) {
        let for_bytes = Duration::from_millis(step.read_bytes / SCRUB_BYTES_PER_MS);
        let for_requests = BUCKET_SCRUB_REQUEST_TIME * step.requests;
        self.earliest = now + BUCKET_SCRUB_INTERVAL.max(for_bytes.max(for_requests) * sharing.node_streams);

        let stored = uploads.saturating_sub(self.deleted).max(1);
        let for_price = BUCKET_SCRUB_INTERVAL.max(for_requests * sharing.region_streams) * sharing.poll_scale;
        let for_round = Duration::from_millis(ROUND_MS * step.objects / stored);
        self.latest = if sharing.poll_scale > 1 { now + for_price.min(for_round) } else { now };

        // No more than one round is ever owed.
        let forgiven =
            (READS_PER_UPLOAD * uploads).saturating_sub(if self.spent_reads > 0 { stored } else { 0 });
        self.spent_reads = self.spent_reads.max(forgiven) + step.objects;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY: Duration = Duration::from_secs(86_400);

    /// Of a stream with this many small objects, in an idle region with the default settings and 51 streams.
    fn round_time(objects: u64) -> Duration {
        let sharing = Sharing { poll_scale: 40, node_streams: 13, region_streams: 51 };
        let step = Verified { objects: 32, requests: 64, ..Verified::default() };
        let (mut pace, mut now, uploads) = (ScrubPace::default(), Time::default(), 5 * objects);
        pace.record_listing(objects, uploads);
        for _ in 0..objects.div_ceil(step.objects) {
            pace.record_step(now, &step, uploads, sharing);
            while !pace.is_due(now, uploads) {
                now = now + Duration::from_secs(1);
            }
        }
        now - Time::default()
    }

    /// BUG-2140. A light load makes 2,468 objects a day.
    #[test]
    fn a_round_takes_under_a_week_and_is_not_hurried() {
        for days in [3, 30, 100] {
            assert!((5 * DAY..7 * DAY).contains(&round_time(2468 * days)), "{days}");
        }
        assert!((2 * DAY..3 * DAY).contains(&round_time(2468)), "at one request a second");
        assert!(
            (20 * DAY..22 * DAY).contains(&round_time(2468 * 1100)),
            "at 20 objects a second for the node"
        );
    }
}
