//! C11: when a lane of a region that is being retired has had its last entry.

use sennit_wire::Epoch;

use super::Head;
use crate::context::{NodeContext, RemoteRegions};

impl Head {
    /// The epoch of the lane's last append, once it can have no other.
    ///
    /// Each lane can tell that alone. Its node lets in no append, and this head takes no proposal from another lane, so
    /// only what it holds could become an entry. A later head follows a later map, which has the order too.
    pub fn final_epoch(&self, ctx: &NodeContext) -> Option<Epoch> {
        let holds_appends = !self.wait_queue.is_empty()
            || !self.proposals.is_empty()
            || self.coordinator.under_way() + self.participant.open_count() + self.tag_queue.waiting() > 0;
        let is_final = RemoteRegions::is_home_retiring(ctx) && self.pipeline.is_active(ctx) && !holds_appends;
        // A region on old disks would take the others' epochs of its lost history for its own.
        let has_one_history = ctx.is_verified() && !ctx.is_rolled_back();
        (is_final && has_one_history).then(|| self.builder.newest_entry())
    }
}
