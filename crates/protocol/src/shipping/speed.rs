//! The speed at which a feed sends its backlog, on top of what its stream grows by.
//!
//! It falls while appends suffer and rises while they do not. That news is a round trip old, so steps begin
//! small, and a fall only drains the queue: after it the speed returns to near the last one that did no harm.
//!
//! Steps are in proportion to all that the feed sends, so that lanes advance together. An epoch can be
//! admitted only when all of them have it.

use std::time::Duration;

/// Lanes share this as their least pace.
const LEAST_BYTES_PER_S: u64 = 4 << 20;
const MOST_BYTES_PER_S: u64 = 8 << 30;

/// It begins as if the backlog were to take this long, and at no less than this many times the least pace.
const FIRST_GUESS_S: u64 = 32;
const FIRST_PACES: u64 = 4;

/// Each rise is a point more than the last, up to this. Each fall halves the next rise.
const MOST_RISE_PERCENT: u64 = 20;
/// Each fall in a row is this much more than the last, up to a limit.
const FALL_PERCENT: u64 = 8;
const MOST_FALL_PERCENT: u64 = 30;
/// What each fall takes off the speed that it returns to.
const DOUBT_PERCENT: u64 = 3;

/// What a feed has yet to send, roughly.
#[derive(Clone, Copy)]
pub(super) struct Unsent {
    pub bytes: u64,
    /// How long it took to write.
    pub span: Duration,
}

pub(super) struct Speed {
    pub bytes_per_s: u64,
    /// It follows the speed from about as far behind as news of strain does.
    harmless_bytes_per_s: u64,
    /// The bytes a second at which the backlog was written.
    pace: u64,
    least_pace: u64,
    rise_percent: u64,
    fall_percent: u64,
    /// It has been cut, so the backlog's size is no longer a guide to it.
    has_fallen: bool,
}

impl Speed {
    pub fn new(lanes: usize) -> Self {
        Self::beginning_at(LEAST_BYTES_PER_S / lanes as u64)
    }

    fn beginning_at(least_pace: u64) -> Self {
        Self {
            bytes_per_s: FIRST_PACES * least_pace,
            harmless_bytes_per_s: 0,
            pace: least_pace,
            least_pace,
            rise_percent: MOST_RISE_PERCENT,
            fall_percent: 0,
            has_fallen: false,
        }
    }

    pub fn is_falling(&self) -> bool {
        self.fall_percent > 0
    }

    pub fn note_unsent(&mut self, Unsent { bytes, span }: Unsent) {
        self.pace = (bytes / span.as_secs().max(1)).clamp(self.least_pace, MOST_BYTES_PER_S);
        if bytes == 0 {
            *self = Self::beginning_at(self.least_pace);
        } else if !self.has_fallen {
            self.set(self.bytes_per_s.max(bytes / FIRST_GUESS_S));
        }
    }

    pub fn fall(&mut self) {
        self.fall_percent = (self.fall_percent + FALL_PERCENT).min(MOST_FALL_PERCENT);
        (self.rise_percent, self.has_fallen) = (self.rise_percent / 2, true);
        let cut = |speed: u64, percent| speed.saturating_sub((speed + self.pace) * percent / 100);
        self.harmless_bytes_per_s = cut(self.harmless_bytes_per_s, DOUBT_PERCENT);
        self.set(cut(self.bytes_per_s, self.fall_percent));
    }

    /// `was_limit` says whether the feed would have sent more if it could.
    pub fn rise(&mut self, was_limit: bool) {
        let speed = self.bytes_per_s;
        if std::mem::take(&mut self.fall_percent) > 0 {
            return self.set(speed.max(self.harmless_bytes_per_s));
        }
        self.harmless_bytes_per_s = (2 * self.harmless_bytes_per_s + speed) / 3;
        if was_limit {
            self.rise_percent = (self.rise_percent + 1).min(MOST_RISE_PERCENT);
            // The first rises are the largest, and a busy machine may have little room beside the live load.
            let whole = if self.has_fallen { speed + self.pace } else { speed };
            self.set(speed + whole * self.rise_percent / 100);
        }
    }

    fn set(&mut self, bytes_per_s: u64) {
        self.bytes_per_s = bytes_per_s.clamp(self.pace / 8, MOST_BYTES_PER_S);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const PACE: u64 = 10_000_000;

    /// Runs for a minute, in tenths of a second, through a link with this much to spare. News of a queue that is
    /// not shrinking takes two of them. Gives the share of the link that was used, and the longest queue in ms.
    fn outcome(spare: u64, is_hiccup: impl Fn(u64) -> bool) -> (u64, u64) {
        let (mut speed, mut news) = (Speed::new(8), VecDeque::from([false; 2]));
        speed.note_unsent(Unsent { bytes: 15 * PACE, span: Duration::from_secs(15) });
        let (mut queued, mut carried, mut longest_ms) = (0, 0, 0);
        for tenth in 0..600 {
            let (before, offered) = (queued, queued + speed.bytes_per_s / 10);
            queued = offered.saturating_sub(spare / 10);
            carried += offered - queued;
            let queued_ms = 1000 * queued / (spare + PACE);
            longest_ms = longest_ms.max(queued_ms);
            news.push_back(is_hiccup(tenth) || (queued_ms > 5 && queued > before * 9 / 10));
            if news.pop_front() == Some(true) { speed.fall() } else { speed.rise(true) }
        }
        (100 * carried / (60 * spare), longest_ms)
    }

    #[test]
    fn it_fills_what_a_link_can_spare_and_keeps_the_queue_short_in_spite_of_hiccups() {
        for spare in [PACE, 3 * PACE, 20 * PACE] {
            for hiccups in [0, 2] {
                let (percent, longest_ms) = outcome(spare, |tenth| tenth % 20 >= 20 - hiccups);
                assert!(percent >= 70 && longest_ms < 200, "{spare}, {hiccups}: {percent}%, {longest_ms} ms");
            }
        }
    }
}
