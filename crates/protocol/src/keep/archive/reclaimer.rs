//! A head frees what cutoffs have passed, by having the objects that are mostly dead [rewritten](Examination).
//!
//! ```text
//! commit that a pass begins ──▶ fix what may go ──▶ wait for the backup (O19) ──▶ examine ──▶ commit the rewrite ──▶ rest
//!                                                                                    ▲──────────────────────────────────┘
//! ```
//!
//! The lane's state says in which epochs entries have died, so a pass looks only at their objects, and the next head goes on
//! from where this one was. The stream's uploads go on while a job runs. The [sweeper](super::sweeper) deletes what is
//! superseded. See journal/691.
//!
//! A pass [for an erasure](super::purging) needs no beginning and no wait, since its region has waited for the backup.

use std::sync::Arc;

use sennit_storage::{BucketOutcome, DropRules, Examination, Examined, Rewritten, Ticket, Upload};
use sennit_wire::{Epoch, Index, Origin, Seek, Stamp, Stream, Time};

use super::backup_wait::BackupWait;
use super::cost::MANIFESTS_PER_INTERVAL;
use super::purging::{Purging, Relooks};
use crate::context::{NodeContext, RangeMap};
use crate::lane::log::RecordBuilder;
use crate::messages::BackupPoint;
use crate::state::{Change, LoggedAt, ReclaimChange};

/// A pass begins once in this many times `upload_after` at most, so that steady expiry costs one rewrite for as many objects.
const INTERVALS_PER_PASS: u32 = 16;

/// A lane examines no more objects than this in each `upload_after`. It also rests for as long as each job took.
const OBJECTS_PER_INTERVAL: u32 = 256;

/// The objects that become one end within this many times `upload_after`.
const INTERVALS_PER_OBJECT: u32 = 64;

/// A pass waits while this many objects have yet to be deleted.
const MAX_SUPERSEDED: usize = 4096;

#[derive(Default)]
pub(super) struct Reclaimer {
    stage: Stage,
    next_pass_at: Time,
    next_purge_at: Time,
    relooks: Relooks,
}

#[derive(Default)]
enum Stage {
    #[default]
    Idle,
    /// The store knows the cutoffs that the pass is for once this is committed.
    Beginning(LoggedAt),
    AwaitingBackup(Arc<DropRules>, BackupWait),
    Resting(Pass, Time),
    Running(Pass, Ticket, Time),
    /// With the end of its rest. Any rewrite has yet to be committed.
    Ended(Pass, Box<Examined>, Time),
}

struct Pass {
    rules: Arc<DropRules>,
    /// It goes through the origins in turn.
    origin: Origin,
    next: Index,
    purging: Option<Purging>,
}

impl Reclaimer {
    pub fn tick(&mut self, ctx: &mut NodeContext, builder: &mut RecordBuilder) {
        if matches!(self.stage, Stage::Idle)
            && ctx.now >= self.next_purge_at
            && let purging @ Some(_) = Purging::begin_if_due(ctx, builder, &mut self.relooks)
        {
            self.next_purge_at = ctx.now + retry_delay(ctx);
            let rules = Arc::new(ctx.store.drop_rules().only_for_erasure(builder.stream.lane));
            self.stage = Stage::Resting(Pass { rules, origin: Origin(0), next: 0, purging }, ctx.now);
        }
        self.stage = match std::mem::take(&mut self.stage) {
            Stage::Idle if ctx.now >= self.next_pass_at && has_work(ctx, builder) => {
                self.next_pass_at = ctx.now + ctx.setup.tuning.upload_after * INTERVALS_PER_PASS;
                change(ctx, builder, ReclaimChange::BeginPass);
                Stage::Beginning(builder.prove_leadership())
            }
            Stage::Beginning(record) if builder.has_committed(ctx, record) => Stage::AwaitingBackup(
                Arc::new(drop_rules(ctx, builder)),
                BackupWait::new(ctx, builder.stream.lane, ctx.tip(builder.stream.lane).newest_entry),
            ),
            Stage::AwaitingBackup(rules, mut wait) => match wait.tick(ctx) {
                true => Stage::Resting(Pass { rules, origin: Origin(0), next: 0, purging: None }, ctx.now),
                false => Stage::AwaitingBackup(rules, wait),
            },
            // A bucket that has lost something may need the objects as they are, and its backup may end earlier.
            Stage::Resting(..) | Stage::Ended(..) if has_loss(ctx, builder) => Stage::Idle,
            Stage::Resting(Pass { purging: Some(it), .. }, _) if it.is_outdated(ctx) => Stage::Idle,
            Stage::Resting(pass, until) if ctx.now >= until && may_begin_job(ctx, builder, pass.origin) => {
                pass.begin_job(ctx, builder)
            }
            Stage::Ended(pass, examined, until) if examined.rewritten.is_none() => {
                pass.end_job(ctx, builder, *examined, until)
            }
            stage => stage,
        };
    }

    /// The object that is to be committed in this origin's stream, if any.
    pub fn rewrite_of(&self, origin: Origin) -> Option<&Upload> {
        let Stage::Ended(pass, examined, _) = &self.stage else { return None };
        examined.rewritten.as_ref().filter(|_| pass.origin == origin).map(|it| &it.upload)
    }

    /// To be called as that object is committed.
    pub fn record_commit(&mut self, ctx: &NodeContext, builder: &mut RecordBuilder) {
        let Stage::Ended(pass, examined, _) = &mut self.stage else { return };
        let Some(Rewritten { superseded, .. }) = examined.rewritten.take() else { return };
        reached!("a rewritten object was committed");
        pass.purging.iter_mut().for_each(Purging::record_rewrite);
        let names = superseded.into_iter().map(|name| (pass.origin, name));
        change(ctx, builder, ReclaimChange::Superseded(names.collect()));
    }

    /// To be called as a replacement of lost records is committed. That changes the tree, and may have dead entries.
    pub fn record_repair(
        &mut self,
        ctx: &NodeContext,
        builder: &mut RecordBuilder,
        origin: Origin,
        newest: Epoch,
    ) {
        self.give_up();
        if builder.state.reclaims.unexamined.contains_key(&origin) || builder.state.reclaims.purged.is_some()
        {
            change(ctx, builder, ReclaimChange::Repaired(origin, newest));
        }
    }

    /// Ends the pass, with any job or rewrite. The next one looks at those objects again.
    pub fn give_up(&mut self) {
        self.stage = Stage::Idle;
    }

    pub fn handle_answer(&mut self, ctx: &NodeContext, id: u64, point: BackupPoint) {
        if let Stage::AwaitingBackup(_, wait) = &mut self.stage {
            wait.handle_answer(ctx, id, point);
        }
    }

    pub fn awaits(&self, ticket: Ticket) -> bool {
        matches!(self.stage, Stage::Running(_, awaited, _) if awaited == ticket)
    }

    pub fn handle_outcome(&mut self, ctx: &NodeContext, outcome: BucketOutcome) {
        let Stage::Running(pass, _, began) = std::mem::take(&mut self.stage) else { return };
        if let BucketOutcome::Examined(examined) = outcome {
            let rest = ctx.setup.tuning.upload_after / OBJECTS_PER_INTERVAL * examined.objects;
            self.stage = Stage::Ended(pass, examined, ctx.now + rest.max(ctx.now - began));
        } else if pass.purging.is_some() {
            // The lane's state does not say how far such a pass has got.
            self.stage = Stage::Resting(pass, ctx.now + retry_delay(ctx));
        }
    }
}

impl Pass {
    fn begin_job(mut self, ctx: &mut NodeContext, builder: &mut RecordBuilder) -> Stage {
        let stream = Stream { lane: builder.stream.lane, origin: self.origin };
        let erases_through = self.purging.as_mut().map(|it| it.last_of(ctx, stream));
        let unexamined = builder.state.reclaims.unexamined.get(&self.origin);
        let epochs = unexamined.and_then(|it| it.earlier.within(0..=self.rules.last_epoch(stream).0).next());
        let Some(epochs) = erases_through.map(|_| 0..=u64::MAX).or(epochs) else {
            return self.end_stream(ctx, builder, ctx.now);
        };
        // Only a listing leads to the objects before an accepted loss, so those stay as they are.
        let lost = ctx.store.accepted_losses(stream).last().map_or(0, |records| *records.end());
        let from = self.next.max(lost.max(ctx.store.trim(stream).index()) + 1);
        let after = epochs.start().checked_sub(1).map_or(Stamp::ZERO, |it| Stamp::end_of(Epoch(it)));
        let examination = Examination {
            rules: self.rules.clone(),
            seek: Seek { from, after, ..Seek::default() },
            last_epoch: Epoch(*epochs.end()),
            max_span_ms: (ctx.setup.tuning.upload_after * INTERVALS_PER_OBJECT).as_millis() as u64,
            id: ctx.random.u64(..),
            erases_through,
        };
        Stage::Running(self, ctx.store.examine(stream, examination), ctx.now)
    }

    /// To be called once any rewrite is committed.
    fn end_job(
        mut self,
        ctx: &NodeContext,
        builder: &mut RecordBuilder,
        examined: Examined,
        until: Time,
    ) -> Stage {
        let Examined { next, through, erasing, .. } = examined;
        match &mut self.purging {
            None => change(ctx, builder, ReclaimChange::Examined(self.origin, through)),
            Some(purging) => purging.record_job(&erasing),
        }
        if !erasing.strays.is_empty() {
            reached!("an erasure found objects that no search leads to");
            let names = erasing.strays.into_iter().map(|name| (self.origin, name));
            change(ctx, builder, ReclaimChange::Superseded(names.collect()));
        }
        if erasing.is_last {
            self.end_stream(ctx, builder, until)
        } else {
            Stage::Resting(Self { next, ..self }, until)
        }
    }

    fn end_stream(self, ctx: &NodeContext, builder: &mut RecordBuilder, until: Time) -> Stage {
        if let Some(origin) = ctx.setup.cluster.origins().find(|origin| *origin > self.origin) {
            return Stage::Resting(Self { origin, next: 0, ..self }, until);
        }
        let is_news = |purged: &_| builder.state.reclaims.purged.as_ref() != Some(purged);
        if let Some(purged) = self.purging.and_then(Purging::outcome).filter(is_news) {
            reached!("a lane's part of the bucket was purged");
            change(ctx, builder, ReclaimChange::Purged(purged));
        }
        Stage::Idle
    }
}

fn retry_delay(ctx: &NodeContext) -> std::time::Duration {
    ctx.setup.tuning.upload_after / MANIFESTS_PER_INTERVAL
}

/// A restore gives this region's trims to the others. In their orders a trimmed entry may follow one that is kept, and is then
/// needed for that one's offset (BUG-3786). So with several regions it leaves a blank, unless its topic is deleted.
fn drop_rules(ctx: &NodeContext, builder: &RecordBuilder) -> DropRules {
    let has_one_order = ctx.setup.cluster.regions.len() == 1;
    let keeps_places = |shard| !has_one_order && !builder.state.shard_counts.is_deleted(shard);
    ctx.store.drop_rules().with_blanks_for(builder.stream.lane, keeps_places)
}

fn has_work(ctx: &NodeContext, builder: &RecordBuilder) -> bool {
    let has_work = |(origin, cutoffs): (&Origin, _)| {
        let last_epoch =
            ctx.store.last_droppable_epoch(Stream { lane: builder.stream.lane, origin: *origin });
        builder.state.reclaims.has_work(*origin, cutoffs, last_epoch)
    };
    builder.state.retention.cutoffs.iter().any(has_work) && !has_loss(ctx, builder)
}

pub(super) fn has_loss(ctx: &NodeContext, builder: &RecordBuilder) -> bool {
    RangeMap::has_loss_in_bucket(ctx) || builder.state.lost_in_bucket.values().any(|lost| !lost.is_empty())
}

/// The job goes by the committed archive, which must have every replacement that the draft has.
fn may_begin_job(ctx: &NodeContext, builder: &RecordBuilder, origin: Origin) -> bool {
    let committed = ctx.store.archive(Stream { lane: builder.stream.lane, origin });
    builder.state.archives.get(&origin).map(|it| it.id()) == committed.map(|it| it.id())
        && builder.state.reclaims.superseded.len() < MAX_SUPERSEDED
}

fn change(ctx: &NodeContext, builder: &mut RecordBuilder, change: ReclaimChange) {
    builder.change(ctx, Change::Reclaim(Box::new(change)));
}
