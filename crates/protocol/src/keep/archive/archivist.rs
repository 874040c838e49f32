//! The head's part: it decides what is uploaded and when, commits each object, and keeps the lane's manifest.
//!
//! O6: records that the bucket has lost are uploaded again in the same way, from any disk or other object that has
//! them. If none has, the head first has them copied to its own, from another region.
//!
//! O8: it does none of this unless the region's logs [account for](super::surveyor) the bucket.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use sennit_storage::{
    Archive, BucketOutcome, MAX_OBJECT_BYTES, Marker, Object, Publication, Standing, Store, Swept, Ticket,
    Upload,
};
use sennit_wire::{
    Damage, Epoch, EpochVector, Generation, Index, Lane, NodeId, Origin, Position, Rope, Stamp, Stream,
    StreamState, Time, TimestampLeads, Wire,
};

use super::cost::{MANIFESTS_PER_INTERVAL, poll_scale};
use super::knock::{Knocker, Manifest};
use super::marker::is_marker_shared;
use super::reclaimer::Reclaimer;
use super::spot_check::SpotCheck;
use super::surveyor::{Surveyor, expectation};
use super::sweeper::{Freed, Sweeper};
use super::witness::{Poll, PollResult};
use super::{CutoffsFile, LaneManifest, losses, send};
use crate::context::{NodeContext, RangeMap};
use crate::lane::log::{Log, RecordBuilder};
use crate::messages::{ArchiveMessage, Sighting, TopicHorizons, UploadProgress, UploadRequest};
use crate::state::{
    Change, Comparison, ExplicitCutoffs, LaneState, OrderPlace, RegionUuids, UndoChange, UndoMark,
};
use crate::timeouts::{
    MANIFEST_REWRITE_INTERVAL, MAX_BACKUP_LAG, UPLOAD_CHECK_TIMEOUT, UPLOAD_RETRY_INTERVAL,
    UPLOAD_SILENCE_TIMEOUT,
};

/// An upload that is due begins after this fraction of `upload_after`.
const SETTLING_FRACTION: u32 = 30;

/// All that waits for an upload should take no more than this fraction of a disk.
const WAITING_FRACTION: u64 = 8;

pub(super) struct Archivist {
    pub generation: Generation,
    streams: BTreeMap<Origin, StreamUploads>,
    publisher: Publisher,
    pub sweeper: Sweeper,
    pub reclaimer: Reclaimer,
    knocker: Knocker,
    /// The losses that an operator has accepted since the last tick.
    pub orders: Vec<Damage>,
    /// A report shows any rollback of the bucket from before this time.
    pub checked_at: Option<Time>,
    began: Time,
    /// How long whatever was waiting then had waited under earlier heads.
    inherited_lag: Duration,
}

struct StreamUploads {
    stream: Stream,
    /// It is to be uploaded until this epoch is closed in the bucket, however little that takes.
    due_through: Epoch,
    /// Since when it has had something that a backup needs, and that is not in the bucket.
    waiting_since: Option<Time>,
    led_since: Time,
    stage: ArchiveStage,
    /// When the stage is next begun or repeated.
    retry_at: Time,
    /// Whether the last node that was asked failed to upload.
    has_failed: bool,
    /// Whether the last upload was a replacement. They take turns with new objects, so that neither starves.
    was_replacing: bool,
    /// Whether the bucket had lost some of its records at the last tick.
    had_loss: bool,
    /// The object that is being checked, if that is the reclaimer's.
    rewrite: Option<Object>,
    /// Those of the last object that was uploaded.
    leads: TimestampLeads,
}

enum ArchiveStage {
    Idle,
    Uploading {
        request: Box<UploadRequest>,
        node: NodeId,
        heard: Time,
    },
    /// The head makes sure that it sees the same bucket as the uploader, and asks the other nodes whether they do (O15).
    Checking {
        upload: Box<Upload>,
        ticket: Option<Ticket>,
        since: Time,
        poll: Poll,
    },
    /// It does, and waits for their answers.
    Checked {
        upload: Box<Upload>,
        since: Time,
        poll: Poll,
    },
}

#[derive(Default)]
struct Publisher {
    published: Published,
    running: Option<(Ticket, Published)>,
    /// For the objects that no manifest names yet, and for those that the running one does: since when they have waited.
    waiting_since: [Option<Time>; 2],
    /// When it last looked for something to write.
    checked_at: Option<Time>,
    /// When it last made a manifest. New objects wait only for an interval from then.
    encoded_at: Option<Time>,
    /// The manifest is written again at this time even if it has not changed, in case it was lost.
    rewrite_at: Time,
    /// What the published manifest is as of, and when it was in the bucket.
    written: Option<(Position, Time)>,
    spot_check: SpotCheck,
    /// How many rewritten objects have been committed.
    rewrites: u64,
}

#[derive(Default)]
struct Published {
    name: String,
    manifest: Rope,
    cutoffs: ExplicitCutoffs,
    undo_end: UndoMark,
    regions: Regions,
    settings_revision: u64,
    closed: EpochVector,
    freed: Freed,
    rewrites: u64,
    ends_knock: bool,
    began: Time,
}

/// What a manifest says of the cluster's regions. That is in no lane's log, so no upload follows a change of it.
#[derive(Default, PartialEq)]
struct Regions {
    count: usize,
    uuids: RegionUuids,
    retired: BTreeSet<Origin>,
}

impl Regions {
    fn now(ctx: &NodeContext) -> Self {
        let count = ctx.setup.cluster.regions.len();
        Self { count, uuids: ctx.map.region_uuids, retired: ctx.map.retired.clone() }
    }
}

impl Archivist {
    pub fn new(ctx: &NodeContext, log: &Log) -> Self {
        let lane = log.lane;
        let uploads = |origin| (origin, StreamUploads::new(ctx, Stream { lane, origin }));
        Self {
            generation: ctx.tip(lane).position.generation,
            streams: ctx.setup.cluster.origins().map(uploads).collect(),
            publisher: Publisher { waiting_since: [Some(ctx.now), None], ..Publisher::default() },
            sweeper: Sweeper::default(),
            reclaimer: Reclaimer::default(),
            knocker: Knocker::default(),
            orders: Vec::new(),
            checked_at: None,
            began: ctx.now,
            inherited_lag: Duration::from_millis(log.state.backup_lag_ms),
        }
    }

    /// The longest that anything has been waiting to reach the bucket.
    pub fn lag(&self, ctx: &NodeContext) -> Option<Duration> {
        let since = self.waiting_since(ctx)?;
        Some(ctx.now - since + if since <= self.began { self.inherited_lag } else { Duration::ZERO })
    }

    /// How far each origin's stream goes in the lane's manifest, if this head has written one.
    pub fn backed_up(&self) -> Option<EpochVector> {
        self.publisher.written.map(|_| self.publisher.published.closed)
    }

    /// Keeps a long lag in the lane's log, for the next head.
    pub fn commit_lag(&self, ctx: &NodeContext, builder: &mut RecordBuilder) {
        let lag = self.lag(ctx).filter(|lag| is_behind(ctx, *lag)).unwrap_or_default();
        if lag.abs_diff(Duration::from_millis(builder.state.backup_lag_ms)) >= MAX_BACKUP_LAG {
            builder.change(ctx, Change::BackupLag { ms: lag.as_millis() as u64 });
        }
    }

    /// A report must not wait for the next tick to show an entry that has been acknowledged.
    fn waiting_since(&self, ctx: &NodeContext) -> Option<Time> {
        let since = |&StreamUploads { stream, waiting_since, had_loss, .. }: &StreamUploads| {
            let covered = covered(&ctx.store, stream, ctx.store.archive(stream));
            waiting_since
                .or((had_loss || is_waiting(ctx, stream, &covered) || losses::may_get_back(ctx, stream))
                    .then_some(ctx.now))
        };
        let regions = (self.publisher.published.regions != Regions::now(ctx)).then_some(ctx.now);
        let others = [regions, self.has_unnamed_rewrite().then_some(ctx.now)];
        self.streams.values().map(since).chain(self.publisher.waiting_since).chain(others).flatten().min()
    }

    /// O9: until a manifest names a rewrite, a bucket that loses it looks like an old copy. So that shows as a lag, though
    /// as none that grows, since the backup lacks nothing.
    fn has_unnamed_rewrite(&self) -> bool {
        self.publisher.rewrites != self.publisher.published.rewrites
            || self.streams.values().any(|it| it.rewrite.is_some())
    }

    pub fn tick(
        &mut self,
        ctx: &mut NodeContext,
        log: &Log,
        builder: &mut RecordBuilder,
        surveyor: &mut Surveyor,
    ) {
        if self.knocker.wants_survey {
            self.knocker.wants_survey = false;
            surveyor.hasten(log.lane);
        }
        for origin in ctx.setup.cluster.origins().skip(self.streams.len()) {
            self.streams.insert(origin, StreamUploads::new(ctx, Stream { lane: log.lane, origin }));
        }
        let orders = std::mem::take(&mut self.orders);
        for uploads in self.streams.values_mut() {
            if may_write(ctx, log.lane) && losses::update_accepted(ctx, builder, uploads.stream, &orders) {
                self.publisher.waiting_since[0].get_or_insert(ctx.now);
            }
            // Records that retention takes first are never uploaded, but a restore stops at them until a manifest says so.
            let trimmed = log.state.retention.trimmed_through(uploads.stream.origin);
            let is_overtaken = trimmed
                > ctx.store.archived(uploads.stream).max(self.publisher.trimmed(uploads.stream.origin));
            let overtaken = uploads.waiting_since.filter(|_| is_overtaken);
            // Nor does a restore pass lost records that are trimmed.
            if uploads.had_loss && trimmed > self.publisher.trimmed(uploads.stream.origin) {
                self.publisher.waiting_since[0].get_or_insert(ctx.now);
            }
            uploads.had_loss = ctx.store.lost_in_bucket(uploads.stream).next().is_some()
                || uploads.had_loss && trimmed < ctx.store.trim(uploads.stream).index();
            let had_rewrite = uploads.rewrite.is_some();
            let unpublished = &mut self.publisher.waiting_since[0];
            *unpublished = [uploads.commit(ctx, log, builder, &mut self.reclaimer), overtaken, *unpublished]
                .into_iter()
                .flatten()
                .min();
            self.publisher.rewrites += u64::from(had_rewrite && uploads.rewrite.is_none());
            uploads.take_rewrite(ctx, builder, &mut self.reclaimer);
            uploads.tick(ctx, log, builder);
            if ctx.store.options().retain_bytes.is_some() {
                ctx.store.measure_archive(uploads.stream);
            }
        }
        let revisions = |state: &LaneState| Vec::from_iter(state.archives.values().map(Archive::revision));
        let is_lost =
            self.publisher.written.is_some_and(|(as_of, at)| surveyor.misses_manifest(log.lane, as_of, at));
        // A survey says nothing of a manifest whose write ended after it began.
        self.checked_at = surveyor.accounted_at(log.lane).map(|began| match self.publisher.written {
            Some((_, at)) if began <= at => began.min(self.publisher.published.began),
            _ => began,
        });
        if is_lost || !may_write(ctx, log.lane) {
            self.publisher.forget(ctx.now);
            self.sweeper = Sweeper::default();
            self.reclaimer.give_up();
            return;
        }
        let ends_knock = match self.knocker.tick(ctx, log.lane, builder, surveyor.is_bare(log.lane)) {
            Manifest::Wait => return,
            manifest => manifest == Manifest::EndKnock,
        };
        self.sweeper.tick(ctx, log, builder);
        if has_claimed_every_lane(ctx) {
            self.reclaimer.tick(ctx, builder);
        }
        self.publisher.forget_published_steps(ctx, builder);
        self.publisher.follow_regions(ctx);
        self.publisher.check_if_due(ctx, log.lane);
        // O8: a copy of an idle region's disks would account for the bucket for ever, if its manifests never moved on.
        let is_idle = self.publisher.written.is_some_and(|(as_of, _)| as_of == ctx.tip(log.lane).position);
        if is_idle && ctx.now >= self.publisher.rewrite_at && log.lane == ctx.setup.layout.epoch_lane() {
            builder.prove_leadership();
        } else if revisions(&builder.state) == revisions(&log.state)
            && (ends_knock || !self.awaits_objects(ctx))
        {
            self.publisher.tick(ctx, log, &self.sweeper, surveyor.has_heard_all, ends_knock);
        }
    }

    /// A lane's streams are uploaded together, so its manifest waits a little in order to name them all.
    fn awaits_objects(&self, ctx: &NodeContext) -> bool {
        let patience = ctx.setup.tuning.upload_after / MANIFESTS_PER_INTERVAL;
        let is_uploading = self.streams.values().any(|it| !matches!(it.stage, ArchiveStage::Idle));
        is_uploading && self.publisher.checked_at.is_some_and(|at| ctx.now - at < 2 * patience)
    }

    pub fn handle_progress(
        &mut self,
        ctx: &mut NodeContext,
        log: &Log,
        stream: Stream,
        id: u64,
        progress: UploadProgress,
    ) {
        let now = ctx.now;
        let Some(uploads) = self.streams.get_mut(&stream.origin) else { return };
        let ArchiveStage::Uploading { request, node, heard } = &mut uploads.stage else { return };
        match progress {
            _ if request.id != id => {}
            UploadProgress::Working => *heard = now,
            UploadProgress::Uploaded(upload, leads) => {
                uploads.leads = leads;
                let mut poll = Poll::default();
                poll.record(*node, Sighting::Found);
                poll.ask_if_due(ctx, stream, upload.object);
                let ticket = Some(ctx.store.check_upload(stream, upload.object, expectation(ctx, log)));
                uploads.stage = ArchiveStage::Checking { upload, ticket, since: now, poll };
                uploads.retry_at = now;
            }
            UploadProgress::Failed => {
                (uploads.stage, uploads.retry_at) = (ArchiveStage::Idle, now + UPLOAD_RETRY_INTERVAL);
                uploads.has_failed = true;
            }
        }
    }

    pub fn handle_sighting(&mut self, node: NodeId, stream: Stream, object: &Object, sighting: Sighting) {
        if let Some(ArchiveStage::Checking { upload, poll, .. } | ArchiveStage::Checked { upload, poll, .. }) =
            self.streams.get_mut(&stream.origin).map(|it| &mut it.stage)
            && upload.object == *object
        {
            poll.record(node, sighting);
        }
    }

    pub fn is_writing(&self, ticket: Ticket) -> bool {
        self.knocker.is_writing(ticket) || self.publisher.running.as_ref().is_some_and(|it| it.0 == ticket)
    }

    /// Returns whether the job was its own.
    pub fn handle_outcome(&mut self, ctx: &NodeContext, ticket: Ticket, outcome: &BucketOutcome) -> bool {
        let now = ctx.now;
        let has_succeeded = matches!(outcome, BucketOutcome::Surveyed(Standing::Accounted { .. }));
        for uploads in self.streams.values_mut() {
            if let ArchiveStage::Checking { upload, ticket: awaited, since, poll } = &mut uploads.stage
                && awaited.take_if(|awaited| *awaited == ticket).is_some()
            {
                match has_succeeded {
                    true => {
                        let (upload, since, poll) = (upload.clone(), *since, std::mem::take(poll));
                        uploads.stage = ArchiveStage::Checked { upload, since, poll };
                    }
                    false => uploads.retry_at = now + UPLOAD_RETRY_INTERVAL,
                }
                return true;
            }
        }
        self.knocker.handle_outcome(now, ticket, outcome);
        let is_own = self.publisher.handle_outcome(now, ticket, outcome);
        if is_own && has_succeeded {
            self.sweeper.record_manifest(ctx, self.publisher.published.freed.clone());
        }
        if std::mem::take(&mut self.publisher.published.ends_knock) {
            self.knocker.end(now);
        }
        is_own
    }
}

impl StreamUploads {
    fn new(ctx: &NodeContext, stream: Stream) -> Self {
        Self {
            stream,
            due_through: uploadable_epoch(ctx, stream),
            waiting_since: None,
            led_since: ctx.now,
            stage: ArchiveStage::Idle,
            retry_at: ctx.now,
            has_failed: false,
            was_replacing: false,
            had_loss: false,
            rewrite: None,
            leads: TimestampLeads::new(),
        }
    }

    /// Commits an object that has been checked. Returns since when its records have waited.
    fn commit(
        &mut self,
        ctx: &NodeContext,
        log: &Log,
        builder: &mut RecordBuilder,
        reclaimer: &mut Reclaimer,
    ) -> Option<Time> {
        let ArchiveStage::Checked { upload, since, poll } = &mut self.stage else { return None };
        match poll.result(ctx) {
            PollResult::Shared => {}
            PollResult::Open => return None,
            // The object may only have been lost since the head read it.
            PollResult::Disputed => {
                let (upload, since, poll) = (upload.clone(), *since, Poll::after_dispute());
                self.stage = ArchiveStage::Checking { upload, ticket: None, since, poll };
                self.retry_at = ctx.now + UPLOAD_RETRY_INTERVAL;
                return None;
            }
        }
        let (Stream { lane, origin }, object, upload) = (self.stream, upload.object, upload.clone());
        (self.stage, self.retry_at) = (ArchiveStage::Idle, ctx.now);
        // O7: the check may have found the object in a folder that was mounted since the upload began.
        if !may_write(ctx, lane) {
            return None;
        }
        // O1: a former member may have records that the lane was overruled to go on without.
        let tip = ctx.tip(lane).position;
        if origin == ctx.setup.origin
            && Comparison::of(object.end.position, &log.state.generation_history, tip) != Comparison::Prefix
        {
            return None;
        }
        let follows =
            builder.state.archives.get(&origin).is_none_or(|archive| archive.is_followed_by(&upload));
        assert!(follows, "O1: lane {lane} uploads one object of a stream at a time");
        if self.rewrite.is_some() {
            self.commit_rewrite(ctx, builder, reclaimer, upload);
            return None;
        }
        reached!("an object was committed");
        tracing::debug!(%lane, %origin, first = object.first, last = object.last(), "archived");
        let topics = builder.state.archives.get(&origin).unwrap_or(&Archive::default()).new_topics(&upload);
        if !topics.is_empty() && !self.was_replacing {
            builder.change(ctx, Change::TopicsBegin(origin, topics, object.first));
        }
        builder.change(ctx, Change::Archive(origin, upload));
        let leads = builder.state.archives[&origin].higher_leads(std::mem::take(&mut self.leads));
        if !leads.is_empty() {
            builder.change(ctx, Change::TimestampLeads(origin, leads));
        }
        if self.was_replacing {
            reached!("a lost object was replaced");
            reclaimer.record_repair(ctx, builder, origin, object.end.newest_entry);
            tracing::info!(%lane, %origin, first = object.first, last = object.last(), "replaced lost records");
            return Some(ctx.now);
        }
        let age = Duration::from_millis(ctx.clocks.wall_ms.saturating_sub(object.end.wall_ms));
        let since = self.waiting_since.unwrap_or(ctx.now);
        self.waiting_since = Some(since + (ctx.now - since).saturating_sub(age));
        Some(since)
    }

    /// Between two uploads, has the reclaimer's object checked like any other.
    fn take_rewrite(&mut self, ctx: &mut NodeContext, builder: &RecordBuilder, reclaimer: &mut Reclaimer) {
        let (ArchiveStage::Idle, Stream { origin, .. }) = (&self.stage, self.stream) else { return };
        if self.rewrite.take().is_some() {
            return reclaimer.give_up();
        }
        let Some((upload, archive)) = reclaimer.rewrite_of(origin).zip(builder.state.archives.get(&origin))
        else {
            return;
        };
        let (upload, mut poll) = (Box::new(upload.clone().on_top_of(archive)), Poll::default());
        poll.ask_if_due(ctx, self.stream, upload.object);
        (self.rewrite, self.retry_at) = (Some(upload.object), ctx.now);
        self.stage = ArchiveStage::Checking { upload, ticket: None, since: ctx.now, poll };
    }

    /// The backup needs none of it, so the manifest that names it is not hastened.
    fn commit_rewrite(
        &mut self,
        ctx: &NodeContext,
        builder: &mut RecordBuilder,
        reclaimer: &mut Reclaimer,
        upload: Box<Upload>,
    ) {
        let (Stream { lane, origin }, object) = (self.stream, upload.object);
        let is_wanted = reclaimer.rewrite_of(origin).is_some_and(|it| it.object == object);
        if is_wanted && object.last() > builder.state.retention.trimmed_through(origin) {
            tracing::debug!(%lane, %origin, first = object.first, last = object.last(), "rewrote objects");
            builder.change(ctx, Change::Archive(origin, upload));
            reclaimer.record_commit(ctx, builder);
            self.rewrite = None;
        }
    }

    fn tick(&mut self, ctx: &mut NodeContext, log: &Log, builder: &RecordBuilder) {
        let (stream, trimmed) = (self.stream, ctx.store.trim(self.stream).index());
        let covered = covered(&ctx.store, stream, builder.state.archives.get(&stream.origin));
        let is_waiting = is_waiting(ctx, stream, &covered);
        self.waiting_since = is_waiting.then(|| self.waiting_since.unwrap_or(ctx.now));
        if ctx.is_period_start(ctx.setup.tuning.upload_after) {
            self.due_through = uploadable_epoch(ctx, stream);
            // A holder that had yet to get the newest records would leave them for a second object.
            if let ArchiveStage::Idle = self.stage {
                self.retry_at =
                    self.retry_at.max(ctx.now + ctx.setup.tuning.upload_after / SETTLING_FRACTION);
            }
        }
        losses::seek(ctx, stream, self.led_since);
        if ctx.now < self.retry_at {
            return;
        }
        match &mut self.stage {
            ArchiveStage::Idle if may_write(ctx, stream.lane) && has_claimed_every_lane(ctx) => {
                let is_due = is_waiting
                    && (self.due_through > covered.closed || fills_an_object(ctx, stream, &covered));
                let archive = builder.state.archives.get(&stream.origin);
                // Until the last replacement is committed, its records are still called lost.
                let is_committed = archive.map(Archive::id) == ctx.store.archive(stream).map(Archive::id);
                let may_replace = is_committed && !(is_due && self.was_replacing);
                match may_replace.then(|| take_replaceable(ctx, stream)).flatten() {
                    Some(records) => self.begin(ctx, archive, records, Epoch(u64::MAX)),
                    None if is_due => self.begin_next(ctx, archive, &covered),
                    None => {}
                }
            }
            ArchiveStage::Uploading { heard, .. } if ctx.now - *heard >= UPLOAD_SILENCE_TIMEOUT => {
                self.stage = ArchiveStage::Idle
            }
            ArchiveStage::Uploading { request, node, .. } => {
                send(ctx, *node, ArchiveMessage::Upload(request.clone()));
                self.retry_at = ctx.now + UPLOAD_RETRY_INTERVAL;
            }
            ArchiveStage::Checking { upload, ticket: None, since, .. }
            | ArchiveStage::Checked { upload, since, .. }
                if ctx.now - *since >= UPLOAD_CHECK_TIMEOUT
                    || upload.object.last() <= trimmed
                    || ctx.known.ranges.verdicts.mismatch().is_some() =>
            {
                self.stage = ArchiveStage::Idle;
            }
            ArchiveStage::Checking { upload, ticket: ticket @ None, .. } => {
                let expected = expectation(ctx, log);
                *ticket = Some(ctx.store.check_upload(stream, upload.object, expected));
            }
            ArchiveStage::Checked { upload, poll, .. } => poll.ask_if_due(ctx, stream, upload.object),
            ArchiveStage::Idle | ArchiveStage::Checking { .. } => {}
        }
    }

    /// Begins the object that follows `covered`.
    fn begin_next(&mut self, ctx: &mut NodeContext, archive: Option<&Archive>, covered: &StreamState) {
        // A trim can go as far as the record that closes an epoch, so an object that ends there can be deleted.
        // After a failure it has one epoch, or a bucket that is down would have megabytes compressed for it at each retry.
        let wanted = if self.has_failed { Epoch(covered.closed.0 + 1) } else { Epoch(u64::MAX) };
        let uploadable = Some(uploadable_epoch(ctx, self.stream)).filter(|it| *it > covered.closed);
        let through = uploadable.map_or(Epoch(u64::MAX), |it| it.min(wanted));
        self.begin(ctx, archive, covered.position.index + 1..=Index::MAX, through);
    }

    /// The head's own link is kept for appends, so it uploads only if no other node has the records, or one has failed.
    fn begin(
        &mut self,
        ctx: &mut NodeContext,
        archive: Option<&Archive>,
        records: RangeInclusive<Index>,
        through: Epoch,
    ) {
        let (stream, (first, last)) = (self.stream, records.into_inner());
        let mut nodes = RangeMap::holders(ctx, stream, first);
        if std::mem::take(&mut self.has_failed) || nodes.is_empty() {
            nodes.push(ctx.setup.me.node);
        }
        let node = ctx.random.choice(nodes).expect("there is one at least");
        let archive = archive.cloned().unwrap_or_default();
        self.was_replacing = first <= archive.index();
        let request =
            Box::new(UploadRequest { id: ctx.random.u64(..), stream, archive, first, last, through });
        send(ctx, node, ArchiveMessage::Upload(request.clone()));
        (self.stage, self.retry_at) =
            (ArchiveStage::Uploading { request, node, heard: ctx.now }, ctx.now + UPLOAD_RETRY_INTERVAL);
    }
}

pub(super) fn is_behind(ctx: &NodeContext, lag: Duration) -> bool {
    lag > 2 * ctx.setup.tuning.upload_after + MAX_BACKUP_LAG
}

/// O7 and O8: whether this head may put anything in the bucket, or commit an object that is there.
pub(super) fn may_write(ctx: &NodeContext, lane: Lane) -> bool {
    is_marker_shared(ctx)
        && ctx.known.ranges.own_verdicts.is_accounted(lane)
        && RangeMap::may_change_bucket(ctx)
}

/// The last epoch that has expired for every topic. The epoch lane's own trim does not wait for topics, but a restore to an
/// earlier cut needs its undo log.
fn expired_everywhere(ctx: &NodeContext, log: &Log) -> Epoch {
    let trimmed = ctx.store.trim(ctx.local(log.lane)).through.closed;
    let mut default = OrderPlace::default();
    default[ctx.setup.origin] = Stamp::end_of(trimmed);
    let topics =
        TopicHorizons::for_each_lane(ctx, &log.state, &default).and_then(|lanes| lanes.into_values().next());
    topics.map_or(trimmed, |topics| trimmed.min(topics.lowest[ctx.setup.origin].epoch()))
}

/// O8: whether no other history can write a manifest any more.
fn has_claimed_every_lane(ctx: &NodeContext) -> bool {
    ctx.setup.layout.all_lanes().all(|lane| ctx.known.ranges.verdicts.claimed.contains(&lane))
}

/// The oldest lost records that some disk of the region has, or some other object. Or else unreadable ones that a disk has.
fn take_replaceable(ctx: &mut NodeContext, stream: Stream) -> Option<RangeInclusive<Index>> {
    let unreadable = ctx.store.take_unreadable(stream);
    ctx.store.lost_in_bucket(stream).chain(unreadable).find_map(|lost| {
        let ranges = RangeMap::holdings(ctx, stream).flat_map(|(_, holding)| &holding.ranges);
        let held = ranges.filter(|(_, state)| state.is_verified()).map(|(range, _)| range.indexes());
        let parts = held.map(|held| *held.start().max(lost.start())..=*held.end().min(lost.end()));
        let on_disks = parts.filter(|part| !part.is_empty()).map(|part| *part.start());
        Some(on_disks.chain(ctx.store.first_with_stand_in(stream, lost.clone())).min()?..=*lost.end())
    })
}

/// The last record that is in the bucket or trimmed.
fn covered(store: &Store, stream: Stream, archive: Option<&Archive>) -> StreamState {
    let archived = archive.map(Archive::end).unwrap_or_default();
    std::cmp::max_by_key(store.trim(stream).through, archived, |end| end.position.index)
}

/// Whether a backup needs any later record. One that commits an object closes no epoch, so an idle region comes to rest.
fn is_waiting(ctx: &NodeContext, stream: Stream, covered: &StreamState) -> bool {
    uploadable_epoch(ctx, stream) > covered.closed
        || (stream.origin == ctx.setup.origin && ctx.tip(stream.lane).newest_entry > covered.closed)
}

/// The newest epoch that is whole here. O1: one that is not admitted may yet prove to be of a lost history.
fn uploadable_epoch(ctx: &NodeContext, stream: Stream) -> Epoch {
    let closed = ctx.store.tip(stream).closed;
    if stream.origin == ctx.setup.origin {
        closed
    } else {
        closed.min(ctx.tip(stream.lane).deps[stream.origin])
    }
}

/// Whether enough follows this record for an object, so that it need not wait for `upload_after`.
fn fills_an_object(ctx: &NodeContext, stream: Stream, covered: &StreamState) -> bool {
    let streams = ctx.setup.layout.lane_count() as u64 * ctx.setup.cluster.regions.len() as u64;
    let enough = MAX_OBJECT_BYTES.min(ctx.store.room_bytes() / (WAITING_FRACTION * streams));
    let (waiting, mut bytes) = (covered.position.index + 1..=Index::MAX, 0);
    ctx.store.pieces(stream, waiting.clone()).any(|piece| {
        bytes += piece.bytes_within(*waiting.start()..=piece.last);
        bytes >= enough
    })
}

impl Publisher {
    /// The newest manifest, whether or not that has been written yet.
    fn newest(&self) -> &Published {
        self.running.as_ref().map_or(&self.published, |(_, published)| published)
    }

    fn trimmed(&self, origin: Origin) -> Index {
        self.newest().freed.trims.get(&origin).map_or(0, |(trim, _)| *trim)
    }

    /// The bucket may be empty, so all is to be written again.
    fn forget(&mut self, now: Time) {
        let [unnamed, named] = self.waiting_since;
        *self = Self { waiting_since: [named.or(unnamed).or(Some(now)), None], ..Self::default() };
    }

    fn forget_published_steps(&self, ctx: &NodeContext, builder: &mut RecordBuilder) {
        let published = self.published.undo_end.count;
        if published > builder.state.undo.recent.start.count {
            builder.change(ctx, Change::Undo(UndoChange::Forget(published)));
        }
    }

    fn follow_regions(&mut self, ctx: &NodeContext) {
        if self.newest().regions != Regions::now(ctx) {
            self.waiting_since[0].get_or_insert(ctx.now);
        }
    }

    fn check_if_due(&mut self, ctx: &mut NodeContext, lane: Lane) {
        if self.written.is_some() && self.running.is_none() {
            self.spot_check.tick(ctx, lane, &self.published.name, self.published.manifest.len());
        }
    }

    /// O8: a trim in a manifest ends every restore from before it. So it waits for a lane that may have just been overruled.
    fn tick(
        &mut self,
        ctx: &mut NodeContext,
        log: &Log,
        sweeper: &Sweeper,
        may_trim: bool,
        ends_knock: bool,
    ) {
        let is_trimmed = |origin| log.state.retention.trimmed_through(origin) > self.trimmed(origin);
        // Whoever has knocked waits only for seconds, however long `upload_after` is.
        let usual = ctx.setup.tuning.upload_after / MANIFESTS_PER_INTERVAL;
        let interval = if ends_knock { usual.min(UPLOAD_RETRY_INTERVAL) } else { usual };
        let last_at = if self.waiting_since[0].is_some() { self.encoded_at } else { self.checked_at };
        if self.running.is_some()
            || last_at.is_some_and(|at| ctx.now - at < interval)
            || (!may_trim && ctx.setup.cluster.origins().any(is_trimmed))
        {
            return;
        }
        let lane = log.lane;
        self.checked_at = Some(ctx.now);
        // Totals and retention change all the time, so they wait for the manifest that names the next objects.
        let cutoffs = log.state.retention.explicit_cutoffs();
        let is_urgent = ends_knock
            || self.waiting_since[0].is_some()
            || ctx.now >= self.rewrite_at
            || cutoffs != self.published.cutoffs
            || log.state.settings.revision != self.published.settings_revision;
        if !is_urgent && ctx.now - self.published.began < ctx.setup.tuning.upload_after + 2 * usual {
            return;
        }

        self.encoded_at = Some(ctx.now);
        let manifest = LaneManifest::new(ctx, &log.state).to_versioned_rope(ctx.store.version());
        // Strays change no manifest, and are deleted only after one.
        let has_strays = !log.state.reclaims.superseded.is_subset(&self.published.freed.superseded);
        if manifest.has_same_pieces(&self.published.manifest)
            && ctx.now < self.rewrite_at
            && !ends_knock
            && !has_strays
        {
            return;
        }
        // O8 rests on the epoch lane's pace.
        let scale = if lane == ctx.setup.layout.epoch_lane() { 1 } else { poll_scale(ctx) };
        self.rewrite_at = ctx.now + MANIFEST_REWRITE_INTERVAL * scale;
        let trim = |origin| {
            let index = log.state.retention.trimmed_through(origin);
            (origin, (index, index.min(ctx.store.archived(Stream { lane, origin }))))
        };
        let trimmed: BTreeMap<_, _> =
            ctx.setup.cluster.origins().map(trim).filter(|(_, it)| it.0 > 0).collect();
        let (tip, settings_revision) = (*ctx.tip(lane), log.state.settings.revision);
        let undo_end = log.state.undo.recent.end();
        let has_news = cutoffs != self.published.cutoffs || undo_end != self.published.undo_end;
        let publication = Publication {
            expected: expectation(ctx, log),
            as_of: tip.position,
            id: ctx.random.u64(..),
            manifest: manifest.clone(),
            cutoffs: has_news.then(|| {
                let file = CutoffsFile { cutoffs: cutoffs.clone(), undo: log.state.undo.recent.clone() };
                let epoch = undo_end.newest.max(log.state.retention.undated_trim);
                (epoch, file.to_versioned_rope(ctx.store.version()))
            }),
            trimmed: sweeper.unswept(lane, &trimmed),
            ends_knock,
            records_original: lane == ctx.setup.layout.epoch_lane(),
        };
        let name = publication.name(ctx.store.marker());
        let ticket = ctx.store.publish(publication);
        self.spot_check.cancel();
        let swept = Swept {
            location: ctx.store.settings().bucket.clone(),
            marker: if let Marker::Present(sum) = ctx.store.marker() { Some(sum) } else { None },
            manifest: tip.position,
            objects: trimmed.iter().map(|(origin, (_, uploaded))| (*origin, *uploaded)).collect(),
        };
        let expired = has_news.then(|| expired_everywhere(ctx, log));
        let superseded = log.state.reclaims.superseded.clone();
        let freed = Freed { trims: trimmed, expired, superseded, manifest_bytes: manifest.len(), swept };
        let mut closed = EpochVector::default();
        for origin in ctx.setup.cluster.origins() {
            closed[origin] =
                covered(&ctx.store, Stream { lane, origin }, log.state.archives.get(&origin)).closed;
        }
        self.running = Some((
            ticket,
            Published {
                name,
                manifest,
                cutoffs,
                undo_end,
                regions: Regions::now(ctx),
                settings_revision,
                closed,
                freed,
                rewrites: self.rewrites,
                ends_knock,
                began: ctx.now,
            },
        ));
        self.waiting_since = [None, self.waiting_since[0]];
    }

    /// Returns whether the job was its own.
    fn handle_outcome(&mut self, now: Time, ticket: Ticket, outcome: &BucketOutcome) -> bool {
        if self.spot_check.handle_outcome(ticket, outcome) {
            // O9: the job that writes it again first compares the bucket with the log.
            self.rewrite_at = now;
            self.checked_at = None;
        }
        let Some((_, published)) = self.running.take_if(|(awaited, _)| *awaited == ticket) else {
            return false;
        };
        let [unnamed, named] = self.waiting_since;
        if let BucketOutcome::Surveyed(Standing::Accounted { manifest, .. }) = outcome {
            (self.published, self.written) = (published, manifest.map(|as_of| (as_of, now)));
            self.waiting_since = [unnamed, None];
        } else {
            self.waiting_since = [named.or(unnamed), None];
        }
        true
    }
}
