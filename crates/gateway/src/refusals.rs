//! Connections that a port has refused for want of room. Kafka's clients see only a hang-up, so the node must say why.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;

use crate::file_limit;

const WARNING_INTERVAL: Duration = Duration::from_secs(10);
/// `sennit status` shows a refusal for this long.
const MEMORY: Duration = Duration::from_secs(60);

#[derive(Clone, Default)]
pub struct Refusals {
    pool: &'static str,
    count: Counter,
    warned_at: Arc<Mutex<Option<Instant>>>,
}

impl Refusals {
    pub fn new(pool: &'static str, count: Counter) -> Self {
        Self { pool, count, warned_at: Arc::default() }
    }

    pub(crate) fn record(&self, open: usize) {
        self.count.inc();
        let mut warned_at = self.warned_at.lock();
        if warned_at.is_none_or(|at| at.elapsed() >= WARNING_INTERVAL) {
            *warned_at = Some(Instant::now());
            let (pool, file_limit) = (self.pool, file_limit());
            tracing::warn!(
                pool,
                open,
                file_limit,
                "refusing new connections, since the port has as many as it may"
            );
        }
    }

    /// The pool's name, if it has refused any lately.
    pub fn recent(&self) -> Option<&'static str> {
        self.warned_at.lock().filter(|at| at.elapsed() < MEMORY).map(|_| self.pool)
    }
}
