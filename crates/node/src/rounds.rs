//! Rounds: while the server batches, its threads wake only a few times in each beat.
//!
//! A thread that runs out of work sleeps out its round *before* it polls its sockets, so what arrives
//! meanwhile wakes nobody. The engine's thread also leaves appends in their sockets until the beat, since
//! they would wait for it anyway. A node that is not batching does neither, and answers at once.
//!
//! journal/91 has the measurements.

use std::cell::{Cell, RefCell};
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

macro_rules! knob {
    ($n:literal, $d:expr) => {{
        static V: std::sync::OnceLock<u64> = std::sync::OnceLock::new();
        *V.get_or_init(|| std::env::var($n).ok().and_then(|v| v.parse().ok()).unwrap_or($d))
    }};
}
pub(crate) use knob;

/// The kernel's timers may be this late, so a shorter sleep is not worth asking for.
const MIN_SLEEP: Duration = Duration::from_micros(50);

thread_local! {
    static ROUND_BEGAN: Cell<Instant> = Cell::new(Instant::now());
    /// On the engine's thread while it is batching, the connections that wait for the beat.
    static HELD: RefCell<Option<Vec<Waker>>> = const { RefCell::new(None) };
}

pub struct Rounds {
    length: Duration,
    /// The next beat, while the server is batching.
    beat: Mutex<Option<Instant>>,
}

impl Rounds {
    pub fn new(_beat: Duration) -> Self {
        Self { length: Duration::from_micros(knob!("PX_R", 700)), beat: Mutex::default() }
    }

    /// To be called on the engine's thread.
    pub fn set_beat(&self, beat: Option<Instant>) {
        *self.beat.lock() = beat;
        if beat.is_some() && knob!("PX_G", 1) > 0 {
            HELD.with_borrow_mut(|held| _ = held.get_or_insert_default());
        } else {
            Self::release_connections();
        }
    }

    pub fn is_beat_due(&self) -> bool {
        self.beat.lock().is_some_and(|beat| beat <= Instant::now())
    }

    /// Pending while this thread's connections should leave their appends unread.
    pub fn poll_beat(cx: &Context) -> Poll<()> {
        HELD.with_borrow_mut(|held| {
            let Some(held) = held else { return Poll::Ready(()) };
            held.push(cx.waker().clone());
            Poll::Pending
        })
    }

    pub fn release_connections() {
        HELD.take().into_iter().flatten().for_each(Waker::wake);
    }

    /// To be called when the thread has polled its sockets.
    pub fn begin() {
        ROUND_BEGAN.set(Instant::now());
    }

    /// What is left of this thread's round.
    pub fn remaining(&self) -> Duration {
        let Some(beat) = *self.beat.lock() else { return Duration::ZERO };
        let began = ROUND_BEGAN.get();
        let mut end = began + self.length;
        if knob!("PX_A", 0) > 0 && beat > began {
            let n =
                (beat - began).as_nanos().saturating_sub(self.length.as_nanos() / 4) / self.length.as_nanos();
            end = beat - self.length * n as u32;
        }
        // Better a long round than a very short one.
        if end + self.length / 2 > beat && beat > began {
            end = beat
        }
        end.saturating_duration_since(Instant::now())
    }

    /// To be called when the thread has run out of work.
    pub fn finish(&self) {
        let rest = self.remaining();
        if rest >= MIN_SLEEP {
            std::thread::sleep(rest);
        }
    }
}
