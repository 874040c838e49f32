//! One node's part in one lane: its replica of the lane's log, and the role that it plays.
//!
//! ```text
//!            named head              knows it has every committed record
//!  Idle ───────────────▶ Recovering ────────────────────────────────────▶ Head
//!    │ named follower
//!    └─────────────────▶ Follower             any role ── sealed ──▶ Idle
//! ```

mod follower;
mod recovery;
mod while_head;

use sennit_storage::{OpenError, RecoveredLane};
use sennit_wire::{
    Append, EpochVector, Generation, Index, Lane, NodeId, Origin, Position, ReadAnswer, Record,
    ReplicaReport, Stream, Time,
};

use self::follower::Follower;
use self::recovery::Recovery;
pub(crate) use self::while_head::WhileHead;
use crate::context::{NodeContext, RangeMap};
use crate::diagnostics::{DIAGNOSTICS, QueueSize};
use crate::lane::head::Head;
use crate::lane::log::Log;
use crate::messages::{ReplicaMessage, ReplicaStatus, ReplicationMessage, RetentionMessage};
use crate::state::{Comparison, ControllerEpoch, GenerationHistory, Placement};
use crate::timeouts::COMMIT_QUERY_INTERVAL;

#[derive(Debug)]
enum Role {
    Idle,
    Follower(Follower),
    Recovering(Recovery),
    Head(Box<Head>),
}

impl Role {
    fn name(&self) -> &'static str {
        match self {
            Self::Idle => "idle",
            Self::Follower(_) => "follower",
            Self::Recovering(_) => "recovering",
            Self::Head(_) => "head",
        }
    }

    fn generation(&self) -> Option<Generation> {
        match self {
            Self::Idle => None,
            Self::Follower(follower) => Some(follower.generation),
            Self::Recovering(recovery) => Some(recovery.generation()),
            Self::Head(head) => Some(head.generation()),
        }
    }
}

#[derive(Debug)]
pub(crate) struct Replica {
    log: Log,
    /// The newest generation heard of. It need not be on disk, because a restarted process is a
    /// member of no earlier generation.
    generation: Generation,
    role: Role,
    /// It has seen its generation commit, and has been a member ever since.
    caught_up: bool,
    /// It has stopped being the head, and has dropped requests that clients are waiting on.
    deposed: bool,
    commit_query_at: Time,
}

impl Replica {
    pub fn new(
        lane: Lane,
        recovered: Option<RecoveredLane>,
        ctx: &mut NodeContext,
    ) -> Result<Self, OpenError> {
        let log = Log::recover(lane, recovered, ctx).map_err(|_| OpenError::State(lane))?;
        log.store_key_runs(&mut ctx.store);
        log.recall_commits(ctx);
        let (generation, commit_query_at) = (Generation(0), ctx.now);
        Ok(Self { log, generation, role: Role::Idle, caught_up: false, deposed: false, commit_query_at })
    }

    pub fn log(&self) -> &Log {
        &self.log
    }

    /// The records that are waiting for an earlier one, whose contents `Debug` leaves out.
    #[cfg(test)]
    pub fn early_records(&self) -> Vec<Record> {
        if let Role::Follower(it) = &self.role { it.early.values().cloned().collect() } else { Vec::new() }
    }

    pub fn serves_reads(&self) -> bool {
        self.caught_up && !self.log.has_diverged()
    }

    /// H1: whether its records are known to be the lane's, as of the last generation known to have committed.
    /// It may then give out what it knows to be committed, even while the lane is not serving.
    pub fn is_verified(&self, ctx: &NodeContext) -> bool {
        let (generation, region_uuid) = (self.log.verified_generation(ctx), self.log.state.region_uuid);
        let is_current = |placement: &Placement| generation > Generation(0) && generation >= placement.active;
        !self.log.has_diverged()
            && (!region_uuid.is_known() || region_uuid == ctx.region_uuid())
            && (self.caught_up || ctx.map.placement(self.log.lane).is_some_and(is_current))
    }

    /// Turns a reader away unless the last record that it was sent is in this log, or is sure to be.
    /// After a rollback it would otherwise go on from the same index in another history.
    pub fn refuse_reader(&self, ctx: &NodeContext, seen: Position) -> Option<ReadAnswer> {
        let ((generation_history, tip), is_active) = (self.log.verified_log(ctx), self.is_active(ctx));
        // Outside the lane, this node serves only old records, so a reader may have seen any later one.
        let is_outside = ctx.is_outside(self.log.lane);
        match Comparison::of(seen, generation_history, tip) {
            Comparison::Prefix if is_active || is_outside || seen.index <= tip.index => None,
            Comparison::Diverged if is_active => Some(ReadAnswer::RolledBack),
            _ => Some(ReadAnswer::Elsewhere),
        }
    }

    /// Whether the client that sent an append has yet to check its history against this generation's.
    pub fn needs_history_check(&self, ctx: &NodeContext, append: &Append) -> bool {
        ![0, ctx.map.controller_name(ControllerEpoch::of(self.generation))].contains(&append.controller_epoch)
    }

    /// The newest generation that it has heard of.
    pub fn generation(&self) -> Generation {
        self.generation
    }

    pub fn log_mut(&mut self) -> &mut Log {
        &mut self.log
    }

    pub fn is_idle(&self) -> bool {
        matches!(self.role, Role::Idle)
    }

    pub fn is_follower(&self) -> bool {
        matches!(self.role, Role::Follower(_))
    }

    /// Whether an fsync may let it ack or commit.
    pub fn awaits_sync(&self) -> bool {
        match &self.role {
            Role::Idle => false,
            Role::Follower(follower) => follower.has_unsynced(),
            Role::Recovering(_) => true,
            Role::Head(head) => head.has_records_in_flight(),
        }
    }

    pub fn take_deposed(&mut self) -> bool {
        std::mem::take(&mut self.deposed)
    }

    pub fn as_head(&self) -> Option<&Head> {
        if let Role::Head(head) = &self.role { Some(head) } else { None }
    }

    pub fn head(&mut self) -> Option<(&mut Head, &mut Log)> {
        match &mut self.role {
            Role::Head(head) => Some((head, &mut self.log)),
            _ => None,
        }
    }

    /// Takes up the role that the host's new map gives it.
    pub fn follow_map(&mut self, ctx: &mut NodeContext) {
        let Some(placement) = ctx.map.placement(self.log.lane).cloned() else { return };
        let (generation, head) = (placement.generation(), placement.head().node);
        let before = (self.role.name(), self.role.generation());
        self.seal(ctx, generation);
        if !placement.includes(ctx.setup.me) {
            self.caught_up = false;
        } else if generation == self.generation && matches!(self.role, Role::Idle) {
            self.role = if placement.head() == ctx.setup.me {
                Role::Recovering(Recovery::begin(ctx, &self.log, placement))
            } else {
                Role::Follower(Follower::join(ctx, &self.log, &placement))
            };
        }
        self.log_role_change(before, || match self.role {
            Role::Idle => "the map has a newer generation, without this process".into(),
            _ => format!("the map names {} as head", ctx.map.name_of(head)),
        });
    }

    /// A head logs its own line as it opens its generation.
    fn log_role_change(&self, (was, earlier): (&str, Option<Generation>), reason: impl FnOnce() -> String) {
        if self.role.generation() != earlier {
            let (lane, generation, role, reason) =
                (self.log.lane, self.generation, self.role.name(), reason());
            tracing::info!(target: DIAGNOSTICS, %lane, %generation, role, was, reason, "changing role");
        }
    }

    fn seal(&mut self, ctx: &mut NodeContext, generation: Generation) {
        if generation > self.generation {
            // R3: what it said in the old generation leaves before anything of the new.
            ctx.flush_outbox();
            if matches!(self.role, Role::Head(_)) {
                reached!("a head was deposed");
                self.deposed = true;
            }
            (self.generation, self.role) = (generation, Role::Idle);
        }
    }

    /// Gives back a message for retention, unless that is from an old generation.
    #[must_use]
    pub fn handle(
        &mut self,
        ctx: &mut NodeContext,
        from: NodeId,
        message: ReplicaMessage,
    ) -> Option<RetentionMessage> {
        let ReplicaMessage { generation, body } = message;
        let before = (self.role.name(), self.role.generation());
        self.seal(ctx, generation);
        self.log_role_change(before, || format!("{} is in a newer generation", ctx.map.name_of(from)));
        if generation < self.generation {
            reached!("a message from an old generation was refused");
            return None;
        }
        let is_verified = matches!(body, ReplicationMessage::CommitQuery) && self.is_verified(ctx);
        assert!(self.role.generation().is_none_or(|it| it == generation), "R3: a sealed role got a message");
        let log = &mut self.log;
        match (body, &mut self.role) {
            // The head dropped its first word, if that came before the head had the map.
            (ReplicationMessage::Seal, Role::Follower(follower)) => follower.announce(ctx, log),
            (ReplicationMessage::Seal, _) => {
                log.send(ctx, from, generation, ReplicationMessage::LogStatus(log.status(ctx)))
            }
            (ReplicationMessage::Fetch(theirs), _) => log.send_catch_up(ctx, from, generation, &theirs),
            (ReplicationMessage::LogStatus(theirs), Role::Recovering(recovery)) => {
                recovery.handle_status(ctx.now, from, theirs)
            }
            (ReplicationMessage::AckProbe(probe), Role::Follower(follower)) => {
                follower.handle_probe(ctx, log, probe)
            }
            (ReplicationMessage::CatchUpRequest { log: theirs, .. }, Role::Recovering(recovery)) => {
                recovery.handle_joined(ctx.now, from, theirs)
            }
            (ReplicationMessage::CatchUpRequest { log: theirs, catch_ups }, Role::Head(head)) => {
                head.catch_up(ctx, log, from, &theirs, catch_ups)
            }
            (ReplicationMessage::CatchUp(catch_up), Role::Recovering(_)) => log.accept(ctx, *catch_up),
            (ReplicationMessage::CatchUp(catch_up), Role::Follower(follower)) => {
                follower.accept(ctx, log, *catch_up)
            }
            (ReplicationMessage::Replicate(replicate), Role::Follower(follower)) => {
                ctx.flow.interval.record_replicated(ctx.now, from);
                follower.replicate(ctx, log, replicate)
            }
            (ReplicationMessage::Commit(index), Role::Follower(follower)) => follower.commit(ctx, log, index),
            (ReplicationMessage::Ack(ack), Role::Head(head)) => head.handle_ack(ctx, from, ack),
            (ReplicationMessage::Copied(closed), Role::Head(head)) => {
                head.handle_copied(ctx.now, from, &closed)
            }
            (ReplicationMessage::CatchUp(catch_up), Role::Idle) => {
                log.accept_as_outsider(ctx, generation, *catch_up)
            }
            (ReplicationMessage::Prefetch, Role::Idle) => log.handle_prefetch_order(ctx, generation),
            (ReplicationMessage::KeepChanges, _) => log.recent.keep(ctx.now),
            (ReplicationMessage::CommitQuery, _) if is_verified => {
                log.send_commit_info(ctx, from, generation)
            }
            (ReplicationMessage::CommitInfo(info), Role::Idle) => log.handle_commit_info(ctx, *info),
            (ReplicationMessage::CatchUpPartRequest { id, offset }, _) => {
                if let Some(part) = log.parts.handle_request(ctx, from, id, offset) {
                    log.send(ctx, from, generation, part);
                }
            }
            (ReplicationMessage::CatchUpPart(part), _) => match log.parts.handle_part(ctx, from, part) {
                Some(request @ ReplicationMessage::CatchUpPartRequest { .. }) => {
                    log.send(ctx, from, generation, request)
                }
                Some(body) => return self.handle(ctx, from, ReplicaMessage { generation, body }),
                None => {}
            },
            (ReplicationMessage::KeyRunRequest(name), _) => log.send_key_run(ctx, from, generation, name),
            (ReplicationMessage::KeyRun { name, body }, _) => log.handle_key_run(&mut ctx.store, name, body),
            (ReplicationMessage::Retention(message), _) => return Some(message),
            _ => {}
        }
        None
    }

    /// Takes a member's word for what is committed, so that a former member can hand on the end of
    /// its log.
    pub fn commit_confirmed(
        &mut self,
        ctx: &mut NodeContext,
        generation_history: &GenerationHistory,
        committed: Index,
    ) {
        if matches!(self.role, Role::Idle) {
            self.log.commit_confirmed(ctx, generation_history, committed);
        }
    }

    /// Acts on what the last burst of inputs made possible. `copied` is what this replica has on
    /// disk of each remote stream.
    pub fn advance(&mut self, ctx: &mut NodeContext, copied: &EpochVector) {
        let (lane, generation) = (self.log.lane, self.generation);
        assert!(
            self.role.generation().is_none_or(|it| it == generation),
            "R3: lane {lane} has a sealed role"
        );
        if let Role::Recovering(recovery) = &mut self.role
            && let Some(head) = recovery.advance(ctx, &mut self.log)
        {
            self.role = Role::Head(Box::new(head));
        }
        match &mut self.role {
            Role::Idle | Role::Recovering(_) => return,
            Role::Follower(follower) => follower.advance(ctx, &self.log, copied),
            Role::Head(head) => head.advance(ctx, &mut self.log, copied),
        }
        if !self.caught_up && self.is_active(ctx) {
            (self.caught_up, ctx.known.ranges.is_stale) = (true, true);
        }
    }

    pub fn tick(&mut self, ctx: &mut NodeContext) {
        self.log.parts.tick(ctx);
        self.log.tick_keys(ctx, self.generation);
        self.log.tick_prefetch(ctx, self.generation);
        match &mut self.role {
            Role::Idle => self.query_commits(ctx),
            Role::Follower(_) => {}
            Role::Recovering(recovery) => recovery.tick(ctx, &self.log),
            Role::Head(head) => head.tick(ctx, &self.log),
        }
    }

    /// Asks a member about the lane, if the lane has got beyond what this node has verified, trimmed or archived.
    ///
    /// That resolves a former member's tail too. Every checkpoint repeats a tail, and retention cannot touch it.
    /// Yet it may not just be dropped, since it may be the only copy of some committed records.
    fn query_commits(&mut self, ctx: &mut NodeContext) {
        let (log, lane) = (&self.log, self.log.lane);
        let Some(placement) = ctx.map.placement(lane).filter(|_| ctx.now >= self.commit_query_at) else {
            return;
        };
        let streams = || ctx.setup.cluster.origins().map(|origin| Stream { lane, origin });
        let tail_end = ctx
            .store
            .tail(lane)
            .next_back()
            .map(Record::position)
            .filter(|_| !log.has_forgotten_tail(&ctx.store));
        let lacks_trims = |stream: Stream| {
            log.trimmed_through(stream.origin) < RangeMap::trimmed(ctx, stream)
                || RangeMap::has_newer_cutoffs(ctx, stream)
        };
        // H5: the lease to serve any of the lane's streams needs the trims of them all.
        let is_behind = |stream: Stream| {
            ctx.store.first_held(stream).is_some()
                && (log.verified_generation(ctx) < placement.active
                    || RangeMap::has_newer_archive(ctx, stream)
                    || streams().any(lacks_trims))
        };
        if !log.has_diverged()
            && (tail_end.is_some_and(|last| last.generation < placement.active) || streams().any(is_behind))
        {
            let members = &placement.replica_set.members;
            let member = members[ctx.random.usize(..members.len())].node;
            self.commit_query_at = ctx.now + COMMIT_QUERY_INTERVAL;
            log.send(ctx, member, self.generation, ReplicationMessage::CommitQuery);
        }
    }

    /// Asks for the lane's state, which says what is committed and what is admitted.
    pub fn request_state(&self, ctx: &mut NodeContext) {
        self.log.request_state(ctx, self.generation);
    }

    /// Whether it knows that its generation has committed a record.
    pub fn is_active(&self, ctx: &NodeContext) -> bool {
        !matches!(self.role, Role::Idle) && ctx.tip(self.log.lane).position.generation == self.generation
    }

    /// What the controller should know. `whole` says that it is no learner.
    pub fn status(&self, ctx: &NodeContext, whole: bool) -> ReplicaStatus {
        let lane = self.log.lane;
        let is_named_head = ctx.map.placement(lane).is_some_and(|placement| placement.head() == ctx.setup.me);
        let laggards = match &self.role {
            Role::Head(head) => head.laggards(ctx, &self.log),
            // If the map of the generation that sealed it was lost, nothing else would move the lane on.
            Role::Idle if is_named_head => vec![ctx.setup.me.node],
            _ => Vec::new(),
        };
        let received_bytes =
            ctx.setup.cluster.origins().map(|origin| ctx.store.grown_bytes(Stream { lane, origin })).sum();
        let sent_bytes = ctx.health.sent_bytes(lane);
        let (tip, remote_copies) = (ctx.tip(lane).position, self.compare_remote_copies(ctx).collect());
        let is_crowded = self.as_head().is_some_and(|head| head.is_crowded(ctx.now));
        let is_moving_state = self.is_moving_state(ctx);
        ReplicaStatus {
            lane,
            tip,
            received_bytes,
            sent_bytes,
            whole,
            laggards,
            is_crowded,
            remote_copies,
            is_moving_state,
            has_large_state: self.log.recent.is_state_large(ctx),
            prefetch: self.log.prefetch_status(ctx),
        }
    }

    fn is_moving_state(&self, ctx: &NodeContext) -> bool {
        let mut members = ctx.map.placement(self.log.lane).into_iter().flat_map(Placement::nodes);
        self.log.parts.is_receiving(ctx)
            || members.any(|node| self.log.parts.is_sending(node, self.generation))
    }

    /// Only a serving member compares. Another's log may be one that the lane went on without.
    pub fn compare_remote_copies(&self, ctx: &NodeContext) -> impl Iterator<Item = (Origin, Comparison)> {
        let (generation_history, tip) = (&self.log.state.generation_history, ctx.tip(self.log.lane).position);
        let ends = ctx.known.remote_copies.of_lane(self.log.lane).filter(|_| self.is_active(ctx));
        ends.map(move |(region, end)| (region, Comparison::of(end, generation_history, tip)))
    }

    /// Names the other members, since an operator must know whom to bring back.
    fn why_idle(&self, ctx: &NodeContext) -> String {
        let members =
            ctx.map.placement(self.log.lane).into_iter().flat_map(|placement| placement.replica_set.nodes());
        let others = members
            .filter(|node| *node != ctx.setup.me.node)
            .map(|node| format!("{} and ", ctx.map.name_of(node)));
        format!(
            "{} has restarted, and needs {}a controller",
            ctx.map.name_of(ctx.setup.me.node),
            others.collect::<String>()
        )
    }

    /// Why the lane is not serving, for the log. A follower leaves that to its head.
    pub fn stall(&self, ctx: &NodeContext) -> Option<String> {
        let is_placed = ctx.map.placement(self.log.lane).is_some_and(|it| it.has_node(ctx.setup.me.node));
        let is_spoken_for = matches!(self.role, Role::Follower(_)) && !self.log.has_diverged();
        if is_placed && !is_spoken_for { self.why_waiting(ctx) } else { None }
    }

    pub fn queues(&self) -> impl Iterator<Item = QueueSize> {
        let queues = match &self.role {
            Role::Idle | Role::Recovering(_) => Vec::new(),
            Role::Follower(follower) => vec![QueueSize::items("early_records", follower.early.len())],
            Role::Head(head) => head.queues(),
        };
        queues.into_iter().map(|queue| QueueSize { lane: Some(self.log.lane), ..queue })
    }

    fn why_waiting(&self, ctx: &NodeContext) -> Option<String> {
        match &self.role {
            _ if self.is_active(ctx) => self.as_head().and_then(|head| head.stall(ctx)),
            _ if self.log.has_diverged() => {
                Some("its disk holds records that the lane has gone on without".into())
            }
            Role::Idle => Some(self.why_idle(ctx)),
            Role::Recovering(recovery) => Some(recovery.why_waiting(ctx, &self.log)),
            Role::Follower(_) | Role::Head(_) => Some("not every member has joined yet".into()),
        }
    }

    pub fn report(&self, ctx: &NodeContext) -> ReplicaReport {
        ReplicaReport {
            lane: self.log.lane,
            generation: self.generation,
            head: matches!(self.role, Role::Head(_) | Role::Recovering(_)),
            waiting: self.why_waiting(ctx),
            tip: *ctx.tip(self.log.lane),
            trimmed: self.log.state.retention.trimmed(),
            expired: self.log.state.retention.default_cutoffs(),
            reservations: if let Role::Head(head) = &self.role {
                head.reservation_reports(ctx.now)
            } else {
                Vec::new()
            },
            final_epoch: self.as_head().and_then(|head| head.final_epoch(ctx)),
            keys: self.log.state.keys.len(),
            key_capacity: ctx.key_capacity(self.log.lane),
            refuses_producers: self.as_head().map(|head| head.draft()).is_some_and(|draft| {
                let capacity = ctx.setup.tuning.remembered_producers as usize;
                draft.state.producers.is_refusing(capacity, draft.producer_time_ms())
            }),
            ..ReplicaReport::default()
        }
    }
}
