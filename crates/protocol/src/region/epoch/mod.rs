//! Epochs: how a region says which remote entries come before which of its own.
//!
//! ```text
//! east's epochs     41: deps  {}     42: deps  {central 17, far 9}     43: deps  {central 18, far 9}
//! east's order      east 41 │ central ..17 and far ..9, by stamp │ east 42 │ central 18 │ east 43
//! ```
//!
//! The epoch lane's head opens epochs. Every other lane adopts them from a [`ClockUpdate`](crate::messages::ClockUpdate), which any lane
//! can give, so nothing waits for the epoch lane but remote entries.
//!
//! See journal/02.

mod advancer;
mod catalogue;
mod copy_spans;
mod cut;
mod erasures;
mod group_logs;
mod joining;
mod lost_topics;
mod names;
mod old_leases;
mod order_marks;
mod prefix;
mod provenance;
mod raises;
mod remote_topics;
mod splits;
mod timing;

use std::cmp::Ordering;

use sennit_wire::{EpochVector, Lane};

pub(crate) use self::advancer::EpochAdvancer;
pub(crate) use self::catalogue::{change_topic, create_topic, delete_topic};
pub(crate) use self::cut::RemoteAdmissions;
pub(crate) use self::erasures::{change_erasures, order_erasure};
pub(crate) use self::lost_topics::{ask_lanes, regain_topics};
pub(crate) use self::names::claim_name;
pub(crate) use self::old_leases::OldLeases;
pub(crate) use self::raises::{loosen_keys, resize_topic};
pub(crate) use self::remote_topics::{send_catalogued, send_retentions};
use crate::messages::LaneProgress;
use crate::state::ClusterMap;

impl LaneProgress {
    fn merge(&mut self, other: &Self) {
        self.admissions = self.admissions.max(other.admissions);
        self.epoch = self.epoch.max(other.epoch);
        self.remote_entries = self.remote_entries.max(other.remote_entries);
        self.newest_entries.merge(&other.newest_entries);
        match other.generation.cmp(&self.generation) {
            Ordering::Greater => (self.copied, self.generation) = (other.copied, other.generation),
            Ordering::Equal => self.copied.merge(&other.copied),
            Ordering::Less => return,
        }
        self.backlog_epoch_bytes = other.backlog_epoch_bytes;
        self.spans.clone_from(&other.spans);
        self.awaits_handover = other.awaits_handover;
    }

    /// What the lane's present replicas have copied. A replica that has replaced another counts as whole once
    /// it has all that is admitted, so an admission on the word of earlier ones could leave a single copy.
    fn copied_by_members(&self, map: &ClusterMap, lane: Lane) -> EpochVector {
        if self.is_current(map, lane) { self.copied } else { EpochVector::default() }
    }

    /// Whether it is from the lane's present generation.
    fn is_current(&self, map: &ClusterMap, lane: Lane) -> bool {
        map.placement(lane).is_none_or(|it| it.generation() <= self.generation)
    }
}
