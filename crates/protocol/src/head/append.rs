//! Deciding what to do with an append: answer it from memory, refuse it, write it, or let it wait.

use bytes::Bytes;
use sennit_wire::{
    Append, AppendId, Body, Lane, MAX_BATCH_ENTRIES, Position, Principal, Receipt, Refusal, Response,
    Sequence, Stamp, Tagging, Time, WRITER_WINDOW, batch_entries,
};

use super::wait_queue::{BlockedOn, PATIENCE, QueuedAppend};
use super::{Head, OnCommit, RecordBuilder};
use crate::ConnectionId;
use crate::context::NodeContext;
use crate::lane::{AppendOutcome, Change, DedupStatus, KeyClaim};

/// An append, and where it came from.
#[derive(Debug)]
pub(crate) struct PendingAppend {
    pub from: ConnectionId,
    pub principal: Principal,
    pub append: Append,
    /// If the append has a key.
    pub claim: Option<Box<KeyClaim>>,
    pub arrived: Time,
}

/// Where an append's receipt goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct ReplyTo {
    connection: ConnectionId,
    lane: Lane,
    id: AppendId,
}

impl ReplyTo {
    pub fn on_commit(self, receipt: Receipt) -> OnCommit {
        // The position is filled in when the record commits.
        let position = Position::default();
        OnCommit::Respond(
            self.connection,
            Response::Receipt { lane: self.lane, id: self.id, receipt, position },
        )
    }

    pub fn respond(self, ctx: &mut NodeContext, receipt: Receipt) {
        let position = ctx.tip(self.lane).position;
        ctx.respond(self.connection, Response::Receipt { lane: self.lane, id: self.id, receipt, position });
    }
}

impl PendingAppend {
    pub fn reply_to(&self) -> ReplyTo {
        ReplyTo { connection: self.from, lane: self.append.lane, id: self.append.id }
    }

    pub(super) fn bytes(&self) -> usize {
        let body_bytes = match &self.append.body {
            Body::Batch(batch) => batch.len(),
            Body::Atomic { shards, data, .. } => size_of_val(&shards[..]) + data.len(),
        };
        body_bytes + self.append.body.tagging().map_or(0, Tagging::bytes) + size_of::<Self>()
    }

    pub fn lookup(&self, builder: &RecordBuilder) -> DedupStatus {
        builder.state.lookup(self.principal, &self.append, self.claim.as_deref())
    }

    /// Whether a new append may be written, as far as its writer's fence and the room for its key go.
    /// Either can change while an atomic append is under way.
    pub fn check_rights(&self, ctx: &NodeContext, builder: &RecordBuilder) -> Result<(), Refusal> {
        builder.state.dedup.check_fence((self.principal, self.append.id.writer))?;
        match &self.claim {
            Some(claim) if !builder.state.keys.has_room_for(claim, ctx.key_capacity()) => {
                reached!("a lane had no room for a key");
                Err(Refusal::TooManyKeys)
            }
            _ => Ok(()),
        }
    }

    /// Writes down the append's fate, and returns its receipt.
    pub fn record_outcome(
        &self,
        ctx: &NodeContext,
        builder: &mut RecordBuilder,
        stamp: Stamp,
        refusal: Option<Refusal>,
    ) -> Receipt {
        let outcome = AppendOutcome::new(self.principal, &self.append, stamp, refusal);
        let receipt = outcome.receipt();
        builder.change(ctx, Change::RecordOutcome(outcome));
        if let (Some(claim), None) = (&self.claim, refusal) {
            builder.change(ctx, Change::RememberKey(**claim, stamp));
        }
        receipt
    }

    /// The refusal is committed like any other fate, which bars every resend of this append. It does not
    /// bar another append under the same key.
    pub fn refuse(&self, ctx: &mut NodeContext, builder: &mut RecordBuilder, refusal: Refusal) {
        ctx.totals.refusals += 1;
        let after = if refusal == Refusal::UnknownContext { Stamp::ZERO } else { self.append.after };
        let stamp = builder.stamp(ctx, after, 1);
        let receipt = self.record_outcome(ctx, builder, stamp, Some(refusal));
        builder.on_commit(self.reply_to().on_commit(receipt));
    }
}

impl Head {
    pub(super) fn submit(&mut self, ctx: &mut NodeContext, pending: PendingAppend) {
        let Append { id, confirmed, body, .. } = &pending.append;
        let in_window = id.serial.checked_sub(*confirmed).is_some_and(|lead| lead <= WRITER_WINDOW);
        if !in_window || matches!(body, Body::Batch(_)) != (id.sequence == Sequence::Batches) {
            return pending.reply_to().respond(ctx, Receipt::Refused(Refusal::Malformed));
        }
        if self.wait_queue.has_blocked_on(BlockedOn::Room) {
            self.wait_queue.admit(ctx, BlockedOn::Room, pending);
        } else if let Err((blocked_on, pending)) = self.attempt(ctx, pending) {
            self.wait_queue.admit(ctx, blocked_on, pending);
        }
    }

    /// Those who wait for room are served in turn, and only while there is some, so that a long
    /// queue costs nothing.
    pub(super) fn retry_waiting(&mut self, ctx: &mut NodeContext) {
        while let Some(QueuedAppend { pending, is_stamp_unknown }) = self.wait_queue.take_overdue(ctx.now) {
            self.drop_overdue(ctx, &pending, is_stamp_unknown);
        }
        for blocked_on in BlockedOn::ALL {
            for _ in 0..self.wait_queue.begin_turn(blocked_on) {
                let is_open =
                    self.has_room(ctx) && (blocked_on != BlockedOn::Agreement || self.coordinator.has_room());
                let Some(QueuedAppend { pending, is_stamp_unknown }) =
                    self.wait_queue.take(blocked_on, is_open)
                else {
                    break;
                };
                if ctx.now - pending.arrived >= PATIENCE {
                    self.drop_overdue(ctx, &pending, is_stamp_unknown);
                    continue;
                }
                if self.wait_queue.should_signal_congestion(ctx.now, blocked_on, &pending) {
                    reached!("a head asked a client to send less");
                    ctx.respond(pending.from, Response::Crowded { lane: self.lane, id: pending.append.id });
                }
                if let Err((blocked_on, pending)) = self.attempt(ctx, pending) {
                    self.wait_queue.put(blocked_on, QueuedAppend { pending, is_stamp_unknown });
                }
            }
        }
    }

    fn drop_overdue(&mut self, ctx: &mut NodeContext, pending: &PendingAppend, is_stamp_unknown: bool) {
        let append = &pending.append;
        let forged = is_stamp_unknown || append.after.lane() > ctx.layout.epoch_lane();
        if forged
            && !self.builder.clock.can_follow(ctx.now, append.after)
            && matches!(pending.lookup(&self.builder), DedupStatus::New | DedupStatus::KeyReused(_))
        {
            pending.refuse(ctx, &mut self.builder, Refusal::UnknownContext);
        } else {
            reached!("an append waited too long and was dropped");
            ctx.respond(pending.from, Response::Retry { lane: self.lane });
        }
    }

    /// Hands the append back if it must wait.
    #[expect(clippy::result_large_err, reason = "the submission is moved, and boxing would allocate")]
    fn attempt(
        &mut self,
        ctx: &mut NodeContext,
        pending: PendingAppend,
    ) -> Result<(), (BlockedOn, PendingAppend)> {
        if !self.has_room(ctx) {
            return Err((BlockedOn::Room, pending));
        }
        let append = &pending.append;
        // A duplicate is looked for before any refusal.
        let reused = match pending.lookup(&self.builder) {
            DedupStatus::New => None,
            DedupStatus::KeyReused(stamp) => Some(Refusal::KeyReused(stamp)),
            DedupStatus::KeysUnavailable => {
                reached!("a keyed append waited for its head to fetch the lane's keys");
                return Err((BlockedOn::Lane, pending));
            }
            // The batch before it may have been answered, and would then never come. A resend says so.
            DedupStatus::OutOfOrder
                if self
                    .builder
                    .state
                    .dedup
                    .may_have_forgotten_batches((pending.principal, append.id.writer)) =>
            {
                reached!("a batch followed one that its lane had forgotten");
                ctx.respond(pending.from, Response::Retry { lane: self.lane });
                return Ok(());
            }
            DedupStatus::OutOfOrder => return Err((BlockedOn::Clock, pending)),
            DedupStatus::Duplicate(receipt) => {
                reached!("a retry was answered from memory");
                ctx.totals.duplicates += 1;
                match append.body {
                    Body::Batch(_) => self.builder.on_commit(pending.reply_to().on_commit(receipt)),
                    Body::Atomic { .. } => {
                        self.coordinator.answer_retry(&mut self.builder, pending.reply_to(), receipt)
                    }
                }
                return Ok(());
            }
        };
        if !self.builder.clock.can_follow(ctx.now, append.after) {
            self.query_clock(ctx, append.after);
            return Err((BlockedOn::Clock, pending));
        }
        match (reused.map_or_else(|| self.validate(ctx, &pending), Err), &append.body) {
            (Err(refusal), _) => pending.refuse(ctx, &mut self.builder, refusal),
            (Ok(count), Body::Batch(batch)) => self.write_batch(ctx, &pending, count, batch),
            (Ok(_), Body::Atomic { shards, .. }) if self.coordinator.suspects_any(ctx, shards) => {
                return Err((BlockedOn::Lane, pending));
            }
            (Ok(_), Body::Atomic { .. }) if !self.coordinator.has_room() => {
                return Err((BlockedOn::Agreement, pending));
            }
            (Ok(_), Body::Atomic { .. }) => {
                self.coordinator.begin(ctx, &mut self.builder, &mut self.outbox, &mut self.tag_queue, pending)
            }
        }
        self.builder.finish_if_full(ctx);
        Ok(())
    }

    /// Returns how many entries the append has.
    fn validate(&self, ctx: &NodeContext, pending: &PendingAppend) -> Result<u64, Refusal> {
        let append = &pending.append;
        let (layout, require) =
            (ctx.layout, |holds: bool| if holds { Ok(()) } else { Err(Refusal::Malformed) });
        let mut count = 0;
        let bytes = match &append.body {
            Body::Batch(batch) => {
                for entry in batch_entries(batch) {
                    let (shard, data) = entry.map_err(|_| Refusal::Malformed)?;
                    layout.check_entry(shard, data)?;
                    require(layout.lane_of(shard) == self.lane)?;
                    count += 1;
                }
                batch.len()
            }
            Body::Atomic { shards, key, tagging, data } => {
                let tagging = tagging.as_deref();
                layout.check_atomic(shards, data)?;
                tagging.map_or(Ok(()), |tagging| tagging.check(shards))?;
                require(layout.coordinator(append.id.writer, *key, tagging, shards) == self.lane)?;
                require(tagging.is_none_or(|tagging| tagging.since() <= append.after))?;
                // An append that is bound to conflict should trouble no other lane.
                tagging.map_or(Ok(()), |tagging| self.builder.check_guards(tagging))?;
                require(key.is_none_or(|key| key.since <= append.after))?;
                count = 1;
                data.len() * shards.len()
            }
        };
        require((1..=MAX_BATCH_ENTRIES).contains(&count))?;
        pending.check_rights(ctx, &self.builder)?;
        let fits = (self.builder.unsent_bytes() + bytes) as u64 <= ctx.disk_quota.spare_bytes(&ctx.store);
        if fits && !self.pipeline.is_disk_full(ctx) { Ok(count as u64) } else { Err(Refusal::DiskFull) }
    }

    fn write_batch(&mut self, ctx: &mut NodeContext, pending: &PendingAppend, count: u64, batch: &Bytes) {
        let first = self.builder.stamp(ctx, pending.append.after, count);
        self.builder.write_batch(first, count, batch);
        let receipt = pending.record_outcome(ctx, &mut self.builder, first, None);
        self.builder.on_commit(pending.reply_to().on_commit(receipt));
        ctx.totals.entries += count;
        ctx.totals.entry_bytes += batch.len() as u64;
    }
}
