//! How much history a node may store, and how much it may send.
//!
//! An idle node moves all that it can. A busy one adds only a share to what it writes anyway, since the
//! links and disks that it uses are the appends' too. Senders need a ration of their own, because after
//! a failure several learners turn to the same survivor.

/// What a busy node writes in a tick: 8 MB a second.
const BUSY_BYTES: u64 = 160_000;
/// A busy node's ration is at least 24 MB a second, but only 10 while its appends suffer.
const LEAST_BYTES: u64 = 480_000;
const STRAINED_BYTES: u64 = 200_000;
/// About how many ticks the smoothed rate remembers.
const MEMORY_TICKS: u64 = 32;

#[derive(Default)]
pub(crate) struct Ration {
    given_bytes: u64,
    stored_bytes: u64,
    /// What the node writes in a tick besides history, smoothed.
    live_bytes: u64,
    /// Each may be overdrawn by a message or a read.
    to_store_bytes: i64,
    to_send_bytes: i64,
}

impl Ration {
    pub fn tick(&mut self, given_bytes: u64, is_strained: bool) {
        let written = given_bytes - std::mem::replace(&mut self.given_bytes, given_bytes);
        // An eighth is allowed for what storing history writes beyond the records themselves.
        let live = written.saturating_sub(std::mem::take(&mut self.stored_bytes) / 8 * 9);
        self.live_bytes = ((MEMORY_TICKS - 1) * self.live_bytes + live) / MEMORY_TICKS;
        for left_bytes in [&mut self.to_store_bytes, &mut self.to_send_bytes] {
            *left_bytes = match self.live_bytes {
                ..BUSY_BYTES => i64::MAX,
                _ if is_strained => (*left_bytes).min(0) + STRAINED_BYTES as i64,
                live => (*left_bytes).min(0) + (live / 3).max(LEAST_BYTES) as i64,
            };
        }
    }

    pub fn may_store(&self) -> bool {
        self.to_store_bytes > 0
    }

    pub fn note_stored(&mut self, bytes: u64) {
        self.stored_bytes += bytes;
        self.to_store_bytes -= bytes as i64;
    }

    /// How much to read for a learner now, if anything.
    pub fn allowance(&self) -> Option<u64> {
        (self.to_send_bytes > 0).then_some(self.to_send_bytes as u64)
    }

    pub fn note_sent(&mut self, bytes: u64) {
        self.to_send_bytes -= bytes as i64;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What eight learners get in 100 ticks from a node that writes `live_bytes` in each.
    fn sent_bytes(live_bytes: u64, is_strained: bool) -> u64 {
        let (mut ration, mut sent_bytes) = (Ration::default(), 0);
        for tick in 1..=400 {
            ration.tick(tick * live_bytes, is_strained);
            let reads_bytes = 8 * ration.allowance().unwrap_or(0).min(4 << 20);
            ration.note_sent(reads_bytes);
            sent_bytes += if tick > 300 { reads_bytes } else { 0 };
        }
        sent_bytes
    }

    #[test]
    fn many_learners_share_what_a_busy_node_can_spare() {
        assert_eq!(sent_bytes(0, false), 100 * 8 * (4 << 20));
        assert!((90_000_000..110_000_000).contains(&sent_bytes(3_000_000, false)));
        assert!((18_000_000..22_000_000).contains(&sent_bytes(3_000_000, true)));
    }
}
