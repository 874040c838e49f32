//! A lane's part in atomic appends that another lane decides.

use std::collections::hash_map;

use rustc_hash::FxHashMap;
use sennit_wire::{Lane, Shards, SlotReport, Stamp, Tag};

use super::guards::{Verdict, Waiter};
use super::{Attempt, LoggedAt, Post, Proposal, Repeat, Slot, Step, TagQueue, ToDecider, ToParticipant};
use crate::head::Pen;
use crate::host::Host;
use crate::lane::{Change, TagChange};

#[derive(Debug)]
pub(crate) struct Participant {
    /// The lane's open slots, as of the pen's draft.
    open: FxHashMap<(Lane, Attempt), Reservation>,
}

#[derive(Debug)]
struct Reservation {
    slot: Slot,
    logged: LoggedAt,
    repeat: Repeat,
}

impl Participant {
    pub fn inherit(host: &Host, slots: FxHashMap<(Lane, Attempt), Slot>) -> Self {
        if !slots.is_empty() {
            reached!("a new head inherited slots");
        }
        let (logged, repeat) = (LoggedAt::INHERITED, Repeat::hurried(host.now));
        let open = slots.into_iter().map(|(key, slot)| (key, Reservation { slot, logged, repeat }));
        Self { open: open.collect() }
    }

    pub fn handle(
        &mut self,
        host: &Host,
        pen: &mut Pen,
        queue: &mut TagQueue,
        decider: Lane,
        step: ToParticipant,
    ) {
        let answer = match step {
            ToParticipant::Propose(Proposal { attempt, key: Some(key), .. })
                if pen.state.writers.may_be_legacy_key(key.0, key.1) =>
            {
                ToDecider::LegacyKey { attempt }
            }
            ToParticipant::Propose(Proposal { attempt, shards, tagging, .. }) => {
                match (self.open.get(&(decider, attempt)), tagging) {
                    (Some(open), _) => ToDecider::Proposed { attempt, slot: open.slot.stamp },
                    (None, None) => self.reserve(host, pen, decider, attempt, shards),
                    (None, Some(_)) if queue.contains(decider, attempt) => ToDecider::Alive,
                    (None, Some(tagging)) => {
                        let waiter =
                            Waiter { decider, attempt, tagging, shards: Some(shards), since: host.now };
                        return self.reserve_tagged(host, pen, queue, waiter);
                    }
                }
            }
            // The decider will repeat it, and by then this lane will have asked for the epoch.
            ToParticipant::Commit { entry, .. } if entry.stamp.epoch() > pen.clock.epoch() => return,
            ToParticipant::Commit { attempt, slot, entry } => {
                if self.close(pen, decider, attempt, slot) {
                    pen.write_atomic(host, entry.stamp, &entry.shards, slot, &entry.data);
                    let tags = Self::unlock(host, pen, queue, decider, attempt);
                    pen.write_tags(host, entry.stamp, tags);
                }
                ToDecider::Finished { attempt }
            }
            ToParticipant::Abort { attempt, slot } => {
                if self.close(pen, decider, attempt, slot) {
                    reached!("a slot was aborted");
                    Self::unlock(host, pen, queue, decider, attempt);
                }
                return;
            }
            ToParticipant::Probe => ToDecider::Alive,
        };
        pen.send_on_commit(decider, &Step::ToDecider(answer));
    }

    fn reserve(
        &mut self,
        host: &Host,
        pen: &mut Pen,
        decider: Lane,
        attempt: Attempt,
        shards: Shards,
    ) -> ToDecider {
        let stamp = pen.stamp(host, Stamp::ZERO, 1);
        let slot = Slot { stamp, shards };
        let logged = pen.agreements.open_slot(decider, attempt, &slot);
        let reservation = Reservation { slot, logged, repeat: Repeat::new(host.now) };
        assert!(
            self.open.insert((decider, attempt), reservation).is_none(),
            "an attempt has one open slot in a lane"
        );
        ToDecider::Proposed { attempt, slot: stamp }
    }

    /// Reserves a slot and locks its tags, unless it must wait or a guard has failed.
    pub fn reserve_tagged(&mut self, host: &Host, pen: &mut Pen, queue: &mut TagQueue, waiter: Waiter) {
        let Waiter { decider, attempt, .. } = waiter;
        let answer = match queue.judge(pen, &waiter.tagging) {
            Verdict::Blocked => return queue.push(waiter),
            // This too waits for a commit, since the entry in the way may not be committed yet.
            Verdict::Refused(refusal) => ToDecider::GuardFailed { attempt, refusal },
            Verdict::Clear => {
                pen.change(host, Change::Tags(TagChange::Reserve(decider, attempt, *waiter.tagging)));
                self.reserve(host, pen, decider, attempt, waiter.shards.expect("a proposal names its shards"))
            }
        };
        pen.send_on_commit(decider, &Step::ToDecider(answer));
    }

    /// Releases the locks of a slot that has closed, and returns the tags that its entry has here.
    fn unlock(host: &Host, pen: &mut Pen, queue: &mut TagQueue, decider: Lane, attempt: Attempt) -> Vec<Tag> {
        let Some(tagging) = pen.state.tags.reserved(decider, attempt) else { return Vec::new() };
        let tags = tagging.tags.clone();
        pen.change(host, Change::Tags(TagChange::Release(decider, attempt)));
        queue.wake();
        tags
    }

    /// Returns whether that very slot was open.
    fn close(&mut self, pen: &mut Pen, decider: Lane, attempt: Attempt, slot: Stamp) -> bool {
        match self.open.entry((decider, attempt)) {
            hash_map::Entry::Occupied(open) if open.get().slot.stamp == slot => {
                let open = open.remove();
                pen.agreements.close_slot(decider, attempt, &open.slot, open.logged);
                true
            }
            _ => false,
        }
    }

    pub fn hear_of_new_head(&mut self, host: &Host, lane: Lane) {
        let theirs = self.open.iter_mut().filter(|((decider, _), _)| *decider == lane);
        theirs.for_each(|(_, open)| open.repeat.hurry(host.now));
    }

    /// Reminds deciders of the committed slots that have waited too long.
    pub fn tick(&mut self, host: &Host, pen: &Pen, post: &mut Post) {
        for (&(decider, attempt), open) in &mut self.open {
            if open.repeat.is_due(host.now) && pen.has_committed(host, open.logged) {
                post.add(decider, &Step::ToDecider(ToDecider::Proposed { attempt, slot: open.slot.stamp }));
            }
        }
    }

    pub fn reports(&self, host: &Host) -> Vec<SlotReport> {
        let mut reports = Vec::new();
        for ((decider, _), open) in &self.open {
            let age_ms = (host.now - open.repeat.since).as_millis() as u64;
            reports.extend(open.slot.shards.iter().map(|&shard| SlotReport {
                shard,
                decider: *decider,
                age_ms,
            }));
        }
        reports.sort_by_key(|report| (report.shard, u64::MAX - report.age_ms));
        reports.dedup_by_key(|report| report.shard);
        reports
    }
}
