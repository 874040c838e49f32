//! Counting every shard's entries up to a place, which must agree with the true logs.

use sennit::ReadError;
use sennit::machine::{CountEntries, Counted};
use sennit_wire::{Origin, PerOrigin, Shard, Stamp, Stream};

use super::{AppendId, Operation, SessionId};
use crate::World;

impl World {
    /// Begins to count all that comes before an entry in its own region, if the session's region has admitted it.
    pub fn count_before(&mut self, session: SessionId, append: AppendId) {
        let Some(stamp) = self.checks.entries.stamp_of(append) else { return };
        let (client, region) = (self.client_of(session), self.home_of(session));
        let admitted =
            self.checks.commits.tip(Stream { lane: self.cluster.layout().epoch_lane(), origin: region }).deps;
        if stamp.origin() == region || stamp.epoch() <= admitted[stamp.origin()] {
            let wanted =
                (0..self.cluster.shards).map(|shard| (shard.into(), self.place_before(stamp))).collect();
            let running = self.clients[client.0].machine.begin(self.now, CountEntries::new(wanted));
            self.add_operation(client, Operation::Count(stamp, Box::new(running)));
        }
    }

    pub(super) fn place_before(&self, stamp: Stamp) -> PerOrigin<Stamp> {
        let (mut place, deps) =
            (PerOrigin::default(), self.checks.admissions.deps_at(stamp.origin(), stamp.epoch()));
        deps.iter().for_each(|(origin, epoch)| place[origin] = Stamp::end_of(epoch));
        place[stamp.origin()] = stamp.just_before();
        place
    }

    pub(super) fn true_count(&self, shard: Shard, origin: Origin, through: Stamp) -> u64 {
        let streams = self.layout().streams_of(shard, origin);
        let chunks =
            streams.flat_map(|stream| self.checks.commits.records(stream)).flat_map(|record| record.chunks());
        let entries = chunks.filter(|chunk| chunk.shard == shard).flat_map(|chunk| chunk.entries()).flatten();
        entries.filter(|entry| entry.stamp <= through).count() as u64
    }

    pub(super) fn judge_counts(&self, stamp: Stamp, answer: Result<Vec<Counted>, ReadError>) {
        let all = match answer {
            Ok(all) => all,
            Err(ReadError::Unavailable(_) | ReadError::Outage(_) | ReadError::RolledBack) => return,
            Err(error) => panic!("entries could not be counted: before {stamp}: {error}"),
        };
        let place = self.place_before(stamp);
        for (shard, counted) in (0..).map(Shard).zip(all) {
            for origin in self.cluster.origins() {
                if counted.is_unknown[origin] {
                    assert!(
                        self.shape.may_trim(),
                        "a count was called trimmed: shard {shard} before {stamp}"
                    );
                    continue;
                }
                let (truth, given) = (self.true_count(shard, origin, place[origin]), counted.entries[origin]);
                assert!(
                    given == truth,
                    "N1: a count is wrong: shard {shard} of origin {origin} has {truth} before {stamp}, not {given}"
                );
            }
        }
    }
}
