//! Epochs: how a region says which remote entries come before which of its own.
//!
//! ```text
//! east's epochs     41: links {}     42: links {central 17, far 9}     43: links {central 18, far 9}
//! east's order      east 41 │ central ..17 and far ..9, by stamp │ east 42 │ central 18 │ east 43
//! ```
//!
//! The epoch lane's head opens epochs. Every other lane adopts them from [`News`], which any lane
//! can give, so nothing waits for the epoch lane but remote entries.

mod boundaries;
mod catalogue;
mod cut;
mod opener;
mod provenance;

use std::cmp::Ordering;
use std::collections::VecDeque;

use sennit_wire::{Epoch, Generation, Lane, Links, Stamp, Stream, Wire};

use self::boundaries::Stretch;
pub(crate) use self::boundaries::{Boundaries, Succession, Successions};
pub(crate) use self::catalogue::{Catalogue, CatalogueChange, create_topic, set_retention};
pub(crate) use self::cut::Remote;
pub(crate) use self::opener::Opener;
pub(crate) use self::provenance::Sources;
use crate::host::Host;
use crate::lane::Log;

/// How many admissions each lane keeps for the others. None is allowed to fall further behind.
const KEPT_ADMISSIONS: u64 = 64;

/// An epoch whose links differ from those of the one before.
#[derive(Clone, Copy, Debug, Wire)]
pub(crate) struct Admission {
    pub epoch: Epoch,
    pub links: Links,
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
pub(crate) struct News {
    pub clock: Stamp,
    count: u64,
    latest: Vec<Admission>,
}

impl News {
    /// News for a lane that is thought to have `count` admissions.
    pub fn since(host: &Host, log: &Log, count: u64) -> Self {
        let Admissions { count: mine, recent } = &log.state.admissions;
        let known = recent.len().saturating_sub(mine.saturating_sub(count) as usize);
        Self {
            clock: host.tip(log.lane).clock,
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
pub(crate) struct Progress {
    pub admissions: u64,
    epoch: Epoch,
    /// The newest epoch with an entry, for every origin, the local one too.
    newest_entries: Links,
    /// The newest epoch of each other origin that all of the lane's replicas have on disk.
    copied: Links,
    /// Which incarnations of each other origin the head's copies have come through.
    stretches: Vec<Stretch>,
    /// The generation whose replicas have those copies.
    generation: Generation,
}

impl Progress {
    pub fn of(host: &Host, log: &Log, copied: Links) -> Self {
        let mut newest_entries = Links::default();
        for origin in host.cluster.origins() {
            newest_entries[origin] = host.store.tip(Stream { lane: log.lane, origin }).newest_entry;
        }
        Self {
            admissions: log.state.admissions.count,
            epoch: host.tip(log.lane).clock.epoch(),
            newest_entries,
            copied,
            stretches: Boundaries::stretches(host, log.lane),
            generation: host.tip(log.lane).position.generation,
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
        self.stretches.clone_from(&other.stretches);
    }

    /// What the lane's present replicas have copied. A replica that has replaced another counts as whole once
    /// it has all that is admitted, so an admission on the word of earlier ones could leave a single copy.
    fn copied_by_members(&self, host: &Host, lane: Lane) -> Links {
        let is_current = host.map.placement(lane).is_none_or(|it| it.generation() <= self.generation);
        if is_current { self.copied } else { Links::default() }
    }
}
