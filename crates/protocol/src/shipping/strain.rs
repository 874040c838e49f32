//! Whether this node's appends are suffering. A catch-up shares its disk, links and cores with them,
//! and which of those is short differs from machine to machine, so it is their latency that is watched.

use std::time::Duration;

use sennit_wire::Time;

/// Commits are judged, and feeds change speed, this often.
pub(super) const PERIOD: Duration = Duration::from_millis(100);
const MAX_SAMPLES: usize = 1024;

/// Less than this is noise on any machine.
const SLACK: Duration = Duration::from_micros(500);

/// How many periods make up what is usual, in calm times and while there is a backlog.
const CALM_MEMORY: u32 = 50;
const BACKLOG_MEMORY: u32 = 3000;
const BACKLOG_LINGERS: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Strain {
    pub is_high: bool,
    /// How long this period's records took to commit.
    samples: Vec<Duration>,
    usual: Duration,
    periods: u32,
    backlog_until: Time,
    judge_at: Time,
}

impl Strain {
    pub fn note_commit(&mut self, took: Duration) {
        if self.samples.len() < MAX_SAMPLES {
            self.samples.push(took);
        }
    }

    /// What a catch-up does to commits must not come to seem usual.
    pub fn note_backlog(&mut self, now: Time) {
        self.backlog_until = now + BACKLOG_LINGERS;
    }

    pub fn tick(&mut self, now: Time, slowdown_percent: u32, is_split: bool) {
        if now < self.judge_at {
            return;
        }
        (self.judge_at, self.is_high) = (now + PERIOD, false);
        if self.samples.is_empty() {
            return;
        }
        // A queue delays most commits, and a hiccup only a few.
        let place = self.samples.len() * 3 / 4;
        let took = *self.samples.select_nth_unstable(place).1;
        self.samples.clear();
        self.is_high = self.periods > 0 && took > self.usual + self.usual * slowdown_percent / 100 + SLACK;
        // A split takes work away, and the heal brings it back whatever the catch-up does.
        let is_misleading = now < self.backlog_until || (is_split && took < self.usual);
        self.periods = (self.periods + 1).min(CALM_MEMORY);
        let memory = if is_misleading && self.periods > 1 { BACKLOG_MEMORY } else { self.periods };
        let took = if self.periods > 1 { took.min(4 * self.usual + SLACK) } else { took };
        self.usual = (self.usual * (memory - 1) + took) / memory;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_commits_become_usual_unless_there_is_a_backlog() {
        for has_backlog in [false, true] {
            let (mut strain, mut now) = (Strain::default(), Time::default());
            for took_ms in [[4; 200], [10; 200]].concat() {
                now = now + PERIOD;
                if has_backlog && took_ms == 10 {
                    strain.note_backlog(now);
                }
                strain.note_commit(Duration::from_millis(took_ms));
                strain.tick(now, 50, false);
                assert!(took_ms == 10 || !strain.is_high);
            }
            assert_eq!(strain.is_high, has_backlog);
        }
    }
}
