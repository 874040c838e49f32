//! The lane that decides an atomic append. It holds no slot, so it can always give up.

use std::collections::{BTreeMap, hash_map};
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use sennit_wire::{Body, Lane, Layout, Receipt, Refusal, Shard, Shards, Stamp, Time};
use smallvec::SmallVec;

use super::guards::{Verdict, Waiter};
use super::{
    Attempt, Decision, Entry, LoggedAt, Post, Proposal, Repeat, Step, TagQueue, ToDecider, ToParticipant,
};
use crate::head::{Caller, Pen, Submission};
use crate::host::Host;
use crate::lane::Known;

/// At 25 ms each, this lets one lane decide 160,000 a second.
pub const MAX_UNDER_WAY: usize = 4096;
const MAX_BYTES: usize = 16 << 20;

/// How long an attempt may keep some lanes' readers waiting for another lane's slot.
const PATIENCE: Duration = Duration::from_millis(400);

/// A lane that is still answering earlier attempts is only slow, and would be as slow with the next.
/// It has until the append is this old.
const PATIENCE_WITH_THE_SLOW: Duration = Duration::from_secs(1);

/// How many retries of one append may wait for its receipt.
const MAX_CALLERS: usize = 64;

#[derive(Debug, Default)]
pub(crate) struct Decider {
    next_number: u64,
    undecided: FxHashMap<Attempt, Box<Undecided>>,
    /// Their callers, so that one who asks again begins no second attempt.
    callers: FxHashSet<Caller>,
    /// The payloads of the undecided and the unfinished.
    bytes: usize,
    /// The lane's decisions that some slot has yet to hear, as of the pen's draft.
    unfinished: FxHashMap<Attempt, Box<Unfinished>>,
    /// The same by their entries' stamps. Under overload, clients repeat thousands of appends at once.
    attempts_by_stamp: FxHashMap<Stamp, Attempt>,
    /// When each lane last answered.
    heard: FxHashMap<Lane, Time>,
    /// Lanes that let an attempt time out. Nothing is proposed for them until they answer again.
    suspects: BTreeMap<Lane, Repeat>,
}

#[derive(Debug)]
struct Undecided {
    submission: Submission,
    /// Each participant in ascending order, and its slot once that is known.
    slots: SmallVec<[(Lane, Option<Stamp>); 2]>,
    repeat: Repeat,
}

#[derive(Debug)]
struct Unfinished {
    decision: Decision,
    logged: LoggedAt,
    awaited: SmallVec<[Lane; 2]>,
    callers: SmallVec<[Caller; 1]>,
    repeat: Repeat,
}

impl Unfinished {
    /// The outcome for each participant that has yet to finish.
    fn outcomes(&self, attempt: Attempt) -> impl Iterator<Item = (Lane, Step)> {
        let Decision { entry, slots } = &self.decision;
        let commit =
            move |slot| Step::ToParticipant(ToParticipant::Commit { attempt, slot, entry: entry.clone() });
        slots
            .iter()
            .filter(|(lane, _)| self.awaited.contains(lane))
            .map(move |&(lane, slot)| (lane, commit(slot)))
    }

    /// Sends the outcomes again, if the decision is committed.
    fn announce(&self, host: &Host, pen: &Pen, post: &mut Post, attempt: Attempt) {
        if pen.has_committed(host, self.logged) {
            self.outcomes(attempt).for_each(|(lane, step)| post.add(lane, &step));
        }
    }
}

fn parts(submission: &Submission) -> (&Shards, &bytes::Bytes) {
    let Body::Atomic { shards, data, .. } = &submission.append.body else {
        unreachable!("only atomic appends are decided")
    };
    (shards, data)
}

impl Decider {
    /// Undecided attempts died with the old head. Its decisions are carried through.
    pub fn inherit(host: &Host, pen: &mut Pen, decisions: FxHashMap<Attempt, Decision>) -> Self {
        let mut decider = Self::default();
        for (attempt, decision) in decisions {
            reached!("a new head inherited a decision");
            decider.carry_out(host, pen, attempt, decision, LoggedAt::INHERITED);
        }
        decider
    }

    /// Has the participants told of a decision once the draft is committed, and waits for them.
    fn carry_out(
        &mut self,
        host: &Host,
        pen: &mut Pen,
        attempt: Attempt,
        decision: Decision,
        logged: LoggedAt,
    ) -> &mut Unfinished {
        self.bytes += decision.entry.data.len();
        self.attempts_by_stamp.insert(decision.entry.stamp, attempt);
        let awaited = decision.slots.iter().map(|(lane, _)| *lane).collect();
        let (callers, repeat) = (SmallVec::new(), Repeat::new(host.now));
        let unfinished = Box::new(Unfinished { decision, logged, awaited, callers, repeat });
        unfinished.outcomes(attempt).for_each(|(lane, step)| pen.send_on_commit(lane, &step));
        self.unfinished.entry(attempt).insert_entry(unfinished).into_mut()
    }

    pub fn has_room(&self) -> bool {
        self.undecided.len() + self.unfinished.len() < MAX_UNDER_WAY && self.bytes < MAX_BYTES
    }

    pub fn suspects_any(&self, host: &Host, shards: &[Shard]) -> bool {
        !self.suspects.is_empty() && shards.iter().any(|shard| self.suspects(host.layout.lane_of(*shard)))
    }

    fn suspects(&self, lane: Lane) -> bool {
        self.suspects.contains_key(&lane)
    }

    pub fn begin(
        &mut self,
        host: &mut Host,
        pen: &mut Pen,
        post: &mut Post,
        queue: &mut TagQueue,
        submission: Submission,
    ) {
        if !self.callers.insert(submission.caller()) {
            reached!("a retry found its append under way");
            return;
        }
        let (shards, data) = parts(&submission);
        // Only a key's lane can have tags below another lane's. It must lock them in their turn, as a participant.
        let tagged = || submission.append.body.tagging().into_iter().flat_map(|it| it.lanes(host.layout));
        let here = pen.stream.lane;
        let is_participant = tagged().any(|lane| lane == here) && tagged().any(|lane| lane > here);
        let lanes = shards.iter().map(|shard| host.layout.lane_of(*shard));
        let mut slots: SmallVec<_> =
            lanes.filter(|lane| *lane != here || is_participant).map(|lane| (lane, None)).collect();
        slots.sort_unstable();
        slots.dedup();
        self.next_number += 1;
        self.bytes += data.len();
        let attempt = Attempt { generation: pen.generation, number: self.next_number };
        let undecided = Box::new(Undecided { submission, slots, repeat: Repeat::new(host.now) });
        if undecided.slots.is_empty() {
            self.decide(host, pen, post, queue, attempt, undecided);
        } else {
            undecided.propose(host, post, attempt);
            self.undecided.insert(attempt, undecided);
        }
    }

    /// Notes that a participant has answered. Returns whether the lane had been suspected.
    pub fn hear_from(&mut self, now: Time, lane: Lane) -> bool {
        self.heard.insert(lane, now);
        self.suspects.remove(&lane).is_some()
    }

    pub fn handle(
        &mut self,
        host: &mut Host,
        pen: &mut Pen,
        post: &mut Post,
        queue: &mut TagQueue,
        from: Lane,
        step: ToDecider,
    ) {
        match step {
            ToDecider::Proposed { attempt, slot } if self.undecided.contains_key(&attempt) => {
                self.hear_slot(host, pen, post, from, attempt, slot);
                self.resume(host, pen, post, queue, attempt);
            }
            ToDecider::Proposed { attempt, slot } => match self.unfinished.get(&attempt) {
                Some(it) if it.decision.slots.contains(&(from, slot)) => {
                    it.announce(host, pen, post, attempt)
                }
                // No one can now decide for this slot: earlier heads are fenced once this reply's
                // record is committed, and a later head would not let that record commit.
                _ => {
                    reached!("a decider disowned a slot");
                    pen.send_on_commit(from, &Step::ToParticipant(ToParticipant::Abort { attempt, slot }));
                }
            },
            ToDecider::Finished { attempt } => self.hear_finished(host, pen, from, attempt),
            ToDecider::Alive => {}
            ToDecider::DiskFull { attempt } => self.refuse(host, pen, post, attempt, Refusal::DiskFull),
            ToDecider::GuardFailed { attempt, refusal } => self.refuse(host, pen, post, attempt, refusal),
            ToDecider::LegacyKey { attempt } => self.handle_legacy_key(pen, post, attempt),
        }
    }

    /// Ends the attempt, unless it is already decided.
    pub fn refuse(
        &mut self,
        host: &mut Host,
        pen: &mut Pen,
        post: &mut Post,
        attempt: Attempt,
        refusal: Refusal,
    ) {
        let Some(undecided) = self.undecided.remove(&attempt) else { return };
        if refusal == Refusal::DiskFull {
            reached!("an attempt met a full disk");
        }
        undecided.abort(post, attempt);
        let submission = &undecided.submission;
        self.release(submission);
        match submission.recall(pen) {
            Known::Settled(receipt) => self.repeat(pen, submission.caller(), receipt),
            Known::KeyReused(stamp) => submission.refuse(host, pen, Refusal::KeyReused(stamp)),
            _ => submission.refuse(host, pen, refusal),
        }
    }

    /// Ends an attempt under a key that version 0.2 may have used in a participant's lane.
    fn handle_legacy_key(&mut self, pen: &mut Pen, post: &mut Post, attempt: Attempt) {
        let Some(undecided) = self.undecided.remove(&attempt) else { return };
        undecided.abort(post, attempt);
        self.release(&undecided.submission);
        pen.reply(undecided.submission.caller().reply(Receipt::TooOld));
    }

    fn hear_slot(
        &mut self,
        host: &Host,
        pen: &Pen,
        post: &mut Post,
        from: Lane,
        attempt: Attempt,
        slot: Stamp,
    ) {
        // The participant will repeat it, and by then this lane will have asked for the epoch.
        let Some(undecided) = self.undecided.get_mut(&attempt).filter(|_| slot.epoch() <= pen.clock.epoch())
        else {
            return;
        };
        let was_next = undecided.next_to_lock(host.layout) == Some(from);
        undecided
            .slots
            .iter_mut()
            .filter(|(lane, _)| *lane == from)
            .for_each(|(_, known)| *known = Some(slot));
        if was_next && let Some(lane) = undecided.next_to_lock(host.layout) {
            undecided.repeat = Repeat::new(host.now);
            undecided.propose_to(host, post, attempt, lane);
        }
    }

    /// Decides the attempt if it has all of its slots, and is not waiting for a tag.
    pub fn resume(
        &mut self,
        host: &mut Host,
        pen: &mut Pen,
        post: &mut Post,
        queue: &mut TagQueue,
        attempt: Attempt,
    ) {
        if let hash_map::Entry::Occupied(undecided) = self.undecided.entry(attempt)
            && undecided.get().silent().next().is_none()
            && !queue.contains(pen.stream.lane, attempt)
        {
            let undecided = undecided.remove();
            self.decide(host, pen, post, queue, attempt, undecided);
        }
    }

    fn decide(
        &mut self,
        host: &mut Host,
        pen: &mut Pen,
        post: &mut Post,
        queue: &mut TagQueue,
        attempt: Attempt,
        undecided: Box<Undecided>,
    ) {
        let here = pen.stream.lane;
        let is_participant = undecided.slots.iter().any(|(lane, _)| *lane == here);
        let tagging = undecided.submission.append.body.tagging().filter(|_| !is_participant);
        let (guards, tags) = match tagging.and_then(|tagging| tagging.in_lane(host.layout, here)) {
            None => (Ok(()), Vec::new()),
            Some(tagging) => match queue.judge(pen, &tagging) {
                Verdict::Clear => (Ok(()), tagging.tags),
                Verdict::Refused(refusal) => (Err(refusal), Vec::new()),
                Verdict::Blocked => {
                    queue.push(Waiter { decider: here, attempt, tagging, shards: None, since: host.now });
                    self.undecided.insert(attempt, undecided);
                    return;
                }
            },
        };
        let submission = &undecided.submission;
        let (shards, data) = parts(submission);
        self.release(submission);
        // Another attempt, another entry under the same key, or a fence may have come since this attempt began.
        let verdict = match submission.recall(pen) {
            Known::New => submission.check_rights(host, pen),
            Known::KeyReused(stamp) => Err(Refusal::KeyReused(stamp)),
            Known::Settled(receipt) => {
                reached!("an attempt lost to another of the same append");
                undecided.abort(post, attempt);
                return self.repeat(pen, submission.caller(), receipt);
            }
            Known::Early => unreachable!("only a batch waits for an earlier one"),
            Known::KeysUnavailable => unreachable!("a head that had all of its keys never loses one"),
        };
        if let Err(refusal) = verdict.and(guards) {
            reached!("an attempt lost its writer's fence, its key or a guard while it was under way");
            undecided.abort(post, attempt);
            return submission.refuse(host, pen, refusal);
        }
        let slots: SmallVec<_> = undecided.proposed().collect();
        let stamp =
            pen.stamp(host, slots.iter().map(|(_, slot)| *slot).fold(submission.append.after, Stamp::max), 1);
        pen.pin_links();
        if !is_participant {
            pen.write_atomic(host, stamp, shards, Stamp::ZERO, data);
            pen.write_tags(host, stamp, tags);
        }
        let receipt = submission.settle(host, pen, stamp, None);
        host.totals.entries += 1;
        host.totals.entry_bytes += data.len() as u64;
        host.totals.atomic_entries += u64::from(shards.len() > 1);
        if slots.is_empty() {
            return pen.reply(submission.caller().reply(receipt));
        }
        let decision = Decision { entry: Entry { stamp, shards: shards.clone(), data: data.clone() }, slots };
        let is_in_place = !is_participant && shards.iter().any(|shard| host.layout.lane_of(*shard) == here);
        let logged = pen.agreements.decide(attempt, &decision, is_in_place);
        let unfinished = self.carry_out(host, pen, attempt, decision, logged);
        unfinished.callers.push(submission.caller());
    }

    /// To be called as an attempt stops being undecided.
    fn release(&mut self, submission: &Submission) {
        self.bytes -= parts(submission).1.len();
        self.callers.remove(&submission.caller());
    }

    /// Answers a retry, though not before the entry is in all of its shards.
    pub fn repeat(&mut self, pen: &mut Pen, caller: Caller, receipt: Receipt) {
        let attempt =
            if let Receipt::Stamped(stamp) = receipt { self.attempts_by_stamp.get(&stamp) } else { None };
        match attempt.and_then(|attempt| self.unfinished.get_mut(attempt)).map(|it| &mut it.callers) {
            Some(callers) => {
                callers.truncate(MAX_CALLERS - 1);
                callers.insert(0, caller);
            }
            None => pen.reply(caller.reply(receipt)),
        }
    }

    fn hear_finished(&mut self, host: &mut Host, pen: &mut Pen, from: Lane, attempt: Attempt) {
        let hash_map::Entry::Occupied(mut unfinished) = self.unfinished.entry(attempt) else { return };
        unfinished.get_mut().awaited.retain(|lane| *lane != from);
        if unfinished.get().awaited.is_empty() {
            let Unfinished { decision: Decision { entry, .. }, logged, callers, .. } = &*unfinished.remove();
            callers.iter().for_each(|caller| caller.respond(host, Receipt::Stamped(entry.stamp)));
            self.bytes -= entry.data.len();
            self.attempts_by_stamp.remove(&entry.stamp);
            pen.agreements.finish(attempt, *logged);
        }
    }

    pub fn hear_of_new_head(&mut self, host: &Host, lane: Lane) {
        self.suspects.remove(&lane);
        // The new head is given the whole of the decider's patience.
        for undecided in
            self.undecided.values_mut().filter(|it| it.asked(host.layout).any(|asked| asked == lane))
        {
            undecided.repeat = Repeat::hurried(host.now);
        }
        for unfinished in self.unfinished.values_mut().filter(|it| it.awaited.contains(&lane)) {
            unfinished.repeat.hurry(host.now);
        }
    }

    /// Repeats unanswered steps, and returns the appends whose attempts it gave up.
    pub fn tick(&mut self, host: &Host, pen: &Pen, post: &mut Post) -> Vec<Submission> {
        let mut given_up = Vec::new();
        for (attempt, undecided) in self.undecided.extract_if(|_, it| it.is_overdue(host, &self.heard)) {
            reached!("an attempt was given up for a silent participant");
            undecided.abort(post, attempt);
            self.suspects.extend(undecided.asked(host.layout).map(|lane| (lane, Repeat::hurried(host.now))));
            given_up.push(undecided.submission);
        }
        given_up.iter().for_each(|submission| self.release(submission));
        for (attempt, undecided) in &mut self.undecided {
            if undecided.repeat.is_due(host.now) {
                undecided.propose(host, post, *attempt);
            }
        }
        for (attempt, unfinished) in &mut self.unfinished {
            if unfinished.repeat.is_due(host.now) {
                unfinished.announce(host, pen, post, *attempt);
            }
        }
        for (lane, repeat) in &mut self.suspects {
            if repeat.is_due(host.now) {
                post.tell_participant(*lane, ToParticipant::Probe);
            }
        }
        given_up
    }
}

impl Undecided {
    fn is_overdue(&self, host: &Host, heard: &FxHashMap<Lane, Time>) -> bool {
        let now = host.now;
        let is_answering = |lane| heard.get(&lane).is_some_and(|at| now - *at < PATIENCE);
        now - self.repeat.since >= PATIENCE
            && (now - self.submission.arrived >= PATIENCE_WITH_THE_SLOW
                || !self.asked(host.layout).all(is_answering))
    }

    fn silent(&self) -> impl Iterator<Item = Lane> {
        self.slots.iter().filter(|(_, slot)| slot.is_none()).map(|(lane, _)| *lane)
    }

    fn is_tagged_in(&self, layout: Layout, lane: Lane) -> bool {
        self.submission.append.body.tagging().is_some_and(|it| it.lanes(layout).any(|tagged| tagged == lane))
    }

    /// Lanes with tags are asked one at a time, in ascending order, so that no two attempts wait for each other.
    fn next_to_lock(&self, layout: Layout) -> Option<Lane> {
        self.silent().find(|lane| self.is_tagged_in(layout, *lane))
    }

    /// The silent lanes whose turn it is.
    fn asked(&self, layout: Layout) -> impl Iterator<Item = Lane> {
        self.silent().filter(move |lane| !self.is_tagged_in(layout, *lane)).chain(self.next_to_lock(layout))
    }

    fn proposed(&self) -> impl Iterator<Item = (Lane, Stamp)> {
        self.slots.iter().filter_map(|(lane, slot)| Some((*lane, (*slot)?)))
    }

    fn propose(&self, host: &Host, post: &mut Post, attempt: Attempt) {
        self.asked(host.layout).for_each(|lane| self.propose_to(host, post, attempt, lane));
    }

    fn propose_to(&self, host: &Host, post: &mut Post, attempt: Attempt, lane: Lane) {
        let Submission { principal, append, .. } = &self.submission;
        let shards = parts(&self.submission).0.iter().copied();
        let shards = shards.filter(|shard| host.layout.lane_of(*shard) == lane).collect();
        let key = append.body.key().map(|key| Box::new((*principal, key)));
        let tagging = append.body.tagging().and_then(|tagging| tagging.in_lane(host.layout, lane));
        post.tell_participant(lane, ToParticipant::Propose(Proposal { attempt, shards, key, tagging }));
    }

    /// Needs no record: only this head could have decided the attempt, and now it never will.
    fn abort(&self, post: &mut Post, attempt: Attempt) {
        self.proposed()
            .for_each(|(lane, slot)| post.tell_participant(lane, ToParticipant::Abort { attempt, slot }));
    }
}
