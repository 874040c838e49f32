//! The task that keeps the machine's time, and starts a connection to each node that it names.

use std::panic::{AssertUnwindSafe, resume_unwind};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::OptionFuture;
use sennit_transport::Alarm;
use sennit_wire::Time;
use tokio::task::{JoinError, JoinSet};

use crate::connection::{self, Dialer};
use crate::rediscovery;
use crate::shared::Shared;

/// The machine may never need waking, and a timer cannot be set for that.
const LONGEST_SLEEP: Duration = Duration::from_secs(3600);

/// Setting the precise timer takes a system call, and the later deadlines change all the time.
const LONGEST_PRECISE_SLEEP: Duration = Duration::from_millis(10);

/// Keeps a panic that recurs from taking a whole core.
const PAUSE_AFTER_PANIC: Duration = Duration::from_millis(100);

/// Runs until every handle has been dropped and every append has its outcome.
///
/// A panic may leave the machine in any state. So after one it gets no more connections, and is run only to fail its calls.
pub async fn drive(shared: Arc<Shared>, dialer: Arc<Dialer>) {
    let mut outcome = AssertUnwindSafe(run(&shared, Some(&dialer))).catch_unwind().await;
    while outcome.is_err() {
        let fail = async {
            shared.with(|state, now| state.machine.handle_panic(now));
            run(&shared, None).await;
        };
        outcome = AssertUnwindSafe(fail).catch_unwind().await;
        tokio::time::sleep(PAUSE_AFTER_PANIC).await;
    }
}

async fn run(shared: &Arc<Shared>, dialer: Option<&Arc<Dialer>>) {
    let mut connections = JoinSet::new();
    if let Some(dialer) = dialer {
        connections.spawn(rediscovery::watch(shared.clone(), dialer.clone()));
    }
    let mut timer = std::pin::pin!(tokio::time::sleep(Duration::ZERO));
    let mut timer_at = Time::default();
    let is_precise = shared.with(|state, _| state.machine.tuning().has_precise_timer);
    let mut alarm = is_precise.then(Alarm::new).and_then(Result::ok);
    loop {
        let mut new_nodes = Vec::new();
        let wake_at = shared.with(|state, now| {
            state.freezes.record_run();
            state.machine.advance(now);
            while let Some(node) = state.machine.poll_new_node() {
                state.send_queues.entry(node.id).or_default().name.clone_from(&node.name);
                new_nodes.push(node);
            }
            state.asleep_until = state.machine.wake_at().min(now + LONGEST_SLEEP);
            (!state.is_closing || !state.machine.is_complete()).then_some(state.asleep_until)
        });
        let Some(wake_at) = wake_at else { return };
        if let Some(dialer) = dialer {
            for node in new_nodes {
                connections.spawn(connection::maintain(shared.clone(), dialer.clone(), node));
            }
        }
        if std::mem::replace(&mut timer_at, wake_at) != wake_at {
            timer.as_mut().reset(shared.began + (wake_at - Time::default()));
        }
        let deadline = timer.deadline().into_std();
        let is_soon = |_: &&mut Alarm| deadline < Instant::now() + LONGEST_PRECISE_SLEEP;
        let precise = OptionFuture::from(alarm.as_mut().filter(is_soon).map(|it| it.sleep_until(deadline)));
        tokio::select! {
            biased;
            () = shared.wake_driver.notified() => {}
            Some(()) = precise => {}
            () = &mut timer => {}
            Some(ended) = connections.join_next() => {
                if let Err(Ok(panic)) = ended.map_err(JoinError::try_into_panic) {
                    resume_unwind(panic);
                }
            }
        }
    }
}
