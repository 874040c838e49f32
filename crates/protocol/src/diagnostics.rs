//! What a server tells an operator: the changes and stalls in its log, and its queues. None of it affects what it does.
//!
//! docs/OPERATIONS.md lists the lines, docs/reference/metrics.md the queues, and journal/158 has the reasons.

use sennit_wire::Lane;

/// The `tracing` target of the lines that only describe a change or a stall. The simulator times its faults by a
/// server's other lines, so these can be added to without changing what any seed does.
pub const DIAGNOSTICS: &str = "sennit_protocol::diagnostics";

/// How much is waiting in one place, at one moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct QueueSize {
    pub name: &'static str,
    /// None if all of the node's lanes share the queue.
    pub lane: Option<Lane>,
    /// Each is None if the queue does not count it.
    pub items: Option<u64>,
    pub bytes: Option<u64>,
}

impl QueueSize {
    pub fn items(name: &'static str, items: usize) -> Self {
        Self { name, lane: None, items: Some(items as u64), bytes: None }
    }

    pub fn bytes(name: &'static str, bytes: u64) -> Self {
        Self { name, lane: None, items: None, bytes: Some(bytes) }
    }

    pub fn with_bytes(self, bytes: u64) -> Self {
        Self { bytes: Some(bytes), ..self }
    }
}
