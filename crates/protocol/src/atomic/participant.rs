//! A lane's part in atomic appends that another lane decides.

use rustc_hash::FxHashMap;
use sennit_wire::{Lane, Shards, SlotReport, Stamp, Tag};

use super::guards::{Verdict, Waiter};
use super::{Attempt, Post, Repeat, Slot, Step, TagQueue, ToDecider, ToParticipant};
use crate::head::{Pen, Reply};
use crate::host::Host;
use crate::lane::{Change, Log, TagChange};

/// The slots themselves are in the lane's state. This only knows how long each has waited.
#[derive(Debug)]
pub(crate) struct Participant {
    waits: FxHashMap<(Lane, Attempt), Repeat>,
}

impl Participant {
    pub fn inherit(host: &Host, pen: &Pen) -> Self {
        if !pen.state.slots.is_empty() {
            reached!("a new head inherited slots");
        }
        let overdue = Repeat::hurried(host.now);
        Self { waits: pen.state.slots.keys().map(|key| (*key, overdue)).collect() }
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
            ToParticipant::Propose { attempt, key: Some(key), .. }
                if pen.state.writers.may_be_legacy_key(key.0, key.1) =>
            {
                ToDecider::LegacyKey { attempt }
            }
            ToParticipant::Propose { attempt, shards, tagging, .. } => {
                match (pen.state.slots.get(&(decider, attempt)), tagging) {
                    (Some(slot), _) => ToDecider::Proposed { attempt, slot: slot.stamp },
                    (None, None) => self.reserve(host, pen, decider, attempt, shards),
                    (None, Some(_)) if queue.contains(decider, attempt) => ToDecider::Alive,
                    (None, Some(tagging)) => {
                        let waiter =
                            Waiter { decider, attempt, tagging, shards: Some(shards), since: host.now };
                        self.reserve_tagged(host, pen, queue, waiter);
                        return pen.seal_if_full(host);
                    }
                }
            }
            // The decider will repeat it, and by then this lane will have asked for the epoch.
            ToParticipant::Commit { entry, .. } if entry.stamp.epoch() > pen.clock.epoch() => return,
            ToParticipant::Commit { attempt, slot, entry } => {
                if self.close(host, pen, decider, attempt, slot) {
                    pen.write_atomic(host, entry.stamp, &entry.shards, slot, &entry.data);
                    let tags = Self::unlock(host, pen, queue, decider, attempt);
                    pen.write_tags(host, entry.stamp, tags);
                }
                ToDecider::Finished { attempt }
            }
            ToParticipant::Abort { attempt, slot } => {
                if self.close(host, pen, decider, attempt, slot) {
                    reached!("a slot was aborted");
                    Self::unlock(host, pen, queue, decider, attempt);
                }
                return;
            }
            ToParticipant::Probe => ToDecider::Alive,
        };
        pen.reply(Reply::Step(decider, Step::ToDecider(answer)));
        pen.seal_if_full(host);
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
        pen.change(host, Change::OpenSlot { decider, attempt, slot: Slot { stamp, shards } });
        self.waits.insert((decider, attempt), Repeat::new(host.now));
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
        pen.reply(Reply::Step(decider, Step::ToDecider(answer)));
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
    fn close(&mut self, host: &Host, pen: &mut Pen, decider: Lane, attempt: Attempt, slot: Stamp) -> bool {
        let open = pen.state.slots.get(&(decider, attempt)).is_some_and(|open| open.stamp == slot);
        if open {
            pen.change(host, Change::CloseSlot { decider, attempt });
            self.waits.remove(&(decider, attempt));
        }
        open
    }

    pub fn hear_of_new_head(&mut self, host: &Host, lane: Lane) {
        self.waits
            .iter_mut()
            .filter(|((decider, _), _)| *decider == lane)
            .for_each(|(_, wait)| wait.hurry(host.now));
    }

    /// Reminds deciders of the committed slots that have waited too long.
    pub fn tick(&mut self, host: &Host, log: &Log, post: &mut Post) {
        for (&(decider, attempt), wait) in &mut self.waits {
            if wait.is_due(host.now)
                && let Some(slot) = log.state.slots.get(&(decider, attempt))
            {
                post.add(decider, Step::ToDecider(ToDecider::Proposed { attempt, slot: slot.stamp }));
            }
        }
    }

    pub fn reports(&self, host: &Host, pen: &Pen) -> Vec<SlotReport> {
        let mut reports = Vec::new();
        for (key @ (decider, _), slot) in &pen.state.slots {
            let age_ms = self.waits.get(key).map_or(0, |wait| (host.now - wait.since).as_millis() as u64);
            reports.extend(slot.shards.iter().map(|&shard| SlotReport { shard, decider: *decider, age_ms }));
        }
        reports.sort_by_key(|report| (report.shard, u64::MAX - report.age_ms));
        reports.dedup_by_key(|report| report.shard);
        reports
    }
}
