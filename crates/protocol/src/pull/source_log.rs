//! Logs where a feed is pulled from, and why that changed.
//!
//! A receiver that cannot be served tries one source after another. So a feed has one line in each
//! [`SOURCE_LOG_INTERVAL`] at most, which gives the latest source and counts the changes since the last line.

use sennit_wire::Time;

use super::receiver::{MirrorReceiver, Source};
use crate::context::NodeContext;
use crate::diagnostics::DIAGNOSTICS;
use crate::timeouts::SOURCE_LOG_INTERVAL;

#[derive(Default)]
pub(crate) struct SourceLog {
    source: Option<Source>,
    /// How many changes have yet to be logged, and why the last was made.
    changes: u32,
    reason: &'static str,
    next_at: Time,
}

impl SourceLog {
    pub fn record(&mut self, source: Source, reason: &'static str) {
        if self.source.replace(source) != Some(source) {
            (self.changes, self.reason) = (self.changes + 1, reason);
        }
    }

    pub fn log_if_due(&mut self, ctx: &NodeContext, receiver: &MirrorReceiver) {
        if self.changes > 0 && ctx.now >= self.next_at {
            self.next_at = ctx.now + SOURCE_LOG_INTERVAL;
            let (feed, changes) = (receiver.feed, std::mem::take(&mut self.changes));
            tracing::info!(
                target: DIAGNOSTICS,
                lane = %feed.stream.lane,
                origin = ctx.region_name(feed.stream.origin),
                source = ctx.node_name(receiver.source.1),
                from = receiver.next,
                is_repair = feed.is_backfill,
                changes,
                reason = self.reason,
                "pulling from a new source"
            );
        }
    }
}
