//! A lane's head: it turns requests into records, and answers when those are committed.
//!
//! ```text
//! request ─▶ append: deduplicates, validates, or queues it
//!         ─▶ RecordBuilder: stamps it into the draft, which is the next record
//!         ─▶ Pipeline: writes the record, and replicates it
//!         ─▶ OnCommit: sends the answer, once every member has fsynced the record
//! ```
//!
//! Every outcome waits for a committed record (R9). A deposed head can commit nothing, so it gives none.
//!
//! It knows nothing of topics' definitions, settings, the opening of epochs, or retention. Those [borrow](lending) it.

mod append;
mod drain;
mod handover;
mod key_clock;
mod lending;
mod lost_copies;
mod lost_keys;
mod overrule;
mod pipeline;
mod progress;
mod read_index;
mod topics;
mod wanted_clock;

use std::collections::VecDeque;

use sennit_wire::{
    Anchor, Epoch, EpochVector, Generation, Lane, NodeId, Position, Principal, Receipt, Refusal, Request,
    ReservationReport, Response, Stamp, Time, WriterId, WriterState,
};

use self::append::{BlockedOn, WaitQueue};
use self::handover::Handovers;
use self::key_clock::KeyClock;
pub(crate) use self::lending::{CommittedRun, Opening};
pub(crate) use self::lost_copies::can_mark_lost_copies;
use self::pipeline::Pipeline;
use self::read_index::ReadIndex;
use self::topics::ShardQuery;
pub(crate) use self::topics::send_to_region;
use self::wanted_clock::WantedClock;
use crate::context::{NodeContext, RemoteRegions};
use crate::diagnostics::QueueSize;
use crate::lane::atomic::{Coordinator, Locking, Outbox, Participant, TagQueue};
use crate::lane::log::{Log, OnCommit, PendingAppend, RecordBuilder, RegionAction};
use crate::messages::{
    Ack, AtomicMessage, AtomicMessages, ClockUpdate, ConnectionId, HeadMessage, LaneProgress, LogStatus,
    ToCoordinator, ToParticipant,
};
use crate::state::{Change, KeyClaim, Placement, WriterName};
use crate::timeouts::{CLOCK_QUERY_INTERVAL, PROGRESS_REPORT_INTERVAL};

/// A head takes no appends while its disk is this far behind, so that overload queues at the clients
/// and not in front of the records that other heads are waiting for.
const MAX_UNSYNCED_BYTES: u64 = 12 << 20;

/// With this many proposals waiting for the end of the draft, they are taken at once.
const MAX_PROPOSALS: usize = 4096;

/// How many requests a [`FenceRequestCache`] keeps.
const REMEMBERED: usize = 256;

#[derive(Debug)]
pub(crate) struct Head {
    lane: Lane,
    builder: RecordBuilder,
    pipeline: Pipeline,
    wait_queue: WaitQueue,
    shard_queries: Vec<ShardQuery>,
    handovers: Handovers,
    read_index: ReadIndex,
    fence_requests: FenceRequestCache,
    key_clock: KeyClock,
    coordinator: Coordinator,
    participant: Participant,
    /// Those that the draft will take as it becomes a record. See [`Self::take_proposals`].
    proposals: Vec<(Lane, ToParticipant)>,
    tag_queue: TagQueue,
    outbox: Outbox,
    opening: Opening,
    /// Those whose records are committed.
    region_actions: Vec<RegionAction>,
    committed_runs: Vec<CommittedRun>,
    wanted_clock: WantedClock,
    clock_query_at: Time,
    /// What the epoch lane was last told. It is forgotten now and then, in case that was lost.
    reported: Option<LaneProgress>,
    /// Every lane's generation, to notice when one has a new head.
    generations: Vec<Generation>,
}

impl Head {
    /// Opens a generation on top of a log that has every committed record, unless it `may_lack_records` by an overrule.
    pub fn open(
        ctx: &mut NodeContext,
        log: &Log,
        placement: &Placement,
        is_fork: bool,
        may_lack_records: bool,
    ) -> Self {
        let (lane, last) = (log.lane, ctx.store.last(log.lane).generation);
        assert_eq!(placement.head(), ctx.setup.me, "R2: lane {lane}: the process that opens a generation");
        assert!(placement.overruled || last >= placement.active, "R6: lane {lane} opens on a log of {last}");
        let is_new_controller = last.controller_epoch() != placement.generation().controller_epoch();
        assert!(is_fork || !(is_new_controller || placement.overruled), "R8: lane {lane} hides a fork");
        let reason = if placement.overruled {
            "an operator overruled the lane"
        } else {
            "its log has every committed record"
        };
        reached!("a head began a generation");
        tracing::info!(%lane, generation = %placement.generation(), is_fork, reason, "leading");
        ctx.totals.generations += 1;
        log.recall_commits(ctx);
        let (mut builder, inherited) = RecordBuilder::new(ctx, log, placement.generation());
        let mut pipeline = Pipeline::new(ctx, log.lane, placement);
        if !builder.state.region_uuid.is_known() {
            builder.change(ctx, Change::SetRegionUuid(ctx.region_uuid()));
        }
        if is_fork {
            let index = ctx.store.last(log.lane).index + 1;
            builder.change(ctx, Change::Fork(Position { generation: placement.generation(), index }));
        }
        let is_epoch_lane = lane == ctx.setup.layout.epoch_lane();
        if placement.overruled {
            overrule::doubt_state(ctx, &mut builder);
        }
        if may_lack_records && !is_epoch_lane {
            lost_copies::mark(ctx, &mut builder);
        }
        builder.finish(ctx);
        pipeline.send(ctx, &mut builder);
        for lane in ctx.setup.layout.all_lanes().filter(|lane| *lane != log.lane) {
            ctx.send_to_head(lane, HeadMessage::Opened(log.lane));
        }
        Self {
            lane: log.lane,
            coordinator: Coordinator::inherit(ctx.now, &mut builder, inherited.decisions),
            participant: Participant::inherit(ctx.now, inherited.reservations),
            proposals: Vec::new(),
            builder,
            pipeline,
            wait_queue: WaitQueue::default(),
            shard_queries: Vec::new(),
            handovers: Handovers::default(),
            read_index: ReadIndex::default(),
            fence_requests: FenceRequestCache::default(),
            key_clock: KeyClock::new(ctx.now),
            tag_queue: TagQueue::default(),
            outbox: Outbox::default(),
            opening: Opening { is_fork, is_overruled: placement.overruled },
            region_actions: Vec::new(),
            committed_runs: Vec::new(),
            wanted_clock: WantedClock::default(),
            clock_query_at: ctx.now,
            reported: None,
            generations: ctx.map.lanes.iter().map(Placement::generation).collect(),
        }
    }

    pub fn handle_request(
        &mut self,
        ctx: &mut NodeContext,
        from: ConnectionId,
        principal: Principal,
        request: Request,
    ) {
        match request {
            Request::Append(append) => {
                assert!(!ctx.is_rolled_back(), "C7: a region that has lost entries took an append");
                let claim = KeyClaim::of(principal, &append).map(Box::new);
                let (arrived, timing) = (ctx.now, None);
                self.submit(ctx, PendingAppend { from, principal, append, claim, arrived, timing })
            }
            Request::Fence { id, writer, .. } => self.fence(ctx, from, principal, id, writer),
            Request::AdvanceClock { stamp, .. } => self.handle_advance_clock(ctx, stamp),
            Request::End { id, selection, .. } if !selection.fits(ctx.setup.layout) => {
                ctx.respond(from, Response::Refused { id, refusal: Refusal::Malformed })
            }
            Request::End { id, selection, .. } => {
                self.read_index.add(ctx.now, from, principal, id, selection, self.pipeline.next_barrier())
            }
            _ => {}
        }
    }

    fn fence(
        &mut self,
        ctx: &mut NodeContext,
        to: ConnectionId,
        principal: Principal,
        id: u64,
        writer: WriterId,
    ) {
        let name = (principal, writer.key);
        if !self.builder.state.dedup.has_room_for(name) {
            return ctx.respond(to, Response::Refused { id, refusal: Refusal::TooManyWriters });
        }
        if !self.has_room(ctx) || self.awaits_handover() {
            return ctx.respond(to, Response::Retry { lane: self.lane });
        }
        let newest = self.builder.state.dedup.writer_state(name, Stamp::ZERO).incarnation;
        // An overrule may have lost this count, which the other lanes still have. Its time in milliseconds is above it.
        let floor = newest.max(self.builder.state.numberings.overruled_ms);
        let incarnation = match writer.incarnation {
            0 => self.fence_requests.incarnation((to, id, name), floor),
            given => given,
        };
        self.builder.change(ctx, Change::Fence { name, incarnation });
        if newest == 0 {
            self.builder.change(ctx, Change::NewName(name));
        }
        let fence = self.builder.stamp(ctx.now, Stamp::ZERO, 1);
        let state = &self.builder.state;
        let known = state.numberings.complete(name, state.dedup.writer_state(name, fence));
        let writer_state = Box::new(WriterState { regions_fence: self.builder.fence(), ..known });
        assert_eq!(writer_state.incarnation, newest.max(incarnation), "D4: a fence only rises");
        self.builder.on_commit(OnCommit::Respond(to, Response::Fenced { id, writer_state }));
    }

    /// Asks for the clock of the lane that a stamp names, and for the epoch lane's in case that one is down.
    fn query_clock(&mut self, ctx: &mut NodeContext, unknown: Stamp) {
        if ctx.now >= self.clock_query_at {
            self.clock_query_at = ctx.now + CLOCK_QUERY_INTERVAL;
            let query = HeadMessage::ClockQuery {
                from: self.lane,
                admissions: self.builder.state.admissions.count(),
                unknown,
            };
            ctx.send_to_head(unknown.lane(), query.clone());
            ctx.send_to_head(ctx.setup.layout.epoch_lane(), query);
        }
    }

    pub fn handle(&mut self, ctx: &mut NodeContext, log: &Log, message: HeadMessage) {
        match message {
            HeadMessage::ClockQuery { from, admissions, unknown } => {
                self.send_clock_update(ctx, log, from, admissions);
                // A lane speaks for its own stamps. Only the epoch lane knows that no split has added another.
                let is_unissued = match unknown.lane() {
                    lane if lane == self.lane => unknown > self.builder.clock.newest(),
                    lane => {
                        self.lane == ctx.setup.layout.epoch_lane()
                            && !ctx.setup.layout.has_lane(lane)
                            && !self.builder.layout().has_lane(lane)
                    }
                };
                // A deposed head would deny its successor's stamps, so a denial waits for a commit.
                if is_unissued && self.has_room(ctx) {
                    self.builder.on_commit(OnCommit::SendStampUnknown(from, unknown));
                }
            }
            HeadMessage::StampUnknown(stamp) => self.wait_queue.handle_stamp_unknown(stamp),
            HeadMessage::ClockUpdate { from, clock_update, steps } => {
                self.handle_clock_update(ctx, from, &clock_update, &steps)
            }
            HeadMessage::Opened(lane) => self.handle_new_head(ctx, lane),
            HeadMessage::ShardUnknown { region, shard, asked } => {
                self.handle_shard_unknown(region, shard, asked)
            }
            HeadMessage::HandoverQuery(query) => self.handle_handover_query(query),
            HeadMessage::Handover(page) => self.handle_handover(ctx, *page),
            HeadMessage::DeletedQuery => ctx.send_to_head(
                ctx.setup.layout.epoch_lane(),
                HeadMessage::Deleted(self.lane, log.state.deleted_shards),
            ),
            HeadMessage::ShardCounts(topics) => self.handle_shard_counts(ctx, topics),
            // E1: the epoch lane takes the topics to mean that it has this lane's admissions too.
            HeadMessage::KnownTopicsQuery { admissions } if self.pipeline.is_active(ctx) => {
                self.send_clock_update(ctx, log, ctx.setup.layout.epoch_lane(), admissions);
                self.send_known_topics(ctx);
            }
            // The server gives the rest to the region's head, or to retention.
            _ => {}
        }
    }

    pub fn send_clock_update(&self, ctx: &mut NodeContext, log: &Log, to: Lane, their_admissions: u64) {
        if self.pipeline.is_active(ctx) {
            let splits = log.state.splits.clone();
            let clock_update = ClockUpdate { splits, ..ClockUpdate::since(ctx, log, their_admissions) };
            ctx.send_to_head(
                to,
                HeadMessage::ClockUpdate { from: self.lane, clock_update, steps: AtomicMessages::default() },
            );
        }
    }

    fn handle_clock_update(
        &mut self,
        ctx: &mut NodeContext,
        from: Lane,
        clock_update: &ClockUpdate,
        steps: &AtomicMessages,
    ) {
        // A head that cannot commit must not pile up records.
        if self.pipeline.is_at_hard_limit() {
            return;
        }
        if !self.builder.adopt(ctx, clock_update) {
            reached!("a clock update skipped some admissions");
            self.query_clock(ctx, Stamp::new(Epoch(0), 0, from, ctx.setup.origin));
        }
        self.wait_queue.wake(BlockedOn::Clock);
        let commit = Anchor { lane: from, position: clock_update.position };
        // A8: a lane follows the record behind each step that it acts on. The steps will be repeated.
        if !ctx.is_of_present_controller(commit) {
            return;
        }
        ctx.hear_of_commit(commit);
        for step in steps.iter() {
            match step {
                // C11: the lane may have reported its final epoch. The coordinator gives up in time.
                AtomicMessage::ToParticipant(step)
                    if step.proposal().is_some() && RemoteRegions::is_home_retiring(ctx) => {}
                // A full disk answers at once, since it makes few records.
                AtomicMessage::ToParticipant(step)
                    if step.proposal().is_some() && !self.pipeline.is_disk_full(ctx) =>
                {
                    self.proposals.push((from, step))
                }
                step => self.handle_atomic(ctx, from, step),
            }
        }
        if self.proposals.len() >= MAX_PROPOSALS {
            self.take_proposals(ctx);
        }
    }

    /// Opens the reservations that have been proposed since the last record. A reservation holds back readers until
    /// the record after the next, so they are stamped last in their record. Then they hold back none of its entries,
    /// nor the decisions that were stamped meanwhile.
    fn take_proposals(&mut self, ctx: &mut NodeContext) {
        if self.awaits_handover() {
            // Their coordinators will propose the rest again.
            return self.proposals.truncate(MAX_PROPOSALS);
        }
        for (from, proposal) in std::mem::take(&mut self.proposals) {
            self.handle_atomic(ctx, from, AtomicMessage::ToParticipant(proposal));
        }
    }

    /// Handles one message of an atomic append. A full disk refuses the append unless it is already decided.
    fn handle_atomic(&mut self, ctx: &mut NodeContext, from: Lane, step: AtomicMessage) {
        let Self { builder, outbox, coordinator, participant, tag_queue, pipeline, wait_queue, .. } = self;
        let is_refusable = matches!(
            step,
            AtomicMessage::ToParticipant(
                ToParticipant::Propose(_) | ToParticipant::TryPropose(_) | ToParticipant::ProposeKeyed { .. }
            ) | AtomicMessage::ToCoordinator(ToCoordinator::Proposed { .. })
        );
        // The full member is about to be replaced, and the coordinator will propose again.
        if is_refusable && pipeline.awaits_disk(ctx) {
            return;
        }
        match step {
            AtomicMessage::ToParticipant(
                ToParticipant::Propose(proposal)
                | ToParticipant::TryPropose(proposal)
                | ToParticipant::ProposeKeyed { proposal, .. },
            ) if pipeline.is_disk_full(ctx) => {
                let attempt = proposal.attempt;
                outbox.add(from, &AtomicMessage::ToCoordinator(ToCoordinator::DiskFull { attempt }))
            }
            AtomicMessage::ToParticipant(step) => {
                if matches!(step, ToParticipant::AbortInDoubt { .. }) {
                    lost_keys::log_overrules(ctx, builder);
                }
                participant.handle(ctx, builder, tag_queue, from, step)
            }
            AtomicMessage::ToCoordinator(step) => {
                if let ToCoordinator::Proposed { attempt, .. } = step
                    && pipeline.is_disk_full(ctx)
                {
                    coordinator.refuse(ctx, builder, outbox, attempt, Refusal::DiskFull);
                }
                if coordinator.record_answer(ctx.now, from) {
                    wait_queue.wake(BlockedOn::Lane);
                }
                coordinator.handle(ctx, builder, outbox, tag_queue, from, step)
            }
        }
        builder.finish_if_full(ctx);
        // The store counts only the records that it has been given.
        pipeline.send(ctx, builder);
    }

    /// Judges again, in order, the attempts that wait for tags, if a lock may have been released.
    fn retry_tag_waiters(&mut self, ctx: &mut NodeContext) {
        let Self { builder, outbox, coordinator, participant, tag_queue, pipeline, .. } = self;
        for waiter in tag_queue.take_woken(ctx) {
            let attempt = waiter.attempt;
            match (&waiter.shards, pipeline.is_disk_full(ctx)) {
                (Some(_), true) => outbox.add(
                    waiter.coordinator,
                    &AtomicMessage::ToCoordinator(ToCoordinator::DiskFull { attempt }),
                ),
                (Some(_), false) => {
                    participant.reserve_tagged(ctx, builder, tag_queue, waiter, Locking::InOrder)
                }
                (None, true) => coordinator.refuse(ctx, builder, outbox, attempt, Refusal::DiskFull),
                (None, false) => coordinator.resume(ctx, builder, outbox, tag_queue, attempt),
            }
            builder.finish_if_full(ctx);
            pipeline.send(ctx, builder);
        }
    }

    pub fn catch_up(
        &mut self,
        ctx: &mut NodeContext,
        log: &mut Log,
        node: NodeId,
        theirs: &LogStatus,
        catch_ups: u32,
    ) {
        self.pipeline.catch_up(ctx, log, node, theirs, catch_ups);
    }

    pub fn handle_ack(&mut self, ctx: &mut NodeContext, from: NodeId, ack: Ack) {
        self.pipeline.handle_ack(ctx, from, ack);
    }

    pub fn handle_copied(&mut self, now: Time, from: NodeId, closed: &EpochVector) {
        self.pipeline.handle_copied(now, from, closed);
    }

    /// Stops waiting for answers from heads that have been replaced.
    pub fn follow_map(&mut self, ctx: &NodeContext) {
        let generations = ctx.map.lanes.iter().map(Placement::generation).collect();
        let before = std::mem::replace(&mut self.generations, generations);
        for ((lane, placement), known) in ctx.map.placements().zip(before) {
            if known != placement.generation() {
                self.handle_new_head(ctx, lane);
            }
        }
    }

    /// Has unanswered messages sent again to a lane with a new head. The map and that head's own announcement can
    /// come in either order, so both call this.
    fn handle_new_head(&mut self, ctx: &NodeContext, lane: Lane) {
        self.coordinator.handle_new_head(ctx, lane);
        self.participant.handle_new_head(ctx.now, lane);
        self.wait_queue.wake(BlockedOn::Clock);
        self.wait_queue.wake(BlockedOn::Lane);
        self.reported = None;
    }

    /// Commits what every member has fsynced, sends the answers that waited for that, and reports to the epoch lane.
    /// `copied` is the newest epoch of each origin that this replica has wholly on disk.
    pub fn advance(&mut self, ctx: &mut NodeContext, log: &mut Log, copied: &EpochVector) {
        while let Some(actions) = self.pipeline.commit_next(ctx, log) {
            actions.into_iter().for_each(|action| self.run_on_commit(ctx, action));
            self.wait_queue.wake(BlockedOn::Clock);
        }
        if !self.pipeline.is_at_hard_limit() && !self.pipeline.awaits_disk(ctx) {
            self.retry_tag_waiters(ctx);
        }
        self.advance_handovers(ctx, log);
        self.retry_waiting(ctx);
        self.advance_wanted_clock(ctx);
        if self.pipeline.is_active(ctx) {
            self.read_index.advance(ctx, log, self.pipeline.passed_barrier());
            if ctx.flow.interval.is_turn() {
                self.report_progress(ctx, log, copied);
            }
        }
        self.pipeline.send(ctx, &mut self.builder);
        if !ctx.flow.interval.gathers_steps() || self.outbox.is_urgent() {
            self.outbox.send(ctx, log);
        }
    }

    fn run_on_commit(&mut self, ctx: &mut NodeContext, action: OnCommit) {
        assert!(self.pipeline.is_active(ctx), "R9: lane {}: its head spoke before it committed", self.lane);
        match action {
            OnCommit::Respond(to, response) => {
                let response = self.anchored(ctx, response);
                ctx.respond(to, response)
            }
            OnCommit::RespondToRun(to, receipt, place) => {
                let receipt = self.anchored(ctx, receipt);
                self.committed_runs.push(CommittedRun { to, receipt, place })
            }
            OnCommit::SendSteps(to, steps) => self.outbox.add_encoded(to, steps),
            OnCommit::Region(action) => self.region_actions.push(action),
            OnCommit::SendStampUnknown(lane, stamp) => {
                ctx.send_to_head(lane, HeadMessage::StampUnknown(stamp))
            }
        }
    }

    /// Gives a receipt the record that has just been committed.
    fn anchored(&self, ctx: &mut NodeContext, mut response: Response) -> Response {
        if let Response::Receipt { receipt: Receipt::Stamped(stamp), .. } = response {
            assert!(stamp <= ctx.tip(self.lane).clock, "R9: {stamp} was acknowledged, and not committed");
        }
        if let Response::Receipt { position, signature, .. } = &mut response {
            *position = ctx.tip(self.lane).position;
            *signature = ctx.sign_commit(Anchor { lane: self.lane, position: *position });
        }
        response
    }

    /// Finishes the draft if the batch interval is over and the pipeline can take a record, and sends all finished
    /// records.
    pub fn end_round(&mut self, ctx: &mut NodeContext, is_draft_due: bool) {
        if is_draft_due && self.pipeline.is_ready(ctx) {
            self.take_proposals(ctx);
        }
        if !is_draft_due && !self.builder.is_blank() {
            reached!("a draft waited until the next batch interval");
        } else if !self.builder.is_blank() && self.pipeline.is_ready(ctx) {
            self.key_clock.log_if_due(ctx, &mut self.builder);
            self.builder.finish(ctx);
        }
        self.pipeline.send(ctx, &mut self.builder);
        if ctx.flow.interval.sends_barriers() {
            self.pipeline.send_barrier(ctx);
        }
        if ctx.flow.interval.is_start() {
            self.pipeline.send_commit(ctx);
        }
    }

    /// Whether another append may be written: the disk is keeping up, and the lane's commit window is open.
    pub fn has_room(&self, ctx: &NodeContext) -> bool {
        ctx.store.unsynced_bytes() < MAX_UNSYNCED_BYTES
            && self.pipeline.has_room(ctx, self.builder.unsent_bytes())
            && !self.pipeline.awaits_disk(ctx)
    }

    pub fn generation(&self) -> Generation {
        self.builder.generation
    }

    pub fn uncommitted_bytes(&self) -> usize {
        self.pipeline.bytes()
    }

    pub fn tick(&mut self, ctx: &mut NodeContext, log: &Log) {
        self.pipeline.tick(ctx);
        self.read_index.tick(ctx, &self.participant);
        self.reported.take_if(|_| ctx.is_period_start(PROGRESS_REPORT_INTERVAL));
        self.wait_queue.wake(BlockedOn::Clock);
        self.tag_queue.wake();
        self.tick_keys(ctx, log);
        self.builder.tick_producer_clock(ctx.now);
        self.tick_shard_queries(ctx);
        if self.pipeline.is_active(ctx) {
            self.participant.tick(ctx, &self.builder, &mut self.outbox);
            for pending in self.coordinator.tick(ctx, &self.builder, &mut self.outbox) {
                self.resubmit(ctx, pending);
            }
        }
    }

    fn tick_keys(&mut self, ctx: &NodeContext, log: &Log) {
        // The log may have fetched runs, or have frozen the same ones as the record builder.
        let was_lacking = self.builder.state.keys.missing_runs().next().is_some();
        self.builder.state.keys.share_bodies(&log.state.keys);
        let has_room = self.pipeline.is_active(ctx) && !self.pipeline.is_at_hard_limit();
        self.key_clock.tick(ctx, &mut self.builder, has_room);
        if has_room {
            lost_keys::log_overrules(ctx, &mut self.builder);
        }
        let has_ended_doubt = has_room && lost_keys::forget_if_known(ctx, &mut self.builder);
        if has_ended_doubt || (was_lacking && self.builder.state.keys.missing_runs().next().is_none()) {
            self.wait_queue.wake(BlockedOn::Lane);
        }
    }

    pub fn is_crowded(&self, now: Time) -> bool {
        self.wait_queue.is_crowded(now)
    }

    /// The members, perhaps the head itself, that have kept the lane waiting for too long.
    pub fn laggards(&self, ctx: &NodeContext, log: &Log) -> Vec<NodeId> {
        if self.is_blocked_by_own_disk(ctx) {
            return vec![ctx.setup.me.node];
        }
        self.pipeline.laggards(ctx, log)
    }

    /// Members are compared by the records in flight. A head whose disk is too far behind makes none, and would never be found.
    fn is_blocked_by_own_disk(&self, ctx: &NodeContext) -> bool {
        self.pipeline.records() == 0
            && self.wait_queue.has_blocked_on(BlockedOn::Room)
            && ctx.store.unsynced_bytes() >= MAX_UNSYNCED_BYTES
            && u128::from(ctx.health.disk_busy_ms(ctx.now)) >= ctx.setup.tuning.failure_timeout.as_millis()
    }

    pub fn stall(&self, ctx: &NodeContext) -> Option<String> {
        self.pipeline.stall(ctx)
    }

    pub fn queues(&self) -> Vec<QueueSize> {
        let mut queues = self.wait_queue.sizes();
        queues.extend([
            QueueSize::bytes("draft", self.builder.unsent_bytes() as u64),
            QueueSize::items("uncommitted", self.pipeline.records()).with_bytes(self.pipeline.bytes() as u64),
            QueueSize::items("ends", self.read_index.waiting()),
            QueueSize::items("atomic_attempts", self.coordinator.under_way()),
            QueueSize::items("proposals", self.proposals.len()),
            QueueSize::items("reservations", self.participant.open_count()),
            QueueSize::items("tag_waiters", self.tag_queue.waiting()),
        ]);
        queues
    }

    pub fn reservation_reports(&self, now: Time) -> Vec<ReservationReport> {
        self.participant.reports(now)
    }
}

/// Who asked, under which id, and for which name.
type FenceRequest = (ConnectionId, u64, WriterName);

/// The latest requests for a new incarnation of a named writer.
///
/// A client repeats its request if the answer is slow. Were each repeat to make a newer incarnation,
/// the client would be fenced by itself, begin again, and never get in.
#[derive(Debug, Default)]
pub(super) struct FenceRequestCache(VecDeque<(FenceRequest, u64)>);

impl FenceRequestCache {
    /// The next incarnation after `newest`, unless that one was made for this very request.
    pub fn incarnation(&mut self, request: FenceRequest, newest: u64) -> u64 {
        if self.0.contains(&(request, newest)) {
            return newest;
        }
        if self.0.len() == REMEMBERED {
            self.0.pop_front();
        }
        let next = newest.saturating_add(1);
        self.0.push_back((request, next));
        next
    }
}
