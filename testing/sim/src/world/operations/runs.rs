//! Repeating runs, and judging the offsets that came with them. The check of entries catches a repeat that is appended.

use std::rc::Rc;

use sennit::{PendingRun, Run, RunReceipt};
use sennit_wire::{Origin, RunOffset, Stamp, Stream};

use super::SessionId;
use crate::World;

pub(super) struct SentRun {
    pub region: Origin,
    /// If it is an idempotent producer's.
    pub repeatable: Option<Run>,
    pub pending: Rc<PendingRun>,
    pub repeats: Vec<PendingRun>,
}

impl SentRun {
    fn receipt(&self) -> Option<RunReceipt> {
        self.pending.try_result()?.ok()
    }
}

impl World {
    /// None if the client has no room.
    pub(super) fn submit_run(&mut self, session: SessionId, run: Run) -> Option<PendingRun> {
        let ((client, seen), (header, encoded)) =
            (self.operations.sessions[session.0].clone(), run.into_parts());
        self.wake_client(client);
        self.clients[client.0].machine.submit_run(self.now, &seen, header, &encoded).ok()
    }

    /// Sends the region's latest acknowledged run of a producer again, through this session's client.
    pub fn repeat_run(&mut self, session: SessionId) {
        let region = self.home_of(session);
        let acknowledged = self
            .operations
            .runs
            .iter()
            .enumerate()
            .filter(|(_, it)| it.region == region && it.receipt().is_some());
        if let Some((number, run)) =
            acknowledged.rev().find_map(|(number, it)| Some((number, it.repeatable.clone()?)))
        {
            let repeat = self.submit_run(session, run);
            self.operations.runs[number].repeats.extend(repeat);
        }
    }

    /// It comes last, since an atomic entry can be committed long after a run that it is stamped before.
    pub(in crate::world) fn judge_runs(&self) {
        for run in self.operations.runs.iter().filter(|_| self.is_checked) {
            let Some(RunReceipt { shard, entries, first: Some(first), offset, .. }) = run.receipt() else {
                continue;
            };
            for repeat in run.repeats.iter().filter_map(PendingRun::try_result) {
                let is_right = repeat.map_or_else(
                    |error| error.refusal().is_none(),
                    |it| it.is_repeat && it.first == Some(first),
                );
                assert!(is_right, "D6: a run's repeat got another answer: {repeat:?} for {first}");
            }
            let Some(RunOffset { counted, rest, in_ancestors }) = offset else { continue };
            let counted = in_ancestors.iter().fold(counted, |sum, (origin, _)| {
                let fence =
                    self.layout().first_epoch(Stream { lane: first.lane(), origin }).expect("it has split");
                sum + self.true_count(shard, origin, Stamp::start_of(fence))
            });
            let offset = rest.iter().fold(counted, |sum, (origin, epoch)| {
                sum + self.true_count(shard, origin, Stamp::end_of(epoch))
            });
            for skipped in [0, u64::from(entries) - 1] {
                let place = self.place_before(first.plus(skipped));
                let truth: u64 =
                    self.cluster.origins().map(|origin| self.true_count(shard, origin, place[origin])).sum();
                assert!(
                    offset + skipped == truth,
                    "N1: a run's offset is wrong: {offset} at {first}, but entry {skipped} has {truth}"
                );
            }
        }
    }
}
