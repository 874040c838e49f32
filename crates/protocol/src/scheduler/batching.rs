//! Group commit on a beat: a busy node's heads make one record each in every `tuning.round`.
//!
//! Rule: the first [`PROMPT_REQUESTS`] appends of a beat become records at once, and the rest wait for the
//!       next beat. Those that waited count towards that one, so under load all of them wait.
//! Why:  a record's messages, fsyncs and wake-ups cost more than a hundred entries do. An append waits only
//!       here, so nearly all of its latency buys batching. Beats fall on multiples of the wall clock, so a
//!       follower gets all of its heads' records together. Clocks that disagree cost only CPU.
//! See:  journal/91 for the measurements.

use sennit_wire::Time;

/// About as many as one client that waits for each answer can send in a beat.
const PROMPT_REQUESTS: u32 = 16;

#[derive(Default)]
pub(crate) struct Batching {
    next_beat: Time,
    /// The append requests that are in this beat's records.
    taken: u32,
    /// Those that have come since records were last made.
    waiting: u32,
}

impl Batching {
    pub fn record_request(&mut self) {
        self.waiting = self.waiting.saturating_add(1);
    }

    /// Whether heads should make records of their drafts now.
    pub fn take_turn(&mut self, now: Time, next_beat: Time) -> bool {
        if now >= self.next_beat {
            (self.next_beat, self.taken) = (next_beat, 0);
        }
        let is_open = self.taken < PROMPT_REQUESTS;
        if is_open {
            self.taken = self.taken.saturating_add(std::mem::take(&mut self.waiting));
        }
        is_open
    }

    /// When heads will next make records, unless they would at once.
    pub fn until(&self) -> Option<Time> {
        (self.taken >= PROMPT_REQUESTS).then_some(self.next_beat)
    }
}
