//! O3: a head deletes what is trimmed once a manifest that says so is in the bucket. Later manifests do not wait for that.

use std::collections::BTreeMap;

use sennit_storage::{BucketOutcome, Sweep, Swept, Ticket};
use sennit_wire::{Epoch, Index, Lane, Origin, Stream, Time};

use super::cost::MANIFESTS_PER_INTERVAL;
use super::surveyor::expectation;
use crate::context::NodeContext;
use crate::lane::log::{Log, RecordBuilder};
use crate::state::Change;
use crate::timeouts::SWEPT_DELAY;

/// Each stream's trim, and how much of what that covers had been uploaded.
pub(super) type Trims = BTreeMap<Origin, (Index, Index)>;

/// What a manifest that is in the bucket lets go of.
#[derive(Clone, Default)]
pub(super) struct Freed {
    pub trims: Trims,
    /// If it came with a file of cutoffs: the last epoch that has expired for every topic.
    pub expired: Option<Epoch>,
    pub manifest_bytes: usize,
    /// What is left once all that is deleted.
    pub swept: Swept,
}

#[derive(Default)]
pub(super) struct Sweeper {
    /// Of the newest manifest, unless its sweep has begun.
    next: Option<Freed>,
    stage: Stage,
    /// All that these cover is deleted.
    done: Trims,
    retry_at: Time,
    /// How far some sweep got, and when the lane is to commit that.
    swept: Option<(Swept, Time)>,
}

#[derive(Default)]
enum Stage {
    #[default]
    Idle,
    BetweenJobs(Freed, Box<Sweep>),
    Running(Freed, Ticket),
}

impl Sweeper {
    pub fn record_manifest(&mut self, freed: Freed) {
        let earlier = self.next.as_ref().and_then(|it| it.expired);
        self.next = Some(Freed { expired: freed.expired.or(earlier), ..freed });
    }

    /// The streams that may have objects within these trims, and each one's last trimmed record.
    pub fn unswept(&self, lane: Lane, trims: &Trims) -> Vec<(Stream, Index)> {
        let news = trims.iter().filter(|(origin, it)| self.done.get(origin) != Some(it));
        news.map(|(&origin, (last, _))| (Stream { lane, origin }, *last)).collect()
    }

    pub fn tick(&mut self, ctx: &mut NodeContext, log: &Log, builder: &mut RecordBuilder) {
        if let Some((swept, _)) = self.swept.take_if(|(_, due)| ctx.now >= *due) {
            builder.change(ctx, Change::Swept(Box::new(swept)));
        }
        if let Stage::Idle = self.stage
            && ctx.now >= self.retry_at
            && let Some(freed) = self.next.take()
        {
            let sweep = self.plan(log, &freed);
            self.stage = Stage::BetweenJobs(freed, Box::new(sweep));
        }
        self.stage = match std::mem::take(&mut self.stage) {
            Stage::BetweenJobs(freed, sweep) if sweep.is_done() => {
                self.swept.get_or_insert((freed.swept, ctx.now + SWEPT_DELAY));
                self.done = freed.trims;
                Stage::Idle
            }
            Stage::BetweenJobs(freed, sweep) => {
                let expected = expectation(ctx, log);
                Stage::Running(freed, ctx.store.sweep_bucket(*sweep, expected))
            }
            stage => stage,
        };
    }

    fn plan(&self, log: &Log, freed: &Freed) -> Sweep {
        let (lane, trimmed) = (log.lane, self.unswept(log.lane, &freed.trims));
        let is_committed =
            |(stream, last): &(Stream, Index)| *last <= log.state.retention.trimmed_through(stream.origin);
        assert!(trimmed.iter().all(is_committed), "O3: lane {lane} deletes beyond its trim");
        let Freed { manifest_bytes, expired, .. } = *freed;
        Sweep { manifest: freed.swept.manifest, manifest_bytes, trimmed, expired, paths: Vec::new() }
    }

    pub fn awaits(&self, ticket: Ticket) -> bool {
        matches!(self.stage, Stage::Running(_, awaited) if awaited == ticket)
    }

    pub fn handle_outcome(&mut self, ctx: &NodeContext, outcome: BucketOutcome) {
        let Stage::Running(freed, _) = std::mem::take(&mut self.stage) else { return };
        if let BucketOutcome::Swept(rest) = outcome {
            self.stage = Stage::BetweenJobs(freed, rest);
        } else {
            self.retry_at = ctx.now + ctx.setup.tuning.upload_after / MANIFESTS_PER_INTERVAL;
            let newest = self.next.replace(freed);
            newest.into_iter().for_each(|newest| self.record_manifest(newest));
        }
    }
}
