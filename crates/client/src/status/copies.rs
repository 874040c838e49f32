//! Whether a region can show, now, that it has all that it keeps. `retire`, `drain` and `forget` ask this before they give
//! up any other copy. What a region once admitted is no proof, since its disks or its bucket may have lost that since.

use std::fmt;

use sennit_wire::Report;

use super::region::RegionReports;

/// Why a region's running nodes and its bucket may not have every record that it keeps.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Doubt {
    /// They are known to lack some.
    Lacks(String),
    /// Nobody can say, as for a moment after a lane has moved.
    Unknown(String),
}

impl fmt::Display for Doubt {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let (Self::Lacks(reason) | Self::Unknown(reason)) = self;
        out.write_str(reason)
    }
}

impl RegionReports<'_> {
    pub fn doubt(&self) -> Option<Doubt> {
        self.known_lack().map(Doubt::Lacks).or_else(|| self.missing_proof().map(Doubt::Unknown))
    }

    fn known_lack(&self) -> Option<String> {
        // A node may be drained because its own mount is wrong.
        let is_staying = |it: &&Report| !it.controller.draining.contains(&it.node);
        let name = &self.name;
        if self.reports().any(|it| it.bucket.lost_records > 0) {
            Some(format!("{name}'s bucket has lost records"))
        } else if self.reports().filter(is_staying).any(|it| it.bucket.lacks_identity) {
            Some(format!("{name}'s bucket was emptied or replaced, or is not mounted"))
        } else if self.history().is_some_and(|it| it.history.is_complete && it.history.unavailable_ranges > 0)
        {
            Some(format!("some of {name}'s history is on no running node"))
        } else {
            None
        }
    }

    fn missing_proof(&self) -> Option<String> {
        let is_proof = |it: &Report| {
            it.history.is_complete && it.history.unavailable_ranges == 0 && !self.has_stale_counts(it)
        };
        // Only a lane's head knows what the bucket has lost of it.
        if let Some(lane) = self.layout.all_lanes().find(|lane| self.waiting(*lane).is_some()) {
            Some(format!("{} is not serving", self.lane_name(lane)))
        } else if self.reports().any(|it| it.bucket.is_unchecked) {
            Some(format!("{}'s bucket could not be checked", self.name))
        } else if !self.reports().any(is_proof) {
            Some(format!("no node of {} can say that running nodes have all of its history", self.name))
        } else {
            None
        }
    }
}
