//! Asking for an entry's cross-links, which must be those of the epoch that it was stamped in.

use sennit::ReadError;
use sennit::machine::FindLinks;
use sennit_wire::{Links, Stamp};

use super::{AppendId, Errand, SessionId};
use crate::World;

impl World {
    /// Begins to ask, if the append is committed. The answer is only checked.
    pub fn find_links(&mut self, session: SessionId, append: AppendId) {
        if let Some(stamp) = self.checks.entries.stamp_of(append) {
            let client = self.client_of(session);
            let running = self.clients[client.0].machine.begin(self.now, FindLinks::new(stamp));
            self.add_errand(client, Errand::FindLinks(stamp, Box::new(running)));
        }
    }

    pub(super) fn judge_links(&self, stamp: Stamp, answer: Result<Links, ReadError>) {
        let truth = self.checks.admissions.links_at(stamp.origin(), stamp.epoch());
        match answer {
            Ok(links) => assert!(
                links == truth,
                "an entry was given false links: {stamp} has {truth:?}, not {links:?}"
            ),
            Err(ReadError::Trimmed { .. }) if self.shape.may_trim() => {}
            Err(ReadError::Unavailable(_) | ReadError::UnknownStamp(_)) => {}
            Err(error) => panic!("an entry's links could not be found: {stamp}: {error}"),
        }
    }
}
