//! The task that keeps the machine's time, and starts a connection to each node that it names.

use std::sync::Arc;
use std::time::Duration;

use sennit_wire::Time;
use tokio::task::JoinSet;

use crate::connection::{self, Dialer};
use crate::shared::Shared;

/// The machine may never need waking, and a timer cannot be set for that.
const LONGEST_SLEEP: Duration = Duration::from_secs(3600);

/// Runs until every handle has been dropped and every append has its outcome.
pub async fn drive(shared: Arc<Shared>, dialer: Arc<Dialer>) {
    let mut connections = JoinSet::new();
    let mut timer = std::pin::pin!(tokio::time::sleep(Duration::ZERO));
    let mut timer_at = Time::default();
    loop {
        let mut new_nodes = Vec::new();
        let wake_at = shared.with(|state, now| {
            state.machine.advance(now);
            while let Some(node) = state.machine.poll_new_node() {
                state.send_queues.entry(node.id).or_default().name.clone_from(&node.name);
                new_nodes.push(node);
            }
            state.asleep_until = state.machine.wake_at().min(now + LONGEST_SLEEP);
            (!state.is_closing || !state.machine.is_complete()).then_some(state.asleep_until)
        });
        let Some(wake_at) = wake_at else { return };
        for node in new_nodes {
            connections.spawn(connection::maintain(shared.clone(), dialer.clone(), node));
        }
        if std::mem::replace(&mut timer_at, wake_at) != wake_at {
            timer.as_mut().reset(shared.began + (wake_at - Time::default()));
        }
        tokio::select! {
            biased;
            () = shared.wake_driver.notified() => {}
            () = &mut timer => {}
        }
    }
}
