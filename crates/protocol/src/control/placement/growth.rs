//! Placing the lanes that a cluster is to gain. They open empty, and nobody waits for them until a split gives them shards.

use sennit_wire::{Lane, NodeId};

use crate::control::health::view::{ClusterView, min_members};
use crate::state::{ClusterMap, Member, Placement};

/// Notes the splits that nodes report and the lanes that other regions want, and places the lanes that the map lacks.
pub(super) fn grow(view: &ClusterView, map: &mut ClusterMap) {
    let (ctx, heartbeats) = (view.ctx, view.alive.keys().filter_map(|node| view.heartbeat(*node)));
    for split in heartbeats.flat_map(|it| &it.health.new_splits) {
        map.splits.insert(*split);
    }
    let split_into = ctx.setup.layout.splits().iter().map(|split| split.lanes);
    map.wanted_lanes = split_into.fold(map.wanted_lanes.max(ctx.known.regions.wanted_lanes()), u16::max);

    while (1..=usize::from(map.wanted_lanes)).contains(&map.lanes.len())
        && let Some(members) = choose_members(view, map)
    {
        let lane = Lane(map.lanes.len() as u16);
        let mut placement = Placement::first(map.base(), members, map.present_nodes());
        // The map may be an old copy. But a node that is down has no entry of a lane that no split names.
        let is_unused =
            !ctx.setup.layout.with_splits(&map.splits).has_lane(lane) && !ctx.setup.layout.has_lane(lane);
        let has_heard_all = map.present_nodes().all(|node| view.alive.contains_key(&node));
        if (is_unused || has_heard_all)
            && view.alive.keys().all(|it| view.detector.status(*it, lane).is_none())
        {
            placement.earlier.clear();
        }
        map.lanes.push(placement);
    }
}

/// The nodes with the fewest lanes, in as many zones as can be. The head is first.
fn choose_members(view: &ClusterView, map: &ClusterMap) -> Option<Vec<Member>> {
    let tuning = &view.ctx.setup.tuning;
    let needed = min_members(tuning, map).min(tuning.replicas.into());
    let heads = |node: NodeId| map.lanes.iter().filter(|it| it.head().node == node).count();
    let seats = |node: NodeId| map.lanes.iter().filter(|it| it.has_node(node)).count();
    let mut members = Vec::<Member>::new();
    while members.len() < tuning.replicas.into() {
        // Other regions' entries may wait for the lane, so a full or slow node is better than none.
        let will_do = |node| view.fit.contains(&node) || (members.len() < needed && !view.is_leaving(node));
        let rank = |it: &&Member| {
            let heads = if members.is_empty() { heads(it.node) } else { 0 };
            (!view.fit.contains(&it.node), map.zone_clashes(it.node, &members), heads, seats(it.node))
        };
        let candidates = view.alive.values().filter(|it| !members.contains(it) && will_do(it.node));
        let Some(best) = candidates.min_by_key(rank) else { break };
        members.push(*best);
    }
    (members.len() >= needed).then_some(members)
}
