//! The region's settings: its retention, and its bucket.
//!
//! ```text
//! operator ──SetSettings──▶ the epoch lane's head commits them ──Settings──▶ every node, which keeps a copy on disk
//! ```
//!
//! A copy can be out of date, so no deletion rests on one. The epoch lane's head works out the horizons from the
//! settings in its own committed state, and a lane trims only to horizons of the revision that its node has (T8).
//!
//! A node never goes back to a lower revision. If the head has one, its lane has lost a change, as it can when it is
//! overruled. The node then sends its copy, and the head commits that again. Nothing shows a lost change of a topic's
//! retention, so in either case all retention is suspended until an operator confirms the settings (T9).
//!
//! See journal/178.

use sennit_wire::{Generation, Index, NodeId, RegionSettings, Response, SettingsRefusal, Stream};

use crate::context::{NodeContext, RangeMap};
use crate::lane::log::{Log, RecordBuilder, RegionAction, doubt_catalogue};
use crate::messages::{Message, SettingsMessage};
use crate::state::{Change, RetentionChange};
use crate::timeouts::{EVICTION_PAUSE, HEARTBEAT_INTERVAL, MARKER_ORDER_TIMEOUT, SETTINGS_RESEND_INTERVAL};

/// Changes the settings, if these are their next revision. A full disk does not stop it, since it may be the cure.
/// That, or the present revision sent back as it is, ends a suspension of retention.
/// The answer must wait for the draft's commit. There is none if the client should ask again.
pub(crate) fn set_settings(
    ctx: &mut NodeContext,
    builder: &mut RecordBuilder,
    id: u64,
    wanted: RegionSettings,
    is_bucket_copied: bool,
) -> Option<Response> {
    let (present, mut refusal) = (&builder.state.settings, None);
    if wanted.revision == present.revision + 1 {
        refusal =
            wanted.validate().and_then(|()| check_bucket(ctx, present, &wanted, is_bucket_copied)).err();
        if refusal.is_none() {
            let is_moving = present.bucket.is_some() && wanted.bucket != present.bucket;
            if is_moving && !is_bucket_copied && !pause_eviction(ctx) {
                return None;
            }
            tracing::info!(?wanted, "changing the region's settings");
            let is_raised =
                |old: Option<u64>, new: Option<u64>| old.is_some_and(|old| new.is_none_or(|new| old < new));
            let is_longer = is_raised(present.retain_age_ms, wanted.retain_age_ms)
                || is_raised(present.retain_bytes, wanted.retain_bytes);
            // A copy has the marker already, and is not mounted if it seems not to.
            if wanted.bucket != present.bucket && !is_bucket_copied {
                allow_marking(ctx);
            }
            if is_moving {
                builder.change(ctx, Change::BucketIsNew(!is_bucket_copied));
            }
            if is_longer {
                builder.on_commit_for_region(RegionAction::OutwaitLeases(None));
            }
            builder.change(ctx, Change::Settings(Box::new(wanted)));
            resume_retention(ctx, builder);
        }
    } else if wanted == *present && wanted.revision > 0 {
        resume_retention(ctx, builder);
    }
    Some(Response::Settings { id, settings: Box::new(builder.state.settings.clone()), refusal })
}

/// O11: has every node stop evicting. Returns whether all have, so that their inventories show all that they will
/// ever evict to the present bucket.
fn pause_eviction(ctx: &mut NodeContext) -> bool {
    if ctx.known.ranges.eviction_pause == 0 || ctx.now >= ctx.known.ranges.pauses_eviction_until {
        (ctx.known.ranges.eviction_pause, ctx.known.ranges.is_stale) = (ctx.random.u64(1..), true);
    }
    ctx.known.ranges.pauses_eviction_until = ctx.now + EVICTION_PAUSE;
    let pause = ctx.known.ranges.eviction_pause;
    let has_paused =
        |node| RangeMap::live(ctx).any(|(live, it)| live == node && it.inventory.eviction_pause == pause);
    ctx.map.present_nodes().all(has_paused)
}

/// Commits the settings that this node has learned, if the epoch lane has lost them.
pub(crate) fn recover_settings(ctx: &NodeContext, builder: &mut RecordBuilder) {
    let settings = ctx.store.settings();
    if settings.revision > builder.state.settings.revision {
        tracing::warn!(?settings, "the epoch lane had lost a change of the region's settings");
        builder.change(ctx, Change::Settings(Box::new(settings.clone())));
        doubt_catalogue(ctx, builder);
    }
}

fn resume_retention(ctx: &NodeContext, builder: &mut RecordBuilder) {
    if builder.state.retention.is_suspended() {
        tracing::info!("an operator has confirmed the region's retention");
        builder.change(ctx, Change::Retention(Box::new(RetentionChange::Suspend(false))));
    }
}

/// Takes an operator's word that the bucket which the settings name is the region's, though it has no marker (O7).
pub(crate) fn mark_bucket(ctx: &mut NodeContext, builder: &RecordBuilder, id: u64) -> Response {
    tracing::info!("an operator says that the bucket is the region's");
    allow_marking(ctx);
    Response::Settings { id, settings: Box::new(builder.state.settings.clone()), refusal: None }
}

/// The order soon expires, so that it cannot apply to a later fault. A region without objects needs none.
fn allow_marking(ctx: &mut NodeContext) {
    if RangeMap::has_archives(ctx) {
        ctx.known.may_mark_bucket_until = ctx.now + MARKER_ORDER_TIMEOUT;
    }
}

/// Refuses to leave a bucket that the region needs. The range map may be a second old, so its consent counts only
/// once [eviction has paused](pause_eviction).
fn check_bucket(
    ctx: &NodeContext,
    present: &RegionSettings,
    wanted: &RegionSettings,
    is_copied: bool,
) -> Result<(), SettingsRefusal> {
    let region = ctx.region_name(ctx.setup.origin);
    let (old, new) = (present.bucket_in(&region), wanted.bucket_in(&region));
    if old.is_none() || old == new || (new.is_some() && is_copied) {
        return Ok(());
    }
    let is_heard = |node| RangeMap::live(ctx).any(|(live, _)| live == node);
    if !ctx.map.present_nodes().all(is_heard) {
        return Err(SettingsRefusal::HistoryUnknown);
    }
    let lanes = ctx.setup.layout.all_lanes();
    for stream in
        lanes.flat_map(|lane| ctx.setup.cluster.origins().map(move |origin| Stream { lane, origin }))
    {
        // A node whose lane is changing its generation counts too, though it has yet to be verified against it.
        let archived = RangeMap::holdings(ctx, stream).map(|(_, it)| it.archived).max().unwrap_or(0);
        let trimmed = RangeMap::trimmed(ctx, stream);
        if archived > trimmed && new.is_none() {
            return Err(SettingsRefusal::BucketInUse);
        } else if archived > on_disks_through(ctx, stream, trimmed) {
            return Err(SettingsRefusal::BucketHasOnlyCopy);
        }
    }
    Ok(())
}

/// The last record of the unbroken run after `trimmed` that the region's disks hold between them.
fn on_disks_through(ctx: &NodeContext, stream: Stream, trimmed: Index) -> Index {
    let ranges = RangeMap::holdings(ctx, stream).flat_map(|(_, holding)| &holding.ranges);
    let mut ranges: Vec<_> =
        ranges.filter(|(_, state)| state.is_verified()).map(|(range, _)| range).collect();
    ranges.sort_by_key(|range| range.first);
    ranges
        .iter()
        .fold(trimmed, |through, it| if it.first <= through + 1 { through.max(it.last) } else { through })
}

/// One node's part in bringing the committed settings to every node.
#[derive(Default)]
pub(crate) struct SettingsLearner {
    /// The generation of the epoch lane whose head this process last heard them from.
    heard_in: Generation,
}

impl SettingsLearner {
    /// `led` is the epoch lane's log, if this node is its head and has committed a record as such.
    pub fn tick(&self, ctx: &mut NodeContext, led: Option<&Log>) {
        let Some(placement) = ctx.map.placement(ctx.setup.layout.epoch_lane()) else { return };
        let (head, generation) = (placement.head().node, placement.generation());
        if let Some(log) = led.filter(|_| ctx.is_period_start(SETTINGS_RESEND_INTERVAL)) {
            announce(ctx, log);
        } else if self.heard_in != generation && ctx.is_period_start(HEARTBEAT_INTERVAL) {
            ctx.send(head, Message::Settings(SettingsMessage::Query));
        }
    }

    /// Tells every node of a change as soon as it is committed.
    pub fn advance(&self, ctx: &mut NodeContext, led: Option<&Log>) {
        let known = ctx.store.settings();
        let is_news = |settings: &RegionSettings| settings.revision >= known.revision && settings != known;
        if let Some(log) = led.filter(|log| is_news(&log.state.settings)) {
            adopt(ctx, &log.state.settings);
            announce(ctx, log);
        }
    }

    pub fn handle(
        &mut self,
        ctx: &mut NodeContext,
        led: Option<&Log>,
        from: NodeId,
        message: SettingsMessage,
    ) {
        match message {
            SettingsMessage::Query => led.into_iter().for_each(|log| send(ctx, log, from)),
            SettingsMessage::Committed(generation, settings) => {
                let present = ctx.map.placement(ctx.setup.layout.epoch_lane()).map(|it| it.generation());
                if Some(generation) != present {
                    return;
                }
                self.heard_in = generation;
                if settings.revision >= ctx.store.settings().revision {
                    adopt(ctx, &settings);
                } else {
                    let newer = Box::new(ctx.store.settings().clone());
                    ctx.send(from, Message::Settings(SettingsMessage::Committed(generation, newer)));
                }
            }
        }
    }
}

fn announce(ctx: &mut NodeContext, log: &Log) {
    for node in ctx.map.present_nodes().collect::<Vec<_>>() {
        send(ctx, log, node);
    }
}

fn send(ctx: &mut NodeContext, log: &Log, to: NodeId) {
    let (generation, settings) = (ctx.tip(log.lane).position.generation, log.state.settings.clone());
    ctx.send(to, Message::Settings(SettingsMessage::Committed(generation, Box::new(settings))));
}

fn adopt(ctx: &mut NodeContext, settings: &RegionSettings) {
    if settings != ctx.store.settings() {
        reached!("a node took up new settings");
        tracing::info!(?settings, "following the region's settings");
        ctx.store.set_settings(settings);
        ctx.update_disk_quota();
    }
}
