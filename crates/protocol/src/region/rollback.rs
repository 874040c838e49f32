//! Detecting that this region has lost records which another region holds.
//!
//! That happens if all of a lane's disks are restored from a backup. The region would then issue
//! epochs and stamps a second time, for other entries, and a remote entry that depends on a lost
//! one would seem to have its cause. Nothing on a disk shows that it is an old copy, so the only
//! evidence is in the other regions:
//!
//! 1. Every pull, and every answer to one, says where the sender's copy of the receiver's stream ends.
//! 2. Each serving replica compares that position with its own log, and tells the controller.
//! 3. A newly formed controller lets no records pass to or from a region until all lanes have found
//!    that region's copies to be prefixes of their logs.
//! 4. If some copy is not a prefix, the region stops acknowledging, admitting and shipping.
//!
//! After a cold start, appends wait for this comparison, but for no longer than `VERIFICATION_TIMEOUT`.
//! Clients ask for one of their own, of the records that they have seen: see [`Verification`].
//! Entries that come by way of a third region are checked as they are admitted: see
//! [`crate::region::epoch`]. The reasons are in journal/87.

use sennit_storage::{Answer, Query, Want};
use sennit_wire::{Anchor, Position, ReadAnswer, ReadId, Response, Seek, Shares, Stamp, Stream};

use crate::context::{NodeContext, ReadWaiter, Verification};
use crate::lane::replica::Replica;

/// How many disk reads for clients' verifications a node [shares](sennit_wire::Shares) among principals.
const MAX_LOOKUPS: usize = 16;

impl Verification {
    pub fn begin(
        self,
        ctx: &mut NodeContext,
        lookups: &mut Shares,
        replicas: &[Replica],
        stamp: Stamp,
        place: Option<Stamp>,
    ) {
        let Anchor { lane, position } = self.anchor;
        let stream = Stream { lane, origin: stamp.origin() };
        let Some(replica) = replicas.get(usize::from(lane.0)) else { return self.respond(ctx, None) };
        let points = replica.log().state.restore_points(stream.origin);
        if place.is_some_and(|place| points.iter().any(|it| it.has_kept(place, position))) {
            reached!("a place was inside a restore's cut, and its anchor beyond");
            return self.respond(ctx, Some(false));
        } else if stream.origin == ctx.setup.origin {
            return match replica.refuse_reader(ctx, position) {
                None => self.respond(ctx, Some(false)),
                Some(ReadAnswer::RolledBack) => self.respond(ctx, Some(true)),
                Some(_) => self.respond(ctx, None),
            };
        }
        let tip = ctx.store.tip(stream);
        let has_diverged = if tip.closed < stamp.epoch() {
            None
        } else if tip.position.generation.block() == position.generation.block() {
            Some(false)
        } else if tip.position.index < position.index {
            // Generations rise along a log. A later one may yet come, or may be of another history.
            (tip.position.generation > position.generation).then_some(true)
        } else if lookups.admits(self.principal, MAX_LOOKUPS) {
            lookups.add(self.principal, 1);
            let seek = Seek { from: position.index, ..Seek::default() };
            let query = Query {
                stream,
                seek,
                want: Want::Records { until: position.index },
                max_bytes: 0,
                last_epoch: None,
            };
            if let Ok(answer) = ctx.find(query, ReadWaiter::Verifier(self)) {
                self.handle_answer(ctx, lookups, answer);
            }
            return;
        } else {
            None
        };
        self.respond(ctx, has_diverged);
    }

    pub fn handle_answer(self, ctx: &mut NodeContext, lookups: &mut Shares, answer: Answer) {
        lookups.remove(self.principal, 1);
        let Position { generation, index } = self.anchor.position;
        let has_diverged = match answer {
            Answer::Records(records) => {
                records.first().map(|it| it.generation_at(index).is_some_and(|ours| ours != generation))
            }
            Answer::Trimmed | Answer::Lost(_) => Some(false),
            Answer::Page(_) | Answer::Missing => {
                // The client asks again.
                ctx.known.ranges.request(
                    ctx.now,
                    Stream { lane: self.anchor.lane, origin: self.origin },
                    index..=index,
                );
                None
            }
        };
        self.respond(ctx, has_diverged);
    }

    /// None says that this replica cannot tell.
    fn respond(self, ctx: &mut NodeContext, has_diverged: Option<bool>) {
        let response = match has_diverged {
            Some(has_diverged) => Response::Verified { id: self.id, has_diverged },
            None => {
                Response::Read { id: ReadId { cursor: self.id, serial: 0 }, answer: ReadAnswer::Elsewhere }
            }
        };
        ctx.respond(self.from, response);
    }
}

#[cfg(test)]
mod tests {
    use sennit_wire::Generation;

    use super::*;
    use crate::state::{Comparison, GenerationHistory};

    fn at(generation: u64, index: u64) -> Position {
        Position { generation: Generation(generation), index }
    }

    #[test]
    fn a_copy_diverges_exactly_when_the_log_can_never_contain_its_end() {
        let mut generation_history = GenerationHistory::default();
        [at(1, 1), at(5, 11)].into_iter().for_each(|first| generation_history.extend(first));
        let compare = |theirs| Comparison::of(theirs, &generation_history, at(5, 20));

        for prefix in [Position::default(), at(1, 10), at(5, 11), at(5, 99)] {
            assert_eq!(compare(prefix), Comparison::Prefix, "{prefix:?}");
        }
        for lost in [at(1, 11), at(1, 99), at(3, 15), at(7, 20)] {
            assert_eq!(compare(lost), Comparison::Diverged, "{lost:?}");
        }
        assert_eq!(compare(at(7, 21)), Comparison::Newer(Generation(7)));
    }
}
