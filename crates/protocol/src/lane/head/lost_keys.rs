//! D5: an overruled lane may have lost idempotency keys whose entries live on in other lanes.
//!
//! Such an entry is stamped above its key's date, and so is its lane's clock. So every key up to the newest clock of any
//! lane counts as forgotten, and a retry under one is "too old". A lane that is down shows no clock, so unknown keys wait
//! until all lanes serve. An undated key has no date to go by, so every unknown one is too old for a window.
//!
//! The lane may also have lost entries whose keys live on in other lanes. Those learn of the overrule from the map.

use sennit_wire::{Lane, Placing, Receipt, Shard};

use crate::context::{NodeContext, RangeMap};
use crate::lane::atomic::Coordinator;
use crate::lane::log::RecordBuilder;
use crate::state::{Change, Overrule};

/// Ends the doubt that an overrule began, once it can. Returns whether it did.
pub(super) fn forget_if_known(ctx: &NodeContext, builder: &mut RecordBuilder) -> bool {
    let others = || ctx.setup.layout.all_lanes().filter(|lane| *lane != builder.stream.lane);
    if !builder.state.doubts_keys || !others().all(|lane| RangeMap::is_serving(ctx, lane)) {
        return false;
    }
    let holdings = others().flat_map(|lane| RangeMap::holdings(ctx, ctx.local(lane)));
    let clocks = holdings.flat_map(|(_, it)| &it.ranges).map(|(range, _)| range.end.clock);
    let newest = clocks.max().unwrap_or_default();
    builder.change(ctx, Change::ForgetKeys(newest));
    true
}

/// Records how far this lane had got when it heard that another was overruled.
pub(super) fn log_overrules(ctx: &NodeContext, builder: &mut RecordBuilder) {
    for (lane, placement) in ctx.map.placements() {
        let logged = builder.state.keys.overrules.get(&lane).copied().unwrap_or_default();
        if placement.last_overruled > logged.generation && lane != builder.stream.lane {
            let overrule = Overrule { generation: placement.last_overruled, through: builder.clock.newest() };
            builder.change(ctx, Change::OtherLaneOverruled(lane, overrule));
        }
    }
}

/// What a retry is told. A stamp says that the entry is on all of its shards, which an overrule may have made false.
pub(super) fn unless_lost(
    ctx: &NodeContext,
    builder: &mut RecordBuilder,
    coordinator: &Coordinator,
    shards: &[Shard],
    placing: &Placing,
    receipt: Receipt,
) -> Receipt {
    let Receipt::Stamped(stamp) = receipt else { return receipt };
    log_overrules(ctx, builder);
    // Keys of a raised topic had other shards once, and the lane does not know which count placed the entry.
    let may_have_held = |lane: Lane| {
        placing.keys.is_some() || shards.iter().any(|shard| builder.layout().lane_at(*shard, stamp) == lane)
    };
    let overrules = builder.state.keys.overrules.iter();
    let mut overrules =
        overrules.filter(|(lane, _)| !coordinator.will_hear_from(ctx.setup.layout, stamp, **lane));
    if overrules.any(|(lane, it)| stamp <= it.through && may_have_held(*lane)) {
        Receipt::TooOld
    } else {
        receipt
    }
}
