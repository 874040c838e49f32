//! T11: a consumer group's log keeps its last [`grace_age`], counting only time in which every lane took appends.
//!
//! A group's places are only in its log, where a live member stores them again every few seconds. Retention alone can
//! overtake that: a heal moves the horizon by size past a whole backlog at once, and age is counted while appends are refused.
//!
//! While a horizon is beyond the grace, those logs are like topics with a longer retention. So all else still expires, by
//! [cutoffs](super::cutoffs), and a full disk gets its room back.

use std::collections::BTreeMap;
use std::time::Duration;

use sennit_wire::{GROUP_PREFIX, Lane, Layout, Time};

use super::size::place_at;
use crate::context::NodeContext;
use crate::lane::head::Head;
use crate::messages::Room;
use crate::state::{CatalogueEntry, GRACE_AGE_MS, LaneState, OrderPlace};
use crate::timeouts::{GROUP_LOG_GRACE, RETENTION_RESEND_INTERVAL};

/// A region's share of a disk has no room for a group's places once less than this is left, or than a sixty-fourth of the disk.
const PLACES_BYTES: u64 = 1 << 20;

/// At the epoch lane's head: the time that counts towards the grace.
#[derive(Debug, Default)]
pub(super) struct GraceClock {
    /// The lanes that take appends, and when each last said so.
    open_lanes: BTreeMap<Lane, Time>,
    unlogged: Duration,
}

impl GraceClock {
    pub fn handle_report(&mut self, now: Time, lane: Lane, takes_appends: bool) {
        if takes_appends {
            self.open_lanes.insert(lane, now);
        } else {
            self.open_lanes.remove(&lane);
        }
    }

    /// Counts a step. Returns all that it has counted, once that is `spacing` or more.
    pub fn tick(&mut self, now: Time, layout: Layout, step: Duration, spacing: Duration) -> Option<Duration> {
        let is_open =
            |lane| self.open_lanes.get(&lane).is_some_and(|at| now - *at < 2 * RETENTION_RESEND_INTERVAL);
        if layout.data_lanes().all(is_open) {
            self.unlogged += step;
        }
        (self.unlogged >= spacing).then(|| std::mem::take(&mut self.unlogged))
    }
}

/// A region with a shorter `retain_age` may have disks for no more than that, and compaction frees them too late.
pub(super) fn grace_age(state: &LaneState) -> Duration {
    state.settings.retain_age().map_or(GROUP_LOG_GRACE, |age| age.min(GROUP_LOG_GRACE))
}

/// Whether a member could store its places on this head's lane now.
pub(super) fn takes_appends(ctx: &NodeContext, head: &Head) -> bool {
    let needed_bytes = PLACES_BYTES.min(ctx.store.room_bytes() / 64);
    head.is_committing(ctx)
        && head.disk_room(ctx) == Room::Any
        && ctx.flow.disk_quota.spare_bytes(&ctx.store) >= needed_bytes
}

/// Whether it is the log of a group that exists.
pub(super) fn has_grace(topic: &CatalogueEntry) -> bool {
    topic.definition.name.starts_with(GROUP_PREFIX)
        && !topic.is_deleted()
        && !topic.definition.group_life.is_deleted()
}

/// How far such a log may expire.
pub(super) fn grace_horizon(ctx: &NodeContext, state: &LaneState) -> OrderPlace {
    let ages = state.retention.topic_ages.get(&GRACE_AGE_MS);
    ages.map_or(OrderPlace::default(), |it| place_at(ctx.setup.origin, it.expired.stamp, &it.expired.deps))
}
