//! How far this region knows the other regions' choices of retention for topics (T9).
//!
//! A region may make a topic `forever` in a split. At the heal, the entries that the split has kept can be shipped long
//! before the end of that region's log arrives, which has the change. So what is shipped may go only after a *check*:
//!
//! ```text
//! note how much is shipped ──▶ read each other region's topics, as of some later moment ──▶ commit what was noted
//! ```
//!
//! A region's log shows such a moment where it admits the epoch in which the check began. That needs no direct link. An
//! idle region admits nothing, and a full disk copies nothing, so each is also asked how far its log must be read.
//!
//! A region that joined after a trim of an epoch lane has missed definitions. Every other region logs its topics again
//! before it admits any epoch of the new one. So the new one deletes nothing until it has read as far as such an admission.

use std::collections::BTreeMap;

use sennit_wire::{Epoch, EpochVector, Origin};

use super::cut::RemoteAdmissions;
use crate::context::{NodeContext, RemoteRegions};
use crate::log::{Log, RecordBuilder};
use crate::messages::{HeadMessage, HeadTime};
use crate::state::{Change, LoggedAt, RetentionChange};
use crate::timeouts::{RETENTION_RESEND_INTERVAL, TRIM_INTERVAL};

#[derive(Debug, Default)]
pub(super) struct RemoteTopics {
    /// The record with the last definitions that were read.
    pub logged_at: Option<LoggedAt>,
    /// Once this head has every topic that was defined before the region joined, it always has.
    has_old_topics: bool,
    check: Option<Check>,
}

#[derive(Debug)]
struct Check {
    shipped: EpochVector,
    began: HeadTime,
    /// This region's, which was still open.
    epoch: Epoch,
    /// The newest epoch in which each region had logged a topic, when it answered.
    answers: BTreeMap<Origin, Epoch>,
}

impl RemoteTopics {
    /// For each origin, the newest epoch that retention may take. None if some topic may be unknown altogether.
    pub fn shipped(
        &mut self,
        ctx: &mut NodeContext,
        log: &Log,
        builder: &mut RecordBuilder,
        remotes: &[RemoteAdmissions],
    ) -> Option<EpochVector> {
        let living: Vec<_> = remotes.iter().filter(|it| !ctx.map.retired.contains(&it.origin())).collect();
        let is_merged = remotes.iter().all(|it| it.definitions.is_empty());
        let has_missed = builder.state.retention.trims.values().any(|point| point.regions <= ctx.origin.0);
        let has_read_them = match living.is_empty() {
            // With no survivor to log them again, all that there is to know is in the copies here.
            true => remotes.iter().all(|it| it.has_read_all(ctx)),
            false => living.iter().all(|it| it.read_deps[ctx.origin] > Epoch(0)),
        };
        self.has_old_topics |=
            has_read_them && is_merged && self.logged_at.is_none_or(|at| builder.has_committed(ctx, at));
        if has_missed && !self.has_old_topics {
            return None;
        }
        let shipped = RemoteRegions::shipped(ctx);
        // Version 4 can neither ask nor commit the result.
        if living.is_empty() || ctx.version() < 5 {
            return Some(shipped);
        }
        if is_merged {
            self.advance_check(ctx, builder, &living, shipped);
        }
        Some(shipped.lowest(&log.state.retention.checked))
    }

    fn advance_check(
        &mut self,
        ctx: &mut NodeContext,
        builder: &mut RecordBuilder,
        living: &[&RemoteAdmissions],
        shipped: EpochVector,
    ) {
        let is_new = self.check.is_none();
        if is_new && (builder.state.retention.checked.covers(&shipped) || !ctx.is_period_start(TRIM_INTERVAL))
        {
            return;
        }
        let (began, epoch) = (ctx.head_time(builder.generation), builder.clock.epoch());
        let check = self.check.get_or_insert(Check { shipped, began, epoch, answers: BTreeMap::new() });
        let mut is_done = true;
        for remote in living.iter().filter(|it| it.read_deps[ctx.origin] < check.epoch).collect::<Vec<_>>() {
            let answer = check.answers.get(&remote.origin());
            is_done &= answer.is_some_and(|epoch| *epoch <= remote.known_through());
            if answer.is_none() && (is_new || ctx.is_period_start(RETENTION_RESEND_INTERVAL)) {
                let query = HeadMessage::CatalogueQuery(ctx.origin, check.began);
                ctx.send_to_remote_head(remote.origin(), ctx.layout.epoch_lane(), query);
            }
        }
        // It follows the topics in the log, so whoever has it has them.
        if let Some(check) = self.check.take_if(|_| is_done) {
            builder.change(ctx, Change::Retention(Box::new(RetentionChange::Checked(check.shipped))));
        }
    }

    pub fn handle_answer(&mut self, region: Origin, asked: HeadTime, newest_definition: Epoch) {
        if let Some(check) = self.check.as_mut().filter(|check| check.began == asked) {
            check.answers.entry(region).or_insert(newest_definition);
        }
    }
}

/// Answers another region's query. The epoch lane's only entries are definitions.
pub(crate) fn send_catalogued(ctx: &mut NodeContext, to: Origin, asked: HeadTime) {
    let (region, lane) = (ctx.origin, ctx.layout.epoch_lane());
    let newest_definition = ctx.tip(lane).newest_entry;
    ctx.send_to_remote_head(to, lane, HeadMessage::Catalogued { region, asked, newest_definition });
}
