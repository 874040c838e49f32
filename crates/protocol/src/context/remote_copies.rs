//! What this process has seen of copies between regions, from which it can tell that a region was restored.
//!
//! [`crate::region::rollback`] and [`crate::region::epoch`] act on it.

use std::collections::{BTreeMap, BTreeSet};

use sennit_wire::{Epoch, EpochVector, Lane, Origin, Position, Stream};

use super::NodeContext;
use crate::messages::CopySpan;
use crate::state::ControllerEpoch;

/// What this process has heard of the other regions' copies of its region's streams.
#[derive(Default)]
pub(crate) struct RemoteCopies {
    /// The furthest that any replica in each region has said it holds of each lane.
    ends: BTreeMap<(Lane, Origin), Position>,
    /// A lane has heard from a region for the first time since [`Self::take_has_new_region`].
    has_new_region: bool,
    backlogs: BTreeMap<(Lane, Origin), Backlog>,
    /// The regions that this node's own replicas contradict. They stop it before the map can.
    pub regions_ahead: BTreeSet<Origin>,
}

/// The last epochs that were old by the time that a copy got them.
struct Backlog {
    through: Epoch,
    /// Their mean size.
    epoch_bytes: u64,
}

impl RemoteCopies {
    pub fn record(&mut self, lane: Lane, region: Origin, end: Position) {
        self.has_new_region |= !self.ends.contains_key(&(lane, region));
        let known = self.ends.entry((lane, region)).or_insert(end);
        if end.index > known.index {
            *known = end;
        }
    }

    pub fn record_old_epoch(&mut self, Stream { lane, origin }: Stream, epoch: Epoch, bytes: u64) {
        let mean = self.backlogs.get(&(lane, origin)).map_or(bytes, |it| it.epoch_bytes);
        self.backlogs.insert((lane, origin), Backlog { through: epoch, epoch_bytes: (mean * 7 + bytes) / 8 });
    }

    /// A backlog lasts until it is admitted, which may be long after this lane has copied it.
    pub fn backlog_epoch_bytes(&self, lane: Lane, admitted: &EpochVector) -> u64 {
        let copies = self.backlogs.range((lane, Origin(0))..=(lane, Origin(u8::MAX)));
        let waiting = copies.filter(|((_, origin), it)| it.through > admitted[*origin]);
        waiting.map(|(_, it)| it.epoch_bytes).sum::<u64>().checked_ilog2().map_or(0, |log| 1 << log)
    }

    pub fn take_has_new_region(&mut self) -> bool {
        std::mem::take(&mut self.has_new_region)
    }

    pub fn of_lane(&self, lane: Lane) -> impl Iterator<Item = (Origin, Position)> {
        let ends = self.ends.range((lane, Origin(0))..=(lane, Origin(u8::MAX)));
        ends.map(|((_, region), end)| (*region, *end))
    }
}

impl NodeContext {
    /// The stretches of a lane's copies that the region has yet to admit, one for each controller epoch.
    pub fn copy_spans(&self, lane: Lane) -> Vec<CopySpan> {
        let mut spans = Vec::new();
        for origin in self.remote_origins() {
            let (stream, admitted) = (Stream { lane, origin }, self.tip(lane).deps[origin]);
            spans.extend(
                self.known.remembered.successions.of(stream).filter(|it| it.closed >= admitted).map(|it| {
                    CopySpan {
                        origin,
                        controller_epoch: ControllerEpoch::of(it.succession.last.generation),
                        closed: it.closed,
                        is_final: it.is_exact,
                    }
                }),
            );
            // What has been copied bounds the last span.
            let controller_epoch = ControllerEpoch::of(self.copy_end(lane, origin).generation);
            spans.push(CopySpan { origin, controller_epoch, closed: Epoch(u64::MAX), is_final: false });
        }
        spans
    }

    /// Where each of the lane's copies ends, if it has all that the lane has admitted.
    pub fn whole_copy_ends(&self, lane: Lane) -> impl Iterator<Item = (Origin, Position)> {
        self.tip(lane).deps.iter().filter_map(move |(origin, admitted)| {
            let tip = self.store.tip(Stream { lane, origin });
            (tip.closed >= admitted).then_some((origin, tip.position))
        })
    }
}
