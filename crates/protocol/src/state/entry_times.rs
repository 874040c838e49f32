//! When a lane's entries were written, by epoch, so that lag can be the age of the oldest missing one.
//!
//! It is an exponential histogram (Datar, Gionis, Indyk and Motwani, 2002): the older the epochs, the more
//! of them share one time. So it stays at a few hundred spans however long a split lasts, and an age that
//! it gives is never too small, and too large by at most a twentieth. It is part of the lane's state,
//! because after a restart or a move the records may be elsewhere, or in bundles that keep only one time.
//!
//! See journal/77.

use std::collections::BTreeSet;
use std::time::Duration;

use sennit_wire::{Epoch, StreamState, UnshippedReport, Wire};

/// A span may last this many times less than its age.
const PRECISION: u64 = 20;
/// Merging takes a pass over all the spans, so it waits for this many new ones.
const MERGE_EVERY: u8 = 32;

#[derive(Clone, Debug, Default, Wire)]
pub(crate) struct EntryTimes {
    /// Oldest first.
    spans: Vec<TimeBucket>,
    unmerged: u8,
    /// How many entries the stream has had.
    entries: u64,
}

/// The entries of the epochs after the last span's, up to and including `through`.
#[derive(Clone, Copy, Debug, Wire)]
struct TimeBucket {
    through: Epoch,
    /// The head's wall clock as it wrote the first of them.
    first_ms: u64,
    entries_before: u64,
}

impl EntryTimes {
    /// To be called with each committed record, in order.
    pub fn record(&mut self, stream_state: &StreamState) {
        let entries_before = std::mem::replace(&mut self.entries, stream_state.entries);
        if stream_state.newest_entry <= self.spans.last().map_or(Epoch(0), |span| span.through) {
            return;
        }
        self.spans.push(TimeBucket {
            through: stream_state.newest_entry,
            first_ms: stream_state.wall_ms,
            entries_before,
        });
        self.unmerged = self.unmerged.saturating_add(1);
        if self.unmerged >= MERGE_EVERY {
            self.merge(stream_state.wall_ms);
        }
    }

    fn merge(&mut self, now_ms: u64) {
        self.unmerged = 0;
        let mut spans = std::mem::take(&mut self.spans).into_iter().peekable();
        while let Some(span) = spans.next() {
            // All of a span's epochs began before the next span did.
            let is_close = |last: &TimeBucket, next: &TimeBucket| {
                next.first_ms.saturating_sub(last.first_ms)
                    <= now_ms.saturating_sub(next.first_ms) / PRECISION
            };
            match (self.spans.last_mut(), spans.peek()) {
                (Some(last), Some(next)) if is_close(last, next) => last.through = span.through,
                _ => self.spans.push(span),
            }
        }
    }

    /// The age of the oldest entry in an epoch after `admitted`.
    pub fn oldest_age(&self, admitted: Epoch, now_ms: u64) -> Duration {
        let oldest = self.spans.get(self.spans.partition_point(|span| span.through <= admitted));
        Duration::from_millis(oldest.map_or(0, |span| now_ms.saturating_sub(span.first_ms)))
    }

    /// The spans with entries in epochs after `admitted`, oldest first.
    pub fn report(&self, admitted: Epoch, now_ms: u64) -> Vec<UnshippedReport> {
        let describe = |span: &TimeBucket| UnshippedReport {
            through: span.through,
            age_ms: now_ms.saturating_sub(span.first_ms),
            entries_before: span.entries_before,
        };
        self.spans[self.spans.partition_point(|span| span.through <= admitted)..]
            .iter()
            .map(describe)
            .collect()
    }

    /// Joins two reports of one lane, so that each entry has the greater of its ages. `dated` must cover every entry.
    pub fn oldest_of(dated: &[UnshippedReport], seen: &[UnshippedReport]) -> Vec<UnshippedReport> {
        let mut joined = Vec::<UnshippedReport>::new();
        for through in BTreeSet::from_iter(dated.iter().chain(seen).map(|it| it.through)) {
            let span_in = |spans: &[UnshippedReport]| {
                spans.get(spans.partition_point(|it| it.through < through)).copied()
            };
            let Some(UnshippedReport { age_ms, entries_before, .. }) = span_in(dated) else { break };
            let age_ms = span_in(seen).map_or(age_ms, |it| it.age_ms.max(age_ms));
            joined.pop_if(|it| (it.age_ms, it.entries_before) == (age_ms, entries_before));
            joined.push(UnshippedReport { through, age_ms, entries_before });
        }
        joined
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_age_is_within_a_twentieth_and_a_day_takes_few_spans() {
        let mut random = fastrand::Rng::with_seed(1);
        let (mut times, mut written_ms, mut now_ms) = (EntryTimes::default(), Vec::new(), 0);
        while now_ms < 24 * 3_600_000 {
            // A busy lane that now and then falls quiet.
            now_ms += if random.u32(..1000) == 0 { random.u64(..600_000) } else { 10 };
            written_ms.push(now_ms);
            let newest_entry = Epoch(written_ms.len() as u64);
            times.record(&StreamState { newest_entry, wall_ms: now_ms, ..StreamState::default() });
            assert!(times.spans.len() < 700);
        }
        for (admitted, written_ms) in (0..).zip(&written_ms).step_by(97) {
            let (true_ms, told_ms) = (now_ms - written_ms, times.report(Epoch(admitted), now_ms)[0].age_ms);
            assert!((true_ms..=true_ms + true_ms / PRECISION).contains(&told_ms), "{told_ms} for {true_ms}");
        }
        assert_eq!(times.report(Epoch(written_ms.len() as u64), now_ms), []);
    }
}
