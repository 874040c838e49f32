//! The appends that fell due while one lane had no room. They wait here so that other lanes' need not.
//!
//! An overload can leave hundreds of millions, so they are counted and not kept.

use std::collections::VecDeque;

use super::chooser::Choice;

/// Appends that fall due within this time of one another are all timed from the first.
const GRAIN_US: u64 = 1_000;

/// Beyond this many, an append borrows the shards and the size of a later one for the same lane.
const KEPT_CHOICES: usize = 1024;

#[derive(Default)]
pub struct Backlog {
    /// Due times, each with a count.
    due: VecDeque<(u64, u64)>,
    choices: Vec<Choice>,
    pushed: usize,
    popped: usize,
}

impl Backlog {
    #[inline]
    pub fn len(&self) -> usize {
        self.pushed - self.popped
    }

    #[inline]
    pub fn push(&mut self, due_us: u64, choice: &Choice) {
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
    pub fn front(&self) -> Option<(u64, &Choice)> {
        self.due.front().map(|(due_us, _)| (*due_us, &self.choices[self.popped % KEPT_CHOICES]))
    }

    #[inline]
    pub fn pop(&mut self) {
        self.due[0].1 -= 1;
        self.due.pop_front_if(|(_, count)| *count == 0);
        self.popped += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_append_comes_back_and_none_is_timed_from_later_than_it_was_due() {
        let mut backlog = Backlog::default();
        (0..100_000).for_each(|due_us| backlog.push(due_us, &Choice::default()));
        assert_eq!((backlog.len(), backlog.due.len(), backlog.choices.len()), (100_000, 100, KEPT_CHOICES));
        for due_us in 0..100_000 {
            assert!(due_us - backlog.front().unwrap().0 < GRAIN_US);
            backlog.pop();
        }
        assert!(backlog.front().is_none());
    }
}
