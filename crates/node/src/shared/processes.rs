//! Which process speaks for each node.
//!
//! The protocol takes a new boot id to mean that the node's last process has ended. A *twin*, which is a second process
//! with the same files, would break that with every heartbeat. So links are accepted from one process of a node at a
//! time. While two compete, the one that answers at the node's address wins, since only it can be reached.
//!
//! See journal/240.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use sennit_wire::{BootId, NodeId, TwinReport};
use tokio::sync::Notify;

use super::directory::NodeDirectory;
use crate::timeouts::{TWIN_CONFIRMATION_DELAY, TWIN_EXIT_DELAY, TWIN_MAX_AGE, TWIN_REPORT_AGE};

#[derive(Default)]
pub struct PeerProcesses {
    accepted: Mutex<BTreeMap<NodeId, Weak<PeerProcess>>>,
    refused: Mutex<BTreeMap<(NodeId, IpAddr), Refused>>,
}

/// Each link from the process holds this.
pub struct PeerProcess {
    boot_id: BootId,
    is_replaced: AtomicBool,
    heard: Mutex<Instant>,
}

struct Refused {
    boot_id: BootId,
    first: Instant,
    /// The last call that showed a twin on that host to be running.
    confirmed: Option<Instant>,
}

impl PeerProcess {
    pub fn is_replaced(&self) -> bool {
        self.is_replaced.load(Ordering::Relaxed)
    }

    pub fn record_heard(&self) {
        *self.heard.lock() = Instant::now();
    }
}

impl PeerProcesses {
    /// How long another process of the node has been silent, if it still has a link to this one.
    pub fn rival_silence(&self, node: NodeId, boot_id: BootId) -> Option<Duration> {
        let rival =
            self.accepted.lock().get(&node).and_then(Weak::upgrade).filter(|it| it.boot_id != boot_id)?;
        Some(rival.heard.lock().elapsed())
    }

    /// The links of any other process of the node deliver nothing more.
    pub fn accept(&self, node: NodeId, boot_id: BootId) -> Arc<PeerProcess> {
        let mut accepted = self.accepted.lock();
        match accepted.get(&node).and_then(Weak::upgrade) {
            Some(same) if same.boot_id == boot_id => return same,
            Some(rival) => rival.is_replaced.store(true, Ordering::Relaxed),
            None => {}
        }
        let process =
            Arc::new(PeerProcess { boot_id, is_replaced: false.into(), heard: Instant::now().into() });
        accepted.insert(node, Arc::downgrade(&process));
        process
    }

    pub fn record_refusal(&self, node: NodeId, boot_id: BootId, host: IpAddr) {
        let (mut refused, now) = (self.refused.lock(), Instant::now());
        refused.retain(|_, it| now - it.confirmed.unwrap_or(it.first) < TWIN_REPORT_AGE);
        let twin = refused.entry((node, host)).or_insert(Refused { boot_id, first: now, confirmed: None });
        if twin.boot_id != boot_id {
            (twin.boot_id, twin.first) = (boot_id, now);
        } else if now - twin.first >= TWIN_CONFIRMATION_DELAY {
            twin.confirmed = Some(now);
        }
    }

    pub fn twins(&self, directory: &NodeDirectory) -> Vec<TwinReport> {
        let report = |((node, host), twin): (&(NodeId, IpAddr), &Refused)| {
            let age = Some(twin.confirmed?.elapsed()).filter(|age| *age < TWIN_REPORT_AGE)?;
            Some(TwinReport {
                name: directory.name(*node),
                host: host.to_string(),
                age_ms: age.as_millis() as u64,
            })
        };
        self.refused.lock().iter().filter_map(report).collect()
    }
}

/// Whether this process is a twin, going by the other nodes' refusals.
pub struct OwnStanding {
    started: Instant,
    first_refused: OnceLock<Instant>,
    must_stop: Notify,
}

impl OwnStanding {
    pub fn new(started: Instant) -> Self {
        Self { started, first_refused: OnceLock::new(), must_stop: Notify::new() }
    }

    pub fn record_refusal(&self) {
        let first = *self.first_refused.get_or_init(Instant::now);
        if first.elapsed() >= TWIN_EXIT_DELAY && self.started.elapsed() < TWIN_MAX_AGE {
            self.must_stop.notify_one();
        }
    }

    pub async fn found_to_be_twin(&self) {
        self.must_stop.notified().await;
    }
}
