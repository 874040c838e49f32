//! The lane that decides an atomic append. It holds no slot, so it can always give up.

use std::collections::{BTreeMap, hash_map};
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use sennit_wire::{Body, Lane, Layout, Receipt, Refusal, Shard, Shards, Stamp, Time};
use smallvec::SmallVec;

use super::guards::{Verdict, Waiter};
use super::{Attempt, Decision, Entry, Post, Repeat, Step, TagQueue, ToDecider, ToParticipant};
use crate::head::{Caller, Pen, Reply, Submission};
use crate::host::Host;
use crate::lane::{Change, Known, Log};

const MAX_UNDER_WAY: usize = 2048;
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
    undecided: FxHashMap<Attempt, Undecided>,
    /// Their callers, so that one who asks again begins no second attempt.
    callers: FxHashSet<Caller>,
    /// The payloads of the undecided and the unfinished.
    bytes: usize,
    /// One for each decision in the pen's state.
    unfinished: FxHashMap<Attempt, Unfinished>,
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
    stamp: Stamp,
    awaited: SmallVec<[Lane; 2]>,
    callers: SmallVec<[Caller; 1]>,
    repeat: Repeat,
}

impl Unfinished {
    fn new(decision: &Decision, now: Time) -> Self {
        let awaited = decision.slots.iter().map(|(lane, _)| *lane).collect();
        Self { stamp: decision.entry.stamp, awaited, callers: SmallVec::new(), repeat: Repeat::new(now) }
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
    pub fn inherit(host: &Host, pen: &mut Pen) -> Self {
        let inherited = pen
            .state
            .decisions
            .iter()
            .map(|(attempt, decision)| (*attempt, Unfinished::new(decision, host.now)));
        let bytes = pen.state.decisions.values().map(|decision| decision.entry.data.len()).sum();
        let decider = Self { unfinished: inherited.collect(), bytes, ..Self::default() };
        for attempt in decider.unfinished.keys() {
            reached!("a new head inherited a decision");
            pen.reply(Reply::Announce(*attempt));
        }
        decider
    }

    pub fn has_room(&self) -> bool {
        self.undecided.len() + self.unfinished.len() < MAX_UNDER_WAY && self.bytes < MAX_BYTES
    }

    pub fn suspects_any(&self, host: &Host, shards: &[Shard]) -> bool {
        shards.iter().any(|shard| self.suspects(host.layout.lane_of(*shard)))
    }

    pub fn suspects(&self, lane: Lane) -> bool {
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
        let undecided = Undecided { submission, slots, repeat: Repeat::new(host.now) };
        if undecided.slots.is_empty() {
            self.decide(host, pen, post, queue, attempt, undecided);
        } else {
            undecided.propose(host, post, attempt);
            self.undecided.insert(attempt, undecided);
        }
    }

    pub fn handle(
        &mut self,
        host: &mut Host,
        pen: &mut Pen,
        post: &mut Post,
        queue: &mut TagQueue,
        log: &Log,
        (from, step): (Lane, ToDecider),
    ) {
        self.suspects.remove(&from);
        self.heard.insert(from, host.now);
        match step {
            ToDecider::Proposed { attempt, slot } if self.undecided.contains_key(&attempt) => {
                self.hear_slot(host, pen, post, from, attempt, slot);
                self.resume(host, pen, post, queue, attempt);
                pen.seal_if_full(host);
            }
            ToDecider::Proposed { attempt, slot } => match pen.state.decisions.get(&attempt) {
                Some(decision) if decision.slots.contains(&(from, slot)) => self.announce(log, post, attempt),
                // No one can now decide for this slot: earlier heads are fenced once this reply's
                // record is committed, and a later head would not let that record commit.
                _ => {
                    reached!("a decider disowned a slot");
                    pen.reply(Reply::Step(from, Step::ToParticipant(ToParticipant::Abort { attempt, slot })));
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
        undecided: Undecided,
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
        let unfinished = self.unfinished.entry(attempt).or_insert(Unfinished::new(&decision, host.now));
        unfinished.callers.push(submission.caller());
        self.bytes += data.len();
        pen.change(host, Change::Decide(attempt, decision));
        pen.reply(Reply::Announce(attempt));
    }

    /// To be called as an attempt stops being undecided.
    fn release(&mut self, submission: &Submission) {
        self.bytes -= parts(submission).1.len();
        self.callers.remove(&submission.caller());
    }

    /// Answers a retry, though not before the entry is in all of its shards.
    pub fn repeat(&mut self, pen: &mut Pen, caller: Caller, receipt: Receipt) {
        match self.unfinished.values_mut().find(|unfinished| receipt == Receipt::Stamped(unfinished.stamp)) {
            Some(Unfinished { callers, .. }) => {
                callers.truncate(MAX_CALLERS - 1);
                callers.insert(0, caller);
            }
            None => pen.reply(caller.reply(receipt)),
        }
    }

    /// Sends a decision to the participants that have yet to finish, if it is committed.
    pub fn announce(&self, log: &Log, post: &mut Post, attempt: Attempt) {
        if let (Some(decision), Some(unfinished)) =
            (log.state.decisions.get(&attempt), self.unfinished.get(&attempt))
        {
            for &(lane, slot) in decision.slots.iter().filter(|(lane, _)| unfinished.awaited.contains(lane)) {
                post.tell_participant(
                    lane,
                    ToParticipant::Commit { attempt, slot, entry: decision.entry.clone() },
                );
            }
        }
    }

    fn hear_finished(&mut self, host: &mut Host, pen: &mut Pen, from: Lane, attempt: Attempt) {
        let Some(unfinished) = self.unfinished.get_mut(&attempt) else { return };
        unfinished.awaited.retain(|lane| *lane != from);
        if unfinished.awaited.is_empty() {
            unfinished
                .callers
                .iter()
                .for_each(|caller| caller.respond(host, Receipt::Stamped(unfinished.stamp)));
            self.unfinished.remove(&attempt);
            self.bytes -= pen.state.decisions[&attempt].entry.data.len();
            pen.change(host, Change::Finish(attempt));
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
    pub fn tick(&mut self, host: &Host, log: &Log, post: &mut Post) -> Vec<Submission> {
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
        let due = self
            .unfinished
            .iter_mut()
            .filter_map(|(attempt, it)| it.repeat.is_due(host.now).then_some(*attempt));
        for attempt in due.collect::<Vec<_>>() {
            self.announce(log, post, attempt);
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
        post.tell_participant(lane, ToParticipant::Propose { attempt, shards, key, tagging });
    }

    /// Needs no record: only this head could have decided the attempt, and now it never will.
    fn abort(&self, post: &mut Post, attempt: Attempt) {
        self.proposed()
            .for_each(|(lane, slot)| post.tell_participant(lane, ToParticipant::Abort { attempt, slot }));
    }
}
