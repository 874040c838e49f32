//! Only a lane's members ship its records. So if none of them can reach some region, and another node can, the lane moves.
//!
//! See journal/bug-363.

use std::collections::BTreeMap;

use sennit_wire::{Lane, NodeId, Origin, Time};

use crate::control::health::view::ClusterView;
use crate::state::ClusterMap;
use crate::timeouts::CUT_OFF_LANE_DELAY;

#[derive(Default)]
pub(crate) struct CutOffLanes {
    /// Since when each has lacked a member that reaches the region, while some node that could take it does.
    since: BTreeMap<(Lane, Origin), Time>,
}

impl CutOffLanes {
    /// Updates the map's nodes that are cut off, and makes them unfit.
    pub fn update(&mut self, view: &mut ClusterView, map: &mut ClusterMap) {
        let (ctx, mut since) = (view.ctx, BTreeMap::new());
        let reaches =
            |node: NodeId, region| view.heartbeat(node).map(|it| it.health.reaches.contains(&region));
        let is_reached = |region: &Origin| {
            !map.retired.contains(region) && view.fit.iter().any(|node| reaches(*node, *region) == Some(true))
        };
        let regions: Vec<_> = ctx.remote_origins().filter(is_reached).collect();
        let misses = |node, region| reaches(node, region) == Some(false);
        map.cut_off.retain(|node| regions.iter().any(|region| misses(*node, *region)));
        for (lane, placement) in (0..).map(Lane).zip(&map.lanes) {
            for region in regions.iter().filter(|it| placement.nodes().all(|node| misses(node, **it))) {
                let began = self.since.get(&(lane, *region)).copied().unwrap_or(ctx.now);
                since.insert((lane, *region), began);
                // If each node misses a different region, the lane would only go round them all.
                let has_refuge = view.fit.iter().any(|node| regions.iter().all(|it| !misses(*node, *it)));
                if has_refuge && ctx.now - began >= CUT_OFF_LANE_DELAY {
                    map.cut_off.extend(placement.nodes());
                }
            }
        }
        self.since = since;
        view.fit.retain(|node| !map.cut_off.contains(node));
    }
}
