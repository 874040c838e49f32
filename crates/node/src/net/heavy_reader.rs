//! Which clients leave the thread that carries replication.
//!
//! Signal: a client's rounds mostly bring large pages.
//! Action: its connection moves to the least busy thread for clients, and never returns.
//! Why:    every commit of the node waits while that thread copies a page to a socket. Other clients stay, since the move
//!         adds wake-ups to each of their appends. It is still one connection, so nothing is reordered.
//! See:    journal/654, and the counter `sennit_moved_clients`.

/// To write this much takes several times as long as to wake another thread.
const LARGE_ROUND_BYTES: usize = 128 << 10;

/// One large round is outweighed by at least 32 others.
const SMALL_ROUND_CREDIT_BYTES: usize = 4 << 10;

/// A client that catches up with less than this, and then goes on to append, is not moved.
const HEAVY_BYTES: usize = 32 << 20;

/// A leaky bucket of one client's large pages, which its other rounds drain.
#[derive(Clone, Copy, Default)]
pub struct PageLoad(usize);

impl PageLoad {
    #[must_use]
    pub fn after_round(self, page_bytes: usize) -> Self {
        match page_bytes >= LARGE_ROUND_BYTES {
            true => Self(self.0.saturating_add(page_bytes)),
            false => Self(self.0.saturating_sub(SMALL_ROUND_CREDIT_BYTES)),
        }
    }

    pub fn is_heavy(self) -> bool {
        self.0 >= HEAVY_BYTES
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn becomes_heavy(rounds: &[usize]) -> bool {
        let mut load = PageLoad::default();
        rounds.iter().cycle().take(1_000_000).any(|bytes| {
            load = load.after_round(*bytes);
            load.is_heavy()
        })
    }

    #[test]
    fn only_a_client_that_is_often_sent_large_pages_is_heavy() {
        assert!(becomes_heavy(&[300_000, 0, 0, 0]));
        assert!(!becomes_heavy(&[100_000]));
        assert!(!becomes_heavy(&[vec![1 << 20], vec![0; 300]].concat()));
    }
}
