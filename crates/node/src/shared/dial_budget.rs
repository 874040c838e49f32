//! Bounds how often this node dials each other region, however many of its links there are down.
//!
//! A handshake takes kilobytes. If every link dialled by itself, the dials would fill a thin path, which stalls the
//! connections that work, and has them dialled too. So a node's links take turns, from a token bucket for each region.
//!
//! A heal must not wait for every link's turn. So the first call that gets through, in either direction, is *news*, at which
//! each link dials out of turn. A link that keeps doing so backs off exponentially. See journal/bug-5403.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use sennit_wire::Origin;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use crate::timeouts::{
    DIAL_BURST, MAX_DIAL_TURN, MAX_EXTRA_DIAL_SPACING, MIN_EXTRA_DIAL_SPACING, REGION_DIAL_TURN,
};

#[derive(Default)]
pub struct DialBudgets(Mutex<BTreeMap<Origin, Arc<DialBudget>>>);

/// For one other region.
pub struct DialBudget {
    /// When the next turn may be taken. The lock's queue is first in, first out.
    next_turn: tokio::sync::Mutex<Instant>,
    /// When the last came.
    news: watch::Sender<Instant>,
    /// Whether the last call to end did so without a TCP connection.
    is_unanswered: AtomicBool,
}

/// One link's dials out of turn.
#[derive(Clone, Copy, Default)]
pub struct ExtraDials {
    last_at: Option<Instant>,
    spacing: Duration,
}

impl DialBudgets {
    pub fn of(&self, region: Origin) -> Arc<DialBudget> {
        self.0.lock().entry(region).or_insert_with(|| Arc::new(DialBudget::new())).clone()
    }
}

impl DialBudget {
    fn new() -> Self {
        Self {
            next_turn: Instant::now().into(),
            news: watch::Sender::new(Instant::now()),
            is_unanswered: false.into(),
        }
    }

    /// Waits for a turn, and spends it only if it is still needed. This node's own region has so many nodes, which share a rate.
    pub async fn take_turn(&self, nodes: usize, is_needed: impl Fn() -> bool) {
        let mut next_turn = self.next_turn.lock().await;
        if is_needed() {
            sleep_until(*next_turn).await;
            let now = Instant::now();
            let earliest = now.checked_sub(DIAL_BURST).unwrap_or(now);
            *next_turn = earliest.max(*next_turn) + (REGION_DIAL_TURN * nodes as u32).min(MAX_DIAL_TURN);
        }
    }

    pub async fn await_news(&self, since: Instant) {
        self.news.subscribe().wait_for(|at| *at > since).await.ok();
    }

    /// A node of the region has completed a handshake.
    pub fn record_handshake(&self) {
        self.news.send_replace(Instant::now());
    }

    /// A TCP connection comes a round trip before its handshake ends. But a proxy accepts one even in a split, so it is news only
    /// after calls that got none.
    pub fn record_connect(&self, has_connected: bool) {
        let was_unanswered = self.is_unanswered.swap(!has_connected, Ordering::Relaxed);
        if was_unanswered && has_connected {
            self.news.send_replace(Instant::now());
        }
    }
}

impl ExtraDials {
    /// Whether the link may dial out of turn now. If so, that is counted.
    pub fn try_take(&mut self, now: Instant) -> bool {
        self.spacing = match self.last_at.map(|at| now - at) {
            Some(gap) if gap < self.spacing => return false,
            Some(gap) if gap < 2 * self.spacing => (2 * self.spacing).min(MAX_EXTRA_DIAL_SPACING),
            _ => MIN_EXTRA_DIAL_SPACING,
        };
        self.last_at = Some(now);
        true
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::FutureExt;
    use futures::future::join_all;
    use tokio::time::{advance, timeout};

    use super::*;

    /// How many turns each of so many links gets in a minute.
    async fn turns_of(links: usize, nodes: usize) -> Vec<u32> {
        let (budget, turns) = (DialBudget::new(), vec![Cell::new(0); links]);
        let dial = async |turns: &Cell<u32>| loop {
            budget.take_turn(nodes, || true).await;
            turns.set(turns.get() + 1);
        };
        timeout(Duration::from_secs(60), join_all(turns.iter().map(dial))).await.ok();
        turns.iter().map(Cell::get).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn links_share_one_rate_evenly_however_many_they_are() {
        for (links, nodes, per_minute) in [(3, 10, 300), (60, 10, 300), (30, 4, 750), (30, 100, 200)] {
            let turns = turns_of(links, nodes).await;
            assert!(turns.iter().sum::<u32>().abs_diff(per_minute) <= 1, "{turns:?}");
            // The first link also has the turn that was free before the others asked.
            assert!(turns[1..].iter().max().unwrap() - turns.iter().min().unwrap() <= 1, "{turns:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_connection_is_news_only_after_a_call_that_got_none() {
        let (budget, since) = (DialBudget::new(), Instant::now());
        advance(Duration::from_secs(1)).await;
        for (has_connected, is_news) in [(true, false), (false, false), (true, true)] {
            budget.record_connect(has_connected);
            assert_eq!(budget.await_news(since).now_or_never().is_some(), is_news);
        }
    }

    #[test]
    fn dials_out_of_turn_back_off_only_while_they_are_all_taken() {
        let (mut extra, start) = (ExtraDials::default(), Instant::now());
        let mut taken = |seconds: std::ops::Range<u64>| {
            Vec::from_iter(seconds.filter(|it| extra.try_take(start + Duration::from_secs(*it))))
        };
        assert_eq!(taken(0..30), [0, 1, 3, 7, 15, 23]);
        assert_eq!(taken(60..63), [60, 61]);
    }
}
