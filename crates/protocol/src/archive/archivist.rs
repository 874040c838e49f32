//! The head's part: it decides what is uploaded and when, commits each object, and keeps the lane's manifest.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use sennit_storage::{Archive, BucketOutcome, MAX_OBJECT_BYTES, Publication, Store, Ticket, Upload};
use sennit_wire::{Epoch, Generation, Index, Lane, NodeId, Origin, Stream, StreamState, Time, Wire};

use super::{LaneManifest, send};
use crate::context::{NodeContext, RangeMap};
use crate::log::{Log, RecordBuilder};
use crate::messages::{ArchiveMessage, UploadProgress, UploadRequest};
use crate::state::{Change, Comparison, ExplicitCutoffs};
use crate::timeouts::{UPLOAD_CHECK_TIMEOUT, UPLOAD_RETRY_INTERVAL, UPLOAD_SILENCE_TIMEOUT};

/// A manifest may be written this many times in each `upload_after`.
const MANIFESTS_PER_INTERVAL: u32 = 4;

/// All that waits for an upload should take no more than this fraction of a disk.
const WAITING_FRACTION: u64 = 8;

/// How often a head looks for each stream's oldest object: usually, and while the bucket has errors to report.
const PROBE_INTERVALS: [Duration; 2] = [Duration::from_secs(60), Duration::from_secs(5)];

pub(super) struct Archivist {
    lane: Lane,
    pub generation: Generation,
    streams: BTreeMap<Origin, StreamUploads>,
    publisher: Publisher,
    probed_at: Option<Time>,
}

struct StreamUploads {
    stream: Stream,
    /// It is to be uploaded until this epoch is closed in the bucket, however little that takes.
    due_through: Epoch,
    /// Since when it has had something that a backup needs, and that is not in the bucket.
    waiting_since: Option<Time>,
    stage: ArchiveStage,
    /// When the stage is next begun or repeated.
    retry_at: Time,
    /// Whether the last node that was asked failed to upload.
    has_failed: bool,
}

enum ArchiveStage {
    Idle,
    Uploading {
        request: Box<UploadRequest>,
        node: NodeId,
        heard: Time,
    },
    /// The head makes sure that it sees the same bucket as the uploader.
    Checking {
        upload: Box<Upload>,
        ticket: Option<Ticket>,
        since: Time,
    },
    Checked(Box<Upload>),
}

#[derive(Default)]
struct Publisher {
    published: Published,
    running: Option<(Ticket, Published)>,
    /// For the objects that no manifest names yet, and for those that the running one does: since when they have waited.
    waiting_since: [Option<Time>; 2],
    next_at: Time,
}

#[derive(Default)]
struct Published {
    manifest: Bytes,
    cutoffs: ExplicitCutoffs,
    /// Each stream's trim, and how much of what that covers had been uploaded.
    trimmed: BTreeMap<Origin, (Index, Index)>,
}

impl Archivist {
    pub fn new(ctx: &NodeContext, lane: Lane) -> Self {
        let uploads = |origin| {
            let stream = Stream { lane, origin };
            let due_through = uploadable_epoch(ctx, stream);
            (
                origin,
                StreamUploads {
                    stream,
                    due_through,
                    waiting_since: None,
                    stage: ArchiveStage::Idle,
                    retry_at: ctx.now,
                    has_failed: false,
                },
            )
        };
        Self {
            lane,
            generation: ctx.tip(lane).position.generation,
            streams: ctx.cluster.origins().map(uploads).collect(),
            publisher: Publisher { waiting_since: [Some(ctx.now), None], ..Publisher::default() },
            probed_at: None,
        }
    }

    /// A report must not wait for the next tick to show an entry that has been acknowledged.
    pub fn waiting_since(&self, ctx: &NodeContext) -> Option<Time> {
        let since = |&StreamUploads { stream, waiting_since, .. }: &StreamUploads| {
            let covered = covered(&ctx.store, stream, ctx.store.archive(stream));
            waiting_since.or(is_waiting(ctx, stream, &covered).then_some(ctx.now))
        };
        self.streams.values().map(since).chain(self.publisher.waiting_since).flatten().min()
    }

    pub fn tick(&mut self, ctx: &mut NodeContext, log: &Log, builder: &mut RecordBuilder) {
        for uploads in self.streams.values_mut() {
            // Records that retention takes first are never uploaded, but a restore stops at them until a manifest says so.
            let trimmed = log.state.retention.trimmed_through(uploads.stream.origin);
            let is_overtaken = trimmed
                > ctx.store.archived(uploads.stream).max(self.publisher.trimmed(uploads.stream.origin));
            let overtaken = uploads.waiting_since.filter(|_| is_overtaken);
            let unpublished = &mut self.publisher.waiting_since[0];
            *unpublished =
                [uploads.commit(ctx, log, builder), overtaken, *unpublished].into_iter().flatten().min();
            uploads.tick(ctx, builder);
            if ctx.store.options().retain_bytes.is_some() {
                ctx.store.measure_archive(uploads.stream);
            }
        }
        let interval = PROBE_INTERVALS[usize::from(ctx.store.has_recent_bucket_error())];
        if self.probed_at.is_none_or(|last| ctx.now - last >= interval) {
            self.probed_at = Some(ctx.now);
            self.streams.values().for_each(|uploads| ctx.store.probe_archive(uploads.stream));
        }
        if builder.state.archives.values().map(Archive::newest).eq(log
            .state
            .archives
            .values()
            .map(Archive::newest))
        {
            self.publisher.tick(ctx, self.lane, log);
        }
    }

    pub fn handle_progress(&mut self, now: Time, stream: Stream, id: u64, progress: UploadProgress) {
        let Some(uploads) = self.streams.get_mut(&stream.origin) else { return };
        let ArchiveStage::Uploading { request, heard, .. } = &mut uploads.stage else { return };
        match progress {
            _ if request.id != id => {}
            UploadProgress::Working => *heard = now,
            UploadProgress::Uploaded(upload) => {
                uploads.stage = ArchiveStage::Checking { upload, ticket: None, since: now };
                uploads.retry_at = now;
            }
            UploadProgress::Failed => {
                (uploads.stage, uploads.retry_at) = (ArchiveStage::Idle, now + UPLOAD_RETRY_INTERVAL);
                uploads.has_failed = true;
            }
        }
    }

    pub fn handle_outcome(&mut self, now: Time, ticket: Ticket, outcome: &BucketOutcome) {
        let has_succeeded = matches!(outcome, BucketOutcome::Succeeded);
        self.publisher.handle_outcome(ticket, has_succeeded);
        for uploads in self.streams.values_mut() {
            if let ArchiveStage::Checking { upload, ticket: awaited, .. } = &mut uploads.stage
                && awaited.take_if(|awaited| *awaited == ticket).is_some()
            {
                match has_succeeded {
                    true => uploads.stage = ArchiveStage::Checked(upload.clone()),
                    false => uploads.retry_at = now + UPLOAD_RETRY_INTERVAL,
                }
            }
        }
    }
}

impl StreamUploads {
    /// Commits an object that has been checked. Returns since when its records have waited.
    fn commit(&mut self, ctx: &NodeContext, log: &Log, builder: &mut RecordBuilder) -> Option<Time> {
        let ArchiveStage::Checked(upload) = &self.stage else { return None };
        let (Stream { lane, origin }, object, upload) = (self.stream, upload.object, upload.clone());
        (self.stage, self.retry_at) = (ArchiveStage::Idle, ctx.now);
        // O1: a former member may have records that the lane was overruled to go on without.
        let tip = ctx.tip(lane).position;
        if origin == ctx.origin
            && Comparison::of(object.end.position, &log.state.generation_history, tip) != Comparison::Prefix
        {
            return None;
        }
        let follows =
            builder.state.archives.get(&origin).is_none_or(|archive| archive.is_followed_by(&object));
        assert!(follows, "O1: lane {lane} uploads one object of a stream at a time");
        reached!("an object was committed");
        tracing::debug!(%lane, %origin, first = object.first, last = object.last(), "archived");
        let age = Duration::from_millis(ctx.wall_ms.saturating_sub(object.end.wall_ms));
        builder.change(ctx, Change::Archive(origin, upload));

        let since = self.waiting_since.unwrap_or(ctx.now);
        self.waiting_since = Some(since + (ctx.now - since).saturating_sub(age));
        Some(since)
    }

    fn tick(&mut self, ctx: &mut NodeContext, builder: &RecordBuilder) {
        let (stream, trimmed) = (self.stream, ctx.store.trim(self.stream).index());
        let covered = covered(&ctx.store, stream, builder.state.archives.get(&stream.origin));
        let is_waiting = is_waiting(ctx, stream, &covered);
        self.waiting_since = is_waiting.then(|| self.waiting_since.unwrap_or(ctx.now));
        if ctx.is_period_start(ctx.tuning.upload_after) {
            self.due_through = uploadable_epoch(ctx, stream);
        }
        if ctx.now < self.retry_at {
            return;
        }
        match &mut self.stage {
            ArchiveStage::Idle
                if is_waiting
                    && (self.due_through > covered.closed || fills_an_object(ctx, stream, &covered)) =>
            {
                self.begin(ctx, builder, &covered);
            }
            ArchiveStage::Uploading { heard, .. } if ctx.now - *heard >= UPLOAD_SILENCE_TIMEOUT => {
                self.stage = ArchiveStage::Idle
            }
            ArchiveStage::Uploading { request, node, .. } => {
                send(ctx, *node, ArchiveMessage::Upload(request.clone()));
                self.retry_at = ctx.now + UPLOAD_RETRY_INTERVAL;
            }
            ArchiveStage::Checking { upload, ticket: None, since }
                if ctx.now - *since >= UPLOAD_CHECK_TIMEOUT || upload.object.last() <= trimmed =>
            {
                self.stage = ArchiveStage::Idle;
            }
            ArchiveStage::Checking { upload, ticket: ticket @ None, .. } => {
                *ticket = Some(ctx.store.check_upload(ctx.region_uuid(), stream, upload.object));
            }
            ArchiveStage::Idle | ArchiveStage::Checking { .. } | ArchiveStage::Checked(_) => {}
        }
    }

    /// The head's own link is kept for appends, so it uploads only if no other node has the records, or one has failed.
    fn begin(&mut self, ctx: &mut NodeContext, builder: &RecordBuilder, covered: &StreamState) {
        let (stream, first) = (self.stream, covered.position.index + 1);
        let mut nodes = RangeMap::holders(ctx, stream, first);
        // O1: two nodes must see a lane's first object, or a folder that only the head has would pass for a bucket.
        let is_alone = ctx.map.placement(stream.lane).is_some_and(|it| it.nodes().count() == 1);
        let may_upload_here = is_alone || !builder.state.archives.is_empty();
        let has_failed = std::mem::take(&mut self.has_failed);
        if (has_failed || nodes.is_empty()) && may_upload_here {
            nodes.push(ctx.me.node);
        }
        let Some(node) = ctx.random.choice(nodes) else {
            self.retry_at = ctx.now + UPLOAD_RETRY_INTERVAL;
            return;
        };
        // A trim can go as far as the record that closes an epoch, so an object that ends there can be deleted.
        // After a failure it has one epoch, or a bucket that is down would have megabytes compressed for it at each retry.
        let wanted = if has_failed { Epoch(covered.closed.0 + 1) } else { Epoch(u64::MAX) };
        let uploadable = Some(uploadable_epoch(ctx, stream)).filter(|it| *it > covered.closed);
        let through = uploadable.map_or(Epoch(u64::MAX), |it| it.min(wanted));
        let archive = builder.state.archives.get(&stream.origin).cloned().unwrap_or_default();
        let request = Box::new(UploadRequest { id: ctx.random.u64(..), stream, archive, first, through });
        send(ctx, node, ArchiveMessage::Upload(request.clone()));
        (self.stage, self.retry_at) =
            (ArchiveStage::Uploading { request, node, heard: ctx.now }, ctx.now + UPLOAD_RETRY_INTERVAL);
    }
}

/// The last record that is in the bucket or trimmed.
fn covered(store: &Store, stream: Stream, archive: Option<&Archive>) -> StreamState {
    let archived = archive.map(Archive::end).unwrap_or_default();
    std::cmp::max_by_key(store.trim(stream).through, archived, |end| end.position.index)
}

/// Whether a backup needs any later record. One that commits an object closes no epoch, so an idle region comes to rest.
fn is_waiting(ctx: &NodeContext, stream: Stream, covered: &StreamState) -> bool {
    uploadable_epoch(ctx, stream) > covered.closed
        || (stream.origin == ctx.origin && ctx.tip(stream.lane).newest_entry > covered.closed)
}

/// The newest epoch that is whole here. O1: one that is not admitted may yet prove to be of a lost history.
fn uploadable_epoch(ctx: &NodeContext, stream: Stream) -> Epoch {
    let closed = ctx.store.tip(stream).closed;
    if stream.origin == ctx.origin { closed } else { closed.min(ctx.tip(stream.lane).deps[stream.origin]) }
}

/// Whether enough follows this record for an object, so that it need not wait for `upload_after`.
fn fills_an_object(ctx: &NodeContext, stream: Stream, covered: &StreamState) -> bool {
    let streams = u64::from(ctx.layout.lanes + 1) * ctx.cluster.regions.len() as u64;
    let enough = MAX_OBJECT_BYTES.min(ctx.store.room_bytes() / (WAITING_FRACTION * streams));
    let (waiting, mut bytes) = (covered.position.index + 1..=Index::MAX, 0);
    ctx.store.pieces(stream, waiting.clone()).any(|piece| {
        bytes += piece.bytes_within(*waiting.start()..=piece.last);
        bytes >= enough
    })
}

impl Publisher {
    /// A stream's trim in the newest manifest, whether or not that has been written yet.
    fn trimmed(&self, origin: Origin) -> Index {
        let newest = self.running.as_ref().map_or(&self.published, |(_, published)| published);
        newest.trimmed.get(&origin).map_or(0, |(trim, _)| *trim)
    }

    fn tick(&mut self, ctx: &mut NodeContext, lane: Lane, log: &Log) {
        if self.running.is_some() || ctx.now < self.next_at {
            return;
        }
        self.next_at = ctx.now + ctx.tuning.upload_after / MANIFESTS_PER_INTERVAL;

        let manifest = LaneManifest::new(ctx, &log.state).to_versioned_bytes(ctx.version());
        if manifest == self.published.manifest {
            return;
        }
        let trim = |origin| {
            let index = log.state.retention.trimmed_through(origin);
            (origin, (index, index.min(ctx.store.archived(Stream { lane, origin }))))
        };
        let trimmed: BTreeMap<_, _> = ctx.cluster.origins().map(trim).filter(|(_, it)| it.0 > 0).collect();
        let news = trimmed.iter().filter(|(origin, it)| self.published.trimmed.get(origin) != Some(it));
        let news = news.map(|(&origin, (index, _))| (Stream { lane, origin }, *index)).collect();
        let (tip, cutoffs) = (*ctx.tip(lane), log.state.retention.explicit_cutoffs());
        let publication = Publication {
            lane,
            as_of: tip.position,
            id: ctx.random.u64(..),
            manifest: manifest.clone(),
            // O5: a trim raises `newest_entry` as an append would.
            cutoffs: (cutoffs != self.published.cutoffs)
                .then(|| (tip.newest_entry, cutoffs.to_versioned_bytes(ctx.version()))),
            expired: ctx.store.trim(ctx.local(lane)).through.closed,
            trimmed: news,
        };
        let is_committed =
            |(stream, last): &(Stream, Index)| *last <= log.state.retention.trimmed_through(stream.origin);
        assert!(publication.trimmed.iter().all(is_committed), "O3: lane {lane} deletes beyond its trim");
        let ticket = ctx.store.publish(ctx.region_uuid(), publication);
        self.running = Some((ticket, Published { manifest, cutoffs, trimmed }));
        self.waiting_since = [None, self.waiting_since[0]];
    }

    fn handle_outcome(&mut self, ticket: Ticket, has_succeeded: bool) {
        let Some((_, published)) = self.running.take_if(|(awaited, _)| *awaited == ticket) else { return };
        let [unnamed, named] = self.waiting_since;
        if has_succeeded {
            (self.published, self.waiting_since) = (published, [unnamed, None]);
        } else {
            self.waiting_since = [named.or(unnamed), None];
        }
    }
}
