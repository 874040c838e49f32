//! Object storage: each region keeps a copy of all of its streams in a bucket, and its disks become a cache.
//!
//! ```text
//! head ──Upload──▶ a holder: reads the records, stores an object, reads it back
//! head ◀─Uploaded─ holder
//! head reads the object's directory, the other nodes look for it too, and the head commits it ──▶ a node that reads it too may evict those records
//! head writes the lane's manifest, and deletes what is trimmed
//! head rewrites the objects that are mostly dead, and deletes them once a manifest names their rewrites
//! head scrubs the objects, and has those that are lost uploaded again
//! ```
//!
//! Like a trim, the archive is part of a lane's replicated state. No append waits for any of this.
//! The invariants O1 to O19 are in docs/PROTOCOL.md, and the reasons in journal/111, 113, 170 and 172.

mod access;
mod archivist;
mod backup_wait;
mod cost;
mod cut;
mod knock;
mod losses;
mod marker;
mod purging;
mod reclaimer;
pub mod restore;
mod restored_totals;
mod rewind;
mod scrub_pace;
mod scrubber;
mod spot_check;
mod surveyor;
mod sweeper;
mod uploader;
mod witness;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use sennit_storage::{Answer, BucketOutcome, Ticket};
use sennit_wire::{
    BucketMismatch, BucketReport, ClusterId, Damage, Epoch, Index, Lane, Layout, NodeId, OffsetNumberings,
    Origin, RegionSettings, Splits, Stamp, Stream, Time, Wire,
};

use self::access::AccessMonitor;
use self::archivist::{Archivist, is_behind, may_write};
pub(super) use self::backup_wait::BackupWait;
use self::marker::{MarkerWatch, is_marker_disputed};
pub(super) use self::purging::is_current;
use self::scrubber::{Scrubber, committed_losses};
use self::surveyor::Surveyor;
use self::uploader::Uploader;
use self::witness::{Question, Witness};
use crate::context::{NodeContext, RangeMap, RemoteRegions};
use crate::keep::history::admitted_clock;
use crate::lane::log::RecordBuilder;
use crate::lane::replica::Replica;
use crate::messages::{ArchiveMessage, BackupPoint, BucketAccess, Message};
use crate::state::{
    Archives, Catalogue, Change, CutoffsByTopic, Erasures, ExplicitCutoffs, LaneState, NameOwners, Placement,
    RegionUuids, RestorePoints, RetentionState, Totals, UndoChange, UndoMark, UndoSteps,
};
use crate::timeouts::EVICT_INTERVAL;

/// Of a stream's ranges of lost records, its lane's state has this many at most.
const MAX_COMMITTED_LOSSES: usize = 64;

/// The most that a lane's undo log may [weigh](UndoSteps::weight), if its bucket takes none of it or if it has no bucket.
const MAX_UNDO_WEIGHT: usize = 1 << 18;
const MAX_UNDO_WEIGHT_WITHOUT_BUCKET: usize = 1 << 8;

/// All that a restore needs to know of one lane, besides its objects.
#[derive(Clone, Debug, Wire)]
pub(crate) struct LaneManifest {
    cluster: ClusterId,
    layout: Layout,
    regions: Vec<String>,
    region_uuids: RegionUuids,
    retired: BTreeSet<Origin>,
    archives: Archives,
    retention: RetentionState,
    catalogue: Catalogue,
    settings: RegionSettings,
    #[wire(since = 5)]
    restore_points: RestorePoints,
    #[wire(since = 6)]
    totals: Totals,
    /// None in a manifest from before names had owners.
    #[wire(since = 6)]
    name_owners: Option<NameOwners>,
    /// Where the lane's undo log ends. Its steps are in the [`CutoffsFile`]s. None in a manifest from before there was one.
    #[wire(since = 7)]
    undo_end: Option<UndoMark>,
    #[wire(since = 7)]
    shortened_in: Epoch,
    #[wire(since = 7)]
    before_deletion: CutoffsByTopic,
    #[wire(since = 8)]
    numberings: OffsetNumberings,
    #[wire(since = 8)]
    splits: Splits,
    #[wire(since = 8)]
    erasures: Erasures,
}

/// What a restore needs in order to go back from a manifest to its cut. Later files do not replace it.
#[derive(Wire)]
struct CutoffsFile {
    cutoffs: ExplicitCutoffs,
    /// They go back at least to the end of those in the file before.
    #[wire(since = 7)]
    undo: UndoSteps,
}

impl LaneManifest {
    fn new(ctx: &NodeContext, state: &LaneState) -> Self {
        Self {
            cluster: ctx.setup.cluster.id,
            layout: ctx.setup.layout,
            splits: state.splits.clone(),
            erasures: state.erasures.clone(),
            regions: ctx.setup.cluster.regions.iter().map(|region| region.name.clone()).collect(),
            region_uuids: ctx.map.region_uuids,
            retired: ctx.map.retired.clone(),
            archives: state.archives.clone(),
            retention: state.retention.for_manifest(),
            catalogue: state.catalogue.clone(),
            name_owners: Some(state.name_owners.clone()),
            settings: state.settings.clone(),
            restore_points: state.restore_points.clone(),
            totals: state.totals.clone(),
            undo_end: Some(state.undo.recent.end()),
            shortened_in: state.undo.shortened_in,
            before_deletion: state.undo.before_deletion.clone(),
            numberings: ctx.map.numberings(ctx.setup.layout),
        }
    }
}

/// One node's part in object storage.
#[derive(Default)]
pub(crate) struct Archiver {
    /// One for each lane that this node leads.
    archivists: BTreeMap<Lane, Archivist>,
    uploader: Uploader,
    scrubber: Scrubber,
    marker: MarkerWatch,
    surveyor: Surveyor,
    witness: Witness,
    access: AccessMonitor,
}

impl Archiver {
    pub fn handle(
        &mut self,
        ctx: &mut NodeContext,
        replicas: &[Replica],
        from: NodeId,
        message: ArchiveMessage,
    ) {
        match message {
            ArchiveMessage::Upload(request) => self.uploader.handle_request(ctx, replicas, from, *request),
            ArchiveMessage::Progress { stream, id, progress } => {
                if let Some(archivist) = self.archivists.get_mut(&stream.lane) {
                    archivist.handle_progress(
                        ctx,
                        replicas[usize::from(stream.lane.0)].log(),
                        stream,
                        id,
                        progress,
                    );
                }
            }
            ArchiveMessage::LookFor { stream, object, marker, is_disputed } => self.witness.handle_question(
                ctx,
                stream,
                Question { head: from, object, marker, is_disputed },
            ),
            ArchiveMessage::BackupQuery { asker, id, lane } => {
                if let Some(closed) = self.archivists.get(&lane).and_then(Archivist::backed_up) {
                    let point =
                        Box::new(BackupPoint { lane, closed, newest_entry: ctx.tip(lane).newest_entry });
                    send(ctx, from, ArchiveMessage::Backup { asker, id, point });
                }
            }
            ArchiveMessage::Backup { asker, id, point } => {
                if let Some(archivist) = self.archivists.get_mut(&asker) {
                    archivist.reclaimer.handle_answer(ctx, id, *point);
                }
            }
            // The server gives it to the eraser.
            ArchiveMessage::Purge(_) => {}
            ArchiveMessage::Sighting { stream, object, sighting } => {
                if let Some(archivist) = self.archivists.get_mut(&stream.lane) {
                    archivist.handle_sighting(from, stream, &object, sighting);
                }
            }
        }
    }

    pub fn access(&self, now: Time) -> BucketAccess {
        self.access.verdict(now)
    }

    /// Every node is given the order, and only the lane's head heeds it.
    pub fn accept_loss(&mut self, loss: Damage) {
        let archivist = self.archivists.get_mut(&loss.stream.lane);
        archivist.into_iter().for_each(|archivist| archivist.orders.push(loss));
    }

    /// The lanes that this node leads, and has not compared with the bucket within this time.
    pub fn unchecked(&self, ctx: &NodeContext, within_ms: Option<u64>) -> Vec<Lane> {
        let Some(within) = within_ms.map(Duration::from_millis) else {
            return Vec::new();
        };
        let is_stale = |it: &Archivist| it.checked_at.is_none_or(|at| ctx.now - at >= within);
        self.archivists.iter().filter(|(_, it)| is_stale(it)).map(|(lane, _)| *lane).collect()
    }

    /// A bucket tells nobody that it was rolled back, so `status` has the heads look.
    pub fn check_bucket(&mut self, ctx: &NodeContext, within_ms: Option<u64>) {
        self.unchecked(ctx, within_ms).into_iter().for_each(|lane| self.surveyor.hasten(lane));
    }

    pub fn handle_records(&mut self, ctx: &mut NodeContext, stream: Stream, ticket: Ticket, answer: Answer) {
        self.uploader.handle_records(ctx, stream, ticket, answer);
    }

    pub fn handle_outcome(&mut self, ctx: &mut NodeContext, ticket: Ticket, outcome: BucketOutcome) {
        if let Some((lane, archivist)) = self.archivists.iter_mut().find(|(_, it)| it.sweeper.awaits(ticket))
        {
            self.surveyor.overhear(*lane, &outcome);
            return archivist.sweeper.handle_outcome(ctx, outcome);
        }
        if let Some(archivist) = self.archivists.values_mut().find(|it| it.reclaimer.awaits(ticket)) {
            return archivist.reclaimer.handle_outcome(ctx, outcome);
        }
        let outcome = &outcome;
        let has_succeeded = !matches!(outcome, BucketOutcome::Failed);
        let is_manifest = self.archivists.values().any(|it| it.is_writing(ticket));
        if self.marker.running == Some(ticket) {
            self.access.reads.record(ctx.now, has_succeeded && ctx.store.marker().is_present());
        } else if self.uploader.is_writing(ticket) || is_manifest {
            self.access.writes.record(ctx.now, has_succeeded);
        }
        // A job that did not find the marker got no further, and `reads` shows when that is over.
        let is_excused = has_succeeded || !ctx.store.marker().is_present();
        if is_manifest {
            self.access.manifests.record(ctx.now, is_excused);
        } else if self.surveyor.is_running(ticket) {
            self.access.surveys.record(ctx.now, is_excused);
        }
        let uploaded = self.uploader.handle_outcome(ctx, ticket, outcome);
        self.marker.handle_outcome(ctx, ticket);
        let found = self.witness.handle_outcome(ctx, ticket, outcome);
        if let Some((stream, object)) = uploaded.or(found) {
            self.surveyor.record_seen(stream, object);
        }
        self.scrubber.handle_outcome(ctx, ticket, outcome);
        self.surveyor.handle_outcome(ctx.now, ticket, outcome);
        for (lane, archivist) in &mut self.archivists {
            if archivist.handle_outcome(ctx, ticket, outcome) {
                self.surveyor.overhear(*lane, outcome);
            }
        }
    }

    pub fn advance(&mut self, ctx: &mut NodeContext, replicas: &[Replica]) {
        self.uploader.advance(ctx, replicas);
    }

    pub fn tick(&mut self, ctx: &mut NodeContext, replicas: &mut [Replica]) {
        if ctx.is_period_start(EVICT_INTERVAL) {
            replicas.iter_mut().for_each(|replica| bound_undo_log(ctx, replica));
        }
        if !ctx.store.options().has_bucket {
            *self = Self::default();
            (ctx.known.ranges.own_verdicts, ctx.known.ranges.verdicts, ctx.known.ranges.sought) =
                Default::default();
            return;
        }
        self.uploader.tick(ctx.now);
        self.witness.tick(ctx.now);
        // A request that hangs is failing too.
        if self.marker.running.is_some() {
            self.access.reads.record(ctx.now, false);
        }
        follow_eviction_pause(ctx);
        self.surveyor.tick(ctx, replicas);
        for (lane, replica) in (0..).map(Lane).zip(replicas.iter_mut()) {
            let is_active = replica.is_active(ctx);
            let Some((head, log)) = replica.head().filter(|_| is_active && !ctx.is_rolled_back()) else {
                self.archivists.remove(&lane);
                continue;
            };
            let generation = ctx.tip(lane).position.generation;
            let known = self.archivists.remove(&lane).filter(|it| it.generation == generation);
            let archivist =
                self.archivists.entry(lane).or_insert(known.unwrap_or_else(|| Archivist::new(ctx, log)));
            if let Some(builder) = head.builder_if_active(ctx) {
                archivist.tick(ctx, log, builder, &mut self.surveyor);
                archivist.commit_lag(ctx, builder);
                commit_losses(ctx, &self.scrubber, builder);
                self.scrubber.commit_rounds(ctx, builder);
                if lane == ctx.setup.layout.epoch_lane() {
                    self.marker.follow_log(ctx, log, builder);
                }
            }
        }
        ctx.known.ranges.sought.retain(|stream, _| self.archivists.contains_key(&stream.lane));
        if ctx.is_period_start(EVICT_INTERVAL) {
            self.marker.tick(ctx, self.archivists.contains_key(&ctx.setup.layout.epoch_lane()));
            self.scrubber.tick(ctx, replicas, |stream| self.archivists.contains_key(&stream.lane));
            // The other nodes go on evicting until they hear of a loss.
            ctx.known.ranges.is_stale |= lost_records(ctx) > 0 && !RangeMap::has_loss_in_bucket(ctx);
            evict(ctx, replicas);
        }
    }

    pub fn report(&self, ctx: &NodeContext, replicas: &[Replica]) -> BucketReport {
        // A head that has yet to look at its lane cannot say that nothing waits.
        let lag_of = |(lane, placement): (Lane, &Placement)| match self.archivists.get(&lane) {
            Some(archivist) => archivist.lag(ctx),
            None => {
                (ctx.store.options().has_bucket && placement.head() == ctx.setup.me).then_some(Duration::ZERO)
            }
        };
        // Nor can one that has yet to list its objects say that the bucket has them.
        let led = || streams(ctx).filter(|stream| self.archivists.contains_key(&stream.lane));
        let scrubbed =
            led().map(|stream| self.scrubber.scrubbed_since(ctx, stream)).min().unwrap_or(Some(ctx.now));
        let unlisted = led().any(|stream| !self.scrubber.has_listed(ctx, stream)).then_some(Duration::ZERO);
        let lag = ctx.map.placements().filter_map(lag_of).chain(unlisted).max();
        // What the lane knew to be lost counts until its head has looked again.
        let heads =
            streams(ctx).filter(|it| ctx.map.placement(it.lane).is_some_and(|it| it.head() == ctx.setup.me));
        let unchecked =
            heads.filter(|stream| ctx.store.options().has_bucket && !self.scrubber.has_listed(ctx, *stream));
        let unchecked = unchecked.flat_map(|stream| committed_losses(replicas, stream));
        // An old copy is one node's mount, so only those who see it say so.
        let mismatch = ctx.known.ranges.verdicts.mismatch().filter(|(_, it)| *it == BucketMismatch::Foreign);
        let mismatch = mismatch.or(ctx.known.ranges.own_verdicts.mismatch());
        let damage = |stream, records: RangeInclusive<Index>| Damage {
            stream,
            first: *records.start(),
            last: *records.end(),
        };
        // A loss is named only once all of the stream's missing objects have been found, and it can be accepted.
        let judged = led().filter(|it| self.scrubber.has_listed(ctx, *it) && may_write(ctx, it.lane));
        let unrepairable = judged.flat_map(|stream| {
            Vec::from_iter(losses::unrepairable(ctx, stream).iter().map(|it| damage(stream, it)))
        });
        let accepted =
            led().flat_map(|stream| ctx.store.accepted_losses(stream).map(move |it| damage(stream, it)));
        let is_inherited = RangeMap::is_bucket_inherited(ctx);
        BucketReport {
            unrepairable: unrepairable.collect(),
            accepted: accepted.collect(),
            lag_ms: lag.map_or(0, |lag| lag.as_millis().max(1) as u64),
            is_behind: lag.is_some_and(|lag| is_behind(ctx, lag)),
            lacks_identity: self.scrubber.may_be_emptied()
                || is_marker_disputed(ctx)
                || self.witness.disagrees()
                || mismatch.is_some()
                || is_inherited,
            is_inherited,
            mismatch,
            scrub_age_ms: scrubbed.map(|since| (ctx.now - since).as_millis() as u64),
            lost_records: lost_records(ctx).max(unchecked.map(|(first, last)| last + 1 - first).sum()),
            ..ctx.store.bucket_report()
        }
    }
}

fn streams(ctx: &NodeContext) -> impl Iterator<Item = Stream> + use<> {
    let origins = ctx.setup.cluster.regions.len() as u8;
    ctx.setup
        .layout
        .all_lanes()
        .flat_map(move |lane| (0..origins).map(move |it| Stream { lane, origin: Origin(it) }))
}

/// How many this node has found the bucket to have lost.
fn lost_records(ctx: &NodeContext) -> u64 {
    streams(ctx).flat_map(|stream| ctx.store.lost_in_bucket(stream)).map(|it| it.end() + 1 - it.start()).sum()
}

/// A restore then refuses to go back over those steps, which it needs only until the uploads have caught up.
fn bound_undo_log(ctx: &NodeContext, replica: &mut Replica) {
    let Some(builder) = replica.head().and_then(|(head, _)| head.builder_if_active(ctx)) else { return };
    let limit = if ctx.store.options().has_bucket { MAX_UNDO_WEIGHT } else { MAX_UNDO_WEIGHT_WITHOUT_BUCKET };
    let steps = &builder.state.undo.recent;
    if steps.weight() > limit {
        builder.change(ctx, Change::Undo(UndoChange::Forget(steps.end().count)));
    }
}

/// O6: a loss that only a node's memory knew of would be forgotten in a power cut.
fn commit_losses(ctx: &NodeContext, scrubber: &Scrubber, builder: &mut RecordBuilder) {
    for origin in ctx.setup.cluster.origins() {
        let stream = Stream { lane: builder.stream.lane, origin };
        let mut lost = Vec::from_iter(ctx.store.lost_in_bucket(stream).map(RangeInclusive::into_inner));
        // The last range stands for all the rest.
        if let Some(&(_, last)) = lost.last().filter(|_| lost.len() > MAX_COMMITTED_LOSSES) {
            lost.truncate(MAX_COMMITTED_LOSSES);
            lost[MAX_COMMITTED_LOSSES - 1].1 = last;
        }
        let committed = builder.state.lost_in_bucket.get(&origin).map_or(&[][..], Vec::as_slice);
        if lost != committed && (committed.is_empty() || scrubber.has_listed(ctx, stream)) {
            builder.change(ctx, Change::LostInBucket(origin, lost));
        }
    }
}

/// O11: stops evicting when the epoch lane's head asks, and goes on once it does not and this node has its settings.
fn follow_eviction_pause(ctx: &mut NodeContext) {
    let Some(head) = ctx.map.placement(ctx.setup.layout.epoch_lane()).map(|it| it.head().node) else {
        return;
    };
    let own = ctx.known.ranges.eviction_pause;
    let wanted = match RangeMap::live(ctx).find(|(node, _)| *node == head).map(|(_, it)| &it.inventory) {
        _ if head == ctx.setup.me.node => {
            if ctx.now < ctx.known.ranges.pauses_eviction_until {
                own
            } else {
                0
            }
        }
        Some(theirs) if theirs.eviction_pause != 0 => theirs.eviction_pause,
        Some(theirs) if theirs.settings_revision <= ctx.store.settings().revision => 0,
        _ => own,
    };
    ctx.known.ranges.is_stale |= wanted != own;
    ctx.known.ranges.eviction_pause = wanted;
}

/// H3 holds as it does for any release: what this region has yet to admit stays. What another has yet to admit goes
/// only once the disk is half full without it, so that a heal seldom needs the bucket.
fn evict(ctx: &mut NodeContext, replicas: &[Replica]) {
    let (used_bytes, room_bytes) = (ctx.store.used_bytes(), ctx.store.room_bytes());
    if used_bytes <= ctx.store.cache_limit_bytes() {
        return;
    }
    let (cache_bytes, unshipped_bytes) = if !ctx.store.has_spare_segment() {
        // Compaction may have no room, and then only a segment that is evicted whole frees any.
        (0, 0)
    } else if RangeMap::has_loss_in_bucket(ctx) || lost_records(ctx) > 0 {
        // O6: a bucket that has lost one object may lose more. But a repair can be larger than the disks that it
        // passes through, and a loss that is never repaired must not end all appends.
        (room_bytes / 4 * 3, room_bytes / 4 * 3)
    } else {
        (ctx.store.cache_limit_bytes(), room_bytes / 2)
    };
    let is_verified = |stream: &Stream| {
        replicas[usize::from(stream.lane.0)].is_verified(ctx) && RangeMap::may_evict(ctx, stream.lane)
    };
    let admitted: BTreeMap<_, _> =
        streams(ctx).filter(is_verified).map(|stream| (stream, admitted_clock(ctx, stream))).collect();
    let everywhere = RemoteRegions::shipped(ctx);
    let shipped = admitted.iter().map(|(it, clock)| (*it, Stamp::end_of(everywhere[it.origin]).min(*clock)));
    let mut chosen = ctx.store.choose_evictions(cache_bytes, &shipped.collect());
    if chosen.is_empty() {
        chosen = ctx.store.choose_evictions(unshipped_bytes, &admitted);
    }
    for (stream, last) in chosen {
        let needed = ctx.known.ranges.needed.get(&stream).map_or(Index::MAX, |(records, _)| *records.start());
        ctx.known.ranges.is_stale |= ctx.store.evict_oldest(stream, last.min(needed.saturating_sub(1)));
    }
}

fn send(ctx: &mut NodeContext, to: NodeId, message: ArchiveMessage) {
    ctx.send(to, Message::Archive(message));
}
