//! Tells the store what a lane has committed to dropping or archiving.

use std::collections::BTreeMap;

use sennit_storage::{Archive, Store};
use sennit_wire::{Cutoffs, Lane, Origin, Stream};

use super::{Log, RecordBuilder};
use crate::context::NodeContext;
use crate::state::{Archives, CatalogueChange, Change, Holds, RetentionChange, TrimPoint};

/// Lets the store drop what a lane has committed to trimming.
pub(crate) fn apply_trims(store: &mut Store, lane: Lane, trims: &BTreeMap<Origin, TrimPoint>) {
    for (&origin, point) in trims {
        store.apply_trim(Stream { lane, origin }, &point.trim);
    }
}

/// Whether the disk lacks records that the lane has not trimmed, and takes them to be trimmed.
pub(crate) fn has_uncommitted_trim(store: &Store, log: &Log, origin: Origin) -> bool {
    store.trim(Stream { lane: log.lane, origin }).index() > log.trimmed_through(origin)
}

/// Lowers the disk's trim to `committed`, the lane's newest, so that what lies between is refilled as a gap.
/// A disk is ahead only if the lane was overruled to go on without a trim.
pub(crate) fn undo_uncommitted_trim(
    store: &mut Store,
    log: &Log,
    origin: Origin,
    committed: Option<&TrimPoint>,
) {
    if has_uncommitted_trim(store, log, origin) {
        reached!("a disk had trimmed more than its lane");
        tracing::warn!(lane = %log.lane, %origin, "this disk trimmed more than its lane; refilling it");
        let trim = committed.map(|point| point.trim.clone()).unwrap_or_default();
        store.lower_trim(Stream { lane: log.lane, origin }, &trim);
    }
}

/// Gives the store what a lane has committed, unless it has heard of something newer.
pub(crate) fn apply_cutoffs(store: &mut Store, lane: Lane, all: &BTreeMap<Origin, Cutoffs>, holds: &Holds) {
    for (&origin, cutoffs) in all {
        if cutoffs.version > store.cutoffs(Stream { lane, origin }).version {
            store.set_trim_holds(Stream { lane, origin }, holds.get(&origin));
            store.set_cutoffs(Stream { lane, origin }, cutoffs);
        }
    }
}

/// Gives the store the lane's newest word. That is lower only if the lane was overruled to go on without a trim.
pub(crate) fn replace_cutoffs(
    ctx: &mut NodeContext,
    lane: Lane,
    all: &BTreeMap<Origin, Cutoffs>,
    holds: &Holds,
) {
    let none = Cutoffs::default();
    for origin in ctx.setup.cluster.origins() {
        let (stream, cutoffs) = (Stream { lane, origin }, all.get(&origin).unwrap_or(&none));
        if cutoffs != ctx.store.cutoffs(stream) {
            ctx.store.set_trim_holds(stream, holds.get(&origin));
            ctx.store.set_cutoffs(stream, cutoffs);
        }
    }
}

/// Tells the store what a lane has committed to having in the bucket.
pub(crate) fn apply_archives(ctx: &mut NodeContext, lane: Lane, archives: &Archives) {
    for origin in ctx.setup.cluster.origins() {
        let (stream, none) = (Stream { lane, origin }, Archive::default());
        let archive = archives.get(&origin).unwrap_or(&none);
        if ctx.store.archive(stream).map_or((0, 0), |it| (it.id(), it.revision()))
            != (archive.id(), archive.revision())
        {
            ctx.store.set_archive(ctx.region_uuid(), stream, archive);
        }
    }
}

/// T9: for an epoch lane that may have lost a change of policy.
/// K6: it may also have lost raises and deletions, which the other lanes remember.
pub(crate) fn doubt_catalogue(ctx: &NodeContext, builder: &mut RecordBuilder) {
    let lanes = ctx.setup.layout.data_lanes().collect();
    builder.change(ctx, Change::Catalogue(Box::new(CatalogueChange::UnheardLanes(lanes))));
    tracing::warn!("retention is suspended until an operator confirms it with `sennit admin set`");
    builder.change(ctx, Change::Retention(Box::new(RetentionChange::Suspend(true))));
}
