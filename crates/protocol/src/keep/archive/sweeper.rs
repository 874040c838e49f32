//! O3: a head deletes what is trimmed or superseded once a manifest that says so is in the bucket. Later manifests do not
//! wait for that.

use std::collections::{BTreeMap, VecDeque};

use sennit_storage::{BucketOutcome, Sweep, Swept, Ticket};
use sennit_wire::{Epoch, Index, Lane, Origin, Stream, Time};

use super::cost::MANIFESTS_PER_INTERVAL;
use super::reclaimer::has_loss;
use super::surveyor::expectation;
use crate::context::NodeContext;
use crate::lane::log::{Log, RecordBuilder};
use crate::state::{Change, ObjectNames, ReclaimChange};
use crate::timeouts::{MIN_SUPERSEDED_DELAY, SWEPT_DELAY};

/// Each stream's trim, and how much of what that covers had been uploaded.
pub(super) type Trims = BTreeMap<Origin, (Index, Index)>;

/// What a manifest that is in the bucket lets go of.
#[derive(Clone, Default)]
pub(super) struct Freed {
    pub trims: Trims,
    /// If it came with a file of cutoffs: the last epoch that has expired for every topic.
    pub expired: Option<Epoch>,
    pub superseded: ObjectNames,
    pub manifest_bytes: usize,
    /// What is left once its trims are deleted.
    pub swept: Swept,
}

#[derive(Default)]
pub(super) struct Sweeper {
    /// The newest manifest's, and whether its sweep has yet to begin.
    newest: Freed,
    is_due: bool,
    stage: Stage,
    /// The objects that each manifest was the first to supersede, and when they may go. A node may still be reading them.
    aging: VecDeque<(Time, ObjectNames)>,
    /// All that these cover is deleted.
    done: Trims,
    retry_at: Time,
    /// How far some sweep got, and when the lane is to commit that.
    swept: Option<(Swept, Time)>,
}

/// Each has what the sweep is to delete.
#[derive(Default)]
enum Stage {
    #[default]
    Idle,
    BetweenJobs(Freed, Box<Sweep>),
    Running(Freed, Ticket),
}

impl Sweeper {
    pub fn record_manifest(&mut self, ctx: &NodeContext, freed: Freed) {
        let news = ObjectNames::from_iter(freed.superseded.difference(&self.newest.superseded).cloned());
        if !news.is_empty() {
            self.aging.push_back((ctx.now + ctx.setup.tuning.upload_after.max(MIN_SUPERSEDED_DELAY), news));
        }
        self.newest = Freed { expired: freed.expired.or(self.newest.expired), ..freed };
        self.is_due = true;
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
        if matches!(self.stage, Stage::Idle) && ctx.now >= self.retry_at {
            self.begin_if_due(ctx, log, builder);
        }
        self.stage = match std::mem::take(&mut self.stage) {
            Stage::BetweenJobs(freed, sweep) if sweep.is_done() => {
                self.swept.get_or_insert((freed.swept, ctx.now + SWEPT_DELAY));
                self.done = freed.trims;
                if !freed.superseded.is_empty() {
                    reached!("superseded objects were deleted");
                    self.newest.superseded.retain(|it| !freed.superseded.contains(it));
                    builder.change(ctx, Change::Reclaim(Box::new(ReclaimChange::Deleted(freed.superseded))));
                }
                Stage::Idle
            }
            Stage::BetweenJobs(freed, sweep) => {
                let expected = expectation(ctx, log);
                Stage::Running(freed, ctx.store.sweep_bucket(*sweep, expected))
            }
            stage => stage,
        };
    }

    fn begin_if_due(&mut self, ctx: &NodeContext, log: &Log, builder: &RecordBuilder) {
        // A superseded object can stand in for its rewrite.
        let is_free = |(due, _): &mut (Time, _)| ctx.now >= *due && !has_loss(ctx, builder);
        let superseded: ObjectNames =
            std::iter::from_fn(|| self.aging.pop_front_if(is_free)).flat_map(|it| it.1).collect();
        if !self.is_due && superseded.is_empty() {
            return;
        }
        let freed = Freed { superseded, ..self.newest.clone() };
        (self.is_due, self.newest.expired) = (false, None);
        let (lane, trimmed) = (log.lane, self.unswept(log.lane, &freed.trims));
        let is_committed =
            |(stream, last): &(Stream, Index)| *last <= log.state.retention.trimmed_through(stream.origin);
        assert!(trimmed.iter().all(is_committed), "O3: lane {lane} deletes beyond its trim");
        let superseded =
            freed.superseded.iter().map(|(origin, name)| (Stream { lane, origin: *origin }, name.clone()));
        let sweep = Sweep {
            manifest: freed.swept.manifest,
            manifest_bytes: freed.manifest_bytes,
            trimmed,
            expired: freed.expired,
            superseded: superseded.collect(),
            paths: Vec::new(),
        };
        self.stage = Stage::BetweenJobs(freed, Box::new(sweep));
    }

    pub fn awaits(&self, ticket: Ticket) -> bool {
        matches!(self.stage, Stage::Running(_, awaited) if awaited == ticket)
    }

    pub fn handle_outcome(&mut self, ctx: &NodeContext, outcome: BucketOutcome) {
        let Stage::Running(freed, _) = std::mem::take(&mut self.stage) else { return };
        if let BucketOutcome::Swept(rest) = outcome {
            self.stage = Stage::BetweenJobs(freed, rest);
            return;
        }
        self.retry_at = ctx.now + ctx.setup.tuning.upload_after / MANIFESTS_PER_INTERVAL;
        (self.is_due, self.newest.expired) = (true, self.newest.expired.or(freed.expired));
        // Those may be why it failed, so the next sweep goes without them.
        if !freed.superseded.is_empty() {
            self.aging.push_back((self.retry_at + ctx.setup.tuning.upload_after, freed.superseded));
        }
    }
}
