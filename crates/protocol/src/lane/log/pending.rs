//! An append that a head has received and has yet to answer, and how its outcome is logged.

use sennit_wire::{
    Anchor, Append, AppendId, BatchTiming, Body, Lane, Position, Principal, ProducerBatch, Receipt, Refusal,
    Response, Stamp, Tagging, Time,
};

use super::record_builder::{OnCommit, RecordBuilder};
use crate::context::NodeContext;
use crate::messages::ConnectionId;
use crate::state::{AppendOutcome, Change, DedupStatus, KeyClaim, ProducedRun};

/// An append, and where it came from.
#[derive(Debug)]
pub(crate) struct PendingAppend {
    pub from: ConnectionId,
    pub principal: Principal,
    pub append: Append,
    /// If the append has a key.
    pub claim: Option<Box<KeyClaim>>,
    pub arrived: Time,
    /// For its receipt, as of when the head last took it up. The intervals that an agreement then takes are no lateness.
    pub timing: Option<BatchTiming>,
}

impl PendingAppend {
    pub fn reply_to(&self) -> ReplyTo {
        ReplyTo { connection: self.from, lane: self.append.lane, id: self.append.id, timing: self.timing }
    }

    pub fn bytes(&self) -> usize {
        let body_bytes = match &self.append.body {
            Body::Batch(batch) | Body::Run(_, batch) | Body::Keyed(_, batch) => batch.len(),
            Body::Claim(..) => 0,
            Body::Atomic { shards, data, .. } => size_of_val(&shards[..]) + data.len(),
        };
        let gap_bytes = self.append.numbering.as_ref().map_or(0, |it| it.gaps() * size_of::<(u64, u64)>());
        body_bytes + gap_bytes + self.append.body.tagging().map_or(0, Tagging::bytes) + size_of::<Self>()
    }

    pub fn produced_run(&self) -> Option<(ProducedRun, ProducerBatch)> {
        let header = self.append.body.run()?;
        Some((ProducedRun::of(self.principal, header)?, header.batch))
    }

    pub fn lookup(&self, builder: &RecordBuilder) -> DedupStatus {
        match builder.state.lookup(self.principal, &self.append, self.claim.as_deref()) {
            // It may match once its client has heard of a raise. As a new one, it is refused to be placed again.
            DedupStatus::KeyReused(_) if self.is_behind_fence(builder) => DedupStatus::New,
            status => status,
        }
    }

    fn is_behind_fence(&self, builder: &RecordBuilder) -> bool {
        self.append.placing.fence.is_some_and(|fence| fence < builder.fence())
    }

    /// K4 and X1: refuses an append whose keys or shards may have moved since it was placed.
    pub fn check_placing(&self, builder: &RecordBuilder) -> Result<(), Refusal> {
        let placing = &self.append.placing;
        let is_behind_split = placing.added_lanes != builder.layout().added_lanes();
        let is_outdated = placing.is_only_for_repeat || self.is_behind_fence(builder) || is_behind_split;
        if is_outdated { Err(Refusal::Resized(builder.fence())) } else { Ok(()) }
    }

    /// Refuses a batch that would pass one which its client will send again. A named writer is interrupted instead.
    pub fn check_turn(&self, builder: &RecordBuilder) -> Result<(), Refusal> {
        let (state, refusal) = (&builder.state, Refusal::BatchedWithDeleted);
        let follows_refused = self.append.placing.follows_refused
            || self.append.id.writer.incarnation == 0
                && state.dedup.unconfirmed_receipt_before(self.principal, &self.append)
                    == Some(Receipt::Refused(refusal));
        if follows_refused { Err(refusal) } else { Ok(()) }
    }

    /// Whether a new append may be written, as far as its placing, its writer's fence and the room for its key go.
    /// Each can change while an atomic append is under way.
    pub fn check_rights(&self, ctx: &NodeContext, builder: &RecordBuilder) -> Result<(), Refusal> {
        self.check_placing(builder)?;
        builder.state.dedup.check_fence((self.principal, self.append.id.writer))?;
        match &self.claim {
            Some(claim) if !builder.state.keys.has_room_for(claim, ctx.key_capacity(builder.stream.lane)) => {
                reached!("a lane had no room for a key");
                Err(Refusal::TooManyKeys)
            }
            _ => Ok(()),
        }
    }

    /// Logs the append's outcome, so that every retry gets the same one, and returns its receipt.
    pub fn record_outcome(
        &self,
        ctx: &NodeContext,
        builder: &mut RecordBuilder,
        stamp: Stamp,
        refusal: Option<Refusal>,
    ) -> Receipt {
        self.assert_is_first_outcome(builder, stamp, refusal);
        let outcome = AppendOutcome::new(self.principal, &self.append, stamp, refusal);
        let receipt = outcome.receipt();
        if let (Some(numbering), None) = (&self.append.numbering, refusal) {
            let name = (self.principal, self.append.id.writer.key);
            builder.change(ctx, Change::Numbering(name, numbering.clone()));
            if numbering.atomics_through > 0 {
                builder.change(ctx, Change::MultiplesThrough(name, numbering.atomics_through));
            }
        }
        builder.change(ctx, Change::RecordOutcome(outcome));
        if let (Some(claim), None) = (&self.claim, refusal) {
            builder.change(ctx, Change::RememberKey(**claim, stamp));
        }
        receipt
    }

    fn assert_is_first_outcome(&self, builder: &RecordBuilder, stamp: Stamp, refusal: Option<Refusal>) {
        let (Append { id, after, confirmed, .. }, dedup) = (&self.append, &builder.state.dedup);
        let status = dedup.lookup(self.principal, &self.append);
        let has_outcome = matches!(status, DedupStatus::Duplicate(Receipt::Stamped(_) | Receipt::Refused(_)));
        assert!(!has_outcome, "D1: {id:?} already has the outcome {status:?}");
        assert!(id.serial >= *confirmed, "D1: {id:?} is one that its client has confirmed");
        assert!(stamp > *after || refusal == Some(Refusal::UnknownContext), "D3: {stamp} precedes {after}");
        if refusal.is_none() {
            assert!(
                builder.state.has_its_shards(builder.layout(), builder.stream.lane),
                "X3: {id:?} came before the handover"
            );
            assert_eq!(
                self.append.placing.added_lanes,
                builder.layout().added_lanes(),
                "X1: the layout of {id:?}"
            );
            assert_ne!(status, DedupStatus::OutOfOrder, "D2: {id:?} overtook an earlier batch");
            assert_eq!(status, DedupStatus::New, "D3: {id:?} may have been forgotten");
            assert_eq!(dedup.check_fence((self.principal, id.writer)), Ok(()), "D4: {id:?} is fenced");
        }
    }

    /// Refuses the append. The refusal is committed like any other outcome, so no resend of this append can succeed.
    /// Another append under the same key still can.
    pub fn refuse(&self, ctx: &mut NodeContext, builder: &mut RecordBuilder, refusal: Refusal) {
        ctx.totals.refusals += 1;
        // D3. Only a key's date can make the SDK's `after` a forged one, and no refusal under a key is definite.
        let is_forged =
            refusal == Refusal::UnknownContext && !builder.clock.can_follow(ctx.now, self.append.after);
        let after = if is_forged { Stamp::ZERO } else { self.append.after };
        let stamp = builder.stamp(ctx.now, after, 1);
        let receipt = self.record_outcome(ctx, builder, stamp, Some(refusal));
        builder.on_commit(self.reply_to().on_commit(receipt));
    }
}

/// Where an append's receipt goes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ReplyTo {
    connection: ConnectionId,
    lane: Lane,
    id: AppendId,
    timing: Option<BatchTiming>,
}

impl ReplyTo {
    pub fn on_commit(self, receipt: Receipt) -> OnCommit {
        self.on_commit_with_parts(receipt, Vec::new())
    }

    pub fn on_commit_with_parts(self, receipt: Receipt, parts: Vec<Anchor>) -> OnCommit {
        // These are filled in when the record commits.
        let (position, signature, lag_ms) = (Position::default(), None, 0);
        let timing = self.timing;
        OnCommit::Respond(
            self.connection,
            Response::Receipt {
                lane: self.lane,
                id: self.id,
                receipt,
                position,
                timing,
                parts,
                signature,
                lag_ms,
            },
        )
    }

    pub fn respond(self, ctx: &mut NodeContext, receipt: Receipt) {
        self.respond_with_parts(ctx, receipt, Vec::new());
    }

    pub fn respond_with_parts(self, ctx: &mut NodeContext, receipt: Receipt, parts: Vec<Anchor>) {
        let position = ctx.tip(self.lane).position;
        let signature = ctx.sign_commit(Anchor { lane: self.lane, position });
        ctx.respond(
            self.connection,
            Response::Receipt {
                lane: self.lane,
                id: self.id,
                receipt,
                position,
                timing: self.timing,
                parts,
                signature,
                lag_ms: 0,
            },
        );
    }
}
