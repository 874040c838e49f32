//! O19: waiting until no restore can undo what a lane's cutoffs have passed.
//!
//! A restore undoes the trims, deletions and shorter retentions from beyond its cut, and then needs their entries. Each of
//! those counts as an entry, of this lane or of the epoch lane. So it is enough that every lane's manifest has closed the
//! epoch of the newest such entry, and has all that was admitted by then.

use std::collections::BTreeMap;

use sennit_wire::{Epoch, EpochVector, Lane, Stream, Time};

use super::cost::MANIFESTS_PER_INTERVAL;
use super::send;
use crate::context::NodeContext;
use crate::messages::{ArchiveMessage, BackupPoint};

pub(crate) struct BackupWait {
    lane: Lane,
    /// Random, so that every answer is from after the wait began.
    id: u64,
    goal: Goal,
    /// What each lane's manifest has closed.
    heard: BTreeMap<Lane, EpochVector>,
    ask_at: Time,
}

#[derive(Clone, Copy)]
enum Goal {
    /// The caller's newest entry. The epoch lane has yet to answer.
    Own(Epoch),
    /// The newer of the two. This lane has yet to close it, so more may be admitted in it.
    Open(Epoch),
    Known(EpochVector),
}

impl BackupWait {
    /// For all that the region has committed up to this epoch. The answers come to the head of `lane`.
    pub fn new(ctx: &mut NodeContext, lane: Lane, epoch: Epoch) -> Self {
        let (id, goal) = (ctx.random.u64(..), Goal::Own(epoch));
        Self { lane, id, goal, heard: BTreeMap::new(), ask_at: ctx.now }
    }

    pub fn handle_answer(&mut self, ctx: &NodeContext, id: u64, point: BackupPoint) {
        if id != self.id {
            return;
        }
        self.heard.insert(point.lane, point.closed);
        if let Goal::Own(own) = self.goal
            && point.lane == ctx.setup.layout.epoch_lane()
        {
            self.goal = Goal::Open(own.max(point.newest_entry));
        }
    }

    /// Returns whether the wait is over.
    pub fn tick(&mut self, ctx: &mut NodeContext) -> bool {
        if let Goal::Open(epoch) = self.goal
            && ctx.tip(self.lane).closed >= epoch
        {
            let mut cut = ctx.tip(self.lane).deps;
            cut[ctx.setup.origin] = epoch;
            self.goal = Goal::Known(cut);
        }
        let awaited =
            Vec::from_iter(ctx.setup.layout.all_lanes().filter(|lane| !self.has_reached(ctx, *lane)));
        if ctx.now >= self.ask_at {
            self.ask_at = ctx.now + ctx.setup.tuning.upload_after / MANIFESTS_PER_INTERVAL;
            for &lane in &awaited {
                let Some(head) = ctx.map.placement(lane).map(|it| it.head().node) else { continue };
                send(ctx, head, ArchiveMessage::BackupQuery { asker: self.lane, id: self.id, lane });
            }
        }
        awaited.is_empty()
    }

    fn has_reached(&self, ctx: &NodeContext, lane: Lane) -> bool {
        let (Goal::Known(cut), Some(closed)) = (self.goal, self.heard.get(&lane)) else { return false };
        cut.iter().all(|(origin, epoch)| {
            // A lane that a split has added holds nothing from before it.
            let first = ctx.setup.layout.first_epoch(Stream { lane, origin });
            closed[origin] >= epoch || first.is_none_or(|first| first > epoch)
        })
    }
}
