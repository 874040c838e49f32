//! Checking a conditional append: by a participant as it reserves, and by the coordinator as it decides.
//!
//! 1. An open reservation writes a tag that the append guards: it waits.
//! 2. An open reservation guards a tag that the append writes: it waits, even if it has no guard.
//! 3. The log has a guarded tag above its `since`, or may have had: it is refused.
//!
//! Keys count as tags (A9), so a batch obeys rule 2 too, and a reservation whose keys are unknown counts under rule 1.
//!
//! Appends wait in order of arrival, so that a stream of guards cannot starve the writer that would
//! fence them. They cannot deadlock, because an attempt waits in a lane only if it holds no tag in a higher one (A7).
//! See [`Locking`], and journal/93 and 715.

use std::collections::BTreeSet;
use std::fmt;

use sennit_wire::{Lane, Refusal, Shards, Tagging, Time};

use crate::context::NodeContext;
use crate::lane::log::{BatchKeys, RecordBuilder};
use crate::messages::KeyTags;
use crate::state::{Attempt, TagLocks};
use crate::timeouts::TAG_WAIT_TIMEOUT;

/// How an attempt locks the tags of its participants. Either way its coordinator checks its own last, and may wait
/// for them, since it does so only as the highest lane with tags.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Locking {
    /// All lanes are asked together, and none lets it wait. If one is busy, another attempt goes in order.
    AtOnce,
    /// One lane at a time, in ascending order, and each may let it wait. That takes a commit for each lane.
    InOrder,
}

pub(crate) enum Verdict {
    Clear,
    Blocked,
    Refused(Refusal),
}

/// An attempt that rule 1 or rule 2 holds up in this lane.
#[derive(Debug)]
pub(crate) struct Waiter {
    pub coordinator: Lane,
    pub attempt: Attempt,
    pub tagging: Tagging,
    /// The shards that it is to reserve. None if this lane is to decide it.
    pub shards: Option<Shards>,
    pub keys: KeyTags,
    pub since: Time,
}

/// It is not replicated: coordinators propose again to a new head.
#[derive(Default)]
pub(crate) struct TagQueue {
    waiters: Vec<Waiter>,
    attempts: BTreeSet<(Lane, Attempt)>,
    /// What the waiters want, which newcomers must respect as if it were held.
    wanted: TagLocks,
    /// The same for the batches that wait.
    wanted_by_batches: TagLocks,
    is_woken: bool,
}

impl TagQueue {
    pub fn judge(&self, now: Time, builder: &RecordBuilder, tagging: &Tagging) -> Verdict {
        let is_blocked = || {
            [builder.tag_locks(), &self.wanted, &self.wanted_by_batches].iter().any(|it| it.blocks(tagging))
                || tagging.guards.iter().any(|guard| builder.awaits_unknown_keys(guard.tag.shard))
        };
        match builder.check_guards(now, tagging) {
            Err(refusal) => Verdict::Refused(refusal),
            Ok(()) if is_blocked() => Verdict::Blocked,
            Ok(()) => Verdict::Clear,
        }
    }

    /// Judges a batch by rule 2. If it must wait, new guards of its keys wait behind it.
    pub fn judge_batch(&mut self, builder: &RecordBuilder, keys: &BatchKeys) -> Verdict {
        let locks = builder.tag_locks();
        if locks.is_empty() || !keys.iter().any(|(key, _)| locks.is_guarded(*key)) {
            return Verdict::Clear;
        }
        reached!("a batch waited for a guard of its key");
        self.wanted_by_batches
            .add(&Tagging { tags: keys.iter().map(|(key, _)| *key).collect(), ..Tagging::default() });
        Verdict::Blocked
    }

    /// To be called before the batches that wait are all judged again.
    pub fn forget_batches(&mut self) {
        if !self.wanted_by_batches.is_empty() {
            self.wanted_by_batches = TagLocks::default();
            self.wake();
        }
    }

    pub fn contains(&self, coordinator: Lane, attempt: Attempt) -> bool {
        self.attempts.contains(&(coordinator, attempt))
    }

    pub fn waiting(&self) -> usize {
        self.waiters.len()
    }

    pub fn push(&mut self, waiter: Waiter) {
        reached!("an append waited for a tag");
        assert!(self.attempts.insert((waiter.coordinator, waiter.attempt)), "A7: an attempt waits only once");
        self.wanted.add(&waiter.tagging);
        self.waiters.push(waiter);
    }

    /// Some lock may have been released.
    pub fn wake(&mut self) {
        self.is_woken = !self.waiters.is_empty();
    }

    /// Empties the queue if it was woken. The caller judges each waiter again, in this order.
    pub fn take_woken(&mut self, ctx: &NodeContext) -> Vec<Waiter> {
        if !self.is_woken {
            return Vec::new();
        }
        let Self { mut waiters, wanted_by_batches, .. } = std::mem::take(self);
        self.wanted_by_batches = wanted_by_batches;
        waiters.retain(|waiter| ctx.now - waiter.since < ctx.setup.tuning.scaled(TAG_WAIT_TIMEOUT));
        waiters
    }
}

impl fmt::Debug for TagQueue {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("TagQueue").field(&self.waiters).field(&self.is_woken).finish()
    }
}
