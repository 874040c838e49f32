//! How far a cluster has got with `sennit admin grow`.

use sennit_wire::{Lane, Stream};

use super::Status;
use super::region::RegionReports;

/// Says for each living region what its growth waits for, if it has been asked for more lanes than it uses.
pub(super) fn describe(living: &[&RegionReports], status: &mut Status) {
    let asked = living.iter().flat_map(|region| region.reports()).map(|report| report.routes.wanted_lanes);
    let wanted = asked.max().unwrap_or(0);
    status.wanted_lanes = wanted;
    for region in living.iter().filter(|region| wanted > region.layout.founding_lanes()) {
        let obstacle = obstacle(region, living, wanted);
        // A region that does not answer may have grown long ago.
        if let Some(obstacle) = obstacle.as_ref().filter(|_| region.reports().next().is_some()) {
            status.warnings.push(format!("{} is growing to {wanted} lanes: {obstacle}", region.name));
        }
        if let Some(described) = status.regions.iter_mut().find(|it| it.name == region.name) {
            described.growing = obstacle;
        }
    }
}

fn obstacle(region: &RegionReports, living: &[&RegionReports], wanted: u16) -> Option<String> {
    let Some(open) = region.reports().map(|report| report.routes.open_lanes).max() else {
        return Some("none of its nodes answers".into());
    };
    let (layout, mut others) = (region.layout, living.iter().filter(|it| it.origin != region.origin));
    let in_use = layout.lanes_in(region.origin);
    let is_cut_off = |it: &&&RegionReports| !region.views_of(it.origin).any(|view| view.reachable);
    let awaits_handover = |lane: &Lane| {
        let first = layout.first_epoch(Stream { lane: *lane, origin: region.origin });
        let has_it =
            |it: &sennit_wire::ReplicaReport| Some(it.tip.clock.epoch()) >= first && !it.awaits_handover;
        *lane > layout.epoch_lane()
            && first.is_some()
            && region.replicas(*lane).any(|it| it.head && !has_it(it))
    };
    if let Some(lane) = layout.all_lanes().find(awaits_handover) {
        Some(format!("lane {lane} is taking over its shards"))
    } else if in_use >= wanted {
        let unheard = others.find(|it| layout.lanes_in(it.origin) < wanted)?;
        Some(format!("it has split its lanes, and has yet to hear that {} has", unheard.name))
    } else if let Some(other) = others.find(is_cut_off) {
        Some(format!("it waits until it can reach {}, or that is retired", other.name))
    } else if let Some((lane, reason)) = (0..=wanted).find_map(|it| Some((it, region.waiting(Lane(it))?))) {
        Some(format!("it has opened {open} of them, and lane {lane} is waiting: {reason}"))
    } else if region.reports().any(|report| report.disk.full) {
        Some("it may be waiting for room on a full disk".into())
    } else {
        Some(format!("it uses {in_use} of them, and waits for every region to open the rest"))
    }
}
