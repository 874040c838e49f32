//! How far this region knows the other regions' choices of retention for topics (T9).
//!
//! A region may make a topic `forever` in a split, and at the heal admit the entries that the split has kept here. Its word
//! that it has them can overtake its log, which has the change. So for retention an admission counts only once every
//! topic that was logged before it is committed here.
//!
//! A region that joined after a trim of an epoch lane has missed definitions. Every other region logs its topics again
//! before it admits any epoch of the new one. So the new one deletes nothing until it has read as far as such an admission.

use std::collections::BTreeMap;

use sennit_wire::{Epoch, EpochVector, Origin};

use super::cut::RemoteAdmissions;
use crate::context::{NodeContext, RemoteRegions};
use crate::log::RecordBuilder;
use crate::messages::HeadMessage;
use crate::state::LoggedAt;
use crate::timeouts::RETENTION_RESEND_INTERVAL;

#[derive(Debug, Default)]
pub(super) struct RemoteTopics {
    /// The record with the last definitions that were read.
    pub logged_at: Option<LoggedAt>,
    /// What each region had admitted at a point up to which its topics are committed here.
    admitted: BTreeMap<Origin, EpochVector>,
    /// What a region said that it had admitted, and the epoch to which its log must be read for that to count. So a disk
    /// that is too full to copy the rest of that log can still be freed.
    pub answers: BTreeMap<Origin, (EpochVector, Epoch)>,
}

impl RemoteTopics {
    /// For each origin, the newest epoch that retention may take. None if some topic may be unknown altogether.
    pub fn shipped(
        &mut self,
        ctx: &mut NodeContext,
        builder: &RecordBuilder,
        remotes: &[RemoteAdmissions],
    ) -> Option<EpochVector> {
        let is_committed = self.logged_at.is_none_or(|at| builder.has_committed(ctx, at));
        let has_missed = builder.state.retention.trims.values().any(|point| point.regions <= ctx.origin.0);
        let (by_their_word, mut are_all_known) = (RemoteRegions::shipped(ctx), true);
        let mut shipped = by_their_word;
        for remote in remotes {
            let (region, is_merged) = (remote.origin(), is_committed && remote.definitions.is_empty());
            if ctx.map.retired.contains(&region) {
                continue;
            }
            let admitted = self.admitted.entry(region).or_default();
            if is_merged {
                admitted.merge(&remote.read_deps);
                if self.answers.get(&region).is_some_and(|(_, epoch)| *epoch <= remote.known_through()) {
                    self.answers.remove(&region).inspect(|(answered, _)| admitted.merge(answered));
                }
            }
            let is_known = !has_missed || admitted[ctx.origin] > Epoch(0);
            let mut is_behind = !is_known;
            are_all_known &= is_known;
            for origin in
                ctx.cluster.origins().filter(|it| *it != region && !RemoteRegions::is_written_off(ctx, *it))
            {
                is_behind |= admitted[origin] < by_their_word[origin];
                shipped[origin] = shipped[origin].min(admitted[origin]);
            }
            if is_behind && ctx.version() >= 5 && ctx.is_period_start(RETENTION_RESEND_INTERVAL) {
                ctx.send_to_remote_head(
                    region,
                    ctx.layout.epoch_lane(),
                    HeadMessage::CatalogueQuery(ctx.origin),
                );
            }
        }
        // With no survivor to log them again, all that there is to know is in the copies here.
        if has_missed && remotes.iter().all(|it| ctx.map.retired.contains(&it.origin())) {
            are_all_known =
                is_committed && remotes.iter().all(|it| it.definitions.is_empty() && it.has_read_all(ctx));
        }
        are_all_known.then_some(shipped)
    }
}

/// Answers another region's query.
pub(crate) fn send_catalogued(ctx: &mut NodeContext, to: Origin) {
    let (region, lane) = (ctx.origin, ctx.layout.epoch_lane());
    let (admitted, newest_definition) = (Box::new(ctx.tip(lane).deps), ctx.tip(lane).newest_entry);
    ctx.send_to_remote_head(to, lane, HeadMessage::Catalogued { region, admitted, newest_definition });
}
