//! What the first record of an overruled lane says, since its state may lack what lost records did to it.

use super::lost_keys;
use crate::context::NodeContext;
use crate::lane::log::{RecordBuilder, doubt_catalogue};
use crate::state::{Change, LaneState};

pub(super) fn doubt_state(ctx: &mut NodeContext, builder: &mut RecordBuilder) {
    let LaneState {
        // These are put in doubt below.
        dedup: _,
        numberings: _,
        name_owners: _,
        keys: _,
        doubts_keys: _,
        catalogue: _,
        settings: _,
        retention: _,
        // The other lanes say what they shared with it, and it marks gaps.
        agreements: _,
        shared: _,
        lost_copies: _,
        // The first record is a fork, which refuses the anchors of lost records.
        generation_history: _,
        commits: _,
        // It learns these again, from the other lanes or the map.
        admissions: _,
        successions: _,
        region_uuid: _,
        splits: _,
        is_handed_over: _,
        shard_counts: _,
        deleted_shards: _,
        raised_topics: _,
        erasures: _,
        // These describe the log that is left.
        entry_times: _,
        totals: _,
        producers: _,
        tags: _,
        restore_points: _,
        // O8: it leaves alone a bucket that has more than these account for.
        archives: _,
        lost_in_bucket: _,
        is_bucket_new: _,
        swept: _,
        unscrubbed: _,
        undo: _,
        backup_lag_ms: _,
        reclaims: _,
        // Nothing reads these.
        rival_topics: _,
        overrule_places: _,
    } = builder.state;
    builder.change(ctx, Change::DoubtWriters { now_ms: ctx.checked_wall_ms() });
    builder.change(ctx, Change::InterruptWriters);
    builder.change(ctx, Change::DoubtKeys);
    builder.change(ctx, Change::DoubtUndatedKeys);
    lost_keys::forget_if_known(ctx, builder);
    if builder.stream.lane == ctx.setup.layout.epoch_lane() {
        doubt_catalogue(ctx, builder);
    }
}
