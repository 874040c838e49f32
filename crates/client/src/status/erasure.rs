//! How far the cluster has got with `sennit erase`.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use sennit_wire::{ErasureReport, ErasureWait};
use serde::Serialize;

use super::region::RegionReports;
use super::{MAX_LINES, Status, former_buckets};
use crate::machine::region_name;

/// No server can tell what an application has made of its entries.
const DERIVED: &str = "an atomic entry's other shards, snapshots, and the results that consumer groups wrote";

/// Of all the erasures that were ever ordered.
#[derive(Clone, Debug, Default, Serialize)]
pub struct ErasureStatus {
    /// The topics and shards that some region is still erasing. If they are many, the last says how many more.
    pub unfinished: Vec<String>,
    /// Until there are none, some disk or some region's bucket may have the bytes.
    pub waits: Vec<String>,
    /// Where copies may remain even then, since no erasure reaches there.
    pub unreachable: Vec<String>,
}

/// None if no region that answers has heard of any.
pub(super) fn describe(living: &[&RegionReports], status: &Status) -> Option<ErasureStatus> {
    let reports = Vec::from_iter(
        living.iter().map(|region| region.epoch_lanes_head().and_then(|it| it.erasure.as_ref())),
    );
    let digests = BTreeSet::from_iter(reports.iter().flatten().map(|it| it.digest));
    digests.iter().find(|digest| **digest != 0)?;
    let mut erasure = ErasureStatus::default();
    let unasked = unasked_regions(living);
    erasure.unreachable = former_buckets::describe(living, unasked.is_empty());
    erasure
        .waits
        .extend(unasked.iter().map(|name| format!("{name} to be asked; use a cluster file that has it")));
    if digests.len() > 1 {
        erasure
            .waits
            .push("some region to hear of an order; if no link is down, repeat it in each region".into());
    }
    for (region, report) in living.iter().zip(&reports) {
        let name = &region.name;
        let Some(ErasureReport { purge, waits, is_bucket_versioned, .. }) = report else {
            erasure.waits.push(format!("{name} to say how far it has got"));
            continue;
        };
        let unpurged = region.members().filter(|(_, it)| *purge != 0 && it.purged != *purge);
        let unheard = unpurged.map(|(_, it)| ErasureWait::Disk(it.node)).filter(|it| !waits.contains(it));
        erasure.waits.extend(waits.iter().copied().chain(unheard).map(|wait| describe_wait(region, wait)));
        let versions = is_bucket_versioned
            .then(|| format!("the old versions of objects, and any locked ones, in {name}'s bucket"));
        erasure.unreachable.extend(versions);
    }
    let retired = status.regions.iter().filter(|it| it.retired);
    let forgotten = status.nodes.iter().filter(|it| it.forgotten);
    erasure
        .unreachable
        .extend(retired.map(|it| format!("the disks and bucket of {}, which is retired", it.name)));
    erasure.unreachable.extend(forgotten.map(|it| format!("the disk of {}, which is forgotten", it.name)));
    erasure.unreachable.sort();
    erasure.unreachable.dedup();
    erasure.unreachable.push(DERIVED.into());
    if let Some(most) = reports.iter().flatten().max_by_key(|it| it.unfinished_count) {
        let more = most.unfinished_count.saturating_sub(most.unfinished.len() as u64);
        erasure
            .unfinished
            .extend(most.unfinished.iter().cloned().chain((more > 0).then(|| format!("{more} more"))));
    }
    Some(erasure)
}

/// The regions that are living by the nodes' own lists, and were not asked.
fn unasked_regions(asked: &[&RegionReports]) -> Vec<String> {
    let mut unasked = BTreeMap::new();
    for region in asked {
        let known = region.reports().flat_map(|it| &it.regions).filter(|it| it.met);
        unasked.extend(known.map(|it| (it.origin, region)));
    }
    unasked.retain(|origin, _| asked.iter().all(|it| it.origin != *origin && !it.has_retired(*origin)));
    unasked.into_iter().map(|(origin, region)| region.region_name(origin)).collect()
}

fn describe_wait(region: &RegionReports, wait: ErasureWait) -> String {
    let name = &region.name;
    match wait {
        ErasureWait::Hiding(lane) => format!("{name}'s lane {lane} to hide the entries"),
        ErasureWait::Appends(other) => {
            format!("{name} to hear that {} has stopped appending", region_name(region.cluster, other))
        }
        ErasureWait::Copying => format!("{name} to hear that every region has copied the entries"),
        ErasureWait::Backup => format!("{name}'s backup to reach the order"),
        ErasureWait::Disk(node) => format!("{} to rewrite its disk", region.node_name(node)),
        ErasureWait::Bucket(lane) => format!("{name}'s lane {lane} to rewrite its objects"),
        ErasureWait::AcceptedLoss(lane) => {
            format!("retention to take the objects of {name}'s lane {lane} that come before an accepted loss")
        }
        ErasureWait::Commit => format!("{name} to record that it has finished"),
    }
}

impl fmt::Display for ErasureStatus {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.waits.is_empty() {
            write!(f, "erased from every node's files and every bucket's current objects")?;
        } else {
            let of = if self.unfinished.is_empty() {
                String::new()
            } else {
                format!(" of {}", self.unfinished.join(", "))
            };
            write!(f, "the erasure{of} is unfinished")?;
        }
        self.waits.iter().take(MAX_LINES).try_for_each(|wait| write!(f, "\n  it waits for {wait}"))?;
        if self.waits.len() > MAX_LINES {
            write!(f, "\n  and for {} more", self.waits.len() - MAX_LINES)?;
        }
        self.unreachable.iter().try_for_each(|place| write!(f, "\n  it cannot reach {place}"))
    }
}
