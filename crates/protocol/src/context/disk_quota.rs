//! Keeping room for the other regions' entries while they cannot be had, and for control records.
//!
//! Neither retention nor a trim frees what some region has yet to admit, and a region admits only what it has room to copy.
//! Regions that filled their disks in a split would wait for each other for ever, so each takes no append that would carry
//! it beyond its share: of the disk, and of the room that older entries leave.
//!
//! Pongs say how much room each node has. While a region with less is cut off, the share is smaller in proportion.
//!
//! See journal/23 and journal/740.

use sennit_storage::{Space, Store};
use sennit_wire::Time;

use super::{NodeContext, RemoteRegions};
use crate::messages::Room;
use crate::state::{Baseline, RelativeRoom};
use crate::timeouts::{COMPARE_ROOM_INTERVAL, REGION_UNREACHABLE_TIMEOUT};

/// Control records may exceed a share by this part of it, and by [`Store::control_bytes`]. In up to eight regions, the spare
/// share covers the first, and the half of the reserve that copies may take covers the second.
const CONTROL_FRACTION: u64 = 8;

pub(crate) struct DiskQuota {
    pub baseline: Baseline,
    /// The share is used up when the store has been given this much in all.
    limit_bytes: u64,
    control_limit_bytes: u64,
    reach: Reach,
    /// What all regions' backlogs could take of this disk. With a bucket there is no limit, since older entries give way.
    room_bytes: u64,
}

/// When every region was last in reach.
#[derive(Clone, Copy)]
enum Reach {
    /// The process began then, and it is too soon to say.
    Unknown(Time),
    /// When [`Store::shippable_bytes`] was so many.
    At { shippable_bytes: u64 },
    /// Before the process began, with this backlog.
    BeforeStart { backlog_bytes: u64 },
}

impl DiskQuota {
    pub fn new(now: Time, kept: Baseline, regions: u8) -> Self {
        let baseline = kept.among(regions);
        let [limit_bytes, control_limit_bytes, room_bytes] = [u64::MAX; 3];
        Self { baseline, limit_bytes, control_limit_bytes, reach: Reach::Unknown(now), room_bytes }
    }

    /// `least_cut_off` is the room of the region that has least, among those that are out of reach.
    fn update(
        &mut self,
        now: Time,
        store: &Store,
        living_regions: usize,
        least_cut_off: Option<RelativeRoom>,
    ) {
        [self.limit_bytes, self.control_limit_bytes, self.room_bytes] = [u64::MAX; 3];
        self.reach = match self.reach {
            _ if least_cut_off.is_none() => Reach::At { shippable_bytes: store.shippable_bytes() },
            Reach::Unknown(began) if now - began >= REGION_UNREACHABLE_TIMEOUT => {
                // The history that a new region is owed, of which the baseline leaves out a segment.
                let history_bytes = match self.baseline.min_bytes {
                    0 => 0,
                    bytes => bytes.saturating_add(store.options().full_segment_bytes()),
                };
                let other_bytes = store.given_bytes().saturating_add(history_bytes);
                Reach::BeforeStart { backlog_bytes: store.backlog_bytes().saturating_sub(other_bytes) }
            }
            reach => reach,
        };
        if living_regions <= 1 {
            self.baseline.min_bytes = 0;
            return;
        }
        let held_bytes = store.held_back_bytes();
        self.baseline.min_bytes = self.baseline.min_bytes.min(held_bytes);
        // One share is spare, for records without entries and because space is freed by the segment.
        let (shares, grown_bytes) = (living_regions as u64 + 1, held_bytes - self.baseline.min_bytes);
        self.limit_to(store, store.room_bytes() / shares, grown_bytes);
        if !store.options().has_bucket {
            // Older entries give way to `retain_bytes`.
            let backlog_bytes = self.backlog_bytes(store, grown_bytes);
            self.room_bytes =
                store.spare_bytes().saturating_add(backlog_bytes.max(store.retained_disk_bytes()));
            if backlog_bytes > 0 {
                let room_bytes = least_cut_off.unwrap_or_default().of(self.room_bytes);
                self.limit_to(store, room_bytes / shares, backlog_bytes);
            }
        }
    }

    fn limit_to(&mut self, store: &Store, share_bytes: u64, taken_bytes: u64) {
        let limit = |share_bytes: u64| store.given_bytes() + share_bytes.saturating_sub(taken_bytes);
        self.limit_bytes = self.limit_bytes.min(limit(share_bytes));
        let control_bytes = share_bytes / CONTROL_FRACTION + store.control_bytes();
        self.control_limit_bytes = self.control_limit_bytes.min(limit(share_bytes + control_bytes));
    }

    /// What the other regions lack, but for a new one's history. `grown_bytes` leaves out a segment, which matters if little is free.
    fn backlog_bytes(&self, store: &Store, grown_bytes: u64) -> u64 {
        let in_split = match self.reach {
            Reach::Unknown(_) => store.shippable_bytes(),
            Reach::At { shippable_bytes } => store.shippable_bytes() - shippable_bytes,
            Reach::BeforeStart { backlog_bytes } => backlog_bytes + store.shippable_bytes(),
        };
        // Records without entries are no backlog, and compaction may have shrunk the rest.
        let in_split = if in_split == 0 { 0 } else { in_split.min(store.backlog_bytes()) };
        in_split.max(grown_bytes.saturating_sub(store.tail_bytes()))
    }

    /// What is left of the share. All that was written since it was weighed is taken to be held back.
    pub fn spare_bytes(&self, store: &Store) -> u64 {
        self.limit_bytes.saturating_sub(store.given_bytes())
    }
}

impl NodeContext {
    /// Whether this node's lanes must refuse appends, but perhaps for control records.
    pub fn is_disk_full(&self) -> bool {
        self.store.space() != Space::Plenty || self.flow.disk_quota.spare_bytes(&self.store) == 0
    }

    pub fn room(&self) -> Room {
        if !self.is_disk_full() {
            Room::Any
        } else if self.spare_control_bytes() > 0 {
            Room::ControlOnly
        } else {
            Room::Nothing
        }
    }

    pub fn spare_control_bytes(&self) -> u64 {
        let in_share = self.flow.disk_quota.control_limit_bytes.saturating_sub(self.store.given_bytes());
        in_share.min(self.store.spare_control_bytes())
    }

    /// What backlogs could take of this disk for each of its lanes, as other regions are told.
    pub(super) fn room_per_lane(&self) -> u64 {
        self.flow.disk_quota.room_bytes / self.own_lanes().count().max(1) as u64
    }

    pub fn update_disk_quota(&mut self) {
        let living = || self.setup.cluster.origins().filter(|origin| !self.map.retired.contains(origin));
        let cut_off =
            living().filter(|it| *it != self.setup.origin && self.known.regions.has_no_path(self.now, *it));
        let rooms = &self.known.remembered.rooms;
        let least = cut_off.map(|region| rooms.get(&region).copied().unwrap_or_default()).min();
        self.flow.disk_quota.update(self.now, &self.store, living().count(), least);
    }

    /// Notes how each region's room for this node's lanes compares with its own. That outlasts a restart in a split.
    pub fn compare_rooms(&mut self) {
        if !self.is_period_start(COMPARE_ROOM_INTERVAL) || self.flow.disk_quota.room_bytes == u64::MAX {
            return;
        }
        for region in self.remote_origins() {
            let Some(bytes) = RemoteRegions::room_for_own_lanes(self, region) else { continue };
            let (room, remembered) =
                (RelativeRoom::new(bytes, self.flow.disk_quota.room_bytes), &mut self.known.remembered);
            let before = remembered.rooms.insert(region, room).unwrap_or_default();
            remembered.is_stale |= before != room;
        }
    }
}
