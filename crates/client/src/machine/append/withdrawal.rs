//! Withdrawing the appends that a gateway makes for callers who have gone (BUG-3053).
//!
//! Such a caller may have appended a later value elsewhere. So its append is sent again only in case it is a repeat. The lane
//! either has it already or logs a refusal, which also bars any copy that is still on its way. Other callers' entries in the
//! same batch are then [replayed](super::placing).

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::time::Duration;

use sennit_wire::{NodeId, Time};

use crate::machine::SessionState;
use crate::machine::view::View;

/// A caller that has been kept waiting this long may have gone elsewhere without our hearing of it. Kafka's clients wait
/// 30 s by default, and few callers are set to wait less than 5.
pub const CALLERS_PATIENCE: Duration = Duration::from_secs(3);

/// A node answers a ping or an append every second.
const PONG_TIMEOUT: Duration = Duration::from_secs(2);

/// Whoever a gateway appends for.
pub trait Caller: Debug + Send + Sync {
    fn attendance(&self) -> Attendance;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Attendance {
    Waiting,
    /// It may have just left. That will be known in a moment.
    InDoubt,
    Gone,
}

/// A client that is cut off from most of its region may be cut off from its callers too, and not hear them leave.
#[derive(Default)]
pub struct Contact {
    pong_at: BTreeMap<NodeId, Time>,
    /// When it was last found to be cut off.
    lost_at: Option<Time>,
}

impl Contact {
    pub fn record_pong(&mut self, now: Time, node: NodeId) {
        self.pong_at.insert(node, now);
    }

    /// The region has so many nodes.
    pub fn check(&mut self, now: Time, nodes: usize) {
        if 2 * self.pong_at.values().filter(|at| now - **at < PONG_TIMEOUT).count() <= nodes {
            self.lost_at = Some(now);
        }
    }

    pub fn was_lost_within(&self, now: Time, time: Duration) -> bool {
        self.lost_at.is_some_and(|at| now - at <= time)
    }
}

/// Whether anybody awaits a session's append that has this deadline. An application's own is always awaited.
#[inline]
pub(super) fn attendance(now: Time, session: &SessionState, deadline: Time, view: &View) -> Attendance {
    let Some(caller) = session.caller() else { return Attendance::Waiting };
    let timeout = view.tuning.timeout;
    let has_waited_long = deadline + CALLERS_PATIENCE <= now + timeout;
    let was_cut_off = view.contact.lost_at.is_some_and(|at| deadline < at + timeout);
    if has_waited_long && was_cut_off { Attendance::Gone } else { caller.attendance() }
}
