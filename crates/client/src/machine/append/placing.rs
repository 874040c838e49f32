//! Placing keys while counts of shards are raised (K4), and shards while lanes split (X1).
//!
//! ```text
//! hear of a fence ──▶ pause each lane ──▶ all that it was sent ──▶ park its batches' entries, ──▶ queue each again once
//!                                         is answered              and go on                      its keys can be placed
//! ```
//!
//! Every append names the fence as of which its keys were placed, and a lane with a later one refuses it. So the batches that a
//! lane refuses are a suffix of what it was sent, whatever the topics, and nothing overtakes them. See journal/410.
//! It names its layout too, so a split is met in the same way.
//!
//! A lane also refuses a batch that has a deleted topic among others, and those behind it. They are replayed in the same way,
//! and so is a batch with an entry that is [withdrawn](super::withdrawal).
//!
//! A silent lane, or a raise that cannot finish, holds back only what is ordered behind it (BUG-3307):
//!
//! | What waits | For what | Why |
//! |---|---|---|
//! | A lane's batches | Those that the lane was sent before the fence | A shard's order |
//! | A key that has moved | The batches of the lane that it has left | A key's order |
//! | A lane that a split has added | Its parent, which may yet refuse earlier entries of its shards | A shard's order |
//! | A topic's single-shard appends | Those of the topic that are parked | Both |
//! | A named writer | All of its own appends | Each lane must get an era's numbers in order (D7) |

use std::collections::BTreeMap;
use std::time::Duration;

use sennit_wire::{Body, Epoch, Lane, PerLane, Refusal, Sequence, Time, TopicId, WriterId};

use super::parked::{Forwards, Line, Parked, ParkedAppend, ParkedLines};
use super::redo::Redo;
use super::submit::{Sender, keyed_topics};
use super::withdrawal::{Attendance, attendance};
use super::{Batch, Destination, LaneWriter, NoRoom};
use crate::machine::ClientCore;
use crate::{AppendError, Refused};

/// How often appends that are held or parked try again.
const RETRY_INTERVAL: Duration = Duration::from_millis(10);

/// A line on which nothing has been held for this long begins its wait afresh.
const HOLD_MEMORY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Replay {
    /// The fence that all batches name. None while some lane is paused, or some append is parked.
    pub settled_at: Option<Epoch>,
    pub parked: ParkedLines,
    pub forwards: Forwards,
    holds: BTreeMap<Line, Hold>,
    pub retry_at: Option<Time>,
}

/// When a line's new appends were first and last turned away.
struct Hold {
    first: Time,
    last: Time,
}

impl Replay {
    /// What is parked or turned away waits for the lanes' earlier appends, which a quota is holding back.
    pub fn renew_deadlines(&mut self, now: Time, tuning: &crate::machine::Tuning) {
        self.parked.set_deadlines(now + tuning.timeout);
        self.holds.values_mut().for_each(|hold| hold.first = now);
    }
}

impl ClientCore {
    /// Whether the client knows where these topics' keys go.
    #[inline]
    pub(super) fn can_place(&mut self, mut topics: impl Iterator<Item = TopicId>) -> bool {
        topics.all(|topic| self.view.topics.begin_placing(topic))
    }

    #[inline]
    fn is_settled(&self) -> bool {
        self.appends.replay.settled_at == Some(self.view.topics.news.fence)
    }

    /// Whether a new entry of the client's own writer can be queued now, and overtake none that it must follow.
    #[inline]
    pub(super) fn can_queue_entry(&mut self, to: Destination) -> bool {
        self.can_place(keyed_topics(&[to])) && (self.is_settled() || !self.must_follow_others(to))
    }

    fn must_follow_others(&self, to: Destination) -> bool {
        let (topics, lanes) = (&self.view.topics, self.own_lane_writers());
        let mut raises = to.hash.and(topics.raised(to.shard)).into_iter().flat_map(|it| it.own_raises());
        self.appends.replay.parked.has(&Line::Topic(to.shard.topic()))
            || raises.any(|raise| {
                let left = topics.place_as_of(to, Epoch(raise.epoch.0.saturating_sub(1)));
                self.view.layout.lanes_of(left).any(|lane| lanes[lane].is_behind(raise.epoch))
            })
    }

    /// The same for a batch whose caller chose its shards.
    pub(super) fn can_queue_whole(&mut self, line: &Line, redo: &Redo) -> bool {
        let may_have_moved = |topic| {
            let raise = self.view.topics.get(&topic).and_then(|it| it.last_raise());
            raise.is_some_and(|raise| self.own_lane_writers().values().any(|it| it.is_behind(raise.epoch)))
        };
        let must_follow_others = !self.is_settled()
            && (self.appends.replay.parked.has(line)
                || matches!(redo, Redo::Whole(Some((topic, _))) | Redo::Part(Some((topic, _)), _) if may_have_moved(*topic)));
        self.can_redo(redo) && !must_follow_others
    }

    /// The same for a named writer's append.
    pub(super) fn can_queue_numbered(&mut self, writer: WriterId, to: &[Destination]) -> bool {
        let is_ready = self.can_place(keyed_topics(to));
        let mut lanes = self.appends.writers[&writer].lane_writers.values();
        let must_follow_others = !self.is_settled()
            && (self.appends.replay.parked.has(&Line::Writer(writer))
                || lanes.any(|it| it.batches.is_paused(&self.view)));
        is_ready && !must_follow_others
    }

    fn can_redo(&mut self, redo: &Redo) -> bool {
        self.can_place(redo.topics().into_iter())
            && redo.keys().is_none_or(|keys| self.view.topics.prepare_for(keys))
    }

    /// Has an append that cannot be queued wait, or gives its error if that has taken too long.
    pub(super) fn hold(&mut self, now: Time, line: Line, lane: Lane) -> Result<AppendError, NoRoom> {
        let replay = &mut self.appends.replay;
        replay.retry_at.get_or_insert(now + RETRY_INTERVAL);
        let hold = replay.holds.entry(line).or_insert(Hold { first: now, last: now });
        if now - hold.last >= HOLD_MEMORY {
            hold.first = now;
        }
        hold.last = now;
        let is_overdue = now - hold.first >= self.view.tuning.timeout;
        match self.view.outage {
            Some(outage) => Ok(AppendError::Refused(Refused::Outage(outage))),
            None if is_overdue => Ok(AppendError::Refused(Refused::NeverSent(lane))),
            None => Err(NoRoom(lane)),
        }
    }

    /// What to do with a batch whose caller chose its shards, now that its topic's count is known.
    pub(super) fn redo_whole(&mut self, redo: Redo) -> Redo {
        let is_outdated = |(id, modulus)| {
            self.known_topic(id).is_some_and(|it| it.key_modulus() > modulus && it.last_raise().is_some())
        };
        match redo {
            Redo::Part(_, added_lanes) if added_lanes != self.view.layout.added_lanes() => {
                Redo::Never(Refusal::Resized(self.view.topics.news.fence))
            }
            Redo::Whole(Some(placed_by)) | Redo::Part(Some(placed_by), _) if is_outdated(placed_by) => {
                Redo::Never(Refusal::Resized(self.view.topics.news.fence))
            }
            Redo::Loosely(keys) => self.view.topics.take_refusal_of(keys).map_or(redo, Redo::Never),
            redo => redo,
        }
    }

    pub(in crate::machine) fn advance_placing(&mut self, now: Time) {
        let mut is_due = self.appends.replay.retry_at.is_some_and(|at| at <= now);
        if !self.is_settled() {
            let has_paused_lanes = self.resume_drained_lanes();
            for line in self.appends.replay.parked.lines() {
                self.replay_line(now, &line);
            }
            let is_settled = !has_paused_lanes && self.appends.replay.parked.is_empty();
            self.appends.replay.settled_at = is_settled.then_some(self.view.topics.news.fence);
            is_due |= is_settled;
        } else if self.view.topics.are_all_checked() {
            self.appends.replay.holds.clear();
        }
        let replay = &mut self.appends.replay;
        if is_due {
            replay.retry_at = None;
            self.appends.budget.wake_all(&mut self.view.wakers);
        }
        if replay.settled_at.is_none() {
            replay.retry_at.get_or_insert(now + RETRY_INTERVAL);
        }
    }

    /// Parks the batches of each paused lane that has had its answers. Returns whether any lane is still paused.
    fn resume_drained_lanes(&mut self) -> bool {
        let (appends, view) = (&mut self.appends, &self.view);
        let mut has_paused_lanes = false;
        for (&id, writer) in &mut appends.writers {
            let is_answered = |it: &LaneWriter| it.batches.in_flight() == 0 && it.atomics.is_empty();
            let may_resume = id == appends.own || writer.lane_writers.values().all(is_answered);
            let (mut batches, mut behind) = (Vec::new(), Vec::new());
            for (lane, lane_writer) in writer.lane_writers.iter_mut() {
                if lane_writer.batches.is_paused(view) {
                    let follows_parent =
                        view.layout.parent(lane).is_some_and(|parent| behind.contains(&parent));
                    if !may_resume
                        || lane_writer.batches.in_flight() > 0
                        || follows_parent && lane_writer.is_behind_split(view)
                    {
                        behind.extend(lane_writer.is_behind_split(view).then_some(lane));
                        has_paused_lanes = true;
                        continue;
                    }
                    batches.extend(lane_writer.take_for_replay(&view.tuning).map(|batch| (lane, batch)));
                }
                lane_writer.batches.fence = view.topics.news.fence;
                lane_writer.batches.added_lanes = view.layout.added_lanes();
            }
            appends.replay.parked.add(id, batches);
        }
        has_paused_lanes
    }

    fn own_lane_writers(&self) -> &PerLane<LaneWriter> {
        &self.appends.writers[&self.appends.own].lane_writers
    }

    /// Queues a line's appends again, as far as they can be placed. They had room before, so they need none now.
    fn replay_line(&mut self, now: Time, line: &Line) {
        let (mut queue, mut has_begun) = (self.appends.replay.parked.take(line), false);
        let writer = if let Line::Writer(id) = line { *id } else { self.appends.own };
        self.appends.budget.is_lifted = true;
        while let Some(parked) = queue.front() {
            let attendance = attendance(now, parked.session(), parked.deadline, &self.view);
            let is_over = parked.deadline <= now || attendance == Attendance::Gone;
            if !is_over && (attendance == Attendance::InDoubt || !self.can_replay(parked)) {
                break;
            }
            let parked = queue.pop_front().expect("it has a front");
            if is_over {
                let error = AppendError::Refused(Refused::NeverSent(parked.lane));
                self.fail_parked(writer, parked, error);
                continue;
            }
            if !has_begun {
                has_begun = true;
                self.begin_era(writer);
            }
            self.replay(now, writer, parked);
        }
        self.appends.budget.is_lifted = false;
        if has_begun {
            // The line's topic may be deleted, so it shares no batch with another.
            self.begin_era(writer);
        }
        self.appends.replay.parked.put_back(line, queue);
    }

    fn can_replay(&mut self, parked: &Parked) -> bool {
        match &parked.append {
            ParkedAppend::Entry(entry) => self.can_place(keyed_topics(&entry.to)),
            ParkedAppend::Whole(batch) => self.can_redo(&batch.redo),
        }
    }

    fn fail_parked(&mut self, writer: WriterId, Parked { lane, append, .. }: Parked, error: AppendError) {
        match append {
            ParkedAppend::Entry(entry) => {
                self.view.passing_failures += u64::from(error.is_passing());
                self.appends.stop(writer, error, &mut self.view);
                self.appends.budget.release_entry(lane, entry.room_bytes(), &mut self.view.wakers);
                entry.outcome.complete(Err(error), &mut self.view.wakers);
            }
            ParkedAppend::Whole(batch) => {
                self.appends.finish(writer, lane, *batch, Err(error), &mut self.view)
            }
        }
    }

    fn replay(&mut self, now: Time, writer: WriterId, Parked { lane, number, append, .. }: Parked) {
        let (is_named, expectation) =
            (writer != self.appends.own, "the budget is lifted, and its topics are known");
        let batch = match append {
            ParkedAppend::Whole(batch) => *batch,
            ParkedAppend::Entry(entry) => {
                let sender = Sender { session: &entry.session, writer, number };
                let queued = match is_named {
                    true => self.queue_numbered_again(now, sender, &entry.to, &entry.data),
                    false => self.queue_entry(now, sender, &entry.to, &entry.data),
                };
                self.appends.budget.release_entry(lane, entry.room_bytes(), &mut self.view.wakers);
                let shard = self.view.topics.place(entry.to[0]);
                let order = (entry.to.len() == 1).then_some((writer, shard));
                return self.appends.replay.forwards.add(order, queued.expect(expectation), entry.outcome);
            }
        };
        let (Redo::Atomic(atomic), Body::Atomic { key, data, .. }) = (&batch.redo, &batch.body) else {
            return self.replay_whole(now, lane, batch);
        };
        let sender = Sender { session: &batch.sessions[0].0, writer, number };
        let queued = match is_named {
            true => self.queue_numbered_again(now, sender, &atomic.0, data),
            false => self.queue_atomic(now, sender, &atomic.0, *key, atomic.1.as_ref(), data),
        };
        self.appends.budget.release(lane, &batch, &mut self.view.wakers);
        let outcome = batch.completion.split(1).next().expect("it has one entry");
        self.appends.replay.forwards.add(None, queued.expect(expectation), outcome);
    }

    /// Moves a batch, and the room that it takes, to the lane that is now to have it.
    fn move_whole(&mut self, old: Lane, batch: &mut Batch) -> Lane {
        let (layout, budget) = (self.view.layout, &mut self.appends.budget);
        let lane = match &batch.body {
            Body::Atomic { shards, key, tagging, .. } => {
                layout.coordinator(self.appends.own, *key, tagging.as_deref(), shards)
            }
            Body::Run(run, _) => layout.lane_of(run.shard),
            Body::Claim(key, _) => layout.home_of_key(*key),
            // Only its first lane can tell whether it is a repeat.
            Body::Batch(_) | Body::Keyed(..) => old,
        };
        budget.release(old, batch, &mut self.view.wakers);
        match &batch.body {
            Body::Atomic { shards, .. } => {
                budget.take_for_atomic(lane, shards, batch.bytes).expect("the budget is lifted")
            }
            _ => budget.take_for_entry(lane, batch.bytes),
        }
        batch.placing.added_lanes = layout.added_lanes();
        lane
    }

    fn replay_whole(&mut self, now: Time, lane: Lane, mut batch: Batch) {
        let lane = self.move_whole(lane, &mut batch);
        let mut batch =
            Batch { redo: self.redo_whole(batch.redo), deadline: now + self.view.tuning.timeout, ..batch };
        batch.placing.fence = self.view.topics.placing_fence();
        let (writer, sequence) = (self.appends.own, batch.body.sequence());
        let lane_writer = self.appends.lane_writer(writer, lane).expect("the client's own writer is open");
        if sequence == Sequence::Batches {
            lane_writer.close_batch(&self.view.tuning);
        }
        lane_writer.window(sequence).waiting.push_back(batch);
        self.appends.mark_dirty(writer, lane);
    }
}
