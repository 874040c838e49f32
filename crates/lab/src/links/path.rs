//! One direction of one link: when bytes leave, when they arrive, and whether they do.

use std::sync::Mutex;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use super::Link;

const LARGEST_CHUNK_BYTES: usize = 256 << 10;

pub(super) struct Path {
    pub delay: Duration,
    jitter: Duration,
    bytes_per_s: Option<f64>,
    /// When the wire will have sent all that it has been given.
    free_at: Mutex<Instant>,
    cut: watch::Sender<bool>,
}

impl Path {
    pub fn new(link: &Link) -> Self {
        Self {
            delay: link.rtt / 2,
            jitter: link.jitter / 2,
            bytes_per_s: link.mbit_per_s.map(|mbit| mbit * 1e6 / 8.0),
            free_at: Mutex::new(Instant::now()),
            cut: watch::Sender::new(false),
        }
    }

    /// The most that a connection sends in one turn. On a narrow link it is about two milliseconds'
    /// worth, so that a heartbeat never waits long behind another connection's bulk.
    pub fn chunk_bytes(&self) -> usize {
        self.bytes_per_s
            .map_or(LARGEST_CHUNK_BYTES, |rate| ((rate / 500.0) as usize).clamp(1500, LARGEST_CHUNK_BYTES))
    }

    /// Takes a turn on the wire. Returns when the last of the bytes leaves, and when it arrives.
    pub fn send(&self, bytes: usize) -> (Instant, Instant) {
        let mut leaves = Instant::now();
        if let Some(rate) = self.bytes_per_s {
            let mut free_at = self.free_at.lock().unwrap();
            leaves = leaves.max(*free_at) + Duration::from_secs_f64(bytes as f64 / rate);
            *free_at = leaves;
        }
        (leaves, leaves + self.delay + self.jitter.mul_f64(fastrand::f64()))
    }

    pub fn set_cut(&self, cut: bool) {
        self.cut.send_if_modified(|was| std::mem::replace(was, cut) != cut);
    }

    pub fn is_cut(&self) -> bool {
        *self.cut.borrow()
    }

    pub async fn until_whole(&self) {
        if self.is_cut() {
            let _ = self.cut.subscribe().wait_for(|cut| !cut).await;
        }
    }

    /// Returns once a cut has lasted for `length`.
    pub async fn until_cut_for(&self, length: Duration) {
        loop {
            let _ = self.cut.subscribe().wait_for(|cut| *cut).await;
            if timeout(length, self.until_whole()).await.is_err() {
                return;
            }
        }
    }
}
