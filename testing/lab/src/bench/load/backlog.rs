//! The appends that fell due while one lane had no room. They wait here so that other lanes' need not.
//!
//! An overload can leave hundreds of millions, so they are counted and not kept.
//!
//! Single-shard appends may overtake atomic ones, which may be waiting for a dead lane elsewhere. Atomic ones may not
//! overtake them. One costs as much as dozens of others, so the rates during an overload and after it would be those of
//! two other mixes than the workload's. See journal/891.

use std::collections::VecDeque;

use super::chooser::Choice;

/// Appends that fall due within this time of one another are all timed from the first.
const GRAIN_US: u64 = 1_000;

/// Beyond this many, an append borrows the shards and the size of a later one for the same lane.
const KEPT_CHOICES: usize = 1024;

#[derive(Default)]
pub struct Backlog {
    singles: Queue,
    atomics: Queue,
}

impl Backlog {
    /// Whether an append that falls due now must wait behind some of these.
    #[inline]
    pub fn holds_up(&self, choice: &Choice) -> bool {
        self.singles.len() > 0 || choice.is_atomic() && self.atomics.len() > 0
    }

    #[inline]
    pub fn push(&mut self, due_us: u64, choice: &Choice) {
        if choice.is_atomic() { &mut self.atomics } else { &mut self.singles }.push(due_us, choice);
    }

    pub fn oldest_due_us(&self) -> u64 {
        self.singles.oldest_due_us().min(self.atomics.oldest_due_us())
    }

    /// Offers up to `most` of each kind, until `submit` declines one. Returns whether it took that many of either.
    pub fn drain(&mut self, most: usize, mut submit: impl FnMut(u64, &Choice) -> bool) -> bool {
        let singles = self.singles.drain(most, &mut submit);
        let reached_us = self.singles.oldest_due_us();
        let atomics =
            self.atomics.drain(most, |due_us, choice| due_us <= reached_us && submit(due_us, choice));
        singles.max(atomics) == most
    }
}

#[derive(Default)]
struct Queue {
    /// Due times, each with a count.
    due: VecDeque<(u64, u64)>,
    choices: Vec<Choice>,
    pushed: usize,
    popped: usize,
}

impl Queue {
    #[inline]
    fn len(&self) -> usize {
        self.pushed - self.popped
    }

    #[inline]
    fn push(&mut self, due_us: u64, choice: &Choice) {
        match self.due.back_mut() {
            Some((first_us, count)) if due_us - *first_us < GRAIN_US => *count += 1,
            _ => self.due.push_back((due_us, 1)),
        }
        match self.choices.get_mut(self.pushed % KEPT_CHOICES) {
            Some(kept) => kept.clone_from(choice),
            None => self.choices.push(choice.clone()),
        }
        self.pushed += 1;
    }

    #[inline]
    fn front(&self) -> Option<(u64, &Choice)> {
        self.due.front().map(|(due_us, _)| (*due_us, &self.choices[self.popped % KEPT_CHOICES]))
    }

    #[inline]
    fn pop(&mut self) {
        self.due[0].1 -= 1;
        self.due.pop_front_if(|(_, count)| *count == 0);
        self.popped += 1;
    }

    /// `u64::MAX` if it is empty.
    fn oldest_due_us(&self) -> u64 {
        self.due.front().map_or(u64::MAX, |(due_us, _)| *due_us)
    }

    /// Returns how many `submit` took.
    fn drain(&mut self, most: usize, mut submit: impl FnMut(u64, &Choice) -> bool) -> usize {
        let mut taken = 0;
        while taken < most && self.front().is_some_and(|(due_us, choice)| submit(due_us, choice)) {
            self.pop();
            taken += 1;
        }
        taken
    }
}

#[cfg(test)]
mod tests {
    use sennit_wire::Shard;

    use super::*;

    #[test]
    fn every_append_comes_back_and_none_is_timed_from_later_than_it_was_due() {
        let mut backlog = Queue::default();
        (0..100_000).for_each(|due_us| backlog.push(due_us, &Choice::default()));
        assert_eq!((backlog.len(), backlog.due.len(), backlog.choices.len()), (100_000, 100, KEPT_CHOICES));
        for due_us in 0..100_000 {
            assert!(due_us - backlog.front().unwrap().0 < GRAIN_US);
            backlog.pop();
        }
        assert!(backlog.front().is_none());
    }

    /// A second's appends, of which one in fifty is atomic. Returns how many of each kind are submitted, given so much room.
    fn submitted(room: [usize; 2]) -> [usize; 2] {
        let (mut backlog, mut counts) = (Backlog::default(), [0; 2]);
        for number in 0..100_000 {
            let width = if number % 50 == 0 { 2 } else { 1 };
            backlog.push(number * 10, &Choice { shards: (0..width).map(Shard).collect(), bytes: 0 });
        }
        let mut submit = |_, choice: &Choice| {
            let kind = usize::from(choice.is_atomic());
            let has_room = counts[kind] < room[kind];
            counts[kind] += usize::from(has_room);
            has_room
        };
        while backlog.drain(512, &mut submit) {}
        counts
    }

    #[test]
    fn atomic_appends_keep_to_their_share_and_hold_up_no_others() {
        let [singles, atomics] = submitted([49_000, usize::MAX]);
        assert!(singles == 49_000 && atomics.abs_diff(1_000) <= 2, "{atomics}");
        assert_eq!(submitted([usize::MAX, 0]), [98_000, 0]);
        assert_eq!(submitted([usize::MAX; 2]), [98_000, 2_000]);
    }
}
