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
    /// It is high and not falling. Once a queue is shrinking, to give way further would only waste the hardware.
    pub is_mounting: bool,
    /// How long this period's records took to commit.
    samples: Vec<Duration>,
    /// How long the quickest quarter took at most, in the last period and in a usual one.
    last: Duration,
    usual: Duration,
    /// The longest in a usual period. It shows how noisy the machine is, and so how much more can go unnoticed.
    usual_longest: Duration,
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
        (self.judge_at, self.is_high, self.is_mounting) = (now + PERIOD, false, false);
        if self.samples.is_empty() {
            return;
        }
        // A queue delays even the quickest commits, and a hiccup does not.
        let place = self.samples.len() / 4;
        let took = *self.samples.select_nth_unstable(place).1;
        let longest = self.samples.drain(..).max().unwrap_or(took);
        self.is_high =
            self.periods > 0 && took > self.usual + self.usual_longest * slowdown_percent / 100 + SLACK;
        self.is_mounting = self.is_high && took > self.last * 9 / 10;
        self.last = took;
        // A split takes work away, and the heal brings it back whatever the catch-up does.
        let is_misleading = now < self.backlog_until || (is_split && took < self.usual);
        self.periods = (self.periods + 1).min(CALM_MEMORY);
        let memory = if is_misleading && self.periods > 1 { BACKLOG_MEMORY } else { self.periods };
        for (usual, took) in [(&mut self.usual, took), (&mut self.usual_longest, longest)] {
            let took = if self.periods > 1 { took.min(4 * *usual + SLACK) } else { took };
            *usual = (*usual * (memory - 1) + took) / memory;
        }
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
