//! What a cluster must come to once nothing is wrong with it: every lane whole and serving on all
//! its replicas, every record with its copies, no slot open, and every entry admitted everywhere.

use sennit_wire::{Epoch, Lane, NodeId, Origin, Report, Stream};

use super::kept;
use crate::World;

/// The first thing that is still amiss.
pub fn obstacle(world: &World) -> Option<String> {
    let regions = world.regions();
    let inside = regions.iter().find_map(|region| judge_region(world, *region).err());
    inside.or_else(|| regions.iter().find_map(|region| judge_admissions(world, *region, &regions).err()))
}

fn require(holds: bool, otherwise: impl FnOnce() -> String) -> Result<(), String> {
    if holds { Ok(()) } else { Err(otherwise()) }
}

fn judge_region(world: &World, region: Origin) -> Result<(), String> {
    let report = |node: NodeId| {
        world.server(node).map(|it| it.report()).ok_or_else(|| format!("a node is down: n{node}"))
    };
    let reports = world.nodes_of(region).into_iter().map(report).collect::<Result<Vec<_>, _>>()?;
    require(world.has_first_settings(region), || format!("a region has no settings: {region}"))?;
    for Report { node, controller, routes, disk, history, settings, .. } in &reports {
        require(*settings == reports[0].settings, || format!("nodes have different settings: n{node}"))?;
        require(controller.leader.is_some(), || {
            format!("a node has no leader: n{node}, awaiting {:?}", controller.awaited)
        })?;
        require(routes.version == reports[0].routes.version, || {
            format!("nodes have different maps: n{node}")
        })?;
        require(!routes.lanes.is_empty(), || format!("the lanes are not placed: n{node}"))?;
        require(routes.nodes.len() == reports.len(), || format!("a node is not forgotten: by n{node}"))?;
        require(controller.draining.is_empty(), || format!("a node is draining: {:?}", controller.draining))?;
        require(controller.members.len() >= reports.len().min(3), || {
            format!("the controller is short: {controller:?}")
        })?;
        require(controller.set_aside.is_empty(), || {
            format!("a node is set aside: {:?}", controller.set_aside)
        })?;
        require(history.is_complete && history.short_ranges == 0 && history.unheard.is_empty(), || {
            format!("a node's range map is not whole: n{node} has {history:?}")
        })?;
        require(!disk.full, || format!("a disk is full: n{node} has {disk:?}"))?;
    }
    let (routes, layout) =
        (&reports[0].routes, world.cluster.layout().with_splits(&reports[0].routes.splits));
    for origin in world.regions() {
        require(layout.lanes_in(origin) >= routes.wanted_lanes.max(world.layout().lanes_in(origin)), || {
            format!(
                "a split is not finished: region {region} has {:?} of {}",
                routes.splits, routes.wanted_lanes
            )
        })?;
    }
    require(routes.lanes.len() >= layout.lane_count(), || {
        format!("a lane is not placed: in region {region}")
    })?;
    layout.all_lanes().try_for_each(|lane| judge_lane(world, region, lane, &reports))
}

fn judge_lane(world: &World, region: Origin, lane: Lane, reports: &[Report]) -> Result<(), String> {
    let route = &reports[0].routes.lanes[usize::from(lane.0)];
    let wanted = usize::from(world.shape.tuning.replicas).min(reports.len());
    let committed = world.checks.commits.tip(Stream { lane, origin: region });
    for node in &route.replicas {
        let place = || format!("lane {lane} on n{node} of {:?}", route.replicas);
        let replicas =
            reports.iter().filter(|report| report.node == *node).flat_map(|report| &report.replicas);
        let replica = { replicas }
            .find(|it| it.lane == lane)
            .ok_or_else(|| format!("a replica is gone: {}", place()))?;
        require(replica.waiting.is_none(), || {
            format!("a replica is waiting: {}: {:?}", place(), replica.waiting)
        })?;
        require(!replica.awaits_handover, || format!("a lane awaits its handover: {}", place()))?;
        require(!replica.learner, || format!("a replica lacks history: {}", place()))?;
        require(replica.reservations.is_empty(), || format!("a slot is open: {}", place()))?;
        require(replica.tip == committed, || format!("a replica is behind: {}", place()))?;
    }
    require(committed.deps == world.checks.admissions.admitted_by(region), || {
        format!("a lane has not adopted the newest admission: lane {lane} of region {region}")
    })?;
    require(route.replicas.len() == wanted, || {
        format!("a lane has too few or too many replicas: lane {lane} on {:?}", route.replicas)
    })?;
    // A region that has been rolled back owes nothing of its first history.
    let is_short = |head: &NodeId| kept::unserved_record(world, (region, *head), lane);
    route.replicas.first().filter(|_| world.is_checked).and_then(is_short).map_or(Ok(()), Err)
}

fn judge_admissions(world: &World, region: Origin, living: &[Origin]) -> Result<(), String> {
    let (commits, admissions) = (&world.checks.commits, &world.checks.admissions);
    for origin in world.cluster.origins().filter(|origin| *origin != region) {
        // Of a destroyed region, the survivors need only what one of them has admitted.
        let survived =
            living.iter().map(|survivor| admissions.admitted_by(*survivor)[origin]).max().unwrap_or_default();
        let limit = if living.contains(&origin) { Epoch(u64::MAX) } else { survived };
        let records = world.layout().all_lanes().flat_map(|lane| commits.records(Stream { lane, origin }));
        let due =
            records.map(|record| record.stream_state().newest_entry).filter(|epoch| *epoch <= limit).max();
        let admitted = admissions.admitted_by(region)[origin];
        require(due.unwrap_or_default() <= admitted, || {
            format!(
                "entries are not admitted: \
                 region {region} has epoch {admitted} of region {origin}, not {due:?}"
            )
        })?;
    }
    Ok(())
}
