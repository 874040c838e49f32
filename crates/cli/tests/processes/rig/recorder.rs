//! The history of one test, and the payloads that let a delivery name its append.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Instant;

use sennit_checker::{Event, Time};

#[derive(Clone)]
pub struct Recorder {
    start: Instant,
    numbers: Arc<AtomicU64>,
    events: Arc<Mutex<Vec<(Time, Event)>>>,
    /// Errors that clients were given, and how often.
    errors: Arc<Mutex<BTreeMap<String, u64>>>,
}

impl Recorder {
    pub fn new() -> Self {
        let numbers = Arc::new(AtomicU64::new(1));
        Self { start: Instant::now(), numbers, events: Arc::default(), errors: Arc::default() }
    }

    /// A name for an append, a session, a client, a reader or a context.
    pub fn number(&self) -> u64 {
        self.numbers.fetch_add(1, Ordering::Relaxed)
    }

    pub fn record(&self, event: Event) {
        let mut events = self.events.lock().unwrap();
        events.push((self.start.elapsed().as_nanos() as Time, event));
    }

    pub fn complain(&self, error: &impl ToString) {
        *self.errors.lock().unwrap().entry(error.to_string()).or_default() += 1;
    }

    pub fn take_errors(&self) -> BTreeMap<String, u64> {
        std::mem::take(&mut self.errors.lock().unwrap())
    }

    pub fn take_events(&self) -> Vec<(Time, Event)> {
        std::mem::take(&mut self.events.lock().unwrap())
    }
}

/// A line of text that begins with the append's number.
pub fn payload(id: u64, bytes: usize) -> String {
    let mut random = fastrand::Rng::with_seed(id);
    let mut text = format!("{id} ");
    text.extend((text.len()..bytes).map(|_| random.alphanumeric()));
    text
}

pub fn id_in(payload: &[u8]) -> u64 {
    let digits = payload.split(|byte| *byte == b' ').next().unwrap_or_default();
    String::from_utf8_lossy(digits).parse().unwrap_or(u64::MAX)
}

pub fn digest(payload: &[u8]) -> u64 {
    let mut hasher = DefaultHasher::new();
    payload.hash(&mut hasher);
    hasher.finish()
}

pub fn opaque(stamp: sennit_wire::Stamp) -> sennit_checker::Stamp {
    sennit_checker::Stamp(stamp.wide())
}
