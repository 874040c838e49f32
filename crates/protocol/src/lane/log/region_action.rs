//! What the epoch lane does for its region once a record is committed.

use sennit_wire::{Lane, Origin, Response, Shard, TopicId};

use super::{OnCommit, RecordBuilder};
use crate::messages::{ConnectionId, HeadTime};

#[derive(Debug)]
pub(crate) enum RegionAction {
    /// Answer a request about topics or settings.
    Respond(ConnectionId, Response),
    /// Tell a region's lane that no topic here has the shard.
    SendShardUnknown(Origin, Lane, Shard, HeadTime),
    /// Tell every lane how many shards a topic has.
    SendShardCount(TopicId),
    /// Tell every lane what a changed retention lets go of.
    SendHorizons,
    /// Lanes may go on deleting under the retention that this record replaces, until their leases end. None is the region's.
    OutwaitLeases(Option<TopicId>),
    /// Say that a retention is in force, once those leases have ended.
    ConfirmRetention(Option<TopicId>, ConnectionId, Response),
}

impl RecordBuilder {
    pub fn on_commit_for_region(&mut self, action: RegionAction) {
        self.on_commit(OnCommit::Region(action));
    }
}
