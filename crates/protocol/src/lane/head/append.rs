//! What a head does with an append. It answers a retry from the deduplication table, refuses an invalid append, and
//! writes any other to the draft. One that cannot be handled yet goes in the [`WaitQueue`].

use std::collections::VecDeque;

use bytes::Bytes;
use sennit_wire::{
    Append, Body, MAX_BATCH_ENTRIES, Receipt, Refusal, Response, Sequence, Shard, Shares, Stamp, Time,
    WRITER_WINDOW, batch_entries,
};

use super::Head;
use crate::context::NodeContext;
use crate::diagnostics::QueueSize;
use crate::lane::atomic::Verdict;
use crate::lane::log::{BatchKeys, OnCommit, PendingAppend};
use crate::messages::{ConnectionId, Room};
use crate::state::{Assurances, Change, DedupStatus};
use crate::timeouts::{APPEND_QUEUE_TIMEOUT, CONGESTION_SIGNAL_DELAY};

/// How far back the wait queue looks to tell which kind of append is crowding it.
const CONGESTION_MEMORY_BYTES: i64 = 1 << 20;

/// Both are [shared](Shares) among principals.
const MAX_WAITING: usize = 1 << 15;

const MAX_WAITING_BYTES: usize = 32 << 20;

/// The limit for one connection, so that it cannot take the whole queue.
const MAX_WAITING_BYTES_EACH: usize = 4 << 20;

impl Head {
    /// Handles a new append. It queues behind any that are waiting for room, to keep them in order.
    pub(super) fn submit(&mut self, ctx: &mut NodeContext, pending: PendingAppend) {
        let Append { id, confirmed, body, .. } = &pending.append;
        let in_window = id.serial.checked_sub(*confirmed).is_some_and(|lead| lead <= WRITER_WINDOW);
        if !in_window || body.sequence() != id.sequence {
            return pending.reply_to().respond(ctx, Receipt::Refused(Refusal::Malformed));
        }
        if self.wait_queue.has_blocked_on(BlockedOn::Room) {
            self.wait_queue.admit(ctx, BlockedOn::Room, pending);
        } else if let Err((blocked_on, pending)) = self.attempt(ctx, pending) {
            self.wait_queue.admit(ctx, blocked_on, pending);
        }
    }

    /// Begins another attempt, unless the append has waited so long that its client may be dead.
    pub(super) fn resubmit(&mut self, ctx: &mut NodeContext, pending: PendingAppend) {
        if ctx.now - pending.arrived >= APPEND_QUEUE_TIMEOUT {
            self.drop_overdue(ctx, &pending, false);
        } else {
            self.submit(ctx, pending);
        }
    }

    /// Tries the queued appends again. Those that wait for room are tried in order, and only while there is some, so
    /// a long queue costs no CPU.
    pub(super) fn retry_waiting(&mut self, ctx: &mut NodeContext) {
        while let Some(QueuedAppend { pending, is_stamp_unknown }) = self.wait_queue.take_overdue(ctx.now) {
            self.drop_overdue(ctx, &pending, is_stamp_unknown);
        }
        if self.wait_queue.woken[BlockedOn::Clock as usize] {
            self.tag_queue.forget_batches();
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
                if ctx.now - pending.arrived >= APPEND_QUEUE_TIMEOUT {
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

    /// Ends an append that has waited too long. It is refused if its floor is a stamp that no lane issued, or if no
    /// region has one of its shards. Otherwise its client is told to retry.
    fn drop_overdue(&mut self, ctx: &mut NodeContext, pending: &PendingAppend, is_stamp_unknown: bool) {
        let append = &pending.append;
        let forged = is_stamp_unknown || append.floor().lane().0 > ctx.setup.layout.max_lanes();
        if forged
            && self.unknown_stamp(ctx.now, append) == Some(append.floor())
            && matches!(pending.lookup(&self.builder), DedupStatus::New | DedupStatus::KeyReused(_))
        {
            pending.refuse(ctx, &mut self.builder, Refusal::UnknownContext);
        } else if let Some(shard) = self.missing_shard(ctx, pending) {
            pending.refuse(ctx, &mut self.builder, Refusal::UnknownShard(shard));
        } else {
            reached!("an append waited too long and was dropped");
            ctx.respond(pending.from, Response::Retry { lane: self.lane });
        }
    }

    /// The first stamp that the append must follow, and that the lane's clock cannot yet.
    fn unknown_stamp(&self, now: Time, append: &Append) -> Option<Stamp> {
        [append.after, append.floor()].into_iter().find(|stamp| !self.builder.clock.can_follow(now, *stamp))
    }

    /// A shard that no region has, if nothing else stands in the way of the append.
    fn missing_shard(&self, ctx: &NodeContext, pending: &PendingAppend) -> Option<Shard> {
        let is_due = self.denied_since(ctx, pending.arrived).next().is_some()
            && self.has_room(ctx)
            && matches!(pending.lookup(&self.builder), DedupStatus::New)
            && self.unknown_stamp(ctx.now, &pending.append).is_none();
        let shard = is_due.then(|| self.validate(ctx, pending))?.ok()?.unknown_shard?;
        self.denied_since(ctx, pending.arrived).find(|denied| *denied == shard)
    }

    /// Deduplicates, validates and writes an append. Returns it, with the reason, if it must wait.
    #[expect(clippy::result_large_err, reason = "the submission is moved, and boxing would allocate")]
    fn attempt(
        &mut self,
        ctx: &mut NodeContext,
        mut pending: PendingAppend,
    ) -> Result<(), (BlockedOn, PendingAppend)> {
        pending.timing = ctx.flow.interval.timing(pending.arrived);
        if !self.has_room(ctx) {
            return Err((BlockedOn::Room, pending));
        }
        if !self.has_split_for(ctx, pending.append.placing.added_lanes) {
            reached!("an append waited for its lane to make a split");
            return Err((BlockedOn::Clock, pending));
        } else if self.awaits_handover() {
            reached!("an append waited for a handover");
            return Err((BlockedOn::Lane, pending));
        }
        let append = &pending.append;
        self.builder.state.dedup.prepare_for((pending.principal, append.id.writer));
        // A duplicate is looked for before any refusal.
        let reused = match pending.lookup(&self.builder) {
            DedupStatus::New => self.check_placing_and_producer(ctx, &pending).err(),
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
            // The writer's next batch waits until this one has an outcome of its own.
            DedupStatus::Duplicate(Receipt::Stamped(first))
                if matches!(append.body, Body::Keyed(..) | Body::Claim(..))
                    && self.builder.state.dedup.lookup(pending.principal, append) == DedupStatus::New =>
            {
                Some(Refusal::Repeated(Some(first)))
            }
            DedupStatus::Duplicate(receipt) => {
                reached!("a retry was answered from memory");
                ctx.totals.duplicates += 1;
                match append.body {
                    Body::Batch(_) | Body::Run(..) | Body::Keyed(..) | Body::Claim(..) => {
                        self.builder.on_commit(pending.reply_to().on_commit(receipt))
                    }
                    Body::Atomic { ref shards, .. } => {
                        let receipt = super::lost_keys::unless_lost(
                            ctx,
                            &mut self.builder,
                            &self.coordinator,
                            shards,
                            &append.placing,
                            receipt,
                        );
                        self.coordinator.answer_retry(ctx, &mut self.builder, &pending, receipt)
                    }
                }
                return Ok(());
            }
        };
        if let Some(stamp) = self.unknown_stamp(ctx.now, append) {
            self.query_clock(ctx, stamp);
            return Err((BlockedOn::Clock, pending));
        }
        match (reused.map_or_else(|| self.validate(ctx, &pending), Err), &append.body) {
            (Err(refusal), _) => pending.refuse(ctx, &mut self.builder, refusal),
            (Ok(Validated { unknown_shard: Some(shard), .. }), _) => {
                self.query_shard(ctx, shard);
                return Err((BlockedOn::Lane, pending));
            }
            (
                Ok(Validated { count, .. }),
                Body::Batch(batch) | Body::Run(_, batch) | Body::Keyed(_, batch),
            ) => {
                let keys = self.builder.guarded.keys_in(batch);
                let Verdict::Clear = self.tag_queue.judge_batch(&self.builder, &keys) else {
                    return Err((BlockedOn::Clock, pending));
                };
                self.write_batch(ctx, &pending, count, batch, keys)
            }
            (Ok(_), Body::Claim(..)) => {
                let stamp = self.builder.stamp(ctx.now, append.after, 1);
                let receipt = pending.record_outcome(ctx, &mut self.builder, stamp, None);
                self.builder.on_commit(pending.reply_to().on_commit(receipt));
            }
            (Ok(_), Body::Atomic { shards, .. })
                if self.coordinator.suspects_any(self.builder.layout(), shards) =>
            {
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

    /// A run that follows one which was refused for its placing is not out of sequence.
    fn check_placing_and_producer(
        &mut self,
        ctx: &NodeContext,
        pending: &PendingAppend,
    ) -> Result<(), Refusal> {
        match self.check_producer(ctx, pending) {
            repeat @ Err(Refusal::Repeated(_) | Refusal::Renumbered) => repeat,
            checked => {
                pending.check_turn(&self.builder).and(pending.check_placing(&self.builder)).and(checked)
            }
        }
    }

    /// Checks that an idempotent producer's run is its next.
    fn check_producer(&mut self, ctx: &NodeContext, pending: &PendingAppend) -> Result<(), Refusal> {
        let Some((run, batch)) = pending.produced_run() else { return Ok(()) };
        let (capacity, now_ms) =
            (ctx.setup.tuning.remembered_producers as usize, self.builder.producer_time_ms());
        if self.builder.state.producers.is_sweep_due(capacity, now_ms) {
            self.builder.change(ctx, Change::SweepProducers { now_ms });
        }
        if let Body::Run(header, entries) = &pending.append.body {
            self.builder.state.producers.check_renumbering(&run, &batch, header.answered_before, entries)?;
        }
        let assurances = pending.append.body.run().map(Assurances::of).unwrap_or_default();
        self.builder.state.producers.check(&run, &batch, assurances, capacity)
    }

    /// Checks an append against the limits, its writer's fence and the space on disk.
    fn validate(&self, ctx: &NodeContext, pending: &PendingAppend) -> Result<Validated, Refusal> {
        let append = &pending.append;
        let (layout, require) =
            (self.builder.layout(), |holds: bool| if holds { Ok(()) } else { Err(Refusal::Malformed) });
        let (mut count, mut unknown_shard, known) = (0, None, &self.builder.state.shard_counts);
        let bytes = match &append.body {
            Body::Batch(batch) | Body::Run(_, batch) | Body::Keyed(_, batch) => {
                let run = append.body.run();
                prefetch(batch);
                for entry in batch_entries(batch) {
                    let (shard, data) = entry.map_err(|_| Refusal::Malformed)?;
                    layout.check_entry(shard, data)?;
                    require(layout.lane_of(shard) == self.lane)?;
                    require(run.is_none_or(|run| run.shard == shard))?;
                    // The node may have checked the token's grants against the first entry alone.
                    require(count == 0 || !shard.holds_snapshots())?;
                    if known.lacks(shard) {
                        unknown_shard = Some(shard);
                    }
                    count += 1;
                }
                require(run.is_none_or(|run| run.entries as usize == count))?;
                batch.len()
            }
            Body::Claim(key, _) => {
                require(layout.home_of_key(*key) == self.lane)?;
                count = 1;
                0
            }
            Body::Atomic { shards, key, tagging, data } => {
                let tagging = tagging.as_deref();
                layout.check_atomic(shards, &append.placing, data)?;
                tagging.map_or(Ok(()), |tagging| tagging.check(shards))?;
                require(layout.coordinator(append.id.writer, *key, tagging, shards) == self.lane)?;
                // An append that is bound to conflict should trouble no other lane.
                tagging.map_or(Ok(()), |tagging| self.builder.check_guards(ctx.now, tagging))?;
                unknown_shard = shards.iter().copied().find(|shard| known.lacks(*shard));
                count = 1;
                data.len() * shards.len()
            }
        };
        require(append.body.key().is_none_or(|key| key.since <= append.after))?;
        require((1..=MAX_BATCH_ENTRIES).contains(&count))?;
        require(
            append.numbering.as_ref().is_none_or(|it| it.is_sound() && append.id.writer.incarnation > 0),
        )?;
        if unknown_shard.is_some_and(|shard| known.is_deleted(shard)) {
            let has_others = matches!(&append.body, Body::Batch(batch)
                if batch_entries(batch).flatten().any(|(shard, _)| !known.is_deleted(shard)));
            return Err(if has_others { Refusal::BatchedWithDeleted } else { Refusal::TopicDeleted });
        }
        pending.check_rights(ctx, &self.builder)?;
        let validated = Validated { count: count as u64, unknown_shard };
        if self.fits_on_disks(ctx, &append.body, bytes) { Ok(validated) } else { Err(Refusal::DiskFull) }
    }

    fn fits_on_disks(&self, ctx: &NodeContext, body: &Body, bytes: usize) -> bool {
        let (room, unsent_bytes) = (self.pipeline.room(ctx), (self.builder.unsent_bytes() + bytes) as u64);
        // A topic that the lane has yet to hear of may be a group's log. The append waits for that, and is judged again.
        let known = &self.builder.state.shard_counts;
        let may_be_control = |shard| known.is_control(shard) || known.lacks(shard);
        let is_control = || match body {
            Body::Batch(batch) => batch_entries(batch).flatten().all(|(shard, _)| may_be_control(shard)),
            Body::Atomic { shards, .. } => matches!(shards[..], [shard] if may_be_control(shard)),
            Body::Run(..) | Body::Keyed(..) | Body::Claim(..) => false,
        };
        bytes as u64 <= ctx.store.max_append_bytes()
            && (room == Room::Any && unsent_bytes <= ctx.flow.disk_quota.spare_bytes(&ctx.store)
                || room <= Room::ControlOnly && unsent_bytes <= ctx.spare_control_bytes() && is_control())
    }

    /// Stamps a batch into the draft, logs its outcome, and has its receipt sent on commit.
    fn write_batch(
        &mut self,
        ctx: &mut NodeContext,
        pending: &PendingAppend,
        count: u64,
        batch: &Bytes,
        keys: BatchKeys,
    ) {
        let place = pending.append.body.run().and_then(|run| self.builder.place_of_run(run.shard));
        let first = self.builder.stamp(ctx.now, pending.append.after, count);
        self.builder.write_batch(first, count, batch);
        self.builder.guarded.note_batch(first, keys, ctx.setup.tuning.remembered_tags);
        let receipt = pending.record_outcome(ctx, &mut self.builder, first, None);
        if let Some(run) = pending.produced_run() {
            self.builder.change(
                ctx,
                Change::ProducedInBatch {
                    run: run.into(),
                    stamp: first,
                    now_ms: self.builder.producer_time_ms(),
                },
            );
        }
        self.builder.on_commit(match (pending.reply_to().on_commit(receipt), place) {
            (OnCommit::Respond(to, receipt), Some(place)) => {
                OnCommit::RespondToRun(to, receipt, place.into())
            }
            (answer, _) => answer,
        });
        if !pending.append.is_synchronous {
            ctx.flow.interval.record_batch(count);
        }
        ctx.totals.entries += count;
        ctx.totals.entry_bytes += batch.len() as u64;
    }
}

/// Reads a byte of each cache line. A batch is cold by the group commit, and each entry's place depends on the last
/// one's length. So a walk would wait for one cache miss after another, where these overlap. See journal/492.
fn prefetch(batch: &[u8]) {
    const CACHE_LINE_BYTES: usize = 64;
    const MAX_LINES: usize = (256 << 10) / CACHE_LINE_BYTES;
    std::hint::black_box(
        batch.iter().step_by(CACHE_LINE_BYTES).take(MAX_LINES).fold(0, |all, byte| all ^ byte),
    );
}

/// An append that breaks no rule.
struct Validated {
    count: u64,
    /// Set if the append names a topic's shard that the lane has not heard of. It must then wait for the epoch lane.
    unknown_shard: Option<Shard>,
}

/// What an append is waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum BlockedOn {
    /// For records to commit.
    Room,
    /// For other atomic appends to finish.
    Agreement,
    /// For an earlier batch, for another lane's clock, or for a guard of one of a batch's keys. This is rare.
    Clock,
    /// For a silent lane to come back, for this lane's keys or its handover, or for news of a topic. Thousands may wait
    /// for this, so they are tried again only when it happens.
    Lane,
}

impl BlockedOn {
    pub const ALL: [Self; 4] = [Self::Clock, Self::Lane, Self::Agreement, Self::Room];

    fn queue_name(self) -> &'static str {
        match self {
            Self::Room => "appends_for_room",
            Self::Agreement => "appends_for_agreement",
            Self::Clock => "appends_for_clock",
            Self::Lane => "appends_for_lane",
        }
    }

    /// Whether those that wait for this are served in order, as space frees.
    fn is_for_space(self) -> bool {
        matches!(self, Self::Room | Self::Agreement)
    }
}

#[derive(Debug)]
pub(super) struct QueuedAppend {
    pub pending: PendingAppend,
    /// The lane that its floor names has denied that stamp.
    pub is_stamp_unknown: bool,
}

/// The appends that cannot be written yet, with one queue for each reason.
#[derive(Debug, Default)]
pub(super) struct WaitQueue {
    /// One for each [`BlockedOn`].
    queues: [VecDeque<QueuedAppend>; 4],
    counts: Shares,
    bytes: Shares,
    bytes_each: Shares<ConnectionId>,
    /// Of those that lately waited for room, how much more the batches cost than the atomic appends.
    batch_lead_bytes: i64,
    /// When an append that had waited long for room was last taken.
    crowded_at: Option<Time>,
    /// For each queue, whether something has happened that may unblock it.
    woken: [bool; 4],
}

impl WaitQueue {
    pub fn wake(&mut self, blocked_on: BlockedOn) {
        self.woken[blocked_on as usize] = true;
    }

    pub fn handle_stamp_unknown(&mut self, stamp: Stamp) {
        for QueuedAppend { pending, is_stamp_unknown } in &mut self.queues[BlockedOn::Clock as usize] {
            *is_stamp_unknown |= pending.append.floor() == stamp;
        }
    }

    pub fn sizes(&self) -> Vec<QueueSize> {
        let size = |blocked_on: BlockedOn| {
            let queue = &self.queues[blocked_on as usize];
            let bytes = queue.iter().map(|it| it.pending.bytes() as u64).sum();
            QueueSize::items(blocked_on.queue_name(), queue.len()).with_bytes(bytes)
        };
        BlockedOn::ALL.map(size).into()
    }

    pub fn is_empty(&self) -> bool {
        self.queues.iter().all(VecDeque::is_empty)
    }

    pub fn has_blocked_on(&self, blocked_on: BlockedOn) -> bool {
        !self.queues[blocked_on as usize].is_empty()
    }

    /// Whether the lane has lately been offered more than it can commit.
    pub fn is_crowded(&self, now: Time) -> bool {
        self.has_blocked_on(BlockedOn::Room)
            || self.crowded_at.is_some_and(|at| now - at < APPEND_QUEUE_TIMEOUT)
    }

    /// Whether the client of an append that has just been taken should be asked to send fewer like it.
    /// Atomic appends take three times as long as batches, so they would lose every contest for room.
    pub fn should_signal_congestion(
        &mut self,
        now: Time,
        blocked_on: BlockedOn,
        pending: &PendingAppend,
    ) -> bool {
        if !blocked_on.is_for_space() || now - pending.arrived < CONGESTION_SIGNAL_DELAY {
            return false;
        }
        let sequence = pending.append.id.sequence;
        let (is_batch, weight) = (sequence == Sequence::Batches, sequence.cost(1, pending.bytes()) as i64);
        if blocked_on == BlockedOn::Room {
            self.crowded_at = Some(now);
            let lead = self.batch_lead_bytes + if is_batch { weight } else { -weight };
            self.batch_lead_bytes = lead.clamp(0, CONGESTION_MEMORY_BYTES);
        }
        is_batch || blocked_on == BlockedOn::Agreement || self.batch_lead_bytes == 0
    }

    /// Queues a new append, or tells its client to retry if the queue is full.
    pub fn admit(&mut self, ctx: &mut NodeContext, blocked_on: BlockedOn, pending: PendingAppend) {
        let own = self.bytes_each.held(pending.from);
        // Those that wait for another lane leave half of the wait queue to this one's.
        let weight = if blocked_on == BlockedOn::Lane { 2 } else { 1 };
        let is_full = !self.counts.admits(pending.principal, MAX_WAITING / weight)
            || !self.bytes.admits(pending.principal, MAX_WAITING_BYTES / weight);
        if is_full || own * weight >= MAX_WAITING_BYTES_EACH {
            reached!("a head had no room for an append");
            return ctx.respond(pending.from, Response::Retry { lane: pending.append.lane });
        }
        self.put(blocked_on, QueuedAppend { pending, is_stamp_unknown: false });
    }

    pub fn put(&mut self, blocked_on: BlockedOn, waiting: QueuedAppend) {
        let PendingAppend { from, principal, .. } = waiting.pending;
        self.counts.add(principal, 1);
        self.bytes.add(principal, waiting.pending.bytes());
        self.bytes_each.add(from, waiting.pending.bytes());
        // Each queue is in order of arrival, which keeps a writer's batches in order.
        let queue = &mut self.queues[blocked_on as usize];
        let arrived = waiting.pending.arrived;
        if queue.back().is_none_or(|last| last.pending.arrived <= arrived) || !blocked_on.is_for_space() {
            queue.push_back(waiting);
        } else {
            queue.insert(queue.partition_point(|other| other.pending.arrived <= arrived), waiting);
        }
    }

    /// How many appends of one queue to try now: none if nothing that could unblock them has happened.
    pub fn begin_turn(&mut self, blocked_on: BlockedOn) -> usize {
        if !blocked_on.is_for_space() && !std::mem::take(&mut self.woken[blocked_on as usize]) {
            0
        } else {
            self.queues[blocked_on as usize].len()
        }
    }

    /// Removes the first append of a queue if `is_open`. Otherwise the queue stays woken, to be tried in a later
    /// round.
    pub fn take(&mut self, blocked_on: BlockedOn, is_open: bool) -> Option<QueuedAppend> {
        self.woken[blocked_on as usize] |= !is_open;
        let waiting = self.queues[blocked_on as usize].pop_front_if(|_| is_open)?;
        let PendingAppend { from, principal, .. } = waiting.pending;
        self.counts.remove(principal, 1);
        self.bytes.remove(principal, waiting.pending.bytes());
        self.bytes_each.remove(from, waiting.pending.bytes());
        Some(waiting)
    }

    pub fn take_overdue(&mut self, now: Time) -> Option<QueuedAppend> {
        let is_overdue = |first: &QueuedAppend| now - first.pending.arrived >= APPEND_QUEUE_TIMEOUT;
        let mut reasons = BlockedOn::ALL.into_iter();
        let blocked_on =
            reasons.find(|blocked_on| self.queues[*blocked_on as usize].front().is_some_and(is_overdue))?;
        self.take(blocked_on, true)
    }
}
