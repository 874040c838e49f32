//! Epochs: how a region says which remote entries come before which of its own.
//!
//! ```text
//! east's epochs     41: deps  {}     42: deps  {central 17, far 9}     43: deps  {central 18, far 9}
//! east's order      east 41 │ central ..17 and far ..9, by stamp │ east 42 │ central 18 │ east 43
//! ```
//!
//! The epoch lane's head opens epochs. Every other lane adopts them from [`ClockUpdate`], which any lane
//! can give, so nothing waits for the epoch lane but remote entries.

mod advancer;
mod catalogue;
mod copy_spans;
mod cut;
mod provenance;

use std::cmp::Ordering;
use std::collections::VecDeque;

use sennit_wire::{Epoch, EpochVector, Generation, Lane, Stamp, Stream, Wire};

pub(crate) use self::advancer::EpochAdvancer;
pub(crate) use self::catalogue::{Catalogue, CatalogueChange, create_topic, set_retention};
use self::copy_spans::CopySpan;
pub(crate) use self::copy_spans::{CopySpans, Succession, Successions};
pub(crate) use self::cut::RemoteAdmissions;
pub(crate) use self::provenance::Sources;
use crate::context::NodeContext;
use crate::lane::Log;

/// How many admissions each lane keeps for the others. None is allowed to fall further behind.
const KEPT_ADMISSIONS: u64 = 64;

/// An epoch whose dependencies differ from those of the one before.
#[derive(Clone, Copy, Debug, Wire)]
pub(crate) struct Admission {
    pub epoch: Epoch,
    pub deps: EpochVector,
}

/// The region's most recent admissions.
#[derive(Clone, Debug, Default, Wire)]
pub(crate) struct Admissions {
    count: u64,
    recent: VecDeque<Admission>,
}

impl Admissions {
    pub fn count(&self) -> u64 {
        self.count
    }

    pub fn push(&mut self, admission: Admission) {
        self.count += 1;
        self.recent.push_back(admission);
        if self.recent.len() as u64 > KEPT_ADMISSIONS {
            self.recent.pop_front();
        }
    }
}

/// A lane's committed clock, and the admissions that lead up to its epoch.
#[derive(Clone, Debug, Wire)]
pub(crate) struct ClockUpdate {
    pub clock: Stamp,
    count: u64,
    latest: Vec<Admission>,
}

impl ClockUpdate {
    /// A clock update for a lane that is thought to have `count` admissions.
    pub fn since(ctx: &NodeContext, log: &Log, count: u64) -> Self {
        let Admissions { count: mine, recent } = &log.state.admissions;
        let known = recent.len().saturating_sub(mine.saturating_sub(count) as usize);
        Self {
            clock: ctx.tip(log.lane).clock,
            count: *mine,
            latest: recent.range(known..).copied().collect(),
        }
    }

    /// All the admissions after the first `count`, unless some are left out.
    pub fn admissions_after(&self, count: u64) -> Option<&[Admission]> {
        let missed = usize::try_from(self.count.checked_sub(count)?).ok()?;
        self.latest.get(self.latest.len().checked_sub(missed)?..)
    }
}

/// What a lane's head tells the epoch lane. Within a generation, every number only rises.
#[derive(Clone, Debug, Default, PartialEq, Eq, Wire)]
pub(crate) struct LaneProgress {
    pub admissions: u64,
    epoch: Epoch,
    /// The newest epoch with an entry, for every origin, the local one too.
    newest_entries: EpochVector,
    /// The newest epoch of each other origin that all of the lane's replicas have on disk.
    copied: EpochVector,
    /// Which controller epoches of each other origin the head's copies have come through.
    spans: Vec<CopySpan>,
    /// The generation whose replicas have those copies.
    generation: Generation,
}

impl LaneProgress {
    pub fn of(ctx: &NodeContext, log: &Log, copied: EpochVector) -> Self {
        let mut newest_entries = EpochVector::default();
        for origin in ctx.cluster.origins() {
            newest_entries[origin] = ctx.store.tip(Stream { lane: log.lane, origin }).newest_entry;
        }
        Self {
            admissions: log.state.admissions.count,
            epoch: ctx.tip(log.lane).clock.epoch(),
            newest_entries,
            copied,
            spans: CopySpans::spans(ctx, log.lane),
            generation: ctx.tip(log.lane).position.generation,
        }
    }

    fn merge(&mut self, other: &Self) {
        self.admissions = self.admissions.max(other.admissions);
        self.epoch = self.epoch.max(other.epoch);
        self.newest_entries.merge(&other.newest_entries);
        match other.generation.cmp(&self.generation) {
            Ordering::Greater => (self.copied, self.generation) = (other.copied, other.generation),
            Ordering::Equal => self.copied.merge(&other.copied),
            Ordering::Less => return,
        }
        self.spans.clone_from(&other.spans);
    }

    /// What the lane's present replicas have copied. A replica that has replaced another counts as whole once
    /// it has all that is admitted, so an admission on the word of earlier ones could leave a single copy.
    fn copied_by_members(&self, ctx: &NodeContext, lane: Lane) -> EpochVector {
        let is_current = ctx.map.placement(lane).is_none_or(|it| it.generation() <= self.generation);
        if is_current { self.copied } else { EpochVector::default() }
    }
}
