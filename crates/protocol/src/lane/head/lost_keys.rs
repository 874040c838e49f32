//! D5: an overruled lane may have lost idempotency keys whose entries live on in other lanes.
//!
//! Such an entry is stamped above its key's date, and so is its lane's clock. So every key up to the newest clock of any
//! lane counts as forgotten, and a retry under one is "too old". A lane that is down shows no clock, so unknown keys wait
//! until all lanes serve.

use crate::context::{NodeContext, RangeMap};
use crate::lane::log::RecordBuilder;
use crate::state::Change;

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
