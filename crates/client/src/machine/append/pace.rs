//! Whether a caller is *synchronous*: it makes each append as soon as its last is answered, and no sooner.
//!
//! A node that batches would hold such a caller to one append in an interval. The node cannot tell it from the many
//! unhurried callers that may share its connection, so the client marks its appends. See journal/450.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU8, AtomicU64};
use std::time::Duration;

use sennit_wire::Time;

/// An append is prompt if it follows an answer within this long. A slower caller loses little by an interval.
const PROMPT_WITHIN: Duration = Duration::from_millis(4);

/// A prompt append adds one to the score, and any other halves it. So chance seldom reaches the least score of a
/// synchronous caller, and a pause or two does not end it.
const MIN_SCORE: u8 = 4;
const MAX_SCORE: u8 = 16;

/// How one caller's appends have followed their answers. It is changed under its client's lock.
#[derive(Debug, Default)]
pub struct Pace {
    /// Zero if the caller has appended since.
    answered_at: AtomicU64,
    score: AtomicU8,
}

impl Pace {
    #[inline]
    pub(super) fn record_answer(&self, now: Time) {
        self.answered_at.store(now.0, Relaxed);
    }

    /// Notes an append, and returns whether the caller is synchronous. One that is not timed cannot raise the score.
    #[inline]
    pub(super) fn record_append(&self, now: Option<Time>) -> bool {
        let (answered_at, score) = (Time(self.answered_at.load(Relaxed)), self.score.load(Relaxed));
        let is_prompt = answered_at != Time(0) && now.is_none_or(|now| now - answered_at < PROMPT_WITHIN);
        let score = if is_prompt { MAX_SCORE.min(score + u8::from(now.is_some())) } else { score / 2 };
        self.answered_at.store(0, Relaxed);
        self.score.store(score, Relaxed);
        score >= MIN_SCORE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of a hundred bursts begin with a synchronous append, if each comes so long after an answer.
    fn marked(burst: usize, pause: Duration) -> usize {
        let pace = Pace::default();
        let is_marked = |number: &u64| {
            let answered_at = Time(number * 1_000_000_000);
            pace.record_answer(answered_at);
            Vec::from_iter((0..burst).map(|_| pace.record_append(Some(answered_at + pause))))[0]
        };
        (1..=100).filter(is_marked).count()
    }

    #[test]
    fn only_a_caller_that_follows_each_answer_at_once_with_one_append_is_synchronous() {
        assert_eq!(marked(1, PROMPT_WITHIN / 2), 97);
        assert_eq!(marked(1, PROMPT_WITHIN), 0);
        assert_eq!(marked(2, Duration::ZERO), 0);
    }
}
