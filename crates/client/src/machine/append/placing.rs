//! Placing keys while counts of shards are raised (K4).
//!
//! ```text
//! hear of a fence ──▶ hold new appends ──▶ all older ones are answered, ──▶ place the refused ones again, ──▶ go on
//!                                          and the topics are looked up      in their order
//! ```
//!
//! Every append names the fence as of which the client places keys, and a lane with a later one refuses it. So what a lane
//! refuses is a suffix of what it was sent, whatever the topics, and nothing overtakes it. See journal/410.
//!
//! A lane also refuses a batch that has a deleted topic among others, and those behind it. They are replayed in the same way.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use sennit_wire::{Body, Lane, Refusal, Sequence, Stamp, Time, TopicId, WriterId, batch_entries};

use super::redo::Redo;
use super::submit::Sender;
use super::{Batch, Completion, Destinations, LaneWriter, NoRoom, Pending};
use crate::machine::{ClientCore, SessionState};
use crate::{AppendError, Refused};

/// How often appends that are held try again.
const RETRY_INTERVAL: Duration = Duration::from_millis(10);

/// A replay waits this long for a silent lane, unless that has appends whose keys have moved.
const DRAIN_PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Replay {
    /// They still take their room.
    pub refused: Vec<RefusedBatch>,
    replayed: Vec<ReplayedBatch>,
    /// When an append was first held, since the client last knew all of its topics' counts.
    held_since: Option<Time>,
    pub retry_at: Option<Time>,
}

pub struct RefusedBatch {
    pub writer: WriterId,
    pub lane: Lane,
    pub serial: u64,
    pub batch: Batch,
    /// One of its topics may be deleted, so each must go in a batch of its own.
    pub may_have_deleted: bool,
}

/// A batch whose entries now have outcomes of their own.
struct ReplayedBatch {
    completion: Arc<Completion>,
    outcomes: Vec<Result<Stamp, AppendError>>,
    rest: VecDeque<Pending>,
}

struct RefusedEntry<'a> {
    /// The index of its batch, and its place there.
    batch: usize,
    place: u32,
    sender: Sender<'a>,
    to: Destinations,
    data: &'a [u8],
}

impl RefusedBatch {
    fn session_of(&self, place: u32) -> &SessionState {
        let sessions = &self.batch.sessions;
        &sessions[sessions.partition_point(|(_, last)| *last < place)].0
    }

    fn entries(&self, index: usize) -> Vec<RefusedEntry<'_>> {
        let entry = |place, number, to, data| {
            let sender = Sender { session: self.session_of(place), writer: self.writer, number };
            RefusedEntry { batch: index, place, sender, to, data }
        };
        match (&self.batch.body, &self.batch.redo) {
            (Body::Atomic { data, .. }, Redo::Atomic(atomic)) => {
                vec![entry(0, self.batch.number, atomic.0.clone(), &data[..])]
            }
            (Body::Batch(encoded), Redo::Entries(notes)) => {
                let mut notes = notes.chunk_by(|one, next| one.place == next.place).peekable();
                let mut entries = Vec::new();
                for ((shard, data), place) in batch_entries(encoded).flatten().zip(0..) {
                    entries.push(match notes.next_if(|own| own[0].place == place) {
                        Some(own) => entry(place, own[0].number, own.iter().map(|it| it.to).collect(), data),
                        None => entry(place, 0, Destinations::from_slice(&[shard.into()]), data),
                    });
                }
                entries
            }
            _ => unreachable!("any other is sent again whole"),
        }
    }
}

impl ClientCore {
    /// Whether an append can be queued now, if it depends on the counts of these topics.
    #[inline]
    pub(super) fn can_place(&mut self, mut topics: impl Iterator<Item = TopicId>) -> bool {
        let known = &mut self.view.topics;
        topics.all(|topic| known.begin_placing(topic))
            && known.placing.is_none_or(|fence| fence == known.news.fence)
            && self.appends.replay.refused.is_empty()
    }

    /// Has an append that [cannot be placed](Self::can_place) wait, or gives its error if that has taken too long.
    pub(super) fn hold(&mut self, now: Time, lane: Lane) -> Result<AppendError, NoRoom> {
        let replay = &mut self.appends.replay;
        replay.retry_at.get_or_insert(now + RETRY_INTERVAL);
        let is_overdue = now - *replay.held_since.get_or_insert(now) >= self.view.tuning.timeout;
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
            Redo::Whole(Some(placed_by)) if is_outdated(placed_by) => {
                Redo::Never(Refusal::Resized(self.view.topics.news.fence))
            }
            Redo::Loosely(keys) => self.view.topics.take_refusal_of(keys).map_or(redo, Redo::Never),
            redo => redo,
        }
    }

    pub(in crate::machine) fn advance_placing(&mut self, now: Time) {
        let known = &self.view.topics;
        let is_behind = known.placing.is_some_and(|fence| fence < known.news.fence);
        if is_behind || !self.appends.replay.refused.is_empty() {
            self.expire_refused(now);
            let is_drained = self.is_drained(now);
            let (known, redos) =
                (&mut self.view.topics, self.appends.replay.refused.iter().map(|it| &it.batch.redo));
            let is_ready = is_drained
                && redos.clone().flat_map(Redo::topics).all(|topic| known.begin_placing(topic))
                && redos.filter_map(Redo::keys).all(|keys| known.prepare_for(keys));
            if is_ready {
                self.view.topics.placing = Some(self.view.topics.news.fence);
                self.own_lane_writers().for_each(|it| it.batches.follows_refused = !it.batches.is_empty());
                self.replay(now);
                self.appends.replay.retry_at = Some(now);
            } else {
                self.appends.replay.retry_at.get_or_insert(now + RETRY_INTERVAL);
            }
        } else if known.are_all_checked() {
            self.appends.replay.held_since = None;
        }
        let replay = &mut self.appends.replay;
        if replay.retry_at.is_some_and(|at| at <= now) {
            replay.retry_at = (!replay.refused.is_empty()).then(|| now + RETRY_INTERVAL);
            self.appends.budget.wake_all(&mut self.view.wakers);
        }
    }

    /// Whether every append is answered, but for those that a stopped lane may hold up without harm to others (BUG-3307).
    fn is_drained(&mut self, now: Time) -> bool {
        self.close_own_batches();
        let (appends, view) = (&self.appends, &mut self.view);
        let is_stuck = |batch: &Batch| batch.deadline + DRAIN_PATIENCE <= now + view.tuning.timeout;
        let mut may_stay = |(lane, LaneWriter { batches, atomics, .. }): (u16, &LaneWriter)| {
            let is_refused_here =
                |it: &RefusedBatch| it.lane.0 == lane && it.batch.body.sequence() == Sequence::Batches;
            let mut topics = batches.unfinished().chain(atomics.unfinished()).flat_map(|it| it.redo.topics());
            (batches.is_empty() || !appends.replay.refused.iter().any(is_refused_here))
                && atomics.waiting.is_empty()
                && [batches, atomics].iter().all(|it| it.unfinished().next().is_none_or(is_stuck))
                && topics.all(|topic| view.topics.has_kept_its_count(topic))
        };
        appends.writers.iter().all(|(id, writer)| match *id == appends.own {
            true => (0..).zip(&writer.lane_writers).all(&mut may_stay),
            false => writer.lane_writers.iter().all(LaneWriter::is_empty),
        })
    }

    fn own_lane_writers(&mut self) -> impl Iterator<Item = &mut LaneWriter> {
        self.appends.writers.get_mut(&self.appends.own).into_iter().flat_map(|own| &mut own.lane_writers)
    }

    fn close_own_batches(&mut self) {
        let own = self.appends.writers.get_mut(&self.appends.own).expect("the client's own writer is open");
        own.lane_writers.iter_mut().for_each(|it| it.close_batch(&self.view.tuning));
    }

    fn expire_refused(&mut self, now: Time) {
        while let Some(index) = self.appends.replay.refused.iter().position(|it| it.batch.deadline <= now) {
            let RefusedBatch { writer, lane, batch, .. } = self.appends.replay.refused.remove(index);
            let error = AppendError::Refused(Refused::NeverSent(lane));
            self.appends.finish(writer, lane, batch, Err(error), &mut self.view);
        }
    }

    /// Queues again all that was refused. It had room before, so it needs none now.
    fn replay(&mut self, now: Time) {
        let mut refused = std::mem::take(&mut self.appends.replay.refused);
        refused.sort_by_key(|it| (it.writer, it.lane, it.serial));
        let (own, named): (Vec<_>, Vec<_>) =
            refused.into_iter().partition(|it| it.writer == self.appends.own);
        self.appends.budget.is_lifted = true;
        for refused in own {
            match refused.batch.redo {
                Redo::Whole(_) | Redo::Loosely(_) => self.replay_whole(now, refused),
                _ => self.replay_entries(now, &[refused]),
            }
        }
        for batches in named.chunk_by(|one, next| one.writer == next.writer) {
            self.begin_era(batches[0].writer);
            self.replay_entries(now, batches);
        }
        self.appends.budget.is_lifted = false;
    }

    fn replay_whole(&mut self, now: Time, refused: RefusedBatch) {
        let RefusedBatch { writer, lane, batch, .. } = refused;
        let batch =
            Batch { redo: self.redo_whole(batch.redo), deadline: now + self.view.tuning.timeout, ..batch };
        let lane_writer = self.appends.lane_writer(writer, lane).expect("the client's own writer is open");
        let sequence = batch.body.sequence();
        if sequence == Sequence::Batches {
            lane_writer.close_batch(&self.view.tuning);
        }
        lane_writer.window(sequence).waiting.push_back(batch);
        self.appends.mark_dirty(writer, lane);
    }

    /// The batches are one writer's. If that is named, their entries go in the order of their numbers.
    fn replay_entries(&mut self, now: Time, batches: &[RefusedBatch]) {
        let mut entries =
            Vec::from_iter(batches.iter().enumerate().flat_map(|(index, it)| it.entries(index)));
        let apart = |entry: &RefusedEntry| {
            entry.to[0].shard.topic().filter(|_| batches[entry.batch].may_have_deleted)
        };
        entries.sort_by_key(|entry| (entry.sender.number, apart(entry)));
        let mut last_apart = None;
        let mut pendings = Vec::from_iter(batches.iter().map(|_| BTreeMap::new()));
        for entry in entries {
            if apart(&entry) != last_apart {
                last_apart = apart(&entry);
                self.close_own_batches();
            }
            let RefusedEntry { batch, place, sender, to, data } = entry;
            let Batch { body, redo, .. } = &batches[batch].batch;
            let queued = match redo {
                _ if sender.writer != self.appends.own => self.queue_numbered_again(now, sender, &to, data),
                Redo::Atomic(atomic) => {
                    self.queue_atomic(now, sender, &to, body.key(), atomic.1.as_ref(), data)
                }
                _ => self.queue_entry(now, sender, &to, data),
            };
            pendings[batch].insert(place, queued.expect("the budget is lifted, and its topics are known"));
        }
        if last_apart.is_some() {
            self.close_own_batches();
        }
        for (RefusedBatch { lane, batch, .. }, rest) in batches.iter().zip(pendings) {
            self.appends.budget.release(*lane, batch, &mut self.view.wakers);
            let rest = rest.into_values().collect();
            let replayed = ReplayedBatch { completion: batch.completion.clone(), outcomes: Vec::new(), rest };
            self.appends.replay.replayed.push(replayed);
        }
    }

    /// Gives the entries that were placed again their outcomes.
    pub(in crate::machine) fn complete_replayed(&mut self) {
        self.appends.replay.replayed.retain_mut(|ReplayedBatch { completion, outcomes, rest }| {
            while let Some(outcome) = rest.front().and_then(Pending::try_result) {
                outcomes.push(outcome);
                rest.pop_front();
            }
            if rest.is_empty() {
                completion.complete_each(std::mem::take(outcomes), &mut self.view.wakers);
            }
            !rest.is_empty()
        });
    }
}
