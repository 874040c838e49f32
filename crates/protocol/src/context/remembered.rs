//! What a node learns from others, and must still know after a restart. The controller saves it with the map, as the
//! node's [hard state](crate::state::HardState).

use std::collections::BTreeMap;

use sennit_wire::{Anchor, Origin, SignedCommit};

use super::NodeContext;
use crate::state::{
    ControllerEpoch, LearnedAddresses, Location, RecentBoots, RelativeRoom, SeenCommits, SeenSuccessions,
};

#[derive(Default)]
pub(crate) struct Remembered {
    pub boots: RecentBoots,
    pub addresses: LearnedAddresses,
    pub successions: SeenSuccessions,
    pub commits: SeenCommits,
    /// Where this node was when it last followed a running controller.
    pub location: Option<Location>,
    /// The version that an upgrade was last finalized at, or 0.
    pub peer_version: u32,
    pub rooms: BTreeMap<Origin, RelativeRoom>,
    /// Some commits have been heard of since they were last saved. They are too frequent to be saved at once.
    pub has_unsaved_commits: bool,
    /// Something here must be saved with this round's write.
    pub is_stale: bool,
}

impl NodeContext {
    /// C10: a head has said that this record is committed. A straggler from another controller may be of a lost history.
    pub fn hear_of_commit(&mut self, record: Anchor) {
        if self.is_of_present_controller(record) {
            self.known.remembered.has_unsaved_commits |= self.known.remembered.commits.raise(record);
        }
    }

    pub fn is_of_present_controller(&self, record: Anchor) -> bool {
        ControllerEpoch::of(record.position.generation) == self.map.version.controller_epoch
    }

    /// C10: vouches to a client that this local record is committed.
    pub fn sign_commit(&self, record: Anchor) -> Option<u64> {
        self.map.signing_key.map(|key| key.sign(self.map.base(), record))
    }

    /// C10: takes a client's word for what nodes have signed, which may have overtaken their own news. A forged record
    /// would make its lane wait after the next power cut.
    ///
    /// A process that its map does not name takes no appends, and may have an old disk's map. If the whole region was
    /// rolled back, it is the client that stops.
    pub fn hear_from_client(&mut self, seen: Vec<SignedCommit>) {
        for SignedCommit { record, signature } in seen {
            // One session's forgery must not hide what other sessions of the batch have seen.
            if Some(&record.position) > self.known.remembered.commits.get(&record.lane)
                && self.sign_commit(record) == Some(signature)
                && self.map.lanes.iter().any(|it| it.replica_set.members.contains(&self.setup.me))
            {
                self.hear_of_commit(record);
            }
        }
    }
}
