//! An idle server skips the ticks in which no keep-alive is due.
//!
//! Rule: it is idle once it has done no work for [`IDLE_DELAY`], and only while all that it expects to hear is on time.
//! Why:  ticks are a third of an idle node's CPU. One missed heartbeat brings them back long before any timeout is due,
//!       so failures and cuts are noticed as soon as ever. Keep-alives go at the same times as they would otherwise.
//! See:  journal/160.

use std::time::Duration;

use sennit_wire::{Request, Time};

use super::{Lifecycle, Server};
use crate::context::RemoteRegions;
use crate::messages::Input;
use crate::timeouts::{IDLE_DELAY, IDLE_TICK, PULL_INTERVAL, TICK};

#[derive(Default)]
pub(super) struct IdleState {
    worked_at: Time,
    /// All that had been written, compacted, read and shipped by then.
    worked_bytes: u64,
    /// While it is idle, the next tick that it would otherwise have had.
    next_skipped: Option<Time>,
}

impl Server {
    /// Whether it has only keep-alives to send and to answer.
    pub fn is_idle(&self) -> bool {
        self.idle.next_skipped.is_some()
    }

    /// Most inputs may begin some work. One that writes or sends records is seen to do so.
    pub(super) fn record_input(&mut self, input: &Input) {
        self.count_skipped_ticks();
        if !matches!(
            input,
            Input::Peer { .. }
                | Input::Disk(_)
                | Input::Request {
                    request: Request::Ping { .. }
                        | Request::Read(_)
                        | Request::Subscribe(_)
                        | Request::Report { .. },
                    ..
                }
        ) {
            self.record_work();
        }
    }

    pub(super) fn detect_work(&mut self) {
        let ctx = &self.ctx;
        let bytes = ctx.store.given_bytes()
            + ctx.store.compaction_bytes()
            + ctx.totals.read_bytes
            + ctx.totals.shipped_bytes;
        if std::mem::replace(&mut self.idle.worked_bytes, bytes) != bytes {
            self.record_work();
        }
    }

    fn record_work(&mut self) {
        self.idle.worked_at = self.ctx.now;
        self.tick_at = self.idle.next_skipped.take().map_or(self.tick_at, |skips| skips.min(self.tick_at));
    }

    /// Raft measures time in ticks, so it is given those that have passed before it hears anything.
    pub(super) fn count_skipped_ticks(&mut self) {
        while let Some(skips) =
            self.idle.next_skipped.filter(|skips| *skips <= self.ctx.now && *skips < self.tick_at)
        {
            self.controller.tick_consensus();
            self.idle.next_skipped = Some(skips + TICK);
        }
    }

    /// To be called after a tick. Puts off the next one, if the server is idle.
    pub(super) fn skip_ticks_if_idle(&mut self) {
        self.idle.next_skipped = self.has_nothing_to_do().then_some(self.tick_at);
        if self.idle.next_skipped.is_some() {
            reached!("an idle server skipped ticks");
            let [tick_ms, periods_ms @ ..] = [TICK, IDLE_TICK, PULL_INTERVAL].map(|it| it.as_millis() as u64);
            let now_ms = self.ctx.clocks.ticked_ms.1;
            let due_ms = periods_ms
                .map(|period_ms| (now_ms + 1).next_multiple_of(period_ms).next_multiple_of(tick_ms));
            let skipped_ms = due_ms[0].min(due_ms[1]) - (now_ms + 1).next_multiple_of(tick_ms);
            self.tick_at = self.tick_at + Duration::from_millis(skipped_ms);
        }
    }

    fn has_nothing_to_do(&self) -> bool {
        let ctx = &self.ctx;
        let mut lanes = ctx.map.lanes.iter().zip(&self.replicas);
        ctx.now - self.idle.worked_at >= IDLE_DELAY
            && self.lifecycle == Lifecycle::Serving
            && ctx.flow.scheduler.uncommitted_bytes == 0
            && !ctx.store.is_writing()
            && self.senders.is_drained()
            && self.history.repairs().is_empty()
            && lanes
                .all(|(it, replica)| it.is_active() && it.includes(ctx.setup.me) == replica.is_active(ctx))
            && self.controller.hears_all(ctx)
            && self.mirrors.hears_all(ctx.now)
            && !RemoteRegions::is_split(ctx)
    }
}
