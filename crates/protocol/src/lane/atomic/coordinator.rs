//! The lane that decides an atomic append. It holds no reservation, so it can always give up.
//!
//! See journal/67.

use std::collections::{BTreeMap, hash_map};

use rustc_hash::{FxHashMap, FxHashSet};
use sennit_wire::{
    Anchor, AppendId, Body, CommitHeader, Lane, Layout, MAX_TAGS, Receipt, Refusal, Shard, Shards, Stamp,
    Tagging, Tags, Time, keys_of,
};
use smallvec::SmallVec;

use super::guards::{Locking, TagQueue, Verdict, Waiter};
use super::{Backoff, Outbox};
use crate::context::NodeContext;
use crate::lane::log::{PendingAppend, RecordBuilder, ReplyTo, untagged_keys};
use crate::messages::{AtomicMessage, ConnectionId, KeyTags, Proposal, ToCoordinator, ToParticipant};
use crate::state::{AtomicEntry, Attempt, Decision, DedupStatus, LoggedAt};
use crate::timeouts::{ATTEMPT_TIMEOUT, CLIENT_SILENCE_TIMEOUT, SLOW_ATTEMPT_TIMEOUT};

/// At 25 ms each, this lets one lane decide 160,000 a second.
pub const MAX_UNDER_WAY: usize = 4096;
const MAX_BYTES: usize = 16 << 20;

/// How many retries of one append may wait for its receipt.
const MAX_WAITING_RETRIES: usize = 64;

#[derive(Debug, Default)]
pub(crate) struct Coordinator {
    next_number: u64,
    undecided: FxHashMap<Attempt, Box<Undecided>>,
    /// Their callers, so that one who asks again begins no second attempt.
    callers: FxHashSet<(ConnectionId, AppendId)>,
    /// The payloads of the undecided and the unfinished.
    bytes: usize,
    /// The lane's decisions that some reservation has yet to hear, as of the builder's draft.
    unfinished: FxHashMap<Attempt, Box<Unfinished>>,
    /// The same by their entries' stamps. Under overload, clients repeat thousands of appends at once.
    attempts_by_stamp: FxHashMap<Stamp, Attempt>,
    /// When each lane last answered.
    heard: FxHashMap<Lane, Time>,
    /// Lanes that let an attempt time out. Nothing is proposed for them until they answer again.
    suspects: BTreeMap<Lane, Backoff>,
    /// The shards for which other lanes have asked for keys. Later attempts bring theirs unasked.
    watched_elsewhere: FxHashSet<Shard>,
}

#[derive(Debug)]
struct Undecided {
    pending: PendingAppend,
    /// As it began. It is refused if the lane has split again by its decision.
    layout: Layout,
    /// Each participant in ascending order, and its reservation once that is known.
    reservations: SmallVec<[(Lane, Option<Stamp>); 2]>,
    locking: Locking,
    keys: KeyTags,
    /// Stands for the append's own once its keys are added.
    with_keys: Option<Box<Tagging>>,
    backoff: Backoff,
}

#[derive(Debug)]
struct Unfinished {
    decision: Decision,
    logged: LoggedAt,
    awaited: SmallVec<[Lane; 2]>,
    /// What its callers will be told. An overrule that may have cost a participant the entry makes it "too old".
    receipt: Receipt,
    reply_tos: SmallVec<[ReplyTo; 1]>,
    backoff: Backoff,
}

impl Unfinished {
    /// The outcome for each participant that has yet to finish.
    fn outcomes(&self, attempt: Attempt) -> impl Iterator<Item = (Lane, AtomicMessage)> {
        let Decision { entry, reservations } = &self.decision;
        let commit = move |reservation| {
            AtomicMessage::ToParticipant(ToParticipant::Commit { attempt, reservation, entry: entry.clone() })
        };
        reservations
            .iter()
            .filter(|(lane, _)| self.awaited.contains(lane))
            .map(move |&(lane, reservation)| (lane, commit(reservation)))
    }

    /// A8: whether the decision's record has the entry. An overruled participant then learns if it has lost its copy.
    fn is_shared_by(&self, layout: Layout, here: Lane) -> bool {
        let Decision { entry, reservations } = &self.decision;
        entry.shards.iter().any(|shard| layout.lane_at(*shard, entry.stamp) == here)
            && reservations.iter().all(|(lane, _)| *lane != here)
    }

    /// Sends the outcomes again, if the decision is committed.
    fn announce(&self, ctx: &NodeContext, builder: &RecordBuilder, outbox: &mut Outbox, attempt: Attempt) {
        if builder.has_committed(ctx, self.logged) {
            self.outcomes(attempt).for_each(|(lane, step)| outbox.add(lane, &step));
        }
    }
}

fn parts(pending: &PendingAppend) -> (&Shards, &bytes::Bytes) {
    let Body::Atomic { shards, data, .. } = &pending.append.body else {
        unreachable!("only atomic appends are decided")
    };
    (shards, data)
}

/// For each other lane among these, a record that has all of this lane's finished appends. A participant names one as it
/// finishes, and the record that logs the finish [follows](crate::state::Change::Follows) it, so a later head knows it too.
fn anchors(ctx: &NodeContext, builder: &RecordBuilder, lanes: impl Iterator<Item = Lane>) -> Vec<Anchor> {
    let others = lanes.filter(|lane| *lane != builder.stream.lane);
    let mut anchors = Vec::from_iter(
        others.filter_map(|lane| Some(Anchor { lane, position: *ctx.known.remembered.commits.get(&lane)? })),
    );
    anchors.sort_unstable();
    anchors.dedup();
    anchors
}

impl Coordinator {
    /// Undecided attempts died with the old head. Its decisions are carried through.
    pub fn inherit(now: Time, builder: &mut RecordBuilder, decisions: FxHashMap<Attempt, Decision>) -> Self {
        let mut coordinator = Self::default();
        for (attempt, decision) in decisions {
            reached!("a new head inherited a decision");
            coordinator.carry_out(now, builder, attempt, decision, LoggedAt::INHERITED);
        }
        coordinator
    }

    /// Has the participants told of a decision once the draft is committed, and waits for them.
    fn carry_out(
        &mut self,
        now: Time,
        builder: &mut RecordBuilder,
        attempt: Attempt,
        decision: Decision,
        logged: LoggedAt,
    ) -> &mut Unfinished {
        self.bytes += decision.entry.data.len();
        let earlier = self.attempts_by_stamp.insert(decision.entry.stamp, attempt);
        assert_eq!(earlier, None, "L1: two decisions have the stamp {}", decision.entry.stamp);
        assert!(!self.unfinished.contains_key(&attempt), "A1: {attempt:?} was decided twice");
        let awaited = decision.reservations.iter().map(|(lane, _)| *lane).collect();
        let (reply_tos, backoff) = (SmallVec::new(), Backoff::new(now));
        let receipt = Receipt::Stamped(decision.entry.stamp);
        let unfinished = Box::new(Unfinished { decision, logged, awaited, receipt, reply_tos, backoff });
        unfinished.outcomes(attempt).for_each(|(lane, step)| builder.send_on_commit(lane, &step));
        self.unfinished.entry(attempt).insert_entry(unfinished).into_mut()
    }

    pub fn has_room(&self) -> bool {
        self.under_way() < MAX_UNDER_WAY && self.bytes < MAX_BYTES
    }

    /// How many attempts are undecided, or decided and not yet in every lane.
    pub fn under_way(&self) -> usize {
        self.undecided.len() + self.unfinished.len()
    }

    /// Whether any of those attempts is for such a shard.
    pub fn has_attempt_on(&self, select: impl Fn(Shard) -> bool) -> bool {
        let undecided = self.undecided.values().map(|it| parts(&it.pending).0);
        let unfinished = self.unfinished.values().map(|it| &it.decision.entry.shards);
        undecided.chain(unfinished).flatten().any(|shard| select(*shard))
    }

    pub fn suspects_any(&self, layout: Layout, shards: &[Shard]) -> bool {
        !self.suspects.is_empty() && shards.iter().any(|shard| self.suspects(layout.lane_of(*shard)))
    }

    fn suspects(&self, lane: Lane) -> bool {
        self.suspects.contains_key(&lane)
    }

    pub fn begin(
        &mut self,
        ctx: &mut NodeContext,
        builder: &mut RecordBuilder,
        outbox: &mut Outbox,
        queue: &mut TagQueue,
        pending: PendingAppend,
    ) {
        if !self.callers.insert((pending.from, pending.append.id)) {
            reached!("a retry found its append under way");
            return;
        }
        assert!(self.has_room(), "B2: a coordinator took more attempts than it has room for");
        let (layout, here) = (builder.layout(), builder.stream.lane);
        let named = pending.append.body.tagging().into_iter().flat_map(Tagging::names).map(|it| it.shard);
        builder.watch_keys(ctx, named.filter(|shard| layout.lane_of(*shard) == here));
        self.bytes += parts(&pending).1.len();
        let undecided = Box::new(Undecided::new(ctx.now, builder, pending));
        self.attempt(ctx, builder, outbox, queue, undecided);
    }

    /// Begins an attempt that has no reservations yet.
    fn attempt(
        &mut self,
        ctx: &mut NodeContext,
        builder: &mut RecordBuilder,
        outbox: &mut Outbox,
        queue: &mut TagQueue,
        mut undecided: Box<Undecided>,
    ) {
        let is_watched = |shard| builder.guarded.watches(shard) || self.watched_elsewhere.contains(&shard);
        if undecided.omits_keys_on(is_watched)
            && let Err(refusal) = undecided.add_keys(builder)
        {
            return self.answer_refused(ctx, builder, &undecided.pending, refusal);
        }
        undecided.choose_participants(ctx.now, builder.stream.lane);
        let attempt = self.next_attempt(builder);
        if undecided.reservations.is_empty() {
            self.decide(ctx, builder, outbox, queue, attempt, undecided);
        } else {
            undecided.propose(outbox, attempt);
            self.undecided.insert(attempt, undecided);
        }
    }

    fn next_attempt(&mut self, builder: &RecordBuilder) -> Attempt {
        self.next_number += 1;
        Attempt { generation: builder.generation, number: self.next_number }
    }

    /// Aborts an attempt that found a tag busy, and begins another that goes in order. It has a new number, or else
    /// a late answer could pass an aborted reservation off as one of its own.
    fn fall_back(
        &mut self,
        ctx: &mut NodeContext,
        builder: &RecordBuilder,
        outbox: &mut Outbox,
        busy: Attempt,
    ) {
        let Some(mut undecided) = self.undecided.remove(&busy) else { return };
        reached!("an attempt found a tag busy, and began again in order");
        ctx.totals.guard_fallbacks += 1;
        undecided.abort(outbox, busy);
        undecided.reservations.iter_mut().for_each(|(_, reservation)| *reservation = None);
        (undecided.locking, undecided.backoff) = (Locking::InOrder, Backoff::new(ctx.now));
        let attempt = self.next_attempt(builder);
        undecided.propose(outbox, attempt);
        self.undecided.insert(attempt, undecided);
    }

    /// Notes that a participant has answered. Returns whether the lane had been suspected.
    pub fn record_answer(&mut self, now: Time, lane: Lane) -> bool {
        self.heard.insert(lane, now);
        self.suspects.remove(&lane).is_some()
    }

    pub fn handle(
        &mut self,
        ctx: &mut NodeContext,
        builder: &mut RecordBuilder,
        outbox: &mut Outbox,
        queue: &mut TagQueue,
        from: Lane,
        step: ToCoordinator,
    ) {
        match step {
            ToCoordinator::Proposed { attempt, reservation } if self.undecided.contains_key(&attempt) => {
                self.handle_proposed(ctx, builder, outbox, from, attempt, reservation);
                self.resume(ctx, builder, outbox, queue, attempt);
            }
            ToCoordinator::Proposed { attempt, reservation } => match self.unfinished.get(&attempt) {
                Some(it) if it.decision.reservations.contains(&(from, reservation)) => {
                    it.announce(ctx, builder, outbox, attempt)
                }
                // Only this head could have decided it. The attempt that took its place may be waiting for its tags.
                None if attempt.generation == builder.generation => {
                    outbox.send_to_participant(from, ToParticipant::Abort { attempt, reservation })
                }
                // No one can now decide for this reservation: earlier heads are fenced once this reply's
                // record is committed, and a later head would not let that record commit.
                _ => {
                    reached!("a coordinator cancelled an unknown reservation");
                    let abort = match builder.state.lost_copies {
                        None => ToParticipant::Abort { attempt, reservation },
                        Some(_) => ToParticipant::AbortInDoubt { attempt, reservation },
                    };
                    builder.send_on_commit(from, &AtomicMessage::ToParticipant(abort));
                }
            },
            ToCoordinator::Finished { attempt } => self.handle_finished(ctx, builder, from, attempt),
            ToCoordinator::FinishedInDoubt { attempt } => {
                if let Some(it) = self.unfinished.get_mut(&attempt).filter(|it| it.awaited.contains(&from)) {
                    it.receipt = Receipt::TooOld;
                }
                self.handle_finished(ctx, builder, from, attempt)
            }
            ToCoordinator::Alive => {}
            ToCoordinator::Busy { attempt } => self.fall_back(ctx, builder, outbox, attempt),
            ToCoordinator::KeysNeeded { attempt, shard } => {
                self.watched_elsewhere.insert(shard);
                if let Some(undecided) = self.undecided.remove(&attempt) {
                    reached!("a participant asked for an entry's keys");
                    undecided.abort(outbox, attempt);
                    self.attempt(ctx, builder, outbox, queue, undecided);
                }
            }
            ToCoordinator::DiskFull { attempt } => {
                self.refuse(ctx, builder, outbox, attempt, Refusal::DiskFull)
            }
            ToCoordinator::GuardFailed { attempt, refusal } => {
                self.refuse(ctx, builder, outbox, attempt, refusal)
            }
        }
    }

    /// Ends the attempt, unless it is already decided.
    pub fn refuse(
        &mut self,
        ctx: &mut NodeContext,
        builder: &mut RecordBuilder,
        outbox: &mut Outbox,
        attempt: Attempt,
        refusal: Refusal,
    ) {
        let Some(undecided) = self.undecided.remove(&attempt) else { return };
        assert!(!self.unfinished.contains_key(&attempt), "A4: {attempt:?} was aborted after its decision");
        if refusal == Refusal::DiskFull {
            reached!("an attempt met a full disk");
        }
        undecided.abort(outbox, attempt);
        self.answer_refused(ctx, builder, &undecided.pending, refusal);
    }

    /// Another attempt at the same append may have been decided meanwhile, and its outcome stands.
    fn answer_refused(
        &mut self,
        ctx: &mut NodeContext,
        builder: &mut RecordBuilder,
        pending: &PendingAppend,
        refusal: Refusal,
    ) {
        self.release(pending);
        match pending.lookup(builder) {
            DedupStatus::Duplicate(receipt) => self.answer_retry(ctx, builder, pending, receipt),
            DedupStatus::KeyReused(stamp) => pending.refuse(ctx, builder, Refusal::KeyReused(stamp)),
            _ => pending.refuse(ctx, builder, refusal),
        }
    }

    fn handle_proposed(
        &mut self,
        ctx: &NodeContext,
        builder: &RecordBuilder,
        outbox: &mut Outbox,
        from: Lane,
        attempt: Attempt,
        reservation: Stamp,
    ) {
        // The participant will repeat it, and by then this lane will have asked for the epoch.
        let Some(undecided) =
            self.undecided.get_mut(&attempt).filter(|_| reservation.epoch() <= builder.clock.epoch())
        else {
            return;
        };
        let was_next = undecided.next_to_lock() == Some(from);
        undecided
            .reservations
            .iter_mut()
            .filter(|(lane, _)| *lane == from)
            .for_each(|(_, known)| *known = Some(reservation));
        if was_next && let Some(lane) = undecided.next_to_lock() {
            undecided.backoff = Backoff::new(ctx.now);
            undecided.propose_to(outbox, attempt, lane);
        }
    }

    /// Decides the attempt if it has all of its reservations, and is not waiting for a tag.
    pub fn resume(
        &mut self,
        ctx: &mut NodeContext,
        builder: &mut RecordBuilder,
        outbox: &mut Outbox,
        queue: &mut TagQueue,
        attempt: Attempt,
    ) {
        if let hash_map::Entry::Occupied(undecided) = self.undecided.entry(attempt)
            && undecided.get().silent().next().is_none()
            && !queue.contains(builder.stream.lane, attempt)
        {
            let undecided = undecided.remove();
            self.decide(ctx, builder, outbox, queue, attempt, undecided);
        }
    }

    fn decide(
        &mut self,
        ctx: &mut NodeContext,
        builder: &mut RecordBuilder,
        outbox: &mut Outbox,
        queue: &mut TagQueue,
        attempt: Attempt,
        undecided: Box<Undecided>,
    ) {
        let here = builder.stream.lane;
        assert_eq!(attempt.generation, builder.generation, "A1: the generation that decides an attempt");
        assert_eq!(undecided.silent().next(), None, "A2: {attempt:?} lacks a reservation");
        let is_participant = undecided.reservations.iter().any(|(lane, _)| *lane == here);
        // A watch has begun here since the attempt did.
        if undecided.omits_keys_on(|shard| builder.guarded.watches(shard)) {
            undecided.abort(outbox, attempt);
            return self.attempt(ctx, builder, outbox, queue, undecided);
        }
        let tagging = undecided.tagging().filter(|_| !is_participant);
        let (guards, tags) = match tagging.and_then(|tagging| tagging.in_lane(undecided.layout, here)) {
            None => (Ok(()), Tags::new()),
            Some(tagging) => match queue.judge(ctx.now, builder, &tagging) {
                Verdict::Clear => {
                    assert!(!builder.tag_locks().blocks(&tagging), "A6: {attempt:?} passed a locked tag");
                    (Ok(()), tagging.tags)
                }
                Verdict::Refused(refusal) => (Err(refusal), Tags::new()),
                Verdict::Blocked => {
                    queue.push(Waiter {
                        coordinator: here,
                        attempt,
                        tagging,
                        shards: None,
                        keys: undecided.keys,
                        since: ctx.now,
                    });
                    self.undecided.insert(attempt, undecided);
                    return;
                }
            },
        };
        let pending = &undecided.pending;
        let (shards, data) = parts(pending);
        self.release(pending);
        // Another attempt, another entry under the same key, or a fence may have come since this attempt began.
        let verdict = match pending.lookup(builder) {
            DedupStatus::New => pending.check_rights(ctx, builder),
            DedupStatus::KeyReused(stamp) => Err(Refusal::KeyReused(stamp)),
            DedupStatus::Duplicate(receipt) => {
                reached!("an attempt lost to another of the same append");
                undecided.abort(outbox, attempt);
                return self.answer_retry(ctx, builder, pending, receipt);
            }
            DedupStatus::OutOfOrder => unreachable!("only a batch waits for an earlier one"),
            DedupStatus::KeysUnavailable => unreachable!("a head that had all of its keys never loses one"),
        };
        if let Err(refusal) = verdict.and(guards) {
            reached!("an attempt lost its writer's fence, its key or a guard while it was under way");
            undecided.abort(outbox, attempt);
            return pending.refuse(ctx, builder, refusal);
        }
        let reservations: SmallVec<_> = undecided.proposed().collect();
        let stamp = builder.stamp(
            ctx.now,
            reservations.iter().map(|(_, reservation)| *reservation).fold(pending.append.floor(), Stamp::max),
            1,
        );
        builder.pin_deps();
        let guarded_since = pending.append.body.tagging().map_or(Stamp::ZERO, |it| it.since());
        assert!(reservations.iter().all(|(_, it)| *it < stamp), "A2: {stamp} is behind a reservation");
        assert!(guarded_since < stamp, "A6: {stamp} is behind its own guard");
        if !is_participant {
            builder.write_atomic(builder.layout(), stamp, shards, Stamp::ZERO, data);
            builder.write_tags(ctx, stamp, tags);
        }
        let receipt = pending.record_outcome(ctx, builder, stamp, None);
        ctx.totals.entries += 1;
        ctx.totals.entry_bytes += data.len() as u64;
        ctx.totals.atomic_entries += u64::from(shards.len() > 1);
        if reservations.is_empty() {
            return builder.on_commit(pending.reply_to().on_commit(receipt));
        }
        let decision = Decision {
            entry: AtomicEntry { stamp, shards: shards.clone(), data: data.clone() },
            reservations,
        };
        // A group's log gets only part of a commit, from which a new head could not finish it.
        let is_whole = CommitHeader::of(shards, data).is_none();
        let is_in_place = !is_participant
            && is_whole
            && shards.iter().any(|shard| builder.layout().lane_at(*shard, stamp) == here);
        let logged = builder.agreements.decide(attempt, &decision, is_in_place);
        let unfinished = self.carry_out(ctx.now, builder, attempt, decision, logged);
        unfinished.reply_tos.push(pending.reply_to());
    }

    /// To be called as an attempt stops being undecided.
    fn release(&mut self, pending: &PendingAppend) {
        self.bytes -= parts(pending).1.len();
        let was_under_way = self.callers.remove(&(pending.from, pending.append.id));
        assert!(was_under_way, "A1: an attempt at {:?} ended twice", pending.append.id);
    }

    /// Whether a retry of the entry with this stamp can wait to hear from that lane itself if it has its copy.
    pub fn will_hear_from(&self, layout: Layout, stamp: Stamp, lane: Lane) -> bool {
        let unfinished = self.attempts_by_stamp.get(&stamp).and_then(|attempt| self.unfinished.get(attempt));
        unfinished.is_some_and(|it| it.awaited.contains(&lane) && it.is_shared_by(layout, stamp.lane()))
    }

    /// Answers a retry, though not before the entry is in all of its shards.
    pub fn answer_retry(
        &mut self,
        ctx: &NodeContext,
        builder: &mut RecordBuilder,
        pending: &PendingAppend,
        receipt: Receipt,
    ) {
        let reply_to = pending.reply_to();
        let stamp = if let Receipt::Stamped(stamp) = receipt { Some(stamp) } else { None };
        let attempt = stamp.and_then(|stamp| self.attempts_by_stamp.get(&stamp));
        match attempt.and_then(|attempt| self.unfinished.get_mut(attempt)).map(|it| &mut it.reply_tos) {
            Some(reply_tos) => {
                reply_tos.truncate(MAX_WAITING_RETRIES - 1);
                reply_tos.insert(0, reply_to);
            }
            None => {
                let lanes = parts(pending)
                    .0
                    .iter()
                    .filter_map(|shard| Some(builder.layout().lane_at(*shard, stamp?)));
                let parts = anchors(ctx, builder, lanes);
                builder.on_commit(reply_to.on_commit_with_parts(receipt, parts))
            }
        }
    }

    fn handle_finished(
        &mut self,
        ctx: &mut NodeContext,
        builder: &mut RecordBuilder,
        from: Lane,
        attempt: Attempt,
    ) {
        let hash_map::Entry::Occupied(mut unfinished) = self.unfinished.entry(attempt) else { return };
        let stamp = unfinished.get().decision.entry.stamp;
        let was_overruled = builder.state.keys.overrules.get(&from).is_some_and(|it| stamp <= it.through);
        if was_overruled && !unfinished.get().is_shared_by(builder.layout(), builder.stream.lane) {
            unfinished.get_mut().receipt = Receipt::TooOld;
        }
        unfinished.get_mut().awaited.retain(|lane| *lane != from);
        if unfinished.get().awaited.is_empty() {
            let Unfinished { decision: Decision { entry, reservations }, logged, receipt, reply_tos, .. } =
                &*unfinished.remove();
            for reply_to in reply_tos {
                let parts = anchors(ctx, builder, reservations.iter().map(|(lane, _)| *lane));
                // A new head's tip may be before the decision that it has inherited.
                match builder.has_committed(ctx, *logged) {
                    true => reply_to.respond_with_parts(ctx, *receipt, parts),
                    false => builder.on_commit(reply_to.on_commit_with_parts(*receipt, parts)),
                }
            }
            self.bytes -= entry.data.len();
            let decided = self.attempts_by_stamp.remove(&entry.stamp);
            assert_eq!(decided, Some(attempt), "A5: the decision that is finished at {}", entry.stamp);
            builder.agreements.finish(attempt, *logged);
        }
    }

    pub fn handle_new_head(&mut self, ctx: &NodeContext, lane: Lane) {
        self.suspects.remove(&lane);
        // The new head is given the whole timeout.
        for undecided in self.undecided.values_mut().filter(|it| it.asked().any(|asked| asked == lane)) {
            undecided.backoff = Backoff::due_now(ctx.now);
        }
        for unfinished in self.unfinished.values_mut().filter(|it| it.awaited.contains(&lane)) {
            unfinished.backoff.reset(ctx.now);
        }
    }

    /// Repeats unanswered messages, and returns the appends whose attempts it gave up.
    pub fn tick(
        &mut self,
        ctx: &NodeContext,
        builder: &RecordBuilder,
        outbox: &mut Outbox,
    ) -> Vec<PendingAppend> {
        let mut given_up = Vec::new();
        let is_over = |it: &Undecided| it.is_overdue(ctx, &self.heard) || it.is_abandoned(ctx);
        for (attempt, undecided) in self.undecided.extract_if(|_, it| is_over(it)) {
            reached!("an attempt was given up for a silent participant");
            assert!(
                !self.unfinished.contains_key(&attempt),
                "A4: {attempt:?} was aborted after its decision"
            );
            undecided.abort(outbox, attempt);
            if undecided.is_overdue(ctx, &self.heard) {
                self.suspects.extend(undecided.asked().map(|lane| (lane, Backoff::due_now(ctx.now))));
            }
            given_up.push(undecided.pending);
        }
        given_up.iter().for_each(|pending| self.release(pending));
        assert_eq!(self.callers.len(), self.undecided.len(), "A1: each caller has one undecided attempt");
        assert_eq!(self.attempts_by_stamp.len(), self.unfinished.len(), "A5: each decision is kept");
        assert!(self.bytes == 0 || self.under_way() > 0, "B1: a coordinator has bytes, and no attempt");
        for (attempt, undecided) in &mut self.undecided {
            if undecided.backoff.is_due(ctx.now) {
                undecided.propose(outbox, *attempt);
            }
        }
        for (attempt, unfinished) in &mut self.unfinished {
            if unfinished.backoff.is_due(ctx.now) {
                unfinished.announce(ctx, builder, outbox, *attempt);
            }
        }
        for (lane, backoff) in &mut self.suspects {
            if backoff.is_due(ctx.now) {
                outbox.send_to_participant(*lane, ToParticipant::Probe);
            }
        }
        given_up
    }
}

impl Undecided {
    fn new(now: Time, builder: &RecordBuilder, pending: PendingAppend) -> Self {
        let (shards, data) = parts(&pending);
        let omits_keys = |shard: &Shard| match pending.append.body.tagging() {
            Some(tagging) => untagged_keys(*shard, data, tagging).next().is_some(),
            None => shard.topic().is_some_and(|topic| keys_of(data, topic).next().is_some()),
        };
        let has_omitted =
            shards.iter().filter(|it| builder.state.shard_counts.has_keys(**it)).any(omits_keys);
        Self {
            pending,
            layout: builder.layout(),
            reservations: SmallVec::new(),
            locking: Locking::InOrder,
            keys: if has_omitted { KeyTags::Omitted } else { KeyTags::Complete },
            with_keys: None,
            backoff: Backoff::new(now),
        }
    }

    fn tagging(&self) -> Option<&Tagging> {
        self.with_keys.as_deref().or(self.pending.append.body.tagging())
    }

    fn omits_keys_on(&self, is_watched: impl Fn(Shard) -> bool) -> bool {
        self.keys == KeyTags::Omitted && parts(&self.pending).0.iter().any(|shard| is_watched(*shard))
    }

    /// A9. A lane cannot tell which key chose which shard, so each is a tag on all of the entry's shards of its topic.
    fn add_keys(&mut self, builder: &RecordBuilder) -> Result<(), Refusal> {
        let ((shards, data), own) = (parts(&self.pending), self.tagging().cloned().unwrap_or_default());
        let mut tagging = own.clone();
        for shard in shards.iter().filter(|it| builder.state.shard_counts.has_keys(**it)) {
            let before = tagging.tags.len();
            tagging.tags.extend(untagged_keys(*shard, data, &own).take(MAX_TAGS + 1));
            if tagging.tags.len() - before > MAX_TAGS {
                return Err(Refusal::TooManyTags);
            }
        }
        (self.keys, self.with_keys) = (KeyTags::Added, Some(Box::new(tagging)));
        Ok(())
    }

    /// Chooses the lanes to ask for reservations, and how they are to lock.
    fn choose_participants(&mut self, now: Time, here: Lane) {
        let layout = self.layout;
        let tagged = || self.tagging().into_iter().flat_map(|it| it.lanes(layout));
        // With tags below another lane's, this one must lock its own in their turn, as a participant.
        let is_participant = tagged().any(|lane| lane == here) && tagged().any(|lane| lane > here);
        let lanes = parts(&self.pending).0.iter().map(|shard| layout.lane_of(*shard));
        let mut reservations: SmallVec<_> =
            lanes.filter(|lane| *lane != here || is_participant).map(|lane| (lane, None)).collect();
        reservations.sort_unstable();
        reservations.dedup();
        // One lane is in order by itself, and may as well wait.
        let to_lock = reservations.iter().filter(|(lane, _)| tagged().any(|it| it == *lane)).take(2).count();
        self.locking = if to_lock > 1 { Locking::AtOnce } else { Locking::InOrder };
        (self.reservations, self.backoff) = (reservations, Backoff::new(now));
    }

    fn is_overdue(&self, ctx: &NodeContext, heard: &FxHashMap<Lane, Time>) -> bool {
        let (now, timeout) = (ctx.now, ctx.setup.tuning.scaled(ATTEMPT_TIMEOUT));
        let is_answering = |lane| heard.get(&lane).is_some_and(|at| now - *at < timeout);
        now - self.backoff.since >= timeout
            && (now - self.pending.arrived >= ctx.setup.tuning.scaled(SLOW_ATTEMPT_TIMEOUT)
                || !self.asked().all(is_answering))
    }

    /// Promise 7: its client may be dead. Nothing else bounds an attempt's age, since each lane with a tag, and each new
    /// head, is given the whole timeout.
    fn is_abandoned(&self, ctx: &NodeContext) -> bool {
        let heard = ctx.flow.links.last_heard(self.pending.from).unwrap_or(self.pending.arrived);
        ctx.now - heard >= CLIENT_SILENCE_TIMEOUT
    }

    fn silent(&self) -> impl Iterator<Item = Lane> {
        self.reservations.iter().filter(|(_, reservation)| reservation.is_none()).map(|(lane, _)| *lane)
    }

    /// Whether the lane is asked only in its turn.
    fn has_turn(&self, lane: Lane) -> bool {
        let tagging = self.tagging().filter(|_| self.locking == Locking::InOrder);
        tagging.is_some_and(|it| it.lanes(self.layout).any(|tagged| tagged == lane))
    }

    /// Lanes that may let it wait are asked one at a time, in ascending order, so that no two attempts wait for each other.
    fn next_to_lock(&self) -> Option<Lane> {
        self.silent().find(|lane| self.has_turn(*lane))
    }

    /// The silent lanes whose turn it is.
    fn asked(&self) -> impl Iterator<Item = Lane> {
        self.silent().filter(move |lane| !self.has_turn(*lane)).chain(self.next_to_lock())
    }

    fn proposed(&self) -> impl Iterator<Item = (Lane, Stamp)> {
        self.reservations.iter().filter_map(|(lane, reservation)| Some((*lane, (*reservation)?)))
    }

    fn propose(&self, outbox: &mut Outbox, attempt: Attempt) {
        self.asked().for_each(|lane| self.propose_to(outbox, attempt, lane));
    }

    fn propose_to(&self, outbox: &mut Outbox, attempt: Attempt, lane: Lane) {
        let shards = parts(&self.pending).0.iter().copied();
        let shards = shards.filter(|shard| self.layout.lane_of(*shard) == lane).collect();
        let tagging = self.tagging().and_then(|tagging| tagging.in_lane(self.layout, lane));
        let may_wait = tagging.is_some() && self.locking == Locking::InOrder;
        assert!(!may_wait || self.next_to_lock() == Some(lane), "A7: lane {lane} is out of turn");
        let proposal = Proposal { attempt, shards, tagging };
        let step = match (self.keys, self.locking) {
            (KeyTags::Complete, Locking::AtOnce) => ToParticipant::TryPropose(proposal),
            (KeyTags::Complete, Locking::InOrder) => ToParticipant::Propose(proposal),
            (keys, locking) => {
                ToParticipant::ProposeKeyed { proposal, keys, may_wait: locking == Locking::InOrder }
            }
        };
        outbox.send_to_participant(lane, step);
    }

    /// Needs no record: only this head could have decided the attempt, and now it never will.
    fn abort(&self, outbox: &mut Outbox, attempt: Attempt) {
        self.proposed().for_each(|(lane, reservation)| {
            outbox.send_to_participant(lane, ToParticipant::Abort { attempt, reservation })
        });
    }
}
