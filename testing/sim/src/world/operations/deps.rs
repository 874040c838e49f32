//! Asking for an entry's cross-links, which must be those of the epoch that it was stamped in.

use sennit::ReadError;
use sennit::machine::FindDeps;
use sennit_wire::{EpochVector, Stamp};

use super::{AppendId, Operation, SessionId};
use crate::World;

impl World {
    /// Begins to ask, if the append is committed. The answer is only checked.
    pub fn find_deps(&mut self, session: SessionId, append: AppendId) {
        if let Some(stamp) = self.checks.entries.stamp_of(append) {
            let client = self.client_of(session);
            let running = self.clients[client.0].machine.begin(self.now, FindDeps::new(stamp));
            self.add_operation(client, Operation::FindDeps(stamp, Box::new(running)));
        }
    }

    pub(super) fn judge_deps(&self, stamp: Stamp, answer: Result<EpochVector, ReadError>) {
        let truth = self.checks.admissions.deps_at(stamp.origin(), stamp.epoch());
        match answer {
            Ok(deps) => {
                assert!(deps == truth, "an entry was given false links: {stamp} has {truth:?}, not {deps:?}")
            }
            Err(ReadError::Trimmed { .. }) if self.shape.may_trim() => {}
            Err(ReadError::Unavailable(_) | ReadError::UnknownStamp(_)) => {}
            Err(error) => panic!("an entry's links could not be found: {stamp}: {error}"),
        }
    }
}
