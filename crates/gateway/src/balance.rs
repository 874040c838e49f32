//! Which of a gateway's threads serves each connection.
//!
//! Connections on one thread share its barriers, its packets to the nodes and its windows, so it is cheapest to use few.
//! All begin on the first. A thread that is busy passes some to the idlest, and they return once the first has room.
//! See journal/402.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::runtime::Handle;

/// A thread's *load* is the share of this time for which it was working.
const PERIOD: Duration = Duration::from_millis(500);
/// A thread measures its load only when a request comes, so one that has not for this long is idle.
const IDLE_AFTER: Duration = Duration::from_secs(2);
/// Above this load, requests begin to queue.
const BUSY_LOAD: f64 = 0.7;
/// Connections move only to a thread whose load is lower by this much.
const MIN_GAIN: f64 = 0.3;
/// They return if the first thread's load would then be below this.
const QUIET_LOAD: f64 = 0.4;

/// Each thread's last load, and when it measured that.
pub struct Loads(Mutex<Vec<(Instant, f64)>>);

/// One thread's part.
pub struct Balancer {
    number: usize,
    loads: Arc<Loads>,
    period: RefCell<Period>,
}

struct Period {
    began: Instant,
    busy_before: Duration,
    /// How many connections have had work in it.
    active: usize,
    moves: Moves,
}

#[derive(Debug, Default, PartialEq)]
struct Moves {
    connections: usize,
    to: usize,
}

impl Loads {
    pub fn new(threads: usize) -> Self {
        Self(Mutex::new(vec![(Instant::now(), 0.0); threads]))
    }

    /// Records one thread's, and returns them all.
    fn exchange(&self, number: usize, now: Instant, load: f64) -> Vec<f64> {
        let mut loads = self.0.lock();
        loads[number] = (now, load);
        loads.iter().map(|&(at, load)| if now - at < IDLE_AFTER { load } else { 0.0 }).collect()
    }
}

impl Balancer {
    pub fn new(number: usize, loads: Arc<Loads>) -> Self {
        Self { number, loads, period: Period::new(Instant::now(), Moves::default()).into() }
    }

    /// Notes that a connection has work, and returns the thread that it should move to, if any.
    /// `counted_in` is the connection's own note of the last period that counted it.
    pub fn destination(&self, counted_in: &mut Option<Instant>) -> Option<usize> {
        let (now, mut period) = (Instant::now(), self.period.borrow_mut());
        if now - period.began >= PERIOD {
            let load = (busy_time() - period.busy_before).div_duration_f64(now - period.began);
            let loads = self.loads.exchange(self.number, now, load);
            *period = Period::new(now, plan(self.number, &loads, period.active));
        }
        if *counted_in != Some(period.began) {
            *counted_in = Some(period.began);
            period.active += 1;
        }
        period.moves.connections = period.moves.connections.checked_sub(1)?;
        period.active -= 1;
        Some(period.moves.to)
    }
}

impl Period {
    fn new(began: Instant, moves: Moves) -> Self {
        Self { began, busy_before: busy_time(), active: 0, moves }
    }
}

fn busy_time() -> Duration {
    Handle::current().metrics().worker_total_busy_duration(0)
}

/// It takes the thread's active connections to be alike.
fn plan(number: usize, loads: &[f64], active: usize) -> Moves {
    let own = loads[number];
    let idlest = (0..loads.len()).min_by(|a, b| loads[*a].total_cmp(&loads[*b])).unwrap_or(number);
    let gain = own - loads[idlest];
    if number > 0 && own + loads[0] < QUIET_LOAD {
        Moves { connections: usize::MAX, to: 0 }
    } else if own > BUSY_LOAD && gain > MIN_GAIN && active > 1 {
        Moves { connections: (active as f64 * gain / own / 2.0).round() as usize, to: idlest }
    } else {
        Moves::default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn connections_spread_only_while_one_thread_is_too_few() {
        assert_eq!(plan(0, &[0.6, 0.0], 100), Moves::default());
        assert_eq!(plan(0, &[1.0, 0.0], 1), Moves::default());
        assert_eq!(plan(0, &[1.0, 0.8], 100), Moves::default());
        assert_eq!(plan(0, &[1.0, 0.5, 0.0], 100), Moves { connections: 50, to: 2 });
        assert_eq!(plan(1, &[0.5, 1.0], 100), Moves { connections: 25, to: 0 });
        assert_eq!(plan(1, &[0.3, 0.3], 100), Moves::default());
        assert_eq!(plan(1, &[0.2, 0.1], 100), Moves { connections: usize::MAX, to: 0 });
    }
}
