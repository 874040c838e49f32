//! T9: retention deletes only under the policy in force, and keeps if that is unknown or in doubt.
//!
//! The policy is the region's settings and its topics' retentions, as the epoch lane has committed them. That lane's head
//! works the horizons out afresh each time, and sends none while the policy [is in doubt](is_in_doubt). Every other head
//! keeps only the newest, and asks [`Policy::in_force`] as it writes each trim or cutoff. Nothing is carried over from
//! earlier horizons, nor taken on the word of a scan.
//!
//! A head can miss the news of a change, so horizons are a lease, and say how much was shipped when they were made. What
//! such a head can still delete was therefore free to go before the change, and it can do so only for [`HORIZONS_LEASE`].
//! The change is [not acknowledged](super::old_leases) until then.

use sennit_wire::{EpochVector, Generation, Time};

use super::region_horizon;
use crate::context::NodeContext;
use crate::lane::log::RecordBuilder;
use crate::messages::{EmptyEpochs, Horizons, TopicHorizons};
use crate::state::{Change, LaneState, OrderPlace, UndoChange};
use crate::timeouts::HORIZONS_LEASE;

/// Whether the epoch lane, whose committed state this is, may lack a part of the policy.
pub(super) fn is_in_doubt(ctx: &NodeContext, state: &LaneState) -> bool {
    state.retention.is_suspended()
        || state.settings.revision != ctx.store.settings().revision
        // It would trim the topics that were logged again for a new region, and they would not be logged once more.
        || state.logged_for().any(|regions| usize::from(regions) > ctx.setup.cluster.regions.len())
}

/// What one head knows of the policy.
#[derive(Debug, Default)]
pub(super) struct Policy {
    /// The newest horizons, and the end of their lease.
    heard: Option<(Horizons, Time)>,
}

/// What may go now.
pub(super) struct Expired<'a> {
    /// Of the shards that have the region's retention.
    pub default: OrderPlace,
    pub topics: Option<&'a TopicHorizons>,
    /// No later epoch may go, whatever those say.
    pub shipped: EpochVector,
    pub empty: &'a EmptyEpochs,
}

impl Expired<'_> {
    /// No shard keeps an entry before it.
    pub fn lowest(&self) -> OrderPlace {
        self.topics.map_or(self.default, |topics| self.default.lowest(&topics.lowest))
    }
}

impl Policy {
    /// Returns whether the region's horizons have moved. `generation` is this head's.
    pub fn hear(&mut self, ctx: &NodeContext, generation: Generation, horizons: Horizons) -> bool {
        let before = self.heard.as_ref().map(|(before, _)| before);
        if before.is_some_and(|before| horizons.as_of < before.as_of) {
            return false;
        }
        let has_moved = before.is_none_or(|it| (it.age, it.size) != (horizons.age, horizons.size));
        let is_ours = horizons.asked.generation == generation && Time(horizons.asked.nanos) <= ctx.now;
        let until = if is_ours { Time(horizons.asked.nanos) + HORIZONS_LEASE } else { Time(0) };
        self.heard = Some((horizons, until));
        has_moved
    }

    /// Whether some topic had a retention of its own, when last heard.
    pub fn has_topics(&self) -> bool {
        self.heard.as_ref().is_some_and(|(horizons, _)| horizons.topics.is_some())
    }

    /// O5: logs how far retention has got before a shorter one takes it further, since a restore may have to go back.
    pub fn log_if_shortened(&self, ctx: &NodeContext, builder: &mut RecordBuilder) {
        if let Some((Horizons { shortened_in, .. }, _)) = self.heard
            && shortened_in > builder.state.undo.shortened_in
        {
            builder.change(ctx, Change::Undo(UndoChange::Shortened(shortened_in)));
        }
    }

    /// None if the policy may have changed since the newest horizons were made. `shipped` is what this node knows of that.
    pub fn in_force(&self, ctx: &NodeContext, shipped: &EpochVector) -> Option<Expired<'_>> {
        let (horizons, until) = self.heard.as_ref()?;
        let is_current = ctx.now < *until
            && horizons.revision == ctx.store.settings().revision
            && horizons.as_of.generation >= epoch_lanes_generation(ctx);
        is_current.then(|| {
            let default = region_horizon(ctx, &horizons.age, &horizons.size);
            let shipped = horizons.shipped.lowest(shipped);
            Expired { default, topics: horizons.topics.as_ref(), shipped, empty: &horizons.empty }
        })
    }
}

fn epoch_lanes_generation(ctx: &NodeContext) -> Generation {
    ctx.map.placement(ctx.setup.layout.epoch_lane()).map_or(Generation(0), |placement| placement.generation())
}
