//! A node is holding back some of this client's appends or pages, because its token is over a quota.
//!
//! That is no fault. To repeat a request would only spend more of the quota, and its wait does not count toward a timeout.
//! The node repeats its notice every 100 ms, so if that stops, the usual timers run from then.

use sennit_wire::{AppendId, Lane, NodeId, SUBSCRIPTION_FLOW, Time};

use super::ClientCore;

impl ClientCore {
    pub(super) fn handle_throttled(
        &mut self,
        now: Time,
        from: NodeId,
        appends: &[(Lane, AppendId)],
        flows: &[u64],
    ) {
        // The node holds things only for a client that it keeps hearing from.
        self.view.ping_now(now, from);
        for &(lane, id) in appends.iter().filter(|(lane, _)| self.view.head(*lane) == Some(from)) {
            self.appends.handle_throttled(now, lane, id, &self.view.tuning);
        }
        if !appends.is_empty() {
            self.appends.replay.renew_deadlines(now, &self.view.tuning);
        }
        for &flow in flows {
            match flow {
                SUBSCRIPTION_FLOW => self.calls.subscriptions.handle_throttled(now, from),
                cursor => self.calls.handle_throttled(now, cursor, &self.view.tuning),
            }
        }
    }
}
