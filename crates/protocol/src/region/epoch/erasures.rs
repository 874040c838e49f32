//! How an erasure reaches every region: as entries of the catalogue, which each region logs again if they are news.
//!
//! Like a deletion, it waits to be admitted (K7). So a region that has the order has all the entries that it names.

use sennit_wire::Erasure;

use super::catalogue::delete;
use crate::context::NodeContext;
use crate::lane::log::RecordBuilder;
use crate::state::{Change, ErasureChange, ErasureEntry};

/// Logs whatever is news of it, and deletes its topics. Returns whether anything was.
pub(crate) fn order_erasure(ctx: &NodeContext, builder: &mut RecordBuilder, order: Erasure) -> bool {
    let mut news = builder.state.erasures.unpurged(order);
    news.subtract(&builder.state.erasures.waiting);
    if news.is_empty() {
        return false;
    }
    reached!("a head logged an erasure");
    if builder.state.erasures.digest == 0 {
        change_erasures(ctx, builder, ErasureChange::LoggedFor(ctx.setup.cluster.regions.len() as u8));
    }
    news.topics.keys().for_each(|topic| delete(ctx, builder, *topic));
    ErasureEntry::all_of(&news).for_each(|entry| builder.write_to_catalogue(ctx.now, entry));
    change_erasures(ctx, builder, ErasureChange::Ordered(news));
    true
}

/// A new region never gets what was trimmed before it joined, so every erasure is logged again for it.
pub(super) fn log_for_new_regions(ctx: &NodeContext, builder: &mut RecordBuilder) {
    let (erasures, regions) = (&builder.state.erasures, ctx.setup.cluster.regions.len() as u8);
    if erasures.digest != 0 && erasures.logged_for < regions {
        for entry in ErasureEntry::all_of(&erasures.ordered()) {
            builder.write_to_catalogue(ctx.now, entry);
            builder.finish_if_full(ctx);
        }
        change_erasures(ctx, builder, ErasureChange::LoggedFor(regions));
    }
}

pub(crate) fn change_erasures(ctx: &NodeContext, builder: &mut RecordBuilder, change: ErasureChange) {
    builder.change(ctx, Change::Erasure(Box::new(change)));
}
