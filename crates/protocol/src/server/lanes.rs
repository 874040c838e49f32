//! How a running server comes to have more lanes. [`crate::region::epoch`] decides the splits.

use sennit_wire::{Epoch, Lane, Response, Split};

use super::Server;
use crate::lane::replica::Replica;
use crate::messages::Output;

impl Server {
    /// Brings the layout up to date with the map and the replicas, and has a replica for every lane.
    pub(super) fn follow_splits(&mut self) {
        if !std::mem::take(&mut self.ctx.known.may_have_new_splits) {
            return;
        }
        // Should an overrule have lost a split, the region has gone on with the map's.
        let (mut splits, mut fence) = (self.ctx.map.splits.clone(), Epoch(0));
        for log in self.replicas.iter().map(Replica::log).filter(|log| !log.has_diverged()) {
            splits.merge(&log.state.splits);
            fence = fence.max(self.ctx.tip(log.lane).fence);
        }
        let has_changed = splits != *self.ctx.setup.layout.splits() || fence != self.ctx.known.fence;
        self.ctx.known.fence = fence;
        self.ctx.setup.layout = self.ctx.setup.layout.with_splits(&splits);
        while self.replicas.len() < self.ctx.map.lanes.len().max(self.ctx.setup.layout.lane_count()) {
            let lane = Lane(self.ctx.setup.lanes);
            self.ctx.setup.lanes += 1;
            self.replicas
                .push(Replica::new(lane, None, &mut self.ctx).expect("an empty log has no state to decode"));
        }
        if has_changed {
            self.announce_splits();
        }
    }

    /// X4: clients hear of a split before anything else that this node has made since it committed that.
    fn announce_splits(&mut self) {
        let routes = Box::new(self.routes());
        for &to in &self.clients {
            self.ctx.outputs.push_front(Output::Response { to, response: Response::Routes(routes.clone()) });
        }
        self.controller.send_heartbeat_by(self.ctx.now);
    }

    /// Those that the map should gain. Only a serving replica is sure to have the region's present history.
    pub(super) fn new_splits(&self) -> Vec<Split> {
        let serving = self.replicas.iter().filter(|it| it.serves_reads() && it.is_active(&self.ctx));
        let longest = serving.map(|it| &it.log().state.splits).max_by_key(|splits| splits.len());
        let is_new = |split: &Split| self.ctx.map.splits.iter().all(|it| it != *split);
        longest.into_iter().flat_map(|splits| splits.iter()).filter(is_new).collect()
    }
}
