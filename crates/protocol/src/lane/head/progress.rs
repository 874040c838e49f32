//! What a head tells the epoch lane, which opens epochs and admits remote entries by it.

use sennit_wire::{EpochVector, Stream};

use super::Head;
use crate::context::NodeContext;
use crate::lane::log::Log;
use crate::messages::{HeadMessage, LaneProgress};

impl Head {
    pub(super) fn report_progress(&mut self, ctx: &mut NodeContext, log: &Log, copied: &EpochVector) {
        let progress = LaneProgress::of(ctx, log, self.pipeline.copied_by_all(copied));
        assert_eq!(
            progress.generation,
            self.generation(),
            "E2: copies are counted among the present members"
        );
        assert!(copied.covers(&progress.copied), "E2: lane {} reports more than its head has", self.lane);
        if self.reported.as_ref() != Some(&progress) {
            self.reported = Some(progress.clone());
            ctx.send_to_head(
                ctx.setup.layout.epoch_lane(),
                HeadMessage::Progress(self.lane, Box::new(progress)),
            );
        }
    }
}

impl LaneProgress {
    fn of(ctx: &NodeContext, log: &Log, copied: EpochVector) -> Self {
        let (mut newest_entries, mut remote_entries) = (EpochVector::default(), 0_u64);
        for origin in ctx.setup.cluster.origins() {
            let tip = ctx.store.tip(Stream { lane: log.lane, origin });
            newest_entries[origin] = tip.newest_entry;
            if origin != ctx.setup.origin {
                remote_entries = remote_entries.saturating_add(tip.entries);
            }
        }
        Self {
            admissions: log.state.admissions.count,
            epoch: ctx.tip(log.lane).clock.epoch(),
            newest_entries,
            remote_entries,
            copied,
            backlog_epoch_bytes: ctx
                .known
                .remote_copies
                .backlog_epoch_bytes(log.lane, &ctx.tip(log.lane).deps),
            spans: ctx.copy_spans(log.lane),
            generation: ctx.tip(log.lane).position.generation,
            index: ctx.tip(log.lane).position.index,
            awaits_handover: log.state.awaits_handover(ctx.setup.layout, log.lane),
        }
    }
}
