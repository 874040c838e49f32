//! Whether a region that is to be retired keeps entries that a survivor does not.
//!
//! Regions with the same retention never drop an entry at the same moment. So an entry is not missed if a survivor has
//! dropped it under its present retention, and that is no shorter than the leaving region's. [Trims](super::trims) are compared apart.

use sennit_wire::{Origin, RegionSettings, Report, Stamp, Stream, StreamState};

/// How much retention has taken of one region's copy of a stream.
#[derive(Clone, Copy)]
struct Dropped {
    /// The last whole record.
    trim: StreamState,
    /// The cutoff of the shards that have the region's retention.
    expired: Stamp,
}

impl Dropped {
    /// None if no replica of the lane has answered.
    fn of(region: &[Report], stream: Stream) -> Option<Self> {
        let replicas = || region.iter().flat_map(|it| &it.replicas).filter(|it| it.lane == stream.lane);
        let trims = replicas().flat_map(|it| &it.trimmed).filter(|(origin, _)| *origin == stream.origin);
        let trim = trims.map(|(_, last)| *last).max_by_key(|it| it.position.index).unwrap_or_default();
        Some(Self { trim, expired: replicas().map(|it| it.expired[stream.origin]).max()? })
    }

    fn newest(&self) -> Stamp {
        if self.trim.entries == 0 { self.expired } else { self.expired.max(self.trim.entry_ceiling()) }
    }
}

/// The origin of some entries that `region`, whose reports are `leaving`, keeps and the survivor may not.
pub(super) fn kept_only_by(region: Origin, leaving: &[Report], survivor: &[Report]) -> Option<Origin> {
    let mut tips = leaving.iter().flat_map(|it| &it.replicas).flat_map(|replica| {
        let copies = replica.copies.iter().map(|it| (it.origin, it.tip));
        copies
            .chain([(region, replica.tip)])
            .map(|(origin, tip)| (Stream { lane: replica.lane, origin }, tip))
    });
    let is_only_copy = |(stream, tip): &(Stream, StreamState)| {
        let own = Dropped::of(leaving, *stream).expect("the tip is a replica's");
        let keeps_as_much = Dropped::of(survivor, *stream).is_some_and(|theirs| {
            let has_dropped_more = theirs.trim.entries > own.trim.entries
                || theirs.expired.min(tip.entry_ceiling()) > own.newest();
            !has_dropped_more || is_due(stream.origin, theirs.newest(), survivor, leaving)
        });
        tip.entries > own.trim.entries && !keeps_as_much
    };
    tips.find(is_only_copy).map(|(stream, _)| stream.origin)
}

/// Whether the survivor's present retention has passed the stamp, and keeps no less than the leaving region's.
fn is_due(origin: Origin, stamp: Stamp, survivor: &[Report], leaving: &[Report]) -> bool {
    let limits = |region: &[Report]| {
        let RegionSettings { retain_age_ms, retain_bytes, .. } = newest_settings(region);
        [retain_age_ms, retain_bytes].map(|limit| limit.unwrap_or(u64::MAX))
    };
    limits(survivor).into_iter().zip(limits(leaving)).all(|(theirs, own)| theirs >= own)
        && survivor.iter().any(|it| it.has_retain_bytes || it.age_horizon[origin] >= stamp)
}

fn newest_settings(region: &[Report]) -> RegionSettings {
    region.iter().map(|it| &it.settings).max_by_key(|it| it.revision).cloned().unwrap_or_default()
}
